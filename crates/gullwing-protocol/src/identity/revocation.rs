//! The statement that ends one generation of an identity.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::blinding::BlindedSigningKey;
use crate::define_bytes_type;
use crate::hash::compute_truncated_hash;
use crate::network_id::NetworkId;
use crate::signature::{Signature, SignatureError, verify_signature};

const REVOCATION_LABEL: &str = "gullwing/v4/revocation";

define_bytes_type!(
    /// An entry of the revocation log. Only a holder of one of the identity's certificates recognizes it.
    public RevocationId, 16
);

impl RevocationId {
    pub(super) fn compute(key: &[u8; 32], generation: u16, device_index: u8) -> Self {
        Self(compute_truncated_hash("gullwing/v4/revocation-id", &(key, generation, device_index)))
    }
}

/// The proof that an identity's owner has revoked one generation.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revocation {
    /// The recovery key, or for generation 0 the device key.
    pub key: [u8; 32],
    /// The revoked generation.
    pub generation: u16,
    /// The revoked device of that generation.
    pub device_index: u8,
    /// The signature by `key` of the network's id and [`Self::compute_id`].
    pub signature: Signature,
}

impl Revocation {
    pub(super) fn sign(key: &BlindedSigningKey, network_id: &NetworkId, generation: u16) -> Self {
        let id = RevocationId::compute(&key.public_key(), generation, 0);
        let signature = key.sign_statement((REVOCATION_LABEL, (network_id, id)));
        Self { key: key.public_key(), generation, device_index: 0, signature }
    }

    /// Returns the entry that this adds to the log, without verifying the signature.
    pub fn compute_id(&self) -> RevocationId {
        RevocationId::compute(&self.key, self.generation, self.device_index)
    }

    /// Verifies the signature, and returns the entry that this adds to the log.
    pub fn verify(&self, network_id: &NetworkId) -> Result<RevocationId, SignatureError> {
        let id = self.compute_id();
        verify_signature(&self.key, REVOCATION_LABEL, &(network_id, id), &self.signature).map(|()| id)
    }
}

impl std::fmt::Debug for Revocation {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Revocation(<redacted>)")
    }
}
