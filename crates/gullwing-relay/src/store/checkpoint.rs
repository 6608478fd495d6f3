//! The transfer of journal records from the slot file to the receipt and tombstone logs.
//!
//! The order is commit, receipts, tombstones, then the release of the slots. So a tombstone log records a receipt only
//! after the receipt's log has it, and recovery knows which journal records to apply again.
//!
//! While the logs cannot grow, the records stay in their slots. Claims read them there, and they are erased once their
//! tombstones have expired and their receipts have settled.

use std::collections::BTreeSet;

use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::token::IssuerKeyId;

use super::format::encode_record;
use super::record_log::{RecordLog, get_receipt_record_length};
use super::slot_file::{SlotRecord, decode_slot};
use super::state::State;
use super::{SlotStore, Store as _, StoreError};

/// The most receipts in one append: about 3 MB of memory.
const RECEIPT_BATCH_LENGTH: usize = 4096;

pub(super) fn decode_journaled_receipt(slot_bytes: &[u8]) -> Option<ReceiptRecord> {
    if let Some(SlotRecord::Journal(record)) = decode_slot(slot_bytes) { record.receipt } else { None }
}

struct ReceiptBatch {
    log: RecordLog,
    /// One record per slot, zero-filled for a damaged or unreadable one, so that the others keep their positions.
    records: Vec<u8>,
    unreadable_slots: Vec<u32>,
}

/// Encodes the oldest `count` journaled receipts of `key_id`.
fn collect_receipts(state: &mut State, key_id: IssuerKeyId, count: usize) -> Result<ReceiptBatch, StoreError> {
    let record_length = get_receipt_record_length(state.parameters.coding);
    let table = &state.receipts[&key_id];
    let (mut records, mut unreadable_slots) = (Vec::with_capacity(count * record_length), Vec::new());
    let mut result = Ok(());
    state.slots.scan_slots(&table.journal_slots[..count], |slot_number, bytes| {
        let offset = records.len();
        records.resize(offset + record_length, 0);
        match decode_journaled_receipt(bytes).map(|receipt| encode_record(&receipt, &mut records[offset..])) {
            Some(Ok(())) => {}
            Some(Err(error)) => result = Err(error),
            None if bytes.is_empty() => unreadable_slots.push(slot_number),
            None => state.damaged_record_count += 1,
        }
    });
    result.map(|()| ReceiptBatch { log: table.log.clone(), records, unreadable_slots })
}

impl State {
    /// Erases the journal records that have neither a retained tombstone nor an unsettled receipt. The caller excludes
    /// checkpoints.
    pub(crate) fn erase_obsolete_journal_records(&mut self) {
        let receipt_slots: BTreeSet<_> = self.receipts.values().flat_map(|table| &table.journal_slots).collect();
        let obsolete_slots = self.journal_slots.extract_if(.., |(slot_number, epoch)| {
            !self.tombstones.contains_key(epoch) && !receipt_slots.contains(&*slot_number)
        });
        obsolete_slots.for_each(|(slot_number, _)| self.slots.erase_slot(slot_number));
        self.open_journal_slots.clear();
    }
}

/// Moves every earlier journal record to the logs. The caller excludes other checkpoints and the removal of logs.
pub(super) async fn write_checkpoint(store: &SlotStore) -> Result<(), StoreError> {
    let result = move_journal_records(store).await;
    store.state.lock().checkpoint_error = result.as_ref().err().map(ToString::to_string);
    result
}

async fn move_journal_records(store: &SlotStore) -> Result<(), StoreError> {
    let (state, disk) = (&store.state, store.disk.as_ref());
    let (mut slot_count, receipt_counts, tombstone_tails) = {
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
            let ReceiptBatch { mut log, records, unreadable_slots } =
                collect_receipts(&mut state.lock(), key_id, count)?;
            log.append_records(disk, &records).await?;
            let mut state = state.lock();
            let table = state.get_receipt_table(key_id);
            table.log = log;
            table.needs_recount |= !unreadable_slots.is_empty();
            table.journal_slots.drain(..count);
            remaining_count -= count;
            slot_count -= unreadable_slots.len();
            state.journal_slots.retain(|(slot_number, _)| !unreadable_slots.contains(slot_number));
            unreadable_slots.into_iter().for_each(|slot_number| state.quarantine_unindexed_slot(slot_number));
        }
    }
    for (epoch, (mut log, records)) in tombstone_tails {
        log.append_records(disk, &records).await?;
        state.lock().get_tombstone_table(epoch).finish_checkpoint(log);
    }
    let State { journal_slots, slots, .. } = &mut *state.lock();
    slots.replace_stale_slots(journal_slots.drain(..slot_count).map(|(slot_number, _)| slot_number).collect());
    Ok(())
}
