//! The calls that only the notices of moves need.

use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::fragment::VerifiedFragment;
use gullwing_runtime::store::{StoreError, Transaction};

use crate::inbox::{MailboxId, MailboxSecrets};

/// The part of an [`crate::inbox::Inbox`] that concerns moves.
pub trait MoveInbox {
    /// Returns whether the end of a listing may cause a put.
    fn may_have_held_messages(&self) -> Result<bool, StoreError>;

    /// Opens `fragments`, which the `secrets` of the mailbox `id` do not decrypt, if they answer the notice of a move to
    /// it. Also returns the former mailbox to which they are encrypted.
    fn open_answer(
        &self,
        transaction: &mut dyn Transaction,
        id: MailboxId,
        secrets: &MailboxSecrets,
        fragments: &[VerifiedFragment],
    ) -> Result<Option<(OpenedEnvelope, MailboxId)>, StoreError>;
}
