//! The retry policy: when an attempt has timed out, which hop is suspect, and when the request is sent again.
//!
//! | Observation | Suspected on this circuit | Next attempt |
//! | --- | --- | --- |
//! | Earlier responses are arriving, or the link is repairing a loss | Nobody | None: the timer is extended |
//! | The guard is unresponsive | Nobody | Through the next guard |
//! | A relay shed the cell, or the cell with the shared prefix may be lost | Nobody | At the timeout |
//! | The middle responded to other requests, or reported a failure | The destination | One timeout after `Late` |
//! | The same for a chained request, of which the middle sends a notice | The chain | At once, without a chain. `Late` for one, or for all if a relay has responded |
//! | The path is silent, or the guard reported a failure | The middle, and the guard as [`GuardSuspicion`] says | At once |
//!
//! Each attempt takes the best path that the request has used least, and waits for the window. A silent middle counts as
//! used.

use std::time::Duration;

use gullwing_protocol::directory::Direction;
use gullwing_runtime::backoff::Backoff;
use gullwing_transport::cell::{Destination, ForwardFailure};
use rand::rngs::StdRng;
use tokio::time::Instant;

use crate::budget::Priority;
use crate::circuit::{Circuit, Hop};
use crate::guard_link::GuardLink;
use crate::link_table::LinkTable;
use crate::path::{AttemptId, PathId};
use crate::request::{Attempt, AttemptState, DIRECT_HOP_COUNT, RequestKind, RequestState, Spare, SpareState};
use crate::sample::SAMPLE_LENGTH;
use crate::timers::Timers;

/// The most transmissions of one request.
const MAX_ATTEMPT_COUNT: usize = 8;
/// The number of attempts without backoff: the first, and one failover.
const IMMEDIATE_ATTEMPT_COUNT: usize = 2;
/// The number of middles that report a destination's failure before a background request fails, which its poll repeats
/// if it needs the response. Any other request tries the whole sample, because several middles may be unable to reach a
/// destination that another one reaches.
const MAX_BACKGROUND_REPORT_COUNT: usize = 2;
/// The number of failed paths through one guard after which the circuit uses the next guard.
const MAX_PATH_FAILURE_COUNT: usize = 3;
/// The multiple of its timeout up to which a loss extends an attempt, and after which a probe checks that arriving
/// responses are really queued on the link. It bounds what a relay gains by simulating either.
const MAX_UNCHECKED_TIMEOUT_FACTOR: u32 = 3;
/// How much longer a put with a spare waits on a path that has responded, so that the middle's own timer ends first.
const SPARE_NOTICE_MARGIN: Duration = Duration::from_millis(120);

/// The hop to which a timeout is attributed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum SuspectedHop {
    None,
    Middle,
    Destination,
    /// Any relay of the chain can have dropped it. To suspect the destination would let that one cost it its receipts.
    Chain,
}

/// After how many silent paths a circuit leaves a guard that responds to probes. A silent path does not show which of
/// its two relays has failed, but a middle must not be able to choose the client's guard.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum GuardSuspicion {
    /// The exchange has had a response, so the silence is a destination's.
    None,
    /// After one, as far as [`crate::context::Context::list_excluded_guards`] allows.
    Immediate,
    /// After [`MAX_PATH_FAILURE_COUNT`].
    Repeated,
}

/// Returns the first hop of attempt `id` that the guard reports as silent. Fetches ignore reports about storage,
/// because a guard could steer them to relays that hold nothing.
fn get_reported_hop(link: &GuardLink, id: AttemptId) -> SuspectedHop {
    let is_send = link.set.class.direction == Direction::Send;
    match id.destination {
        _ if link.silent_relays.contains(&id.path_id.middle) => SuspectedHop::Middle,
        Destination::Relay(relay) if is_send && link.silent_relays.contains(&relay) => SuspectedHop::Destination,
        _ => SuspectedHop::None,
    }
}

impl Attempt {
    /// Returns whether its middle has responded to any request since it was sent.
    fn has_path_responded(&self, circuit: &Circuit) -> bool {
        circuit.get_last_response_time(self.id.path_id) > Some(self.position.sent_at)
    }
}

