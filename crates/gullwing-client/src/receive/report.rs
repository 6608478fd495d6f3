//! The argument and the result of a poll.

use gullwing_protocol::time::Timestamp;

use crate::event::{Delivery, MissingMessage, PendingMessage};

/// How many relays a poll asks.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PollMode {
    /// As few as reveal a saved message, in one cell per address. The poll widens by itself when it finds a
    /// fragment, after a long gap, and a few times per epoch. It leaves the deferred relays that are not due within
    /// its timeout to a later poll, which [`crate::Client::draw_poll_delay`] schedules.
    Routine,
    /// Every relay that may hold a fragment, after updating the clock and the directory. It waits for the deferred
    /// relays, which can take 10 minutes, and reports that with [`crate::Event::Waiting`].
    Full,
    /// As `Full`, but nothing is deferred. A relay that has two roles can then link the addresses to each other or to
    /// the device. It is for a device that is about to lose its connection for days.
    Immediate,
}

/// The result of [`crate::Client::poll`].
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PollReport {
    /// The messages that this call committed, in the order of the history.
    pub delivered: Vec<Delivery>,
    /// The messages that cannot be rebuilt yet.
    pub pending: Vec<PendingMessage>,
    /// The messages that this call found to be lost.
    pub missing: Vec<MissingMessage>,
    /// Whether every message that was saved before the poll is delivered or pending. It is false for a routine poll
    /// that asked only the first relays, which learn of a message at other relays some seconds after its save.
    pub is_complete: bool,
    /// Whether the poll used an overdue directory, so that a message may be at relays that it did not ask.
    pub is_directory_overdue: bool,
    /// If too few of the relays that the poll needed answered, or it is not routine and `is_directory_overdue`, when
    /// the first message that it may have missed expires.
    pub retry_deadline: Option<Timestamp>,
    /// How many relays answered at all. If none did and there is a `retry_deadline`, the network is unreachable.
    pub answer_count: usize,
}

impl PollReport {
    /// Returns the result of a poll that had nothing to ask.
    pub(super) fn new_complete() -> Self {
        Self { is_complete: true, ..Self::default() }
    }

    /// Adds the result of another part of the same poll.
    pub(super) fn merge(mut self, other: Self) -> Self {
        self.delivered.extend(other.delivered);
        self.missing.extend(other.missing);
        self.is_complete &= other.is_complete;
        self.is_directory_overdue |= other.is_directory_overdue;
        self.answer_count += other.answer_count;
        self
    }
}
