//! What became of each incoming message id, so that no message is delivered or reported twice.

use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::message::{MessageId, MessageSeed};

use crate::model::ids::MailboxId;
use crate::store::{StoreError, Table, Transaction};

/// That of a shown message is never deleted, because a sender may seal a pending message again in any later epoch.
const DELIVERED_IDS: Table<MessageId, ()> = Table::backed_up("delivered_ids");
/// The messages that were reported as missing, or discarded because of a block. Neither is reported afterwards.
const MISSING_IDS: Table<MessageId, ()> = Table::backed_up("missing_ids");
/// The messages that were discarded because of a block. They and their predecessors are not requested again.
const BLOCKED_IDS: Table<(MailboxId, MessageId), ()> = Table::backed_up("blocked_ids");
/// The hash of each delivered message's seed and body. The seed is not stored, so no guess of the body can be tested.
const CONTENT_HASHES: Table<MessageId, MessageId> = Table::backed_up("content_hashes");

pub(crate) fn is_message_delivered(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    DELIVERED_IDS.contains(transaction, &id)
}

pub(crate) fn record_delivered_id(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    DELIVERED_IDS.put(transaction, &id, &())
}

/// Returns the id under which the message with `seed` and `body` is delivered, unless it has been before.
///
/// Whoever got a message at a wrong link knows its seed, and can use it first. Another body therefore gets its own id.
pub(crate) fn record_delivery(
    transaction: &mut dyn Transaction,
    seed: MessageSeed,
    body: &[u8],
) -> Result<Option<MessageId>, StoreError> {
    let hash = MessageId(compute_truncated_hash("gullwing/v1/message-content", &(seed, body)));
    let has_other_body =
        CONTENT_HASHES.get(transaction, &seed.derive_id())?.is_some_and(|first_hash| first_hash != hash);
    let id = if has_other_body { hash } else { seed.derive_id() };
    if is_message_delivered(transaction, id)? {
        return Ok(None);
    }
    record_delivered_id(transaction, id)?;
    CONTENT_HASHES.put(transaction, &id, &hash).map(|()| Some(id))
}

/// Undoes [`record_delivery`] for the message `id`, which was discarded unseen, so that a repeat can deliver it.
pub(crate) fn delete_delivery(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    CONTENT_HASHES.delete(transaction, &id)?;
    DELIVERED_IDS.delete(transaction, &id).map(drop)
}

/// Returns whether the message `id` should be reported as missing, which is true at most once.
pub(crate) fn record_missing_id(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    if is_message_delivered(transaction, id)? || MISSING_IDS.contains(transaction, &id)? {
        return Ok(false);
    }
    MISSING_IDS.put(transaction, &id, &()).map(|()| true)
}

pub(crate) fn record_blocked_id(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    id: MessageId,
) -> Result<(), StoreError> {
    MISSING_IDS.put(transaction, &id, &())?;
    BLOCKED_IDS.put(transaction, &(mailbox_id, id), &())
}

pub(crate) fn is_message_blocked(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    id: MessageId,
) -> Result<bool, StoreError> {
    BLOCKED_IDS.contains(transaction, &(mailbox_id, id))
}
