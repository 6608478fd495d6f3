//! Reliable, ordered frames between a client and its guard, without I/O or cryptography.
//!
//! Each direction is a byte stream of length-prefixed frames, cut into numbered segments. Every packet acknowledges
//! all the segments that its sender has received. The loss detection is that of RFC 8985 (RACK-TLP).

mod receiver;
mod sender;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

use self::receiver::Receiver;
use self::sender::Sender;
use crate::link::LossStatus;

/// The length of a [`Header`] with a segment.
pub(super) const MAX_HEADER_LENGTH: usize = (2 + 9 + 1) + (1 + 2 + 1 + 1);
/// The most segments from the first unacknowledged one to the last sent one.
const MAX_WINDOW_LENGTH: usize = u64::BITS as usize;
/// The congestion window of a new or idle stream. It holds a message of five envelopes, or a poll's pages with their
/// cover. A longer flight waits a round trip, and its requests are then hedged.
const INITIAL_WINDOW_LENGTH: usize = 32;
/// The segments that a stream can buffer in each direction whatever the others hold.
const RESERVED_SEGMENT_COUNT: usize = 8;
/// For how long a guard delays the acknowledgement of a single segment. The response usually carries it. It is
/// shorter than the least time that a client allows the relays behind the guard.
const GUARD_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(175);
/// The same for a client, whose next request or end of session may carry it.
const CLIENT_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(25);

/// The segments that one end has received.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Acknowledgement {
    first_missing_index: u16,
    /// Bit `i` is set if segment `first_missing_index + i` was received. `None` is a shorter zero.
    received_mask: Option<u64>,
    /// That of the last received segment. It tells a retransmission from its original.
    transmission_id: u8,
}

impl Acknowledgement {
    fn contains(self, index: u16) -> bool {
        let mask = self.received_mask.unwrap_or_default();
        index.checked_sub(self.first_missing_index).is_none_or(|bit| mask.unbounded_shr(bit.into()) & 1 == 1)
    }
}

/// When the receiver of a segment acknowledges it, unless one of its own segments does so earlier.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum AcknowledgementMode {
    Immediate,
    Delayed,
    /// Never. The segment is a guard's only response, and has the only acknowledgement of the request. If it is lost,
    /// the client repeats the request, and the guard then repeats the response.
    Implicit,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum PacketKind {
    Acknowledgement,
    /// The segment's bytes follow the header.
    Segment {
        index: u16,
        transmission_id: u8,
        mode: AcknowledgementMode,
    },
    Close,
}

type Header = (Acknowledgement, PacketKind);

/// The plaintext of a data packet.
pub struct StreamPacket {
    header: Header,
    segment: Bytes,
}

impl StreamPacket {
    /// Appends the encoding to `buffer`.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        self.header.serialize(buffer).expect("a vector accepts every write");
        buffer.extend_from_slice(&self.segment);
    }
}

/// Limits the segments that all the streams of one guard buffer beyond their reserves.
#[derive(Clone)]
pub struct SegmentBudget(Arc<Semaphore>);

impl SegmentBudget {
    /// Returns a budget of `segment_count` segments.
    pub fn new(segment_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(segment_count)))
    }

    /// Returns the permit for one more segment in a buffer that has `buffered_count`.
    fn try_reserve_segment(&self, buffered_count: usize) -> Option<OwnedSemaphorePermit> {
        Arc::clone(&self.0).try_acquire_many_owned((buffered_count >= RESERVED_SEGMENT_COUNT).into()).ok()
    }
}

/// One end of a stream. After each input, and at [`Self::get_deadline`], its owner sends the packets of
/// [`Self::poll_packet`].
pub struct ReliableStream {
    sender: Sender,
    receiver: Receiver,
    is_guard: bool,
    is_closed: bool,
}

impl ReliableStream {
    /// Returns a client's end, which soon sends a packet even without a frame, to complete the handshake.
    pub fn for_client(round_trip_time: Duration, now: Instant) -> Self {
        let budget = SegmentBudget::new(2 * MAX_WINDOW_LENGTH);
        let mut receiver = Receiver::new(CLIENT_ACKNOWLEDGEMENT_DELAY, budget.clone());
        receiver.acknowledgement_time = Some(now + CLIENT_ACKNOWLEDGEMENT_DELAY);
        Self {
            sender: Sender::new(round_trip_time, GUARD_ACKNOWLEDGEMENT_DELAY, budget, now),
            is_guard: false,
            receiver,
            is_closed: false,
        }
    }

    /// Returns a guard's end.
    pub fn for_guard(round_trip_time: Duration, budget: SegmentBudget, now: Instant) -> Self {
        let receiver = Receiver::new(GUARD_ACKNOWLEDGEMENT_DELAY, budget.clone());
        Self {
            sender: Sender::new(round_trip_time, CLIENT_ACKNOWLEDGEMENT_DELAY, budget, now),
            is_guard: true,
            receiver,
            is_closed: false,
        }
    }

    /// Queues `frame`, which is at most as long as a cell. The other end discards an empty one.
    pub fn write_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        self.sender.write_frame(frame)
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
        let (acknowledgement, kind) = Header::deserialize(&mut content)?;
        self.sender.handle_acknowledgement(acknowledgement, now);
        match kind {
            PacketKind::Acknowledgement => {}
            PacketKind::Segment { index, transmission_id, mode } => {
                self.receiver.last_transmission_id = transmission_id;
                self.receiver.handle_segment(index, content, mode, now);
            }
            PacketKind::Close => self.is_closed = true,
        }
        Ok(())
    }

    /// Returns the next packet that is due. Fails if the other end has stopped acknowledging. `max_segment_length`
    /// must not decrease between calls.
    pub fn poll_packet(&mut self, max_segment_length: usize, now: Instant) -> io::Result<Option<StreamPacket>> {
        let is_acknowledgement_due = self.receiver.acknowledgement_time.is_some_and(|time| time <= now);
        let is_response = self.is_guard && self.receiver.acknowledgement_time > Some(now);
        let single_segment_mode =
            if is_response { AcknowledgementMode::Implicit } else { AcknowledgementMode::Delayed };
        let segment = self.sender.poll_segment(max_segment_length, single_segment_mode, now)?;
        let content = segment.or(is_acknowledgement_due.then_some((PacketKind::Acknowledgement, Bytes::new())));
        Ok(content
            .map(|(kind, segment)| StreamPacket { header: (self.receiver.take_acknowledgement(), kind), segment }))
    }

    /// Returns the packet that ends the stream. It is sent once.
    pub fn build_close_packet(&mut self) -> StreamPacket {
        StreamPacket { header: (self.receiver.take_acknowledgement(), PacketKind::Close), segment: Bytes::new() }
    }

    /// Returns when the next packet may be due, given that none is at `now`.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        self.sender.get_deadline(now).into_iter().chain(self.receiver.acknowledgement_time).min()
    }

    pub(super) fn get_loss_status(&self) -> LossStatus {
        LossStatus {
            last_loss_time: self.sender.retransmitted_at.max(self.receiver.reordered_at),
            overdue_time: self.sender.get_overdue_time(),
        }
    }
}
