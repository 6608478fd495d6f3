//! A store that lives as long as its process.

use std::collections::BTreeMap;
use std::sync::Arc;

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

type TableId = usize;
type RecordKey = (TableId, Arc<[u8]>);

#[derive(Clone)]
struct Record {
    position: u64,
    value: Box<[u8]>,
}

/// All tables share two maps, because a map for each would dominate the memory of an idle client.
#[derive(Clone, Default)]
struct Records {
    by_key: BTreeMap<RecordKey, Record>,
    by_position: BTreeMap<(TableId, u64), Arc<[u8]>>,
    table_ids: BTreeMap<Box<str>, TableId>,
    last_position: u64,
}

impl Records {
    /// The tables that were never written share the id of the next new one, which has no records yet.
    fn get_table_id(&self, table: &str) -> TableId {
        self.table_ids.get(table).copied().unwrap_or(self.table_ids.len())
    }

    /// Sets or removes the record of `key`, and returns the previous one.
    fn replace_record(&mut self, key: &RecordKey, record: Option<Record>) -> Option<Record> {
        let previous = self.by_key.remove(key);
        if let Some(previous) = &previous {
            self.by_position.remove(&(key.0, previous.position));
        }
        if let Some(record) = record {
            self.by_position.insert((key.0, record.position), key.1.clone());
            self.by_key.insert(key.clone(), record);
        }
        previous
    }

    fn list_keys(&self, table: TableId) -> impl Iterator<Item = &Arc<[u8]>> {
        self.by_position.range((table, 0)..=(table, u64::MAX)).map(|(_, key)| key)
    }
}

impl Store for MemoryStore {
    fn begin_transaction(&self, _mode: AccessMode) -> Result<Box<dyn Transaction + '_>, StoreError> {
        Ok(Box::new(MemoryTransaction { records: self.0.lock(), undo_log: Vec::new() }))
    }
}

struct MemoryTransaction<'a> {
    records: MutexGuard<'a, Records>,
    undo_log: Vec<(RecordKey, Option<Record>)>,
}

impl Transaction for MemoryTransaction<'_> {
    fn get_record(&mut self, table: &str, key: &[u8]) -> Result<Option<Value>, StoreError> {
        let table = self.records.get_table_id(table);
        Ok(self.records.by_key.get(&(table, key.into())).map(|record| record.value.to_vec().into()))
    }

    fn put_record(&mut self, table: &str, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        let key = (self.records.get_table_id(table), key.into());
        if key.0 == self.records.table_ids.len() {
            self.records.table_ids.insert(table.into(), key.0);
        }
        self.records.last_position += 1;
        let position = self.records.by_key.get(&key).map_or(self.records.last_position, |record| record.position);
        let previous = self.records.replace_record(&key, Some(Record { position, value: value.into() }));
        self.undo_log.push((key, previous));
        Ok(())
    }

    fn delete_record(&mut self, table: &str, key: &[u8]) -> Result<bool, StoreError> {
        let key = (self.records.get_table_id(table), key.into());
        let previous = self.records.replace_record(&key, None);
        let existed = previous.is_some();
        self.undo_log.push((key, previous));
        Ok(existed)
    }

    fn list_records(&mut self, table: &str, limit: usize) -> Result<Vec<(Vec<u8>, Value)>, StoreError> {
        let table = self.records.get_table_id(table);
        let keys = self.records.list_keys(table).take(limit);
        Ok(keys.map(|key| (key.to_vec(), self.records.by_key[&(table, key.clone())].value.to_vec().into())).collect())
    }

    fn count_records(&mut self, table: &str) -> Result<usize, StoreError> {
        Ok(self.records.list_keys(self.records.get_table_id(table)).count())
    }

    fn commit(mut self: Box<Self>) -> Result<(), StoreError> {
        self.undo_log.clear();
        Ok(())
    }
}

impl Drop for MemoryTransaction<'_> {
    fn drop(&mut self) {
        while let Some((key, previous)) = self.undo_log.pop() {
            self.records.replace_record(&key, previous);
        }
    }
}
