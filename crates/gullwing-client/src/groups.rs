//! The stored groups, and their indexes by name and by recipient.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::message::{GroupId, MembershipId};
use gullwing_protocol::time::{Epoch, Timestamp};

use crate::model::group::{GroupState, Party, Role, RouteRank};
use crate::model::ids::{ContactId, LocalIdentityId, MailboxId};
use crate::store::{StoreError, Table, Transaction};
use crate::{ClientError, names};

const GROUPS: Table<GroupId, GroupRecord> = Table::backed_up("groups");
const IDS_BY_NAME: Table<String, GroupId> = Table::backed_up("groups_by_name");
/// Separate from [`GROUPS`], so that loading a message decodes no member list.
const NAMES: Table<GroupId, String> = Table::backed_up("group_names");
/// The memberships of [`Role::list_recipients`].
const RECIPIENTS: Table<(GroupId, MembershipId), Recipient> = Table::backed_up("group_recipients");
/// The hashes of the deleted groups and of the user's memberships in them, so that a late update restores none. Each
/// has whether the user had answered the invitation.
const DELETED_HASHES: Table<[u8; 32], bool> = Table::backed_up("deleted_group_hashes");
/// The new generations of administrators since the last complete poll. Their predecessors' updates may still be waiting.
const RECENT_TAKEOVERS: Table<(GroupId, u16), ()> = Table::local("recent_group_takeovers");
/// The epoch from which the groups must be compared with the contacts and mailboxes.
const SYNCHRONIZATION_EPOCH: Table<(), Epoch> = Table::backed_up("group_synchronization_epoch");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct GroupRecord {
    pub id: GroupId,
    pub name: String,
    /// The only identity that takes part. Members could otherwise relate two.
    pub identity_id: LocalIdentityId,
    /// Where a member that is new to this user writes.
    pub mailbox_id: MailboxId,
    pub confirms_immediately: bool,
    pub role: Role,
}

/// The fields of a party on which a message to it depends.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Recipient {
    pub is_joined: bool,
    pub is_held: bool,
    pub min_route_rank: Option<RouteRank>,
}

/// Returns the id under which the history lists the messages of the group `id`. No contact has it.
pub(crate) fn derive_thread_id(id: GroupId) -> ContactId {
    ContactId(compute_hash("gullwing/v4/group-thread", &id))
}

pub(crate) fn get_group(transaction: &mut dyn Transaction, id: GroupId) -> Result<Option<GroupRecord>, StoreError> {
    GROUPS.get(transaction, &id)
}

pub(crate) fn get_name(transaction: &mut dyn Transaction, id: GroupId) -> Result<Option<String>, StoreError> {
    NAMES.get(transaction, &id)
}

/// Returns the groups in the order of their creation.
pub(crate) fn list_groups(transaction: &mut dyn Transaction) -> Result<Vec<GroupRecord>, StoreError> {
    GROUPS.list_values(transaction)
}

pub(crate) fn find_id(transaction: &mut dyn Transaction, name: &str) -> Result<Option<GroupId>, StoreError> {
    names::find_by_name(name, |name| IDS_BY_NAME.get(transaction, name))
}

pub(crate) fn find_by_name(transaction: &mut dyn Transaction, name: &str) -> Result<Option<GroupRecord>, StoreError> {
    find_id(transaction, name)?.map_or(Ok(None), |id| get_group(transaction, id))
}

/// Like [`find_by_name`], and fails if no group has `name`.
pub(crate) fn find_group(transaction: &mut dyn Transaction, name: &str) -> Result<GroupRecord, ClientError> {
    find_by_name(transaction, name)?.ok_or_else(|| ClientError::UnknownGroup(names::normalize_name(name)))
}

/// Returns the state of `membership`, if the user may write to it.
pub(crate) fn find_recipient(
    transaction: &mut dyn Transaction,
    membership: (GroupId, MembershipId),
) -> Result<Option<Recipient>, StoreError> {
    RECIPIENTS.get(transaction, &membership)
}

pub(crate) fn save_group(transaction: &mut dyn Transaction, group: &GroupRecord) -> Result<(), StoreError> {
    replace_group(transaction, group.id, Some(group))?;
    GROUPS.put(transaction, &group.id, group)
}

fn compute_deletion_hash(group: (LocalIdentityId, GroupId), membership_id: Option<MembershipId>) -> [u8; 32] {
    compute_hash("gullwing/v5/deleted-group", &(group, membership_id))
}

/// If the user has ever deleted the `group` of an identity, after it had `membership_id` if that is given, returns whether it
/// had answered the invitation.
pub(crate) fn find_deletion(
    transaction: &mut dyn Transaction,
    group: (LocalIdentityId, GroupId),
    membership_id: Option<MembershipId>,
) -> Result<Option<bool>, StoreError> {
    DELETED_HASHES.get(transaction, &compute_deletion_hash(group, membership_id))
}

