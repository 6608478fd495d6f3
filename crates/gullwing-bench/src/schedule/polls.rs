//! The polls of one device.

use std::iter::successors;
use std::time::Duration;

use crate::random::{Stream, derive_rng, draw_index, draw_uniform};
use crate::time::Time;
use crate::timeline::Timeline;
use crate::workload::{CalendarSpeed, Workload};

const DRAIN_POLL_COUNT: u32 = 4;
const RECONNECTION_WINDOW_S: f64 = 2.0;
/// A device with a longer poll interval is a suspended app.
const MAX_FOREGROUND_INTERVAL_S: f64 = 60.0;

/// How a poll asks the client for messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum PollKind {
    /// A periodic poll, or the extra one after a rollover or reconnection.
    Routine,
    /// An explicit `receive` in the drain. Skipped if the device has no undelivered message.
    Drain,
}

/// One poll.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Poll {
    /// The scheduled time.
    pub time: Time,
    /// How it asks.
    pub kind: PollKind,
}

/// The polling behaviour of one device.
#[derive(Debug, Clone)]
pub struct PollSchedule {
    /// Whether the device loses its connections between polls.
    pub is_suspended_app: bool,
    /// The polls at which the device is online, in time order.
    pub polls: Vec<Poll>,
}

/// Returns the polls of `device`. `timeline` must hold only the faults that the workload determines.
pub fn draw_polls(workload: &Workload, timeline: &Timeline, device: u32) -> PollSchedule {
    let rng = &mut derive_rng(workload.seed, Stream::Polls, device);
    let end = workload.get_drain_end();
    let offline_intervals = timeline.list_offline_intervals(device);
    let intervals = &workload.poll_interval_s;
    let interval_s = intervals[draw_index(rng, intervals.iter().map(|entry| entry.0))].1;

    // Polls of the other devices at the calendar's speed would multiply the load, and only repeat each other.
    let is_suspended_app = interval_s > MAX_FOREGROUND_INTERVAL_S;
    let speed = if is_suspended_app { workload.get_calendar_speed() } else { CalendarSpeed::default() };
    let phase = draw_uniform(rng, interval_s);
    let offsets = successors(Some(phase), |offset| Some(*offset + Duration::from_secs_f64(interval_s)));
    let mut times: Vec<Time> = offsets.map(|offset| speed.find_time(offset)).take_while(|time| *time < end).collect();
    times.extend(workload.list_rollovers().map(|time| time + draw_uniform(rng, workload.rollover_window_s)));
    times.extend(offline_intervals.iter().map(|interval| interval.end + draw_uniform(rng, RECONNECTION_WINDOW_S)));
    let mut polls: Vec<Poll> = times.into_iter().map(|time| Poll { time, kind: PollKind::Routine }).collect();

    let spacing = Duration::from_secs_f64(workload.drain_s) / DRAIN_POLL_COUNT;
    let first_time = workload.get_load_end() + draw_uniform(rng, spacing.as_secs_f64());
    polls.extend((0..DRAIN_POLL_COUNT).map(|index| Poll { time: first_time + spacing * index, kind: PollKind::Drain }));

    polls.retain(|poll| poll.time < end && !offline_intervals.iter().any(|interval| interval.contains(&poll.time)));
    polls.sort();
    PollSchedule { is_suspended_app, polls }
}
