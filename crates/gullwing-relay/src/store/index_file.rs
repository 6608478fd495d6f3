//! The stored summaries of regions of the slot file, which spare a start from reading those regions, even after a
//! crash.
//!
//! A summary is durably erased before any slot of its region is written. So it is never stale, and never describes a
//! deleted fragment. Each change also gives the file a new nonce, and the file is valid only while a *marker* slot has
//! that nonce, so it is not used with another version of the slot file.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Epoch;
use gullwing_runtime::disk::Disk;

use super::format::{CHECKSUM_LENGTH, RecordFile, decode_record, encode_record};
use super::fragment_keys::{FragmentKeys, MailboxHasher};
use super::slot_scan::{REGION_LENGTH, SlotSummary};

const FILE_NAME: &str = "fragments-v3.index";
const RECORD_LENGTH: usize =
    CHECKSUM_LENGTH + size_of::<u32>() + REGION_LENGTH as usize * (1 + FragmentKeys::ENCODED_LENGTH);
const HEADER_LENGTH: usize = 448;
/// The most entries of [`Header::tombstone_counts`].
const MAX_EPOCH_COUNT: usize = 32;

/// The start of the first record. Record `region + 1` is zero-filled, or has one [`SlotSummary`] per slot of `region`.
#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    marker: Option<Marker>,
    mailbox_hasher: MailboxHasher,
    /// See [`IndexFile::tombstone_counts`].
    tombstone_counts: BTreeMap<Epoch, u64>,
}

/// The slot that makes the file valid.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Marker {
    pub slot_number: u32,
    pub nonce: u64,
}

/// Orders the writes to regions. It is zero for a region that was last written before the store was opened.
pub(super) type WriteNumber = u64;

#[derive(Clone, Copy, PartialEq, Eq)]
enum RegionState {
    Summarized,
    Written(WriteNumber),
}

pub(super) struct IndexFile {
    /// Created for the first summary.
    file: Option<RecordFile>,
    pub marker: Option<Marker>,
    pub mailbox_hasher: MailboxHasher,
    /// For each tombstone log, a number of leading records that delete no summarized fragment.
    pub tombstone_counts: BTreeMap<Epoch, u64>,
    regions: Vec<RegionState>,
    last_write_number: WriteNumber,
    /// The summaries that are not yet durable, by region. `None` erases.
    changes: BTreeMap<u32, Option<Vec<SlotSummary>>>,
}

impl IndexFile {
    /// Opens the file if `has_marker` accepts its marker. Removes every other index file, of any version.
    pub(crate) fn open(disk: &dyn Disk, has_marker: impl Fn(Marker) -> bool) -> io::Result<Self> {
        let (file, marker, tombstone_counts, regions, last_write_number, changes) = Default::default();
        let mut index = Self {
            file,
            marker,
            mailbox_hasher: MailboxHasher::new(),
            tombstone_counts,
            regions,
            last_write_number,
            changes,
        };
        for name in disk.list_files()?.iter().filter(|name| name.starts_with("fragments-") && name.ends_with(".index"))
        {
            let (file, mut record) = (RecordFile::open(disk, name, RECORD_LENGTH)?, [0; HEADER_LENGTH]);
            if name == FILE_NAME
                && file.read_records(&mut record, 0).is_ok()
                && let Some(Header { marker, mailbox_hasher, tombstone_counts }) = decode_record(&record)
                && marker.is_some_and(&has_marker)
            {
                // No write would erase an incomplete last record.
                file.truncate(file.count_records()?.max(1))?;
                index = Self { file: Some(file), marker, mailbox_hasher, tombstone_counts, ..index };
            } else {
                disk.remove_file(name)?;
            }
        }
        Ok(index)
    }

    /// Returns the number of regions that have a record.
    pub(crate) fn count_regions(&self) -> io::Result<u32> {
        self.file.as_ref().map_or(Ok(0), |file| Ok(file.count_records()? as u32 - 1))
    }

