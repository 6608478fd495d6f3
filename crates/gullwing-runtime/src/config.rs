//! The settings that every server has.

use std::net::SocketAddr;

use gullwing_protocol::directory::validate_address;

/// A setting that a node cannot run with.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid {name} \"{value}\": expected {expected}")]
pub struct ConfigError {
    /// The key in `config.toml`.
    pub name: &'static str,
    /// The rejected value.
    pub value: String,
    /// A description of the valid values.
    pub expected: String,
}

/// The `host:port` addresses of a node.
#[derive(Debug, Clone)]
pub struct NodeAddresses {
    /// Where it accepts links.
    pub listen: String,
    /// Where other hosts reach `listen`.
    pub advertised: String,
    /// Where it serves `/health`, `/metrics` and `/status`.
    pub metrics: String,
}

impl NodeAddresses {
    /// Returns `address` for every purpose, for a node that opens no monitoring endpoint.
    pub fn from_address(address: &str) -> Self {
        Self { listen: address.into(), advertised: address.into(), metrics: address.into() }
    }
}

/// Checks the `listen_address`, `advertised_address` and `metrics_address` of a node.
pub fn check_node_addresses(listen: &str, advertised: &str, metrics: &str) -> Result<(), ConfigError> {
    check_address("listen_address", listen)?;
    check_address("metrics_address", metrics)?;
    check_advertised_address("advertised_address", advertised)
}

/// Checks that the setting `name` is a `host:port`.
pub fn check_address(name: &'static str, address: &str) -> Result<(), ConfigError> {
    validate_address(address).map_err(|_| ConfigError {
        name,
        value: address.into(),
        expected: "host:port with a nonzero port".into(),
    })
}

/// Like [`check_address`], and also rejects a wildcard address.
pub fn check_advertised_address(name: &'static str, address: &str) -> Result<(), ConfigError> {
    check_address(name, address)?;
    if address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified()) {
        let expected = "an address that other hosts can reach".into();
        return Err(ConfigError { name, value: address.into(), expected });
    }
    Ok(())
}
