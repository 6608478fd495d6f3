//! The routing policy.

use std::time::Duration;

use gullwing_protocol::directory::Direction;

/// What a send duplicates from the start. Everything else, and every poll, is hedged on a timer.
/// `journal/hedging.md` compares the modes.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Hedging {
    /// Nothing. The second guard then sees the client only when the first fails, but a dead guard costs a timeout.
    /// Use it where a dial is expensive, as through Tor.
    Timer,
    /// Two guards are dialed at once, and only the first that answers gets a handshake. That saves a send about 600
    /// bytes, but costs a timeout when a guard's host answers and its process does not. Use it where bytes matter most.
    ImmediateDial,
    /// Two guards get a handshake at once, and the preferred one of those that complete it is kept.
    #[default]
    ImmediateHandshake,
    /// As `ImmediateHandshake`, and the puts go through two middles unless one has just answered. That hides a dead
    /// middle that the guard has not detected yet. It is off because it doubles a send's bytes for a gain beyond the
    /// 99th percentile. Use it on an unmetered link.
    ImmediatePut,
}

/// The settings of a [`super::Router`].
#[derive(Debug, Clone)]
pub struct RoutingOptions {
    /// Whether the directory is written to the store. Without it a reopened client starts from genesis, which
    /// suits only simulated devices whose stores are in memory.
    pub persist_directory: bool,
    /// Whether a poll keeps each operator to one role. Without it a poll visits all epochs at once, each through the
    /// guards of its own day. One operator can then link addresses by timing, so it is turned off only to measure that.
    pub avoids_overlaps: bool,
    /// The upper bound of the random delay before a poll asks a relay that has another role in it. Epochs under 16
    /// minutes reduce it. Another value distinguishes a client (`journal/deferred-visits.md`).
    pub max_deferral_delay: Duration,
    /// The upper bound of the random delay before any other request to an operator that has just met this client on
    /// the circuit of another address. A longer one slows delivery and hides little more (`journal/linkability.md`).
    pub max_overlap_delay: Duration,
    /// What a send duplicates from the start.
    pub hedging: Hedging,
    /// Whether guard links try UDP first, which saves a round trip (`journal/client-datagrams.md`). They never do
    /// through a proxy.
    pub uses_datagrams: bool,
    /// Whether two correspondents write to each other through disjoint sets of guards. No send guard can then pair
    /// them. It is off because the choice of guard must not depend on the recipient by default, and because twice as
    /// many send guards see the client. Turn it on at both ends if pairing is the greater risk (`journal/shared-guard.md`).
    pub separates_send_guards: bool,
    /// The mean time between the cover envelopes of each mailbox. Without them a receive guard sees when each message
    /// arrives (`journal/shared-guard.md`). Another value distinguishes a client, so it is changed only to measure that.
    pub mean_cover_interval: Option<Duration>,
}

impl RoutingOptions {
    /// Returns the number of guards that are dialed without waiting for a timer.
    pub(super) fn get_dial_count(&self, direction: Direction) -> usize {
        if direction == Direction::Send && self.hedging != Hedging::Timer { 2 } else { 1 }
    }

    /// Returns the number of dialed guards that get a handshake.
    pub(super) fn get_handshake_count(&self, direction: Direction) -> usize {
        if self.hedging == Hedging::ImmediateDial { 1 } else { self.get_dial_count(direction) }
    }

    /// Returns the number of middles that get a request without waiting for a timer.
    pub(super) fn get_copy_count(&self, direction: Direction) -> usize {
        if direction == Direction::Send && self.hedging == Hedging::ImmediatePut { 2 } else { 1 }
    }
}

impl Default for RoutingOptions {
    fn default() -> Self {
        Self {
            persist_directory: true,
            avoids_overlaps: true,
            max_deferral_delay: Duration::from_mins(10),
            max_overlap_delay: Duration::from_millis(250),
            hedging: Hedging::default(),
            uses_datagrams: true,
            separates_send_guards: false,
            mean_cover_interval: Some(Duration::from_mins(36)),
        }
    }
}
