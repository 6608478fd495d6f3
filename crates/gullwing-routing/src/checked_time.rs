//! The calendar time that guards have checked, which every irreversible step needs.
//!
//! The time is *unchecked* when a client opens, whatever offset it has stored, after the device's clock was set or the
//! device slept, and while a guard contradicts it. One guard that agrees with it, or a comparison of several, checks it.

use std::ops::Sub;
use std::time::Duration;

use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::BootTime;

use crate::clock::ClockReading;
use crate::context::Context;
use crate::router::Router;

/// A calendar time that guards have shown to be reached.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CheckedTime(Timestamp);

impl CheckedTime {
    /// Returns the time.
    pub fn timestamp(self) -> Timestamp {
        self.0
    }
}

impl Sub<Duration> for CheckedTime {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0 - duration)
    }
}

impl Context {
    pub fn get_checked_time(&self) -> Option<CheckedTime> {
        let is_checked = self.clock_verified_at.is_some_and(|reading| !self.has_clock_jumped_since(&reading));
        (is_checked && self.clock_task.is_none()).then(|| CheckedTime(self.get_time()))
    }

    pub fn has_clock_jumped_since(&self, reading: &ClockReading) -> bool {
        self.get_clock_reading().has_jumped_since(reading, self.calendar())
    }

    /// Returns the time of the last check plus the monotonic time since, or the directory's timestamp if that is later.
    fn get_proven_time(&self) -> Timestamp {
        let steady_time = self.clock_verified_at.map(|reading| {
            self.clock_offset.correct_time(reading.device_time) + self.now.saturating_duration_since(reading.instant)
        });
        steady_time.unwrap_or_default().max(self.directory.timestamp())
    }
}

impl Router {
    /// Returns [`Self::now`], unless it is unchecked.
    pub fn get_checked_time(&self) -> Option<CheckedTime> {
        self.shared().update_context(|context| context.get_checked_time())
    }

    /// Returns the device's clocks, for [`Self::get_checked_time_at`].
    pub fn read_clocks(&self) -> ClockReading {
        self.shared().update_context(|context| context.get_clock_reading())
    }

    /// Returns the device's [`BootTime`], which a later process can compare with its own.
    pub fn read_boot_time(&self) -> Option<BootTime> {
        self.shared().clock.read_boot_time()
    }

    /// Returns whether the device's clock was set, or the device slept, since `reading`.
    pub fn has_clock_jumped_since(&self, reading: &ClockReading) -> bool {
        self.shared().update_context(|context| context.has_clock_jumped_since(reading))
    }

    /// Returns the time of `reading`, which may precede the check. It is unknown if the device's clock has jumped since,
    /// or a guard has disputed it, because a sleep and a wrong clock look alike. A paused virtual machine stops both clocks.
    pub fn get_checked_time_at(&self, reading: &ClockReading) -> Option<CheckedTime> {
        self.shared().update_context(|context| {
            let has_gap = context.has_clock_jumped_since(reading) || context.clock_disputed_at > Some(reading.instant);
            let now = context.get_checked_time().filter(|_| !has_gap)?;
            Some(now - context.now.saturating_duration_since(reading.instant))
        })
    }

    /// Returns the latest time that is known to be reached, whatever the device's clock shows.
    pub fn get_proven_time(&self) -> CheckedTime {
        self.shared()
            .update_context(|context| context.get_checked_time().unwrap_or(CheckedTime(context.get_proven_time())))
    }

    /// Returns the earliest time that a device without a network can assume. Its clock may have been set right since the
    /// offset was measured, so this is the earlier of the two times, unless a later one is proven.
    pub fn estimate_earliest_time(&self) -> Timestamp {
        self.shared().update_context(|context| match context.get_checked_time() {
            Some(time) => time.0,
            None => context.get_time().min(context.device_time).max(context.get_proven_time()),
        })
    }
}
