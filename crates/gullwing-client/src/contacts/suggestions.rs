//! The names that are suggested for strangers. A stranger gets one only when the user accepts it.

use borsh::{BorshDeserialize, BorshSerialize};

use super::ContactRecord;
use crate::model::ids::ContactId;
use crate::names::{self, Namespace};
use crate::store::{StoreError, Table, Transaction};

const SUGGESTIONS: Table<ContactId, Suggestion> = Table::backed_up("suggested_names");

#[derive(BorshSerialize, BorshDeserialize)]
struct Suggestion {
    name: String,
    /// Whether the user has chosen the name, for an invitation.
    is_invited: bool,
}

/// Suggests the valid `name` for `contact`, if that is a stranger. No other name replaces that of an invitation.
pub(crate) fn suggest_name(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
    name: String,
    is_invited: bool,
) -> Result<(), StoreError> {
    let is_replaceable = |other: Suggestion| is_invited || (!other.is_invited && other.name != name);
    if contact.is_stranger && SUGGESTIONS.get(transaction, &contact.id)?.is_none_or(is_replaceable) {
        SUGGESTIONS.put(transaction, &contact.id, &Suggestion { name, is_invited })?;
    }
    Ok(())
}

pub(crate) fn is_invited(transaction: &mut dyn Transaction, id: ContactId) -> Result<bool, StoreError> {
    Ok(SUGGESTIONS.get(transaction, &id)?.is_some_and(|suggestion| suggestion.is_invited))
}

/// Takes `name` from the stranger that has used an earlier invitation for it.
pub(crate) fn withdraw_invited_name(transaction: &mut dyn Transaction, name: &str) -> Result<(), StoreError> {
    SUGGESTIONS.delete_matching(transaction, |_, other| other.is_invited && other.name == name).map(drop)
}

pub(crate) fn delete_suggestion(transaction: &mut dyn Transaction, id: ContactId) -> Result<(), StoreError> {
    SUGGESTIONS.delete(transaction, &id).map(drop)
}

/// Returns the name that is suggested for `contact`, unless it looks like one that the user has given.
pub(crate) fn get_suggested_name(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
) -> Result<Option<String>, StoreError> {
    let suggestion = if contact.is_stranger { SUGGESTIONS.get(transaction, &contact.id)? } else { None };
    let Some(Suggestion { name, .. }) = suggestion else { return Ok(None) };
    Ok((!names::has_similar_name(transaction, Namespace::Recipient, &name)?).then_some(name))
}

/// Returns the strangers for which the cleaned `name` is suggested, or only the one that has used an invitation for it.
pub(crate) fn list_candidates(transaction: &mut dyn Transaction, name: &str) -> Result<Vec<ContactId>, StoreError> {
    let mut candidates = SUGGESTIONS.list(transaction)?;
    candidates.retain(|(_, suggestion)| suggestion.name == name);
    let has_invitee = candidates.iter().any(|(_, suggestion)| suggestion.is_invited);
    Ok(candidates.into_iter().filter(|(_, other)| other.is_invited == has_invitee).map(|(id, _)| id).collect())
}
