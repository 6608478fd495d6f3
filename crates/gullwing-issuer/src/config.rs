//! The sponsor's settings.

use gullwing_protocol::request::MAX_TOKENS_PER_REQUEST;
use gullwing_runtime::config::{ConfigError, NodeAddresses, check_node_addresses};
use serde::Deserialize;

const DEFAULT_RESERVE_TOKEN_COUNT: u64 = 20_000;
/// A reserve is refilled when half of it is used, and the other half must cover a request.
const MIN_RESERVE_TOKEN_COUNT: u64 = 2 * MAX_TOKENS_PER_REQUEST as u64;

/// The content of `config.toml`.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerConfig {
    /// See [`NodeAddresses::listen`].
    pub listen_address: String,
    /// See [`NodeAddresses::advertised`].
    pub advertised_address: String,
    /// See [`NodeAddresses::metrics`].
    pub metrics_address: String,
    /// The most unsigned tokens for which a key is escrowed in advance, unless it has signed eight times as many.
    pub reserve_token_count: u64,
}

impl IssuerConfig {
    /// Returns the default settings with `addresses`.
    pub fn new(addresses: NodeAddresses) -> Self {
        let NodeAddresses { listen: listen_address, advertised: advertised_address, metrics: metrics_address } =
            addresses;
        Self { listen_address, advertised_address, metrics_address, reserve_token_count: DEFAULT_RESERVE_TOKEN_COUNT }
    }

    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        if self.reserve_token_count < MIN_RESERVE_TOKEN_COUNT {
            let (value, expected) =
                (self.reserve_token_count.to_string(), format!("at least {MIN_RESERVE_TOKEN_COUNT}"));
            return Err(ConfigError { name: "reserve_token_count", value, expected });
        }
        check_node_addresses(&self.listen_address, &self.advertised_address, &self.metrics_address)
    }

    pub(crate) fn to_commented_toml(&self) -> String {
        let Self { listen_address, advertised_address, metrics_address, reserve_token_count } = self;
        format!(
            "# The host:port on which the issuer accepts links from relays.
listen_address = {listen_address:?}

# The host:port that the directory lists. A change is published at the next start.
advertised_address = {advertised_address:?}

# The host:port of /health, /metrics and /status, which are not authenticated.
metrics_address = {metrics_address:?}

# The most unsigned tokens for which each epoch's key is escrowed in advance. The issuer sizes this reserve by its
# recent demand, and signs from it while the validators are unreachable. Unused escrow returns at the settlement.
reserve_token_count = {reserve_token_count}
"
        )
    }
}
