//! The sequence numbers that a contact and one local mailbox have exchanged.
//!
//! Each message names its predecessor's id, so a sender's messages form a chain, and a rollback of its store forks the
//! chain. An acknowledgement has a checksum of the ids in its range, which identifies the branch.

mod ranges;
mod received;
mod sent;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Timestamp;

pub(crate) use self::ranges::{Gap, ReceivedRange};
pub(crate) use self::received::{RECEIVED_MESSAGES, ReceivedLog, ReceivedMessage, WITHDRAWALS, find_received_message};
use self::received::{RECEIVED_RANGES, UNTRACKED_IDS, delete_received_records};
pub(crate) use self::sent::{AcknowledgedMessages, LostMessage, Position, SentLog, record_revocations};
use crate::contacts::{ContactId, ContactRecord};
use crate::mailboxes::MailboxId;
use crate::store::{StoreError, Table, Transaction};

const CONVERSATIONS: Table<ConversationId, Conversation> = Table::new("conversations_v3");
/// The conversations with an unreported gap, and the time from which a complete poll must find its messages.
pub(crate) const GAP_DEADLINES: Table<ConversationId, Timestamp> = Table::new("gap_deadlines");
/// The highest sequence number of any message that arrived and that no conversation records. It is one value for all
/// senders, because a record per sender would identify a removed contact.
const UNTRACKED_SEQUENCE: Table<(), u32> = Table::new("untracked_sequence");

pub(crate) const BACKUP_TABLES: &[&str] = &[
    CONVERSATIONS.name(),
    GAP_DEADLINES.name(),
    UNTRACKED_SEQUENCE.name(),
    sent::SENT_MESSAGES.name(),
    RECEIVED_MESSAGES.name(),
    RECEIVED_RANGES.name(),
    WITHDRAWALS.name(),
    UNTRACKED_IDS.name(),
];

/// A contact that writes to two unrelated mailboxes has two conversations. Shared sequence numbers or
/// acknowledgements would show that the mailboxes have one owner.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ConversationId {
    pub contact_id: ContactId,
    /// The local mailbox before any move, or a unique hash if the conversation was a merged stranger's.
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

    pub(crate) fn exists(transaction: &mut dyn Transaction, id: ConversationId) -> Result<bool, StoreError> {
        CONVERSATIONS.contains(transaction, &id)
    }

    pub(crate) fn save(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        CONVERSATIONS.put(transaction, &self.id, self)
    }

    /// If the message with `sequence` is the first to arrive, determines which earlier ones another conversation may
    /// have received. That is all of them if `has_sender_changed_keys`.
    pub(crate) fn initialize_received_log(
        &mut self,
        transaction: &mut dyn Transaction,
        sequence: u32,
        has_sender_changed_keys: bool,
    ) -> Result<(), StoreError> {
        if self.received.is_empty() {
            let limit = if has_sender_changed_keys { sequence } else { get_untracked_sequence(transaction)? };
            self.received.mark_untracked_messages(sequence.min(limit));
        }
        Ok(())
    }
}

fn get_untracked_sequence(transaction: &mut dyn Transaction) -> Result<u32, StoreError> {
    Ok(UNTRACKED_SEQUENCE.get(transaction, &())?.unwrap_or(0))
}

/// Records that messages up to `sequence` arrived from some sender, and that no conversation lists them.
pub(crate) fn record_untracked_sequence(transaction: &mut dyn Transaction, sequence: u32) -> Result<(), StoreError> {
    if sequence > get_untracked_sequence(transaction)? {
        UNTRACKED_SEQUENCE.put(transaction, &(), &sequence)?;
    }
    Ok(())
}

/// Gives the conversation `source_id` the unused `id`.
pub(crate) fn reassign_conversation(
    transaction: &mut dyn Transaction,
    source_id: ConversationId,
    id: ConversationId,
) -> Result<(), StoreError> {
    let mut source = Conversation::load(transaction, source_id)?;
    let received = ReceivedLog::from_ranges(Vec::new(), 0, 0, source.received.generation());
    let mut conversation = Conversation { id, sent: std::mem::take(&mut source.sent), received };
    conversation.merge_received_log(transaction, &mut source)?;
    conversation.save(transaction)?;
    CONVERSATIONS.delete(transaction, &source_id)?;
    for ((_, sequence), message) in sent::SENT_MESSAGES.list(transaction)?.iter().filter(|(key, _)| key.0 == source_id)
    {
        sent::SENT_MESSAGES.put(transaction, &(id, *sequence), message)?;
    }
    Ok(())
}

pub(crate) fn delete_conversations(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
) -> Result<(), StoreError> {
    let contact_id = contact.id;
    for (id, conversation) in CONVERSATIONS.list(transaction)?.into_iter().filter(|(id, _)| id.contact_id == contact_id)
    {
        conversation.record_untracked_messages(transaction, &contact.get_conversation_endpoint(id))?;
        CONVERSATIONS.delete(transaction, &id)?;
    }
    delete_received_records(transaction, |id| id.contact_id == contact_id)?;
    sent::SENT_MESSAGES.delete_matching(transaction, |(id, _), _| id.contact_id == contact_id).map(drop)
}
