//! The relay's links to clients, relays and issuers, and its datagram sessions with relays.
//!
//! Retries are end to end, so either may drop cells.

mod chains;
mod connection;
mod dials;
mod monitor;
mod next_hops;
mod peer;
mod peer_table;
mod probing;
mod ready_queue;
mod receive;
mod send;
mod slow_relays;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::BoxStream;
use gullwing_protocol::directory::{Direction, DirectoryView, NodeDescriptor, OperatorClass, RelayEntry};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Calendar, Phase, Timestamp};
use gullwing_runtime::traffic_budget::{Retry, TrafficBudget};
use gullwing_transport::cell::FrameArena;
use gullwing_transport::datagram::{ClientId, DatagramEndpoint, Delivery};
use gullwing_transport::link::{Link, LinkProtocol, Network};
use hashlink::LinkedHashMap;
use rand::rngs::StdRng;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use self::connection::{Connection, ConnectionState};
use self::dials::DialedLinks;
use self::monitor::Monitor;
use self::next_hops::{Deactivations, WarmUp};
use self::peer::Peer;
use self::peer_table::PeerTable;
use self::ready_queue::ReadyQueue;
pub(crate) use self::receive::LinkEvent;
use self::receive::accept_links;
use crate::config::RelayConfig;
use crate::metrics::Metrics;
use crate::rate_limit::TokenBucket;

/// The period of [`Links::handle_tick`].
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A link that receives nothing for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Finished handshakes that wait for the event loop.
const ACCEPT_QUEUE_LENGTH: usize = 1024;
/// The sustained rate and the burst of cells from one client connection.
const CLIENT_CELLS_PER_SECOND: u64 = 2_000;
const CLIENT_BURST_CELL_COUNT: u64 = 8_000;
/// One client connection may use the bandwidth limit divided by this.
const CLIENT_BANDWIDTH_DIVISOR: u64 = 4;
/// The responses to all clients that have exceeded a limit may use the bandwidth limit divided by this.
const REFUSAL_BANDWIDTH_DIVISOR: u64 = 16;
/// A client's probes beyond this rate and burst yield to those of other clients.
const CLIENT_PROBES_PER_SECOND: u64 = 4;
/// A link whose two round trips take longer has crossed a queue.
const MAX_TIMELY_DIAL_DURATION: Duration = Duration::from_millis(1500);

/// Names one link for the life of the process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LinkId(pub(crate) u64);

impl LinkId {
    /// Marks the id of a client's datagram session.
    const SESSION_FLAG: u64 = 1 << 63;
    /// Stands for the queue of accepted links in the [`ReadyQueue`].
    const LISTENER: Self = Self(Self::SESSION_FLAG - 1);

    fn from_session(ClientId(index): ClientId) -> Self {
        Self(index | Self::SESSION_FLAG)
    }

    fn to_session(self) -> Option<ClientId> {
        self.0.checked_sub(Self::SESSION_FLAG).map(ClientId)
    }
}

struct LinkEntry {
    /// The authenticated identity. Anyone can generate one, so it means nothing unless the directory lists it.
    peer: Option<NodeId>,
    connection: Connection,
    received_at: Instant,
    client_budget: TokenBucket,
    /// The bytes of a client's requests and of their responses.
    client_bandwidth: TokenBucket,
    probe_budget: TokenBucket,
}

