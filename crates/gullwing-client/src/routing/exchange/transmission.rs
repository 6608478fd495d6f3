//! The choice of a path for each attempt, and its transmission.

use std::collections::BTreeMap;
use std::time::Duration;

use gullwing_protocol::directory::Direction;
use gullwing_protocol::request::Request;
use gullwing_transport::cell::Forward;
use rand::RngExt as _;
use tokio::time::Instant;

use super::request::{Attempt, AttemptState, MAX_ATTEMPT_COUNT, Page, PendingRequest};
use super::{Exchange, RequestId};
use crate::routing::circuit::{Hop, PathId, ReplyRoute};
use crate::routing::guard_link::{GuardLink, LINK_TIMEOUT, LinkId};
use crate::routing::guard_selection::{LinkQuery, LinkSelection};
use crate::routing::overlap::{Contact, MiddleUse};
use crate::routing::{RoutingError, State};

/// The most requests of one exchange that are in flight and not late: about 55 KB of puts or acknowledgements.
const SEND_WINDOW_LENGTH: usize = 40;
const RECEIVE_WINDOW_LENGTH: usize = 192;
/// For how long after a cell from a guard or middle it is assumed to be running.
const LIVENESS_PERIOD: Duration = Duration::from_secs(1);
/// The same for a guard that carries polls.
const RECEIVE_LIVENESS_PERIOD: Duration = Duration::from_secs(10);
/// The multiple of the hedge timeout for the first attempt of an acknowledgement on a path that has just answered. Its
/// relay is probably slow to commit, and another path would cost it a refusal, a key agreement and an authorization.
const ACKNOWLEDGEMENT_TIMEOUT_FACTOR: f64 = 4.0;

impl Exchange {
    /// Sends the attempts that are due. Returns when to call again if they have to wait for a guard link.
    pub(super) fn transmit_due_requests(&mut self, state: &mut State, now: Instant) -> Option<Instant> {
        let request_ids = self.list_due_requests(state, now);
        let started_at = self.link_wait_started_at.take().unwrap_or(now);
        if request_ids.is_empty() {
            return None;
        }
        let excluded_guards = &state.circuits.get_circuit(self.circuit_id).silent_hops.list_guards(now);
        let parallel_count = self.router.core().options.get_dial_count(self.circuit_id.direction());
        let (set, priority) = (self.circuit_id.guard_set, self.priority);
        let query = LinkQuery { set, priority, started_at, parallel_count, excluded_guards };
        match self.router.core().select_link(state, &query, now) {
            LinkSelection::Ready(link_id) => self.transmit_requests(state, &request_ids, link_id, now),
            LinkSelection::Pending(retry_time) if now < started_at + LINK_TIMEOUT => {
                self.link_wait_started_at = Some(started_at);
                return Some(retry_time);
            }
            LinkSelection::Pending(_) | LinkSelection::Unavailable => {
                state.circuits.get_circuit(self.circuit_id).silent_hops.remove_guards();
                self.fail_without_guard(state);
            }
            LinkSelection::Refused => self.fail_without_guard(state),
        }
        None
    }

    fn fail_without_guard(&mut self, state: &mut State) {
        let error = state.refusals.get_link_error(self.circuit_id.guard_set);
        while let Some(&request_id) = self.requests.keys().next() {
            self.fail_request(state.circuits.get_circuit(self.circuit_id), request_id, error.clone());
        }
    }

    /// Stalled requests are retried one at a time until a reply arrives, so that overloaded relays, which look
    /// like silent ones, do not get every request many times.
    fn list_due_requests(&self, state: &mut State, now: Instant) -> Vec<RequestId> {
        let circuit = &*state.circuits.get_circuit(self.circuit_id);
        let stalled_requests = self.requests.values().filter(|request| request.is_stalled(circuit));
        let probe = stalled_requests.min_by_key(|request| (request.transmit_time.is_some(), request.attempts.len()));
        let probe_id = probe.map(|request| request.id);
        let is_in_flight = |request: &&PendingRequest| !request.attempts.is_empty() && !request.is_late;
        let window_length =
            if self.circuit_id.direction() == Direction::Send { SEND_WINDOW_LENGTH } else { RECEIVE_WINDOW_LENGTH };
        let free_count = window_length.saturating_sub(self.requests.values().filter(is_in_flight).count());
        let due_requests = self.requests.values().filter(|request| {
            request.is_due(&state.links, now) && (Some(request.id) == probe_id || !request.is_stalled(circuit))
        });
        let retries = due_requests.clone().filter(|request| !request.attempts.is_empty());
        let first_attempts = due_requests.filter(|request| request.attempts.is_empty()).take(free_count);
        retries.chain(first_attempts).map(|request| request.id).collect()
    }

