//! Circuits: the keys, middle sample and failure memory of one address in one direction.
//!
//! Nothing that a middle or destination can influence is shared between circuits.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::directory::{Direction, DirectoryView, RelayIndex};
use gullwing_protocol::request::Response;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_transport::cell::{CircuitTag, Destination, ForwardFailure, ResponseEntry};
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::circuit_id::{CircuitId, CircuitKey};
use crate::clock::ClockReading;
use crate::error::RoutingError;
use crate::guard_link::LinkId;
use crate::path::{AttemptId, Path, PathId};
use crate::sample::{Growth, Samples};
use crate::timers::{RoundTripEstimator, Timers};

/// The most circuits kept without an exchange, at about 1 KB each. An evicted circuit costs new key encapsulations.
const MAX_IDLE_CIRCUIT_COUNT: usize = 32;

/// A node in the role that it has on a circuit.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Hop {
    Guard(RelayIndex),
    /// A guard that has had one silent path.
    SuspectedGuard(RelayIndex),
    Middle(RelayIndex),
    Destination(Destination),
    /// The link from a middle to a destination.
    LastLink(RelayIndex, Destination),
    /// Any relay or link of a chain.
    Chain,
}

/// A response or a failure report on a path.
pub(crate) enum Outcome {
    Response(AttemptId, Response),
    /// The middle did not reach the destination, or the destination shed the request. Without a destination, the guard
    /// did not reach the middle, or one of them shed a cell.
    Failure(PathId, Option<Destination>, ForwardFailure),
}

pub(crate) struct Circuit {
    pub id: CircuitId,
    pub paths: Vec<Path>,
    middles: Vec<RelayIndex>,
    /// The directory version from which `middles` was computed.
    middles_version: Option<u64>,
    growth: Growth,
    /// When each hop was last late or unreachable, unless it has responded since.
    pub failure_times: BTreeMap<Hop, Instant>,
    /// From the guard to a destination and back.
    pub relay_round_trip: RoundTripEstimator,
}

impl Circuit {
    fn new(id: CircuitId) -> Self {
        Self {
            id,
            paths: Vec::new(),
            middles: Vec::new(),
            middles_version: None,
            growth: Growth::default(),
            failure_times: BTreeMap::new(),
            relay_round_trip: RoundTripEstimator::new(Timers::RELAY_ROUND_TRIP),
        }
    }

    /// Returns when `hop` failed, if that was within [`Timers::FAILURE_MEMORY`].
    pub fn get_failure_time(&self, hop: Hop, now: Instant) -> Option<Instant> {
        self.failure_times.get(&hop).copied().filter(|&time| now < time + Timers::FAILURE_MEMORY)
    }

    pub fn is_silent(&self, hop: Hop, now: Instant) -> bool {
        self.get_failure_time(hop, now).is_some()
    }

    pub fn list_silent_guards(&self, now: Instant) -> Vec<RelayIndex> {
        let get_guard = |&hop| match hop {
            Hop::Guard(guard) if self.is_silent(hop, now) => Some(guard),
            _ => None,
        };
        self.failure_times.keys().filter_map(get_guard).collect()
    }

    /// Returns the middle sample in order of preference. It grows if every member is silent.
    pub fn get_middles(
        &mut self,
        samples: &mut Samples,
        directory: &DirectoryView,
        ClockReading { device_time, instant: now }: ClockReading,
    ) -> &[RelayIndex] {
        let is_current = self.middles_version == Some(directory.version());
        let are_all_silent = self.middles.iter().all(|&middle| self.is_silent(Hop::Middle(middle), now));
        if !is_current || (are_all_silent && self.growth.try_grow(device_time)) {
            self.middles = samples.get_middles(directory, self.id, self.growth.get_sample_length());
            self.middles_version = Some(directory.version());
        }
        &self.middles
    }

    pub fn count_silent_destinations(&self, now: Instant) -> usize {
        self.failure_times.keys().filter(|&&hop| matches!(hop, Hop::Destination(_)) && self.is_silent(hop, now)).count()
    }

    /// Adds a middle if the rate limit allows, after none has reached a destination.
    pub fn try_grow_middles(&mut self, device_time: Timestamp) {
        if self.growth.try_grow(device_time) {
            self.middles_version = None;
        }
    }

