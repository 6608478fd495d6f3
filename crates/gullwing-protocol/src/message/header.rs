//! The fields that number the messages of a conversation and acknowledge them.
//!
//! Every list states only positive facts, so a header that lacks entries, or arrives late, is still true.

use std::io;
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use super::MessageId;
use crate::define_bytes_type;

/// The longest encoding of a header whose lists are empty.
pub const MAX_MANDATORY_HEADER_LENGTH: usize = 73;

define_bytes_type!(
    /// The random identifier of one numbering of a sender's messages in one conversation.
    public StreamId, 8
);
define_bytes_type!(
    /// The identifier of a group conversation, which its members share.
    public GroupId, 16
);

impl StreamId {
    /// The stream of all messages in envelopes of the formats 1 to 3.
    pub const LEGACY: Self = Self([0; 8]);
}

impl MessageId {
    /// Returns this id's share of [`AcknowledgedRange::id_checksum`].
    pub fn get_checksum_term(&self) -> u64 {
        u128::from_le_bytes(self.0) as u64
    }
}

/// A message and its number in a stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct MessageReference {
    /// The sequence number, from 1. Only two copies of one data directory use a number twice.
    pub sequence: u32,
    /// The message's id.
    pub id: MessageId,
}

/// The highest sequence number of a stream that its sender knew when it started the next one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamEnd {
    /// The closed stream.
    pub stream_id: StreamId,
    /// 0 if the sender knew no message of it.
    pub sequence: u32,
}

/// States that the messages of a closed stream from `first_sequence` to `last_message` were saved, and requests an
/// [`AcknowledgedRange`] that ends at `last_message`. A restored sender cannot verify one that ends later.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamQuery {
    /// The closed stream.
    pub stream_id: StreamId,
    /// The sequence number of the first message.
    pub first_sequence: u32,
    /// The stream's last unconfirmed message.
    pub last_message: MessageReference,
}

/// Consecutive messages that the header's sender has received.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcknowledgedRange {
    /// The sequence number of the first message.
    pub first_sequence: u32,
    /// The sequence number of the last message.
    pub last_sequence: u32,
    /// The XOR of each message's [`MessageId::get_checksum_term`]. It distinguishes messages with equal numbers.
    pub id_checksum: u64,
}

/// What the header's sender has received of one of the recipient's streams.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StreamAcknowledgement {
    /// The recipient's stream.
    pub stream_id: StreamId,
    /// `ranges` has every received message above this sequence number.
    pub omitted_sequence: u32,
    /// In descending order of their last sequence numbers.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub ranges: Vec<AcknowledgedRange>,
    /// The numbers that were stated as saved, and that a later complete poll did not find, in descending order.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub missing_ranges: Vec<RangeInclusive<u32>>,
}

impl StreamAcknowledgement {
    fn count_entries(&self) -> usize {
        self.ranges.len() + self.missing_ranges.len()
    }

    /// Removes the entry with the lowest sequence numbers.
    fn pop_entry(&mut self) {
        let missing_sequence = self.missing_ranges.last().map_or(u32::MAX, |range| *range.end());
        match self.ranges.pop_if(|range| range.last_sequence <= missing_sequence) {
            Some(range) => self.omitted_sequence = self.omitted_sequence.max(range.last_sequence),
            None => _ = self.missing_ranges.pop(),
        }
    }
}

/// A message's position in its conversation, and what its sender has saved and received there.
///
/// The default is the header of a format 1 message, which has no number and states nothing.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ConversationHeader {
    /// The stream of `sequence`, `previous` and `saved_ranges`.
    pub stream_id: StreamId,
    /// The sequence number, or 0 for a control message.
    pub sequence: u32,
    /// The message with the next lower number, or in a control message the last saved one.
    pub previous: Option<MessageReference>,
    /// The stream that this one continues. A content message omits it once this stream is acknowledged.
    pub predecessor: Option<StreamEnd>,
    /// Whether the recipient should send its acknowledgements even if it does not reply.
    pub requests_confirmation: bool,
    /// The group to which the message was written.
    pub group_id: Option<GroupId>,
    /// After how many seconds the sender wants the message to be deleted.
    pub timer_seconds: Option<u32>,
    /// Numbers whose messages were saved before this one was sealed, in descending order.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub saved_ranges: Vec<RangeInclusive<u32>>,
    /// One per closed stream with unconfirmed messages, the latest first.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub queries: Vec<StreamQuery>,
    /// The most recently used stream first.
    #[borsh(serialize_with = "write_list", deserialize_with = "read_list")]
    pub acknowledgements: Vec<StreamAcknowledgement>,
    /// Whether the sender has received nothing of a stream that `acknowledgements` omits.
    pub has_all_streams: bool,
}

