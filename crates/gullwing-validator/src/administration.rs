//! What an operator does with a validator's keys, whether or not that validator is running.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use gullwing_ledger::Rejection;
use gullwing_ledger::membership::{CommitteeChange, Membership, ResharingStep};
use gullwing_ledger::report::{CommitteeReport, Query};
use gullwing_ledger::transaction::{Action, Decision, Proposal, Transaction};
use gullwing_protocol::genesis::GroupSignature;
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_runtime::bootstrap::read_bootstrap_directory;
use gullwing_runtime::clock::Clock;
use gullwing_runtime::files;
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::{LedgerClient, LedgerError};

use crate::ValidatorError;
use crate::data_directory::read_key_share;

/// The state of a proposal after a vote, according to certified state.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum VoteOutcome {
    /// A quorum has voted for it, with this vote or earlier.
    Decided,
    /// It needs more votes.
    Open {
        /// Its votes, including this one.
        vote_count: usize,
        /// The number of votes that decides it.
        quorum: usize,
    },
}

/// Submits transactions with a validator's identity key.
pub struct Administrator {
    identity: SigningKey,
    ledger: LedgerClient,
    clock: Arc<dyn Clock>,
}

impl Administrator {
    /// Reads the identity and the network file in `data_directory`.
    pub fn open(data_directory: &Path, host: Host) -> Result<Self, ValidatorError> {
        let network_path = data_directory.join(files::NETWORK_FILE_NAME);
        let genesis = Arc::new(files::read_genesis(&network_path)?);
        let (identity, clock) = (files::read_identity(data_directory)?, Arc::clone(&host.clock));
        let ledger = LedgerClient::without_identity(Arc::clone(&genesis), host);
        ledger.adopt_directory(&read_bootstrap_directory(&network_path, &genesis)?);
        Ok(Self { identity, ledger, clock })
    }

    async fn fetch_committee(&self) -> Result<CommitteeReport, LedgerError> {
        let answer = self.ledger.query_recent_state(Query::Committee, self.clock.now()).await?;
        Ok(answer.committee.expect("a verified answer is complete"))
    }

    /// Returns the certified membership.
    pub async fn fetch_membership(&self) -> Result<Membership, ValidatorError> {
        Ok(self.fetch_committee().await?.membership)
    }

    /// Returns the certified term, and whether its committee has certified a block.
    pub async fn fetch_term(&self) -> Result<(u64, bool), ValidatorError> {
        let answer = self.ledger.query_recent_state(Query::Committee, self.clock.now()).await?;
        let Membership { term, started_at, .. } = answer.committee.expect("a verified answer is complete").membership;
        Ok((term, answer.summary.timestamp > started_at))
    }

    /// Returns whether `proposal` is among the recent decisions.
    pub async fn is_recently_decided(&self, proposal: &Proposal) -> Result<bool, ValidatorError> {
        Ok(self.fetch_committee().await?.recently_decided.contains(&proposal.compute_id()))
    }

    /// Returns whether `decision` admits an issuer that the ledger already has. A restart of the ledger keeps a listed
    /// issuer, but not the record of its admission.
    async fn is_issuer_admitted(&self, decision: &Decision) -> Result<bool, LedgerError> {
        let Decision::AdmitIssuer(node) = decision else { return Ok(false) };
        let answer = self.ledger.query_recent_state(Query::Summary, self.clock.now()).await?;
        Ok(answer.summary.issuers.iter().any(|issuer| issuer.node == *node))
    }

    async fn submit_action(&self, action: Action) -> Result<(), LedgerError> {
        self.ledger.submit_transaction(&Transaction::sign(action, &self.identity, self.ledger.network_id())).await
    }