    fn transmit_requests(&mut self, state: &mut State, request_ids: &[RequestId], link_id: LinkId, now: Instant) {
        let paths = self.rank_paths(state, link_id, now);
        let preferred_path = paths.first().and_then(|&id| state.circuits.get_circuit(self.circuit_id).get_path(id));
        let is_path_live =
            preferred_path.and_then(|path| path.last_reply_at).is_some_and(|at| now < at + LIVENESS_PERIOD);
        let mut forwards = BTreeMap::<PathId, Vec<Forward>>::new();
        let mut has_retry = false;
        for &request_id in request_ids {
            let is_retry = !self.requests[&request_id].attempts.is_empty();
            has_retry |= is_retry;
            let copy_count = if is_retry || is_path_live {
                1
            } else {
                self.router.core().options.get_copy_count(self.circuit_id.direction())
            };
            let result = (0..copy_count).try_for_each(|_| {
                let (path_id, forward) = self.seal_attempt(state, request_id, &paths, link_id, now)?;
                forwards.entry(path_id).or_default().push(forward);
                Ok(())
            });
            if let Err(error) = result {
                self.fail_request(state.circuits.get_circuit(self.circuit_id), request_id, error);
            }
        }
        let Some(link) = state.links.get_link(link_id) else { return };
        for (path_id, forwards) in forwards {
            let path = state.circuits.get_circuit(self.circuit_id).get_path(path_id);
            if let Some(Err(error)) = path.map(|path| path.send_forwards(forwards, link, &mut state.rng)) {
                tracing::debug!(%error, "a cell was not sent");
            }
        }
        self.probe_guard(state, link_id, has_retry, now);
    }

    /// Sends a probe, whose answer tells a silent guard from a silent middle. A frequent poll's first attempt goes
    /// without one unless the guard's status is out of date, because polls are most of a guard's load.
    fn probe_guard(&self, state: &mut State, link_id: LinkId, has_retry: bool, now: Instant) {
        let Some(link) = state.links.get_link_mut(link_id) else { return };
        let device_time = self.router.core().clock.now();
        let interval_ms = state.directory.parameters().directory_interval_ms;
        let is_status_current =
            link.status.is_some_and(|status| status.received_at.device_time.0.abs_diff(device_time.0) < interval_ms);
        let idle_time = now - link.last_received_at;
        let is_send = self.circuit_id.direction() == Direction::Send;
        if !is_status_current
            || idle_time >= if is_send { LIVENESS_PERIOD } else { RECEIVE_LIVENESS_PERIOD }
            || (has_retry && idle_time >= link.round_trip.get_timeout())
        {
            link.send_probe(now);
        }
    }

    /// Returns the paths on link `link_id` in the order of the middle sample, with silent middles last. Those that
    /// serve another address of this client are left out while any other may work.
    fn rank_paths(&self, state: &mut State, link_id: LinkId, now: Instant) -> Vec<PathId> {
        let Some(&GuardLink { guard, ref silent_relays, .. }) = state.links.get_link(link_id) else {
            return Vec::new();
        };
        let get_operator = |relay| state.directory.get_relay(relay).map(|entry| entry.operator);
        let circuit = state.circuits.get_circuit(self.circuit_id);
        let middles =
            circuit.get_middles(&mut state.samples, &state.directory, self.router.core().clock.now()).to_vec();
        let rank_middle = |middle| {
            let failure_time = circuit.silent_hops.get_failure_time(Hop::Middle(middle), now);
            let middle_use =
                state.contacts.get_middle_use(self.router.options(), &state.directory, self.circuit_id.key, middle);
            ((failure_time, silent_relays.contains(&middle), middle_use), PathId { guard, middle })
        };
        let mut paths: Vec<_> = middles
            .into_iter()
            .filter(|&middle| get_operator(middle) != get_operator(guard))
            .map(rank_middle)
            .collect();
        paths.sort_by_key(|&(rank, _)| rank);
        if let Some(((None, false, MiddleUse::None | MiddleUse::OtherRole), _)) = paths.first() {
            paths.retain(|&((.., middle_use), _)| middle_use != MiddleUse::OtherAddress);
        }
        paths.into_iter().map(|(_, path_id)| path_id).collect()
    }

