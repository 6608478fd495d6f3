//! The process of one relay, validator or issuer: the production node on an emulated host.

pub(crate) mod byzantine_responses;
pub(crate) mod dishonest_replication;
pub(crate) mod dishonest_store;
mod relay_faults;
pub(crate) mod validator_votes;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio_util::sync::CancellationToken;

use self::relay_faults::RelayFaults;
use crate::affinity::enter_partition;
use crate::channel::Channel;
use crate::emulation::Emulator;
use crate::plan::{NodeRole, RunPlan};

/// The agent's first message to a node. Each later one is an optional [`crate::emulation::Stages`].
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct NodeSetup {
    pub plan: RunPlan,
    /// The position in the layout's nodes.
    pub node_index: usize,
    /// The parent of the machine's data directories.
    pub run_directory: String,
    pub delay_line_address: Option<SocketAddr>,
}

/// Runs the node that the agent names, until the agent closes `channel`.
pub(crate) async fn run_node(mut channel: Channel) -> anyhow::Result<()> {
    let NodeSetup { plan, node_index, run_directory, delay_line_address } = channel.receive_message().await?;
    let emulator = Emulator::new(plan)?;
    delay_line_address.inspect(|&address| _ = emulator.delay_line_address.set(address));
    let role = emulator.layout.nodes[node_index].role;
    enter_partition(emulator.plan.relay_core_count, role.to_relay().is_some())?;
    let mut receive_stages = async || {
        let stages: Option<_> = channel.receive_message().await?;
        stages.into_iter().for_each(|stages| emulator.clock.set_stages(stages));
        anyhow::Ok(())
    };
    // A restarted node must not see the calendar of the setup stage.
    receive_stages().await?;
    tokio::select! {
        result = run_role(&emulator, role, Path::new(&run_directory)) => result,
        () = async { while receive_stages().await.is_ok() {} } => Ok(()),
    }
}

async fn run_role(emulator: &Arc<Emulator>, role: NodeRole, run_directory: &Path) -> anyhow::Result<()> {
    let data_directory = run_directory.join(role.format_name());
    let (host, shutdown) = (emulator.build_server_host(role.to_endpoint()), CancellationToken::new());
    match role {
        NodeRole::Relay(instance) => {
            let mut inputs = gullwing_relay::open_relay(&data_directory, host).await?;
            let faults = RelayFaults {
                emulator: Arc::clone(emulator),
                relay: instance.index,
                run_directory: run_directory.to_owned(),
            };
            inputs.disk = emulator.wrap_disk(role.to_endpoint(), inputs.disk);
            faults.wrap_forwarding(&mut inputs);
            faults.wrap_replication(&mut inputs);
            inputs.wrap_store = Box::new(|store| faults.wrap_store(store));
            gullwing_relay::run_node(inputs, shutdown).await?;
        }
        NodeRole::Validator(_) => {
            let votes = validator_votes::vote_for_changes(emulator, &data_directory, host.clone());
            tokio::try_join!(
                async { Ok(gullwing_validator::run_validator(&data_directory, host, shutdown).await?) },
                votes
            )?;
        }
        NodeRole::Issuer => gullwing_issuer::run_issuer(&data_directory, host, shutdown).await?,
    }
    Ok(())
}
