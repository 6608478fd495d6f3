//! Production relays, clients, an issuer and a validator on simulated machines.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use gullwing_client::store::MemoryStore;
use gullwing_client::{Client, ContactLink, DirectoryCache, Environment, Event, RoutingOptions};
use gullwing_ledger::executor::SerialExecutor;
use gullwing_ledger::transaction::{Action, Decision, Proposal, Transaction};
use gullwing_protocol::genesis::{Genesis, Parameters};
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::Phase;
use gullwing_protocol::voucher::Voucher;
use gullwing_relay::RelayError;
use gullwing_relay::replication::{ReplicationContext, run_replication};
use gullwing_relay::store::{Store, StoreError};
use gullwing_runtime::memory_disk::MemoryDisk;
use gullwing_testnet::clock::{MachineClock, WorldClock};
use gullwing_testnet::network::{Machine, Packet, Route, SimulatedNetwork, Transit};
use gullwing_transport::ledger_client::LedgerClient;
use gullwing_transport::link::Network;
use gullwing_validator::{ProbeInputs, Sequencer, ServiceInputs};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::runtime::{Builder, RngSeed, UnhandledPanic};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::credentials::MemoryCredentials;
use super::keys::{RelayKeys, WorldKeys};
use super::logging;
use super::server::ServerEnvironment;

pub(super) const SYNC_LATENCY: Duration = Duration::from_millis(5);
const RESTART_DELAY: Duration = Duration::from_millis(500);
const GRANT_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Runs `future` on paused time with a seeded scheduler. A panic in any task propagates to the caller.
pub fn run_simulation<T>(seed: u64, future: impl Future<Output = T>) -> T {
    logging::track_machines(&mut Builder::new_current_thread())
        .enable_time()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .unhandled_panic(UnhandledPanic::ShutdownRuntime)
        .build()
        .expect("a runtime without I/O needs no resources")
        .block_on(async {
            let _subscriber = logging::install_subscriber();
            future.await
        })
}

/// The size and constants of a [`World`].
#[derive(Debug, Clone)]
pub struct WorldPlan {
    /// Determines every key and every node's randomness.
    pub seed: u64,
    /// The genesis parameters. The world starts at the calendar's origin.
    pub parameters: Parameters,
    /// The number of relay machines.
    pub relay_count: u32,
    /// How many of them, at the end, belong to the operator of an earlier one. Each other has its own operator.
    pub sibling_count: u32,
    /// The number of devices.
    pub client_count: u32,
    /// The round trip between a device and a server.
    pub device_rtt: Duration,
    /// The round trip between two servers.
    pub relay_rtt: Duration,
    /// Whether the send classes are divided. Otherwise every operator is in one half, which all clients must use.
    pub has_guard_halves: bool,
    /// The clients' routing policy.
    pub routing_options: RoutingOptions,
}

impl WorldPlan {
    /// Returns a plan with the workloads' default round trips and the default routing policy.
    pub fn new(seed: u64, parameters: Parameters, relay_count: u32, client_count: u32) -> Self {
        let (device_rtt, relay_rtt) = (Duration::from_millis(150), Duration::from_millis(50));
        Self {
            seed,
            parameters,
            relay_count,
            sibling_count: 0,
            client_count,
            device_rtt,
            relay_rtt,
            has_guard_halves: true,
            routing_options: RoutingOptions::default(),
        }
    }
}

/// Decorates the store of the relay with the given index.
pub type StoreHook = Arc<dyn Fn(u32, Arc<dyn Store>) -> Arc<dyn Store> + Send + Sync>;
/// Runs the replication task of the relay with the given index.
pub type ReplicationHook = Arc<dyn Fn(u32, ReplicationContext) -> BoxFuture<'static, ()> + Send + Sync>;
/// Receives each event of the client with the given index.
pub type EventHook = Arc<dyn Fn(u32, Event) + Send + Sync>;
/// Each machine's current disk. A change takes effect at the machine's next start.
pub type Disks = Arc<Mutex<BTreeMap<Machine, MemoryDisk>>>;

/// The storage of one machine.
pub struct Backup {
    disk: MemoryDisk,
    client_store: MemoryStore,
}

impl Default for Backup {
    fn default() -> Self {
        Self { disk: create_disk(), client_store: MemoryStore::default() }
    }
}

struct Host {
    clock: Arc<MachineClock>,
    tasks: JoinSet<()>,
    client: Option<Client>,
    client_store: Arc<MemoryStore>,
    retirement: CancellationToken,
}

