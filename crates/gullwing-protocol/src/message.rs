//! Messages, and their division into the parts that envelopes carry.

mod file;
mod group;
mod header;
mod instruction;

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::file::{
    CHUNK_LENGTH, FileChunk, FileDescriptor, MAX_FILE_LENGTH, compute_chunk_hash, compute_file_hash,
    count_file_envelopes,
};
pub use self::group::{
    GroupSettings, GroupUpdate, ListScope, MemberEntry, MemberReport, MembershipId, Removal, RemovalSecret,
};
pub use self::header::{
    AcknowledgedRange, ConversationHeader, GroupId, MAX_MANDATORY_HEADER_LENGTH, MessageReference,
    StreamAcknowledgement, StreamEnd, StreamId, StreamQuery,
};
pub use self::instruction::{Instruction, TimerSetting};
use crate::coding::Coding;
use crate::define_bytes_type;
use crate::hash::compute_truncated_hash;
use crate::seal_tag::SealTagKey;
use crate::time::Timestamp;

/// The longest message in bytes.
pub const MAX_MESSAGE_LENGTH: usize = 64 << 10;
/// The encoded length of a [`MessagePart`] without its body and header.
pub const PART_OVERHEAD: usize = 31;

define_bytes_type!(
    /// The identifier of a message, which both parties keep. Relays never see it.
    public MessageId, 16
);
define_bytes_type!(
    /// The sender's random secret of a message. The sender stores it until the message is confirmed and has expired.
    redacted MessageSeed, 16
);

impl MessageSeed {
    /// Returns the message's id.
    pub fn derive_id(&self) -> MessageId {
        MessageId(compute_truncated_hash("gullwing/v1/message-id", self))
    }

    /// Returns the seed of the chunk with `index` of this message's file.
    pub fn derive_chunk_seed(&self, index: u32) -> Self {
        Self(compute_truncated_hash("gullwing/v4/chunk-seed", &(self, index)))
    }

    /// Returns the key of the tags of all the message's envelopes.
    pub fn derive_tag_key(&self) -> SealTagKey {
        SealTagKey(compute_truncated_hash("gullwing/v1/seal-tag-key", self))
    }
}

/// What a message's body is. Every value other than [`Self::CONTROL`] is content, which a client stores and
/// acknowledges even if it cannot display it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MessageKind(pub u8);

impl MessageKind {
    /// The bytes that a user has written.
    pub const TEXT: Self = Self(0);
    /// Only the envelope's route and header matter. Nothing is shown.
    pub const CONTROL: Self = Self(1);
    /// An [`Instruction`].
    pub const INSTRUCTION: Self = Self(2);
    /// A [`FileDescriptor`].
    pub const FILE: Self = Self(3);
    /// A [`FileChunk`].
    pub const FILE_CHUNK: Self = Self(4);

    /// Returns whether the message has a body and a sequence number.
    pub fn is_content(self) -> bool {
        self != Self::CONTROL
    }
}

/// The rule by which a message was divided. Parts of different formats must not be joined.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum PartFormat {
    /// The body capacity of the envelope formats 1 to 3.
    Legacy,
    /// [`Coding::body_capacity`].
    #[default]
    Version4,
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
    #[borsh(serialize_with = "write_body", deserialize_with = "read_body")]
    pub body: Vec<u8>,
    /// Each part has as much of the message's header as fits beside its body.
    pub header: ConversationHeader,
    /// Not encoded, because the envelope's format implies it.
    #[borsh(skip)]
    pub format: PartFormat,
}

/// Writes `body` after its length as a `u16`.
pub(crate) fn write_body(body: &[u8], writer: &mut impl io::Write) -> io::Result<()> {
    u16::try_from(body.len()).map_err(io::Error::other)?.serialize(writer)?;
    writer.write_all(body)
}

pub(crate) fn read_body(reader: &mut impl io::Read) -> io::Result<Vec<u8>> {
    let mut body = vec![0; u16::deserialize_reader(reader)?.into()];
    reader.read_exact(&mut body).map(|()| body)
}

impl MessagePart {
    /// Returns whether this can be a part of a message of at most [`MAX_MESSAGE_LENGTH`] bytes, whose parts have at
    /// most `capacity` bytes.
    pub(crate) fn is_valid(&self, capacity: usize) -> bool {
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

/// Divides `body` into one or more parts with the default header. `coding` must have passed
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
        header: ConversationHeader::default(),
        format: PartFormat::default(),
    };
    Ok((0..).zip(chunks).map(build_part).collect())
}
