//! The latency of other clients while one floods a local network with subscriptions, directory requests or bytes.

use std::time::{Duration, Instant};

use futures::future::join_all;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_protocol::cover::CoverRequest;
use gullwing_protocol::directory::{Direction, RelayEntry};
use gullwing_protocol::request::{MailboxAuthorization, Request, Response, ServedFragment};
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::files::CONFIG_FILE_NAME;
use gullwing_transport::cell::{Cell, CircuitTag};
use gullwing_transport::onion::ClientChannel;

use super::build_target;
use super::circuit::{build_fetch, connect_relay, wait_until};
use super::envelope::{Mailbox, Target};
use crate::harness::TestNetwork;

const CONNECTION_COUNT: usize = 64;
/// Together, more than a relay keeps of channels or of leases.
const REQUESTS_PER_CONNECTION: usize = 1400;

fn build_subscription(authorization: MailboxAuthorization, push_delays: &[Duration]) -> Request {
    let mut request = build_fetch(authorization);
    if let Request::Fetch { lease_s, cover, .. } = &mut request {
        (*lease_s, *cover) = (900, CoverRequest::new(0, push_delays.iter().copied()));
    }
    request
}

async fn flood_relay(target: &Target, storage: &RelayEntry) {
    let mut circuit = target.open_circuit(Direction::Receive, storage).await;
    for _ in 0..REQUESTS_PER_CONNECTION {
        circuit.middle_channel = ClientChannel::new(&circuit.middle.node, &mut rand::rng()).unwrap();
        circuit.storage_channel = ClientChannel::new(&storage.node, &mut rand::rng()).unwrap();
        let authorization = circuit.sign_authorization(&target.create_mailbox().key);
        circuit.send_request(&build_subscription(authorization, &[Duration::from_secs(10); 4])).await;
        // The next cell may be a push on an earlier channel, whose keys are gone.
        super::circuit::receive_cell(&mut circuit.link).await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Returns the median and the maximum duration of a put and of a fetch, each on a new connection.
async fn measure_latencies(target: &Target, mailbox: &Mailbox) -> [(Duration, Duration); 2] {
    let mut samples = [Vec::new(), Vec::new()];
    for _ in 0..21 {
        let start = Instant::now();
        target.store_envelope(mailbox).await;
        samples[0].push(start.elapsed());
        let (key, start) = (target.create_mailbox().key, Instant::now());
        target.open_circuit(Direction::Receive, &mailbox.storage).await.fetch_fragments(&key).await;
        samples[1].push(start.elapsed());
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    samples.map(|mut durations| {
        durations.sort();
        (durations[10], durations[20])
    })
}

#[tokio::test]
#[ignore = "a measurement: see docs/storage.md"]
async fn measure_clients_beside_a_flood_of_subscriptions() {
    let network = TestNetwork::start(&[]);
    let target = build_target(&network);
    let mailbox = target.create_mailbox();
    let other =
        std::iter::repeat_with(|| target.create_mailbox()).find(|other| other.storage == mailbox.storage).unwrap();
    println!("put and fetch before the flood: {:?}", measure_latencies(&target, &other).await);

    let mut subscriber = target.open_circuit(Direction::Receive, &mailbox.storage).await;
    let request = build_subscription(subscriber.sign_authorization(&mailbox.key), &[Duration::from_secs(30)]);
    wait_until(async || subscriber.exchange_request(&request).await.ok()).await;
    let (flood_target, storage) = (build_target(&network), mailbox.storage.clone());
    let flood = std::thread::spawn(move || {
        let connections = join_all((0..CONNECTION_COUNT).map(|_| flood_relay(&flood_target, &storage)));
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(connections);
    });
    tokio::time::sleep(Duration::from_secs(20)).await;
    println!("put and fetch during the flood: {:?}", measure_latencies(&target, &other).await);
    flood.join().unwrap();
    println!("key_agreement_count={}", network.sum_relay_metric("key_agreements_total"));

    assert!(matches!(subscriber.receive_response().await, Ok(Response::Push(ServedFragment::Cover(_)))));
    let fragment = target.store_envelope(&mailbox).await.fragments.remove(0);
    assert_eq!(subscriber.receive_response().await, Ok(Response::Push(ServedFragment::Full(Box::new(fragment)))));
}

/// Sends `build_cell(middle, index)` to the guard of `direction` for 10 s, on one connection and without a pause.
async fn flood_guard(target: &Target, direction: Direction, build_cell: impl Fn(&RelayEntry, u64) -> Cell) {
    let [guard, middle] = target.get_forwarders(direction);
    let mut link = connect_relay(&target.network, guard).await;
    let (mut request_count, mut response_count) = (0, 0);
    let send_cells = async {
        while link.sink.send(build_cell(middle, request_count).encode()).await.is_ok() {
            request_count += 1;
        }
    };
    let receive_cells = async {
        while let Some(Ok(_)) = link.stream.next().await {
            response_count += 1;
        }
    };
    let flood = futures::future::join(receive_cells, send_cells);
    tokio::time::timeout(Duration::from_secs(10), flood).await.expect_err("the connection closed within 10 s");
    println!("{direction:?} guard: request_count={request_count} response_count={response_count}");
}

/// Prints the latencies through two guards before, during and after a flood of both. Asserts that no request is
/// refused.
async fn measure_guard_flood(
    network: &TestNetwork,
    build_cell: impl Fn(&RelayEntry, u64) -> Cell + Copy + Send + 'static,
) {
    let target = build_target(network);
    let mailbox = target.create_mailbox();
    println!("put and fetch before the flood: {:?}", measure_latencies(&target, &mailbox).await);
    let floods = [Direction::Send, Direction::Receive].map(|direction| {
        let target = build_target(network);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        std::thread::spawn(move || runtime.block_on(flood_guard(&target, direction, build_cell)))
    });
    tokio::time::sleep(Duration::from_millis(500)).await;
    println!("put and fetch during the flood: {:?}", measure_latencies(&target, &mailbox).await);
    floods.into_iter().for_each(|flood| flood.join().unwrap());
    println!("put and fetch after the flood: {:?}", measure_latencies(&target, &mailbox).await);
}

#[tokio::test]
#[ignore = "a measurement: see journal/client-floods.md"]
async fn measure_clients_beside_a_flood_of_directory_requests() {
    let network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let start_ms = network.genesis.directory.timestamp.0;
    let build_request = move |_: &RelayEntry, index: u64| Cell::DirectoryRequest {
        since: Timestamp(start_ms - 10_000 + index * 997 % 20_000),
        first_chunk_index: 0,
    };
    measure_guard_flood(&network, build_request).await;
}

#[tokio::test]
#[ignore = "a measurement: see journal/client-floods.md"]
async fn measure_clients_beside_a_burst_above_the_bandwidth_limit() {
    let mut network = TestNetwork::start(&["--epoch-seconds", "1200"]);
    let target = build_target(&network);
    let guard_ids = [Direction::Send, Direction::Receive].map(|direction| target.get_forwarders(direction)[0].node.id);
    network.kill_nodes(&guard_ids);
    for id in guard_ids {
        let data_directory = &network.get_node(id).node.data_directory;
        let mut config = gullwing_relay::read_config(data_directory).unwrap();
        config.bandwidth_limit_per_second = "256 KiB".parse().unwrap();
        std::fs::write(data_directory.join(CONFIG_FILE_NAME), config.to_commented_toml()).unwrap();
    }
    network.restart_nodes(&guard_ids);
    let build_cell = |middle: &RelayEntry, _| Cell::ToGuard {
        tag: CircuitTag(1),
        middle: middle.index,
        layer: vec![1; 1000].into(),
    };
    measure_guard_flood(&network, build_cell).await;
}
