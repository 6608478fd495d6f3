//! Moving contacts to another mailbox, and retiring a mailbox.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};

use super::{DEFAULT_MAILBOX, MAILBOXES, MailboxId, MailboxRecord, find_default_mailbox, find_mailbox_in_use};
use crate::contacts::{CONTACTS, ContactRecord, find_contact};
use crate::conversation::Conversation;
use crate::outbox::{OUTBOX, Payload, queue_move_notices};
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError};

/// The retired mailboxes that keep receiving, because a contact has not been told where else to write.
pub(crate) const PENDING_RETIREMENTS: Table<MailboxId, Retirement> = Table::new("pending_retirements");

/// The latest successor of each retired mailbox that has one, for the contacts that were blocked or strangers at the
/// retirement. It outlasts the mailbox while a blocked contact has a retained key of it.
pub(crate) const SUCCESSORS: Table<MailboxId, MailboxId> = Table::new("mailbox_successors");

/// When a retired mailbox stops receiving, counted from when the last notice to its contacts is saved.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Retirement {
    /// After the retention period, so that a contact that is offline now loses no message.
    #[default]
    Graceful,
    /// After the current epoch, for a mailbox that is being flooded.
    Immediate,
}

impl Retirement {
    pub(super) fn get_last_epoch(self, calendar: &Calendar, now: Timestamp) -> Epoch {
        calendar.get_newest_open_epoch(now) + if self == Self::Graceful { calendar.retention_epochs } else { 0 }
    }
}

pub(super) fn has_pending_notice(transaction: &mut dyn Transaction, id: MailboxId) -> Result<bool, StoreError> {
    let mut payloads = OUTBOX.list_values(transaction)?.into_iter().map(|record| record.payload);
    Ok(payloads
        .any(|payload| matches!(payload, Payload::Control { previous_sender, .. } if previous_sender == Some(id))))
}

/// Sets the last epoch of each retired mailbox that has no notice left in the outbox. `now` must be from a clock that
/// a guard has corrected.
pub(crate) fn complete_retirements(
    transaction: &mut dyn Transaction,
    calendar: &Calendar,
    now: Timestamp,
) -> Result<(), StoreError> {
    for (id, retirement) in PENDING_RETIREMENTS.list(transaction)? {
        let has_notice = has_pending_notice(transaction, id)?;
        if let Some(mailbox) = MAILBOXES.get(transaction, &id)?.filter(|_| !has_notice) {
            let last_epoch = Some(retirement.get_last_epoch(calendar, now));
            MAILBOXES.put(transaction, &id, &MailboxRecord { last_epoch, ..mailbox })?;
            PENDING_RETIREMENTS.delete(transaction, &id)?;
        }
    }
    Ok(())
}

