//! What a numbered message carries: the body that is sealed for it, and the effect of a received one.

use std::time::Duration;

use gullwing_protocol::hash::{compute_truncated_hash, encode_value};
use gullwing_protocol::message::{FileChunk, GroupId, Instruction, MessageId, MessageKind, MessageSeed};
use gullwing_protocol::time::Timestamp;
use rand::RngExt as _;

use super::file_reception::{apply_chunk, attach_file};
use super::group_reception::{GroupMessage, Provenance, dismiss_sender, wrap_instruction};
use super::link_vouchers::adopt_voucher;
use super::messages::{CompletedMessage, build_received_record, insert_received_message};
use super::outbox::{OutboxRecord, Payload};
use super::release::{MAX_WITHHOLDING_TIME, deliver_or_withhold};
use super::submission::{assign_position, delete_sent_messages};
use crate::conversations::{SentMessage, list_sent_ids};
use crate::history::{self, HistoryRecord};
use crate::model::content::Notice;
use crate::model::event::Event;
use crate::model::ids::{ConversationId, FileKey};
use crate::model::message::MessageDirection;
use crate::provisional_times::{TimeKind, record_time};
use crate::received_ids::{is_message_delivered, record_delivered_id};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::{Audience, BodySource, UnlistedMessage};
use crate::withheld::WithheldMessage;
use crate::{files, invitations, timers};

/// The fields of an outgoing message that do not depend on its conversation.
pub(crate) struct Content {
    pub kind: MessageKind,
    pub timestamp: Timestamp,
    pub group_id: Option<GroupId>,
    pub timer_seconds: Option<u32>,
    file_key: Option<FileKey>,
    pub body: Vec<u8>,
}

impl Content {
    pub(crate) fn new(kind: MessageKind, timestamp: Timestamp, body: Vec<u8>) -> Self {
        Self { kind, timestamp, group_id: None, timer_seconds: None, file_key: None, body }
    }
}

