//! Reliable, ordered frames between a client and its guard, without I/O or cryptography.
//!
//! Each direction is a byte stream of length-prefixed frames, cut into numbered segments. Every packet acknowledges
//! the segments that its sender has received. A short flight can be followed by its parity, which repairs one loss
//! without a round trip.

mod congestion;
mod packet;
mod parity;
mod path_estimate;
mod receiver;
mod recovery;
mod sender;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::BorshDeserialize as _;
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use self::congestion::INITIAL_WINDOW_LENGTH;
use self::packet::{ACKNOWLEDGEMENT_DELAY, Acknowledgement, AcknowledgementMode, MAX_SHARED_BITMAP_LENGTH, PacketKind};
pub use self::packet::{DEFAULT_RESPONSE_WAIT, LONG_RESPONSE_WAIT, MAX_HEADER_LENGTH, MAX_RESPONSE_WAIT, StreamPacket};
pub use self::parity::REDUNDANCY_DELAY;
use self::receiver::{LATE_RESPONSE_WAIT, MAX_UNACKNOWLEDGED_COUNT, Receiver};
use self::sender::Sender;
use crate::link::LossStatus;

/// The most segments from the first unacknowledged one to the last sent one: 60 Mbit/s at 150 ms.
const MAX_WINDOW_LENGTH: usize = 1024;
/// The longest response that a guard repeats. It holds the acknowledgements of two envelopes' puts.
const MAX_REPEATED_RESPONSE_LENGTH: usize = 640;
/// A guard's least retransmission timeout for a polling client that is silent, as in RFC 6298.
const POLL_SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds how much a reported delay slows the repair of a real loss.
const MAX_TIMEOUT_ALLOWANCE: Duration = Duration::from_secs(1);
/// The unsent bytes from which further frames do not wait, so that a long page starts to flow.
const MAX_CORKED_LENGTH: usize = 4096;

/// Limits the segments that all the streams of one guard buffer beyond an initial window each way.
#[derive(Clone)]
pub struct SegmentBudget(Arc<Semaphore>);

impl SegmentBudget {
    /// Returns a budget of `segment_count` segments.
    pub fn new(segment_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(segment_count)))
    }

    /// Returns the permit for one more segment in a buffer that has `buffered_count`.
    fn try_reserve_segment(&self, buffered_count: usize) -> Option<OwnedSemaphorePermit> {
        Arc::clone(&self.0).try_acquire_many_owned((buffered_count >= INITIAL_WINDOW_LENGTH).into()).ok()
    }
}

/// What a client knows of the path to a guard when a stream starts.
#[derive(Debug, Clone, Copy)]
pub struct PathSummary {
    /// The round-trip time without queueing.
    pub round_trip_time: Duration,
    /// Whether the last flight of several segments waited for the link.
    pub is_bandwidth_limited: bool,
}

/// The frames of a guard that count as responses to a poll's last request.
#[derive(Clone, Copy)]
struct ResponseFlight {
    requested_at: Instant,
    wait: Duration,
    first_index: u16,
}

/// One end of a stream. After each input, and at [`Self::get_deadline`], its owner sends the packets of
/// [`Self::poll_packet`].
pub struct ReliableStream {
    sender: Sender,
    receiver: Receiver,
    /// Whether all unsent frames may wait for another frame, or for an acknowledgement to be due.
    is_corked: bool,
    /// The mode of a client's requests.
    request_mode: AcknowledgementMode,
    response_flight: Option<ResponseFlight>,
    /// Whether a client's last segment is a poll's request, and is unacknowledged.
    has_pending_request: bool,
    is_closed: bool,
}

impl ReliableStream {
    /// Returns a client's end, which soon sends a packet even without a frame, to complete the handshake. If
    /// `is_redundant`, both ends send parity unless bandwidth limits the link.
    pub fn for_client(path: PathSummary, is_redundant: bool, now: Instant) -> Self {
        let budget = SegmentBudget::new(2 * MAX_WINDOW_LENGTH);
        let mut sender = Sender::new(path.round_trip_time, budget.clone(), now);
        sender.max_protected_length = if is_redundant { usize::MAX } else { 0 };
        sender.recovery.path.is_bandwidth_limited = path.is_bandwidth_limited;
        let mut receiver = Receiver::new(budget);
        receiver.schedule_acknowledgement(AcknowledgementMode::Delayed, now);
        Self::new(sender, receiver)
    }

    /// Returns a guard's end.
    pub fn for_guard(round_trip_time: Duration, budget: SegmentBudget, now: Instant) -> Self {
        let mut sender = Sender::new(round_trip_time, budget.clone(), now);
        sender.is_guard = true;
        Self::new(sender, Receiver::new(budget))
    }

