//! The transaction that turns a decrypted envelope into history entries and events.

mod reassembly;

use gullwing_delivery::inbox::{Acceptance, ReceivedEnvelope};
use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::message::{ConversationHeader, MessageId, MessageKind, MessageReference, MessageSeed};
use gullwing_protocol::time::{Epoch, Timestamp};

use self::reassembly::add_part;
pub(crate) use self::reassembly::{
    PARTIAL_MESSAGES, PartialKey, PartialMessage, delete_partial_messages, list_pending_messages,
};
use crate::Client;
use crate::contacts::{
    Arrival, CONFIRMATION_REQUESTS, CONTACTS, ContactRecord, FORMER_MAILBOXES, RECENT_MESSAGES, Sender, delete_proofs,
    find_owner,
};
use crate::conversation::{Conversation, WITHDRAWALS, record_untracked_sequence};
use crate::delivery_reports::{
    CONFIRMATION_SOURCES, ConfirmationSource, erase_expired_seeds, record_acknowledgements, take_reversion_events,
};
use crate::event::{ContactChangeReason, Delivery, Event, MissingMessage};
use crate::event_log::append_events;
use crate::history::{HistoryRecord, MessageDirection, SenderOrder, find_delivery};
use crate::mailboxes::{MAILBOXES, MailboxId, MailboxRecord};
use crate::outbox::{
    delete_expired_submissions, queue_confirmation, repeat_acknowledged_notice, repeat_notices_after_moves,
};
use crate::store::{StoreError, Table, Transaction};

/// Never deleted, because a sender may seal a pending message again in any later epoch.
const DELIVERED_IDS: Table<MessageId, ()> = Table::new("delivered_ids");
/// The messages that were reported as missing, or discarded because of a block. Neither is reported afterwards.
const MISSING_IDS: Table<MessageId, ()> = Table::new("missing_ids");
/// The messages that were discarded because of a block. They and their predecessors are not requested again.
const BLOCKED_IDS: Table<(MailboxId, MessageId), ()> = Table::new("blocked_ids");
/// The hash of each delivered message's seed and body. The seed is not stored, so no guess of the body can be tested.
const CONTENT_HASHES: Table<MessageId, MessageId> = Table::new("content_hashes");
/// The messages that a migration has added to the history, which the next complete poll reports.
pub(crate) const RECOVERED_IDS: Table<MessageId, ()> = Table::new("recovered_ids");
/// The latest header of the current backlog, with its time, from each sender to which further notices may yet move a
/// contact, or move it back. The key is the sender and the local mailbox.
pub(crate) const PENDING_HEADERS: Table<(MailboxId, MailboxId), (Timestamp, ConversationHeader)> =
    Table::new("pending_headers");

/// The tables that a backup needs in order to deliver nothing twice.
pub(crate) const BACKUP_TABLES: &[&str] = &[
    DELIVERED_IDS.name(),
    MISSING_IDS.name(),
    BLOCKED_IDS.name(),
    CONTENT_HASHES.name(),
    RECOVERED_IDS.name(),
    PARTIAL_MESSAGES.name(),
];

/// Applies `envelope`, which arrived in the mailbox `mailbox_id`, and adds the events to emit after the commit.
pub(crate) fn accept_received_envelope(
    client: &Client,
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    envelope: &ReceivedEnvelope<'_>,
    events: &mut Vec<Event>,
) -> Result<Acceptance, StoreError> {
    // A concurrent poll may have erased the mailbox with its last epoch.
    let Some(mailbox) = MAILBOXES.get(transaction, &mailbox_id)? else {
        return Ok(Acceptance { has_delivered: false, is_complete: false, related_mailbox_ids: Vec::new() });
    };
    let new_events = accept_envelope(client, transaction, &mailbox, envelope)?;
    let has_delivered = new_events.iter().any(|event| matches!(event, Event::Delivered(_)));
    events.extend(new_events);
    let OpenedEnvelope { part, sender, .. } = envelope.content;
    // A contact that was moved to this mailbox knows that it has the owner of the earlier ones.
    let contact =
        find_owner(transaction, sender.into())?.filter(|contact| contact.link.keys == *sender && !contact.is_blocked);
    let endpoint = contact.as_ref().and_then(|contact| contact.find_endpoint(mailbox_id));
    let mailbox_ids = endpoint.map_or(&[][..], |endpoint| &endpoint.mailboxes);
    let former_ids = &mailbox_ids[..mailbox_ids.iter().rposition(|id| *id == mailbox_id).unwrap_or(0)];
    let is_complete = part.kind == MessageKind::Control || is_message_delivered(transaction, part.seed.derive_id())?;
    Ok(Acceptance { has_delivered, is_complete, related_mailbox_ids: former_ids.to_vec() })
}

