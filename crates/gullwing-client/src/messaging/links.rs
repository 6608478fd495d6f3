//! The binding of a name to the link that the user adds.

use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::mailbox::MailboxSecret;
use itertools::Itertools as _;

use super::contact_changes::{describe_change, merge_stranger, save_changes};
use super::{lifecycle, link_vouchers, moves, recipients, reports, routes};
use crate::contacts::{self, ClaimStatus, ContactRecord, Conversation, RouteStatus, SenderKey};
use crate::conversations::{ConversationLog, FIRST_RECOVERY_GENERATION, is_disowned};
use crate::model::event::{ContactChangeReason, Event};
use crate::model::ids::{LocalIdentityId, MailboxId};
use crate::names::{self, Namespace};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::{ClientError, files, history, identities};

/// The prefix of the names of the mailboxes that are created for writing to published links.
const PSEUDONYM_PREFIX: &str = "pseudonym";

/// Gives `name` to the identity of `link`. Messages to it come from `mailbox`, if that is given.
pub(crate) fn add_contact(
    router: &Router,
    transaction: &mut dyn Transaction,
    name: &str,
    link: &ContactLink,
    mailbox: Option<&str>,
) -> Result<Vec<Event>, ClientError> {
    let (route, mut events) = (link.route, Vec::new());
    let sender = SenderKey::Identity(route.certificate().identity_id());
    let named_contact = contacts::find_by_name(transaction, name)?;
    let owner = find_owner(transaction, link)?;
    let mut mailbox_id = mailbox
        .map(|name| identities::find_mailbox_in_use(transaction, Some(name)))
        .transpose()?
        .map(|mailbox| mailbox.id);
    let is_succession = named_contact.as_ref().is_some_and(|contact| is_endorsed_by(link, contact));
    let is_known = owner.as_ref().is_some_and(|owner| !owner.is_stranger)
        || (is_succession && named_contact.as_ref().is_some_and(|contact| !contact.is_stranger));
    let needs_pseudonym = mailbox_id.is_none() && link.is_published && !is_known;
    if needs_pseudonym {
        mailbox_id = Some(create_pseudonym(router, transaction)?);
    }
    let conversations = named_contact.iter().chain(&owner).filter(|_| is_known).flat_map(|known| &known.conversations);
    let accepted_ids = Vec::from_iter(conversations.filter(|other| other.is_accepted).map(|other| other.id));
    let is_replaced = !is_succession
        && named_contact.as_ref().is_some_and(|named| owner.as_ref().is_none_or(|owner| owner.id != named.id));
    let mut contact = match (named_contact, owner) {
        (Some(contact), Some(owner)) if contact.id == owner.id => contact,
        (_, Some(owner)) if !owner.is_stranger => return Err(ClientError::DuplicateLink(owner.name)),
        (Some(mut contact), claimant) if is_succession => {
            let reply_index = contact.get_reply_index();
            accept_successor(transaction, &mut contact, link, &mut events)?;
            claimant.map(|claimant| merge_stranger(router, transaction, &mut contact, claimant)).transpose()?;
            contact.select_reply_conversation(reply_index);
            contact
        }
        (Some(mut contact), stranger) => {
            replace_link(router, transaction, &mut contact, link, mailbox_id.is_some(), &mut events)?;
            if let Some(stranger) = stranger {
                let identity_id = stranger.get_reply_conversation().identity_id;
                merge_stranger(router, transaction, &mut contact, stranger)?;
                contact.select_reply_conversation(contact.find_identity_index(identity_id).expect("it was merged"));
            }
            contact
        }
        (None, Some(stranger)) => ContactRecord { reported_route: Some(route), ..stranger },
        (None, None) => {
            let mailbox_id = mailbox_id
                .map_or_else(|| identities::find_mailbox_in_use(transaction, None).map(|mailbox| mailbox.id), Ok)?;
            let local_end = (identities::get_binding(transaction, mailbox_id)?.get_identity_id(), mailbox_id);
            let conversation = routes::create_conversation(router, transaction, (sender, route.into()), local_end)?;
            ContactRecord {
                reported_route: Some(route),
                ..contacts::create_stranger(transaction, sender, conversation)?
            }
        }
    };
    // The link of a generation 0 does not vouch for the successor that the contact already has, nor against another.
    if route.certificate().generation() > 0 || contact.predecessor.is_none() {
        (contact.sender, contact.is_added_by_link) = (sender, true);
        contact.predecessor = contact.predecessor.or(route.endorsement().map(|endorsement| endorsement.predecessor()));
        contact.claims.iter_mut().for_each(|claim| claim.status = ClaimStatus::Resolved);
    }
    link_vouchers::adopt_link_voucher(transaction, &mut contact, link.voucher)?;
    let reply_index = contact.get_reply_index();
    let index = match mailbox_id {
        Some(mailbox_id) => select_mailbox(router, transaction, &mut contact, mailbox_id)?,
        None => reply_index,
    };
    // The link's owner gets the pending and resent messages only from the identity that the user has chosen for it.
    for source in contact
        .conversations
        .iter()
        .filter(|other| is_replaced && mailbox_id.is_some() && other.id != contact.conversations[index].id)
    {
        lifecycle::transfer_messages(router, transaction, source.id, contact.conversations[index].id)?;
    }
    contact.select_reply_conversation(index);
    contact.is_published = link.is_published;
    // A recovered contact may have meant the link only for the identity that it has told, and recognize another by it.
    let has_route = |index: &usize| contact.conversations[*index].peer.get_current_route().is_some();
    let told_index = (0..contact.conversations.len())
        .find(has_route)
        .filter(|_| is_known && mailbox_id.is_none() && !has_route(&index));
    contact.merge_added_route(told_index.unwrap_or(index), route);
    for (other_index, conversation) in contact.conversations.iter_mut().enumerate() {
        conversation.is_accepted = other_index == index || (conversation.is_accepted && !needs_pseudonym);
        // After an exchange of links, the other conversations' moves no longer matter.
        if other_index != index && conversation.is_moved() {
            conversation.route_status = RouteStatus::Unacknowledged;
        }
    }
    contacts::convert_mailbox_block(transaction, &route)?;
    contact.list_senders().try_for_each(|sender| contacts::set_sender_blocked(transaction, sender, false))?;
    for (conversation, sender) in contact.conversations.iter().cartesian_product(Vec::from_iter(contact.list_senders()))
    {
        if let SenderKey::Identity(sender_id) = sender {
            ConversationLog::attach_blocked_streams(
                transaction,
                conversation.id,
                (conversation.identity_id, sender_id),
            )?;
        }
    }
    set_name(transaction, &mut contact, name)?;
    if index == reply_index {
        moves::await_successors(transaction, &mut contact)?;
    }
    save_changes(transaction, &mut contact, &mut events)?;
    moves::move_to_successors(router, transaction, &mut contact)?;
    if !accepted_ids.contains(&contact.conversations[index].id) {
        report_restored_route(router, transaction, &contact.conversations[index])?;
    }
    Ok(events)
}