    /// Votes for `proposal`, which takes effect once a quorum has.
    pub async fn cast_vote(&self, proposal: Proposal) -> Result<VoteOutcome, ValidatorError> {
        let (id, voter) = (proposal.compute_id(), NodeId(self.identity.public_key()));
        if let Decision::SetMirrors(mirrors) = &proposal.decision {
            let membership = self.fetch_membership().await?;
            if let Some(mirror) = mirrors.iter().find(|mirror| !membership.is_member(&mirror.id)) {
                return Err(ValidatorError::NotMember(mirror.id));
            }
        }
        let mut submission_count = 0;
        // A faulty validator can acknowledge a vote and drop it. Each submission starts with another validator.
        loop {
            match self.submit_action(Action::Vote(proposal.clone())).await {
                Err(LedgerError::Rejected(Rejection::NodeIdInUse))
                    if self.is_issuer_admitted(&proposal.decision).await? =>
                {
                    return Ok(VoteOutcome::Decided);
                }
                result => result?,
            }
            submission_count += 1;
            let CommitteeReport { membership, open_proposals, recently_decided } = self.fetch_committee().await?;
            match open_proposals.iter().find(|open| open.id == id) {
                Some(open) if open.voters.contains(&voter) => {
                    return Ok(VoteOutcome::Open { vote_count: open.voters.len(), quorum: membership.count_quorum() });
                }
                None if recently_decided.contains(&id) => return Ok(VoteOutcome::Decided),
                _ if submission_count < membership.members.len() => {}
                Some(_) => return Err(ValidatorError::Unconfirmed),
                // It was decided before those in `recently_decided`.
                None => return Ok(VoteOutcome::Decided),
            }
        }
    }

    /// Votes for `change`.
    pub async fn vote_for_change(&self, change: CommitteeChange) -> Result<VoteOutcome, ValidatorError> {
        let CommitteeReport { membership, recently_decided, .. } = self.fetch_committee().await?;
        let build_proposal = |nonce| Proposal { nonce, decision: Decision::ChangeCommittee(change.clone()) };
        let was_decided = |nonce| recently_decided.contains(&build_proposal(nonce).compute_id());
        let rejection = match membership.compute_players(&change) {
            Ok(_) => return self.cast_vote(build_proposal(membership.change_count)).await,
            Err(Rejection::AlreadyApplied) if (0..membership.change_count).any(was_decided) => {
                return Ok(VoteOutcome::Decided);
            }
            Err(Rejection::AlreadyApplied) => Rejection::InvalidCommittee(match change.removed.first() {
                Some(id) => format!("{id} is not a validator"),
                None => "the validator is already a member with these addresses".to_owned(),
            }),
            Err(rejection) => rejection,
        };
        Err(LedgerError::Rejected(rejection).into())
    }

    /// Starts a resharing with new secrets, even if one is in progress. Returns the term that it ends.
    pub async fn start_resharing(&self) -> Result<u64, ValidatorError> {
        let Membership { term, round, .. } = self.fetch_membership().await?;
        self.submit_action(Action::Reshare { round, step: ResharingStep::Start }).await?;
        if self.fetch_membership().await?.round == round {
            return Err(ValidatorError::Unconfirmed);
        }
        Ok(term)
    }
}

/// Votes for `proposal` as the validator in `data_directory`.
pub async fn cast_vote(data_directory: &Path, host: Host, proposal: Proposal) -> Result<VoteOutcome, ValidatorError> {
    Administrator::open(data_directory, host)?.cast_vote(proposal).await
}

/// Signs `message` offline with the key shares in `data_directories`, which must be a quorum.
pub fn sign_with_shares(data_directories: &[PathBuf], message: [u8; 32]) -> Result<GroupSignature, ValidatorError> {
    let key_shares: Vec<_> =
        data_directories.iter().map(|directory| read_key_share(directory)).collect::<Result<_, _>>()?;
    let signature = gullwing_consensus::sign_with_shares(&key_shares, message);
    signature.map(GroupSignature).ok_or(ValidatorError::InsufficientShares { share_count: key_shares.len() })
}
