//! The local work that the passing of time or another transaction has made due.

use crate::messaging::group_changes::GroupChanges;
use crate::messaging::late_copies::{list_unaddressed_groups, queue_late_copies};
use crate::messaging::release::list_ended_ids;
use crate::messaging::removed_conversations::{delete_finished_conversations, list_finished_records};
use crate::routing::CheckedTime;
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

/// Erases what remains of the removed contacts whose endings have left the outbox.
pub(super) fn erase_removed_conversations(client: &Client) -> Result<(), StoreError> {
    if client.store().read(list_finished_records)?.is_empty() {
        return Ok(());
    }
    client.store().erase_without_waiting(|transaction| delete_finished_conversations(client.router(), transaction))
}

/// Ends the groups' waiting for messages that a complete poll which has started at `start_time` would have fetched.
pub(super) fn settle_groups(client: &Client, start_time: CheckedTime) -> Result<(), StoreError> {
    if !client.store().read(list_unaddressed_groups)?.is_empty() {
        client.emit_events(client.store().write(|transaction| {
            let mut events = Vec::new();
            for group in list_unaddressed_groups(transaction)? {
                queue_late_copies(client.router(), transaction, &group, true, &mut events)?;
            }
            client.log_events(transaction, events)
        })?);
    }
    let list_ids =
        |transaction: &mut dyn Transaction| list_ended_ids(client.router(), transaction, start_time.timestamp());
    if client
        .store()
        .read(|transaction| Ok::<_, StoreError>(list_ids(transaction)?.len() + groups::count_takeovers(transaction)?))?
        == 0
    {
        return Ok(());
    }
    client.store().erase_without_waiting(|transaction| {
        let ids = list_ids(transaction)?;
        withheld::delete_messages(transaction, &ids)?;
        groups::clear_takeovers(transaction)
    })
}
