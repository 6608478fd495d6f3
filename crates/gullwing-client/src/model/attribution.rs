//! The decision about an envelope's sender, which is made once, when the envelope is opened.

use gullwing_protocol::envelope::OpenedEnvelope;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Epoch;

use super::ids::{ConversationId, LocalIdentityId, MailboxId};

/// Who sent an envelope.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Attribution {
    /// The current device of a contact that the user has named.
    Contact,
    /// The current device of an identity that the user has not named.
    Stranger,
    /// A device that is revoked, or that a later generation has replaced. Its messages get a stranger's name.
    RevokedDevice,
    /// It arrived in a revoked local mailbox, whose thief can forge any sender. It confirms and triggers nothing.
    Forgeable,
    /// Its content is discarded.
    Blocked,
}

impl Attribution {
    /// Returns whether the envelope is known to be from the current device of its sender, and is not discarded.
    pub(crate) fn is_verified(self) -> bool {
        matches!(self, Self::Contact | Self::Stranger)
    }
}

/// An envelope whose sender is decided.
#[derive(Clone, Copy)]
pub(crate) struct AttributedEnvelope<'a> {
    pub envelope: &'a OpenedEnvelope,
    pub mailbox_id: MailboxId,
    /// The local identity that receives it.
    pub identity_id: LocalIdentityId,
    pub epoch: Epoch,
    pub attribution: Attribution,
    /// The conversation whose streams it continues, which for a revoked device is that of the device's owner. Absent if
    /// there is none, and the envelope does not create one.
    pub conversation_id: Option<ConversationId>,
    /// Whether it completes a message, which may have been delivered before.
    pub is_complete: bool,
    /// The id under which it delivers a new message.
    pub delivered_id: Option<MessageId>,
}
