//! A relay's files on the operating system.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::{DirectoryView, NodeDescriptor};
use gullwing_protocol::signature::AccountId;
use gullwing_runtime::bootstrap::read_bootstrap_directory;
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::disk::SystemDisk;
use gullwing_runtime::files::{
    CONFIG_FILE_NAME, FileError, NETWORK_FILE_NAME, STATE_DIRECTORY_NAME, check_files_absent, check_node_owner,
    create_file, create_key_file, create_node_directory, create_node_identity, lock_node_directory, read_genesis,
    read_identity, read_key_file, read_secret_file, read_toml, remove_file, replace_file,
};
use gullwing_runtime::volume::check_volume;
use gullwing_transport::host::Host;
use gullwing_transport::onion::build_descriptor;
use gullwing_transport::socket::bind_listener;
use gullwing_transport::tls::TlsNetwork;
use rustix::process::{Resource, getrlimit};
use serde::Serialize;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::config::RelayConfig;
use crate::error::RelayError;
use crate::membership::{DIRECTORY_FILE_NAME, encode_directory_cache, load_directory};
use crate::node::{RelayInputs, run_node};
use crate::store::{StoreError, mark_first_store};

/// The key of the account that pays the relay's bond and receives its credit.
const OPERATOR_KEY_FILE_NAME: &str = "operator.key";
/// An empty file whose existence orders the relay to retire. Only the directory's owner can create it, and the
/// order survives a restart.
const RETIREMENT_FILE_NAME: &str = "retire";
/// An empty file that exists from `relay init` until the first start. It is outside the state directory, over which a
/// volume may be mounted in between.
const FIRST_START_FILE_NAME: &str = "first-start";
const RETIREMENT_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// What the ledger or a genesis file needs to know about a relay.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct RelayIdentity {
    /// Its keys and advertised address.
    pub node: NodeDescriptor,
    /// Its operator's account.
    pub operator: AccountId,
}

/// Creates the keys and `config.toml` of a relay. Never overwrites a file.
///
/// `operator_key_file` is the `operator.key` of another relay of the same operator. `None` creates an operator.
pub fn init_relay(
    data_directory: &Path,
    addresses: &NodeAddresses,
    operator_key_file: Option<&Path>,
) -> Result<RelayIdentity, RelayError> {
    let config = RelayConfig::new(addresses.clone());
    config.validate()?;
    // Every check precedes the first write, so a refused call leaves nothing that blocks the next.
    let operator_key = operator_key_file.map(read_key_file).transpose()?;
    let operator_key_path = data_directory.join(OPERATOR_KEY_FILE_NAME);
    // An interrupted call has written `identity.key` first.
    let has_operator_key = read_identity(data_directory).is_ok()
        && read_key_file(&operator_key_path)
            .is_ok_and(|stored_key| operator_key.is_none_or(|key| key.public_key() == stored_key.public_key()));
    if !has_operator_key {
        check_files_absent(data_directory, &[OPERATOR_KEY_FILE_NAME])?;
        create_node_identity(data_directory)?;
        replace_file(&data_directory.join(FIRST_START_FILE_NAME), b"")?;
        match operator_key_file {
            Some(path) => create_file(&operator_key_path, &read_secret_file(path)?)?,
            None => _ = create_key_file(&operator_key_path)?,
        }
    }
    create_node_directory(data_directory, &config.to_commented_toml())?;
    describe_relay(data_directory)
}

/// Returns the public identity of the relay of `data_directory`.
pub fn describe_relay(data_directory: &Path) -> Result<RelayIdentity, RelayError> {
    let identity = read_identity(data_directory)?;
    let operator_key = read_key_file(&data_directory.join(OPERATOR_KEY_FILE_NAME))?;
    let node = build_descriptor(&identity, &read_config(data_directory)?.advertised_address);
    Ok(RelayIdentity { node, operator: AccountId(operator_key.public_key()) })
}

