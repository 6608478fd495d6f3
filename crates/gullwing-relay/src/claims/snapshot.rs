//! The fixed set of receipts behind one claim.
//!
//! Before a claim is published, the receipt log is copied. The copy's length excludes receipts that arrive later,
//! and it stores `None` for a record that was unreadable or invalid. A record that is damaged in the copy is read from
//! the log. So the audit rebuilds the same trie. If the copy is truncated or missing, the published leaf count
//! replaces its length. A full disk has no room for a copy, so the names of empty files then list the omitted records.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use gullwing_ledger::audit::is_eligible;
use gullwing_ledger::trie::{Commitment, Trie, TrieBuilder, TrieLeaf as _};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::token::IssuerKeyId;
use gullwing_runtime::disk::Disk;
use tokio::task::yield_now;

use crate::store::format::{RecordFile, decode_record, encode_record, read_header};
use crate::store::record_log::get_receipt_record_length;
use crate::store::{Store, StoreError};

/// The number of records that are processed between yields: in half a millisecond, or in 5 ms when their signatures
/// are verified.
pub const RECORD_BATCH_LENGTH: u64 = 256;
/// The number of branches that are hashed between yields, in about half a millisecond.
const BRANCH_BATCH_LENGTH: usize = 2048;
/// The number of records between fsyncs of the copy, about 23 MB. A longer backlog would delay the store's commits.
const SYNC_RECORD_COUNT: u64 = 128 * RECORD_BATCH_LENGTH;
const OPTION_TAG_LENGTH: usize = 1;
/// The most files that name omitted records.
const MAX_OMISSION_COUNT: usize = 64;

fn get_file_name(key_id: &IssuerKeyId) -> String {
    format!("claim-{key_id}.log")
}

fn get_temporary_name(key_id: &IssuerKeyId) -> String {
    format!("claim-{key_id}.tmp")
}

/// The name of a file that lists omitted records continues with `START-END`.
fn get_omission_prefix(key_id: &IssuerKeyId) -> String {
    format!("claim-{key_id}.omitted-")
}

fn parse_omission(key_id: &IssuerKeyId, file_name: &str) -> Option<Range<u64>> {
    let (start, end) = file_name.strip_prefix(&get_omission_prefix(key_id))?.split_once('-')?;
    Some(start.parse().ok()?..end.parse().ok()?)
}

/// Returns the number of records of `key_id`, in its log and in the journal.
pub(super) fn count_receipts(store: &dyn Store, key_id: &IssuerKeyId) -> u64 {
    store.list_receipt_keys().into_iter().find(|(other, _)| other == key_id).map_or(0, |(_, record_count)| record_count)
}

/// The receipts that a relay claims for one issuer key.
pub struct ClaimSnapshot {
    store: Arc<dyn Store>,
    key_id: IssuerKeyId,
    record_count: u64,
    copy: Option<RecordFile>,
    /// Whether this value was opened without a copy, and could not write a whole one.
    has_failed_copy: bool,
    omitted_positions: Vec<Range<u64>>,
}

impl ClaimSnapshot {
    /// Opens the snapshot of `key_id`, and creates it if there is none. If the copy cannot be written, the snapshot
    /// reads the store alone: a full disk must not cost the claim.
    pub async fn open(
        store: Arc<dyn Store>,
        disk: &dyn Disk,
        key_id: IssuerKeyId,
        view: &DirectoryView,
    ) -> Result<Self, StoreError> {
        let file_name = get_file_name(&key_id);
        let record_length = get_receipt_record_length(view.parameters().coding) + OPTION_TAG_LENGTH;
        let file_names = disk.list_files()?;
        let omitted_positions = file_names.iter().filter_map(|name| parse_omission(&key_id, name)).collect();
        if file_names.contains(&file_name) {
            read_header(disk, &file_name)?;
            let copy = RecordFile::open(disk, &file_name, record_length)?;
            return Ok(Self {
                store,
                key_id,
                record_count: copy.count_records()?,
                copy: Some(copy),
                has_failed_copy: false,
                omitted_positions,
            });
        }
        let record_count = store.flush_receipts(&key_id).await.unwrap_or_else(|error| {
            tracing::warn!(%key_id, %error, "cannot move a claim's receipts to their log; reading the journal too");
            count_receipts(&*store, &key_id)
        });
        let mut snapshot = Self { store, key_id, record_count, copy: None, has_failed_copy: true, omitted_positions };
        match snapshot.create_copy(disk, record_length).await {
            Ok(copy) => snapshot.copy = Some(copy),
            Err(error) => tracing::warn!(%key_id, %error, "cannot create the copy of a claim's receipts"),
        }
        Ok(snapshot)
    }

    /// Returns the receipts of `key_id` that `store` has now, without writing anything.
    pub(super) fn from_store(store: Arc<dyn Store>, key_id: IssuerKeyId) -> Self {
        let record_count = count_receipts(&*store, &key_id);
        Self { store, key_id, record_count, copy: None, has_failed_copy: true, omitted_positions: Vec::new() }
    }

    async fn create_copy(&mut self, disk: &dyn Disk, record_length: usize) -> Result<RecordFile, StoreError> {
        let temporary_name = get_temporary_name(&self.key_id);
        let copy = RecordFile::open(disk, &temporary_name, record_length)?;
        let result = self.copy_records(&copy, record_length).await;
        let is_whole = result.is_ok();
        if let Err(error) = result {
            tracing::warn!(key_id = %self.key_id, %error, "cannot copy a claim's receipts; keeping only their count");
            copy.truncate(0)?;
        }
        copy.truncate(self.record_count)?;
        copy.sync_data().await?;
        disk.rename_file(&temporary_name, &get_file_name(&self.key_id))?;
        disk.sync_directory().await?;
        self.has_failed_copy = !is_whole;
        Ok(copy)
    }

