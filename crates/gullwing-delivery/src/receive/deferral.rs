//! Relays that are asked after a random delay, because they have just met the client in another role.
//!
//! A round creates a [`Deferral`], its fetch records there what it had to leave undone, and
//! [`Receiver::run_deferred_fetches`] completes that when it is due. It is stored, so a later poll can do the same.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_routing::Router;
use gullwing_runtime::store::{StoreError, Table, Transaction};
use rand::RngExt as _;

use super::address::AddressId;
use super::receiver::Receiver;

pub(super) const DEFERRALS: Table<AddressId, Deferral> = Table::local("deferrals");

/// With shorter epochs the delay shrinks quadratically, to at most 2.3 s for an epoch of one minute.
const FULL_DELAY_EPOCH_DURATION: Duration = Duration::from_mins(16);

/// Relays that all run on the client's machine have one operator in effect, from whom no delay hides anything.
const MAX_LOOPBACK_DELAY: Duration = Duration::from_secs(2);

/// The relays that must not be asked about one address yet.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Deferral {
    pub due_time: Timestamp,
    pub relays: BTreeSet<RelayIndex>,
    /// Whether a message may be impossible to see or to rebuild without `relays`.
    pub may_hide_messages: bool,
    /// Whether all acknowledgements wait, because one of `relays` may hold a fragment and would get its tombstone
    /// from its peers within seconds.
    pub withholds_acknowledgements: bool,
}

impl Deferral {
    /// Returns a deferral without relays.
    pub(super) fn new(due_time: Timestamp) -> Self {
        Self { due_time, relays: BTreeSet::new(), may_hide_messages: false, withholds_acknowledgements: false }
    }

    /// Returns whether `relays` must be asked at `due_time`. Otherwise they were only skipped.
    pub(super) fn needs_fetch(&self) -> bool {
        self.may_hide_messages || self.withholds_acknowledgements
    }

    /// Returns the time left until `due_time`. It is zero if the clock has been set back.
    pub(super) fn get_remaining_delay(&self, receiver: &Receiver<'_>) -> Duration {
        let delay = self.due_time.saturating_duration_since(receiver.router().now());
        if delay > get_max_delay(receiver.router()) { Duration::ZERO } else { delay }
    }

    /// Stores `self`, and keeps what a concurrent fetch has left undone.
    pub(super) fn save(&self, receiver: &Receiver<'_>, address: AddressId) -> Result<(), StoreError> {
        receiver.store().write(|transaction| {
            let mut stored = DEFERRALS.get(transaction, &address)?.unwrap_or_else(|| self.clone());
            stored.may_hide_messages |= self.may_hide_messages;
            stored.withholds_acknowledgements |= self.withholds_acknowledgements;
            DEFERRALS.put(transaction, &address, &stored)
        })
    }
}

/// Schedules a fetch for the stored acknowledgements of `address`, which no running fetch sends.
pub(super) fn defer_acknowledgements(
    receiver: &Receiver<'_>,
    transaction: &mut dyn Transaction,
    address: AddressId,
) -> Result<(), StoreError> {
    let deferral = DEFERRALS.get(transaction, &address)?;
    let deferral =
        deferral.unwrap_or_else(|| Deferral::new(receiver.router().now() + sample_delay(receiver, address.epoch)));
    DEFERRALS.put(transaction, &address, &Deferral { withholds_acknowledgements: true, ..deferral })
}

/// Records that the withheld acknowledgements of `address` were sent. Its relays stay deferred.
pub(super) fn end_withholding(receiver: &Receiver<'_>, address: AddressId) -> Result<(), StoreError> {
    receiver.store().write(|transaction| match DEFERRALS.get(transaction, &address)? {
        Some(stored) => DEFERRALS.put(transaction, &address, &Deferral { withholds_acknowledgements: false, ..stored }),
        None => Ok(()),
    })
}

/// Gives each deferral that is due a new delay, before a round that directly follows another. That round would
/// otherwise ask the deferred relays just after they have met the client in another role.
pub(super) fn resample_due_times(receiver: &Receiver<'_>) -> Result<(), StoreError> {
    receiver.store().write(|transaction| {
        for (address, deferral) in DEFERRALS.list(transaction)? {
            if deferral.get_remaining_delay(receiver).is_zero() {
                let due_time = receiver.router().now() + sample_delay(receiver, address.epoch);
                DEFERRALS.put(transaction, &address, &Deferral { due_time, ..deferral })?;
            }
        }
        Ok(())
    })
}

/// Returns the longest time for which a relay is deferred.
pub fn get_max_delay(router: &Router) -> Duration {
    let epoch_ratio = router.genesis().parameters.calendar.epoch_duration().div_duration_f64(FULL_DELAY_EPOCH_DURATION);
    let delay = router.options().max_deferral_delay.mul_f64(epoch_ratio.min(1.0).powi(2));
    let is_loopback = |address: &str| address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback());
    let is_local = router.get_directory().directory().relays.iter().all(|relay| is_loopback(&relay.node.address));
    if is_local { delay.min(MAX_LOOPBACK_DELAY) } else { delay }
}

/// Returns a delay that ends well before `epoch` expires. It has no lower bound, because a gap that never occurs would
/// identify a pair of requests too.
pub(super) fn sample_delay(receiver: &Receiver<'_>, epoch: Epoch) -> Duration {
    let lifetime = receiver.parameters().calendar.get_expiry(epoch).saturating_duration_since(receiver.router().now());
    get_max_delay(receiver.router()).min(lifetime / 2).mul_f64(receiver.router().fork_rng().random())
}
