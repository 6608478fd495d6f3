//! Creates the data directories and the genesis of a whole network on one machine.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};

use anyhow::Context as _;
use futures::future::try_join_all;
use gullwing_protocol::genesis::{
    FoundingIssuer, FoundingRelay, Genesis, GenesisBalance, GenesisPlan, GroupKey, Parameters, ValidatorEntry,
    build_genesis,
};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::voucher::Voucher;
use gullwing_runtime::clock::Clock;
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::files::{
    NETWORK_FILE_NAME, WithPath as _, create_file, create_key_file, create_private_directory,
};
use gullwing_validator::ValidatorAddresses;
use serde::{Deserialize, Serialize};

use crate::ports::PortAllocator;

/// The default number of placement groups for each relay that a new network expects.
pub const GROUPS_PER_RELAY: u32 = 3;
/// The issuer publishes its later keys on the ledger.
const GENESIS_KEY_COUNT: u32 = 3;
const VOUCHER_TOKEN_COUNT: u64 = 1_000_000_000;
const ISSUER_BALANCE: u64 = 1_000_000_000_000;
const TREASURY_BALANCE: u64 = 1_000_000_000_000;

/// The kind of a server.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Forwards and stores fragments.
    Relay,
    /// Keeps the ledger.
    Validator,
    /// Signs tokens.
    Issuer,
}

impl Role {
    /// Returns the role's subcommand.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Relay => "relay",
            Self::Validator => "validator",
            Self::Issuer => "issuer",
        }
    }

    fn get_data_directory(self, network_directory: &Path, index: usize) -> PathBuf {
        network_directory.join(format!("{}-{index}", self.as_str()))
    }
}

/// One relay of a new network.
#[derive(Debug, Clone)]
pub struct RelayPlan {
    /// Its addresses.
    pub addresses: NodeAddresses,
    /// Relays with equal values share an operator.
    pub operator_index: usize,
    /// Whether it is in the genesis directory. Otherwise its bond is funded, and it registers when it starts.
    pub is_founder: bool,
}

/// The nodes and parameters of a new network.
#[derive(Debug, Clone)]
pub struct NetworkPlan {
    /// The genesis parameters.
    pub parameters: Parameters,
    /// The relays. Founders get their directory indexes in this order.
    pub relays: Vec<RelayPlan>,
    /// The committee.
    pub validators: Vec<ValidatorAddresses>,
    /// The one issuer.
    pub issuer: NodeAddresses,
    /// The number of tokens that the escrow of each genesis key covers.
    pub escrowed_token_count: u64,
}

/// An initialized node that is ready to run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ProvisionedNode {
    /// What it runs.
    pub role: Role,
    /// Its identity key.
    pub id: NodeId,
    /// Its data directory.
    #[serde(rename = "data_dir")]
    pub data_directory: PathBuf,
}

/// The result of [`provision_network`].
#[derive(Debug, Clone)]
pub struct ProvisionedNetwork {
    /// The content of every `network.toml`.
    pub genesis: Genesis,
    /// A voucher for any number of clients.
    pub voucher: Voucher,
    /// The relays, then the validators, then the issuer, in plan order.
    pub nodes: Vec<ProvisionedNode>,
}

/// Initializes each node of `plan` in a subdirectory of `directory`, runs the validators' key generation, and
/// writes `network.toml` to `directory` and to each node. The time of founding is read from `clock`.
pub async fn provision_network(
    directory: &Path,
    plan: &NetworkPlan,
    clock: &dyn Clock,
) -> anyhow::Result<ProvisionedNetwork> {
    let mut nodes = Vec::new();
    let (relays, bonds) = init_relays(directory, plan, &mut nodes)?;
    let (validators, group_key) = init_validators(directory, plan, &mut nodes).await?;
    let timestamp = clock.now();
    let issuer_directory = Role::Issuer.get_data_directory(directory, 0);
    let issuer = init_issuer(&issuer_directory, plan, plan.parameters.calendar.get_epoch(timestamp))?;
    nodes.push(ProvisionedNode { role: Role::Issuer, id: issuer.node.id, data_directory: issuer_directory.clone() });

    let mut genesis = build_genesis(GenesisPlan {
        parameters: plan.parameters.clone(),
        timestamp,
        group_key,
        validators,
        relays,
        issuers: vec![issuer],
        treasury: TREASURY_BALANCE,
    })?;
    genesis.balances.extend(bonds);
    let network_file = directory.join(NETWORK_FILE_NAME);
    create_file(&network_file, genesis.to_toml().as_bytes())?;
    for node in &nodes {
        std::fs::hard_link(&network_file, node.data_directory.join(NETWORK_FILE_NAME))
            .with_path(&node.data_directory)?;
    }
    let voucher = gullwing_issuer::create_voucher(&issuer_directory, VOUCHER_TOKEN_COUNT)?;
    Ok(ProvisionedNetwork { genesis, voucher, nodes })
}

