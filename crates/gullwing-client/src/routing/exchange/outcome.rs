//! The handling of responses, refusals and timeouts, and the attribution of a failure to one hop.

use gullwing_protocol::directory::Direction;
use gullwing_protocol::request::Response;
use gullwing_transport::cell::{Congestion, ForwardFailure};
use tokio::time::Instant;

use super::request::{Attempt, AttemptState, MAX_ATTEMPT_COUNT, Page, PendingRequest};
use super::{EventKind, Exchange, RequestId};
use crate::routing::circuit::{Circuit, Delivery, Hop, Outcome};
use crate::routing::sample::SAMPLE_LENGTH;
use crate::routing::{Priority, RoutingError, State};

/// The number of middles that report a destination as overloaded before a background request fails. Any other request
/// tries the whole sample, because several middles may be unable to reach a destination that another one reaches.
const MAX_OVERLOAD_REPORT_COUNT: usize = 2;
/// The number of failed paths through one guard after which the circuit uses the next guard.
const MAX_PATH_FAILURE_COUNT: usize = 3;

impl Exchange {
    pub(super) fn handle_delivery(&mut self, state: &mut State, delivery: Delivery) {
        let Delivery { request_id, attempt_id, outcome } = delivery;
        let Some(request) = self.requests.get_mut(&request_id) else {
            if let (Some(request), Outcome::Response(response)) = (self.subscriptions.get(&request_id), outcome)
                && response.is_push()
            {
                self.events.extend(Page::default().add_response(response).map(|kind| request.build_event(kind)));
            }
            return;
        };
        let Some(attempt_index) = request.attempts.iter().position(|attempt| attempt.id == attempt_id) else { return };
        let attempt = &mut request.attempts[attempt_index];
        let (circuit, now) = (state.circuits.get_circuit(self.circuit_id), Instant::now());
        let leader_id = attempt.unconfirmed_leader.unwrap_or(request_id);
        let has_reached_middle = !matches!(outcome, Outcome::PathFailure(_));
        match outcome {
            Outcome::Response(response) => self.handle_response(state, request_id, attempt_index, response),
            _ if attempt.state != AttemptState::Sent => {}
            Outcome::PathFailure(ForwardFailure::Overloaded) => attempt.state = AttemptState::Shed,
            Outcome::PathFailure(ForwardFailure::NotAdmitted(congestion)) => {
                let attempt = request.withdraw_attempt(attempt_index, circuit, now);
                self.handle_refused_session(state, &attempt, congestion, now);
            }
            Outcome::PathFailure(failure) => {
                attempt.state = AttemptState::PathRefused;
                record_path_failure(request, attempt_index, circuit, now);
                if request.count_attempts(|attempt| attempt.state.is_path_failure()) >= MAX_ATTEMPT_COUNT {
                    self.fail_request(circuit, request_id, failure.into());
                }
            }
            Outcome::DestinationFailure(failure) => {
                // The caller now asks a substitute, which gets a whole timeout to make the retry unnecessary.
                (attempt.state, attempt.postponed_at) = (AttemptState::DestinationFailed, Some(now));
                circuit.silent_hops.insert(Hop::Destination(request.destination), now);
                self.events.extend(request.mark_late());
                let failure_count = request.count_attempts(|attempt| attempt.state == AttemptState::DestinationFailed);
                let is_deferrable = failure == ForwardFailure::Overloaded && self.priority == Priority::Background;
                if failure_count >= if is_deferrable { MAX_OVERLOAD_REPORT_COUNT } else { SAMPLE_LENGTH } {
                    self.fail_request(circuit, request_id, failure.into());
                }
            }
        }
        if has_reached_middle {
            for attempt in self.requests.values_mut().flat_map(|request| &mut request.attempts) {
                attempt.unconfirmed_leader.take_if(|id| *id == leader_id && attempt.id.path_id == attempt_id.path_id);
            }
        }
    }

    /// Backs off, and ranks the guard after the others. The refusals of cells that were sent together count once.
    fn handle_refused_session(&self, state: &mut State, attempt: &Attempt, congestion: Congestion, now: Instant) {
        if let Some(link) = state.links.get_link_mut(attempt.link_id)
            && link.refused_at < Some(attempt.sent_at)
        {
            link.refused_at = Some(now);
            state.refusals.record_refusal(self.circuit_id.guard_set, link.guard, congestion, &mut state.rng);
        }
    }

    fn handle_response(&mut self, state: &mut State, request_id: RequestId, attempt_index: usize, response: Response) {
        let Some(request) = self.requests.get_mut(&request_id) else { return };
        let (circuit, now) = (state.circuits.get_circuit(self.circuit_id), Instant::now());
        let attempt = &mut request.attempts[attempt_index];
        let link_round_trip_time =
            state.links.get_link(attempt.link_id).map(|link| link.round_trip.smoothed()).unwrap_or_default();
        let is_push = response.is_push();
        if !is_push && std::mem::replace(&mut attempt.state, AttemptState::Answered) != AttemptState::Answered {
            circuit.relay_round_trip.add_sample((now - attempt.sent_at).saturating_sub(link_round_trip_time));
            state.refusals.record_admission(self.circuit_id.guard_set, attempt.sent_at);
            if state.links.close_refused(self.circuit_id.guard_set, attempt.link_id) {
                self.router.core().link_changes.send_replace(());
            }
            self.has_response = true;
        }
        let fragment_event = attempt.page.add_response(response);
        let final_response = attempt.page.take_final_response();
        if let Some(kind) = fragment_event {
            self.events.push_back(request.build_event(kind));
            if !is_push {
                request.extend_deadline(circuit, link_round_trip_time, now);
            }
        }
        if let Some(response) = final_response {
            self.complete_request(circuit, request_id, response);
        }
    }

