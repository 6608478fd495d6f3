//! The names that a send accepts, which contacts, groups and broadcast lists share.

use itertools::Itertools as _;

use crate::contacts::{self, ContactRecord, STRANGER_PREFIX, find_contact};
use crate::model::ids::ContactId;
use crate::names::{self, Namespace, find_by_name};
use crate::store::{StoreError, Transaction};
use crate::{ClientError, groups, lists};

/// The local name of a group whose administrator suggests an unusable one.
const FALLBACK_NAME: &str = "group";

/// Like [`reserve_unused_name`], for a name that the user has chosen. Anyone can send an invitation, so a group that the
/// user has never accepted gets another name if its own is in the way.
pub(crate) fn reserve_name(transaction: &mut dyn Transaction, name: &str) -> Result<String, ClientError> {
    let result = reserve_unused_name(transaction, name);
    if let Err(ClientError::DuplicateGroup(existing_name) | ClientError::ConfusableName { existing_name, .. }) = &result
        && let Some(mut group) = groups::find_by_name(transaction, existing_name)?
        && group.role.get_reading_end().is_none()
    {
        group.name = reserve_suggested_name(transaction, existing_name)?;
        names::release_name(transaction, Namespace::Recipient, existing_name)?;
        groups::save_group(transaction, &group)?;
        return reserve_unused_name(transaction, name);
    }
    result
}

/// Reserves `name`, or else the first free one of its numbered forms and those of [`FALLBACK_NAME`].
pub(super) fn reserve_suggested_name(transaction: &mut dyn Transaction, name: &str) -> Result<String, StoreError> {
    let is_usable = names::validate_name(name).is_ok_and(|name| !name.starts_with(STRANGER_PREFIX));
    let suggestions = (1..10).filter(|_| is_usable).map(|number| (name, number));
    for (name, number) in suggestions.chain((1..).map(|number| (FALLBACK_NAME, number))) {
        match reserve_unused_name(transaction, &if number == 1 { name.into() } else { format!("{name} {number}") }) {
            Ok(name) => return Ok(name),
            Err(ClientError::Store(error)) => return Err(error),
            Err(_) => {}
        }
    }
    unreachable!("the numbers are unbounded")
}

/// Validates the `name` of a new contact, group or list, and returns its stored spelling.
pub(crate) fn reserve_unused_name(transaction: &mut dyn Transaction, name: &str) -> Result<String, ClientError> {
    let name = names::reserve_name(transaction, Namespace::Recipient, name)?;
    if contacts::has_name(transaction, &name)? {
        return Err(ClientError::DuplicateContact(name));
    }
    if groups::find_id(transaction, &name)?.is_some() {
        return Err(ClientError::DuplicateGroup(name));
    }
    if lists::get_list(transaction, &name)?.is_some() { Err(ClientError::DuplicateList(name)) } else { Ok(name) }
}

pub(crate) fn load_members(
    transaction: &mut dyn Transaction,
    ids: &[ContactId],
) -> Result<Vec<ContactRecord>, StoreError> {
    ids.iter().map(|id| contacts::get_contact(transaction, *id)).flatten_ok().collect()
}

/// Returns the unblocked members of the list `name` with its stored name, or else the contact `name`.
pub(crate) fn find_recipients(
    transaction: &mut dyn Transaction,
    name: &str,
) -> Result<(Vec<ContactRecord>, Option<String>), ClientError> {
    // One search covers both tables, so that a contact's exact spelling precedes a list's cleaned one.
    let find_recipient = |name: &String| {
        let ids = lists::get_list(transaction, name)?;
        Ok::<_, StoreError>((ids.is_some() || contacts::has_name(transaction, name)?).then(|| (name.clone(), ids)))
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
