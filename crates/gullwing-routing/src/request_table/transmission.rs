//! The sealing and transmission of the attempts that are due, as far as the window allows.

use std::time::Duration;

use gullwing_protocol::directory::Direction;
use gullwing_transport::cell::{Destination, Forward, MAX_CELL_LENGTH, STATUS_LIFETIME};
use gullwing_transport::onion::{RequestBatch, pack_entries};
use tokio::time::Instant;

use super::RequestTable;
use crate::circuit::Hop;
use crate::context::Context;
use crate::error::RoutingError;
use crate::guard_link::{CellPosition, GuardStatus, LinkId, Transport};
use crate::guard_selection::{LinkQuery, LinkSelection};
use crate::overlap::RelayContact;
use crate::path::{AttemptId, PathId};
use crate::request::{Attempt, AttemptState, Page, RequestId, RequestKind, SHORT_RESPONSE_LENGTH, SpareState};
use crate::timers::Timers;

/// The attempts that a silent middle counts as. The retries to a dead destination would otherwise try every dead middle,
/// and three such failures replace a working guard.
const SILENT_MIDDLE_USE_COUNT: usize = 2;
/// The spares that fit a cell beside two followers.
const SPARES_PER_CELL: usize = 3;

/// The attempts that leave together on one path.
struct Batch {
    path_id: PathId,
    forwards: Vec<(RequestId, Forward)>,
    /// The spares of those.
    spares: Vec<Forward>,
    prefix: RequestBatch,
}

/// Returns `forwards` with `spares` in the room that each pair of followers leaves in its cell.
fn insert_spares(forwards: Vec<Forward>, spares: Vec<Forward>) -> Vec<Forward> {
    let (mut entries, mut spares, mut follower_count) = (Vec::new(), spares.into_iter(), 0);
    for forward in forwards {
        follower_count = if forward.is_abbreviated() { follower_count + 1 } else { 0 };
        entries.push(forward);
        if follower_count == 2 {
            entries.extend(spares.by_ref().take(SPARES_PER_CELL));
            follower_count = 0;
        }
    }
    entries.extend(spares);
    entries
}

impl RequestTable {
    /// Returns when to call again if the requests have to wait for a guard link.
    pub(super) fn transmit_due_requests(&mut self, context: &mut Context) -> Option<Instant> {
        let started_at = self.link_wait_started_at.take().unwrap_or(context.now);
        self.blocking_link = None;
        self.find_due_request(context)?;
        let excluded_guards = &context.list_excluded_guards(self.circuit_id);
        let (set, priority) = (self.circuit_id.guard_set, self.priority);
        let parallel_count = if excluded_guards.is_empty() { set.get_dial_count() } else { 1 };
        let query = LinkQuery { set, priority, started_at, parallel_count, excluded_guards };
        match context.select_link(&query) {
            // An exchange that has begun is completed: its acknowledgements spare later polls the same fragments.
            Ok(LinkSelection::Ready(link_id)) if self.has_response => self.transmit_requests(link_id, context),
            Ok(LinkSelection::Ready(link_id)) => {
                match context.links.check_queueing_delay(link_id, priority, context.now) {
                    None => self.transmit_requests(link_id, context),
                    retry_time => return retry_time,
                }
            }
            Ok(LinkSelection::Waiting(retry_time)) => {
                self.link_wait_started_at = Some(started_at);
                return Some(retry_time);
            }
            Err(error) => {
                context.circuits[self.circuit_id]
                    .failure_times
                    .retain(|hop, _| !matches!(hop, Hop::Guard(_) | Hop::SuspectedGuard(_)));
                while let Some(&request_id) = self.requests.keys().next() {
                    self.fail_request(request_id, error.clone());
                }
            }
        }
        None
    }

    /// Removes the requests that are no longer due from the front of the queue, and returns the first that is.
    fn find_due_request(&mut self, context: &Context) -> Option<RequestId> {
        loop {
            let id = *self.due_requests.front()?;
            if self.requests.get(&id).is_some_and(|request| request.is_due(&context.links, context.now)) {
                return Some(id);
            }
            self.due_requests.pop_front();
        }
    }

