//! The agreement of a conversation's local route with the one that its peer has selected.
//!
//! The peer may have a route from a link or a member list that the conversation has never had. Each envelope shows
//! which one it uses. The conversation adopts a higher one that is in use, and otherwise announces its own.

use gullwing_protocol::time::Timestamp;

use super::replace_route;
use crate::contacts::{Conversation, RouteStatus};
use crate::identities::{self, ProvenRoute};
use crate::messaging::announcements::record_acknowledgement;
use crate::messaging::consent::has_consent;
use crate::model::attribution::AttributedEnvelope;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};

/// Returns the route of an envelope without a valid proof, as of release 0.4.0 or for another device's generation.
fn infer_route(
    transaction: &mut dyn Transaction,
    conversation: &Conversation,
    &AttributedEnvelope { envelope, mailbox_id, identity_id, .. }: &AttributedEnvelope<'_>,
) -> Result<ProvenRoute, StoreError> {
    let certificate = *identities::get_identity(transaction, identity_id)?.credentials.certificate();
    let revision = match identities::get_successor(transaction, conversation.mailbox_id)? == Some(mailbox_id) {
        true => identities::get_issued_revision(transaction, (identity_id, mailbox_id))?,
        false => None,
    };
    Ok(ProvenRoute { revision, has_current_certificate: envelope.recipient_id == certificate.identity_id() })
}

/// Records the route to which the peer of `conversation` has sealed `received` at `written_at`. Returns whether the
/// peer lacks the conversation's route, and may be told.
pub(in crate::messaging) fn record_used_route(
    router: &Router,
    transaction: &mut dyn Transaction,
    conversation: &mut Conversation,
    (received, proven_route): (&AttributedEnvelope<'_>, Option<ProvenRoute>),
    written_at: Timestamp,
) -> Result<bool, StoreError> {
    let mailbox_id = received.mailbox_id;
    let ProvenRoute { revision, has_current_certificate } =
        proven_route.map_or_else(|| infer_route(transaction, conversation, received), Ok)?;
    if let Some(revision) = revision.filter(|revision| has_current_certificate && *revision > conversation.revision)
        && identities::is_in_use(transaction, mailbox_id)?
    {
        replace_route(conversation, mailbox_id, revision);
    }
    // After a return to an earlier mailbox, an envelope for the route from before the return acknowledges nothing.
    let precedes_return = |time| {
        conversation.former_mailbox_ids.contains(&mailbox_id)
            && revision.map_or(written_at < time, |revision| revision < conversation.revision)
    };
    let is_outranked = mailbox_id != conversation.mailbox_id && revision >= Some(conversation.revision);
    // A backup may have replaced the peer's store after it had fetched the announcement.
    let may_have_lost_move = |time| received.envelope.part.header.predecessor.is_some() && written_at > time;
    let needs_announcement = match conversation.route_status {
        RouteStatus::Moved(time) if precedes_return(time) => {
            mailbox_id != conversation.mailbox_id && may_have_lost_move(time)
        }
        _ if mailbox_id == conversation.mailbox_id && has_current_certificate => {
            conversation.route_status = RouteStatus::Acknowledged;
            conversation.acknowledged_at = conversation.acknowledged_at.max(written_at);
            record_acknowledgement(router, transaction, conversation)?;
            false
        }
        RouteStatus::Moved(time) => is_outranked || may_have_lost_move(time),
        RouteStatus::Acknowledged | RouteStatus::Unacknowledged => {
            is_outranked || written_at > conversation.acknowledged_at
        }
    };
    if !conversation.has_used_mailbox(mailbox_id) && proven_route.is_some() {
        conversation.former_mailbox_ids.push(mailbox_id);
    }
    if !(needs_announcement
        && identities::is_in_use(transaction, conversation.mailbox_id)?
        && has_consent(transaction, conversation.id)?)
    {
        return Ok(false);
    }
    if is_outranked {
        let end = (conversation.identity_id, conversation.mailbox_id);
        conversation.revision = identities::issue_route(transaction, end, None)?;
    }
    conversation.route_status = RouteStatus::Moved(router.now());
    Ok(true)
}
