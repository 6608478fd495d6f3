//! The audit of a claim: which leaves a beacon selects, how a relay opens them, and how they are verified.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::fragment::PublicManifest;
use gullwing_protocol::genesis::{GroupSignature, Parameters};
use gullwing_protocol::hash::{compute_hash, compute_truncated_hash};
use gullwing_protocol::receipt::{ReceiptRecord, prepare_receipt};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::token::{IssuerKeyId, TokenId};
use gullwing_protocol::verification::{VerifyError, verify_batch};
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use crate::trie::{Commitment, Key, KeyPrefix, Proof, ProofError, Trie, TrieLeaf};

/// The most leaves in one [`AuditResponse`], which keeps it well within the transaction limit.
pub const LEAVES_PER_PART: usize = 256;
/// A bucket is opened up to this multiple of its expected size, plus [`BUCKET_LIMIT_MARGIN`] leaves.
const BUCKET_LIMIT_FACTOR: u64 = 4;
const BUCKET_LIMIT_MARGIN: u64 = 64;
/// A key is audited at least as if it had the audit budget divided by this to itself. A sample above the mean is paid
/// only up to the key's escrow, which lowers the expected pay by up to 0.4 / √(tokens in the bucket). With the default
/// budget that is over 1,000 tokens, and under 1.3%.
const KEY_BUDGET_DIVISOR: u64 = 200;

impl TrieLeaf for ReceiptRecord {
    const LABEL: &'static str = "gullwing/v1/claim-leaf";

    fn compute_key(&self) -> Key {
        self.manifest.token.compute_id().0
    }
}

/// Returns the smallest b for which a share of 2^-b of `escrowed_fragment_count` is within `audit_budget`.
pub fn compute_bucket_bit_count(escrowed_fragment_count: u64, audit_budget: u64) -> u8 {
    u128::from(escrowed_fragment_count.div_ceil(audit_budget)).next_power_of_two().ilog2() as u8
}

/// Returns the bucket's length for a key with `key_escrow`, if all keys of its epoch have `epoch_escrow`.
pub(crate) fn compute_key_bit_count(key_escrow: u64, epoch_escrow: u64, audit_budget: u64) -> u8 {
    compute_bucket_bit_count(epoch_escrow.min(key_escrow.saturating_mul(KEY_BUDGET_DIVISOR)), audit_budget)
}

/// The random selection for one settlement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Challenge {
    /// The value of the beacon round that opened when the claim window closed.
    pub beacon: GroupSignature,
    /// The length of the bucket's prefix: the audit rate is 2 to the minus this. At most 64.
    pub bucket_bit_count: u8,
    /// The number of tokens that the key's escrow pays for.
    pub token_count: u64,
}

impl Challenge {
    /// Returns the prefix of the token ids that every claim must open.
    pub fn compute_bucket(&self) -> KeyPrefix {
        KeyPrefix {
            key: compute_hash("gullwing/v1/audit-bucket", &self.beacon),
            bit_count: self.bucket_bit_count.into(),
        }
    }

    /// Returns the ranks of the spot checks of `relay`'s claim, drawn with replacement.
    pub fn draw_spot_checks(
        &self,
        relay: NodeId,
        leaf_count: u32,
        parameters: &Parameters,
    ) -> impl Iterator<Item = u32> {
        (0..parameters.spot_check_count).filter_map(move |check_index| {
            let hash = compute_hash("gullwing/v1/spot-check", &(self.beacon, relay, check_index));
            let rank = u64::from_le_bytes(*hash.first_chunk()?).checked_rem(leaf_count.into())?;
            Some(rank as u32)
        })
    }

    /// Returns the ascending ranks that `relay` must open, given those of its bucket.
    pub fn list_audited_ranks(
        &self,
        relay: NodeId,
        leaf_count: u32,
        bucket_ranks: Range<u32>,
        parameters: &Parameters,
    ) -> Vec<u32> {
        let expected_count = self.token_count.min(leaf_count.into()).unbounded_shr(self.bucket_bit_count.into());
        let bucket_limit = (BUCKET_LIMIT_FACTOR * expected_count + BUCKET_LIMIT_MARGIN) as usize;
        let mut ranks: Vec<_> =
            bucket_ranks.take(bucket_limit).chain(self.draw_spot_checks(relay, leaf_count, parameters)).collect();
        ranks.sort();
        ranks.dedup();
        ranks
    }
}

/// One part of a relay's answer to a challenge.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditResponse {
    /// The settlement.
    pub key_id: IssuerKeyId,
    /// The challenge that it answers. A response to another challenge is rejected and does not fail the claim.
    pub challenge: Challenge,
    /// The claim that it opens, with the same rule.
    pub root: Commitment,
    /// Selects [`LEAVES_PER_PART`] of the audited ranks.
    pub part_index: u32,
    /// Opens those leaves and the path to the bucket.
    pub proof: Proof<ReceiptRecord>,
}

/// The reason that a claim earns nothing.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum AuditFailure {
    #[error("the relay did not answer the whole audit within the audit window")]
    MissingResponse,
    #[error("a leaf's token is forged, expired or of another issuer key")]
    InvalidToken,
    #[error("a leaf's manifest is malformed or not signed by its token")]
    InvalidManifest,
    #[error("a leaf's preimage does not match its manifest")]
    InvalidPreimage,
    #[error("a leaf's receipt is not signed for this relay")]
    InvalidReceiptSignature,
    #[error("the draw did not assign a leaf's placement group to this relay")]
    IneligibleRelay,
    #[error(transparent)]
    #[serde(untagged)]
    InvalidProof(#[from] ProofError),
}

