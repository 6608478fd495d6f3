//! What anti-entropy, repair and maintenance need from storage.

use std::collections::BTreeSet;
use std::time::Duration;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::IssuerEntry;
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::hash::compute_truncated_hash;
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::tombstone::Tombstone;
use tokio::time::Instant;

use super::slot_file::SLOT_FILE_NAME;
use super::slot_store::{ACTIVE_REGION_COUNT, MAINTENANCE_REGION_COUNT};
use super::state::{FragmentSource, State};
use super::tombstone_table::{TombstoneRecord, TombstoneTable};
use super::{
    Digest, EnvelopeKey, GroupId, Inventory, KeyRange, PutOutcome, SlotStore, Store as _, StoreError, TokenPrefix,
};

/// The most grants that a fragment's slot holds.
pub const MAX_GRANT_COUNT: usize = 25;

/// The record that an operator has held, or was helped to, one index of an envelope. It is helped to no other.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    /// A hash of the operator and the token. A collision causes a refusal or discloses a manifest, for one token.
    pub operator_tag: [u8; 3],
    /// The fragment index.
    pub index: u8,
}

impl Grant {
    /// Returns the grant of `index` of the token with `prefix` to `operator`.
    pub fn new(prefix: TokenPrefix, operator: &AccountId, index: u8) -> Self {
        Self { operator_tag: compute_truncated_hash("gullwing/v1/repair-grant", &(prefix, operator)), index }
    }

    /// Returns whether the two grants give one operator different indexes.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.operator_tag == other.operator_tag && self.index != other.index
    }
}

/// The fragment for which a relay counts, of one envelope.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InventoryEntry {
    /// The envelope.
    pub key: EnvelopeKey,
    /// The fragment index.
    pub index: u8,
    /// The seconds since the relay stored it, saturating.
    pub age_s: u8,
}

/// A stored fragment with its repair history.
#[derive(Debug, Clone)]
pub struct HeldFragment {
    /// The fragment.
    pub fragment: Fragment,
    /// The grants of its envelope that this relay knows, oldest first.
    pub grants: Vec<Grant>,
    /// Bit i is set if index i is stored. A sender that finds too few relays gives one of them a second fragment.
    pub index_mask: u16,
}

/// The part of a store that the replication task uses. Changes are durable after [`super::Store::commit`].
///
/// Digests, listings and held fragments omit a new fragment until that commit has succeeded.
#[async_trait]
pub trait Replica: Send + Sync {
    /// Returns the groups that have fragments or replicated tombstones.
    fn list_groups(&self) -> BTreeSet<GroupId>;

    /// Summarizes `range` of one of a group's inventories. It takes constant time for [`KeyRange::ALL`].
    fn compute_digest(&self, group: GroupId, inventory: Inventory, range: KeyRange) -> Digest;

    /// Returns whether a fragment of `epoch` may be missing from the inventory only because its slot is unreadable.
    fn may_have_unreadable_fragments(&self, epoch: Epoch) -> bool;

    /// Returns the first `limit` envelopes of the tokens in `range`.
    fn list_fragments(&self, group: GroupId, range: KeyRange, limit: usize) -> Vec<InventoryEntry>;

    /// Returns the envelopes of which a fragment has been committed since the last call. The first call returns none.
    fn take_committed_keys(&self) -> Vec<(GroupId, EnvelopeKey)>;

    /// Returns whether the store has a fragment of the envelope, even an uncommitted one.
    fn has_fragment(&self, group: GroupId, key: EnvelopeKey) -> bool;

    /// Returns a mask in which bit i is set if the store has index i of the envelope.
    fn get_index_mask(&self, key: EnvelopeKey) -> u16;

    /// Erases the fragments of a group that other relays have taken over. It adds no tombstones.
    fn erase_fragments(&self, group: GroupId);

    /// Describes each current fault of the disk that is not the result of a put or a commit.
    fn list_faults(&self) -> Vec<String>;

    /// Sets whether a fragment is left out of its group's digest, until the next restart. Returns whether that is a change.
    fn set_spare(&self, group: GroupId, key: EnvelopeKey, is_spare: bool) -> bool;

    /// Returns the fragment for which the relay counts.
    fn read_held_fragment(&self, group: GroupId, key: EnvelopeKey) -> Result<Option<HeldFragment>, StoreError>;

    /// Replaces the grants of a held fragment by the first [`MAX_GRANT_COUNT`] of `grants`.
    fn set_grants(&self, group: GroupId, key: EnvelopeKey, grants: &[Grant]) -> Result<(), StoreError>;

