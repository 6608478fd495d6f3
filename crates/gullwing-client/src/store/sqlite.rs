//! The encrypted store in a data directory.
//!
//! A row holds keyed hashes of its table name and key, and its encrypted key and value. Without the passphrase
//! the file shows only the number, order and padded size of the rows of unnamed tables.

mod erasing_vfs;
mod record_cache;
#[cfg(test)]
mod tests;
mod writer;

use std::io;
use std::ops::Deref;
use std::os::unix::fs::MetadataExt as _;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use gullwing_protocol::hash::encode_value;
use gullwing_runtime::files::{WithPath as _, create_file, create_private_directory};
use gullwing_runtime::store::RecordVisitor;
use parking_lot::{Mutex, MutexGuard};
use rusqlite::{Connection, OpenFlags, OptionalExtension as _};

use self::record_cache::RecordCache;
use self::writer::{CHECKPOINT_TIMEOUT, SHORT_CHECKPOINT_TIMEOUT, Savepoint, Writer};
use super::{AccessMode, Store, StoreError, Transaction, Value, WriteOperation};
use crate::cipher::{Cipher, KeyRecord, StoreKey};

pub(crate) const FILE_NAME: &str = "client.db";
const FORMAT_VERSION: u32 = 5;

/// The `auto_vacuum` mode in which free pages can be returned to the file system without a copy of the database.
const INCREMENTAL_VACUUM: u32 = 2;

/// How long a transaction waits for one in another process.
const BUSY_TIMEOUT: Duration = Duration::from_secs(20);
/// How long an upgrade of the format waits for all other connections to close.
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(10);

/// `secure_delete` zeroes the space that a row occupied. Older versions of its page last until
/// [`Store::purge_deleted_records`] or the close of the last connection.
///
/// Each new row changes a random page of the index, so a busy client needs a cache of up to 16 MB. A checkpoint follows
/// each 4 MB of the log, which counts against the free space of a device.
const CONNECTION_SETTINGS: &str = "
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA secure_delete = ON;
    PRAGMA cache_size = 4000;
    PRAGMA wal_autocheckpoint = 1000;
    PRAGMA temp_store = MEMORY;";

const SCHEMA: &str = "
    CREATE TABLE key_header (content BLOB NOT NULL) STRICT;
    CREATE TABLE records (
        position INTEGER PRIMARY KEY,
        table_tag BLOB NOT NULL,
        key_tag BLOB NOT NULL UNIQUE,
        ciphertext BLOB NOT NULL
    ) STRICT;
    CREATE INDEX records_by_table ON records (table_tag);";

/// An SQLite database encrypted under a passphrase. Several processes may have it open.
pub struct SqliteStore {
    writer: Writer,
    /// Reads proceed while a write waits for the disk or for another process.
    read_connection: Mutex<Connection>,
    cipher: Cipher,
    data_directory: PathBuf,
    /// Distinguishes the database from a later one at the same path.
    inode: u64,
}

impl SqliteStore {
    /// Creates the store in `data_directory` with the records that `initialize` writes, in one transaction, so an
    /// interrupted call can be repeated. Blocks while it derives the keys.
    pub fn create(
        data_directory: &Path,
        passphrase: &str,
        initialize: impl FnOnce(&mut dyn Transaction) -> Result<(), StoreError>,
    ) -> Result<Self, StoreError> {
        let (cipher, key_header) = Cipher::create(passphrase)?;
        let path = data_directory.join(FILE_NAME);
        create_private_directory(data_directory)?;
        match create_file(&path, &[]) {
            Err(error) if error.cause.kind() != io::ErrorKind::AlreadyExists => return Err(error.into()),
            _ => {}
        }
        let store = Self::new(open_connection(&path)?, data_directory, cipher)?;
        let mut transaction = store.start_transaction(AccessMode::Write)?;
        if read_format_version(&transaction.connection)? != 0 {
            return Err(StoreError::AlreadyExists(data_directory.to_owned()));
        }
        transaction.connection.execute_batch(SCHEMA)?;
        transaction.connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
        transaction.connection.execute("INSERT INTO key_header VALUES (?1)", [encode_value(&key_header)])?;
        initialize(transaction.as_mut())?;
        transaction.commit()?;
        Ok(store)
    }

    /// Returns whether [`Self::create`] has completed in `data_directory`.
    pub(crate) fn exists(data_directory: &Path) -> Result<bool, StoreError> {
        Ok(open_existing_database(data_directory)?.is_some())
    }