    fn new(sender: Sender, receiver: Receiver) -> Self {
        Self {
            sender,
            receiver,
            is_corked: false,
            request_mode: AcknowledgementMode::from_response_wait(DEFAULT_RESPONSE_WAIT),
            response_flight: None,
            has_pending_request: false,
            is_closed: false,
        }
    }

    /// Sets for how long the guard may delay the acknowledgement of a client's next requests.
    pub fn set_response_wait(&mut self, wait: Duration) {
        self.request_mode = AcknowledgementMode::from_response_wait(wait);
    }

    /// Sets by how much a client extends its retransmission timeouts for the queues of the guard and of the device.
    pub fn set_timeout_allowance(&mut self, allowance: Duration) {
        self.sender.recovery.allowance = allowance.min(MAX_TIMEOUT_ALLOWANCE);
    }

    /// Queues `frame`, which is at most as long as a cell. The other end discards an empty one.
    pub fn write_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        self.is_corked = false;
        self.sender.write_frame(frame)
    }

    /// Queues `frame` for the packet of the next uncorked frame or of a delayed acknowledgement. It waits only if no
    /// other frame is delayed by that.
    pub fn write_corked_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        let unsent_length = self.get_unsent_length();
        self.is_corked = unsent_length == 0 || (self.is_corked && unsent_length < MAX_CORKED_LENGTH);
        self.sender.write_frame(frame)
    }

    /// Has a guard's further frames acknowledged if the client's timeout would notice their loss only after seconds, unless
    /// they carry the acknowledgement of the request.
    pub fn end_response_flight(&mut self) {
        self.response_flight.take_if(|flight| flight.wait >= LONG_RESPONSE_WAIT);
    }

    /// Returns the number of queued bytes that have not been sent yet.
    pub fn get_unsent_length(&self) -> usize {
        self.sender.get_unsent_length()
    }

    /// Returns the next complete frame.
    pub fn read_frame(&mut self) -> io::Result<Option<Bytes>> {
        self.receiver.read_frame()
    }

    /// Returns whether the other end has closed the stream.
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    /// Handles the plaintext of a data packet.
    pub fn handle_packet(&mut self, mut content: &[u8], now: Instant) -> io::Result<()> {
        let (acknowledgement, kind) = <(Acknowledgement, PacketKind)>::deserialize(&mut content)?;
        self.sender.handle_acknowledgement(&acknowledgement, now);
        let is_request_acknowledged = self.has_pending_request && self.sender.recovery.count_unacknowledged() == 0;
        self.has_pending_request &= !is_request_acknowledged;
        let is_parity = matches!(kind, PacketKind::Parity { .. });
        let is_request = matches!(kind, PacketKind::Segment { header, .. } if header.mode.is_request());
        match kind {
            // The request is no longer repeated, so the loss of an implicit response would go unnoticed.
            PacketKind::Acknowledgement if is_request_acknowledged => self.receiver.expect_segment(now),
            PacketKind::Acknowledgement => {}
            PacketKind::Segment { transmission_id, mut header } => {
                if header.mode == AcknowledgementMode::Immediate && self.sender.is_link_saturated() {
                    // The acknowledgement waits in the link's queue anyway, and the next segment can carry it.
                    header.mode = AcknowledgementMode::Delayed;
                }
                // The client waits for responses, and so notices their loss, until it repeats its acknowledgement.
                let wait = header.mode.get_delay().filter(|_| header.mode.is_request());
                self.response_flight =
                    wait.map(|wait| ResponseFlight { requested_at: now, wait, first_index: self.sender.next_index });
                if is_request && self.sender.is_guard {
                    (self.sender.serves_polls, self.sender.recovery.silence_timeout) = (true, POLL_SILENCE_TIMEOUT);
                }
                self.receiver.record_transmission(transmission_id);
                self.receiver.handle_segment(header, content, now);
                if self.sender.is_guard && header.group_offset.is_some() {
                    self.sender.max_protected_length = MAX_REPEATED_RESPONSE_LENGTH;
                } else if self.sender.is_guard && header.mode == AcknowledgementMode::WithSuccessor {
                    self.sender.max_protected_length = 0;
                }
            }
            PacketKind::Parity { transmission_id, first_index, segment_count } => {
                self.receiver.record_transmission(transmission_id);
                self.receiver.handle_parity(first_index, segment_count, content, now);
            }
            PacketKind::Probe { transmission_id } => {
                self.receiver.record_transmission(transmission_id);
                self.receiver.schedule_acknowledgement(AcknowledgementMode::Immediate, now);
                // The client sends a probe in place of parity, or after a timeout.
                if self.sender.is_guard {
                    self.sender.max_protected_length = 0;
                }
            }
            PacketKind::Close => self.is_closed = true,
        }
        // An implicit segment that this packet does not acknowledge may just have crossed it. If it is lost, the response to
        // a request shows the gap, and parity that has repaired nothing leaves the client's timer running.
        if !is_request && (!is_parity || self.receiver.acknowledgement_time.is_some()) {
            self.sender.recovery.expect_acknowledgement();
        }
        Ok(())
    }

    /// Returns the next packet that is due. Fails if the other end has stopped acknowledging. `max_segment_length`
    /// must not decrease between calls.
    pub fn poll_packet(&mut self, max_segment_length: usize, now: Instant) -> io::Result<Option<StreamPacket>> {
        self.receiver.poll_repetition(now);
        let is_acknowledgement_delayed = self.receiver.acknowledgement_time > Some(now);
        let max_cork_duration = if self.sender.is_guard { MAX_RESPONSE_WAIT } else { ACKNOWLEDGEMENT_DELAY };
        if self.is_corked
            && is_acknowledgement_delayed
            && self.receiver.acknowledgement_time <= Some(now + max_cork_duration)
            && self.sender.recovery.count_unacknowledged() == 0
        {
            return Ok(None);
        }
        let is_short_flight = self.response_flight.is_some_and(|ResponseFlight { requested_at, wait, first_index }| {
            now < requested_at + wait + LATE_RESPONSE_WAIT
                && usize::from(self.sender.next_index - first_index) < MAX_UNACKNOWLEDGED_COUNT
        });
        let single_segment_mode = match (self.sender.is_guard, std::mem::take(&mut self.is_corked)) {
            (true, _) if self.receiver.acknowledgement_time.is_some() || is_short_flight => {
                AcknowledgementMode::Implicit
            }
            (true, _) => AcknowledgementMode::Delayed,
            (false, false) if self.sender.max_protected_length == 0 => self.request_mode,
            (false, _) => AcknowledgementMode::Immediate,
        };
        let is_acknowledgement_due = self.receiver.acknowledgement_time.is_some_and(|time| time <= now);
        let content = self.sender.poll_packet(max_segment_length, single_segment_mode, now)?;
        if let Some((PacketKind::Segment { header, .. }, _)) = &content {
            (self.has_pending_request, self.receiver.flight_length) = (header.mode.is_request(), 0);
        }
        let content = content.or(is_acknowledgement_due.then_some((PacketKind::Acknowledgement, Bytes::new())));
        Ok(content.map(|(kind, payload)| self.build_packet(kind, payload)))
    }

    fn build_packet(&mut self, kind: PacketKind, payload: Bytes) -> StreamPacket {
        let max_bitmap_length = if payload.is_empty() { usize::MAX } else { MAX_SHARED_BITMAP_LENGTH };
        StreamPacket { acknowledgement: self.receiver.take_acknowledgement(max_bitmap_length), kind, payload }
    }

    /// Returns a packet that the other end answers. It may overtake earlier packets without making them count as lost.
    pub(super) fn build_challenge_packet(&mut self) -> StreamPacket {
        // The flight is withheld, so the loss of this one packet would silence the client.
        self.sender.recovery.silence_timeout = Duration::ZERO;
        self.sender.recovery.expect_acknowledgement();
        self.build_packet(PacketKind::Probe { transmission_id: 0 }, Bytes::new())
    }

    /// Returns whether the other end may go on sending unless the stream is closed.
    pub(super) fn has_open_transfer(&self) -> bool {
        self.sender.recovery.count_unacknowledged() > 0
            || self.receiver.get_deadline().is_some()
            || self.receiver.flight_length >= MAX_UNACKNOWLEDGED_COUNT
    }

    /// Returns the packet that ends the stream. It is sent once.
    pub fn build_close_packet(&mut self) -> StreamPacket {
        self.build_packet(PacketKind::Close, Bytes::new())
    }

    /// Returns when the next packet may be due, given that none is at `now`.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        self.sender.get_deadline(now).into_iter().chain(self.receiver.get_deadline()).min()
    }

    pub(super) fn get_path_summary(&self) -> PathSummary {
        let path = &self.sender.recovery.path;
        PathSummary { round_trip_time: path.min_round_trip_time, is_bandwidth_limited: path.is_bandwidth_limited }
    }

    pub(super) fn get_loss_status(&self) -> LossStatus {
        LossStatus {
            last_loss_time: self.sender.recovery.last_loss_time.max(self.receiver.repaired_at),
            overdue_time: self.sender.recovery.get_overdue_time().into_iter().chain(self.receiver.gap_deadline).min(),
        }
    }

    /// Lets a much longer first sample replace the least round-trip time, because the path may have changed.
    pub(super) fn mark_path_unconfirmed(&mut self) {
        self.sender.recovery.path.is_unconfirmed = true;
    }
}
