//! Which received messages may be those of a thief.
//!
//! Once a contact has recovered, each message of its earlier devices may be forged, unless a recovered store vouches
//! for it by naming the end of its stream. Neither the order of the streams' arrival nor that of these two facts matters.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::identity::VouchedStream;
use gullwing_protocol::message::{MessageId, MessageReference, StreamEnd, StreamId};
use itertools::Itertools as _;

use super::{PREDECESSORS, ReceivedLog};
use crate::conversations::{ConversationLog, StreamKey};
use crate::history::HistoryRecord;
use crate::model::ids::ConversationId;
use crate::store::{Index, StoreError, Table, Transaction};

/// The last statement of each peer. That of a claimant takes effect when its conversation is merged with the contact's.
const STATEMENTS: Table<ConversationId, Statement> = Table::backed_up("vouched_streams");
/// The messages with a vouched number that the vouching store has used for another message.
pub(super) const DISOWNED_MESSAGES: Index<StreamKey, MessageReference> = Index::backed_up("disowned_messages");

/// The lowest generation that only a recovery issues.
pub(crate) const FIRST_RECOVERY_GENERATION: u16 = 2;

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct Statement {
    generation: u16,
    streams: Vec<VouchedStream>,
}

impl Statement {
    /// Returns the part of `log` for which this statement vouches.
    fn find_stream(&self, log: &ReceivedLog) -> Option<&VouchedStream> {
        self.streams.iter().find(|stream| stream.stream_id == log.id).filter(|_| log.precedes_recovery(self.generation))
    }
}

impl ReceivedLog {
    /// A stream without a generation may be the current device's, and has only messages that are flagged anyway.
    fn precedes_recovery(&self, generation: u16) -> bool {
        generation >= FIRST_RECOVERY_GENERATION && self.generation.is_some_and(|other| other < generation)
    }

    /// Vouches for the last message of `stream` and its chain of predecessors. Where that lacks a message, it continues
    /// at the next lower number that `stream` identifies: by a fingerprint, or by a confirmation of its only message.
    fn vouch_for_chain(&mut self, transaction: &mut dyn Transaction, stream: &VouchedStream) -> Result<(), StoreError> {
        let last_message = stream.last_message;
        let is_identified = |message: &MessageReference| match stream.get_fingerprint(message.sequence) {
            Some(fingerprint) => fingerprint == VouchedStream::compute_fingerprint(message.id),
            None => message.sequence <= stream.confirmed_sequence,
        };
        let disowned_messages = BTreeSet::from_iter(DISOWNED_MESSAGES.list(transaction, &self.key)?);
        self.vouched_sequence = self.vouched_sequence.max(Some(last_message.sequence));
        let mut entries = PREDECESSORS.list(transaction, &self.key)?;
        entries.retain(|(message, _)| message.sequence <= last_message.sequence);
        entries.sort_by_key(|(message, _)| *message);
        let mut expected_message = Some(last_message);
        for entries in entries.chunk_by(|(first, _), (second, _)| first.sequence == second.sequence).rev() {
            let vouched_entry = match expected_message.filter(|other| other.sequence == entries[0].0.sequence) {
                Some(expected_message) => entries.iter().find(|(message, _)| *message == expected_message),
                None => entries.iter().filter(|(message, _)| is_identified(message)).exactly_one().ok(),
            };
            for entry @ (message, _) in entries {
                match (vouched_entry == Some(entry), disowned_messages.contains(message)) {
                    (true, true) => DISOWNED_MESSAGES.remove(transaction, &self.key, message)?,
                    (false, false) => DISOWNED_MESSAGES.insert(transaction, &self.key, message)?,
                    _ => continue,
                };
            }
            expected_message = vouched_entry.and_then(|(_, previous)| *previous);
        }
        Ok(())
    }