impl RequestState {
    /// Returns the spare of the last attempt, while its response is possible.
    fn get_last_spare(&self) -> Option<Spare> {
        self.get_active_spare(self.attempts.len().checked_sub(1)?)
    }

    /// Returns the hop of the last `attempt` that the guard has reported since it was sent. The middle replaces a
    /// reported destination by its spare.
    fn get_new_report(&self, attempt: &Attempt, link: &GuardLink) -> SuspectedHop {
        let has_spare = self.get_last_spare().is_some_and(|spare| !link.silent_relays.contains(&spare.relay));
        match get_reported_hop(link, attempt.id) {
            SuspectedHop::Destination if has_spare => SuspectedHop::None,
            _ if attempt.ignores_report => SuspectedHop::None,
            hop => hop,
        }
    }

    /// Returns the time that the relays beyond the guard are allowed for the last attempt.
    pub fn get_relay_timeout(&self, circuit: &Circuit) -> Duration {
        let further_count = self.attempts.last().map_or(0, |attempt| attempt.count_hops() - DIRECT_HOP_COUNT);
        let timeout =
            circuit.get_relay_timeout() + circuit.relay_round_trip.smoothed() * further_count / DIRECT_HOP_COUNT;
        match self.kind {
            RequestKind::Acknowledgement => timeout.max(Timers::ACKNOWLEDGEMENT_TIMEOUT),
            _ => timeout,
        }
    }

    /// Returns whether the next attempt is sent in spite of a report. After a change of guard, the report about its
    /// destination is new to the caller.
    pub fn is_report_known(&self, link: &GuardLink, id: AttemptId) -> bool {
        match get_reported_hop(link, id) {
            SuspectedHop::Destination => self.attempts.is_empty() || self.is_late,
            hop => hop == SuspectedHop::Middle,
        }
    }

    /// Returns the number of attempts that have backed off, or `None` if the next one does not.
    pub fn count_backoffs(&self) -> Option<usize> {
        self.attempts.len().checked_sub(IMMEDIATE_ATTEMPT_COUNT)
    }

    /// Returns the extension of the next attempt's timeout. Stalled requests back off together, so they pass the sum of
    /// their counts as `min_backoff_count`.
    pub fn draw_backoff(
        &self,
        circuit: &Circuit,
        link: &GuardLink,
        min_backoff_count: usize,
        rng: &mut StdRng,
    ) -> Duration {
        let Some(backoff_count) = self.count_backoffs() else { return Duration::ZERO };
        let backoff = Backoff::new(link.round_trip.smoothed() + circuit.get_relay_timeout(), Timers::SEND_RETRY_PERIOD);
        backoff.with_retry_count(backoff_count.max(min_backoff_count) as u32).next_delay(rng)
    }

    /// Returns when `attempt` times out.
    fn get_timeout_time(&self, attempt: &Attempt, circuit: &Circuit, link: &GuardLink) -> Instant {
        if attempt.state == AttemptState::Sent && self.get_new_report(attempt, link) != SuspectedHop::None {
            return attempt.timer_started_at;
        }
        let timeout_time = self.get_guard_time(attempt, circuit) + link.get_request_timeout();
        self.get_queue_time(attempt, circuit, link).map_or(timeout_time, |time| time.max(timeout_time))
    }

    /// Returns when the response to `attempt` should have reached the guard.
    fn get_guard_time(&self, attempt: &Attempt, circuit: &Circuit) -> Instant {
        let awaits_notice = self.get_last_spare().is_some_and(|spare| spare.state == SpareState::Withheld)
            && attempt.has_path_responded(circuit);
        let allowance = SPARE_NOTICE_MARGIN * awaits_notice.into();
        attempt.timer_started_at + self.get_relay_timeout(circuit) + attempt.backoff + allowance
    }

