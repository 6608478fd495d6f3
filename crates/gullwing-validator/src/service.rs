//! The state that a validator's tasks share, and the admission of transactions.

use std::io;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use async_trait::async_trait;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use gullwing_consensus::Committee;
use gullwing_ledger::Ledger;
use gullwing_ledger::executor::Executor;
use gullwing_ledger::report::CertifiedCredits;
use gullwing_ledger::transaction::{Action, Transaction};
use gullwing_protocol::directory::DirectoryView;
use gullwing_protocol::genesis::{Genesis, NetworkId};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_runtime::clock::Clock;
use gullwing_transport::link::{LinkProtocol, Network};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::{Notify, RwLock, SetOnce, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::certification::{CertifiedState, Checkpoint, certify_checkpoints};
use crate::debit_logs::DebitLogs;
use crate::mempool::{Candidate, Mempool, Outcome, PendingOutcome};
use crate::monitor::Metrics;
use crate::reachability::{ProbeInputs, RelayTable, attest_reachability, test_forwarding};
use crate::revocation_archive::RevocationArchive;
use crate::{ValidatorError, server};

/// At most 16 MiB. A forwarded transaction that does not fit is proposed by the validator that received it first.
const FORWARDED_QUEUE_LENGTH: usize = 1024;
/// A checkpoint that does not fit is superseded by the next block's.
const CHECKPOINT_QUEUE_LENGTH: usize = 8;

/// Everything that a validator's logic depends on, besides consensus.
pub struct ServiceInputs {
    /// The network.
    pub genesis: Arc<Genesis>,
    /// The identity key, which also signs attestations.
    pub identity: SigningKey,
    /// The `host:port` of the ledger API.
    pub listen_address: String,
    /// The source of block timestamps.
    pub clock: Arc<dyn Clock>,
    /// API links, and probes of relays.
    pub network: Arc<dyn Network>,
    /// The rest of what probes of relays need.
    pub probes: ProbeInputs,
    /// The parallelism of block verification.
    pub executor: Arc<dyn Executor>,
}

/// A message to the other validators.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum Gossip {
    /// A small transaction, which the current leader can propose at once.
    Transaction(Box<Transaction>),
    /// The sender holds large transactions, and asks the leaders before it not to idle. Forwarding those would
    /// double the traffic of an audit.
    Backlog,
}

/// Answers [`gullwing_ledger::api::Request::Peer`].
#[async_trait]
pub(crate) trait PeerHandler: Send + Sync {
    /// Returns whether `id` is a current or future validator.
    fn is_peer(&self, id: &NodeId) -> bool;
    async fn handle_request(&self, peer: NodeId, request: Vec<u8>) -> io::Result<Bytes>;
}

/// Blocks until its argument is durable.
pub(crate) type CreditsWriter = Arc<dyn Fn(CertifiedCredits) -> io::Result<()> + Send + Sync>;

pub(crate) struct Service {
    pub(crate) inputs: ServiceInputs,
    pub(crate) network_id: NetworkId,
    pub(crate) committee: Arc<dyn Committee>,
    pub(crate) peer_handler: OnceLock<Weak<dyn PeerHandler>>,
    /// Unset if the validator has no data directory.
    pub(crate) credits_writer: OnceLock<CreditsWriter>,
    /// The same.
    pub(crate) revocation_archive: OnceLock<RevocationArchive>,
    /// The longest that a leader waits for a reason to make a block.
    pub(crate) max_block_delay: Duration,
    pub(crate) ledger: RwLock<Ledger>,
    /// Changed only under a lock of `ledger`, so that every entry is valid in the current state.
    pub(crate) mempool: Mutex<Mempool>,
    pub(crate) last_backlog_at: Mutex<Option<Instant>>,
    pub(crate) work_arrived: Notify,
    pub(crate) forwarded_transactions: mpsc::Sender<Box<Transaction>>,
    pub(crate) checkpoints: mpsc::Sender<Checkpoint>,
    pub(crate) certified_directory: watch::Sender<Arc<DirectoryView>>,
    pub(crate) certified_state: watch::Sender<Option<Arc<CertifiedState>>>,
    pub(crate) relays: Mutex<RelayTable>,
    pub(crate) debit_logs: Mutex<DebitLogs>,
    pub(crate) metrics: Metrics,
    pub(crate) registry: Registry,
}

