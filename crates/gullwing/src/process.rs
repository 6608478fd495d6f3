//! Process-wide setup: the allocator, logging, resource limits and termination signals.

mod memory;
mod stdout;

use std::io::{self, IsTerminal as _};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::sync::CancellationToken;
use tracing_subscriber::EnvFilter;

pub(crate) use self::memory::erase_stack_periodically;
pub(crate) use self::stdout::{check_stdout_is_kept, check_stdout_is_read};

/// Sends log records to stderr, filtered by `GULLWING_LOG` or else by `default_filter`. A record that cannot be
/// written is dropped.
pub fn init_logging(default_filter: &str) {
    let (filter, error) = match std::env::var("GULLWING_LOG").map(EnvFilter::try_new) {
        Ok(Ok(filter)) => (filter, None),
        result => (EnvFilter::new(default_filter), result.ok().and_then(Result::err)),
    };
    tracing_subscriber::fmt()
        // The WebSocket library would log what the app sends, including passphrases.
        .with_env_filter(filter.add_directive("tungstenite=off".parse().expect("the directive is valid")))
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        // The report of a failed write would panic.
        .log_internal_errors(false)
        .init();
    error.inspect(|error| tracing::warn!(%error, "GULLWING_LOG is invalid, so the default filter applies"));
}

/// Raises the soft limit on open files to the hard limit. A guard has one socket per connected device.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, ?maximum, "cannot raise the limit on open files");
    }
}

/// Keeps keys out of core dumps. A limit of zero does not apply where the kernel pipes dumps to a program.
pub fn disable_core_dumps() -> io::Result<()> {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    Ok(setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?)
}

/// Returns a token that SIGINT or SIGTERM cancels. Must be called inside a runtime.
pub fn watch_termination_signals() -> io::Result<CancellationToken> {
    let shutdown = CancellationToken::new();
    watch_signal(SignalKind::interrupt(), &shutdown)?;
    watch_signal(SignalKind::terminate(), &shutdown)?;
    Ok(shutdown)
}

/// Keeps a node running after the signals with which log rotation and operators ask other servers to reload.
pub(crate) fn ignore_reload_signals() -> io::Result<()> {
    for kind in [SignalKind::hangup(), SignalKind::user_defined1(), SignalKind::user_defined2()] {
        let mut signals = signal(kind)?;
        tokio::spawn(async move {
            while signals.recv().await.is_some() {
                tracing::info!("ignoring signal {}: a change of config.toml needs a restart", kind.as_raw_value());
            }
        });
    }
    Ok(())
}

/// Makes SIGHUP cancel `shutdown`, unless the parent process has it ignored, as `nohup` does.
#[expect(unsafe_code, reason = "no safe wrapper reads a signal's disposition")]
pub(crate) fn watch_hangup_signal(shutdown: &CancellationToken) -> io::Result<()> {
    // SAFETY: All zeros is a valid `sigaction`, and without a new action the call only writes `action`.
    let is_ignored = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    };
    if is_ignored { Ok(()) } else { watch_signal(SignalKind::hangup(), shutdown) }
}

fn watch_signal(kind: SignalKind, shutdown: &CancellationToken) -> io::Result<()> {
    let (mut signals, shutdown) = (signal(kind)?, shutdown.clone());
    tokio::spawn(async move {
        signals.recv().await;
        shutdown.cancel();
    });
    Ok(())
}
