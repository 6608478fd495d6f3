//! The time that a poll or a visit may take.

use std::time::Duration;

use tokio::time::Instant;

use crate::client::compute_deadline;

#[derive(Debug, Clone, Copy)]
pub(super) struct TimeLimit {
    pub deadline: Instant,
    /// Zero if the deadline is fixed.
    idle_timeout: Duration,
}

impl TimeLimit {
    /// Returns a limit that ends after `timeout`, counted from the last progress if it `is_extensible`.
    pub(super) fn new(timeout: Duration, is_extensible: bool) -> Self {
        Self { deadline: compute_deadline(timeout), idle_timeout: if is_extensible { timeout } else { Duration::ZERO } }
    }

    pub(super) fn record_progress(&mut self) {
        self.deadline = self.deadline.max(compute_deadline(self.idle_timeout));
    }

    pub(super) fn get_remaining_time(self) -> Duration {
        self.deadline.saturating_duration_since(Instant::now())
    }
}
