//! Ledger state as its readers see it, certified by one signature of a summary.

use std::convert::Infallible;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::certificate::{CertificateError, Statement};
use gullwing_protocol::directory::{IssuerIndex, NodeDescriptor, OperatorClass, RelayIndex};
use gullwing_protocol::genesis::{GroupKey, GroupSignature, NetworkId};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::IssuerKeyId;
use serde::{Deserialize, Serialize};

use crate::audit::{AuditFailure, Challenge};
use crate::membership::Membership;
use crate::transaction::{IssuerCheckpoint, Proposal, ProposalId};
use crate::trie::{Commitment, Key, KeyPrefix, Proof, ProofError, Trie, TrieBuilder, TrieLeaf};

/// The stage of one issuer key's settlement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "name", rename_all = "snake_case")]
pub enum Phase {
    /// Receipts can still arrive.
    Collecting,
    /// The claim window is open.
    Claiming {
        /// The rest of the window. It does not decrease while the validators are halted.
        remaining_ms: u64,
    },
    /// The claim window has closed.
    AwaitingBeacon {
        /// The round that selects the audit.
        round: u64,
        /// See [`Challenge::bucket_bit_count`].
        bucket_bit_count: u8,
    },
    /// The audit window is open.
    Auditing {
        /// The rest of the window. It ends early once every claim has passed or failed.
        remaining_ms: u64,
        /// What the relays must open.
        challenge: Challenge,
    },
}

/// An issuer key that has not settled.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SettlementReport {
    /// The key.
    pub key_id: IssuerKeyId,
    /// Its owner.
    pub issuer: IssuerIndex,
    /// Its epoch.
    pub epoch: Epoch,
    /// The units that pay its claims.
    pub escrow: u64,
    /// The current stage.
    pub phase: Phase,
    /// The number of published claims.
    pub claim_count: u32,
}

/// The progress of a claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "name", rename_all = "snake_case")]
pub enum ClaimState {
    /// The audit has not finished.
    Published,
    /// The audit passed, and the key has not settled.
    Passed {
        /// The number of verified leaves in the bucket.
        bucket_leaf_count: u32,
    },
    /// The claim earns nothing.
    Failed {
        /// The first failure of its audit.
        reason: AuditFailure,
    },
    /// The key has settled.
    Paid {
        /// The number of verified leaves in the bucket that are paid for.
        unique_leaf_count: u32,
        /// The units paid to the operator.
        credit: u64,
    },
}

/// A published claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ClaimReport {
    /// The issuer key of its receipts.
    pub key_id: IssuerKeyId,
    /// That key's epoch.
    pub epoch: Epoch,
    /// The commitment to its receipts.
    pub root: Commitment,
    /// Its progress.
    pub state: ClaimState,
}

/// The stage of a relay's registration.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RelayState {
    /// Bonded, and never listed: the validators have not reached it, or its salt is not drawn yet.
    Probing,
    /// Active in the newest directory version.
    Active,
    /// Listed before, and now unreachable.
    Inactive,
    /// Removed for good. Its bond is returned once it can have no unsettled claim.
    Retired,
}

/// A registered relay.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RelayReport {
    /// Its keys and address.
    pub node: NodeDescriptor,
    /// The account that it pays.
    pub operator: AccountId,
    /// Its index, once it has been listed.
    pub index: Option<RelayIndex>,
    /// Its operator's class, once assigned.
    pub class: Option<OperatorClass>,
    /// The stage of its registration.
    pub state: RelayState,
    /// The number of validators that reach it.
    pub reachable_vote_count: u32,
    /// The lowest sequence that its next update may have.
    pub next_sequence: u64,
    /// The operator's spendable units.
    pub operator_balance: u64,
    /// The units that its claims have earned.
    pub settled_credit: u64,
    /// Its most recently settled claims, then its unsettled ones.
    pub claims: Vec<ClaimReport>,
}

