//! The worker process that simulates a share of the devices with the production client.

mod access;
mod byte_counters;
mod device;
mod dishonest;
mod poll_admission;
mod poll_thread;
mod resumption;
mod schedule;
mod trace;

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_client::DirectoryCache;
use gullwing_protocol::directory::Direction;
use gullwing_protocol::signature::NodeId;
use parking_lot::Mutex;

pub(crate) use self::access::{
    NetworkAccess, TokenMint, build_environment, count_tokens, derive_mailbox, send_payload,
};
use self::byte_counters::ByteCounters;
use self::device::Device;
use self::poll_admission::PollAdmission;
use self::poll_thread::start_poll_thread;
pub(crate) use self::resumption::ResumptionControl;
use self::schedule::spawn_schedule;
use crate::affinity::enter_partition;
use crate::channel::Channel;
use crate::emulation::Emulator;
use crate::histogram::Histogram;
use crate::machine_series::Milestone;
use crate::plan::RunPlan;
use crate::records::{Records, Usage};
use crate::schedule::ScheduledMessage;
use crate::time::{Time, split_interval};

/// How often a worker sends its records to its agent.
pub(crate) const FLUSH_INTERVAL: Duration = Duration::from_secs(1);

/// One device's part of the message schedule.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeviceLoad {
    /// Its sends in time order.
    pub sends: Vec<ScheduledMessage>,
    /// The number of messages addressed to it.
    pub incoming_count: u32,
}

/// The agent's first message. The worker answers `()` when it is ready, receives the stages, and then sends
/// `Some(Records)` until the end of the drain and finally `None`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct WorkerSetup {
    pub plan: RunPlan,
    pub access: Arc<NetworkAccess>,
    /// The index and load of each device.
    pub loads: Vec<(u32, DeviceLoad)>,
}

/// What the devices of one process share.
struct Worker {
    emulator: Arc<Emulator>,
    access: Arc<NetworkAccess>,
    directory_cache: Arc<DirectoryCache>,
    records: Mutex<Records>,
    send_lag: Mutex<Histogram>,
    poll_lag: Mutex<Histogram>,
    poll_admission: PollAdmission,
    byte_counters: ByteCounters,
    /// The direction of each founding relay, by its address.
    directions: HashMap<String, Direction>,
    /// The same by its id.
    directions_by_id: HashMap<NodeId, Direction>,
    save_count: AtomicU64,
    /// The number of slow operations, by their kind and their minute of the schedule.
    trace_counts: Mutex<BTreeMap<(&'static str, u32), u32>>,
}

impl Worker {
    fn record_poll(&self, scheduled_time: Time) {
        let now = self.emulator.clock.now();
        self.poll_lag.lock().record_latency(Some(now - scheduled_time));
        let mut records = self.records.lock();
        records.poll_count += 1;
        records.load_series.get_interval(now).poll_count += 1;
        records.machine_series.record_milestone(Milestone::PollStarted, scheduled_time..now);
    }

    /// Records that the operation of `scheduled_time` has reached `milestone`.
    fn record_milestone(&self, milestone: Milestone, scheduled_time: Time) {
        self.records.lock().machine_series.record_milestone(milestone, scheduled_time..self.emulator.clock.now());
    }

    /// Returns the records since `previous_flush_time`, at which the process had `usage`.
    fn take_records(&self, previous_flush_time: Time, usage: &mut Usage) -> Records {
        let drain_end = self.emulator.plan.workload.get_drain_end();
        let mut records = Records {
            send_lag_buckets: self.send_lag.lock().take_buckets(),
            poll_lag_buckets: self.poll_lag.lock().take_buckets(),
            device_usage: Usage::read(std::process::id()).map(|reading| usage.advance_to(reading)).unwrap_or_default(),
            ..std::mem::take(&mut *self.records.lock())
        };
        records.machine_series.add_usage(previous_flush_time, "device", records.device_usage);
        records.machine_series.add_totals(previous_flush_time, [("delivery_count", records.deliveries.len() as f64)]);
        let load = records.load_series.get_interval(previous_flush_time);
        load.device_cpu_s += records.device_usage.cpu_s;
        for (address, counters) in self.emulator.list_device_counters() {
            let label = match self.directions.get(address) {
                Some(Direction::Send) => "send",
                Some(Direction::Receive) => "receive",
                None => "replacement",
            };
            load.add_counters(counters.take_counts().map(|(name, count)| (format!("{name}.{label}"), count)));
        }
        self.byte_counters.move_counts(&mut records);
        records.saves.retain(|(_, save)| save.time <= drain_end);
        records.complete_polls.retain(|poll| poll.end <= drain_end);
        records.deliveries.retain(|delivery| delivery.time <= drain_end);
        records
    }
}

/// Runs the devices that the agent assigns, and exits the process at the end of the drain.
pub(crate) async fn run_worker(mut channel: Channel) -> anyhow::Result<()> {
    let WorkerSetup { plan, access, loads } = channel.receive_message().await?;
    enter_partition(plan.relay_core_count, false)?;
    let poll_runtime =
        start_poll_thread(Duration::from_secs_f64(plan.workload.device_rtt_ms / 1e3), plan.has_idle_polls)?;
    let mint = TokenMint::new(&access)?;
    let founders = access.genesis.directory.relays.iter();
    let worker = Arc::new(Worker {
        directions_by_id: founders.clone().map(|relay| (relay.node.id, relay.class.direction)).collect(),
        directions: founders.map(|relay| (relay.node.address.clone(), relay.class.direction)).collect(),
        byte_counters: ByteCounters::new(plan.workload.list_device_ranges()),
        emulator: Emulator::new(plan)?,
        directory_cache: DirectoryCache::new(Arc::clone(&access.genesis)),
        access,
        records: Mutex::default(),
        send_lag: Mutex::default(),
        poll_lag: Mutex::default(),
        poll_admission: PollAdmission::new(),
        save_count: AtomicU64::new(0),
        trace_counts: Mutex::default(),
    });
    for (index, load) in loads {
        let tokens = mint.mint_tokens(&count_tokens(&worker.emulator.plan, &load.sends))?;
        spawn_schedule(
            Device::create(Arc::clone(&worker), index, load.incoming_count, tokens)?,
            load.sends,
            &poll_runtime,
        );
        tokio::task::yield_now().await;
    }
    channel.send_message(&()).await?;

    let (clock, drain_end) = (&worker.emulator.clock, worker.emulator.plan.workload.get_drain_end());
    clock.set_stages(channel.receive_message().await?);
    clock.wait_until(Time::ZERO).await;
    let mut usage = Usage::read(std::process::id()).unwrap_or_default();
    for interval in split_interval(Time::ZERO..drain_end, FLUSH_INTERVAL) {
        clock.wait_until(interval.end).await;
        channel.send_message(&Some(worker.take_records(interval.start, &mut usage))).await?;
    }
    channel.send_message(&None::<Records>).await?;
    // Returning would drop this runtime, whose sockets and timers the poll thread still uses.
    std::process::exit(0)
}
