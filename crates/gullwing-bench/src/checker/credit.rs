//! Checks the ledger's payments against the receipts that recipients gave.

use std::collections::{BTreeMap, HashSet};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_ledger::report::ClaimState;
use gullwing_protocol::receipt::{ReceiptRecord, compute_nullifier, verify_stored_receipt};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::token::IssuerKeyId;
use gullwing_relay::store::{StoreError, list_stored_receipts};
use gullwing_runtime::disk::Disk;

use crate::history::Digest;

/// The receipts of one relay for one issuer key that have a valid preimage and signature.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct HeldReceipts {
    /// The relay.
    pub relay: NodeId,
    /// One nullifier per receipt.
    pub nullifiers: Vec<Digest>,
}

impl HeldReceipts {
    /// Reads and verifies the receipts for `key_id` in the files of `relay`.
    pub fn read(disk: &dyn Disk, relay: NodeId, key_id: IssuerKeyId) -> Result<Self, StoreError> {
        Ok(Self::verify(list_stored_receipts(disk)?, relay, key_id))
    }

    /// Keeps those `records` of `relay` that belong to `key_id` and verify.
    pub fn verify(records: Vec<ReceiptRecord>, relay: NodeId, key_id: IssuerKeyId) -> Self {
        let nullifiers = records
            .into_iter()
            .filter(|record| record.manifest.token.issuer_key_id == key_id)
            .filter_map(|record| verify_stored_receipt(record, &relay).ok())
            .map(|record| Digest::new(&compute_nullifier(&record.manifest.token.compute_id(), record.receipt.index)));
        Self { relay, nullifiers: nullifiers.collect() }
    }
}

/// The payments of the settled issuer keys.
#[derive(Debug, Clone, Default)]
pub struct CreditTally {
    /// The number of fragments that were paid.
    pub credited_count: u64,
    /// The least number of those that were paid twice, without a receipt, or in a failed claim.
    pub invalid_count: u64,
    /// The number of claims that failed their audit.
    pub failed_claim_count: u64,
    /// Each relay that held receipts for a key and published no claim, once per key.
    pub missed_claims: Vec<NodeId>,
    /// The number of paid claims whose relay's receipts could not be read.
    pub unchecked_claim_count: u64,
    credit_by_relay: BTreeMap<NodeId, u64>,
}

impl CreditTally {
    /// Adds the settlement of one key. The claim of a relay that is missing from `receipts` is not checked.
    pub fn add_settlement(&mut self, claims: &[(NodeId, ClaimState)], receipts: &[HeldReceipts]) {
        let mut paid_counts: BTreeMap<NodeId, usize> = BTreeMap::new();
        for &(relay, state) in claims {
            if let ClaimState::Paid { unique_leaf_count, credit } = state {
                self.credited_count += u64::from(unique_leaf_count);
                *paid_counts.entry(relay).or_default() += unique_leaf_count as usize;
                *self.credit_by_relay.entry(relay).or_default() += credit;
            } else {
                self.failed_claim_count += 1;
            }
        }
        let is_missed =
            |held: &&HeldReceipts| !held.nullifiers.is_empty() && claims.iter().all(|(relay, _)| *relay != held.relay);
        self.missed_claims.extend(receipts.iter().filter(is_missed).map(|held| held.relay));
        self.unchecked_claim_count +=
            paid_counts.keys().filter(|relay| receipts.iter().all(|held| held.relay != **relay)).count() as u64;
        let (mut paid_count, mut held_count, mut nullifiers) = (0, 0, HashSet::<Digest>::new());
        for (held, &count) in receipts.iter().filter_map(|held| Some((held, paid_counts.get(&held.relay)?))) {
            if count > held.nullifiers.len() {
                tracing::error!(relay = %held.relay, paid_count = count, held_count = held.nullifiers.len(), "invalid_credit");
            }
            paid_count += count;
            held_count += count.min(held.nullifiers.len());
            nullifiers.extend(&held.nullifiers);
        }
        self.invalid_count += (paid_count - held_count.min(nullifiers.len())) as u64;
    }

    /// Counts the part of a relay's total `settled_credit` that no passing claim explains.
    pub fn check_total(&mut self, relay: &NodeId, settled_credit: u64) {
        self.invalid_count += settled_credit.saturating_sub(self.credit_by_relay.get(relay).copied().unwrap_or(0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RELAYS: [NodeId; 2] = [NodeId([0; 32]), NodeId([1; 32])];

    /// Each relay has two receipts, one of them for the same fragment.
    fn build_tally(paid_counts: [u32; 2]) -> CreditTally {
        let states = paid_counts.map(|count| ClaimState::Paid { unique_leaf_count: count, credit: count.into() });
        let receipts = [0, 1]
            .map(|index| HeldReceipts { relay: RELAYS[index], nullifiers: vec![Digest(9), Digest(index as u64)] });
        let mut tally = CreditTally::default();
        tally.add_settlement(&[(RELAYS[0], states[0]), (RELAYS[1], states[1])], &receipts);
        tally
    }

    #[test]
    fn counts_a_relay_with_receipts_and_no_claim() {
        let mut tally = build_tally([1, 1]);
        let receipts = [0, 1].map(|index| HeldReceipts { relay: RELAYS[index], nullifiers: vec![Digest(9); index] });
        tally.add_settlement(&[], &receipts);
        assert_eq!(tally.missed_claims, [RELAYS[1]]);
    }

    #[test]
    fn detects_repeated_payment_and_payment_without_a_receipt() {
        assert_eq!([[1, 1], [2, 1], [2, 2], [3, 0]].map(|counts| build_tally(counts).invalid_count), [0, 0, 1, 1]);
    }

    #[test]
    fn counts_a_paid_claim_whose_relay_has_no_receipts() {
        let mut tally = build_tally([1, 1]);
        assert_eq!(tally.unchecked_claim_count, 0);
        tally.add_settlement(&[(RELAYS[0], ClaimState::Paid { unique_leaf_count: 1, credit: 1 })], &[]);
        assert_eq!(tally.unchecked_claim_count, 1);
    }

    #[test]
    fn detects_credit_without_a_passing_claim() {
        let mut tally = build_tally([1, 0]);
        RELAYS.iter().for_each(|relay| tally.check_total(relay, 1));
        assert_eq!((tally.credited_count, tally.invalid_count), (1, 1));
    }
}
