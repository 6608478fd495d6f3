//! The life of one issuer key: escrow, claims, audit and payment.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::IssuerIndex;
use gullwing_protocol::genesis::{GroupSignature, Parameters};
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::{IssuerKey, IssuerKeyId};

use super::payout::{Entitlement, LeafDigest, compute_credits, count_payable_leaves};
use crate::audit::{AuditFailure, AuditResponse, Challenge, VerifiedPart};
use crate::rejection::{Rejection, require_condition};
use crate::report::{ClaimReport, ClaimState, Phase};
use crate::rules::Rules;
use crate::trie::Commitment;

/// Returns the time at which the claim window of a key with `key_epoch` opens: when the last fragment that one of
/// its tokens can pay for expires.
pub fn get_claim_opening(parameters: &Parameters, key_epoch: Epoch) -> Timestamp {
    parameters.calendar.get_expiry(key_epoch + parameters.token_lifetime_epochs - 1)
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    root: Commitment,
    state: ClaimState,
    /// The bucket's leaves, by the index of the verified response. Shared, so that a ledger is cheap to clone.
    parts: BTreeMap<u32, Arc<[LeafDigest]>>,
}

impl Claim {
    pub(crate) fn new(root: Commitment) -> Self {
        Self { root, state: ClaimState::Published, parts: BTreeMap::new() }
    }

    fn list_leaves(&self) -> impl Iterator<Item = &LeafDigest> {
        self.parts.values().flat_map(|part| part.iter())
    }

    fn record_failure(&mut self, reason: AuditFailure) {
        self.state = ClaimState::Failed { reason };
        self.parts.clear();
    }

