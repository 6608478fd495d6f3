//! A guard's handshakes and sessions with clients. Their addresses do not leave this module.

mod cookie;
mod guard_session;
mod session_table;
mod tickets;

use std::hash::RandomState;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use hashlink::LinkedHashMap;
use tokio::time::Instant;

use self::cookie::CookieKey;
use self::guard_session::GuardSession;
pub use self::session_table::{ClientEvent, ClientId};
use self::session_table::{SessionKey, SessionTable};
use self::tickets::{Salt, TicketTable};
use super::cipher::Side;
use super::noise::{HandshakeResponse, RESPONSE_OVERHEAD_LENGTH, RelayIdentity};
use super::packet::{CLIENT_HELLO_LENGTH, ControlMessage, Cookie, MAX_HELLO_COUNT, SessionId};
use super::sealed_stream::SealedStream;
use super::stream::{ReliableStream, SegmentBudget};
use super::ticket::{AddressProof, Nonce, TicketId, TicketSecret, derive_address_proof};
use crate::link::Greeting;
use crate::socket::DatagramSocket;

/// The most bytes that are sent to an address that may be forged, for each byte from it (RFC 9000, section 8).
const AMPLIFICATION_FACTOR: usize = 3;
/// The longest answer to a hello.
const MAX_ACCEPT_LENGTH: usize = AMPLIFICATION_FACTOR * CLIENT_HELLO_LENGTH;
/// The bytes of that response around its flight, and of the flight's payload around the greeting.
const ACCEPT_FRAMING_LENGTH: usize = 14 + 13;
/// The longest greeting that fits that response. A longer one follows the handshake, which costs a round trip.
const MAX_EARLY_GREETING_LENGTH: usize = MAX_ACCEPT_LENGTH - ACCEPT_FRAMING_LENGTH - RESPONSE_OVERHEAD_LENGTH;
const _: () = assert!(MAX_EARLY_GREETING_LENGTH == crate::cell::MAX_GREETING_LENGTH);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Handshakes that wait for their client, under 1 MB.
const MAX_HANDSHAKE_COUNT: usize = 1024;
/// At that count, a hello without a cookie replaces only a handshake of this age. Forged source addresses thus cost
/// at most 256 key agreements a second, and cost other clients one round trip for a cookie.
const MIN_REPLACEMENT_AGE: Duration = Duration::from_secs(4);
/// The segments that all sessions buffer beyond their reserves, about 20 MB.
const SHARED_SEGMENT_COUNT: usize = 16_384;

struct PendingHandshake {
    /// `None` if the hello was invalid.
    response: Option<HandshakeResponse>,
    response_count: u8,
    late_greeting: Option<Bytes>,
    ticket_salt: Salt,
    started_at: Instant,
}

pub(super) struct ClientListener {
    pub sessions: SessionTable,
    identity: RelayIdentity,
    greeting: Greeting,
    cookie_key: CookieKey,
    /// Oldest first. One that fails remains until it is replaced or expires. A removed node stays allocated, so its key is
    /// in a box, which the allocator zeroes.
    handshakes: LinkedHashMap<Box<SessionKey>, PendingHandshake, RandomState>,
    tickets: TicketTable,
    segment_budget: SegmentBudget,
}

impl ClientListener {
    pub(super) fn new(identity: RelayIdentity, greeting: Greeting) -> Self {
        Self {
            sessions: SessionTable::default(),
            identity,
            greeting,
            cookie_key: CookieKey::generate(),
            handshakes: LinkedHashMap::default(),
            tickets: TicketTable::new(),
            segment_budget: SegmentBudget::new(SHARED_SEGMENT_COUNT),
        }
    }

