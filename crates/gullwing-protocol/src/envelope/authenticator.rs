//! What a mailbox needs to name itself as the sender of an envelope.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::directory::GuardHalf;
use crate::mailbox::{MailboxKeys, MailboxSecret};
use crate::secret::Secret;

/// A mailbox as the sender of envelopes.
pub trait Authenticator: Debug {
    /// Returns its key for the envelopes to `recipient`.
    fn derive_sender_key(&self, recipient: &MailboxKeys) -> SenderKey;
}

/// Authenticates one mailbox to one other. It opens no envelope, so it can outlast the mailbox's secret.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct SenderKey {
    /// The mailbox that it authenticates.
    #[borsh(deserialize_with = "MailboxKeys::deserialize_trusted")]
    pub sender: MailboxKeys,
    /// The only mailbox that accepts it.
    #[borsh(deserialize_with = "MailboxKeys::deserialize_trusted")]
    pub recipient: MailboxKeys,
    /// The result of [`MailboxSecret::derive_guard_half`].
    pub guard_half: GuardHalf,
    pub(super) mac_key: Secret,
}

pub(super) fn derive_mac_key(local: &MailboxSecret, remote: &MailboxKeys) -> Secret {
    local.compute_shared_secret(remote).derive_secret("gullwing/v1/sender-mac-key")
}

impl Authenticator for MailboxSecret {
    fn derive_sender_key(&self, recipient: &MailboxKeys) -> SenderKey {
        let (guard_half, mac_key) = (self.derive_guard_half(recipient), derive_mac_key(self, recipient));
        SenderKey { sender: *self.keys(), recipient: *recipient, guard_half, mac_key }
    }
}

impl Authenticator for SenderKey {
    /// # Panics
    ///
    /// If the key was derived for another `recipient`.
    fn derive_sender_key(&self, recipient: &MailboxKeys) -> SenderKey {
        assert!(self.recipient == *recipient, "the sender key is for another recipient");
        self.clone()
    }
}
