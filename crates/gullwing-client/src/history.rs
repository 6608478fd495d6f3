//! The sent and received messages.

mod order;
mod record;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Timestamp;
use serde::Serialize;

pub use self::order::sort_deliveries;
pub(crate) use self::order::{SenderOrder, sort_messages};
pub(crate) use self::record::{
    BODIES, HISTORY, HistoryKey, HistoryRecord, OUTGOING_STATES, OutgoingState, find_message,
};
use crate::contacts::{CONTACTS, ContactId, find_contact};
use crate::event_log::delete_save_events;
use crate::incoming::{PARTIAL_MESSAGES, delete_partial_messages};
use crate::outbox::{erase_request_hashes, withdraw_message};
use crate::store::{StoreError, Transaction};
use crate::{Client, ClientError};

pub(crate) const BACKUP_TABLES: &[&str] = &[HISTORY.name(), BODIES.name(), OUTGOING_STATES.name()];

/// Whether a message was received or sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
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
    /// When it was written, according to its sender. It does not determine the order of the history.
    pub timestamp: Timestamp,
    /// The content.
    pub body: Vec<u8>,
    /// Whether it is outgoing, not saved yet, and being retried.
    pub is_pending: bool,
    /// Whether it is outgoing, not saved, and not retried until [`Client::resend_message`].
    pub is_failed: bool,
    /// Present if it is outgoing.
    pub delivery: Option<DeliveryState>,
    /// The broadcast list to which it was sent.
    pub list: Option<String>,
}

impl fmt::Debug for Message {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Message({:?}, {:?}, <redacted>)", self.id, self.direction)
    }
}

/// A page of the history. The default selects all messages.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct HistoryQuery {
    /// Only the messages exchanged with this contact.
    pub contact: Option<String>,
    /// Only the messages before this one.
    pub before: Option<MessageId>,
    /// Only this many of the newest messages that remain.
    pub limit: Option<usize>,
}

impl Client {
    /// Returns the messages exchanged with `contact`, or with everyone, oldest first.
    pub fn list_history(&self, contact: Option<&str>) -> Result<Vec<Message>, ClientError> {
        self.query_history(&HistoryQuery { contact: contact.map(str::to_owned), ..HistoryQuery::default() })
    }

    /// Returns the messages of `query` in the order in which this device wrote and received them. One that arrived
    /// late precedes those that its sender wrote after it.
    pub fn query_history(&self, query: &HistoryQuery) -> Result<Vec<Message>, ClientError> {
        let oldest_epoch = self.get_oldest_retained_epoch();
        self.store().read(|transaction| {
            let contacts = match &query.contact {
                Some(name) => vec![find_contact(transaction, name)?],
                None => CONTACTS.list_values(transaction)?,
            };
            let names: BTreeMap<_, _> = contacts.into_iter().map(|contact| (contact.id, contact.name)).collect();
            let mut records = HISTORY.list(transaction)?;
            sort_messages(&mut records, |(_, record)| record.order);
            if let Some(id) = query.before {
                let index = records.iter().position(|(key, _)| key.1 == id).ok_or(ClientError::UnknownMessage(id))?;
                records.truncate(index);
            }
            records.retain(|(_, record)| names.contains_key(&record.contact_id));
            let page = records.split_off(records.len().saturating_sub(query.limit.unwrap_or(usize::MAX)));
            let load_message = |(key, record): (_, HistoryRecord)| {
                let name = names[&record.contact_id].clone();
                Ok(record.load_message(transaction, key, name, oldest_epoch)?)
            };
            page.into_iter().map(load_message).collect()
        })
    }

    /// Erases a message from the local store, and stops sending it if it is pending. Only its id remains, so that
    /// it is not delivered again.
    pub fn delete_message(&self, id: MessageId) -> Result<(), ClientError> {
        self.store().erase(|transaction| {
            let was_received = delete_entry(transaction, (MessageDirection::Incoming, id))?;
            let was_sent = delete_entry(transaction, (MessageDirection::Outgoing, id))?;
            if was_received {
                PARTIAL_MESSAGES.delete_matching(transaction, |key, _| key.id == id)?;
            }
            if was_sent {
                erase_send_records(self, transaction, [id].into())?;
            }
            if was_received || was_sent { Ok(()) } else { Err(ClientError::UnknownMessage(id)) }
        })
    }

    /// Applies [`Client::delete_message`] to every message exchanged with `contact`, and returns their number.
    pub fn delete_conversation(&self, contact: &str) -> Result<usize, ClientError> {
        self.store().erase(|transaction| {
            let contact = find_contact(transaction, contact)?;
            delete_partial_messages(transaction, &contact)?;
            Ok(delete_contact_history(self, transaction, contact.id)?)
        })
    }
}

/// Returns whether the history or the outbox had the message.
fn delete_entry(transaction: &mut dyn Transaction, key @ (direction, id): HistoryKey) -> Result<bool, StoreError> {
    let mut was_queued = false;
    if direction == MessageDirection::Outgoing {
        was_queued = withdraw_message(transaction, id)?;
        OUTGOING_STATES.delete(transaction, &id)?;
    }
    BODIES.delete(transaction, &key)?;
    Ok(HISTORY.delete(transaction, &key)? || was_queued)
}

/// Erases the relays and the hashes of the texts of the deleted messages `ids`.
fn erase_send_records(
    client: &Client,
    transaction: &mut dyn Transaction,
    ids: BTreeSet<MessageId>,
) -> Result<(), StoreError> {
    delete_save_events(transaction, &ids)?;
    erase_request_hashes(transaction, client.router().get_current_epoch())
}

fn list_contact_records(
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
) -> Result<Vec<(HistoryKey, HistoryRecord)>, StoreError> {
    Ok(HISTORY.list(transaction)?.into_iter().filter(|(_, record)| record.contact_id == contact_id).collect())
}

pub(crate) fn delete_contact_history(
    client: &Client,
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
) -> Result<usize, StoreError> {
    let records = list_contact_records(transaction, contact_id)?;
    for (key, _) in records.iter().rev() {
        delete_entry(transaction, *key)?;
    }
    erase_send_records(client, transaction, records.iter().map(|((_, id), _)| *id).collect())?;
    Ok(records.len())
}

/// Attributes the messages of the contact `source_id` to `contact_id`.
pub(crate) fn reassign_history(
    transaction: &mut dyn Transaction,
    source_id: ContactId,
    contact_id: ContactId,
) -> Result<(), StoreError> {
    let mut records = list_contact_records(transaction, source_id)?.into_iter();
    records.try_for_each(|(key, record)| HISTORY.put(transaction, &key, &HistoryRecord { contact_id, ..record }))
}
