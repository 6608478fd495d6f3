//! The connection for writes. Concurrent transactions are savepoints of one SQLite transaction, and share its commit.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use gullwing_runtime::blocking::run_blocking;
use parking_lot::{Mutex, MutexGuard};
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use rusqlite::Connection;
use tokio::runtime::Handle;

use super::{BUSY_TIMEOUT, INCREMENTAL_VACUUM, execute_statement, roll_back_transaction};
use crate::store::StoreError;

/// The most transactions per commit. It bounds the wait of the first one.
const MAX_GROUP_SIZE: usize = 32;
/// How long an erasure waits for the transactions of other connections.
pub(super) const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(5);
/// The same within a poll, whose successor purges again.
pub(super) const SHORT_CHECKPOINT_TIMEOUT: Duration = Duration::from_millis(200);
const CHECKPOINT_RETRY_DELAY: Duration = Duration::from_millis(5);
/// Up to this many free pages, of 4 KiB each, are kept for the next records.
const MAX_FREE_PAGE_COUNT: u32 = 32;

type GroupResult = Arc<OnceLock<Result<(), String>>>;

pub(super) struct Writer {
    state: Mutex<WriterState>,
    /// The transactions that wait for `state`. Each of them ends the open group or leaves it to a later one.
    waiting_count: AtomicUsize,
    /// Runs the transactions that find `state` locked, one after another. Passing the lock between their own threads
    /// would leave it unused during each wake-up. It is started on demand, and absent if that fails.
    thread: OnceLock<Option<ThreadPool>>,
}

struct WriterState {
    connection: Connection,
    /// Set when the open SQLite transaction has been committed or has failed.
    group_result: Option<GroupResult>,
    group_size: usize,
    /// Whether another process prevented the last erasure for [`CHECKPOINT_TIMEOUT`]. Until one succeeds, the next does not wait again.
    is_checkpoint_blocked: bool,
}

impl WriterState {
    /// Commits the open group, or rolls it back if `result` is an error.
    fn end_group(&mut self, result: rusqlite::Result<()>) {
        let Some(group_result) = self.group_result.take() else { return };
        self.group_size = 0;
        let result = result.and_then(|()| execute_statement(&self.connection, "COMMIT"));
        roll_back_transaction(&self.connection);
        group_result.get_or_init(|| {
            result.map_err(|error| match error.into() {
                StoreError::Backend(cause) => cause.to_string(),
                error => error.to_string(),
            })
        });
    }
}

impl Writer {
    pub(super) fn new(connection: Connection) -> Self {
        let state = WriterState { connection, group_result: None, group_size: 0, is_checkpoint_blocked: false };
        Self { state: Mutex::new(state), waiting_count: AtomicUsize::new(0), thread: OnceLock::new() }
    }

