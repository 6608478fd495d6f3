//! When a failed fetch is repeated.
//!
//! **An address whose fetch has failed is asked again after a random, growing delay, within the device's retry budget.**
//! A poll does that itself while its timeout lasts, a follower for as long as it runs, and `draw_poll_delay` for an
//! application that suspends. The record is stored, because a phone may restart the client between any two polls.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Timestamp;
use gullwing_routing::{Priority, Router};
use gullwing_runtime::store::Table;
use rand::RngExt as _;

use super::address::AddressId;

pub(super) const FAILURES: Table<AddressId, FailurePeriod> = Table::local("fetch_failures");

/// The delay of a wake-up, as a multiple of the time since the first failure.
const WAKE_DELAY_FACTOR: Range<f64> = 0.5..1.5;

/// Once in each such interval of failures, a routine poll has the priority of an explicit one. That bounds for how long
/// overloaded or dishonest guards can refuse it.
const PROMOTION_INTERVAL: Duration = Duration::from_mins(5);

/// The consecutive failed fetches of one address.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FailurePeriod {
    /// The start of the first.
    pub start: Timestamp,
    /// The start of the last.
    last_attempt: Timestamp,
    /// How many there were since the device last returned to the network.
    pub recent_count: u32,
    /// Whether the last reached no guard.
    pub was_offline: bool,
    /// Whether the last lacked only fragments of an envelope. A sender can cause that beside one silent relay.
    pub lacks_only_fragments: bool,
}

impl FailurePeriod {
    /// Adds a fetch that started at `time` to `period`. The backoff starts again if the device has returned to the network.
    pub(super) fn add_failure(period: Option<Self>, time: Timestamp, is_offline: bool) -> Self {
        let start = period.map_or(time, |period| period.start.min(time));
        let recent_period = period.filter(|period| is_offline || !period.was_offline);
        let recent_count = recent_period.map_or(1, |period| period.recent_count.saturating_add(1));
        Self { start, last_attempt: time, recent_count, was_offline: is_offline, lacks_only_fragments: false }
    }

    /// Returns the priority of a routine fetch at `now`. A clock that was set back promotes it too.
    pub(super) fn get_priority(self, now: Timestamp) -> Priority {
        let count_intervals = |time| self.get_age(time).as_secs() / PROMOTION_INTERVAL.as_secs();
        let is_promoted = now < self.last_attempt || count_intervals(now) > count_intervals(self.last_attempt);
        if is_promoted { Priority::Foreground } else { Priority::Background }
    }

    /// Returns the delay of a retry that needs a wake-up or a round of its own. It has no upper bound, so a lasting
    /// failure adds only logarithmically many.
    pub(super) fn draw_wake_delay(self, router: &Router) -> Duration {
        let backoff = self.get_age(router.now()).mul_f64(router.fork_rng().random_range(WAKE_DELAY_FACTOR));
        backoff.max(router.draw_retry_delay(Priority::Background, self.recent_count))
    }

    fn get_age(self, time: Timestamp) -> Duration {
        time.saturating_duration_since(self.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn promotes_one_of_many_failing_polls_in_each_interval() {
        let (mut period, mut promotion_count) = (FailurePeriod::add_failure(None, Timestamp(0), false), 0);
        for now in (1..=720).map(|index| Timestamp(index * 5_000)) {
            promotion_count += usize::from(period.get_priority(now) == Priority::Foreground);
            period = FailurePeriod::add_failure(Some(period), now, false);
        }
        assert_eq!((promotion_count, period.recent_count), (12, 721));
    }

    #[test]
    fn a_clock_that_is_set_back_promotes_one_poll_and_restarts_the_period() {
        let (period, now) = (FailurePeriod::add_failure(None, Timestamp(1_000_000), false), Timestamp(1_000));
        assert_eq!(period.get_priority(now), Priority::Foreground);
        assert_eq!(FailurePeriod::add_failure(Some(period), now, false).get_priority(now), Priority::Background);
    }
}
