//! The parts of long messages. They are joined by their sender's mailbox, whichever contact that stands for.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::message::{MessageId, MessagePart};
use gullwing_protocol::time::Epoch;
use itertools::Itertools as _;

use super::{BLOCKED_IDS, is_message_delivered};
use crate::contacts::{Arrival, ContactRecord, find_owner};
use crate::event::PendingMessage;
use crate::mailboxes::{MAILBOXES, MailboxId};
use crate::receive::forget_parts;
use crate::store::{StoreError, Table, Transaction};

pub(crate) const PARTIAL_MESSAGES: Table<PartialKey, PartialMessage> = Table::new("partial_messages_v3");

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct PartialKey {
    /// Another recipient of a message knows its id, and could otherwise add parts.
    pub sender_id: MailboxId,
    /// Combining the parts of two local mailboxes would show their sender that both have one owner.
    pub mailbox_id: MailboxId,
    pub id: MessageId,
    pub part_count: u16,
}

/// The parts received so far.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct PartialMessage {
    pub newest_epoch: Epoch,
    /// Each body with its envelope. Older stores have the token id there, which is only reported.
    pub parts: BTreeMap<u16, (EnvelopeId, Vec<u8>)>,
}

impl PartialMessage {
    /// Returns the envelopes and the body.
    pub(crate) fn join_parts(self) -> (Vec<EnvelopeId>, Vec<u8>) {
        let (envelope_ids, bodies): (Vec<_>, Vec<_>) = self.parts.into_values().unzip();
        (envelope_ids, bodies.concat())
    }
}

/// Stores the part of `arrival`, or returns all parts if it is the last.
pub(super) fn add_part(
    transaction: &mut dyn Transaction,
    arrival: Arrival<'_>,
    envelope_id: EnvelopeId,
) -> Result<Option<PartialMessage>, StoreError> {
    let MessagePart { seed, part_index, part_count, ref body, .. } = arrival.envelope.part;
    let sender_id = (&arrival.envelope.sender).into();
    let key = PartialKey { sender_id, mailbox_id: arrival.mailbox_id, id: seed.derive_id(), part_count };
    let mut partial = PARTIAL_MESSAGES.get(transaction, &key)?.unwrap_or_default();
    partial.newest_epoch = partial.newest_epoch.max(arrival.epoch);
    partial.parts.insert(part_index, (envelope_id, body.clone()));
    if partial.parts.len() < part_count.into() {
        return PARTIAL_MESSAGES.put(transaction, &key, &partial).map(|()| None);
    }
    if part_count > 1 {
        // A sender that learns of a move seals its pending message again, for the new mailbox.
        for (mailbox_id, _) in MAILBOXES.list(transaction)? {
            PARTIAL_MESSAGES.delete(transaction, &PartialKey { mailbox_id, ..key })?;
        }
    }
    Ok(Some(partial))
}

/// Erases the parts from the mailboxes that `contact` owns. A message that is saved later still arrives.
pub(crate) fn delete_partial_messages(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
) -> Result<(), StoreError> {
    for (key, partial) in PARTIAL_MESSAGES.list(transaction)? {
        if find_owner(transaction, key.sender_id)?.is_some_and(|owner| owner.id == contact.id)
            || (contact.has_had_mailbox(key.sender_id) && is_message_delivered(transaction, key.id)?)
        {
            PARTIAL_MESSAGES.delete(transaction, &key)?;
            if !is_message_delivered(transaction, key.id)? {
                forget_parts(transaction, &partial.parts.values().map(|(id, _)| *id).collect())?;
            }
        }
    }
    Ok(())
}

pub(crate) fn list_pending_messages(transaction: &mut dyn Transaction) -> Result<Vec<PendingMessage>, StoreError> {
    let mut messages = Vec::new();
    for (key, partial) in PARTIAL_MESSAGES.list(transaction)?.into_iter().unique_by(|(key, _)| (key.mailbox_id, key.id))
    {
        if !is_message_delivered(transaction, key.id)?
            && !BLOCKED_IDS.contains(transaction, &(key.mailbox_id, key.id))?
        {
            messages.push(PendingMessage {
                id: Some(key.id),
                epoch: partial.newest_epoch,
                available_count: partial.parts.len(),
                required_count: key.part_count.into(),
            });
        }
    }
    Ok(messages)
}
