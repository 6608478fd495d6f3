//! A simulated network with round-trip times and faults.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::channel::mpsc;
use futures::stream::BoxStream;
use futures::{FutureExt as _, SinkExt as _, StreamExt as _};
use gullwing_ledger::api::{Frame, Request, Response};
use gullwing_protocol::certificate::SIGNATURE_DOMAIN;
use gullwing_protocol::directory::{
    CertifiedDirectory, Directory, DirectoryView, NodeDescriptor, RelayEntry, RelayIndex,
};
use gullwing_protocol::genesis::{
    FoundingIssuer, FoundingRelay, Genesis, GenesisPlan, GroupKey, GroupSignature, Parameters, ValidatorEntry,
    build_genesis,
};
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::{AccountId, NodeId, SigningKey};
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_runtime::clock::Clock as _;
use gullwing_testnet::clock::WorldClock;
use gullwing_transport::cell::{Cell, Congestion, STATUS_LIFETIME};
use gullwing_transport::datagram::Ticket;
use gullwing_transport::link::{
    DatagramLink, Greeting, Handshake, Link, LinkProtocol, LossMonitor, LossStatus, Network, SessionOptions,
};
use gullwing_transport::onion::OnionSecret;
use gullwing_transport::socket::IsolationKey;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep};

use crate::nodes::Nodes;

pub const DEVICE_ROUND_TRIP_TIME: Duration = Duration::from_millis(150);
pub const HOUR: Duration = Duration::from_secs(3600);
pub const DAY: Duration = Duration::from_secs(86_400);
pub const FIRST_EPOCH: Epoch = Epoch(100);
pub const RELAY_COUNT: u8 = 60;

/// Fixed, because the network id and therefore every placement depends on it.
pub static TOKEN_SIGNER: LazyLock<TokenSigner> = LazyLock::new(|| {
    let key = include_bytes!("../../../gullwing-protocol/tests/message_path/test-issuer-key.der");
    TokenSigner::from_pkcs8(FIRST_EPOCH, key).unwrap()
});

/// What the device's network does with the datagrams of a session.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum DatagramDelivery {
    #[default]
    Unsupported,
    Complete,
    /// Complete, and the session reports a retransmission after its first flight.
    Retransmitted,
    HandshakeOnly,
    ResetAfterHandshake,
    Blocked,
}

#[derive(Default)]
pub struct Faults {
    pub datagrams: DatagramDelivery,
    /// A middle that sends each put to its spare too, and drops that response.
    pub spare_sending_middle: Option<RelayIndex>,
    /// Guards whose host runs and whose ports are closed.
    pub stopped_guards: BTreeSet<RelayIndex>,
    /// For how long a guard's process delays a handshake that its host has received.
    pub handshake_delays: BTreeMap<RelayIndex, Duration>,
    /// For how long a storage relay delays each response.
    pub storage_delays: BTreeMap<RelayIndex, Duration>,
    /// A storage relay that passes no chain on, and returns invented responses for the other relays.
    pub chain_forger: Option<RelayIndex>,
    /// Whether it returns their authentic refusals instead, which it gets by asking them in its own role.
    pub is_chain_refused: bool,
    /// Relays that drop everything.
    pub silent_relays: BTreeSet<RelayIndex>,
    /// The pairs of relays of which the first cannot reach the second.
    pub broken_links: BTreeSet<(RelayIndex, RelayIndex)>,
    /// Whether guards and middles know which relays they cannot reach.
    pub is_silence_detected: bool,
    /// The relays that guards report as silent, truthfully or not.
    pub reported_relays: Vec<RelayIndex>,
    /// Guards that answer probes and forward nothing.
    pub dropping_guards: BTreeSet<RelayIndex>,
    /// Guards that answer every request with `Overloaded`.
    pub shedding_guards: BTreeSet<RelayIndex>,
    pub is_device_offline: bool,
    /// Added to [`DEVICE_ROUND_TRIP_TIME`].
    pub device_delay: Duration,
    /// The time that the device's link needs for one byte, in each direction.
    pub byte_duration: Duration,
    pub is_validator_running: bool,
    /// The guards that serve an older directory than the current one.
    pub stale_directories: BTreeMap<RelayIndex, Arc<DirectoryView>>,
    /// A guard whose directory updates do not verify.
    pub forging_guard: Option<RelayIndex>,
    /// Added to every response that a guard forwards.
    pub queueing_delay: Duration,
    pub reported_queueing_delay_ms: u16,
    /// The delay that single guards report, and add to each direction of what they forward.
    pub guard_delays: BTreeMap<RelayIndex, Duration>,
    /// Guards that refuse connections before the handshake.
    pub guards_refusing_connections: BTreeSet<RelayIndex>,
    /// Guards that refuse every session.
    pub guards_refusing_sessions: BTreeSet<RelayIndex>,
    /// The time after which a guard closes each link, as it does at its connection limit.
    pub link_lifetimes: BTreeMap<RelayIndex, Duration>,
    pub is_congestion_mild: bool,
    /// The probability that a cell to the device is lost, and also that it is repeated later.
    pub loss_probability: f64,
    pub storage_clock_advance: Duration,
    pub clock_advances: BTreeMap<RelayIndex, Duration>,
}

