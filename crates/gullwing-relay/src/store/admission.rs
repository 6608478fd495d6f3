//! The division of a busy store's capacity among issuers and mailboxes.

use std::collections::BTreeMap;

use gullwing_protocol::directory::IssuerEntry;
use gullwing_protocol::fragment::PublicManifest;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::IssuerKeyId;

use super::StoreError;
use super::fragment_keys::FragmentKeys;
use super::slot_file::SLOT_LENGTH;

/// The percentage of the capacity from which shares are enforced. Below it, anyone may use idle space.
const BUSY_PERCENT: u64 = 75;
/// A busy store gives one mailbox at most the capacity divided by this.
const MAILBOX_SHARE_DIVISOR: u64 = 64;

struct IssuerShare {
    key_ids: Vec<IssuerKeyId>,
    capacity_bytes: u64,
}

pub(super) struct Admission {
    capacity_bytes: u64,
    issuer_shares: Vec<IssuerShare>,
    fragment_counts: BTreeMap<(IssuerKeyId, Epoch), u64>,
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

    fn has_issuer_used_share(&self, key_id: &IssuerKeyId) -> bool {
        self.issuer_shares.iter().find(|share| share.key_ids.contains(key_id)).is_some_and(|share| {
            let counts =
                share.key_ids.iter().flat_map(|&id| self.fragment_counts.range((id, Epoch(0))..=(id, Epoch(u32::MAX))));
            counts.map(|(_, count)| count * SLOT_LENGTH as u64).sum::<u64>() >= share.capacity_bytes
        })
    }

    /// Checks that a store with `used_bytes` can take one more fragment paid for under `key_id`.
    pub(crate) fn check_put(
        &self,
        used_bytes: u64,
        key_id: &IssuerKeyId,
        count_mailbox_fragments: impl FnOnce() -> usize,
    ) -> Result<(), StoreError> {
        let is_full = used_bytes + SLOT_LENGTH as u64 > self.capacity_bytes;
        let is_busy = used_bytes >= self.capacity_bytes / 100 * BUSY_PERCENT;
        let has_mailbox_used_share =
            || (count_mailbox_fragments() * SLOT_LENGTH) as u64 >= self.capacity_bytes / MAILBOX_SHARE_DIVISOR;
        if is_full || (is_busy && (self.has_issuer_used_share(key_id) || has_mailbox_used_share())) {
            return Err(StoreError::Full);
        }
        Ok(())
    }
}
