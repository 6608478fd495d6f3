//! The pacing of retries of failed reads and writes. A bad sector can block each one for seconds.

use std::time::Duration;

use tokio::time::Instant;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// No further retry of a run starts after this time.
const MAX_RUN_DURATION: Duration = Duration::from_millis(50);
const MAX_RUN_LENGTH: usize = 16_384;
/// The least ratio of the pause after a run to its duration.
const PAUSE_FACTOR: u32 = 100;

/// Visits a changing set of keys in rotation.
#[derive(Clone, Copy, Default)]
pub(super) struct RetrySchedule<K> {
    next_run_time: Option<Instant>,
    last_key: Option<K>,
}

impl<K: Copy + Ord + 'static> RetrySchedule<K> {
    /// Returns those of the ascending `keys` that the next run must visit, or none if no run is due.
    pub(crate) fn list_due_keys<'a>(self, keys: impl Iterator<Item = &'a K> + Clone) -> Vec<K> {
        if self.next_run_time.is_some_and(|time| Instant::now() < time) {
            return Vec::new();
        }
        let is_visited = |key: &&K| Some(**key) <= self.last_key;
        keys.clone().skip_while(is_visited).chain(keys.take_while(is_visited)).take(MAX_RUN_LENGTH).copied().collect()
    }

    /// Calls `retry_key` for as many of `due_keys` as [`MAX_RUN_DURATION`] allows.
    pub(crate) fn run_retries(&mut self, due_keys: Vec<K>, mut retry_key: impl FnMut(K)) {
        let start_time = Instant::now();
        for key in due_keys.into_iter().take_while(|_| start_time.elapsed() < MAX_RUN_DURATION) {
            retry_key(key);
            self.last_key = Some(key);
            self.next_run_time = Some(Instant::now() + MIN_INTERVAL.max(start_time.elapsed() * PAUSE_FACTOR));
        }
    }
}
