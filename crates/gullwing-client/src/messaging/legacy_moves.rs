//! Follows the moves that envelopes of earlier releases prove, in whichever order those are opened.
//!
//! Format 2 proves only the latest move. A proof from a mailbox that no contact has yet is therefore kept, and applied as
//! if it had arrived just after the move to that mailbox. Its author could have chosen that order, so it gains nothing.

use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::identity::SignedRoute;
use gullwing_protocol::time::Epoch;

use super::attribution::{IdentifiedSender, Relation, get_legacy_mailbox, precedes_upgrade};
use super::contact_changes::merge_stranger;
use super::routes::is_revoked;
use crate::contacts::{self, ContactRecord, FormerMailbox, SenderKey};
use crate::identities;
use crate::model::attribution::Attribution;
use crate::model::ids::MailboxId;
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};

/// Each local mailbox and former sender, with its moves in the order of their arrival.
const EARLY_MOVES: Table<[MailboxId; 2], Vec<(FormerMailbox, SignedRoute)>> = Table::local("early_legacy_moves");
/// The move that is followed, and one that contradicts it.
const MAX_MOVE_COUNT: usize = 2;

/// Keeps the latest move that a stranger's `envelope` proves to the local mailbox `mailbox_id`, or a contact's return
/// from a mailbox that it is not yet known to have had.
pub(super) fn save_early_move(
    transaction: &mut dyn Transaction,
    sender: &IdentifiedSender,
    mailbox_id: MailboxId,
    epoch: Epoch,
    envelope: &OpenedEnvelope,
) -> Result<(), StoreError> {
    let (Some(keys), Some(route)) = (envelope.former_senders.first(), envelope.route) else { return Ok(()) };
    let is_early = match (sender.attribution, &sender.relation, &sender.contact) {
        (Attribution::Stranger, ..) => matches!(sender.key, SenderKey::Identity(_)),
        (Attribution::Contact, Relation::Same, Some(contact)) => {
            contact.former_mailboxes.iter().all(|former| former.id != keys.into())
        }
        _ => false,
    };
    if !is_early
        || get_legacy_mailbox(envelope).is_none_or(|id| id == keys.into())
        || !precedes_upgrade(transaction, epoch)?
    {
        return Ok(());
    }
    let last_sequence = envelope.part.header.previous.map_or(0, |previous| previous.sequence);
    let former = FormerMailbox { id: keys.into(), last_epoch: epoch, last_sequence };
    let mut moves = EARLY_MOVES.get(transaction, &[mailbox_id, former.id])?.unwrap_or_default();
    if moves.len() < MAX_MOVE_COUNT && moves.iter().all(|(_, other)| *other != route) {
        moves.push((former, route));
        EARLY_MOVES.put(transaction, &[mailbox_id, former.id], &moves)?;
    }
    Ok(())
}

/// Moves `contact` from `former_mailboxes` to `route`, and on through the early moves that `mailbox_id` has received.
pub(super) fn apply_moves(
    router: &Router,
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    mailbox_id: MailboxId,
    (former_mailboxes, route): (Vec<FormerMailbox>, SignedRoute),
) -> Result<(), StoreError> {
    let mut next_move = Some((former_mailboxes, route));
    while let Some((former_mailboxes, route)) = next_move.take() {
        let sender_id = MailboxId::from(&route.route().mailbox);
        let last_sequence = former_mailboxes.first().map_or(0, |former| former.last_sequence);
        contact.former_mailboxes.retain(|former| former.id != sender_id);
        contact.former_mailboxes.extend(former_mailboxes);
        contact.replace_identity(route);
        if let Some(stranger) =
            contacts::find_by_sender(transaction, contact.sender)?.filter(|other| other.id != contact.id)
        {
            join_stranger(router, transaction, contact, stranger)?;
        }
        if contact.is_stranger {
            break;
        }
        let is_followed = contact.predecessor.is_none() && !is_revoked(transaction, route.certificate())?;
        let moves = EARLY_MOVES.get(transaction, &[mailbox_id, sender_id])?;
        EARLY_MOVES.delete(transaction, &[mailbox_id, sender_id])?;
        for (former, target) in moves.into_iter().flatten() {
            let key = SenderKey::Identity(target.certificate().identity_id());
            let is_obsolete = match contacts::find_by_sender(transaction, key)? {
                // A return after fewer messages than this move has ended an earlier stay in the mailbox.
                Some(owner) if owner.id == contact.id => former.last_sequence < last_sequence,
                // No move takes the identity of another named contact.
                owner => owner.is_some_and(|owner| !owner.is_stranger),
            };
            if is_obsolete {
                continue;
            }
            match next_move {
                None if is_followed => next_move = Some((vec![former], target)),
                _ => contact.insert_claim(target),
            }
        }
    }
    Ok(())
}

/// Merges the `stranger` whose envelopes have overtaken the move of `contact`, as if they had arrived after it.
fn join_stranger(
    router: &Router,
    transaction: &mut dyn Transaction,
    contact: &mut ContactRecord,
    mut stranger: ContactRecord,
) -> Result<(), StoreError> {
    // The mailbox's owner has created a recovery code since the move.
    if stranger.sender != contact.sender {
        contact.pin_successor(*stranger.get_shared_state().certificate(), stranger.predecessor);
    }
    // It may have written to a local identity from which an earlier release has moved it.
    for source in &mut stranger.conversations {
        let identity = identities::get_identity(transaction, source.identity_id)?;
        let target = contact.conversations.iter().find(|target| {
            target.has_used_mailbox(source.mailbox_id)
                && target.former_identity_ids.iter().any(|id| identity.has_public_id(*id))
        });
        source.identity_id = target.map_or(source.identity_id, |target| target.identity_id);
    }
    merge_stranger(router, transaction, contact, stranger)
}

pub(super) fn delete_expired_moves(transaction: &mut dyn Transaction, oldest_epoch: Epoch) -> Result<(), StoreError> {
    EARLY_MOVES
        .delete_matching(transaction, |_, moves| moves.iter().all(|(former, _)| former.last_epoch < oldest_epoch))
        .map(drop)
}
