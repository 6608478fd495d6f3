//! What an endpoint does with each datagram that arrives.

use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::task::{Context, Poll, ready};

use futures::StreamExt as _;
use gullwing_protocol::directory::OnionKey;
use gullwing_protocol::signature::NodeId;
use tokio::io::ReadBuf;
use tokio::time::Instant;

use super::handshake::Dial;
use super::packet::{ControlMessage, MAX_DATAGRAM_LENGTH, Packet, SessionId};
use super::peer::Peer;
use super::session::Session;
use super::{DatagramEndpoint, Delivery};
use crate::cell::Cell;

impl DatagramEndpoint {
    /// Handles one datagram, and passes each of its cells to `handle_cell` with the sender and the encoded length.
    /// Only an id and onion key for which `is_relay` holds can start a session.
    pub fn poll_receive(
        &mut self,
        context: &mut Context<'_>,
        is_relay: impl FnOnce(&NodeId, &OnionKey) -> bool,
        mut handle_cell: impl FnMut(NodeId, Cell, usize),
    ) -> Poll<()> {
        self.poll_lookups(context);
        let mut storage = [MaybeUninit::uninit(); MAX_DATAGRAM_LENGTH];
        let mut buffer = ReadBuf::uninit(&mut storage);
        let batch_time = self.batch_time.take();
        let result = ready!(self.socket.poll_receive(context, &mut buffer));
        let now = *self.batch_time.insert(batch_time.unwrap_or_else(Instant::now));
        if let Ok(source) = result
            && let Some((peer, cells @ [_, ..])) = self.handle_datagram(buffer.filled_mut(), source, is_relay, now)
        {
            let mut cells = self.received_cells.copy_bytes(cells);
            let mut remaining_length = cells.len();
            while !cells.is_empty()
                && let Ok(cell) = Cell::read_from_packet(&mut cells)
            {
                handle_cell(peer, cell, std::mem::replace(&mut remaining_length, cells.len()) - cells.len());
            }
        }
        Poll::Ready(())
    }

    /// Starts the handshakes whose address is resolved. A dial whose lookup fails times out.
    fn poll_lookups(&mut self, context: &mut Context<'_>) {
        while !self.lookups.is_empty()
            && let Poll::Ready(Some((id, result))) = self.lookups.poll_next_unpin(context)
        {
            let address = result.ok();
            if let Some((flight, address)) = self.handshakes.build_hello(id, address, Instant::now()).zip(address) {
                self.socket.send_to(&ControlMessage::Hello(flight).encode(id), address);
            }
        }
    }

