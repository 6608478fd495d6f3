//! The parallelism that a caller lends to block verification.

use std::num::NonZeroUsize;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

/// Runs independent tasks. The ledger's results do not depend on their order.
pub trait Executor: Send + Sync {
    /// Calls `task` once with each index below `task_count`, and returns when all calls have returned.
    fn run_tasks(&self, task_count: usize, task: &(dyn Fn(usize) + Sync));
}

/// Runs every task on the calling thread.
#[derive(Debug, Clone, Copy, Default)]
pub struct SerialExecutor;

impl Executor for SerialExecutor {
    fn run_tasks(&self, task_count: usize, task: &(dyn Fn(usize) + Sync)) {
        (0..task_count).for_each(task);
    }
}

/// Runs tasks on scoped threads.
#[derive(Debug, Clone, Copy)]
pub struct ThreadExecutor {
    /// The most threads, including the caller's. The default is one per core.
    pub thread_count: NonZeroUsize,
}

impl Default for ThreadExecutor {
    fn default() -> Self {
        Self { thread_count: thread::available_parallelism().unwrap_or(NonZeroUsize::MIN) }
    }
}

impl Executor for ThreadExecutor {
    fn run_tasks(&self, task_count: usize, task: &(dyn Fn(usize) + Sync)) {
        let next_index = AtomicUsize::new(0);
        let take_index = || Some(next_index.fetch_add(1, Ordering::Relaxed)).filter(|index| *index < task_count);
        let run_worker = || std::iter::from_fn(take_index).for_each(task);
        thread::scope(|scope| {
            for _ in 1..task_count.min(self.thread_count.get()) {
                scope.spawn(run_worker);
            }
            run_worker();
        });
    }
}

/// Returns the result of `compute` for each of `items`, in order.
pub fn map_items<T: Sync, R: Send + Sync>(
    executor: &dyn Executor,
    items: &[T],
    compute: impl Fn(&T) -> R + Sync,
) -> Vec<R> {
    let results: Vec<_> = items.iter().map(|_| OnceLock::new()).collect();
    executor.run_tasks(items.len(), &|index| {
        results[index].get_or_init(|| compute(&items[index]));
    });
    results.into_iter().map(|result| result.into_inner().expect("an executor runs every task")).collect()
}
