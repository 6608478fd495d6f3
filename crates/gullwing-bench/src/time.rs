//! Time within a run.

use std::ops::{Add, Range, Sub};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

/// Wall-clock microseconds since the start of the load stage.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Time(pub u64);

impl Time {
    /// The start of the load stage.
    pub const ZERO: Self = Self(0);
    /// Later than every event.
    pub const MAX: Self = Self(u64::MAX);

    /// Converts `seconds`, saturating at [`Self::ZERO`] and [`Self::MAX`].
    pub fn from_seconds(seconds: f64) -> Self {
        Self((seconds * 1e6).round() as u64)
    }

    /// Returns the time in seconds.
    pub fn as_seconds(self) -> f64 {
        self.0 as f64 / 1e6
    }

    /// Returns the interval that contains this time only.
    pub fn to_interval(self) -> Range<Self> {
        self..Self(self.0.saturating_add(1))
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)))
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Returns whether two intervals have an instant in common.
pub fn has_overlap(first: &Range<Time>, second: &Range<Time>) -> bool {
    first.start.max(second.start) < first.end.min(second.end)
}

/// Splits `interval` at each multiple of `period`.
pub fn split_interval(interval: Range<Time>, period: Duration) -> impl Iterator<Item = Range<Time>> {
    let period_us = (Time::ZERO + period).0;
    (interval.start.0 / period_us..interval.end.0.div_ceil(period_us))
        .map(move |index| interval.start.max(Time(index * period_us))..interval.end.min(Time((index + 1) * period_us)))
}

/// Returns the union of `intervals` as ascending intervals that neither overlap nor touch.
pub fn merge_intervals(mut intervals: Vec<Range<Time>>) -> Vec<Range<Time>> {
    intervals.retain(|interval| !interval.is_empty());
    intervals.sort_by_key(|interval| interval.start);
    intervals.dedup_by(|next, previous| {
        let is_connected = next.start <= previous.end;
        if is_connected {
            previous.end = previous.end.max(next.end);
        }
        is_connected
    });
    intervals
}
