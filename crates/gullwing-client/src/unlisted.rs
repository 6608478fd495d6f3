//! The sent messages that the history does not list. Each is numbered, confirmed and repeated like any other.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Timestamp;

use crate::store::{StoreError, Table, Transaction};

const UNLISTED_MESSAGES: Table<MessageId, UnlistedMessage> = Table::backed_up("unlisted_messages");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct UnlistedMessage {
    pub timestamp: Timestamp,
    pub source: BodySource,
}

/// Where the body of an [`UnlistedMessage`] is.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum BodySource {
    /// An encoded instruction.
    Instruction(Vec<u8>),
}

impl UnlistedMessage {
    pub(crate) fn load(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Self>, StoreError> {
        UNLISTED_MESSAGES.get(transaction, &id)
    }

    pub(crate) fn save(&self, transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
        UNLISTED_MESSAGES.put(transaction, &id, self)
    }

    pub(crate) fn delete(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
        UNLISTED_MESSAGES.delete(transaction, &id).map(drop)
    }
}
