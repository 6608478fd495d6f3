//! The store of a relay that lies, as the workload's events or a defect require.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;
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
use gullwing_relay::store::{
    Page, PutOutcome, Store, StoreDecorator, StoreError, TombstoneSource, list_stored_receipts,
};
use parking_lot::Mutex;

use crate::emulation::Emulator;
use crate::machine::open_state_directory;
use crate::plan::Defect;
use crate::time::Time;
use crate::timeline::Endpoint;
use crate::workload::EventKind::{self, CorruptReads, DiscardWrites, DuplicateClaims, ForgeClaims};

/// Returns `store` unchanged if `relay` is honest throughout the run.
pub fn wrap_store(
    store: Arc<dyn Store>,
    emulator: Arc<Emulator>,
    relay: u32,
    run_directory: PathBuf,
) -> Arc<dyn Store> {
    let kinds = [DiscardWrites, CorruptReads, ForgeClaims, DuplicateClaims];
    let has_event = emulator.timeline.has_event(Endpoint::Relay(relay), &kinds, &(Time::ZERO..Time::MAX));
    if !has_event && emulator.plan.defect.is_none() {
        return store;
    }
    Arc::new(DishonestStore { inner: store, emulator, relay, run_directory, padded_logs: Mutex::default() })
}

struct DishonestStore {
    inner: Arc<dyn Store>,
    emulator: Arc<Emulator>,
    relay: u32,
    run_directory: PathBuf,
    /// The receipt logs that the claim worker sees in place of the real ones.
    padded_logs: Mutex<BTreeMap<IssuerKeyId, Vec<ReceiptRecord>>>,
}

impl DishonestStore {
    fn is_active(&self, kind: EventKind) -> bool {
        self.emulator.is_active(Endpoint::Relay(self.relay), kind)
    }

    fn corrupt_fragments(&self, mut fragments: Vec<Fragment>) -> Vec<Fragment> {
        if self.is_active(CorruptReads) {
            for fragment in &mut fragments {
                let bit_index = rand::random_range(0..fragment.data.len() * 8);
                fragment.data[bit_index / 8] ^= 1 << (bit_index % 8);
            }
        }
        fragments
    }

    /// Reads the receipts of the next relay in the range of each active `duplicate_claims` event.
    fn copy_receipts(&self, key_id: &IssuerKeyId) -> Result<Vec<ReceiptRecord>, StoreError> {
        let Emulator { timeline, layout, clock, .. } = &*self.emulator;
        let mut receipts = Vec::new();
        for event in timeline.list_active_events(Endpoint::Relay(self.relay), DuplicateClaims, clock.now()) {
            let next_relay = if self.relay + 1 < event.relays.end { self.relay + 1 } else { event.relays.start };
            for node in layout.nodes.iter().filter(|node| node.role.to_endpoint() == Endpoint::Relay(next_relay)) {
                receipts.extend(list_stored_receipts(&open_state_directory(&self.run_directory, node.role)?)?);
            }
        }
        receipts.retain(|receipt| receipt.manifest.token.issuer_key_id == *key_id);
        Ok(receipts)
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
        if self.is_active(DiscardWrites) || self.emulator.plan.defect == Some(Defect::DropFragments) {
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
        if self.emulator.plan.defect == Some(Defect::IgnoreTombstones) {
            return Ok(None);
        }
        self.inner.add_tombstone(epoch, group, tombstone, source)
    }

    async fn flush_receipts(&self, key_id: &IssuerKeyId) -> Result<u64, StoreError> {
        let record_count = self.inner.flush_receipts(key_id).await?;
        let receipts = self.inner.read_receipts(key_id, 0..record_count)?.into_iter().map(|(_, receipt)| receipt);
        let forgeries = receipts.clone().filter(|_| self.is_active(ForgeClaims)).map(forge_receipt);
        let log: Vec<_> = receipts.chain(forgeries).chain(self.copy_receipts(key_id)?).collect();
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
