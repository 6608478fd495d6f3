//! The stored events: a numbered log of the recent ones, and a queue of those that no consumer has shown yet.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::MessageId;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;

use crate::model::event::ContactChange;
use crate::model::ids::ContactId;
use crate::store::{Index, StoreError, Table, Transaction};

const ENTRIES: Table<u64, Entry> = Table::local("event_log_v4");
/// The cursors of the entries that a deletion must erase.
const CURSORS: Index<Subject, u64> = Index::local("event_cursors");
/// The cursor of the newest entry. Absent until the log is opened, so that other clients write none.
const LAST_CURSOR: Table<(), u64> = Table::backed_up("event_log_cursor");
/// The committed deliveries whose events are still held back, so that a backlog is logged in its senders' order.
const DEFERRED_DELIVERIES: Table<MessageId, ()> = Table::local("deferred_deliveries");
/// The events that have not been consumed, by a random key.
const RETAINED_ENTRIES: Table<u64, Entry> = Table::local("retained_events_v4");

/// The number of entries that are kept, at 350 to 700 bytes each.
pub(crate) const MAX_ENTRY_COUNT: u64 = 100_000;

/// An event without the message's content, so that deleting a message leaves nothing of it here.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Entry {
    Delivered(MessageId),
    Saved(MessageId, Vec<NodeId>),
    DeliveryChanged(MessageId),
    Missing(Option<ContactId>, Option<MessageId>, Option<Epoch>),
    ContactChanged(Option<ContactId>, Box<ContactChange>),
    /// The save of a message that belongs to no entry of the history.
    ControlSaved(MessageId, Vec<NodeId>),
}

/// What an entry would reveal after a deletion.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
enum Subject {
    Contact(ContactId),
    SentMessage(MessageId),
    /// The relays of a control message, whose entry names no contact.
    ControlMessage,
}

impl Entry {
    fn get_subject(&self) -> Option<Subject> {
        match self {
            Self::Saved(id, _) => Some(Subject::SentMessage(*id)),
            Self::ControlSaved(..) => Some(Subject::ControlMessage),
            Self::Missing(id, ..) | Self::ContactChanged(id, _) => id.map(Subject::Contact),
            Self::Delivered(_) | Self::DeliveryChanged(_) => None,
        }
    }

    fn with_contact(mut self, contact_id: ContactId) -> Self {
        if let Self::Missing(id, ..) | Self::ContactChanged(id, _) = &mut self {
            *id = Some(contact_id);
        }
        self
    }
}

/// Returns the cursor of the newest entry, if the log is open.
pub(crate) fn get_last_cursor(transaction: &mut dyn Transaction) -> Result<Option<u64>, StoreError> {
    LAST_CURSOR.get(transaction, &())
}

/// Opens the log unless it is open, and returns the cursor of its newest entry.
pub(crate) fn open_log(transaction: &mut dyn Transaction) -> Result<u64, StoreError> {
    let cursor = get_last_cursor(transaction)?.unwrap_or(0);
    LAST_CURSOR.put(transaction, &(), &cursor).map(|()| cursor)
}

/// Makes a restored log, which has no entries, continue from cursor 0 if it was open.
pub(crate) fn reset_cursor(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    get_last_cursor(transaction)?.map_or(Ok(()), |_| LAST_CURSOR.put(transaction, &(), &0))
}

pub(crate) fn get_entry(transaction: &mut dyn Transaction, cursor: u64) -> Result<Option<Entry>, StoreError> {
    ENTRIES.get(transaction, &cursor)
}

pub(crate) fn insert_entry(transaction: &mut dyn Transaction, cursor: u64, entry: &Entry) -> Result<(), StoreError> {
    if let Some(subject) = entry.get_subject() {
        CURSORS.insert(transaction, &subject, &cursor)?;
    }
    ENTRIES.put(transaction, &cursor, entry)
}

