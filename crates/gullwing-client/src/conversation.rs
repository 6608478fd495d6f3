//! The sequence numbers that a contact and one local mailbox have exchanged.
//!
//! Each message names its predecessor's id, so a sender's messages form a chain, and a rollback of its store forks the
//! chain. An acknowledgement has a checksum of the ids in its range, which identifies the branch.

mod received;
mod sent;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Timestamp;

pub(crate) use self::received::ReceivedLog;
pub(crate) use self::sent::{Position, SentLog};
use crate::contacts::ContactId;
use crate::mailboxes::MailboxId;
use crate::store::{StoreError, Table, Transaction};

const CONVERSATIONS: Table<ConversationId, Conversation> = Table::new("conversations");
/// The conversations with an unreported gap, and the time from which a complete poll must find its messages.
pub(crate) const GAP_DEADLINES: Table<ConversationId, Timestamp> = Table::new("gap_deadlines");

pub(crate) const BACKUP_TABLES: &[&str] = &[CONVERSATIONS.name(), GAP_DEADLINES.name(), sent::SENT_MESSAGES.name()];

/// A contact that writes to two unrelated mailboxes has two conversations. Shared sequence numbers or
/// acknowledgements would show that the mailboxes have one owner.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ConversationId {
    pub contact_id: ContactId,
    /// The local mailbox before any move.
    pub first_mailbox: MailboxId,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Conversation {
    pub id: ConversationId,
    pub sent: SentLog,
    pub received: ReceivedLog,
}

impl Conversation {
    pub(crate) fn load(transaction: &mut dyn Transaction, id: ConversationId) -> Result<Self, StoreError> {
        let stored = CONVERSATIONS.get(transaction, &id)?;
        Ok(stored.unwrap_or_else(|| Self { id, sent: SentLog::default(), received: ReceivedLog::default() }))
    }

    pub(crate) fn save(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        match self.received.get_gap_deadline() {
            Some(deadline) => GAP_DEADLINES.put(transaction, &self.id, &deadline)?,
            None => _ = GAP_DEADLINES.delete(transaction, &self.id)?,
        }
        CONVERSATIONS.put(transaction, &self.id, self)
    }
}

pub(crate) fn delete_conversations(transaction: &mut dyn Transaction, contact_id: ContactId) -> Result<(), StoreError> {
    CONVERSATIONS.delete_matching(transaction, |id, _| id.contact_id == contact_id)?;
    GAP_DEADLINES.delete_matching(transaction, |id, _| id.contact_id == contact_id)?;
    sent::SENT_MESSAGES.delete_matching(transaction, |(id, _), _| id.contact_id == contact_id).map(drop)
}