impl Faults {
    pub fn is_unreachable(&self, source: RelayIndex, target: RelayIndex) -> bool {
        self.silent_relays.contains(&target) || self.broken_links.contains(&(source, target))
    }

    pub fn get_congestion(&self) -> Congestion {
        if self.is_congestion_mild { Congestion::Mild } else { Congestion::Severe }
    }
}

pub struct NetworkState {
    pub faults: Faults,
    pub nodes: Nodes,
    /// The guard of each TCP connection attempt, and of each attempt to open a datagram session.
    pub connections: Vec<RelayIndex>,
    pub hellos: Vec<RelayIndex>,
    pub handshake_count: usize,
    pub probe_count: usize,
    /// The bytes of the cells that devices have sent.
    pub uplink_length: usize,
    pub isolation_keys: BTreeSet<IsolationKey>,
    pub open_link_count: usize,
    /// Seeded, because a token determines its envelope's id, and with that the order of a listing.
    pub token_rng: StdRng,
    rng: StdRng,
}

#[derive(Clone)]
pub struct TestNetwork {
    pub genesis: Arc<Genesis>,
    state: Arc<Mutex<NetworkState>>,
    clock: Arc<WorldClock>,
}

/// Returns the secret of the group key after `recovery_count` recoveries.
pub fn derive_group_secret(recovery_count: usize) -> blst::min_sig::SecretKey {
    blst::min_sig::SecretKey::key_gen(&[7 + recovery_count as u8; 32], &[]).unwrap()
}

/// Returns the certified version after `current`, with `timestamp` and after `change_directory` got it.
pub fn certify_successor(
    current: &DirectoryView,
    timestamp: Timestamp,
    change_directory: impl FnOnce(&mut Directory),
) -> Arc<DirectoryView> {
    let mut directory = Directory { version: current.version() + 1, timestamp, ..current.directory().clone() };
    change_directory(&mut directory);
    let message = directory.compute_statement().compute_message(current.network_id());
    let signature = GroupSignature(
        derive_group_secret(directory.recoveries().len()).sign(&message, SIGNATURE_DOMAIN, &[]).to_bytes(),
    );
    current.verify_successor(CertifiedDirectory { directory, signature }).unwrap()
}

fn build_node(seed: u16) -> (NodeDescriptor, OnionSecret) {
    let [low_byte, high_byte] = seed.to_le_bytes();
    let mut key_seed = [low_byte; 32];
    key_seed[0] ^= high_byte;
    let identity = SigningKey::from_seed(&key_seed);
    let secret = OnionSecret::derive(&identity);
    let address = format!("node-{seed}.test:1");
    (NodeDescriptor { id: NodeId(identity.public_key()), onion_key: secret.public_key(), address }, secret)
}

impl TestNetwork {
    /// Creates a network at noon of [`FIRST_EPOCH`].
    pub fn new() -> Self {
        Self::with_parameters(|_| {})
    }

    /// Like [`Self::new`], after `change_parameters` got the default parameters.
    pub fn with_parameters(change_parameters: impl FnOnce(&mut Parameters)) -> Self {
        Self::with_relay_count(RELAY_COUNT.into(), change_parameters)
    }

    /// Like [`Self::with_parameters`], with `relay_count` relays.
    pub fn with_relay_count(relay_count: u16, change_parameters: impl FnOnce(&mut Parameters)) -> Self {
        Self::create(relay_count, true, change_parameters)
    }

    /// Like [`Self::new`], with all operators in one half, so that a recipient has one guard at a time.
    pub fn without_halves() -> Self {
        Self::create(RELAY_COUNT.into(), false, |_| {})
    }

