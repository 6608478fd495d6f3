//! Priority aging, which bounds for how long overloaded or dishonest guards can refuse an address's routine polls.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Timestamp;
use gullwing_routing::Priority;

/// After polls have failed for this long, one has the priority of an explicit poll.
const PROMOTION_DELAY: Duration = Duration::from_secs(300);

/// The time of the first failed poll since the last successful or promoted one. It is stored, because a phone may
/// restart the client between any two polls.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StarvationTimer(Option<Timestamp>);

impl StarvationTimer {
    /// Returns the priority of a routine poll at `now`. A clock that was set back promotes it too.
    pub(crate) fn get_priority(self, now: Timestamp) -> Priority {
        let is_due = self.0.is_some_and(|start| !(start..start + PROMOTION_DELAY).contains(&now));
        if is_due { Priority::Foreground } else { Priority::Background }
    }

    /// Records the result of the poll that started at `now`.
    pub(crate) fn record_poll(&mut self, is_complete: bool, now: Timestamp) {
        let start = self.0.filter(|_| self.get_priority(now) == Priority::Background).unwrap_or(now);
        self.0 = (!is_complete).then_some(start);
    }
}
