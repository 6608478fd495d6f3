//! The `network` commands, with which founders on separate hosts agree on `network.toml`.

use std::path::PathBuf;

use gullwing_protocol::genesis::Parameters;
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::files::create_file;
use gullwing_validator::ValidatorError;
use serde::Serialize;
use serde_json::json;

use super::context::Context;
use super::ledger_recovery::{ApproveArguments, approve_recovery, create_recovery_key};
use crate::founding::{
    Committee, Descriptions, FoundingPlan, IssuerDescription, RelayDescription, ValidatorDescription, assemble_genesis,
    read_plan,
};
use crate::provision::GROUPS_PER_RELAY;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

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
    /// Create the offline key of one member of the recovery quorum, and print its public key
    CreateRecoveryKey {
        /// The file to create. If it exists, its public key is printed
        #[arg(value_name = "FILE")]
        key_path: PathBuf,
    },
    /// Show and approve a request to recover the ledger, as a member of the recovery quorum. It needs no connection
    ApproveRecovery(ApproveArguments),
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

pub(super) fn run_network_command(context: &Context, command: NetworkCommand) -> anyhow::Result<()> {
    match command {
        NetworkCommand::Plan { epoch_seconds, expected_relay_count } => {
            print_document(context, &build_default_plan(epoch_seconds, expected_relay_count)?)
        }
        NetworkCommand::Describe(command) => print_document(context, &describe_node(context, command)?),
        NetworkCommand::CreateRecoveryKey { key_path } => create_recovery_key(context, &key_path),
        NetworkCommand::ApproveRecovery(arguments) => approve_recovery(context, &arguments),
        NetworkCommand::Assemble { plan_path, output_path, description_paths } => {
            let genesis = assemble_genesis(&plan_path, &description_paths)?;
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
