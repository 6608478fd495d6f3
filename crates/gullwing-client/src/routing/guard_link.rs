//! The links to guards: their tasks, liveness probes and round-trip times.

mod connection;
mod task;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::directory::{RelayEntry, RelayIndex};
use gullwing_transport::cell::{Cell, SESSION_IDLE_TIMEOUT};
use gullwing_transport::link::LossMonitor;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use self::task::LinkTask;
use self::transport::{Transport, TransportHistory};
use super::clock::{ClockReading, ClockSample};
use super::guard_selection::LinkQuery;
use super::guard_set::GuardSet;
use super::options::Hedging;
use super::round_trip::RoundTripEstimator;
use super::{Core, Priority};
use crate::store::{Store, StoreError};

/// The time allowed for the TCP and TLS handshakes, and for the answer to a probe.
pub(super) const LINK_TIMEOUT: Duration = Duration::from_secs(10);
/// The assumed round-trip time to a guard before one was measured: that of a mobile network.
const INITIAL_ROUND_TRIP_TIME: Duration = Duration::from_millis(150);
/// A connection waits for its own duration divided by this for that of a preferred guard. Otherwise the order of the
/// sample would not decide between two guards that were dialed together.
const PREFERENCE_DELAY_DIVISOR: u32 = 16;
/// The most guards of one sample that are sent a hello while none answers.
pub(super) const MAX_HELLO_COUNT: usize = 3;
/// The multiple of a handshake's timeouts if it is more likely queued at an overloaded guard than lost.
pub(super) const OVERLOAD_BACKOFF_FACTOR: u32 = 4;
/// A link that closes sooner after opening counts as a failure of its guard.
const MIN_LINK_LIFETIME: Duration = Duration::from_secs(1);
/// The most cells queued for one guard, about 1.4 MB. Further cells are dropped and later retransmitted.
const QUEUE_CAPACITY: usize = 1024;
/// A handshake waits for a busy device's CPU about four times. The rest is a margin.
const SCHEDULING_DELAY_FACTOR: u32 = 16;
const MAX_SCHEDULING_ALLOWANCE: Duration = Duration::from_secs(3);
/// A request and its response wait in five relay queues. The rest is a margin, since a guard reports a median.
const QUEUEING_DELAY_FACTOR: u32 = 16;
/// Bounds how much a guard can slow its own replacement by reporting a queueing delay.
const MAX_QUEUEING_ALLOWANCE: Duration = Duration::from_secs(1);

/// Identifies one connection. Never reused by a router.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct LinkId(u64);

/// A guard's answer to a probe.
#[derive(Debug, Clone, Copy)]
pub(super) struct GuardStatus {
    pub link_id: LinkId,
    pub received_at: ClockReading,
    pub clock_sample: ClockSample,
    pub directory_version: u64,
}

/// A connection to a guard, from the moment it is dialed. Dropping it closes the connection.
pub(super) struct GuardLink {
    pub id: LinkId,
    pub guard: RelayIndex,
    pub started_at: Instant,
    pub handshake_started_at: Option<Instant>,
    pub opened_at: Option<Instant>,
    /// Whether guard selection has returned this link.
    pub is_selected: bool,
    pub round_trip: RoundTripEstimator,
    pub status: Option<GuardStatus>,
    /// The relays that the guard's last status reported as silent. They affect only paths through this guard.
    pub silent_relays: Vec<RelayIndex>,
    pub last_received_at: Instant,
    /// Whether a guard of its set had just refused the client when it was started.
    pub follows_refusal: bool,
    /// The extension of its handshake timers for the time that its task waited for the CPU. `None` while it waits.
    scheduling_allowance: Option<Duration>,
    /// When the guard last refused a session.
    pub refused_at: Option<Instant>,
    /// The extension of this link's timers for the queueing delay in the guard's last status.
    queueing_allowance: Duration,
    probe_sent_at: Option<Instant>,
    set: GuardSet,
    /// The transports that are tried, and once the link is open, the one that it uses.
    transport: Transport,
    /// Whether the guard's host has refused the hello, so that the guard is probably down.
    has_failed_hello: bool,
    loss: Option<LossMonitor>,
    queue: mpsc::Sender<Bytes>,
    _task: AbortOnDropHandle<()>,
}

