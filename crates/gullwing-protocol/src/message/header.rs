//! The fields that order the messages of a conversation and acknowledge them.

use borsh::{BorshDeserialize, BorshSerialize};

use super::MessageId;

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

/// A message's position in its conversation, and what its sender has received there.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
}
