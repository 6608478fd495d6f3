//! The transaction that turns a decrypted envelope into history entries and events.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::message::{ConversationHeader, MessageId, MessageKind, MessagePart};
use gullwing_protocol::time::Epoch;

use crate::Client;
use crate::contacts::{Arrival, CONTACTS, ContactId, ContactRecord, EARLY_MOVES, FORMER_MAILBOXES};
use crate::conversation::{Conversation, record_untracked_sequence};
use crate::delivery_reports::confirm_message;
use crate::event::{Delivery, Event, MissingMessage, PendingMessage};
use crate::event_log::append_events;
use crate::history::{HistoryRecord, MessageDirection, SenderOrder};
use crate::mailboxes::{MAILBOXES, MailboxId, MailboxRecord};
use crate::outbox::{delete_expired_submissions, queue_confirmation, queue_resend};
use crate::store::{StoreError, Table, Transaction};

/// Never deleted, because a sender may seal a pending message again in any later epoch. Only the two parties know
/// an id, so nobody else can suppress a message by using its id first.
const DELIVERED_IDS: Table<MessageId, ()> = Table::new("delivered_ids");
/// The messages that were reported as missing, or discarded because of a block. Neither is reported afterwards.
const MISSING_IDS: Table<MessageId, ()> = Table::new("missing_ids");
const PARTIAL_MESSAGES: Table<(ContactId, MailboxId, MessageId, u16), PartialMessage> = Table::new("partial_messages");

/// The tables that a backup needs in order to deliver nothing twice.
pub(crate) const BACKUP_TABLES: &[&str] = &[DELIVERED_IDS.name(), MISSING_IDS.name(), PARTIAL_MESSAGES.name()];

/// The parts received so far, keyed by sender, receiving mailbox, message id and part count. Combining the parts of two
/// mailboxes would show their sender that both have one owner.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct PartialMessage {
    newest_epoch: Epoch,
    /// Each body with its envelope. Older stores have the token id there, which is only reported.
    parts: BTreeMap<u16, (EnvelopeId, Vec<u8>)>,
}

/// Applies `envelope`, which arrived in `mailbox` for `epoch`. Returns the events to emit after the commit.
pub(crate) fn accept_envelope(
    client: &Client,
    transaction: &mut dyn Transaction,
    mailbox: &MailboxRecord,
    epoch: Epoch,
    envelope: &OpenedEnvelope,
    envelope_id: EnvelopeId,
) -> Result<Vec<Event>, StoreError> {
    let (arrival, part) = (Arrival { envelope, mailbox_id: mailbox.id, epoch }, &envelope.part);
    let (id, is_content) = (part.seed.derive_id(), part.kind == MessageKind::Content);
    let is_new_content = is_content && !DELIVERED_IDS.contains(transaction, &id)?;
    let mut events = Vec::new();
    let sender = arrival.identify_sender(transaction, is_new_content, &mut events)?;
    if is_new_content && sender.as_ref().is_none_or(|contact| contact.is_blocked) {
        MISSING_IDS.put(transaction, &id, &())?;
    }
    let Some(mut contact) = sender else {
        record_untracked_sequence(transaction, part.header.as_ref().map_or(0, |header| header.sequence))?;
        return Ok(events);
    };
    let mut conversation = Conversation::load(transaction, contact.get_conversation_id_at(mailbox.id))?;
    // A message that another conversation has delivered is acknowledged like a new one, so that its sender cannot tell.
    let is_unacknowledged = part.header.as_ref().is_some_and(|header| !conversation.received.contains(header.sequence));
    let parts = match is_content && !contact.is_blocked && (is_new_content || is_unacknowledged) {
        true => add_part(transaction, contact.id, arrival, envelope_id)?,
        false => None,
    };
    arrival.update_contact(transaction, &mut contact, is_new_content && parts.is_some(), &mut events)?;

    if envelope.previous_sender.is_some() {
        // A move can have changed the conversation.
        conversation = Conversation::load(transaction, conversation.id)?;
    }
    let mut order = SenderOrder::from_timestamp(conversation.id, part.sent_at);
    if let Some(header) = &part.header {
        if parts.is_some() {
            let has_changed_keys =
                header.move_count > 0 || FORMER_MAILBOXES.contains(transaction, &MailboxId::from(&envelope.sender))?;
            conversation.initialize_received_log(transaction, header.sequence, has_changed_keys)?;
            conversation.received.insert_message(id, header, client.parameters().calendar.get_expiry(epoch));
        }
        events.extend(apply_header(client, transaction, &contact, &mut conversation, envelope, header)?);
        conversation.save(transaction)?;
        order = SenderOrder::from_sequence(conversation.id, conversation.received.generation(), header.sequence);
    }
    if let Some(parts) = parts.filter(|_| is_new_content) {
        let (envelope_ids, bodies): (Vec<_>, Vec<_>) = parts.parts.into_values().unzip();
        let (key, body) = ((MessageDirection::Incoming, id), bodies.concat());
        let (mailbox, timestamp) = (mailbox.name.clone(), part.sent_at);
        let record = HistoryRecord { contact_id: contact.id, mailbox, timestamp, order: Some(order) };
        record.insert(transaction, key, &body)?;
        DELIVERED_IDS.put(transaction, &id, &())?;
        events.push(Event::Delivered(Delivery {
            message: record.into_message(key, contact.name, body),
            envelope_ids,
            order,
        }));
    }
    append_events(transaction, events)
}

