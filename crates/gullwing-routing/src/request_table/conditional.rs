//! The requests that a chain delivers only if one of its relays has a fragment (`journal/delivery-rounds.md`), or is
//! unreachable (`journal/chain-substitutes.md`).
//!
//! They have no timer, no retry and no event of their own, so their loss changes nothing but the caller's next request.

use gullwing_protocol::request::{OTHER_HALF_START, Response};
use gullwing_transport::cell::{Destination, Forward};
use gullwing_transport::onion::SequenceNumber;

use super::RequestTable;
use crate::context::Context;
use crate::overlap::RelayContact;
use crate::path::{AttemptId, PathId};
use crate::request::{Event, EventKind, RequestBuilder, RequestId};

pub(crate) enum ConditionalRequest {
    Unsent(RequestBuilder),
    Sent(PathId, SequenceNumber),
    Answered(Box<Response>),
}

impl RequestTable {
    pub fn submit_conditional_request(&mut self, destination: Destination, build_request: RequestBuilder) {
        self.conditional_requests.push((destination, ConditionalRequest::Unsent(build_request)));
    }

    /// Returns the entries that follow those of a chain on `path_id`.
    pub(super) fn seal_conditional_requests(&mut self, path_id: PathId, context: &mut Context) -> Vec<Forward> {
        let Context { now, directory, circuits, contacts, .. } = context;
        let Some(path) = circuits[self.circuit_id].get_path(path_id) else { return Vec::new() };
        let seal_request = |&mut (destination, ref mut request): &mut (Destination, ConditionalRequest)| {
            let (Destination::Relay(relay), ConditionalRequest::Unsent(build_request)) = (destination, &*request)
            else {
                return None;
            };
            let channel = path.get_or_create_channel(destination, directory).ok()?;
            let (sequence_number, layer) = channel.seal_request(&build_request(channel.binding()).abbreviate()).ok()?;
            contacts.insert(directory, relay, RelayContact::Storage(self.circuit_id.key), *now);
            *request = ConditionalRequest::Sent(path_id, sequence_number);
            Some(Forward { is_conditional: true, ..Forward::new(destination, layer) })
        };
        self.conditional_requests.iter_mut().filter_map(seal_request).collect()
    }

    /// Returns the conditional request that awaits a response to `id`.
    pub fn find_conditional_request(&mut self, id: AttemptId) -> Option<&mut ConditionalRequest> {
        self.conditional_requests.iter_mut().find_map(|(destination, request)| match *request {
            ConditionalRequest::Sent(path_id, sequence_number) => {
                (id == AttemptId { sequence_number, destination: *destination, path_id }).then_some(request)
            }
            _ => None,
        })
    }

    pub fn claim_conditional_response(
        &mut self,
        destination: Destination,
        min_proof_count: usize,
    ) -> Option<RequestId> {
        let (_, request) = self.conditional_requests.extract_if(.., |(other, _)| *other == destination).next()?;
        let ConditionalRequest::Answered(response) = request else { return None };
        match &*response {
            Response::FetchEnd { fragment_count: 0, next_start: None | Some(OTHER_HALF_START), .. }
                if min_proof_count == 0 => {}
            Response::ProofPage { proofs, .. } if (1..=proofs.len()).contains(&min_proof_count) => {}
            _ => return None,
        }
        let request_id = RequestId(self.next_request_id);
        self.next_request_id += 1;
        self.events.extend(response.split_page().map(|response| {
            let kind = match response {
                Response::Fragment(fragment) => EventKind::Fragment(fragment),
                response => EventKind::Completed(response),
            };
            Event { request_id, destination, kind }
        }));
        Some(request_id)
    }
}
