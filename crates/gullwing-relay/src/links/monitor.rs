//! Scheduled probes and failure hints, by which one relay's discovery of a failure serves all senders' guards.
//!
//! Three of the relays that forward sends take turns to probe each of their next hops. One whose probe is unanswered or late
//! tells the others, which then probe for themselves. A hint never results from a client's request, because it would
//! tell a guard which storage relay its client uses.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use gullwing_protocol::directory::{Direction, DirectoryView, RelayEntry, RelayIndex};
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_transport::cell::{Cell, RelaySet};
use gullwing_transport::datagram::{Delivery, ProbeCause};
use siphasher::sip::SipHasher13;
use tokio::time::Instant;

use super::Links;
use super::peer::Peer;
use super::slow_relays::SlowRelays;
use crate::rate_limit::TokenBucket;

/// Each next hop is probed once per round, by one of its monitors.
pub(super) const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// During congestion, only this multiple of the network's delay makes a relay slow.
const SHARED_DELAY_FACTOR: u32 = 4;
const MONITOR_COUNT: usize = 3;
/// The time between one monitor's hints about a relay that stays silent. Receivers remember a failure for longer.
const HINT_INTERVAL: Duration = Duration::from_secs(60);
/// The least time between the probes of one relay that hints cause.
const HINTED_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// The sustained rate and the burst of the probes that one operator's hints cause.
const HINTS_PER_SECOND: u64 = 1;
const HINT_BURST_COUNT: u64 = 64;
/// The mean time between a monitor's own hints, each of which goes to its whole class, and the most at once.
const BROADCAST_INTERVAL: Duration = Duration::from_secs(30);
const BROADCAST_BURST_COUNT: u32 = 3;

/// When the next hint would be due if all had been [`BROADCAST_INTERVAL`] apart.
#[derive(Default)]
struct BroadcastBudget(Option<Instant>);

impl BroadcastBudget {
    /// Returns whether a hint may be sent, and if so counts it.
    fn admit_broadcast(&mut self, now: Instant) -> bool {
        let time = self.0.map_or(now, |time| time.max(now));
        let is_admitted = time <= now + (BROADCAST_BURST_COUNT - 1) * BROADCAST_INTERVAL;
        self.0 = Some(time + BROADCAST_INTERVAL * is_admitted.into());
        is_admitted
    }
}

#[derive(Default)]
pub(super) struct Monitor {
    /// The directory version and epoch of `targets`, while the relay forwards sends.
    assignment: Option<(u64, Epoch)>,
    /// By round, modulo [`MONITOR_COUNT`].
    targets: [Vec<RelayIndex>; MONITOR_COUNT],
    round: u64,
    /// When each relay got the first scheduled probe after which no round trip has ended.
    unmeasured_probes: BTreeMap<RelayIndex, Instant>,
    /// For the hints about silent relays, and about slow ones.
    broadcasts: [BroadcastBudget; 2],
    /// For how long each scheduled probe has been unanswered.
    pending_probes: BTreeMap<RelayIndex, Duration>,
    pub(super) slow_relays: SlowRelays,
    /// When a hint about each relay was last sent, and last acted on.
    sent_hints: HashMap<RelayIndex, Instant>,
    received_hints: HashMap<RelayIndex, Instant>,
    budgets: HashMap<AccountId, TokenBucket>,
}

impl Monitor {
    pub(super) fn is_active(&self) -> bool {
        self.assignment.is_some()
    }

    /// Returns whether a hint from `operator` may cause a probe of `target`.
    fn admit_failure_hint(&mut self, operator: AccountId, target: RelayIndex, now: Instant) -> bool {
        let budget =
            self.budgets.entry(operator).or_insert_with(|| TokenBucket::new(HINTS_PER_SECOND, HINT_BURST_COUNT));
        let is_admitted = self.received_hints.get(&target).is_none_or(|&time| now >= time + HINTED_PROBE_INTERVAL)
            && budget.try_spend_tokens(1, now);
        self.received_hints.extend(is_admitted.then_some((target, now)));
        is_admitted
    }
}

/// Returns the relays that `relay` probes in each round of `epoch`.
fn assign_targets(relay: &RelayEntry, directory: &DirectoryView, epoch: Epoch) -> [Vec<RelayIndex>; MONITOR_COUNT] {
    let monitors = directory.get_active_relays(relay.class);
    let Ok(position) = monitors.binary_search(&relay.index) else { return Default::default() };
    let is_next_hop = |other: &&RelayEntry| {
        other.is_active()
            && other.index != relay.index
            && (other.class == relay.class || other.class.phase == epoch.phase())
    };
    std::array::from_fn(|round| {
        let is_assigned = |target: &RelayIndex| {
            let hash = SipHasher13::new_with_keys(epoch.0.into(), 0).hash(&target.0.to_le_bytes());
            let first_position = (hash % monitors.len() as u64) as usize;
            (first_position + round * monitors.len() / MONITOR_COUNT) % monitors.len() == position
        };
        directory.directory().relays.iter().filter(is_next_hop).map(|other| other.index).filter(is_assigned).collect()
    })
}

