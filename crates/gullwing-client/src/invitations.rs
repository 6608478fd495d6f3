//! The single-use invitations that nobody has used yet.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::invitation::InvitationSecret;
use gullwing_protocol::time::Timestamp;

use crate::contacts::{ContactRecord, suggestions};
use crate::model::content::Notice;
use crate::model::ids::{ContactId, LocalIdentityId};
use crate::routing::Router;
use crate::scheduler::get_last_complete_poll;
use crate::store::{StoreError, Table, Transaction};

/// Not backed up, because a restore would revive those that were used since.
const INVITATIONS: Table<InvitationKey, InvitationRecord> = Table::local("invitations");
/// Who has used an invitation, and when that was fetched. Until a poll is complete, an earlier use may still be waiting.
const RECENT_USES: Table<InvitationKey, (ContactId, Timestamp)> = Table::local("recent_invitation_uses");

const INVITATION_LIFETIME: Duration = Duration::from_hours(30 * 24);

/// A secret that another identity honoured would show that both have one owner.
type InvitationKey = (LocalIdentityId, InvitationSecret);

#[derive(BorshSerialize, BorshDeserialize)]
struct InvitationRecord {
    name: String,
    expires_at: Timestamp,
}

/// Returns whether an invitation for `name` is valid.
pub(crate) fn has_invitation(
    router: &Router,
    transaction: &mut dyn Transaction,
    name: &str,
) -> Result<bool, StoreError> {
    Ok(INVITATIONS.list_values(transaction)?.iter().any(|other| other.name == name && router.now() <= other.expires_at))
}

/// Stores an invitation for `name`, and deletes an earlier one for it and the expired ones.
pub(crate) fn insert_invitation(
    router: &Router,
    transaction: &mut dyn Transaction,
    key: InvitationKey,
    name: String,
) -> Result<(), StoreError> {
    // The relays keep a timely use beyond the expiry.
    let calendar = &router.genesis().parameters.calendar;
    let oldest_epoch = calendar.get_oldest_retained_epoch(router.get_proven_time().timestamp());
    let is_expired = |invitation: &InvitationRecord| invitation.expires_at < calendar.get_put_opening(oldest_epoch);
    INVITATIONS.delete_matching(transaction, |_, other| other.name == name || is_expired(other))?;
    suggestions::withdraw_invited_name(transaction, &name)?;
    INVITATIONS.put(transaction, &key, &InvitationRecord { name, expires_at: router.now() + INVITATION_LIFETIME })
}

/// Uses up the invitation with `key` at `used_at`. Its name is then suggested for `contact`. A repeated join has no notice.
/// If one backlog has two uses, neither keeps the name: the fetch order is random, and timestamps are forgeable.
pub(crate) fn redeem_invitation(
    router: &Router,
    transaction: &mut dyn Transaction,
    key: InvitationKey,
    contact: &ContactRecord,
    used_at: Timestamp,
) -> Result<Option<Notice>, StoreError> {
    let invitation = INVITATIONS.get(transaction, &key)?.filter(|invitation| used_at <= invitation.expires_at);
    INVITATIONS.delete(transaction, &key)?;
    let last_poll_time = get_last_complete_poll(transaction)?;
    RECENT_USES.delete_matching(transaction, |_, (_, time)| Some(*time) <= last_poll_time)?;
    if let Some((id, _)) = RECENT_USES.get(transaction, &key)?.filter(|(id, _)| *id != contact.id) {
        suggestions::delete_suggestion(transaction, id)?;
    }
    match invitation {
        Some(InvitationRecord { name, .. }) => {
            RECENT_USES.put(transaction, &key, &(contact.id, router.now()))?;
            suggestions::suggest_name(transaction, contact, name, true).map(|()| Some(Notice::Joined))
        }
        None if !contact.is_stranger || suggestions::is_invited(transaction, contact.id)? => Ok(None),
        None => Ok(Some(Notice::InvitationRefused)),
    }
}
