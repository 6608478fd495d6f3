//! The digests of a key's earlier tokens, which are kept on disk so that a retry is free until the key expires.
//!
//! The file `digests-<epoch>` is a sequence of segments, each with one generation's digests in ascending order. The
//! accounts hold the segments' indexes. Digests are keyed, so damage can hide one but cannot make a new token free.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Epoch;
use gullwing_runtime::disk::File;

use crate::accounts::TokenDigest;

const DIGEST_LENGTH: usize = size_of::<TokenDigest>();
/// The number of bytes that a lookup reads from one segment.
const BLOCK_LENGTH: usize = 4096;

pub(crate) fn get_file_name(epoch: Epoch) -> String {
    format!("digests-{epoch}")
}

pub(crate) fn encode_segment(digests: &BTreeSet<TokenDigest>) -> Vec<u8> {
    digests.iter().flat_map(|digest| digest.to_le_bytes()).collect()
}

/// The index of one segment.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Segment {
    start_offset: u64,
    pub(crate) end_offset: u64,
    /// The lowest digest of each block.
    first_digests: Vec<TokenDigest>,
}

impl Segment {
    pub(crate) fn new(start_offset: u64, digests: &BTreeSet<TokenDigest>) -> Self {
        Self {
            start_offset,
            end_offset: start_offset + (digests.len() * DIGEST_LENGTH) as u64,
            first_digests: digests.iter().copied().step_by(BLOCK_LENGTH / DIGEST_LENGTH).collect(),
        }
    }

    pub(crate) fn contains_digest(&self, file: &dyn File, digest: TokenDigest) -> io::Result<bool> {
        let Some(block_index) = self.first_digests.partition_point(|first| *first <= digest).checked_sub(1) else {
            return Ok(false);
        };
        let offset = self.start_offset + (block_index * BLOCK_LENGTH) as u64;
        let block = &mut [0; BLOCK_LENGTH][..(self.end_offset - offset).min(BLOCK_LENGTH as u64) as usize];
        file.read_exact_at(block, offset)?;
        Ok(block.as_chunks().0.contains(&digest.to_le_bytes()))
    }
}
