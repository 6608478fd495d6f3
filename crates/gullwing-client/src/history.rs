//! The sent and received messages.

use std::collections::BTreeMap;
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Timestamp;
use serde::Serialize;

use crate::contacts::{CONTACTS, ContactId, find_contact};
use crate::outbox::{OUTBOX, delete_outbox_entry};
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError, Delivery};

/// The direction is part of the key, because a message to oneself appears twice.
pub(crate) const HISTORY: Table<(MessageDirection, MessageId), HistoryRecord> = Table::new("history");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct HistoryRecord {
    pub contact_id: ContactId,
    pub mailbox: String,
    pub timestamp: Timestamp,
    pub body: Vec<u8>,
}

impl HistoryRecord {
    pub(crate) fn into_message(self, (direction, id): (MessageDirection, MessageId), contact: String) -> Message {
        Message {
            id,
            direction,
            contact,
            mailbox: self.mailbox,
            timestamp: self.timestamp,
            body: self.body,
            is_pending: false,
        }
    }
}

/// Whether a message was received or sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MessageDirection {
    /// From the contact.
    Incoming,
    /// To the contact.
    Outgoing,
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
    /// The name of the local mailbox.
    pub mailbox: String,
    /// When it was written, by its sender's clock.
    pub timestamp: Timestamp,
    /// The content.
    pub body: Vec<u8>,
    /// Whether it is outgoing and not saved yet.
    pub is_pending: bool,
}

impl fmt::Debug for Message {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Message({:?}, {:?}, <redacted>)", self.id, self.direction)
    }
}

/// Puts `deliveries` in the order of the history.
pub fn sort_deliveries(deliveries: &mut [Delivery]) {
    deliveries.sort_by_key(|delivery| delivery.message.timestamp);
}

impl Client {
    /// Returns the messages exchanged with `contact`, or with everyone, in the order of their timestamps.
    pub fn list_history(&self, contact: Option<&str>) -> Result<Vec<Message>, ClientError> {
        self.store().read(|transaction| {
            let contacts = match contact {
                Some(name) => vec![find_contact(transaction, name)?],
                None => CONTACTS.list_values(transaction)?,
            };
            let names: BTreeMap<_, _> = contacts.into_iter().map(|contact| (contact.id, contact.name)).collect();
            let mut messages: Vec<_> = HISTORY
                .list(transaction)?
                .into_iter()
                .filter_map(|(key, record)| {
                    names.get(&record.contact_id).map(|name| record.into_message(key, name.clone()))
                })
                .collect();
            for message in messages.iter_mut().filter(|message| message.direction == MessageDirection::Outgoing) {
                message.is_pending = OUTBOX.contains(transaction, &message.id)?;
            }
            messages.sort_by_key(|message| message.timestamp);
            Ok(messages)
        })
    }

    /// Erases a message from the local store, and stops sending it if it is pending. Only the id of a received
    /// message remains, so that it is not delivered again.
    pub fn delete_message(&self, id: MessageId) -> Result<(), ClientError> {
        self.store().erase(|transaction| {
            let was_received = HISTORY.delete(transaction, &(MessageDirection::Incoming, id))?;
            let was_sent = HISTORY.delete(transaction, &(MessageDirection::Outgoing, id))?;
            let was_pending = delete_outbox_entry(transaction, id)?;
            if was_received || was_sent || was_pending { Ok(()) } else { Err(ClientError::UnknownMessage(id)) }
        })
    }

    /// Applies [`Client::delete_message`] to every message exchanged with `contact`, and returns their number.
    pub fn delete_conversation(&self, contact: &str) -> Result<usize, ClientError> {
        self.store().erase(|transaction| {
            let contact_id = find_contact(transaction, contact)?.id;
            Ok(delete_contact_history(transaction, contact_id)?)
        })
    }
}

pub(crate) fn delete_contact_history(
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
) -> Result<usize, StoreError> {
    let keys = HISTORY.delete_matching(transaction, |_, record| record.contact_id == contact_id)?;
    for (direction, id) in &keys {
        if *direction == MessageDirection::Outgoing {
            delete_outbox_entry(transaction, *id)?;
        }
    }
    Ok(keys.len())
}
