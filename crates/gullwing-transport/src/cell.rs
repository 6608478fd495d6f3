//! The frames of the message path, and the content of the middle's onion layer.
//!
//! ```text
//! client --ToGuard--> guard --ToMiddle--> middle --ToDestination--> storage relay or issuer
//! client <-FromGuard- guard <-FromMiddle- middle <-FromDestination-
//! ```

mod relay_set;

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf as _, Bytes};
use gullwing_protocol::directory::{IssuerIndex, RelayIndex};
use gullwing_protocol::time::Timestamp;

pub use self::relay_set::RelaySet;

/// The longest encoded [`Cell`]. With a session's header it fits a 1,406-byte datagram.
pub const MAX_CELL_LENGTH: usize = 1374;

/// The offset of the onion layer in an encoded [`Cell::ToGuard`].
pub(crate) const MAX_LAYER_OFFSET: usize = 17;
/// Its offsets in a response, in a request between relays, and in a client's request.
const LAYER_OFFSETS: [usize; 3] = [RESPONSE_LAYER_OFFSET, 13, MAX_LAYER_OFFSET];
const RESPONSE_LAYER_OFFSET: usize = 14;

/// The most bytes in a [`Cell::DirectoryChunk`] or [`Cell::Peer`].
pub const MAX_CHUNK_LENGTH: usize = 1344;

/// The longest encoded [`Cell::Status`] that a relay sends.
pub const MAX_STATUS_LENGTH: usize = (1 + 8 + 8 + 2 + 4) + RelaySet::MAX_LENGTH;

/// The time without a request or response that ends a client's session. A guard admits or refuses a session as a
/// whole, and always admits the first one of a connection.
pub const SESSION_IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// Names a circuit on one hop. The end nearer to the client draws it at random, so that tags on different
/// hops or circuits cannot be related. A response carries the tag of its request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct CircuitTag(pub u64);

/// The node at which an end-to-end channel ends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Destination {
    /// A storage relay.
    Relay(RelayIndex),
    /// A token issuer.
    Issuer(IssuerIndex),
}

/// The reason that a request did not reach the end of its channel.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum ForwardFailure {
    /// A hop is not in the relay's directory, its class does not have the role, or its link cannot be opened.
    #[error("the next hop is unreachable")]
    Unreachable,
    /// A queue or rate limit is reached.
    #[error("the relay is overloaded")]
    Overloaded,
    /// The guard is overloaded, and forwards no cell of this session. Only the guard itself reports this.
    #[error("the guard did not admit the session")]
    NotAdmitted(Congestion),
}

/// A guard's advice to a client that it refuses.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Congestion {
    /// A retry is likely to be admitted.
    #[error("the guard is busy")]
    Mild,
    /// Only an operation for which a user waits should be retried.
    #[error("the guard is overloaded")]
    Severe,
}

impl From<Congestion> for io::Error {
    fn from(congestion: Congestion) -> Self {
        Self::new(io::ErrorKind::ResourceBusy, congestion)
    }
}

/// One frame of a [`crate::link::LinkProtocol::Cells`] link.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Cell {
    /// A request, from the client to its guard.
    ToGuard {
        /// The circuit.
        tag: CircuitTag,
        /// The next hop.
        middle: RelayIndex,
        /// The middle's layer, which holds a list of [`Forward`].
        layer: Bytes,
    },
    /// A request, from the guard to the middle.
    ToMiddle {
        /// The circuit.
        tag: CircuitTag,
        /// The middle's layer.
        layer: Bytes,
    },
    /// A request, from the middle to a storage relay or issuer.
    ToDestination {
        /// The circuit.
        tag: CircuitTag,
        /// The destination's layer, which holds a request.
        layer: Bytes,
    },
    /// A response, from a storage relay or issuer to the middle.
    FromDestination {
        /// The circuit.
        tag: CircuitTag,
        /// The destination's layer, which holds the request's sequence number and a response, or the refusal of
        /// a destination that did not open the request.
        layer: Result<Bytes, ForwardFailure>,
    },
    /// A response, from the middle to the guard.
    FromMiddle {
        /// The circuit.
        tag: CircuitTag,
        /// The middle's layer, which holds a list of [`Reply`], or the middle's refusal.
        layer: Result<Bytes, ForwardFailure>,
    },
    /// A response, from the guard to the client.
    FromGuard {
        /// The circuit.
        tag: CircuitTag,
        /// The middle's layer, or the guard's or middle's refusal.
        layer: Result<Bytes, ForwardFailure>,
    },
    /// Asks a relay or issuer for a [`Cell::Status`]. It also probes a silent link.
    StatusRequest,
    /// A relay's view of the network. It is also the greeting of every link from a client.
    Status {
        /// Its calendar time.
        time: Timestamp,
        /// The newest directory version that it can serve.
        directory_version: u64,
        /// For how long cells currently wait in it, so that a client does not mistake slow relays for silent ones.
        queueing_delay_ms: u16,
        /// Its next hops that have stopped answering it.
        silent_relays: RelaySet,
    },
    /// Asks a relay for the update from the requester's directory to its own.
    DirectoryRequest {
        /// The update covers the changes after this time. It may be earlier than the timestamp of the
        /// requester's directory, which could otherwise identify the requester.
        since: Timestamp,
        /// The index of the first chunk to send.
        first_chunk_index: u16,
    },
    /// Part of an encoded directory update.
    DirectoryChunk {
        /// The version that the update leads to.
        version: u64,
        /// The index of this chunk.
        chunk_index: u16,
        /// The number of chunks in the update. Zero if the relay has no certified version.
        chunk_count: u16,
        /// At most [`MAX_CHUNK_LENGTH`] bytes.
        bytes: Bytes,
    },
    /// Anti-entropy or repair between two storage relays. At most [`MAX_CHUNK_LENGTH`] bytes.
    Peer(Bytes),
    /// Relays that did not respond to the sender's scheduled probes. The receiver probes them itself.
    FailureHint(RelaySet),
}

