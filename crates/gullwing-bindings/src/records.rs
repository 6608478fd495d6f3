//! The values that the client returns.

use std::time::{Duration, SystemTime};

use gullwing_client::{MessageDirection, PollMode, Retirement, SendStatus};

/// 9999-12-31 00:00 UTC. A sender chooses its timestamp, and a later one would overflow Python's `datetime`.
const MAX_TIMESTAMP_MS: u64 = 253_402_214_400_000;

/// Whether a message was received or sent.
#[uniffi::remote(Enum)]
pub enum MessageDirection {
    Incoming,
    Outgoing,
}

/// How many relays a poll asks.
#[uniffi::remote(Enum)]
pub enum PollMode {
    /// As few as reveal a saved message. For background polls.
    Routine,
    /// All that may hold a fragment. For a refresh that the user requested. After a gap it may wait up to 10
    /// minutes for relays that could link the mailbox's addresses, which `on_waiting` reports.
    Full,
    /// As `Full`, without that wait and its protection.
    Immediate,
}

/// When a retired mailbox stops receiving.
#[uniffi::remote(Enum)]
pub enum Retirement {
    /// After the retention period.
    Graceful,
    /// After the current epoch.
    Immediate,
}

/// Whether the network has taken responsibility for a message.
#[uniffi::remote(Enum)]
pub enum SendStatus {
    /// n distinct relays have durably acknowledged it.
    Saved,
    /// It is in the outbox, and polls retry it.
    Pending,
}

/// An entry of the history.
#[derive(uniffi::Record)]
pub struct Message {
    id: String,
    direction: MessageDirection,
    /// The name of the other party.
    contact: String,
    /// The name of the local mailbox.
    mailbox: String,
    /// When it was written, by its sender's clock.
    timestamp: SystemTime,
    body: Vec<u8>,
    /// Whether it is outgoing and not saved yet.
    is_pending: bool,
}

impl From<gullwing_client::Message> for Message {
    fn from(
        gullwing_client::Message { id, direction, contact, mailbox, timestamp, body, is_pending }: gullwing_client::Message,
    ) -> Self {
        let timestamp = SystemTime::UNIX_EPOCH + Duration::from_millis(timestamp.0.min(MAX_TIMESTAMP_MS));
        Self { id: id.to_string(), direction, contact, mailbox, timestamp, body, is_pending }
    }
}

/// The state of one outgoing message.
#[derive(uniffi::Record)]
pub struct SendReport {
    id: String,
    status: SendStatus,
    /// The ids of the relays that acknowledged a fragment.
    relays: Vec<String>,
    /// Why the last finished attempt left it pending.
    pending_reason: Option<String>,
}

impl From<gullwing_client::SendReport> for SendReport {
    fn from(report: gullwing_client::SendReport) -> Self {
        let relays = report.relays.iter().map(ToString::to_string).collect();
        Self { id: report.id.to_string(), status: report.status, relays, pending_reason: report.pending_reason }
    }
}

/// The result of one poll.
#[derive(uniffi::Record)]
pub struct PollReport {
    delivered: Vec<Message>,
    /// The number of messages that cannot be rebuilt yet.
    pending_count: u64,
    /// Whether enough relays answered in time. If not, more messages may be waiting.
    is_complete: bool,
    /// For an incomplete poll, when the first message that it may have missed expires.
    retry_deadline: Option<SystemTime>,
    /// The messages that this poll found to be lost.
    missing: Vec<MissingMessage>,
}

impl From<gullwing_client::PollReport> for PollReport {
    fn from(report: gullwing_client::PollReport) -> Self {
        let delivered = report.delivered.into_iter().map(|delivery| delivery.message.into()).collect();
        Self {
            delivered,
            pending_count: report.pending.len() as u64,
            is_complete: report.is_complete,
            retry_deadline: report.retry_deadline.map(|time| SystemTime::UNIX_EPOCH + Duration::from_millis(time.0)),
            missing: report.missing.into_iter().map(Into::into).collect(),
        }
    }
}

/// A message that is known to exist, and can no longer arrive unless its sender sends it again.
#[derive(uniffi::Record)]
pub struct MissingMessage {
    /// Absent unless one of its envelopes has been opened.
    id: Option<String>,
    /// The name of the sender, if it is known.
    contact: Option<String>,
}

impl From<gullwing_client::MissingMessage> for MissingMessage {
    fn from(message: gullwing_client::MissingMessage) -> Self {
        Self { id: message.id.map(|id| id.to_string()), contact: message.contact }
    }
}

/// A message that is not saved yet.
#[derive(uniffi::Record)]
pub struct OutboxEntry {
    id: String,
    contact: String,
}

impl From<gullwing_client::OutboxEntry> for OutboxEntry {
    fn from(entry: gullwing_client::OutboxEntry) -> Self {
        Self { id: entry.id.to_string(), contact: entry.contact }
    }
}

/// Someone that the identity exchanges messages with.
#[derive(uniffi::Record)]
pub struct Contact {
    pub name: String,
    pub link: String,
    /// The local mailbox that messages to the contact come from.
    pub mailbox: String,
}

/// One of the identity's unrelated mailboxes.
#[derive(uniffi::Record)]
pub struct Mailbox {
    name: String,
    is_default: bool,
    is_published: bool,
    is_retired: bool,
}

impl From<gullwing_client::Mailbox> for Mailbox {
    fn from(gullwing_client::Mailbox { name, is_default, is_published, last_epoch }: gullwing_client::Mailbox) -> Self {
        Self { name, is_default, is_published, is_retired: last_epoch.is_some() }
    }
}
