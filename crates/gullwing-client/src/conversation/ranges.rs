//! The received part of a contact's chain of messages, as ranges and the gaps below them.
//!
//! A range ends at each gap and at each fork, so the ranges follow from the set of messages and not from their order.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{AcknowledgedPrefix, AcknowledgedRange, MessageId, MessageReference};
use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;

use super::ConversationId;
use super::received::find_received_message;
use crate::store::{StoreError, Transaction};

/// More ranges fit in no envelope.
pub(super) const MAX_ACKNOWLEDGED_RANGE_COUNT: usize = 64;
/// More prefixes fit in no envelope.
const MAX_PREFIX_COUNT: usize = 140;
/// The most messages that are reported for one gap, whose length the sender chooses.
const MAX_GAP_LENGTH: u32 = u8::MAX as u32;
/// The most messages that a prefix omits from its range, unless it was requested. Each costs one read per header.
const MAX_PREFIX_DEPTH: u32 = 1024;

/// Messages with consecutive sequence numbers, each of which names the one before as its predecessor.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReceivedRange {
    pub first_sequence: u32,
    pub last_message: MessageReference,
    pub id_checksum: u64,
    /// The predecessor of the first message.
    pub previous: Option<MessageReference>,
    /// Present if no range contains `previous`.
    pub gap: Option<Gap>,
    /// Whether this stands for one message that has not arrived, and that its sender has withdrawn.
    pub is_withdrawal: bool,
    /// No message of the gap up to this sequence number counts as missing.
    pub ignored_sequence: u32,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Gap {
    pub last_message: MessageReference,
    /// A complete poll that starts after this time finds every message of the gap that still exists.
    pub deadline: Timestamp,
    /// When the message after the gap expired, or would have.
    pub expiry: Timestamp,
    /// Whether such a poll has ended.
    pub is_searched: bool,
    /// The messages from this sequence number on have been reported to the user.
    pub reported_from: Option<u32>,
}

impl ReceivedRange {
    /// Returns the range of `message` alone, whose envelopes expire at `expiry`.
    pub(super) fn from_message(
        message: MessageReference,
        previous: Option<MessageReference>,
        expiry: Timestamp,
    ) -> Self {
        let previous = previous.filter(|previous| previous.sequence < message.sequence);
        let build_gap =
            |last_message| Gap { last_message, deadline: expiry, expiry, is_searched: false, reported_from: None };
        Self {
            first_sequence: message.sequence,
            last_message: message,
            id_checksum: message.id.get_checksum_term(),
            previous,
            gap: previous.map(build_gap),
            is_withdrawal: false,
            ignored_sequence: 0,
        }
    }

    /// Records that the sender's messages up to `saved_sequence` were saved by `time`.
    pub(super) fn record_saved_messages(&mut self, saved_sequence: u32, time: Timestamp) {
        if let Some(gap) = self.gap.as_mut().filter(|gap| gap.last_message.sequence <= saved_sequence) {
            gap.deadline = gap.deadline.min(time);
        }
    }

    fn contains(&self, sequence: u32) -> bool {
        (self.first_sequence..=self.last_message.sequence).contains(&sequence)
    }

    /// Returns this range without its last message, unless nothing is left or version 2 did not store the ids.
    fn find_prefix(&self, transaction: &mut dyn Transaction, id: ConversationId) -> Result<Option<Self>, StoreError> {
        if self.first_sequence == self.last_message.sequence {
            return Ok(None);
        }
        let previous = find_received_message(transaction, id, self.last_message)?.and_then(|message| message.previous);
        let previous = previous.filter(|previous| previous.sequence + 1 == self.last_message.sequence);
        let id_checksum = self.id_checksum ^ self.last_message.id.get_checksum_term();
        Ok(previous.map(|last_message| Self { last_message, id_checksum, ..*self }))
    }

