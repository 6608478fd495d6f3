//! The guard, the middle, and the limits on links.

use std::time::Duration;

use bytes::Bytes;
use bytesize::ByteSize;
use futures::future::join_all;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_protocol::directory::{Direction, RelayEntry, RelayIndex};
use gullwing_protocol::request::{Refusal, Request, Response};
use gullwing_protocol::time::Timestamp;
use gullwing_transport::cell::{Cell, CircuitTag, ForwardFailure};
use gullwing_transport::link::{Link, LinkProtocol};
use gullwing_transport::socket::Sockets as _;

use crate::circuit::{Circuit, build_fetch, connect_relay, receive_cell, wait_until};
use crate::network::TestNetwork;
use crate::refusals::assert_refused;

async fn exchange_cell(link: &mut Link, cell: Cell) -> Option<Cell> {
    link.sink.send(cell.encode()).await.ok()?;
    receive_cell(link).await
}

/// Repeats `request`, as a client does after a lost cell, until its result is `expected`.
pub async fn retry_until(circuit: &mut Circuit, request: &Request, expected: Result<Response, ForwardFailure>) {
    wait_until(async || {
        let result = tokio::time::timeout(Duration::from_secs(1), circuit.exchange_request(request)).await;
        (result.as_ref() == Ok(&expected)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn refuses_roles_that_its_class_does_not_have() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let mailbox = target.create_mailbox();
    let put = Request::Put(Box::new(target.seal_envelope(&mailbox).fragments.remove(0)));
    let ([guard, middle], [receive_relay, _]) =
        (target.get_forwarders(Direction::Send), target.get_forwarders(Direction::Receive));
    let storage = &mailbox.storage;
    let unlisted = &RelayEntry { index: RelayIndex(u32::MAX), ..storage.clone() };
    for path in [
        [guard, guard, storage],
        [guard, receive_relay, storage],
        [storage, middle, storage],
        [guard, middle, receive_relay],
        [guard, unlisted, storage],
        [guard, middle, unlisted],
    ] {
        let result = Circuit::open(&target.network, path).await.exchange_request(&put).await;
        assert_eq!(result, Err(ForwardFailure::Unreachable));
    }
    assert_refused(&mut target.open_circuit(Direction::Receive, storage).await, put, Refusal::NotCandidate).await;
    let mut circuit = target.open_circuit(Direction::Send, storage).await;
    let fetch = build_fetch(circuit.sign_authorization(&mailbox.key));
    assert_refused(&mut circuit, fetch, Refusal::NotCandidate).await;
}

#[tokio::test]
async fn reports_a_stopped_or_silent_hop_and_resumes_the_circuit_when_it_returns() {
    let mut network = TestNetwork::start().await;
    let mailbox = network.target.create_mailbox();
    let put = Request::Put(Box::new(network.target.seal_envelope(&mailbox).fragments.remove(0)));
    let mut circuit = network.target.open_circuit(Direction::Send, &mailbox.storage).await;
    for (relay, is_silent) in
        [(circuit.middle.clone(), false), (mailbox.storage.clone(), false), (mailbox.storage, true)]
    {
        network.stop_relay(&relay).await;
        let _unread_streams = if is_silent { network.sockets.listen(&relay.node.address).await.ok() } else { None };
        retry_until(&mut circuit, &put, Err(ForwardFailure::Unreachable)).await;
        network.restart_relay(&relay, |_| {}).await;
        retry_until(&mut circuit, &put, Ok(Response::Saved)).await;
    }
}

#[tokio::test]
async fn responds_to_status_and_directory_requests_and_closes_on_a_malformed_cell() {
    let network = TestNetwork::start().await;
    let mut link = connect_relay(&network.target.network, network.target.get_forwarders(Direction::Send)[0]).await;
    let Some(Cell::Status { time, directory_version, silent_relays, .. }) =
        exchange_cell(&mut link, Cell::StatusRequest).await
    else {
        panic!("expected a status");
    };
    assert_eq!(
        (time, directory_version, silent_relays.iter().count()),
        (network.calendar.get_start(network.target.epoch), 0, 0)
    );
    let request = Cell::DirectoryRequest { since: Timestamp(0), first_chunk_index: u16::MAX };
    let chunk = Cell::DirectoryChunk { version: 0, chunk_index: 0, chunk_count: 0, bytes: Bytes::new() };
    assert_eq!(exchange_cell(&mut link, request).await, Some(chunk));
    link.sink.send(Bytes::from_static(&[0xff])).await.unwrap();
    assert_eq!(receive_cell(&mut link).await, None);
}

#[tokio::test]
async fn refuses_requests_beyond_the_bandwidth_limit() {
    let mut network = TestNetwork::start().await;
    let mailbox = network.target.create_mailbox();
    network.restart_relay(&mailbox.storage, |inputs| inputs.config.bandwidth_limit_per_second = ByteSize::kib(8)).await;
    let put = Request::Put(Box::new(network.target.seal_envelope(&mailbox).fragments.remove(0)));
    let mut circuit = network.target.open_circuit(Direction::Send, &mailbox.storage).await;
    let mut refusal_count = 0;
    for _ in 0..500 {
        circuit.send_request(&put).await;
    }
    for _ in 0..500 {
        refusal_count += usize::from(circuit.receive_response().await == Err(ForwardFailure::Overloaded));
    }
    assert!(refusal_count > 250, "refusal_count={refusal_count}");
    retry_until(&mut circuit, &put, Ok(Response::Saved)).await;
}

#[tokio::test(start_paused = true)]
async fn one_client_cannot_use_up_the_bandwidth_limit_of_its_guard() {
    let mut network = TestNetwork::start().await;
    let guard = network.target.get_forwarders(Direction::Send)[0].clone();
    network.restart_relay(&guard, |inputs| inputs.config.bandwidth_limit_per_second = ByteSize::kib(64)).await;
    let request = Cell::ToGuard { tag: CircuitTag(1), middle: guard.index, layer: vec![0; 1300].into() };
    let refusal = Some(Cell::FromGuard { tag: CircuitTag(1), layer: Err(ForwardFailure::Overloaded) });
    let mut link = connect_relay(&network.target.network, &guard).await;
    while exchange_cell(&mut link, request.clone()).await != refusal {}
    let mut other_link = connect_relay(&network.target.network, &guard).await;
    assert_ne!(exchange_cell(&mut other_link, request).await, refusal);
}

#[tokio::test(start_paused = true)]
async fn admits_requests_soon_after_a_burst_that_it_could_not_refuse() {
    let mut network = TestNetwork::start().await;
    let [guard, middle] = network.target.get_forwarders(Direction::Send).map(Clone::clone);
    network.restart_relay(&guard, |inputs| inputs.config.bandwidth_limit_per_second = ByteSize::kib(64)).await;
    let mut middle_network = None;
    network.restart_relay(&middle, |inputs| middle_network = Some(inputs.network.clone())).await;
    let mut link =
        middle_network.unwrap().connect(guard.node.id, &guard.node.address, LinkProtocol::Cells).await.unwrap();
    let tag = CircuitTag(1);
    for _ in 0..3000 {
        link.sink.send(Cell::FromMiddle { tag, layer: Ok(vec![0; 1300].into()) }.encode()).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    let mut link = connect_relay(&network.target.network, &guard).await;
    let response = exchange_cell(&mut link, Cell::ToGuard { tag, middle: guard.index, layer: Bytes::new() }).await;
    assert_eq!(response, Some(Cell::FromGuard { tag, layer: Err(ForwardFailure::Unreachable) }));
}

#[tokio::test]
async fn replaces_the_longest_idle_client_at_the_connection_limit() {
    let mut network = TestNetwork::start().await;
    let guard = network.target.get_forwarders(Direction::Send)[0].clone();
    network.restart_relay(&guard, |inputs| inputs.config.connection_limit = 64).await;
    let mut links = Vec::new();
    for _ in 0..100 {
        links.push(connect_relay(&network.target.network, &guard).await);
        assert!(exchange_cell(&mut links[0], Cell::StatusRequest).await.is_some());
    }
    assert_eq!(receive_cell(&mut links[1]).await, None);
    assert!(exchange_cell(&mut links[99], Cell::StatusRequest).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn limits_the_cell_rate_of_each_client_separately() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let guard = target.get_forwarders(Direction::Send)[0];
    let is_overloaded = async |link: &mut Link| {
        let tag = CircuitTag(1);
        let response = exchange_cell(link, Cell::ToGuard { tag, middle: guard.index, layer: Bytes::new() }).await;
        response == Some(Cell::FromGuard { tag, layer: Err(ForwardFailure::Overloaded) })
    };
    let mut link = connect_relay(&target.network, guard).await;
    for cell_index in 0..8_010 {
        assert_eq!(is_overloaded(&mut link).await, cell_index >= 8_000);
    }
    assert!(!is_overloaded(&mut connect_relay(&target.network, guard).await).await);
}

#[tokio::test]
async fn reports_a_silent_next_hop_in_its_status_until_it_returns() {
    let mut network = TestNetwork::start().await;
    let mailbox = network.target.create_mailbox();
    let mut circuit = network.target.open_circuit(Direction::Send, &mailbox.storage).await;
    let mut link = connect_relay(&network.target.network, &circuit.middle).await;
    let mut wait_for_report = async |is_expected| {
        wait_until(async || match exchange_cell(&mut link, Cell::StatusRequest).await? {
            Cell::Status { silent_relays, .. } => {
                (silent_relays.iter().any(|relay| relay == mailbox.storage.index) == is_expected).then_some(())
            }
            _ => None,
        })
        .await;
    };
    network.stop_relay(&mailbox.storage).await;
    let _unread_streams = network.sockets.listen(&mailbox.storage.node.address).await.unwrap();
    let put = Request::Put(Box::new(network.target.seal_envelope(&mailbox).fragments.remove(0)));
    retry_until(&mut circuit, &put, Err(ForwardFailure::Unreachable)).await;
    wait_for_report(true).await;
    network.restart_relay(&mailbox.storage, |_| {}).await;
    wait_for_report(false).await;
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_requests_gets_no_more_than_the_bandwidth_limit() {
    for (connection_count, length) in itertools::iproduct!([1, 20], [0, 100]) {
        let (tag, layer) = (CircuitTag(1), Bytes::from(vec![0; length]));
        assert_flood_is_limited(connection_count, |middle| Cell::ToGuard { tag, middle, layer: layer.clone() }).await;
        assert_flood_is_limited(connection_count, |_| Cell::ToMiddle { tag, layer: layer.clone() }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_probes_on_one_connection_gets_no_more_than_the_bandwidth_limit() {
    assert_flood_is_limited(1, |_| Cell::StatusRequest).await;
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_probes_on_many_connections_gets_no_more_than_the_bandwidth_limit() {
    for connection_count in [20, 1000] {
        assert_flood_is_limited(connection_count, |_| Cell::StatusRequest).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_probes_at_the_usual_rate_gets_every_status_during_a_flood() {
    let mut network = TestNetwork::start().await;
    let guard = network.target.get_forwarders(Direction::Send)[0].clone();
    network.restart_relay(&guard, |inputs| inputs.config.bandwidth_limit_per_second = ByteSize::kib(8)).await;
    let mut links = join_all((0..21).map(|_| connect_relay(&network.target.network, &guard))).await;
    for _ in 0..10 {
        for link in &mut links[1..] {
            for _ in 0..50 {
                link.sink.send(Cell::StatusRequest.encode()).await.unwrap();
            }
        }
        assert!(matches!(exchange_cell(&mut links[0], Cell::StatusRequest).await, Some(Cell::Status { .. })));
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// Sends a guard 4,000 cells at once, divided among `connection_count` connections. `build_cell` gets its index.
async fn assert_flood_is_limited(connection_count: usize, build_cell: impl Fn(RelayIndex) -> Cell) {
    let mut network = TestNetwork::start().await;
    let (guard, limit) = (network.target.get_forwarders(Direction::Send)[0].clone(), ByteSize::kib(8));
    network.restart_relay(&guard, |inputs| inputs.config.bandwidth_limit_per_second = limit).await;
    let count_response_bytes = async |_| {
        let (mut link, mut length) = (connect_relay(&network.target.network, &guard).await, 0);
        for _ in 0..4000 / connection_count {
            link.sink.send(build_cell(guard.index).encode()).await.unwrap();
        }
        while let Ok(Some(Ok(frame))) = tokio::time::timeout(Duration::from_secs(1), link.stream.next()).await {
            length += frame.len() as u64;
        }
        length
    };
    let total_length: u64 = join_all((0..connection_count).map(count_response_bytes)).await.into_iter().sum();
    assert!(total_length > 0, "the guard has not responded");
    // The limit allows a burst of one second, and an overdraft of another.
    let max_length = 2 * limit.as_u64();
    assert!(total_length <= max_length, "the responses exceed the bandwidth limit: total_length={total_length}");
}
