//! Which audited leaves are paid for, and the arithmetic of credit.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::receipt::compute_nullifier;

use crate::audit::{Challenge, VerifiedLeaf};
use crate::rules::Rules;

/// What the state keeps of a verified leaf. It has the 32 bytes of the nullifier that [`Rules::V1`] keeps instead,
/// and a nullifier that is read as one conflicts only with an equal nullifier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct LeafDigest {
    /// The end of the token id, whose start is the same throughout a bucket.
    token_suffix: [u8; 15],
    manifest_hash: [u8; 16],
    fragment_index: u8,
}

impl LeafDigest {
    pub(super) fn new(leaf: &VerifiedLeaf, rules: Rules) -> Self {
        let &VerifiedLeaf { token_id, manifest_hash, fragment_index } = leaf;
        if rules == Rules::V1 {
            return borsh::from_slice(&compute_nullifier(&token_id, fragment_index).0).expect("both have 32 bytes");
        }
        Self { token_suffix: *token_id.0.last_chunk().expect("a token id has 32 bytes"), manifest_hash, fragment_index }
    }
}

/// Returns the number of payable leaves of each of `claims`, whose operators are `operators`.
///
/// A token with two manifests pays nobody, and neither does a fragment in two claims. Of the other leaves of a token,
/// each operator is paid for one.
pub(super) fn count_payable_leaves<'a>(
    claims: impl Iterator<Item = impl Iterator<Item = &'a LeafDigest>>,
    operators: &[impl PartialEq],
) -> Vec<u32> {
    let mut leaves: Vec<_> =
        claims.enumerate().flat_map(|(claim_index, leaves)| leaves.map(move |leaf| (*leaf, claim_index))).collect();
    leaves.sort_unstable();
    let mut counts = vec![0; operators.len()];
    for token_leaves in leaves.chunk_by(|(left, _), (right, _)| left.token_suffix == right.token_suffix) {
        if token_leaves.iter().any(|(leaf, _)| leaf.manifest_hash != token_leaves[0].0.manifest_hash) {
            continue;
        }
        let mut paid_operators = Vec::new();
        for copies in token_leaves.chunk_by(|(left, _), (right, _)| left == right) {
            if let &[(_, claim_index)] = copies
                && !paid_operators.contains(&&operators[claim_index])
            {
                paid_operators.push(&operators[claim_index]);
                counts[claim_index] += 1;
            }
        }
    }
    counts
}

/// What a passing claim has shown.
pub(super) struct Entitlement {
    pub unique_leaf_count: u32,
    /// The claim's leaf count under [`Rules::V1`]. Such a limit underpays a claim with few leaves in the bucket.
    pub max_credit: Option<u32>,
}

/// Returns each claim's `payout × unique leaves / rate`, scaled down if the total exceeds the payout share of
/// `escrow`. The credits sum to at most `escrow`.
///
/// Rounding down would pay nothing for one receipt, and rounding up would make it free. So the running total is
/// rounded down from an offset that the beacon draws, which gives each claim its exact amount in expectation.
pub(super) fn compute_credits(
    entitlements: &[Entitlement],
    escrow: u64,
    challenge: &Challenge,
    payout_percent: u8,
) -> Vec<u64> {
    // Amounts are in hundredths of a unit.
    let amounts = entitlements.iter().map(|entitlement| {
        let estimate = u128::from(entitlement.unique_leaf_count) << challenge.bucket_bit_count;
        let max_amount = entitlement.max_credit.map_or(u128::MAX, |credit| 100 * u128::from(credit));
        (estimate * u128::from(payout_percent)).min(max_amount)
    });
    let (total, limit) = (amounts.clone().sum::<u128>(), u128::from(escrow) * u128::from(payout_percent));
    let hash = compute_hash("gullwing/v1/credit-rounding", &challenge.beacon);
    let mut remainder = u128::from_le_bytes(std::array::from_fn(|index| hash[index])) % 100;
    let round_amount = |amount| {
        let sum = remainder + if total > limit { amount * limit / total } else { amount };
        remainder = sum % 100;
        (sum / 100) as u64
    };
    amounts.map(round_amount).collect()
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::genesis::{GroupSignature, Parameters};
    use gullwing_protocol::time::{Calendar, Timestamp};
    use rand::rngs::StdRng;
    use rand::{RngExt as _, SeedableRng as _};

    use super::*;
    use crate::audit::compute_key_bit_count;

    const RELAY_COUNT: usize = 1_000;
    const EPOCH_ESCROW: u64 = 1_250_000_000;
    const SETTLEMENT_COUNT: u64 = 400;

    /// Returns the credit for a key whose `token_count` tokens are all delivered, which leaves no unused escrow.
    fn simulate_settlement(token_count: u64, parameters: &Parameters, rng: &mut StdRng) -> u64 {
        let bucket_bit_count = compute_key_bit_count(5 * token_count, EPOCH_ESCROW, parameters.audit_budget);
        let mut entitlements: Vec<_> =
            (0..RELAY_COUNT).map(|_| Entitlement { unique_leaf_count: 0, max_credit: None }).collect();
        // The distance from one token of the bucket to the next is geometric.
        let miss_probability = 1.0 - 0.5_f64.powi(bucket_bit_count.into());
        let mut token_number = 0;
        loop {
            token_number += 1 + rng.random::<f64>().log(miss_probability) as u64;
            if token_number > token_count {
                break;
            }
            for relay_index in rand::seq::index::sample(rng, RELAY_COUNT, 5) {
                entitlements[relay_index].unique_leaf_count += 1;
            }
        }
        let challenge = Challenge { beacon: GroupSignature(rng.random()), bucket_bit_count, token_count };
        compute_credits(&entitlements, 5 * token_count, &challenge, parameters.payout_percent).iter().sum()
    }

    #[test]
    fn expected_pay_is_within_two_percent_of_nominal_for_a_key_of_any_size() {
        let (parameters, mut rng) = (Parameters::new(Calendar::new(Timestamp(0), 1_000)), StdRng::seed_from_u64(0));
        for token_count in [3, 100, 2_000, 2_100, 25_000, 34_000, 1_080_000, 10_000_000] {
            let credit: u64 =
                (0..SETTLEMENT_COUNT).map(|_| simulate_settlement(token_count, &parameters, &mut rng)).sum();
            let pay_per_receipt = credit as f64 / (5 * token_count * SETTLEMENT_COUNT) as f64;
            println!("token_count={token_count} pay_per_receipt={pay_per_receipt:.4}");
            assert!((pay_per_receipt / 0.9 - 1.0).abs() < 0.02);
        }
    }
}
