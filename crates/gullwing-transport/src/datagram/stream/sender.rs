//! Segmentation, retransmission and congestion control.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::{BufMut as _, Bytes, BytesMut};
use gullwing_runtime::round_trip::RoundTripEstimator;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::{
    Acknowledgement, AcknowledgementMode, INITIAL_WINDOW_LENGTH, MAX_WINDOW_LENGTH, PacketKind, SegmentBudget,
};
use crate::cell::MAX_CELL_LENGTH;
use crate::link::check_frame_length;

/// The least time by which the retransmission timeout exceeds the round-trip time, and its least value.
const MIN_MARGIN_MS: u64 = 30;
const MIN_TIMEOUT_MS: u64 = 100;
/// The most doublings of the retransmission timeout.
const MAX_BACKOFF_EXPONENT: u32 = 5;
/// A segment is lost if a later one has overtaken it by the round-trip time divided by this.
const REORDERING_DIVISOR: u32 = 4;
/// A stream fails at the first retransmission timeout after this long without a new acknowledgement.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);
/// The congestion window is reset after this long without a segment in flight.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_WINDOW_LENGTH: f32 = 2.0;

/// Slow start, additive increase and multiplicative decrease (RFC 5681), in segments.
struct CongestionWindow {
    length: f32,
    /// The first transmission after the last decrease. The loss of an earlier one causes no further decrease.
    recovery_number: Option<u64>,
}

impl CongestionWindow {
    const INITIAL: Self = Self { length: INITIAL_WINDOW_LENGTH as f32, recovery_number: None };

    fn record_acknowledgement(&mut self) {
        let increment = if self.recovery_number.is_none() { 1.0 } else { self.length.recip() };
        self.length = (self.length + increment).min(MAX_WINDOW_LENGTH as f32);
    }

    fn record_loss(&mut self, transmission_number: u64, next_transmission_number: u64) {
        if Some(transmission_number) >= self.recovery_number {
            self.length = MIN_WINDOW_LENGTH.max(self.length / 2.0);
            self.recovery_number = Some(next_transmission_number);
        }
    }
}

/// A segment that is not acknowledged.
struct Segment {
    index: u16,
    bytes: Bytes,
    /// The time and the serial number of its last transmission.
    sent_at: Instant,
    transmission_number: u64,
    is_retransmitted: bool,
    mode: AcknowledgementMode,
    /// When it counts as lost. Set once a later transmission is acknowledged.
    loss_time: Option<Instant>,
    _permit: OwnedSemaphorePermit,
}

impl Segment {
    fn is_lost(&self, now: Instant) -> bool {
        self.loss_time.is_some_and(|time| time <= now)
    }

    fn build_packet(&self) -> (PacketKind, Bytes) {
        (
            PacketKind::Segment { index: self.index, transmission_id: self.transmission_number as u8, mode: self.mode },
            self.bytes.clone(),
        )
    }
}

pub(super) struct Sender {
    pub retransmitted_at: Option<Instant>,
    unsent_bytes: BytesMut,
    /// In order of index.
    segments: VecDeque<Segment>,
    next_index: u16,
    transmission_count: u64,
    window: CongestionWindow,
    round_trip: RoundTripEstimator<MIN_MARGIN_MS, MIN_TIMEOUT_MS>,
    peer_acknowledgement_delay: Duration,
    /// The timeouts since the last sample of the round-trip time (Karn's algorithm).
    backoff_exponent: u32,
    /// The time of the last new acknowledgement, or of a later transmission that found nothing in flight.
    progress_time: Instant,
    budget: SegmentBudget,
}

