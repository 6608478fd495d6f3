//! The `send` and `outbox` commands.

use std::ffi::OsString;
use std::io::{self, IsTerminal as _, Read as _};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use gullwing_client::{Client, ClientError, SendReport, SendStatus};
use gullwing_protocol::message::MAX_MESSAGE_LENGTH;

use super::context::{Context, parse_seconds};
use super::identity::open_client;
use super::output::show_progress;
use crate::records::{build_outbox_record, build_send_record};

pub(super) const PENDING_EXIT_CODE: u8 = 3;
/// Bounds the delay that an unreachable issuer adds to a send that is already saved.
const REFILL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, clap::Args)]
pub(super) struct SendArguments {
    /// The contact
    name: String,
    /// The message, of at most 64 KiB. Put `--` before one that starts with a dash [default: stdin]
    text: Option<OsString>,
    /// The time after which the message is left in the outbox as pending
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    timeout: Duration,
}

pub(super) async fn send_message(context: &Context, arguments: SendArguments) -> anyhow::Result<ExitCode> {
    let client = open_client(context).await?;
    // Checked first, so that a message typed on stdin is not lost to a mistyped name.
    if client.list_contacts()?.iter().all(|contact| contact.name != arguments.name) {
        return Err(ClientError::UnknownContact(arguments.name).into());
    }
    let body = arguments.text.map_or_else(read_stdin, |text| Ok(text.into_encoded_bytes()))?;
    let progress = show_progress("Sending");
    let report = client.send(&arguments.name, &body, arguments.timeout).await?;
    drop(progress);
    context.output.print_record(&build_send_record(&report), describe_report(&report))?;
    if report.status == SendStatus::Pending {
        return Ok(PENDING_EXIT_CODE.into());
    }
    refill_tokens(&client).await;
    Ok(ExitCode::SUCCESS)
}

pub(super) async fn refill_tokens(client: &Client) {
    let _progress = show_progress("Fetching tokens");
    if let Ok(Err(error)) = tokio::time::timeout(REFILL_TIMEOUT, client.refill_tokens()).await {
        eprintln!("warning: cannot fetch tokens for later messages: {error}");
    }
}

fn read_stdin() -> anyhow::Result<Vec<u8>> {
    if io::stdin().is_terminal() {
        eprintln!("Type the message, then press Ctrl-D on an empty line.");
    }
    let mut body = Vec::new();
    io::stdin().take(MAX_MESSAGE_LENGTH as u64 + 1).read_to_end(&mut body).context("cannot read stdin")?;
    ensure!(
        body.len() <= MAX_MESSAGE_LENGTH,
        "the message is too long: the limit is {MAX_MESSAGE_LENGTH} bytes (64 KiB)"
    );
    Ok(body)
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
    for entry in open_client(context).await?.list_outbox()? {
        let text = format!("{} to {}: pending, acknowledged by {} relays", entry.id, entry.contact, entry.relays.len());
        context.output.print_record(&build_outbox_record(&entry), text)?;
    }
    Ok(())
}
