//! The copies of a message that was written to a group before its whole member list had arrived, as just after joining.
//! Each member that lacks one gets it with that list, or with a later update of the same poll, unless it was invited after the
//! message was written.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::message::{GroupId, MembershipId, MessageId, MessageSeed};
use gullwing_protocol::time::Timestamp;
use rand::RngExt as _;

use super::members::{has_ended_membership, list_writable_members};
use super::outbox::{OutboxRecord, Payload, withdraw_message};
use super::sent_messages::build_delivery_event;
use super::submission::assign_position;
use crate::ClientError;
use crate::conversations::SentMessage;
use crate::groups::{self, GroupRecord};
use crate::limits::MAX_MEMBERSHIP_COUNT;
use crate::message_options::copy_required_options;
use crate::model::event::Event;
use crate::model::group::{GroupState, Role};
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};
use crate::timers::apply_deferred_expiry;
use crate::unlisted::{self, Audience, BodySource, UnlistedMessage};

/// By the id of the entry of the history, in the order of writing.
const UNADDRESSED_MESSAGES: Table<MessageId, UnaddressedMessage> = Table::backed_up("unaddressed_group_messages");
/// Those that were written since the last restore.
const UNRESTORED_IDS: Table<MessageId, ()> = Table::local("unrestored_group_messages");

#[derive(BorshSerialize, BorshDeserialize)]
struct UnaddressedMessage {
    /// The user's own membership, in which alone the copies are sent.
    membership: (GroupId, MembershipId),
    /// Determines the copies' ids, so that a restored backup sends no duplicate.
    seed: MessageSeed,
    /// When each member was invited, according to the updates that have arrived since the message was written.
    invitations: BTreeMap<MembershipId, Timestamp>,
}

/// Returns the user's own membership in `group`, if that is current and it is not the administrator.
fn get_own_membership(group: &GroupRecord) -> Option<(GroupId, MembershipId)> {
    let Role::Member(participation) = &group.role else { return None };
    (participation.get_state() == GroupState::Member).then(|| (group.id, participation.membership_id()))
}

/// Records that the new entry `id` of `group` needs further copies, if its member list may be incomplete.
pub(super) fn record_entry(
    router: &Router,
    transaction: &mut dyn Transaction,
    group: &GroupRecord,
    id: MessageId,
) -> Result<(), StoreError> {
    let Some(membership) = get_own_membership(group).filter(|_| !group.role.has_whole_list()) else { return Ok(()) };
    let seed = MessageSeed(router.fork_rng().random());
    UNRESTORED_IDS.put(transaction, &id, &())?;
    UNADDRESSED_MESSAGES.put(transaction, &id, &UnaddressedMessage { membership, seed, invitations: BTreeMap::new() })
}

/// Records the `invitations` of an update of the group `group_id` for its entries that may lack copies.
pub(super) fn record_invitations(
    transaction: &mut dyn Transaction,
    group_id: GroupId,
    invitations: &[(MembershipId, Timestamp)],
) -> Result<(), StoreError> {
    for (id, mut message) in UNADDRESSED_MESSAGES.list(transaction)? {
        if message.membership.0 == group_id && message.invitations.len() < MAX_MEMBERSHIP_COUNT {
            message.invitations.extend(invitations.iter().copied());
            UNADDRESSED_MESSAGES.put(transaction, &id, &message)?;
        }
    }
    Ok(())
}

pub(super) fn delete_entry(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    UNRESTORED_IDS.delete(transaction, &id)?;
    UNADDRESSED_MESSAGES.delete(transaction, &id).map(drop)
}

