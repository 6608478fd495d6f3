//! The merging of overlapping polls.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::{Mutex, MutexGuard, watch};

use super::report::PollMode;

/// How long a poll waits for the running one, which may be waiting for a silent relay, before it runs beside it.
pub(super) const MAX_SERIAL_WAIT: Duration = Duration::from_millis(400);

/// Admits at most two polls at once. A waiting poll is merged only into one that started after it was requested,
/// because an earlier one may have missed a message that was saved in between.
#[derive(Default)]
pub(crate) struct PollGate {
    primary_slot: Mutex<()>,
    secondary_slot: Mutex<()>,
    /// Has one more reference for each poll that waits because both slots are taken.
    blocked_polls: Arc<()>,
    request_count: watch::Sender<u64>,
    /// By [`PollMode`], the `request_count` at the start of the newest complete poll of at least that mode.
    served_counts: [AtomicU64; 3],
}

/// The permission to run one poll.
pub(crate) struct PollPermit<'a> {
    _slot: MutexGuard<'a, ()>,
    gate: &'a PollGate,
    mode: PollMode,
    request_count: u64,
}

impl PollGate {
    /// Returns whether a poll cannot start before a running one ends.
    pub(crate) fn has_blocked_poll(&self) -> bool {
        Arc::strong_count(&self.blocked_polls) > 1
    }

    /// Waits for a slot. Returns `None` if another poll has served this request meanwhile.
    pub(crate) async fn acquire_permit(&self, mode: PollMode) -> Option<PollPermit<'_>> {
        let mut request_index = 0;
        self.request_count.send_modify(|count| request_index = std::mem::replace(count, *count + 1));
        let secondary_slot = async {
            tokio::time::sleep(MAX_SERIAL_WAIT).await;
            let _registration = Arc::clone(&self.blocked_polls);
            self.secondary_slot.lock().await
        };
        let slot = tokio::select! {
            biased;
            slot = self.primary_slot.lock() => slot,
            slot = secondary_slot => slot,
        };
        (self.served_counts[mode as usize].load(Ordering::SeqCst) <= request_index).then(|| PollPermit {
            _slot: slot,
            gate: self,
            mode,
            request_count: *self.request_count.borrow(),
        })
    }
}

impl PollPermit<'_> {
    /// Returns once a poll has been requested that takes over the retries of this one. That of an explicit poll needs
    /// its own result.
    pub(crate) async fn wait_for_successor(&self) {
        let is_replaced = |count: &u64| self.mode == PollMode::Routine && *count > self.request_count;
        self.gate.request_count.subscribe().wait_for(is_replaced).await.map(drop).expect("the gate has the sender");
    }

    /// Serves the requests that were made before this permit was granted.
    pub(crate) fn record_completion(self) {
        for served_count in &self.gate.served_counts[..=self.mode as usize] {
            served_count.fetch_max(self.request_count, Ordering::SeqCst);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;
    use crate::receive::PollMode::{Full, Routine};

    /// Requests all `modes` at once, and returns which of them ran.
    async fn run_polls(modes: &[PollMode]) -> Vec<bool> {
        let gate = PollGate::default();
        let run_poll = async |mode: &PollMode| {
            let Some(permit) = gate.acquire_permit(*mode).await else { return false };
            tokio::time::sleep(MAX_SERIAL_WAIT / 10).await;
            permit.record_completion();
            true
        };
        join_all(modes.iter().map(run_poll)).await
    }

    #[tokio::test(start_paused = true)]
    async fn merges_requests_into_a_poll_that_starts_after_them() {
        assert_eq!(run_polls(&[Routine; 4]).await, [true, true, false, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn never_merges_a_full_poll_into_a_routine_poll() {
        assert_eq!(run_polls(&[Routine, Routine, Full, Full]).await, [true, true, true, false]);
        assert_eq!(run_polls(&[Routine, Full, Routine]).await, [true, true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn admits_one_poll_beside_a_stalled_poll() {
        let gate = PollGate::default();
        let permits = (gate.acquire_permit(Routine).await, gate.acquire_permit(Routine).await);
        assert!(permits.0.is_some() && permits.1.is_some());
        assert!(tokio::time::timeout(MAX_SERIAL_WAIT * 10, gate.acquire_permit(Routine)).await.is_err());
    }
}
