//! Statements that the validators sign with their threshold key.

use std::cell::RefCell;
use std::collections::VecDeque;

use blst::BLST_ERROR;
use blst::min_sig::{PublicKey, Signature};
use borsh::{BorshDeserialize, BorshSerialize};

use crate::define_bytes_type;
use crate::hash::compute_hash;
use crate::network_id::NetworkId;

/// The hash-to-curve domain separation tag of every [`GroupSignature`].
pub const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

const RECENT_CERTIFICATE_COUNT: usize = 16;

thread_local! {
    /// The certificates that this thread verified last. A verification takes about 1 ms, and the clients or nodes of
    /// one process receive the same certificates.
    static RECENT_CERTIFICATES: RefCell<VecDeque<(GroupKey, [u8; 32], GroupSignature)>> = RefCell::default();
}

define_bytes_type!(
    /// The validators' BLS12-381 threshold public key, in G2.
    public GroupKey, 96
);
define_bytes_type!(
    /// A threshold signature under the [`GroupKey`], in G1.
    public GroupSignature, 48
);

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
    /// A term of the committee starts with a ledger snapshot.
    Handover {
        /// The term.
        term: u64,
        /// The snapshot's length in bytes.
        length: u64,
        /// The snapshot's hash.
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
        let message = self.compute_message(network_id);
        let certificate = (*group_key, message, *signature);
        RECENT_CERTIFICATES.with_borrow_mut(|recent| {
            if !recent.contains(&certificate) {
                verify_group_signature(group_key, &message, signature)?;
                recent.truncate(RECENT_CERTIFICATE_COUNT - 1);
                recent.push_front(certificate);
            }
            Ok(())
        })
    }
}

fn verify_group_signature(key: &GroupKey, message: &[u8], signature: &GroupSignature) -> Result<(), CertificateError> {
    let key = PublicKey::from_bytes(&key.0).map_err(|_| CertificateError)?;
    let signature = Signature::from_bytes(&signature.0).map_err(|_| CertificateError)?;
    match signature.verify(true, message, SIGNATURE_DOMAIN, &[], &key, true) {
        BLST_ERROR::BLST_SUCCESS => Ok(()),
        _ => Err(CertificateError),
    }
}
