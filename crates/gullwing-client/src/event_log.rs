//! A durable, numbered copy of the recent events, from which a consumer resumes after a disconnection.

mod retention;

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;

pub use self::retention::RetainedEvent;
use crate::contacts::{CONTACTS, CONTACTS_BY_NAME, ContactId};
use crate::history::{MessageDirection, OUTGOING_STATES, find_delivery, find_message, find_order, sort_messages};
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError, ContactChange, Event, MissingMessage, SendReport};

const ENTRIES: Table<u64, Entry> = Table::new("event_log");
/// The committed deliveries whose events are still held back, so that a backlog is logged in its senders' order.
const UNLOGGED_DELIVERIES: Table<MessageId, ()> = Table::new("unlogged_deliveries");
/// The cursor of the newest entry. Absent until [`Client::open_event_log`], so that other clients write no log.
pub(crate) const LAST_CURSOR: Table<(), u64> = Table::new("event_log_cursor");
/// The cursors of each sent message's save events, up to [`INDEXED_CURSOR`]. Only deletions maintain it.
const SAVE_CURSORS: Table<MessageId, Vec<u64>> = Table::new("save_cursors");
const INDEXED_CURSOR: Table<(), u64> = Table::new("indexed_cursor");

/// The number of entries that are kept, at about 350 bytes each.
const MAX_ENTRY_COUNT: u64 = 100_000;

/// An event without the message's content, so that deleting a message leaves nothing of it here.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Entry {
    Delivered(MessageId),
    Saved(MessageId, Vec<NodeId>),
    DeliveryChanged(MessageId),
    Missing(Option<ContactId>, Option<MessageId>, Option<Epoch>),
    ContactChanged(Option<ContactId>, Box<ContactChange>),
}

/// Consecutive events of the log.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EventPage {
    /// Each event with its cursor. Those of deleted messages and contacts are omitted.
    pub events: Vec<(u64, Event)>,
    /// The cursor from which to continue.
    pub cursor: u64,
    /// How many events before these were no longer in the log.
    pub skipped_count: u64,
}

impl Event {
    /// Returns whether [`Client::read_event_log`] returns this event too.
    pub fn is_durable(&self) -> bool {
        matches!(
            self,
            Self::Delivered(_) | Self::Saved(_) | Self::DeliveryChanged(_) | Self::Missing(_) | Self::ContactChanged(_)
        )
    }
}

/// Appends the durable ones of `events` to the log, if it is open. Returns `events`.
pub(crate) fn append_events(
    client: &Client,
    transaction: &mut dyn Transaction,
    events: Vec<Event>,
) -> Result<Vec<Event>, StoreError> {
    client.retain_events(transaction, &events)?;
    if events.is_empty() || !LAST_CURSOR.contains(transaction, &())? {
        return Ok(events);
    }
    for event in &events {
        if let Event::Delivered(delivery) = event {
            UNLOGGED_DELIVERIES.put(transaction, &delivery.message.id, &())?;
        } else if let Some(entry) = build_entry(transaction, event)? {
            append_entry(transaction, &entry)?;
        }
    }
    Ok(events)
}

fn append_entry(transaction: &mut dyn Transaction, entry: &Entry) -> Result<(), StoreError> {
    let cursor = LAST_CURSOR.get(transaction, &())?.unwrap_or(0) + 1;
    if cursor > MAX_ENTRY_COUNT {
        ENTRIES.delete(transaction, &(cursor - MAX_ENTRY_COUNT))?;
    }
    ENTRIES.put(transaction, &cursor, entry)?;
    LAST_CURSOR.put(transaction, &(), &cursor)
}