    /// Opens the store in `data_directory`. Blocks while it derives the keys.
    pub fn open(data_directory: &Path, passphrase: &str) -> Result<Self, StoreError> {
        Self::unlock(data_directory, |key_record| key_record.unlock(passphrase))
    }

    pub(crate) fn open_with_key(data_directory: &Path, key: StoreKey) -> Result<Self, StoreError> {
        Self::unlock(data_directory, |key_record| key_record.verify_key(key))
    }

    fn unlock(
        data_directory: &Path,
        build_cipher: impl FnOnce(KeyRecord) -> Result<Cipher, StoreError>,
    ) -> Result<Self, StoreError> {
        let connection =
            open_existing_database(data_directory)?.ok_or_else(|| StoreError::NotFound(data_directory.to_owned()))?;
        let encoded: Vec<u8> = connection.query_row("SELECT content FROM key_header", [], |row| row.get(0))?;
        let key_record =
            KeyRecord::decode(&encoded).map_err(|error| StoreError::Corrupt(format!("key header: {error}")))?;
        // An open connection to an earlier format would block the upgrade in another process.
        let connection = (read_format_version(&connection)? == FORMAT_VERSION).then_some(connection);
        let cipher = build_cipher(key_record)?;
        let connection = connection.map_or_else(|| upgrade_format(&data_directory.join(FILE_NAME)), Ok)?;
        Self::new(connection, data_directory, cipher)
    }

    fn new(write_connection: Connection, data_directory: &Path, cipher: Cipher) -> Result<Self, StoreError> {
        let path = data_directory.join(FILE_NAME);
        Ok(Self {
            data_directory: std::path::absolute(data_directory).with_path(data_directory)?,
            inode: path.metadata().with_path(&path)?.ino(),
            writer: Writer::new(write_connection),
            read_connection: Mutex::new(open_connection(&path)?),
            cipher,
        })
    }

    pub(crate) fn key(&self) -> &StoreKey {
        self.cipher.key()
    }

    /// Erases the salt of the current passphrase, and stores the key under `passphrase`.
    pub(crate) fn change_passphrase(&self, passphrase: &str) -> Result<(), StoreError> {
        let key_record = KeyRecord::wrap_key(self.key(), passphrase)?;
        let savepoint = self.writer.begin_savepoint()?;
        savepoint.connection().execute("UPDATE key_header SET content = ?1", [key_record])?;
        savepoint.commit()?;
        <dyn Store>::purge_after_commit(self);
        Ok(())
    }

    fn start_transaction(&self, mode: AccessMode) -> Result<Box<SqliteTransaction<'_>>, StoreError> {
        let connection = match mode {
            AccessMode::Read => Access::Read(Snapshot::begin(self.read_connection.lock())?),
            AccessMode::Write => Access::Write(self.writer.begin_savepoint()?),
        };
        Ok(Box::new(SqliteTransaction { connection, cipher: &self.cipher, cache: RecordCache::default() }))
    }
}

fn execute_statement(connection: &Connection, statement: &str) -> rusqlite::Result<()> {
    connection.prepare_cached(statement)?.execute([]).map(drop)
}

fn open_existing_database(data_directory: &Path) -> Result<Option<Connection>, StoreError> {
    let path = data_directory.join(FILE_NAME);
    if !path.try_exists().with_path(&path)? {
        return Ok(None);
    }
    let connection = open_connection(&path)?;
    Ok((read_format_version(&connection)? != 0).then_some(connection))
}

fn open_connection(path: &Path) -> Result<Connection, StoreError> {
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags_and_vfs(path, flags, erasing_vfs::register_vfs())?;
    connection.busy_timeout(BUSY_TIMEOUT)?;
    // The version is checked first, because the settings could modify a file of a newer format.
    let version = read_format_version(&connection)?;
    if version > FORMAT_VERSION {
        return Err(StoreError::UnsupportedVersion { version, supported_version: FORMAT_VERSION });
    }
    if version == 0 {
        connection.pragma_update(None, "auto_vacuum", INCREMENTAL_VACUUM)?;
    }
    connection.execute_batch(CONNECTION_SETTINGS)?;
    Ok(connection)
}