/// Reads and validates the relay's `config.toml`.
pub fn read_config(data_directory: &Path) -> Result<RelayConfig, FileError> {
    for name in [CONFIG_FILE_NAME, OPERATOR_KEY_FILE_NAME] {
        if matches!(data_directory.join(name).try_exists(), Ok(false)) {
            let reason = format!(
                "not a relay's data directory: it has no {name}. Check --data-dir, or run `gullwing relay init`"
            );
            return Err(FileError::invalid(data_directory, reason));
        }
    }
    let path = data_directory.join(CONFIG_FILE_NAME);
    let config: RelayConfig = read_toml(&path)?;
    config.validate().map_err(|error| FileError::invalid(&path, error))?;
    Ok(config)
}

/// Locks `data_directory` and returns the inputs of its relay.
pub async fn open_relay(data_directory: &Path, host: Host) -> Result<RelayInputs, RelayError> {
    let mut inputs = open_relay_without_monitoring(data_directory, host).await?;
    inputs.monitoring_listener = Some(bind_listener(&inputs.config.metrics_address).await?);
    Ok(inputs)
}

/// Like [`open_relay`], but does not bind `metrics_address`, which another relay may be using.
pub async fn open_relay_without_monitoring(data_directory: &Path, host: Host) -> Result<RelayInputs, RelayError> {
    let mut config = read_config(data_directory)?;
    // Links get half of the descriptors, and unfinished handshakes an eighth. The rest is for files, the ledger's
    // links and sockets that are about to close.
    let open_file_limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    let (max_link_count, max_handshake_count) = (open_file_limit / 2, open_file_limit / 8);
    if config.connection_limit > max_link_count {
        tracing::info!(config.connection_limit, open_file_limit, "connection_limit is reduced to {max_link_count}");
        config.connection_limit = max_link_count;
    }
    let lock = lock_node_directory(data_directory)?;
    check_volume(data_directory, STATE_DIRECTORY_NAME)?;
    let identity = read_identity(data_directory)?;
    let mut inputs = RelayInputs {
        genesis: Arc::new(read_genesis(&data_directory.join(NETWORK_FILE_NAME))?),
        operator_key: read_key_file(&data_directory.join(OPERATOR_KEY_FILE_NAME))?,
        clock: host.clock,
        network: Arc::new(TlsNetwork::for_node(host.sockets, &identity).with_handshake_limit(max_handshake_count)),
        disk: Arc::new(SystemDisk::open(&data_directory.join(STATE_DIRECTORY_NAME))?),
        is_forwarding: Arc::new(|| true),
        bootstrap_directory: None,
        wrap_store: Box::new(|store| store),
        run_replication: Box::new(|context| Box::pin(crate::replication::run_replication(context))),
        rng: rand::make_rng(),
        set_priority: crate::cpu_priority::create_priority_setter(),
        sleep_thread: Some(std::thread::sleep),
        retirement: CancellationToken::new(),
        monitoring_listener: None,
        lock: Some(lock),
        identity,
        config,
    };
    inputs.bootstrap_directory = import_bootstrap_directory(data_directory, &inputs).await?;
    let first_start_path = data_directory.join(FIRST_START_FILE_NAME);
    if first_start_path.exists() {
        mark_first_store(&*inputs.disk).map_err(StoreError::Io)?;
        inputs.disk.sync_directory().await.map_err(StoreError::Io)?;
        remove_file(&first_start_path)?;
    }
    Ok(inputs)
}

/// Runs the relay of `data_directory` until `shutdown`, or until it has retired.
pub async fn run_relay(data_directory: &Path, host: Host, shutdown: CancellationToken) -> Result<(), RelayError> {
    let inputs = open_relay(data_directory, host).await?;
    let watcher = watch_retirement_file(data_directory.join(RETIREMENT_FILE_NAME), inputs.retirement.clone());
    let _watcher = AbortOnDropHandle::new(tokio::spawn(watcher));
    run_node(inputs, shutdown).await
}

