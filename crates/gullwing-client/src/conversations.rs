//! The stored streams of each conversation, and the state of each sent message.

mod received;
mod seal_times;
mod sent;
mod sent_message;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::define_bytes_type;
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::message::{MessageId, StreamId};
use gullwing_protocol::time::Epoch;

pub(crate) use self::received::{
    FIRST_RECOVERY_GENERATION, ReceivedLog, ignore_detached_messages, is_disowned, list_due_searches,
    record_blocked_streams,
};
pub(crate) use self::sent::{Position, SentLog};
pub(crate) use self::sent_message::{
    Confirmation, Save, SentMessage, erase_expired_seeds, list_expired_requests, list_sent_ids,
};
use crate::model::ids::{ConversationId, LocalIdentityId};
use crate::model::peer_state::PeerVersion;
use crate::store::{StoreError, Table, Transaction};

const LOGS: Table<ConversationId, ConversationLog> = Table::backed_up("conversation_logs");

/// The most streams per conversation and direction. The least recently used one is then forgotten.
const MAX_STREAM_COUNT: usize = 32;

define_bytes_type!(
    /// Identifies the records of a stream. Unlike a [`StreamId`], it is unique, and a peer cannot choose it.
    redacted StreamKey, 16
);

impl StreamKey {
    pub(crate) fn new(conversation_id: ConversationId, stream_id: StreamId) -> Self {
        Self(compute_truncated_hash("gullwing/v4/stream-key", &(conversation_id, stream_id)))
    }
}

/// The last save of an envelope that carried the local route.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RouteSave {
    pub route_hash: [u8; 16],
    pub peer_version: PeerVersion,
    pub epoch: Epoch,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct ConversationLog {
    pub id: ConversationId,
    /// The last one is the current stream, and the others are closed.
    pub sent: Vec<SentLog>,
    /// The most recently used last.
    received: Vec<ReceivedLog>,
    /// Whether `received` has exceeded its limit.
    has_forgotten_streams: bool,
    /// The control message that was queued last. At most one is in the outbox.
    pub control_id: Option<MessageId>,
    pub route_save: Option<RouteSave>,
    /// Whether a route was announced that the peer may not have written to yet.
    pub repeats_announcement: bool,
}

impl ConversationLog {
    pub(crate) fn load(transaction: &mut dyn Transaction, id: ConversationId) -> Result<Self, StoreError> {
        Ok(LOGS.get(transaction, &id)?.unwrap_or_else(|| Self {
            id,
            sent: Vec::new(),
            received: Vec::new(),
            has_forgotten_streams: false,
            control_id: None,
            route_save: None,
            repeats_announcement: false,
        }))
    }

    pub(crate) fn list(transaction: &mut dyn Transaction) -> Result<Vec<Self>, StoreError> {
        LOGS.list_values(transaction)
    }

    pub(crate) fn save(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        LOGS.put(transaction, &self.id, self)
    }

    /// Returns the log with headers that do not claim to acknowledge every stream of the peer.
    pub(crate) fn with_forgotten_streams(self) -> Self {
        Self { has_forgotten_streams: true, ..self }
    }

    /// Deletes the log. Its received ranges stay available to a later conversation of the identity `identity_id`.
    pub(crate) fn delete(
        mut self,
        transaction: &mut dyn Transaction,
        identity_id: Option<LocalIdentityId>,
    ) -> Result<(), StoreError> {
        self.sent.iter().try_for_each(|log| log.delete_entries(transaction))?;
        self.delete_received_streams(transaction, identity_id)?;
        LOGS.delete(transaction, &self.id).map(drop)
    }

    /// Takes over the streams of `source`, which has the same peer, and deletes it. Its sent streams become closed ones.
    pub(crate) fn merge_log(&mut self, transaction: &mut dyn Transaction, mut source: Self) -> Result<(), StoreError> {
        self.sent.splice(..0, std::mem::take(&mut source.sent));
        self.merge_received_streams(transaction, &mut source)?;
        source.delete(transaction, None)
    }
}
