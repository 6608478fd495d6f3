//! The keys, packet numbers and send window that two relays share.

use std::net::SocketAddr;
use std::time::Duration;

use aws_lc_rs::aead::{Aad, Nonce};
use bytes::Bytes;
use gullwing_protocol::signature::NodeId;
use tokio::time::Instant;
use zeroize::Zeroizing;

use super::packet::SessionId;
use crate::onion::replay::ReplayWindow;
use crate::onion::{build_nonce, expand_key};

/// The most packets that the peer has not reported as received. A lost packet counts for the rest of the session, so
/// a congested path moves its traffic to TCP.
pub const WINDOW_PACKET_COUNT: usize = 16;
/// The age at which a session stops sending. It bounds the recorded traffic that a seized relay's memory reveals.
pub(super) const SESSION_LIFETIME: Duration = Duration::from_secs(3600);
/// For how long the responder may send after a packet. The initiator's firewall or NAT may drop later packets.
const RESPONSE_PERIOD: Duration = Duration::from_secs(20);
/// Packets per key, which keeps AES-GCM within the usage limit of TLS 1.3.
const MAX_PACKET_COUNT: u32 = 1 << 27;

/// The initiator's sending key, then the responder's. AES key schedules would take 20 times the memory.
pub(super) type SessionKeys = Zeroizing<[[u8; 32]; 2]>;

/// The end of a session. The value is the index of its sending key.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Initiator = 0,
    Responder = 1,
}

pub(super) struct Session {
    pub peer: NodeId,
    pub address: SocketAddr,
    pub side: Side,
    pub created_at: Instant,
    pub received_at: Instant,
    /// Set if the peer does not answer, until its next packet.
    pub is_suspended: bool,
    /// The frames sent since the last packet arrived. They are sent again if the peer has lost the session.
    pub unanswered_frames: Vec<Bytes>,
    keys: SessionKeys,
    sent_count: u32,
    acknowledged_count: u32,
    /// Modulo 2^16.
    received_count: u16,
    replay_window: ReplayWindow,
}

impl Session {
    pub(super) fn new(peer: NodeId, address: SocketAddr, side: Side, keys: SessionKeys, now: Instant) -> Self {
        Self {
            peer,
            address,
            side,
            created_at: now,
            received_at: now,
            is_suspended: false,
            unanswered_frames: Vec::new(),
            keys,
            sent_count: 0,
            acknowledged_count: 0,
            received_count: 0,
            replay_window: ReplayWindow::default(),
        }
    }

    pub(super) fn can_send(&self, packet_count: usize, now: Instant) -> bool {
        (self.sent_count - self.acknowledged_count) as usize + packet_count <= WINDOW_PACKET_COUNT
            && !self.is_suspended
            && self.sent_count < MAX_PACKET_COUNT
            && now < self.created_at + SESSION_LIFETIME
            && (self.side == Side::Initiator || now < self.received_at + RESPONSE_PERIOD)
    }

    /// Appends the data packet with `frames` to `datagram`. The caller has checked [`Self::can_send`].
    pub(super) fn seal_packet(&mut self, id: SessionId, frames: &[Bytes], datagram: &mut Vec<u8>) {
        datagram.extend(id.get().to_le_bytes());
        datagram.extend(self.sent_count.to_le_bytes());
        let content_offset = datagram.len();
        datagram.extend(self.received_count.to_le_bytes());
        frames.iter().for_each(|frame| datagram.extend_from_slice(frame));
        let nonce = Nonce::assume_unique_for_key(build_nonce(self.sent_count));
        let tag = expand_key(&self.keys[self.side as usize])
            .seal_in_place_separate_tag(nonce, Aad::empty(), &mut datagram[content_offset..])
            .expect("a packet is below AES-GCM's length limit");
        datagram.extend_from_slice(tag.as_ref());
        self.sent_count += 1;
        self.unanswered_frames.extend_from_slice(frames);
    }

    /// Opens the `body` that follows the session id, at most once, and returns its cells.
    pub(super) fn open_packet<'a>(&mut self, body: &'a mut [u8], source: SocketAddr, now: Instant) -> Option<&'a [u8]> {
        let (number, ciphertext) = body.split_first_chunk_mut()?;
        let number = u32::from_le_bytes(*number);
        let nonce = Nonce::assume_unique_for_key(build_nonce(number));
        let key = expand_key(&self.keys[1 - self.side as usize]);
        let (peer_count, cells) = key.open_in_place(nonce, Aad::empty(), ciphertext).ok()?.split_first_chunk()?;
        self.replay_window.insert(number).then(|| {
            self.record_packet(u16::from_le_bytes(*peer_count), source, now);
            cells
        })
    }

    fn record_packet(&mut self, peer_received_count: u16, source: SocketAddr, now: Instant) {
        // The count in a reordered packet wraps around to more than was sent.
        let count =
            self.acknowledged_count + u32::from(peer_received_count.wrapping_sub(self.acknowledged_count as u16));
        if count <= self.sent_count {
            self.acknowledged_count = count;
        }
        self.received_count = self.received_count.wrapping_add(1);
        (self.received_at, self.is_suspended) = (now, false);
        self.unanswered_frames.clear();
        // A NAT may change the initiator's port. Only the handshake validates an IP address.
        if self.side == Side::Responder && source.ip() == self.address.ip() {
            self.address = source;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opens_an_unchanged_packet_once_and_in_one_direction() {
        let (address, now) = (SocketAddr::from(([127, 0, 0, 1], 1)), Instant::now());
        let [mut sender, mut receiver] = [Side::Initiator, Side::Responder]
            .map(|side| Session::new(NodeId([0; 32]), address, side, Zeroizing::new([[1; 32], [2; 32]]), now));
        let mut datagram = Vec::new();
        sender.seal_packet(SessionId::MIN, &[Bytes::from_static(b"cell")], &mut datagram);
        let body = datagram.split_off(size_of::<SessionId>());
        for bit_index in 0..body.len() * 8 {
            let mut changed = body.clone();
            changed[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(receiver.open_packet(&mut changed, address, now), None);
        }
        assert_eq!(sender.open_packet(&mut body.clone(), address, now), None);
        assert_eq!(receiver.open_packet(&mut body.clone(), address, now), Some(b"cell".as_slice()));
        assert_eq!(receiver.open_packet(&mut body.clone(), address, now), None);
    }
}
