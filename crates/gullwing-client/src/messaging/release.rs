//! When a received message enters the history. That of a group can overtake the update that names its sender, and
//! the descriptor of a file can overtake its chunks.
//!
//! Such a message is acknowledged only in the transaction that shows or merges it, so its sender sees it as unconfirmed
//! until then.

use std::time::Duration;

use gullwing_protocol::message::{GroupId, MessageId, MessageKind};

use super::confirmations::queue_confirmation;
use super::file_reception::is_file_complete;
use super::members::is_admitted;
use super::messages::insert_received_message;
use crate::conversations::ConversationLog;
use crate::groups;
use crate::model::attribution::{AttributedEnvelope, Attribution};
use crate::model::event::{Delivery, Event};
use crate::model::ids::ConversationId;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::withheld::{self, WithheldMessage};

/// How long a message waits for what it depends on. It covers the final repeat of that.
pub(super) const MAX_WITHHOLDING_TIME: Duration = Duration::from_hours(40 * 24);

/// Returns the id of the message that `received` completes, if the arrival must not acknowledge it, because it may be
/// withheld. A revoked device's messages belong to no group, and nothing is confirmed to it.
pub(super) fn find_withheld_id(
    transaction: &mut dyn Transaction,
    received: &AttributedEnvelope<'_>,
) -> Result<Option<MessageId>, StoreError> {
    let (part, id) = (&received.envelope.part, received.envelope.part.seed.derive_id());
    let may_be_withheld = received.attribution != Attribution::RevokedDevice
        && part.kind != MessageKind::FILE_CHUNK
        && (part.kind == MessageKind::FILE || part.header.group_id.is_some());
    Ok(match received.delivered_id {
        _ if !may_be_withheld => None,
        None => WithheldMessage::load(transaction, id)?.map(|_| id),
        delivered_id => delivered_id,
    })
}

/// Acknowledges the message `id` of the conversation `conversation_id`, unless its arrival has.
pub(super) fn acknowledge_message(
    transaction: &mut dyn Transaction,
    conversation_id: ConversationId,
    id: MessageId,
) -> Result<(), StoreError> {
    let mut log = ConversationLog::load(transaction, conversation_id)?;
    log.acknowledge_message(transaction, id)?;
    log.save(transaction)
}

/// Returns whether `message` is direct, or belongs to its group.
pub(crate) fn has_thread(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &WithheldMessage,
) -> Result<bool, StoreError> {
    let Some(id) = message.record.group_id.filter(|_| message.record.notice.is_none()) else { return Ok(true) };
    groups::get_group(transaction, id)?
        .map_or(Ok(false), |group| is_admitted(router, transaction, &group, &message.record, message.arrival))
}

fn is_ready(router: &Router, transaction: &mut dyn Transaction, message: &WithheldMessage) -> Result<bool, StoreError> {
    Ok(has_thread(router, transaction, message)? && is_file_complete(transaction, message)?)
}

/// Adds the new `message` to the history, or withholds it.
pub(super) fn deliver_or_withhold(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
    message: WithheldMessage,
) -> Result<Option<Delivery>, StoreError> {
    if !is_ready(router, transaction, &message)? {
        return message.insert(transaction, id).map(|()| None);
    }
    let record = message.record;
    if let Some(origin) = record.origin.filter(|_| record.group_id.is_some() || record.kind == MessageKind::FILE) {
        acknowledge_message(transaction, origin.conversation_id, id)?;
    }
    insert_received_message(router, transaction, id, record, &message.body).map(Some)
}

/// Adds the withheld message `id` to the history, if it is ready.
pub(super) fn release_message(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let Some(message) = WithheldMessage::load(transaction, id)? else { return Ok(()) };
    if !is_ready(router, transaction, &message)? {
        return Ok(());
    }
    WithheldMessage::take(transaction, id)?;
    let WithheldMessage { record, body, requests_confirmation, .. } = message;
    if let Some(origin) = record.origin {
        let mut log = ConversationLog::load(transaction, origin.conversation_id)?;
        log.acknowledge_message(transaction, id)?;
        if requests_confirmation {
            queue_confirmation(router, transaction, &mut log, record.group_id)?;
        }
        log.save(transaction)?;
    }
    events.push(Event::Delivered(insert_received_message(router, transaction, id, record, &body)?));
    Ok(())
}

pub(super) fn release_group_messages(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: GroupId,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let ids = withheld::list_ids(transaction, groups::derive_thread_id(id))?;
    ids.into_iter().try_for_each(|id| release_message(router, transaction, id, events))
}
