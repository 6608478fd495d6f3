//! Who sent an envelope. It depends on the envelope, the contacts and the revocation log, and is never revised.

use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::identity::{Certificate, IdentityId, RevocationId};
use gullwing_protocol::message::PartFormat;
use gullwing_protocol::time::Epoch;
use gullwing_routing::revocations::{
    RevocationStatus, get_generation_status, get_upgrade_epoch, list_unknown_revocations,
};

use super::routes::{is_contact_revoked, is_revoked};
use crate::contacts::{self, Claim, ClaimStatus, ContactRecord, Conversation, FormerMailbox, RouteStatus, SenderKey};
use crate::groups;
use crate::identities::{self, Binding, ProvenRoute};
use crate::model::attribution::{AttributedEnvelope, Attribution};
use crate::model::ids::{ConversationId, LocalIdentityId, MailboxId};
use crate::store::{StoreError, Transaction};

/// The result of [`identify_sender`].
pub(super) struct IdentifiedSender {
    pub attribution: Attribution,
    pub key: SenderKey,
    /// The contact under whose name the envelope is delivered, if it exists.
    pub contact: Option<ContactRecord>,
    pub relation: Relation,
    /// The local identity that receives the envelope.
    pub identity_id: LocalIdentityId,
    /// Its route to which the envelope is sealed, if the envelope proves one.
    pub proven_route: Option<ProvenRoute>,
    /// That identity's conversation with the contact whose device has sent the envelope, even if the device is revoked.
    pub owner_conversation_id: Option<ConversationId>,
}

/// How the identity of an envelope relates to the contacts.
pub(super) enum Relation {
    /// It is that of [`IdentifiedSender::contact`], or of a new stranger.
    Same,
    /// It becomes that of [`IdentifiedSender::contact`], whose generation 0 has endorsed it.
    Successor,
    /// It becomes that of this contact too, but the envelope's device is revoked.
    RevokedSuccessor(Box<ContactRecord>),
    /// It claims to succeed this contact, and only the user can decide that.
    Claimant(Box<ContactRecord>),
    /// [`IdentifiedSender::contact`] had it before a move of an earlier release.
    LegacyPredecessor,
    /// It becomes that of [`IdentifiedSender::contact`], which has left these mailboxes under an earlier release.
    LegacySuccessor(Vec<FormerMailbox>),
}

/// Returns the mailbox that has sent `envelope`, if an earlier release sealed it.
pub(super) fn get_legacy_mailbox(envelope: &OpenedEnvelope) -> Option<MailboxId> {
    envelope.route.filter(|_| envelope.part.format == PartFormat::Legacy).map(|route| (&route.route().mailbox).into())
}

/// Returns whether a move in an envelope of `epoch` counts, which it does up to the network's upgrade.
pub(super) fn precedes_upgrade(transaction: &mut dyn Transaction, epoch: Epoch) -> Result<bool, StoreError> {
    Ok(get_upgrade_epoch(transaction)?.is_some_and(|upgrade_epoch| epoch <= upgrade_epoch))
}

fn find_owner(
    transaction: &mut dyn Transaction,
    certificate: &Certificate,
) -> Result<Option<ContactRecord>, StoreError> {
    contacts::find_by_sender(transaction, SenderKey::Identity(certificate.identity_id()))
}