    fn create(relay_count: u16, has_halves: bool, change_parameters: impl FnOnce(&mut Parameters)) -> Self {
        let (relays, relay_secrets): (Vec<_>, Vec<_>) = (0..relay_count).map(build_node).unzip();
        let ((issuer, issuer_secret), (validator, _)) = (build_node(relay_count), build_node(relay_count + 1));
        let calendar = Calendar::new(Timestamp(0), DAY.as_millis() as u64);
        let keys = vec![TOKEN_SIGNER.public_key().clone()];
        let mut parameters = Parameters { group_count: 128, preference_list_length: 10, ..Parameters::new(calendar) };
        change_parameters(&mut parameters);
        let plan = GenesisPlan {
            timestamp: parameters.calendar.get_start(FIRST_EPOCH) + parameters.calendar.epoch_duration() / 2,
            parameters,
            group_key: GroupKey(derive_group_secret(0).sk_to_pk().to_bytes()),
            validators: vec![ValidatorEntry {
                id: validator.id,
                address: validator.address,
                consensus_address: "consensus.test:1".into(),
            }],
            relays: relays.into_iter().map(|node| FoundingRelay { operator: AccountId(node.id.0), node }).collect(),
            issuers: vec![FoundingIssuer { node: issuer, keys, escrow: 1000, balance: 0 }],
            treasury: 0,
        };
        let mut genesis = build_genesis(plan).unwrap();
        genesis.directory.relays.iter_mut().for_each(|relay| relay.guard_half.0 &= has_halves);
        let genesis = Arc::new(genesis);
        let state = NetworkState {
            faults: Faults::default(),
            nodes: Nodes::new(DirectoryView::from_genesis(&genesis), relay_secrets, issuer_secret),
            connections: Vec::new(),
            hellos: Vec::new(),
            handshake_count: 0,
            probe_count: 0,
            uplink_length: 0,
            isolation_keys: BTreeSet::new(),
            open_link_count: 0,
            token_rng: StdRng::seed_from_u64(u64::MAX),
            rng: StdRng::seed_from_u64(0),
        };
        Self {
            clock: Arc::new(WorldClock::new(genesis.directory.timestamp)),
            genesis,
            state: Arc::new(Mutex::new(state)),
        }
    }

