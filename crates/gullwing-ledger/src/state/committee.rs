//! The validators, and their votes on proposals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::genesis::{Genesis, count_tolerated_faults};
use gullwing_protocol::signature::NodeId;

use crate::rejection::{Rejection, require_condition};
use crate::transaction::ProposalId;

/// The most undecided votes of one validator, of 32 bytes each. A further vote replaces the oldest.
const MAX_OPEN_VOTES: usize = 4096;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Committee {
    /// One entry per validator, oldest vote first.
    open_votes: BTreeMap<NodeId, VecDeque<ProposalId>>,
    decided: BTreeSet<ProposalId>,
}

impl Committee {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let open_votes = genesis.validators.iter().map(|validator| (validator.id, VecDeque::new())).collect();
        Self { open_votes, decided: BTreeSet::new() }
    }

    /// Returns f, the most Byzantine validators that the committee tolerates.
    pub(crate) fn count_tolerated_faults(&self) -> usize {
        count_tolerated_faults(self.open_votes.len())
    }

    /// Returns the position of `validator` in id order.
    pub(crate) fn find_index(&self, validator: &NodeId) -> Option<u16> {
        self.open_votes.keys().position(|id| id == validator)?.try_into().ok()
    }

    /// Replaces the validators. Every open vote lapses, since the quorum differs.
    pub(crate) fn replace_validators(&mut self, ids: impl Iterator<Item = NodeId>) {
        self.open_votes = ids.map(|id| (id, VecDeque::new())).collect();
    }

    pub(crate) fn check_vote(&self, validator: &NodeId, id: &ProposalId) -> Result<(), Rejection> {
        let votes = self.open_votes.get(validator).ok_or(Rejection::Unauthorized)?;
        require_condition(!votes.contains(id) && !self.is_decided(id), Rejection::AlreadyApplied)
    }

    /// Records a checked vote, and returns whether it completes the quorum.
    pub(crate) fn record_vote(&mut self, validator: &NodeId, id: ProposalId) -> bool {
        let votes = self.open_votes.get_mut(validator).expect("the vote's check found the validator");
        if votes.len() == MAX_OPEN_VOTES {
            votes.pop_front();
        }
        votes.push_back(id);
        let missing_count = self.open_votes.values().filter(|votes| !votes.contains(&id)).count();
        let is_decided = missing_count <= self.count_tolerated_faults();
        if is_decided {
            self.remove_votes(&id);
            self.decided.insert(id);
        }
        is_decided
    }

    /// Removes each validator's oldest votes until the rest fit its equal part of `max_total_length`.
    pub(crate) fn truncate_votes(&mut self, max_total_length: usize, get_length: impl Fn(&ProposalId) -> usize) {
        let max_length = max_total_length / self.open_votes.len().max(1);
        for votes in self.open_votes.values_mut() {
            let mut length: usize = votes.iter().map(&get_length).sum();
            while length > max_length
                && let Some(id) = votes.pop_front()
            {
                length -= get_length(&id);
            }
        }
    }

    pub(crate) fn remove_votes(&mut self, id: &ProposalId) {
        self.open_votes.values_mut().for_each(|votes| votes.retain(|vote| vote != id));
    }

    pub(crate) fn list_decided_ids(&self) -> &BTreeSet<ProposalId> {
        &self.decided
    }

    pub(crate) fn is_decided(&self, id: &ProposalId) -> bool {
        self.decided.contains(id)
    }

    /// Returns the voters of each undecided proposal.
    pub(crate) fn list_voters(&self) -> BTreeMap<ProposalId, Vec<NodeId>> {
        let mut voters = BTreeMap::<_, Vec<_>>::new();
        for (validator, votes) in &self.open_votes {
            votes.iter().for_each(|id| voters.entry(*id).or_default().push(*validator));
        }
        voters
    }
}
