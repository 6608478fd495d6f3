//! The operator's settings, stored as `config.toml`.

use bytesize::ByteSize;
use gullwing_runtime::config::{ConfigError, NodeAddresses, check_node_addresses};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer};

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
    #[serde(default = "get_default_disk_limit", deserialize_with = "deserialize_size")]
    pub disk_limit: ByteSize,
    /// The rate of sent and received cells at which requests are refused.
    #[serde(default = "get_default_bandwidth_limit", deserialize_with = "deserialize_size")]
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

/// Returns whether the point in `text` could separate thousands, as in `40.000 MB`.
fn has_ambiguous_point(text: &str) -> bool {
    text.split_once('.').is_some_and(|(integer, rest)| {
        integer.len() <= 3 && !integer.starts_with('0') && rest.bytes().take_while(u8::is_ascii_digit).count() == 3
    })
}

/// Parses a size whose unit ends in `B` or `bit`. `ByteSize` alone would read `Mb` and `M` as megabytes.
fn parse_size(text: &str) -> Option<ByteSize> {
    match text.strip_suffix("bit") {
        Some(prefix) => format!("{prefix}B").parse().ok().map(|size: ByteSize| ByteSize(size.0 / 8)),
        None => text.parse().ok().filter(|_| text.ends_with('B') || text.parse::<u64>().is_ok()),
    }
}

fn deserialize_size<'de, D: Deserializer<'de>>(deserializer: D) -> Result<ByteSize, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a number of bytes, or a quoted size such as \"20 MB\"")]
    enum Size {
        ByteCount(u64),
        Text(String),
    }
    match Size::deserialize(deserializer)? {
        Size::ByteCount(byte_count) => Ok(ByteSize(byte_count)),
        Size::Text(text) if has_ambiguous_point(text.trim()) => Err(D::Error::custom(format!(
            "ambiguous size {text:?}: expected no thousands separator, and fewer or more than three decimals"
        ))),
        Size::Text(text) => parse_size(text.trim()).ok_or_else(|| {
            D::Error::custom(format!(
                "invalid size {text:?}: expected bytes, such as \"20 MB\" or \"20 MiB\", or bits, such as \"20 Mbit\""
            ))
        }),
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

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_limits(value: &str) -> [Option<u64>; 2] {
        let addresses = "listen_address = 'a:1'\nadvertised_address = 'a:1'\nmetrics_address = 'a:1'";
        let parse_config = |name| toml::from_str::<RelayConfig>(&format!("{addresses}\n{name} = {value}")).ok();
        [
            parse_config("disk_limit").map(|config| config.disk_limit.0),
            parse_config("bandwidth_limit_per_second").map(|config| config.bandwidth_limit_per_second.0),
        ]
    }

    #[test]
    fn reads_a_size_only_if_its_unit_says_bytes_or_bits() {
        for value in ["2500000", "'2500000'", "'2.5 MB'", "'2500kB'", "'2500 KB '", "'20 Mbit'", "'20000kbit'"] {
            assert_eq!(parse_limits(value), [Some(2_500_000); 2], "{value}");
        }
        assert_eq!(parse_limits("'1 GiB'"), [Some(1 << 30); 2]);
        assert_eq!(parse_limits("'0.125 MB'"), [Some(125_000); 2]);
        assert_eq!(parse_limits("'40.000 MB'"), [None; 2]);
        for value in ["'20 Mb'", "'20 mb'", "'20 M'", "'20 Mib'", "'20 Mbps'", "'2,5 MB'", "'-1 MB'", "''", "2.5", "-1"]
        {
            assert_eq!(parse_limits(value), [None; 2], "{value}");
        }
    }
}
