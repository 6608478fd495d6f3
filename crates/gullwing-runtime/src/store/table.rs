//! Typed tables, and the catalog of those that are backed up.

use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::encode_value;

use super::{StoreError, Transaction, Value};

/// The names of the tables that a backup includes. A table that is declared as backed up enters it with its first record.
pub const BACKUP_CATALOG: Table<String, ()> = Table::local("backup_catalog");

/// A type that can be stored as a key or a value.
pub trait Record: BorshSerialize + BorshDeserialize {}

impl<T: BorshSerialize + BorshDeserialize> Record for T {}

/// A table whose keys and values are Borsh encodings of `K` and `V`.
pub struct Table<K, V> {
    name: &'static str,
    is_backed_up: bool,
    record: PhantomData<fn() -> (K, V)>,
}

impl<K: Record, V: Record> Table<K, V> {
    /// Declares the table `name`, which every backup includes.
    pub const fn backed_up(name: &'static str) -> Self {
        Self { name, is_backed_up: true, record: PhantomData }
    }

    /// Declares the table `name`, which is empty after a restore.
    pub const fn local(name: &'static str) -> Self {
        Self { name, is_backed_up: false, record: PhantomData }
    }

    /// Returns the table's name.
    pub const fn name(&self) -> &'static str {
        self.name
    }

    /// Returns the value of `key`.
    pub fn get(&self, transaction: &mut dyn Transaction, key: &K) -> Result<Option<V>, StoreError> {
        transaction.get_record(self.name, &encode_value(key))?.map(|value| self.decode(&value)).transpose()
    }

    /// Returns the record whose key `index` stores under `index_key`.
    pub fn get_by_index<I: Record>(
        &self,
        transaction: &mut dyn Transaction,
        index: &Table<I, K>,
        index_key: &I,
    ) -> Result<Option<V>, StoreError> {
        index.get(transaction, index_key)?.map_or(Ok(None), |key| self.get(transaction, &key))
    }

    /// Returns whether `key` has a record.
    pub fn contains(&self, transaction: &mut dyn Transaction, key: &K) -> Result<bool, StoreError> {
        Ok(transaction.get_record(self.name, &encode_value(key))?.is_some())
    }

    /// Inserts a record, or replaces its value.
    pub fn put(&self, transaction: &mut dyn Transaction, key: &K, value: &V) -> Result<(), StoreError> {
        if self.is_backed_up && transaction.get_record(BACKUP_CATALOG.name, &encode_value(&self.name))?.is_none() {
            BACKUP_CATALOG.put(transaction, &self.name.to_owned(), &())?;
        }
        transaction.put_record(self.name, &encode_value(key), &Value::from(encode_value(value)))
    }

    /// Deletes a record, and returns whether it existed.
    pub fn delete(&self, transaction: &mut dyn Transaction, key: &K) -> Result<bool, StoreError> {
        transaction.delete_record(self.name, &encode_value(key))
    }

    /// Returns all records in insertion order.
    pub fn list(&self, transaction: &mut dyn Transaction) -> Result<Vec<(K, V)>, StoreError> {
        self.list_first(transaction, usize::MAX)
    }

    /// Returns all values in insertion order.
    pub fn list_values(&self, transaction: &mut dyn Transaction) -> Result<Vec<V>, StoreError> {
        Ok(self.list(transaction)?.into_iter().map(|(_, value)| value).collect())
    }

    /// Deletes the records that satisfy `predicate`, and returns their keys.
    pub fn delete_matching(
        &self,
        transaction: &mut dyn Transaction,
        predicate: impl Fn(&K, &V) -> bool,
    ) -> Result<Vec<K>, StoreError> {
        let keys = self.filter_map(transaction, |key, value| predicate(&key, &value).then_some(key))?;
        keys.into_iter().map(|key| self.delete(transaction, &key).map(|_| key)).collect()
    }

    /// Returns the results of `select` in insertion order, without holding all records in memory.
    pub fn filter_map<T>(
        &self,
        transaction: &mut dyn Transaction,
        select: impl Fn(K, V) -> Option<T>,
    ) -> Result<Vec<T>, StoreError> {
        let mut results = Vec::new();
        transaction.visit_records(self.name, &mut |key, value| {
            results.extend(select(self.decode(key)?, self.decode(value)?));
            Ok(())
        })?;
        Ok(results)
    }

    /// Returns the `limit` oldest records.
    pub fn list_first(&self, transaction: &mut dyn Transaction, limit: usize) -> Result<Vec<(K, V)>, StoreError> {
        let records = transaction.list_records(self.name, limit)?;
        records.iter().map(|(key, value)| Ok((self.decode(key)?, self.decode(value)?))).collect()
    }

    /// Returns the number of records.
    pub fn count(&self, transaction: &mut dyn Transaction) -> Result<usize, StoreError> {
        transaction.count_records(self.name)
    }

    fn decode<T: BorshDeserialize>(&self, bytes: &[u8]) -> Result<T, StoreError> {
        borsh::from_slice(bytes).map_err(|error| StoreError::Corrupt(format!("table {}: {error}", self.name)))
    }
}
