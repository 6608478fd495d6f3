//! The text that the user has typed in each conversation, and not sent. No backup has it.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Timestamp;

use crate::model::ids::ContactId;
use crate::provisional_times::{TimeKind, delete_time, take_time};
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};
use crate::{contacts, groups, timers};

/// By the id under which the history lists the conversation.
const UNSENT_TEXTS: Table<ContactId, String> = Table::local("unsent_texts");
/// Separate, so that the search for expired texts decrypts none.
const EDITS: Table<ContactId, Edit> = Table::local("unsent_text_edits");
/// The conversations whose last text was erased by the timer, and not by the user.
const EXPIRED_IDS: Table<ContactId, ()> = Table::local("expired_unsent_texts");

#[derive(BorshSerialize, BorshDeserialize)]
struct Edit {
    time: Timestamp,
    /// The conversation's timer at that time.
    timer_seconds: Option<u32>,
}

pub(crate) fn get_text(transaction: &mut dyn Transaction, id: ContactId) -> Result<Option<String>, StoreError> {
    UNSENT_TEXTS.get(transaction, &id)
}

pub(crate) fn is_expired(transaction: &mut dyn Transaction, id: ContactId) -> Result<bool, StoreError> {
    Ok(EXPIRED_IDS.get(transaction, &id)?.is_some())
}

pub(crate) fn save_text(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ContactId,
    text: &String,
) -> Result<(), StoreError> {
    let timer_seconds = find_timer(transaction, id)?;
    if let Some(edit) = EDITS.get(transaction, &id)? {
        delete_time(transaction, TimeKind::Edit, edit.time)?;
    }
    let time = take_time(router, transaction, TimeKind::Edit)?;
    EDITS.put(transaction, &id, &Edit { time, timer_seconds })?;
    EXPIRED_IDS.delete(transaction, &id)?;
    UNSENT_TEXTS.put(transaction, &id, text)
}

/// Replaces the time of each edit for which `find_correction` has another.
pub(crate) fn correct_edit_times(
    transaction: &mut dyn Transaction,
    find_correction: impl Fn(Timestamp) -> Option<Timestamp>,
) -> Result<(), StoreError> {
    for (id, edit) in EDITS.list(transaction)? {
        find_correction(edit.time).map(|time| EDITS.put(transaction, &id, &Edit { time, ..edit })).transpose()?;
    }
    Ok(())
}

pub(crate) fn delete_text(transaction: &mut dyn Transaction, id: ContactId) -> Result<(), StoreError> {
    EDITS.delete(transaction, &id)?;
    EXPIRED_IDS.delete(transaction, &id)?;
    UNSENT_TEXTS.delete(transaction, &id).map(drop)
}

/// Deletes the text of `id`, and records that the timer did so, until the next `save_text` or `delete_text`.
pub(crate) fn expire_text(transaction: &mut dyn Transaction, id: ContactId) -> Result<(), StoreError> {
    delete_text(transaction, id)?;
    EXPIRED_IDS.put(transaction, &id, &())
}

/// Appends the text of the contact `source_id` to that of `target_id`, with which it is merged.
pub(crate) fn reassign_text(
    transaction: &mut dyn Transaction,
    source_id: ContactId,
    target_id: ContactId,
) -> Result<(), StoreError> {
    let Some(edit) = EDITS.get(transaction, &source_id)? else { return delete_text(transaction, source_id) };
    EXPIRED_IDS.delete(transaction, &target_id)?;
    let texts = [get_text(transaction, target_id)?, get_text(transaction, source_id)?];
    UNSENT_TEXTS.put(transaction, &target_id, &Vec::from_iter(texts.into_iter().flatten()).join("\n"))?;
    EDITS.put(transaction, &target_id, &edit)?;
    delete_text(transaction, source_id)
}

/// Returns the conversations whose text was last edited longer ago than their timer, at that time or at `now`.
pub(crate) fn list_expired_ids(
    transaction: &mut dyn Transaction,
    now: Timestamp,
) -> Result<Vec<ContactId>, StoreError> {
    let mut ids = Vec::new();
    for (id, edit) in EDITS.list(transaction)? {
        let timer_seconds = edit.timer_seconds.into_iter().chain(find_timer(transaction, id)?).min();
        ids.extend(timers::compute_expiry(timer_seconds, edit.time).filter(|time| *time <= now).map(|_| id));
    }
    Ok(ids)
}

fn find_timer(transaction: &mut dyn Transaction, id: ContactId) -> Result<Option<u32>, StoreError> {
    if let Some(contact) = contacts::get_contact(transaction, id)? {
        return Ok(timers::get_setting(transaction, contact.get_reply_conversation().id)?.seconds);
    }
    let group = groups::list_groups(transaction)?.into_iter().find(|group| groups::derive_thread_id(group.id) == id);
    Ok(group.and_then(|group| group.role.settings().timer_seconds))
}
