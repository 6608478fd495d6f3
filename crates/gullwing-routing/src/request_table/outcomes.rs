//! The handling of responses and refusals.

use gullwing_protocol::request::Response;
use gullwing_transport::cell::ForwardFailure;

use super::{RequestTable, release_reservation};
use crate::context::Context;
use crate::path::{Delivery, Outcome, RequestId};
use crate::request::{AttemptState, EventKind, RequestKind, SHORT_RESPONSE_LENGTH};

/// The number of queued events, about 8 MB, from which pushes are dropped. The next fetch returns their fragments.
const MAX_EVENT_COUNT: usize = 8192;

impl RequestTable {
    pub fn handle_delivery(&mut self, Delivery { route, attempt_id, outcome }: Delivery, context: &mut Context) {
        let (request_id, now) = (route.request_id, context.now);
        self.handle_change(now);
        if let Outcome::Response(Response::Push(fragment)) = outcome {
            let request = self.requests.get(&request_id).or(self.subscriptions.get(&request_id));
            let request = request.filter(|_| self.events.len() < MAX_EVENT_COUNT);
            return self.events.extend(request.map(|request| request.build_event(EventKind::Fragment(fragment))));
        }
        let Some(request) = self.requests.get_mut(&request_id) else { return };
        let Some(attempt_index) = request.attempts.iter().position(|attempt| attempt.id == attempt_id) else { return };
        let (attempt, circuit) = (&mut request.attempts[attempt_index], &mut context.circuits[self.circuit_id]);
        let has_reached_middle = !matches!(outcome, Outcome::PathFailure(_));
        let leader_id = (has_reached_middle && request.kind == RequestKind::Send)
            .then(|| attempt.unconfirmed_leader.unwrap_or(request_id));
        match outcome {
            Outcome::Response(response) => self.handle_response(request_id, attempt_index, response, context),
            _ if attempt.state != AttemptState::Sent => {}
            Outcome::PathFailure(ForwardFailure::Overloaded) => attempt.state = AttemptState::Shed,
            Outcome::PathFailure(ForwardFailure::NotAdmitted(congestion)) => {
                // The guard did not forward the attempt, so it does not count.
                self.reserved_length -= release_reservation(attempt, usize::MAX, &mut context.links);
                let attempt = request.attempts.remove(attempt_index);
                circuit.remove_route(request.destination, attempt.id);
                request.deadline.take_if(|_| request.attempts.is_empty());
                request.transmit_time = Some(now);
                context.handle_refused_cell(self.circuit_id.guard_set, attempt.link_id, attempt.position, congestion);
            }
            Outcome::PathFailure(failure) => {
                self.reserved_length -= release_reservation(attempt, usize::MAX, &mut context.links);
                if request.handle_path_failure(attempt_index, AttemptState::PathRefused, circuit, now) {
                    self.fail_request(request_id, failure.into(), context);
                }
            }
            Outcome::DestinationFailure(failure) => {
                self.reserved_length -= release_reservation(attempt, usize::MAX, &mut context.links);
                self.events.extend(request.mark_late());
                if request.handle_destination_failure(attempt_index, failure, self.priority, circuit, now) {
                    self.fail_request(request_id, failure.into(), context);
                }
            }
        }
        if let Some(leader_id) = leader_id {
            let list_length = context.directory.parameters().preference_list_length.into();
            let followers = self.requests.range_mut(leader_id..).take(list_length);
            for attempt in followers.flat_map(|(_, request)| &mut request.attempts) {
                attempt.unconfirmed_leader.take_if(|id| *id == leader_id && attempt.id.path_id == attempt_id.path_id);
            }
        }
    }

    fn handle_response(
        &mut self,
        request_id: RequestId,
        attempt_index: usize,
        response: Response,
        context: &mut Context,
    ) {
        let Some(request) = self.requests.get_mut(&request_id) else { return };
        let is_last_attempt = attempt_index + 1 == request.attempts.len();
        let (attempt, set, now) = (&mut request.attempts[attempt_index], self.circuit_id.guard_set, context.now);
        let is_first = std::mem::replace(&mut attempt.state, AttemptState::Responding) != AttemptState::Responding;
        let fragment = attempt.page.add_response(response);
        let delivered_length = usize::from(is_first) * (attempt.request_length + SHORT_RESPONSE_LENGTH)
            + usize::from(fragment.is_some()) * request.kind.get_fragment_length();
        if let Some(link) = context.links.get_link_mut(attempt.link_id).filter(|_| delivered_length > 0) {
            link.window.record_delivery(&attempt.reservation, delivered_length, now);
            (link.last_progress_at, link.confirmed_position) =
                (now, link.confirmed_position.max(Some(attempt.position)));
            if is_first {
                let relay_time = (now - attempt.position.sent_at).saturating_sub(link.round_trip.smoothed());
                if request.kind != RequestKind::Acknowledgement {
                    context.circuits[self.circuit_id].relay_round_trip.add_sample(relay_time);
                }
                context.handle_admission(set, attempt.link_id, attempt.position);
            }
        }
        self.reserved_length -= release_reservation(attempt, delivered_length, &mut context.links);
        self.has_response = true;
        let final_response = attempt.page.take_final_response();
        if let Some(fragment) = fragment {
            self.events.push_back(request.build_event(EventKind::Fragment(fragment)));
            // A page that is arriving needs no retry.
            request.deadline = None;
            request.transmit_time.take_if(|_| is_last_attempt);
        }
        if let Some(response) = final_response {
            self.complete_request(request_id, response, context);
        }
    }

    fn complete_request(&mut self, request_id: RequestId, response: Response, context: &mut Context) {
        let Some(mut request) = self.requests.remove(&request_id) else { return };
        let is_subscribed = matches!(request.kind, RequestKind::Fetch { is_subscription: true, .. })
            && matches!(response, Response::FetchEnd { .. });
        self.events.push_back(request.build_event(EventKind::Completed(response)));
        if !is_subscribed {
            return self.remove_attempts(&mut request, context);
        }
        for attempt in &mut request.attempts {
            self.reserved_length -= release_reservation(attempt, usize::MAX, &mut context.links);
        }
        let replaced = self.subscriptions.extract_if(.., |_, other| other.destination == request.destination).next();
        if let Some((_, mut replaced)) = replaced {
            self.remove_attempts(&mut replaced, context);
        }
        self.subscriptions.insert(request_id, request);
    }
}