impl Links {
    /// Returns whether the relay was a guard and middle for senders at the last tick.
    pub(crate) fn is_forwarding_sends(&self) -> bool {
        self.monitor.is_active()
    }

    /// Returns the time in which `relay` should answer a request that needs no work, or `None` if it is slow or may be down.
    pub(crate) fn get_expected_round_trip_time(&self, relay: &RelayEntry) -> Option<Duration> {
        if self.monitor.slow_relays.is_listed(relay.index) || self.is_suspected(&relay.node.id) {
            return None;
        }
        // Without a session, a handshake precedes the request.
        let session_time =
            self.datagrams.as_ref().and_then(|endpoint| endpoint.get_session_round_trip_time(&relay.node.id));
        Some(session_time.unwrap_or_else(|| 2 * self.get_round_trip_time()))
    }

    /// Sends the scheduled probes of `relay` and the hints that follow from them. Called after each tick.
    pub(crate) fn monitor_next_hops(&mut self, relay: &RelayEntry, directory: &DirectoryView, time: Timestamp) {
        let calendar = &directory.parameters().calendar;
        if relay.class.direction != Direction::Send || relay.class.phase != calendar.get_forwarding_phase(time) {
            self.monitor = Monitor::default();
            return;
        }
        let assignment = (directory.version(), calendar.get_epoch(time));
        if self.monitor.assignment.replace(assignment) != Some(assignment) {
            self.monitor.targets = assign_targets(relay, directory, assignment.1);
        }
        let get_delay = |index, time| {
            let delay = self.datagrams.as_ref()?.get_link_delay_after(&directory.get_relay(index)?.node.id, time)?;
            Some(delay.saturating_sub(SHARED_DELAY_FACTOR * self.network_delay))
        };
        let suspects =
            self.monitor.slow_relays.handle_tick(get_delay, directory.directory().relays.len(), self.last_tick.0);
        if self.is_overloaded() {
            self.monitor.unmeasured_probes.clear();
            return self.monitor.pending_probes.clear();
        }
        suspects
            .iter()
            .filter_map(|&index| directory.get_relay(index))
            .for_each(|suspect| self.check_peer(&suspect.node, ProbeCause::Suspicion));
        self.suspect_late_targets(directory);
        let failed_relays = self.check_scheduled_probes(directory);
        self.send_failure_hint(relay, failed_relays, directory);
        let round = time.0 / ROUND_INTERVAL.as_millis() as u64;
        if std::mem::replace(&mut self.monitor.round, round) != round {
            for target in self.monitor.targets[(round % MONITOR_COUNT as u64) as usize].clone() {
                self.monitor.pending_probes.entry(target).or_default();
                self.monitor.unmeasured_probes.entry(target).or_insert(self.last_tick.0);
                directory
                    .get_relay(target)
                    .into_iter()
                    .for_each(|target| self.check_peer(&target.node, ProbeCause::Schedule));
            }
        }
    }

    /// Suspects each relay whose round trip after a scheduled probe was late. Each probe yields one sample, so clients'
    /// requests do not make a hint more likely.
    fn suspect_late_targets(&mut self, directory: &DirectoryView) {
        let mut probes = std::mem::take(&mut self.monitor.unmeasured_probes);
        probes.retain(|&index, &mut sent_at| {
            let Some((target, endpoint)) = directory.get_relay(index).zip(self.datagrams.as_ref()) else {
                return false;
            };
            let Some(delay) = endpoint.get_link_delay_after(&target.node.id, sent_at) else {
                return target.is_active();
            };
            if !delay.is_zero() {
                if !self.monitor.slow_relays.is_suspect(index) {
                    self.check_peer(&target.node, ProbeCause::Suspicion);
                }
                self.monitor.slow_relays.add_suspect(index, true, self.last_tick.0);
            }
            false
        });
        self.monitor.unmeasured_probes = probes;
    }

