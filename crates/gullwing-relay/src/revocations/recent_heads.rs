//! How many entries a suffix needs. Every connection pays for them, so it has no more than a polling phone lacks.

use std::collections::VecDeque;
use std::time::Duration;

use gullwing_protocol::revocation_log::LogHead;
use gullwing_protocol::time::Timestamp;
use gullwing_transport::cell::MAX_SUFFIX_ENTRY_COUNT;

/// The 15 minutes between a phone's background polls, the age of the head that it got then, and a margin.
const SUFFIX_PERIOD: Duration = Duration::from_mins(18);
/// On a small network, these cover a device that was offline for much longer.
const MIN_SUFFIX_ENTRY_COUNT: usize = 8;

/// The timestamp and length of each head within [`SUFFIX_PERIOD`] of the newest, and of the one before those.
#[derive(Default)]
pub(super) struct RecentHeads(VecDeque<(Timestamp, u32)>);

impl RecentHeads {
    pub(super) fn insert_head(&mut self, head: &LogHead) {
        self.0.push_back((head.timestamp, head.end.length));
        while self.0.get(1).is_some_and(|(timestamp, _)| *timestamp + SUFFIX_PERIOD <= head.timestamp) {
            self.0.pop_front();
        }
    }

    /// Returns the number of entries of the last [`SUFFIX_PERIOD`], or the most if this relay has not followed all of it.
    pub(super) fn count_suffix_entries(&self) -> usize {
        match self.0.front().zip(self.0.back()) {
            Some((&(start_time, start_length), &(end_time, end_length))) if start_time + SUFFIX_PERIOD <= end_time => {
                (end_length.saturating_sub(start_length) as usize).clamp(MIN_SUFFIX_ENTRY_COUNT, MAX_SUFFIX_ENTRY_COUNT)
            }
            _ => MAX_SUFFIX_ENTRY_COUNT,
        }
    }
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::revocation_log::LogPosition;

    use super::*;

    #[test]
    fn covers_the_period_within_the_limits_once_it_has_followed_it() {
        for (entries_per_hour, expected_count) in [(0, MIN_SUFFIX_ENTRY_COUNT), (40, 12), (600, MAX_SUFFIX_ENTRY_COUNT)]
        {
            let mut heads = RecentHeads::default();
            for minute in 0..60 {
                let end = LogPosition { length: 100 + minute * entries_per_hour / 60, ..LogPosition::default() };
                heads.insert_head(&LogHead {
                    timestamp: Timestamp(u64::from(minute) * 60_000),
                    end,
                    upgrade_epoch: None,
                });
                let expected_count = if minute < 18 { MAX_SUFFIX_ENTRY_COUNT } else { expected_count };
                assert_eq!(heads.count_suffix_entries(), expected_count, "minute={minute}");
            }
            assert_eq!(heads.0.len(), 19);
        }
    }
}
