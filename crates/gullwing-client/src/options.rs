//! How an identity connects. The choice is stored with it, so that no later caller can omit its proxy.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_runtime::config::check_address;
use gullwing_runtime::files::{
    CONFIG_FILE_NAME, FileError, WithPath as _, create_file, read_toml, remove_file, write_toml,
};
use gullwing_transport::socket::{Sockets, SystemSockets, TcpOnlySockets};
use serde::{Deserialize, Serialize};

use crate::ClientError;
use crate::store::{PROXY_MARKER_FILE_NAME, Store, StoreError, Table, Transaction};

pub(crate) const OPTIONS: Table<(), ClientOptions> = Table::backed_up("connection_options");

/// The connection settings. Those that an identity is created or restored with apply whenever it is opened. Those
/// that it is opened with can replace the proxy or forbid UDP for that client and for the messages that it queues, but
/// never allow a direct connection.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClientOptions {
    /// The `host:port` of a SOCKS5 proxy that carries every connection.
    pub socks5_proxy: Option<String>,
    /// Whether UDP is never tried, as with a proxy. Each new connection then takes one more round trip.
    pub is_tcp_only: bool,
}

/// The content of `config.toml`. A value there replaces the stored one, and an absent value changes nothing.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    socks5_proxy: Option<String>,
    tcp_only: Option<bool>,
}

impl ClientOptions {
    /// Returns the sockets for outgoing connections with these options.
    pub fn build_sockets(self) -> Arc<dyn Sockets> {
        let sockets = SystemSockets { socks5_proxy: self.socks5_proxy };
        if self.is_tcp_only { Arc::new(TcpOnlySockets(sockets)) } else { Arc::new(sockets) }
    }

    pub(crate) fn validate(&self) -> Result<(), ClientError> {
        Ok(self.socks5_proxy.as_deref().map_or(Ok(()), |address| check_address("socks5_proxy", address))?)
    }

    /// Returns these options, completed by `stored_options`.
    pub(crate) fn merge(self, stored_options: Self) -> Self {
        Self {
            socks5_proxy: self.socks5_proxy.or(stored_options.socks5_proxy),
            is_tcp_only: self.is_tcp_only || stored_options.is_tcp_only,
        }
    }

    /// Returns these options, completed by the `config.toml` of `data_directory`, for a caller that opens no identity.
    /// Each change of the stored options is also written to that file.
    pub fn merge_config_file(self, data_directory: &Path) -> Result<Self, StoreError> {
        Ok(self.merge(apply_config_file(None, data_directory)?))
    }

    /// Returns whether the identity in `data_directory` may have a proxy, without opening it.
    pub fn has_stored_proxy(data_directory: &Path) -> Result<bool, StoreError> {
        let path = data_directory.join(PROXY_MARKER_FILE_NAME);
        Ok(path.try_exists().with_path(&path)?)
    }

    /// Makes [`Self::has_stored_proxy`] agree with these options. The user can delete the line of `config.toml`.
    fn update_proxy_marker(&self, data_directory: &Path) -> Result<(), StoreError> {
        let path = data_directory.join(PROXY_MARKER_FILE_NAME);
        let result = match (self.socks5_proxy.is_some(), Self::has_stored_proxy(data_directory)?) {
            (true, false) => create_file(&path, &[]),
            (false, true) => remove_file(&path),
            _ => Ok(()),
        };
        match result {
            Err(error) if matches!(error.cause.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Stores these options, merged with those of a backup, in a new identity's first `transaction`.
    pub(crate) fn initialize(
        &self,
        transaction: &mut dyn Transaction,
        data_directory: &Path,
    ) -> Result<(), StoreError> {
        let options = self.clone().merge(apply_config_file(OPTIONS.get(transaction, &())?, data_directory)?);
        if options == Self::default() { Ok(()) } else { options.save(transaction, data_directory) }
    }

    pub(crate) fn save(&self, transaction: &mut dyn Transaction, data_directory: &Path) -> Result<(), StoreError> {
        let config = ConfigFile { socks5_proxy: self.socks5_proxy.clone(), tcp_only: Some(self.is_tcp_only) };
        write_toml(&data_directory.join(CONFIG_FILE_NAME), &config)?;
        self.update_proxy_marker(data_directory)?;
        OPTIONS.put(transaction, &(), self)
    }

    /// Returns the options of an identity, after storing the changes that its `config.toml` makes.
    pub(crate) fn load(store: &dyn Store, data_directory: &Path) -> Result<Self, StoreError> {
        let read_options = |transaction: &mut dyn Transaction| {
            let stored_options = OPTIONS.get(transaction, &())?;
            let options = apply_config_file(stored_options.clone(), data_directory)?;
            Ok::<_, StoreError>((options == stored_options.unwrap_or_default(), options))
        };
        if let (true, options) = store.read(read_options)? {
            // Release 0.4.0 wrote no marker. A full disk must not prevent a read.
            if options.socks5_proxy.is_some()
                && let Err(error) = options.update_proxy_marker(data_directory)
            {
                tracing::warn!(%error, "cannot record that the identity has a proxy");
            }
            return Ok(options);
        }
        // Another process may be between its change of the file and its commit.
        store.write(|transaction| {
            let (_, options) = read_options(transaction)?;
            options.update_proxy_marker(data_directory)?;
            OPTIONS.put(transaction, &(), &options).map(|()| options)
        })
    }
}

fn apply_config_file(options: Option<ClientOptions>, data_directory: &Path) -> Result<ClientOptions, FileError> {
    let (options, path) = (options.unwrap_or_default(), data_directory.join(CONFIG_FILE_NAME));
    let config = if path.try_exists().with_path(&path)? { read_toml(&path)? } else { ConfigFile::default() };
    if let Some(Err(error)) = config.socks5_proxy.as_deref().map(|address| check_address("socks5_proxy", address)) {
        return Err(FileError::invalid(&path, error));
    }
    Ok(ClientOptions {
        socks5_proxy: config.socks5_proxy.or(options.socks5_proxy),
        is_tcp_only: config.tcp_only.unwrap_or(options.is_tcp_only),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A resolver would read this loopback address as 87.0.0.1.
    #[test]
    fn rejects_an_octal_proxy_address_in_the_options_and_in_the_file() {
        let (address, directory) = ("0127.0.0.1:9050", tempfile::tempdir().unwrap());
        assert!(ClientOptions { socks5_proxy: Some(address.into()), is_tcp_only: false }.validate().is_err());
        std::fs::write(directory.path().join(CONFIG_FILE_NAME), format!("socks5_proxy = {address:?}")).unwrap();
        assert!(apply_config_file(None, directory.path()).unwrap_err().to_string().contains("invalid socks5_proxy"));
    }
}
