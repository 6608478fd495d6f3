//! The global options, and the runtimes on which commands execute.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Context as _;
use directories::ProjectDirs;
use gullwing_client::{Client, ClientOptions};
use gullwing_runtime::config::{ADDRESS_SYNTAX, is_unambiguous_address};
use gullwing_runtime::files::IDENTITY_FILE_NAME;
use gullwing_transport::host::Host;
use tokio::runtime::Builder;
use tokio_util::sync::CancellationToken;

use super::identity::{CLIENT_ROLE, open_client};
use super::output::Output;
use crate::process::{erase_stack_periodically, ignore_reload_signals, raise_file_limit, watch_termination_signals};

const WORKER_COUNT: usize = 8;
/// Bounds the wait for a task that is blocked on another process's lock of the store.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// What every command receives.
pub(super) struct Context {
    data_directory: Option<PathBuf>,
    pub(super) client_options: ClientOptions,
    pub(super) output: Output,
    /// The identity that the command has opened.
    pub(super) client: Cell<Option<Client>>,
}

impl Context {
    pub(super) fn new(data_directory: Option<PathBuf>, client_options: ClientOptions, output: Output) -> Self {
        Self { data_directory, client_options, output, client: Cell::default() }
    }

    /// Runs `command`, and then erases the expired messages of its identity. A command that has connected knows the right
    /// time by then.
    pub(super) fn run_command<T>(&self, command: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        block_on(async {
            let result = command.await;
            if let Some(Err(error)) = self.client.take().map(|client| client.erase_expired_messages())
                && result.is_ok()
            {
                tracing::warn!(%error, "the expired messages are not erased yet");
            }
            result
        })
    }

    /// Returns `--data-dir`, or else the subdirectory `role` of the platform's data directory.
    pub(super) fn get_data_directory(&self, role: &str) -> anyhow::Result<PathBuf> {
        self.data_directory
            .clone()
            .or_else(|| Some(ProjectDirs::from("", "", "gullwing")?.data_dir().join(role)))
            .context("the user has no home directory: pass --data-dir")
    }

    /// Returns a host whose connections honour `--socks5` and `--tcp-only`. It cannot run a node.
    pub(super) fn build_host(&self) -> Host {
        Host { sockets: self.client_options.clone().build_sockets(), ..Host::default() }
    }

    /// Like [`Self::build_host`], and also honours the proxy of the data directory, unless that is a node's. It
    /// needs the passphrase only if `config.toml` lacks that proxy.
    pub(super) async fn build_client_host(&self) -> anyhow::Result<Host> {
        // An operator's account may have no home directory, or that of another user.
        let find_default_directory = || self.get_data_directory(CLIENT_ROLE).ok().filter(|path| path.exists());
        let options = match self.data_directory.clone().or_else(find_default_directory) {
            Some(path) if !path.join(IDENTITY_FILE_NAME).exists() => {
                let mut options = self.client_options.clone().merge_config_file(&path)?;
                if options.socks5_proxy.is_none() && ClientOptions::has_stored_proxy(&path)? {
                    let client = open_client(self).await.context("cannot read the proxy that config.toml lacks")?;
                    options.socks5_proxy = client.read_options(&path)?.socks5_proxy;
                }
                options
            }
            _ => self.client_options.clone(),
        };
        Ok(Host { sockets: options.build_sockets(), ..Host::default() })
    }
}

/// Runs `future` on this thread and its tasks on others, so that a store transaction does not delay the links.
pub(super) fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = Builder::new_multi_thread().worker_threads(WORKER_COUNT).enable_all().build()?;
    let result = runtime.block_on(future);
    let deadline = Instant::now() + SHUTDOWN_TIMEOUT;
    while runtime.metrics().num_alive_tasks() > 0 {
        if Instant::now() >= deadline {
            // A task that returns from a transaction into a stopped runtime would panic at its next timer.
            std::mem::forget(runtime);
            break;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    result
}

/// Runs `serve` on the runtime of `builder`, with a token that SIGINT or SIGTERM cancels.
pub(super) fn run_server<E: Into<anyhow::Error>>(
    mut builder: Builder,
    serve: impl AsyncFnOnce(CancellationToken) -> Result<(), E>,
) -> anyhow::Result<()> {
    raise_file_limit();
    builder.enable_all().build()?.block_on(async {
        ignore_reload_signals()?;
        tokio::spawn(erase_stack_periodically());
        serve(watch_termination_signals()?).await.map_err(Into::into)
    })
}

/// Parses an option's value in seconds, which may have a fraction.
pub(super) fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    let duration = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    duration.context("expected a number of seconds, such as 30 or 0.5")
}

/// Parses an option's value that is a `host:port`.
pub(super) fn parse_address(text: &str) -> anyhow::Result<String> {
    anyhow::ensure!(is_unambiguous_address(text), "invalid address {text:?}: expected {ADDRESS_SYNTAX}");
    Ok(text.to_owned())
}