impl GuardLink {
    pub(crate) fn send_cell(&self, cell: &Cell) {
        // A full or closed queue is equivalent to a lost cell.
        let _ = self.queue.try_send(cell.encode());
    }

    /// Asks the guard for its status, unless an earlier probe can still be answered in time.
    pub(crate) fn send_probe(&mut self, now: Instant) {
        if self.probe_sent_at.is_none_or(|sent_at| now >= sent_at + self.round_trip.get_timeout()) {
            self.send_cell(&Cell::StatusRequest);
            if self.get_probe_deadline().is_none() {
                self.probe_sent_at = Some(now);
            }
        }
    }

    /// Returns the last status, or sends a probe if it was discarded.
    pub(crate) fn get_or_request_status(&mut self) -> Option<GuardStatus> {
        if self.status.is_none() {
            self.send_probe(Instant::now());
        }
        self.status
    }

    /// Returns when the guard becomes unresponsive, if nothing has arrived since the last probe.
    pub(crate) fn get_probe_deadline(&self) -> Option<Instant> {
        let sent_at = self.probe_sent_at.filter(|&sent_at| sent_at >= self.last_received_at)?;
        Some(sent_at + self.round_trip.get_timeout() + self.queueing_allowance)
    }

    /// Returns whether a cell at `time` is certain to be in the session that the guard admitted with the handshake.
    pub(crate) fn is_in_first_session(&self, time: Instant) -> bool {
        self.opened_at.is_some_and(|opened_at| time < opened_at + SESSION_IDLE_TIMEOUT)
    }

    /// Returns this link's share of a request's timeout.
    pub(crate) fn get_expected_delay(&self) -> Duration {
        self.round_trip.smoothed() + self.queueing_allowance
    }

    /// Returns whether the link is connecting, and the next guard should wait for it.
    pub(crate) fn is_awaited(&self) -> bool {
        self.opened_at.is_none() && (!self.has_failed_hello || self.handshake_started_at.is_some())
    }

    /// Returns the extension of the handshake timers. On a busy device, a hedge would only add to the delay.
    pub(crate) fn get_scheduling_allowance(&self) -> Duration {
        self.scheduling_allowance
            .unwrap_or_else(|| MAX_SCHEDULING_ALLOWANCE.min(self.started_at.elapsed() * SCHEDULING_DELAY_FACTOR))
    }

    /// Returns whether the link is connecting, and began with a hello alone.
    pub(crate) fn has_pending_hello(&self) -> bool {
        self.opened_at.is_none() && self.transport == Transport::Datagrams
    }

    /// Returns whether packet loss on this link may have delayed a cell since `time`. TCP does not tell.
    pub(crate) fn has_loss_since(&self, time: Instant, now: Instant) -> bool {
        self.loss.as_ref().is_some_and(|loss| loss.has_loss_since(time, now))
    }

    pub(crate) fn is_responsive(&self, now: Instant) -> bool {
        self.opened_at.is_some() && self.get_probe_deadline().is_none_or(|deadline| now < deadline)
    }

    /// Records the status that answers the handshake or the pending probe.
    fn record_status(&mut self, cell: Cell, received_at: ClockReading) -> Option<GuardStatus> {
        let Cell::Status { time, directory_version, queueing_delay_ms, silent_relays } = cell else { return None };

        let round_trip_time = if self.opened_at.is_some() {
            let probe_duration = received_at.instant - self.probe_sent_at.take()?;
            self.round_trip.add_sample(probe_duration);
            probe_duration
        } else {
            received_at.instant - self.handshake_started_at?
        };
        self.silent_relays = silent_relays.iter().collect();
        self.queueing_allowance =
            MAX_QUEUEING_ALLOWANCE.min(Duration::from_millis(queueing_delay_ms.into()) * QUEUEING_DELAY_FACTOR);
        let clock_sample = ClockSample::new(time, received_at.device_time, round_trip_time);
        self.status = Some(GuardStatus { link_id: self.id, received_at, clock_sample, directory_version });
        self.status
    }
}

/// A client's links, at most one per guard, and the guards whose last link failed.
///
/// Only a guard's own link can mark it as failed here. What a middle or storage relay can cause is recorded per
/// circuit, so that neither can recognize the client by its effect on another address.
pub(super) struct GuardLinks {
    links: Vec<GuardLink>,
    failures: Vec<(RelayIndex, Instant)>,
    next_id: u64,
    /// Of one step that opens a link: a dial or a handshake.
    pub round_trip: RoundTripEstimator,
    transports: TransportHistory,
}

