//! Writes identities and contacts.
//!
//! Earlier releases identified a party by its mailbox, which is now an identity of generation 0. So a conversation takes
//! the identity of the last local mailbox that its contact can know, with a route to the current one.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::identity::{Credentials, IdentityId, SignedRoute};
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_protocol::time::Epoch;
use itertools::Itertools as _;

use super::released::{Contact, Endpoint, LogId, Payload, ReleasedStore};
use super::take_table;
use crate::contacts::{self, Claim, ClaimStatus, ContactRecord, Conversation, FormerMailbox, RouteStatus, SenderKey};
use crate::identities::{self, IdentityRecord, PendingRetirement};
use crate::messaging::announcements::queue_announcement;
use crate::model::ids::{ContactId, ConversationId, LocalIdentityId, MailboxId};
use crate::model::peer_state::PeerVersion;
use crate::names::{Namespace, index_name};
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};

/// What has become of a contact's endpoints.
pub(super) struct Target<'a> {
    pub peer_version: PeerVersion,
    /// From the endpoint of new messages. Endpoints with one identity share a conversation.
    pub endpoints: Vec<(&'a Endpoint, ConversationId)>,
}

pub(super) type Targets<'a> = BTreeMap<ContactId, Target<'a>>;

impl Target<'_> {
    pub(super) fn find_by_log(&self, id: LogId) -> Option<ConversationId> {
        self.find_conversation(|endpoint| endpoint.list_log_ids().contains(&id))
    }

    pub(super) fn find_by_mailbox(&self, id: MailboxId) -> Option<ConversationId> {
        self.find_conversation(|endpoint| endpoint.mailboxes.contains(&id))
    }

    pub(super) fn get_reply_conversation(&self) -> ConversationId {
        self.endpoints[0].1
    }

    fn find_conversation(&self, predicate: impl Fn(&Endpoint) -> bool) -> Option<ConversationId> {
        self.endpoints.iter().find(|(endpoint, _)| predicate(endpoint)).map(|(_, id)| *id)
    }
}

impl From<LogId> for ConversationId {
    fn from(id: LogId) -> Self {
        Self(compute_truncated_hash("gullwing/v4/migrated-conversation", &id))
    }
}

/// Gives each mailbox its identity, and indexes the names of the mailboxes and lists.
pub(super) fn write_identities(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for mailbox in identities::list_mailboxes(transaction)? {
        let secrets = identities::get_secrets(transaction, mailbox.id)?;
        let secret = secrets.ok_or_else(|| StoreError::Corrupt("a mailbox has no secret".into()))?.secret;
        identities::bind_new_identity(transaction, mailbox.id, Credentials::from_mailbox(&secret))?;
        index_name(transaction, Namespace::Mailbox, &mailbox.name)?;
    }
    let lists = Table::<String, Vec<ContactId>>::backed_up("lists").list(transaction)?;
    lists.iter().try_for_each(|(name, _)| index_name(transaction, Namespace::Recipient, name))
}

struct ContactWriter<'a> {
    router: &'a Router,
    released: &'a ReleasedStore,
    contacts: BTreeMap<ContactId, &'a Contact>,
    /// The contact under whose name each mailbox's messages were delivered.
    owners: BTreeMap<MailboxId, &'a Contact>,
    identities: BTreeMap<MailboxId, (LocalIdentityId, IdentityId)>,
    /// Each log with the targets of its moves whose first notice is not saved.
    unannounced_moves: BTreeSet<(LogId, MailboxId)>,
    /// Each log with the local mailboxes from which it has saved a message, and so the proof of the move to them.
    saving_mailboxes: BTreeSet<(LogId, MailboxId)>,
    contacts_with_messages: BTreeSet<ContactId>,
}

