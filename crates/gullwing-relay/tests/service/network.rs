//! Relays on in-memory sockets and a clock that the test sets.

use std::collections::HashMap;
use std::sync::Arc;

use gullwing_protocol::certificate::SIGNATURE_DOMAIN;
use gullwing_protocol::directory::{Directory, DirectoryView, NodeDescriptor, RelayEntry};
use gullwing_protocol::genesis::{
    FoundingIssuer, FoundingRelay, Genesis, GenesisPlan, GroupKey, GroupSignature, Parameters, build_genesis,
};
use gullwing_protocol::signature::{AccountId, NodeId, SigningKey};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_relay::config::RelayConfig;
use gullwing_relay::membership::{DIRECTORY_FILE_NAME, encode_directory_cache};
use gullwing_relay::{RelayInputs, run_node};
use gullwing_runtime::clock::Clock;
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::disk::SystemDisk;
use gullwing_testnet::network::Machine;
use gullwing_testnet::streams::StreamSockets;
use gullwing_transport::onion::build_descriptor;
use gullwing_transport::tls::TlsNetwork;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::circuit::connect_relay;
use crate::envelope::Target;

const RELAY_COUNT: u32 = 24;
const EPOCH: Epoch = Epoch(10);

struct ManualClock(Mutex<Timestamp>);

impl Clock for ManualClock {
    fn now(&self) -> Timestamp {
        *self.0.lock()
    }
}

pub fn derive_identity(node_index: u32) -> SigningKey {
    SigningKey::from_seed(&[node_index as u8; 32])
}

fn derive_group_secret() -> blst::min_sig::SecretKey {
    blst::min_sig::SecretKey::key_gen(&[7; 32], &[]).unwrap()
}

fn describe_node(node_index: u32) -> NodeDescriptor {
    build_descriptor(&derive_identity(node_index), &Machine::Relay(node_index).get_address())
}

pub struct TestNetwork {
    pub target: Target,
    pub sockets: Arc<StreamSockets>,
    pub calendar: Calendar,
    genesis: Arc<Genesis>,
    clock: Arc<ManualClock>,
    relays: HashMap<NodeId, (CancellationToken, AbortOnDropHandle<()>)>,
    directory: TempDir,
}

impl TestNetwork {
    pub async fn start() -> Self {
        let calendar = Calendar::new(Timestamp(0), 86_400_000);
        let [expired_signer, signer] = [EPOCH - 7, EPOCH].map(TokenSigner::generate);
        let keys = vec![expired_signer.public_key().clone(), signer.public_key().clone()];
        let nodes = (0..RELAY_COUNT).map(describe_node);
        let plan = GenesisPlan {
            parameters: Parameters { group_count: 16, preference_list_length: 7, ..Parameters::new(calendar) },
            timestamp: calendar.get_start(EPOCH),
            group_key: GroupKey(derive_group_secret().sk_to_pk().to_bytes()),
            validators: Vec::new(),
            relays: nodes.map(|node| FoundingRelay { operator: AccountId(node.id.0), node }).collect(),
            issuers: vec![FoundingIssuer { node: describe_node(RELAY_COUNT), keys, escrow: 1 << 20, balance: 0 }],
            treasury: 0,
        };
        let clock = Arc::new(ManualClock(Mutex::new(plan.timestamp)));
        let genesis = Arc::new(build_genesis(plan).unwrap());
        let sockets = Arc::new(StreamSockets::default());
        let (network, directory) = (TlsNetwork::for_client(sockets.clone()), DirectoryView::from_genesis(&genesis));
        let mut network = Self {
            target: Target { network, directory, epoch: EPOCH, signer, expired_signer },
            sockets,
            calendar,
            genesis: Arc::clone(&genesis),
            clock,
            relays: HashMap::new(),
            directory: tempfile::tempdir().unwrap(),
        };
        for relay in &genesis.directory.relays {
            network.spawn_relay(relay, |inputs| gullwing_relay::store::mark_first_store(&*inputs.disk).unwrap());
        }
        for relay in &genesis.directory.relays {
            connect_relay(&network.target.network, relay).await;
        }
        network
    }

    fn spawn_relay(&mut self, relay: &RelayEntry, configure: impl FnOnce(&mut RelayInputs)) {
        let (identity, address) = (derive_identity(relay.index.0), &relay.node.address);
        let mut inputs = RelayInputs {
            genesis: Arc::clone(&self.genesis),
            config: RelayConfig::new(NodeAddresses::from_address(address)),
            clock: self.clock.clone(),
            network: Arc::new(TlsNetwork::for_node(self.sockets.clone(), &identity)),
            disk: Arc::new(SystemDisk::open(&self.directory.path().join(address)).unwrap()),
            is_forwarding: Arc::new(|| true),
            bootstrap_directory: None,
            wrap_store: Box::new(|store| store),
            run_replication: Box::new(|context| Box::pin(gullwing_relay::replication::run_replication(context))),
            rng: rand::make_rng(),
            retirement: CancellationToken::new(),
            set_priority: Box::new(drop),
            sleep_thread: None,
            monitoring_listener: None,
            lock: None,
            operator_key: identity.clone(),
            identity,
        };
        configure(&mut inputs);
        let shutdown = CancellationToken::new();
        let run = run_node(inputs, shutdown.clone());
        let task = AbortOnDropHandle::new(tokio::spawn(async { run.await.unwrap() }));
        self.relays.insert(relay.node.id, (shutdown, task));
    }

    /// Shuts `relay` down, if it is running.
    pub async fn stop_relay(&mut self, relay: &RelayEntry) {
        if let Some((shutdown, task)) = self.relays.remove(&relay.node.id) {
            shutdown.cancel();
            task.await.unwrap();
        }
    }

    pub async fn restart_relay(&mut self, relay: &RelayEntry, configure: impl FnOnce(&mut RelayInputs)) {
        self.stop_relay(relay).await;
        self.sockets.remove_listener(&relay.node.address);
        self.spawn_relay(relay, configure);
        connect_relay(&self.target.network, relay).await;
    }

    /// Restarts `relay` with a cached directory that certifies `time`.
    pub async fn certify_time(&mut self, relay: &RelayEntry, time: Timestamp) {
        self.certify_directory(relay, |directory| directory.timestamp = time).await;
    }

    /// Restarts `relay` with a cached directory that `modify` has changed.
    pub async fn certify_directory(&mut self, relay: &RelayEntry, modify: impl FnOnce(&mut Directory)) {
        let base = &self.target.directory;
        let mut directory =
            Directory { version: 1, timestamp: Timestamp(base.timestamp().0 + 1), ..base.directory().clone() };
        modify(&mut directory);
        let message = directory.compute_statement().compute_message(base.network_id());
        let signature = GroupSignature(derive_group_secret().sign(&message, SIGNATURE_DOMAIN, &[]).to_bytes());
        let content = encode_directory_cache(&base.trust_successor(directory, Some(signature)));
        self.restart_relay(relay, |inputs| {
            inputs.disk.open_file(DIRECTORY_FILE_NAME).unwrap().write_all_at(&content, 0).unwrap();
        })
        .await;
    }

    pub fn set_time(&self, time: Timestamp) {
        *self.clock.0.lock() = time;
    }
}