/// Decides who sent `envelope`, which arrived in the mailbox `mailbox_id` for `epoch`. Changes nothing.
pub(super) fn identify_sender(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    epoch: Epoch,
    envelope: &OpenedEnvelope,
) -> Result<IdentifiedSender, StoreError> {
    let (certificate, binding) = (&envelope.certificate, identities::get_binding(transaction, mailbox_id)?);
    let owner = find_owner(transaction, certificate)?;
    let is_device_revoked = is_device_revoked(transaction, certificate, owner.as_ref())?;
    let (owner, relation) = match get_legacy_mailbox(envelope) {
        _ if owner.as_ref().is_some_and(|owner| !owner.is_stranger) => (owner, Relation::Same),
        Some(_) if is_device_revoked || !precedes_upgrade(transaction, epoch)? => (owner, Relation::Same),
        Some(sender_id) => {
            relate_legacy_mailbox(transaction, (mailbox_id, &binding), epoch, envelope, sender_id, owner)?
        }
        None => relate_endorsement(transaction, envelope, owner)?,
    };
    let recipient_id = match find_recipient(transaction, (mailbox_id, &binding), envelope.recipient_id, owner.as_ref())?
    {
        None => find_group_recipient(transaction, mailbox_id, envelope)?,
        recipient_id => recipient_id,
    };
    let proven = find_proven_route(transaction, mailbox_id, envelope, (recipient_id, owner.as_ref()))?;
    let (recipient_id, proven_route) = proven.map_or((recipient_id, None), |(id, route)| (Some(id), Some(route)));
    let identity_key = SenderKey::Identity(certificate.identity_id());
    let key = match recipient_id {
        _ if is_device_revoked => SenderKey::RevokedDevice(*certificate),
        None => select_misaddressed_key(transaction, envelope)?,
        Some(_) => identity_key,
    };
    let mut is_blocked = match (&owner, &relation) {
        (_, Relation::Claimant(contact)) if contact.is_blocked => true,
        (Some(owner), _) => contacts::is_contact_blocked(transaction, owner)?,
        (None, _) => {
            let predecessor = envelope.endorsement.map(|endorsement| endorsement.predecessor().identity_id());
            contacts::is_sender_blocked(transaction, identity_key)?
                || predecessor
                    .map_or(Ok(false), |id| contacts::is_sender_blocked(transaction, SenderKey::Identity(id)))?
        }
    };
    let identity_id = recipient_id.unwrap_or(binding.get_identity_id());
    let owner_conversation_id =
        owner.as_ref().and_then(|owner| Some(owner.conversations[owner.find_identity_index(recipient_id?)?].id));
    let (contact, relation) = if key == identity_key {
        (owner, relation)
    } else {
        is_blocked |= contacts::is_sender_blocked(transaction, key)?;
        // A contact that is still at an unrevoked generation 0 writes to the revoked device, which has that key too.
        let relation = match (owner, relation) {
            (Some(owner), Relation::Successor) if is_device_revoked => Relation::RevokedSuccessor(owner.into()),
            (_, Relation::Claimant(contact))
                if is_device_revoked
                    && contact.predecessor.is_none()
                    && !is_contact_revoked(transaction, &contact)? =>
            {
                Relation::Claimant(contact)
            }
            _ => Relation::Same,
        };
        (contacts::find_by_sender(transaction, key)?, relation)
    };
    let attribution = match &contact {
        _ if is_blocked => Attribution::Blocked,
        _ if binding.is_revoked => Attribution::Forgeable,
        _ if is_device_revoked => Attribution::RevokedDevice,
        Some(contact) if !contact.is_stranger => Attribution::Contact,
        _ => Attribution::Stranger,
    };
    Ok(IdentifiedSender { attribution, key, contact, relation, identity_id, proven_route, owner_conversation_id })
}

/// Returns an id of unknown status that may revoke the sender of `envelope`, if [`identify_sender`] would give it a
/// contact's name, or it writes to a stored group. That includes an unlisted sender, because the list may follow.
pub(super) fn find_unknown_revocation(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    epoch: Epoch,
    envelope: &OpenedEnvelope,
) -> Result<Option<RevocationId>, StoreError> {
    let is_unknown = get_generation_status(transaction, &envelope.certificate)? == RevocationStatus::Unknown;
    if !is_unknown && list_unknown_revocations(transaction)?.is_empty() {
        return Ok(None);
    }
    let IdentifiedSender { attribution, contact, .. } = identify_sender(transaction, mailbox_id, epoch, envelope)?;
    let needs_status = match (attribution, envelope.part.header.group_id) {
        (Attribution::Contact, _) => true,
        (Attribution::Stranger, Some(group_id)) => groups::get_name(transaction, group_id)?.is_some(),
        _ => false,
    };
    let known_certificate = contact.map(|contact| *contact.get_shared_state().certificate());
    for certificate in known_certificate.into_iter().chain([envelope.certificate]).filter(|_| needs_status) {
        if get_generation_status(transaction, &certificate)? == RevocationStatus::Unknown {
            return Ok(Some(certificate.revocation_id()));
        }
    }
    Ok(None)
}

/// Returns whether the sender of `received` claims to succeed a contact, and the user has not decided that.
pub(super) fn is_open_claimant(
    transaction: &mut dyn Transaction,
    received: &AttributedEnvelope<'_>,
) -> Result<bool, StoreError> {
    let endorsement = received.envelope.endorsement.filter(|_| received.attribution == Attribution::Stranger);
    let Some(endorsement) = endorsement else { return Ok(false) };
    let id = received.envelope.certificate.identity_id();
    let is_open =
        |claim: &Claim| claim.status != ClaimStatus::Resolved && claim.route.certificate().identity_id() == id;
    Ok(find_owner(transaction, &endorsement.predecessor())?.is_some_and(|contact| contact.claims.iter().any(is_open)))
}

