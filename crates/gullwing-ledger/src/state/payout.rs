//! The arithmetic of audit rates and credit.

use gullwing_protocol::hash::compute_hash;

use crate::audit::Challenge;

/// What a passing claim has shown.
pub(super) struct Entitlement {
    pub leaf_count: u32,
    pub unique_leaf_count: u32,
}

/// Returns each claim's `min(payout × unique leaves / rate, leaf count)`, scaled down if the total exceeds the
/// payout share of `escrow`. The credits sum to at most `escrow`.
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
        (estimate * u128::from(payout_percent)).min(100 * u128::from(entitlement.leaf_count))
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
