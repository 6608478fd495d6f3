//! The messages that a client queues by itself: notices of moves, confirmations and repeats of missing messages.

use std::time::Duration;

use gullwing_protocol::message::{MessageId, MessageSeed};
use gullwing_protocol::time::Timestamp;
use rand::RngExt as _;

use super::{OUTBOX, OutboxRecord, Payload, withdraw_message};
use crate::contacts::ContactRecord;
use crate::conversation::Conversation;
use crate::history::OUTGOING_STATES;
use crate::store::{StoreError, Transaction};
use crate::{Client, receive};

/// Bounds the tokens that a contact can make a sender spend by reporting one message as missing.
const MAX_AUTOMATIC_RESEND_COUNT: u8 = 3;

/// Returns a random delay, below `limit`, for a reaction to a delivery. Without one their timing would relate the two.
pub(super) fn draw_reaction_delay(client: &Client, limit: Duration) -> Duration {
    receive::get_max_delay(client).min(limit).mul_f64(client.router().fork_rng().random_range(0.1..1.0))
}

fn draw_due_time(client: &Client) -> Timestamp {
    client.router().now() + draw_reaction_delay(client, Duration::MAX)
}

fn build_control_record(client: &Client, contact: &ContactRecord, conversation: &Conversation) -> OutboxRecord {
    OutboxRecord {
        seed: MessageSeed(client.router().fork_rng().random()),
        position: conversation.get_control_position(),
        due_at: None,
        payload: Payload::for_control_message(contact),
    }
}

/// Queues the proof of the latest move of `contact`. Later moves do not change it: each is authorized by the last.
pub(crate) fn queue_move_notice(
    client: &Client,
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
) -> Result<(), StoreError> {
    let conversation = Conversation::load(transaction, contact.get_conversation_id())?;
    build_control_record(client, contact, &conversation).save(transaction)
}

/// Queues a confirmation if the user has accepted `contact` in `conversation`. One confirmation covers all messages
/// that arrive before it is sealed.
pub(crate) fn queue_confirmation(
    client: &Client,
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
    conversation: &mut Conversation,
) -> Result<(), StoreError> {
    let is_accepted = !contact.is_stranger && contact.accepted_mailbox == contact.local_mailbox;
    if !is_accepted || conversation.id != contact.get_conversation_id() {
        return Ok(());
    }
    if let Some(id) = conversation.sent.confirmation_id {
        if OUTBOX.get(transaction, &id)?.is_some_and(|record| !client.get_send_delay(&record).is_zero()) {
            return Ok(());
        }
        withdraw_message(transaction, id)?;
    }
    let due_at = Some(draw_due_time(client));
    let record = OutboxRecord { due_at, ..build_control_record(client, contact, conversation) };
    conversation.sent.confirmation_id = Some(record.seed.derive_id());
    record.save(transaction)
}

/// Queues the message `id`, which its recipient reports as missing, if it is within its retention. The recipient
/// repeats the report until the message arrives, so a further repeat waits for the next epoch.
pub(crate) fn queue_resend(
    client: &Client,
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<(), StoreError> {
    if let Some(mut state) = OUTGOING_STATES.get(transaction, &id)?
        && let (Some(seed), Some(position), Some((epoch, _))) = (state.seed, state.position, &state.last_save)
        && *epoch >= client.get_oldest_retained_epoch()
        && (state.automatic_resend_count == 0 || *epoch < client.router().get_current_epoch())
        && state.automatic_resend_count < MAX_AUTOMATIC_RESEND_COUNT
        && !OUTBOX.contains(transaction, &id)?
    {
        state.automatic_resend_count += 1;
        OUTGOING_STATES.put(transaction, &id, &state)?;
        let (due_at, payload) = (Some(draw_due_time(client)), Payload::Content { written_at: None });
        OutboxRecord { seed, position, due_at, payload }.save(transaction)?;
    }
    Ok(())
}
