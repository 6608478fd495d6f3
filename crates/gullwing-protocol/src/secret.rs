//! Secret bytes that can be stored but not logged.

use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::hash::compute_hash;

/// Bytes that are zeroized on drop and redacted in `Debug`.
#[derive(Clone)]
pub(crate) struct Secret<const LENGTH: usize = 32>(Zeroizing<[u8; LENGTH]>);

impl<const LENGTH: usize> Secret<LENGTH> {
    pub(crate) fn new(bytes: [u8; LENGTH]) -> Self {
        Self(Zeroizing::new(bytes))
    }

    pub(crate) fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut secret = Self::new([0; LENGTH]);
        rng.fill_bytes(secret.0.as_mut());
        secret
    }

    pub(crate) fn as_bytes(&self) -> &[u8; LENGTH] {
        &self.0
    }

    pub(crate) fn as_bytes_mut(&mut self) -> &mut [u8; LENGTH] {
        &mut self.0
    }

    /// Returns the independent secret named by `label`.
    pub(crate) fn derive_secret(&self, label: &'static str) -> Secret {
        Secret::new(compute_hash(label, self))
    }
}

impl<const LENGTH: usize> fmt::Debug for Secret<LENGTH> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<redacted>")
    }
}

impl<const LENGTH: usize> BorshSerialize for Secret<LENGTH> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(self.as_bytes())
    }
}

impl<const LENGTH: usize> BorshDeserialize for Secret<LENGTH> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        BorshDeserialize::deserialize_reader(reader).map(Self::new)
    }
}
