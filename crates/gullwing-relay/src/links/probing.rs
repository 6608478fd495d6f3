//! Carries out the failure detector's probes and redials.

use std::time::Duration;

use gullwing_protocol::directory::{DirectoryView, NodeDescriptor, RelayEntry};
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::traffic_budget::Retry;
use gullwing_transport::cell::Cell;
use gullwing_transport::datagram::{DatagramEndpoint, Delivery, ProbeCause};
use rand::seq::SliceRandom as _;
use tokio::time::Instant;

use super::connection::ConnectionState;
use super::monitor::ROUND_INTERVAL;
use super::peer::{Peer, PeerAction, SilenceCause, Timeouts};
use super::{LinkEntry, LinkId, Links, TICK_INTERVAL, find_node};

/// The time between the ticks of a relay that forwards sends, while it awaits a peer.
const SEND_TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The queueing delay of a round trip, and the median duration of handshakes, from which a relay counts as overloaded.
const OVERLOAD_DELAY: Duration = Duration::from_millis(100);
const OVERLOAD_ROUND_TRIP_TIME: Duration = Duration::from_millis(400);
/// The delay that is assumed while a new queue may still hold the responses that would measure it.
const SHARED_SILENCE_DELAY: Duration = Duration::from_millis(200);
/// For how long a relay's packet shows that UDP works. Shorter than the silence after which a link is tried.
const ARRIVAL_MEMORY: Duration = Duration::from_secs(1);
/// For how long a link's timely response shows that no queue explains the silence of the sessions.
const BLOCK_MEMORY: Duration = Duration::from_secs(5);

fn compute_timeouts(
    endpoint: Option<&DatagramEndpoint>,
    node: &NodeId,
    forwards_sends: bool,
    queueing_delay: Duration,
) -> Timeouts {
    let Some(endpoint) = endpoint else {
        return Timeouts::new(Duration::ZERO, false, Duration::ZERO).with_queueing_delay(queueing_delay);
    };
    // Without a session, a handshake precedes the request.
    let round_trip_time =
        endpoint.get_session_round_trip_time(node).unwrap_or_else(|| 2 * endpoint.get_round_trip_time());
    Timeouts::new(round_trip_time, forwards_sends, endpoint.get_timeout_extension())
        .with_loss(endpoint.has_significant_loss())
        .with_queueing_delay(queueing_delay.max(endpoint.get_link_delay(node, Instant::now())))
}

impl Links {
    /// Returns the longest time until the next [`Self::handle_tick`], unless no timeout or probe is pending.
    pub(crate) fn get_tick_interval(&self) -> Option<Duration> {
        let is_waiting = self.is_warming_up()
            || self.datagrams.as_ref().is_some_and(DatagramEndpoint::is_dialing)
            || self.peers.needs_ticks();
        match (self.monitor.is_active(), is_waiting) {
            (true, true) => Some(SEND_TICK_INTERVAL),
            (true, false) => Some(ROUND_INTERVAL),
            (false, _) => is_waiting.then_some(TICK_INTERVAL),
        }
    }

    pub(super) fn get_timeouts(&self, node: &NodeId) -> Timeouts {
        compute_timeouts(self.datagrams.as_ref(), node, self.monitor.is_active(), self.queueing_delay)
    }

    /// Asks `node` for a response, so that it becomes silent without one.
    pub(super) fn check_peer(&mut self, node: &NodeDescriptor, cause: ProbeCause) {
        if self.peers.get_peer(&node.id).is_some_and(Peer::is_probed) || self.probe_sessions(&node.id, cause) {
            self.peers.update_peer(node.id, Peer::admit_request);
        } else {
            // A refusal means that the node is already known to be unreachable.
            self.send_request(node, Cell::StatusRequest).ok();
        }
    }

    /// Returns whether a link that replaced a session has responded in time, long after the last packet of any session.
    fn are_datagrams_blocked(&self) -> bool {
        let arrival_time = self.datagrams.as_ref().map(DatagramEndpoint::get_arrival_time);
        self.timely_link_time.zip(arrival_time).is_some_and(|(link_time, arrival_time)| {
            link_time >= arrival_time + ARRIVAL_MEMORY && self.last_tick.0 < link_time + BLOCK_MEMORY
        })
    }