impl Sender {
    pub(super) fn new(
        round_trip_time: Duration,
        peer_acknowledgement_delay: Duration,
        budget: SegmentBudget,
        now: Instant,
    ) -> Self {
        let mut round_trip = RoundTripEstimator::new(round_trip_time);
        round_trip.add_sample(round_trip_time);
        Self {
            retransmitted_at: None,
            unsent_bytes: BytesMut::new(),
            segments: VecDeque::new(),
            next_index: 0,
            transmission_count: 0,
            window: CongestionWindow::INITIAL,
            round_trip,
            peer_acknowledgement_delay,
            backoff_exponent: 0,
            progress_time: now,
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

    pub(super) fn handle_acknowledgement(&mut self, acknowledgement: Acknowledgement, now: Instant) {
        let mut latest_delivery = None;
        for segment in self.segments.iter().filter(|segment| acknowledgement.contains(segment.index)) {
            let delay = now - segment.sent_at;
            self.progress_time = now;
            self.window.record_acknowledgement();
            let is_last_received = acknowledgement.transmission_id == segment.transmission_number as u8;
            if segment.mode == AcknowledgementMode::Immediate && is_last_received {
                self.round_trip.add_sample(delay);
                self.backoff_exponent = 0;
            }
            // Otherwise an earlier transmission may have arrived.
            if !segment.is_retransmitted || is_last_received {
                latest_delivery = latest_delivery.max(Some((segment.transmission_number, delay)));
            }
        }
        self.segments.retain(|segment| !acknowledgement.contains(segment.index));
        // The acknowledgement of this packet will stop the peer's timer, so an implicit segment needs its own.
        if let Some(segment) = self.segments.front_mut().filter(|segment| segment.mode == AcknowledgementMode::Implicit)
        {
            segment.mode = AcknowledgementMode::Delayed;
        }
        let Some((transmission_number, delay)) = latest_delivery else { return };
        let max_delay = delay + self.round_trip.smoothed() / REORDERING_DIVISOR;
        for segment in self.segments.iter_mut().filter(|segment| segment.transmission_number < transmission_number) {
            segment.loss_time.get_or_insert(segment.sent_at + max_delay);
        }
    }

    fn list_in_flight(&self, now: Instant) -> impl Iterator<Item = (usize, &Segment)> {
        self.segments.iter().enumerate().filter(move |(_, segment)| !segment.is_lost(now))
    }

    /// Returns the position of the latest transmission in flight, and when its acknowledgement is late.
    fn get_timeout(&self, now: Instant) -> Option<(usize, Instant)> {
        let (position, segment) = self.list_in_flight(now).max_by_key(|(_, segment)| segment.transmission_number)?;
        let acknowledgement_delay = match segment.mode {
            AcknowledgementMode::Immediate => Duration::ZERO,
            AcknowledgementMode::Delayed => self.peer_acknowledgement_delay,
            AcknowledgementMode::Implicit => return None,
        };
        let timeout = self.round_trip.get_timeout() * (1 << self.backoff_exponent) + acknowledgement_delay;
        // On a slow link the acknowledgements of one flight arrive one by one.
        Some((position, (segment.sent_at + timeout).max(self.progress_time + timeout / 2)))
    }

    pub(super) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let loss_times = self.list_in_flight(now).filter_map(|(_, segment)| segment.loss_time);
        loss_times.chain(self.get_timeout(now).map(|(_, time)| time)).min()
    }

    /// Returns by when the oldest segment is acknowledged if nothing is lost.
    pub(super) fn get_overdue_time(&self) -> Option<Instant> {
        Some(self.segments.front()?.sent_at + self.round_trip.smoothed() + self.peer_acknowledgement_delay)
    }

    pub(super) fn poll_segment(
        &mut self,
        max_length: usize,
        single_segment_mode: AcknowledgementMode,
        now: Instant,
    ) -> io::Result<Option<(PacketKind, Bytes)>> {
        if self.next_index == u16::MAX {
            return Err(io::Error::other("the session has used every segment index"));
        } else if self.segments.is_empty() && now >= self.progress_time + IDLE_TIMEOUT {
            self.window = CongestionWindow::INITIAL;
        }
        let free_count = (self.window.length as usize).saturating_sub(self.list_in_flight(now).count());
        if free_count > 0 {
            if let Some(position) = self.segments.iter().position(|segment| segment.is_lost(now)) {
                self.window.record_loss(self.segments[position].transmission_number, self.transmission_count);
                return Ok(Some(self.retransmit_segment(position, now)));
            } else if let Some(packet) = self.send_new_segment(max_length, single_segment_mode, free_count, now) {
                return Ok(Some(packet));
            }
        }
        let Some((position, _)) = self.get_timeout(now).filter(|&(_, time)| time <= now) else { return Ok(None) };
        // The acknowledgement of one retransmission shows what else is lost. A second timeout is a loss itself.
        if self.segments[position].is_retransmitted {
            if now >= self.progress_time + PROGRESS_TIMEOUT {
                return Err(io::Error::new(
                    io::ErrorKind::TimedOut,
                    format!("no acknowledgement in {PROGRESS_TIMEOUT:?}"),
                ));
            }
            self.window.record_loss(self.transmission_count, self.transmission_count);
        }
        self.backoff_exponent = MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1);
        Ok(Some(self.retransmit_segment(position, now)))
    }

    fn retransmit_segment(&mut self, position: usize, now: Instant) -> (PacketKind, Bytes) {
        let segment = &mut self.segments[position];
        (segment.sent_at, segment.transmission_number) = (now, self.transmission_count);
        (segment.is_retransmitted, segment.mode, segment.loss_time) = (true, AcknowledgementMode::Immediate, None);
        self.transmission_count += 1;
        self.retransmitted_at = Some(now);
        segment.build_packet()
    }

    /// Cuts a segment from the unsent bytes. The congestion window has room for `free_count` segments.
    fn send_new_segment(
        &mut self,
        max_length: usize,
        single_segment_mode: AcknowledgementMode,
        free_count: usize,
        now: Instant,
    ) -> Option<(PacketKind, Bytes)> {
        let span_length = self.segments.front().map_or(0, |segment| (self.next_index - segment.index) as usize);
        if self.unsent_bytes.is_empty() || span_length >= MAX_WINDOW_LENGTH {
            return None;
        }
        let _permit = self.budget.try_reserve_segment(self.segments.len())?;
        let bytes = if self.unsent_bytes.len() > max_length {
            self.unsent_bytes.split_to(max_length)
        } else {
            std::mem::take(&mut self.unsent_bytes)
        };
        if self.segments.is_empty() {
            self.progress_time = now;
        }
        let ends_flight = self.unsent_bytes.is_empty() || free_count == 1;
        let mode = match (ends_flight, span_length == 0 && self.backoff_exponent == 0) {
            (false, _) => AcknowledgementMode::Delayed,
            (true, false) => AcknowledgementMode::Immediate,
            (true, true) => single_segment_mode,
        };
        self.segments.push_back(Segment {
            index: self.next_index,
            bytes: bytes.freeze(),
            sent_at: now,
            transmission_number: self.transmission_count,
            is_retransmitted: false,
            mode,
            loss_time: None,
            _permit,
        });
        self.next_index += 1;
        self.transmission_count += 1;
        self.segments.back().map(Segment::build_packet)
    }
}
