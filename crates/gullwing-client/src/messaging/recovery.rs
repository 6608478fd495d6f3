//! The recovery code, and the replacement of a lost device's keys.
//!
//! One transaction replaces the keys, queues the announcements and stores the revocations. An interrupted recovery has
//! therefore either changed no key, or has only those revocations left to submit.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::identity::{Credentials, Endorsement, RecoveryCode, Revocation, Route, SignedRoute};
use gullwing_protocol::mailbox::MailboxSecret;

use super::{announcements, lifecycle, moves, revocations, routes};
use crate::ClientError;
use crate::contacts::{self, ContactRecord, RouteStatus, SenderKey};
use crate::identities::{self, Binding, IdentityRecord, MailboxRecord, Retirement};
use crate::model::ids::{LocalIdentityId, MailboxId};
use crate::names::{self, Namespace};
use crate::provisional_times::{TimeKind, record_time};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};

/// The prefixes of the names of a replaced mailbox, and of one for an identity that only a link names.
const REVOKED_PREFIX: &str = "revoked";
const RECOVERED_PREFIX: &str = "recovered";

/// The mailboxes and identities that one recovery replaces.
#[derive(Default)]
pub(crate) struct Scope {
    pub mailbox_ids: BTreeSet<MailboxId>,
    pub identity_ids: BTreeSet<LocalIdentityId>,
    /// A mailbox, and the one to which the user has chosen to move its contacts.
    pub succession: Option<(MailboxId, MailboxId)>,
}

/// The next generation of one identity.
pub(crate) struct Renewal {
    pub credentials: Credentials,
    pub revocations: Vec<Revocation>,
    /// The link that named the identity, if the store does not have it.
    pub link: Option<ContactLink>,
}

/// Returns each identity with its successor of generation 1 under `code`. That of the default mailbox gets the one which
/// the code alone determines, and no endorsement if `is_default_unused`, which says that nobody knows its link.
pub(crate) fn derive_successors(
    transaction: &mut dyn Transaction,
    code: &RecoveryCode,
    is_default_unused: bool,
) -> Result<Vec<IdentityRecord>, ClientError> {
    if identities::get_seed(transaction)?.is_some() {
        return Err(ClientError::RecoveryCodeExists);
    }
    let default_id = identities::find_identity_id(transaction, None)?;
    let mut successors = identities::list_identities(transaction)?;
    for identity in &mut successors {
        let credentials = match identity.id == default_id {
            true if is_default_unused => code.derive_default_credentials(),
            true => code.derive_default_credentials().with_predecessor(&identity.credentials),
            false => code.derive_successor(&identity.credentials),
        };
        let predecessor = std::mem::replace(&mut identity.credentials, credentials);
        identity.predecessor = identity.credentials.endorsement().map(|_| predecessor);
    }
    Ok(successors)
}

/// Stores the result of [`derive_successors`], and the first seed of `code`.
pub(crate) fn install_code(
    transaction: &mut dyn Transaction,
    code: &RecoveryCode,
    is_default_unused: bool,
) -> Result<(), ClientError> {
    for identity in derive_successors(transaction, code, is_default_unused)? {
        identities::save_identity(transaction, &identity)?;
    }
    Ok(identities::save_seed(transaction, &code.derive_seed(0))?)
}

/// Returns whether the store has only the keys that it was created with, and no contact.
pub(crate) fn is_store_unused(transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
    Ok(identities::get_seed(transaction)?.is_none()
        && identities::list_bindings(transaction)?.iter().all(|(_, binding)| !binding.is_restored)
        && contacts::list_contacts(transaction)?.is_empty())
}

