//! One machine's part of a run: its node processes and device workers.

mod assignment;
mod inspection;
mod relay_counters;
mod supervisor;
mod workers;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context as _, bail};
use futures::future::join_all;
use gullwing::monitoring_client::fetch_text;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub use self::assignment::{Assignment, NodeFiles};
pub use self::inspection::open_state_directory;
use self::supervisor::{Supervisor, UsageMeter};
use self::workers::start_workers;
use crate::emulation::{DelayLine, Emulator, Stages};
use crate::host_usage::{HostUsage, read_protocol_counter};
use crate::load_series::{self, count_open_files, measure_longest_stall};
use crate::plan::NodePlacement;
use crate::records::{Records, Usage};
use crate::time::{Time, split_interval};

const HEALTH_TIMEOUT: Duration = Duration::from_secs(300);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A machine has one delay line for this many relays, but at most one for [`CORES_PER_DELAY_LINE`] cores.
const RELAYS_PER_DELAY_LINE: usize = 32;
const CORES_PER_DELAY_LINE: usize = 4;

/// Returns the monitoring address of `node` on a machine whose nodes listen on `listen_ip`.
pub fn get_metrics_address(listen_ip: IpAddr, node: &NodePlacement) -> SocketAddr {
    SocketAddr::new(if listen_ip.is_unspecified() { Ipv4Addr::LOCALHOST.into() } else { listen_ip }, node.metrics_port)
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, std::num::NonZero::get)
}

/// What the tasks of a [`Machine`] share.
pub struct MachineState {
    emulator: Arc<Emulator>,
    assignment: Assignment,
    run_directory: PathBuf,
    stages: watch::Sender<Option<Stages>>,
    records: Mutex<Records>,
    nodes: Vec<(NodePlacement, Arc<UsageMeter>)>,
    delay_lines: Vec<DelayLine>,
    is_finished: AtomicBool,
}

impl MachineState {
    /// Returns this process's view of the run.
    pub fn emulator(&self) -> &Arc<Emulator> {
        &self.emulator
    }

    /// Returns the cumulative usage of the relays and of the services.
    pub fn read_usage(&self) -> [Usage; 2] {
        let mut totals = [Usage::default(); 2];
        for (node, meter) in &self.nodes {
            totals[usize::from(node.role.to_relay().is_none())].merge(meter.read_usage());
        }
        totals
    }

    /// Returns the process ids of the running nodes.
    pub fn list_process_ids(&self) -> Vec<u32> {
        self.nodes.iter().filter_map(|(_, meter)| meter.get_process_id()).collect()
    }

    fn list_relays(&self) -> impl Iterator<Item = &(NodePlacement, Arc<UsageMeter>)> {
        self.nodes.iter().filter(|(node, _)| node.role.to_relay().is_some())
    }

