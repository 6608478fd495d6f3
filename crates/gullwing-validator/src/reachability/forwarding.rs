//! Tests whether each relay forwards as a guard and as a middle.
//!
//! A *trial* sends a probe through its subject and a random partner. If that fails, the same probe is sent with a
//! substitute for the subject. Only if the substitute works does the failure count, so a dead partner or destination,
//! or a fault of this validator's network, counts against nobody.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use gullwing_ledger::api::get_heartbeat_interval;
use gullwing_protocol::directory::{DirectoryView, NodeDescriptor, OperatorClass, RelayEntry};
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::traffic_budget::{Retry, TrafficBudget};
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::PROBE_TIMEOUT;
use super::circuit::CircuitProbe;
use super::record::{ForwardingRecord, Role};
use crate::service::Service;

/// The time from a success to the next trial in that role, in heartbeat intervals: one to five minutes by default.
const TRIAL_PERIOD: Range<f64> = 4.0..20.0;
/// The same after a failure that has not yet excluded the relay.
const RETRY_PERIOD: Range<f64> = 0.5..1.5;
/// The same after any other result.
const INCONCLUSIVE_PERIOD: Range<f64> = 1.0..4.0;
/// The delay of a trial that the retry budget has refused.
const POSTPONEMENT_PERIOD: Range<f64> = 0.0..8.0;
const MAX_CONCURRENT_TRIALS: usize = 256;
/// What a trial with a working path adds to the retry budget. One refills it.
const TRIAL_RESPONSE_COUNT: usize = 16;

/// The trials of one relay in one role.
#[derive(Clone, Copy)]
struct TrialTimes {
    last: Instant,
    /// Probation can make it earlier.
    next: Instant,
    has_result: bool,
}

type Schedule = BTreeMap<NodeId, [TrialTimes; 2]>;

pub(crate) async fn test_forwarding(service: Arc<Service>) {
    let heartbeat_interval = get_heartbeat_interval(&service.inputs.genesis.parameters);
    let max_trial_count = MAX_CONCURRENT_TRIALS.min(service.inputs.network.get_descriptor_budget().max_auxiliary_count);
    let mut rng = StdRng::from_seed(service.inputs.probes.seed);
    let draw_times = |period, has_result, rng: &mut StdRng| TrialTimes {
        last: Instant::now(),
        next: Instant::now() + heartbeat_interval.mul_f64(rng.random_range(period)),
        has_result,
    };
    let (mut schedule, mut subjects) = (Schedule::new(), BTreeSet::new());
    let mut trials = JoinSet::<(NodeId, Role, Option<[NodeId; 2]>)>::new();
    // While no path works the network may be congested, and every trial would be repeated early.
    let (budget, mut has_last_trial_failed) = (TrafficBudget::default(), false);
    loop {
        tokio::time::sleep(heartbeat_interval.mul_f64(rng.random_range(0.0..0.25))).await;
        while let Some(Ok((subject, role, working_path))) = trials.try_join_next() {
            subjects.remove(&subject);
            has_last_trial_failed = working_path.is_none();
            budget.record_responses(if has_last_trial_failed { 0 } else { TRIAL_RESPONSE_COUNT });
            let is_failing = service.relays.lock().get_record(&subject).is_none_or(|record| record.is_failing(role));
            let retry =
                (subject, role, if is_failing || working_path.is_none() { INCONCLUSIVE_PERIOD } else { RETRY_PERIOD });
            let successes =
                working_path.into_iter().flatten().zip(Role::ALL).map(|(id, role)| (id, role, TRIAL_PERIOD));
            for (id, role, period) in [retry].into_iter().chain(successes) {
                let has_result = working_path.is_some();
                schedule.entry(id).and_modify(|times| times[role as usize] = draw_times(period, has_result, &mut rng));
            }
        }
        let view = Arc::clone(&service.certified_directory.borrow());
        schedule.retain(|id, _| view.find_relay(id).is_some());
        for id in view.directory().relays.iter().map(|relay| relay.node.id) {
            let times =
                *schedule.entry(id).or_insert_with(|| Role::ALL.map(|_| draw_times(TRIAL_PERIOD, false, &mut rng)));
            let due_role = service
                .relays
                .lock()
                .get_record(&id)
                .and_then(|record| select_due_role(record, times, heartbeat_interval));
            if let Some(role) = due_role
                && trials.len() < max_trial_count
                && service.relays.lock().is_responsive(&id)
                && !subjects.contains(&id)
            {
                if has_last_trial_failed && !budget.admit_retry(Retry::Hello) {
                    // The overdue trials would otherwise all start at the first success, and fill the queue again.
                    let next = draw_times(POSTPONEMENT_PERIOD, false, &mut rng).next;
                    schedule.entry(id).and_modify(|times| times[role as usize].next = next);
                    continue;
                }
                subjects.insert(id);
                let (service, view, mut rng) = (Arc::clone(&service), Arc::clone(&view), StdRng::from_rng(&mut rng));
                trials.spawn(async move { (id, role, service.run_trial(&view, id, role, &mut rng).await) });
            }
        }
    }
}

