//! Directory updates from a guard that never finishes them, and from the store.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt as _, TryStreamExt as _};
use gullwing_client::routing::{DirectoryCache, Environment, Router};
use gullwing_client::store::MemoryStore;
use gullwing_protocol::directory::{Direction, GuardHalf, RelayIndex};
use gullwing_protocol::signature::NodeId;
use gullwing_runtime::store::Table;
use gullwing_transport::cell::{Cell, MAX_CHUNK_LENGTH};
use gullwing_transport::link::{Greeting, Handshake, Link, LinkProtocol, Network};
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::time::{sleep, timeout};

use super::move_relays;
use crate::device::{Device, find_route};
use crate::network::{HOUR, TestNetwork};
use crate::user::User;

const FALSE_VERSION: u64 = 1 << 20;

/// A network in which `guard` announces [`FALSE_VERSION`], and sends two of its chunks per second.
struct SlowGuardNetwork {
    network: TestNetwork,
    guard: NodeId,
}

fn falsify_directory(link: Link) -> Link {
    let cells = link.stream.try_filter_map(async |frame| {
        let mut cell = Cell::decode(&frame)?;
        if let Cell::Status { directory_version, .. } = &mut cell {
            *directory_version = FALSE_VERSION;
        }
        Ok((!matches!(cell, Cell::DirectoryChunk { .. })).then(|| cell.encode()))
    });
    let chunks = stream::iter(0..1000).then(async |chunk_index| {
        sleep(Duration::from_millis(500)).await;
        let bytes = vec![0; MAX_CHUNK_LENGTH].into();
        Ok(Cell::DirectoryChunk { version: FALSE_VERSION, chunk_index, chunk_count: 1000, bytes }.encode())
    });
    Link { stream: stream::select(cells, chunks).boxed(), ..link }
}

#[async_trait]
impl Network for SlowGuardNetwork {
    async fn dial(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Handshake> {
        let (handshake, is_honest) = (self.network.dial(peer, address, protocol).await?, peer != self.guard);
        Ok(if is_honest { handshake } else { Box::pin(async { handshake.await.map(falsify_directory) }) })
    }

    async fn listen(&self, _: &str, _: LinkProtocol, _: Option<Greeting>) -> io::Result<BoxStream<'static, Link>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

fn open_router(network: &TestNetwork, slow_guard: RelayIndex) -> Router {
    let guard = network.genesis.directory.get_relay(slow_guard).unwrap().node.id;
    let environment = Environment {
        clock: Arc::new(network.clone()),
        network: Arc::new(SlowGuardNetwork { network: network.clone(), guard }),
        store: Arc::new(MemoryStore::default()),
        rng: StdRng::seed_from_u64(1),
        directory_cache: DirectoryCache::new(network.genesis.clone()),
        routing_options: Default::default(),
    };
    let router = Router::open(environment).unwrap();
    router.set_default_guard_half(GuardHalf(false));
    router
}

#[tokio::test(start_paused = true)]
async fn a_send_waits_for_the_clock_but_not_for_the_directory_of_the_outvoted_guard() {
    let (route, network) = (find_route().await, TestNetwork::new());
    network.lock().faults.clock_advances.insert(route.guard, Duration::from_secs(60));
    network.publish_directory(&[]);
    let router = open_router(&network, route.guard);
    timeout(Duration::from_secs(1), router.connect_for_send(GuardHalf(false), false)).await.unwrap().unwrap();
    assert!(network.lock().connections.len() >= 4, "the clock was not compared");
}

#[tokio::test(start_paused = true)]
async fn a_guard_that_never_finishes_its_update_does_not_withhold_that_of_another() {
    for age in [Duration::ZERO, HOUR] {
        let (route, network) = (find_route().await, TestNetwork::new());
        let router = open_router(&network, route.guard);
        sleep(HOUR).await;
        network.publish_directory(&[]);
        sleep(age).await;
        let synchronization = async {
            router.synchronize_through(Direction::Send).await.unwrap();
            router.wait_for_synchronization().await;
        };
        assert!(timeout(Duration::from_secs(8), synchronization).await.is_ok(), "age={age:?}");
        assert_eq!(router.get_directory().version(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_without_a_reachable_guard_adopts_the_directory_that_another_process_has_imported() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 1);
    let command = User::open(&network, device.store.clone(), 2);
    sleep(HOUR).await;
    move_relays(&network, None);
    device.send_bytes(0, 10).await.unwrap_err();
    let file = network.lock().nodes.directory.encode_file();
    command.import_directory(&file).unwrap();
    if device.send_bytes(0, 10).await.is_err() {
        sleep(Duration::from_secs(10)).await;
        device.save_message(0).await;
    }
    assert!(device.router.export_directory() == file);
}

#[tokio::test(start_paused = true)]
async fn an_older_directory_does_not_replace_the_stored_one_of_another_process() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 0);
    let command = User::open(&network, device.store.clone(), 2);
    let [older_file, newer_file] = [(); 2].map(|()| network.publish_directory(&[]).encode_file());
    command.import_directory(&newer_file).unwrap();
    device.router.import_directory(&older_file).unwrap();
    assert_eq!(device.restart().router.get_directory().version(), 2);
}

#[tokio::test(start_paused = true)]
async fn reads_the_stored_updates_of_the_first_release() {
    const UPDATES: Table<u64, Vec<u8>> = Table::backed_up("directory_updates");
    let network = TestNetwork::new();
    let device = Device::new(&network, 0);
    for version in 1..=3 {
        let since = network.get_time();
        sleep(HOUR).await;
        let mut update = network.publish_directory(&[RelayIndex(version as u32)]).encode_update(since).unwrap();
        // That release has no `settings` field before the signature of 48 bytes.
        assert_eq!(update.remove(update.len() - 49), 0);
        device.store.write(|transaction| UPDATES.put(transaction, &version, &update)).unwrap();
    }
    assert_eq!(device.restart().router.get_directory().version(), 3);
}

#[tokio::test(start_paused = true)]
async fn an_earlier_slow_connection_does_not_postpone_a_recovery() {
    for delay_s in [8, 21, 45] {
        let network = TestNetwork::new();
        let user = User::new(&network, 1);
        let relays = network.genesis.directory.relays.iter();
        network.lock().faults.handshake_delays =
            relays.map(|relay| (relay.index, Duration::from_secs(delay_s))).collect();
        user.run_poll(gullwing_client::PollMode::Routine).await;
        user.suspend();
        sleep(HOUR).await;
        network.lock().faults.handshake_delays.clear();
        network.lock().faults.is_validator_running = true;
        move_relays(&network, None);
        user.poll(gullwing_client::PollMode::Routine, Duration::from_secs(8)).await.unwrap();
        assert!(user.export_directory() == network.lock().nodes.directory.encode_file(), "delay_s={delay_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_after_a_recent_status_dials_two_sources_at_a_time_and_still_reaches_a_mirror() {
    let network = TestNetwork::new();
    let device = Device::new(&network, 1);
    device.router.synchronize().await.unwrap();
    device.router.suspend();
    sleep(Duration::from_mins(3)).await;
    network.set_silent_relays(&Vec::from_iter((0..60).map(RelayIndex)));
    network.lock().faults.is_validator_running = true;
    network.publish_directory(&[]);
    device.router.synchronize().await.unwrap_err();
    for expected_version in [0, 1] {
        sleep(Duration::from_secs(40)).await;
        assert_eq!(device.router.get_directory().version(), expected_version);
    }
}
