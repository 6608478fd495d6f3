//! The unacknowledged segments of a sender, and the detection of their loss (RFC 8985).

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use gullwing_runtime::backoff::Backoff;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Instant;

use super::congestion::CongestionWindow;
use super::packet::{ACKNOWLEDGEMENT_DELAY, Acknowledgement, AcknowledgementMode, PacketKind, SegmentHeader};
use super::path_estimate::PathEstimate;
use super::receiver::MAX_UNACKNOWLEDGED_COUNT;
use crate::late_timer::postpone_deadline;

/// The most by which backoff multiplies the retransmission timeout.
const MAX_BACKOFF_FACTOR: u32 = 32;
/// A stream fails at the first repeated timeout after this long without a new acknowledgement.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);
/// The least time without a transmission after which a large congestion window is out of date.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);

pub(super) struct Segment {
    pub header: SegmentHeader,
    pub bytes: Bytes,
    pub is_retransmitted: bool,
    pub _permit: OwnedSemaphorePermit,
}

#[derive(Clone, Copy)]
struct Transmission {
    /// From 1. Its low bits are the transmission id.
    number: u64,
    sent_at: Instant,
    /// The segments in flight after it.
    in_flight_count: usize,
    /// Whether it is acknowledged soon enough to measure the round trip.
    is_sample: bool,
}

pub(super) struct Recovery {
    pub path: PathEstimate,
    pub window: CongestionWindow,
    /// The time of the last retransmission, or of an arrival before which only `allowance` has prevented one. A timeout
    /// alone may only be a lost acknowledgement, which delays nothing.
    pub last_loss_time: Option<Instant>,
    /// The least timeout before backoff, while `is_peer_silent`. A peer from which nothing arrives is more often late than
    /// its whole flight is lost.
    pub silence_timeout: Duration,
    /// Whether no packet has arrived since the start of the flight.
    is_peer_silent: bool,
    /// Added to each timeout.
    pub allowance: Duration,
    /// In order of transmission.
    in_flight: VecDeque<(Transmission, Segment)>,
    lost: VecDeque<Segment>,
    last_transmission: Transmission,
    /// The last parity packet or probe.
    last_probe: Option<Transmission>,
    /// The number and the round-trip time of the latest transmission that is known to have arrived.
    latest_delivery: (u64, Duration),
    recovered_count: u8,
    /// The timeouts since the last sample of the round-trip time (Karn's algorithm).
    timeout_count: u32,
    /// The time of the last new acknowledgement, or of a later transmission that found nothing unacknowledged.
    progress_time: Instant,
    /// The last timeout since then.
    timed_out_at: Option<Instant>,
    last_arrival_time: Instant,
    /// The time that replaces a timeout whose timer was late.
    postponed_timeout_time: Option<Instant>,
}

impl Recovery {
    pub(super) fn new(round_trip_time: Duration, now: Instant) -> Self {
        Self {
            path: PathEstimate::new(round_trip_time),
            window: CongestionWindow::new(),
            last_loss_time: None,
            silence_timeout: Duration::ZERO,
            is_peer_silent: false,
            allowance: Duration::ZERO,
            in_flight: VecDeque::new(),
            lost: VecDeque::new(),
            last_transmission: Transmission { number: 0, sent_at: now, in_flight_count: 0, is_sample: false },
            last_probe: None,
            latest_delivery: (0, round_trip_time),
            recovered_count: 0,
            timeout_count: 0,
            progress_time: now,
            timed_out_at: None,
            last_arrival_time: now,
            postponed_timeout_time: None,
        }
    }

    pub(super) fn count_unacknowledged(&self) -> usize {
        self.in_flight.len() + self.lost.len()
    }

    pub(super) fn has_lost_segment(&self) -> bool {
        !self.lost.is_empty()
    }

    pub(super) fn needs_round_trip_sample(&self) -> bool {
        self.timeout_count > 0
    }

    /// Returns the number of segments for which the congestion window has room.
    pub(super) fn count_free_segments(&self) -> usize {
        self.window.get_length().saturating_sub(self.in_flight.len())
    }

    fn start_transmission(&mut self, in_flight_count: usize, is_sample: bool, now: Instant) -> Transmission {
        self.last_transmission =
            Transmission { number: self.last_transmission.number + 1, sent_at: now, in_flight_count, is_sample };
        self.last_transmission
    }

