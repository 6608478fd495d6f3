//! Starts, kills, pauses and restarts one node as the timeline requires.
//!
//! A killed relay gets SIGSTOP at once and SIGKILL only when it restarts. It never executes again, but the
//! kernel keeps its sockets open, so that its peers see a timeout and not a connection reset.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use gullwing_runtime::files::STATE_DIRECTORY_NAME;
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::process::Child;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::{MachineState, count_cores};
use crate::channel::Channel;
use crate::emulation::Stages;
use crate::node::NodeSetup;
use crate::plan::NodeRole;
use crate::process::{ChildKind, signal_child, spawn_child};
use crate::records::Usage;
use crate::time::Time;
use crate::timeline::Timeline;
use crate::workload::EventKind;

/// The CPU time that a relay's first start costs, for each relay of the network.
const START_CPU_TIME_PER_PEER: Duration = Duration::from_micros(200);
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

/// What the timeline requires of a node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum NodeState {
    Running,
    Paused,
    /// In an outage of this kind. An identity is destroyed outside its lifetime.
    Down(EventKind),
}

pub(super) fn get_node_state(timeline: &Timeline, role: NodeRole, time: Time) -> NodeState {
    if matches!(role, NodeRole::Validator(index) if !timeline.get_validator_lifetime(index).contains(&time)) {
        return NodeState::Down(EventKind::Destroy);
    }
    let Some(instance) = role.to_relay() else { return NodeState::Running };
    match timeline.list_outages(instance.index).iter().find(|outage| outage.interval.contains(&time)) {
        _ if !timeline.get_lifetime(instance).contains(&time) => NodeState::Down(EventKind::Destroy),
        Some(outage) => NodeState::Down(outage.kind),
        None if timeline.is_active(role.to_endpoint(), EventKind::Pause, time) => NodeState::Paused,
        None => NodeState::Running,
    }
}

/// The id of the current process of a node, the last reading of that process, and the total of all its processes.
#[derive(Default)]
pub(super) struct UsageMeter(Mutex<(Option<u32>, Usage, Usage)>);

impl UsageMeter {
    /// Returns the usage of all the node's processes so far.
    pub(super) fn read_usage(&self) -> Usage {
        let (process_id, last_reading, total) = &mut *self.0.lock();
        if let Some(reading) = process_id.and_then(Usage::read) {
            total.merge(last_reading.advance_to(reading));
        }
        *total
    }

    pub(super) fn get_process_id(&self) -> Option<u32> {
        self.0.lock().0
    }

    fn set_process(&self, process_id: Option<u32>) {
        let total = self.read_usage();
        *self.0.lock() = (process_id, Usage::default(), total);
    }
}

pub(super) struct Supervisor {
    machine: Arc<MachineState>,
    node_index: usize,
    role: NodeRole,
    meter: Arc<UsageMeter>,
    stages: watch::Receiver<Option<Stages>>,
    state: NodeState,
    process: Option<(Child, Channel)>,
}

impl Supervisor {
    pub(super) fn new(machine: Arc<MachineState>, node_index: usize, meter: Arc<UsageMeter>) -> Self {
        let (role, stages) = (machine.emulator.layout.nodes[node_index].role, machine.stages.subscribe());
        Self { machine, node_index, role, meter, stages, state: NodeState::Down(EventKind::Crash), process: None }
    }

    /// Supervises the node until `shutdown`. A running process then exits normally, which an instrumented build
    /// needs in order to write its profile.
    pub(super) async fn run(mut self, shutdown: CancellationToken) -> anyhow::Result<()> {
        shutdown.run_until_cancelled(self.run_timeline()).await.transpose()?;
        if let (Some((mut child, channel)), NodeState::Running) = (self.process, self.state) {
            drop(channel);
            tokio::time::timeout(EXIT_TIMEOUT, child.wait()).await.ok();
        }
        Ok(())
    }

    async fn run_timeline(&mut self) -> anyhow::Result<()> {
        let (emulator, mut stages) = (Arc::clone(&self.machine.emulator), self.stages.clone());
        if self.role.is_founder() && stages.borrow().is_none() {
            tokio::time::sleep(self.get_start_delay()).await;
            self.enter_state(NodeState::Running).await?;
        }
        let (now, drain_end) = (emulator.clock.now(), emulator.plan.workload.get_drain_end());
        let events = emulator.timeline.list_events(self.role.to_endpoint());
        let mut changes: Vec<Time> = events.flat_map(|event| [event.interval.start, event.interval.end]).collect();
        changes.extend(emulator.timeline.list_validator_replacements());
        changes.push(now);
        changes.retain(|time| (now..drain_end).contains(time));
        changes.sort();
        changes.dedup();
        for time in changes {
            self.monitor_until(emulator.clock.wait_until(time)).await;
            self.apply_rollbacks(time).await?;
            self.enter_state(get_node_state(&emulator.timeline, self.role, time)).await?;
        }
        let is_settling = |stages: &Option<Stages>| stages.is_some_and(|stages| stages.settle_start.is_some());
        self.monitor_until(async { drop(stages.wait_for(is_settling).await) }).await;
        self.enter_state(get_node_state(&emulator.timeline, self.role, drain_end)).await?;
        self.monitor_until(std::future::pending()).await;
        Ok(())
    }

