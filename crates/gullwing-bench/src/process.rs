//! Child processes, each of which is this executable with a hidden subcommand.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tokio::io::{AsyncBufReadExt as _, BufReader};
use tokio::process::{Child, Command};
use tokio::runtime::Builder;

use crate::channel::Channel;

/// The allocator of a device worker keeps freed memory for a minute and not a second. Returning it splits huge pages,
/// and the next polls fault it in again (`journal/device-cpu.md`).
const DEVICE_PURGE_DELAY: (&str, &str) = ("MIMALLOC_PURGE_DELAY", "60000");

/// The only programs that an agent starts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum ChildKind {
    /// One relay.
    Relay,
    /// One validator or issuer.
    Service,
    /// A range of devices.
    Devices,
    /// One validator of the settlement benchmark.
    SteppedValidator,
}

impl ChildKind {
    fn as_str(self) -> &'static str {
        match self {
            Self::Relay => "relay",
            Self::Service => "service",
            Self::Devices => "devices",
            Self::SteppedValidator => "stepped-validator",
        }
    }
}

/// Starts a child whose log lines are prefixed with `name`. Dropping the child kills it.
pub(crate) fn spawn_child(kind: ChildKind, name: String) -> io::Result<(Child, Channel)> {
    let (parent_socket, child_socket) = UnixStream::pair()?;
    // Unlike its path, /proc/self/exe remains this build if the executable is replaced during a run.
    let mut child = Command::new("/proc/self/exe")
        .arg0("gullwing-bench")
        .args(["node", kind.as_str()])
        .envs((kind == ChildKind::Devices).then_some(DEVICE_PURGE_DELAY))
        .stdin(OwnedFd::from(child_socket))
        .stdout(Stdio::null())
        .stderr(Stdio::piped())
        .process_group(0)
        .kill_on_drop(true)
        .spawn()?;
    let mut lines = BufReader::new(child.stderr.take().expect("stderr is piped")).lines();
    tokio::spawn(async move {
        while let Ok(Some(line)) = lines.next_line().await {
            eprintln!("[{name}] {line}");
        }
    });
    Ok((child, Channel::from_socket(parent_socket)?))
}

/// Sends `signal` to `child`, unless it has been reaped.
pub(crate) fn signal_child(child: &Child, signal: Signal) -> io::Result<()> {
    let process_id = child.id().and_then(|id| Pid::from_raw(id.cast_signed()));
    Ok(process_id.map_or(Ok(()), |process_id| kill_process(process_id, signal))?)
}

/// The main function of a child. The kernel kills it when its agent ends, even while it is stopped.
pub fn run_child(kind: ChildKind) -> anyhow::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    std::fs::write("/proc/self/comm", format!("bench-{}", kind.as_str())).ok();
    if kind == ChildKind::Devices {
        crate::huge_pages::enable_huge_pages();
    }
    let mut builder = if matches!(kind, ChildKind::Service | ChildKind::SteppedValidator) {
        Builder::new_multi_thread()
    } else {
        Builder::new_current_thread()
    };
    builder.enable_all().build()?.block_on(async {
        let channel = Channel::from_standard_input()?;
        match kind {
            ChildKind::Relay | ChildKind::Service => crate::node::run_node(channel).await,
            ChildKind::SteppedValidator => crate::settlement::run_stepped_validator(channel).await,
            ChildKind::Devices => crate::devices::run_worker(channel).await,
        }
    })
}

/// Runs `future` on a new runtime. SIGINT or SIGTERM drops it, which ends its child processes.
pub fn run_until_signal<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let result = gullwing::process::watch_termination_signals()?.run_until_cancelled(future).await;
        result.ok_or_else(|| anyhow::anyhow!("interrupted by a signal"))?
    })
}