/// The table of links. Dropping it closes them.
pub(crate) struct Links {
    own_id: NodeId,
    direction: Direction,
    /// The relay's own phase, while that stores the current or the next epoch.
    storage_phase: Option<Phase>,
    network: Arc<dyn Network>,
    datagrams: Option<DatagramEndpoint>,
    has_unread_datagrams: bool,
    accepted_links: mpsc::Receiver<Link>,
    listener_waker: Waker,
    ready_links: Arc<ReadyQueue>,
    /// In order of `received_at`.
    entries: LinkedHashMap<LinkId, LinkEntry>,
    peers: PeerTable,
    dialed_links: DialedLinks,
    /// When each relay last sent a replication message, for at least [`TICK_INTERVAL`].
    replicating_peers: BTreeMap<NodeId, Instant>,
    /// The cells for each node since the last flush, unless they are in its link's queue.
    staged_frames: BTreeMap<NodeId, (Vec<Bytes>, Delivery)>,
    /// Empty lists for `staged_frames`, kept for their allocations.
    spare_frame_lists: Vec<Vec<Bytes>>,
    frame_arena: FrameArena,
    unflushed_links: Vec<LinkId>,
    closed_links: Vec<LinkId>,
    warm_up: WarmUp,
    deactivations: Deactivations,
    monitor: Monitor,
    budget: TrafficBudget,
    /// The cells since the last tick on links that were opened without a delay.
    response_count: usize,
    /// When the last of them arrived.
    timely_link_time: Option<Instant>,
    /// By how much the network's queues lengthened a round trip at the last tick.
    network_delay: Duration,
    /// The same with the queues inside relays.
    queueing_delay: Duration,
    /// The time of the last tick, and by how much it advanced the peers' timeouts.
    last_tick: (Instant, Duration),
    rng: StdRng,
    next_id: u64,
    max_link_count: usize,
    /// The cells in all send queues beyond their reserves.
    shared_cell_count: usize,
    bandwidth: TokenBucket,
    refusal_bandwidth: TokenBucket,
    /// For the statuses of all clients. With `refusal_bandwidth`, it adds up to the bandwidth limit.
    status_bandwidth: TokenBucket,
    client_bytes_per_second: u64,
    metrics: Arc<Metrics>,
    listener: AbortOnDropHandle<()>,
}

/// Returns the relay or issuer `id`.
fn find_node<'a>(directory: &'a DirectoryView, id: &NodeId) -> Option<&'a NodeDescriptor> {
    directory.find_relay(id).map(|relay| &relay.node).or_else(|| Some(&directory.find_issuer(id)?.node))
}

impl Links {
    /// Starts accepting the links of `incoming`.
    pub(crate) fn new(
        own_id: NodeId,
        network: Arc<dyn Network>,
        incoming: BoxStream<'static, Link>,
        datagrams: Option<DatagramEndpoint>,
        config: &RelayConfig,
        metrics: Arc<Metrics>,
        rng: StdRng,
    ) -> Self {
        let (link_sender, accepted_links) = mpsc::channel(ACCEPT_QUEUE_LENGTH);
        let bytes_per_second = config.bandwidth_limit_per_second.as_u64();
        let refusal_bytes_per_second = bytes_per_second / REFUSAL_BANDWIDTH_DIVISOR;
        let status_bytes_per_second = bytes_per_second - refusal_bytes_per_second;
        let ready_links = Arc::<ReadyQueue>::default();
        let listener_waker = ready_links.create_waker(LinkId::LISTENER);
        listener_waker.wake_by_ref();
        Self {
            listener: AbortOnDropHandle::new(tokio::spawn(accept_links(incoming, link_sender))),
            network,
            datagrams,
            has_unread_datagrams: false,
            accepted_links,
            listener_waker,
            ready_links,
            entries: LinkedHashMap::new(),
            peers: PeerTable::default(),
            dialed_links: DialedLinks::default(),
            replicating_peers: BTreeMap::new(),
            staged_frames: BTreeMap::new(),
            spare_frame_lists: Vec::new(),
            frame_arena: FrameArena::default(),
            unflushed_links: Vec::new(),
            closed_links: Vec::new(),
            warm_up: WarmUp::default(),
            deactivations: Deactivations::default(),
            own_id,
            direction: Direction::Receive,
            storage_phase: None,
            monitor: Monitor::default(),
            budget: TrafficBudget::default(),
            response_count: 0,
            timely_link_time: None,
            network_delay: Duration::ZERO,
            queueing_delay: Duration::ZERO,
            last_tick: (Instant::now(), Duration::ZERO),
            rng,
            next_id: 0,
            max_link_count: config.connection_limit,
            shared_cell_count: 0,
            bandwidth: TokenBucket::new(bytes_per_second, bytes_per_second),
            refusal_bandwidth: TokenBucket::new(refusal_bytes_per_second, refusal_bytes_per_second),
            status_bandwidth: TokenBucket::new(status_bytes_per_second, status_bytes_per_second),
            client_bytes_per_second: bytes_per_second / CLIENT_BANDWIDTH_DIVISOR,
            metrics,
        }
    }

