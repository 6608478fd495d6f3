//! Lets input accumulate while a relay is busy, as interrupt moderation does for a network card.
//!
//! Below saturation each packet would otherwise wake the thread with cold caches, and have its own write, signature
//! equation and commit. The whole thread sleeps, because one that waits for its sockets is woken by every packet.
//! `journal/poll-cpu.md` has the gain and the cost in latency.

use std::time::Duration;

use tokio::time::Instant;

/// The time between two paced iterations, and so the most that one hop is delayed, on a relay that carries sends.
const SEND_INTERVAL: Duration = Duration::from_millis(2);
/// The same on a relay that has seen no sender's request for [`SEND_MEMORY`].
const RECEIVE_INTERVAL: Duration = Duration::from_millis(8);
const SEND_MEMORY: Duration = Duration::from_secs(10);
/// The time over which events are counted for the next decision.
const MEASUREMENT_PERIOD: Duration = Duration::from_millis(100);
/// The mean number of events per interval below which a pause saves too little.
const MIN_BATCH_LENGTH: f64 = 2.0;
/// The time in which the remembered peak rate falls to 1/e.
const PEAK_DECAY_TIME: Duration = Duration::from_secs(1);
/// For how long a relay does not pause after its input has fallen to half of the peak. Pauses have that effect on a few
/// clients that each wait for an answer before their next request.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// The events per second below which such a fall is more likely chance.
const MIN_PEAK_RATE: f64 = 500.0;

/// Blocks the relay's thread for a duration.
pub type ThreadSleep = fn(Duration);

pub(crate) struct Pacer {
    pub(crate) sleep_thread: ThreadSleep,
    period_start: Instant,
    event_count: usize,
    /// In events per second.
    peak_rate: f64,
    /// The rate of the last period, or zero until `retry_at`.
    paced_rate: f64,
    retry_at: Instant,
    carries_sends_until: Instant,
}

impl Pacer {
    pub(crate) fn new(sleep_thread: ThreadSleep) -> Self {
        let now = Instant::now();
        Self {
            sleep_thread,
            period_start: now,
            event_count: 0,
            peak_rate: 0.0,
            paced_rate: 0.0,
            retry_at: now,
            carries_sends_until: now,
        }
    }

    /// Records the input of the iteration that started at `now`.
    pub(crate) fn record_input(&mut self, event_count: usize, has_send_request: bool, now: Instant) {
        self.event_count += event_count;
        if now >= self.period_start + MEASUREMENT_PERIOD {
            self.finish_period(now);
        }
        if has_send_request {
            self.carries_sends_until = now + SEND_MEMORY;
        }
    }

    fn finish_period(&mut self, now: Instant) {
        let elapsed_time = now - std::mem::replace(&mut self.period_start, now);
        let rate = std::mem::take(&mut self.event_count) as f64 / elapsed_time.as_secs_f64();
        self.peak_rate = rate.max(self.peak_rate * (-elapsed_time.div_duration_f64(PEAK_DECAY_TIME)).exp());
        if self.get_next_iteration(now).is_some() && self.peak_rate > MIN_PEAK_RATE.max(2.0 * rate) {
            self.retry_at = now + RETRY_DELAY;
        }
        self.paced_rate = if now < self.retry_at { 0.0 } else { rate };
    }

    /// Returns the time for which the iteration after the one at `started_at` waits, if it does.
    pub(crate) fn get_next_iteration(&self, started_at: Instant) -> Option<Instant> {
        let interval = if started_at < self.carries_sends_until { SEND_INTERVAL } else { RECEIVE_INTERVAL };
        (self.paced_rate * interval.as_secs_f64() >= MIN_BATCH_LENGTH).then(|| started_at + interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the interval after one period at each of `rates`.
    fn get_interval(rates: &[usize], has_send_request: bool) -> Option<Duration> {
        let mut pacer = Pacer::new(drop);
        let mut now = pacer.period_start;
        for rate in rates {
            now += MEASUREMENT_PERIOD;
            pacer.record_input(rate / 10, has_send_request, now);
        }
        pacer.get_next_iteration(now).map(|time| time - now)
    }

    #[test]
    fn pauses_only_if_a_batch_forms_and_briefly_for_sends() {
        assert_eq!(get_interval(&[100], false), None);
        assert_eq!(get_interval(&[600], false), Some(RECEIVE_INTERVAL));
        assert_eq!(get_interval(&[600], true), None);
        assert_eq!(get_interval(&[5000], true), Some(SEND_INTERVAL));
    }

    #[test]
    fn stops_for_a_while_if_pauses_reduce_the_input() {
        assert_eq!(get_interval(&[9000, 3000, 9000], false), None);
        assert_eq!(get_interval(&[[9000, 3000].as_slice(), &[3000; 50]].concat(), false), Some(RECEIVE_INTERVAL));
    }
}
