//! Statements that the validators sign with their threshold key.

use blst::BLST_ERROR;
use blst::min_sig::{PublicKey, Signature};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::genesis::{GroupKey, GroupSignature, NetworkId};
use crate::hash::compute_hash;

/// The hash-to-curve domain separation tag of every [`GroupSignature`].
pub const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

/// A fact about finalized ledger state.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Statement {
    /// The ledger published a directory version.
    Directory {
        /// The hash of that version.
        hash: [u8; 32],
    },
    /// The ledger opened a beacon round. The signature is unique, and is the round's random value.
    Beacon {
        /// The round's serial number.
        round: u64,
    },
    /// The ledger had a state.
    State {
        /// The hash of that state's summary.
        hash: [u8; 32],
    },
}

/// A signature that the validators did not make.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the certificate does not verify under this network's group key")]
pub struct CertificateError;

impl Statement {
    /// Returns the bytes that the validators of `network_id` sign.
    pub fn compute_message(&self, network_id: &NetworkId) -> [u8; 32] {
        compute_hash("gullwing/v1/certificate", &(network_id, self))
    }

    /// Verifies the validators' `signature` of this statement.
    pub fn verify(
        &self,
        network_id: &NetworkId,
        group_key: &GroupKey,
        signature: &GroupSignature,
    ) -> Result<(), CertificateError> {
        let key = PublicKey::from_bytes(&group_key.0).map_err(|_| CertificateError)?;
        let signature = Signature::from_bytes(&signature.0).map_err(|_| CertificateError)?;
        match signature.verify(true, &self.compute_message(network_id), SIGNATURE_DOMAIN, &[], &key, true) {
            BLST_ERROR::BLST_SUCCESS => Ok(()),
            _ => Err(CertificateError),
        }
    }
}
