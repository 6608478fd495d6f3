//! Starts an issuer's tasks.

use std::path::Path;
use std::sync::Arc;

use gullwing_ledger::api::get_heartbeat_interval;
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::signature::SigningKey;
use gullwing_runtime::bootstrap::{maintain_bootstrap_directory, read_bootstrap_directory};
use gullwing_runtime::clock::Clock;
use gullwing_runtime::disk::Disk;
use gullwing_runtime::files;
use gullwing_runtime::monitoring::serve_monitoring;
use gullwing_transport::host::Host;
use gullwing_transport::ledger_client::LedgerClient;
use gullwing_transport::link::{LinkProtocol, Network};
use gullwing_transport::onion::build_descriptor;
use gullwing_transport::socket::bind_listener;
use gullwing_transport::tls::TlsNetwork;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::checkpoint::CheckpointCipher;
use crate::data_directory::{CredentialFiles, open_journal_disk};
use crate::escrow::EscrowWorker;
use crate::links::serve_links;
use crate::service::Service;
use crate::{Credentials, IssuerConfig, IssuerError};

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

/// Runs the issuer in `data_directory` until `shutdown` is cancelled.
pub async fn run_issuer(data_directory: &Path, host: Host, shutdown: CancellationToken) -> Result<(), IssuerError> {
    let _lock = files::lock_directory(data_directory)?;
    let identity = files::read_identity(data_directory)?;
    let config: IssuerConfig = files::read_toml(&data_directory.join(files::CONFIG_FILE_NAME))?;
    let network_path = data_directory.join(files::NETWORK_FILE_NAME);
    let genesis = files::read_genesis(&network_path)?;
    let listener = bind_listener(&config.metrics_address).await.map_err(IssuerError::Listen)?;
    let inputs = IssuerInputs {
        genesis: Arc::new(genesis),
        network: Arc::new(TlsNetwork::for_node(host.sockets, &identity)),
        identity,
        config,
        clock: host.clock,
        disk: open_journal_disk(data_directory)?,
        credentials: Arc::new(CredentialFiles { data_directory: data_directory.to_owned() }),
        rng: rand::make_rng(),
        monitoring_listener: Some(listener),
    };
    let service = Arc::new(Service::open(&inputs)?);
    service.directory.send_replace(read_bootstrap_directory(&network_path, &inputs.genesis)?);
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
    let ledger = LedgerClient::new(inputs.genesis, inputs.network, &mut inputs.rng);
    ledger.adopt_directory(&directory.borrow());
    let escrow_worker = EscrowWorker {
        service: Arc::clone(&service),
        ledger: ledger.clone(),
        node: build_descriptor(&inputs.identity, &inputs.config.advertised_address),
        reserve_token_count: inputs.config.reserve_token_count,
        cipher: CheckpointCipher::new(&inputs.identity, inputs.rng.random()),
    };
    let mut tasks = JoinSet::new();
    tasks.spawn(escrow_worker.run());
    tasks.spawn(serve_links(Arc::clone(&service), links, directory, inputs.rng));
    tasks.spawn(async move {
        let log_error = |error| tracing::debug!(%error, "cannot update the directory");
        ledger.follow_directory(&directory_sender, retry_delay, log_error).await
    });
    if let Some(listener) = inputs.monitoring_listener {
        tasks.spawn(serve_monitoring(listener, service));
    }
    shutdown.cancelled().await;
    tasks.shutdown().await;
    Ok(())
}
