//! Founds the network of a run, and packs each machine's part of it.

mod stored_messages;

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context as _;
use gullwing::provision::{NetworkPlan, ProvisionedNetwork, ProvisionedNode, RelayPlan, Role, provision_network};
use gullwing_ledger::membership::CommitteeChange;
use gullwing_protocol::time::Epoch;
use gullwing_runtime::config::NodeAddresses;
use gullwing_validator::{ValidatorAddresses, init_validator};

pub(crate) use self::stored_messages::StoredFragments;
use self::stored_messages::{add_past_keys, place_messages};
use crate::devices::NetworkAccess;
use crate::emulation::Emulator;
use crate::machine::{Assignment, NodeFiles, get_metrics_address};
use crate::node::validator_votes::write_changes;
use crate::plan::NodeRole;
use crate::time::Time;
use crate::timeline::Endpoint;
use crate::workload::{EventKind, VALIDATOR_COUNT};

fn build_network_plan(emulator: &Emulator, listen_ips: &[IpAddr], escrowed_token_count: u64) -> NetworkPlan {
    let (mut relays, mut validators, mut issuer) = (Vec::new(), Vec::new(), None);
    for (node_index, node) in emulator.layout.nodes.iter().enumerate() {
        let (host, listen_ip) = (&emulator.plan.hosts[node.machine_index], listen_ips[node.machine_index]);
        let addresses = NodeAddresses {
            listen: SocketAddr::new(listen_ip, node.port).to_string(),
            advertised: host.format_address(node.port),
            metrics: get_metrics_address(listen_ip, node).to_string(),
        };
        match node.role {
            NodeRole::Relay(instance) => relays.push(RelayPlan {
                addresses,
                operator_index: emulator.layout.get_operator_index(node_index),
                is_founder: instance.generation == 0,
            }),
            NodeRole::Validator(_) => validators.push(ValidatorAddresses {
                node: addresses,
                consensus_listen: SocketAddr::new(listen_ip, node.port + 1).to_string(),
                consensus_advertised: host.format_address(node.port + 1),
            }),
            NodeRole::Issuer => issuer = Some(addresses),
        }
    }
    let issuer = issuer.expect("every layout has an issuer");
    NetworkPlan { parameters: emulator.plan.build_parameters(), relays, validators, issuer, escrowed_token_count }
}

/// Initializes the validators that join later, and tells every validator's operator which founder each replaces.
fn add_replacement_validators(
    directory: &Path,
    network: &mut ProvisionedNetwork,
    replacements: &[ValidatorAddresses],
) -> anyhow::Result<()> {
    let mut changes = Vec::new();
    for (founder, addresses) in network.genesis.validators.iter().zip(replacements) {
        let data_directory = directory.join(format!("replacement-{}", changes.len()));
        let entry = init_validator(&data_directory, addresses)?;
        let issuer_index = network.nodes.len() - 1;
        network.nodes.insert(issuer_index, ProvisionedNode { role: Role::Validator, id: entry.id, data_directory });
        changes.push(CommitteeChange { removed: [founder.id].into(), added: vec![entry] });
    }
    let mut validators = network.nodes.iter().filter(|node| node.role == Role::Validator);
    validators.try_for_each(|validator| write_changes(&validator.data_directory, &changes))
}

/// Returns the assignment of each machine. `token_counts` has the tokens that setup will sign with each key.
pub(crate) async fn provision_machines(
    emulator: &Arc<Emulator>,
    listen_ips: &[IpAddr],
    token_counts: &BTreeMap<Epoch, usize>,
) -> anyhow::Result<Vec<Assignment>> {
    let directory = tempfile::tempdir()?;
    let mut network_plan =
        build_network_plan(emulator, listen_ips, token_counts.values().copied().max().unwrap_or(1) as u64);
    let replacements = network_plan.validators.split_off(VALIDATOR_COUNT as usize);
    let mut network =
        provision_network(directory.path(), &network_plan, &*emulator.build_clock(Endpoint::Service)).await?;
    add_replacement_validators(directory.path(), &mut network, &replacements)?;

    let issuer_directory = &network.nodes.last().context("the network has no issuer")?.data_directory;
    let mut token_keys = BTreeMap::new();
    for &epoch in token_counts.keys() {
        gullwing_issuer::create_token_key(issuer_directory, epoch)?;
        token_keys.insert(epoch, gullwing_issuer::load_token_signer(issuer_directory, epoch)?.to_pkcs8().to_vec());
    }
    let nodes = emulator.layout.nodes.iter().zip(&network.nodes);
    let relays = nodes.clone().filter_map(|(placement, node)| Some((node.id, placement.role.to_relay()?)));
    let relays: BTreeMap<_, _> = relays.collect();
    let mut stored_fragments = BTreeMap::new();
    if let message_count @ 1.. = emulator.plan.workload.stored_messages_per_group {
        let signers = add_past_keys(&mut network.genesis, issuer_directory)?;
        // The fragments of a relay that is down at t = 0 have been repaired.
        let has_departed =
            |relay| emulator.timeline.has_event(relay, &EventKind::DEPARTURES, &Time::ZERO.to_interval());
        let is_running = |id: &_| !has_departed(Endpoint::Relay(relays[id].index));
        stored_fragments = place_messages(&network.genesis, &signers, message_count, is_running)?;
    }
    let mut node_files = vec![Vec::new(); listen_ips.len()];
    for (placement, node) in nodes {
        node_files[placement.machine_index]
            .push(NodeFiles::read(&node.data_directory, stored_fragments.remove(&node.id))?);
    }
    let access = Arc::new(NetworkAccess { genesis: Arc::new(network.genesis), relays, token_keys });
    let assignments = node_files.into_iter().enumerate().map(|(machine_index, node_files)| Assignment {
        plan: emulator.plan.clone(),
        machine_index,
        listen_ip: listen_ips[machine_index],
        access: Arc::clone(&access),
        node_files,
    });
    Ok(assignments.collect())
}
