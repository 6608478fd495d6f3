//! The sent messages that the history does not list. Each is numbered, confirmed and repeated like any other.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{GroupId, MembershipId, MessageId};
use gullwing_protocol::time::Timestamp;

use crate::store::{Index, StoreError, Table, Transaction};

const UNLISTED_MESSAGES: Table<MessageId, UnlistedMessage> = Table::backed_up("unlisted_messages");
const IDS_BY_PARENT: Index<MessageId, MessageId> = Index::backed_up("unlisted_ids_by_parent");
/// The copies that their recipients may acknowledge without showing them.
const UNCONFIRMABLE_IDS: Table<MessageId, ()> = Table::backed_up("unconfirmable_copy_ids");

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct UnlistedMessage {
    pub timestamp: Timestamp,
    pub audience: Option<Audience>,
    pub source: BodySource,
}

/// The group that a message concerns.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Audience {
    pub group_id: GroupId,
    /// The message is sealed only while this membership lasts. Absent if it ends one, which a blocked contact is told too.
    pub membership_id: Option<MembershipId>,
}

/// Where the body of an [`UnlistedMessage`] is.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum BodySource {
    /// An encoded instruction. The message is deleted at its confirmation.
    Instruction(Vec<u8>),
    /// In the entry of the history with this id, of which each member of a group gets a copy.
    Copy(MessageId),
    /// In the chunk with this index of the file of the sent message with this id.
    Chunk(MessageId, u32),
}

impl UnlistedMessage {
    pub(crate) fn load(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Self>, StoreError> {
        UNLISTED_MESSAGES.get(transaction, &id)
    }

    /// Returns the message with which this one is deleted.
    pub(crate) fn get_parent_id(&self) -> Option<MessageId> {
        match self.source {
            BodySource::Instruction(_) => None,
            BodySource::Copy(id) | BodySource::Chunk(id, _) => Some(id),
        }
    }

    pub(crate) fn get_membership(&self) -> Option<(GroupId, MembershipId)> {
        self.audience.and_then(|audience| Some((audience.group_id, audience.membership_id?)))
    }

    /// Returns whether this tells its recipient that either end is no longer in a group.
    pub(crate) fn ends_membership(&self) -> bool {
        self.audience.is_some_and(|audience| audience.membership_id.is_none())
    }

    pub(crate) fn save(&self, transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
        self.get_parent_id().map(|parent_id| IDS_BY_PARENT.insert(transaction, &parent_id, &id)).transpose()?;
        UNLISTED_MESSAGES.put(transaction, &id, self)
    }

    pub(crate) fn delete(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
        let parent_id = Self::load(transaction, id)?.and_then(|message| message.get_parent_id());
        parent_id.map(|parent_id| IDS_BY_PARENT.remove(transaction, &parent_id, &id)).transpose()?;
        UNCONFIRMABLE_IDS.delete(transaction, &id)?;
        UNLISTED_MESSAGES.delete(transaction, &id).map(drop)
    }

    pub(crate) fn list_all(transaction: &mut dyn Transaction) -> Result<Vec<(MessageId, Self)>, StoreError> {
        UNLISTED_MESSAGES.list(transaction)
    }
}

pub(crate) fn mark_unconfirmable(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    UNCONFIRMABLE_IDS.put(transaction, &id, &())
}

pub(crate) fn is_unconfirmable(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    UNCONFIRMABLE_IDS.contains(transaction, &id)
}

pub(crate) fn list_child_ids(transaction: &mut dyn Transaction, id: MessageId) -> Result<Vec<MessageId>, StoreError> {
    IDS_BY_PARENT.list(transaction, &id)
}

/// Returns the instructions of the group `id`, except those that end a membership, which name no member.
pub(crate) fn list_group_instruction_ids(
    transaction: &mut dyn Transaction,
    id: GroupId,
) -> Result<Vec<MessageId>, StoreError> {
    let is_selected = |message: &UnlistedMessage| {
        message.get_parent_id().is_none() && message.get_membership().is_some_and(|(group_id, _)| group_id == id)
    };
    Ok(UNLISTED_MESSAGES
        .list(transaction)?
        .into_iter()
        .filter(|(_, message)| is_selected(message))
        .map(|(id, _)| id)
        .collect())
}

/// Returns the entry of the history to which the sent message `id` belongs, or else `id`.
pub(crate) fn find_entry_id(transaction: &mut dyn Transaction, mut id: MessageId) -> Result<MessageId, StoreError> {
    while let Some(parent_id) = UnlistedMessage::load(transaction, id)?.and_then(|message| message.get_parent_id()) {
        id = parent_id;
    }
    Ok(id)
}
