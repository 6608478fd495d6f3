//! The recoveries under release 0.4.0, which flagged nothing at a revocation, and vouched only for the last stream.

use crate::contacts::{self, SenderKey};
use crate::conversations::{ConversationLog, FIRST_RECOVERY_GENERATION};
use crate::identities;
use crate::messaging::lifecycle::defer_control;
use crate::messaging::revocations::disown_revoked_device;
use crate::messaging::routes::is_revoked;
use crate::routing::Router;
use crate::store::{StoreError, Transaction};

/// Disowns the messages of each revoked contact. If the user has recovered with several closed streams in a conversation,
/// the statement that vouches for them follows the user's next message there.
pub(super) fn convert_recoveries(_: &Router, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    for contact in contacts::list_contacts(transaction)? {
        if matches!(contact.sender, SenderKey::Identity(_))
            && is_revoked(transaction, contact.get_shared_state().certificate())?
        {
            disown_revoked_device(transaction, &contact)?;
        }
        for conversation in &contact.conversations {
            let identity = identities::get_identity(transaction, conversation.identity_id)?;
            if identity.credentials.certificate().generation() >= FIRST_RECOVERY_GENERATION
                && ConversationLog::load(transaction, conversation.id)?.list_closed_streams(transaction)?.len() > 1
            {
                defer_control(transaction, conversation.id)?;
            }
        }
    }
    Ok(())
}
