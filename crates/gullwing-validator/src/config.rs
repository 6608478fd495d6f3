//! The operator's settings.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use gullwing_protocol::genesis::{CONSENSUS_ADDRESS_SYNTAX, is_consensus_address};
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::config::{
    ConfigError, NodeAddresses, check_address, check_advertised_address, check_node_addresses,
};
use serde::Deserialize;

const DEFAULT_RESHARING_INTERVAL_S: u32 = 7 * 86_400;

/// The addresses of a new validator, each a `host:port`.
#[derive(Debug, Clone)]
pub struct ValidatorAddresses {
    /// Those of the ledger API and the monitoring endpoint.
    pub node: NodeAddresses,
    /// Where it accepts the other validators.
    pub consensus_listen: String,
    /// Where the other validators reach `consensus_listen`.
    pub consensus_advertised: String,
}

/// The content of `config.toml`.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ValidatorConfig {
    pub(crate) listen_address: String,
    pub(crate) advertised_address: String,
    pub(crate) consensus_listen_address: String,
    pub(crate) consensus_advertised_address: String,
    pub(crate) metrics_address: String,
    pub(crate) probe_socks5_proxy: Option<String>,
    resharing_interval_s: Option<NonZeroU32>,
    #[serde(default)]
    pub(crate) peer_addresses: BTreeMap<NodeId, String>,
}

impl ValidatorConfig {
    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        check_node_addresses(&self.listen_address, &self.advertised_address, &self.metrics_address)?;
        check_address("consensus_listen_address", &self.consensus_listen_address)?;
        check_advertised_address("consensus_advertised_address", &self.consensus_advertised_address)?;
        self.probe_socks5_proxy.iter().try_for_each(|address| check_address("probe_socks5_proxy", address))?;
        self.peer_addresses.values().try_for_each(|address| check_address("peer_addresses", address))
    }

    pub(crate) fn get_resharing_interval(&self) -> Duration {
        Duration::from_secs(self.resharing_interval_s.map_or(DEFAULT_RESHARING_INTERVAL_S, NonZeroU32::get).into())
    }
}

impl ValidatorAddresses {
    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        check_node_addresses(&self.node.listen, &self.node.advertised, &self.node.metrics)?;
        check_address("consensus_listen_address", &self.consensus_listen)?;
        let name = "consensus_advertised_address";
        check_advertised_address(name, &self.consensus_advertised)?;
        if !is_consensus_address(&self.consensus_advertised) {
            return Err(ConfigError {
                name,
                value: self.consensus_advertised.clone(),
                expected: CONSENSUS_ADDRESS_SYNTAX.into(),
            });
        }
        Ok(())
    }

    pub(crate) fn to_commented_toml(&self) -> String {
        let Self { node: NodeAddresses { listen, advertised, metrics }, consensus_listen, consensus_advertised } = self;
        format!(
            "# The host:port on which the validator serves the ledger API to relays, issuers and `gullwing ledger`.
listen_address = {listen:?}

# The host:port on which it accepts the other validators, for key generation and consensus.
consensus_listen_address = {consensus_listen:?}

# The addresses that this validator's description lists for the two above. Changing them needs a vote, so prefer
# host names to IP addresses.
advertised_address = {advertised:?}
consensus_advertised_address = {consensus_advertised:?}

# The host:port of /health, /metrics and /status, which are not authenticated.
metrics_address = {metrics:?}

# The age of the key shares, in seconds, at which this validator starts a resharing.
resharing_interval_s = {DEFAULT_RESHARING_INTERVAL_S}

# A SOCKS5 proxy, such as Tor, for the probes that test whether relays forward. Without one, a guard can recognize
# them by this host's IP address, although a middle cannot. Set it if this host has a proxy.
# probe_socks5_proxy = \"127.0.0.1:9050\"

# Consensus addresses that replace those on the ledger, for a validator that is on a private network.
[peer_addresses]
# VALIDATOR_ID = \"host:port\"
"
        )
    }
}
