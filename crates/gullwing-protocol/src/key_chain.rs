//! The one-way chain of short-lived encryption keys that provides forward secrecy.
//!
//! There is one key per epoch, named by the last epoch whose envelopes may be sealed to it. An envelope does
//! not name its key: the recipient tries each key that is valid in the envelope's epoch.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;

use crate::encryption::EncryptionKey;
use crate::mailbox::MailboxKeys;
use crate::secret::Secret;
use crate::time::Epoch;

/// For how many epochs after its advertisement a key is used.
pub const KEY_LIFETIME_EPOCHS: u32 = 7;

/// A sender's short-lived key, to which its contact seals replies.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AdvertisedKey {
    /// The last epoch whose envelopes may be sealed to `key`.
    pub last_epoch: Epoch,
    /// The public key.
    pub key: EncryptionKey,
}

impl AdvertisedKey {
    /// Returns the permanent key of the mailbox with `keys`, as the `recipient_key` of an envelope of `epoch`.
    pub fn from_link(keys: &MailboxKeys, epoch: Epoch) -> Self {
        Self { last_epoch: epoch, key: *keys.encryption_key() }
    }

    /// Returns whether its owner tries this key on envelopes of `epoch`.
    pub fn is_valid_in(&self, epoch: Epoch) -> bool {
        (epoch..=get_newest_key_epoch(epoch)).contains(&self.last_epoch)
    }
}

/// At a rollover the advertiser can be one epoch ahead of the contact that replies.
fn get_newest_key_epoch(epoch: Epoch) -> Epoch {
    epoch + KEY_LIFETIME_EPOCHS + 1
}

/// One mailbox's chain. A chain shared by two mailboxes would let their contacts link them.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct KeyChain {
    first_epoch: Epoch,
    state: Secret,
}

impl KeyChain {
    /// Generates a chain, independent of the mailbox secret, whose oldest key is that of `first_epoch`.
    pub fn generate(first_epoch: Epoch, rng: &mut impl CryptoRng) -> Self {
        Self { first_epoch, state: Secret::generate(rng) }
    }

    /// Returns the epoch of the oldest key that has not been erased.
    pub fn first_epoch(&self) -> Epoch {
        self.first_epoch
    }

    /// Returns the key to advertise in a message of `epoch`, unless it has been erased.
    pub fn advertise_key(&self, epoch: Epoch) -> Option<AdvertisedKey> {
        let last_epoch = epoch + KEY_LIFETIME_EPOCHS;
        let private_key = self.derive_keys(last_epoch, last_epoch).pop()?;
        Some(AdvertisedKey { last_epoch, key: EncryptionKey::from_private_key(&private_key) })
    }

    /// Irreversibly erases the keys that open only envelopes older than `oldest_retained_epoch`. A value from
    /// a clock that is ahead would make stored messages unreadable, so derive it from certified time.
    pub fn erase_keys_before(&mut self, oldest_retained_epoch: Epoch) {
        while self.first_epoch < oldest_retained_epoch {
            self.state = self.state.derive_secret("gullwing/v1/key-chain-step");
            self.first_epoch = self.first_epoch + 1;
        }
    }

    /// Returns the private keys that an envelope of `epoch` may be sealed to, the most likely first.
    pub(crate) fn derive_candidate_keys(&self, epoch: Epoch) -> Vec<Secret> {
        let mut keys = self.derive_keys(epoch, get_newest_key_epoch(epoch));
        if let Some((_next_epoch_key, advertised_keys)) = keys.split_last_mut() {
            advertised_keys.reverse();
        }
        keys
    }

    fn derive_keys(&self, first_epoch: Epoch, last_epoch: Epoch) -> Vec<Secret> {
        let mut chain = self.clone();
        let derive_key = |epoch| {
            chain.erase_keys_before(Epoch(epoch));
            chain.state.derive_secret("gullwing/v1/key-chain-key")
        };
        (first_epoch.max(self.first_epoch).0..=last_epoch.0).map(derive_key).collect()
    }
}
