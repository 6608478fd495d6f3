//! Lets the puts of one envelope send their common manifest to the middle once (`journal/compact-fragments.md`).
//!
//! The start of a longest request, its *prefix*, is encrypted under a key of its own and moved to the end of the layer,
//! where it is the associated data of the remainder.
//!
//! ```text
//! leader:      header | AES-256-GCM(remainder)              | tag | AES-256-CTR(prefix)
//! follower:    header | AES-256-GCM(remainder | prefix key) | tag | the leader's encrypted prefix
//! abbreviated: a follower with only the first bytes of that prefix, from which the middle restores it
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

use super::{MAX_DESTINATION_LAYER_LENGTH, OnionError, build_nonce, open_layer, seal_layer};
use crate::cell::Forward;

/// A put's variant number and its manifest for n = 5. With a smaller n the prefixes differ, so every put is a leader.
const PREFIX_LENGTH: usize = 765;
const REMAINDER_LENGTH: usize = MAX_PAYLOAD_LENGTH - PREFIX_LENGTH;
pub(super) const LEADER_LENGTH: usize = MAX_DESTINATION_LAYER_LENGTH;
pub(super) const FOLLOWER_LENGTH: usize = LEADER_LENGTH + size_of::<PrefixKey>();
const ABBREVIATED_LENGTH: usize = FOLLOWER_LENGTH - PREFIX_LENGTH + size_of::<PrefixId>();

/// About 4 MB, and at most 40 MB. A middle serves its guards in turn, so this must exceed their number several times.
const MAX_PREFIX_COUNT: usize = 4096;

type Prefix = [u8; PREFIX_LENGTH];
/// The start of an encrypted prefix.
type PrefixId = [u8; 8];
type PrefixKey = Zeroizing<[u8; 32]>;

struct SealedPrefix {
    key: PrefixKey,
    plaintext: Prefix,
    ciphertext: Prefix,
}

/// Requests that are sent together on one channel to a middle. It holds the prefix of their last leader.
#[derive(Default)]
pub struct RequestBatch(Option<Box<SealedPrefix>>);

impl Forward {
    /// Returns whether the middle forwards this only if it also receives its leader.
    pub fn is_abbreviated(&self) -> bool {
        self.layer.len() == ABBREVIATED_LENGTH
    }
}

fn derive_prefix_key(request_key: &[u8; 32], sequence_number: u32) -> PrefixKey {
    Zeroizing::new(compute_hash("gullwing/v1/prefix-key", &(request_key, sequence_number)))
}

/// Encrypts or decrypts `prefix`. The counter starts at zero, because `key` encrypts only one plaintext.
fn apply_keystream(key: &PrefixKey, mut prefix: Prefix) -> Prefix {
    UnboundCipherKey::new(&AES_256, key.as_ref())
        .and_then(EncryptingKey::ctr)
        .and_then(|key| key.less_safe_encrypt(&mut prefix, EncryptionContext::Iv128([0; 16].into())))
        .expect("AES-256-CTR accepts a 32-byte key and any input length");
    prefix
}

/// Returns an abbreviated follower if the last leader of `batch` has the prefix of `request`, and otherwise a leader.
pub(super) fn seal_request(
    request_key: &[u8; 32],
    number: u32,
    header: &[&[u8]],
    request: &impl BorshSerialize,
    batch: &mut RequestBatch,
) -> Bytes {
    let mut content = [0; MAX_PAYLOAD_LENGTH];
    request.serialize(&mut content.as_mut_slice()).expect("the caller has checked the length");
    let (&plaintext, _) = content.split_first_chunk().expect("the prefix is part of the content");
    let remainder: &[u8; REMAINDER_LENGTH] = content.last_chunk().expect("the remainder is part of the content");
    let nonce = build_nonce(number);
    if let Some(prefix) = batch.0.as_ref().filter(|prefix| prefix.plaintext == plaintext) {
        let content = (remainder, &*prefix.key);
        let layer = seal_layer(request_key, nonce, header, &content, &prefix.ciphertext, FOLLOWER_LENGTH);
        return layer.slice(..ABBREVIATED_LENGTH);
    }
    let key = derive_prefix_key(request_key, number);
    let prefix =
        batch.0.insert(Box::new(SealedPrefix { ciphertext: apply_keystream(&key, plaintext), key, plaintext }));
    seal_layer(request_key, nonce, header, remainder, &prefix.ciphertext, LEADER_LENGTH)
}

/// Opens `body`, which is a leader or a follower without its header.
pub(super) fn open_request<T: BorshDeserialize>(
    request_key: &[u8; 32],
    number: u32,
    body: &[u8],
    is_leader: bool,
) -> Result<T, OnionError> {
    let ((ciphertext, prefix), nonce) =
        (body.split_last_chunk().expect("both forms have a prefix"), build_nonce(number));
    let (remainder, key): ([u8; REMAINDER_LENGTH], _) = if is_leader {
        (open_layer(request_key, nonce, ciphertext, prefix)?, derive_prefix_key(request_key, number))
    } else {
        open_layer(request_key, nonce, ciphertext, prefix).map(|(remainder, key)| (remainder, PrefixKey::new(key)))?
    };
    let mut content = [0; MAX_PAYLOAD_LENGTH];
    content[..PREFIX_LENGTH].copy_from_slice(&apply_keystream(&key, *prefix));
    content[PREFIX_LENGTH..].copy_from_slice(&remainder);
    T::deserialize(&mut content.as_slice()).map_err(|_| OnionError::Malformed)
}

#[derive(Default)]
struct PrefixState {
    ciphertext: Option<Box<[u8]>>,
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
                    let ciphertext = &forward.layer[LEADER_LENGTH - PREFIX_LENGTH..];
                    let state = self.get_or_insert_state(channel, ciphertext);
                    state.ciphertext = Some(ciphertext.into());
                    restored.push(forward);
                    state
                }
                ABBREVIATED_LENGTH => {
                    let state = self.get_or_insert_state(channel, &forward.layer[FOLLOWER_LENGTH - PREFIX_LENGTH..]);
                    state.followers.truncate(MAX_FRAGMENT_COUNT - 1);
                    state.followers.push(forward);
                    state
                }
                _ => {
                    restored.push(forward);
                    continue;
                }
            };
            if let Some(ciphertext) = &state.ciphertext {
                restored.extend(state.followers.drain(..).map(|follower| restore_follower(&follower, ciphertext)));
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

fn restore_follower(follower: &Forward, ciphertext: &[u8]) -> Forward {
    let mut layer = Vec::with_capacity(FOLLOWER_LENGTH);
    layer.extend_from_slice(&follower.layer[..FOLLOWER_LENGTH - PREFIX_LENGTH]);
    layer.extend_from_slice(ciphertext);
    Forward::new(follower.destination, layer.into())
}
