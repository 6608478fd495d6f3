//! The conclusions that follow a poll, and the reports with which a client tells its contacts what it has.
//!
//! A report is a control message that requests one in return, because it can expire too. Any header lets its recipient
//! repeat what has expired unread, so a report is needed only from a client that has nothing else to say.

use gullwing_protocol::message::StreamId;
use gullwing_protocol::time::{Epoch, Timestamp};
use itertools::Itertools as _;

use super::announcements::{list_due_checks, queue_route_refreshes, repeat_announcements};
use super::outbox::{ControlPurpose, get_oldest_retained_epoch, queue_control};
use super::repeats::{queue_final_repeats, repeat_redirected_messages};
use super::routes::{get_local_identity, get_peer_version, is_accepted, is_default_identity};
use super::sent_messages::build_delivery_event;
use crate::conversations::{Confirmation, ConversationLog, SentMessage, list_due_searches, list_expired_requests};
use crate::model::event::{Event, MissingMessage};
use crate::model::ids::{ConversationId, LocalIdentityId};
use crate::model::stream::Search;
use crate::received_ids::{is_message_delivered, record_missing_id};
use crate::routing::Router;
use crate::store::{Index, StoreError, Table, Transaction};
use crate::{contacts, identities, unlisted};

/// The oldest epoch that may have a message which is neither fetched nor covered by a report.
const UNSEARCHED_EPOCH: Table<(), Epoch> = Table::backed_up("unsearched_epoch");
/// The identities whose user has chosen whether they report by themselves.
const REPORT_SETTINGS: Table<LocalIdentityId, bool> = Table::backed_up("report_settings");
/// The conversations whose peer has changed its device or mailbox since the last complete poll.
const PEER_CHANGES: Index<(), ConversationId> = Index::backed_up("peer_changes");

pub(crate) fn set_automatic_reports(
    transaction: &mut dyn Transaction,
    identity_id: LocalIdentityId,
    is_enabled: bool,
) -> Result<(), StoreError> {
    REPORT_SETTINGS.put(transaction, &identity_id, &is_enabled)
}

/// Returns whether the identity of the conversation `id` reports by itself. The reports of two identities would
/// coincide, and so link them, which is why only the default identity does unless the user decides otherwise.
pub(super) fn is_reporting(transaction: &mut dyn Transaction, id: ConversationId) -> Result<bool, StoreError> {
    let Some(identity_id) = get_local_identity(transaction, id)? else { return Ok(false) };
    REPORT_SETTINGS.get(transaction, &identity_id)?.map_or_else(|| is_default_identity(transaction, id), Ok)
}

/// Queues a control message if the identity [`is_reporting`], unless the contact is a stranger or blocked. It requests
/// one in return if `is_report`.
pub(crate) fn queue_report(
    router: &Router,
    transaction: &mut dyn Transaction,
    log: &mut ConversationLog,
    is_report: bool,
) -> Result<(), StoreError> {
    if is_accepted(transaction, log.id)? && is_reporting(transaction, log.id)? {
        queue_control(router, transaction, log, ControlPurpose { is_report, is_announcement: false }, true)?;
        log.save(transaction)?;
    }
    Ok(())
}

/// Records that no message of an epoch before `epoch` is unfetched.
pub(crate) fn set_unsearched_epoch(transaction: &mut dyn Transaction, epoch: Epoch) -> Result<(), StoreError> {
    UNSEARCHED_EPOCH.put(transaction, &(), &epoch)
}

/// Returns the stored [`UNSEARCHED_EPOCH`], and its value after a poll that was complete if it has a `start_time`.
fn compute_unsearched_epochs(
    router: &Router,
    transaction: &mut dyn Transaction,
    start_time: Option<Timestamp>,
) -> Result<(Epoch, Epoch), StoreError> {
    let calendar = &router.genesis().parameters.calendar;
    let get_open_epoch = |time| calendar.get_epoch(time - calendar.grace());
    let old_epoch = match UNSEARCHED_EPOCH.get(transaction, &())? {
        Some(epoch) => epoch,
        None => {
            let mailboxes = identities::list_mailboxes(transaction)?;
            get_open_epoch(mailboxes.iter().map(|mailbox| mailbox.created_at).fold(router.now(), Timestamp::min))
        }
    };
    // A later value is from a clock that was ahead.
    let new_epoch = start_time.map_or(old_epoch.min(router.get_current_epoch()), get_open_epoch);
    Ok((old_epoch, new_epoch.max(get_oldest_retained_epoch(router))))
}

/// Returns whether [`queue_automatic_messages`] would change anything.
pub(crate) fn has_automatic_messages(
    router: &Router,
    transaction: &mut dyn Transaction,
    start_time: Option<Timestamp>,
) -> Result<bool, StoreError> {
    let (old_epoch, new_epoch) = compute_unsearched_epochs(router, transaction, start_time)?;
    Ok(old_epoch != new_epoch || !list_due_checks(router, transaction)?.is_empty())
}

