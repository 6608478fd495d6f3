//! The control messages that carry the local route, which are repeated until the contact writes to it.
//!
//! A restore can undo a move at the contact, who then has only a mailbox that no longer receives. Nothing that it sends can
//! show that, so a moved contact that has been silent for [`REFRESH_EPOCH_COUNTS`] is sent the route again.

use std::ops::Range;

use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Epoch;

use super::consent::has_consent;
use super::outbox::{ControlPurpose, find_control_record, get_oldest_retained_epoch, queue_control};
use super::routes::{Destination, Hold, find_conversation, resolve_destination};
use crate::contacts::Conversation;
use crate::conversations::{ConversationLog, RouteSave};
use crate::identities;
use crate::model::ids::ConversationId;
use crate::routing::Router;
use crate::store::{Index, Order, StoreError, Table, Transaction};

/// The conversations whose announcement may need a repeat once the epoch has expired.
const REPEAT_CHECKS: Index<(), (Epoch, ConversationId)> = Index::backed_up("announcement_checks");
/// For each conversation whose peer has acknowledged a move, the epoch from which its next refresh is counted.
const REFRESH_EPOCHS: Table<ConversationId, Epoch> = Table::backed_up("route_refresh_epochs");

/// The epochs between two refreshes. They are fewer than those in which a sender repeats an unconfirmed message.
const REFRESH_EPOCH_COUNTS: Range<u32> = 21..28;

const ANNOUNCEMENT: ControlPurpose = ControlPurpose { is_report: false, is_announcement: true };

/// Queues an announcement in the conversation `id`, after a random delay if `is_delayed`.
pub(crate) fn queue_announcement(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
    is_delayed: bool,
) -> Result<(), StoreError> {
    let mut log = ConversationLog::load(transaction, id)?;
    log.repeats_announcement = true;
    queue_control(router, transaction, &mut log, ANNOUNCEMENT, is_delayed)?;
    log.save(transaction)
}

