//! Bad sectors, transient I/O errors and full disks, each of which may cost only its own records.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_relay::store::{
    Grant, Inventory, KeyRange, Replica as _, SlotStore, Store as _, StoreError, StoreLimits, list_stored_receipts,
    list_stored_tokens,
};
use gullwing_runtime::disk::{Disk, File};
use gullwing_runtime::memory_disk::MemoryDisk;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::fixture::*;
use crate::recovery::fill_store;

const SLOT_FILE_NAME: &str = "fragments.slots";
const BLOCK_LENGTH: u64 = 4096;
const EIO: i32 = 5;
const ENOSPC: i32 = 28;

/// A call of [`Disk`] or [`File`], with its byte range.
enum Operation {
    Read(Range<u64>),
    Write(Range<u64>),
    Sync,
    Other,
}

/// Returns the error number with which an operation on the named file fails.
type FaultRule = Box<dyn FnMut(&str, Operation) -> Option<i32> + Send>;

#[derive(Clone, Default)]
struct FaultyDisk {
    inner: MemoryDisk,
    rule: Arc<Mutex<Option<FaultRule>>>,
}

struct FaultyFile {
    disk: FaultyDisk,
    name: String,
    inner: Arc<dyn File>,
}

impl FaultyDisk {
    fn new(inner: MemoryDisk) -> Self {
        Self { inner, rule: Arc::default() }
    }

    fn set_rule(&self, rule: impl FnMut(&str, Operation) -> Option<i32> + Send + 'static) {
        *self.rule.lock() = Some(Box::new(rule));
    }

    fn clear_rule(&self) {
        *self.rule.lock() = None;
    }

    /// Fails the reads of the block at `offset`. Its writes fail too, because Linux reads a block to modify it.
    fn set_bad_block(&self, file_name: &str, offset: u64) {
        let (file_name, start) = (file_name.to_owned(), offset - offset % BLOCK_LENGTH);
        self.set_rule(move |name, operation| {
            let (Operation::Read(range) | Operation::Write(range)) = operation else { return None };
            (name == file_name && range.start < start + BLOCK_LENGTH && start < range.end).then_some(EIO)
        });
    }

    /// Makes the block with the shard of fragment 0 of `envelope` a bad one.
    fn set_bad_fragment(&self, envelope: &Envelope) {
        self.set_bad_block(SLOT_FILE_NAME, self.find_shard_offset(envelope));
    }

    fn find_shard_offset(&self, envelope: &Envelope) -> u64 {
        let (content, shard) = (&self.inner.read_files()[SLOT_FILE_NAME], &envelope.fragments[0].data);
        content.windows(shard.len()).position(|bytes| bytes == shard).unwrap() as u64
    }

    fn check_operation(&self, name: &str, operation: Operation) -> io::Result<()> {
        let error_number = self.rule.lock().as_mut().and_then(|rule| rule(name, operation));
        error_number.map_or(Ok(()), |number| Err(io::Error::from_raw_os_error(number)))
    }

    async fn open_store(&self) -> Result<SlotStore, StoreError> {
        SlotStore::open(Arc::new(self.clone()), &GENESIS.parameters, StoreLimits { capacity_bytes: 1 << 40 }).await
    }
}

#[async_trait]
impl Disk for FaultyDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.check_operation(name, Operation::Other)?;
        Ok(Arc::new(FaultyFile { disk: self.clone(), name: name.to_owned(), inner: self.inner.open_file(name)? }))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.check_operation(name, Operation::Other)?;
        self.inner.remove_file(name)
    }

    fn rename_file(&self, source: &str, target: &str) -> io::Result<()> {
        self.check_operation(source, Operation::Other)?;
        self.inner.rename_file(source, target)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.check_operation("", Operation::Other)?;
        self.inner.list_files()
    }

    async fn sync_directory(&self) -> io::Result<()> {
        self.check_operation("", Operation::Sync)?;
        self.inner.sync_directory().await
    }
}

#[async_trait]
impl File for FaultyFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.disk.check_operation(&self.name, Operation::Read(offset..offset + buffer.len() as u64))?;
        self.inner.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.disk.check_operation(&self.name, Operation::Write(offset..offset + bytes.len() as u64))?;
        self.inner.write_all_at(bytes, offset)
    }

    fn get_length(&self) -> io::Result<u64> {
        self.disk.check_operation(&self.name, Operation::Other)?;
        self.inner.get_length()
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.disk.check_operation(&self.name, Operation::Other)?;
        self.inner.set_length(length)
    }

    async fn sync_data(&self) -> io::Result<()> {
        let result = self.disk.check_operation(&self.name, Operation::Sync);
        self.disk.inner.fail_next_syncs(result.is_err().into());
        result.and(self.inner.sync_data().await)
    }
}

