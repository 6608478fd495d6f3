//! The device's retry budget.
//!
//! While no guard responds, or those that do report a long queue, the device makes a burst of connection attempts and
//! then five a minute, however many operations wait. Sends get them first, then explicit polls, then background work.
//!
//! Only dials spend the budget, and only a guard's status refills it. A middle or storage relay therefore cannot
//! change it, and neither can one guard while another responds. It is not stored, and all delays are random, so it
//! identifies no device.
//!
//! A guard at its connection limit evicts a follower for each one that it admits, so there every dial succeeds and causes
//! another. The dials of evicted links are therefore not refilled by a status.

use std::ops::RangeInclusive;
use std::time::Duration;

use gullwing_protocol::directory::Direction;
use gullwing_runtime::backoff::Backoff;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::time::Instant;

/// The mean time in which the budget earns one dial.
const DIAL_INTERVAL: Duration = Duration::from_secs(12);
const DIAL_INTERVAL_JITTER: RangeInclusive<f64> = 0.75..=1.25;
/// The dials by which the first attempts of operations can overdraw the budget.
const MAX_OVERDRAFT_COUNT: u32 = 2;
/// A priority that has had no dial for this long gets the next one, so that failed send guards do not stop polls.
const STARVATION_TIMEOUT: Duration = Duration::from_secs(60);
/// The time that a repeated operation has to spend the budget, before the next one may start.
const ADMISSION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(20);
/// After a timeout, one background dial in this many can use TCP, in case the device has moved to a network that blocks
/// datagrams.
const TCP_DIAL_PERIOD: u32 = 4;
/// The dials that an eviction costs: that of the lost link, and that of the client which its replacement evicts.
const EVICTION_DIAL_COUNT: u32 = 2;

/// The order in which operations get the retry budget and the window.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Priority {
    /// A message, or the tokens for one.
    Send,
    /// A poll for which a user waits.
    Foreground,
    /// Work that a later poll can do.
    Background,
}

impl Priority {
    /// Returns the priority of an operation in `direction` for which a user waits.
    pub(crate) fn for_direction(direction: Direction) -> Self {
        if direction == Direction::Send { Self::Send } else { Self::Foreground }
    }

    /// Returns the unanswered dials after which its operations wait. The least covers a whole guard sample.
    fn get_burst_count(self) -> u32 {
        match self {
            Self::Send => 10,
            Self::Foreground => 8,
            Self::Background => 6,
        }
    }

    /// Returns the delay of an operation after `failure_count` consecutive failures.
    pub(crate) fn draw_backoff(self, failure_count: u32, rng: &mut StdRng) -> Duration {
        let min_delay = Duration::from_millis(match self {
            Self::Send => 200,
            Self::Foreground => 500,
            Self::Background => 1000,
        });
        let draw_delay = |count| Backoff::new(min_delay, MAX_BACKOFF).with_retry_count(count).next_delay(rng);
        failure_count.checked_sub(1).map_or(Duration::ZERO, draw_delay)
    }
}

/// A token bucket for dials.
#[derive(Default)]
pub(crate) struct RetryBudget {
    /// When the bucket is full again.
    full_time: Option<Instant>,
    /// The last dial of each priority.
    dial_times: [Option<Instant>; 3],
    /// When a repeated operation last started.
    admitted_at: Option<Instant>,
    has_timeout: bool,
    /// The background dials since that timeout.
    late_dial_count: u32,
    /// When the bucket has earned the dials that evictions have cost.
    eviction_full_time: Option<Instant>,
}

impl RetryBudget {
    pub fn is_full(&self, now: Instant) -> bool {
        self.full_time.is_none_or(|time| time <= now)
    }

    /// Returns whether a dial has timed out since the bucket was full. Otherwise the dials were refused at once, and
    /// have filled no queue.
    pub fn has_timeout(&self) -> bool {
        self.has_timeout
    }

    /// Returns when an operation with `priority` may dial, unless that is now.
    pub fn get_dial_time(&self, priority: Priority, now: Instant) -> Option<Instant> {
        let time = self.full_time?.checked_sub(DIAL_INTERVAL * (priority.get_burst_count() - 1))?;
        Some(time.min(self.dial_times[priority as usize]? + STARVATION_TIMEOUT)).filter(|&time| now < time)
    }

    /// Returns when an operation with `priority` may be repeated, unless that is now.
    pub fn get_retry_time(&self, priority: Priority, now: Instant) -> Option<Instant> {
        let admission_time = self.admitted_at.map(|time| time + ADMISSION_INTERVAL).filter(|&time| now < time);
        self.get_dial_time(priority, now).max(admission_time)
    }