    pub fn lock(&self) -> MutexGuard<'_, NetworkState> {
        self.state.lock()
    }

    pub fn get_time(&self) -> Timestamp {
        self.clock.now()
    }

    /// Lets `duration` pass while the monotonic clocks stand still, as those of sleeping devices do.
    pub fn advance_calendar(&self, duration: Duration) {
        self.clock.advance_calendar(duration);
    }

    /// Certifies the next directory version, in which the activity of `changed_relays` is inverted.
    pub fn publish_directory(&self, changed_relays: &[RelayIndex]) -> Arc<DirectoryView> {
        self.publish_changes(|relay, time| {
            relay.activity_changes.extend(changed_relays.contains(&relay.index).then_some(time))
        })
    }

    /// Certifies the next directory version, after `change_relay` got each entry and the version's timestamp.
    pub fn publish_changes(&self, change_relay: impl Fn(&mut RelayEntry, Timestamp)) -> Arc<DirectoryView> {
        self.publish_version(|directory| {
            directory.relays.iter_mut().for_each(|relay| change_relay(relay, directory.timestamp));
        })
    }

    /// Certifies the next directory version, after `change_directory` got it.
    pub fn publish_version(&self, change_directory: impl FnOnce(&mut Directory)) -> Arc<DirectoryView> {
        let Nodes { directory, log, .. } = &mut self.lock().nodes;
        *directory = certify_successor(directory, self.get_time(), change_directory);
        log.renew_certificate(directory);
        directory.clone()
    }

    /// Returns the cells that `guard` sends back for `cell`, each with its delay.
    fn exchange_cell(&self, guard: RelayIndex, cell: Cell) -> Vec<(Duration, Cell)> {
        let NetworkState { faults, nodes, rng, .. } = &mut *self.lock();
        if faults.is_device_offline || faults.silent_relays.contains(&guard) {
            return Vec::new();
        }
        let mut responses = nodes.handle_cell(guard, cell, faults, self.get_time());
        for (delay, _) in responses.iter_mut().filter(|(_, cell)| matches!(cell, Cell::FromGuard { .. })) {
            *delay += 2 * faults.guard_delays.get(&guard).copied().unwrap_or_default();
        }
        responses.retain(|_| !rng.random_bool(faults.loss_probability));
        let repeats: Vec<_> = responses.iter().filter(|_| rng.random_bool(faults.loss_probability)).cloned().collect();
        responses.extend(repeats.into_iter().map(|(delay, cell)| (delay + Duration::from_millis(20), cell)));
        responses
    }

    /// Like [`Self::exchange_cell`], for the status that `guard` sends without a probe.
    fn build_status_update(&self, guard: RelayIndex) -> Vec<(Duration, Cell)> {
        let convert_status = |(delay, cell)| {
            let Cell::Status { time, directory_version, queueing_delay_ms, silent_relays, .. } = cell else {
                return None;
            };
            Some((delay, Cell::StatusUpdate { time, directory_version, queueing_delay_ms, silent_relays }))
        };
        self.exchange_cell(guard, Cell::StatusRequest).into_iter().filter_map(convert_status).collect()
    }

    fn get_round_trip_time(&self) -> Duration {
        DEVICE_ROUND_TRIP_TIME + self.lock().faults.device_delay
    }

    async fn transfer_frame(&self, frame: &[u8]) {
        let duration = self.lock().faults.byte_duration * frame.len() as u32;
        if !duration.is_zero() {
            sleep(duration).await;
        }
    }

    fn serve_link(&self, guard: RelayIndex, peer: NodeId) -> Link {
        let ((request_sender, mut requests), (response_sender, responses)) =
            (mpsc::unbounded::<bytes::Bytes>(), mpsc::unbounded());
        let network = self.clone();
        {
            let NetworkState { faults, nodes, open_link_count, .. } = &mut *self.lock();
            *open_link_count += 1;
            response_sender
                .unbounded_send(Ok(nodes.build_status(guard, faults, self.get_time(), true).encode()))
                .unwrap();
        }
        tokio::spawn(async move {
            let (downlink, mut status_time) = (Arc::new(tokio::sync::Mutex::new(())), Instant::now());
            let mut pushed_timestamp = None;
            while let Some(frame) = requests.next().await {
                network.lock().uplink_length += frame.len();
                network.transfer_frame(&frame).await;
                let cell = Cell::decode(&frame).unwrap();
                let mut responses = Vec::new();
                if matches!(cell, Cell::ToGuard { .. }) && status_time.elapsed() >= STATUS_LIFETIME {
                    status_time = Instant::now();
                    responses = network.build_status_update(guard);
                } else if matches!(cell, Cell::StatusRequest) {
                    status_time = Instant::now();
                    network.lock().probe_count += 1;
                }
                if let Cell::DirectorySubscription { since } = cell {
                    pushed_timestamp = Some(since);
                }
                let is_subscription = matches!(cell, Cell::DirectorySubscription { .. });
                if is_subscription || !responses.is_empty() || matches!(cell, Cell::StatusRequest) {
                    let NetworkState { faults, nodes, .. } = &mut *network.lock();
                    let push = pushed_timestamp.as_mut().and_then(|since| nodes.build_push(guard, since, faults));
                    responses.splice(..0, push.map(|push| (Duration::ZERO, push)));
                }
                if !is_subscription {
                    responses.extend(network.exchange_cell(guard, cell));
                }
                for (delay, cell) in responses {
                    let (network, response_sender, downlink) =
                        (network.clone(), response_sender.clone(), downlink.clone());
                    tokio::spawn(async move {
                        sleep(network.get_round_trip_time() + delay).await;
                        let _downlink_guard = downlink.lock().await;
                        network.transfer_frame(&cell.encode()).await;
                        let _ = response_sender.unbounded_send(Ok(cell.encode()));
                    });
                }
            }
            network.lock().open_link_count -= 1;
        });
        let stream = match self.lock().faults.link_lifetimes.get(&guard) {
            Some(&lifetime) => responses.take_until(sleep(lifetime)).boxed(),
            None => responses.boxed(),
        };
        Link { peer: Some(peer), sink: Box::pin(request_sender.sink_map_err(io::Error::other)), stream }
    }

    /// Returns a link on which the validator answers directory requests.
    fn serve_mirror(&self) -> Link {
        let ((sender, requests), directory) = (mpsc::unbounded::<bytes::Bytes>(), self.lock().nodes.directory.clone());
        let responses = requests.map(move |frame| {
            let Frame { request_id, body: Request::GetDirectory { since } } = borsh::from_slice(&frame)? else {
                panic!("a client sent a validator another request than GetDirectory")
            };
            Ok(encode_value(&Frame { request_id, body: Response::Directory(directory.encode_update(since)) }).into())
        });
        Link { peer: None, sink: Box::pin(sender.sink_map_err(io::Error::other)), stream: responses.boxed() }
    }

    fn find_guard(&self, peer: NodeId) -> RelayIndex {
        self.lock().nodes.directory.find_relay(&peer).unwrap().index
    }

    /// Waits for the host of `guard` to answer the first packet of a connection.
    async fn wait_for_host(&self, guard: RelayIndex) -> io::Result<()> {
        let is_dropped = |faults: &Faults| faults.is_device_offline || faults.silent_relays.contains(&guard);
        if is_dropped(&self.lock().faults) {
            return std::future::pending().await;
        }
        sleep(self.get_round_trip_time()).await;
        if self.lock().faults.stopped_guards.contains(&guard) {
            Err(io::ErrorKind::ConnectionRefused.into())
        } else {
            Ok(())
        }
    }

    /// Runs the guard's part of a handshake, whose response arrives after `network_delay`.
    async fn accept_link(self, peer: NodeId, network_delay: Duration) -> io::Result<Link> {
        let guard = self.find_guard(peer);
        let is_refused = self.lock().faults.guards_refusing_connections.contains(&guard);
        self.lock().handshake_count += usize::from(!is_refused);
        let guard_delay = self.lock().faults.handshake_delays.get(&guard).copied().unwrap_or_default();
        sleep(network_delay + guard_delay).await;
        if is_refused { Err(self.lock().faults.get_congestion().into()) } else { Ok(self.serve_link(guard, peer)) }
    }
}

