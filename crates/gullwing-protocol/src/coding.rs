//! The systematic Reed-Solomon code over GF(2^8), and the lengths that follow from k and n.

use std::sync::OnceLock;

use borsh::{BorshDeserialize, BorshSerialize};
use reed_solomon_erasure::galois_8::{self, ReedSolomon};
use serde::{Deserialize, Serialize};

use crate::verification::check_condition;

/// The longest encoding of a request or response that fits a cell, in bytes.
pub const MAX_PAYLOAD_LENGTH: usize = 1240;
/// The bytes of an envelope that are not available to the message.
pub(crate) const ENVELOPE_OVERHEAD: usize = 386;
/// The encoded length of a put, without its shard and the entries of its two hash lists.
const PUT_OVERHEAD: usize = 470;
/// One receipt hash and one fragment hash.
const MANIFEST_LENGTH_PER_FRAGMENT: usize = 60;
/// With more fragments, the manifest would leave no bytes for a shard.
pub const MAX_FRAGMENT_COUNT: usize = (MAX_PAYLOAD_LENGTH - PUT_OVERHEAD) / MANIFEST_LENGTH_PER_FRAGMENT;
/// The least message bytes per envelope. It bounds a 64 KiB message to 256 tokens.
const MIN_BODY_CAPACITY: usize = 256;

/// The k-of-n erasure code.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Coding {
    /// k: the number of fragments that rebuild an envelope.
    pub required_count: u8,
    /// n: the number of fragments of an envelope.
    pub fragment_count: u8,
}

/// Unsupported parameters or indexes of the code.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum CodingError {
    /// With k = 1 each relay would hold a whole envelope, and with k = n no loss is tolerated.
    #[error("required_count={}, fragment_count={}: expected 2 <= required_count < fragment_count", .0.required_count, .0.fragment_count)]
    InvalidCounts(Coding),
    /// The manifest's hashes leave too little of a cell for the shard.
    #[error(
        "required_count={}, fragment_count={}: an envelope would carry {} message bytes, expected at least {MIN_BODY_CAPACITY}",
        .0.required_count, .0.fragment_count, .0.body_capacity()
    )]
    EnvelopeTooSmall(Coding),
    /// The shards do not determine an envelope.
    #[error("expected {} shards of equal length with distinct indexes below {}", .0.required_count, .0.fragment_count)]
    InvalidShards(Coding),
}

impl Coding {
    /// Returns the length of a fragment's data, with which a put exactly fills a cell.
    pub fn shard_length(self) -> usize {
        (MAX_PAYLOAD_LENGTH - PUT_OVERHEAD)
            .saturating_sub(MANIFEST_LENGTH_PER_FRAGMENT * usize::from(self.fragment_count))
    }

    /// Returns the length of every sealed envelope.
    pub fn envelope_length(self) -> usize {
        self.shard_length() * usize::from(self.required_count)
    }

    /// Returns the most message bytes in one envelope.
    pub fn body_capacity(self) -> usize {
        self.envelope_length().saturating_sub(ENVELOPE_OVERHEAD)
    }
}

/// Checks that a network can use `coding`.
pub fn validate_coding(coding: Coding) -> Result<(), CodingError> {
    check_condition((2..coding.fragment_count).contains(&coding.required_count), CodingError::InvalidCounts(coding))?;
    check_condition(coding.body_capacity() >= MIN_BODY_CAPACITY, CodingError::EnvelopeTooSmall(coding))
}

/// Returns the shared codec of `coding`. Building one inverts a matrix.
fn get_codec(coding: Coding) -> Result<&'static ReedSolomon, CodingError> {
    static CODECS: [[OnceLock<ReedSolomon>; MAX_FRAGMENT_COUNT]; MAX_FRAGMENT_COUNT] =
        [const { [const { OnceLock::new() }; _] }; _];
    validate_coding(coding)?;
    let [data_count, parity_count] =
        [coding.required_count, coding.fragment_count - coding.required_count].map(usize::from);
    let build_codec = || ReedSolomon::new(data_count, parity_count).expect("both counts are positive and small");
    Ok(CODECS[data_count][parity_count].get_or_init(build_codec))
}

/// Returns all n shards of the codeword that the k `(index, shard)` pairs of `known_shards` determine.
pub(crate) fn complete_shards(
    coding: Coding,
    known_shards: impl IntoIterator<Item = (u8, Vec<u8>)>,
) -> Result<Vec<Vec<u8>>, CodingError> {
    let codec = get_codec(coding)?;
    let mut shards = vec![None; coding.fragment_count.into()];
    for (index, shard) in known_shards.into_iter().take(coding.required_count.into()) {
        *shards.get_mut(usize::from(index)).ok_or(CodingError::InvalidShards(coding))? = Some(shard);
    }
    codec.reconstruct(&mut shards).map_err(|_| CodingError::InvalidShards(coding))?;
    Ok(shards.into_iter().flatten().collect())
}

/// Returns the shard at `index` of `data`, which is padded with zeros to a multiple of k bytes.
pub(crate) fn compute_shard(coding: Coding, mut data: Vec<u8>, index: u8) -> Result<Vec<u8>, CodingError> {
    validate_coding(coding)?;
    let shard_length = data.len().div_ceil(coding.required_count.into());
    data.resize(shard_length * usize::from(coding.required_count), 0);
    if let Some(slice) = data.chunks(shard_length).nth(index.into()) {
        return Ok(slice.to_vec());
    }
    let shards = complete_shards(coding, (0..).zip(data.chunks(shard_length).map(<[u8]>::to_vec)))?;
    shards.into_iter().nth(index.into()).ok_or(CodingError::InvalidShards(coding))
}

/// Returns one coefficient for each of the k `holder_indexes`, such that the shard at `missing_index` is the
/// XOR of each holder's [`multiply_shard`].
pub fn compute_repair_coefficients(
    coding: Coding,
    holder_indexes: &[u8],
    missing_index: u8,
) -> Result<Vec<u8>, CodingError> {
    let holder_count = holder_indexes.len();
    check_condition(holder_count == usize::from(coding.required_count), CodingError::InvalidShards(coding))?;
    // The code is linear in each byte position, so decoding unit vectors yields the coefficients.
    let unit_vectors = (0..holder_count).map(|row| (0..holder_count).map(|column| u8::from(row == column)).collect());
    let shards = complete_shards(coding, holder_indexes.iter().copied().zip(unit_vectors))?;
    shards.into_iter().nth(missing_index.into()).ok_or(CodingError::InvalidShards(coding))
}

/// Multiplies each byte of `shard` by `coefficient` in the code's field.
pub fn multiply_shard(coefficient: u8, shard: &[u8]) -> Vec<u8> {
    shard.iter().map(|&byte| galois_8::mul(coefficient, byte)).collect()
}
