//! Which contact sent an envelope, and what its header changes about that contact.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::time::Epoch;

use super::key_change::{Departure, FORMER_MAILBOXES};
use super::{BLOCKED_MAILBOXES, CONTACTS, ContactRecord, find_contact_by_keys};
use crate::conversation::Conversation;
use crate::event::{ContactChange, ContactChangeReason, Event};
use crate::mailboxes::MailboxId;
use crate::store::{StoreError, Table, Transaction};

/// The moves from unknown mailboxes, by that mailbox and the receiving one. The move to it may arrive later.
pub(crate) const EARLY_MOVES: Table<(MailboxId, MailboxId), EarlyMove> = Table::new("early_moves");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct EarlyMove {
    keys: MailboxKeys,
    pub departure: Departure,
}

/// A decrypted envelope, and the local address at which it arrived.
#[derive(Clone, Copy)]
pub(crate) struct Arrival<'a> {
    pub envelope: &'a OpenedEnvelope,
    pub mailbox_id: MailboxId,
    pub epoch: Epoch,
}

/// Returns the contact that has left the mailbox with `keys`.
fn find_former_owner(
    transaction: &mut dyn Transaction,
    keys: &MailboxKeys,
) -> Result<Option<(ContactRecord, Option<Departure>)>, StoreError> {
    let Some(former) = FORMER_MAILBOXES.get(transaction, &keys.into())? else { return Ok(None) };
    Ok(CONTACTS.get(transaction, &former.contact_id)?.map(|contact| (contact, former.departure)))
}

