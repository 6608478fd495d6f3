//! One client floods a storage relay and a middle with new channels, leases and cover pushes.

use std::time::{Duration, Instant};

use futures::future::join_all;
use gullwing_protocol::cover::CoverRequest;
use gullwing_protocol::directory::{Direction, RelayEntry};
use gullwing_protocol::request::{MailboxAuthorization, Request, Response, ServedFragment};
use gullwing_transport::onion::ClientChannel;

use super::build_target;
use super::circuit::{build_fetch, wait_until};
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
        circuit.middle_channel = ClientChannel::new(&circuit.middle.node.onion_key, &mut rand::rng()).unwrap();
        circuit.storage_channel = ClientChannel::new(&storage.node.onion_key, &mut rand::rng()).unwrap();
        let authorization = circuit.sign_authorization(&target.create_mailbox().key);
        circuit.send_request(&build_subscription(authorization, &[Duration::from_secs(10); 4])).await;
        // The next cell may be a push on an earlier channel, whose keys are gone.
        super::circuit::receive_cell(&mut circuit.link).await.unwrap();
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Returns the median durations of a put and of a fetch, each on a new connection.
async fn measure_latencies(target: &Target, mailbox: &Mailbox) -> [Duration; 2] {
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
    samples.map(|mut durations| *durations.select_nth_unstable(10).1)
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