    /// Returns the sender and the encoded cells of `datagram`, if it has any.
    fn handle_datagram<'a>(
        &mut self,
        datagram: &'a mut [u8],
        source: SocketAddr,
        is_relay: impl FnOnce(&NodeId, &OnionKey) -> bool,
        now: Instant,
    ) -> Option<(NodeId, &'a [u8])> {
        match Packet::parse(datagram)? {
            Packet::Data(id, _) => return self.handle_data(id, datagram, source, now),
            Packet::Control(id, ControlMessage::Hello(flight), _) => {
                if !self.is_id_used(id) {
                    let response = self.handshakes.accept_hello((id, source), &flight, is_relay, now);
                    let response = response.map_or(ControlMessage::Reset, ControlMessage::Accept);
                    self.socket.send_to(&response.encode(id), source);
                } else if let Some(flight) = self.handshakes.repeat_accept(id) {
                    self.socket.send_to(&ControlMessage::Accept(flight).encode(id), source);
                }
            }
            Packet::Control(id, ControlMessage::Accept(flight), _) => self.handle_accept(id, &flight, now),
            Packet::Control(id, ControlMessage::Reset, _) => self.handle_reset(id),
            Packet::Control(id, message, packet_offset) => {
                let socket = &mut *self.socket;
                self.clients.as_mut()?.handle_message(socket, (id, source), message, datagram, packet_offset, now);
            }
        }
        None
    }

    fn handle_data<'a>(
        &mut self,
        id: SessionId,
        packet: &'a mut [u8],
        source: SocketAddr,
        now: Instant,
    ) -> Option<(NodeId, &'a [u8])> {
        // A client can draw the id of a relay's session, but has another address.
        if self.sessions.get(&id).is_none_or(|session| session.address != source)
            && let Some(clients) = &mut self.clients
            && clients.handle_data(&mut *self.socket, (id, source), packet, 0, now)
        {
            return None;
        }
        let body = packet.get_mut(size_of::<SessionId>()..)?;
        if let Some(session) = self.handshakes.finish_accepted(id, body, now) {
            self.insert_session(id, session);
        }
        if let Some(session) = self.sessions.get_mut(&id) {
            let (peer, had_low_mtu, was_suspended) = (session.peer, session.has_low_mtu(), session.is_suspended());
            let cells = session.open_packet(body, source, now, &mut self.loss_rate)?;
            self.arrival_time = now;
            if let Some((round_trip_time, delay)) = session.take_delay_sample() {
                self.link_delays.add_sample(peer, round_trip_time, delay, now);
                if delay.is_zero() {
                    (self.timely_response_count, self.timely_response_time) = (self.timely_response_count + 1, now);
                }
            }
            if was_suspended && session.is_usable(now) {
                self.peers.entry(peer).and_modify(|peer| peer.has_failed = false);
                self.connected_peers.push(peer);
            }
            if cells.is_empty() {
                self.responsive_peers.push(session.peer);
            }
            self.timed_sessions.extend(session.get_deadline().map(|_| id));
            if session.has_low_mtu() && !had_low_mtu {
                self.returned_frames.push((peer, session.take_long_frames()));
                self.peers.entry(peer).and_modify(Peer::record_failure);
                self.sessions.values_mut().for_each(|session| session.suspect_mtu());
            }
            return Some((peer, cells));
        }
        let reset = ControlMessage::Reset.encode(id);
        if reset.len() < body.len() && !self.handshakes.contains(id) {
            self.socket.send_to(&reset, source);
        }
        None
    }

    fn handle_accept(&mut self, id: SessionId, flight: &[u8], now: Instant) {
        let Some(mut dial) = self.handshakes.dials.remove(&id) else { return };
        let Some(session) = dial.finish(id, flight, now) else { return self.fail_dial(dial) };
        self.handshakes.durations.add_sample(now - dial.started_at);
        self.insert_session(id, Box::new(session)).reset_backoff(now);
        // The responder completes the handshake with the first data packet.
        if dial.frames.is_empty() {
            self.update_session(id, now, |session, output| session.send_packet(&[], Delivery::BestEffort, output));
        }
        self.send_frames(id, &dial.frames, dial.delivery, now);
    }

    /// A reset is not authenticated. As with TCP's, a forged one costs a new handshake.
    fn handle_reset(&mut self, id: SessionId) {
        if let Some(dial) = self.handshakes.dials.remove(&id) {
            self.fail_dial(dial);
        } else if let Some(session) = self.sessions.remove(&id) {
            // The peer has restarted, so earlier failures say nothing about the next handshake.
            self.peers.entry(session.peer).and_modify(|peer| peer.reset_backoff(session.created_at));
            self.responsive_peers.push(session.peer);
            self.returned_frames.push((session.peer, session.unacknowledged_frames));
        }
    }

    fn fail_dial(&mut self, dial: Dial) {
        self.peers.entry(dial.peer.id).and_modify(Peer::record_failure);
        self.returned_frames.push((dial.peer.id, dial.frames));
    }

    /// Replaces the peer's session of the same side.
    fn insert_session(&mut self, id: SessionId, mut session: Box<Session>) -> &mut Peer {
        let peer_id = session.peer;
        // The handshake may have crossed a queue.
        for (_, other) in self.list_sessions(&peer_id) {
            session.baseline.merge(other.baseline, session.created_at);
        }
        let peer = self.peers.entry(session.peer).or_insert_with(|| Peer::new(session.created_at));
        if peer.has_failed {
            // Either end's handshake shows that the peer runs and has UDP. Its next cells wait for a session again.
            peer.reset_backoff(session.created_at);
            self.connected_peers.push(peer_id);
        }
        if let Some(previous_id) = peer.sessions[session.cipher.side as usize].replace(id)
            && self.sessions.get(&previous_id).is_some_and(|previous| previous.peer == session.peer)
        {
            self.sessions.remove(&previous_id);
        }
        self.sessions.insert(id, session);
        peer
    }
}
