//! The relays from which one guard sample is drawn.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::{Direction, DirectoryView, GuardHalf, OperatorClass, RelayIndex};
use itertools::Itertools as _;

/// Returns whether the envelopes of a receive `class` are divided between two guards. Each half then has a guard and
/// another operator, as a spare and a middle. That depends only on the directory, so it distinguishes no client.
pub(crate) fn has_receive_halves(directory: &DirectoryView, class: OperatorClass) -> bool {
    let has_two_operators = |half| {
        let relays = directory.get_active_relays(class).iter().filter_map(|&relay| directory.get_relay(relay));
        !relays.filter(|relay| relay.guard_half == GuardHalf(half)).map(|relay| relay.operator).all_equal()
    };
    class.direction == Direction::Receive && has_two_operators(false) && has_two_operators(true)
}

/// One half of a class, or a whole receive class.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct GuardSet {
    pub class: OperatorClass,
    half: Option<GuardHalf>,
}

impl GuardSet {
    pub fn new(class: OperatorClass, half: GuardHalf) -> Self {
        Self { class, half: (class.direction == Direction::Send).then_some(half) }
    }

    /// Returns `half` of `class`, whatever its direction.
    pub fn new_half(class: OperatorClass, half: GuardHalf) -> Self {
        Self { class, half: Some(half) }
    }

    /// Returns whether this is one half of a receive class. Its guards are used only after one of the whole class.
    pub fn is_receive_half(self) -> bool {
        self.class.direction == Direction::Receive && self.half.is_some()
    }

    pub fn contains(self, directory: &DirectoryView, relay: RelayIndex) -> bool {
        directory
            .get_relay(relay)
            .is_some_and(|entry| entry.class == self.class && self.half.is_none_or(|half| half == entry.guard_half))
    }

    pub fn get_opposite(self) -> Option<Self> {
        Some(Self { half: Some(!self.half?), ..self })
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
