//! A transactional store of records, which holds all of a client's persistent state.

mod index;
mod partitioned_table;
mod table;
mod value;

use std::path::PathBuf;

pub use self::index::{Index, Order};
pub use self::partitioned_table::PartitionedTable;
pub use self::table::{BACKUP_CATALOG, Record, Table};
pub use self::value::Value;
use crate::files::FileError;

/// A failure of the local store.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// An identity is never overwritten.
    #[error("{}: an identity already exists in this data directory", .0.display())]
    AlreadyExists(PathBuf),
    /// The data directory has not been initialized.
    #[error("{}: no identity exists in this data directory", .0.display())]
    NotFound(PathBuf),
    /// An empty passphrase would leave the data unprotected.
    #[error("the passphrase is empty")]
    EmptyPassphrase,
    /// The passphrase does not decrypt the data key.
    #[error("the passphrase is incorrect")]
    IncorrectPassphrase,
    /// The data was written by a newer release, and was not modified.
    #[error("format version {version} is newer than the supported version {supported_version}")]
    UnsupportedVersion {
        /// The version of the stored data.
        version: u32,
        /// The version that this release reads and writes.
        supported_version: u32,
    },
    /// The data needs a migration while another process has it open, and was not modified.
    #[error(
        "cannot migrate the local store while a process of an earlier release has it open: stop this identity's \
         daemon, `receive --follow` or app, and try again"
    )]
    OpenInEarlierRelease,
    /// Stored data fails authentication or does not decode.
    #[error("the stored data is corrupt: {0}")]
    Corrupt(String),
    /// A file cannot be read or written.
    #[error(transparent)]
    File(#[from] FileError),
    /// Another process holds a lock of the store for longer than the timeout. A later attempt may succeed.
    #[error("another process has locked the local store: resume or end any suspended command of this identity")]
    Busy,
    /// The storage engine failed, for example on a full disk.
    #[error("the local store failed: {0}")]
    Backend(Box<dyn std::error::Error + Send + Sync>),
}

#[cfg(feature = "sqlite")]
impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        use rusqlite::{ErrorCode, ffi};
        let Some(&ffi::Error { code, extended_code }) = error.sqlite_error() else {
            return Self::Backend(error.into());
        };
        match (code, extended_code.get()) {
            (ErrorCode::DatabaseBusy, _) => Self::Busy,
            // Even a reader must extend the index of the write-ahead log.
            (ErrorCode::DiskFull, _)
            | (_, ffi::SQLITE_IOERR_SHMSIZE | ffi::SQLITE_IOERR_SHMOPEN | ffi::SQLITE_IOERR_WRITE) => Self::Backend(
                "cannot write client.db: the disk of the data directory is full or failing. Free 1 MB and try again"
                    .into(),
            ),
            _ => Self::Backend(error.into()),
        }
    }
}

/// Whether a transaction modifies the store.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum AccessMode {
    /// The transaction reads one consistent snapshot.
    Read,
    /// The transaction excludes every other writer, in other processes too.
    Write,
}

/// The argument of [`Store::run_write`], which calls it at most once.
pub type WriteOperation<'a> = dyn FnMut(&mut dyn Transaction) -> bool + Send + 'a;

/// The argument of [`Transaction::visit_records`].
pub type RecordVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> Result<(), StoreError> + 'a;