/// Stores the part of `arrival`, or returns all parts if it is the last.
fn add_part(
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
    arrival: Arrival<'_>,
    envelope_id: EnvelopeId,
) -> Result<Option<PartialMessage>, StoreError> {
    let MessagePart { seed, part_index, part_count, ref body, .. } = arrival.envelope.part;
    let build_key = |mailbox_id| (contact_id, mailbox_id, seed.derive_id(), part_count);
    let mut partial = PARTIAL_MESSAGES.get(transaction, &build_key(arrival.mailbox_id))?.unwrap_or_default();
    partial.newest_epoch = partial.newest_epoch.max(arrival.epoch);
    partial.parts.insert(part_index, (envelope_id, body.clone()));
    if partial.parts.len() < part_count.into() {
        return PARTIAL_MESSAGES.put(transaction, &build_key(arrival.mailbox_id), &partial).map(|()| None);
    }
    if part_count > 1 {
        // A sender that learns of a move seals its pending message again, for the new mailbox.
        for (mailbox_id, _) in MAILBOXES.list(transaction)? {
            PARTIAL_MESSAGES.delete(transaction, &build_key(mailbox_id))?;
        }
    }
    Ok(Some(partial))
}

/// Applies the acknowledgements and requests of the `header` of `envelope`. Returns the events of confirmed messages.
fn apply_header(
    client: &Client,
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
    conversation: &mut Conversation,
    envelope: &OpenedEnvelope,
    header: &ConversationHeader,
) -> Result<Vec<Event>, StoreError> {
    let mut events = Vec::new();
    if contact.is_blocked {
        conversation.received.ignore_messages(header.sequence);
        return Ok(events);
    }
    conversation
        .received
        .record_saved_messages(header.saved_sequence, envelope.part.sent_at.min(client.router().now()));
    if envelope.sender != contact.link.keys {
        return Ok(events);
    }
    let messages = conversation.apply_acknowledgements(transaction, &header.acknowledged_ranges)?;
    for id in messages.newly_confirmed_ids {
        events.extend(confirm_message(transaction, id)?);
    }
    messages.missing_ids.into_iter().try_for_each(|id| queue_resend(client, transaction, id))?;
    if header.requests_confirmation && conversation.received.contains(header.sequence) {
        queue_confirmation(client, transaction, contact, conversation)?;
    }
    Ok(events)
}

/// Attributes the partial messages of the contact `source_id` to `contact_id`, or without one deletes them.
pub(crate) fn reassign_partial_messages(
    transaction: &mut dyn Transaction,
    source_id: ContactId,
    contact_id: Option<ContactId>,
) -> Result<(), StoreError> {
    let records = PARTIAL_MESSAGES.list(transaction)?.into_iter();
    for (key @ (_, mailbox_id, id, part_count), partial) in records.filter(|(key, _)| key.0 == source_id) {
        PARTIAL_MESSAGES.delete(transaction, &key)?;
        if let Some(contact_id) = contact_id {
            PARTIAL_MESSAGES.put(transaction, &(contact_id, mailbox_id, id, part_count), &partial)?;
        }
    }
    Ok(())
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

/// Deletes the records of the epochs before `oldest_epoch`. Returns the partial messages among them that were not
/// reported as missing before.
pub(crate) fn delete_expired_records(
    transaction: &mut dyn Transaction,
    oldest_epoch: Epoch,
) -> Result<Vec<MissingMessage>, StoreError> {
    EARLY_MOVES.delete_matching(transaction, |_, early_move| early_move.departure.epoch < oldest_epoch)?;
    delete_expired_submissions(transaction, oldest_epoch)?;
    let mut messages = Vec::new();
    for (key @ (contact_id, _, id, _), partial) in PARTIAL_MESSAGES.list(transaction)? {
        if partial.newest_epoch < oldest_epoch
            && PARTIAL_MESSAGES.delete(transaction, &key)?
            && record_missing_id(transaction, id)?
        {
            let contact = CONTACTS.get(transaction, &contact_id)?.map(|contact| contact.name);
            messages.push(MissingMessage { id: Some(id), contact, epoch: Some(partial.newest_epoch) });
        }
    }
    append_events(transaction, messages.iter().cloned().map(Event::Missing).collect())?;
    Ok(messages)
}

/// Returns whether the message `id` should be reported as missing, which is true at most once.
pub(crate) fn record_missing_id(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    if DELIVERED_IDS.contains(transaction, &id)? || MISSING_IDS.contains(transaction, &id)? {
        return Ok(false);
    }
    MISSING_IDS.put(transaction, &id, &()).map(|()| true)
}