async fn create_faulty_store(envelopes: &[Envelope]) -> (FaultyDisk, SlotStore) {
    let disk = FaultyDisk::new(create_store(envelopes).await.0);
    let store = disk.open_store().await.unwrap();
    (disk, store)
}

/// Runs the maintenance at `now`, once each of its periodic steps is due.
async fn run_due_maintenance(store: &SlotStore, now: Timestamp) -> Result<(), StoreError> {
    tokio::time::advance(Duration::from_secs(31)).await;
    store.run_maintenance(now).await
}

fn get_expiry() -> Timestamp {
    GENESIS.parameters.calendar.get_expiry(EPOCH)
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_block_hides_only_its_own_fragments_and_only_while_it_is_unreadable() {
    let (envelopes, cutoff) = (seal_envelopes(1, 30), GENESIS.parameters.calendar.get_put_cutoff(EPOCH));
    for is_restarted in [false, true] {
        let (disk, mut store) = create_faulty_store(&envelopes).await;
        store.initialize_intact_epoch(Epoch(0));
        store.run_maintenance(cutoff).await.unwrap();
        let expected = read_mailbox(&store, &envelopes[0].address);
        disk.set_bad_fragment(&envelopes[15]);
        if is_restarted {
            store = disk.open_store().await.unwrap();
        }
        for _ in 0..3 {
            let page = read_mailbox(&store, &envelopes[0].address);
            assert_eq!((page.fragments.len(), page.is_final), (26, false));
            assert_eq!(store.get_statistics().damaged_record_count, 4);
            run_due_maintenance(&store, cutoff).await.unwrap();
        }
        assert_eq!(store.list_faults(), ["the disk cannot read 4 slots of fragments.slots"]);
        disk.clear_rule();
        run_due_maintenance(&store, cutoff).await.unwrap();
        assert_eq!(read_mailbox(&store, &envelopes[0].address), expected);
        assert!(store.list_faults().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn erases_an_unreadable_fragment_at_its_deletion_and_at_its_expiry() {
    let envelopes = seal_envelopes(1, 2);
    let (disk, store) = create_faulty_store(&envelopes).await;
    disk.set_rule(|_, operation| matches!(operation, Operation::Read(_)).then_some(EIO));
    let list_presence = || [0, 1].map(|index| contains_part_of(&disk.inner, &envelopes[index].fragments[0].data));
    for envelope in [&envelopes[0], &envelopes[1].reuse_token(2)] {
        assert!(matches!(envelope.acknowledge_at(&store), Err(StoreError::UnknownManifest)));
    }
    run_due_maintenance(&store, get_expiry() - Duration::from_millis(1)).await.unwrap();
    assert_eq!(list_presence(), [false, true]);
    store.run_maintenance(get_expiry()).await.unwrap();
    assert_eq!(list_presence(), [false, false]);
}

#[tokio::test(start_paused = true)]
async fn starts_stores_and_expires_with_a_bad_block_at_any_offset() {
    let (envelopes, later_envelopes) = (seal_envelopes(1, 60), seal_envelopes(2, 130));
    let (saved_disk, store) = create_store(&envelopes).await;
    envelopes[..35].iter().for_each(|envelope| assert!(envelope.acknowledge_at(&store).unwrap()));
    store.flush_receipts(&get_issuer_key_id()).await.unwrap();
    envelopes[35..40].iter().for_each(|envelope| assert!(envelope.acknowledge_at(&store).unwrap()));
    store.commit().await.unwrap();
    for (name, content) in saved_disk.read_files() {
        for offset in (0..content.len() as u64).step_by(BLOCK_LENGTH as usize) {
            let (disk, case) = (FaultyDisk::new(saved_disk.copy_disk()), format!("name={name} offset={offset}"));
            disk.set_bad_block(&name, offset);
            let store = disk.open_store().await.expect(&case);
            assert!((16..=20).contains(&read_mailbox(&store, &envelopes[0].address).fragments.len()), "{case}");
            let receipts = store.read_receipts(&get_issuer_key_id(), 0..u64::MAX).unwrap();
            let token_ids = BTreeSet::from_iter(receipts.iter().map(|(_, record)| record.manifest.token.compute_id()));
            assert!(token_ids.len() >= 33, "{case}");
            later_envelopes.iter().for_each(|envelope| _ = store.put_fragment(&envelope.fragments[0]).expect(&case));
            store.commit().await.expect(&case);
            assert_eq!(read_mailbox(&store, &later_envelopes[0].address).fragments.len(), 130, "{case}");
            // This fails if the block has the metadata or the end of a log.
            run_due_maintenance(&store, get_expiry()).await.ok();
            assert!(list_stored_tokens(&disk.inner).unwrap().len() <= 4, "{case}");
            disk.clear_rule();
            run_due_maintenance(&store, get_expiry()).await.expect(&case);
            assert_eq!(list_stored_tokens(&disk.inner).unwrap(), [], "{case}");
            assert_eq!(list_stored_receipts(&disk.inner).unwrap().len(), 40, "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bad_block_of_the_index_file_fails_no_commit() {
    let envelopes = seal_envelopes(2, 1);
    let (disk, store) = create_faulty_store(&envelopes).await;
    fill_store(&store, 10_000).await;
    store.save_index().await.unwrap();
    disk.set_rule(|name, operation| {
        (name.ends_with(".index") && matches!(operation, Operation::Write(_))).then_some(EIO)
    });
    envelopes[0].acknowledge_at(&store).unwrap();
    store.commit().await.unwrap();
    let store = open_store(&disk.inner.copy_after_power_loss(&mut StdRng::seed_from_u64(0))).await;
    assert_eq!(store.get_statistics().fragment_count, 10_000);
    assert!(store.has_receipt(&envelopes[0].id));
}

#[tokio::test(start_paused = true)]
async fn a_slot_file_that_has_filled_its_disk_accepts_puts_again() {
    let envelopes = seal_envelopes(1, 80);
    let (disk, store) = create_store(&envelopes[..1]).await;
    disk.set_capacity(Some(0));
    let stored_count =
        envelopes.iter().take_while(|envelope| store.put_fragment(&envelope.fragments[0]).is_ok()).count();
    envelopes[..stored_count].iter().for_each(|envelope| assert!(envelope.acknowledge_at(&store).unwrap()));
    run_due_maintenance(&store, get_expiry()).await.unwrap_err();
    assert!(store.list_faults()[0].contains("checkpoint"));
    let store = open_store(&disk).await;
    assert_eq!(store.read_receipts(&get_issuer_key_id(), 0..u64::MAX).unwrap().len(), stored_count);
    store.remove_receipts(&get_issuer_key_id()).await.unwrap();
    run_due_maintenance(&store, get_expiry()).await.unwrap();
    let mut fragment = envelopes[79].fragments[0].clone();
    fragment.manifest.public.epoch = EPOCH + 9;
    store.put_fragment(&fragment).unwrap();
    assert!(store.list_faults().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_truncated_slot_file_does_not_grow_again_with_holes() {
    let envelopes = seal_envelopes(2, 1);
    let (disk, store) = create_store(&[]).await;
    fill_store(&store, 6000).await;
    store.put_fragment(&envelopes[0].fragments[0]).unwrap();
    envelopes[0].acknowledge_at(&store).unwrap();
    for _ in 0..2 {
        run_due_maintenance(&store, get_expiry()).await.unwrap();
    }
    assert!(disk.read_files()[SLOT_FILE_NAME].len() < 1100 * 1344);
}

#[tokio::test(start_paused = true)]
async fn a_put_into_a_hole_of_a_full_disk_is_refused_and_fails_no_commit() {
    let envelopes = seal_envelopes(1, 10);
    let (disk, store) = create_faulty_store(&envelopes[..2]).await;
    let content = disk.inner.read_files().remove(SLOT_FILE_NAME).unwrap();
    disk.set_rule(move |_, operation| {
        let Operation::Write(range) = operation else { return None };
        let is_hole = |block: u64| {
            let bytes = content.chunks(BLOCK_LENGTH as usize).nth(block as usize);
            bytes.is_none_or(|bytes| bytes.iter().all(|&byte| byte == 0))
        };
        (range.start / BLOCK_LENGTH..range.end.div_ceil(BLOCK_LENGTH)).any(is_hole).then_some(ENOSPC)
    });
    let refused_count = envelopes.iter().filter(|envelope| store.put_fragment(&envelope.fragments[0]).is_err()).count();
    store.commit().await.unwrap();
    assert!(refused_count > 0);
    assert_eq!(list_stored_tokens(&disk.inner).unwrap().len(), 10 - refused_count);
    store.run_maintenance(get_expiry()).await.unwrap();
    assert_eq!(list_stored_tokens(&disk.inner).unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_survives_a_failed_sync_a_restart_and_a_power_loss() {
    let envelopes = seal_envelopes(2, 3);
    let (disk, store) = create_store(&envelopes).await;
    envelopes.iter().for_each(|envelope| _ = store.put_fragment(&envelope.fragments[1]).unwrap());
    fill_store(&store, 10_000).await;
    envelopes.iter().for_each(|envelope| assert!(envelope.acknowledge_at(&store).unwrap()));
    disk.fail_next_syncs(1);
    store.commit().await.unwrap_err();
    let store = open_store(&disk).await;
    for _ in 0..2 {
        run_due_maintenance(&store, GENESIS.directory.timestamp).await.unwrap();
    }
    store.save_index().await.unwrap();
    // Without the index file, a start would read every slot.
    disk.sync_directory().await.unwrap();
    let disk = disk.copy_after_power_loss(&mut StdRng::seed_from_u64(0));
    open_store(&disk).await;
    assert!(!contains_part_of(&disk, &envelopes[0].address.0));
}

/// Repeats `operation` until it succeeds, as a client or a service manager does.
async fn retry_operation<T>(mut operation: impl AsyncFnMut() -> Result<T, StoreError>) -> T {
    for _ in 0..100 {
        if let Ok(value) = operation().await {
            return value;
        }
    }
    panic!("an operation still fails after the injected errors have ended");
}

/// Puts all `envelopes` and acknowledges those at even indexes, between random maintenance runs and restarts. Checks
/// that each confirmed change would survive a power loss.
async fn run_workload(disk: &FaultyDisk, envelopes: &[Envelope], seed: u64, case: &str) -> SlotStore {
    let (mut rng, now) = (StdRng::seed_from_u64(seed), GENESIS.directory.timestamp);
    let mut store = retry_operation(async || disk.open_store().await).await;
    for pair in envelopes.chunks(2) {
        for envelope in pair {
            retry_operation(async || {
                store.put_fragment(&envelope.fragments[0])?;
                store.commit().await
            })
            .await;
            let durable_tokens = list_stored_tokens(&disk.inner.copy_after_power_loss(&mut rng)).unwrap();
            assert!(durable_tokens.contains(&(envelope.id, 0)), "{case}");
        }
        if rng.random() {
            store = retry_operation(async || disk.open_store().await).await;
        }
        retry_operation(async || match pair[0].acknowledge_at(&store) {
            // The fragment is unreadable, which costs its receipt.
            Ok(_) | Err(StoreError::UnknownManifest) => store.commit().await,
            Err(error) => Err(error),
        })
        .await;
        if rng.random() {
            run_due_maintenance(&store, now).await.ok();
        }
    }
    store
}

#[tokio::test(start_paused = true)]
async fn errors_at_any_disk_operation_cost_only_the_affected_records() {
    let envelopes = seal_envelopes(1, 8);
    let expected_tokens = BTreeSet::from_iter(envelopes.iter().skip(1).step_by(2).map(|envelope| (envelope.id, 0)));
    for (seed, error_number, failure_count) in itertools::iproduct!(0..3, [EIO, ENOSPC], [1, 2, 6]) {
        for first_failure in 0.. {
            let case = format!("seed={seed} error={error_number} failures={first_failure}+{failure_count}");
            let (disk, operation_count) = (FaultyDisk::default(), Arc::new(AtomicUsize::new(0)));
            let failed_read_count = Arc::new(AtomicUsize::new(0));
            let counters = [&operation_count, &failed_read_count].map(Arc::clone);
            disk.set_rule(move |_, operation| {
                let index = counters[0].fetch_add(1, Ordering::Relaxed);
                let is_failing = (first_failure..first_failure + failure_count).contains(&index);
                counters[1]
                    .fetch_add((is_failing && matches!(operation, Operation::Read(_))).into(), Ordering::Relaxed);
                is_failing.then_some(error_number)
            });
            let store = run_workload(&disk, &envelopes, seed, &case).await;
            disk.clear_rule();
            run_due_maintenance(&store, GENESIS.directory.timestamp).await.expect(&case);
            assert_eq!(read_mailbox(&store, &envelopes[0].address).fragments.len(), 4, "{case}");
            assert!(store.list_faults().is_empty(), "{case}");
            let disk = disk.inner.copy_after_power_loss(&mut StdRng::seed_from_u64(seed));
            assert_eq!(BTreeSet::from_iter(list_stored_tokens(&disk).unwrap()), expected_tokens, "{case}");
            // This rewrites a log header whose synchronization has failed.
            open_store(&disk).await;
            // A record is unreadable only after two failed reads.
            let lost_receipt_count = 4 - list_stored_receipts(&disk).unwrap().len();
            assert!(lost_receipt_count <= failed_read_count.load(Ordering::Relaxed) / 2, "{case}");
            if operation_count.load(Ordering::Relaxed) <= first_failure {
                break;
            }
        }
    }
}

/// Returns a store whose journal has the receipt of each of `envelopes`.
async fn create_acknowledged_store(envelopes: &[Envelope]) -> (FaultyDisk, SlotStore) {
    let (disk, store) = create_faulty_store(envelopes).await;
    envelopes.iter().for_each(|envelope| assert!(envelope.acknowledge_at(&store).unwrap()));
    store.commit().await.unwrap();
    (disk, store)
}

#[tokio::test(start_paused = true)]
async fn a_crash_at_any_operation_of_a_checkpoint_neither_repeats_nor_loses_a_receipt() {
    let (envelopes, key_id) = (seal_envelopes(1, 8), get_issuer_key_id());
    for (now, seed) in itertools::iproduct!([get_expiry(), GENESIS.directory.timestamp], 0..3) {
        for first_failure in 0.. {
            let case = format!("now={now:?} seed={seed} first_failure={first_failure}");
            let ((disk, store), mut operation_indexes) = (create_acknowledged_store(&envelopes).await, 0..);
            store.run_maintenance(now).await.unwrap();
            disk.set_rule(move |_, _| (operation_indexes.next() >= Some(first_failure)).then_some(EIO));
            let is_complete = store.flush_receipts(&key_id).await.is_ok();

            let store = open_store(&disk.inner).await;
            assert_eq!(store.list_receipt_keys(), [(key_id, 8)], "{case}");
            // The second checkpoint erases the journal slots.
            for _ in 0..2 {
                run_due_maintenance(&store, now).await.unwrap();
            }
            store.commit().await.unwrap();
            let store = open_store(&disk.inner.copy_after_power_loss(&mut StdRng::seed_from_u64(seed))).await;
            assert_eq!(store.list_receipt_keys(), [(key_id, 8)], "{case}");
            assert_eq!(store.read_receipts(&key_id, 0..8).unwrap().len(), 8, "{case}");
            if is_complete {
                break;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_restart_repeats_no_receipt_that_was_logged_after_its_tombstone_expired() {
    let ((disk, store), key_id) = (create_acknowledged_store(&seal_envelopes(1, 8)).await, get_issuer_key_id());
    store.run_maintenance(get_expiry()).await.unwrap();
    assert_eq!(store.flush_receipts(&key_id).await.unwrap(), 8);
    assert_eq!(open_store(&disk.inner).await.list_receipt_keys(), [(key_id, 8)]);
}

#[tokio::test(start_paused = true)]
async fn a_restart_restores_a_damaged_receipt_from_its_journal_slot() {
    let ((disk, store), key_id) = (create_acknowledged_store(&seal_envelopes(1, 8)).await, get_issuer_key_id());
    store.flush_receipts(&key_id).await.unwrap();
    disk.inner.open_file(&format!("receipts-{key_id}.log")).unwrap().write_all_at(&[0xa5; 16], 200).unwrap();
    for restart_count in 1..3 {
        let store = open_store(&disk.inner).await;
        let record_count = store.flush_receipts(&key_id).await.unwrap();
        assert_eq!(store.read_receipts(&key_id, 0..record_count).unwrap().len(), 8, "restart_count={restart_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_journal_slot_that_becomes_readable_after_a_restart_repeats_no_receipt() {
    let envelopes = seal_envelopes(1, 8);
    let slot_offset = create_faulty_store(&envelopes).await.0.find_shard_offset(&envelopes[7]);
    let (disk, store) = create_acknowledged_store(&envelopes).await;
    store.flush_receipts(&get_issuer_key_id()).await.unwrap();
    disk.set_bad_block(SLOT_FILE_NAME, slot_offset);
    let store = disk.open_store().await.unwrap();
    disk.clear_rule();
    run_due_maintenance(&store, GENESIS.directory.timestamp).await.unwrap();
    assert_eq!(store.get_statistics().receipt_count, 8, "each receipt is counted once");
}

#[tokio::test(start_paused = true)]
async fn counts_each_receipt_once_after_any_read_or_synchronization_errors() {
    let (envelopes, key_id, now) = (seal_envelopes(1, 8), get_issuer_key_id(), GENESIS.directory.timestamp);
    let mut repetition_count = 0;
    for seed in 0..200 {
        let (disk, mut store) = create_acknowledged_store(&envelopes).await;
        for round in 0..3 {
            let mut rng = StdRng::seed_from_u64(3 * seed + round);
            disk.set_rule(move |_, operation| {
                (matches!(operation, Operation::Read(_) | Operation::Sync) && rng.random_bool(0.3)).then_some(EIO)
            });
            let _ = run_due_maintenance(&store, now).await;
            let result = disk.open_store().await;
            disk.clear_rule();
            store = if let Ok(store) = result { store } else { disk.open_store().await.unwrap() };
            run_due_maintenance(&store, now).await.unwrap();
        }
        run_due_maintenance(&store, now).await.unwrap();
        assert_eq!(store.list_receipt_counts(), [(key_id, 8)], "seed={seed}");
        repetition_count += usize::from(store.list_receipt_keys() != [(key_id, 8)]);
        store.remove_receipts(&key_id).await.unwrap();
        assert!(disk.inner.read_files().keys().all(|name| !name.starts_with("receipts-")), "seed={seed}");
    }
    assert!(repetition_count > 0, "no error repeated a record");
}

#[tokio::test(start_paused = true)]
async fn an_unwritable_block_under_deleted_fragments_fails_no_commit() {
    let (envelopes, later_envelopes) = (seal_envelopes(1, 12), seal_envelopes(2, 1));
    let (disk, store) = create_faulty_store(&envelopes).await;
    let start = disk.find_shard_offset(&envelopes[6]) / BLOCK_LENGTH * BLOCK_LENGTH;
    disk.set_rule(move |name, operation| {
        let Operation::Write(range) = operation else { return None };
        (name == SLOT_FILE_NAME && range.start < start + BLOCK_LENGTH && start < range.end).then_some(EIO)
    });
    envelopes.iter().for_each(|envelope| assert!(envelope.acknowledge_at(&store).unwrap()));
    store.commit().await.unwrap();
    store.put_fragment(&later_envelopes[0].fragments[0]).unwrap();
    store.commit().await.unwrap();
    let restarted_disk = disk.inner.copy_after_power_loss(&mut StdRng::seed_from_u64(0));
    assert!((2..=5).contains(&list_stored_tokens(&restarted_disk).unwrap().len()));
    let restarted_store = open_store(&restarted_disk).await;
    assert_eq!(read_mailbox(&restarted_store, &envelopes[0].address).fragments, []);
    for store in [&store, &restarted_store] {
        assert_eq!(store.flush_receipts(&get_issuer_key_id()).await.unwrap(), 12);
    }
    disk.clear_rule();
    run_due_maintenance(&store, GENESIS.directory.timestamp).await.unwrap();
    assert_eq!(list_stored_tokens(&disk.inner).unwrap(), [(later_envelopes[0].id, 0)]);
}

#[tokio::test(start_paused = true)]
async fn a_put_whose_block_fails_before_the_commit_moves_to_another_slot() {
    let envelopes = seal_envelopes(1, 1);
    let (disk, store) = create_faulty_store(&[]).await;
    store.put_fragment(&envelopes[0].fragments[0]).unwrap();
    let mut bad_offset = None;
    disk.set_rule(move |name, operation| match operation {
        Operation::Write(range) if name == SLOT_FILE_NAME => {
            range.contains(bad_offset.get_or_insert(range.start)).then_some(EIO)
        }
        _ => None,
    });
    store.commit().await.unwrap();
    let restarted_store = open_store(&disk.inner.copy_after_power_loss(&mut StdRng::seed_from_u64(0))).await;
    for store in [&store, &restarted_store] {
        assert_eq!(read_mailbox(store, &envelopes[0].address).fragments, envelopes[0].fragments[..1]);
    }
}

/// Returns a store with indexes 0 and 1 of `envelope`. Index 1 was stored later, in a lower slot.
async fn create_store_with_two_indexes(envelope: &Envelope) -> (FaultyDisk, SlotStore) {
    let others = seal_envelopes(2, 1);
    let (disk, store) = create_faulty_store(&[]).await;
    let mut other_fragment = others[0].fragments[0].clone();
    other_fragment.manifest.public.group.0 += 1;
    for number in 0..16 {
        other_fragment.manifest.public.token.one_time_key[0] = number;
        store.put_fragment(&other_fragment).unwrap();
    }
    store.put_fragment(&envelope.fragments[0]).unwrap();
    store.erase_fragments((&other_fragment.manifest.public).into());
    store.commit().await.unwrap();
    let store = disk.open_store().await.unwrap();
    store.put_fragment(&envelope.fragments[1]).unwrap();
    store.commit().await.unwrap();
    assert_eq!(list_stored_tokens(&disk.inner).unwrap(), [(envelope.id, 1), (envelope.id, 0)]);
    (disk, store)
}

/// Asserts that `store` counts for index 0 of `envelope` with `grants`, also after a restart.
async fn assert_first_index_counts(disk: &FaultyDisk, store: &SlotStore, envelope: &Envelope, grants: &[Grant]) {
    let restarted_store = open_store(&disk.inner.copy_after_power_loss(&mut StdRng::seed_from_u64(0))).await;
    let compute_digest = |store: &SlotStore| store.compute_digest(GROUP, Inventory::Fragments, KeyRange::ALL).sum;
    let expected_digest = compute_digest(&create_store(std::slice::from_ref(envelope)).await.1);
    for store in [store, &restarted_store] {
        let held = store.read_held_fragment(GROUP, envelope.get_key()).unwrap().unwrap();
        assert_eq!((held.fragment.index, held.index_mask, held.grants.as_slice()), (0, 0b11, grants));
        assert_eq!(compute_digest(store), expected_digest);
    }
}

#[tokio::test(start_paused = true)]
async fn the_first_of_two_indexes_counts_after_a_restart() {
    let envelope = &seal_envelopes(1, 1)[0];
    let (disk, store) = create_store_with_two_indexes(envelope).await;
    assert_first_index_counts(&disk, &store, envelope, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn the_index_with_grants_counts_in_slots_of_an_earlier_release() {
    let (envelope, grants) = (&seal_envelopes(1, 1)[0], [Grant { operator_tag: [1; 3], index: 4 }]);
    let (disk, store) = create_store_with_two_indexes(envelope).await;
    store.set_grants(GROUP, envelope.get_key(), &grants).unwrap();
    store.commit().await.unwrap();
    // Index 1 is in slot 16. Earlier releases wrote no sequence number.
    let offset = 64 + 16 * 1344 + 1244 + 1;
    assert_eq!(disk.inner.read_files()[SLOT_FILE_NAME][offset], 1);
    let file = disk.inner.open_file(SLOT_FILE_NAME).unwrap();
    file.write_all_at(&[0], offset as u64).unwrap();
    file.sync_data().await.unwrap();
    assert_first_index_counts(&disk, &store, envelope, &grants).await;
}

#[tokio::test(start_paused = true)]
async fn the_first_of_two_indexes_counts_after_its_slot_was_unreadable() {
    let envelope = &seal_envelopes(1, 1)[0];
    let (disk, store) = create_store_with_two_indexes(envelope).await;
    let offset = disk.find_shard_offset(envelope);
    disk.set_rule(move |_, operation| {
        matches!(operation, Operation::Read(range) if range.contains(&offset)).then_some(EIO)
    });
    assert_eq!(read_mailbox(&store, &envelope.address).fragments, envelope.fragments[1..2]);
    disk.clear_rule();
    run_due_maintenance(&store, GENESIS.directory.timestamp).await.unwrap();
    assert_first_index_counts(&disk, &store, envelope, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn the_first_of_two_indexes_counts_after_its_relocation() {
    let (envelope, grants) = (&seal_envelopes(1, 1)[0], [Grant { operator_tag: [1; 3], index: 4 }]);
    let (disk, store) = create_store_with_two_indexes(envelope).await;
    let offset = disk.find_shard_offset(envelope);
    disk.set_rule(move |_, operation| {
        matches!(operation, Operation::Write(range) if range.contains(&offset)).then_some(EIO)
    });
    store.set_grants(GROUP, envelope.get_key(), &grants).unwrap();
    store.commit().await.unwrap();
    assert_first_index_counts(&disk, &store, envelope, &grants).await;
}

#[tokio::test(start_paused = true)]
async fn the_tombstones_of_two_peers_erase_an_unreadable_fragment() {
    let (cluster, envelopes) = crate::cluster::Cluster::start_with_envelopes(1).await;
    let disk = &cluster.relays[&4].disk;
    disk.set_reads_failing(true);
    cluster.acknowledge_envelopes(&envelopes, &[0, 1, 2, 3]).await;
    tokio::time::sleep(Duration::from_secs(120)).await;
    assert!(!contains_part_of(disk, &envelopes[0].fragments[4].data));
}

#[tokio::test(start_paused = true)]
async fn a_page_reports_a_fragment_that_was_unreadable_at_the_start() {
    let envelopes = seal_envelopes(1, 30);
    let (disk, _) = create_faulty_store(&envelopes).await;
    disk.set_bad_fragment(&envelopes[15]);
    let page = read_mailbox(&disk.open_store().await.unwrap(), &envelopes[0].address);
    assert!(page.fragments.len() < envelopes.len());
    assert!(page.has_unreadable_fragments, "the page counts as an answer");
}

#[tokio::test(start_paused = true)]
async fn a_reported_read_error_outlasts_a_restart_only_if_its_sector_is_then_remapped() {
    const SLOT_LENGTH: u64 = 1344;
    const HEADER_LENGTH: u64 = 64;
    for is_remapped in [false, true] {
        let envelopes = seal_envelopes(1, 30);
        let (disk, store) = create_faulty_store(&envelopes).await;
        store.initialize_intact_epoch(Epoch(0));
        let block_offset = disk.find_shard_offset(&envelopes[15]) / BLOCK_LENGTH * BLOCK_LENGTH;
        let has_loss = async |store: &SlotStore| {
            for _ in 0..3 {
                read_mailbox(store, &envelopes[0].address);
                run_due_maintenance(store, GENESIS.parameters.calendar.get_put_cutoff(EPOCH)).await.unwrap();
            }
            read_mailbox(store, &envelopes[0].address).has_unrepaired_loss
        };
        assert!(!has_loss(&store).await);
        disk.set_bad_fragment(&envelopes[15]);
        assert!(has_loss(&store).await);
        drop(store);
        let store = disk.open_store().await.unwrap();
        assert!(has_loss(&store).await);

        let [first_index, last_index] =
            [block_offset, block_offset + BLOCK_LENGTH - 1].map(|offset| (offset - HEADER_LENGTH) / SLOT_LENGTH);
        for index in (first_index..=last_index).filter(|_| is_remapped) {
            let file = disk.inner.open_file(SLOT_FILE_NAME).unwrap();
            file.write_all_at(&[0; SLOT_LENGTH as usize], HEADER_LENGTH + index * SLOT_LENGTH).unwrap();
        }
        disk.clear_rule();
        assert_eq!(has_loss(&store).await, is_remapped);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slot_that_was_unreadable_at_the_start_affects_no_epoch_that_opens_later() {
    let (mut cluster, envelopes) = crate::cluster::Cluster::start_with_envelopes(1).await;
    let disk = cluster.stop_relay(0);
    disk.set_reads_failing(true);
    cluster.start_relay(0, disk).await;
    tokio::time::sleep(Duration::from_secs(61)).await;
    assert!(cluster.relays[&0].catch_up.is_complete());
    // The relay trusts no start time before it has a certified directory.
    cluster.publish_directory(|_| {}).await;
    tokio::time::sleep(Duration::from_secs(10)).await;
    let address = seal_envelopes(2, 1)[0].address;
    let is_reported = |epoch| {
        let page = cluster.relays[&0].store.read_page(epoch, &address, &envelopes[0].id, 8);
        page.unwrap().has_unreadable_fragments
    };
    assert_eq!([EPOCH - 1, EPOCH, EPOCH + 1].map(is_reported), [true, true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_put_of_a_second_index_keeps_the_spare_mark_of_the_first() {
    let envelope = &seal_envelopes(1, 1)[0];
    let (_disk, store) = create_store(std::slice::from_ref(envelope)).await;
    assert!(store.set_spare(GROUP, envelope.get_key(), true));
    store.put_fragment(&envelope.fragments[1]).unwrap();
    store.commit().await.unwrap();
    assert!(!store.set_spare(GROUP, envelope.get_key(), true), "the second put cleared the spare mark");
}
