//! The transaction that turns a decrypted envelope into a contact's state, a history entry and events.

use gullwing_delivery::inbox::{Acceptance, ReceivedEnvelope};
use gullwing_protocol::identity::VouchedStream;
use gullwing_protocol::message::MessageKind;

use super::attribution::{IdentifiedSender, Relation, identify_sender};
use super::file_reception::shares::admit_part;
use super::messages::CompletedMessage;
use super::outbox::shared_values;
use super::reassembly::PartialMessage;
use super::{
    announcements, contact_changes, content, file_reception, headers, legacy_moves, moves, reassembly, routes,
};
use crate::contacts::{self, ContactRecord, SenderKey};
use crate::conversations::{ConversationLog, record_blocked_streams};
use crate::identities::ProvenRoute;
use crate::model::attribution::{AttributedEnvelope, Attribution};
use crate::model::event::Event;
use crate::model::ids::MailboxId;
use crate::model::peer_state::PeerState;
use crate::model::stream::FINAL_REPEAT_AGE;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::{identities, received_ids};

/// Applies `received`, which arrived in the mailbox `mailbox_id`, and adds the events to emit after the commit.
pub(crate) fn accept_envelope(
    router: &Router,
    transaction: &mut dyn Transaction,
    mailbox_id: MailboxId,
    received: &ReceivedEnvelope<'_>,
    events: &mut Vec<Event>,
) -> Result<Acceptance, StoreError> {
    // A concurrent poll may have erased the mailbox with its last epoch.
    let Some(mailbox) = identities::get_mailbox(transaction, mailbox_id)? else {
        return Ok(Acceptance { has_delivered: false, is_complete: false, related_mailbox_ids: Vec::new() });
    };
    let (envelope, epoch, part) = (received.content, received.epoch, &received.content.part);
    if let Some(route) = &envelope.route {
        contacts::convert_mailbox_block(transaction, route)?;
        contacts::convert_former_mailbox(transaction, route)?;
    }
    let sender = identify_sender(transaction, mailbox_id, epoch, envelope)?;
    let IdentifiedSender { attribution, identity_id, owner_conversation_id, .. } = sender;
    let is_device_revoked = matches!(sender.key, SenderKey::RevokedDevice(_));
    legacy_moves::save_early_move(transaction, &sender, mailbox_id, epoch, envelope)?;

    let (id, is_content) = (part.seed.derive_id(), part.kind.is_content());
    let is_new_content = is_content && !received_ids::is_message_delivered(transaction, id)?;
    // After an unblock, only a message that its sender's user has sent again is delivered, and no final repeat.
    let written_epoch = router.genesis().parameters.calendar.get_epoch(part.sent_at);
    let is_blocked = attribution == Attribution::Blocked
        || (written_epoch + FINAL_REPEAT_AGE - 1 <= epoch
            && received_ids::is_message_blocked(transaction, mailbox_id, id)?);
    if is_blocked && is_new_content {
        received_ids::record_blocked_id(transaction, mailbox_id, id)?;
    }
    let partial = (is_content && !is_blocked).then(|| reassembly::collect_parts(transaction, mailbox_id, received));
    let partial = partial.transpose()?;
    let message = partial.as_ref().and_then(|partial| partial.join_parts(part.part_count));
    let delivered_id = message
        .as_ref()
        .map_or(Ok(None), |(_, body)| file_reception::record_arrival(transaction, identity_id, part, body))?;
    let is_visible = delivered_id.is_some() || (is_new_content && !is_blocked);
    let mut attributed = AttributedEnvelope {
        envelope,
        mailbox_id,
        identity_id,
        epoch,
        attribution,
        conversation_id: None,
        is_complete: message.is_some(),
        delivered_id,
    };
    let contact = update_contact(router, transaction, sender, &attributed, is_visible, events)?;
    let conversation = contact.as_ref().map(|(contact, index)| &contact.conversations[*index]);
    attributed.conversation_id = match attribution {
        Attribution::RevokedDevice => owner_conversation_id,
        Attribution::Blocked if is_device_revoked => owner_conversation_id,
        _ => conversation.map(|conversation| conversation.id),
    };
    if let Some(id) = attributed.conversation_id.filter(|_| !is_content && attribution.is_verified())
        && let Some(streams) = VouchedStream::decode_list(&part.body)
    {
        let mut log = ConversationLog::load(transaction, id)?;
        log.record_vouched_streams(transaction, envelope.certificate.generation(), streams)?;
        log.save(transaction)?;
    }
    let is_forked = headers::apply_header(router, transaction, &attributed, events)?;

    let mut is_kept = true;
    if let Some(partial) = partial {
        let partial = PartialMessage { contact_id: contact.as_ref().map(|(contact, _)| contact.id), ..partial };
        reassembly::save_parts(transaction, mailbox_id, envelope, &partial)?;
        if let Some((contact, index)) = &contact {
            let (conversation_id, mailbox, received) = (contact.conversations[*index].id, mailbox.name, attributed);
            let (id, (envelope_ids, body)) = (delivered_id.unwrap_or(id), message.unwrap_or_default());
            let message =
                CompletedMessage { id, contact, conversation_id, mailbox, received, is_forked, envelope_ids, body };
            is_kept = admit_part(router, transaction, &message, partial.get_first_part(), events)?;
            if is_kept && delivered_id.is_some() {
                content::apply_content(router, transaction, message, events)?;
            }
        }
    }
    if let Some(id) = attributed.conversation_id.filter(|_| attribution.is_verified()) {
        shared_values::record_peer_part(router, transaction, id, part)?;
    } else if let Some(id) = attributed.conversation_id
        && contact.as_ref().is_some_and(|(contact, _)| contact.is_blocked)
        && !is_device_revoked
        && !identities::get_binding(transaction, mailbox_id)?.is_revoked
    {
        shared_values::record_blocked_part(router, transaction, id, part)?;
    }
    // A contact that was moved to this mailbox knows that it has the owner of the earlier ones.
    let conversation =
        conversation.filter(|conversation| attribution.is_verified() && conversation.mailbox_id == mailbox_id);
    Ok(Acceptance {
        has_delivered: delivered_id.is_some(),
        is_complete: match part.kind {
            // An earlier copy may have been erased.
            MessageKind::FILE | MessageKind::FILE_CHUNK => attributed.is_complete && is_kept,
            _ => !is_content || received_ids::is_message_delivered(transaction, id)?,
        },
        related_mailbox_ids: conversation
            .map(|conversation| conversation.former_mailbox_ids.clone())
            .unwrap_or_default(),
    })
}

