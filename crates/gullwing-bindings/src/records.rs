//! The values that the client returns.

use std::time::{Duration, SystemTime};

use gullwing_client::{
    BroadcastList, DeliveryState, ErrorKind, FileInfo, MessageDirection, NetworkId, Notice, PollMode, Retirement,
    SendStatus,
};

/// 9999-12-31 00:00 UTC. A sender chooses its timestamp, and a later one would overflow Python's `datetime`.
const MAX_TIMESTAMP_MS: u64 = 253_402_214_400_000;

fn convert_time(time_ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(time_ms.min(MAX_TIMESTAMP_MS))
}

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

/// Whether the recipient of a sent message is known to have it.
#[uniffi::remote(Enum)]
pub enum DeliveryState {
    Unconfirmed,
    Confirmed,
    /// Its retention ended without a confirmation.
    Expired,
    /// It was confirmed, and the recipient's device has since reported that it lacks it. Only a resend repeats it.
    Missing,
    /// It is unconfirmed, and was saved at a mailbox that the contact has since left. Only a resend goes to the new one.
    FormerMailbox,
}

/// The class of the error with which a message failed.
#[uniffi::remote(Enum)]
pub enum ErrorKind {
    InvalidArgument,
    InvalidState,
    NotFound,
    AlreadyExists,
    IncorrectPassphrase,
    VoucherRequired,
    Network,
    Storage,
}

/// Contacts that one send addresses together.
#[uniffi::remote(Record)]
pub struct BroadcastList {
    name: String,
    members: Vec<String>,
}

/// What a contact's client has done.
#[uniffi::remote(Enum)]
pub enum Notice {
    /// The sender was the first to use an invitation. Anyone who has seen its link could be.
    Joined,
    /// The sender has an invitation that someone else has used, or that has expired or was cancelled.
    InvitationRefused,
    /// The sender invites the user to the group that it administers.
    GroupInvitation,
    MembersChanged {
        added: Vec<String>,
        removed: Vec<String>,
    },
    /// The sender has removed the user from the group, or closed it.
    RemovedFromGroup,
    /// A stranger's file was discarded, because strangers' files have used up their share.
    FileRefused,
    TimerChanged {
        seconds: Option<u32>,
    },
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
    /// Whether it is outgoing, not saved, and not retried until `resend_message`.
    is_failed: bool,
    /// Present if it is outgoing.
    delivery: Option<DeliveryState>,
    /// The broadcast list to which it was sent.
    list: Option<String>,
    /// If a revoked device wrote it, the name of the contact whose device that was. `contact` is then another name.
    #[uniffi(default = None)]
    revoked_contact: Option<String>,
    /// Whether a thief may have written it, although it has the contact's name.
    #[uniffi(default = false)]
    may_be_forged: bool,
    /// What `body` is. 0 is text, and no other kind may be shown as text.
    #[uniffi(default = 0)]
    content_kind: u8,
    /// If `contact` is a stranger, the name that `accept_contact` would give it.
    #[uniffi(default = None)]
    suggested_name: Option<String>,
    /// Present if it records what the contact's client has done. `body` is then empty.
    #[uniffi(default = None)]
    notice: Option<Notice>,
    /// The group to which it was written.
    #[uniffi(default = None)]
    group: Option<String>,
    /// If it was sent to a group, what became of it for each member.
    #[uniffi(default = [])]
    copies: Vec<MessageCopy>,
    /// Present if it is a file, which `read_file` returns. `body` is then empty.
    #[uniffi(default = None)]
    file: Option<FileInfo>,
    /// While a file is pending, how many of its bytes are saved.
    #[uniffi(default = None)]
    saved_length: Option<u64>,
    /// When it disappears. The application must erase its own copies.
    #[uniffi(default = None)]
    expires_at: Option<SystemTime>,
}

/// What one member of a group was sent of a message.
#[derive(uniffi::Record)]
pub struct MessageCopy {
    id: String,
    contact: String,
    is_pending: bool,
    is_failed: bool,
    delivery: DeliveryState,
}

impl From<gullwing_client::MessageCopy> for MessageCopy {
    fn from(
        gullwing_client::MessageCopy { id, contact, is_pending, is_failed, delivery }: gullwing_client::MessageCopy,
    ) -> Self {
        Self { id: id.to_string(), contact, is_pending, is_failed, delivery }
    }
}

