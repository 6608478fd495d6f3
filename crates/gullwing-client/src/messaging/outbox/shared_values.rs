//! The values that the peer of a conversation must have: its timer, and the voucher that has replaced the one in a link.
//!
//! Either the peer's current device has acknowledged a value, or an instruction with it is in transit, or it is due. A due
//! value follows the user's next message. A due timer also goes to an accepted contact by itself.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::message::{Instruction, MessageId, MessageKind, MessagePart, StreamId, TimerSetting};

use super::{OutboxRecord, Payload, get_oldest_retained_epoch, sample_reaction_delay};
use crate::contacts::ContactRecord;
use crate::conversations::SentMessage;
use crate::history::{HistoryRecord, Origin};
use crate::messaging::content::{insert_notice, queue_instruction};
use crate::messaging::lifecycle::queue_deferred_control;
use crate::messaging::routes::{find_conversation, get_mailbox_name, get_peer_version, is_accepted};
use crate::messaging::submission::delete_sent_messages;
use crate::model::content::Notice;
use crate::model::event::Event;
use crate::model::ids::ConversationId;
use crate::model::order::SenderOrder;
use crate::received_ids::is_message_delivered;
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};
use crate::{identities, timers};

const AGREEMENTS: Table<(ConversationId, SharedValue), Agreement> = Table::backed_up("shared_value_agreements");
/// The latest timer that the peer has set during its block, with the id and the origin of its instruction.
const BLOCKED_TIMERS: Table<ConversationId, (TimerSetting, MessageId, Origin)> = Table::backed_up("blocked_timers");

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum SharedValue {
    Timer,
    Voucher,
}

const SHARED_VALUES: [SharedValue; 2] = [SharedValue::Timer, SharedValue::Voucher];

/// What the peer has, or will get.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Agreement {
    /// Of the value and both devices. Absent once the peer has shown that it may lack the value.
    hash: Option<[u8; 16]>,
    /// The instruction with the value, which is deleted at its confirmation. Absent if the value is from the peer.
    message_id: Option<MessageId>,
    /// The last stream with which the peer has continued another, as after a restore.
    restored_stream_id: Option<StreamId>,
    /// Whether the peer has had several such streams. Their order of arrival does not show which is its current store's.
    has_several_restores: bool,
}

/// Returns the instruction with `value` of the conversation `id`, and the hash of its [`Agreement`], if it has one.
fn build_instruction(
    transaction: &mut dyn Transaction,
    (id, value): (ConversationId, SharedValue),
) -> Result<Option<(Instruction, [u8; 16])>, StoreError> {
    let setting = timers::find_setting(transaction, id)?;
    if value == SharedValue::Timer && setting.is_none() {
        return Ok(None);
    }
    let Some((contact, conversation)) = find_conversation(transaction, id)? else { return Ok(None) };
    let instruction = match value {
        SharedValue::Timer => {
            // Release 0.4.0 copied a setting to the contact's other conversations. Its time would relate their identities.
            let mut is_copy = false;
            for other in contact.conversations.iter().filter(|other| other.id != id) {
                is_copy |= timers::find_setting(transaction, other.id)? == setting;
            }
            setting.filter(|_| !is_copy).map(Instruction::Timer)
        }
        SharedValue::Voucher => identities::find_replacement_voucher(transaction, conversation.mailbox_id)?
            .map(|(time, voucher)| Instruction::LinkVoucher { time, voucher }),
    };
    let Some(instruction) = instruction else { return Ok(None) };
    // A peer acknowledges the instructions of a revoked device without applying them.
    let generation =
        identities::get_identity(transaction, conversation.identity_id)?.credentials.certificate().generation().max(1);
    let hash = compute_truncated_hash(
        "gullwing/v5/shared-value",
        &(&instruction, generation, conversation.peer.certificate()),
    );
    Ok(Some((instruction, hash)))
}

/// Returns whether the instruction of `agreement` is unconfirmed, and can no longer reach the peer.
fn is_instruction_lost(
    router: &Router,
    transaction: &mut dyn Transaction,
    agreement: &Agreement,
) -> Result<bool, StoreError> {
    let Some(id) = agreement.message_id else { return Ok(false) };
    let Some(message) = SentMessage::load(transaction, id)?.filter(|message| !message.is_confirmed()) else {
        return Ok(false);
    };
    let version = get_peer_version(transaction, message.conversation_id)?;
    // An expired one is repeated only at the peer's request, for which a peer without the voucher cannot pay.
    let is_retained = message.last_save.as_ref().is_some_and(|save| save.epoch >= get_oldest_retained_epoch(router));
    Ok(OutboxRecord::load(transaction, id)?.is_none() && !(is_retained && message.is_repeatable(version)))
}

