//! The two encryption layers of a circuit: client to middle, and client to destination.
//!
//! Each layer is a *channel* whose keys are exported from one HPKE encapsulation. The channels to the destinations of
//! one path share an [`EphemeralKey`].
//!
//! ```text
//! request:  channel id (32) | sequence number (4) | AES-256-GCM(content | zero padding) | tag (16)
//! response: random nonce (12)                     | AES-256-GCM(content | zero padding) | tag (16)
//! ```
//!
//! The channel id is the encapsulation itself, and every request repeats it. A node's table of channels is
//! therefore only a cache: no lost cell, eviction, reconnection or restart costs a round trip. A replayed
//! request can recreate a channel, so responses use random nonces and not a counter.

mod common_part;
pub(crate) mod replay;
mod shared_prefix;
mod spare_put;

use std::marker::PhantomData;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gullwing_protocol::define_bytes_type;
use gullwing_protocol::directory::{NodeDescriptor, OnionKey};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::kem::{KeyPair, ReversedKem, X25519Kem as Kem};
use gullwing_protocol::request::{ChannelBinding, MAX_PAYLOAD_LENGTH, Request, Response};
use gullwing_protocol::signature::{NodeId, SigningKey};
use hpke::aead::ExportOnlyAead;
use hpke::kdf::HkdfSha256;
use hpke::{Deserializable, Kem as _, OpModeR};
use rand::CryptoRng;
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use zeroize::Zeroizing;

use self::common_part::{ACKNOWLEDGEMENT_LENGTH, FETCH_LENGTH, PART_KEY_LENGTH, get_part_length};
use self::replay::ReplayWindow;
use self::shared_prefix::{FOLLOWER_LENGTH, LEADER_LENGTH};
pub use self::shared_prefix::{PrefixTable, RequestBatch};
pub use self::spare_put::PutId;
use self::spare_put::{SPARE_FOLLOWER_LENGTH, SPARE_LEADER_LENGTH};
use crate::cell::{Forward, ResponseEntry};

const CHANNEL_ID_LENGTH: usize = 32;
const REQUEST_HEADER_LENGTH: usize = CHANNEL_ID_LENGTH + size_of::<u32>();
const TAG_LENGTH: usize = 16;
const LIST_PREFIX_LENGTH: usize = size_of::<u32>();
const MAX_DESTINATION_LAYER_LENGTH: usize = REQUEST_HEADER_LENGTH + MAX_PAYLOAD_LENGTH + TAG_LENGTH;
const MAX_MIDDLE_LAYER_LENGTH: usize = 1357;
/// The longest destination layer of a storage relay's response without a fragment, and with at most two proofs.
pub const MAX_SHORT_RESPONSE_LENGTH: usize = 88;
/// The destination layer of a response with one compact fragment of the default coding. Two of them and the end of their
/// page fit one packet.
pub const COMPACT_FRAGMENT_RESPONSE_LENGTH: usize = 646;
/// The most requests in one cell, which bounds the packets that it causes.
const MAX_FORWARD_COUNT: usize = 13;
const EXPORTER_CONTEXT: &[u8] = b"gullwing/v1/channel-keys";

define_bytes_type!(
    /// The HPKE encapsulation that identifies a channel.
    redacted ChannelId, CHANNEL_ID_LENGTH
);

/// The index of a request within its channel.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct SequenceNumber(pub u32);

/// The content and permitted lengths of one of the two layers.
pub trait Layer {
    /// The HPKE `info`, before the node's id.
    const LABEL: &'static str;
    /// The ascending lengths to which a sealed request is padded.
    const REQUEST_LENGTHS: &'static [usize];
    /// The ascending lengths to which a sealed response is padded.
    const RESPONSE_LENGTHS: &'static [usize];
    /// What the client sends.
    type Request: BorshSerialize + BorshDeserialize;
    /// What the node sends.
    type Response: BorshSerialize + BorshDeserialize;

    /// Restores what [`pack_entries`] has omitted from an opened request.
    fn restore_request(_request: &mut Self::Request) {}
}

/// The layer between the client and the middle.
#[derive(Debug)]
pub struct MiddleLayer;

