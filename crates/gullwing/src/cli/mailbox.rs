//! The `mailbox` command.

use std::io;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context as _;
use gullwing_client::{Client, ContactLink, Mailbox, RecoveryOptions, Retirement, SendStatus};
use serde_json::json;

use super::context::Context;
use super::identity::open_client;
use super::output::{Output, format_name, show_progress};
use super::recovery::run_recovery;
use super::send::{PENDING_EXIT_CODE, describe_report};
use crate::records::{DEFAULT_RECOVERY_TIMEOUT, build_mailbox_record, build_send_record};

pub(super) const NOTICE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, clap::Subcommand)]
pub(super) enum MailboxCommand {
    /// List the mailboxes
    List,
    /// Create a mailbox that nobody can relate to the others, and print its link
    Create {
        /// A name of your choice
        name: String,
    },
    /// Mark a mailbox as public, as for a tip line, and print its link
    Publish {
        /// The mailbox
        name: String,
        /// Put this voucher in the link, for senders that have none. Anyone can spend it, so its issuer gives it a daily allowance,
        /// which also limits the size of a file. `gullwing issuer limit` changes it
        #[arg(long, value_name = "CODE")]
        voucher: Option<String>,
    },
    /// Tell one contact to write to another of your mailboxes
    Move {
        /// The contact
        contact: String,
        /// The mailbox that the contact uses from now on
        mailbox: String,
    },
    /// Stop using a mailbox, and erase its keys once its last messages have expired
    Retire {
        /// The mailbox
        name: String,
        /// Tell its contacts, except strangers, to write to this mailbox [default: they are not told]
        #[arg(long, value_name = "MAILBOX")]
        move_to: Option<String>,
        /// Stop receiving after the epoch in which the last contact is told, not after the retention period. With
        /// --move-to and a mailbox from a backup, this runs `recover`
        #[arg(long)]
        immediately: bool,
    },
    /// Set whether a mailbox asks its contacts, after a long absence, to repeat the messages that expired
    Reports {
        /// The mailbox
        name: String,
        /// `on` or `off`. Only the default mailbox starts with `on`, because a contact of two could relate them by it
        #[arg(value_name = "on|off", action = clap::ArgAction::Set, value_parser = clap::builder::BoolishValueParser::new())]
        is_enabled: bool,
    },
}

pub(super) async fn run_mailbox_command(
    context: &Context,
    command: Option<MailboxCommand>,
) -> anyhow::Result<ExitCode> {
    let client = open_client(context).await?;
    let print_link = |link: ContactLink| {
        let link = link.encode(&client.network_id());
        context.output.print_record(&json!({"link": link}), &link)
    };
    let find_default_name = || {
        anyhow::Ok(client.list_mailboxes()?.into_iter().find(|mailbox| mailbox.is_default).map(|mailbox| mailbox.name))
    };
    let previous_default = find_default_name()?;
    match command.unwrap_or(MailboxCommand::List) {
        MailboxCommand::List => {
            client.list_mailboxes()?.iter().try_for_each(|mailbox| print_mailbox(context.output, mailbox))?
        }
        MailboxCommand::Create { name } => print_link(client.create_mailbox(&name)?)?,
        MailboxCommand::Publish { name, voucher } => {
            let voucher = voucher.as_deref().map(str::parse).transpose()?;
            let progress = show_progress("Checking the voucher");
            let link = client.check_and_publish_mailbox(&name, voucher).await.context("the mailbox is unchanged")?;
            drop(progress);
            print_link(link)?;
        }
        MailboxCommand::Reports { name, is_enabled } => client.set_automatic_reports(&name, is_enabled)?,
        MailboxCommand::Move { contact, mailbox } => {
            client.move_contact(&contact, &mailbox)?;
            let name = client.list_recipients(&contact)?.pop().map(|contact| contact.name);
            return send_notices(context.output, &client, name).await;
        }
        MailboxCommand::Retire { name, move_to, immediately } => {
            let retirement = if immediately { Retirement::Immediate } else { Retirement::Graceful };
            if client.requires_recovery(&name, move_to.as_deref(), retirement)? {
                let options = RecoveryOptions { mailbox: Some(name), successor: move_to, links: Vec::new() };
                return run_recovery(context.output, &client, None, &options, DEFAULT_RECOVERY_TIMEOUT).await;
            }
            client.retire_mailbox(&name, move_to.as_deref(), retirement)?;
            if move_to.is_some() {
                return send_notices(context.output, &client, None).await;
            }
        }
    }
    if let Some(name) = find_default_name()?.filter(|name| Some(name) != previous_default.as_ref()) {
        eprintln!(
            "warning: `invite` and `contact add` now use the mailbox {} unless you pass --mailbox",
            format_name(&name)
        );
    }
    Ok(ExitCode::SUCCESS)
}

fn print_mailbox(output: Output, mailbox: &Mailbox) -> io::Result<()> {
    let visibility = if mailbox.is_published { "published" } else { "private" };
    let state = match mailbox.last_epoch {
        Some(_) if mailbox.has_pending_notices => ", retired (receives until its contacts are told)".to_owned(),
        Some(epoch) => format!(", retired (receives through epoch {epoch})"),
        None if mailbox.is_default => ", default".to_owned(),
        None => String::new(),
    };
    output.print_record(&build_mailbox_record(mailbox), format!("{}: {visibility}{state}", format_name(&mailbox.name)))
}

/// Sends the queued notices. If `contact` is given, those that stay pending for others are not reported.
async fn send_notices(output: Output, client: &Client, contact: Option<String>) -> anyhow::Result<ExitCode> {
    let progress = show_progress("Notifying contacts");
    let mut reports = client.send_move_notices(NOTICE_TIMEOUT).await?;
    drop(progress);
    for entry in client.list_outbox()? {
        reports.retain(|report| report.id != entry.id || contact.as_ref().is_none_or(|name| *name == entry.contact));
    }
    reports.iter().try_for_each(|report| output.print_record(&build_send_record(report), describe_report(report)))?;
    if !reports.is_empty() {
        eprintln!("A saved notice may not arrive. `gullwing contact list` shows who may still have your old link.");
    }
    let is_pending = reports.iter().any(|report| report.status == SendStatus::Pending);
    Ok(if is_pending { PENDING_EXIT_CODE.into() } else { ExitCode::SUCCESS })
}