    /// Returns the monitoring addresses of the relays.
    pub fn list_relay_metrics_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.list_relays().map(|(node, _)| get_metrics_address(self.assignment.listen_ip, node))
    }

    fn get_delay_line_address(&self, node_index: usize) -> Option<SocketAddr> {
        Some(self.delay_lines[node_index.checked_rem(self.delay_lines.len())?].input_address)
    }

    fn count_relay_files(&self) -> u64 {
        self.list_relays().filter_map(|(_, meter)| meter.get_process_id()).map(count_open_files).sum()
    }

    /// Applies the coordinator's announcement, and forwards it to every child.
    pub fn set_stages(&self, stages: Stages) {
        self.emulator.clock.set_stages(stages);
        self.stages.send_replace(Some(stages));
    }

    /// Returns the records since the previous call, and whether they are the last of the drain.
    pub fn take_records(&self) -> (Records, bool) {
        let is_finished = self.is_finished.load(Ordering::Acquire);
        (std::mem::take(&mut self.records.lock()), is_finished)
    }

    /// Fails if a child has ended unexpectedly since the previous [`Self::take_records`].
    pub fn check_failures(&self) -> anyhow::Result<()> {
        self.records.lock().failures.first().map_or(Ok(()), |failure| bail!("{failure}"))
    }

    fn record_failure(&self, error: &anyhow::Error) {
        tracing::error!("{error:#}");
        self.records.lock().failures.push(format!("{error:#}"));
    }

    /// Waits until each founding node can serve.
    pub async fn wait_until_healthy(&self) -> anyhow::Result<()> {
        let deadline = Instant::now() + HEALTH_TIMEOUT;
        let nodes = self.nodes.iter().map(|(node, _)| node);
        for node in nodes.filter(|node| node.role.is_founder()) {
            let address = get_metrics_address(self.assignment.listen_ip, node);
            while let Err(error) = spawn_blocking(move || fetch_text(&format!("http://{address}/health"))).await? {
                self.check_failures()?;
                if Instant::now() > deadline {
                    return Err(error.context(format!("{} is not healthy", node.role.format_name())));
                }
                tokio::time::sleep(HEALTH_POLL_INTERVAL).await;
            }
        }
        Ok(())
    }

    /// Records the nodes' usage from now to the end of the drain, and then the relays' fragments.
    async fn observe_nodes(self: Arc<Self>) -> anyhow::Result<()> {
        let (clock, drain_end) = (&self.emulator.clock, self.emulator.plan.workload.get_drain_end());
        clock.wait_until(Time::ZERO).await;
        let count_tcp_segments = || read_protocol_counter("Tcp", "OutSegs");
        let read_agent_usage = || Usage::read(std::process::id()).unwrap_or_default();
        let (mut host_usage, mut segment_count) = (HostUsage::read(), count_tcp_segments());
        let mut agent_usage = read_agent_usage();
        // The agents of one host share its counters.
        let (hosts, machine_index) = (&self.emulator.plan.hosts, self.assignment.machine_index);
        let is_first_of_host = hosts[..machine_index].iter().all(|host| host.name != hosts[machine_index].name);
        // Between machines, a tunnel's own segments cannot be told apart from those of the run.
        let is_loopback = self.assignment.listen_ip.is_loopback();
        let segment_counter_name = if is_loopback { "sent_tcp_segments" } else { "host_tcp_segments" };
        let mut node_usages: Vec<_> = self.nodes.iter().map(|(_, meter)| meter.read_usage()).collect();
        for interval in split_interval(clock.now()..drain_end, load_series::INTERVAL_DURATION) {
            let stall = measure_longest_stall(interval.end - clock.now()).await;
            let (mut relays, mut services, mut cpu_s_by_relay) = (Usage::default(), Usage::default(), BTreeMap::new());
            for ((node, meter), last_usage) in self.nodes.iter().zip(&mut node_usages) {
                let usage = last_usage.advance_to(meter.read_usage());
                if let Some(relay) = node.role.to_relay() {
                    relays.merge(usage);
                    *cpu_s_by_relay.entry(relay.index).or_default() += usage.cpu_s;
                } else {
                    services.merge(usage);
                }
            }
            let (host_increase, file_count) = (host_usage.advance_to(HostUsage::read()), self.count_relay_files());
            let (utilization, agent) =
                (host_increase.compute_utilization(), agent_usage.advance_to(read_agent_usage()));
            let mut records = self.records.lock();
            for (role, usage) in [("relay", relays), ("service", services), ("agent", agent)] {
                records.machine_series.add_usage(interval.start, role, usage);
            }
            if is_first_of_host {
                records.machine_series.add_totals(interval.start, host_increase.0);
            }
            records.relay_usage.merge(relays);
            records.service_usage.merge(services);
            let load = records.load_series.get_interval(interval.start);
            (load.relay_cpu_s, load.service_cpu_s, load.relay_file_count) = (relays.cpu_s, services.cpu_s, file_count);
            load.cpu_s_by_relay = cpu_s_by_relay;
            if is_first_of_host {
                let earlier_count = std::mem::replace(&mut segment_count, count_tcp_segments());
                load.add_counters([(segment_counter_name.to_owned(), segment_count.saturating_sub(earlier_count))]);
            }
            load.machine_utilization.push(utilization);
            load.longest_stall_ms = stall.as_millis() as u64;
        }
        let state = Arc::clone(&self);
        let inventories = spawn_blocking(move || state.list_inventories()).await??;
        self.records.lock().inventories = inventories;
        Ok(())
    }
}

