//! The bytes of a record.

use std::ops::{Deref, DerefMut};

/// An encoded value, which may contain secrets and is zeroed on drop.
///
/// `Zeroizing<Vec<u8>>` would write each byte twice and separately, which took an eighth of a sender's CPU time.
#[derive(Clone, PartialEq, Eq)]
pub struct Value(Vec<u8>);

impl From<Vec<u8>> for Value {
    fn from(bytes: Vec<u8>) -> Self {
        Self(bytes)
    }
}

impl Deref for Value {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

/// The length is fixed, so no byte is left behind in the spare capacity or in an earlier allocation.
impl DerefMut for Value {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.0
    }
}

impl std::fmt::Debug for Value {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Value(<{} redacted bytes>)", self.len())
    }
}

impl Drop for Value {
    fn drop(&mut self) {
        zeroize::zeroize_bytes(&mut self.0);
    }
}
