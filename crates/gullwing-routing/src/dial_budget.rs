//! The limit on the dials of directory recoveries.
//!
//! An offline device cannot be told from one whose relays have left, and must not dial them all after each failure.
//! Relays leave gradually, so the budget grows with time.

use gullwing_protocol::time::{Calendar, Timestamp};

/// The fewest dials of a recovery, so that each includes mirrors.
const MIN_DIAL_COUNT: usize = 8;
/// The growth of the dial budget: two a minute with the default calendar.
const DIALS_PER_EPOCH: u64 = 2880;

#[derive(Default, Clone, Copy)]
pub(crate) enum DialBudget {
    #[default]
    Unlimited,
    /// A guard was reachable, and the directory current, at this device time.
    ConnectedAt(Timestamp),
    /// The last recovery started at this device time.
    SpentAt(Timestamp),
}

impl DialBudget {
    /// Spends the whole budget and returns it, unless it is too small for a recovery.
    pub fn take_dials(&mut self, device_time: Timestamp, calendar: &Calendar) -> Option<usize> {
        let count_since = |time: Timestamp| {
            (time.0.abs_diff(device_time.0).saturating_mul(DIALS_PER_EPOCH) / calendar.epoch_ms) as usize
        };
        let dial_count = match *self {
            Self::Unlimited => usize::MAX,
            Self::ConnectedAt(time) => count_since(time).saturating_add(MIN_DIAL_COUNT),
            Self::SpentAt(time) => Some(count_since(time)).filter(|&count| count >= MIN_DIAL_COUNT)?,
        };
        *self = Self::SpentAt(device_time);
        Some(dial_count)
    }
}
