//! The reassembly of segments into frames.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use bytes::{Buf as _, Bytes, BytesMut};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::packet::{Acknowledgement, AcknowledgementMode, Bitmap, SegmentHeader};
use super::parity::ParityGroup;
use super::{MAX_WINDOW_LENGTH, SegmentBudget};
use crate::cell::MAX_CELL_LENGTH;
use crate::link::check_frame_length;

/// The segments after which an acknowledgement is not delayed further.
pub(super) const MAX_UNACKNOWLEDGED_COUNT: usize = 8;
/// A gap that is filled within this time was caused by jitter, or repaired by parity, and is not reported as a loss.
const MAX_REORDERING_DURATION: Duration = Duration::from_millis(50);
/// The sender of an implicit segment has no timer. While that flight is incomplete, the receiver therefore repeats its
/// acknowledgement this often, at intervals that double.
const MAX_REPETITION_COUNT: u32 = 6;
const REPETITION_INTERVAL: Duration = Duration::from_millis(250);
/// For how long after the bare acknowledgement of a request its response can still be implicit.
pub(super) const LATE_RESPONSE_WAIT: Duration = Duration::from_millis(750);

pub(super) struct Receiver {
    /// When an acknowledgement is due, unless another packet carries it earlier.
    pub acknowledgement_time: Option<Instant>,
    /// When the gap before `later_segments` counts as a loss.
    pub gap_deadline: Option<Instant>,
    /// When a gap was last filled after its deadline.
    pub repaired_at: Option<Instant>,
    /// When the acknowledgement is next repeated, and how often it has been.
    repetition: Option<(Instant, u32)>,
    latest_transmission_id: u16,
    unacknowledged_count: usize,
    /// The segments since this end last sent one.
    pub flight_length: usize,
    recovered_count: u8,
    first_missing_index: u16,
    later_segments: BTreeMap<u16, (Vec<u8>, OwnedSemaphorePermit)>,
    /// The newest group, until it is complete.
    parity: Option<ParityGroup>,
    unread_bytes: BytesMut,
    budget: SegmentBudget,
}

impl Receiver {
    pub(super) fn new(budget: SegmentBudget) -> Self {
        Self {
            acknowledgement_time: None,
            gap_deadline: None,
            repaired_at: None,
            repetition: None,
            latest_transmission_id: 0,
            unacknowledged_count: 0,
            flight_length: 0,
            recovered_count: 0,
            first_missing_index: 0,
            later_segments: BTreeMap::new(),
            parity: None,
            unread_bytes: BytesMut::new(),
            budget,
        }
    }

    pub(super) fn record_transmission(&mut self, id: u16) {
        if id.wrapping_sub(self.latest_transmission_id).cast_signed() > 0 {
            self.latest_transmission_id = id;
        }
    }

    pub(super) fn schedule_acknowledgement(&mut self, mode: AcknowledgementMode, now: Instant) {
        let time = mode.get_delay().map(|delay| now + delay);
        self.acknowledgement_time = self.acknowledgement_time.into_iter().chain(time).min();
    }

    fn is_missing(&self, index: u16) -> bool {
        index >= self.first_missing_index && !self.later_segments.contains_key(&index)
    }

    pub(super) fn handle_segment(&mut self, header: SegmentHeader, segment: &[u8], now: Instant) {
        let is_in_order = header.index == self.first_missing_index && self.later_segments.is_empty();
        self.unacknowledged_count += 1;
        self.flight_length += 1;
        let can_wait = is_in_order && self.unacknowledged_count < MAX_UNACKNOWLEDGED_COUNT;
        if header.mode == AcknowledgementMode::Implicit {
            // The flight is complete, so the delayed acknowledgement of its earlier segments is not needed.
            self.acknowledgement_time.take_if(|time| *time > now);
        }
        self.schedule_acknowledgement(if can_wait { header.mode } else { AcknowledgementMode::Immediate }, now);
        if self.insert_segment(header.index, segment, now)
            && let Some(offset) = header.group_offset
        {
            self.update_parity(
                header.index.saturating_sub(offset.into()),
                |group| group.add_segment(offset, segment),
                now,
            );
        }
        let is_incomplete = match header.mode {
            AcknowledgementMode::BeforeImplicit if self.is_missing(header.index.saturating_add(1)) => true,
            AcknowledgementMode::BeforeImplicit | AcknowledgementMode::Implicit => !self.later_segments.is_empty(),
            _ => false,
        };
        self.repetition = is_incomplete.then_some((now + REPETITION_INTERVAL, 0));
    }

    /// Repeats the acknowledgement once, unless a segment arrives first.
    pub(super) fn expect_segment(&mut self, now: Instant) {
        self.repetition.get_or_insert((now + LATE_RESPONSE_WAIT, MAX_REPETITION_COUNT - 1));
    }