impl GuardLinks {
    pub(crate) fn load(store: &dyn Store) -> Result<Self, StoreError> {
        let (round_trip, transports) =
            (RoundTripEstimator::new(INITIAL_ROUND_TRIP_TIME), TransportHistory::load(store)?);
        Ok(Self { links: Vec::new(), failures: Vec::new(), next_id: 0, round_trip, transports })
    }

    pub(crate) fn get_link(&self, id: LinkId) -> Option<&GuardLink> {
        self.links.iter().find(|link| link.id == id)
    }

    pub(crate) fn get_link_mut(&mut self, id: LinkId) -> Option<&mut GuardLink> {
        self.links.iter_mut().find(|link| link.id == id)
    }

    pub(crate) fn find_link(&self, guard: RelayIndex) -> Option<&GuardLink> {
        self.links.iter().find(|link| link.guard == guard)
    }

    pub(crate) fn list_guards(&self) -> impl Iterator<Item = RelayIndex> {
        self.links.iter().map(|link| link.guard)
    }

    /// Returns the link to the first responsive one of `guards` that has refused no session, or else refused earliest.
    pub(crate) fn find_responsive_link(&self, guards: &[RelayIndex], now: Instant) -> Option<&GuardLink> {
        let links = guards.iter().filter_map(|&guard| self.find_link(guard));
        links.filter(|link| link.is_responsive(now)).min_by_key(|link| link.refused_at)
    }

    pub(crate) fn get_failure_time(&self, guard: RelayIndex) -> Option<Instant> {
        self.failures.iter().find(|&&(relay, _)| relay == guard).map(|&(_, time)| time)
    }

    pub(crate) fn close_all(&mut self) {
        self.links = Vec::new();
    }

    /// Closes the links of `set` that have refused a session, except `kept_id`. Returns whether there were any.
    pub(crate) fn close_refused(&mut self, set: GuardSet, kept_id: LinkId) -> bool {
        self.links.extract_if(.., |link| link.set == set && link.refused_at.is_some() && link.id != kept_id).count() > 0
    }

    pub(crate) fn close_matching(&mut self, should_close: impl Fn(&GuardLink) -> bool) {
        self.links.retain(|link| !should_close(link));
    }

    /// Closes the links whose probe has timed out. The cause may be a change of the device's network, so their
    /// guards can be connected again at once.
    pub(crate) fn close_timed_out(&mut self, now: Instant) {
        self.links.retain(|link| link.get_probe_deadline().is_none_or(|deadline| now < deadline + LINK_TIMEOUT));
    }

    /// Only the first links of `set` try datagrams. A hello makes a guard compute a handshake, whereas a dial can still
    /// be cancelled.
    fn select_transport(&mut self, core: &Core, guard: RelayIndex, set: GuardSet, now: Instant) -> Transport {
        let (mut unresponsive_count, mut requires_tcp) = (0, !core.options.uses_datagrams);
        for link in self.links.iter().filter(|link| link.set == set && !link.is_responsive(now)) {
            if link.opened_at.is_some() && link.transport == Transport::Datagrams {
                self.transports.record_failure(link.guard);
                // Some firewalls pass only the first packets of each flow.
                requires_tcp |= Some(link.last_received_at) <= link.opened_at;
            }
            unresponsive_count += 1;
            // A session would overtake the TCP connection to a preferred guard.
            requires_tcp |= link.transport == Transport::Tcp || core.options.hedging == Hedging::ImmediateDial;
        }
        if requires_tcp || unresponsive_count >= MAX_HELLO_COUNT {
            return Transport::Tcp;
        }
        self.transports.select_transport(guard, set.class.direction)
    }

