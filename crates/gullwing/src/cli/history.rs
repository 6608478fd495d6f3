//! The `history` command, and the display of a message.

use std::path::PathBuf;
use std::{fmt, io};

use gullwing_client::{DeliveryState, FileInfo, HistoryQuery, Message, MessageDirection, MessageId, Notice};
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
    /// Show only the messages of this contact or group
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
    /// Write the file of a message. Never overwrites one
    Export {
        /// The message's id
        id: MessageId,
        /// The file to create. It is not encrypted, and does not disappear with the message
        path: PathBuf,
    },
    /// Erase every message of a contact or group
    Clear {
        /// The contact or group
        name: String,
    },
}

pub(super) async fn run_history_command(context: &Context, arguments: HistoryArguments) -> anyhow::Result<()> {
    let client = open_client(context).await?;
    match arguments.command {
        Some(HistoryCommand::Delete { id }) => client.delete_message(id)?,
        Some(HistoryCommand::Export { id, path }) => client.export_file(id, &path)?,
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
    output.print_record(
        &build_message_record(message),
        fmt::from_fn(|formatter| formatter.write_str(&format_message(message))),
    )
}

fn format_message(message: &Message) -> String {
    let time = format_time(message.timestamp);
    let preposition = match message.direction {
        MessageDirection::Incoming => "From",
        MessageDirection::Outgoing if message.is_pending => "Pending to",
        MessageDirection::Outgoing if message.is_failed => "Not sent to",
        MessageDirection::Outgoing => "To",
    };
    let list = match (&message.list, &message.group) {
        (Some(list), _) => format!(" (list {})", format_name(list)),
        (_, Some(group)) if message.direction == MessageDirection::Incoming => {
            format!(" in group {}", format_name(group))
        }
        _ => String::new(),
    };
    let delivery = describe_deliveries(message).map(|text| format!(", {text}")).unwrap_or_default();
    let expiry = message.expires_at.map(|time| format!(", disappears {}", format_time(time))).unwrap_or_default();
    let body: String = match str::from_utf8(&message.body) {
        _ if let Some(notice) = &message.notice => format!("\n  {}", describe_notice(notice, message)),
        _ if let Some(FileInfo { name, media_type, length }) = &message.file => {
            format!(
                "\n  a file of {length} bytes for `gullwing history export`:{}",
                format_body(&format!("{name} ({media_type})"))
            )
        }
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
    format!(
        "{preposition} {}{}{warning}{list}, mailbox {}, {time}{delivery}{expiry}, id {}{body}",
        format_name(&message.contact),
        format_suggestion(message.suggested_name.as_deref()),
        format_name(&message.mailbox),
        message.id
    )
}

fn describe_notice(notice: &Notice, message: &Message) -> String {
    match notice {
        Notice::Joined if message.suggested_name.is_some() => {
            "used your invitation. Make sure who it is, and then run `gullwing contact accept`".into()
        }
        Notice::Joined => "used your invitation".into(),
        Notice::GroupInvitation => "invites you. If you run `gullwing group accept`, the members get your link".into(),
        Notice::MembersChanged { added, removed } => {
            let changes =
                [("joined", added), ("left or removed", removed)].into_iter().filter(|(_, names)| !names.is_empty());
            Vec::from_iter(changes.map(|(verb, names)| format!("{verb}: {}", names.join(", ")))).join("; ")
        }
        Notice::FileRefused => "sent a file for which strangers have no space left. Accept this contact or delete \
            files, and ask for it again"
            .into(),
        Notice::TimerChanged { seconds: Some(seconds) } => format!("has made messages disappear after {seconds} s"),
        Notice::TimerChanged { seconds: None } => "has turned disappearing messages off".into(),
        Notice::RemovedFromGroup => "has removed you, or closed the group".into(),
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

/// Returns whether the recipient of a sent `message` has it, or how many members of its group do, and which do not.
pub(super) fn describe_deliveries(message: &Message) -> Option<String> {
    if message.copies.is_empty() {
        return message.delivery.map(|state| describe_delivery(state).to_owned());
    }
    let unconfirmed = message.copies.iter().filter(|copy| copy.delivery != DeliveryState::Confirmed);
    let (names, copy_count) =
        (Vec::from_iter(unconfirmed.map(|copy| format_name(&copy.contact))), message.copies.len());
    let exceptions = if names.is_empty() { String::new() } else { format!(" (not {})", names.join(", ")) };
    Some(format!("{} of {copy_count} confirmed{exceptions}", copy_count - names.len()))
}

fn describe_delivery(state: DeliveryState) -> &'static str {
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
