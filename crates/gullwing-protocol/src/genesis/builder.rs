//! Construction of a genesis from its founding nodes.

use super::{GENESIS_FORMAT_VERSION, Genesis, GenesisBalance, GenesisError, GroupKey, Parameters, ValidatorEntry};
use crate::directory::Directory;
use crate::placement::derive_salt;
use crate::registry::{IssuerEntry, IssuerIndex, NodeDescriptor, RelayEntry, RelayIndex, assign_operator};
use crate::signature::AccountId;
use crate::time::Timestamp;
use crate::token::IssuerKey;

/// A relay that is active from genesis, with its bond paid.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FoundingRelay {
    /// Its keys and address.
    pub node: NodeDescriptor,
    /// Its operator.
    pub operator: AccountId,
}

/// An issuer that is admitted at genesis.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FoundingIssuer {
    /// Its keys and address.
    pub node: NodeDescriptor,
    /// Its first token keys, oldest first.
    pub keys: Vec<IssuerKey>,
    /// The units in escrow, which `keys` share equally.
    pub escrow: u64,
    /// The units in its account, for later escrow.
    pub balance: u64,
}

/// What the founders of a network agree on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GenesisPlan {
    /// The network's constants.
    pub parameters: Parameters,
    /// The time of founding.
    pub timestamp: Timestamp,
    /// The result of the validators' key generation.
    pub group_key: GroupKey,
    /// The committee.
    pub validators: Vec<ValidatorEntry>,
    /// The relays, in index order from 0.
    pub relays: Vec<FoundingRelay>,
    /// The issuers, in index order from 0.
    pub issuers: Vec<FoundingIssuer>,
    /// The treasury's units.
    pub treasury: u64,
}

/// Assigns classes and salts, and returns the validated genesis. The result depends only on `plan`.
///
/// No beacon exists yet, so the salts derive from the group key, which no relay operator chooses.
pub fn build_genesis(plan: GenesisPlan) -> Result<Genesis, GenesisError> {
    let GenesisPlan { parameters, timestamp, group_key, validators, treasury, .. } = plan;
    let mut directory = Directory { timestamp, ..Directory::default() };
    for (index, FoundingRelay { node, operator }) in (0..).map(RelayIndex).zip(plan.relays) {
        let (class, guard_half) = match directory.relays.iter().find(|relay| relay.operator == operator) {
            Some(relay) => (relay.class, relay.guard_half),
            None => assign_operator(&directory.relays, parameters.receive_class_weight),
        };
        let salt = derive_salt(&group_key.0, &node.id);
        let activity_changes = vec![timestamp];
        directory.relays.push(RelayEntry {
            index,
            node,
            operator,
            class,
            guard_half,
            salt,
            updated_at: timestamp,
            activity_changes,
        });
    }
    let mut balances = Vec::new();
    for (index, FoundingIssuer { node, keys, escrow, balance }) in (0..).map(IssuerIndex).zip(plan.issuers) {
        balances.push(GenesisBalance { account: AccountId(node.id.0), balance });
        directory.issuers.push(IssuerEntry { index, node, updated_at: timestamp, keys, escrow });
    }
    let format_version = GENESIS_FORMAT_VERSION;
    let genesis = Genesis { format_version, group_key, treasury, parameters, validators, balances, directory };
    genesis.validate()?;
    Ok(genesis)
}
