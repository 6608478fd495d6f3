//! The sponsor's settings.

use serde::Deserialize;

const DEFAULT_RESERVE_TOKEN_COUNT: u64 = 20_000;

/// The addresses of a new issuer.
#[derive(Debug, Clone)]
pub struct InitOptions {
    /// The `host:port` on which it accepts links.
    pub listen_address: String,
    /// The `host:port` at which relays reach it.
    pub advertised_address: String,
    /// The `host:port` of `/health`, `/metrics` and `/status`.
    pub metrics_address: String,
}

/// The content of `config.toml`.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IssuerConfig {
    /// See [`InitOptions::listen_address`].
    pub listen_address: String,
    /// See [`InitOptions::advertised_address`].
    pub advertised_address: String,
    /// See [`InitOptions::metrics_address`].
    pub metrics_address: String,
    /// For how many unsigned tokens each key is escrowed in advance.
    pub reserve_token_count: u64,
}

impl IssuerConfig {
    /// Returns the default settings with the addresses of `options`.
    pub fn new(options: &InitOptions) -> Self {
        let InitOptions { listen_address, advertised_address, metrics_address } = options.clone();
        Self { listen_address, advertised_address, metrics_address, reserve_token_count: DEFAULT_RESERVE_TOKEN_COUNT }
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

# For how many unsigned tokens each epoch's key is escrowed in advance. Issuance continues from this reserve
# while the validators are unreachable. What is left of it when the key expires goes to the treasury.
reserve_token_count = {reserve_token_count}
"
        )
    }
}
