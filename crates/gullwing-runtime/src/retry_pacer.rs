//! Limits the short packets with which a relay asks its silent peers, while no peer responds in time.
//!
//! Each peer has its own backoff, but the sum over all peers would keep a congested link full.

use std::time::Duration;

use tokio::time::Instant;

/// The retries without a timely response after which further ones are paced.
const BURST_RETRY_COUNT: u32 = 64;
/// The time between paced retries. It bounds how late a relay notices the end of an outage.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// A peer that was retried within this time waits twice the interval, so that it does not starve the others.
const FAIRNESS_PERIOD: Duration = Duration::from_secs(60);
/// A response that takes this long was probably queued.
const LATE_RESPONSE_TIME: Duration = Duration::from_secs(1);

/// Counts the retries since the last timely response of any peer.
#[derive(Default)]
pub struct RetryPacer {
    retry_count: u32,
    last_retry_time: Option<Instant>,
}

impl RetryPacer {
    /// Returns whether a peer whose last retry was at `previous_time` may be retried, and if so counts that.
    pub fn admit_retry(&mut self, previous_time: Instant, now: Instant) -> bool {
        let interval = RETRY_INTERVAL * if now < previous_time + FAIRNESS_PERIOD { 2 } else { 1 };
        let is_admitted =
            self.retry_count < BURST_RETRY_COUNT || self.last_retry_time.is_none_or(|time| now >= time + interval);
        if is_admitted {
            *self = Self { retry_count: self.retry_count.saturating_add(1), last_retry_time: Some(now) };
        }
        is_admitted
    }

    /// Records that a peer has responded after `duration`.
    pub fn record_response(&mut self, duration: Duration) {
        if duration < LATE_RESPONSE_TIME {
            self.retry_count = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paces_retries_in_favor_of_other_peers_until_a_timely_response() {
        let (mut pacer, old_time) = (RetryPacer::default(), Instant::now());
        let start = old_time + FAIRNESS_PERIOD;
        assert_eq!((0..1000).filter(|_| pacer.admit_retry(old_time, start)).count(), 64);
        pacer.record_response(LATE_RESPONSE_TIME);
        let now = start + RETRY_INTERVAL;
        assert_eq!([start, old_time, old_time].map(|time| pacer.admit_retry(time, now)), [false, true, false]);
        pacer.record_response(LATE_RESPONSE_TIME / 2);
        assert!(pacer.admit_retry(start, now));
    }
}
