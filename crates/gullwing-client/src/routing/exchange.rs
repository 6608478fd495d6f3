//! A set of requests on one circuit, from submission to response.
//!
//! [`transmission`] chooses paths and sends attempts, and [`outcome`] handles what comes back or fails to.

mod outcome;
mod request;
mod transmission;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use gullwing_protocol::directory::{Direction, RelayIndex};
use gullwing_protocol::request::{ChannelBinding, Request, Response, ServedFragment};
use gullwing_transport::cell::Destination;
use rand::RngExt as _;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use self::request::PendingRequest;
use super::circuit::{CircuitId, Delivery, Hop};
use super::overlap::{Contact, Overlap};
use super::sample::PRIMARY_GUARD_COUNT;
use super::{Priority, Router, RoutingError, State};

/// The most responses queued for one exchange, about 3 MB. Further ones are dropped and requested again.
const INBOX_CAPACITY: usize = 2048;

/// Identifies a request within its [`Exchange`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(u64);

/// Progress of one request.
#[derive(Debug)]
pub struct Event {
    /// The value that [`Exchange::submit`] returned.
    pub request_id: RequestId,
    /// The request's destination.
    pub destination: Destination,
    /// What happened.
    pub kind: EventKind,
}

/// What happened to a request. Unless it is cancelled, it ends with one `Completed` or one `Failed`.
#[derive(Debug)]
pub enum EventKind {
    /// An unverified fragment of a page, or a push. It may repeat.
    Fragment(ServedFragment),
    /// The final response. A [`Response::FetchEnd`] follows all the fragments of its page.
    Completed(Response),
    /// The destination is late or unreachable, so the caller should ask another. Retries continue.
    Late,
    /// Retries have ended. Always preceded by `Late`.
    Failed(RoutingError),
}

/// Delivers requests on one circuit despite lost, repeated and reordered cells and failed guards and middles.
///
/// It makes progress only within [`Self::next_event`] and [`Self::wait_for_push`]. Dropping it cancels its requests.
pub struct Exchange {
    router: Router,
    circuit_id: CircuitId,
    priority: Priority,
    next_request_id: u64,
    requests: BTreeMap<RequestId, PendingRequest>,
    /// Completed fetches with a lease, at most one per destination.
    subscriptions: BTreeMap<RequestId, PendingRequest>,
    events: VecDeque<Event>,
    inbox: mpsc::Receiver<Delivery>,
    inbox_sender: mpsc::Sender<Delivery>,
    link_changes: watch::Receiver<()>,
    /// Since when requests have been waiting for a guard link.
    link_wait_started_at: Option<Instant>,
    /// Whether any destination has answered.
    has_response: bool,
}

impl Exchange {
    pub(super) fn new(router: Router, circuit_id: CircuitId) -> Self {
        let core = router.core();
        {
            let state = &mut *core.state.lock();
            let current_epoch = state.directory.parameters().calendar.get_epoch(core.get_time(state));
            state.circuits.acquire_circuit(circuit_id);
            state.circuits.remove_idle_before(current_epoch - 1);
            // The expected guard, its spare and the middle are recorded now, for the exchanges opened with this one.
            let guards = state.samples.get_guards(&state.directory, circuit_id.guard_set);
            let circuit = state.circuits.get_circuit(circuit_id);
            let middles = circuit.get_middles(&mut state.samples, &state.directory, core.clock.now());
            let get_use = |middle: &&RelayIndex| {
                state.contacts.get_middle_use(&core.options, &state.directory, circuit_id.key, **middle)
            };
            let middle = middles.iter().min_by_key(get_use);
            let connected_guard = state.links.find_responsive_link(&guards, Instant::now()).map(|link| &link.guard);
            let next_guard = guards.iter().find(|&&guard| state.links.get_failure_time(guard).is_none());
            let expected_guards = guards.iter().take(PRIMARY_GUARD_COUNT).chain(connected_guard.or(next_guard));
            let guard_contacts = expected_guards.map(|&guard| (guard, Contact::Guard));
            for (relay, contact) in
                guard_contacts.chain(middle.map(|&middle| (middle, Contact::Middle(circuit_id.key))))
            {
                state.contacts.record_contact(relay, contact, Instant::now());
            }
        }
        let (inbox_sender, inbox) = mpsc::channel(INBOX_CAPACITY);
        Self {
            link_changes: core.link_changes.subscribe(),
            router,
            circuit_id,
            priority: Priority::default(),
            next_request_id: 0,
            requests: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
            events: VecDeque::new(),
            inbox,
            inbox_sender,
            link_wait_started_at: None,
            has_response: false,
        }
    }

