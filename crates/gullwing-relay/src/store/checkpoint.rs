//! The transfer of journal records from the slot file to the receipt and tombstone logs.
//!
//! The order is commit, receipts, tombstones, then the release of the slots. So a tombstone log records a receipt only
//! after the receipt's log has it, and recovery knows which journal records to apply again.

use gullwing_protocol::token::IssuerKeyId;

use super::format::encode_record;
use super::record_log::{RecordLog, get_receipt_record_length};
use super::slot_file::SlotRecord;
use super::state::State;
use super::{SlotStore, Store as _, StoreError};

/// The most receipts in one append: about 3 MB of memory.
const RECEIPT_BATCH_LENGTH: usize = 4096;

/// Returns the log of `key_id`, and the encoding of its oldest `count` journaled receipts.
fn collect_receipts(state: &mut State, key_id: IssuerKeyId, count: usize) -> Result<(RecordLog, Vec<u8>), StoreError> {
    let record_length = get_receipt_record_length(state.parameters.coding);
    let table = &state.receipts[&key_id];
    let mut records = Vec::with_capacity(count * record_length);
    let mut result = Ok(());
    state.slots.read_records(&table.journal_slots[..count], |record| {
        if let Some(SlotRecord::Journal(record)) = record
            && let Some(receipt) = &record.receipt
        {
            let offset = records.len();
            records.resize(offset + record_length, 0);
            if let Err(error) = encode_record(receipt, &mut records[offset..]) {
                result = Err(error);
            }
        } else {
            state.damaged_record_count += 1;
        }
    })?;
    result?;
    Ok((table.log.clone(), records))
}

/// Moves every earlier journal record to the logs. The caller excludes other checkpoints and the removal of logs.
pub(super) async fn write_checkpoint(store: &SlotStore) -> Result<(), StoreError> {
    let (state, disk) = (&store.state, store.disk.as_ref());
    let (slot_count, receipt_counts, tombstone_tails) = {
        let mut state = state.lock();
        state.open_journal_slots.clear();
        let receipt_counts: Vec<_> =
            state.receipts.iter().map(|(key_id, table)| (*key_id, table.journal_slots.len())).collect();
        let tails: Vec<_> = state
            .tombstones
            .iter_mut()
            .filter_map(|(epoch, table)| Some((*epoch, table.start_checkpoint()?)))
            .collect();
        (state.journal_slots.len(), receipt_counts, tails)
    };
    store.commit().await?;
    for (key_id, mut remaining_count) in receipt_counts {
        while remaining_count > 0 {
            let count = remaining_count.min(RECEIPT_BATCH_LENGTH);
            let (mut log, records) = collect_receipts(&mut state.lock(), key_id, count)?;
            log.append_records(disk, &records).await?;
            let mut state = state.lock();
            let table = state.get_receipt_table(key_id);
            table.log = log;
            table.journal_slots.drain(..count);
            remaining_count -= count;
        }
    }
    for (epoch, (mut log, records)) in tombstone_tails {
        log.append_records(disk, &records).await?;
        state.lock().get_tombstone_table(epoch)?.finish_checkpoint(log);
    }
    let State { journal_slots, slots, .. } = &mut *state.lock();
    slots.replace_stale_slots(journal_slots.drain(..slot_count).collect());
    Ok(())
}
