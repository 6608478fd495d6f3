//! The first fetch of tomorrow's address, which a routine poll makes ahead of the rollover.
//!
//! It leaves the client and the relays with the circuit's keys, so the polls of the rollover need no public-key
//! operation. The keys are only in memory, so a process that has just started prepares nothing.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use rand::RngExt as _;
use rand::rngs::StdRng;

use super::address::AddressId;
use crate::inbox::Mailbox;

/// The time from the opening of an epoch's puts to the first preparation, as a share of the grace: 25 minutes of an
/// hour. Its storage relays were the client's guards until that opening, and they keep an idle channel for 40 minutes.
const DELAY_SHARE: f64 = 25.0 / 60.0;

/// The mean time until a client that polls frequently prepares, as a share of the grace: 5 minutes of an hour.
const SPREAD_SHARE: f64 = 5.0 / 60.0;

/// What this process has prepared.
pub(super) struct Preparations {
    /// The time of the last routine poll, or of the start of the client.
    last_poll_time: Timestamp,
    addresses: BTreeSet<AddressId>,
}

impl Preparations {
    pub(super) fn new(now: Timestamp) -> Self {
        Self { last_poll_time: now, addresses: BTreeSet::new() }
    }

    /// Records a routine poll at `now`, and returns the epoch for which it should prepare an address, if any.
    pub(super) fn record_poll(
        &mut self,
        calendar: Calendar,
        now: Timestamp,
        fork_rng: impl FnOnce() -> StdRng,
    ) -> Option<Epoch> {
        let interval = now.saturating_duration_since(std::mem::replace(&mut self.last_poll_time, now));
        let epoch = calendar.get_newest_open_epoch(now);
        let start_time = calendar.get_put_opening(epoch) + calendar.grace().mul_f64(DELAY_SHARE);
        let mean_delay = calendar.grace().mul_f64(SPREAD_SHARE).max(Duration::from_millis(1));
        let is_due = now >= start_time
            && epoch > calendar.get_newest_polled_epoch(now)
            && fork_rng().random::<f64>() < interval.div_duration_f64(mean_delay);
        is_due.then_some(epoch)
    }

    /// Returns an address of `epoch` that is not prepared, and records it. Two in one poll could meet the same relay.
    pub(super) fn take_address(&mut self, epoch: Epoch, mailboxes: &[Mailbox]) -> Option<AddressId> {
        self.addresses.retain(|address| address.epoch == epoch);
        let mailboxes = mailboxes.iter().filter(|mailbox| mailbox.last_epoch.is_none_or(|last| epoch <= last));
        let mut addresses = mailboxes.map(|mailbox| AddressId { mailbox_id: mailbox.id, epoch });
        addresses.find(|&address| self.addresses.insert(address))
    }
}
