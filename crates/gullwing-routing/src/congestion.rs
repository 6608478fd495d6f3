//! The backoff of a circuit whose requests time out while its guard's link is congested.
//!
//! A response that is too late for its caller has still used the network, and so has every retry of a failed
//! operation. Without this backoff, that load exceeds the usual one, and keeps the queues full.

use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::timers::Timers;

/// The batches that need no backoff. They suffice to leave a guard that only claims to be congested.
const IMMEDIATE_BATCH_COUNT: u32 = 4;

/// What a circuit has sent on congested links since its last timely response.
#[derive(Default)]
pub(crate) struct CongestionBackoff {
    batch_count: u32,
    has_late_attempt: bool,
    resume_time: Option<Instant>,
}

impl CongestionBackoff {
    /// Records that requests have left together on a congested link.
    pub fn record_batch(&mut self, rng: &mut StdRng, now: Instant) {
        self.batch_count = self.batch_count.saturating_add(1);
        let retry_count = self.batch_count.checked_sub(IMMEDIATE_BATCH_COUNT);
        self.resume_time =
            retry_count.map(|count| now + Timers::CONGESTION_BACKOFF.with_retry_count(count).next_delay(rng));
    }

    /// Records a response or a timeout. A timely response ends the backoff.
    pub fn record_outcome(&mut self, is_late: bool) {
        if is_late { self.has_late_attempt = true } else { *self = Self::default() }
    }

    /// Returns when the next batch may leave on a congested link, unless that is now.
    pub fn get_resume_time(&self, now: Instant) -> Option<Instant> {
        self.resume_time.filter(|&time| self.has_late_attempt && now < time)
    }
}
