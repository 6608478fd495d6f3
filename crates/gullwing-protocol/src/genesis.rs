//! The founding document of a network, distributed as `network.toml`.

mod builder;
mod validation;
mod validator_entry;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::builder::{FoundingIssuer, FoundingRelay, GenesisPlan, build_genesis};
pub use self::validation::{GenesisError, MIN_CLASS_OPERATOR_COUNT};
pub use self::validator_entry::{CONSENSUS_ADDRESS_SYNTAX, ValidatorEntryError, is_consensus_address};
use crate::define_bytes_type;
use crate::directory::Directory;
use crate::hash::compute_hash;
use crate::signature::{AccountId, NodeId};
use crate::time::Calendar;

/// The version of `network.toml` that this code reads and writes.
pub const GENESIS_FORMAT_VERSION: u32 = 1;

define_bytes_type!(
    /// The hash of a network's [`Genesis`].
    public NetworkId, 32
);
define_bytes_type!(
    /// The validators' BLS12-381 threshold public key, in G2.
    public GroupKey, 96
);
define_bytes_type!(
    /// A threshold signature under the [`GroupKey`], in G1.
    public GroupSignature, 48
);

/// The k-of-n erasure code.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Coding {
    /// k: the number of fragments that rebuild an envelope.
    pub required_count: u8,
    /// n: the number of fragments of an envelope.
    pub fragment_count: u8,
}

/// The constants of a network.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Epoch length, grace and retention.
    pub calendar: Calendar,
    /// k and n.
    pub coding: Coding,
    /// The number of relays on a placement group's preference list.
    pub preference_list_length: u8,
    /// The number of placement groups.
    pub group_count: u32,
    /// The intended number of relays in a receive class for each relay in a send class.
    pub receive_class_weight: u8,
    /// The time between directory versions.
    pub directory_interval_ms: u64,
    /// The number of epochs, from its key's epoch, in which a token pays for an envelope.
    pub token_lifetime_epochs: u32,
    /// The most receipts that the bucket audits of one epoch are expected to open.
    pub audit_budget: u64,
    /// The length of the claim window.
    pub claim_window_epochs: u32,
    /// The length of the audit window.
    pub audit_window_epochs: u32,
    /// The number of leaves sampled from each claim.
    pub spot_check_count: u32,
    /// The share of a fragment's cost that its relay earns.
    pub payout_percent: u8,
    /// The units that an operator bonds for each relay.
    pub relay_bond: u64,
}

impl Parameters {
    /// Returns the default parameters for `calendar`.
    pub fn new(calendar: Calendar) -> Self {
        Self {
            calendar,
            coding: Coding { required_count: 3, fragment_count: 5 },
            preference_list_length: 14,
            group_count: 8192,
            receive_class_weight: 2,
            directory_interval_ms: (calendar.epoch_ms / 1440).clamp(1_000, 60_000),
            token_lifetime_epochs: 7,
            audit_budget: 1 << 21,
            claim_window_epochs: 2,
            audit_window_epochs: 2,
            spot_check_count: 32,
            payout_percent: 90,
            relay_bond: 100_000,
        }
    }

    /// Returns `directory_interval_ms` as a duration.
    pub fn directory_interval(&self) -> Duration {
        Duration::from_millis(self.directory_interval_ms)
    }
}

/// A member of the validator committee.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorEntry {
    /// The identity key.
    pub id: NodeId,
    /// The `host:port` of its ledger API.
    pub address: String,
    /// The `host:port` at which the other validators reach it.
    pub consensus_address: String,
}

/// Returns f, the most faulty validators that a committee of `validator_count` tolerates.
pub fn count_tolerated_faults(validator_count: usize) -> usize {
    validator_count.saturating_sub(1) / 3
}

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
