//! Fragments and the manifest that authenticates them.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::define_bytes_type;
use crate::directory::PlacementGroup;
use crate::mailbox::MailboxAddress;
use crate::receipt::ReceiptHash;
use crate::signature::Signature;
use crate::time::Epoch;
use crate::token::Token;

define_bytes_type!(
    /// The hash of one fragment's data.
    redacted FragmentHash, 32
);

/// The part of a manifest that an audit publishes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublicManifest {
    /// The token that pays for the envelope.
    pub token: Token,
    /// The epoch of the mailbox address.
    pub epoch: Epoch,
    /// The placement group of the mailbox address.
    pub group: PlacementGroup,
    /// One hash per fragment index.
    pub receipt_hashes: Vec<ReceiptHash>,
    /// The hash of the [`PrivateManifest`].
    pub private_hash: [u8; 32],
    /// The signature of the other fields by the token's one-time key.
    pub signature: Signature,
}

/// The part of a manifest that only storage relays and the recipient see.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PrivateManifest {
    /// The destination mailbox.
    pub address: MailboxAddress,
    /// One hash per fragment index.
    pub fragment_hashes: Vec<FragmentHash>,
}

/// The description of an envelope that each of its fragments carries.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The part that outlives the fragment, in a relay's claim.
    pub public: PublicManifest,
    /// The part that is erased with the fragment.
    pub private: PrivateManifest,
}

/// One of the n Reed-Solomon shards of an envelope.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fragment {
    /// The envelope's manifest.
    pub manifest: Manifest,
    /// The shard's index, below n.
    pub index: u8,
    /// The shard.
    pub data: Vec<u8>,
}
