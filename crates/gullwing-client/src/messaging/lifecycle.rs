//! What blocking, removing, replacing or merging a contact, or restoring the store, does to streams and the outbox.

use std::cmp::Reverse;

use gullwing_protocol::time::Epoch;

use super::announcements::{delete_refresh_epoch, schedule_repeat_check};
use super::consent::has_consent;
use super::content::delete_unlisted_messages;
use super::outbox::shared_values::{delete_blocked_timer, reconcile_timer, renew_timer};
use super::outbox::{
    ControlPurpose, OutboxRecord, Payload, find_control_record, fork_stream, list_conversation_records, open_stream,
    postpone_reactions, queue_control, withdraw_message,
};
use super::removed_conversations;
use super::repeats::redirect_restored_messages;
use super::reports::{defer_former_mailbox_events, is_reporting, queue_report};
use super::routes::get_local_identity;
use super::submission::assign_position;
use crate::contacts::SenderKey;
use crate::conversations::{ConversationLog, SentMessage, list_sent_ids};
use crate::model::ids::{ConversationId, LocalIdentityId};
use crate::routing::Router;
use crate::send::delete_progress;
use crate::store::{Index, StoreError, Transaction};
use crate::unlisted::UnlistedMessage;
use crate::{contacts, groups, timers};

/// The conversations of a restored store whose contact the user has not checked. The backup may predate a block.
const UNCHECKED_IDS: Index<(), ConversationId> = Index::local("unchecked_conversations");
/// The conversations whose control message waits for an unblock or for the user's next message.
const DEFERRED_CONTROLS: Index<(), ConversationId> = Index::backed_up("deferred_controls");

/// Returns the queued messages of `log`, with the user's in the order in which they were written.
fn list_queued_messages(
    transaction: &mut dyn Transaction,
    log: &ConversationLog,
) -> Result<Vec<(OutboxRecord, Option<SentMessage>)>, StoreError> {
    let mut messages = Vec::new();
    for record in list_conversation_records(transaction, log.id)? {
        let message = SentMessage::load(transaction, record.seed.derive_id())?;
        messages.push((record, message));
    }
    messages.sort_by_key(|(_, message)| {
        let position = message.as_ref()?.position?;
        Some((Reverse(log.sent.iter().rev().position(|sent| sent.key == position.stream_key)), position.sequence))
    });
    Ok(messages)
}

/// Empties the outbox of the conversation `id`, except for what ends a membership. The user's messages fail.
pub(crate) fn withdraw_conversation_messages(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), StoreError> {
    let log = ConversationLog::load(transaction, id)?;
    if find_control_record(transaction, &log)?.is_some() {
        defer_control(transaction, id)?;
    }
    for id in list_queued_messages(transaction, &log)?.into_iter().rev().map(|(record, _)| record.seed.derive_id()) {
        if !UnlistedMessage::load(transaction, id)?.is_some_and(|message| message.ends_membership()) {
            withdraw_message(transaction, id)?;
        } else {
            // Its stored seal may carry a route that the peer lacks.
            delete_progress(transaction, id)?;
        }
    }
    Ok(())
}

/// Makes the next [`queue_deferred_control`] of the conversation `id` queue a control message.
pub(crate) fn defer_control(transaction: &mut dyn Transaction, id: ConversationId) -> Result<(), StoreError> {
    DEFERRED_CONTROLS.insert(transaction, &(), &id).map(drop)
}

/// Queues the control message of the conversation `id` that a block has withdrawn or an upgrade has deferred, if any.
pub(crate) fn queue_deferred_control(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), StoreError> {
    if !DEFERRED_CONTROLS.remove(transaction, &(), &id)? || !has_consent(transaction, id)? {
        return Ok(());
    }
    let mut log = ConversationLog::load(transaction, id)?;
    queue_control(router, transaction, &mut log, ControlPurpose::default(), true)?;
    log.save(transaction)
}

