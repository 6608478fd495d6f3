//! Cells over UDP.
//!
//! A relay has thousands of peers and sends each a cell now and then. A datagram *session* does that without TCP's
//! acknowledgement packets, file descriptor and buffers, and starts in one round trip. Its keys come from a
//! mutually authenticated Noise handshake.
//!
//! Requests are retried end to end, so only [`Delivery::Urgent`] cells are repeated. What exceeds a session's window
//! is left to the caller's TLS link, as is everything for a peer whose datagrams do not arrive.
//!
//! A client's session with its guard has the same handshake and packet protection, without the client's identity.
//! A phone's network loses packets, so that session carries a reliable [`stream`]. A [`Ticket`] opens the next one.

mod cipher;
pub(crate) mod client_handshake;
mod client_listener;
mod client_session;
mod clients;
mod counters;
mod handshake;
pub(crate) mod noise;
mod packet;
mod peer;
mod receive;
mod sealed_stream;
mod session;
pub mod stream;
mod ticket;

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::FutureExt as _;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::traffic_budget::{DelayEstimator, Retry, TrafficBudget};
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::Instant;

use self::client_listener::ClientListener;
pub use self::client_listener::{ClientEvent, ClientId};
use self::counters::CountingSocket;
pub use self::counters::{DatagramCount, DatagramCounters, ProbeCause, count_circuits};
use self::handshake::{Dial, Handshakes};
use self::noise::RelayIdentity;
use self::packet::{ControlMessage, SessionId, group_frames};
pub use self::packet::{MAX_CLIENT_DATAGRAM_LENGTH, MAX_DATAGRAM_LENGTH};
use self::peer::Peer;
use self::session::{LossRate, Output, SESSION_LIFETIME, Session};
pub use self::session::{MAX_WINDOW_PACKET_COUNT, MIN_WINDOW_PACKET_COUNT};
pub use self::ticket::{Ticket, TicketSlot};
use crate::cell::FrameArena;
use crate::socket::DatagramSocket;

/// For how long frames wait for a handshake, and the most that this is extended.
const FALLBACK_DELAY: Duration = Duration::from_millis(400);
const MAX_TIMEOUT_EXTENSION: Duration = Duration::from_secs(4);
/// The interval between the removals of expired sessions.
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);

/// What a session does about the loss of a cell.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Delivery {
    /// The cell is sent once.
    #[default]
    BestEffort,
    /// While the endpoint observes packet loss, the cell is retransmitted if it is not acknowledged.
    Retransmitted,
    /// Like [`Self::Retransmitted`], and the first transmission is sent twice.
    Urgent,
}

/// One relay's UDP socket and sessions. It has no task: its owner calls [`Self::poll_receive`], [`Self::flush`]
/// and [`Self::handle_tick`], and sends the frames of [`Self::take_returned_frames`] again.
pub struct DatagramEndpoint {
    socket: Box<dyn DatagramSocket>,
    counters: Arc<DatagramCounters>,
    /// The arrival time of all datagrams until the socket is empty or the endpoint is flushed.
    batch_time: Option<Instant>,
    clients: Option<ClientListener>,
    sessions: HashMap<SessionId, Box<Session>>,
    peers: HashMap<NodeId, Peer>,
    /// The sessions that may have a deadline, and the earliest one at the last flush.
    timed_sessions: BTreeSet<SessionId>,
    deadline: Option<Instant>,
    loss_rate: LossRate,
    budget: TrafficBudget,
    /// Follows a growing queue at once, since every acknowledgement is a sample. Clients choose the peers, so it only
    /// postpones retries and copies.
    link_delays: DelayEstimator<NodeId, 7>,
    /// Its samples without a delay since the last tick.
    timely_response_count: usize,
    timely_response_time: Instant,
    arrival_time: Instant,
    /// The larger of that estimate and the budget's, at the last tick.
    queueing_delay: Duration,
    responsive_peers: Vec<NodeId>,
    /// The relays whose session has opened or resumed after their frames were left to a link.
    connected_peers: Vec<NodeId>,
    handshakes: Handshakes,
    lookups: FuturesUnordered<BoxFuture<'static, (SessionId, io::Result<SocketAddr>)>>,
    returned_frames: Vec<(NodeId, Vec<Bytes>)>,
    /// The datagram that is being built.
    send_buffer: Vec<u8>,
    received_cells: FrameArena,
    swept_at: Instant,
    starts_deferrable_sessions: bool,
    rng: StdRng,
}

