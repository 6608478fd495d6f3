//! The assignment of nodes, ports and devices to machines.

use std::ops::Range;

use anyhow::{Context as _, ensure};

use super::{HostEntry, RunPlan};
use crate::timeline::{Endpoint, RelayInstance, Timeline};
use crate::workload::VALIDATOR_COUNT;

/// Genesis needs this many operators. With fewer relay machines, each relay is its own operator.
pub(super) const MIN_OPERATOR_COUNT: usize = 24;

/// What a node process runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum NodeRole {
    /// A founding or replacement relay.
    Relay(RelayInstance),
    /// The validator with this index. Validator i + `VALIDATOR_COUNT` replaces validator i.
    Validator(u32),
    /// The issuer.
    Issuer,
}

impl NodeRole {
    /// Returns the node's endpoint in the fault timeline.
    pub(crate) fn to_endpoint(self) -> Endpoint {
        self.to_relay().map_or(Endpoint::Service, |instance| Endpoint::Relay(instance.index))
    }

    /// Returns the relay, if the node is one.
    pub(crate) fn to_relay(self) -> Option<RelayInstance> {
        if let Self::Relay(instance) = self { Some(instance) } else { None }
    }

    /// Returns whether the genesis lists the node.
    pub(crate) fn is_founder(self) -> bool {
        match self {
            Self::Relay(instance) => instance.generation == 0,
            Self::Validator(index) => index < VALIDATOR_COUNT,
            Self::Issuer => true,
        }
    }

    /// Returns the name of the node's data directory, which also prefixes its log.
    pub(crate) fn format_name(self) -> String {
        match self {
            Self::Relay(RelayInstance { index, generation }) => format!("relay-{index}.{generation}"),
            Self::Validator(index) => format!("validator-{index}"),
            Self::Issuer => "issuer".to_owned(),
        }
    }
}

/// Where a node runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct NodePlacement {
    /// What it runs.
    pub role: NodeRole,
    /// Its position in the host list.
    pub machine_index: usize,
    /// The port of its links. A validator's consensus uses the next one.
    pub port: u16,
    /// The port of its monitoring endpoint.
    pub metrics_port: u16,
}

/// The consecutive workload indexes of one machine.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct MachineShare {
    /// Its relays.
    pub relays: Range<u32>,
    /// Its devices.
    pub devices: Range<u32>,
}

/// Every node and machine of a run.
#[derive(Debug, Clone)]
pub(crate) struct Layout {
    /// The relays with their replacements, then the validators, then the issuer.
    pub nodes: Vec<NodePlacement>,
    /// In the order of the host list.
    pub machines: Vec<MachineShare>,
    has_shared_operators: bool,
}

impl Layout {
    /// Divides the nodes and devices of `plan` among the hosts that have the respective role.
    pub(crate) fn new(plan: &RunPlan, timeline: &Timeline) -> anyhow::Result<Self> {
        let hosts = &plan.hosts;
        let relay_machines = select_machines(hosts, "relays", |host| host.has_relays)?;
        select_machines(hosts, "devices", |host| host.device_weight > 0.0)?;
        let mut weight_sums = vec![0.0];
        hosts.iter().for_each(|host| weight_sums.push(weight_sums[weight_sums.len() - 1] + host.device_weight));
        let get_device_bound = |index: usize| {
            (weight_sums[index] / weight_sums[hosts.len()] * f64::from(plan.workload.device_count)) as u32
        };
        let service_machines = select_machines(hosts, "services", |host| host.has_services)?;
        let build_share = |machine_index| MachineShare {
            relays: divide_range(plan.workload.relay_count, &relay_machines, machine_index),
            devices: get_device_bound(machine_index)..get_device_bound(machine_index + 1),
        };
        let machines: Vec<MachineShare> = (0..hosts.len()).map(build_share).collect();

        let mut roles = Vec::new();
        for (machine_index, share) in machines.iter().enumerate() {
            for index in share.relays.clone() {
                let instances =
                    (0..=timeline.count_replacements(index)).map(|generation| RelayInstance { index, generation });
                roles.extend(instances.map(|instance| (NodeRole::Relay(instance), machine_index)));
            }
        }
        let validator_count = VALIDATOR_COUNT + timeline.list_validator_replacements().len() as u32;
        let services = (0..validator_count).map(NodeRole::Validator).chain([NodeRole::Issuer]);
        roles.extend(services.zip(service_machines.into_iter().cycle()));

        let has_shared_operators = relay_machines.len() >= MIN_OPERATOR_COUNT;
        Ok(Self { nodes: assign_ports(hosts, roles)?, machines, has_shared_operators })
    }

