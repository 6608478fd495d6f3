//! The queueing delay that the paths to most peers share.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// Fewer samples are padded with zeros, so that two peers cannot raise the median.
const MIN_SAMPLE_COUNT: usize = 5;
/// An older sample says nothing about the current queue.
pub const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);
/// The same for a sender that has reduced its rate, and so gets few samples.
const HELD_SAMPLE_LIFETIME: Duration = Duration::from_secs(60);
/// By how much the batching at both ends may lengthen a round trip.
const BATCHING_TOLERANCE: Duration = Duration::from_millis(100);
/// Distance explains no longer round trip, so a path that was congested from its first sample is recognized too.
const MAX_BASE_ROUND_TRIP_TIME: Duration = Duration::from_millis(600);
/// A baseline grows by the elapsed time divided by this, so that it follows a change of route within minutes.
const BASELINE_GROWTH_DIVISOR: u32 = 2000;

/// The round-trip time of one path without queueing.
#[derive(Debug, Clone, Copy, Default)]
pub struct PathBaseline(Option<(Duration, Instant)>);

impl PathBaseline {
    /// Adds what `other` knows about the same path.
    pub fn merge(&mut self, other: Self, now: Instant) {
        other.get_baseline(now).into_iter().for_each(|baseline| _ = self.add_sample(baseline, now));
    }

    fn get_baseline(&self, now: Instant) -> Option<Duration> {
        self.0.map(|(baseline, time)| baseline + (now - time) / BASELINE_GROWTH_DIVISOR)
    }

    /// Records `round_trip_time`, and returns the part of it that was spent in queues.
    pub fn add_sample(&mut self, round_trip_time: Duration, now: Instant) -> Duration {
        let baseline =
            self.get_baseline(now).unwrap_or(Duration::MAX).min(round_trip_time).min(MAX_BASE_ROUND_TRIP_TIME);
        self.0 = Some((baseline, now));
        round_trip_time.saturating_sub(baseline + BATCHING_TOLERANCE)
    }
}

struct Sample<Peer> {
    peer: Peer,
    received_at: Instant,
    round_trip_time: Duration,
    queueing_delay: Duration,
}

/// The median over the latest sample of each of the last `PEER_COUNT` peers that responded.
pub struct DelayEstimator<Peer, const PEER_COUNT: usize> {
    /// Newest first.
    samples: VecDeque<Sample<Peer>>,
}

impl<Peer, const PEER_COUNT: usize> Default for DelayEstimator<Peer, PEER_COUNT> {
    fn default() -> Self {
        Self { samples: VecDeque::new() }
    }
}

impl<Peer: PartialEq, const PEER_COUNT: usize> DelayEstimator<Peer, PEER_COUNT> {
    /// Records a `round_trip_time` to `peer`, of which `queueing_delay` was spent in queues.
    pub fn add_sample(&mut self, peer: Peer, round_trip_time: Duration, queueing_delay: Duration, now: Instant) {
        self.samples.retain(|sample| sample.peer != peer);
        self.samples.truncate(PEER_COUNT - 1);
        self.samples.push_front(Sample { peer, received_at: now, round_trip_time, queueing_delay });
    }

    /// Returns the median queueing delay, or `None` without a recent sample.
    pub fn get_delay(&self, now: Instant) -> Option<Duration> {
        let recent_count = self.samples.partition_point(|sample| now < sample.received_at + SAMPLE_LIFETIME);
        (recent_count > 0).then(|| self.compute_median(recent_count, |sample| sample.queueing_delay))
    }

    /// Returns the median queueing delay of the last few peers, however rarely they have been asked.
    pub(super) fn get_held_delay(&self, now: Instant) -> Duration {
        let held_count = self.samples.partition_point(|sample| now < sample.received_at + HELD_SAMPLE_LIFETIME);
        self.compute_median(held_count.min(MIN_SAMPLE_COUNT), |sample| sample.queueing_delay)
    }

    pub(super) fn get_round_trip_time(&self) -> Duration {
        self.compute_median(self.samples.len(), |sample| sample.round_trip_time)
    }

    fn compute_median(&self, sample_count: usize, get_value: impl Fn(&Sample<Peer>) -> Duration) -> Duration {
        let mut values = [Duration::ZERO; PEER_COUNT];
        values
            .iter_mut()
            .zip(self.samples.range(..sample_count))
            .for_each(|(value, sample)| *value = get_value(sample));
        let values = &mut values[..sample_count.max(MIN_SAMPLE_COUNT)];
        *values.select_nth_unstable((values.len() - 1) / 2).1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_the_majority_of_recent_peers_however_often_each_responds() {
        let (mut estimator, now) = (DelayEstimator::<u32, 15>::default(), Instant::now());
        for (peers, delay_s, expected_s) in [(0..2, 9, 0), (4..13, 1, 1), (0..4, 9, 1), (4..9, 9, 9)] {
            let delay = Duration::from_secs(delay_s);
            peers.cycle().take(100).for_each(|peer| estimator.add_sample(peer, delay, delay, now));
            assert_eq!(estimator.get_delay(now), Some(Duration::from_secs(expected_s)));
        }
        assert_eq!(estimator.get_delay(now + SAMPLE_LIFETIME), None);
        assert_eq!(estimator.get_round_trip_time(), Duration::from_secs(9));
    }

    #[test]
    fn a_baseline_that_starts_in_a_queue_takes_the_shorter_one_of_its_path() {
        let ([mut earlier, mut later], now) = ([PathBaseline::default(); 2], Instant::now());
        earlier.add_sample(Duration::from_millis(50), now);
        assert_eq!(later.add_sample(Duration::from_millis(350), now), Duration::ZERO);
        later.merge(earlier, now);
        assert_eq!(later.add_sample(Duration::from_millis(350), now), Duration::from_millis(200));
    }

    #[test]
    fn a_longer_route_becomes_the_baseline_but_a_long_queue_does_not() {
        let (mut baseline, start) = (PathBaseline::default(), Instant::now());
        let delays_ms = [(0, 2000), (0, 50), (0, 350), (400, 350), (9000, 2000)].map(|(time_s, round_trip_ms)| {
            baseline.add_sample(Duration::from_millis(round_trip_ms), start + Duration::from_secs(time_s)).as_millis()
        });
        assert_eq!(delays_ms, [1300, 0, 200, 0, 1300]);
    }
}