/// Returns whether the log or the state of its `owner` rules out the device of `certificate`.
fn is_device_revoked(
    transaction: &mut dyn Transaction,
    certificate: &Certificate,
    owner: Option<&ContactRecord>,
) -> Result<bool, StoreError> {
    let Some(state) = owner.map(ContactRecord::get_shared_state) else { return is_revoked(transaction, certificate) };
    // A recovery without a backup cannot revoke generation 0, which the device of generation 1 also has.
    let precedes_state = certificate.generation() < state.certificate().generation();
    Ok(state.supersedes(certificate)
        || is_revoked(transaction, certificate)?
        || (precedes_state && is_revoked(transaction, state.certificate())?))
}

/// Returns the local identity whose route to `mailbox_id` the sender of `envelope` has, which only that identity can
/// have signed. It is `known_id`, if that is given.
fn find_proven_route(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    envelope: &OpenedEnvelope,
    (known_id, sender): (Option<LocalIdentityId>, Option<&ContactRecord>),
) -> Result<Option<(LocalIdentityId, ProvenRoute)>, StoreError> {
    let Some(proof) = envelope.route_proof else { return Ok(None) };
    let identity = match known_id {
        Some(id) => identities::find_identity(transaction, id)?,
        None => identities::list_identities(transaction)?
            .into_iter()
            .find(|identity| identity.has_public_id(envelope.recipient_id)),
    };
    let Some(identity) = identity else { return Ok(None) };
    // Most envelopes repeat the acknowledged route. Its proof needs no signature, unless two generations have that route.
    let is_acknowledged = |other: &Conversation| {
        (other.identity_id, other.mailbox_id, other.revision) == (identity.id, mailbox_id, proof.revision)
            && other.route_status == RouteStatus::Acknowledged
    };
    if (proof.revision > 0 || identity.predecessor.is_none())
        && sender.is_some_and(|contact| contact.conversations.iter().any(is_acknowledged))
    {
        return Ok(Some((identity.id, ProvenRoute { revision: Some(proof.revision), has_current_certificate: true })));
    }
    Ok(identities::verify_route_proof(transaction, (&identity, mailbox_id), proof)?.map(|route| (identity.id, route)))
}

/// Returns the key of a misaddressed `envelope`. A sender keeps it when it creates a recovery code, as it does its streams.
fn select_misaddressed_key(
    transaction: &mut dyn Transaction,
    envelope: &OpenedEnvelope,
) -> Result<SenderKey, StoreError> {
    let predecessor = envelope.endorsement.filter(|_| envelope.certificate.generation() == 1);
    match predecessor.map(|endorsement| SenderKey::Misaddressed(endorsement.predecessor().identity_id())) {
        Some(key) if contacts::find_by_sender(transaction, key)?.is_some() => Ok(key),
        _ => Ok(SenderKey::Misaddressed(envelope.certificate.identity_id())),
    }
}

/// Returns the local identity that `recipient_id` names, if the sender can know that it receives in the mailbox. Any
/// other is treated like a foreign one, so that nobody can test whether two identities have one owner.
fn find_recipient(
    transaction: &mut dyn Transaction,
    (mailbox_id, binding): (MailboxId, &Binding),
    recipient_id: IdentityId,
    sender: Option<&ContactRecord>,
) -> Result<Option<LocalIdentityId>, StoreError> {
    let conversations = sender.iter().flat_map(|contact| &contact.conversations);
    let conversations = Vec::from_iter(conversations.filter(|conversation| conversation.has_used_mailbox(mailbox_id)));
    if let Some(conversation) = conversations.iter().find(|other| other.former_identity_ids.contains(&recipient_id)) {
        return Ok(Some(conversation.identity_id));
    }
    for id in conversations.iter().map(|conversation| &conversation.identity_id).chain(&binding.identity_ids) {
        if identities::get_identity(transaction, *id)?.has_public_id(recipient_id) {
            return Ok(Some(*id));
        }
    }
    Ok(None)
}

