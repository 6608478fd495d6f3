//! The reconstruction of the store's state from its files, after a shutdown, a crash or damage.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;

use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::token::IssuerKeyId;
use gullwing_runtime::disk::Disk;
use tokio::time::Instant;

use super::abandoned_seals::AbandonedSeals;
use super::admission::{Admission, IssuerTag};
use super::checkpoint::decode_journaled_receipt;
use super::format::{FORMAT_VERSION, RecordFile, read_header};
use super::fragment_index::FragmentIndex;
use super::index_file::IndexFile;
use super::metadata::Metadata;
use super::receipt_count::get_marker_name;
use super::record_log::{
    LogName, RESERVATION_RECORD_LENGTH, RecordLog, TOMBSTONE_RECORD_LENGTH, get_receipt_record_length,
};
use super::repair_times::RepairTimes;
use super::slot_file::{JournalRecord, METADATA_SLOT_COUNT, SLOT_FILE_NAME, SLOT_LENGTH, Slot, SlotFile, SlotRecord};
use super::slot_scan::{REGION_LENGTH, SlotSummary};
use super::slot_store::CHECKPOINT_RECORD_COUNT;
use super::state::State;
use super::tombstone_table::{TombstoneRecord, TombstoneTable};
use super::{StoreError, StoreLimits};

/// The number of summaries that are read together.
const SUMMARY_BATCH_LENGTH: u32 = 48;

fn get_record_length(name: LogName, parameters: &Parameters) -> usize {
    match name {
        LogName::Tombstones(_) => TOMBSTONE_RECORD_LENGTH,
        LogName::Receipts(_) => get_receipt_record_length(parameters.coding),
        LogName::Reservations(_) => RESERVATION_RECORD_LENGTH,
    }
}

/// Checks the headers of all existing files, and only then rewrites the damaged ones.
fn repair_headers(disk: &dyn Disk, parameters: &Parameters) -> Result<(), StoreError> {
    let mut damaged_files = Vec::new();
    for file_name in disk.list_files()? {
        let expected_length = match LogName::parse(&file_name) {
            Some(name) => get_record_length(name, parameters),
            None if file_name == SLOT_FILE_NAME => SLOT_LENGTH,
            None => continue,
        };
        match read_header(disk, &file_name)? {
            None => damaged_files.push((RecordFile::open(disk, &file_name, expected_length)?, file_name)),
            Some(record_length) if record_length == expected_length => {}
            Some(record_length) => {
                return Err(StoreError::WrongRecordLength { file_name, record_length, expected_length });
            }
        }
    }
    for (file, file_name) in damaged_files {
        // A file without records gets its header with the first one, so a full disk cannot prevent a restart.
        if file.count_records()? > 0
            && let Err(error) = file.write_header()
        {
            tracing::warn!(%error, "cannot rewrite the damaged header of {file_name}");
        }
    }
    Ok(())
}

/// Opens or creates the slot file, and returns it with its slot count.
async fn open_slot_file(disk: &dyn Disk) -> Result<(RecordFile, u32), StoreError> {
    let file = RecordFile::open(disk, SLOT_FILE_NAME, SLOT_LENGTH)?;
    let existing_count =
        u32::try_from(file.count_records()?).map_err(|_| io::Error::from(io::ErrorKind::FileTooLarge))?;
    let slot_count = existing_count.max(METADATA_SLOT_COUNT);
    if existing_count < slot_count {
        file.write_header()?;
        // The version tells a new store from one of an earlier release, which may have no metadata yet.
        let metadata = Metadata { sequence_number: 1, version: 1, ..Metadata::default() };
        let slot = Slot::encode(&SlotRecord::Metadata(metadata))?;
        file.write_records(&[&[0; SLOT_LENGTH], slot.as_bytes()].concat(), 0)?;
    }
    // An incomplete last slot may hold part of a fragment, which no deletion would erase.
    file.truncate(slot_count.into())?;

    Ok((file, slot_count))
}

