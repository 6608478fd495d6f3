//! The people that an identity exchanges messages with.

mod attribution;
mod backlog;
mod endpoint;
mod finality;
mod key_change;
mod move_order;
mod moves;
mod predecessors;
mod recent_messages;
mod record;

use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::time::Epoch;
use itertools::Itertools as _;

pub(crate) use self::attribution::{Arrival, CONFIRMATION_REQUESTS, Sender};
pub(crate) use self::backlog::ENDPOINT_LOGS;
pub(crate) use self::endpoint::Endpoint;
pub(crate) use self::finality::{REPLACEABLE_MOVES, finalize_moves, record_round_starts};
pub(crate) use self::move_order::MOVE_ORIGINS;
pub(crate) use self::moves::{
    Departure, FORMER_MAILBOXES, FormerMailbox, MoveProof, RECENT_DEPARTURES, UNREVIEWED_MAILBOXES, delete_proofs,
    report_unfollowed_moves, store_proof,
};
use self::moves::{PENDING_PROOFS, PROOF_SOURCES, apply_proofs, apply_related_proofs};
use self::predecessors::LISTED_PREDECESSORS;
pub(crate) use self::recent_messages::RECENT_MESSAGES;
pub(crate) use self::record::{
    CONTACTS, CONTACTS_BY_NAME, ContactId, ContactRecord, deserialize_stored_link, find_contact, find_owner,
};
use self::record::{CONTACTS_BY_MAILBOX, list_contacts_at};
use crate::conversation::{Conversation, delete_conversations};
use crate::event_log::{append_events, delete_contact_events};
use crate::history::delete_contact_history;
use crate::incoming::delete_partial_messages;
use crate::lists::replace_list_member;
use crate::mailboxes::{MAILBOX_SECRETS, MAILBOXES, MailboxId, SUCCESSORS, find_mailbox_in_use};
use crate::names::{Namespace, find_by_name, release_name};
use crate::outbox::{SUSPENDED_NOTICES, resume_notices, withdraw_contact_messages};
use crate::store::{StoreError, Table, Transaction};
use crate::tokens::delete_unused_link_tokens;
use crate::{Client, ClientError, ContactChangeReason};

/// The mailboxes of contacts that were removed while they were blocked.
const BLOCKED_MAILBOXES: Table<MailboxId, ()> = Table::new("blocked_mailboxes");

/// The epoch in which a contact's notice to a former local mailbox was last answered, by that mailbox and the target of
/// its move.
pub(crate) const ANSWERED_NOTICES: Table<(ContactId, [MailboxId; 2]), Epoch> = Table::new("answered_notices");

/// Each contact and claimant whose conflict has been reported, even if the user has resolved it.
pub(crate) const REPORTED_CLAIMS: Table<[ContactId; 2], ()> = Table::new("reported_claims");

pub(crate) const BACKUP_TABLES: &[&str] = &[
    CONTACTS.name(),
    CONTACTS_BY_NAME.name(),
    CONTACTS_BY_MAILBOX.name(),
    FORMER_MAILBOXES.name(),
    PENDING_PROOFS.name(),
    PROOF_SOURCES.name(),
    REPORTED_CLAIMS.name(),
    LISTED_PREDECESSORS.name(),
    UNREVIEWED_MAILBOXES.name(),
    BLOCKED_MAILBOXES.name(),
    SUSPENDED_NOTICES.name(),
];

/// A safety number has this many groups of five digits, or 199 bits.
const SAFETY_NUMBER_GROUP_COUNT: u8 = 12;

/// A contact, as the application sees it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Contact {
    /// The local name. A sender that was not added is named `stranger-` and some hexadecimal digits.
    pub name: String,
    /// The contact's current mailbox.
    pub link: ContactLink,
    /// The local mailbox that messages to the contact come from. Empty once that mailbox has been erased.
    pub mailbox: String,
    /// Whether its messages are discarded.
    pub is_blocked: bool,
    /// Whether a second party has claimed to be this contact. [`Client::add_contact`] resolves the conflict.
    pub has_conflict: bool,
    /// Whether it may still have an old link: it has not written to the mailbox to which it was moved, or `mailbox` is retired.
    pub has_unacknowledged_move: bool,
}

