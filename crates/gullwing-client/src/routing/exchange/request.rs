//! The attempts and timers of one request.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_protocol::directory::Direction;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::request::{ChannelBinding, Request, Response};
use gullwing_transport::cell::Destination;
use tokio::time::Instant;

use super::{Event, EventKind, RequestId};
use crate::routing::circuit::{AttemptId, Circuit};
use crate::routing::guard_link::{GuardLinks, LinkId};
use crate::routing::round_trip::MIN_MARGIN;

/// The most transmissions of one request.
pub(crate) const MAX_ATTEMPT_COUNT: usize = 8;
/// The most fragments accepted for one attempt, which bounds what a dishonest relay can make the client hold.
const MAX_PAGE_LENGTH: usize = 1024;
/// The times without progress after which a request fails, on a path with a short round-trip time. A put waits
/// longer, because a new exchange would repeat it and ignore the acknowledgement that is on its way.
const MIN_SEND_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_RECEIVE_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds how much a guard can slow its own replacement by simulating loss, in round trips of its link.
const MAX_POSTPONED_ROUND_TRIP_COUNT: u32 = 5;

type RequestBuilder = Box<dyn Fn(ChannelBinding) -> Request + Send + Sync>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum AttemptState {
    /// Nothing has come back.
    Sent,
    /// Part of a page has arrived.
    Answered,
    /// The guard or middle shed load, so the retry waits for the timer.
    Shed,
    /// The middle reported that the destination did not take the request.
    DestinationFailed,
    /// The guard reported that it cannot reach the middle.
    PathRefused,
    /// Nothing came back on the path in time.
    PathTimedOut,
}

impl AttemptState {
    pub(crate) fn is_path_failure(self) -> bool {
        matches!(self, Self::PathRefused | Self::PathTimedOut)
    }
}

/// One transmission of a request.
pub(crate) struct Attempt {
    pub id: AttemptId,
    pub link_id: LinkId,
    pub sent_at: Instant,
    /// When its timer was last restarted, for a loss on the guard link or a report of the middle.
    pub postponed_at: Option<Instant>,
    pub state: AttemptState,
    /// The multiple of the hedge timeout after which this attempt is late: the backoff and its jitter.
    pub timeout_factor: f64,
    /// The request whose prefix this attempt omits, until a reply shows that the middle has received it.
    pub unconfirmed_leader: Option<RequestId>,
    pub page: Page,
}

impl Attempt {
    /// Returns whether its middle has replied to any request since it was sent.
    pub(crate) fn has_path_replied(&self, circuit: &mut Circuit) -> bool {
        circuit.get_path(self.id.path_id).is_some_and(|path| path.last_reply_at > Some(self.sent_at))
    }
}

/// The responses to one attempt. Two attempts of a fetch may see different mailbox contents, so they are not merged.
#[derive(Default)]
pub(crate) struct Page {
    fragment_hashes: BTreeSet<[u8; 32]>,
    final_response: Option<Response>,
}

impl Page {
    /// Records `response`, and returns the event for a fragment that is new.
    pub(crate) fn add_response(&mut self, response: Response) -> Option<EventKind> {
        if matches!(response, Response::Fragment(_))
            && (self.fragment_hashes.len() >= MAX_PAGE_LENGTH
                || !self.fragment_hashes.insert(compute_hash("gullwing/v1/page-entry", &response)))
        {
            return None;
        }
        match response {
            Response::Push(fragment) | Response::Fragment(fragment) => Some(EventKind::Fragment(fragment)),
            response => {
                self.final_response = Some(response);
                None
            }
        }
    }

    /// Returns the final response once every fragment that it announces has arrived.
    pub(crate) fn take_final_response(&mut self) -> Option<Response> {
        self.final_response.take_if(|response| match response {
            Response::FetchEnd { fragment_count, .. } => self.fragment_hashes.len() >= usize::from(*fragment_count),
            _ => true,
        })
    }
}

pub(crate) struct PendingRequest {
    pub id: RequestId,
    pub destination: Destination,
    pub build_request: RequestBuilder,
    pub attempts: Vec<Attempt>,
    /// When the next attempt is due, or `None` while the last attempt's timer runs.
    pub transmit_time: Option<Instant>,
    /// When the request fails. Set by the first attempt, and extended by each fragment.
    pub deadline: Option<Instant>,
    pub is_late: bool,
    pub is_subscription: bool,
}

impl PendingRequest {
    pub(crate) fn new(
        id: RequestId,
        destination: Destination,
        build_request: RequestBuilder,
        start_time: Instant,
    ) -> Self {
        Self {
            id,
            destination,
            build_request,
            attempts: Vec::new(),
            transmit_time: Some(start_time),
            deadline: None,
            is_late: false,
            is_subscription: false,
        }
    }

    pub(crate) fn build_event(&self, kind: EventKind) -> Event {
        Event { request_id: self.id, destination: self.destination, kind }
    }

    /// Returns the `Late` event, unless it was already returned.
    pub(crate) fn mark_late(&mut self) -> Option<Event> {
        (!std::mem::replace(&mut self.is_late, true)).then(|| self.build_event(EventKind::Late))
    }

