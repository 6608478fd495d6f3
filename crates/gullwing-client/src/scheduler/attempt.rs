//! One attempt to save a message of the outbox.
//!
//! Nothing is sealed or put until the revocation log is confirmed and `prepare_message` has then allowed it. The
//! connection of a send confirms the log, so that costs no round trip of its own.

use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use futures::future::join_all;
use gullwing_protocol::directory::{Direction, GuardHalf};
use gullwing_protocol::identity::RevocationId;
use gullwing_protocol::message::{MessageId, MessageKind};
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::token::SpendableToken;
use itertools::Itertools as _;

use super::erasure::{erase_outgoing_messages, is_clock_check_due};
use super::future_epochs::{record_save_epoch, verify_earlier_save, verify_save};
use super::maintenance::erase_removed_conversations;
use crate::conversations::SentMessage;
use crate::message_options::find_options_mismatch;
use crate::messaging::compose::{Preparation, PreparedMessage, delete_obsolete_message, prepare_message};
use crate::messaging::file_sending::list_unsent_chunks;
use crate::messaging::lifecycle::is_unchecked;
use crate::messaging::members::{get_min_timestamp, has_ended_membership};
use crate::messaging::moves::complete_retirements;
use crate::messaging::outbox::{ClockReadings, OutboxRecord, Payload};
use crate::messaging::routes::{Hold, resolve_destination};
use crate::messaging::sent_messages::read_saved_report;
use crate::messaging::time_corrections::correct_times;
use crate::routing::{Router, RoutingError};
use crate::send::{OutgoingMessage, Saved, SendError};
use crate::store::{StoreError, Transaction};
use crate::tokens::TokenError;
use crate::{Client, ClientError, Event, SendReport, SendStatus, contacts};

/// A smaller correction of a timestamp is the time between two readings of one clock.
const MIN_TIMESTAMP_CORRECTION: Duration = Duration::from_secs(1);

pub(super) enum AttemptOutcome {
    /// The message is saved. The announcement with `announcement_id` carries the route that did not fit.
    Saved { report: SendReport, announcement_id: Option<MessageId> },
    /// Nothing may be sealed, so the network was not used.
    Held(Hold),
}

/// The chunks that must be saved before the descriptor `message`.
pub(super) struct UnsentChunks {
    pub message: Box<PreparedMessage>,
    /// Those that its recipient cannot be expected to get.
    pub indexes: Vec<u32>,
    /// Those that expire before it would.
    pub old_indexes: Vec<u32>,
}

/// What an attempt does with a descriptor whose chunks are all at the relays, although some are old.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OldChunkPolicy {
    /// It returns those chunks.
    Return,
    /// It puts the descriptor, and leaves it in the outbox.
    Put,
}

/// Connects to the guards that the messages which are due now would use. Sends nothing, and returns
/// whether any connected.
pub(super) async fn connect_outbox_guards(client: &Client) -> Result<bool, StoreError> {
    let mut records = Vec::new();
    for (id, record) in client.store().read(OutboxRecord::list)? {
        records.extend((record.due_at.is_none() && find_options_mismatch(client, id)?.is_none()).then_some(record));
    }
    let halves = client.store().read(|transaction| {
        let mut halves = Vec::new();
        for record in records {
            if !is_unchecked(transaction, record.conversation_id)? {
                match resolve_destination(transaction, record.conversation_id)? {
                    Ok(destination) => halves.push(destination.derive_guard_half()),
                    Err(Hold::UnknownRevocation(_, guard_half)) => halves.push(guard_half),
                    Err(_) => {}
                }
            }
        }
        Ok::<_, StoreError>(halves)
    })?;
    let halves = halves.into_iter().unique_by(|half| half.0);
    Ok(join_all(halves.map(|half| client.router().connect_for_send(half, false))).await.iter().any(Result::is_ok))
}

/// Makes one attempt, and removes the message `id` from the outbox if it is saved. For the descriptor of a file it returns
/// the chunks that must be saved first, if there are any.
pub(super) async fn attempt_message(
    client: &Client,
    id: MessageId,
    record_progress: &(dyn Fn() + Sync),
) -> Result<ControlFlow<AttemptOutcome, UnsentChunks>, ClientError> {
    attempt_with_policy(client, id, OldChunkPolicy::Return, record_progress).await
}

