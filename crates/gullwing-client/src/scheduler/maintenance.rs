//! The local work that the passing of time or another transaction has made due.

use crate::messaging::group_changes::GroupChanges;
use crate::store::StoreError;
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

/// Erases the messages whose time has passed.
pub(crate) fn erase_expired_messages(client: &Client) -> Result<(), StoreError> {
    let now = client.router().now();
    let ids = client.store().read(|transaction| withheld::list_expired_ids(transaction, now))?;
    if ids.is_empty() {
        Ok(())
    } else {
        client.store().erase(|transaction| withheld::delete_messages(transaction, &ids))
    }
}
