//! The requests of one exchange, from submission to response.

mod conditional;
mod outcomes;
mod spares;
mod timeouts;
mod transmission;

use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;
use std::time::Duration;

use gullwing_protocol::directory::RelayIndex;
use gullwing_transport::cell::Destination;
use rand::RngExt as _;
use tokio::time::Instant;

pub(crate) use self::conditional::ConditionalRequest;
use crate::budget::Priority;
use crate::circuit::Hop;
use crate::circuit_id::CircuitId;
use crate::context::Context;
use crate::error::RoutingError;
use crate::guard_link::LinkId;
use crate::overlap::RelayContact;
use crate::request::{Event, EventKind, RequestBuilder, RequestId, RequestState};
use crate::timers::Timers;
use crate::window::ReservedLength;

/// While events are queued, requests are sent only before each this many, so that the caller's submissions share cells.
const EVENT_BATCH_LENGTH: usize = 64;
/// The number of requests for which [`Timers::SCAN_INTERVAL`] is given.
const SCAN_BATCH_LENGTH: usize = 64;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ExchangeId(pub u64);

/// What the caller of an exchange does next.
pub(crate) enum Step {
    /// It gets an event, or learns that the exchange is finished.
    Return(Option<Event>),
    /// It polls again at this time, or when it is woken.
    Wait(Option<Instant>),
}

pub(crate) struct RequestTable {
    pub id: ExchangeId,
    pub circuit_id: CircuitId,
    pub priority: Priority,
    /// The caller's waker, while it waits.
    pub waker: Option<Waker>,
    /// When the waiting caller was woken, or will be by its timer.
    wake_time: Option<Instant>,
    /// The link for whose window requests are waiting.
    blocking_link: Option<LinkId>,
    next_request_id: u64,
    requests: BTreeMap<RequestId, RequestState>,
    /// Completed fetches with a lease, at most one per destination.
    subscriptions: BTreeMap<RequestId, RequestState>,
    conditional_requests: Vec<(Destination, ConditionalRequest)>,
    /// The spares to which a middle has sent a put by its own report, until the caller takes them.
    sent_spares: Vec<RelayIndex>,
    /// The requests whose next attempt is due, by rank and age. Some may have ended since the last scan.
    due_requests: VecDeque<RequestId>,
    events: VecDeque<Event>,
    reserved_length: ReservedLength,
    /// The sum of the stalled requests' backoff counts.
    stalled_backoff_count: usize,
    scanned_at: Instant,
    /// When the timers need the next scan.
    scan_time: Option<Instant>,
    /// Since when requests have been waiting for a guard link.
    link_wait_started_at: Option<Instant>,
    /// Whether any destination has responded.
    has_response: bool,
}

impl RequestTable {
    pub fn new(id: ExchangeId, circuit_id: CircuitId, now: Instant) -> Self {
        Self {
            id,
            circuit_id,
            priority: Priority::for_direction(circuit_id.direction()),
            waker: None,
            wake_time: None,
            blocking_link: None,
            next_request_id: 0,
            requests: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
            conditional_requests: Vec::new(),
            sent_spares: Vec::new(),
            due_requests: VecDeque::new(),
            events: VecDeque::new(),
            reserved_length: ReservedLength::default(),
            stalled_backoff_count: 0,
            scanned_at: now,
            scan_time: None,
            link_wait_started_at: None,
            has_response: false,
        }
    }

    pub fn submit_request(
        &mut self,
        destination: Destination,
        rank: u8,
        build_request: RequestBuilder,
        context: &mut Context,
    ) -> RequestId {
        // `rank` is the top byte of the id, because each scan lists the due requests in the order of their ids.
        let id = RequestId(u64::from(rank).rotate_right(u8::BITS) | self.next_request_id);
        let mut start_time = context.now;
        self.next_request_id += 1;
        if let Destination::Relay(relay) = destination {
            if context.get_overlap(self.circuit_id.key, relay).is_some() {
                start_time += context.rng.random_range(Duration::ZERO..=context.options.max_overlap_delay);
            }
            context.contacts.insert(&context.directory, relay, RelayContact::Storage(self.circuit_id.key), start_time);
        }
        self.requests.insert(id, RequestState::new(id, destination, build_request, start_time));
        match start_time > context.now {
            true => self.schedule_scan(start_time),
            false => self.due_requests.push_back(id),
        }
        id
    }

