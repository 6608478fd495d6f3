//! Whom the client may write to. [`is_permitted`] and [`check_message`] decide that for each seal.
//!
//! A message that the user has not requested shows its recipient when the user is online, and gives it the local route.
//! It is therefore sealed only for a peer with [`has_consent`], or as the repeat of a requested one.

use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::message::{GroupId, Instruction, MembershipId, MessageId};
use gullwing_protocol::time::Timestamp;
use gullwing_routing::revocations::{RevocationStatus, get_revocation_status};

use super::lifecycle::is_unchecked;
use super::members::{find_member, get_sender, is_administrator_revoked, is_party};
use super::outbox::{OutboxRecord, Payload, find_uncertified_epoch, get_oldest_retained_epoch, list_instruction_ids};
use super::routes::{Destination, Hold, find_conversation, is_accepted};
use crate::contacts::{self, ContactRecord, Conversation, RouteStatus};
use crate::conversations::FIRST_RECOVERY_GENERATION;
use crate::groups::{self, GroupRecord};
use crate::identities;
use crate::model::group::{ADMINISTRATOR_ID, Party};
use crate::model::ids::ConversationId;
use crate::received_ids::{is_message_delivered, record_delivered_id};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::{Audience, BodySource, UnlistedMessage};

/// Returns whether the peer of the conversation `id` may get messages that the user has not requested: the user has
/// accepted it as a contact, or both are members of a group. A member list from a backup does not count.
pub(crate) fn has_consent(transaction: &mut dyn Transaction, id: ConversationId) -> Result<bool, StoreError> {
    if is_accepted(transaction, id)? {
        return Ok(true);
    }
    let Some((contact, conversation)) = find_conversation(transaction, id)? else { return Ok(false) };
    let is_member = |party: &Party| party.is_joined && !party.is_held;
    Ok(!contact.is_blocked && !list_shared_groups(transaction, (&contact, &conversation), is_member)?.is_empty())
}

/// Returns the groups in which the local identity of `conversation` writes to `contact`, as a party that `is_selected`.
fn list_shared_groups(
    transaction: &mut dyn Transaction,
    (contact, conversation): (&ContactRecord, &Conversation),
    is_selected: impl Fn(&Party) -> bool,
) -> Result<Vec<GroupRecord>, StoreError> {
    let mut groups = groups::list_groups(transaction)?;
    groups.retain(|group| {
        group.identity_id == conversation.identity_id
            && group.role.list_recipients().iter().any(|party| is_selected(party) && is_party(contact, party))
    });
    Ok(groups)
}

/// Returns whether an instruction that ends `membership`, which the user has chosen, may be queued in the conversation
/// `id`. Only an accepted contact gets more than one, so no other peer can provoke any.
pub(super) fn admit_ending(
    transaction: &mut dyn Transaction,
    id: ConversationId,
    membership: (GroupId, MembershipId),
) -> Result<bool, StoreError> {
    let ending_id = MessageId(compute_truncated_hash("gullwing/v5/membership-ending", &membership));
    let is_first = !is_message_delivered(transaction, ending_id)?;
    if is_first {
        record_delivered_id(transaction, ending_id)?;
    }
    Ok(is_first || is_accepted(transaction, id)?)
}

/// Like [`admit_ending`], for a `membership` that has ended at `ended_at`. Each recovery admits one more while the last
/// can still be waiting, because its recipient ignores that of a revoked device.
pub(super) fn admit_recent_ending(
    router: &Router,
    transaction: &mut dyn Transaction,
    conversation: &Conversation,
    (membership, ended_at): ((GroupId, MembershipId), Option<Timestamp>),
) -> Result<bool, StoreError> {
    let is_admitted = admit_ending(transaction, conversation.id, membership)?;
    let generation =
        identities::get_identity(transaction, conversation.identity_id)?.credentials.certificate().generation();
    let ending_id = MessageId(compute_truncated_hash("gullwing/v5/repeated-ending", &(membership, generation)));
    let is_first = generation >= FIRST_RECOVERY_GENERATION
        && ended_at.is_some_and(|time| is_ending_recent(router, time))
        && !is_message_delivered(transaction, ending_id)?;
    if is_first {
        record_delivered_id(transaction, ending_id)?;
    }
    Ok(is_admitted || is_first)
}

/// Returns whether relays may still have the instruction of a membership's end at `time`.
pub(super) fn is_ending_recent(router: &Router, time: Timestamp) -> bool {
    router.genesis().parameters.calendar.get_epoch(time) + 1 >= get_oldest_retained_epoch(router)
}