pub(super) async fn recover_state(
    disk: &dyn Disk,
    parameters: &Parameters,
    limits: StoreLimits,
) -> Result<State, StoreError> {
    repair_headers(disk, parameters)?;
    let (file, slot_count) = open_slot_file(disk).await?;
    let version = file.read_version().unwrap_or(FORMAT_VERSION);
    let repair_times = RepairTimes::load(disk, version == 1)?;
    // The old header is the only evidence of the upgrade until the repair times record it.
    if version < FORMAT_VERSION
        && let Err(error) = repair_times.write_file(disk).await.and_then(|()| file.write_header())
    {
        tracing::warn!(%error, "cannot raise the format version of {SLOT_FILE_NAME}");
    }
    let slots = SlotFile::new(file.clone(), slot_count, limits.capacity_bytes);
    let index_file = IndexFile::open(disk, |marker| slots.has_marker(marker))?;
    let mut state = State {
        parameters: parameters.clone(),
        fragments: FragmentIndex::new(parameters.coding.fragment_count, slot_count, index_file.mailbox_hasher),
        slots,
        index_file,
        tombstones: BTreeMap::new(),
        receipts: BTreeMap::new(),
        journal_slots: Vec::new(),
        erased_manifests: Default::default(),
        open_journal_slots: HashMap::new(),
        admission: Admission::new(limits.capacity_bytes),
        reservations: Default::default(),
        repair_times,
        abandoned_seals: AbandonedSeals::load(disk)?,
        metadata: Metadata::default(),
        durable_metadata: Metadata::default(),
        damaged_record_count: 0,
        damaged_slots: Vec::new(),
        loss_detected_at: Instant::now(),
        quarantine: Default::default(),
        checkpoint_error: None,
        maintenance_error: None,
    };
    state.load_logs(disk)?;
    state.load_slots()?;
    state.durable_metadata = state.metadata.clone();
    // A torn slot counts too: nothing tells it from a damaged one, or shows its group.
    if !state.damaged_slots.is_empty() || state.has_dropped_unreadable_slot() {
        state.record_loss(None);
    }
    let mut damaged_logs = BTreeMap::new();
    for (slot_number, _) in std::mem::take(&mut state.journal_slots) {
        match state.slots.read_slot(slot_number).map(|slot| slot.decode()) {
            Ok(Some(SlotRecord::Journal(record))) => {
                let key_id = record.receipt.as_ref().map(|receipt| receipt.manifest.token.issuer_key_id);
                let may_be_unlogged = key_id.is_some_and(|key_id| {
                    *damaged_logs.entry(key_id).or_insert_with(|| state.has_damaged_log_tail(&key_id))
                });
                state.replay_journal_record(slot_number, *record, may_be_unlogged);
            }
            _ => state.quarantine_unindexed_slot(slot_number),
        }
    }
    state.retry_unreadable_slots();
    state.remove_fulfilled_reservations();
    // This process is about to treat as durable what the previous one wrote but did not, or failed to, synchronize.
    // A fragment is written again when its put is retried. An unreadable slot is not in the page cache.
    let mut bytes = [0; SLOT_LENGTH];
    for slot_number in (0..METADATA_SLOT_COUNT).chain(state.journal_slots.iter().map(|&(slot_number, _)| slot_number)) {
        if file.read_records(&mut bytes, slot_number.into()).is_ok() {
            file.write_records(&bytes, slot_number.into())?;
        }
    }
    file.sync_data().await?;
    disk.sync_directory().await?;
    state.skip_logged_receipts().await;
    Ok(state)
}

impl State {
    fn load_logs(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let file_names = disk.list_files()?;
        for name in file_names.iter().filter_map(|file_name| LogName::parse(file_name)) {
            let log = RecordLog::open(disk, name, get_record_length(name, &self.parameters))?;
            match name {
                LogName::Tombstones(epoch) => {
                    self.tombstones.insert(epoch, TombstoneTable::load(log, &mut self.damaged_record_count));
                }
                LogName::Receipts(key_id) => {
                    let table = self.get_receipt_table(key_id);
                    (table.log, table.needs_recount) = (log, file_names.contains(&get_marker_name(&key_id)));
                }
                LogName::Reservations(epoch) => self.reservations.load_log(epoch, log),
            }
        }
        Ok(())
    }

