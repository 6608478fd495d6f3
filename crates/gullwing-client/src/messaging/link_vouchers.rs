//! Gives a published link's new voucher to the contacts that have an earlier one, so that they can still answer.

use gullwing_protocol::message::{Instruction, MessageId};
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::voucher::Voucher;

use super::content::queue_instruction;
use super::outbox::OutboxRecord;
use crate::conversations::SentMessage;
use crate::model::ids::ConversationId;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::{contacts, identities};

/// Queues the voucher of the local mailbox of the conversation `id`, if it has replaced one since the last call. Call it
/// only when the user writes there, because an automatic message would show a stranger when the user is online.
pub(super) fn announce_voucher(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), StoreError> {
    let Some(mut contact) = contacts::find_by_conversation(transaction, id)? else { return Ok(()) };
    let Some(conversation) = contact.conversations.iter_mut().find(|other| other.id == id) else { return Ok(()) };
    if let Some((time, voucher)) = identities::find_replacement_voucher(transaction, conversation.mailbox_id)?
        && conversation.voucher_announcement.is_none_or(|(announced_time, _)| announced_time != time)
    {
        let instruction = Instruction::LinkVoucher { time, voucher };
        let message_id = queue_instruction(router, transaction, (id, None), &instruction, None)?;
        conversation.voucher_announcement = Some((time, message_id));
        contacts::save_contact(transaction, &contact)?;
    }
    Ok(())
}

/// Returns the instruction of [`announce_voucher`] in the conversation of the sent message `id`, while it is in the outbox.
pub(crate) fn find_queued_announcement(
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Option<MessageId>, StoreError> {
    let Some(SentMessage { conversation_id, .. }) = SentMessage::load(transaction, id)? else { return Ok(None) };
    let contact = contacts::find_by_conversation(transaction, conversation_id)?;
    let conversation =
        contact.iter().flat_map(|contact| &contact.conversations).find(|other| other.id == conversation_id);
    let Some((_, id)) = conversation.and_then(|conversation| conversation.voucher_announcement) else {
        return Ok(None);
    };
    Ok(OutboxRecord::load(transaction, id)?.map(|_| id))
}

/// Adopts the `voucher` of `time` from the peer of the conversation `id`, if the user has added its published link.
pub(super) fn adopt_voucher(
    transaction: &mut dyn Transaction,
    id: ConversationId,
    time: Timestamp,
    voucher: Voucher,
) -> Result<(), StoreError> {
    match contacts::find_by_conversation(transaction, id)? {
        Some(mut contact) if contact.is_published && contact.voucher_time < Some(time) => {
            (contact.voucher, contact.voucher_time) = (Some(voucher), Some(time));
            contacts::save_contact(transaction, &contact)
        }
        _ => Ok(()),
    }
}
