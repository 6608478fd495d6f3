//! The relays from which one guard sample is drawn.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::{Direction, DirectoryView, GuardHalf, OperatorClass, RelayIndex};

/// A receive class, or one half of a send class.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct GuardSet {
    pub class: OperatorClass,
    half: Option<GuardHalf>,
}

impl GuardSet {
    pub fn new(class: OperatorClass, half: GuardHalf) -> Self {
        Self { class, half: (class.direction == Direction::Send).then_some(half) }
    }

    pub fn contains(self, directory: &DirectoryView, relay: RelayIndex) -> bool {
        directory
            .get_relay(relay)
            .is_some_and(|entry| entry.class == self.class && self.half.is_none_or(|half| half == entry.guard_half))
    }

    pub fn get_opposite(self) -> Option<Self> {
        Some(Self { half: Some(GuardHalf(!self.half?.0)), ..self })
    }

    /// Returns whether this is a whole send class, as the samples of version 1 stores have it.
    pub fn is_undivided_send_class(self) -> bool {
        self.class.direction == Direction::Send && self.half.is_none()
    }

    /// Returns the number of guards that get a handshake at once. `journal/hedging.md` has the alternatives.
    pub fn get_dial_count(self) -> usize {
        if self.class.direction == Direction::Send { 2 } else { 1 }
    }
}
