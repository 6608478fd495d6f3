//! The backoff after overloaded guards have refused a connection or a cell.
//!
//! A guard refuses at random, without knowing what a request is for. Priority results from how soon clients retry.

use std::time::Duration;

use gullwing_protocol::directory::{Direction, RelayIndex};
use gullwing_runtime::backoff::Backoff;
use gullwing_transport::cell::Congestion;
use gullwing_transport::link::VersionMismatch;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::budget::Priority;
use crate::error::RoutingError;
use crate::guard_set::GuardSet;
use crate::timers::Timers;

/// The consecutive refusals after which a routine poll retries soon, however severe they are. If a tenth of the guards
/// refuse, two do so for 1% of the polls, and the next one usually has capacity.
const SHORT_BACKOFF_REFUSAL_COUNT: u32 = 2;
/// The consecutive refusals, about 7 s of them, after which a send may use the opposite half of its guard sample.
const PERSISTENT_REFUSAL_COUNT: u32 = 6;
/// The consecutive refusals after which the guard sample may grow, so that overload does not expose a client to more
/// guards.
const GROWTH_REFUSAL_COUNT: u32 = 64;

/// The consecutive refusals by the guards of one set.
pub(crate) struct RefusalRecord {
    set: GuardSet,
    /// In the order of their last refusal.
    guards: Vec<RelayIndex>,
    refusal_count: u32,
    backoff: Backoff,
    foreground_retry_time: Instant,
    background_retry_time: Instant,
}

impl RefusalRecord {
    pub fn get_retry_time(&self, priority: Priority) -> Instant {
        match priority {
            Priority::Send | Priority::Foreground => self.foreground_retry_time,
            Priority::Background => self.background_retry_time.max(self.foreground_retry_time),
        }
    }

    /// Returns a key that sorts the guards that have not refused first, and the one that refused last at the end.
    pub fn get_rank(&self, guard: RelayIndex) -> Option<usize> {
        self.guards.iter().position(|&other| other == guard)
    }

    /// Returns the guard that has refused, unless another refusal has followed.
    pub fn get_isolated_guard(&self) -> Option<RelayIndex> {
        self.guards.first().copied().filter(|_| self.refusal_count == 1 && self.guards.len() == 1)
    }

    pub fn is_persistent(&self, guard: RelayIndex) -> bool {
        self.refusal_count >= PERSISTENT_REFUSAL_COUNT && self.guards.contains(&guard)
    }

    pub fn allows_sample_growth(&self) -> bool {
        self.refusal_count >= GROWTH_REFUSAL_COUNT
    }
}

/// What guards have told a client about overload.
#[derive(Default)]
pub(crate) struct Refusals {
    records: Vec<RefusalRecord>,
    /// When a guard last refused this client's protocol version.
    mismatch: Option<(VersionMismatch, Instant)>,
}

impl Refusals {
    /// Returns the record of `set`, unless it is older than [`Timers::FAILURE_MEMORY`].
    pub fn get_record(&self, set: GuardSet, now: Instant) -> Option<&RefusalRecord> {
        self.records
            .iter()
            .find(|record| record.set == set && now < record.foreground_retry_time + Timers::FAILURE_MEMORY)
    }

    /// Returns until when refusals hold back the operations with `priority`.
    pub fn get_retry_time(&self, priority: Priority) -> Option<Instant> {
        let is_affected =
            |record: &&RefusalRecord| (record.set.class.direction == Direction::Send) == (priority == Priority::Send);
        self.records.iter().filter(is_affected).map(|record| record.get_retry_time(priority)).min()
    }

    /// Returns the error of an operation that found no usable guard of `set`.
    pub fn get_link_error(&self, set: GuardSet, now: Instant) -> RoutingError {
        self.get_record(set, now).map_or_else(|| self.get_connection_error(now), |_| RoutingError::Overloaded)
    }

    /// Returns the error of an operation that could connect to no guard.
    pub fn get_connection_error(&self, now: Instant) -> RoutingError {
        self.get_mismatch(now).map_or(RoutingError::NoGuard, RoutingError::Version)
    }

    pub fn get_mismatch(&self, now: Instant) -> Option<VersionMismatch> {
        self.mismatch.filter(|&(_, time)| now < time + Timers::FAILURE_MEMORY).map(|(mismatch, _)| mismatch)
    }

    pub fn record_mismatch(&mut self, mismatch: VersionMismatch, now: Instant) {
        self.mismatch = Some((mismatch, now));
    }

    /// Records a refusal by `guard`. The refusals of cells or connections that were sent together count once.
    pub fn record_refusal(
        &mut self,
        set: GuardSet,
        guard: RelayIndex,
        congestion: Congestion,
        rng: &mut StdRng,
        now: Instant,
    ) {
        if self.get_record(set, now).is_none() {
            self.clear_record(set);
            self.records.push(RefusalRecord {
                set,
                guards: Vec::new(),
                refusal_count: 0,
                backoff: Timers::FOREGROUND_RETRY,
                foreground_retry_time: now,
                background_retry_time: now,
            });
        }
        let record = self.records.iter_mut().find(|record| record.set == set).expect("the record was just inserted");
        record.guards.retain(|&other| other != guard);
        record.guards.push(guard);
        if now >= record.foreground_retry_time {
            let background_delay = match congestion {
                // One guard's claim must not stop the failover to the next.
                _ if record.refusal_count == 0 || record.guards.len() == 1 => Duration::ZERO,
                Congestion::Severe if record.refusal_count >= SHORT_BACKOFF_REFUSAL_COUNT => {
                    rng.random_range(Timers::LONG_BACKGROUND_RETRY)
                }
                _ => rng.random_range(Timers::SHORT_BACKGROUND_RETRY),
            };
            record.refusal_count = record.refusal_count.saturating_add(1);
            record.foreground_retry_time = now + record.backoff.next_delay(rng);
            record.background_retry_time = now + background_delay;
        }
    }

    /// Ends the backoff of `set`, unless the request that was answered was sent before the last refusal.
    pub fn record_admission(&mut self, set: GuardSet, sent_at: Instant) {
        self.records.retain(|record| record.set != set || sent_at < record.foreground_retry_time);
    }

    /// Ends the backoff of `set`.
    pub fn clear_record(&mut self, set: GuardSet) {
        self.records.retain(|record| record.set != set);
    }
}
