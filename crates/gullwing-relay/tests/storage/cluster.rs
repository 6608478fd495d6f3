//! The storage relays of one group, on default timers and simulated time. Tests name a relay by its rank.
//! `GULLWING_TEST_SEED` selects other timer phases and samples.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use gullwing_protocol::directory::{Directory, DirectoryView, PlacementGroup, RelayIndex};
use gullwing_protocol::genesis::Genesis;
use gullwing_protocol::hash::encode_value;
use gullwing_protocol::signature::NodeId;
use gullwing_relay::replication::wire::{Header, Message, decode_packet, encode_packets};
use gullwing_relay::replication::{CatchUpStatus, ReplicationContext, ReplicationMetrics, run_replication};
use gullwing_relay::store::{Store, TombstoneSource, mark_first_store};
use gullwing_runtime::clock::Clock as _;
use gullwing_runtime::memory_disk::MemoryDisk;
use gullwing_testnet::clock::WorldClock;
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::fixture::*;

const ONE_WAY_DELAY: Duration = Duration::from_millis(25);

static RANKING: LazyLock<Vec<RelayIndex>> = LazyLock::new(|| {
    let (mut view, mut ranking) = (DirectoryView::from_genesis(&GENESIS), Vec::new());
    for _ in 0..RELAY_COUNT / 30 {
        ranking.extend(&view.get_placement(EPOCH, GROUP.group).preference_list);
        let mut directory = view.directory().clone();
        directory.relays.retain(|relay| !ranking.contains(&relay.index));
        view = view.trust_successor(directory, None);
    }
    ranking
});

pub fn get_ranked_relay(rank: usize) -> RelayIndex {
    RANKING[rank]
}

fn get_rank(relay: RelayIndex) -> usize {
    RANKING.iter().position(|&other| other == relay).unwrap()
}

fn get_id(rank: usize) -> NodeId {
    GENESIS.directory.relays[RANKING[rank].0 as usize].node.id
}

pub fn get_test_seed() -> u64 {
    std::env::var("GULLWING_TEST_SEED").map_or(0, |seed| seed.parse().unwrap())
}

