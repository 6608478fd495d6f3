//! Cells over UDP.
//!
//! A relay has thousands of peers and sends each a cell now and then. A datagram *session* does that without TCP's
//! acknowledgement packets, file descriptor and buffers, and starts in one round trip. Its keys come from a
//! mutually authenticated Noise handshake.
//!
//! Nothing is retransmitted, since requests are retried end to end. What exceeds a session's small window is left to
//! the caller's TLS link, as is everything for a peer whose datagrams do not arrive.
//!
//! A client's session with its guard has the same handshake and packet protection, without the client's identity.
//! A phone's network loses packets, so that session carries a reliable [`stream`], and both ends use it as a link.

mod cipher;
pub(crate) mod client_handshake;
mod client_listener;
mod client_session;
mod handshake;
pub(crate) mod noise;
mod packet;
mod peer;
mod receive;
mod session;
pub mod stream;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt as _;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::signature::NodeId;
use parking_lot::Mutex;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::Instant;

use self::client_listener::ClientListener;
use self::handshake::Handshakes;
use self::noise::RelayIdentity;
pub use self::packet::{MAX_CLIENT_DATAGRAM_LENGTH, MAX_DATAGRAM_LENGTH};
use self::packet::{SessionId, group_frames};
use self::peer::Peer;
pub use self::session::WINDOW_PACKET_COUNT;
use self::session::{SESSION_LIFETIME, Session};
use crate::link::{Greeting, Link};
use crate::socket::DatagramSocket;

/// For how long frames wait for a handshake, and the most that this is extended.
const FALLBACK_DELAY: Duration = Duration::from_millis(400);
const MAX_TIMEOUT_EXTENSION: Duration = Duration::from_secs(4);
/// A session that cannot send is replaced once it has received nothing for this long. Until then, answers may be
/// in flight.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval between the removals of expired sessions.
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);

type SharedSocket = Arc<Mutex<Box<dyn DatagramSocket>>>;

/// One relay's UDP socket and sessions. It has no task: its owner calls [`Self::poll_receive`] and
/// [`Self::handle_tick`], and sends the frames of [`Self::take_returned_frames`] again.
pub struct DatagramEndpoint {
    socket: SharedSocket,
    clients: Option<ClientListener>,
    sessions: HashMap<SessionId, Box<Session>>,
    peers: HashMap<NodeId, Peer>,
    handshakes: Handshakes,
    lookups: FuturesUnordered<BoxFuture<'static, (SessionId, io::Result<SocketAddr>)>>,
    returned_frames: Vec<(NodeId, Vec<Bytes>)>,
    /// The datagram that is being built.
    send_buffer: Vec<u8>,
    swept_at: Instant,
    starts_deferrable_sessions: bool,
    rng: StdRng,
}

impl DatagramEndpoint {
    pub(crate) fn new(socket: Box<dyn DatagramSocket>, identity: RelayIdentity) -> Self {
        Self {
            socket: Arc::new(Mutex::new(socket)),
            clients: None,
            sessions: HashMap::new(),
            peers: HashMap::new(),
            handshakes: Handshakes::new(identity),
            lookups: FuturesUnordered::new(),
            returned_frames: Vec::new(),
            send_buffer: Vec::new(),
            swept_at: Instant::now(),
            starts_deferrable_sessions: false,
            rng: rand::make_rng(),
        }
    }

    /// Draws session ids from `rng`.
    pub fn with_rng(self, rng: StdRng) -> Self {
        Self { rng, ..self }
    }

    /// Starts to accept the sessions of clients, which [`Self::take_client_links`] returns.
    pub fn accept_clients(&mut self, greeting: Greeting) {
        self.clients = Some(ClientListener::new(Arc::clone(&self.socket), self.handshakes.identity.clone(), greeting));
    }

    /// Returns the links of the clients whose handshake has completed. They receive through [`Self::poll_receive`].
    pub fn take_client_links(&mut self) -> Vec<Link> {
        self.clients.as_mut().map(|clients| std::mem::take(&mut clients.accepted_links)).unwrap_or_default()
    }

    /// Sends the encoded cells `frames` to `relay`, or keeps them for its handshake. Returns false if the caller must
    /// use a TLS link. If that link is open, it is preferred to a wait and to several packets.
    pub fn try_send(&mut self, relay: &NodeDescriptor, frames: &[Bytes], has_open_link: bool, now: Instant) -> bool {
        let packet_count = group_frames(frames).count();
        if packet_count > if has_open_link { 1 } else { WINDOW_PACKET_COUNT } {
            return false;
        }
        // An answer uses the session of its request, whose window it opens.
        let usable_sessions = self.list_sessions(&relay.id).filter(|(_, session)| session.can_send(packet_count, now));
        if let Some((id, _)) = usable_sessions.max_by_key(|(_, session)| session.received_at) {
            group_frames(frames).for_each(|group| self.send_packet(id, group));
            return true;
        }
        self.dial_if_due(relay, now);
        let awaited_dial =
            self.peers.get(&relay.id).and_then(|peer| self.handshakes.dials.get_mut(&peer.awaited_dial?));
        awaited_dial
            .filter(|dial| !has_open_link && dial.frames.len() + frames.len() <= WINDOW_PACKET_COUNT)
            .map(|dial| dial.frames.extend_from_slice(frames))
            .is_some()
    }

