//! The framing that all store files share: a versioned header, then fixed-length checksummed records.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_runtime::disk::{Disk, File};

use super::StoreError;

const MAGIC: [u8; 8] = *b"gullwing";
/// All versions have the same layout. Version 2 makes releases 0.1.0 and 0.2.0 refuse the store. Version 3 makes 0.3.0 and
/// 0.4.0 refuse it, which would drop the losses from its metadata.
pub(super) const FORMAT_VERSION: u32 = 3;
pub(super) const CHECKSUM_LENGTH: usize = 4;
pub(super) const HEADER_LENGTH: usize = 64;
/// Linux sizes a page cache folio by the write that creates it, and each later write and writeback visits all blocks of
/// its folio. So preallocating in long writes would make every slot write slower.
const ZERO_CHUNK_LENGTH: usize = 32 << 10;
/// The bytes that a scan reads at a time. A read of at least half as many adds nothing to the page cache: in a virtual
/// machine, filling it takes longer than reading and indexing the records.
const SCAN_LENGTH: usize = 512 << 10;

/// The first record of a file. Its layout is the same in every format version.
#[derive(BorshSerialize, BorshDeserialize)]
struct Header {
    magic: [u8; 8],
    version: u32,
    record_length: u32,
}

/// Writes to the zero-filled `record` a CRC-32 of its other bytes, followed by `value`.
pub(crate) fn encode_record(value: &impl BorshSerialize, record: &mut [u8]) -> Result<(), StoreError> {
    let max_length = record.len();
    let (checksum, payload) = record.split_at_mut(CHECKSUM_LENGTH);
    value.serialize(&mut &mut *payload).map_err(|_| StoreError::RecordTooLong { max_length })?;
    checksum.copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
    Ok(())
}

/// Returns the value in `record`, or `None` if the record is empty, torn or damaged.
pub(crate) fn decode_record<T: BorshDeserialize>(record: &[u8]) -> Option<T> {
    T::deserialize(&mut verify_record(record)?).ok()
}

/// Returns the bytes that follow the checksum of `record`, if they match it.
pub(super) fn verify_record(record: &[u8]) -> Option<&[u8]> {
    let (checksum, payload) = record.split_first_chunk()?;
    (u32::from_le_bytes(*checksum) == crc32fast::hash(payload)).then_some(payload)
}

fn read_with_retry(file: &dyn File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
    file.read_exact_at(buffer, offset).or_else(|_| file.read_exact_at(buffer, offset))
}

/// Returns the record length in the header of the file `name`, or `None` if the header is missing, damaged or
/// unreadable.
pub(crate) fn read_header(disk: &dyn Disk, name: &str) -> Result<Option<usize>, StoreError> {
    let file = disk.open_file(name)?;
    let mut record = [0; HEADER_LENGTH];
    if read_with_retry(&*file, &mut record, 0).is_err() {
        return Ok(None);
    }
    match decode_record::<Header>(&record).filter(|header| header.magic == MAGIC) {
        Some(Header { version, .. }) if !(1..=FORMAT_VERSION).contains(&version) => {
            Err(StoreError::UnsupportedVersion {
                file_name: name.to_owned(),
                version,
                supported_version: FORMAT_VERSION,
            })
        }
        header => Ok(header.map(|header| header.record_length as usize).filter(|&length| length > 0)),
    }
}

/// A file viewed as an array of records.
#[derive(Clone)]
pub(crate) struct RecordFile {
    file: Arc<dyn File>,
    record_length: usize,
}

impl RecordFile {
    pub(crate) fn open(disk: &dyn Disk, name: &str, record_length: usize) -> io::Result<Self> {
        Ok(Self { file: disk.open_file(name)?, record_length })
    }

    fn get_offset(&self, position: u64) -> u64 {
        HEADER_LENGTH as u64 + position * self.record_length as u64
    }

    pub(crate) fn write_header(&self) -> Result<(), StoreError> {
        let mut record = [0; HEADER_LENGTH];
        let header = Header { magic: MAGIC, version: FORMAT_VERSION, record_length: self.record_length as u32 };
        encode_record(&header, &mut record)?;
        Ok(self.file.write_all_at(&record, 0)?)
    }

    /// Returns the format version in the header, if that is intact.
    pub(super) fn read_version(&self) -> Option<u32> {
        let mut record = [0; HEADER_LENGTH];
        read_with_retry(&*self.file, &mut record, 0).ok()?;
        decode_record::<Header>(&record).map(|header| header.version)
    }

    /// Returns the number of complete records.
    pub(crate) fn count_records(&self) -> io::Result<u64> {
        Ok(self.file.get_length()?.saturating_sub(HEADER_LENGTH as u64) / self.record_length as u64)
    }

    pub(crate) fn truncate(&self, record_count: u64) -> io::Result<()> {
        self.file.set_length(self.get_offset(record_count))
    }

    pub(crate) fn read_records(&self, buffer: &mut [u8], position: u64) -> io::Result<()> {
        match buffer.len() < SCAN_LENGTH / 2 {
            true => read_with_retry(&*self.file, buffer, self.get_offset(position)),
            false => self.file.read_uncached_at(buffer, self.get_offset(position)),
        }
    }

    pub(crate) fn write_records(&self, records: &[u8], position: u64) -> io::Result<()> {
        self.file.write_all_at(records, self.get_offset(position))
    }

    /// Writes zeros over the records at `positions`.
    pub(crate) fn write_zeros(&self, positions: Range<u64>) -> io::Result<()> {
        let end = self.get_offset(positions.end);
        (self.get_offset(positions.start)..end).step_by(ZERO_CHUNK_LENGTH).try_for_each(|offset| {
            self.file.write_all_at(&[0; ZERO_CHUNK_LENGTH][..ZERO_CHUNK_LENGTH.min((end - offset) as usize)], offset)
        })
    }

    /// Calls `visit_record` with the position and the bytes of each record at `positions`. An unreadable record has no
    /// bytes.
    pub(crate) fn scan_records(&self, positions: Range<u64>, visit_record: impl FnMut(u64, &[u8])) {
        self.scan_records_with_buffer(positions, &mut Vec::new(), visit_record);
    }

    /// Like [`Self::scan_records`], but reuses `buffer`.
    pub(crate) fn scan_records_with_buffer(
        &self,
        positions: Range<u64>,
        buffer: &mut Vec<u8>,
        mut visit_record: impl FnMut(u64, &[u8]),
    ) {
        let batch_length = SCAN_LENGTH.div_ceil(self.record_length);
        for first_position in positions.clone().step_by(batch_length) {
            let record_count = batch_length.min((positions.end - first_position) as usize);
            buffer.resize(record_count * self.record_length, 0);
            let is_batch_read = self.read_records(buffer, first_position).is_ok();
            for (position, record) in (first_position..).zip(buffer.chunks_exact_mut(self.record_length)) {
                let is_read = is_batch_read || (record_count > 1 && self.read_records(record, position).is_ok());
                visit_record(position, if is_read { record } else { &[] });
            }
        }
    }

    pub(crate) async fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data().await
    }
}
