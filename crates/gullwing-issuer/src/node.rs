//! Starts an issuer's tasks, and runs the commands that need the ledger.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use gullwing_ledger::api::get_heartbeat_interval;
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::signature::SigningKey;
use gullwing_runtime::bootstrap::{maintain_bootstrap_directory, read_bootstrap_directory};
use gullwing_runtime::clock::Clock;
use gullwing_runtime::disk::Disk;
use gullwing_runtime::files;
use gullwing_runtime::monitoring::serve_monitoring;
use gullwing_transport::descriptor_budget::DescriptorBudget;
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use gullwing_transport::link::{LinkProtocol, Network};
use gullwing_transport::onion::build_descriptor;
use gullwing_transport::socket::bind_listener;
use gullwing_transport::tls::TlsNetwork;
use rand::RngExt as _;
use rand::rngs::StdRng;
use rustix::process::{Resource, getrlimit};
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::accounts::{Change, RunId};
use crate::checkpoint::CheckpointCipher;
use crate::data_directory::{CredentialFiles, open_journal_disk, read_config};
use crate::escrow::EscrowWorker;
use crate::links::serve_links;
use crate::service::Service;
use crate::vouchers::has_pending_revocation;
use crate::{Credentials, IssuerConfig, IssuerError};

/// How often the generations of digests are checked for a rotation.
const ROTATION_INTERVAL: Duration = Duration::from_secs(30);
/// The longest that a shutdown waits for the ledger to store the last checkpoint. It covers the failover from a silent validator.
const FINAL_CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(30);

/// How often the pending revocations are read.
const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// How long a command waits for a running issuer to send a revocation.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How often the issuer looks for a validator whose debit log it has not read.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(1);

/// Everything that an issuer's logic depends on.
pub struct IssuerInputs {
    /// The network.
    pub genesis: Arc<Genesis>,
    /// The identity key, which also signs transactions.
    pub identity: SigningKey,
    /// The sponsor's settings.
    pub config: IssuerConfig,
    /// The calendar clock.
    pub clock: Arc<dyn Clock>,
    /// Links from relays and to validators.
    pub network: Arc<dyn Network>,
    /// The journal's directory.
    pub disk: Arc<dyn Disk>,
    /// Token keys and vouchers.
    pub credentials: Arc<dyn Credentials>,
    /// The source of response nonces.
    pub rng: StdRng,
    /// The socket of the monitoring endpoint, if there is one.
    pub monitoring_listener: Option<TcpListener>,
}

/// Reads the files in `data_directory`, which the caller has locked.
fn open_issuer(data_directory: &Path, host: Host) -> Result<(Arc<Service>, IssuerInputs), IssuerError> {
    let identity = files::read_identity(data_directory)?;
    let config = read_config(data_directory)?;
    let network_path = data_directory.join(files::NETWORK_FILE_NAME);
    let budget = DescriptorBudget::new(getrlimit(Resource::Nofile).current);
    let inputs = IssuerInputs {
        genesis: Arc::new(files::read_genesis(&network_path)?),
        network: Arc::new(TlsNetwork::for_node(host.sockets, &identity).with_descriptor_budget(budget)),
        identity,
        config,
        clock: host.clock,
        disk: open_journal_disk(data_directory)?,
        credentials: Arc::new(CredentialFiles::open(data_directory)?),
        rng: rand::make_rng(),
        monitoring_listener: None,
    };
    let service = Arc::new(Service::open(&inputs)?);
    service.directory.send_replace(read_bootstrap_directory(&network_path, &inputs.genesis)?);
    Ok((service, inputs))
}

/// Starts a run in the journal, and returns the worker that publishes its checkpoints.
fn start_run(service: &Arc<Service>, inputs: &mut IssuerInputs) -> EscrowWorker {
    let ledger = LedgerClient::new(
        Arc::clone(&inputs.genesis),
        Arc::clone(&inputs.network),
        Arc::clone(&inputs.clock),
        &mut inputs.rng,
    );
    ledger.adopt_directory(&service.directory.borrow());
    let run_id = service.journal.lock_state().accounts().create_run_id(inputs.clock.now(), inputs.rng.random());
    service.journal.lock_state().record_change(Change::Start { run_id });
    EscrowWorker {
        service: Arc::clone(service),
        ledger,
        node: build_descriptor(&inputs.identity, &inputs.config.advertised_address),
        reserve_token_count: inputs.config.reserve_token_count,
        cipher: CheckpointCipher::new(&inputs.identity, run_id),
        published_count: None,
    }
}

/// Exchanges the debits and revocations of a stopped issuer with the validators.
async fn synchronize_accounts(service: &Arc<Service>, inputs: &mut IssuerInputs) -> Result<(), IssuerError> {
    let mut worker = start_run(service, inputs);
    service.debit_log.recover_debits(&service.journal, &worker.ledger, worker.cipher.run_id).await;
    worker.finish_run().await
}

/// Lets vouchers draw again the tokens whose debits the stopped issuer in `data_directory` has lost. Returns their
/// number. If the ledger cannot be read, it writes off the loss that an earlier run found, and fails without one.
pub async fn write_off_lost_debits(data_directory: &Path, host: Host) -> Result<u64, IssuerError> {
    let _lock = files::lock_node_directory(data_directory)?;
    let (service, mut inputs) = open_issuer(data_directory, host)?;
    let result = synchronize_accounts(&service, &mut inputs).await;
    let lost_count = service.journal.lock_state().accounts().get_lost_count();
    if lost_count == 0 {
        result?;
    }
    service.journal.lock_state().record_change(Change::WriteOff);
    service.journal.commit_changes().await.map_err(IssuerError::Journal)?;
    Ok(lost_count)
}

