//! A network whose relays start when a client first needs them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use futures::StreamExt as _;
use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::genesis::{Genesis, Parameters};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::placement::{Placement, compute_placement_group};
use gullwing_protocol::signature::{NodeId, SigningKey};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::voucher::Voucher;
use gullwing_relay::RelayError;
use gullwing_relay::replication::{ReplicationContext, run_replication};
use gullwing_relay::store::{Replica as _, SlotStore, StoreLimits};
use gullwing_runtime::clock::Clock as _;
use gullwing_testnet::clock::{MachineClock, WorldClock};
use gullwing_testnet::network::{DatagramSockets, Machine, Packet, Route, SimulatedNetwork, Tap, Transit};
use gullwing_testnet::streams::StreamSockets;
use gullwing_transport::datagram::MAX_DATAGRAM_LENGTH;
use gullwing_transport::link::{LinkProtocol, Network};
use gullwing_transport::tls::TlsNetwork;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::sync::watch;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use super::DAY;
use super::directory::{Population, RevocationSource, certify_directory, serve_link};
use super::probe_responder::respond_to_probes;
use super::seeded_network::SeededNetwork;
use super::sockets::MeteredSockets;
use crate::simulate::credentials::MemoryCredentials;
use crate::simulate::keys::WorldKeys;
use crate::simulate::server::ServerEnvironment;

/// One-way delays. Those between relays differ, so that a middle's responses do not all share a cell.
const DEVICE_DELAYS: Range<Duration> = Duration::from_millis(65)..Duration::from_millis(85);
const RELAY_DELAYS: Range<Duration> = Duration::from_millis(5)..Duration::from_millis(25);
/// The time in which a running relay fetches a new directory version.
const PROPAGATION_TIME: Duration = Duration::from_millis(200);
/// The time in which a new relay has fetched the directory and answers fetches.
const STARTUP_TIME: Duration = Duration::from_secs(3);
/// How long before an epoch accepts puts its storage is started.
const STORAGE_LEAD_TIME: Duration = Duration::from_mins(2);
/// A guard sizes its suffix of the revocation log by the versions that it has seen, so it gets one at least this often.
const MAX_VERSION_GAP: Duration = Duration::from_mins(3);
/// The greatest age of [`Fleet::inner_directory`].
const MAX_INNER_DIRECTORY_AGE: Duration = Duration::from_mins(15);

pub(crate) struct Fleet {
    pub(super) genesis: Arc<Genesis>,
    pub(super) clock: Arc<WorldClock>,
    directory: watch::Sender<Arc<DirectoryView>>,
    /// The directory of the nodes that no client dials. Verifying a version takes each about 5 ms, so it skips those
    /// that change nothing for them.
    inner_directory: watch::Sender<Arc<DirectoryView>>,
    /// The genesis of the relays' replication, dated after every epoch. A relay that starts then catches up on no
    /// group. It would otherwise dial hundreds of peers that are not running.
    replication_genesis: Arc<Genesis>,
    population: Mutex<Population>,
    started_relays: Mutex<BTreeMap<RelayIndex, AbortOnDropHandle<Result<(), RelayError>>>>,
    probe_responders: Mutex<BTreeMap<RelayIndex, AbortOnDropHandle<io::Result<()>>>>,
    /// The relays that a client has dialed. They hold its tickets, so they keep running.
    pub(super) guards: Mutex<BTreeSet<RelayIndex>>,
    credentials: Arc<MemoryCredentials>,
    streams: Arc<StreamSockets>,
    pub(super) datagram_network: Arc<SimulatedNetwork>,
    rng: Mutex<StdRng>,
}

fn get_delays(machine: Machine) -> Range<Duration> {
    if matches!(machine, Machine::Client(_)) { DEVICE_DELAYS } else { RELAY_DELAYS }
}

