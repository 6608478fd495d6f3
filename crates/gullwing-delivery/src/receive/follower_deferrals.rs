//! Keeps a poll beside a follower from changing which relays the follower asks about its current addresses.
//!
//! A poll of all mailboxes defers the relays that they share. The follower asks those relays about each mailbox on a
//! schedule of its own, before and after that poll, so honouring the deferral would hide nothing and delay every message.

use std::collections::BTreeMap;

use gullwing_runtime::store::StoreError;
use parking_lot::Mutex;

use super::address::AddressId;
use super::deferral::{DEFERRALS, Deferral};
use super::plan::Plan;
use super::progress::PROGRESS;
use super::receiver::Receiver;

/// The addresses that were fetched before the follower's start or by its rounds, each with its deferral at that time.
pub(super) struct FollowerDeferrals(Mutex<BTreeMap<AddressId, Option<Deferral>>>);

impl FollowerDeferrals {
    pub(super) fn load(receiver: &Receiver<'_>) -> Result<Self, StoreError> {
        receiver.store().read(|transaction| {
            let progress = PROGRESS.list(transaction)?.into_iter().filter(|(_, state)| state.last_full_poll.is_some());
            let mut deferrals = BTreeMap::from_iter(progress.map(|(address, _)| (address, None)));
            deferrals.extend(DEFERRALS.list(transaction)?.into_iter().map(|(address, entry)| (address, Some(entry))));
            Ok(Self(Mutex::new(deferrals)))
        })
    }

    /// Replaces the deferral of `plan` by the follower's own, if a poll has stored one with other relays. After an absence
    /// that poll may have fetched an old epoch from the same relays, so its deferral stays.
    pub(super) fn restore_deferral(&self, receiver: &Receiver<'_>, plan: &mut Plan) {
        let (deferrals, address) = (self.0.lock(), plan.address);
        let is_current = deferrals.contains_key(&address)
            || deferrals.contains_key(&AddressId { epoch: address.epoch - 1, ..address });
        let own_deferral = deferrals.get(&address).and_then(Option::as_ref);
        let own_deferral = own_deferral.filter(|deferral| !deferral.get_remaining_delay(receiver).is_zero());
        let has_other_relays = |stored: &Deferral| {
            stored.relays.iter().any(|relay| own_deferral.is_none_or(|deferral| !deferral.relays.contains(relay)))
        };
        if is_current && !plan.is_past_cutoff() && plan.deferral.as_ref().is_some_and(has_other_relays) {
            plan.deferral = own_deferral.cloned();
        }
    }

    /// Records the `plans` of a round that relays have answered.
    pub(super) fn record_round<'a>(&self, plans: impl Iterator<Item = &'a Plan>) {
        let mut deferrals = self.0.lock();
        for plan in plans {
            deferrals.retain(|address, _| {
                address.mailbox_id != plan.address.mailbox_id || address.epoch + 2 >= plan.address.epoch
            });
            deferrals.insert(plan.address, plan.deferral.clone());
        }
    }
}