impl Layer for MiddleLayer {
    const LABEL: &'static str = "gullwing/v1/middle-channel";
    const REQUEST_LENGTHS: &'static [usize] =
        &[252, 354, 464, 544, 640, 932, 1218, 1244, 1267, MAX_MIDDLE_LAYER_LENGTH];
    const RESPONSE_LENGTHS: &'static [usize] = &[184, 284, 536, 740, 840, 1112, MAX_MIDDLE_LAYER_LENGTH];
    type Request = Vec<Forward>;
    type Response = Vec<ResponseEntry>;

    fn restore_request(forwards: &mut Vec<Forward>) {
        forwards.truncate(MAX_FORWARD_COUNT);
        common_part::restore_forwards(forwards);
    }
}

/// The layer between the client and a storage relay or issuer.
#[derive(Debug)]
pub struct DestinationLayer;

impl Layer for DestinationLayer {
    const LABEL: &'static str = "gullwing/v1/destination-channel";
    const REQUEST_LENGTHS: &'static [usize] = &[
        88,
        FETCH_LENGTH,
        184,
        ACKNOWLEDGEMENT_LENGTH,
        416,
        1178,
        LEADER_LENGTH,
        SPARE_LEADER_LENGTH,
        FOLLOWER_LENGTH,
        SPARE_FOLLOWER_LENGTH,
    ];
    const RESPONSE_LENGTHS: &'static [usize] = &[
        40,
        56,
        MAX_SHORT_RESPONSE_LENGTH,
        242,
        426,
        COMPACT_FRAGMENT_RESPONSE_LENGTH,
        832,
        1070,
        MAX_DESTINATION_LAYER_LENGTH,
    ];
    type Request = Request;
    type Response = (SequenceNumber, Response);
}

/// An element of the list in a middle layer.
pub trait Entry: BorshSerialize + Clone {
    /// The length of that layer's cleartext header.
    const HEADER_LENGTH: usize;
    /// The most entries in a list.
    const MAX_COUNT: usize = usize::MAX;

    /// Returns its shorter form for the position after `previous`, if it has one.
    fn abbreviate(&self, _previous: &Self) -> Option<Self> {
        None
    }
}

impl Entry for Forward {
    const HEADER_LENGTH: usize = REQUEST_HEADER_LENGTH;
    const MAX_COUNT: usize = MAX_FORWARD_COUNT;

    fn abbreviate(&self, previous: &Self) -> Option<Self> {
        common_part::abbreviate_forward(self, previous)
    }
}

impl Entry for ResponseEntry {
    const HEADER_LENGTH: usize = NONCE_LEN;
}

/// Splits `entries`, in order, into lists that each fit one middle layer.
pub fn pack_entries<T: Entry>(entries: Vec<T>) -> impl Iterator<Item = Vec<T>> {
    let capacity = MAX_MIDDLE_LAYER_LENGTH - T::HEADER_LENGTH - LIST_PREFIX_LENGTH - TAG_LENGTH;
    let mut start = 0;
    std::iter::from_fn(move || {
        let (mut list, mut list_length) = (Vec::new(), 0);
        for (index, entry) in entries.iter().enumerate().skip(start).take(T::MAX_COUNT) {
            let abbreviation = (index > start).then(|| entry.abbreviate(&entries[index - 1])).flatten();
            let entry = abbreviation.unwrap_or_else(|| entry.clone());
            list_length += borsh::object_length(&entry).expect("an entry's length fits usize");
            if list_length > capacity && index > start {
                break;
            }
            list.push(entry);
        }
        start += list.len();
        Some(list).filter(|list| !list.is_empty())
    })
}

/// A layer that cannot be sealed or opened.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum OnionError {
    /// The onion key or encapsulation is a low-order point.
    #[error("the onion key or encapsulation is invalid")]
    InvalidKey,
    /// The content exceeds the largest length, or a sealed layer has none of the permitted lengths.
    #[error("a layer of {length} bytes is not permitted")]
    InvalidLength {
        /// The layer's length.
        length: usize,
    },
    /// The layer was not sealed by the other end of this channel.
    #[error("the layer failed authentication")]
    Unauthentic,
    /// The request was already opened, or is older than the replay window.
    #[error("the request is a replay")]
    Replayed,
    /// The authenticated content does not decode.
    #[error("the layer's content is malformed")]
    Malformed,
    /// The channel has used every sequence number.
    #[error("the channel's sequence numbers are exhausted")]
    Exhausted,
}

