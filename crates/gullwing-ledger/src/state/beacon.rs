//! Beacon rounds. Validators sign a round only after the block that opened it is final, so its value is unknown
//! to everyone while the inputs that it decides on can still change.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::rejection::{Rejection, require_condition};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct BeaconRounds {
    next_round: u64,
    pub pending: BTreeSet<u64>,
}

impl BeaconRounds {
    /// Returns the round that the current block opens. All requests of one block share it.
    pub(crate) fn request_round(&mut self) -> u64 {
        self.pending.insert(self.next_round);
        self.next_round
    }

    pub(crate) fn skip_rounds(&mut self, next_round: u64) {
        self.next_round = self.next_round.max(next_round);
    }

    pub(crate) fn finish_block(&mut self) {
        self.next_round += u64::from(self.pending.contains(&self.next_round));
    }

    pub(crate) fn check_round(&self, round: u64) -> Result<(), Rejection> {
        require_condition(round < self.next_round, Rejection::UnknownBeaconRound)?;
        require_condition(self.pending.contains(&round), Rejection::AlreadyApplied)
    }
}
