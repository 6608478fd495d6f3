//! The frames of the message path, and the content of the middle's onion layer.
//!
//! ```text
//! client --ToGuard--> guard --ToMiddle--> middle --ToDestination--> storage relay or issuer
//! client <-FromGuard- guard <-FromMiddle- middle <-FromDestination-
//! ```

mod arena;
mod chain;
mod relay_set;

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf as _, Bytes};
use gullwing_protocol::directory::{IssuerIndex, RelayIndex};
use gullwing_protocol::directory_page::PageQuery;
use gullwing_protocol::revocation_log::{LogSuffix, SegmentQuery};
use gullwing_protocol::time::Timestamp;

pub use self::arena::FrameArena;
pub use self::chain::{Chain, ChainEntry, MAX_CHAIN_LENGTH};
pub use self::relay_set::RelaySet;

/// The longest encoded [`Cell`]. With a session's header it fits a 1,406-byte datagram.
pub const MAX_CELL_LENGTH: usize = 1374;

/// The most bytes in a [`Cell::DirectoryChunk`] or [`Cell::Peer`].
pub const MAX_CHUNK_LENGTH: usize = 1344;

/// The longest greeting that arrives with a datagram handshake. Any [`Cell::Status`] without revocation entries fits.
pub const MAX_GREETING_LENGTH: usize = 582;

/// The most entries of the revocation log in a [`Cell::Status`] or [`Cell::Suffix`].
pub const MAX_SUFFIX_ENTRY_COUNT: usize = 20;

/// The time without a request or response that ends a client's session. A guard admits or refuses a session as a
/// whole, and always admits the first one of a connection.
pub const SESSION_IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// The age of a connection's last status from which a request gets a [`Cell::StatusUpdate`].
pub const STATUS_LIFETIME: Duration = Duration::from_secs(10);
/// The limit of a [`ForwardFailure::Late`]. A chain that returns later is better repeated.
pub const MAX_CHAIN_ALLOWANCE: Duration = Duration::from_millis(800);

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
    /// A middle's notice, under its own index: the chain has not returned, and others have recently been this late.
    #[error("the chain is late: allowance_ms={allowance_ms}")]
    Late {
        /// By how much the client extends the chain's timeout, up to [`MAX_CHAIN_ALLOWANCE`].
        allowance_ms: u16,
    },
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
        /// The middle's layer, which holds a list of [`ResponseEntry`], or the middle's refusal.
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
        /// In a greeting, the content of a [`Cell::Suffix`].
        revocations: Option<Box<LogSuffix>>,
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
    /// Asks a relay for one page of the changes to its directory.
    PageRequest {
        /// Tells the response from late chunks of other pages.
        request_id: u32,
        /// The page.
        query: PageQuery,
        /// The approximate length of the page, in bytes.
        length: u16,
        /// The index of the first chunk to send.
        first_chunk_index: u16,
    },
    /// Part of an encoded page. The other fields are those of a [`Cell::DirectoryChunk`].
    PageChunk {
        /// That of the request.
        request_id: u32,
        /// The version from which the page was computed.
        version: u64,
        /// The index of this chunk.
        chunk_index: u16,
        /// The number of chunks in the page.
        chunk_count: u16,
        /// At most [`MAX_CHUNK_LENGTH`] bytes.
        bytes: Bytes,
    },
    /// Asks a relay for a [`Cell::Suffix`].
    SuffixRequest,
    /// The end of a relay's revocation log, or `None` if it has no certified one.
    Suffix(Option<Box<LogSuffix>>),
    /// Asks a relay for earlier entries of the revocation log. Answered by the [`Cell::PageChunk`]s of an optional
    /// segment.
    SegmentRequest {
        /// Tells the response from late chunks of other pages.
        request_id: u32,
        /// The entries.
        query: SegmentQuery,
        /// The index of the first chunk to send.
        first_chunk_index: u16,
    },
    /// Ignored. It lets a guard send its whole greeting to a resumed session whose address is not validated.
    Padding(Bytes),
    /// A guard's unrequested [`Cell::Status`]. It precedes the response to a request if the connection's last status is
    /// older than [`STATUS_LIFETIME`], or no longer describes the guard's delay or silent relays. It answers no probe.
    StatusUpdate {
        /// The guard's calendar time when the request arrived.
        time: Timestamp,
        /// As in a [`Cell::Status`].
        directory_version: u64,
        /// As in a [`Cell::Status`].
        queueing_delay_ms: u16,
        /// As in a [`Cell::Status`].
        silent_relays: RelaySet,
    },
    /// A [`Cell::ToDestination`] of a chain, from its middle or its previous relay.
    ToChain {
        /// The middle's tag.
        tag: CircuitTag,
        /// The receiver's layer.
        layer: Bytes,
        /// The layers of the other relays.
        chain: Box<Chain>,
    },
    /// The short responses that a chain has collected, to its middle.
    FromChain {
        /// The middle's tag.
        tag: CircuitTag,
        /// The sender can have altered those of other relays, which only the client can tell.
        responses: Vec<ChainEntry>,
    },
    /// Asks a guard for a [`Cell::DirectoryPush`] if it has a newer version, now and before each later status.
    DirectorySubscription {
        /// As in a [`Cell::DirectoryRequest`].
        since: Timestamp,
    },
    /// The changes since the subscription or the last push, or `None` if they exceed one cell.
    DirectoryPush(Option<Box<PushedUpdate>>),
}

