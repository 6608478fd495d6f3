//! The event loop's one timer.
//!
//! On a lightly loaded relay a timer's wake-up costs as much as a packet's. A tick therefore shares the wake-up of the
//! next input, unless it has a deadline.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

use crate::links::TICK_INTERVAL;

pub(super) struct LoopTimer {
    sleep: Pin<Box<Sleep>>,
    last_tick_time: Option<Instant>,
}

impl LoopTimer {
    pub(super) fn new() -> Self {
        Self { sleep: Box::pin(sleep_until(Instant::now())), last_tick_time: None }
    }

    /// Ready `max_tick_interval` after the last tick, or at `deadline` if that is earlier.
    pub(super) fn poll_wake_up(
        &mut self,
        context: &mut Context<'_>,
        max_tick_interval: Duration,
        deadline: Option<Instant>,
    ) -> Poll<()> {
        let Some(tick_time) = self.last_tick_time.map(|time| time + max_tick_interval) else { return Poll::Ready(()) };
        let time = deadline.map_or(tick_time, |deadline| deadline.min(tick_time));
        if time != self.sleep.deadline() {
            // After `Sleep::reset` to a later time, Tokio would still wake the thread at the earlier one.
            self.sleep.set(sleep_until(time));
        }
        self.sleep.as_mut().poll(context)
    }

    /// Returns whether [`TICK_INTERVAL`], or a shorter `max_tick_interval`, has passed since the last tick, and if so
    /// records one at `now`.
    pub(super) fn start_tick_if_due(&mut self, max_tick_interval: Duration, now: Instant) -> bool {
        let is_due = self.last_tick_time.is_none_or(|time| now >= time + TICK_INTERVAL.min(max_tick_interval));
        if is_due {
            self.last_tick_time = Some(now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn ticks_with_other_input_or_at_the_maximum_interval() {
        let (mut timer, start) = (LoopTimer::new(), Instant::now());
        let get_time = |time_ms| start + Duration::from_millis(time_ms);
        for (max_tick_interval_ms, deadline_ms, input_ms, expected) in [
            (3000, None, 9000, (true, 0)),
            (3000, None, 100, (false, 100)),
            (3000, None, 9000, (true, 3000)),
            (3000, Some(3025), 9000, (false, 3025)),
            (3000, None, 4000, (true, 4000)),
            (100, Some(9000), 9000, (true, 4100)),
        ] {
            let (interval, deadline) = (Duration::from_millis(max_tick_interval_ms), deadline_ms.map(get_time));
            let wake_up = std::future::poll_fn(|context| timer.poll_wake_up(context, interval, deadline));
            tokio::time::timeout_at(get_time(input_ms), wake_up).await.ok();
            assert_eq!((timer.start_tick_if_due(interval, Instant::now()), start.elapsed().as_millis()), expected);
        }
    }
}
