//! Cuts frames into segments, and chooses the next packet.

use std::io;
use std::time::Duration;

use bytes::{BufMut as _, Bytes, BytesMut};
use tokio::time::Instant;

use super::congestion::INITIAL_WINDOW_LENGTH;
use super::packet::{Acknowledgement, AcknowledgementMode, PacketKind, SegmentHeader};
use super::parity::{MAX_GROUP_LENGTH, ParityGroup, REDUNDANCY_DELAY};
use super::receiver::MAX_UNACKNOWLEDGED_COUNT;
use super::recovery::{Recovery, Segment};
use super::{MAX_REPEATED_RESPONSE_LENGTH, MAX_WINDOW_LENGTH, SegmentBudget};
use crate::cell::MAX_CELL_LENGTH;
use crate::link::check_frame_length;

/// The time between the parity of several segments and its *tail probe*, a copy without the payload. If an outage has
/// dropped the whole flight and its parity, the tail probe saves a timeout. Otherwise it causes no acknowledgement.
const TAIL_PROBE_DELAY: Duration = Duration::from_millis(40);
/// On a busy link that bandwidth limits, one segment in this many requests an acknowledgement. Segments arrive further
/// apart there than the acknowledgement delay, so each would get its own.
const SLOW_LINK_ACKNOWLEDGEMENT_PERIOD: u16 = 4;
/// The most segments of a poll's requests that only a response acknowledges. They hold five envelopes' receipts.
const MAX_REQUEST_SEGMENT_COUNT: usize = MAX_UNACKNOWLEDGED_COUNT - 1;
/// The same on a link that bandwidth limits, on which more would take longer than their timeout.
const MAX_SLOW_REQUEST_SEGMENT_COUNT: usize = 3;

pub(super) struct Sender {
    pub recovery: Recovery,
    /// A flight of at most this many bytes is followed by its parity.
    pub max_protected_length: usize,
    pub is_guard: bool,
    /// Whether it is a guard that has received a poll's request.
    pub serves_polls: bool,
    unsent_bytes: BytesMut,
    first_unacknowledged_index: u16,
    pub next_index: u16,
    /// The open group, and when its parity is due. It is empty on a link that bandwidth limits, and a probe is sent.
    parity: Option<(ParityGroup, Instant)>,
    tail_probe: Option<(PacketKind, Instant)>,
    budget: SegmentBudget,
}

impl Sender {
    pub(super) fn new(round_trip_time: Duration, budget: SegmentBudget, now: Instant) -> Self {
        Self {
            recovery: Recovery::new(round_trip_time, now),
            max_protected_length: 0,
            is_guard: false,
            serves_polls: false,
            unsent_bytes: BytesMut::new(),
            first_unacknowledged_index: 0,
            next_index: 0,
            parity: None,
            tail_probe: None,
            budget,
        }
    }