/// A directory update that fits one cell.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PushedUpdate {
    /// It applies to any directory with at least this timestamp.
    pub since: Timestamp,
    /// The version that it leads to.
    pub version: u64,
    /// At most [`MAX_CHUNK_LENGTH`] bytes.
    pub bytes: Bytes,
}

impl Cell {
    /// The first bytes of the frames of [`Cell::ToChain`] and [`Cell::FromChain`].
    pub(crate) const TO_CHAIN_INDEX: u8 = 19;
    pub(crate) const FROM_CHAIN_INDEX: u8 = 20;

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

    /// Like [`Self::decode`], but an onion layer shares the buffer of `frame`.
    pub fn from_frame(mut frame: Bytes) -> io::Result<Self> {
        let cell = Self::read_from_packet(&mut frame)?;
        if frame.is_empty() {
            return Ok(cell);
        }
        Err(io::Error::new(io::ErrorKind::InvalidData, format!("{} bytes follow the cell", frame.len())))
    }

    /// Parses the first cell of `packet` and removes it. An onion layer shares the buffer of `packet`.
    pub(crate) fn read_from_packet(packet: &mut Bytes) -> io::Result<Self> {
        let mut rest = &packet[..];
        let read_layer = |rest: &mut &[u8]| {
            let length = u32::deserialize(rest)? as usize;
            io::Result::Ok(packet.slice_ref(rest.split_off(..length).ok_or(io::ErrorKind::UnexpectedEof)?))
        };
        let read_result = |rest: &mut &[u8]| match bool::deserialize(rest)? {
            true => read_layer(rest).map(Ok),
            false => ForwardFailure::deserialize(rest).map(Err),
        };
        let reader = &mut rest;
        let cell = match reader {
            [0..=5, ..] => match <(u8, CircuitTag)>::deserialize(reader)? {
                (0, tag) => Self::ToGuard { tag, middle: RelayIndex::deserialize(reader)?, layer: read_layer(reader)? },
                (1, tag) => Self::ToMiddle { tag, layer: read_layer(reader)? },
                (2, tag) => Self::ToDestination { tag, layer: read_layer(reader)? },
                (3, tag) => Self::FromDestination { tag, layer: read_result(reader)? },
                (4, tag) => Self::FromMiddle { tag, layer: read_result(reader)? },
                (_, tag) => Self::FromGuard { tag, layer: read_result(reader)? },
            },
            _ => Self::deserialize(reader)?,
        };
        packet.advance(packet.len() - rest.len());
        Ok(cell)
    }