/// Merges the envelope's certificate and route into the contact of `sender`. Creates a stranger if the user will see the
/// envelope, as `is_visible` says, or a claim. Returns the saved contact and the index of the conversation.
fn update_contact(
    router: &Router,
    transaction: &mut dyn Transaction,
    IdentifiedSender { key, contact, relation, proven_route, .. }: IdentifiedSender,
    attributed: &AttributedEnvelope<'_>,
    is_visible: bool,
    events: &mut Vec<Event>,
) -> Result<Option<(ContactRecord, usize)>, StoreError> {
    let &AttributedEnvelope { envelope, mailbox_id, identity_id, epoch, attribution, .. } = attributed;
    let predecessor = envelope.endorsement.map(|endorsement| endorsement.predecessor());
    // A restored store learns of the routes that its backup lacks.
    if let Some(revision) = proven_route.and_then(|route| route.revision) {
        identities::record_route(transaction, (identity_id, mailbox_id), revision)?;
    }
    // The certificate and the route are signed, so they count even if the rest of the envelope may be forged.
    let mut state = envelope.route.map_or(envelope.certificate.into(), PeerState::from);
    if attribution != Attribution::Forgeable {
        state = state.with_activity(envelope.route_revision, epoch);
    }
    if let Relation::RevokedSuccessor(owner) = &relation {
        let mut owner = ContactRecord::clone(owner);
        owner.pin_successor(envelope.certificate, predecessor);
        contact_changes::save_changes(transaction, &mut owner, events)?;
    }
    let is_claim =
        matches!(relation, Relation::Claimant(_)) && envelope.route.is_some() && attribution != Attribution::Blocked;
    let mut contact = match contact {
        Some(contact) => contact,
        None if is_visible || is_claim => {
            let conversation =
                routes::create_conversation(router, transaction, (key, state), (identity_id, mailbox_id))?;
            let mut stranger = contacts::create_stranger(transaction, key, conversation)?;
            // The link of a revoked generation 0 must not lead to a successor that its thief may have endorsed.
            let is_pinned = matches!(relation, Relation::Same)
                && !predecessor.map_or(Ok(false), |certificate| routes::is_revoked(transaction, &certificate))?;
            stranger.predecessor = predecessor.filter(|_| is_pinned || matches!(key, SenderKey::RevokedDevice(_)));
            stranger
        }
        None => {
            if envelope.route.is_some() && attribution != Attribution::Blocked {
                contacts::save_early_state(transaction, (key, identity_id), epoch, state)?;
            } else if attribution == Attribution::Blocked {
                let sender_id = predecessor.unwrap_or(envelope.certificate).identity_id();
                record_blocked_streams(transaction, (identity_id, sender_id), [envelope.part.header.stream_id])?;
            }
            return Ok(None);
        }
    };
    match (&relation, envelope.route) {
        (Relation::Successor, _) => contact.pin_successor(envelope.certificate, predecessor),
        (Relation::LegacyPredecessor, _) => state = contact.get_shared_state(),
        (Relation::LegacySuccessor(former_mailboxes), Some(route)) => {
            let first_move = (former_mailboxes.clone(), route);
            legacy_moves::apply_moves(router, transaction, &mut contact, mailbox_id, first_move)?;
            if contact.sender != key {
                state = contact.get_shared_state();
            }
        }
        _ => {}
    }
    let index = match contact.find_identity_index(identity_id) {
        Some(index) => index,
        None => {
            let peer = (key, contact.get_shared_state());
            contact.conversations.push(routes::create_conversation(
                router,
                transaction,
                peer,
                (identity_id, mailbox_id),
            )?);
            contact.conversations.len() - 1
        }
    };
    contact.merge_peer_state(index, state);
    let needs_announcement = match attribution {
        // The route that a blocked peer proves is still the one that it uses after its block.
        Attribution::Blocked
            if proven_route.is_some() && !identities::get_binding(transaction, mailbox_id)?.is_revoked =>
        {
            let (conversation, written_at) =
                (&mut contact.conversations[index], envelope.part.sent_at.min(router.now()));
            moves::record_used_route(router, transaction, conversation, (attributed, proven_route), written_at)?
        }
        Attribution::Forgeable | Attribution::Blocked => false,
        _ => record_envelope(router, transaction, &mut contact, index, (attributed, proven_route))?,
    };
    contact_changes::save_changes(transaction, &mut contact, events)?;
    if needs_announcement {
        announcements::queue_announcement(router, transaction, contact.conversations[index].id, true)?;
    }
    if let (Relation::Claimant(mut claimed), Some(route), true) = (relation, envelope.route, is_claim) {
        claimed.insert_claim(route);
        contact_changes::save_changes(transaction, &mut claimed, events)?;
    }
    Ok(Some((contact, index)))
}

