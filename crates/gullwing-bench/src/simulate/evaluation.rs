//! Runs one seed, and checks its history and its settlements.

use std::time::Duration;

use gullwing_testnet::network::Machine;
use serde::Serialize;

use super::execution::Execution;
use super::fault::Fault;
use super::holder_losses::{FIRST_HOLDER_LOSS_SEED, check_reported_losses};
use super::scenario::{LOAD_S, OPERATION_TIMEOUT, Scenario};
use super::scenario_extensions::RECOVERY_S;
use super::settlement::settle_credit;
use super::storage_checks::check_stored_messages;
use super::world::{World, run_simulation};
use crate::checker::{Conditions, Forwarder, Rules, Verdict, check_history, compute_epoch_change};
use crate::history::Inventory;
use crate::plan::Defect;
use crate::time::Time;
use crate::timeline::{Endpoint, RelayInstance, Timeline};

/// Three directory intervals, each with a round of anti-entropy.
const DELETION_DEADLINE: Duration = Duration::from_secs(60);

/// What a run did.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Totals {
    /// The number of injected faults.
    pub faults: u64,
    /// The number of messages committed to an outbox.
    pub sent: u64,
    /// The number of those that were saved.
    pub saved: u64,
    /// The number that were delivered.
    pub delivered: u64,
    /// The number that were saved, and that no later poll was obliged to deliver.
    pub pending: u64,
    /// The number of fragments that were paid.
    pub credited_fragments: u64,
    /// The number of claims that failed their audit.
    pub failed_claims: u64,
}

impl std::ops::AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.faults += other.faults;
        self.sent += other.sent;
        self.saved += other.saved;
        self.delivered += other.delivered;
        self.pending += other.pending;
        self.credited_fragments += other.credited_fragments;
        self.failed_claims += other.failed_claims;
    }
}

/// The result of one seed.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct SeedOutcome {
    /// A hash of every packet.
    pub trace_hash: u64,
    /// What the run did.
    pub totals: Totals,
    /// Each violation, starting with its kind.
    pub violations: Vec<String>,
}

/// Runs the scenario of `seed`. `defect` and `alter_world` add bugs that the checks are not told about.
pub fn run_seed(seed: u64, defect: Option<Defect>, alter_world: fn(&mut World)) -> anyhow::Result<SeedOutcome> {
    run_scenario(seed, Scenario::add_extensions, defect, alter_world)
}

/// Runs the scenario that `extend_scenario` makes of the base scenario of `seed`.
pub(super) fn run_scenario(
    seed: u64,
    extend_scenario: fn(&mut Scenario) -> anyhow::Result<()>,
    defect: Option<Defect>,
    alter_world: fn(&mut World),
) -> anyhow::Result<SeedOutcome> {
    run_simulation(seed, async {
        let mut scenario = Scenario::draw(seed);
        extend_scenario(&mut scenario)?;
        tracing::debug!("{:?}", scenario.plan);
        let mut execution = Execution::start(&scenario, defect, alter_world)?;
        execution.run_steps(&mut scenario).await?;
        let Verdict { counts, descriptions: mut violations, .. } = check_messages(&scenario, &execution)?;
        violations.extend(list_unsaved_messages(&execution));
        violations.extend(check_stored_messages(
            &execution.recorder.lock().history,
            scenario.plan.parameters.coding,
            Time::from_seconds(LOAD_S + RECOVERY_S),
            &execution.world.disks,
        )?);
        if seed >= FIRST_HOLDER_LOSS_SEED {
            violations.extend(check_reported_losses(&execution.recorder.lock().history));
        }
        violations.append(&mut execution.recorder.lock().violations);
        let tally = settle_credit(&mut execution, &mut violations).await?;
        violations
            .extend(execution.world.list_node_failures().iter().map(|failure| format!("node_failure: {failure}")));
        let totals = Totals {
            faults: (scenario.faults.len() + scenario.datagram_faults.as_ref().map_or(0, Vec::len)) as u64,
            sent: counts.scheduled,
            saved: counts.saved,
            delivered: counts.delivered,
            pending: counts.pending,
            credited_fragments: tally.credited_count,
            failed_claims: tally.failed_claim_count,
        };
        Ok(SeedOutcome { trace_hash: execution.get_trace_hash(), totals, violations })
    })
}

fn build_timeline(faults: &[Fault]) -> Timeline {
    let mut timeline = Timeline::default();
    timeline.add_events(faults.iter().map(Fault::to_event).chain(faults.iter().filter_map(Fault::to_offline_event)));
    timeline
}

fn check_messages(scenario: &Scenario, execution: &Execution) -> anyhow::Result<Verdict> {
    let (genesis, history) = (&execution.world.genesis, &mut execution.recorder.lock().history);
    let read_inventory = |relay| Inventory::read(relay, &execution.world.get_disk(Machine::Relay(relay)));
    history.inventories = (0..scenario.plan.relay_count).map(read_inventory).collect::<Result<_, _>>()?;
    let timeline = build_timeline(&scenario.faults);
    let forwarders = genesis.directory.relays.iter().map(|relay| Forwarder {
        relay: relay.index.0,
        operator: relay.operator,
        class: relay.class,
        lifetime: timeline.get_lifetime(RelayInstance { index: relay.index.0, generation: 0 }),
    });
    let calendar = &genesis.parameters.calendar;
    let rollovers = (1..).map(|epoch| Time::ZERO + calendar.epoch_duration() * epoch);
    let rollovers = rollovers.take_while(|&time| time < scenario.drain_end);
    let rules = Rules {
        coding: genesis.parameters.coding,
        warmup_end: Time::ZERO,
        load_end: Time::from_seconds(LOAD_S),
        drain_end: scenario.drain_end,
        qualification_window: OPERATION_TIMEOUT,
        retention: calendar.epoch_duration() * calendar.retention_epochs,
        deletion_deadline: DELETION_DEADLINE,
        device_ranges: Vec::new(),
        periods: Vec::new(),
        epoch_changes: rollovers.map(|time| compute_epoch_change(&genesis.parameters, time)).collect(),
        rollover_windows: Vec::new(),
    };
    let list_polls = |device| scenario.list_binding_polls(device);
    let forwarders = &forwarders.collect::<Vec<_>>();
    Ok(check_history(history, &Conditions { rules: &rules, timeline: &timeline, forwarders, list_polls: &list_polls }))
}

/// Every fault ends with the load, so the polls of the drain must empty each outbox.
fn list_unsaved_messages(execution: &Execution) -> Vec<String> {
    let recorder = execution.recorder.lock();
    let timeline = build_timeline(&execution.schedule.faults);
    let unsaved = recorder.history.messages.iter().enumerate().filter(|(_, message)| message.save.is_none());
    unsaved
        .filter(|(_, message)| {
            !timeline.list_rollbacks(Endpoint::Device(message.sender)).any(|interval| interval.contains(&message.time))
        })
        .map(|(index, message)| format!("unsaved: {message:?}: {:?}", recorder.pending_reasons.get(&index)))
        .collect()
}
