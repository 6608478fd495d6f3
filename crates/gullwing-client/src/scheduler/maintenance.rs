//! The local work that the passing of time or another transaction has made due.

use gullwing_protocol::time::Timestamp;

use crate::messaging::deletion::ExpiredMessages;
use crate::messaging::group_changes::GroupChanges;
use crate::messaging::release::list_ended_ids;
use crate::store::{StoreError, Transaction};
use crate::{Client, groups, withheld};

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

/// Ends the groups' waiting for messages that a complete poll which has started at `start_time` would have fetched.
pub(super) fn settle_groups(client: &Client, start_time: Timestamp) -> Result<(), StoreError> {
    let list_ids = |transaction: &mut dyn Transaction| list_ended_ids(client.router(), transaction, start_time);
    if client
        .store()
        .read(|transaction| Ok::<_, StoreError>(list_ids(transaction)?.len() + groups::count_takeovers(transaction)?))?
        == 0
    {
        return Ok(());
    }
    client.store().erase(|transaction| {
        let ids = list_ids(transaction)?;
        withheld::delete_messages(transaction, &ids)?;
        groups::clear_takeovers(transaction)
    })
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
