//! The correction of a wrong device clock from the clocks of several guards.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_runtime::store::{Store, StoreError, Table};
use tokio::time::Instant;

use crate::timers::Timers;

const CLOCK_OFFSET: Table<(), ClockOffset> = Table::local("clock_offset");

/// The network's time minus the device's, in milliseconds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct ClockOffset(i64);

impl ClockOffset {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        Ok(store.read(|transaction| CLOCK_OFFSET.get(transaction, &()))?.unwrap_or_default())
    }

    pub fn save(self, store: &dyn Store) -> Result<(), StoreError> {
        store.write(|transaction| CLOCK_OFFSET.put(transaction, &(), &self))
    }

    pub fn correct_time(self, device_time: Timestamp) -> Timestamp {
        Timestamp(device_time.0.saturating_add_signed(self.0))
    }

    /// Returns the median of `samples`, which must come from distinct operators. `self` breaks a tie, and is the
    /// result for fewer than two samples, so one operator cannot move the clock.
    pub fn compute_median(self, samples: &[ClockSample], calendar: &Calendar) -> Self {
        if samples.len() < 2 {
            return self;
        }
        let get_vote = |sample: &ClockSample| if sample.agrees_with(self, calendar) { self } else { sample.offset };
        let mut votes: Vec<Self> = samples.iter().map(get_vote).collect();
        if votes.len().is_multiple_of(2) {
            votes.push(self);
        }
        votes.sort_unstable();
        votes[votes.len() / 2]
    }
}

/// The device's calendar and monotonic clocks at one moment.
#[derive(Debug, Clone, Copy)]
pub struct ClockReading {
    /// The calendar time, without correction.
    pub device_time: Timestamp,
    /// The monotonic time, which stops while the device sleeps.
    pub instant: Instant,
}

impl ClockReading {
    /// Returns whether the calendar was set, or the device slept, between `earlier` and this reading.
    pub(crate) fn has_jumped_since(&self, earlier: &Self, calendar: &Calendar) -> bool {
        let expected_time = earlier.device_time + self.instant.saturating_duration_since(earlier.instant);
        Duration::from_millis(expected_time.0.abs_diff(self.device_time.0)) > get_tolerance(calendar)
    }
}

fn get_tolerance(calendar: &Calendar) -> Duration {
    (calendar.grace() / 2).clamp(*Timers::CLOCK_TOLERANCE.start(), *Timers::CLOCK_TOLERANCE.end())
}

/// One guard's claim about the offset.
#[derive(Debug, Clone, Copy)]
pub(crate) struct ClockSample {
    offset: ClockOffset,
    uncertainty: Duration,
}

impl ClockSample {
    /// Creates the sample of a response with `guard_time` that arrived at `device_time`.
    pub fn new(guard_time: Timestamp, device_time: Timestamp, round_trip_time: Duration) -> Self {
        let uncertainty = round_trip_time / 2;
        let offset_ms = (guard_time + uncertainty).0.checked_signed_diff(device_time.0).unwrap_or(i64::MAX);
        Self { offset: ClockOffset(offset_ms), uncertainty }
    }

    /// Returns the size of the largest subset of `samples` that agrees with one of them.
    pub fn count_agreeing(samples: &[Self], calendar: &Calendar) -> usize {
        let count_votes =
            |sample: &Self| samples.iter().filter(|other| other.agrees_with(sample.offset, calendar)).count();
        samples.iter().map(count_votes).max().unwrap_or_default()
    }

    pub fn agrees_with(&self, offset: ClockOffset, calendar: &Calendar) -> bool {
        let tolerance = get_tolerance(calendar) + self.uncertainty;
        Duration::from_millis(self.offset.0.abs_diff(offset.0)) <= tolerance
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: i64 = 86_400_000;

    fn compute_offset_ms(claimed_offsets_ms: &[i64]) -> i64 {
        let build_sample = |&offset_ms| ClockSample { offset: ClockOffset(offset_ms), uncertainty: Duration::ZERO };
        let samples: Vec<_> = claimed_offsets_ms.iter().map(build_sample).collect();
        ClockOffset(0).compute_median(&samples, &Calendar::new(Timestamp(0), DAY_MS as u64)).0
    }

    #[test]
    fn one_guard_cannot_move_the_clock() {
        for honest_count in 0..4 {
            for false_offset_ms in [i64::MIN, DAY_MS, i64::MAX] {
                let offsets_ms = [vec![false_offset_ms], vec![40; honest_count]].concat();
                assert_eq!(compute_offset_ms(&offsets_ms), 0);
            }
        }
    }

    #[test]
    fn one_guard_cannot_prevent_a_correction() {
        assert_eq!(compute_offset_ms(&[DAY_MS, 0, DAY_MS]), DAY_MS);
        assert_eq!(compute_offset_ms(&[-DAY_MS, -DAY_MS, i64::MAX, -DAY_MS]), -DAY_MS);
    }
}
