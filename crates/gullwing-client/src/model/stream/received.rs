//! The recipient's end of a stream.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{AcknowledgedRange, MessageId, MessageReference, StreamAcknowledgement, StreamId};
use gullwing_protocol::time::Timestamp;

use super::{MAX_GAP_LENGTH, MAX_LIST_LENGTH, SequenceMap, SequenceSet};

/// The most entries per collection, which suffices for a backlog of about 250,000 messages in random order.
const MAX_ENTRY_COUNT: usize = 1 << 16;
/// A successor is looked for in this many ranges. It is in the first unless two copies of a store share the stream.
const MAX_BRANCH_COUNT: usize = 8;

/// Messages with consecutive sequence numbers, each of which names the one before as its predecessor.
#[derive(Debug, Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReceivedRange {
    pub first_sequence: u32,
    pub last_message: MessageReference,
    /// The predecessor of the first message.
    pub previous: Option<MessageReference>,
    pub id_checksum: u64,
}

/// The state of a message that was stated as saved, and has not arrived.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Absence {
    /// A complete poll that starts after this time finds the message if it still exists.
    pub deadline: Timestamp,
    /// When the statement expired, which the message cannot have done later.
    pub expiry: Timestamp,
    /// Whether such a poll has ended. The sender is then told.
    pub is_searched: bool,
    /// Whether the user was told.
    pub is_reported: bool,
}

/// A complete poll.
#[derive(Clone, Copy)]
pub(crate) struct Search {
    pub start_time: Timestamp,
    /// Whether an unidentified envelope may still be rebuilt. Only expired messages are then reported to the user.
    pub has_pending_envelopes: bool,
}

impl Absence {
    pub(crate) fn new(deadline: Timestamp, expiry: Timestamp) -> Self {
        Self { deadline, expiry, is_searched: false, is_reported: false }
    }

    /// Returns whether the message must now be reported.
    fn record_search(&mut self, search: Search) -> bool {
        let is_due = self.deadline <= search.start_time;
        let is_reported =
            is_due && !self.is_reported && (!search.has_pending_envelopes || self.expiry <= search.start_time);
        self.is_searched |= is_due;
        self.is_reported |= is_reported;
        is_reported
    }
}

/// One fact about a stream. The order of the updates does not affect which messages are acknowledged or missing.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum StreamUpdate {
    /// `message` has arrived for the first time.
    Received { message: MessageReference, previous: Option<MessageReference> },
    /// The sender has saved the messages of `ranges`. If they include `named_message`, it has not arrived so far.
    Saved { ranges: Vec<RangeInclusive<u32>>, named_message: Option<MessageReference>, absence: Absence },
    /// A query has named a message that has not arrived so far.
    Queried(MessageReference),
    /// These numbers of [`StreamId::LEGACY`] belong to no message.
    Withdrawn(RangeInclusive<u32>),
    /// The messages up to this number are neither missing nor to be repeated, as after a block.
    Ignored(u32),
    /// This message has arrived, so it is not missing. It is acknowledged only by a later [`Self::Received`].
    Withheld(MessageReference),
    /// This part of a file has arrived, but was refused, or is a descriptor whose file lacks chunks. Unless a later
    /// [`Self::Received`] or [`Self::Withheld`] precedes the search, its sender is told that it is missing. The user is not.
    Incomplete(MessageReference, Absence),
}

/// The messages of one gap that are newly missing, in ascending order, each with its id if that is known.
pub(crate) type GapReport = Vec<Option<MessageId>>;

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReceivedStream {
    /// By their last messages. Ranges overlap only if two copies of a store have sent them.
    ranges: BTreeMap<MessageReference, ReceivedRange>,
    /// The numbers that are received, withdrawn or ignored.
    settled: SequenceSet,
    ignored_sequence: u32,
    /// The messages of the latest queries, each of which ends a range once it has arrived.
    queried_messages: Vec<MessageReference>,
    absent_sequences: SequenceMap<Absence>,
    /// The absent messages whose ids are known. Another copy's message may have settled their numbers.
    absent_messages: BTreeMap<MessageReference, Absence>,
}

impl ReceivedStream {
    pub(crate) fn count_ranges(&self) -> usize {
        self.ranges.len()
    }

