//! Messages, and their division into the parts that envelopes carry.

mod header;

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::header::{AcknowledgedPrefix, AcknowledgedRange, ConversationHeader, MessageReference};
use crate::define_bytes_type;
use crate::genesis::Coding;
use crate::hash::compute_truncated_hash;
use crate::seal_tag::SealTagKey;
use crate::time::Timestamp;

/// The longest message in bytes.
pub const MAX_MESSAGE_LENGTH: usize = 64 << 10;

define_bytes_type!(
    /// The identifier of a message, which both parties keep. Relays never see it.
    public MessageId, 16
);
define_bytes_type!(
    /// The sender's random secret of a message. The sender stores it until the message is confirmed and has expired.
    redacted MessageSeed, 16
);

/// The first bytes of a salted hash of a [`MessageId`].
pub type IdPrefix = [u8; 4];

/// Starts the body of a control message that lists its predecessors. It makes the length differ from that of an id.
const PREDECESSOR_LIST_TAG: u8 = 1;

impl MessageId {
    /// Returns this id's entry in the list of the notice `notice_id`. A thief lacks that id, so it cannot search for
    /// another message with the same entry.
    pub fn compute_prefix(&self, notice_id: MessageId) -> IdPrefix {
        compute_truncated_hash("gullwing/v3/predecessor", &(notice_id, self))
    }
}

/// Returns the body of a notice whose `previous` message, and those with the next lower numbers, have `prefixes`.
pub fn encode_predecessors(prefixes: &[IdPrefix]) -> Vec<u8> {
    if prefixes.is_empty() { Vec::new() } else { [&[PREDECESSOR_LIST_TAG], prefixes.as_flattened()].concat() }
}

impl MessageSeed {
    /// Returns the message's id.
    pub fn derive_id(&self) -> MessageId {
        MessageId(compute_truncated_hash("gullwing/v1/message-id", self))
    }

    /// Returns the key of the tags of all the message's envelopes.
    pub fn derive_tag_key(&self) -> SealTagKey {
        SealTagKey(compute_truncated_hash("gullwing/v1/seal-tag-key", self))
    }
}

/// What a message is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum MessageKind {
    /// The body is delivered to the application.
    Content,
    /// Only the header matters, for example to announce a new mailbox. Nothing is shown.
    Control,
}

/// The share of a message that one envelope carries.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MessagePart {
    /// The message's seed, which is kept when the message is sealed again.
    pub seed: MessageSeed,
    /// The message's kind.
    pub kind: MessageKind,
    /// When the sender claims to have written the message.
    pub sent_at: Timestamp,
    /// The index of this part, below `part_count`.
    pub part_index: u16,
    /// The number of parts of the message.
    pub part_count: u16,
    /// The message's bytes from offset `part_index * body_capacity`.
    pub body: Vec<u8>,
    /// Absent in a version 1 message.
    pub header: Option<ConversationHeader>,
}

impl MessagePart {
    /// Returns the id of the message that this control message withdraws. The header has that message's position.
    pub fn get_withdrawn_id(&self) -> Option<MessageId> {
        self.body.as_slice().try_into().ok().filter(|_| self.kind == MessageKind::Control).map(MessageId)
    }

    /// Returns the argument of [`encode_predecessors`], if this is a control message with such a body.
    pub fn decode_predecessors(&self) -> Option<&[IdPrefix]> {
        let bytes = self.body.strip_prefix(&[PREDECESSOR_LIST_TAG]).filter(|_| self.kind == MessageKind::Control)?;
        let (prefixes, remainder) = bytes.as_chunks();
        remainder.is_empty().then_some(prefixes)
    }

    /// Returns whether this can be a part of a message of at most [`MAX_MESSAGE_LENGTH`] bytes.
    pub(crate) fn is_valid(&self, coding: Coding) -> bool {
        let capacity = coding.body_capacity();
        self.part_index < self.part_count
            && self.body.len() <= capacity
            && usize::from(self.part_count - 1) * capacity < MAX_MESSAGE_LENGTH
            && usize::from(self.part_index) * capacity + self.body.len() <= MAX_MESSAGE_LENGTH
    }
}

impl fmt::Debug for MessagePart {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "MessagePart(part_index={}, part_count={}, <redacted>)", self.part_index, self.part_count)
    }
}

/// A message that exceeds [`MAX_MESSAGE_LENGTH`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the message has {length} bytes, expected at most {MAX_MESSAGE_LENGTH}")]
pub struct MessageTooLong {
    /// The message's length in bytes.
    pub length: usize,
}

/// Divides `body` into one or more parts without a header. `coding` must have passed
/// [`crate::coding::validate_coding`].
pub fn split_message(
    seed: MessageSeed,
    kind: MessageKind,
    sent_at: Timestamp,
    body: &[u8],
    coding: Coding,
) -> Result<Vec<MessagePart>, MessageTooLong> {
    if body.len() > MAX_MESSAGE_LENGTH {
        return Err(MessageTooLong { length: body.len() });
    }
    let chunks = if body.is_empty() { vec![body] } else { body.chunks(coding.body_capacity()).collect() };
    let part_count = u16::try_from(chunks.len()).expect("a valid coding needs at most 256 parts");
    let build_part = |(part_index, chunk): (u16, &[u8])| MessagePart {
        seed,
        kind,
        sent_at,
        part_index,
        part_count,
        body: chunk.to_vec(),
        header: None,
    };
    Ok((0..).zip(chunks).map(build_part).collect())
}
