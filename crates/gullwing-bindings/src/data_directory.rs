//! Creating and opening an identity, and changing its passphrase and proxy.

use std::path::Path;

use gullwing_client::{ClientOptions, Genesis, StoreKey};

use crate::client::Client;
use crate::error::GullwingError;

#[uniffi::export(async_runtime = "tokio")]
impl Client {
    /// Creates an identity on the network whose `network.toml` has the content `network`. Never overwrites one.
    #[uniffi::constructor(default(socks5_proxy = None, is_tcp_only = false))]
    pub async fn create(
        data_directory: String,
        passphrase: String,
        network: String,
        socks5_proxy: Option<String>,
        is_tcp_only: bool,
    ) -> Result<Self, GullwingError> {
        let genesis = Genesis::from_toml(&network).map_err(GullwingError::from_parse_error)?;
        let options = ClientOptions { socks5_proxy, is_tcp_only };
        Ok(gullwing_client::Client::create(Path::new(&data_directory), &passphrase, genesis, options).await?.into())
    }

    /// Opens the identity in `data_directory`. Without `socks5_proxy`, it uses the proxy that it was created with.
    #[uniffi::constructor(default(socks5_proxy = None, is_tcp_only = false))]
    pub async fn open(
        data_directory: String,
        passphrase: String,
        socks5_proxy: Option<String>,
        is_tcp_only: bool,
    ) -> Result<Self, GullwingError> {
        let options = ClientOptions { socks5_proxy, is_tcp_only };
        Ok(gullwing_client::Client::open(Path::new(&data_directory), &passphrase, options).await?.into())
    }

    /// Creates the identity of `backup` in `data_directory`, under the backup's passphrase.
    #[uniffi::constructor(default(socks5_proxy = None, is_tcp_only = false))]
    pub async fn restore_backup(
        data_directory: String,
        passphrase: String,
        backup: Vec<u8>,
        socks5_proxy: Option<String>,
        is_tcp_only: bool,
    ) -> Result<Self, GullwingError> {
        let (directory, options) = (Path::new(&data_directory), ClientOptions { socks5_proxy, is_tcp_only });
        Ok(gullwing_client::Client::restore_backup(directory, &passphrase, backup, options).await?.into())
    }

    /// Like `open`, with the key of `export_store_key`. It needs no memory for hashing a passphrase.
    #[uniffi::constructor(default(socks5_proxy = None, is_tcp_only = false))]
    pub fn open_with_key(
        data_directory: String,
        key: Vec<u8>,
        socks5_proxy: Option<String>,
        is_tcp_only: bool,
    ) -> Result<Self, GullwingError> {
        let build_error =
            |key: Vec<u8>| GullwingError::InvalidArgument(format!("key has {} bytes, expected 32", key.len()));
        let key = StoreKey::from_bytes(key.try_into().map_err(build_error)?);
        let options = ClientOptions { socks5_proxy, is_tcp_only };
        Ok(gullwing_client::Client::open_with_key(Path::new(&data_directory), &key, options)?.into())
    }
}

/// Returns the key that `passphrase` protects, for a platform keystore. It stays valid if the passphrase changes.
#[uniffi::export(async_runtime = "tokio")]
pub async fn export_store_key(data_directory: String, passphrase: String) -> Result<Vec<u8>, GullwingError> {
    Ok(gullwing_client::Client::export_store_key(Path::new(&data_directory), &passphrase).await?.as_bytes().into())
}

/// Replaces the passphrase of the identity in `data_directory`. Open clients keep working.
#[uniffi::export(async_runtime = "tokio")]
pub async fn change_passphrase(
    data_directory: String,
    passphrase: String,
    new_passphrase: String,
) -> Result<(), GullwingError> {
    Ok(gullwing_client::Client::change_passphrase(Path::new(&data_directory), &passphrase, &new_passphrase).await?)
}

/// Overwrites and deletes the identity in `data_directory`, without its passphrase. Delete an exported key too.
#[uniffi::export]
pub fn wipe(data_directory: &str) -> Result<(), GullwingError> {
    Ok(gullwing_client::Client::wipe(Path::new(data_directory))?)
}

/// Returns six random words, for a prompt to offer.
#[uniffi::export]
pub fn generate_passphrase() -> String {
    gullwing_client::generate_passphrase().to_string()
}

/// Returns whether whoever takes the device could guess `passphrase`. A prompt for a new one should then refuse it.
#[uniffi::export]
pub fn is_passphrase_guessable(passphrase: &str) -> bool {
    gullwing_client::is_passphrase_guessable(passphrase)
}

/// Replaces or removes the proxy of the identity in `data_directory`, also for the clients that are open.
#[uniffi::export(async_runtime = "tokio")]
pub async fn change_proxy(
    data_directory: String,
    passphrase: String,
    socks5_proxy: Option<String>,
) -> Result<(), GullwingError> {
    let change = |options| ClientOptions { socks5_proxy, ..options };
    Ok(gullwing_client::Client::change_options(Path::new(&data_directory), &passphrase, change).await?)
}