/// Gives each pair of machines one delay. A handshake between relays has none, because a busy fleet has its sessions
/// open.
fn build_delay_tap(mut rng: StdRng) -> impl Tap {
    let mut delays = BTreeMap::new();
    move |Route { source, destination, .. }, packet: Packet<'_>, transit: &mut Transit| {
        let pair @ (_, other): (Machine, Machine) = (source.min(destination), source.max(destination));
        if !matches!(packet, Packet::Datagram { length: MAX_DATAGRAM_LENGTH, frames: [] }) {
            transit.delay = *delays.entry(pair).or_insert_with(|| rng.random_range(get_delays(other)));
        }
    }
}

impl Fleet {
    /// Starts the directory server and the issuer. They stop with the runtime.
    pub(crate) async fn start(relay_count: u32, seed: u64) -> anyhow::Result<Arc<Self>> {
        let mut rng = StdRng::seed_from_u64(seed);
        let keys = WorldKeys::generate(relay_count, 0, &mut rng);
        let (issuer, validator) = (keys.issuer.clone(), keys.validator.clone());
        let defaults = Parameters::new(Calendar::new(Timestamp(0) + DAY, DAY.as_millis() as u64));
        let group_count = defaults.group_count.min(relay_count.saturating_mul(3));
        let genesis = Arc::new(keys.build_genesis(Parameters { group_count, ..defaults })?);
        let (directory, mut replication_genesis) = (DirectoryView::from_genesis(&genesis), Genesis::clone(&genesis));
        replication_genesis.directory.timestamp = Timestamp(u64::MAX);
        let fleet = Arc::new(Self {
            clock: Arc::new(WorldClock::new(genesis.directory.timestamp)),
            directory: watch::Sender::new(Arc::clone(&directory)),
            inner_directory: watch::Sender::new(directory),
            replication_genesis: Arc::new(replication_genesis),
            population: Mutex::new(Population {
                keys,
                replaced_relays: BTreeSet::new(),
                has_churn: true,
                revocations: None,
                rng: StdRng::from_rng(&mut rng),
            }),
            started_relays: Mutex::default(),
            probe_responders: Mutex::default(),
            guards: Mutex::default(),
            credentials: Arc::new(MemoryCredentials::new(&genesis)),
            streams: Arc::default(),
            datagram_network: Arc::default(),
            rng: Mutex::new(rng),
            genesis,
        });
        fleet.datagram_network.add_tap(build_delay_tap(fleet.fork_rng()));
        let (network, server) = (fleet.create_node_network(Machine::Validator, &validator), Arc::clone(&fleet));
        let mut links = network.listen(&Machine::Validator.get_address(), LinkProtocol::Ledger, None).await?;
        tokio::spawn(async move {
            while let Some(link) = links.next().await {
                let (server, peer) = (Arc::clone(&server), link.peer);
                tokio::spawn(async move {
                    let get_segment = |query| server.population.lock().revocations.as_ref()?.log.get_segment(query);
                    serve_link(link, || server.subscribe_to_directory(peer), get_segment).await
                });
            }
        });
        let mut environment = fleet.create_environment(Machine::Issuer, &issuer);
        let inputs = environment.build_issuer_inputs(issuer, Arc::clone(&fleet.credentials));
        tokio::spawn(gullwing_issuer::run_node(inputs, CancellationToken::new()));
        Ok(fleet)
    }

    /// Makes later directory versions certify a log with `entries_per_year`, unless that is zero.
    pub(crate) fn start_revocation_log(&self, entries_per_year: u32, seed: u64) {
        self.population.lock().revocations =
            (entries_per_year > 0).then(|| RevocationSource::new(entries_per_year, seed));
    }

    /// Starts every relay, and ends the churn.
    #[cfg(test)]
    pub(super) async fn start_all_relays(&self) {
        self.population.lock().has_churn = false;
        for relay in &self.genesis.directory.relays {
            self.start_relay(relay.index).await;
        }
        sleep(STARTUP_TIME).await;
    }