fn build_entry(transaction: &mut dyn Transaction, event: &Event) -> Result<Option<Entry>, StoreError> {
    Ok(Some(match event {
        Event::Delivered(delivery) => Entry::Delivered(delivery.message.id),
        Event::Saved(report) => Entry::Saved(report.id, report.relays.clone()),
        Event::DeliveryChanged(message) => Entry::DeliveryChanged(message.id),
        Event::Missing(MissingMessage { id, contact, epoch }) => {
            let contact_id = contact.as_ref().map_or(Ok(None), |name| CONTACTS_BY_NAME.get(transaction, name))?;
            Entry::Missing(contact_id, *id, *epoch)
        }
        Event::ContactChanged(change) => {
            Entry::ContactChanged(CONTACTS_BY_NAME.get(transaction, &change.name)?, change.clone())
        }
        _ => return Ok(None),
    }))
}

fn load_event(
    transaction: &mut dyn Transaction,
    entry: Entry,
    oldest_epoch: Epoch,
) -> Result<Option<Event>, StoreError> {
    Ok(match entry {
        Entry::Delivered(id) => find_delivery(transaction, id)?.map(Event::Delivered),
        Entry::Saved(id, relays) => Some(Event::Saved(SendReport::from_relays(id, relays))),
        Entry::DeliveryChanged(id) => {
            find_message(transaction, (MessageDirection::Outgoing, id), oldest_epoch)?.map(Event::DeliveryChanged)
        }
        Entry::Missing(contact_id, id, epoch) => {
            let contact = contact_id.map_or(Ok(None), |id| CONTACTS.get(transaction, &id))?;
            Some(Event::Missing(MissingMessage { id, contact: contact.map(|contact| contact.name), epoch }))
        }
        Entry::ContactChanged(_, change) => Some(Event::ContactChanged(change)),
    })
}

/// Removes the copy of a message's position that version 2 stored after the id of each delivery.
pub(crate) fn remove_logged_orders(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for (key, value) in transaction.list_records(ENTRIES.name(), usize::MAX)? {
        if let Ok(entry @ Entry::Delivered(_)) = Entry::deserialize(&mut value.as_slice()) {
            transaction.put_record(ENTRIES.name(), &key, &encode_value(&entry))?;
        }
    }
    let records = transaction.list_records(UNLOGGED_DELIVERIES.name(), usize::MAX)?;
    records.iter().try_for_each(|(key, _)| transaction.put_record(UNLOGGED_DELIVERIES.name(), key, &[]))
}

pub(crate) fn delete_contact_events(
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
) -> Result<(), StoreError> {
    let concerns_contact = |_: &u64, entry: &Entry| matches!(entry, Entry::Missing(Some(id), ..) | Entry::ContactChanged(Some(id), _) if *id == contact_id);
    retention::RETAINED_ENTRIES.delete_matching(transaction, concerns_contact)?;
    ENTRIES.delete_matching(transaction, concerns_contact).map(drop)
}

/// Gives the logged and retained events of the contact `source_id` to `target_id`.
pub(crate) fn reassign_contact_events(
    transaction: &mut dyn Transaction,
    source_id: ContactId,
    target_id: ContactId,
) -> Result<(), StoreError> {
    for table in [ENTRIES, retention::RETAINED_ENTRIES] {
        for (cursor, mut entry) in table.list(transaction)? {
            if let Entry::Missing(Some(id), ..) | Entry::ContactChanged(Some(id), _) = &mut entry
                && *id == source_id
            {
                *id = target_id;
                table.put(transaction, &cursor, &entry)?;
            }
        }
    }
    Ok(())
}

