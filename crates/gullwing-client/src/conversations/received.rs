//! The stored streams of incoming messages.

mod vouching;

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::identity::IdentityId;
use gullwing_protocol::message::{MessageId, MessageReference, StreamAcknowledgement, StreamId};
use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;

use self::vouching::DISOWNED_MESSAGES;
pub(crate) use self::vouching::{FIRST_RECOVERY_GENERATION, is_disowned};
use super::{ConversationLog, MAX_STREAM_COUNT, StreamKey};
use crate::model::ids::{ConversationId, LocalIdentityId};
use crate::model::stream::{Absence, GapReport, ReceivedStream, Search, StreamUpdate};
use crate::store::{Index, Order, PartitionedTable, StoreError, Table, Transaction};

/// Separate from the conversation, because a backlog of N messages in random order temporarily has N/4 ranges.
const RECEIVED_STREAMS: Table<StreamKey, ReceivedStream> = Table::backed_up("received_streams");
/// The predecessor of each received message.
const PREDECESSORS: PartitionedTable<StreamKey, MessageReference, Option<MessageReference>> =
    PartitionedTable::backed_up("received_predecessors");
/// The received messages that have not been shown or merged, by the ids under which they would be delivered.
const UNACKNOWLEDGED_MESSAGES: PartitionedTable<StreamKey, MessageId, MessageReference> =
    PartitionedTable::backed_up("unacknowledged_messages");
/// The streams of deleted conversations, so that a sender that writes again has no false gap. The key is the hash of
/// the local identity and the random stream id, and names no contact.
const DETACHED_STREAMS: Table<[u8; 32], ReceivedStream> = Table::backed_up("detached_streams");
/// The latest detached streams of each blocked sender. A header that omitted them would request their messages again.
const BLOCKED_STREAMS: Table<(LocalIdentityId, IdentityId), Vec<StreamId>> = Table::backed_up("blocked_streams");
/// The time from which a complete poll can report a missing message of a stream.
const SEARCH_DEADLINES: Index<(), (Timestamp, ConversationId, StreamKey)> = Index::backed_up("search_deadlines");

/// Up to this many ranges, a stream is rewritten for each envelope.
const MAX_UNBATCHED_RANGE_COUNT: usize = 64;

/// The part of a received stream that is in its conversation's record.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ReceivedLog {
    id: StreamId,
    key: StreamKey,
    /// Only release 0.4.0 has used it.
    rank: u32,
    /// The lowest generation that has written in it.
    generation: Option<u16>,
    /// Once its sender has recovered from a lost device, the last number for which a recovered store vouches.
    vouched_sequence: Option<u32>,
    /// Whether two copies of one store have used one of its numbers.
    is_forked: bool,
    /// The updates that [`RECEIVED_STREAMS`] lacks.
    updates: Vec<StreamUpdate>,
    stored_range_count: usize,
    /// The key in [`SEARCH_DEADLINES`].
    deadline: Option<Timestamp>,
}

impl ReceivedLog {
    fn has_message(&self, transaction: &mut dyn Transaction, message: MessageReference) -> Result<bool, StoreError> {
        PREDECESSORS.contains(transaction, &self.key, &message)
    }

    pub(crate) fn put_predecessor(
        &self,
        transaction: &mut dyn Transaction,
        message: MessageReference,
        previous: Option<MessageReference>,
    ) -> Result<(), StoreError> {
        PREDECESSORS.put(transaction, &self.key, &message, &previous)
    }

    pub(crate) fn is_forked(&self) -> bool {
        self.is_forked
    }

    /// Records that the stream is forked, and returns its messages in the order of their numbers.
    pub(crate) fn record_fork(
        &mut self,
        transaction: &mut dyn Transaction,
    ) -> Result<Vec<MessageReference>, StoreError> {
        self.is_forked = true;
        PREDECESSORS.list_keys(transaction, &self.key, .., Order::Ascending, usize::MAX)
    }

