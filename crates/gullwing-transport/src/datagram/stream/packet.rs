//! The plaintext of a stream's packets. `docs/protocol.md` has the layout.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// The longest bitmap in a packet with a payload.
pub(super) const MAX_SHARED_BITMAP_LENGTH: usize = 8;
/// The most bytes that a packet has beside one segment: an [`Acknowledgement`] and a [`PacketKind`].
pub const MAX_HEADER_LENGTH: usize = (2 + 2 + 1 + 1 + MAX_SHARED_BITMAP_LENGTH) + (1 + 2 + 2 + 2 + 2);
/// The delay of [`AcknowledgementMode::Delayed`].
pub(super) const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(25);
/// For how long a guard delays the acknowledgement of a request, and with it the corked frames, unless the client has
/// chosen another time. The response usually carries both.
pub const DEFAULT_RESPONSE_WAIT: Duration = Duration::from_millis(220);
/// The wait of a request whose timeout is seconds away. It bounds the delay of a lost request's retransmission.
pub const LONG_RESPONSE_WAIT: Duration = Duration::from_millis(600);
/// The longest time that a client chooses, when it expects queues.
pub const MAX_RESPONSE_WAIT: Duration = Duration::from_millis(1000);
const RESPONSE_WAIT_UNIT: Duration = Duration::from_millis(10);
/// The transfer of three segments at 32 kbit/s.
const MAX_SUCCESSOR_WAIT: Duration = Duration::from_secs(1);

/// Bit `i % 8` of byte `i / 8` is set if segment `first_missing_index + i` was received.
#[derive(Default)]
pub(super) struct Bitmap(pub Vec<u8>);

impl BorshSerialize for Bitmap {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0.len() as u8).serialize(writer)?;
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for Bitmap {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = vec![0; u8::deserialize_reader(reader)?.into()];
        reader.read_exact(&mut bytes).map(|()| Self(bytes))
    }
}

/// The segments that one end has received.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Acknowledgement {
    pub first_missing_index: u16,
    /// The latest that was received. It tells a retransmission from its original.
    pub transmission_id: u16,
    /// A wrapping count of the segments that were rebuilt from parity.
    pub recovered_count: u8,
    pub bitmap: Bitmap,
}

impl Acknowledgement {
    pub(super) fn contains(&self, index: u16) -> bool {
        let is_set = |bit: u16| self.bitmap.0.get(usize::from(bit / 8)).is_some_and(|byte| byte >> (bit % 8) & 1 == 1);
        index.checked_sub(self.first_missing_index).is_none_or(is_set)
    }
}

/// When the receiver of a segment acknowledges it, unless another of its packets does so earlier.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum AcknowledgementMode {
    Immediate,
    Delayed,
    /// With the next request. The segment ends a short flight of responses. The client notices the loss of a part of
    /// the flight by the other segments, and that of all of it by its request's timeout. The guard then repeats it.
    Implicit,
    /// Within this multiple of [`RESPONSE_WAIT_UNIT`]. The segment is part of a client's short flight of requests.
    WithResponse(u8),
    /// Within [`MAX_SUCCESSOR_WAIT`]. A later segment on a slow link will request the acknowledgement, or further late
    /// responses to a poll will share it.
    WithSuccessor,
    /// Like `Delayed`, unless the `Implicit` segment that follows it arrives first.
    BeforeImplicit,
}

impl AcknowledgementMode {
    pub(super) fn from_response_wait(wait: Duration) -> Self {
        Self::WithResponse(wait.min(MAX_RESPONSE_WAIT).div_duration_f32(RESPONSE_WAIT_UNIT).round() as u8)
    }

    pub(super) fn is_request(self) -> bool {
        matches!(self, Self::WithResponse(_))
    }

    pub(super) fn get_delay(self) -> Option<Duration> {
        match self {
            Self::Immediate => Some(Duration::ZERO),
            Self::Delayed | Self::BeforeImplicit => Some(ACKNOWLEDGEMENT_DELAY),
            Self::Implicit => None,
            Self::WithResponse(unit_count) => Some(MAX_RESPONSE_WAIT.min(RESPONSE_WAIT_UNIT * unit_count.into())),
            Self::WithSuccessor => Some(MAX_SUCCESSOR_WAIT),
        }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct SegmentHeader {
    pub index: u16,
    pub mode: AcknowledgementMode,
    /// The number of earlier segments in its parity group, if it has one.
    pub group_offset: Option<u8>,
}

/// `transmission_id` is a wrapping count of the packets that have one.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum PacketKind {
    Acknowledgement,
    /// The payload is the segment.
    Segment {
        transmission_id: u16,
        header: SegmentHeader,
    },
    Close,
    /// The payload is the parity of `segment_count` consecutive segments. It is acknowledged if one of them is missing.
    Parity {
        transmission_id: u16,
        first_index: u16,
        segment_count: u8,
    },
    /// Requests an acknowledgement.
    Probe {
        transmission_id: u16,
    },
}

/// The plaintext of a data packet.
pub struct StreamPacket {
    pub(super) acknowledgement: Acknowledgement,
    pub(super) kind: PacketKind,
    pub(super) payload: Bytes,
}

impl StreamPacket {
    /// Appends the encoding to `buffer`.
    pub fn encode(&self, buffer: &mut Vec<u8>) {
        (&self.acknowledgement, &self.kind).serialize(buffer).expect("a vector accepts every write");
        buffer.extend_from_slice(&self.payload);
    }
}
