//! Exponential backoff that survives a restart.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::backoff::Backoff;

/// The delay doubles from one second to about 68 minutes.
const BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(4096));

/// Decides whether a poll includes a retry. It starts no poll, so it needs no jitter.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RetrySchedule {
    last_attempt: Timestamp,
    attempt_count: u8,
}

impl RetrySchedule {
    /// Returns whether the delay has passed, or the clock has been set back.
    pub(crate) fn is_due(&self, now: Timestamp) -> bool {
        let delay = BACKOFF.with_retry_count(self.attempt_count.saturating_sub(1).into()).get_upper_bound();
        self.attempt_count == 0 || !(self.last_attempt..self.last_attempt + delay).contains(&now)
    }

    pub(crate) fn record_attempt(&mut self, now: Timestamp) {
        *self = Self { last_attempt: now, attempt_count: self.attempt_count.saturating_add(1) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn doubles_the_delay_and_tolerates_a_clock_that_is_set_back() {
        let mut schedule = RetrySchedule::default();
        assert!(schedule.is_due(Timestamp(0)));
        for delay_ms in [1_000, 2_000, 4_000] {
            schedule.record_attempt(Timestamp(50));
            assert!(!schedule.is_due(Timestamp(49 + delay_ms)));
            assert!(schedule.is_due(Timestamp(50 + delay_ms)));
            assert!(schedule.is_due(Timestamp(49)));
        }
    }
}
