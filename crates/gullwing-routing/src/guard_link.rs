//! One link to a guard: its liveness, round-trip time and progress.
//!
//! A link delivers cells in order, in each direction. A response or the status that a probe requests therefore
//! *confirms* every earlier cell, and follows everything that the guard had received for the client by then.

use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::directory::{Direction, RelayIndex};
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_transport::cell::{Cell, MAX_GREETING_LENGTH, SESSION_IDLE_TIMEOUT};
use gullwing_transport::datagram::stream::{DEFAULT_RESPONSE_WAIT, LONG_RESPONSE_WAIT, MAX_RESPONSE_WAIT};
use gullwing_transport::link::LossMonitor;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::clock::{ClockReading, ClockSample};
use crate::delay::compute_allowance;
use crate::directory_pushes::Subscription;
use crate::guard_set::GuardSet;
use crate::timers::{RoundTripEstimator, Timers};
use crate::window::Window;

/// How often a handshake waits for a busy device's CPU.
const HANDSHAKE_WAIT_COUNT: u32 = 4;
/// The same with a margin.
const SCHEDULING_DELAY_FACTOR: u32 = 16;

/// A guard sends an address that it has not validated three times what it has received. Without a request, this padding
/// saves the round trip of that validation.
const RESUMPTION_PADDING_LENGTH: usize = MAX_GREETING_LENGTH / 3;

/// Identifies one connection. Never reused by a router.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct LinkId(pub u64);

/// The position of a cell among those sent on its link.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CellPosition {
    pub index: u64,
    pub sent_at: Instant,
}

/// A guard's greeting, or its response to a probe.
#[derive(Debug, Clone, Copy)]
pub(crate) struct GuardStatus {
    pub link_id: LinkId,
    pub received_at: ClockReading,
    pub clock_sample: ClockSample,
    pub directory_version: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Transport {
    Tcp,
    /// TCP is dialed only if the datagram handshake is late or fails.
    Datagrams,
    /// Both start at once.
    Both,
}

/// How a link is opened.
#[derive(Clone, Copy)]
pub(crate) struct LinkPlan {
    pub id: LinkId,
    pub guard: RelayIndex,
    pub set: GuardSet,
    /// The epoch in which the link starts.
    pub epoch: Epoch,
    /// The newest open epoch at that time, which changes together with the guards.
    pub ticket_epoch: Epoch,
    pub transport: Transport,
    /// Whether a guard of `set` had just refused the client.
    pub follows_refusal: bool,
    /// Multiplies the timeout of the hello's repetition and of the fallback to TCP, for a guard that may be overloaded.
    pub backoff_factor: u32,
}

/// A connection to a guard, from the moment it is dialed. Dropping it closes the connection.
pub(crate) struct GuardLink {
    pub id: LinkId,
    pub guard: RelayIndex,
    pub set: GuardSet,
    /// The epoch in which the link started.
    pub epoch: Epoch,
    /// The transports that are tried, and once the link is open, the one that it uses.
    pub transport: Transport,
    pub follows_refusal: bool,
    pub started_at: Instant,
    pub handshake_started_at: Option<Instant>,
    pub opened_at: Option<Instant>,
    /// Whether it was opened with a ticket, and the guard has not responded yet.
    pub is_resuming: bool,
    /// When its task first ran.
    pub scheduled_at: Option<Instant>,
    /// Whether the guard's host has refused the hello, so that the guard is probably down.
    pub has_failed_hello: bool,
    /// Whether guard selection has returned this link.
    pub is_selected: bool,
    /// Whether the last operation that has dialed or selected it is background work.
    pub is_background: bool,
    /// Whether it is kept only for a hedge, beside the link to the first guard.
    pub is_spare: bool,
    /// Whether it is carrying a part of the directory or of the revocation log.
    pub is_downloading: bool,
    /// When the guard last refused to admit the client.
    pub refused_at: Option<Instant>,
    pub status: Option<GuardStatus>,
    pub subscription: Subscription,
    /// When the end of the revocation log was requested, until it arrives.
    pub suffix_requested_at: Option<Instant>,
    /// The relays that the guard's last status reported as silent. They affect only paths through this guard.
    pub silent_relays: Vec<RelayIndex>,
    pub round_trip: RoundTripEstimator,
    /// That of the handshake or the last probe, and when it ended.
    pub last_round_trip: (Duration, Instant),
    /// Whether that is new to the delay estimate. That of a TCP handshake never is, because a proxy may delay it.
    pub has_new_round_trip: bool,
    pub window: Window,
    /// `None` over TCP.
    pub loss: Option<LossMonitor>,
    pub last_received_at: Instant,
    /// When a request last got a new response.
    pub last_progress_at: Instant,
    /// The last cell that is confirmed.
    pub confirmed_position: Option<CellPosition>,
    sent_cell_count: u64,
    /// When the first cell after an arrival was last sent.
    flight_started_at: Instant,
    /// The queueing delay that the guard's last status reported, or had itself.
    pub latest_delay: Duration,
    /// See [`crate::delay::DelayEstimate::get_link_delay`].
    pub queueing_delay: Duration,
    /// The recent peak of the time that a woken exchange has waited for the device's CPU.
    scheduling_delay: Duration,
    /// The first probe without a status.
    probe_position: Option<CellPosition>,
    last_probe_at: Instant,
    /// When the first probe after the last received cell was sent.
    probed_at: Option<Instant>,
    /// When the guard sends the acknowledgement of the last request at the latest.
    response_wait_end: Instant,
    queue: mpsc::Sender<Bytes>,
    _task: AbortOnDropHandle<()>,
}

impl GuardLink {
    pub fn new(plan: LinkPlan, queue: mpsc::Sender<Bytes>, task: AbortOnDropHandle<()>, now: Instant) -> Self {
        Self {
            id: plan.id,
            guard: plan.guard,
            set: plan.set,
            epoch: plan.epoch,
            transport: plan.transport,
            follows_refusal: plan.follows_refusal,
            started_at: now,
            handshake_started_at: None,
            opened_at: None,
            is_resuming: false,
            scheduled_at: None,
            has_failed_hello: false,
            is_selected: false,
            is_background: false,
            is_spare: false,
            is_downloading: false,
            refused_at: None,
            status: None,
            subscription: Subscription::default(),
            suffix_requested_at: None,
            silent_relays: Vec::new(),
            round_trip: RoundTripEstimator::new(Timers::LINK_ROUND_TRIP),
            last_round_trip: (Duration::ZERO, now),
            has_new_round_trip: false,
            window: Window::new(Timers::LINK_ROUND_TRIP),
            loss: None,
            last_received_at: now,
            last_progress_at: now,
            confirmed_position: None,
            sent_cell_count: 0,
            flight_started_at: now,
            latest_delay: Duration::ZERO,
            queueing_delay: Duration::ZERO,
            scheduling_delay: Duration::ZERO,
            probe_position: None,
            last_probe_at: now,
            probed_at: None,
            response_wait_end: now,
            queue,
            _task: task,
        }
    }