    /// Starts to connect to `guard`.
    pub(crate) fn start_link(
        &mut self,
        core: &Arc<Core>,
        guard: &RelayEntry,
        &LinkQuery { set, priority, .. }: &LinkQuery,
        follows_refusal: bool,
        now: Instant,
    ) {
        let id = LinkId(self.next_id);
        self.next_id += 1;
        let (queue, frames) = mpsc::channel(QUEUE_CAPACITY);
        let transport = self.select_transport(core, guard.index, set, now);
        // If datagrams are blocked, the fallback of an earlier hello succeeds first.
        let has_backoff = follows_refusal
            || priority == Priority::Background
            || self.links.iter().any(|link| link.set == set && link.has_pending_hello() && link.started_at < now);
        let task = LinkTask { core: core.clone(), id, guard: guard.index, set, transport, has_backoff };
        self.links.reserve_exact(1);
        self.links.push(GuardLink {
            id,
            guard: guard.index,
            started_at: now,
            handshake_started_at: None,
            opened_at: None,
            is_selected: false,
            round_trip: RoundTripEstimator::new(INITIAL_ROUND_TRIP_TIME),
            status: None,
            silent_relays: Vec::new(),
            last_received_at: now,
            follows_refusal,
            scheduling_allowance: None,
            refused_at: None,
            queueing_allowance: Duration::ZERO,
            probe_sent_at: None,
            set,
            transport,
            has_failed_hello: false,
            loss: None,
            queue,
            _task: AbortOnDropHandle::new(tokio::spawn(task.run(guard.node.clone(), frames))),
        });
    }

    /// Records that the task of link `id` has started, and returns the timeout of its hello.
    fn record_task_start(&mut self, id: LinkId) -> Duration {
        let allowance =
            self.get_link_mut(id).map(|link| *link.scheduling_allowance.insert(link.get_scheduling_allowance()));
        self.round_trip.get_timeout() + allowance.unwrap_or_default()
    }

    /// Starts the handshake of link `id`, and cancels the dials to the guards in `less_preferred`. If
    /// `is_fallback`, the guard has owed an answer since the hello.
    fn handle_answer(&mut self, id: LinkId, is_fallback: bool, less_preferred: &[RelayIndex]) {
        if let Some(link) = self.get_link_mut(id) {
            link.handshake_started_at = Some(if is_fallback { link.started_at } else { Instant::now() });
        }
        // The kernel of a stopped guard answers dials, so the answer does not make a hello unnecessary.
        self.links.retain(|link| {
            link.handshake_started_at.is_some()
                || link.transport == Transport::Datagrams
                || !less_preferred.contains(&link.guard)
        });
    }

    fn record_handshake(&mut self, id: LinkId, round_trip_time: Duration, loss: Option<LossMonitor>) {
        self.round_trip.add_sample(round_trip_time);
        if let Some(link) = self.get_link_mut(id) {
            link.round_trip.add_sample(round_trip_time);
            link.transport = Transport::Tcp;
            if loss.is_some() {
                (link.transport, link.handshake_started_at) = (Transport::Datagrams, Some(link.started_at));
            }
            link.loss = loss;
        }
    }

    /// Marks link `id` as open, and closes the unused links to the guards in `less_preferred`.
    fn handle_open(&mut self, id: LinkId, less_preferred: &[RelayIndex]) {
        let Some(link) = self.get_link_mut(id) else { return };
        let guard = link.guard;
        link.opened_at = Some(Instant::now());
        self.failures.retain(|&(relay, _)| relay != guard);
        self.links.retain(|link| link.is_selected || !less_preferred.contains(&link.guard));
    }

    /// Closes link `id`, and ranks its guard after the others.
    pub(crate) fn fail_link(&mut self, id: LinkId) {
        for link in self.links.extract_if(.., |link| link.id == id) {
            self.failures.retain(|&(relay, _)| relay != link.guard);
            self.failures.push((link.guard, Instant::now()));
        }
    }

    fn remove_link(&mut self, id: LinkId) -> Option<GuardLink> {
        let link = self.links.remove(self.links.iter().position(|link| link.id == id)?);
        self.links.shrink_to_fit();
        Some(link)
    }

    fn handle_close(&mut self, id: LinkId) {
        let Some(link) = self.remove_link(id) else { return };
        let lifetime = link.opened_at.map_or(Duration::ZERO, |opened_at| opened_at.elapsed());
        if link.loss.is_some() && lifetime < LINK_TIMEOUT {
            // A NAT or firewall may end every session, so the guard is judged by its next link, over TCP.
            self.transports.record_failure(link.guard);
        } else if lifetime < MIN_LINK_LIFETIME {
            self.failures.retain(|&(relay, _)| relay != link.guard);
            self.failures.push((link.guard, link.started_at));
        }
    }
}
