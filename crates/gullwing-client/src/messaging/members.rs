//! The contacts that stand for the parties of a group. A group names identities, so it replaces no name.

use gullwing_protocol::message::{GroupId, MembershipId, MessageId};
use gullwing_protocol::time::{Epoch, Timestamp};

use super::contact_changes::save_changes;
use super::outbox::{ControlPurpose, queue_control};
use super::{announcements, links, moves, routes};
use crate::contacts::{self, ContactRecord, Conversation, SenderKey, suggestions};
use crate::conversations::{ConversationLog, SentMessage};
use crate::groups::{self, GroupRecord};
use crate::model::event::Event;
use crate::model::group::{GroupState, Party, Role, Rollback};
use crate::model::ids::ConversationId;
use crate::model::order::MAX_CLOCK_ERROR;
use crate::model::peer_state::PeerVersion;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::UnlistedMessage;
use crate::{ClientError, identities, names};

pub(super) fn get_sender(party: &Party) -> SenderKey {
    SenderKey::Identity(party.peer.certificate().identity_id())
}

pub(crate) fn is_party(contact: &ContactRecord, party: &Party) -> bool {
    contact.list_senders().any(|sender| sender == get_sender(party))
}

/// Returns the contact of `party`, with the index of its conversation in `group`, if both exist.
pub(crate) fn find_member(
    transaction: &mut dyn Transaction,
    group: &GroupRecord,
    party: &Party,
) -> Result<Option<(ContactRecord, usize)>, StoreError> {
    let contact = contacts::find_by_sender(transaction, get_sender(party))?;
    Ok(contact.and_then(|contact| contact.find_identity_index(group.identity_id).map(|index| (contact, index))))
}

/// Like [`find_member`], and creates what is missing. A new contact is a stranger. Returns `None` for a blocked party.
pub(crate) fn open_member(
    router: &Router,
    transaction: &mut dyn Transaction,
    group: &GroupRecord,
    party: &Party,
    events: &mut Vec<Event>,
) -> Result<Option<(ContactRecord, usize)>, StoreError> {
    let (sender, route) = (get_sender(party), party.peer.last_route());
    let predecessor = route.and_then(|route| route.endorsement()).map(|endorsement| endorsement.predecessor());
    let predecessor_key = predecessor.map(|certificate| SenderKey::Identity(certificate.identity_id()));
    for key in [sender].into_iter().chain(predecessor_key) {
        if contacts::is_sender_blocked(transaction, key)? {
            return Ok(None);
        }
    }
    // As in an envelope, the endorsement by a revoked generation 0 counts for nothing.
    let is_endorsed = !predecessor.map_or(Ok(true), |certificate| routes::is_revoked(transaction, &certificate))?;
    let stored = match route.filter(|_| is_endorsed) {
        Some(route) => links::find_owner(transaction, &(*route).into())?,
        None => contacts::find_by_sender(transaction, sender)?,
    };
    let index = stored.as_ref().and_then(|contact| contact.find_identity_index(group.identity_id));
    if index.is_none() && identities::get_mailbox(transaction, group.mailbox_id)?.is_none() {
        return Ok(None);
    }
    let local_end = (group.identity_id, group.mailbox_id);
    let listed_peer = if party.min_route_rank.is_some() { party.peer.without_route() } else { party.peer };
    let (mut contact, index, mut is_changed) = match (stored, index) {
        (Some(contact), Some(index)) => (contact, index, false),
        (Some(mut contact), None) => {
            let peer = (contact.sender, contact.get_shared_state());
            contact.conversations.push(routes::create_conversation(router, transaction, peer, local_end)?);
            let index = contact.conversations.len() - 1;
            (contact, index, true)
        }
        (None, _) => {
            let conversation = routes::create_conversation(router, transaction, (sender, listed_peer), local_end)?;
            let mut stranger = contacts::create_stranger(transaction, sender, conversation)?;
            let is_taken =
                predecessor_key.map_or(Ok(None), |key| contacts::find_by_sender(transaction, key))?.is_some();
            stranger.predecessor = predecessor.filter(|_| is_endorsed && !is_taken);
            (stranger, 0, true)
        }
    };
    let known_peer = contact.conversations[index].peer;
    if !is_party(&contact, party) {
        contact.pin_successor(*party.peer.certificate(), predecessor);
    }
    // A later certificate without a route would hide from the user that the contact's only known link is revoked.
    if party.min_route_rank.is_none() {
        contact.merge_peer_state(index, listed_peer);
    }
    is_changed |= contact.conversations[index].peer != known_peer;
    if is_changed {
        save_changes(transaction, &mut contact, events)?;
        // The member does not know that this user has the listed route. Until it does, their safety numbers differ.
        let Conversation { id, peer, .. } = contact.conversations[index];
        if let [Some(old), Some(new)] = [known_peer, peer].map(|peer| peer.last_route().map(PeerVersion::from))
            && (old.generation == new.generation && old.mailbox_id != new.mailbox_id)
            && routes::is_accepted(transaction, id)?
        {
            let mut log = ConversationLog::load(transaction, id)?;
            queue_control(router, transaction, &mut log, ControlPurpose::default(), true)?;
            log.save(transaction)?;
        }
    }
    if let Ok(name) = names::validate_name(&party.name) {
        suggestions::suggest_name(transaction, &contact, name, false)?;
    }
    move_to_successor(router, transaction, party, (&mut contact, index))?;
    Ok(Some((contact, index)))
}

