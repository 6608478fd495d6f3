//! The changes of local routes: moving a contact to another mailbox, and retiring a mailbox.

mod used_routes;

use std::collections::{BTreeMap, BTreeSet};

use gullwing_protocol::time::Epoch;

pub(super) use self::used_routes::record_used_route;
use super::{announcements, consent, routes};
use crate::contacts::{self, ContactRecord, Conversation, RouteStatus};
use crate::identities::{self, MailboxRecord, PendingRetirement, Retirement};
use crate::model::ids::{ConversationId, LocalIdentityId, MailboxId};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::{ClientError, groups};

fn replace_route(conversation: &mut Conversation, mailbox_id: MailboxId, revision: u32) {
    let former_id = std::mem::replace(&mut conversation.mailbox_id, mailbox_id);
    if former_id != mailbox_id && !conversation.former_mailbox_ids.contains(&former_id) {
        conversation.former_mailbox_ids.push(former_id);
    }
    conversation.revision = revision;
    conversation.awaits_successor &= former_id == mailbox_id;
}

/// Gives `conversation` a route to `mailbox_id` that replaces its last one. Returns false if it already has one.
pub(super) fn change_route(
    router: &Router,
    transaction: &mut dyn Transaction,
    conversation: &mut Conversation,
    mailbox_id: MailboxId,
) -> Result<bool, StoreError> {
    if conversation.mailbox_id == mailbox_id {
        return Ok(false);
    }
    let now = identities::take_revision_time(router, transaction, conversation.identity_id)?;
    let revision = identities::issue_route(transaction, (conversation.identity_id, mailbox_id), Some(now))?;
    replace_route(conversation, mailbox_id, revision);
    conversation.route_status = RouteStatus::Moved(router.now());
    Ok(true)
}

/// Gives all links and conversations of `identity_ids` in mailboxes in use new revisions. It announces nothing.
pub(crate) fn renew_routes(
    router: &Router,
    transaction: &mut dyn Transaction,
    identity_ids: impl IntoIterator<Item = LocalIdentityId>,
) -> Result<(), StoreError> {
    let mut revisions = BTreeMap::new();
    for id in identity_ids {
        let now = identities::take_revision_time(router, transaction, id)?;
        revisions.append(&mut identities::renew_issued_routes(transaction, id, now)?);
    }
    for mut contact in contacts::list_contacts(transaction)? {
        let mut is_changed = false;
        for conversation in &mut contact.conversations {
            if let Some(&revision) = revisions.get(&(conversation.identity_id, conversation.mailbox_id)) {
                (conversation.revision, is_changed) = (revision, true);
            }
        }
        is_changed.then(|| contacts::save_contact(transaction, &contact)).transpose()?;
    }
    Ok(())
}

/// Renews the routes of each identity that has a link or a conversation which a retired mailbox outranks.
pub(crate) fn renew_outranked_routes(router: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    let conversations = contacts::list_contacts(transaction)?.into_iter().flat_map(|contact| contact.conversations);
    let mut routes =
        BTreeSet::from_iter(conversations.map(|other| (other.identity_id, other.mailbox_id, other.revision)));
    let bindings = identities::list_bindings(transaction)?.into_iter();
    routes.extend(bindings.map(|(id, binding)| (binding.get_identity_id(), id, binding.revision)));
    let mut identity_ids = BTreeSet::new();
    for (identity_id, mailbox_id, revision) in routes {
        if identities::is_in_use(transaction, mailbox_id)?
            && identities::is_outranked_by_retired_route(transaction, identity_id, revision)?
        {
            identity_ids.insert(identity_id);
        }
    }
    renew_routes(router, transaction, identity_ids)
}

/// Moves the conversation of `contact` with `index` to the `target` mailbox, saves the contact, and queues the announcement.
pub(crate) fn move_conversation(
    router: &Router,
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    index: usize,
    target: MailboxId,
) -> Result<(), StoreError> {
    if change_route(router, transaction, &mut contact.conversations[index], target)? {
        let conversation = &mut contact.conversations[index];
        (conversation.is_accepted, conversation.is_used) = (true, true);
        contacts::save_contact(transaction, contact)?;
        announcements::queue_announcement(router, transaction, contact.conversations[index].id, false)?;
    }
    Ok(())
}

