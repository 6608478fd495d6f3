//! The body of a control message.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::coding::Coding;
use crate::hash::encode_value;
use crate::message::{MessageId, MessageReference, StreamId};

/// The bytes of a body's capacity that stay free for the route and the header's lists.
const RESERVED_LENGTH: usize = 512;
const ENCODED_LENGTH: usize = 32;

/// States that the store of a recovered sender has the messages of a closed stream up to `last_message`, so that no
/// thief has written them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VouchedStream {
    /// The closed stream.
    pub stream_id: StreamId,
    /// Its last message in that store.
    pub last_message: MessageReference,
    /// The recipient has confirmed each saved message up to this number, so it has seen any other one with such a number.
    pub confirmed_sequence: u32,
    /// The fingerprints of the messages before `last_message`, the latest first. They identify those whose successors
    /// the recipient lacks. Only the first stream of a body has any.
    pub fingerprints: Vec<u32>,
}

impl VouchedStream {
    /// The most `fingerprints` that a sender states.
    pub const MAX_FINGERPRINT_COUNT: usize = 64;

    /// Returns the element of `fingerprints` for the message `id`.
    pub fn compute_fingerprint(id: MessageId) -> u32 {
        id.get_checksum_term() as u32
    }

    /// Returns the fingerprint of the message with `sequence`, if this has it.
    pub fn get_fingerprint(&self, sequence: u32) -> Option<u32> {
        self.fingerprints.get(self.last_message.sequence.checked_sub(sequence)?.checked_sub(1)? as usize).copied()
    }

    /// Returns the body with as many of `streams` as fit beside a route, and then as many fingerprints.
    pub fn encode_list(streams: &[Self], coding: Coding) -> Vec<u8> {
        let max_length = coding.body_capacity().saturating_sub(RESERVED_LENGTH);
        let max_count = (max_length.saturating_sub(1) / ENCODED_LENGTH).min(u8::MAX.into());
        let streams @ [first_stream, ..] = &streams[..streams.len().min(max_count)] else { return Vec::new() };
        let mut body = vec![streams.len() as u8];
        body.extend(
            streams
                .iter()
                .flat_map(|stream| encode_value(&(stream.stream_id, stream.last_message, stream.confirmed_sequence))),
        );
        let fingerprints = first_stream.fingerprints.iter().take((max_length - body.len()) / size_of::<u32>());
        body.extend(fingerprints.flat_map(|fingerprint| fingerprint.to_le_bytes()));
        body
    }

    /// Returns the streams of `body`, unless it is empty or malformed.
    pub fn decode_list(body: &[u8]) -> Option<Vec<Self>> {
        let (&count, body) = body.split_first()?;
        let (entries, fingerprints) = body.split_at_checked(usize::from(count) * ENCODED_LENGTH)?;
        let decode_entry = |bytes| {
            let (stream_id, last_message, confirmed_sequence) = borsh::from_slice(bytes).ok()?;
            Some(Self { stream_id, last_message, confirmed_sequence, fingerprints: Vec::new() })
        };
        let mut streams = entries.chunks(ENCODED_LENGTH).map(decode_entry).collect::<Option<Vec<_>>>()?;
        let (fingerprints, []) = fingerprints.as_chunks() else { return None };
        streams.first_mut()?.fingerprints = fingerprints.iter().copied().map(u32::from_le_bytes).collect();
        Some(streams)
    }
}
