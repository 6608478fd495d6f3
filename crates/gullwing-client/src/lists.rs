//! Broadcast lists. A list exists only on this device: each member gets a separate, ordinary message.

use itertools::Itertools as _;

use crate::ClientError;
use crate::model::ids::ContactId;
use crate::names::{find_by_name, normalize_name};
use crate::store::{StoreError, Table, Transaction};

const LISTS: Table<String, Vec<ContactId>> = Table::backed_up("lists");

/// Returns the stored name and the members of the list `name`.
pub(crate) fn find_list(
    transaction: &mut dyn Transaction,
    name: &str,
) -> Result<(String, Vec<ContactId>), ClientError> {
    let list =
        find_by_name(name, |name| Ok::<_, StoreError>(LISTS.get(transaction, name)?.map(|ids| (name.clone(), ids))))?;
    list.ok_or_else(|| ClientError::UnknownList(normalize_name(name)))
}

/// Replaces `contact_id` by `successor_id` in every list, or without a successor removes it.
pub(crate) fn replace_list_member(
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
    successor_id: Option<ContactId>,
) -> Result<(), StoreError> {
    for (name, ids) in LISTS.list(transaction)? {
        let ids = ids.into_iter().filter_map(|id| if id == contact_id { successor_id } else { Some(id) });
        save_list(transaction, &name, ids.collect())?;
    }
    Ok(())
}

pub(crate) fn list_lists(transaction: &mut dyn Transaction) -> Result<Vec<(String, Vec<ContactId>)>, StoreError> {
    LISTS.list(transaction)
}

pub(crate) fn get_list(transaction: &mut dyn Transaction, name: &String) -> Result<Option<Vec<ContactId>>, StoreError> {
    LISTS.get(transaction, name)
}

pub(crate) fn save_list(
    transaction: &mut dyn Transaction,
    name: &String,
    ids: Vec<ContactId>,
) -> Result<(), StoreError> {
    LISTS.put(transaction, name, &ids.into_iter().unique().collect())
}

pub(crate) fn delete_list(transaction: &mut dyn Transaction, name: &String) -> Result<(), StoreError> {
    LISTS.delete(transaction, name).map(drop)
}
