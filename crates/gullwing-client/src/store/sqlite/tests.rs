use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use super::*;
use crate::store::{Index, MemoryStore, Overlay};

fn create_store(directory: &Path) -> SqliteStore {
    SqliteStore::create(directory, "passphrase", |_| Ok(())).unwrap()
}

#[test]
fn a_transaction_writes_an_index_node_once_for_many_keys() {
    const KEYS: Index<(), u32> = Index::local("keys");
    let directory = tempfile::tempdir().unwrap();
    let store = create_store(directory.path());
    let count_row_changes = || store.writer.begin_savepoint().unwrap().connection().total_changes();
    let (initial_count, dyn_store) = (count_row_changes(), &store as &dyn Store);
    dyn_store.write(|transaction| (0..3200).try_for_each(|key| KEYS.insert(transaction, &(), &key).map(drop))).unwrap();
    // Each of about 200 leaves is inserted, and replaced once.
    let change_count = count_row_changes() - initial_count;
    assert!(change_count < 500, "{change_count}");
    assert_eq!(dyn_store.read(|transaction| KEYS.list(transaction, &())).unwrap(), Vec::from_iter(0..3200));
}

/// Returns what the accesses of `seed` read. The larger key ranges overflow the cache.
fn run_random_accesses(transaction: &mut dyn Transaction, seed: u64) -> Vec<Vec<(Vec<u8>, Value)>> {
    let (mut rng, mut results) = (StdRng::seed_from_u64(seed), Vec::new());
    for _ in 0..rng.random_range(..6000_u32) {
        let key_count = [4, 3000_u16][rng.random_range(..2_usize)];
        let (table, key) = (["a", "b"][rng.random_range(..2_usize)], rng.random_range(..key_count).to_le_bytes());
        let length = if rng.random_ratio(1, 20) { 5000 } else { rng.random_range(..2) };
        match rng.random_range(..2000_u32) {
            0 => results.push(transaction.list_records(table, usize::MAX).unwrap()),
            1..200 => _ = transaction.delete_record(table, &key).unwrap(),
            200..800 => transaction.put_record(table, &key, &vec![rng.random_range(..3); length]).unwrap(),
            _ => {
                results.push(Vec::from_iter(transaction.get_record(table, &key).unwrap().map(|value| (vec![], value))))
            }
        }
    }
    results
}

#[test]
fn equals_the_memory_store_under_random_commits_and_rollbacks() {
    let directory = tempfile::tempdir().unwrap();
    let stores: [&dyn Store; 2] = [&MemoryStore::default(), &create_store(directory.path())];
    for seed in 0..24 {
        let [expected, actual] = stores.map(|store| {
            let (mut results, is_committed) = (Vec::new(), seed % 3 != 0);
            let mut operation = |transaction: &mut dyn Transaction| {
                results = run_random_accesses(transaction, seed);
                is_committed
            };
            if seed % 2 == 0 {
                store.run_write(&mut operation).unwrap();
            } else {
                let mut transaction = store.begin_transaction(AccessMode::Write).unwrap();
                operation(transaction.as_mut()).then(|| transaction.commit().unwrap());
            }
            let list_table = |table| store.read(|transaction| transaction.list_records(table, usize::MAX)).unwrap();
            (results, ["a", "b"].map(list_table))
        });
        assert!(actual == expected, "seed {seed}");
    }
}

/// Returns a store whose log has a deleted record, and that log.
fn create_store_with_log(directory: &Path) -> (SqliteStore, std::fs::File) {
    let store = create_store(directory);
    (&store as &dyn Store).write(|transaction| transaction.put_record("records", b"key", &[7; 100_000])).unwrap();
    (&store as &dyn Store).write(|transaction| transaction.delete_record("records", b"key")).unwrap();
    (store, std::fs::File::open(directory.join(format!("{FILE_NAME}-wal"))).unwrap())
}

#[test]
fn overwrites_the_log_before_the_last_connection_deletes_it() {
    let directory = tempfile::tempdir().unwrap();
    let (store, mut log) = create_store_with_log(directory.path());
    drop(store);
    let mut content = Vec::new();
    io::Read::read_to_end(&mut log, &mut content).unwrap();
    assert_eq!(log.metadata().unwrap().nlink(), 0);
    assert!(content.len() > 100_000 && content.iter().all(|&byte| byte == 0), "length={}", content.len());
}

/// A truncated file cannot be read, so this counts the bytes that the thread writes.
#[test]
#[cfg(target_os = "linux")]
fn overwrites_the_log_before_a_purge_truncates_it() {
    let count_written_bytes = || -> u64 {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
    };
    let directory = tempfile::tempdir().unwrap();
    let (store, log) = create_store_with_log(directory.path());
    store.read_connection.lock().execute_batch("PRAGMA wal_checkpoint(PASSIVE)").unwrap();
    let (length, initial_count) = (log.metadata().unwrap().len(), count_written_bytes());
    store.purge_deleted_records().unwrap();
    assert_eq!((log.metadata().unwrap().len(), count_written_bytes() - initial_count), (0, length));
}

#[test]
fn an_overlay_equals_a_write_transaction() {
    let store: &dyn Store = &MemoryStore::default();
    for seed in 0..12 {
        let run_accesses = |transaction: &mut dyn Transaction| {
            let results = run_random_accesses(transaction, seed);
            Ok::<_, StoreError>((results, transaction.count_records("a")?, transaction.list_records("b", 50)?))
        };
        let actual = store.read(|snapshot| run_accesses(&mut Overlay::new(snapshot))).unwrap();
        assert!(actual == store.write(run_accesses).unwrap(), "seed={seed}");
    }
}