/// Raises the file's version to [`FORMAT_VERSION`], which must precede the migration of its records, and returns a
/// connection. An earlier release reads the version only when it connects, so no other connection may be open.
fn upgrade_format(path: &Path) -> Result<Connection, StoreError> {
    let deadline = Instant::now() + UPGRADE_TIMEOUT;
    loop {
        let connection = open_connection(path)?;
        if read_format_version(&connection)? == FORMAT_VERSION {
            return Ok(connection);
        }
        // In WAL mode even an idle connection holds a shared lock. Concurrent upgrades would deadlock if they waited
        // with theirs, so each closes its connection and retries after a random delay.
        connection.busy_timeout(Duration::ZERO)?;
        connection.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
        let result = connection.pragma_update(None, "user_version", FORMAT_VERSION);
        drop(connection);
        match result.map_err(StoreError::from) {
            Err(StoreError::Busy) if Instant::now() >= deadline => return Err(StoreError::OpenInEarlierRelease),
            Err(StoreError::Busy) => std::thread::sleep(Duration::from_millis(rand::random_range(10..300))),
            result => result?,
        }
    }
}

fn read_format_version(connection: &Connection) -> rusqlite::Result<u32> {
    connection.pragma_query_value(None, "user_version", |row| row.get(0))
}

impl Store for SqliteStore {
    fn begin_transaction(&self, mode: AccessMode) -> Result<Box<dyn Transaction + '_>, StoreError> {
        // The open files and SQLite's cache outlast a wipe.
        self.check_existence()?;
        Ok(self.start_transaction(mode)?)
    }

    fn run_write(&self, operation: &mut WriteOperation<'_>) -> Result<(), StoreError> {
        self.check_existence()?;
        self.writer.run_transaction(|connection| {
            let (connection, cache) = (Access::Borrowed(connection), RecordCache::default());
            let mut transaction = SqliteTransaction { connection, cipher: &self.cipher, cache };
            if operation(&mut transaction) { transaction.flush_cache().map(|()| true) } else { Ok(false) }
        })?;
        // A commit to a deleted file is not durable, so no relay may be told to delete what it has stored.
        self.check_existence()
    }

    fn check_existence(&self) -> Result<(), StoreError> {
        let metadata = self.data_directory.join(FILE_NAME).metadata();
        match metadata
            .map_or_else(|error| error.kind() == io::ErrorKind::NotFound, |metadata| metadata.ino() != self.inode)
        {
            true => Err(StoreError::NotFound(self.data_directory.clone())),
            false => Ok(()),
        }
    }

    fn purge_deleted_records(&self) -> Result<(), StoreError> {
        self.writer.purge_pages(CHECKPOINT_TIMEOUT)
    }

    fn try_purge_deleted_records(&self) -> Result<(), StoreError> {
        self.writer.purge_pages(SHORT_CHECKPOINT_TIMEOUT)
    }
}

/// A read transaction, which ends on drop.
struct Snapshot<'a>(MutexGuard<'a, Connection>);

impl<'a> Snapshot<'a> {
    fn begin(connection: MutexGuard<'a, Connection>) -> rusqlite::Result<Self> {
        execute_statement(&connection, "BEGIN").map(|()| Self(connection))
    }
}

impl Drop for Snapshot<'_> {
    fn drop(&mut self) {
        roll_back_transaction(&self.0);
    }
}

fn roll_back_transaction(connection: &Connection) {
    if !connection.is_autocommit()
        && let Err(error) = execute_statement(connection, "ROLLBACK")
    {
        tracing::warn!(%error, "the rollback of a store transaction failed");
    }
}

enum Access<'a> {
    Read(Snapshot<'a>),
    Write(Savepoint<'a>),
    /// The [`Writer`] ends the transaction.
    Borrowed(&'a Connection),
}

impl Deref for Access<'_> {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        match self {
            Self::Read(snapshot) => &snapshot.0,
            Self::Write(savepoint) => savepoint.connection(),
            Self::Borrowed(connection) => connection,
        }
    }
}

struct SqliteTransaction<'a> {
    connection: Access<'a>,
    cipher: &'a Cipher,
    cache: RecordCache,
}

