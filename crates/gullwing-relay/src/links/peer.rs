//! Failure detection for one relay or issuer.
//!
//! Timeouts count ticks of [`super::TICK_INTERVAL`] and not elapsed time, so a relay that was itself paused does
//! not blame its peers.

use super::LinkId;

/// Ticks without an answer before the link is probed.
const PROBE_TICKS: u32 = 3;
/// Ticks without an answer to datagrams before a link is opened.
const DATAGRAM_TIMEOUT_TICKS: u32 = 5;
/// Ticks without an answer before requests are refused, so that clients use another path at once.
const UNREACHABLE_TICKS: u32 = 6;
/// Ticks without an answer before a link, or the attempt to open one, is abandoned.
const LINK_TIMEOUT_TICKS: u32 = 20;
/// A link's handshake takes this many round trips, and a session's takes one.
const LINK_ROUND_TRIP_COUNT: u32 = 2;
/// The longest delay after a refused connection. It also delays the first request to a restarted peer.
const MAX_BACKOFF_TICKS: u32 = 3;
/// Ticks after the last request for which a failure is remembered. It exceeds the time in which the directory
/// marks a silent relay inactive.
const DEMAND_TICKS: u32 = 480;

/// What a tick requires of the link table.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum PeerAction {
    /// Send a status request.
    Probe,
    /// Open a link, in place of the current one or of datagrams.
    Reconnect,
    /// Close the link, if there is one, and forget the peer.
    Remove,
}

/// The reachability of one node.
#[derive(Debug, Default)]
pub(super) struct Peer {
    /// The link for outgoing cells: the one that last received a cell, or the one that is being opened.
    pub(super) link: Option<LinkId>,
    /// Ticks since the oldest request after which nothing has arrived.
    silent_ticks: Option<u32>,
    /// The value of `silent_ticks` at the last timeout of a link.
    link_timeout_tick: u32,
    demand_ticks: u32,
    backoff_ticks: u32,
    failure_count: u32,
}

impl Peer {
    /// Records a request and returns whether it may be sent.
    pub(super) fn admit_request(&mut self) -> bool {
        self.demand_ticks = DEMAND_TICKS;
        self.backoff_ticks == 0 && *self.silent_ticks.get_or_insert(0) < UNREACHABLE_TICKS
    }

    /// Returns whether a probe is unanswered after a tick, or the peer has refused a new connection.
    pub(super) fn is_silent(&self) -> bool {
        self.silent_ticks.is_some_and(|ticks| ticks > PROBE_TICKS) || self.failure_count > 1
    }

    /// Returns whether no timeout is running.
    pub(super) fn is_idle(&self) -> bool {
        self.silent_ticks.is_none() && self.demand_ticks == 0 && self.backoff_ticks == 0
    }

    /// Records a handshake or cell from the peer on `link`, or in a datagram.
    pub(super) fn record_activity(&mut self, link: Option<LinkId>) {
        *self = Self { link: link.or(self.link), ..Self::default() };
    }

    /// Records that the link was refused or closed. The next attempt fails just as quickly, so it is made on demand.
    pub(super) fn record_disconnection(&mut self) {
        self.link = None;
        (self.silent_ticks, self.link_timeout_tick) = (None, 0);
        self.backoff_ticks = self.failure_count.min(MAX_BACKOFF_TICKS);
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// `extension_ticks` lengthens the wait for each round trip, while the handshakes with other peers are slow too.
    pub(super) fn handle_tick(&mut self, extension_ticks: u32) -> Option<PeerAction> {
        self.demand_ticks = self.demand_ticks.saturating_sub(1);
        self.backoff_ticks = self.backoff_ticks.saturating_sub(1);
        let datagram_timeout_ticks = DATAGRAM_TIMEOUT_TICKS + extension_ticks;
        let Some(silent_ticks) = &mut self.silent_ticks else {
            return (self.link.is_none() && self.demand_ticks == 0).then_some(PeerAction::Remove);
        };
        *silent_ticks += 1;
        let timeout_ticks = LINK_TIMEOUT_TICKS + LINK_ROUND_TRIP_COUNT * extension_ticks;
        let has_link_timed_out = *silent_ticks >= self.link_timeout_tick + timeout_ticks;
        if has_link_timed_out {
            self.link_timeout_tick = *silent_ticks;
        }
        if has_link_timed_out || (self.link.is_none() && *silent_ticks >= datagram_timeout_ticks) {
            return Some(if self.demand_ticks > 0 { PeerAction::Reconnect } else { PeerAction::Remove });
        }
        (*silent_ticks == PROBE_TICKS).then_some(PeerAction::Probe)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_ticks(peer: &mut Peer, tick_count: u32) -> Vec<PeerAction> {
        (0..tick_count).filter_map(|_| peer.handle_tick(0)).collect()
    }

    #[test]
    fn refuses_requests_to_a_silent_peer_until_it_answers() {
        let mut peer = Peer { link: Some(LinkId(0)), ..Peer::default() };
        assert!(peer.admit_request());
        assert_eq!(run_ticks(&mut peer, UNREACHABLE_TICKS), [PeerAction::Probe]);
        assert!(!peer.admit_request());
        assert_eq!(run_ticks(&mut peer, LINK_TIMEOUT_TICKS), [PeerAction::Reconnect]);
        assert!(!peer.admit_request());
        peer.record_activity(None);
        assert!(peer.admit_request());
    }

    #[test]
    fn opens_a_link_before_it_refuses_requests_to_a_peer_whose_datagrams_are_lost() {
        let mut peer = Peer::default();
        peer.admit_request();
        assert_eq!(run_ticks(&mut peer, UNREACHABLE_TICKS - 1), [PeerAction::Probe, PeerAction::Reconnect]);
        assert!(peer.admit_request());
    }

    #[test]
    fn waits_longer_for_a_link_while_handshakes_are_slow() {
        for (extension_ticks, expected_ticks) in [(0, [20, 40]), (16, [52, 104])] {
            let mut peer = Peer { link: Some(LinkId(0)), ..Peer::default() };
            peer.admit_request();
            let ticks = (1..200).filter(|_| peer.handle_tick(extension_ticks) == Some(PeerAction::Reconnect));
            assert_eq!(ticks.take(2).collect::<Vec<_>>(), expected_ticks);
        }
    }

    #[test]
    fn stops_reconnecting_without_demand() {
        let mut peer = Peer::default();
        peer.admit_request();
        assert_eq!(run_ticks(&mut peer, DEMAND_TICKS).last(), Some(&PeerAction::Remove));
    }

    #[test]
    fn backs_off_only_after_repeated_disconnections() {
        let mut peer = Peer::default();
        peer.record_disconnection();
        assert!(peer.admit_request());
        (0..100).for_each(|_| peer.record_disconnection());
        assert!(!peer.admit_request());
        run_ticks(&mut peer, MAX_BACKOFF_TICKS);
        assert!(peer.admit_request());
    }
}
