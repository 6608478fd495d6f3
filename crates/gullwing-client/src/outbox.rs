//! The durable queue of messages that are not saved yet.

mod transmission;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{MessageId, MessageKind, MessageSeed, split_message};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::TokenId;
use rand::RngExt as _;
use rand::rngs::StdRng;
use serde::Serialize;

pub(crate) use self::transmission::ActiveSends;
use crate::contacts::{CONTACTS, ContactId, find_contact};
use crate::history::{HISTORY, HistoryRecord, MessageDirection};
use crate::mailboxes::MAILBOXES;
use crate::send::{Saved, delete_progress, read_progress};
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError};

pub(crate) const OUTBOX: Table<MessageId, OutboxRecord> = Table::new("outbox");

/// The reports of messages that a retry saved, for a [`Client::transmit_message`] that runs concurrently, perhaps
/// in another process. Other reports are not stored, because their token ids tie a message to relays' records.
pub(crate) const UNCLAIMED_REPORTS: Table<MessageId, SendReport> = Table::new("unclaimed_reports");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct OutboxRecord {
    id: MessageId,
    seed: MessageSeed,
    contact_id: ContactId,
    kind: MessageKind,
    sent_at: Timestamp,
    body: Vec<u8>,
}

impl OutboxRecord {
    pub(crate) fn new(
        contact_id: ContactId,
        kind: MessageKind,
        sent_at: Timestamp,
        body: &[u8],
        rng: &mut StdRng,
    ) -> Self {
        let seed = MessageSeed(rng.random());
        Self { id: seed.derive_id(), seed, contact_id, kind, sent_at, body: body.to_vec() }
    }

    pub(crate) fn save(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        OUTBOX.put(transaction, &self.id, self)
    }
}

/// Whether the network has taken responsibility for a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SendStatus {
    /// For each envelope, n distinct relays have durably acknowledged their fragments.
    Saved,
    /// The message is in the outbox. Polls retry it, across restarts and epochs.
    Pending,
}

/// The state of one outgoing message.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SendReport {
    /// The id, which the recipient sees too.
    pub id: MessageId,
    /// Whether it is saved.
    pub status: SendStatus,
    /// The distinct relays that acknowledged a fragment.
    pub relays: Vec<NodeId>,
    /// Its envelopes, once it is sealed.
    pub envelopes: Vec<EnvelopeReport>,
    /// Why the last finished attempt left it pending.
    pub pending_reason: Option<String>,
}

/// The acknowledgements of one envelope.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EnvelopeReport {
    /// The token that paid for it.
    pub token_id: TokenId,
    /// The epoch of the address to which it was sent.
    pub epoch: Epoch,
    /// One relay per acknowledged fragment, in index order.
    pub relays: Vec<NodeId>,
}

impl SendReport {
    fn new(id: MessageId, status: SendStatus, progress: Option<Saved>) -> Self {
        let mut report = Self { id, status, relays: Vec::new(), envelopes: Vec::new(), pending_reason: None };
        if let Some(Saved { epoch, relays, envelopes }) = progress {
            report.relays = relays;
            report.envelopes = envelopes
                .into_iter()
                .map(|envelope| EnvelopeReport { token_id: envelope.token_id, epoch, relays: envelope.relays })
                .collect();
        }
        report
    }
}

/// A pending message, or a pending notice of a new mailbox.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OutboxEntry {
    /// The message's id.
    pub id: MessageId,
    /// The recipient's name.
    pub contact: String,
    /// The relays that have acknowledged a fragment so far.
    pub relays: Vec<NodeId>,
}

/// Erases all send state of a message, and returns whether it was pending.
pub(crate) fn delete_outbox_entry(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    delete_progress(transaction, id)?;
    UNCLAIMED_REPORTS.delete(transaction, &id)?;
    OUTBOX.delete(transaction, &id)
}

pub(crate) fn delete_contact_outbox(
    transaction: &mut dyn Transaction,
    contact_id: ContactId,
) -> Result<(), StoreError> {
    let ids = OUTBOX.delete_matching(transaction, |_, record| record.contact_id == contact_id)?;
    ids.into_iter().try_for_each(|id| delete_progress(transaction, id))
}

impl Client {
    /// Sends `body`, of at most 64 KiB, to `contact`. A message that is not saved within `timeout` stays in the
    /// outbox and is reported as pending.
    ///
    /// After an error, such as an exhausted voucher, the message is in neither the outbox nor the history.
    pub async fn send(&self, contact: &str, body: &[u8], timeout: Duration) -> Result<SendReport, ClientError> {
        let id = self.enqueue_message(contact, body)?;
        let result = self.transmit_message(id, timeout).await;
        if result.is_err()
            && let Err(error) = self.delete_message(id)
        {
            tracing::warn!(%error, "the message that failed was not removed from the outbox");
        }
        result
    }

    /// Commits a message to the outbox and the history without using the network. [`Client::transmit_message`] or
    /// the next poll sends it.
    pub fn enqueue_message(&self, contact: &str, body: &[u8]) -> Result<MessageId, ClientError> {
        let (now, epoch, mut rng) = (self.router().now(), self.router().get_current_epoch(), self.router().fork_rng());
        self.store().write(|transaction| {
            let contact = find_contact(transaction, contact)?;
            let mailbox = MAILBOXES
                .get(transaction, &contact.local_mailbox)?
                .filter(|mailbox| mailbox.last_epoch.is_none_or(|last_epoch| epoch <= last_epoch))
                .ok_or(ClientError::ContactWithoutMailbox(contact.name))?;
            let record = OutboxRecord::new(contact.id, MessageKind::Content, now, body, &mut rng);
            split_message(record.seed, record.kind, now, body, self.parameters().coding)?;
            record.save(transaction)?;
            let history_record =
                HistoryRecord { contact_id: contact.id, mailbox: mailbox.name, timestamp: now, body: record.body };
            HISTORY.put(transaction, &(MessageDirection::Outgoing, record.id), &history_record)?;
            Ok(record.id)
        })
    }

    /// Returns the pending messages, oldest first.
    pub fn list_outbox(&self) -> Result<Vec<OutboxEntry>, ClientError> {
        self.store().read(|transaction| {
            let records = OUTBOX.list_values(transaction)?;
            let build_entry = |OutboxRecord { id, contact_id, .. }| {
                let contact = CONTACTS.get(transaction, &contact_id)?.map(|contact| contact.name).unwrap_or_default();
                let relays = read_progress(transaction, id)?.map(|progress| progress.relays).unwrap_or_default();
                Ok(OutboxEntry { id, contact, relays })
            };
            records.into_iter().map(build_entry).collect()
        })
    }
}
