//! The effects of the validators' votes and resharings on the rest of the state.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::genesis::{Parameters, ValidatorEntry};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::NodeId;

use super::State;
use crate::membership::{CommitteeChange, ResharingStep};
use crate::rejection::{Rejection, require_condition};
use crate::report::{CommitteeReport, OpenProposal};
use crate::rules::Rules;
use crate::transaction::{Decision, Proposal, ProposalId};

const RECENT_DECISION_COUNT: usize = 256;
/// The most bytes that open votes add to a [`CommitteeReport`], which must fit one response. Each validator has an
/// equal part.
const MAX_OPEN_VOTES_LENGTH: usize = 2 << 20;
/// The encoded length of an [`OpenProposal`] with one voter and no content.
const VOTE_OVERHEAD: usize = size_of::<ProposalId>() + 1 + size_of::<u32>() + size_of::<NodeId>();

/// What the committee's report needs besides the ids of the votes.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ProposalLog {
    open: BTreeMap<ProposalId, Proposal>,
    /// Newest first.
    recently_decided: VecDeque<ProposalId>,
}

impl State {
    pub(super) fn check_vote(
        &self,
        signer: &NodeId,
        proposal: &Proposal,
        parameters: &Parameters,
    ) -> Result<(), Rejection> {
        let id = proposal.compute_id();
        require_condition(
            !(self.committee.is_decided(&id) && self.is_superseded(&proposal.decision)),
            Rejection::UsedNonce,
        )?;
        self.committee.check_vote(signer, &id)?;
        require_condition(!self.is_decided(proposal), Rejection::AlreadyApplied)?;
        require_condition(
            !self.has_lapsed(proposal),
            Rejection::InvalidCommittee("another change was decided first".into()),
        )?;
        self.check_decision(&proposal.decision, parameters)
    }

    /// Returns whether a quorum has voted for `proposal`. For a grant, that includes the blocks that a restart has lost.
    pub(crate) fn is_decided(&self, proposal: &Proposal) -> bool {
        let id = proposal.compute_id();
        self.committee.is_decided(&id)
            || (matches!(proposal.decision, Decision::Grant { .. }) && self.grant_ids.contains(&id))
    }

    /// Adds the grants of lost blocks, so that no vote repeats them.
    pub(super) fn import_grants(&mut self, ids: &BTreeSet<ProposalId>) {
        self.grant_ids.extend(ids);
        for (id, proposal) in &self.proposals.open {
            if self.is_decided(proposal) {
                self.committee.remove_votes(id);
            }
        }
    }

    fn has_lapsed(&self, proposal: &Proposal) -> bool {
        matches!(proposal.decision, Decision::ChangeCommittee(_)) && proposal.nonce != self.membership.change_count
    }

    pub(super) fn apply_vote(&mut self, signer: &NodeId, proposal: &Proposal) {
        let id = proposal.compute_id();
        let is_decided = self.committee.record_vote(signer, id);
        if self.rules >= Rules::V2 {
            self.proposals.open.insert(id, proposal.clone());
            if is_decided {
                self.proposals.recently_decided.push_front(id);
                self.proposals.recently_decided.truncate(RECENT_DECISION_COUNT);
            }
        }
        if is_decided {
            if self.rules >= Rules::V5 && matches!(proposal.decision, Decision::Grant { .. }) {
                self.grant_ids.insert(id);
            }
            self.apply_decision(&proposal.decision);
        }
    }

    /// Forgets the proposals that have lapsed or have no vote left.
    pub(super) fn prune_proposals(&mut self) {
        for (id, proposal) in &self.proposals.open {
            if self.has_lapsed(proposal) {
                self.committee.remove_votes(id);
            }
        }
        if self.rules >= Rules::V3 {
            let get_length = |id: &ProposalId| {
                VOTE_OVERHEAD + self.proposals.open.get(id).map_or(0, |proposal| encode_value(proposal).len())
            };
            self.committee.truncate_votes(MAX_OPEN_VOTES_LENGTH, get_length);
        }
        let voters = self.committee.list_voters();
        self.proposals.open.retain(|id, _| voters.contains_key(id));
    }

    pub(super) fn check_committee_change(&self, change: &CommitteeChange) -> Result<(), Rejection> {
        let is_used = |id| self.registry.is_id_used(id) || self.find_issuer(id).is_some();
        require_condition(!change.added.iter().any(|entry| is_used(&entry.id)), Rejection::NodeIdInUse)?;
        self.membership.compute_players(change)?;
        if self.rules >= Rules::V3 {
            let result = change.added.iter().try_for_each(ValidatorEntry::validate);
            result.map_err(|error| Rejection::InvalidCommittee(error.to_string()))?;
        }
        Ok(())
    }

    pub(super) fn apply_resharing_step(&mut self, signer: NodeId, step: &ResharingStep) {
        if let Some(former_members) = self.membership.apply_step(signer, step, self.timestamp) {
            self.start_term(&former_members);
        }
    }

    /// Adapts the rest of the state to the membership of a new term.
    pub(crate) fn start_term(&mut self, former_members: &[ValidatorEntry]) {
        self.removed_relays.clear();
        let ids = self.membership.members.iter().map(|member| member.id);
        if ids.clone().ne(former_members.iter().map(|member| member.id)) {
            let former_indexes: Vec<_> = ids.clone().map(|id| self.committee.find_index(&id)).collect();
            self.committee.replace_validators(ids);
            self.registry.renumber_votes(&former_indexes, self.committee.count_tolerated_faults());
        }
    }

    pub(super) fn report_committee(&self) -> CommitteeReport {
        let report_proposal =
            |(id, voters)| OpenProposal { id, proposal: self.proposals.open.get(&id).cloned(), voters };
        CommitteeReport {
            membership: self.membership.clone(),
            open_proposals: self.committee.list_voters().into_iter().map(report_proposal).collect(),
            recently_decided: self.proposals.recently_decided.iter().copied().collect(),
        }
    }
}
