//! A guard's client sessions, with their timers and the bound on their queued bytes.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, HashMap};
use std::io;
use std::net::IpAddr;

use bytes::Bytes;
use tokio::time::Instant;

use super::guard_session::GuardSession;
use crate::datagram::packet::SessionId;
use crate::datagram::stream::ReliableStream;
use crate::socket::DatagramSocket;

/// The unsent bytes that a session can queue whatever the others hold, and the most that it can queue.
const RESERVED_UNSENT_LENGTH: usize = 12 << 10;
const MAX_UNSENT_LENGTH: usize = 5 << 20;
/// The unsent bytes of all sessions above which each is limited to its reserve.
const SHARED_UNSENT_LENGTH: usize = 40 << 20;

/// A NAT may change a client's port. Only the start of a session validates an IP address, so it never moves to another.
pub(super) type SessionKey = (IpAddr, SessionId);

/// Names a client's session for the life of an endpoint. The ids count from zero.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// What has happened in a client's session.
#[derive(Debug)]
pub enum ClientEvent {
    /// The first event of a session.
    Opened,
    /// A frame has arrived.
    Received(Bytes),
    /// The session has ended without a call of [`crate::datagram::DatagramEndpoint::close_client`].
    Closed,
}

struct Entry {
    session: GuardSession,
    deadline: Option<Instant>,
    needs_flush: bool,
}

#[derive(Default)]
pub(crate) struct SessionTable {
    pub events: Vec<(ClientId, ClientEvent)>,
    entries: foldhash::HashMap<ClientId, Box<Entry>>,
    /// A table leaves the bytes of a removed key in place, whereas the allocator zeroes a box.
    ids: HashMap<Box<SessionKey>, ClientId>,
    deadlines: BTreeSet<(Instant, ClientId)>,
    /// The first of `deadlines` at the last flush.
    first_deadline: Option<Instant>,
    /// One time for each session, at or before its expiry. That of a closed session remains until it is due.
    expiry_checks: BinaryHeap<Reverse<(Instant, ClientId)>>,
    unflushed_ids: Vec<ClientId>,
    unsent_length: usize,
    opened_count: u64,
}

impl SessionTable {
    pub(super) fn find_session(&self, key: &SessionKey) -> Option<ClientId> {
        self.ids.get(key).copied()
    }

    pub(super) fn insert_session(&mut self, session: GuardSession) -> ClientId {
        let id = ClientId(self.opened_count);
        self.opened_count += 1;
        self.expiry_checks.push(Reverse((session.expires_at, id)));
        self.ids.insert(Box::new((session.address.ip(), session.sealed.id)), id);
        self.unsent_length += session.sealed.stream.get_unsent_length();
        self.entries.insert(id, Box::new(Entry { session, deadline: None, needs_flush: false }));
        self.events.push((id, ClientEvent::Opened));
        id
    }

    /// The entry stays in its box, so that its keys are erased in place.
    fn remove_entry(&mut self, id: ClientId) -> Option<Box<Entry>> {
        let entry = self.entries.remove(&id)?;
        self.ids.remove(&(entry.session.address.ip(), entry.session.sealed.id));
        entry.deadline.inspect(|&deadline| _ = self.deadlines.remove(&(deadline, id)));
        self.unsent_length -= entry.session.sealed.stream.get_unsent_length();
        Some(entry)
    }

    pub(crate) fn close_session(&mut self, socket: &mut dyn DatagramSocket, id: ClientId) {
        self.remove_entry(id).iter_mut().for_each(|entry| entry.session.send_close_packet(socket));
    }

    fn fail_session(&mut self, socket: &mut dyn DatagramSocket, id: ClientId) {
        self.close_session(socket, id);
        self.events.push((id, ClientEvent::Closed));
    }

    /// Calls `receive` with session `id`, and reports the frames that it has completed.
    pub(super) fn handle_input(
        &mut self,
        socket: &mut dyn DatagramSocket,
        id: ClientId,
        receive: impl FnOnce(&mut GuardSession) -> io::Result<()>,
    ) {
        let Some(entry) = self.entries.get_mut(&id) else { return };
        self.unflushed_ids.extend((!std::mem::replace(&mut entry.needs_flush, true)).then_some(id));
        let result = receive(&mut entry.session).and_then(|()| {
            while let Some(frame) = entry.session.sealed.stream.read_frame()? {
                self.events.push((id, ClientEvent::Received(frame)));
            }
            Ok(())
        });
        if result.is_err() || entry.session.sealed.stream.is_closed() {
            self.fail_session(socket, id);
        }
    }

