//! The `status` and `delivery` of a sent message, which are computed on read.

use gullwing_protocol::message::MessageId;

use super::messages::find_message;
use super::outbox::{OutboxRecord, get_oldest_retained_epoch};
use super::routes::get_peer_version;
use crate::conversations::{Confirmation, SentMessage};
use crate::model::event::Event;
use crate::model::message::{DeliveryState, Message, MessageDirection};
use crate::model::send_report::SendReport;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};

/// Sets the fields that only a sent `message` has.
pub(crate) fn describe_sent_message(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &mut Message,
) -> Result<(), StoreError> {
    let Some(sent) = SentMessage::load(transaction, message.id)? else { return Ok(()) };
    message.is_pending = sent.is_pending();
    message.is_failed = sent.last_save.is_none() && sent.position.is_none();
    message.delivery = Some(match (sent.confirmation, &sent.last_save) {
        (Confirmation::Confirmed { .. }, _) => DeliveryState::Confirmed,
        (Confirmation::Lost { .. }, _) => DeliveryState::Missing,
        (_, None) => DeliveryState::Unconfirmed,
        // Version 1 did not number its messages, so the lack of a confirmation says nothing.
        _ if sent.seed.is_none() => DeliveryState::Unconfirmed,
        (_, Some(save)) if save.epoch < get_oldest_retained_epoch(router) => DeliveryState::Expired,
        _ if sent.is_repeatable(get_peer_version(transaction, sent.conversation_id)?) => DeliveryState::Unconfirmed,
        _ => DeliveryState::FormerMailbox,
    });
    message.list = sent.list;
    Ok(())
}

pub(super) fn build_delivery_event(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Option<Event>, StoreError> {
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
    Ok(last_save.map(|save| SendReport::from_relays(id, save.relays)))
}