/// Erases `contact` with its indexes and conversation state.
fn delete_contact(transaction: &mut dyn Transaction, contact: &ContactRecord) -> Result<(), StoreError> {
    contact.unindex_mailbox(transaction)?;
    let former_ids = FORMER_MAILBOXES.delete_matching(transaction, |_, former| former.contact_id == contact.id)?;
    for mailbox_id in former_ids.iter().chain([&contact.get_mailbox_id()]).filter(|_| contact.is_blocked) {
        BLOCKED_MAILBOXES.put(transaction, mailbox_id, &())?;
    }
    delete_conversations(transaction, contact)?;
    ENDPOINT_LOGS.delete(transaction, &contact.id)?;
    MOVE_ORIGINS.delete(transaction, &contact.id)?;
    REPLACEABLE_MOVES.delete(transaction, &contact.id)?;
    LISTED_PREDECESSORS.delete_matching(transaction, |id, _| id.contact_id == contact.id)?;
    REPORTED_CLAIMS.delete_matching(transaction, |ids, _| ids.contains(&contact.id))?;
    ANSWERED_NOTICES.delete_matching(transaction, |(id, _), _| *id == contact.id)?;
    SUSPENDED_NOTICES.delete(transaction, &contact.id)?;
    delete_contact_events(transaction, contact.id)?;
    replace_list_member(transaction, contact.id, None)?;
    CONTACTS_BY_NAME.delete(transaction, &contact.name)?;
    release_name(transaction, Namespace::Recipient, &contact.name)?;
    CONTACTS.delete(transaction, &contact.id)?;
    delete_unused_link_tokens(transaction, |transaction| {
        Ok(CONTACTS.list_values(transaction)?.into_iter().filter_map(|contact| contact.link.voucher).collect())
    })
}

impl Client {
    /// Gives `name` to the owner of `link`, also if it has already written as a stranger. Repeating the call has
    /// no effect. Messages to the contact come from the default mailbox until the contact writes to another.
    ///
    /// If `name` has another link, `link` replaces it, the history stays, and [`crate::Event::ContactChanged`] is emitted.
    pub fn add_contact(&self, name: &str, link: &ContactLink) -> Result<(), ClientError> {
        self.add_contact_to_mailbox(name, link, None)
    }

    /// Like [`Client::add_contact`], but if `mailbox` is given, messages to the contact come from it until the
    /// contact writes to another.
    pub fn add_contact_to_mailbox(
        &self,
        name: &str,
        link: &ContactLink,
        mailbox: Option<&str>,
    ) -> Result<(), ClientError> {
        let events = self.store().write(|transaction| {
            let local_mailbox = find_mailbox_in_use(transaction, mailbox)?.id;
            let named_contact = find_by_name(name, |name| CONTACTS.get_by_index(transaction, &CONTACTS_BY_NAME, name))?;
            let name = named_contact.as_ref().map_or(name, |contact| &contact.name).to_owned();
            let mailbox_id = MailboxId::from(&link.keys);
            let owner =
                find_owner(transaction, mailbox_id)?.filter(|owner| owner.is_stranger || owner.link.keys == link.keys);
            let mut events = Vec::new();
            let mut contact = match (named_contact, owner) {
                (Some(contact), _) if contact.link.keys == link.keys => contact,
                (_, Some(owner)) if !owner.is_stranger => return Err(ClientError::DuplicateLink(owner.name)),
                (Some(mut contact), _) => {
                    for endpoint in contact.endpoints.iter_mut().filter(|_| mailbox.is_some()) {
                        // A pending message goes to the new link.
                        if Conversation::load(transaction, endpoint.conversation_id)?.sent.pending_sequences.is_empty()
                        {
                            (endpoint.precedes_link, endpoint.is_accepted) = (true, false);
                        }
                    }
                    contact.replace_keys(transaction, link.keys, None, &mut events).map(|()| contact)?
                }
                (None, Some(stranger)) => stranger,
                (None, None) => ContactRecord::create(transaction, *link, local_mailbox)?,
            };
            // The successor of the contact's retired mailbox is announced, and needs no endpoint of its own.
            let selects_mailbox = mailbox.is_some()
                && (contact.is_blocked
                    || !MAILBOXES.contains(transaction, &contact.get_reply_mailbox())?
                    || SUCCESSORS.get(transaction, &contact.get_reply_mailbox())? != Some(local_mailbox));
            if selects_mailbox {
                // A mailbox that the contact got only by default must not notify it of its retirement.
                if let [endpoint] = contact.endpoints.as_mut_slice()
                    && endpoint.count_moves() == 0
                    && !Conversation::exists(transaction, endpoint.conversation_id)?
                {
                    *endpoint = Endpoint::new(contact.id, local_mailbox);
                }
                contact.select_mailbox(local_mailbox);
                ENDPOINT_LOGS.delete(transaction, &contact.id)?;
            }
            contact.link.voucher = link.voucher.or(contact.link.voucher);
            contact.claimant_ids.clear();
            for endpoint in &mut contact.endpoints {
                (endpoint.withholds_successor, endpoint.has_exchanged_links) = (false, true);
            }
            BLOCKED_MAILBOXES.delete(transaction, &mailbox_id)?;
            contact.save_with_name(transaction, &name)?;
            if events.is_empty() && contact.link.keys != link.keys {
                contact.report_change(ContactChangeReason::Moved, *link, &mut events);
                contact.save(transaction)?;
            }
            if !selects_mailbox {
                self.move_unblocked_contact(transaction, &mut contact)?;
            }
            apply_related_proofs(transaction, &contact, &mut events)?;
            Ok(append_events(self, transaction, events)?)
        })?;
        self.emit_events(events);
        Ok(())
    }