/// Returns the founding relays, and the balances with which the operators of the others pay their bonds.
fn init_relays(
    directory: &Path,
    plan: &NetworkPlan,
    nodes: &mut Vec<ProvisionedNode>,
) -> anyhow::Result<(Vec<FoundingRelay>, Vec<GenesisBalance>)> {
    let key_directory = directory.join("operators");
    create_private_directory(&key_directory)?;
    let (mut founders, mut bonds) = (Vec::new(), BTreeMap::new());
    for (index, relay) in plan.relays.iter().enumerate() {
        let operator_key_file = key_directory.join(format!("{}.key", relay.operator_index));
        if !operator_key_file.exists() {
            create_key_file(&operator_key_file)?;
        }
        let data_directory = Role::Relay.get_data_directory(directory, index);
        let identity = gullwing_relay::init_relay(&data_directory, &relay.addresses, Some(&operator_key_file))?;
        nodes.push(ProvisionedNode { role: Role::Relay, id: identity.node.id, data_directory });
        if relay.is_founder {
            founders.push(FoundingRelay { node: identity.node, operator: identity.operator });
        } else {
            *bonds.entry(identity.operator).or_default() += plan.parameters.relay_bond;
        }
    }
    Ok((founders, bonds.into_iter().map(|(account, balance)| GenesisBalance { account, balance }).collect()))
}

async fn init_validators(
    directory: &Path,
    plan: &NetworkPlan,
    nodes: &mut Vec<ProvisionedNode>,
) -> anyhow::Result<(Vec<ValidatorEntry>, GroupKey)> {
    let (mut validators, mut data_directories) = (Vec::new(), Vec::new());
    for (index, addresses) in plan.validators.iter().enumerate() {
        let data_directory = Role::Validator.get_data_directory(directory, index);
        let validator = gullwing_validator::init_validator(&data_directory, addresses)?;
        nodes.push(ProvisionedNode { role: Role::Validator, id: validator.id, data_directory: data_directory.clone() });
        validators.push(validator);
        data_directories.push(data_directory);
    }
    // The planned addresses may belong to other machines, so the key generation uses loopback.
    let mut founders = validators.clone();
    let mut ports = PortAllocator::new(Ipv4Addr::LOCALHOST.into());
    for founder in &mut founders {
        founder.consensus_address = ports.allocate_address()?;
    }
    let generations = data_directories.iter().zip(&founders).map(|(data_directory, founder)| {
        gullwing_validator::run_key_generation(data_directory, Some(&founder.consensus_address), &founders)
    });
    let group_key = try_join_all(generations).await?.pop().context("the plan has no validators")?;
    Ok((validators, group_key))
}

fn init_issuer(data_directory: &Path, plan: &NetworkPlan, first_epoch: Epoch) -> anyhow::Result<FoundingIssuer> {
    let node = gullwing_issuer::init_issuer(data_directory, &plan.issuer)?;
    let keys = (0..GENESIS_KEY_COUNT)
        .map(|offset| gullwing_issuer::create_token_key(data_directory, first_epoch + offset))
        .collect::<Result<_, _>>()?;
    let key_escrow = plan.escrowed_token_count * u64::from(plan.parameters.coding.fragment_count);
    Ok(FoundingIssuer { node, keys, escrow: key_escrow * u64::from(GENESIS_KEY_COUNT), balance: ISSUER_BALANCE })
}
