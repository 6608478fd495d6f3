//! The verification of receipt signatures before a claim. The mailbox service stores them unverified.

use std::ops::Range;
use std::sync::Arc;

use gullwing_protocol::receipt::{ReceiptRecord, prepare_stored_receipt};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::token::IssuerKeyId;
use gullwing_protocol::verification::{BatchVerifier, SignatureBatch};
use parking_lot::Mutex;
use rand::CryptoRng;
use rand::rngs::StdRng;

use crate::store::{Store, StoreDecorator, StoreError};

/// Returns those of `records` whose preimage and signature pay `relay`. Each keeps its position.
pub fn select_valid_receipts(
    records: impl IntoIterator<Item = (u64, ReceiptRecord)>,
    relay: &NodeId,
    verifier: BatchVerifier,
    rng: &mut impl CryptoRng,
) -> Vec<(u64, ReceiptRecord)> {
    let prepare_record = |(position, record)| Some((position, prepare_stored_receipt(record, relay).ok()?));
    let mut receipts: Vec<_> = records.into_iter().filter_map(prepare_record).collect();
    let mut batch = SignatureBatch::default();
    receipts.iter_mut().for_each(|(_, receipt)| batch.add(receipt));
    batch.verify(verifier, rng);
    receipts
        .into_iter()
        .filter_map(|(position, receipt)| Some((position, receipt.finish().ok()?.into_inner())))
        .collect()
}

/// A store that reads a receipt with an invalid signature like a damaged one. One such leaf could void a whole claim.
pub(crate) struct VerifyingStore {
    pub(crate) store: Arc<dyn Store>,
    pub(crate) relay: NodeId,
    pub(crate) verifier: BatchVerifier,
    pub(crate) rng: Mutex<StdRng>,
}

impl StoreDecorator for VerifyingStore {
    fn inner(&self) -> &dyn Store {
        &*self.store
    }

    fn read_receipts(
        &self,
        key_id: &IssuerKeyId,
        positions: Range<u64>,
    ) -> Result<Vec<(u64, ReceiptRecord)>, StoreError> {
        let records = self.store.read_receipts(key_id, positions)?;
        Ok(select_valid_receipts(records, &self.relay, self.verifier, &mut *self.rng.lock()))
    }
}
