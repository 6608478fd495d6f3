//! Writes the host list of a run in which every machine has several operators and a share of the devices.

use anyhow::ensure;
use gullwing_protocol::directory::{
    NodeDescriptor, OnionKey, OperatorClass, RelayEntry, RelayIndex, RelaySalt, assign_operator,
};
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;

use super::RunPlan;
use super::hosts::parse_weight;
use super::layout::{MIN_OPERATOR_COUNT, divide_evenly};
use crate::agent::DEFAULT_PORT;
use crate::workload::{Workload, WorkloadSource};

const RELAYS_PER_OPERATOR: u32 = 3;
/// The ports of one agent, its relays and their replacements.
const PORTS_PER_AGENT: u32 = 100;

/// The arguments of `gullwing-bench print-hosts`.
#[derive(Debug, clap::Args)]
pub struct HostListOptions {
    #[command(flatten)]
    workload: WorkloadSource,
    /// The machine of the validators and the issuer.
    #[arg(long, value_name = "HOST")]
    services: String,
    /// The machines of the relays and devices, separated by commas. Each gets a share in proportion to its SPEED.
    #[arg(long, value_name = "HOST[:SPEED]", value_delimiter = ',', required = true, value_parser = parse_machine)]
    machines: Vec<(String, f64)>,
    /// Further machines that run only relays, so that they can be failed without losing devices.
    #[arg(long, value_name = "HOST[:SPEED]", value_delimiter = ',', value_parser = parse_machine)]
    relay_machines: Vec<(String, f64)>,
}

fn parse_machine(text: &str) -> anyhow::Result<(String, f64)> {
    let (name, speed) = text.rsplit_once(':').filter(|_| !text.ends_with(']')).unwrap_or((text, "1"));
    Ok((name.to_owned(), parse_weight(speed)?))
}

/// Returns the class that genesis gives to each of `operator_count` operators.
fn list_classes(workload: &Workload, operator_count: usize) -> Vec<OperatorClass> {
    let weight = RunPlan::new(workload.clone(), Vec::new()).build_parameters().receive_class_weight;
    let mut relays = Vec::new();
    let add_operator = |operator_index: usize| {
        let (class, guard_half) = assign_operator(&relays, weight);
        let mut operator = AccountId([0; _]);
        operator.0[..size_of::<usize>()].copy_from_slice(&operator_index.to_le_bytes());
        relays.extend(divide_evenly(workload.relay_count, operator_count, operator_index).map(|index| RelayEntry {
            index: RelayIndex(index),
            node: NodeDescriptor { id: NodeId([0; _]), onion_key: OnionKey([0; _]), address: String::new() },
            operator,
            class,
            guard_half,
            salt: RelaySalt([0; _]),
            updated_at: Timestamp(0),
            activity_changes: vec![Timestamp(0)],
        }));
        class
    };
    (0..operator_count).map(add_operator).collect()
}

/// Deals the operators out by class, because the receive class of one phase forwards every poll.
fn format_host_list(
    workload: &Workload,
    services: &str,
    device_machines: &[(String, f64)],
    relay_machines: &[(String, f64)],
) -> anyhow::Result<String> {
    let operator_count = (workload.relay_count / RELAYS_PER_OPERATOR) as usize;
    let min_relay_count = MIN_OPERATOR_COUNT * RELAYS_PER_OPERATOR as usize;
    ensure!(
        operator_count >= MIN_OPERATOR_COUNT,
        "relay_count is {}, expected at least {min_relay_count}",
        workload.relay_count
    );
    let machines = [device_machines, relay_machines].concat();
    ensure!(machines.iter().map(|(name, _)| name.as_str()).chain([services]).all_unique(), "a host is named twice");
    let classes = list_classes(workload, operator_count);
    let operator_indexes = (0..operator_count).sorted_by_key(|&index| (classes[index].direction, classes[index].phase));
    let (mut operator_counts, mut relay_lines) = (vec![0_u32; machines.len()], vec![String::new(); operator_count]);
    for index in operator_indexes {
        let loads = operator_counts.iter().zip(&machines).map(|(count, (_, speed))| (f64::from(*count) + 0.5) / speed);
        let machine_index = loads.position_min_by(f64::total_cmp).expect("--machines is required");
        operator_counts[machine_index] += 1;
        let port = u32::from(DEFAULT_PORT) + PORTS_PER_AGENT * operator_counts[machine_index];
        let OperatorClass { phase, direction } = classes[index];
        relay_lines[index] = format!("{}:{port} relays # {direction:?} {phase:?}\n", machines[machine_index].0);
    }
    let device_lines = device_machines.iter().map(|(name, speed)| format!("{name}:{DEFAULT_PORT} devices={speed}\n"));
    Ok(relay_lines.into_iter().chain(device_lines).chain([format!("{services}:{DEFAULT_PORT} services\n")]).collect())
}

/// Returns a host list with an agent for each operator, one for each machine's devices and one for the services.
pub fn build_host_list(options: &HostListOptions) -> anyhow::Result<String> {
    format_host_list(&options.workload.read()?, &options.services, &options.machines, &options.relay_machines)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::parse_hosts;

    #[test]
    fn gives_each_machine_four_operators_of_different_classes() {
        let machines: Vec<_> = (0..20).map(|index| (format!("host-{index}"), 1.0)).collect();
        let text =
            format_host_list(&Workload::parse_partial("relay_count = 240").unwrap(), "ledger", &machines, &[]).unwrap();
        let hosts = parse_hosts(&text).unwrap();
        assert!(hosts.len() == 101 && hosts.iter().map(|host| (&host.name, host.port)).all_unique());
        let operators = text.lines().filter_map(|line| Some((line.split_once(':')?.0, line.split_once('#')?.1)));
        assert!(operators.clone().all_unique());
        assert_eq!(operators.counts_by(|(machine, _)| machine).into_values().collect::<Vec<_>>(), [4; 20]);
    }

    #[test]
    fn divides_operators_and_devices_by_speed() {
        let [slow, fast, failing] = ["slow", "fast:2", "failing:0.5"].map(|text| parse_machine(text).unwrap());
        let workload = Workload::parse_partial("relay_count = 210").unwrap();
        let hosts = parse_hosts(&format_host_list(&workload, "ledger", &[slow, fast], &[failing]).unwrap()).unwrap();
        let shares = ["slow", "fast", "failing"].map(|name| {
            let agents = hosts.iter().filter(|host| host.name == name);
            (agents.clone().filter(|host| host.has_relays).count(), agents.map(|host| host.device_weight).sum::<f64>())
        });
        assert_eq!(shares, [(20, 1.0), (40, 2.0), (10, 0.0)]);
    }

    #[test]
    fn rejects_too_few_relays_and_a_repeated_host() {
        for (relay_count, services, expected) in [(71, "b", "at least 72"), (72, "a", "named twice")] {
            let workload = Workload::parse_partial(&format!("relay_count = {relay_count}")).unwrap();
            let error = format_host_list(&workload, services, &[("a".to_owned(), 1.0)], &[]).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
