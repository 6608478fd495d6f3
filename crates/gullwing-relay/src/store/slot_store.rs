//! The [`Store`] on a slot file and logs: locking, group commit and maintenance.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::fragment::{Fragment, PublicManifest};
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::{IssuerKeyId, TokenId};
use gullwing_protocol::tombstone::Tombstone;
use gullwing_runtime::disk::Disk;
use itertools::Itertools as _;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::checkpoint::{decode_journaled_receipt, write_checkpoint};
use super::index_file::IndexFile;
use super::losses::FIRST_STORE_FILE_NAME;
use super::receipt_count::remove_marker;
use super::record_log::{LogName, remove_log};
use super::recovery::recover_state;
use super::slot_file::{METADATA_SLOT_COUNT, Slot, SlotRecord};
use super::slot_scan::REGION_LENGTH;
use super::state::{FragmentSource, State};
use super::tombstone_table::TombstoneTable;
use super::{GroupId, Page, PutOutcome, Replica, Store, StoreError, StoreLimits, StoreStatistics, TombstoneSource};

/// A checkpoint is due when this many records wait for it, or after `CHECKPOINT_INTERVAL`.
pub(super) const CHECKPOINT_RECORD_COUNT: usize = 1024;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(30);
/// The number of expired fragments after which their erasure is committed. It bounds the delay of concurrent puts.
const EXPIRY_BATCH_LENGTH: usize = 1024;
/// The number of most recently written regions that a running relay leaves without a summary. A start reads their 176
/// MB, and a commit that writes to another region takes a second `fdatasync`.
pub(super) const ACTIVE_REGION_COUNT: usize = 512;
/// The most regions that one run of the maintenance summarizes: 22 MB.
pub(super) const MAINTENANCE_REGION_COUNT: usize = 64;
/// A store with fewer regions is read in milliseconds, which also finds its damaged slots.
const MIN_SUMMARIZED_REGION_COUNT: u32 = 32;

/// The store that relays run. A commit normally takes one `fdatasync` of one file.
pub struct SlotStore {
    pub(super) disk: Arc<dyn Disk>,
    pub(super) state: Mutex<State>,
    /// The number of the last commit that succeeded. It is held during a commit.
    commit_lock: tokio::sync::Mutex<u64>,
    started_commit_count: AtomicU64,
    /// Held while the metadata is written.
    metadata_lock: tokio::sync::Mutex<()>,
    /// The time of the last checkpoint. It is held while a log is appended to or removed.
    checkpoint_lock: tokio::sync::Mutex<Instant>,
    /// Held while a log of reservations is appended to or removed.
    pub(super) reservation_lock: tokio::sync::Mutex<()>,
}

impl SlotStore {
    /// Opens the store on `disk`, creating it if needed. Torn and damaged records are erased and counted. A file of
    /// a newer format version is an error, and then nothing is changed.
    pub async fn open(disk: Arc<dyn Disk>, parameters: &Parameters, limits: StoreLimits) -> Result<Self, StoreError> {
        let mut state = recover_state(disk.as_ref(), parameters, limits).await?;
        let is_first_store = disk.list_files()?.iter().any(|name| name == FIRST_STORE_FILE_NAME);
        state.initialize_metadata(is_first_store);
        if state.damaged_record_count > 0 {
            tracing::warn!(record_count = state.damaged_record_count, "skipped torn or damaged store records");
        }
        let store = Self {
            disk,
            state: Mutex::new(state),
            commit_lock: 0.into(),
            started_commit_count: 0.into(),
            metadata_lock: ().into(),
            checkpoint_lock: Instant::now().into(),
            reservation_lock: ().into(),
        };
        // The maintenance repeats a failed write of the metadata, and reports it.
        if store.save_metadata().await.is_ok() && is_first_store {
            store.disk.remove_file(FIRST_STORE_FILE_NAME)?;
            store.disk.sync_directory().await?;
        }
        store.commit().await?;
        Ok(store)
    }

