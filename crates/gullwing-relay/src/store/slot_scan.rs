//! The reading of the whole slot file when the store is opened.

use std::ops::Range;
use std::sync::mpsc;
use std::{io, thread};

use super::format::RecordFile;
use super::fragment_keys::FragmentKeys;
use super::slot_file::{METADATA_SLOT_COUNT, SLOT_LENGTH, decode_fragment_keys};

const BATCH_LENGTH: u32 = 256;
/// Several readers overlap the disk's latency, the checksums and the hashing with the indexing.
const READER_COUNT: u32 = 4;
/// A smaller file takes milliseconds, and is read in order and without threads, as the simulator requires.
const MIN_CONCURRENT_SLOT_COUNT: u32 = 8192;
/// At most 11 MB.
const QUEUED_BATCH_COUNT: usize = 32;

/// Consecutive slots, each with its number.
#[derive(Default)]
pub(super) struct SlotBatch {
    pub fragments: Vec<(u32, FragmentKeys)>,
    pub other_slots: Vec<(u32, Vec<u8>)>,
}

fn read_batches(file: &RecordFile, slot_numbers: Range<u32>) -> impl Iterator<Item = io::Result<SlotBatch>> {
    let mut buffer = Vec::new();
    slot_numbers.clone().step_by(BATCH_LENGTH as usize).map(move |start| {
        let (mut batch, end) = (SlotBatch::default(), slot_numbers.end.min(start.saturating_add(BATCH_LENGTH)));
        buffer.resize((end - start) as usize * SLOT_LENGTH, 0);
        // In a virtual machine, filling gigabytes of page cache takes longer than reading and indexing them.
        file.read_uncached_records(&mut buffer, start.into())?;
        for (slot_number, bytes) in (start..end).zip(buffer.chunks_exact(SLOT_LENGTH)) {
            match decode_fragment_keys(bytes).filter(|_| slot_number >= METADATA_SLOT_COUNT) {
                Some(keys) => batch.fragments.push((slot_number, keys)),
                None => batch.other_slots.push((slot_number, bytes.to_vec())),
            }
        }
        Ok(batch)
    })
}

/// Passes each of the first `slot_count` slots to `load_batch` once. The batches of a large file have no fixed order.
pub(super) fn scan_slots(
    file: &RecordFile,
    slot_count: u32,
    mut load_batch: impl FnMut(SlotBatch) -> io::Result<()>,
) -> io::Result<()> {
    if slot_count < MIN_CONCURRENT_SLOT_COUNT {
        return read_batches(file, 0..slot_count).try_for_each(|batch| load_batch(batch?));
    }
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(QUEUED_BATCH_COUNT);
        let part_length = slot_count.div_ceil(READER_COUNT);
        for start in (0..slot_count).step_by(part_length as usize) {
            let (part, sender) = (start..slot_count.min(start.saturating_add(part_length)), sender.clone());
            // After an error the receiver is dropped, which stops the readers.
            thread::Builder::new()
                .spawn_scoped(scope, move || read_batches(file, part).try_for_each(|batch| sender.send(batch)))?;
        }
        drop(sender);
        receiver.into_iter().try_for_each(|batch| load_batch(batch?))
    })
}
