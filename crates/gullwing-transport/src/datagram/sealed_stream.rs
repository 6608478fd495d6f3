//! A stream whose packets are encrypted: what both ends of a client's session have in common.

use std::io;

use borsh::{BorshDeserialize as _, BorshSerialize as _};
use tokio::time::Instant;

use super::cipher::PacketCipher;
use super::packet::{MAX_CLIENT_DATAGRAM_LENGTH, SEALING_OVERHEAD_LENGTH, SessionId};
use super::stream::{MAX_HEADER_LENGTH, ReliableStream, StreamPacket};
use super::ticket::Nonce;

/// The longest of a datagram's other contents: a `ClientResume` with an absent nonce.
const MAX_PREFIX_LENGTH: usize = (4 + 4 + 1 + 16 + 16 + 8 + 2) + 1;
const MAX_SEGMENT_LENGTH: usize =
    MAX_CLIENT_DATAGRAM_LENGTH - MAX_PREFIX_LENGTH - SEALING_OVERHEAD_LENGTH - MAX_HEADER_LENGTH;

/// An authentic packet that the stream has handled.
pub(super) struct OpenedPacket {
    /// Whether no later packet has arrived.
    pub is_newest: bool,
    pub guard_nonce: Option<Nonce>,
}

pub(super) struct SealedStream {
    pub id: SessionId,
    pub stream: ReliableStream,
    /// Starts the plaintext of each packet of a resumed session, until the guard has seen the client repeat it.
    pub guard_nonce: Option<Nonce>,
    cipher: PacketCipher,
    highest_packet_number: u32,
}

impl SealedStream {
    pub(super) fn new(id: SessionId, cipher: PacketCipher, stream: ReliableStream) -> Self {
        Self { id, stream, guard_nonce: None, cipher, highest_packet_number: 0 }
    }

    /// Handles the `body` that follows the session id. Returns `None` if it is forged or repeated.
    pub(super) fn open_packet(&mut self, body: &mut [u8], now: Instant) -> io::Result<Option<OpenedPacket>> {
        let Some((packet_number, mut content)) = self.cipher.open_packet(body) else { return Ok(None) };
        self.highest_packet_number = self.highest_packet_number.max(packet_number);
        let guard_nonce = Option::deserialize(&mut content)?;
        self.stream.handle_packet(content, now)?;
        Ok(Some(OpenedPacket { is_newest: packet_number == self.highest_packet_number, guard_nonce }))
    }

    pub(super) fn seal_packet(&mut self, prefix: &[u8], packet: &StreamPacket) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(MAX_CLIENT_DATAGRAM_LENGTH);
        datagram.extend_from_slice(prefix);
        self.cipher.seal_packet(self.id, &mut datagram, |content| {
            self.guard_nonce.serialize(content).expect("a vector accepts every write");
            packet.encode(content);
        });
        datagram
    }

    /// Returns the next datagram that is due, starting with `prefix`.
    pub(super) fn poll_datagram(&mut self, prefix: &[u8], now: Instant) -> io::Result<Option<Vec<u8>>> {
        if self.stream.is_closed() || self.cipher.is_exhausted() {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        Ok(self.stream.poll_packet(MAX_SEGMENT_LENGTH, now)?.map(|packet| self.seal_packet(prefix, &packet)))
    }

    /// Returns the datagram that ends the session, unless the other end has ended it. If it is lost, that end's idle
    /// timeout or a reset ends the session.
    pub(super) fn build_close_datagram(&mut self, prefix: &[u8]) -> Option<Vec<u8>> {
        let packet = (!self.stream.is_closed()).then(|| self.stream.build_close_packet())?;
        Some(self.seal_packet(prefix, &packet))
    }
}
