//! A message, as the application sees it.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Timestamp;
use serde::Serialize;

use super::content::{FileInfo, Notice};

/// Whether a message was received or sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MessageDirection {
    /// From the contact.
    Incoming,
    /// To the contact.
    Outgoing,
}

/// Whether the recipient of a sent message is known to have it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DeliveryState {
    /// No message from the recipient has acknowledged it yet.
    Unconfirmed,
    /// The recipient's device has committed it to its history.
    Confirmed,
    /// Its retention ended without a confirmation. A later message from the recipient can still confirm it.
    Expired,
    /// It was confirmed, and the recipient's device has since reported that it lacks it, as after a restore. A thief of
    /// that device could do the same, so only [`Client::resend_message`] sends it again.
    Missing,
    /// It is unconfirmed, and was saved at a mailbox that the contact has since left, so it may never arrive. The new keys
    /// may be a thief's, so only [`Client::resend_message`] sends it to them.
    FormerMailbox,
}

/// An entry of the history.
#[derive(Clone, PartialEq, Eq)]
pub struct Message {
    /// The id, which is the same for the sender and the recipient.
    pub id: MessageId,
    /// Whether it was received or sent.
    pub direction: MessageDirection,
    /// The name of the other party.
    pub contact: String,
    /// If a revoked device wrote it, the name of the contact whose device that was. `contact` is then another name.
    pub revoked_contact: Option<String>,
    /// If `contact` is a stranger, the name that [`crate::Client::accept_contact`] would give it.
    pub suggested_name: Option<String>,
    /// Whether a thief may have written it: it arrived in a mailbox that this user has revoked, or the contact has since
    /// recovered from a backup that predates it.
    pub may_be_forged: bool,
    /// The name of the local mailbox.
    pub mailbox: String,
    /// When it was written, according to its sender. It does not determine the order of the history.
    pub timestamp: Timestamp,
    /// What `body` is. 0 is text, and an application must not show any other kind as text.
    pub content_kind: u8,
    /// The content.
    pub body: Vec<u8>,
    /// Present if it records what the contact's client has done. `body` is then empty.
    pub notice: Option<Notice>,
    /// Present if it is a file, which [`crate::Client::read_file`] returns. `body` is then empty.
    pub file: Option<FileInfo>,
    /// While a file is pending, how many of its bytes are saved, on average over the members of a group.
    pub saved_length: Option<u64>,
    /// When it disappears. Until it is saved, that is at least a day after it was written.
    pub expires_at: Option<Timestamp>,
    /// Whether it is outgoing, not saved yet, and being retried.
    pub is_pending: bool,
    /// Whether it is outgoing, not saved, and not retried until [`Client::resend_message`].
    pub is_failed: bool,
    /// Present if it is outgoing.
    pub delivery: Option<DeliveryState>,
    /// The broadcast list to which it was sent.
    pub list: Option<String>,
    /// The group to which it was written. If it is outgoing, `contact` has that name too.
    pub group: Option<String>,
    /// If it was sent to a group, what became of it for each member. The fields above then summarize these.
    pub copies: Vec<MessageCopy>,
}

/// What one member of a group was sent of a message.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MessageCopy {
    /// The id that this member sees.
    pub id: MessageId,
    /// The member's name.
    pub contact: String,
    /// As [`Message::is_pending`].
    pub is_pending: bool,
    /// As [`Message::is_failed`].
    pub is_failed: bool,
    /// It is confirmed only while the recipient is a member, because an invitee or a former member may not be shown it.
    pub delivery: DeliveryState,
}

impl fmt::Debug for Message {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Message({:?}, {:?}, <redacted>)", self.id, self.direction)
    }
}
