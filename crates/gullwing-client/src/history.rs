//! The sent and received messages, in the order of [`crate::model::order`].

mod ranks;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Bound;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::message::{GroupId, MessageId, MessageKind};
use gullwing_protocol::time::Timestamp;

use crate::files::release_file;
use crate::groups::derive_thread_id;
use crate::model::content::Notice;
use crate::model::ids::{ContactId, ConversationId, FileKey};
use crate::model::message::MessageDirection;
use crate::model::order::{Position, SenderOrder};
use crate::store::{Index, Order, StoreError, Table, Transaction};

/// The direction is part of the key, because a message to oneself appears twice.
pub(crate) type HistoryKey = (MessageDirection, MessageId);

const RECORDS: Table<HistoryKey, HistoryRecord> = Table::backed_up("history_v4");
const BODIES: Table<HistoryKey, Vec<u8>> = Table::backed_up("message_bodies");
/// The messages of each contact, and under `None` those of all.
const ENTRIES: Index<Option<ContactId>, Entry> = Index::backed_up("history_entries");
const EXPIRIES: Index<(), (Timestamp, HistoryKey)> = Index::backed_up("history_expiries");
const COMMIT_COUNT: Table<(), u64> = Table::backed_up("history_commit_count");
/// When each backlog since the last complete poll began to arrive, and the commit that its messages share.
const BACKLOGS: Table<(), Vec<(Timestamp, u64)>> = Table::local("history_backlogs");

const MAX_BACKLOG_COUNT: usize = 16;
/// Ends a backlog while no poll is complete, as under an overdue directory.
const MAX_BACKLOG_AGE: Duration = Duration::from_hours(1);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    position: Position,
    id: MessageId,
    /// The sent copy of a message to oneself is first.
    is_received: bool,
}

impl Entry {
    fn new((direction, id): HistoryKey, position: Position) -> Self {
        Self { position, id, is_received: direction == MessageDirection::Incoming }
    }

    pub(crate) fn get_key(&self) -> HistoryKey {
        (if self.is_received { MessageDirection::Incoming } else { MessageDirection::Outgoing }, self.id)
    }
}

/// A message without its body.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct HistoryRecord {
    /// The other party, or the thread of a message that was sent to a group.
    pub contact_id: ContactId,
    /// The name of the local mailbox, which outlasts the mailbox.
    pub mailbox: String,
    pub timestamp: Timestamp,
    pub kind: MessageKind,
    pub group_id: Option<GroupId>,
    pub timer_seconds: Option<u32>,
    /// Present if it has a timer.
    pub expires_at: Option<Timestamp>,
    pub notice: Option<Notice>,
    /// Present if it holds a reference to a file.
    pub file_key: Option<FileKey>,
    /// Present for a received message.
    pub origin: Option<Origin>,
    /// Assigned by [`insert_message`].
    pub position: Position,
}

/// Where a received message came from.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Origin {
    pub conversation_id: ConversationId,
    pub order: SenderOrder,
    /// The message that its header names as the previous one.
    pub previous_id: Option<MessageId>,
    /// Whether it arrived in a revoked mailbox.
    pub is_forgeable: bool,
}

impl HistoryRecord {
    /// Returns the id under which the user reads it.
    pub(crate) fn get_thread_id(&self) -> ContactId {
        self.group_id.map_or(self.contact_id, derive_thread_id)
    }

    /// Returns the partitions that list it: that of all messages, its thread, and its sender's messages to groups.
    pub(crate) fn list_partitions(&self) -> impl Iterator<Item = Option<ContactId>> + use<> {
        let sender_partition =
            self.group_id.and(self.origin).map(|_| Some(list_contact_partitions(self.contact_id)[1]));
        [None, Some(self.get_thread_id())].into_iter().chain(sender_partition)
    }

