//! The output of all links and datagram sessions.
//!
//! Sending never waits: a cell is queued, or refused at once. The cells of one iteration of the event loop are then
//! written together, so a busy relay sends several in each packet.

use std::task::Poll;

use bytes::Bytes;
use gullwing_protocol::directory::{Direction, DirectoryView, NodeDescriptor, RelayEntry};
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::traffic_budget::Retry;
use gullwing_transport::cell::{Cell, ForwardFailure, MAX_CELL_LENGTH};
use gullwing_transport::datagram::{DatagramEndpoint, Delivery, MAX_WINDOW_PACKET_COUNT};
use gullwing_transport::onion::COMPACT_FRAGMENT_RESPONSE_LENGTH;
use tokio::time::Instant;

use super::connection::{Connection, ConnectionState, RESERVED_CELL_COUNT};
use super::peer::Peer;
use super::{LinkId, Links, find_node};

/// Cells in one link's send queue. Further cells are refused.
const SEND_QUEUE_LENGTH: usize = 4096;
/// Cells in all send queues beyond their reserves, about 45 MB.
const SHARED_CELL_COUNT: usize = 32_768;
/// The lists of staged frames that are kept between batches, at most 0.5 MB.
const MAX_SPARE_LIST_COUNT: usize = 256;

/// A user waits for each cell of a send. Empty polls are many and can wait, so they get no extra packets.
fn select_delivery(cell: &Cell, direction: Direction) -> Delivery {
    match cell {
        Cell::Peer(_) | Cell::ToChain { .. } => Delivery::BestEffort,
        _ if direction == Direction::Send => Delivery::Urgent,
        Cell::FromMiddle { layer: Ok(layer), .. } | Cell::FromDestination { layer: Ok(layer), .. }
            if layer.len() >= COMPACT_FRAGMENT_RESPONSE_LENGTH =>
        {
            Delivery::Retransmitted
        }
        _ => Delivery::BestEffort,
    }
}

impl Links {
    /// Sends `cell` to `node`, and expects some cell in return.
    pub(crate) fn send_request(&mut self, node: &NodeDescriptor, cell: Cell) -> Result<(), ForwardFailure> {
        if !self.peers.update_peer(node.id, Peer::admit_request) {
            return Err(ForwardFailure::Unreachable);
        }
        let delivery = select_delivery(&cell, self.direction);
        self.send_to_node(node, cell, delivery)
    }

    /// Sends `cell` to the relay `node`, or drops it.
    pub(crate) fn send_response(&mut self, node: &NodeId, directory: &DirectoryView, cell: Cell) {
        let send_cell = |relay: &RelayEntry| {
            let delivery = select_delivery(&cell, relay.class.direction);
            self.send_to_node(&relay.node, cell, delivery)
        };
        if directory.find_relay(node).map(send_cell) != Some(Ok(())) {
            self.metrics.dropped_cells.inc();
        }
    }

    /// Sends a replication message to `node`. One that follows a message from `node` is probably a response, so it
    /// expects none. If it is a request and is lost, its retransmission does.
    pub(crate) fn send_replication(&mut self, node: &NodeDescriptor, message: Bytes) -> Result<(), ForwardFailure> {
        let cell = Cell::Peer(message);
        if self.replicating_peers.contains_key(&node.id) {
            self.send_to_node(node, cell, Delivery::BestEffort)
        } else {
            self.send_request(node, cell)
        }
    }

    /// A session copies a frame at once. A link's queue can keep one for long, so that frame has its own buffer.
    fn encode_for_link(&mut self, id: LinkId, cell: &Cell) -> Bytes {
        if id.to_session().is_some() { self.frame_arena.encode_cell(cell) } else { cell.encode() }
    }

    /// Sends `cell` on link `id`, or drops it.
    pub(crate) fn send_on_link(&mut self, id: LinkId, cell: Cell) {
        self.send_cell(id, &cell, false);
    }

    /// Like [`Self::send_on_link`], but in a session `cell` waits for the response to a request, or for its acknowledgement.
    pub(crate) fn send_with_response(&mut self, id: LinkId, cell: Cell) {
        self.send_cell(id, &cell, true);
    }

    fn send_cell(&mut self, id: LinkId, cell: &Cell, is_corked: bool) {
        let frame = self.encode_for_link(id, cell);
        let length = frame.len();
        self.entries.get_mut(&id).into_iter().for_each(|entry| entry.client_bandwidth.spend_tokens(length));
        let result = match self.datagrams.as_mut().zip(id.to_session()).filter(|_| is_corked) {
            Some((endpoint, session)) => endpoint.try_send_corked(session, &frame).then_some(()),
            None => self.enqueue_frame(id, frame).ok(),
        };
        match result {
            Some(()) => self.record_sent_bytes(length),
            None => _ = self.metrics.dropped_cells.inc(),
        }
    }

