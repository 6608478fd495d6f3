//! The single-use invitations that nobody has used yet.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::invitation::InvitationSecret;
use gullwing_protocol::time::Timestamp;

use crate::contacts::{ContactRecord, suggestions};
use crate::model::content::Notice;
use crate::model::ids::LocalIdentityId;
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};

/// Not backed up, because a restore would revive those that were used since.
const INVITATIONS: Table<InvitationKey, InvitationRecord> = Table::local("invitations");

const INVITATION_LIFETIME: Duration = Duration::from_hours(30 * 24);

/// A secret that another identity honoured would show that both have one owner.
type InvitationKey = (LocalIdentityId, InvitationSecret);

#[derive(BorshSerialize, BorshDeserialize)]
struct InvitationRecord {
    name: String,
    expires_at: Timestamp,
}

/// Stores an invitation for `name`, and deletes an earlier one for it and the expired ones.
pub(crate) fn insert_invitation(
    router: &Router,
    transaction: &mut dyn Transaction,
    key: InvitationKey,
    name: String,
) -> Result<(), StoreError> {
    INVITATIONS.delete_matching(transaction, |_, other| other.name == name || other.expires_at < router.now())?;
    suggestions::withdraw_invited_name(transaction, &name)?;
    INVITATIONS.put(transaction, &key, &InvitationRecord { name, expires_at: router.now() + INVITATION_LIFETIME })
}

/// Uses up the invitation with `key`, whose name is then suggested for `contact`. A repeated join has no notice.
pub(crate) fn redeem_invitation(
    router: &Router,
    transaction: &mut dyn Transaction,
    key: InvitationKey,
    contact: &ContactRecord,
) -> Result<Option<Notice>, StoreError> {
    let invitation = INVITATIONS.get(transaction, &key)?.filter(|invitation| router.now() <= invitation.expires_at);
    INVITATIONS.delete(transaction, &key)?;
    match invitation {
        Some(InvitationRecord { name, .. }) => {
            suggestions::suggest_name(transaction, contact, name, true).map(|()| Some(Notice::Joined))
        }
        None if !contact.is_stranger || suggestions::is_invited(transaction, contact.id)? => Ok(None),
        None => Ok(Some(Notice::InvitationRefused)),
    }
}