impl TrieLeaf for RelayReport {
    const LABEL: &'static str = "gullwing/v1/relay-report";

    fn compute_key(&self) -> Key {
        self.node.id.0
    }
}

/// An admitted issuer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct IssuerReport {
    /// Its index.
    pub index: IssuerIndex,
    /// Its keys and address.
    pub node: NodeDescriptor,
    /// The units that it can still escrow.
    pub balance: u64,
    /// The lowest sequence that its next update may have.
    pub next_sequence: u64,
    /// Whether the validators have suspended it.
    pub is_suspended: bool,
    /// The last checkpoint that it published.
    #[serde(skip)]
    pub checkpoint: Option<IssuerCheckpoint>,
}

/// The kind of holder of a balance.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccountRole {
    /// An account that is not an issuer's.
    Operator,
    /// An issuer's account.
    Issuer,
    /// An unsettled issuer key.
    Escrow,
    /// A registered relay.
    Bond,
    /// The treasury.
    Treasury,
}

/// One holding of units. All holdings sum to the supply.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BalanceReport {
    /// The id of the account, issuer key or relay, or `treasury`.
    pub account: String,
    /// The kind of holder.
    pub role: AccountRole,
    /// The number of units.
    pub balance: u64,
}

/// The part of the state that every answer includes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct StateSummary {
    /// The number of applied blocks.
    pub height: u64,
    /// The last block's time.
    pub timestamp: Timestamp,
    /// The newest directory version.
    pub directory_version: u64,
    /// The sum of all holdings.
    pub supply: u64,
    /// The treasury's units.
    pub treasury: u64,
    /// The number of active relays in the newest directory version.
    pub active_relay_count: u32,
    /// The admitted issuers.
    pub issuers: Vec<IssuerReport>,
    /// The unsettled issuer keys, oldest first.
    pub settlements: Vec<SettlementReport>,
}

/// A proposal with too few votes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OpenProposal {
    /// Its hash.
    pub id: ProposalId,
    /// Its content, unless all its votes were cast under [`crate::Rules::V1`].
    pub proposal: Option<Proposal>,
    /// The validators that have voted for it.
    pub voters: Vec<NodeId>,
}

/// The validators and their votes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitteeReport {
    /// The members, and any resharing in progress.
    pub membership: Membership,
    /// In id order.
    pub open_proposals: Vec<OpenProposal>,
    /// The last 256 decided proposals, newest first.
    pub recently_decided: Vec<ProposalId>,
}

impl CommitteeReport {
    fn compute_hash(&self) -> [u8; 32] {
        compute_hash("gullwing/v1/committee", self)
    }
}

/// What an answer includes besides the summary.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    /// Nothing.
    Summary,
    /// Every holding.
    Balances,
    /// The relays whose ids have the prefix.
    Relays(KeyPrefix),
    /// The validators and their votes.
    Committee,
}

/// The signed value, which commits to a whole [`StateReport`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct ReportHeader {
    summary: StateSummary,
    balances_hash: [u8; 32],
    relays_root: Commitment,
    committee_hash: [u8; 32],
}

impl ReportHeader {
    fn compute_statement(&self) -> Statement {
        Statement::State { hash: compute_hash("gullwing/v1/state", self) }
    }
}

fn hash_balances(balances: &[BalanceReport]) -> [u8; 32] {
    compute_hash("gullwing/v1/balances", balances)
}

/// The readable state after one block.
pub struct StateReport {
    header: ReportHeader,
    balances: Vec<BalanceReport>,
    relays: Trie<RelayReport>,
    committee: CommitteeReport,
}

