//! The durable copies of events, which are written in the transaction that causes them.

use gullwing_protocol::message::MessageId;
use rand::RngExt as _;

use crate::event_log::{self, Entry};
use crate::model::event::{Event, MissingMessage};
use crate::model::message::MessageDirection;
use crate::routing::Router;
use crate::store::{Store, StoreError, Transaction};
use crate::{contacts, history, unlisted};

impl Event {
    /// Returns whether [`Client::read_event_log`] returns this event too.
    pub fn is_durable(&self) -> bool {
        matches!(
            self,
            Self::Delivered(_) | Self::Saved(_) | Self::DeliveryChanged(_) | Self::Missing(_) | Self::ContactChanged(_)
        )
    }

    /// Returns whether a user must see this event, so that it is retained for a consumer.
    pub(crate) fn is_retainable(&self) -> bool {
        matches!(self, Self::Delivered(_) | Self::Missing(_) | Self::ContactChanged(_))
    }
}

/// Appends the durable ones of `events` to the log, if it is open. If `is_retaining`, also queues those that a user
/// must see.
pub(crate) fn append_events(
    router: &Router,
    transaction: &mut dyn Transaction,
    events: &[Event],
    is_retaining: bool,
) -> Result<(), StoreError> {
    let is_logging = !events.is_empty() && event_log::get_last_cursor(transaction)?.is_some();
    for event in events.iter().filter(|_| is_logging || is_retaining) {
        let Some(entry) = build_entry(transaction, event)? else { continue };
        if is_retaining && event.is_retainable() {
            event_log::retain_entry(transaction, router.fork_rng().random(), &entry)?;
        }
        match entry {
            _ if !is_logging => {}
            Entry::Delivered(id) => event_log::defer_delivery(transaction, id)?,
            entry => event_log::append_entry(transaction, &entry)?,
        }
    }
    Ok(())
}

fn build_entry(transaction: &mut dyn Transaction, event: &Event) -> Result<Option<Entry>, StoreError> {
    let mut find_contact_id =
        |name: &String| Ok::<_, StoreError>(contacts::find_by_name(transaction, name)?.map(|contact| contact.id));
    Ok(Some(match event {
        Event::Delivered(delivery) => Entry::Delivered(delivery.message.id),
        Event::Saved(report) => {
            let entry_id = unlisted::find_entry_id(transaction, report.id)?;
            match history::get_record(transaction, (MessageDirection::Outgoing, entry_id))? {
                Some(_) => Entry::Saved(report.id, report.relays.clone()),
                None => Entry::ControlSaved(report.id, report.relays.clone()),
            }
        }
        Event::DeliveryChanged(message) => Entry::DeliveryChanged(message.id),
        Event::Missing(MissingMessage { id, contact, epoch }) => {
            Entry::Missing(contact.as_ref().map_or(Ok(None), find_contact_id)?, *id, *epoch)
        }
        Event::ContactChanged(change) => Entry::ContactChanged(find_contact_id(&change.name)?, change.clone()),
        _ => return Ok(None),
    }))
}

/// Gives cursors to the committed deliveries that `is_released` selects, in the order of the history.
pub(crate) fn log_deliveries(
    store: &dyn Store,
    is_released: impl Fn(&MessageId) -> bool + Sync,
) -> Result<(), StoreError> {
    if !store.read(event_log::list_deferred_deliveries)?.iter().any(&is_released) {
        return Ok(());
    }
    store.write(|transaction| {
        let mut deliveries = Vec::new();
        for id in event_log::list_deferred_deliveries(transaction)?.into_iter().filter(&is_released) {
            let record = history::get_record(transaction, (MessageDirection::Incoming, id))?;
            deliveries.push((record.map(|record| record.position), id));
        }
        deliveries.sort();
        deliveries.into_iter().try_for_each(|(_, id)| event_log::release_delivery(transaction, id))
    })
}
