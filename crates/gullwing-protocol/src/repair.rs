//! Masked repair: k holders give a new holder one missing shard, and nothing about their own.
//!
//! The code is linear, so the missing shard is the XOR of one term per holder. Each pair of holders XORs the same
//! pseudorandom mask into both of their terms. The masks cancel only in the XOR of all k terms of one session.

use aws_lc_rs::hkdf;
use borsh::BorshSerialize;

use crate::coding::{Coding, CodingError, compute_repair_coefficients, multiply_shard};
use crate::encryption::EncryptionKey;
use crate::fragment::Fragment;
use crate::hash::compute_hash;
use crate::secret::Secret;
use crate::signature::{NodeId, SigningKey};

/// The reason that a holder computes no term.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RepairError {
    /// The session would reveal a shard other than the missing one, or omits this holder.
    #[error("expected distinct relays and indexes in the repair session, including this holder and its index")]
    InvalidSession,
    /// A helper's identity key yields no secret.
    #[error("the identity key {0} is invalid or has low order")]
    InvalidKey(NodeId),
    /// The session's indexes do not fit the code.
    #[error(transparent)]
    Coding(#[from] CodingError),
}

/// A secret that two relays derive from their identity keys, without a message.
#[derive(Debug, Clone)]
pub struct PairwiseKey(Secret);

impl PairwiseKey {
    /// Performs X25519 on the Montgomery forms of the two Ed25519 keys.
    pub fn derive(identity: &SigningKey, peer: &NodeId) -> Result<Self, RepairError> {
        let peer_key = ed25519_dalek::VerifyingKey::from_bytes(&peer.0).ok().filter(|key| !key.is_weak());
        let peer_key = EncryptionKey(peer_key.ok_or(RepairError::InvalidKey(*peer))?.to_montgomery().0);
        let scalar = Secret::new(ed25519_dalek::SigningKey::from_bytes(&identity.to_seed()).to_scalar_bytes());
        let own_id = NodeId(identity.public_key());
        let input = (peer_key.compute_shared_secret(&scalar), own_id.min(*peer), own_id.max(*peer));
        Ok(Self(Secret::new(compute_hash("gullwing/v1/repair-key", &input))))
    }

    fn expand_mask(&self, session_hash: &[u8; 32], length: usize) -> Vec<u8> {
        struct MaskLength(usize);

        impl hkdf::KeyType for MaskLength {
            fn len(&self) -> usize {
                self.0
            }
        }

        let mut mask = vec![0; length];
        hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, self.0.as_bytes())
            .expand(&[session_hash], MaskLength(length))
            .and_then(|output| output.fill(&mut mask))
            .expect("a shard is shorter than HKDF's output limit");
        mask
    }
}

/// One attempt to rebuild a shard. Every field enters the masks, so terms of different sessions do not combine.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize)]
pub struct RepairSession {
    /// The new holder.
    pub requester: NodeId,
    /// The index of the shard to rebuild.
    pub missing_index: u8,
    /// The k holders, each with the index of its shard.
    pub helpers: Vec<(NodeId, u8)>,
    /// A value that the requester draws for each attempt.
    pub nonce: [u8; 16],
}

fn are_distinct<T: Ord>(values: impl Iterator<Item = T>) -> bool {
    let mut seen_values = std::collections::BTreeSet::new();
    values.into_iter().all(|value| seen_values.insert(value))
}

fn xor_into(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

/// Returns the masked term of `holder`, which stores `fragment`. `get_key` returns its key with another helper.
pub fn compute_masked_term(
    session: &RepairSession,
    coding: Coding,
    holder: &NodeId,
    fragment: &Fragment,
    get_key: impl FnMut(&NodeId) -> Result<PairwiseKey, RepairError>,
) -> Result<Vec<u8>, RepairError> {
    if session.helpers.iter().any(|&(_, index)| index == session.missing_index) {
        return Err(RepairError::InvalidSession);
    }
    compute_hand_over_term(session, coding, holder, fragment, get_key)
}

/// Like [`compute_masked_term`], but one helper may have `session.missing_index`, because the requester succeeds it. The
/// other helpers' coefficients are then zero, so the requester learns that shard alone.
pub fn compute_hand_over_term(
    session: &RepairSession,
    coding: Coding,
    holder: &NodeId,
    fragment: &Fragment,
    mut get_key: impl FnMut(&NodeId) -> Result<PairwiseKey, RepairError>,
) -> Result<Vec<u8>, RepairError> {
    let (ids, indexes): (Vec<NodeId>, Vec<u8>) = session.helpers.iter().copied().unzip();
    let is_valid = are_distinct(ids.iter().chain([&session.requester])) && are_distinct(indexes.iter());
    let position = session.helpers.iter().position(|helper| *helper == (*holder, fragment.index));
    let position = position.filter(|_| is_valid).ok_or(RepairError::InvalidSession)?;
    let coefficients = compute_repair_coefficients(coding, &indexes, session.missing_index)?;
    let mut term = multiply_shard(coefficients[position], &fragment.data);
    let session_hash = compute_hash("gullwing/v1/repair-session", &(&fragment.manifest.public, session));
    for peer in ids.iter().filter(|&id| id != holder) {
        xor_into(&mut term, &get_key(peer)?.expand_mask(&session_hash, fragment.data.len()));
    }
    Ok(term)
}

/// Returns the XOR of a session's `terms`. It is the missing shard if every helper was honest, which the caller must
/// check against the manifest.
pub fn combine_terms(coding: Coding, terms: &[Vec<u8>]) -> Vec<u8> {
    let mut shard = vec![0; coding.shard_length()];
    terms.iter().for_each(|term| xor_into(&mut shard, term));
    shard
}
