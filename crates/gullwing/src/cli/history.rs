//! The `history` command, and the display of a message.

use std::io;

use gullwing_client::{DeliveryState, HistoryQuery, Message, MessageDirection, MessageId, Notice};
use gullwing_protocol::message::MessageKind;

use super::context::Context;
use super::identity::open_client;
use super::output::{Output, escape_text, format_name, format_suggestion, format_time};
use super::wrapping::{get_column_count, wrap_line};
use crate::records::build_message_record;

/// Precedes each row of a message, so that a sender cannot imitate the heading of another message.
const BODY_PREFIX: &str = "  | ";

#[derive(Debug, clap::Args)]
pub(super) struct HistoryArguments {
    /// Show only the messages exchanged with this contact
    #[arg(long, value_name = "NAME")]
    contact: Option<String>,
    /// Show only the newest N messages
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
    /// Show only the messages before this one
    #[arg(long, value_name = "ID")]
    before: Option<MessageId>,
    /// Show only the messages that contain this text, whatever their case and accents
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    search: Option<String>,
    #[command(subcommand)]
    command: Option<HistoryCommand>,
}

#[derive(Debug, clap::Subcommand)]
enum HistoryCommand {
    /// Erase one message, and stop sending it if it is pending
    Delete {
        /// The message's id
        id: MessageId,
    },
    /// Erase every message exchanged with a contact
    Clear {
        /// The contact
        name: String,
    },
}

pub(super) async fn run_history_command(context: &Context, arguments: HistoryArguments) -> anyhow::Result<()> {
    let client = open_client(context).await?;
    match arguments.command {
        Some(HistoryCommand::Delete { id }) => client.delete_message(id)?,
        Some(HistoryCommand::Clear { name }) => eprintln!("Erased {} messages.", client.delete_conversation(&name)?),
        None => {
            let HistoryArguments { contact, limit, before, search, .. } = arguments;
            for message in client.query_history(&HistoryQuery { contact, before, after: None, search, limit })? {
                print_message(context.output, &message)?;
            }
        }
    }
    Ok(())
}

pub(super) fn print_message(output: Output, message: &Message) -> io::Result<()> {
    let time = format_time(message.timestamp);
    let preposition = match message.direction {
        MessageDirection::Incoming => "From",
        MessageDirection::Outgoing if message.is_pending => "Pending to",
        MessageDirection::Outgoing if message.is_failed => "Not sent to",
        MessageDirection::Outgoing => "To",
    };
    let list = message.list.as_ref().map(|list| format!(" (list {})", format_name(list))).unwrap_or_default();
    let delivery = message.delivery.map(|state| format!(", {}", describe_delivery(state))).unwrap_or_default();
    let body: String = match str::from_utf8(&message.body) {
        _ if let Some(notice) = &message.notice => format!("\n  {}", describe_notice(notice, message)),
        _ if message.content_kind != MessageKind::TEXT.0 => {
            format!(
                "\n  content of kind {}, which needs a later release: `gullwing --json history` has it",
                message.content_kind
            )
        }
        Ok("") => "\n  (empty)".into(),
        Ok(text) => format_body(text),
        Err(_) => format!("\n  {} bytes that are not text: `gullwing --json history` has them", message.body.len()),
    };
    let warning = match &message.revoked_contact {
        Some(owner) => format!(" (a REVOKED device of {}: a thief may have written this)", format_name(owner)),
        None if message.may_be_forged => " (UNVERIFIED: a thief may have written this)".into(),
        None => String::new(),
    };
    // A reply comes from this mailbox, so the user must see it when a contact writes to another one.
    let text = format!(
        "{preposition} {}{}{warning}{list}, mailbox {}, {time}{delivery}, id {}{body}",
        format_name(&message.contact),
        format_suggestion(message.suggested_name.as_deref()),
        format_name(&message.mailbox),
        message.id
    );
    output.print_record(&build_message_record(message), text)
}

fn describe_notice(notice: &Notice, message: &Message) -> String {
    match notice {
        Notice::Joined if message.suggested_name.is_some() => {
            "used your invitation. Make sure who it is, and then run `gullwing contact accept`".into()
        }
        Notice::Joined => "used your invitation".into(),
        Notice::InvitationRefused => "tried an invitation that is used, expired or cancelled. If this is the person \
            that you invited, someone else may have joined in their place: compare safety numbers"
            .into(),
    }
}

/// Escapes `text` before it is wrapped, because an escape is wider than its character.
fn format_body(text: &str) -> String {
    let column_count = get_column_count().saturating_sub(BODY_PREFIX.len());
    escape_text(text)
        .lines()
        .flat_map(|line| wrap_line(line, column_count))
        .flat_map(|row| ["\n", BODY_PREFIX, row])
        .collect()
}

pub(super) fn describe_delivery(state: DeliveryState) -> &'static str {
    match state {
        DeliveryState::Unconfirmed => "unconfirmed",
        DeliveryState::Confirmed => "confirmed",
        DeliveryState::Expired => "expired without a confirmation",
        DeliveryState::Missing => "confirmed, then reported missing: make sure who has the device before you resend it",
        DeliveryState::FormerMailbox => {
            "unconfirmed at a mailbox or device that the contact has left: verify the contact and resend it"
        }
    }
}
