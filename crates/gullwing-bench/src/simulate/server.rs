//! The inputs of a relay or issuer on a simulated machine.

use std::sync::Arc;

use gullwing_issuer::{IssuerConfig, IssuerInputs};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::signature::SigningKey;
use gullwing_relay::RelayInputs;
use gullwing_relay::config::RelayConfig;
use gullwing_runtime::config::NodeAddresses;
use gullwing_runtime::memory_disk::MemoryDisk;
use gullwing_testnet::clock::MachineClock;
use gullwing_testnet::network::Machine;
use gullwing_transport::link::Network;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio_util::sync::CancellationToken;

use super::credentials::MemoryCredentials;
use super::keys::RelayKeys;

pub(crate) struct ServerEnvironment {
    pub machine: Machine,
    pub genesis: Arc<Genesis>,
    pub clock: Arc<MachineClock>,
    pub network: Arc<dyn Network>,
    pub disk: MemoryDisk,
    pub rng: StdRng,
}

impl ServerEnvironment {
    /// Returns the environment of one run of the server.
    fn fork_environment(&mut self) -> Self {
        Self {
            machine: self.machine,
            genesis: Arc::clone(&self.genesis),
            clock: Arc::clone(&self.clock),
            network: Arc::clone(&self.network),
            disk: self.disk.clone(),
            rng: StdRng::from_rng(&mut self.rng),
        }
    }

    pub(crate) fn build_relay_inputs(&mut self, keys: RelayKeys) -> RelayInputs {
        let Self { machine, genesis, clock, network, disk, rng } = self.fork_environment();
        RelayInputs {
            genesis,
            identity: keys.identity,
            operator_key: keys.operator,
            config: RelayConfig::new(NodeAddresses::from_address(&machine.get_address())),
            clock,
            network,
            disk: Arc::new(disk),
            is_forwarding: Arc::new(|| true),
            bootstrap_directory: None,
            wrap_store: Box::new(|store| store),
            run_replication: Box::new(|context| Box::pin(gullwing_relay::replication::run_replication(context))),
            rng,
            retirement: CancellationToken::new(),
            set_priority: Box::new(drop),
            sleep_thread: None,
            monitoring_listener: None,
            lock: None,
        }
    }

    pub(crate) fn build_issuer_inputs(
        &mut self,
        identity: SigningKey,
        credentials: Arc<MemoryCredentials>,
    ) -> IssuerInputs {
        let Self { machine, genesis, clock, network, disk, rng } = self.fork_environment();
        let config = IssuerConfig::new(NodeAddresses::from_address(&machine.get_address()));
        IssuerInputs {
            genesis,
            identity,
            config,
            clock,
            network,
            disk: Arc::new(disk),
            credentials,
            rng,
            monitoring_listener: None,
        }
    }
}
