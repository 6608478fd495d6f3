//! Verification of partial tries.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Commitment, KeyPrefix, Proof, ProofNode, TrieLeaf, is_above};

/// The reason that a proof is invalid.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum ProofError {
    #[error("the proof's nodes do not form one trie")]
    Malformed,
    #[error("the proof does not match the root's hash and leaf count")]
    WrongRoot,
    #[error("a leaf is not at the position of its key")]
    MisplacedLeaf,
    #[error("the proof does not open exactly the requested leaves")]
    WrongLeaves,
}

/// What a valid proof shows.
#[derive(Debug)]
pub struct Opening<'a, L> {
    /// The result of [`super::Trie::find_ranks`] for the prefix.
    pub prefix_ranks: Range<u32>,
    /// The opened leaves with their ranks, in ascending order.
    pub leaves: Vec<(u32, &'a L)>,
}

impl<L> Opening<'_, L> {
    /// Checks that the opened leaves are exactly those with `expected_ranks`.
    pub fn require_ranks(&self, expected_ranks: impl IntoIterator<Item = u32>) -> Result<(), ProofError> {
        if self.leaves.iter().map(|(rank, _)| *rank).eq(expected_ranks) { Ok(()) } else { Err(ProofError::WrongLeaves) }
    }
}

impl<L: TrieLeaf> Proof<L> {
    /// Verifies the proof against `root`, and locates `prefix` in it.
    pub fn verify(&self, root: &Commitment, prefix: &KeyPrefix) -> Result<Opening<'_, L>, ProofError> {
        let mut reader =
            ProofReader { nodes: self.iter(), prefix: *prefix, next_rank: 0, prefix_ranks: None, leaves: Vec::new() };
        if reader.read_subtree(KeyPrefix::ALL)? != *root {
            return Err(ProofError::WrongRoot);
        }
        match (reader.nodes.next(), reader.prefix_ranks) {
            (None, Some(prefix_ranks)) => Ok(Opening { prefix_ranks, leaves: reader.leaves }),
            _ => Err(ProofError::Malformed),
        }
    }
}

struct ProofReader<'a, L, I> {
    nodes: I,
    prefix: KeyPrefix,
    next_rank: u32,
    prefix_ranks: Option<Range<u32>>,
    leaves: Vec<(u32, &'a L)>,
}

impl<'a, L: TrieLeaf, I: Iterator<Item = ProofNode<&'a L>>> ProofReader<'a, L, I> {
    /// The recursion is at most 257 calls deep, because `path` cannot grow past a whole key.
    fn read_subtree(&mut self, path: KeyPrefix) -> Result<Commitment, ProofError> {
        let start = self.next_rank;
        let commitment = match self.nodes.next().ok_or(ProofError::Malformed)? {
            ProofNode::Empty => Commitment::EMPTY,
            ProofNode::Pruned(commitment) if commitment.leaf_count > 1 && is_above(&path, &self.prefix) => {
                return Err(ProofError::WrongLeaves);
            }
            ProofNode::Pruned(commitment) => commitment,
            ProofNode::Leaf(leaf) if !path.contains(&leaf.compute_key()) => return Err(ProofError::MisplacedLeaf),
            ProofNode::Leaf(leaf) => {
                self.leaves.push((start, leaf));
                Commitment::from_leaf(leaf)
            }
            ProofNode::Branch => {
                let left = self.read_subtree(path.append_bit(0).ok_or(ProofError::Malformed)?)?;
                let right = self.read_subtree(path.append_bit(1).ok_or(ProofError::Malformed)?)?;
                Commitment::from_children(left, right).ok_or(ProofError::Malformed)?
            }
        };
        self.next_rank = start.checked_add(commitment.leaf_count).ok_or(ProofError::Malformed)?;
        // Children finish first, so this records the deepest node on the prefix's path.
        if self.prefix_ranks.is_none() && path.bit_count <= self.prefix.bit_count && path.contains(&self.prefix.key) {
            self.prefix_ranks = Some(start..self.next_rank);
        }
        Ok(commitment)
    }
}
