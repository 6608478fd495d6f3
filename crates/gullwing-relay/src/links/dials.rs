//! The end of the links that this relay has dialed.
//!
//! **Invariant: a relay keeps a socket only for a peer whose session cannot carry its cells.** A late or dead peer looks
//! like one without UDP, so some dials are unnecessary. The retry budget bounds their rate, and this module their duration.

use std::time::Duration;

use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::signature::NodeId;
use gullwing_transport::datagram::{DatagramEndpoint, Delivery, MIN_WINDOW_PACKET_COUNT};
use tokio::time::Instant;

use super::connection::ConnectionState;
use super::{LinkEntry, LinkId, Links};

/// For how long a link may take to open while no queue delays it. The failure detector decides when the next is dialed.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(8);
/// The multiple of the queueing delay that extends it. A link's handshake takes two round trips.
const CONNECT_DELAY_FACTOR: u32 = 4;
/// For how long a link may receive nothing while a session can replace it. Bursts that exceed the session's window reuse it.
const REDUNDANT_LINK_TIMEOUT: Duration = Duration::from_secs(30);
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct DialedLinks {
    /// Includes the links that were closed since the last sweep.
    ids: Vec<LinkId>,
    next_sweep_time: Option<Instant>,
}

impl DialedLinks {
    pub(super) fn add_link(&mut self, id: LinkId) {
        self.ids.push(id);
    }
}

impl Links {
    /// Closes link `id` without counting a failure of its peer.
    pub(super) fn abandon_link(&mut self, id: LinkId) {
        if let Some(node) = self.get_routed_peer(id) {
            self.peers.update_peer(node, |peer| peer.link = None);
        }
        self.remove_entry(id);
    }

    /// Moves the cells that wait for a link to `node` into its new or resumed session, unless they would fill that. The link needs at
    /// least one more round trip.
    pub(super) fn cancel_dial(&mut self, node: NodeId) {
        let Some(id) = self.peers.get_link(&node) else { return };
        let mut frames = None;
        self.update_connection(id, |connection| {
            let is_replaceable = matches!(connection.state, ConnectionState::Connecting(_))
                && connection.queue.len() <= MIN_WINDOW_PACKET_COUNT / 2;
            frames = is_replaceable.then(|| std::mem::take(&mut connection.queue));
        });
        if let Some(frames) = frames {
            self.abandon_link(id);
            self.staged_frames.entry(node).or_default().0.splice(..0, frames);
        }
    }

    /// Closes the dialed links that have not opened in time, or that a session has replaced.
    pub(super) fn close_unneeded_links(&mut self, directory: &DirectoryView, now: Instant) {
        if Some(now) < self.dialed_links.next_sweep_time {
            return;
        }
        let mut ids = std::mem::take(&mut self.dialed_links.ids);
        ids.retain(|&id| {
            self.close_link_if_unneeded(id, directory, now);
            self.entries.contains_key(&id)
        });
        self.dialed_links = DialedLinks { ids, next_sweep_time: Some(now + SWEEP_INTERVAL) };
    }

    /// Only the dialing end can tell: its firewall may admit its own sessions, and drop the peer's hellos.
    fn close_link_if_unneeded(&mut self, id: LinkId, directory: &DirectoryView, now: Instant) {
        let Some(LinkEntry { peer, connection, received_at, .. }) = self.entries.get(&id) else { return };
        let (endpoint, idle_time) = (self.datagrams.as_ref(), now - *received_at);
        if matches!(connection.state, ConnectionState::Connecting(_)) {
            let extension = endpoint.map_or(Duration::ZERO, DatagramEndpoint::get_timeout_extension);
            if idle_time >= CONNECT_TIMEOUT + CONNECT_DELAY_FACTOR * self.queueing_delay.max(extension) {
                self.abandon_link(id);
            }
        } else if idle_time >= REDUNDANT_LINK_TIMEOUT
            && !connection.has_unsent_cells()
            && let Some((endpoint, relay)) = endpoint.zip(peer.and_then(|node| directory.find_relay(&node)))
        {
            if endpoint.has_usable_session(&relay.node.id, now) {
                self.abandon_link(id);
            } else if self.queueing_delay.is_zero() {
                // No cell starts the handshake of an idle pair. It has the backoff and the budget of any other.
                self.try_send_datagrams(relay, &[], Delivery::BestEffort, true, now);
            }
        }
    }
}