/// Deletes the streams and the outbox of the conversation `id`, whose contact must still exist.
pub(crate) fn delete_conversation(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), StoreError> {
    delete_unlisted_messages(router, transaction, id)?;
    withdraw_conversation_messages(transaction, id)?;
    UNCHECKED_IDS.remove(transaction, &(), &id)?;
    DEFERRED_CONTROLS.remove(transaction, &(), &id)?;
    delete_refresh_epoch(transaction, id)?;
    timers::delete_setting(transaction, id)?;
    let identity_id = get_local_identity(transaction, id)?;
    let log = ConversationLog::load(transaction, id)?;
    if let Some(contact) = contacts::find_by_conversation(transaction, id)?.filter(|contact| contact.is_blocked)
        && let (Some(identity_id), Some(SenderKey::Identity(sender_id))) = (identity_id, contact.list_senders().last())
    {
        log.record_block(transaction, (identity_id, sender_id))?;
    }
    log.delete(transaction, identity_id)
}

/// Records that the peer of the conversation `id` has another device or mailbox.
pub(crate) fn record_peer_change(transaction: &mut dyn Transaction, id: ConversationId) -> Result<(), StoreError> {
    let log = ConversationLog::load(transaction, id)?;
    schedule_repeat_check(transaction, &log, Epoch(0))?;
    redirect_restored_messages(transaction, &log)?;
    match log.sent.iter().any(|sent| sent.stream.list_repeatable_messages().next().is_some()) {
        true => defer_former_mailbox_events(transaction, id),
        false => Ok(()),
    }
}

/// Gives the conversation `id` to another peer, who gets the user's pending messages and learns of no earlier one.
pub(crate) fn restart_conversation(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), StoreError> {
    delete_unlisted_messages(router, transaction, id)?;
    delete_blocked_timer(transaction, id)?;
    let old_log = ConversationLog::load(transaction, id)?;
    let (messages, identity_id) = (list_queued_messages(transaction, &old_log)?, get_local_identity(transaction, id)?);
    old_log.delete(transaction, identity_id)?;
    let mut log = ConversationLog::load(transaction, id)?;
    open_stream(router, transaction, &mut log)?;
    for (record, message) in messages {
        let Some(message) = message.filter(|_| matches!(record.payload, Payload::Content { .. })) else {
            record.delete(transaction)?;
            continue;
        };
        let message_id = record.seed.derive_id();
        let position = Some(log.append_message(transaction, message_id)?);
        SentMessage { position, ..message }.save(transaction, message_id)?;
        delete_progress(transaction, message_id)?;
        OutboxRecord { seal: None, ..record }.save(transaction)?;
    }
    log.save(transaction)
}

/// Moves the sent messages of the conversation `source_id` to `target_id`, which has another local identity. They keep
/// no number, seal or timer setting of the former.
pub(crate) fn transfer_messages(
    router: &Router,
    transaction: &mut dyn Transaction,
    source_id: ConversationId,
    target_id: ConversationId,
) -> Result<(), StoreError> {
    let source_log = ConversationLog::load(transaction, source_id)?;
    let queued_messages = list_queued_messages(transaction, &source_log)?;
    for (record, _) in queued_messages.iter().rev() {
        withdraw_message(transaction, record.seed.derive_id())?;
    }
    for id in list_sent_ids(transaction, source_id)? {
        if UnlistedMessage::load(transaction, id)?.is_none()
            && let Some(message) = SentMessage::load(transaction, id)?
        {
            SentMessage { conversation_id: target_id, ..message }.save(transaction, id)?;
        }
    }
    for (record, _) in queued_messages {
        let id = record.seed.derive_id();
        if let Some(mut message) =
            SentMessage::load(transaction, id)?.filter(|other| other.conversation_id == target_id)
        {
            assign_position(router, transaction, id, &mut message)?;
            message.save(transaction, id)?;
            OutboxRecord { conversation_id: target_id, seal: None, ..record }.save(transaction)?;
        }
    }
    Ok(())
}