    /// Returns the record of a sent text.
    pub(crate) fn new(contact_id: ContactId, mailbox: String, timestamp: Timestamp) -> Self {
        let (kind, position) = (MessageKind::TEXT, Position { anchor: 0, rank: None });
        Self {
            contact_id,
            mailbox,
            timestamp,
            kind,
            group_id: None,
            timer_seconds: None,
            expires_at: None,
            notice: None,
            file_key: None,
            origin: None,
            position,
        }
    }
}

/// Returns the partitions of the direct messages of the contact `id`, and of its messages to groups.
pub(crate) fn list_contact_partitions(id: ContactId) -> [ContactId; 2] {
    [id, ContactId(compute_hash("gullwing/v4/group-author", &id))]
}

/// Adds the new message `id`, which is a received one if `record` has an origin. Returns the stored record.
pub(crate) fn insert_message(
    transaction: &mut dyn Transaction,
    id: MessageId,
    record: HistoryRecord,
    body: &Vec<u8>,
) -> Result<HistoryRecord, StoreError> {
    let direction = if record.origin.is_some() { MessageDirection::Incoming } else { MessageDirection::Outgoing };
    BODIES.put(transaction, &(direction, id), body)?;
    insert_record(transaction, (direction, id), record)
}

fn allocate_commit(transaction: &mut dyn Transaction) -> Result<u64, StoreError> {
    let commit = COMMIT_COUNT.get(transaction, &())?.unwrap_or(0) + 1;
    COMMIT_COUNT.put(transaction, &(), &commit).map(|()| commit)
}

/// Returns the commit of a message that was written at `written_at` and arrives `now`. Relays list a backlog in random
/// order, so its messages share one commit, which leaves their order to their timestamps. The complete poll at
/// `last_poll_time` has ended the earlier backlogs, so no timestamp moves a message before those.
pub(crate) fn select_backlog_commit(
    transaction: &mut dyn Transaction,
    written_at: Timestamp,
    now: Timestamp,
    last_poll_time: Option<Timestamp>,
) -> Result<u64, StoreError> {
    let mut backlogs = BACKLOGS.get(transaction, &())?.unwrap_or_default();
    backlogs.retain(|(start_time, _)| {
        Some(*start_time) > last_poll_time && (now - MAX_BACKLOG_AGE..=now).contains(start_time)
    });
    if let Some((_, commit)) = backlogs.iter().find(|(start_time, _)| written_at < *start_time) {
        return Ok(*commit);
    }
    let commit = allocate_commit(transaction)?;
    // The oldest is kept, because live messages can arrive during a long backlog.
    backlogs.truncate(MAX_BACKLOG_COUNT - 1);
    backlogs.push((now, commit));
    BACKLOGS.put(transaction, &(), &backlogs).map(|()| commit)
}

/// Gives `record` its position and stores it. A record that had a position keeps the number of its commit.
pub(crate) fn insert_record(
    transaction: &mut dyn Transaction,
    key @ (_, id): HistoryKey,
    mut record: HistoryRecord,
) -> Result<HistoryRecord, StoreError> {
    let mut commit = record.position.rank.map_or(record.position.anchor, |rank| rank.commit);
    if commit == 0 {
        commit = allocate_commit(transaction)?;
    }
    record.position = match (record.origin, get_record(transaction, (MessageDirection::Outgoing, id))?) {
        (None, _) => Position { anchor: commit, rank: None },
        (Some(_), Some(sent_copy)) => sent_copy.position,
        (Some(origin), None) => {
            let previous_key = origin.previous_id.map(|id| (MessageDirection::Incoming, id));
            let previous = previous_key.map_or(Ok(None), |key| get_record(transaction, key))?.filter(|previous| {
                previous.origin.is_some_and(|other| other.conversation_id == origin.conversation_id)
            });
            ranks::insert_rank(transaction, &origin, commit, previous.and_then(|previous| previous.position.rank))?
        }
    };
    for partition in record.list_partitions() {
        ENTRIES.insert(transaction, &partition, &Entry::new(key, record.position))?;
    }
    record.expires_at.map(|time| EXPIRIES.insert(transaction, &(), &(time, key))).transpose()?;
    RECORDS.put(transaction, &key, &record).map(|()| record)
}

