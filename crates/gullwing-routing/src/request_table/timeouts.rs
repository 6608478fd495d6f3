//! The scan that applies the retry policy to every request of an exchange.

use std::time::Duration;

use gullwing_protocol::directory::Direction;
use itertools::Itertools as _;

use super::RequestTable;
use crate::budget::Priority;
use crate::context::Context;
use crate::error::RoutingError;
use crate::guard_link::GuardLink;
use crate::request::{RequestKind, RequestState};
use crate::retry::{GuardSuspicion, SuspectedHop};

/// The requests of a routine poll, which share a cell.
const FETCHES_PER_CELL: usize = 3;

impl RequestTable {
    pub(super) fn scan_if_due(&mut self, context: &mut Context) {
        if self.get_scan_time().is_some_and(|time| time <= context.now) {
            (self.scanned_at, self.scan_time) = (context.now, None);
            self.handle_timeouts(context);
            self.fail_expired_requests(context);
            self.list_due_requests(context);
        }
    }

    fn handle_timeouts(&mut self, &mut Context { now, ref mut links, ref mut circuits, .. }: &mut Context) {
        let (circuit, is_silence_ambiguous) = (&mut circuits[self.circuit_id], self.is_silence_ambiguous());
        // One relay of a lost chain is probably silent, so one substitute accompanies the retries.
        let mut needs_substitute = !self.requests.values().any(|request| request.is_late);
        for request in self.requests.values_mut() {
            request.resume_slow_attempt(circuit);
            let link = request.attempts.last().and_then(|attempt| links.get_link_mut(attempt.link_id));
            let mut timeout_time = None;
            if let Some(link) = link.filter(|_| request.transmit_time.is_none()) {
                timeout_time = request.check_timer(circuit, link, now);
                if timeout_time.is_none() {
                    let suspicion = match self.has_response {
                        true => GuardSuspicion::None,
                        false if !is_silence_ambiguous && link.is_lightly_loaded() => GuardSuspicion::Immediate,
                        false => GuardSuspicion::Repeated,
                    };
                    let suspect = request.handle_timeout(circuit, link, suspicion, now);
                    if self.priority == Priority::Background {
                        request.limit_acknowledgement_deadline(circuit, link, now);
                    }
                    let is_late = suspect == SuspectedHop::Destination
                        || (suspect == SuspectedHop::Chain && (self.has_response || needs_substitute))
                        || (suspect == SuspectedHop::Middle && is_silence_ambiguous);
                    if is_late && request.kind != RequestKind::Acknowledgement {
                        self.events.extend(request.mark_late());
                        needs_substitute = false;
                    }
                    if link.confirmed_position < request.attempts.last().map(|attempt| attempt.position) {
                        // The status tells a silent guard from a silent middle, and frees the attempt's reservation.
                        link.send_probe(now);
                    }
                }
            }
            if !request.can_retry() && request.is_due(links, now) {
                request.start_deadline(circuit, Duration::ZERO, now);
            } else if request.can_retry() && !request.get_link(links).is_some_and(|link| link.is_responsive(now)) {
                // The search for another guard has its own timeout, and must not use up the time for the destination.
                request.deadline = None;
            }
            if let Some(link) = request.get_link(links) {
                request.postpone_deadline(circuit, link);
            }
            let probe_deadline = request.get_link(links).and_then(GuardLink::get_probe_deadline);
            let timers = [timeout_time, request.transmit_time, request.deadline, probe_deadline];
            self.scan_time = timers.into_iter().flatten().filter(|&time| time > now).chain(self.scan_time).min();
            // A failed attempt occupies the window until its cell is known to have left.
            let failed_count = request.attempts.len() - usize::from(request.transmit_time.is_none());
            for attempt in &mut request.attempts[..failed_count] {
                if links.get_link(attempt.link_id).is_none_or(|link| link.confirmed_position >= Some(attempt.position))
                {
                    attempt.reservation.release_all();
                }
            }
        }
    }

    fn fail_expired_requests(&mut self, context: &mut Context) {
        let is_expired = |request: &&RequestState| request.deadline.is_some_and(|deadline| deadline <= context.now);
        let expired_ids: Vec<_> = self.requests.values().filter(is_expired).map(|request| request.id).collect();
        for request_id in expired_ids {
            self.fail_request(request_id, RoutingError::Timeout);
            context.circuits[self.circuit_id].try_grow_middles(context.device_time);
        }
    }

    fn list_due_requests(&mut self, context: &Context) {
        let circuit = &context.circuits[self.circuit_id];
        let stalled_requests = self.requests.values().filter(|request| request.is_stalled(circuit));
        let group_length = if self.circuit_id.direction() == Direction::Send { 1 } else { FETCHES_PER_CELL };
        let backoff_count: usize = stalled_requests.clone().filter_map(RequestState::count_backoffs).sum();
        self.stalled_backoff_count = backoff_count / group_length;
        let next_stalled: Vec<_> = stalled_requests
            .k_smallest_by_key(group_length, |request| {
                (request.transmit_time.is_some(), request.attempts.len(), request.id)
            })
            .collect();
        let due_requests = self.requests.values().filter(|request| {
            request.can_retry()
                && request.is_due(&context.links, context.now)
                && (!request.is_stalled(circuit) || next_stalled.iter().any(|other| other.id == request.id))
        });
        self.due_requests.clear();
        // The retry of a late request follows its substitute, which usually makes it unnecessary.
        self.due_requests.extend(due_requests.sorted_by_key(|request| request.is_late).map(|request| request.id));
    }

    /// Returns whether so few destinations owe a response that the silence of a path may as well be theirs.
    fn is_silence_ambiguous(&self) -> bool {
        let is_partly_saved = self.has_response && self.circuit_id.direction() == Direction::Send;
        let is_awaited =
            |request: &&RequestState| !(request.attempts.is_empty() || (is_partly_saved && request.is_late));
        let mut destinations = self.requests.values().filter(is_awaited).map(|request| request.destination);
        let first = destinations.next();
        // A send may have two substitutes outstanding, beside the late puts that they replace.
        let second = if is_partly_saved { destinations.find(|&other| Some(other) != first) } else { None };
        destinations.all(|other| [first, second].contains(&Some(other)))
    }
}