    /// Leaves `guard` if its operator is the only untried middle, as in a class that the sample exhausts. If it
    /// fails as a middle too, no further guard is left for that reason.
    pub fn release_guard_as_middle(&mut self, guard: RelayIndex, directory: &DirectoryView, now: Instant) {
        let has_failed =
            |middle| self.failure_times.keys().any(|hop| matches!(hop, Hop::LastLink(other, _) if *other == middle));
        let mut untried_middles = self.middles.iter().filter(|&&middle| !has_failed(middle)).peekable();
        if untried_middles.peek().is_some()
            && untried_middles.all(|&middle| directory.get_operator(middle) == directory.get_operator(guard))
        {
            self.failure_times.insert(Hop::Guard(guard), now);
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
            _ if matches!(self.id.key, CircuitKey::Voucher { .. }) => Timers::ISSUER_MARGIN,
            Direction::Send => Timers::SEND_MARGIN,
            Direction::Receive => Timers::RECEIVE_MARGIN,
        }
    }

    pub fn get_last_response_time(&self, id: PathId) -> Option<Instant> {
        self.paths.iter().find(|path| path.id == id)?.last_response_at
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
            let mark_silent = |_: &RoutingError| _ = self.failure_times.insert(Hop::Middle(id.middle), now);
            let path = Path::new(id, directory, rng).inspect_err(mark_silent)?;
            self.paths.reserve_exact(1);
            self.paths.push(path);
        }
        Ok(self.get_path(id).expect("the path was just inserted"))
    }

    /// Returns the outcomes in a cell from the middle of the path at `path_index`, or the guard's refusal.
    fn open_responses(
        &mut self,
        path_index: usize,
        layer: Result<Bytes, ForwardFailure>,
        now: Instant,
    ) -> Vec<Outcome> {
        let (path_id, path) = (self.paths[path_index].id, &mut self.paths[path_index]);
        let log_error = |error: &_| tracing::debug!(%error, "ignored a layer that does not open");
        let responses = match layer.map(|layer| path.middle_channel.open_response(&layer).inspect_err(log_error)) {
            Ok(Ok(responses)) => responses,
            Ok(Err(_)) => return Vec::new(),
            Err(failure) => return vec![Outcome::Failure(path_id, None, failure)],
        };
        path.last_response_at = Some(now);
        self.failure_times.remove(&Hop::Guard(path_id.guard));
        self.failure_times.remove(&Hop::SuspectedGuard(path_id.guard));
        self.failure_times.remove(&Hop::Middle(path_id.middle));
        let open_entry = |ResponseEntry { destination, layer }| match layer {
            Ok(layer) => {
                let (sequence_number, response) =
                    path.get_channel(destination)?.open_response(&layer).inspect_err(log_error).ok()?;
                self.failure_times.remove(&Hop::Destination(destination));
                self.failure_times.remove(&Hop::LastLink(path_id.middle, destination));
                Some(Outcome::Response(AttemptId { sequence_number, destination, path_id }, response))
            }
            Err(failure) => Some(Outcome::Failure(path_id, Some(destination), failure)),
        };
        responses.into_iter().filter_map(open_entry).collect()
    }
}

/// A client's circuits, most recently opened first.
#[derive(Default)]
pub(crate) struct CircuitTable(Vec<Circuit>);

impl CircuitTable {
    /// Creates the circuit `id` if necessary, and moves it to the front.
    pub fn open_circuit(&mut self, id: CircuitId) {
        let circuit = self.0.extract_if(.., |circuit| circuit.id == id).next();
        self.0.reserve_exact(1);
        self.0.insert(0, circuit.unwrap_or_else(|| Circuit::new(id)));
    }

    /// Erases the keys of the unused circuits that are too many, or whose epoch is before `oldest_epoch`.
    pub fn evict_circuits(&mut self, oldest_epoch: Epoch, is_used: impl Fn(CircuitId) -> bool) {
        let mut free_slots = 0..MAX_IDLE_CIRCUIT_COUNT;
        self.0.retain(|circuit| {
            is_used(circuit.id) || (circuit.id.key.epoch() >= oldest_epoch && free_slots.next().is_some())
        });
    }

    /// Returns the circuit of a `FromGuard` cell, and the outcomes in its `layer`.
    pub fn open_responses(
        &mut self,
        link_id: LinkId,
        tag: CircuitTag,
        layer: Result<Bytes, ForwardFailure>,
        now: Instant,
    ) -> Option<(CircuitId, Vec<Outcome>)> {
        let has_tag = |path: &Path| path.tag == Some((link_id, tag));
        let (path_index, circuit) =
            self.0.iter_mut().find_map(|circuit| Some((circuit.paths.iter().position(has_tag)?, circuit)))?;
        Some((circuit.id, circuit.open_responses(path_index, layer, now)))
    }

    fn find_circuit(&self, id: CircuitId) -> usize {
        self.0.iter().position(|circuit| circuit.id == id).expect("a circuit with an exchange is never evicted")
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
