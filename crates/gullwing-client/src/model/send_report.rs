//! The results of sends.

use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;
use serde::Serialize;

use crate::send::Saved;

/// Whether the network has taken responsibility for a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SendStatus {
    /// For each envelope, n distinct relays have durably acknowledged their fragments.
    Saved,
    /// The message is in the outbox. Polls retry it, across restarts and epochs.
    Pending,
}

/// The state of one outgoing message.
#[derive(Debug, Clone, PartialEq, Eq)]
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
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct EnvelopeReport {
    /// The hash of its public manifest.
    pub id: EnvelopeId,
    /// The epoch of the address to which it was sent.
    pub epoch: Epoch,
    /// One relay per acknowledged fragment, in index order.
    pub relays: Vec<NodeId>,
}

impl SendReport {
    /// Returns the report of an earlier save. Envelope ids are not stored: they tie a message to relays' records.
    pub(crate) fn from_relays(id: MessageId, relays: Vec<NodeId>) -> Self {
        Self { relays, ..Self::new(id, SendStatus::Saved, None) }
    }

    pub(crate) fn new(id: MessageId, status: SendStatus, progress: Option<Saved>) -> Self {
        let mut report = Self { id, status, relays: Vec::new(), envelopes: Vec::new(), pending_reason: None };
        if let Some(Saved { epoch, relays, envelopes }) = progress {
            report.relays = relays;
            report.envelopes = envelopes
                .into_iter()
                .map(|envelope| EnvelopeReport { id: envelope.id, epoch, relays: envelope.relays })
                .collect();
        }
        report
    }
}

/// A pending message, or a confirmation, report or announcement.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct OutboxEntry {
    /// The message's id.
    pub id: MessageId,
    /// The recipient's name. Empty for the end of a membership whose contact is removed.
    pub contact: String,
    /// The relays that have acknowledged a fragment so far.
    pub relays: Vec<NodeId>,
    /// Why it cannot be saved until the user or the recipient acts, as with an exhausted voucher or a revoked device.
    pub pending_reason: Option<String>,
}