    pub(crate) fn extend_deadline(&mut self, circuit: &Circuit, link_round_trip_time: Duration, now: Instant) {
        let timeout = link_round_trip_time * 8 + circuit.get_relay_timeout() * 4;
        let min_timeout =
            if circuit.id.direction() == Direction::Send { MIN_SEND_TIMEOUT } else { MIN_RECEIVE_TIMEOUT };
        self.deadline = Some(now + min_timeout.max(timeout));
    }

    /// Returns whether several paths have timed out, and nothing has arrived on the circuit since the first attempt.
    pub(crate) fn is_stalled(&self, circuit: &Circuit) -> bool {
        self.count_attempts(|attempt| attempt.state == AttemptState::PathTimedOut) > 1
            && !circuit.has_reply_since(self.attempts[0].sent_at)
    }

    /// Cancels a retry that is still waiting, if the path that timed out has answered since.
    pub(crate) fn resume_slow_attempt(&mut self, circuit: &mut Circuit) {
        if let Some(attempt) = self.attempts.last_mut()
            && attempt.state == AttemptState::PathTimedOut
            && attempt.has_path_replied(circuit)
        {
            (attempt.state, self.transmit_time) = (AttemptState::Sent, None);
        }
    }

    /// Returns whether an attempt is due, by the timer or because the last attempt's guard stopped responding.
    pub(crate) fn is_due(&self, links: &GuardLinks, now: Instant) -> bool {
        let has_lost_link =
            |attempt: &Attempt| !links.get_link(attempt.link_id).is_some_and(|link| link.is_responsive(now));
        self.attempts.len() < MAX_ATTEMPT_COUNT
            && self.transmit_time.map_or_else(|| self.attempts.last().is_some_and(has_lost_link), |time| time <= now)
    }

    /// Returns when the last attempt is late. That is deferred while replies keep arriving on its path, because
    /// its own may be queued behind them.
    pub(crate) fn get_hedge_time(&self, circuit: &mut Circuit, links: &GuardLinks) -> Option<Instant> {
        let attempt = self.attempts.last().filter(|_| self.transmit_time.is_none())?;
        let timeout = links.get_link(attempt.link_id)?.get_expected_delay() + circuit.get_relay_timeout();
        let hedge_time = attempt.postponed_at.unwrap_or(attempt.sent_at) + timeout.mul_f64(attempt.timeout_factor);
        let last_reply_at = circuit.get_path(attempt.id.path_id)?.last_reply_at;
        Some(last_reply_at.map_or(hedge_time, |time| (time + MIN_MARGIN).clamp(hedge_time, hedge_time + timeout * 4)))
    }

    /// Restarts the last attempt's timer and probes the guard, if a loss on the guard link explains the delay. The link
    /// repairs that loss, and no later hop is at fault.
    pub(crate) fn try_postpone_timeout(&mut self, links: &mut GuardLinks, now: Instant) -> bool {
        let Some(attempt) = self.attempts.last_mut() else { return false };
        let Some(link) = links.get_link_mut(attempt.link_id) else { return false };
        let is_explained = link.is_responsive(now)
            && now < attempt.sent_at + link.round_trip.get_timeout() * MAX_POSTPONED_ROUND_TRIP_COUNT
            && link.has_loss_since(attempt.postponed_at.unwrap_or(attempt.sent_at), now);
        if is_explained {
            attempt.postponed_at = Some(now);
            link.send_probe(now);
        }
        is_explained
    }

    /// Returns the times at which this request needs attention. Some may have passed.
    pub(crate) fn list_timers(&self, circuit: &mut Circuit, links: &GuardLinks) -> [Option<Instant>; 4] {
        let link = self.attempts.last().and_then(|attempt| links.get_link(attempt.link_id));
        let probe_deadline = link.and_then(|link| link.get_probe_deadline());
        [self.transmit_time, self.deadline, self.get_hedge_time(circuit, links), probe_deadline]
    }

    pub(crate) fn count_attempts(&self, predicate: impl Fn(&Attempt) -> bool) -> usize {
        self.attempts.iter().filter(|attempt| predicate(attempt)).count()
    }

    /// Forgets an attempt that the guard did not forward, and makes the next one due.
    pub(crate) fn withdraw_attempt(&mut self, attempt_index: usize, circuit: &mut Circuit, now: Instant) -> Attempt {
        let attempt = self.attempts.remove(attempt_index);
        self.remove_route(&attempt, circuit);
        self.deadline.take_if(|_| self.attempts.is_empty());
        self.transmit_time = Some(now);
        attempt
    }

    pub(crate) fn remove_routes(&self, circuit: &mut Circuit) {
        self.attempts.iter().for_each(|attempt| self.remove_route(attempt, circuit));
    }

    fn remove_route(&self, attempt: &Attempt, circuit: &mut Circuit) {
        if let Some(path) = circuit.get_path(attempt.id.path_id) {
            path.remove_route(self.destination, attempt.id.sequence_number);
        }
    }
}