    /// Advances every peer's timeouts to the last tick.
    pub(super) fn check_silent_peers(&mut self, directory: &DirectoryView) {
        let relay_count = directory.directory().relays.len();
        let has_recent_arrival = (self.datagrams.as_ref())
            .is_some_and(|endpoint| self.last_tick.0 < endpoint.get_arrival_time() + ARRIVAL_MEMORY);
        let is_blocked = self.are_datagrams_blocked();
        let get_timeouts = |node: &NodeId, is_shared: bool| {
            let has_session =
                || self.datagrams.as_ref().is_some_and(|endpoint| endpoint.get_session_round_trip_time(node).is_some());
            let delay = self.queueing_delay.max(SHARED_SILENCE_DELAY * (is_shared && has_session()).into());
            let cause = match directory.find_relay(node) {
                Some(relay) if !relay.is_active() => SilenceCause::Departure,
                _ if is_blocked => SilenceCause::BlockedDatagrams,
                _ if has_recent_arrival && has_session() => SilenceCause::Peer,
                _ => SilenceCause::Unknown,
            };
            compute_timeouts(self.datagrams.as_ref(), node, self.monitor.is_active(), delay)
                .with_relay_count(relay_count as u32)
                .with_cause(cause)
        };
        let response_times = self.datagrams.as_ref().map_or([self.last_tick.0; 2], |endpoint| {
            [
                self.timely_link_time.into_iter().fold(endpoint.get_timely_response_time(), Instant::max),
                endpoint.get_arrival_time(),
            ]
        });
        let mut actions = self.peers.handle_tick(self.last_tick, response_times, get_timeouts, &mut self.rng);
        let first_dial = if is_blocked { Retry::CellDial } else { Retry::ProbeDial };
        // Every peer has the same chance of the remaining retry budget.
        actions.shuffle(&mut self.rng);
        for (node, link, action) in actions {
            match (action, find_node(directory, &node)) {
                (PeerAction::Remove, _) | (_, None) => {
                    link.inspect(|&id| self.remove_entry(id));
                    self.peers.remove_peer(&node);
                }
                (PeerAction::Probe, _) => {
                    if let (false, Some(id)) = (self.probe_sessions(&node, ProbeCause::Silence), link) {
                        self.probe_link(&node, id);
                    }
                }
                (PeerAction::RepeatProbe, _) => {
                    if self.budget.admit_retry(Retry::Probe) {
                        self.probe_sessions(&node, ProbeCause::Silence);
                    }
                }
                (PeerAction::Resume, _) => {
                    self.probe_sessions(&node, ProbeCause::Silence);
                    let is_connecting =
                        |entry: &LinkEntry| matches!(entry.connection.state, ConnectionState::Connecting(_));
                    if let Some(id) = link.filter(|id| self.entries.get(id).is_some_and(is_connecting)) {
                        self.abandon_link(id);
                    }
                }
                (PeerAction::FallBack, Some(descriptor)) => match link {
                    Some(id) => self.probe_link(&node, id),
                    None if self.redial_peer(descriptor, first_dial, directory) => {}
                    None => self.peers.update_peer(node, Peer::postpone_fallback),
                },
                (PeerAction::Reconnect, Some(descriptor)) => {
                    link.inspect(|&id| self.abandon_link(id));
                    self.redial_peer(descriptor, Retry::Redial, directory);
                }
            }
        }
    }

    /// Forgets the failures of each relay whose address differs in `current`. They belong to its address in `previous`,
    /// so the first dial of the new one is no retry. A relay that is active again, and has no session to probe, is
    /// redialed at once.
    pub(crate) fn forget_former_addresses(&mut self, previous: &DirectoryView, current: &DirectoryView) {
        for relay @ RelayEntry { index, node, .. } in &current.directory().relays {
            let Some(previous_entry) = previous.get_relay(*index) else { continue };
            if previous_entry.node.address != node.address {
                self.peers.get_link(&node.id).inspect(|&id| self.remove_entry(id));
                self.peers.remove_peer(&node.id);
                self.datagrams.iter_mut().for_each(|endpoint| endpoint.forget_dials(&node.id));
            } else if relay.is_active()
                && !previous_entry.is_active()
                && self
                    .datagrams
                    .as_ref()
                    .is_none_or(|endpoint| endpoint.get_session_round_trip_time(&node.id).is_none())
            {
                self.peers.update_peer(node.id, Peer::postpone_fallback);
            }
        }
    }

    /// Probes `node` on a new link, or else starts a session if it has none. Returns whether it has dialed.
    fn redial_peer(&mut self, node: &NodeDescriptor, retry: Retry, directory: &DirectoryView) -> bool {
        let link = self.open_link(node, retry);
        if let Some(id) = link {
            self.probe_link(&node.id, id);
        } else if let Some(relay) = directory.find_relay(&node.id) {
            self.try_send_datagrams(relay, &[], Delivery::BestEffort, false, self.last_tick.0);
        }
        link.is_some()
    }

    /// Returns whether this relay or most of its peers are short of CPU time or bandwidth, so that silence says little.
    pub(super) fn is_overloaded(&self) -> bool {
        self.queueing_delay >= OVERLOAD_DELAY
            || !self.network_delay.is_zero()
            || self.get_round_trip_time() >= OVERLOAD_ROUND_TRIP_TIME
    }

    /// Returns whether one of the probed sessions carries cells.
    fn probe_sessions(&mut self, node: &NodeId, cause: ProbeCause) -> bool {
        self.datagrams.as_mut().is_some_and(|endpoint| endpoint.send_probe(node, cause, Instant::now()))
    }

    /// A response on `link` says nothing about datagrams, so they are suspended.
    fn probe_link(&mut self, node: &NodeId, link: LinkId) {
        self.suspend_sessions(node);
        self.send_on_link(link, Cell::StatusRequest);
    }

    /// Sends no cells in datagrams to `node` until it has acknowledged a probe.
    pub(crate) fn suspend_sessions(&mut self, node: &NodeId) {
        self.datagrams.iter_mut().for_each(|endpoint| endpoint.suspend_sessions(node));
        self.probe_sessions(node, ProbeCause::Silence);
    }
}