/// The private half of a node's [`OnionKey`].
#[derive(Clone)]
pub struct OnionSecret(KeyPair, NodeId);

impl OnionSecret {
    /// Derives the onion key of the node with `identity`.
    pub fn derive(identity: &SigningKey) -> Self {
        let seed = Zeroizing::new(compute_hash("gullwing/v1/onion-key", &*identity.to_seed()));
        Self(Kem::derive_keypair(seed.as_ref()).0, NodeId(identity.public_key()))
    }

    /// Returns the key that the directory lists.
    pub fn public_key(&self) -> OnionKey {
        OnionKey(self.0.public_key())
    }

    /// Returns the directory's description of the node, if it advertises `address`.
    pub fn build_descriptor(&self, address: &str) -> NodeDescriptor {
        NodeDescriptor { id: self.1, onion_key: self.public_key(), address: address.to_owned() }
    }

    pub(crate) fn key_pair(&self) -> &KeyPair {
        &self.0
    }
}

/// Returns the directory's description of the node that has `identity` and advertises `address`.
pub fn build_descriptor(identity: &SigningKey, address: &str) -> NodeDescriptor {
    OnionSecret::derive(identity).build_descriptor(address)
}

/// A client's key for the channels to several nodes, which can then tell that they share a circuit. One authorization
/// serves them all. A second channel to the same node would repeat the first one's nonces.
pub struct EphemeralKey(KeyPair);

impl EphemeralKey {
    /// Generates a key that is unrelated to any other.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(Kem::gen_keypair_with_rng(rng).0)
    }
}

/// The request key and response key. AES key schedules are not kept: at 64 bytes instead of about
/// 1,200, a relay can cache every channel of its devices.
struct ChannelKeys(Zeroizing<[[u8; 32]; 2]>);

impl ChannelKeys {
    /// Derives the keys of layer `L` at `node` from either end's `key_pair`. A node can list another's onion key, so
    /// they depend on its id too.
    fn derive<L: Layer, K: hpke::Kem<PrivateKey = KeyPair>>(
        key_pair: &KeyPair,
        peer_key: &[u8; 32],
        node: &NodeId,
    ) -> Result<Self, OnionError> {
        let peer_key = Deserializable::from_bytes(peer_key).map_err(|_| OnionError::InvalidKey)?;
        let info = [L::LABEL.as_bytes(), &node.0].concat();
        let context = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, K>(&OpModeR::Base, key_pair, &peer_key, &info)
            .map_err(|_| OnionError::InvalidKey)?;
        let mut keys = Zeroizing::new([[0; 32]; 2]);
        context.export(EXPORTER_CONTEXT, keys.as_flattened_mut()).expect("64 bytes is below HKDF's output limit");
        Ok(Self(keys))
    }

    fn request_key(&self) -> &[u8; 32] {
        &self.0[0]
    }

    fn response_key(&self) -> &[u8; 32] {
        &self.0[1]
    }
}

/// The client's end of a channel.
pub struct ClientChannel<L> {
    id: ChannelId,
    keys: ChannelKeys,
    /// The same on all channels with one [`EphemeralKey`], and known to no node.
    path_secret: Zeroizing<[u8; 32]>,
    next_sequence_number: u32,
    layer: PhantomData<L>,
}

impl<L: Layer> ClientChannel<L> {
    /// Creates a channel to `node` with a key of its own.
    pub fn new(node: &NodeDescriptor, rng: &mut impl CryptoRng) -> Result<Self, OnionError> {
        Self::with_key(node, &EphemeralKey::generate(rng))
    }

