//! The durable queue of messages that are not saved yet.
//!
//! The user's messages enter it through [`submission`], and those that the client writes by itself through
//! [`automatic`]. [`retry`] decides when to make an [`attempt`], subject to a [`hold`].

mod attempt;
mod automatic;
mod future_epochs;
mod hold;
mod report;
mod retry;
mod submission;
mod withdrawal;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::message::{MessageId, MessageSeed};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;

pub(crate) use self::automatic::{
    MAX_AUTOMATIC_RESEND_COUNT, queue_confirmation, queue_move_notices, queue_resend, repeat_acknowledged_notice,
    repeat_notices_after_moves,
};
pub use self::report::{EnvelopeReport, RecipientReport, SendReport, SendStatus};
pub(crate) use self::retry::ActiveSends;
pub use self::submission::SendOptions;
pub(crate) use self::submission::{
    IDEMPOTENCY_KEYS, MAX_IDEMPOTENCY_KEY_LENGTH, delete_expired_submissions, erase_request_hashes,
};
pub(crate) use self::withdrawal::{
    SUSPENDED_NOTICES, detach_pending_messages, resume_notices, withdraw_contact_messages, withdraw_message,
};
use crate::contacts::{CONTACTS, ContactId, Endpoint};
use crate::conversation::{ConversationId, Position};
use crate::history::OUTGOING_STATES;
use crate::mailboxes::MailboxId;
use crate::send::{delete_progress, read_progress};
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError};

pub(crate) const OUTBOX: Table<MessageId, OutboxRecord> = Table::new("outbox_v2");
/// Why the last attempt of a message failed, if the message cannot be saved without the user's action.
const PENDING_REASONS: Table<MessageId, String> = Table::new("pending_reasons");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct OutboxRecord {
    pub seed: MessageSeed,
    pub position: Position,
    /// The message is not sent before this time.
    pub due_at: Option<Timestamp>,
    pub payload: Payload,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Payload {
    /// The entry of the history with the same id. `written_at` is present until its timestamp is final.
    Content { written_at: Option<ClockReadings> },
    /// Only a header, which acknowledges messages or announces a move.
    Control { sender: MailboxId, previous_sender: Option<MailboxId>, move_count: u8 },
    /// The notice that the message `id`, which had this record's position, will not be sent.
    Withdrawal { id: MessageId },
    /// The notice of a move, for a `claimant` to the contact's name whose own notice arrived where it could be forged.
    /// It is saved at the claimant's address, where the contact's lost phone cannot fetch it, and encrypted to the
    /// contact's link, so that a forger cannot read it.
    Answer { sender: MailboxId, previous_sender: MailboxId, move_count: u8, claimant: MailboxKeys },
}

impl Endpoint {
    /// Returns the sender, the previous sender and the move count of an envelope from the mailbox with `index`.
    fn get_senders(&self, index: usize) -> (MailboxId, Option<MailboxId>, u8) {
        (self.mailboxes[index], self.mailboxes[..index].last().copied(), index.try_into().unwrap_or(u8::MAX))
    }
}

/// The times at which a message was written, which do not depend on the correction of the device's clock.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ClockReadings {
    device_time: Timestamp,
    certified_time: Timestamp,
}

impl OutboxRecord {
    pub(crate) fn save(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        OUTBOX.put(transaction, &self.seed.derive_id(), self)
    }

    fn contact_id(&self) -> ContactId {
        self.position.conversation_id.contact_id
    }
}

/// A pending message, confirmation, or notice of a new mailbox or a withdrawn message.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OutboxEntry {
    /// The message's id.
    pub id: MessageId,
    /// The recipient's name.
    pub contact: String,
    /// The relays that have acknowledged a fragment so far.
    pub relays: Vec<NodeId>,
    /// Why its last attempt failed, if it cannot be saved without the user's action, such as a new voucher.
    pub pending_reason: Option<String>,
}

/// Returns the report of the message `id` if it is saved and has left the outbox.
fn read_saved_report(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<SendReport>, StoreError> {
    if OUTBOX.contains(transaction, &id)? {
        return Ok(None);
    }
    let last_save = OUTGOING_STATES.get(transaction, &id)?.and_then(|state| state.last_save);
    Ok(last_save.map(|(_, relays)| SendReport::from_relays(id, relays)))
}

/// Deletes the records of the queued message `id`, and returns whether it was queued.
fn dequeue_message(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    delete_progress(transaction, id)?;
    PENDING_REASONS.delete(transaction, &id)?;
    hold::HOLDS.delete(transaction, &id)?;
    OUTBOX.delete(transaction, &id)
}

/// Moves the pending and sent messages of the conversation `source_id` to `conversation_id`.
pub(crate) fn reassign_sent_messages(
    transaction: &mut dyn Transaction,
    source_id: ConversationId,
    conversation_id: ConversationId,
) -> Result<(), StoreError> {
    for record in OUTBOX.list_values(transaction)? {
        if record.position.conversation_id == source_id {
            OutboxRecord { position: Position { conversation_id, ..record.position }, ..record }.save(transaction)?;
        }
    }
    for (id, mut state) in OUTGOING_STATES.list(transaction)? {
        if let Some(position) = state.position.as_mut().filter(|position| position.conversation_id == source_id) {
            position.conversation_id = conversation_id;
            OUTGOING_STATES.put(transaction, &id, &state)?;
        }
    }
    Ok(())
}

impl Client {
    /// Returns the pending messages, oldest first.
    pub fn list_outbox(&self) -> Result<Vec<OutboxEntry>, ClientError> {
        self.store().read(|transaction| {
            let records = OUTBOX.list(transaction)?;
            let build_entry = |(id, record): (_, OutboxRecord)| {
                let contact = CONTACTS.get(transaction, &record.contact_id())?.map(|contact| contact.name);
                let relays = read_progress(transaction, id)?.map(|progress| progress.relays).unwrap_or_default();
                let pending_reason = PENDING_REASONS.get(transaction, &id)?;
                Ok(OutboxEntry { id, contact: contact.unwrap_or_default(), relays, pending_reason })
            };
            records.into_iter().map(build_entry).collect()
        })
    }
}
