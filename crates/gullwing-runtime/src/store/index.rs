//! Ordered sets of keys, as B+ trees whose nodes are ordinary records.
//!
//! An index of the storage engine would have to hold each key, or at least its partition and rank, in the clear. These
//! nodes are encrypted like any value.

use std::marker::PhantomData;
use std::ops::{Bound, RangeBounds};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::encode_value;

use super::{Record, StoreError, Table, Transaction};

/// A node with more keys is split. Each insertion or removal rewrites a leaf of up to this many keys.
const MAX_KEY_COUNT: usize = 32;
const ROOT_ID: NodeId = 0;

type NodeId = u64;
/// The name of the index, the encoded partition and the node.
type NodeKey = (String, Vec<u8>, NodeId);

/// The direction of a range query.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// From the lowest key.
    Ascending,
    /// From the highest key.
    Descending,
}

/// An ordered set of keys `K` for each partition `P`. A call reads O(log n) records, plus those with its results.
pub struct Index<P, K> {
    name: &'static str,
    nodes: Table<NodeKey, Node<K>>,
    partition: PhantomData<fn() -> P>,
}

/// No stored node is empty, and an inner node has exactly the lowest key of each child, so a removed key leaves no copy.
#[derive(BorshSerialize, BorshDeserialize)]
struct Node<K> {
    keys: Vec<K>,
    /// Empty in a leaf.
    child_ids: Vec<NodeId>,
    /// In the root, the highest id that has been allocated.
    last_id: NodeId,
}

impl<K: Ord> Node<K> {
    fn new(keys: Vec<K>, child_ids: Vec<NodeId>) -> Self {
        Self { keys, child_ids, last_id: ROOT_ID }
    }

    /// Returns the index of the child whose range includes `key`.
    fn find_child(&self, key: &K) -> usize {
        self.keys.partition_point(|lowest_key| lowest_key <= key).saturating_sub(1)
    }

    /// Removes and returns the upper half.
    fn split_off_half(&mut self) -> Self {
        let index = self.keys.len() / 2;
        Self::new(self.keys.split_off(index), self.child_ids.split_off(index.min(self.child_ids.len())))
    }
}

/// The tree of one partition, within a transaction.
struct Tree<'a, K> {
    nodes: &'a Table<NodeKey, Node<K>>,
    transaction: &'a mut dyn Transaction,
    node_key: NodeKey,
}

/// The inner nodes above a leaf, from the root, each with its id and the index of the next one among its children.
type Ancestors<K> = Vec<(NodeId, Node<K>, usize)>;

impl<K: Record + Ord + Clone> Tree<'_, K> {
    fn load_node(&mut self, id: NodeId) -> Result<Node<K>, StoreError> {
        self.node_key.2 = id;
        match self.nodes.get(self.transaction, &self.node_key)? {
            Some(node) => Ok(node),
            None if id == ROOT_ID => Ok(Node::new(Vec::new(), Vec::new())),
            None => Err(StoreError::Corrupt(format!("index {} lacks node {id}", self.node_key.0))),
        }
    }

    fn save_node(&mut self, id: NodeId, node: &Node<K>) -> Result<(), StoreError> {
        if node.keys.is_empty() {
            return self.delete_node(id);
        }
        self.node_key.2 = id;
        self.nodes.put(self.transaction, &self.node_key, node)
    }

    fn delete_node(&mut self, id: NodeId) -> Result<(), StoreError> {
        self.node_key.2 = id;
        self.nodes.delete(self.transaction, &self.node_key).map(drop)
    }

    fn find_leaf(&mut self, key: &K) -> Result<(Ancestors<K>, NodeId, Node<K>), StoreError> {
        let (mut ancestors, mut id) = (Vec::new(), ROOT_ID);
        loop {
            let node = self.load_node(id)?;
            let index = node.find_child(key);
            let Some(&child_id) = node.child_ids.get(index) else { return Ok((ancestors, id, node)) };
            ancestors.push((id, node, index));
            id = child_id;
        }
    }

    /// Inserts or removes `key`, and returns whether that changed the set.
    fn set_membership(&mut self, key: &K, is_member: bool) -> Result<bool, StoreError> {
        let (ancestors, id, mut leaf) = self.find_leaf(key)?;
        match leaf.keys.binary_search(key) {
            Err(index) if is_member => leaf.keys.insert(index, key.clone()),
            Ok(index) if !is_member => drop(leaf.keys.remove(index)),
            _ => return Ok(false),
        }
        self.save_path(ancestors, id, leaf).map(|()| true)
    }

    /// Stores the changed `node`, and restores the invariants of its `ancestors`.
    fn save_path(&mut self, mut ancestors: Ancestors<K>, mut id: NodeId, mut node: Node<K>) -> Result<(), StoreError> {
        let stored_last_id = ancestors.first().map_or(node.last_id, |(_, root, _)| root.last_id);
        let (mut last_id, mut is_changed) = (stored_last_id, true);
        while let Some((parent_id, mut parent, index)) = ancestors.pop() {
            let sibling = (node.keys.len() > MAX_KEY_COUNT).then(|| node.split_off_half());
            if is_changed {
                self.save_node(id, &node)?;
            }
            is_changed = sibling.is_some() || node.keys.first() != Some(&parent.keys[index]);
            if let Some(lowest_key) = node.keys.first() {
                parent.keys[index] = lowest_key.clone();
            } else {
                parent.keys.remove(index);
                parent.child_ids.remove(index);
            }
            if let Some(sibling) = sibling {
                last_id += 1;
                self.save_node(last_id, &sibling)?;
                parent.keys.insert(index + 1, sibling.keys[0].clone());
                parent.child_ids.insert(index + 1, last_id);
            }
            (id, node) = (parent_id, parent);
        }
        if node.keys.len() > MAX_KEY_COUNT {
            let sibling = node.split_off_half();
            self.save_node(last_id + 1, &node)?;
            self.save_node(last_id + 2, &sibling)?;
            node = Node::new(vec![node.keys[0].clone(), sibling.keys[0].clone()], vec![last_id + 1, last_id + 2]);
            last_id += 2;
        }
        if is_changed || last_id != stored_last_id {
            self.save_node(ROOT_ID, &Node { last_id, ..node })
        } else {
            Ok(())
        }
    }

    fn list_range(&mut self, range: impl RangeBounds<K>, order: Order, limit: usize) -> Result<Vec<K>, StoreError> {
        let (mut keys, mut pending_ids) = (Vec::new(), vec![ROOT_ID]);
        while keys.len() < limit
            && let Some(id) = pending_ids.pop()
        {
            let mut node = self.load_node(id)?;
            if node.child_ids.is_empty() {
                if order == Order::Descending {
                    node.keys.reverse();
                }
                keys.extend(node.keys.into_iter().filter(|key| range.contains(key)).take(limit - keys.len()));
                continue;
            }
            let find_child = |bound: Bound<&K>, default_index| match bound {
                Bound::Included(key) | Bound::Excluded(key) => node.find_child(key),
                Bound::Unbounded => default_index,
            };
            let indexes = find_child(range.start_bound(), 0)..=find_child(range.end_bound(), node.keys.len() - 1);
            let child_ids = indexes.map(|index| node.child_ids[index]);
            match order {
                Order::Ascending => pending_ids.extend(child_ids.rev()),
                Order::Descending => pending_ids.extend(child_ids),
            }
        }
        Ok(keys)
    }

    fn delete_nodes(&mut self) -> Result<Vec<K>, StoreError> {
        let (mut keys, mut pending_ids) = (Vec::new(), vec![ROOT_ID]);
        while let Some(id) = pending_ids.pop() {
            let node = self.load_node(id)?;
            self.delete_node(id)?;
            if node.child_ids.is_empty() {
                keys.extend(node.keys);
            }
            pending_ids.extend(node.child_ids.iter().rev());
        }
        Ok(keys)
    }
}

