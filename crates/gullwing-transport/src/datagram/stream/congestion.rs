//! The congestion window and pacing, in segments.

use std::time::Duration;

use tokio::time::Instant;

use super::MAX_WINDOW_LENGTH;

/// At most 14.6 kB, as in RFC 6928.
pub(super) const INITIAL_WINDOW_LENGTH: usize = 12;
const INITIAL_LENGTH: f32 = INITIAL_WINDOW_LENGTH as f32;
const MIN_LENGTH: f32 = 2.0;
/// The decrease on a loss and the least increase per round trip, which together are as fair as Reno (RFC 9438, section
/// 4.3).
const DECREASE_FACTOR: f32 = 0.7;
const ADDITIVE_INCREASE: f32 = 0.53;
/// In segments per cubed second.
const CUBIC_FACTOR: f32 = 0.4;
/// The pacing rates in windows per round trip.
const SLOW_START_PACING_GAIN: f32 = 2.0;
const PACING_GAIN: f32 = 1.25;
/// A burst is an initial window, or what the pacing rate allows in this time. A busy relay wakes no more often.
const MAX_BURST_DURATION: Duration = Duration::from_millis(25);

/// Slow start and CUBIC (RFC 9438).
pub(super) struct CongestionWindow {
    length: f32,
    slow_start_threshold: f32,
    /// The last transmission before the last decrease. The loss of one up to that causes no further decrease.
    recovery_number: u64,
    /// For how long the window has limited the sender since the last decrease.
    limiting_duration: Duration,
    /// The earliest time of the next segment. `None` before the first.
    pub release_time: Option<Instant>,
}

impl CongestionWindow {
    pub(super) fn new() -> Self {
        Self {
            length: INITIAL_LENGTH,
            // At the largest window, the bursts of slow start would overflow the receiver's socket buffer.
            slow_start_threshold: MAX_WINDOW_LENGTH as f32,
            recovery_number: 0,
            limiting_duration: Duration::ZERO,
            release_time: None,
        }
    }

    pub(super) fn get_length(&self) -> usize {
        self.length as usize
    }

    fn is_in_slow_start(&self) -> bool {
        self.length < self.slow_start_threshold
    }

    fn get_cubic_target(&self) -> f32 {
        let previous_length = self.slow_start_threshold / DECREASE_FACTOR;
        let recovery_s = ((previous_length - self.slow_start_threshold) / CUBIC_FACTOR).cbrt();
        previous_length + CUBIC_FACTOR * (self.limiting_duration.as_secs_f32() - recovery_s).powi(3)
    }

    /// The window grows beyond the initial one only if it `is_limiting` the sender.
    pub(super) fn record_acknowledgement(&mut self, is_limiting: bool, round_trip_time: Duration) {
        if is_limiting {
            self.limiting_duration += round_trip_time.div_f32(self.length);
        }
        let increment = if self.is_in_slow_start() {
            1.0
        } else {
            (self.get_cubic_target() - self.length).clamp(ADDITIVE_INCREASE, self.length / 2.0) / self.length
        };
        let max_length = if is_limiting { MAX_WINDOW_LENGTH as f32 } else { self.length.max(INITIAL_LENGTH) };
        self.length = (self.length + increment).min(max_length);
    }

    pub(super) fn record_loss(&mut self, transmission_number: u64, last_transmission_number: u64) {
        if transmission_number > self.recovery_number {
            self.length = MIN_LENGTH.max(self.length * DECREASE_FACTOR);
            self.limiting_duration = Duration::ZERO;
            (self.slow_start_threshold, self.recovery_number) = (self.length, last_transmission_number);
        }
    }

    pub(super) fn record_idle_period(&mut self) {
        self.length = self.length.min(INITIAL_LENGTH);
    }

    pub(super) fn record_transmission(&mut self, round_trip_time: Duration, now: Instant) {
        let gain = if self.is_in_slow_start() { SLOW_START_PACING_GAIN } else { PACING_GAIN };
        let interval = round_trip_time.div_f32(gain * self.length);
        let burst_duration = MAX_BURST_DURATION.max(interval * (INITIAL_WINDOW_LENGTH as u32 - 1));
        let burst_start = now.checked_sub(burst_duration).unwrap_or(now);
        self.release_time = self.release_time.max(Some(burst_start)).map(|time| time + interval);
    }
}
