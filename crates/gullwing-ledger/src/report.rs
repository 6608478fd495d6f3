//! Ledger state as its readers see it, certified by one signature of a summary.

mod credits;
mod query;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::{IssuerIndex, NodeDescriptor, OperatorClass, RelayIndex};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::IssuerKeyId;
use serde::{Deserialize, Serialize};

pub use self::credits::CertifiedCredits;
pub(crate) use self::credits::{CreditReport, Holdings, RelayCredit};
pub use self::query::{Answer, AnswerError, CertifiedAnswer, Query, StateReport};
use crate::audit::{AuditFailure, Challenge};
use crate::membership::Membership;
use crate::transaction::{IssuerCheckpoint, Proposal, ProposalId, Transfer};
use crate::trie::{Commitment, Key, TrieLeaf};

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
    /// An account's last payment to another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_transfer: Option<Transfer>,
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
