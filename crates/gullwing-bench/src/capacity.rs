//! `gullwing-bench capacity`: the server CPU per delivered message on a saturated loopback network.
//!
//! Each message is one full envelope to a mailbox drawn by Zipf weight. Its cost includes the put, the
//! delivery, the receipts and the deletion, on every relay, validator and issuer.

mod counters;
mod deferred_work;
mod population;
mod traffic;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clap::value_parser;
use gullwing_relay::config::RelayConfig;
use gullwing_relay::read_config;
use gullwing_runtime::files::{CONFIG_FILE_NAME, replace_file};
use serde::Serialize;

use self::population::Population;
use self::traffic::{Pacing, TrafficResult};
use crate::agent::bind_private_loopback;
use crate::emulation::{Emulator, Stages, get_unix_time_us};
use crate::machine::Machine;
use crate::plan::{HostEntry, NodeRole, RunPlan};
use crate::provision::provision_machines;
use crate::time::Time;
use crate::workload::Workload;

const IDLE_DURATION: Duration = Duration::from_secs(1);

/// The arguments of `gullwing-bench capacity`.
#[derive(Debug, Clone, clap::Args)]
pub struct CapacityOptions {
    /// The number of relay processes.
    #[arg(long, default_value_t = 24)]
    relay_count: u32,
    /// The number of recipients. Each is a device with its own connection.
    #[arg(long, default_value_t = 10_000, value_parser = value_parser!(u32).range(1..))]
    mailbox_count: u32,
    /// The number of sending devices.
    #[arg(long, default_value_t = 128, value_parser = value_parser!(u32).range(1..))]
    sender_count: u32,
    /// The number of messages in the closed loop that are not yet both saved and delivered.
    #[arg(long, default_value_t = 192, value_parser = value_parser!(u32).range(1..))]
    window: u32,
    /// The length of the closed loop in seconds. The open loop at half its rate is half as long.
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u64).range(1..=3600))]
    duration_s: u64,
    /// The number of tokens for the closed loop, which ends early if it spends them all.
    #[arg(long, default_value_t = 40_000, value_parser = value_parser!(u32).range(1..))]
    max_message_count: u32,
    /// The number of recipients whose empty polls are measured.
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(1..))]
    poll_count: u32,
    /// Recipients poll at this interval instead of receiving pushes.
    #[arg(long, value_parser = value_parser!(u64).range(1..=30_000))]
    poll_interval_ms: Option<u64>,
    /// Confines the servers to this many cores, and the devices to the others. The default is a quarter of the cores,
    /// at most 3. With 0 they share all cores.
    #[arg(long)]
    server_core_count: Option<usize>,
    /// Keeps counting server CPU for this many seconds after the acknowledgements, to include periodic work.
    #[arg(long, default_value_t = 1)]
    min_tail_s: u16,
    /// Fragments that are not erased after this many further seconds fail the run. The default is the deletion
    /// deadline.
    #[arg(long)]
    deletion_timeout_s: Option<u16>,
    /// Also finds the fastest open loop whose p99 from send to saved is within each of these limits, such as 250,38.
    #[arg(long, value_delimiter = ',')]
    max_p99_ms: Vec<u32>,
    /// Relays exchange cells over TCP only.
    #[arg(long)]
    no_datagram_links: bool,
    /// Relays verify manifests and receipts with the experimental AVX-512 IFMA library.
    #[arg(long)]
    ifma_signature_verification: bool,
    /// Seeds the recipients and the payloads.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

/// The result of `gullwing-bench capacity`. CPU time is that of all server processes.
#[derive(Debug, Serialize)]
pub struct CapacityReport {
    /// The closed loop.
    pub saturated: TrafficResult,
    /// The open loop at half of the highest rate.
    pub half_rate: TrafficResult,
    /// The open loops for `max_p99_ms`, from the fastest to the first that meets every limit.
    pub open_loops: Vec<TrafficResult>,
    /// For each of `max_p99_ms`, the highest `messages_per_core_second` of the `open_loops` within it.
    pub messages_per_core_second_by_p99_ms: BTreeMap<u32, Option<f64>>,
    /// The cores that the servers use without traffic. The other figures include this.
    pub idle_server_cores: f64,
    /// A device's first empty poll, with a new connection and new circuits.
    pub first_empty_poll_cpu_us: f64,
    /// A later empty poll on a new connection.
    pub empty_poll_cpu_us: f64,
    /// A later empty poll that resumes a session with a ticket.
    pub resumed_empty_poll_cpu_us: f64,
    /// A later empty poll on a connection that is already open.
    pub connected_empty_poll_cpu_us: f64,
    /// The rate of the closed loop.
    pub highest_messages_per_s: f64,
    /// The efficiency of the closed loop.
    pub messages_per_core_second: f64,
}

impl CapacityReport {
    /// Returns the number of broken promises, unfinished messages and undeleted fragments.
    pub fn count_violations(&self) -> u64 {
        self.open_loops.iter().chain([&self.saturated, &self.half_rate]).map(TrafficResult::count_violations).sum()
    }
}

