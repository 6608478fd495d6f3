//! The single task that handles every cell.
//!
//! Each iteration takes all the input that has arrived. An idle relay therefore answers at once, and a busy one
//! batches its signature verification, commits and link writes.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt as _;
use futures::future::OptionFuture;
use gullwing_protocol::directory::{Direction, DirectoryView, RelayIndex};
use gullwing_protocol::signature::NodeId;
use gullwing_transport::cell::{Cell, CircuitTag, Destination, ForwardFailure, Reply};
use tokio::sync::{mpsc, watch};
use tokio::task::coop::unconstrained;
use tokio::time::{Instant, MissedTickBehavior, sleep_until};
use tokio_util::sync::CancellationToken;

use crate::context::RelayContext;
use crate::directory_server::{DirectoryServer, MAX_CHUNKS_PER_REQUEST};
use crate::guard::Guard;
use crate::links::{LinkEvent, LinkId, TICK_INTERVAL};
use crate::mailbox::MailboxService;
use crate::metrics::Metrics;
use crate::middle::Middle;
use crate::pacer::Pacer;
use crate::request_queue::{RequestQueue, Role, SealedRequest};

/// Requests taken from each queue per iteration. It bounds an iteration to about 20 ms.
const BATCH_LENGTH: usize = 128;
/// The queueing delays after which a request is refused. A refused poll costs its client less than a refused put.
const MAX_SEND_DELAY: Duration = Duration::from_secs(2);
const MAX_RECEIVE_DELAY: Duration = Duration::from_millis(500);
/// The time between ticks while no input arrives and no peer is awaited. Short epochs reduce it, for the warm-up.
const MAX_IDLE_TICK_INTERVAL: Duration = Duration::from_secs(3);
const MIN_TICKS_PER_EPOCH: u32 = 32;
/// How long a stopping relay waits for its last commit and link writes.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);

/// The event loop's ends of its queues to the other tasks.
pub(crate) struct EventSources {
    pub(crate) directory: watch::Receiver<Arc<DirectoryView>>,
    pub(crate) to_replication: mpsc::Sender<(NodeId, Bytes)>,
    pub(crate) from_replication: mpsc::Receiver<(RelayIndex, Bytes)>,
}

/// Dispatches cells to the relay's roles.
pub(crate) struct EventLoop {
    context: RelayContext,
    sources: EventSources,
    guard: Guard,
    middle: Middle,
    mailboxes: MailboxService,
    directory_server: DirectoryServer,
    /// Requests on senders' circuits. They have their own queue, so polls cannot starve them.
    send_requests: RequestQueue,
    receive_requests: RequestQueue,
}

impl EventLoop {
    pub(crate) fn new(mut context: RelayContext, sources: EventSources, mailboxes: MailboxService) -> Self {
        Self {
            middle: Middle::new(context.directory.parameters().coding, &mut context.rng),
            context,
            sources,
            guard: Guard::default(),
            mailboxes,
            directory_server: DirectoryServer::new(),
            send_requests: RequestQueue::new(MAX_SEND_DELAY),
            receive_requests: RequestQueue::new(MAX_RECEIVE_DELAY),
        }
    }