impl Client {
    /// Makes `contact` write to `mailbox` from now on, without a new invitation. The notice is queued in the
    /// outbox, and later messages repeat it.
    pub fn move_contact(&self, contact: &str, mailbox: &str) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let mailbox_id = find_mailbox_in_use(transaction, Some(mailbox))?.id;
            let mut contact = find_contact(transaction, contact)?;
            if contact.is_blocked {
                return Err(ClientError::BlockedContact(contact.name));
            }
            if !MAILBOXES.contains(transaction, &contact.get_reply_mailbox())? {
                return Err(ClientError::ContactWithoutMailbox(contact.name));
            }
            let index = contact.get_reply_index();
            Ok(self.announce_move(transaction, &mut contact, index, mailbox_id)?)
        })
    }

    /// Retires a mailbox, and erases its keys once its last messages have expired. Its contacts are moved to
    /// `successor` as by [`Client::move_contact`], except strangers, and blocked ones until their unblock. Without a
    /// successor none is told. The successor of the default mailbox becomes the default.
    pub fn retire_mailbox(
        &self,
        name: &str,
        successor: Option<&str>,
        retirement: Retirement,
    ) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let mut mailbox = find_mailbox_in_use(transaction, Some(name))?;
            let is_default = find_mailbox_in_use(transaction, None)?.id == mailbox.id;
            mailbox.last_epoch = Some(Epoch(u32::MAX));
            MAILBOXES.put(transaction, &mailbox.id, &mailbox)?;
            if find_default_mailbox(transaction)?.is_none() {
                return Err(ClientError::LastMailbox(mailbox.name));
            }
            if successor.is_some() {
                let successor_id = find_mailbox_in_use(transaction, successor)?.id;
                if is_default {
                    DEFAULT_MAILBOX.put(transaction, &(), &successor_id)?;
                }
                let predecessors = SUCCESSORS.list(transaction)?.into_iter().filter(|(_, id)| *id == mailbox.id);
                for id in predecessors.map(|(id, _)| id).chain([mailbox.id]) {
                    SUCCESSORS.put(transaction, &id, &successor_id)?;
                }
                let mut contacts = CONTACTS.list_values(transaction)?;
                self.move_contacts(transaction, &mut contacts, mailbox.id, mailbox.is_published, successor_id)?;
            }
            Ok(PENDING_RETIREMENTS.put(transaction, &mailbox.id, &retirement)?)
        })
    }

    /// Completes the retirements after a poll that relays have answered, and that has therefore corrected the clock.
    pub(crate) fn complete_pending_retirements(&self) -> Result<(), StoreError> {
        if self.store().read(|transaction| PENDING_RETIREMENTS.count(transaction))? == 0 {
            return Ok(());
        }
        self.store()
            .write(|transaction| complete_retirements(transaction, &self.parameters().calendar, self.router().now()))
    }

    /// Makes the moves from retired mailboxes that omitted `contact`, because it was blocked or a stranger.
    pub(crate) fn move_unblocked_contact(
        &self,
        transaction: &mut dyn Transaction,
        contact: &mut ContactRecord,
    ) -> Result<(), StoreError> {
        for (id, successor_id) in SUCCESSORS.list(transaction)? {
            let is_published = MAILBOXES.get(transaction, &id)?.is_none_or(|mailbox| mailbox.is_published);
            if let Some(endpoint) = contact.endpoints.iter().find(|endpoint| endpoint.get_mailbox() == id)
                && !endpoint.withholds_successor
                && endpoint.find_sender_key(transaction, id, &contact.link.keys)?.is_some()
                && MAILBOXES.get(transaction, &successor_id)?.is_some_and(|successor| successor.last_epoch.is_none())
            {
                self.move_contacts(transaction, std::slice::from_mut(contact), id, is_published, successor_id)?;
            }
        }
        Ok(())
    }

    fn move_contacts(
        &self,
        transaction: &mut dyn Transaction,
        contacts: &mut [ContactRecord],
        mailbox_id: MailboxId,
        is_published: bool,
        successor_id: MailboxId,
    ) -> Result<(), StoreError> {
        for contact in contacts.iter_mut().filter(|contact| !contact.is_stranger && !contact.is_blocked) {
            for index in 0..contact.endpoints.len() {
                let endpoint = &contact.endpoints[index];
                // A notice from a public mailbox that never answered would show that its owner knows the contact.
                if endpoint.get_mailbox() == mailbox_id
                    && (endpoint.is_accepted
                        || !(is_published || endpoint.is_obsolete())
                        || index == contact.get_reply_index())
                {
                    self.announce_move(transaction, contact, index, successor_id)?;
                }
            }
        }
        Ok(())
    }

    /// Moves the endpoint of `contact` with `index` to `mailbox_id`.
    fn announce_move(
        &self,
        transaction: &mut dyn Transaction,
        contact: &mut ContactRecord,
        index: usize,
        mailbox_id: MailboxId,
    ) -> Result<(), StoreError> {
        let endpoint = &mut contact.endpoints[index];
        if endpoint.get_mailbox() == mailbox_id {
            return Ok(());
        }
        let last_message = Conversation::load(transaction, endpoint.conversation_id)?.get_control_position().previous;
        if endpoint.mailboxes.contains(&mailbox_id) {
            endpoint.returned_at = self.router().now();
        }
        endpoint.mailboxes.push(mailbox_id);
        (endpoint.withholds_successor, endpoint.has_exchanged_links) = (false, false);
        (endpoint.is_accepted, endpoint.move_sequence) = (true, last_message.map_or(0, |message| message.sequence));
        queue_move_notices(self, transaction, endpoint, true)?;
        contact.save(transaction)
    }
}