    pub fn chain_requests(&mut self, request_ids: &[RequestId], context: &Context) {
        if request_ids.len() > 1 && !context.circuits[self.circuit_id].is_silent(Hop::Chain, context.now) {
            for id in request_ids {
                if let Some(request) = self.requests.get_mut(id).filter(|request| request.attempts.is_empty()) {
                    request.chain_length = request_ids.len() as u8;
                }
            }
        }
    }

    pub fn cancel_request(&mut self, request_id: RequestId, now: Instant) {
        self.events.retain(|event| event.request_id != request_id);
        if self.requests.remove(&request_id).or_else(|| self.subscriptions.remove(&request_id)).is_some() {
            self.schedule_scan(now);
        }
    }

    pub fn is_unforwarded(&self, request_id: RequestId) -> bool {
        self.requests.get(&request_id).is_some_and(RequestState::is_unforwarded)
    }

    /// Makes the caller poll, and scan the timers.
    pub fn handle_change(&mut self, now: Instant) {
        self.schedule_scan(now);
        if let Some(waker) = self.waker.take() {
            self.wake_time = Some(self.wake_time.map_or(now, |time| time.min(now)));
            waker.wake();
        }
    }

    pub fn wake_if_unblocked(&mut self, context: &Context) {
        if self.blocking_link.is_some_and(|link_id| self.has_capacity(link_id, context)) {
            self.handle_change(context.now);
        }
    }

    fn has_capacity(&self, link_id: LinkId, context: &Context) -> bool {
        context.links.has_capacity(link_id, self.priority, self.reserved_length.get(), context.now)
    }

    /// Handles expired timers and sends what is due. The exchange is finished once no request is outstanding, unless
    /// `waits_for_pushes` and a subscription can receive them.
    pub fn poll(&mut self, waits_for_pushes: bool, context: &mut Context) -> Step {
        if let Some(time) = self.wake_time.take().filter(|&time| time <= context.now) {
            context.links.record_scheduling_delay(context.now - time);
        }
        let mut link_retry_time = None;
        let event_count = self.events.len();
        if event_count.is_multiple_of(EVENT_BATCH_LENGTH) {
            self.scan_if_due(context);
            // After a new event the caller may cancel a late request, or submit a substitute that can share a cell.
            if self.events.len() == event_count {
                link_retry_time = self.transmit_due_requests(context);
                self.scan_if_due(context);
            }
        }
        match self.events.pop_front() {
            None if !self.requests.is_empty() || (waits_for_pushes && self.check_subscriptions(context)) => {
                let can_transmit =
                    !self.due_requests.is_empty() && self.blocking_link.is_none() && link_retry_time.is_none();
                let times = [self.get_scan_time(), link_retry_time, can_transmit.then_some(context.now)];
                self.wake_time = times.into_iter().flatten().min().map(|time| time.max(context.now));
                Step::Wait(self.wake_time)
            }
            event => Step::Return(event),
        }
    }

    fn schedule_scan(&mut self, time: Instant) {
        self.scan_time = Some(self.scan_time.map_or(time, |other_time| other_time.min(time)));
    }

    /// A scan visits every request, so a large exchange is scanned less often.
    fn get_scan_time(&self) -> Option<Instant> {
        let interval = Timers::SCAN_INTERVAL * (self.requests.len() / SCAN_BATCH_LENGTH) as u32;
        Some(self.scan_time?.max(self.scanned_at + interval))
    }

    /// Returns whether subscriptions exist and can all receive pushes. If one cannot, all are removed.
    fn check_subscriptions(&mut self, context: &Context) -> bool {
        if self.subscriptions.values().any(|request| request.get_link(&context.links).is_none()) {
            self.subscriptions.clear();
        }
        !self.subscriptions.is_empty()
    }

    fn fail_request(&mut self, request_id: RequestId, error: RoutingError) {
        let Some(mut request) = self.requests.remove(&request_id) else { return };
        self.events.extend(request.mark_late());
        self.events.push_back(request.build_event(EventKind::Failed(error)));
    }
}
