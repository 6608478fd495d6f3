//! The keys, packet numbers and send window that two relays share.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::signature::NodeId;
use tokio::time::Instant;

use super::cipher::{PacketCipher, Side};
use super::packet::SessionId;

/// The most packets that the peer has not reported as received. A lost packet counts for the rest of the session, so
/// a congested path moves its traffic to TCP.
pub const WINDOW_PACKET_COUNT: usize = 16;
/// The age at which a session stops sending. It bounds the recorded traffic that a seized relay's memory reveals.
pub(super) const SESSION_LIFETIME: Duration = Duration::from_secs(3600);
/// For how long the responder may send after a packet. The initiator's firewall or NAT may drop later packets.
const RESPONSE_PERIOD: Duration = Duration::from_secs(20);

pub(super) struct Session {
    pub peer: NodeId,
    pub address: SocketAddr,
    pub cipher: PacketCipher,
    pub created_at: Instant,
    pub received_at: Instant,
    /// Set if the peer does not answer, until its next packet.
    pub is_suspended: bool,
    /// The frames sent since the last packet arrived. They are sent again if the peer has lost the session.
    pub unanswered_frames: Vec<Bytes>,
    acknowledged_count: u32,
    /// Modulo 2^16.
    received_count: u16,
}

impl Session {
    pub(super) fn new(peer: NodeId, address: SocketAddr, cipher: PacketCipher, now: Instant) -> Self {
        Self {
            peer,
            address,
            cipher,
            created_at: now,
            received_at: now,
            is_suspended: false,
            unanswered_frames: Vec::new(),
            acknowledged_count: 0,
            received_count: 0,
        }
    }

    pub(super) fn can_send(&self, packet_count: usize, now: Instant) -> bool {
        (self.cipher.sent_count() - self.acknowledged_count) as usize + packet_count <= WINDOW_PACKET_COUNT
            && !self.is_suspended
            && !self.cipher.is_exhausted()
            && now < self.created_at + SESSION_LIFETIME
            && (self.cipher.side == Side::Initiator || now < self.received_at + RESPONSE_PERIOD)
    }

    /// Appends the data packet with `frames` to `datagram`. The caller has checked [`Self::can_send`].
    pub(super) fn seal_packet(&mut self, id: SessionId, frames: &[Bytes], datagram: &mut Vec<u8>) {
        self.cipher.seal_packet(id, datagram, |content| {
            content.extend(self.received_count.to_le_bytes());
            frames.iter().for_each(|frame| content.extend_from_slice(frame));
        });
        self.unanswered_frames.extend_from_slice(frames);
    }

    /// Opens the `body` that follows the session id, at most once, and returns its cells.
    pub(super) fn open_packet<'a>(&mut self, body: &'a mut [u8], source: SocketAddr, now: Instant) -> Option<&'a [u8]> {
        let (peer_count, cells) = self.cipher.open_packet(body)?.1.split_first_chunk()?;
        self.record_packet(u16::from_le_bytes(*peer_count), source, now);
        Some(cells)
    }

    fn record_packet(&mut self, peer_received_count: u16, source: SocketAddr, now: Instant) {
        // The count in a reordered packet wraps around to more than was sent.
        let count =
            self.acknowledged_count + u32::from(peer_received_count.wrapping_sub(self.acknowledged_count as u16));
        if count <= self.cipher.sent_count() {
            self.acknowledged_count = count;
        }
        self.received_count = self.received_count.wrapping_add(1);
        (self.received_at, self.is_suspended) = (now, false);
        self.unanswered_frames.clear();
        // A NAT may change the initiator's port. Only the handshake validates an IP address.
        if self.cipher.side == Side::Responder && source.ip() == self.address.ip() {
            self.address = source;
        }
    }
}
