//! The count of debited tokens that the issuer keeps on the ledger, by which it recognizes an old copy of its files.
//!
//! The count is encrypted and published on a fixed schedule, because the times at which a small issuer signs tokens
//! would tell a guard which clients that issuer sponsors.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap as _};
use gullwing_ledger::transaction::IssuerCheckpoint;
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_protocol::signature::SigningKey;

use crate::VoucherId;
use crate::accounts::RunId;

/// Identifies the revocations that a count includes.
pub(crate) type RevocationChecksum = u64;

pub(crate) fn compute_revocation_checksum<'a>(ids: impl Iterator<Item = &'a VoucherId>) -> RevocationChecksum {
    ids.map(|id| u64::from_le_bytes(*id.0.first_chunk().expect("an id has 32 bytes"))).fold(0, u64::wrapping_add)
}

/// The plaintext of a checkpoint.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct CheckpointContent {
    pub(crate) run_id: RunId,
    pub(crate) debited_count: u64,
    pub(crate) checksum: RevocationChecksum,
}

/// Seals the checkpoints of one run. A checkpoint is a counter, followed by the content under AES key wrap (RFC 3394).
pub(crate) struct CheckpointCipher {
    identity: SigningKey,
    pub(crate) run_id: RunId,
    sealed_count: u32,
}

impl CheckpointCipher {
    pub(crate) fn new(identity: &SigningKey, run_id: RunId) -> Self {
        Self { identity: identity.clone(), run_id, sealed_count: 0 }
    }

    fn derive_key(&self) -> AesKek {
        let key = compute_hash("gullwing/v2/issuer-checkpoint-key", &*self.identity.to_seed());
        AesKek::new(&AES_256, &key).expect("the key has 32 bytes")
    }

    fn derive_version_1_key(&self) -> LessSafeKey {
        let key = compute_hash("gullwing/v1/issuer-checkpoint-key", &*self.identity.to_seed());
        LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("the key has 32 bytes"))
    }

    pub(crate) fn seal_count(&mut self, debited_count: u64, checksum: RevocationChecksum) -> IssuerCheckpoint {
        self.sealed_count += 1;
        // Key wrap is deterministic, so without the counter, equal checkpoints would reveal an idle issuer.
        let plaintext = encode_value(&(self.run_id, debited_count, checksum ^ u64::from(self.sealed_count)));
        let mut ciphertext = [0; 32];
        self.derive_key().wrap(&plaintext, &mut ciphertext).expect("the plaintext has 24 bytes");
        IssuerCheckpoint(encode_value(&(self.sealed_count, ciphertext)).try_into().expect("a checkpoint has 36 bytes"))
    }

    pub(crate) fn open_checkpoint(&self, checkpoint: IssuerCheckpoint) -> Option<CheckpointContent> {
        let ((counter, ciphertext), mut buffer) = (borsh::from_slice::<(u32, [u8; 32])>(&checkpoint.0).ok()?, [0; 24]);
        let Ok(plaintext) = self.derive_key().unwrap(&ciphertext, &mut buffer) else {
            return self.open_version_1_checkpoint(checkpoint);
        };
        let (run_id, debited_count, masked_checksum) = borsh::from_slice::<(_, _, u64)>(plaintext).ok()?;
        Some(CheckpointContent { run_id, debited_count, checksum: masked_checksum ^ u64::from(counter) })
    }

    /// Release 0.2.0 counted no revocation. Its nonce is the run id followed by a counter.
    fn open_version_1_checkpoint(&self, mut checkpoint: IssuerCheckpoint) -> Option<CheckpointContent> {
        let (nonce, ciphertext) = checkpoint.0.split_first_chunk_mut::<NONCE_LEN>()?;
        let (run_id, nonce) = (*nonce.first_chunk()?, Nonce::assume_unique_for_key(*nonce));
        let plaintext = self.derive_version_1_key().open_in_place(nonce, Aad::empty(), ciphertext).ok()?;
        Some(CheckpointContent { run_id, debited_count: borsh::from_slice(plaintext).ok()?, checksum: 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_cipher(seed_byte: u8, run_byte: u8) -> CheckpointCipher {
        CheckpointCipher::new(&SigningKey::from_seed(&[seed_byte; 32]), [run_byte; 8])
    }

    #[test]
    fn seals_equal_contents_to_distinct_ciphertexts_that_only_the_issuer_opens() {
        let mut cipher = create_cipher(1, 2);
        let checkpoints = [(); 2].map(|()| cipher.seal_count(7, u64::MAX));
        let [first, second] = checkpoints.each_ref().map(|checkpoint| checkpoint.0[4..].chunks(8));
        assert!(first.zip(second).all(|(first, second)| first != second));
        for checkpoint in checkpoints {
            let expected = CheckpointContent { run_id: [2; 8], debited_count: 7, checksum: u64::MAX };
            assert_eq!(create_cipher(1, 3).open_checkpoint(checkpoint), Some(expected));
            assert_eq!(create_cipher(9, 2).open_checkpoint(checkpoint), None);
        }
    }

    #[test]
    fn opens_a_version_1_checkpoint() {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &compute_hash("gullwing/v1/issuer-checkpoint-key", &[1_u8; 32]));
        let (prefix, mut ciphertext) = (encode_value(&([2_u8; 8], 1_u32)), encode_value(&7_u64));
        let nonce = Nonce::try_assume_unique_for_key(&prefix).unwrap();
        LessSafeKey::new(key.unwrap()).seal_in_place_append_tag(nonce, Aad::empty(), &mut ciphertext).unwrap();
        let checkpoint = IssuerCheckpoint([prefix, ciphertext].concat().try_into().unwrap());
        let expected = CheckpointContent { run_id: [2; 8], debited_count: 7, checksum: 0 };
        assert_eq!(create_cipher(1, 3).open_checkpoint(checkpoint), Some(expected));
    }
}