impl<P: Record, K: Record + Ord + Clone> Index<P, K> {
    /// Declares the index `name`, which every backup includes.
    pub const fn backed_up(name: &'static str) -> Self {
        Self { name, nodes: Table::backed_up("index_nodes"), partition: PhantomData }
    }

    /// Declares the index `name`, which is empty after a restore.
    pub const fn local(name: &'static str) -> Self {
        Self { name, nodes: Table::local("local_index_nodes"), partition: PhantomData }
    }

    fn open_tree<'a>(&'a self, transaction: &'a mut dyn Transaction, partition: &P) -> Tree<'a, K> {
        Tree { nodes: &self.nodes, transaction, node_key: (self.name.to_owned(), encode_value(partition), ROOT_ID) }
    }

    /// Adds `key` to `partition`, and returns whether it is new.
    pub fn insert(&self, transaction: &mut dyn Transaction, partition: &P, key: &K) -> Result<bool, StoreError> {
        self.open_tree(transaction, partition).set_membership(key, true)
    }

    /// Removes `key` from `partition`, and returns whether it existed.
    pub fn remove(&self, transaction: &mut dyn Transaction, partition: &P, key: &K) -> Result<bool, StoreError> {
        self.open_tree(transaction, partition).set_membership(key, false)
    }

    /// Returns whether `partition` has `key`.
    pub fn contains(&self, transaction: &mut dyn Transaction, partition: &P, key: &K) -> Result<bool, StoreError> {
        Ok(self.open_tree(transaction, partition).find_leaf(key)?.2.keys.contains(key))
    }

    /// Returns the keys of `partition` in ascending order.
    pub fn list(&self, transaction: &mut dyn Transaction, partition: &P) -> Result<Vec<K>, StoreError> {
        self.list_range(transaction, partition, .., Order::Ascending, usize::MAX)
    }

    /// Returns the first `limit` keys of `partition` within `range`, in `order`.
    pub fn list_range(
        &self,
        transaction: &mut dyn Transaction,
        partition: &P,
        range: impl RangeBounds<K>,
        order: Order,
        limit: usize,
    ) -> Result<Vec<K>, StoreError> {
        self.open_tree(transaction, partition).list_range(range, order, limit)
    }

    /// Returns the lowest key of `partition`.
    pub fn get_first(&self, transaction: &mut dyn Transaction, partition: &P) -> Result<Option<K>, StoreError> {
        Ok(self.open_tree(transaction, partition).load_node(ROOT_ID)?.keys.into_iter().next())
    }

    /// Removes all keys of `partition`, and returns them in ascending order.
    pub fn delete_partition(&self, transaction: &mut dyn Transaction, partition: &P) -> Result<Vec<K>, StoreError> {
        self.open_tree(transaction, partition).delete_nodes()
    }
}