    /// Shares `budget` with replication and admission control.
    pub(crate) fn with_budget(mut self, budget: TrafficBudget) -> Self {
        self.datagrams.iter_mut().for_each(|endpoint| endpoint.set_budget(budget.clone()));
        Self { budget, ..self }
    }

    /// Opens a link. One that replaces datagrams is a retry, and needs the budget.
    fn open_link(&mut self, node: &NodeDescriptor, retry: Retry) -> Option<LinkId> {
        let is_retry = self.datagrams.as_ref().is_some_and(|endpoint| endpoint.has_peer(&node.id));
        if is_retry && !self.budget.admit_retry(retry) {
            return None;
        }
        let (network, peer, address) = (Arc::clone(&self.network), node.id, node.address.clone());
        let handshake = Box::pin(async move { network.connect(peer, &address, LinkProtocol::Cells).await });
        let id = self.insert_link(Some(peer), ConnectionState::Connecting(handshake));
        self.dialed_links.add_link(id);
        self.update_connection(id, |connection| connection.charged_retry = is_retry.then_some(retry));
        self.peers.update_peer(peer, |peer| peer.link = Some(id));
        Some(id)
    }

    fn insert_link(&mut self, peer: Option<NodeId>, state: ConnectionState) -> LinkId {
        let id = LinkId(self.next_id);
        self.next_id += 1;
        self.insert_entry(id, peer, Connection::new(state, self.ready_links.create_waker(id)));
        id
    }

    fn insert_entry(&mut self, id: LinkId, peer: Option<NodeId>, connection: Connection) {
        if self.entries.len() >= self.max_link_count {
            self.evict_link();
        }
        let client_budget = TokenBucket::new(CLIENT_CELLS_PER_SECOND, CLIENT_BURST_CELL_COUNT);
        let probe_budget = TokenBucket::new(CLIENT_PROBES_PER_SECOND, CLIENT_PROBES_PER_SECOND);
        let client_bandwidth = TokenBucket::new(self.client_bytes_per_second, self.client_bytes_per_second);
        self.entries.insert(
            id,
            LinkEntry { peer, connection, received_at: Instant::now(), client_budget, client_bandwidth, probe_budget },
        );
    }

    /// Closes the link that has been idle for longest, sparing nodes while there is a client.
    fn evict_link(&mut self) {
        let mut ids = self.entries.keys().copied();
        if let Some(id) = ids.clone().find(|&id| self.get_routed_peer(id).is_none()).or_else(|| ids.next()) {
            self.close_link(id);
        }
    }

    /// Returns the node whose outgoing cells use link `id`.
    fn get_routed_peer(&self, id: LinkId) -> Option<NodeId> {
        self.get_peer(id).filter(|node| self.peers.get_link(node) == Some(id))
    }

    /// Returns the authenticated identity at the other end of link `id`.
    pub(crate) fn get_peer(&self, id: LinkId) -> Option<NodeId> {
        self.entries.get(&id)?.peer
    }

    /// Returns the links that were closed since the last call.
    pub(crate) fn drain_closed_links(&mut self) -> impl Iterator<Item = LinkId> {
        self.closed_links.drain(..)
    }

