//! The search for one-time keys whose token ids have a given prefix.
//!
//! A fleet day needs 240 million candidates. They are the consecutive multiples of the base point, which cost one
//! point addition each. Their private scalars are small integers, which makes no difference to verification.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::{EdwardsPoint, Scalar};
use gullwing_ledger::executor::{ThreadExecutor, map_items};
use gullwing_ledger::trie::{Key, KeyPrefix};
use gullwing_protocol::token::{IssuerKeyId, MODULUS_LENGTH, Token};

/// The number of points that share one field inversion.
const BATCH_LENGTH: u64 = 4096;
const BATCHES_PER_ROUND: u64 = 256;

/// Visits ever larger scalars of one issuer key's tokens.
pub(super) struct KeySearch {
    issuer_key_id: IssuerKeyId,
    next_scalar: u64,
}

impl KeySearch {
    pub(crate) fn new(issuer_key_id: IssuerKeyId) -> Self {
        Self { issuer_key_id, next_scalar: 1 }
    }

    fn compute_token_ids(&self, scalars: Range<u64>) -> impl Iterator<Item = (u64, Key)> {
        let first_point = EdwardsPoint::mul_base(&Scalar::from(scalars.start));
        let points = std::iter::successors(Some(first_point), |point| Some(point + ED25519_BASEPOINT_POINT));
        let keys = EdwardsPoint::compress_batch_alloc(&points.take(scalars.clone().count()).collect::<Vec<_>>());
        let build_token =
            |one_time_key| Token { issuer_key_id: self.issuer_key_id, one_time_key, signature: [0; MODULUS_LENGTH] };
        scalars.zip(keys.into_iter().map(move |key| build_token(key.0).compute_id().0))
    }

    /// Returns the scalars of the next round that `is_match` accepts, given their token ids.
    fn search_round(&mut self, is_match: impl Fn(u64, &Key) -> bool + Sync) -> Vec<u64> {
        let starts: Vec<_> = (0..BATCHES_PER_ROUND).map(|index| self.next_scalar + index * BATCH_LENGTH).collect();
        self.next_scalar += BATCHES_PER_ROUND * BATCH_LENGTH;
        let search_batch = |&start: &u64| -> Vec<_> {
            let candidates = self.compute_token_ids(start..start + BATCH_LENGTH);
            candidates.filter(|(scalar, token_id)| is_match(*scalar, token_id)).map(|(scalar, _)| scalar).collect()
        };
        map_items(&ThreadExecutor::default(), &starts, search_batch).concat()
    }

    /// Returns the scalars of `token_count` tokens whose ids have `prefix`.
    pub(crate) fn find_scalars(&mut self, prefix: &KeyPrefix, token_count: usize) -> Vec<u64> {
        let rounds = std::iter::repeat_with(|| self.search_round(|_, token_id| prefix.contains(token_id)));
        rounds.flatten().take(token_count).collect()
    }

    /// Finds one token for every prefix of `bit_count` bits.
    pub(crate) fn build_table(&mut self, bit_count: u32) -> ScalarTable {
        let table = ScalarTable((0..1 << bit_count).map(|_| AtomicU64::new(0)).collect());
        let mut missing_count = table.0.len();
        while missing_count > 0 {
            missing_count -=
                self.search_round(|scalar, id| table.get_cell(id).swap(scalar, Ordering::Relaxed) == 0).len();
        }
        table
    }
}

/// One token's scalar for each token id prefix of a fixed length.
pub(super) struct ScalarTable(Vec<AtomicU64>);

impl ScalarTable {
    fn get_cell(&self, key: &Key) -> &AtomicU64 {
        let leading_bits = u64::from_be_bytes(std::array::from_fn(|index| key[index]));
        &self.0[leading_bits.unbounded_shr(u64::BITS - self.0.len().ilog2()) as usize]
    }

    /// `prefix` is no longer than the table's prefixes.
    pub(crate) fn get_scalar(&self, prefix: &KeyPrefix) -> u64 {
        self.get_cell(&prefix.key).load(Ordering::Relaxed)
    }
}