/// Tells the contacts of the identities that `is_selected` selects their new certificates. If `is_delayed`, those of
/// other identities than the default one are told at random times, so that they cannot relate them.
pub(crate) fn announce_certificates(
    router: &Router,
    transaction: &mut dyn Transaction,
    is_selected: impl Fn(LocalIdentityId) -> bool,
    is_delayed: bool,
) -> Result<(), StoreError> {
    // A peer takes a route of generation 0 with a higher revision than that of generation 1 for a second device's.
    let mut successors = identities::list_identities(transaction)?;
    successors.retain(|other| other.credentials.certificate().generation() == 1 && other.last_revision > 0);
    moves::renew_routes(router, transaction, successors.iter().map(|other| other.id).filter(|id| is_selected(*id)))?;
    for mut contact in contacts::list_contacts(transaction)? {
        let mut announced_ids = Vec::new();
        for index in 0..contact.conversations.len() {
            let (identity_id, mailbox_id) =
                (contact.conversations[index].identity_id, contact.conversations[index].mailbox_id);
            if is_selected(identity_id) {
                let is_announced = moves::gets_announcements(transaction, &contact, index)?
                    && identities::get_mailbox(transaction, mailbox_id)?
                        .is_some_and(|mailbox| mailbox.last_epoch.is_none());
                let conversation = &mut contact.conversations[index];
                conversation.route_status =
                    if is_announced { RouteStatus::Moved(router.now()) } else { RouteStatus::Unacknowledged };
                announced_ids.extend((is_announced && !contact.is_blocked).then_some(conversation.id));
            }
        }
        contacts::save_contact(transaction, &contact)?;
        for id in announced_ids {
            let is_delayed = is_delayed && !routes::is_default_identity(transaction, id)?;
            announcements::queue_announcement(router, transaction, id, is_delayed)?;
        }
    }
    Ok(())
}

/// Prepares a store that was just restored from a backup. Its routes replace those that the original has chosen since.
pub(crate) fn record_restore(router: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for (id, binding) in identities::list_bindings(transaction)? {
        identities::save_binding(transaction, id, &Binding { is_restored: true, ..binding })?;
    }
    let identity_ids = identities::list_identities(transaction)?.into_iter().map(|identity| identity.id);
    moves::renew_routes(router, transaction, identity_ids)?;
    record_time(router, transaction, TimeKind::Restore, router.now())?;
    for mut contact in contacts::list_contacts(transaction)? {
        for conversation in &mut contact.conversations {
            if conversation.route_status == RouteStatus::Acknowledged {
                conversation.route_status = RouteStatus::Unacknowledged;
            }
        }
        contacts::save_contact(transaction, &contact)?;
    }
    lifecycle::start_new_streams(router, transaction, |_| true)
}

/// Returns what a recovery of `mailbox` and `links`, or of all mailboxes, replaces. A new generation must not receive in a
/// stolen mailbox, so this includes each identity that receives in a replaced mailbox, and each mailbox of such an identity.
pub(crate) fn compute_scope(
    transaction: &mut dyn Transaction,
    mailbox: Option<&str>,
    successor: Option<&str>,
    links: &[ContactLink],
) -> Result<Scope, ClientError> {
    let (mut scope, mut bindings) = (Scope::default(), identities::list_bindings(transaction)?);
    bindings.retain(|(_, binding)| !binding.is_revoked);
    let Some(name) = mailbox else {
        scope.mailbox_ids.extend(bindings.iter().map(|(id, _)| id));
        scope.identity_ids.extend(identities::list_identities(transaction)?.iter().map(|identity| identity.id));
        return Ok(scope);
    };
    let mailbox = identities::find_mailbox_in_use(transaction, Some(name))?;
    scope.mailbox_ids.insert(mailbox.id);
    // A store from before the code knows a link's identity only as its generation 0.
    let predecessors = links.iter().filter_map(|link| link.route.endorsement().map(Endorsement::predecessor));
    let certificates = Vec::from_iter(links.iter().map(|link| *link.certificate()).chain(predecessors));
    for identity in identities::list_identities(transaction)? {
        let is_linked = certificates.iter().any(|certificate| identity.has_public_id(certificate.identity_id()));
        scope.identity_ids.extend(is_linked.then_some(identity.id));
    }
    if successor.is_some() {
        let successor_id = identities::find_mailbox_in_use(transaction, successor)?.id;
        if successor_id == mailbox.id {
            return Err(ClientError::RetiredMailbox(mailbox.name));
        }
        scope.succession = Some((mailbox.id, successor_id));
        match identities::get_binding(transaction, successor_id)?.is_restored
            || identities::is_exposed(transaction, successor_id)?
        {
            true => drop(scope.mailbox_ids.insert(successor_id)),
            false => bindings.retain(|(id, _)| *id != successor_id),
        }
    }
    let mut pairs = Vec::from_iter(identities::list_issued_routes(transaction)?.into_iter().map(|(end, _)| end));
    pairs.retain(|(_, mailbox_id)| bindings.iter().any(|(id, _)| id == mailbox_id));
    while let Some(&(identity_id, mailbox_id)) =
        pairs.iter().find(|(other, id)| scope.mailbox_ids.contains(id) != scope.identity_ids.contains(other))
    {
        scope.mailbox_ids.insert(mailbox_id);
        scope.identity_ids.insert(identity_id);
    }
    Ok(scope)
}

