//! The spare of a put: a second relay, to which the middle sends it if the first is late or refuses it.
//!
//! The middle reports the first relay when it does so. Until the spare has failed or timed out too, the caller gets no
//! `Late` event.

use gullwing_protocol::directory::RelayIndex;
use gullwing_transport::cell::{Destination, ForwardFailure};

use super::RequestTable;
use super::outcomes::AttemptKey;
use crate::circuit::Hop;
use crate::context::Context;
use crate::overlap::RelayContact;
use crate::path::PathId;
use crate::request::{AttemptState, RequestId, RequestState, Spare, SpareState};

impl RequestState {
    /// Returns the spare of attempt `attempt_index`, while its response is possible.
    pub fn get_active_spare(&self, attempt_index: usize) -> Option<Spare> {
        self.spare.filter(|spare| attempt_index == 0 && matches!(spare.state, SpareState::Withheld | SpareState::Sent))
    }
}

impl RequestTable {
    pub fn set_spare(&mut self, request_id: RequestId, relay: RelayIndex) {
        if let Some(request) = self.requests.get_mut(&request_id).filter(|request| request.attempts.is_empty()) {
            request.spare = Some(Spare { relay, sequence_number: None, state: SpareState::Unsealed });
        }
    }

    pub fn take_sent_spares(&mut self) -> Vec<RelayIndex> {
        std::mem::take(&mut self.sent_spares)
    }

    /// Applies the middle's report about `destination` to the spares on a path. Returns the puts for which one was sent.
    pub(super) fn handle_spare_report(
        &mut self,
        path_id: PathId,
        destination: Destination,
        failure: ForwardFailure,
        context: &mut Context,
    ) -> Vec<AttemptKey> {
        let (mut replaced_puts, mut failed_ids, now) = (Vec::new(), Vec::new(), context.now);
        for request in self.requests.values_mut() {
            let Some(spare) = request.get_active_spare(0) else { continue };
            let attempt = &mut request.attempts[0];
            if attempt.id.path_id != path_id {
                continue;
            } else if destination == request.destination {
                // The spare's response follows the report by a round trip between relays.
                let link_timeout = context.links.get_link(attempt.link_id).map(|link| link.get_request_timeout());
                let start_time = now.checked_sub(link_timeout.unwrap_or_default());
                attempt.timer_started_at = attempt.timer_started_at.max(start_time.unwrap_or(now));
                attempt.is_refused |= !matches!(failure, ForwardFailure::Late { .. });
                request.spare = Some(Spare { state: SpareState::Sent, ..spare });
                self.sent_spares.extend((spare.state == SpareState::Withheld).then_some(spare.relay));
                context.circuits[self.circuit_id].failure_times.insert(Hop::Destination(destination), now);
                context.contacts.insert(
                    &context.directory,
                    spare.relay,
                    RelayContact::Storage(self.circuit_id.key),
                    now,
                );
                replaced_puts.push((request.id, 0));
            } else if destination == Destination::Relay(spare.relay) && spare.state == SpareState::Sent {
                failed_ids.push(request.id);
            }
        }
        failed_ids.into_iter().for_each(|request_id| self.fail_spare(request_id, context));
        replaced_puts.iter().for_each(|&key| self.confirm_leader(key, context));
        self.handle_change(now);
        replaced_puts
    }

    /// Makes a put late, because its spare has not stored it either.
    pub(super) fn fail_spare(&mut self, request_id: RequestId, context: &mut Context) {
        let Some(request) = self.requests.get_mut(&request_id) else { return };
        let Some(spare) = &mut request.spare else { return };
        spare.state = SpareState::Failed;
        let hop = Hop::Destination(Destination::Relay(spare.relay));
        context.circuits[self.circuit_id].failure_times.insert(hop, context.now);
        self.events.extend(request.mark_late());
        if request.attempts[0].is_refused && request.attempts[0].state == AttemptState::Sent {
            self.fail_attempt((request_id, 0), true, ForwardFailure::Unreachable, context);
        }
    }
}