/// Applies the envelope of `origin`, which arrived in `mailbox`. Returns the events to emit after the commit.
fn accept_envelope(
    client: &Client,
    transaction: &mut dyn Transaction,
    mailbox: &MailboxRecord,
    origin @ &ReceivedEnvelope { epoch, content: envelope, .. }: &ReceivedEnvelope<'_>,
) -> Result<Vec<Event>, StoreError> {
    let (part, mut events) = (&envelope.part, Vec::new());
    let (expiry, received_at) = (client.parameters().calendar.get_expiry(epoch), client.router().now());
    let written_at = part.sent_at.min(received_at);
    let arrival = Arrival { envelope, mailbox_id: mailbox.id, epoch, expiry, written_at, received_at };
    let (id, is_content) = (part.seed.derive_id(), part.kind == MessageKind::Content);
    let is_new_content = is_content && !DELIVERED_IDS.contains(transaction, &id)?;
    arrival.finalize_competing_moves(transaction, origin.is_pushed)?;
    arrival.apply_moves(transaction, &mut events)?;
    // The sender knows this identity by the mailbox to which it has encrypted, so an answer acknowledges no move.
    let arrival = Arrival { mailbox_id: origin.key_mailbox_id, ..arrival };
    for keys in arrival.list_former_senders() {
        if let Some(contact) = find_owner(transaction, keys.into())?.filter(|contact| !contact.is_blocked) {
            repeat_acknowledged_notice(client, transaction, &contact, arrival)?;
        }
    }
    let (contact, is_blocked) = match arrival.identify_sender(transaction)? {
        Sender::Contact(contact) if contact.is_blocked => (Some(*contact), true),
        Sender::Contact(contact) => (Some(*contact), false),
        Sender::Blocked => (None, true),
        Sender::Unknown => (None, false),
    };
    if let Some(header) = part.header.as_ref().filter(|header| header.move_count > 1 && !is_blocked)
        && let key = ((&envelope.sender).into(), mailbox.id)
        && PENDING_HEADERS.get(transaction, &key)?.is_none_or(|(time, _)| time <= written_at)
    {
        PENDING_HEADERS.put(transaction, &key, &(written_at, header.clone()))?;
    }
    if is_new_content && is_blocked {
        MISSING_IDS.put(transaction, &id, &())?;
        BLOCKED_IDS.put(transaction, &(mailbox.id, id), &())?;
    }
    if let Some((id, header)) = part.get_withdrawn_id().zip(part.header.as_ref()) {
        WITHDRAWALS.put(
            transaction,
            &(mailbox.id, MessageReference { sequence: header.sequence, id }),
            &header.previous,
        )?;
    }
    let parts = if is_content && !is_blocked { add_part(transaction, arrival, origin.id)? } else { None };
    let message = parts.map(PartialMessage::join_parts);
    let delivered_id = message.as_ref().map_or(Ok(None), |(_, body)| record_delivery(transaction, part.seed, body))?;
    let contact = match contact {
        Some(contact) => contact,
        None if delivered_id.is_some()
            || (is_new_content && !is_blocked && arrival.is_sender_unrelated(transaction)?) =>
        {
            ContactRecord::insert_stranger(transaction, envelope.sender, mailbox.id)?
        }
        None => {
            if is_content && (is_blocked || !is_new_content) {
                record_untracked_sequence(transaction, part.header.as_ref().map_or(0, |header| header.sequence))?;
            }
            return conclude_envelope(client, transaction, events);
        }
    };
    let contact = arrival.update_contact(transaction, contact, delivered_id, &mut events)?;

    let mut conversation = Conversation::load(transaction, contact.get_conversation_id_at(mailbox.id))?;
    if let Some(header) = &part.header {
        let sealed_by = client.router().now().min(client.parameters().calendar.get_put_cutoff(epoch));
        let reference = MessageReference { sequence: header.sequence, id };
        // A message that another conversation has delivered is acknowledged like a new one, so that its sender cannot tell.
        if delivered_id.is_some()
            || (message.is_some() && !conversation.has_received_message(transaction, reference)?)
        {
            let has_changed_keys = header.move_count > 0
                || envelope.previous_sender.is_some()
                || FORMER_MAILBOXES.contains(transaction, &MailboxId::from(&envelope.sender))?;
            conversation.initialize_received_log(transaction, header.sequence, has_changed_keys)?;
            conversation.insert_received_message(transaction, id, header, sealed_by, expiry)?;
            if let Some(previous) = header.previous
                && BLOCKED_IDS.contains(transaction, &(mailbox.id, previous.id))?
            {
                conversation.received.ignore_messages(previous.sequence);
            }
        }
        if contact.is_blocked {
            conversation.received.ignore_messages(header.sequence);
        } else {
            conversation.received.record_header(header, written_at, sealed_by, expiry);
            if envelope.sender == contact.link.keys {
                let source = ConfirmationSource { sender_id: contact.get_mailbox_id(), received_at };
                events.extend(apply_header(client, transaction, &contact, &mut conversation, header, source)?);
            }
            if header.requests_confirmation && conversation.has_received_message(transaction, reference)? {
                queue_confirmation(client, transaction, &contact, &mut conversation)?;
            }
        }
        conversation.update_ranges(transaction)?;
        conversation.save(transaction)?;
    }
    if let Some((id, (envelope_ids, body))) = delivered_id.zip(message) {
        repeat_acknowledged_notice(client, transaction, &contact, arrival)?;
        let order = SenderOrder::new(&conversation, id, part.header.as_ref(), written_at, part.sent_at);
        let (key, mailbox, timestamp) = ((MessageDirection::Incoming, id), mailbox.name.clone(), part.sent_at);
        let record = HistoryRecord { contact_id: contact.id, mailbox, timestamp, order: Some(order) };
        record.insert(transaction, key, &body)?;
        events.push(Event::Delivered(Delivery {
            message: record.into_message(key, contact.name, body),
            envelope_ids,
            order,
        }));
        arrival.attribute_predecessors(transaction, &contact.former_mailboxes)?;
    }
    conclude_envelope(client, transaction, events)
}

