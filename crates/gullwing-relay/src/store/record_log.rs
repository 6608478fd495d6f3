//! An append-only file of fixed-length records, created by its first append.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::IssuerKeyId;
use gullwing_runtime::disk::Disk;

use super::StoreError;
use super::format::{CHECKSUM_LENGTH, RecordFile, decode_record, encode_record};

pub(super) const TOMBSTONE_RECORD_LENGTH: usize = 136;
pub(super) const RESERVATION_RECORD_LENGTH: usize = 16;
/// The encoded length of a `ReceiptRecord` without its receipt hashes.
const RECEIPT_BASE_LENGTH: usize = 541;

pub(crate) fn get_receipt_record_length(coding: Coding) -> usize {
    CHECKSUM_LENGTH + RECEIPT_BASE_LENGTH + 32 * usize::from(coding.fragment_count)
}

/// The identity of a log, which determines its file name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum LogName {
    Tombstones(Epoch),
    Receipts(IssuerKeyId),
    Reservations(Epoch),
}

impl LogName {
    pub(crate) fn parse(file_name: &str) -> Option<Self> {
        let name = match file_name.strip_suffix(".log")?.split_once('-')? {
            ("tombstones", epoch) => Self::Tombstones(Epoch(epoch.parse().ok()?)),
            ("receipts", key_id) => Self::Receipts(key_id.parse().ok()?),
            ("reservations", epoch) => Self::Reservations(Epoch(epoch.parse().ok()?)),
            _ => return None,
        };
        (name.to_file_name() == file_name).then_some(name)
    }

    pub(crate) fn to_file_name(self) -> String {
        match self {
            Self::Tombstones(epoch) => format!("tombstones-{epoch}.log"),
            Self::Receipts(key_id) => format!("receipts-{key_id}.log"),
            Self::Reservations(epoch) => format!("reservations-{epoch}.log"),
        }
    }
}

/// The durable prefix of a log. A checkpoint appends to a clone, outside the store's lock.
#[derive(Clone)]
pub(super) struct RecordLog {
    name: LogName,
    record_length: usize,
    file: Option<RecordFile>,
    record_count: u64,
}

impl RecordLog {
    pub(crate) fn new(name: LogName, record_length: usize) -> Self {
        Self { name, record_length, file: None, record_count: 0 }
    }

    /// Opens an existing log. The next append overwrites an incomplete last record.
    pub(crate) fn open(disk: &dyn Disk, name: LogName, record_length: usize) -> io::Result<Self> {
        let file = RecordFile::open(disk, &name.to_file_name(), record_length)?;
        Ok(Self { name, record_length, record_count: file.count_records()?, file: Some(file) })
    }

    pub(crate) fn record_count(&self) -> u64 {
        self.record_count
    }

    /// Calls `visit_record` for each existing record at `positions`, with `None` for a damaged or unreadable one.
    pub(crate) fn scan_records<T: BorshDeserialize>(
        &self,
        positions: Range<u64>,
        mut visit_record: impl FnMut(u64, Option<T>),
    ) {
        let Some(file) = &self.file else { return };
        let positions = positions.start..positions.end.min(self.record_count);
        file.scan_records(positions, |position, record| visit_record(position, decode_record(record)));
    }

    /// Returns the undamaged records at `positions`, each with its position.
    pub(crate) fn read_records<T: BorshDeserialize>(&self, positions: Range<u64>) -> Vec<(u64, T)> {
        let mut records = Vec::new();
        self.scan_records(positions, |position, record| records.extend(record.map(|record| (position, record))));
        records
    }

    /// Durably writes `records` again, each at the position from which it was read.
    pub(crate) async fn rewrite_records(&self, records: &[(u64, impl BorshSerialize)]) -> Result<(), StoreError> {
        let Some(file) = self.file.as_ref().filter(|_| !records.is_empty()) else { return Ok(()) };
        for (position, record) in records {
            let mut bytes = vec![0; self.record_length];
            encode_record(record, &mut bytes)?;
            file.write_records(&bytes, *position)?;
        }
        Ok(file.sync_data().await?)
    }

    /// Appends `records` durably. On an error the record count is unchanged, so a retry writes the same range again:
    /// after a failed fsync the kernel may have marked the pages clean, and a second fsync alone would prove nothing.
    pub(crate) async fn append_records(&mut self, disk: &dyn Disk, records: &[u8]) -> Result<(), StoreError> {
        let file = match &self.file {
            Some(file) => file.clone(),
            None => RecordFile::open(disk, &self.name.to_file_name(), self.record_length)?,
        };
        if self.record_count == 0 {
            // The name is durable before any record exists, so a later process never needs to synchronize it.
            file.write_header()?;
            disk.sync_directory().await?;
        }
        // A partial append would keep the last free space of a full disk.
        file.write_records(records, self.record_count).inspect_err(|_| _ = file.truncate(self.record_count))?;
        file.sync_data().await?;
        self.file = Some(file);
        self.record_count += (records.len() / self.record_length) as u64;
        Ok(())
    }
}

/// Durably removes the log `name`, if it exists.
pub(super) async fn remove_log(disk: &dyn Disk, name: LogName) -> io::Result<()> {
    match disk.remove_file(&name.to_file_name()) {
        Ok(()) => disk.sync_directory().await,
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        Err(error) => Err(error),
    }
}
