//! The messages that a client queues by itself: notices of moves, confirmations and repeats of missing messages.

use std::time::Duration;

use gullwing_protocol::message::MessageKind;
use gullwing_protocol::message::{MessageId, MessageSeed};
use gullwing_protocol::time::Timestamp;
use rand::RngExt as _;

use super::{OUTBOX, OutboxRecord, Payload, withdraw_message};
use crate::contacts::{ANSWERED_NOTICES, Arrival, CONTACTS, CONTACTS_BY_NAME, ContactRecord, Endpoint};
use crate::conversation::{Conversation, Position};
use crate::history::OUTGOING_STATES;
use crate::store::{StoreError, Transaction};
use crate::{Client, ContactChangeReason, Event, receive};

/// Bounds the tokens that a contact can make a sender spend by reporting one message as missing.
pub(crate) const MAX_AUTOMATIC_RESEND_COUNT: u8 = 3;

/// Bounds the tokens that a forger of notices in a former mailbox can make its owner spend per contact and delay.
const MAX_QUEUED_ANSWER_COUNT: usize = 8;

/// Returns a random delay, below `limit`, for a reaction to a delivery. Without one their timing would relate the two.
pub(super) fn draw_reaction_delay(client: &Client, limit: Duration) -> Duration {
    receive::get_max_delay(client.receive_state()).min(limit).mul_f64(client.router().fork_rng().random_range(0.1..1.0))
}

fn draw_due_time(client: &Client) -> Timestamp {
    client.router().now() + draw_reaction_delay(client, Duration::MAX)
}

/// Returns a control message from the mailbox of `endpoint` with `index`.
fn build_control_record(
    client: &Client,
    endpoint: &Endpoint,
    index: usize,
    conversation: &Conversation,
) -> OutboxRecord {
    let (sender, previous_sender, move_count) = endpoint.get_senders(index);
    let previous_sender = previous_sender.filter(|_| endpoint.acknowledged_index < index);
    OutboxRecord {
        seed: MessageSeed(client.router().fork_rng().random()),
        position: conversation.get_control_position(),
        due_at: None,
        payload: Payload::Control { sender, previous_sender, move_count },
    }
}

/// Queues the notice of the latest move of `endpoint` if `includes_latest`. Once per epoch, also repeats the earlier
/// notices that the contact has not acknowledged: they may have expired, and each move is authorized by the last.
pub(crate) fn queue_move_notices(
    client: &Client,
    transaction: &mut dyn Transaction,
    endpoint: &mut Endpoint,
    includes_latest: bool,
) -> Result<(), StoreError> {
    let (epoch, latest_index) = (client.router().get_current_epoch(), endpoint.count_moves());
    let is_repeat_due = std::mem::replace(&mut endpoint.notice_epoch, epoch) != epoch;
    let earlier_indexes = (endpoint.acknowledged_index + 1..latest_index).filter(|_| is_repeat_due);
    queue_notices(client, transaction, endpoint, earlier_indexes.chain(includes_latest.then_some(latest_index)), None)
}

/// Repeats the unacknowledged notices to each contact that has moved according to `events`. They were saved at a mailbox
/// that the contact may no longer read, so it would keep writing to a lost phone.
pub(crate) fn repeat_notices_after_moves(
    client: &Client,
    transaction: &mut dyn Transaction,
    events: &[Event],
) -> Result<(), StoreError> {
    for event in events {
        if let Event::ContactChanged(change) = event
            && change.reason == ContactChangeReason::Moved
            && let Some(contact) = CONTACTS.get_by_index(transaction, &CONTACTS_BY_NAME, &change.name)?
        {
            // A notice from another endpoint would show that two mailboxes have one owner.
            let endpoint = contact.get_reply_endpoint();
            let indexes = endpoint.acknowledged_index + 1..=endpoint.count_moves();
            queue_notices(client, transaction, endpoint, indexes, Some(draw_due_time(client)))?;
        }
    }
    Ok(())
}

