//! The content of a peer cell: a header, then requests and responses of any groups until the end of the cell.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::Manifest;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::tombstone::Tombstone;
use gullwing_transport::cell::MAX_CHUNK_LENGTH;

use super::hint_table::AddressTag;
use crate::store::{Digest, EnvelopeKey, Grant, GroupId, Inventory, InventoryEntry, KeyRange, TokenPrefix};

const WIRE_VERSION: u8 = 5;
/// The most entries in a [`Response::Fragments`].
pub const MAX_LISTED_FRAGMENTS: usize = 94;
/// The most entries in a [`Response::Tombstones`].
pub const MAX_LISTED_TOMBSTONES: usize = 13;

/// The state of a packet's sender.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The version of its directory.
    pub directory_version: u64,
    /// Whether it is handing its fragments over.
    pub is_retiring: bool,
    /// The version of its store.
    pub store_version: u32,
    /// The highest `store_version` that it has had from the receiver.
    pub receiver_store_version: u32,
}

/// One entry of a packet.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// An idempotent request about one group.
    Request {
        /// Identifies the request among those of its sender.
        id: u32,
        /// The group, of which the sender must be a member.
        group: GroupId,
        /// The operation.
        request: Request,
    },
    /// The response to a request.
    Response {
        /// The request's id.
        id: u32,
        /// The result.
        response: Response,
    },
}

/// An operation on one group.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// Answered by [`Response::Summary`].
    GetSummary,
    /// Answered by [`Response::Digests`] of the parts of the range.
    SplitRange(Inventory, KeyRange),
    /// Answered by [`Response::Fragments`].
    ListFragments(KeyRange),
    /// Answered by [`Response::Tombstones`], with replicated tombstones only.
    ListTombstones(KeyRange),
    /// Answered by [`Response::Tombstones`], with uncorroborated tombstones too.
    FindTombstones(Vec<TokenPrefix>),
    /// Answered by [`Response::Holding`] if the relay has a fragment of the envelope, else by the
    /// [`Response::Tombstones`] of its token.
    ProbeEnvelope(EnvelopeKey),
    /// Answered by [`Response::Manifest`].
    GetManifest(EnvelopeKey),
    /// Answered by [`Response::Term`].
    GetTerm(TermRequest),
    /// Asks for a round, because the receiver may have something to rebuild or fetch. Answered by
    /// [`Response::Accepted`].
    StartRound {
        /// Whether to list every range, whatever the digests say.
        is_exhaustive: bool,
    },
    /// Reports that the sender, which is not among the first n relays, has new fragments of these mailboxes, or of
    /// unspecified ones. Answered by [`Response::Accepted`].
    AddHint(Option<Vec<AddressTag>>),
    /// Asks for the hints that the sender, which is among the first n relays, may have lost in a restart. Answered by
    /// [`Response::Hints`].
    ListHints,
    /// Answered by [`Response::Accepted`] if the relay holds each envelope, and has seen it with fewer indexes than a
    /// saved one could have had.
    CheckAbandonedSeals(Vec<EnvelopeKey>),
    /// Like [`Self::GetSummary`], for a round after which the sender asks the receiver for one if that is needed.
    StartTurn,
}

/// The request for one helper's masked term.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TermRequest {
    /// The envelope.
    pub key: EnvelopeKey,
    /// The index to rebuild.
    pub missing_index: u8,
    /// The k helpers, each with its fragment index.
    pub helpers: Vec<(RelayIndex, u8)>,
    /// Random for each attempt.
    pub nonce: [u8; 16],
    /// Whether the requester needs the index even if another member claims it. That claim may be false, so a helper
    /// then refuses only if no index at all is missing.
    pub overrides_claims: bool,
    /// Whether the helper only shows that it would answer: it makes every check and a commit, but records no grant,
    /// and returns zeros in place of its term.
    pub is_dry_run: bool,
}

/// An index that an envelope has lacked for several rounds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Gap {
    /// The envelope.
    pub key: EnvelopeKey,
    /// The fragment index.
    pub index: u8,
}

