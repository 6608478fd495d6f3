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
pub(crate) use self::order::{SenderOrder, StreamId, sort_messages};
pub(crate) use self::record::{
    BODIES, HISTORY, HistoryKey, HistoryRecord, OUTGOING_STATES, OutgoingState, find_delivery, find_message, find_order,
};
use crate::contacts::{CONTACTS, ContactId, RECENT_MESSAGES, find_contact};
use crate::delivery_reports::{CONFIRMATION_SOURCES, CONFIRMATIONS, FORMER_MAILBOX_SAVES};
use crate::event_log::delete_save_events;
use crate::incoming::{PARTIAL_MESSAGES, delete_partial_messages};
use crate::outbox::{erase_request_hashes, withdraw_message};
use crate::store::{StoreError, Transaction};
use crate::{Client, ClientError, Delivery};

pub(crate) const BACKUP_TABLES: &[&str] = &[
    HISTORY.name(),
    BODIES.name(),
    OUTGOING_STATES.name(),
    CONFIRMATIONS.name(),
    CONFIRMATION_SOURCES.name(),
    FORMER_MAILBOX_SAVES.name(),
];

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
    /// Only this many of the newest messages that remain, and one more if that is the other copy of a message to oneself.
    pub limit: Option<usize>,
}

impl Client {
    /// Returns the messages exchanged with `contact`, or with everyone, oldest first.
    pub fn list_history(&self, contact: Option<&str>) -> Result<Vec<Message>, ClientError> {
        self.query_history(&HistoryQuery { contact: contact.map(str::to_owned), ..HistoryQuery::default() })
    }

    /// Returns the messages of `query` in the order in which this device wrote and received them. One that arrived
    /// late precedes those that its sender wrote after it. The two copies of a message to oneself are adjacent.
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
            // `before` cannot distinguish two copies with one id, so no page boundary may separate them.
            let first_indexes =
                BTreeMap::from_iter(records.iter().enumerate().rev().map(|(index, (key, _))| (key.1, index)));
            records.sort_by_key(|(key, _)| first_indexes[&key.1]);
            if let Some(id) = query.before {
                let index = records.iter().position(|(key, _)| key.1 == id).ok_or(ClientError::UnknownMessage(id))?;
                records.truncate(index);
            }
            records.retain(|(_, record)| names.contains_key(&record.contact_id));
            let mut start_index = records.len().saturating_sub(query.limit.unwrap_or(usize::MAX));
            if (1..records.len()).contains(&start_index) && records[start_index - 1].0.1 == records[start_index].0.1 {
                start_index -= 1;
            }
            let page = records.split_off(start_index);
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
        CONFIRMATIONS.delete(transaction, &id)?;
        CONFIRMATION_SOURCES.delete(transaction, &id)?;
        FORMER_MAILBOX_SAVES.delete(transaction, &id)?;
    } else {
        RECENT_MESSAGES.delete(transaction, &id)?;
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
    erase_request_hashes(transaction, &ids, client.router().get_current_epoch())
}

pub(crate) fn list_contact_records(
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

/// Attributes the messages of the contact `source_id` to `contact_id`, and replaces their streams by `stream_ids`.
pub(crate) fn reassign_history(
    transaction: &mut dyn Transaction,
    source_id: ContactId,
    contact_id: ContactId,
    stream_ids: &BTreeMap<StreamId, StreamId>,
) -> Result<(), StoreError> {
    for (key, mut record) in list_contact_records(transaction, source_id)? {
        if let Some(order) = &mut record.order {
            order.stream_id = stream_ids.get(&order.stream_id).copied().unwrap_or(order.stream_id);
        }
        HISTORY.put(transaction, &key, &HistoryRecord { contact_id, ..record })?;
    }
    Ok(())
}

impl Client {
    /// Gives `deliveries` the sender and the position that they have now, and sorts them. Since their commit, a move
    /// may have joined a stranger with a contact.
    pub(crate) fn refresh_deliveries(&self, deliveries: &mut [Delivery]) {
        let refresh_delivery = |transaction: &mut dyn Transaction, delivery: &mut Delivery| {
            if let Some(record) = HISTORY.get(transaction, &(MessageDirection::Incoming, delivery.message.id))?
                && let Some(contact) = CONTACTS.get(transaction, &record.contact_id)?
            {
                (delivery.message.contact, delivery.order) = (contact.name, record.order.unwrap_or(delivery.order));
            }
            Ok::<_, StoreError>(())
        };
        if !deliveries.is_empty()
            && let Err(error) = self.store().read(|transaction| {
                deliveries.iter_mut().try_for_each(|delivery| refresh_delivery(transaction, delivery))
            })
        {
            tracing::warn!(%error, "deliveries keep the sender that they had at their commit");
        }
        sort_deliveries(deliveries);
    }
}
