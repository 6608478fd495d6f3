//! A network whose nodes are child processes of this one.

mod readiness;
mod setup;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context as _, bail};
use futures::future::join_all;
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::files::{DirectoryLock, WithPath as _, create_private_directory, lock_directory, replace_file};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep, timeout};

use self::readiness::Readiness;
pub use self::setup::LocalNetworkOptions;
use crate::monitoring_client::fetch_text;
use crate::provision::{ProvisionedNode, Role};

/// The list of [`LocalNode`]s in a network's directory.
pub const NODES_FILE_NAME: &str = "nodes.json";
/// The voucher code in a network's directory.
pub const VOUCHER_FILE_NAME: &str = "voucher";
/// A node's stderr, in its data directory.
pub const LOG_FILE_NAME: &str = "node.log";

const START_TIMEOUT: Duration = Duration::from_secs(300);
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// One entry of `nodes.json`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LocalNode {
    /// Its role, identity and data directory.
    #[serde(flatten)]
    pub node: ProvisionedNode,
    /// The process that the network started for it, or 0 before the first start.
    pub pid: u32,
    /// The command that runs it.
    pub argv: Vec<PathBuf>,
    /// The URL of its Prometheus metrics.
    pub metrics_url: String,
}

impl LocalNode {
    /// Returns the command that runs the node with its output appended to its log.
    pub fn build_command(&self) -> anyhow::Result<std::process::Command> {
        let log_path = self.node.data_directory.join(LOG_FILE_NAME);
        let log = File::options().create(true).append(true).open(&log_path).with_path(&log_path)?;
        let (program, arguments) = self.argv.split_first().context("argv is empty")?;
        let mut command = std::process::Command::new(program);
        command.args(arguments).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }

    /// Succeeds if the node's `/health` does. Blocks the thread.
    pub fn check_health(&self) -> anyhow::Result<()> {
        fetch_text(&self.metrics_url.replace("/metrics", "/health")).map(drop)
    }

    fn spawn_process(&mut self) -> anyhow::Result<Child> {
        let process = Command::from(self.build_command()?).kill_on_drop(true).spawn().context("cannot start a node")?;
        self.pid = process.id().expect("a process that was never awaited has an id");
        Ok(process)
    }

    fn read_last_log_line(&self) -> String {
        let log = std::fs::read_to_string(self.node.data_directory.join(LOG_FILE_NAME)).unwrap_or_default();
        log.lines().last().unwrap_or("its log is empty").to_owned()
    }
}

/// Reads the `nodes.json` in `directory`.
pub fn read_nodes(directory: &Path) -> anyhow::Result<Vec<LocalNode>> {
    let path = directory.join(NODES_FILE_NAME);
    serde_json::from_slice(&std::fs::read(&path).with_path(&path)?).with_context(|| path.display().to_string())
}

fn write_nodes(directory: &Path, nodes: &[LocalNode]) -> anyhow::Result<()> {
    Ok(replace_file(&directory.join(NODES_FILE_NAME), &serde_json::to_vec_pretty(nodes)?)?)
}

/// A running network. Dropping it kills its processes.
pub struct LocalNetwork {
    directory: PathBuf,
    nodes: Vec<LocalNode>,
    processes: Vec<Child>,
    _lock: DirectoryLock,
}

