//! The two ends of an envelope. [`resolve_destination`] decides whether both exist, and [`super::consent`] whether a
//! message may use them.

use std::sync::OnceLock;

use gullwing_protocol::directory::GuardHalf;
use gullwing_protocol::identity::{Certificate, Credentials, IdentityId, RevocationId, Route, RouteProof, SignedRoute};
use gullwing_protocol::key_chain::{AdvertisedKey, KeyChain};
use gullwing_protocol::mailbox::{MailboxKeys, MailboxSecret};
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::voucher::Voucher;
use gullwing_routing::revocations::{RevocationStatus, get_revocation_status};
use rand::RngExt as _;

use super::removed_conversations;
use crate::contacts::{self, ContactRecord, Conversation, RouteStatus, SenderKey};
use crate::model::group::{RouteRank, get_route_rank};
use crate::model::ids::{ConversationId, LocalIdentityId, MailboxId};
use crate::model::peer_state::{PeerState, PeerVersion, RouteError};
use crate::routing::Router;
use crate::store::{Store, StoreError, Transaction};
use crate::{ClientError, identities};

/// All that sealing needs. Most callers only check that it exists, so whatever takes a curve operation is computed on use.
pub(crate) struct Destination {
    pub credentials: Credentials,
    sender_secret: MailboxSecret,
    sender_id: LocalIdentityId,
    sender_revision: u32,
    sender_route: OnceLock<SignedRoute>,
    /// Whether the peer has written to `sender_route`.
    pub is_route_acknowledged: bool,
    /// Whether `sender_route` replaces one that the peer may still use.
    pub is_moved: bool,
    /// Whether `sender_route` is revoked, or the peer is blocked and may lack it, so that no envelope may carry it.
    pub is_route_withheld: bool,
    pub key_chain: KeyChain,
    recipient_route: SignedRoute,
    pub recipient: MailboxKeys,
    pub recipient_key: Option<AdvertisedKey>,
    pub voucher: Option<Voucher>,
    pub version: PeerVersion,
}

impl Destination {
    pub(crate) fn get_sender_route(&self) -> &SignedRoute {
        self.sender_route.get_or_init(|| {
            self.credentials.sign_route(Route { revision: self.sender_revision, mailbox: *self.sender_secret.keys() })
        })
    }

    /// Returns whether the revision of the local route is ahead of the time, so that no envelope may carry it yet.
    pub(crate) fn is_route_ahead(&self, store: &dyn Store, router: &Router) -> Result<bool, StoreError> {
        let route = (self.sender_id, self.sender_revision);
        Ok(self.sender_revision > 0
            && !self.is_route_acknowledged
            && store.read(|transaction| identities::is_revision_ahead(transaction, route, router.now()))?)
    }

    /// Returns the identity that an envelope addresses, and the proof of its route.
    pub(crate) fn compute_recipient_fields(&self) -> (IdentityId, RouteProof) {
        (self.recipient_route.get_recipient_id(), self.recipient_route.compute_proof())
    }

    pub(crate) fn get_recipient_rank(&self) -> RouteRank {
        get_route_rank(&self.recipient_route)
    }

    pub(crate) fn derive_guard_half(&self) -> GuardHalf {
        self.sender_secret.derive_guard_half(&self.recipient)
    }

    pub(crate) fn derive_receive_half(&self, epoch: Epoch) -> GuardHalf {
        self.sender_secret.derive_receive_half(&self.recipient, epoch)
    }
}

