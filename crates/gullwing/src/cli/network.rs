//! The `network` commands, with which founders on separate hosts agree on `network.toml`.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::genesis::{
    FoundingIssuer, FoundingRelay, Genesis, GenesisPlan, GroupKey, Parameters, ValidatorEntry, build_genesis,
};
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_protocol::token::IssuerKey;
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::files::{create_file, read_toml};
use gullwing_validator::ValidatorError;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::context::Context;
use crate::provision::GROUPS_PER_RELAY;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const MIN_FAULT_TOLERANT_COMMITTEE_SIZE: usize = 4;

#[derive(Debug, clap::Subcommand)]
pub(super) enum NetworkCommand {
    /// Print a founding plan with the default parameters and supply, for the founders to edit and share
    Plan {
        /// The length of an epoch
        #[arg(long, value_name = "S", default_value_t = 86_400)]
        epoch_seconds: u32,
        /// The number of relays that the network should grow to, which sets the number of placement groups
        #[arg(long = "expected-relays", value_name = "N", default_value_t = 100)]
        expected_relay_count: u16,
    },
    /// Print the public description of the node in the data directory
    #[command(subcommand)]
    Describe(DescribeCommand),
    /// Create network.toml. Every founder gets the same file from the same plan and descriptions, in any order
    Assemble {
        /// The founding plan
        #[arg(long = "plan", value_name = "FILE")]
        plan_path: PathBuf,
        /// The file to create
        #[arg(long = "output", value_name = "FILE", default_value = "network.toml")]
        output_path: PathBuf,
        /// The descriptions of all founding validators, relays and issuers
        #[arg(value_name = "DESCRIPTION", required = true)]
        description_paths: Vec<PathBuf>,
    },
}

#[derive(Debug, clap::Subcommand)]
pub(super) enum DescribeCommand {
    /// Describe a validator. After the key generation the description includes the group key
    Validator,
    /// Describe a relay and its operator
    Relay,
    /// Describe an issuer
    Issuer {
        /// For a founding issuer: also create and include its first token keys, for this plan's calendar
        #[arg(long = "plan", value_name = "FILE")]
        plan_path: Option<PathBuf>,
    },
}

/// The founders' choices.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FoundingPlan {
    timestamp: Timestamp,
    treasury: u64,
    /// The units in each founding issuer's account.
    issuer_balance: u64,
    /// The units escrowed for each founding issuer's first keys.
    issuer_escrow: u64,
    parameters: Parameters,
}

/// The content of a description file. The concatenation of such files is one too.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Descriptions {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) validators: Vec<ValidatorDescription>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    relays: Vec<RelayDescription>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) issuers: Vec<IssuerDescription>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ValidatorDescription {
    pub(super) node: ValidatorEntry,
    committee: Option<Committee>,
}

/// A validator's result of the key generation.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Committee {
    group_key: GroupKey,
    members: Vec<NodeId>,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RelayDescription {
    operator: AccountId,
    node: NodeDescriptor,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct IssuerDescription {
    keys: Vec<IssuerKey>,
    pub(super) node: NodeDescriptor,
}

pub(super) fn run_network_command(context: &Context, command: NetworkCommand) -> anyhow::Result<()> {
    match command {
        NetworkCommand::Plan { epoch_seconds, expected_relay_count } => {
            print_document(context, &build_default_plan(epoch_seconds, expected_relay_count)?)
        }
        NetworkCommand::Describe(command) => print_document(context, &describe_node(context, command)?),
        NetworkCommand::Assemble { plan_path, output_path, description_paths } => {
            let genesis = assemble_genesis(read_plan(&plan_path)?, read_descriptions(&description_paths)?)?;
            create_file(&output_path, genesis.to_toml().as_bytes())?;
            let network_id = genesis.compute_network_id();
            let text =
                format!("Created {}. Every founder must see this network id:\n{network_id}", output_path.display());
            Ok(context.output.print_record(&json!({"network_id": network_id}), text)?)
        }
    }
}

fn print_document(context: &Context, document: &impl Serialize) -> anyhow::Result<()> {
    Ok(context.output.print_record(document, toml::to_string(document)?)?)
}

fn build_default_plan(epoch_seconds: u32, expected_relay_count: u16) -> anyhow::Result<FoundingPlan> {
    let timestamp = SystemClock.now();
    let calendar = Calendar::new(Timestamp(timestamp.0 / DAY_MS * DAY_MS), u64::from(epoch_seconds) * 1000);
    let parameters =
        Parameters { group_count: GROUPS_PER_RELAY * u32::from(expected_relay_count), ..Parameters::new(calendar) };
    parameters.validate()?;
    Ok(FoundingPlan {
        timestamp,
        treasury: 10_u64.pow(15),
        issuer_balance: 10_u64.pow(12),
        issuer_escrow: 200_000,
        parameters,
    })
}

fn read_plan(path: &Path) -> anyhow::Result<FoundingPlan> {
    let plan: FoundingPlan = read_toml(path)?;
    plan.parameters.validate().with_context(|| path.display().to_string())?;
    Ok(plan)
}

fn describe_node(context: &Context, command: DescribeCommand) -> anyhow::Result<Descriptions> {
    let mut descriptions = Descriptions::default();
    match command {
        DescribeCommand::Validator => {
            let data_directory = &context.get_data_directory("validator")?;
            let node = gullwing_validator::describe_validator(data_directory)?;
            let committee = match gullwing_validator::read_group_key(data_directory) {
                Err(ValidatorError::MissingKeyShare(_)) => None,
                result => Some(result.map(|(group_key, members)| Committee { group_key, members })?),
            };
            descriptions.validators.push(ValidatorDescription { node, committee });
        }
        DescribeCommand::Relay => {
            let relay = gullwing_relay::describe_relay(&context.get_data_directory("relay")?)?;
            descriptions.relays.push(RelayDescription { operator: relay.operator, node: relay.node });
        }
        DescribeCommand::Issuer { plan_path } => {
            let data_directory = &context.get_data_directory("issuer")?;
            let node = gullwing_issuer::describe_issuer(data_directory)?;
            let mut keys = Vec::new();
            if let Some(path) = plan_path {
                let epoch = read_plan(&path)?.parameters.calendar.get_epoch(SystemClock.now());
                for epoch in [epoch, epoch + 1] {
                    keys.push(gullwing_issuer::create_token_key(data_directory, epoch)?);
                }
            }
            descriptions.issuers.push(IssuerDescription { keys, node });
        }
    }
    Ok(descriptions)
}

/// Returns the nodes of all files, each role sorted by id.
pub(super) fn read_descriptions(paths: &[PathBuf]) -> anyhow::Result<Descriptions> {
    let mut all = Descriptions::default();
    for path in paths {
        let Descriptions { validators, relays, issuers } = read_toml(path)?;
        ensure!(validators.len() + relays.len() + issuers.len() > 0, "{} describes no node", path.display());
        all.validators.extend(validators);
        all.relays.extend(relays);
        all.issuers.extend(issuers);
    }
    all.validators.sort_by_key(|validator| validator.node.id);
    all.relays.sort_by_key(|relay| relay.node.id);
    all.issuers.sort_by_key(|issuer| issuer.node.id);
    Ok(all)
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

fn assemble_genesis(plan: FoundingPlan, descriptions: Descriptions) -> anyhow::Result<Genesis> {
    let Descriptions { validators, relays, issuers } = descriptions;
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
