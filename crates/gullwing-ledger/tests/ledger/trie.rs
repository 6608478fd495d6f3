//! Properties of the Merkle sum trie.

use std::collections::BTreeSet;
use std::convert::Infallible;

use gullwing_ledger::trie::{Commitment, Key, KeyPrefix, Proof, ProofError, ProofNode, Trie, TrieBuilder, TrieLeaf};
use gullwing_protocol::hash::encode_value;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

/// The first and last bytes of a key, so that some keys share 255 bits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, borsh::BorshSerialize, borsh::BorshDeserialize)]
struct SparseKey(u8, u8);

impl TrieLeaf for SparseKey {
    const LABEL: &'static str = "test/leaf";

    fn compute_key(&self) -> Key {
        let mut key = [0; 32];
        (key[0], key[31]) = (self.0, self.1);
        key
    }
}

fn generate_leaf() -> impl Strategy<Value = SparseKey> {
    (any::<u8>(), 0..3u8).prop_map(|(first, last)| SparseKey(first, last))
}

fn build_trie<'a>(leaves: impl IntoIterator<Item = &'a SparseKey>) -> Trie<SparseKey> {
    let mut builder = TrieBuilder::default();
    leaves.into_iter().for_each(|leaf| builder.insert_leaf(leaf.compute_key(), leaf, *leaf));
    while builder.hash_branches(7) {}
    builder.finish()
}

fn build_proof(trie: &Trie<SparseKey>, prefix: &KeyPrefix, ranks: &[u32]) -> Proof<SparseKey> {
    trie.build_proof(prefix, ranks, |leaf| Ok::<_, Infallible>(*leaf)).unwrap()
}

proptest! {
    #[test]
    fn proves_ranks_and_prefixes_of_the_sorted_set(
        leaves in vec(generate_leaf(), 0..60),
        target in generate_leaf(),
        bit_count in prop_oneof![0..10u16, 250..260u16],
        rank_mask: u64,
    ) {
        let sorted: Vec<_> = leaves.iter().collect::<BTreeSet<_>>().into_iter().collect();
        let trie = build_trie(&leaves);
        prop_assert_eq!(trie.root(), build_trie(sorted.iter().copied()).root());
        prop_assert_eq!(trie.root().leaf_count as usize, sorted.len());

        let prefix = KeyPrefix { key: target.compute_key(), bit_count };
        let ranks: Vec<_> = (0..sorted.len() as u32).filter(|rank| rank_mask >> rank & 1 == 1).collect();
        let proof = build_proof(&trie, &prefix, &ranks);
        let opening = proof.verify(&trie.root(), &prefix).unwrap();
        prop_assert_eq!(opening.leaves, ranks.iter().map(|&rank| (rank, sorted[rank as usize])).collect::<Vec<_>>());
        prop_assert_eq!(&opening.prefix_ranks, &trie.find_ranks(&prefix));
        for (rank, leaf) in (0..).zip(sorted) {
            let is_lone_leaf = opening.prefix_ranks == (rank..rank + 1);
            prop_assert_eq!(opening.prefix_ranks.contains(&rank), is_lone_leaf || prefix.contains(&leaf.compute_key()));
        }
    }

    #[test]
    fn rejects_every_altered_proof(leaves in vec(generate_leaf(), 1..30), position: Index, mask in 1..=u8::MAX) {
        let trie = build_trie(&leaves);
        let mut bytes = encode_value(&build_proof(&trie, &KeyPrefix::ALL, &[0]));
        *position.get_mut(&mut bytes) ^= mask;
        if let Ok(proof) = borsh::from_slice::<Proof<SparseKey>>(&bytes) {
            prop_assert!(proof.verify(&trie.root(), &KeyPrefix::ALL).is_err());
        }
    }
}

#[test]
fn rejects_unbounded_depth_and_overflowing_counts() {
    let oversized = ProofNode::Pruned(Commitment { leaf_count: u32::MAX, ..Commitment::EMPTY });
    for nodes in [vec![ProofNode::<SparseKey>::Branch; 1 << 20], vec![ProofNode::Branch, oversized.clone(), oversized]]
    {
        assert_eq!(
            Proof::from_iter(nodes).verify(&Commitment::EMPTY, &KeyPrefix::ALL).unwrap_err(),
            ProofError::Malformed
        );
    }
}

#[test]
fn decodes_a_proof_of_one_byte_nodes_into_no_more_memory_than_its_encoding() {
    let bytes = encode_value(&vec![ProofNode::<SparseKey>::Empty; 1_000_000]);
    let mut proof = None;
    let allocations = allocation_counter::measure(|| proof = borsh::from_slice::<Proof<SparseKey>>(&bytes).ok());
    assert!(proof.is_some());
    assert!(allocations.bytes_current as usize <= bytes.len(), "{allocations:?}");
}