/// Moves the streams and messages of the conversation `source_id` to `target_id`, which has the same two identities.
pub(crate) fn merge_conversations(
    router: &Router,
    transaction: &mut dyn Transaction,
    source_id: ConversationId,
    target_id: ConversationId,
) -> Result<(), StoreError> {
    let mut log = ConversationLog::load(transaction, target_id)?;
    let source_log = ConversationLog::load(transaction, source_id)?;
    log.repeats_announcement |= source_log.repeats_announcement;
    log.merge_log(transaction, source_log)?;
    for id in list_sent_ids(transaction, source_id)? {
        if let Some(message) = SentMessage::load(transaction, id)? {
            SentMessage { conversation_id: target_id, ..message }.save(transaction, id)?;
        }
    }
    for record in list_conversation_records(transaction, source_id)? {
        record.delete(transaction)?;
        match record.payload {
            Payload::Control { purpose, .. } => queue_control(router, transaction, &mut log, purpose, true)?,
            _ => OutboxRecord { conversation_id: target_id, ..record }.save(transaction)?,
        }
    }
    UNCHECKED_IDS.remove(transaction, &(), &source_id)?;
    let timer = timers::get_setting(transaction, source_id)?;
    timers::merge_setting(transaction, target_id, timer, router.get_checked_time())?;
    timers::delete_setting(transaction, source_id)?;
    log.save(transaction)
}

/// Closes every stream of the restored or recovered identities that `is_selected`, whose other copy may have used the
/// next numbers. No poll or follower sends anything from them until [`confirm_contact_list`].
pub(crate) fn start_new_streams(
    router: &Router,
    transaction: &mut dyn Transaction,
    is_selected: impl Fn(LocalIdentityId) -> bool,
) -> Result<(), StoreError> {
    groups::record_restore(transaction, router.now(), &is_selected)?;
    let records = [contacts::list_contacts(transaction)?, removed_conversations::list_records(transaction)?];
    let conversations = records.into_iter().flatten().flat_map(|contact| contact.conversations);
    for conversation in conversations.filter(|conversation| is_selected(conversation.identity_id)) {
        let mut log = ConversationLog::load(transaction, conversation.id)?;
        open_stream(router, transaction, &mut log)?;
        fork_stream(router, transaction, &mut log)?;
        log.save(transaction)?;
        UNCHECKED_IDS.insert(transaction, &(), &conversation.id)?;
        for record in list_conversation_records(transaction, conversation.id)? {
            match record.payload {
                // The other copy may have had its confirmation. Only a header that this store reads can request it again.
                Payload::Repeat { .. } => record.delete(transaction)?,
                _ => delete_progress(transaction, record.seed.derive_id())?,
            }
        }
    }
    Ok(())
}

pub(crate) fn is_unchecked(transaction: &mut dyn Transaction, id: ConversationId) -> Result<bool, StoreError> {
    UNCHECKED_IDS.contains(transaction, &(), &id)
}

pub(crate) fn has_unchecked_contacts(transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
    Ok(UNCHECKED_IDS.get_first(transaction, &())?.is_some())
}

/// Records that the user has written in the conversation `id`, and so has checked its contact.
pub(crate) fn confirm_conversation(transaction: &mut dyn Transaction, id: ConversationId) -> Result<(), StoreError> {
    UNCHECKED_IDS.remove(transaction, &(), &id).map(drop)
}

/// Records that the user has checked the contacts, and asks them about the messages that the backup has as unconfirmed.
/// All get the new route, on which a group that the backup lacks depends.
pub(crate) fn confirm_contact_list(router: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for id in UNCHECKED_IDS.delete_partition(transaction, &())? {
        let mut log = ConversationLog::load(transaction, id)?;
        let has_queries = !log.list_queries(transaction)?.is_empty();
        queue_report(router, transaction, &mut log, has_queries)?;
        let is_reporting = is_reporting(transaction, id)?;
        if is_reporting {
            renew_timer(transaction, id)?;
        }
        reconcile_timer(router, transaction, id)?;
        if !is_reporting {
            postpone_reactions(router, transaction, id)?;
        }
    }
    Ok(())
}
