//! Searches for the messages that a gap in a sender's numbers has revealed.
//!
//! Such a message may have been saved after its holders had answered the poll. So a search has ended only when each
//! open address of its mailbox has had a full listing that started after the gap was found.

use std::collections::BTreeSet;

use gullwing_protocol::time::Timestamp;
use gullwing_runtime::store::StoreError;

use super::address::AddressId;
use super::plan::list_addresses;
use super::progress::PROGRESS;
use super::receiver::Receiver;

impl Receiver<'_> {
    /// Returns the addresses that lack a full listing for a search that has become due since `start_time`.
    pub(super) fn list_unsearched_addresses(&self, start_time: Timestamp) -> Result<BTreeSet<AddressId>, StoreError> {
        let (calendar, now) = (self.parameters().calendar, self.router().now());
        self.store().read(|transaction| {
            let mut searches = self.inbox.list_due_searches(transaction, now)?;
            searches.retain(|&(_, due_time)| due_time >= start_time);
            let mut addresses = BTreeSet::new();
            for mailbox in self.inbox.list_mailboxes(transaction)? {
                let due_times = searches.iter().filter(|(id, _)| *id == mailbox.id).map(|&(_, due_time)| due_time);
                let Some(due_time) = due_times.max() else { continue };
                for address in list_addresses(&mailbox, calendar, now) {
                    let put_cutoff = calendar.get_put_cutoff(address.epoch);
                    let progress = PROGRESS.get(transaction, &address)?.unwrap_or_default();
                    let is_listed = progress.is_closed || progress.last_full_poll >= Some(due_time.min(put_cutoff));
                    // The poll itself covers an address that accepted no put after `start_time`.
                    addresses.extend((put_cutoff > start_time && !is_listed).then_some(address));
                }
            }
            Ok(addresses)
        })
    }
}
