//! The stored form of a contact, and its indexes.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::define_bytes_type;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::mailbox::MailboxKeys;

use super::moves::find_former_owner;
use super::{Endpoint, FORMER_MAILBOXES};
use crate::ClientError;
use crate::lists::LISTS;
use crate::mailboxes::MailboxId;
use crate::names::{Namespace, find_by_name, normalize_name, release_name, reserve_name};
use crate::store::{StoreError, Table, Transaction};

pub(crate) const CONTACTS: Table<ContactId, ContactRecord> = Table::new("contacts_v3");
pub(crate) const CONTACTS_BY_NAME: Table<String, ContactId> = Table::new("contacts_by_name");
/// Indexes current mailboxes only. Contacts share one if one of them has moved to the other's.
pub(super) const CONTACTS_BY_MAILBOX: Table<MailboxId, Vec<ContactId>> = Table::new("contacts_by_mailbox_v3");

define_bytes_type!(
    /// Identifies a contact across changes of its name and link.
    redacted ContactId, 32
);

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ContactRecord {
    pub id: ContactId,
    pub name: String,
    /// Whether the user has neither added nor renamed the contact.
    pub is_stranger: bool,
    pub is_blocked: bool,
    /// The second parties that have claimed to succeed a mailbox of this contact.
    pub claimant_ids: Vec<ContactId>,
    #[borsh(deserialize_with = "deserialize_stored_link")]
    pub link: ContactLink,
    /// The link before the moves that the contact has made while it was blocked.
    pub last_reported_link: Option<ContactLink>,
    /// The contact's earlier mailboxes, oldest first.
    pub former_mailboxes: Vec<MailboxId>,
    /// Never empty.
    pub endpoints: Vec<Endpoint>,
}

pub(crate) fn deserialize_stored_link(reader: &mut impl std::io::Read) -> std::io::Result<ContactLink> {
    Ok(ContactLink { keys: MailboxKeys::deserialize_trusted(reader)?, voucher: Option::deserialize_reader(reader)? })
}

impl ContactRecord {
    /// Returns a stranger's record, with an unused id and no name yet.
    pub(super) fn create(
        transaction: &mut dyn Transaction,
        link: ContactLink,
        local_mailbox: MailboxId,
    ) -> Result<Self, StoreError> {
        let mut id = ContactId(compute_hash("gullwing/v1/contact-id", &link.keys));
        while CONTACTS.contains(transaction, &id)? {
            id = ContactId(compute_hash("gullwing/v1/next-contact-id", &id));
        }
        Ok(Self::new(id, link, local_mailbox))
    }

    pub(crate) fn new(id: ContactId, link: ContactLink, local_mailbox: MailboxId) -> Self {
        Self {
            id,
            name: String::new(),
            is_stranger: true,
            is_blocked: false,
            claimant_ids: Vec::new(),
            link,
            last_reported_link: None,
            former_mailboxes: Vec::new(),
            endpoints: vec![Endpoint::new(id, local_mailbox)],
        }
    }

    pub(crate) fn get_mailbox_id(&self) -> MailboxId {
        (&self.link.keys).into()
    }

    pub(crate) fn has_had_mailbox(&self, mailbox_id: MailboxId) -> bool {
        self.former_mailboxes.contains(&mailbox_id) || self.get_mailbox_id() == mailbox_id
    }

    /// Stores the record, and indexes its mailbox.
    pub(crate) fn save(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let mailbox_id = self.get_mailbox_id();
        let mut ids = CONTACTS_BY_MAILBOX.get(transaction, &mailbox_id)?.unwrap_or_default();
        if !ids.contains(&self.id) {
            ids.push(self.id);
            CONTACTS_BY_MAILBOX.put(transaction, &mailbox_id, &ids)?;
        }
        CONTACTS.put(transaction, &self.id, self)
    }

