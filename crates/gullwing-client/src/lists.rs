//! Broadcast lists. A list exists only on this device: each member gets a separate, ordinary message.

use itertools::Itertools as _;

use crate::contacts::{CONTACTS, CONTACTS_BY_NAME, ContactId, ContactRecord, build_contacts, find_contact};
use crate::names::{Namespace, find_by_name, normalize_name, release_name, reserve_name};
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError, Contact};

pub(crate) const LISTS: Table<String, Vec<ContactId>> = Table::new("lists");

/// The most members of a list. A send opens one circuit for each of them at once.
pub(crate) const MAX_MEMBER_COUNT: usize = 256;

/// Contacts that one send addresses together.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BroadcastList {
    /// The local name, which no contact has.
    pub name: String,
    /// The names of the members.
    pub members: Vec<String>,
}

fn load_members(transaction: &mut dyn Transaction, ids: &[ContactId]) -> Result<Vec<ContactRecord>, StoreError> {
    ids.iter().map(|id| CONTACTS.get(transaction, id)).flatten_ok().collect()
}

/// Returns the stored name and the members of the list `name`.
fn find_list(transaction: &mut dyn Transaction, name: &str) -> Result<(String, Vec<ContactId>), ClientError> {
    let list =
        find_by_name(name, |name| Ok::<_, StoreError>(LISTS.get(transaction, name)?.map(|ids| (name.clone(), ids))))?;
    list.ok_or_else(|| ClientError::UnknownList(normalize_name(name)))
}

/// Returns the unblocked members of the list `name` with its stored name, or else the contact `name`.
pub(crate) fn find_recipients(
    transaction: &mut dyn Transaction,
    name: &str,
) -> Result<(Vec<ContactRecord>, Option<String>), ClientError> {
    // One search covers both tables, so that a contact's exact spelling precedes a list's cleaned one.
    let find_recipient = |name: &String| {
        let ids = LISTS.get(transaction, name)?;
        Ok::<_, StoreError>(
            (ids.is_some() || CONTACTS_BY_NAME.contains(transaction, name)?).then(|| (name.clone(), ids)),
        )
    };
    let Some((name, Some(ids))) = find_by_name(name, find_recipient)? else {
        return Ok((vec![find_contact(transaction, name)?], None));
    };
    let mut members = load_members(transaction, &ids)?;
    members.retain(|member| !member.is_blocked);
    if members.is_empty() {
        Err(ClientError::InvalidMemberCount { name, member_count: 0 })
    } else {
        Ok((members, Some(name)))
    }
}

/// Replaces `contact_id` by `successor_id` in every list, or without a successor removes it.
pub(crate) fn replace_list_member(
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
    successor_id: Option<ContactId>,
) -> Result<(), StoreError> {
    for (name, ids) in LISTS.list(transaction)? {
        let ids = ids.into_iter().filter_map(|id| if id == contact_id { successor_id } else { Some(id) });
        LISTS.put(transaction, &name, &ids.unique().collect())?;
    }
    Ok(())
}

impl Client {
    /// Creates a list of at most 256 contacts, to which [`Client::send_message`] can write.
    pub fn create_broadcast_list(&self, name: &str, members: &[impl AsRef<str> + Sync]) -> Result<(), ClientError> {
        if !(1..=MAX_MEMBER_COUNT).contains(&members.len()) {
            return Err(ClientError::InvalidMemberCount { name: name.to_owned(), member_count: members.len() });
        }
        self.store().write(|transaction| {
            let name = reserve_name(transaction, Namespace::Recipient, name)?;
            if CONTACTS_BY_NAME.contains(transaction, &name)? {
                return Err(ClientError::DuplicateContact(name));
            }
            if LISTS.contains(transaction, &name)? {
                return Err(ClientError::DuplicateList(name));
            }
            let ids: Vec<_> = members
                .iter()
                .map(|member| find_contact(transaction, member.as_ref()))
                .map_ok(|contact| contact.id)
                .try_collect()?;
            Ok(LISTS.put(transaction, &name, &ids.into_iter().unique().collect())?)
        })
    }

    /// Removes a list. Its members and their messages stay.
    pub fn remove_broadcast_list(&self, name: &str) -> Result<(), ClientError> {
        self.store().erase(|transaction| {
            let (name, _) = find_list(transaction, name)?;
            LISTS.delete(transaction, &name)?;
            Ok(release_name(transaction, Namespace::Recipient, &name)?)
        })
    }

    /// Returns the list `name`, or all lists in the order of their creation.
    pub fn list_broadcast_lists(&self, name: Option<&str>) -> Result<Vec<BroadcastList>, ClientError> {
        self.store().read(|transaction| {
            let records = match name {
                Some(name) => vec![find_list(transaction, name)?],
                None => LISTS.list(transaction)?,
            };
            let build_list = |(name, ids): (String, Vec<ContactId>)| {
                let members = load_members(transaction, &ids)?.into_iter().map(|contact| contact.name).collect();
                Ok(BroadcastList { name, members })
            };
            records.into_iter().map(build_list).collect()
        })
    }

    /// Returns the contacts that a send to the contact or list `name` addresses. It skips a list's blocked members.
    pub fn list_recipients(&self, name: &str) -> Result<Vec<Contact>, ClientError> {
        self.store().read(|transaction| {
            let (records, _) = find_recipients(transaction, name)?;
            Ok(build_contacts(transaction, records)?)
        })
    }
}
