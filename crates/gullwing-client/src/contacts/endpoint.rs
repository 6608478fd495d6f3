//! The local side of each conversation with a contact.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::envelope::{Authenticator as _, SenderKey};
use gullwing_protocol::key_chain::AdvertisedKey;
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::time::{Epoch, Timestamp};

use super::{ContactId, ContactRecord, list_contacts_at};
use crate::conversation::ConversationId;
use crate::mailboxes::{MAILBOX_SECRETS, MailboxId};
use crate::store::{StoreError, Transaction};

/// The local mailboxes that a contact knows to have one owner. Endpoints share nothing that the contact can observe.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Endpoint {
    pub conversation_id: ConversationId,
    /// The conversations of merged strangers, whose messages are still sent and confirmed.
    pub merged_conversation_ids: Vec<ConversationId>,
    /// The first mailbox, and the target of each move.
    pub mailboxes: Vec<MailboxId>,
    /// The index of the latest of `mailboxes` to which the contact has written.
    pub acknowledged_index: usize,
    /// The highest sequence number that was assigned before the latest move.
    pub move_sequence: u32,
    /// When a move last led back to one of `mailboxes`. An earlier envelope acknowledges no such move.
    pub returned_at: Timestamp,
    /// When the notices of the unacknowledged moves were last queued.
    pub notice_epoch: Epoch,
    /// Whether the user has named, moved or written to the contact here. A confirmation from another endpoint would
    /// reveal that its owner knows the contact.
    pub is_accepted: bool,
    /// Whether the contact got its name only by a rename after this mailbox's retirement, so that no unblock moves it.
    pub withholds_successor: bool,
    /// Whether the user has since given the contact another link and mailbox, and that link has not written here. Unless
    /// `is_accepted`, its owner may not know these mailboxes.
    pub precedes_link: bool,
    /// Whether the user has added the contact's link since the latest move.
    pub has_exchanged_links: bool,
    pub advertised_key: Option<AdvertisedKey>,
    /// When the contact wrote its latest message here. The user's choice of this endpoint also advances it.
    pub last_written_at: Timestamp,
    /// The keys of the erased mailboxes that the proofs of moves still need.
    pub retained_keys: Vec<SenderKey>,
}

impl Endpoint {
    pub(super) fn new(contact_id: ContactId, first_mailbox: MailboxId) -> Self {
        Self {
            conversation_id: ConversationId { contact_id, first_mailbox },
            merged_conversation_ids: Vec::new(),
            mailboxes: vec![first_mailbox],
            acknowledged_index: 0,
            move_sequence: 0,
            returned_at: Timestamp(0),
            notice_epoch: Epoch::default(),
            is_accepted: false,
            withholds_successor: false,
            precedes_link: false,
            has_exchanged_links: false,
            advertised_key: None,
            last_written_at: Timestamp(0),
            retained_keys: Vec::new(),
        }
    }

    pub(crate) fn count_moves(&self) -> usize {
        self.mailboxes.len() - 1
    }

    /// Returns whether only a link that the user has replaced is known to have had these mailboxes.
    pub(crate) fn is_obsolete(&self) -> bool {
        self.precedes_link && !self.is_accepted
    }

    /// Returns the mailbox that messages come from.
    pub(crate) fn get_mailbox(&self) -> MailboxId {
        self.mailboxes[self.count_moves()]
    }

    /// Returns whether the contact may still write to `mailbox_id`. In an earlier mailbox, its thief can forge senders.
    pub(crate) fn expects_envelopes_at(&self, mailbox_id: MailboxId) -> bool {
        self.mailboxes[self.acknowledged_index..].contains(&mailbox_id)
    }

    /// Returns the key with which the local `mailbox_id` writes to `recipient`, unless it is erased.
    pub(crate) fn find_sender_key(
        &self,
        transaction: &mut dyn Transaction,
        mailbox_id: MailboxId,
        recipient: &MailboxKeys,
    ) -> Result<Option<SenderKey>, StoreError> {
        let is_match = |key: &&SenderKey| key.recipient == *recipient && MailboxId::from(&key.sender) == mailbox_id;
        Ok(match MAILBOX_SECRETS.get(transaction, &mailbox_id)? {
            Some(secrets) => Some(secrets.secret.derive_sender_key(recipient)),
            None => self.retained_keys.iter().find(is_match).cloned(),
        })
    }

    /// Retains the keys of those former mailboxes that `is_erased` selects, before their secrets are deleted.
    /// Deletes the keys that no proof needs any more. Returns whether there were or are any. If `awaits_move`, the current
    /// mailbox counts as a former one.
    pub(crate) fn retain_sender_keys(
        &mut self,
        transaction: &mut dyn Transaction,
        recipient: &MailboxKeys,
        awaits_move: bool,
        is_erased: impl Fn(&MailboxId) -> bool,
    ) -> Result<bool, StoreError> {
        let mut keys = Vec::new();
        // The latest proof is repeated even after its acknowledgement, for a contact that restores a backup.
        let first_index = self.acknowledged_index.min(self.count_moves().saturating_sub(1));
        for id in
            self.mailboxes[first_index..self.count_moves() + usize::from(awaits_move)].iter().filter(|id| is_erased(id))
        {
            keys.extend(self.find_sender_key(transaction, *id, recipient)?);
        }
        Ok(!std::mem::replace(&mut self.retained_keys, keys).is_empty() || !self.retained_keys.is_empty())
    }