    /// The window is checked between groups of n small requests, so that the puts of an envelope share their prefix
    /// and its acknowledgements leave together.
    fn transmit_requests(&mut self, link_id: LinkId, context: &mut Context) {
        let window = &mut context.links.get_link_mut(link_id).expect("a selected link exists").window;
        window.has_grouped_puts &= !window.is_empty();
        let mut batches = Vec::new();
        let fragment_count = context.directory.parameters().coding.fragment_count;
        let (mut group_count, mut group_end) = (0, 0);
        while let Some(request_id) = self.find_due_request(context) {
            if group_count == fragment_count || self.reserved_length.get() >= group_end {
                if !self.has_capacity(link_id, context) {
                    self.blocking_link = Some(link_id);
                    break;
                }
                (group_count, group_end) =
                    (0, self.reserved_length.get() + usize::from(fragment_count) * MAX_CELL_LENGTH);
            }
            if batches.is_empty() {
                let create_batch = |path_id| Batch {
                    path_id,
                    forwards: Vec::new(),
                    spares: Vec::new(),
                    prefix: RequestBatch::default(),
                };
                batches.extend(context.rank_paths(self.circuit_id, link_id).into_iter().map(create_batch));
                self.check_guard_status(link_id, context);
                self.schedule_scan(context.now);
            }
            self.due_requests.pop_front();
            group_count += u8::from(self.requests[&request_id].attempts.is_empty());
            if let Err(error) = self.seal_attempt(request_id, &mut batches, link_id, context) {
                self.fail_request(request_id, error);
            }
        }
        for batch in batches.into_iter().filter(|batch| !batch.forwards.is_empty()) {
            if let Err(error) = self.send_batch(batch, link_id, context) {
                tracing::debug!(%error, "a cell was not sent");
            }
        }
    }

    /// Sends `batch` in as few cells as possible, and records each attempt's cell.
    fn send_batch(&mut self, mut batch: Batch, link_id: LinkId, context: &mut Context) -> Result<(), RoutingError> {
        let is_chain = batch.forwards.last().is_some_and(|(_, forward)| forward.is_chained);
        let conditional_forwards =
            if is_chain { self.seal_conditional_requests(batch.path_id, context) } else { Vec::new() };
        context.record_contact(batch.path_id.middle, RelayContact::Middle(self.circuit_id.key));
        let link = context.links.get_link_mut(link_id).expect("a selected link exists");
        let path = context.circuits[self.circuit_id].get_path(batch.path_id).expect("a sealed request has a path");
        // A routine poll asks the relays of the leader and the first two followers, so no two of those share a cell.
        let follower_runs = batch.forwards.split_mut(|(_, forward)| !forward.is_abbreviated());
        follower_runs.flat_map(|run| run.chunks_exact_mut(4)).for_each(|followers| followers.swap(1, 2));
        // The middle withholds followers until their leader arrives. If that is last, it forwards an envelope's puts
        // together however slow the link is, and their responses share a cell.
        let is_long_send =
            self.blocking_link.is_some() && batch.forwards.iter().any(|(_, forward)| forward.is_abbreviated());
        link.window.has_grouped_puts |= is_long_send && link.window.has_rate();
        if link.window.has_grouped_puts {
            batch.forwards.chunk_by_mut(|_, (_, next)| next.is_abbreviated()).for_each(|puts| puts.rotate_left(1));
        }
        let (request_ids, mut forwards): (Vec<_>, Vec<_>) = batch.forwards.into_iter().unzip();
        forwards.extend(conditional_forwards);
        let mut request_ids = request_ids.iter();
        for entries in pack_entries(insert_spares(forwards, batch.spares)) {
            let entry_ids = request_ids.by_ref().take(entries.iter().filter(|entry| !entry.is_spare()).count());
            let position = link.send_cell(path.seal_cell(entries, link_id, &mut context.rng)?, context.now);
            for id in entry_ids {
                let attempt = self.requests.get_mut(id).and_then(|request| request.attempts.last_mut());
                attempt.expect("a sealed request has an attempt").position = position;
            }
        }
        Ok(())
    }

    /// Sends a probe ahead of the requests if the device's clock has jumped, or if the guard's status is out of date and
    /// the guard will not update it. A probe also finds the failure of an idle link sooner.
    fn check_guard_status(&self, link_id: LinkId, context: &mut Context) {
        if !self.circuit_id.guard_set.is_receive_half() {
            context.subscribe_to_directory(link_id);
        }
        let (is_clock_checked, interval) =
            (context.is_clock_checked(), context.directory.parameters().directory_interval());
        let Some(link) = context.links.get_link_mut(link_id) else { return };
        let is_current = |status: GuardStatus| {
            let age = Duration::from_millis(status.received_at.device_time.0.abs_diff(context.device_time.0));
            age < interval || context.now >= status.received_at.instant + STATUS_LIFETIME
        };
        let max_idle_time = match self.circuit_id.direction() {
            Direction::Send => Timers::SEND_LIVENESS,
            // Over TCP the guard's update would take a packet of its own too.
            Direction::Receive if link.transport == Transport::Tcp => STATUS_LIFETIME,
            Direction::Receive => Duration::MAX,
        };
        if !link.status.is_some_and(is_current)
            || !is_clock_checked
            || context.now - link.last_received_at >= max_idle_time
        {
            link.send_probe(context.now);
        }
    }