/// Starts a network on this machine and measures it.
pub async fn measure_capacity(options: &CapacityOptions) -> anyhow::Result<CapacityReport> {
    let workload = Workload::parse(&format!(
        "duration_s = 36000\nmessages_per_s = 0\ndevice_count = 100\nrelay_rtt_ms = 0\nrelay_count = {}",
        options.relay_count
    ))?;
    // The listener only reserves the loopback address.
    let (listener, run_directory) = (bind_private_loopback().await?, tempfile::tempdir()?);
    let address = listener.local_addr()?;
    let emulator = Emulator::new(RunPlan::new(workload, vec![HostEntry::from_address(address)]))?;
    let token_counts = BTreeMap::from([(emulator.plan.get_epoch(Time::ZERO), 2 * options.max_message_count as usize)]);
    let assignment = provision_machines(&emulator, &[address.ip()], &token_counts).await?.remove(0);
    assignment.install_nodes(run_directory.path())?;
    configure_relays(options, &emulator, run_directory.path())?;

    let access = Arc::clone(&assignment.access);
    let machine = Machine::start_nodes(assignment, run_directory.path(), None)?;
    let result = async {
        machine.state().wait_until_healthy().await?;
        machine.state().set_stages(Stages { load_start_unix_us: get_unix_time_us(), settle_start: None });
        measure_population(Population::create(options, Arc::clone(machine.state()), access)?, options).await
    };
    let result = result.await.and_then(|report| machine.state().check_failures().map(|()| report));
    machine.stop().await;
    result
}

fn configure_relays(options: &CapacityOptions, emulator: &Emulator, run_directory: &Path) -> anyhow::Result<()> {
    for node in emulator.layout.nodes.iter().filter(|node| matches!(node.role, NodeRole::Relay(_))) {
        let data_directory = run_directory.join(node.role.format_name());
        let config = RelayConfig {
            datagram_links: !options.no_datagram_links,
            ifma_signature_verification: options.ifma_signature_verification,
            ..read_config(&data_directory)?
        };
        replace_file(&data_directory.join(CONFIG_FILE_NAME), config.to_commented_toml().as_bytes())?;
    }
    Ok(())
}

async fn measure_population(population: Arc<Population>, options: &CapacityOptions) -> anyhow::Result<CapacityReport> {
    let first_empty_poll_cpu_us = population.measure_empty_polls().await?;
    population.resumption.discards_tickets.store(true, Ordering::Relaxed);
    let empty_poll_cpu_us = population.measure_empty_polls().await?;
    population.resumption.discards_tickets.store(false, Ordering::Relaxed);
    let resumed_empty_poll_cpu_us = population.measure_empty_polls().await?;
    let connected_empty_poll_cpu_us = population.measure_connected_polls().await?;
    let idle_start_s = population.read_server_cpu_s();
    tokio::time::sleep(IDLE_DURATION).await;
    let idle_server_cores = (population.read_server_cpu_s() - idle_start_s) / IDLE_DURATION.as_secs_f64();
    tracing::info!(first_empty_poll_cpu_us, empty_poll_cpu_us, resumed_empty_poll_cpu_us, idle_server_cores);

    crate::affinity::partition_cores(&population.machine.list_process_ids(), options.server_core_count)?;
    let duration = Duration::from_secs(options.duration_s);
    let saturated = population.measure_traffic(0..options.max_message_count, Pacing::ClosedLoop { duration }).await?;
    tracing::info!(saturated.messages_per_s, saturated.messages_per_core_second);
    let half_rate = measure_open_loop(&population, saturated.messages_per_s / 2.0, 1).await?;
    let open_loops = sweep_open_loops(&population, saturated.messages_per_s).await?;
    let find_best_efficiency = |&limit_ms: &u32| {
        let results =
            open_loops.iter().filter(|result| result.send_to_saved_ms.p99.is_some_and(|p99| p99 <= limit_ms.into()));
        (limit_ms, results.map(|result| result.messages_per_core_second).reduce(f64::max))
    };
    Ok(CapacityReport {
        messages_per_core_second_by_p99_ms: options.max_p99_ms.iter().map(find_best_efficiency).collect(),
        open_loops,
        idle_server_cores,
        first_empty_poll_cpu_us,
        empty_poll_cpu_us,
        resumed_empty_poll_cpu_us,
        connected_empty_poll_cpu_us,
        highest_messages_per_s: saturated.messages_per_s,
        messages_per_core_second: saturated.messages_per_core_second,
        saturated,
        half_rate,
    })
}

/// Each `loop_number` has its own recipients and payloads. That of the closed loop is zero.
async fn measure_open_loop(
    population: &Arc<Population>,
    messages_per_s: f64,
    loop_number: u32,
) -> anyhow::Result<TrafficResult> {
    let CapacityOptions { duration_s, max_message_count, .. } = population.options;
    let message_count = ((messages_per_s * duration_s as f64 / 2.0) as u32).min(max_message_count);
    let first_index = loop_number * max_message_count;
    population.measure_traffic(first_index..first_index + message_count, Pacing::OpenLoop { messages_per_s }).await
}

/// Lowers the rate of an open loop from `highest_rate` in steps of a tenth, until each of `max_p99_ms` is met.
async fn sweep_open_loops(population: &Arc<Population>, highest_rate: f64) -> anyhow::Result<Vec<TrafficResult>> {
    let (mut results, mut p99_ms) = (Vec::new(), f64::INFINITY);
    for tenths in (1..=10).rev() {
        if population.options.max_p99_ms.iter().all(|&limit_ms| p99_ms <= limit_ms.into()) {
            break;
        }
        let result = measure_open_loop(population, highest_rate * f64::from(tenths) / 10.0, 1 + tenths).await?;
        p99_ms = result.send_to_saved_ms.p99.unwrap_or(f64::INFINITY);
        tracing::info!(result.messages_per_s, result.messages_per_core_second, p99_ms);
        results.push(result);
    }
    Ok(results)
}
