//! The HPKE suite of envelopes: DHKEM(X25519, HKDF-SHA256), HKDF-SHA256, ChaCha20-Poly1305, base mode.

use curve25519_dalek::MontgomeryPoint;
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::{Deserializable, HpkeError, OpModeR, OpModeS, Serializable as _};
use rand::CryptoRng;

use crate::define_bytes_type;
use crate::kem::{KeyPair, X25519Kem, x25519};
use crate::secret::Secret;

const ENCAPSULATION_LENGTH: usize = 32;
const EXPORTER_CONTEXT: &[u8] = b"gullwing/v1/envelope-secret";

/// The bytes that sealing adds: the encapsulation and the authentication tag.
pub(crate) const SEAL_OVERHEAD: usize = ENCAPSULATION_LENGTH + 16;

define_bytes_type!(
    /// An X25519 public key to which envelopes are sealed.
    redacted EncryptionKey, 32
);

impl EncryptionKey {
    pub(crate) fn from_private_key(private_key: &Secret) -> Self {
        Self(x25519::compute_public_key(private_key))
    }

    /// Returns whether the key is a canonically encoded point of the prime-order subgroup.
    pub(crate) fn is_valid(&self) -> bool {
        MontgomeryPoint(self.0)
            .to_edwards(0)
            .is_some_and(|point| point.is_torsion_free() && point.to_montgomery().0 == self.0)
    }

    /// Returns whether every X25519 agreement with this key yields zero, so that sealing to it fails.
    pub(crate) fn is_low_order(&self) -> bool {
        MontgomeryPoint(self.0).mul_bits_be([true, false, false, false].into_iter()).0 == [0; 32]
    }

    pub(crate) fn compute_shared_secret(&self, private_key: &Secret) -> Secret {
        x25519::compute_shared_point(private_key, &self.0).unwrap_or_else(|| Secret::new([0; 32]))
    }
}

fn export_secret(exporter: impl FnOnce(&[u8], &mut [u8]) -> Result<(), HpkeError>) -> Secret {
    let mut secret = [0; 32];
    exporter(EXPORTER_CONTEXT, &mut secret).expect("32 bytes is below HKDF's output limit");
    Secret::new(secret)
}

/// Returns `encapsulation || ciphertext` and the exported secret. Fails if `key` has low order.
pub(crate) fn seal_plaintext(
    key: &EncryptionKey,
    info: &[u8],
    plaintext: &[u8],
    rng: &mut impl CryptoRng,
) -> Result<(Vec<u8>, Secret), HpkeError> {
    let (encapsulation, mut context) = hpke::setup_sender_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519Kem>(
        &OpModeS::Base,
        &Deserializable::from_bytes(&key.0)?,
        info,
        rng,
    )?;
    let sealed = [encapsulation.to_bytes().as_slice(), &context.seal(plaintext, &[])?].concat();
    Ok((sealed, export_secret(|label, output| context.export(label, output))))
}

/// Returns the plaintext and the exported secret, if `sealed` was sealed to `key_pair` with `info`.
pub(crate) fn open_ciphertext(key_pair: &KeyPair, info: &[u8], sealed: &[u8]) -> Option<(Vec<u8>, Secret)> {
    let (encapsulation, ciphertext) = sealed.split_at_checked(ENCAPSULATION_LENGTH)?;
    let mut context = hpke::setup_receiver::<ChaCha20Poly1305, HkdfSha256, X25519Kem>(
        &OpModeR::Base,
        key_pair,
        &Deserializable::from_bytes(encapsulation).ok()?,
        info,
    )
    .ok()?;
    let plaintext = context.open(ciphertext, &[]).ok()?;
    Some((plaintext, export_secret(|label, output| context.export(label, output))))
}