    fn list_sessions(&self, peer: &NodeId) -> impl Iterator<Item = (SessionId, &Session)> {
        let ids = self.peers.get(peer).into_iter().flat_map(|peer| peer.sessions).flatten();
        // Another relay can reuse the id of a session that has ended.
        ids.filter_map(|id| Some((id, &**self.sessions.get(&id)?))).filter(move |(_, session)| session.peer == *peer)
    }

    /// Sends `frames`, which fit one packet, in session `id`.
    fn send_packet(&mut self, id: SessionId, frames: &[Bytes]) {
        let Some(session) = self.sessions.get_mut(&id) else { return };
        session.seal_packet(id, frames, &mut self.send_buffer);
        self.socket.lock().send_frames_to(self.send_buffer.drain(..).as_slice(), frames, session.address);
    }

    fn is_id_used(&self, id: SessionId) -> bool {
        self.sessions.contains_key(&id) || self.handshakes.contains(id)
    }

    /// The lowest bit of the id is that of each data packet's first byte.
    fn draw_session_id(&mut self) -> SessionId {
        loop {
            let id: SessionId = self.rng.random();
            if (id.get() % 2 == 1) == self.starts_deferrable_sessions && !self.is_id_used(id) {
                return id;
            }
        }
    }

    fn dial_if_due(&mut self, relay: &NodeDescriptor, now: Instant) {
        if self.list_sessions(&relay.id).any(|(_, session)| now < session.received_at + STALL_TIMEOUT)
            || self.peers.get(&relay.id).is_some_and(|peer| now < peer.next_dial_at)
        {
            return;
        }
        let id = self.draw_session_id();
        self.peers.entry(relay.id).or_insert_with(|| Peer::new(now)).record_dial(id, now);
        self.handshakes.add_dial(id, relay.clone(), now);
        self.lookups.push(self.socket.lock().resolve_address(&relay.address).map(move |result| (id, result)).boxed());
    }

    /// Sets whether the packets of the sessions that this endpoint starts are deferrable, in both directions.
    pub fn set_sessions_deferrable(&mut self, are_deferrable: bool) {
        self.starts_deferrable_sessions = are_deferrable;
    }

    /// Receives deferrable packets once per `interval`, or as they arrive.
    pub fn set_deferral_interval(&mut self, interval: Option<Duration>) {
        self.socket.lock().set_deferral_interval(interval);
    }

    /// Stops sending datagrams to `peer` until one arrives from it, or a new handshake succeeds.
    pub fn suspend_sessions(&mut self, peer: &NodeId) {
        for id in self.list_sessions(peer).map(|(id, _)| id).collect::<Vec<_>>() {
            self.sessions.entry(id).and_modify(|session| session.is_suspended = true);
        }
        self.peers.entry(*peer).and_modify(Peer::record_failure);
    }

    /// Returns the frames whose handshake has failed or is late, or whose session the peer has lost.
    pub fn take_returned_frames(&mut self) -> Vec<(NodeId, Vec<Bytes>)> {
        std::mem::take(&mut self.returned_frames)
    }

    /// Returns the median duration of the latest handshakes, each of which is one round trip, or zero at first.
    pub fn get_round_trip_time(&self) -> Duration {
        self.handshakes.durations.compute_median()
    }

    /// Returns how much longer to wait before datagrams count as blocked. While most handshakes are slow, the
    /// likely cause is a lack of CPU time, which a second handshake over TCP would make worse.
    pub fn get_timeout_extension(&self) -> Duration {
        (self.get_round_trip_time() * 4).saturating_sub(FALLBACK_DELAY).min(MAX_TIMEOUT_EXTENSION)
    }

    /// Returns the number of relays that had a handshake within about the lifetime of a session.
    pub fn count_peers(&self) -> usize {
        self.peers.len()
    }

    /// Returns whether a handshake that this endpoint started is in progress.
    pub fn is_dialing(&self) -> bool {
        !self.handshakes.dials.is_empty()
    }

    /// Applies the timeouts. Call it every few seconds, and several times a second while [`Self::is_dialing`].
    pub fn handle_tick(&mut self, now: Instant) {
        let fallback_delay = FALLBACK_DELAY + self.get_timeout_extension();
        for dial in self.handshakes.dials.values_mut().filter(|dial| now >= dial.started_at + fallback_delay) {
            self.peers.entry(dial.peer.id).and_modify(Peer::record_failure);
            self.returned_frames.push((dial.peer.id, std::mem::take(&mut dial.frames)));
        }
        self.handshakes.remove_expired(now);
        self.clients.iter_mut().for_each(|clients| clients.remove_expired(now));
        if now >= self.swept_at + SWEEP_INTERVAL {
            self.remove_expired_sessions(now);
        }
    }

    fn remove_expired_sessions(&mut self, now: Instant) {
        // A session outlives its last request by one interval, for the answers.
        let previous_time = std::mem::replace(&mut self.swept_at, now);
        self.sessions.retain(|_, session| {
            session.unanswered_frames = Vec::new();
            previous_time < session.created_at + SESSION_LIFETIME
        });
        self.peers.retain(|_, peer| {
            now < peer.next_dial_at + SESSION_LIFETIME
                || peer.sessions.iter().flatten().any(|id| self.sessions.contains_key(id))
        });
    }
}
