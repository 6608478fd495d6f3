//! The stored form of a contact and of its conversations.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::contact_link::ContactLink;
use gullwing_protocol::identity::{Certificate, Endorsement, IdentityId, RevocationId, SignedRoute};
use gullwing_protocol::key_chain::AdvertisedKey;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::voucher::Voucher;

use crate::model::ids::{ContactId, ConversationId, LocalIdentityId, MailboxId};
use crate::model::peer_state::PeerState;

/// Bounds the record of a contact whose generation 0 keeps endorsing new identities.
const MAX_CLAIM_COUNT: usize = 16;

/// The envelopes that are delivered under one name.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum SenderKey {
    /// Those of the identity's current device.
    Identity(IdentityId),
    /// Those of a device that is revoked or replaced.
    RevokedDevice(Certificate),
    /// Those that the identity has addressed to an identity which the receiving mailbox does not have.
    Misaddressed(IdentityId),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ContactRecord {
    pub id: ContactId,
    pub name: String,
    /// Whether the user has neither added nor renamed the contact.
    pub is_stranger: bool,
    pub is_blocked: bool,
    pub sender: SenderKey,
    /// The generation 0 that has endorsed `sender`.
    pub predecessor: Option<Certificate>,
    /// Whether `sender` is from a link that the user added, so that no other successor of `predecessor` contests it.
    pub is_added_by_link: bool,
    /// The identities whose links the user has replaced. They write as strangers, but the contact's block covers them.
    pub replaced_senders: Vec<SenderKey>,
    pub former_mailboxes: Vec<FormerMailbox>,
    pub claims: Vec<Claim>,
    /// The route of new messages, as the user last saw it.
    pub reported_route: Option<SignedRoute>,
    /// Whether the user was told of the conflict that a conversation's state has.
    pub is_conflict_reported: bool,
    /// The fields of the added link.
    pub voucher: Option<Voucher>,
    pub is_published: bool,
    /// The time of `voucher`, if the contact has sent it.
    pub voucher_time: Option<Timestamp>,
    /// One per local identity. Never empty.
    pub conversations: Vec<Conversation>,
}

/// A mailbox that a contact has left by a move of an earlier release, which changed its identity too.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct FormerMailbox {
    pub id: MailboxId,
    /// The epoch of the move, and the sequence number of the last message before it. Later ones are a stranger's.
    pub last_epoch: Epoch,
    pub last_sequence: u32,
}

/// Another identity that a holder of the contact's generation 0 has named as its successor.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    pub route: SignedRoute,
    pub status: ClaimStatus,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum ClaimStatus {
    Unreported,
    Reported,
    /// The user has since added a link of the contact.
    Resolved,
}

/// Whether the peer has a conversation's local route.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum RouteStatus {
    /// The peer has not written to it, but may know it from a link.
    Unacknowledged,
    /// It has replaced another route at this time, and is announced until the peer writes to it.
    Moved(Timestamp),
    Acknowledged,
}

/// The two ends of the exchange of one local identity with a contact. Conversations share nothing but the peer's
/// certificate, so the peer cannot tell that two local identities have one owner.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Conversation {
    pub id: ConversationId,
    pub identity_id: LocalIdentityId,
    /// The mailbox and revision of the local route.
    pub mailbox_id: MailboxId,
    pub revision: u32,
    pub route_status: RouteStatus,
    /// When the peer wrote its latest envelope to the local route.
    pub acknowledged_at: Timestamp,
    /// The mailboxes of the earlier local routes.
    pub former_mailbox_ids: Vec<MailboxId>,
    /// The ids of generation 0 by which the peer knew this end before the moves of an earlier release.
    pub former_identity_ids: Vec<IdentityId>,
    pub peer: PeerState,
    /// The short-lived key of the peer's mailbox, with that mailbox.
    pub advertised_key: Option<(MailboxId, AdvertisedKey)>,
    /// Whether the user has named, moved or written to the contact here. An automatic message from another
    /// conversation would reveal that its identity knows the contact.
    pub is_accepted: bool,
    /// Whether either end has written a message here.
    pub is_used: bool,
    /// Whether only a block has kept the contact from being moved to the successor of `mailbox_id`.
    pub awaits_successor: bool,
    /// When the peer wrote its latest message here. The user's choice of this conversation also advances it.
    pub last_written_at: Timestamp,
    /// Unused. It keeps the encoding of release 0.4.0.
    pub voucher_announcement: Option<(Timestamp, MessageId)>,
}

