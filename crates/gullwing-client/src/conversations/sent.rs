//! The stored streams of outgoing messages.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::identity::VouchedStream;
use gullwing_protocol::message::{MessageId, MessageReference, StreamEnd, StreamId, StreamQuery};

use super::seal_times::delete_seal_times;
use super::{ConversationLog, MAX_STREAM_COUNT, SentMessage, StreamKey};
use crate::model::stream::{SentEntry, SentStream};
use crate::store::{PartitionedTable, StoreError, Table, Transaction};

const SENT_ENTRIES: PartitionedTable<StreamKey, u32, SentEntry> = PartitionedTable::backed_up("sent_entries");
/// The streams that another copy of the store may have continued, and so may have had confirmations of.
const SHARED_STREAMS: Table<StreamKey, ()> = Table::backed_up("shared_streams");

/// The most queries in a header, where each displaces two acknowledged ranges.
const MAX_QUERY_COUNT: usize = 8;

/// Where a message is in its sender's streams.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    pub stream_key: StreamKey,
    pub stream_id: StreamId,
    pub sequence: u32,
    pub previous: Option<MessageReference>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct SentLog {
    pub key: StreamKey,
    pub stream: SentStream,
}

impl SentLog {
    pub(crate) fn get_entry(
        key: StreamKey,
        transaction: &mut dyn Transaction,
        sequence: u32,
    ) -> Result<Option<SentEntry>, StoreError> {
        SENT_ENTRIES.get(transaction, &key, &sequence)
    }

    pub(crate) fn put_entry(
        &self,
        transaction: &mut dyn Transaction,
        sequence: u32,
        entry: SentEntry,
    ) -> Result<(), StoreError> {
        SENT_ENTRIES.put(transaction, &self.key, &sequence, &entry)
    }

    pub(crate) fn find_message(
        &self,
        transaction: &mut dyn Transaction,
        sequence: u32,
    ) -> Result<Option<MessageReference>, StoreError> {
        Ok(Self::get_entry(self.key, transaction, sequence)?.map(|entry| MessageReference { sequence, id: entry.id }))
    }

    /// Returns the message with `sequence`, unless the user has deleted it.
    pub(crate) fn load_message(
        &self,
        transaction: &mut dyn Transaction,
        sequence: u32,
    ) -> Result<Option<(MessageId, SentMessage)>, StoreError> {
        let Some(SentEntry { id, .. }) = Self::get_entry(self.key, transaction, sequence)? else { return Ok(None) };
        Ok(SentMessage::load(transaction, id)?.map(|message| (id, message)))
    }

    pub(crate) fn is_shared(&self, transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
        SHARED_STREAMS.contains(transaction, &self.key)
    }

    pub(super) fn delete_entries(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        delete_seal_times(transaction, self.key)?;
        SHARED_STREAMS.delete(transaction, &self.key)?;
        SENT_ENTRIES.delete_partition(transaction, &self.key).map(drop)
    }
}

impl ConversationLog {
    pub(crate) fn find_sent_log(&mut self, key: StreamKey) -> Option<&mut SentLog> {
        self.sent.iter_mut().find(|log| log.key == key)
    }

    /// Records that another copy of the store has all the streams so far.
    pub(crate) fn mark_streams_shared(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let mut logs = self.sent.iter().filter(|log| log.stream.length > 0);
        logs.try_for_each(|log| SHARED_STREAMS.put(transaction, &log.key, &()))
    }

    /// Closes the current stream, if there is one, and continues with the random `stream_id`.
    pub(crate) fn start_stream(
        &mut self,
        transaction: &mut dyn Transaction,
        stream_id: StreamId,
    ) -> Result<(), StoreError> {
        let predecessor = self.sent.last().map(|SentLog { stream, .. }| {
            let end = StreamEnd { stream_id: stream.id, sequence: stream.length };
            stream.predecessor.filter(|_| stream.length == 0).unwrap_or(end)
        });
        self.sent.retain(|log| log.stream.length > 0);
        for log in self.sent.drain(..(self.sent.len() + 1).saturating_sub(MAX_STREAM_COUNT)) {
            log.delete_entries(transaction)?;
        }
        self.sent
            .push(SentLog { key: StreamKey::new(self.id, stream_id), stream: SentStream::new(stream_id, predecessor) });
        Ok(())
    }

    /// Gives the message `id` the next number of the current stream, which must exist.
    pub(crate) fn append_message(
        &mut self,
        transaction: &mut dyn Transaction,
        id: MessageId,
    ) -> Result<Position, StoreError> {
        let log = self.sent.last_mut().expect("the caller has started a stream");
        let previous_entry = SentLog::get_entry(log.key, transaction, log.stream.length)?;
        let previous = previous_entry.map(|entry| MessageReference { sequence: log.stream.length, id: entry.id });
        log.stream.length += 1;
        log.put_entry(transaction, log.stream.length, SentEntry::new(id, previous_entry))?;
        Ok(Position { stream_key: log.key, stream_id: log.stream.id, sequence: log.stream.length, previous })
    }

    /// Frees the number of a message that was never sealed, if it is the last. Any other stays unused: no header states
    /// that it was saved, so the recipient does not miss it.
    pub(crate) fn remove_message(
        &mut self,
        transaction: &mut dyn Transaction,
        position: Position,
    ) -> Result<(), StoreError> {
        if let Some(log) = self.sent.last_mut()
            && (log.key, log.stream.length) == (position.stream_key, position.sequence)
        {
            log.stream.length -= 1;
            SENT_ENTRIES.delete(transaction, &log.key, &position.sequence)?;
        }
        Ok(())
    }

    /// Returns the last message of each closed stream, the latest stream first.
    pub(crate) fn list_closed_streams(
        &self,
        transaction: &mut dyn Transaction,
    ) -> Result<Vec<VouchedStream>, StoreError> {
        let mut streams = Vec::new();
        for log in self.sent.iter().rev().skip(1) {
            let Some(last_message) = log.find_message(transaction, log.stream.length)? else { continue };
            let (max_count, mut fingerprints) =
                (if streams.is_empty() { VouchedStream::MAX_FINGERPRINT_COUNT } else { 0 }, Vec::new());
            for sequence in (1..log.stream.length).rev().take(max_count) {
                let Some(message) = log.find_message(transaction, sequence)? else { break };
                fingerprints.push(VouchedStream::compute_fingerprint(message.id));
            }
            let confirmed_sequence = log.stream.get_confirmed_sequence();
            streams.push(VouchedStream { stream_id: log.stream.id, last_message, confirmed_sequence, fingerprints });
        }
        Ok(streams)
    }

    /// Returns the queries of the closed streams that have unconfirmed messages.
    pub(crate) fn list_queries(&self, transaction: &mut dyn Transaction) -> Result<Vec<StreamQuery>, StoreError> {
        let ranges = self.sent.iter().rev().skip(1).filter_map(|log| Some((log, log.stream.find_unconfirmed_range()?)));
        let mut queries = Vec::new();
        for (log, range) in ranges.take(MAX_QUERY_COUNT) {
            let (stream_id, first_sequence) = (log.stream.id, *range.start());
            let last_message = log.find_message(transaction, *range.end())?;
            queries.extend(last_message.map(|last_message| StreamQuery { stream_id, first_sequence, last_message }));
        }
        Ok(queries)
    }
}
