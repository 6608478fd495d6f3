//! The routing policy.

use std::time::Duration;

use gullwing_protocol::directory::Direction;

/// When a send uses a second guard and a second middle. Polls always hedge on a timer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Hedging {
    /// After the first is late.
    #[default]
    Timer,
    /// From the start, unless the first has just answered.
    Immediate,
}

/// The settings of a [`super::Router`].
#[derive(Debug, Clone)]
pub struct RoutingOptions {
    /// Whether the directory is written to the store. Without it a reopened client starts from genesis, which
    /// suits only simulated devices whose stores are in memory.
    pub persist_directory: bool,
    /// Whether to avoid operators that have just met this client in another role. Without it one operator can link
    /// addresses by timing, so it is turned off only to measure that.
    pub avoids_overlaps: bool,
    /// The upper bound of the random delay before a request to an operator that has just met this client on the
    /// circuit of another address.
    pub max_overlap_delay: Duration,
    /// When a send uses a second guard and middle.
    pub hedging: Hedging,
}

impl RoutingOptions {
    /// Returns the number of guards, and of middles, that are tried without waiting for a timer.
    pub(super) fn get_parallel_count(&self, direction: Direction) -> usize {
        if (self.hedging, direction) == (Hedging::Immediate, Direction::Send) { 2 } else { 1 }
    }
}

impl Default for RoutingOptions {
    fn default() -> Self {
        Self {
            persist_directory: true,
            avoids_overlaps: true,
            max_overlap_delay: Duration::from_secs(2),
            hedging: Hedging::default(),
        }
    }
}