/// The processes of one machine. Dropping it kills them.
pub struct Machine {
    state: Arc<MachineState>,
    tasks: JoinSet<()>,
    supervisors: JoinSet<()>,
    shutdown: CancellationToken,
}

impl Machine {
    /// Starts the nodes whose data directories are in `run_directory`, and applies their faults as time passes.
    /// `stages` is `None` during setup.
    pub fn start_nodes(assignment: Assignment, run_directory: &Path, stages: Option<Stages>) -> anyhow::Result<Self> {
        let emulator = Emulator::new(assignment.plan.clone())?;
        let (node_indexes, nodes): (Vec<_>, Vec<_>) = emulator.layout.list_nodes(assignment.machine_index).unzip();
        let relay_count = nodes.iter().filter(|node| node.role.to_relay().is_some()).count();
        let delay_line_count = match emulator.has_emulated_servers() {
            true => relay_count.div_ceil(RELAYS_PER_DELAY_LINE).min(count_cores().div_ceil(CORES_PER_DELAY_LINE)),
            false => 0,
        };
        let min_delay = Duration::from_secs_f64(emulator.plan.workload.relay_rtt_ms / 2e3);
        let state = Arc::new(MachineState {
            delay_lines: (0..delay_line_count)
                .map(|_| DelayLine::start(assignment.listen_ip, min_delay))
                .collect::<Result<_, _>>()?,
            emulator,
            assignment,
            run_directory: run_directory.to_owned(),
            stages: watch::Sender::new(None),
            records: Mutex::default(),
            nodes: nodes.into_iter().map(|node| (node, Arc::default())).collect(),
            is_finished: AtomicBool::new(false),
        });
        stages.into_iter().for_each(|stages| state.set_stages(stages));
        let (mut supervisors, shutdown) = (JoinSet::new(), CancellationToken::new());
        for (node_index, (node, meter)) in node_indexes.into_iter().zip(&state.nodes) {
            let supervision = Supervisor::new(Arc::clone(&state), node_index, Arc::clone(meter)).run(shutdown.clone());
            let (state, name) = (Arc::clone(&state), node.role.format_name());
            supervisors.spawn(async move {
                supervision.await.context(name).unwrap_or_else(|error| state.record_failure(&error))
            });
        }
        Ok(Self { state, tasks: JoinSet::new(), supervisors, shutdown })
    }

    /// Creates this machine's devices and their tokens, and records their history from t = 0.
    pub async fn start_devices(&mut self) -> anyhow::Result<()> {
        let workers = start_workers(&self.state).await?;
        self.start_recording(workers);
        Ok(())
    }

    /// Records the nodes of a machine whose devices were lost with its previous agent.
    pub fn resume_recording(&mut self) {
        self.start_recording(std::future::ready(()));
    }

    fn start_recording(&mut self, workers: impl Future<Output = ()> + Send + 'static) {
        let state = Arc::clone(&self.state);
        self.tasks.spawn(async move {
            let counters = join_all(state.list_relays().map(|relay| state.observe_counters(relay)));
            if let (Err(error), ..) = tokio::join!(Arc::clone(&state).observe_nodes(), counters, workers) {
                state.record_failure(&error);
            }
            state.is_finished.store(true, Ordering::Release);
        });
    }

    /// Returns the state that the machine's tasks share.
    pub fn state(&self) -> &Arc<MachineState> {
        &self.state
    }

    /// Ends every process.
    pub async fn stop(mut self) {
        self.tasks.shutdown().await;
        self.shutdown.cancel();
        self.supervisors.join_all().await;
    }
}
