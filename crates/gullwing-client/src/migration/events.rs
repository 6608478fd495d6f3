//! Converts the logged and the retained events, which keep their cursors and keys.

use borsh::BorshDeserialize;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;
use rand::RngExt as _;

use super::released::{Link, ReleasedStore};
use super::{take_keys, take_table};
use crate::event_log::{self, Entry};
use crate::history;
use crate::model::event::{ContactChange, ContactChangeReason};
use crate::model::ids::ContactId;
use crate::model::message::MessageDirection;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};

/// Version 2 stored more fields after the id of a delivery.
#[derive(BorshDeserialize)]
enum ReleasedEntry {
    Delivered(MessageId),
    Saved(MessageId, Vec<NodeId>),
    DeliveryChanged(MessageId),
    Missing(Option<ContactId>, Option<MessageId>, Option<Epoch>),
    ContactChanged(Option<ContactId>, Box<(String, ContactChangeReason, [Link; 2], Option<String>)>),
}

fn convert_entry(transaction: &mut dyn Transaction, entry: ReleasedEntry) -> Result<Entry, StoreError> {
    Ok(match entry {
        ReleasedEntry::Delivered(id) => Entry::Delivered(id),
        ReleasedEntry::Saved(id, relays) => match history::get_record(transaction, (MessageDirection::Outgoing, id))? {
            Some(_) => Entry::Saved(id, relays),
            None => Entry::ControlSaved(id, relays),
        },
        ReleasedEntry::DeliveryChanged(id) => Entry::DeliveryChanged(id),
        ReleasedEntry::Missing(contact_id, id, epoch) => Entry::Missing(contact_id, id, epoch),
        ReleasedEntry::ContactChanged(contact_id, fields) => {
            let (name, reason, links, claimant) = *fields;
            let [link, other_link] = links.map(Into::into);
            Entry::ContactChanged(
                contact_id,
                ContactChange { name, reason, link, other_link, claimant, is_recovery: false }.into(),
            )
        }
    })
}

pub(super) fn write_events(
    router: &Router,
    transaction: &mut dyn Transaction,
    released: &ReleasedStore,
) -> Result<(), StoreError> {
    for (cursor, entry) in take_table(transaction, "event_log")? {
        let entry = convert_entry(transaction, entry)?;
        event_log::insert_entry(transaction, cursor, &entry)?;
    }
    for (key, entry) in take_table(transaction, "retained_events")? {
        let entry = convert_entry(transaction, entry)?;
        event_log::retain_entry(transaction, key, &entry)?;
    }
    let mut unlogged_ids: Vec<MessageId> = take_keys(transaction, "unlogged_deliveries")?;
    for id in &released.recovered_ids {
        event_log::retain_entry(transaction, router.fork_rng().random(), &Entry::Delivered(*id))?;
        unlogged_ids.extend(event_log::get_last_cursor(transaction)?.map(|_| *id));
    }
    unlogged_ids.into_iter().try_for_each(|id| event_log::defer_delivery(transaction, id))
}
