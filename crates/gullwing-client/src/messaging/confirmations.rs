//! Who gets the confirmation that it requests, and when.

use gullwing_protocol::message::GroupId;

use super::members::is_party;
use super::outbox::{ControlPurpose, OutboxRecord, find_control_record, queue_control};
use super::routes::{find_conversation, is_accepted};
use crate::conversations::ConversationLog;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::{contacts, groups};

/// Queues a confirmation in `log` if the user has accepted its contact, or for a message to the group `group_id`, if both
/// are members. The caller saves `log`.
pub(super) fn queue_confirmation(
    router: &Router,
    transaction: &mut dyn Transaction,
    log: &mut ConversationLog,
    group_id: Option<GroupId>,
) -> Result<(), StoreError> {
    let Some((contact, conversation)) = find_conversation(transaction, log.id)? else { return Ok(()) };
    let group = group_id.map_or(Ok(None), |id| groups::get_group(transaction, id))?.filter(|group| {
        group.identity_id == conversation.identity_id
            && group.role.list_recipients().iter().any(|party| party.is_joined && is_party(&contact, party))
    });
    if !(if group_id.is_some() { group.is_some() && !contact.is_blocked } else { is_accepted(transaction, log.id)? }) {
        return Ok(());
    }
    queue_control(router, transaction, log, ControlPurpose::default(), true)?;
    if (group.is_some_and(|group| group.confirms_immediately)
        || contacts::confirms_immediately(transaction, contact.id, conversation.identity_id)?)
        && let Some(record) = find_control_record(transaction, log)?
    {
        OutboxRecord { due_at: record.due_at.min(Some(router.now())), ..record }.save(transaction)?;
    }
    Ok(())
}