    async fn commit_writes(&self) -> Result<(), StoreError> {
        let earlier_commit_count = self.started_commit_count.load(Ordering::SeqCst);
        let mut durable_commit_number = self.commit_lock.lock().await;
        // Callers that wait together share one sync. On a slow disk, each would otherwise find new writes.
        if *durable_commit_number > earlier_commit_count {
            return Ok(());
        }
        let commit_number = self.started_commit_count.fetch_add(1, Ordering::SeqCst) + 1;
        let mut failed_numbers = Vec::new();
        if let Err(error) = self.write_and_sync(&mut failed_numbers).await {
            // A record that stayed in a bad block would fail every later commit.
            if failed_numbers.is_empty()
                || !failed_numbers.iter().all(|number| self.state.lock().relocate_record(*number))
            {
                return Err(error);
            }
            self.write_and_sync(&mut Vec::new()).await?;
        }
        *durable_commit_number = commit_number;
        Ok(())
    }

    /// Makes the pending writes durable. The caller holds `commit_lock`.
    async fn write_and_sync(&self, failed_numbers: &mut Vec<u32>) -> Result<(), StoreError> {
        let index_file = {
            let state = &mut *self.state.lock();
            state.open_journal_slots.clear();
            state.slots.start_commit(&mut state.index_file)
        };
        match index_file {
            Ok(None) => {}
            Ok(Some(file)) => {
                file.sync_data().await?;
                self.state.lock().index_file.finish_changes();
            }
            Err(error) => {
                IndexFile::remove_file(&*self.disk).await?;
                self.state.lock().index_file.clear_summaries();
                tracing::warn!(%error, "removed the fragment index file after a failed write; it will be rebuilt");
            }
        }
        let file = self.state.lock().slots.write_slots(failed_numbers)?;
        if let Some(file) = file {
            file.sync_data().await?;
            let mut state = self.state.lock();
            let writes = state.slots.finish_commit();
            state.mark_committed(|slot_number| writes.contains_key(&slot_number));
        }
        Ok(())
    }

    /// Closes the retained epochs whose put cutoff has passed, and makes the metadata durable if it has changed.
    pub(super) async fn update_metadata(&self, now: Timestamp) -> Result<(), StoreError> {
        {
            let mut state = self.state.lock();
            let calendar = state.parameters.calendar;
            let last_closed_epoch = calendar.get_epoch(now - calendar.grace()) - 1;
            if calendar.get_put_cutoff(last_closed_epoch) <= now {
                state.metadata.close_epochs(last_closed_epoch - calendar.retention_epochs, last_closed_epoch);
            }
            let oldest_epoch = calendar.get_oldest_retained_epoch(now);
            state.metadata.losses.retain_groups(|group| group.is_none_or(|group| group.epoch >= oldest_epoch));
        }
        self.save_metadata().await
    }

    /// Writes the metadata, and then leaves the damaged slots whose loss it records to the next commit's erasure.
    async fn save_metadata(&self) -> Result<(), StoreError> {
        let _guard = self.metadata_lock.lock().await;
        let damaged_count = self.state.lock().damaged_slots.len();
        let result = self.write_metadata().await;
        let state = &mut *self.state.lock();
        state.damaged_slots.drain(..damaged_count).for_each(|slot_number| state.slots.erase_slot(slot_number));
        result
    }

    async fn write_metadata(&self) -> Result<(), StoreError> {
        let metadata = {
            let mut state = self.state.lock();
            state.record_unreadable_slots();
            if state.metadata == state.durable_metadata {
                return Ok(());
            }
            // The slot with the durable version is never the one that is overwritten.
            state.metadata.sequence_number = state.durable_metadata.sequence_number + 1;
            let metadata = state.metadata.clone();
            let slot_number = (metadata.sequence_number % u64::from(METADATA_SLOT_COUNT)) as u32;
            // A write that is being synchronized must stay in the file.
            if !state.slots.has_write(slot_number) {
                state.slots.check_writable(slot_number)?;
            }
            state.slots.write_slot(slot_number, Slot::encode(&SlotRecord::Metadata(metadata.clone()))?);
            metadata
        };
        self.commit_writes().await?;
        self.state.lock().durable_metadata = metadata;
        Ok(())
    }