impl From<gullwing_client::Message> for Message {
    fn from(message: gullwing_client::Message) -> Self {
        Self {
            id: message.id.to_string(),
            direction: message.direction,
            contact: message.contact,
            mailbox: message.mailbox,
            timestamp: convert_time(message.timestamp.0),
            body: message.body,
            is_pending: message.is_pending,
            is_failed: message.is_failed,
            delivery: message.delivery,
            list: message.list,
            revoked_contact: message.revoked_contact,
            may_be_forged: message.may_be_forged,
            content_kind: message.content_kind,
            suggested_name: message.suggested_name,
            notice: message.notice,
            group: message.group,
            file: message.file,
            saved_length: message.saved_length,
            expires_at: message.expires_at.map(|time| convert_time(time.0)),
            copies: message.copies.into_iter().map(Into::into).collect(),
        }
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

pub fn convert_reports(reports: Vec<gullwing_client::SendReport>) -> Vec<SendReport> {
    reports.into_iter().map(Into::into).collect()
}

/// The result of a send for one recipient.
#[derive(uniffi::Record)]
pub struct RecipientReport {
    contact: String,
    id: String,
    /// Absent if the message failed.
    report: Option<SendReport>,
    error_kind: Option<ErrorKind>,
    error_message: Option<String>,
}

impl From<gullwing_client::RecipientReport> for RecipientReport {
    fn from(gullwing_client::RecipientReport { contact, id, result, .. }: gullwing_client::RecipientReport) -> Self {
        let (error_kind, error_message) = result.as_ref().err().map(|error| (error.kind(), error.to_string())).unzip();
        Self { contact, id: id.to_string(), report: result.ok().map(Into::into), error_kind, error_message }
    }
}

/// Whether an identity can send and is up to date.
#[derive(uniffi::Record)]
pub struct Status {
    token_count: u64,
    /// The sum of `token_count` and the known quotas.
    available_count: u64,
    /// Whether the user should be told to get a new voucher.
    is_low_on_tokens: bool,
    /// Each voucher's quota at its issuer's last answer.
    voucher_quotas: Vec<Option<u64>>,
    outbox: Vec<OutboxEntry>,
    last_complete_poll: Option<SystemTime>,
    /// Without a recovery code, a thief of the device can take the identity. Offer to create one.
    #[uniffi(default = false)]
    has_recovery_code: bool,
    /// Whether a recovery has revoked this device's keys.
    #[uniffi(default = false)]
    is_revoked: bool,
    /// Whether a recovery is not certified yet, and must be repeated.
    #[uniffi(default = false)]
    has_pending_revocations: bool,
    /// Whether the identity was restored, and waits for `confirm_contact_list`.
    #[uniffi(default = false)]
    has_unchecked_contacts: bool,
}

impl Status {
    pub fn new(status: gullwing_client::Status, outbox: Vec<OutboxEntry>, has_unchecked_contacts: bool) -> Self {
        Self {
            token_count: status.token_count as u64,
            available_count: status.count_available_tokens(),
            is_low_on_tokens: status.is_low_on_tokens(),
            voucher_quotas: status.vouchers.iter().map(|voucher| voucher.remaining_count).collect(),
            outbox,
            last_complete_poll: status.last_complete_poll.map(|time| convert_time(time.0)),
            has_recovery_code: status.has_recovery_code,
            is_revoked: status.is_revoked,
            has_pending_revocations: status.has_pending_revocations,
            has_unchecked_contacts,
        }
    }
}

/// The result of one poll.
#[derive(uniffi::Record)]
pub struct PollReport {
    delivered: Vec<Message>,
    /// The number of messages that cannot be rebuilt yet.
    pending_count: u64,
    /// Whether every message that was saved before the poll is delivered or pending. It is false for most routine
    /// polls, which ask only the first relays.
    is_complete: bool,
    /// If too few of the relays that the poll needed answered, when the first message that it may have missed expires.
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
            retry_deadline: report.retry_deadline.map(|time| convert_time(time.0)),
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
    /// Why its last attempt failed, if it cannot be saved without the user's action.
    #[uniffi(default = None)]
    pending_reason: Option<String>,
}

impl From<gullwing_client::OutboxEntry> for OutboxEntry {
    fn from(entry: gullwing_client::OutboxEntry) -> Self {
        Self { id: entry.id.to_string(), contact: entry.contact, pending_reason: entry.pending_reason }
    }
}

/// Someone that the identity exchanges messages with.
#[derive(uniffi::Record)]
pub struct Contact {
    name: String,
    /// Empty if the contact has only written messages that had no room for its link.
    link: String,
    /// The local mailbox that messages to the contact come from.
    mailbox: String,
    is_blocked: bool,
    /// Whether a second party has claimed to be this contact. `add_contact` resolves the conflict.
    has_conflict: bool,
    /// Whether it may still have an old link: it has not written to the mailbox to which it was moved, or `mailbox` is retired.
    has_unacknowledged_move: bool,
    /// Whether the device of `link` is revoked. Messages wait for the link of a later one.
    #[uniffi(default = false)]
    is_revoked: bool,
    /// If this stands for a revoked device, the name of the contact whose device it was.
    #[uniffi(default = None)]
    revoked_contact: Option<String>,
    /// Whether the user has not added, renamed or accepted it.
    #[uniffi(default = false)]
    is_stranger: bool,
    /// The name that `accept_contact` would give it.
    #[uniffi(default = None)]
    suggested_name: Option<String>,
    /// Whether it gets its confirmations within seconds.
    #[uniffi(default = false)]
    confirms_immediately: bool,
    /// After how many seconds the messages to it disappear.
    #[uniffi(default = None)]
    timer_seconds: Option<u32>,
}

impl Contact {
    pub fn new(contact: gullwing_client::Contact, network_id: &NetworkId) -> Self {
        Self {
            name: contact.name,
            link: contact.link.map(|link| link.encode(network_id)).unwrap_or_default(),
            mailbox: contact.mailbox,
            is_blocked: contact.is_blocked,
            has_conflict: contact.has_conflict,
            has_unacknowledged_move: contact.has_unacknowledged_move,
            is_revoked: contact.is_revoked,
            revoked_contact: contact.revoked_contact,
            is_stranger: contact.is_stranger,
            suggested_name: contact.suggested_name,
            confirms_immediately: contact.confirms_immediately,
            timer_seconds: contact.timer_seconds,
        }
    }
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
    fn from(
        gullwing_client::Mailbox { name, is_default, is_published, last_epoch, .. }: gullwing_client::Mailbox,
    ) -> Self {
        Self { name, is_default, is_published, is_retired: last_epoch.is_some() }
    }
}
