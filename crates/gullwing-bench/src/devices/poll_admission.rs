//! Keeps a worker's run queue short by delaying the start of polls.
//!
//! In a long queue the responses to running polls would wait until their clients retry, which no real phone causes
//! another to do. A delayed poll's latency still counts from its scheduled time.

use std::sync::Arc;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tokio::time::Instant;

/// The work in the run queue above which the worker lags. It is CPU time, because fewer polls cannot shorten the wait
/// for other processes.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// After each interval of uninterrupted lag, the limit falls to this fraction of the running polls.
const DECREASE_FACTOR: f64 = 0.8;
const DECREASE_INTERVAL: Duration = Duration::from_millis(50);
/// Otherwise the limit doubles in this time, without bound. So polls that wait for dead relays delay no others.
const DOUBLING_TIME: Duration = Duration::from_secs(1);
const MIN_POLL_LIMIT: f64 = 64.0;

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// The most polls that may run at once.
#[derive(Default)]
struct PollLimit {
    /// The start of the current interval of lag. One long task or preemption is no reason to delay polls.
    lagging_since: Option<Instant>,
    /// The limit after the last decrease, and its time. Absent if the worker has never lagged.
    last_decrease: Option<(f64, Instant)>,
}

impl PollLimit {
    fn get_limit(&self, now: Instant) -> f64 {
        self.last_decrease
            .map_or(f64::INFINITY, |(limit, time)| limit * (now - time).div_duration_f64(DOUBLING_TIME).exp2())
    }

    /// Returns whether another poll may start, given that a task has just spent `queue_delay` in the run queue.
    fn admit_poll(&mut self, running_count: usize, queue_delay: Duration, now: Instant) -> bool {
        let running_count = running_count as f64;
        if queue_delay <= MAX_QUEUE_DELAY {
            self.lagging_since = None;
        } else if now >= *self.lagging_since.get_or_insert(now) + DECREASE_INTERVAL {
            self.lagging_since = Some(now);
            self.last_decrease = Some(((running_count * DECREASE_FACTOR).max(MIN_POLL_LIMIT), now));
        }
        running_count < self.get_limit(now)
    }
}

/// Starts the polls of one worker in the order of their arrival.
pub(super) struct PollAdmission {
    limit: tokio::sync::Mutex<PollLimit>,
    /// Each running poll has a clone.
    permit: Arc<()>,
}

impl PollAdmission {
    pub(super) fn new() -> Self {
        Self { limit: PollLimit::default().into(), permit: Arc::default() }
    }

    /// Waits until a poll may start. It counts as running until the result is dropped.
    pub(super) async fn acquire_permit(&self) -> Arc<()> {
        let mut limit = self.limit.lock().await;
        loop {
            // The task resumes after those that are ready, so a poll also starts after them.
            let start = read_thread_time();
            tokio::task::yield_now().await;
            let queue_delay = read_thread_time().saturating_sub(start);
            if limit.admit_poll(Arc::strong_count(&self.permit) - 1, queue_delay, Instant::now()) {
                return Arc::clone(&self.permit);
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_polls_only_after_a_lasting_lag_and_until_the_limit_has_grown() {
        let (mut limit, start) = (PollLimit::default(), Instant::now());
        for (time_ms, running_count, queue_delay_ms, expected) in [
            (0, 100_000, 20, true),
            (100, 1000, 100, true),
            (110, 1000, 0, true),
            (200, 1000, 21, true),
            (250, 1000, 21, false),
            (260, 790, 21, true),
            (300, 790, 21, false),
            (1300, 1300, 0, false),
            (1300, 1200, 0, true),
            (2000, 3, 1000, true),
            (3000, 3, 1000, true),
            (20_000, 100_000, 0, true),
        ] {
            let (queue_delay, time) = (Duration::from_millis(queue_delay_ms), Duration::from_millis(time_ms));
            assert_eq!(limit.admit_poll(running_count, queue_delay, start + time), expected, "at {time_ms} ms");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_waiting_poll_starts_when_a_running_one_ends() {
        let admission = PollAdmission::new();
        admission.limit.lock().await.last_decrease = Some((1.0, Instant::now() + Duration::from_secs(60)));
        let permit = admission.acquire_permit().await;
        assert!(tokio::time::timeout(Duration::from_secs(1), admission.acquire_permit()).await.is_err());
        drop(permit);
        assert!(tokio::time::timeout(Duration::from_secs(1), admission.acquire_permit()).await.is_ok());
    }
}