/// A whole network inside [`run_simulation`]. Dropping it stops every node.
pub struct World {
    /// The founding document.
    pub genesis: Arc<Genesis>,
    /// Every private key.
    pub keys: WorldKeys,
    /// The links. The first tap applies the plan's round trips.
    pub network: Arc<SimulatedNetwork>,
    /// The true calendar.
    pub clock: Arc<WorldClock>,
    /// The servers' disks.
    pub disks: Disks,
    /// A connection to the validator from [`Machine::Observer`].
    pub ledger: LedgerClient,
    /// Applied at each start of a relay.
    pub store_hook: StoreHook,
    /// Called at each start of a relay.
    pub replication_hook: ReplicationHook,
    /// Installed at each start of a client.
    pub event_hook: EventHook,
    routing_options: RoutingOptions,
    hosts: BTreeMap<Machine, Host>,
    /// Also carries the validator's probes, as a proxy would.
    observer_network: Arc<dyn Network>,
    sequencer: Sequencer,
    credentials: Arc<MemoryCredentials>,
    directory_cache: Arc<DirectoryCache>,
    node_failures: Arc<Mutex<Vec<String>>>,
    rng: StdRng,
}

/// Returns an empty disk.
pub fn create_disk() -> MemoryDisk {
    let disk = MemoryDisk::default();
    disk.set_sync_latency(SYNC_LATENCY);
    disk
}

/// Returns the disk with which `machine` is initialized.
fn create_first_disk(machine: Machine) -> MemoryDisk {
    let disk = create_disk();
    if matches!(machine, Machine::Relay(_)) {
        gullwing_relay::store::mark_first_store(&disk).expect("a new disk has no fault");
    }
    disk
}