    /// Returns whether `frame` encodes a request for the directory or the log, which waits briefly for a circuit's.
    pub(crate) fn is_deferrable_request(frame: &[u8]) -> bool {
        frame.len() <= 16
            && matches!(
                Self::decode(frame),
                Ok(Self::DirectoryRequest { .. } | Self::DirectorySubscription { .. } | Self::SegmentRequest { .. })
            )
    }

    /// Returns whether `frame` encodes a [`Cell::FromMiddle`].
    pub(crate) fn is_middle_response(frame: &[u8]) -> bool {
        matches!(frame, [4, ..])
    }
}

/// One entry of a request to the middle, which sends `layer` on to `destination`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Forward {
    /// The next hop.
    pub destination: Destination,
    /// Whether it may travel in a [`Chain`] with the other such entries of its cell. Ignored for an issuer.
    pub is_chained: bool,
    /// Whether it is sent only if a relay of that chain has a fragment. It is dropped without a chain.
    pub is_conditional: bool,
    /// The destination's layer.
    pub layer: Bytes,
}

/// The encoding of the first two fields of a [`Forward`]. A put leaves no byte for a flag.
#[derive(BorshSerialize, BorshDeserialize)]
enum NextHop {
    Relay(RelayIndex),
    Issuer(IssuerIndex),
    ChainedRelay(RelayIndex),
    ConditionalRelay(RelayIndex),
}

impl Forward {
    /// Returns an entry that is not chained.
    pub fn new(destination: Destination, layer: Bytes) -> Self {
        Self { destination, is_chained: false, is_conditional: false, layer }
    }
}

impl BorshSerialize for Forward {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let next_hop = match self.destination {
            Destination::Relay(relay) if self.is_conditional => NextHop::ConditionalRelay(relay),
            Destination::Relay(relay) if self.is_chained => NextHop::ChainedRelay(relay),
            Destination::Relay(relay) => NextHop::Relay(relay),
            Destination::Issuer(issuer) => NextHop::Issuer(issuer),
        };
        (next_hop, &self.layer).serialize(writer)
    }
}

impl BorshDeserialize for Forward {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match BorshDeserialize::deserialize_reader(reader)? {
            (NextHop::Relay(relay), layer) => Self::new(Destination::Relay(relay), layer),
            (NextHop::Issuer(issuer), layer) => Self::new(Destination::Issuer(issuer), layer),
            (NextHop::ChainedRelay(relay), layer) => {
                Self { is_chained: true, ..Self::new(Destination::Relay(relay), layer) }
            }
            (NextHop::ConditionalRelay(relay), layer) => {
                Self { is_conditional: true, ..Self::new(Destination::Relay(relay), layer) }
            }
        })
    }
}

/// One entry of a response from the middle.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ResponseEntry {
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
        let entries = vec![ChainEntry { relay: RelayIndex(2), layer: layer.clone() }];
        let chain = Box::new(Chain::new(RelayIndex(1), entries.clone()));
        let cells = [
            (Cell::FromMiddle { tag, layer: Err(ForwardFailure::Overloaded) }, true),
            (Cell::ToDestination { tag, layer: layer.clone() }, false),
            (Cell::FromGuard { tag, layer: Ok(layer.clone()) }, false),
            (Cell::FromDestination { tag, layer: Ok(layer.clone()) }, false),
            (Cell::ToChain { tag, layer, chain }, false),
            (Cell::FromChain { tag, responses: entries }, false),
        ];
        let frames = cells.each_ref().map(|(cell, _)| cell.encode());
        let mut packet = Bytes::from([&frames.concat(), &frames[3][..69]].concat());
        for (cell, is_response) in cells {
            assert_eq!(Cell::is_middle_response(&cell.encode()), is_response);
            assert_eq!(Cell::read_from_packet(&mut packet).unwrap(), cell);
        }
        assert_eq!(Cell::read_from_packet(&mut packet).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
