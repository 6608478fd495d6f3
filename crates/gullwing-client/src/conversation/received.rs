//! The messages that a conversation has received, and the reports of those that are missing.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{
    AcknowledgedPrefix, AcknowledgedRange, ConversationHeader, MessageId, MessageReference,
};
use gullwing_protocol::time::Timestamp;

use super::ranges::{Gap, GapReport, MAX_ACKNOWLEDGED_RANGE_COUNT, RangeSet, ReceivedRange};
use super::{Conversation, ConversationId, GAP_DEADLINES, get_untracked_sequence, record_untracked_sequence};
use crate::contacts::{CONTACTS, Endpoint};
use crate::mailboxes::MailboxId;
use crate::store::{StoreError, Table, Transaction};

/// The messages with each sequence number. There are several if the sender's store was rolled back.
pub(crate) const RECEIVED_MESSAGES: Table<(ConversationId, u32), Vec<ReceivedMessage>> =
    Table::new("received_messages");
/// Separate from the conversation, because a backlog of N messages in random order temporarily has N/4 ranges.
pub(super) const RECEIVED_RANGES: Table<ConversationId, Vec<ReceivedRange>> = Table::new("received_ranges");
/// The predecessor of each message that its sender has withdrawn. It is keyed by the local mailbox, because the notice
/// can arrive before the move that identifies its sender.
pub(crate) const WITHDRAWALS: Table<(MailboxId, MessageReference), Option<MessageReference>> =
    Table::new("withdrawals");
/// The last message of each range of a log that was deleted, with the local mailboxes to which its sender may write.
pub(super) const UNTRACKED_IDS: Table<(MailboxId, MessageId), ()> = Table::new("untracked_ids");

/// The most ranges per conversation, at about 90 bytes each. The least recently extended ones are then forgotten.
const MAX_RANGE_COUNT: usize = 1 << 16;
/// Up to this many ranges, they are rewritten for each envelope.
const MAX_UNBATCHED_RANGE_COUNT: usize = 256;
/// The most messages that are remembered with one sequence number.
const MAX_BRANCH_COUNT: usize = 64;
/// The most unsaved ranges per conversation. Those with the earliest deadlines are then forgotten.
const MAX_STORED_UNSAVED_RANGE_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReceivedMessage {
    /// Absent if version 2 received it, and it was deleted before the migration.
    pub id: Option<MessageId>,
    pub previous: Option<MessageReference>,
}

pub(crate) fn find_received_message(
    transaction: &mut dyn Transaction,
    id: ConversationId,
    reference: MessageReference,
) -> Result<Option<ReceivedMessage>, StoreError> {
    let messages = RECEIVED_MESSAGES.get(transaction, &(id, reference.sequence))?.unwrap_or_default();
    Ok(messages.into_iter().find(|message| message.id == Some(reference.id)))
}

/// A header's statement that its sender's messages up to `saved_sequence` were saved by `time`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct SaveStatement {
    saved_sequence: u32,
    time: Timestamp,
    /// When the header's message was written.
    written_at: Timestamp,
    requested_sequence: Option<u32>,
}

/// Sequence numbers under which a header's sender had saved no message.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct UnsavedRange {
    first_sequence: u32,
    last_sequence: u32,
    /// When that header expires, which no such message can do earlier, or else by when all of them were saved.
    deadline: Timestamp,
}