impl DatagramEndpoint {
    pub(crate) fn new(socket: Box<dyn DatagramSocket>, identity: RelayIdentity) -> Self {
        let counters = Arc::<DatagramCounters>::default();
        Self {
            socket: Box::new(CountingSocket { socket, counters: Arc::clone(&counters) }),
            counters,
            batch_time: None,
            clients: None,
            sessions: HashMap::default(),
            peers: HashMap::default(),
            timed_sessions: BTreeSet::new(),
            deadline: None,
            loss_rate: LossRate::default(),
            budget: TrafficBudget::default(),
            link_delays: DelayEstimator::default(),
            timely_response_count: 0,
            timely_response_time: Instant::now(),
            arrival_time: Instant::now(),
            queueing_delay: Duration::ZERO,
            responsive_peers: Vec::new(),
            connected_peers: Vec::new(),
            handshakes: Handshakes::new(identity),
            lookups: FuturesUnordered::new(),
            returned_frames: Vec::new(),
            send_buffer: Vec::new(),
            received_cells: FrameArena::default(),
            swept_at: Instant::now(),
            starts_deferrable_sessions: false,
            rng: rand::make_rng(),
        }
    }

    /// Draws session ids from `rng`.
    pub fn with_rng(self, rng: StdRng) -> Self {
        Self { rng, ..self }
    }

    /// Returns the counts of the datagrams that this endpoint sends.
    pub fn counters(&self) -> &Arc<DatagramCounters> {
        &self.counters
    }

    /// Charges repeated hellos to `budget`, and follows its queueing delay.
    pub fn set_budget(&mut self, budget: TrafficBudget) {
        self.budget = budget;
    }

    /// Sends the encoded cells `frames` to `relay`, or keeps them for its handshake. Returns false if the caller must
    /// use a TLS link. If that link is open, it is preferred to a wait.
    pub fn try_send(
        &mut self,
        relay: &NodeDescriptor,
        frames: &[Bytes],
        delivery: Delivery,
        has_open_link: bool,
        now: Instant,
    ) -> bool {
        let packet_count = group_frames(frames).count();
        if let Some(id) = self.select_session(&relay.id, packet_count, now) {
            self.send_frames(id, frames, delivery, now);
            return true;
        }
        self.dial_if_due(relay, has_open_link, now);
        let awaited_dial =
            self.peers.get(&relay.id).and_then(|peer| self.handshakes.dials.get_mut(&peer.awaited_dial?));
        let has_capacity =
            |dial: &&mut Dial| group_frames(&dial.frames).count() + packet_count <= MIN_WINDOW_PACKET_COUNT;
        let Some(dial) = awaited_dial.filter(|dial| !has_open_link && has_capacity(dial)) else { return false };
        dial.frames.extend_from_slice(frames);
        dial.delivery = dial.delivery.max(delivery);
        true
    }

    /// Returns the session for `packet_count` packets. A response uses that of its request, whose window it opens.
    fn select_session(&self, relay: &NodeId, packet_count: usize, now: Instant) -> Option<SessionId> {
        let usable_sessions = self.list_sessions(relay).filter(|(_, session)| session.can_send(packet_count, now));
        usable_sessions.max_by_key(|(_, session)| session.received_at).map(|(id, _)| id)
    }

