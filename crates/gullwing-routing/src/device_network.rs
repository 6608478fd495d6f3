//! What earlier links have shown about the device's network.
//!
//! It affects only how links are opened, which no middle or storage relay sees.

use std::time::Duration;

use gullwing_runtime::store::{Store, StoreError, Table};
use tokio::time::Instant;

use crate::timers::{RoundTripEstimator, Timers};

const MAY_BLOCK_DATAGRAMS: Table<(), bool> = Table::local("may_block_datagrams");
const ROUND_TRIP_MULTIPLE: Table<(), u32> = Table::local("round_trip_multiple");
const CONNECTION_TIMEOUT_S: Table<(), u64> = Table::local("connection_timeout_s");
/// The connection timeout is a multiple of this, so that jitter rarely changes the stored one.
const CONNECTION_TIMEOUT_STEP_S: u64 = 5;
/// Bounds the effect of a guard that delays its handshake.
const MAX_ROUND_TRIP_MULTIPLE: u32 = 10;

/// The part that is stored, for clients that run once per operation.
#[derive(Clone, Copy)]
pub(crate) struct NetworkProfile {
    may_block_datagrams: bool,
    /// The round-trip time in units of [`Timers::LINK_ROUND_TRIP`].
    round_trip_multiple: u32,
    connection_timeout_s: u64,
}

impl NetworkProfile {
    pub fn save(self, store: &dyn Store) -> Result<(), StoreError> {
        store.write(|transaction| {
            MAY_BLOCK_DATAGRAMS.put(transaction, &(), &self.may_block_datagrams)?;
            CONNECTION_TIMEOUT_S.put(transaction, &(), &self.connection_timeout_s)?;
            ROUND_TRIP_MULTIPLE.put(transaction, &(), &self.round_trip_multiple)
        })
    }
}

pub(crate) struct DeviceNetwork {
    /// Whether the last guard that was tried with both transports responded only over TCP. A guard that responds to
    /// neither is down, which says nothing about the device's network.
    pub may_block_datagrams: bool,
    /// Whether the device has no datagram sockets, which indicates a proxy.
    pub has_proxy: bool,
    /// The duration of one step that opens a link: a dial or a handshake.
    round_trip: RoundTripEstimator,
    measured_at: Option<Instant>,
    connection_timeout_s: u64,
    /// When the last connection to any relay or mirror was completed.
    connected_at: Option<Instant>,
    stored_profile: NetworkProfile,
}

impl DeviceNetwork {
    pub fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let stored_profile = store.read(|transaction| {
            Ok::<_, StoreError>(NetworkProfile {
                may_block_datagrams: MAY_BLOCK_DATAGRAMS.get(transaction, &())?.unwrap_or_default(),
                round_trip_multiple: ROUND_TRIP_MULTIPLE.get(transaction, &())?.unwrap_or(1),
                connection_timeout_s: CONNECTION_TIMEOUT_S
                    .get(transaction, &())?
                    .unwrap_or(Timers::LINK_TIMEOUT.as_secs()),
            })
        })?;
        Ok(Self {
            may_block_datagrams: stored_profile.may_block_datagrams,
            has_proxy: false,
            round_trip: RoundTripEstimator::new(Timers::LINK_ROUND_TRIP * stored_profile.round_trip_multiple),
            measured_at: None,
            connection_timeout_s: stored_profile.connection_timeout_s,
            connected_at: None,
            stored_profile,
        })
    }

    /// Returns the profile to save, if it differs from the stored one by more than jitter explains.
    pub fn take_modified(&mut self) -> Option<NetworkProfile> {
        let multiple = self.round_trip.smoothed().div_duration_f64(Timers::LINK_ROUND_TRIP).round() as u32;
        let round_trip_multiple = multiple.clamp(1, MAX_ROUND_TRIP_MULTIPLE);
        let is_modified = self.may_block_datagrams != self.stored_profile.may_block_datagrams
            || self.connection_timeout_s != self.stored_profile.connection_timeout_s
            || round_trip_multiple.abs_diff(self.stored_profile.round_trip_multiple) > 1;
        is_modified.then(|| {
            self.stored_profile = NetworkProfile {
                may_block_datagrams: self.may_block_datagrams,
                round_trip_multiple,
                connection_timeout_s: self.connection_timeout_s,
            };
            self.stored_profile
        })
    }

    /// Records the duration of a dial or a handshake.
    pub fn record_step(&mut self, duration: Duration, now: Instant) {
        self.round_trip.add_sample(duration.min(Timers::MAX_STEP_TIMEOUT));
        self.measured_at = Some(now);
    }

    /// Sets the connection timeout to twice the duration of a connection from `started_at` to `now`, or lowers it by
    /// one step. If another connection was completed meanwhile, only this one's peer was slow.
    pub fn record_connection(&mut self, started_at: Instant, now: Instant) {
        if self.connected_at.replace(now) <= Some(started_at) {
            self.connection_timeout_s = (2 * (now - started_at).as_secs())
                .next_multiple_of(CONNECTION_TIMEOUT_STEP_S)
                .max(self.connection_timeout_s.saturating_sub(CONNECTION_TIMEOUT_STEP_S))
                .clamp(Timers::LINK_TIMEOUT.as_secs(), Timers::MAX_CONNECTION_TIMEOUT.as_secs());
        }
    }

    /// Returns the time allowed for a whole connection, on a device that is not busy.
    pub fn get_connection_timeout(&self) -> Duration {
        Duration::from_secs(self.connection_timeout_s)
    }

    /// Returns whether no connection was completed since `start_time`, although the network may only be slow: a host
    /// has accepted a dial, or a proxy can delay that.
    pub fn may_be_slow(&self, start_time: Instant) -> bool {
        self.connected_at < Some(start_time) && (self.has_proxy || self.measured_at >= Some(start_time))
    }

    /// Returns the time after which a dial or a handshake is late.
    pub fn get_step_timeout(&self) -> Duration {
        let estimate = self.round_trip.smoothed();
        self.round_trip
            .get_timeout()
            .max(estimate + Timers::get_jitter_allowance(estimate))
            .min(Timers::MAX_STEP_TIMEOUT)
    }

    /// Returns for how long only the primary guards are dialed: not at all if the round-trip time was measured so
    /// recently that the device is probably on the same network. A dial through SOCKS5 takes three round trips.
    pub fn get_primary_guard_period(&self, now: Instant) -> Duration {
        match self.measured_at {
            Some(time) if now < time + Timers::FAILURE_MEMORY => Duration::ZERO,
            _ => Timers::PRIMARY_GUARD_PERIOD * if self.has_proxy { 3 } else { 1 },
        }
    }
}
