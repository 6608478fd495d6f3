//! The device's estimate of the queueing delay, from which its timeouts and its window follow.
//!
//! A response that is late because it is queued must cause no copy, which would lengthen the queue. A guard *reports* a
//! delay in its status, or by the lateness of that status. It may be lying, so its report extends only the timeouts of
//! its own link, and only up to a bound. The reports of two guards *confirm* a delay. A short delay at another send guard
//! *isolates* a report: sends then leave that guard instead of waiting for it. No middle or storage relay makes a report,
//! and none is stored.

use std::time::Duration;

use gullwing_protocol::directory::{Direction, RelayIndex};
use gullwing_transport::cell::STATUS_LIFETIME;
use itertools::Itertools as _;
use tokio::time::Instant;

use crate::guard_link::GuardLink;
use crate::timers::Timers;

/// The most queues in which a request and its response wait.
const QUEUE_COUNT: u32 = 6;
/// The same with a margin, since the delay varies.
const QUEUEING_DELAY_FACTOR: u32 = 16;

/// Returns the extension of a timeout while each queue has `delay`.
pub(crate) fn compute_allowance(delay: Duration) -> Duration {
    (delay * QUEUEING_DELAY_FACTOR).min(delay * QUEUE_COUNT + Timers::MAX_QUEUEING_MARGIN)
}

struct DelayReport {
    guard: RelayIndex,
    direction: Direction,
    delay: Duration,
    reported_at: Instant,
    /// Whether another send guard has since reported less than half of it, and no long delay.
    is_isolated: bool,
}

impl DelayReport {
    /// The queue of a link that is nearly full empties and returns, so a report is held and then decays.
    fn get_delay(&self, now: Instant) -> Duration {
        self.delay.mul_f64(
            (-(now - self.reported_at)
                .saturating_sub(Timers::DELAY_HALF_LIFE)
                .div_duration_f64(Timers::DELAY_HALF_LIFE))
            .exp2(),
        )
    }
}

/// The highest recent report of each guard that has reported a long delay.
#[derive(Default)]
pub(crate) struct DelayEstimate {
    reports: Vec<DelayReport>,
    /// The shortest recent round trip to any guard, and when it was measured.
    min_round_trip: Option<(Duration, Instant)>,
    /// Since when the window has been closed without a transmission.
    pub closed_at: Option<Instant>,
}

impl DelayEstimate {
    /// Holds a long `delay`. A short one halves the older reports of its `direction`.
    pub fn record_report(&mut self, guard: RelayIndex, direction: Direction, delay: Duration, now: Instant) {
        if delay < Timers::SHORT_QUEUEING_DELAY {
            self.reports
                .iter_mut()
                .filter(|report| report.direction == direction && now >= report.reported_at + STATUS_LIFETIME)
                .for_each(|report| report.delay /= 2);
        }
        if direction == Direction::Send && delay < Timers::LONG_QUEUEING_DELAY {
            for report in self.reports.iter_mut().filter(|report| report.direction == direction) {
                report.is_isolated = report.guard != guard && (report.is_isolated || 2 * delay < report.get_delay(now));
            }
        }
        self.reports.retain(|report| report.get_delay(now) >= Duration::from_millis(1));
        if delay >= Timers::LONG_QUEUEING_DELAY && self.get_reported_delay(guard, now) <= Some(delay) {
            self.reports.retain(|report| report.guard != guard);
            self.reports.push(DelayReport {
                guard,
                direction,
                delay: delay.min(Timers::MAX_QUEUEING_DELAY),
                reported_at: now,
                is_isolated: false,
            });
        }
    }

    /// Returns the queueing delay that a guard's response after `round_trip_time` has had in each direction. Up to twice
    /// the shortest round trip counts as jitter.
    pub fn measure_delay(&mut self, round_trip_time: Duration, now: Instant) -> Duration {
        let is_kept = |&(min_time, time): &(Duration, Instant)| {
            min_time < round_trip_time && now < time + Timers::MIN_ROUND_TRIP_LIFETIME
        };
        let (min_time, _) =
            *self.min_round_trip.insert(self.min_round_trip.filter(is_kept).unwrap_or((round_trip_time, now)));
        round_trip_time.saturating_sub(2 * min_time.max(Timers::LINK_ROUND_TRIP)) / 2
    }

    fn get_reported_delay(&self, guard: RelayIndex, now: Instant) -> Option<Duration> {
        self.reports.iter().find(|report| report.guard == guard).map(|report| report.get_delay(now))
    }

    /// Returns whether `guard` has a long delay that another send guard does not have.
    pub fn has_isolated_delay(&self, guard: RelayIndex, now: Instant) -> bool {
        let is_long = |report: &DelayReport| report.get_delay(now) >= Timers::LONG_QUEUEING_DELAY;
        self.reports.iter().any(|report| report.guard == guard && report.is_isolated && is_long(report))
    }

    /// Returns the delay that two guards have reported.
    pub fn get_confirmed_delay(&self, now: Instant) -> Duration {
        get_second_delay(self.reports.iter(), now)
    }

    /// Returns whether two guards have reported a long delay.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.get_confirmed_delay(now) >= Timers::LONG_QUEUEING_DELAY
    }

    /// Returns the delay to expect on `link`. The guards of its direction forward to the same storage relays.
    pub fn get_link_delay(&self, link: &GuardLink, now: Instant) -> Duration {
        let peers = self.reports.iter().filter(|report| report.direction == link.set.class.direction);
        let own_delay = link.latest_delay.max(self.get_reported_delay(link.guard, now).unwrap_or_default());
        let max_delay = match self.has_isolated_delay(link.guard, now) {
            true => Duration::ZERO,
            false => self.get_confirmed_delay(now).max(Timers::MAX_UNCONFIRMED_DELAY),
        };
        own_delay.min(max_delay).max(get_second_delay(peers, now))
    }
}

fn get_second_delay<'a>(reports: impl Iterator<Item = &'a DelayReport>, now: Instant) -> Duration {
    reports.map(|report| report.get_delay(now)).k_largest(2).nth(1).unwrap_or_default()
}