/// Tells the peer of the newly accepted or unblocked `conversation` its route, if that is from a backup. The peer may have
/// one that the backup lacks, and the reports of the restore have only gone to the unblocked contacts of that time.
pub(crate) fn report_restored_route(
    router: &Router,
    transaction: &mut dyn Transaction,
    conversation: &Conversation,
) -> Result<(), StoreError> {
    if conversation.route_status == RouteStatus::Unacknowledged
        && identities::is_in_use(transaction, conversation.mailbox_id)?
        && identities::get_binding(transaction, conversation.mailbox_id)?.is_restored
    {
        let mut log = ConversationLog::load(transaction, conversation.id)?;
        reports::queue_report(router, transaction, &mut log, false)?;
    }
    Ok(())
}

/// Returns the contact that has the identity of `link`, or has only the generation 0 that it succeeds.
pub(crate) fn find_owner(
    transaction: &mut dyn Transaction,
    link: &ContactLink,
) -> Result<Option<ContactRecord>, StoreError> {
    let owner = contacts::find_by_sender(transaction, SenderKey::Identity(link.certificate().identity_id()))?;
    let Some(endorsement) = link.route.endorsement().filter(|_| owner.is_none()) else { return Ok(owner) };
    let owner = contacts::find_by_sender(transaction, SenderKey::Identity(endorsement.predecessor().identity_id()))?;
    Ok(owner.filter(|owner| owner.predecessor.is_none()))
}

/// Returns whether the identity of `link` succeeds the generation 0 of `contact`.
fn is_endorsed_by(link: &ContactLink, contact: &ContactRecord) -> bool {
    let predecessor_id = link.route.endorsement().map(|endorsement| endorsement.predecessor().identity_id());
    predecessor_id.is_some_and(|id| contact.list_senders().contains(&SenderKey::Identity(id)))
}

/// Gives `contact` the identity of `link`, and tells the user.
fn replace_identity(
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    link: &ContactLink,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let previous_link = contact.get_link().unwrap_or(*link);
    contact.replaced_senders.extend(contact.list_senders());
    contact.replace_identity(link.route);
    contacts::update_replaced_blocks(transaction, contact)?;
    contact.reported_route = Some(link.route);
    let change = describe_change(contact, ContactChangeReason::Replaced, link.route, previous_link.route);
    events
        .push(Event::ContactChanged(crate::ContactChange { link: *link, other_link: previous_link, ..change }.into()));
    Ok(())
}

