//! The puts that wait to share a signature equation and a commit.

use std::time::Duration;

use gullwing_protocol::fragment::VerifiedPut;
use gullwing_protocol::verification::Prepared;
use tokio::time::Instant;

use super::RequestId;

/// The least mean time between two batches, and so the longest that a put waits.
const BATCH_INTERVAL: Duration = Duration::from_millis(8);
/// How far ahead of that rate batches may run. A put then almost never waits below 80 puts per second.
const BURST_DURATION: Duration = Duration::from_millis(64);
/// A larger batch gains nothing.
const MAX_BATCH_LENGTH: usize = 128;

pub(super) struct PutBatch {
    pub(super) puts: Vec<(RequestId, Prepared<VerifiedPut>)>,
    /// When the next batch would start if all had been [`BATCH_INTERVAL`] apart.
    paced_time: Instant,
}

impl PutBatch {
    pub(super) fn new() -> Self {
        Self { puts: Vec::new(), paced_time: Instant::now() }
    }

    /// Returns the earliest time of the next batch.
    pub(super) fn get_next_batch_time(&self) -> Instant {
        self.paced_time - BURST_DURATION
    }

    /// Returns when the waiting puts are due.
    pub(super) fn get_deadline(&self) -> Option<Instant> {
        (!self.puts.is_empty()).then(|| self.get_next_batch_time())
    }

    /// Returns whether the caller should apply the waiting puts at `now`, and if so counts the batch.
    pub(super) fn start_batch_if_due(&mut self, now: Instant) -> bool {
        let is_due = self.get_deadline().is_some_and(|deadline| deadline <= now);
        if is_due {
            self.paced_time = self.paced_time.max(now) + BATCH_INTERVAL;
        }
        is_due || self.puts.len() >= MAX_BATCH_LENGTH
    }
}
