//! The durable queue of events that a consumer has yet to show, so that a failed consumer's successor shows them.

use std::sync::atomic::Ordering;

use rand::RngExt as _;

use super::{Entry, build_entry, load_event};
use crate::history::sort_messages;
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError, Event};

/// The events that have not been consumed, by a random key.
pub(super) const RETAINED_ENTRIES: Table<u64, Entry> = Table::new("retained_events");

/// An event that waits for [`Client::consume_event`].
pub struct RetainedEvent {
    /// The event.
    pub event: Event,
    key: u64,
    entry: Entry,
}

impl Client {
    /// Makes this client store each [`Event::Delivered`], [`Event::Missing`] and [`Event::ContactChanged`] in the
    /// transaction that causes it, until a process passes it to [`Client::consume_event`].
    pub fn enable_event_retention(&self) {
        self.is_retaining_events().store(true, Ordering::Relaxed);
    }

    pub(super) fn retain_events(&self, transaction: &mut dyn Transaction, events: &[Event]) -> Result<(), StoreError> {
        for event in events.iter().filter(|_| self.is_retaining_events().load(Ordering::Relaxed)) {
            if matches!(event, Event::Delivered(_) | Event::Missing(_) | Event::ContactChanged(_))
                && let Some(entry) = build_entry(transaction, event)?
            {
                RETAINED_ENTRIES.put(transaction, &self.router().fork_rng().random(), &entry)?;
            }
        }
        Ok(())
    }

    /// Returns the retained events of all processes. The deliveries are last, in their senders' order.
    pub fn list_retained_events(&self) -> Result<Vec<RetainedEvent>, ClientError> {
        let (mut events, mut obsolete_keys) = (Vec::new(), Vec::new());
        self.store().read(|transaction| {
            RETAINED_ENTRIES.list(transaction)?.into_iter().try_for_each(|(key, entry)| {
                load_event(transaction, entry.clone(), self.get_oldest_retained_epoch()).map(|event| match event {
                    Some(event) => events.push(RetainedEvent { event, key, entry }),
                    None => obsolete_keys.push(key),
                })
            })
        })?;
        if !obsolete_keys.is_empty() {
            self.store().write(|transaction| {
                obsolete_keys.iter().try_for_each(|key| RETAINED_ENTRIES.delete(transaction, key).map(drop))
            })?;
        }
        let get_order = |retained: &RetainedEvent| match &retained.event {
            Event::Delivered(delivery) => Some(delivery.order),
            _ => None,
        };
        sort_messages(&mut events, get_order);
        events.sort_by_key(|event| get_order(event).is_some());
        Ok(events)
    }

    /// Deletes `retained` and passes it to `show_event`, unless another process has done so. It is stored again if
    /// `show_event` fails. An event is therefore shown at most once, and a kill omits at most this one.
    pub fn consume_event<E: From<ClientError>>(
        &self,
        RetainedEvent { event, key, entry }: &RetainedEvent,
        show_event: impl FnOnce(&Event) -> Result<(), E>,
    ) -> Result<(), E> {
        if !self.store().write(|transaction| RETAINED_ENTRIES.delete(transaction, key)).map_err(ClientError::from)? {
            return Ok(());
        }
        let result = show_event(event);
        if result.is_err() {
            self.store()
                .write(|transaction| RETAINED_ENTRIES.put(transaction, key, entry))
                .map_err(ClientError::from)?;
        }
        result
    }
}
