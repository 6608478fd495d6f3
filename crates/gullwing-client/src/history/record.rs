//! The stored form of a message.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{MessageId, MessageSeed};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Epoch, Timestamp};

use super::{DeliveryState, Message, MessageDirection, SenderOrder};
use crate::Delivery;
use crate::contacts::{CONTACTS, ContactId};
use crate::conversation::Position;
use crate::delivery_reports::{CONFIRMATIONS, FORMER_MAILBOX_SAVES};
use crate::mailboxes::MailboxId;
use crate::store::{StoreError, Table, Transaction};

/// The direction is part of the key, because a message to oneself appears twice.
pub(crate) type HistoryKey = (MessageDirection, MessageId);

pub(crate) const HISTORY: Table<HistoryKey, HistoryRecord> = Table::new("history_v2");
/// Separate from [`HISTORY`], so that selecting a page decrypts no other page's bodies.
pub(crate) const BODIES: Table<HistoryKey, Vec<u8>> = Table::new("message_bodies");
pub(crate) const OUTGOING_STATES: Table<MessageId, OutgoingState> = Table::new("outgoing_states_v3");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct HistoryRecord {
    pub contact_id: ContactId,
    pub mailbox: String,
    pub timestamp: Timestamp,
    /// Present for a received message.
    pub order: Option<SenderOrder>,
}

/// What has become of a sent message.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct OutgoingState {
    /// Needed to send the message again under its id. It identifies the envelopes, so that of a confirmed message is erased at its expiry.
    pub seed: Option<MessageSeed>,
    /// Absent if the message has failed, or was saved by version 1.
    pub position: Option<Position>,
    pub list: Option<String>,
    pub requests_confirmation: bool,
    /// The epoch and the relays of the latest save.
    pub last_save: Option<(Epoch, Vec<NodeId>)>,
    pub automatic_resend_count: u8,
    pub is_confirmed: bool,
    /// The local mailbox in which it was written. Absent if that was erased before the migration from version 2.
    pub mailbox_id: Option<MailboxId>,
}

impl OutgoingState {
    /// `oldest_epoch` is the oldest one that the relays retain.
    pub(crate) fn get_delivery_state(&self, oldest_epoch: Epoch) -> DeliveryState {
        match self.last_save {
            _ if self.is_confirmed => DeliveryState::Confirmed,
            // Version 1 did not number its messages, so their expiry without a confirmation says nothing.
            _ if self.seed.is_none() => DeliveryState::Unconfirmed,
            Some((epoch, _)) if epoch < oldest_epoch => DeliveryState::Expired,
            _ => DeliveryState::Unconfirmed,
        }
    }
}

impl HistoryRecord {
    pub(crate) fn insert(
        &self,
        transaction: &mut dyn Transaction,
        key: HistoryKey,
        body: &Vec<u8>,
    ) -> Result<(), StoreError> {
        HISTORY.put(transaction, &key, self)?;
        BODIES.put(transaction, &key, body)
    }

    /// Returns the message without the fields that only a sent one has.
    pub(crate) fn into_message(self, (direction, id): HistoryKey, contact: String, body: Vec<u8>) -> Message {
        let Self { mailbox, timestamp, .. } = self;
        let (is_pending, is_failed, delivery, list) = Default::default();
        Message { id, direction, contact, mailbox, timestamp, body, is_pending, is_failed, delivery, list }
    }

    pub(super) fn load_message(
        self,
        transaction: &mut dyn Transaction,
        key: HistoryKey,
        contact: String,
        oldest_epoch: Epoch,
    ) -> Result<Message, StoreError> {
        let mut message = self.into_message(key, contact, BODIES.get(transaction, &key)?.unwrap_or_default());
        if message.direction == MessageDirection::Outgoing {
            let state = OUTGOING_STATES.get(transaction, &message.id)?.unwrap_or_default();
            message.is_pending = state.last_save.is_none() && state.position.is_some();
            message.is_failed = state.last_save.is_none() && state.position.is_none();
            let is_revoked = !state.is_confirmed && CONFIRMATIONS.contains(transaction, &message.id)?;
            message.delivery = Some(match state.get_delivery_state(oldest_epoch) {
                _ if is_revoked => DeliveryState::Missing,
                DeliveryState::Unconfirmed if FORMER_MAILBOX_SAVES.contains(transaction, &message.id)? => {
                    DeliveryState::FormerMailbox
                }
                delivery => delivery,
            });
            message.list = state.list;
        }
        Ok(message)
    }
}

/// Returns the position of the received message `id`, unless it has been deleted.
pub(crate) fn find_order(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<SenderOrder>, StoreError> {
    Ok(HISTORY.get(transaction, &(MessageDirection::Incoming, id))?.and_then(|record| record.order))
}

/// Returns the received message `id` without its envelopes, unless it has been deleted.
pub(crate) fn find_delivery(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Delivery>, StoreError> {
    let message = find_message(transaction, (MessageDirection::Incoming, id), Epoch::default())?;
    let order = find_order(transaction, id)?;
    Ok(message.zip(order).map(|(message, order)| Delivery { message, envelope_ids: Vec::new(), order }))
}

/// Returns the message with `key`, unless it has been deleted.
pub(crate) fn find_message(
    transaction: &mut dyn Transaction,
    key: HistoryKey,
    oldest_epoch: Epoch,
) -> Result<Option<Message>, StoreError> {
    let Some(record) = HISTORY.get(transaction, &key)? else { return Ok(None) };
    let Some(contact) = CONTACTS.get(transaction, &record.contact_id)? else { return Ok(None) };
    record.load_message(transaction, key, contact.name, oldest_epoch).map(Some)
}