    /// Handles the data packet at `packet_offset` of `datagram`, and returns whether the client session `id` exists.
    pub(super) fn handle_data(
        &mut self,
        socket: &mut dyn DatagramSocket,
        (id, source): (SessionId, SocketAddr),
        datagram: &mut [u8],
        packet_offset: usize,
        now: Instant,
    ) -> bool {
        let Some(client_id) = self.sessions.find_session(&(source.ip(), id)) else { return false };
        let body_offset = packet_offset + size_of::<SessionId>();
        self.sessions
            .handle_input(socket, client_id, |session| session.handle_datagram(datagram, body_offset, source, now));
        true
    }

    /// Handles a client's `message`, after which `datagram` may have a data packet at `packet_offset`.
    pub(super) fn handle_message(
        &mut self,
        socket: &mut dyn DatagramSocket,
        origin @ (id, source): (SessionId, SocketAddr),
        message: ControlMessage,
        datagram: &mut [u8],
        packet_offset: usize,
        now: Instant,
    ) {
        let (key, body) =
            ((source.ip(), id), datagram.get(packet_offset + size_of::<SessionId>()..).unwrap_or_default());
        let response = match message {
            ControlMessage::ClientHello { attempt_index, cookie, flight } => {
                self.respond_to_hello(origin, attempt_index, cookie, &flight, now)
            }
            _ if self.sessions.find_session(&key).is_some() => None,
            ControlMessage::ClientFinish { round_trip_ms } => {
                let is_known = self.finish_handshake(origin, round_trip_ms, body, now).is_some();
                (!is_known && !self.handshakes.contains_key(&key)).then_some(ControlMessage::Reset)
            }
            ControlMessage::ClientResume { ticket_id, nonce, address_proof, round_trip_ms } => {
                self.resume_session(origin, (&ticket_id, &nonce, &address_proof), round_trip_ms, body, now).err()
            }
            _ => return,
        };
        match response {
            Some(response) => socket.send_to(&response.encode(id), source),
            None => _ = self.handle_data(socket, origin, datagram, packet_offset, now),
        }
    }

    /// Returns the response to a hello, unless its handshake is complete or it was repeated too often.
    fn respond_to_hello(
        &mut self,
        (id, source): (SessionId, SocketAddr),
        attempt_index: u8,
        cookie: Option<Cookie>,
        flight: &[u8],
        now: Instant,
    ) -> Option<ControlMessage> {
        let key = (source.ip(), id);
        if let Some(handshake) = self.handshakes.get_mut(&key) {
            return (handshake.response_count < MAX_HELLO_COUNT).then(|| handshake.build_response(attempt_index));
        } else if self.sessions.find_session(&key).is_some() {
            return None;
        }
        let is_full = self.handshakes.len() >= MAX_HANDSHAKE_COUNT;
        if is_full
            && !self.has_handshake_of_age(MIN_REPLACEMENT_AGE, now)
            && !cookie.is_some_and(|cookie| self.cookie_key.is_valid(&cookie, id, source, now))
        {
            return Some(ControlMessage::Retry(self.cookie_key.issue_cookie(id, source, now)));
        }
        let handshake = match (self.greeting)() {
            Ok(greeting) => self.start_handshake((id, source), flight, greeting, now)?,
            Err(congestion) => return Some(ControlMessage::Refuse(congestion)),
        };
        if is_full {
            self.handshakes.pop_front();
        }
        Some(self.handshakes.entry(Box::new(key)).or_insert(handshake).build_response(attempt_index))
    }

    fn start_handshake(
        &self,
        (id, source): (SessionId, SocketAddr),
        flight: &[u8],
        greeting: Bytes,
        now: Instant,
    ) -> Option<PendingHandshake> {
        let is_greeting_late = greeting.len() > MAX_EARLY_GREETING_LENGTH;
        let ticket_salt = rand::random();
        let address_proof = derive_address_proof(&self.tickets.derive_nonce(source.ip(), ticket_salt));
        let payload = borsh::to_vec(&(address_proof, (!is_greeting_late).then_some(&greeting))).ok()?;
        Some(PendingHandshake {
            response: self.identity.respond_to_client(id, flight, &payload),
            response_count: 0,
            late_greeting: is_greeting_late.then_some(greeting),
            ticket_salt,
            started_at: now,
        })
    }