/// Why a message may not be sealed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Hold {
    #[error("the contact is removed")]
    Removed,
    #[error("the contact is blocked")]
    Blocked,
    #[error(
        "the contact's device is revoked: wait for the announcement of its new one, or add its new link. If you have \
         recovered too, the contact lacks your new link and can announce nothing: exchange links"
    )]
    Revoked,
    #[error(
        "the contact has not told its current mailbox to the identity that this message is from: wait for its next \
         message, or add its new link with the mailbox of that identity"
    )]
    NoRoute,
    #[error("two parties claim to be the contact: verify the contact, and add its link again")]
    Conflict,
    #[error("the contact's local mailbox is erased or revoked: move the contact to another mailbox")]
    NoLocalMailbox,
    #[error(
        "the group's member list is from a backup, and may lack a removal: wait for the administrator's answer, or as the \
         administrator for another member's, or add this member again"
    )]
    RestoredGroup,
    #[error("the identity was restored: check the contact list before anything is sent")]
    Unchecked,
    #[error("the device of the group's administrator is revoked: wait for the member list of its new one")]
    RevokedAdministrator,
    #[error(
        "the administrator of the group {0:?} would give your new link to a member that you have blocked: leave the \
         group, have that member removed, or unblock it"
    )]
    BlockedMember(String),
    #[error(
        "the connection has not carried the whole file within a day, so its first chunks expire early: the recipient may \
         get it, and otherwise resend it on a faster connection"
    )]
    ExhaustedRenewals,
    /// An attempt of the message sends that instruction first.
    #[error("an earlier change of a group is not saved for the contact yet")]
    QueuedInstruction(MessageId),
    /// [`Router::look_up_revocation`] ends it, through the guards that the send will use.
    #[error("no relay has confirmed yet that the contact's device is not revoked")]
    UnknownRevocation(RevocationId, GuardHalf),
}

/// Returns whether the log is known to revoke `certificate`.
pub(crate) fn is_revoked(transaction: &mut dyn Transaction, certificate: &Certificate) -> Result<bool, StoreError> {
    Ok(get_revocation_status(transaction, &certificate.revocation_id())? == RevocationStatus::Revoked)
}

/// Returns whether the device that `contact` stands for is revoked, and no later one is known.
pub(crate) fn is_contact_revoked(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
) -> Result<bool, StoreError> {
    Ok(matches!(contact.sender, SenderKey::RevokedDevice(_))
        || contact.get_reply_conversation().peer.select_route(|certificate| is_revoked(transaction, certificate))?
            == Err(RouteError::Revoked))
}

