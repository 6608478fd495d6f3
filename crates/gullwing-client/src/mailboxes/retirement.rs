//! Moving contacts to another mailbox, and retiring a mailbox.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};

use super::{MAILBOXES, MailboxId, MailboxRecord, find_default_mailbox, find_mailbox_in_use};
use crate::contacts::{CONTACTS, ContactRecord, find_contact};
use crate::outbox::{OUTBOX, Payload, queue_move_notice};
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError};

/// The retired mailboxes that keep receiving, because a contact has not been told where else to write.
pub(crate) const PENDING_RETIREMENTS: Table<MailboxId, Retirement> = Table::new("pending_retirements");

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

/// Sets the last epoch of each retired mailbox that has no notice left in the outbox.
pub(crate) fn complete_retirements(
    transaction: &mut dyn Transaction,
    calendar: &Calendar,
    now: Timestamp,
) -> Result<(), StoreError> {
    for (id, retirement) in PENDING_RETIREMENTS.list(transaction)? {
        let has_notice = OUTBOX.list_values(transaction)?.iter().any(
            |record| matches!(record.payload, Payload::Control { previous_sender, .. } if previous_sender == Some(id)),
        );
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
    /// outbox, and every later message repeats it until the contact has written to `mailbox`.
    pub fn move_contact(&self, contact: &str, mailbox: &str) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let mailbox_id = find_mailbox_in_use(transaction, Some(mailbox))?.id;
            let contact = find_contact(transaction, contact)?;
            if contact.is_blocked {
                return Err(ClientError::BlockedContact(contact.name));
            }
            Ok(self.announce_move(transaction, contact, mailbox_id)?)
        })
    }

    /// Retires a mailbox, and erases its keys once its last messages have expired. Its contacts are moved to
    /// `successor` as by [`Client::move_contact`], except strangers and blocked ones. Without a successor none is told.
    pub fn retire_mailbox(
        &self,
        name: &str,
        successor: Option<&str>,
        retirement: Retirement,
    ) -> Result<(), ClientError> {
        self.store().write(|transaction| {
            let mut mailbox = find_mailbox_in_use(transaction, Some(name))?;
            mailbox.last_epoch = Some(Epoch(u32::MAX));
            MAILBOXES.put(transaction, &mailbox.id, &mailbox)?;
            if find_default_mailbox(&MAILBOXES.list_values(transaction)?).is_none() {
                return Err(ClientError::LastMailbox(mailbox.name));
            }
            if successor.is_some() {
                let successor_id = find_mailbox_in_use(transaction, successor)?.id;
                for contact in CONTACTS.list_values(transaction)? {
                    if contact.local_mailbox == mailbox.id && !contact.is_stranger && !contact.is_blocked {
                        self.announce_move(transaction, contact, successor_id)?;
                    }
                }
            }
            PENDING_RETIREMENTS.put(transaction, &mailbox.id, &retirement)?;
            Ok(complete_retirements(transaction, &self.parameters().calendar, self.router().now())?)
        })
    }

    fn announce_move(
        &self,
        transaction: &mut dyn Transaction,
        mut contact: ContactRecord,
        mailbox_id: MailboxId,
    ) -> Result<(), StoreError> {
        if contact.local_mailbox == mailbox_id {
            return Ok(());
        }
        contact.former_local_mailboxes.push(contact.local_mailbox);
        (contact.local_mailbox, contact.accepted_mailbox) = (mailbox_id, mailbox_id);
        (contact.is_move_unacknowledged, contact.is_local_mailbox_fixed) = (true, true);
        contact.save(transaction)?;
        queue_move_notice(self, transaction, &contact)
    }
}
