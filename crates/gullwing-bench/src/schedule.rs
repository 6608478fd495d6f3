//! The sends and polls that a workload determines.

mod messages;
mod polls;
mod ranking;
#[cfg(test)]
mod tests;

use serde::Serialize;

pub use self::messages::{ELIGIBILITY_WINDOW, MessageSchedule, ScheduledMessage, build_payload};
pub use self::polls::{Poll, PollKind, PollSchedule, draw_polls};
pub use self::ranking::Ranking;
use crate::timeline::Timeline;
use crate::workload::Workload;

/// The size of a workload's schedule.
#[derive(Debug, Serialize)]
pub struct ScheduleSummary {
    /// The number of scheduled messages.
    pub message_count: usize,
    /// The number of polls, without the extra polls of the drain.
    pub poll_count: usize,
    /// The number of times that a relay goes down.
    pub outage_count: usize,
}

/// Counts the operations and outages of `workload`.
pub fn summarize_schedule(workload: &Workload) -> ScheduleSummary {
    let timeline = Timeline::new(workload);
    let polls = (0..workload.device_count).flat_map(|device| draw_polls(workload, &timeline, device).polls);
    ScheduleSummary {
        message_count: MessageSchedule::new(workload, &timeline).count(),
        poll_count: polls.filter(|poll| poll.kind != PollKind::Drain).count(),
        outage_count: (0..workload.relay_count).map(|relay| timeline.list_outages(relay).len()).sum(),
    }
}
