//! The checks that a validator passes before it joins a committee.

use std::net::SocketAddr;

use super::ValidatorEntry;
use crate::registry::{AddressError, MAX_ADDRESS_LENGTH, validate_address};
use crate::signature::NodeId;

const MAX_LABEL_LENGTH: usize = 63;
/// A description of the values that [`is_consensus_address`] accepts.
pub const CONSENSUS_ADDRESS_SYNTAX: &str =
    "host:port with an IP address, or a host name of letters, digits and inner hyphens without a trailing dot";

/// The reason that a validator cannot join a committee.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum ValidatorEntryError {
    #[error("invalid id {0}: it is not an Ed25519 public key, so compare it with the validator's own description")]
    Id(NodeId),
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error("invalid consensus_address {0:?}: expected {CONSENSUS_ADDRESS_SYNTAX}")]
    ConsensusAddress(String),
}

/// Returns whether `address` is a `host:port` whose host is an IP address or an RFC 1123 host name.
pub fn is_consensus_address(address: &str) -> bool {
    let is_label = |label: &str| {
        (1..=MAX_LABEL_LENGTH).contains(&label.len())
            && label.trim_matches('-') == label
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-')
    };
    let has_host_name = address.rsplit_once(':').is_some_and(|(host, _)| host.split('.').all(is_label));
    validate_address(address).is_ok() && (has_host_name || address.parse::<SocketAddr>().is_ok())
}

impl ValidatorEntry {
    /// Returns whether `id` is an Ed25519 public key.
    pub fn has_valid_id(&self) -> bool {
        ed25519_zebra::VerificationKey::try_from(self.id.0).is_ok()
    }

    /// Checks every field. A stored genesis or ledger may have an entry that fails this check.
    pub fn validate(&self) -> Result<(), ValidatorEntryError> {
        if !self.has_valid_id() {
            return Err(ValidatorEntryError::Id(self.id));
        }
        validate_address(&self.address)?;
        if !is_consensus_address(&self.consensus_address) {
            let address = self.consensus_address.chars().take(MAX_ADDRESS_LENGTH).collect();
            return Err(ValidatorEntryError::ConsensusAddress(address));
        }
        Ok(())
    }
}
