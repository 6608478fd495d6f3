//! The removal of messages from the outbox, which must leave no gap that their recipient would report as missing.

use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::message::{MessageId, MessageSeed};

use super::{OUTBOX, OutboxRecord, Payload, dequeue_message};
use crate::contacts::ContactId;
use crate::conversation::{Conversation, Position};
use crate::history::OUTGOING_STATES;
use crate::send::read_progress;
use crate::store::{StoreError, Table, Transaction};

/// The notices of moves and withdrawals to blocked contacts, which get them after the block.
pub(crate) const SUSPENDED_NOTICES: Table<ContactId, Vec<OutboxRecord>> = Table::new("suspended_notices");

/// Stops sending the message `id`, and returns whether it was in the outbox. If it was never saved, it has failed.
pub(crate) fn withdraw_message(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    let Some(record @ OutboxRecord { position, .. }) = OUTBOX.get(transaction, &id)? else { return Ok(false) };
    let mut conversation = Conversation::load(transaction, position.conversation_id)?;
    if conversation.sent.pending_sequences.contains(&position.sequence) {
        if let Some(mut state) = OUTGOING_STATES.get(transaction, &id)? {
            state.position = None;
            OUTGOING_STATES.put(transaction, &id, &state)?;
        }
        if let Some(next_id) = conversation.find_next_pending_message(transaction, position.sequence)?
            && let Some(mut next_record) = OUTBOX.get(transaction, &next_id)?
            && next_record.position.previous.is_some_and(|previous| previous.id == id)
        {
            if read_progress(transaction, next_id)?.is_some() {
                conversation.sent.named_sequences.insert(position.sequence);
            } else {
                next_record.position.previous = position.previous;
                next_record.save(transaction)?;
            }
        }
        let is_sealed = read_progress(transaction, id)?.is_some();
        if conversation.remove_message(transaction, position, is_sealed)? {
            let seed = MessageSeed(compute_truncated_hash("gullwing/v3/withdrawal-seed", &(record.seed, position)));
            OutboxRecord { seed, position, due_at: None, payload: Payload::Withdrawal { id } }.save(transaction)?;
        }
        conversation.save(transaction)?;
    }
    dequeue_message(transaction, id)
}

/// Withdraws the messages to a contact that is blocked or removed, and suspends the notices of moves and withdrawals.
pub(crate) fn withdraw_contact_messages(
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
) -> Result<(), StoreError> {
    for (id, record) in OUTBOX.list(transaction)?.into_iter().rev() {
        if record.contact_id() != contact_id {
            continue;
        }
        let is_notice = match record.payload {
            Payload::Control { previous_sender: Some(_), .. } => {
                let log = Conversation::load(transaction, record.position.conversation_id)?.sent;
                ![log.confirmation_id, log.overdue_confirmation_id].contains(&Some(id))
            }
            payload => matches!(payload, Payload::Withdrawal { .. } | Payload::Answer { .. }),
        };
        if !is_notice {
            withdraw_message(transaction, id)?;
        }
    }
    let mut notices = SUSPENDED_NOTICES.get(transaction, &contact_id)?.unwrap_or_default();
    for (id, record) in OUTBOX.list(transaction)?.into_iter().filter(|(_, record)| record.contact_id() == contact_id) {
        dequeue_message(transaction, id)?;
        notices.push(record);
    }
    if notices.is_empty() { Ok(()) } else { SUSPENDED_NOTICES.put(transaction, &contact_id, &notices) }
}

/// Returns the suspended notices to `contact_id` to the outbox.
pub(crate) fn resume_notices(transaction: &mut dyn Transaction, contact_id: ContactId) -> Result<(), StoreError> {
    let notices = SUSPENDED_NOTICES.get(transaction, &contact_id)?.unwrap_or_default();
    SUSPENDED_NOTICES.delete(transaction, &contact_id)?;
    notices.iter().try_for_each(|notice| notice.save(transaction))
}

/// Prepares the queued messages of `conversation` for a replaced link, whose owner gets none of their saved predecessors.
pub(crate) fn detach_pending_messages(
    transaction: &mut dyn Transaction,
    conversation: &mut Conversation,
) -> Result<(), StoreError> {
    let mut notices = SUSPENDED_NOTICES.get(transaction, &conversation.id.contact_id)?.unwrap_or_default();
    let mut records = OUTBOX.list_values(transaction)?;
    if !notices.is_empty() {
        records.extend(notices.extract_if(.., |notice| {
            notice.position.conversation_id == conversation.id && matches!(notice.payload, Payload::Withdrawal { .. })
        }));
        SUSPENDED_NOTICES.put(transaction, &conversation.id.contact_id, &notices)?;
    }
    records.retain(|record| record.position.conversation_id == conversation.id);
    for notice in records.iter().filter(|record| matches!(record.payload, Payload::Withdrawal { .. })) {
        conversation.sent.pending_sequences.remove(&notice.position.sequence);
        dequeue_message(transaction, notice.seed.derive_id())?;
    }
    for record in records.into_iter().filter(|record| matches!(record.payload, Payload::Content { .. })) {
        let pending_sequences = &conversation.sent.pending_sequences;
        let previous = record.position.previous.filter(|previous| pending_sequences.contains(&previous.sequence));
        OutboxRecord { position: Position { previous, ..record.position }, ..record }.save(transaction)?;
    }
    Ok(())
}