pub(super) fn write_contacts<'a>(
    router: &'a Router,
    transaction: &mut dyn Transaction,
    released: &'a ReleasedStore,
) -> Result<Targets<'a>, StoreError> {
    let mut identities = BTreeMap::new();
    for (mailbox_id, binding) in identities::list_bindings(transaction)? {
        let identity = identities::get_identity(transaction, binding.get_identity_id())?;
        identities.insert(mailbox_id, (identity.id, identity.credentials.certificate().identity_id()));
    }
    let notices = released.outbox.iter().filter_map(|record| match record.payload {
        Payload::Control { sender, previous_sender: Some(_), .. } if record.due_at.is_none() => {
            Some((record.position.log_id, sender))
        }
        _ => None,
    });
    let saved_states = released.outgoing_states.values().filter(|state| state.last_save.is_some());
    let owners = released.contacts.iter().sorted_by_key(|contact| (contact.is_stranger, contact.is_blocked)).rev();
    let writer = ContactWriter {
        router,
        released,
        contacts: released.contacts.iter().map(|contact| (contact.id, contact)).collect(),
        owners: owners.map(|contact| (contact.get_mailbox_id(), contact)).collect(),
        identities,
        unannounced_moves: notices.collect(),
        saving_mailboxes: saved_states.filter_map(|state| Some((state.position?.log_id, state.mailbox_id?))).collect(),
        contacts_with_messages: released.history.iter().map(|(_, record)| record.contact_id).collect(),
    };
    released.contacts.iter().map(|contact| Ok((contact.id, writer.write_contact(transaction, contact)?))).collect()
}

