//! The coordinator of `gullwing-bench run`. One machine and many take the same path, through agents.

mod collection;
mod evaluation;
mod machine_faults;
mod rows;
mod settle;

use std::collections::BTreeSet;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use futures::future::{join_all, try_join_all};
use futures::{StreamExt as _, TryStreamExt as _, stream};
use gullwing_runtime::files::WithPath as _;
use tokio::time::Instant;

use self::collection::collect_records;
use self::settle::Ledger;
use crate::agent::{AgentClient, Request, bind_private_loopback, serve_agent};
use crate::checker::CreditTally;
use crate::devices::{NetworkAccess, count_tokens};
use crate::emulation::{Emulator, Stages, get_unix_time_us};
use crate::plan::{Defect, DeviceNetwork, HostEntry, RunPlan, parse_hosts};
use crate::provision::provision_machines;
use crate::report::Report;
use crate::schedule::{MessageSchedule, ScheduledMessage};
use crate::workload::{EventKind, Workload, WorkloadSource};

const SETUP_TIMEOUT: Duration = Duration::from_secs(900);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the memory and bandwidth of the assignments in transit, each of which includes the genesis.
const MAX_CONCURRENT_INSTALLS: usize = 32;
/// The time from the announcement of t = 0 to t = 0, and its increase per machine.
const START_DELAY: Duration = Duration::from_millis(500);
const START_DELAY_PER_MACHINE: Duration = Duration::from_millis(20);

/// The arguments of `gullwing-bench run`.
#[derive(Debug, clap::Args)]
pub struct RunOptions {
    #[command(flatten)]
    workload: WorkloadSource,
    /// After the drain, advance the calendar until the run's receipts have settled.
    #[arg(long)]
    settle: bool,
    /// Run on the agents of this list, with one `HOST:PORT [relays] [devices] [services]` per line.
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// A record of the machine faults that were injected from outside. Read after the drain.
    #[arg(long, value_name = "FILE", requires = "hosts")]
    machine_faults: Option<PathBuf>,
    /// Write the send-to-saved percentiles of each second to this file, as JSON lines.
    #[arg(long, value_name = "FILE")]
    series: Option<PathBuf>,
    /// Write the operations and CPU time of each 5 seconds to this file, as JSON lines.
    #[arg(long, value_name = "FILE")]
    load_series: Option<PathBuf>,
    /// Write each agent's CPU time, waits, packets and latencies of each 5 seconds to this file, as JSON lines.
    #[arg(long, value_name = "FILE")]
    machine_series: Option<PathBuf>,
    /// Write the slowest twentieth of the sends after the warm-up to this file, as JSON lines.
    #[arg(long, value_name = "FILE")]
    slow_sends: Option<PathBuf>,
    /// Write the link events of sends over 0.6 s and polls over 3 s, and the undelivered and undeleted messages, to
    /// this file.
    #[arg(long, value_name = "FILE")]
    traces: Option<PathBuf>,
    /// Trace only every 13th device, which adds no CPU time.
    #[arg(long, requires = "traces")]
    sampled_traces: bool,
    /// Confine the relays to this many cores, and the devices and services to the others, to overload only the relays.
    #[arg(long)]
    relay_core_count: Option<NonZero<u16>>,
    /// Send a packet between relays for each circuit, as among thousands of relays, where circuits rarely share one.
    #[arg(long)]
    unshared_packets: bool,
    /// Run the devices' polls only on cores that are otherwise idle. Use it on machines that run nothing else.
    // On busy machines with tunnels it takes about 45 ms off the p99 of sends. It is off because any other load
    // would starve the polls (`journal/fleet-time.md`).
    #[arg(long)]
    idle_polls: bool,
    #[command(flatten)]
    device_network: DeviceNetwork,
    /// Inject a bug, to show that the checker detects it.
    #[arg(long)]
    defect: Option<Defect>,
}

/// Executes a workload and checks its history.
pub async fn run_workload(options: &RunOptions) -> anyhow::Result<Report> {
    let workload = options.workload.read()?;
    if let Some(path) = &options.hosts {
        return run_on_hosts(options, workload, parse_hosts(&std::fs::read_to_string(path).with_path(path)?)?).await;
    }
    let (listener, work_directory) = (bind_private_loopback().await?, tempfile::tempdir()?);
    let hosts = vec![HostEntry::from_address(listener.local_addr()?)];
    tokio::select! {
        Err(error) = serve_agent(listener, work_directory.path()) => Err(error),
        result = run_on_hosts(options, workload, hosts) => result,
    }
}

