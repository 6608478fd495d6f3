//! The replacement of a contact's mailbox, by the contact's move or by the user.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::time::Epoch;

use super::{CONTACTS_BY_MAILBOX, ContactId, ContactRecord, delete_contact, find_contact_by_keys};
use crate::conversation::Conversation;
use crate::event::{ContactChange, ContactChangeReason};
use crate::history::reassign_history;
use crate::incoming::reassign_partial_messages;
use crate::mailboxes::MailboxId;
use crate::outbox::withdraw_contact_messages;
use crate::store::{StoreError, Table, Transaction};

/// The mailboxes that contacts have left. Their secrets may be stolen, so they authorize no further move.
pub(crate) const FORMER_MAILBOXES: Table<MailboxId, FormerMailbox> = Table::new("former_mailboxes");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct FormerMailbox {
    pub contact_id: ContactId,
    /// Absent if the user replaced the link.
    pub departure: Option<Departure>,
}

/// The point of a conversation at which a contact left a mailbox.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Departure {
    pub move_count: u8,
    /// The last message that was written before the move. Absent if a version 1 message announced the move.
    pub last_sequence: Option<u32>,
    pub epoch: Epoch,
}

impl Departure {
    pub(super) fn new(envelope: &OpenedEnvelope, epoch: Epoch) -> Self {
        let header = envelope.part.header.as_ref();
        Self {
            move_count: header.map_or(0, |header| header.move_count),
            last_sequence: header.map(|header| header.previous.map_or(0, |previous| previous.sequence)),
            epoch,
        }
    }
}

impl ContactRecord {
    /// Makes `keys` the contact's mailbox, and takes over what its owner wrote as a stranger. `departure` is absent
    /// if the user supplied the keys. The caller saves the record.
    pub(super) fn replace_keys(
        &mut self,
        transaction: &mut dyn Transaction,
        keys: MailboxKeys,
        departure: Option<Departure>,
    ) -> Result<ContactChange, StoreError> {
        let (previous_link, previous_id) = (self.link, MailboxId::from(&self.link.keys));
        if CONTACTS_BY_MAILBOX.get(transaction, &previous_id)? == Some(self.id) {
            CONTACTS_BY_MAILBOX.delete(transaction, &previous_id)?;
            FORMER_MAILBOXES.put(transaction, &previous_id, &FormerMailbox { contact_id: self.id, departure })?;
        }
        FORMER_MAILBOXES.delete(transaction, &MailboxId::from(&keys))?;
        self.link.keys = keys;
        self.advertised_key = None;

        let mut conversation = Conversation::load(transaction, self.get_conversation_id())?;
        conversation.sent.record_key_change(departure.is_some());
        if departure.is_none() {
            conversation.restart_received_log(transaction)?;
            self.link.voucher = None;
        }
        conversation.save(transaction)?;
        if let Some(stranger) = find_contact_by_keys(transaction, &keys)?.filter(|other| other.is_stranger) {
            self.merge_stranger(transaction, &stranger, departure.is_none())?;
        }
        let reason = if departure.is_some() { ContactChangeReason::Moved } else { ContactChangeReason::Replaced };
        Ok(ContactChange {
            name: self.name.clone(),
            reason,
            link: self.link,
            other_link: previous_link,
            claimant: None,
        })
    }

    fn merge_stranger(
        &mut self,
        transaction: &mut dyn Transaction,
        stranger: &Self,
        is_user_request: bool,
    ) -> Result<(), StoreError> {
        if is_user_request && !self.is_local_mailbox_fixed {
            self.local_mailbox = stranger.local_mailbox;
        }
        let mut conversation = Conversation::load(transaction, self.get_conversation_id_at(stranger.local_mailbox))?;
        conversation.received.merge(Conversation::load(transaction, stranger.get_conversation_id())?.received);
        conversation.save(transaction)?;
        withdraw_contact_messages(transaction, stranger.id)?;
        reassign_history(transaction, stranger.id, self.id)?;
        reassign_partial_messages(transaction, stranger.id, Some(self.id))?;
        delete_contact(transaction, stranger)
    }
}
