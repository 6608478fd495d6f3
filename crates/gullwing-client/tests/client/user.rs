//! Whole clients on the scripted network.

use std::ops::Deref;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use gullwing_client::store::{MemoryStore, SqliteStore, Store, StoreError};
use gullwing_client::{
    Client, DirectoryCache, Environment, Event, MessageDirection, PollMode, PollReport, RecoveryCode, RecoveryOptions,
    RoutingOptions, SendStatus,
};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::{BootTime, Clock};
use gullwing_testnet::clock::MachineClock;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tempfile::TempDir;

use crate::network::{TOKEN_SIGNER, TestNetwork};
use crate::storage::StorageFault;
use crate::store::PASSPHRASE;

pub const TIMEOUT: Duration = Duration::from_secs(120);

impl Clock for TestNetwork {
    fn now(&self) -> Timestamp {
        self.get_time()
    }

    fn read_boot_time(&self) -> Option<BootTime> {
        Some(BootTime { boot_id: 0, uptime_ms: self.get_time().0 })
    }
}

impl TestNetwork {
    pub fn set_silent_relays(&self, relays: &[RelayIndex]) {
        self.lock().faults.silent_relays = relays.iter().copied().collect();
    }

    pub fn set_storage_fault(&self, relays: &[RelayIndex], fault: StorageFault) {
        self.lock().nodes.storage.faults = relays.iter().map(|relay| (*relay, fault)).collect();
    }
}

pub struct User {
    client: Client,
    pub store: Arc<dyn Store>,
    memory_store: Option<Arc<MemoryStore>>,
    network: TestNetwork,
}

impl Deref for User {
    type Target = Client;

    fn deref(&self) -> &Client {
        &self.client
    }
}

/// Returns a network with Alice, who has the contact `bob`, and Bob.
pub fn create_conversation() -> (TestNetwork, User, User) {
    create_conversation_on(TestNetwork::new())
}

pub fn create_conversation_on(network: TestNetwork) -> (TestNetwork, User, User) {
    let (alice, bob) = (User::new(&network, 1), User::new(&network, 2));
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    (network, alice, bob)
}

/// Like [`create_conversation`], and Bob has the contact `alice`.
pub fn create_mutual_contacts() -> (TestNetwork, User, User) {
    let (network, alice, bob) = create_conversation();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    (network, alice, bob)
}

/// Like [`create_mutual_contacts`], and Bob has had a recovery code from the start.
pub fn create_recoverable_contacts() -> (TestNetwork, User, User, RecoveryCode) {
    let network = TestNetwork::new();
    let (alice, bob) = (User::new(&network, 1), User::new(&network, 2));
    let code = RecoveryCode::generate(&mut StdRng::seed_from_u64(2));
    bob.set_first_recovery_code(&code).unwrap();
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    (network, alice, bob, code)
}

impl User {
    pub fn new(network: &TestNetwork, seed: u64) -> Self {
        Self::open_in_memory(network, MemoryStore::default(), seed)
    }

    pub fn open(network: &TestNetwork, store: Arc<dyn Store>, seed: u64) -> Self {
        Self::with_options(network, store, seed, RoutingOptions::default())
    }

    pub fn with_options(
        network: &TestNetwork,
        store: Arc<dyn Store>,
        seed: u64,
        routing_options: RoutingOptions,
    ) -> Self {
        Self::with_clock(network, store, seed, routing_options, Arc::new(network.clone()))
    }

    pub fn create_on_disk(network: &TestNetwork, directory: &Path) -> Self {
        Self::open(network, Arc::new(SqliteStore::create(directory, PASSPHRASE, |_| Ok(())).unwrap()), 1)
    }

    /// Returns a user whose store is a copy of this one's, which is in `directory`.
    pub fn copy_from_disk(&self, directory: &Path) -> (Self, TempDir) {
        let copy = tempfile::tempdir().unwrap();
        self.store.purge_deleted_records().unwrap();
        std::fs::copy(directory.join("client.db"), copy.path().join("client.db")).unwrap();
        (Self::open(&self.network, Arc::new(SqliteStore::open(copy.path(), PASSPHRASE).unwrap()), 100), copy)
    }

    pub fn restart_with_clock_advance(&self, advance: Duration) -> Self {
        let clock = Arc::new(MachineClock::new(Arc::new(self.network.clone())));
        clock.set_skew(advance.as_millis() as i64);
        Self::with_clock(&self.network, self.store.clone(), advance.as_secs(), RoutingOptions::default(), clock)
    }

    pub fn restart_with_clock_delay(&self, delay: Duration) -> Self {
        let clock = Arc::new(MachineClock::new(Arc::new(self.network.clone())));
        clock.set_skew(-(delay.as_millis() as i64));
        Self::with_clock(&self.network, self.store.clone(), delay.as_secs(), RoutingOptions::default(), clock)
    }

