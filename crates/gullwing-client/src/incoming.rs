//! The transaction that turns a decrypted envelope into history entries and events.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::message::{MessageId, MessageKind, MessagePart};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::TokenId;

use crate::contacts::{CONTACTS, ContactId, identify_sender};
use crate::event::{Delivery, Event, MissingMessage, PendingMessage};
use crate::history::{HISTORY, HistoryRecord, MessageDirection};
use crate::mailboxes::{MAILBOXES, MailboxId, MailboxRecord};
use crate::store::{StoreError, Table, Transaction};

/// Never deleted, because a sender may seal a pending message again in any later epoch. Only the two parties know
/// an id, so nobody else can suppress a message by using its id first.
const DELIVERED_IDS: Table<MessageId, ()> = Table::new("delivered_ids");
const PARTIAL_MESSAGES: Table<(ContactId, MailboxId, MessageId, u16), PartialMessage> = Table::new("partial_messages");

/// The tables that a backup needs in order to deliver nothing twice.
pub(crate) const BACKUP_TABLES: &[&str] = &[DELIVERED_IDS.name(), PARTIAL_MESSAGES.name()];

/// The parts received so far, keyed by sender, receiving mailbox, message id and part count. Combining the parts of two
/// mailboxes would show their sender that both have one owner.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct PartialMessage {
    newest_epoch: Epoch,
    parts: BTreeMap<u16, (TokenId, Vec<u8>)>,
}

/// Applies `envelope`, which arrived in `mailbox` for `epoch`. Returns the events to emit after the commit.
pub(crate) fn accept_envelope(
    transaction: &mut dyn Transaction,
    mailbox: &MailboxRecord,
    epoch: Epoch,
    envelope: &OpenedEnvelope,
    token_id: TokenId,
) -> Result<Vec<Event>, StoreError> {
    let MessagePart { seed, kind, sent_at, part_index, part_count, ref body } = envelope.part;
    let id = seed.derive_id();
    if DELIVERED_IDS.contains(transaction, &id)? {
        return Ok(Vec::new());
    }
    let mailbox_id = mailbox.id;
    let Some(mut contact) = identify_sender(transaction, envelope, mailbox_id)? else { return Ok(Vec::new()) };
    if kind == MessageKind::Control {
        contact.apply_envelope(envelope, epoch, mailbox_id, false);
        return contact.save(transaction).map(|()| Vec::new());
    }

    let partial_key = (contact.id, mailbox_id, id, part_count);
    let mut partial = PARTIAL_MESSAGES.get(transaction, &partial_key)?.unwrap_or_default();
    partial.newest_epoch = partial.newest_epoch.max(epoch);
    partial.parts.insert(part_index, (token_id, body.clone()));
    let is_complete = partial.parts.len() == usize::from(part_count);
    contact.apply_envelope(envelope, epoch, mailbox_id, is_complete);
    contact.save(transaction)?;
    if !is_complete {
        PARTIAL_MESSAGES.put(transaction, &partial_key, &partial)?;
        return Ok(Vec::new());
    }
    // A sender that learns of a move seals its pending message again, for the new mailbox.
    for (mailbox_id, _) in MAILBOXES.list(transaction)? {
        PARTIAL_MESSAGES.delete(transaction, &(contact.id, mailbox_id, id, part_count))?;
    }

    let (token_ids, bodies): (Vec<_>, Vec<_>) = partial.parts.into_values().unzip();
    let record = HistoryRecord {
        contact_id: contact.id,
        mailbox: mailbox.name.clone(),
        timestamp: sent_at,
        body: bodies.concat(),
    };
    let history_key = (MessageDirection::Incoming, id);
    HISTORY.put(transaction, &history_key, &record)?;
    DELIVERED_IDS.put(transaction, &id, &())?;
    Ok(vec![Event::Delivered(Delivery { message: record.into_message(history_key, contact.name), token_ids })])
}

pub(crate) fn is_message_delivered(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    DELIVERED_IDS.contains(transaction, &id)
}

pub(crate) fn list_pending_messages(transaction: &mut dyn Transaction) -> Result<Vec<PendingMessage>, StoreError> {
    let reports =
        PARTIAL_MESSAGES.list(transaction)?.into_iter().map(|((.., id, part_count), partial)| PendingMessage {
            id: Some(id),
            epoch: partial.newest_epoch,
            available_count: partial.parts.len(),
            required_count: part_count.into(),
        });
    Ok(reports.collect())
}

/// Deletes and returns the partial messages that have no part of `oldest_epoch` or later.
pub(crate) fn delete_expired_records(
    transaction: &mut dyn Transaction,
    oldest_epoch: Epoch,
) -> Result<Vec<MissingMessage>, StoreError> {
    let mut messages = Vec::new();
    for (key @ (contact_id, _, id, _), partial) in PARTIAL_MESSAGES.list(transaction)? {
        if partial.newest_epoch < oldest_epoch {
            PARTIAL_MESSAGES.delete(transaction, &key)?;
            let contact = CONTACTS.get(transaction, &contact_id)?.map(|contact| contact.name);
            messages.push(MissingMessage { id: Some(id), contact, epoch: Some(partial.newest_epoch) });
        }
    }
    Ok(messages)
}
