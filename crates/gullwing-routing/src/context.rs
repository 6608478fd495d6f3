//! The state that all of a client's exchanges share.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::AbortRegistration;
use gullwing_protocol::directory::{DirectoryView, GuardHalf, NodeDescriptor};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_transport::datagram::Ticket;
use rand::rngs::StdRng;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::circuit::CircuitTable;
use crate::clock::{ClockOffset, ClockReading};
use crate::dial_budget::DialBudget;
use crate::guard_link::{GuardStatus, LinkPlan};
use crate::link_table::LinkTable;
use crate::options::RoutingOptions;
use crate::overlap::ContactLog;
use crate::refusals::Refusals;
use crate::resumption::Resumption;
use crate::sample::Samples;
use crate::task_handle::TaskHandle;
use crate::timers::Timers;

/// The age, in directory intervals, at which a guard is suspected of withholding newer versions.
const STALE_INTERVAL_COUNT: u32 = 60;

/// Work that needs the network.
pub(crate) enum Task {
    /// Opens a guard link, and moves its cells.
    RunLink(LinkPlan, NodeDescriptor, Option<Box<Ticket>>, mpsc::Receiver<Bytes>),
    /// Downloads the directory that a guard has announced.
    UpdateDirectory(GuardStatus),
    /// Asks several guards for their clocks and directories.
    CompareGuards,
    /// Dials up to this many other relays and mirrors for the directory.
    RecoverDirectory(usize),
}

pub(crate) struct Context {
    /// The monotonic time of the event that is being handled.
    pub now: Instant,
    /// The same by the device's calendar, without correction.
    pub device_time: Timestamp,
    pub options: RoutingOptions,
    pub rng: StdRng,
    pub directory: Arc<DirectoryView>,
    pub clock_offset: ClockOffset,
    /// When several guards last agreed with the clock.
    pub clock_confirmed_at: Option<ClockReading>,
    pub samples: Samples,
    /// The half of the latest send. Token requests accompany a send, and must not show its time to the other half.
    pub guard_half: GuardHalf,
    pub links: LinkTable,
    pub refusals: Refusals,
    pub resumption: Resumption,
    pub circuits: CircuitTable,
    pub contacts: ContactLog,
    /// The epoch and the time of the last delivery that came from a phase that might carry the next send.
    pub late_delivery: Option<(Epoch, Timestamp)>,
    pub dial_budget: DialBudget,
    pub synchronization_task: Option<TaskHandle>,
    pub recovery_task: Option<TaskHandle>,
    /// The tasks that the driver has yet to start.
    pub new_tasks: Vec<(Task, AbortRegistration)>,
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

    pub fn start_task(&mut self, task: Task) -> TaskHandle {
        let (handle, registration) = TaskHandle::new();
        self.new_tasks.push((task, registration));
        handle
    }

    pub fn stop_tasks(&mut self) {
        self.links.close_matching(|_| true);
        (self.synchronization_task, self.recovery_task, self.has_changed) = (None, None, true);
    }

    /// Starts a directory recovery, unless one is running or the dial budget is spent.
    pub fn start_recovery(&mut self) {
        if self.recovery_task.is_none()
            && let Some(dial_count) =
                self.dial_budget.take_dials(self.device_time, &self.directory.parameters().calendar)
        {
            self.recovery_task = Some(self.start_task(Task::RecoverDirectory(dial_count)));
        }
    }

    pub fn is_directory_stale(&self) -> bool {
        let interval = Duration::from_millis(self.directory.parameters().directory_interval_ms);
        self.get_time().saturating_duration_since(self.directory.timestamp()) > interval * STALE_INTERVAL_COUNT
    }

    /// Starts a synchronization if `status` contradicts the clock or announces a newer directory.
    pub fn handle_status(&mut self, status: GuardStatus) {
        self.resumption.may_seal_early = !self.is_clock_disputed(&status);
        if !self.is_directory_stale() {
            (self.dial_budget, self.recovery_task) = (DialBudget::ConnectedAt(self.device_time), None);
        }
        if self.synchronization_task.is_some() {
            return;
        }
        if self.is_clock_disputed(&status) {
            self.synchronization_task = Some(self.start_task(Task::CompareGuards));
        } else if status.directory_version > self.directory.version() {
            self.synchronization_task = Some(self.start_task(Task::UpdateDirectory(status)));
        }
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

    pub fn is_clock_disputed(&self, status: &GuardStatus) -> bool {
        !self.agrees_with_clock(status) && !self.is_clock_confirmed(status)
    }

    /// Sets the clock to the median of `statuses`, which come from distinct operators. Returns the offset if it changed.
    pub fn correct_clock(&mut self, statuses: &[GuardStatus]) -> Option<ClockOffset> {
        let samples: Vec<_> = statuses.iter().map(|status| status.clock_sample).collect();
        let offset = self.clock_offset.compute_median(&samples, self.calendar());
        if std::mem::replace(&mut self.clock_offset, offset) != offset {
            return Some(offset);
        }
        let is_confirmed = statuses.iter().filter(|status| self.agrees_with_clock(status)).count() > 1;
        self.clock_confirmed_at = is_confirmed.then(|| self.get_clock_reading());
        None
    }
}