/// Returns the local identity of the group of `envelope`, if its administrator has passed on a route of that identity to
/// `mailbox_id`. A new member's message can arrive before the update that creates its conversation.
fn find_group_recipient(
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    envelope: &OpenedEnvelope,
) -> Result<Option<LocalIdentityId>, StoreError> {
    let group = envelope.part.header.group_id.map_or(Ok(None), |id| groups::get_group(transaction, id))?;
    let Some(group) = group.filter(|group| group.mailbox_id == mailbox_id) else { return Ok(None) };
    let identity = identities::find_identity(transaction, group.identity_id)?;
    Ok(identity.filter(|identity| identity.has_public_id(envelope.recipient_id)).map(|identity| identity.id))
}

/// Applies the endorsement of an identity that has no contact, or only the `stranger`. The first successor of a
/// generation 0 is pinned, unless that is revoked: its thief can endorse as well as its owner.
fn relate_endorsement(
    transaction: &mut dyn Transaction,
    envelope: &OpenedEnvelope,
    stranger: Option<ContactRecord>,
) -> Result<(Option<ContactRecord>, Relation), StoreError> {
    let Some(predecessor) = envelope.endorsement.map(|endorsement| endorsement.predecessor()) else {
        return Ok((stranger, Relation::Same));
    };
    let stranger_id = stranger.as_ref().map(|stranger| stranger.id);
    let Some(contact) = find_owner(transaction, &predecessor)?.filter(|contact| Some(contact.id) != stranger_id) else {
        return Ok((stranger, Relation::Same));
    };
    Ok(match contact.predecessor {
        None if stranger.is_none() && !is_revoked(transaction, &predecessor)? => (Some(contact), Relation::Successor),
        Some(_) if contact.is_added_by_link => (stranger, Relation::Same),
        _ => (stranger, Relation::Claimant(contact.into())),
    })
}

/// Applies the moves in an envelope of an earlier release, whose mailbox `sender_id` has no contact, or only the
/// `stranger`. They are followed only from the latest known mailbox, and only if that is a contact's current one.
fn relate_legacy_mailbox(
    transaction: &mut dyn Transaction,
    (mailbox_id, binding): (MailboxId, &Binding),
    epoch: Epoch,
    envelope: &OpenedEnvelope,
    sender_id: MailboxId,
    stranger: Option<ContactRecord>,
) -> Result<(Option<ContactRecord>, Relation), StoreError> {
    let header = &envelope.part.header;
    let last_sequence = header.previous.map_or(0, |previous| previous.sequence);
    let (mut moved, mut former_mailboxes) = ((stranger, Relation::Same), Vec::new());
    for keys in envelope.former_senders.iter().filter(|keys| MailboxId::from(*keys) != sender_id) {
        former_mailboxes.push(FormerMailbox { id: keys.into(), last_epoch: epoch, last_sequence });
        if let Some(contact) = contacts::find_by_former_mailbox(transaction, keys.into())? {
            // A proof is repeated in later envelopes and epochs.
            if moved.0.as_ref().is_none_or(|stranger| stranger.id != contact.id)
                && contact.former_mailboxes.iter().all(|former| former.id != sender_id)
            {
                moved.1 = Relation::Claimant(contact.into());
            }
            break;
        }
        let certificate = Certificate::from_mailbox(keys);
        if let Some(contact) = find_owner(transaction, &certificate)? {
            // Following a notice in another mailbox would show that both have one owner.
            let is_followed = contact.predecessor.is_none()
                && contact.get_reply_conversation().has_used_mailbox(mailbox_id)
                && !binding.is_revoked
                && !is_revoked(transaction, &certificate)?;
            match is_followed {
                true => moved = (Some(contact), Relation::LegacySuccessor(former_mailboxes)),
                false => moved.1 = Relation::Claimant(contact.into()),
            }
            break;
        }
    }
    let precedes_move = |former: &FormerMailbox| {
        former.id == sender_id
            && epoch <= former.last_epoch
            && header.sequence.max(last_sequence) <= former.last_sequence
    };
    // A stranger that has left the mailbox may be the contact whose move to it arrives only now.
    let is_named_move = matches!(moved, (Some(ContactRecord { is_stranger: false, .. }), Relation::LegacySuccessor(_)));
    let former_owner = contacts::find_by_former_mailbox(transaction, sender_id)?.filter(|owner| {
        (owner.is_blocked || owner.former_mailboxes.iter().any(precedes_move)) && !(owner.is_stranger && is_named_move)
    });
    Ok(former_owner.map_or(moved, |owner| (Some(owner), Relation::LegacyPredecessor)))
}
