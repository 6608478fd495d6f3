//! The results of one relay's forwarding trials, and for how long they exclude it from the directory.

use std::time::Duration;

use gullwing_protocol::signature::AccountId;
use tokio::time::Instant;

/// The consecutive failures in one role that exclude a relay. In a class whose relays are equally lossy or overloaded,
/// at most half of the conclusive trials fail.
const MAX_FAILURE_COUNT: usize = 6;
/// The length of a first exclusion in heartbeat intervals: 10 minutes by default.
const FIRST_EXCLUSION_PERIOD: u32 = 40;
/// An unlisted relay has no clients, so it can recognize probes and forward only those. Its fourth exclusion therefore
/// follows within a day, and covers the next epoch in which it would store and be paid.
const EXCLUSION_GROWTH_FACTOR: u32 = 8;
const MAX_EXCLUSION_EXPONENT: u32 = 3;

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
    /// The exponent and the end of the last exclusion.
    exclusion: Option<(u32, Instant)>,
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
            let get_duration =
                |exponent| heartbeat_interval * FIRST_EXCLUSION_PERIOD * EXCLUSION_GROWTH_FACTOR.pow(exponent);
            // A relay that has forwarded for as long as its next exclusion would last gains little from the earlier ones.
            let next = self.exclusion.map(|(exponent, end)| (MAX_EXCLUSION_EXPONENT.min(exponent + 1), end));
            let recent = next.filter(|(exponent, end)| end.elapsed() < get_duration(*exponent));
            let exponent = recent.map_or(0, |(exponent, _)| exponent);
            self.exclusion = Some((exponent, Instant::now() + get_duration(exponent)));
        }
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
    async fn excludes_a_relay_that_forwards_only_while_unlisted_for_ever_longer() {
        let record = &mut ForwardingRecord::default();
        for expected_minutes in [10, 80, 640, 5_120, 5_120] {
            record_failures(record, 0..6);
            record.record_success(Role::Middle);
            tokio::time::advance(Duration::from_mins(expected_minutes - 1)).await;
            assert!(record.is_excluded());
            tokio::time::advance(Duration::from_mins(1)).await;
            assert!(!record.is_excluded());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn resets_the_exclusion_of_a_relay_that_has_forwarded_for_eight_times_as_long() {
        let record = &mut ForwardingRecord::default();
        for (listed_minutes, expected_minutes) in [(0, 10), (1_440, 10), (80, 10), (79, 80), (639, 640), (5_120, 10)] {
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
