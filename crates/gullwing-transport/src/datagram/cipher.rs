//! The encryption of one direction of a datagram link.
//!
//! ```text
//! flow id (6) | packet number (4) | AES-256-GCM(payload) | tag (16)
//! ```

use aws_lc_rs::aead::{Aad, LessSafeKey, Nonce};
use gullwing_protocol::hash::compute_hash;
use zeroize::Zeroizing;

use crate::onion::replay::ReplayWindow;
use crate::onion::{build_nonce, expand_key};

/// Packets per key, which keeps AES-GCM within the usage limit of TLS 1.3. The link then fails and is reopened.
const MAX_PACKET_COUNT: u32 = 1 << 27;

/// Identifies one direction of one link to its receiver.
pub(super) type FlowId = [u8; 6];

/// The key and packet numbers of one direction.
pub(super) struct Flow {
    pub id: FlowId,
    key: LessSafeKey,
    next_number: u32,
    replay_window: ReplayWindow,
}

impl Flow {
    /// Derives the direction from the dialer, or the one to it, from a TLS session's exported `secret`.
    pub(crate) fn derive(secret: &[u8; 32], is_from_dialer: bool) -> Self {
        let id = compute_hash("gullwing/v1/datagram-flow-id", &(secret, is_from_dialer));
        let key = expand_key(&Zeroizing::new(compute_hash("gullwing/v1/datagram-key", &(secret, is_from_dialer))));
        Self { id: std::array::from_fn(|index| id[index]), key, next_number: 0, replay_window: ReplayWindow::default() }
    }

    /// Returns the next datagram, or `None` after [`MAX_PACKET_COUNT`].
    pub(crate) fn seal_datagram(&mut self, payload: &[u8]) -> Option<Vec<u8>> {
        let number = Some(self.next_number).filter(|&number| number < MAX_PACKET_COUNT)?;
        self.next_number += 1;
        let mut datagram = [&self.id, &number.to_le_bytes()[..], payload, &[0; 16]].concat();
        let (content, tag) = datagram[size_of::<FlowId>() + size_of::<u32>()..].split_at_mut(payload.len());
        let nonce = Nonce::assume_unique_for_key(build_nonce(number));
        tag.copy_from_slice(self.key.seal_in_place_separate_tag(nonce, Aad::empty(), content).ok()?.as_ref());
        Some(datagram)
    }

    /// Opens the `body` that follows a flow id, at most once, and returns its packet number and payload.
    pub(crate) fn open_datagram<'a>(&mut self, body: &'a mut [u8]) -> Option<(u32, &'a [u8])> {
        let (number, ciphertext) = body.split_first_chunk_mut()?;
        let number = u32::from_le_bytes(*number);
        let nonce = Nonce::assume_unique_for_key(build_nonce(number));
        let payload = self.key.open_in_place(nonce, Aad::empty(), ciphertext).ok()?;
        self.replay_window.insert(number).then_some((number, payload))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opens_an_unchanged_datagram_once_and_in_one_direction() {
        let [mut sender, mut receiver, mut reverse] = [true, true, false].map(|side| Flow::derive(&[1; 32], side));
        let body = sender.seal_datagram(b"cell").unwrap().split_off(size_of::<FlowId>());
        for bit_index in 0..body.len() * 8 {
            let mut changed = body.clone();
            changed[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(receiver.open_datagram(&mut changed), None);
        }
        assert_eq!(reverse.open_datagram(&mut body.clone()), None);
        assert_eq!(receiver.open_datagram(&mut body.clone()), Some((0, b"cell".as_slice())));
        assert_eq!(receiver.open_datagram(&mut body.clone()), None);
    }
}