/// What a relay stores of one group.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    /// The digest of [`Inventory::Fragments`].
    pub fragments: Digest,
    /// The digest of [`Inventory::Tombstones`].
    pub tombstones: Digest,
    /// The members that have repeatedly failed this relay's audits, or have claimed a gap.
    #[borsh(serialize_with = "write_short_list", deserialize_with = "read_short_list")]
    pub suspects: Vec<RelayIndex>,
    /// A sample of the indexes that the relay's envelopes lack.
    #[borsh(serialize_with = "write_short_list", deserialize_with = "read_short_list")]
    pub gaps: Vec<Gap>,
    /// Whether the relay may have further fragments, which its disk cannot read now.
    pub has_unreadable_fragments: bool,
    /// Whether it may have lost fragments of the group since `repair_time`.
    pub has_unrepaired_loss: bool,
    /// The directory time up to which it knows the members' departures to be repaired.
    pub repair_time: Option<Timestamp>,
    /// Whether it skips its periodic rounds while the turns of the first n relays reach it.
    pub relies_on_turns: bool,
}

/// Writes the first 255 of `items` after a length of one byte. Most messages are summaries, whose lists are usually empty.
fn write_short_list<T: BorshSerialize>(items: &[T], writer: &mut impl io::Write) -> io::Result<()> {
    let length = u8::try_from(items.len()).unwrap_or(u8::MAX);
    length.serialize(writer)?;
    items[..length.into()].iter().try_for_each(|item| item.serialize(writer))
}

fn read_short_list<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    (0..u8::deserialize_reader(reader)?).map(|_| T::deserialize_reader(reader)).collect()
}

/// The result of a [`Request`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Response {
    /// The requester is not a member in the relay's directory, or may not have what it asked for.
    Refused,
    /// The request has had its effect, or its statement holds.
    Accepted,
    /// The digests of the whole group.
    Summary(Summary),
    /// One digest for each part of [`KeyRange::split`].
    Digests(Box<[Digest; KeyRange::FAN_OUT]>),
    /// The first [`MAX_LISTED_FRAGMENTS`] envelopes of the range.
    Fragments(Vec<InventoryEntry>),
    /// At most [`MAX_LISTED_TOMBSTONES`].
    Tombstones(Vec<Tombstone>),
    /// The relay has a fragment of the envelope.
    Holding {
        /// The index for which the relay counts.
        index: u8,
        /// Bit i is set if it stores index i.
        index_mask: u16,
        /// The envelope's grants that the relay has recorded.
        grants: Vec<Grant>,
        /// Those that it is considering, and may refuse.
        tentative_grants: Vec<Grant>,
        /// Bit i is set while it refuses index i to all requesters but one.
        reserved_mask: u16,
    },
    /// The manifest of the relay's fragment.
    Manifest(Box<Manifest>),
    /// A masked term, as long as a shard.
    Term(Vec<u8>),
    /// The mailboxes of all the relay's displaced fragments, or `None` for unspecified ones.
    Hints(Option<Vec<AddressTag>>),
}

/// Packs encoded messages, in order, into packets of at most [`MAX_CHUNK_LENGTH`] bytes.
pub fn encode_packets(header: Header, encoded_messages: &[Vec<u8>]) -> Vec<Bytes> {
    let mut packets: Vec<Vec<u8>> = Vec::new();
    for message in encoded_messages {
        match packets.last_mut().filter(|packet| packet.len() + message.len() <= MAX_CHUNK_LENGTH) {
            Some(packet) => packet.extend_from_slice(message),
            None => packets.push([encode_value(&(WIRE_VERSION, header)).as_slice(), message].concat()),
        }
    }
    packets.into_iter().map(Bytes::from).collect()
}

/// Parses a packet.
pub fn decode_packet(mut packet: &[u8]) -> io::Result<(Header, Vec<Message>)> {
    let version = u8::deserialize(&mut packet)?;
    if version != WIRE_VERSION {
        return Err(io::Error::new(
            io::ErrorKind::Unsupported,
            format!("peer packet has version {version}, expected {WIRE_VERSION}; all relays must run the same release"),
        ));
    }
    let header = Header::deserialize(&mut packet)?;
    let mut messages = Vec::new();
    while !packet.is_empty() {
        messages.push(Message::deserialize(&mut packet)?);
    }
    Ok((header, messages))
}