    pub(super) async fn erase_expired_epochs(&self, now: Timestamp) -> Result<(), StoreError> {
        let oldest_epoch = self.state.lock().parameters.calendar.get_oldest_retained_epoch(now);
        while self.state.lock().erase_expired_fragments(oldest_epoch, EXPIRY_BATCH_LENGTH) > 0 {
            self.commit().await?;
        }
        let _guard = self.checkpoint_lock.lock().await;
        let expired_epochs: Vec<_> =
            self.state.lock().tombstones.range(..oldest_epoch).map(|(epoch, _)| *epoch).collect();
        for epoch in expired_epochs {
            self.state.lock().slots.replace_stale_slots(BTreeSet::new());
            self.commit().await?;
            remove_log(self.disk.as_ref(), LogName::Tombstones(epoch)).await?;
            let mut state = self.state.lock();
            state.tombstones.remove(&epoch);
            state.erase_obsolete_journal_records();
        }
        self.remove_obsolete_reservations(oldest_epoch).await
    }

    pub(super) async fn write_checkpoint_if_due(&self) -> Result<(), StoreError> {
        let mut last_checkpoint = self.checkpoint_lock.lock().await;
        // The marker of a recount must precede the checkpoint that logs a repetition.
        self.recount_receipts().await?;
        let record_count: usize = self.state.lock().tombstones.values().map(TombstoneTable::count_tail_records).sum();
        if record_count < CHECKPOINT_RECORD_COUNT && last_checkpoint.elapsed() < CHECKPOINT_INTERVAL {
            return Ok(());
        }
        *last_checkpoint = Instant::now();
        self.state.lock().slots.shrink_file()?;
        write_checkpoint(self).await
    }

    /// Gives up to `max_count` of the least recently written regions a summary, and leaves at least `active_count`
    /// without one. The next commit stores the summaries.
    pub(super) async fn summarize_regions(&self, active_count: usize, max_count: usize) -> Result<(), StoreError> {
        let (reader, regions) = {
            let state = &mut *self.state.lock();
            let reader = state.slots.create_region_reader(state.fragments.mailbox_hasher);
            let region_count = reader.slot_count / REGION_LENGTH;
            if region_count < MIN_SUMMARIZED_REGION_COUNT {
                return Ok(());
            }
            // A checkpoint logs a tombstone only after the erasure of its fragment is durable.
            state.index_file.tombstone_counts =
                state.tombstones.iter().map(|(epoch, table)| (*epoch, table.count_logged_records())).collect();
            (reader, state.index_file.list_written_regions(region_count).sorted_unstable().dropping_back(active_count))
        };
        let (mut summaries, mut buffer) = (Vec::new(), Vec::new());
        for version @ (_, region) in regions.take(max_count) {
            if self.state.lock().slots.is_durable(region) {
                summaries.push((version, reader.read_region(region, &mut buffer)));
            }
            tokio::task::yield_now().await;
        }
        let _guard = self.commit_lock.lock().await;
        let index_file = &mut self.state.lock().index_file;
        Ok(summaries
            .into_iter()
            .try_for_each(|(version, slots)| index_file.add_summary(&*self.disk, version, slots))?)
    }
}

#[async_trait]
impl Store for SlotStore {
    fn put_fragment(&self, fragment: &Fragment) -> Result<PutOutcome, StoreError> {
        self.state.lock().put_fragment(fragment, FragmentSource::Sender)
    }

