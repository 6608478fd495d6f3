//! The `status` and `delivery` of a sent message, which are computed on read.

use gullwing_protocol::message::MessageId;
use itertools::Itertools as _;

use super::file_sending::{compute_saved_length, list_unconfirmed_chunks};
use super::late_copies;
use super::messages::find_message;
use super::outbox::{OutboxRecord, get_oldest_retained_epoch};
use super::routes::get_peer_version;
use super::submission::is_erased_save;
use crate::conversations::{Confirmation, SentMessage};
use crate::model::event::Event;
use crate::model::message::{DeliveryState, Message, MessageCopy, MessageDirection};
use crate::model::send_report::SendReport;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::{self, UnlistedMessage};
use crate::{contacts, groups};

/// Sets the fields that only a sent `message` has.
pub(crate) fn describe_sent_message(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &mut Message,
) -> Result<(), StoreError> {
    if let Some(sent) = SentMessage::load(transaction, message.id)? {
        (message.is_pending, message.is_failed) = (sent.is_pending(), sent.is_failed());
        (message.delivery, message.list) =
            (Some(compute_whole_delivery(router, transaction, message, message.id, &sent)?), sent.list);
    } else if message.group.is_some() {
        let mut copies = Vec::new();
        for id in unlisted::list_child_ids(transaction, message.id)? {
            copies.extend(describe_copy(router, transaction, message, id)?);
        }
        // The unsaved copy of a former member is no failure, unless the user itself has nobody left to write to.
        if copies.iter().any(|(_, is_recipient)| *is_recipient) {
            copies.retain(|(copy, is_recipient)| *is_recipient || !(copy.is_pending || copy.is_failed));
        }
        message.copies = copies.into_iter().map(|(copy, _)| copy).collect();
        message.copies.sort_by(|first, second| first.contact.cmp(&second.contact));
        let gets_copies = late_copies::find_entry_state(transaction, message.id)?;
        message.is_pending = gets_copies == Some(true) || message.copies.iter().any(|copy| copy.is_pending);
        message.is_failed =
            !message.is_pending && (gets_copies.is_some() || message.copies.iter().any(|copy| copy.is_failed));
        let is_confirmed =
            message.copies.iter().map(|copy| gets_copies.is_none() && copy.delivery == DeliveryState::Confirmed).min();
        message.delivery =
            Some(if is_confirmed == Some(true) { DeliveryState::Confirmed } else { DeliveryState::Unconfirmed });
    }
    if let Some(file) = message.file.as_ref().filter(|_| message.is_pending) {
        let ids = Vec::from_iter(message.copies.iter().map(|copy| copy.id).pad_using(1, |_| message.id));
        let mut total_length = 0;
        for id in &ids {
            total_length += compute_saved_length(transaction, *id)?.min(file.length);
        }
        message.saved_length = Some(total_length / ids.len() as u64);
    }
    Ok(())
}

/// Returns the copy `id`, and whether its recipient is still invited or a member.
fn describe_copy(
    router: &Router,
    transaction: &mut dyn Transaction,
    entry: &Message,
    id: MessageId,
) -> Result<Option<(MessageCopy, bool)>, StoreError> {
    let Some(sent) = SentMessage::load(transaction, id)? else { return Ok(None) };
    let Some(contact) = contacts::find_by_conversation(transaction, sent.conversation_id)? else { return Ok(None) };
    let Some(copy) = UnlistedMessage::load(transaction, id)? else { return Ok(None) };
    let recipient =
        copy.get_membership().map_or(Ok(None), |membership| groups::find_recipient(transaction, membership))?;
    let mut delivery = compute_whole_delivery(router, transaction, entry, id, &sent)?;
    if delivery == DeliveryState::Confirmed && unlisted::is_unconfirmable(transaction, id)? {
        delivery = DeliveryState::Unconfirmed;
    }
    // An invitee's device acknowledged at once under 0.4.0, also what it never showed.
    if delivery == DeliveryState::Confirmed
        && !recipient.is_some_and(|other| other.is_joined)
        && let Some((group_id, membership_id)) = copy.get_membership()
        && let Some(group) = groups::get_group(transaction, group_id)?
        && group.role.list_parties().iter().any(|party| party.id == membership_id && !party.is_joined)
    {
        delivery = DeliveryState::Unconfirmed;
    }
    let (is_pending, is_failed) = (sent.is_pending(), sent.is_failed());
    Ok(Some((MessageCopy { id, contact: contact.name, is_pending, is_failed, delivery }, recipient.is_some())))
}

/// Like [`compute_delivery`], for the message `id` of `entry`. A file is confirmed only once all its chunks are.
fn compute_whole_delivery(
    router: &Router,
    transaction: &mut dyn Transaction,
    entry: &Message,
    id: MessageId,
    sent: &SentMessage,
) -> Result<DeliveryState, StoreError> {
    let chunks = if entry.file.is_some() && sent.is_confirmed() {
        list_unconfirmed_chunks(transaction, id)?
    } else {
        Vec::new()
    };
    compute_delivery(router, transaction, chunks.first().map_or(sent, |(_, chunk)| chunk))
}

fn compute_delivery(
    router: &Router,
    transaction: &mut dyn Transaction,
    sent: &SentMessage,
) -> Result<DeliveryState, StoreError> {
    Ok(match (sent.confirmation, &sent.last_save) {
        (Confirmation::Confirmed { .. }, _) => DeliveryState::Confirmed,
        (Confirmation::Lost { .. }, _) => DeliveryState::Missing,
        (_, None) => DeliveryState::Unconfirmed,
        // Version 1 did not number its messages, so the lack of a confirmation says nothing.
        _ if sent.seed.is_none() => DeliveryState::Unconfirmed,
        _ if !sent.is_repeatable(get_peer_version(transaction, sent.conversation_id)?) => DeliveryState::FormerMailbox,
        (_, Some(save)) if save.epoch < get_oldest_retained_epoch(router) => DeliveryState::Expired,
        _ => DeliveryState::Unconfirmed,
    })
}

/// Returns the event of the entry of the history to which the sent message `id` belongs.
pub(super) fn build_delivery_event(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Option<Event>, StoreError> {
    let id = unlisted::find_entry_id(transaction, id)?;
    let Some(mut message) = find_message(transaction, (MessageDirection::Outgoing, id))? else { return Ok(None) };
    describe_sent_message(router, transaction, &mut message).map(|()| Some(Event::DeliveryChanged(message)))
}

/// Returns the report of the message `id` if it is saved and has left the outbox.
pub(crate) fn read_saved_report(
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Option<SendReport>, StoreError> {
    if OutboxRecord::load(transaction, id)?.is_some() {
        return Ok(None);
    }
    let last_save = SentMessage::load(transaction, id)?.and_then(|message| message.last_save);
    let relays = last_save.map(|save| save.relays).or(is_erased_save(transaction, id)?.then(Vec::new));
    Ok(relays.map(|relays| SendReport::from_relays(id, relays)))
}
