//! A binary Merkle sum trie over 256-bit keys.
//!
//! A subtree with no key is empty, one with a single key is that key's leaf, and any other is a branch on the
//! next key bit. Each branch commits to its children's hashes and leaf counts. A key therefore has one valid
//! position, and a leaf has one *rank*: the number of leaves to its left.

mod nodes;
mod proof;

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::define_bytes_type;
use gullwing_protocol::hash::compute_hash;
use serde::{Deserialize, Serialize};

pub use self::nodes::{Proof, ProofNode};
pub use self::proof::{Opening, ProofError};

/// A leaf's key. Bit 0 is the most significant bit of the first byte.
pub type Key = [u8; 32];

const KEY_BIT_COUNT: u16 = 256;

define_bytes_type!(
    /// The hash of a subtree.
    public SubtreeHash, 32
);

/// A value that determines its own key.
pub trait TrieLeaf: BorshSerialize {
    /// The domain separation label of this type's leaf hashes.
    const LABEL: &'static str;

    /// Returns the key.
    fn compute_key(&self) -> Key;
}

/// The commitment to a subtree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Commitment {
    /// The hash.
    pub hash: SubtreeHash,
    /// The number of leaves.
    pub leaf_count: u32,
}

impl Commitment {
    /// The commitment to a subtree without leaves.
    pub const EMPTY: Self = Self { hash: SubtreeHash([0; 32]), leaf_count: 0 };

    /// Returns the commitment to `leaf`.
    pub fn from_leaf<L: TrieLeaf>(leaf: &L) -> Self {
        Self { hash: SubtreeHash(compute_hash(L::LABEL, leaf)), leaf_count: 1 }
    }

    /// Returns the commitment to a branch, or `None` if its leaf count overflows.
    pub fn from_children(left: Self, right: Self) -> Option<Self> {
        let leaf_count = left.leaf_count.checked_add(right.leaf_count)?;
        Some(Self { hash: SubtreeHash(compute_hash("gullwing/v1/trie-branch", &(left, right))), leaf_count })
    }
}

/// Returns the child, 0 or 1, to which `key` belongs in a branch at `depth`. `depth` is below 256.
pub fn get_key_bit(key: &Key, depth: u16) -> usize {
    usize::from(key[usize::from(depth / 8)] >> (7 - depth % 8) & 1)
}

/// The keys that share their first `bit_count` bits with `key`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyPrefix {
    /// Any one of the keys.
    pub key: Key,
    /// The length of the prefix. A value above 256 means 256.
    pub bit_count: u16,
}

impl KeyPrefix {
    /// The prefix of every key.
    pub const ALL: Self = Self { key: [0; 32], bit_count: 0 };

    /// Returns the prefix of `key` alone.
    pub fn from_key(key: Key) -> Self {
        Self { key, bit_count: KEY_BIT_COUNT }
    }

    /// Returns whether `key` has this prefix.
    pub fn contains(&self, key: &Key) -> bool {
        (0..self.bit_count.min(KEY_BIT_COUNT)).all(|depth| get_key_bit(key, depth) == get_key_bit(&self.key, depth))
    }

    /// Returns this prefix followed by `bit`, or `None` if it is a whole key.
    pub fn append_bit(mut self, bit: usize) -> Option<Self> {
        let byte = self.key.get_mut(usize::from(self.bit_count / 8))?;
        let mask = 0x80 >> (self.bit_count % 8);
        *byte = if bit == 0 { *byte & !mask } else { *byte | mask };
        self.bit_count += 1;
        Some(self)
    }
}

#[derive(Clone, Copy)]
enum Node {
    Empty,
    Leaf(u32),
    Branch(u32),
}

struct Leaf<V> {
    key: Key,
    commitment: Commitment,
    value: V,
}

/// A complete trie. For each leaf it keeps a value of type `V`, from which the leaf can be loaded again.
/// It takes about 140 bytes per leaf.
pub struct Trie<V> {
    root: Node,
    leaves: Vec<Leaf<V>>,
    /// Each branch's children. A branch precedes them.
    branches: Vec<[Node; 2]>,
    /// One per branch, in reverse order. Kept apart, so that insertion walks a third as much memory.
    commitments: Vec<Commitment>,
}

/// Builds a [`Trie`] in short steps, so that an async caller can yield between them.
pub struct TrieBuilder<V> {
    trie: Trie<V>,
}

impl<V> Default for TrieBuilder<V> {
    fn default() -> Self {
        Self { trie: Trie { root: Node::Empty, leaves: Vec::new(), branches: Vec::new(), commitments: Vec::new() } }
    }
}

impl<V> TrieBuilder<V> {
    /// Adds `leaf` at `key`, unless that key is present. A proof verifies only if `key` is the leaf's own.
    pub fn insert_leaf(&mut self, key: Key, leaf: &impl TrieLeaf, value: V) {
        self.insert_commitment(key, Commitment::from_leaf(leaf), value);
    }

