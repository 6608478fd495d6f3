//! The settings that every server has.

use std::net::{IpAddr, SocketAddr};

use gullwing_protocol::directory::validate_address;

/// A description of the values that [`is_unambiguous_address`] accepts.
pub const ADDRESS_SYNTAX: &str =
    "host:port with a nonzero port, such as relay.example.org:7400, 192.0.2.1:7400 or [2001:db8::1]:7400";
const MAX_LABEL_LENGTH: usize = 63;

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

/// Returns whether `address` is a `host:port` with an IP address in its standard form, or with a host name. It applies
/// to every typed address. [`validate_address`] is a rule of the ledger, and so still accepts more.
pub fn is_unambiguous_address(address: &str) -> bool {
    let is_decimal = |text: &str| text.bytes().all(|byte| byte.is_ascii_digit());
    let is_label = |label: &str| {
        (1..=MAX_LABEL_LENGTH).contains(&label.len())
            && label.trim_matches('-') == label
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    // A resolver reads `010.0.0.1` as 8.0.0.1, `10.1` as 10.0.0.1 and `0x7f000001` as 127.0.0.1.
    let is_number = |label: &str| is_decimal(label) || label.to_ascii_lowercase().starts_with("0x");
    let has_host_name = address.rsplit_once(':').is_some_and(|(host, port)| {
        let mut labels = host.strip_suffix('.').unwrap_or(host).split('.');
        is_decimal(port) && labels.clone().all(is_label) && !labels.next_back().is_some_and(is_number)
    });
    validate_address(address).is_ok() && (has_host_name || address.parse::<SocketAddr>().is_ok())
}

/// Checks the setting `name` with [`is_unambiguous_address`].
pub fn check_address(name: &'static str, address: &str) -> Result<(), ConfigError> {
    if !is_unambiguous_address(address) {
        return Err(ConfigError { name, value: address.into(), expected: ADDRESS_SYNTAX.into() });
    }
    Ok(())
}

/// Like [`check_address`], and also rejects a wildcard, multicast or broadcast address.
pub fn check_advertised_address(name: &'static str, address: &str) -> Result<(), ConfigError> {
    check_address(name, address)?;
    let is_no_host = |ip: IpAddr| ip.is_unspecified() || ip.is_multicast() || ip == IpAddr::from([255; 4]);
    if address.parse::<SocketAddr>().is_ok_and(|address| is_no_host(address.ip().to_canonical())) {
        let expected = "an address that other hosts can reach".into();
        return Err(ConfigError { name, value: address.into(), expected });
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_addresses_with_one_meaning() {
        let valid_addresses =
            "localhost:1 relay-1.example.org.:7400 my_relay:443 3com.example:1 192.0.2.1:65535 [::1]:1";
        for address in valid_addresses.split(' ') {
            assert_eq!(check_advertised_address("advertised_address", address), Ok(()));
        }
        let invalid_addresses = "host host:0 host:+1 host:65536 host:1:1 :1 .:1 a..b:1 -a:1 [host]:1 [::1:1 ::1:1 \
            2001:db8::1:7400 010.0.0.1:1 10.1:1 0:1 0x7f000001:1 192.0.2.256:1 192.0.2.1.5:1 192.0.2.1.:1 tcp://host:1";
        for address in invalid_addresses.split(' ') {
            assert!(check_address("listen_address", address).is_err(), "{address}");
        }
        for address in ["0.0.0.0:1", "[::]:1", "[::ffff:0.0.0.0]:1", "224.0.0.1:1", "255.255.255.255:1"] {
            assert_eq!(check_address("listen_address", address), Ok(()));
            assert!(check_advertised_address("advertised_address", address).is_err(), "{address}");
        }
    }
}