    /// Adds an attempt to the first of `batches` whose path the request has used least. A retry prefers a middle that
    /// has not failed to reach the destination.
    fn seal_attempt(
        &mut self,
        request_id: RequestId,
        batches: &mut Vec<Batch>,
        link_id: LinkId,
        &mut Context { now, ref directory, ref mut links, ref mut circuits, ref mut rng, .. }: &mut Context,
    ) -> Result<(), RoutingError> {
        let request = self.requests.get_mut(&request_id).expect("only outstanding requests are due");
        let (circuit, link) =
            (&mut circuits[self.circuit_id], links.get_link_mut(link_id).expect("a selected link exists"));
        let mut backoff = request.draw_backoff(circuit, link, self.stalled_backoff_count, rng);
        if link.is_resuming && self.circuit_id.direction() == Direction::Receive {
            // The guard withholds a long response until the client has proved its address.
            backoff += link.round_trip.smoothed();
        }
        let batch = loop {
            let get_rank = |&(_, &Batch { path_id, .. }): &(usize, &Batch)| {
                // A first attempt stays with the others of its envelope or poll.
                let failure_time = circuit.failure_times.get(&Hop::LastLink(path_id.middle, request.destination));
                let use_count =
                    request.count_attempts(|attempt| attempt.id.path_id == path_id && !attempt.is_chained());
                let is_silent =
                    circuit.is_silent(Hop::Middle(path_id.middle), now) || link.silent_relays.contains(&path_id.middle);
                (
                    use_count / request.kind.get_attempts_per_path() + SILENT_MIDDLE_USE_COUNT * usize::from(is_silent),
                    failure_time.filter(|_| !request.attempts.is_empty()),
                )
            };
            let (index, batch) = batches.iter().enumerate().min_by_key(get_rank).ok_or(RoutingError::NoMiddle)?;
            // No channel can be opened to a middle whose onion key has a low order.
            match circuit.get_or_create_path(batch.path_id, directory, rng, now) {
                Ok(_) => break &mut batches[index],
                Err(_) => drop(batches.remove(index)),
            }
        };
        let (path_id, destination) = (batch.path_id, request.destination);
        let path = circuit.get_path(path_id).expect("the selected batch has a path");
        let channel = path.get_or_create_channel(destination, directory)?;
        if !request.attempts.is_empty() {
            // A retry depends on no other cell.
            batch.prefix = RequestBatch::default();
        }
        let content = (request.build_request)(channel.binding());
        request.kind = RequestKind::new(&content);
        let (sequence_number, layer) = channel.seal_batched_request(&content.abbreviate(), &mut batch.prefix)?;
        if let Some(spare) = request.spare.as_mut().filter(|_| request.attempts.is_empty()) {
            let destination = Destination::Relay(spare.relay);
            let channel = path.get_or_create_channel(destination, directory).ok();
            if let Some((number, layer)) = channel.and_then(|channel| channel.seal_spare(&batch.prefix).ok()?) {
                (spare.sequence_number, spare.state) = (Some(number), SpareState::Withheld);
                batch.spares.push(Forward::new(destination, layer));
            }
        }
        let chain_length = std::mem::replace(&mut request.chain_length, 1);
        let id = AttemptId { sequence_number, destination, path_id };
        let forward = Forward { is_chained: chain_length > 1, ..Forward::new(destination, layer) };
        let leader = batch.forwards.iter().rfind(|(_, other)| !other.is_abbreviated());
        let reserved_length = forward.layer.len() + SHORT_RESPONSE_LENGTH + request.kind.estimate_page_length();
        request.transmit_time = None;
        // The period was for the timeouts of the former guard.
        request
            .deadline
            .take_if(|_| request.attempts.last().is_some_and(|last| last.id.path_id.guard != path_id.guard));
        let ignores_report = request.is_report_known(link, id);
        request.attempts.reserve_exact(1);
        request.attempts.push(Attempt {
            id,
            link_id,
            position: CellPosition { index: 0, sent_at: now },
            timer_started_at: now,
            backoff,
            state: AttemptState::Sent,
            request_length: forward.layer.len(),
            chain_length,
            reservation: link.window.reserve(reserved_length, &self.reserved_length, now),
            unconfirmed_leader: leader.map(|&(id, _)| id).filter(|_| forward.is_abbreviated()),
            ignores_report,
            is_refused: false,
            page: Page::default(),
        });
        link.expect_response(request.get_relay_timeout(circuit), now);
        batch.forwards.push((request_id, forward));
        Ok(())
    }
}
