//! Tombstones, which order the deletion of an envelope's fragments.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::mailbox::MailboxAddress;
use crate::signature::Signature;
use crate::token::TokenId;
use crate::verification::{Prepared, VerifyError, define_verified_type};

/// A deletion order. It omits the mailbox address, so only a holder of the fragment can verify it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tombstone {
    /// The envelope to delete.
    pub token_id: TokenId,
    /// The signature by the mailbox's key for the envelope's epoch.
    pub signature: Signature,
}

define_verified_type!(
    /// A tombstone that was signed for the address given to [`verify_tombstone`].
    VerifiedTombstone, Tombstone
);

pub(crate) fn build_tombstone_statement(token_id: TokenId) -> (&'static str, TokenId) {
    ("gullwing/v1/tombstone", token_id)
}

/// Verifies a tombstone. `address` must come from the manifest of the fragment that it would delete.
pub fn verify_tombstone(tombstone: Tombstone, address: &MailboxAddress) -> Result<VerifiedTombstone, VerifyError> {
    let (statement, signature) = (build_tombstone_statement(tombstone.token_id), tombstone.signature);
    Prepared::new(VerifiedTombstone(tombstone), address.0, statement, signature, VerifyError::TombstoneSignature)
        .finish()
}
