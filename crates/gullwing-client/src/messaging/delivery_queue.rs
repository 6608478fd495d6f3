//! The ordering of a backlog for a following client.
//!
//! Relays list a mailbox in token order, which is random. A follower has no report to sort, so its deliveries are
//! withheld until no fetch to their mailbox expects another page. They are committed to the history at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gullwing_protocol::message::MessageId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::model::event::Delivery;
use crate::model::ids::MailboxId;

/// Past either limit a backlog is released in several sorted batches, so that a flood cannot withhold a message for
/// long.
const MAX_DELAY: Duration = Duration::from_mins(2);
const MAX_DELIVERY_COUNT: usize = 20_000;

struct Backlog {
    /// The number of fetches that expect another page.
    listing_count: usize,
    started_at: Instant,
    deliveries: Vec<Delivery>,
}

#[derive(Default)]
pub(crate) struct DeliveryQueue {
    backlogs: Mutex<BTreeMap<MailboxId, Backlog>>,
}

impl DeliveryQueue {
    /// Withholds the deliveries of `mailbox_id` until the listing is ended.
    pub(crate) fn start_listing(&self, mailbox_id: MailboxId) {
        let backlog = Backlog { listing_count: 0, started_at: Instant::now(), deliveries: Vec::new() };
        self.backlogs.lock().entry(mailbox_id).or_insert(backlog).listing_count += 1;
    }

    pub(crate) fn list_withheld_ids(&self) -> BTreeSet<MessageId> {
        self.backlogs
            .lock()
            .values()
            .flat_map(|backlog| &backlog.deliveries)
            .map(|delivery| delivery.message.id)
            .collect()
    }

    /// Removes and returns the withheld deliveries of all mailboxes.
    pub(crate) fn take_deliveries(&self) -> Vec<Delivery> {
        self.backlogs.lock().values_mut().flat_map(|backlog| backlog.deliveries.drain(..)).collect()
    }

    /// Adds `deliveries`, and returns those to emit now.
    pub(crate) fn add_deliveries(
        &self,
        mailbox_id: MailboxId,
        deliveries: Vec<Delivery>,
        ends_listing: bool,
    ) -> Vec<Delivery> {
        let mut backlogs = self.backlogs.lock();
        let Some(backlog) = backlogs.get_mut(&mailbox_id) else { return deliveries };
        backlog.listing_count -= usize::from(ends_listing);
        backlog.deliveries.extend(deliveries);
        if backlog.listing_count == 0 {
            backlogs.remove(&mailbox_id).map(|backlog| backlog.deliveries).unwrap_or_default()
        } else if backlog.started_at.elapsed() >= MAX_DELAY || backlog.deliveries.len() >= MAX_DELIVERY_COUNT {
            backlog.started_at = Instant::now();
            std::mem::take(&mut backlog.deliveries)
        } else {
            Vec::new()
        }
    }
}