/// Returns whether a recovery of `scope` tells `contact` a new link.
pub(crate) fn is_recipient(
    transaction: &mut dyn Transaction,
    scope: &Scope,
    contact: &ContactRecord,
) -> Result<bool, StoreError> {
    let mut is_recipient = false;
    for (index, conversation) in contact.conversations.iter().enumerate().filter(|_| !contact.is_blocked) {
        is_recipient |= scope.identity_ids.contains(&conversation.identity_id)
            && identities::get_mailbox(transaction, conversation.mailbox_id)?
                .is_some_and(|mailbox| mailbox.last_epoch.is_none())
            && moves::gets_announcements(transaction, contact, index)?;
    }
    Ok(is_recipient)
}

/// Replaces the identities of `scope` by `renewals`, and its mailboxes by new ones.
pub(crate) fn replace_keys(
    router: &Router,
    transaction: &mut dyn Transaction,
    code: &RecoveryCode,
    scope: &Scope,
    renewals: Vec<Renewal>,
) -> Result<(), ClientError> {
    let mut seed_index = identities::get_seed(transaction)?.map_or(0, |seed| seed.index()).saturating_add(1);
    let stored_identities = identities::list_identities(transaction)?;
    mark_omitted_mailboxes(transaction, scope)?;
    for Renewal { credentials, revocations, link } in renewals {
        revocations.iter().try_for_each(|revocation| revocations::queue_revocation(transaction, revocation))?;
        // A device that this store does not know of has had one seed per generation.
        seed_index = seed_index.max((credentials.certificate().generation() - 1).try_into().unwrap_or(u8::MAX));
        let id = credentials.certificate().identity_id();
        if let Some(identity) = stored_identities.iter().find(|identity| identity.has_public_id(id)) {
            identities::save_identity(transaction, &IdentityRecord { credentials, ..identity.clone() })?;
        } else if let Some(ContactLink { is_published, voucher, .. }) = link {
            let name = identities::find_unused_name(transaction, RECOVERED_PREFIX)?;
            let mailbox = insert_mailbox(router, transaction, &name)?;
            identities::save_mailbox(transaction, &MailboxRecord { is_published, voucher, ..mailbox })?;
            let identity_id = identities::bind_new_identity(transaction, mailbox.id, credentials)?;
            // A link does not show what its identity was used for.
            let binding = Binding { is_pseudonym: true, ..Binding::new(identity_id) };
            identities::save_binding(transaction, mailbox.id, &binding)?;
        }
    }
    identities::save_seed(transaction, &code.derive_seed(seed_index))?;
    lifecycle::start_new_streams(router, transaction, |id| scope.identity_ids.contains(&id))?;
    lifecycle::confirm_contact_list(router, transaction)?;

    let (mut mailboxes, mut successor_ids) = (identities::list_mailboxes(transaction)?, BTreeMap::new());
    mailboxes.retain(|mailbox| scope.mailbox_ids.contains(&mailbox.id));
    // The chosen successor may be replaced too, so its predecessor is retired after it.
    mailboxes.sort_by_key(|mailbox| scope.succession.is_some_and(|(id, _)| id == mailbox.id));
    if let Some(mailbox) = identities::find_default_mailbox(transaction)? {
        identities::set_default_mailbox(transaction, mailbox.id)?;
    }
    for mut mailbox in mailboxes {
        let binding = identities::get_binding(transaction, mailbox.id)?;
        identities::save_binding(transaction, mailbox.id, &Binding { is_revoked: true, ..binding.clone() })?;
        if mailbox.last_epoch.is_some() {
            continue;
        }
        let (successor, retirement) = match scope.succession.filter(|(id, _)| *id == mailbox.id) {
            Some((_, id)) => {
                let id = successor_ids.get(&id).copied().unwrap_or(id);
                (identities::get_mailbox(transaction, id)?, Retirement::Immediate)
            }
            None => (Some(replace_mailbox(router, transaction, &mut mailbox, binding)?), Retirement::Graceful),
        };
        successor_ids.extend(successor.as_ref().map(|successor| (mailbox.id, successor.id)));
        moves::retire_mailbox(router, transaction, mailbox, successor, retirement)?;
    }
    let new_identities = identities::list_identities(transaction)?;
    for mut contact in contacts::list_contacts(transaction)? {
        // The thief of a mailbox can have forged the keys that arrived in it.
        contact.conversations.iter_mut().for_each(|conversation| conversation.advertised_key = None);
        update_own_contact(transaction, &mut contact, &new_identities)?;
        contacts::save_contact(transaction, &contact)?;
    }
    Ok(announce_certificates(router, transaction, |id| scope.identity_ids.contains(&id), false)?)
}