    /// Runs `operation`, and if it returns true, waits until its changes are durable.
    pub(super) fn run_transaction(
        &self,
        operation: impl FnOnce(&Connection) -> Result<bool, StoreError> + Send,
    ) -> Result<(), StoreError> {
        let is_contended = self.state.is_locked() || self.waiting_count.load(Ordering::Relaxed) > 0;
        let (deadline, runtime) = (self.register_transaction(), Handle::try_current().ok());
        let run_savepoint = || -> Result<_, StoreError> {
            let _runtime_guard = runtime.as_ref().map(Handle::enter);
            let savepoint = self.lock_savepoint(deadline)?;
            Ok(operation(savepoint.connection())?.then(|| savepoint.release()))
        };
        run_blocking(|| {
            let start_thread =
                || ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "store-writer".into()).build().ok();
            let group_result = match is_contended.then(|| self.thread.get_or_init(start_thread)) {
                Some(Some(thread)) => thread.install(run_savepoint),
                _ => run_savepoint(),
            };
            group_result?.map_or(Ok(()), wait_for_commit)
        })
    }

    pub(super) fn begin_savepoint(&self) -> Result<Savepoint<'_>, StoreError> {
        run_blocking(|| self.lock_savepoint(self.register_transaction()))
    }

    /// Announces one call of [`Self::lock_savepoint`], and returns its deadline.
    fn register_transaction(&self) -> Instant {
        self.waiting_count.fetch_add(1, Ordering::Relaxed);
        Instant::now() + BUSY_TIMEOUT
    }

    fn lock_savepoint(&self, deadline: Instant) -> Result<Savepoint<'_>, StoreError> {
        let mut state = self.state.lock();
        self.waiting_count.fetch_sub(1, Ordering::Relaxed);
        let is_first = state.group_result.is_none();
        if is_first {
            state.connection.busy_timeout(deadline.saturating_duration_since(Instant::now()))?;
            execute_statement(&state.connection, "BEGIN IMMEDIATE")?;
            state.group_result = Some(Arc::default());
        }
        let savepoint = Savepoint { writer: self, state, is_first, is_committed: false };
        if !is_first {
            execute_statement(savepoint.connection(), "SAVEPOINT member")?;
        }
        Ok(savepoint)
    }

    /// Shortens the database by its free pages, unless they are few. Returns whether it did. The file follows at the next
    /// checkpoint.
    pub(super) fn release_free_pages(&self, timeout: Duration) -> Result<bool, StoreError> {
        run_blocking(|| {
            let mut state = self.state.lock();
            state.end_group(Ok(()));
            let connection = &state.connection;
            let read_pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, u32>(0));
            if read_pragma("freelist_count")? <= MAX_FREE_PAGE_COUNT {
                return Ok(false);
            }
            connection.busy_timeout(timeout)?;
            if read_pragma("auto_vacuum")? == INCREMENTAL_VACUUM {
                // Each step of this statement releases one page.
                connection.pragma_query(None, "incremental_vacuum", |_| Ok(()))?;
            } else {
                // An existing file gets the mode only by being rebuilt.
                connection.pragma_update(None, "auto_vacuum", INCREMENTAL_VACUUM)?;
                connection.execute_batch("VACUUM")?;
            }
            Ok(true)
        })
    }

    pub(super) fn purge_pages(&self, timeout: Duration) -> Result<(), StoreError> {
        // The checkpoint zeroes the free pages in the file, which a truncation would leave on the disk as they are.
        self.run_checkpoint(timeout)?;
        if self.release_free_pages(timeout)? { self.run_checkpoint(timeout) } else { Ok(()) }
    }

    /// Empties the write-ahead log, which has older versions of the pages.
    fn run_checkpoint(&self, timeout: Duration) -> Result<(), StoreError> {
        let deadline = Instant::now() + timeout;
        run_blocking(|| {
            loop {
                let mut state = self.state.lock();
                state.end_group(Ok(()));
                state.connection.busy_timeout(Duration::ZERO)?;
                let is_busy: bool =
                    state.connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get("busy"))?;
                if !is_busy || state.is_checkpoint_blocked || Instant::now() >= deadline {
                    state.is_checkpoint_blocked =
                        is_busy && (state.is_checkpoint_blocked || timeout >= CHECKPOINT_TIMEOUT);
                    return if is_busy { Err(StoreError::Busy) } else { Ok(()) };
                }
                drop(state);
                std::thread::sleep(CHECKPOINT_RETRY_DELAY);
            }
        })
    }
}

/// One transaction of a group. Dropping it without [`Savepoint::commit`] rolls back only its own changes.
pub(super) struct Savepoint<'a> {
    writer: &'a Writer,
    state: MutexGuard<'a, WriterState>,
    /// The first of a group is the SQLite transaction itself. A savepoint would keep a copy of each changed page in memory.
    is_first: bool,
    is_committed: bool,
}

impl Savepoint<'_> {
    pub(super) fn connection(&self) -> &Connection {
        &self.state.connection
    }

    /// Returns once the group is durable.
    pub(super) fn commit(self) -> Result<(), StoreError> {
        run_blocking(|| wait_for_commit(self.release()))
    }

    fn release(mut self) -> GroupResult {
        self.is_committed = true;
        self.state.group_result.clone().expect("a savepoint belongs to an open group")
    }
}

fn wait_for_commit(group_result: GroupResult) -> Result<(), StoreError> {
    group_result.wait().clone().map_err(|cause| StoreError::Backend(cause.into()))
}

impl Drop for Savepoint<'_> {
    fn drop(&mut self) {
        let statements: &[_] = match (self.is_first, self.is_committed) {
            (true, true) => &[],
            (true, false) => {
                self.state.group_result = None;
                return roll_back_transaction(self.connection());
            }
            (false, true) => &["RELEASE member"],
            (false, false) => &["ROLLBACK TO member", "RELEASE member"],
        };
        let result = statements.iter().try_for_each(|statement| execute_statement(self.connection(), statement));
        self.state.group_size += 1;
        let is_last = self.writer.waiting_count.load(Ordering::Relaxed) == 0 || self.state.group_size == MAX_GROUP_SIZE;
        // After some errors, SQLite rolls the whole group back by itself.
        if is_last || result.is_err() || self.connection().is_autocommit() {
            run_blocking(|| self.state.end_group(result));
        }
    }
}
