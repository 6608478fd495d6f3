//! The handling of responses and refusals.

use std::time::Duration;

use gullwing_protocol::directory::Direction;
use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::request::{Refusal, Response};
use gullwing_transport::cell::{Destination, ForwardFailure, MAX_CHAIN_ALLOWANCE};
use itertools::Itertools as _;

use super::RequestTable;
use crate::context::Context;
use crate::path::{AttemptId, PathId};
use crate::request::{
    Attempt, AttemptState, DIRECT_HOP_COUNT, Event, EventKind, RequestId, RequestKind, RequestState,
    SHORT_RESPONSE_LENGTH,
};

/// The number of queued events, about 8 MB, from which pushes are dropped. The next fetch returns their fragments.
const MAX_EVENT_COUNT: usize = 8192;
/// How much longer an acknowledgement waits once its holder has queued it. Only a lost response needs the repetition.
const QUEUED_ALLOWANCE: Duration = Duration::from_secs(15);

/// A request, and the index of one of its attempts.
pub(super) type AttemptKey = (RequestId, usize);

impl RequestTable {
    /// Responses arrive roughly in the order of the requests, so the search is short.
    pub fn find_attempt(&self, id: AttemptId) -> Option<AttemptKey> {
        let mut requests = self.requests.values().chain(self.subscriptions.values());
        requests.find_map(|request| Some((request.id, request.find_attempt(id)?)))
    }

    /// Applies `failure` to the unanswered attempts on a path, or only to those for `destination`. A middle's notice
    /// extends the timeout of its chain instead.
    pub fn handle_failure(
        &mut self,
        path_id: PathId,
        destination: Option<Destination>,
        failure: ForwardFailure,
        context: &mut Context,
    ) {
        if let ForwardFailure::Late { allowance_ms } = failure
            && destination == Some(Destination::Relay(path_id.middle))
        {
            let allowance = MAX_CHAIN_ALLOWANCE.min(Duration::from_millis(allowance_ms.into()));
            let attempts = self.requests.values_mut().flat_map(|request| &mut request.attempts);
            for attempt in attempts.filter(|attempt| attempt.id.path_id == path_id && attempt.is_chained()) {
                attempt.backoff = attempt.backoff.max(allowance);
            }
            return;
        }
        let replaced_puts = match destination.filter(|_| self.circuit_id.direction() == Direction::Send) {
            Some(destination) => self.handle_spare_report(path_id, destination, failure, context),
            None => Vec::new(),
        };
        if self.circuit_id.direction() == Direction::Send && matches!(failure, ForwardFailure::Late { .. }) {
            return;
        }
        let is_affected = |&&Attempt { id, state, .. }: &&Attempt| {
            state == AttemptState::Sent
                && id.path_id == path_id
                && destination.is_none_or(|other| other == id.destination)
        };
        let attempts = self.requests.values().flat_map(|request| &request.attempts);
        for id in attempts.filter(is_affected).map(|attempt| attempt.id).collect::<Vec<_>>() {
            if let Some(key) = self.find_attempt(id).filter(|key| !replaced_puts.contains(key)) {
                self.fail_attempt(key, destination.is_some(), failure, context);
            }
        }
    }

    pub(super) fn fail_attempt(
        &mut self,
        key: AttemptKey,
        is_from_middle: bool,
        failure: ForwardFailure,
        context: &mut Context,
    ) {
        let ((request_id, attempt_index), now) = (key, context.now);
        self.handle_change(now);
        if is_from_middle {
            self.confirm_leader(key, context);
        }
        let Some(request) = self.requests.get_mut(&request_id) else { return };
        let circuit = &mut context.circuits[self.circuit_id];
        let is_exhausted = match failure {
            _ if is_from_middle => {
                request.is_late &= request.kind != RequestKind::Send;
                self.events.extend(request.mark_late());
                request.handle_destination_failure(attempt_index, failure, self.priority, circuit, now)
            }
            ForwardFailure::Overloaded => return request.attempts[attempt_index].state = AttemptState::Shed,
            ForwardFailure::NotAdmitted(congestion) => {
                // The guard did not forward the attempt, so it does not count.
                let Attempt { link_id, position, .. } = request.attempts.remove(attempt_index);
                request.deadline.take_if(|_| request.attempts.is_empty());
                request.transmit_time = Some(now);
                return context.handle_refused_cell(self.circuit_id.guard_set, link_id, position, congestion);
            }
            _ => request.handle_path_failure(attempt_index, AttemptState::PathRefused, circuit, now),
        };
        request.attempts[attempt_index].reservation.release_all();
        if is_exhausted {
            // Up to n - k holders may be down. If more seem to be, the middles may be at fault.
            let Parameters { coding, preference_list_length, .. } = *context.directory.parameters();
            let is_unreachable = is_from_middle && failure == ForwardFailure::Unreachable;
            let silent_count = if is_unreachable { circuit.count_silent_destinations(now) } else { 0 };
            let tolerated_count = coding.fragment_count - coding.required_count;
            if silent_count > tolerated_count.into() {
                circuit.try_grow_middles(context.device_time);
            }
            // Another guard learns of the client, so fewer than n relays must be left beside the n - k that a send
            // reserves for repairs.
            let spare_count = preference_list_length.saturating_sub(coding.fragment_count + tolerated_count);
            if silent_count > spare_count.max(tolerated_count).into() {
                circuit.release_guard_as_middle(
                    request.attempts[attempt_index].id.path_id.guard,
                    &context.directory,
                    now,
                );
            }
            self.fail_request(request_id, failure.into());
        }
    }