/// Records what an authentic envelope shows about the conversation with `index`. Returns whether the peer needs an
/// announcement of the local route.
fn record_envelope(
    router: &Router,
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    index: usize,
    received @ (attributed, _): (&AttributedEnvelope<'_>, Option<ProvenRoute>),
) -> Result<bool, StoreError> {
    let &AttributedEnvelope { envelope, epoch, delivered_id, .. } = attributed;
    let conversation = &mut contact.conversations[index];
    // A key chain belongs to one mailbox, so the key counts only if the envelope is from the current route's.
    if let Some(route) = conversation.peer.get_current_route().map(|route| *route.route())
        && envelope
            .route
            .map_or(envelope.route_revision == route.revision, |other| other.route().mailbox == route.mailbox)
        && let Some(key) = envelope.advertised_key.filter(|key| key.is_valid_in(epoch))
    {
        let peer_mailbox_id = MailboxId::from(&route.mailbox);
        let previous_key = conversation.advertised_key.filter(|(id, _)| *id == peer_mailbox_id);
        conversation.advertised_key =
            previous_key.into_iter().chain([(peer_mailbox_id, key)]).max_by_key(|(_, key)| key.last_epoch);
    }
    let written_at = envelope.part.sent_at.min(router.now());
    // Only a direct message that the user reads may select the identity of the user's replies.
    let is_shown = ![MessageKind::INSTRUCTION, MessageKind::FILE_CHUNK].contains(&envelope.part.kind);
    if delivered_id.is_some() && is_shown && envelope.part.header.group_id.is_none() {
        (conversation.is_used, conversation.last_written_at) = (true, conversation.last_written_at.max(written_at));
    }
    moves::record_used_route(router, transaction, conversation, received, written_at)
}

#[cfg(test)]
pub(crate) mod tests;