    /// Asks `relay` for an acknowledgement in the session that carries its cells. Without one, or after an unanswered
    /// probe, it asks in each of its current sessions, or else in the others. Returns whether one carries cells. [`Self::drain_responsive_peers`] reports
    /// the response.
    pub fn send_probe(&mut self, relay: &NodeId, cause: ProbeCause, now: Instant) -> bool {
        let selected_id = self.select_session(relay, 0, now).filter(|id| !self.sessions[id].has_pending_probe());
        let has_current_session = self.list_sessions(relay).any(|(_, session)| session.is_current(now));
        let sessions = self.list_sessions(relay).filter(|(_, session)| session.is_current(now) == has_current_session);
        let ids = sessions.map(|(id, _)| id);
        for id in ids.filter(|&id| selected_id.is_none_or(|selected_id| selected_id == id)).collect::<Vec<_>>() {
            self.counters.count_probe(cause);
            self.update_session(id, now, Session::send_probe);
        }
        self.has_usable_session(relay, now)
    }

    /// Returns whether so many packets are lost that a repetition is likely to help.
    pub fn has_significant_loss(&self) -> bool {
        self.loss_rate.is_significant()
    }

    /// Returns the relays from which a datagram without new cells has arrived since the last call.
    pub fn drain_responsive_peers(&mut self) -> impl Iterator<Item = NodeId> {
        self.responsive_peers.drain(..)
    }

    /// Returns a relay whose session has opened or resumed after a failure, so that a link which is being opened is no longer needed.
    pub fn pop_connected_peer(&mut self) -> Option<NodeId> {
        self.connected_peers.pop()
    }

    /// Returns whether a session carries cells to `relay`.
    pub fn has_usable_session(&self, relay: &NodeId, now: Instant) -> bool {
        self.list_sessions(relay).any(|(_, session)| session.is_usable(now))
    }

    /// Sends the acknowledgements and copies that are due. Call it after each batch, and at [`Self::get_deadline`].
    pub fn flush(&mut self, now: Instant) {
        self.batch_time = None;
        self.deadline = self.flush_clients(now);
        if !self.timed_sessions.is_empty() {
            self.send_due_packets(now);
        }
        self.socket.flush();
    }

    fn send_due_packets(&mut self, now: Instant) {
        let is_congested = !self.queueing_delay.is_zero();
        let output = &mut Output { socket: &mut *self.socket, buffer: &mut self.send_buffer, is_congested, now };
        self.timed_sessions.retain(|id| {
            let Some(session) = self.sessions.get_mut(id) else { return false };
            session.send_due_packets(output);
            let deadline = session.get_deadline();
            self.deadline = self.deadline.into_iter().chain(deadline).min();
            deadline.is_some()
        });
    }

    /// Returns when [`Self::flush`] must next be called if nothing arrives.
    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    fn list_sessions(&self, peer: &NodeId) -> impl Iterator<Item = (SessionId, &Session)> {
        let ids = self.peers.get(peer).into_iter().flat_map(|peer| peer.sessions).flatten();
        // Another relay can reuse the id of a session that has ended.
        ids.filter_map(|id| Some((id, &**self.sessions.get(&id)?))).filter(move |(_, session)| session.peer == *peer)
    }

    fn send_frames(&mut self, id: SessionId, frames: &[Bytes], delivery: Delivery, now: Instant) {
        group_frames(frames).for_each(|group| self.counters.count_first_transmission(group, delivery));
        // Slow handshakes indicate a lack of CPU time, which copies would make worse.
        let is_protected = delivery > Delivery::BestEffort
            && self.loss_rate.is_significant()
            && self.get_round_trip_time() < FALLBACK_DELAY
            && self.queueing_delay.is_zero()
            && self.sessions.get(&id).is_some_and(|session| !session.is_congested(now));
        let delivery = if is_protected { delivery } else { Delivery::BestEffort };
        self.update_session(id, now, |session, output| {
            group_frames(frames).for_each(|group| session.send_packet(group, delivery, output));
        });
        self.timed_sessions.extend(is_protected.then_some(id));
    }

