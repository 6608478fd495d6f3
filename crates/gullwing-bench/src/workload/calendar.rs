//! The relation between a run's wall-clock time and its calendar.

use std::ops::Range;
use std::time::Duration;

use crate::time::Time;

/// Maps the time of a run to the calendar time that has elapsed since t = 0.
#[derive(Debug, Clone, Default)]
pub struct CalendarSpeed {
    /// Ascending, disjoint and not empty intervals, each with the calendar time that it adds.
    pub(super) fast_intervals: Vec<(Range<Time>, Duration)>,
}

impl CalendarSpeed {
    /// Returns the intervals in which the calendar runs faster than the wall clock.
    pub fn list_fast_intervals(&self) -> impl Iterator<Item = &Range<Time>> {
        self.fast_intervals.iter().map(|(interval, _)| interval)
    }

    /// Returns the calendar time from t = 0 to `time`.
    pub fn compute_elapsed(&self, time: Time) -> Duration {
        let additions = self.fast_intervals.iter().map(|(interval, added)| {
            added.mul_f64((time.min(interval.end) - interval.start).div_duration_f64(interval.end - interval.start))
        });
        time - Time::ZERO + additions.sum::<Duration>()
    }

    /// The inverse of [`Self::compute_elapsed`].
    pub fn find_time(&self, mut elapsed: Duration) -> Time {
        for (interval, added) in &self.fast_intervals {
            let inside = elapsed.saturating_sub(interval.start - Time::ZERO);
            elapsed -= added.mul_f64(inside.div_duration_f64(interval.end - interval.start + *added).min(1.0));
        }
        Time::ZERO + elapsed
    }
}
