//! Tombstones, which order the deletion of an envelope's fragments.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::compact::TokenPrefix;
use crate::define_bytes_type;
use crate::fragment::{EnvelopeId, PublicManifest};
use crate::mailbox::{EpochKey, MailboxAddress};
use crate::signature::Signature;
use crate::token::TokenId;
use crate::verification::{Prepared, VerifyError, define_verified_type};

define_bytes_type!(
    /// What a tombstone deletes: a [`TokenPrefix`], then the first 16 bytes of an [`EnvelopeId`]. A token alone does
    /// not identify an envelope, because a sender that was restored from a copy spends it again.
    redacted TombstoneTarget, 32
);

impl TombstoneTarget {
    /// Returns the target of the envelope with `envelope_id`, whose token has `token_prefix`.
    pub fn new(token_prefix: TokenPrefix, envelope_id: EnvelopeId) -> Self {
        let mut bytes = token_prefix.to_lower_bound().0;
        bytes[16..].copy_from_slice(&envelope_id.0[..16]);
        Self(bytes)
    }

    /// Returns the start of the id of the envelope's token.
    pub fn token_prefix(self) -> TokenPrefix {
        TokenId(self.0).into()
    }
}

impl From<&PublicManifest> for TombstoneTarget {
    fn from(manifest: &PublicManifest) -> Self {
        Self::new(manifest.token.compute_id().into(), manifest.into())
    }
}

/// A deletion order. It omits the mailbox address, so only a holder of the fragment can verify it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tombstone {
    /// The envelope to delete. A stored tombstone of version 1 has a whole token id here, and matches no envelope.
    pub target: TombstoneTarget,
    /// The signature by the mailbox's key for the envelope's epoch.
    pub signature: Signature,
}

define_verified_type!(
    /// A tombstone that was signed for the address given to [`verify_tombstone`].
    VerifiedTombstone, Tombstone
);

fn build_tombstone_statement(target: TombstoneTarget) -> (&'static str, TombstoneTarget) {
    ("gullwing/v1/tombstone", target)
}

impl EpochKey {
    /// Orders the deletion of the envelope `target`.
    pub fn sign_tombstone(&self, target: TombstoneTarget) -> Tombstone {
        Tombstone { target, signature: self.key.sign_statement(build_tombstone_statement(target)) }
    }
}

/// The batchable form of [`verify_tombstone`].
pub fn prepare_tombstone(tombstone: Tombstone, address: &MailboxAddress) -> Prepared<VerifiedTombstone> {
    let (statement, signature) = (build_tombstone_statement(tombstone.target), tombstone.signature);
    Prepared::new(VerifiedTombstone(tombstone), address.0, statement, signature, VerifyError::TombstoneSignature)
}

/// Verifies a tombstone. `address` must come from the manifest of the fragment that it would delete.
pub fn verify_tombstone(tombstone: Tombstone, address: &MailboxAddress) -> Result<VerifiedTombstone, VerifyError> {
    prepare_tombstone(tombstone, address).finish()
}
