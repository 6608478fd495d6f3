//! A client with the records of the sample store, and no network.

use std::io;
use std::sync::{Arc, LazyLock};

use async_trait::async_trait;
use futures::stream::BoxStream;
use gullwing_client::store::{MemoryStore, SqliteStore, Store, Value};
use gullwing_client::{Client, ClientError, DirectoryCache, Environment, Genesis, RoutingOptions};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_runtime::clock::Clock;
use gullwing_transport::link::{Greeting, Handshake, Link, LinkProtocol, Network};
use tokio::time::Instant;

/// The passphrase of the sample store and backup.
pub const PASSPHRASE: &str = "fixture passphrase";

/// Every table of a client's store.
pub const TABLES: &[&str] = &[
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
pub type Record = (&'static str, Vec<u8>, Value);

/// The decrypted records of the sample store.
pub static SAMPLE_RECORDS: LazyLock<Vec<Record>> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap();
    let database = include_bytes!("../../crates/gullwing-client/tests/fixtures/client-v1.db");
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

struct OfflineNetwork;

#[async_trait]
impl Network for OfflineNetwork {
    async fn dial(&self, _: NodeId, _: &str, _: LinkProtocol) -> io::Result<Handshake> {
        Err(io::ErrorKind::NetworkDown.into())
    }

    async fn listen(&self, _: &str, _: LinkProtocol, _: Option<Greeting>) -> io::Result<BoxStream<'static, Link>> {
        Err(io::ErrorKind::NetworkDown.into())
    }
}

/// Advances with the runtime's time from the start of the epoch in which the sample store was written.
struct RuntimeClock(Instant);

impl Clock for RuntimeClock {
    fn now(&self) -> Timestamp {
        SAMPLE_GENESIS.parameters.calendar.get_start(Epoch(100)) + self.0.elapsed()
    }
}

/// Opens a client whose store contains `records`.
pub fn open_client(records: &[Record]) -> Result<Client, ClientError> {
    let store: Arc<dyn Store> = Arc::new(MemoryStore::default());
    store.write(|transaction| {
        records.iter().try_for_each(|(table, key, value)| transaction.put_record(table, key, value))
    })?;
    Client::new(Environment {
        clock: Arc::new(RuntimeClock(Instant::now())),
        network: Arc::new(OfflineNetwork),
        store,
        rng: crate::create_rng(),
        directory_cache: DirectoryCache::new(Arc::clone(&SAMPLE_GENESIS)),
        routing_options: RoutingOptions::default(),
    })
}
