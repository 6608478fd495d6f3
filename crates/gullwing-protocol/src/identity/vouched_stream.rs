//! The body of a control message.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::coding::Coding;
use crate::hash::encode_value;
use crate::message::{MessageReference, StreamId};

/// The bytes of a body's capacity that stay free for the route and the header's lists.
const RESERVED_LENGTH: usize = 512;
const ENCODED_LENGTH: usize = 28;

/// States that the store of a recovered sender has the messages of a closed stream up to `last_message`, so that no
/// thief has written them.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VouchedStream {
    /// The closed stream.
    pub stream_id: StreamId,
    /// Its last message in that store.
    pub last_message: MessageReference,
}

impl VouchedStream {
    /// Returns the body with as many of `streams` as fit beside a route.
    pub fn encode_list(streams: &[Self], coding: Coding) -> Vec<u8> {
        let max_count = coding.body_capacity().saturating_sub(RESERVED_LENGTH) / ENCODED_LENGTH;
        streams.iter().take(max_count).flat_map(encode_value).collect()
    }

    /// Returns the streams of `body`, unless it is empty or malformed.
    pub fn decode_list(body: &[u8]) -> Option<Vec<Self>> {
        let streams = body.chunks(ENCODED_LENGTH).map(|bytes| borsh::from_slice(bytes).ok());
        streams.collect::<Option<Vec<_>>>().filter(|streams| !streams.is_empty())
    }
}