    /// The first retry is a failover, and keeps the timeout. Later ones back off with jitter, and stalled requests
    /// back off together.
    fn draw_timeout_factor(&self, state: &mut State, request_id: RequestId, now: Instant) -> f64 {
        let circuit = state.circuits.get_circuit(self.circuit_id);
        let count_backoffs =
            |request: &PendingRequest| request.count_attempts(|attempt| attempt.sent_at < now).checked_sub(2);
        if count_backoffs(&self.requests[&request_id]).is_none() {
            return 1.0;
        }
        let requests = self.requests.values().filter(|request| request.id == request_id || request.is_stalled(circuit));
        let backoff_count = requests.filter_map(count_backoffs).sum::<usize>().min(MAX_ATTEMPT_COUNT);
        f64::from(1u32 << backoff_count) * state.rng.random_range(1.0..1.5)
    }

    /// Adds an attempt on the first of `paths` that the request has used least.
    fn seal_attempt(
        &mut self,
        state: &mut State,
        request_id: RequestId,
        paths: &[PathId],
        link_id: LinkId,
        now: Instant,
    ) -> Result<(PathId, Forward), RoutingError> {
        let mut timeout_factor = self.draw_timeout_factor(state, request_id, now);
        let request = self.requests.get_mut(&request_id).expect("only outstanding requests are due");
        let count_uses = |path_id: &&PathId| request.count_attempts(|attempt| attempt.id.path_id == **path_id);
        let path_id = *paths.iter().min_by_key(count_uses).ok_or(RoutingError::NoMiddle)?;
        let circuit = state.circuits.get_circuit(self.circuit_id);
        let path = circuit.get_or_create_path(path_id, &state.directory, &mut state.rng)?;
        let is_path_live =
            request.attempts.is_empty() && path.last_reply_at.is_some_and(|time| now < time + RECEIVE_LIVENESS_PERIOD);
        if request.attempts.iter().any(|attempt| attempt.sent_at < now) {
            // A retry depends on no other cell.
            path.end_batch();
        }
        let build_request = |binding| {
            let content = (request.build_request)(binding);
            request.is_subscription = matches!(content, Request::Fetch { lease_s: 1.., .. });
            if self.circuit_id.direction() == Direction::Receive
                && !matches!(content, Request::Fetch { .. })
                && is_path_live
            {
                timeout_factor = ACKNOWLEDGEMENT_TIMEOUT_FACTOR;
            }
            content
        };
        let route = ReplyRoute { request_id, inbox: self.inbox_sender.clone() };
        let (id, forward) =
            path.seal_request(request.destination, build_request, route, &state.directory, &mut state.rng)?;
        let unconfirmed_leader = path.leader_id.filter(|_| forward.is_abbreviated());
        if let (None, Some(link)) = (request.deadline, state.links.get_link(link_id)) {
            request.extend_deadline(circuit, link.get_expected_delay(), now);
        }
        request.transmit_time = None;
        let page = Page::default();
        request.attempts.push(Attempt {
            id,
            link_id,
            sent_at: now,
            postponed_at: None,
            state: AttemptState::Sent,
            timeout_factor,
            unconfirmed_leader,
            page,
        });
        state.contacts.record_contact(path_id.middle, Contact::Middle(self.circuit_id.key), now);
        Ok((path_id, forward))
    }
}