    /// The checksum of a withdrawal matches no message, because its sender may be restored to before it.
    pub(super) fn build_acknowledgement(&self, missing_count: u8) -> AcknowledgedRange {
        AcknowledgedRange {
            first_sequence: self.first_sequence,
            last_sequence: self.last_message.sequence,
            id_checksum: if self.is_withdrawal { !self.id_checksum } else { self.id_checksum },
            missing_count,
        }
    }
}

/// The newly missing messages of one gap.
pub(crate) struct GapReport {
    /// The id of the gap's last message.
    pub last_id: MessageId,
    /// One entry per message, with its id if known.
    pub missing_ids: Vec<Option<MessageId>>,
}

/// All ranges of one conversation.
pub(super) struct RangeSet {
    pub conversation_id: ConversationId,
    /// The most recently extended last.
    pub ranges: Vec<ReceivedRange>,
}

impl RangeSet {
    /// Adds `range`, whose messages are already stored.
    pub(super) fn insert_range(
        &mut self,
        transaction: &mut dyn Transaction,
        mut range: ReceivedRange,
    ) -> Result<(), StoreError> {
        let last_message = range.last_message;
        if let Some(index) =
            self.ranges.iter().position(|other| other.is_withdrawal && other.last_message == last_message)
        {
            let withdrawal = self.ranges.remove(index);
            if withdrawal.previous == range.previous {
                range.gap = withdrawal.gap;
            }
        }
        // A message that divides a gap leaves its state to the lower part.
        let upper_gaps = self.ranges.iter().filter_map(|upper| upper.gap);
        let divided_gap = upper_gaps
            .filter(|gap| gap.last_message == last_message || gap.last_message.sequence > last_message.sequence)
            .min_by_key(|gap| gap.last_message.sequence);
        if let (Some(gap), Some(divided_gap)) = (&mut range.gap, divided_gap) {
            let sequences = last_message.sequence..=divided_gap.last_message.sequence;
            if divided_gap.last_message == last_message
                || !self.ranges.iter().any(|other| sequences.contains(&other.last_message.sequence))
            {
                let (deadline, expiry) = (gap.deadline.min(divided_gap.deadline), gap.expiry.min(divided_gap.expiry));
                *gap = Gap { last_message: gap.last_message, deadline, expiry, ..divided_gap };
            }
        }
        let predecessors = self.ranges.iter().filter_map(|upper| upper.previous);
        let predecessors = Vec::from_iter(predecessors.filter(|previous| range.contains(previous.sequence)));
        self.ranges.push(range);
        range
            .previous
            .into_iter()
            .chain(predecessors)
            .try_for_each(|message| self.link_successors(transaction, message))
    }

    /// If `message` has arrived, closes the gaps of its successors, and joins an only successor to its range.
    fn link_successors(
        &mut self,
        transaction: &mut dyn Transaction,
        message: MessageReference,
    ) -> Result<(), StoreError> {
        let Some(lower_index) = self.split_range(transaction, message)? else { return Ok(()) };
        let mut upper_indexes = Vec::new();
        for (index, upper) in self.ranges.iter_mut().enumerate().filter(|(_, upper)| upper.previous == Some(message)) {
            upper.gap = None;
            upper_indexes.push(index);
        }
        if let [upper_index] = upper_indexes[..]
            && let (lower, upper) = (self.ranges[lower_index], self.ranges[upper_index])
            && message.sequence + 1 == upper.first_sequence
            && !lower.is_withdrawal
            && !upper.is_withdrawal
        {
            let id_checksum = lower.id_checksum ^ upper.id_checksum;
            self.ranges[lower_index.max(upper_index)] =
                ReceivedRange { last_message: upper.last_message, id_checksum, ..lower };
            self.ranges.remove(lower_index.min(upper_index));
        }
        Ok(())
    }