    fn read_page(
        &self,
        epoch: Epoch,
        address: &MailboxAddress,
        start: &TokenId,
        limit: usize,
    ) -> Result<Page, StoreError> {
        Ok(self.state.lock().read_page(epoch, address, start, limit))
    }

    fn read_fragments(&self, token_id: &TokenId) -> Result<Vec<Fragment>, StoreError> {
        Ok(self.state.lock().find_fragments((*token_id).into()).into_iter().map(|stored| stored.fragment).collect())
    }

    fn add_tombstone(
        &self,
        epoch: Epoch,
        group: PlacementGroup,
        tombstone: &Tombstone,
        source: TombstoneSource,
    ) -> Result<Option<PublicManifest>, StoreError> {
        self.state.lock().add_tombstone(GroupId { epoch, group }, tombstone, source)
    }

    fn add_receipt(&self, record: &ReceiptRecord) -> Result<bool, StoreError> {
        self.state.lock().add_receipt(record)
    }

    fn has_receipt(&self, token_id: &TokenId) -> bool {
        self.state.lock().find_tombstone_records((*token_id).into()).iter().any(|record| record.has_receipt)
    }

    async fn commit(&self) -> Result<(), StoreError> {
        if !self.state.lock().damaged_slots.is_empty() {
            // The maintenance repeats a failed write of the metadata.
            self.save_metadata().await.ok();
        }
        self.commit_writes().await
    }

    fn get_statistics(&self) -> StoreStatistics {
        self.state.lock().get_statistics()
    }

    fn list_receipt_keys(&self) -> Vec<(IssuerKeyId, u64)> {
        self.state.lock().receipts.iter().map(|(key_id, table)| (*key_id, table.count_records())).collect()
    }

    fn list_receipt_counts(&self) -> Vec<(IssuerKeyId, u64)> {
        self.state.lock().receipts.iter().map(|(key_id, table)| (*key_id, table.count_receipts())).collect()
    }

    async fn flush_receipts(&self, key_id: &IssuerKeyId) -> Result<u64, StoreError> {
        let _guard = self.checkpoint_lock.lock().await;
        if self.state.lock().receipts.get(key_id).is_some_and(|table| !table.journal_slots.is_empty()) {
            write_checkpoint(self).await?;
        }
        Ok(self.state.lock().receipts.get(key_id).map_or(0, |table| table.log.record_count()))
    }

    fn read_receipts(
        &self,
        key_id: &IssuerKeyId,
        positions: Range<u64>,
    ) -> Result<Vec<(u64, ReceiptRecord)>, StoreError> {
        let state = self.state.lock();
        let Some(table) = state.receipts.get(key_id) else { return Ok(Vec::new()) };
        let (log, mut journaled_receipts) = (table.log.clone(), Vec::new());
        let get_index = |position: u64| position.min(table.count_records()).saturating_sub(log.record_count()) as usize;
        let slot_numbers = table.journal_slots.get(get_index(positions.start)..get_index(positions.end));
        state.slots.scan_slots(slot_numbers.unwrap_or_default(), |_, bytes| {
            journaled_receipts.push(decode_journaled_receipt(bytes))
        });
        drop(state);
        let journaled_receipts = (positions.start.max(log.record_count())..).zip(journaled_receipts);
        let mut records = log.read_records(positions);
        records.extend(journaled_receipts.filter_map(|(position, receipt)| Some((position, receipt?))));
        Ok(records)
    }

    async fn remove_receipts(&self, key_id: &IssuerKeyId) -> Result<(), StoreError> {
        let _guard = self.checkpoint_lock.lock().await;
        self.state.lock().receipts.remove(key_id);
        self.state.lock().erase_obsolete_journal_records();
        let marker_result = remove_marker(self.disk.as_ref(), key_id);
        Ok(remove_log(self.disk.as_ref(), LogName::Receipts(*key_id)).await.and(marker_result)?)
    }

    fn replica(&self) -> &dyn Replica {
        self
    }
}
