//! A store that reports each access to a function, which can fail it.

use std::sync::Arc;

use gullwing_client::store::{AccessMode, Store, StoreError, Transaction, Value};

/// Takes the type of an access, its table and its number of records.
type Observer = dyn Fn(AccessMode, &str, usize) -> Result<(), StoreError> + Send + Sync;

pub struct ObservedStore {
    store: Arc<dyn Store>,
    observe: Box<Observer>,
}

impl ObservedStore {
    pub fn new(
        store: Arc<dyn Store>,
        observe: impl Fn(AccessMode, &str, usize) -> Result<(), StoreError> + Send + Sync + 'static,
    ) -> Self {
        Self { store, observe: Box::new(observe) }
    }
}

impl Store for ObservedStore {
    fn begin_transaction(&self, mode: AccessMode) -> Result<Box<dyn Transaction + '_>, StoreError> {
        Ok(Box::new(ObservedTransaction { inner: self.store.begin_transaction(mode)?, observe: &self.observe }))
    }
}

struct ObservedTransaction<'a> {
    inner: Box<dyn Transaction + 'a>,
    observe: &'a Observer,
}

impl Transaction for ObservedTransaction<'_> {
    fn get_record(&mut self, table: &str, key: &[u8]) -> Result<Option<Value>, StoreError> {
        (self.observe)(AccessMode::Read, table, 1).and_then(|()| self.inner.get_record(table, key))
    }

    fn put_record(&mut self, table: &str, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        (self.observe)(AccessMode::Write, table, 1).and_then(|()| self.inner.put_record(table, key, value))
    }

    fn delete_record(&mut self, table: &str, key: &[u8]) -> Result<bool, StoreError> {
        (self.observe)(AccessMode::Write, table, 1).and_then(|()| self.inner.delete_record(table, key))
    }

    fn list_records(&mut self, table: &str, limit: usize) -> Result<Vec<(Vec<u8>, Value)>, StoreError> {
        let records = self.inner.list_records(table, limit)?;
        (self.observe)(AccessMode::Read, table, records.len()).map(|()| records)
    }

    fn count_records(&mut self, table: &str) -> Result<usize, StoreError> {
        let record_count = self.inner.count_records(table)?;
        (self.observe)(AccessMode::Read, table, record_count).map(|()| record_count)
    }

    fn commit(self: Box<Self>) -> Result<(), StoreError> {
        self.inner.commit()
    }
}