/// Queues `value` in the conversation `id` after `delay` if it is due, and returns the id of that instruction.
pub(crate) fn reconcile_value(
    router: &Router,
    transaction: &mut dyn Transaction,
    key @ (id, _): (ConversationId, SharedValue),
    delay: Option<Duration>,
) -> Result<Option<MessageId>, StoreError> {
    let Some((instruction, hash)) = build_instruction(transaction, key)? else { return Ok(None) };
    let agreement = AGREEMENTS.get(transaction, &key)?.unwrap_or_default();
    if agreement.hash == Some(hash) && !is_instruction_lost(router, transaction, &agreement)? {
        return Ok(None);
    }
    // The deletion of a saved instruction would make it missing.
    if let Some(message_id) = agreement.message_id
        && SentMessage::load(transaction, message_id)?.is_some_and(|message| message.last_save.is_none())
    {
        delete_sent_messages(router, transaction, &[message_id])?;
    }
    let message_id = Some(queue_instruction(router, transaction, (id, None), &instruction, delay)?);
    AGREEMENTS.put(transaction, &key, &Agreement { hash: Some(hash), message_id, ..agreement }).map(|()| message_id)
}

/// Queues the due values of the conversation `id`, in which the user writes.
pub(crate) fn reconcile_values(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), StoreError> {
    queue_deferred_control(router, transaction, id)?;
    SHARED_VALUES.into_iter().try_for_each(|value| reconcile_value(router, transaction, (id, value), None).map(drop))
}

/// Queues the timer of the conversation `id` if it is due, and may leave by itself. That of an earlier release has no
/// [`Agreement`], and waits for the user or for a sign that the peer lacks it.
pub(crate) fn reconcile_timer(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), StoreError> {
    let key = (id, SharedValue::Timer);
    if AGREEMENTS.contains(transaction, &key)? && is_accepted(transaction, id)? {
        reconcile_value(router, transaction, key, Some(sample_reaction_delay(router, Duration::MAX)))?;
    }
    Ok(())
}

/// Makes the timer of the restored conversation `id` due. The lost device may have learned that the peer lacks it.
pub(crate) fn renew_timer(transaction: &mut dyn Transaction, id: ConversationId) -> Result<(), StoreError> {
    let key = (id, SharedValue::Timer);
    let agreement = AGREEMENTS.get(transaction, &key)?;
    agreement.map_or(Ok(()), |agreement| AGREEMENTS.put(transaction, &key, &Agreement { hash: None, ..agreement }))
}

/// Draws the conclusions from the authentic `part` that the peer of the conversation `id` has sent.
pub(crate) fn record_peer_part(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
    MessagePart { header, kind, sent_at, .. }: &MessagePart,
) -> Result<(), StoreError> {
    let has_other_timer = header.group_id.is_none()
        && [MessageKind::TEXT, MessageKind::FILE].contains(kind)
        && timers::find_setting(transaction, id)?
            .is_some_and(|setting| setting.seconds != header.timer_seconds && setting.time < *sent_at);
    for value in SHARED_VALUES {
        let has_other_value = has_other_timer && value == SharedValue::Timer;
        let agreement = AGREEMENTS.get(transaction, &(id, value))?;
        let is_needed = has_other_value || (value == SharedValue::Timer && header.predecessor.is_some());
        let Some(mut agreement) = agreement.or(is_needed.then(Agreement::default)) else { continue };
        // The peer's restore can overtake a value that only its former device has.
        let precedes_restore = *kind == MessageKind::INSTRUCTION
            && agreement.message_id.is_none()
            && (agreement.has_several_restores
                || agreement.restored_stream_id.is_some_and(|stream_id| stream_id != header.stream_id));
        let is_restored = header.predecessor.is_some() && agreement.restored_stream_id != Some(header.stream_id);
        if is_restored {
            agreement.has_several_restores = agreement.restored_stream_id.replace(header.stream_id).is_some();
        }
        if is_restored || has_other_value || precedes_restore {
            // A block or the peer's former device may have consumed a saved instruction without confirming it. Its queued
            // repeat does not count, because a late confirmation of the former device would cancel that.
            let record = agreement.message_id.map_or(Ok(None), |id| OutboxRecord::load(transaction, id))?;
            if !record.is_some_and(|record| matches!(record.payload, Payload::Content { .. })) {
                agreement.hash = None;
            }
            AGREEMENTS.put(transaction, &(id, value), &agreement)?;
        }
    }
    reconcile_timer(router, transaction, id)
}

