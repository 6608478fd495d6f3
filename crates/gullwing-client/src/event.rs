//! What a client reports while it sends and receives.

use std::time::Duration;

use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::TokenId;

use crate::history::Message;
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
    /// A poll waits before it asks relays that have just met the client in another role.
    Waiting(OverlapWait),
}

/// The wait of a poll for its deferred relays.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OverlapWait {
    /// The time until the last of them is asked.
    pub duration: Duration,
    /// Whether more messages may follow. Otherwise only receipts and deletions are left.
    pub may_deliver_messages: bool,
}

/// A newly received message.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Delivery {
    /// The message, as the history lists it.
    pub message: Message,
    /// The envelopes that carried it.
    pub token_ids: Vec<TokenId>,
}

/// A message that cannot be rebuilt yet. Later polls try again.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PendingMessage {
    /// The id, if one of several envelopes has been opened. The counts are then of envelopes, otherwise of fragments.
    pub id: Option<MessageId>,
    /// The epoch in which it was sent.
    pub epoch: Epoch,
    /// How many have arrived intact.
    pub available_count: usize,
    /// How many are needed.
    pub required_count: usize,
}

/// A message that is known to exist, and can no longer arrive unless its sender sends it again.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MissingMessage {
    /// The id, if one of its envelopes has been opened.
    pub id: Option<MessageId>,
    /// The name of the sender, if it is known.
    pub contact: Option<String>,
    /// The epoch in which it was sent, if it is known.
    pub epoch: Option<Epoch>,
}