async fn run_on_hosts(options: &RunOptions, workload: Workload, hosts: Vec<HostEntry>) -> anyhow::Result<Report> {
    let RunOptions { defect, relay_core_count, device_network, .. } = *options;
    let has_traces = options.traces.is_some();
    let emulator = Emulator::new(RunPlan {
        defect,
        relay_core_count,
        device_network,
        has_traces,
        has_sampled_traces: options.sampled_traces,
        has_unshared_packets: options.unshared_packets,
        has_idle_polls: options.idle_polls,
        ..RunPlan::new(workload, hosts)
    })?;
    check_event_placement(&emulator)?;
    let connections = emulator.plan.hosts.iter().map(|host| AgentClient::connect(host.format_address(host.port)));
    let (agents, listen_ips): (Vec<_>, Vec<_>) = try_join_all(connections).await?.into_iter().unzip();

    let setup_start = Instant::now();
    let messages: Vec<_> = MessageSchedule::new(&emulator.plan.workload, &emulator.timeline).collect();
    let assignments = provision_machines(&emulator, &listen_ips, &count_tokens(&emulator.plan, &messages)).await?;
    tracing::info!(elapsed = ?setup_start.elapsed(), "the network is provisioned");
    let coordinator = Coordinator { options, emulator, agents, access: Arc::clone(&assignments[0].access) };
    let result = async {
        coordinator
            .launch_machines(assignments.into_iter().map(|assignment| Request::Install(assignment.into())))
            .await?;
        tracing::info!(elapsed = ?setup_start.elapsed(), "the nodes and devices are ready");
        coordinator.run_stages(messages).await
    };
    let result = result.await;
    coordinator.broadcast::<()>(&Request::Stop, REQUEST_TIMEOUT).await;
    result
}

/// A relay copies receipts from the files of another, so both must be on one machine.
fn check_event_placement(emulator: &Emulator) -> anyhow::Result<()> {
    for event in emulator.plan.workload.list_events().iter().filter(|event| event.kind == EventKind::DuplicateClaims) {
        let mut shares = emulator.layout.machines.iter().map(|share| &share.relays);
        let is_local = shares.any(|relays| relays.start <= event.relays.start && event.relays.end <= relays.end);
        ensure!(is_local, "the relay_range {:?} of a duplicate_claims event spans several machines", event.relays);
    }
    Ok(())
}

struct Coordinator<'a> {
    options: &'a RunOptions,
    emulator: Arc<Emulator>,
    agents: Vec<AgentClient>,
    access: Arc<NetworkAccess>,
}

impl Coordinator<'_> {
    async fn launch_machines(&self, installs: impl Iterator<Item = Request>) -> anyhow::Result<()> {
        stream::iter(self.agents.iter().zip(installs))
            .map(|(agent, install)| async move { agent.call::<()>(&install, SETUP_TIMEOUT).await })
            .buffer_unordered(MAX_CONCURRENT_INSTALLS)
            .try_collect::<()>()
            .await?;
        try_join_all(self.agents.iter().map(|agent| agent.call::<()>(&Request::Launch, SETUP_TIMEOUT))).await?;
        Ok(())
    }

    /// Returns the responses of the agents that are reachable.
    async fn broadcast<T: borsh::BorshDeserialize>(&self, request: &Request, timeout: Duration) -> Vec<T> {
        let results = join_all(self.agents.iter().map(|agent| agent.call(request, timeout))).await;
        results.into_iter().filter_map(|result| result.inspect_err(|error| tracing::warn!("{error:#}")).ok()).collect()
    }

    async fn broadcast_stages(&self, stages: Stages) {
        self.emulator.clock.set_stages(stages);
        self.broadcast::<()>(&Request::SetStages(stages), REQUEST_TIMEOUT).await;
    }

    async fn run_stages(&self, messages: Vec<ScheduledMessage>) -> anyhow::Result<Report> {
        let host_names: BTreeSet<_> = self.emulator.plan.hosts.iter().map(|host| &host.name).collect();
        let start_delay = START_DELAY + START_DELAY_PER_MACHINE * host_names.len() as u32;
        let load_start_unix_us = get_unix_time_us() + start_delay.as_micros() as u64;
        tracing::info!(start_unix_s = load_start_unix_us as f64 / 1e6, "the load stage starts");
        self.broadcast_stages(Stages { load_start_unix_us, settle_start: None }).await;

        let ledger = Ledger::new(&self.access.genesis);
        let observe = async {
            let collection = collect_records(&self.agents, &self.emulator).await;
            let directory = ledger.fetch_directory().await;
            if self.options.settle {
                tracing::info!("the settle stage starts");
                self.broadcast_stages(Stages {
                    load_start_unix_us,
                    settle_start: Some(self.emulator.clock.now() + start_delay),
                })
                .await;
            }
            (collection, directory)
        };
        let settle =
            async { if self.options.settle { self.tally_credit(&ledger).await } else { Ok(CreditTally::default()) } };
        let ((mut collection, directory), credit) = tokio::join!(observe, settle);

        // From here on an error is listed in the report, so that it does not discard the run.
        let failures = &mut collection.records.failures;
        let credit = credit.inspect_err(|error| failures.push(format!("{error:#}"))).unwrap_or_default();
        let mut replaced_founders =
            self.access.genesis.validators.iter().zip(self.emulator.timeline.list_validator_replacements());
        if let Some((founder, _)) = replaced_founders.find(|(founder, _)| directory.validators().contains(founder)) {
            failures.push(format!("the destroyed validator {} is still in the committee", founder.id));
        }
        let read_faults = |path: &Path| machine_faults::read_events(path, &self.emulator.layout, load_start_unix_us);
        let events = self.options.machine_faults.as_deref().map_or(Ok(Vec::new()), read_faults);
        collection.events.extend(events.inspect_err(|error| failures.push(format!("{error:#}"))).unwrap_or_default());
        Ok(self.build_report(messages, collection, &directory, &credit))
    }
}
