//! What a numbered message carries: the body that is sealed for it, and the effect of a received one.

use gullwing_protocol::hash::encode_value;
use gullwing_protocol::message::{Instruction, MessageId, MessageKind, MessageSeed};
use gullwing_protocol::time::Timestamp;
use rand::RngExt as _;

use super::messages::{CompletedMessage, build_received_record, insert_received_message};
use super::outbox::{ClockReadings, OutboxRecord, Payload};
use super::submission::{assign_position, delete_sent_messages};
use crate::conversations::{SentMessage, list_sent_ids};
use crate::history::{self, HistoryRecord};
use crate::invitations;
use crate::model::attribution::Attribution;
use crate::model::content::Notice;
use crate::model::event::Event;
use crate::model::ids::ConversationId;
use crate::model::message::MessageDirection;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::{BodySource, UnlistedMessage};

/// The fields of an outgoing message that do not depend on its conversation.
pub(crate) struct Content {
    pub kind: MessageKind,
    pub timestamp: Timestamp,
    pub body: Vec<u8>,
}

/// Returns the content of the sent message `id`, unless it is a control message.
pub(crate) fn load_content(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Content>, StoreError> {
    let key = (MessageDirection::Outgoing, id);
    if let Some(HistoryRecord { kind, timestamp, .. }) = history::get_record(transaction, key)? {
        return Ok(history::get_body(transaction, key)?.map(|body| Content { kind, timestamp, body }));
    }
    Ok(UnlistedMessage::load(transaction, id)?.map(|UnlistedMessage { timestamp, source }| match source {
        BodySource::Instruction(body) => Content { kind: MessageKind::INSTRUCTION, timestamp, body },
    }))
}

/// Replaces the timestamp of the sent message `id`, unless it has been deleted.
pub(crate) fn set_timestamp(
    transaction: &mut dyn Transaction,
    id: MessageId,
    timestamp: Timestamp,
) -> Result<(), StoreError> {
    history::set_timestamp(transaction, id, timestamp)?;
    let message = UnlistedMessage::load(transaction, id)?;
    message.map_or(Ok(()), |message| UnlistedMessage { timestamp, ..message }.save(transaction, id))
}

/// Queues `instruction` in the conversation `conversation_id`, and returns its id.
pub(crate) fn queue_instruction(
    router: &Router,
    transaction: &mut dyn Transaction,
    conversation_id: ConversationId,
    instruction: &Instruction,
    written_at: ClockReadings,
) -> Result<MessageId, StoreError> {
    let seed = MessageSeed(router.fork_rng().random());
    let (id, mut message) = (seed.derive_id(), SentMessage::new(conversation_id, seed));
    let source = BodySource::Instruction(encode_value(instruction));
    UnlistedMessage { timestamp: router.now(), source }.save(transaction, id)?;
    assign_position(router, transaction, id, &mut message)?;
    message.save(transaction, id)?;
    OutboxRecord::new(seed, conversation_id, Payload::Content { written_at: Some(written_at) }).save(transaction)?;
    Ok(id)
}

/// Erases the unlisted messages of the conversation `id`, which is deleted or gets another peer.
pub(crate) fn delete_unlisted_messages(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), StoreError> {
    for id in list_sent_ids(transaction, id)? {
        if UnlistedMessage::load(transaction, id)?.is_some() {
            delete_sent_messages(router, transaction, &[id])?;
        }
    }
    Ok(())
}

/// Applies the received `message`, and adds the events of what the history gains by it.
pub(super) fn apply_content(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: CompletedMessage<'_>,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let (mut record, mut body) = (build_received_record(router, &message), message.body.as_slice());
    if record.kind == MessageKind::INSTRUCTION {
        let Some(notice) = apply_instruction(router, transaction, &message)? else { return Ok(()) };
        (record.notice, body) = (Some(notice), &[]);
    }
    let mut delivery = insert_received_message(transaction, message.id, record, body)?;
    delivery.envelope_ids = message.envelope_ids;
    events.push(Event::Delivered(delivery));
    Ok(())
}

/// Returns what the user must be told of the instruction in `message`. One that a thief may have written has no effect.
fn apply_instruction(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &CompletedMessage<'_>,
) -> Result<Option<Notice>, StoreError> {
    let is_verified = matches!(message.received.attribution, Attribution::Contact | Attribution::Stranger);
    match borsh::from_slice(&message.body).ok().filter(|_| is_verified) {
        Some(Instruction::Join(secret)) => {
            invitations::redeem_invitation(router, transaction, (message.received.identity_id, secret), message.contact)
        }
        None => Ok(None),
    }
}
