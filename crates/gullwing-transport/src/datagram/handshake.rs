//! The handshakes in progress between relays. Each flight is one datagram, and the initiator repeats its own.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::directory::{NodeDescriptor, OnionKey};
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::median_filter::MedianFilter;
use gullwing_runtime::traffic_budget::{Retry, TrafficBudget};
use tokio::time::Instant;

use super::Delivery;
use super::noise::{Initiator, RelayIdentity};
use super::packet::SessionId;
use super::session::Session;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// By default, a resolver asks up to three name servers twice, for 5 s each.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(30);
/// Handshakes that wait for their initiator or have failed. Forged source addresses thus cost at most 200 handshakes
/// a second.
const MAX_ACCEPTED_COUNT: usize = 1024;
/// The most hellos that are sent, and that are answered, for one session.
const MAX_HELLO_COUNT: u8 = 3;
const MIN_HELLO_INTERVAL: Duration = Duration::from_millis(120);
const DURATION_SAMPLE_COUNT: usize = 9;

/// A handshake that this relay started.
pub(super) struct Dial {
    pub peer: NodeDescriptor,
    pub started_at: Instant,
    /// The end of the time for the name lookup, and then for the handshake.
    deadline: Instant,
    /// The frames that wait for the session.
    pub frames: Vec<Bytes>,
    pub delivery: Delivery,
    /// Whether it has counted as a failure, and returned its frames.
    pub is_overdue: bool,
    /// Set once the peer's address is resolved.
    handshake: Option<(Initiator, SocketAddr)>,
    flight: Vec<u8>,
    hello_count: u8,
}

impl Dial {
    /// Reads the responder's flight.
    pub(super) fn finish(&mut self, id: SessionId, flight: &[u8], now: Instant) -> Option<Session> {
        let (initiator, address) = self.handshake.take()?;
        let mut session = Session::new(id, self.peer.id, address, initiator.finish(flight)?.0, now);
        session.record_handshake(now - self.started_at);
        Some(session)
    }

    /// Returns the flight and its destination, if the previous hellos are unanswered for two `round_trip_time`s each.
    pub(super) fn repeat_hello(
        &mut self,
        round_trip_time: Duration,
        budget: &TrafficBudget,
        now: Instant,
    ) -> Option<(Vec<u8>, SocketAddr)> {
        let due_time = self.started_at + MIN_HELLO_INTERVAL.max(2 * round_trip_time) * self.hello_count.into();
        let is_due = self.hello_count < MAX_HELLO_COUNT && now >= due_time;
        let (_, address) = self.handshake.as_ref().filter(|_| is_due && budget.admit_retry(Retry::Hello))?;
        self.hello_count += 1;
        Some((self.flight.clone(), *address))
    }
}

struct AcceptedHandshake {
    /// `None` if the hello was refused.
    session: Option<Box<Session>>,
    flight: Vec<u8>,
    hello_count: u8,
    started_at: Instant,
}

pub(super) struct Handshakes {
    pub identity: RelayIdentity,
    pub dials: BTreeMap<SessionId, Dial>,
    accepted: HashMap<SessionId, AcceptedHandshake>,
    pub durations: MedianFilter<DURATION_SAMPLE_COUNT>,
}

impl Handshakes {
    pub(super) fn new(identity: RelayIdentity) -> Self {
        Self { identity, dials: BTreeMap::new(), accepted: HashMap::new(), durations: MedianFilter::default() }
    }

    pub(super) fn contains(&self, id: SessionId) -> bool {
        self.dials.contains_key(&id) || self.accepted.contains_key(&id)
    }

    pub(super) fn add_dial(&mut self, id: SessionId, peer: NodeDescriptor, now: Instant) {
        self.dials.insert(
            id,
            Dial {
                peer,
                started_at: now,
                deadline: now + LOOKUP_TIMEOUT,
                frames: Vec::new(),
                delivery: Delivery::BestEffort,
                is_overdue: false,
                handshake: None,
                flight: Vec::new(),
                hello_count: 1,
            },
        );
    }

    /// Ends the name lookup of dial `id`, and returns its first flight if the peer has an `address`.
    pub(super) fn build_hello(&mut self, id: SessionId, address: Option<SocketAddr>, now: Instant) -> Option<Vec<u8>> {
        let dial = self.dials.get_mut(&id)?;
        dial.deadline = now + HANDSHAKE_TIMEOUT;
        let address = address?;
        let (initiator, flight) = Initiator::start(Some(&self.identity), id, &dial.peer)?;
        dial.handshake = Some((initiator, address));
        dial.flight.clone_from(&flight);
        Some(flight)
    }

    /// Reads an initiator's flight, and returns the response.
    pub(super) fn accept_hello(
        &mut self,
        (id, source): (SessionId, SocketAddr),
        flight: &[u8],
        is_relay: impl FnOnce(&NodeId, &OnionKey) -> bool,
        now: Instant,
    ) -> Option<Vec<u8>> {
        if self.accepted.len() >= MAX_ACCEPTED_COUNT {
            return None;
        }
        let accepted = self.accepted.entry(id).or_insert(AcceptedHandshake {
            session: None,
            flight: Vec::new(),
            hello_count: 1,
            started_at: now,
        });
        let (peer, response) = self.identity.respond_to_relay(id, flight, is_relay)?;
        accepted.session = Some(Box::new(Session::new(id, peer, source, response.cipher, now)));
        accepted.flight.clone_from(&response.flight);
        Some(response.flight)
    }

    /// Returns the response to a repeated hello.
    pub(super) fn repeat_accept(&mut self, id: SessionId) -> Option<Vec<u8>> {
        let accepted = self.accepted.get_mut(&id).filter(|accepted| accepted.session.is_some())?;
        accepted.hello_count = accepted.hello_count.saturating_add(1);
        (accepted.hello_count <= MAX_HELLO_COUNT).then(|| accepted.flight.clone())
    }

    /// Returns the session of the accepted handshake `id`, if `body` is that of a data packet from its initiator.
    pub(super) fn finish_accepted(&mut self, id: SessionId, body: &[u8], now: Instant) -> Option<Box<Session>> {
        let AcceptedHandshake { session, started_at, .. } = self.accepted.get_mut(&id)?;
        let mut session = session.take_if(|session| session.cipher.is_authentic(body))?;
        session.record_handshake(now - *started_at);
        self.durations.add_sample(now - *started_at);
        self.accepted.remove(&id);
        Some(session)
    }

    /// Removes the handshakes that have timed out. A dial has `extension` longer.
    pub(super) fn remove_expired(&mut self, extension: Duration, now: Instant) {
        self.dials.retain(|_, dial| now < dial.deadline + extension);
        self.accepted.retain(|_, accepted| now < accepted.started_at + HANDSHAKE_TIMEOUT);
    }
}