/// Returns the content of the sent message `id`, unless it is a control message.
pub(crate) fn load_content(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Content>, StoreError> {
    let key = (MessageDirection::Outgoing, id);
    if let Some(HistoryRecord { kind, timestamp, timer_seconds, file_key, .. }) = history::get_record(transaction, key)?
    {
        return Ok(history::get_body(transaction, key)?.map(|body| Content {
            timer_seconds,
            file_key,
            ..Content::new(kind, timestamp, body)
        }));
    }
    let Some(UnlistedMessage { timestamp, audience, source }) = UnlistedMessage::load(transaction, id)? else {
        return Ok(None);
    };
    let content = match source {
        BodySource::Instruction(body) => Some(Content::new(MessageKind::INSTRUCTION, timestamp, body)),
        BodySource::Copy(entry_id) => load_content(transaction, entry_id)?,
        BodySource::Chunk(descriptor_id, index) => {
            let Some(descriptor @ Content { file_key: Some(key), .. }) = load_content(transaction, descriptor_id)?
            else {
                return Ok(None);
            };
            let (bytes, chunk_count) =
                (files::get_chunk(transaction, key, index)?, files::count_chunks(transaction, key)? as u16);
            let body =
                bytes.map(|bytes| encode_value(&FileChunk { descriptor_id, index: index as u16, chunk_count, bytes }));
            body.map(|body| Content { kind: MessageKind::FILE_CHUNK, body, ..descriptor })
        }
    };
    Ok(content.map(|content| Content { timestamp, group_id: audience.map(|audience| audience.group_id), ..content }))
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

/// Queues `instruction` in the conversation `conversation_id`, and returns its id. It has a `delay` if the user has not
/// caused it.
pub(crate) fn queue_instruction(
    router: &Router,
    transaction: &mut dyn Transaction,
    (conversation_id, audience): (ConversationId, Option<Audience>),
    instruction: &Instruction,
    delay: Option<Duration>,
) -> Result<MessageId, StoreError> {
    let seed = MessageSeed(router.fork_rng().random());
    let (id, mut message) = (seed.derive_id(), SentMessage::new(conversation_id, seed));
    let source = BodySource::Instruction(encode_value(instruction));
    UnlistedMessage { timestamp: router.now(), audience, source }.save(transaction, id)?;
    assign_position(router, transaction, id, &mut message)?;
    message.save(transaction, id)?;
    let record = OutboxRecord::new(seed, conversation_id, Payload::Content { written_at: None });
    OutboxRecord { due_at: delay.map(|delay| router.now() + delay), ..record }.save(transaction)?;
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

/// Returns `message` with `record` as a withheld one, without its body. Its timer starts at its delivery, and so does not
/// shorten the wait.
pub(super) fn build_withheld_message(
    router: &Router,
    transaction: &mut dyn Transaction,
    CompletedMessage { received, .. }: &CompletedMessage<'_>,
    record: HistoryRecord,
) -> Result<WithheldMessage, StoreError> {
    let expires_at = router.now() + MAX_WITHHOLDING_TIME;
    record_time(router, transaction, TimeKind::IncomingExpiry, expires_at)?;
    let requests_confirmation =
        received.envelope.part.header.requests_confirmation && received.attribution.is_verified();
    let arrival = (received.identity_id, received.epoch);
    Ok(WithheldMessage { record, body: Vec::new(), arrival, requests_confirmation, expires_at })
}

/// Applies the received `message`, and adds the events of what the history gains by it.
pub(super) fn apply_content(
    router: &Router,
    transaction: &mut dyn Transaction,
    mut message: CompletedMessage<'_>,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let (mut record, received) = (build_received_record(router, &message), message.received);
    let (group_id, mut body) = (received.envelope.part.header.group_id, std::mem::take(&mut message.body));
    if record.kind == MessageKind::INSTRUCTION && group_id.is_some() {
        let Some(wrapped_body) = wrap_instruction(&received, &body) else { return Ok(()) };
        (record.group_id, body) = (group_id, wrapped_body);
    } else if record.kind == MessageKind::INSTRUCTION {
        record.notice = apply_instruction(router, transaction, &message, &std::mem::take(&mut body))?;
        if record.notice.is_none() {
            return Ok(());
        }
    }
    let mut withheld = WithheldMessage { body, ..build_withheld_message(router, transaction, &message, record)? };
    match withheld.record.kind {
        MessageKind::FILE_CHUNK => return apply_chunk(router, transaction, withheld, events),
        MessageKind::FILE => attach_file(transaction, message.id, &mut withheld)?,
        _ => {}
    }
    if let Some(group_id) = group_id.filter(|_| received.attribution.is_verified() && !withheld.is_instruction()) {
        let CompletedMessage { contact, conversation_id, .. } = message;
        let message = GroupMessage {
            group_id,
            message: &withheld,
            contact,
            conversation_id,
            provenance: Provenance::new(&received),
        };
        dismiss_sender(router, transaction, &message, events)?;
    }
    deliver_or_withhold(router, transaction, message, withheld, events)
}

/// Tells the user, once per epoch, that a file of the sender of `message` was discarded for lack of space.
pub(super) fn report_refused_file(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &CompletedMessage<'_>,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let id =
        MessageId(compute_truncated_hash("gullwing/v4/refused-file", &(message.contact.id, message.received.epoch)));
    if !is_message_delivered(transaction, id)? {
        let record = HistoryRecord { group_id: None, ..build_received_record(router, message) };
        insert_notice(router, transaction, (id, &record), Notice::FileRefused, events)?;
    }
    Ok(())
}

/// Adds `notice` to the history under `id`, with the other fields of `record`, which is that of its cause.
pub(crate) fn insert_notice(
    router: &Router,
    transaction: &mut dyn Transaction,
    (id, record): (MessageId, &HistoryRecord),
    notice: Notice,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    record_delivered_id(transaction, id)?;
    let record = HistoryRecord { notice: Some(notice), mailbox: record.mailbox.clone(), file_key: None, ..*record };
    events.push(Event::Delivered(insert_received_message(router, transaction, id, record, &[])?));
    Ok(())
}

/// Returns what the user must be told of the direct instruction with `body`. One that a thief may have written has no effect.
fn apply_instruction(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &CompletedMessage<'_>,
    body: &[u8],
) -> Result<Option<Notice>, StoreError> {
    let received = &message.received;
    match borsh::from_slice(body).ok().filter(|_| received.attribution.is_verified()) {
        Some(Instruction::Join(secret)) => {
            // A timestamp is forgeable, but not the epoch in which relays have accepted it.
            let epoch_start = router.genesis().parameters.calendar.get_put_opening(received.epoch);
            let used_at = received.envelope.part.sent_at.min(router.now()).max(epoch_start);
            invitations::redeem_invitation(
                router,
                transaction,
                (received.identity_id, secret),
                message.contact,
                used_at,
            )
        }
        Some(Instruction::Timer(setting)) => {
            let is_changed =
                timers::merge_setting(transaction, message.conversation_id, setting, router.get_checked_time())?;
            Ok(is_changed.then_some(Notice::TimerChanged { seconds: setting.seconds }))
        }
        Some(Instruction::LinkVoucher { time, voucher }) => {
            adopt_voucher(transaction, message.conversation_id, time, voucher).map(|()| None)
        }
        _ => Ok(None),
    }
}
