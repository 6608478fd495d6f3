//! The protection of a session's data packets.

use ring::aead::{Aad, LessSafeKey, Nonce};
use zeroize::Zeroizing;

use super::packet::SessionId;
use crate::onion::replay::ReplayWindow;
use crate::onion::{build_nonce, expand_key};

/// Packets per key, which keeps AES-GCM within the usage limit of TLS 1.3.
const MAX_PACKET_COUNT: u32 = 1 << 27;
/// The packets that a session sends before it keeps its AES key schedules. Most sessions send fewer.
const BUSY_PACKET_COUNT: u32 = 32;

/// The initiator's sending key, then the responder's. AES key schedules would take 20 times the memory.
type SessionKeys = Zeroizing<[[u8; 32]; 2]>;

struct KeySchedules([LessSafeKey; 2]);

impl Drop for KeySchedules {
    /// Overwrites the schedules, which `ring` would leave in freed memory.
    fn drop(&mut self) {
        self.0.fill(expand_key(&[0; 32]));
        std::hint::black_box(&mut self.0);
    }
}

/// The end of a session. The value is the index of its sending key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Initiator = 0,
    Responder = 1,
}

pub(super) struct PacketCipher {
    pub side: Side,
    keys: SessionKeys,
    key_schedules: Option<Box<KeySchedules>>,
    sent_count: u32,
    replay_window: ReplayWindow,
}

impl PacketCipher {
    pub(super) fn new(side: Side, keys: SessionKeys) -> Self {
        Self { side, keys, key_schedules: None, sent_count: 0, replay_window: ReplayWindow::default() }
    }

    pub(super) fn sent_count(&self) -> u32 {
        self.sent_count
    }

    pub(super) fn keys(&self) -> &[[u8; 32]; 2] {
        &self.keys
    }

    pub(super) fn is_exhausted(&self) -> bool {
        self.sent_count >= MAX_PACKET_COUNT
    }

    /// Appends a data packet to `datagram`. `write_content` appends its plaintext.
    pub(super) fn seal_packet(
        &mut self,
        id: SessionId,
        datagram: &mut Vec<u8>,
        write_content: impl FnOnce(&mut Vec<u8>),
    ) {
        datagram.extend(id.get().to_le_bytes());
        datagram.extend(self.sent_count.to_le_bytes());
        let content_offset = datagram.len();
        write_content(datagram);
        let nonce = Nonce::assume_unique_for_key(build_nonce(self.sent_count));
        let tag = self
            .use_key(self.side as usize, |key| {
                key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut datagram[content_offset..])
            })
            .expect("a packet is below AES-GCM's length limit");
        datagram.extend_from_slice(tag.as_ref());
        self.sent_count += 1;
        if self.sent_count.is_multiple_of(BUSY_PACKET_COUNT) {
            self.key_schedules.get_or_insert_with(|| Box::new(KeySchedules(self.keys.each_ref().map(expand_key))));
        }
    }

    /// Frees the key schedules until the session is busy again.
    pub(super) fn release_key_schedules(&mut self) {
        self.key_schedules = None;
    }

    fn use_key<T>(&self, index: usize, operation: impl FnOnce(&LessSafeKey) -> T) -> T {
        match &self.key_schedules {
            Some(schedules) => operation(&schedules.0[index]),
            None => operation(&expand_key(&self.keys[index])),
        }
    }

    /// Opens the `body` that follows the session id, at most once, and returns its packet number and plaintext.
    pub(super) fn open_packet<'a>(&mut self, body: &'a mut [u8]) -> Option<(u32, &'a [u8])> {
        self.decrypt_packet(body).filter(|&(number, _)| self.replay_window.insert(number))
    }

    /// Returns whether the other end has sealed `body`, which can still be opened afterwards.
    pub(super) fn is_authentic(&self, body: &[u8]) -> bool {
        self.decrypt_packet(&mut body.to_vec()).is_some()
    }

    fn decrypt_packet<'a>(&self, body: &'a mut [u8]) -> Option<(u32, &'a [u8])> {
        let (number, ciphertext) = body.split_first_chunk_mut()?;
        let number = u32::from_le_bytes(*number);
        let nonce = Nonce::assume_unique_for_key(build_nonce(number));
        let plaintext = self.use_key(1 - self.side as usize, |key| key.open_in_place(nonce, Aad::empty(), ciphertext));
        Some((number, plaintext.ok()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opens_an_unchanged_packet_once_and_in_one_direction() {
        let [mut sender, mut receiver] =
            [Side::Initiator, Side::Responder].map(|side| PacketCipher::new(side, Zeroizing::new([[1; 32], [2; 32]])));
        let mut datagram = Vec::new();
        sender.seal_packet(SessionId::MIN, &mut datagram, |content| content.extend(b"cell"));
        let body = datagram.split_off(size_of::<SessionId>());
        for bit_index in 0..body.len() * 8 {
            let mut changed = body.clone();
            changed[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(receiver.open_packet(&mut changed), None);
        }
        assert_eq!(sender.open_packet(&mut body.clone()), None);
        assert_eq!(receiver.open_packet(&mut body.clone()), Some((0, b"cell".as_slice())));
        assert_eq!(receiver.open_packet(&mut body.clone()), None);
    }
}