    pub(super) fn unindex_mailbox(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let mailbox_id = self.get_mailbox_id();
        let mut ids = CONTACTS_BY_MAILBOX.get(transaction, &mailbox_id)?.unwrap_or_default();
        ids.retain(|id| *id != self.id);
        match ids.is_empty() {
            true => CONTACTS_BY_MAILBOX.delete(transaction, &mailbox_id).map(drop),
            false => CONTACTS_BY_MAILBOX.put(transaction, &mailbox_id, &ids),
        }
    }

    /// If the user has named this contact, detaches its mailbox from the contact for which the user replaced that link.
    pub(crate) fn release_replaced_link(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let mailbox_id = self.get_mailbox_id();
        if !self.is_stranger
            && FORMER_MAILBOXES.get(transaction, &mailbox_id)?.is_some_and(|former| former.departures.is_empty())
        {
            FORMER_MAILBOXES.delete(transaction, &mailbox_id)?;
        }
        Ok(())
    }

    /// Stores the record under a `name` that the user chose.
    pub(super) fn save_with_name(&mut self, transaction: &mut dyn Transaction, name: &str) -> Result<(), ClientError> {
        CONTACTS_BY_NAME.delete(transaction, &self.name)?;
        if self.name.is_empty() || self.is_stranger || self.name != name {
            release_name(transaction, Namespace::Recipient, &self.name)?;
            self.name = reserve_name(transaction, Namespace::Recipient, name)?;
        }
        self.is_stranger = false;
        self.get_reply_endpoint_mut().is_accepted = true;
        self.release_replaced_link(transaction)?;
        if CONTACTS_BY_NAME.contains(transaction, &self.name)? {
            return Err(ClientError::DuplicateContact(self.name.clone()));
        }
        if LISTS.contains(transaction, &self.name)? {
            return Err(ClientError::DuplicateList(self.name.clone()));
        }
        CONTACTS_BY_NAME.put(transaction, &self.name, &self.id)?;
        Ok(self.save(transaction)?)
    }

    pub(crate) fn insert_stranger(
        transaction: &mut dyn Transaction,
        keys: MailboxKeys,
        local_mailbox: MailboxId,
    ) -> Result<Self, StoreError> {
        let mut stranger = Self::create(transaction, ContactLink { keys, voucher: None }, local_mailbox)?;
        for prefix_length in 4..stranger.id.0.len() {
            stranger.name = format!("stranger-{}", hex::encode(&stranger.id.0[..prefix_length]));
            if !CONTACTS_BY_NAME.contains(transaction, &stranger.name)? {
                break;
            }
        }
        CONTACTS_BY_NAME.put(transaction, &stranger.name, &stranger.id)?;
        stranger.save(transaction).map(|()| stranger)
    }
}

pub(crate) fn find_contact(transaction: &mut dyn Transaction, name: &str) -> Result<ContactRecord, ClientError> {
    let contact = find_by_name(name, |name| CONTACTS.get_by_index(transaction, &CONTACTS_BY_NAME, name))?;
    contact.ok_or_else(|| ClientError::UnknownContact(normalize_name(name)))
}

/// Returns the contacts whose current mailbox is `mailbox_id`.
pub(super) fn list_contacts_at(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
) -> Result<Vec<ContactRecord>, StoreError> {
    let ids = CONTACTS_BY_MAILBOX.get(transaction, &mailbox_id)?.unwrap_or_default();
    ids.iter().filter_map(|id| CONTACTS.get(transaction, id).transpose()).collect()
}

/// Returns a contact at `mailbox_id`, preferably a named and unblocked one, or else the contact that has left it.
pub(crate) fn find_owner(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
) -> Result<Option<ContactRecord>, StoreError> {
    match list_contacts_at(transaction, mailbox_id)?
        .into_iter()
        .min_by_key(|contact| (contact.is_stranger, contact.is_blocked))
    {
        Some(contact) => Ok(Some(contact)),
        None => Ok(find_former_owner(transaction, mailbox_id)?.map(|(contact, _)| contact)),
    }
}