    /// Makes the client on link `id` acknowledge the further responses to its last request.
    pub(crate) fn end_response_flight(&mut self, id: LinkId) {
        if let Some((endpoint, session)) = self.datagrams.as_mut().zip(id.to_session()) {
            endpoint.end_response_flight(session);
        }
    }

    /// Sends `cell` to the client on link `id`, which has exceeded a limit, or drops it. A client can cause any number
    /// of such cells, so together they get a small share of the bandwidth limit.
    pub(crate) fn send_refusal(&mut self, id: LinkId, cell: Cell, now: Instant) {
        if self.refusal_bandwidth.try_spend_tokens(0, now) {
            self.refusal_bandwidth.spend_tokens(cell.encode().len());
            self.send_on_link(id, cell);
        } else {
            self.metrics.dropped_cells.inc();
        }
    }

    /// Sends `status` on link `id`. Without it the relay appears to be down, so a client that probes at the usual rate
    /// loses one only if such statuses alone fill the bandwidth limit, and a node only beyond its own share.
    pub(crate) fn send_status(&mut self, id: LinkId, status: Cell, is_node: bool, now: Instant) {
        let bandwidth = &mut self.status_bandwidth;
        let is_admitted = self.entries.get_mut(&id).is_some_and(|entry| {
            entry.client_bandwidth.try_spend_tokens(0, now)
                && (is_node
                    || (bandwidth.try_spend_tokens(0, now)
                        && (entry.probe_budget.try_spend_tokens(1, now) || bandwidth.is_half_full())
                        && bandwidth.try_spend_tokens(status.encode().len(), now)))
        });
        if is_admitted { self.send_on_link(id, status) } else { self.send_refusal(id, status, now) }
    }

    /// Returns the number of further cells that the send queue for `node` and the bandwidth limit can take.
    pub(crate) fn get_queue_capacity(&self, node: &NodeId) -> usize {
        let queue_length = self.get_connection(node).map_or(0, |connection| connection.queue.len());
        (SEND_QUEUE_LENGTH - queue_length)
            .min(SHARED_CELL_COUNT - self.shared_cell_count)
            .min(self.bandwidth.count_tokens() / MAX_CELL_LENGTH)
    }

    fn get_connection(&self, node: &NodeId) -> Option<&Connection> {
        Some(&self.entries.get(&self.peers.get_link(node)?)?.connection)
    }

    fn record_sent_bytes(&mut self, length: usize) {
        self.charge_bytes(length);
        self.metrics.sent_bytes.inc_by(length as u64);
    }

    /// Stages `cell` for the choice between datagrams and the link. A burst goes to the link, and later cells do
    /// not overtake it.
    pub(super) fn send_to_node(
        &mut self,
        node: &NodeDescriptor,
        cell: Cell,
        delivery: Delivery,
    ) -> Result<(), ForwardFailure> {
        let frame = self.frame_arena.encode_cell(&cell);
        let length = frame.len();
        if self.staged_frames.get(&node.id).is_some_and(|(frames, _)| frames.len() >= MAX_WINDOW_PACKET_COUNT) {
            let (frames, _) = self.staged_frames.remove(&node.id).unwrap_or_default();
            self.move_to_link(node, &frames);
        }
        if self.get_connection(&node.id).is_some_and(Connection::is_backlogged) {
            let id = self.get_or_open_link(node)?;
            self.enqueue_frame(id, cell.encode())?;
        } else {
            let create_list = || (self.spare_frame_lists.pop().unwrap_or_default(), delivery);
            let (frames, staged_delivery) = self.staged_frames.entry(node.id).or_insert_with(create_list);
            frames.push(frame);
            *staged_delivery = delivery.max(*staged_delivery);
        }
        self.record_sent_bytes(length);
        Ok(())
    }

    pub(super) fn stage_returned_frames(&mut self) {
        while let Some(node) = self.datagrams.as_mut().and_then(DatagramEndpoint::pop_connected_peer) {
            self.cancel_dial(node);
        }
        let returned_frames = self.datagrams.iter_mut().flat_map(DatagramEndpoint::take_returned_frames);
        for (node, frames) in returned_frames.filter(|(_, frames)| !frames.is_empty()) {
            self.staged_frames.entry(node).or_default().0.extend(frames);
        }
    }

    fn get_or_open_link(&mut self, node: &NodeDescriptor) -> Result<LinkId, ForwardFailure> {
        if let Some(id) = self.peers.get_link(&node.id) {
            return Ok(id);
        }
        let is_admitted = self.peers.update_peer(node.id, Peer::admit_request);
        is_admitted.then(|| self.open_link(node, Retry::CellDial)).flatten().ok_or(ForwardFailure::Unreachable)
    }

    fn move_to_link(&mut self, node: &NodeDescriptor, frames: &[Bytes]) {
        let link = self.get_or_open_link(node);
        for frame in frames {
            if link.and_then(|id| self.enqueue_frame(id, Bytes::copy_from_slice(frame))).is_err() {
                self.metrics.dropped_cells.inc();
            }
        }
    }

