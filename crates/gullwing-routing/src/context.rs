//! The state that all of a client's exchanges share.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::directory::{DirectoryView, GuardHalf, NodeDescriptor, RelayIndex};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_transport::datagram::Ticket;
use rand::rngs::StdRng;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::budget::Priority;
use crate::certified_time::CertifiedTime;
use crate::circuit::CircuitTable;
use crate::clock::{ClockOffset, ClockReading};
use crate::directory_pushes::ServedVersions;
use crate::guard_link::{GuardLink, GuardStatus, LinkId, LinkPlan};
use crate::guard_set::GuardSet;
use crate::link_table::LinkTable;
use crate::options::RoutingOptions;
use crate::overlap::ContactLog;
use crate::refusals::Refusals;
use crate::revocations::confirmation::{Confirmation, Offer};
use crate::sample::Samples;
use crate::suspension::is_task_suspended;
use crate::timers::Timers;

/// The age, in directory intervals, at which a guard is suspected of withholding newer versions.
const STALE_INTERVAL_COUNT: u32 = 60;
/// The fewest dials of a directory recovery, so that each includes mirrors.
const MIN_DIAL_COUNT: u64 = 8;
/// The growth of the budget for those dials: one a minute with the default calendar. An offline device cannot be told
/// from one whose relays have left, and must not dial them all after each failure.
const DIALS_PER_EPOCH: u64 = 1440;
/// Bounds that growth with short epochs, at which the dials would keep a congested network full.
const MIN_DIAL_INTERVAL_MS: u64 = 4000;

/// Work that needs the network.
pub(crate) enum Task {
    /// Opens a guard link, and moves its cells.
    RunLink(LinkPlan, NodeDescriptor, Option<Box<Ticket>>, mpsc::Receiver<Bytes>),
    /// Asks several guards for the time.
    CompareClocks,
    /// Downloads the announced directory.
    Synchronize(UpdateSources),
    /// Downloads the entries of the revocation log between the cursor and an offer.
    DownloadRevocations(Box<Offer>),
    /// Dials up to this many other relays and mirrors for the directory.
    RecoverDirectory(usize),
}

/// The guards from which a background task takes the directory.
pub(crate) enum UpdateSources {
    Guard(GuardStatus),
    /// Those that have responded in a comparison of the clocks.
    Comparison(Vec<GuardStatus>),
}

pub(crate) struct Context {
    /// The monotonic time of the event that is being handled.
    pub now: Instant,
    /// The same by the device's calendar, without correction.
    pub device_time: Timestamp,
    pub options: RoutingOptions,
    pub rng: StdRng,
    pub directory: Arc<DirectoryView>,
    pub served_versions: ServedVersions,
    pub clock_offset: ClockOffset,
    /// When a guard last sent its time.
    pub clock_checked_at: Option<ClockReading>,
    /// When a guard or a comparison last verified the offset, unless a guard has disputed it since.
    pub clock_verified_at: Option<ClockReading>,
    /// When a guard last disputed it.
    pub clock_disputed_at: Option<Instant>,
    /// When several guards last agreed with the clock.
    pub clock_confirmed_at: Option<ClockReading>,
    pub certified_time: CertifiedTime,
    pub samples: Samples,
    /// The half of the latest send. Token requests accompany a send, and must not show its time to the other half.
    pub guard_half: GuardHalf,
    pub links: LinkTable,
    pub refusals: Refusals,
    /// Whether a guard has responded, and agreed with the clock, since a message was last sealed without waiting for
    /// one.
    pub may_seal_early: bool,
    pub revocations: Confirmation,
    pub circuits: CircuitTable,
    pub contacts: ContactLog,
    /// The epoch and the time of the last delivery that came from a phase that might carry the next send.
    pub late_delivery: Option<(Epoch, Timestamp)>,
    /// The device time since which the dial budget has grown. At first it is so distant that there is no limit.
    pub dial_budget_start: Timestamp,
    /// The device time of the last explicit poll that had a stale directory.
    pub stale_poll_time: Timestamp,
    /// The device time at which a guard last sent its status while the directory was not stale.
    pub last_status_time: Option<Timestamp>,
    /// Sends wait for it, so it downloads nothing.
    pub clock_task: Option<AbortOnDropHandle<()>>,
    pub synchronization_task: Option<AbortOnDropHandle<()>>,
    pub recovery_task: Option<AbortOnDropHandle<()>>,
    pub start_task: Box<dyn Fn(Task) -> AbortOnDropHandle<()> + Send>,
    /// Whether a link, the directory or a task has changed, so that the driver must wake every operation.
    pub has_changed: bool,
}

