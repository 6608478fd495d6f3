//! The reading of regions of the slot file, for a start or for the index file.

use std::sync::mpsc;
use std::{io, thread};

use borsh::{BorshDeserialize, BorshSerialize};

use super::format::RecordFile;
use super::fragment_keys::{FragmentKeys, MailboxHasher};
use super::slot_file::{METADATA_SLOT_COUNT, SLOT_LENGTH, decode_fragment_keys};

/// The number of consecutive slots in a region.
pub(super) const REGION_LENGTH: u32 = 256;
/// Several readers overlap the disk's latency, the checksums and the hashing with the indexing.
const READER_COUNT: usize = 4;
/// Fewer regions take milliseconds, and are read in order and without threads, as the simulator requires.
const MIN_CONCURRENT_REGION_COUNT: usize = 32;
const QUEUED_REGION_COUNT: usize = 32;

/// What a start needs to know of a slot.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum SlotSummary {
    Empty,
    Fragment(FragmentKeys),
    /// Another record, damage or a read error. A start reads the slot.
    Other,
}

/// Reads the regions of a slot file of `slot_count` slots.
pub(super) struct RegionReader {
    pub file: RecordFile,
    pub slot_count: u32,
    pub mailbox_hasher: MailboxHasher,
}

impl RegionReader {
    pub(crate) fn read_region(&self, region: u32, buffer: &mut Vec<u8>) -> Vec<SlotSummary> {
        let (start, mut slots) = (region * REGION_LENGTH, Vec::with_capacity(REGION_LENGTH as usize));
        let end = start + REGION_LENGTH.min(self.slot_count - start);
        self.file.scan_records_with_buffer(start.into()..end.into(), buffer, |position, bytes| {
            slots.push(match decode_fragment_keys(bytes, self.mailbox_hasher) {
                Some(keys) if position >= METADATA_SLOT_COUNT.into() => SlotSummary::Fragment(keys),
                _ if bytes == [0; SLOT_LENGTH] => SlotSummary::Empty,
                _ => SlotSummary::Other,
            });
        });
        slots
    }

    /// Writes the empty ones of the `slots` of `region` again. After an earlier process's failed fsync, their erasure
    /// may exist in the page cache only. It also fills holes.
    pub(crate) fn rewrite_empty_slots(&self, region: u32, slots: &[SlotSummary]) {
        let is_empty = |slot: &SlotSummary| matches!(slot, SlotSummary::Empty);
        let mut start = u64::from(region * REGION_LENGTH);
        for run in slots.chunk_by(|left, right| is_empty(left) == is_empty(right)) {
            let end = start + run.len() as u64;
            if is_empty(&run[0]) {
                // The allocation of a slot repeats this write, and handles its error.
                self.file.write_zeros(start..end).ok();
            }
            start = end;
        }
    }

    fn read_regions(&self, regions: &[u32]) -> impl Iterator<Item = (u32, Vec<SlotSummary>)> {
        let mut buffer = Vec::new();
        regions.iter().map(move |&region| (region, self.read_region(region, &mut buffer)))
    }

    /// Passes each of `regions` to `load_region` once. If they are many, their order is not fixed.
    pub(crate) fn scan_regions(
        &self,
        regions: &[u32],
        mut load_region: impl FnMut(u32, &[SlotSummary]),
    ) -> io::Result<()> {
        if regions.len() < MIN_CONCURRENT_REGION_COUNT {
            self.read_regions(regions).for_each(|(region, slots)| load_region(region, &slots));
            return Ok(());
        }
        thread::scope(|scope| {
            let (sender, receiver) = mpsc::sync_channel(QUEUED_REGION_COUNT);
            for part in regions.chunks(regions.len().div_ceil(READER_COUNT)) {
                let sender = sender.clone();
                // After an error the receiver is dropped, which stops the readers.
                thread::Builder::new()
                    .spawn_scoped(scope, move || self.read_regions(part).try_for_each(|result| sender.send(result)))?;
            }
            drop(sender);
            receiver.into_iter().for_each(|(region, slots)| load_region(region, &slots));
            Ok(())
        })
    }
}