    /// Adds `message`. If it is new, returns the messages that were nearest to it, the lower one first. With a
    /// `withheld_id`, only [`ConversationLog::acknowledge_message`] acknowledges it.
    pub(crate) fn insert_message(
        &mut self,
        transaction: &mut dyn Transaction,
        message: MessageReference,
        previous: Option<MessageReference>,
        withheld_id: Option<MessageId>,
    ) -> Result<[Option<MessageReference>; 2], StoreError> {
        if self.has_message(transaction, message)? {
            return Ok([None; 2]);
        }
        let lower = PREDECESSORS.list_keys(transaction, &self.key, ..message, Order::Descending, 1)?.pop();
        let upper = PREDECESSORS.list_keys(transaction, &self.key, message.., Order::Ascending, 1)?.pop();
        self.put_predecessor(transaction, message, previous)?;
        withheld_id.map(|id| UNACKNOWLEDGED_MESSAGES.put(transaction, &self.key, &id, &message)).transpose()?;
        self.updates.push(
            withheld_id.map_or(StreamUpdate::Received { message, previous }, |_| StreamUpdate::Withheld(message)),
        );
        Ok([lower, upper])
    }

    /// Records that `message` has not arrived in a usable form, unless it is acknowledged. With a `withheld_id` it has been
    /// inserted under that id.
    pub(crate) fn record_incomplete_message(
        &mut self,
        transaction: &mut dyn Transaction,
        message: MessageReference,
        withheld_id: Option<MessageId>,
        absence: Absence,
    ) -> Result<(), StoreError> {
        let is_unacknowledged = match withheld_id {
            Some(id) => UNACKNOWLEDGED_MESSAGES.get(transaction, &self.key, &id)? == Some(message),
            None => !self.has_message(transaction, message)?,
        };
        self.updates.extend(is_unacknowledged.then_some(StreamUpdate::Incomplete(message, absence)));
        Ok(())
    }

    /// Records the statement that the messages of `ranges` are saved. It may name one of them.
    pub(crate) fn record_saved_messages(
        &mut self,
        transaction: &mut dyn Transaction,
        ranges: &[RangeInclusive<u32>],
        named_message: Option<MessageReference>,
        absence: Absence,
    ) -> Result<(), StoreError> {
        let has_arrived = named_message.map_or(Ok(false), |message| self.has_message(transaction, message))?;
        let named_message = named_message.filter(|_| !has_arrived);
        self.updates.push(StreamUpdate::Saved { ranges: ranges.to_vec(), named_message, absence });
        Ok(())
    }

    pub(crate) fn push_update(&mut self, update: StreamUpdate) {
        self.updates.push(update);
    }

    fn load_stream(&self, transaction: &mut dyn Transaction) -> Result<ReceivedStream, StoreError> {
        let mut stream = RECEIVED_STREAMS.get(transaction, &self.key)?.unwrap_or_default();
        self.updates.iter().for_each(|update| stream.apply_update(update));
        Ok(stream)
    }

    /// Applies `edit` to the stream, with all its updates, and stores it.
    pub(crate) fn edit_stream<T>(
        &mut self,
        transaction: &mut dyn Transaction,
        conversation_id: ConversationId,
        edit: impl FnOnce(&mut dyn Transaction, &mut ReceivedStream) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let mut stream = self.load_stream(transaction)?;
        let output = edit(transaction, &mut stream)?;
        (self.updates, self.stored_range_count) = (Vec::new(), stream.count_ranges());
        self.set_deadline(transaction, conversation_id, stream.get_search_deadline())?;
        RECEIVED_STREAMS.put(transaction, &self.key, &stream).map(|()| output)
    }

    /// Stores the updates. A stream with many ranges is rewritten only once per batch, or by the next complete poll.
    pub(crate) fn flush_updates(
        &mut self,
        transaction: &mut dyn Transaction,
        conversation_id: ConversationId,
    ) -> Result<(), StoreError> {
        if self.stored_range_count > MAX_UNBATCHED_RANGE_COUNT && self.updates.len().pow(2) < self.stored_range_count {
            return self.set_deadline(transaction, conversation_id, Some(Timestamp(0)));
        }
        self.edit_stream(transaction, conversation_id, |_, _| Ok(()))
    }

    /// Makes `message` the end of an acknowledged range once it has arrived, and stores the updates.
    pub(crate) fn answer_query(
        &mut self,
        transaction: &mut dyn Transaction,
        conversation_id: ConversationId,
        message: MessageReference,
    ) -> Result<(), StoreError> {
        if !self.has_message(transaction, message)? {
            self.updates.push(StreamUpdate::Queried(message));
            return self.flush_updates(transaction, conversation_id);
        }
        let key = self.key;
        self.edit_stream(transaction, conversation_id, |transaction, stream| {
            stream.split_range(message, |message| Ok(PREDECESSORS.get(transaction, &key, &message)?.flatten()))
        })
    }

