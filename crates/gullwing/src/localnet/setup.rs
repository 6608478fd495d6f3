//! The options of a local network, and its creation.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::ensure;
use clap::value_parser;
use gullwing_protocol::genesis::{Genesis, Parameters};
use gullwing_protocol::time::{Calendar, Timestamp};
use gullwing_runtime::clock::{Clock as _, SystemClock};
use gullwing_runtime::files::{NETWORK_FILE_NAME, WithPath as _, create_file, read_genesis};
use gullwing_runtime::ports::reserve_addresses;

use super::{LocalNode, NODES_FILE_NAME, VOUCHER_FILE_NAME, read_nodes, write_nodes};
use crate::ports::PortAllocator;
use crate::provision::{GROUPS_PER_RELAY, NetworkPlan, RelayPlan, provision_network};

/// Twelve relays then store each epoch, so that all five holders of a message can be replaced.
const DEFAULT_RELAY_COUNT: u16 = 36;
const DEFAULT_EPOCH_SECONDS: u32 = 86_400;
const VALIDATOR_COUNT: usize = 4;
const ESCROWED_TOKEN_COUNT: u64 = 50_000;

/// The settings of a local network. They are fixed at its creation, so a later start must omit or repeat them.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct LocalNetworkOptions {
    /// The number of relays [default: 36]
    #[arg(long = "relays", value_name = "N", value_parser = value_parser!(u16).range(24..=5000))]
    pub relay_count: Option<u16>,
    /// The length of an epoch [default: 86400]
    #[arg(long, value_name = "S", value_parser = value_parser!(u32).range(2..))]
    pub epoch_seconds: Option<u32>,
    /// The number of fragments that rebuild a message [default: 3]
    #[arg(short = 'k', long = "required-fragments", value_name = "K")]
    pub required_count: Option<u8>,
    /// The number of relays that save a message [default: 5]
    #[arg(short = 'n', long = "fragments", value_name = "N")]
    pub fragment_count: Option<u8>,
    /// The loopback address on which the nodes listen [default: 127.0.0.1]
    #[arg(long, value_name = "IP")]
    pub host: Option<IpAddr>,
}

pub(super) async fn open_or_create_network(
    directory: &Path,
    options: &LocalNetworkOptions,
) -> anyhow::Result<Vec<LocalNode>> {
    if directory.join(NODES_FILE_NAME).exists() {
        let genesis = read_genesis(&directory.join(NETWORK_FILE_NAME))?;
        check_existing_network(directory, &genesis, options)?;
        reserve_addresses(&list_addresses(&genesis, &read_nodes(directory)?))?;
    } else {
        create_network(directory, options).await?;
    }
    read_nodes(directory)
}

fn list_addresses(genesis: &Genesis, nodes: &[LocalNode]) -> BTreeSet<SocketAddr> {
    let addresses = (genesis.directory.relays.iter().map(|relay| &*relay.node.address))
        .chain(genesis.directory.issuers.iter().map(|issuer| &*issuer.node.address))
        .chain(genesis.validators.iter().flat_map(|validator| [&*validator.address, &validator.consensus_address]))
        .chain(nodes.iter().filter_map(|node| node.metrics_url.split('/').nth(2)));
    addresses.filter_map(|address| address.parse().ok()).collect()
}

fn check_existing_network(directory: &Path, genesis: &Genesis, options: &LocalNetworkOptions) -> anyhow::Result<()> {
    let Parameters { calendar, coding, .. } = genesis.parameters;
    for (option, requested, actual) in [
        ("--relays", options.relay_count.map(u64::from), genesis.directory.relays.len() as u64),
        ("--epoch-seconds", options.epoch_seconds.map(u64::from), calendar.epoch_ms / 1000),
        ("--required-fragments", options.required_count.map(u64::from), coding.required_count.into()),
        ("--fragments", options.fragment_count.map(u64::from), coding.fragment_count.into()),
    ] {
        ensure!(
            requested.is_none_or(|requested| requested == actual),
            "the network in {} was created with {option} {actual}: omit the option, or use another --dir",
            directory.display()
        );
    }
    Ok(())
}

/// Provisions in a temporary subdirectory, so that a failure or an interruption leaves `directory` as it was.
async fn create_network(directory: &Path, options: &LocalNetworkOptions) -> anyhow::Result<()> {
    let plan = build_plan(options)?;
    let staging = tempfile::tempdir_in(directory).with_path(directory)?;
    let network = provision_network(staging.path(), &plan, &SystemClock).await?;
    create_file(&staging.path().join(VOUCHER_FILE_NAME), format!("{}\n", network.voucher).as_bytes())?;
    move_entries(staging.path(), directory)?;

    let metrics_addresses = (plan.relays.iter().map(|relay| &relay.addresses.metrics))
        .chain(plan.validators.iter().map(|validator| &validator.node.metrics))
        .chain([&plan.issuer.metrics]);
    let nodes = network.nodes.into_iter().zip(metrics_addresses).map(|(node, address)| LocalNode {
        node,
        pid: 0,
        argv: Vec::new(),
        metrics_url: format!("http://{address}/metrics"),
    });
    write_nodes(directory, &nodes.collect::<Vec<_>>())
}

fn move_entries(source: &Path, target: &Path) -> anyhow::Result<()> {
    let entries = source.read_dir().and_then(Iterator::collect::<Result<Vec<_>, _>>).with_path(source)?;
    let moves: Vec<_> = entries.iter().map(|entry| (entry.path(), target.join(entry.file_name()))).collect();
    for (_, path) in &moves {
        ensure!(!path.exists(), "{} exists and does not belong to a local network", path.display());
    }
    Ok(moves.iter().try_for_each(|(source, target)| std::fs::rename(source, target).with_path(target))?)
}

fn build_plan(options: &LocalNetworkOptions) -> anyhow::Result<NetworkPlan> {
    let host = options.host.unwrap_or(Ipv4Addr::LOCALHOST.into());
    ensure!(host.is_loopback(), "--host {host} is not a loopback address");
    let relay_count = options.relay_count.unwrap_or(DEFAULT_RELAY_COUNT);
    let epoch_ms = u64::from(options.epoch_seconds.unwrap_or(DEFAULT_EPOCH_SECONDS)) * 1000;
    let origin = Timestamp(SystemClock.now().0 / epoch_ms * epoch_ms);
    let mut parameters = Parameters::new(Calendar::new(origin, epoch_ms));
    parameters.group_count = GROUPS_PER_RELAY * u32::from(relay_count);
    let coding = &mut parameters.coding;
    coding.required_count = options.required_count.unwrap_or(coding.required_count);
    coding.fragment_count = options.fragment_count.unwrap_or(coding.fragment_count);

    let ports = &mut PortAllocator::new(host);
    let relays = (0..relay_count.into())
        .map(|operator_index| {
            Ok(RelayPlan { addresses: ports.allocate_node_addresses()?, operator_index, is_founder: true })
        })
        .collect::<anyhow::Result<_>>()?;
    let validators =
        (0..VALIDATOR_COUNT).map(|_| ports.allocate_validator_addresses()).collect::<anyhow::Result<_>>()?;
    Ok(NetworkPlan {
        parameters,
        relays,
        validators,
        issuer: ports.allocate_node_addresses()?,
        escrowed_token_count: ESCROWED_TOKEN_COUNT,
    })
}