impl UnsavedRange {
    fn implies(&self, other: &Self) -> bool {
        self.first_sequence <= other.first_sequence
            && self.last_sequence >= other.last_sequence
            && self.deadline >= other.deadline
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReceivedLog {
    /// The ranges that have yet to be inserted in [`RECEIVED_RANGES`].
    new_ranges: Vec<ReceivedRange>,
    /// The length of the entry in [`RECEIVED_RANGES`].
    stored_range_count: usize,
    highest_sequence: u32,
    /// No message up to this sequence number counts as missing.
    ignored_sequence: u32,
    /// The messages up to this sequence number may have arrived in another conversation, so one is reported only if
    /// its id is known. Acknowledgements do not depend on it, because they must reveal no other conversation.
    untracked_sequence: u32,
    /// How often the sender has been replaced by one with an unrelated numbering.
    generation: u32,
    /// Whether the messages are known to be of several branches.
    has_fork: bool,
    highest_statement: Option<SaveStatement>,
    /// After a fork, a higher statement may be about another branch.
    latest_statement: Option<SaveStatement>,
    unsaved_ranges: Vec<UnsavedRange>,
    /// The sequence numbers that the report of their gap has omitted, because they were unsaved.
    postponed_sequences: BTreeSet<u32>,
}

impl ReceivedLog {
    /// Returns the log of a version 2 conversation, whose messages the caller stores.
    pub(crate) fn from_ranges(
        ranges: Vec<ReceivedRange>,
        ignored_sequence: u32,
        untracked_sequence: u32,
        generation: u32,
    ) -> Self {
        let highest_sequence = ranges.iter().map(|range| range.last_message.sequence).max().unwrap_or(0);
        Self {
            new_ranges: ranges,
            highest_sequence,
            ignored_sequence,
            untracked_sequence,
            generation,
            ..Self::default()
        }
    }

    pub(crate) fn generation(&self) -> u32 {
        self.generation
    }

    pub(crate) fn has_fork(&self) -> bool {
        self.has_fork
    }

    pub(super) fn is_empty(&self) -> bool {
        self.new_ranges.is_empty() && self.stored_range_count == 0
    }

    pub(super) fn mark_untracked_messages(&mut self, sequence: u32) {
        self.untracked_sequence = self.untracked_sequence.max(sequence);
    }

    /// Excludes the messages up to `sequence` from every gap.
    pub(crate) fn ignore_messages(&mut self, sequence: u32) {
        self.ignored_sequence = self.ignored_sequence.max(sequence);
    }

    /// Records what `header`, which was sealed by `sealed_by` and expires at `expiry`, states about its sender.
    pub(crate) fn record_header(
        &mut self,
        header: &ConversationHeader,
        written_at: Timestamp,
        sealed_by: Timestamp,
        expiry: Timestamp,
    ) {
        let ConversationHeader { saved_sequence, requested_sequence, .. } = *header;
        self.record_statement(SaveStatement { saved_sequence, time: sealed_by, written_at, requested_sequence });
        let oldest_sequence = saved_sequence.checked_add(1).filter(|sequence| *sequence != header.sequence);
        let bounds = header.unsaved_ranges.iter().map(|range| (*range.start(), *range.end()));
        self.insert_unsaved_ranges(
            (bounds.chain(oldest_sequence.zip(oldest_sequence))).map(|(first_sequence, last_sequence)| UnsavedRange {
                first_sequence,
                last_sequence,
                deadline: expiry,
            }),
        );
    }

    fn insert_unsaved_ranges(&mut self, ranges: impl IntoIterator<Item = UnsavedRange>) {
        for range in ranges {
            if !self.unsaved_ranges.iter().any(|other| other.implies(&range)) {
                self.unsaved_ranges.retain(|other| !range.implies(other));
                self.unsaved_ranges.push(range);
            }
        }
        if let Some(statement) = self.get_statement() {
            for range in self.unsaved_ranges.iter_mut().filter(|range| range.last_sequence <= statement.saved_sequence)
            {
                range.deadline = range.deadline.min(statement.time);
            }
        }
        self.unsaved_ranges.sort_by_key(|range| Reverse(range.deadline));
        self.unsaved_ranges.truncate(MAX_STORED_UNSAVED_RANGE_COUNT);
    }

    fn get_statement(&self) -> Option<SaveStatement> {
        if self.has_fork { self.latest_statement } else { self.highest_statement }
    }

    fn is_reported(&self, gap: Gap, sequence: u32) -> bool {
        gap.reported_from.is_some_and(|first| first <= sequence) && !self.postponed_sequences.contains(&sequence)
    }

    /// Returns the time from which a complete poll must find the message of `gap` with `sequence`.
    fn get_deadline(&self, gap: Gap, sequence: u32) -> Timestamp {
        // The whole gap is saved, so an unsaved range is outdated or of another branch.
        if gap.deadline < gap.expiry && !self.postponed_sequences.contains(&sequence) {
            return gap.deadline;
        }
        (self.unsaved_ranges.iter())
            .filter(|range| (range.first_sequence..=range.last_sequence).contains(&sequence))
            .fold(gap.deadline, |deadline, range| deadline.max(range.deadline))
    }

    fn record_statement(&mut self, statement: SaveStatement) {
        if self.highest_statement.is_none_or(|highest| highest.saved_sequence < statement.saved_sequence) {
            self.highest_statement = Some(statement);
        }
        if self.latest_statement.is_none_or(|latest| latest.written_at < statement.written_at) {
            self.latest_statement = Some(statement);
        }
    }
}

impl Conversation {
    fn list_received_messages(
        &self,
        transaction: &mut dyn Transaction,
        sequence: u32,
    ) -> Result<Vec<ReceivedMessage>, StoreError> {
        Ok(RECEIVED_MESSAGES.get(transaction, &(self.id, sequence))?.unwrap_or_default())
    }

    /// Returns whether a message with `sequence` has arrived, even one that was discarded.
    pub(crate) fn has_received_sequence(
        &self,
        transaction: &mut dyn Transaction,
        sequence: u32,
    ) -> Result<bool, StoreError> {
        Ok(sequence <= self.received.ignored_sequence
            || RECEIVED_MESSAGES.contains(transaction, &(self.id, sequence))?)
    }

    /// Returns whether the message with `sequence` may have arrived in a conversation that no longer exists.
    pub(crate) fn may_be_untracked(
        &self,
        transaction: &mut dyn Transaction,
        sequence: u32,
    ) -> Result<bool, StoreError> {
        Ok((self.received.is_empty() || sequence <= self.received.untracked_sequence)
            && sequence <= get_untracked_sequence(transaction)?)
    }

    /// Returns the ids by which the received successors name the message with `sequence`.
    pub(crate) fn list_named_ids(
        &self,
        transaction: &mut dyn Transaction,
        sequence: u32,
    ) -> Result<Vec<MessageId>, StoreError> {
        let successors = self.list_received_messages(transaction, sequence.saturating_add(1))?.into_iter();
        let references = successors.filter_map(|successor| successor.previous);
        Ok(references.filter(|previous| previous.sequence == sequence).map(|previous| previous.id).collect())
    }

    /// Returns whether `reference` is known to have arrived.
    pub(crate) fn has_received_message(
        &self,
        transaction: &mut dyn Transaction,
        reference: MessageReference,
    ) -> Result<bool, StoreError> {
        Ok(find_received_message(transaction, self.id, reference)?.is_some())
    }

    /// Adds the message `id`, which was sealed by `sealed_by` and expires at `expiry`. The caller then calls [`Self::update_ranges`].
    pub(crate) fn insert_received_message(
        &mut self,
        transaction: &mut dyn Transaction,
        id: MessageId,
        header: &ConversationHeader,
        sealed_by: Timestamp,
        expiry: Timestamp,
    ) -> Result<(), StoreError> {
        let (sequence, mut messages) = (header.sequence, self.list_received_messages(transaction, header.sequence)?);
        if messages.iter().any(|message| message.id == Some(id)) {
            return Ok(());
        }
        let mut range = ReceivedRange::from_message(MessageReference { sequence, id }, header.previous, expiry);
        range.record_saved_messages(header.saved_sequence, sealed_by);
        let successors = self.list_received_messages(transaction, sequence.saturating_add(1))?;
        let mut is_fork = !messages.is_empty()
            || (successors.iter().filter_map(|successor| successor.previous))
                .any(|previous| previous.sequence == sequence && previous.id != id);
        if let Some(previous) = range.previous {
            let predecessors = self.list_received_messages(transaction, previous.sequence)?;
            is_fork |= predecessors.iter().any(|message| message.id.is_some_and(|id| id != previous.id));
        }
        if is_fork && sequence <= self.received.ignored_sequence {
            // The ignored numbers are those of the earlier branches.
            let (mut set, ignored_sequence) = (self.load_ranges(transaction)?, self.received.ignored_sequence);
            set.ranges
                .iter_mut()
                .for_each(|range| range.ignored_sequence = range.ignored_sequence.max(ignored_sequence));
            self.store_ranges(transaction, set)?;
            self.received.ignored_sequence = sequence.saturating_sub(1);
        }
        let log = &mut self.received;
        log.has_fork |= is_fork;
        log.highest_sequence = log.highest_sequence.max(sequence);
        log.new_ranges.push(range);
        messages.truncate(MAX_BRANCH_COUNT - 1);
        messages.push(ReceivedMessage { id: Some(id), previous: range.previous });
        RECEIVED_MESSAGES.put(transaction, &(self.id, sequence), &messages)
    }

    fn load_ranges(&self, transaction: &mut dyn Transaction) -> Result<RangeSet, StoreError> {
        let ranges = RECEIVED_RANGES.get(transaction, &self.id)?.unwrap_or_default();
        let (mut set, log) = (RangeSet { conversation_id: self.id, ranges }, &self.received);
        log.new_ranges.iter().try_for_each(|range| set.insert_range(transaction, *range))?;
        if let Some(statement) = log.get_statement() {
            set.ranges
                .iter_mut()
                .for_each(|range| range.record_saved_messages(statement.saved_sequence, statement.time));
        }
        Ok(set)
    }

    fn store_ranges(&mut self, transaction: &mut dyn Transaction, mut set: RangeSet) -> Result<(), StoreError> {
        for forgotten_range in set.ranges.drain(..set.ranges.len().saturating_sub(MAX_RANGE_COUNT)) {
            self.received.ignore_messages(forgotten_range.last_message.sequence);
        }
        self.received.has_fork |= set.has_skipped_gap();
        let gaps = set.list_gaps(self.received.ignored_sequence);
        self.received.postponed_sequences.retain(|sequence| gaps.iter().any(|gap| gap.2.contains(sequence)));
        let deadlines = gaps.into_iter().filter_map(|(_, gap, sequences)| {
            let sequences = sequences.filter(|sequence| !self.received.is_reported(gap, *sequence));
            let deadline = sequences.map(|sequence| self.received.get_deadline(gap, sequence)).min();
            deadline.or(gap.reported_from.is_none().then_some(gap.deadline))
        });
        match deadlines.min() {
            Some(deadline) => GAP_DEADLINES.put(transaction, &self.id, &deadline)?,
            None => _ = GAP_DEADLINES.delete(transaction, &self.id)?,
        }
        (self.received.new_ranges, self.received.stored_range_count) = (Vec::new(), set.ranges.len());
        RECEIVED_RANGES.put(transaction, &self.id, &set.ranges)
    }

    /// Applies the changes of the log to the stored ranges and the gap deadline. Many ranges are rewritten only once per
    /// batch, or by the next complete poll. The caller then saves the conversation.
    pub(crate) fn update_ranges(&mut self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let log = &self.received;
        if log.stored_range_count > MAX_UNBATCHED_RANGE_COUNT && log.new_ranges.len().pow(2) < log.stored_range_count {
            return GAP_DEADLINES.put(transaction, &self.id, &Timestamp(0));
        }
        let set = self.load_ranges(transaction)?;
        self.store_ranges(transaction, set)
    }

    /// Moves the received messages of `other`, which has the same sender, to this conversation.
    pub(crate) fn merge_received_log(
        &mut self,
        transaction: &mut dyn Transaction,
        other: &mut Self,
    ) -> Result<(), StoreError> {
        let (other_set, other_log) = (other.load_ranges(transaction)?, std::mem::take(&mut other.received));
        for ((id, sequence), other_messages) in RECEIVED_MESSAGES.list(transaction)? {
            if id == other.id {
                let mut messages = self.list_received_messages(transaction, sequence)?;
                messages.retain(|message| other_messages.iter().all(|other| other.id != message.id));
                messages.extend(other_messages);
                self.received.has_fork |= messages.len() > 1;
                RECEIVED_MESSAGES.put(transaction, &(self.id, sequence), &messages)?;
            }
        }
        delete_received_records(transaction, |id| id == other.id)?;
        let log = &mut self.received;
        log.ignore_messages(other_log.ignored_sequence);
        if log.is_empty() {
            log.mark_untracked_messages(other_log.untracked_sequence);
        }
        log.has_fork |= other_log.has_fork;
        log.highest_sequence = log.highest_sequence.max(other_log.highest_sequence);
        other_log
            .highest_statement
            .into_iter()
            .chain(other_log.latest_statement)
            .for_each(|statement| log.record_statement(statement));
        log.insert_unsaved_ranges(other_log.unsaved_ranges);
        log.postponed_sequences.extend(other_log.postponed_sequences);
        log.new_ranges.extend(other_set.ranges);
        self.update_ranges(transaction)
    }

    /// Forgets the received messages, for a sender with an unrelated numbering.
    pub(crate) fn restart_received_log(
        &mut self,
        transaction: &mut dyn Transaction,
        endpoint: &Endpoint,
    ) -> Result<(), StoreError> {
        self.record_untracked_messages(transaction, endpoint)?;
        self.received = ReceivedLog { generation: self.received.generation.wrapping_add(1), ..ReceivedLog::default() };
        delete_received_records(transaction, |id| id == self.id)
    }

    /// Records that no conversation will list the messages that this one has received or ignored.
    pub(super) fn record_untracked_messages(
        &self,
        transaction: &mut dyn Transaction,
        endpoint: &Endpoint,
    ) -> Result<(), StoreError> {
        for range in self.load_ranges(transaction)?.ranges.into_iter().filter(|range| !range.is_withdrawal) {
            for mailbox_id in &endpoint.mailboxes[endpoint.acknowledged_index..] {
                UNTRACKED_IDS.put(transaction, &(*mailbox_id, range.last_message.id), &())?;
            }
        }
        record_untracked_sequence(transaction, self.received.highest_sequence.max(self.received.ignored_sequence))
    }

    /// Records a complete poll from `start_time` of the conversation's `mailbox_ids`. Returns the newly missing messages of each gap.
    ///
    /// While `has_pending_envelopes`, a message of a gap may still be rebuilt, so it is reported only after its expiry.
    pub(crate) fn record_complete_poll(
        &mut self,
        transaction: &mut dyn Transaction,
        mailbox_ids: &[MailboxId],
        start_time: Timestamp,
        has_pending_envelopes: bool,
    ) -> Result<Vec<GapReport>, StoreError> {
        let (mut set, mut reports) = (self.load_ranges(transaction)?, Vec::new());
        insert_withdrawals(transaction, &mut set, mailbox_ids)?;
        let gaps = set.list_gaps(self.received.ignored_sequence);
        // The gaps below two branches overlap, and a message without a known id must be reported only once.
        let mut reported_sequences = BTreeSet::from_iter(gaps.iter().flat_map(|(_, gap, sequences)| {
            sequences.clone().filter(|sequence| self.received.is_reported(*gap, *sequence))
        }));
        let mut postponed_sequences = self.received.postponed_sequences.clone();
        for (index, mut gap, sequences) in gaps {
            let first_sequence = *sequences.start();
            let (due_sequences, unsaved_sequences): (Vec<_>, Vec<_>) = sequences
                .filter(|sequence| !self.received.is_reported(gap, *sequence))
                .partition(|sequence| self.received.get_deadline(gap, *sequence) <= start_time);
            if gap.deadline > start_time || (due_sequences.is_empty() && !unsaved_sequences.is_empty()) {
                continue;
            }
            gap.is_searched = true;
            if !has_pending_envelopes || gap.expiry <= start_time {
                let get_id = |sequence| (sequence == gap.last_message.sequence).then_some(gap.last_message.id);
                let is_reportable = |&sequence: &u32| {
                    (reported_sequences.insert(sequence) && sequence > self.received.untracked_sequence)
                        || get_id(sequence).is_some()
                };
                postponed_sequences.retain(|sequence| !due_sequences.contains(sequence));
                let missing_ids = due_sequences.into_iter().filter(is_reportable).map(get_id).collect();
                let is_unreported =
                    |sequence: &u32| !reported_sequences.contains(sequence) || get_id(*sequence).is_some();
                postponed_sequences.extend(unsaved_sequences.into_iter().filter(is_unreported));
                reports.push(GapReport { last_id: gap.last_message.id, missing_ids });
                gap.reported_from = Some(gap.reported_from.map_or(first_sequence, |first| first.min(first_sequence)));
            }
            set.ranges[index].gap = Some(gap);
        }
        self.received.postponed_sequences = postponed_sequences;
        self.store_ranges(transaction, set).map(|()| reports)
    }

    /// Returns the acknowledgements for the header of the next message from `mailbox_ids` to the sender. They include
    /// those of the conversations `related_ids`, which the sender may not distinguish from this one.
    pub(crate) fn list_acknowledged_ranges(
        &self,
        transaction: &mut dyn Transaction,
        mailbox_ids: &[MailboxId],
        related_ids: &[ConversationId],
    ) -> Result<(Vec<AcknowledgedRange>, Vec<AcknowledgedPrefix>), StoreError> {
        let mut sets = vec![(self.load_ranges(transaction)?, self.received.ignored_sequence)];
        for id in related_ids {
            let conversation = Self::load(transaction, *id)?;
            sets.push((conversation.load_ranges(transaction)?, conversation.received.ignored_sequence));
        }
        let mut acknowledgements = Vec::new();
        for (range, missing_count) in sets.iter().flat_map(|(set, sequence)| set.list_recent_ranges(*sequence)) {
            // The sender would take a gap whose end has arrived in another log for a loss of confirmed messages.
            if let Some(Gap { last_message, expiry, .. }) = range.gap.filter(|_| missing_count > 0) {
                let mut has_arrived = false;
                for id in mailbox_ids {
                    has_arrived |= UNTRACKED_IDS.contains(transaction, &(*id, last_message.id))?;
                }
                for (set, _) in &sets {
                    has_arrived |= find_received_message(transaction, set.conversation_id, last_message)?.is_some();
                }
                has_arrived = has_arrived
                    || (last_message.sequence <= self.received.untracked_sequence
                        && has_received_at(transaction, mailbox_ids, last_message)?);
                let last_range = ReceivedRange::from_message(last_message, None, expiry);
                acknowledgements.extend(has_arrived.then(|| last_range.build_acknowledgement(0)));
            }
            acknowledgements.push(range.build_acknowledgement(missing_count));
        }
        acknowledgements.truncate(MAX_ACKNOWLEDGED_RANGE_COUNT);
        let requested_sequence = self.received.latest_statement.and_then(|statement| statement.requested_sequence);
        let prefixes = sets[0].0.list_prefixes(transaction, &acknowledgements, requested_sequence)?;
        Ok((acknowledgements, prefixes))
    }
}

/// Returns whether `message` is in the log of any contact that may write to one of `mailbox_ids`. These are the logs
/// that [`UNTRACKED_IDS`] would cover after their deletion.
fn has_received_at(
    transaction: &mut dyn Transaction,
    mailbox_ids: &[MailboxId],
    message: MessageReference,
) -> Result<bool, StoreError> {
    for endpoint in CONTACTS.list_values(transaction)?.iter().flat_map(|contact| &contact.endpoints) {
        if mailbox_ids.iter().any(|id| endpoint.expects_envelopes_at(*id))
            && find_received_message(transaction, endpoint.conversation_id, message)?.is_some()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Adds a range for each withdrawn message that ends a gap of `set`.
fn insert_withdrawals(
    transaction: &mut dyn Transaction,
    set: &mut RangeSet,
    mailbox_ids: &[MailboxId],
) -> Result<(), StoreError> {
    let mut gaps = Vec::from_iter(set.ranges.iter().filter_map(|range| range.gap));
    while let Some(Gap { last_message, expiry, .. }) = gaps.pop() {
        for mailbox_id in mailbox_ids {
            if let Some(previous) = WITHDRAWALS.get(transaction, &(*mailbox_id, last_message))?
                && set.ranges.iter().any(|range| range.gap.is_some_and(|gap| gap.last_message == last_message))
            {
                let range = ReceivedRange::from_message(last_message, previous, expiry);
                gaps.extend(range.gap);
                set.insert_range(transaction, ReceivedRange { is_withdrawal: true, ..range })?;
            }
        }
    }
    Ok(())
}

/// Deletes the messages, ranges and gap deadlines of the conversations that satisfy `predicate`.
pub(super) fn delete_received_records(
    transaction: &mut dyn Transaction,
    predicate: impl Fn(ConversationId) -> bool,
) -> Result<(), StoreError> {
    RECEIVED_MESSAGES.delete_matching(transaction, |(id, _), _| predicate(*id))?;
    RECEIVED_RANGES.delete_matching(transaction, |id, _| predicate(*id))?;
    GAP_DEADLINES.delete_matching(transaction, |id, _| predicate(*id)).map(drop)
}