impl Context {
    pub fn calendar(&self) -> &Calendar {
        &self.directory.parameters().calendar
    }

    /// Returns the corrected calendar time, which is never before the directory's timestamp.
    pub fn get_time(&self) -> Timestamp {
        self.correct_time(self.device_time)
    }

    pub fn correct_time(&self, device_time: Timestamp) -> Timestamp {
        self.clock_offset.correct_time(device_time).max(self.directory.timestamp())
    }

    pub fn get_epoch(&self) -> Epoch {
        self.calendar().get_epoch(self.get_time())
    }

    pub fn get_clock_reading(&self) -> ClockReading {
        ClockReading { device_time: self.device_time, instant: self.now }
    }

    pub fn stop_tasks(&mut self) {
        self.links.close_matching(|_| true);
        self.revocations.download_task = None;
        (self.clock_task, self.synchronization_task, self.recovery_task, self.has_changed) = (None, None, None, true);
    }

    /// Returns when a failed operation with `priority` may be repeated, unless that is now.
    pub fn get_retry_time(&self, priority: Priority) -> Option<Instant> {
        let refusal_time = self.refusals.get_retry_time(priority).filter(|&time| self.now < time);
        self.links.budget.get_retry_time(priority, self.now).max(refusal_time)
    }

    /// Spends the whole dial budget on a directory recovery, unless one is running or the budget is too small.
    pub fn start_recovery(&mut self) {
        let count_dials_since = |time: Timestamp| {
            time.0.abs_diff(self.device_time.0).saturating_mul(DIALS_PER_EPOCH) / self.calendar().epoch_ms
        };
        // Few relays can have left a recent directory, so its guards are more likely silent because of congestion.
        let max_dial_count = count_dials_since(self.directory.timestamp()).saturating_add(MIN_DIAL_COUNT);
        let dial_count =
            max_dial_count.min(self.dial_budget_start.0.abs_diff(self.device_time.0) / self.get_dial_interval_ms());
        if self.recovery_task.is_none() && dial_count >= MIN_DIAL_COUNT && !is_task_suspended() {
            self.dial_budget_start = self.device_time;
            self.recovery_task =
                Some((self.start_task)(Task::RecoverDirectory(dial_count.try_into().unwrap_or(usize::MAX))));
        }
    }

    /// Returns to the dial budget what was spent since the last such call, if the directory is stale.
    pub fn restore_dial_budget(&mut self) {
        if self.is_directory_stale() && self.recovery_task.is_none() {
            let previous_time = std::mem::replace(&mut self.stale_poll_time, self.device_time);
            let get_distance = |time: &Timestamp| time.0.abs_diff(self.device_time.0);
            self.dial_budget_start = std::cmp::max_by_key(self.dial_budget_start, previous_time, get_distance);
        }
    }

    /// Returns the time in which the dial budget grows by one.
    fn get_dial_interval_ms(&self) -> u64 {
        MIN_DIAL_INTERVAL_MS.max(self.calendar().epoch_ms / DIALS_PER_EPOCH)
    }

    pub fn is_directory_stale(&self) -> bool {
        let interval = self.directory.parameters().directory_interval();
        self.get_time().saturating_duration_since(self.directory.timestamp()) > interval * STALE_INTERVAL_COUNT
    }

    /// Records the queueing delay and the silent relays that the guard of link `link_id` reports.
    pub fn handle_conditions(&mut self, link_id: LinkId, queueing_delay_ms: u16, silent_relays: Vec<RelayIndex>) {
        let Some(link) = self.links.get_link_mut(link_id) else { return };
        let (guard, set, (round_trip_time, measured_at)) = (link.guard, link.set, link.last_round_trip);
        (link.silent_relays, self.has_changed) = (silent_relays, true);
        let mut delay = Duration::from_millis(queueing_delay_ms.into()).min(Timers::MAX_REPORTED_DELAY);
        if std::mem::take(&mut link.has_new_round_trip) && self.links.is_idle_since(measured_at - round_trip_time) {
            delay = delay.max(self.links.delay.measure_delay(round_trip_time, measured_at));
        }
        self.links.get_link_mut(link_id).into_iter().for_each(|link| link.latest_delay = delay);
        self.links.record_delay(guard, set, delay, self.now);
        if delay < Timers::LONG_QUEUEING_DELAY {
            self.links.budget.refill();
            self.links.timely_status_at = Some(self.now);
        } else {
            self.compare_delay_with_spare(set, guard);
        }
    }

