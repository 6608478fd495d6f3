//! The fixed-slot file: slot contents, allocation, and the writes that await a commit.
//!
//! Every change that a client waits for is one overwrite of a preallocated slot. So a commit is one `fdatasync`
//! without a metadata update, and a deletion needs no free disk space.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher as _, RandomState};
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::request::MAX_PAYLOAD_LENGTH;

use super::format::{CHECKSUM_LENGTH, RecordFile, decode_record, encode_record, verify_record};
use super::fragment_keys::{FragmentKeys, MailboxHasher};
use super::free_slots::FreeSlots;
use super::index_file::{IndexFile, Marker};
use super::metadata::Metadata;
use super::retry_schedule::RetrySchedule;
use super::slot_scan::{REGION_LENGTH, RegionReader};
use super::tombstone_table::TombstoneRecord;
use super::{Grant, MAX_GRANT_COUNT, StoreError};

pub(super) const SLOT_FILE_NAME: &str = "fragments.slots";
const RECORD_LENGTH: usize = CHECKSUM_LENGTH + MAX_PAYLOAD_LENGTH;
const GRANT_LENGTH: usize = 4;
pub(super) const SLOT_LENGTH: usize = RECORD_LENGTH + MAX_GRANT_COUNT * GRANT_LENGTH;
/// The first slots hold alternate versions of the [`Metadata`].
pub(super) const METADATA_SLOT_COUNT: u32 = 2;
/// The free slots that only a receipt may take when the file cannot grow.
const RESERVED_SLOT_COUNT: usize = 16;
/// The bounds of one extension of the file, in slots. The upper one bounds the delay that it adds to a commit.
const MIN_GROWTH: u32 = 64;
const MAX_GROWTH: u32 = 1024;
/// The most slots that overlap a block of 4 KiB.
const BLOCK_SLOT_COUNT: u32 = 4;
/// The most unwritable slots that one allocation skips.
const MAX_SKIPPED_SLOT_COUNT: u32 = 2 * BLOCK_SLOT_COUNT;
/// The number of writes of failed commits, 44 MB, from which no slot is allocated.
const MAX_UNSYNCED_WRITE_COUNT: usize = 1 << 15;
/// The first byte of an encoded [`SlotRecord::Fragment`].
const FRAGMENT_TAG: u8 = 0;

/// The content of a slot. `F` is `&Fragment` when encoding.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum SlotRecord<F = Fragment> {
    Fragment(F),
    Journal(Box<JournalRecord>),
    Metadata(Metadata),
    /// The nonce of the index file that belongs to this version of the slot file.
    IndexMarker(u64),
}

/// A tombstone and a receipt that a checkpoint has not yet moved to their logs.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct JournalRecord {
    pub tombstone: TombstoneRecord,
    pub receipt: Option<ReceiptRecord>,
}

/// The bytes of a slot: a record, then a fragment's grants. The checksum omits the grants, so that a torn update
/// of them cannot invalidate an acknowledged fragment.
#[derive(Clone)]
pub(super) struct Slot([u8; SLOT_LENGTH]);

impl Slot {
    fn new_empty() -> Self {
        Self([0; SLOT_LENGTH])
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0 == [0; SLOT_LENGTH]
    }

    pub(crate) fn encode(record: &SlotRecord<&Fragment>) -> Result<Self, StoreError> {
        let mut slot = Self::new_empty();
        encode_record(record, &mut slot.0[..RECORD_LENGTH])?;
        Ok(slot)
    }

    pub(crate) fn decode(&self) -> Option<SlotRecord> {
        decode_slot(self.0.as_slice())
    }

    pub(crate) fn get_grants(&self) -> Vec<Grant> {
        let (fields, _) = self.0[RECORD_LENGTH..].as_chunks::<GRANT_LENGTH>();
        // The stored index is incremented, so that a zero-filled field is no grant.
        fields
            .iter()
            .filter_map(|&[index, operator_tag @ ..]| Some(Grant { operator_tag, index: index.checked_sub(1)? }))
            .collect()
    }

    /// Returns 0, or for a fragment that has never had grants, a number above those of its token's earlier fragments.
    /// It occupies the first grant's field.
    pub(crate) fn get_sequence_number(&self) -> u8 {
        if self.0[RECORD_LENGTH] == 0 { self.0[RECORD_LENGTH + 1] } else { 0 }
    }

    /// The slot must have no grants.
    pub(crate) fn set_sequence_number(&mut self, sequence_number: u8) {
        self.0[RECORD_LENGTH + 1] = sequence_number;
    }