/// Returns why `record`, whose `destination` is resolved, may not be sealed now. `unlisted` is its content, unless that
/// is in the history.
pub(super) fn check_message(
    transaction: &mut dyn Transaction,
    record: &OutboxRecord,
    unlisted: Option<&UnlistedMessage>,
    destination: &Destination,
) -> Result<Option<Hold>, StoreError> {
    let id = record.conversation_id;
    if is_unchecked(transaction, id)? {
        return Ok(Some(Hold::Unchecked));
    }
    // A block can follow the queueing of a report that permits the route.
    if let Some(UnlistedMessage { source: BodySource::Instruction(body), audience: Some(audience), .. }) = unlisted
        && audience.membership_id == Some(ADMINISTRATOR_ID)
        && let Ok(Instruction::MemberReport(report)) = borsh::from_slice(body)
        && let identity_id = destination.credentials.certificate().identity_id()
        && report.routes.iter().any(|route| route.certificate().identity_id() == identity_id)
        && let Some(group) = groups::get_group(transaction, audience.group_id)?
        && let Some((_, conversation)) = find_conversation(transaction, id)?
        && discloses_mailbox(transaction, (&group, &conversation), report.permitted_ids.as_deref())?
    {
        return Ok(Some(Hold::BlockedMember(group.name)));
    }
    let copy = unlisted.filter(|message| message.get_parent_id().is_some()).and_then(|copy| copy.audience);
    if let Some(group) = copy.map_or(Ok(None), |audience| groups::get_group(transaction, audience.group_id))?
        && let Some(hold) = check_administrator(transaction, &group, destination)?
    {
        return Ok(Some(hold));
    }
    // A message to a mailbox that may be retired would be lost, so it waits for the member's route.
    if let Some(Audience { group_id, membership_id: Some(membership_id) }) = copy
        && let Some(recipient) = groups::find_recipient(transaction, (group_id, membership_id))?
        && recipient.min_route_rank > Some(destination.get_recipient_rank())
    {
        return Ok(Some(Hold::NoRoute));
    }
    // A member would answer a copy that overtakes a removal to the removed member too, and an administrator would pass
    // on a route that overtakes its owner's leaving.
    if copy.is_some() || record.is_announcement() {
        for id in list_instruction_ids(transaction, id)? {
            if UnlistedMessage::load(transaction, id)?.is_some_and(|instruction| instruction.audience.is_some())
                && find_uncertified_epoch(transaction, id)?.is_none()
            {
                return Ok(Some(Hold::QueuedInstruction(id)));
            }
        }
    }
    Ok(None)
}

/// Returns whether the user has requested `record`, or its recipient needs no request.
pub(super) fn is_permitted(
    transaction: &mut dyn Transaction,
    record: &OutboxRecord,
    unlisted: Option<&UnlistedMessage>,
) -> Result<bool, StoreError> {
    let is_requested = match record.payload {
        Payload::Repeat { .. } => true,
        // The membership of a group's message is checked before, and its end by `admit_ending`.
        Payload::Content { .. } => record.due_at.is_none() || unlisted.is_some_and(|other| other.audience.is_some()),
        // A move is announced until it is acknowledged. That of a group's member ends with its membership.
        Payload::Control { purpose, .. } => {
            find_conversation(transaction, record.conversation_id)?.is_some_and(|(contact, conversation)| {
                (record.due_at.is_none() || (purpose.is_announcement && conversation.is_moved()))
                    && (conversation.is_accepted || !contact.is_stranger)
            })
        }
    };
    Ok(is_requested || has_consent(transaction, record.conversation_id)?)
}

/// Returns whether a blocked contact could get a new link if the administrator of `group` listed the mailbox of her
/// `conversation` to the members with `permitted_ids`. Without those she lists it to all, including those that join later.
pub(super) fn discloses_mailbox(
    transaction: &mut dyn Transaction,
    (group, conversation): (&GroupRecord, &Conversation),
    permitted_ids: Option<&[MembershipId]>,
) -> Result<bool, StoreError> {
    let predecessor_ids = identities::list_predecessors(transaction, conversation.mailbox_id)?;
    if conversation.former_mailbox_ids.is_empty() && predecessor_ids.is_empty() {
        return Ok(false);
    }
    // The block may have withdrawn the announcement of a move, or have preceded the first message.
    let has_mailbox = |other: &Conversation| {
        other.mailbox_id == conversation.mailbox_id && other.route_status == RouteStatus::Acknowledged
    };
    for party in group.role.list_recipients().iter().filter(|party| party.id != ADMINISTRATOR_ID) {
        if permitted_ids.is_none_or(|ids| ids.contains(&party.id))
            && contacts::is_sender_blocked(transaction, get_sender(party))?
            && !find_member(transaction, group, party)?
                .is_some_and(|(member, index)| has_mailbox(&member.conversations[index]))
        {
            return Ok(true);
        }
    }
    if permitted_ids.is_some() {
        return Ok(false);
    }
    // The block of a contact of an unrelated identity must have no effect that the administrator can see.
    let is_related = |other: &Conversation| {
        other.identity_id == conversation.identity_id || predecessor_ids.contains(&other.mailbox_id)
    };
    let lacks_mailbox = |ContactRecord { is_blocked, conversations, .. }: &ContactRecord| {
        *is_blocked && conversations.iter().any(is_related) && !conversations.iter().any(has_mailbox)
    };
    Ok(contacts::has_detached_blocks(transaction)? || contacts::list_contacts(transaction)?.iter().any(lacks_mailbox))
}

/// Returns why the member list of `group` may have a thief's additions.
fn check_administrator(
    transaction: &mut dyn Transaction,
    group: &GroupRecord,
    destination: &Destination,
) -> Result<Option<Hold>, StoreError> {
    let Some(party) = group.role.list_parties().into_iter().find(|party| party.id == ADMINISTRATOR_ID) else {
        return Ok(None);
    };
    if is_administrator_revoked(transaction, group)? {
        return Ok(Some(Hold::RevokedAdministrator));
    }
    let Some((contact, _)) = find_member(transaction, group, &party)? else { return Ok(None) };
    let id = contact.get_shared_state().certificate().revocation_id();
    let is_unknown = get_revocation_status(transaction, &id)? == RevocationStatus::Unknown;
    Ok(is_unknown.then(|| Hold::UnknownRevocation(id, destination.derive_guard_half())))
}