pub(crate) fn append_entry(transaction: &mut dyn Transaction, entry: &Entry) -> Result<(), StoreError> {
    let cursor = get_last_cursor(transaction)?.unwrap_or(0) + 1;
    if let Some(expired_cursor) = cursor.checked_sub(MAX_ENTRY_COUNT) {
        if let Some(subject) = get_entry(transaction, expired_cursor)?.and_then(|entry| entry.get_subject()) {
            CURSORS.remove(transaction, &subject, &expired_cursor)?;
        }
        ENTRIES.delete(transaction, &expired_cursor)?;
    }
    insert_entry(transaction, cursor, entry)?;
    LAST_CURSOR.put(transaction, &(), &cursor)
}

pub(crate) fn defer_delivery(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    DEFERRED_DELIVERIES.put(transaction, &id, &())
}

pub(crate) fn list_deferred_deliveries(transaction: &mut dyn Transaction) -> Result<Vec<MessageId>, StoreError> {
    Ok(DEFERRED_DELIVERIES.list(transaction)?.into_iter().map(|(id, ())| id).collect())
}

/// Appends the deferred delivery of the message `id`.
pub(crate) fn release_delivery(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    DEFERRED_DELIVERIES.delete(transaction, &id)?;
    append_entry(transaction, &Entry::Delivered(id))
}

pub(crate) fn retain_entry(transaction: &mut dyn Transaction, key: u64, entry: &Entry) -> Result<(), StoreError> {
    RETAINED_ENTRIES.put(transaction, &key, entry)
}

pub(crate) fn is_retained(transaction: &mut dyn Transaction, key: u64) -> Result<bool, StoreError> {
    RETAINED_ENTRIES.contains(transaction, &key)
}

pub(crate) fn list_retained_entries(transaction: &mut dyn Transaction) -> Result<Vec<(u64, Entry)>, StoreError> {
    RETAINED_ENTRIES.list(transaction)
}

pub(crate) fn delete_retained_entry(transaction: &mut dyn Transaction, key: u64) -> Result<(), StoreError> {
    RETAINED_ENTRIES.delete(transaction, &key).map(drop)
}

/// Deletes the logged entries of `subject`, and returns them with their cursors.
fn take_entries(transaction: &mut dyn Transaction, subject: Subject) -> Result<Vec<(u64, Entry)>, StoreError> {
    let mut entries = Vec::new();
    for cursor in CURSORS.delete_partition(transaction, &subject)? {
        entries.extend(get_entry(transaction, cursor)?.map(|entry| (cursor, entry)));
        ENTRIES.delete(transaction, &cursor)?;
    }
    Ok(entries)
}

pub(crate) fn delete_contact_events(
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
) -> Result<(), StoreError> {
    let subject = Subject::Contact(contact_id);
    RETAINED_ENTRIES.delete_matching(transaction, |_, entry| entry.get_subject() == Some(subject))?;
    take_entries(transaction, subject).map(drop)
}

/// Gives the logged and retained events of the contact `source_id` to `target_id`.
pub(crate) fn reassign_contact_events(
    transaction: &mut dyn Transaction,
    source_id: ContactId,
    target_id: ContactId,
) -> Result<(), StoreError> {
    let subject = Subject::Contact(source_id);
    for (cursor, entry) in take_entries(transaction, subject)? {
        insert_entry(transaction, cursor, &entry.with_contact(target_id))?;
    }
    for (key, entry) in list_retained_entries(transaction)? {
        if entry.get_subject() == Some(subject) {
            retain_entry(transaction, key, &entry.with_contact(target_id))?;
        }
    }
    Ok(())
}

/// Deletes the save events of the user's message `id`.
pub(crate) fn delete_save_events(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    take_entries(transaction, Subject::SentMessage(id)).map(drop)
}

/// Erases the relays from the save events of all control messages.
pub(crate) fn erase_control_relays(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for (cursor, entry) in take_entries(transaction, Subject::ControlMessage)? {
        if let Entry::ControlSaved(id, _) = entry {
            ENTRIES.put(transaction, &cursor, &Entry::ControlSaved(id, Vec::new()))?;
        }
    }
    Ok(())
}
