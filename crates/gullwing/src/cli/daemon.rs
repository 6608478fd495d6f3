//! The `daemon` command.

use std::path::PathBuf;

use anyhow::Context as _;
use gullwing_runtime::files::lock_directory;
use serde_json::json;

use super::context::Context;
use super::identity::{CLIENT_ROLE, open_client};
use crate::daemon::{PrivateListener, serve_client};
use crate::process::{raise_file_limit, watch_hangup_signal, watch_termination_signals};

#[derive(Debug, clap::Args)]
pub(super) struct DaemonArguments {
    /// The Unix socket to create [default: daemon.sock in the data directory]
    #[arg(long = "socket", value_name = "PATH")]
    socket_path: Option<PathBuf>,
}

pub(super) async fn run_daemon(context: &Context, arguments: DaemonArguments) -> anyhow::Result<()> {
    raise_file_limit();
    let client = open_client(context).await?;
    let data_directory = context.get_data_directory(CLIENT_ROLE)?;
    // Two daemons would each report only some of the messages.
    let _lock = lock_directory(&data_directory).context("cannot start a second daemon")?;
    let shutdown = watch_termination_signals()?;
    watch_hangup_signal(&shutdown)?;
    let socket_path = arguments.socket_path.unwrap_or_else(|| data_directory.join("daemon.sock"));
    let listener =
        PrivateListener::bind(&socket_path).await.context("cannot listen (--socket selects another path)")?;
    let path = socket_path.display().to_string();
    context.output.print_record(&json!({"socket": path}), format!("Listening on {path}"))?;
    shutdown.run_until_cancelled(serve_client(client, &data_directory, listener)).await.unwrap_or(Ok(()))
}
