//! Timeouts in a process that may be short of CPU time.
//!
//! A timer that fires late shows that the process has not been running. Its packet may then have left late, and the
//! response may be unread, so the timeout is postponed once.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

/// Batching at a relay explains less lateness than this.
const MIN_LATENESS: Duration = Duration::from_millis(50);
/// The request and the response can each wait as long as the timer has.
const LATENESS_FACTOR: u32 = 2;
const MAX_POSTPONEMENT: Duration = Duration::from_secs(4);

/// Returns the time that replaces `deadline`, if its timer has fired late at `now`.
pub(crate) fn postpone_deadline(deadline: Instant, now: Instant) -> Option<Instant> {
    let lateness = now - deadline;
    (lateness >= MIN_LATENESS).then(|| now + MAX_POSTPONEMENT.min(lateness * LATENESS_FACTOR))
}

/// Sleeps for `duration`, and longer if the timer fires late.
pub async fn sleep_with_postponement(duration: Duration) {
    let deadline = Instant::now() + duration;
    sleep_until(deadline).await;
    if let Some(deadline) = postpone_deadline(deadline, Instant::now()) {
        sleep_until(deadline).await;
    }
}

/// Returns the output of `future`, unless [`sleep_with_postponement`] for `duration` ends first.
pub async fn run_with_timeout<T>(duration: Duration, future: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        output = future => Some(output),
        () = sleep_with_postponement(duration) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn postpones_only_a_late_timeout_and_by_a_bounded_time() {
        for (pause_ms, expected_ms) in [(0, 200), (240, 240), (500, 1100), (60_000, 64_000)] {
            let start = Instant::now();
            let pause = tokio::time::advance(Duration::from_millis(pause_ms));
            tokio::join!(biased; sleep_with_postponement(Duration::from_millis(200)), pause);
            assert_eq!(start.elapsed().as_millis(), expected_ms, "pause_ms={pause_ms}");
        }
    }
}