impl<'a> ContactWriter<'a> {
    fn write_contact(&self, transaction: &mut dyn Transaction, contact: &'a Contact) -> Result<Target<'a>, StoreError> {
        let route = SignedRoute::from_mailbox(&contact.link.keys);
        let (mut conversations, mut endpoints) = (Vec::<Conversation>::new(), Vec::new());
        for endpoint in contact.rank_endpoints() {
            let mut conversation = self.build_conversation(transaction, contact, route, endpoint)?;
            conversation.awaits_successor &= endpoints.is_empty() || endpoint.is_accepted;
            match conversations.iter_mut().find(|other| other.identity_id == conversation.identity_id) {
                Some(other) => {
                    other.former_mailbox_ids.extend(endpoint.mailboxes.iter().filter(|id| **id != other.mailbox_id));
                    other.former_identity_ids.extend(conversation.former_identity_ids);
                    other.is_accepted |= conversation.is_accepted;
                    other.is_used |= conversation.is_used;
                    endpoints.push((endpoint, other.id));
                }
                None => {
                    endpoints.push((endpoint, conversation.id));
                    conversations.push(conversation);
                }
            }
        }
        let (identity_id, owner) = (route.certificate().identity_id(), self.owners[&contact.get_mailbox_id()]);
        let is_displaced = owner.id != contact.id && (contact.is_stranger || contact.is_blocked);
        let sender = if is_displaced { SenderKey::Misaddressed(identity_id) } else { SenderKey::Identity(identity_id) };
        let mut record = ContactRecord::new(contact.id, contact.name.clone(), sender, conversations.remove(0));
        record.conversations.extend(conversations);
        record.select_reply_conversation(0);
        (record.is_stranger, record.is_blocked) = (contact.is_stranger, contact.is_blocked);
        (record.voucher, record.is_published) = (contact.link.voucher, contact.link.voucher.is_some());
        record.reported_route =
            Some(contact.last_reported_link.map_or(route, |link| SignedRoute::from_mailbox(&link.keys)));
        record.is_added_by_link = !contact.is_stranger;
        record.claims = self.list_claims(contact);
        for &id in contact.former_mailboxes.iter().filter(|id| **id != contact.get_mailbox_id()) {
            // A link that version 2 has replaced has no departure. No message precedes this one.
            let end = self.released.departures.get(&id).copied().or(contact.is_blocked.then_some((Epoch(0), 0)));
            record.former_mailboxes.extend(end.map(|(last_epoch, last_sequence)| FormerMailbox {
                id,
                last_epoch,
                last_sequence,
            }));
        }
        contacts::save_contact(transaction, &record)?;
        if !contact.is_stranger {
            index_name(transaction, Namespace::Recipient, &contact.name)?;
        }
        Ok(Target { peer_version: (&route).into(), endpoints })
    }

    /// Returns the index of the last mailbox of `endpoint` that the contact knows, or will know from a saved envelope.
    fn find_known_index(&self, endpoint: &Endpoint) -> usize {
        let is_announced = |&index: &usize| {
            let key @ (_, id) = (endpoint.log_id, endpoint.mailboxes[index]);
            !self.unannounced_moves.contains(&key)
                || (self.saving_mailboxes.contains(&key) && !endpoint.mailboxes[..index].contains(&id))
        };
        (endpoint.acknowledged_index + 1..endpoint.mailboxes.len())
            .rfind(is_announced)
            .unwrap_or(endpoint.acknowledged_index)
    }

    fn build_conversation(
        &self,
        transaction: &mut dyn Transaction,
        contact: &Contact,
        route: SignedRoute,
        endpoint: &Endpoint,
    ) -> Result<Conversation, StoreError> {
        let (&mailbox_id, former_ids) = endpoint.mailboxes.split_last().expect("an endpoint has a mailbox");
        let known_id = endpoint.mailboxes[self.find_known_index(endpoint)];
        let identity_id = match self.identities.get(&known_id) {
            Some((id, _)) => *id,
            // The identity was erased with its mailbox. Any existing one would relate this contact to another mailbox.
            None => {
                let secret = MailboxSecret::generate(&mut self.router.fork_rng());
                let identity = IdentityRecord::new(Credentials::from_mailbox(&secret));
                identities::save_identity(transaction, &identity).map(|()| identity.id)?
            }
        };
        let revision = match known_id == mailbox_id {
            true => 0,
            false => identities::advance_revision(transaction, identity_id, Some(self.router.now()))?,
        };
        let log = self.released.logs.get(&endpoint.log_id);
        let route_status = match log {
            _ if endpoint.acknowledged_index < former_ids.len() => RouteStatus::Moved(endpoint.returned_at),
            Some(log) if !log.received_ranges.is_empty() => RouteStatus::Acknowledged,
            _ => RouteStatus::Unacknowledged,
        };
        let other_ids = endpoint.mailboxes.iter().filter(|id| **id != known_id).unique();
        let has_messages = log.is_some() || !former_ids.is_empty() || self.contacts_with_messages.contains(&contact.id);
        Ok(Conversation {
            route_status,
            former_mailbox_ids: former_ids.iter().copied().unique().collect(),
            former_identity_ids: other_ids.filter_map(|id| Some(self.identities.get(id)?.1)).collect(),
            advertised_key: endpoint.advertised_key.map(|key| (contact.get_mailbox_id(), key)),
            is_accepted: endpoint.is_accepted,
            is_used: has_messages && (endpoint.is_accepted || !endpoint.precedes_link),
            awaits_successor: contact.is_blocked
                && !contact.is_stranger
                && !endpoint.withholds_successor
                && identities::get_successor(transaction, mailbox_id)?.is_some(),
            last_written_at: endpoint.last_written_at,
            ..Conversation::new(endpoint.log_id.into(), identity_id, mailbox_id, revision, route.into())
        })
    }

    fn list_claims(&self, contact: &Contact) -> Vec<Claim> {
        // A claimant may have been removed, and only the user resolves its conflict.
        let get_keys = |id: &ContactId| self.contacts.get(id).unwrap_or(&contact).link.keys;
        let open_claims = contact.claimant_ids.iter().map(|id| (get_keys(id), ClaimStatus::Reported));
        let pairs = self
            .released
            .reported_claims
            .range([contact.id, ContactId([0; 32])]..=[contact.id, ContactId([u8::MAX; 32])]);
        let resolved_claims =
            pairs.filter_map(|[_, id]| Some((self.contacts.get(id)?.link.keys, ClaimStatus::Resolved)));
        let moves = contact.list_mailbox_ids().filter_map(|id| self.released.unreported_moves.get(&id)).flatten();
        let moves = moves.filter(|keys| !contact.list_mailbox_ids().contains(&MailboxId::from(*keys)));
        let claims = open_claims.chain(resolved_claims).chain(moves.map(|keys| (*keys, ClaimStatus::Unreported)));
        let claims = claims.unique_by(|(keys, _)| MailboxId::from(keys));
        claims.map(|(keys, status)| Claim { route: SignedRoute::from_mailbox(&keys), status }).collect()
    }
}

/// Queues an announcement in place of the unsaved notices of each conversation, and makes the retirements wait for them.
pub(super) fn write_pending_moves(router: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    let contacts = contacts::list_contacts(transaction)?.into_iter().filter(|contact| !contact.is_blocked);
    let moved = Vec::from_iter(contacts.flat_map(|contact| contact.conversations).filter(|other| other.revision > 0));
    moved.iter().try_for_each(|conversation| queue_announcement(router, transaction, conversation.id, false))?;
    for (id, retirement) in take_table(transaction, "pending_retirements")? {
        let conversation_ids = moved.iter().filter(|other| other.has_used_mailbox(id)).map(|other| other.id).collect();
        if let Some(mailbox) = identities::get_mailbox(transaction, id)? {
            identities::begin_retirement(transaction, mailbox, &PendingRetirement { retirement, conversation_ids })?;
        }
    }
    Ok(())
}