    /// Applies the stored statement of the conversation `id` again after the insertion of a message, which may
    /// complete a chain, or show that a vouched message is from the other branch of a fork.
    pub(crate) fn reapply_statement(
        &mut self,
        transaction: &mut dyn Transaction,
        id: ConversationId,
    ) -> Result<(), StoreError> {
        let is_vouched = self.vouched_sequence > Some(0);
        if !is_vouched || !(self.is_forked || DISOWNED_MESSAGES.get_first(transaction, &self.key)?.is_some()) {
            return Ok(());
        }
        match STATEMENTS.get(transaction, &id)?.as_ref().and_then(|statement| statement.find_stream(self)) {
            Some(stream) => self.vouch_for_chain(transaction, stream)?,
            // A header has named only the end of the stream, whose numbers now identify no messages.
            None if self.is_forked => self.vouched_sequence = Some(0),
            None => {}
        }
        Ok(())
    }
}

impl ConversationLog {
    /// Records that the peer has a device of `generation`, which disowns the earlier ones if a recovery has issued it.
    pub(crate) fn record_generation(&mut self, generation: u16) {
        for log in self.received.iter_mut().filter(|log| log.precedes_recovery(generation)) {
            log.vouched_sequence.get_or_insert(0);
        }
    }

    /// Disowns all streams, even those for which a device has vouched that was not the peer's.
    pub(crate) fn disown_streams(&mut self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        self.received.iter_mut().filter(|log| log.generation.is_some()).for_each(|log| log.vouched_sequence = Some(0));
        self.delete_statement(transaction)
    }

    /// Records that the store of a sender with `generation` has its earlier messages up to `end`. The numbers of a
    /// forked stream identify no messages.
    pub(crate) fn record_stream_end(&mut self, generation: u16, end: StreamEnd) {
        let is_vouched = |log: &ReceivedLog| log.id == end.stream_id && log.precedes_recovery(generation);
        for log in self.received.iter_mut().filter(|log| is_vouched(log) && !log.is_forked) {
            log.vouched_sequence = log.vouched_sequence.max(Some(end.sequence));
        }
    }

    /// Records that the store of a sender with `generation` has `streams`. The caller saves the conversation.
    pub(crate) fn record_vouched_streams(
        &mut self,
        transaction: &mut dyn Transaction,
        generation: u16,
        streams: Vec<VouchedStream>,
    ) -> Result<(), StoreError> {
        let statement = Statement { generation, streams };
        if STATEMENTS.get(transaction, &self.id)?.as_ref() == Some(&statement) {
            return Ok(());
        }
        for log in &mut self.received {
            if let Some(stream) = statement.find_stream(log) {
                log.vouch_for_chain(transaction, stream)?;
            }
        }
        STATEMENTS.put(transaction, &self.id, &statement)
    }

    /// Applies the statement of the conversation `source_id`, whose streams this one has taken over.
    pub(super) fn merge_statement(
        &mut self,
        transaction: &mut dyn Transaction,
        source_id: ConversationId,
    ) -> Result<(), StoreError> {
        let Some(Statement { generation, streams }) = STATEMENTS.get(transaction, &source_id)? else { return Ok(()) };
        self.record_vouched_streams(transaction, generation, streams)
    }

    pub(super) fn delete_statement(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        STATEMENTS.delete(transaction, &self.id).map(drop)
    }
}

/// Returns whether the message `id` with `record` is from a lost device, and no recovered store has vouched for it.
pub(crate) fn is_disowned(
    transaction: &mut dyn Transaction,
    id: MessageId,
    record: &HistoryRecord,
) -> Result<bool, StoreError> {
    let Some(origin) = record.origin else { return Ok(false) };
    let conversation = ConversationLog::load(transaction, origin.conversation_id)?;
    let Some(log) = conversation.received.iter().find(|log| log.id == origin.order.stream_id) else {
        // A thief can displace its own streams.
        let shows_recovery =
            |log: &ReceivedLog| log.vouched_sequence.is_some() || log.generation >= Some(FIRST_RECOVERY_GENERATION);
        return Ok(conversation.has_forgotten_streams && conversation.received.iter().any(shows_recovery));
    };
    let Some(end) = log.vouched_sequence else { return Ok(false) };
    let message = MessageReference { sequence: origin.order.sequence, id };
    // A second text with the seed of a vouched one has an id that the stream lacks. So do notices, and some messages
    // of the formats 1 to 3.
    let is_recorded = record.notice.is_some() || log.id == StreamId::LEGACY || log.has_message(transaction, message)?;
    Ok(end == 0
        || message.sequence > end
        || !is_recorded
        || DISOWNED_MESSAGES.contains(transaction, &log.key, &message)?)
}
