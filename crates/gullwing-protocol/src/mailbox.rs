//! Mailbox keys, their per-epoch addresses, and the proof of holding one.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::edwards::CompressedEdwardsY;
use parking_lot::Mutex;
use rand::CryptoRng;

use crate::blinding::{BlindedSigningKey, BlindingFactor, derive_root_key, read_root_key};
use crate::decryption_cache::DecryptionCache;
use crate::define_bytes_type;
use crate::encryption::EncryptionKey;
use crate::hash::compute_hash;
use crate::network_id::NetworkId;
use crate::registry::GuardHalf;
use crate::secret::Secret;
use crate::signature::Signature;
use crate::time::Epoch;
use crate::verification::{Prepared, VerifyError, define_verified_type};

define_bytes_type!(
    /// A mailbox's root public key, blinded for one epoch.
    redacted MailboxAddress, 32
);

/// The public half of a mailbox, which a contact link carries. No key
/// is common to the mailboxes of one person. Decoding rejects points outside the prime-order subgroup.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct MailboxKeys {
    root_key: [u8; 32],
    encryption_key: EncryptionKey,
    blinding_seed: [u8; 32],
}

impl MailboxKeys {
    /// The length of the encoding in bytes.
    pub const LENGTH: usize = 96;

    /// Stands for keys that are withheld. It decodes, but has small orders, and so fails [`Self::is_valid`].
    pub(crate) const REDACTED: Self =
        Self { root_key: [0; 32], encryption_key: EncryptionKey([0; 32]), blinding_seed: [0; 32] };

    /// Decodes keys from authenticated local storage, without the subgroup checks that they passed before they were
    /// stored.
    pub fn deserialize_trusted(reader: &mut impl io::Read) -> io::Result<Self> {
        let root_key = read_root_key(reader)?;
        let (encryption_key, blinding_seed) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { root_key, encryption_key, blinding_seed })
    }

    /// The keys must pass [`Self::is_valid`] before any other use.
    pub(crate) fn deserialize_unchecked(reader: &mut impl io::Read) -> io::Result<Self> {
        let (root_key, encryption_key, blinding_seed) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { root_key, encryption_key, blinding_seed })
    }

    /// Returns whether both keys are in the prime-order subgroup. Blinding preserves a torsion component, which would
    /// mark the mailbox's addresses in every epoch.
    pub(crate) fn is_valid(&self) -> bool {
        let root_point = CompressedEdwardsY(self.root_key).decompress();
        root_point.is_some_and(|point| point.is_torsion_free() && !point.is_small_order())
            && self.encryption_key.is_valid()
    }

    /// Returns the mailbox's address in `epoch`.
    pub fn derive_address(&self, network_id: &NetworkId, epoch: Epoch) -> MailboxAddress {
        MailboxAddress(self.blind_root_key(&self.derive_address_factor(network_id, epoch)))
    }

    fn derive_address_factor(&self, network_id: &NetworkId, epoch: Epoch) -> BlindingFactor {
        BlindingFactor::new("gullwing/v1/address-factor", &(self, network_id, epoch))
    }

    pub(crate) fn blind_root_key(&self, factor: &BlindingFactor) -> [u8; 32] {
        factor.blind_public_key(self.root_key)
    }

    pub(crate) fn encryption_key(&self) -> &EncryptionKey {
        &self.encryption_key
    }
}

impl BorshDeserialize for MailboxKeys {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let keys = Self::deserialize_unchecked(reader)?;
        if keys.is_valid() {
            Ok(keys)
        } else {
            Err(io::Error::new(io::ErrorKind::InvalidData, "a mailbox key is not in the prime-order subgroup"))
        }
    }
}

impl std::fmt::Debug for MailboxKeys {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("MailboxKeys(<redacted>)")
    }
}

/// The secret that owns a mailbox. Its encoding, which is only for authenticated local storage, includes the public
/// keys, because deriving them takes two scalar multiplications.
#[derive(Debug, Clone, BorshSerialize)]
pub struct MailboxSecret {
    seed: Secret,
    keys: MailboxKeys,
    #[borsh(skip)]
    pub(crate) cache: DecryptionCache,
}

impl MailboxSecret {
    const ENCRYPTION_KEY_LABEL: &str = "gullwing/v1/encryption-key";