    fn record_part(&mut self, part_index: u32, verdict: Result<VerifiedPart, AuditFailure>, rules: Rules) {
        match verdict {
            Ok(VerifiedPart { part_count, bucket_leaves }) => {
                self.parts.insert(part_index, bucket_leaves.iter().map(|leaf| LeafDigest::new(leaf, rules)).collect());
                if self.parts.len() == part_count {
                    self.state = ClaimState::Passed { bucket_leaf_count: self.list_leaves().count() as u32 };
                }
            }
            Err(reason) => self.record_failure(reason),
        }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Settlement {
    pub issuer: IssuerIndex,
    pub key: IssuerKey,
    pub escrow: u64,
    pub phase: Phase,
    pub claims: BTreeMap<NodeId, Claim>,
    /// Whether the current block has an audit response for this settlement.
    has_new_response: bool,
}

impl Settlement {
    pub(crate) fn new(issuer: IssuerIndex, key: IssuerKey, escrow: u64) -> Self {
        Self { issuer, key, escrow, phase: Phase::Collecting, claims: BTreeMap::new(), has_new_response: false }
    }

    pub(crate) fn check_claim(&self, relay: &NodeId, root: &Commitment) -> Result<(), Rejection> {
        match self.claims.get(relay) {
            Some(claim) if claim.root == *root => Err(Rejection::AlreadyApplied),
            Some(_) => Err(Rejection::ConflictingClaim),
            None if root.leaf_count == 0 => Err(Rejection::EmptyClaim),
            None => require_condition(matches!(self.phase, Phase::Claiming { .. }), Rejection::WrongPhase),
        }
    }

    pub(crate) fn check_response(&self, relay: &NodeId, response: &AuditResponse) -> Result<(), Rejection> {
        let Phase::Auditing { challenge, .. } = self.phase else { return Err(Rejection::WrongPhase) };
        let claim =
            self.claims.get(relay).filter(|claim| claim.root == response.root && challenge == response.challenge);
        let claim = claim.ok_or(Rejection::WrongAuditSubject)?;
        let is_new = claim.state == ClaimState::Published && !claim.parts.contains_key(&response.part_index);
        require_condition(is_new, Rejection::AlreadyApplied)
    }

    pub(crate) fn record_response(
        &mut self,
        relay: &NodeId,
        part_index: u32,
        verdict: Result<VerifiedPart, AuditFailure>,
        rules: Rules,
    ) {
        self.has_new_response = true;
        self.claims
            .get_mut(relay)
            .expect("the response's check found the claim")
            .record_part(part_index, verdict, rules);
    }

    /// Opens the audit window if this settlement awaits `beacon_round`.
    pub(crate) fn apply_beacon(&mut self, beacon_round: u64, beacon: GroupSignature, parameters: &Parameters) {
        if let Phase::AwaitingBeacon { round, bucket_bit_count } = self.phase
            && round == beacon_round
        {
            let token_count = self.escrow / u64::from(parameters.coding.fragment_count);
            self.phase = Phase::Auditing {
                remaining_ms: parameters.calendar.epoch_ms * u64::from(parameters.audit_window_epochs),
                challenge: Challenge { beacon, bucket_bit_count, token_count },
            };
        }
    }

    /// Opens the claim window when it is due, or takes `elapsed_ms` from the open window. A block with an audit
    /// response takes nothing, so that the window does not close on a backlog of responses.
    pub(crate) fn advance_time(&mut self, now: Timestamp, elapsed_ms: u64, parameters: &Parameters) {
        match &mut self.phase {
            Phase::Collecting if now >= get_claim_opening(parameters, self.key.epoch) => {
                let remaining_ms = parameters.calendar.epoch_ms * u64::from(parameters.claim_window_epochs);
                self.phase = Phase::Claiming { remaining_ms };
            }
            Phase::Auditing { .. } if self.has_new_response => self.has_new_response = false,
            Phase::Claiming { remaining_ms } | Phase::Auditing { remaining_ms, .. } => {
                *remaining_ms = remaining_ms.saturating_sub(elapsed_ms);
            }
            Phase::Collecting | Phase::AwaitingBeacon { .. } => {}
        }
    }

    /// Returns whether no further transaction can change the outcome.
    pub(crate) fn is_complete(&self) -> bool {
        match self.phase {
            Phase::Claiming { remaining_ms: 0 } => self.claims.is_empty(),
            Phase::Auditing { remaining_ms, .. } => {
                remaining_ms == 0 || self.claims.values().all(|claim| claim.state != ClaimState::Published)
            }
            _ => false,
        }
    }

    /// Moves every claim to its final state, `Failed` or `Paid`.
    pub(crate) fn decide_claims(
        &mut self,
        rules: Rules,
        get_operator: impl Fn(&NodeId) -> Option<AccountId>,
        parameters: &Parameters,
    ) {
        let Phase::Auditing { challenge, .. } = self.phase else { return };
        for claim in self.claims.values_mut().filter(|claim| claim.state == ClaimState::Published) {
            claim.record_failure(AuditFailure::MissingResponse);
        }
        let (relays, passed_claims): (Vec<_>, Vec<_>) =
            self.claims.iter_mut().filter(|(_, claim)| matches!(claim.state, ClaimState::Passed { .. })).unzip();
        let leaves = passed_claims.iter().map(|claim| claim.list_leaves());
        let operators: Vec<_> = relays.into_iter().map(get_operator).collect();
        let build_entitlement = |(claim, unique_leaf_count): (&&mut Claim, u32)| Entitlement {
            max_credit: (rules == Rules::V1).then_some(claim.root.leaf_count),
            unique_leaf_count,
        };
        let entitlements: Vec<_> =
            passed_claims.iter().zip(count_payable_leaves(leaves, &operators)).map(build_entitlement).collect();
        let credits = compute_credits(&entitlements, self.escrow, &challenge, parameters.payout_percent);
        for ((claim, entitlement), credit) in passed_claims.into_iter().zip(entitlements).zip(credits) {
            claim.state = ClaimState::Paid { unique_leaf_count: entitlement.unique_leaf_count, credit };
        }
    }

    /// Returns the escrow that the paid claims do not cover. Their voided leaves count too, or an issuer would gain by
    /// voiding receipts. So does a sample above its mean, or the treasury would pay for it.
    pub(crate) fn compute_refund(&self) -> u64 {
        let Phase::Auditing { challenge, .. } = self.phase else { return self.escrow };
        let (mut claimed_count, mut estimated_count) = (0_u128, 0_u128);
        for claim in self.claims.values() {
            if let ClaimState::Paid { unique_leaf_count, .. } = claim.state {
                claimed_count += u128::from(claim.root.leaf_count);
                estimated_count += u128::from(unique_leaf_count) << challenge.bucket_bit_count;
            }
        }
        self.escrow.saturating_sub(claimed_count.max(estimated_count).try_into().unwrap_or(u64::MAX))
    }

    pub(crate) fn report_claim(&self, key_id: IssuerKeyId, relay: &NodeId) -> Option<ClaimReport> {
        let claim = self.claims.get(relay)?;
        Some(ClaimReport { key_id, epoch: self.key.epoch, root: claim.root, state: claim.state })
    }
}