/// Like [`attempt_message`], with another `policy`.
pub(super) async fn attempt_with_policy(
    client: &Client,
    id: MessageId,
    policy: OldChunkPolicy,
    record_progress: &(dyn Fn() + Sync),
) -> Result<ControlFlow<AttemptOutcome, UnsentChunks>, ClientError> {
    let router = client.router();
    loop {
        let message = match client.store().read(|transaction| prepare_message(router, transaction, id))? {
            Preparation::Ready(message) => message,
            Preparation::Held(Hold::UnknownRevocation(revocation_id, guard_half)) => {
                Box::pin(look_up_recipient(router, revocation_id, guard_half)).await?;
                continue;
            }
            Preparation::Held(hold) => return Ok(Break(AttemptOutcome::Held(hold))),
            Preparation::Obsolete => {
                let result = client.store().write(|transaction| read_final_result(transaction, id))?;
                erase_removed_conversations(client)?;
                return Ok(Break(AttemptOutcome::Saved { report: result?, announcement_id: None }));
            }
        };
        let is_route_ahead = message.destination.is_route_ahead(client.store(), router)?;
        if is_route_ahead && router.get_checked_time().is_some() {
            tokio::time::sleep(Duration::from_millis(1000 - router.now().0 % 1000)).await;
            continue;
        }
        if is_route_ahead || is_clock_check_due(client)? {
            Box::pin(check_clock(router, message.destination.derive_guard_half())).await?;
            erase_outgoing_messages(client)?;
            continue;
        }
        if let Some((indexes, old_indexes)) =
            client.store().read(|transaction| find_unsent_chunks(router, transaction, &message, policy))?
        {
            return Ok(Continue(UnsentChunks { message, indexes, old_indexes }));
        }
        // Later requests are merged into a queued control message, so the relays may have only an earlier form of it.
        if !matches!(message.record.payload, Payload::Control { .. }) {
            Box::pin(verify_earlier_save(client, id)).await?;
        }
        let written_at = match message.record.payload {
            Payload::Content { written_at } => written_at,
            Payload::Repeat { .. } => None,
            Payload::Control { .. } => Some(read_clocks(client)),
        };
        let get_timestamp = || {
            let time = correct_timestamp(client, message.parts[0].sent_at, written_at);
            let order_timestamp = |transaction: &mut dyn Transaction| {
                let min_time = get_min_timestamp(router, transaction, (id, message.parts[0].header.group_id))?;
                message.order_timestamp(router, transaction, time.max(min_time))
            };
            // The transaction of the seal repeats this read, and reports its error.
            client.store().read(order_timestamp).unwrap_or(time)
        };
        let saved = match Box::pin(put_message(client, &message, policy, &get_timestamp, record_progress)).await {
            Err(SendError::NotQueued) => continue,
            result => result?,
        };
        Box::pin(verify_save(client, id, saved.epoch)).await?;
        let report = SendReport::new(id, SendStatus::Saved, Some(saved.clone()));
        if policy == OldChunkPolicy::Put {
            return Ok(Break(AttemptOutcome::Saved { report, announcement_id: None }));
        }
        let result = client.store().write(|transaction| {
            let Some(record) = message.find_record(transaction)? else { return Ok(None) };
            correct_times(router, transaction)?;
            let announcement_id = message.record_save(router, transaction, &record, &saved)?;
            record_save_epoch(client, transaction, saved.epoch)?;
            if record.is_announcement() {
                complete_retirements(router, transaction)?;
            }
            let events = client
                .log_events(transaction, Vec::from_iter((!message.is_chunk()).then(|| Event::Saved(report.clone()))))?;
            Ok::<_, StoreError>(Some((announcement_id, events)))
        })?;
        if let Some((announcement_id, events)) = result {
            // An event handler that suspends the client must end the refill too.
            client.start_token_refill();
            client.emit_events(events);
            if message.parts[0].kind == MessageKind::INSTRUCTION
                && let Err(error) = erase_removed_conversations(client)
            {
                tracing::warn!(%error, "the link of a removed contact is not erased yet");
            }
            return Ok(Break(AttemptOutcome::Saved { report, announcement_id }));
        }
    }
}

/// Waits until the clock is checked, on the connection that a send through `guard_half` needs anyway.
async fn check_clock(router: &Router, guard_half: GuardHalf) -> Result<(), SendError> {
    router.set_default_guard_half(guard_half);
    if router.get_checked_time().is_none() {
        router.connect_for_send(guard_half, false).await?;
    }
    if router.get_checked_time().is_none() {
        router.synchronize_through(Direction::Send).await?;
    }
    Ok(router.get_checked_time().map(drop).ok_or(RoutingError::NoGuard)?)
}

/// Returns the indexes of the unsent and of the old chunks, if `policy` requires any of them to be saved before `message`.
#[expect(clippy::type_complexity, reason = "the tuple is the result of `list_unsent_chunks`")]
fn find_unsent_chunks(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &PreparedMessage,
    policy: OldChunkPolicy,
) -> Result<Option<(Vec<u32>, Vec<u32>)>, StoreError> {
    let chunk_count @ 1.. = message.count_chunks() else { return Ok(None) };
    let chunks =
        list_unsent_chunks(router, transaction, (message.record.seed, chunk_count), message.destination.version)?;
    Ok(Some(chunks).filter(|(indexes, old_indexes)| {
        !indexes.is_empty() || (policy == OldChunkPolicy::Return && !old_indexes.is_empty())
    }))
}