    pub fn send_cell(&mut self, cell: Cell, now: Instant) -> CellPosition {
        // A full or closed queue is equivalent to a lost cell.
        let _ = self.queue.try_send(cell.encode());
        if self.last_received_at > self.flight_started_at {
            self.flight_started_at = now;
        }
        self.sent_cell_count += 1;
        CellPosition { index: self.sent_cell_count, sent_at: now }
    }

    /// Lets the guard keep its acknowledgement and its status for the response to the next request, but not until that
    /// times out. `relay_timeout` is the time that it allows the relays behind it.
    pub fn expect_response(&mut self, relay_timeout: Duration, now: Instant) {
        let Some(loss) = self.loss.as_ref().filter(|_| self.set.class.direction == Direction::Receive) else { return };
        let allowance = self.get_queueing_allowance();
        let usual_wait = relay_timeout.saturating_sub(Timers::RESPONSE_WAIT_MARGIN).min(LONG_RESPONSE_WAIT);
        let wait = MAX_RESPONSE_WAIT.min(usual_wait + allowance);
        self.response_wait_end = now + wait;
        loss.limit_response_wait(wait);
        loss.set_timeout_allowance(
            allowance.max(Timers::BACKGROUND_ACKNOWLEDGEMENT_MARGIN * self.is_background.into()),
        );
        // Only the subscription precedes the first request.
        if self.is_resuming && self.sent_cell_count <= 1 {
            self.expect_greeting(now + wait);
        }
    }

    /// Asks the guard for its status, unless that of an earlier probe may still be on its way.
    pub fn send_probe(&mut self, now: Instant) {
        let get_repeat_time = |probe: CellPosition| {
            probe.sent_at.max(self.last_probe_at).max(self.last_received_at) + self.get_probe_timeout()
        };
        if self.probe_position.is_none_or(|probe| now >= get_repeat_time(probe)) {
            let position = self.send_cell(Cell::StatusRequest, now);
            self.probe_position.get_or_insert(position);
            self.probed_at.get_or_insert(now);
            self.last_probe_at = now;
        }
    }

