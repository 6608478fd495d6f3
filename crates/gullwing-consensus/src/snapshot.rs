//! The application's state at a height that all validators agree on.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_cryptography::{Hasher as _, Sha256};

use crate::ThresholdSignature;
use crate::progress::Position;

/// Every validator takes a snapshot at each multiple of this height, which bounds the replay after a restart.
pub(crate) const SNAPSHOT_INTERVAL: u64 = 64;
/// Precedes the certificate in a stored snapshot. One without a certificate starts with its height instead.
const CERTIFICATE_PREFIX: &[u8] = b"gullwing-certified-snapshot-v1:";

/// What validators compare to agree on a snapshot.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SnapshotId {
    pub(crate) position: Position,
    pub(crate) length: u64,
    pub(crate) checksum: [u8; 32],
}

impl SnapshotId {
    /// Returns the message whose threshold signature certifies the snapshot. All chains share the group key.
    pub(crate) fn compute_message(&self, chain_id: &[u8; 32]) -> [u8; 32] {
        Sha256::hash(&[b"gullwing/v2/snapshot-id", chain_id, &self.compute_version_1_message()]).0
    }

    /// Returns the message that release 0.2.0 signed, which names no chain.
    pub(crate) fn compute_version_1_message(&self) -> [u8; 32] {
        Sha256::hash(&[b"gullwing/v1/snapshot-id", &borsh::to_vec(self).expect("a vector accepts every write")]).0
    }
}

#[derive(Debug, Clone)]
pub(crate) struct Snapshot {
    pub(crate) id: SnapshotId,
    /// The position, the state, and the SHA-256 of both.
    pub(crate) bytes: Bytes,
    pub(crate) certificate: Option<ThresholdSignature>,
}

fn compute_checksum(content: &[u8]) -> [u8; 32] {
    Sha256::hash(&[b"gullwing/v1/snapshot", content]).0
}

impl Snapshot {
    pub(crate) fn new(position: Position, state: &[u8]) -> Self {
        let mut bytes = borsh::to_vec(&position).expect("a vector accepts every write");
        bytes.extend_from_slice(state);
        let checksum = compute_checksum(&bytes);
        bytes.extend_from_slice(&checksum);
        Self {
            id: SnapshotId { position, length: bytes.len() as u64, checksum },
            bytes: bytes.into(),
            certificate: None,
        }
    }

    /// Verifies the checksum of `bytes`, and returns the snapshot and the state in it.
    pub(crate) fn decode(bytes: Bytes) -> io::Result<(Self, Bytes)> {
        let (mut content, &checksum) = bytes
            .split_last_chunk()
            .filter(|(content, checksum)| compute_checksum(content) == **checksum)
            .ok_or_else(|| io::Error::other("the snapshot does not match its checksum"))?;
        let position = Position::deserialize(&mut content)?;
        let state = bytes.slice_ref(content);
        Ok((
            Self { id: SnapshotId { position, length: bytes.len() as u64, checksum }, bytes, certificate: None },
            state,
        ))
    }

    pub(crate) fn encode_file(&self) -> Vec<u8> {
        match &self.certificate {
            Some(certificate) => [CERTIFICATE_PREFIX, certificate, &self.bytes].concat(),
            None => self.bytes.to_vec(),
        }
    }

    /// Like [`Self::decode`], for the result of [`Self::encode_file`].
    pub(crate) fn decode_file(bytes: Bytes) -> io::Result<(Self, Bytes)> {
        let Some((certificate, content)) = bytes.strip_prefix(CERTIFICATE_PREFIX).and_then(<[u8]>::split_first_chunk)
        else {
            return Self::decode(bytes);
        };
        let (snapshot, state) = Self::decode(bytes.slice_ref(content))?;
        Ok((Self { certificate: Some(*certificate), ..snapshot }, state))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn certifies_a_snapshot_for_one_chain_only() {
        let id = Snapshot::new(Position::default(), b"state").id;
        assert_ne!(id.compute_message(&[1; 32]), id.compute_message(&[2; 32]));
    }

    #[test]
    fn decodes_an_intact_snapshot_only() {
        let snapshot = Snapshot::new(Position { height: 64, view: 70, digest: [7; 32] }, b"state");
        let (decoded, state) = Snapshot::decode(snapshot.bytes.clone()).unwrap();
        assert_eq!((decoded.id, &state[..]), (snapshot.id, &b"state"[..]));
        for index in 0..snapshot.bytes.len() {
            let mut damaged = snapshot.bytes.to_vec();
            damaged[index] ^= 1;
            assert!(Snapshot::decode(damaged.into()).is_err());
            assert!(Snapshot::decode(snapshot.bytes.slice(..index)).is_err());
        }
    }
}
