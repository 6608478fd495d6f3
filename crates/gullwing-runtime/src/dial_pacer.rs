//! Limits the connection attempts of a client or relay to which no peer responds.
//!
//! A congested network looks like one whose nodes are down. The kernel repeats each dial several times, and the peer
//! answers every copy, so clients that dialed all their guards after each timeout would keep the network congested.

use std::time::Duration;

use tokio::time::Instant;

/// The attempts that can time out before further ones are paced. A send and a poll can try their whole samples.
const BURST_DIAL_COUNT: u32 = 16;
/// The time between paced attempts.
const DIAL_INTERVAL: Duration = Duration::from_secs(4);

/// A token bucket that each attempt is charged to, and that any peer's response refills.
#[derive(Default)]
pub struct DialPacer {
    /// When the bucket is full again.
    refill_time: Option<Instant>,
    /// Whether an attempt has timed out since the last response. Until then no attempt waits.
    has_timeout: bool,
}

impl DialPacer {
    /// Returns when the next attempt may start, unless that is now.
    pub fn get_next_dial_time(&self, now: Instant) -> Option<Instant> {
        let debt = self.refill_time.filter(|_| self.has_timeout)? - now;
        Some(now + debt.checked_sub(DIAL_INTERVAL * (BURST_DIAL_COUNT - 1))?).filter(|&time| now < time)
    }

    /// Records the start of an attempt.
    pub fn record_dial(&mut self, now: Instant) {
        let time = self.refill_time.map_or(now, |time| time.max(now)) + DIAL_INTERVAL;
        self.refill_time = Some(time.min(now + DIAL_INTERVAL * BURST_DIAL_COUNT));
    }

    /// Records the end of an attempt. Any outcome but a timeout shows that packets are not being queued.
    pub fn record_outcome(&mut self, has_timed_out: bool) {
        *self = Self { refill_time: self.refill_time.filter(|_| has_timed_out), has_timeout: has_timed_out };
    }
}
