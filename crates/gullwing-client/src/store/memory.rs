//! A store that lives as long as its process.

use std::collections::BTreeMap;
use std::hash::BuildHasher as _;

use foldhash::fast::FixedState;
use hashbrown::HashTable;
use parking_lot::{Mutex, MutexGuard};

use super::{AccessMode, Store, StoreError, Transaction, Value};

/// An unencrypted store in memory, for simulated devices and tests.
#[derive(Default)]
pub struct MemoryStore(Mutex<Records>);

impl Clone for MemoryStore {
    /// Returns an independent copy of the committed records.
    fn clone(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }
}

/// One allocation, because the memory of a simulated device is rarely in the CPU's cache.
#[derive(Clone)]
struct Record {
    /// The table's name, the key and the value.
    bytes: Box<[u8]>,
    table_length: usize,
    key_length: usize,
    position: u64,
}

impl Record {
    fn get_name(&self) -> RecordName<'_> {
        self.bytes[..self.table_length + self.key_length].split_at(self.table_length)
    }

    fn copy_value(&self) -> Value {
        self.bytes[self.table_length + self.key_length..].to_vec().into()
    }
}

/// A table's name and a key.
type RecordName<'a> = (&'a [u8], &'a [u8]);

fn compute_hash(value: impl std::hash::Hash) -> u64 {
    FixedState::default().hash_one(value)
}

/// All tables share two maps, because a map for each would dominate the memory of an idle client.
#[derive(Clone, Default)]
struct Records {
    by_name: HashTable<Record>,
    /// The hash of each record's name, by the hash of its table's name and its position.
    name_hashes: BTreeMap<(u64, u64), u64>,
    last_position: u64,
}

impl Records {
    fn find_record(&mut self, name: RecordName<'_>) -> Option<&mut Record> {
        self.by_name.find_mut(compute_hash(name), |record| record.get_name() == name)
    }

    /// Returns the record that has been replaced, whose position `record` then has.
    fn put_record(&mut self, mut record: Record) -> Option<Record> {
        let name = record.get_name();
        if let Some(stored) = self.find_record(name) {
            record.position = stored.position;
            return Some(std::mem::replace(stored, record));
        }
        let name_hash = compute_hash(name);
        self.name_hashes.insert((compute_hash(name.0), record.position), name_hash);
        self.by_name.insert_unique(name_hash, record, |record| compute_hash(record.get_name()));
        None
    }

    fn remove_record(&mut self, name: RecordName<'_>) -> Option<Record> {
        let (record, _) =
            self.by_name.find_entry(compute_hash(name), |record| record.get_name() == name).ok()?.remove();
        self.name_hashes.remove(&(compute_hash(name.0), record.position));
        Some(record)
    }

    fn list_records(&self, table: &str) -> impl Iterator<Item = &Record> {
        let (table, table_hash) = (table.as_bytes(), compute_hash(table.as_bytes()));
        self.name_hashes.range((table_hash, 0)..=(table_hash, u64::MAX)).filter_map(move |(&(_, position), &hash)| {
            self.by_name.find(hash, |record| record.position == position && record.get_name().0 == table)
        })
    }
}

impl Store for MemoryStore {
    fn begin_transaction(&self, _mode: AccessMode) -> Result<Box<dyn Transaction + '_>, StoreError> {
        Ok(Box::new(MemoryTransaction { records: self.0.lock(), undo_log: Vec::new() }))
    }
}

enum UndoStep {
    Restore(Record),
    /// Removes the record with this hash of its name and this position.
    Remove {
        name_hash: u64,
        position: u64,
    },
}

struct MemoryTransaction<'a> {
    records: MutexGuard<'a, Records>,
    undo_log: Vec<UndoStep>,
}

impl Transaction for MemoryTransaction<'_> {
    fn get_record(&mut self, table: &str, key: &[u8]) -> Result<Option<Value>, StoreError> {
        Ok(self.records.find_record((table.as_bytes(), key)).map(|record| record.copy_value()))
    }

    fn put_record(&mut self, table: &str, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        self.records.last_position += 1;
        let (bytes, position) = ([table.as_bytes(), key, value].concat().into(), self.records.last_position);
        let previous =
            self.records.put_record(Record { bytes, table_length: table.len(), key_length: key.len(), position });
        let build_removal = || UndoStep::Remove { name_hash: compute_hash((table.as_bytes(), key)), position };
        self.undo_log.push(previous.map_or_else(build_removal, UndoStep::Restore));
        Ok(())
    }

    fn delete_record(&mut self, table: &str, key: &[u8]) -> Result<bool, StoreError> {
        let Some(previous) = self.records.remove_record((table.as_bytes(), key)) else { return Ok(false) };
        self.undo_log.push(UndoStep::Restore(previous));
        Ok(true)
    }

    fn list_records(&mut self, table: &str, limit: usize) -> Result<Vec<(Vec<u8>, Value)>, StoreError> {
        let records = self.records.list_records(table).take(limit);
        Ok(records.map(|record| (record.get_name().1.to_vec(), record.copy_value())).collect())
    }

    fn count_records(&mut self, table: &str) -> Result<usize, StoreError> {
        Ok(self.records.list_records(table).count())
    }

    fn commit(mut self: Box<Self>) -> Result<(), StoreError> {
        self.undo_log.clear();
        Ok(())
    }
}

impl Drop for MemoryTransaction<'_> {
    fn drop(&mut self) {
        while let Some(step) = self.undo_log.pop() {
            match step {
                UndoStep::Restore(record) => drop(self.records.put_record(record)),
                UndoStep::Remove { name_hash, position } => {
                    let record = self.records.by_name.find(name_hash, |record| record.position == position).cloned();
                    self.records.remove_record(record.expect("the later steps are undone").get_name());
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt as _, SeedableRng as _};

    use super::*;

    /// Two of the names concatenate to the same bytes.
    #[test]
    fn matches_a_list_under_random_commits_and_rollbacks() {
        let (store, mut rng, mut committed) = (MemoryStore::default(), StdRng::seed_from_u64(1), Vec::new());
        for value in 0..=u8::MAX {
            let (mut transaction, mut records) =
                (store.begin_transaction(AccessMode::Write).unwrap(), committed.clone());
            for _ in 0..8 {
                let (table, key) = (["a", "aa"][rng.random_range(..2_usize)], vec![b'a'; rng.random_range(..5)]);
                let index = records.iter().position(|(name, _): &((&str, Vec<u8>), u8)| *name == (table, key.clone()));
                let stored_value = transaction.get_record(table, &key).unwrap().map(|bytes| bytes[0]);
                assert_eq!(stored_value, index.map(|index| records[index].1));
                if rng.random() {
                    assert_eq!(transaction.delete_record(table, &key).unwrap(), index.is_some());
                    index.map(|index| records.remove(index));
                } else {
                    transaction.put_record(table, &key, &[value]).unwrap();
                    match index {
                        Some(index) => records[index].1 = value,
                        None => records.push(((table, key), value)),
                    }
                }
                let listed = transaction.list_records(table, usize::MAX).unwrap();
                let listed = listed.into_iter().map(|(key, bytes)| ((table, key), bytes[0]));
                assert!(listed.eq(records.iter().filter(|(name, _)| name.0 == table).cloned()));
            }
            if rng.random() {
                transaction.commit().unwrap();
                committed = records;
            }
        }
    }
}
