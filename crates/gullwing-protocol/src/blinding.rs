//! Multiplicative blinding of Ed25519 keys, as in Tor's version 3 onion services.

use std::sync::OnceLock;

use borsh::BorshSerialize;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, Scalar};
use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use parking_lot::Mutex;
use sha2::{Digest as _, Sha512};

use crate::hash::compute_hash;
use crate::secret::Secret;
use crate::signature::{Signature, build_signed_message};

fn hash_to_scalar(label: &'static str, value: &impl BorshSerialize) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&Sha512::digest(compute_hash(label, value)).into())
}

fn derive_root_scalar(mailbox_seed: &Secret) -> Scalar {
    hash_to_scalar("gullwing/v1/root-key", mailbox_seed)
}

/// Returns the public root key of the mailbox with `mailbox_seed`.
pub(crate) fn derive_root_key(mailbox_seed: &Secret) -> [u8; 32] {
    EdwardsPoint::mul_base(&derive_root_scalar(mailbox_seed)).compress().0
}

/// Decodes a stored root key, which [`BlindingFactor::blind_public_key`] requires to be a curve point.
pub(crate) fn read_root_key(reader: &mut impl std::io::Read) -> std::io::Result<[u8; 32]> {
    /// Recently decoded keys, by their first byte. Every poll reads the same few, and a decompression takes a square
    /// root. The initial value is a curve point too.
    static CURVE_POINTS: [Mutex<[u8; 32]>; 256] = [const { Mutex::new([0; 32]) }; _];

    let key: [u8; 32] = borsh::BorshDeserialize::deserialize_reader(reader)?;
    let mut known_point = CURVE_POINTS[usize::from(key[0])].lock();
    if *known_point != key && CompressedEdwardsY(key).decompress().is_none() {
        return Err(std::io::Error::new(std::io::ErrorKind::InvalidData, "root_key is not a curve point"));
    }
    *known_point = key;
    Ok(key)
}

/// A multiplier of a root key. It is always a hash, so a sender that controls its input still cannot make
/// it 1, or relate it to the factor of an address.
pub(crate) struct BlindingFactor(Scalar);

impl BlindingFactor {
    pub(crate) fn new(label: &'static str, value: &impl BorshSerialize) -> Self {
        Self(hash_to_scalar(label, value))
    }

    /// Blinds the root key of a validated [`crate::mailbox::MailboxKeys`].
    pub(crate) fn blind_public_key(&self, root_key: [u8; 32]) -> [u8; 32] {
        (CompressedEdwardsY(root_key).decompress().expect("MailboxKeys validates root_key") * self.0).compress().0
    }

    pub(crate) fn blind_private_key(&self, mailbox_seed: &Secret) -> BlindedSigningKey {
        let private_key = ExpandedSecretKey {
            scalar: derive_root_scalar(mailbox_seed) * self.0,
            // The prefix depends on the factor: one nonce under two known factors would reveal the root key.
            hash_prefix: compute_hash("gullwing/v1/nonce-prefix", &(mailbox_seed, self.0.as_bytes())),
        };
        BlindedSigningKey { public_key: OnceLock::new(), private_key }
    }
}

/// The private half of a blinded key.
pub(crate) struct BlindedSigningKey {
    private_key: ExpandedSecretKey,
    /// Computed on demand, because a stored key is often read without being used.
    public_key: OnceLock<VerifyingKey>,
}

impl BlindedSigningKey {
    pub(crate) fn public_key(&self) -> [u8; 32] {
        self.get_verifying_key().to_bytes()
    }

    fn get_verifying_key(&self) -> &VerifyingKey {
        self.public_key.get_or_init(|| VerifyingKey::from(&self.private_key))
    }

    /// Returns the Diffie-Hellman agreement with the X25519 key `peer_key`, which must be in the prime-order subgroup.
    pub(crate) fn compute_shared_secret(&self, peer_key: [u8; 32]) -> Secret {
        Secret::new((MontgomeryPoint(peer_key) * self.private_key.scalar).0)
    }

    /// Signs like [`crate::signature::SigningKey::sign_value`].
    pub(crate) fn sign_statement(&self, (label, content): (&'static str, impl BorshSerialize)) -> Signature {
        let message = build_signed_message(label, &content);
        Signature(raw_sign::<Sha512>(&self.private_key, &message, self.get_verifying_key()).to_bytes())
    }
}

impl Clone for BlindedSigningKey {
    fn clone(&self) -> Self {
        Self { private_key: ExpandedSecretKey { ..self.private_key }, public_key: self.public_key.clone() }
    }
}

impl std::fmt::Debug for BlindedSigningKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("<redacted>")
    }
}

impl BorshSerialize for BlindedSigningKey {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (self.private_key.scalar.as_bytes(), &self.private_key.hash_prefix).serialize(writer)
    }
}

impl borsh::BorshDeserialize for BlindedSigningKey {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (scalar, hash_prefix) = borsh::BorshDeserialize::deserialize_reader(reader)?;
        let scalar = Scalar::from_canonical_bytes(scalar).into_option().ok_or(std::io::ErrorKind::InvalidData)?;
        let private_key = ExpandedSecretKey { scalar, hash_prefix };
        Ok(Self { public_key: OnceLock::new(), private_key })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_only_curve_points_also_when_a_key_repeats() {
        for [first_byte, last_byte] in (0..=u8::MAX).flat_map(|first| [0, 0, 1, 1, 0].map(|last| [first, last])) {
            let mut key = [0; 32];
            (key[0], key[31]) = (first_byte, last_byte * 3);
            assert_eq!(read_root_key(&mut &key[..]).is_ok(), CompressedEdwardsY(key).decompress().is_some(), "{key:?}");
        }
    }
}
