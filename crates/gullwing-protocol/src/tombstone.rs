//! Tombstones, which order the deletion of an envelope's fragments.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::signature::Signature;
use crate::token::TokenId;

/// A deletion order. It omits the mailbox address, so only a holder of the fragment can verify it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tombstone {
    /// The envelope to delete.
    pub token_id: TokenId,
    /// The signature by the mailbox's key for the envelope's epoch.
    pub signature: Signature,
}