/// Like [`record_peer_part`], for a peer that is blocked. It also keeps the timer that `part` sets.
pub(crate) fn record_blocked_part(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
    part: &MessagePart,
) -> Result<(), StoreError> {
    if part.kind == MessageKind::INSTRUCTION
        && part.header.group_id.is_none()
        && let Ok(Instruction::Timer(setting)) = borsh::from_slice(&part.body)
        && BLOCKED_TIMERS.get(transaction, &id)?.is_none_or(|(previous, ..)| previous < setting)
    {
        let order = SenderOrder::new(&part.header, part.sent_at.min(router.now()), false);
        let origin = Origin { conversation_id: id, order, previous_id: None, is_forgeable: false };
        BLOCKED_TIMERS.put(transaction, &id, &(setting, part.seed.derive_id(), origin))?;
    }
    record_peer_part(router, transaction, id, part)
}

/// Makes both ends of the conversation `id` agree on the timer again, after the block of its `contact` has ended.
pub(crate) fn resume_timer(
    router: &Router,
    transaction: &mut dyn Transaction,
    (contact, id): (&ContactRecord, ConversationId),
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    if let Some((setting, message_id, origin)) = BLOCKED_TIMERS.get(transaction, &id)? {
        BLOCKED_TIMERS.delete(transaction, &id)?;
        if !is_message_delivered(transaction, message_id)?
            && timers::merge_setting(transaction, id, setting, router.get_checked_time())?
        {
            let record = HistoryRecord::new(contact.id, get_mailbox_name(transaction, id)?, origin.order.written_at);
            let record = HistoryRecord { kind: MessageKind::INSTRUCTION, origin: Some(origin), ..record };
            let notice = Notice::TimerChanged { seconds: setting.seconds };
            insert_notice(router, transaction, (message_id, &record), notice, events)?;
        }
        // The setting may be from a store that a restore has replaced.
        if let Some(agreement) = AGREEMENTS.get(transaction, &(id, SharedValue::Timer))?
            && agreement.restored_stream_id.is_some()
        {
            AGREEMENTS.put(transaction, &(id, SharedValue::Timer), &Agreement { hash: None, ..agreement })?;
        }
    }
    reconcile_timer(router, transaction, id)
}

/// Records that the peer has sent the current `value` of the conversation `id`.
pub(crate) fn record_peer_value(
    transaction: &mut dyn Transaction,
    key: (ConversationId, SharedValue),
) -> Result<(), StoreError> {
    let hash = build_instruction(transaction, key)?.map(|(_, hash)| hash);
    let agreement = AGREEMENTS.get(transaction, &key)?.unwrap_or_default();
    AGREEMENTS.put(transaction, &key, &Agreement { hash, message_id: None, ..agreement })
}

pub(crate) fn delete_blocked_timer(transaction: &mut dyn Transaction, id: ConversationId) -> Result<(), StoreError> {
    BLOCKED_TIMERS.delete(transaction, &id).map(drop)
}

pub(crate) fn delete_agreements(transaction: &mut dyn Transaction, id: ConversationId) -> Result<(), StoreError> {
    delete_blocked_timer(transaction, id)?;
    SHARED_VALUES.into_iter().try_for_each(|value| AGREEMENTS.delete(transaction, &(id, value)).map(drop))
}

/// Returns the instructions with the values of the conversation of the sent message `id` that are in the outbox.
pub(crate) fn list_queued_values(
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Vec<MessageId>, StoreError> {
    let Some(SentMessage { conversation_id, .. }) = SentMessage::load(transaction, id)? else { return Ok(Vec::new()) };
    let mut ids = Vec::new();
    for value in SHARED_VALUES {
        if let Some(Agreement { message_id: Some(id), .. }) = AGREEMENTS.get(transaction, &(conversation_id, value))? {
            ids.extend(OutboxRecord::load(transaction, id)?.map(|_| id));
        }
    }
    Ok(ids)
}
