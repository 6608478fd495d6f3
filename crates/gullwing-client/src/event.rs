//! What a client reports while it sends and receives.

use borsh::{BorshDeserialize, BorshSerialize};
pub use gullwing_delivery::inbox::{OverlapWait, PendingMessage};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Epoch;
use serde::Serialize;

use crate::history::{Message, SenderOrder};
use crate::outbox::SendReport;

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
    pub(crate) order: SenderOrder,
}

/// A change of the mailbox that a contact's name stands for. Its safety number changes too.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ContactChange {
    /// The contact's name.
    pub name: String,
    /// What happened.
    pub reason: ContactChangeReason,
    /// The link to which messages go now.
    pub link: ContactLink,
    /// The link to which they went before, or in a conflict that of the claimant.
    pub other_link: ContactLink,
    /// In a conflict, the name under which the second party's messages are delivered.
    pub claimant: Option<String>,
}

/// The cause of a [`ContactChange`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ContactChangeReason {
    /// A holder of the contact's mailbox secret announced a new mailbox.
    Moved,
    /// A holder of a former mailbox's secret announced another one, which was not adopted. Either party may be a thief.
    Conflict,
    /// The user gave the contact another link.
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