    fn update_session(&mut self, id: SessionId, now: Instant, update: impl FnOnce(&mut Session, &mut Output<'_>)) {
        if let Some(session) = self.sessions.get_mut(&id) {
            let is_congested = !self.queueing_delay.is_zero();
            update(
                session,
                &mut Output { socket: &mut *self.socket, buffer: &mut self.send_buffer, is_congested, now },
            );
        }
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

    fn dial_if_due(&mut self, relay: &NodeDescriptor, has_open_link: bool, now: Instant) {
        let is_waiting = |peer: &Peer| {
            !peer.is_dial_due(has_open_link, now) || (peer.has_failed && !self.budget.admit_retry(Retry::Hello))
        };
        if self.list_sessions(&relay.id).any(|(_, session)| !session.needs_replacement(now))
            || self.peers.get(&relay.id).is_some_and(is_waiting)
        {
            return;
        }
        let id = self.draw_session_id();
        self.peers.entry(relay.id).or_insert_with(|| Peer::new(now)).record_dial(id, now, &mut self.rng);
        self.handshakes.add_dial(id, relay.clone(), now);
        self.lookups.push(self.socket.resolve_address(&relay.address).map(move |result| (id, result)).boxed());
    }

    /// Sets whether the packets of the sessions that this endpoint starts from now on are deferrable, in both directions.
    pub fn set_sessions_deferrable(&mut self, are_deferrable: bool) {
        self.starts_deferrable_sessions = are_deferrable;
    }

    /// Returns how many full datagrams can wait to be read before further ones are dropped.
    pub fn get_receive_capacity(&self) -> usize {
        self.socket.get_receive_capacity()
    }

    /// Receives deferrable packets once per `interval`, or as they arrive.
    pub fn set_deferral_interval(&mut self, interval: Option<Duration>) {
        self.socket.set_deferral_interval(interval);
    }

    /// Stops sending cells in datagrams to `peer` until it acknowledges a later packet, or a new handshake succeeds.
    pub fn suspend_sessions(&mut self, peer: &NodeId) {
        for id in self.list_sessions(peer).map(|(id, _)| id).collect::<Vec<_>>() {
            self.sessions.entry(id).and_modify(|session| session.suspend(Instant::now()));
        }
        self.peers.entry(*peer).and_modify(Peer::record_failure);
    }

    /// Adds to [`Self::take_returned_frames`] the requests that `peer` has been sent since its last packet.
    pub fn return_unacknowledged_frames(&mut self, peer: &NodeId) {
        for id in self.list_sessions(peer).map(|(id, _)| id).collect::<Vec<_>>() {
            let frames = self.sessions.get_mut(&id).map(|session| std::mem::take(&mut session.unacknowledged_frames));
            self.returned_frames.push((*peer, frames.unwrap_or_default()));
        }
    }

    /// Abandons the handshakes with `peer`, and ends its backoff, because its address has changed.
    pub fn forget_dials(&mut self, peer: &NodeId) {
        for (_, dial) in self.handshakes.dials.extract_if(.., |_, dial| dial.peer.id == *peer) {
            self.returned_frames.push((*peer, dial.frames));
        }
        let reset_peer = |peer: &mut Peer| {
            let sessions = peer.sessions;
            *peer = Peer::new(Instant::now());
            peer.sessions = sessions;
        };
        self.peers.entry(*peer).and_modify(reset_peer);
    }

    /// Returns the frames whose handshake has failed or is late, or whose session the peer has lost.
    pub fn take_returned_frames(&mut self) -> Vec<(NodeId, Vec<Bytes>)> {
        std::mem::take(&mut self.returned_frames)
    }

    /// Returns the median duration of the latest handshakes, each of which is one round trip, or zero at first.
    pub fn get_round_trip_time(&self) -> Duration {
        self.handshakes.durations.compute_median()
    }

    /// Returns when a packet was last acknowledged without a queueing delay.
    pub fn get_timely_response_time(&self) -> Instant {
        self.timely_response_time
    }

    /// Returns when a relay's packet last arrived, however late.
    pub fn get_arrival_time(&self) -> Instant {
        self.arrival_time
    }

    /// Returns the number of packets that were acknowledged without a queueing delay since the last call.
    pub fn take_timely_response_count(&mut self) -> usize {
        std::mem::take(&mut self.timely_response_count)
    }

    /// Returns by how much queues lengthened the round trip to most relays at the last tick.
    pub fn get_queueing_delay(&self) -> Duration {
        self.queueing_delay
    }

    /// Returns by how much queues have lengthened the last round trip to `relay`.
    pub fn get_link_delay(&self, relay: &NodeId, now: Instant) -> Duration {
        self.list_sessions(relay).map(|(_, session)| session.get_queueing_delay(now)).max().unwrap_or_default()
    }

    /// Returns the same for the faster of its sessions, if a round trip has ended after `time`.
    pub fn get_link_delay_after(&self, relay: &NodeId, time: Instant) -> Option<Duration> {
        self.list_sessions(relay).filter_map(|(_, session)| session.get_queueing_delay_after(time)).min()
    }

    /// Returns the round-trip time of a session with `relay`, if there is one.
    pub fn get_session_round_trip_time(&self, relay: &NodeId) -> Option<Duration> {
        self.list_sessions(relay).map(|(_, session)| session.get_round_trip_time()).min()
    }

    /// Returns how much longer to wait before datagrams count as blocked. While most handshakes are slow, the
    /// likely cause is a lack of CPU time, which a second handshake over TCP would make worse.
    pub fn get_timeout_extension(&self) -> Duration {
        (self.get_round_trip_time() * 4).saturating_sub(FALLBACK_DELAY).min(MAX_TIMEOUT_EXTENSION)
    }

    /// Returns whether a handshake with `relay` was started within about the lifetime of a session.
    pub fn has_peer(&self, relay: &NodeId) -> bool {
        self.peers.contains_key(relay)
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
        self.queueing_delay = self.budget.get_queueing_delay().max(self.link_delays.get_delay(now).unwrap_or_default());
        let fallback_delay = FALLBACK_DELAY + self.get_timeout_extension().max(4 * self.queueing_delay);
        let is_late = |dial: &&mut Dial| !dial.is_overdue && now >= dial.started_at + fallback_delay;
        for dial in self.handshakes.dials.values_mut().filter(is_late) {
            dial.is_overdue = true;
            self.peers.entry(dial.peer.id).and_modify(Peer::record_failure);
            self.returned_frames.push((dial.peer.id, std::mem::take(&mut dial.frames)));
        }
        let round_trip_time = self.get_round_trip_time() + self.queueing_delay;
        for (&id, dial) in self.handshakes.dials.iter_mut().filter(|(_, dial)| now < dial.started_at + fallback_delay) {
            // A hello is as long as the longest packet, so a retry in the background sends only one.
            if self.peers.get(&dial.peer.id).is_some_and(|peer| peer.awaited_dial == Some(id))
                && let Some((flight, address)) = dial.repeat_hello(round_trip_time, &self.budget, now)
            {
                self.socket.send_to(&ControlMessage::Hello(flight).encode(id), address);
            }
        }
        self.handshakes.remove_expired(4 * self.queueing_delay, now);
        self.clients.iter_mut().for_each(|clients| clients.remove_expired(&mut *self.socket, now));
        if now >= self.swept_at + SWEEP_INTERVAL {
            self.received_cells.release_chunk();
            self.remove_expired_sessions(now);
            // An hour can pass without a handshake, so those of a past overload must not last.
            while self.get_round_trip_time() >= FALLBACK_DELAY && !self.is_dialing() {
                self.handshakes.durations.add_sample(FALLBACK_DELAY / 2);
            }
        }
    }

    fn remove_expired_sessions(&mut self, now: Instant) {
        // A session outlives its last request by one interval, for the responses.
        let previous_time = std::mem::replace(&mut self.swept_at, now);
        self.sessions.retain(|_, session| {
            session.unacknowledged_frames = Vec::new();
            session.take_long_frames();
            session.cipher.release_key_schedules();
            previous_time < session.created_at + SESSION_LIFETIME
        });
        self.peers.retain(|_, peer| {
            now < peer.next_dial_at + SESSION_LIFETIME
                || peer.sessions.iter().flatten().any(|id| self.sessions.contains_key(id))
        });
    }
}