impl SqliteTransaction<'_> {
    fn open_record(&self, table: &str, key_tag: [u8; 16], ciphertext: &[u8]) -> Result<(Vec<u8>, Value), StoreError> {
        let (key, value): (_, Vec<u8>) = self.cipher.open_value(&encode_value(&(table, key_tag)), ciphertext)?;
        Ok((key, Value::from(value)))
    }

    /// Calls `visit` with the first `limit` keys and values of `table`.
    fn read_rows(
        &mut self,
        table: &str,
        limit: usize,
        mut visit: impl FnMut((Vec<u8>, Value)) -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        self.flush_cache()?;
        let mut statement = self
            .connection
            .prepare_cached("SELECT key_tag, ciphertext FROM records WHERE table_tag = ?1 ORDER BY position")?;
        let rows = statement.query_map([self.cipher.compute_tag(&table)], |row| row.try_into())?;
        rows.take(limit).try_for_each(|row| {
            let (key_tag, ciphertext): (_, Vec<u8>) = row?;
            visit(self.open_record(table, key_tag, &ciphertext)?)
        })
    }

    /// Writes the replacements that the cache has deferred.
    fn flush_cache(&mut self) -> Result<(), StoreError> {
        self.cache.flush(|record_id, value| {
            let (table, key): (String, Vec<u8>) =
                borsh::from_slice(record_id).expect("`put_record` has encoded the id");
            write_row(&self.connection, self.cipher, (&table, &key), value)
        })
    }
}

fn write_row(
    connection: &Connection,
    cipher: &Cipher,
    (table, key): (&str, &[u8]),
    value: &[u8],
) -> Result<(), StoreError> {
    let key_tag = cipher.compute_tag(&(table, key));
    let ciphertext = cipher.seal_value(&encode_value(&(table, key_tag)), &(key, value));
    let mut statement = connection.prepare_cached(
        "INSERT INTO records (table_tag, key_tag, ciphertext) VALUES (?1, ?2, ?3)
         ON CONFLICT (key_tag) DO UPDATE SET ciphertext = excluded.ciphertext",
    )?;
    Ok(statement.execute((cipher.compute_tag(&table), key_tag, ciphertext)).map(drop)?)
}

impl Transaction for SqliteTransaction<'_> {
    fn get_record(&mut self, table: &str, key: &[u8]) -> Result<Option<Value>, StoreError> {
        let record_id = encode_value(&(table, key));
        if let Some(value) = self.cache.get(&record_id) {
            return Ok(value);
        }
        if self.cache.is_full() {
            self.flush_cache()?;
            self.cache = RecordCache::default();
        }
        let key_tag = self.cipher.compute_tag(&(table, key));
        let mut statement = self.connection.prepare_cached("SELECT ciphertext FROM records WHERE key_tag = ?1")?;
        let ciphertext: Option<Vec<u8>> = statement.query_row([key_tag], |row| row.get(0)).optional()?;
        let record = ciphertext.map(|ciphertext| self.open_record(table, key_tag, &ciphertext)).transpose()?;
        self.cache.insert(record_id, record.as_ref().map(|(_, value)| &**value));
        Ok(record.map(|(_, value)| value))
    }

    fn put_record(&mut self, table: &str, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        let record_id = encode_value(&(table, key));
        if !self.cache.defer_replacement(&record_id, value) {
            write_row(&self.connection, self.cipher, (table, key), value)?;
            self.cache.update(record_id, Some(value));
        }
        Ok(())
    }

    fn delete_record(&mut self, table: &str, key: &[u8]) -> Result<bool, StoreError> {
        let record_id = encode_value(&(table, key));
        if let Some(None) = self.cache.get(&record_id) {
            return Ok(false);
        }
        let mut statement = self.connection.prepare_cached("DELETE FROM records WHERE key_tag = ?1")?;
        let row_count = statement.execute([self.cipher.compute_tag(&(table, key))])?;
        self.cache.update(record_id, None);
        Ok(row_count > 0)
    }

    fn list_records(&mut self, table: &str, limit: usize) -> Result<Vec<(Vec<u8>, Value)>, StoreError> {
        let mut records = Vec::new();
        self.read_rows(table, limit, |record| {
            records.push(record);
            Ok(())
        })?;
        Ok(records)
    }

    fn visit_records(&mut self, table: &str, visit: &mut RecordVisitor<'_>) -> Result<(), StoreError> {
        self.read_rows(table, usize::MAX, |(key, value)| visit(&key, &value))
    }

    fn count_records(&mut self, table: &str) -> Result<usize, StoreError> {
        let mut statement = self.connection.prepare_cached("SELECT count(*) FROM records WHERE table_tag = ?1")?;
        let row_count: u32 = statement.query_row([self.cipher.compute_tag(&table)], |row| row.get(0))?;
        Ok(row_count as usize)
    }

    fn commit(mut self: Box<Self>) -> Result<(), StoreError> {
        self.flush_cache()?;
        match self.connection {
            Access::Read(_) | Access::Borrowed(_) => Ok(()),
            Access::Write(savepoint) => savepoint.commit(),
        }
    }
}