/// Returns `None` unless the entry `id` may lack copies. Otherwise returns whether it will still get them.
pub(crate) fn find_entry_state(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<bool>, StoreError> {
    let Some(UnaddressedMessage { membership, .. }) = UNADDRESSED_MESSAGES.get(transaction, &id)? else {
        return Ok(None);
    };
    Ok(Some(groups::get_group(transaction, membership.0)?.as_ref().and_then(get_own_membership) == Some(membership)))
}

/// Returns the groups that have their whole list, and an entry that may lack copies.
pub(crate) fn list_unaddressed_groups(transaction: &mut dyn Transaction) -> Result<Vec<GroupRecord>, StoreError> {
    let mut groups: Vec<GroupRecord> = Vec::new();
    for (_, UnaddressedMessage { membership, .. }) in UNADDRESSED_MESSAGES.list(transaction)? {
        if groups.iter().all(|group| group.id != membership.0) {
            let group = groups::get_group(transaction, membership.0)?;
            groups.extend(
                group.filter(|group| get_own_membership(group) == Some(membership) && group.role.has_whole_list()),
            );
        }
    }
    Ok(groups)
}

/// Queues the copies that the entries of the saved `group` lack, once it has its whole list. Their recipients are
/// final only if `is_poll_complete`, because a poll fetches the list and the later updates in any order.
pub(crate) fn queue_late_copies(
    router: &Router,
    transaction: &mut dyn Transaction,
    group: &GroupRecord,
    is_poll_complete: bool,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let Some(membership) = get_own_membership(group).filter(|_| group.role.has_whole_list()) else { return Ok(()) };
    for (entry_id, message) in UNADDRESSED_MESSAGES.list(transaction)? {
        if message.membership != membership {
            continue;
        }
        let members = match list_writable_members(transaction, group) {
            Err(ClientError::Store(error)) => return Err(error),
            Err(_) => return Ok(()),
            Ok(members) => members,
        };
        let (mut conversation_ids, mut unsent_copies, mut first_copy) = (Vec::new(), Vec::new(), None);
        // Without a save, the message counts as written now. The other copy of a restored store may have saved it.
        let mut may_be_saved = !UNRESTORED_IDS.contains(transaction, &entry_id)?;
        for id in unlisted::list_child_ids(transaction, entry_id)? {
            if let Some((sent, copy)) = SentMessage::load(transaction, id)?.zip(UnlistedMessage::load(transaction, id)?)
            {
                match sent.last_save.is_some() || !has_ended_membership(transaction, id)? {
                    true => conversation_ids.push(sent.conversation_id),
                    false => unsent_copies.push(sent.clone()),
                }
                may_be_saved |= sent.last_save.is_some();
                // Only a seal corrects a timestamp.
                if first_copy.is_none() || sent.last_save.is_some() {
                    first_copy = Some((id, copy.timestamp, sent.requests_confirmation));
                }
            }
        }
        for (membership_id, contact, index) in members {
            let conversation_id = contact.conversations[index].id;
            let Some((first_id, timestamp, requests_confirmation)) =
                first_copy.filter(|_| !conversation_ids.contains(&conversation_id))
            else {
                continue;
            };
            if may_be_saved && message.invitations.get(&membership_id).is_some_and(|time| *time > timestamp) {
                continue;
            }
            // The copy for an ended membership keeps its id, which another copy of this store may have sent.
            let unsent_copy = unsent_copies.iter().find(|copy| copy.conversation_id == conversation_id);
            let key = (message.seed, contact.list_senders().last());
            let seed = MessageSeed(compute_truncated_hash("gullwing/v5/late-copy-seed", &key));
            let seed = unsent_copy.and_then(|copy| copy.seed).unwrap_or(seed);
            withdraw_message(transaction, seed.derive_id())?;
            let (id, audience) =
                (seed.derive_id(), Some(Audience { group_id: group.id, membership_id: Some(membership_id) }));
            UnlistedMessage { timestamp, audience, source: BodySource::Copy(entry_id) }.save(transaction, id)?;
            let mut copy = SentMessage { requests_confirmation, ..SentMessage::new(conversation_id, seed) };
            assign_position(router, transaction, id, &mut copy)?;
            copy.save(transaction, id)?;
            OutboxRecord::new(seed, conversation_id, Payload::Content { written_at: None }).save(transaction)?;
            copy_required_options(transaction, first_id, id)?;
        }
        if is_poll_complete {
            delete_entry(transaction, entry_id)?;
            apply_deferred_expiry(transaction, entry_id)?;
            events.extend(build_delivery_event(router, transaction, entry_id)?);
        }
    }
    Ok(())
}
