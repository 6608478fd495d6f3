//! Queries of the certified state: the commitment to it, and the construction and verification of each answer.

use std::convert::Infallible;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::certificate::{CertificateError, Statement};
use gullwing_protocol::genesis::{GroupKey, GroupSignature, NetworkId};
use gullwing_protocol::hash::compute_hash;
use serde::{Deserialize, Serialize};

use super::{BalanceReport, CertifiedCredits, CommitteeReport, CreditReport, RelayReport, StateSummary};
use crate::trie::{Commitment, KeyPrefix, Proof, ProofError, Trie, TrieBuilder, TrieLeaf as _};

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
pub(super) struct ReportHeader {
    pub(super) summary: StateSummary,
    balances_hash: [u8; 32],
    relays_root: Commitment,
    committee_hash: [u8; 32],
    pub(super) credits_hash: [u8; 32],
}

impl ReportHeader {
    pub(super) fn compute_statement(&self) -> Statement {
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
    credits: CreditReport,
}

impl StateReport {
    pub(crate) fn new(
        summary: StateSummary,
        balances: Vec<BalanceReport>,
        committee: CommitteeReport,
        credits: CreditReport,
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
            credits_hash: credits.compute_hash(),
        };
        Self { header, balances, relays, committee, credits }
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

    /// Returns what a restart keeps, given the validators' `signature` of [`Self::compute_statement`].
    pub fn certify_credits(&self, signature: GroupSignature) -> CertifiedCredits {
        CertifiedCredits { header: self.header.clone(), signature, report: self.credits.clone() }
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
    #[error("the credits do not match the certified summary")]
    WrongCredits,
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