    pub(crate) fn fork_rng(&self) -> StdRng {
        StdRng::from_rng(&mut *self.rng.lock())
    }

    pub(crate) fn get_directory(&self) -> Arc<DirectoryView> {
        Arc::clone(&self.directory.borrow())
    }

    fn subscribe_to_directory(&self, node: Option<NodeId>) -> watch::Receiver<Arc<DirectoryView>> {
        let relay = node.and_then(|node| Some(self.get_directory().find_relay(&node)?.index));
        let is_guard = relay.is_some_and(|relay| self.guards.lock().contains(&relay));
        if is_guard { &self.directory } else { &self.inner_directory }.subscribe()
    }

    pub(crate) fn create_voucher(&self) -> Voucher {
        self.credentials.create_voucher(&self.genesis, 10_000, &mut self.fork_rng())
    }

    /// Sets the calendar to `time` after its origin, unless it is later, and publishes the directory of that time.
    pub(crate) async fn advance_calendar(&self, time: Duration) -> anyhow::Result<()> {
        let time = self.genesis.parameters.calendar.origin + time;
        self.clock.advance_calendar(time.saturating_duration_since(self.clock.now()));
        while self.population.lock().revocations.is_some() && self.get_directory().timestamp() + MAX_VERSION_GAP < time
        {
            self.publish_directory(self.get_directory().timestamp() + MAX_VERSION_GAP).await?;
        }
        self.publish_directory(self.clock.now()).await
    }

    /// Publishes the newest version that was due at `time`, unless that is the current one.
    async fn publish_directory(&self, time: Timestamp) -> anyhow::Result<()> {
        let (current, key) = (self.get_directory(), self.population.lock().keys.group_key.clone());
        let successor = self.population.lock().build_successor(&current, time);
        if let Some(directory) = successor {
            self.start_probe_responders();
            self.directory.send_replace(certify_directory(&current, directory, &key).await?);
            if self.clock.now() >= self.inner_directory.borrow().timestamp() + MAX_INNER_DIRECTORY_AGE {
                self.inner_directory.send_replace(self.get_directory());
            }
            sleep(PROPAGATION_TIME).await;
        }
        Ok(())
    }

    /// Returns the placements of the addresses of `mailbox` that are open, or have just closed.
    fn list_placements(&self, directory: &DirectoryView, mailbox: &MailboxKeys) -> [Arc<Placement>; 2] {
        let (&Parameters { calendar, group_count, .. }, now) = (directory.parameters(), self.clock.now());
        let get_placement = |time| {
            let epoch = calendar.get_epoch(time);
            let group =
                compute_placement_group(epoch, &mailbox.derive_address(directory.network_id(), epoch), group_count);
            directory.get_placement(epoch, group)
        };
        // A phone closes the last epoch up to three hours after its cutoff, and one poll interval later.
        [now - 5 * calendar.grace(), now + calendar.grace() + STORAGE_LEAD_TIME].map(get_placement)
    }

    fn list_storage(&self, mailbox: &MailboxKeys) -> Vec<RelayIndex> {
        self.list_placements(&self.get_directory(), mailbox).map(|placement| placement.members.clone()).concat()
    }

    /// Stops every relay but the guards and the storage of `mailbox`.
    pub(crate) fn stop_other_relays(&self, mailbox: &MailboxKeys) {
        let storage = self.list_storage(mailbox);
        self.started_relays.lock().retain(|relay, _| storage.contains(relay) || self.guards.lock().contains(relay));
        self.start_probe_responders();
    }

    /// Starts a probe responder for each relay that is not running and has none.
    fn start_probe_responders(&self) {
        let (started_relays, mut responders) = (self.started_relays.lock(), self.probe_responders.lock());
        for (index, keys) in (0..).map(RelayIndex).zip(&self.population.lock().keys.relays) {
            if !started_relays.contains_key(&index) && !responders.contains_key(&index) {
                let machine = Machine::Relay(index.0);
                let task = tokio::spawn(respond_to_probes(self.create_node_network(machine, &keys.identity), machine));
                responders.insert(index, AbortOnDropHandle::new(task));
            }
        }
    }

