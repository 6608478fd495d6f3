//! The `timer` and `wipe` commands.

use std::process::ExitCode;

use gullwing_client::Client;
use serde_json::json;

use super::context::Context;
use super::groups::{CHANGE_TIMEOUT, report_change};
use super::identity::{CLIENT_ROLE, open_client};
use super::output::show_progress;
use crate::ui::LaunchFiles;

#[derive(Debug, clap::Subcommand)]
pub(super) enum TimerCommand {
    /// Make later messages disappear at all ends. In a group, only the administrator can
    Set {
        /// The contact or group
        name: String,
        /// Counted from a message's save, and at a recipient from its delivery
        #[arg(value_parser = clap::value_parser!(u32).range(1..))]
        seconds: u32,
    },
    /// Keep later messages
    Clear {
        /// The contact or group
        name: String,
    },
}

#[derive(Debug, clap::Args)]
pub(super) struct WipeArguments {
    /// Confirm that everything is erased. Only a backup brings it back
    #[arg(long, required = true)]
    yes: bool,
}

pub(super) async fn run_timer_command(context: &Context, command: TimerCommand) -> anyhow::Result<ExitCode> {
    let (name, seconds) = match command {
        TimerCommand::Set { name, seconds } => (name, Some(seconds)),
        TimerCommand::Clear { name } => (name, None),
    };
    let client = open_client(context).await?;
    let progress = show_progress("Telling the others");
    let reports = client.set_timer(&name, seconds, CHANGE_TIMEOUT).await?;
    drop(progress);
    report_change(context.output, &client, &reports).await
}

pub(super) fn wipe_identity(context: &Context) -> anyhow::Result<()> {
    let data_directory = context.get_data_directory(CLIENT_ROLE)?;
    let launch_directory = LaunchFiles::remove_stale_files(&data_directory);
    Client::wipe(&data_directory)?;
    if data_directory.read_dir().into_iter().flatten().flatten().any(|entry| Some(entry.path()) != launch_directory) {
        eprintln!("warning: {} has other files, which are not erased", data_directory.display());
    }
    let text = "Erased the identity. Backups, exported files and the shell's history are not erased.";
    Ok(context.output.print_record(&json!({"status": "wiped"}), text)?)
}
