//! The people that an identity exchanges messages with.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::define_bytes_type;
use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::key_chain::AdvertisedKey;
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::message::MessageKind;
use gullwing_protocol::time::{Epoch, Timestamp};

use crate::error::validate_name;
use crate::history::delete_contact_history;
use crate::mailboxes::{MAILBOXES, MailboxId, find_mailbox_in_use};
use crate::outbox::delete_contact_outbox;
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError};

pub(crate) const CONTACTS: Table<ContactId, ContactRecord> = Table::new("contacts");
pub(crate) const CONTACTS_BY_NAME: Table<String, ContactId> = Table::new("contacts_by_name");
pub(crate) const CONTACTS_BY_MAILBOX: Table<MailboxId, ContactId> = Table::new("contacts_by_mailbox");

define_bytes_type!(
    /// Identifies a contact across changes of its name and link.
    redacted ContactId, 32
);

/// A contact, as the application sees it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Contact {
    /// The local name. A sender that was not added is named `stranger-` and some hexadecimal digits.
    pub name: String,
    /// The contact's current mailbox.
    pub link: ContactLink,
    /// The local mailbox that messages to the contact come from. Empty once that mailbox has been erased.
    pub mailbox: String,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ContactRecord {
    pub id: ContactId,
    pub name: String,
    is_stranger: bool,
    #[borsh(deserialize_with = "deserialize_stored_link")]
    pub link: ContactLink,
    pub advertised_key: Option<AdvertisedKey>,
    /// When the contact wrote the message that last changed `link`. An older message cannot change it back.
    moved_at: Timestamp,
    /// The mailbox that the contact left. It authorizes further moves until the contact stops naming it.
    moved_from: Option<MailboxId>,
    /// The mailbox that messages to the contact come from.
    pub local_mailbox: MailboxId,
    /// The mailbox by which the contact knows this identity, until it has written to `local_mailbox`.
    pub previous_local_mailbox: Option<MailboxId>,
    /// Whether the user chose `local_mailbox`. Otherwise it is the one to which the contact last wrote, so
    /// that a reply reveals no other mailbox.
    is_local_mailbox_fixed: bool,
}

fn deserialize_stored_link(reader: &mut impl std::io::Read) -> std::io::Result<ContactLink> {
    Ok(ContactLink { keys: MailboxKeys::deserialize_trusted(reader)?, voucher: Option::deserialize_reader(reader)? })
}

impl ContactRecord {
    /// Returns a stranger's record, which has no name yet.
    fn new(link: ContactLink, local_mailbox: MailboxId) -> Self {
        Self {
            id: ContactId(compute_hash("gullwing/v1/contact-id", &link.keys)),
            name: String::new(),
            is_stranger: true,
            link,
            advertised_key: None,
            moved_at: Timestamp(0),
            moved_from: None,
            local_mailbox,
            previous_local_mailbox: None,
            is_local_mailbox_fixed: false,
        }
    }

    /// Stores the record and indexes its current mailbox. Former mailboxes stay indexed, for delayed messages.
    pub(crate) fn save(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let mailbox_id = MailboxId::from(&self.link.keys);
        if !CONTACTS_BY_MAILBOX.contains(transaction, &mailbox_id)? {
            CONTACTS_BY_MAILBOX.put(transaction, &mailbox_id, &self.id)?;
        }
        CONTACTS.put(transaction, &self.id, self)
    }

    fn save_with_name(mut self, transaction: &mut dyn Transaction, name: &str) -> Result<(), ClientError> {
        validate_name(name)?;
        CONTACTS_BY_NAME.delete(transaction, &self.name)?;
        self.name = name.to_owned();
        self.is_stranger = false;
        if CONTACTS_BY_NAME.contains(transaction, &self.name)? {
            return Err(ClientError::DuplicateContact(self.name));
        }
        CONTACTS_BY_NAME.put(transaction, &self.name, &self.id)?;
        Ok(self.save(transaction)?)
    }

    fn assign_stranger_name(&mut self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        for prefix_length in 4..self.id.0.len() {
            self.name = format!("stranger-{}", hex::encode(&self.id.0[..prefix_length]));
            if !CONTACTS_BY_NAME.contains(transaction, &self.name)? {
                break;
            }
        }
        CONTACTS_BY_NAME.put(transaction, &self.name, &self.id)
    }

    /// Makes later messages come from `mailbox_id`, and prove that it replaces the mailbox that the contact knows.
    pub(crate) fn move_local_mailbox(&mut self, mailbox_id: MailboxId) {
        let unconfirmed_mailbox = self.previous_local_mailbox.filter(|previous| *previous != mailbox_id);
        self.previous_local_mailbox = unconfirmed_mailbox.or(Some(self.local_mailbox));
        self.local_mailbox = mailbox_id;
        self.is_local_mailbox_fixed = true;
    }

    fn can_move_from(&self, keys: &MailboxKeys) -> bool {
        self.link.keys == *keys || self.moved_from == Some(keys.into())
    }

    fn update_keys(&mut self, envelope: &OpenedEnvelope, epoch: Epoch) {
        let is_recent = envelope.part.sent_at >= self.moved_at;
        match &envelope.previous_sender {
            Some(previous) if is_recent && envelope.sender != self.link.keys && self.can_move_from(previous) => {
                self.link.keys = envelope.sender;
                self.advertised_key = None;
                self.moved_at = envelope.part.sent_at;
                self.moved_from = Some(previous.into());
            }
            None if is_recent && envelope.sender == self.link.keys => self.moved_from = None,
            _ => {}
        }
        if envelope.sender == self.link.keys {
            let new_key = envelope.advertised_key.filter(|key| key.is_valid_in(epoch));
            self.advertised_key = self.advertised_key.into_iter().chain(new_key).max_by_key(|key| key.last_epoch);
        }
    }

