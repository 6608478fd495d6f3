//! What a sender has measured of its path.

use std::time::Duration;

use gullwing_runtime::round_trip::RoundTripEstimator;

/// The least time by which the retransmission timeout exceeds the round-trip time, and its least value.
const MIN_MARGIN_MS: u64 = 30;
const MIN_TIMEOUT_MS: u64 = 100;
/// A segment is lost if a later one has overtaken it by the round-trip time divided by this (RFC 8985).
const INITIAL_REORDERING_DIVISOR: u32 = 4;
/// A shorter excess over the least round-trip time may be jitter, or a delayed acknowledgement.
const MIN_QUEUEING_DELAY: Duration = Duration::from_millis(80);
/// The time for a segment at about 500 kbit/s. A slower link counts as limited by bandwidth.
const SLOW_SEGMENT_DURATION: Duration = Duration::from_millis(18);

pub(super) struct PathEstimate {
    pub round_trip: RoundTripEstimator<MIN_MARGIN_MS, MIN_TIMEOUT_MS>,
    pub min_round_trip_time: Duration,
    pub is_bandwidth_limited: bool,
    /// Whether `min_round_trip_time` is from an earlier session.
    pub is_unconfirmed: bool,
    queueing_delay: Duration,
    reordering_divisor: u32,
}

impl PathEstimate {
    pub(super) fn new(round_trip_time: Duration) -> Self {
        let mut round_trip = RoundTripEstimator::new(round_trip_time);
        round_trip.add_sample(round_trip_time);
        Self {
            round_trip,
            min_round_trip_time: round_trip_time,
            is_bandwidth_limited: false,
            is_unconfirmed: false,
            queueing_delay: Duration::ZERO,
            reordering_divisor: INITIAL_REORDERING_DIVISOR,
        }
    }

    /// Records the round trip of a packet after whose transmission `in_flight_count` segments were in flight.
    pub(super) fn add_sample(&mut self, round_trip_time: Duration, in_flight_count: usize) {
        self.round_trip.add_sample(round_trip_time);
        self.min_round_trip_time = self.min_round_trip_time.min(round_trip_time);
        self.queueing_delay = round_trip_time - self.min_round_trip_time;
        if in_flight_count > 2 {
            let slow_duration = SLOW_SEGMENT_DURATION * in_flight_count as u32;
            self.is_bandwidth_limited = self.queueing_delay > MIN_QUEUEING_DELAY.max(slow_duration);
        }
        if std::mem::take(&mut self.is_unconfirmed) && self.has_standing_queue() {
            (self.min_round_trip_time, self.queueing_delay) = (round_trip_time, Duration::ZERO);
        }
    }

    /// Returns whether the bottleneck queues more than a round trip, so that a larger window would only add delay.
    pub(super) fn has_standing_queue(&self) -> bool {
        self.queueing_delay > MIN_QUEUEING_DELAY.max(self.min_round_trip_time)
    }

    pub(super) fn get_reordering_window(&self) -> Duration {
        self.round_trip.smoothed() / self.reordering_divisor
    }

    pub(super) fn record_spurious_retransmission(&mut self) {
        self.reordering_divisor = self.reordering_divisor.div_ceil(2);
    }
}
