//! Lets the puts of one envelope send their common manifest to the middle once (`journal/compact-fragments.md`).
//!
//! The start of a longest request, its *prefix*, is encrypted under a key of its own and moved to the end of the layer.
//! The remainder is encrypted under the request's *body key*. Together they are the *body*, which the tag authenticates.
//!
//! ```text
//! leader:      header | tag | AES-256-CTR(remainder)              | AES-256-CTR(prefix)
//! follower:    header | tag | AES-256-CTR(remainder | prefix key) | the leader's encrypted prefix
//! abbreviated: a follower with only the first bytes of that prefix, and without the channel id, which is the leader's
//! ```

use std::hash::{Hash, RandomState};

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gullwing_protocol::coding::MAX_FRAGMENT_COUNT;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::request::MAX_PAYLOAD_LENGTH;
use hashlink::LinkedHashMap;
use hashlink::linked_hash_map::Entry;
use zeroize::Zeroizing;

use super::{
    CHANNEL_ID_LENGTH, MAX_DESTINATION_LAYER_LENGTH, OnionError, REQUEST_HEADER_LENGTH, TAG_LENGTH, build_nonce,
    open_layer, seal_layer,
};
use crate::cell::Forward;

/// A put's variant number and its manifest for n = 5. With a smaller n the prefixes differ, so every put is a leader.
const PREFIX_LENGTH: usize = 765;
const REMAINDER_LENGTH: usize = MAX_PAYLOAD_LENGTH - PREFIX_LENGTH;
pub(super) const LEADER_LENGTH: usize = MAX_DESTINATION_LAYER_LENGTH;
pub(super) const FOLLOWER_LENGTH: usize = LEADER_LENGTH + size_of::<PrefixKey>();
pub(super) const BODY_OFFSET: usize = REQUEST_HEADER_LENGTH + TAG_LENGTH;
const ABBREVIATED_LENGTH: usize = FOLLOWER_LENGTH - CHANNEL_ID_LENGTH - PREFIX_LENGTH + size_of::<PrefixId>();
const PREFIX_ID_OFFSET: usize = ABBREVIATED_LENGTH - size_of::<PrefixId>();

/// About 6 MB, and at most 40 MB. A middle serves its guards in turn, so this must exceed their number several times.
const MAX_PREFIX_COUNT: usize = 4096;

type Prefix = [u8; PREFIX_LENGTH];
/// The start of an encrypted prefix.
type PrefixId = [u8; 8];
/// Longer than a [`BodyKey`], so that the length of a layer tells a follower from a leader's spare.
type PrefixKey = Zeroizing<[u8; 20]>;
pub(super) type BodyKey = Zeroizing<[u8; 16]>;

struct SealedPrefix {
    key: PrefixKey,
    plaintext: Prefix,
    ciphertext: Prefix,
}

/// Requests that are sent together on one channel to a middle. It holds the prefix of their last leader.
#[derive(Default)]
pub struct RequestBatch {
    prefix: Option<Box<SealedPrefix>>,
    /// The last leader or follower, without abbreviation.
    last_put: Option<(BodyKey, Bytes)>,
}

impl RequestBatch {
    pub(super) fn get_last_put(&self) -> Option<&(BodyKey, Bytes)> {
        self.last_put.as_ref()
    }
}

impl Forward {
    /// Returns whether the middle forwards this only if it also receives its leader.
    pub fn is_abbreviated(&self) -> bool {
        self.layer.len() == ABBREVIATED_LENGTH
    }
}

fn derive_key<const LENGTH: usize>(label: &'static str, input: &impl BorshSerialize) -> Zeroizing<[u8; LENGTH]> {
    Zeroizing::new(*Zeroizing::new(compute_hash(label, input)).first_chunk().expect("no key is longer than a hash"))
}

fn derive_body_key(request_key: &[u8; 32], sequence_number: u32) -> BodyKey {
    derive_key("gullwing/v5/body-key", &(request_key, sequence_number))
}

fn derive_prefix_key(leader_key: &BodyKey) -> PrefixKey {
    derive_key("gullwing/v5/prefix-key", &**leader_key)
}

/// Encrypts or decrypts `bytes`. The counter starts at zero, because `key` encrypts only one plaintext.
fn apply_keystream(key: &[u8], bytes: &mut [u8]) {
    UnboundCipherKey::new(&AES_256, &*derive_key::<32>("gullwing/v5/stream-key", &key))
        .and_then(EncryptingKey::ctr)
        .and_then(|key| key.less_safe_encrypt(bytes, EncryptionContext::Iv128([0; 16].into())))
        .expect("AES-256-CTR accepts a 32-byte key and any input length");
}