    pub(super) fn transmit_segment(&mut self, segment: Segment, now: Instant) -> (PacketKind, Bytes) {
        if self.count_unacknowledged() == 0 && !segment.is_retransmitted {
            (self.progress_time, self.is_peer_silent) = (now, true);
        }
        if now > self.last_transmission.sent_at + MIN_IDLE_DURATION.max(self.path.round_trip.get_timeout()) {
            self.window.record_idle_period();
        }
        self.window.record_transmission(self.path.round_trip.smoothed(), now);
        let is_sample = segment.header.mode.get_delay().is_some_and(|delay| delay <= ACKNOWLEDGEMENT_DELAY);
        let transmission = self.start_transmission(self.in_flight.len() + 1, is_sample, now);
        let kind = PacketKind::Segment { transmission_id: transmission.number as u16, header: segment.header };
        let payload = segment.bytes.clone();
        self.in_flight.push_back((transmission, segment));
        (kind, payload)
    }

    pub(super) fn retransmit_lost_segment(&mut self, now: Instant) -> Option<(PacketKind, Bytes)> {
        let mut segment = self.lost.pop_front()?;
        (segment.is_retransmitted, segment.header.mode) = (true, AcknowledgementMode::Immediate);
        self.last_loss_time = Some(now);
        Some(self.transmit_segment(segment, now))
    }

    /// Returns the transmission id of a packet without a segment. Its acknowledgement shows which segments are lost.
    pub(super) fn transmit_probe(&mut self, is_sample: bool, now: Instant) -> u16 {
        let transmission = self.start_transmission(0, is_sample, now);
        self.last_probe.insert(transmission).number as u16
    }

    /// Starts the timer of the implicit segments, because another acknowledgement will stop the peer's.
    pub(super) fn expect_acknowledgement(&mut self) {
        // Only the first few can be implicit.
        for (_, Segment { header, .. }) in self.in_flight.iter_mut().take(MAX_UNACKNOWLEDGED_COUNT) {
            if header.mode == AcknowledgementMode::Implicit {
                header.mode = AcknowledgementMode::Delayed;
            }
        }
    }

    pub(super) fn handle_acknowledgement(&mut self, acknowledgement: &Acknowledgement, now: Instant) {
        if !self.allowance.is_zero() && self.get_timeout_time().is_some_and(|time| time <= now + self.allowance) {
            self.last_loss_time = Some(now);
        }
        (self.last_arrival_time, self.is_peer_silent) = (now, false);
        let last_number = self.last_transmission.number;
        let age = (last_number as u16).wrapping_sub(acknowledgement.transmission_id);
        let delivered_number = last_number.saturating_sub(age.into());
        self.record_delivery(delivered_number, now);
        let (previous_count, mut has_spurious_retransmission) = (self.count_unacknowledged(), false);
        self.lost.retain(|segment| !acknowledgement.contains(segment.header.index));
        self.in_flight.retain(|(transmission, segment)| {
            let is_acknowledged = acknowledgement.contains(segment.header.index);
            has_spurious_retransmission |= is_acknowledged && transmission.number > delivered_number;
            !is_acknowledged
        });
        if has_spurious_retransmission && self.timed_out_at.is_none() {
            self.path.record_spurious_retransmission();
        }
        let is_paced = self.window.release_time > Some(self.last_transmission.sent_at);
        let is_limiting =
            (is_paced || 2 * previous_count >= self.window.get_length()) && !self.path.has_standing_queue();
        for _ in self.count_unacknowledged()..previous_count {
            (self.progress_time, self.timed_out_at, self.postponed_timeout_time) = (now, None, None);
            self.window.record_acknowledgement(is_limiting, self.path.round_trip.smoothed());
        }
        if acknowledgement.recovered_count.wrapping_sub(self.recovered_count).cast_signed() > 0 {
            self.recovered_count = acknowledgement.recovered_count;
            self.window.record_loss(delivered_number, last_number);
        }
    }

    fn record_delivery(&mut self, number: u64, now: Instant) {
        let position = self.in_flight.binary_search_by_key(&number, |(transmission, _)| transmission.number);
        let probe = self.last_probe.filter(|probe| probe.number == number);
        let transmission = position.ok().map(|position| self.in_flight[position].0).or(probe);
        let Some(transmission) = transmission.filter(|_| number > self.latest_delivery.0) else { return };
        self.latest_delivery = (number, now - transmission.sent_at);
        if transmission.is_sample {
            self.path.add_sample(now - transmission.sent_at, transmission.in_flight_count);
            self.timeout_count = 0;
        }
    }