    /// Applies the header of `envelope`. `is_delivered` is whether it completes a message that the user sees.
    ///
    /// A header that arrives in a mailbox outside the conversation is ignored. Otherwise the next message to the
    /// contact would show that the two mailboxes have one owner.
    pub(crate) fn apply_envelope(
        &mut self,
        envelope: &OpenedEnvelope,
        epoch: Epoch,
        receiving_mailbox: MailboxId,
        is_delivered: bool,
    ) {
        if is_delivered && !self.is_local_mailbox_fixed {
            self.local_mailbox = receiving_mailbox;
        }
        if receiving_mailbox == self.local_mailbox {
            self.previous_local_mailbox = None;
        } else if self.previous_local_mailbox != Some(receiving_mailbox) {
            return;
        }
        self.update_keys(envelope, epoch);
    }
}

pub(crate) fn find_contact(transaction: &mut dyn Transaction, name: &str) -> Result<ContactRecord, ClientError> {
    let name = name.to_owned();
    CONTACTS.get_by_index(transaction, &CONTACTS_BY_NAME, &name)?.ok_or(ClientError::UnknownContact(name))
}

fn find_contact_by_keys(
    transaction: &mut dyn Transaction,
    keys: &MailboxKeys,
) -> Result<Option<ContactRecord>, StoreError> {
    CONTACTS.get_by_index(transaction, &CONTACTS_BY_MAILBOX, &keys.into())
}

fn find_sender(
    transaction: &mut dyn Transaction,
    envelope: &OpenedEnvelope,
) -> Result<Option<ContactRecord>, StoreError> {
    if let Some(previous) = &envelope.previous_sender
        && let Some(contact) = find_contact_by_keys(transaction, previous)?
        && contact.can_move_from(previous)
    {
        return Ok(Some(contact));
    }
    find_contact_by_keys(transaction, &envelope.sender)
}

/// Returns the contact that sent `envelope`, for the caller to save. Content from an unknown sender creates one.
pub(crate) fn identify_sender(
    transaction: &mut dyn Transaction,
    envelope: &OpenedEnvelope,
    receiving_mailbox: MailboxId,
) -> Result<Option<ContactRecord>, StoreError> {
    let contact = find_sender(transaction, envelope)?;
    if contact.is_some() || envelope.part.kind == MessageKind::Control {
        return Ok(contact);
    }
    let mut stranger = ContactRecord::new(ContactLink { keys: envelope.sender, voucher: None }, receiving_mailbox);
    stranger.assign_stranger_name(transaction)?;
    Ok(Some(stranger))
}

impl Client {
    /// Gives `name` to the owner of `link`, also if it has already written as a stranger. Repeating the call has
    /// no effect. Messages to the contact come from the default mailbox until the contact writes to another.
    pub fn add_contact(&self, name: &str, link: &ContactLink) -> Result<(), ClientError> {
        self.add_contact_to_mailbox(name, link, None)
    }

    /// Like [`Client::add_contact`], but if `mailbox` is given, messages to the contact always come from it.
    pub fn add_contact_to_mailbox(
        &self,
        name: &str,
        link: &ContactLink,
        mailbox: Option<&str>,
    ) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let local_mailbox = find_mailbox_in_use(transaction, mailbox)?.id;
            let mut contact = match find_contact_by_keys(transaction, &link.keys)? {
                Some(contact) if contact.is_stranger || contact.name == name => contact,
                Some(contact) => return Err(ClientError::DuplicateLink(contact.name)),
                None => ContactRecord::new(*link, local_mailbox),
            };
            contact.link.voucher = link.voucher.or(contact.link.voucher);
            if mailbox.is_some() {
                contact.local_mailbox = local_mailbox;
                contact.is_local_mailbox_fixed = true;
            }
            contact.save_with_name(transaction, name)
        })
    }

    /// Changes the name of a contact, in the history too.
    pub fn rename_contact(&self, name: &str, new_name: &str) -> Result<(), ClientError> {
        self.store().write(|transaction| find_contact(transaction, name)?.save_with_name(transaction, new_name))
    }

    /// Erases a contact with its history and its pending messages.
    pub fn remove_contact(&self, name: &str) -> Result<(), ClientError> {
        self.store().erase(|transaction| {
            let contact = find_contact(transaction, name)?;
            delete_contact_history(transaction, contact.id)?;
            delete_contact_outbox(transaction, contact.id)?;
            CONTACTS_BY_MAILBOX.delete_matching(transaction, |_, id| *id == contact.id)?;
            CONTACTS_BY_NAME.delete(transaction, &contact.name)?;
            CONTACTS.delete(transaction, &contact.id)?;
            Ok(())
        })
    }

    /// Returns the contacts in the order in which they were added.
    pub fn list_contacts(&self) -> Result<Vec<Contact>, ClientError> {
        self.store().read(|transaction| {
            let records = CONTACTS.list_values(transaction)?;
            let build_contact = |record: ContactRecord| {
                let mailbox = MAILBOXES.get(transaction, &record.local_mailbox)?.map(|mailbox| mailbox.name);
                Ok(Contact { name: record.name, link: record.link, mailbox: mailbox.unwrap_or_default() })
            };
            records.into_iter().map(build_contact).collect()
        })
    }
}
