//! The received messages that the history does not list yet, because something that they depend on has not arrived.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::{Epoch, Timestamp};

use crate::files::release_file;
use crate::history::{HistoryRecord, Origin};
use crate::model::ids::{ContactId, ConversationId, LocalIdentityId};
use crate::received_ids::delete_delivery;
use crate::store::{Index, Order, StoreError, Table, Transaction};

const MESSAGES: Table<MessageId, WithheldMessage> = Table::backed_up("withheld_messages");
/// By the ids of [`HistoryRecord::list_partitions`].
const IDS_BY_PARTITION: Index<ContactId, MessageId> = Index::backed_up("withheld_ids_by_partition");
const FILE_IDS: Table<MessageId, ()> = Table::backed_up("withheld_file_ids");
const IDS_BY_EXPIRY: Index<(), (Timestamp, MessageId)> = Index::backed_up("withheld_ids_by_expiry");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct WithheldMessage {
    pub record: HistoryRecord,
    pub body: Vec<u8>,
    /// The local identity that has received it, and the epoch of its envelope.
    pub arrival: (LocalIdentityId, Epoch),
    pub requests_confirmation: bool,
    pub expires_at: Timestamp,
}

impl WithheldMessage {
    pub(crate) fn load(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Self>, StoreError> {
        MESSAGES.get(transaction, &id)
    }

    pub(crate) fn insert(&self, transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
        self.record.file_key.map(|_| FILE_IDS.put(transaction, &id, &())).transpose()?;
        for partition in self.record.list_partitions().flatten() {
            IDS_BY_PARTITION.insert(transaction, &partition, &id)?;
        }
        IDS_BY_EXPIRY.insert(transaction, &(), &(self.expires_at, id))?;
        MESSAGES.put(transaction, &id, self)
    }

    /// Deletes the message `id`, and returns it.
    pub(crate) fn take(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Self>, StoreError> {
        let Some(message) = Self::load(transaction, id)? else { return Ok(None) };
        for partition in message.record.list_partitions().flatten() {
            IDS_BY_PARTITION.remove(transaction, &partition, &id)?;
        }
        IDS_BY_EXPIRY.remove(transaction, &(), &(message.expires_at, id))?;
        FILE_IDS.delete(transaction, &id)?;
        MESSAGES.delete(transaction, &id).map(|_| Some(message))
    }
}

pub(crate) fn list_ids(transaction: &mut dyn Transaction, partition: ContactId) -> Result<Vec<MessageId>, StoreError> {
    IDS_BY_PARTITION.list(transaction, &partition)
}

pub(crate) fn list_expired_ids(
    transaction: &mut dyn Transaction,
    now: Timestamp,
) -> Result<Vec<MessageId>, StoreError> {
    let keys = IDS_BY_EXPIRY.list_range(transaction, &(), ..(now, MessageId([0; 16])), Order::Ascending, usize::MAX)?;
    Ok(keys.into_iter().map(|(_, id)| id).collect())
}

pub(crate) fn delete_messages(transaction: &mut dyn Transaction, ids: &[MessageId]) -> Result<(), StoreError> {
    for id in ids {
        let file_key = WithheldMessage::take(transaction, *id)?.and_then(|message| message.record.file_key);
        release_file(transaction, file_key)?;
        delete_delivery(transaction, *id)?;
    }
    Ok(())
}

/// Like [`crate::history::reassign_history`].
pub(crate) fn reassign_messages(
    transaction: &mut dyn Transaction,
    source_id: ContactId,
    contact_id: ContactId,
    map_conversation: impl Fn(ConversationId) -> ConversationId,
) -> Result<(), StoreError> {
    for partition in crate::history::list_contact_partitions(source_id) {
        for id in list_ids(transaction, partition)? {
            let Some(mut message) = WithheldMessage::take(transaction, id)? else { continue };
            let map_origin =
                |origin: Origin| Origin { conversation_id: map_conversation(origin.conversation_id), ..origin };
            (message.record.contact_id, message.record.origin) = (contact_id, message.record.origin.map(map_origin));
            message.insert(transaction, id)?;
        }
    }
    Ok(())
}

pub(crate) fn list_file_ids(transaction: &mut dyn Transaction) -> Result<Vec<MessageId>, StoreError> {
    Ok(FILE_IDS.list(transaction)?.into_iter().map(|(id, ())| id).collect())
}