pub(crate) fn get_record(
    transaction: &mut dyn Transaction,
    key: HistoryKey,
) -> Result<Option<HistoryRecord>, StoreError> {
    RECORDS.get(transaction, &key)
}

pub(crate) fn get_body(transaction: &mut dyn Transaction, key: HistoryKey) -> Result<Option<Vec<u8>>, StoreError> {
    BODIES.get(transaction, &key)
}

/// Replaces the timestamp of the sent message `id`, unless it has been deleted.
pub(crate) fn set_timestamp(
    transaction: &mut dyn Transaction,
    id: MessageId,
    timestamp: Timestamp,
) -> Result<(), StoreError> {
    let key = (MessageDirection::Outgoing, id);
    let Some(record) = get_record(transaction, key)? else { return Ok(()) };
    RECORDS.put(transaction, &key, &HistoryRecord { timestamp, ..record })
}

/// Replaces the expiry of `record`, which is stored under `key`.
pub(crate) fn set_expiry(
    transaction: &mut dyn Transaction,
    key: HistoryKey,
    record: HistoryRecord,
    time: Timestamp,
) -> Result<(), StoreError> {
    record.expires_at.map(|time| EXPIRIES.remove(transaction, &(), &(time, key))).transpose()?;
    EXPIRIES.insert(transaction, &(), &(time, key))?;
    RECORDS.put(transaction, &key, &HistoryRecord { expires_at: Some(time), ..record })
}

/// Returns the messages that expire at or before `time`.
pub(crate) fn list_expired_keys(
    transaction: &mut dyn Transaction,
    time: Timestamp,
) -> Result<Vec<HistoryKey>, StoreError> {
    let range = ..=(time, (MessageDirection::Outgoing, MessageId([u8::MAX; 16])));
    Ok(EXPIRIES
        .list_range(transaction, &(), range, Order::Ascending, usize::MAX)?
        .into_iter()
        .map(|(_, key)| key)
        .collect())
}

pub(crate) fn count_messages(transaction: &mut dyn Transaction) -> Result<usize, StoreError> {
    RECORDS.count(transaction)
}

