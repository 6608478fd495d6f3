//! The wire format of the recovery channel.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::evidence::Evidence;
use crate::ThresholdSignature;
use crate::snapshot::SnapshotId;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Message {
    /// The nonce proves that a response was made after the request.
    Request {
        nonce: u128,
        request: Request,
    },
    Response {
        nonce: u128,
        response: Response,
    },
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Request {
    Report,
    Chunk { snapshot: SnapshotId, offset: u64 },
    Ping,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Response {
    Report(Box<Report>),
    Chunk(Option<Bytes>),
    Pong,
}

/// A peer's progress.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Report {
    pub(super) evidence: Evidence,
    pub(super) snapshot: Option<SnapshotId>,
    pub(super) snapshot_certificate: Option<ThresholdSignature>,
    /// The last finalization at or below `snapshot`, from which an archive can continue.
    pub(super) floor: Option<Bytes>,
    /// The last finalization of an applied block. In a restored backup, the blocks for `evidence` may be missing.
    pub(super) applied_finalization: Option<Bytes>,
}

#[cfg(test)]
mod tests {
    use proptest::prelude::{prop_assert, prop_assert_eq, proptest};
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn decodes_a_complete_message_only(nonce: u128, chunk: Option<Vec<u8>>, length: Index) {
            let response = Response::Chunk(chunk.map(Bytes::from));
            let bytes = borsh::to_vec(&Message::Response { nonce, response })?;
            prop_assert!(Message::try_from_slice(&bytes[..length.index(bytes.len())]).is_err());
            prop_assert_eq!(borsh::to_vec(&Message::try_from_slice(&bytes)?)?, bytes);
        }
    }
}
