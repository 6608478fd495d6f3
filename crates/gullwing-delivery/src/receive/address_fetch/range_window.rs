//! How many ranges of a backlog are fetched at once (`journal/interrupted-backlogs.md`).
//!
//! The link's window alone admits several seconds of pages, behind which proofs and the responses to acknowledgements wait.
//! The end of a poll would leave all those envelopes half fetched or half erased. One number applies to all holders, so
//! that they fetch the same ranges.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// The window has twice the pages that a holder has completed within this time, so on a full link a page takes about twice
/// as long. On any other, the window at least doubles with each round trip.
const SAMPLE_DURATION: Duration = Duration::from_millis(500);
/// The ranges that the window has besides those.
const BASE_RANGE_COUNT: usize = 8;
/// Within this time before its deadline, a fetch shrinks the window in proportion, down to [`MIN_RANGE_COUNT`].
const DRAIN_DURATION: Duration = Duration::from_secs(4);
const MIN_RANGE_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct RangeWindow {
    /// The pages of all holders at the last update.
    page_count: usize,
    completion_times: VecDeque<Instant>,
    /// The result of the last update.
    pub range_count: usize,
}

impl RangeWindow {
    /// Records that `holder_count` holders have completed `page_count` pages by `now`.
    pub(super) fn update(&mut self, page_count: usize, holder_count: usize, now: Instant, deadline: Instant) {
        let new_count = page_count.saturating_sub(std::mem::replace(&mut self.page_count, page_count));
        // Until the next completion, a round trip that exceeds the sample is no sign of a lower rate.
        if new_count > 0 {
            self.completion_times.retain(|time| *time + SAMPLE_DURATION > now);
            self.completion_times.extend(std::iter::repeat_n(now, new_count));
        }
        let range_count = BASE_RANGE_COUNT + 2 * self.completion_times.len() / holder_count.max(1);
        let fraction = deadline.saturating_duration_since(now).div_duration_f64(DRAIN_DURATION).min(1.0);
        self.range_count = MIN_RANGE_COUNT.max((range_count as f64 * fraction) as usize);
    }
}
