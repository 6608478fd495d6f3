//! The event log, from which a consumer resumes after a disconnection.

use super::history::load_message;
use crate::event_log::{self, Entry};
use crate::messaging::messages::{NameCache, find_delivery};
use crate::routing::Router;
use crate::scheduler::read_unexpired;
use crate::store::{StoreError, Transaction};
use crate::{Client, ClientError, Delivery, Event, MessageDirection, MissingMessage, SendReport, contacts};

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

impl Client {
    /// Makes every process of this identity log its latest 100,000 events from now on, except the transient ones such
    /// as [`Event::Pending`]. Returns the cursor of the newest, which is 0 at first.
    pub fn open_event_log(&self) -> Result<u64, ClientError> {
        self.log_released_deliveries()?;
        Ok(self
            .store()
            .read(event_log::get_last_cursor)?
            .map_or_else(|| self.store().write(event_log::open_log), Ok)?)
    }

    /// Returns at most `limit` of the logged events after `cursor`, which defaults to the newest.
    pub fn read_event_log(&self, cursor: Option<u64>, limit: u32) -> Result<EventPage, ClientError> {
        let read_page = |transaction: &mut dyn Transaction| {
            let last_cursor = event_log::get_last_cursor(transaction)?.unwrap_or(0);
            let cursor = cursor.unwrap_or(last_cursor);
            if cursor > last_cursor {
                return Err(ClientError::UnknownCursor { cursor, last_cursor });
            }
            let start_cursor = cursor.max(last_cursor.saturating_sub(event_log::MAX_ENTRY_COUNT));
            let end_cursor = last_cursor.min(start_cursor + u64::from(limit));
            let mut events = Vec::new();
            for cursor in start_cursor + 1..=end_cursor {
                if let Some(entry) = event_log::get_entry(transaction, cursor)? {
                    events.extend(load_event(self.router(), transaction, entry)?.map(|event| (cursor, event)));
                }
            }
            Ok(EventPage { events, cursor: end_cursor, skipped_count: start_cursor - cursor })
        };
        // A follower erases them itself, and leaves its consumers up to a second for a message with a short timer.
        if self.receive_state().is_following() { self.store().read(read_page) } else { read_unexpired(self, read_page) }
    }
}

/// Returns the event of `entry`, unless its message has been deleted.
pub(super) fn load_event(
    router: &Router,
    transaction: &mut dyn Transaction,
    entry: Entry,
) -> Result<Option<Event>, StoreError> {
    Ok(match entry {
        Entry::Delivered(id) => {
            let message = load_message(router, transaction, (MessageDirection::Incoming, id), &mut NameCache::new())?;
            let delivery = find_delivery(transaction, id)?;
            delivery.zip(message).map(|(delivery, message)| Event::Delivered(Delivery { message, ..delivery }))
        }
        Entry::Saved(id, relays) | Entry::ControlSaved(id, relays) => {
            Some(Event::Saved(SendReport::from_relays(id, relays)))
        }
        Entry::DeliveryChanged(id) => {
            load_message(router, transaction, (MessageDirection::Outgoing, id), &mut NameCache::new())?
                .map(Event::DeliveryChanged)
        }
        Entry::Missing(contact_id, id, epoch) => {
            let contact = contact_id.map_or(Ok(None), |id| contacts::get_contact(transaction, id))?;
            Some(Event::Missing(MissingMessage { id, contact: contact.map(|contact| contact.name), epoch }))
        }
        Entry::ContactChanged(_, change) => Some(Event::ContactChanged(change)),
    })
}