    /// Returns until when the response to `attempt` may be queued behind those that are arriving on `link`.
    fn get_queue_time(&self, attempt: &Attempt, circuit: &Circuit, link: &GuardLink) -> Option<Instant> {
        if link.confirmed_position.is_some_and(|position| position.sent_at >= self.get_guard_time(attempt, circuit)) {
            // A response that had reached the guard in time would have preceded that confirmation.
            return None;
        }
        let may_be_queued =
            link.confirmed_position < Some(attempt.position) || circuit.id.direction() == Direction::Receive;
        let idle_time = link.last_progress_at + link.get_max_gap(may_be_queued) + circuit.get_margin();
        Some(idle_time.min(attempt.position.sent_at + Timers::MAX_ATTEMPT_DURATION))
    }

    /// Postpones a running deadline while the response to the last attempt, on `link`, may be queued. The first
    /// timeout on a slow link can precede every response, and so the first measurement of its rate.
    pub fn postpone_deadline(&mut self, circuit: &Circuit, link: &GuardLink) {
        let attempt = self.attempts.last().filter(|attempt| attempt.state != AttemptState::DestinationFailed);
        let queue_time = attempt.and_then(|attempt| self.get_queue_time(attempt, circuit, link));
        self.deadline = self.deadline.and(self.deadline.max(queue_time));
    }

    /// Checks the timer of the last attempt, which was sent on `link`. Returns when to check again, or `None` if the
    /// attempt has timed out.
    pub fn check_timer(&mut self, circuit: &Circuit, link: &mut GuardLink, now: Instant) -> Option<Instant> {
        let attempt = self.attempts.last()?;
        let timeout = link.get_request_timeout() + self.get_relay_timeout(circuit) + attempt.backoff;
        let unchecked_duration = timeout * MAX_UNCHECKED_TIMEOUT_FACTOR + link.get_background_allowance();
        let needs_check = now >= attempt.position.sent_at + unchecked_duration;
        let timeout_time = self.get_timeout_time(attempt, circuit, link);
        if now < timeout_time {
            if needs_check {
                link.send_probe(now);
            }
            return Some(timeout_time);
        }
        let has_loss = link.loss.as_ref().is_some_and(|loss| loss.has_loss_since(attempt.timer_started_at, now));
        if needs_check || !has_loss || timeout_time == attempt.timer_started_at || !link.is_responsive(now) {
            return None;
        }
        // Background work is retransmitted after its first timeout, which must not restart the timer in full again.
        if let Some(time) = link.loss.as_ref().filter(|_| link.is_background).and_then(|loss| loss.get_repair_time(now))
        {
            self.attempts.last_mut()?.timer_started_at = time;
            return self.check_timer(circuit, link, now);
        }
        self.attempts.last_mut()?.timer_started_at = now;
        link.expect_arrival(now);
        Some(now + timeout)
    }

    /// Returns the hop to which the timeout of `attempt` is attributed, given that its guard is responsive.
    fn diagnose_timeout(&self, attempt: &Attempt, circuit: &Circuit, link: &GuardLink, now: Instant) -> SuspectedHop {
        let has_path_responded = attempt.has_path_responded(circuit);
        let is_path_kept = self.attempts.len() < self.kind.get_attempts_per_path()
            && self.get_new_report(attempt, link) == SuspectedHop::None
            && circuit.get_last_response_time(attempt.id.path_id).is_some();
        if attempt.state == AttemptState::Shed || is_path_kept {
            SuspectedHop::None
        } else if self.get_new_report(attempt, link) == SuspectedHop::Destination {
            SuspectedHop::Destination
        } else if has_path_responded && attempt.is_chained() {
            SuspectedHop::Chain
        } else if has_path_responded && attempt.unconfirmed_leader.is_some() {
            // Substitutes for all followers of a lost leader would hide their envelope from routine polls.
            SuspectedHop::None
        } else if has_path_responded
            || circuit.is_silent(Hop::Destination(self.destination), now)
            || (self.is_late && self.attempts[0].is_chained())
        {
            SuspectedHop::Destination
        } else {
            SuspectedHop::Middle
        }
    }

