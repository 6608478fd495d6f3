//! The local work that the passing of time or another transaction has made due.

use crate::messaging::deletion::ExpiredMessages;
use crate::messaging::group_changes::GroupChanges;
use crate::store::{StoreError, Transaction};
use crate::{Client, groups};

/// Queues the instructions that the groups need, after a random delay if `is_reaction`.
pub(crate) fn synchronize_groups(client: &Client, is_reaction: bool) -> Result<(), StoreError> {
    let epoch = client.router().get_current_epoch();
    if client.store().read(|transaction| groups::is_synchronization_due(transaction, epoch))? {
        client.emit_events(client.store().write(|transaction| {
            let mut changes = GroupChanges::new(client.router(), is_reaction);
            changes.synchronize_groups(transaction)?;
            client.log_events(transaction, changes.events)
        })?);
    }
    Ok(())
}

/// Erases the messages whose time has passed, except those whose events a follower has not emitted yet. A call
/// that `ends_poll` has a corrected clock, and erases only withheld messages.
pub(crate) fn erase_expired_messages(client: &Client, ends_poll: bool) -> Result<(), StoreError> {
    let find_messages = |transaction: &mut dyn Transaction| {
        let mut messages = ExpiredMessages::find(transaction, client.router().now(), ends_poll)?;
        if ends_poll {
            // The caller of the poll has not seen its deliveries yet.
            messages.keys.clear();
        } else if !messages.keys.is_empty() {
            let withheld_ids = client.delivery_queue().list_withheld_ids();
            messages.keys.retain(|(_, id)| !withheld_ids.contains(id));
        }
        Ok::<_, StoreError>(messages)
    };
    if !client.store().read(find_messages)?.is_empty() {
        client.emit_events(client.store().erase(|transaction| {
            let events = find_messages(transaction)?.delete(client.router(), transaction)?;
            client.log_events(transaction, events)
        })?);
    }
    Ok(())
}
