//! The relay's links to clients, relays and issuers.
//!
//! Sending never waits: a cell is queued, or refused at once. Retries are end to end, so a link may drop cells.

mod next_hops;
mod peer;
mod task;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use gullwing_protocol::directory::{DirectoryView, NodeDescriptor};
use gullwing_protocol::signature::NodeId;
use gullwing_transport::cell::{Cell, ForwardFailure};
use gullwing_transport::link::{Link, Network};
use hashlink::LinkedHashMap;
use tokio::sync::{Semaphore, mpsc};
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use self::next_hops::WarmUp;
use self::peer::{Peer, PeerAction};
pub(crate) use self::task::LinkEvent;
use self::task::{LinkTask, QueuedFrame, accept_links};
use crate::config::RelayConfig;
use crate::metrics::Metrics;
use crate::rate_limit::TokenBucket;

/// The period of [`Links::handle_tick`].
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// A link that receives nothing for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// Events that wait for the event loop, about 6 MB. When the queue is full, links stop reading.
pub(crate) const EVENT_QUEUE_LENGTH: usize = 4096;
/// Cells in one link's send queue. Further cells are refused.
const SEND_QUEUE_LENGTH: usize = 4096;
/// Cells that a link can queue whatever the other links hold.
const RESERVED_CELL_COUNT: usize = 8;
/// Cells in all send queues beyond their reserves, about 45 MB.
const SHARED_CELL_COUNT: usize = 32_768;
/// The sustained rate and the burst of cells from one client connection.
const CLIENT_CELLS_PER_SECOND: u64 = 2_000;
const CLIENT_BURST_CELL_COUNT: u64 = 8_000;

/// Names one link for the life of the process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct LinkId(pub(crate) u64);

struct LinkEntry {
    /// The authenticated identity. Anyone can generate one, so it means nothing unless the directory lists it.
    peer: Option<NodeId>,
    queue: mpsc::Sender<QueuedFrame>,
    received_at: Instant,
    client_budget: TokenBucket,
    task: AbortOnDropHandle<()>,
}

impl LinkEntry {
    fn count_queued_cells(&self) -> usize {
        SEND_QUEUE_LENGTH - self.queue.capacity()
    }
}

/// The table of links. Dropping it aborts their tasks.
pub(crate) struct Links {
    network: Arc<dyn Network>,
    events: mpsc::Sender<LinkEvent>,
    /// In order of `received_at`.
    entries: LinkedHashMap<LinkId, LinkEntry>,
    peers: BTreeMap<NodeId, Peer>,
    closed_links: Vec<LinkId>,
    warm_up: WarmUp,
    next_id: u64,
    max_link_count: usize,
    shared_cells: Arc<Semaphore>,
    bandwidth: TokenBucket,
    metrics: Arc<Metrics>,
    listener: AbortOnDropHandle<()>,
}

/// Returns the relay or issuer `id`.
fn find_node<'a>(directory: &'a DirectoryView, id: &NodeId) -> Option<&'a NodeDescriptor> {
    directory.find_relay(id).map(|relay| &relay.node).or_else(|| Some(&directory.find_issuer(id)?.node))
}

impl Links {
    /// Starts accepting the links of `incoming`, and returns the table with the queue of its events.
    pub(crate) fn new(
        network: Arc<dyn Network>,
        incoming: BoxStream<'static, Link>,
        config: &RelayConfig,
        metrics: Arc<Metrics>,
    ) -> (Self, mpsc::Receiver<LinkEvent>) {
        let (events, receiver) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let bytes_per_second = config.bandwidth_limit_per_second.as_u64();
        let links = Self {
            listener: AbortOnDropHandle::new(tokio::spawn(accept_links(incoming, events.clone()))),
            network,
            events,
            entries: LinkedHashMap::new(),
            peers: BTreeMap::new(),
            closed_links: Vec::new(),
            warm_up: WarmUp::default(),
            next_id: 0,
            max_link_count: config.connection_limit,
            shared_cells: Arc::new(Semaphore::new(SHARED_CELL_COUNT)),
            bandwidth: TokenBucket::new(bytes_per_second, bytes_per_second),
            metrics,
        };
        (links, receiver)
    }

    pub(crate) fn accept_link(&mut self, link: Link) {
        self.spawn_link(link.peer, |task| task.serve_link(link));
    }

    fn open_link(&mut self, node: &NodeDescriptor) -> LinkId {
        let network = Arc::clone(&self.network);
        let id = self.spawn_link(Some(node.id), |task| task.connect_link(network, node.id, node.address.clone()));
        self.peers.entry(node.id).or_default().link = Some(id);
        id
    }

    fn spawn_link<F>(&mut self, peer: Option<NodeId>, run_task: impl FnOnce(LinkTask) -> F) -> LinkId
    where
        F: Future<Output = ()> + Send + 'static,
    {
        if self.entries.len() >= self.max_link_count {
            self.evict_link();
        }
        let id = LinkId(self.next_id);
        self.next_id += 1;
        let (queue, receiver) = mpsc::channel(SEND_QUEUE_LENGTH);
        let task = tokio::spawn(run_task(LinkTask { id, queue: receiver, events: self.events.clone() }));
        let client_budget = TokenBucket::new(CLIENT_CELLS_PER_SECOND, CLIENT_BURST_CELL_COUNT);
        let task = AbortOnDropHandle::new(task);
        self.entries.insert(id, LinkEntry { peer, queue, received_at: Instant::now(), client_budget, task });
        id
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
        self.get_peer(id).filter(|node| self.peers.get(node).is_some_and(|peer| peer.link == Some(id)))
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
        self.entries.remove(&id);
        self.closed_links.push(id);
    }

