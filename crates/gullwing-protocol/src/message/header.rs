//! The fields that order the messages of a conversation and acknowledge them.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use super::MessageId;

const RANGE_LENGTH: usize = 17;
const UNSAVED_RANGE_LENGTH: usize = 8;
/// The length of a run of consecutive prefixes without its checksums.
const PREFIX_RUN_LENGTH: usize = 6;
const MAX_LIST_LENGTH: usize = u8::MAX as usize;

const CONFIRMATION_FLAG: u8 = 1;
const MONOTONIC_TIME_FLAG: u8 = 2;
const LATEST_MOVE_FLAG: u8 = 4;

impl MessageId {
    /// Returns this id's share of [`AcknowledgedRange::id_checksum`].
    pub fn get_checksum_term(&self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }
}

/// A message, and its number among those that its sender wrote in the conversation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MessageReference {
    /// The sequence number, from 1. A sender whose store was rolled back uses a number again.
    pub sequence: u32,
    /// The id, which is never used again.
    pub id: MessageId,
}

/// Consecutive messages that the header's sender has received, each of which names the one before as `previous`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcknowledgedRange {
    /// The sequence number of the first message.
    pub first_sequence: u32,
    /// The sequence number of the last message.
    pub last_sequence: u32,
    /// The XOR of each message's [`MessageId::get_checksum_term`]. It distinguishes messages with equal numbers.
    pub id_checksum: u64,
    /// How many of the sequence numbers immediately below `first_sequence` a complete poll did not find.
    pub missing_count: u8,
}

/// An [`AcknowledgedRange`] without its last messages, for a restored sender that does not know those.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct AcknowledgedPrefix {
    /// The index in [`ConversationHeader::acknowledged_ranges`].
    pub range_index: u8,
    /// The sequence number of the last message.
    pub last_sequence: u32,
    /// See [`AcknowledgedRange::id_checksum`].
    pub id_checksum: u64,
}

/// A message's position in its conversation, and what its sender has received there.
///
/// Each header of version 2 is a valid encoding, because the later flags and counts are in bits that were 0.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ConversationHeader {
    /// The sequence number, or 0 for a control message that withdraws none.
    pub sequence: u32,
    /// The latest content message that was written before this one.
    pub previous: Option<MessageReference>,
    /// Every message up to this sequence number was saved before this one was sealed.
    pub saved_sequence: u32,
    /// How often the sender has moved this conversation to another of its mailboxes.
    pub move_count: u8,
    /// Whether the recipient should acknowledge the message even if it does not reply.
    pub requests_confirmation: bool,
    /// The most recently extended ranges first. An envelope carries as many as fit beside its body.
    pub acknowledged_ranges: Vec<AcknowledgedRange>,
    /// Among the messages of one branch that have this flag, `sent_at` never decreases with the sequence number.
    pub has_monotonic_time: bool,
    /// Whether the sender still writes from the mailbox that the move with `move_count` led to.
    pub is_latest_move: bool,
    /// Sequence numbers under which no message had been saved. `saved_sequence + 1` is one even if it is not listed.
    pub unsaved_ranges: Vec<RangeInclusive<u32>>,
    /// Requests the prefixes that end at this sequence number and directly below.
    pub requested_sequence: Option<u32>,
    /// The most important first, until [`Self::truncate_lists`] sorts them.
    pub acknowledged_prefixes: Vec<AcknowledgedPrefix>,
}

impl ConversationHeader {
    /// Returns the ranges, followed by each prefix as a range.
    pub fn list_acknowledgements(&self) -> Vec<AcknowledgedRange> {
        let build_range = |&AcknowledgedPrefix { range_index, last_sequence, id_checksum }| {
            let first_sequence = self.acknowledged_ranges.get(usize::from(range_index))?.first_sequence;
            Some(AcknowledgedRange { first_sequence, last_sequence, id_checksum, missing_count: 0 })
        };
        let prefixes = self.acknowledged_prefixes.iter().filter_map(build_range);
        self.acknowledged_ranges.iter().copied().chain(prefixes).collect()
    }