impl Conversation {
    pub(crate) fn new(
        id: ConversationId,
        identity_id: LocalIdentityId,
        mailbox_id: MailboxId,
        revision: u32,
        peer: PeerState,
    ) -> Self {
        Self {
            id,
            identity_id,
            mailbox_id,
            revision,
            route_status: RouteStatus::Unacknowledged,
            acknowledged_at: Timestamp(0),
            former_mailbox_ids: Vec::new(),
            former_identity_ids: Vec::new(),
            peer,
            advertised_key: None,
            is_accepted: false,
            is_used: false,
            awaits_successor: false,
            voucher_announcement: None,
            last_written_at: Timestamp(0),
        }
    }

    /// Returns whether the local route names `mailbox_id`, or has named it.
    pub(crate) fn has_used_mailbox(&self, mailbox_id: MailboxId) -> bool {
        self.mailbox_id == mailbox_id || self.former_mailbox_ids.contains(&mailbox_id)
    }

    pub(crate) fn is_moved(&self) -> bool {
        matches!(self.route_status, RouteStatus::Moved(_))
    }
}

impl ContactRecord {
    /// Returns the record of a stranger.
    pub(crate) fn new(id: ContactId, name: String, sender: SenderKey, conversation: Conversation) -> Self {
        Self {
            id,
            name,
            is_stranger: true,
            is_blocked: false,
            sender,
            predecessor: None,
            is_added_by_link: false,
            replaced_senders: Vec::new(),
            former_mailboxes: Vec::new(),
            claims: Vec::new(),
            reported_route: conversation.peer.last_route().copied(),
            is_conflict_reported: false,
            voucher: None,
            is_published: false,
            voucher_time: None,
            conversations: vec![conversation],
        }
    }

    /// Returns the keys of the envelopes that are delivered under this contact's name.
    pub(crate) fn list_senders(&self) -> impl Iterator<Item = SenderKey> + use<> {
        let predecessor = self.predecessor.filter(|_| matches!(self.sender, SenderKey::Identity(_)));
        std::iter::once(self.sender)
            .chain(predecessor.map(|certificate| SenderKey::Identity(certificate.identity_id())))
    }

