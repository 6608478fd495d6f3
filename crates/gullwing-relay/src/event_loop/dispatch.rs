//! Passes each received cell to its role, directly or through a request queue.

use bytes::Bytes;
use gullwing_protocol::directory::{Direction, RelayIndex};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::NodeId;
use gullwing_transport::cell::{Cell, Chain, CircuitTag, Destination, ForwardFailure, MAX_CHUNK_LENGTH, ResponseEntry};

use super::EventLoop;
use crate::chain::{forward_chain, is_chain_admissible, send_to_middle};
use crate::context::RelayContext;
use crate::cpu_priority::CpuPriority;
use crate::directory_server::{MAX_CHUNKS_PER_REQUEST, build_page_chunks, send_chunks};
use crate::links::{LinkEvent, LinkId};
use crate::metrics::Metrics;
use crate::request_queue::{Role, SealedRequest};

/// Requests taken from each queue per iteration. It bounds an iteration to about 20 ms.
const BATCH_LENGTH: usize = 128;
/// The same for recipients' requests at a guard that refuses connections. A hello waits for the whole iteration, and
/// its client sends further hellos unless the refusal arrives within its hedge timeout.
const REFUSING_BATCH_LENGTH: usize = 16;
/// The same at a relay that stores sends. A put waits for about four iterations, from its arrival to its response.
const STORING_BATCH_LENGTH: usize = 32;

impl EventLoop {
    pub(super) fn handle_link_event(&mut self, event: LinkEvent) {
        let RelayContext { directory, links, now, .. } = &mut self.context;
        match event {
            LinkEvent::Connected(link) => _ = links.record_activity(link, directory, *now),
            LinkEvent::Received(link, frame) => self.handle_frame(link, frame),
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
            if let Cell::ToChain { tag, chain, .. } = &cell {
                forward_chain(&mut self.context, *tag, chain.clone());
            }
            if let Some(refusal) = refuse_as_unreachable(&self.context.metrics, cell) {
                self.handle_response(peer, refusal);
            }
        }
    }

