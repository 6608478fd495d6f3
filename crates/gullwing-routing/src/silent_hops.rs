//! One circuit's memory of failures.

use gullwing_protocol::directory::RelayIndex;
use gullwing_transport::cell::Destination;
use tokio::time::Instant;

use crate::timers::Timers;

/// A node in the role that it has on a circuit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Hop {
    Guard(RelayIndex),
    Middle(RelayIndex),
    Destination(Destination),
}

/// The hops that were late or unreachable within [`Timers::FAILURE_MEMORY`], and have not answered since.
#[derive(Default)]
pub(crate) struct SilentHops(Vec<(Hop, Instant)>);

impl SilentHops {
    pub fn insert(&mut self, hop: Hop, now: Instant) {
        self.0.retain(|&(other_hop, time)| other_hop != hop && now < time + Timers::FAILURE_MEMORY);
        self.0.push((hop, now));
    }

    pub fn remove(&mut self, hop: Hop) {
        self.0.retain(|&(other_hop, _)| other_hop != hop);
    }

    pub fn contains(&self, hop: Hop, now: Instant) -> bool {
        self.get_failure_time(hop, now).is_some()
    }

    pub fn get_failure_time(&self, hop: Hop, now: Instant) -> Option<Instant> {
        self.0
            .iter()
            .find(|&&(other_hop, time)| other_hop == hop && now < time + Timers::FAILURE_MEMORY)
            .map(|&(_, time)| time)
    }

    pub fn list_guards(&self, now: Instant) -> Vec<RelayIndex> {
        let get_guard = |&(hop, time): &(Hop, Instant)| match hop {
            Hop::Guard(guard) if now < time + Timers::FAILURE_MEMORY => Some(guard),
            _ => None,
        };
        self.0.iter().filter_map(get_guard).collect()
    }

    pub fn remove_guards(&mut self) {
        self.0.retain(|(hop, _)| !matches!(hop, Hop::Guard(_)));
    }
}