    /// Like [`Self::insert_leaf`], for a leaf or subtree of which only the commitment is known.
    pub fn insert_commitment(&mut self, key: Key, commitment: Commitment, value: V) {
        let Trie { root, leaves, branches, commitments } = &mut self.trie;
        let mut parent: Option<(u32, usize)> = None;
        for depth in 0..=KEY_BIT_COUNT {
            let branch_count = branches.len() as u32;
            let slot = parent.map_or(&mut *root, |(index, bit)| &mut branches[index as usize][bit]);
            let branch_index = match *slot {
                Node::Branch(index) => index,
                Node::Leaf(index) if leaves[index as usize].key == key => return,
                Node::Leaf(index) => {
                    *slot = Node::Branch(branch_count);
                    let mut children = [Node::Empty; 2];
                    children[get_key_bit(&leaves[index as usize].key, depth)] = Node::Leaf(index);
                    branches.push(children);
                    branch_count
                }
                Node::Empty => {
                    *slot = Node::Leaf(leaves.len() as u32);
                    break;
                }
            };
            parent = Some((branch_index, get_key_bit(&key, depth)));
        }
        leaves.push(Leaf { key, commitment, value });
        commitments.clear();
    }

    /// Returns the number of distinct keys.
    pub fn count_keys(&self) -> usize {
        self.trie.leaves.len()
    }

    /// Hashes up to `branch_count` branches, and returns whether any remain. An insertion discards this work.
    pub fn hash_branches(&mut self, branch_count: usize) -> bool {
        let trie = &mut self.trie;
        for children in trie.branches.iter().rev().skip(trie.commitments.len()).take(branch_count) {
            let [left, right] = children.map(|child| trie.get_commitment(child));
            trie.commitments.push(Commitment::from_children(left, right).expect("a trie has fewer than 2^32 leaves"));
        }
        trie.commitments.len() < trie.branches.len()
    }

    /// Hashes the remaining branches and returns the trie.
    pub fn finish(mut self) -> Trie<V> {
        self.hash_branches(usize::MAX);
        self.trie
    }
}

impl<V> Trie<V> {
    /// Returns the commitment to the whole trie.
    pub fn root(&self) -> Commitment {
        self.get_commitment(self.root)
    }

    fn get_commitment(&self, node: Node) -> Commitment {
        match node {
            Node::Empty => Commitment::EMPTY,
            Node::Leaf(index) => self.leaves[index as usize].commitment,
            Node::Branch(index) => self.commitments[self.branches.len() - 1 - index as usize],
        }
    }

    /// Returns the ranks in the subtree at which the path of `prefix` ends. They include every key with the
    /// prefix. If the path ends early at a leaf, that leaf is included even if its key lacks the prefix.
    pub fn find_ranks(&self, prefix: &KeyPrefix) -> Range<u32> {
        let (mut node, mut start) = (self.root, 0);
        for depth in 0..prefix.bit_count {
            let Node::Branch(index) = node else { break };
            let children = self.branches[index as usize];
            let bit = get_key_bit(&prefix.key, depth);
            if bit == 1 {
                start += self.get_commitment(children[0]).leaf_count;
            }
            node = children[bit];
        }
        start..start + self.get_commitment(node).leaf_count
    }

    /// Returns the proof of [`Self::find_ranks`] for `prefix` and of the leaves with the ascending `ranks`.
    pub fn build_proof<L, E>(
        &self,
        prefix: &KeyPrefix,
        ranks: &[u32],
        mut load_leaf: impl FnMut(&V) -> Result<L, E>,
    ) -> Result<Proof<L>, E> {
        let mut nodes = Vec::new();
        let mut stack = vec![(self.root, KeyPrefix::ALL, 0)];
        while let Some((node, path, start)) = stack.pop() {
            let commitment = self.get_commitment(node);
            let next_rank = ranks.get(ranks.partition_point(|rank| *rank < start));
            let has_opened_leaf = next_rank.is_some_and(|rank| rank - start < commitment.leaf_count);
            match node {
                Node::Leaf(index) if has_opened_leaf => {
                    nodes.push(ProofNode::Leaf(load_leaf(&self.leaves[index as usize].value)?));
                }
                Node::Branch(index) if has_opened_leaf || is_above(&path, prefix) => {
                    let [left, right] = self.branches[index as usize];
                    let extend_path = |bit| path.append_bit(bit).expect("distinct keys differ within 256 bits");
                    nodes.push(ProofNode::Branch);
                    stack.push((right, extend_path(1), start + self.get_commitment(left).leaf_count));
                    stack.push((left, extend_path(0), start));
                }
                Node::Empty => nodes.push(ProofNode::Empty),
                Node::Leaf(_) | Node::Branch(_) => nodes.push(ProofNode::Pruned(commitment)),
            }
        }
        Ok(Proof::from_iter(nodes))
    }
}

/// Returns whether `path` is a proper prefix of `prefix`.
fn is_above(path: &KeyPrefix, prefix: &KeyPrefix) -> bool {
    path.bit_count < prefix.bit_count && path.contains(&prefix.key)
}
