//! The stored chunks of files, and the share of the store that strangers' files have.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{CHUNK_LENGTH, FileDescriptor, compute_chunk_hash, compute_file_hash};

use crate::limits::{MAX_STRANGER_FILE_LENGTH, MAX_TOTAL_STRANGER_FILE_LENGTH};
use crate::model::ids::{ContactId, FileKey};
use crate::store::{PartitionedTable, StoreError, Table, Transaction};

const FILES: Table<FileKey, FileRecord> = Table::backed_up("files");
const CHUNKS: PartitionedTable<FileKey, u32, Vec<u8>> = PartitionedTable::backed_up("file_chunks");
/// The number of chunks that each stranger has stored.
const STRANGER_CHUNK_COUNTS: Table<ContactId, u32> = Table::backed_up("stranger_chunk_counts");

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
    if let Some((id, chunk_count)) = record.charge {
        match STRANGER_CHUNK_COUNTS.get(transaction, &id)?.unwrap_or(0).saturating_sub(chunk_count) {
            0 => end_stranger_share(transaction, id)?,
            count => STRANGER_CHUNK_COUNTS.put(transaction, &id, &count)?,
        }
    }
    CHUNKS.delete_partition(transaction, &key)?;
    FILES.delete(transaction, &key).map(drop)
}

/// Stores a chunk, unless the file has one with `index`, and returns whether it did. It counts against the share of `stranger_id`.
pub(crate) fn insert_chunk(
    transaction: &mut dyn Transaction,
    (key, index): (FileKey, u32),
    bytes: &Vec<u8>,
    stranger_id: Option<ContactId>,
) -> Result<bool, StoreError> {
    if CHUNKS.contains(transaction, &key, &index)? {
        return Ok(false);
    }
    let mut charged_id = None;
    update_record(transaction, key, |record| {
        record.chunk_count += 1;
        if let Some(id) = stranger_id {
            let (id, chunk_count) = record.charge.get_or_insert((id, 0));
            (charged_id, *chunk_count) = (Some(*id), *chunk_count + 1);
        }
    })?;
    if let Some(id) = charged_id {
        let count = STRANGER_CHUNK_COUNTS.get(transaction, &id)?.unwrap_or(0);
        STRANGER_CHUNK_COUNTS.put(transaction, &id, &(count + 1))?;
    }
    CHUNKS.put(transaction, &key, &index, bytes).map(|()| true)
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

/// Returns whether the stranger `id`, or a new one, may store another chunk.
pub(crate) fn has_stranger_capacity(
    transaction: &mut dyn Transaction,
    id: Option<ContactId>,
) -> Result<bool, StoreError> {
    let counts = STRANGER_CHUNK_COUNTS.list(transaction)?;
    let compute_length = |is_selected: &dyn Fn(ContactId) -> bool| {
        let chunk_count: u64 =
            counts.iter().filter(|(id, _)| is_selected(*id)).map(|(_, count)| u64::from(*count)).sum();
        (chunk_count + 1) * CHUNK_LENGTH as u64
    };
    Ok(compute_length(&|other_id| Some(other_id) == id) <= MAX_STRANGER_FILE_LENGTH
        && compute_length(&|_| true) <= MAX_TOTAL_STRANGER_FILE_LENGTH)
}

/// Records that the contact `id` is no longer a stranger.
pub(crate) fn end_stranger_share(transaction: &mut dyn Transaction, id: ContactId) -> Result<(), StoreError> {
    STRANGER_CHUNK_COUNTS.delete(transaction, &id).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::{MemoryStore, Store};

    /// Stores short chunks as the file `number` of the stranger `number` while it may. Returns their number.
    fn fill_share(transaction: &mut dyn Transaction, number: u8) -> Result<u64, StoreError> {
        let (id, mut index) = (Some(ContactId([number; 32])), 0);
        while has_stranger_capacity(transaction, id)? {
            insert_chunk(transaction, (FileKey([number; 16]), index), &vec![0], id)?;
            index += 1;
        }
        Ok(index.into())
    }

    #[test]
    fn bounds_each_stranger_and_all_until_a_deletion_or_an_acceptance() {
        let result = <dyn Store>::write(&MemoryStore::default(), |transaction| {
            let counts: Vec<_> = (0..7).map(|number| fill_share(transaction, number)).collect::<Result<_, _>>()?;
            let [own_count, total_count] =
                [MAX_STRANGER_FILE_LENGTH, MAX_TOTAL_STRANGER_FILE_LENGTH].map(|length| length / CHUNK_LENGTH as u64);
            assert_eq!((counts[0], counts.iter().sum(), counts[6]), (own_count, total_count, 0));
            release_file(transaction, Some(FileKey([0; 16])))?;
            end_stranger_share(transaction, ContactId([1; 32]))?;
            [7, 8, 9]
                .map(|number| fill_share(transaction, number))
                .into_iter()
                .collect::<Result<Vec<_>, _>>()
                .map(|counts| (counts, own_count))
        });
        let (counts, own_count) = result.unwrap();
        assert_eq!(counts, [own_count, own_count, 0]);
    }
}