/// Ends a poll that relays have answered, and that was complete if it has a `start_time`. If an epoch has expired that
/// no complete poll has covered, every named contact gets a report.
pub(crate) fn queue_automatic_messages(
    router: &Router,
    transaction: &mut dyn Transaction,
    start_time: Option<Timestamp>,
) -> Result<(), StoreError> {
    let (old_epoch, new_epoch) = compute_unsearched_epochs(router, transaction, start_time)?;
    if old_epoch < get_oldest_retained_epoch(router) {
        for conversation in contacts::list_contacts(transaction)?.iter().flat_map(|contact| &contact.conversations) {
            let mut log = ConversationLog::load(transaction, conversation.id)?;
            queue_report(router, transaction, &mut log, true)?;
        }
    }
    if start_time.is_some() && old_epoch < new_epoch {
        // The reports of a return may have been queued by an incomplete poll just before.
        let is_return = old_epoch <= get_oldest_retained_epoch(router);
        let is_allowed = |transaction: &mut dyn Transaction, id| Ok(!is_return || is_reporting(transaction, id)?);
        queue_final_repeats(router, transaction, is_allowed)?;
        queue_route_refreshes(router, transaction, is_allowed)?;
    }
    set_unsearched_epoch(transaction, new_epoch)?;
    repeat_announcements(router, transaction)
}

/// Lets the next complete poll report the messages that were saved for the former peer of the conversation `id`, unless
/// it finds their confirmations.
pub(super) fn defer_former_mailbox_events(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), StoreError> {
    PEER_CHANGES.insert(transaction, &(), &id).map(drop)
}

/// Returns the number of conclusions that wait for a complete poll.
pub(crate) fn count_due_conclusions(router: &Router, transaction: &mut dyn Transaction) -> Result<usize, StoreError> {
    Ok(list_due_searches(transaction, router.now())?.len()
        + list_expired_requests(transaction, get_oldest_retained_epoch(router))?.len()
        + PEER_CHANGES.list(transaction, &())?.len())
}

/// Returns the events of the complete poll `search`: what is missing, has expired, or went to a former mailbox.
pub(crate) fn record_search(
    router: &Router,
    transaction: &mut dyn Transaction,
    search: Search,
) -> Result<Vec<Event>, StoreError> {
    let mut events = record_gaps(transaction, search)?;
    let oldest_epoch = get_oldest_retained_epoch(router);
    for conversation_id in PEER_CHANGES.delete_partition(transaction, &())? {
        let (version, mut entry_ids) = (get_peer_version(transaction, conversation_id)?, Vec::new());
        for sent in ConversationLog::load(transaction, conversation_id)?.sent {
            for (sequence, _) in sent.stream.list_repeatable_messages() {
                if let Some((id, mut message)) = sent.load_message(transaction, sequence)?
                    && message.confirmation == Confirmation::Unconfirmed
                    && let Some(save) = message.last_save.as_mut()
                    && save.peer_version.take_if(|saved_version| Some(*saved_version) != version).is_some()
                {
                    message.save(transaction, id)?;
                    entry_ids.push(unlisted::find_entry_id(transaction, id)?);
                }
            }
        }
        for id in entry_ids.into_iter().unique() {
            events.extend(build_delivery_event(router, transaction, id)?);
        }
        repeat_redirected_messages(router, transaction, conversation_id)?;
    }
    for id in list_expired_requests(transaction, oldest_epoch)? {
        if let Some(message) = SentMessage::load(transaction, id)? {
            SentMessage { awaits_confirmation: false, ..message }.save(transaction, id)?;
            events.extend(build_delivery_event(router, transaction, id)?);
        }
    }
    Ok(events)
}

/// Returns an event for each message that `search` shows to be missing.
pub(crate) fn record_gaps(transaction: &mut dyn Transaction, search: Search) -> Result<Vec<Event>, StoreError> {
    let mut events = Vec::new();
    for id in list_due_searches(transaction, search.start_time)?.into_iter().map(|(id, _)| id).unique_by(|id| id.0) {
        events.extend(take_missing_messages(transaction, id, search)?.into_iter().map(Event::Missing));
    }
    Ok(events)
}

fn take_missing_messages(
    transaction: &mut dyn Transaction,
    conversation_id: ConversationId,
    search: Search,
) -> Result<Vec<MissingMessage>, StoreError> {
    let mut log = ConversationLog::load(transaction, conversation_id)?;
    let gaps = log.record_search(transaction, search)?;
    log.save(transaction)?;
    let contact = contacts::find_by_conversation(transaction, conversation_id)?;
    let Some(contact) = contact.filter(|contact| !contact.is_blocked) else { return Ok(Vec::new()) };
    let mut messages = Vec::new();
    for (stream_id, ids) in gaps {
        // The log of a removed contact's legacy stream is gone. It had the predecessors of a message that it delivered.
        if let Some(&Some(last_id)) = ids.last().filter(|_| stream_id == StreamId::LEGACY)
            && is_message_delivered(transaction, last_id)?
        {
            continue;
        }
        for id in ids {
            if id.map_or(Ok(true), |id| record_missing_id(transaction, id))? {
                messages.push(MissingMessage { id, contact: Some(contact.name.clone()), epoch: None });
            }
        }
    }
    Ok(messages)
}