    pub(super) fn write_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        check_frame_length(frame.len(), MAX_CELL_LENGTH)?;
        self.unsent_bytes.reserve(size_of::<u16>() + frame.len());
        self.unsent_bytes.put_u16_le(frame.len() as u16);
        self.unsent_bytes.put_slice(frame);
        Ok(())
    }

    pub(super) fn get_unsent_length(&self) -> usize {
        self.unsent_bytes.len()
    }

    /// Returns whether several segments are queued on a link that bandwidth limits.
    pub(super) fn is_link_saturated(&self) -> bool {
        self.recovery.path.is_bandwidth_limited
            && self.recovery.count_unacknowledged() >= SLOW_LINK_ACKNOWLEDGEMENT_PERIOD.into()
    }

    pub(super) fn handle_acknowledgement(&mut self, acknowledgement: &Acknowledgement, now: Instant) {
        self.first_unacknowledged_index =
            acknowledgement.first_missing_index.clamp(self.first_unacknowledged_index, self.next_index);
        self.recovery.handle_acknowledgement(acknowledgement, now);
        if self.recovery.count_unacknowledged() == 0 {
            (self.parity, self.tail_probe) = (None, None);
        }
    }

    pub(super) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let has_segment = !self.unsent_bytes.is_empty() || self.recovery.has_lost_segment();
        let is_paced = |time: &Instant| *time > now && has_segment && self.recovery.count_free_segments() > 0;
        let (release_time, parity_time) =
            (self.recovery.window.release_time, self.parity.as_ref().map(|(_, time)| *time));
        let tail_probe_time = self.tail_probe.as_ref().map(|(_, time)| *time);
        [release_time.filter(is_paced), parity_time, tail_probe_time, self.recovery.get_deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns the next packet that is due. A flight of one segment has `single_segment_mode`.
    pub(super) fn poll_packet(
        &mut self,
        max_length: usize,
        single_segment_mode: AcknowledgementMode,
        now: Instant,
    ) -> io::Result<Option<(PacketKind, Bytes)>> {
        if self.next_index == u16::MAX {
            return Err(io::Error::other("the session has used every segment index"));
        }
        self.recovery.detect_losses(now);
        if !self.unsent_bytes.is_empty() {
            self.recovery.mark_overdue_request_lost(now);
        }
        if self.recovery.count_free_segments() > 0 && self.recovery.window.release_time <= Some(now) {
            if let Some(packet) = self.recovery.retransmit_lost_segment(now) {
                return Ok(Some(packet));
            } else if let Some(segment) = self.cut_segment(max_length, single_segment_mode, now) {
                return Ok(Some(self.recovery.transmit_segment(segment, now)));
            }
        }
        if let Some((kind, _)) = self.tail_probe.take_if(|(_, time)| *time <= now) {
            return Ok(Some((kind, Bytes::new())));
        }
        match self.parity.take_if(|(_, time)| *time <= now) {
            Some((group, _)) => Ok(Some(self.build_parity_packet(group, now))),
            None => self.recovery.poll_timeout(now),
        }
    }

    fn build_parity_packet(&mut self, group: ParityGroup, now: Instant) -> (PacketKind, Bytes) {
        let (first_index, segment_count) = (group.first_index, group.count_added_segments());
        let transmission_id = self.recovery.transmit_probe(segment_count == 0, now);
        if segment_count == 0 {
            return (PacketKind::Probe { transmission_id }, Bytes::new());
        }
        let build_kind = || PacketKind::Parity { transmission_id, first_index, segment_count };
        if segment_count > 1 {
            self.tail_probe = Some((build_kind(), now + TAIL_PROBE_DELAY));
        }
        (build_kind(), group.sum.into())
    }

    fn cut_segment(
        &mut self,
        max_length: usize,
        single_segment_mode: AcknowledgementMode,
        now: Instant,
    ) -> Option<Segment> {
        let (unsent_length, unacknowledged_count) = (self.unsent_bytes.len(), self.recovery.count_unacknowledged());
        let span_length = usize::from(self.next_index - self.first_unacknowledged_index);
        if unsent_length == 0 || span_length >= MAX_WINDOW_LENGTH {
            return None;
        }
        let _permit = self.budget.try_reserve_segment(unacknowledged_count)?;
        let (unsent_count, free_count) = (unsent_length.div_ceil(max_length), self.recovery.count_free_segments());
        // Equal lengths make the parity shortest. An idle stream keeps no buffer.
        let bytes = match unsent_count {
            1 => std::mem::take(&mut self.unsent_bytes),
            _ => self.unsent_bytes.split_to(unsent_length.div_ceil(unsent_count)),
        };
        let is_single = span_length == 0 && !self.recovery.needs_round_trip_sample();
        let is_thinned = self.is_link_saturated() && !self.next_index.is_multiple_of(SLOW_LINK_ACKNOWLEDGEMENT_PERIOD);
        let mode = match unsent_count.min(free_count) {
            _ if is_thinned => AcknowledgementMode::WithSuccessor,
            // Late responses to a poll arrive one by one, and share one acknowledgement.
            1 if self.serves_polls
                && single_segment_mode != AcknowledgementMode::Implicit
                && unsent_length <= MAX_REPEATED_RESPONSE_LENGTH
                && free_count > 1
                && !self.recovery.needs_round_trip_sample() =>
            {
                AcknowledgementMode::WithSuccessor
            }
            1 if is_single => single_segment_mode,
            _ if single_segment_mode == AcknowledgementMode::Implicit
                && span_length + unsent_count < MAX_UNACKNOWLEDGED_COUNT
                && unsent_count <= free_count
                && !self.recovery.needs_round_trip_sample() =>
            {
                if unsent_count == 1 {
                    single_segment_mode
                } else {
                    AcknowledgementMode::BeforeImplicit
                }
            }
            _ if single_segment_mode.is_request()
                && span_length + unsent_count <= self.get_max_request_segment_count()
                && unsent_count <= free_count
                && !self.recovery.needs_round_trip_sample() =>
            {
                single_segment_mode
            }
            // The last responses of a poll usually cause a request, which then carries the acknowledgement.
            1 if self.is_guard && self.max_protected_length == 0 && free_count > 1 => AcknowledgementMode::Delayed,
            1 => AcknowledgementMode::Immediate,
            _ => AcknowledgementMode::Delayed,
        };
        let is_protected = unsent_length <= self.max_protected_length
            && unsent_count <= free_count
            && unacknowledged_count + unsent_count <= INITIAL_WINDOW_LENGTH;
        let group_offset = if is_protected { self.protect_segment(&bytes, now) } else { None };
        let header = SegmentHeader { index: self.next_index, mode, group_offset };
        self.next_index += 1;
        Some(Segment { header, bytes: bytes.freeze(), is_retransmitted: false, _permit })
    }

    fn get_max_request_segment_count(&self) -> usize {
        if self.recovery.path.is_bandwidth_limited { MAX_SLOW_REQUEST_SEGMENT_COUNT } else { MAX_REQUEST_SEGMENT_COUNT }
    }

    /// Adds the next segment to a parity group, and returns its offset there.
    fn protect_segment(&mut self, segment: &[u8], now: Instant) -> Option<u8> {
        self.parity.take_if(|(group, _)| {
            let count = group.count_added_segments();
            count == MAX_GROUP_LENGTH || group.first_index + u16::from(count) != self.next_index
        });
        let (group, _) = self.parity.get_or_insert_with(|| (ParityGroup::new(self.next_index), now + REDUNDANCY_DELAY));
        let offset = (!self.recovery.path.is_bandwidth_limited).then_some(group.count_added_segments());
        offset.inspect(|&offset| group.add_segment(offset, segment))
    }
}