/// Deletes the save events of `ids`, and erases the relays from those of control messages, which name no contact.
pub(crate) fn delete_save_events(
    transaction: &mut dyn Transaction,
    ids: &BTreeSet<MessageId>,
) -> Result<(), StoreError> {
    let Some(last_cursor) = LAST_CURSOR.get(transaction, &())? else { return Ok(()) };
    let indexed_cursor = INDEXED_CURSOR.get(transaction, &())?.unwrap_or(0);
    for cursor in indexed_cursor.max(last_cursor.saturating_sub(MAX_ENTRY_COUNT)) + 1..=last_cursor {
        let Some(Entry::Saved(id, _)) = ENTRIES.get(transaction, &cursor)? else { continue };
        if ids.contains(&id) {
            ENTRIES.delete(transaction, &cursor)?;
        } else if OUTGOING_STATES.contains(transaction, &id)? {
            let mut cursors = SAVE_CURSORS.get(transaction, &id)?.unwrap_or_default();
            cursors.push(cursor);
            SAVE_CURSORS.put(transaction, &id, &cursors)?;
        } else {
            ENTRIES.put(transaction, &cursor, &Entry::Saved(id, Vec::new()))?;
        }
    }
    for id in ids {
        for cursor in SAVE_CURSORS.get(transaction, id)?.unwrap_or_default() {
            ENTRIES.delete(transaction, &cursor)?;
        }
        SAVE_CURSORS.delete(transaction, id)?;
    }
    INDEXED_CURSOR.put(transaction, &(), &last_cursor)
}

impl Client {
    /// Gives cursors to the committed deliveries that `is_released` selects.
    pub(crate) fn log_deliveries(&self, is_released: impl Fn(&MessageId) -> bool + Sync) -> Result<(), StoreError> {
        if !self
            .store()
            .read(|transaction| UNLOGGED_DELIVERIES.list(transaction))?
            .iter()
            .any(|(id, _)| is_released(id))
        {
            return Ok(());
        }
        self.store().write(|transaction| {
            let mut deliveries = Vec::new();
            for (id, ()) in UNLOGGED_DELIVERIES.list(transaction)?.into_iter().filter(|(id, ())| is_released(id)) {
                deliveries.push((id, find_order(transaction, id)?));
            }
            sort_messages(&mut deliveries, |(_, order)| *order);
            deliveries.into_iter().try_for_each(|(id, _)| {
                UNLOGGED_DELIVERIES.delete(transaction, &id)?;
                append_entry(transaction, &Entry::Delivered(id))
            })
        })
    }

    /// Makes every process of this identity log its latest 100,000 events from now on, except the transient ones such
    /// as [`Event::Pending`]. Returns the cursor of the newest, which is 0 at first.
    pub fn open_event_log(&self) -> Result<u64, ClientError> {
        self.log_released_deliveries()?;
        if let Some(cursor) = self.store().read(|transaction| LAST_CURSOR.get(transaction, &()))? {
            return Ok(cursor);
        }
        Ok(self.store().write(|transaction| {
            let cursor = LAST_CURSOR.get(transaction, &())?.unwrap_or(0);
            LAST_CURSOR.put(transaction, &(), &cursor).map(|()| cursor)
        })?)
    }

    /// Returns at most `limit` of the logged events after `cursor`, which defaults to the newest.
    pub fn read_event_log(&self, cursor: Option<u64>, limit: u32) -> Result<EventPage, ClientError> {
        let oldest_epoch = self.get_oldest_retained_epoch();
        self.store().read(|transaction| {
            let last_cursor = LAST_CURSOR.get(transaction, &())?.unwrap_or(0);
            let cursor = cursor.unwrap_or(last_cursor);
            if cursor > last_cursor {
                return Err(ClientError::UnknownCursor { cursor, last_cursor });
            }
            let start_cursor = cursor.max(last_cursor.saturating_sub(MAX_ENTRY_COUNT));
            let end_cursor = last_cursor.min(start_cursor + u64::from(limit));
            let mut events = Vec::new();
            for cursor in start_cursor + 1..=end_cursor {
                if let Some(entry) = ENTRIES.get(transaction, &cursor)? {
                    events.extend(load_event(transaction, entry, oldest_epoch)?.map(|event| (cursor, event)));
                }
            }
            Ok(EventPage { events, cursor: end_cursor, skipped_count: start_cursor - cursor })
        })
    }

    /// Logs every committed delivery that this client does not withhold.
    pub(crate) fn log_released_deliveries(&self) -> Result<(), StoreError> {
        let withheld_ids = self.delivery_queue().list_withheld_ids();
        self.log_deliveries(|id| !withheld_ids.contains(id))
    }
}
