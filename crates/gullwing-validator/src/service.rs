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
use gullwing_transport::link::Network;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::{Notify, RwLock, SetOnce, mpsc, watch};
use tokio::time::Instant;

use crate::checkpoint::{CertifiedState, Checkpoint};
use crate::debit_logs::DebitLogs;
use crate::mempool::{Candidate, Mempool, Outcome, PendingOutcome};
use crate::metrics::Metrics;
use crate::reachability::{ProbeInputs, RelayTable};
use crate::revocation_archive::RevocationArchive;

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