/// Makes `contact` stand for the successor in `link`, in place of any other. As in a recovery, its streams, timers and
/// identity of replies stay, and each conversation needs a route of its own.
fn accept_successor(
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    link: &ContactLink,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    replace_identity(transaction, contact, link, events)?;
    for conversation in &mut contact.conversations {
        conversation.peer = conversation.peer.without_route();
        if link.certificate().generation() >= FIRST_RECOVERY_GENERATION {
            let mut log = ConversationLog::load(transaction, conversation.id)?;
            log.disown_streams(transaction)?;
            log.save(transaction)?;
        }
    }
    Ok(())
}

/// Makes `contact` stand for the identity of `link`, which is unrelated to its own.
fn replace_link(
    router: &Router,
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    link: &ContactLink,
    selects_mailbox: bool,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    replace_identity(transaction, contact, link, events)?;
    (contact.voucher, contact.voucher_time, contact.is_published) = (link.voucher, None, link.is_published);
    contact.former_mailboxes.clear();
    // The streams from which the flags are computed end with the former identity.
    history::mark_forgeable_messages(transaction, contact.id, is_disowned)?;
    for conversation in &mut contact.conversations {
        // The link's owner may not know these identities.
        if selects_mailbox {
            (conversation.is_accepted, conversation.is_used) = (false, false);
        }
        if conversation.route_status == RouteStatus::Acknowledged {
            conversation.route_status = RouteStatus::Unacknowledged;
        }
        lifecycle::restart_conversation(router, transaction, conversation.id)?;
    }
    Ok(())
}

/// Creates a mailbox whose identity no other contact knows, so that two recipients cannot recognize one sender.
fn create_pseudonym(router: &Router, transaction: &mut dyn Transaction) -> Result<MailboxId, ClientError> {
    let (name, secret) =
        (identities::find_unused_name(transaction, PSEUDONYM_PREFIX)?, MailboxSecret::generate(&mut router.fork_rng()));
    let id = identities::create_mailbox(router, transaction, &name, secret)?.id;
    let binding = identities::Binding { is_pseudonym: true, ..identities::get_binding(transaction, id)? };
    identities::save_binding(transaction, id, &binding)?;
    Ok(id)
}

/// Returns the index of the conversation of `contact` that receives in `mailbox_id`, and creates it if necessary.
fn select_mailbox(
    router: &Router,
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    mailbox_id: MailboxId,
) -> Result<usize, StoreError> {
    // The successor of the contact's retired mailbox is announced, and needs no conversation of its own.
    if identities::get_successor(transaction, contact.get_reply_conversation().mailbox_id)? == Some(mailbox_id) {
        return Ok(contact.get_reply_index());
    }
    // An identity that the contact got only by default must not write to it by itself.
    contact.conversations.iter_mut().for_each(|conversation| conversation.is_accepted &= conversation.is_used);
    let identity_id: LocalIdentityId = identities::get_binding(transaction, mailbox_id)?.get_identity_id();
    let Some(index) = contact.find_identity_index(identity_id) else {
        let peer = (contact.sender, contact.get_shared_state());
        contact.conversations.push(routes::create_conversation(router, transaction, peer, (identity_id, mailbox_id))?);
        return Ok(contact.conversations.len() - 1);
    };
    if moves::change_route(router, transaction, &mut contact.conversations[index], mailbox_id)? {
        contact.conversations[index].route_status = RouteStatus::Unacknowledged;
    }
    Ok(index)
}

/// Gives `contact` a `name` that the user chose, and saves it.
pub(crate) fn rename_contact(
    router: &Router,
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    name: &str,
) -> Result<(), ClientError> {
    let was_accepted = routes::is_accepted(transaction, contact.get_reply_conversation().id)?;
    set_name(transaction, contact, name)?;
    contacts::save_contact(transaction, contact)?;
    if !was_accepted {
        report_restored_route(router, transaction, contact.get_reply_conversation())?;
    }
    Ok(())
}

/// Like [`rename_contact`], but the caller saves `contact`.
fn set_name(transaction: &mut dyn Transaction, contact: &mut ContactRecord, name: &str) -> Result<(), ClientError> {
    match contacts::find_by_name(transaction, name)? {
        Some(other) if other.id != contact.id => return Err(ClientError::DuplicateContact(other.name)),
        Some(_) => names::index_name(transaction, Namespace::Recipient, &contact.name)?,
        None => {
            names::release_name(transaction, Namespace::Recipient, &contact.name)?;
            contact.name = recipients::reserve_name(transaction, name)?;
        }
    }
    contacts::suggestions::delete_suggestion(transaction, contact.id)?;
    files::end_stranger_share(transaction, contact.id)?;
    let index = contact.get_reply_index();
    contact.is_stranger = false;
    // A name does not choose an identity that only the contact has selected.
    match routes::check_identity(transaction, contact, index) {
        Ok(()) => contact.conversations[index].is_accepted = true,
        Err(ClientError::AmbiguousMailbox(_)) => {}
        Err(error) => return Err(error),
    }
    Ok(())
}
