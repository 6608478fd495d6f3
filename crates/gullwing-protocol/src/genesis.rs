//! The founding document of a network, distributed as `network.toml`.

mod builder;
mod validation;
mod validator_entry;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::builder::{FoundingIssuer, FoundingRelay, GenesisPlan, build_genesis};
pub use self::validation::GenesisError;
pub use self::validator_entry::{CONSENSUS_ADDRESS_SYNTAX, ValidatorEntryError, is_consensus_address};
pub use crate::certificate::{GroupKey, GroupSignature};
pub use crate::coding::Coding;
use crate::directory::{Directory, DirectoryError, DirectoryView, TrustAnchor};
use crate::hash::compute_hash;
pub use crate::network_id::NetworkId;
pub use crate::parameters::Parameters;
pub use crate::registry::{MIN_CLASS_OPERATOR_COUNT, ValidatorEntry, count_tolerated_faults};
use crate::signature::AccountId;

/// The version of `network.toml` that this code reads and writes.
pub const GENESIS_FORMAT_VERSION: u32 = 1;

/// An account's balance at genesis.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisBalance {
    /// An operator or issuer.
    pub account: AccountId,
    /// Its spendable units.
    pub balance: u64,
}

/// Everything that a node or client must trust. The supply is the sum of `treasury`, `balances`, one
/// bond per relay in `directory` and the escrow of each issuer there, which its keys share equally.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// The version of this file format.
    pub format_version: u32,
    /// The first group key. [`crate::directory::DirectoryView::group_key`] returns the valid one.
    pub group_key: GroupKey,
    /// The treasury's units.
    pub treasury: u64,
    /// The network's constants.
    pub parameters: Parameters,
    /// The committee.
    pub validators: Vec<ValidatorEntry>,
    /// The initial accounts.
    pub balances: Vec<GenesisBalance>,
    /// Directory version 0, whose relays are a new client's bootstrap relays.
    #[borsh(serialize_with = "Directory::write_version_1", deserialize_with = "Directory::read_version_1")]
    pub directory: Directory,
}

impl Genesis {
    /// Returns the id that separates this network's addresses and signatures from any other's.
    pub fn compute_network_id(&self) -> NetworkId {
        NetworkId(compute_hash("gullwing/v1/network-id", self))
    }

    /// Returns the number of units that exist, or `None` if it exceeds `u64::MAX`.
    pub fn compute_supply(&self) -> Option<u64> {
        let balances = self.balances.iter().map(|entry| entry.balance);
        let bonds = self.directory.relays.iter().map(|_| self.parameters.relay_bond);
        let escrows = self.directory.issuers.iter().map(|issuer| issuer.escrow);
        balances.chain(bonds).chain(escrows).try_fold(self.treasury, u64::checked_add)
    }

    /// Parses and validates the text of `network.toml`.
    pub fn from_toml(text: &str) -> Result<Self, GenesisError> {
        // A newer format may have other fields, so its version is read first.
        #[derive(Deserialize)]
        struct Header {
            format_version: u32,
        }
        validation::validate_format_version(toml::from_str::<Header>(text)?.format_version)?;
        let genesis: Self = toml::from_str(text)?;
        genesis.validate()?;
        Ok(genesis)
    }

    /// Returns the text of `network.toml`.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("every field of a genesis has a TOML form")
    }
}

impl DirectoryView {
    /// Returns version 0 of the network that `genesis` founds.
    pub fn from_genesis(genesis: &Genesis) -> Arc<Self> {
        let anchor = TrustAnchor {
            network_id: genesis.compute_network_id(),
            founding_group_key: genesis.group_key,
            parameters: genesis.parameters.clone(),
            founding_validators: genesis.validators.clone(),
        };
        Self::from_anchor(anchor, genesis.directory.clone())
    }

    /// Parses and verifies the result of [`Self::encode_file`].
    pub fn decode_file(genesis: &Genesis, bytes: &[u8]) -> Result<Arc<Self>, DirectoryError> {
        Self::from_genesis(genesis).verify_file(bytes)
    }
}