/// Returns the role whose trial is most overdue. In probation, that with the most failures goes first.
fn select_due_role(record: &ForwardingRecord, times: [TrialTimes; 2], heartbeat_interval: Duration) -> Option<Role> {
    let min_interval = heartbeat_interval.mul_f64(RETRY_PERIOD.start);
    let rank_role = |role| {
        let TrialTimes { last, next, has_result } = times[role as usize];
        // Inconclusive trials may mean congestion, so they are never repeated early.
        let probation_time = record.get_probation_time(role, last, min_interval).filter(|_| has_result);
        let time = probation_time.map_or(next, |time| time.min(next));
        let failure_count = probation_time.map_or(0, |_| record.list_failures(role).len());
        (time <= Instant::now()).then_some(((Reverse(failure_count), time), role))
    };
    Role::ALL.into_iter().filter_map(rank_role).min_by_key(|(rank, _)| *rank).map(|(_, role)| role)
}

impl Service {
    /// Records the result of one trial of the relay `id`, and returns the guard and middle of the path that worked.
    async fn run_trial(&self, view: &DirectoryView, id: NodeId, role: Role, rng: &mut StdRng) -> Option<[NodeId; 2]> {
        let subject = view.find_relay(&id)?;
        let current_epoch = view.parameters().calendar.get_epoch(self.inputs.clock.now());
        let epochs = [current_epoch, current_epoch - 1, current_epoch + 1];
        let epoch = epochs.into_iter().find(|epoch| epoch.phase() != subject.class.phase)?;
        let failures = self.relays.lock().get_record(&id)?.list_failures(role).to_vec();
        let partners =
            self.list_usable_relays(view, subject.class, rng).filter(|relay| relay.operator != subject.operator);
        let partner =
            partners.min_by_key(|relay| failures.iter().filter(|operator| **operator == relay.operator).count())?;
        let substitute = self
            .list_usable_relays(view, subject.class, rng)
            .find(|relay| ![subject.operator, partner.operator].contains(&relay.operator));
        let probe = CircuitProbe::new(view, epoch, subject.class.direction, rng);
        for relay in [subject].into_iter().chain(substitute) {
            let path = if role == Role::Guard { [relay, partner] } else { [partner, relay] };
            let result = self.test_path(&probe, path, rng).await;
            self.metrics.count_circuit_probe(result.is_ok());
            if result.is_ok() {
                let (path, mut relays) = (path.map(|relay| relay.node.id), self.relays.lock());
                for (id, role) in path.iter().zip(Role::ALL) {
                    relays.get_record(id)?.record_success(role);
                }
                if relay != subject {
                    relays.get_record(&id)?.record_failure(
                        role,
                        partner.operator,
                        get_heartbeat_interval(view.parameters()),
                    );
                }
                return Some(path);
            }
        }
        None
    }

    /// Dials the guard only at an address that [`Self::resolve_relay_address`] admits, whatever else its name has.
    async fn test_path(&self, probe: &CircuitProbe<'_>, path: [&RelayEntry; 2], rng: &mut StdRng) -> io::Result<()> {
        let [guard, middle] = path;
        let resolution = timeout(PROBE_TIMEOUT, self.resolve_relay_address(&guard.node.address)).await?;
        let guard = NodeDescriptor { address: resolution.map_err(io::Error::other)?, ..guard.node.clone() };
        probe.test_path(&*self.inputs.probes.client_network, &guard, middle, rng).await
    }

    /// Returns the active relays of `class` that this validator votes for, in a random order.
    fn list_usable_relays<'a>(
        &self,
        view: &'a DirectoryView,
        class: OperatorClass,
        rng: &mut StdRng,
    ) -> std::vec::IntoIter<&'a RelayEntry> {
        let table = self.relays.lock();
        let relays = view.get_active_relays(class).iter().filter_map(|&index| view.get_relay(index));
        let mut relays: Vec<_> = relays
            .filter(|relay| table.is_responsive(&relay.node.id) && table.find_fault(&relay.node.id).is_none())
            .collect();
        relays.shuffle(rng);
        relays.into_iter()
    }
}
