//! The nodes that have a link, owe a response or have failed.

use std::time::Duration;

use gullwing_protocol::signature::NodeId;
use hashlink::linked_hash_map::{Entry, LinkedHashMap};
use rand::Rng;
use tokio::time::Instant;

use super::LinkId;
use super::peer::{Peer, PeerAction, Timeouts};

#[derive(Default)]
pub(super) struct PeerTable {
    /// In order of insertion, which a simulation reproduces.
    peers: LinkedHashMap<NodeId, Peer>,
    /// The peers that have a running timeout.
    timeout_count: usize,
    /// Whether a peer was silent at the last tick. The relay's status then lists it until the next.
    had_silent_peer: bool,
}

impl PeerTable {
    pub(super) fn len(&self) -> usize {
        self.peers.len()
    }

    pub(super) fn get_link(&self, node: &NodeId) -> Option<LinkId> {
        self.peers.get(node)?.link
    }

    pub(super) fn get_peer(&self, node: &NodeId) -> Option<&Peer> {
        self.peers.get(node)
    }

    pub(super) fn list_silent_peers(&self) -> impl Iterator<Item = &NodeId> {
        self.peers.iter().filter(|(_, peer)| peer.is_silent()).map(|(node, _)| node)
    }

    /// Calls `update` with the entry of `node`, which is created if needed.
    pub(super) fn update_peer<T>(&mut self, node: NodeId, update: impl FnOnce(&mut Peer) -> T) -> T {
        let peer = match self.peers.entry(node) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Peer::default()),
        };
        self.timeout_count -= usize::from(!peer.is_idle());
        let result = update(peer);
        self.timeout_count += usize::from(!peer.is_idle());
        result
    }

    /// Records a cell in a datagram from `node`, which needs no entry for that.
    pub(super) fn record_datagram(&mut self, node: NodeId) {
        if self.peers.contains_key(&node) {
            self.update_peer(node, |peer| peer.record_activity(None));
        }
    }

    pub(super) fn remove_peer(&mut self, node: &NodeId) {
        self.timeout_count -= usize::from(self.peers.remove(node).is_some_and(|peer| !peer.is_idle()));
    }

    pub(super) fn needs_ticks(&self) -> bool {
        self.timeout_count > 0 || self.had_silent_peer
    }

    /// Returns the nodes that need an action, each with its link. `get_timeouts` is told whether a node is one of several
    /// that have fallen silent since `last_response_time`, which a queue explains better than their failure does.
    ///
    /// A queue keeps delivering late packets. If none has arrived since `last_arrival_time`, UDP may be blocked, so the
    /// first node that has fallen silent since then keeps its usual timeouts, and its link shows which it is.
    pub(super) fn handle_tick(
        &mut self,
        tick: (Instant, Duration),
        [last_response_time, last_arrival_time]: [Instant; 2],
        get_timeouts: impl Fn(&NodeId, bool) -> Timeouts,
        rng: &mut impl Rng,
    ) -> Vec<(NodeId, Option<LinkId>, PeerAction)> {
        let mut actions = Vec::new();
        (self.timeout_count, self.had_silent_peer) = (0, false);
        let list_silences = |time| {
            let starts = self.peers.iter().filter_map(|(&node, peer)| Some((peer.get_silence_start()?, node)));
            starts.filter(move |&(start, _)| start > time)
        };
        let has_shared_silence = list_silences(last_response_time).nth(1).is_some();
        let first_silent_node = list_silences(last_arrival_time).min().map(|(_, node)| node);
        for (&node, peer) in &mut self.peers {
            let is_shared = has_shared_silence
                && peer.get_silence_start() > Some(last_response_time)
                && Some(node) != first_silent_node;
            actions.extend(
                peer.handle_tick(tick, || get_timeouts(&node, is_shared), rng).map(|action| (node, peer.link, action)),
            );
            self.timeout_count += usize::from(!peer.is_idle());
            self.had_silent_peer |= peer.is_silent();
        }
        actions
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::links::peer::tests::{TICK, build_timeouts};

    fn run_tick(table: &mut PeerTable) {
        table.handle_tick(
            (Instant::now() + TICK, TICK),
            [Instant::now(); 2],
            |_, _| build_timeouts(),
            &mut rand::rng(),
        );
    }

    const NODES: [NodeId; 2] = [NodeId([1; 32]), NodeId([2; 32])];

    #[test]
    fn needs_ticks_until_every_peer_has_responded() {
        let mut table = PeerTable::default();
        [0, 1, 1].into_iter().for_each(|index| assert!(table.update_peer(NODES[index], Peer::admit_request)));
        run_tick(&mut table);
        let results = [0, 0, 1].map(|index| {
            table.record_datagram(NODES[index]);
            table.needs_ticks()
        });
        assert_eq!(results, [true, true, false]);
    }

    #[test]
    fn a_silence_is_shared_only_by_several_peers_without_a_later_response() {
        let (mut table, start) = (PeerTable::default(), Instant::now() - TICK);
        for (node, last_response_time, expected) in [(0, start, false), (1, start, true), (1, start + 9 * TICK, false)]
        {
            table.update_peer(NODES[node], Peer::admit_request);
            let get_timeouts = |_: &NodeId, is_shared| {
                assert_eq!(is_shared, expected);
                build_timeouts()
            };
            table.handle_tick(
                (Instant::now(), TICK),
                [last_response_time, Instant::now()],
                get_timeouts,
                &mut rand::rng(),
            );
        }
    }

    #[test]
    fn needs_one_tick_after_a_silent_peer_responds() {
        let mut table = PeerTable::default();
        table.update_peer(NODES[0], Peer::admit_request);
        while table.list_silent_peers().count() == 0 {
            run_tick(&mut table);
        }
        table.record_datagram(NODES[0]);
        assert!(table.needs_ticks());
        run_tick(&mut table);
        assert!(!table.needs_ticks());
    }
}
