//! The operator's settings, stored as `config.toml`.

use bytesize::ByteSize;
use gullwing_runtime::config::{ConfigError, NodeAddresses, check_node_addresses};
use serde::Deserialize;

/// The default limit on a relay's files: about four times the share of one of 3,000 relays in a network that
/// carries 250 million messages a day.
const DEFAULT_DISK_LIMIT: ByteSize = ByteSize::gib(40);
const DEFAULT_BANDWIDTH_LIMIT: ByteSize = ByteSize::mib(250);
const DEFAULT_CONNECTION_LIMIT: usize = 16_000;
const MIN_DISK_LIMIT: ByteSize = ByteSize::mib(1);
const MIN_BANDWIDTH_LIMIT: ByteSize = ByteSize::kib(64);
const MIN_CONNECTION_LIMIT: usize = 64;

/// A relay's settings. Only the addresses have no default.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    /// The `host:port` on which the relay accepts links.
    pub listen_address: String,
    /// The `host:port` that the directory lists.
    pub advertised_address: String,
    /// The `host:port` of `/health`, `/metrics` and `/status`.
    pub metrics_address: String,
    /// The size of the store at which puts are refused.
    #[serde(default = "get_default_disk_limit")]
    pub disk_limit: ByteSize,
    /// The rate of sent and received cells at which requests are refused.
    #[serde(default = "get_default_bandwidth_limit")]
    pub bandwidth_limit_per_second: ByteSize,
    /// The number of links at which a new one replaces the one that has been idle for longest.
    #[serde(default = "get_default_connection_limit")]
    pub connection_limit: usize,
    /// Whether the relay exchanges cells with other relays over UDP where it can. Without it each peer costs a TCP
    /// connection, and waits about half a second at first contact. See `journal/relay-links.md`.
    #[serde(default = "get_default_datagram_links")]
    pub datagram_links: bool,
    /// Whether manifests and receipts are verified in eight AVX-512 IFMA lanes, on a processor that has them. It saves
    /// about 9% of a message's CPU time, and is off because its library is rated alpha: a defect could fail a claim.
    /// Turn it on in a test network, or once the library is stable. See `journal/storage-cpu.md`.
    #[serde(default)]
    pub ifma_signature_verification: bool,
}

impl RelayConfig {
    /// Returns a configuration with the default limits.
    pub fn new(addresses: NodeAddresses) -> Self {
        Self {
            listen_address: addresses.listen,
            advertised_address: addresses.advertised,
            metrics_address: addresses.metrics,
            disk_limit: DEFAULT_DISK_LIMIT,
            bandwidth_limit_per_second: DEFAULT_BANDWIDTH_LIMIT,
            connection_limit: DEFAULT_CONNECTION_LIMIT,
            datagram_links: get_default_datagram_links(),
            ifma_signature_verification: false,
        }
    }

    /// Returns the first invalid setting.
    pub fn validate(&self) -> Result<(), ConfigError> {
        check_node_addresses(&self.listen_address, &self.advertised_address, &self.metrics_address)?;
        check_minimum("disk_limit", self.disk_limit, MIN_DISK_LIMIT)?;
        check_minimum("bandwidth_limit_per_second", self.bandwidth_limit_per_second, MIN_BANDWIDTH_LIMIT)?;
        check_minimum("connection_limit", self.connection_limit, MIN_CONNECTION_LIMIT)
    }

    /// Returns the configuration as TOML, with a comment on each setting.
    pub fn to_commented_toml(&self) -> String {
        format!(
            include_str!("config.template.toml"),
            listen_address = self.listen_address,
            advertised_address = self.advertised_address,
            metrics_address = self.metrics_address,
            disk_limit = self.disk_limit,
            bandwidth_limit_per_second = self.bandwidth_limit_per_second,
            connection_limit = self.connection_limit,
            datagram_links = self.datagram_links,
            ifma_signature_verification = self.ifma_signature_verification,
        )
    }
}

fn get_default_disk_limit() -> ByteSize {
    DEFAULT_DISK_LIMIT
}

fn get_default_bandwidth_limit() -> ByteSize {
    DEFAULT_BANDWIDTH_LIMIT
}

fn get_default_connection_limit() -> usize {
    DEFAULT_CONNECTION_LIMIT
}

fn get_default_datagram_links() -> bool {
    true
}

fn check_minimum<T: Ord + std::fmt::Display>(name: &'static str, value: T, minimum: T) -> Result<(), ConfigError> {
    if value < minimum {
        return Err(ConfigError { name, value: value.to_string(), expected: format!("at least {minimum}") });
    }
    Ok(())
}
