//! A guard's estimate of the queueing delay beyond it at the storage relays, and its samples of the network's.
//!
//! It is the median over probes of random storage relays of distinct operators. While all respond, fewer than three
//! cannot raise it, and a larger minority only at times. The probes say nothing about any request.

use std::collections::VecDeque;
use std::time::Duration;

use gullwing_protocol::directory::{Direction, DirectoryView, OperatorClass, RelayEntry, RelayIndex};
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::Phase;
use gullwing_runtime::median_filter::MedianFilter;
use rand::Rng;
use tokio::time::Instant;

const SAMPLE_COUNT: usize = 5;
/// Bounds the effect of false reports while they are the median.
const MAX_SAMPLE_DELAY: Duration = Duration::from_secs(1);
/// The time between probes while no recent sample has a delay, and otherwise the least. Half of a network delay adds to that.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const BUSY_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// An unanswered probe yields no sample, because its relay may be down, or a full queue may have dropped it.
const PROBE_TIMEOUT: Duration = Duration::from_secs(8);
/// The random relays among which one of another operator is sought.
const CANDIDATE_COUNT: usize = 32;

struct Probe {
    relay: RelayIndex,
    operator: AccountId,
    sent_at: Instant,
}

#[derive(Default)]
pub(super) struct StorageMonitor {
    /// The unanswered probes, oldest first.
    probes: Vec<Probe>,
    /// The operators of the samples that remain after the next one, newest first.
    sampled_operators: VecDeque<AccountId>,
    last_probe_time: Option<Instant>,
    delays: MedianFilter<SAMPLE_COUNT>,
}

impl StorageMonitor {
    /// Returns zero without a recent probe, because a guard without clients ticks too rarely to follow the delay.
    pub(super) fn get_delay(&self, now: Instant) -> Duration {
        let is_current = self.last_probe_time.is_none_or(|time| now < time + 2 * IDLE_PROBE_INTERVAL);
        self.delays.compute_median() * is_current.into()
    }

    /// Returns whether the last probes have found a delay, so that further ones must find its end.
    pub(super) fn has_delay(&self) -> bool {
        !self.delays.compute_median().is_zero()
    }

    /// Returns for how long most of the last [`SAMPLE_COUNT`] probes have been unanswered.
    pub(super) fn get_waiting_time(&self, now: Instant) -> Duration {
        self.probes.get(SAMPLE_COUNT / 2).map_or(Duration::ZERO, |probe| now - probe.sent_at)
    }

    /// Returns the relay of `storage_phase` whose status must be requested at `now`, if a probe is due.
    pub(super) fn start_probe(
        &mut self,
        directory: &DirectoryView,
        storage_phase: Phase,
        network_delay: Duration,
        rng: &mut impl Rng,
        now: Instant,
    ) -> Option<RelayIndex> {
        for _ in self.probes.extract_if(.., |probe| now >= probe.sent_at + PROBE_TIMEOUT) {
            // The estimate must keep changing if fewer than `SAMPLE_COUNT` operators respond.
            self.sampled_operators.pop_back();
        }
        if self.last_probe_time.is_some_and(|time| now >= time + 2 * IDLE_PROBE_INTERVAL) {
            self.delays = MedianFilter::default();
        }
        let is_idle = network_delay.is_zero() && self.delays.samples().iter().all(Duration::is_zero);
        let interval = if is_idle {
            IDLE_PROBE_INTERVAL
        } else {
            IDLE_PROBE_INTERVAL.min(BUSY_PROBE_INTERVAL + network_delay / 2)
        };
        if self.last_probe_time.is_some_and(|time| now < time + interval) {
            return None;
        }
        self.last_probe_time = Some(now);
        if self.probes.len() >= SAMPLE_COUNT {
            // Further probes would only lengthen the queue that delays these.
            return None;
        }
        let list_relays = |direction| directory.get_active_relays(OperatorClass { phase: storage_phase, direction });
        let [senders, recipients] = [Direction::Send, Direction::Receive].map(list_relays);
        let relay_count = senders.len() + recipients.len();
        let positions = rand::seq::index::sample(rng, relay_count, relay_count.min(CANDIDATE_COUNT)).into_iter();
        let indexes = positions.filter_map(|position| senders.iter().chain(recipients).nth(position));
        let is_eligible = |relay: &&RelayEntry| {
            !self.sampled_operators.contains(&relay.operator)
                && self.probes.iter().all(|probe| probe.operator != relay.operator)
        };
        let relay = indexes.filter_map(|&index| directory.get_relay(index)).find(is_eligible)?;
        self.probes.push(Probe { relay: relay.index, operator: relay.operator, sent_at: now });
        Some(relay.index)
    }

