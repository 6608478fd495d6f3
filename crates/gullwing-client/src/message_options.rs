//! The connection options that a queued message keeps, so that no other process sends it around its proxy.
//!
//! A client that was opened with options of its own writes through a [`RecordingStore`]. That sees every insertion into
//! the outbox, so no kind of message can omit them.

use std::sync::Arc;

use gullwing_protocol::message::MessageId;

use crate::messaging::outbox::{OUTBOX, OutboxRecord};
use crate::store::{AccessMode, Store, StoreError, Table, Transaction, Value, WriteOperation};
use crate::unlisted::{BodySource, UnlistedMessage};
use crate::{Client, ClientOptions};

/// An entry lasts as long as its message, because an automatic repeat needs it too.
const REQUIRED_OPTIONS: Table<MessageId, ClientOptions> = Table::backed_up("message_options");

/// Returns the id of the descriptor if `id` is a chunk of a file, and otherwise `id`.
fn find_owner_id(transaction: &mut dyn Transaction, id: MessageId) -> Result<MessageId, StoreError> {
    Ok(match UnlistedMessage::load(transaction, id)? {
        Some(UnlistedMessage { source: BodySource::Chunk(descriptor_id, _), .. }) => descriptor_id,
        _ => id,
    })
}

pub(crate) fn has_required_options(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    REQUIRED_OPTIONS.contains(transaction, &id)
}

pub(crate) fn delete_required_options(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    REQUIRED_OPTIONS.delete(transaction, &id).map(drop)
}

/// Gives the message `target_id` the options of `source_id`, if that has any.
pub(crate) fn copy_required_options(
    transaction: &mut dyn Transaction,
    source_id: MessageId,
    target_id: MessageId,
) -> Result<(), StoreError> {
    REQUIRED_OPTIONS
        .get(transaction, &source_id)?
        .map_or(Ok(()), |options| REQUIRED_OPTIONS.put(transaction, &target_id, &options))
}

/// Makes every message use the options of the client that sends it.
pub(crate) fn clear_required_options(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    REQUIRED_OPTIONS.delete_matching(transaction, |_, _| true).map(drop)
}

/// Returns why the connections of `client` must not carry the message `id`, if they must not.
pub(crate) fn find_options_mismatch(client: &Client, id: MessageId) -> Result<Option<String>, StoreError> {
    let read_options = |transaction: &mut dyn Transaction| {
        let id = find_owner_id(transaction, id)?;
        REQUIRED_OPTIONS.get(transaction, &id)
    };
    let Some(required) = client.store().read(read_options)? else { return Ok(None) };
    let current = client.load_connection_options()?;
    let option = match required.socks5_proxy {
        Some(address) if current.socks5_proxy.as_ref() != Some(&address) => format!("--socks5 {address}"),
        None if required.is_tcp_only && !current.is_tcp_only && current.socks5_proxy.is_none() => "--tcp-only".into(),
        _ => return Ok(None),
    };
    Ok(Some(format!(
        "it was queued with {option}: run `receive` with that option, or choose the connection of all messages with \
         `proxy set` or `proxy clear`"
    )))
}

/// A store that requires `options` for each message that the user's action makes due.
pub(crate) struct RecordingStore {
    pub inner: Arc<dyn Store>,
    pub options: ClientOptions,
}

impl Store for RecordingStore {
    fn begin_transaction(&self, mode: AccessMode) -> Result<Box<dyn Transaction + '_>, StoreError> {
        self.inner.begin_transaction(mode)
    }

    fn run_write(&self, operation: &mut WriteOperation<'_>) -> Result<(), StoreError> {
        self.inner.run_write(&mut |inner| operation(&mut RecordingTransaction { inner, options: &self.options }))
    }

    fn check_existence(&self) -> Result<(), StoreError> {
        self.inner.check_existence()
    }

    fn purge_deleted_records(&self) -> Result<(), StoreError> {
        self.inner.purge_deleted_records()
    }

    fn try_purge_deleted_records(&self) -> Result<(), StoreError> {
        self.inner.try_purge_deleted_records()
    }
}

struct RecordingTransaction<'a> {
    inner: &'a mut dyn Transaction,
    options: &'a ClientOptions,
}

impl Transaction for RecordingTransaction<'_> {
    fn put_record(&mut self, table: &str, key: &[u8], value: &[u8]) -> Result<(), StoreError> {
        if table != OUTBOX.name() {
            return self.inner.put_record(table, key, value);
        }
        let id = borsh::from_slice(key).expect("the key of an outbox record is a MessageId");
        let is_due = |transaction: &mut dyn Transaction| {
            Ok::<_, StoreError>(OutboxRecord::load(transaction, id)?.is_some_and(|record| record.due_at.is_none()))
        };
        let was_due = is_due(self.inner)?;
        self.inner.put_record(table, key, value)?;
        if !was_due && is_due(self.inner)? && find_owner_id(self.inner, id)? == id {
            REQUIRED_OPTIONS.put(self.inner, &id, self.options)?;
        }
        Ok(())
    }

    fn get_record(&mut self, table: &str, key: &[u8]) -> Result<Option<Value>, StoreError> {
        self.inner.get_record(table, key)
    }

    fn delete_record(&mut self, table: &str, key: &[u8]) -> Result<bool, StoreError> {
        self.inner.delete_record(table, key)
    }

    fn list_records(&mut self, table: &str, limit: usize) -> Result<Vec<(Vec<u8>, Value)>, StoreError> {
        self.inner.list_records(table, limit)
    }

    fn count_records(&mut self, table: &str) -> Result<usize, StoreError> {
        self.inner.count_records(table)
    }

    fn commit(self: Box<Self>) -> Result<(), StoreError> {
        unreachable!("an operation only borrows its transaction")
    }
}