    /// Changes the name of a contact, in the history too.
    pub fn rename_contact(&self, name: &str, new_name: &str) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let mut contact = find_contact(transaction, name)?;
            for endpoint in &mut contact.endpoints {
                endpoint.withholds_successor |=
                    contact.is_stranger && SUCCESSORS.contains(transaction, &endpoint.get_mailbox())?;
            }
            contact.save_with_name(transaction, new_name)
        })
    }

    /// Erases a contact with its history and its pending messages. A blocked contact stays blocked until its link is
    /// added again.
    pub fn remove_contact(&self, name: &str) -> Result<(), ClientError> {
        self.store().erase(|transaction| {
            let contact = find_contact(transaction, name)?;
            withdraw_contact_messages(transaction, contact.id)?;
            delete_contact_history(self, transaction, contact.id)?;
            delete_partial_messages(transaction, &contact)?;
            delete_proofs(transaction, |id, proof| contact.has_had_mailbox(id) || contact.link.keys == proof.keys)?;
            Ok(delete_contact(transaction, &contact)?)
        })
    }

    /// Discards the later messages of a contact, and withdraws the pending ones to it. The contact is not told.
    pub fn block_contact(&self, name: &str) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let contact = ContactRecord { is_blocked: true, ..find_contact(transaction, name)? };
            withdraw_contact_messages(transaction, contact.id)?;
            Ok(contact.save(transaction)?)
        })
    }

    /// Receives the later messages of a blocked contact again. Emits [`crate::Event::ContactChanged`] if its keys changed during
    /// the block. A named contact is told the successor of a mailbox that was retired meanwhile.
    pub fn unblock_contact(&self, name: &str) -> Result<(), ClientError> {
        let events = self.store().write(|transaction| {
            let mut contact = find_contact(transaction, name)?;
            let was_blocked = std::mem::take(&mut contact.is_blocked);
            let mut events = Vec::new();
            if let Some(link) = contact.last_reported_link.take().filter(|link| link.keys != contact.link.keys) {
                contact.report_change(ContactChangeReason::Moved, link, &mut events);
            }
            contact.save(transaction)?;
            resume_notices(transaction, contact.id)?;
            if was_blocked {
                self.move_unblocked_contact(transaction, &mut contact)?;
            }
            for mailbox_id in contact.former_mailboxes.iter().copied().chain([contact.get_mailbox_id()]) {
                apply_proofs(transaction, mailbox_id, &mut events)?;
            }
            append_events(self, transaction, events).map_err(ClientError::from)
        })?;
        self.emit_events(events);
        Ok(())
    }

    /// Returns 60 digits that are equal at both ends if each has the other's mailbox, and not an intermediary's.
    pub fn get_safety_number(&self, name: &str) -> Result<String, ClientError> {
        let mut keys = self.store().read(|transaction| {
            let contact = find_contact(transaction, name)?;
            match MAILBOX_SECRETS.get(transaction, &contact.get_reply_mailbox())? {
                Some(secrets) => Ok([*secrets.secret.keys(), contact.link.keys]),
                None => Err(ClientError::ContactWithoutMailbox(contact.name)),
            }
        })?;
        keys.sort();
        let format_group = |index: u8| {
            let number = u64::from_le_bytes(compute_truncated_hash("gullwing/v1/safety-number", &(keys, index)));
            format!("{:05}", number % 100_000)
        };
        Ok((0..SAFETY_NUMBER_GROUP_COUNT).map(format_group).join(" "))
    }

    /// Returns the contacts in the order in which they were added.
    pub fn list_contacts(&self) -> Result<Vec<Contact>, ClientError> {
        Ok(self.store().read(|transaction| {
            let records = CONTACTS.list_values(transaction)?;
            build_contacts(transaction, records)
        })?)
    }
}

pub(crate) fn build_contacts(
    transaction: &mut dyn Transaction,
    records: Vec<ContactRecord>,
) -> Result<Vec<Contact>, StoreError> {
    let build_contact = |record: ContactRecord| {
        let mailbox = MAILBOXES.get(transaction, &record.get_reply_mailbox())?;
        // Only an envelope to the reply endpoint gives it an advertised key.
        let (is_link_known, mut has_unacknowledged_move) =
            (record.get_reply_endpoint().advertised_key.is_some(), false);
        for (index, endpoint) in record.endpoints.iter().enumerate() {
            let may_be_in_use = index == record.get_reply_index() || !(is_link_known || endpoint.is_obsolete());
            let is_retired =
                MAILBOXES.get(transaction, &endpoint.get_mailbox())?.is_none_or(|mailbox| mailbox.last_epoch.is_some());
            has_unacknowledged_move |= (may_be_in_use && is_retired)
                || (endpoint.acknowledged_index < endpoint.count_moves()
                    && (may_be_in_use || !endpoint.has_exchanged_links));
        }
        let mailbox = mailbox.map(|mailbox| mailbox.name).unwrap_or_default();
        let ContactRecord { name, link, is_blocked, claimant_ids, .. } = record;
        let has_conflict = !claimant_ids.is_empty();
        Ok(Contact { name, link, mailbox, is_blocked, has_conflict, has_unacknowledged_move })
    };
    records.into_iter().map(build_contact).collect()
}