    /// Loads each region from its summary, or else from the slot file.
    fn load_slots(&mut self) -> io::Result<()> {
        let reader = self.slots.create_region_reader(self.fragments.mailbox_hasher);
        let region_count = self.index_file.count_regions()?;
        for start in (0..region_count).step_by(SUMMARY_BATCH_LENGTH as usize) {
            let regions = start..region_count.min(start + SUMMARY_BATCH_LENGTH);
            for (region, slots) in self.index_file.load_summaries(regions, reader.slot_count) {
                self.load_region(region, &slots, &[]);
            }
        }
        let regions = self.index_file.list_written_regions(reader.slot_count.div_ceil(REGION_LENGTH));
        let regions: Vec<_> = regions.map(|(_, region)| region).collect();
        reader.scan_regions(&regions, |region, slots| {
            reader.rewrite_empty_slots(region, slots);
            self.load_region(region, slots, &self.find_logged_deletions(region, slots));
        })?;
        let tokens = self.fragments.finish_loading();
        self.select_counted_fragments(tokens);
        if region_count > 0 {
            self.apply_recent_tombstones();
        }
        Ok(())
    }

    /// Has the effect of [`Self::find_logged_deletions`] for the summarized regions, without a lookup for each
    /// fragment.
    fn apply_recent_tombstones(&mut self) {
        let mut records = Vec::new();
        for (epoch, table) in &self.tombstones {
            table.scan_log(self.index_file.tombstone_counts.get(epoch).copied().unwrap_or(0), |record| {
                if self.fragments.has_token(record.target.into()) {
                    records.push(record);
                }
            });
        }
        records.iter().for_each(|record| self.erase_deleted_fragments(record));
    }

    fn load_region(&mut self, region: u32, slots: &[SlotSummary], deleted_slots: &[u32]) {
        for (slot, slot_number) in slots.iter().zip(region * REGION_LENGTH..) {
            match slot {
                SlotSummary::Empty => self.slots.release_slot(slot_number),
                SlotSummary::Fragment(_) if deleted_slots.contains(&slot_number) => {
                    self.slots.erase_slot(slot_number);
                }
                SlotSummary::Fragment(keys) => {
                    self.fragments.load_fragment(slot_number, keys);
                    self.admission.add_fragment(keys);
                }
                SlotSummary::Other => self.load_other_slot(slot_number),
            }
        }
    }

    /// Returns those of `slots` whose fragment a tombstone log deletes. In a backup of a running relay, the slot file
    /// can be older than the logs.
    fn find_logged_deletions(&self, region: u32, slots: &[SlotSummary]) -> Vec<u32> {
        let mut slot_numbers = Vec::new();
        for (epoch, table) in &self.tombstones {
            let fragments = slots.iter().zip(region * REGION_LENGTH..).filter_map(|(slot, slot_number)| match slot {
                SlotSummary::Fragment(keys) if keys.group.epoch == *epoch => Some((keys.prefix, slot_number)),
                _ => None,
            });
            let matches = table.may_contain(fragments.clone().map(|(prefix, _)| prefix));
            for ((prefix, slot_number), is_candidate) in fragments.zip(matches) {
                if is_candidate
                    && let Ok(Some(SlotRecord::Fragment(fragment))) =
                        self.slots.read_slot(slot_number).map(|slot| slot.decode())
                    && table
                        .find_records(prefix)
                        .iter()
                        .any(|record| record.is_deletion_of((&fragment.manifest.public).into()))
                {
                    slot_numbers.push(slot_number);
                }
            }
        }
        slot_numbers
    }

    fn load_other_slot(&mut self, slot_number: u32) {
        let is_marker = self.index_file.marker.is_some_and(|marker| marker.slot_number == slot_number);
        match (self.slots.read_slot(slot_number).map(|slot| slot.decode()), slot_number < METADATA_SLOT_COUNT) {
            _ if is_marker => {}
            // Such a fragment was unreadable when its region was scanned or summarized.
            (Err(_) | Ok(Some(SlotRecord::Fragment(_))), false) => self.quarantine_unknown_slot(slot_number),
            (Err(_), true) => self.damaged_record_count += 1,
            (Ok(Some(SlotRecord::Journal(record))), false) => {
                self.journal_slots.push((slot_number, record.tombstone.group.epoch))
            }
            (Ok(Some(SlotRecord::IndexMarker(_))), false) => self.slots.erase_slot(slot_number),
            (Ok(Some(SlotRecord::Metadata(metadata))), true) => {
                if metadata.sequence_number > self.metadata.sequence_number {
                    self.metadata = metadata;
                }
            }
            (_, true) => {
                self.damaged_record_count += 1;
                self.slots.erase_slot(slot_number);
            }
            (_, false) => {
                self.damaged_record_count += 1;
                self.damaged_slots.push(slot_number);
            }
        }
    }