/// Returns the first entry of the message `id`.
pub(crate) fn find_start(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Entry>, StoreError> {
    for key in [(MessageDirection::Outgoing, id), (MessageDirection::Incoming, id)] {
        if let Some(record) = get_record(transaction, key)? {
            return Ok(Some(Entry::new(key, record.position)));
        }
    }
    Ok(None)
}

/// Returns the newest message exchanged with `contact_id`.
pub(crate) fn find_last_key(
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
) -> Result<Option<HistoryKey>, StoreError> {
    Ok(ENTRIES.list_range(transaction, &Some(contact_id), .., Order::Descending, 1)?.first().map(Entry::get_key))
}

/// Returns the first `limit` entries of `range` in `order`.
pub(crate) fn list_entries(
    transaction: &mut dyn Transaction,
    contact_id: Option<ContactId>,
    range: (Bound<Entry>, Bound<Entry>),
    order: Order,
    limit: usize,
) -> Result<Vec<Entry>, StoreError> {
    ENTRIES.list_range(transaction, &contact_id, range, order, limit)
}

/// Removes the record with `key` from its table and from the indexes, and returns it.
fn take_record(transaction: &mut dyn Transaction, key: HistoryKey) -> Result<Option<HistoryRecord>, StoreError> {
    let Some(record) = get_record(transaction, key)? else { return Ok(None) };
    for partition in record.list_partitions() {
        ENTRIES.remove(transaction, &partition, &Entry::new(key, record.position))?;
    }
    if let Some(origin) = &record.origin {
        ranks::delete_rank(transaction, origin, record.position)?;
    }
    record.expires_at.map(|time| EXPIRIES.remove(transaction, &(), &(time, key))).transpose()?;
    RECORDS.delete(transaction, &key).map(|_| Some(record))
}

/// Deletes a message, and returns whether it existed.
pub(crate) fn delete_message(transaction: &mut dyn Transaction, key: HistoryKey) -> Result<bool, StoreError> {
    BODIES.delete(transaction, &key)?;
    let Some(record) = take_record(transaction, key)? else { return Ok(false) };
    release_file(transaction, record.file_key).map(|()| true)
}

/// Deletes the messages of the partition `contact_id`, and returns their keys, oldest first.
pub(crate) fn delete_contact_messages(
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
) -> Result<Vec<HistoryKey>, StoreError> {
    let entries = ENTRIES.delete_partition(transaction, &Some(contact_id))?;
    let mut conversation_ids = BTreeSet::new();
    for entry in &entries {
        let key = entry.get_key();
        let record = get_record(transaction, key)?;
        // The rest of this loop handles only what a plain direct message has, and is faster.
        if record
            .as_ref()
            .is_some_and(|other| other.group_id.is_some() || other.expires_at.is_some() || other.file_key.is_some())
        {
            delete_message(transaction, key)?;
            continue;
        }
        conversation_ids.extend(record.and_then(|record| Some(record.origin?.conversation_id)));
        ENTRIES.remove(transaction, &None, entry)?;
        RECORDS.delete(transaction, &key)?;
        BODIES.delete(transaction, &key)?;
    }
    conversation_ids.into_iter().try_for_each(|id| ranks::delete_conversation_ranks(transaction, id))?;
    Ok(entries.iter().map(Entry::get_key).collect())
}

/// Gives the messages of the contact `source_id` to `contact_id`. `map_conversation` returns the conversation that
/// replaces one of theirs.
pub(crate) fn reassign_history(
    transaction: &mut dyn Transaction,
    source_id: ContactId,
    contact_id: ContactId,
    map_conversation: impl Fn(ConversationId) -> ConversationId,
) -> Result<(), StoreError> {
    let [direct_entries, group_entries] =
        list_contact_partitions(source_id).map(|partition| ENTRIES.list(transaction, &Some(partition)));
    for key in direct_entries?.iter().chain(&group_entries?).map(Entry::get_key) {
        let Some(record) = take_record(transaction, key)? else { continue };
        let origin =
            record.origin.map(|origin| Origin { conversation_id: map_conversation(origin.conversation_id), ..origin });
        insert_record(transaction, key, HistoryRecord { contact_id, origin, ..record })?;
    }
    Ok(())
}

/// Sets [`Origin::is_forgeable`] in the received messages of the contact `id` that `is_selected` selects.
pub(crate) fn mark_forgeable_messages(
    transaction: &mut dyn Transaction,
    id: ContactId,
    is_selected: impl Fn(&mut dyn Transaction, MessageId, &HistoryRecord) -> Result<bool, StoreError>,
) -> Result<(), StoreError> {
    for partition in list_contact_partitions(id) {
        for key in ENTRIES.list(transaction, &Some(partition))?.iter().map(Entry::get_key) {
            if let Some(mut record) = get_record(transaction, key)?
                && is_selected(transaction, key.1, &record)?
            {
                record.origin.iter_mut().for_each(|origin| origin.is_forgeable = true);
                RECORDS.put(transaction, &key, &record)?;
            }
        }
    }
    Ok(())
}

/// Gives new positions to the received messages `ids`, which are in the order of their numbers in a forked stream.
pub(crate) fn order_by_time(transaction: &mut dyn Transaction, ids: &[MessageId]) -> Result<(), StoreError> {
    let mut records = Vec::new();
    for key in ids.iter().map(|id| (MessageDirection::Incoming, *id)) {
        records.extend(take_record(transaction, key)?.map(|record| (key, record)));
    }
    for (key, mut record) in records {
        record.origin.iter_mut().for_each(|origin| origin.order.is_forked = true);
        insert_record(transaction, key, record)?;
    }
    Ok(())
}
