//! Tables whose records are grouped, for example by conversation, and ordered within each group.

use std::ops::RangeBounds;

use super::{Index, Order, Record, StoreError, Table, Transaction};

/// A table with a value `V` for each key `K` of each partition `P`. No call on one partition reads another.
pub struct PartitionedTable<P, K, V> {
    records: Table<(P, K), V>,
    keys: Index<P, K>,
}

impl<P: Record + Clone, K: Record + Ord + Clone, V: Record> PartitionedTable<P, K, V> {
    /// Declares the table `name`, which every backup includes.
    pub const fn backed_up(name: &'static str) -> Self {
        Self { records: Table::backed_up(name), keys: Index::backed_up(name) }
    }

    /// Declares the table `name`, which is empty after a restore.
    pub const fn local(name: &'static str) -> Self {
        Self { records: Table::local(name), keys: Index::local(name) }
    }

    /// Returns the value of `key` in `partition`.
    pub fn get(&self, transaction: &mut dyn Transaction, partition: &P, key: &K) -> Result<Option<V>, StoreError> {
        self.records.get(transaction, &(partition.clone(), key.clone()))
    }

    /// Returns whether `key` has a record in `partition`.
    pub fn contains(&self, transaction: &mut dyn Transaction, partition: &P, key: &K) -> Result<bool, StoreError> {
        self.records.contains(transaction, &(partition.clone(), key.clone()))
    }

    /// Inserts a record, or replaces its value.
    pub fn put(&self, transaction: &mut dyn Transaction, partition: &P, key: &K, value: &V) -> Result<(), StoreError> {
        if !self.contains(transaction, partition, key)? {
            self.keys.insert(transaction, partition, key)?;
        }
        self.records.put(transaction, &(partition.clone(), key.clone()), value)
    }

    /// Deletes a record, and returns whether it existed.
    pub fn delete(&self, transaction: &mut dyn Transaction, partition: &P, key: &K) -> Result<bool, StoreError> {
        Ok(self.records.delete(transaction, &(partition.clone(), key.clone()))?
            && self.keys.remove(transaction, partition, key)?)
    }

    /// Returns the records of `partition` in ascending order.
    pub fn list(&self, transaction: &mut dyn Transaction, partition: &P) -> Result<Vec<(K, V)>, StoreError> {
        let build_error = || StoreError::Corrupt(format!("table {} lacks an indexed record", self.records.name()));
        let keys = self.list_keys(transaction, partition, .., Order::Ascending, usize::MAX)?;
        keys.into_iter()
            .map(|key| self.get(transaction, partition, &key)?.map(|value| (key, value)).ok_or_else(build_error))
            .collect()
    }

    /// Returns the first `limit` keys of `partition` that are within `range`, in `order`.
    pub fn list_keys(
        &self,
        transaction: &mut dyn Transaction,
        partition: &P,
        range: impl RangeBounds<K>,
        order: Order,
        limit: usize,
    ) -> Result<Vec<K>, StoreError> {
        self.keys.list_range(transaction, partition, range, order, limit)
    }

    /// Deletes the records of `partition`, and returns their keys in ascending order.
    pub fn delete_partition(&self, transaction: &mut dyn Transaction, partition: &P) -> Result<Vec<K>, StoreError> {
        let keys = self.keys.delete_partition(transaction, partition)?;
        for key in &keys {
            self.records.delete(transaction, &(partition.clone(), key.clone()))?;
        }
        Ok(keys)
    }

    /// Like [`Table::filter_map`], over all partitions.
    pub fn filter_map_all<T>(
        &self,
        transaction: &mut dyn Transaction,
        select: impl Fn((P, K), V) -> Option<T>,
    ) -> Result<Vec<T>, StoreError> {
        self.records.filter_map(transaction, select)
    }

    /// Returns the records of all partitions in insertion order.
    #[expect(clippy::type_complexity, reason = "the tuple is the key of a record")]
    pub fn list_all(&self, transaction: &mut dyn Transaction) -> Result<Vec<((P, K), V)>, StoreError> {
        self.records.list(transaction)
    }
}
