//! What a closed address remembers of the members that its last listing did not read.
//!
//! **Invariant: no relay's confirmation ends the polling of an address.** A confirmation lets an address close although
//! k or more members are unread. If it was false, the address opens again once k of them have been active. They can
//! also return unlisted and be repaired onto members that were read, so the address is *relisted* twice in any case.
//!
//! The times come from the client's random number generator, so no link predicts them.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::{DirectoryView, RelayEntry, RelayIndex};
use gullwing_protocol::time::{Calendar, Epoch, Phase, Timestamp};
use gullwing_runtime::store::Table;
use rand::RngExt as _;
use rand::rngs::StdRng;

use super::address::AddressId;

/// Applies to a closed address with a `final_listing_time`.
pub(super) const CLOSURES: Table<AddressId, Closure> = Table::local("address_closures");

/// The part of an epoch in which addresses are relisted: 04:00 to 23:00, when none is prepared or closed.
const RELISTING_PERIOD: Range<f64> = 4.0 / 24.0..23.0 / 24.0;

/// The delay, in epochs, before the repetition of a relisting that too few members have answered.
const RETRY_DELAY: Range<f64> = 1.0 / 24.0..3.0 / 24.0;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Closure {
    /// The members without a final response, whether they were active or their departure was confirmed.
    unread_members: BTreeSet<RelayIndex>,
    /// The timestamp of the listing's directory.
    listing_time: Timestamp,
    relisting_time: Option<Timestamp>,
}

/// The closure of an address that release 0.4.0 has closed. Its unread members are unknown, so a relisting is due.
impl Default for Closure {
    fn default() -> Self {
        Self { unread_members: BTreeSet::new(), listing_time: Timestamp(0), relisting_time: Some(Timestamp(0)) }
    }
}

impl Closure {
    /// Returns the closure of an address of `epoch` at `now`, after a listing with a directory of `listing_time`.
    pub(super) fn new(
        directory: &DirectoryView,
        epoch: Epoch,
        unread_members: BTreeSet<RelayIndex>,
        (listing_time, now): (Timestamp, Timestamp),
        rng: &mut StdRng,
    ) -> Self {
        let (calendar, coding) = (directory.parameters().calendar, directory.parameters().coding);
        // At the default ages of 4 and 7 epochs, its relays neither store the current epoch nor forward.
        let ages = [calendar.retention_epochs.saturating_sub(Phase::COUNT), calendar.retention_epochs];
        let next_epoch = ages.into_iter().map(|age| epoch + age).find(|&other| other > calendar.get_epoch(now));
        let relisting_time = next_epoch.filter(|_| unread_members.len() >= coding.required_count.into()).map(|epoch| {
            calendar.get_start(epoch) + calendar.epoch_duration().mul_f64(rng.random_range(RELISTING_PERIOD))
        });
        Self { unread_members, listing_time, relisting_time }
    }

    /// Returns this closure with a later relisting.
    pub(super) fn postpone_relisting(self, calendar: Calendar, now: Timestamp, rng: &mut StdRng) -> Self {
        Self { relisting_time: Some(now + calendar.epoch_duration().mul_f64(rng.random_range(RETRY_DELAY))), ..self }
    }

    /// Returns whether k unread members have been active, or have handed their fragments over, since the listing.
    pub(super) fn has_returned_holders(&self, directory: &DirectoryView) -> bool {
        let has_run = |entry: &&RelayEntry| {
            entry.has_handed_over()
                || entry.get_departure_time().map_or(entry.is_active(), |time| time > self.listing_time)
        };
        let entries = self.unread_members.iter().filter_map(|&relay| directory.get_relay(relay));
        entries.filter(has_run).count() >= directory.parameters().coding.required_count.into()
    }

    /// Returns whether the time of the relisting has come.
    pub(super) fn is_relisting_due(&self, now: Timestamp) -> bool {
        self.relisting_time.is_some_and(|time| time <= now)
    }

    /// Returns whether a due relisting of `epoch` may start at `now`. It waits for [`RELISTING_PERIOD`], but not beyond
    /// the expiry, and for at most one epoch, because a device may never poll in that period.
    pub(super) fn may_start_relisting(&self, calendar: Calendar, epoch: Epoch, now: Timestamp) -> bool {
        let offset = now.saturating_duration_since(calendar.get_start(calendar.get_epoch(now)));
        let share = offset.div_duration_f64(calendar.epoch_duration());
        RELISTING_PERIOD.contains(&share)
            || (share >= RELISTING_PERIOD.end && calendar.expires_within(epoch, 1, now))
            || self.relisting_time.is_some_and(|time| time + calendar.epoch_duration() <= now)
    }
}
