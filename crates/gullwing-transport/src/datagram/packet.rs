//! The layout of a datagram.
//!
//! ```text
//! data:    session id (4) | packet number (4) | AES-256-GCM(content) | tag (16)
//! control: zero (4) | session id (4) | message | zero padding, or a data packet after `ClientFinish` or `ClientResume`
//! ```
//!
//! Between relays the content is a header (8) and cells. With a client it is a [`super::stream`] packet.

use std::num::NonZeroU32;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::ticket::{AddressProof, Nonce, TicketId};
use crate::cell::{Congestion, MAX_CELL_LENGTH};

/// The session id, packet number and tag.
pub(super) const SEALING_OVERHEAD_LENGTH: usize = 4 + 4 + 16;
/// The length of a data packet with the longest cell.
pub const MAX_DATAGRAM_LENGTH: usize = SEALING_OVERHEAD_LENGTH + super::session::HEADER_LENGTH + MAX_CELL_LENGTH;
/// The longest datagram to or from a client. It fits IPv6's minimum MTU, since a mobile network's is often lower than
/// a cell needs.
pub const MAX_CLIENT_DATAGRAM_LENGTH: usize = 1232;
/// A third of the guard's flight with the longest status.
pub(super) const CLIENT_HELLO_LENGTH: usize = 219;
/// The most hellos that a client sends, and that a guard answers, for one session.
pub(super) const MAX_HELLO_COUNT: u8 = 8;

pub(super) type Cookie = [u8; 32];

/// Names a session in both directions. The initiator draws it at random.
pub(super) type SessionId = NonZeroU32;

/// Starts or ends a session. The first two carry the flights of a handshake between relays.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum ControlMessage {
    Hello(Vec<u8>),
    Accept(Vec<u8>),
    /// The sender does not have the session, or refuses to start it.
    Reset,
    /// The flights between a client and its guard. The guard repeats `attempt_index`, so that the client measures
    /// the round-trip time despite retransmissions.
    ClientHello {
        attempt_index: u8,
        cookie: Option<Cookie>,
        flight: Vec<u8>,
    },
    ClientAccept {
        attempt_index: u8,
        flight: Vec<u8>,
    },
    /// Precedes the client's data packets until the guard has answered one.
    ClientFinish {
        round_trip_ms: u16,
    },
    /// The guard has too many unfinished handshakes, and accepts the hello only with this cookie.
    Retry(Cookie),
    /// The guard does not admit the client.
    Refuse(Congestion),
    /// Replaces the handshake, and precedes data packets like `ClientFinish`.
    ClientResume {
        ticket_id: TicketId,
        nonce: Nonce,
        address_proof: AddressProof,
        round_trip_ms: u16,
    },
}

impl ControlMessage {
    /// Returns the length to which the datagram is padded, which bounds amplification. Between relays it also proves
    /// that the path carries every cell.
    fn get_min_length(&self) -> usize {
        match self {
            Self::Hello(_) | Self::Accept(_) => MAX_DATAGRAM_LENGTH,
            Self::ClientHello { .. } => CLIENT_HELLO_LENGTH,
            _ => 0,
        }
    }

    /// Returns the length of the datagram.
    fn get_length(&self) -> usize {
        let message_length = borsh::object_length(self).expect("a message's length fits usize");
        self.get_min_length().max(2 * size_of::<SessionId>() + message_length)
    }

    pub(super) fn encode(&self, id: SessionId) -> Vec<u8> {
        let mut datagram = vec![0; self.get_length()];
        (0_u32, id, self).serialize(&mut datagram.as_mut_slice()).expect("the datagram has the encoded length");
        datagram
    }
}

/// A received datagram.
pub(super) enum Packet {
    /// The session id and the offset of the bytes after it.
    Data(SessionId, usize),
    /// The session id, the message and the offset of the bytes after it.
    Control(SessionId, ControlMessage, usize),
}

impl Packet {
    pub(super) fn parse(datagram: &[u8]) -> Option<Self> {
        let (id, mut rest) = datagram.split_first_chunk()?;
        if let Some(id) = SessionId::new(u32::from_le_bytes(*id)) {
            return Some(Self::Data(id, size_of::<SessionId>()));
        }
        let (id, message) = <(SessionId, ControlMessage)>::deserialize(&mut rest).ok()?;
        (datagram.len() >= message.get_min_length()).then(|| Self::Control(id, message, datagram.len() - rest.len()))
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