/// Returns whether `contact` is told of the changes of its conversation with `index`, now or after its block. From a
/// mailbox that never answered, an announcement shows that its owner knows the contact, which matters if either is published.
pub(super) fn gets_announcements(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
    index: usize,
) -> Result<bool, StoreError> {
    let conversation = &contact.conversations[index];
    let is_private = !contact.is_published
        && identities::get_mailbox(transaction, conversation.mailbox_id)?.is_some_and(|mailbox| !mailbox.is_published);
    Ok(!contact.is_stranger
        && (conversation.is_accepted || index == contact.get_reply_index() || (conversation.is_used && is_private)))
}

/// Selects the conversations of `contact` that [`move_to_successors`] moves. The caller saves the contact.
pub(super) fn await_successors(
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
) -> Result<(), StoreError> {
    for index in 0..contact.conversations.len() {
        contact.conversations[index].awaits_successor =
            identities::get_successor(transaction, contact.conversations[index].mailbox_id)?.is_some()
                && gets_announcements(transaction, contact, index)?;
    }
    Ok(())
}

/// Returns the successor of the retired mailbox `id`, if contacts may be moved to it.
pub(super) fn find_successor(
    transaction: &mut dyn Transaction,
    id: MailboxId,
) -> Result<Option<MailboxId>, StoreError> {
    let Some(id) = identities::get_successor(transaction, id)? else { return Ok(None) };
    Ok((identities::is_in_use(transaction, id)? && !identities::is_exposed(transaction, id)?).then_some(id))
}

/// Moves the conversations of `contact` that await the successor of a retired mailbox, unless it is blocked.
pub(crate) fn move_to_successors(
    router: &Router,
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
) -> Result<(), StoreError> {
    for index in 0..contact.conversations.len() {
        let conversation = &contact.conversations[index];
        if conversation.awaits_successor
            && !contact.is_blocked
            && let Some(id) = find_successor(transaction, conversation.mailbox_id)?
        {
            move_conversation(router, transaction, contact, index, id)?;
        }
    }
    Ok(())
}

/// Retires `mailbox`, and moves its named contacts to `successor`.
pub(crate) fn retire_mailbox(
    router: &Router,
    transaction: &mut dyn Transaction,
    mailbox: MailboxRecord,
    successor: Option<MailboxRecord>,
    retirement: Retirement,
) -> Result<(), ClientError> {
    let is_other_in_use = |other: &MailboxRecord| other.id != mailbox.id && other.last_epoch.is_none();
    if !identities::list_mailboxes(transaction)?.iter().any(is_other_in_use) {
        return Err(ClientError::LastMailbox(mailbox.name));
    }
    let mut conversation_ids = announce_other_routes(router, transaction, mailbox.id)?;
    if let Some(successor) = successor {
        if successor.id == mailbox.id {
            return Err(ClientError::RetiredMailbox(mailbox.name));
        }
        if identities::find_default_mailbox(transaction)?.is_some_and(|default| default.id == mailbox.id) {
            transfer_default_identity(router, transaction, &mailbox, &successor)?;
        }
        identities::set_successor(transaction, mailbox.id, successor.id)?;
        groups::request_synchronization(transaction, Epoch(0))?;
        for mut contact in contacts::list_contacts(transaction)? {
            for index in 0..contact.conversations.len() {
                if contact.conversations[index].mailbox_id != mailbox.id
                    || !gets_announcements(transaction, &contact, index)?
                {
                    continue;
                }
                if contact.is_blocked {
                    contact.conversations[index].awaits_successor = true;
                    contacts::save_contact(transaction, &contact)?;
                } else {
                    move_conversation(router, transaction, &mut contact, index, successor.id)?;
                    conversation_ids.push(contact.conversations[index].id);
                }
            }
        }
    }
    identities::begin_retirement(transaction, mailbox, &PendingRetirement { retirement, conversation_ids })?;
    Ok(renew_outranked_routes(router, transaction)?)
}