    /// Returns this exchange with `priority` instead of the default.
    pub fn with_priority(mut self, priority: Priority) -> Self {
        self.priority = priority;
        self
    }

    /// Queues a request. `build_request` is called for each attempt, with the binding of that attempt's channel.
    /// Requests submitted together share cells. One with an [`Overlap`] is delayed at random.
    pub fn submit(
        &mut self,
        destination: Destination,
        build_request: impl Fn(ChannelBinding) -> Request + Send + Sync + 'static,
    ) -> RequestId {
        let mut start_time = Instant::now();
        if let Destination::Relay(relay) = destination {
            let (core, has_overlap) = (self.router.core(), self.get_overlap(relay).is_some());
            let state = &mut *core.state.lock();
            if has_overlap {
                start_time += state.rng.random_range(Duration::ZERO..=core.options.max_overlap_delay);
            }
            state.contacts.record_contact(relay, Contact::Storage(self.circuit_id.key), start_time);
        }
        let id = RequestId(self.next_request_id);
        self.next_request_id += 1;
        self.requests.insert(id, PendingRequest::new(id, destination, Box::new(build_request), start_time));
        id
    }

    /// Stops a request or subscription. No further event names it.
    pub fn cancel(&mut self, request_id: RequestId) {
        self.events.retain(|event| event.request_id != request_id);
        if let Some(request) = self.requests.remove(&request_id).or_else(|| self.subscriptions.remove(&request_id)) {
            request.remove_routes(self.router.core().state.lock().circuits.get_circuit(self.circuit_id));
        }
    }

    /// Returns the most harmful role in which the operator of `relay` knows this client.
    pub fn get_overlap(&self, relay: RelayIndex) -> Option<Overlap> {
        let core = self.router.core();
        let state = core.state.lock();
        let overlap = match self.is_connected_guard(&state, relay) {
            true => Some(Overlap::Guard),
            false => state.contacts.get_overlap(&state.directory, self.circuit_id.key, relay),
        };
        overlap.filter(|_| core.options.avoids_overlaps)
    }

    /// Returns whether the operator of `relay` is in the forwarding phase and has a link to this client, which may be
    /// idle for longer than a contact is remembered.
    fn is_connected_guard(&self, state: &State, relay: RelayIndex) -> bool {
        let phase = state.directory.parameters().calendar.get_forwarding_phase(self.router.core().get_time(state));
        state.directory.get_relay(relay).filter(|entry| entry.class.phase == phase).is_some_and(|entry| {
            let mut guards = state.links.list_guards().filter_map(|guard| state.directory.get_relay(guard));
            guards.any(|guard| guard.operator == entry.operator)
        })
    }

    /// Returns whether `relay` was recently late or unreachable on this circuit.
    pub fn is_silent(&self, relay: RelayIndex) -> bool {
        let hop = Hop::Destination(Destination::Relay(relay));
        self.router.core().state.lock().circuits.get_circuit(self.circuit_id).silent_hops.contains(hop, Instant::now())
    }

    /// Returns `relays` in their order, except that those that the guard reports and then silent ones come last.
    pub fn rank_relays(&self, relays: &[RelayIndex]) -> Vec<RelayIndex> {
        let (reported_relays, mut ranking) = (self.list_reported_relays(relays), relays.to_vec());
        ranking.sort_by_cached_key(|&relay| (self.is_silent(relay), reported_relays.contains(&relay)));
        ranking
    }