    /// Spaces the first starts of a machine's relays. Each opens a link to every member of its groups, and thousands of
    /// relays that start at once would time out and dial again.
    fn get_start_delay(&self) -> Duration {
        let MachineState { emulator, assignment, .. } = &*self.machine;
        let first_relay = emulator.layout.machines[assignment.machine_index].relays.start;
        let position = self.role.to_relay().map_or(0, |instance| instance.index - first_relay);
        START_CPU_TIME_PER_PEER * emulator.plan.workload.relay_count * position / count_cores() as u32
    }

    /// Forwards stage announcements and records an exit of the process, until `condition` completes.
    async fn monitor_until(&mut self, condition: impl Future<Output = ()>) {
        let mut condition = std::pin::pin!(condition);
        while let Some((child, channel)) = &mut self.process {
            tokio::select! {
                () = &mut condition => return,
                Ok(()) = self.stages.changed() => {
                    let stages = *self.stages.borrow_and_update();
                    // A failed write means that the process has ended, which the next iteration records.
                    channel.send_message(&stages).await.ok();
                }
                Ok(status) = child.wait() => {
                    let (name, time_s) = (self.role.format_name(), self.machine.emulator.clock.now().as_seconds());
                    self.machine.record_failure(&anyhow!("{name} ended unexpectedly at {time_s:.1} s with {status}"));
                    self.meter.set_process(None);
                    self.process = None;
                }
            }
        }
        condition.await;
    }

    async fn enter_state(&mut self, state: NodeState) -> anyhow::Result<()> {
        if let NodeState::Down(kind) = self.state
            && !matches!(state, NodeState::Down(_))
        {
            self.restart_process(kind == EventKind::Wipe).await?;
        }
        self.state = state;
        let signal = if state == NodeState::Running { Signal::CONT } else { Signal::STOP };
        Ok(self.process.iter().try_for_each(|(child, _)| signal_child(child, signal))?)
    }

    fn get_state_directory(&self) -> PathBuf {
        self.machine.run_directory.join(self.role.format_name()).join(STATE_DIRECTORY_NAME)
    }

    /// Copies the node's state for each rollback that starts at `time`, and restores it for each that ends.
    async fn apply_rollbacks(&mut self, time: Time) -> anyhow::Result<()> {
        let (emulator, state_directory) = (Arc::clone(&self.machine.emulator), self.get_state_directory());
        for (index, interval) in emulator.timeline.list_rollbacks(self.role.to_endpoint()).enumerate() {
            let backup_directory = state_directory.with_extension(format!("backup-{index}"));
            if interval.start == time && state_directory.exists() {
                self.process.iter().try_for_each(|(child, _)| signal_child(child, Signal::STOP))?;
                std::fs::create_dir_all(&backup_directory)?;
                for entry in std::fs::read_dir(&state_directory)? {
                    let entry = entry?;
                    tokio::fs::copy(entry.path(), backup_directory.join(entry.file_name())).await?;
                }
            } else if interval.end == time && backup_directory.exists() {
                self.kill_process().await?;
                if !matches!(self.state, NodeState::Down(_)) {
                    self.state = NodeState::Down(EventKind::Crash);
                }
                tokio::fs::remove_dir_all(&state_directory).await?;
                tokio::fs::rename(backup_directory, &state_directory).await?;
            }
        }
        Ok(())
    }

    async fn kill_process(&mut self) -> std::io::Result<()> {
        self.meter.set_process(None);
        let Some((mut child, _channel)) = self.process.take() else { return Ok(()) };
        child.kill().await
    }

    async fn restart_process(&mut self, is_wiped: bool) -> anyhow::Result<()> {
        self.kill_process().await?;
        let (MachineState { emulator, run_directory, .. }, state_directory) =
            (&*self.machine, self.get_state_directory());
        if is_wiped && state_directory.exists() {
            tokio::fs::remove_dir_all(state_directory).await?;
        }
        let kind = if self.role.to_relay().is_some() { ChildKind::Relay } else { ChildKind::Service };
        let (child, mut channel) = spawn_child(kind, self.role.format_name())?;
        self.meter.set_process(child.id());
        let run_directory = run_directory.to_string_lossy().into_owned();
        let delay_line_address = self.machine.get_delay_line_address(self.node_index);
        channel
            .send_message(&NodeSetup {
                plan: emulator.plan.clone(),
                node_index: self.node_index,
                run_directory,
                delay_line_address,
            })
            .await?;
        let stages = *self.stages.borrow_and_update();
        channel.send_message(&stages).await?;
        self.process = Some((child, channel));
        Ok(())
    }
}