    /// Serves until `shutdown`, then answers the requests whose writes have started.
    pub(crate) async fn run(mut self, mut pacer: Option<Pacer>, shutdown: CancellationToken) {
        let mut ticks = tokio::time::interval(TICK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut shutdown = std::pin::pin!(shutdown.cancelled());
        let mut events = Vec::new();
        let mut is_idle = false;
        loop {
            let was_idle = std::mem::take(&mut is_idle);
            let has_backlog = self.has_backlog();
            if has_backlog {
                // Lets the other tasks run, and the runtime poll the sockets.
                tokio::task::yield_now().await;
            }
            let flush_deadline =
                self.middle.get_flush_deadline().into_iter().chain(self.mailboxes.get_response_deadline()).min();
            tokio::select! {
                biased;
                () = &mut shutdown => break,
                _ = ticks.tick() => {
                    self.handle_tick();
                    is_idle = true;
                }
                result = self.mailboxes.wait_for_commit() => self.mailboxes.finish_commit(&mut self.context, result),
                Some(message) = self.sources.from_replication.recv() => self.send_peer_cell(message),
                () = receive_events(&mut self.context, &mut events) => {}
                Some(()) = OptionFuture::from(flush_deadline.map(sleep_until)) => {}
                () = std::future::ready(()), if has_backlog => {}
            }
            if was_idle && !is_idle {
                // The caches date each access by the time of this call.
                self.remove_expired(Instant::now());
                ticks.reset();
            }
            self.run_iteration(&mut events, pacer.as_mut());
            is_idle = is_idle && !self.context.links.needs_ticks();
            if is_idle {
                let epoch_duration = self.context.directory.parameters().calendar.epoch_duration();
                ticks.reset_after((epoch_duration / MIN_TICKS_PER_EPOCH).clamp(TICK_INTERVAL, MAX_IDLE_TICK_INTERVAL));
            }
            if let Some(pacer) = &pacer
                && let Some(time) = pacer.get_next_iteration(self.context.now)
                && !self.has_backlog()
            {
                self.pause_until(pacer, time).await;
            }
        }
        self.stop().await;
    }

    fn has_backlog(&self) -> bool {
        !self.send_requests.is_empty() || !self.receive_requests.is_empty() || self.context.links.has_unread_input()
    }

    /// Handles the input that has arrived, and writes the resulting cells.
    fn run_iteration(&mut self, events: &mut Vec<LinkEvent>, pacer: Option<&mut Pacer>) {
        self.refresh_context();
        if events.is_empty() {
            // Another source that is always ready must not starve the links.
            receive_events(&mut self.context, events).now_or_never();
        }
        let event_count = events.len();
        events.drain(..).for_each(|event| self.handle_link_event(event));
        if let Some(pacer) = pacer {
            let RelayContext { links, now, .. } = &mut self.context;
            pacer.record_input(event_count, !self.send_requests.is_empty(), *now, || links.get_round_trip_time());
            links.set_deferral(pacer.get_poll_deferral(*now));
        }
        self.serve_requests();
        while let Ok(message) = self.sources.from_replication.try_recv() {
            self.send_peer_cell(message);
        }
        self.context.links.flush_cells(&self.context.directory, self.context.now);
    }

    /// Starts the next commit, sleeps until `time`, and lets the runtime poll the sockets.
    async fn pause_until(&mut self, pacer: &Pacer, time: Instant) {
        while let Some(responses) = self.mailboxes.wait_for_commit().now_or_never() {
            self.mailboxes.finish_commit(&mut self.context, responses);
            self.context.links.flush_cells(&self.context.directory, self.context.now);
        }
        tokio::task::yield_now().await;
        (pacer.sleep_thread)(time - Instant::now());
        tokio::task::yield_now().await;
    }

    async fn stop(self) {
        let Self { mut context, mut mailboxes, sources, .. } = self;
        drop(sources);
        let flush = async {
            while mailboxes.is_committing() {
                let result = mailboxes.wait_for_commit().await;
                mailboxes.finish_commit(&mut context, result);
            }
            context.links.flush_and_close(&context.directory).await;
        };
        if tokio::time::timeout(SHUTDOWN_TIMEOUT, flush).await.is_err() {
            tracing::debug!(timeout = ?SHUTDOWN_TIMEOUT, "stopped with unsent cells");
        }
    }

    fn refresh_context(&mut self) {
        self.context.now = Instant::now();
        if self.sources.directory.has_changed().unwrap_or(false) {
            self.context.directory = Arc::clone(&self.sources.directory.borrow_and_update());
        }
    }

    fn handle_tick(&mut self) {
        let now = Instant::now();
        let RelayContext { id, directory, clock, links, status_source, .. } = &mut self.context;
        links.handle_tick(directory, now);
        if let Some(entry) = directory.find_relay(id) {
            links.set_direction(entry.class.direction);
            links.warm_up_links(entry, directory, clock.now());
            status_source.set_silent_relays(links.list_silent_relays(entry, directory, clock.now()));
        }
        self.remove_expired(now);
    }

    fn remove_expired(&mut self, now: Instant) {
        self.middle.remove_expired(now);
        self.mailboxes.remove_expired(now);
    }

    fn send_peer_cell(&mut self, (index, bytes): (RelayIndex, Bytes)) {
        let RelayContext { directory, links, metrics, .. } = &mut self.context;
        if directory.get_relay(index).is_none_or(|relay| links.send_replication(&relay.node, bytes).is_err()) {
            metrics.dropped_cells.inc();
        }
    }

    fn handle_link_event(&mut self, event: LinkEvent) {
        let RelayContext { directory, links, now, .. } = &mut self.context;
        match event {
            LinkEvent::Connected(link) => _ = links.record_activity(link, directory, *now),
            LinkEvent::Received(link, frame) => self.handle_frame(link, &frame),
            LinkEvent::Datagram(peer, cell, length) => {
                links.record_datagram(peer);
                self.context.metrics.count_received_cell(length);
                self.handle_node_cell(peer, cell, length);
            }
            LinkEvent::ConnectFailed(link, frames) => self.handle_connect_failure(link, &frames),
            LinkEvent::Closed(link) => links.close_link(link),
        }
    }

    /// Answers the requests in `frames` on behalf of their unreachable next hop.
    fn handle_connect_failure(&mut self, link: LinkId, frames: &[Bytes]) {
        let peer = self.context.links.get_peer(link);
        self.context.links.close_link(link);
        let Some(peer) = peer else { return };
        for cell in frames.iter().flat_map(|frame| Cell::decode(frame)) {
            if let Some(refusal) = refuse_as_unreachable(&self.context.metrics, cell) {
                self.handle_response(peer, refusal);
            }
        }
    }

    fn handle_frame(&mut self, link: LinkId, frame: &[u8]) {
        let RelayContext { directory, links, now, metrics, .. } = &mut self.context;
        let peer = links.record_activity(link, directory, *now);
        metrics.count_received_cell(frame.len());
        match (Cell::decode(frame), peer) {
            (Ok(Cell::ToGuard { tag, middle, layer }), _) => self.handle_client_request(link, tag, middle, layer),
            (Ok(Cell::StatusRequest), _) => {
                // A relay that probes on a link has missed an answer, so the datagrams to it may be lost.
                peer.inspect(|peer| links.suspend_sessions(peer));
                self.send_status(link);
            }
            (Ok(Cell::DirectoryRequest { since, first_chunk_index }), _) => {
                if links.admit_client_cells(link, MAX_CHUNKS_PER_REQUEST, *now)
                    && links.admit_request_bytes(frame.len(), *now)
                {
                    let chunks = self.directory_server.build_chunks(directory, since, first_chunk_index);
                    chunks.for_each(|cell| links.send_on_link(link, &cell));
                }
            }
            (Ok(cell), Some(peer)) => self.handle_node_cell(peer, cell, frame.len()),
            // A new relay sends a few such cells before this relay's directory lists it.
            (Ok(cell), None) if links.admit_client_cells(link, 1, *now) => {
                if let Some(refusal) = refuse_as_unreachable(metrics, cell) {
                    links.send_on_link(link, &refusal);
                }
            }
            _ => {
                metrics.invalid_cells.inc();
                links.close_link(link);
            }
        }
    }

    /// Handles a cell of `length` bytes from a node in the directory.
    fn handle_node_cell(&mut self, peer: NodeId, cell: Cell, length: usize) {
        match cell {
            Cell::ToMiddle { tag, layer } => self.admit_request(peer, Role::Middle, tag, layer),
            Cell::ToDestination { tag, layer } => self.admit_request(peer, Role::Storage, tag, layer),
            Cell::StatusRequest => self.context.send_response(&peer, &self.context.status_source.build_status()),
            cell => {
                self.context.links.charge_bytes(length);
                self.handle_response(peer, cell);
            }
        }
    }

    fn send_status(&mut self, link: LinkId) {
        let RelayContext { status_source, links, now, .. } = &mut self.context;
        if links.admit_client_cells(link, 1, *now) {
            links.send_on_link(link, &status_source.build_status());
        }
    }

    fn handle_client_request(&mut self, link: LinkId, tag: CircuitTag, middle: RelayIndex, layer: Bytes) {
        let RelayContext { links, now, .. } = &mut self.context;
        let result = if links.admit_client_cells(link, 1, *now) && links.admit_request_bytes(layer.len(), *now) {
            self.guard.forward_request(&mut self.context, link, tag, middle, layer)
        } else {
            Err(ForwardFailure::Overloaded)
        };
        if let Err(failure) = result {
            self.context.metrics.count_refusal(failure);
            self.context.links.send_on_link(link, &Cell::FromGuard { tag, layer: Err(failure) });
        }
    }

    /// Handles a cell that needs no admission.
    fn handle_response(&mut self, peer: NodeId, cell: Cell) {
        let directory = &self.context.directory;
        let relay = directory.find_relay(&peer).map(|relay| Destination::Relay(relay.index));
        let source = relay.or_else(|| Some(Destination::Issuer(directory.find_issuer(&peer)?.index)));
        match (cell, source) {
            (Cell::FromMiddle { tag, layer }, Some(Destination::Relay(middle))) => {
                self.guard.forward_response(&mut self.context, middle, tag, layer);
            }
            (Cell::FromDestination { tag, layer }, Some(destination)) => {
                self.middle.queue_reply(tag, Reply { destination, layer }, self.context.now);
            }
            (Cell::Peer(bytes), Some(Destination::Relay(_))) => {
                self.context.links.record_replication(peer);
                let is_dropped = self.sources.to_replication.try_send((peer, bytes)).is_err();
                self.context.metrics.dropped_cells.inc_by(is_dropped.into());
            }
            _ => {}
        }
    }

    fn admit_request(&mut self, peer: NodeId, role: Role, tag: CircuitTag, layer: Bytes) {
        if let Err(failure) = self.queue_request(peer, role, tag, layer) {
            self.context.metrics.count_refusal(failure);
            self.context.send_response(&peer, &role.build_response(tag, Err(failure)));
        }
    }

    fn queue_request(&mut self, peer: NodeId, role: Role, tag: CircuitTag, layer: Bytes) -> Result<(), ForwardFailure> {
        let context = &mut self.context;
        let relay = context
            .directory
            .find_relay(&peer)
            .filter(|relay| role == Role::Storage || context.can_share_circuit(relay))
            .ok_or(ForwardFailure::Unreachable)?;
        if !context.links.admit_request_bytes(layer.len(), context.now) {
            return Err(ForwardFailure::Overloaded);
        }
        let queue = match relay.class.direction {
            Direction::Send => &mut self.send_requests,
            Direction::Receive => &mut self.receive_requests,
        };
        let request = SealedRequest { role, peer: relay.index, tag, layer, received_at: context.now };
        queue.push(request).map_err(|_| ForwardFailure::Overloaded)
    }

    /// Serves one batch from each request queue.
    fn serve_requests(&mut self) {
        let context = &mut self.context;
        let mut storage_requests = Vec::new();
        for (direction, queue) in
            [(Direction::Send, &mut self.send_requests), (Direction::Receive, &mut self.receive_requests)]
        {
            context.admission.record_request_delay(direction, queue.get_standing_delay(BATCH_LENGTH, context.now));
            let mut served_count = 0;
            while served_count < BATCH_LENGTH
                && let Some(request) = queue.pop(context.now)
            {
                served_count += usize::from(request.is_ok());
                match request {
                    Ok(request) if request.role == Role::Middle => self.middle.forward_request(context, &request),
                    Ok(request) => storage_requests.push(request),
                    Err(request) => refuse_late_request(context, &request),
                }
            }
        }
        self.mailboxes.serve_batch(context, &storage_requests);
        self.mailboxes.send_delayed_responses(context);
        self.middle.flush_replies(context);
        context.links.drain_closed_links().for_each(|link| self.guard.remove_client(link));
    }
}

/// Waits for the input of the links. They have their own limits, so Tokio's budget does not apply.
fn receive_events(context: &mut RelayContext, events: &mut Vec<LinkEvent>) -> impl Future<Output = ()> {
    unconstrained(poll_fn(|task| context.links.poll_events(task, &context.directory, events)))
}

/// Returns the refusal of `cell`, if it is a request between relays.
fn refuse_as_unreachable(metrics: &Metrics, cell: Cell) -> Option<Cell> {
    let (role, tag) = match cell {
        Cell::ToMiddle { tag, .. } => (Role::Middle, tag),
        Cell::ToDestination { tag, .. } => (Role::Storage, tag),
        _ => return None,
    };
    metrics.count_refusal(ForwardFailure::Unreachable);
    Some(role.build_response(tag, Err(ForwardFailure::Unreachable)))
}

fn refuse_late_request(context: &mut RelayContext, request: &SealedRequest) {
    context.metrics.count_refusal(ForwardFailure::Overloaded);
    if let Some(peer) = context.directory.get_relay(request.peer).map(|relay| relay.node.id) {
        context.send_response(&peer, &request.role.build_response(request.tag, Err(ForwardFailure::Overloaded)));
    }
}