    /// Refuses senders' puts of the token's other indexes, until a repair of the token succeeds. That outlasts a restart,
    /// unless the disk fails: a full disk may still have a free slot for the repair.
    async fn reserve_index(&self, group: GroupId, prefix: TokenPrefix, index: u8);

    /// Erases an envelope if the store has a valid tombstone of version 1 for its token, and returns whether it did.
    /// Such a tombstone names no envelope, so the caller must know that the stored one is unrecoverable.
    fn apply_version_1_tombstone(&self, group: GroupId, key: EnvelopeKey) -> bool;

    /// Stores a verified fragment, also after the put cutoff, unless the store has any fragment of its envelope.
    fn put_repaired_fragment(&self, fragment: &Fragment) -> Result<PutOutcome, StoreError>;

    /// Returns the first `limit` replicated tombstones with a fingerprint in `range`.
    fn list_tombstones(&self, group: GroupId, range: KeyRange, limit: usize) -> Result<Vec<Tombstone>, StoreError>;

    /// Returns every tombstone of the tokens with `prefix`, the most credible first.
    fn find_tombstones(&self, group: GroupId, prefix: TokenPrefix) -> Result<Vec<Tombstone>, StoreError>;

    /// Declares that a new store lacks no fragment of `epoch` or a later one. It has no effect on any other store.
    fn initialize_intact_epoch(&self, epoch: Epoch);

    /// Returns the directory time of the store's last loss in `group`, unless the repair time covers it. That of an
    /// undated loss is later than any directory's.
    fn find_unrepaired_loss(&self, group: GroupId) -> Option<Timestamp>;

    /// Dates the losses by the `time` of a directory that has `age`, unless one was detected after it.
    fn date_losses(&self, time: Timestamp, age: Duration);

    /// Returns the store's durable version, which only a rollback lowers.
    fn get_version(&self) -> u32;

    /// Increments the version. It is durable after the next [`Replica::run_maintenance`].
    fn raise_version(&self);

    /// Records a loss in every group, and returns true, if the store has not reached `version`, which it once had.
    fn record_rollback(&self, version: u32) -> bool;

    /// Records that no slot that was unreadable at the store's opening has a fragment of an epoch that opened after
    /// `start_time`. The greatest value applies. Before the first call, such a slot may have one of any epoch.
    fn update_start_time(&self, start_time: Timestamp);

    /// Returns the directory time up to which the departures of the members of `group` are known to be repaired.
    fn get_repair_time(&self, group: GroupId) -> Timestamp;

    /// Raises the result of [`Replica::get_repair_time`]. It is durable after the next [`Replica::run_maintenance`].
    fn advance_repair_time(&self, group: GroupId, time: Timestamp);

    /// Raises the repair time of every group to `time`, if an earlier release was the last to open the store.
    fn initialize_repair_times(&self, time: Timestamp);

    /// Returns the envelopes of `group` that are marked as abandoned seals.
    fn list_abandoned_seals(&self, group: GroupId) -> BTreeSet<EnvelopeKey>;

    /// Marks those of `keys` whose senders have repeated no put since `idle_since`. This and the removal of a mark are
    /// durable after the next [`Replica::run_maintenance`].
    fn add_abandoned_seals(&self, group: GroupId, keys: &[EnvelopeKey], idle_since: Instant);

    /// Removes the mark of `key`, if it has one.
    fn remove_abandoned_seal(&self, group: GroupId, key: EnvelopeKey);

    /// Divides the capacity of a busy store among `issuers`, by escrow.
    fn set_issuers(&self, issuers: &[IssuerEntry]);

    /// Closes the epochs whose put cutoff has passed at `now`, erases the expired ones, writes a checkpoint if one is
    /// due, extends the index file, and commits, so that an erasure that no request waits for reaches the files. Calls
    /// must not overlap.
    async fn run_maintenance(&self, now: Timestamp) -> Result<(), StoreError>;

    /// Erases the epochs that have expired at `now` and commits, without the other steps of the maintenance.
    async fn run_expiry(&self, now: Timestamp) -> Result<(), StoreError>;

    /// Commits, and adds the recently written slots to the index file too. That shortens the next start.
    async fn save_index(&self) -> Result<(), StoreError>;
}

impl State {
    /// Returns the slot for which the relay counts, or will count after the next commit.
    fn find_first_slot(&self, group: GroupId, key: EnvelopeKey) -> Option<u32> {
        self.fragments.find_counted_slot(group, key).or_else(|| self.fragments.find_uncommitted_slot(group, key))
    }
}

