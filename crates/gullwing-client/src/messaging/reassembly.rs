//! The parts of long messages.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_delivery::inbox::{PendingMessage, ReceivedEnvelope};
use gullwing_delivery::receive::delete_parts;
use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::identity::Certificate;
use gullwing_protocol::message::{MessageId, MessageKind};
use gullwing_protocol::time::Epoch;
use itertools::Itertools as _;

use super::attribution::get_legacy_mailbox;
use crate::contacts;
use crate::model::event::MissingMessage;
use crate::model::ids::{ContactId, MailboxId};
use crate::received_ids::{is_message_blocked, is_message_delivered, record_missing_id};
use crate::store::{Index, PartitionedTable, StoreError, Table, Transaction};

const PARTIAL_MESSAGES: PartitionedTable<MessageId, PartialKey, PartialMessage> =
    PartitionedTable::backed_up("partial_messages_v4");
const PARTIAL_IDS: Index<ContactId, MessageId> = Index::backed_up("partial_ids_by_contact");
/// The bytes of each contact's partial messages that lack their first part, and under `None` those of all.
const UNIDENTIFIED_LENGTHS: Table<Option<ContactId>, u64> = Table::backed_up("unidentified_part_lengths");

/// The bytes that a partial message counts for beside its parts.
const RECORD_LENGTH: usize = 1024;

/// Only the parts with one key and one message id are joined.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct PartialKey {
    /// Another recipient of a message knows its id, and could otherwise add parts.
    pub sender: PartSender,
    /// Combining the parts of two local mailboxes would show their sender that both have one owner.
    pub mailbox_id: MailboxId,
    pub part_count: u16,
}

/// The sender of a part, and its format. Earlier releases split a message at other offsets.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum PartSender {
    Legacy(MailboxId),
    Device(Certificate),
}

/// The parts received so far.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PartialMessage {
    pub contact_id: Option<ContactId>,
    pub newest_epoch: Epoch,
    pub has_timer: bool,
    pub parts: BTreeMap<u16, (EnvelopeId, Vec<u8>)>,
}

impl PartialMessage {
    /// Returns the start of the body. That of a chunk identifies its file.
    pub(super) fn get_first_part(&self) -> Option<&[u8]> {
        self.parts.get(&0).map(|(_, body)| &**body)
    }

    /// Replaces each of the [`UNIDENTIFIED_LENGTHS`] that count this message by the result of `change` with its length.
    fn update_lengths(&self, transaction: &mut dyn Transaction, change: fn(u64, u64) -> u64) -> Result<(), StoreError> {
        let length = RECORD_LENGTH + self.parts.values().map(|(_, body)| body.len()).sum::<usize>();
        for key in
            [self.contact_id, None].iter().filter(|_| self.contact_id.is_some() && self.get_first_part().is_none())
        {
            match change(UNIDENTIFIED_LENGTHS.get(transaction, key)?.unwrap_or(0), length as u64) {
                0 => _ = UNIDENTIFIED_LENGTHS.delete(transaction, key)?,
                length => UNIDENTIFIED_LENGTHS.put(transaction, key, &length)?,
            }
        }
        Ok(())
    }

    /// Returns the envelopes and the body, if all `part_count` parts are present.
    pub(super) fn join_parts(&self, part_count: u16) -> Option<(Vec<EnvelopeId>, Vec<u8>)> {
        (self.parts.len() == usize::from(part_count)).then(|| {
            let (envelope_ids, bodies): (Vec<_>, Vec<_>) = self.parts.values().cloned().unzip();
            (envelope_ids, bodies.concat())
        })
    }
}

pub(crate) fn save_partial_message(
    transaction: &mut dyn Transaction,
    id: MessageId,
    key: PartialKey,
    partial: &PartialMessage,
) -> Result<(), StoreError> {
    if let Some(contact_id) = &partial.contact_id {
        PARTIAL_IDS.insert(transaction, contact_id, &id)?;
    }
    partial.update_lengths(transaction, u64::saturating_add)?;
    PARTIAL_MESSAGES.put(transaction, &id, &key, partial)
}