    pub(crate) fn apply_update(&mut self, update: &StreamUpdate) {
        match *update {
            StreamUpdate::Received { message, previous } => self.insert_range(ReceivedRange {
                first_sequence: message.sequence,
                last_message: message,
                previous,
                id_checksum: message.id.get_checksum_term(),
            }),
            StreamUpdate::Saved { ref ranges, named_message, absence } => {
                self.record_saved_messages(ranges, named_message, absence);
            }
            StreamUpdate::Queried(message) => self.record_query(message),
            StreamUpdate::Withdrawn(ref sequences) => self.discard_sequences(sequences.clone()),
            StreamUpdate::Ignored(sequence) => self.ignore_messages(sequence),
            StreamUpdate::Withheld(message) => {
                self.settle_sequences(message.sequence..=message.sequence);
                self.absent_messages.remove(&message);
            }
            StreamUpdate::Incomplete(message, absence) if message.sequence > self.ignored_sequence => {
                self.settle_sequences(message.sequence..=message.sequence);
                self.absent_messages.insert(message, Absence { is_reported: true, ..absence });
            }
            StreamUpdate::Incomplete(..) => {}
        }
        while self.absent_sequences.len().max(self.absent_messages.len()).max(self.ranges.len()) > MAX_ENTRY_COUNT {
            let sequences = [
                self.ranges.pop_first().map(|(message, _)| message.sequence),
                self.absent_messages.first_key_value().map(|(message, _)| message.sequence),
                self.absent_sequences.first_range_value().map(|(range, _)| *range.end()),
            ];
            self.ignore_messages(sequences.into_iter().flatten().max().unwrap_or(0));
        }
    }

    /// Adds `range`, and joins it to the ranges that it continues or precedes.
    pub(crate) fn insert_range(&mut self, mut range: ReceivedRange) {
        self.settle_sequences(range.first_sequence..=range.last_message.sequence);
        self.absent_messages.remove(&range.last_message);
        let join_ranges = |lower: ReceivedRange, upper: ReceivedRange| {
            let id_checksum = lower.id_checksum ^ upper.id_checksum;
            (upper.previous == Some(lower.last_message)
                && !self.queried_messages.contains(&lower.last_message)
                && lower.last_message.sequence.checked_add(1) == Some(upper.first_sequence))
            .then_some(ReceivedRange { last_message: upper.last_message, id_checksum, ..lower })
        };
        if let Some(previous) = range.previous
            && let Some(joined_range) = self.ranges.get(&previous).and_then(|lower| join_ranges(*lower, range))
        {
            self.ranges.remove(&previous);
            range = joined_range;
        }
        let mut upper_ranges = self.ranges.range(range.last_message..).take(MAX_BRANCH_COUNT);
        let range = upper_ranges.find_map(|(_, upper)| join_ranges(range, *upper)).unwrap_or(range);
        self.ranges.insert(range.last_message, range);
    }

    /// Adds what `other`, another log of the same stream, has received or discarded.
    pub(crate) fn merge_stream(&mut self, other: &Self) {
        other.ranges.values().for_each(|range| self.insert_range(*range));
        other.settled.iter().for_each(|(sequences, ())| self.discard_sequences(sequences.clone()));
        other.absent_sequences.iter().for_each(|(sequences, absence)| {
            self.record_saved_messages(std::slice::from_ref(sequences), None, *absence);
        });
        self.ignore_messages(other.ignored_sequence);
    }

    fn settle_sequences(&mut self, sequences: RangeInclusive<u32>) {
        if !sequences.is_empty() {
            self.absent_sequences.remove(sequences.clone());
            self.settled.insert(sequences, ());
        }
    }

    fn discard_sequences(&mut self, sequences: RangeInclusive<u32>) {
        self.absent_messages.retain(|message, _| !sequences.contains(&message.sequence));
        self.settle_sequences(sequences);
    }

    fn ignore_messages(&mut self, sequence: u32) {
        self.ignored_sequence = self.ignored_sequence.max(sequence);
        self.discard_sequences(1..=sequence);
    }

    fn record_saved_messages(
        &mut self,
        ranges: &[RangeInclusive<u32>],
        named_message: Option<MessageReference>,
        absence: Absence,
    ) {
        let saved = SequenceSet::from_iter(ranges.iter().map(|range| *range.start().max(&1)..=*range.end()));
        for sequences in saved.iter().flat_map(|(range, ())| self.settled.gaps(range)) {
            for new_sequences in Vec::from_iter(self.absent_sequences.gaps(&sequences)) {
                self.absent_sequences.insert(new_sequences, absence);
            }
        }
        if let Some(message) = named_message
            && saved.contains_key(&message.sequence)
            && message.sequence > self.ignored_sequence
            && !self.ranges.contains_key(&message)
        {
            let absence = self.absent_sequences.get(&message.sequence).copied().unwrap_or(absence);
            self.absent_messages.entry(message).or_insert(absence);
        }
    }

    fn record_query(&mut self, message: MessageReference) {
        self.queried_messages.retain(|other| *other != message);
        self.queried_messages.truncate(MAX_BRANCH_COUNT - 1);
        self.queried_messages.insert(0, message);
    }