    /// Makes `message` the end of a range and returns the index of that range, if one contains it.
    fn split_range(
        &mut self,
        transaction: &mut dyn Transaction,
        message: MessageReference,
    ) -> Result<Option<usize>, StoreError> {
        if let Some(index) = self.ranges.iter().position(|range| range.last_message == message) {
            return Ok(Some(index));
        }
        if find_received_message(transaction, self.conversation_id, message)?.is_none() {
            return Ok(None);
        }
        for index in 0..self.ranges.len() {
            let range = self.ranges[index];
            let mut prefix = Some(range).filter(|range| range.contains(message.sequence));
            while let Some(longer) = prefix.filter(|prefix| prefix.last_message.sequence > message.sequence) {
                prefix = longer.find_prefix(transaction, self.conversation_id)?;
            }
            if let Some(lower) = prefix.filter(|prefix| prefix.last_message == message) {
                let (first_sequence, id_checksum) = (message.sequence + 1, range.id_checksum ^ lower.id_checksum);
                self.ranges[index] =
                    ReceivedRange { first_sequence, id_checksum, previous: Some(message), gap: None, ..range };
                self.ranges.push(lower);
                return Ok(Some(self.ranges.len() - 1));
            }
        }
        Ok(None)
    }

    /// Returns each gap with the index of its range and its sequence numbers above `ignored_sequence`. The last number
    /// counts even if a message of another branch has it.
    pub(super) fn list_gaps(&self, ignored_sequence: u32) -> Vec<(usize, Gap, RangeInclusive<u32>)> {
        // Each first sequence number, with the highest last one of the ranges that start no later.
        let mut bounds =
            Vec::from_iter(self.ranges.iter().map(|range| (range.first_sequence, range.last_message.sequence)));
        bounds.sort_unstable();
        for index in 1..bounds.len() {
            bounds[index].1 = bounds[index].1.max(bounds[index - 1].1);
        }
        let describe_gap = |(index, range): (usize, &ReceivedRange)| {
            let gap = range.gap?;
            let last_sequence = gap.last_message.sequence;
            let lower_bounds = &bounds[..bounds.partition_point(|bound| bound.0 <= last_sequence)];
            let received_sequence = lower_bounds.last().map_or(0, |bound| bound.1).min(last_sequence.saturating_sub(1));
            let lower_bound = received_sequence
                .max(ignored_sequence)
                .max(range.ignored_sequence)
                .max(last_sequence.saturating_sub(MAX_GAP_LENGTH));
            Some((index, gap, lower_bound.saturating_add(1)..=last_sequence))
        };
        self.ranges.iter().enumerate().filter_map(describe_gap).collect()
    }

    /// Returns the most recently extended ranges first, each with the number of missing messages below it.
    pub(super) fn list_recent_ranges(&self, ignored_sequence: u32) -> impl Iterator<Item = (&ReceivedRange, u8)> {
        let mut missing_counts = vec![0; self.ranges.len()];
        for (index, _, mut sequences) in self.list_gaps(ignored_sequence).into_iter().filter(|gap| gap.1.is_searched) {
            let missing_count = sequences.next().map_or(0, |sequence| self.ranges[index].first_sequence - sequence);
            missing_counts[index] = missing_count.try_into().unwrap_or(u8::MAX);
        }
        self.ranges.iter().zip(missing_counts).rev().take(MAX_ACKNOWLEDGED_RANGE_COUNT)
    }

    /// Returns whether a message skips the end of a gap. That gap is then on another branch than the message.
    pub(super) fn has_skipped_gap(&self) -> bool {
        let mut highest_gap_end = None::<MessageReference>;
        for range in self.ranges.iter().sorted_by_key(|range| range.first_sequence) {
            let Some(previous) = range.previous else { continue };
            if highest_gap_end.is_some_and(|end| end.sequence >= previous.sequence && end != previous) {
                return true;
            }
            highest_gap_end = range.gap.map(|gap| gap.last_message).or(highest_gap_end);
        }
        false
    }