impl World {
    /// Creates a world whose machines are all off.
    pub fn new(plan: &WorldPlan) -> anyhow::Result<Self> {
        let mut rng = StdRng::seed_from_u64(plan.seed);
        let mut keys = WorldKeys::generate(plan.relay_count, plan.client_count, &mut rng);
        for index in plan.relay_count - plan.sibling_count..plan.relay_count {
            // Founding relays keep cycling through the phases.
            let first_index = index % (2 * Phase::COUNT);
            keys.relays[index as usize].operator = keys.relays[first_index as usize].operator.clone();
        }
        let mut genesis = keys.build_genesis(plan.parameters.clone())?;
        genesis.directory.relays.iter_mut().for_each(|relay| relay.guard_half.0 &= plan.has_guard_halves);
        let genesis = Arc::new(genesis);
        let clock = Arc::new(WorldClock::new(genesis.directory.timestamp));
        let network = Arc::new(SimulatedNetwork::default());
        let WorldPlan { device_rtt, relay_rtt, .. } = *plan;
        network.add_tap(move |route: Route, packet: Packet<'_>, transit: &mut Transit| {
            if matches!(packet, Packet::SessionFrame(_)) {
                return;
            }
            let has_device = [route.source, route.destination].iter().any(|end| matches!(end, Machine::Client(_)));
            transit.delay += if has_device { device_rtt } else { relay_rtt } / 2;
        });
        let observer_network = network.start_machine(Machine::Observer, None);
        let create_host = || Host {
            clock: Arc::new(MachineClock::new(Arc::clone(&clock))),
            tasks: JoinSet::new(),
            client: None,
            client_store: Arc::default(),
            retirement: CancellationToken::new(),
        };
        Ok(Self {
            hosts: keys.list_machines().map(|machine| (machine, create_host())).collect(),
            disks: Arc::new(Mutex::new(
                keys.list_machines().map(|machine| (machine, create_first_disk(machine))).collect(),
            )),
            ledger: LedgerClient::new(
                Arc::clone(&genesis),
                Arc::clone(&observer_network),
                Arc::new(MachineClock::new(Arc::clone(&clock))),
                &mut rng,
            ),
            observer_network,
            store_hook: Arc::new(|_, store| store),
            replication_hook: Arc::new(|_, context| Box::pin(run_replication(context))),
            event_hook: Arc::new(|_, _| {}),
            routing_options: plan.routing_options.clone(),
            sequencer: Sequencer::new(keys.group_key.clone()),
            credentials: Arc::new(MemoryCredentials::new(&genesis)),
            directory_cache: DirectoryCache::new(Arc::clone(&genesis)),
            node_failures: Arc::default(),
            genesis,
            keys,
            network,
            clock,
            rng,
        })
    }

    fn get_host(&mut self, machine: Machine) -> &mut Host {
        self.hosts.get_mut(&machine).unwrap_or_else(|| panic!("the world has no {machine}"))
    }

    /// Returns a generator that the world's seed determines.
    pub fn fork_rng(&mut self) -> StdRng {
        StdRng::from_rng(&mut self.rng)
    }

    /// Returns the calendar clock of `machine`.
    pub fn get_clock(&self, machine: Machine) -> Arc<MachineClock> {
        Arc::clone(&self.hosts[&machine].clock)
    }

    /// Returns the current disk of `machine`.
    pub fn get_disk(&self, machine: Machine) -> MemoryDisk {
        self.disks.lock()[&machine].clone()
    }

    /// Returns the client of a running device. Use it only in [`Self::spawn_task`], so that a crash stops it.
    pub fn get_client(&self, index: u32) -> Option<Client> {
        self.hosts[&Machine::Client(index)].client.clone()
    }

    /// Returns a copy of what is durable on `machine`.
    pub fn take_backup(&self, machine: Machine, rng: &mut StdRng) -> Backup {
        let disk = self.get_disk(machine).copy_after_power_loss(rng);
        Backup { disk, client_store: MemoryStore::clone(&self.hosts[&machine].client_store) }
    }

    /// Replaces the storage of a stopped `machine`.
    pub fn restore_backup(&mut self, machine: Machine, backup: Backup) {
        self.disks.lock().insert(machine, backup.disk);
        self.get_host(machine).client_store = Arc::new(backup.client_store);
    }

    /// Returns the link of a device's first mailbox.
    pub fn get_link(&self, index: u32) -> ContactLink {
        ContactLink::from_mailbox(self.keys.mailboxes[index as usize].keys())
    }

    /// Returns a description of each node that failed to start, or stopped by itself.
    pub fn list_node_failures(&self) -> Vec<String> {
        self.node_failures.lock().clone()
    }

    /// Creates a voucher for `token_count` tokens.
    pub fn create_voucher(&mut self, token_count: u64) -> Voucher {
        self.credentials.create_voucher(&self.genesis, token_count, &mut self.rng)
    }

    /// Runs `task` until it ends or `machine` crashes.
    pub fn spawn_task(&mut self, machine: Machine, task: impl Future<Output = ()> + Send + 'static) {
        let tasks = &mut self.get_host(machine).tasks;
        while tasks.try_join_next().is_some() {}
        logging::attribute_tasks(machine, || drop(tasks.spawn(task)));
    }

    /// Cuts the power of `machine`. A server loses a random part of its unsynchronized writes.
    pub fn crash_machine(&mut self, machine: Machine) {
        self.network.stop_machine(machine);
        let disk = self.get_disk(machine).copy_after_power_loss(&mut self.rng);
        self.disks.lock().insert(machine, disk);
        let host = self.get_host(machine);
        (host.tasks, host.client) = (JoinSet::new(), None);
    }

    /// Gives a stopped relay machine an empty disk, a new identity and a new operator, and grants its bond.
    pub fn replace_relay(&mut self, index: u32) {
        let keys = RelayKeys::generate(&mut self.rng);
        let decision = Decision::Grant {
            account: AccountId(keys.operator.public_key()),
            amount: self.genesis.parameters.relay_bond,
        };
        let vote = Action::Vote(Proposal { nonce: self.rng.random(), decision });
        let (ledger, transaction) =
            (self.ledger.clone(), Transaction::sign(vote, &self.keys.validator, self.ledger.network_id()));
        self.keys.relays[index as usize] = keys;
        self.get_host(Machine::Relay(index)).retirement = CancellationToken::new();
        self.disks.lock().insert(Machine::Relay(index), create_first_disk(Machine::Relay(index)));
        self.spawn_task(Machine::Observer, async move {
            while ledger.submit_transaction(&transaction).await.is_err() {
                tokio::time::sleep(GRANT_RETRY_DELAY).await;
            }
        });
    }

    /// Orders a relay to retire, now or at its next start. After its exit, its operator claims its receipts.
    pub fn retire_relay(&mut self, index: u32) {
        self.get_host(Machine::Relay(index)).retirement.cancel();
    }

    /// Starts every machine.
    pub fn start_all_machines(&mut self) {
        self.keys.list_machines().for_each(|machine| self.start_machine(machine));
    }

    /// Starts the node of a machine that is off.
    pub fn start_machine(&mut self, machine: Machine) {
        let connect = || self.network.start_machine(machine, self.keys.get_identity(machine));
        match machine {
            Machine::Relay(index) => self.start_relay(index, connect()),
            Machine::Client(index) => self.start_client(index, connect()),
            Machine::Issuer => self.start_issuer(connect()),
            Machine::Validator => self.start_validator(connect()),
            Machine::Observer => {}
        }
    }

    fn spawn_server<E: Display>(
        &mut self,
        machine: Machine,
        server: impl Future<Output = Result<(), E>> + Send + 'static,
    ) {
        let failures = Arc::clone(&self.node_failures);
        self.spawn_task(machine, async move {
            let reason = server.await.map_or_else(|error| error.to_string(), |()| "no error".to_owned());
            failures.lock().push(format!("{machine} stopped: {reason}"));
        });
    }

    fn create_environment(&mut self, machine: Machine, network: Arc<dyn Network>) -> ServerEnvironment {
        let (genesis, clock, disk) = (Arc::clone(&self.genesis), self.get_clock(machine), self.get_disk(machine));
        ServerEnvironment { machine, genesis, clock, network, disk, rng: self.fork_rng() }
    }

    fn start_relay(&mut self, index: u32, network: Arc<dyn Network>) {
        let (machine, store_hook) = (Machine::Relay(index), Arc::clone(&self.store_hook));
        let (keys, mut environment) =
            (self.keys.relays[index as usize].clone(), self.create_environment(machine, network));
        let replication_hook = Arc::clone(&self.replication_hook);
        let retirement = self.get_host(machine).retirement.clone();
        let is_retiring = retirement.clone();
        let mut build_inputs = move || {
            let replication_hook = Arc::clone(&replication_hook);
            let (mut inputs, store_hook) = (environment.build_relay_inputs(keys.clone()), Arc::clone(&store_hook));
            inputs.wrap_store = Box::new(move |store| store_hook(index, store));
            inputs.run_replication = Box::new(move |context| replication_hook(index, context));
            inputs.retirement = retirement.clone();
            inputs
        };
        let is_new = self.get_disk(machine).read_files().values().all(Vec::is_empty);
        self.spawn_server(machine, async move {
            loop {
                let mut result = gullwing_relay::run_node(build_inputs(), CancellationToken::new()).await;
                if result.is_ok() && is_retiring.is_cancelled() {
                    result = gullwing_relay::claim_receipts(build_inputs(), Default::default()).await;
                }
                match result {
                    Ok(()) if is_retiring.is_cancelled() => std::future::pending().await,
                    Err(error) if is_valid_refusal(&error, is_new) => tokio::time::sleep(RESTART_DELAY).await,
                    result => return result,
                }
            }
        });
    }

    fn start_client(&mut self, index: u32, network: Arc<dyn Network>) {
        let (machine, event_hook) = (Machine::Client(index), Arc::clone(&self.event_hook));
        let environment = Environment {
            clock: self.get_clock(machine),
            network,
            store: self.get_host(machine).client_store.clone(),
            rng: self.fork_rng(),
            directory_cache: Arc::clone(&self.directory_cache),
            routing_options: self.routing_options.clone(),
        };
        match Client::with_mailbox(environment, self.keys.mailboxes[index as usize].clone()) {
            Ok(client) => {
                self.get_host(machine).client.insert(client).set_event_handler(move |event| event_hook(index, event))
            }
            Err(error) => self.node_failures.lock().push(format!("{machine} did not start: {error}")),
        }
    }

    fn start_issuer(&mut self, network: Arc<dyn Network>) {
        let inputs = self
            .create_environment(Machine::Issuer, network)
            .build_issuer_inputs(self.keys.issuer.clone(), Arc::clone(&self.credentials));
        self.spawn_server(Machine::Issuer, gullwing_issuer::run_node(inputs, CancellationToken::new()));
    }

    fn start_validator(&mut self, network: Arc<dyn Network>) {
        let inputs = ServiceInputs {
            genesis: Arc::clone(&self.genesis),
            identity: self.keys.validator.clone(),
            listen_address: Machine::Validator.get_address(),
            clock: self.get_clock(Machine::Validator),
            network,
            probes: ProbeInputs {
                resolver: None,
                client_network: Arc::clone(&self.observer_network),
                seed: self.rng.random(),
            },
            executor: Arc::new(SerialExecutor),
        };
        let sequencer = self.sequencer.clone();
        self.spawn_server(Machine::Validator, async move { sequencer.run(inputs).await });
    }
}

/// Returns whether a relay may refuse to start with `error`, to be started again by its service manager: its disk
/// fails to synchronize, or has no space to create a store. An existing store must open on a full disk.
fn is_valid_refusal(error: &RelayError, is_new: bool) -> bool {
    let RelayError::Store(StoreError::Io(error)) = error else { return false };
    error.to_string() == MemoryDisk::SYNC_FAILURE_MESSAGE || (is_new && error.kind() == ErrorKind::StorageFull)
}

#[cfg(test)]
mod tests {
    use std::io::Error;

    use super::*;

    #[test]
    fn restarts_a_relay_only_after_an_injected_fault() {
        let is_restarted = |error, is_new| is_valid_refusal(&RelayError::Store(StoreError::Io(error)), is_new);
        assert!(is_restarted(Error::other(MemoryDisk::SYNC_FAILURE_MESSAGE), false));
        assert!(is_restarted(ErrorKind::StorageFull.into(), true));
        assert!(!is_restarted(ErrorKind::StorageFull.into(), false));
        assert!(!is_restarted(Error::other("a damaged file"), true));
    }
}
