//! The time that a poll or a fetch may take.

use std::time::Duration;

use gullwing_routing::Router;
use tokio::time::{Instant, timeout_at};

use crate::compute_deadline;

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

    /// Like [`Self::record_progress`], for progress at the earlier `time`.
    pub(super) fn record_progress_at(&mut self, time: Instant) {
        self.deadline = self.deadline.max(compute_deadline(self.idle_timeout.saturating_sub(time.elapsed())));
    }

    /// Counts the last chunk of a directory download as progress, because responses wait behind it on a slow link.
    /// Returns whether that has postponed the deadline.
    pub(super) fn record_download_progress(&mut self, router: &Router) -> bool {
        let remaining_time = router.get_last_chunk_time().map(|time| self.idle_timeout.saturating_sub(time.elapsed()));
        let extension = remaining_time.filter(|&duration| duration > self.get_remaining_time());
        extension.map(|duration| self.deadline = compute_deadline(duration)).is_some()
    }

    /// Waits for the end of a directory download for as long as it postpones the deadline.
    pub(super) async fn wait_for_download(&mut self, router: &Router) {
        let mut has_ended = false;
        while self.record_download_progress(router) && !has_ended {
            has_ended = timeout_at(self.deadline, router.wait_for_synchronization()).await.is_ok();
        }
    }

    pub(super) fn get_remaining_time(self) -> Duration {
        self.deadline.saturating_duration_since(Instant::now())
    }
}
