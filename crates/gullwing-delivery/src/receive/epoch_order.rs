//! The order in which the visits of one round open envelopes.
//!
//! An envelope's effects depend on the moves that are known when it is opened. So a visit opens none until the visits
//! to the older epochs of its mailbox have committed what their relays list. Other mailboxes are not awaited, because
//! the time of an acknowledgement would then show that two have one owner.

use futures::future::join_all;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::address::AddressId;

/// One visit's dependencies on the others of its round.
#[derive(Default)]
pub(super) struct EpochOrder {
    /// Each is cancelled when its listing has ended.
    older_listings: Vec<CancellationToken>,
    own_listing: Option<DropGuard>,
}

impl EpochOrder {
    /// Returns the order of the visit to each of `addresses`.
    pub(super) fn create_orders(addresses: &[AddressId]) -> Vec<Self> {
        let listings: Vec<_> = addresses.iter().map(|address| (address, CancellationToken::new())).collect();
        let create_order = |(address, token): &(&AddressId, CancellationToken)| {
            let older_listings = listings
                .iter()
                .filter(|(other, _)| other.mailbox_id == address.mailbox_id && other.epoch < address.epoch);
            Self {
                older_listings: older_listings.map(|(_, token)| token.clone()).collect(),
                own_listing: Some(token.clone().drop_guard()),
            }
        };
        listings.iter().map(create_order).collect()
    }

    pub(super) fn has_older_listing(&self) -> bool {
        !self.older_listings.iter().all(CancellationToken::is_cancelled)
    }

    /// Completes once no older epoch is being listed.
    pub(super) fn wait_for_older_listings(&self) -> impl Future + use<> {
        join_all(self.older_listings.iter().cloned().map(CancellationToken::cancelled_owned))
    }

    /// Lets the visits to newer epochs open their envelopes.
    pub(super) fn end_listing(&mut self) {
        self.own_listing = None;
    }
}
