//! Domain-separated hashing and the canonical encoding that it covers.

use std::io;

use borsh::BorshSerialize;
use sha2::{Digest as _, Sha256};

struct HashWriter(Sha256);

impl io::Write for HashWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns `SHA-256(borsh(label) || borsh(value))`. Each use has its own `label`, of the form
/// `gullwing/v1/<purpose>`.
pub fn compute_hash(label: &'static str, value: &(impl BorshSerialize + ?Sized)) -> [u8; 32] {
    let mut writer = HashWriter(Sha256::new());
    (label, value).serialize(&mut writer).expect("a hasher accepts every write");
    writer.0.finalize().into()
}

/// Returns the first `LENGTH` bytes of [`compute_hash`].
pub fn compute_truncated_hash<const LENGTH: usize>(
    label: &'static str,
    value: &(impl BorshSerialize + ?Sized),
) -> [u8; LENGTH] {
    *compute_hash(label, value).first_chunk().expect("LENGTH is at most 32")
}

/// Returns the Borsh encoding of `value`, without spare capacity. `borsh::to_vec` reserves 1 KiB, all of which a
/// `Zeroizing` overwrites, and leaves copies of a longer secret in freed memory as it grows.
pub fn encode_value(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).expect("the length fits in memory"));
    value.serialize(&mut bytes).expect("a vector accepts every write");
    bytes
}
