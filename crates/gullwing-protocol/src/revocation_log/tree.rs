//! A Merkle tree whose leaves partition the range of ids.
//!
//! A full leaf is split, and its upper half becomes the last leaf. The tree is therefore balanced whichever ids are
//! inserted, and every proof has the same length. In a trie, chosen entries could lengthen the proof of one id, by
//! which a guard would recognize its lookups.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::hash::compute_hash;
use crate::identity::RevocationId;

/// With this many ids in a leaf, a proof fits one cell up to 2^21 leaves, or at least 25 million entries.
const LEAF_CAPACITY: usize = 24;
const MIN_ID: RevocationId = RevocationId([0; 16]);
/// The hash of a subtree without leaves.
const EMPTY_HASH: [u8; 32] = [0; 32];

/// All entries from `first_id` to `last_id`, inclusive.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Leaf {
    first_id: RevocationId,
    last_id: RevocationId,
    id_count: u8,
    /// The first `id_count` are the entries in ascending order. The others are zero.
    ids: [RevocationId; LEAF_CAPACITY],
}

impl Leaf {
    fn new(first_id: RevocationId, last_id: RevocationId, entries: &[RevocationId]) -> Self {
        let ids = std::array::from_fn(|index| entries.get(index).copied().unwrap_or(MIN_ID));
        Self { first_id, last_id, id_count: entries.len() as u8, ids }
    }

    fn get_entries(&self) -> &[RevocationId] {
        &self.ids[..LEAF_CAPACITY.min(self.id_count.into())]
    }

    fn compute_hash(&self) -> [u8; 32] {
        compute_hash("gullwing/v4/revocation-leaf", self)
    }
}

fn compute_branch_hash(left: &[u8; 32], right: &[u8; 32]) -> [u8; 32] {
    compute_hash("gullwing/v4/revocation-branch", &(left, right))
}

/// One leaf, and the hashes that connect it to the root.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LeafPath {
    leaf: Leaf,
    leaf_index: u32,
    /// The leaf's sibling is first.
    siblings: Vec<[u8; 32]>,
}

impl LeafPath {
    pub(super) fn compute_root(&self) -> [u8; 32] {
        let ascend = |(hash, index): ([u8; 32], u32), sibling| match index.is_multiple_of(2) {
            true => (compute_branch_hash(&hash, sibling), index / 2),
            false => (compute_branch_hash(sibling, &hash), index / 2),
        };
        self.siblings.iter().fold((self.leaf.compute_hash(), self.leaf_index), ascend).0
    }

    /// Returns whether `id` is an entry, or `None` if it is outside the leaf's range.
    pub(super) fn contains(&self, id: &RevocationId) -> Option<bool> {
        (self.leaf.first_id..=self.leaf.last_id).contains(id).then(|| self.leaf.get_entries().contains(id))
    }
}

#[derive(Clone)]
pub(super) struct RangeTree {
    /// In the order of their creation.
    leaves: Vec<Leaf>,
    /// The index of each leaf, by its `first_id`.
    leaf_indexes: BTreeMap<RevocationId, usize>,
    /// The hashes of each level, from the leaves to the root.
    levels: Vec<Vec<[u8; 32]>>,
}

impl Default for RangeTree {
    fn default() -> Self {
        let leaf = Leaf::new(MIN_ID, RevocationId([u8::MAX; 16]), &[]);
        Self { levels: vec![vec![leaf.compute_hash()]], leaves: vec![leaf], leaf_indexes: [(MIN_ID, 0)].into() }
    }
}

impl RangeTree {
    pub(super) fn get_root(&self) -> [u8; 32] {
        self.levels[self.levels.len() - 1][0]
    }

    fn find_leaf(&self, id: &RevocationId) -> usize {
        *self.leaf_indexes.range(..=id).next_back().expect("the first leaf starts at the least id").1
    }

    pub(super) fn contains(&self, id: &RevocationId) -> bool {
        self.leaves[self.find_leaf(id)].get_entries().contains(id)
    }

    pub(super) fn insert_ids(&mut self, ids: &[RevocationId]) {
        let mut changed_indexes = BTreeSet::new();
        for id in ids {
            let index = self.find_leaf(id);
            let Leaf { first_id, mut last_id, .. } = self.leaves[index];
            let mut entries = self.leaves[index].get_entries().to_vec();
            let Err(entry_index) = entries.binary_search(id) else { continue };
            entries.insert(entry_index, *id);
            if entries.len() > LEAF_CAPACITY {
                let upper_entries = entries.split_off(entries.len() / 2);
                changed_indexes.insert(self.leaves.len());
                self.leaf_indexes.insert(upper_entries[0], self.leaves.len());
                self.leaves.push(Leaf::new(upper_entries[0], last_id, &upper_entries));
                last_id = RevocationId((u128::from_be_bytes(upper_entries[0].0) - 1).to_be_bytes());
            }
            self.leaves[index] = Leaf::new(first_id, last_id, &entries);
            changed_indexes.insert(index);
        }
        self.update_hashes(changed_indexes);
    }

    /// Recomputes the hashes of the leaves with `changed_indexes`, and of their ancestors.
    fn update_hashes(&mut self, mut changed_indexes: BTreeSet<usize>) {
        self.levels[0].resize(self.leaves.len(), EMPTY_HASH);
        changed_indexes.iter().for_each(|&index| self.levels[0][index] = self.leaves[index].compute_hash());
        self.levels.resize(self.leaves.len().next_power_of_two().ilog2() as usize + 1, Vec::new());
        for height in 1..self.levels.len() {
            let [children, parents] = self.levels.get_disjoint_mut([height - 1, height]).expect("both levels exist");
            parents.resize(children.len().div_ceil(2), EMPTY_HASH);
            changed_indexes = changed_indexes.iter().map(|index| index / 2).collect();
            for &index in &changed_indexes {
                let right_child = children.get(2 * index + 1).unwrap_or(&EMPTY_HASH);
                parents[index] = compute_branch_hash(&children[2 * index], right_child);
            }
        }
    }

    /// Returns the path of the leaf whose range has `id`.
    pub(super) fn build_path(&self, id: &RevocationId) -> LeafPath {
        let index = self.find_leaf(id);
        let levels = self.levels[..self.levels.len() - 1].iter().enumerate();
        let siblings = levels.map(|(height, hashes)| *hashes.get((index >> height) ^ 1).unwrap_or(&EMPTY_HASH));
        LeafPath { leaf: self.leaves[index].clone(), leaf_index: index as u32, siblings: siblings.collect() }
    }
}
