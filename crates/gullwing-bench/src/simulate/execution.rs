//! Executes a [`Scenario`] on a [`World`].

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash as _, Hasher as _};
use std::sync::Arc;
use std::time::Duration;

use gullwing_client::{Client, Event, PollMode};
use gullwing_ledger::report::{Query, RelayState};
use gullwing_ledger::trie::KeyPrefix;
use gullwing_protocol::signature::NodeId;
use gullwing_relay::replication::run_replication;
use gullwing_runtime::disk::Disk as _;
use gullwing_runtime::memory_disk::MemoryDisk;
use gullwing_testnet::network::{Machine, Packet, Route, Tap, Transit};
use itertools::Itertools as _;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom as _;
use rand::{Rng as _, RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep_until, timeout};

use super::fault::{DiskState, FaultKind, FaultSchedule, FaultTap, RelayFaults};
use super::holder_losses::damage_fragments;
use super::logging::log_packet;
use super::recorder::{Recorder, RecordingStore};
use super::scenario::{ABSENT_DEVICE, DRAIN_S, LOAD_S, OPERATION_TIMEOUT, Operation, REPAIR_DEADLINE_S, Scenario};
use super::storage_checks::{
    StorageRelay, check_acknowledgements, check_repairs, list_unread_ids, list_unrepairable_envelopes,
};
use super::world::{Backup, SYNC_LATENCY, World};
use crate::history::{CompletePoll, Digest, SentMessage};
use crate::node::dishonest_replication::run_dishonest_replication;
use crate::node::dishonest_store::DishonestStore;
use crate::plan::Defect;
use crate::random::{Stream, derive_rng};
use crate::time::Time;

/// Far more than a device spends. A client prefetches in proportion to it, and tokens are costly to simulate.
const VOUCHER_TOKEN_COUNT: u64 = 96;
/// The resolution of the repair deadlines. It divides `REPAIR_DEADLINE_S`.
const REPAIR_CHECK_INTERVAL_S: usize = 10;

#[derive(Debug, Clone, Copy)]
enum Step {
    Operate { device: u32, operation: Operation },
    TakeBackups { fault_index: usize },
    StartFault { fault_index: usize },
    EndFault { fault_index: usize },
    CheckRepairs,
}

/// A world under a scenario's faults, with everything that has been observed of it.
pub(super) struct Execution {
    pub(super) world: World,
    pub(super) schedule: Arc<FaultSchedule>,
    pub(super) recorder: Arc<Mutex<Recorder>>,
    trace: Arc<Mutex<DefaultHasher>>,
    stopped_machines: BTreeSet<Machine>,
    /// By fault index, machine and identity, so that a replacement is never given its predecessor's disk.
    backups: BTreeMap<(usize, Machine, Option<NodeId>), Backup>,
    followers: Vec<u32>,
    rng: StdRng,
}

impl Execution {
    /// Starts every machine, and makes the devices each other's contacts.
    pub(super) fn start(
        scenario: &Scenario,
        defect: Option<Defect>,
        alter_world: fn(&mut World),
    ) -> anyhow::Result<Self> {
        let mut world = World::new(&scenario.plan)?;
        let mut execution = Self {
            rng: world.fork_rng(),
            world,
            schedule: Arc::new(FaultSchedule { start: Instant::now(), faults: scenario.faults.clone() }),
            recorder: Arc::default(),
            trace: Arc::default(),
            stopped_machines: BTreeSet::new(),
            backups: BTreeMap::new(),
            followers: scenario.followers.clone(),
        };
        execution.install_datagram_faults(scenario);
        execution.install_hooks(defect);
        (0..scenario.plan.relay_count).for_each(|index| execution.record_relay(index));
        execution.world.keys.list_machines().for_each(|machine| execution.update_clock(machine, Time::ZERO));
        let (world, devices) = (&mut execution.world, 0..scenario.plan.client_count);
        alter_world(world);
        world.start_all_machines();
        for (device, client) in
            devices.clone().filter_map(|device| Some((device, world.get_client(device)?))).collect::<Vec<_>>()
        {
            client.add_voucher(&world.create_voucher(VOUCHER_TOKEN_COUNT))?;
            for contact in devices.clone().filter(|&contact| contact != device) {
                client.add_contact(&Machine::Client(contact).to_string(), &world.get_link(contact))?;
            }
        }
        devices.for_each(|device| execution.start_following(Machine::Client(device)));
        Ok(execution)
    }

