//! Partitioned tables and indexes, in both stores.

mod command_costs;
pub mod observed_store;

use std::collections::BTreeMap;
use std::ops::{Bound, RangeBounds as _};

use gullwing_client::store::{
    Index, MemoryStore, Order, PartitionedTable, SqliteStore, Store, StoreError, Table, Transaction,
};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::network::TestNetwork;
use crate::store::{PASSPHRASE, restore_backup};
use crate::user::User;

const RECORDS: PartitionedTable<u8, u32, u64> = PartitionedTable::backed_up("test_records");

type Model = BTreeMap<(u8, u32), u64>;

/// Exceeds the keys of a tree with two levels.
const KEY_COUNT: u32 = 3000;

fn check_random_range(transaction: &mut dyn Transaction, model: &Model, rng: &mut StdRng) -> Result<(), StoreError> {
    let [start, end] = [(); 2].map(|()| {
        let key = rng.random_range(0..KEY_COUNT);
        [Bound::Included(key), Bound::Excluded(key), Bound::Unbounded][rng.random_range(0..3)]
    });
    let (partition, limit) = (rng.random_range(0..2), [0, 1, 50, usize::MAX][rng.random_range(0..4)]);
    let records = model.range((partition, 0)..(partition + 1, 0)).map(|(&(_, key), &value)| (key, value));
    assert_eq!(RECORDS.list(transaction, &partition)?, Vec::from_iter(records.clone()));
    let mut expected = Vec::from_iter(records.map(|(key, _)| key).filter(|key| (start, end).contains(key)));
    for order in [Order::Ascending, Order::Descending] {
        let actual = RECORDS.list_keys(transaction, &partition, (start, end), order, limit)?;
        assert_eq!(actual, expected[..limit.min(expected.len())], "{start:?}, {end:?}, {order:?}");
        expected.reverse();
    }
    Ok(())
}

fn compare_with_model(transaction: &mut dyn Transaction, seed: u64) -> Result<(), StoreError> {
    let (mut model, mut rng) = (Model::new(), StdRng::seed_from_u64(seed));
    for put_probability in [0.9, 0.02, 0.02, 0.7] {
        for step in 0..2 * KEY_COUNT {
            // Partition 0 is written in random order, and partition 1 in ascending order.
            let partition = u8::from(step % 2 == 1);
            let key = if partition == 0 { rng.random_range(0..KEY_COUNT) } else { step / 2 };
            if rng.random_bool(put_probability) {
                RECORDS.put(transaction, &partition, &key, &step.into())?;
                model.insert((partition, key), step.into());
            } else {
                assert_eq!(RECORDS.delete(transaction, &partition, &key)?, model.remove(&(partition, key)).is_some());
            }
            if step % 97 == 0 {
                check_random_range(transaction, &model, &mut rng)?;
            }
        }
    }
    let expected_keys = Vec::from_iter(model.range(..(1, 0)).map(|(&(_, key), _)| key));
    assert_eq!(RECORDS.delete_partition(transaction, &0)?, expected_keys);
    for (_, key) in model.split_off(&(1, 0)).keys() {
        assert!(RECORDS.delete(transaction, &1, key)?);
    }
    assert_eq!((RECORDS.list_all(transaction)?.len(), transaction.count_records("index_nodes")?), (0, 0));
    Ok(())
}

#[test]
fn a_partitioned_table_equals_an_ordered_map_and_leaves_no_record_after_its_deletion() {
    let directory = tempfile::tempdir().unwrap();
    let sqlite_store = SqliteStore::create(directory.path(), PASSPHRASE, |_| Ok(())).unwrap();
    let stores: [&dyn Store; 2] = [&MemoryStore::default(), &sqlite_store];
    for (seed, store) in (0..).zip(stores) {
        store.write(|transaction| compare_with_model(transaction, seed)).unwrap();
    }
}

#[test]
fn an_index_keeps_no_copy_of_a_removed_key() {
    const KEYS: Index<(), (u32, [u8; 6])> = Index::local("test_keys");
    let build_key = |number: u32| (number, if number.is_multiple_of(2) { *b"erased" } else { *b"stored" });
    let store: &dyn Store = &MemoryStore::default();
    let nodes = store.write(|transaction| {
        (0..KEY_COUNT).try_for_each(|number| KEYS.insert(transaction, &(), &build_key(number)).map(drop))?;
        for number in (0..KEY_COUNT).step_by(2) {
            assert!(KEYS.remove(transaction, &(), &build_key(number))?);
            assert!(KEYS.contains(transaction, &(), &build_key(number + 1))?);
        }
        transaction.list_records("local_index_nodes", usize::MAX)
    });
    let content = Vec::from_iter(nodes.unwrap().iter().flat_map(|(_, value)| value.to_vec()));
    let contains_text = |text: &[u8; 6]| content.windows(6).any(|window| window == text);
    assert!(contains_text(b"stored") && !contains_text(b"erased"));
}

#[tokio::test]
async fn every_generation_of_backups_has_exactly_the_tables_that_are_declared_as_backed_up() {
    const LOCAL_RECORDS: PartitionedTable<u8, u32, u64> = PartitionedTable::local("test_local_records");
    const SETTING: Table<(), u8> = Table::backed_up("test_setting");
    let user = User::new(&TestNetwork::new(), 1);
    let write_records = |transaction: &mut dyn Transaction| {
        RECORDS.put(transaction, &1, &2, &3)?;
        LOCAL_RECORDS.put(transaction, &1, &2, &3)?;
        SETTING.put(transaction, &(), &4)
    };
    user.store.write(write_records).unwrap();
    let mut backup = user.create_backup(PASSPHRASE).await.unwrap();
    for _ in 0..2 {
        let directory = tempfile::tempdir().unwrap();
        backup = restore_backup(directory.path(), &backup).await.unwrap().create_backup(PASSPHRASE).await.unwrap();
        let store: &dyn Store = &SqliteStore::open(directory.path(), PASSPHRASE).unwrap();
        assert_eq!(store.read(|transaction| RECORDS.list(transaction, &1)).unwrap(), [(2, 3)]);
        assert_eq!(store.read(|transaction| LOCAL_RECORDS.list(transaction, &1)).unwrap(), []);
        assert_eq!(store.read(|transaction| SETTING.get(transaction, &())).unwrap(), Some(4));
    }
}