pub(crate) fn delete_group(transaction: &mut dyn Transaction, group: &GroupRecord) -> Result<(), StoreError> {
    let (id, mut membership_ids) = (group.id, vec![None]);
    if let Role::Member(participation) = &group.role {
        membership_ids.extend(participation.list_own_ids().map(Some));
    }
    let state = group.role.get_state();
    let is_answered =
        state == GroupState::Left || (state == GroupState::Removed && group.role.get_reading_end().is_some());
    for membership_id in membership_ids {
        DELETED_HASHES.put(
            transaction,
            &compute_deletion_hash((group.identity_id, id), membership_id),
            &is_answered,
        )?;
    }
    replace_group(transaction, id, None)?;
    NAMES.delete(transaction, &id)?;
    GROUPS.delete(transaction, &id).map(drop)
}

/// Changes the indexes of the stored group `id` to those of `group`.
fn replace_group(
    transaction: &mut dyn Transaction,
    id: GroupId,
    group: Option<&GroupRecord>,
) -> Result<(), StoreError> {
    let stored = get_group(transaction, id)?;
    let [old_name, new_name] = [stored.as_ref(), group].map(|group| group.map(|group| &group.name));
    if old_name != new_name {
        old_name.map(|name| IDS_BY_NAME.delete(transaction, name)).transpose()?;
        new_name
            .map(|name| IDS_BY_NAME.put(transaction, name, &id).and(NAMES.put(transaction, &id, name)))
            .transpose()?;
    }
    let [old_entries, new_entries] = [stored.as_ref(), group].map(|group| {
        let parties = group.into_iter().flat_map(|group| group.role.list_recipients());
        Vec::from_iter(parties.map(|Party { id: party_id, is_joined, is_held, min_route_rank, .. }| {
            ((id, party_id), Recipient { is_joined, is_held, min_route_rank })
        }))
    });
    for (key, _) in old_entries.iter().filter(|entry| !new_entries.contains(entry)) {
        RECIPIENTS.delete(transaction, key)?;
    }
    let mut additions = new_entries.iter().filter(|entry| !old_entries.contains(entry));
    additions.try_for_each(|(key, recipient)| RECIPIENTS.put(transaction, key, recipient))
}

pub(crate) fn record_takeover(transaction: &mut dyn Transaction, key: (GroupId, u16)) -> Result<(), StoreError> {
    RECENT_TAKEOVERS.put(transaction, &key, &())
}

pub(crate) fn is_recent_takeover(transaction: &mut dyn Transaction, key: (GroupId, u16)) -> Result<bool, StoreError> {
    RECENT_TAKEOVERS.contains(transaction, &key)
}

pub(crate) fn count_takeovers(transaction: &mut dyn Transaction) -> Result<usize, StoreError> {
    RECENT_TAKEOVERS.count(transaction)
}

pub(crate) fn clear_takeovers(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    RECENT_TAKEOVERS.delete_matching(transaction, |_, ()| true).map(drop)
}

/// Records that something on which the groups depend has changed, and needs attention from `epoch` on.
pub(crate) fn request_synchronization(transaction: &mut dyn Transaction, epoch: Epoch) -> Result<(), StoreError> {
    if NAMES.count(transaction)? > 0 && SYNCHRONIZATION_EPOCH.get(transaction, &())?.is_none_or(|due| epoch < due) {
        SYNCHRONIZATION_EPOCH.put(transaction, &(), &epoch)?;
    }
    Ok(())
}

pub(crate) fn is_synchronization_due(transaction: &mut dyn Transaction, epoch: Epoch) -> Result<bool, StoreError> {
    Ok(SYNCHRONIZATION_EPOCH.get(transaction, &())?.is_some_and(|due| due <= epoch))
}

pub(crate) fn clear_synchronization(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    SYNCHRONIZATION_EPOCH.delete(transaction, &()).map(drop)
}

/// Records that another copy of the store has existed beside this one, for the identities that `is_selected`.
pub(crate) fn record_restore(
    transaction: &mut dyn Transaction,
    now: Timestamp,
    is_selected: impl Fn(LocalIdentityId) -> bool,
) -> Result<(), StoreError> {
    for mut group in list_groups(transaction)?.into_iter().filter(|group| is_selected(group.identity_id)) {
        match &mut group.role {
            Role::Administrator(administration) => administration.record_restore(),
            Role::Member(participation) => participation.record_restore(now),
        }
        save_group(transaction, &group)?;
    }
    request_synchronization(transaction, Epoch(0))
}
