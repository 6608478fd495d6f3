//! The routing policy.

use std::time::Duration;

/// The settings of a [`crate::Router`].
#[derive(Debug, Clone)]
pub struct RoutingOptions {
    /// Whether the directory is written to the store. Without it a reopened client starts from genesis, which
    /// suits only simulated devices whose stores are in memory.
    pub persist_directory: bool,
    /// Whether a poll keeps each operator to one role. Without it a poll fetches all epochs at once, each through the
    /// guards of its own day. One operator can then link addresses by timing, so it is turned off only to measure that.
    pub avoids_overlaps: bool,
    /// The upper bound of the random delay before a poll asks a relay that has another role in it. Epochs under 16
    /// minutes reduce it. Another value distinguishes a client (`journal/deferred-visits.md`).
    pub max_deferral_delay: Duration,
    /// The upper bound of the random delay before any other request to an operator that has just met this client on
    /// the circuit of another address. A longer one slows delivery and hides little more (`journal/linkability.md`).
    pub max_overlap_delay: Duration,
    /// Whether guard links try UDP first, which saves a round trip (`journal/client-datagrams.md`). They never do
    /// through a proxy.
    pub uses_datagrams: bool,
    /// The mean time between the cover envelopes of each mailbox. Without them a receive guard sees when each message
    /// arrives (`journal/shared-guard.md`). Another value distinguishes a client, so it is changed only to measure
    /// that.
    pub mean_cover_interval: Option<Duration>,
}

impl Default for RoutingOptions {
    fn default() -> Self {
        Self {
            persist_directory: true,
            avoids_overlaps: true,
            max_deferral_delay: Duration::from_mins(10),
            max_overlap_delay: Duration::from_millis(250),
            uses_datagrams: true,
            mean_cover_interval: Some(Duration::from_mins(36)),
        }
    }
}
