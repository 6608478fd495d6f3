//! The stored tombstones and receipts that relays have yet to get.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::{EnvelopeId, PublicManifest};
use gullwing_protocol::receipt::{Receipt, ReceiptKey, ReceiptPreimage, ReceiptRecord};
use gullwing_protocol::signature::Signature;
use gullwing_protocol::token::TokenId;
use gullwing_protocol::tombstone::{Tombstone, TombstoneTarget};
use gullwing_runtime::store::Table;

use super::address::AddressId;
use super::retry_schedule::RetrySchedule;

pub(crate) const ACKNOWLEDGEMENTS: Table<(EnvelopeId, RelayIndex), Acknowledgement> =
    Table::backed_up("acknowledgements");

/// Marks the assemblies and acknowledgements of cover envelopes. No hash has this value.
pub(super) const COVER_TOKEN_ID: TokenId = TokenId([u8::MAX; 32]);

/// The signature of a tombstone or receipt that is signed when it is sent.
const UNSIGNED: Signature = Signature([0; _]);

/// What the client owes one relay for one envelope.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Acknowledgement {
    pub envelope_id: EnvelopeId,
    pub relay: RelayIndex,
    pub address: AddressId,
    pub tombstone: Tombstone,
    /// Absent if another relay was paid for the same index.
    pub receipt: Option<ReceiptRecord>,
    pub retry: RetrySchedule,
}

impl Acknowledgement {
    /// Returns an unsigned acknowledgement without a receipt.
    pub(super) fn new(envelope_id: EnvelopeId, relay: RelayIndex, address: AddressId, prefix: TokenPrefix) -> Self {
        let tombstone = Tombstone { target: TombstoneTarget::new(prefix, envelope_id), signature: UNSIGNED };
        Self { envelope_id, relay, address, tombstone, receipt: None, retry: RetrySchedule::default() }
    }

    /// Adds an unsigned receipt for the fragment at `index`.
    pub(super) fn add_receipt(&mut self, manifest: &PublicManifest, index: u8) {
        let (preimage, key) = (ReceiptPreimage([0; _]), ReceiptKey([0; _]));
        let receipt = Receipt { index, preimage, key, signature: UNSIGNED };
        self.receipt = Some(ReceiptRecord { manifest: manifest.clone(), receipt });
    }

    /// Returns the target of its tombstone. That of version 1 was only a token.
    pub(super) fn get_target(&self) -> TombstoneTarget {
        TombstoneTarget::new(self.tombstone.target.token_prefix(), self.envelope_id)
    }

    pub(super) fn is_signed(&self) -> bool {
        self.tombstone.signature != UNSIGNED && self.tombstone.target == self.get_target()
    }

    pub(crate) fn key(&self) -> (EnvelopeId, RelayIndex) {
        (self.envelope_id, self.relay)
    }

    pub(super) fn is_cover(&self) -> bool {
        self.tombstone.target.token_prefix() == COVER_TOKEN_ID.into()
    }
}
