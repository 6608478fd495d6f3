//! The `send`, `resend` and `outbox` commands.

use std::ffi::OsString;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{bail, ensure};
use gullwing_client::{Client, MessageId, OutgoingFile, RecipientReport, SendOptions, SendReport, SendStatus};

use super::context::{Context, parse_seconds};
use super::identity::open_client;
use super::output::{format_name, show_progress};
use super::prompts::read_input;
use super::status::warn_of_revocation;
use super::voucher::warn_of_low_tokens;
use crate::records::{
    build_cost_record, build_member_record, build_outbox_record, build_result_record, build_send_record,
};

pub(super) const PENDING_EXIT_CODE: u8 = 3;
/// Bounds the delay that an unreachable issuer adds to a send that is already saved.
const REFILL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
pub(super) struct SendArguments {
    /// The contact, group or list
    name: String,
    /// The message, of at most 64 KiB. Put `--` before one that starts with a dash [default: a prompt, which
    /// keeps it out of the shell's history, or stdin]
    text: Option<OsString>,
    /// Send this file, of at most 10 MiB, with any metadata that it has. It costs a token per KiB and recipient
    #[arg(long, value_name = "PATH", conflicts_with = "text")]
    file: Option<PathBuf>,
    /// Only print what the file would cost
    #[arg(long, requires = "file")]
    dry_run: bool,
    /// Ask the recipient's device to confirm the delivery even without a reply
    #[arg(long)]
    confirm: bool,
    #[command(flatten)]
    wait: WaitArguments,
}

#[derive(Debug, clap::Args)]
pub(super) struct ResendArguments {
    /// The message's id in the history
    id: MessageId,
    #[command(flatten)]
    wait: WaitArguments,
}

#[derive(Debug, clap::Args)]
pub(super) struct WaitArguments {
    /// The time without progress after which the message is left in the outbox as pending
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    pub(super) timeout: Duration,
}

pub(super) async fn send_message(context: &Context, arguments: SendArguments) -> anyhow::Result<ExitCode> {
    let client = open_client(context).await?;
    // Checked first, so that a message typed on stdin is not lost to a mistyped name.
    for contact in client.list_recipients(&arguments.name)?.iter().filter(|contact| contact.has_conflict) {
        let name = format_name(&contact.name);
        eprintln!("warning: two parties claim to be {name}: confirm the link with `gullwing contact add`");
    }
    let (name, timeout) = (&arguments.name, arguments.wait.timeout);
    let options = SendOptions { requests_confirmation: arguments.confirm, idempotency_key: None };
    let reports = if let Some(path) = &arguments.file {
        let file = OutgoingFile::read(path)?;
        let (token_count, status) = (client.compute_file_cost(name, file.content.len())?, client.get_status()?);
        let text = format!(
            "The file costs {token_count} tokens, and you have {}. It keeps its metadata, such as a photo's location.",
            status.count_available_tokens()
        );
        if arguments.dry_run {
            context.output.print_record(&build_cost_record(token_count, &status), text)?;
            return Ok(ExitCode::SUCCESS);
        }
        eprintln!("{text}");
        let _progress = show_progress("Sending the file");
        client.send_file(name, &file, &options, timeout).await?
    } else {
        let body = arguments.text.map_or_else(|| read_input("message"), |text| Ok(text.into_encoded_bytes()))?;
        let _progress = show_progress("Sending");
        client.send_message(name, &body, &options, timeout).await?
    };
    for report @ RecipientReport { contact, list, id, result } in &reports {
        let text = match result {
            Ok(report) => describe_report(report),
            Err(error) => format!("{error}. The history keeps the message: send it later with `gullwing resend {id}`"),
        };
        match (list, result) {
            (Some(_), _) => context
                .output
                .print_record(&build_member_record(report), format!("{}: {text}", format_name(contact)))?,
            (None, Ok(report)) => context.output.print_record(&build_send_record(report), text)?,
            (None, Err(_)) => {
                if context.output.is_json {
                    context.output.print_record(&build_result_record(report), &text)?;
                }
                bail!(text)
            }
        }
    }
    if let Some(list) = reports.first().and_then(|report| report.list.as_deref()) {
        let members = client.list_broadcast_lists(Some(list)).into_iter().flatten().flat_map(|list| list.members);
        for name in members.filter(|name| reports.iter().all(|report| report.contact != *name)) {
            eprintln!("Skipped {}, who is blocked.", format_name(&name));
        }
    }
    let queued_reports: Vec<_> = reports.iter().filter_map(|report| report.result.as_ref().ok()).collect();
    let failed_count = reports.len() - queued_reports.len();
    ensure!(failed_count == 0, "the message was not sent to {failed_count} of {} members", reports.len());
    finish_send(&client, &queued_reports).await
}

pub(super) async fn resend_message(context: &Context, arguments: ResendArguments) -> anyhow::Result<ExitCode> {
    let client = open_client(context).await?;
    let progress = show_progress("Sending");
    let report = client.resend_message(arguments.id, arguments.wait.timeout).await?;
    drop(progress);
    context.output.print_record(&build_send_record(&report), describe_report(&report))?;
    finish_send(&client, &[&report]).await
}

pub(super) async fn finish_send(client: &Client, reports: &[&SendReport]) -> anyhow::Result<ExitCode> {
    let is_pending = reports.iter().any(|report| report.status == SendStatus::Pending);
    if !is_pending {
        refill_tokens(client).await;
    }
    let status = client.get_status()?;
    warn_of_low_tokens(&status);
    warn_of_revocation(&status);
    Ok(if is_pending { PENDING_EXIT_CODE.into() } else { ExitCode::SUCCESS })
}

pub(super) async fn refill_tokens(client: &Client) {
    let _progress = show_progress("Fetching tokens");
    if let Ok(Err(error)) = tokio::time::timeout(REFILL_TIMEOUT, client.refill_tokens()).await {
        eprintln!("warning: cannot fetch tokens for later messages: {error}");
    }
}

pub(super) fn describe_report(report: &SendReport) -> String {
    let (id, relay_count) = (report.id, report.relays.len());
    match report.status {
        SendStatus::Saved => format!("Message {id} is saved on {relay_count} relays."),
        SendStatus::Pending => format!(
            "Message {id} is pending: {}. `gullwing receive` retries it.",
            report.pending_reason.as_deref().unwrap_or("the timeout passed")
        ),
    }
}

pub(super) async fn print_outbox(context: &Context) -> anyhow::Result<()> {
    let client = open_client(context).await?;
    client.erase_expired_messages()?;
    for entry in client.list_outbox()? {
        let text = format!(
            "{} to {}: pending, acknowledged by {} relays",
            entry.id,
            if entry.contact.is_empty() { "a removed contact".into() } else { format_name(&entry.contact) },
            entry.relays.len()
        );
        let reason = entry.pending_reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
        context.output.print_record(&build_outbox_record(&entry), text + &reason)?;
    }
    Ok(())
}
