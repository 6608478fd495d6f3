//! Tombstones, which order the deletion of an envelope's fragments.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::fragment::Manifest;
use crate::receipt::{ReceiptKey, ReceiptPreimage, compute_receipt_hash};
use crate::signature::{Signature, verify_signature};
use crate::token::TokenId;
use crate::verification::{VerifyError, check_condition};

pub(crate) const TOMBSTONE_LABEL: &str = "gullwing/v1/tombstone";

/// A deletion order. It omits the mailbox address, so only a holder of the fragment can verify it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tombstone {
    /// The envelope to delete.
    pub token_id: TokenId,
    /// The authority for the deletion.
    pub proof: DeletionProof,
}

/// A value that no relay can compute before the recipient has deleted the envelope.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DeletionProof {
    /// The inputs of the manifest's first receipt hash. Verification costs one hash.
    Preimage(ReceiptPreimage, ReceiptKey),
    /// A signature by the mailbox's key for the envelope's epoch, for an envelope that does not open.
    Signature(Signature),
}

/// Verifies that `tombstone` deletes the envelope of `manifest`.
pub fn verify_tombstone(tombstone: &Tombstone, manifest: &Manifest) -> Result<(), VerifyError> {
    let Manifest { public, private } = manifest;
    let is_proof_valid = match &tombstone.proof {
        DeletionProof::Preimage(preimage, key) => {
            public.receipt_hashes.first() == Some(&compute_receipt_hash(preimage, key))
        }
        DeletionProof::Signature(signature) => {
            verify_signature(&private.address.0, TOMBSTONE_LABEL, &tombstone.token_id, signature).is_ok()
        }
    };
    check_condition(is_proof_valid && tombstone.token_id == public.token.compute_id(), VerifyError::DeletionProof)
}