    /// Keeps the ranges, the unsaved ranges, the request and the prefixes that fit in `max_length` bytes, in that order.
    pub fn truncate_lists(&mut self, max_length: usize) {
        let (mut free_length, range_count) = (max_length, self.acknowledged_ranges.len());
        let mut allocate_items = |item_count: usize, item_length: usize| {
            let item_count = item_count.min(free_length / item_length).min(MAX_LIST_LENGTH);
            free_length -= item_count * item_length;
            item_count
        };
        self.acknowledged_ranges.truncate(allocate_items(range_count, RANGE_LENGTH));
        self.unsaved_ranges.truncate(allocate_items(self.unsaved_ranges.len(), UNSAVED_RANGE_LENGTH));
        self.requested_sequence.take_if(|_| allocate_items(1, size_of::<u32>()) == 0);
        let mut ends = BTreeSet::new();
        self.acknowledged_prefixes.retain(|prefix| {
            let (index, sequence) = (usize::from(prefix.range_index), i64::from(prefix.last_sequence));
            let extends_run = ends.contains(&(index, sequence + 1)) || ends.contains(&(index, sequence - 1));
            index < self.acknowledged_ranges.len()
                && ends.len() < MAX_LIST_LENGTH
                && allocate_items(1, size_of::<u64>() + if extends_run { 0 } else { PREFIX_RUN_LENGTH }) == 1
                && ends.insert((index, sequence))
        });
        self.acknowledged_prefixes.sort_by_key(|prefix| (prefix.range_index, Reverse(prefix.last_sequence)));
    }
}

fn encode_count(item_count: usize) -> io::Result<u8> {
    item_count.try_into().map_err(|_| io::Error::other(format!("item_count is {item_count}, expected at most 255")))
}

fn read_items<T: BorshDeserialize>(reader: &mut impl io::Read, item_count: u8) -> io::Result<Vec<T>> {
    (0..item_count).map(|_| T::deserialize_reader(reader)).collect()
}

fn is_same_run(longer: &AcknowledgedPrefix, shorter: &AcknowledgedPrefix) -> bool {
    longer.range_index == shorter.range_index && longer.last_sequence.checked_sub(1) == Some(shorter.last_sequence)
}

impl BorshSerialize for ConversationHeader {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.requests_confirmation) * CONFIRMATION_FLAG
            + u8::from(self.has_monotonic_time) * MONOTONIC_TIME_FLAG
            + u8::from(self.is_latest_move) * LATEST_MOVE_FLAG;
        (self.sequence, self.previous, self.saved_sequence, self.move_count, flags).serialize(writer)?;
        let runs = Vec::from_iter(self.acknowledged_prefixes.chunk_by(is_same_run));
        for item_count in [self.acknowledged_ranges.len(), self.unsaved_ranges.len(), runs.len()] {
            encode_count(item_count)?.serialize(writer)?;
        }
        self.requested_sequence.serialize(writer)?;
        self.acknowledged_ranges.iter().try_for_each(|range| range.serialize(writer))?;
        self.unsaved_ranges.iter().try_for_each(|range| (range.start(), range.end()).serialize(writer))?;
        for run in runs {
            (run[0].range_index, run[0].last_sequence, encode_count(run.len())?).serialize(writer)?;
            run.iter().try_for_each(|prefix| prefix.id_checksum.serialize(writer))?;
        }
        Ok(())
    }
}

impl BorshDeserialize for ConversationHeader {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (sequence, previous, saved_sequence, move_count) = BorshDeserialize::deserialize_reader(reader)?;
        let [flags, range_count, unsaved_count, run_count] = <[u8; 4]>::deserialize_reader(reader)?;
        let requested_sequence = Option::deserialize_reader(reader)?;
        let acknowledged_ranges = read_items(reader, range_count)?;
        let unsaved_ranges = read_items(reader, unsaved_count)?.into_iter().map(|(first, last)| first..=last).collect();
        let mut acknowledged_prefixes = Vec::new();
        let mut is_canonical = flags & !(CONFIRMATION_FLAG | MONOTONIC_TIME_FLAG | LATEST_MOVE_FLAG) == 0;
        for _ in 0..run_count {
            let (range_index, highest_sequence, prefix_count) = <(u8, u32, u8)>::deserialize_reader(reader)?;
            let run = Vec::from_iter(
                ((0..=highest_sequence).rev().zip(read_items(reader, prefix_count)?))
                    .map(|(last_sequence, id_checksum)| AcknowledgedPrefix { range_index, last_sequence, id_checksum }),
            );
            is_canonical &= run.len() == usize::from(prefix_count.max(1))
                && acknowledged_prefixes.last().is_none_or(|last| !is_same_run(last, &run[0]));
            acknowledged_prefixes.extend(run);
        }
        if !is_canonical {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Self {
            sequence,
            previous,
            saved_sequence,
            move_count,
            requests_confirmation: flags & CONFIRMATION_FLAG != 0,
            acknowledged_ranges,
            has_monotonic_time: flags & MONOTONIC_TIME_FLAG != 0,
            is_latest_move: flags & LATEST_MOVE_FLAG != 0,
            unsaved_ranges,
            requested_sequence,
            acknowledged_prefixes,
        })
    }
}