    fn remove_entry(&mut self, id: LinkId) {
        if let Some(entry) = self.entries.remove(&id) {
            self.shared_cell_count -= entry.connection.count_shared_cells();
            self.closed_links.push(id);
            if let Some(retry) = entry.connection.charged_retry.filter(|_| entry.connection.is_refused) {
                // It had no handshake. The redials of one stopped relay would otherwise use the whole budget.
                self.budget.refund_retry(retry);
            }
        }
        if let Some((endpoint, session)) = self.datagrams.as_mut().zip(id.to_session()) {
            endpoint.close_client(session);
        }
    }

    pub(crate) fn close_link(&mut self, id: LinkId) {
        if let Some(node) = self.get_routed_peer(id) {
            self.peers.update_peer(node, Peer::record_disconnection);
        }
        self.remove_entry(id);
    }

    /// Records a handshake or cell on link `id`. Returns its peer, unless that is a client or an unlisted node.
    pub(crate) fn record_activity(&mut self, id: LinkId, directory: &DirectoryView, now: Instant) -> Option<NodeId> {
        let entry = self.entries.to_back(&id)?;
        let silence = now - std::mem::replace(&mut entry.received_at, now);
        let node = entry.peer.filter(|node| find_node(directory, node).is_some())?;
        self.peers.update_peer(node, |peer| peer.record_activity(Some(id)));
        if let Some(retry) = entry.connection.charged_retry.take()
            && silence < MAX_TIMELY_DIAL_DURATION
            && self.queueing_delay.is_zero()
        {
            // As in a slow start, the dials double in each round trip while they show no queue.
            (0..2).for_each(|_| self.budget.refund_retry(retry));
            entry.connection.is_timely = true;
            // A queue that held them would have delivered some packet during the dial.
            let is_silent = |endpoint: &&mut DatagramEndpoint| endpoint.get_arrival_time() + silence < now;
            self.datagrams
                .iter_mut()
                .filter(is_silent)
                .for_each(|endpoint| endpoint.return_unacknowledged_frames(&node));
        }
        if entry.connection.is_timely {
            (self.response_count, self.timely_link_time) = (self.response_count + 1, Some(now));
        }
        Some(node)
    }

    /// Records a cell in a datagram from `node`.
    pub(crate) fn record_datagram(&mut self, node: NodeId) {
        self.peers.record_datagram(node);
    }

    /// Records a replication message from `node`.
    pub(crate) fn record_replication(&mut self, node: NodeId) {
        self.replicating_peers.insert(node, Instant::now());
    }

    /// Returns by how much the network's queues lengthened a round trip at the last tick.
    pub(crate) fn get_network_delay(&self) -> Duration {
        self.network_delay
    }

    /// Returns the typical round-trip time to other relays, or zero if it is unknown.
    pub(crate) fn get_round_trip_time(&self) -> Duration {
        self.datagrams.as_ref().map_or(Duration::ZERO, DatagramEndpoint::get_round_trip_time)
    }

    /// Sets the relay's own class, and the role that it has at `time`.
    pub(crate) fn set_class(&mut self, class: OperatorClass, calendar: &Calendar, time: Timestamp) {
        let epochs = [calendar.get_epoch(time), calendar.get_newest_open_epoch(time)];
        self.direction = class.direction;
        self.storage_phase = epochs.iter().any(|epoch| epoch.phase() == class.phase).then_some(class.phase);
    }

    /// Returns whether a session that this relay starts with `peer` will carry no sends: this one is of the receive class,
    /// or both are storage relays for longer than the session lasts.
    fn is_session_deferrable(&self, peer: &RelayEntry) -> bool {
        self.direction == Direction::Receive || self.storage_phase == Some(peer.class.phase)
    }

    /// Reads the deferrable sessions once per `interval`, or as their packets arrive.
    pub(crate) fn set_deferral_interval(&mut self, interval: Option<Duration>) {
        self.datagrams.iter_mut().for_each(|endpoint| endpoint.set_deferral_interval(interval));
    }

    /// Returns about how many nodes this relay exchanges cells with.
    fn count_peers(&self) -> usize {
        self.peers.len().max(self.datagrams.as_ref().map_or(0, DatagramEndpoint::count_peers))
    }