/// Queues a notice if `contact` has written its latest message to a mailbox whose move it had acknowledged. It was
/// restored to before that move, and its messages would be lost once that mailbox is retired. The proof of its own move
/// is not followed there, and gets a [`Payload::Answer`]. It repeats its notice when it gets that.
pub(crate) fn repeat_acknowledged_notice(
    client: &Client,
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
    arrival: Arrival<'_>,
) -> Result<(), StoreError> {
    let Some(endpoint) = contact.find_endpoint(arrival.mailbox_id) else { return Ok(()) };
    let claimant = Some(arrival.envelope.sender).filter(|keys| *keys != contact.link.keys);
    let needs_notice = match claimant {
        Some(_) => arrival.list_former_senders().any(|keys| *keys == contact.link.keys),
        None => arrival.written_at >= endpoint.last_written_at,
    };
    if endpoint.expects_envelopes_at(arrival.mailbox_id) || !needs_notice {
        return Ok(());
    }
    if let Some(claimant) = &claimant {
        let is_answer = |record: &&OutboxRecord| {
            record.position.conversation_id == endpoint.conversation_id
                && matches!(record.payload, Payload::Answer { .. })
        };
        if OUTBOX.list_values(transaction)?.iter().filter(is_answer).count() >= MAX_QUEUED_ANSWER_COUNT {
            return Ok(());
        }
        // An answer is never content, so this limit ends any exchange of answers.
        if arrival.envelope.part.kind != MessageKind::Content {
            let (key, epoch) =
                ((contact.id, [arrival.mailbox_id, claimant.into()]), client.router().get_current_epoch());
            if ANSWERED_NOTICES.get(transaction, &key)? == Some(epoch) {
                return Ok(());
            }
            ANSWERED_NOTICES.delete_matching(transaction, |_, other_epoch| *other_epoch != epoch)?;
            ANSWERED_NOTICES.put(transaction, &key, &epoch)?;
        }
    }
    let conversation = Conversation::load(transaction, endpoint.conversation_id)?;
    let (mut previous_sender, due_at) = (arrival.mailbox_id, Some(draw_due_time(client)));
    // A contact that was not restored has had the acknowledged mailbox, so it sees no competing move.
    for index in endpoint.acknowledged_index..=endpoint.count_moves() {
        let (sender, _, move_count) = endpoint.get_senders(index);
        let payload = match claimant {
            Some(claimant) => Payload::Answer { sender, previous_sender, move_count, claimant },
            None => Payload::Control { sender, previous_sender: Some(previous_sender), move_count },
        };
        let record = build_control_record(client, endpoint, index, &conversation);
        insert_notice(transaction, OutboxRecord { payload, due_at, ..record })?;
        previous_sender = sender;
    }
    Ok(())
}

/// Queues the notices of the moves of `endpoint` to its mailboxes with `indexes`, unless they are queued.
fn queue_notices(
    client: &Client,
    transaction: &mut dyn Transaction,
    endpoint: &Endpoint,
    indexes: impl Iterator<Item = usize>,
    due_at: Option<Timestamp>,
) -> Result<(), StoreError> {
    let conversation = Conversation::load(transaction, endpoint.conversation_id)?;
    for index in indexes {
        let notice = OutboxRecord { due_at, ..build_control_record(client, endpoint, index, &conversation) };
        insert_notice(transaction, notice)?;
    }
    Ok(())
}

/// Saves `notice` unless an equal one is queued, and is not delayed while `notice` is due now.
fn insert_notice(transaction: &mut dyn Transaction, notice: OutboxRecord) -> Result<(), StoreError> {
    let is_same_notice = |record: &OutboxRecord| {
        (record.due_at.is_none() || notice.due_at.is_some())
            && record.position.conversation_id == notice.position.conversation_id
            && record.payload == notice.payload
    };
    if OUTBOX.list_values(transaction)?.iter().any(is_same_notice) { Ok(()) } else { notice.save(transaction) }
}

/// Queues a confirmation if the user has accepted `contact` in `conversation`. One confirmation covers all messages
/// that arrive before it is sealed.
pub(crate) fn queue_confirmation(
    client: &Client,
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
    conversation: &mut Conversation,
) -> Result<(), StoreError> {
    let endpoint = contact.get_conversation_endpoint(conversation.id);
    if contact.is_stranger || !endpoint.is_accepted {
        return Ok(());
    }
    let record = build_control_record(client, &endpoint, endpoint.count_moves(), conversation);
    if let Some(id) = conversation.sent.confirmation_id
        && let Some(queued_record) = OUTBOX.get(transaction, &id)?
    {
        let overdue_id = conversation.sent.overdue_confirmation_id;
        if queued_record.payload != record.payload {
            withdraw_message(transaction, id)?;
        } else if !client.get_send_delay(&queued_record).is_zero() {
            return Ok(());
        } else if overdue_id.map_or(Ok(false), |id| OUTBOX.contains(transaction, &id))? {
            withdraw_message(transaction, id)?;
        } else {
            // Its header may be sealed already. It stays, because each poll could otherwise postpone all confirmations.
            conversation.sent.overdue_confirmation_id = Some(id);
        }
    }
    let record = OutboxRecord { due_at: Some(draw_due_time(client)), ..record };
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
        queue_repeat(client, transaction, seed, position)?;
    }
    Ok(())
}

/// Queues the saved message with `seed` again, after a random delay.
pub(super) fn queue_repeat(
    client: &Client,
    transaction: &mut dyn Transaction,
    seed: MessageSeed,
    position: Position,
) -> Result<(), StoreError> {
    let (due_at, payload) = (Some(draw_due_time(client)), Payload::Content { written_at: None });
    OutboxRecord { seed, position, due_at, payload }.save(transaction)
}