/// Returns the bytes of the partial messages that lack their first part, of the contact `id` or else of all.
pub(super) fn get_unidentified_length(
    transaction: &mut dyn Transaction,
    id: Option<ContactId>,
) -> Result<u64, StoreError> {
    Ok(UNIDENTIFIED_LENGTHS.get(transaction, &id)?.unwrap_or(0))
}

/// Deletes the partial messages with `id` that satisfy `predicate`, and returns them.
fn take_parts(
    transaction: &mut dyn Transaction,
    id: MessageId,
    predicate: impl Fn(&PartialKey, &PartialMessage) -> bool,
) -> Result<Vec<PartialMessage>, StoreError> {
    let (taken, remaining): (Vec<_>, Vec<_>) =
        PARTIAL_MESSAGES.list(transaction, &id)?.into_iter().partition(|(key, partial)| predicate(key, partial));
    for (key, partial) in &taken {
        PARTIAL_MESSAGES.delete(transaction, &id, key)?;
        partial.update_lengths(transaction, u64::saturating_sub)?;
        if let Some(contact_id) = &partial.contact_id
            && remaining.iter().all(|(_, other)| other.contact_id != partial.contact_id)
        {
            PARTIAL_IDS.remove(transaction, contact_id, &id)?;
        }
    }
    Ok(taken.into_iter().map(|(_, partial)| partial).collect())
}

fn build_key(mailbox_id: MailboxId, envelope: &OpenedEnvelope) -> PartialKey {
    let sender = get_legacy_mailbox(envelope).map_or(PartSender::Device(envelope.certificate), PartSender::Legacy);
    PartialKey { sender, mailbox_id, part_count: envelope.part.part_count }
}

/// Returns the parts of the message of `received` so far, with its own. [`save_parts`] stores the result.
pub(super) fn collect_parts(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    received: &ReceivedEnvelope<'_>,
) -> Result<PartialMessage, StoreError> {
    let (part, key) = (&received.content.part, build_key(mailbox_id, received.content));
    let mut partial =
        take_parts(transaction, part.seed.derive_id(), |other, _| *other == key)?.pop().unwrap_or_default();
    partial.newest_epoch = partial.newest_epoch.max(received.epoch);
    partial.has_timer |= part.header.timer_seconds.is_some();
    partial.parts.insert(part.part_index, (received.id, part.body.clone()));
    Ok(partial)
}

/// Stores `partial` if it is incomplete. Otherwise deletes its sender's other parts of the message, which it has sealed
/// again after a move or an upgrade.
pub(super) fn save_parts(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    envelope: &OpenedEnvelope,
    partial: &PartialMessage,
) -> Result<(), StoreError> {
    let (id, key) = (envelope.part.seed.derive_id(), build_key(mailbox_id, envelope));
    if partial.parts.len() < key.part_count.into() {
        return save_partial_message(transaction, id, key, partial);
    }
    let has_same_sender = |other_key: &PartialKey, other: &PartialMessage| {
        // Each identity needs its own copy of a chunk.
        (other_key.mailbox_id == mailbox_id || envelope.part.kind != MessageKind::FILE_CHUNK)
            && (other_key.sender == key.sender
                || (partial.contact_id.is_some() && other.contact_id == partial.contact_id))
    };
    take_parts(transaction, id, has_same_sender).map(drop)
}

/// Erases the remaining parts of the delivered message `id`.
pub(crate) fn delete_message_parts(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    take_parts(transaction, id, |_, _| true).map(drop)
}

/// Erases the parts from `contact_id`. A message that is saved later still arrives.
pub(crate) fn delete_contact_parts(transaction: &mut dyn Transaction, contact_id: ContactId) -> Result<(), StoreError> {
    let ids = PARTIAL_IDS.list(transaction, &contact_id)?;
    discard_messages(transaction, &ids, |partial| partial.contact_id == Some(contact_id))
}

