//! The `group` and `confirmations` commands.

use std::process::ExitCode;
use std::time::Duration;

use gullwing_client::{Client, Group, GroupState, SendReport, SendStatus};

use super::context::Context;
use super::identity::open_client;
use super::output::{Output, format_name, format_suggestion, format_timer, show_progress};
use super::send::finish_send;
use crate::records::{build_change_record, build_group_record};

/// After this time without progress, the messages that tell others of a change are left to `receive`.
pub(super) const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Subcommand)]
pub(super) enum GroupCommand {
    /// Create a group that you administer. Those who accept learn each other's links, and your names for them
    Create {
        /// A name that no contact has
        name: String,
        /// The contacts to invite, at most 100
        #[arg(required = true, value_name = "CONTACT")]
        contacts: Vec<String>,
    },
    /// Invite a contact
    Add {
        /// The group
        name: String,
        /// The contact
        contact: String,
    },
    /// Remove a member. Each of the others stops writing to it at its next `receive`
    Remove {
        /// The group
        name: String,
        /// The member
        contact: String,
    },
    /// Accept an invitation. The members get your link
    Accept {
        /// The group
        name: String,
    },
    /// Leave a group, or decline its invitation. If you administer it, this closes it
    Leave {
        /// The group
        name: String,
    },
    /// Show one group, or all
    Show {
        /// The group [default: all]
        name: Option<String>,
    },
    /// Change a group's name on this device
    Rename {
        /// The current name
        name: String,
        /// The new name
        new_name: String,
    },
    /// Erase a group of which you are no member, with its messages
    Delete {
        /// The group
        name: String,
    },
}

#[derive(Debug, clap::Args)]
pub(super) struct ConfirmationArguments {
    /// The contact or group
    name: String,
    /// When it gets the confirmations that it requests
    timing: ConfirmationTiming,
}

#[derive(Debug, Clone, Copy, PartialEq, clap::ValueEnum)]
enum ConfirmationTiming {
    /// Within seconds, which shows when this device receives
    Immediate,
    /// After 1 to 10 minutes, as by default
    Delayed,
}

pub(super) async fn run_group_command(context: &Context, command: GroupCommand) -> anyhow::Result<ExitCode> {
    let client = open_client(context).await?;
    // The next `receive` prints the messages that an acceptance releases.
    client.enable_event_retention();
    let progress = show_progress("Telling the group");
    let reports = match command {
        GroupCommand::Create { name, contacts } => client.create_group(&name, &contacts, CHANGE_TIMEOUT).await?,
        GroupCommand::Add { name, contact } => client.add_group_member(&name, &contact, CHANGE_TIMEOUT).await?,
        GroupCommand::Remove { name, contact } => client.remove_group_member(&name, &contact, CHANGE_TIMEOUT).await?,
        GroupCommand::Accept { name } => client.accept_group(&name, CHANGE_TIMEOUT).await?,
        GroupCommand::Leave { name } => client.leave_group(&name, CHANGE_TIMEOUT).await?,
        GroupCommand::Show { name } => {
            drop(progress);
            for group in client.list_groups(name.as_deref())? {
                context.output.print_record(&build_group_record(&group), describe_group(&group))?;
            }
            return Ok(ExitCode::SUCCESS);
        }
        GroupCommand::Rename { name, new_name } => {
            return Ok(client.rename_group(&name, &new_name).map(|()| ExitCode::SUCCESS)?);
        }
        GroupCommand::Delete { name } => return Ok(client.delete_group(&name).map(|()| ExitCode::SUCCESS)?),
    };
    drop(progress);
    report_change(context.output, &client, &reports).await
}

/// Prints whether the messages of `reports`, which tell others of a change, are saved.
pub(super) async fn report_change(output: Output, client: &Client, reports: &[SendReport]) -> anyhow::Result<ExitCode> {
    let pending = Vec::from_iter(reports.iter().filter(|report| report.status == SendStatus::Pending));
    let text = match pending.first() {
        None => "Done. The others learn of it when they next receive.".to_owned(),
        Some(report) => format!(
            "Done on this device, but {} of {} messages to the others are pending: {}. `gullwing receive` retries them.",
            pending.len(),
            reports.len(),
            report.pending_reason.as_deref().unwrap_or("the timeout passed")
        ),
    };
    output.print_record(&build_change_record(reports), text)?;
    finish_send(client, &pending).await
}

fn describe_group(group: &Group) -> String {
    let state = match group.state {
        GroupState::Invited => ", invitation not accepted",
        GroupState::Member => "",
        GroupState::Left => ", you have left",
        GroupState::Removed => ", you were removed",
    };
    let administrator = group.administrator.as_deref().map_or("you".into(), format_name);
    let revocation = if group.is_administrator_revoked { " from a REVOKED device: check the members" } else { "" };
    let confirmations = if group.confirms_immediately { ", immediate confirmations" } else { "" };
    let timer = format_timer(group.timer_seconds);
    let mut text = format!(
        "{} (administered by {administrator}{revocation}{state}{confirmations}{timer})",
        format_name(&group.name)
    );
    for member in &group.members {
        let (suggestion, invitation) =
            (format_suggestion(member.suggested_name.as_deref()), if member.is_invited { " (invited)" } else { "" });
        text += &format!("\n  {}{suggestion}{invitation}", format_name(&member.name));
    }
    text
}

pub(super) async fn set_confirmations(context: &Context, arguments: ConfirmationArguments) -> anyhow::Result<()> {
    let client = open_client(context).await?;
    client.set_immediate_confirmations(&arguments.name, arguments.timing == ConfirmationTiming::Immediate)?;
    Ok(client.send_move_notices(CHANGE_TIMEOUT).await.map(drop)?)
}
