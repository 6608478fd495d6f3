//! The conversion of an earlier release's store or backup. No other module knows their records.
//!
//! Up to format 3, a reader takes the old tables into one [`released::ReleasedStore`], and the writers store that in today's
//! tables. Format 4 has most of today's tables, so [`version_4`] converts only the others. All of it is one transaction, so an interrupted migration changes nothing.

mod contacts;
mod events;
mod history;
mod released;
mod streams;
mod version_1;
mod version_2;
mod version_3;
mod version_4;

use borsh::BorshDeserialize;
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_runtime::store::BACKUP_CATALOG;
use rand::rngs::StdRng;

use crate::ClientError;
use crate::identities::{self, FIRST_MAILBOX_NAME};
use crate::messaging::recovery::record_restore;
use crate::model::ids::MailboxId;
use crate::routing::Router;
use crate::store::{Store, StoreError, Table, Transaction};

const CURRENT_RECORD_VERSION: u32 = 5;
/// Absent in version 1.
const RECORD_VERSION: Table<(), u32> = Table::backed_up("record_version");
/// Present from the creation of a store from a backup until a client has opened it.
const PENDING_RESTORE: Table<(), ()> = Table::local("pending_restore");
const EARLY_MAILBOXES: Table<MailboxId, ()> = Table::local("early_mailboxes");

/// The backed-up tables whose records need no conversion. Earlier releases kept no catalog of them.
const UNCHANGED_TABLES: &[&str] = &[
    "blocked_ids",
    "blocked_mailboxes",
    "connection_options",
    "content_hashes",
    "default_mailbox",
    "delivered_ids",
    "directory_snapshot",
    "directory_updates",
    "envelopes",
    "event_log_cursor",
    "genesis",
    "idempotency_keys",
    "lists",
    "long_messages",
    "mailbox_secrets",
    "mailbox_successors",
    "mailboxes",
    "message_bodies",
    "missing_ids",
    "relay_samples",
    "vouchers",
    "withheld_envelopes",
];

/// The tables that are deleted unread: indexes, the state of one backlog's moves, and seals of the old envelope format.
const OBSOLETE_TABLES: &[&str] = &[
    "answered_notices",
    "awaits_version_1_messages",
    "confirmation_requests",
    "confirmation_sources",
    "contacts_by_mailbox",
    "contacts_by_mailbox_v3",
    "contacts_by_name",
    "endpoint_logs",
    "gap_deadlines",
    "indexed_cursor",
    "late_confirmations",
    "listed_predecessors",
    "move_origins",
    "outbox_holds",
    "pending_headers",
    "proof_sources",
    "recent_departures",
    "recent_messages",
    "recent_proofs",
    "replaceable_moves",
    "round_starts",
    "save_cursors",
    "send_progress",
    "unclaimed_reports",
    "unreported_reversions",
    "untracked_ids",
    "untracked_sequence",
    "withdrawals",
];

/// Returns whether the mailbox `id` may be from a store of format 3 or earlier, which does not show whether it was restored.
pub(crate) fn predates_restore_records(transaction: &mut dyn Transaction, id: MailboxId) -> Result<bool, StoreError> {
    EARLY_MAILBOXES.contains(transaction, &id)
}

pub(crate) fn mark_restore(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    PENDING_RESTORE.put(transaction, &(), &())
}

