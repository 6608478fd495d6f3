//! One relay's sessions, and when the next may be started.

use std::time::Duration;

use gullwing_runtime::backoff::Backoff;
use rand::Rng;
use tokio::time::Instant;

use super::packet::SessionId;

/// The bounds on the time between two handshakes with one relay. Each failure doubles it.
const MIN_DIAL_INTERVAL: Duration = Duration::from_secs(5);
const MAX_DIAL_INTERVAL: Duration = Duration::from_secs(600);
/// The upper bound while no link carries the relay's cells either.
const MAX_DIAL_INTERVAL_WITHOUT_LINK: Duration = Duration::from_secs(60);

pub(super) struct Peer {
    /// The latest session of each [`super::cipher::Side`]. It may have ended.
    pub sessions: [Option<SessionId>; 2],
    /// The handshake for which frames wait.
    pub awaited_dial: Option<SessionId>,
    pub next_dial_at: Instant,
    last_dial_at: Instant,
    /// Whether the last handshake or session timed out. Frames then use TCP instead of waiting for a handshake.
    pub has_failed: bool,
    dial_backoff: Backoff,
}

impl Peer {
    pub(super) fn new(next_dial_at: Instant) -> Self {
        Self {
            sessions: [None; 2],
            awaited_dial: None,
            next_dial_at,
            last_dial_at: next_dial_at,
            has_failed: false,
            dial_backoff: Backoff::new(2 * MIN_DIAL_INTERVAL, MAX_DIAL_INTERVAL),
        }
    }

    pub(super) fn is_dial_due(&self, has_open_link: bool, now: Instant) -> bool {
        now >= self.next_dial_at || (!has_open_link && now >= self.last_dial_at + MAX_DIAL_INTERVAL_WITHOUT_LINK)
    }

    pub(super) fn record_dial(&mut self, id: SessionId, now: Instant, rng: &mut impl Rng) {
        self.awaited_dial = (!self.has_failed).then_some(id);
        (self.last_dial_at, self.next_dial_at) = (now, now + self.dial_backoff.next_delay(rng));
    }

    pub(super) fn reset_backoff(&mut self, last_handshake_time: Instant) {
        *self = Self { sessions: self.sessions, ..Self::new(last_handshake_time + MIN_DIAL_INTERVAL) };
    }

    pub(super) fn record_failure(&mut self) {
        (self.awaited_dial, self.has_failed) = (None, true);
    }
}