    /// Makes the acknowledgement due if its repetition is.
    pub(super) fn poll_repetition(&mut self, now: Instant) {
        if let Some((_, count)) = self.repetition.take_if(|(time, _)| *time <= now) {
            self.schedule_acknowledgement(AcknowledgementMode::Immediate, now);
            self.repetition =
                (count + 1 < MAX_REPETITION_COUNT).then(|| (now + REPETITION_INTERVAL * (2 << count), count + 1));
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.acknowledgement_time.into_iter().chain(self.repetition.map(|(time, _)| time)).min()
    }

    pub(super) fn handle_parity(&mut self, first_index: u16, segment_count: u8, parity: &[u8], now: Instant) {
        if (first_index..first_index.saturating_add(segment_count.into())).any(|index| self.is_missing(index)) {
            self.schedule_acknowledgement(AcknowledgementMode::Immediate, now);
            if !parity.is_empty() {
                self.update_parity(first_index, |group| group.add_parity(segment_count, parity), now);
            }
        } else {
            self.parity.take_if(|group| group.first_index <= first_index);
        }
    }

    /// Updates the group that starts at `first_index`, unless a newer one exists, and inserts what it recovers.
    fn update_parity(&mut self, first_index: u16, update: impl FnOnce(&mut ParityGroup), now: Instant) {
        self.parity.take_if(|group| group.first_index < first_index);
        let group = self.parity.get_or_insert_with(|| ParityGroup::new(first_index));
        if group.first_index == first_index {
            update(group);
        }
        let Some((index, segment)) = group.recover_segment() else { return };
        self.parity = None;
        if self.insert_segment(index, &segment, now) {
            self.recovered_count = self.recovered_count.wrapping_add(1);
            self.schedule_acknowledgement(AcknowledgementMode::Immediate, now);
        }
    }

    /// Returns whether the segment is new and was kept.
    fn insert_segment(&mut self, index: u16, segment: &[u8], now: Instant) -> bool {
        if index == self.first_missing_index {
            self.append_segment(segment);
            while let Some((segment, _)) = self.later_segments.remove(&self.first_missing_index) {
                self.append_segment(&segment);
            }
            if self.gap_deadline.take_if(|_| self.later_segments.is_empty()).is_some_and(|deadline| deadline <= now) {
                self.repaired_at = Some(now);
            }
            return true;
        }
        let is_expected = self.is_missing(index) && usize::from(index - self.first_missing_index) < MAX_WINDOW_LENGTH;
        self.gap_deadline = self.gap_deadline.or(is_expected.then_some(now + MAX_REORDERING_DURATION));
        let permit = is_expected.then(|| self.budget.try_reserve_segment(self.later_segments.len())).flatten();
        permit.map(|permit| self.later_segments.insert(index, (segment.to_vec(), permit))).is_some()
    }

    fn append_segment(&mut self, segment: &[u8]) {
        self.unread_bytes.extend_from_slice(segment);
        self.first_missing_index = self.first_missing_index.saturating_add(1);
    }

    /// Returns the acknowledgement for a packet. If its bitmap is truncated, a complete one remains due.
    pub(super) fn take_acknowledgement(&mut self, max_bitmap_length: usize) -> Acknowledgement {
        let mut bits = self.later_segments.keys().map(|index| usize::from(index - self.first_missing_index)).peekable();
        let mut bitmap = Bitmap::default();
        while let Some(bit) = bits.next_if(|bit| bit / 8 < max_bitmap_length) {
            bitmap.0.resize(bit / 8 + 1, 0);
            bitmap.0[bit / 8] |= 1 << (bit % 8);
        }
        if bits.peek().is_none() {
            (self.acknowledgement_time, self.unacknowledged_count) = (None, 0);
        }
        let Self { first_missing_index, latest_transmission_id: transmission_id, recovered_count, .. } = *self;
        Acknowledgement { first_missing_index, transmission_id, recovered_count, bitmap }
    }

    pub(super) fn read_frame(&mut self) -> io::Result<Option<Bytes>> {
        while let Some((&prefix, rest)) = self.unread_bytes.split_first_chunk() {
            let length = check_frame_length(u16::from_le_bytes(prefix).into(), MAX_CELL_LENGTH)?;
            if length > rest.len() {
                break;
            }
            self.unread_bytes.advance(prefix.len());
            let frame = self.unread_bytes.split_to(length).freeze();
            if self.unread_bytes.is_empty() {
                // An idle stream keeps no buffer.
                self.unread_bytes = BytesMut::new();
            }
            if !frame.is_empty() {
                return Ok(Some(frame));
            }
        }
        Ok(None)
    }
}