    /// Returns those of `relays` that the guard reports as silent, if the circuit carries puts. At most n-k of the top
    /// n-k+1 count, and n-k of the rest, so a false report cannot move every fragment out of the relays that a routine
    /// poll asks. Fetches ignore reports, because a guard could steer them to relays that hold nothing.
    fn list_reported_relays(&self, relays: &[RelayIndex]) -> Vec<RelayIndex> {
        let state = &mut *self.router.core().state.lock();
        let guards = state.samples.get_guards(&state.directory, self.circuit_id.guard_set);
        let (Direction::Send, Some(link)) =
            (self.circuit_id.direction(), state.links.find_responsive_link(&guards, Instant::now()))
        else {
            return Vec::new();
        };
        let coding = state.directory.parameters().coding;
        let limit = usize::from(coding.fragment_count - coding.required_count);
        let parts = <[_; 2]>::from(relays.split_at(relays.len().min(limit + 1)));
        parts
            .iter()
            .flat_map(|part| part.iter().filter(|relay| link.silent_relays.contains(relay)).take(limit))
            .copied()
            .collect()
    }

    /// Returns the next event, or `None` if no request is outstanding. Cancel-safe.
    pub async fn next_event(&mut self) -> Option<Event> {
        self.wait_for_event(|exchange, _| exchange.requests.is_empty()).await
    }

    /// Like [`Self::next_event`], but also waits while subscriptions exist. Returns `None` once no request is
    /// outstanding and there is no subscription, or the link of one was lost. Cancel-safe.
    pub async fn wait_for_push(&mut self) -> Option<Event> {
        self.wait_for_event(|exchange, state| exchange.requests.is_empty() && !exchange.check_subscriptions(state))
            .await
    }

    /// Returns whether subscriptions exist and can all receive pushes. If one cannot, all are removed.
    fn check_subscriptions(&mut self, state: &mut State) -> bool {
        let is_connected = |request: &PendingRequest| {
            request.attempts.last().is_some_and(|attempt| state.links.get_link(attempt.link_id).is_some())
        };
        if !self.subscriptions.values().all(is_connected) {
            let circuit = state.circuits.get_circuit(self.circuit_id);
            std::mem::take(&mut self.subscriptions).values().for_each(|request| request.remove_routes(circuit));
        }
        !self.subscriptions.is_empty()
    }

    async fn wait_for_event(&mut self, is_finished: impl Fn(&mut Self, &mut State) -> bool) -> Option<Event> {
        let core = self.router.core().clone();
        loop {
            // Responses are handled before timers, so that a delayed task does not mistake them for late.
            while self.events.is_empty()
                && let Ok(delivery) = self.inbox.try_recv()
            {
                self.handle_delivery(&mut core.state.lock(), delivery);
            }
            if let Some(event) = self.events.pop_front() {
                return Some(event);
            }
            let wake_time = {
                let state = &mut *core.state.lock();
                self.link_changes.mark_unchanged();
                let wake_time = self.advance_requests(state, Instant::now());
                if !self.events.is_empty() {
                    continue;
                }
                if is_finished(self, state) {
                    return None;
                }
                wake_time
            };
            tokio::select! {
                biased;
                Some(delivery) = self.inbox.recv() => self.handle_delivery(&mut core.state.lock(), delivery),
                _ = self.link_changes.changed() => {}
                () = sleep_until(wake_time.unwrap_or_else(Instant::now)), if wake_time.is_some() => {}
            }
        }
    }

    /// Handles expired timers and sends what is due. Returns the time of the next timer.
    fn advance_requests(&mut self, state: &mut State, now: Instant) -> Option<Instant> {
        self.handle_timeouts(state, now);
        if !self.events.is_empty() {
            // The caller may cancel a late request, or submit a substitute that can share a cell.
            return None;
        }
        let link_retry_time = self.transmit_due_requests(state, now);
        let circuit = state.circuits.get_circuit(self.circuit_id);
        let timers = self.requests.values().flat_map(|request| request.list_timers(circuit, &state.links));
        timers.flatten().filter(|&time| time > now).chain(link_retry_time).min()
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        let circuits = &mut self.router.core().state.lock().circuits;
        let circuit = circuits.get_circuit(self.circuit_id);
        self.requests.values().chain(self.subscriptions.values()).for_each(|request| request.remove_routes(circuit));
        circuits.release_circuit(self.circuit_id);
    }
}