    /// Returns a number that two relays share if and only if they share an operator.
    pub(crate) fn get_operator_index(&self, node_index: usize) -> usize {
        let node = &self.nodes[node_index];
        let is_founder = node.role.to_relay().is_some_and(|instance| instance.generation == 0);
        if self.has_shared_operators && is_founder { node.machine_index } else { self.machines.len() + node_index }
    }

    /// Returns the nodes of one machine with their indexes in `nodes`.
    pub(crate) fn list_nodes(&self, machine_index: usize) -> impl Iterator<Item = (usize, NodePlacement)> {
        self.nodes.iter().copied().enumerate().filter(move |(_, node)| node.machine_index == machine_index)
    }
}

fn select_machines(hosts: &[HostEntry], role: &str, has_role: fn(&HostEntry) -> bool) -> anyhow::Result<Vec<usize>> {
    let machine_indexes: Vec<usize> = (0..hosts.len()).filter(|index| has_role(&hosts[*index])).collect();
    ensure!(!machine_indexes.is_empty(), "no line of the host list has the role {role}");
    Ok(machine_indexes)
}

/// Returns the part with `part_index` of `part_count` consecutive parts of `0..count`.
pub(super) fn divide_evenly(count: u32, part_count: usize, part_index: usize) -> Range<u32> {
    let get_bound = |index: usize| (count as usize * index / part_count) as u32;
    get_bound(part_index)..get_bound(part_index + 1)
}

fn divide_range(count: u32, machine_indexes: &[usize], machine_index: usize) -> Range<u32> {
    machine_indexes
        .binary_search(&machine_index)
        .map_or(0..0, |index| divide_evenly(count, machine_indexes.len(), index))
}

fn assign_ports(hosts: &[HostEntry], roles: Vec<(NodeRole, usize)>) -> anyhow::Result<Vec<NodePlacement>> {
    let mut last_ports: Vec<u16> = hosts.iter().map(|host| host.port).collect();
    let place_node = |(role, machine_index): (NodeRole, usize)| {
        let last_port = last_ports[machine_index];
        let port_count = if matches!(role, NodeRole::Validator(_)) { 3 } else { 2 };
        let metrics_port = last_port
            .checked_add(port_count)
            .with_context(|| format!("the nodes of host {} need ports above 65535", hosts[machine_index].name))?;
        last_ports[machine_index] = metrics_port;
        Ok(NodePlacement { role, machine_index, port: last_port + 1, metrics_port })
    };
    roles.into_iter().map(place_node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::parse_hosts;
    use crate::workload::Workload;

    fn build_layout(workload_text: &str, hosts_text: &str) -> anyhow::Result<Layout> {
        let plan = RunPlan::new(Workload::parse_partial(workload_text)?, parse_hosts(hosts_text)?);
        Layout::new(&plan, &Timeline::new(&plan.workload))
    }

    #[test]
    fn shares_an_operator_among_the_founders_of_a_machine() {
        let workload_text = "relay_count = 72\nevent = [{kind = 'destroy', relay_range = [1, 2]}]";
        let layout = build_layout(workload_text, &"host:100\n".repeat(24)).unwrap();
        assert_eq!([0, 1, 2, 3, 4].map(|index| layout.get_operator_index(index)), [0, 0, 26, 0, 1]);
        assert_eq!(layout.list_nodes(0).map(|(_, node)| node.port).collect::<Vec<_>>(), [101, 103, 105, 107, 109]);
    }

    #[test]
    fn follows_the_roles_of_the_host_list() {
        let layout = build_layout("", "a:1 services # comment\n\nb:1 relays devices\nc:1 devices=3").unwrap();
        let shares: Vec<_> =
            layout.machines.iter().map(|share| (share.relays.clone(), share.devices.clone())).collect();
        assert_eq!(shares, [(0..0, 0..0), (0..100, 0..25), (0..0, 25..100)]);
        assert_eq!(layout.list_nodes(0).count(), 5);
    }

    #[test]
    fn rejects_an_unusable_host_list() {
        for (text, expected) in [
            ("a", "HOST:PORT"),
            ("a:1 relay", "unknown role"),
            ("a:1 relays", "role devices"),
            ("a:1 devices=0", "weight"),
            ("a:65500", "65535"),
        ] {
            let error = format!("{:#}", build_layout("", text).unwrap_err());
            assert!(error.contains(expected), "{text}: {error}");
        }
    }
}