    /// Starts the timeout of a guard that owes an acknowledgement. For background work, the session's own
    /// retransmission replaces the probe, and the timeout counts from when the acknowledgement was due.
    pub fn expect_arrival(&mut self, now: Instant) {
        match self.is_background {
            true => _ = self.probed_at.get_or_insert(self.response_wait_end.max(self.last_received_at).min(now)),
            false => self.send_probe(now),
        }
    }

    /// Returns how much longer the current operation waits for this guard than one for which a user waits.
    pub fn get_background_allowance(&self) -> Duration {
        Timers::BACKGROUND_GUARD_ALLOWANCE * (self.is_background && self.loss.is_some()).into()
    }

    /// Returns the last status, or sends a probe if it was discarded.
    pub fn get_or_request_status(&mut self, now: Instant) -> Option<GuardStatus> {
        if self.is_resuming && self.sent_cell_count == 0 {
            self.send_cell(Cell::Padding(Bytes::from_static(&[0; RESUMPTION_PADDING_LENGTH])), now);
        }
        if self.status.is_none() {
            self.send_probe(now);
        }
        self.status
    }

    /// Asks for the end of the revocation log, unless an earlier response may still be on its way. The next status follows
    /// the response, unless its probe was sent before.
    pub fn request_suffix(&mut self, now: Instant) {
        if self.suffix_requested_at.is_none_or(|time| now >= time + self.get_probe_timeout()) {
            self.send_cell(Cell::SuffixRequest, now);
            self.suffix_requested_at = Some(now);
        }
        self.status = None;
    }

    /// Returns for how long the link can be silent after a probe.
    pub fn get_probe_timeout(&self) -> Duration {
        let confirmed_count = self.confirmed_position.map_or(0, |position| position.index);
        let is_first = self.probe_position.is_some_and(|probe| probe.index <= confirmed_count + 1);
        let allowance = self.get_queueing_allowance().max(self.get_background_allowance());
        self.round_trip.get_timeout() + allowance + self.get_max_gap(!is_first)
    }

    /// Returns when the guard becomes unresponsive, if nothing has arrived since a probe.
    pub fn get_probe_deadline(&self) -> Option<Instant> {
        Some(self.probed_at? + self.get_probe_timeout())
    }

    pub fn is_responsive(&self, now: Instant) -> bool {
        self.opened_at.is_some() && self.get_probe_deadline().is_none_or(|deadline| now < deadline)
    }

    /// Returns the time after which a spare guard is asked for what this one should have served.
    pub fn get_download_hedge_delay(&self) -> Duration {
        let round_trip_time = self.round_trip.smoothed().min(Timers::MAX_STEP_TIMEOUT / 2);
        Timers::DOWNLOAD_HEDGE_DELAY + 4 * round_trip_time + compute_allowance(self.queueing_delay)
    }

    /// Returns whether the link carries so little that its own queue cannot explain a timeout.
    pub fn is_lightly_loaded(&self) -> bool {
        !self.is_downloading && self.window.is_nearly_empty()
    }

    /// Returns whether a cell at `time` is certain to be covered by the admission of the handshake.
    pub fn is_admitted(&self, time: Instant) -> bool {
        self.opened_at.is_some_and(|opened_at| time < opened_at + SESSION_IDLE_TIMEOUT)
    }

    /// Returns this link's share of a request's timeout.
    pub fn get_request_timeout(&self) -> Duration {
        self.round_trip.smoothed() + self.get_queueing_allowance() + self.get_jitter_allowance()
    }

    /// Returns the extension of the timers for the queues of the relays and of the device.
    fn get_queueing_allowance(&self) -> Duration {
        compute_allowance(self.queueing_delay)
            + Timers::MAX_SCHEDULING_ALLOWANCE.min(self.scheduling_delay * SCHEDULING_DELAY_FACTOR)
    }

    /// Records that a task of the device has run `delay` after it was woken.
    pub fn record_scheduling_delay(&mut self, delay: Duration) {
        self.scheduling_delay = delay.saturating_sub(Timers::USUAL_SCHEDULING_DELAY).max(self.scheduling_delay * 3 / 4);
    }

    fn get_jitter_allowance(&self) -> Duration {
        Timers::get_jitter_allowance(self.round_trip.smoothed())
    }

    /// Returns the longest expected time between two arrivals. If `may_be_queued`, it includes a cell's transfer.
    pub fn get_max_gap(&self, may_be_queued: bool) -> Duration {
        self.window.get_transfer_time() * (may_be_queued || self.window.has_grouped_puts).into()
            + self.get_jitter_allowance()
    }

    /// Returns whether the link is connecting, and the next guard should wait for it.
    pub fn is_awaited(&self) -> bool {
        self.opened_at.is_none() && (!self.has_failed_hello || self.handshake_started_at.is_some())
    }