#[async_trait]
impl Replica for SlotStore {
    fn list_groups(&self) -> BTreeSet<GroupId> {
        let state = self.state.lock();
        state.fragments.list_groups().chain(state.tombstones.values().flat_map(TombstoneTable::list_groups)).collect()
    }

    fn may_have_unreadable_fragments(&self, epoch: Epoch) -> bool {
        self.state.lock().quarantine.may_contain_epoch(epoch)
    }

    fn compute_digest(&self, group: GroupId, inventory: Inventory, range: KeyRange) -> Digest {
        let state = self.state.lock();
        match inventory {
            Inventory::Fragments => state.fragments.compute_digest(group, range),
            Inventory::Tombstones => {
                state.tombstones.get(&group.epoch).map(|table| table.compute_digest(group, range)).unwrap_or_default()
            }
        }
    }

    fn list_fragments(&self, group: GroupId, range: KeyRange, limit: usize) -> Vec<InventoryEntry> {
        self.state.lock().fragments.list_range(group, range).take(limit).collect()
    }

    fn take_committed_keys(&self) -> Vec<(GroupId, EnvelopeKey)> {
        self.state.lock().fragments.take_committed_keys()
    }

    fn has_fragment(&self, group: GroupId, key: EnvelopeKey) -> bool {
        self.state.lock().find_first_slot(group, key).is_some()
    }

    fn get_index_mask(&self, key: EnvelopeKey) -> u16 {
        self.state.lock().fragments.get_index_mask(key)
    }

    fn erase_fragments(&self, group: GroupId) {
        self.state.lock().erase_group(group);
    }

    fn list_faults(&self) -> Vec<String> {
        let state = self.state.lock();
        let slot_faults = [("read", state.quarantine.len()), ("write", state.slots.count_unwritable_slots())]
            .into_iter()
            .filter(|&(_, slot_count)| slot_count > 0)
            .map(|(operation, slot_count)| {
                format!("the disk cannot {operation} {slot_count} slots of {SLOT_FILE_NAME}")
            });
        let errors = [("checkpoint", &state.checkpoint_error), ("maintenance", &state.maintenance_error)]
            .into_iter()
            .filter_map(|(step, error)| Some(format!("the store's last {step} failed: {}", error.as_ref()?)));
        slot_faults.chain(errors).collect()
    }

    fn set_spare(&self, group: GroupId, key: EnvelopeKey, is_spare: bool) -> bool {
        self.state.lock().fragments.set_spare(group, key, is_spare)
    }

    fn read_held_fragment(&self, group: GroupId, key: EnvelopeKey) -> Result<Option<HeldFragment>, StoreError> {
        let mut state = self.state.lock();
        let Some(stored) =
            state.fragments.find_counted_slot(group, key).and_then(|slot_number| state.read_fragment(slot_number))
        else {
            return Ok(None);
        };
        Ok(Some(HeldFragment {
            grants: state.slots.read_slot(stored.slot_number)?.get_grants(),
            fragment: stored.fragment,
            index_mask: state.fragments.get_index_mask(key),
        }))
    }

    fn set_grants(&self, group: GroupId, key: EnvelopeKey, grants: &[Grant]) -> Result<(), StoreError> {
        let mut state = self.state.lock();
        if let Some(stored) = state.find_first_slot(group, key).and_then(|slot_number| state.read_fragment(slot_number))
        {
            let mut slot = state.slots.read_slot(stored.slot_number)?;
            slot.set_grants(grants);
            state.slots.write_slot(stored.slot_number, slot);
        }
        Ok(())
    }

    async fn reserve_index(&self, group: GroupId, prefix: TokenPrefix, index: u8) {
        if let Err(error) = self.add_reservation(group.epoch, prefix, index).await {
            tracing::debug!(%error, index, "cannot log the reservation of an index");
        }
    }

    fn apply_version_1_tombstone(&self, group: GroupId, key: EnvelopeKey) -> bool {
        let mut state = self.state.lock();
        state
            .fragments
            .find_counted_slot(group, key)
            .and_then(|slot_number| state.apply_version_1_tombstone(slot_number))
            .is_some()
    }

    fn put_repaired_fragment(&self, fragment: &Fragment) -> Result<PutOutcome, StoreError> {
        let (mut state, token_id) = (self.state.lock(), fragment.manifest.public.token.compute_id());
        let outcome = state.put_fragment(fragment, FragmentSource::Repair)?;
        state.reservations.indexes.remove(&(fragment.manifest.public.epoch, (&token_id).into()));
        Ok(outcome)
    }