/// Completes and logs the `events` of an envelope, and queues the reactions to them.
fn conclude_envelope(
    client: &Client,
    transaction: &mut dyn Transaction,
    mut events: Vec<Event>,
) -> Result<Vec<Event>, StoreError> {
    complete_move_events(client, transaction, &mut events)?;
    append_events(client, transaction, events)
}

/// Adds the effects on sent messages of the moves in `events`, and queues the reactions to them.
pub(crate) fn complete_move_events(
    client: &Client,
    transaction: &mut dyn Transaction,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let get_target_id = |event: &Event| match event {
        Event::ContactChanged(change) if change.reason == ContactChangeReason::Moved => {
            Some((&change.link.keys).into())
        }
        _ => None,
    };
    let target_ids: Vec<MailboxId> = events.iter().filter_map(get_target_id).collect();
    if !target_ids.is_empty() {
        events.extend(apply_pending_headers(client, transaction, &target_ids)?);
    }
    events.extend(take_reversion_events(client, transaction)?);
    queue_reactions(client, transaction, events)
}

/// Queues the notices and confirmations that the moves and attributions of an envelope with `events` call for.
fn queue_reactions(client: &Client, transaction: &mut dyn Transaction, events: &[Event]) -> Result<(), StoreError> {
    for id in CONFIRMATION_REQUESTS.delete_matching(transaction, |_, _| true)? {
        if let Some(contact) = CONTACTS.get(transaction, &id.contact_id)?.filter(|contact| !contact.is_blocked) {
            let mut conversation = Conversation::load(transaction, id)?;
            queue_confirmation(client, transaction, &contact, &mut conversation)?;
            conversation.save(transaction)?;
        }
    }
    repeat_notices_after_moves(client, transaction, events)
}

/// Returns the id under which the message with `seed` and `body` is delivered, unless it has been before.
///
/// Whoever got a message at a wrong link knows its seed, and can use it first. Another body therefore gets its own id.
fn record_delivery(
    transaction: &mut dyn Transaction,
    seed: MessageSeed,
    body: &[u8],
) -> Result<Option<MessageId>, StoreError> {
    let hash = MessageId(compute_truncated_hash("gullwing/v1/message-content", &(seed, body)));
    let has_other_body =
        CONTENT_HASHES.get(transaction, &seed.derive_id())?.is_some_and(|first_hash| first_hash != hash);
    let id = if has_other_body { hash } else { seed.derive_id() };
    if DELIVERED_IDS.contains(transaction, &id)? {
        return Ok(None);
    }
    DELIVERED_IDS.put(transaction, &id, &())?;
    CONTENT_HASHES.put(transaction, &id, &hash).map(|()| Some(id))
}

pub(crate) fn insert_recovered_message(
    transaction: &mut dyn Transaction,
    id: MessageId,
    record: &HistoryRecord,
    body: &Vec<u8>,
) -> Result<(), StoreError> {
    record.insert(transaction, (MessageDirection::Incoming, id), body)?;
    DELIVERED_IDS.put(transaction, &id, &())?;
    RECOVERED_IDS.put(transaction, &id, &())
}

pub(crate) fn take_recovered_messages(transaction: &mut dyn Transaction) -> Result<Vec<Delivery>, StoreError> {
    let ids = RECOVERED_IDS.delete_matching(transaction, |_, _| true)?;
    ids.into_iter().filter_map(|id| find_delivery(transaction, id).transpose()).collect()
}