    fn enqueue_frame(&mut self, id: LinkId, frame: Bytes) -> Result<(), ForwardFailure> {
        if let Some((endpoint, session)) = self.datagrams.as_mut().zip(id.to_session()) {
            return endpoint.try_send_to_client(session, &frame).then_some(()).ok_or(ForwardFailure::Overloaded);
        }
        let connection = &mut self.entries.get_mut(&id).ok_or(ForwardFailure::Unreachable)?.connection;
        if matches!(connection.state, ConnectionState::Failed) {
            return Err(ForwardFailure::Unreachable);
        }
        let is_shared = connection.queue.len() >= RESERVED_CELL_COUNT;
        if connection.queue.len() >= SEND_QUEUE_LENGTH || (is_shared && self.shared_cell_count >= SHARED_CELL_COUNT) {
            return Err(ForwardFailure::Overloaded);
        }
        if connection.queue.is_empty() {
            self.unflushed_links.push(id);
        }
        connection.queue.push_back(frame);
        self.shared_cell_count += usize::from(is_shared);
        Ok(())
    }

    /// Calls `update`, which may take cells from the queue of link `id`.
    pub(super) fn update_connection(&mut self, id: LinkId, update: impl FnOnce(&mut Connection)) {
        if let Some(entry) = self.entries.get_mut(&id) {
            self.shared_cell_count -= entry.connection.count_shared_cells();
            update(&mut entry.connection);
            self.shared_cell_count += entry.connection.count_shared_cells();
        }
    }

    /// Returns false if `frames` need a link.
    pub(super) fn try_send_datagrams(
        &mut self,
        relay: &RelayEntry,
        frames: &[Bytes],
        delivery: Delivery,
        has_open_link: bool,
        now: Instant,
    ) -> bool {
        let is_deferrable = self.is_session_deferrable(relay);
        self.datagrams.as_mut().is_some_and(|endpoint| {
            endpoint.set_sessions_deferrable(is_deferrable);
            endpoint.try_send(&relay.node, frames, delivery, has_open_link, now)
        })
    }

    /// Writes the cells that were sent since the last call.
    pub(crate) fn flush_cells(&mut self, directory: &DirectoryView, now: Instant) {
        self.stage_returned_frames();
        while let Some((id, (mut frames, delivery))) = self.staged_frames.pop_first() {
            let is_open = self.get_connection(&id).is_some_and(|link| matches!(link.state, ConnectionState::Open(_)));
            if directory
                .find_relay(&id)
                .is_some_and(|relay| self.try_send_datagrams(relay, &frames, delivery, is_open, now))
            {
                self.metrics.datagram_cells.inc_by(frames.len() as u64);
            } else if let Some(node) = find_node(directory, &id) {
                self.move_to_link(node, &frames);
            }
            frames.clear();
            if self.spare_frame_lists.len() < MAX_SPARE_LIST_COUNT {
                self.spare_frame_lists.push(frames);
            }
        }
        while let Some(id) = self.unflushed_links.pop() {
            self.update_connection(id, Connection::write_frames);
        }
        self.datagrams.iter_mut().for_each(|endpoint| endpoint.flush(now));
    }

    /// Returns when [`Self::flush_cells`] must next be called if nothing arrives.
    pub(crate) fn get_flush_deadline(&self) -> Option<Instant> {
        self.datagrams.as_ref()?.get_deadline()
    }

    /// Closes the link with the longest queue if the shared budget is nearly spent. Peers that request pages and
    /// never read them would otherwise keep it.
    pub(super) fn close_stalled_link(&mut self) {
        if SHARED_CELL_COUNT - self.shared_cell_count < SEND_QUEUE_LENGTH
            && let Some((&id, _)) = self.entries.iter().max_by_key(|(_, entry)| entry.connection.queue.len())
        {
            self.close_link(id);
        }
    }

    /// Stops listening, and closes the links once their queued cells are written. Input is discarded meanwhile.
    pub(crate) async fn flush_and_close(mut self, directory: &DirectoryView) {
        self.listener.abort();
        std::future::poll_fn(|context| {
            self.flush_cells(directory, Instant::now());
            if self.poll_events(context, directory, &mut Vec::new()).is_ready() {
                context.waker().wake_by_ref();
            }
            let has_unsent_cells = self.entries.values().any(|entry| entry.connection.has_unsent_cells())
                || self.datagrams.as_ref().is_some_and(DatagramEndpoint::has_unsent_client_frames);
            if has_unsent_cells { Poll::Pending } else { Poll::Ready(()) }
        })
        .await;
        while let Some((&id, _)) = self.entries.front() {
            self.remove_entry(id);
        }
        self.flush_cells(directory, Instant::now());
    }
}
