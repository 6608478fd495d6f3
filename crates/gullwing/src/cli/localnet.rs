//! The `localnet` command.

use std::io::{self, Write as _};
use std::path::PathBuf;

use super::output::show_progress;
use crate::localnet::{LocalNetwork, LocalNetworkOptions};
use crate::process::{raise_file_limit, watch_hangup_signal, watch_termination_signals};

#[derive(Debug, clap::Subcommand)]
pub(super) enum LocalnetCommand {
    /// Start or resume a network, print `ready`, and run until SIGINT or SIGTERM
    Start {
        /// The directory for network.toml, voucher, nodes.json and the nodes' data
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        #[command(flatten)]
        options: LocalNetworkOptions,
    },
}

pub(super) async fn run_localnet_command(command: LocalnetCommand) -> anyhow::Result<()> {
    let LocalnetCommand::Start { directory, options } = command;
    raise_file_limit();
    let shutdown = watch_termination_signals()?;
    // The nodes would outlive a closed terminal.
    watch_hangup_signal(&shutdown)?;
    let progress = show_progress("Starting the network");
    let start = shutdown.run_until_cancelled(LocalNetwork::start(&directory, &options));
    let Some(mut network) = start.await.transpose()? else { return Ok(()) };
    let supervise = async {
        network.wait_until_ready().await?;
        drop(progress);
        writeln!(io::stdout(), "ready")?;
        network.log_exits().await;
        Ok(())
    };
    let result = shutdown.run_until_cancelled(supervise).await;
    network.stop().await;
    result.unwrap_or(Ok(()))
}