impl LocalNetwork {
    /// Starts the network in `directory`, creating it first if there is none.
    pub async fn start(directory: &Path, options: &LocalNetworkOptions) -> anyhow::Result<Self> {
        create_private_directory(directory)?;
        let directory = &std::path::absolute(directory).with_path(directory)?;
        let lock = lock_directory(directory)?;
        let mut nodes = setup::open_or_create_network(directory, options).await?;
        let program = std::env::current_exe().context("cannot locate this executable")?;
        for local in &mut nodes {
            // The directory may have been moved or copied since the last start.
            let node = &mut local.node;
            node.data_directory = directory.join(node.data_directory.file_name().context("data_dir is empty")?);
            local.argv = vec![
                program.clone(),
                "--data-dir".into(),
                node.data_directory.clone(),
                node.role.as_str().into(),
                "run".into(),
            ];
            // The nodes outlive a `localnet start` that is killed.
            lock_directory(&local.node.data_directory)
                .with_context(|| format!("stop the nodes of the earlier start, whose pids are in {NODES_FILE_NAME}"))?;
        }
        let processes = nodes.iter_mut().map(LocalNode::spawn_process).collect::<anyhow::Result<_>>()?;
        write_nodes(directory, &nodes)?;
        Ok(Self { directory: directory.clone(), nodes, processes, _lock: lock })
    }

    /// Returns the nodes.
    pub fn nodes(&self) -> &[LocalNode] {
        &self.nodes
    }

    /// Waits until every node that still belongs to the network is healthy, and clients can obtain tokens. Fails if a
    /// node fails.
    pub async fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        let readiness = Readiness::open(&self.directory)?;
        let (nodes, deadline) = (self.nodes.clone(), Instant::now() + START_TIMEOUT);
        let watch_processes = async {
            loop {
                self.ensure_no_failure()?;
                sleep(HEALTH_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            result = watch_processes => result,
            result = readiness.wait_for_nodes(&nodes, deadline) => result,
        }
    }

    /// A relay that has retired exits with 0.
    fn ensure_no_failure(&mut self) -> anyhow::Result<()> {
        for (local, process) in self.nodes.iter().zip(&mut self.processes) {
            if let Some(status) =
                process.try_wait()?.filter(|status| !status.success() || local.node.role != Role::Relay)
            {
                bail!("{} ended with {status}: {}", local.node.data_directory.display(), local.read_last_log_line());
            }
        }
        Ok(())
    }

    /// Kills the node `id` without notice.
    pub async fn kill_node(&mut self, id: NodeId) -> anyhow::Result<()> {
        let index = self.find_index(id)?;
        Ok(self.processes[index].kill().await?)
    }

    /// Starts the node `id` again after [`Self::kill_node`].
    pub fn restart_node(&mut self, id: NodeId) -> anyhow::Result<()> {
        let index = self.find_index(id)?;
        self.processes[index] = self.nodes[index].spawn_process()?;
        Ok(())
    }

    fn find_index(&self, id: NodeId) -> anyhow::Result<usize> {
        self.nodes.iter().position(|local| local.node.id == id).with_context(|| format!("unknown node {id}"))
    }

    /// Reaps and logs each node that exits. Never returns, because a user may run the nodes again from `argv`.
    pub async fn log_exits(&mut self) {
        join_all(self.nodes.iter().zip(&mut self.processes).map(|(local, process)| async move {
            if let Ok(status) = process.wait().await {
                tracing::warn!("{} ended with {status}", local.node.data_directory.display());
            }
        }))
        .await;
        std::future::pending().await
    }

    /// Sends SIGTERM to every node, and kills those that still run after `STOP_TIMEOUT`. The validators are last,
    /// because they store each issuer's final checkpoint.
    pub async fn stop(mut self) {
        let (validators, others): (Vec<_>, Vec<_>) =
            self.nodes.iter().zip(&mut self.processes).partition(|(local, _)| local.node.role == Role::Validator);
        for group in [others, validators] {
            join_all(group.into_iter().map(|(_, process)| async move {
                let Some(pid) = process.id().and_then(|id| Pid::from_raw(id.cast_signed())) else { return };
                // A paused process handles SIGTERM only once it continues. Errors mean that it has already exited.
                let _ = kill_process(pid, Signal::TERM).and_then(|()| kill_process(pid, Signal::CONT));
                if timeout(STOP_TIMEOUT, process.wait()).await.is_err() {
                    let _ = process.kill().await;
                }
            }))
            .await;
        }
    }
}
