//! The representation and encoding of partial tries.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Commitment;

/// One node of a [`Proof`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ProofNode<L> {
    /// A subtree without leaves.
    Empty,
    /// A subtree that is not opened.
    Pruned(Commitment),
    /// An opened leaf.
    Leaf(L),
    /// A branch, followed by its left and right subtrees.
    Branch,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum NodeKind {
    Empty,
    Pruned,
    Leaf,
    Branch,
}

/// A trie in which some subtrees are replaced by their commitments, encoded as a vector of its nodes in preorder.
///
/// The contents of the nodes are stored apart from their kinds, so that a proof takes as much memory as its
/// encoding. In a vector of [`ProofNode`], a node of one byte would take at least 40.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Proof<L> {
    kinds: Box<[NodeKind]>,
    commitments: Box<[Commitment]>,
    leaves: Box<[L]>,
}

impl<L> Proof<L> {
    /// Returns the nodes in preorder.
    pub fn iter(&self) -> impl Iterator<Item = ProofNode<&L>> {
        let (mut commitments, mut leaves) = (self.commitments.iter(), self.leaves.iter());
        self.kinds.iter().map_while(move |kind| match kind {
            NodeKind::Empty => Some(ProofNode::Empty),
            NodeKind::Pruned => commitments.next().copied().map(ProofNode::Pruned),
            NodeKind::Leaf => leaves.next().map(ProofNode::Leaf),
            NodeKind::Branch => Some(ProofNode::Branch),
        })
    }
}

impl<L> FromIterator<ProofNode<L>> for Proof<L> {
    fn from_iter<I: IntoIterator<Item = ProofNode<L>>>(nodes: I) -> Self {
        let (mut commitments, mut leaves) = (Vec::new(), Vec::new());
        let store_node = |node| match node {
            ProofNode::Empty => NodeKind::Empty,
            ProofNode::Pruned(commitment) => {
                commitments.push(commitment);
                NodeKind::Pruned
            }
            ProofNode::Leaf(leaf) => {
                leaves.push(leaf);
                NodeKind::Leaf
            }
            ProofNode::Branch => NodeKind::Branch,
        };
        let kinds = nodes.into_iter().map(store_node).collect();
        Self { kinds, commitments: commitments.into(), leaves: leaves.into() }
    }
}

impl<L: BorshSerialize> BorshSerialize for Proof<L> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        u32::try_from(self.kinds.len()).map_err(io::Error::other)?.serialize(writer)?;
        self.iter().try_for_each(|node| node.serialize(writer))
    }
}

impl<L: BorshDeserialize> BorshDeserialize for Proof<L> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        (0..u32::deserialize_reader(reader)?).map(|_| ProofNode::deserialize_reader(reader)).collect()
    }
}