/// Returns the directory beside the network file if it is newer than the cached one, which it replaces if the disk
/// allows. A missing cache is created before the first record, because it binds `state/` to the network.
async fn import_bootstrap_directory(
    data_directory: &Path,
    inputs: &RelayInputs,
) -> Result<Option<Arc<DirectoryView>>, RelayError> {
    let cached_version = load_directory(&inputs.genesis, &*inputs.disk)?.version();
    let directory = read_bootstrap_directory(&data_directory.join(NETWORK_FILE_NAME), &inputs.genesis)?;
    let is_newer = directory.version() > cached_version;
    if is_newer || !inputs.disk.list_files()?.iter().any(|name| name == DIRECTORY_FILE_NAME) {
        let content = encode_directory_cache(&directory);
        if let Err(error) = gullwing_runtime::disk::replace_file(&*inputs.disk, DIRECTORY_FILE_NAME, &content).await {
            tracing::warn!(%error, "cannot cache the directory");
        }
    }
    Ok(is_newer.then_some(directory))
}

/// Orders the relay of `data_directory` to retire, now if it is running and otherwise when it next starts.
pub fn request_retirement(data_directory: &Path) -> Result<(), FileError> {
    read_config(data_directory)?;
    // The relay signs its retirement with this key.
    read_identity(data_directory)?;
    check_node_owner(data_directory)?;
    replace_file(&data_directory.join(RETIREMENT_FILE_NAME), b"")
}

async fn watch_retirement_file(path: PathBuf, retirement: CancellationToken) {
    while !path.exists() {
        tokio::time::sleep(RETIREMENT_POLL_INTERVAL).await;
    }
    tracing::info!("retiring: refusing puts and handing fragments over");
    retirement.cancel();
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::directory::PlacementGroup;
    use gullwing_protocol::time::Epoch;

    use super::*;
    use crate::store::{GroupId, Replica as _, SlotStore, StoreLimits};
    use crate::test_fixture::build_test_genesis;

    #[test]
    fn refuses_a_retirement_without_the_identity_key() {
        let directory = tempfile::tempdir().unwrap();
        init_relay(directory.path(), &NodeAddresses::from_address("127.0.0.1:7400"), None).unwrap();
        std::fs::remove_file(directory.path().join("identity.key")).unwrap();
        assert!(request_retirement(directory.path()).is_err());
        assert!(!directory.path().join(RETIREMENT_FILE_NAME).exists());
    }

    #[tokio::test]
    async fn only_the_first_store_of_a_relay_has_no_loss() {
        let (directory, genesis) = (tempfile::tempdir().unwrap(), build_test_genesis());
        init_relay(directory.path(), &NodeAddresses::from_address("127.0.0.1:7400"), None).unwrap();
        std::fs::write(directory.path().join(NETWORK_FILE_NAME), genesis.to_toml()).unwrap();
        let group = GroupId { epoch: Epoch(0), group: PlacementGroup(0) };
        for is_replaced in [false, false, true] {
            if is_replaced {
                std::fs::remove_dir_all(directory.path().join(STATE_DIRECTORY_NAME)).unwrap();
            }
            let disk = open_relay_without_monitoring(directory.path(), Host::default()).await.unwrap().disk;
            let store = SlotStore::open(disk, &genesis.parameters, StoreLimits { capacity_bytes: 1 << 20 }).await;
            assert_eq!(store.unwrap().find_unrepaired_loss(group).is_some(), is_replaced);
        }
    }

    /// While the only blocking thread is occupied, a synchronization can finish only on the caller's thread.
    #[test]
    fn never_synchronizes_a_file_on_the_relays_thread() {
        let directory = tempfile::tempdir().unwrap();
        init_relay(directory.path(), &NodeAddresses::from_address("127.0.0.1:7400"), None).unwrap();
        std::fs::write(directory.path().join(NETWORK_FILE_NAME), build_test_genesis().to_toml()).unwrap();
        tokio::runtime::Builder::new_current_thread().enable_all().max_blocking_threads(1).build().unwrap().block_on(
            async {
                let inputs = open_relay_without_monitoring(directory.path(), Host::default()).await.unwrap();
                let file = inputs.disk.open_file("file").unwrap();
                for _ in 0..50 {
                    file.sync_data().await.unwrap();
                    let (_sender, receiver) = std::sync::mpsc::channel::<()>();
                    tokio::task::spawn_blocking(move || receiver.recv());
                    assert!(futures::poll!(file.sync_data()).is_pending(), "the synchronization blocked the caller");
                }
            },
        );
    }
}