/// Moves the conversation of a member from a retired mailbox, as if the member were named, unless a restore may have
/// lost its removal. A recovery is not announced, because the administrator passes the new route on.
pub(super) fn move_to_successor(
    router: &Router,
    transaction: &mut dyn Transaction,
    party: &Party,
    (contact, index): (&mut ContactRecord, usize),
) -> Result<(), StoreError> {
    let conversation = &mut contact.conversations[index];
    if party.removed_at.is_none()
        && (!party.is_held || (conversation.is_accepted && !contact.is_stranger))
        && let Some(mailbox_id) = moves::find_successor(transaction, conversation.mailbox_id)?
    {
        let is_announced = identities::get_mailbox(transaction, conversation.mailbox_id)?.is_some()
            && !identities::get_binding(transaction, conversation.mailbox_id)?.is_revoked;
        moves::change_route(router, transaction, conversation, mailbox_id)?;
        let id = conversation.id;
        contacts::save_contact(transaction, contact)?;
        if is_announced {
            announcements::queue_announcement(router, transaction, id, false)?;
        }
    }
    Ok(())
}

/// Lets the groups of the conversation `id` agree again after a `rollback`, and returns whether it has any.
pub(super) fn record_rollback(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
    rollback: Rollback,
) -> Result<bool, StoreError> {
    let Some(contact) = contacts::find_by_conversation(transaction, id)? else { return Ok(false) };
    let mut has_group = false;
    for mut group in groups::list_groups(transaction)? {
        if contact.find_identity_index(group.identity_id) == contact.find_conversation_index(id)
            && let Some(party) = group.role.list_recipients().iter().find(|party| is_party(&contact, party))
        {
            match &mut group.role {
                Role::Administrator(administration) => administration.record_rollback(party.id, rollback),
                Role::Member(participation) => {
                    participation.record_rollback(party.id, rollback, (router.now(), router.get_current_epoch()));
                }
            }
            groups::save_group(transaction, &group)?;
            groups::request_synchronization(transaction, Epoch(0))?;
            has_group = true;
        }
    }
    Ok(has_group)
}

/// Returns whether the sent message `id` is for a member of a group that either of the two has since left.
pub(crate) fn has_ended_membership(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    let membership = UnlistedMessage::load(transaction, id)?.and_then(|message| message.get_membership());
    membership.map_or(Ok(false), |membership| Ok(groups::find_recipient(transaction, membership)?.is_none()))
}

/// Returns the earliest timestamp with which the members of the group `group_id` accept the sent message `id`. A save
/// has made its timestamp final.
pub(crate) fn get_min_timestamp(
    router: &Router,
    transaction: &mut dyn Transaction,
    (id, group_id): (MessageId, Option<GroupId>),
) -> Result<Timestamp, StoreError> {
    let group = group_id.map_or(Ok(None), |id| groups::get_group(transaction, id))?;
    Ok(match group.and_then(|group| group.role.get_own_start()) {
        Some(time) if SentMessage::load(transaction, id)?.is_some_and(|message| message.last_save.is_none()) => {
            time.min(router.now() + MAX_CLOCK_ERROR)
        }
        _ => Timestamp(0),
    })
}

/// Returns whether a device that has since been revoked wrote the member list of `group`.
pub(crate) fn is_administrator_revoked(
    transaction: &mut dyn Transaction,
    group: &GroupRecord,
) -> Result<bool, StoreError> {
    let Role::Member(participation) = &group.role else { return Ok(false) };
    let Some((contact, _)) = find_member(transaction, group, &participation.list_parties()[0])? else {
        return Ok(false);
    };
    let generation = contact.get_shared_state().certificate().generation();
    Ok(routes::is_contact_revoked(transaction, &contact)? || participation.get_generation().max(1) < generation)
}

/// Returns the unblocked parties to which a message of `group` goes, each with its contact and conversation.
pub(crate) fn list_writable_members(
    transaction: &mut dyn Transaction,
    group: &GroupRecord,
) -> Result<Vec<(MembershipId, ContactRecord, usize)>, ClientError> {
    if group.role.get_state() != GroupState::Member {
        return Err(ClientError::NotMember { name: group.name.clone(), state: group.role.get_state() });
    }
    // The list may have a thief's additions, or lack the removals of the administrator's new device.
    if is_administrator_revoked(transaction, group)? {
        return Err(ClientError::RevokedAdministrator(group.name.clone()));
    }
    let mut members: Vec<(_, ContactRecord, _)> = Vec::new();
    for party in group.role.list_recipients() {
        if let Some((contact, index)) = find_member(transaction, group, &party)?
            && !contact.is_blocked
            && members.iter().all(|(_, other, _)| other.id != contact.id)
        {
            members.push((party.id, contact, index));
        }
    }
    if members.is_empty() { Err(ClientError::EmptyGroup(group.name.clone())) } else { Ok(members) }
}
