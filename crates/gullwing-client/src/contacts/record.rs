//! The stored form of a contact, and its indexes.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::define_bytes_type;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::key_chain::AdvertisedKey;
use gullwing_protocol::mailbox::MailboxKeys;

use crate::ClientError;
use crate::conversation::ConversationId;
use crate::lists::LISTS;
use crate::mailboxes::MailboxId;
use crate::names::{normalize_name, parse_name};
use crate::store::{StoreError, Table, Transaction};

pub(crate) const CONTACTS: Table<ContactId, ContactRecord> = Table::new("contacts_v2");
pub(crate) const CONTACTS_BY_NAME: Table<String, ContactId> = Table::new("contacts_by_name");
/// Indexes current mailboxes only.
pub(crate) const CONTACTS_BY_MAILBOX: Table<MailboxId, ContactId> = Table::new("contacts_by_mailbox");

define_bytes_type!(
    /// Identifies a contact across changes of its name and link.
    redacted ContactId, 32
);

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ContactRecord {
    pub id: ContactId,
    pub name: String,
    /// Whether the user has neither added nor renamed the contact.
    pub is_stranger: bool,
    pub is_blocked: bool,
    /// Whether a second party has claimed to succeed a former mailbox of this contact.
    pub has_conflict: bool,
    /// Whether this is such a second party, and has been reported.
    pub is_reported_claimant: bool,
    #[borsh(deserialize_with = "deserialize_stored_link")]
    pub link: ContactLink,
    pub advertised_key: Option<AdvertisedKey>,
    /// The mailbox that messages to the contact come from.
    pub local_mailbox: MailboxId,
    /// The mailboxes from which the user has moved the contact, oldest first.
    pub former_local_mailboxes: Vec<MailboxId>,
    /// Whether the contact has yet to write to `local_mailbox` after the latest move.
    pub is_move_unacknowledged: bool,
    /// Whether the user chose `local_mailbox`. Otherwise it is the one to which the contact last wrote, so
    /// that a reply reveals no other mailbox.
    pub is_local_mailbox_fixed: bool,
    /// The value of `local_mailbox` when the user last named, moved or wrote to the contact. A confirmation from
    /// another mailbox would reveal that its owner knows the contact.
    pub accepted_mailbox: MailboxId,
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
            has_conflict: false,
            is_reported_claimant: false,
            link,
            advertised_key: None,
            local_mailbox,
            former_local_mailboxes: Vec::new(),
            is_move_unacknowledged: false,
            is_local_mailbox_fixed: false,
            accepted_mailbox: local_mailbox,
        }
    }

    /// Stores the record, and indexes its mailbox unless another contact had that mailbox first.
    pub(crate) fn save(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let mailbox_id = MailboxId::from(&self.link.keys);
        if !CONTACTS_BY_MAILBOX.contains(transaction, &mailbox_id)? {
            CONTACTS_BY_MAILBOX.put(transaction, &mailbox_id, &self.id)?;
        }
        CONTACTS.put(transaction, &self.id, self)
    }

    /// Stores the record under a `name` that the user chose.
    pub(super) fn save_with_name(&mut self, transaction: &mut dyn Transaction, name: &str) -> Result<(), ClientError> {
        CONTACTS_BY_NAME.delete(transaction, &self.name)?;
        self.name = parse_name(name)?;
        self.is_stranger = false;
        self.accepted_mailbox = self.local_mailbox;
        if CONTACTS_BY_NAME.contains(transaction, &self.name)? {
            return Err(ClientError::DuplicateContact(self.name.clone()));
        }
        if LISTS.contains(transaction, &self.name)? {
            return Err(ClientError::DuplicateList(self.name.clone()));
        }
        CONTACTS_BY_NAME.put(transaction, &self.name, &self.id)?;
        Ok(self.save(transaction)?)
    }

    pub(super) fn save_as_stranger(&mut self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        for prefix_length in 4..self.id.0.len() {
            self.name = format!("stranger-{}", hex::encode(&self.id.0[..prefix_length]));
            if !CONTACTS_BY_NAME.contains(transaction, &self.name)? {
                break;
            }
        }
        CONTACTS_BY_NAME.put(transaction, &self.name, &self.id)?;
        self.save(transaction)
    }

    /// Returns the conversation to which new messages to the contact belong.
    pub(crate) fn get_conversation_id(&self) -> ConversationId {
        let first_mailbox = *self.former_local_mailboxes.first().unwrap_or(&self.local_mailbox);
        ConversationId { contact_id: self.id, first_mailbox }
    }

    /// Returns the conversation of the contact's messages to `mailbox_id`.
    pub(crate) fn get_conversation_id_at(&self, mailbox_id: MailboxId) -> ConversationId {
        if mailbox_id == self.local_mailbox || self.former_local_mailboxes.contains(&mailbox_id) {
            return self.get_conversation_id();
        }
        ConversationId { contact_id: self.id, first_mailbox: mailbox_id }
    }

    /// Returns the mailbox by which the contact may still know this identity.
    pub(crate) fn get_previous_local_mailbox(&self) -> Option<MailboxId> {
        self.former_local_mailboxes.last().copied().filter(|_| self.is_move_unacknowledged)
    }

    pub(crate) fn count_moves(&self) -> u8 {
        self.former_local_mailboxes.len().try_into().unwrap_or(u8::MAX)
    }
}

pub(crate) fn find_contact(transaction: &mut dyn Transaction, name: &str) -> Result<ContactRecord, ClientError> {
    let name = normalize_name(name);
    CONTACTS.get_by_index(transaction, &CONTACTS_BY_NAME, &name)?.ok_or(ClientError::UnknownContact(name))
}

pub(crate) fn find_contact_by_keys(
    transaction: &mut dyn Transaction,
    keys: &MailboxKeys,
) -> Result<Option<ContactRecord>, StoreError> {
    CONTACTS.get_by_index(transaction, &CONTACTS_BY_MAILBOX, &keys.into())
}
