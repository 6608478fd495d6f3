//! Runs the service on the committee's consensus engine.

use std::path::Path;
use std::sync::Arc;

use gullwing_consensus::{Config, Engine, MAX_PROPOSAL_DELAY};
use gullwing_ledger::executor::ThreadExecutor;
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_runtime::files;
use gullwing_runtime::monitoring::serve_monitoring;
use gullwing_transport::host::Host;
use gullwing_transport::socket::bind_listener;
use gullwing_transport::tls::TlsNetwork;
use tokio_util::sync::CancellationToken;

use crate::config::ValidatorConfig;
use crate::data_directory::{StateDirectory, read_config, read_key_share};
use crate::service::Service;
use crate::{ServiceInputs, ValidatorError};

/// Runs the validator in `data_directory` until `shutdown` is cancelled. Consensus traffic uses the operating
/// system's sockets directly, not those of `host`.
pub async fn run_validator(
    data_directory: &Path,
    host: Host,
    shutdown: CancellationToken,
) -> Result<(), ValidatorError> {
    let _lock = files::lock_directory(data_directory)?;
    let (identity, config) = (files::read_identity(data_directory)?, read_config(data_directory)?);
    let genesis = Arc::new(files::read_genesis(&data_directory.join(files::NETWORK_FILE_NAME))?);
    let engine = create_engine(data_directory, &genesis, &identity, &config)?;
    let listener = bind_listener(&config.metrics_address).await.map_err(ValidatorError::Listen)?;
    let inputs = ServiceInputs {
        genesis,
        network: Arc::new(TlsNetwork::for_node(host.sockets, &identity)),
        identity,
        listen_address: config.listen_address,
        clock: host.clock,
        executor: Arc::new(ThreadExecutor::default()),
    };
    let (service, mut tasks) = Service::start(inputs, engine.get_committee(), MAX_PROPOSAL_DELAY).await?;
    tasks.spawn(serve_monitoring(listener, service.clone()));
    let result = engine.run(service, shutdown).await;
    tasks.shutdown().await;
    Ok(result?)
}

fn create_engine(
    data_directory: &Path,
    genesis: &Genesis,
    identity: &SigningKey,
    config: &ValidatorConfig,
) -> Result<Engine, ValidatorError> {
    let is_member = |id: &NodeId| genesis.validators.iter().any(|validator| validator.id == *id);
    if let Some(id) =
        config.peer_addresses.keys().copied().chain([NodeId(identity.public_key())]).find(|id| !is_member(id))
    {
        return Err(ValidatorError::NotMember(id));
    }
    let key_share = read_key_share(data_directory)?;
    if key_share.get_group_key() != genesis.group_key.0 {
        return Err(ValidatorError::WrongGroupKey);
    }
    let addresses = genesis.validators.iter().map(|validator| {
        (validator.id.0, config.peer_addresses.get(&validator.id).unwrap_or(&validator.consensus_address).clone())
    });
    let network_id = genesis.compute_network_id();
    let state = StateDirectory::open(data_directory, network_id)?;
    Ok(Engine::new(Config {
        network_id: network_id.0,
        identity_seed: identity.to_seed(),
        key_share,
        listen_address: config.consensus_listen_address.clone(),
        addresses: addresses.collect(),
        storage_directory: state.consensus_directory.clone(),
        snapshot_store: Arc::new(state),
    }))
}
