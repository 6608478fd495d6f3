//! The `relay` commands.

use gullwing_relay::run_relay;
use gullwing_transport::host::Host;
use tokio::runtime::Builder;

use super::context::{Context, run_server};

#[derive(Debug, clap::Subcommand)]
pub(super) enum RelayCommand {
    /// Forward and store fragments until SIGINT or SIGTERM
    Run,
}

pub(super) fn run_relay_command(context: &Context, command: RelayCommand) -> anyhow::Result<()> {
    let data_directory = &context.get_data_directory("relay")?;
    let RelayCommand::Run = command;
    run_server(Builder::new_current_thread(), async |shutdown| {
        run_relay(data_directory, Host::default(), shutdown).await
    })
}
