//! The result of a poll.

use gullwing_protocol::time::Timestamp;

use crate::IncompleteCause;
use crate::model::event::{Delivery, MissingMessage, PendingMessage};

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
    /// The cause of a `retry_deadline`, unless that is only `is_directory_overdue` or the timeout.
    pub incomplete_cause: Option<IncompleteCause>,
    /// If too few of the relays that the poll needed answered, or it is not routine and `is_directory_overdue`, when
    /// the first message that it may have missed expires.
    pub retry_deadline: Option<Timestamp>,
    /// How many relays answered at all. If none did and there is a `retry_deadline`, the network is unreachable.
    pub answer_count: usize,
}

impl PollReport {
    /// Returns the report of `retry`, which replaces this attempt of a poll, with the messages of both.
    pub(super) fn merge_retry(self, mut retry: Self) -> Self {
        retry.delivered.splice(..0, self.delivered);
        retry.missing.splice(..0, self.missing);
        retry
    }
}