    fn complete_request(&mut self, circuit: &mut Circuit, request_id: RequestId, response: Response) {
        let Some(request) = self.requests.remove(&request_id) else { return };
        let is_subscribed = request.is_subscription && matches!(response, Response::FetchEnd { .. });
        self.events.push_back(request.build_event(EventKind::Completed(response)));
        if is_subscribed {
            let replaced = self.subscriptions.extract_if(.., |_, other| other.destination == request.destination);
            replaced.for_each(|(_, other)| other.remove_routes(circuit));
            self.subscriptions.insert(request_id, request);
        } else {
            request.remove_routes(circuit);
        }
    }

    pub(super) fn fail_request(&mut self, circuit: &mut Circuit, request_id: RequestId, error: RoutingError) {
        let Some(mut request) = self.requests.remove(&request_id) else { return };
        request.remove_routes(circuit);
        self.events.extend(request.mark_late());
        self.events.push_back(request.build_event(EventKind::Failed(error)));
    }

    /// Fails the requests whose deadline has passed, and schedules a retry of those whose last attempt is late.
    pub(super) fn handle_timeouts(&mut self, state: &mut State, now: Instant) {
        let circuit = state.circuits.get_circuit(self.circuit_id);
        let is_expired = |request: &&PendingRequest| request.deadline.is_some_and(|deadline| deadline <= now);
        while let Some(request) = self.requests.values().find(is_expired) {
            self.fail_request(circuit, request.id, RoutingError::Timeout);
        }
        let is_silence_ambiguous = self.is_silence_ambiguous();
        for request in self.requests.values_mut() {
            request.resume_slow_attempt(circuit);
            if request.get_hedge_time(circuit, &state.links).is_none_or(|time| now < time)
                || request.try_postpone_timeout(&mut state.links, now)
            {
                continue;
            }
            request.transmit_time = Some(now);
            let attempt_index = request.attempts.len() - 1;
            let attempt = &request.attempts[attempt_index];
            let destination_hop = Hop::Destination(request.destination);
            let is_guard_responsive = state.links.get_link(attempt.link_id).is_some_and(|link| link.is_responsive(now));
            if !is_guard_responsive {
                continue;
            }
            // Once a response has arrived, one destination's silence must not move the client to another guard.
            if !self.has_response {
                let guard = attempt.id.path_id.guard;
                let attempts = request.attempts.iter().filter(|attempt| attempt.id.path_id.guard == guard);
                if attempts.filter(|attempt| !attempt.has_path_replied(circuit)).count() >= MAX_PATH_FAILURE_COUNT {
                    circuit.silent_hops.insert(Hop::Guard(guard), now);
                }
            }
            if attempt.state == AttemptState::Shed {
                continue;
            }
            // Substitutes for all followers of a lost leader would hide their envelope from routine polls.
            if attempt.unconfirmed_leader.is_some() && attempt.has_path_replied(circuit) {
                continue;
            }
            if attempt.has_path_replied(circuit) || circuit.silent_hops.contains(destination_hop, now) {
                // The caller now asks a substitute, which usually makes the retry unnecessary.
                if !request.is_late {
                    request.transmit_time = Some(now + (now - attempt.sent_at));
                }
                circuit.silent_hops.insert(destination_hop, now);
                self.events.extend(request.mark_late());
                continue;
            }
            request.attempts[attempt_index].state = AttemptState::PathTimedOut;
            record_path_failure(request, attempt_index, circuit, now);
            if is_silence_ambiguous {
                self.events.extend(request.mark_late());
            }
        }
    }

    /// Returns whether so few destinations owe an answer that the silence of a path may as well be theirs.
    fn is_silence_ambiguous(&self) -> bool {
        let is_partly_saved = self.has_response && self.circuit_id.direction() == Direction::Send;
        let is_awaited =
            |request: &&PendingRequest| !(request.attempts.is_empty() || (is_partly_saved && request.is_late));
        let mut destinations = self.requests.values().filter(is_awaited).map(|request| request.destination);
        let first = destinations.next();
        // A send may have two substitutes outstanding, beside the late puts that they replace.
        let second = if is_partly_saved { destinations.find(|&other| Some(other) != first) } else { None };
        destinations.all(|other| [first, second].contains(&Some(other)))
    }
}

/// Marks the middle of an attempt as silent, and its guard too if several middles have failed behind it.
fn record_path_failure(request: &mut PendingRequest, attempt_index: usize, circuit: &mut Circuit, now: Instant) {
    let attempt = &request.attempts[attempt_index];
    let (path_id, sent_at) = (attempt.id.path_id, attempt.sent_at);
    circuit.silent_hops.insert(Hop::Middle(path_id.middle), now);
    let failure_count =
        request.count_attempts(|attempt| attempt.state.is_path_failure() && attempt.id.path_id.guard == path_id.guard);
    if failure_count >= MAX_PATH_FAILURE_COUNT {
        circuit.silent_hops.insert(Hop::Guard(path_id.guard), now);
    }
    if request.count_attempts(|attempt| attempt.sent_at >= sent_at && !attempt.state.is_path_failure()) == 0 {
        request.transmit_time = Some(now);
    }
}