/// Named tables of key-value records with serializable transactions.
pub trait Store: Send + Sync + 'static {
    /// Starts a transaction. A thread must not start a second one while it has one open.
    fn begin_transaction(&self, mode: AccessMode) -> Result<Box<dyn Transaction + '_>, StoreError>;

    /// Runs `operation` in a write transaction, perhaps on another thread, and commits if it returns true.
    fn run_write(&self, operation: &mut WriteOperation<'_>) -> Result<(), StoreError> {
        let mut transaction = self.begin_transaction(AccessMode::Write)?;
        if operation(transaction.as_mut()) { transaction.commit() } else { Ok(()) }
    }

    /// Fails with [`StoreError::NotFound`] if the store has been wiped since it was opened.
    fn check_existence(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Removes every remaining copy of the deleted and replaced values, for example from a write-ahead log.
    fn purge_deleted_records(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Like [`Self::purge_deleted_records`], for a caller with a deadline. It waits only for a running transaction of
    /// another process, and not for a suspended one.
    fn try_purge_deleted_records(&self) -> Result<(), StoreError> {
        self.purge_deleted_records()
    }
}

/// An open transaction. Dropping it without [`Transaction::commit`] rolls it back.
pub trait Transaction {
    /// Returns the value of `key`.
    fn get_record(&mut self, table: &str, key: &[u8]) -> Result<Option<Value>, StoreError>;
    /// Inserts a record, or replaces its value and keeps its position in insertion order.
    fn put_record(&mut self, table: &str, key: &[u8], value: &[u8]) -> Result<(), StoreError>;
    /// Deletes a record, and returns whether it existed.
    fn delete_record(&mut self, table: &str, key: &[u8]) -> Result<bool, StoreError>;
    /// Returns the first `limit` keys and values in insertion order.
    fn list_records(&mut self, table: &str, limit: usize) -> Result<Vec<(Vec<u8>, Value)>, StoreError>;
    /// Calls `visit` with each key and value in insertion order. A store on disk holds only one of them in memory.
    fn visit_records(&mut self, table: &str, visit: &mut RecordVisitor<'_>) -> Result<(), StoreError> {
        self.list_records(table, usize::MAX)?.iter().try_for_each(|(key, value)| visit(key, value))
    }
    /// Returns the number of records in `table`.
    fn count_records(&mut self, table: &str) -> Result<usize, StoreError>;
    /// Applies all changes atomically and durably.
    fn commit(self: Box<Self>) -> Result<(), StoreError>;
}

impl dyn Store {
    /// Runs `operation` on a consistent snapshot.
    pub fn read<T, E: From<StoreError>>(
        &self,
        operation: impl FnOnce(&mut dyn Transaction) -> Result<T, E>,
    ) -> Result<T, E> {
        operation(self.begin_transaction(AccessMode::Read)?.as_mut())
    }

    /// Runs `operation`, and commits its changes unless it fails.
    pub fn write<T: Send, E: From<StoreError> + Send>(
        &self,
        operation: impl FnOnce(&mut dyn Transaction) -> Result<T, E> + Send,
    ) -> Result<T, E> {
        let (mut operation, mut result) = (Some(operation), None);
        self.run_write(&mut |transaction| {
            operation.take().is_some_and(|operation| result.insert(operation(transaction)).is_ok())
        })?;
        result.expect("a successful `run_write` has called its operation")
    }

    /// Like `write`, and leaves no copy of what `operation` deleted.
    pub fn erase<T: Send, E: From<StoreError> + Send>(
        &self,
        operation: impl FnOnce(&mut dyn Transaction) -> Result<T, E> + Send,
    ) -> Result<T, E> {
        let output = self.write(operation)?;
        self.purge_after_commit();
        Ok(output)
    }

    /// Like `erase`, for a caller with a deadline. If another process delays the purge, the next poll repeats it.
    pub fn erase_without_waiting<T: Send, E: From<StoreError> + Send>(
        &self,
        operation: impl FnOnce(&mut dyn Transaction) -> Result<T, E> + Send,
    ) -> Result<T, E> {
        let output = self.write(operation)?;
        if let Err(error) = self.try_purge_deleted_records() {
            tracing::warn!(%error, "the deleted records are not overwritten yet");
        }
        Ok(output)
    }

    /// Purges what a committed transaction deleted. The commit stands even if that fails, so a failure is only logged.
    /// Each poll purges again, and so does the last process that closes the store.
    pub fn purge_after_commit(&self) {
        if let Err(error) = self.purge_deleted_records() {
            tracing::warn!(%error, "the change is saved, but the data that it replaced is not overwritten yet");
        }
    }
}
