//! The event loop's one timer.
//!
//! On a lightly loaded relay a timer's wake-up costs as much as a packet's. A tick therefore shares the wake-up of the
//! next input, unless it has a deadline.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

use crate::links::TICK_INTERVAL;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum TimerEvent {
    /// [`TICK_INTERVAL`], or a shorter maximum interval, has passed since the last tick.
    Tick,
    Deadline,
}

pub(super) struct LoopTimer {
    sleep: Pin<Box<Sleep>>,
    last_tick_time: Option<Instant>,
    earliest_tick_time: Instant,
}

impl LoopTimer {
    pub(super) fn new() -> Self {
        let now = Instant::now();
        Self { sleep: Box::pin(sleep_until(now)), last_tick_time: None, earliest_tick_time: now }
    }

    /// Schedules a wake-up `max_tick_interval` after the last tick, or at `deadline` if that is earlier.
    pub(super) fn schedule_wake_up(&mut self, max_tick_interval: Duration, deadline: Option<Instant>) {
        if let Some(time) = self.last_tick_time {
            self.earliest_tick_time = time + TICK_INTERVAL.min(max_tick_interval);
        }
        let tick_time = self.earliest_tick_time + max_tick_interval.saturating_sub(TICK_INTERVAL);
        let time = deadline.map_or(tick_time, |deadline| deadline.min(tick_time));
        if time != self.sleep.deadline() {
            // After `Sleep::reset` to a later time, Tokio would still wake the thread at the earlier one.
            self.sleep.set(sleep_until(time));
        }
    }

    pub(super) fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<TimerEvent> {
        let now = Instant::now();
        if now >= self.earliest_tick_time {
            self.last_tick_time = Some(now);
            return Poll::Ready(TimerEvent::Tick);
        }
        self.sleep.as_mut().poll(context).map(|()| TimerEvent::Deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::TimerEvent::{Deadline, Tick};
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn ticks_with_other_input_or_at_the_maximum_interval() {
        let (mut timer, start) = (LoopTimer::new(), Instant::now());
        let get_time = |time_ms| start + Duration::from_millis(time_ms);
        for (max_tick_interval_ms, deadline_ms, input_ms, expected) in [
            (3000, None, 0, (Tick, 0)),
            (3000, None, 100, (Tick, 3000)),
            (3000, Some(3025), 0, (Deadline, 3025)),
            (3000, None, 4000, (Tick, 4000)),
            (100, Some(9000), 0, (Tick, 4100)),
        ] {
            timer.schedule_wake_up(Duration::from_millis(max_tick_interval_ms), deadline_ms.map(get_time));
            sleep_until(get_time(input_ms)).await;
            let event = std::future::poll_fn(|context| timer.poll_event(context)).await;
            assert_eq!((event, start.elapsed().as_millis()), expected);
        }
    }
}