    pub(crate) fn list_conversation_ids(&self) -> impl Iterator<Item = ConversationId> {
        std::iter::once(self.conversation_id).chain(self.merged_conversation_ids.iter().copied())
    }
}

impl ContactRecord {
    /// Returns the index of the endpoint that was last written to, among those that satisfy `predicate`.
    pub(crate) fn find_endpoint_index(&self, predicate: impl Fn(&Endpoint) -> bool) -> Option<usize> {
        let candidates = self.endpoints.iter().enumerate().filter(|(_, endpoint)| predicate(endpoint));
        candidates.max_by_key(|(_, endpoint)| (endpoint.last_written_at, endpoint.mailboxes[0])).map(|(index, _)| index)
    }

    pub(crate) fn get_reply_index(&self) -> usize {
        self.find_endpoint_index(|_| true).expect("a contact has an endpoint")
    }

    /// Returns the endpoint of new messages. It is the one last written to, so that a reply reveals no other.
    pub(crate) fn get_reply_endpoint(&self) -> &Endpoint {
        &self.endpoints[self.get_reply_index()]
    }

    pub(crate) fn get_reply_endpoint_mut(&mut self) -> &mut Endpoint {
        let index = self.get_reply_index();
        &mut self.endpoints[index]
    }

    pub(crate) fn get_reply_mailbox(&self) -> MailboxId {
        self.get_reply_endpoint().get_mailbox()
    }

    pub(crate) fn find_endpoint(&self, mailbox_id: MailboxId) -> Option<&Endpoint> {
        self.find_endpoint_index(|endpoint| endpoint.mailboxes.contains(&mailbox_id))
            .map(|index| &self.endpoints[index])
    }

    pub(crate) fn get_or_insert_endpoint(&mut self, mailbox_id: MailboxId) -> &mut Endpoint {
        let index =
            self.find_endpoint_index(|endpoint| endpoint.mailboxes.contains(&mailbox_id)).unwrap_or_else(|| {
                self.endpoints.push(Endpoint::new(self.id, mailbox_id));
                self.endpoints.len() - 1
            });
        &mut self.endpoints[index]
    }

    /// Returns the endpoint of the messages of `conversation_id`.
    pub(crate) fn get_conversation_endpoint(&self, conversation_id: ConversationId) -> Endpoint {
        let mut endpoints = self.endpoints.iter();
        let endpoint = endpoints.find(|endpoint| endpoint.list_conversation_ids().any(|id| id == conversation_id));
        endpoint.cloned().unwrap_or_else(|| Endpoint::new(self.id, conversation_id.first_mailbox))
    }

    /// Returns the conversations other than `id` that share a local mailbox and the contact's mailbox with it.
    /// They result from moves into a known mailbox, and an envelope does not name one of them.
    pub(crate) fn list_related_conversations(
        &self,
        transaction: &mut dyn Transaction,
        id: ConversationId,
    ) -> Result<Vec<ConversationId>, StoreError> {
        let mut contacts = list_contacts_at(transaction, self.get_mailbox_id())?;
        // A stranger at the mailbox of a named contact may be its thief.
        contacts.retain(|other| other.id != self.id && !other.is_blocked && !other.is_stranger && !self.is_stranger);
        let mailbox_ids = self.get_conversation_endpoint(id).mailboxes;
        let endpoints = contacts.iter().chain([self]).flat_map(|contact| &contact.endpoints);
        let endpoints = endpoints.filter(|endpoint| endpoint.mailboxes.iter().any(|id| mailbox_ids.contains(id)));
        Ok(endpoints.flat_map(Endpoint::list_conversation_ids).filter(|other_id| *other_id != id).collect())
    }

    /// Records a delivered message, which the contact wrote to `mailbox_id` at `time`.
    pub(crate) fn record_message(&mut self, mailbox_id: MailboxId, time: Timestamp) {
        let endpoint = self.get_or_insert_endpoint(mailbox_id);
        endpoint.last_written_at = endpoint.last_written_at.max(time).max(Timestamp(1));
    }

    /// Makes messages come from `mailbox_id`, without a notice, until the contact writes to another mailbox.
    pub(crate) fn select_mailbox(&mut self, mailbox_id: MailboxId) {
        let last_written_at = Timestamp(self.get_reply_endpoint().last_written_at.0 + 1);
        let endpoint = self.get_or_insert_endpoint(mailbox_id);
        while endpoint.mailboxes.pop_if(|id| *id != mailbox_id).is_some() {}
        endpoint.acknowledged_index = endpoint.acknowledged_index.min(endpoint.count_moves());
        endpoint.last_written_at = last_written_at;
    }

    /// Returns the conversation of the contact's messages to `mailbox_id`.
    pub(crate) fn get_conversation_id_at(&self, mailbox_id: MailboxId) -> ConversationId {
        let new_id = ConversationId { contact_id: self.id, first_mailbox: mailbox_id };
        self.find_endpoint(mailbox_id).map_or(new_id, |endpoint| endpoint.conversation_id)
    }
}
