//! The failure detector's part in a chain, whose relays do not respond to the one that sent them their request.

use gullwing_protocol::signature::NodeId;

use super::Links;
use super::peer::Peer;

impl Links {
    /// Returns whether `node` may be down, so that a middle starts no chain through it.
    pub(crate) fn is_suspected(&self, node: &NodeId) -> bool {
        self.peers.get_peer(node).is_some_and(Peer::is_suspected)
    }

    /// Returns whether a chain may be sent to `node`. Unless that is already suspected, no response is awaited.
    pub(crate) fn admit_chain(&mut self, node: &NodeId) -> bool {
        !self.is_suspected(node) || self.peers.update_peer(*node, Peer::admit_request)
    }
}
