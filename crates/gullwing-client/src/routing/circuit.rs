//! Circuits: the keys, middle sample and failure memory of one address in one direction.
//!
//! Nothing that a middle or destination can influence is shared between circuits.

mod path;

use std::time::Duration;

use borsh::BorshSerialize;
use bytes::Bytes;
use gullwing_protocol::directory::{Direction, DirectoryView, OperatorClass, RelayIndex};
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_transport::cell::{CircuitTag, Destination, ForwardFailure};
use rand::rngs::StdRng;
use tokio::time::Instant;

pub(super) use self::path::{AttemptId, Delivery, Outcome, Path, PathId, ReplyRoute};
use super::RoutingError;
use super::guard_link::LinkId;
use super::guard_selection::FAILURE_MEMORY;
use super::guard_set::GuardSet;
use super::round_trip::RoundTripEstimator;
use super::sample::{Growth, Samples};

/// The most circuits kept without an exchange, at about 1 KB each. An evicted circuit costs new key encapsulations.
const MAX_IDLE_CIRCUIT_COUNT: usize = 32;
/// The assumed round-trip time from the guard to a destination before one was measured.
const INITIAL_RELAY_ROUND_TRIP_TIME: Duration = Duration::from_millis(200);
/// Bounds how much a middle can slow its own replacement by answering slowly.
const MAX_RELAY_TIMEOUT: Duration = Duration::from_millis(2500);

/// What a circuit serves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub enum CircuitKey {
    /// One mailbox address in one direction.
    Mailbox {
        /// The epoch of `address`.
        epoch: Epoch,
        /// Whether the circuit carries puts, or fetches and acknowledgements.
        direction: Direction,
        /// The mailbox.
        address: MailboxAddress,
    },
    /// The redemption of one voucher during one epoch.
    Voucher {
        /// The epoch of the redemption.
        epoch: Epoch,
        /// A hash of the voucher, so that an issuer cannot relate two vouchers by their circuit.
        voucher_hash: [u8; 32],
    },
}

impl CircuitKey {
    pub(super) fn epoch(self) -> Epoch {
        let (Self::Mailbox { epoch, .. } | Self::Voucher { epoch, .. }) = self;
        epoch
    }

    pub(super) fn direction(self) -> Direction {
        match self {
            Self::Mailbox { direction, .. } => direction,
            Self::Voucher { .. } => Direction::Send,
        }
    }
}

/// Identifies a circuit. An address that is reached through two phases has an unrelated circuit in each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub(super) struct CircuitId {
    pub key: CircuitKey,
    /// The guards. The middles have the same class.
    pub guard_set: GuardSet,
}

impl CircuitId {
    pub(super) fn epoch(self) -> Epoch {
        self.key.epoch()
    }

    pub(super) fn direction(self) -> Direction {
        self.key.direction()
    }
}

/// A node in the role that it has on a circuit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Hop {
    Guard(RelayIndex),
    Middle(RelayIndex),
    Destination(Destination),
}

/// The hops that were late or unreachable within [`FAILURE_MEMORY`], and have not answered since.
#[derive(Default)]
pub(super) struct SilentHops(Vec<(Hop, Instant)>);

impl SilentHops {
    pub(crate) fn insert(&mut self, hop: Hop, now: Instant) {
        self.0.retain(|&(other_hop, time)| other_hop != hop && now < time + FAILURE_MEMORY);
        self.0.push((hop, now));
    }

    fn remove(&mut self, hop: Hop) {
        self.0.retain(|&(other_hop, _)| other_hop != hop);
    }

    pub(crate) fn contains(&self, hop: Hop, now: Instant) -> bool {
        self.get_failure_time(hop, now).is_some()
    }

    pub(crate) fn get_failure_time(&self, hop: Hop, now: Instant) -> Option<Instant> {
        self.0.iter().find(|&&(other_hop, time)| other_hop == hop && now < time + FAILURE_MEMORY).map(|&(_, time)| time)
    }

    pub(crate) fn list_guards(&self, now: Instant) -> Vec<RelayIndex> {
        let get_guard = |&(hop, time): &(Hop, Instant)| match hop {
            Hop::Guard(guard) if now < time + FAILURE_MEMORY => Some(guard),
            _ => None,
        };
        self.0.iter().filter_map(get_guard).collect()
    }

    pub(crate) fn remove_guards(&mut self) {
        self.0.retain(|(hop, _)| !matches!(hop, Hop::Guard(_)));
    }
}

