//! The stored chunks of files.

pub(crate) mod shares;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{FileDescriptor, MessageSeed, compute_chunk_hash, compute_file_hash};

pub(crate) use self::shares::end_stranger_share;
use crate::model::ids::{ContactId, FileKey};
use crate::store::{PartitionedTable, StoreError, Table, Transaction};

const FILES: Table<FileKey, FileRecord> = Table::backed_up("files");
const CHUNKS: PartitionedTable<FileKey, u32, Vec<u8>> = PartitionedTable::backed_up("file_chunks");
/// The seed of each incoming file's descriptor, while that is withheld.
pub(crate) const DESCRIPTOR_SEEDS: Table<FileKey, MessageSeed> = Table::backed_up("descriptor_seeds");

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct FileRecord {
    /// The messages that have it. Those to the members of a list share one.
    reference_count: u32,
    chunk_count: u32,
    /// The stranger against whose share it counts, and with how many chunks.
    charge: Option<(ContactId, u32)>,
}

fn update_record(
    transaction: &mut dyn Transaction,
    key: FileKey,
    change: impl FnOnce(&mut FileRecord),
) -> Result<(), StoreError> {
    let mut record = FILES.get(transaction, &key)?.unwrap_or_default();
    change(&mut record);
    FILES.put(transaction, &key, &record)
}

pub(crate) fn add_reference(transaction: &mut dyn Transaction, key: FileKey) -> Result<(), StoreError> {
    update_record(transaction, key, |record| record.reference_count += 1)
}

/// Ends one reference to the file with `key`, if there is a key. The last one deletes its chunks.
pub(crate) fn release_file(transaction: &mut dyn Transaction, key: Option<FileKey>) -> Result<(), StoreError> {
    let Some(key) = key else { return Ok(()) };
    let record = FILES.get(transaction, &key)?.unwrap_or_default();
    if record.reference_count > 1 {
        return FILES.put(transaction, &key, &FileRecord { reference_count: record.reference_count - 1, ..record });
    }
    if record.charge.is_some() {
        shares::release_charge(transaction, key)?;
        shares::clear_refusals(transaction)?;
    }
    DESCRIPTOR_SEEDS.delete(transaction, &key)?;
    CHUNKS.delete_partition(transaction, &key)?;
    FILES.delete(transaction, &key).map(drop)
}

pub(crate) fn has_chunk(transaction: &mut dyn Transaction, (key, index): (FileKey, u32)) -> Result<bool, StoreError> {
    CHUNKS.contains(transaction, &key, &index)
}

/// Stores a chunk, unless the file has one with `index`.
pub(crate) fn insert_chunk(
    transaction: &mut dyn Transaction,
    (key, index): (FileKey, u32),
    bytes: &Vec<u8>,
) -> Result<(), StoreError> {
    if has_chunk(transaction, (key, index))? {
        return Ok(());
    }
    shares::end_reservation(transaction, (key, index))?;
    update_record(transaction, key, |record| record.chunk_count += 1)?;
    CHUNKS.put(transaction, &key, &index, bytes)
}

pub(crate) fn get_chunk(
    transaction: &mut dyn Transaction,
    key: FileKey,
    index: u32,
) -> Result<Option<Vec<u8>>, StoreError> {
    CHUNKS.get(transaction, &key, &index)
}

pub(crate) fn count_chunks(transaction: &mut dyn Transaction, key: FileKey) -> Result<u32, StoreError> {
    Ok(FILES.get(transaction, &key)?.map_or(0, |record| record.chunk_count))
}

/// Returns whether the file with `key` has exactly the bytes of `descriptor`. It holds one chunk in memory.
pub(crate) fn is_intact(
    transaction: &mut dyn Transaction,
    key: FileKey,
    descriptor: &FileDescriptor,
) -> Result<bool, StoreError> {
    if count_chunks(transaction, key)? != descriptor.count_chunks() {
        return Ok(false);
    }
    let (mut length, mut hashes) = (0, Vec::new());
    for index in 0..descriptor.count_chunks() {
        let bytes = get_chunk(transaction, key, index)?.unwrap_or_default();
        length += bytes.len();
        hashes.push(compute_chunk_hash(&bytes));
    }
    Ok(length == descriptor.length as usize && compute_file_hash(length, &hashes) == descriptor.hash)
}
