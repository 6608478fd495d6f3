//! The validators, and their votes on proposals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::signature::NodeId;

use crate::rejection::{Rejection, require_condition};
use crate::transaction::Proposal;

/// The most undecided votes of one validator, of 32 bytes each. A further vote replaces the oldest.
const MAX_OPEN_VOTES: usize = 4096;

type ProposalHash = [u8; 32];

fn hash_proposal(proposal: &Proposal) -> ProposalHash {
    compute_hash("gullwing/v1/proposal", proposal)
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Committee {
    /// One entry per validator, oldest vote first.
    open_votes: BTreeMap<NodeId, VecDeque<ProposalHash>>,
    decided: BTreeSet<ProposalHash>,
}

impl Committee {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        let open_votes = genesis.validators.iter().map(|validator| (validator.id, VecDeque::new())).collect();
        Self { open_votes, decided: BTreeSet::new() }
    }

    /// Returns f, the most Byzantine validators that the committee tolerates.
    pub(crate) fn count_tolerated_faults(&self) -> usize {
        self.open_votes.len().saturating_sub(1) / 3
    }

    /// Returns the position of `validator` in id order.
    pub(crate) fn find_index(&self, validator: &NodeId) -> Option<u16> {
        self.open_votes.keys().position(|id| id == validator)?.try_into().ok()
    }

    pub(crate) fn check_vote(&self, validator: &NodeId, proposal: &Proposal) -> Result<(), Rejection> {
        let votes = self.open_votes.get(validator).ok_or(Rejection::Unauthorized)?;
        let hash = hash_proposal(proposal);
        require_condition(!votes.contains(&hash) && !self.decided.contains(&hash), Rejection::AlreadyApplied)
    }

    /// Records a checked vote, and returns whether it completes the quorum.
    pub(crate) fn record_vote(&mut self, validator: &NodeId, proposal: &Proposal) -> bool {
        let hash = hash_proposal(proposal);
        let votes = self.open_votes.get_mut(validator).expect("the vote's check found the validator");
        if votes.len() == MAX_OPEN_VOTES {
            votes.pop_front();
        }
        votes.push_back(hash);
        let missing_count = self.open_votes.values().filter(|votes| !votes.contains(&hash)).count();
        let is_decided = missing_count <= self.count_tolerated_faults();
        if is_decided {
            self.open_votes.values_mut().for_each(|votes| votes.retain(|vote| *vote != hash));
            self.decided.insert(hash);
        }
        is_decided
    }
}