    pub(crate) fn try_write_frame(&mut self, id: ClientId, frame: &[u8], is_corked: bool) -> bool {
        let Some(entry) = self.entries.get_mut(&id) else { return false };
        let stream = &mut entry.session.sealed.stream;
        let max_length =
            if self.unsent_length < SHARED_UNSENT_LENGTH { MAX_UNSENT_LENGTH } else { RESERVED_UNSENT_LENGTH };
        let previous_length = stream.get_unsent_length();
        let write_frame = if is_corked { ReliableStream::write_corked_frame } else { ReliableStream::write_frame };
        let is_queued = previous_length < max_length && write_frame(stream, frame).is_ok();
        self.unsent_length += stream.get_unsent_length() - previous_length;
        self.unflushed_ids.extend((!std::mem::replace(&mut entry.needs_flush, true)).then_some(id));
        is_queued
    }

    pub(crate) fn end_response_flight(&mut self, id: ClientId) {
        self.entries.get_mut(&id).into_iter().for_each(|entry| entry.session.sealed.stream.end_response_flight());
    }

    pub(crate) fn has_unsent_bytes(&self) -> bool {
        self.unsent_length > 0
    }

    /// Sends the packets of the sessions that have had input or whose timer has expired. Returns the next deadline.
    pub(crate) fn flush_sessions(&mut self, socket: &mut dyn DatagramSocket, now: Instant) -> Option<Instant> {
        if self.unflushed_ids.is_empty() && self.first_deadline.is_none_or(|time| now < time) {
            return self.first_deadline;
        }
        self.unflushed_ids.extend(self.deadlines.iter().take_while(|(time, _)| *time <= now).map(|(_, id)| id));
        while let Some(id) = self.unflushed_ids.pop() {
            if self.flush_session(socket, id, now).is_err() {
                self.fail_session(socket, id);
            }
        }
        self.first_deadline = self.deadlines.first().map(|&(time, _)| time);
        self.first_deadline
    }

    fn flush_session(&mut self, socket: &mut dyn DatagramSocket, id: ClientId, now: Instant) -> io::Result<()> {
        let Some(Entry { session, deadline, needs_flush }) = self.entries.get_mut(&id).map(Box::as_mut) else {
            return Ok(());
        };
        *needs_flush = false;
        let previous_length = session.sealed.stream.get_unsent_length();
        let result = session.send_due_packets(socket, now);
        self.unsent_length -= previous_length - session.sealed.stream.get_unsent_length();
        if let Some(previous_deadline) = std::mem::replace(deadline, session.sealed.stream.get_deadline(now)) {
            self.deadlines.remove(&(previous_deadline, id));
        }
        self.deadlines.extend(deadline.map(|deadline| (deadline, id)));
        result
    }

    /// Ends the idle sessions, which their clients have ended. If the shared budget is nearly spent, also ends the
    /// session with the longest queue: clients that request pages and never read them would otherwise keep it.
    pub(super) fn remove_expired(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        while let Some(&Reverse((_, id))) = self.expiry_checks.peek().filter(|Reverse((time, _))| *time <= now) {
            self.expiry_checks.pop();
            match self.entries.get(&id).map(|entry| entry.session.expires_at) {
                Some(time) if time > now => self.expiry_checks.push(Reverse((time, id))),
                Some(_) => {
                    self.remove_entry(id);
                    self.events.push((id, ClientEvent::Closed));
                }
                None => {}
            }
        }
        let queues = self.entries.iter().map(|(&id, entry)| (entry.session.sealed.stream.get_unsent_length(), id));
        if self.unsent_length > SHARED_UNSENT_LENGTH - MAX_UNSENT_LENGTH
            && let Some((_, id)) = queues.max()
        {
            self.fail_session(socket, id);
        }
    }
}
