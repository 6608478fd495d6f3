//! The division of a busy store's capacity among issuers and mailboxes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::IssuerEntry;
use gullwing_protocol::fragment::{Manifest, PublicManifest};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::IssuerKeyId;

use super::fragment_keys::FragmentKeys;
use super::record_log::{TOMBSTONE_RECORD_LENGTH, get_receipt_record_length};
use super::slot_file::SLOT_LENGTH;
use super::state::State;
use super::{StoreError, TokenPrefix};

/// The percentage of the capacity from which shares are enforced. Below it, anyone may use idle space.
const BUSY_PERCENT: u64 = 75;
/// A busy store gives one mailbox at most the capacity divided by this.
const MAILBOX_SHARE_DIVISOR: u64 = 64;

/// The issuer to which a tombstone is charged: its index modulo 255, plus one. The default is no issuer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct IssuerTag(u8);

struct IssuerShare {
    tag: IssuerTag,
    key_ids: Vec<IssuerKeyId>,
    capacity_bytes: u64,
}

pub(super) struct Admission {
    capacity_bytes: u64,
    issuer_shares: Vec<IssuerShare>,
    pub fragment_counts: BTreeMap<(IssuerKeyId, Epoch), u64>,
}

impl Admission {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        Self { capacity_bytes, issuer_shares: Vec::new(), fragment_counts: BTreeMap::new() }
    }

    pub(crate) fn capacity_bytes(&self) -> u64 {
        self.capacity_bytes
    }

    /// Divides the capacity among `issuers` in proportion to their escrow.
    pub(crate) fn set_issuers(&mut self, issuers: &[IssuerEntry]) {
        let total_escrow: u128 = issuers.iter().map(|issuer| u128::from(issuer.escrow)).sum();
        let compute_share = |issuer: &IssuerEntry| IssuerShare {
            tag: IssuerTag((issuer.index.0 % 255) as u8 + 1),
            key_ids: issuer.keys.iter().map(|key| key.compute_id()).collect(),
            capacity_bytes: (u128::from(self.capacity_bytes) * u128::from(issuer.escrow))
                .checked_div(total_escrow)
                .map_or(self.capacity_bytes, |share| share as u64),
        };
        self.issuer_shares = issuers.iter().map(compute_share).collect();
    }

    pub(crate) fn add_fragment(&mut self, keys: &FragmentKeys) {
        *self.fragment_counts.entry((keys.issuer_key_id, keys.group.epoch)).or_default() += 1;
    }

    pub(crate) fn remove_fragment(&mut self, manifest: &PublicManifest) {
        if let Some(count) = self.fragment_counts.get_mut(&(manifest.token.issuer_key_id, manifest.epoch)) {
            *count = count.saturating_sub(1);
        }
    }

    pub(crate) fn remove_epochs_before(&mut self, oldest_epoch: Epoch) {
        self.fragment_counts.retain(|&(_, epoch), _| epoch >= oldest_epoch);
    }

    fn find_share(&self, key_id: &IssuerKeyId) -> Option<&IssuerShare> {
        self.issuer_shares.iter().find(|share| share.key_ids.contains(key_id))
    }

    pub(crate) fn get_issuer_tag(&self, manifest: &PublicManifest) -> IssuerTag {
        self.find_share(&manifest.token.issuer_key_id).map(|share| share.tag).unwrap_or_default()
    }
}

impl State {
    /// Returns the length of an issuer's fragments, receipts and tombstones.
    fn count_issuer_bytes(&self, share: &IssuerShare) -> u64 {
        let count_key_bytes = |&key_id: &IssuerKeyId| {
            let fragment_counts = self.admission.fragment_counts.range((key_id, Epoch(0))..=(key_id, Epoch(u32::MAX)));
            let receipt_count = self.receipts.get(&key_id).map_or(0, |table| table.count_records());
            fragment_counts.map(|(_, count)| count * SLOT_LENGTH as u64).sum::<u64>()
                + receipt_count * get_receipt_record_length(self.parameters.coding) as u64
        };
        let tombstone_count: u64 = self.tombstones.values().map(|table| table.count_issuer_records(share.tag)).sum();
        share.key_ids.iter().map(count_key_bytes).sum::<u64>() + tombstone_count * TOMBSTONE_RECORD_LENGTH as u64
    }

    /// Returns whether shares are enforced. Fails if another slot would exceed the capacity.
    pub(crate) fn check_total_capacity(&self) -> Result<bool, StoreError> {
        let (used_bytes, capacity_bytes) = (self.get_statistics().used_bytes, self.admission.capacity_bytes);
        if used_bytes + SLOT_LENGTH as u64 > capacity_bytes {
            return Err(StoreError::Full);
        }
        Ok(used_bytes >= capacity_bytes / 100 * BUSY_PERCENT)
    }

    /// Like [`Self::check_total_capacity`], and fails if the issuer of `manifest` has used its share of a busy store.
    pub(crate) fn check_issuer_capacity(&self, manifest: &PublicManifest) -> Result<bool, StoreError> {
        let is_busy = self.check_total_capacity()?;
        let has_used_share = |share: &IssuerShare| self.count_issuer_bytes(share) >= share.capacity_bytes;
        if is_busy && self.admission.find_share(&manifest.token.issuer_key_id).is_some_and(has_used_share) {
            return Err(StoreError::ShareUsed);
        }
        Ok(is_busy)
    }

    /// Checks that the store can take one more fragment with `manifest`.
    pub(crate) fn check_capacity(&self, Manifest { public, private }: &Manifest) -> Result<(), StoreError> {
        if self.check_issuer_capacity(public)? {
            let fragment_count =
                self.fragments.find_mailbox_slots(public.into(), &private.address, TokenPrefix(0)).len();
            if (fragment_count * SLOT_LENGTH) as u64 >= self.admission.capacity_bytes / MAILBOX_SHARE_DIVISOR {
                return Err(StoreError::ShareUsed);
            }
        }
        Ok(())
    }
}