    /// Records that the middle has the prefix of a put to which it has responded, for all the puts that share it.
    pub(super) fn confirm_leader(&mut self, (request_id, attempt_index): AttemptKey, context: &Context) {
        let Some(request) = self.requests.get(&request_id).filter(|request| request.kind == RequestKind::Send) else {
            return;
        };
        let attempt = &request.attempts[attempt_index];
        let (leader_id, path_id) = (attempt.unconfirmed_leader.unwrap_or(request_id), attempt.id.path_id);
        let list_length = context.directory.parameters().preference_list_length.into();
        for attempt in
            self.requests.range_mut(leader_id..).take(list_length).flat_map(|(_, request)| &mut request.attempts)
        {
            attempt.unconfirmed_leader.take_if(|id| *id == leader_id && attempt.id.path_id == path_id);
        }
    }

    /// Handles the `response` of `source`, which is the attempt's destination or its spare.
    pub fn handle_response(&mut self, key: AttemptKey, source: Destination, response: Response, context: &mut Context) {
        let (request_id, attempt_index) = key;
        self.handle_change(context.now);
        if response.is_push() {
            let subscription = self.subscriptions.get(&request_id);
            let (request, kind) = match response {
                Response::Push(fragment) => {
                    (self.requests.get(&request_id).or(subscription), EventKind::Fragment(fragment))
                }
                hint => (subscription, EventKind::Completed(hint)),
            };
            let request = request.filter(|_| self.events.len() < MAX_EVENT_COUNT);
            return self.events.extend(request.map(|request| request.build_event(kind)));
        }
        if response == Response::Queued {
            return self.handle_queued_request(key, context);
        }
        self.confirm_leader(key, context);
        if !self.has_response {
            self.requests.values_mut().for_each(RequestState::restart_after_silence);
        }
        let Some(request) = self.requests.get_mut(&request_id) else { return };
        let is_from_spare = source != request.destination;
        if is_from_spare && response != Response::Saved {
            return self.fail_spare(request_id, context);
        }
        // An earlier relay of a chain gets this refusal by sending the request in a role that it does not have.
        if response == Response::Refused(Refusal::NotCandidate) && request.attempts[attempt_index].is_chained() {
            return;
        }
        let is_last_attempt = attempt_index + 1 == request.attempts.len();
        let (attempt, set, now) = (&mut request.attempts[attempt_index], self.circuit_id.guard_set, context.now);
        let is_first = std::mem::replace(&mut attempt.state, AttemptState::Responding) != AttemptState::Responding;
        let fragment = attempt.page.add_response(response);
        let delivered_length = usize::from(is_first) * (attempt.request_length + SHORT_RESPONSE_LENGTH)
            + usize::from(fragment.is_some()) * request.kind.get_fragment_length();
        if let Some(link) = context.links.get_link_mut(attempt.link_id).filter(|_| delivered_length > 0) {
            link.window.record_delivery(&mut attempt.reservation, delivered_length, now);
            (link.last_progress_at, link.confirmed_position) =
                (now, link.confirmed_position.max(Some(attempt.position)));
            if is_first {
                let relay_time = (now - attempt.position.sent_at).saturating_sub(link.round_trip.smoothed());
                if request.kind != RequestKind::Acknowledgement && !is_from_spare {
                    context.circuits[self.circuit_id]
                        .relay_round_trip
                        .add_sample(relay_time * DIRECT_HOP_COUNT / attempt.count_hops());
                }
                context.handle_admission(set, attempt.link_id, attempt.position);
            }
        }
        self.has_response = true;
        let final_response = attempt.page.take_final_response();
        if let Some(fragment) = fragment {
            self.events.push_back(request.build_event(EventKind::Fragment(fragment)));
            // A page that is arriving needs no retry.
            request.deadline = None;
            request.transmit_time.take_if(|_| is_last_attempt);
        }
        if let Some(response) = final_response {
            self.complete_request(request_id, source, response);
        }
    }

    /// Stops repeating an acknowledgement that waits for its holder's disk. It fails at the usual deadline, unless k holders
    /// have queued theirs: the envelope is then not erased, and the caller would only submit them again.
    fn handle_queued_request(&mut self, (request_id, _): AttemptKey, context: &Context) {
        let request = self.requests.get_mut(&request_id).filter(|request| request.kind == RequestKind::Acknowledgement);
        let Some(request) = request.filter(|request| !request.is_queued) else { return };
        (request.is_queued, request.transmit_time) = (true, None);
        if let Some(attempt) = request.attempts.last_mut() {
            attempt.backoff = QUEUED_ALLOWANCE;
            // It has crossed the link, so a stalled disk must not keep the other requests from the window.
            attempt.reservation.release_all();
        }
        request.start_deadline(&context.circuits[self.circuit_id], Duration::ZERO, context.now);
        let queued_requests = self.requests.values().filter(|request| request.is_queued);
        let required_count = usize::from(context.directory.parameters().coding.required_count);
        if queued_requests.map(|request| request.destination).unique().nth(required_count - 1).is_some() {
            self.requests.values_mut().filter(|request| request.is_queued).for_each(|request| request.deadline = None);
        }
    }

    fn complete_request(&mut self, request_id: RequestId, source: Destination, response: Response) {
        let Some(mut request) = self.requests.remove(&request_id) else { return };
        let is_subscribed = matches!(request.kind, RequestKind::Fetch { is_subscription: true, .. })
            && matches!(response, Response::FetchEnd { .. });
        self.events.push_back(Event { request_id, destination: source, kind: EventKind::Completed(response) });
        if is_subscribed {
            request.attempts.iter_mut().for_each(|attempt| attempt.reservation.release_all());
            self.subscriptions.retain(|_, other| other.destination != request.destination);
            self.subscriptions.insert(request_id, request);
        }
    }
}