impl Default for ConversationHeader {
    fn default() -> Self {
        Self {
            stream_id: StreamId::LEGACY,
            sequence: 0,
            previous: None,
            predecessor: None,
            requests_confirmation: false,
            group_id: None,
            timer_seconds: None,
            saved_ranges: Vec::new(),
            queries: Vec::new(),
            acknowledgements: Vec::new(),
            has_all_streams: false,
        }
    }
}

impl ConversationHeader {
    /// Removes list entries until the whole encoding has at most `max_length` bytes, or the lists are empty. The longest
    /// list loses its last entry first.
    pub fn truncate_lists(&mut self, max_length: usize) {
        while !borsh::object_length(self).is_ok_and(|length| length <= max_length) {
            let longest = self.acknowledgements.iter_mut().max_by_key(|stream| stream.count_entries());
            if let Some(stream) = longest.filter(|stream| stream.count_entries() > self.saved_ranges.len().max(1)) {
                stream.pop_entry();
            } else if self.saved_ranges.len() > 1 {
                self.saved_ranges.pop();
            } else if !self.queries.is_empty() && self.queries.len() >= self.acknowledgements.len() {
                self.queries.pop();
            } else if self.acknowledgements.pop().is_some() {
                self.has_all_streams = false;
            } else if self.saved_ranges.pop().is_none() {
                return;
            }
        }
    }
}

fn write_list<T: BorshSerialize>(items: &[T], writer: &mut impl io::Write) -> io::Result<()> {
    let item_count = items.len();
    u8::try_from(item_count)
        .map_err(|_| io::Error::other(format!("item_count is {item_count}, expected at most 255")))?
        .serialize(writer)?;
    items.iter().try_for_each(|item| item.serialize(writer))
}

fn read_list<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    (0..u8::deserialize_reader(reader)?).map(|_| T::deserialize_reader(reader)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_header(stream_count: u8, range_count: u32) -> ConversationHeader {
        let sequences = (1..=range_count).rev().map(|index| 2 * index);
        let build_range =
            |sequence| AcknowledgedRange { first_sequence: sequence, last_sequence: sequence, id_checksum: 1 };
        let build_stream = |index| StreamAcknowledgement {
            stream_id: StreamId([index; 8]),
            omitted_sequence: 0,
            ranges: sequences.clone().map(build_range).collect(),
            missing_ranges: sequences.clone().skip(1).map(|sequence| sequence + 1..=sequence + 1).collect(),
        };
        ConversationHeader {
            previous: Some(MessageReference { sequence: 1, id: MessageId([1; 16]) }),
            saved_ranges: sequences.clone().map(|sequence| sequence..=sequence).collect(),
            acknowledgements: (0..stream_count).map(build_stream).collect(),
            has_all_streams: true,
            ..ConversationHeader::default()
        }
    }

    #[test]
    fn a_header_without_lists_has_at_most_the_mandatory_length() {
        let mut header = ConversationHeader {
            predecessor: Some(StreamEnd { stream_id: StreamId::LEGACY, sequence: 1 }),
            group_id: Some(GroupId([1; 16])),
            timer_seconds: Some(1),
            ..build_header(3, 3)
        };
        header.truncate_lists(0);
        assert_eq!(borsh::object_length(&header).unwrap(), MAX_MANDATORY_HEADER_LENGTH);
    }

    #[test]
    fn a_truncated_header_marks_every_range_that_it_omits() {
        for (stream_count, range_count) in [(1, 1), (1, 300), (5, 20)] {
            let full_header = build_header(stream_count, range_count);
            for max_length in (79..1100).step_by(51) {
                let mut header = full_header.clone();
                header.truncate_lists(max_length);
                let bytes = borsh::to_vec(&header).unwrap();
                assert!(bytes.len() <= max_length && !header.saved_ranges.is_empty(), "max_length={max_length}");
                assert_eq!(borsh::from_slice::<ConversationHeader>(&bytes).unwrap(), header);
                assert_eq!(header.has_all_streams, header.acknowledgements.len() == usize::from(stream_count));
                assert!(!header.acknowledgements[0].ranges.is_empty(), "max_length={max_length}");
                for (stream, full_stream) in header.acknowledgements.iter().zip(&full_header.acknowledgements) {
                    let ranges =
                        full_stream.ranges.iter().filter(|range| range.last_sequence > stream.omitted_sequence);
                    assert_eq!(stream.ranges, Vec::from_iter(ranges.copied()));
                }
            }
        }
    }
}