    fn set_deadline(
        &mut self,
        transaction: &mut dyn Transaction,
        conversation_id: ConversationId,
        deadline: Option<Timestamp>,
    ) -> Result<(), StoreError> {
        let (old_deadline, build_key) = (self.deadline, |time| (time, conversation_id, self.key));
        if old_deadline != deadline {
            old_deadline.map(|time| SEARCH_DEADLINES.remove(transaction, &(), &build_key(time))).transpose()?;
            deadline.map(|time| SEARCH_DEADLINES.insert(transaction, &(), &build_key(time))).transpose()?;
        }
        self.deadline = deadline;
        Ok(())
    }

    /// Deletes the stream's records, and returns it.
    fn take_stream(
        mut self,
        transaction: &mut dyn Transaction,
        conversation_id: ConversationId,
    ) -> Result<ReceivedStream, StoreError> {
        let stream = self.load_stream(transaction)?;
        self.set_deadline(transaction, conversation_id, None)?;
        PREDECESSORS.delete_partition(transaction, &self.key)?;
        UNACKNOWLEDGED_MESSAGES.delete_partition(transaction, &self.key)?;
        DISOWNED_MESSAGES.delete_partition(transaction, &self.key)?;
        RECEIVED_STREAMS.delete(transaction, &self.key).map(|_| stream)
    }
}

/// Sharing a stream between two local identities would show its sender that both have one owner.
fn compute_detached_key(identity_id: Option<LocalIdentityId>, stream_id: StreamId) -> Option<[u8; 32]> {
    let identity_id = identity_id.filter(|_| stream_id != StreamId::LEGACY)?;
    Some(compute_hash("gullwing/v4/detached-stream", &(identity_id, stream_id)))
}

/// Records that the identity `identity_id` has discarded the messages up to `sequence` of a stream that has no
/// conversation, so that a later one does not miss them.
pub(crate) fn ignore_detached_messages(
    transaction: &mut dyn Transaction,
    identity_id: LocalIdentityId,
    stream_id: StreamId,
    sequence: u32,
) -> Result<(), StoreError> {
    let Some(key) = compute_detached_key(Some(identity_id), stream_id).filter(|_| sequence > 0) else { return Ok(()) };
    let mut stream = DETACHED_STREAMS.get(transaction, &key)?.unwrap_or_default();
    stream.apply_update(&StreamUpdate::Ignored(sequence));
    DETACHED_STREAMS.put(transaction, &key, &stream)
}

/// Records that a local identity has discarded the messages of `stream_ids` from a blocked sender without a contact.
pub(crate) fn record_blocked_streams(
    transaction: &mut dyn Transaction,
    ends: (LocalIdentityId, IdentityId),
    stream_ids: impl IntoIterator<Item = StreamId>,
) -> Result<(), StoreError> {
    let stored_ids = BLOCKED_STREAMS.get(transaction, &ends)?.unwrap_or_default();
    let ids = Vec::from_iter(stored_ids.into_iter().chain(stream_ids).unique_by(|id| id.0).tail(MAX_STREAM_COUNT / 2));
    BLOCKED_STREAMS.put(transaction, &ends, &ids)
}

/// Returns the conversations in which a complete poll that starts at `time` can report a missing message, each with
/// the time since when that holds.
pub(crate) fn list_due_searches(
    transaction: &mut dyn Transaction,
    time: Timestamp,
) -> Result<Vec<(ConversationId, Timestamp)>, StoreError> {
    let range = ..=(time, ConversationId([u8::MAX; 16]), StreamKey([u8::MAX; 16]));
    let keys = SEARCH_DEADLINES.list_range(transaction, &(), range, Order::Ascending, usize::MAX)?;
    Ok(keys.into_iter().map(|(deadline, id, _)| (id, deadline)).collect())
}

