//! Encrypted backups of an identity.
//!
//! ```text
//! "gullwing-backup\n" | version (u32, little-endian) | key header | sealed list of (table, records)
//! ```

use std::collections::BTreeMap;

use borsh::BorshDeserialize as _;
use gullwing_protocol::hash::{compute_hash, encode_value};
use gullwing_runtime::store::BACKUP_CATALOG;

use crate::cipher::{Cipher, KeyHeader};
use crate::store::{StoreError, Transaction};
use crate::{event_log, migration};

const MAGIC: &[u8] = b"gullwing-backup\n";
const FORMAT_VERSION: u32 = 5;

/// The keys and values of each table, in insertion order.
pub(crate) type Snapshot = BTreeMap<String, Vec<(Vec<u8>, Vec<u8>)>>;

/// Returns the tables that are declared as backed up.
pub(crate) fn read_snapshot(transaction: &mut dyn Transaction) -> Result<Snapshot, StoreError> {
    let tables = BACKUP_CATALOG.list(transaction)?;
    let read_table = |(table, ()): (String, ())| {
        let records = transaction.list_records(&table, usize::MAX)?;
        Ok((table, records.into_iter().map(|(key, value)| (key, value.to_vec())).collect()))
    };
    tables.into_iter().map(read_table).collect()
}

/// Fills a new store. The first client that opens it converts the records, and separates them from the original's.
pub(crate) fn write_snapshot(transaction: &mut dyn Transaction, snapshot: &Snapshot) -> Result<(), StoreError> {
    for (table, records) in snapshot {
        BACKUP_CATALOG.put(transaction, table, &())?;
        for (key, value) in records {
            transaction.put_record(table, key, value)?;
        }
    }
    event_log::reset_cursor(transaction)?;
    migration::mark_restore(transaction)
}

/// Distinguishes a damaged key header from an incorrect passphrase. It ends each file from version 3 on.
fn compute_checksum(content: &[u8]) -> [u8; 32] {
    compute_hash("gullwing/v3/backup-checksum", &content)
}

pub(crate) fn encrypt_snapshot(snapshot: &Snapshot, passphrase: &str) -> Result<Vec<u8>, StoreError> {
    let (cipher, key_header) = Cipher::create(passphrase)?;
    let mut backup = [MAGIC, &encode_value(&(FORMAT_VERSION, key_header))].concat();
    backup.extend(cipher.seal_value(&backup, snapshot));
    backup.extend(compute_checksum(&backup));
    Ok(backup)
}

pub(crate) fn decrypt_snapshot(backup: &[u8], passphrase: &str) -> Result<Snapshot, StoreError> {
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