    /// Starts the storage of `mailbox`, and waits until it knows the current placements.
    pub(crate) async fn start_storage(&self, mailbox: &MailboxKeys) {
        let [current, known] = [&self.directory, &self.inner_directory].map(|directory| {
            self.list_placements(&directory.borrow(), mailbox).map(|placement| placement.preference_list.clone())
        });
        if current != known {
            self.inner_directory.send_replace(self.get_directory());
            sleep(PROPAGATION_TIME).await;
        }
        let started_count = self.started_relays.lock().len();
        for relay in self.list_storage(mailbox) {
            self.start_relay(relay).await;
        }
        if self.started_relays.lock().len() > started_count {
            sleep(STARTUP_TIME).await;
        }
    }

    /// Starts relay `index` unless it is running.
    pub(super) async fn start_relay(&self, index: RelayIndex) {
        if self.get_directory().get_relay(index).is_none() || self.started_relays.lock().contains_key(&index) {
            return;
        }
        if self.inner_directory.borrow().get_relay(index).is_none() {
            self.inner_directory.send_replace(self.get_directory());
        }
        let keys = self.population.lock().keys.relays[index.0 as usize].clone();
        self.probe_responders.lock().remove(&index);
        let genesis = Arc::clone(&self.replication_genesis);
        let mut environment = self.create_environment(Machine::Relay(index.0), &keys.identity);
        let task = tokio::spawn(async move {
            // It stands for a relay that has run since its registration. With an empty disk no response would be final.
            let (disk, limits) = (Arc::new(environment.disk.clone()), StoreLimits { capacity_bytes: 1 << 30 });
            let store = SlotStore::open(disk, &environment.genesis.parameters, limits).await?;
            store.initialize_intact_epoch(Epoch(0));
            store.run_maintenance(environment.genesis.directory.timestamp).await?;
            drop(store);
            let mut inputs = environment.build_relay_inputs(keys);
            inputs.run_replication = Box::new(move |context| {
                Box::pin(run_replication(ReplicationContext { genesis: Arc::clone(&genesis), ..context }))
            });
            gullwing_relay::run_node(inputs, CancellationToken::new()).await
        });
        self.started_relays.lock().insert(index, AbortOnDropHandle::new(task));
        sleep(Duration::from_millis(1)).await;
    }

    pub(super) fn create_sockets(&self, machine: Machine, byte_count: Arc<AtomicU64>) -> Arc<MeteredSockets> {
        self.datagram_network.start_machine(machine, None);
        Arc::new(MeteredSockets {
            streams: Arc::clone(&self.streams),
            is_device: matches!(machine, Machine::Client(_)),
            delays: get_delays(machine),
            datagrams: DatagramSockets::new(&self.datagram_network, machine),
            byte_count,
            rng: Mutex::new(self.fork_rng()),
        })
    }

    fn create_node_network(&self, machine: Machine, identity: &SigningKey) -> Arc<dyn Network> {
        let network = TlsNetwork::for_node(self.create_sockets(machine, Arc::default()), identity);
        // The time gives a restarted relay new session ids.
        let seed = compute_hash("gullwing/v1/simulated-session-ids", &(identity.public_key(), self.clock.now()));
        Arc::new(SeededNetwork { network, seed })
    }

    fn create_environment(&self, machine: Machine, identity: &SigningKey) -> ServerEnvironment {
        ServerEnvironment {
            machine,
            genesis: Arc::clone(&self.genesis),
            clock: Arc::new(MachineClock::new(Arc::clone(&self.clock))),
            network: self.create_node_network(machine, identity),
            disk: Default::default(),
            rng: self.fork_rng(),
        }
    }
}
