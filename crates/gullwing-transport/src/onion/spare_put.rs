//! Lets a middle send a put to a second relay, the *spare*, without a second copy from the client (`journal/send-tail.md`).
//!
//! The body of a leader or follower is encrypted under a key of its own. A spare's layer has that key and the same body,
//! so the spare can open this put and no other.
//!
//! ```text
//! spare:       header          | AES-256-GCM(body key) | tag | the put's body
//! abbreviated: sequence number | AES-256-GCM(body key) | tag | the first bytes of the put's tag
//! ```

use bytes::Bytes;

use super::shared_prefix::{self, BODY_OFFSET, BodyKey, FOLLOWER_LENGTH, LEADER_LENGTH, RequestBatch};
use super::{
    CHANNEL_ID_LENGTH, ClientChannel, Layer, OnionError, REQUEST_HEADER_LENGTH, SequenceNumber, TAG_LENGTH,
    build_nonce, open_layer, seal_layer,
};
use crate::cell::Forward;

pub(super) const SPARE_LEADER_LENGTH: usize = LEADER_LENGTH + size_of::<BodyKey>();
pub(super) const SPARE_FOLLOWER_LENGTH: usize = FOLLOWER_LENGTH + size_of::<BodyKey>();
const SPARE_BODY_OFFSET: usize = BODY_OFFSET + size_of::<BodyKey>();
/// Three fit a cell beside two abbreviated followers.
const ABBREVIATED_LENGTH: usize = SPARE_BODY_OFFSET - CHANNEL_ID_LENGTH + size_of::<PutId>();

/// Pairs a put with its spare, among those of one channel to a middle.
pub type PutId = [u8; 4];

impl Forward {
    /// Returns whether the middle forwards this only in place of a late put.
    pub fn is_spare(&self) -> bool {
        self.layer.len() == ABBREVIATED_LENGTH
    }

    /// Returns the id of a leader, a restored follower or a spare.
    pub fn get_put_id(&self) -> Option<PutId> {
        match self.layer.len() {
            LEADER_LENGTH | FOLLOWER_LENGTH => self.layer[REQUEST_HEADER_LENGTH..].first_chunk().copied(),
            ABBREVIATED_LENGTH => self.layer.last_chunk().copied(),
            _ => None,
        }
    }

    /// Returns the entry for the relay of `spare`, which has the id of this leader or restored follower.
    pub fn restore_spare(&self, spare: &Self) -> Self {
        let header = &spare.layer[..ABBREVIATED_LENGTH - size_of::<PutId>()];
        let layer = [&self.layer[..CHANNEL_ID_LENGTH], header, &self.layer[BODY_OFFSET..]].concat();
        Self::new(spare.destination, layer.into())
    }
}

impl<L: Layer> ClientChannel<L> {
    /// Returns the abbreviated spare of the last leader or follower of `batch`, whose channel must have the same
    /// [`EphemeralKey`](super::EphemeralKey). Returns `None` if `batch` has neither.
    pub fn seal_spare(&mut self, batch: &RequestBatch) -> Result<Option<(SequenceNumber, Bytes)>, OnionError> {
        let Some((body_key, put)) = batch.get_last_put() else { return Ok(None) };
        let number = self.take_sequence_number()?;
        let (key, header) = (self.keys.request_key(), [&self.id.0[..], &number.to_le_bytes()]);
        let length = put.len() + size_of::<BodyKey>();
        let layer = seal_layer(key, build_nonce(number), &header, &**body_key, &put[BODY_OFFSET..], length);
        let id = &put[REQUEST_HEADER_LENGTH..][..size_of::<PutId>()];
        Ok(Some((SequenceNumber(number), [&layer[CHANNEL_ID_LENGTH..SPARE_BODY_OFFSET], id].concat().into())))
    }
}

/// Opens `ciphertext`, which is a restored spare without its header.
pub(super) fn open_request<T: borsh::BorshDeserialize>(
    request_key: &[u8; 32],
    number: u32,
    ciphertext: &[u8],
) -> Result<T, OnionError> {
    let (sealed_key, body) = ciphertext.split_at(size_of::<BodyKey>() + TAG_LENGTH);
    shared_prefix::decrypt_body(&BodyKey::new(open_layer(request_key, build_nonce(number), sealed_key, body)?), body)
}
