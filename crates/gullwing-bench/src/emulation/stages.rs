//! The stage boundaries that all processes of a run share.

use std::sync::OnceLock;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::SetOnce;
use tokio::time::Instant;

use crate::time::Time;

/// Returns the system clock in microseconds since 1970.
pub(crate) fn get_unix_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

/// The coordinator's announcement of the stage boundaries.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Stages {
    /// The system clock at t = 0.
    pub load_start_unix_us: u64,
    /// The start of the settle stage, once it is known.
    pub settle_start: Option<Time>,
}

/// Maps the monotonic clock to [`Time`].
#[derive(Debug, Default)]
pub(crate) struct RunClock {
    load_start: SetOnce<Instant>,
    settle_start: OnceLock<Time>,
}

impl RunClock {
    /// Applies an announcement. A boundary that is already known does not change.
    pub(crate) fn set_stages(&self, stages: Stages) {
        let (now, now_us, start_us) = (Instant::now(), get_unix_time_us(), stages.load_start_unix_us);
        let distance = Duration::from_micros(now_us.abs_diff(start_us));
        self.load_start.set(if start_us >= now_us { now + distance } else { now - distance }).ok();
        if let Some(start) = stages.settle_start {
            self.settle_start.set(start).ok();
        }
    }

    /// Returns the time of `instant`, or `None` during setup.
    pub(crate) fn get_time(&self, instant: Instant) -> Option<Time> {
        Some(Time::ZERO + instant.checked_duration_since(*self.load_start.get()?)?)
    }

    /// Returns the current time, which is zero during setup.
    pub(crate) fn now(&self) -> Time {
        self.get_time(Instant::now()).unwrap_or_default()
    }

    /// Returns the start of the settle stage, once it is known.
    pub(crate) fn get_settle_start(&self) -> Option<Time> {
        self.settle_start.get().copied()
    }

    /// Waits until the load has started and `time` has come.
    pub(crate) async fn wait_until(&self, time: Time) {
        tokio::time::sleep_until(*self.load_start.wait().await + (time - Time::ZERO)).await;
    }
}
