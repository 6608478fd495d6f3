//! When a received message enters the history. That of a group can overtake the update that names its sender, and
//! the descriptor of a file can overtake its chunks.
//!
//! Such a message is acknowledged only in the transaction that shows or merges it, so its sender sees it as unconfirmed
//! until then.

use std::time::Duration;

use gullwing_delivery::inbox::PendingMessage;
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::message::{GroupId, MessageId, MessageKind};
use gullwing_protocol::time::{Epoch, Timestamp};

use super::admission::{Admission, decide_admission};
use super::confirmations::queue_confirmation;
use super::file_reception::{complete_file, find_sender_id, is_file_complete};
use super::group_reception::apply_instruction;
use super::messages::{CompletedMessage, insert_received_message};
use super::revocations::apply_new_revocations;
use crate::conversations::ConversationLog;
use crate::groups;
use crate::model::attribution::{AttributedEnvelope, Attribution};
use crate::model::event::{Delivery, Event, MissingMessage};
use crate::model::group::GroupState;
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
        // That another identity has shown it must make no difference.
        None if part.kind != MessageKind::INSTRUCTION
            && let Some(group_id) = part.header.group_id
            && groups::get_group(transaction, group_id)?
                .is_none_or(|group| group.identity_id != received.identity_id) =>
        {
            Some(id)
        }
        None => WithheldMessage::load(transaction, id)?.map(|_| id),
        delivered_id => delivered_id,
    })
}

/// Returns whether `message` is direct, or belongs to its group.
pub(crate) fn has_thread(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &WithheldMessage,
) -> Result<bool, StoreError> {
    Ok(decide_admission(router, transaction, message)? == Admission::Admitted)
}

fn is_ready(router: &Router, transaction: &mut dyn Transaction, message: &WithheldMessage) -> Result<bool, StoreError> {
    Ok(has_thread(router, transaction, message)? && is_file_complete(transaction, message)?)
}

/// Shows or merges the ready `message`, and acknowledges it.
fn deliver_message(
    router: &Router,
    transaction: &mut dyn Transaction,
    (id, message): (MessageId, WithheldMessage),
    envelope_ids: Vec<EnvelopeId>,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let record = &message.record;
    if let Some(origin) = record.origin.filter(|_| record.group_id.is_some() || record.kind == MessageKind::FILE) {
        let mut log = ConversationLog::load(transaction, origin.conversation_id)?;
        log.acknowledge_message(transaction, id)?;
        if message.requests_confirmation {
            queue_confirmation(router, transaction, &mut log, record.group_id)?;
        }
        log.save(transaction)?;
    }
    if message.is_instruction() && record.group_id.is_some() {
        return apply_instruction(router, transaction, id, &message, events);
    }
    let Some(id) = complete_file(transaction, id, &message)? else { return Ok(()) };
    let delivery = insert_received_message(router, transaction, id, message.record, &message.body)?;
    events.push(Event::Delivered(Delivery { envelope_ids, ..delivery }));
    Ok(())
}

/// Delivers the new `message`, or withholds it. Beyond the quota of a stranger it is discarded, and reported as missing.
pub(super) fn deliver_or_withhold(
    router: &Router,
    transaction: &mut dyn Transaction,
    received: CompletedMessage<'_>,
    message: WithheldMessage,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let CompletedMessage { id, contact, envelope_ids, .. } = received;
    if is_ready(router, transaction, &message)? {
        // Its header has queued the confirmation.
        let message = WithheldMessage { requests_confirmation: false, ..message };
        return deliver_message(router, transaction, (id, message), envelope_ids, events);
    }
    message.insert(transaction, id)?;
    if has_thread(router, transaction, &message)? {
        return Ok(());
    }
    record_complete_file(transaction, id, &message)?;
    let pending = describe_pending_message(transaction, id, &message)?;
    events.push(if contact.is_stranger && withheld::exceeds_quota(transaction, contact.id)? {
        withheld::delete_messages(transaction, &[id])?;
        Event::Missing(MissingMessage {
            id: pending.id,
            contact: Some(contact.name.clone()),
            epoch: Some(message.arrival.1),
        })
    } else {
        Event::Pending(pending)
    });
    Ok(())
}