impl Cell {
    /// Returns the frame that carries this cell.
    pub fn encode(&self) -> Bytes {
        let mut frame = Vec::with_capacity(borsh::object_length(self).expect("a cell's length fits usize"));
        self.serialize(&mut frame).expect("a vector accepts every write");
        frame.into()
    }

    /// Parses a frame.
    pub fn decode(frame: &[u8]) -> io::Result<Self> {
        borsh::from_slice(frame)
    }

    fn get_layer_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::ToGuard { layer, .. } | Self::ToMiddle { layer, .. } | Self::ToDestination { layer, .. } => {
                Some(layer)
            }
            Self::FromDestination { layer, .. } | Self::FromMiddle { layer, .. } | Self::FromGuard { layer, .. } => {
                layer.as_mut().ok()
            }
            _ => None,
        }
    }

    /// Like [`Self::encode`], but reuses the buffer of an onion layer. A new buffer would miss the CPU cache.
    pub fn into_frame(mut self) -> Bytes {
        let Some(layer) = self.get_layer_mut().map(std::mem::take) else { return self.encode() };
        let mut header = io::Cursor::new([0; MAX_LAYER_OFFSET]);
        self.serialize(&mut header).expect("every header fits MAX_LAYER_OFFSET");
        let (layer_offset, mut header) = (header.position() as usize, header.into_inner());
        header[layer_offset - size_of::<u32>()..layer_offset].copy_from_slice(&(layer.len() as u32).to_le_bytes());
        let mut frame = Vec::from(layer);
        frame.reserve_exact(layer_offset);
        frame.splice(..0, header[..layer_offset].iter().copied());
        // The layer may have been the last part of a large receive buffer.
        frame.shrink_to(MAX_CELL_LENGTH);
        frame.into()
    }

    /// Like [`Self::decode`], but an onion layer keeps the buffer of `frame`.
    pub fn from_frame(mut frame: Bytes) -> io::Result<Self> {
        for layer_offset in LAYER_OFFSETS {
            if let Some(mut cell) = Self::decode_header(&frame, layer_offset)
                && let Some(layer) = cell.get_layer_mut().filter(|layer| layer.is_empty())
            {
                frame.advance(layer_offset);
                *layer = frame;
                return Ok(cell);
            }
        }
        Self::decode(&frame)
    }

    /// Parses the first cell of `packet` and removes it. An onion layer gets a buffer with room for the next header.
    pub(crate) fn read_from_packet(packet: &mut &[u8]) -> io::Result<Self> {
        let header = packet.get(..RESPONSE_LAYER_OFFSET).filter(|header| Self::is_relay_response(header));
        // The tag of `Ok` precedes the layer's length.
        let Some(([.., 1], layer_length)) = header.and_then(<[u8]>::split_last_chunk) else {
            return Self::deserialize(packet);
        };
        let length = RESPONSE_LAYER_OFFSET.saturating_add(u32::from_le_bytes(*layer_length) as usize);
        Self::from_frame(Bytes::copy_from_slice(packet.split_off(..length).ok_or(io::ErrorKind::UnexpectedEof)?))
    }

    /// Returns whether `frame` encodes a [`Cell::FromDestination`] or a [`Cell::FromMiddle`].
    pub(crate) fn is_relay_response(frame: &[u8]) -> bool {
        matches!(frame, [3 | 4, ..])
    }

    /// Parses `frame` without the bytes from `layer_offset` on, if their count precedes them.
    fn decode_header(frame: &[u8], layer_offset: usize) -> Option<Self> {
        let (fields, layer_length) = frame.get(..layer_offset)?.split_last_chunk()?;
        if u32::from_le_bytes(*layer_length) as usize != frame.len() - layer_offset {
            return None;
        }
        let mut header = [0; MAX_LAYER_OFFSET];
        header[..fields.len()].copy_from_slice(fields);
        Self::decode(&header[..layer_offset]).ok()
    }
}

/// One entry of a request to the middle, which sends `layer` on to `destination`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Forward {
    /// The next hop.
    pub destination: Destination,
    /// The destination's layer.
    pub layer: Bytes,
}

/// One entry of a response from the middle.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reply {
    /// The node that answered, or that the middle could not reach.
    pub destination: Destination,
    /// The destination's layer.
    pub layer: Result<Bytes, ForwardFailure>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_the_cells_of_a_packet_and_refuses_a_truncated_one() {
        let (tag, layer) = (CircuitTag(7), Bytes::from_static(&[1; 56]));
        let cells = [
            (Cell::FromMiddle { tag, layer: Err(ForwardFailure::Overloaded) }, true),
            (Cell::ToDestination { tag, layer: layer.clone() }, false),
            (Cell::FromGuard { tag, layer: Ok(layer.clone()) }, false),
            (Cell::FromDestination { tag, layer: Ok(layer) }, true),
        ];
        let frames = cells.each_ref().map(|(cell, _)| cell.encode());
        let mut packet = &*[&frames.concat(), &frames[3][..69]].concat();
        for (cell, is_response) in cells {
            assert_eq!(Cell::is_relay_response(&cell.encode()), is_response);
            assert_eq!(Cell::read_from_packet(&mut packet).unwrap(), cell);
        }
        assert_eq!(Cell::read_from_packet(&mut packet).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