    /// Charges `cell_count` cells to the rate limit of the client on link `id`, or returns false at that limit.
    pub(crate) fn admit_client_cells(&mut self, id: LinkId, cell_count: usize, now: Instant) -> bool {
        self.entries.get_mut(&id).is_some_and(|entry| entry.client_budget.try_spend_tokens(cell_count, now))
    }

    /// Charges a request of `length` bytes, which counts as `cell_count` cells, to the limits of the client on link
    /// `id` and of the relay, or returns false at one of them.
    pub(crate) fn admit_client_request(&mut self, id: LinkId, cell_count: usize, length: usize, now: Instant) -> bool {
        self.entries.get_mut(&id).is_some_and(|entry| {
            entry.client_budget.try_spend_tokens(cell_count, now)
                && entry.client_bandwidth.try_spend_tokens(length, now)
        }) && self.admit_request_bytes(length, now)
    }

    /// Charges a request of `length` bytes to the bandwidth limit, or returns false at that limit. Outgoing cells are
    /// charged but never refused, since that would waste the work of an admitted request.
    pub(crate) fn admit_request_bytes(&mut self, length: usize, now: Instant) -> bool {
        self.bandwidth.try_spend_tokens(length, now)
    }

    /// Charges `length` received bytes that cannot be refused to the bandwidth limit. Everyone waits for its debt to be
    /// repaid, so that is at most one second's worth.
    pub(crate) fn charge_bytes(&mut self, length: usize) {
        self.bandwidth.spend_tokens(length);
        self.bandwidth.limit_overdraft();
    }