/// Records the mailboxes outside `scope` that the lost device has: those of the backup, or all if this store was copied.
fn mark_omitted_mailboxes(transaction: &mut dyn Transaction, scope: &Scope) -> Result<(), StoreError> {
    let mut bindings = identities::list_bindings(transaction)?;
    let is_restored = bindings.iter().any(|(id, binding)| scope.mailbox_ids.contains(id) && binding.is_restored);
    bindings.retain(|(id, binding)| {
        let is_successor = scope.succession.is_some_and(|(_, successor_id)| successor_id == *id);
        !scope.mailbox_ids.is_empty()
            && !scope.mailbox_ids.contains(id)
            && !is_successor
            && (binding.is_restored || !is_restored)
    });
    bindings.into_iter().try_for_each(|(id, _)| identities::mark_exposed(transaction, id))
}

/// Gives `contact` its new route if it is one of `own_identities`. No announcement can reach it at the revoked one.
fn update_own_contact(
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    own_identities: &[IdentityRecord],
) -> Result<(), StoreError> {
    let SenderKey::Identity(id) = contact.sender else { return Ok(()) };
    let Some(identity) = own_identities.iter().find(|identity| identity.has_public_id(id)) else { return Ok(()) };
    for index in 0..contact.conversations.len() {
        if let Some(&route) = contact.conversations[index].peer.last_route().map(SignedRoute::route)
            && let Some(successor_id) = identities::get_successor(transaction, (&route.mailbox).into())?
            && let Some(secrets) = identities::get_secrets(transaction, successor_id)?
        {
            let route = identity.credentials.sign_route(Route { mailbox: *secrets.secret.keys(), ..route });
            contact.merge_peer_state(index, route.into());
            contact.sender = SenderKey::Identity(route.certificate().identity_id());
            contact.predecessor = route.endorsement().map(Endorsement::predecessor);
        }
    }
    Ok(())
}

fn insert_mailbox(
    router: &Router,
    transaction: &mut dyn Transaction,
    name: &str,
) -> Result<MailboxRecord, ClientError> {
    let name = names::reserve_name(transaction, Namespace::Mailbox, name)?;
    Ok(identities::insert_mailbox(router, transaction, name, MailboxSecret::generate(&mut router.fork_rng()))?)
}

/// Returns a new mailbox with the name, the settings and the `binding` of `mailbox`, which gets another name.
fn replace_mailbox(
    router: &Router,
    transaction: &mut dyn Transaction,
    mailbox: &mut MailboxRecord,
    binding: Binding,
) -> Result<MailboxRecord, ClientError> {
    let revoked_name = identities::find_unused_name(transaction, REVOKED_PREFIX)?;
    let name =
        std::mem::replace(&mut mailbox.name, names::reserve_name(transaction, Namespace::Mailbox, &revoked_name)?);
    identities::save_mailbox(transaction, mailbox)?;
    let successor =
        identities::insert_mailbox(router, transaction, name, MailboxSecret::generate(&mut router.fork_rng()))?;
    let successor = MailboxRecord { is_published: mailbox.is_published, voucher: mailbox.voucher, ..successor };
    identities::save_mailbox(transaction, &successor)?;
    let mut revision = 0;
    for identity_id in &binding.identity_ids {
        revision = identities::issue_route(transaction, (*identity_id, successor.id), Some(router.now()))?;
    }
    identities::save_binding(transaction, successor.id, &Binding { revision, is_restored: false, ..binding })?;
    Ok(successor)
}