    /// Returns a user with a copy of the store of this one, which [`User::new`] or this function has created.
    pub fn copy_identity(&self, seed: u64) -> Self {
        Self::open_in_memory(&self.network, self.memory_store.as_deref().unwrap().clone(), seed)
    }

    /// Like [`User::copy_identity`], without the tokens that this user may spend.
    pub fn copy_without_tokens(&self, seed: u64) -> Self {
        self.copy_store(seed, false)
    }

    /// Like [`User::copy_identity`], as the restore of a backup, which has no tokens and no recovery in progress.
    pub fn restore_identity(&self, seed: u64) -> Self {
        self.copy_store(seed, true)
    }

    fn copy_store(&self, seed: u64, is_restore: bool) -> Self {
        let store = self.memory_store.as_deref().unwrap().clone();
        let result = <dyn Store>::write(&store, |transaction| {
            for table in ["tokens", "interrupted_recovery"] {
                for (key, _) in transaction.list_records(table, usize::MAX)? {
                    transaction.delete_record(table, &key)?;
                }
            }
            if is_restore {
                transaction.put_record("pending_restore", &[], &[])?;
            }
            Ok::<_, StoreError>(())
        });
        result.map(|()| Self::open_in_memory(&self.network, store, seed)).unwrap()
    }

    /// Returns a new device that has restored a backup of this one, and has run [`User::run_recovery`].
    pub async fn recover_identity(&self, code: &RecoveryCode, seed: u64) -> Self {
        let device = self.restore_identity(seed);
        device.run_recovery(code, &RecoveryOptions::default()).await;
        device
    }

    /// Recovers with new tokens, and saves the announcements that no hold prevents.
    pub async fn run_recovery(&self, code: &RecoveryCode, options: &RecoveryOptions) {
        self.mint_tokens(2 * self.list_mailboxes().unwrap().len() + options.links.len() + 1);
        let report = self.recover(code, options, TIMEOUT).await.unwrap();
        assert!(report.is_certified, "{report:?}");
        self.mint_tokens(2 * self.list_outbox().unwrap().len());
        self.retry_outbox(TIMEOUT).await.unwrap();
    }

    fn open_in_memory(network: &TestNetwork, store: MemoryStore, seed: u64) -> Self {
        let store = Arc::new(store);
        Self { memory_store: Some(store.clone()), ..Self::open(network, store, seed) }
    }

    pub fn record_events(&self) -> mpsc::Receiver<Event> {
        let (sender, events) = mpsc::channel();
        self.set_event_handler(move |event| drop(sender.send(event)));
        events
    }

    pub fn with_clock(
        network: &TestNetwork,
        store: Arc<dyn Store>,
        seed: u64,
        routing_options: RoutingOptions,
        clock: Arc<dyn Clock>,
    ) -> Self {
        let environment = Environment {
            clock,
            network: Arc::new(network.clone()),
            store: store.clone(),
            rng: StdRng::seed_from_u64(seed),
            directory_cache: DirectoryCache::new(network.genesis.clone()),
            routing_options,
        };
        Self { client: Client::new(environment).unwrap(), store, memory_store: None, network: network.clone() }
    }

    pub fn mint_tokens(&self, token_count: usize) {
        let tokens = (0..token_count).map(|_| TOKEN_SIGNER.mint_token(&mut self.network.lock().token_rng)).collect();
        self.import_tokens(tokens).unwrap();
    }

    /// Saves `text` with new tokens, and returns the relays that hold it.
    pub async fn save_text(&self, contact: &str, text: &str) -> Vec<RelayIndex> {
        self.mint_tokens(text.len().div_ceil(self.network.genesis.parameters.coding.body_capacity()));
        let report = self.send(contact, text.as_bytes(), TIMEOUT).await.unwrap();
        assert_eq!(report.status, SendStatus::Saved, "{report:?}");
        let directory = &self.network.lock().nodes.directory;
        report.relays.iter().map(|id| directory.find_relay(id).unwrap().index).collect()
    }

    pub async fn run_poll(&self, mode: PollMode) -> PollReport {
        self.poll(mode, TIMEOUT).await.unwrap()
    }

    pub async fn receive_texts(&self, mode: PollMode) -> Vec<String> {
        let deliveries = self.run_poll(mode).await.delivered;
        deliveries.into_iter().map(|delivery| String::from_utf8(delivery.message.body).unwrap()).collect()
    }

    pub fn list_received_texts(&self) -> Vec<String> {
        let messages = self
            .list_history(None)
            .unwrap()
            .into_iter()
            .filter(|message| message.direction == MessageDirection::Incoming);
        messages.map(|message| String::from_utf8(message.body).unwrap()).collect()
    }
}
