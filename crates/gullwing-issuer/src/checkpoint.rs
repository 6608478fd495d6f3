//! The count of debited tokens that the issuer keeps on the ledger, by which it recognizes an old copy of its files.
//!
//! The count is encrypted and published on a fixed schedule, because the times at which a small issuer signs tokens
//! would tell a guard which clients that issuer sponsors.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use gullwing_ledger::transaction::IssuerCheckpoint;
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_protocol::signature::SigningKey;

use crate::VoucherId;
use crate::accounts::RunId;

/// Identifies the revocations that a count includes. A checkpoint has no room for it, so it is the associated data,
/// and is short enough to be found by trying every value.
pub(crate) type RevocationChecksum = u16;

pub(crate) fn compute_revocation_checksum<'a>(ids: impl Iterator<Item = &'a VoucherId>) -> RevocationChecksum {
    ids.map(|id| u16::from_le_bytes([id.0[0], id.0[1]])).fold(0, u16::wrapping_add)
}

/// Release 0.2.0 counted no revocation, and used no associated data.
fn encode_associated_data(checksum: RevocationChecksum) -> Aad<Vec<u8>> {
    Aad::from(if checksum == 0 { Vec::new() } else { checksum.to_le_bytes().to_vec() })
}

pub(crate) fn get_run_id(checkpoint: &IssuerCheckpoint) -> RunId {
    *checkpoint.0.first_chunk().expect("a checkpoint starts with a run id")
}

/// Seals the checkpoints of one run. A nonce is the run's random id followed by a counter.
pub(crate) struct CheckpointCipher {
    key: LessSafeKey,
    run_id: RunId,
    sealed_count: u32,
    last_checksum: RevocationChecksum,
}

impl CheckpointCipher {
    pub(crate) fn new(identity: &SigningKey, run_id: RunId) -> Self {
        let key = compute_hash("gullwing/v1/issuer-checkpoint-key", &*identity.to_seed());
        let key = UnboundKey::new(&CHACHA20_POLY1305, &key).expect("the key has 32 bytes");
        Self { key: LessSafeKey::new(key), run_id, sealed_count: 0, last_checksum: 0 }
    }

    pub(crate) fn seal_count(&mut self, debited_count: u64, checksum: RevocationChecksum) -> IssuerCheckpoint {
        self.sealed_count += 1;
        self.last_checksum = checksum;
        let (prefix, mut ciphertext) = (encode_value(&(self.run_id, self.sealed_count)), encode_value(&debited_count));
        let nonce = Nonce::try_assume_unique_for_key(&prefix).expect("the prefix has a nonce's length");
        self.key
            .seal_in_place_append_tag(nonce, encode_associated_data(checksum), &mut ciphertext)
            .expect("the plaintext is short");
        IssuerCheckpoint([prefix, ciphertext].concat().try_into().expect("a checkpoint is a nonce, a count and a tag"))
    }

    pub(crate) fn open_count(&self, checkpoint: IssuerCheckpoint) -> Option<(u64, RevocationChecksum)> {
        [self.last_checksum].into_iter().chain(0..=RevocationChecksum::MAX).find_map(|checksum| {
            let mut bytes = checkpoint.0;
            let (nonce, ciphertext) = bytes.split_first_chunk_mut::<NONCE_LEN>()?;
            let nonce = Nonce::assume_unique_for_key(*nonce);
            let plaintext = self.key.open_in_place(nonce, encode_associated_data(checksum), ciphertext).ok()?;
            Some((borsh::from_slice(plaintext).ok()?, checksum))
        })
    }

    pub(crate) fn is_from_this_run(&self, checkpoint: &IssuerCheckpoint) -> bool {
        get_run_id(checkpoint) == self.run_id
    }
}
