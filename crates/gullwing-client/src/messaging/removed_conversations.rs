//! The conversations that outlast their removed contact, until the ends of its memberships are saved.
//!
//! Without such an instruction its recipient would stay in the group, and write messages that nobody is shown. Only
//! sealing can find these conversations, so their peers write as after any other removal.

use gullwing_routing::revocations::unwatch_revocation;
use rand::RngExt as _;

use super::lifecycle::delete_conversation;
use super::outbox::{OutboxRecord, Payload, list_conversation_records, list_instruction_ids};
use super::submission::assign_position;
use crate::contacts::{self, ContactRecord, Conversation};
use crate::conversations::{ConversationLog, SentMessage};
use crate::model::ids::ConversationId;
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};
use crate::tokens::delete_unused_link_tokens;
use crate::unlisted::UnlistedMessage;

/// Each has one conversation and no name. It is blocked, so that nothing else is sealed and no new route is disclosed.
const RECORDS: Table<ConversationId, ContactRecord> = Table::backed_up("removed_conversations");

pub(super) fn get_record(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<Option<ContactRecord>, StoreError> {
    RECORDS.get(transaction, &id)
}

pub(super) fn list_records(transaction: &mut dyn Transaction) -> Result<Vec<ContactRecord>, StoreError> {
    RECORDS.list_values(transaction)
}

/// Moves the unsaved ends of memberships in `conversation` to a new one that outlasts `contact`. That has none of the
/// streams, so the caller can delete `conversation` with everything in it.
pub(crate) fn detach_endings(
    router: &Router,
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
    conversation: &Conversation,
) -> Result<(), StoreError> {
    let mut endings = Vec::new();
    for id in list_instruction_ids(transaction, conversation.id)? {
        if UnlistedMessage::load(transaction, id)?.is_some_and(|message| message.ends_membership())
            && let Some(record @ OutboxRecord { payload: Payload::Content { .. }, .. }) =
                OutboxRecord::load(transaction, id)?
            && let Some(message) = SentMessage::load(transaction, id)?
        {
            endings.push((id, record, message));
        }
    }
    if endings.is_empty() {
        return Ok(());
    }
    let conversation_id = ConversationId(router.fork_rng().random());
    let conversation = Conversation { id: conversation_id, ..conversation.clone() };
    let record = ContactRecord::new(contact.id, String::new(), contact.sender, conversation);
    RECORDS.put(
        transaction,
        &conversation_id,
        &ContactRecord { is_blocked: true, voucher: contact.voucher, ..record },
    )?;
    ConversationLog::load(transaction, conversation_id)?.with_forgotten_streams().save(transaction)?;
    for (id, record, message) in endings {
        record.delete(transaction)?;
        let mut message = SentMessage { conversation_id, position: None, ..message };
        assign_position(router, transaction, id, &mut message)?;
        message.save(transaction, id)?;
        OutboxRecord { conversation_id, seal: None, ..record }.save(transaction)?;
    }
    Ok(())
}

/// Returns the removed conversations that have no ending left to send.
pub(crate) fn list_finished_records(transaction: &mut dyn Transaction) -> Result<Vec<ContactRecord>, StoreError> {
    let mut records = Vec::new();
    for (id, record) in RECORDS.list(transaction)? {
        let is_ending = |record: &OutboxRecord| matches!(record.payload, Payload::Content { .. });
        records.extend((!list_conversation_records(transaction, id)?.iter().any(is_ending)).then_some(record));
    }
    Ok(records)
}

/// Deletes the conversations of [`list_finished_records`], and all that identifies their peers.
pub(crate) fn delete_finished_conversations(
    router: &Router,
    transaction: &mut dyn Transaction,
) -> Result<(), StoreError> {
    for record in list_finished_records(transaction)? {
        let conversation = record.get_reply_conversation();
        delete_conversation(router, transaction, conversation.id)?;
        RECORDS.delete(transaction, &conversation.id)?;
        let revocation_id = conversation.peer.certificate().revocation_id();
        if contacts::find_by_revocation(transaction, revocation_id)?.is_none() {
            unwatch_revocation(transaction, &revocation_id)?;
        }
        delete_link_tokens(transaction, &record)?;
    }
    Ok(())
}

/// Deletes the tokens from the link of the deleted `contact`, unless another contact or an ending needs them.
pub(crate) fn delete_link_tokens(transaction: &mut dyn Transaction, contact: &ContactRecord) -> Result<(), StoreError> {
    let list_vouchers = |transaction: &mut dyn Transaction| {
        let records = contacts::list_contacts(transaction)?.into_iter().chain(list_records(transaction)?);
        Ok(records.filter_map(|record| record.voucher).collect())
    };
    contact.voucher.map_or(Ok(()), |_| delete_unused_link_tokens(transaction, list_vouchers))
}