impl StateReport {
    pub(crate) fn new(
        summary: StateSummary,
        balances: Vec<BalanceReport>,
        committee: CommitteeReport,
        relays: impl Iterator<Item = RelayReport>,
    ) -> Self {
        let mut builder = TrieBuilder::default();
        relays.for_each(|relay| builder.insert_leaf(relay.compute_key(), &relay, relay.clone()));
        let relays = builder.finish();
        let header = ReportHeader {
            summary,
            balances_hash: hash_balances(&balances),
            relays_root: relays.root(),
            committee_hash: committee.compute_hash(),
        };
        Self { header, balances, relays, committee }
    }

    /// Returns the summary.
    pub fn summary(&self) -> &StateSummary {
        &self.header.summary
    }

    /// Returns the validators and their votes.
    pub fn committee(&self) -> &CommitteeReport {
        &self.committee
    }

    /// Returns what the validators sign to certify this report.
    pub fn compute_statement(&self) -> Statement {
        self.header.compute_statement()
    }

    /// Answers `query`, given the validators' `signature` of [`Self::compute_statement`].
    pub fn answer_query(&self, query: &Query, signature: GroupSignature) -> CertifiedAnswer {
        let mut answer = CertifiedAnswer {
            header: self.header.clone(),
            signature,
            balances: Vec::new(),
            relays: Proof::from_iter([]),
            committee: None,
        };
        match query {
            Query::Summary => {}
            Query::Committee => answer.committee = Some(self.committee.clone()),
            Query::Balances => answer.balances.clone_from(&self.balances),
            Query::Relays(prefix) => {
                let ranks: Vec<_> = self.relays.find_ranks(prefix).collect();
                let Ok(proof) = self.relays.build_proof(prefix, &ranks, |relay| Ok::<_, Infallible>(relay.clone()));
                answer.relays = proof;
            }
        }
        answer
    }
}

/// One validator's answer to a query, not yet verified.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedAnswer {
    header: ReportHeader,
    signature: GroupSignature,
    balances: Vec<BalanceReport>,
    relays: Proof<RelayReport>,
    committee: Option<CommitteeReport>,
}

/// The reason that an answer is not trusted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum AnswerError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the balances do not match the certified summary")]
    WrongBalances,
    #[error("the relays do not match the certified summary: {0}")]
    WrongRelays(#[from] ProofError),
    #[error("the committee does not match the certified summary")]
    WrongCommittee,
}

/// The complete answer to a query at a finalized height, which need not be the newest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The summary.
    pub summary: StateSummary,
    /// The result of [`Query::Balances`], or empty.
    pub balances: Vec<BalanceReport>,
    /// The result of [`Query::Relays`] in id order, or empty.
    pub relays: Vec<RelayReport>,
    /// The result of [`Query::Committee`].
    #[serde(skip)]
    pub committee: Option<CommitteeReport>,
}

impl CertifiedAnswer {
    /// Verifies that this is the complete answer to `query`.
    pub fn verify(self, query: &Query, network_id: &NetworkId, group_key: &GroupKey) -> Result<Answer, AnswerError> {
        self.header.compute_statement().verify(network_id, group_key, &self.signature)?;
        let mut answer =
            Answer { summary: self.header.summary, balances: Vec::new(), relays: Vec::new(), committee: None };
        match query {
            Query::Summary => {}
            Query::Balances if hash_balances(&self.balances) == self.header.balances_hash => {
                answer.balances = self.balances
            }
            Query::Balances => return Err(AnswerError::WrongBalances),
            Query::Committee => {
                let committee =
                    self.committee.filter(|committee| committee.compute_hash() == self.header.committee_hash);
                answer.committee = Some(committee.ok_or(AnswerError::WrongCommittee)?);
            }
            Query::Relays(prefix) => {
                let opening = self.relays.verify(&self.header.relays_root, prefix)?;
                opening.require_ranks(opening.prefix_ranks.clone())?;
                let relays = opening.leaves.into_iter().map(|(_, relay)| relay);
                answer.relays = relays.filter(|relay| prefix.contains(&relay.compute_key())).cloned().collect();
            }
        }
        Ok(answer)
    }
}
