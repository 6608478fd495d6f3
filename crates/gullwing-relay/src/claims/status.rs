//! The claim worker's part of a relay's status.

use gullwing_ledger::get_claim_opening;
use gullwing_ledger::report::{ClaimReport, ClaimState};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::IssuerKeyId;
use serde::{Deserialize, Serialize};

/// The stored receipts of one unsettled issuer key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingReceipts {
    /// The key.
    pub key_id: IssuerKeyId,
    /// Its epoch.
    pub epoch: Epoch,
    /// The number of distinct receipts. Until they are claimed, it includes any with an invalid signature.
    pub receipt_count: u64,
    /// The time from which they can be claimed.
    pub claimable_at: Timestamp,
}

/// A relay's receipts, claims and credit.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimsStatus {
    /// The unsettled receipts, oldest key first.
    pub receipts: Vec<PendingReceipts>,
    /// The published claims, as the ledger last reported them.
    pub claims: Vec<ClaimReport>,
    /// The units that `receipts` are expected to earn.
    pub pending_credit: u64,
    /// The units that the relay's claims have earned. Absent until the ledger is read, and if it has no record of the relay.
    pub settled_credit: Option<u64>,
    /// The reason that the latest pass failed, if it did.
    pub last_error: Option<String>,
}

impl ClaimsStatus {
    pub(super) fn update_receipts(&mut self, receipt_counts: &[(IssuerKeyId, u64)], view: &DirectoryView) {
        let describe_key = |&(key_id, stored_count): &(IssuerKeyId, u64)| {
            let receipt_count = match self.claims.iter().find(|claim| claim.key_id == key_id) {
                Some(ClaimReport { state: ClaimState::Failed { .. } | ClaimState::Paid { .. }, .. }) => return None,
                Some(claim) => claim.root.leaf_count.into(),
                None => stored_count,
            };
            let epoch = view.get_issuer_key(&key_id)?.key.epoch;
            let claimable_at = get_claim_opening(view.parameters(), epoch);
            Some(PendingReceipts { key_id, epoch, receipt_count, claimable_at })
        };
        self.receipts = receipt_counts.iter().filter_map(describe_key).collect();
        self.receipts.sort_by_key(|receipts| receipts.epoch);
        let receipt_count: u64 = self.receipts.iter().map(|receipts| receipts.receipt_count).sum();
        self.pending_credit = (receipt_count * u64::from(view.parameters().payout_percent) + 50) / 100;
    }
}
