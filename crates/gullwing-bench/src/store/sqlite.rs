//! The rejected alternative to the slot file: the message path on SQLite. See `journal/relay-store.md`.

use std::io;
use std::path::Path;

use async_trait::async_trait;
use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::fragment::{Fragment, PublicManifest};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::mailbox::MailboxAddress;
use gullwing_protocol::receipt::ReceiptRecord;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::TokenId;
use gullwing_protocol::tombstone::Tombstone;
use gullwing_relay::store::{self, Page, PutOutcome, SlotStore, StoreDecorator, StoreError, TombstoneSource};
use parking_lot::Mutex;
use rusqlite::{Connection, Params};

const SCHEMA: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA secure_delete = ON;
    PRAGMA cache_size = -131072;
    CREATE TABLE fragments (token BLOB, shard_index INTEGER, address BLOB, fragment BLOB, UNIQUE (token, shard_index));
    CREATE INDEX mailboxes ON fragments (address, token);
    CREATE TABLE tombstones (token BLOB UNIQUE, epoch INTEGER, placement_group INTEGER, signature BLOB);
    CREATE TABLE receipts (issuer_key BLOB, record BLOB);
    BEGIN;";

/// Implements puts, pages, deletions, receipts and commits. Everything else, which the comparison does not use,
/// goes to an empty slot store, so the database has no indexes for anti-entropy or expiry.
pub(super) struct SqliteStore {
    empty_store: SlotStore,
    /// The connection, and whether its open transaction has a deletion.
    database: Mutex<(Connection, bool)>,
    /// Whether a deletion's commit truncates the write-ahead log, without which the fragment remains in it.
    truncates_log: bool,
}

fn convert_error(error: rusqlite::Error) -> StoreError {
    io::Error::other(error).into()
}

impl SqliteStore {
    pub(crate) fn create(path: &Path, empty_store: SlotStore, truncates_log: bool) -> rusqlite::Result<Self> {
        let connection = Connection::open(path)?;
        connection.execute_batch(SCHEMA)?;
        Ok(Self { empty_store, database: Mutex::new((connection, false)), truncates_log })
    }

    /// Executes `sql`, and returns the first column of its rows.
    fn execute_statement(&self, sql: &str, parameters: impl Params) -> Result<Vec<Vec<u8>>, StoreError> {
        let (connection, _) = &*self.database.lock();
        let mut statement = connection.prepare_cached(sql).map_err(convert_error)?;
        statement.query_map(parameters, |row| row.get(0)).and_then(Iterator::collect).map_err(convert_error)
    }

    fn query_fragments(&self, sql: &str, parameters: impl Params) -> Result<Vec<Fragment>, StoreError> {
        self.execute_statement(sql, parameters)?.iter().map(|bytes| Ok(borsh::from_slice(bytes)?)).collect()
    }
}

#[async_trait]
impl StoreDecorator for SqliteStore {
    fn inner(&self) -> &dyn store::Store {
        &self.empty_store
    }

    fn put_fragment(&self, fragment: &Fragment) -> Result<PutOutcome, StoreError> {
        let token = fragment.manifest.public.token.compute_id().0;
        if !self.execute_statement("SELECT token FROM tombstones WHERE token = ?", [token])?.is_empty() {
            return Ok(PutOutcome::AlreadyDeleted);
        }
        let row = (token, fragment.index, fragment.manifest.private.address.0, encode_value(fragment));
        self.execute_statement("INSERT OR IGNORE INTO fragments VALUES (?, ?, ?, ?)", row)?;
        Ok(if self.database.lock().0.changes() == 0 { PutOutcome::Duplicate } else { PutOutcome::Stored })
    }

    fn read_page(&self, _: Epoch, address: &MailboxAddress, start: &TokenId, limit: usize) -> Result<Page, StoreError> {
        let sql =
            format!("SELECT fragment FROM fragments WHERE address = ? AND token >= ? ORDER BY token LIMIT {limit} + 1");
        let mut fragments = self.query_fragments(&sql, (address.0, start.0))?;
        let next_start = fragments.get(limit).map(|fragment| fragment.manifest.public.token.compute_id());
        fragments.truncate(limit);
        Ok(Page { fragments, next_start, ..Page::default() })
    }

    fn add_tombstone(
        &self,
        epoch: Epoch,
        group: PlacementGroup,
        tombstone: &Tombstone,
        source: TombstoneSource,
    ) -> Result<Option<PublicManifest>, StoreError> {
        let sql = "SELECT fragment FROM fragments WHERE token >= ? ORDER BY token LIMIT 1";
        let fragment = self.query_fragments(sql, [tombstone.target.token_prefix().0])?.pop();
        let Some(fragment) = fragment.filter(|fragment| tombstone.target == (&fragment.manifest.public).into()) else {
            return Ok(None);
        };
        let token = fragment.manifest.public.token.compute_id().0;
        if source != TombstoneSource::Owner(fragment.manifest.private.address) {
            return Err(StoreError::ForeignTombstone);
        }
        self.execute_statement("DELETE FROM fragments WHERE token = ?", [token])?;
        self.execute_statement(
            "INSERT INTO tombstones VALUES (?, ?, ?, ?)",
            (token, epoch.0, group.0, tombstone.signature.0),
        )?;
        self.database.lock().1 = true;
        Ok(Some(fragment.manifest.public))
    }

    fn add_receipt(&self, record: &ReceiptRecord) -> Result<bool, StoreError> {
        self.execute_statement(
            "INSERT INTO receipts VALUES (?, ?)",
            (record.manifest.token.issuer_key_id.0, encode_value(record)),
        )?;
        Ok(true)
    }

    async fn commit(&self) -> Result<(), StoreError> {
        let (connection, has_deletion) = &mut *self.database.lock();
        let needs_truncation = std::mem::take(has_deletion) && self.truncates_log;
        let sql = if needs_truncation { "COMMIT; PRAGMA wal_checkpoint(TRUNCATE); BEGIN" } else { "COMMIT; BEGIN" };
        connection.execute_batch(sql).map_err(convert_error)
    }
}
