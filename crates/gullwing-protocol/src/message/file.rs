//! A file travels as chunks and one descriptor, each of which is a message.

use borsh::{BorshDeserialize, BorshSerialize};

use super::MessageId;
use crate::coding::Coding;
use crate::hash::compute_hash;

/// The longest file in bytes.
pub const MAX_FILE_LENGTH: usize = 10 << 20;
/// The encoded length of a [`FileChunk`] without its bytes.
const CHUNK_OVERHEAD: usize = 24;
/// The bytes of each chunk but the last. With 3 of 5 they fill 16 envelopes, which bounds what a lost one costs.
pub const CHUNK_LENGTH: usize = (16 << 10) - CHUNK_OVERHEAD;

/// The body of a [`super::MessageKind::FILE`].
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FileDescriptor {
    /// Chosen by the sender, so it is no safe path.
    pub name: String,
    /// Chosen by the sender, so it may be false.
    pub media_type: String,
    /// At most [`MAX_FILE_LENGTH`].
    pub length: u32,
    /// The result of [`compute_file_hash`].
    pub hash: [u8; 32],
}

impl FileDescriptor {
    /// Returns the descriptor in `body`, if that is a valid one.
    pub fn decode(body: &[u8]) -> Option<Self> {
        borsh::from_slice::<Self>(body).ok().filter(|descriptor| descriptor.length as usize <= MAX_FILE_LENGTH)
    }

    /// Returns the number of chunks, which is 0 for an empty file.
    pub fn count_chunks(&self) -> u32 {
        self.length.div_ceil(CHUNK_LENGTH as u32)
    }
}

/// The body of a [`super::MessageKind::FILE_CHUNK`].
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FileChunk {
    /// The message with the file's descriptor. Only its sender and its recipient know that id.
    pub descriptor_id: MessageId,
    /// The bytes start at `index * CHUNK_LENGTH`.
    pub index: u16,
    /// That of the file, for showing the progress before the descriptor arrives. Zero from release 0.4.0, whose `index`
    /// took these bytes too.
    pub chunk_count: u16,
    /// At most [`CHUNK_LENGTH`].
    pub bytes: Vec<u8>,
}

impl FileChunk {
    /// Returns the chunk whose body starts with `prefix`, without its bytes, if that can be one of a valid file.
    pub fn decode_prefix(mut prefix: &[u8]) -> Option<Self> {
        let (descriptor_id, index, chunk_count) = BorshDeserialize::deserialize(&mut prefix).ok()?;
        Some(Self { descriptor_id, index, chunk_count, bytes: Vec::new() }).filter(Self::is_valid)
    }

    /// Returns the chunk in `body`, if that can be one of a valid file.
    pub fn decode(body: &[u8]) -> Option<Self> {
        borsh::from_slice(body).ok().filter(Self::is_valid)
    }

    fn is_valid(&self) -> bool {
        let max_count = MAX_FILE_LENGTH.div_ceil(CHUNK_LENGTH);
        let chunk_count = if self.chunk_count == 0 { max_count } else { self.chunk_count.into() };
        self.bytes.len() <= CHUNK_LENGTH && usize::from(self.index) < chunk_count && chunk_count <= max_count
    }
}

/// Returns the share of `bytes` in [`compute_file_hash`].
pub fn compute_chunk_hash(bytes: &[u8]) -> [u8; 32] {
    compute_hash("gullwing/v4/file-chunk", &bytes)
}

/// Returns the hash of the file of `length` bytes whose chunks have `chunk_hashes`.
pub fn compute_file_hash(length: usize, chunk_hashes: &[[u8; 32]]) -> [u8; 32] {
    compute_hash("gullwing/v4/file", &(length as u64, chunk_hashes))
}

/// Returns the envelopes of the chunks of a file of `length` bytes, and one for its descriptor.
pub fn count_file_envelopes(length: usize, coding: Coding) -> usize {
    let count_envelopes = |length: usize| (length + CHUNK_OVERHEAD).div_ceil(coding.body_capacity());
    let last_count = if length.is_multiple_of(CHUNK_LENGTH) { 0 } else { count_envelopes(length % CHUNK_LENGTH) };
    length / CHUNK_LENGTH * count_envelopes(CHUNK_LENGTH) + last_count + 1
}
