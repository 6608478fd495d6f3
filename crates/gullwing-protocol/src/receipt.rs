//! Receipts, which prove to the ledger that one relay delivered one fragment.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::define_bytes_type;
use crate::fragment::PublicManifest;
use crate::signature::Signature;

define_bytes_type!(
    /// The hash of a [`ReceiptPreimage`] and a [`ReceiptKey`].
    redacted ReceiptHash, 32
);
define_bytes_type!(
    /// The per-fragment secret that only the sender and the recipient can derive.
    redacted ReceiptPreimage, 32
);
define_bytes_type!(
    /// The recipient's root public key, blinded for one envelope.
    redacted ReceiptKey, 32
);
define_bytes_type!(
    /// The network-wide identifier of one fragment's credit.
    redacted Nullifier, 32
);

/// The recipient's statement that one relay served one fragment.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The fragment's index.
    pub index: u8,
    /// The preimage of the manifest's receipt hash at `index`.
    pub preimage: ReceiptPreimage,
    /// The key that the same hash commits to.
    pub key: ReceiptKey,
    /// The signature by `key` of the nullifier and the relay's id.
    pub signature: Signature,
}

/// What a relay keeps of a delivered fragment: one leaf of its claim.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptRecord {
    /// The public part of the fragment's manifest.
    pub manifest: PublicManifest,
    /// The recipient's receipt.
    pub receipt: Receipt,
}