pub(super) struct Circuit {
    pub id: CircuitId,
    exchange_count: usize,
    paths: Vec<Path>,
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
    pub(crate) fn get_middles(
        &mut self,
        samples: &mut Samples,
        directory: &DirectoryView,
        time: Timestamp,
    ) -> &[RelayIndex] {
        let now = Instant::now();
        let is_current = self.middles_version == Some(directory.version());
        let are_all_silent = self.middles.iter().all(|&middle| self.silent_hops.contains(Hop::Middle(middle), now));
        if !is_current || (are_all_silent && self.growth.try_grow(time)) {
            self.middles = samples.get_middles(directory, self.id, self.growth.get_sample_length());
            self.middles_version = Some(directory.version());
        }
        &self.middles
    }

    /// Returns the share of a request's hedge timeout that is spent beyond the guard.
    pub(crate) fn get_relay_timeout(&self) -> Duration {
        self.relay_round_trip.get_timeout().min(MAX_RELAY_TIMEOUT)
    }

    pub(crate) fn has_reply_since(&self, time: Instant) -> bool {
        self.paths.iter().any(|path| path.last_reply_at > Some(time))
    }

    pub(crate) fn get_path(&mut self, id: PathId) -> Option<&mut Path> {
        self.paths.iter_mut().find(|path| path.id == id)
    }

    /// Returns the path `id`. A new path has its own channel keys, so that no two relays see the same ones.
    pub(crate) fn get_or_create_path(
        &mut self,
        id: PathId,
        directory: &DirectoryView,
        rng: &mut StdRng,
    ) -> Result<&mut Path, RoutingError> {
        if self.get_path(id).is_none() {
            let mark_silent = |_: &RoutingError| self.silent_hops.insert(Hop::Middle(id.middle), Instant::now());
            let path = Path::new(id, directory, rng).inspect_err(mark_silent)?;
            self.paths.reserve_exact(1);
            self.paths.push(path);
        }
        Ok(self.get_path(id).expect("the path was just inserted"))
    }
}

/// A client's circuits, least recently opened first.
#[derive(Default)]
pub(super) struct CircuitTable(Vec<Circuit>);

impl CircuitTable {
    /// Creates the circuit `id` if necessary, and keeps it until the matching [`Self::release_circuit`].
    pub(crate) fn acquire_circuit(&mut self, id: CircuitId) {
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
                relay_round_trip: RoundTripEstimator::new(INITIAL_RELAY_ROUND_TRIP_TIME),
            },
        };
        circuit.exchange_count += 1;
        self.0.reserve_exact(1);
        self.0.push(circuit);
    }

    pub(crate) fn release_circuit(&mut self, id: CircuitId) {
        self.get_circuit(id).exchange_count -= 1;
        let mut idle_indexes = (0..self.0.len()).filter(|&index| self.0[index].exchange_count == 0);
        if let Some(oldest_index) = idle_indexes.next()
            && idle_indexes.count() >= MAX_IDLE_CIRCUIT_COUNT
        {
            self.0.remove(oldest_index);
        }
    }

    /// Returns whether an exchange is using the guards of `class`.
    pub(crate) fn has_exchange(&self, class: OperatorClass) -> bool {
        self.0.iter().any(|circuit| circuit.exchange_count > 0 && circuit.id.guard_set.class == class)
    }

    /// Erases the keys of the idle circuits of epochs before `epoch`.
    pub(crate) fn remove_idle_before(&mut self, epoch: Epoch) {
        self.0.retain(|circuit| circuit.exchange_count > 0 || circuit.id.epoch() >= epoch);
    }

    /// Returns a circuit that the caller has acquired.
    pub(crate) fn get_circuit(&mut self, id: CircuitId) -> &mut Circuit {
        self.0.iter_mut().rfind(|circuit| circuit.id == id).expect("an acquired circuit is never evicted")
    }

    /// Passes the content of a `FromGuard` cell to the exchanges that wait for it.
    pub(crate) fn handle_response(
        &mut self,
        link_id: LinkId,
        tag: CircuitTag,
        layer: Result<Bytes, ForwardFailure>,
        now: Instant,
    ) {
        for circuit in self.0.iter_mut().rev() {
            if let Some(path) = circuit.paths.iter_mut().find(|path| path.has_tag(link_id, tag)) {
                return path.handle_response(layer, &mut circuit.silent_hops, now);
            }
        }
    }
}