pub async fn sleep_seconds(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

pub fn pack_messages(header: Header, messages: &[Message]) -> Vec<Bytes> {
    encode_packets(header, &messages.iter().map(encode_value).collect::<Vec<_>>())
}

/// Receives the ranks of a message's sender and receiver, may change the message, and returns whether to deliver it.
type MessageFilter = Box<dyn FnMut(usize, usize, &mut Message) -> bool + Send>;

#[derive(Default)]
struct Links {
    inboxes: BTreeMap<usize, mpsc::Sender<(NodeId, Bytes)>>,
    filter: Option<MessageFilter>,
    queueing_delay: Duration,
    /// The further delay of the packets that a relay sends, by rank.
    sender_delays: BTreeMap<usize, Duration>,
    /// The ranks of the two ends of each link that drops every packet, the lower first.
    cut_links: BTreeSet<(usize, usize)>,
}

async fn forward_packets(links: Arc<Mutex<Links>>, sender: usize, mut outbound: mpsc::Receiver<(RelayIndex, Bytes)>) {
    while let Some((receiver, packet)) = outbound.recv().await {
        let (receiver, mut links) = (get_rank(receiver), links.lock());
        if links.cut_links.contains(&(sender.min(receiver), sender.max(receiver))) {
            continue;
        }
        let (header, mut messages) = decode_packet(&packet).unwrap();
        if let Some(filter) = &mut links.filter {
            messages.retain_mut(|message| filter(sender, receiver, message));
        }
        let Some(inbox) = links.inboxes.get(&receiver).cloned() else { continue };
        let delay =
            ONE_WAY_DELAY + links.queueing_delay + links.sender_delays.get(&sender).copied().unwrap_or_default();
        tokio::spawn(async move {
            sleep(delay).await;
            for packet in pack_messages(header, &messages) {
                inbox.try_send((get_id(sender), packet)).ok();
            }
        });
    }
}

pub struct Relay {
    pub disk: MemoryDisk,
    pub store: Arc<dyn Store>,
    pub catch_up: CatchUpStatus,
    pub retirement: CancellationToken,
    pub task: AbortOnDropHandle<()>,
}

pub struct Cluster {
    /// The running relays, by rank.
    pub relays: BTreeMap<usize, Relay>,
    genesis: Arc<Genesis>,
    directory: watch::Sender<Arc<DirectoryView>>,
    clock: Arc<WorldClock>,
    links: Arc<Mutex<Links>>,
    registry: Registry,
    metrics: ReplicationMetrics,
    rng: StdRng,
}

impl Cluster {
    pub async fn start_with_envelopes(envelope_count: usize) -> (Self, Vec<Envelope>) {
        let (cluster, envelopes) = (Self::start().await, seal_envelopes(1, envelope_count));
        sleep_seconds(1).await;
        cluster.put_envelopes(&envelopes).await;
        sleep_seconds(61).await;
        (cluster, envelopes)
    }

    pub async fn start() -> Self {
        Self::start_with_seed(get_test_seed()).await
    }

    pub async fn start_with_seed(seed: u64) -> Self {
        Self::start_network(Arc::clone(&GENESIS), seed).await
    }

    /// Starts the first `relay_count` ranks as the members of each of `group_count` groups. Their order in each is that of
    /// [`Self::list_group_ranks`].
    pub async fn start_with_groups(relay_count: usize, group_count: u32, seed: u64) -> Self {
        let mut genesis = Genesis::clone(&GENESIS);
        (genesis.parameters.group_count, genesis.parameters.preference_list_length) = (group_count, relay_count as u8);
        let other_relays =
            genesis.directory.relays.iter_mut().filter(|relay| RANKING[relay_count..].contains(&relay.index));
        other_relays.for_each(|relay| relay.activity_changes.clear());
        Self::start_network(Arc::new(genesis), seed).await
    }

    /// Returns the preference list of `group`.
    pub fn list_group_ranks(&self, group: PlacementGroup) -> Vec<usize> {
        self.directory.borrow().get_placement(EPOCH, group).preference_list.iter().copied().map(get_rank).collect()
    }

    async fn start_network(genesis: Arc<Genesis>, seed: u64) -> Self {
        let mut registry = Registry::default();
        let mut cluster = Self {
            relays: BTreeMap::new(),
            directory: watch::Sender::new(DirectoryView::from_genesis(&genesis)),
            genesis,
            clock: Arc::new(WorldClock::new(GENESIS.directory.timestamp)),
            links: Arc::default(),
            metrics: ReplicationMetrics::register(&mut registry),
            registry,
            rng: StdRng::seed_from_u64(seed),
        };
        cluster.start_new_members().await;
        cluster
    }

    async fn start_new_members(&mut self) {
        for rank in self.list_group_ranks(GROUP.group) {
            if !self.links.lock().inboxes.contains_key(&rank) {
                let disk = MemoryDisk::default();
                mark_first_store(&disk).unwrap();
                self.start_relay(rank, disk).await;
            }
        }
    }

    pub async fn start_relay(&mut self, rank: usize, disk: MemoryDisk) {
        self.start_limited_relay(rank, disk, 1 << 40).await;
    }

    pub async fn start_limited_relay(&mut self, rank: usize, disk: MemoryDisk, capacity_bytes: u64) {
        let store: Arc<dyn Store> = Arc::new(open_limited_store(&disk, capacity_bytes).await.unwrap());
        let ((inbox, inbound), (outbound, outbox)) = (mpsc::channel(1024), mpsc::channel(1024));
        self.links.lock().inboxes.insert(rank, inbox);
        tokio::spawn(forward_packets(Arc::clone(&self.links), rank, outbox));
        let (catch_up, retirement) = (CatchUpStatus::default(), CancellationToken::new());
        let task = AbortOnDropHandle::new(tokio::spawn(run_replication(ReplicationContext {
            genesis: Arc::clone(&self.genesis),
            identity: derive_identity(RANKING[rank].0),
            store: Arc::clone(&store),
            clock: self.clock.clone(),
            rng: StdRng::from_rng(&mut self.rng),
            directory: self.directory.subscribe(),
            inbound,
            outbound,
            budget: Default::default(),
            catch_up: catch_up.clone(),
            metrics: self.metrics.clone(),
            retirement: retirement.clone(),
        })));
        self.relays.insert(rank, Relay { disk, store, catch_up, retirement, task });
    }

    /// Starts a relay with the genesis directory, as if its cached one were lost. Returns a function that gives it the
    /// current directory.
    pub async fn start_outdated_relay(&mut self, rank: usize, disk: MemoryDisk) -> impl FnOnce() + use<> {
        let (sender, current) = (watch::Sender::new(DirectoryView::from_genesis(&GENESIS)), self.directory.clone());
        self.directory = sender.clone();
        self.start_relay(rank, disk).await;
        self.directory = current.clone();
        move || drop(sender.send_replace(Arc::clone(&current.borrow())))
    }

    /// Cuts a relay's power, and returns its disk. The directory still lists it as active.
    pub fn stop_relay(&mut self, rank: usize) -> MemoryDisk {
        self.relays.remove(&rank).unwrap().disk.copy_after_power_loss(&mut self.rng)
    }

    /// Publishes a directory in which an active relay is inactive, or the reverse.
    pub async fn toggle_activity(&mut self, rank: usize) {
        self.publish_directory(|next| next.relays[RANKING[rank].0 as usize].activity_changes.push(next.timestamp))
            .await;
    }

    pub fn get_directory(&self) -> Arc<DirectoryView> {
        Arc::clone(&self.directory.borrow())
    }

    /// Leaves a network of the first `relay_count` ranks.
    pub async fn truncate_ranking(&mut self, relay_count: usize) {
        self.relays.retain(|&rank, _| rank < relay_count);
        let is_removed = |index| RANKING[relay_count..].contains(&index);
        self.publish_directory(|next| {
            next.relays
                .iter_mut()
                .filter(|relay| is_removed(relay.index))
                .for_each(|relay| relay.activity_changes.clear())
        })
        .await;
    }

    pub async fn publish_directory(&mut self, change_directory: impl FnOnce(&mut Directory)) {
        self.directory.send_modify(|view| {
            let mut directory = view.directory().clone();
            (directory.version, directory.timestamp) = (directory.version + 1, self.clock.now());
            change_directory(&mut directory);
            *view = view.trust_successor(directory, None);
        });
        self.start_new_members().await;
    }

    /// Stops a relay, marks it inactive after the 90 s that the validators may take, and waits until 120 s.
    pub async fn remove_relay(&mut self, rank: usize) -> MemoryDisk {
        let disk = self.stop_relay(rank);
        sleep_seconds(90).await;
        self.toggle_activity(rank).await;
        sleep_seconds(30).await;
        disk
    }

    pub fn set_filter(&self, filter: impl FnMut(usize, usize, &mut Message) -> bool + Send + 'static) {
        self.links.lock().filter = Some(Box::new(filter));
    }

    pub fn cut_links(&self, lower_ranks: Range<usize>, upper_ranks: Range<usize>) {
        self.links.lock().cut_links = itertools::iproduct!(lower_ranks, upper_ranks).collect();
    }

    pub async fn inject_packet(&self, sender: usize, receiver: usize, packet: Bytes) {
        let inbox = self.links.lock().inboxes[&receiver].clone();
        inbox.send((get_id(sender), packet)).await.unwrap();
    }

    /// Advances the calendar, and no timer.
    pub fn advance_calendar(&self, duration: Duration) {
        self.clock.advance_calendar(duration);
    }

    /// Stores fragment i of each envelope at rank i.
    pub async fn put_envelopes(&self, envelopes: &[Envelope]) {
        for rank in 0..5 {
            self.put_fragments(envelopes, rank, rank).await;
        }
    }

    pub async fn put_fragments(&self, envelopes: &[Envelope], index: usize, rank: usize) {
        let store = &self.relays[&rank].store;
        for envelope in envelopes {
            store.put_fragment(&envelope.fragments[index]).unwrap();
        }
        store.commit().await.unwrap();
    }

    pub async fn acknowledge_envelopes(&self, envelopes: &[Envelope], ranks: &[usize]) {
        for store in ranks.iter().map(|rank| &self.relays[rank].store) {
            for envelope in envelopes {
                envelope.acknowledge_at(store.as_ref()).unwrap();
            }
            store.commit().await.unwrap();
        }
    }

    /// Acknowledges as a dishonest recipient, with invalid signatures of `signature_byte`. Returns the erased fragment
    /// count.
    pub async fn send_invalid_tombstones(&self, envelopes: &[Envelope], rank: usize, signature_byte: u8) -> usize {
        let store = &self.relays[&rank].store;
        let erase_fragment = |envelope: &&Envelope| {
            let (tombstone, source) =
                (envelope.forge_tombstone(signature_byte), TombstoneSource::Owner(envelope.address));
            let result = store.add_tombstone(EPOCH, GROUP.group, &tombstone, source);
            // A relay that has never had the fragment refuses the receipt.
            store.add_receipt(&envelope.build_receipt()).ok();
            matches!(result, Ok(Some(_)))
        };
        let erased_count = envelopes.iter().filter(erase_fragment).count();
        store.commit().await.unwrap();
        erased_count
    }

    /// Returns the fragment index of each running holder, by rank. Panics on a wrong fragment or a second one.
    pub fn find_holders(&self, envelope: &Envelope) -> BTreeMap<usize, u8> {
        let mut holders = BTreeMap::new();
        for (&rank, relay) in &self.relays {
            assert!(!relay.task.is_finished(), "the task of rank {rank} has ended");
            for fragment in relay.store.read_fragments(&envelope.id).unwrap() {
                assert!(envelope.fragments.contains(&fragment), "rank {rank} has a wrong fragment");
                assert_eq!(holders.insert(rank, fragment.index), None, "rank {rank} has two fragments");
            }
        }
        holders
    }

    /// Returns the number of distinct indexes at the running relays other than `ignored_ranks`.
    pub fn count_indexes(&self, envelope: &Envelope, ignored_ranks: &[usize]) -> usize {
        let holders = self.find_holders(envelope).into_iter().filter(|(rank, _)| !ignored_ranks.contains(rank));
        holders.map(|(_, index)| index).collect::<std::collections::BTreeSet<_>>().len()
    }

    /// Asserts that exactly `ranks` hold each envelope, with as many distinct indexes as possible.
    #[track_caller]
    pub fn assert_holders(&self, envelopes: &[Envelope], ranks: &[usize]) {
        for envelope in envelopes {
            assert_eq!(self.find_holders(envelope).into_keys().collect::<Vec<_>>(), ranks);
            assert_eq!(self.count_indexes(envelope, &[]), ranks.len().min(5));
        }
    }

    pub fn set_queueing_delay(&self, delay: Duration) {
        self.links.lock().queueing_delay = delay;
    }

    pub fn set_sender_delay(&self, rank: usize, delay: Duration) {
        self.links.lock().sender_delays.insert(rank, delay);
    }

    /// Returns the sum of a counter over all relays.
    pub fn read_counter(&self, name: &str) -> u64 {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.registry).unwrap();
        text.lines().find_map(|line| line.strip_prefix(&format!("{name}_total "))?.parse().ok()).unwrap()
    }
}
