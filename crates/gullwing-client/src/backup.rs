//! Encrypted backups of an identity.
//!
//! ```text
//! "gullwing-backup\n" | version (u32, little-endian) | key header | sealed list of (table, records)
//! ```

use std::collections::BTreeMap;
use std::path::Path;

use borsh::BorshDeserialize as _;
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_runtime::store::BACKUP_CATALOG;

use crate::cipher::{Cipher, KeyHeader, run_key_derivation};
use crate::data_directory::GENESIS;
use crate::delivery_reports::AWAITED_CONFIRMATIONS;
use crate::event_log::LAST_CURSOR;
use crate::lists::LISTS;
use crate::mailboxes::{DEFAULT_MAILBOX, MAILBOX_SECRETS, MAILBOXES, PENDING_RETIREMENTS, SUCCESSORS};
use crate::options::OPTIONS;
use crate::outbox::{IDEMPOTENCY_KEYS, OUTBOX};
use crate::store::{SqliteStore, StoreError, Transaction};
use crate::{
    Client, ClientError, ClientOptions, contacts, conversation, history, incoming, migration, receive, routing, tokens,
};

const MAGIC: &[u8] = b"gullwing-backup\n";
const FORMAT_VERSION: u32 = 4;

const IDENTITY_TABLES: &[&str] = &[
    GENESIS.name(),
    MAILBOXES.name(),
    DEFAULT_MAILBOX.name(),
    MAILBOX_SECRETS.name(),
    PENDING_RETIREMENTS.name(),
    SUCCESSORS.name(),
    OPTIONS.name(),
    LISTS.name(),
    AWAITED_CONFIRMATIONS.name(),
    IDEMPOTENCY_KEYS.name(),
    OUTBOX.name(),
    LAST_CURSOR.name(),
];

/// The keys and values of each table, in insertion order.
type Snapshot = BTreeMap<String, Vec<(Vec<u8>, Vec<u8>)>>;

fn list_tables() -> impl Iterator<Item = &'static str> {
    [
        IDENTITY_TABLES,
        contacts::BACKUP_TABLES,
        conversation::BACKUP_TABLES,
        history::BACKUP_TABLES,
        migration::BACKUP_TABLES,
        migration::CONTACT_TABLES_V2,
        incoming::BACKUP_TABLES,
        receive::BACKUP_TABLES,
        routing::BACKUP_TABLES,
        tokens::BACKUP_TABLES,
    ]
    .into_iter()
    .flatten()
    .copied()
}

fn read_snapshot(transaction: &mut dyn Transaction) -> Result<Snapshot, StoreError> {
    let declared_tables = BACKUP_CATALOG.list(transaction)?.into_iter().map(|(table, ())| table);
    let read_table = |table: String| {
        let records = transaction.list_records(&table, usize::MAX)?;
        Ok((table, records.into_iter().map(|(key, value)| (key, value.to_vec())).collect()))
    };
    declared_tables.chain(list_tables().map(str::to_owned)).map(read_table).collect()
}

fn write_snapshot(transaction: &mut dyn Transaction, snapshot: &Snapshot) -> Result<(), StoreError> {
    for (table, records) in snapshot {
        BACKUP_CATALOG.put(transaction, table, &())?;
        for (key, value) in records {
            transaction.put_record(table, key, value)?;
        }
    }
    // An open event log stays open, without its entries.
    if LAST_CURSOR.contains(transaction, &())? {
        LAST_CURSOR.put(transaction, &(), &0)?;
    }
    Ok(())
}

/// Distinguishes a damaged key header from an incorrect passphrase. It ends each file from version 3 on.
fn compute_checksum(content: &[u8]) -> [u8; 32] {
    compute_hash("gullwing/v3/backup-checksum", &content)
}

fn encrypt_snapshot(snapshot: &Snapshot, passphrase: &str) -> Result<Vec<u8>, StoreError> {
    let (cipher, key_header) = Cipher::create(passphrase)?;
    let mut backup = [MAGIC, &encode_value(&(FORMAT_VERSION, key_header))].concat();
    backup.extend(cipher.seal_value(&backup, snapshot));
    backup.extend(compute_checksum(&backup));
    Ok(backup)
}

fn decrypt_snapshot(backup: &[u8], passphrase: &str) -> Result<Snapshot, StoreError> {
    let build_error = || StoreError::Corrupt("the file is not a Gullwing backup".into());
    let mut remainder = backup.strip_prefix(MAGIC).ok_or_else(build_error)?;
    let version = u32::deserialize(&mut remainder).map_err(|_| build_error())?;
    if version > FORMAT_VERSION {
        return Err(StoreError::UnsupportedVersion { version, supported_version: FORMAT_VERSION });
    }
    let key_header = KeyHeader::deserialize(&mut remainder).map_err(|_| build_error())?;
    let header = &backup[..backup.len() - remainder.len()];
    if version >= 3 {
        let (ciphertext, checksum) = remainder.split_last_chunk().ok_or_else(build_error)?;
        if *checksum != compute_checksum(&backup[..header.len() + ciphertext.len()]) {
            return Err(StoreError::Corrupt("the backup is damaged or incomplete".into()));
        }
        remainder = ciphertext;
    }
    Cipher::unlock(passphrase, &key_header)?.open_value(header, remainder)
}

impl Client {
    /// Returns the mailboxes, contacts, history, outbox, vouchers, guards and proxy, encrypted under `passphrase`.
    ///
    /// Tokens are left out. By the time of a restore they may be spent, and offering one again would show relays
    /// that two envelopes have the same sender.
    pub async fn create_backup(&self, passphrase: &str) -> Result<Vec<u8>, ClientError> {
        let mut snapshot = self.store().read(read_snapshot)?;
        // Only the store of a data directory holds the genesis.
        snapshot.insert(GENESIS.name().to_owned(), vec![(encode_value(&()), encode_value(self.router().genesis()))]);
        Ok(run_key_derivation(passphrase, move |passphrase| encrypt_snapshot(&snapshot, passphrase)).await?)
    }

    /// Creates the identity of `backup` in `data_directory`, under the backup's `passphrase`. Fails if an identity
    /// exists there.
    ///
    /// Stop using the original first: whichever copy fetches a message deletes it from the network.
    pub async fn restore_backup(
        data_directory: &Path,
        passphrase: &str,
        backup: Vec<u8>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        options.validate()?;
        let directory = data_directory.to_owned();
        let create_store = move |passphrase: &str| {
            let snapshot = decrypt_snapshot(&backup, passphrase)?;
            SqliteStore::create(&directory, passphrase, |transaction| {
                write_snapshot(transaction, &snapshot)?;
                options.initialize(transaction, &directory)
            })
        };
        Self::load_store(run_key_derivation(passphrase, create_store).await?, data_directory, ClientOptions::default())
    }
}
