//! The stored tombstones and receipts that relays have yet to get.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::token::TokenId;
use gullwing_protocol::tombstone::Tombstone;
use gullwing_runtime::store::Table;

use super::address::AddressId;
use super::retry_schedule::RetrySchedule;

pub(crate) const ACKNOWLEDGEMENTS: Table<(EnvelopeId, RelayIndex), Acknowledgement> =
    Table::backed_up("acknowledgements");

/// Marks the assemblies and acknowledgements of cover envelopes. No hash has this value.
pub(super) const COVER_TOKEN_ID: TokenId = TokenId([u8::MAX; 32]);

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
    /// Returns an acknowledgement without a receipt.
    pub(super) fn new(envelope_id: EnvelopeId, relay: RelayIndex, address: AddressId, tombstone: &Tombstone) -> Self {
        Self {
            envelope_id,
            relay,
            address,
            tombstone: tombstone.clone(),
            receipt: None,
            retry: RetrySchedule::default(),
        }
    }

    pub(crate) fn key(&self) -> (EnvelopeId, RelayIndex) {
        (self.envelope_id, self.relay)
    }

    pub(super) fn is_cover(&self) -> bool {
        self.tombstone.target.token_prefix() == COVER_TOKEN_ID.into()
    }
}