impl ConversationLog {
    /// Returns the stream `stream_id` of a sender with `generation`, as the most recently used one. The conversation
    /// belongs to the local identity `identity_id`. The caller flushes the stream's updates and saves the conversation.
    pub(crate) fn open_received_log(
        &mut self,
        transaction: &mut dyn Transaction,
        identity_id: Option<LocalIdentityId>,
        stream_id: StreamId,
        generation: Option<u16>,
    ) -> Result<&mut ReceivedLog, StoreError> {
        let mut log = match self.received.iter().position(|log| log.id == stream_id) {
            Some(index) => self.received.remove(index),
            None => self.create_received_log(transaction, identity_id, stream_id)?,
        };
        log.generation = log.generation.into_iter().chain(generation).min();
        for log in self.received.drain(..(self.received.len() + 1).saturating_sub(MAX_STREAM_COUNT)) {
            log.take_stream(transaction, self.id)?;
            self.has_forgotten_streams = true;
        }
        self.received.push(log);
        Ok(self.received.last_mut().expect("a stream was just added"))
    }

    fn create_received_log(
        &self,
        transaction: &mut dyn Transaction,
        identity_id: Option<LocalIdentityId>,
        id: StreamId,
    ) -> Result<ReceivedLog, StoreError> {
        let key = StreamKey::new(self.id, id);
        if let Some(detached_key) = compute_detached_key(identity_id, id)
            && let Some(stream) = DETACHED_STREAMS.get(transaction, &detached_key)?
        {
            DETACHED_STREAMS.delete(transaction, &detached_key)?;
            RECEIVED_STREAMS.put(transaction, &key, &stream)?;
        }
        let (rank, generation, vouched_sequence, is_forked, updates, stored_range_count, deadline) = Default::default();
        Ok(ReceivedLog {
            id,
            key,
            rank,
            generation,
            vouched_sequence,
            is_forked,
            updates,
            stored_range_count,
            deadline,
        })
    }

    /// Acknowledges the message that was inserted with the `withheld_id` `id`. The caller saves the conversation.
    pub(crate) fn acknowledge_message(
        &mut self,
        transaction: &mut dyn Transaction,
        id: MessageId,
    ) -> Result<(), StoreError> {
        for log in &mut self.received {
            if let Some(message) = UNACKNOWLEDGED_MESSAGES.get(transaction, &log.key, &id)? {
                UNACKNOWLEDGED_MESSAGES.delete(transaction, &log.key, &id)?;
                let previous = PREDECESSORS.get(transaction, &log.key, &message)?.flatten();
                log.push_update(StreamUpdate::Received { message, previous });
                log.flush_updates(transaction, self.id)?;
            }
        }
        Ok(())
    }

    /// Stops reporting the message with the `withheld_id` `id` as missing. The caller saves the conversation.
    pub(crate) fn record_complete_message(
        &mut self,
        transaction: &mut dyn Transaction,
        id: MessageId,
    ) -> Result<(), StoreError> {
        for log in &mut self.received {
            if let Some(message) = UNACKNOWLEDGED_MESSAGES.get(transaction, &log.key, &id)? {
                log.push_update(StreamUpdate::Withheld(message));
                log.flush_updates(transaction, self.id)?;
            }
        }
        Ok(())
    }

    /// Makes the acknowledged `message` of the stream `stream_id` an incomplete one, with each of `withheld_ids`. The caller
    /// saves the conversation.
    pub(crate) fn revoke_acknowledgement(
        &mut self,
        transaction: &mut dyn Transaction,
        (stream_id, message): (StreamId, MessageReference),
        withheld_ids: &[MessageId],
        absence: Absence,
    ) -> Result<(), StoreError> {
        let Some(log) = self.received.iter_mut().find(|log| log.id == stream_id) else { return Ok(()) };
        if !log.has_message(transaction, message)? {
            return Ok(());
        }
        let key = log.key;
        withheld_ids.iter().try_for_each(|id| UNACKNOWLEDGED_MESSAGES.put(transaction, &key, id, &message))?;
        log.edit_stream(transaction, self.id, |transaction, stream| {
            stream.apply_update(&StreamUpdate::Incomplete(message, absence));
            stream.remove_message(message, |message| Ok(PREDECESSORS.get(transaction, &key, &message)?.flatten()))
        })
    }

    /// Returns whether an unverified sender may add to the stream `stream_id` without displacing another.
    pub(crate) fn has_room_for_stream(&self, stream_id: StreamId) -> bool {
        self.received.len() < MAX_STREAM_COUNT / 2 || self.received.iter().any(|log| log.id == stream_id)
    }