/// Applies the [`PENDING_HEADERS`] whose sender is in `target_ids`, and is the current mailbox of a contact.
fn apply_pending_headers(
    client: &Client,
    transaction: &mut dyn Transaction,
    target_ids: &[MailboxId],
) -> Result<Vec<Event>, StoreError> {
    let mut events = Vec::new();
    for ((sender_id, mailbox_id), (_, header)) in PENDING_HEADERS.list(transaction)? {
        if target_ids.contains(&sender_id)
            && let Some(contact) = find_owner(transaction, sender_id)?
            && contact.get_mailbox_id() == sender_id
            && !contact.is_blocked
        {
            let mut conversation = Conversation::load(transaction, contact.get_conversation_id_at(mailbox_id))?;
            let source = ConfirmationSource { sender_id, received_at: client.router().now() };
            events.extend(apply_header(client, transaction, &contact, &mut conversation, &header, source)?);
            conversation.save(transaction)?;
        }
    }
    Ok(events)
}

/// Applies the acknowledgements of `header`. Returns the events of sent messages.
fn apply_header(
    client: &Client,
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
    conversation: &mut Conversation,
    header: &ConversationHeader,
    source: ConfirmationSource,
) -> Result<Vec<Event>, StoreError> {
    let (mut ranges, mut events) = (header.list_acknowledgements(), Vec::new());
    for id in contact.list_related_conversations(transaction, conversation.id)? {
        let mut related_conversation = Conversation::load(transaction, id)?;
        let messages = related_conversation.apply_acknowledgements(transaction, &mut ranges, false)?;
        events.extend(record_acknowledgements(client, transaction, &mut related_conversation, messages, source)?);
        related_conversation.save(transaction)?;
    }
    let own_ranges = Vec::from_iter(header.acknowledged_ranges.iter().copied().filter(|range| ranges.contains(range)));
    let messages = conversation.apply_acknowledgements(transaction, &mut ranges, true)?;
    conversation.update_prefix_request(transaction, &own_ranges, &header.acknowledged_prefixes)?;
    events.extend(record_acknowledgements(client, transaction, conversation, messages, source)?);
    Ok(events)
}

pub(crate) fn is_message_delivered(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    DELIVERED_IDS.contains(transaction, &id)
}

/// Deletes the records of the epochs before `oldest_epoch`, except the partial messages.
pub(crate) fn delete_expired_records(
    client: &Client,
    transaction: &mut dyn Transaction,
    oldest_epoch: Epoch,
) -> Result<(), StoreError> {
    // The unblock reports a conflict from its pending proof.
    let mut blocked_contacts = CONTACTS.list_values(transaction)?;
    blocked_contacts.retain(|contact| contact.is_blocked);
    delete_proofs(transaction, |id, proof| {
        proof.departure.epoch < oldest_epoch && !blocked_contacts.iter().any(|contact| contact.has_had_mailbox(id))
    })?;
    let calendar = &client.parameters().calendar;
    RECENT_MESSAGES
        .delete_matching(transaction, |_, recent| calendar.get_epoch(recent.received_at) + 1 < oldest_epoch)?;
    CONFIRMATION_SOURCES
        .delete_matching(transaction, |_, source| calendar.get_epoch(source.received_at) + 1 < oldest_epoch)?;
    delete_expired_submissions(transaction, oldest_epoch)?;
    erase_expired_seeds(transaction, oldest_epoch)
}

/// Deletes the partial messages of the epochs before `oldest_epoch`, and returns those that were not reported before.
pub(crate) fn take_expired_messages(
    transaction: &mut dyn Transaction,
    oldest_epoch: Epoch,
) -> Result<Vec<MissingMessage>, StoreError> {
    let mut messages = Vec::new();
    for (key @ PartialKey { sender_id, id, .. }, partial) in PARTIAL_MESSAGES.list(transaction)? {
        if partial.newest_epoch < oldest_epoch
            && PARTIAL_MESSAGES.delete(transaction, &key)?
            && record_missing_id(transaction, id)?
        {
            let contact = find_owner(transaction, sender_id)?.map(|contact| contact.name);
            messages.push(MissingMessage { id: Some(id), contact, epoch: Some(partial.newest_epoch) });
        }
    }
    Ok(messages)
}

/// Returns whether the message `id` should be reported as missing, which is true at most once.
pub(crate) fn record_missing_id(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    if DELIVERED_IDS.contains(transaction, &id)? || MISSING_IDS.contains(transaction, &id)? {
        return Ok(false);
    }
    MISSING_IDS.put(transaction, &id, &()).map(|()| true)
}
