//! The received messages that the history does not list yet, because something that they depend on has not arrived.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_delivery::receive::delete_tag_keys;
use gullwing_protocol::message::{MessageId, MessageKind};
use gullwing_protocol::time::{Epoch, Timestamp};

use crate::files::release_file;
use crate::history::{HistoryRecord, Origin};
use crate::identities::{list_mailbox_identities, list_mailboxes};
use crate::limits::{MAX_STRANGER_WITHHELD_LENGTH, MAX_TOTAL_WITHHELD_LENGTH};
use crate::model::ids::{ContactId, ConversationId, LocalIdentityId};
use crate::received_ids::delete_delivery;
use crate::store::{Index, Order, StoreError, Table, Transaction};

const MESSAGES: Table<MessageId, WithheldMessage> = Table::backed_up("withheld_messages");
/// By the ids of [`HistoryRecord::list_partitions`].
const IDS_BY_PARTITION: Index<ContactId, MessageId> = Index::backed_up("withheld_ids_by_partition");
const FILE_IDS: Table<MessageId, ()> = Table::backed_up("withheld_file_ids");
const IDS_BY_EXPIRY: Index<(), (Timestamp, MessageId)> = Index::backed_up("withheld_ids_by_expiry");
/// The bytes of each contact's messages to groups, and under `None` those of all.
const LENGTHS: Table<Option<ContactId>, u64> = Table::backed_up("withheld_lengths");

/// The bytes that a message counts for beside its body.
const RECORD_LENGTH: u64 = 1024;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct WithheldMessage {
    pub record: HistoryRecord,
    /// That of an instruction also has what its envelope has shown.
    pub body: Vec<u8>,
    /// The local identity that has received it, and the epoch of its envelope.
    pub arrival: (LocalIdentityId, Epoch),
    pub requests_confirmation: bool,
    pub expires_at: Timestamp,
}

impl WithheldMessage {
    pub(crate) fn is_instruction(&self) -> bool {
        self.record.kind == MessageKind::INSTRUCTION
    }

    /// Returns its timestamp, or the time of its arrival if that is earlier.
    pub(crate) fn get_written_time(&self) -> Timestamp {
        self.record.origin.map_or(self.record.timestamp, |origin| origin.order.written_at)
    }

    /// Replaces each of the [`LENGTHS`] that count this message by the result of `change` with its length.
    fn update_lengths(&self, transaction: &mut dyn Transaction, change: fn(u64, u64) -> u64) -> Result<(), StoreError> {
        for key in [Some(self.record.contact_id), None].iter().filter(|_| self.record.group_id.is_some()) {
            match change(LENGTHS.get(transaction, key)?.unwrap_or(0), RECORD_LENGTH + self.body.len() as u64) {
                0 => _ = LENGTHS.delete(transaction, key)?,
                length => LENGTHS.put(transaction, key, &length)?,
            }
        }
        Ok(())
    }

    pub(crate) fn load(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Self>, StoreError> {
        MESSAGES.get(transaction, &id)
    }

    pub(crate) fn insert(&self, transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
        self.record.file_key.map(|_| FILE_IDS.put(transaction, &id, &())).transpose()?;
        for partition in self.record.list_partitions().flatten() {
            IDS_BY_PARTITION.insert(transaction, &partition, &id)?;
        }
        IDS_BY_EXPIRY.insert(transaction, &(), &(self.expires_at, id))?;
        self.update_lengths(transaction, u64::saturating_add)?;
        MESSAGES.put(transaction, &id, self)
    }

    /// Deletes the message `id`, and returns it.
    pub(crate) fn take(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Self>, StoreError> {
        let Some(message) = Self::load(transaction, id)? else { return Ok(None) };
        for partition in message.record.list_partitions().flatten() {
            IDS_BY_PARTITION.remove(transaction, &partition, &id)?;
        }
        IDS_BY_EXPIRY.remove(transaction, &(), &(message.expires_at, id))?;
        message.update_lengths(transaction, u64::saturating_sub)?;
        FILE_IDS.delete(transaction, &id)?;
        MESSAGES.delete(transaction, &id).map(|_| Some(message))
    }
}

pub(crate) fn list_ids(transaction: &mut dyn Transaction, partition: ContactId) -> Result<Vec<MessageId>, StoreError> {
    IDS_BY_PARTITION.list(transaction, &partition)
}

pub(crate) fn list_messages(
    transaction: &mut dyn Transaction,
) -> Result<Vec<(MessageId, WithheldMessage)>, StoreError> {
    MESSAGES.list(transaction)
}

/// Returns whether the messages of the stranger `id` to groups, or those of all senders, take more than their quota.
pub(crate) fn exceeds_quota(transaction: &mut dyn Transaction, id: ContactId) -> Result<bool, StoreError> {
    Ok(LENGTHS.get(transaction, &Some(id))? > Some(MAX_STRANGER_WITHHELD_LENGTH)
        || LENGTHS.get(transaction, &None)? > Some(MAX_TOTAL_WITHHELD_LENGTH))
}

pub(crate) fn list_expired_ids(
    transaction: &mut dyn Transaction,
    now: Timestamp,
) -> Result<Vec<MessageId>, StoreError> {
    let keys = IDS_BY_EXPIRY.list_range(transaction, &(), ..(now, MessageId([0; 16])), Order::Ascending, usize::MAX)?;
    Ok(keys.into_iter().map(|(_, id)| id).collect())
}

pub(crate) fn delete_messages(transaction: &mut dyn Transaction, ids: &[MessageId]) -> Result<(), StoreError> {
    let mut identity_ids = Vec::new();
    for id in ids {
        if let Some(message) = WithheldMessage::take(transaction, *id)? {
            release_file(transaction, message.record.file_key)?;
            identity_ids.extend(message.record.file_key.map(|_| message.arrival.0));
        }
        delete_delivery(transaction, *id)?;
    }
    if identity_ids.is_empty() {
        return Ok(());
    }
    // A repeat of a file's part would be deleted as superseded if a fetch found it before all its fragments were stored.
    let mut mailbox_ids = Vec::new();
    for mailbox in list_mailboxes(transaction)? {
        let is_affected = list_mailbox_identities(transaction, mailbox.id)?.iter().any(|id| identity_ids.contains(id));
        mailbox_ids.extend(is_affected.then_some(mailbox.id));
    }
    delete_tag_keys(transaction, &mailbox_ids)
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
