//! Streams the machines' records to the coordinator, so that a machine's failure loses only its last seconds.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;

use crate::agent::{AgentClient, Progress, Request};
use crate::devices::FLUSH_INTERVAL;
use crate::emulation::Emulator;
use crate::histogram::Histogram;
use crate::machine_series::MachineSeries;
use crate::plan::MachineShare;
use crate::records::Records;
use crate::time::Time;
use crate::workload::{Event, EventKind};

const COLLECTION_INTERVAL: Duration = Duration::from_secs(2);
const FINAL_COLLECTION_INTERVAL: Duration = Duration::from_millis(100);
/// How long after the drain a machine may take to deliver its last records.
const FINAL_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_LAG_P99_MS: f64 = 50.0;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(20);

/// Everything that the machines observed.
#[derive(Default)]
pub(super) struct Collection {
    pub(super) records: Records,
    /// By the index in the host list.
    pub(super) machine_series: BTreeMap<usize, MachineSeries>,
    /// Of all operations, of the sends, and of the polls.
    pub(super) lag: Histogram,
    pub(super) send_lag: Histogram,
    pub(super) poll_lag: Histogram,
    /// The faults that the workload does not determine.
    pub(super) events: Vec<Event>,
    /// The number of agents that ended or stayed unreachable, whose devices' histories are cut short.
    pub(super) lost_machine_count: u64,
    /// The number of machines whose own schedule lag is above [`MAX_LAG_P99_MS`].
    pub(super) overloaded_machine_count: u64,
}

impl Collection {
    /// The devices of a lost agent are offline for good. Its relays were down until `restart_time`.
    fn add_lost_machine(&mut self, share: &MachineShare, last_contact: Time, restart_time: Time) {
        let recorded_until = Time::ZERO + (last_contact - (Time::ZERO + FLUSH_INTERVAL));
        tracing::warn!(?share, recorded_until_s = recorded_until.as_seconds(), "an agent was lost");
        self.events.push(Event::for_devices(EventKind::Offline, recorded_until..Time::MAX, share.devices.clone()));
        self.events.push(Event::for_relays(EventKind::Crash, last_contact..restart_time, share.relays.clone()));
        self.lost_machine_count += 1;
    }
}

/// Collects from every agent until the end of the drain.
pub(super) async fn collect_records(agents: &[AgentClient], emulator: &Emulator) -> Collection {
    let collection = Mutex::new(Collection::default());
    let collecting_count = AtomicUsize::new(agents.len());
    let collections = agents.iter().enumerate().map(async |(machine_index, agent)| {
        collect_machine(agent, machine_index, emulator, &collection).await;
        collecting_count.fetch_sub(1, Ordering::Relaxed);
    });
    tokio::select! {
        _ = join_all(collections) => {}
        () = log_progress(emulator, &collection) => {}
        () = log_unfinished_agents(emulator, &collecting_count) => {}
    }
    collection.into_inner()
}

async fn collect_machine(
    agent: &AgentClient,
    machine_index: usize,
    emulator: &Emulator,
    collection: &Mutex<Collection>,
) {
    let (clock, drain_end) = (&emulator.clock, emulator.plan.workload.get_drain_end());
    let share = &emulator.layout.machines[machine_index];
    let (mut last_contact, mut is_lost, mut lag) = (Time::ZERO, false, Histogram::default());
    while clock.now() < drain_end + FINAL_TIMEOUT {
        clock
            .wait_until(drain_end.clamp(clock.now() + FINAL_COLLECTION_INTERVAL, clock.now() + COLLECTION_INTERVAL))
            .await;
        let request_time = clock.now();
        let Ok(mut progress) =
            agent.call::<Progress>(&Request::Collect, drain_end + FINAL_TIMEOUT - request_time).await
        else {
            break;
        };
        let mut collection = collection.lock();
        let Records { send_lag_buckets, poll_lag_buckets, .. } = &mut progress.records;
        collection.send_lag.add_buckets(send_lag_buckets);
        collection.poll_lag.add_buckets(poll_lag_buckets);
        for buckets in [send_lag_buckets, poll_lag_buckets].map(std::mem::take) {
            lag.add_buckets(&buckets);
            collection.lag.add_buckets(&buckets);
        }
        let series = collection.machine_series.entry(machine_index).or_default();
        series.merge(std::mem::take(&mut progress.records.machine_series));
        series.add_load(&progress.records.load_series);
        collection.records.merge(progress.records);
        if progress.is_resumed && !std::mem::replace(&mut is_lost, true) {
            collection.add_lost_machine(share, last_contact, clock.now());
        }
        if progress.is_finished {
            collection.overloaded_machine_count += u64::from(lag.compute_percentiles().p99 > Some(MAX_LAG_P99_MS));
            return;
        }
        last_contact = request_time;
    }
    let mut collection = collection.lock();
    if last_contact > drain_end {
        collection.records.failures.push(format!("the machine with {share:?} did not finish the drain in time"));
    } else if is_lost {
        collection.events.push(Event::for_relays(EventKind::Crash, last_contact..Time::MAX, share.relays.clone()));
    } else {
        collection.add_lost_machine(share, last_contact, Time::MAX);
    }
}

/// Shows when rented machines can be released, since a destroyed one delays the report by [`FINAL_TIMEOUT`].
async fn log_unfinished_agents(emulator: &Emulator, agent_count: &AtomicUsize) {
    emulator.clock.wait_until(emulator.plan.workload.get_drain_end()).await;
    loop {
        tokio::time::sleep(COLLECTION_INTERVAL).await;
        tracing::info!(agent_count = agent_count.load(Ordering::Relaxed), "waiting for the last records");
    }
}

async fn log_progress(emulator: &Emulator, collection: &Mutex<Collection>) {
    for time in std::iter::successors(Some(Time::ZERO), |time| Some(*time + PROGRESS_INTERVAL)).skip(1) {
        emulator.clock.wait_until(time).await;
        let Collection { records, lag, .. } = &*collection.lock();
        tracing::info!(
            time_s = time.as_seconds(),
            saved = records.saves.len(),
            delivered = records.deliveries.len(),
            polls = records.poll_count,
            schedule_lag_p99_ms = lag.compute_percentiles().p99,
            machine_utilization = %records.load_series.summarize_utilization_before(time),
        );
    }
}
