//! Tentative changes of a snapshot, which need neither the write lock nor disk space.

use std::collections::BTreeMap;

use super::{StoreError, Transaction, Value};

/// A record that differs from the snapshot's.
struct Change {
    /// `None` if it is deleted.
    value: Option<Value>,
    /// Its position among the inserted records, or `None` if it has that of the snapshot.
    insertion_index: Option<usize>,
}

/// A transaction whose writes stay in memory, and are never committed.
pub(crate) struct Overlay<'a> {
    snapshot: &'a mut dyn Transaction,
    tables: BTreeMap<String, BTreeMap<Vec<u8>, Change>>,
    insertion_count: usize,
}

impl<'a> Overlay<'a> {
    pub(crate) fn new(snapshot: &'a mut dyn Transaction) -> Self {
        Self { snapshot, tables: BTreeMap::new(), insertion_count: 0 }
    }

    fn find_change(&self, table: &str, key: &[u8]) -> Option<&Change> {
        self.tables.get(table)?.get(key)
    }

    fn insert_change(&mut self, table: &str, key: &[u8], change: Change) {
        self.tables.entry(table.to_owned()).or_default().insert(key.to_vec(), change);
    }
}

impl Transaction for Overlay<'_> {
    fn get_record(&mut self, table: &str, key: &[u8]) -> Result<Option<Value>, StoreError> {
        match self.find_change(table, key) {
            Some(change) => Ok(change.value.clone()),
            None => self.snapshot.get_record(table, key),
        }
    }

    fn put_record(&mut self, table: &str, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        let insertion_index = match self.get_record(table, key)? {
            Some(_) => self.find_change(table, key).and_then(|change| change.insertion_index),
            None => Some(self.insertion_count),
        };
        self.insertion_count += 1;
        self.insert_change(table, key, Change { value: Some(value.to_vec().into()), insertion_index });
        Ok(())
    }

    fn delete_record(&mut self, table: &str, key: &[u8]) -> Result<bool, StoreError> {
        let has_record = self.get_record(table, key)?.is_some();
        self.insert_change(table, key, Change { value: None, insertion_index: None });
        Ok(has_record)
    }

    fn list_records(&mut self, table: &str, limit: usize) -> Result<Vec<(Vec<u8>, Value)>, StoreError> {
        let Some(changes) = self.tables.get(table) else { return self.snapshot.list_records(table, limit) };
        let apply_change = |(key, value): (Vec<u8>, Value)| match changes.get(&key) {
            None => Some((key, value)),
            Some(Change { value, insertion_index: None }) => Some((key, value.clone()?)),
            Some(_) => None,
        };
        let stored_records = self.snapshot.list_records(table, limit.saturating_add(changes.len()))?;
        let inserted_records = BTreeMap::from_iter(
            changes
                .iter()
                .filter_map(|(key, change)| Some((change.insertion_index?, (key.clone(), change.value.clone()?)))),
        );
        Ok(stored_records
            .into_iter()
            .filter_map(apply_change)
            .chain(inserted_records.into_values())
            .take(limit)
            .collect())
    }

    fn count_records(&mut self, table: &str) -> Result<usize, StoreError> {
        let mut record_count = self.snapshot.count_records(table)?;
        for (key, change) in self.tables.get(table).into_iter().flatten() {
            record_count += usize::from(change.value.is_some());
            record_count -= usize::from(self.snapshot.get_record(table, key)?.is_some());
        }
        Ok(record_count)
    }

    fn commit(self: Box<Self>) -> Result<(), StoreError> {
        Err(StoreError::Backend("an overlay cannot be committed".into()))
    }
}
