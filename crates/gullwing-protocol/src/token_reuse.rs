//! A relay's evidence that a token has paid for another envelope. Without it, false refusals would cost a sender its tokens.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::coding::Coding;
use crate::fragment::{Manifest, PublicManifest};
use crate::tombstone::{Tombstone, TombstoneTarget, verify_tombstone};

/// A signature that no relay can make.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "a response has it in a box")]
pub enum ReuseProof {
    /// The other envelope, which the relay still stores.
    Manifest(PublicManifest),
    /// The deletion of the other envelope, which had the same mailbox address.
    Tombstone(Tombstone),
}

impl ReuseProof {
    /// Returns whether the token of `manifest` has paid for another envelope too.
    pub fn proves_reuse(&self, manifest: &Manifest, coding: Coding) -> bool {
        match self {
            // A second encoding of the same statement's signature is no other envelope.
            Self::Manifest(other) => {
                other.token == manifest.public.token
                    && PublicManifest { signature: manifest.public.signature, ..other.clone() } != manifest.public
                    && other.prepare_signature(coding).and_then(|prepared| prepared.finish()).is_ok()
            }
            Self::Tombstone(tombstone) => {
                let target = TombstoneTarget::from(&manifest.public);
                tombstone.target != target
                    && tombstone.target.token_prefix() == target.token_prefix()
                    && verify_tombstone(tombstone.clone(), &manifest.private.address).is_ok()
            }
        }
    }
}