    /// Makes the received `message` the end of a range, which answers a query. `get_previous` returns the predecessor
    /// of a received message.
    pub(crate) fn split_range<E>(
        &mut self,
        message: MessageReference,
        mut get_previous: impl FnMut(MessageReference) -> Result<Option<MessageReference>, E>,
    ) -> Result<(), E> {
        self.record_query(message);
        let candidates = self.ranges.range(message..).map(|(_, range)| *range);
        for range in
            Vec::from_iter(candidates.filter(|range| range.first_sequence <= message.sequence).take(MAX_BRANCH_COUNT))
        {
            let (mut cursor, mut id_checksum) = (Some(range.last_message), 0);
            while let Some(upper_message) = cursor.filter(|cursor| cursor.sequence > message.sequence) {
                id_checksum ^= upper_message.id.get_checksum_term();
                cursor = get_previous(upper_message)?.filter(|previous| previous.sequence < upper_message.sequence);
            }
            if cursor == Some(message) {
                if range.last_message != message {
                    let (first_sequence, previous) = (message.sequence + 1, Some(message));
                    let upper = ReceivedRange { first_sequence, previous, id_checksum, ..range };
                    let lower =
                        ReceivedRange { last_message: message, id_checksum: range.id_checksum ^ id_checksum, ..range };
                    self.ranges.extend([(upper.last_message, upper), (message, lower)]);
                }
                break;
            }
        }
        Ok(())
    }

    /// Stops acknowledging the received `message`. `get_previous` is that of [`Self::split_range`].
    pub(crate) fn remove_message<E>(
        &mut self,
        message: MessageReference,
        mut get_previous: impl FnMut(MessageReference) -> Result<Option<MessageReference>, E>,
    ) -> Result<(), E> {
        for end in [Some(message), get_previous(message)?].into_iter().flatten() {
            self.split_range(end, &mut get_previous)?;
        }
        self.ranges.remove(&message);
        Ok(())
    }

    /// Returns the earliest time from which a complete poll can report a message.
    pub(crate) fn get_search_deadline(&self) -> Option<Timestamp> {
        let absences = self.absent_sequences.iter().map(|(_, absence)| absence).chain(self.absent_messages.values());
        absences.filter(|absence| !(absence.is_reported && absence.is_searched)).map(|absence| absence.deadline).min()
    }

    /// Returns whether the first messages are absent, and nothing has named the last of them yet.
    pub(crate) fn has_unidentified_first_gap(&self) -> bool {
        let absent = SequenceSet::from_iter(self.absent_sequences.iter().map(|(sequences, _)| sequences.clone()));
        let Some((gap, ())) = absent.get_key_value(&1) else { return false };
        let predecessors = self.ranges.values().filter_map(|range| range.previous);
        predecessors.chain(self.absent_messages.keys().copied()).all(|message| message.sequence != *gap.end())
    }

    /// Returns the messages that `search` shows to be missing. Each is returned once.
    pub(crate) fn record_search(&mut self, search: Search) -> Vec<GapReport> {
        let mut due_sequences = SequenceSet::default();
        for (sequences, mut absence) in self.absent_sequences.clone().0 {
            if absence.record_search(search) {
                due_sequences.insert(sequences.clone(), ());
            }
            self.absent_sequences.insert(sequences, absence);
        }
        let (mut ids, mut other_gaps) = (BTreeMap::new(), Vec::new());
        for (message, absence) in &mut self.absent_messages {
            if absence.record_search(search)
                && !(due_sequences.contains_key(&message.sequence)
                    && *ids.entry(message.sequence).or_insert(message.id) == message.id)
            {
                other_gaps.push(vec![Some(message.id)]);
            }
        }
        // A message that was pending when its successor named it has no entry in `absent_messages`.
        for message in self.ranges.values().filter_map(|range| range.previous) {
            ids.entry(message.sequence).or_insert(message.id);
        }
        let build_report = |(sequences, ()): (&RangeInclusive<u32>, _)| {
            let first_sequence = sequences.end().saturating_sub(MAX_GAP_LENGTH as u32 - 1).max(*sequences.start());
            Vec::from_iter((first_sequence..=*sequences.end()).map(|sequence| ids.get(&sequence).copied()))
        };
        due_sequences.iter().map(|(sequences, ())| build_report((sequences, ()))).chain(other_gaps).collect()
    }

    pub(crate) fn build_acknowledgement(&self, stream_id: StreamId) -> StreamAcknowledgement {
        let build_range = |&ReceivedRange { first_sequence, last_message, id_checksum, .. }| AcknowledgedRange {
            first_sequence,
            last_sequence: last_message.sequence,
            id_checksum,
        };
        let omitted_sequence = self.ranges.keys().nth_back(MAX_LIST_LENGTH).map_or(0, |message| message.sequence);
        let sequences = self.absent_sequences.iter().map(|(sequences, absence)| (sequences.clone(), absence));
        let messages =
            self.absent_messages.iter().map(|(message, absence)| (message.sequence..=message.sequence, absence));
        let missing = SequenceSet::from_iter(
            sequences.chain(messages).filter(|(_, absence)| absence.is_searched).map(|(sequences, _)| sequences),
        );
        StreamAcknowledgement {
            stream_id,
            omitted_sequence: omitted_sequence.max(self.ignored_sequence),
            ranges: self.ranges.values().rev().take(MAX_LIST_LENGTH).map(build_range).collect(),
            missing_ranges: missing.0.into_iter().rev().take(MAX_LIST_LENGTH).map(|(range, ())| range).collect(),
        }
    }
}
