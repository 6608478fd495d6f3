//! Ed25519 keys of nodes and accounts.
//!
//! Verification follows ZIP 215, under which single and batch verification accept exactly the same
//! signatures. Otherwise a crafted signature could pass at a relay and fail in that relay's audit.

use std::fmt;

use borsh::BorshSerialize;
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::define_bytes_type;
use crate::hash::compute_hash;

define_bytes_type!(
    /// An Ed25519 signature.
    public Signature, 64
);
define_bytes_type!(
    /// The Ed25519 identity key of a relay, validator or issuer. It also authenticates the node's links.
    public NodeId, 32
);
define_bytes_type!(
    /// The Ed25519 key of a ledger account. A relay operator is identified by its account.
    public AccountId, 32
);

/// A signature that does not verify.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("invalid signature for label {label}")]
pub struct SignatureError {
    /// The domain separation label of the signed value.
    pub label: &'static str,
}

/// Returns the Ed25519 message for `value`: a zero byte and its hash. The zero is the length of an empty namespace,
/// which a [`crate::verification::BatchVerifier`] may be unable to omit.
pub fn build_signed_message(label: &'static str, value: &impl BorshSerialize) -> [u8; 33] {
    let mut message = [0; 33];
    message[1..].copy_from_slice(&compute_hash(label, value));
    message
}

/// An Ed25519 private key.
#[derive(Clone)]
pub struct SigningKey(Zeroizing<ed25519_zebra::SigningKey>);

impl SigningKey {
    /// Generates a new key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        rng.fill_bytes(seed.as_mut());
        Self::from_seed(&seed)
    }

    /// Returns the key with the RFC 8032 `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Zeroizing::new((*seed).into()))
    }

    /// Returns the RFC 8032 seed.
    pub fn to_seed(&self) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(self.0.to_bytes())
    }

    /// Returns the encoded public key.
    pub fn public_key(&self) -> [u8; 32] {
        self.0.verification_key().into()
    }

    /// Signs `compute_hash(label, value)`, preceded by a zero byte.
    pub fn sign_value(&self, label: &'static str, value: &impl BorshSerialize) -> Signature {
        Signature(self.0.sign(&build_signed_message(label, value)).to_bytes())
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SigningKey(<redacted>)")
    }
}

/// Returns whether some [`SigningKey`] can have `public_key`. Of all mistyped keys, 15 in 16 fail this check.
pub fn is_public_key(public_key: &[u8; 32]) -> bool {
    let key = ed25519_dalek::VerifyingKey::from_bytes(public_key);
    key.is_ok_and(|key| !key.is_weak() && key.to_edwards().is_torsion_free())
}

/// Verifies a signature made by [`SigningKey::sign_value`].
pub fn verify_signature(
    public_key: &[u8; 32],
    label: &'static str,
    value: &impl BorshSerialize,
    signature: &Signature,
) -> Result<(), SignatureError> {
    ed25519_zebra::VerificationKey::try_from(*public_key)
        .and_then(|key| key.verify(&signature.0.into(), &build_signed_message(label, value)))
        .map_err(|_| SignatureError { label })
}
