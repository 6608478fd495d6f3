//! The chunks that count against the shares of strangers, and the files that did not fit.

use gullwing_protocol::message::{CHUNK_LENGTH, MessageId};
use gullwing_protocol::time::Epoch;

use super::{FILES, has_chunk, update_record};
use crate::limits::{MAX_STRANGER_FILE_LENGTH, MAX_TOTAL_STRANGER_FILE_LENGTH};
use crate::model::ids::{ContactId, FileKey};
use crate::store::{PartitionedTable, StoreError, Table, Transaction};

/// The number of chunks that each stranger has stored or reserved.
const STRANGER_CHUNK_COUNTS: Table<ContactId, u32> = Table::backed_up("stranger_chunk_counts");
/// The message of each chunk that counts, and is not complete.
const RESERVATIONS: PartitionedTable<FileKey, u32, MessageId> = PartitionedTable::backed_up("chunk_reservations");
/// The refused chunks and files, each with the last epoch whose envelopes are discarded.
const REFUSALS: Table<MessageId, Epoch> = Table::local("file_refusals");

/// Counts a chunk, whose message is `chunk_id`, against the share of `stranger_id`. Returns false if it already counts.
pub(crate) fn reserve_chunk(
    transaction: &mut dyn Transaction,
    (key, index): (FileKey, u32),
    chunk_id: MessageId,
    mut stranger_id: ContactId,
) -> Result<bool, StoreError> {
    if has_chunk(transaction, (key, index))? || RESERVATIONS.contains(transaction, &key, &index)? {
        return Ok(false);
    }
    RESERVATIONS.put(transaction, &key, &index, &chunk_id)?;
    update_record(transaction, key, |record| {
        let (id, chunk_count) = record.charge.get_or_insert((stranger_id, 0));
        (stranger_id, *chunk_count) = (*id, *chunk_count + 1);
    })?;
    let count = STRANGER_CHUNK_COUNTS.get(transaction, &stranger_id)?.unwrap_or(0);
    STRANGER_CHUNK_COUNTS.put(transaction, &stranger_id, &(count + 1)).map(|()| true)
}

pub(super) fn end_reservation(
    transaction: &mut dyn Transaction,
    (key, index): (FileKey, u32),
) -> Result<(), StoreError> {
    RESERVATIONS.delete(transaction, &key, &index).map(drop)
}

/// Returns the stranger against whose share the file with `key` counts.
pub(crate) fn find_stranger_id(
    transaction: &mut dyn Transaction,
    key: FileKey,
) -> Result<Option<ContactId>, StoreError> {
    Ok(FILES.get(transaction, &key)?.and_then(|record| record.charge).map(|(id, _)| id))
}

/// Stops counting the file with `key`, and returns the messages of its reserved chunks.
pub(crate) fn release_charge(transaction: &mut dyn Transaction, key: FileKey) -> Result<Vec<MessageId>, StoreError> {
    let Some(mut record) = FILES.get(transaction, &key)? else { return Ok(Vec::new()) };
    if let Some((id, chunk_count)) = record.charge.take() {
        match STRANGER_CHUNK_COUNTS.get(transaction, &id)?.unwrap_or(0).saturating_sub(chunk_count) {
            0 => _ = STRANGER_CHUNK_COUNTS.delete(transaction, &id)?,
            count => STRANGER_CHUNK_COUNTS.put(transaction, &id, &count)?,
        }
        FILES.put(transaction, &key, &record)?;
    }
    let chunk_ids = RESERVATIONS.list(transaction, &key)?.into_iter().map(|(_, id)| id).collect();
    RESERVATIONS.delete_partition(transaction, &key).map(|_| chunk_ids)
}

/// Returns whether the chunks of the stranger `id`, or those of all, exceed their share, rounded up to whole chunks.
pub(crate) fn exceeds_share(transaction: &mut dyn Transaction, id: ContactId) -> Result<bool, StoreError> {
    let own_count = STRANGER_CHUNK_COUNTS.get(transaction, &id)?.unwrap_or(0);
    let total_count: u64 = STRANGER_CHUNK_COUNTS.list_values(transaction)?.into_iter().map(u64::from).sum();
    Ok(u64::from(own_count) > MAX_STRANGER_FILE_LENGTH.div_ceil(CHUNK_LENGTH as u64)
        || total_count > MAX_TOTAL_STRANGER_FILE_LENGTH.div_ceil(CHUNK_LENGTH as u64))
}

/// Records that the contact `id` is no longer a stranger.
pub(crate) fn end_stranger_share(transaction: &mut dyn Transaction, id: ContactId) -> Result<(), StoreError> {
    if STRANGER_CHUNK_COUNTS.delete(transaction, &id)? { clear_refusals(transaction) } else { Ok(()) }
}

pub(crate) fn record_refusal(transaction: &mut dyn Transaction, id: MessageId, epoch: Epoch) -> Result<(), StoreError> {
    if is_refused(transaction, id, epoch)? { Ok(()) } else { REFUSALS.put(transaction, &id, &epoch) }
}

/// Returns whether an envelope of `epoch` is discarded if it belongs to the chunk or file `id`.
pub(crate) fn is_refused(transaction: &mut dyn Transaction, id: MessageId, epoch: Epoch) -> Result<bool, StoreError> {
    Ok(REFUSALS.get(transaction, &id)? >= Some(epoch))
}

/// Lets the refused files be sent again, because space has been freed.
pub(super) fn clear_refusals(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    delete_expired_refusals(transaction, Epoch(u32::MAX))
}

pub(crate) fn delete_expired_refusals(
    transaction: &mut dyn Transaction,
    oldest_epoch: Epoch,
) -> Result<(), StoreError> {
    REFUSALS.delete_matching(transaction, |_, epoch| *epoch < oldest_epoch).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::release_file;
    use crate::store::{MemoryStore, Store};

    /// Reserves `chunk_count` chunks as the file `key` of the stranger `number`. Returns whether they fit.
    fn reserve_file(
        transaction: &mut dyn Transaction,
        number: u8,
        key: u8,
        chunk_count: u32,
    ) -> Result<bool, StoreError> {
        let id = ContactId([number; 32]);
        for index in 0..chunk_count {
            reserve_chunk(transaction, (FileKey([key; 16]), index), MessageId([0; 16]), id)?;
        }
        let is_exceeded = exceeds_share(transaction, id)?;
        release_file(transaction, is_exceeded.then_some(FileKey([key; 16]))).map(|()| !is_exceeded)
    }

    #[test]
    fn bounds_each_stranger_and_all_until_a_deletion_or_an_acceptance() {
        let result = <dyn Store>::write(&MemoryStore::default(), |transaction| {
            let [own_count, total_count] = [MAX_STRANGER_FILE_LENGTH, MAX_TOTAL_STRANGER_FILE_LENGTH]
                .map(|length| length.div_ceil(CHUNK_LENGTH as u64) as u32);
            for number in 0..5 {
                assert!(reserve_file(
                    transaction,
                    number,
                    number,
                    own_count.min(total_count - u32::from(number) * own_count)
                )?);
                assert!(!reserve_file(transaction, number, 100, 1)?);
            }
            assert!(!reserve_file(transaction, 5, 5, 1)?);
            release_file(transaction, Some(FileKey([0; 16])))?;
            end_stranger_share(transaction, ContactId([1; 32]))?;
            assert!(reserve_file(transaction, 7, 7, own_count)? && reserve_file(transaction, 8, 8, own_count)?);
            reserve_file(transaction, 9, 9, 1)
        });
        assert!(!result.unwrap());
    }
}