    pub(crate) fn set_grants(&mut self, grants: &[Grant]) {
        let trailer = &mut self.0[RECORD_LENGTH..];
        trailer.fill(0);
        for (field, grant) in trailer.chunks_exact_mut(GRANT_LENGTH).zip(grants) {
            field[0] = grant.index.saturating_add(1);
            field[1..].copy_from_slice(&grant.operator_tag);
        }
    }
}

pub(super) fn decode_slot(bytes: &[u8]) -> Option<SlotRecord> {
    decode_record(bytes.get(..RECORD_LENGTH)?)
}

/// Returns `None` unless the slot holds an undamaged fragment.
pub(super) fn decode_fragment_keys(bytes: &[u8], hasher: MailboxHasher) -> Option<FragmentKeys> {
    let [FRAGMENT_TAG, fragment @ ..] = verify_record(bytes.get(..RECORD_LENGTH)?)? else { return None };
    let keys = FragmentKeys::decode(fragment, hasher).ok();
    if cfg!(debug_assertions)
        && let Some(SlotRecord::Fragment(fragment)) = decode_slot(bytes)
    {
        assert_eq!(keys, Some(FragmentKeys::new(&fragment.manifest.public.token.compute_id(), &fragment, hasher)));
    }
    keys
}

/// New slot contents by slot number. `None` erases.
type SlotWrites = BTreeMap<u32, Option<Box<Slot>>>;

pub(super) struct SlotFile {
    file: RecordFile,
    slot_count: u32,
    /// The length up to which the file grows only to keep writes contiguous: half of the capacity.
    max_sparse_slot_count: u64,
    free_slots: FreeSlots,
    /// The free slots that still hold a journal record of the last checkpoint.
    stale_slots: BTreeSet<u32>,
    /// The writes since the last commit started.
    pending_writes: SlotWrites,
    /// The writes of a commit that is in progress, or that failed or was cancelled.
    unsynced_writes: SlotWrites,
    /// The unused slots that could not be overwritten with zeros: bad sectors, or holes on a full disk.
    unwritable_slots: BTreeSet<u32>,
    erasure_retries: RetrySchedule<u32>,
}

impl SlotFile {
    pub(crate) fn new(file: RecordFile, slot_count: u32, capacity_bytes: u64) -> Self {
        Self {
            file,
            slot_count,
            max_sparse_slot_count: capacity_bytes / 2 / SLOT_LENGTH as u64,
            free_slots: FreeSlots::default(),
            stale_slots: BTreeSet::new(),
            pending_writes: SlotWrites::new(),
            unsynced_writes: SlotWrites::new(),
            unwritable_slots: BTreeSet::new(),
            erasure_retries: RetrySchedule::default(),
        }
    }

    pub(crate) fn create_region_reader(&self, mailbox_hasher: MailboxHasher) -> RegionReader {
        RegionReader { file: self.file.clone(), slot_count: self.slot_count, mailbox_hasher }
    }

    /// Returns whether every write to `region` is durable.
    pub(crate) fn is_durable(&self, region: u32) -> bool {
        let numbers = region * REGION_LENGTH..(region + 1) * REGION_LENGTH;
        self.unwritable_slots.range(numbers.clone()).next().is_none()
            && self.pending_writes.range(numbers.clone()).chain(self.unsynced_writes.range(numbers)).next().is_none()
    }

    /// Returns whether slot `number` has a write that is not durable.
    pub(crate) fn has_write(&self, number: u32) -> bool {
        self.pending_writes.contains_key(&number) || self.unsynced_writes.contains_key(&number)
    }

    pub(crate) fn count_unwritable_slots(&self) -> usize {
        self.unwritable_slots.len()
    }

    pub(crate) fn has_marker(&self, marker: Marker) -> bool {
        let record = self.read_slot(marker.slot_number).ok().and_then(|slot| slot.decode());
        matches!(record, Some(SlotRecord::IndexMarker(nonce)) if nonce == marker.nonce)
    }

    /// Erases `previous`, and writes a marker with a new nonce. It moves, so that it does not keep the file from
    /// shrinking.
    fn replace_marker(&mut self, previous: Option<Marker>) -> Option<Marker> {
        previous.inspect(|marker| self.erase_slot(marker.slot_number));
        let (slot_number, nonce) = (self.allocate_reserved_slot().ok()?, RandomState::new().hash_one(()));
        self.write_slot(slot_number, Slot::encode(&SlotRecord::IndexMarker(nonce)).expect("a nonce fits a slot"));
        Some(Marker { slot_number, nonce })
    }