    /// Returns, for each range and the most recently extended first, the last sequence numbers of its prefixes below
    /// `end_sequence` that omit at most `max_depth` messages, in descending order, each with the index of the range.
    fn list_prefix_ends(
        &self,
        end_sequence: u32,
        max_depth: u32,
    ) -> impl Iterator<Item = impl Iterator<Item = (u32, usize)>> {
        self.ranges.iter().enumerate().rev().take(MAX_ACKNOWLEDGED_RANGE_COUNT).map(move |(index, range)| {
            let last_sequence = range.last_message.sequence;
            let first_sequence = range.first_sequence.max(last_sequence.saturating_sub(max_depth));
            (first_sequence..last_sequence.min(end_sequence)).rev().map(move |sequence| (sequence, index))
        })
    }

    /// Returns prefixes of `acknowledgements`, the most important first. A sender that was restored from a backup can
    /// verify only a range that ends with a message that it knows, and no range does until its next message arrives.
    /// That message is either unwritten or in a gap, so the longest prefixes alternate with the nearest ones below
    /// each gap and those from `requested_sequence` down.
    pub(super) fn list_prefixes(
        &self,
        transaction: &mut dyn Transaction,
        acknowledgements: &[AcknowledgedRange],
        requested_sequence: Option<u32>,
    ) -> Result<Vec<AcknowledgedPrefix>, StoreError> {
        let list_nearest_ends = |end_sequence, max_depth| {
            self.list_prefix_ends(end_sequence, max_depth).kmerge_by(|first, second| first > second)
        };
        let gaps = self.ranges.iter().rev().filter_map(|range| range.gap).take(MAX_ACKNOWLEDGED_RANGE_COUNT);
        let gap_count = gaps.clone().count();
        let ends_below_gaps = gaps
            .flat_map(|gap| {
                list_nearest_ends(gap.last_message.sequence, MAX_PREFIX_DEPTH).take(MAX_PREFIX_COUNT).enumerate()
            })
            .sorted_by_key(|(rank, _)| *rank)
            .map(|(_, end)| end);
        let requested_ends =
            requested_sequence.into_iter().flat_map(|sequence| list_nearest_ends(sequence.saturating_add(1), u32::MAX));
        let longest_ends = self.list_prefix_ends(u32::MAX, MAX_PREFIX_DEPTH).flatten();
        // The first prefix below each gap is almost twice as long in the header, so it counts as two.
        let other_ends = (requested_ends.interleave(ends_below_gaps.unique()).unique().enumerate())
            .flat_map(|(rank, end)| std::iter::once(Some(end)).chain((rank < gap_count).then_some(None)));
        let ends = longest_ends.map(Some).interleave(other_ends).flatten().unique();
        // For each range, itself and its prefixes so far, the longest first.
        let (mut prefixes_by_index, mut acknowledged_prefixes) = (BTreeMap::new(), Vec::new());
        for (last_sequence, index) in ends {
            let range = self.ranges[index];
            let prefixes = prefixes_by_index.entry(index).or_insert_with(|| vec![Some(range)]);
            let depth = (range.last_message.sequence - last_sequence) as usize;
            while prefixes.len() <= depth
                && let Some(&Some(prefix)) = prefixes.last()
            {
                prefixes.push(prefix.find_prefix(transaction, self.conversation_id)?);
            }
            if let Some(&Some(ReceivedRange { id_checksum, .. })) = prefixes.get(depth)
                && let Some((range_index, _)) = (0..=u8::MAX)
                    .zip(acknowledgements)
                    .find(|(_, other)| **other == range.build_acknowledgement(other.missing_count))
            {
                acknowledged_prefixes.push(AcknowledgedPrefix { range_index, last_sequence, id_checksum });
            }
            if acknowledged_prefixes.len() == MAX_PREFIX_COUNT {
                break;
            }
        }
        Ok(acknowledged_prefixes)
    }
}
