//! A client with the records of the sample store, and no network.

use std::sync::{Arc, LazyLock};

use gullwing_client::store::{MemoryStore, SqliteStore, Store, Value};
use gullwing_client::{Client, ClientError, DirectoryCache, Environment, Genesis, RoutingOptions};
use gullwing_protocol::time::Epoch;
use gullwing_testnet::clock::WorldClock;

use crate::environment::OfflineNetwork;
use crate::samples::read_sample_file;

/// The passphrase of the sample store and backup.
pub(crate) const PASSPHRASE: &str = "fixture passphrase";

/// Every table of a client's store.
pub(crate) const TABLES: &[&str] = &[
    "acknowledgements",
    "clock_offset",
    "contacts",
    "contacts_by_mailbox",
    "contacts_by_name",
    "delivered_ids",
    "directory_snapshot",
    "directory_updates",
    "discarded_count",
    "envelopes",
    "genesis",
    "history",
    "mailbox_secrets",
    "mailboxes",
    "oldest_epoch",
    "outbox",
    "partial_messages",
    "receive_progress",
    "relay_samples",
    "send_progress",
    "token_batches",
    "tokens",
    "unclaimed_reports",
    "vouchers",
];

/// A table name, key and value.
pub(crate) type Record = (&'static str, Vec<u8>, Value);

/// The decrypted records of the sample store.
pub(crate) static SAMPLE_RECORDS: LazyLock<Vec<Record>> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap();
    let database = read_sample_file("gullwing-client/tests/fixtures/client-v1.db");
    std::fs::write(directory.path().join("client.db"), database).unwrap();
    let store: &dyn Store = &SqliteStore::open(directory.path(), PASSPHRASE).unwrap();
    let read_table = |&table| {
        let records = store.read(|transaction| transaction.list_records(table, usize::MAX)).unwrap();
        records.into_iter().map(move |(key, value)| (table, key, value))
    };
    TABLES.iter().flat_map(read_table).collect()
});

static SAMPLE_GENESIS: LazyLock<Arc<Genesis>> = LazyLock::new(|| {
    let (.., value) = SAMPLE_RECORDS.iter().find(|(table, ..)| *table == "genesis").unwrap();
    Arc::new(borsh::from_slice(value).unwrap())
});

/// Opens a client whose store contains `records`, in the epoch in which the sample store was written.
pub(crate) fn open_client(records: &[Record]) -> Result<Client, ClientError> {
    let store: Arc<dyn Store> = Arc::new(MemoryStore::default());
    store.write(|transaction| {
        records.iter().try_for_each(|(table, key, value)| transaction.put_record(table, key, value))
    })?;
    Client::new(Environment {
        clock: Arc::new(WorldClock::new(SAMPLE_GENESIS.parameters.calendar.get_start(Epoch(100)))),
        network: Arc::new(OfflineNetwork),
        store,
        rng: crate::create_rng(),
        directory_cache: DirectoryCache::new(Arc::clone(&SAMPLE_GENESIS)),
        routing_options: RoutingOptions::default(),
    })
}