    /// Schedules a retry after the last attempt's timeout.
    pub fn handle_timeout(
        &mut self,
        circuit: &mut Circuit,
        link: &GuardLink,
        suspicion: GuardSuspicion,
        now: Instant,
    ) -> SuspectedHop {
        self.transmit_time = Some(now);
        if !link.is_responsive(now) {
            return SuspectedHop::None;
        }
        self.start_deadline(circuit, link.get_request_timeout(), now);
        if suspicion != GuardSuspicion::None && self.count_silent_paths(circuit, link, now) >= MAX_PATH_FAILURE_COUNT {
            circuit.failure_times.insert(Hop::Guard(link.guard), now);
        }
        let attempt_index = self.attempts.len() - 1;
        let attempt = &self.attempts[attempt_index];
        let suspect = self.diagnose_timeout(attempt, circuit, link, now);
        let is_reported = self.get_new_report(attempt, link) == suspect;
        if attempt.is_chained() && suspect != SuspectedHop::None && !is_reported {
            circuit.failure_times.insert(Hop::Chain, now);
        }
        match suspect {
            SuspectedHop::None | SuspectedHop::Chain => {}
            SuspectedHop::Middle => {
                // A report is no sign of overload, so it does not stall the request.
                let state = if is_reported { AttemptState::PathRefused } else { AttemptState::PathTimedOut };
                self.handle_path_failure(attempt_index, state, circuit, now);
                if suspicion == GuardSuspicion::Immediate && !is_reported {
                    circuit.failure_times.insert(Hop::SuspectedGuard(link.guard), now);
                }
            }
            SuspectedHop::Destination => {
                // The caller now asks a substitute, which usually makes the retry unnecessary.
                if !self.is_late && self.kind != RequestKind::Acknowledgement {
                    self.transmit_time = Some(now + link.get_request_timeout() + circuit.get_relay_timeout());
                }
                circuit.failure_times.insert(Hop::Destination(self.destination), now);
                if let Some(spare) = self.get_last_spare().filter(|spare| spare.state == SpareState::Sent) {
                    circuit.failure_times.insert(Hop::Destination(Destination::Relay(spare.relay)), now);
                }
                if !is_reported && circuit.get_last_response_time(attempt.id.path_id).is_none() {
                    circuit.failure_times.insert(Hop::Middle(attempt.id.path_id.middle), now);
                }
            }
        }
        suspect
    }

    /// Counts its unanswered attempts through the guard of `link`, and the silent paths through that guard which only
    /// other requests have taken. Stalled requests take turns, so each has tried few.
    fn count_silent_paths(&self, circuit: &Circuit, link: &GuardLink, now: Instant) -> usize {
        let other_paths = circuit.paths.iter().filter(|path| {
            path.id.guard == link.guard
                && circuit.get_failure_time(Hop::Middle(path.id.middle), now) >= Some(self.attempts[0].position.sent_at)
                && self.attempts.iter().all(|attempt| attempt.id.path_id != path.id)
        });
        other_paths.count()
            + self.count_attempts(|attempt| {
                attempt.id.path_id.guard == link.guard && !attempt.has_path_responded(circuit)
            })
    }

    /// Starts the period after which the request fails, unless it is running.
    pub fn start_deadline(&mut self, circuit: &Circuit, link_timeout: Duration, now: Instant) {
        let min_period = match circuit.id.direction() {
            Direction::Send => Timers::SEND_RETRY_PERIOD,
            Direction::Receive => Timers::RECEIVE_RETRY_PERIOD,
        };
        self.deadline.get_or_insert(now + min_period.max((link_timeout + circuit.get_relay_timeout()) * 5));
    }

    /// Shortens the deadline of an acknowledgement that has timed out on `link` to one further attempt, if the link is
    /// slow. It is stored, so a later poll repeats it.
    pub fn limit_acknowledgement_deadline(&mut self, circuit: &Circuit, link: &GuardLink, now: Instant) {
        if self.kind == RequestKind::Acknowledgement {
            let period = Timers::RECEIVE_RETRY_PERIOD.max(link.get_request_timeout() + self.get_relay_timeout(circuit));
            self.deadline = self.deadline.min(Some(now + period));
        }
    }

