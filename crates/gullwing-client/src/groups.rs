//! The stored groups, and their indexes by name and by recipient.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::message::{GroupId, MembershipId};
use gullwing_protocol::time::{Epoch, Timestamp};

use crate::model::group::{Party, Role};
use crate::model::ids::{ContactId, LocalIdentityId, MailboxId};
use crate::store::{StoreError, Table, Transaction};
use crate::{ClientError, names};

const GROUPS: Table<GroupId, GroupRecord> = Table::backed_up("groups");
const IDS_BY_NAME: Table<String, GroupId> = Table::backed_up("groups_by_name");
/// Separate from [`GROUPS`], so that loading a message decodes no member list.
const NAMES: Table<GroupId, String> = Table::backed_up("group_names");
/// The memberships of [`Role::list_recipients`].
const RECIPIENTS: Table<(GroupId, MembershipId), Recipient> = Table::backed_up("group_recipients");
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

pub(crate) fn delete_group(transaction: &mut dyn Transaction, id: GroupId) -> Result<(), StoreError> {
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
    let [old_entries, new_entries] =
        [stored.as_ref(), group].map(|group| {
            let parties = group.into_iter().flat_map(|group| group.role.list_recipients());
            Vec::from_iter(parties.map(|Party { id: party_id, is_joined, is_held, .. }| {
                ((id, party_id), Recipient { is_joined, is_held })
            }))
        });
    for (key, _) in old_entries.iter().filter(|entry| !new_entries.contains(entry)) {
        RECIPIENTS.delete(transaction, key)?;
    }
    let mut additions = new_entries.iter().filter(|entry| !old_entries.contains(entry));
    additions.try_for_each(|(key, recipient)| RECIPIENTS.put(transaction, key, recipient))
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

/// Records that another copy of the store has existed beside this one.
pub(crate) fn record_restore(transaction: &mut dyn Transaction, now: Timestamp) -> Result<(), StoreError> {
    for mut group in list_groups(transaction)? {
        match &mut group.role {
            Role::Administrator(administration) => administration.record_restore(),
            Role::Member(participation) => participation.record_restore(now),
        }
        save_group(transaction, &group)?;
    }
    request_synchronization(transaction, Epoch(0))
}
