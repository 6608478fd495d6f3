//! Lets the short requests of one cell send their channel id and their *common part* once: the authorization of a poll, or
//! the tombstone and the receipt key of an envelope's acknowledgements (`journal/delivery-rounds.md`).
//!
//! ```text
//! layer:       channel id | sequence number | AES-256-GCM(part key | remainder) | tag | AES-128-CTR(common part)
//! abbreviated:              sequence number | AES-256-GCM(part key | remainder) | tag
//! ```
//!
//! The part key is a hash of the common part and a secret of the path, so equal parts have equal ciphertexts. Unlike a
//! [shared prefix](super::shared_prefix), an abbreviated layer depends only on the previous one of its own cell.

use aws_lc_rs::cipher::{AES_128, EncryptingKey, EncryptionContext, UnboundCipherKey};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gullwing_protocol::hash::compute_truncated_hash;

use super::{CHANNEL_ID_LENGTH, OnionError, REQUEST_HEADER_LENGTH, TAG_LENGTH, build_nonce, open_layer, seal_layer};
use crate::cell::Forward;

pub(super) const PART_KEY_LENGTH: usize = 16;
/// The layer of a request for a first page, of which the variant number and the authorization are common.
pub(super) const FETCH_LENGTH: usize = 179;
/// The layer of an acknowledgement, of which all is common but the index, the preimage and the receipt's signature.
pub(super) const ACKNOWLEDGEMENT_LENGTH: usize = 295;
/// Each layer length that has a common part, with the length of that part.
const PART_LENGTHS: [(usize, usize); 2] = [(FETCH_LENGTH, 101), (ACKNOWLEDGEMENT_LENGTH, 129)];

/// Returns the length of the common part in a layer of `layer_length`, if it has one.
pub(super) fn get_part_length(layer_length: usize) -> Option<usize> {
    PART_LENGTHS.iter().find(|(length, _)| *length == layer_length).map(|(_, part_length)| *part_length)
}

/// Encrypts or decrypts `part`. The counter starts at zero, because `key` encrypts only one plaintext.
fn apply_keystream(key: &[u8; PART_KEY_LENGTH], part: &mut [u8]) {
    UnboundCipherKey::new(&AES_128, key)
        .and_then(EncryptingKey::ctr)
        .and_then(|key| key.less_safe_encrypt(part, EncryptionContext::Iv128([0; 16].into())))
        .expect("AES-128-CTR accepts a 16-byte key and any input length");
}

/// The bytes of a request after its common part, without a length.
struct Remainder<'a>(&'a [u8]);

impl BorshSerialize for Remainder<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(self.0)
    }
}

/// Returns a layer of `length` bytes, whose common part has `part_length`.
pub(super) fn seal_request(
    (request_key, path_secret): (&[u8; 32], &[u8; 32]),
    number: u32,
    header: &[&[u8]],
    request: &impl BorshSerialize,
    (length, part_length): (usize, usize),
) -> Bytes {
    let content = &mut [0; ACKNOWLEDGEMENT_LENGTH][..length - REQUEST_HEADER_LENGTH - TAG_LENGTH - PART_KEY_LENGTH];
    request.serialize(&mut &mut *content).expect("the caller has checked the length");
    let (part, remainder) = content.split_at_mut(part_length);
    let key: [u8; PART_KEY_LENGTH] = compute_truncated_hash("gullwing/v4/part-key", &(path_secret, &*part));
    apply_keystream(&key, part);
    seal_layer(request_key, build_nonce(number), header, &(key, Remainder(remainder)), part, length)
}

/// The part key and the remainder.
struct Plaintext([u8; PART_KEY_LENGTH], Vec<u8>);

impl BorshDeserialize for Plaintext {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (key, mut remainder) = (BorshDeserialize::deserialize_reader(reader)?, Vec::new());
        reader.read_to_end(&mut remainder).map(|_| Self(key, remainder))
    }
}

/// Opens `body`, which is a layer without its header.
pub(super) fn open_request<T: BorshDeserialize>(
    request_key: &[u8; 32],
    number: u32,
    body: &[u8],
    part_length: usize,
) -> Result<T, OnionError> {
    let (ciphertext, part) = body.split_at(body.len() - part_length);
    let Plaintext(key, remainder) = open_layer(request_key, build_nonce(number), ciphertext, part)?;
    let mut content = [part, &remainder].concat();
    apply_keystream(&key, &mut content[..part_length]);
    T::deserialize(&mut content.as_slice()).map_err(|_| OnionError::Malformed)
}

/// Returns the channel id, the abbreviated layer and the encrypted common part, if `layer` has one.
fn split_layer(layer: &[u8]) -> Option<[&[u8]; 3]> {
    let (start, part) = layer.split_at(layer.len() - get_part_length(layer.len())?);
    let (id, abbreviation) = start.split_at(CHANNEL_ID_LENGTH);
    Some([id, abbreviation, part])
}

/// Returns `forward` without what it has in common with `previous`, if that is both its channel id and its common part.
pub(super) fn abbreviate_forward(forward: &Forward, previous: &Forward) -> Option<Forward> {
    let ([id, abbreviation, part], [previous_id, _, previous_part]) =
        (split_layer(&forward.layer)?, split_layer(&previous.layer)?);
    ((id, part) == (previous_id, previous_part))
        .then(|| Forward { layer: forward.layer.slice_ref(abbreviation), ..*forward })
}

/// Reverses [`abbreviate_forward`] for the entries of one cell.
pub(super) fn restore_forwards(forwards: &mut [Forward]) {
    for index in 1..forwards.len() {
        if let Some([id, abbreviation, part]) = split_layer(&forwards[index - 1].layer)
            && abbreviation.len() == forwards[index].layer.len()
        {
            forwards[index].layer = [id, &forwards[index].layer, part].concat().into();
        }
    }
}