/// Erases the partial messages with `ids` that satisfy `predicate`. One that is saved again still arrives.
pub(crate) fn discard_messages(
    transaction: &mut dyn Transaction,
    ids: &[MessageId],
    predicate: impl Fn(&PartialMessage) -> bool,
) -> Result<(), StoreError> {
    let mut envelope_ids = BTreeSet::new();
    for &id in ids {
        let partials = take_parts(transaction, id, |_, partial| predicate(partial))?;
        if !partials.is_empty() && !is_message_delivered(transaction, id)? {
            envelope_ids.extend(partials.iter().flat_map(|partial| partial.parts.values()).map(|(id, _)| *id));
        }
    }
    // This reads whole tables, so it runs once.
    delete_parts(transaction, &envelope_ids)
}

/// Returns the partial messages that have a timer.
pub(crate) fn list_timed_ids(transaction: &mut dyn Transaction) -> Result<Vec<MessageId>, StoreError> {
    PARTIAL_MESSAGES.filter_map_all(transaction, |(id, _), partial| partial.has_timer.then_some(id))
}

pub(super) fn reassign_contact_parts(
    transaction: &mut dyn Transaction,
    source_id: ContactId,
    target_id: ContactId,
) -> Result<(), StoreError> {
    for id in PARTIAL_IDS.delete_partition(transaction, &source_id)? {
        for (key, partial) in PARTIAL_MESSAGES.list(transaction, &id)? {
            if partial.contact_id == Some(source_id) {
                partial.update_lengths(transaction, u64::saturating_sub)?;
                save_partial_message(transaction, id, key, &PartialMessage { contact_id: Some(target_id), ..partial })?;
            }
        }
    }
    Ok(())
}

pub(crate) fn list_pending_messages(transaction: &mut dyn Transaction) -> Result<Vec<PendingMessage>, StoreError> {
    let summarize = |(id, key): (_, PartialKey), partial: PartialMessage| {
        let (epoch, available_count) = (partial.newest_epoch, partial.parts.len());
        Some((
            (id, key.mailbox_id),
            PendingMessage { id: Some(id), epoch, available_count, required_count: key.part_count.into() },
        ))
    };
    let (records, mut messages) = (PARTIAL_MESSAGES.filter_map_all(transaction, summarize)?, Vec::new());
    for ((id, mailbox_id), message) in records.into_iter().unique_by(|(key, _)| *key) {
        if !is_message_delivered(transaction, id)? && !is_message_blocked(transaction, mailbox_id, id)? {
            messages.push(message);
        }
    }
    Ok(messages)
}

pub(crate) fn has_expired_messages(transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<bool, StoreError> {
    Ok(!list_expired_keys(transaction, oldest_epoch)?.is_empty())
}

fn list_expired_keys(
    transaction: &mut dyn Transaction,
    oldest_epoch: Epoch,
) -> Result<Vec<(MessageId, PartialKey)>, StoreError> {
    PARTIAL_MESSAGES.filter_map_all(transaction, |key, partial| (partial.newest_epoch < oldest_epoch).then_some(key))
}

/// Deletes the partial messages of the epochs before `oldest_epoch`, and returns those that were not reported before.
pub(crate) fn take_expired_messages(
    transaction: &mut dyn Transaction,
    oldest_epoch: Epoch,
) -> Result<Vec<MissingMessage>, StoreError> {
    let mut messages = Vec::new();
    for (id, key) in list_expired_keys(transaction, oldest_epoch)? {
        for partial in take_parts(transaction, id, |other_key, _| *other_key == key)? {
            if record_missing_id(transaction, id)? {
                let contact = partial.contact_id.map_or(Ok(None), |id| contacts::get_contact(transaction, id))?;
                let contact = contact.map(|contact| contact.name);
                messages.push(MissingMessage { id: Some(id), contact, epoch: Some(partial.newest_epoch) });
            }
        }
    }
    Ok(messages)
}