impl Arrival<'_> {
    /// Returns the sender. An unknown one becomes a stranger if `is_new_content`, or if it claims to succeed a mailbox
    /// that a contact has already left, which is added to `events`.
    pub(crate) fn identify_sender(
        self,
        transaction: &mut dyn Transaction,
        is_new_content: bool,
        events: &mut Vec<Event>,
    ) -> Result<Option<ContactRecord>, StoreError> {
        let OpenedEnvelope { sender, previous_sender, .. } = self.envelope;
        for keys in previous_sender.iter().chain([sender]) {
            if BLOCKED_MAILBOXES.contains(transaction, &keys.into())? {
                return Ok(None);
            }
        }
        if let Some(contact) = self.find_moving_contact(transaction)? {
            return Ok(Some(contact));
        }
        if let Some((contact, departure)) = find_former_owner(transaction, sender)?
            && (contact.is_blocked || self.precedes_departure(transaction, &contact, departure)?)
        {
            return Ok(Some(contact));
        }
        let contested_contact = self.find_contested_contact(transaction)?;
        if contested_contact.as_ref().is_some_and(|contact| contact.is_blocked) {
            return Ok(None);
        }
        self.store_early_move(transaction)?;
        let mut contact = match find_contact_by_keys(transaction, sender)? {
            Some(contact) => contact,
            None if is_new_content || contested_contact.is_some() => {
                let link = ContactLink { keys: *sender, voucher: None };
                let mut stranger = ContactRecord::create(transaction, link, self.mailbox_id)?;
                stranger.save_as_stranger(transaction).map(|()| stranger)?
            }
            None => return Ok(None),
        };
        if let Some(contested_contact) = contested_contact.filter(|_| !contact.is_reported_claimant) {
            events.push(record_conflict(transaction, contested_contact, &mut contact)?);
        }
        Ok(Some(contact))
    }

    /// Returns the contact whose current mailbox authorizes a move to the sender's.
    fn find_moving_contact(self, transaction: &mut dyn Transaction) -> Result<Option<ContactRecord>, StoreError> {
        let Some(previous) = self.envelope.previous_sender.filter(|keys| *keys != self.envelope.sender) else {
            return Ok(None);
        };
        if find_former_owner(transaction, &previous)?.is_some() {
            return Ok(None);
        }
        // A delayed proof must not undo a later move, and no proof undoes the user's choice.
        let move_count = Departure::new(self.envelope, self.epoch).move_count;
        if let Some((_, departure)) = find_former_owner(transaction, &self.envelope.sender)?
            && departure.is_none_or(|departure| move_count <= departure.move_count)
        {
            return Ok(None);
        }
        find_contact_by_keys(transaction, &previous)
    }

    /// Returns whether the envelope is a message that `contact` wrote before its move, and that is still outstanding.
    fn precedes_departure(
        self,
        transaction: &mut dyn Transaction,
        contact: &ContactRecord,
        departure: Option<Departure>,
    ) -> Result<bool, StoreError> {
        let Some(departure) = departure.filter(|departure| self.epoch <= departure.epoch) else { return Ok(false) };
        match (&self.envelope.part.header, departure.last_sequence) {
            (Some(header), Some(last_sequence)) if (1..=last_sequence).contains(&header.sequence) => {
                let conversation = Conversation::load(transaction, contact.get_conversation_id())?;
                let is_in_conversation = conversation.id == contact.get_conversation_id_at(self.mailbox_id);
                Ok(is_in_conversation && !conversation.received.contains(header.sequence))
            }
            (header, last_sequence) => Ok(header.is_none() && last_sequence.is_none()),
        }
    }

    /// Returns the contact that has left the envelope's previous sender for another mailbox than its sender.
    fn find_contested_contact(self, transaction: &mut dyn Transaction) -> Result<Option<ContactRecord>, StoreError> {
        let OpenedEnvelope { sender, previous_sender: Some(previous), .. } = self.envelope else { return Ok(None) };
        if find_former_owner(transaction, sender)?.is_some() {
            return Ok(None);
        }
        let contact = find_former_owner(transaction, previous)?.map(|(contact, _)| contact);
        Ok(contact.filter(|contact| contact.link.keys != *sender))
    }

    fn store_early_move(self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let Some(previous) = &self.envelope.previous_sender else { return Ok(()) };
        let key = (MailboxId::from(previous), self.mailbox_id);
        if FORMER_MAILBOXES.contains(transaction, &key.0)? || EARLY_MOVES.contains(transaction, &key)? {
            return Ok(());
        }
        let departure = Departure::new(self.envelope, self.epoch);
        EARLY_MOVES.put(transaction, &key, &EarlyMove { keys: self.envelope.sender, departure })
    }

    /// Applies the envelope's header to its sender `contact`, and saves it. `is_delivered` is whether the envelope
    /// completes a message that the user sees.
    ///
    /// A header that arrives in a mailbox outside the conversation is ignored. Otherwise the next message to the
    /// contact would show that the two mailboxes have one owner.
    pub(crate) fn update_contact(
        self,
        transaction: &mut dyn Transaction,
        contact: &mut ContactRecord,
        is_delivered: bool,
        events: &mut Vec<Event>,
    ) -> Result<(), StoreError> {
        if is_delivered && !contact.is_local_mailbox_fixed {
            contact.local_mailbox = self.mailbox_id;
        }
        if self.mailbox_id == contact.local_mailbox {
            contact.is_move_unacknowledged = false;
        } else if contact.get_previous_local_mailbox() != Some(self.mailbox_id) {
            return Ok(());
        }
        if self.find_moving_contact(transaction)?.is_some() {
            let changes = self.apply_moves(transaction, contact)?.into_iter().filter(|_| !contact.is_blocked);
            events.extend(changes.map(|change| Event::ContactChanged(change.into())));
        }
        if self.envelope.sender == contact.link.keys {
            let new_key = self.envelope.advertised_key.filter(|key| key.is_valid_in(self.epoch));
            contact.advertised_key = contact.advertised_key.into_iter().chain(new_key).max_by_key(|key| key.last_epoch);
        }
        contact.save(transaction)
    }

    /// Applies the envelope's move, and the later moves that arrived before it.
    fn apply_moves(
        self,
        transaction: &mut dyn Transaction,
        contact: &mut ContactRecord,
    ) -> Result<Vec<ContactChange>, StoreError> {
        let mut changes = Vec::new();
        let mut next_move =
            Some(EarlyMove { keys: self.envelope.sender, departure: Departure::new(self.envelope, self.epoch) });
        while let Some(EarlyMove { keys, departure }) = next_move {
            changes.push(contact.replace_keys(transaction, keys, Some(departure))?);
            let key = (MailboxId::from(&keys), self.mailbox_id);
            next_move =
                EARLY_MOVES.get(transaction, &key)?.filter(|early| early.departure.move_count > departure.move_count);
            EARLY_MOVES.delete(transaction, &key)?;
            contact.save(transaction)?;
        }
        Ok(changes)
    }
}

fn record_conflict(
    transaction: &mut dyn Transaction,
    mut contact: ContactRecord,
    claimant: &mut ContactRecord,
) -> Result<Event, StoreError> {
    contact.has_conflict = true;
    contact.save(transaction)?;
    claimant.is_reported_claimant = true;
    claimant.save(transaction)?;
    Ok(Event::ContactChanged(Box::new(ContactChange {
        name: contact.name,
        reason: ContactChangeReason::Conflict,
        link: contact.link,
        other_link: claimant.link,
        claimant: Some(claimant.name.clone()),
    })))
}
