//! Writes the host list of a run in which every machine has several operators and a share of the devices.

use anyhow::ensure;
use gullwing_protocol::directory::{
    NodeDescriptor, OnionKey, OperatorClass, RelayEntry, RelayIndex, RelaySalt, assign_operator,
};
use gullwing_protocol::signature::{AccountId, NodeId};
use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;

use super::RunPlan;
use super::layout::{MIN_OPERATOR_COUNT, divide_evenly};
use crate::agent::DEFAULT_PORT;
use crate::workload::{Workload, WorkloadSource};

const RELAYS_PER_OPERATOR: u32 = 3;
/// The ports of one agent, its relays and their replacements.
const PORTS_PER_AGENT: usize = 100;

/// The arguments of `gullwing-bench print-hosts`.
#[derive(Debug, clap::Args)]
pub struct HostListOptions {
    #[command(flatten)]
    workload: WorkloadSource,
    /// The machine of the validators and the issuer.
    #[arg(long, value_name = "HOST")]
    services: String,
    /// The machines of the relays and devices, separated by commas.
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', required = true)]
    machines: Vec<String>,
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
fn format_host_list(workload: &Workload, services: &str, machines: &[String]) -> anyhow::Result<String> {
    let operator_count = (workload.relay_count / RELAYS_PER_OPERATOR) as usize;
    let min_relay_count = MIN_OPERATOR_COUNT * RELAYS_PER_OPERATOR as usize;
    ensure!(
        operator_count >= MIN_OPERATOR_COUNT,
        "relay_count is {}, expected at least {min_relay_count}",
        workload.relay_count
    );
    ensure!(machines.iter().map(String::as_str).chain([services]).all_unique(), "a host is named twice");
    let classes = list_classes(workload, operator_count);
    let operator_indexes = (0..operator_count).sorted_by_key(|&index| (classes[index].direction, classes[index].phase));
    let relay_lines = operator_indexes.enumerate().sorted_by_key(|&(_, index)| index).map(|(turn, index)| {
        let port = usize::from(DEFAULT_PORT) + PORTS_PER_AGENT * (1 + turn / machines.len());
        let OperatorClass { phase, direction } = classes[index];
        format!("{}:{port} relays # {direction:?} {phase:?}\n", machines[turn % machines.len()])
    });
    let device_lines = machines.iter().map(|machine| format!("{machine}:{DEFAULT_PORT} devices\n"));
    Ok(relay_lines.chain(device_lines).chain([format!("{services}:{DEFAULT_PORT} services\n")]).collect())
}

/// Returns a host list with an agent for each operator, one for each machine's devices and one for the services.
pub fn build_host_list(options: &HostListOptions) -> anyhow::Result<String> {
    format_host_list(&options.workload.read()?, &options.services, &options.machines)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::parse_hosts;

    #[test]
    fn gives_each_machine_four_operators_of_different_classes() {
        let machines: Vec<_> = (0..20).map(|index| format!("host-{index}")).collect();
        let text =
            format_host_list(&Workload::parse_partial("relay_count = 240").unwrap(), "ledger", &machines).unwrap();
        let hosts = parse_hosts(&text).unwrap();
        assert!(hosts.len() == 101 && hosts.iter().map(|host| (&host.name, host.port)).all_unique());
        let operators = text.lines().filter_map(|line| Some((line.split_once(':')?.0, line.split_once('#')?.1)));
        assert!(operators.clone().all_unique());
        assert_eq!(operators.counts_by(|(machine, _)| machine).into_values().collect::<Vec<_>>(), [4; 20]);
    }

    #[test]
    fn rejects_too_few_relays_and_a_repeated_host() {
        for (relay_count, services, expected) in [(71, "b", "at least 72"), (72, "a", "named twice")] {
            let workload = Workload::parse_partial(&format!("relay_count = {relay_count}")).unwrap();
            let error = format_host_list(&workload, services, &["a".to_owned()]).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
