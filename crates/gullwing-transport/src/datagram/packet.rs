//! The layout of a datagram.
//!
//! ```text
//! data:    session id (4) | packet number (4) | AES-256-GCM(received count (2) | cells) | tag (16)
//! control: zero (4) | session id (4) | message | zero padding, or a data packet after `Finish`
//! ```

use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::cell::MAX_CELL_LENGTH;

/// The session id, packet number, received count and tag.
const DATA_OVERHEAD_LENGTH: usize = 4 + 4 + 2 + 16;
/// The length of a data packet with the longest cell.
pub const MAX_DATAGRAM_LENGTH: usize = MAX_CELL_LENGTH + DATA_OVERHEAD_LENGTH;

/// Names a session in both directions. The initiator draws it at random.
pub(super) type SessionId = NonZeroU32;

/// Starts or ends a session. The first three carry the flights of a TLS handshake.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum ControlMessage {
    Hello(Vec<u8>),
    Accept(Vec<u8>),
    Finish(Vec<u8>),
    /// The sender does not have the session, or refuses to start it.
    Reset,
}

impl ControlMessage {
    /// Returns whether the datagram must have the maximum length. That proves that the path carries every cell, and
    /// makes no answer longer than its request.
    fn is_padded(&self) -> bool {
        matches!(self, Self::Hello(_) | Self::Accept(_))
    }

    pub(super) fn encode(&self, id: SessionId) -> Vec<u8> {
        let mut datagram = borsh::to_vec(&(0_u32, id, self)).expect("a vector accepts every write");
        if self.is_padded() {
            datagram.resize(MAX_DATAGRAM_LENGTH, 0);
        }
        datagram
    }
}

/// A received datagram.
pub(super) enum Packet<'a> {
    /// The session id and the bytes after it.
    Data(SessionId, &'a mut [u8]),
    /// The session id, the message and the bytes after it.
    Control(SessionId, ControlMessage, &'a mut [u8]),
}

impl<'a> Packet<'a> {
    pub(super) fn parse(datagram: &'a mut [u8]) -> Option<Self> {
        let is_padded = datagram.len() == MAX_DATAGRAM_LENGTH;
        let (id, body) = datagram.split_first_chunk_mut()?;
        if let Some(id) = SessionId::new(u32::from_le_bytes(*id)) {
            return Some(Self::Data(id, body));
        }
        let mut rest = &*body;
        let (id, message) = <(SessionId, ControlMessage)>::deserialize(&mut rest).ok()?;
        let rest_offset = body.len() - rest.len();
        (is_padded || !message.is_padded()).then(|| Self::Control(id, message, &mut body[rest_offset..]))
    }
}

/// Splits `frames`, in order, into groups that each fit one data packet.
pub(super) fn group_frames(mut frames: &[Bytes]) -> impl Iterator<Item = &[Bytes]> {
    std::iter::from_fn(move || {
        let mut length = 0;
        let fitting_frames = frames.iter().take_while(|frame| {
            length += frame.len();
            length <= MAX_CELL_LENGTH
        });
        frames.split_off(..fitting_frames.count().max(1))
    })
}
