//! What a client reports while it sends and receives.

use borsh::{BorshDeserialize, BorshSerialize};
pub use gullwing_delivery::inbox::{OverlapWait, PendingMessage};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Epoch;
use serde::Serialize;

use super::message::Message;
use super::order::Position;
use super::send_report::SendReport;

/// The argument of the handler of [`crate::Client::set_event_handler`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    /// A message was committed to the history.
    Delivered(Delivery),
    /// More of a message arrived, but not enough to rebuild it.
    Pending(PendingMessage),
    /// A message is known to exist and can no longer arrive. Each is reported once.
    Missing(MissingMessage),
    /// A message of the outbox was saved.
    Saved(SendReport),
    /// A sent message was confirmed, or it requested a confirmation and has expired without one.
    DeliveryChanged(Message),
    /// A contact's keys changed, or a second party claimed to be the contact.
    ContactChanged(Box<ContactChange>),
    /// [`crate::Client::follow`] lost the network or reached it.
    ConnectionChanged {
        /// Whether relays answer.
        is_connected: bool,
    },
    /// A poll waits before it asks relays that have just met the client in another role.
    Waiting(OverlapWait),
}

/// A newly received message.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Delivery {
    /// The message, as the history lists it.
    pub message: Message,
    /// The envelopes that carried it.
    pub envelope_ids: Vec<EnvelopeId>,
    pub(crate) order: Position,
}

/// A change of the link that a contact's name stands for. Its safety number changes too.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContactChange {
    /// The contact's name.
    pub name: String,
    /// What happened.
    pub reason: ContactChangeReason,
    /// The link to which messages go now.
    pub link: ContactLink,
    /// The link to which they went before, or in a conflict that of the claimant, if there is one.
    pub other_link: ContactLink,
    /// In a conflict with another identity, the name under which the second party's messages are delivered.
    pub claimant: Option<String>,
    /// Whether the move is to a new device, which the contact's recovery code has certified.
    pub is_recovery: bool,
}

/// The cause of a [`ContactChange`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ContactChangeReason {
    /// The contact's device announced a new mailbox or a recovery code, or the contact has recovered.
    Moved,
    /// Two devices write as the contact, or another identity claims to succeed it. Either party may be a thief.
    Conflict,
    /// The user gave the contact the link of another identity.
    Replaced,
}

/// A message that is known to exist, and can no longer arrive unless its sender sends it again.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MissingMessage {
    /// The id, if one of its envelopes or the next message has been opened.
    pub id: Option<MessageId>,
    /// The name of the sender, if it is known.
    pub contact: Option<String>,
    /// The epoch in which it was sent, if it is known.
    pub epoch: Option<Epoch>,
}