#[async_trait]
impl Network for TestNetwork {
    async fn dial(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Handshake> {
        if protocol == LinkProtocol::Ledger {
            let is_running = self.lock().faults.is_validator_running;
            let link = is_running.then(|| self.serve_mirror()).ok_or(io::ErrorKind::ConnectionRefused)?;
            return Ok(Box::pin(async { Ok(link) }));
        }
        let guard = self.find_guard(peer);
        self.lock().connections.push(guard);
        if self.lock().nodes.directory.get_relay(guard).unwrap().node.address != address {
            return std::future::pending().await;
        }
        self.wait_for_host(guard).await?;
        Ok(Box::pin(self.clone().accept_link(peer, self.get_round_trip_time())))
    }

    async fn dial_isolated(
        &self,
        peer: NodeId,
        address: &str,
        protocol: LinkProtocol,
        key: IsolationKey,
    ) -> io::Result<Handshake> {
        self.lock().isolation_keys.insert(key);
        self.dial(peer, address, protocol).await
    }

    async fn connect_datagrams(
        &self,
        peer: &NodeDescriptor,
        _: SessionOptions,
        _: Option<Ticket>,
    ) -> io::Result<DatagramLink> {
        let guard = self.find_guard(peer.id);
        let delivery = self.lock().faults.datagrams;
        if delivery == DatagramDelivery::Unsupported {
            return Err(io::ErrorKind::Unsupported.into());
        }
        self.lock().hellos.push(guard);
        if delivery == DatagramDelivery::Blocked {
            return std::future::pending().await;
        }
        let started_at = Instant::now();
        self.wait_for_host(guard).await?;
        let mut link = self.clone().accept_link(peer.id, Duration::ZERO).await?;
        if delivery == DatagramDelivery::HandshakeOnly {
            link.stream = link.stream.take(1).chain(futures::stream::pending()).boxed();
        } else if delivery == DatagramDelivery::ResetAfterHandshake {
            let reset = sleep(DEVICE_ROUND_TRIP_TIME).map(|()| Err(io::ErrorKind::ConnectionReset.into()));
            link.stream = link.stream.take(1).chain(reset.into_stream()).boxed();
        }
        let loss = LossMonitor::default();
        let last_loss_time =
            (delivery == DatagramDelivery::Retransmitted).then(|| Instant::now() + DEVICE_ROUND_TRIP_TIME);
        loss.set_status(LossStatus { last_loss_time, overdue_time: None });
        Ok(DatagramLink {
            link,
            round_trip_time: started_at.elapsed(),
            loss,
            is_resumed: false,
            next_ticket: Default::default(),
        })
    }

    async fn listen(&self, _: &str, _: LinkProtocol, _: Option<Greeting>) -> io::Result<BoxStream<'static, Link>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
