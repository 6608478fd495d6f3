//! Writes the history in the order in which its release listed it, and the parts of incomplete messages.

use std::collections::BTreeMap;

use gullwing_protocol::message::StreamId;
use gullwing_protocol::time::Timestamp;

use super::contacts::Targets;
use super::released::{self, ReleasedStore};
use crate::history::{self, HistoryKey, HistoryRecord, Origin};
use crate::identities;
use crate::messaging::reassembly::{PartSender, PartialKey, PartialMessage, save_partial_message};
use crate::model::message::MessageDirection;
use crate::model::order::SenderOrder;
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};

/// Has had this form since version 2.
pub(super) const BODIES: Table<HistoryKey, Vec<u8>> = Table::backed_up("message_bodies");

/// Sorts `numbering`, which is sorted by sequence numbers, by time if those numbers are of several branches.
fn sort_branches(numbering: &mut [(released::SenderOrder, usize)]) {
    let orders = numbering.iter().map(|(order, _)| order);
    let sequences = Vec::from_iter(orders.clone().map(|order| order.message.sequence).filter(|sequence| *sequence > 0));
    if orders.clone().any(|order| order.follows_fork)
        || !orders.clone().filter_map(|order| order.monotonic_time).is_sorted()
        || sequences.windows(2).any(|pair| pair[0] == pair[1])
    {
        let mut times = BTreeMap::new();
        for order in orders {
            let previous_time = order.previous_id.and_then(|id| times.get(&id).copied());
            times.insert(order.message.id, previous_time.map_or(order.written_at, |time| order.written_at.max(time)));
        }
        numbering.sort_by_key(|(order, _)| (order.message.sequence > 0, times[&order.message.id]));
    }
}

/// Returns the indexes of `history`, with each message directly before the first one that its sender wrote later.
fn sort_history(history: &[(HistoryKey, released::HistoryRecord)]) -> Vec<usize> {
    let mut sort_keys = Vec::from_iter((0..history.len()).map(|index| (index, 0, index)));
    let mut orders =
        Vec::from_iter(history.iter().zip(0..).filter_map(|((_, record), index)| Some((record.order?, index))));
    orders.sort_by_key(|(order, _)| (order.numbering_id, order.message.sequence, order.written_at));
    for numbering in orders.chunk_by_mut(|(first, _), (second, _)| first.numbering_id == second.numbering_id) {
        sort_branches(numbering);
        let mut lowest_index = usize::MAX;
        for (rank, &(_, index)) in numbering.iter().enumerate().rev() {
            lowest_index = lowest_index.min(index);
            sort_keys[index] = (lowest_index, rank, index);
        }
    }
    sort_keys.sort_unstable();
    sort_keys.into_iter().map(|(.., index)| index).collect()
}

pub(super) fn write_history(
    router: &Router,
    transaction: &mut dyn Transaction,
    released: &ReleasedStore,
    targets: &Targets<'_>,
) -> Result<(), StoreError> {
    let mailbox_ids = BTreeMap::from_iter(
        identities::list_mailboxes(transaction)?.into_iter().map(|mailbox| (mailbox.name, mailbox.id)),
    );
    let current_logs =
        BTreeMap::from_iter(released.logs.iter().map(|(id, log)| (id.compute_numbering_id(Some(log.generation)), *id)));
    // The time and the highest number of each conversation so far. Increasing both appends a message.
    let mut ends = BTreeMap::<_, (Timestamp, u32)>::new();
    for (key, record) in sort_history(&released.history).into_iter().map(|index| &released.history[index]) {
        let Some(target) = targets.get(&record.contact_id) else { continue };
        let origin = (key.0 == MessageDirection::Incoming).then(|| {
            let numbered_id =
                record.order.and_then(|order| target.find_by_log(*current_logs.get(&order.numbering_id)?));
            let conversation_id = numbered_id.or_else(|| target.find_by_mailbox(*mailbox_ids.get(&record.mailbox)?));
            let conversation_id = conversation_id.unwrap_or(target.get_reply_conversation());
            let (last_time, last_sequence) = ends.entry(conversation_id).or_insert((Timestamp(0), 0));
            let sequence = record.order.map_or(0, |order| order.message.sequence);
            let is_forked = *last_sequence >= sequence.max(1) || (sequence > 0 && numbered_id.is_none());
            let written_at = record.order.map_or(record.timestamp, |order| order.written_at).min(router.now());
            *last_time = written_at.max(Timestamp(last_time.0 + 1));
            *last_sequence = if is_forked { *last_sequence } else { sequence };
            let order = SenderOrder {
                stream_id: StreamId::LEGACY,
                sequence,
                predecessor: None,
                written_at: *last_time,
                is_forked,
            };
            Origin { conversation_id, order, previous_id: None, is_forgeable: false }
        });
        let record =
            HistoryRecord { origin, ..HistoryRecord::new(record.contact_id, record.mailbox.clone(), record.timestamp) };
        history::insert_record(transaction, *key, record)?;
    }
    Ok(())
}

pub(super) fn write_partial_messages(
    transaction: &mut dyn Transaction,
    released: &ReleasedStore,
) -> Result<(), StoreError> {
    let mut messages = BTreeMap::<_, PartialMessage>::new();
    for (released::PartialKey { sender_id, mailbox_id, id, part_count }, partial) in
        released.partial_messages.iter().cloned()
    {
        let owners = released.contacts.iter().filter(|contact| contact.list_mailbox_ids().any(|id| id == sender_id));
        let owner = owners
            .min_by_key(|contact| (contact.get_mailbox_id() != sender_id, contact.is_stranger, contact.is_blocked));
        let message = messages
            .entry((id, PartialKey { sender: PartSender::Legacy(sender_id), mailbox_id, part_count }))
            .or_default();
        message.contact_id = owner.map(|contact| contact.id);
        message.newest_epoch = message.newest_epoch.max(partial.newest_epoch);
        message.parts.extend(partial.parts);
    }
    messages.iter().try_for_each(|((id, key), message)| save_partial_message(transaction, *id, *key, message))
}