    /// Opens the session if `body` is that of a data packet from its client, which thus receives at its IP address.
    fn finish_handshake(
        &mut self,
        (id, source): (SessionId, SocketAddr),
        round_trip_ms: u16,
        body: &[u8],
        now: Instant,
    ) -> Option<ClientId> {
        let key = (source.ip(), id);
        let HandshakeResponse { cipher, .. } =
            self.handshakes.get_mut(&key)?.response.take_if(|response| response.cipher.is_authentic(body))?;
        let PendingHandshake { late_greeting, ticket_salt, started_at, .. } = self.handshakes.remove(&key)?;
        // The guard's own measurement includes retransmissions, and the client's wait for its first request.
        let round_trip_time = Duration::from_millis(round_trip_ms.into()).min(now - started_at);
        let mut stream = ReliableStream::for_guard(round_trip_time, self.segment_budget.clone(), now);
        if let Some(greeting) = late_greeting {
            stream.write_frame(&greeting).ok()?;
        }
        self.tickets.insert_secret(TicketSecret::from_handshake(&cipher), ticket_salt, now);
        Some(self.sessions.insert_session(GuardSession::new(SealedStream::new(id, cipher, stream), source, true, now)))
    }

    /// Spends the ticket if `body` is that of a data packet under it. Opens the session, or returns the refusal.
    fn resume_session(
        &mut self,
        (id, source): (SessionId, SocketAddr),
        (ticket_id, client_nonce, address_proof): (&TicketId, &Nonce, &AddressProof),
        round_trip_ms: u16,
        body: &[u8],
        now: Instant,
    ) -> Result<ClientId, ControlMessage> {
        let (secret, salt) = self.tickets.get_secret(ticket_id).ok_or(ControlMessage::Reset)?;
        let cipher = secret.derive_cipher(Side::Responder, id, client_nonce);
        if !cipher.is_authentic(body) {
            return Err(ControlMessage::Reset);
        }
        let (is_validated, next_salt) = (self.tickets.verify_proof(address_proof, source.ip(), *salt), rand::random());
        let guard_nonce = self.tickets.derive_nonce(source.ip(), next_salt);
        let next_secret = secret.derive_successor(&guard_nonce);
        self.tickets.erase_secret(ticket_id);
        let greeting = (self.greeting)().map_err(ControlMessage::Refuse)?;
        self.tickets.insert_secret(next_secret, next_salt, now);

        let round_trip_time = Duration::from_millis(round_trip_ms.into()).min(HANDSHAKE_TIMEOUT);
        let mut stream = ReliableStream::for_guard(round_trip_time, self.segment_budget.clone(), now);
        stream.mark_path_unconfirmed();
        stream.write_corked_frame(&greeting).map_err(|_| ControlMessage::Reset)?;
        let mut sealed = SealedStream::new(id, cipher, stream);
        sealed.guard_nonce = Some(guard_nonce);
        Ok(self.sessions.insert_session(GuardSession::new(sealed, source, is_validated, now)))
    }

    fn has_handshake_of_age(&self, age: Duration, now: Instant) -> bool {
        self.handshakes.front().is_some_and(|(_, handshake)| now >= handshake.started_at + age)
    }

    pub(super) fn remove_expired(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        self.sessions.remove_expired(socket, now);
        self.tickets.rotate_if_due(now);
        while self.has_handshake_of_age(HANDSHAKE_TIMEOUT, now) {
            self.handshakes.pop_front();
        }
    }
}

impl PendingHandshake {
    fn build_response(&mut self, attempt_index: u8) -> ControlMessage {
        self.response_count += 1;
        let Some(HandshakeResponse { flight, .. }) = &self.response else { return ControlMessage::Reset };
        ControlMessage::ClientAccept { attempt_index, flight: flight.clone() }
    }
}
