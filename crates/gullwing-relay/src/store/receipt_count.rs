//! Keeps the reported number of receipts exact although a disk error has repeated a record or left one empty.
//!
//! Such records stay, because a claim refers to positions. A scan counts them instead. The empty file
//! `receipts-KEY.recount` makes each later start repeat it, so a log that never met an error is not scanned.

use std::collections::HashSet;
use std::io;

use gullwing_protocol::token::IssuerKeyId;
use gullwing_runtime::disk::Disk;

use super::{SlotStore, Store as _, StoreError};

/// The records that are read between two yields: about 0.7 MB.
const STEP_RECORD_COUNT: usize = 1024;

pub(super) fn get_marker_name(key_id: &IssuerKeyId) -> String {
    format!("receipts-{key_id}.recount")
}

pub(super) fn remove_marker(disk: &dyn Disk, key_id: &IssuerKeyId) -> io::Result<()> {
    match disk.remove_file(&get_marker_name(key_id)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

impl SlotStore {
    /// Counts the distinct receipts of one key that needs it. The caller excludes the removal of logs.
    pub(super) async fn recount_receipts(&self) -> Result<(), StoreError> {
        let Some((key_id, record_count)) = self.state.lock().receipts.iter_mut().find_map(|(key_id, table)| {
            std::mem::take(&mut table.needs_recount).then(|| (*key_id, table.count_records()))
        }) else {
            return Ok(());
        };
        if let Err(error) = self.disk.open_file(&get_marker_name(&key_id)) {
            tracing::warn!(%key_id, %error, "cannot mark the receipts for a recount, so a restart may count one twice");
        }
        let mut token_ids = HashSet::new();
        for start in (0..record_count).step_by(STEP_RECORD_COUNT) {
            let records = self.read_receipts(&key_id, start..record_count.min(start + STEP_RECORD_COUNT as u64))?;
            token_ids.extend(records.iter().map(|(_, receipt)| receipt.manifest.token.compute_id()));
            tokio::task::yield_now().await;
        }
        let (mut state, surplus_count) = (self.state.lock(), record_count - token_ids.len() as u64);
        let table = state.get_receipt_table(key_id);
        // A read error of this scan may be transient, so a new result needs a second scan that confirms it.
        table.needs_recount |= std::mem::replace(&mut table.surplus_count, surplus_count) != surplus_count;
        Ok(())
    }
}