    fn list_tombstones(&self, group: GroupId, range: KeyRange, limit: usize) -> Result<Vec<Tombstone>, StoreError> {
        let state = self.state.lock();
        let Some(table) = state.tombstones.get(&group.epoch) else { return Ok(Vec::new()) };
        Ok(table.list_range(group, range, limit).iter().filter_map(TombstoneRecord::to_tombstone).collect())
    }

    fn find_tombstones(&self, group: GroupId, prefix: TokenPrefix) -> Result<Vec<Tombstone>, StoreError> {
        let state = self.state.lock();
        let Some(table) = state.tombstones.get(&group.epoch) else { return Ok(Vec::new()) };
        let mut records = table.find_records(prefix);
        records.retain(|record| record.group == group);
        records.sort_by_key(|record| std::cmp::Reverse(record.evidence));
        Ok(records.iter().filter_map(TombstoneRecord::to_tombstone).collect())
    }

    fn initialize_intact_epoch(&self, epoch: Epoch) {
        self.state.lock().metadata.first_intact_epoch.get_or_insert(epoch);
    }

    fn find_unrepaired_loss(&self, group: GroupId) -> Option<Timestamp> {
        self.state.lock().find_unrepaired_loss(group)
    }

    fn date_losses(&self, time: Timestamp, age: Duration) {
        self.state.lock().date_losses(time, age);
    }

    fn get_version(&self) -> u32 {
        self.state.lock().durable_metadata.version
    }

    fn raise_version(&self) {
        let metadata = &mut self.state.lock().metadata;
        metadata.version = metadata.version.saturating_add(1);
    }

    fn record_rollback(&self, version: u32) -> bool {
        let mut state = self.state.lock();
        let is_rolled_back = version > state.metadata.version;
        if is_rolled_back {
            state.metadata.version = version;
            state.record_loss(None);
        }
        is_rolled_back
    }

    fn update_start_time(&self, start_time: Timestamp) {
        let mut state = self.state.lock();
        let epoch = state.parameters.calendar.get_newest_open_epoch(start_time);
        state.quarantine.start_epoch = state.quarantine.start_epoch.max(Some(epoch));
    }

    fn get_repair_time(&self, group: GroupId) -> Timestamp {
        self.state.lock().repair_times.get_time(group)
    }

    fn advance_repair_time(&self, group: GroupId, time: Timestamp) {
        self.state.lock().repair_times.advance_time(group, time);
    }

    fn initialize_repair_times(&self, time: Timestamp) {
        self.state.lock().repair_times.initialize_upgrade_time(time);
    }

    fn list_abandoned_seals(&self, group: GroupId) -> BTreeSet<EnvelopeKey> {
        self.state.lock().abandoned_seals.list_seals(group)
    }

    fn add_abandoned_seals(&self, group: GroupId, keys: &[EnvelopeKey], idle_since: Instant) {
        self.state.lock().abandoned_seals.add_seals(group, keys, idle_since);
    }

    fn remove_abandoned_seal(&self, group: GroupId, key: EnvelopeKey) {
        self.state.lock().abandoned_seals.remove_seal(group, key);
    }

    fn set_issuers(&self, issuers: &[IssuerEntry]) {
        self.state.lock().admission.set_issuers(issuers);
    }

    async fn run_maintenance(&self, now: Timestamp) -> Result<(), StoreError> {
        self.state.lock().retry_unreadable_slots();
        self.state.lock().slots.retry_unwritable_slots();
        // The failure of one step does not skip the others.
        let result = self.update_metadata(now).await.and(self.erase_expired_epochs(now).await);
        let checkpoint_result = self.write_checkpoint_if_due().await;
        let result = result.and(self.summarize_regions(ACTIVE_REGION_COUNT, MAINTENANCE_REGION_COUNT).await);
        let result = result.and(self.commit().await);
        self.state.lock().maintenance_error = result.as_ref().err().map(ToString::to_string);
        let oldest_epoch = self.state.lock().parameters.calendar.get_oldest_retained_epoch(now);
        if let Err(error) =
            self.save_repair_times(oldest_epoch).await.and(self.save_abandoned_seals(oldest_epoch).await)
        {
            tracing::debug!(%error, "cannot save the repair times or the abandoned seals");
        }
        result.and(checkpoint_result)
    }

    async fn run_expiry(&self, now: Timestamp) -> Result<(), StoreError> {
        self.erase_expired_epochs(now).await.and(self.commit().await)
    }

    async fn save_index(&self) -> Result<(), StoreError> {
        self.commit().await?;
        self.summarize_regions(0, ACTIVE_REGION_COUNT + MAINTENANCE_REGION_COUNT).await?;
        self.commit().await
    }
}