impl Service {
    /// Starts the service in its genesis state. Dropping the returned set stops its tasks.
    pub(crate) async fn start(
        inputs: ServiceInputs,
        committee: Arc<dyn Committee>,
        max_block_delay: Duration,
    ) -> Result<(Arc<Self>, JoinSet<()>), ValidatorError> {
        let address = &inputs.listen_address;
        let links = inputs.network.listen(address, LinkProtocol::Ledger, None).await.map_err(ValidatorError::Listen)?;
        tracing::info!(address, "the validator is listening");
        let ledger = Ledger::new(&inputs.genesis);
        let (forwarded_transactions, mut forwarded_queue) = mpsc::channel(FORWARDED_QUEUE_LENGTH);
        let (checkpoints, checkpoint_queue) = mpsc::channel(CHECKPOINT_QUEUE_LENGTH);
        let founders = inputs.genesis.directory.relays.iter().map(|relay| &relay.node);
        let mut relays = RelayTable::new(&inputs.genesis.parameters, founders);
        relays.update_registrations(ledger.list_attestations(&NodeId(inputs.identity.public_key())));
        let mut registry = Registry::with_prefix("gullwing_validator");
        let service = Arc::new(Self {
            network_id: *ledger.directory().network_id(),
            committee,
            peer_handler: OnceLock::new(),
            credits_writer: OnceLock::new(),
            revocation_archive: OnceLock::new(),
            max_block_delay,
            mempool: Mutex::default(),
            last_backlog_at: Mutex::default(),
            work_arrived: Notify::new(),
            forwarded_transactions,
            checkpoints,
            certified_directory: watch::Sender::new(Arc::clone(ledger.directory())),
            certified_state: watch::Sender::default(),
            relays: Mutex::new(relays),
            debit_logs: Mutex::default(),
            metrics: Metrics::register(&mut registry),
            registry,
            ledger: RwLock::new(ledger),
            inputs,
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(server::serve_links(Arc::clone(&service), links));
        tasks.spawn(certify_checkpoints(Arc::clone(&service), checkpoint_queue));
        tasks.spawn(attest_reachability(Arc::clone(&service)));
        tasks.spawn(test_forwarding(Arc::clone(&service)));
        let recipient = Arc::clone(&service);
        tasks.spawn(async move {
            while let Some(transaction) = forwarded_queue.recv().await {
                recipient.admit_transaction(*transaction, false).await;
            }
        });
        Ok((service, tasks))
    }

    pub(crate) fn get_id(&self) -> NodeId {
        NodeId(self.inputs.identity.public_key())
    }

    pub(crate) fn get_peer_handler(&self) -> Option<Arc<dyn PeerHandler>> {
        self.peer_handler.get()?.upgrade()
    }

    pub(crate) fn sign_action(&self, action: Action) -> Transaction {
        Transaction::sign(action, &self.inputs.identity, &self.network_id)
    }

    pub(crate) fn broadcast_gossip(&self, gossip: &Gossip) {
        self.committee.broadcast_message(encode_value(gossip).into());
    }

    /// Queues `transaction` if it is valid. Returns its eventual outcome, or `None` if the mempool is full.
    pub(crate) async fn admit_transaction(
        &self,
        transaction: Transaction,
        should_forward: bool,
    ) -> Option<PendingOutcome> {
        let candidate = Candidate::new(transaction);
        let ledger = self.ledger.read().await;
        if let result @ Err(_) = ledger.check_transaction(&candidate.transaction) {
            return Some(Arc::new(SetOnce::from(Outcome { height: ledger.height(), result })));
        }
        let gossip = should_forward.then(|| match candidate.is_small() {
            true => Gossip::Transaction(Box::new(candidate.transaction.clone())),
            false => Gossip::Backlog,
        });
        let outcome = self.mempool.lock().insert_candidate(candidate)?;
        self.work_arrived.notify_one();
        if let Some(gossip) = gossip {
            self.broadcast_gossip(&gossip);
        }
        Some(outcome)
    }
}