    /// Returns the relays whose silence needs a hint.
    fn check_scheduled_probes(&mut self, directory: &DirectoryView) -> Vec<RelayIndex> {
        let ((now, elapsed), mut failed_relays) = (self.last_tick, Vec::new());
        let mut probes = std::mem::take(&mut self.monitor.pending_probes);
        probes.retain(|&target, waiting_time| {
            let Some(RelayEntry { node, .. }) = directory.get_relay(target) else { return false };
            *waiting_time += elapsed;
            // The silence starts just after the tick that sent the probe, or earlier.
            if self.peers.get_peer(&node.id).and_then(Peer::get_silence) < Some(*waiting_time - elapsed) {
                self.monitor.sent_hints.remove(&target);
                return false;
            }
            let has_failed = *waiting_time >= self.get_timeouts(&node.id).report;
            // The guards already probe a slow relay.
            if has_failed
                && !self.monitor.slow_relays.is_listed(target)
                && self.monitor.sent_hints.get(&target).is_none_or(|&time| now >= time + HINT_INTERVAL)
            {
                failed_relays.push(target);
            }
            !has_failed
        });
        self.monitor.pending_probes = probes;
        failed_relays
    }

    fn send_failure_hint(&mut self, relay: &RelayEntry, mut relays: Vec<RelayIndex>, directory: &DirectoryView) {
        let (Monitor { broadcasts, sent_hints, slow_relays, .. }, now) = (&mut self.monitor, self.last_tick.0);
        if !relays.is_empty() && broadcasts[0].admit_broadcast(now) {
            sent_hints.extend(relays.iter().map(|&target| (target, now)));
        } else {
            relays = slow_relays.take_due_hint(|| broadcasts[1].admit_broadcast(now), now);
        }
        if relays.is_empty() {
            return;
        }
        let hint = Cell::FailureHint(relays.into_iter().collect());
        for other in directory.get_active_relays(relay.class).iter().filter_map(|&index| directory.get_relay(index)) {
            if other.index != relay.index && !self.peers.get_peer(&other.node.id).is_some_and(Peer::is_silent) {
                let result = self.send_to_node(&other.node, hint.clone(), Delivery::Urgent);
                self.metrics.sent_hints.inc_by(result.is_ok().into());
            }
        }
    }

    /// Probes the `relays` of a hint from `source`, within the budgets.
    pub(crate) fn handle_failure_hint(
        &mut self,
        source: &RelayEntry,
        relays: &RelaySet,
        directory: &DirectoryView,
        now: Instant,
    ) {
        for target in relays.iter().take(HINT_BURST_COUNT as usize).filter_map(|index| directory.get_relay(index)) {
            if self.monitor.is_active()
                && !self.is_overloaded()
                && target.node.id != self.own_id
                && !self.monitor.slow_relays.is_listed(target.index)
                && self.monitor.admit_failure_hint(source.operator, target.index, now)
            {
                self.check_peer(&target.node, ProbeCause::Suspicion);
                self.monitor.slow_relays.add_suspect(target.index, false, now);
                let probe_timeout = self.get_timeouts(&target.node.id).probe;
                self.peers.update_peer(target.node.id, |peer| peer.extend_silence(probe_timeout));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools as _;

    use super::*;
    use crate::test_fixture::build_test_genesis;

    #[test]
    fn assigns_each_storage_relay_another_monitor_in_each_round() {
        let directory = DirectoryView::from_genesis(&build_test_genesis());
        let relays = &directory.directory().relays;
        let forwarders = relays
            .iter()
            .filter(|relay| relay.class.direction == Direction::Send && relay.class.phase == Epoch(1).phase());
        let assignments: Vec<_> = forwarders.map(|relay| assign_targets(relay, &directory, Epoch(0))).collect();
        for target in relays.iter().filter(|relay| relay.class.phase == Epoch(0).phase()) {
            let find_monitor = |round: usize| {
                assignments.iter().positions(|targets| targets[round].contains(&target.index)).exactly_one().ok()
            };
            assert_eq!((0..MONITOR_COUNT).filter_map(find_monitor).unique().count(), MONITOR_COUNT);
        }
    }

    #[test]
    fn sends_three_hints_at_once_and_then_one_per_interval() {
        let (mut budget, now) = (BroadcastBudget::default(), Instant::now());
        let counts = [0, 29, 30]
            .map(|time_s| (0..9).filter(|_| budget.admit_broadcast(now + Duration::from_secs(time_s))).count());
        assert_eq!(counts, [3, 0, 1]);
    }

    #[test]
    fn limits_hints_per_operator_and_per_target() {
        let (mut monitor, now) = (Monitor::default(), Instant::now());
        let admitted_count =
            (0..1000).filter(|&index| monitor.admit_failure_hint(AccountId([1; 32]), RelayIndex(index), now)).count();
        assert_eq!(admitted_count as u64, HINT_BURST_COUNT);
        let hints = [(0, now), (999, now), (0, now + HINTED_PROBE_INTERVAL)];
        assert_eq!(
            hints.map(|(index, time)| monitor.admit_failure_hint(AccountId([2; 32]), RelayIndex(index), time)),
            [false, true, true]
        );
    }
}
