//! Creates the state that a validator's tasks share, and starts those tasks.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use gullwing_consensus::Committee;
use gullwing_ledger::Ledger;
use gullwing_protocol::signature::NodeId;
use gullwing_transport::link::LinkProtocol;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use tokio::sync::{Notify, RwLock, mpsc, watch};
use tokio::task::JoinSet;

use crate::certification::certify_checkpoints;
use crate::debit_logs::DebitLogs;
use crate::metrics::Metrics;
use crate::reachability::{RelayTable, attest_reachability, test_forwarding};
use crate::service::{Service, ServiceInputs};
use crate::{ValidatorError, server};

/// At most 16 MiB. A forwarded transaction that does not fit is proposed by the validator that received it first.
const FORWARDED_QUEUE_LENGTH: usize = 1024;
/// A checkpoint that does not fit is superseded by the next block's.
const CHECKPOINT_QUEUE_LENGTH: usize = 8;

/// Starts the service in its genesis state. Dropping the returned set stops its tasks.
pub(crate) async fn start_service(
    inputs: ServiceInputs,
    committee: Arc<dyn Committee>,
    max_block_delay: Duration,
    debit_logs: DebitLogs,
) -> Result<(Arc<Service>, JoinSet<()>), ValidatorError> {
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
    let service = Arc::new(Service {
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
        debit_logs: Mutex::new(debit_logs),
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