impl From<VerifyError> for AuditFailure {
    fn from(error: VerifyError) -> Self {
        match error {
            VerifyError::TokenForged | VerifyError::TokenExpired { .. } => Self::InvalidToken,
            VerifyError::ReceiptPreimage => Self::InvalidPreimage,
            VerifyError::ReceiptSignature => Self::InvalidReceiptSignature,
            _ => Self::InvalidManifest,
        }
    }
}

/// Returns whether the draw lets `relay` be paid for `record`. Every directory version from the opening of the
/// claim window until the settlement gives the same result.
pub fn is_eligible(view: &DirectoryView, relay: &NodeId, record: &ReceiptRecord) -> bool {
    let placement = view.get_placement(record.manifest.epoch, record.manifest.group);
    view.find_relay(relay).is_some_and(|entry| placement.paid_members.contains(&entry.index))
}

/// A relay's side of an audit.
pub struct AuditPlan<V> {
    key_id: IssuerKeyId,
    challenge: Challenge,
    trie: Trie<V>,
    ranks: Vec<u32>,
}

impl<V> AuditPlan<V> {
    /// Selects the leaves of `relay`'s `trie` that `challenge` audits.
    pub fn new(
        trie: Trie<V>,
        relay: NodeId,
        key_id: IssuerKeyId,
        challenge: Challenge,
        parameters: &Parameters,
    ) -> Self {
        let bucket_ranks = trie.find_ranks(&challenge.compute_bucket());
        let ranks = challenge.list_audited_ranks(relay, trie.root().leaf_count, bucket_ranks, parameters);
        Self { key_id, challenge, trie, ranks }
    }

    /// Returns the number of responses in a complete answer.
    pub fn count_parts(&self) -> u32 {
        self.ranks.len().div_ceil(LEAVES_PER_PART) as u32
    }

    /// Builds the response with `part_index`.
    pub fn build_response<E>(
        &self,
        part_index: u32,
        load_record: impl FnMut(&V) -> Result<ReceiptRecord, E>,
    ) -> Result<AuditResponse, E> {
        let ranks = self.ranks.chunks(LEAVES_PER_PART).nth(part_index as usize).unwrap_or_default();
        let proof = self.trie.build_proof(&self.challenge.compute_bucket(), ranks, load_record)?;
        Ok(AuditResponse { key_id: self.key_id, challenge: self.challenge, root: self.trie.root(), part_index, proof })
    }
}

/// A response whose every leaf passed.
#[derive(Debug)]
pub(crate) struct VerifiedPart {
    pub part_count: usize,
    pub bucket_leaves: Vec<VerifiedLeaf>,
}

/// What the payment of a leaf depends on.
#[derive(Debug)]
pub(crate) struct VerifiedLeaf {
    pub token_id: TokenId,
    /// Covers no signature, so that only the holder of the token can make it differ.
    pub manifest_hash: [u8; 16],
    pub fragment_index: u8,
}

impl From<&ReceiptRecord> for VerifiedLeaf {
    fn from(record: &ReceiptRecord) -> Self {
        let PublicManifest { token, epoch, group, receipt_hashes, private_hash, signature: _ } = &record.manifest;
        let content = (epoch, group, receipt_hashes, private_hash);
        let manifest_hash = compute_truncated_hash("gullwing/v1/audited-manifest", &content);
        Self { token_id: token.compute_id(), manifest_hash, fragment_index: record.receipt.index }
    }
}

impl AuditResponse {
    /// Verifies the response of `relay`. The caller has checked `challenge` and `root` against the ledger.
    pub(crate) fn verify(&self, relay: NodeId, view: &DirectoryView) -> Result<VerifiedPart, AuditFailure> {
        let (bucket, parameters) = (self.challenge.compute_bucket(), view.parameters());
        let opening = self.proof.verify(&self.root, &bucket)?;
        let ranks =
            self.challenge.list_audited_ranks(relay, self.root.leaf_count, opening.prefix_ranks.clone(), parameters);
        let mut parts = ranks.chunks(LEAVES_PER_PART);
        let part_count = parts.len();
        opening.require_ranks(parts.nth(self.part_index as usize).ok_or(ProofError::WrongLeaves)?.iter().copied())?;

        let records = opening.leaves.iter().map(|(_, record)| *record);
        let verifier = &view.get_issuer_key(&self.key_id).ok_or(AuditFailure::InvalidToken)?.verifier;
        let prepared = records.clone().map(|record| prepare_receipt(record.clone(), &relay, verifier, parameters));
        // The root commits to every signature in the batch, so the relay cannot choose them to suit its coefficients.
        let mut rng = StdRng::from_seed(compute_hash("gullwing/v1/audit-batch", &(self.root, self.challenge)));
        verify_batch(prepared.collect(), &mut rng).into_iter().try_for_each(|result| result.map(drop))?;
        if !records.clone().all(|record| is_eligible(view, &relay, record)) {
            return Err(AuditFailure::IneligibleRelay);
        }
        let bucket_leaves = records.map(VerifiedLeaf::from).filter(|leaf| bucket.contains(&leaf.token_id.0));
        Ok(VerifiedPart { part_count, bucket_leaves: bucket_leaves.collect() })
    }
}
