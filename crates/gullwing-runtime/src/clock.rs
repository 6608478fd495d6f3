//! The source of calendar time.

use std::time::{SystemTime, UNIX_EPOCH};

use gullwing_protocol::time::Timestamp;

/// A calendar clock. It may be wrong, and may jump in either direction, so a wait for a calendar time must
/// read the clock again at short intervals.
pub trait Clock: Send + Sync + 'static {
    /// Returns the current calendar time.
    fn now(&self) -> Timestamp;
}

/// The operating system's clock.
#[derive(Debug, Clone, Copy, Default)]
pub struct SystemClock;

impl Clock for SystemClock {
    fn now(&self) -> Timestamp {
        Timestamp(0) + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
    }
}
