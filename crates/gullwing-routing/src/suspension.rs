//! Keeps the tasks that a suspension has aborted from opening connections.
//!
//! An abort takes effect only when its task next yields. Until then, the task keeps running on another thread.

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

tokio::task_local! {
    /// Cancelled by the first suspension after the start of this task, or of the task that spawned it.
    static SUSPENSION: CancellationToken;
}

/// Spawns the tasks of one client.
#[derive(Default)]
pub(crate) struct TaskSpawner(Mutex<CancellationToken>);

impl TaskSpawner {
    pub fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> AbortOnDropHandle<T> {
        let suspension = SUSPENSION.try_with(Clone::clone).unwrap_or_else(|_| self.0.lock().clone());
        AbortOnDropHandle::new(tokio::spawn(SUSPENSION.scope(suspension, task)))
    }

    /// Makes [`is_task_suspended`] true in all tasks that were spawned so far.
    pub fn record_suspension(&self) {
        std::mem::take(&mut *self.0.lock()).cancel();
    }
}

/// Returns whether the client that spawned the current task has been suspended since.
pub(crate) fn is_task_suspended() -> bool {
    SUSPENSION.try_with(CancellationToken::is_cancelled).unwrap_or_default()
}