/// Gives an empty `store` its first mailbox, migrates an earlier release's, and completes a restore. Returns whether
/// it was empty.
pub(crate) fn prepare_store(
    router: &Router,
    store: &dyn Store,
    create_secret: impl FnOnce(&mut StdRng) -> MailboxSecret + Send,
) -> Result<bool, ClientError> {
    // An existing identity opens without a write, so a suspended writer does not delay a reader.
    let is_prepared = store.read(|transaction| {
        Ok::<_, StoreError>(
            RECORD_VERSION.get(transaction, &())? == Some(CURRENT_RECORD_VERSION)
                && !PENDING_RESTORE.contains(transaction, &())?,
        )
    })?;
    if is_prepared {
        return Ok(false);
    }
    store.erase(|transaction| {
        let is_empty = identities::list_mailboxes(transaction)?.is_empty();
        match RECORD_VERSION.get(transaction, &())? {
            Some(CURRENT_RECORD_VERSION) => {}
            Some(4) => {
                // Release 0.4.0 adds no record to this table, so only its migration can have put it in the catalog.
                if BACKUP_CATALOG.contains(transaction, &"blocked_mailboxes".to_owned())? {
                    record_early_mailboxes(transaction)?;
                }
                version_4::convert_records(router, transaction)?;
                crate::names::reindex_names(transaction)?;
            }
            None if is_empty => {
                identities::create_mailbox(
                    router,
                    transaction,
                    FIRST_MAILBOX_NAME,
                    create_secret(&mut router.fork_rng()),
                )?;
            }
            version => migrate_records(router, transaction, version.unwrap_or(1))?,
        }
        if PENDING_RESTORE.delete(transaction, &())? {
            record_restore(router, transaction)?;
        }
        RECORD_VERSION.put(transaction, &(), &CURRENT_RECORD_VERSION)?;
        Ok(is_empty)
    })
}

fn migrate_records(router: &Router, transaction: &mut dyn Transaction, version: u32) -> Result<(), StoreError> {
    let calendar = &router.genesis().parameters.calendar;
    let released = &match version {
        1 => version_1::take_records(transaction, calendar)?,
        2 => version_2::take_records(transaction, calendar)?,
        3 => version_3::take_records(transaction)?,
        _ => return Err(StoreError::UnsupportedVersion { version, supported_version: CURRENT_RECORD_VERSION }),
    };
    OBSOLETE_TABLES.iter().try_for_each(|table| delete_table(transaction, table))?;
    UNCHANGED_TABLES.iter().try_for_each(|table| BACKUP_CATALOG.put(transaction, &table.to_string(), &()))?;
    version_4::acknowledgements::convert_acknowledgements(router, transaction)?;
    contacts::write_identities(transaction)?;
    record_early_mailboxes(transaction)?;
    let targets = contacts::write_contacts(router, transaction, released)?;
    history::write_history(router, transaction, released, &targets)?;
    history::write_partial_messages(transaction, released)?;
    streams::write_streams(router, transaction, released, &targets)?;
    contacts::write_pending_moves(router, transaction)?;
    events::write_events(router, transaction, released)
}

fn record_early_mailboxes(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    let mailboxes = identities::list_mailboxes(transaction)?;
    mailboxes.iter().try_for_each(|mailbox| EARLY_MAILBOXES.put(transaction, &mailbox.id, &()))
}

fn delete_table(transaction: &mut dyn Transaction, name: &str) -> Result<(), StoreError> {
    for (key, _) in transaction.list_records(name, usize::MAX)? {
        transaction.delete_record(name, &key)?;
    }
    BACKUP_CATALOG.delete(transaction, &name.to_owned()).map(drop)
}

/// Deletes the table `name`, and returns its records in insertion order. `V` may omit the last fields of a value.
fn take_table<K: BorshDeserialize, V: BorshDeserialize>(
    transaction: &mut dyn Transaction,
    name: &str,
) -> Result<Vec<(K, V)>, StoreError> {
    let mut records = Vec::new();
    for (key, value) in transaction.list_records(name, usize::MAX)? {
        let record = borsh::from_slice(&key).and_then(|key| Ok((key, V::deserialize(&mut &*value)?)));
        records.push(record.map_err(|error| StoreError::Corrupt(format!("table {name}: {error}")))?);
        transaction.delete_record(name, &key)?;
    }
    BACKUP_CATALOG.delete(transaction, &name.to_owned()).map(|_| records)
}

/// Like [`take_table`], for a table without values.
fn take_keys<K: BorshDeserialize, C: FromIterator<K>>(
    transaction: &mut dyn Transaction,
    name: &str,
) -> Result<C, StoreError> {
    Ok(take_table(transaction, name)?.into_iter().map(|(key, ())| key).collect())
}

#[cfg(test)]
mod tests;