    /// Returns the certificates whose revocation concerns this contact.
    pub(super) fn list_certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.predecessor.iter().chain([self.conversations[0].peer.certificate()])
    }

    pub(super) fn list_revocation_ids(&self) -> Vec<RevocationId> {
        self.list_certificates().map(Certificate::revocation_id).collect()
    }

    pub(super) fn has_same_index_keys(&self, other: &Self) -> bool {
        let get_id = |conversation: &Conversation| conversation.id;
        self.name == other.name
            && self.list_senders().eq(other.list_senders())
            && self.list_revocation_ids() == other.list_revocation_ids()
            && self.former_mailboxes == other.former_mailboxes
            && self.conversations.iter().map(get_id).eq(other.conversations.iter().map(get_id))
    }

    /// Returns whether the two records agree in all that a group depends on.
    pub(super) fn has_same_routes(&self, other: &Self) -> bool {
        let get_ends = |other: &Conversation| {
            (other.mailbox_id, other.revision, other.peer.last_route().copied(), other.is_accepted)
        };
        self.is_blocked == other.is_blocked
            && self.conversations.iter().map(get_ends).eq(other.conversations.iter().map(get_ends))
    }

    /// Returns the index of the conversation of new messages. Only the user, or a message that the user sees, changes it.
    /// It is the one last written to, so that a reply reveals no other identity. The owner of a published link can
    /// select only one that the user has accepted, or it could make its source write without the pseudonym.
    pub(crate) fn get_reply_index(&self) -> usize {
        let get_rank = |index: &usize| {
            let Conversation { is_accepted, last_written_at, identity_id, .. } = &self.conversations[*index];
            (self.is_published && *is_accepted, last_written_at, identity_id)
        };
        (0..self.conversations.len()).max_by_key(get_rank).expect("a contact has a conversation")
    }

    /// Returns whether the contact has last written to another identity than that of new messages.
    pub(crate) fn has_ambiguous_reply(&self) -> bool {
        let reply_time = self.get_reply_conversation().last_written_at;
        self.conversations.iter().any(|conversation| conversation.last_written_at > reply_time)
    }

    pub(crate) fn get_reply_conversation(&self) -> &Conversation {
        &self.conversations[self.get_reply_index()]
    }

    /// Makes the conversation with `index` that of new messages, until the contact writes in another.
    pub(crate) fn select_reply_conversation(&mut self, index: usize) {
        let last_time = self.conversations.iter().map(|conversation| conversation.last_written_at.0).max();
        self.conversations[index].last_written_at = Timestamp(last_time.unwrap_or(0) + 1);
    }

    pub(crate) fn find_conversation_index(&self, id: ConversationId) -> Option<usize> {
        self.conversations.iter().position(|conversation| conversation.id == id)
    }

    pub(crate) fn find_identity_index(&self, identity_id: LocalIdentityId) -> Option<usize> {
        self.conversations.iter().position(|conversation| conversation.identity_id == identity_id)
    }

    /// Returns the state that all conversations share.
    pub(crate) fn get_shared_state(&self) -> PeerState {
        self.conversations[0].peer.without_route()
    }

    /// Merges `state` into the conversation with `index`. The others get only its certificate, so that no earlier
    /// generation writes under this name anywhere, and a route redirects no identity but the one that it was sent to.
    pub(crate) fn merge_peer_state(&mut self, index: usize, state: PeerState) {
        self.conversations[index].peer = self.conversations[index].peer.merge_and_compare(state);
        let shared_state = self.conversations[index].peer.without_route();
        self.conversations
            .iter_mut()
            .for_each(|conversation| conversation.peer = conversation.peer.merge(shared_state));
    }

    /// Merges the `route` of a link that the user has added into the conversation with `index`. It decides any conflict
    /// of its generation.
    pub(crate) fn merge_added_route(&mut self, index: usize, route: SignedRoute) {
        for conversation in &mut self.conversations {
            conversation.peer = conversation.peer.resolve_conflict(route.certificate());
        }
        self.merge_peer_state(index, route.into());
    }

    /// Makes the contact stand for the identity of `route`, in all its conversations.
    pub(crate) fn replace_identity(&mut self, route: SignedRoute) {
        self.sender = SenderKey::Identity(route.certificate().identity_id());
        self.predecessor = route.endorsement().map(Endorsement::predecessor);
        for conversation in &mut self.conversations {
            (conversation.peer, conversation.advertised_key) = (route.into(), None);
        }
    }

    /// Makes the identity of `certificate` succeed the contact's generation 0, which has endorsed it.
    pub(crate) fn pin_successor(&mut self, certificate: Certificate, predecessor: Option<Certificate>) {
        self.sender = SenderKey::Identity(certificate.identity_id());
        (self.predecessor, self.is_added_by_link) = (predecessor, false);
        self.merge_peer_state(0, certificate.into());
    }

    /// Records that the identity of `route` claims to succeed this contact, unless that is known.
    pub(crate) fn insert_claim(&mut self, route: SignedRoute) {
        let id = route.certificate().identity_id();
        if self.claims.iter().all(|claim| claim.route.certificate().identity_id() != id) {
            self.claims.truncate(MAX_CLAIM_COUNT - 1);
            self.claims.push(Claim { route, status: ClaimStatus::Unreported });
        }
    }

    pub(crate) fn has_open_claim(&self) -> bool {
        self.claims.iter().any(|claim| claim.status != ClaimStatus::Resolved)
    }

    pub(crate) fn has_state_conflict(&self) -> bool {
        self.conversations.iter().any(|conversation| conversation.peer.has_conflict())
    }

    pub(crate) fn build_link(&self, route: SignedRoute) -> ContactLink {
        ContactLink { route, voucher: self.voucher, is_published: self.is_published }
    }

    /// Returns the latest link of the conversation of new messages.
    pub(crate) fn get_link(&self) -> Option<ContactLink> {
        self.get_reply_conversation().peer.last_route().map(|route| self.build_link(*route))
    }
}
