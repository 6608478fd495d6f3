//! A guard's end of one client session.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::time::Instant;

use super::AMPLIFICATION_FACTOR;
use crate::datagram::client_session::IDLE_TIMEOUT;
use crate::datagram::sealed_stream::SealedStream;
use crate::socket::DatagramSocket;

/// The part of the allowance that is kept for three challenges.
const CHALLENGE_RESERVE_LENGTH: usize = 150;
/// Responses that arrive within this time of a challenge get no further one. A retransmission is later.
const MIN_CHALLENGE_INTERVAL: Duration = Duration::from_millis(100);
/// A guard keeps an idle session 10 s longer than its client, for packets in flight.
pub(super) const GUARD_IDLE_TIMEOUT: Duration = IDLE_TIMEOUT.saturating_add(Duration::from_secs(10));

pub(super) struct GuardSession {
    pub sealed: SealedStream,
    pub address: SocketAddr,
    /// Whether the client has shown that it receives at that IP address.
    is_validated: bool,
    /// When the session ends, unless an authentic packet arrives.
    pub expires_at: Instant,
    /// The bytes that an unvalidated address may still be sent.
    allowance: usize,
    /// What exceeded `allowance`: an initial window, and a few retransmissions.
    withheld_datagrams: Vec<Vec<u8>>,
    next_challenge_time: Instant,
}

impl GuardSession {
    /// Further withheld datagrams are dropped, like lost ones.
    const MAX_WITHHELD_COUNT: usize = 16;

    pub(super) fn new(sealed: SealedStream, address: SocketAddr, is_validated: bool, now: Instant) -> Self {
        Self {
            sealed,
            address,
            is_validated,
            expires_at: now + GUARD_IDLE_TIMEOUT,
            allowance: 0,
            withheld_datagrams: Vec::new(),
            next_challenge_time: now,
        }
    }

    /// Handles `datagram`, in which the body of a data packet starts at `body_offset`.
    pub(super) fn handle_datagram(
        &mut self,
        datagram: &mut [u8],
        body_offset: usize,
        source: SocketAddr,
        now: Instant,
    ) -> io::Result<()> {
        let body = datagram.get_mut(body_offset..).unwrap_or_default();
        let Some(packet) = self.sealed.open_packet(body, now)? else { return Ok(()) };
        if packet.is_newest {
            (self.address, self.expires_at) = (source, now + GUARD_IDLE_TIMEOUT);
        }
        self.is_validated |= self.sealed.guard_nonce.take_if(|nonce| Some(*nonce) == packet.guard_nonce).is_some();
        self.allowance = self.allowance.saturating_add(AMPLIFICATION_FACTOR * datagram.len());
        Ok(())
    }

    /// Sends `datagram` if the address is validated, or if `reserve_length` bytes of the allowance remain.
    fn try_send_datagram(&mut self, socket: &mut dyn DatagramSocket, datagram: &[u8], reserve_length: usize) -> bool {
        let is_allowed = self.is_validated || datagram.len() + reserve_length <= self.allowance;
        if is_allowed {
            self.allowance = self.allowance.saturating_sub(datagram.len());
            socket.send_to(datagram, self.address);
        }
        is_allowed
    }

    pub(super) fn send_due_packets(&mut self, socket: &mut dyn DatagramSocket, now: Instant) -> io::Result<()> {
        if self.is_validated {
            std::mem::take(&mut self.withheld_datagrams)
                .iter()
                .for_each(|datagram| socket.send_to(datagram, self.address));
        }
        let mut needs_challenge = false;
        while let Some(datagram) = self.sealed.poll_datagram(&[], now)? {
            if !self.withheld_datagrams.is_empty()
                || !self.try_send_datagram(socket, &datagram, CHALLENGE_RESERVE_LENGTH)
            {
                self.withheld_datagrams.push(datagram);
                self.withheld_datagrams.truncate(Self::MAX_WITHHELD_COUNT);
                needs_challenge = true;
            }
        }
        if needs_challenge && now >= self.next_challenge_time {
            self.next_challenge_time = now + MIN_CHALLENGE_INTERVAL;
            let packet = self.sealed.stream.build_challenge_packet();
            let datagram = self.sealed.seal_packet(&[], &packet);
            self.try_send_datagram(socket, &datagram, 0);
        }
        Ok(())
    }

    pub(super) fn send_close_packet(&mut self, socket: &mut dyn DatagramSocket) {
        if let Some(datagram) = self.sealed.build_close_datagram(&[]) {
            self.try_send_datagram(socket, &datagram, 0);
        }
    }
}
