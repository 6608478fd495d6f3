//! Which addresses have no unopened envelope, and since when.
//!
//! A poll can be incomplete for reasons that hide no envelope, such as an unconfirmed deletion, and one relay can make
//! it last until its timeout. So each visit records its own result, as soon as it has one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt as _;
use gullwing_protocol::placement::Placement;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::store::StoreError;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::address::AddressId;
use super::plan::{Plan, Purpose, Scope, load_plans};
use super::receiver::Receiver;
use super::report::PollMode;
use crate::inbox::MailboxId;

/// Exceeds the longest deferral. It is measured by the device's clock, which also advances during a suspension.
const MAX_LISTING_AGE: Duration = Duration::from_mins(15);

/// A visit that has opened every envelope that active relays had at its start.
#[derive(Clone)]
pub(super) struct Listing {
    pub start_time: Instant,
    pub device_end_time: Timestamp,
    pub placement: Arc<Placement>,
    /// Whether inactive members that it did not reach may have an envelope.
    pub has_departed_holders: bool,
}

/// The newest listing of each address.
#[derive(Default)]
pub(super) struct Listings(Mutex<BTreeMap<AddressId, Listing>>);

impl Listings {
    pub(super) fn insert_listing(&self, address: AddressId, listing: Listing) {
        let mut listings = self.0.lock();
        listings.retain(|_, other| listing.device_end_time <= other.device_end_time + MAX_LISTING_AGE);
        if listings.get(&address).is_none_or(|other| other.start_time <= listing.start_time) {
            listings.insert(address, listing);
        }
    }

    /// Removes the listing of `address`, unless it started after `start_time`.
    pub(super) fn remove_listing(&self, address: AddressId, start_time: Instant) {
        self.0.lock().retain(|other, listing| *other != address || listing.start_time > start_time);
    }
}

impl Receiver<'_> {
    /// Returns those of `mailbox_ids` that may have an unopened envelope from before `start_time`. Relays that left
    /// more than `max_departure_age` ago are ignored.
    pub fn find_unlisted_mailboxes(
        &self,
        mailbox_ids: BTreeSet<MailboxId>,
        start_time: Instant,
        max_departure_age: Duration,
    ) -> Result<BTreeSet<MailboxId>, StoreError> {
        let router = self.router();
        // Without validators the directory stays overdue, so only a running update counts.
        let is_updating =
            || self.was_directory_overdue(start_time) && router.wait_for_synchronization().now_or_never().is_none();
        if mailbox_ids.is_empty() || router.is_correcting_clock() || is_updating() {
            return Ok(mailbox_ids);
        }
        let newest_epoch = self.parameters().calendar.get_epoch(router.now() - start_time.elapsed());
        let is_selected =
            |address: &AddressId| mailbox_ids.contains(&address.mailbox_id) && address.epoch <= newest_epoch;
        let is_listed = |plan: &Plan| {
            let has_recent_departure =
                plan.departures.last_time.is_some_and(|time| plan.now < time + max_departure_age);
            let listing = self.listings.0.lock().get(&plan.address).cloned();
            let tolerated_count = usize::from(plan.coding().fragment_count - plan.coding().required_count);
            (plan.is_listed() && plan.progress.pending.is_empty())
                || (plan.scope == Scope::Top(0) && !(plan.departures.may_hide_messages && has_recent_departure))
                || listing.is_some_and(|listing| {
                    listing.start_time >= start_time
                        && self.clock().now() <= listing.device_end_time + MAX_LISTING_AGE
                        && !(listing.has_departed_holders && has_recent_departure)
                        && count_new_relays(&listing.placement, &plan.placement) <= tolerated_count
                })
        };
        let plans = load_plans(self, Purpose::Poll(PollMode::Routine), is_selected)?;
        Ok(plans.iter().filter(|plan| !is_listed(plan)).map(|plan| plan.address.mailbox_id).collect())
    }
}

/// Counts the relays in the preference list of `new_placement` that are not in that of `old_placement`.
pub(super) fn count_new_relays(old_placement: &Placement, new_placement: &Placement) -> usize {
    new_placement.preference_list.iter().filter(|relay| !old_placement.preference_list.contains(relay)).count()
}