    /// Returns when the oldest transmission in flight counts as lost, if a later one has arrived.
    fn get_loss_time(&self) -> Option<Instant> {
        let (delivered_number, round_trip_time) = self.latest_delivery;
        let (transmission, _) =
            self.in_flight.front().filter(|(transmission, _)| transmission.number < delivered_number)?;
        Some(transmission.sent_at + round_trip_time + self.path.get_reordering_window())
    }

    pub(super) fn detect_losses(&mut self, now: Instant) {
        while self.get_loss_time().is_some_and(|time| time <= now)
            && let Some((transmission, segment)) = self.in_flight.pop_front()
        {
            self.window.record_loss(transmission.number, self.last_transmission.number);
            self.lost.push_back(segment);
        }
    }

    /// Has the only segment in flight repeated if it is a request whose acknowledgement is overdue. The next segment would
    /// restart its timeout.
    pub(super) fn mark_overdue_request_lost(&mut self, now: Instant) {
        if self.in_flight.len() == 1 && self.get_overdue_time().is_some_and(|time| time <= now) {
            let request = self.in_flight.pop_front_if(|(_, segment)| segment.header.mode.is_request());
            self.lost.extend(request.map(|(_, segment)| segment));
        }
    }

    /// Returns when the acknowledgement of the latest segment or timeout probe is late.
    fn get_timeout_time(&self) -> Option<Instant> {
        let (Transmission { sent_at, .. }, segment) = self.in_flight.back()?;
        let (start, acknowledgement_delay) = match self.timed_out_at.filter(|time| time > sent_at) {
            Some(time) => (time, Duration::ZERO),
            None => (*sent_at, segment.header.mode.get_delay()?),
        };
        let min_timeout = self.path.round_trip.get_timeout().max(self.silence_timeout * self.is_peer_silent.into());
        let backoff = Backoff::new(min_timeout, min_timeout * MAX_BACKOFF_FACTOR).with_retry_count(self.timeout_count);
        let timeout = backoff.get_upper_bound() + acknowledgement_delay + self.allowance;
        // On a slow link the acknowledgements of one flight arrive one by one.
        Some((start + timeout).max(self.progress_time + timeout / 2)).max(self.postponed_timeout_time)
    }

    /// Returns the packet for an expired timeout: the only segment in flight, or else a probe.
    pub(super) fn poll_timeout(&mut self, now: Instant) -> io::Result<Option<(PacketKind, Bytes)>> {
        let Some(timeout_time) = self.get_timeout_time().filter(|&time| time <= now) else { return Ok(None) };
        // An arrival can move the timeout into the past, without any lateness of the timer.
        if self.postponed_timeout_time.take() != Some(timeout_time) {
            self.postponed_timeout_time = postpone_deadline(timeout_time.max(self.last_arrival_time), now);
            if self.postponed_timeout_time.is_some() {
                return Ok(None);
            }
        }
        if self.timed_out_at.replace(now).is_some() {
            if now >= self.progress_time + PROGRESS_TIMEOUT {
                let message = format!("no acknowledgement in {PROGRESS_TIMEOUT:?}");
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            }
            self.window.record_loss(u64::MAX, self.last_transmission.number);
        }
        self.timeout_count += 1;
        if self.in_flight.len() > 1 {
            return Ok(Some((PacketKind::Probe { transmission_id: self.transmit_probe(true, now) }, Bytes::new())));
        }
        self.lost.extend(self.in_flight.pop_back().map(|(_, segment)| segment));
        Ok(self.retransmit_lost_segment(now))
    }

    pub(super) fn get_deadline(&self) -> Option<Instant> {
        self.get_loss_time().into_iter().chain(self.get_timeout_time()).min()
    }

    /// Returns by when the oldest segment in flight is acknowledged if nothing is lost.
    pub(super) fn get_overdue_time(&self) -> Option<Instant> {
        let (transmission, segment) = self.in_flight.front()?;
        let margin = segment.header.mode.get_delay()?.max(self.path.get_reordering_window());
        Some(transmission.sent_at + self.path.round_trip.smoothed() + margin)
    }
}
