//! Circuits: the keys, middle sample and failure memory of one address in one direction.
//!
//! Nothing that a middle or destination can influence is shared between circuits.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::directory::{Direction, DirectoryView, OperatorClass, RelayIndex};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_transport::cell::{CircuitTag, Destination, ForwardFailure};
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::circuit_id::CircuitId;
use crate::clock::ClockReading;
use crate::error::RoutingError;
use crate::guard_link::LinkId;
use crate::path::{AttemptId, Delivery, Path, PathId};
use crate::sample::{Growth, Samples};
use crate::silent_hops::{Hop, SilentHops};
use crate::timers::{RoundTripEstimator, Timers};

/// The most circuits kept without an exchange, at about 1 KB each. An evicted circuit costs new key encapsulations.
const MAX_IDLE_CIRCUIT_COUNT: usize = 32;

pub(crate) struct Circuit {
    pub id: CircuitId,
    exchange_count: usize,
    pub paths: Vec<Path>,
    middles: Vec<RelayIndex>,
    /// The directory version from which `middles` was computed.
    middles_version: Option<u64>,
    growth: Growth,
    pub silent_hops: SilentHops,
    /// From the guard to a destination and back.
    pub relay_round_trip: RoundTripEstimator,
}

impl Circuit {
    /// Returns the middle sample in order of preference. It grows if every member is silent.
    pub fn get_middles(
        &mut self,
        samples: &mut Samples,
        directory: &DirectoryView,
        ClockReading { device_time, instant: now }: ClockReading,
    ) -> &[RelayIndex] {
        let is_current = self.middles_version == Some(directory.version());
        let are_all_silent = self.middles.iter().all(|&middle| self.silent_hops.contains(Hop::Middle(middle), now));
        if !is_current || (are_all_silent && self.growth.try_grow(device_time)) {
            self.middles = samples.get_middles(directory, self.id, self.growth.get_sample_length());
            self.middles_version = Some(directory.version());
        }
        &self.middles
    }

    /// Adds a middle if the rate limit allows, after none has reached a destination.
    pub fn try_grow_middles(&mut self, device_time: Timestamp) {
        if self.growth.try_grow(device_time) {
            self.middles_version = None;
        }
    }

    /// Returns the share of a request's timeout that is spent beyond the guard.
    pub fn get_relay_timeout(&self) -> Duration {
        let min_timeout = self.relay_round_trip.smoothed() + self.get_margin();
        self.relay_round_trip.get_timeout().max(min_timeout).min(Timers::MAX_RELAY_TIMEOUT)
    }

    /// Returns by how much the relays' delay of two requests may differ.
    pub fn get_margin(&self) -> Duration {
        match self.id.direction() {
            Direction::Send => Timers::SEND_MARGIN,
            Direction::Receive => Timers::RECEIVE_MARGIN,
        }
    }

    /// Ignores further outcomes of the attempt `id`.
    pub fn remove_route(&mut self, destination: Destination, id: AttemptId) {
        if let Some(path) = self.get_path(id.path_id) {
            path.remove_route(destination, id.sequence_number);
        }
    }

    pub fn get_path(&mut self, id: PathId) -> Option<&mut Path> {
        self.paths.iter_mut().find(|path| path.id == id)
    }

    /// Returns the path `id`. A new path has its own channel keys, so that no two relays see the same ones.
    pub fn get_or_create_path(
        &mut self,
        id: PathId,
        directory: &DirectoryView,
        rng: &mut StdRng,
        now: Instant,
    ) -> Result<&mut Path, RoutingError> {
        if self.get_path(id).is_none() {
            let mark_silent = |_: &RoutingError| self.silent_hops.insert(Hop::Middle(id.middle), now);
            let path = Path::new(id, directory, rng).inspect_err(mark_silent)?;
            self.paths.reserve_exact(1);
            self.paths.push(path);
        }
        Ok(self.get_path(id).expect("the path was just inserted"))
    }
}

/// A client's circuits, least recently opened first.
#[derive(Default)]
pub(crate) struct CircuitTable(Vec<Circuit>);

impl CircuitTable {
    /// Creates the circuit `id` if necessary, and keeps it until the matching [`Self::release_circuit`].
    pub fn acquire_circuit(&mut self, id: CircuitId) {
        let mut circuit = match self.0.iter().position(|circuit| circuit.id == id) {
            Some(index) => self.0.remove(index),
            None => Circuit {
                id,
                exchange_count: 0,
                paths: Vec::new(),
                middles: Vec::new(),
                middles_version: None,
                growth: Growth::default(),
                silent_hops: SilentHops::default(),
                relay_round_trip: RoundTripEstimator::new(Timers::RELAY_ROUND_TRIP),
            },
        };
        circuit.exchange_count += 1;
        self.0.reserve_exact(1);
        self.0.push(circuit);
    }

    pub fn release_circuit(&mut self, id: CircuitId) {
        self[id].exchange_count -= 1;
        let mut idle_indexes = (0..self.0.len()).filter(|&index| self.0[index].exchange_count == 0);
        if let Some(oldest_index) = idle_indexes.next()
            && idle_indexes.count() >= MAX_IDLE_CIRCUIT_COUNT
        {
            self.0.remove(oldest_index);
        }
    }

    /// Returns whether an exchange is using the guards of `class`.
    pub fn has_exchange(&self, class: OperatorClass) -> bool {
        self.0.iter().any(|circuit| circuit.exchange_count > 0 && circuit.id.guard_set.class == class)
    }

    /// Erases the keys of the idle circuits of epochs before `epoch`.
    pub fn remove_idle_before(&mut self, epoch: Epoch) {
        self.0.retain(|circuit| circuit.exchange_count > 0 || circuit.id.epoch() >= epoch);
    }

    /// Returns the outcomes in the content of a `FromGuard` cell.
    pub fn open_replies(
        &mut self,
        link_id: LinkId,
        tag: CircuitTag,
        layer: Result<Bytes, ForwardFailure>,
        now: Instant,
    ) -> Vec<Delivery> {
        for circuit in self.0.iter_mut().rev() {
            if let Some(path) = circuit.paths.iter_mut().find(|path| path.has_tag(link_id, tag)) {
                return path.open_replies(layer, &mut circuit.silent_hops, now);
            }
        }
        Vec::new()
    }

    fn find_circuit(&self, id: CircuitId) -> usize {
        self.0.iter().rposition(|circuit| circuit.id == id).expect("an acquired circuit is never evicted")
    }
}

impl Index<CircuitId> for CircuitTable {
    type Output = Circuit;

    fn index(&self, id: CircuitId) -> &Circuit {
        &self.0[self.find_circuit(id)]
    }
}

impl IndexMut<CircuitId> for CircuitTable {
    fn index_mut(&mut self, id: CircuitId) -> &mut Circuit {
        let index = self.find_circuit(id);
        &mut self.0[index]
    }
}
