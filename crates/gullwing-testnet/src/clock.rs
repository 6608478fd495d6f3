//! Calendar clocks that follow tokio's paused time.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::Clock;
use parking_lot::Mutex;
use tokio::time::Instant;

/// The true calendar time of a world.
pub struct WorldClock {
    created_at: Instant,
    /// The calendar time at `created_at`, plus every later advance.
    base_time: Mutex<Timestamp>,
}

impl WorldClock {
    /// Returns a clock that reads `timestamp` now.
    pub fn new(timestamp: Timestamp) -> Self {
        Self { created_at: Instant::now(), base_time: Mutex::new(timestamp) }
    }

    /// Moves the calendar forward by `duration` without firing a timer.
    pub fn advance_calendar(&self, duration: Duration) {
        let mut base_time = self.base_time.lock();
        *base_time = *base_time + duration;
    }
}

impl Clock for WorldClock {
    fn now(&self) -> Timestamp {
        *self.base_time.lock() + self.created_at.elapsed()
    }
}

/// One machine's clock, which differs from the true time of `C` by a skew.
pub struct MachineClock<C = WorldClock> {
    world_clock: Arc<C>,
    skew_ms: AtomicI64,
}

impl<C> MachineClock<C> {
    /// Returns a correct clock.
    pub fn new(world_clock: Arc<C>) -> Self {
        Self { world_clock, skew_ms: AtomicI64::new(0) }
    }

    /// Sets how far the clock is ahead.
    pub fn set_skew(&self, skew_ms: i64) {
        self.skew_ms.store(skew_ms, Ordering::Relaxed);
    }
}

impl<C: Clock> Clock for MachineClock<C> {
    fn now(&self) -> Timestamp {
        Timestamp(self.world_clock.now().0.saturating_add_signed(self.skew_ms.load(Ordering::Relaxed)))
    }
}