    /// Marks the middle of an attempt as silent, and its guard too if several middles have failed behind it. Returns
    /// whether no path is left.
    pub fn handle_path_failure(
        &mut self,
        attempt_index: usize,
        state: AttemptState,
        circuit: &mut Circuit,
        now: Instant,
    ) -> bool {
        self.attempts[attempt_index].state = state;
        let PathId { guard, middle } = self.attempts[attempt_index].id.path_id;
        circuit.failure_times.insert(Hop::Middle(middle), now);
        let has_failed_at_guard =
            |attempt: &Attempt| attempt.state.is_path_failure() && attempt.id.path_id.guard == guard;
        if self.count_attempts(has_failed_at_guard) >= MAX_PATH_FAILURE_COUNT {
            circuit.failure_times.insert(Hop::Guard(guard), now);
        }
        if self.attempts[attempt_index..].iter().all(|attempt| attempt.state.is_path_failure()) {
            self.transmit_time = Some(now);
        }
        self.count_attempts(|attempt| attempt.state.is_path_failure()) >= MAX_ATTEMPT_COUNT
    }

    /// Handles the middle's report that the destination did not take an attempt. Returns whether no path is left.
    pub fn handle_destination_failure(
        &mut self,
        attempt_index: usize,
        failure: ForwardFailure,
        priority: Priority,
        circuit: &mut Circuit,
        now: Instant,
    ) -> bool {
        let attempt = &mut self.attempts[attempt_index];
        (attempt.state, attempt.timer_started_at) = (AttemptState::DestinationFailed, now);
        if failure != ForwardFailure::Overloaded || self.kind != RequestKind::Acknowledgement {
            circuit.failure_times.insert(Hop::LastLink(attempt.id.path_id.middle, self.destination), now);
        }
        circuit.failure_times.insert(Hop::Destination(self.destination), now);
        let failure_count = self.count_attempts(|attempt| attempt.state == AttemptState::DestinationFailed);
        attempt_index + 1 == MAX_ATTEMPT_COUNT
            || failure_count
                >= if priority == Priority::Background { MAX_BACKGROUND_REPORT_COUNT } else { SAMPLE_LENGTH }
    }

    /// Ends the backoff and the deadline that silent paths have caused, once a path has responded.
    pub fn restart_after_silence(&mut self) {
        if self.attempts.iter().any(|attempt| attempt.state.is_path_failure()) {
            self.deadline = None;
            if let Some(attempt) = self.attempts.last_mut() {
                attempt.backoff = Duration::ZERO;
            }
        }
    }

    /// Cancels a retry that is still waiting, if the path that timed out has responded since.
    pub fn resume_slow_attempt(&mut self, circuit: &Circuit) {
        if let Some(attempt) = self.attempts.last_mut()
            && attempt.state == AttemptState::PathTimedOut
            && attempt.has_path_responded(circuit)
        {
            (attempt.state, self.transmit_time, self.deadline) = (AttemptState::Sent, None, None);
        }
    }

    /// Returns whether several paths have timed out, and nothing has arrived on the circuit since the first attempt.
    /// Overloaded relays look like silent ones, so only one cell of such requests is sent at a time.
    pub fn is_stalled(&self, circuit: &Circuit) -> bool {
        self.count_attempts(|attempt| attempt.state == AttemptState::PathTimedOut) > 1
            && circuit.paths.iter().all(|path| path.last_response_at <= Some(self.attempts[0].position.sent_at))
    }

    /// Returns whether it has been sent, and no attempt can have reached its destination.
    pub fn is_unforwarded(&self) -> bool {
        let is_refused =
            |attempt: &Attempt| matches!(attempt.state, AttemptState::DestinationFailed | AttemptState::PathRefused);
        !self.attempts.is_empty() && self.attempts.iter().all(is_refused)
    }

    /// Returns the link of the last attempt, unless it is closed.
    pub fn get_link<'a>(&self, links: &'a LinkTable) -> Option<&'a GuardLink> {
        links.get_link(self.attempts.last()?.link_id)
    }

    /// Returns whether an attempt is due, by the timer or because the link of the last one is lost.
    pub fn is_due(&self, links: &LinkTable, now: Instant) -> bool {
        match self.transmit_time {
            Some(time) => time <= now,
            None => !self.get_link(links).is_some_and(|link| link.is_responsive(now)),
        }
    }

    pub fn can_retry(&self) -> bool {
        self.attempts.len() < MAX_ATTEMPT_COUNT
    }
}
