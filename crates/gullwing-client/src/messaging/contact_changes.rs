//! The consequences of a changed contact record: its events, and its effects on the messages of its conversations.

use std::collections::BTreeMap;

use gullwing_protocol::identity::SignedRoute;

use super::{lifecycle, reassembly};
use crate::contacts::{self, ClaimStatus, ContactRecord, Conversation, RouteStatus, SenderKey};
use crate::conversations::ConversationLog;
use crate::model::event::{ContactChange, ContactChangeReason, Event};
use crate::model::peer_state::PeerVersion;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::{event_log, history, identities, lists, withheld};

/// Saves `contact`, and adds the events of all that the user has not been told. Those of a blocked contact wait.
pub(crate) fn save_changes(
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let previous_conversations = contacts::get_contact(transaction, contact.id)?.map(|contact| contact.conversations);
    if !contact.is_blocked {
        let changes = take_changes(transaction, contact)?;
        events.extend(changes.into_iter().map(|change| Event::ContactChanged(change.into())));
    }
    contacts::save_contact(transaction, contact)?;
    let get_version = |conversation: &Conversation| conversation.peer.get_current_route().map(PeerVersion::from);
    let generation = contact.get_shared_state().certificate().generation();
    for previous in previous_conversations.into_iter().flatten() {
        if previous.peer.certificate().generation() < generation {
            let mut log = ConversationLog::load(transaction, previous.id)?;
            log.record_generation(generation);
            log.save(transaction)?;
        }
        let index = contact.find_conversation_index(previous.id);
        if index.is_some_and(|index| get_version(&contact.conversations[index]) != get_version(&previous)) {
            lifecycle::record_peer_change(transaction, previous.id)?;
        }
    }
    Ok(())
}

/// Returns the change by which the link of `contact` has become that of `route`.
pub(super) fn describe_change(
    contact: &ContactRecord,
    reason: ContactChangeReason,
    route: SignedRoute,
    other_route: SignedRoute,
) -> ContactChange {
    let (link, other_link) = (contact.build_link(route), contact.build_link(other_route));
    // A thief of generation 0 can create a code too, so only the code of the identity that the user knew counts.
    let (certificate, other_certificate) = (route.certificate(), other_route.certificate());
    let is_recovery = reason == ContactChangeReason::Moved
        && certificate.identity_id() == other_certificate.identity_id()
        && certificate.generation() > other_certificate.generation();
    ContactChange { name: contact.name.clone(), reason, link, other_link, claimant: None, is_recovery }
}

fn take_changes(
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
) -> Result<Vec<ContactChange>, StoreError> {
    let mut changes = Vec::new();
    let get_keys = |route: &SignedRoute| (*route.certificate(), route.route().mailbox);
    // A recovery is reported even if only another identity has got its route.
    let mut indexes = std::iter::once(contact.get_reply_index()).chain(0..contact.conversations.len());
    if let Some(&route) = indexes.find_map(|index| contact.conversations[index].peer.get_current_route())
        && let Some(previous_route) = contact.reported_route.replace(route)
        && get_keys(&previous_route) != get_keys(&route)
    {
        changes.push(describe_change(contact, ContactChangeReason::Moved, route, previous_route));
    }
    let Some(route) = contact.reported_route else { return Ok(changes) };
    let has_conflict = contact.has_state_conflict();
    if !std::mem::replace(&mut contact.is_conflict_reported, has_conflict) && has_conflict {
        changes.push(describe_change(contact, ContactChangeReason::Conflict, route, route));
    }
    for index in 0..contact.claims.len() {
        let claim = contact.claims[index];
        if claim.status == ClaimStatus::Unreported {
            contact.claims[index].status = ClaimStatus::Reported;
            let claimant = SenderKey::Identity(claim.route.certificate().identity_id());
            let claimant = contacts::find_by_sender(transaction, claimant)?.map(|claimant| claimant.name);
            let change = describe_change(contact, ContactChangeReason::Conflict, route, claim.route);
            changes.push(ContactChange { claimant, other_link: claim.route.into(), ..change });
        }
    }
    Ok(changes)
}

/// Gives `contact` the conversations and the history of `stranger`, whose identity it now has. The caller saves it.
pub(super) fn merge_stranger(
    router: &Router,
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    stranger: ContactRecord,
) -> Result<(), StoreError> {
    contact.is_blocked |= contact.is_stranger && stranger.is_blocked;
    let mut merged_ids = BTreeMap::new();
    for source in stranger.conversations {
        if contact.is_blocked {
            lifecycle::withdraw_conversation_messages(transaction, source.id)?;
        }
        let Some(index) = contact.find_identity_index(source.identity_id) else {
            let state = contact.get_shared_state();
            contact.conversations.push(source);
            contact.merge_peer_state(contact.conversations.len() - 1, state);
            continue;
        };
        lifecycle::merge_conversations(router, transaction, source.id, contact.conversations[index].id)?;
        merged_ids.insert(source.id, contact.conversations[index].id);
        contact.merge_peer_state(index, source.peer);
        let target = &mut contact.conversations[index];
        // The peer may have the route of `source`, which that of `target` must replace.
        target.revision = identities::issue_route(transaction, (target.identity_id, target.mailbox_id), None)?;
        target.route_status =
            if target.mailbox_id == source.mailbox_id { source.route_status } else { RouteStatus::Unacknowledged };
        target.advertised_key = source.advertised_key;
        target.is_accepted |= source.is_accepted;
        target.is_used |= source.is_used;
        target.last_written_at = target.last_written_at.max(source.last_written_at);
    }
    contact.predecessor = contact.predecessor.or(stranger.predecessor);
    contact.former_mailboxes.extend(stranger.former_mailboxes);
    let map_conversation = |id| merged_ids.get(&id).copied().unwrap_or(id);
    history::reassign_history(transaction, stranger.id, contact.id, map_conversation)?;
    withheld::reassign_messages(transaction, stranger.id, contact.id, map_conversation)?;
    event_log::reassign_contact_events(transaction, stranger.id, contact.id)?;
    reassembly::reassign_contact_parts(transaction, stranger.id, contact.id)?;
    crate::unsent_texts::reassign_text(transaction, stranger.id, contact.id)?;
    lists::replace_list_member(transaction, stranger.id, Some(contact.id))?;
    contacts::delete_contact(transaction, stranger.id)
}
