//! The operator's settings.

use std::collections::BTreeMap;

use gullwing_protocol::signature::NodeId;
use serde::Deserialize;

/// The addresses of a new validator, each a `host:port`.
#[derive(Debug, Clone)]
pub struct InitOptions {
    /// Where it serves the ledger API.
    pub listen_address: String,
    /// Where relays and issuers reach that API.
    pub advertised_address: String,
    /// Where it accepts the other validators.
    pub consensus_listen_address: String,
    /// Where the other validators reach it.
    pub consensus_advertised_address: String,
    /// Where it serves `/health`, `/metrics` and `/status`.
    pub metrics_address: String,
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
    #[serde(default)]
    pub(crate) peer_addresses: BTreeMap<NodeId, String>,
}

impl InitOptions {
    pub(crate) fn to_commented_toml(&self) -> String {
        let Self {
            listen_address,
            advertised_address,
            consensus_listen_address,
            consensus_advertised_address,
            metrics_address,
        } = self;
        format!(
            "# The host:port on which the validator serves the ledger API to relays, issuers and `gullwing ledger`.
listen_address = {listen_address:?}

# The host:port on which it accepts the other validators, for key generation and consensus.
consensus_listen_address = {consensus_listen_address:?}

# The addresses that network.toml lists for the two above. They are fixed once the network is founded, so prefer
# host names to IP addresses.
advertised_address = {advertised_address:?}
consensus_advertised_address = {consensus_advertised_address:?}

# The host:port of /health, /metrics and /status, which are not authenticated.
metrics_address = {metrics_address:?}

# Consensus addresses that replace those in network.toml, for a validator that moved or is on a private network.
[peer_addresses]
# VALIDATOR_ID = \"host:port\"
"
        )
    }
}
