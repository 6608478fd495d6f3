//! A node's calendar: the host's clock, unless a majority of the validators contradicts it.
//!
//! Clients follow their guards' time, and storage relays accept puts by their own. If many hosts shared a wrong clock,
//! messages would be saved under an epoch that nobody polls. A certified directory cannot show that a clock is ahead,
//! because it may be old, so the validators are asked.

use std::cmp::Ordering;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt as _;
use futures::stream::FuturesUnordered;
use gullwing_ledger::api::get_heartbeat_interval;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::Clock;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::ledger_client::LedgerClient;

/// The largest error that is left uncorrected, unless half of the calendar's grace is less.
const MAX_TOLERANCE: Duration = Duration::from_secs(10);
/// For how long a starting node waits for the validators before it serves by the host's clock.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The time between the checks of a host clock that was right and has not jumped.
const CHECK_INTERVAL: Duration = Duration::from_secs(600);

/// A calendar time that advances with the monotonic clock.
#[derive(Clone, Copy)]
struct Reading(Timestamp, Instant);

impl Reading {
    fn get_current_time(&self) -> Timestamp {
        self.0 + self.1.elapsed()
    }
}

/// The host's clock, or the validators' time while that clock is wrong.
pub struct CorrectedClock {
    host_clock: Arc<dyn Clock>,
    tolerance: Duration,
    retry_interval: Duration,
    /// The validators' time, while the host's clock is wrong.
    correction: Mutex<Option<Reading>>,
    /// The host's time when the validators last confirmed it.
    confirmation: Mutex<Option<Reading>>,
}

impl Clock for CorrectedClock {
    fn now(&self) -> Timestamp {
        self.correction.lock().map_or_else(|| self.host_clock.now(), |reading| reading.get_current_time())
    }
}

impl CorrectedClock {
    /// Returns a clock that follows `host_clock` until the first check of [`Self::run_checks`].
    pub fn new(host_clock: Arc<dyn Clock>, parameters: &Parameters) -> Self {
        Self {
            host_clock,
            tolerance: MAX_TOLERANCE.min(parameters.calendar.grace() / 2),
            retry_interval: get_heartbeat_interval(parameters),
            correction: Mutex::default(),
            confirmation: Mutex::default(),
        }
    }

    /// Returns the clock after its first check, or after [`STARTUP_TIMEOUT`].
    pub async fn start(host_clock: Arc<dyn Clock>, parameters: &Parameters, ledger: &LedgerClient) -> Arc<Self> {
        let clock = Arc::new(Self::new(host_clock, parameters));
        clock.wait_for_first_check(ledger).await;
        clock
    }

    /// Checks the host's clock for at most [`STARTUP_TIMEOUT`].
    pub async fn wait_for_first_check(&self, ledger: &LedgerClient) {
        timeout(STARTUP_TIMEOUT, self.check_host_clock(ledger.fetch_times())).await.ok();
    }

    /// Repeats the check until the future is dropped.
    pub async fn run_checks(self: Arc<Self>, ledger: LedgerClient) {
        loop {
            let is_valid = |reading: Reading| {
                let error = Duration::from_millis(reading.get_current_time().0.abs_diff(self.host_clock.now().0));
                reading.1.elapsed() < CHECK_INTERVAL && error <= self.tolerance
            };
            if !self.confirmation.lock().is_some_and(is_valid) {
                self.check_host_clock(ledger.fetch_times()).await;
            }
            sleep(self.retry_interval).await;
        }
    }

    /// Waits until a majority of `validator_times` finds the host's clock right, ahead or behind.
    async fn check_host_clock(&self, validator_times: Vec<impl Future<Output = Option<Timestamp>>>) {
        let (majority_count, earliest_time) = (validator_times.len() / 2 + 1, self.host_clock.now() - self.tolerance);
        let (mut responses, mut votes) = (FuturesUnordered::from_iter(validator_times), Vec::new());
        while let Some(response) = responses.next().await {
            let Some(time) = response else { continue };
            let verdict = time.cmp(&time.max(earliest_time).min(self.host_clock.now() + self.tolerance));
            votes.push((verdict, Reading(time, Instant::now())));
            let mut readings: Vec<_> = votes.iter().filter(|vote| vote.0 == verdict).map(|vote| vote.1).collect();
            if readings.len() >= majority_count {
                readings.sort_by_cached_key(Reading::get_current_time);
                let is_right = verdict == Ordering::Equal;
                *self.correction.lock() = (!is_right).then(|| readings[readings.len() / 2]);
                *self.confirmation.lock() = is_right.then(|| Reading(self.host_clock.now(), Instant::now()));
                return;
            }
        }
    }

    /// Returns the time that the validators last gave or confirmed, advanced by the monotonic clock. Unlike
    /// [`Clock::now`], it does not follow a jump of the host's clock until the next check.
    pub fn get_steady_time(&self) -> Timestamp {
        let reading = self.correction.lock().or(*self.confirmation.lock());
        reading.map_or_else(|| self.host_clock.now(), |reading| reading.get_current_time())
    }

    /// Describes the error of the host's clock, if it is wrong.
    pub fn describe_fault(&self) -> Option<String> {
        let (time, host_time) = (self.correction.lock().as_ref()?.get_current_time(), self.host_clock.now());
        let relation = if host_time > time { "ahead of" } else { "behind" };
        Some(format!("the system clock is {} s {relation} the validators' time", time.0.abs_diff(host_time.0) / 1000))
    }
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::time::Calendar;

    use super::*;

    struct FixedClock;

    impl Clock for FixedClock {
        fn now(&self) -> Timestamp {
            Timestamp(500_000)
        }
    }

    struct AdjustableClock(Mutex<Timestamp>);

    impl Clock for AdjustableClock {
        fn now(&self) -> Timestamp {
            *self.0.lock()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_steady_time_ignores_a_jump_of_a_confirmed_clock() {
        let host_clock = Arc::new(AdjustableClock(Mutex::new(Timestamp(1_000))));
        let clock = CorrectedClock::new(host_clock.clone(), &Parameters::new(Calendar::new(Timestamp(0), 86_400_000)));
        clock.check_host_clock(vec![std::future::ready(Some(Timestamp(1_000)))]).await;
        *host_clock.0.lock() = Timestamp(3_600_000);
        sleep(Duration::from_secs(2)).await;
        assert_eq!(clock.get_steady_time(), Timestamp(3_000));
    }

    #[tokio::test(start_paused = true)]
    async fn follows_a_majority_of_the_validators_and_no_minority() {
        let clock =
            CorrectedClock::new(Arc::new(FixedClock), &Parameters::new(Calendar::new(Timestamp(0), 86_400_000)));
        for (times_s, expected_s, expected_offset) in [
            ([Some(100), Some(100), None, None], 500, None),
            ([Some(0), Some(100), Some(100), None], 100, Some("400 s ahead of")),
            ([None, None, None, Some(500)], 100, Some("400 s ahead of")),
            ([Some(9000), Some(700), Some(700), Some(700)], 700, Some("200 s behind")),
            ([Some(9000), Some(501), Some(500), Some(499)], 500, None),
        ] {
            let times = times_s.map(|time_s| std::future::ready(time_s.map(|time_s| Timestamp(time_s * 1000))));
            clock.check_host_clock(times.into()).await;
            let expected_fault =
                expected_offset.map(|offset| format!("the system clock is {offset} the validators' time"));
            assert_eq!((clock.now(), clock.describe_fault()), (Timestamp(expected_s * 1000), expected_fault));
        }
    }
}
