//! The input of all links and datagram sessions.

use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use futures::StreamExt as _;
use futures::stream::BoxStream;
use gullwing_protocol::directory::{DirectoryView, OnionKey};
use gullwing_protocol::signature::NodeId;
use gullwing_transport::cell::Cell;
use gullwing_transport::datagram::ClientEvent;
use gullwing_transport::link::Link;
use tokio::sync::mpsc;

use super::connection::{Connection, ConnectionState};
use super::{LinkId, Links};

/// The events after which one poll stops reading links, about 6 MB. The rest waits in the kernel.
const MAX_EVENT_COUNT: usize = 4096;
/// The datagrams that one poll reads. If hellos waited longer than TCP connections, clients would send both.
const MAX_DATAGRAM_COUNT: usize = 2048;

/// Input for the event loop.
pub(crate) enum LinkEvent {
    /// The handshake of an outgoing link has succeeded.
    Connected(LinkId),
    /// A frame has arrived on a link.
    Received(LinkId, Bytes),
    /// A cell of this encoded length has arrived in a relay's datagram.
    Datagram(NodeId, Cell, usize),
    /// An outgoing link could not be opened. Contains the frames that were queued for it.
    ConnectFailed(LinkId, Vec<Bytes>),
    /// An established link has ended.
    Closed(LinkId),
}

impl Links {
    /// Appends what has arrived to `events`. Ready if there are events, or if [`Self::flush_cells`] may have work. A
    /// datagram without cells can cause that: a probe needs a response, and an acknowledgement opens a window.
    pub(crate) fn poll_events(
        &mut self,
        context: &mut Context<'_>,
        directory: &DirectoryView,
        events: &mut Vec<LinkEvent>,
    ) -> Poll<()> {
        let has_datagram = self.poll_datagrams(context, directory, events);
        self.ready_links.task.register(context.waker());
        let max_event_count = events.len() + MAX_EVENT_COUNT;
        for _ in 0..self.ready_links.len() {
            if events.len() < max_event_count
                && let Some(id) = self.ready_links.pop_link()
            {
                match id {
                    LinkId::LISTENER => self.insert_accepted_links(),
                    _ => self.update_connection(id, |connection| connection.poll_events(id, events)),
                }
            }
        }
        let is_ready = has_datagram || !events.is_empty() || !self.staged_frames.is_empty() || self.has_unread_input();
        if is_ready { Poll::Ready(()) } else { Poll::Pending }
    }

    /// Returns whether [`Self::poll_events`] has stopped at one of its limits, or a link has become ready since.
    pub(crate) fn has_unread_input(&self) -> bool {
        self.has_unread_datagrams || self.ready_links.len() > 0
    }

    fn insert_accepted_links(&mut self) {
        while let Poll::Ready(Some(link)) =
            self.accepted_links.poll_recv(&mut Context::from_waker(&self.listener_waker))
        {
            self.insert_link(link.peer, ConnectionState::Open(link));
        }
    }

    /// Returns whether a datagram has arrived.
    fn poll_datagrams(
        &mut self,
        context: &mut Context<'_>,
        directory: &DirectoryView,
        events: &mut Vec<LinkEvent>,
    ) -> bool {
        let Some(endpoint) = &mut self.datagrams else { return false };
        let is_relay =
            |id: &NodeId, key: &OnionKey| directory.find_relay(id).is_some_and(|relay| relay.node.onion_key == *key);
        let mut add_event = |peer, cell, length| events.push(LinkEvent::Datagram(peer, cell, length));
        let datagram_count = (0..MAX_DATAGRAM_COUNT)
            .take_while(|_| endpoint.poll_receive(context, is_relay, &mut add_event).is_ready())
            .count();
        self.has_unread_datagrams = datagram_count == MAX_DATAGRAM_COUNT;
        for node in endpoint.drain_responsive_peers() {
            self.peers.record_datagram(node);
        }
        for (session, event) in endpoint.drain_client_events().collect::<Vec<_>>() {
            let id = LinkId::from_session(session);
            match event {
                ClientEvent::Opened => {
                    self.metrics.datagram_connections.inc();
                    self.insert_entry(id, None, Connection::new(ConnectionState::Session, Waker::noop().clone()));
                }
                ClientEvent::Received(frame) => events.push(LinkEvent::Received(id, frame)),
                ClientEvent::Closed => events.push(LinkEvent::Closed(id)),
            }
        }
        self.stage_returned_frames();
        datagram_count > 0
    }
}

/// Runs the handshakes of `incoming`, and passes each link to the table.
pub(super) async fn accept_links(mut incoming: BoxStream<'static, Link>, links: mpsc::Sender<Link>) {
    while let Some(link) = incoming.next().await
        && links.send(link).await.is_ok()
    {}
}
