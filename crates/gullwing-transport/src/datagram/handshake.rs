//! The TLS handshakes in progress between relays. Each flight is one datagram, and none is retransmitted.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::median_filter::MedianFilter;
use rustls::sign::CertifiedKey;
use rustls::{ClientConnection, ConnectionCommon, ServerConfig, ServerConnection};
use tokio::time::Instant;

use super::cipher::{PacketCipher, SessionKeys, Side};
use super::packet::SessionId;
use super::session::Session;
use crate::tls::config::{SERVER_NAME, ServerConfigs, build_client_config, get_peer_identity};

/// The ALPN identifiers, which carry the wire format version.
pub(super) const CLIENT_PROTOCOL_NAME: &str = "gullwing-client-cells/1";
const PROTOCOL_NAME: &str = "gullwing-datagram-cells/1";
const EXPORTER_LABEL: &[u8] = b"EXPORTER-gullwing/v1/datagram-session";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Handshakes that wait for their initiator, about 8 MB. Forged source addresses thus cost at most 200 key
/// agreements a second.
const MAX_ACCEPTED_COUNT: usize = 1024;
const DURATION_SAMPLE_COUNT: usize = 9;

/// A handshake that this relay started.
pub(super) struct Dial {
    pub peer: NodeId,
    pub started_at: Instant,
    /// The frames that wait for the session.
    pub frames: Vec<Bytes>,
    /// Set once the peer's address is resolved.
    connection: Option<Box<(ClientConnection, SocketAddr)>>,
}

impl Dial {
    /// Reads the responder's flight, and returns the session with the last flight.
    pub(super) fn finish(&mut self, flight: &[u8], now: Instant) -> Option<(Session, Vec<u8>)> {
        let (mut connection, address) = *self.connection.take()?;
        let last_flight = exchange_flights(&mut connection, flight)?;
        Some((Session::new(self.peer, address, export_cipher(&connection, Side::Initiator)?, now), last_flight))
    }
}

struct AcceptedHandshake {
    connection: ServerConnection,
    source: SocketAddr,
    started_at: Instant,
}

pub(super) struct Handshakes {
    pub identity: Arc<CertifiedKey>,
    server_config: Arc<ServerConfig>,
    pub dials: BTreeMap<SessionId, Dial>,
    accepted: HashMap<SessionId, Box<AcceptedHandshake>>,
    pub durations: MedianFilter<DURATION_SAMPLE_COUNT>,
}

impl Handshakes {
    pub(super) fn new(identity: Arc<CertifiedKey>) -> Self {
        let server_config = ServerConfigs::new(Arc::clone(&identity), PROTOCOL_NAME).for_nodes;
        Self {
            identity,
            server_config,
            dials: BTreeMap::new(),
            accepted: HashMap::new(),
            durations: MedianFilter::default(),
        }
    }

    pub(super) fn contains(&self, id: SessionId) -> bool {
        self.dials.contains_key(&id) || self.accepted.contains_key(&id)
    }

    pub(super) fn is_accepting(&self) -> bool {
        !self.accepted.is_empty()
    }

    pub(super) fn add_dial(&mut self, id: SessionId, peer: NodeId, now: Instant) {
        self.dials.insert(id, Dial { peer, started_at: now, frames: Vec::new(), connection: None });
    }

    /// Returns the first flight of dial `id`, whose peer is at `address`.
    pub(super) fn build_hello(&mut self, id: SessionId, address: SocketAddr) -> Option<Vec<u8>> {
        let dial = self.dials.get_mut(&id)?;
        let config = build_client_config(Some(Arc::clone(&self.identity)), dial.peer, PROTOCOL_NAME);
        let connection = ClientConnection::new(config, SERVER_NAME.into()).ok()?;
        exchange_flights(&mut dial.connection.insert(Box::new((connection, address))).0, &[])
    }

    /// Reads an initiator's first flight, and returns the answer.
    pub(super) fn accept_hello(
        &mut self,
        id: SessionId,
        flight: &[u8],
        source: SocketAddr,
        now: Instant,
    ) -> Option<Vec<u8>> {
        if self.accepted.len() >= MAX_ACCEPTED_COUNT {
            return None;
        }
        let mut connection = ServerConnection::new(Arc::clone(&self.server_config)).ok()?;
        let answer = exchange_flights(&mut connection, flight).filter(|answer| !answer.is_empty())?;
        self.accepted.insert(id, Box::new(AcceptedHandshake { connection, source, started_at: now }));
        Some(answer)
    }

    /// Reads an initiator's last flight, which proves its identity and that it receives at its address. A handshake
    /// that fails counts towards [`MAX_ACCEPTED_COUNT`] until its timeout.
    pub(super) fn finish_accepted(
        &mut self,
        id: SessionId,
        flight: &[u8],
        is_relay: impl FnOnce(&NodeId) -> bool,
        now: Instant,
    ) -> Option<Session> {
        let AcceptedHandshake { connection, source, started_at } = &mut **self.accepted.get_mut(&id)?;
        exchange_flights(connection, flight)?;
        let peer = get_peer_identity(connection).filter(is_relay)?;
        let session = Session::new(peer, *source, export_cipher(connection, Side::Responder)?, now);
        self.durations.add_sample(now - *started_at);
        self.accepted.remove(&id);
        Some(session)
    }

    pub(super) fn remove_expired(&mut self, now: Instant) {
        self.dials.retain(|_, dial| now < dial.started_at + HANDSHAKE_TIMEOUT);
        self.accepted.retain(|_, accepted| now < accepted.started_at + HANDSHAKE_TIMEOUT);
    }
}

/// Passes the peer's `flight` to `connection`, and returns the next one.
pub(super) fn exchange_flights<Data>(connection: &mut ConnectionCommon<Data>, mut flight: &[u8]) -> Option<Vec<u8>> {
    // A connection that has failed buffers nothing more.
    connection.process_new_packets().ok()?;
    while !flight.is_empty() {
        connection.read_tls(&mut flight).ok().filter(|&length| length > 0)?;
        connection.process_new_packets().ok()?;
    }
    let mut next_flight = Vec::new();
    while connection.wants_write() {
        connection.write_tls(&mut next_flight).ok()?;
    }
    Some(next_flight)
}

/// Returns the cipher of one `side` of a session, if the handshake of `connection` is complete.
pub(super) fn export_cipher<Data>(connection: &ConnectionCommon<Data>, side: Side) -> Option<PacketCipher> {
    let mut keys = SessionKeys::default();
    connection.export_keying_material(keys.as_flattened_mut(), EXPORTER_LABEL, None).ok()?;
    (!connection.is_handshaking()).then(|| PacketCipher::new(side, keys))
}
