//! Creating, removing and listing broadcast lists.

use itertools::Itertools as _;

use super::contacts::build_contacts;
use crate::contacts::find_contact;
use crate::limits::MAX_MEMBER_COUNT;
use crate::lists::{self, find_list};
use crate::messaging::members::list_writable_members;
use crate::messaging::recipients::{find_recipients, load_members, reserve_name};
use crate::model::ids::ContactId;
use crate::names::{Namespace, release_name};
use crate::scheduler::synchronize_groups;
use crate::{Client, ClientError, Contact, groups};

/// Contacts that one send addresses together.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BroadcastList {
    /// The local name, which no contact has.
    pub name: String,
    /// The names of the members.
    pub members: Vec<String>,
}

impl Client {
    /// Creates a list of at most 256 contacts, to which [`Client::send_message`] can write.
    pub fn create_broadcast_list(&self, name: &str, members: &[impl AsRef<str> + Sync]) -> Result<(), ClientError> {
        if !(1..=MAX_MEMBER_COUNT).contains(&members.len()) {
            return Err(ClientError::InvalidMemberCount { name: name.to_owned(), member_count: members.len() });
        }
        self.store().write(|transaction| {
            let name = reserve_name(transaction, name)?;
            let ids: Vec<_> = members
                .iter()
                .map(|member| find_contact(transaction, member.as_ref()))
                .map_ok(|contact| contact.id)
                .try_collect()?;
            Ok(lists::save_list(transaction, &name, ids)?)
        })
    }

    /// Adds `contact` to the list `name`, unless it is a member.
    pub fn add_list_member(&self, name: &str, contact: &str) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let ((name, mut ids), id) = (find_list(transaction, name)?, find_contact(transaction, contact)?.id);
            ids.extend((!ids.contains(&id)).then_some(id));
            if ids.len() > MAX_MEMBER_COUNT {
                return Err(ClientError::InvalidMemberCount { name, member_count: ids.len() });
            }
            Ok(lists::save_list(transaction, &name, ids)?)
        })
    }

    /// Removes `contact` from the list `name`.
    pub fn remove_list_member(&self, name: &str, contact: &str) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let ((name, mut ids), contact) = (find_list(transaction, name)?, find_contact(transaction, contact)?);
            ids.remove(ids.iter().position(|id| *id == contact.id).ok_or(ClientError::UnknownMember(contact.name))?);
            Ok(lists::save_list(transaction, &name, ids)?)
        })
    }

    /// Removes a list. Its members and their messages stay.
    pub fn remove_broadcast_list(&self, name: &str) -> Result<(), ClientError> {
        self.store().erase(|transaction| {
            let (name, _) = find_list(transaction, name)?;
            lists::delete_list(transaction, &name)?;
            Ok(release_name(transaction, Namespace::Recipient, &name)?)
        })
    }

    /// Returns the list `name`, or all lists in the order of their creation.
    pub fn list_broadcast_lists(&self, name: Option<&str>) -> Result<Vec<BroadcastList>, ClientError> {
        self.store().read(|transaction| {
            let records = match name {
                Some(name) => vec![find_list(transaction, name)?],
                None => lists::list_lists(transaction)?,
            };
            let build_list = |(name, ids): (String, Vec<ContactId>)| {
                let members = load_members(transaction, &ids)?.into_iter().map(|contact| contact.name).collect();
                Ok(BroadcastList { name, members })
            };
            records.into_iter().map(build_list).collect()
        })
    }

    /// Returns the contacts that a send to the contact, list or group `name` addresses. It skips blocked members.
    pub fn list_recipients(&self, name: &str) -> Result<Vec<Contact>, ClientError> {
        synchronize_groups(self, true)?;
        self.store().read(|transaction| {
            let records = match groups::find_by_name(transaction, name)? {
                Some(group) => {
                    list_writable_members(transaction, &group)?.into_iter().map(|(_, member, _)| member).collect()
                }
                None => find_recipients(transaction, name)?.0,
            };
            Ok(build_contacts(transaction, records)?)
        })
    }
}
