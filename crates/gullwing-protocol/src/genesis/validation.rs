//! The conditions under which a genesis describes a working network.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::ops::RangeInclusive;

use super::{GENESIS_FORMAT_VERSION, Genesis, Parameters};
use crate::coding::{CodingError, validate_coding};
use crate::directory::Directory;
use crate::registry::{AddressError, MIN_CLASS_OPERATOR_COUNT, OperatorClass, validate_address};
use crate::signature::{AccountId, NodeId};
use crate::token::{IssuerKey, TokenVerifier};

const MAX_EPOCH_MS: u64 = 366 * 24 * 60 * 60 * 1000;
const MAX_PERIOD_EPOCHS: u64 = 64;

/// The reason that a genesis is unusable.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant and fields")]
pub enum GenesisError {
    #[error("invalid network file: {0}")]
    Syntax(#[from] toml::de::Error),
    #[error("the network file has format_version={0}, but this release reads only version {GENESIS_FORMAT_VERSION}")]
    UnsupportedFormat(u32),
    #[error("{name}={value} is out of range: expected {} to {}", range.start(), range.end())]
    OutOfRange { name: &'static str, value: u64, range: RangeInclusive<u64> },
    #[error(transparent)]
    Coding(#[from] CodingError),
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error("{name} {value} appears more than once")]
    Duplicate { name: &'static str, value: String },
    #[error("{0} must be in strictly ascending order")]
    Unsorted(&'static str),
    #[error("operator {0} has relays in more than one class or guard half")]
    MixedClasses(AccountId),
    #[error("relay {0} must be active from the directory's timestamp, with no other change")]
    InvalidActivity(NodeId),
    #[error(
        "class {:?}/{:?} has operator_count={operator_count}, expected at least {MIN_CLASS_OPERATOR_COUNT}: \
         a network needs 24 relay operators", class.phase, class.direction
    )]
    TooFewOperators { class: OperatorClass, operator_count: usize },
    #[error("issuer {0} needs at least one token key, and each must be a valid RSA-2048 key")]
    InvalidIssuerKeys(NodeId),
    #[error("the treasury, balances, bonds and escrow sum to more than {}", u64::MAX)]
    SupplyOverflow,
}

pub(super) fn validate_format_version(version: u32) -> Result<(), GenesisError> {
    if version == GENESIS_FORMAT_VERSION { Ok(()) } else { Err(GenesisError::UnsupportedFormat(version)) }
}

fn require_range(name: &'static str, value: impl Into<u64>, range: RangeInclusive<u64>) -> Result<(), GenesisError> {
    let value = value.into();
    if range.contains(&value) { Ok(()) } else { Err(GenesisError::OutOfRange { name, value, range }) }
}

fn require_distinct<T: Ord + Display>(
    name: &'static str,
    mut values: impl Iterator<Item = T>,
) -> Result<(), GenesisError> {
    let mut seen = BTreeSet::new();
    match values.find_map(|value| seen.replace(value)) {
        Some(value) => Err(GenesisError::Duplicate { name, value: value.to_string() }),
        None => Ok(()),
    }
}

fn require_ascending<T: Ord>(name: &'static str, values: impl Iterator<Item = T>) -> Result<(), GenesisError> {
    if values.is_sorted_by(|left, right| left < right) { Ok(()) } else { Err(GenesisError::Unsorted(name)) }
}

impl Parameters {
    /// Checks that every parameter is within its range.
    pub fn validate(&self) -> Result<(), GenesisError> {
        let calendar = &self.calendar;
        require_range("epoch_ms", calendar.epoch_ms, 1_000..=MAX_EPOCH_MS)?;
        require_range("grace_ms", calendar.grace_ms, 0..=calendar.epoch_ms / 2)?;
        require_range("retention_epochs", calendar.retention_epochs, 1..=MAX_PERIOD_EPOCHS)?;
        validate_coding(self.coding)?;
        require_range("preference_list_length", self.preference_list_length, self.coding.fragment_count.into()..=64)?;
        require_range("group_count", self.group_count, 1..=1 << 20)?;
        require_range("receive_class_weight", self.receive_class_weight, 1..=16)?;
        require_range("directory_interval_ms", self.directory_interval_ms, 1_000..=calendar.epoch_ms)?;
        require_range("token_lifetime_epochs", self.token_lifetime_epochs, 1..=MAX_PERIOD_EPOCHS)?;
        require_range("audit_budget", self.audit_budget, 1..=1 << 32)?;
        require_range("claim_window_epochs", self.claim_window_epochs, 1..=MAX_PERIOD_EPOCHS)?;
        require_range("audit_window_epochs", self.audit_window_epochs, 1..=MAX_PERIOD_EPOCHS)?;
        require_range("spot_check_count", self.spot_check_count, 1..=128)?;
        // At 100 percent, traffic to oneself would be free.
        require_range("payout_percent", self.payout_percent, 1..=99)
    }
}

impl Genesis {
    /// Checks everything that nodes and clients assume of a genesis.
    pub fn validate(&self) -> Result<(), GenesisError> {
        validate_format_version(self.format_version)?;
        self.parameters.validate()?;
        require_range("directory.version", self.directory.version, 0..=0)?;
        require_range("directory.history_start", self.directory.history_start.0, 0..=0)?;
        self.validate_nodes()?;
        validate_relays(&self.directory, &self.parameters)?;
        validate_issuers(&self.directory)?;
        require_distinct("account", self.balances.iter().map(|entry| entry.account))?;
        self.compute_supply().map(drop).ok_or(GenesisError::SupplyOverflow)
    }

    fn validate_nodes(&self) -> Result<(), GenesisError> {
        let relay_nodes = self.directory.relays.iter().map(|relay| &relay.node);
        let nodes = relay_nodes.chain(self.directory.issuers.iter().map(|issuer| &issuer.node));
        nodes.clone().try_for_each(|node| validate_address(&node.address))?;
        for validator in &self.validators {
            validate_address(&validator.address)?;
            validate_address(&validator.consensus_address)?;
        }
        require_distinct("node id", nodes.map(|node| node.id).chain(self.validators.iter().map(|entry| entry.id)))
    }
}

fn validate_relays(directory: &Directory, parameters: &Parameters) -> Result<(), GenesisError> {
    require_ascending("relay indexes", directory.relays.iter().map(|relay| relay.index))?;
    require_distinct("relay salt", directory.relays.iter().map(|relay| relay.salt))?;
    let (mut classes, mut halves) = (BTreeMap::new(), BTreeMap::new());
    for relay in &directory.relays {
        if relay.activity_changes != [directory.timestamp] || relay.updated_at != directory.timestamp {
            return Err(GenesisError::InvalidActivity(relay.node.id));
        }
        if *classes.entry(relay.operator).or_insert(relay.class) != relay.class
            || *halves.entry(relay.operator).or_insert(relay.guard_half) != relay.guard_half
        {
            return Err(GenesisError::MixedClasses(relay.operator));
        }
    }
    for class in OperatorClass::ALL {
        let operator_count = classes.values().filter(|other| **other == class).count();
        if operator_count < MIN_CLASS_OPERATOR_COUNT {
            return Err(GenesisError::TooFewOperators { class, operator_count });
        }
    }
    OperatorClass::ALL.iter().try_for_each(|class| {
        let storage_operator_count = classes.values().filter(|other| other.phase == class.phase).count();
        require_range("fragment_count", parameters.coding.fragment_count, 1..=storage_operator_count as u64)
    })
}

fn validate_issuers(directory: &Directory) -> Result<(), GenesisError> {
    require_ascending("issuer indexes", directory.issuers.iter().map(|issuer| issuer.index))?;
    for issuer in &directory.issuers {
        require_ascending("the epochs of an issuer's keys", issuer.keys.iter().map(|key| key.epoch))?;
        if issuer.keys.is_empty() || issuer.keys.iter().any(|key| TokenVerifier::new(key).is_err()) {
            return Err(GenesisError::InvalidIssuerKeys(issuer.node.id));
        }
    }
    require_distinct("issuer key", directory.issuers.iter().flat_map(|issuer| &issuer.keys).map(IssuerKey::compute_id))
}