    /// Closes idle and stalled links, and probes or replaces silent ones. `queueing_delay` is that of one hop.
    pub(crate) fn handle_tick(&mut self, directory: &DirectoryView, queueing_delay: Duration, now: Instant) {
        self.frame_arena.release_chunk();
        self.datagrams.iter_mut().for_each(|endpoint| endpoint.handle_tick(now));
        self.network_delay = self
            .datagrams
            .as_ref()
            .map_or_else(|| self.budget.get_queueing_delay(), DatagramEndpoint::get_queueing_delay);
        self.queueing_delay = self.network_delay.max(2 * queueing_delay);
        let response_count = std::mem::take(&mut self.response_count)
            + self.datagrams.as_mut().map_or(0, DatagramEndpoint::take_timely_response_count);
        self.budget.record_responses(if self.queueing_delay.is_zero() { response_count } else { 0 });
        while let Some((&id, _)) = self.entries.front().filter(|(_, entry)| now - entry.received_at >= IDLE_TIMEOUT) {
            self.close_link(id);
        }
        self.close_stalled_link();
        self.close_unneeded_links(directory, now);
        self.replicating_peers.retain(|_, received_at| now < *received_at + TICK_INTERVAL);
        self.last_tick = (now, TICK_INTERVAL.min(now - self.last_tick.0));
        self.check_silent_peers(directory);
        self.metrics.open_links.set(self.entries.len() as i64);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use futures::StreamExt as _;
    use gullwing_protocol::signature::SigningKey;
    use gullwing_protocol::time::Epoch;
    use gullwing_runtime::config::NodeAddresses;
    use gullwing_testnet::network::{Machine, SimulatedNetwork};
    use gullwing_transport::cell::Cell;
    use gullwing_transport::onion::build_descriptor;
    use rand::SeedableRng as _;

    use super::*;
    use crate::test_fixture::build_test_genesis;

    /// Returns the links of a relay, and a peer that does not listen.
    async fn start_links() -> (Links, NodeDescriptor) {
        let (hosts, mut rng) = (Arc::new(SimulatedNetwork::default()), StdRng::seed_from_u64(0));
        let [(network, local), (_, peer)] = [0, 1].map(Machine::Relay).map(|machine| {
            let identity = SigningKey::generate(&mut rng);
            (hosts.start_machine(machine, Some(&identity)), build_descriptor(&identity, &machine.get_address()))
        });
        let mut endpoint = network.bind_datagrams(&local.address).await.unwrap().unwrap();
        endpoint.try_send(&peer, &[], Delivery::BestEffort, false, Instant::now());
        let (config, incoming) =
            (RelayConfig::new(NodeAddresses::from_address(&local.address)), futures::stream::pending().boxed());
        let metrics = Arc::new(Metrics::register(&mut Default::default()));
        (Links::new(local.id, network, incoming, Some(endpoint), &config, metrics, rng), peer)
    }

    #[tokio::test(start_paused = true)]
    async fn silent_peers_share_the_dials_of_an_empty_budget() {
        let ((mut links, _), directory) = (start_links().await, DirectoryView::from_genesis(&build_test_genesis()));
        let (relays, mut dials) = (&directory.directory().relays[..6], BTreeMap::new());
        for _ in 0..4 * 1800 {
            for relay in relays {
                links.send_request(&relay.node, Cell::StatusRequest).ok();
                dials.extend(links.peers.get_link(&relay.node.id).map(|id| (id, relay.index)));
            }
            links.flush_cells(&directory, Instant::now());
            tokio::time::advance(TICK_INTERVAL).await;
            links.handle_tick(&directory, Duration::ZERO, Instant::now());
        }
        assert!((50..=70).contains(&dials.len()), "dial_count={} in 30 minutes", dials.len());
        assert_eq!(BTreeSet::from_iter(dials.values().skip(16)).len(), relays.len());
    }

    #[tokio::test(start_paused = true)]
    async fn a_moved_relay_is_dialed_at_once_although_its_former_address_has_emptied_the_budget() {
        let ((mut links, _), previous) = (start_links().await, DirectoryView::from_genesis(&build_test_genesis()));
        for _ in 0..4 * 20 {
            for relay in &previous.directory().relays {
                links.send_request(&relay.node, Cell::StatusRequest).ok();
            }
            links.flush_cells(&previous, Instant::now());
            tokio::time::advance(TICK_INTERVAL).await;
            links.handle_tick(&previous, Duration::ZERO, Instant::now());
        }
        let mut directory = previous.directory().clone();
        directory.relays[0].node.address = "relay.invalid:2".into();
        let current = previous.trust_successor(directory, None);
        links.forget_former_addresses(&previous, &current);
        let [moved, unmoved] = [0, 1].map(|index| &current.directory().relays[index].node);
        assert!(links.send_request(unmoved, Cell::StatusRequest).is_err());
        assert!(links.send_request(moved, Cell::StatusRequest).is_ok());
        let endpoint = links.datagrams.as_mut().unwrap();
        assert!(endpoint.try_send(moved, &[], Delivery::BestEffort, false, Instant::now()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_send_class_relay_starts_deferrable_sessions_only_among_the_storage_of_open_epochs() {
        let ((mut links, _), directory) = (start_links().await, DirectoryView::from_genesis(&build_test_genesis()));
        let (calendar, relays) = (directory.parameters().calendar, &directory.directory().relays);
        let class = OperatorClass { phase: Epoch(3).phase(), direction: Direction::Send };
        for (epoch, expected) in [(3, true), (4, false), (5, false)] {
            links.set_class(class, &calendar, calendar.get_start(Epoch(epoch)));
            for peer in relays {
                assert_eq!(links.is_session_deferrable(peer), expected && peer.class.phase == class.phase);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn refused_connections_do_not_use_up_the_retry_budget() {
        let (mut links, peer) = start_links().await;
        let directory = DirectoryView::from_genesis(&build_test_genesis());
        for _ in 0..100 {
            let (id, mut events) = (links.open_link(&peer, Retry::ProbeDial).unwrap(), Vec::new());
            while events.is_empty() {
                std::future::poll_fn(|context| links.poll_events(context, &directory, &mut events)).await;
            }
            assert!(matches!(events[..], [LinkEvent::ConnectFailed(..)]));
            links.close_link(id);
        }
    }
}