/// Stops requesting the chunks of the withheld message `id`, if it is a file that has them all.
fn record_complete_file(
    transaction: &mut dyn Transaction,
    id: MessageId,
    message: &WithheldMessage,
) -> Result<(), StoreError> {
    let Some(origin) = message.record.origin.filter(|_| message.record.file_key.is_some()) else { return Ok(()) };
    if !is_file_complete(transaction, message)? {
        return Ok(());
    }
    let mut log = ConversationLog::load(transaction, origin.conversation_id)?;
    log.record_complete_message(transaction, id)?;
    log.save(transaction)
}

/// Describes a message that waits for its group, and for none of its parts.
fn describe_pending_message(
    transaction: &mut dyn Transaction,
    id: MessageId,
    message: &WithheldMessage,
) -> Result<PendingMessage, StoreError> {
    let id = Some(find_sender_id(transaction, id)?);
    Ok(PendingMessage { id, epoch: message.arrival.1, available_count: 1, required_count: 1 })
}

/// Delivers the withheld message `id`, if it is ready.
pub(super) fn release_message(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let Some(message) = WithheldMessage::load(transaction, id)? else { return Ok(()) };
    let admission = decide_admission(router, transaction, &message)?;
    if admission == Admission::Unchecked {
        groups::request_synchronization(transaction, Epoch(0))?;
    }
    if admission != Admission::Admitted {
        return record_complete_file(transaction, id, &message);
    }
    if !is_file_complete(transaction, &message)? {
        return Ok(());
    }
    WithheldMessage::take(transaction, id)?;
    // Its delivery must have the flag of a device that has been revoked meanwhile.
    apply_new_revocations(transaction)?;
    deliver_message(router, transaction, (id, message), Vec::new(), events)
}

/// Applies [`release_message`] to the messages of the group `id`. A released instruction changes the stored group.
pub(super) fn release_group_messages(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: GroupId,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let ids = withheld::list_ids(transaction, groups::derive_thread_id(id))?;
    ids.into_iter().try_for_each(|id| release_message(router, transaction, id, events))
}

/// Returns the messages that wait for their group.
pub(crate) fn list_unadmitted_messages(
    router: &Router,
    transaction: &mut dyn Transaction,
) -> Result<Vec<PendingMessage>, StoreError> {
    let mut messages = Vec::new();
    for (id, message) in withheld::list_messages(transaction)? {
        if !has_thread(router, transaction, &message)? && is_file_complete(transaction, &message)? {
            messages.push(describe_pending_message(transaction, id, &message)?);
        }
    }
    Ok(messages)
}

/// Returns the messages that belong to no membership, as a complete poll that has started at `start_time` shows.
pub(crate) fn list_ended_ids(
    router: &Router,
    transaction: &mut dyn Transaction,
    start_time: Timestamp,
) -> Result<Vec<MessageId>, StoreError> {
    let mut ids = Vec::new();
    for (id, message) in withheld::list_messages(transaction)? {
        let admission = decide_admission(router, transaction, &message)?;
        ids.extend(matches!(admission, Admission::Ended(time) if time <= start_time).then_some(id));
    }
    Ok(ids)
}

/// Returns whether the user must be told that the withheld `message` expires.
pub(super) fn is_lost_at_expiry(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &WithheldMessage,
) -> Result<bool, StoreError> {
    let group = message.record.group_id.map_or(Ok(None), |id| groups::get_group(transaction, id))?;
    let is_member = group.is_some_and(|group| group.role.get_state() == GroupState::Member);
    Ok(!is_file_complete(transaction, message)?
        || (is_member
            && !message.is_instruction()
            && matches!(decide_admission(router, transaction, message)?, Admission::Awaited | Admission::Unchecked)))
}