    /// Records the streams as those of a blocked sender, before [`Self::delete`] detaches them.
    pub(crate) fn record_block(
        &self,
        transaction: &mut dyn Transaction,
        ends: (LocalIdentityId, IdentityId),
    ) -> Result<(), StoreError> {
        record_blocked_streams(transaction, ends, self.received.iter().map(|log| log.id))
    }

    /// Gives the conversation `id` between `ends` the streams that were discarded while it did not exist.
    pub(crate) fn attach_blocked_streams(
        transaction: &mut dyn Transaction,
        id: ConversationId,
        ends: (LocalIdentityId, IdentityId),
    ) -> Result<(), StoreError> {
        let Some(stream_ids) = BLOCKED_STREAMS.get(transaction, &ends)? else { return Ok(()) };
        let mut log = Self::load(transaction, id)?;
        for stream_id in stream_ids {
            log.open_received_log(transaction, Some(ends.0), stream_id, None)?;
        }
        BLOCKED_STREAMS.delete(transaction, &ends)?;
        log.save(transaction)
    }

    /// Returns the `acknowledgements` and `has_all_streams` of a header.
    pub(crate) fn list_acknowledgements(
        &self,
        transaction: &mut dyn Transaction,
    ) -> Result<(Vec<StreamAcknowledgement>, bool), StoreError> {
        let logs =
            self.received.iter().rev().map(|log| Ok(log.load_stream(transaction)?.build_acknowledgement(log.id)));
        Ok((logs.collect::<Result<_, StoreError>>()?, !self.has_forgotten_streams))
    }

    /// Returns the newly missing messages of each gap, with the id of its stream.
    pub(crate) fn record_search(
        &mut self,
        transaction: &mut dyn Transaction,
        search: Search,
    ) -> Result<Vec<(StreamId, GapReport)>, StoreError> {
        let mut reports = Vec::new();
        for log in self.received.iter_mut().filter(|log| log.deadline.is_some_and(|time| time <= search.start_time)) {
            let stream_id = log.id;
            let gaps = log.edit_stream(transaction, self.id, |_, stream| {
                // An earlier release deleted the log of a removed contact. Only the id of the gap's last message shows
                // whether that log had them, so the report waits for the pending successor that names it.
                let awaits_id = stream_id == StreamId::LEGACY && stream.has_unidentified_first_gap();
                let has_pending_envelopes = search.has_pending_envelopes || awaits_id;
                Ok(stream.record_search(Search { has_pending_envelopes, ..search }))
            })?;
            reports.extend(gaps.into_iter().map(|gap| (log.id, gap)));
        }
        Ok(reports)
    }

    pub(super) fn delete_received_streams(
        &mut self,
        transaction: &mut dyn Transaction,
        identity_id: Option<LocalIdentityId>,
    ) -> Result<(), StoreError> {
        for log in std::mem::take(&mut self.received) {
            let detached_key = compute_detached_key(identity_id, log.id);
            let stream = log.take_stream(transaction, self.id)?;
            detached_key.map(|key| DETACHED_STREAMS.put(transaction, &key, &stream)).transpose()?;
        }
        self.delete_statement(transaction)
    }

    pub(super) fn merge_received_streams(
        &mut self,
        transaction: &mut dyn Transaction,
        source: &mut Self,
    ) -> Result<(), StoreError> {
        let id = self.id;
        for source_log in std::mem::take(&mut source.received) {
            let log = self.open_received_log(transaction, None, source_log.id, source_log.generation)?;
            log.vouched_sequence = log.vouched_sequence.max(source_log.vouched_sequence);
            log.is_forked |= source_log.is_forked;
            for (message, previous) in PREDECESSORS.list(transaction, &source_log.key)? {
                log.put_predecessor(transaction, message, previous)?;
            }
            for (withheld_id, message) in UNACKNOWLEDGED_MESSAGES.list(transaction, &source_log.key)? {
                UNACKNOWLEDGED_MESSAGES.put(transaction, &log.key, &withheld_id, &message)?;
            }
            for message in DISOWNED_MESSAGES.list(transaction, &source_log.key)? {
                DISOWNED_MESSAGES.insert(transaction, &log.key, &message)?;
            }
            let source_stream = source_log.take_stream(transaction, source.id)?;
            log.edit_stream(transaction, id, |_, stream| {
                stream.merge_stream(&source_stream);
                Ok(())
            })?;
        }
        self.merge_statement(transaction, source.id)
    }
}
