//! Read-only views of a store's files, which also work while its relay runs.

use std::collections::BTreeMap;

use gullwing_protocol::fragment::PublicManifest;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::token::TokenId;
use gullwing_runtime::disk::Disk;

use super::StoreError;
use super::format::{RecordFile, read_header};
use super::record_log::{LogName, RecordLog};
use super::slot_file::{SLOT_FILE_NAME, SLOT_LENGTH, SlotRecord, decode_slot};

/// Returns what `extract_value` finds in each undamaged slot.
fn scan_slots<T>(disk: &dyn Disk, extract_value: impl Fn(SlotRecord) -> Option<T>) -> Result<Vec<T>, StoreError> {
    let mut values = Vec::new();
    if disk.list_files()?.iter().any(|name| name == SLOT_FILE_NAME) {
        read_header(disk, SLOT_FILE_NAME)?;
        let file = RecordFile::open(disk, SLOT_FILE_NAME, SLOT_LENGTH)?;
        file.scan_records(0..file.count_records()?, |_, bytes| {
            values.extend(decode_slot(bytes).and_then(&extract_value))
        });
    }
    Ok(values)
}

/// Returns the token id and the index of each fragment in the files on `disk`.
pub fn list_stored_tokens(disk: &dyn Disk) -> Result<Vec<(TokenId, u8)>, StoreError> {
    Ok(list_stored_manifests(disk)?.into_iter().map(|(manifest, index)| (manifest.token.compute_id(), index)).collect())
}

/// Returns the public manifest and the index of each fragment in the files on `disk`.
pub fn list_stored_manifests(disk: &dyn Disk) -> Result<Vec<(PublicManifest, u8)>, StoreError> {
    scan_slots(disk, |record| match record {
        SlotRecord::Fragment(fragment) => Some((fragment.manifest.public, fragment.index)),
        _ => None,
    })
}

/// Returns the receipts in the files on `disk`, one per token.
pub fn list_stored_receipts(disk: &dyn Disk) -> Result<Vec<ReceiptRecord>, StoreError> {
    // A checkpoint moves receipts from slots to logs, so this order misses none.
    let mut receipts = scan_slots(disk, |record| match record {
        SlotRecord::Journal(record) => record.receipt,
        _ => None,
    })?;
    for file_name in disk.list_files()? {
        if let Some(name @ LogName::Receipts(_)) = LogName::parse(&file_name)
            && let Some(record_length) = read_header(disk, &file_name)?
        {
            RecordLog::open(disk, name, record_length)?
                .scan_records::<ReceiptRecord>(0..u64::MAX, |_, receipt| receipts.extend(receipt));
        }
    }
    let by_token: BTreeMap<_, _> =
        receipts.into_iter().map(|receipt| (receipt.manifest.token.compute_id(), receipt)).collect();
    Ok(by_token.into_values().collect())
}
