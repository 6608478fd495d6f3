//! The automatic repeats of messages that were never confirmed.
//!
//! A header that lacks a message requests its repeat. A recipient sends no header by itself to a stranger or from a
//! pseudonym, so each message also has one final repeat, at a time that does not depend on anyone's absence.

use std::collections::BTreeMap;

use gullwing_protocol::time::Epoch;

use super::outbox::{get_oldest_retained_epoch, queue_repeat};
use super::routes::{get_local_identity, get_peer_version};
use crate::conversations::{ConversationLog, SentLog};
use crate::model::ids::{ConversationId, LocalIdentityId};
use crate::model::stream::{FINAL_REPEAT_AGE, RepeatWindow};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};

/// Returns the window of `sent` for a header that is sealed now.
pub(super) fn compute_repeat_window(
    router: &Router,
    transaction: &mut dyn Transaction,
    sent: &SentLog,
) -> Result<RepeatWindow, StoreError> {
    let retained_epoch = get_oldest_retained_epoch(router);
    let oldest_epoch = retained_epoch - if sent.is_shared(transaction)? { 0 } else { FINAL_REPEAT_AGE };
    Ok(RepeatWindow { current_epoch: router.get_current_epoch(), retained_epoch, oldest_epoch })
}

/// Queues the messages `sequences` of `sent` again, each after a random delay. Whoever has taken over a contact could
/// request its past messages, so a repeat goes only to the same device and route.
pub(super) fn queue_repeats(
    router: &Router,
    transaction: &mut dyn Transaction,
    (conversation_id, sent): (ConversationId, &mut SentLog),
    sequences: &[u32],
    requests_confirmation: bool,
) -> Result<(), StoreError> {
    for &sequence in sequences {
        let version = get_peer_version(transaction, conversation_id)?;
        match sent.load_message(transaction, sequence)? {
            Some((_, message)) if message.is_repeatable(version) => {
                queue_repeat(router, transaction, &message, requests_confirmation)?;
            }
            _ => sent.stream.forbid_repeat(sequence),
        }
    }
    Ok(())
}

/// Queues the due final repeats of the identities that `is_allowed` selects. Call it once per epoch. Those of two
/// identities would coincide, so all but the one with the oldest message wait while their window allows it.
pub(super) fn queue_final_repeats(
    router: &Router,
    transaction: &mut dyn Transaction,
    is_allowed: impl Fn(&mut dyn Transaction, ConversationId) -> Result<bool, StoreError>,
) -> Result<(), StoreError> {
    let mut due_logs = BTreeMap::<LocalIdentityId, (Epoch, Vec<ConversationLog>)>::new();
    for log in ConversationLog::list(transaction)? {
        let mut epochs = Vec::new();
        for sent in &log.sent {
            epochs.extend(sent.stream.find_final_repeat_epoch(compute_repeat_window(router, transaction, sent)?));
        }
        if let Some(epoch) = epochs.into_iter().min()
            && is_allowed(transaction, log.id)?
            && let Some(identity_id) = get_local_identity(transaction, log.id)?
        {
            let (oldest_epoch, logs) = due_logs.entry(identity_id).or_insert((epoch, Vec::new()));
            *oldest_epoch = epoch.min(*oldest_epoch);
            logs.push(log);
        }
    }
    let mut due_logs = Vec::from_iter(due_logs.into_values());
    due_logs.sort_by_key(|(epoch, _)| *epoch);
    let is_last_chance = |epoch| epoch + FINAL_REPEAT_AGE <= get_oldest_retained_epoch(router);
    let identity_count = due_logs.partition_point(|(epoch, _)| is_last_chance(*epoch)).max(1);
    for mut log in due_logs.into_iter().take(identity_count).flat_map(|(_, logs)| logs) {
        for sent in &mut log.sent {
            let window = compute_repeat_window(router, transaction, sent)?;
            let sequences = sent.stream.take_final_repeats(window);
            queue_repeats(router, transaction, (log.id, sent), &sequences, false)?;
        }
        log.save(transaction)?;
    }
    Ok(())
}

/// Makes the messages that a restored store has saved in `log` before any acknowledgement repeatable at the peer's current
/// mailbox, if its device is the same. The backup's route may have been to a mailbox that no longer received.
pub(super) fn redirect_restored_messages(
    transaction: &mut dyn Transaction,
    log: &ConversationLog,
) -> Result<(), StoreError> {
    for sent in log.sent.iter().filter(|sent| sent.stream.is_unanswered_restore()) {
        let Some(version) = get_peer_version(transaction, log.id)? else { break };
        for (sequence, _) in sent.stream.list_repeatable_messages() {
            if let Some((id, mut message)) = sent.load_message(transaction, sequence)?
                && let Some(saved_version) = message.last_save.as_mut().and_then(|save| save.peer_version.as_mut())
                && saved_version.generation == version.generation
            {
                *saved_version = version;
                message.save(transaction, id)?;
            }
        }
    }
    Ok(())
}

/// Queues the messages of [`redirect_restored_messages`] in the conversation `id`, if the peer has acknowledged none.
pub(super) fn repeat_redirected_messages(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), StoreError> {
    let mut log = ConversationLog::load(transaction, id)?;
    if !log.sent.iter().any(|sent| sent.stream.is_unanswered_restore()) {
        return Ok(());
    }
    for sent in log.sent.iter_mut().filter(|sent| sent.stream.is_unanswered_restore()) {
        let window = compute_repeat_window(router, transaction, sent)?;
        let sequences = sent.stream.take_all_repeats(window);
        queue_repeats(router, transaction, (id, sent), &sequences, false)?;
    }
    log.save(transaction)
}