    /// Records that an operation is repeated.
    pub fn record_retry(&mut self, now: Instant) {
        self.admitted_at = (!self.is_full(now)).then_some(now);
    }

    pub fn record_dial(&mut self, priority: Priority, rng: &mut StdRng, now: Instant) {
        if self.is_full(now) {
            self.refill();
        }
        let full_time = self.full_time.unwrap_or(now) + DIAL_INTERVAL;
        let is_paced = full_time > now + DIAL_INTERVAL * (priority.get_burst_count() - 1);
        let jitter = if is_paced { rng.random_range(DIAL_INTERVAL_JITTER) } else { 1.0 };
        let full_time = full_time - DIAL_INTERVAL + DIAL_INTERVAL.mul_f64(jitter);
        let max_full_time = now + DIAL_INTERVAL * (priority.get_burst_count() + MAX_OVERDRAFT_COUNT);
        let is_overdraft = self.get_dial_time(priority, now).is_some();
        self.full_time = self.full_time.max(Some(if is_overdraft { full_time.min(max_full_time) } else { full_time }));
        self.dial_times[priority as usize] = Some(now);
    }

    pub fn record_timeout(&mut self) {
        self.has_timeout = true;
    }

    /// Returns whether a background dial omits TCP, and counts it. After a timeout the cause is an outage or a long queue.
    /// A late TCP connection adds about ten packets to that queue, and a hello one.
    pub fn try_skip_tcp(&mut self, now: Instant) -> bool {
        let is_late = self.has_timeout && !self.is_full(now);
        self.late_dial_count = self.late_dial_count.wrapping_add(is_late.into());
        is_late && !self.late_dial_count.is_multiple_of(TCP_DIAL_PERIOD)
    }

    /// Records that a guard has closed the link of a follower.
    pub fn record_eviction(&mut self, rng: &mut StdRng, now: Instant) {
        let max_start_time = now + DIAL_INTERVAL * Priority::Background.get_burst_count();
        let start_time = self.eviction_full_time.unwrap_or(now).clamp(now, max_start_time);
        let cost = (DIAL_INTERVAL * EVICTION_DIAL_COUNT).mul_f64(rng.random_range(DIAL_INTERVAL_JITTER));
        self.eviction_full_time = Some(start_time + cost);
    }

    /// Returns when a follower may replace an evicted link, unless that is now.
    pub fn get_reconnection_time(&self, now: Instant) -> Option<Instant> {
        let burst_duration = DIAL_INTERVAL * (Priority::Background.get_burst_count() - 1);
        self.eviction_full_time?.checked_sub(burst_duration).filter(|&time| now < time)
    }

    /// Returns whether the dials of more than one eviction have yet to be earned again.
    pub fn has_repeated_evictions(&self, now: Instant) -> bool {
        let max_cost = (DIAL_INTERVAL * EVICTION_DIAL_COUNT).mul_f64(*DIAL_INTERVAL_JITTER.end());
        self.eviction_full_time > Some(now + max_cost)
    }

    pub fn refill(&mut self) {
        *self = Self { eviction_full_time: self.eviction_full_time, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng as _;
    use rand::seq::SliceRandom as _;

    use super::*;

    /// Returns the dials of each of `priorities` in the ten minutes after the first two, if all dial when they may.
    fn count_dials(priorities: &[Priority], seed: u64) -> [usize; 3] {
        let (mut budget, mut rng, start) = (RetryBudget::default(), StdRng::seed_from_u64(seed), Instant::now());
        let (mut priorities, mut counts) = (priorities.to_vec(), [0; 3]);
        for step in 0..7200 {
            let now = start + Duration::from_millis(100 * step);
            priorities.shuffle(&mut rng);
            for &priority in &priorities {
                if budget.get_dial_time(priority, now).is_none() {
                    budget.record_dial(priority, &mut rng, now);
                    counts[priority as usize] += usize::from(step >= 1200);
                }
            }
        }
        counts
    }

    #[test]
    fn allows_five_dials_a_minute_and_prefers_sends_without_starving_polls() {
        for seed in 0..32 {
            let counts = count_dials(&[Priority::Send, Priority::Foreground, Priority::Background].repeat(8), seed);
            let is_shared = counts[0] >= 26 && counts[1..].iter().all(|count| (9..=11).contains(count));
            assert!(is_shared && counts.iter().sum::<usize>() <= 56, "seed={seed}, counts={counts:?}");
            let [.., count] = count_dials(&[Priority::Background], seed);
            assert!((45..=55).contains(&count), "seed={seed}, count={count}");
        }
    }
}