    /// Starts a synchronization if `status` contradicts the clock or announces a newer directory.
    pub fn handle_status(&mut self, status: GuardStatus) {
        self.clock_checked_at = Some(status.received_at);
        self.may_seal_early = !self.is_clock_disputed(&status);
        if self.is_clock_disputed(&status) {
            (self.clock_verified_at, self.clock_disputed_at) = (None, Some(status.received_at.instant));
        } else if self.clock_task.is_none() {
            self.clock_verified_at = Some(status.received_at);
        }
        if !self.is_directory_stale() {
            let min_budget_ms = MIN_DIAL_COUNT * self.get_dial_interval_ms();
            (self.dial_budget_start, self.recovery_task) =
                (self.device_time - Duration::from_millis(min_budget_ms), None);
            self.last_status_time = Some(self.device_time);
        }
        if self.clock_task.is_some() {
            return;
        } else if self.is_clock_disputed(&status) {
            self.clock_task = Some((self.start_task)(Task::CompareClocks));
        } else if self.synchronization_task.is_none() && status.directory_version > self.directory.version() {
            self.synchronization_task = Some((self.start_task)(Task::Synchronize(UpdateSources::Guard(status))));
        } else {
            return;
        }
        // If the link is to a spare guard, the preferred guard's greeting must not close it during the download.
        if let Some(link) = self.links.get_link_mut(status.link_id) {
            link.is_selected = true;
        }
    }

    /// Returns whether a message may be sealed before a guard of `set` has responded, and uses up that permission.
    pub fn take_early_seal(&mut self, set: GuardSet) -> bool {
        let is_usable = |link: &GuardLink| {
            let has_clock = link.is_resuming || (self.is_clock_checked() && self.clock_task.is_none());
            link.set == set && link.is_responsive(self.now) && link.refused_at.is_none() && has_clock
        };
        self.links.iter().any(is_usable)
            && self.is_log_confirmed(set.into())
            && std::mem::take(&mut self.may_seal_early)
    }

    pub fn agrees_with_clock(&self, status: &GuardStatus) -> bool {
        status.clock_sample.agrees_with(self.clock_offset, self.calendar())
    }

    /// Returns whether several guards agreed with the clock shortly before `status` arrived.
    pub fn is_clock_confirmed(&self, GuardStatus { received_at, .. }: &GuardStatus) -> bool {
        self.clock_confirmed_at.is_some_and(|confirmed_at| {
            received_at.instant < confirmed_at.instant + Timers::CLOCK_CONFIRMATION
                && !received_at.has_jumped_since(&confirmed_at, self.calendar())
        })
    }

    /// Returns whether a guard has sent its time since the device's clock last jumped.
    pub fn is_clock_checked(&self) -> bool {
        self.clock_checked_at.is_some_and(|time| !self.get_clock_reading().has_jumped_since(&time, self.calendar()))
    }

    pub fn is_clock_disputed(&self, status: &GuardStatus) -> bool {
        !self.agrees_with_clock(status) && !self.is_clock_confirmed(status)
    }

    /// Sets the clock to the median of `statuses`, which come from distinct operators. Returns the offset if it
    /// changed.
    pub fn correct_clock(&mut self, statuses: &[GuardStatus]) -> Option<ClockOffset> {
        // A sample describes the device's clock only until that is set.
        let statuses = statuses.iter().filter(|status| !self.has_clock_jumped_since(&status.received_at));
        let samples: Vec<_> = statuses.map(|status| status.clock_sample).collect();
        let offset = self.clock_offset.compute_median(&samples, self.calendar());
        let is_confirmed = samples.iter().filter(|sample| sample.agrees_with(offset, self.calendar())).count() > 1;
        let confirmed_at = is_confirmed.then(|| self.get_clock_reading());
        let has_changed = std::mem::replace(&mut self.clock_offset, offset) != offset;
        if is_confirmed || has_changed {
            self.clock_verified_at = confirmed_at;
        }
        // One for the old offset would apply again if the device's clock were set back to its old time.
        self.clock_confirmed_at = confirmed_at.filter(|_| !has_changed);
        has_changed.then_some(offset)
    }
}