    /// Returns the extension of the handshake timers for the time that the link's task waited for the CPU. On a busy
    /// device, a second connection would only add to the delay.
    pub fn get_scheduling_allowance(&self, now: Instant) -> Duration {
        let delay = (self.scheduled_at.unwrap_or(now) - self.started_at).max(self.scheduling_delay);
        let expected_wait = Timers::MAX_CONNECTION_TIMEOUT.min(delay * HANDSHAKE_WAIT_COUNT);
        Timers::MAX_SCHEDULING_ALLOWANCE.min(delay * SCHEDULING_DELAY_FACTOR).max(expected_wait)
    }

    /// Returns the part of [`Self::get_scheduling_allowance`] that [`Timers::LINK_TIMEOUT`] does not cover.
    pub fn get_timeout_extension(&self, now: Instant) -> Duration {
        self.get_scheduling_allowance(now).saturating_sub(Timers::USUAL_SCHEDULING_DELAY * SCHEDULING_DELAY_FACTOR)
    }

    /// Returns whether the link is connecting, and began with a hello alone.
    pub fn has_outstanding_hello(&self) -> bool {
        self.opened_at.is_none() && self.transport == Transport::Datagrams
    }

    pub fn record_handshake(&mut self, round_trip_time: Duration, loss: Option<LossMonitor>) {
        self.round_trip.add_sample(round_trip_time);
        self.last_round_trip = (round_trip_time, self.started_at + round_trip_time);
        self.has_new_round_trip = loss.is_some();
        match loss {
            Some(_) => (self.transport, self.handshake_started_at) = (Transport::Datagrams, Some(self.started_at)),
            None => self.transport = Transport::Tcp,
        }
        (self.window, self.loss) = (Window::new(round_trip_time), loss);
    }

    /// Opens the link before its guard has responded. The greeting is awaited like the status of a probe.
    pub fn record_resumption(&mut self, now: Instant) {
        // The greeting of a poll comes with its response.
        let delay = if self.set.class.direction == Direction::Receive { DEFAULT_RESPONSE_WAIT } else { Duration::ZERO };
        (self.is_resuming, self.opened_at) = (true, Some(now));
        self.expect_greeting(now + delay);
    }

    fn expect_greeting(&mut self, probe_time: Instant) {
        (self.probed_at, self.probe_position) =
            (Some(probe_time), Some(CellPosition { index: 0, sent_at: probe_time }));
    }

    pub fn record_arrival(&mut self, now: Instant) {
        (self.last_received_at, self.probed_at) = (now, None);
    }

    /// Records the `time` and `directory_version` of a [`Cell::Status`], and returns them if the handshake or a probe has
    /// requested it.
    pub fn record_status(
        &mut self,
        time: Timestamp,
        directory_version: u64,
        received_at: ClockReading,
    ) -> Option<GuardStatus> {
        let requested_at = if std::mem::take(&mut self.is_resuming) {
            self.probe_position = None;
            self.started_at
        } else if self.opened_at.is_some() {
            let probe = self.probe_position.take()?;
            self.confirmed_position = self.confirmed_position.max(Some(probe));
            // A status that was queued behind responses, or retransmitted, does not measure the round trip.
            let has_loss =
                self.loss.as_ref().is_some_and(|loss| loss.has_loss_since(probe.sent_at, received_at.instant));
            if self.last_progress_at <= probe.sent_at && !has_loss {
                self.round_trip.add_sample(received_at.instant - probe.sent_at);
            }
            self.last_round_trip = (received_at.instant - probe.sent_at, received_at.instant);
            self.has_new_round_trip = true;
            probe.sent_at
        } else {
            self.handshake_started_at?
        };
        Some(self.set_status(time, directory_version, requested_at, received_at))
    }

    /// Records the `time` and `directory_version` of a [`Cell::StatusUpdate`], which a request has caused. A caller that
    /// has discarded the status waits for the response to its own probe.
    pub fn record_update(
        &mut self,
        time: Timestamp,
        directory_version: u64,
        received_at: ClockReading,
    ) -> Option<GuardStatus> {
        self.status?;
        Some(self.set_status(time, directory_version, self.flight_started_at, received_at))
    }

    fn set_status(
        &mut self,
        time: Timestamp,
        directory_version: u64,
        requested_at: Instant,
        received_at: ClockReading,
    ) -> GuardStatus {
        let clock_sample = ClockSample::new(time, received_at.device_time, received_at.instant - requested_at);
        *self.status.insert(GuardStatus { link_id: self.id, received_at, clock_sample, directory_version })
    }
}