/// Returns the conversation `id` with its contact, or with what remains of a removed one.
pub(super) fn find_conversation(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<Option<(ContactRecord, Conversation)>, StoreError> {
    let contact = match contacts::find_by_conversation(transaction, id)? {
        None => removed_conversations::get_record(transaction, id)?,
        contact => contact,
    };
    let Some(contact) = contact else { return Ok(None) };
    let conversation = contact.find_conversation_index(id).map(|index| contact.conversations[index].clone());
    Ok(conversation.map(|conversation| (contact, conversation)))
}

/// Returns how to seal an envelope in the conversation `id` now, or why none may be sealed or put.
pub(crate) fn resolve_destination(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<Result<Destination, Hold>, StoreError> {
    resolve_route(transaction, id, false)
}

/// Like [`resolve_destination`], also for a blocked contact or from a revoked mailbox if the envelope `ends_membership`.
pub(super) fn resolve_route(
    transaction: &mut dyn Transaction,
    id: ConversationId,
    ends_membership: bool,
) -> Result<Result<Destination, Hold>, StoreError> {
    let Some((contact, conversation)) = find_conversation(transaction, id)? else { return Ok(Err(Hold::Removed)) };
    let mut unknown_id = None;
    let route = conversation.peer.select_route(|certificate| {
        let status = get_revocation_status(transaction, &certificate.revocation_id())?;
        unknown_id = unknown_id.or((status == RevocationStatus::Unknown).then(|| certificate.revocation_id()));
        Ok::<_, StoreError>(status == RevocationStatus::Revoked)
    })?;
    let route = match route {
        _ if contact.is_blocked && !ends_membership => return Ok(Err(Hold::Blocked)),
        _ if contact.has_open_claim() || contact.has_state_conflict() => return Ok(Err(Hold::Conflict)),
        _ if matches!(contact.sender, SenderKey::RevokedDevice(_)) => return Ok(Err(Hold::Revoked)),
        Err(RouteError::Revoked) => return Ok(Err(Hold::Revoked)),
        Err(RouteError::Conflict) => return Ok(Err(Hold::Conflict)),
        Err(RouteError::NoRoute) => return Ok(Err(Hold::NoRoute)),
        Ok(route) => route,
    };
    let Some(secrets) = identities::get_secrets(transaction, conversation.mailbox_id)? else {
        return Ok(Err(Hold::NoLocalMailbox));
    };
    // A new generation must not name a mailbox that its thief reads.
    let is_mailbox_revoked = identities::get_binding(transaction, conversation.mailbox_id)?.is_revoked;
    if is_mailbox_revoked && !ends_membership {
        return Ok(Err(Hold::NoLocalMailbox));
    }
    if let Some(id) = unknown_id {
        return Ok(Err(Hold::UnknownRevocation(id, secrets.secret.derive_guard_half(&route.route().mailbox))));
    }
    let credentials = identities::get_identity(transaction, conversation.identity_id)?.credentials;
    let (recipient, version) = (route.route().mailbox, PeerVersion::from(route));
    Ok(Ok(Destination {
        credentials,
        sender_secret: secrets.secret,
        sender_id: conversation.identity_id,
        sender_revision: conversation.revision,
        sender_route: OnceLock::new(),
        is_route_acknowledged: conversation.route_status == RouteStatus::Acknowledged,
        is_moved: conversation.is_moved(),
        is_route_withheld: is_mailbox_revoked
            || (contact.is_blocked && conversation.route_status != RouteStatus::Acknowledged),
        recipient_route: *route,
        recipient,
        recipient_key: conversation.advertised_key.filter(|(id, _)| *id == version.mailbox_id).map(|(_, key)| key),
        // The tokens of a link's voucher would relate the identity in a group to the one that has added the link.
        voucher: contact.voucher.filter(|_| conversation.is_accepted || conversation.is_used),
        key_chain: secrets.key_chain,
        version,
    }))
}

/// Returns the route at which the user receives in `conversation`, unless its mailbox is erased.
pub(super) fn sign_own_route(
    transaction: &mut dyn Transaction,
    conversation: &Conversation,
) -> Result<Option<SignedRoute>, StoreError> {
    let credentials = identities::get_identity(transaction, conversation.identity_id)?.credentials;
    let mailbox = identities::get_secrets(transaction, conversation.mailbox_id)?.map(|secrets| *secrets.secret.keys());
    Ok(mailbox.map(|mailbox| credentials.sign_route(Route { revision: conversation.revision, mailbox })))
}

/// Returns the device and mailbox at which the peer of the conversation `id` receives, unless that device is revoked.
pub(crate) fn get_peer_version(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<Option<PeerVersion>, StoreError> {
    let Some((_, Conversation { peer, .. })) = find_conversation(transaction, id)? else { return Ok(None) };
    let Some(route) = peer.get_current_route() else { return Ok(None) };
    Ok((!is_revoked(transaction, peer.certificate())?).then(|| route.into()))
}

/// Returns whether the conversation `id` gets automatic messages: its contact is named, unblocked and accepted in it.
pub(crate) fn is_accepted(transaction: &mut dyn Transaction, id: ConversationId) -> Result<bool, StoreError> {
    let conversation = find_conversation(transaction, id)?;
    Ok(conversation
        .is_some_and(|(contact, conversation)| conversation.is_accepted && !contact.is_stranger && !contact.is_blocked))
}

pub(crate) fn get_local_identity(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<Option<LocalIdentityId>, StoreError> {
    Ok(find_conversation(transaction, id)?.map(|(_, conversation)| conversation.identity_id))
}

/// Returns the local mailboxes at which the envelopes of the conversation `id` may arrive.
pub(crate) fn list_mailbox_ids(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<Vec<MailboxId>, StoreError> {
    let Some((_, conversation)) = find_conversation(transaction, id)? else { return Ok(Vec::new()) };
    Ok([conversation.former_mailbox_ids, vec![conversation.mailbox_id]].concat())
}

/// Returns whether the conversation `id` is of the identity of the default mailbox.
pub(crate) fn is_default_identity(transaction: &mut dyn Transaction, id: ConversationId) -> Result<bool, StoreError> {
    let Some(mailbox) = identities::find_default_mailbox(transaction)? else { return Ok(false) };
    let identity_ids = identities::get_binding(transaction, mailbox.id)?.identity_ids;
    Ok(get_local_identity(transaction, id)?.is_some_and(|id| identity_ids.contains(&id)))
}

/// Returns the name of the local mailbox of the conversation `id`, which is empty once that is erased.
pub(crate) fn get_mailbox_name(transaction: &mut dyn Transaction, id: ConversationId) -> Result<String, StoreError> {
    let Some((_, conversation)) = find_conversation(transaction, id)? else { return Ok(String::new()) };
    Ok(identities::get_mailbox(transaction, conversation.mailbox_id)?.map(|mailbox| mailbox.name).unwrap_or_default())
}

/// Fails if only `contact` has selected its conversation with `index`, the user has chosen another, and either is
/// meant to be anonymous. What the user writes to that name would show the contact that both identities have one owner.
pub(crate) fn check_identity(
    transaction: &mut dyn Transaction,
    contact: &ContactRecord,
    index: usize,
) -> Result<(), ClientError> {
    let selected = &contact.conversations[index];
    if selected.is_accepted {
        return Ok(());
    }
    for chosen in contact.conversations.iter().filter(|other| other.is_accepted) {
        if contact.is_published || is_anonymous(transaction, chosen)? || is_anonymous(transaction, selected)? {
            return Err(ClientError::AmbiguousMailbox(contact.name.clone()));
        }
    }
    Ok(())
}

/// Returns whether the local mailbox of `conversation`, or one from which it was moved, is published or a pseudonym.
fn is_anonymous(transaction: &mut dyn Transaction, conversation: &Conversation) -> Result<bool, StoreError> {
    for &id in conversation.former_mailbox_ids.iter().chain([&conversation.mailbox_id]) {
        if let Some(mailbox) = identities::get_mailbox(transaction, id)?
            && (mailbox.is_published || identities::get_binding(transaction, id)?.is_pseudonym)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Records that the user writes in the conversation `id`. Fails if only the user can make that possible.
pub(crate) fn check_conversation(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), ClientError> {
    let contact = contacts::find_by_conversation(transaction, id)?;
    let mut contact = contact.ok_or_else(|| ClientError::UnknownContact(String::new()))?;
    if contact.is_blocked {
        return Err(ClientError::BlockedContact(contact.name));
    }
    let index = contact.find_conversation_index(id).expect("the index names the conversation's contact");
    if contact.has_ambiguous_reply() {
        return Err(ClientError::AmbiguousMailbox(contact.name));
    }
    check_identity(transaction, &contact, index)?;
    let conversation = &mut contact.conversations[index];
    let mailbox = identities::get_mailbox(transaction, conversation.mailbox_id)?;
    if mailbox.is_none_or(|mailbox| mailbox.last_epoch.is_some_and(|epoch| epoch < router.get_current_epoch()))
        || identities::get_binding(transaction, conversation.mailbox_id)?.is_revoked
    {
        return Err(ClientError::ContactWithoutMailbox(contact.name));
    }
    if !(conversation.is_accepted && conversation.is_used) {
        (conversation.is_accepted, conversation.is_used) = (true, true);
        contacts::save_contact(transaction, &contact)?;
    }
    Ok(())
}

/// Returns a new conversation with `sender`, in which `identity_id` receives at `mailbox_id`.
pub(crate) fn create_conversation(
    router: &Router,
    transaction: &mut dyn Transaction,
    (sender, peer): (SenderKey, PeerState),
    (identity_id, mailbox_id): (LocalIdentityId, MailboxId),
) -> Result<Conversation, StoreError> {
    // It must replace any route that the peer has from a removed conversation.
    let revision = identities::issue_route(transaction, (identity_id, mailbox_id), None)?;
    let id = ConversationId(router.fork_rng().random());
    let mut conversation = Conversation::new(id, identity_id, mailbox_id, revision, peer);
    let early_state = contacts::take_early_state(transaction, (sender, identity_id))?;
    conversation.peer = early_state.map_or(peer, |state| peer.merge(state));
    Ok(conversation)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messaging::accept::tests::create_client;

    #[test]
    fn a_destination_signs_its_route_only_on_use() {
        let client = create_client(&[]);
        let resolve_conversation = |transaction: &mut dyn Transaction| {
            let conversation = contacts::find_contact(transaction, "bob")?.get_reply_conversation().clone();
            let destination = resolve_destination(transaction, conversation.id)?.unwrap();
            Ok::<_, ClientError>((destination, sign_own_route(transaction, &conversation)?))
        };
        let (destination, expected_route) = client.store().read(resolve_conversation).unwrap();
        assert!(destination.sender_route.get().is_none());
        assert_eq!(Some(*destination.get_sender_route()), expected_route);
    }
}