    /// Creates the only channel to `node` with `key`.
    pub fn with_key(node: &NodeDescriptor, key: &EphemeralKey) -> Result<Self, OnionError> {
        let keys = ChannelKeys::derive::<L, ReversedKem>(&key.0, &node.onion_key.0, &node.id)?;
        let path_secret = Zeroizing::new(compute_hash("gullwing/v4/path-secret", key.0.as_secret_bytes()));
        Ok(Self { id: ChannelId(key.0.public_key()), keys, path_secret, next_sequence_number: 0, layer: PhantomData })
    }

    /// Returns the value that a mailbox authorization on this channel signs.
    pub fn binding(&self) -> ChannelBinding {
        ChannelBinding(self.id.0)
    }

    /// Seals `request` under the next sequence number. A retry must be sealed again.
    pub fn seal_request(&mut self, request: &L::Request) -> Result<(SequenceNumber, Bytes), OnionError> {
        self.seal_batched_request(request, &mut RequestBatch::default())
    }

    /// Like [`Self::seal_request`], but the layer omits a prefix that the middle can copy from an earlier one of
    /// `batch`.
    pub fn seal_batched_request(
        &mut self,
        request: &L::Request,
        batch: &mut RequestBatch,
    ) -> Result<(SequenceNumber, Bytes), OnionError> {
        let number = self.take_sequence_number()?;
        let header: [&[u8]; 2] = [&self.id.0, &number.to_le_bytes()];
        let key = self.keys.request_key();
        let length = select_length(REQUEST_HEADER_LENGTH, request, L::REQUEST_LENGTHS)?;
        let layer = match get_part_length(length) {
            Some(part_length) => {
                common_part::seal_request((key, &self.path_secret), number, &header, request, (length, part_length))
            }
            None if length == LEADER_LENGTH => shared_prefix::seal_request(key, number, &header, request, batch),
            None => seal_layer(key, build_nonce(number), &header, request, &[], length),
        };
        Ok((SequenceNumber(number), layer))
    }

    fn take_sequence_number(&mut self) -> Result<u32, OnionError> {
        let number = self.next_sequence_number;
        self.next_sequence_number = number.checked_add(1).ok_or(OnionError::Exhausted)?;
        Ok(number)
    }

    /// Opens a response. The caller must tolerate repeated responses.
    pub fn open_response(&self, layer: &[u8]) -> Result<L::Response, OnionError> {
        check_length(layer, L::RESPONSE_LENGTHS)?;
        let (nonce, ciphertext) = layer.split_first_chunk().expect("every permitted length exceeds the header");
        open_layer(self.keys.response_key(), *nonce, ciphertext, &[])
    }
}

/// A middle's, storage relay's or issuer's end of a channel.
pub struct ServerChannel<L> {
    id: ChannelId,
    keys: ChannelKeys,
    replay_window: ReplayWindow,
    layer: PhantomData<L>,
}

impl<L: Layer> ServerChannel<L> {
    /// Returns the channel to which the sealed request `layer` belongs.
    pub fn read_channel_id(layer: &[u8]) -> Result<ChannelId, OnionError> {
        check_length(layer, L::REQUEST_LENGTHS)?;
        Ok(ChannelId(*layer.first_chunk().expect("every permitted length exceeds the header")))
    }

    /// Derives the keys of channel `id`. Cache the result only after a request has opened under it.
    pub fn accept(secret: &OnionSecret, id: &ChannelId) -> Result<Self, OnionError> {
        let keys = ChannelKeys::derive::<L, Kem>(&secret.0, &id.0, &secret.1)?;
        Ok(Self { id: *id, keys, replay_window: ReplayWindow::default(), layer: PhantomData })
    }

    /// Returns the value that a mailbox authorization on this channel must sign.
    pub fn binding(&self) -> ChannelBinding {
        ChannelBinding(self.id.0)
    }