    /// Returns the summaries of `regions` that are readable and within `slot_count` slots. The next commit erases the
    /// others.
    pub(crate) fn load_summaries(&mut self, regions: Range<u32>, slot_count: u32) -> Vec<(u32, Vec<SlotSummary>)> {
        let (Some(file), mut summaries) = (self.file.clone(), Vec::new()) else { return Vec::new() };
        self.changes.extend(regions.clone().map(|region| (region, None)));
        file.scan_records(u64::from(regions.start) + 1..u64::from(regions.end) + 1, |position, record| {
            let region = position as u32 - 1;
            match decode_record::<Vec<_>>(record) {
                Some(slots) if slots.len() == REGION_LENGTH as usize && region < slot_count / REGION_LENGTH => {
                    *self.get_region_state_mut(region) = RegionState::Summarized;
                    summaries.push((region, slots));
                }
                _ if record == [0; RECORD_LENGTH] => {}
                _ => return,
            }
            self.changes.remove(&region);
        });
        summaries
    }

    fn get_region_state_mut(&mut self, region: u32) -> &mut RegionState {
        self.regions.resize(self.regions.len().max(region as usize + 1), RegionState::Written(0));
        &mut self.regions[region as usize]
    }

    /// Returns those of the first `region_count` regions that have no summary, each after the number of its last write.
    pub(crate) fn list_written_regions(&mut self, region_count: u32) -> impl Iterator<Item = (WriteNumber, u32)> {
        (0..region_count).filter_map(|region| match *self.get_region_state_mut(region) {
            RegionState::Written(write_number) => Some((write_number, region)),
            RegionState::Summarized => None,
        })
    }

    /// Adds the summary of the durable `slots` of `region`, unless that has had a write after `write_number`.
    pub(crate) fn add_summary(
        &mut self,
        disk: &dyn Disk,
        (write_number, region): (WriteNumber, u32),
        slots: Vec<SlotSummary>,
    ) -> io::Result<()> {
        if *self.get_region_state_mut(region) != RegionState::Written(write_number) {
            return Ok(());
        }
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(RecordFile::open(disk, FILE_NAME, RECORD_LENGTH)?),
        };
        // A commit then only overwrites, so a full disk cannot fail it.
        file.write_zeros(file.count_records()?..u64::from(region) + 2)?;
        *self.get_region_state_mut(region) = RegionState::Summarized;
        self.changes.insert(region, Some(slots));
        Ok(())
    }

    /// Records that a commit is about to write `slot_number`.
    pub(crate) fn record_write(&mut self, slot_number: u32) {
        self.last_write_number += 1;
        let (region, state) = (slot_number / REGION_LENGTH, RegionState::Written(self.last_write_number));
        if std::mem::replace(self.get_region_state_mut(region), state) == RegionState::Summarized {
            self.changes.insert(region, None);
        }
    }

    pub(crate) fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Writes the changes and `marker`, and returns the file to synchronize before [`Self::finish_changes`].
    pub(crate) fn write_changes(&self) -> io::Result<RecordFile> {
        let file = self.file.clone().expect("only an open file has changes");
        let mut record = vec![0; RECORD_LENGTH];
        let tombstone_counts = self.tombstone_counts.clone().into_iter().take(MAX_EPOCH_COUNT).collect();
        let header = Header { marker: self.marker, mailbox_hasher: self.mailbox_hasher, tombstone_counts };
        encode_record(&header, &mut record[..HEADER_LENGTH]).expect("the header fits HEADER_LENGTH");
        file.write_records(&record[..HEADER_LENGTH], 0)?;
        for (&region, slots) in &self.changes {
            record.fill(0);
            if let Some(slots) = slots {
                encode_record(slots, &mut record).expect("the summary of a region fits RECORD_LENGTH");
            }
            file.write_records(&record, u64::from(region) + 1)?;
        }
        Ok(file)
    }

    /// Durably removes the file. [`Self::clear_summaries`] must follow.
    pub(crate) async fn remove_file(disk: &dyn Disk) -> io::Result<()> {
        match disk.remove_file(FILE_NAME) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => disk.sync_directory().await,
        }
    }

    pub(crate) fn clear_summaries(&mut self) {
        (self.file, self.regions, self.changes) = Default::default();
    }

    pub(crate) fn finish_changes(&mut self) {
        self.changes.clear();
    }
}