/// Learns whether the device `id` is revoked, on the connection that its send needs anyway. Returns early if a new
/// directory has replaced the send guards.
async fn look_up_recipient(router: &Router, id: RevocationId, guard_half: GuardHalf) -> Result<(), SendError> {
    router.set_default_guard_half(guard_half);
    router.load_polled_operators()?;
    let lookup = async {
        router.connect_for_send(guard_half, false).await?;
        router.look_up_revocation(id, Direction::Send).await
    };
    tokio::select! {
        biased;
        () = router.wait_for_send_class_replacement() => Ok(()),
        result = lookup => Ok(result.map(drop)?),
    }
}

/// Returns the result of the message `id`, which is obsolete, or which another call has saved or withdrawn.
fn read_final_result(
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Result<SendReport, ClientError>, StoreError> {
    delete_obsolete_message(transaction, id)?;
    let conversation_id = SentMessage::load(transaction, id)?.map(|message| message.conversation_id);
    Ok(match conversation_id.map_or(Ok(None), |id| contacts::find_by_conversation(transaction, id))? {
        Some(contact) if contact.is_blocked => Err(ClientError::BlockedContact(contact.name)),
        _ if has_ended_membership(transaction, id)? => {
            read_saved_report(transaction, id)?.ok_or(ClientError::EndedMembership(id))
        }
        _ => read_saved_report(transaction, id)?.ok_or(ClientError::UnknownMessage(id)),
    })
}

/// Pays with the identity's own tokens, or else with exactly as many as needed from the voucher in the link.
async fn put_message(
    client: &Client,
    message: &PreparedMessage,
    policy: OldChunkPolicy,
    get_timestamp: &(dyn Fn() -> Timestamp + Sync),
    record_progress: &(dyn Fn() + Sync),
) -> Result<Saved, SendError> {
    let (router, destination) = (client.router(), &message.destination);
    // It runs once a guard link is open, when the clock has been corrected.
    let seal = |epoch, tokens: &[SpendableToken]| message.seal_envelopes(router, epoch, tokens, get_timestamp());
    let commit_seal = |transaction: &mut dyn Transaction| match router.is_revocation_log_confirmed() {
        true => message.record_seal(router, transaction),
        false => Ok(false),
    };
    let outgoing = OutgoingMessage {
        id: message.id,
        envelope_count: message.parts.len(),
        recipient: &destination.recipient,
        // The chunks of a descriptor age while it waits for a guard or a token.
        is_queued: &|transaction| {
            Ok(message.find_record(transaction)?.is_some()
                && find_unsent_chunks(router, transaction, message, policy)?.is_none())
        },
        guard_half: destination.derive_guard_half(),
        seal: &seal,
        commit_seal: &commit_seal,
        record_progress,
    };
    let sender = client.sender().with_link_voucher(destination.voucher);
    loop {
        // The sender connects before a new seal, but would put a stored one at once.
        if !router.is_revocation_log_confirmed() && sender.has_seal(&outgoing)? {
            router.connect_for_send(outgoing.guard_half, false).await?;
        }
        let mut error = match sender.send(&outgoing).await {
            Err(SendError::Token(error)) => error,
            result => return result,
        };
        if let Some(voucher) = &destination.voucher
            && !matches!(&error, TokenError::Routing(error) if error.is_guard_failure())
            && !sender.has_seal(&outgoing)?
        {
            match client.wallet().redeem_link_voucher(voucher, outgoing.envelope_count).await {
                Ok(()) => continue,
                Err(link_error) if !error.is_retriable() => error = link_error,
                Err(_) => {}
            }
        }
        // Another process may have spent the last tokens on this message.
        if !sender.has_seal(&outgoing)? {
            return Err(error.into());
        }
    }
}

pub(crate) fn read_clocks(client: &Client) -> ClockReadings {
    ClockReadings { device_time: client.clock().now(), certified_time: client.router().get_directory().timestamp() }
}

/// Returns the time at which a message was written by the corrected clock, which `timestamp` may have lacked.
fn correct_timestamp(client: &Client, timestamp: Timestamp, written_at: Option<ClockReadings>) -> Timestamp {
    let Some(ClockReadings { device_time, certified_time }) = written_at else { return timestamp };
    let age = client.clock().now().saturating_duration_since(device_time);
    let corrected_time = (client.router().now() - age).max(certified_time);
    let correction = Duration::from_millis(corrected_time.0.abs_diff(timestamp.0));
    if correction < MIN_TIMESTAMP_CORRECTION { timestamp } else { corrected_time }
}
