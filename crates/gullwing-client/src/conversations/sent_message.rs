//! What has become of each message of the user.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{MessageId, MessageSeed};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;

use super::Position;
use crate::message_options::delete_required_options;
use crate::model::ids::ConversationId;
use crate::model::peer_state::PeerVersion;
use crate::store::{Index, Order, StoreError, Table, Transaction};

const SENT_MESSAGES: Table<MessageId, SentMessage> = Table::backed_up("sent_messages_v4");
const IDS_BY_CONVERSATION: Index<ConversationId, MessageId> = Index::backed_up("sent_ids_by_conversation");
/// The messages that need an action once the epoch of their last save has expired.
const IDS_BY_EXPIRY: Index<ExpiryAction, (Epoch, MessageId)> = Index::backed_up("sent_ids_by_expiry");

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
enum ExpiryAction {
    EraseSeed,
    ReportExpiry,
}

/// The last save of a message.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Save {
    pub epoch: Epoch,
    pub relays: Vec<NodeId>,
    /// Absent once the user has been told that the recipient has left that device or mailbox.
    pub peer_version: Option<PeerVersion>,
}

/// What the recipient has said about a message. Each statement has the highest number of its stream that its header
/// acknowledged, so that a delayed header does not override a later one.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Confirmation {
    Unconfirmed,
    Confirmed {
        acknowledged_sequence: u32,
    },
    /// It was confirmed, and then reported as missing.
    Lost {
        acknowledged_sequence: u32,
    },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SentMessage {
    /// From any other conversation, its text or its id would show that two identities have one owner.
    pub conversation_id: ConversationId,
    /// Needed to send it again under its id. It identifies the envelopes, so that of a confirmed message is erased at
    /// its expiry. Version 1 kept none.
    pub seed: Option<MessageSeed>,
    /// Absent if the message has failed, or was saved by version 1.
    pub position: Option<Position>,
    pub list: Option<String>,
    pub requests_confirmation: bool,
    /// Whether its expiry without the requested confirmation is still to be reported.
    pub awaits_confirmation: bool,
    pub last_save: Option<Save>,
    pub confirmation: Confirmation,
}

impl SentMessage {
    pub(crate) fn new(conversation_id: ConversationId, seed: MessageSeed) -> Self {
        Self {
            conversation_id,
            seed: Some(seed),
            position: None,
            list: None,
            requests_confirmation: false,
            awaits_confirmation: false,
            last_save: None,
            confirmation: Confirmation::Unconfirmed,
        }
    }

    pub(crate) fn load(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Self>, StoreError> {
        SENT_MESSAGES.get(transaction, &id)
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        matches!(self.confirmation, Confirmation::Confirmed { .. })
    }

    pub(crate) fn is_pending(&self) -> bool {
        self.last_save.is_none() && self.position.is_some()
    }

    pub(crate) fn is_failed(&self) -> bool {
        self.last_save.is_none() && self.position.is_none()
    }

    /// Returns whether it was never confirmed, and was last saved for the peer that now has `version`.
    pub(crate) fn is_repeatable(&self, version: Option<PeerVersion>) -> bool {
        self.confirmation == Confirmation::Unconfirmed
            && self.last_save.as_ref().is_some_and(|save| version.is_some() && save.peer_version == version)
    }

    fn get_expiry_action(&self) -> Option<(ExpiryAction, Epoch)> {
        let epoch = self.last_save.as_ref().map_or(Epoch(0), |save| save.epoch);
        match self.is_confirmed() {
            true => (self.seed.is_some() && !self.is_pending()).then_some((ExpiryAction::EraseSeed, epoch)),
            false => self.awaits_confirmation.then_some((ExpiryAction::ReportExpiry, epoch)),
        }
    }

    pub(crate) fn save(&self, transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
        update_indexes(transaction, id, Some(self))?;
        SENT_MESSAGES.put(transaction, &id, self)
    }

    pub(crate) fn delete(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
        update_indexes(transaction, id, None)?;
        delete_required_options(transaction, id)?;
        SENT_MESSAGES.delete(transaction, &id).map(drop)
    }
}

fn update_indexes(
    transaction: &mut dyn Transaction,
    id: MessageId,
    message: Option<&SentMessage>,
) -> Result<(), StoreError> {
    let stored = SentMessage::load(transaction, id)?;
    let [old_id, new_id] = [stored.as_ref(), message].map(|message| Some(message?.conversation_id));
    if old_id != new_id {
        old_id.map(|old_id| IDS_BY_CONVERSATION.remove(transaction, &old_id, &id)).transpose()?;
        new_id.map(|new_id| IDS_BY_CONVERSATION.insert(transaction, &new_id, &id)).transpose()?;
    }
    let [old_action, new_action] = [stored.as_ref(), message].map(|message| message?.get_expiry_action());
    if old_action != new_action {
        old_action.map(|(action, epoch)| IDS_BY_EXPIRY.remove(transaction, &action, &(epoch, id))).transpose()?;
        new_action.map(|(action, epoch)| IDS_BY_EXPIRY.insert(transaction, &action, &(epoch, id))).transpose()?;
    }
    Ok(())
}

pub(crate) fn list_sent_ids(
    transaction: &mut dyn Transaction,
    conversation_id: ConversationId,
) -> Result<Vec<MessageId>, StoreError> {
    IDS_BY_CONVERSATION.list(transaction, &conversation_id)
}

fn list_expired_ids(
    transaction: &mut dyn Transaction,
    action: ExpiryAction,
    oldest_epoch: Epoch,
) -> Result<Vec<MessageId>, StoreError> {
    let range = ..(oldest_epoch, MessageId([0; 16]));
    let keys = IDS_BY_EXPIRY.list_range(transaction, &action, range, Order::Ascending, usize::MAX)?;
    Ok(keys.into_iter().map(|(_, id)| id).collect())
}

/// Returns the messages that await a confirmation, and were last saved before `oldest_epoch`.
pub(crate) fn list_expired_requests(
    transaction: &mut dyn Transaction,
    oldest_epoch: Epoch,
) -> Result<Vec<MessageId>, StoreError> {
    list_expired_ids(transaction, ExpiryAction::ReportExpiry, oldest_epoch)
}

/// Erases the seeds of the confirmed messages that were last saved before `oldest_epoch`, or never.
pub(crate) fn erase_expired_seeds(transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<(), StoreError> {
    for id in list_expired_ids(transaction, ExpiryAction::EraseSeed, oldest_epoch)? {
        if let Some(message) = SentMessage::load(transaction, id)? {
            SentMessage { seed: None, ..message }.save(transaction, id)?;
        }
    }
    Ok(())
}
