//! The results of one relay's forwarding trials, and for how long they exclude it from the directory.

use std::time::Duration;

use gullwing_protocol::signature::AccountId;
use tokio::time::Instant;

/// The consecutive failures in one role that exclude a relay. In a class whose relays are equally lossy or overloaded,
/// at most half of the conclusive trials fail.
const MAX_FAILURE_COUNT: usize = 6;
/// The lengths of successive exclusions in heartbeat intervals: 10, 10, 80 and then 240 minutes by default. A flood
/// cannot be told from a relay that forwards only while it is unlisted, so they are short, and a probation keeps such a
/// relay's listings shorter still. See `journal/bugs/separate-floods-accumulate-exclusions.md`.
const EXCLUSION_PERIODS: [u32; 4] = [40, 40, 320, 960];
/// Exclusions are forgotten once the relay has been listed for as long as the next would last, and at least this long.
const MIN_MEMORY_PERIOD: u32 = 320;
/// After an exclusion, the time to the next trial is at most the time since its end divided by this.
const PROBATION_DIVISOR: u32 = 4;
/// A failure is verified at once only until that time is this multiple of its minimum: for 4 minutes by default.
const MAX_URGENT_INTERVAL_RATIO: u32 = 8;

/// A position on a path.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Guard,
    Middle,
}

impl Role {
    pub(super) const ALL: [Self; 2] = [Self::Guard, Self::Middle];
}

#[derive(Default)]
pub(super) struct ForwardingRecord {
    /// For each role, the operator of the other hop in each failure since the last success.
    failures: [Vec<AccountId>; 2],
    /// The index in [`EXCLUSION_PERIODS`] and the end of the last exclusion.
    exclusion: Option<(usize, Instant)>,
}

impl ForwardingRecord {
    pub(super) fn list_failures(&self, role: Role) -> &[AccountId] {
        &self.failures[role as usize]
    }

    /// The other hop can cause a failure, so those with one operator alone prove nothing.
    pub(super) fn is_failing(&self, role: Role) -> bool {
        let operators = self.list_failures(role);
        operators.len() == MAX_FAILURE_COUNT && operators.iter().any(|operator| *operator != operators[0])
    }

    pub(super) fn is_excluded(&self) -> bool {
        Role::ALL.into_iter().any(|role| self.is_failing(role))
            || self.exclusion.is_some_and(|(_, end)| Instant::now() < end)
    }

    pub(super) fn record_success(&mut self, role: Role) {
        self.failures[role as usize].clear();
    }

    /// Records that a path with `other_operator` failed, and then worked with another relay in `role`.
    pub(super) fn record_failure(&mut self, role: Role, other_operator: AccountId, heartbeat_interval: Duration) {
        if self.is_failing(role) {
            return;
        }
        let (was_excluded, operators) = (self.is_excluded(), &mut self.failures[role as usize]);
        operators.truncate(MAX_FAILURE_COUNT - 1);
        operators.push(other_operator);
        if self.is_excluded() && !was_excluded {
            let next = self.exclusion.map(|(index, end)| ((index + 1).min(EXCLUSION_PERIODS.len() - 1), end));
            let is_recent = |&(index, end): &(usize, Instant)| {
                end.elapsed() < heartbeat_interval * EXCLUSION_PERIODS[index].max(MIN_MEMORY_PERIOD)
            };
            let index = next.filter(is_recent).map_or(0, |(index, _)| index);
            self.exclusion = Some((index, Instant::now() + heartbeat_interval * EXCLUSION_PERIODS[index]));
        }
    }

    /// Returns when a trial in `role` is due because the relay was excluded, given the end of the last one. A failure
    /// is then verified at once. The longer the relay has worked since, the later that is.
    pub(super) fn get_probation_time(
        &self,
        role: Role,
        last_trial_time: Instant,
        min_interval: Duration,
    ) -> Option<Instant> {
        let (_, end) = self.exclusion.filter(|_| !self.is_excluded())?;
        let interval = last_trial_time.saturating_duration_since(end) / PROBATION_DIVISOR;
        let has_failed = !self.list_failures(role).is_empty();
        Some(
            last_trial_time
                + if has_failed && interval < min_interval * MAX_URGENT_INTERVAL_RATIO {
                    Duration::ZERO
                } else {
                    interval.max(min_interval)
                },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_failures(record: &mut ForwardingRecord, operators: impl IntoIterator<Item = u8>) {
        for byte in operators {
            record.record_failure(Role::Middle, AccountId([byte; 32]), Duration::from_secs(15));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn excludes_a_relay_only_for_consecutive_failures_with_several_operators() {
        let record = &mut ForwardingRecord::default();
        record_failures(record, 0..5);
        record.record_success(Role::Middle);
        record_failures(record, [7; 100]);
        assert!(!record.is_excluded());
        record.record_success(Role::Guard);
        record_failures(record, [8]);
        tokio::time::advance(Duration::from_hours(1_000)).await;
        assert!(record.is_excluded());
    }

    #[tokio::test(start_paused = true)]
    async fn excludes_a_relay_that_forwards_only_while_unlisted_for_up_to_four_hours() {
        let record = &mut ForwardingRecord::default();
        for expected_minutes in [10, 10, 80, 240, 240] {
            record_failures(record, 0..6);
            record.record_success(Role::Middle);
            tokio::time::advance(Duration::from_mins(expected_minutes - 1)).await;
            assert!(record.is_excluded());
            tokio::time::advance(Duration::from_mins(1)).await;
            assert!(!record.is_excluded());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn resets_the_exclusion_of_a_relay_that_has_forwarded_for_as_long_as_the_next_would_last() {
        let record = &mut ForwardingRecord::default();
        for (listed_minutes, expected_minutes) in
            [(0, 10), (1_440, 10), (80, 10), (79, 10), (79, 80), (239, 240), (240, 10)]
        {
            tokio::time::advance(Duration::from_mins(listed_minutes)).await;
            record_failures(record, 0..6);
            record.record_success(Role::Middle);
            tokio::time::advance(Duration::from_mins(expected_minutes - 1)).await;
            assert!(record.is_excluded(), "listed_minutes={listed_minutes}");
            tokio::time::advance(Duration::from_mins(1)).await;
            assert!(!record.is_excluded(), "listed_minutes={listed_minutes}");
        }
    }
}