    pub(crate) fn close_link(&mut self, id: LinkId) {
        if let Some(node) = self.get_routed_peer(id) {
            self.peers.entry(node).or_default().record_disconnection();
        }
        self.remove_entry(id);
    }

    /// Records a handshake or cell on link `id`. Returns its peer, unless that is a client or an unlisted node.
    pub(crate) fn record_activity(&mut self, id: LinkId, directory: &DirectoryView, now: Instant) -> Option<NodeId> {
        let entry = self.entries.to_back(&id)?;
        entry.received_at = now;
        let node = entry.peer.filter(|node| find_node(directory, node).is_some())?;
        self.peers.entry(node).or_default().record_activity(id);
        Some(node)
    }

    /// Charges `cell_count` cells to the rate limit of the client on link `id`, or returns false at that limit.
    pub(crate) fn admit_client_cells(&mut self, id: LinkId, cell_count: usize, now: Instant) -> bool {
        self.entries.get_mut(&id).is_some_and(|entry| entry.client_budget.try_spend_tokens(cell_count, now))
    }

    /// Charges a request of `length` bytes to the bandwidth limit, or returns false at that limit. Outgoing cells are
    /// charged but never refused, since that would waste the work of an admitted request.
    pub(crate) fn admit_request_bytes(&mut self, length: usize, now: Instant) -> bool {
        self.bandwidth.try_spend_tokens(length, now)
    }

    /// Charges `length` received bytes that cannot be refused to the bandwidth limit.
    pub(crate) fn charge_bytes(&mut self, length: usize) {
        self.bandwidth.spend_tokens(length);
    }

    /// Sends `cell` to `node`, opening a link if there is none, and expects some cell in return.
    pub(crate) fn send_request(&mut self, node: &NodeDescriptor, cell: &Cell) -> Result<(), ForwardFailure> {
        let peer = self.peers.entry(node.id).or_default();
        if !peer.admit_request() {
            return Err(ForwardFailure::Unreachable);
        }
        let id = peer.link.unwrap_or_else(|| self.open_link(node));
        self.enqueue_cell(id, cell)
    }

    /// Sends `cell` to the relay `node`, or drops it. A push can outlive its link, so this may open one.
    pub(crate) fn send_response(&mut self, node: &NodeId, directory: &DirectoryView, cell: &Cell) {
        if let Some(id) = self.peers.get(node).and_then(|peer| peer.link) {
            self.send_on_link(id, cell);
        } else if find_node(directory, node).is_none_or(|node| self.send_request(node, cell).is_err()) {
            self.metrics.dropped_cells.inc();
        }
    }

    /// Returns the number of further cells that the send queue for `node` can take.
    pub(crate) fn get_queue_capacity(&self, node: &NodeId) -> usize {
        let entry = self.peers.get(node).and_then(|peer| self.entries.get(&peer.link?));
        entry.map_or(SEND_QUEUE_LENGTH, |entry| entry.queue.capacity()).min(self.shared_cells.available_permits())
    }

    /// Sends `cell` on link `id`, or drops it.
    pub(crate) fn send_on_link(&mut self, id: LinkId, cell: &Cell) {
        if self.enqueue_cell(id, cell).is_err() {
            self.metrics.dropped_cells.inc();
        }
    }

    fn enqueue_cell(&mut self, id: LinkId, cell: &Cell) -> Result<(), ForwardFailure> {
        let entry = self.entries.get(&id).ok_or(ForwardFailure::Unreachable)?;
        let permit = (entry.count_queued_cells() >= RESERVED_CELL_COUNT)
            .then(|| Arc::clone(&self.shared_cells).try_acquire_owned().map_err(|_| ForwardFailure::Overloaded))
            .transpose()?;
        let frame = cell.encode();
        let length = frame.len();
        entry.queue.try_send(QueuedFrame { frame, _permit: permit }).map_err(|error| match error {
            mpsc::error::TrySendError::Full(_) => ForwardFailure::Overloaded,
            mpsc::error::TrySendError::Closed(_) => ForwardFailure::Unreachable,
        })?;
        self.charge_bytes(length);
        self.metrics.sent_bytes.inc_by(length as u64);
        Ok(())
    }

    /// Closes idle and stalled links, and probes or replaces silent ones.
    pub(crate) fn handle_tick(&mut self, directory: &DirectoryView, now: Instant) {
        while let Some((&id, _)) = self.entries.front().filter(|(_, entry)| now - entry.received_at >= IDLE_TIMEOUT) {
            self.close_link(id);
        }
        // Peers that request pages and never read them would otherwise keep the shared budget.
        if self.shared_cells.available_permits() < SEND_QUEUE_LENGTH
            && let Some((&id, _)) = self.entries.iter().max_by_key(|(_, entry)| entry.count_queued_cells())
        {
            self.close_link(id);
        }
        let actions: Vec<_> =
            self.peers.iter_mut().filter_map(|(&node, peer)| Some((node, peer.link, peer.handle_tick()?))).collect();
        for (node, link, action) in actions {
            if action == PeerAction::Probe {
                link.inspect(|&id| self.send_on_link(id, &Cell::StatusRequest));
                continue;
            }
            link.inspect(|&id| self.remove_entry(id));
            match find_node(directory, &node).filter(|_| action == PeerAction::Reconnect) {
                Some(descriptor) => _ = self.open_link(descriptor),
                None => _ = self.peers.remove(&node),
            }
        }
        self.metrics.open_links.set(self.entries.len() as i64);
    }

    /// Stops listening, and closes every link once its queued cells are written.
    pub(crate) async fn flush_and_close(self) {
        drop(self.listener);
        let tasks: Vec<_> = self.entries.into_iter().map(|(_, entry)| entry.task).collect();
        futures::future::join_all(tasks).await;
    }
}