    fn install_datagram_faults(&self, scenario: &Scenario) {
        tracing::debug!(datagram_faults = ?scenario.datagram_faults);
        let Some(faults) = scenario.datagram_faults.clone() else { return self.world.network.disable_datagrams() };
        let mut tap = FaultTap {
            schedule: Arc::new(FaultSchedule { start: self.schedule.start, faults }),
            rng: StdRng::from_rng(&mut derive_rng(scenario.plan.seed, Stream::DatagramFaults, 1)),
        };
        self.world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
            if matches!(packet, Packet::Datagram { .. }) {
                tap.inspect_packet(route, packet, transit);
            }
        });
    }

    fn install_hooks(&mut self, defect: Option<Defect>) {
        let (schedule, disks) = (Arc::clone(&self.schedule), Arc::clone(&self.world.disks));
        let recorder = Arc::clone(&self.recorder);
        self.world.store_hook = Arc::new(move |relay, inner| {
            let store = Arc::new(RecordingStore { inner, relay, recorder: Arc::clone(&recorder) });
            let faults = RelayFaults { schedule: Arc::clone(&schedule), disks: Arc::clone(&disks), relay, defect };
            let is_dishonest = schedule
                .faults
                .iter()
                .any(|fault| matches!(fault.kind, FaultKind::Dishonesty(_)) && fault.targets.relays.contains(&relay));
            if is_dishonest || defect.is_some() {
                Arc::new(DishonestStore::new(store, Box::new(faults)))
            } else {
                store
            }
        });
        let schedule = Arc::clone(&self.schedule);
        self.world.replication_hook =
            Arc::new(move |relay, context| match schedule.get_byzantine_strategy(Machine::Relay(relay)) {
                Some(strategy) => Box::pin(run_dishonest_replication(context, move || Some(strategy))),
                None => Box::pin(run_replication(context)),
            });
        let (schedule, recorder) = (Arc::clone(&self.schedule), Arc::clone(&self.recorder));
        let disks = Arc::clone(&self.world.disks);
        self.world.event_hook = Arc::new(move |device, event| {
            let (recorder, is_save) = (&mut *recorder.lock(), matches!(event, Event::Saved(_)));
            recorder.record_event(schedule.now(), device, event);
            if is_save {
                recorder.violations.extend(check_acknowledgements(recorder, &schedule, &disks));
            }
        });

        let fault_tap = FaultTap { schedule: Arc::clone(&self.schedule), rng: self.world.fork_rng() };
        self.world.network.add_tap(fault_tap);
        let (schedule, trace) = (Arc::clone(&self.schedule), Arc::clone(&self.trace));
        self.world.network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
            log_packet(route, packet, transit);
            (schedule.now().0, route.source, route.destination, packet, *transit).hash(&mut *trace.lock());
        });
    }

    fn record_relay(&self, index: u32) {
        let id = self.world.keys.get_node_id(Machine::Relay(index)).expect("a relay has an identity");
        self.recorder.lock().add_relay(index, id);
    }

    /// Returns a hash of the time, ends, content and transit of every packet so far.
    pub(super) fn get_trace_hash(&self) -> u64 {
        self.trace.lock().finish()
    }

    /// Runs the load and the drain. [`ABSENT_DEVICE`] returns only after the last repair deadline of its messages, since
    /// a delivered envelope is not checked.
    pub(super) async fn run_steps(&mut self, scenario: &mut Scenario) -> anyhow::Result<()> {
        let (mut deadlines, return_time) = (BTreeMap::new(), Time::from_seconds(LOAD_S + REPAIR_DEADLINE_S));
        self.run_period(scenario, |time| time <= return_time, &mut deadlines).await?;
        let unread_ids = list_unread_ids(&self.recorder.lock().history, ABSENT_DEVICE);
        let last_deadline = unread_ids.iter().filter_map(|id| *deadlines.get(id)?).fold(return_time, Time::max);
        scenario.postpone_return(return_time, last_deadline - return_time);
        self.run_period(scenario, |time| time > return_time, &mut deadlines).await?;
        self.wait_until(scenario.drain_end).await;
        Ok(())
    }

    async fn run_period(
        &mut self,
        scenario: &Scenario,
        is_in_period: impl Fn(Time) -> bool,
        deadlines: &mut BTreeMap<Digest, Option<Time>>,
    ) -> anyhow::Result<()> {
        for (time, step) in list_steps(scenario).into_iter().filter(|&(time, _)| is_in_period(time)) {
            self.wait_until(time).await;
            match step {
                Step::Operate { device, operation } => self.start_operation(device, operation)?,
                Step::CheckRepairs => self.check_due_repairs(time, deadlines).await?,
                Step::TakeBackups { fault_index } => {
                    let machines = scenario.faults[fault_index].targets.list_machines();
                    machines.for_each(|machine| self.take_backup(machine, fault_index));
                }
                Step::StartFault { fault_index } | Step::EndFault { fault_index } => {
                    let fault = &scenario.faults[fault_index];
                    tracing::debug!("{step:?}: {fault:?}");
                    for machine in fault.targets.list_machines() {
                        self.update_machine(machine, time);
                        if matches!(step, Step::StartFault { .. }) {
                            self.alter_disk(machine, fault_index)?;
                        } else if fault.kind == FaultKind::Rollback {
                            self.roll_back_machine(machine, fault_index);
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Checks the envelopes whose repair deadline is `time`. That of most starts when the faults end. `deadlines` has
    /// the others, of which honest relays then had fewer than k indexes. Theirs starts at the last step without k, so
    /// that no repair gets more than `REPAIR_DEADLINE_S`.
    async fn check_due_repairs(
        &self,
        time: Time,
        deadlines: &mut BTreeMap<Digest, Option<Time>>,
    ) -> anyhow::Result<()> {
        let (start, duration) = (Time::from_seconds(LOAD_S), Duration::from_secs_f64(REPAIR_DEADLINE_S));
        if time == start || (time <= start + duration && deadlines.values().any(Option::is_none)) {
            let unrepairable_ids = list_unrepairable_envelopes(&self.schedule, &self.world)?;
            if time == start {
                deadlines.extend(unrepairable_ids.iter().map(|id| (*id, None)));
            }
            for (_, deadline) in deadlines.iter_mut().filter(|(id, _)| !unrepairable_ids.contains(id)) {
                deadline.get_or_insert(time + (duration - Duration::from_secs(REPAIR_CHECK_INTERVAL_S as u64)));
            }
        }
        if time == start + duration || deadlines.values().contains(&Some(time)) {
            self.check_repairs(|id| deadlines.get(id).copied().unwrap_or(Some(start + duration)) == Some(time)).await?;
        }
        Ok(())
    }

    async fn check_repairs(&self, is_due: impl Fn(&Digest) -> bool) -> anyhow::Result<()> {
        let relays = self.world.ledger.query_state(Query::Relays(KeyPrefix::ALL)).await?.relays;
        let find_member = |machine| {
            let id = self.world.keys.get_node_id(machine)?;
            let relay = relays.iter().find(|relay| relay.node.id == id)?;
            let is_retired = relay.state == RelayState::Retired;
            Some((machine, StorageRelay { phase: relay.class?.phase, operator: relay.operator, is_retired }))
        };
        let storage_relays = self.world.keys.list_machines().filter_map(find_member).collect();
        let recorder = &mut *self.recorder.lock();
        recorder.violations.extend(check_repairs(
            &recorder.history,
            &self.schedule,
            &storage_relays,
            &self.world,
            is_due,
        )?);
        Ok(())
    }

    async fn wait_until(&self, time: Time) {
        sleep_until(self.schedule.start + (time - Time::ZERO)).await;
    }

    fn take_backup(&mut self, machine: Machine, fault_index: usize) {
        let key = (fault_index, machine, self.world.keys.get_node_id(machine));
        self.backups.insert(key, self.world.take_backup(machine, &mut self.rng));
    }

    /// Restarts `machine` from the backup of a rollback, unless it has been replaced since.
    fn roll_back_machine(&mut self, machine: Machine, fault_index: usize) {
        let Some(backup) = self.backups.remove(&(fault_index, machine, self.world.keys.get_node_id(machine))) else {
            return;
        };
        self.stopped_machines.insert(machine);
        self.world.crash_machine(machine);
        self.world.restore_backup(machine, backup);
        self.update_machine(machine, self.schedule.faults[fault_index].interval.end);
    }

    fn start_following(&mut self, machine: Machine) {
        if let Machine::Client(device) = machine
            && let Some(client) = self.world.get_client(device).filter(|_| self.followers.contains(&device))
        {
            self.world.spawn_task(machine, async move {
                let result = client.follow().await;
                tracing::debug!(?result, "the subscription ended");
            });
        }
    }

    fn update_clock(&self, machine: Machine, time: Time) {
        let get_skew = |kind| if let FaultKind::ClockSkew { skew_ms } = kind { skew_ms } else { 0 };
        let skews = self.schedule.list_faults(machine, time).map(|fault| get_skew(fault.kind));
        self.world.get_clock(machine).set_skew(skews.sum());
    }

    /// Gives `machine` the combined effect of the faults that apply at `time`.
    fn update_machine(&mut self, machine: Machine, time: Time) {
        let (mut is_off, mut is_full, mut sync_latency) = (false, false, SYNC_LATENCY);
        for fault in self.schedule.list_faults(machine, time) {
            match fault.kind {
                FaultKind::PowerLoss(_) => is_off = true,
                FaultKind::FullDisk => is_full = true,
                FaultKind::SlowDisk { latency } => sync_latency = sync_latency.max(latency),
                _ => {}
            }
        }
        self.update_clock(machine, time);
        self.world.get_disk(machine).set_capacity(is_full.then_some(0));
        self.world.get_disk(machine).set_sync_latency(sync_latency);
        let has_read_errors = self.schedule.list_faults(machine, time).any(|fault| fault.kind == FaultKind::ReadErrors);
        self.world.get_disk(machine).set_reads_failing(has_read_errors);
        if is_off && self.stopped_machines.insert(machine) {
            self.world.crash_machine(machine);
        } else if !is_off && self.stopped_machines.remove(&machine) {
            self.world.start_machine(machine);
            self.start_following(machine);
        }
    }

    fn alter_disk(&mut self, machine: Machine, fault_index: usize) -> std::io::Result<()> {
        let disk = self.world.get_disk(machine);
        match (self.schedule.faults[fault_index].kind, machine) {
            (FaultKind::Rollback, _) => self.take_backup(machine, fault_index),
            (FaultKind::Retirement, Machine::Relay(index)) => self.world.retire_relay(index),
            (FaultKind::DamagedSlots, _) => damage_fragments(&disk)?,
            (FaultKind::SyncFailure, _) => disk.fail_next_syncs(1),
            (FaultKind::PowerLoss(DiskState::Damaged), _) => damage_files(&disk, &mut self.rng)?,
            (FaultKind::PowerLoss(DiskState::Old | DiskState::Empty), _) => {
                let backup = self.backups.remove(&(fault_index, machine, self.world.keys.get_node_id(machine)));
                self.world.restore_backup(machine, backup.unwrap_or_default());
            }
            (FaultKind::PowerLoss(DiskState::Replaced), Machine::Relay(index)) => {
                self.world.replace_relay(index);
                self.record_relay(index);
            }
            _ => {}
        }
        Ok(())
    }

    fn start_operation(&mut self, device: u32, operation: Operation) -> anyhow::Result<()> {
        let (machine, Some(client)) = (Machine::Client(device), self.world.get_client(device)) else { return Ok(()) };
        tracing::debug!(device, "{operation:?}");
        match operation {
            Operation::Send { recipient, length } => self.start_send(client, device, recipient, length)?,
            Operation::Poll(mode) => self.start_poll(client, device, mode),
            Operation::Follow(duration) => self.world.spawn_task(machine, async move {
                let result = timeout(duration, client.follow()).await;
                tracing::debug!(?result, "the subscription ended");
            }),
            Operation::Suspend => client.suspend(),
        }
        Ok(())
    }

    fn start_poll(&mut self, client: Client, device: u32, mode: PollMode) {
        let (schedule, recorder) = (Arc::clone(&self.schedule), Arc::clone(&self.recorder));
        self.world.spawn_task(Machine::Client(device), async move {
            let (start, result) = (schedule.now(), client.poll(mode, OPERATION_TIMEOUT).await);
            if let (PollMode::Full, Ok(report)) = (mode, &result) {
                recorder.lock().history.complete_polls.extend(CompletePoll::new(device, start..schedule.now(), report));
            }
            tracing::debug!(result = ?result.map(|report| (report.is_complete, report.pending)), "the poll ended");
        });
    }

    fn start_send(&mut self, client: Client, sender: u32, recipient: u32, length: usize) -> anyhow::Result<()> {
        let mut body = vec![0; length];
        self.rng.fill_bytes(&mut body);
        let id = client.enqueue_message(&Machine::Client(recipient).to_string(), &body)?;
        let (time, recorder) = (self.schedule.now(), Arc::clone(&self.recorder));
        recorder
            .lock()
            .record_send(id, SentMessage { time, sender, recipient, payload: Digest::new(&body), save: None });
        self.world.spawn_task(Machine::Client(sender), async move {
            let result = client.transmit_message(id, OPERATION_TIMEOUT).await;
            let reason = result.map_or_else(|error| Some(error.to_string()), |report| report.pending_reason);
            tracing::debug!(?id, ?reason, "the send ended");
            recorder.lock().record_pending_reason(id, reason);
        });
        Ok(())
    }
}

fn list_steps(scenario: &Scenario) -> Vec<(Time, Step)> {
    let mut steps: Vec<_> = scenario
        .operations
        .iter()
        .map(|&(time, device, operation)| (time, Step::Operate { device, operation }))
        .collect();
    for (fault_index, fault) in scenario.faults.iter().enumerate() {
        steps.push((fault.interval.start, Step::StartFault { fault_index }));
        if fault.interval.end != Time::MAX {
            steps.push((fault.interval.end, Step::EndFault { fault_index }));
        }
        if fault.kind == FaultKind::PowerLoss(DiskState::Old) {
            steps.push((Time(fault.interval.start.0 / 2), Step::TakeBackups { fault_index }));
        }
    }
    let check_offsets_s = (0..=DRAIN_S as u32).step_by(REPAIR_CHECK_INTERVAL_S);
    steps
        .extend(check_offsets_s.map(|offset_s| (Time::from_seconds(LOAD_S + f64::from(offset_s)), Step::CheckRepairs)));
    steps.sort_by_key(|(time, _)| *time);
    steps
}

/// Inverts up to two of the nonzero bytes of each file. The writes are not synchronized, so a later power loss can
/// undo them, which models a transient read error.
fn damage_files(disk: &MemoryDisk, rng: &mut StdRng) -> std::io::Result<()> {
    for (name, content) in disk.read_files() {
        let byte_count = rng.random_range(0..=2);
        for (offset, byte) in (0..).zip(content).filter(|(_, byte)| *byte != 0).sample(rng, byte_count) {
            disk.open_file(&name)?.write_all_at(&[!byte], offset)?;
        }
    }
    Ok(())
}