/// Tells the peers in other mailboxes their routes again if they may have selected one to the mailbox `id` instead: from
/// its link, from a member list, or before a removal or a restore. Returns the conversations with an announcement.
fn announce_other_routes(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MailboxId,
) -> Result<Vec<ConversationId>, StoreError> {
    let (binding, mut conversation_ids) = (identities::get_binding(transaction, id)?, Vec::new());
    let group_identity_ids = Vec::from_iter(groups::list_groups(transaction)?.iter().map(|group| group.identity_id));
    for mut contact in contacts::list_contacts(transaction)? {
        for index in 0..contact.conversations.len() {
            let Conversation { id: conversation_id, identity_id, mailbox_id, revision, route_status, .. } =
                contact.conversations[index];
            let Some(other_revision) = identities::get_issued_revision(transaction, (identity_id, id))? else {
                continue;
            };
            let may_have_selected = route_status == RouteStatus::Unacknowledged
                || (identity_id == binding.get_identity_id() && revision < binding.revision)
                || (group_identity_ids.contains(&identity_id) && revision < other_revision);
            if may_have_selected
                && mailbox_id != id
                && identities::is_in_use(transaction, mailbox_id)?
                && (gets_announcements(transaction, &contact, index)?
                    || consent::has_consent(transaction, conversation_id)?)
            {
                if contact.is_blocked {
                    // Its unblock announces a moved route.
                    contact.conversations[index].route_status = RouteStatus::Moved(router.now());
                    contacts::save_contact(transaction, &contact)?;
                } else {
                    announcements::queue_announcement(router, transaction, conversation_id, false)?;
                    conversation_ids.push(conversation_id);
                }
            }
        }
    }
    Ok(conversation_ids)
}

/// Makes `successor` the default mailbox. Its link then names the default identity, which the recovery code alone
/// recovers, unless that would relate a private link to a published one.
fn transfer_default_identity(
    router: &Router,
    transaction: &mut dyn Transaction,
    mailbox: &MailboxRecord,
    successor: &MailboxRecord,
) -> Result<(), StoreError> {
    identities::set_default_mailbox(transaction, successor.id)?;
    let mut binding = identities::get_binding(transaction, successor.id)?;
    if !mailbox.is_published && !successor.is_published {
        let identity_id = identities::get_binding(transaction, mailbox.id)?.get_identity_id();
        binding.identity_ids.retain(|id| *id != identity_id);
        binding.identity_ids.push(identity_id);
        let now = identities::take_revision_time(router, transaction, identity_id)?;
        binding.revision = identities::issue_route(transaction, (identity_id, successor.id), Some(now))?;
    }
    binding.is_pseudonym = false;
    identities::save_binding(transaction, successor.id, &binding)
}

/// Returns whether one of `conversation_ids` has an announcement that can be saved.
pub(crate) fn has_pending_announcement(
    transaction: &mut dyn Transaction,
    conversation_ids: &[ConversationId],
) -> Result<bool, StoreError> {
    // This runs after each save, and the announcements are saved in their order.
    for id in conversation_ids.iter().rev() {
        if announcements::has_pending_announcement(transaction, *id)?
            && matches!(
                routes::resolve_destination(transaction, *id)?,
                Ok(_) | Err(routes::Hold::UnknownRevocation(..))
            )
        {
            return Ok(true);
        }
    }
    Ok(false)
}

pub(crate) fn has_pending_retirements(transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
    Ok(!identities::list_pending_retirements(transaction)?.is_empty())
}

/// Sets the last epoch of each retired mailbox whose announcements are saved. A guard must have corrected the clock.
pub(crate) fn complete_retirements(router: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for (id, PendingRetirement { retirement, conversation_ids }) in identities::list_pending_retirements(transaction)? {
        if !has_pending_announcement(transaction, &conversation_ids)? {
            let last_epoch = retirement.get_last_epoch(&router.genesis().parameters.calendar, router.now());
            identities::complete_retirement(transaction, id, last_epoch)?;
        }
    }
    Ok(())
}

/// Erases the keys, mailboxes and routes that only the epochs before `oldest_epoch` need.
pub(crate) fn delete_expired_records(transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<(), StoreError> {
    if identities::erase_expired_keys(transaction, oldest_epoch)? {
        let conversations = contacts::list_contacts(transaction)?.into_iter().flat_map(|contact| contact.conversations);
        let identity_ids = BTreeSet::from_iter(conversations.map(|conversation| conversation.identity_id));
        identities::delete_unused_identities(transaction, |id| identity_ids.contains(&id))?;
    }
    super::legacy_moves::delete_expired_moves(transaction, oldest_epoch)?;
    contacts::delete_expired_states(transaction, oldest_epoch)
}