    /// Generates a mailbox that is unrelated to any other.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self::from_seed(Secret::generate(rng))
    }

    /// Returns the mailbox with the uniformly random `seed`.
    pub fn from_bytes(seed: [u8; 32]) -> Self {
        Self::from_seed(Secret::new(seed))
    }

    fn from_seed(seed: Secret) -> Self {
        let keys = MailboxKeys {
            root_key: derive_root_key(&seed),
            encryption_key: EncryptionKey::from_private_key(&seed.derive_secret(Self::ENCRYPTION_KEY_LABEL)),
            blinding_seed: compute_hash("gullwing/v1/blinding-seed", &seed),
        };
        Self { seed, keys, cache: DecryptionCache::default() }
    }

    /// Returns the public half.
    pub fn keys(&self) -> &MailboxKeys {
        &self.keys
    }

    /// Returns the key that signs for the mailbox's address in `epoch`.
    pub fn derive_epoch_key(&self, network_id: &NetworkId, epoch: Epoch) -> EpochKey {
        let key = self.blind_root_key(&self.keys().derive_address_factor(network_id, epoch));
        EpochKey { epoch, key, authorizations: Arc::default() }
    }

    /// Returns the half of the send guards through which this mailbox writes to `recipient`, who gets the other half
    /// for the opposite direction. It is random to everyone else, including the holders of both links.
    pub fn derive_guard_half(&self, recipient: &MailboxKeys) -> GuardHalf {
        let shared_secret = self.compute_shared_secret(&recipient.encryption_key);
        GuardHalf((compute_hash("gullwing/v1/guard-half", &shared_secret)[0] & 1 == 1) != (self.keys() < recipient))
    }

    /// Returns the half of the receive guards through which `recipient` gets the envelopes of this mailbox in `epoch`.
    /// The opposite direction has the other half. Holders see it, so it is unrelated to that of any other epoch.
    pub fn derive_receive_half(&self, recipient: &MailboxKeys, epoch: Epoch) -> GuardHalf {
        let input = (self.compute_shared_secret(&recipient.encryption_key), epoch);
        GuardHalf((compute_hash("gullwing/v5/receive-half", &input)[0] & 1 == 1) != (self.keys() < recipient))
    }

    /// Returns the X25519 agreement of this mailbox and `peer`.
    pub(crate) fn compute_shared_secret(&self, peer: &EncryptionKey) -> Secret {
        let compute = || peer.compute_shared_secret(&self.derive_decryption_key());
        self.cache.get_or_compute_shared_secret(peer, compute)
    }

    pub(crate) fn blind_root_key(&self, factor: &BlindingFactor) -> BlindedSigningKey {
        factor.blind_private_key(&self.seed)
    }

    pub(crate) fn derive_decryption_key(&self) -> Secret {
        self.seed.derive_secret(Self::ENCRYPTION_KEY_LABEL)
    }
}

impl BorshDeserialize for MailboxSecret {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (seed, keys) = (Secret::deserialize_reader(reader)?, MailboxKeys::deserialize_trusted(reader)?);
        Ok(Self { seed, keys, cache: DecryptionCache::default() })
    }
}

/// The private key of one [`MailboxAddress`].
#[derive(Clone)]
pub struct EpochKey {
    epoch: Epoch,
    pub(crate) key: BlindedSigningKey,
    /// The newest signatures first. Every request on a path carries the same one.
    authorizations: Arc<Mutex<VecDeque<(ChannelBinding, Signature)>>>,
}

impl std::fmt::Debug for EpochKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("EpochKey(<redacted>)")
    }
}

impl EpochKey {
    /// Covers a poll with its failovers.
    const MAX_CACHED_AUTHORIZATIONS: usize = 4;

    /// Returns the address.
    pub fn address(&self) -> MailboxAddress {
        MailboxAddress(self.key.public_key())
    }

    /// Returns the epoch of the address.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Authorizes the requests of the channels with `binding`.
    pub fn sign_authorization(&self, binding: &ChannelBinding) -> MailboxAuthorization {
        let mut authorizations = self.authorizations.lock();
        let cached = authorizations.iter().find(|entry| entry.0 == *binding);
        let signature = cached.map(|entry| entry.1).unwrap_or_else(|| {
            let signature = self.key.sign_statement(build_authorization_statement(self.epoch, *binding));
            authorizations.truncate(Self::MAX_CACHED_AUTHORIZATIONS - 1);
            authorizations.push_front((*binding, signature));
            signature
        });
        MailboxAuthorization { epoch: self.epoch, address: self.address(), signature }
    }
}

define_bytes_type!(
    /// The client's ephemeral public key on an end-to-end channel. Only the holder of its private key can seal a request
    /// with it to another relay, so no relay can pass an authorization on.
    redacted ChannelBinding, 32
);

/// Proof that the other end of a channel holds a mailbox's secret.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MailboxAuthorization {
    /// The epoch of `address`.
    pub epoch: Epoch,
    /// The mailbox.
    pub address: MailboxAddress,
    /// The signature by `address` of the epoch and the [`ChannelBinding`].
    pub signature: Signature,
}

fn build_authorization_statement(epoch: Epoch, binding: ChannelBinding) -> (&'static str, impl BorshSerialize) {
    ("gullwing/v4/mailbox-authorization", (epoch, binding))
}

define_verified_type!(
    /// An authorization that the mailbox's owner signed for this channel.
    VerifiedAuthorization, MailboxAuthorization
);

/// Recognizes a [`VerifiedAuthorization`]. It covers the signature, so it reveals the mailbox only to its owner.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct AuthorizationDigest([u8; 32]);

impl AuthorizationDigest {
    /// Returns `authorization` if it is the one of this digest. The caller must use it on the same channel.
    pub fn recognize_authorization(self, authorization: &MailboxAuthorization) -> Option<VerifiedAuthorization> {
        Some(VerifiedAuthorization(authorization.clone())).filter(|candidate| candidate.compute_digest() == self)
    }
}

impl VerifiedAuthorization {
    /// Returns the digest that recognizes it.
    pub fn compute_digest(&self) -> AuthorizationDigest {
        AuthorizationDigest(compute_hash("gullwing/v5/authorization-digest", &self.0))
    }
}

/// The batchable form of [`verify_authorization`].
pub fn prepare_authorization(
    authorization: &MailboxAuthorization,
    binding: &ChannelBinding,
) -> Result<Prepared<VerifiedAuthorization>, VerifyError> {
    Ok(Prepared::new(
        VerifiedAuthorization(authorization.clone()),
        authorization.address.0,
        build_authorization_statement(authorization.epoch, *binding),
        authorization.signature,
        VerifyError::AuthorizationSignature,
    ))
}

/// Verifies an authorization that has arrived on the channel with `binding`.
pub fn verify_authorization(
    authorization: &MailboxAuthorization,
    binding: &ChannelBinding,
) -> Result<VerifiedAuthorization, VerifyError> {
    prepare_authorization(authorization, binding)?.finish()
}