    fn handle_frame(&mut self, link: LinkId, frame: Bytes) {
        let RelayContext { directory, links, now, metrics, revocations, .. } = &mut self.context;
        let peer = links.record_activity(link, directory, *now);
        let length = frame.len();
        metrics.count_received_cell(length);
        match (Cell::from_frame(frame), peer) {
            (Ok(Cell::ToGuard { tag, middle, layer }), _) => self.handle_client_request(link, tag, middle, layer),
            (Ok(Cell::StatusRequest), _) => {
                // A relay that probes on a link has missed a response, so the datagrams to it may be lost.
                peer.inspect(|peer| links.suspend_sessions(peer));
                self.send_status(link, peer);
            }
            (Ok(Cell::DirectoryRequest { since, first_chunk_index }), _) => {
                if links.admit_client_request(link, MAX_CHUNKS_PER_REQUEST, length, *now) {
                    let chunks = self.guard.directory_server.build_chunks(directory, since, first_chunk_index);
                    send_chunks(links, link, chunks);
                }
            }
            (Ok(Cell::DirectorySubscription { since }), _) => {
                if links.admit_client_request(link, 1, length, *now) {
                    self.guard.directory_server.add_subscriber(&mut self.context, link, since);
                }
            }
            (Ok(Cell::PageRequest { request_id, query, length: page_length, first_chunk_index }), _) => {
                if links.admit_client_request(link, MAX_CHUNKS_PER_REQUEST, length, *now) {
                    let page = directory.directory().encode_page(query, page_length.into());
                    let chunks = build_page_chunks(request_id, directory.version(), page, first_chunk_index);
                    chunks.for_each(|cell| links.send_on_link(link, cell));
                }
            }
            (Ok(Cell::SegmentRequest { request_id, query, first_chunk_index }), _) => {
                if links.admit_client_request(link, MAX_CHUNKS_PER_REQUEST, length, *now) {
                    // A segment is the same in every directory version.
                    let page = encode_value(&revocations.get_segment(query));
                    send_chunks(links, link, build_page_chunks(request_id, 1, page, first_chunk_index));
                }
            }
            (Ok(Cell::SuffixRequest), _) => {
                if links.admit_client_request(link, 1, length, *now) {
                    links.send_on_link(link, Cell::Suffix(revocations.build_suffix(MAX_CHUNK_LENGTH)));
                }
            }
            (Ok(Cell::Padding(_)), None) if links.admit_client_cells(link, 1, *now) => links.charge_bytes(length),
            (Ok(cell), Some(peer)) => self.handle_node_cell(peer, cell, length),
            // A new relay sends a few such cells before this relay's directory lists it.
            (Ok(cell), None) if links.admit_client_cells(link, 1, *now) => {
                if let Some(refusal) = refuse_as_unreachable(metrics, cell) {
                    links.send_refusal(link, refusal, *now);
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
            Cell::ToMiddle { tag, layer } => self.admit_request(peer, Role::Middle, tag, layer, None),
            Cell::ToDestination { tag, layer } => self.admit_request(peer, Role::Storage, tag, layer, None),
            Cell::ToChain { tag, layer, chain } => self.admit_request(peer, Role::Storage, tag, layer, Some(chain)),
            Cell::StatusRequest => self.context.send_response(&peer, self.build_status(Some(peer))),
            cell => {
                self.context.links.charge_bytes(length);
                self.handle_response(peer, cell);
            }
        }
    }

    /// A relay gets the delay of its own direction's requests, so waiting polls make no guard refuse sends.
    fn build_status(&self, peer: Option<NodeId>) -> Cell {
        let mut status = self.context.status_source.build_status();
        let relay = peer.and_then(|peer| self.context.directory.find_relay(&peer));
        if let (Cell::Status { queueing_delay_ms, .. }, Some(relay)) = (&mut status, relay) {
            *queueing_delay_ms = self.context.admission.get_own_delay_ms(relay.class.direction);
        }
        status
    }

    fn send_status(&mut self, link: LinkId, peer: Option<NodeId>) {
        let now = self.context.now;
        if self.context.links.admit_client_cells(link, 1, now) {
            self.guard.directory_server.push_new_version(&mut self.context, link);
            let status = self.build_status(peer);
            self.context.links.send_status(link, status, peer.is_some(), now);
            self.guard.record_status(&self.context, link);
        }
    }

    fn handle_client_request(&mut self, link: LinkId, tag: CircuitTag, middle: RelayIndex, layer: Bytes) {
        let RelayContext { links, now, metrics, .. } = &mut self.context;
        if !links.admit_client_request(link, 1, layer.len(), *now) {
            metrics.count_refusal(ForwardFailure::Overloaded);
            links.send_refusal(link, Cell::FromGuard { tag, layer: Err(ForwardFailure::Overloaded) }, *now);
        } else if let Err(failure) = self.guard.forward_request(&mut self.context, link, tag, middle, layer) {
            self.context.metrics.count_refusal(failure);
            self.context.links.send_on_link(link, Cell::FromGuard { tag, layer: Err(failure) });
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
                self.middle.queue_response(tag, ResponseEntry { destination, layer }, self.context.now);
            }
            (Cell::FromChain { tag, responses }, Some(Destination::Relay(_))) => {
                self.middle.queue_chain_responses(tag, responses, self.context.now);
            }
            (Cell::Peer(bytes), Some(Destination::Relay(_))) => {
                self.context.links.record_replication(peer);
                let is_dropped = self.to_replication.try_send((peer, bytes)).is_err();
                self.context.metrics.dropped_cells.inc_by(is_dropped.into());
            }
            (Cell::Status { queueing_delay_ms, .. }, Some(Destination::Relay(index))) => {
                self.context.admission.record_peer_delay(index, queueing_delay_ms, self.context.now);
            }
            (Cell::FailureHint(relays), Some(Destination::Relay(index))) => {
                let own_class = self.context.get_own_entry().map(|entry| entry.class);
                if let Some(source) = directory.get_relay(index).filter(|source| Some(source.class) == own_class) {
                    self.context.links.handle_failure_hint(source, &relays, directory, self.context.now);
                }
            }
            _ => {}
        }
    }

    fn admit_request(&mut self, peer: NodeId, role: Role, tag: CircuitTag, layer: Bytes, chain: Option<Box<Chain>>) {
        let context = &mut self.context;
        let relay = context.directory.find_relay(&peer).filter(|relay| match &chain {
            Some(chain) => is_chain_admissible(context, relay, chain),
            None => role == Role::Storage || context.can_share_circuit(relay),
        });
        let Some(relay) = relay else {
            context.metrics.count_refusal(ForwardFailure::Unreachable);
            return context.send_response(&peer, role.build_response(tag, Err(ForwardFailure::Unreachable)));
        };
        let queue = match relay.class.direction {
            Direction::Send if chain.is_none() => &mut self.send_requests,
            _ => &mut self.receive_requests,
        };
        let request = SealedRequest { role, peer: relay.index, tag, layer, chain, received_at: context.now };
        let is_admitted = context.links.admit_request_bytes(request.layer.len(), context.now);
        if let Err(request) = if is_admitted { queue.push(request) } else { Err(request) } {
            refuse_request(context, request);
        }
    }

    /// Serves one batch from each request queue.
    pub(super) fn serve_requests(&mut self) {
        let context = &mut self.context;
        for (direction, queue) in
            [(Direction::Send, &mut self.send_requests), (Direction::Receive, &mut self.receive_requests)]
        {
            let batch_length = match direction {
                Direction::Receive if self.priority == CpuPriority::Normal => STORING_BATCH_LENGTH,
                Direction::Receive if context.admission.is_refusing_connections(context.now) => REFUSING_BATCH_LENGTH,
                _ => BATCH_LENGTH,
            };
            context.admission.record_request_delay(direction, queue.get_standing_delay(batch_length, context.now));
            let mut served_count = 0;
            while served_count < batch_length
                && let Some(request) = queue.pop(context.now)
            {
                served_count += usize::from(request.is_ok());
                match request {
                    Ok(request) if request.role == Role::Middle => self.middle.forward_request(context, &request),
                    Ok(request) => self.storage_requests.push(request),
                    Err(request) => refuse_request(context, request),
                }
            }
        }
        self.mailboxes.serve_batch(context, &mut self.storage_requests);
        self.mailboxes.send_delayed_responses(context);
        self.middle.flush_responses(context);
        context.links.drain_closed_links().for_each(|link| self.guard.remove_client(link));
    }
}

/// Returns the refusal of `cell`, if it is a request between relays.
fn refuse_as_unreachable(metrics: &Metrics, cell: Cell) -> Option<Cell> {
    let (role, tag) = match cell {
        Cell::ToMiddle { tag, .. } => (Role::Middle, tag),
        Cell::ToDestination { tag, .. } | Cell::ToChain { tag, .. } => (Role::Storage, tag),
        _ => return None,
    };
    metrics.count_refusal(ForwardFailure::Unreachable);
    Some(role.build_response(tag, Err(ForwardFailure::Unreachable)))
}

/// Refuses `request` for lack of capacity. The other relays of its chain are still asked.
fn refuse_request(context: &mut RelayContext, request: SealedRequest) {
    context.metrics.count_refusal(ForwardFailure::Overloaded);
    let refusal = request.role.build_response(request.tag, Err(ForwardFailure::Overloaded));
    if let Some(chain) = request.chain {
        // Another holder can provoke a refusal, and would make the client suspect this relay.
        if request.peer == chain.middle {
            send_to_middle(context, &chain, refusal);
        }
        forward_chain(context, request.tag, chain);
    } else if let Some(peer) = context.directory.get_relay(request.peer).map(|relay| relay.node.id) {
        context.send_response(&peer, refusal);
    }
}