    /// Opens a request, at most once per sequence number.
    pub fn open_request(&mut self, layer: &[u8]) -> Result<(SequenceNumber, L::Request), OnionError> {
        check_length(layer, L::REQUEST_LENGTHS)?;
        let (number, ciphertext) =
            layer[CHANNEL_ID_LENGTH..].split_first_chunk().expect("every permitted length exceeds the header");
        let number = u32::from_le_bytes(*number);
        let key = self.keys.request_key();
        let mut request = match (layer.len(), get_part_length(layer.len())) {
            (_, Some(part_length)) => common_part::open_request(key, number, ciphertext, part_length)?,
            (LEADER_LENGTH | FOLLOWER_LENGTH, None) => shared_prefix::open_request(key, number, ciphertext)?,
            (SPARE_LEADER_LENGTH | SPARE_FOLLOWER_LENGTH, None) => spare_put::open_request(key, number, ciphertext)?,
            _ => open_layer(key, build_nonce(number), ciphertext, &[])?,
        };
        if !self.replay_window.insert(number) {
            return Err(OnionError::Replayed);
        }
        L::restore_request(&mut request);
        Ok((SequenceNumber(number), request))
    }

    /// Seals a response.
    pub fn seal_response(&self, response: &L::Response, rng: &mut impl CryptoRng) -> Result<Bytes, OnionError> {
        let mut nonce = [0; NONCE_LEN];
        rng.fill_bytes(&mut nonce);
        let length = select_length(NONCE_LEN, response, L::RESPONSE_LENGTHS)?;
        Ok(seal_layer(self.keys.response_key(), nonce, &[&nonce], response, &[], length))
    }
}

fn check_length(layer: &[u8], lengths: &[usize]) -> Result<(), OnionError> {
    if lengths.contains(&layer.len()) { Ok(()) } else { Err(OnionError::InvalidLength { length: layer.len() }) }
}

pub(crate) fn build_nonce(sequence_number: u32) -> [u8; NONCE_LEN] {
    let mut nonce = [0; NONCE_LEN];
    nonce[..4].copy_from_slice(&sequence_number.to_le_bytes());
    nonce
}

pub(crate) fn expand_key(key: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("an AES-256 key has 32 bytes"))
}

/// Returns the first of `lengths` that fits a layer with `content`.
fn select_length(header_length: usize, content: &impl BorshSerialize, lengths: &[usize]) -> Result<usize, OnionError> {
    let length = header_length + borsh::object_length(content).expect("the content's length fits usize") + TAG_LENGTH;
    let is_sufficient = |&padded: &usize| padded >= length + get_part_length(padded).map_or(0, |_| PART_KEY_LENGTH);
    lengths.iter().copied().find(is_sufficient).ok_or(OnionError::InvalidLength { length })
}

/// Returns a layer of `length` bytes, which ends with `associated_data`.
fn seal_layer(
    key: &[u8; 32],
    nonce: [u8; NONCE_LEN],
    header: &[&[u8]],
    content: &impl BorshSerialize,
    associated_data: &[u8],
    length: usize,
) -> Bytes {
    let mut layer = Vec::with_capacity(length);
    header.iter().for_each(|field| layer.extend_from_slice(field));
    let header_length = layer.len();
    content.serialize(&mut layer).expect("a vector accepts every write");
    layer.resize(length - TAG_LENGTH - associated_data.len(), 0);
    let nonce = Nonce::assume_unique_for_key(nonce);
    let tag = expand_key(key)
        .seal_in_place_separate_tag(nonce, Aad::from(associated_data), &mut layer[header_length..])
        .expect("a cell is below AES-GCM's length limit");
    layer.extend_from_slice(tag.as_ref());
    layer.extend_from_slice(associated_data);
    layer.into()
}

fn open_layer<T: BorshDeserialize>(
    key: &[u8; 32],
    nonce: [u8; NONCE_LEN],
    ciphertext: &[u8],
    associated_data: &[u8],
) -> Result<T, OnionError> {
    let buffer = &mut [0; MAX_MIDDLE_LAYER_LENGTH][..ciphertext.len()];
    buffer.copy_from_slice(ciphertext);
    let mut plaintext: &[u8] = expand_key(key)
        .open_in_place(Nonce::assume_unique_for_key(nonce), Aad::from(associated_data), buffer)
        .map_err(|_| OnionError::Unauthentic)?;
    T::deserialize(&mut plaintext).map_err(|_| OnionError::Malformed)
}