/// Returns an abbreviated follower if the last leader of `batch` has the prefix of `request` and the channel id of
/// `header`, and otherwise a leader.
pub(super) fn seal_request(
    request_key: &[u8; 32],
    number: u32,
    header: &[&[u8]],
    request: &impl BorshSerialize,
    batch: &mut RequestBatch,
) -> Bytes {
    let mut content = [0; MAX_PAYLOAD_LENGTH];
    request.serialize(&mut content.as_mut_slice()).expect("the caller has checked the length");
    let (&plaintext, remainder) = content.split_first_chunk().expect("the prefix is part of the content");
    let (body_key, mut body) = (derive_body_key(request_key, number), Vec::with_capacity(FOLLOWER_LENGTH));
    body.extend_from_slice(remainder);
    let has_same_id = batch.last_put.as_ref().is_some_and(|(_, layer)| layer.starts_with(header[0]));
    let (prefix, sent_range) = match batch.prefix.take().filter(|prefix| has_same_id && prefix.plaintext == plaintext) {
        Some(prefix) => {
            body.extend_from_slice(&*prefix.key);
            (prefix, CHANNEL_ID_LENGTH..CHANNEL_ID_LENGTH + ABBREVIATED_LENGTH)
        }
        None => {
            let mut prefix = SealedPrefix { key: derive_prefix_key(&body_key), plaintext, ciphertext: plaintext };
            apply_keystream(&*prefix.key, &mut prefix.ciphertext);
            (Box::new(prefix), 0..LEADER_LENGTH)
        }
    };
    apply_keystream(&*body_key, &mut body);
    body.extend_from_slice(&prefix.ciphertext);
    let layer = seal_layer(request_key, build_nonce(number), header, &(), &body, BODY_OFFSET + body.len());
    *batch = RequestBatch { prefix: Some(prefix), last_put: Some((body_key, layer.clone())) };
    layer.slice(sent_range)
}

/// Opens `ciphertext`, which is a leader or a follower without its header.
pub(super) fn open_request<T: BorshDeserialize>(
    request_key: &[u8; 32],
    number: u32,
    ciphertext: &[u8],
) -> Result<T, OnionError> {
    let (tag, body) = ciphertext.split_at(TAG_LENGTH);
    open_layer::<()>(request_key, build_nonce(number), tag, body)?;
    decrypt_body(&derive_body_key(request_key, number), body)
}

/// Decrypts the authenticated `body` of a leader or a follower.
pub(super) fn decrypt_body<T: BorshDeserialize>(body_key: &BodyKey, body: &[u8]) -> Result<T, OnionError> {
    let mut content = [0; MAX_PAYLOAD_LENGTH + size_of::<PrefixKey>()];
    let (prefix, remainder) = content[..body.len()].split_at_mut(PREFIX_LENGTH);
    let (sealed_remainder, sealed_prefix) = body.split_at(remainder.len());
    remainder.copy_from_slice(sealed_remainder);
    apply_keystream(&**body_key, remainder);
    let prefix_key = match remainder[REMAINDER_LENGTH..].first_chunk() {
        Some(&key) => PrefixKey::new(key),
        None => derive_prefix_key(body_key),
    };
    prefix.copy_from_slice(sealed_prefix);
    apply_keystream(&*prefix_key, prefix);
    T::deserialize(&mut &content[..MAX_PAYLOAD_LENGTH]).map_err(|_| OnionError::Malformed)
}

#[derive(Default)]
struct PrefixState {
    leader: Option<Bytes>,
    /// The abbreviated followers that arrived before their leader.
    followers: Vec<Forward>,
}

/// A middle's most recent encrypted prefixes, by channel `K`. The loss of one is equivalent to that of its followers.
pub struct PrefixTable<K>(LinkedHashMap<(K, PrefixId), PrefixState, RandomState>);

impl<K> Default for PrefixTable<K> {
    fn default() -> Self {
        Self(LinkedHashMap::default())
    }
}

impl<K: Copy + Eq + Hash> PrefixTable<K> {
    /// Returns `forwards` with each abbreviated follower restored, or withheld until the call that has its leader.
    pub fn restore_followers(&mut self, channel: K, forwards: Vec<Forward>) -> Vec<Forward> {
        let mut restored = Vec::with_capacity(forwards.len());
        for forward in forwards {
            let state = match forward.layer.len() {
                LEADER_LENGTH => {
                    let state = self.get_or_insert_state(channel, &forward.layer[LEADER_LENGTH - PREFIX_LENGTH..]);
                    state.leader = Some(forward.layer.clone());
                    restored.push(forward);
                    state
                }
                ABBREVIATED_LENGTH => {
                    let state = self.get_or_insert_state(channel, &forward.layer[PREFIX_ID_OFFSET..]);
                    state.followers.truncate(MAX_FRAGMENT_COUNT - 1);
                    state.followers.push(forward);
                    state
                }
                _ => {
                    restored.push(forward);
                    continue;
                }
            };
            if let Some(leader) = &state.leader {
                restored.extend(state.followers.drain(..).map(|follower| restore_follower(&follower, leader)));
            }
        }
        restored
    }

    fn get_or_insert_state(&mut self, channel: K, ciphertext: &[u8]) -> &mut PrefixState {
        if self.0.len() > MAX_PREFIX_COUNT {
            self.0.pop_front();
        }
        match self.0.entry((channel, *ciphertext.first_chunk().expect("an abbreviated prefix has its id"))) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(PrefixState::default()),
        }
    }
}

fn restore_follower(follower: &Forward, leader: &[u8]) -> Forward {
    let (id, prefix) = (&leader[..CHANNEL_ID_LENGTH], &leader[LEADER_LENGTH - PREFIX_LENGTH..]);
    let layer = [id, &follower.layer[..PREFIX_ID_OFFSET], prefix].concat();
    Forward::new(follower.destination, layer.into())
}
