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
    /// Another record, or damage. A start reads the slot.
    Other,
}

/// Reads the regions of a slot file of `slot_count` slots.
pub(super) struct RegionReader {
    pub file: RecordFile,
    pub slot_count: u32,
    pub mailbox_hasher: MailboxHasher,
}

impl RegionReader {
    pub(crate) fn read_region(&self, region: u32, buffer: &mut Vec<u8>) -> io::Result<Vec<SlotSummary>> {
        let start = region * REGION_LENGTH;
        buffer.resize(REGION_LENGTH.min(self.slot_count - start) as usize * SLOT_LENGTH, 0);
        self.file.read_records(buffer, start.into())?;
        let summarize_slot = |(bytes, slot_number): (&[u8], u32)| match decode_fragment_keys(bytes, self.mailbox_hasher)
        {
            Some(keys) if slot_number >= METADATA_SLOT_COUNT => SlotSummary::Fragment(keys),
            _ if bytes == [0; SLOT_LENGTH] => SlotSummary::Empty,
            _ => SlotSummary::Other,
        };
        Ok(buffer.chunks_exact(SLOT_LENGTH).zip(start..).map(summarize_slot).collect())
    }

    fn read_regions(&self, regions: &[u32]) -> impl Iterator<Item = (u32, io::Result<Vec<SlotSummary>>)> {
        let mut buffer = Vec::new();
        regions.iter().map(move |&region| (region, self.read_region(region, &mut buffer)))
    }

    /// Passes each of `regions` to `load_region` once. If they are many, their order is not fixed.
    pub(crate) fn scan_regions(
        &self,
        regions: &[u32],
        mut load_region: impl FnMut(u32, &[SlotSummary]) -> io::Result<()>,
    ) -> io::Result<()> {
        if regions.len() < MIN_CONCURRENT_REGION_COUNT {
            return self.read_regions(regions).try_for_each(|(region, slots)| load_region(region, &slots?));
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
            receiver.into_iter().try_for_each(|(region, slots)| load_region(region, &slots?))
        })
    }
}