    /// Returns whether one of the receipts that the last two checkpoints may have logged for `key_id` cannot be read.
    fn has_damaged_log_tail(&self, key_id: &IssuerKeyId) -> bool {
        let Some(log) = self.receipts.get(key_id).map(|table| &table.log) else { return false };
        let positions = log.record_count().saturating_sub(2 * CHECKPOINT_RECORD_COUNT as u64)..log.record_count();
        log.read_records::<ReceiptRecord>(positions.clone()).len() < positions.count()
    }

    /// A receipt `may_be_unlogged` although its tombstone is logged, if its slot was unreadable or its log is damaged.
    pub(crate) fn replay_journal_record(&mut self, slot_number: u32, record: JournalRecord, may_be_unlogged: bool) {
        let JournalRecord { tombstone, receipt } = record;
        self.journal_slots.push((slot_number, tombstone.group.epoch));
        let records = self.find_tombstone_records(tombstone.target.token_prefix());
        if let Some(receipt) = receipt.filter(|_| may_be_unlogged || !records.iter().any(|record| record.has_receipt)) {
            let table = self.get_receipt_table(receipt.manifest.token.issuer_key_id);
            table.journal_slots.push(slot_number);
            table.needs_recount |= may_be_unlogged;
        }
        self.erase_deleted_fragments(&tombstone);
        // Slots are not in write order, so the most advanced version is kept. It is appended even if the log has
        // it, because the log's last append may not be durable.
        let is_same_tombstone = |record: &TombstoneRecord| {
            (record.group, record.target, record.signature) == (tombstone.group, tombstone.target, tombstone.signature)
        };
        let newest = records
            .into_iter()
            .filter(is_same_tombstone)
            .find(|record| (record.evidence, record.has_receipt) > (tombstone.evidence, tombstone.has_receipt))
            .unwrap_or(tombstone);
        self.get_tombstone_table(newest.group.epoch).write_record(&newest, IssuerTag::default());
    }

    /// Takes each replayed receipt that its log already has out of the journal's receipts. No tombstone log records
    /// such a receipt if its checkpoint was interrupted, or if its tombstone had expired.
    async fn skip_logged_receipts(&mut self) {
        for (key_id, table) in self.receipts.iter_mut().filter(|(_, table)| !table.journal_slots.is_empty()) {
            // Only the last two checkpoints can have left their slots.
            let tail_length = (table.journal_slots.len() + 2 * CHECKPOINT_RECORD_COUNT) as u64;
            let positions = table.log.record_count().saturating_sub(tail_length)..table.log.record_count();
            let records = table.log.read_records::<ReceiptRecord>(positions.clone()).into_iter();
            table.needs_recount |= records.len() < positions.count();
            let mut tail: HashMap<_, _> = records.map(|entry| (entry.1.manifest.token.compute_id(), entry)).collect();
            let (mut logged_slots, mut logged_records) = (BTreeSet::new(), Vec::new());
            self.slots.scan_slots(&table.journal_slots, |slot_number, bytes| {
                table.needs_recount |= bytes.is_empty();
                if let Some(receipt) = decode_journaled_receipt(bytes)
                    && let Some(entry) = tail.remove(&receipt.manifest.token.compute_id())
                    && entry.1 == receipt
                {
                    logged_slots.insert(slot_number);
                    logged_records.push(entry);
                }
            });
            // The log's last append may not be durable, and the next checkpoint releases the slots.
            match table.log.rewrite_records(&logged_records).await {
                Ok(()) => table.journal_slots.retain(|slot_number| !logged_slots.contains(slot_number)),
                Err(error) => {
                    tracing::warn!(%key_id, %error, "cannot synchronize logged receipts; repeating them");
                    table.needs_recount = true;
                }
            }
        }
    }

    fn erase_deleted_fragments(&mut self, record: &TombstoneRecord) {
        for stored in self.find_fragments(record.target.token_prefix()) {
            let manifest = &stored.fragment.manifest.public;
            if record.is_deletion_of(manifest.into()) {
                self.unindex_fragment(stored.slot_number, manifest);
                self.slots.erase_slot(stored.slot_number);
            }
        }
    }
}