/// Returns once the validators have the revocations in `data_directory`. A running issuer sends them itself.
pub async fn publish_revocations(data_directory: &Path, host: Host) -> Result<(), IssuerError> {
    let deadline = Instant::now() + REVOCATION_TIMEOUT;
    let _lock = loop {
        match files::lock_node_directory(data_directory) {
            Err(error) if error.cause.kind() == ErrorKind::WouldBlock => {}
            result => break result?,
        }
        if !has_pending_revocation(data_directory) {
            return Ok(());
        }
        if Instant::now() >= deadline {
            return Err(IssuerError::PendingRevocation);
        }
        tokio::time::sleep(REVOCATION_CHECK_INTERVAL).await;
    };
    let (service, mut inputs) = open_issuer(data_directory, host)?;
    synchronize_accounts(&service, &mut inputs).await
}

/// Runs the issuer in `data_directory` until `shutdown` is cancelled.
pub async fn run_issuer(data_directory: &Path, host: Host, shutdown: CancellationToken) -> Result<(), IssuerError> {
    let _lock = files::lock_node_directory(data_directory)?;
    let (service, mut inputs) = open_issuer(data_directory, host)?;
    inputs.monitoring_listener =
        Some(bind_listener(&inputs.config.metrics_address).await.map_err(IssuerError::Listen)?);
    let network_path = data_directory.join(files::NETWORK_FILE_NAME);
    let _writer =
        AbortOnDropHandle::new(tokio::spawn(maintain_bootstrap_directory(network_path, service.directory.subscribe())));
    run_service(service, inputs, shutdown).await
}

/// Runs an issuer until `shutdown` is cancelled. Dropping the future stops all its tasks.
pub async fn run_node(inputs: IssuerInputs, shutdown: CancellationToken) -> Result<(), IssuerError> {
    run_service(Arc::new(Service::open(&inputs)?), inputs, shutdown).await
}

async fn run_service(
    service: Arc<Service>,
    mut inputs: IssuerInputs,
    shutdown: CancellationToken,
) -> Result<(), IssuerError> {
    let address = &inputs.config.listen_address;
    let links = inputs.network.listen(address, LinkProtocol::Cells, None).await.map_err(IssuerError::Listen)?;
    tracing::info!(address, "the issuer is listening");

    let (directory_sender, directory) = (service.directory.clone(), service.directory.subscribe());
    let retry_delay = get_heartbeat_interval(&inputs.genesis.parameters);
    let mut escrow_worker = start_run(&service, &mut inputs);
    let ledger = escrow_worker.ledger.clone();
    let mut tasks = JoinSet::new();
    tasks.spawn(archive_digests(Arc::clone(&service)));
    let max_link_count = inputs.network.get_descriptor_budget().max_link_count;
    tasks.spawn(serve_links(Arc::clone(&service), links, directory, max_link_count, inputs.rng));
    tasks.spawn(async move {
        let log_error = |error| tracing::debug!(%error, "cannot update the directory");
        ledger.follow_directory(&directory_sender, retry_delay, log_error).await
    });
    let started_at = Instant::now();
    let run_worker = async {
        let (ledger, run_id) = (escrow_worker.ledger.clone(), escrow_worker.cipher.run_id);
        let start_monitoring = async {
            service.clock.wait_for_first_check(&ledger).await;
            tasks.spawn(Arc::clone(&service.clock).run_checks(ledger.clone()));
            if let Some(listener) = inputs.monitoring_listener {
                tasks.spawn(serve_monitoring(listener, service.clone()));
            }
        };
        join(start_monitoring, service.debit_log.recover_debits(&service.journal, &ledger, run_id)).await;
        tasks.spawn(recover_late_debits(Arc::clone(&service), ledger.clone(), run_id));
        tasks.spawn(watch_revocations(Arc::clone(&service)));
        tasks.spawn(async move { service.debit_log.send_records(&service.journal, &ledger, run_id).await });
        escrow_worker.run(started_at).await
    };
    shutdown.run_until_cancelled(run_worker).await;
    tasks.shutdown().await;
    // It is stored without new debits too, or it would show whether there were any.
    if !matches!(tokio::time::timeout(FINAL_CHECKPOINT_TIMEOUT, escrow_worker.finish_run()).await, Ok(Ok(()))) {
        tracing::warn!(
            "cannot store the last checkpoint, so a restore from an earlier copy would miss the newest debits"
        );
    }
    Ok(())
}

async fn recover_late_debits(service: Arc<Service>, ledger: LedgerClient, run_id: RunId) {
    loop {
        tokio::time::sleep(RECOVERY_INTERVAL).await;
        service.debit_log.recover_debits(&service.journal, &ledger, run_id).await;
    }
}

async fn watch_revocations(service: Arc<Service>) {
    loop {
        // Each checkpoint warns of a revocation that cannot be read.
        if let Err(error) = service.replicate_revocations().await {
            tracing::debug!(%error, "cannot send the revoked vouchers to the validators");
        }
        tokio::time::sleep(REVOCATION_CHECK_INTERVAL).await;
    }
}

async fn archive_digests(service: Arc<Service>) {
    loop {
        if let Err(error) = service.journal.rotate_full_generations().await {
            tracing::warn!(%error, "cannot archive the digests of earlier tokens");
        }
        tokio::time::sleep(ROTATION_INTERVAL).await;
    }
}
