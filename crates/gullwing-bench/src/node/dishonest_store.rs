//! The store of a relay that lies, as the workload's events or a defect require.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::fragment::{Fragment, PublicManifest};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::{IssuerKeyId, TokenId};
use gullwing_protocol::tombstone::Tombstone;
use gullwing_relay::store::{Page, PutOutcome, Store, StoreDecorator, StoreError, TombstoneSource};
use parking_lot::Mutex;

use crate::history::Digest;
use crate::plan::Defect;
use crate::workload::EventKind::{self, CorruptReads, DiscardWrites, ForgeClaims};

/// The lies that a relay tells at present.
pub(crate) trait StoreFaults: Send + Sync {
    /// Returns whether an event of `kind` applies to the relay.
    fn is_active(&self, kind: EventKind) -> bool;
    /// Returns whether the run has `defect`.
    fn has_defect(&self, defect: Defect) -> bool;
    /// Returns the receipts of other relays that this one also claims.
    fn copy_receipts(&self) -> Result<Vec<ReceiptRecord>, StoreError>;
}

/// A store with the faults of a [`StoreFaults`].
pub(crate) struct DishonestStore {
    inner: Arc<dyn Store>,
    faults: Box<dyn StoreFaults>,
    /// The receipt logs that the claim worker sees instead of the real ones.
    padded_logs: Mutex<BTreeMap<IssuerKeyId, Vec<ReceiptRecord>>>,
}

impl DishonestStore {
    /// Wraps `inner`.
    pub(crate) fn new(inner: Arc<dyn Store>, faults: Box<dyn StoreFaults>) -> Self {
        Self { inner, faults, padded_logs: Mutex::default() }
    }

    fn corrupt_fragments(&self, mut fragments: Vec<Fragment>) -> Vec<Fragment> {
        if self.faults.is_active(CorruptReads) {
            for fragment in &mut fragments {
                let bit_index = Digest::new(&fragment.data).0 as usize % (fragment.data.len() * 8);
                fragment.data[bit_index / 8] ^= 1 << (bit_index % 8);
            }
        }
        fragments
    }
}

/// The forgery is deterministic, so that a restarted relay opens the claim that it published.
fn forge_receipt(mut receipt: ReceiptRecord) -> ReceiptRecord {
    let token = &mut receipt.manifest.token;
    token.one_time_key = compute_hash("gullwing/v1/bench-forgery", &token.one_time_key);
    receipt
}

#[async_trait]
impl StoreDecorator for DishonestStore {
    fn inner(&self) -> &dyn Store {
        &*self.inner
    }

    fn put_fragment(&self, fragment: &Fragment) -> Result<PutOutcome, StoreError> {
        if self.faults.is_active(DiscardWrites) || self.faults.has_defect(Defect::DropFragments) {
            return Ok(PutOutcome::Stored);
        }
        self.inner.put_fragment(fragment)
    }

    fn read_page(
        &self,
        epoch: Epoch,
        address: &MailboxAddress,
        start: &TokenId,
        limit: usize,
    ) -> Result<Page, StoreError> {
        let page = self.inner.read_page(epoch, address, start, limit)?;
        Ok(Page { fragments: self.corrupt_fragments(page.fragments), ..page })
    }

    fn read_fragments(&self, token_id: &TokenId) -> Result<Vec<Fragment>, StoreError> {
        Ok(self.corrupt_fragments(self.inner.read_fragments(token_id)?))
    }

    fn add_tombstone(
        &self,
        epoch: Epoch,
        group: PlacementGroup,
        tombstone: &Tombstone,
        source: TombstoneSource,
    ) -> Result<Option<PublicManifest>, StoreError> {
        if self.faults.has_defect(Defect::IgnoreTombstones) {
            return Ok(None);
        }
        self.inner.add_tombstone(epoch, group, tombstone, source)
    }

    async fn flush_receipts(&self, key_id: &IssuerKeyId) -> Result<u64, StoreError> {
        // After a failed flush the claim worker reads the journal too, and that claim must have the forgeries as well.
        let record_count = self.inner.flush_receipts(key_id).await.or_else(|error| {
            let is_forging = self.faults.is_active(ForgeClaims);
            let key = self.inner.list_receipt_keys().into_iter().find(|(other, _)| is_forging && other == key_id);
            key.map(|(_, record_count)| record_count).ok_or(error)
        })?;
        let receipts = self.inner.read_receipts(key_id, 0..record_count)?.into_iter().map(|(_, receipt)| receipt);
        let forgeries = receipts.clone().filter(|_| self.faults.is_active(ForgeClaims)).map(forge_receipt);
        let mut copies = self.faults.copy_receipts()?;
        copies.retain(|receipt| receipt.manifest.token.issuer_key_id == *key_id);
        // The claim worker omits a receipt of a group that is not the relay's, so the copies name one that is.
        for (copy, own_receipt) in copies.iter_mut().zip(receipts.clone().cycle()) {
            (copy.manifest.epoch, copy.manifest.group) = (own_receipt.manifest.epoch, own_receipt.manifest.group);
        }
        let log: Vec<_> = receipts.chain(forgeries).chain(copies).collect();
        let padded_count = log.len() as u64;
        self.padded_logs.lock().insert(*key_id, log);
        Ok(padded_count)
    }

    fn read_receipts(
        &self,
        key_id: &IssuerKeyId,
        positions: Range<u64>,
    ) -> Result<Vec<(u64, ReceiptRecord)>, StoreError> {
        match self.padded_logs.lock().get(key_id) {
            Some(log) => {
                Ok(positions.map_while(|position| Some((position, log.get(position as usize)?.clone()))).collect())
            }
            None => self.inner.read_receipts(key_id, positions),
        }
    }
}
