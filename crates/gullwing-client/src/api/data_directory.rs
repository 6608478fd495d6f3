//! An identity in a data directory: its creation, its passphrase and its connection settings.

use std::path::Path;
use std::sync::Arc;

use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::mailbox::MailboxSecret;
use gullwing_runtime::clock::SystemClock;
use gullwing_runtime::files::{WithPath as _, check_owner};
use gullwing_transport::tls::TlsNetwork;

use crate::cipher::run_key_derivation;
use crate::configured_sockets::ConfiguredSockets;
use crate::message_options::{RecordingStore, clear_required_options};
use crate::routing::{DirectoryCache, Environment, RoutingOptions};
use crate::scheduler::erase_by_proven_time;
use crate::store::{FILE_NAME, SqliteStore, Store, StoreError, Table, wipe_directory};
use crate::{Client, ClientError, ClientOptions, StoreKey};

/// The network of a data directory.
pub(crate) const GENESIS: Table<(), Genesis> = Table::backed_up("genesis");

async fn unlock_store(data_directory: &Path, passphrase: &str) -> Result<SqliteStore, StoreError> {
    let directory = data_directory.to_owned();
    run_key_derivation(passphrase, move |passphrase| SqliteStore::open(&directory, passphrase)).await
}

impl Client {
    /// Creates an identity in `data_directory`, encrypted under `passphrase`. Fails if one exists there.
    pub async fn create(
        data_directory: &Path,
        passphrase: &str,
        genesis: Genesis,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        genesis.validate()?;
        options.validate()?;
        let directory = data_directory.to_owned();
        let create_store = move |passphrase: &str| {
            SqliteStore::create(&directory, passphrase, |transaction| {
                GENESIS.put(transaction, &(), &genesis)?;
                options.initialize(transaction, &directory)
            })
        };
        Self::load_store(run_key_derivation(passphrase, create_store).await?, data_directory, ClientOptions::default())
    }

    /// Overwrites and deletes the identity in `data_directory`, with all its messages. It needs neither the passphrase nor
    /// the network, ends every [`Client::follow`] of the identity, and can be repeated after an interruption.
    pub fn wipe(data_directory: &Path) -> Result<(), ClientError> {
        Ok(wipe_directory(data_directory)?)
    }

    /// Returns whether `data_directory` holds an identity. Needs no passphrase.
    pub fn exists(data_directory: &Path) -> Result<bool, ClientError> {
        Ok(SqliteStore::exists(data_directory)?)
    }

    /// Opens the identity in `data_directory`. Other processes may have it open too.
    pub async fn open(data_directory: &Path, passphrase: &str, options: ClientOptions) -> Result<Self, ClientError> {
        Self::load_store(unlock_store(data_directory, passphrase).await?, data_directory, options)
    }

    /// Returns the key that `passphrase` protects, for a platform keystore. It stays valid if the passphrase changes.
    pub async fn export_store_key(data_directory: &Path, passphrase: &str) -> Result<StoreKey, ClientError> {
        Ok(unlock_store(data_directory, passphrase).await?.key().clone())
    }

    /// Like [`Client::open`], without the 64 MiB that the hashing of a passphrase needs.
    pub fn open_with_key(data_directory: &Path, key: &StoreKey, options: ClientOptions) -> Result<Self, ClientError> {
        Self::load_store(SqliteStore::open_with_key(data_directory, key.clone())?, data_directory, options)
    }

    /// Atomically replaces the passphrase of the identity in `data_directory`. Open clients keep working, and
    /// existing backups keep their passphrase.
    pub async fn change_passphrase(
        data_directory: &Path,
        passphrase: &str,
        new_passphrase: &str,
    ) -> Result<(), ClientError> {
        let store = unlock_store(data_directory, passphrase).await?;
        Ok(run_key_derivation(new_passphrase, move |passphrase| store.change_passphrase(passphrase)).await?)
    }

    /// Fails unless `passphrase` is the current one of the identity in `data_directory`.
    pub async fn verify_passphrase(data_directory: &Path, passphrase: &str) -> Result<(), ClientError> {
        unlock_store(data_directory, passphrase).await?;
        Ok(())
    }

    /// Returns the stored options of this identity, whose directory is `data_directory`.
    pub fn read_options(&self, data_directory: &Path) -> Result<ClientOptions, ClientError> {
        Ok(ClientOptions::load(self.store(), data_directory)?)
    }

    /// Applies `change` to the stored options of the identity in `data_directory`, also for the open clients of
    /// every process and for the queued messages. Nothing else removes a proxy. Fails for another user's identity,
    /// whose owner could not read the new `config.toml`.
    pub async fn change_options(
        data_directory: &Path,
        passphrase: &str,
        change: impl FnOnce(ClientOptions) -> ClientOptions,
    ) -> Result<(), ClientError> {
        let store: &dyn Store = &unlock_store(data_directory, passphrase).await?;
        check_owner(&data_directory.join(FILE_NAME), "identity").map_err(StoreError::from)?;
        let options = change(ClientOptions::load(store, data_directory)?);
        options.validate()?;
        Ok(store.write(|transaction| {
            clear_required_options(transaction)?;
            options.save(transaction, data_directory)
        })?)
    }

    pub(crate) fn load_store(
        store: SqliteStore,
        data_directory: &Path,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        options.validate()?;
        let mut store: Arc<dyn Store> = Arc::new(store);
        if options != ClientOptions::default() {
            store = Arc::new(RecordingStore { inner: store, options: options.clone() });
        }
        let genesis = store
            .read(|transaction| GENESIS.get(transaction, &()))?
            .ok_or_else(|| StoreError::Corrupt("the genesis record is missing".into()))?;
        let uses_datagrams = !options.clone().merge(ClientOptions::load(&*store, data_directory)?).is_tcp_only;
        // The process may change its working directory.
        let data_directory = std::path::absolute(data_directory).with_path(data_directory).map_err(StoreError::from)?;
        let sockets = Arc::new(ConfiguredSockets {
            store: store.clone(),
            data_directory,
            overrides: options,
            has_failed: false.into(),
        });
        let environment = Environment {
            clock: Arc::new(SystemClock),
            network: Arc::new(TlsNetwork::for_client(sockets.clone())),
            store,
            rng: rand::make_rng(),
            routing_options: RoutingOptions { uses_datagrams, ..RoutingOptions::default() },
            directory_cache: DirectoryCache::new(Arc::new(genesis)),
        };
        let client = Self::load_environment(environment, Some(sockets), MailboxSecret::generate)?;
        if let Err(error) = erase_by_proven_time(&client) {
            tracing::warn!(%error, "the expired messages are not erased yet");
        }
        Ok(client)
    }
}