    /// Records a status in which `relay` reports `queueing_delay`. Returns the round-trip time if a probe has requested it.
    pub(super) fn record_status(
        &mut self,
        relay: RelayIndex,
        queueing_delay: Duration,
        now: Instant,
    ) -> Option<Duration> {
        let Probe { operator, sent_at, .. } = self.probes.extract_if(.., |probe| probe.relay == relay).next()?;
        self.sampled_operators.push_front(operator);
        self.sampled_operators.truncate(SAMPLE_COUNT - 1);
        self.delays.add_sample(queueing_delay.min(MAX_SAMPLE_DELAY));
        Some(now - sent_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_fixture::build_test_genesis;

    /// Returns the delay after one probe for each round-trip time and reported delay in `samples_ms`.
    fn measure_delay_ms(monitor: &mut StorageMonitor, samples_ms: &[(u64, u64)]) -> u128 {
        for &(round_trip_ms, reported_ms) in samples_ms {
            let now = Instant::now();
            monitor.probes.push(Probe { relay: RelayIndex(0), operator: AccountId([0; 32]), sent_at: now });
            let response_time = now + Duration::from_millis(round_trip_ms);
            monitor.record_status(RelayIndex(0), Duration::from_millis(reported_ms), response_time);
        }
        monitor.get_delay(Instant::now()).as_millis()
    }

    #[test]
    fn ignores_the_delay_of_a_minority_and_unrequested_statuses() {
        let monitor = &mut StorageMonitor::default();
        assert_eq!(measure_delay_ms(monitor, &[(50, 0), (50, 9000), (50, 0), (4000, 0), (50, 0)].repeat(3)), 0);
        (0..9).for_each(|_| _ = monitor.record_status(RelayIndex(0), Duration::from_secs(9), Instant::now()));
        assert_eq!(measure_delay_ms(monitor, &[]), 0);
        assert_eq!(measure_delay_ms(monitor, &[(50, 300); 3]), 300);
        assert_eq!(measure_delay_ms(monitor, &[(50, 9000); 3]), MAX_SAMPLE_DELAY.as_millis());
    }

    #[test]
    fn keeps_its_estimate_while_probes_are_lost() {
        let (monitor, directory) = (&mut StorageMonitor::default(), DirectoryView::from_genesis(&build_test_genesis()));
        let (phase, mut now) = (directory.directory().relays[0].class.phase, Instant::now());
        assert_eq!(measure_delay_ms(monitor, &[(50, 300); SAMPLE_COUNT]), 300);
        for _ in 0..100 {
            now += IDLE_PROBE_INTERVAL / 4;
            monitor.start_probe(&directory, phase, Duration::ZERO, &mut rand::rng(), now);
        }
        assert_eq!(monitor.get_delay(now), Duration::from_millis(300));
    }

    #[test]
    fn two_operators_cannot_raise_the_estimate() {
        assert_false_reports_have_no_effect(2);
    }

    #[test]
    #[should_panic(expected = "false reports throttle the guard")]
    fn three_false_reports_do_not_raise_the_delay() {
        assert_false_reports_have_no_effect(3);
    }

    /// All storage relays respond at once, and those of `operator_count` operators claim a long delay.
    fn assert_false_reports_have_no_effect(operator_count: usize) {
        let (monitor, directory) = (&mut StorageMonitor::default(), DirectoryView::from_genesis(&build_test_genesis()));
        let (relays, mut now) = (&directory.directory().relays, Instant::now());
        let phase = relays[0].class.phase;
        let dishonest_relays = relays.iter().filter(|relay| relay.class.phase == phase).take(operator_count);
        for _ in 0..1000 {
            now += IDLE_PROBE_INTERVAL;
            let index = monitor.start_probe(&directory, phase, Duration::ZERO, &mut rand::rng(), now).unwrap();
            let is_dishonest = dishonest_relays.clone().any(|relay| relay.index == index);
            monitor.record_status(index, Duration::from_secs(60) * is_dishonest.into(), now);
            assert_eq!(monitor.get_delay(now), Duration::ZERO, "false reports throttle the guard");
        }
    }
}