pub(crate) fn has_pending_announcement(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<bool, StoreError> {
    let log = ConversationLog::load(transaction, id)?;
    Ok(find_control_record(transaction, &log)?.is_some_and(|record| record.is_announcement()))
}

pub(crate) fn compute_route_hash(destination: &Destination) -> [u8; 16] {
    compute_truncated_hash("gullwing/v4/announced-route", destination.get_sender_route())
}

/// Returns the epoch in which the current route was saved for the current peer, unless that has expired.
fn find_route_epoch(router: &Router, log: &ConversationLog, destination: &Destination) -> Option<Epoch> {
    let RouteSave { route_hash, peer_version, epoch } = log.route_save?;
    let is_current = (route_hash, peer_version) == (compute_route_hash(destination), destination.version);
    (is_current && epoch >= get_oldest_retained_epoch(router)).then_some(epoch)
}

/// Records a save for `destination` in `epoch`, with the route of `route_hash` if that fitted. Returns the id of the
/// announcement that must follow if the peer still lacks the route. The caller saves `log`.
pub(crate) fn record_route_save(
    router: &Router,
    transaction: &mut dyn Transaction,
    log: &mut ConversationLog,
    (destination, route_hash): (&Destination, Option<[u8; 16]>),
    epoch: Epoch,
) -> Result<Option<MessageId>, StoreError> {
    if destination.is_route_acknowledged || destination.is_route_withheld {
        return Ok(None);
    }
    if let Some(route_hash) = route_hash {
        log.route_save = Some(RouteSave { route_hash, peer_version: destination.version, epoch });
    }
    if find_route_epoch(router, log, destination).is_none() {
        return queue_control(router, transaction, log, ANNOUNCEMENT, false).map(|()| log.control_id);
    }
    schedule_repeat_check(transaction, log, epoch).map(|()| None)
}

/// Lets the first poll after the expiry of `epoch` decide whether to repeat the announcement of `log`.
pub(crate) fn schedule_repeat_check(
    transaction: &mut dyn Transaction,
    log: &ConversationLog,
    epoch: Epoch,
) -> Result<(), StoreError> {
    if log.repeats_announcement {
        REPEAT_CHECKS.insert(transaction, &(), &(epoch, log.id))?;
    }
    Ok(())
}

pub(crate) fn list_due_checks(
    router: &Router,
    transaction: &mut dyn Transaction,
) -> Result<Vec<(Epoch, ConversationId)>, StoreError> {
    let range = ..(get_oldest_retained_epoch(router).max(Epoch(1)), ConversationId([0; 16]));
    REPEAT_CHECKS.list_range(transaction, &(), range, Order::Ascending, usize::MAX)
}

/// Repeats each unacknowledged announcement that has expired, or whose recipient has changed its mailbox or device.
pub(crate) fn repeat_announcements(router: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for key @ (_, id) in list_due_checks(router, transaction)? {
        REPEAT_CHECKS.remove(transaction, &(), &key)?;
        let mut log = ConversationLog::load(transaction, id)?;
        if !log.repeats_announcement {
            continue;
        }
        match resolve_destination(transaction, id)? {
            Ok(destination) if destination.is_moved => match find_route_epoch(router, &log, &destination) {
                Some(epoch) => schedule_repeat_check(transaction, &log, epoch.max(Epoch(1)))?,
                None => queue_control(router, transaction, &mut log, ANNOUNCEMENT, true)?,
            },
            Ok(_) | Err(Hold::Removed | Hold::Blocked | Hold::NoLocalMailbox) => log.repeats_announcement = false,
            Err(Hold::UnknownRevocation(..)) => queue_control(router, transaction, &mut log, ANNOUNCEMENT, true)?,
            // The end of these holds is a change of the peer, or needs the user.
            Err(_) => {
                schedule_repeat_check(transaction, &log, get_oldest_retained_epoch(router).max(Epoch(1)))?;
            }
        }
        log.save(transaction)?;
    }
    Ok(())
}

/// Records that the peer of `conversation` has written to its current route.
pub(super) fn record_acknowledgement(
    router: &Router,
    transaction: &mut dyn Transaction,
    conversation: &Conversation,
) -> Result<(), StoreError> {
    let epoch = router.get_current_epoch();
    if !conversation.former_mailbox_ids.is_empty() && REFRESH_EPOCHS.get(transaction, &conversation.id)? != Some(epoch)
    {
        REFRESH_EPOCHS.put(transaction, &conversation.id, &epoch)?;
    }
    Ok(())
}

/// Returns whether the peer of `conversation` has had a route to a mailbox that is retired, and may be told the current one.
fn needs_refreshes(transaction: &mut dyn Transaction, conversation: &Conversation) -> Result<bool, StoreError> {
    for &id in &conversation.former_mailbox_ids {
        if !identities::is_in_use(transaction, id)? {
            return Ok(!conversation.is_moved()
                && identities::is_in_use(transaction, conversation.mailbox_id)?
                && has_consent(transaction, conversation.id)?);
        }
    }
    Ok(false)
}

/// Queues the due refreshes of the conversations that `is_allowed` selects. Call it once per epoch. Those of two
/// identities would coincide, so only the identity with the oldest one is served.
pub(super) fn queue_route_refreshes(
    router: &Router,
    transaction: &mut dyn Transaction,
    is_allowed: impl Fn(&mut dyn Transaction, ConversationId) -> Result<bool, StoreError>,
) -> Result<(), StoreError> {
    let (current_epoch, mut due_refreshes) = (router.get_current_epoch(), Vec::new());
    for (id, epoch) in REFRESH_EPOCHS.list(transaction)? {
        let epoch_count = REFRESH_EPOCH_COUNTS.start + u32::from(id.0[0]) % REFRESH_EPOCH_COUNTS.len() as u32;
        // A later epoch than the current one is from a clock that was ahead.
        if (epoch..epoch + epoch_count).contains(&current_epoch) {
            continue;
        }
        let Some((_, conversation)) = find_conversation(transaction, id)? else {
            REFRESH_EPOCHS.delete(transaction, &id)?;
            continue;
        };
        if !needs_refreshes(transaction, &conversation)? {
            REFRESH_EPOCHS.put(transaction, &id, &current_epoch)?;
        } else if is_allowed(transaction, id)? {
            due_refreshes.push((epoch + epoch_count, conversation.identity_id, id));
        }
    }
    let selected_id = due_refreshes.iter().min_by_key(|(epoch, ..)| *epoch).map(|(_, identity_id, _)| *identity_id);
    for (.., id) in due_refreshes.into_iter().filter(|(_, identity_id, _)| Some(*identity_id) == selected_id) {
        let mut log = ConversationLog::load(transaction, id)?;
        queue_control(router, transaction, &mut log, ControlPurpose::default(), true)?;
        log.save(transaction)?;
        REFRESH_EPOCHS.put(transaction, &id, &current_epoch)?;
    }
    Ok(())
}

pub(super) fn delete_refresh_epoch(transaction: &mut dyn Transaction, id: ConversationId) -> Result<(), StoreError> {
    REFRESH_EPOCHS.delete(transaction, &id).map(drop)
}
