//! The files that founders exchange, and their assembly into a genesis.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::genesis::{
    FoundingIssuer, FoundingRelay, Genesis, GenesisPlan, GroupKey, Parameters, ValidatorEntry, build_genesis,
};
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::Timestamp;
use gullwing_protocol::token::IssuerKey;
use gullwing_runtime::config::check_advertised_address;
use gullwing_runtime::files::read_toml;
use serde::{Deserialize, Serialize};

const MIN_FAULT_TOLERANT_COMMITTEE_SIZE: usize = 4;

/// The founders' choices.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FoundingPlan {
    pub(crate) timestamp: Timestamp,
    pub(crate) treasury: u64,
    /// The units in each founding issuer's account.
    pub(crate) issuer_balance: u64,
    /// The units escrowed for each founding issuer's first keys.
    pub(crate) issuer_escrow: u64,
    pub(crate) parameters: Parameters,
}

/// The content of a description file. The concatenation of such files is one too.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(crate) struct Descriptions {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) validators: Vec<ValidatorDescription>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) relays: Vec<RelayDescription>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(crate) issuers: Vec<IssuerDescription>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ValidatorDescription {
    pub(crate) node: ValidatorEntry,
    pub(crate) committee: Option<Committee>,
}

/// A validator's result of the key generation.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Committee {
    pub(crate) group_key: GroupKey,
    pub(crate) members: Vec<NodeId>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RelayDescription {
    pub(crate) operator: AccountId,
    pub(crate) node: NodeDescriptor,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct IssuerDescription {
    pub(crate) keys: Vec<IssuerKey>,
    pub(crate) node: NodeDescriptor,
}

pub(crate) fn read_plan(path: &Path) -> anyhow::Result<FoundingPlan> {
    let plan: FoundingPlan = read_toml(path)?;
    plan.parameters.validate().with_context(|| path.display().to_string())?;
    Ok(plan)
}

/// Returns the nodes of all files, each role sorted by id.
pub(crate) fn read_descriptions(paths: &[PathBuf]) -> anyhow::Result<Descriptions> {
    let mut all = Descriptions::default();
    for path in paths {
        let Descriptions { validators, relays, issuers } = read_toml(path)?;
        ensure!(validators.len() + relays.len() + issuers.len() > 0, "{} describes no node", path.display());
        for validator in &validators {
            validator.node.validate().with_context(|| path.display().to_string())?;
        }
        for address in (validators.iter().flat_map(|item| [&item.node.address, &item.node.consensus_address]))
            .chain(relays.iter().map(|relay| &relay.node.address))
            .chain(issuers.iter().map(|issuer| &issuer.node.address))
        {
            check_advertised_address("address", address).with_context(|| path.display().to_string())?;
        }
        all.validators.extend(validators);
        all.relays.extend(relays);
        all.issuers.extend(issuers);
    }
    all.validators.sort_by_key(|validator| validator.node.id);
    all.relays.sort_by_key(|relay| relay.node.id);
    all.issuers.sort_by_key(|issuer| issuer.node.id);
    Ok(all)
}

/// Returns the validators of all files, sorted by id.
pub(crate) fn read_committee(paths: &[PathBuf]) -> anyhow::Result<Vec<ValidatorEntry>> {
    let members: Vec<_> = read_descriptions(paths)?.validators.into_iter().map(|member| member.node).collect();
    for pair in members.windows(2) {
        ensure!(pair[0].id != pair[1].id, "validator {} is described more than once", pair[0].id);
    }
    Ok(members)
}

/// Returns the group key, if `validators` are exactly the members of one key generation.
fn verify_committee(validators: &[ValidatorDescription]) -> anyhow::Result<GroupKey> {
    let mut group_key = None;
    for ValidatorDescription { node, committee } in validators {
        let id = node.id;
        let committee = committee.as_ref().with_context(|| {
            format!(
                "the description of validator {id} has no group key: describe it again after `validator generate-key`"
            )
        })?;
        ensure!(
            committee.members.iter().eq(validators.iter().map(|validator| &validator.node.id)),
            "the {} described validators are not the {} with which validator {id} generated its key",
            validators.len(),
            committee.members.len()
        );
        ensure!(
            *group_key.get_or_insert(committee.group_key) == committee.group_key,
            "validator {id} has another group key than the others: run `validator generate-key` again on all of them"
        );
    }
    group_key.context("the descriptions include no validator")
}

/// Returns the network that a founding plan and the descriptions of its nodes define.
pub fn assemble_genesis(plan_path: &Path, description_paths: &[PathBuf]) -> anyhow::Result<Genesis> {
    let plan = read_plan(plan_path)?;
    let Descriptions { validators, relays, issuers } = read_descriptions(description_paths)?;
    let group_key = verify_committee(&validators)?;
    if validators.len() < MIN_FAULT_TOLERANT_COMMITTEE_SIZE {
        tracing::warn!("a committee of fewer than {MIN_FAULT_TOLERANT_COMMITTEE_SIZE} validators tolerates no failure");
    }
    for IssuerDescription { keys, node } in &issuers {
        ensure!(!keys.is_empty(), "issuer {} has no token key: describe it again with --plan", node.id);
    }
    let (escrow, balance) = (plan.issuer_escrow, plan.issuer_balance);
    Ok(build_genesis(GenesisPlan {
        parameters: plan.parameters,
        timestamp: plan.timestamp,
        group_key,
        validators: validators.into_iter().map(|validator| validator.node).collect(),
        relays: relays
            .into_iter()
            .map(|RelayDescription { operator, node }| FoundingRelay { node, operator })
            .collect(),
        issuers: issuers
            .into_iter()
            .map(|IssuerDescription { keys, node }| FoundingIssuer { node, keys, escrow, balance })
            .collect(),
        treasury: plan.treasury,
    })?)
}