    pub(crate) fn read_slot(&self, number: u32) -> io::Result<Slot> {
        if let Some(write) = self.pending_writes.get(&number).or_else(|| self.unsynced_writes.get(&number)) {
            return Ok(write.as_deref().cloned().unwrap_or_else(Slot::new_empty));
        }
        let mut slot = Slot::new_empty();
        self.file.read_records(slot.0.as_mut_slice(), number.into())?;
        Ok(slot)
    }

    /// Calls `visit_slot` with the bytes of each of `numbers`, in order. An unreadable slot has no bytes. It reads
    /// consecutive slots together.
    pub(crate) fn scan_slots(&self, numbers: &[u32], mut visit_slot: impl FnMut(u32, &[u8])) {
        for run in
            numbers.chunk_by(|&left, &right| left + 1 == right && !self.has_write(left) && !self.has_write(right))
        {
            if let [number] = *run {
                visit_slot(number, self.read_slot(number).as_ref().map_or(&[], |slot| &slot.0));
            } else {
                let positions = run[0].into()..u64::from(run[0]) + run.len() as u64;
                self.file.scan_records(positions, |position, bytes| visit_slot(position as u32, bytes));
            }
        }
    }

    pub(crate) fn write_slot(&mut self, number: u32, slot: Slot) {
        self.stale_slots.remove(&number);
        match self.pending_writes.entry(number).or_default() {
            Some(pending_slot) => **pending_slot = slot,
            write => *write = Some(Box::new(slot)),
        }
    }

    /// Overwrites a slot with zeros. The next commit releases it.
    pub(crate) fn erase_slot(&mut self, number: u32) {
        self.pending_writes.insert(number, None);
        self.free_slots.set_free(number, false);
    }

    /// Writes zeros to the unused slot `number` at once. A record that no commit can write would fail them all.
    pub(crate) fn check_writable(&self, number: u32) -> io::Result<()> {
        self.file.write_records(&[0; SLOT_LENGTH], number.into())
    }

    /// Erases, if a retry is due, the unwritable slots that accept a write again.
    pub(crate) fn retry_unwritable_slots(&mut self) {
        let mut retries = self.erasure_retries;
        retries.run_retries(retries.list_due_keys(self.unwritable_slots.iter()), |number| {
            if self.check_writable(number).is_ok() {
                self.unwritable_slots.remove(&number);
                self.erase_slot(number);
            }
        });
        self.erasure_retries = retries;
    }

    /// Makes a zero-filled slot available for allocation, unless it is a metadata slot.
    pub(crate) fn release_slot(&mut self, number: u32) {
        if number >= METADATA_SLOT_COUNT {
            self.free_slots.set_free(number, true);
        }
    }

    /// Releases checkpointed journal slots without a write, since a busy relay soon reuses them. Their records hold
    /// nothing that the logs do not, and can be applied twice. Those of the previous call that remain are erased.
    pub(crate) fn replace_stale_slots(&mut self, numbers: BTreeSet<u32>) {
        numbers.iter().for_each(|&number| self.release_slot(number));
        let unused_slots = std::mem::replace(&mut self.stale_slots, numbers);
        unused_slots.into_iter().for_each(|number| self.erase_slot(number));
    }

    pub(crate) fn allocate_slot(&mut self) -> io::Result<u32> {
        if self.unsynced_writes.len() >= MAX_UNSYNCED_WRITE_COUNT {
            return Err(io::Error::other(format!("{} slot writes are not synchronized", self.unsynced_writes.len())));
        }
        if self.free_slots.len() <= RESERVED_SLOT_COUNT {
            self.grow_file()?;
        } else if self.free_slots.find_contiguous_slot().is_none()
            && self.free_slots.len() < self.slot_count as usize / 2
            && u64::from(self.slot_count) < self.max_sparse_slot_count
            && self.grow_file().is_err()
        {
            self.max_sparse_slot_count = self.slot_count.into();
        }
        self.take_writable_slot()
    }

    fn take_writable_slot(&mut self) -> io::Result<u32> {
        let mut last_error = io::ErrorKind::StorageFull.into();
        for _ in 0..MAX_SKIPPED_SLOT_COUNT {
            let Some(number) = self.free_slots.allocate_slot() else { break };
            // A stale slot was written recently.
            if self.stale_slots.contains(&number) {
                return Ok(number);
            }
            let Err(error) = self.check_writable(number) else { return Ok(number) };
            self.unwritable_slots.insert(number);
            last_error = error;
        }
        Err(last_error)
    }

    /// Like [`Self::allocate_slot`], but takes a reserved slot if the file cannot grow.
    pub(crate) fn allocate_reserved_slot(&mut self) -> io::Result<u32> {
        self.allocate_slot().or_else(|error| self.take_writable_slot().or(Err(error)))
    }