    /// Durably omits the records that are unreadable now, if no copy does. The audit must not find them again.
    pub(super) async fn record_omissions(&mut self, disk: &dyn Disk) -> Result<(), StoreError> {
        if !self.has_failed_copy {
            return Ok(());
        }
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for positions in split_into_batches(self.record_count) {
            for (_, position) in
                self.read_batch(positions.clone())?.iter().zip(positions).filter(|(record, _)| record.is_none())
            {
                match ranges.last_mut() {
                    Some(range) if range.end == position => range.end += 1,
                    _ => ranges.push(position..position + 1),
                }
            }
            yield_now().await;
        }
        for range in ranges.into_iter().take(MAX_OMISSION_COUNT) {
            disk.open_file(&format!("{}{}-{}", get_omission_prefix(&self.key_id), range.start, range.end))?;
            self.omitted_positions.push(range);
        }
        Ok(disk.sync_directory().await?)
    }

    async fn copy_records(&self, copy: &RecordFile, record_length: usize) -> Result<(), StoreError> {
        copy.write_header()?;
        for positions in split_into_batches(self.record_count) {
            let mut buffer = vec![0; positions.clone().count() * record_length];
            for (record, bytes) in self.read_batch(positions.clone())?.iter().zip(buffer.chunks_mut(record_length)) {
                encode_record(record, bytes)?;
            }
            copy.write_records(&buffer, positions.start)?;
            if positions.end % SYNC_RECORD_COUNT == 0 {
                copy.sync_data().await?;
            }
            yield_now().await;
        }
        Ok(())
    }

    /// Returns one entry per position, with `None` for a record that is excluded, or damaged in both files.
    fn read_batch(&self, positions: Range<u64>) -> Result<Vec<Option<ReceiptRecord>>, StoreError> {
        let start = positions.start;
        let mut entries: Vec<Option<Option<ReceiptRecord>>> = vec![None; positions.clone().count()];
        if let Some(copy) = &self.copy {
            copy.scan_records(positions.clone(), |position, bytes| {
                entries[(position - start) as usize] = decode_record(bytes);
            });
        }
        if entries.iter().any(Option::is_none) {
            for (position, record) in self.store.read_receipts(&self.key_id, positions)? {
                entries[(position - start) as usize].get_or_insert(Some(record));
            }
        }
        let is_included = |position| !self.omitted_positions.iter().any(|range| range.contains(&position));
        Ok(entries
            .into_iter()
            .zip(start..)
            .map(|(entry, position)| entry.flatten().filter(|_| is_included(position)))
            .collect())
    }

    /// Returns the record at a `position` that [`Self::build_trie`] stored.
    pub fn read_record(&self, position: u64) -> Result<ReceiptRecord, StoreError> {
        let record = self.read_batch(position..position + 1)?.pop().flatten();
        Ok(record.ok_or_else(|| io::Error::other(format!("the receipt at position {position} is damaged")))?)
    }

    /// Builds the claim of `relay`, yielding to other tasks as it goes. It omits each receipt for which `view` shows
    /// the relay to be ineligible, since the relay may have accepted it under an older directory.
    pub async fn build_trie(&self, relay: &NodeId, view: &DirectoryView) -> Result<Trie<u64>, StoreError> {
        self.build_limited_trie(relay, view, usize::MAX).await
    }

    /// Builds the claim that was published with `root`. The result has another root if a claimed receipt is lost.
    pub(super) async fn rebuild_trie(
        &mut self,
        relay: &NodeId,
        view: &DirectoryView,
        root: Commitment,
    ) -> Result<Trie<u64>, StoreError> {
        self.record_count = self.record_count.max(count_receipts(&*self.store, &self.key_id));
        let trie = self.build_limited_trie(relay, view, root.leaf_count as usize).await?;
        // A restart reorders journaled receipts, which then cannot fill the gaps of a copy.
        if trie.root() == root || (self.copy.is_none() && self.omitted_positions.is_empty()) {
            return Ok(trie);
        }
        (self.copy, self.omitted_positions) = (None, Vec::new());
        drop(trie);
        self.build_limited_trie(relay, view, root.leaf_count as usize).await
    }

    async fn build_limited_trie(
        &self,
        relay: &NodeId,
        view: &DirectoryView,
        max_leaf_count: usize,
    ) -> Result<Trie<u64>, StoreError> {
        let mut builder = TrieBuilder::default();
        for positions in split_into_batches(self.record_count) {
            for (record, position) in self.read_batch(positions.clone())?.iter().zip(positions) {
                if let Some(record) = record.as_ref().filter(|record| is_eligible(view, relay, record))
                    && builder.count_keys() < max_leaf_count
                {
                    builder.insert_leaf(record.compute_key(), record, position);
                }
            }
            yield_now().await;
        }
        while builder.hash_branches(BRANCH_BATCH_LENGTH) {
            yield_now().await;
        }
        Ok(builder.finish())
    }
}

fn split_into_batches(record_count: u64) -> impl Iterator<Item = Range<u64>> {
    (0..record_count)
        .step_by(RECORD_BATCH_LENGTH as usize)
        .map(move |start| start..record_count.min(start + RECORD_BATCH_LENGTH))
}

/// Durably removes the snapshot files of `key_id`.
pub(super) async fn remove_snapshot(disk: &dyn Disk, key_id: &IssuerKeyId) -> io::Result<()> {
    let names = [get_file_name(key_id), get_temporary_name(key_id)];
    disk.list_files()?
        .iter()
        .filter(|name| names.contains(name) || parse_omission(key_id, name).is_some())
        .try_for_each(|name| disk.remove_file(name))?;
    disk.sync_directory().await
}
