//! A guard's handshakes with clients. Their addresses do not leave this module.

mod channels;
mod cookie;

use std::hash::RandomState;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hashlink::LinkedHashMap;
use tokio::time::Instant;

use self::channels::{ChannelTable, SessionKey};
use self::cookie::CookieKey;
use super::SharedSocket;
use super::client_session::ClientSession;
use super::noise::{ANSWER_OVERHEAD_LENGTH, Answer, RelayIdentity};
use super::packet::{CLIENT_HELLO_LENGTH, ControlMessage, Cookie, MAX_HELLO_COUNT, SessionId};
use super::stream::{ReliableStream, SegmentBudget};
use crate::link::{Greeting, Link};

/// The longest answer to a hello, whose source address may be forged (RFC 9000, section 8).
const MAX_ACCEPT_LENGTH: usize = 3 * CLIENT_HELLO_LENGTH;
/// The bytes of that answer around its flight, and of the flight's payload around the greeting.
const ACCEPT_FRAMING_LENGTH: usize = 14 + 5;
/// The longest greeting that fits that answer. A longer one follows the handshake, which costs a round trip.
const MAX_EARLY_GREETING_LENGTH: usize = MAX_ACCEPT_LENGTH - ACCEPT_FRAMING_LENGTH - ANSWER_OVERHEAD_LENGTH;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Handshakes that wait for their client, under 1 MB.
const MAX_HANDSHAKE_COUNT: usize = 1024;
/// At that count, a hello without a cookie replaces only a handshake of this age. Forged source addresses thus cost
/// at most 256 key agreements a second, and cost other clients one round trip for a cookie.
const MIN_REPLACEMENT_AGE: Duration = Duration::from_secs(4);
/// The segments that all sessions buffer beyond their reserves, about 10 MB.
const SHARED_SEGMENT_COUNT: usize = 8192;

struct PendingHandshake {
    /// `None` if the hello was invalid.
    answer: Option<Answer>,
    answer_count: u8,
    late_greeting: Option<Bytes>,
    started_at: Instant,
}

pub(super) struct ClientListener {
    pub accepted_links: Vec<Link>,
    identity: RelayIdentity,
    greeting: Greeting,
    cookie_key: CookieKey,
    /// Oldest first. One that fails remains until it is replaced or expires.
    handshakes: LinkedHashMap<SessionKey, PendingHandshake, RandomState>,
    channels: Arc<ChannelTable>,
    segment_budget: SegmentBudget,
}

impl ClientListener {
    pub(super) fn new(socket: SharedSocket, identity: RelayIdentity, greeting: Greeting) -> Self {
        Self {
            accepted_links: Vec::new(),
            identity,
            greeting,
            cookie_key: CookieKey::generate(),
            handshakes: LinkedHashMap::default(),
            channels: ChannelTable::new(socket),
            segment_budget: SegmentBudget::new(SHARED_SEGMENT_COUNT),
        }
    }

    /// Passes the data packet `datagram` to the client session `id`, and returns whether that exists.
    pub(super) fn route_datagram(&self, id: SessionId, datagram: &[u8], source: SocketAddr) -> bool {
        self.channels.route_datagram(id, datagram, source)
    }

    /// Returns the answer to a hello, unless its handshake is complete or it was repeated too often.
    pub(super) fn answer_hello(
        &mut self,
        (id, source): (SessionId, SocketAddr),
        attempt_index: u8,
        cookie: Option<Cookie>,
        flight: &[u8],
        now: Instant,
    ) -> Option<ControlMessage> {
        let key = (source.ip(), id);
        if let Some(handshake) = self.handshakes.get_mut(&key) {
            return (handshake.answer_count < MAX_HELLO_COUNT).then(|| handshake.build_answer(attempt_index));
        } else if self.channels.contains(&key) {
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
            Ok(greeting) => self.start_handshake(id, flight, greeting, now)?,
            Err(congestion) => return Some(ControlMessage::Refuse(congestion)),
        };
        if is_full {
            self.handshakes.pop_front();
        }
        Some(self.handshakes.entry(key).or_insert(handshake).build_answer(attempt_index))
    }

    fn start_handshake(&self, id: SessionId, flight: &[u8], greeting: Bytes, now: Instant) -> Option<PendingHandshake> {
        let is_greeting_late = greeting.len() > MAX_EARLY_GREETING_LENGTH;
        let payload = borsh::to_vec(&(!is_greeting_late).then_some(&greeting)).ok()?;
        Some(PendingHandshake {
            answer: self.identity.answer_client(id, flight, &payload),
            answer_count: 0,
            late_greeting: is_greeting_late.then_some(greeting),
            started_at: now,
        })
    }

    /// Opens the session if `body` is that of a data packet from its client, which thus receives at its IP address.
    pub(super) fn finish_handshake(
        &mut self,
        (id, source): (SessionId, SocketAddr),
        round_trip_ms: u16,
        body: &[u8],
        now: Instant,
    ) -> Option<()> {
        let key = (source.ip(), id);
        let Answer { cipher, .. } =
            self.handshakes.get_mut(&key)?.answer.take_if(|answer| answer.cipher.is_authentic(body))?;
        let PendingHandshake { late_greeting, started_at, .. } = self.handshakes.remove(&key)?;
        // The guard's own measurement includes retransmissions, and the client's wait for its first request.
        let round_trip_time = Duration::from_millis(round_trip_ms.into()).min(now - started_at);
        let mut stream = ReliableStream::for_guard(round_trip_time, self.segment_budget.clone(), now);
        if let Some(greeting) = late_greeting {
            stream.write_frame(&greeting).ok()?;
        }
        let session = ClientSession::new(id, self.channels.open_channel(id, source), cipher, stream);
        self.accepted_links.push(session.into_link(None));
        Some(())
    }

    fn has_handshake_of_age(&self, age: Duration, now: Instant) -> bool {
        self.handshakes.front().is_some_and(|(_, handshake)| now >= handshake.started_at + age)
    }

    pub(super) fn remove_expired(&mut self, now: Instant) {
        while self.has_handshake_of_age(HANDSHAKE_TIMEOUT, now) {
            self.handshakes.pop_front();
        }
    }
}

impl PendingHandshake {
    fn build_answer(&mut self, attempt_index: u8) -> ControlMessage {
        self.answer_count += 1;
        let Some(Answer { flight, .. }) = &self.answer else { return ControlMessage::Reset };
        ControlMessage::ClientAccept { attempt_index, flight: flight.clone() }
    }
}