    /// Extends the file by writing zeros: a sparse extension would defer a full disk's error to a commit.
    fn grow_file(&mut self) -> io::Result<()> {
        let added_count = (self.slot_count / 4).clamp(MIN_GROWTH, MAX_GROWTH);
        let slot_count = self.slot_count.checked_add(added_count).ok_or(io::ErrorKind::FileTooLarge)?;
        let write_zeros = |first_number: u32| self.file.write_zeros(first_number.into()..slot_count.into());
        // The file's last block may be a bad one. The allocation of each skipped slot tests it.
        if let Err(error) = write_zeros(self.slot_count).or_else(|_| write_zeros(self.slot_count + BLOCK_SLOT_COUNT)) {
            self.file.truncate(self.slot_count.into())?;
            return Err(error);
        }
        (self.slot_count..slot_count).for_each(|number| self.release_slot(number));
        self.slot_count = slot_count;
        Ok(())
    }

    /// Returns to the file system the end of a long run of durably erased slots.
    pub(crate) fn shrink_file(&mut self) -> io::Result<()> {
        let last_written = self.pending_writes.keys().next_back().max(self.unsynced_writes.keys().next_back());
        let is_unused = |number: &u32| self.free_slots.contains(*number) && Some(number) > last_written;
        let free_count = (0..self.slot_count).rev().take_while(is_unused).count() as u32;
        if free_count > 4 * MAX_GROWTH {
            let slot_count = self.slot_count - free_count + MAX_GROWTH;
            self.file.truncate(slot_count.into())?;
            (slot_count..self.slot_count).for_each(|number| self.free_slots.set_free(number, false));
            self.stale_slots.retain(|&number| number < slot_count);
            self.slot_count = slot_count;
        }
        Ok(())
    }

    /// Selects the writes of a commit, and writes the changes of `index`. If there were any, it returns the file that
    /// must be synchronized before [`Self::write_slots`].
    pub(crate) fn start_commit(&mut self, index: &mut IndexFile) -> io::Result<Option<RecordFile>> {
        self.take_pending_writes(index);
        if !index.has_changes() {
            return Ok(None);
        }
        index.marker = self.replace_marker(index.marker);
        self.take_pending_writes(index);
        index.write_changes().map(Some)
    }

    fn take_pending_writes(&mut self, index: &mut IndexFile) {
        self.pending_writes.keys().for_each(|&number| index.record_write(number));
        self.unsynced_writes.append(&mut self.pending_writes);
    }

    /// Writes the slots of a commit, and returns the file to synchronize, if there were any. Adds the slots of the records
    /// that it cannot write to `failed_numbers`.
    ///
    /// They include those of a failed commit, whose pages the kernel may have marked clean. A slot that cannot be erased
    /// becomes unwritable and does not fail the commit: a journal record or the calendar keeps its content deleted.
    pub(crate) fn write_slots(&mut self, failed_numbers: &mut Vec<u32>) -> io::Result<Option<RecordFile>> {
        let (mut run, mut failed_runs) = (Vec::new(), Vec::new());
        let mut writes = self.unsynced_writes.iter().peekable();
        while let Some((&number, write)) = writes.next() {
            run.extend_from_slice(write.as_ref().map_or(&[0; SLOT_LENGTH], |slot| slot.0.as_slice()));
            if writes.peek().is_none_or(|(next_number, _)| **next_number != number + 1) {
                let first_number = number + 1 - (run.len() / SLOT_LENGTH) as u32;
                if self.file.write_records(&run, first_number.into()).is_err() {
                    failed_runs.push(first_number..=number);
                }
                run.clear();
            }
        }
        let mut result = Ok(());
        for number in failed_runs.into_iter().flatten() {
            if let Some(slot) = &self.unsynced_writes[&number] {
                result = result
                    .and(self.file.write_records(&slot.0, number.into()).inspect_err(|_| failed_numbers.push(number)));
            } else if self.check_writable(number).is_err() {
                self.unsynced_writes.remove(&number);
                self.unwritable_slots.extend((number >= METADATA_SLOT_COUNT).then_some(number));
            }
        }
        result.map(|()| (!self.unsynced_writes.is_empty()).then(|| self.file.clone()))
    }

    /// Records that the file was synchronized after [`Self::write_slots`], and returns the writes.
    pub(crate) fn finish_commit(&mut self) -> SlotWrites {
        let writes = std::mem::take(&mut self.unsynced_writes);
        for (&number, write) in &writes {
            if write.is_none() && !self.has_write(number) {
                self.release_slot(number);
            }
        }
        writes
    }
}
