//! Admission control. A clock that advances in long steps makes every timer late, as a shortage of CPU does.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt as _;
use gullwing_protocol::directory::{Direction, RelayEntry};
use gullwing_protocol::request::Request;
use gullwing_runtime::memory_disk::MemoryDisk;
use gullwing_transport::cell::{Cell, CircuitTag, ForwardFailure};
use gullwing_transport::link::{Link, LinkProtocol, Network as _};

use crate::circuit::{connect_relay, receive_cell};
use crate::network::TestNetwork;

const CLIENT_COUNT: usize = 30;

/// Makes the relays' samples 150 ms late for `duration_s` seconds.
async fn delay_relays(duration_s: u64) {
    for _ in 0..duration_s * 5 {
        tokio::time::advance(Duration::from_millis(200)).await;
        for _ in 0..50 {
            tokio::task::yield_now().await;
        }
    }
}

async fn count_refused_connections(network: &TestNetwork, direction: Direction) -> usize {
    let (node, mut refusal_count) = (&network.target.get_forwarders(direction)[0].node, 0);
    for _ in 0..CLIENT_COUNT {
        if let Err(error) = network.target.network.connect(node.id, &node.address, LinkProtocol::Cells).await {
            assert_eq!(error.kind(), io::ErrorKind::ResourceBusy);
            refusal_count += 1;
        }
    }
    refusal_count
}

/// Sends a cell on each of `links`. It names no valid middle, so `guard` answers it at once in any case.
async fn count_refused_cells(links: &mut [Link], guard: &RelayEntry) -> usize {
    let (tag, mut refusal_count) = (CircuitTag(1), 0);
    for link in links {
        link.sink.send(Cell::ToGuard { tag, middle: guard.index, layer: Bytes::new() }.encode()).await.unwrap();
        let Some(Cell::FromGuard { layer, .. }) = receive_cell(link).await else { panic!("expected a response") };
        refusal_count += usize::from(matches!(layer, Err(ForwardFailure::NotAdmitted(_))));
    }
    refusal_count
}

#[tokio::test(start_paused = true)]
async fn refuses_recipients_before_senders_and_recovers() {
    let network = TestNetwork::start().await;
    delay_relays(10).await;
    assert!(count_refused_connections(&network, Direction::Receive).await > CLIENT_COUNT / 2);
    assert_eq!(count_refused_connections(&network, Direction::Send).await, 0);
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert_eq!(count_refused_connections(&network, Direction::Receive).await, 0);
}

#[tokio::test(start_paused = true)]
async fn refuses_new_sessions_and_continues_admitted_ones() {
    let network = TestNetwork::start().await;
    let (guard, mut links) = (network.target.get_forwarders(Direction::Receive)[0], Vec::new());
    for _ in 0..2 * CLIENT_COUNT {
        links.push(connect_relay(&network.target.network, guard).await);
    }
    assert_eq!(count_refused_cells(&mut links, guard).await, 0);
    let (active_links, idle_links) = links.split_at_mut(CLIENT_COUNT);
    for _ in 0..10 {
        delay_relays(1).await;
        assert_eq!(count_refused_cells(active_links, guard).await, 0);
    }
    assert!(count_refused_cells(idle_links, guard).await > CLIENT_COUNT / 2);
}

#[tokio::test(start_paused = true)]
async fn admits_the_late_acknowledgement_of_a_delivery() {
    let TestNetwork { target, .. } = &TestNetwork::start().await;
    let (mailbox, mut links) = (target.create_mailbox(), Vec::new());
    target.store_envelope(&mailbox).await;
    for _ in 0..CLIENT_COUNT {
        let mut circuit = target.open_circuit(Direction::Receive, &mailbox.storage).await;
        assert_eq!(circuit.fetch_fragments(&mailbox.key).await.len(), 1);
        links.push(circuit.link);
    }
    delay_relays(10).await;
    assert_eq!(count_refused_cells(&mut links, target.get_forwarders(Direction::Receive)[0]).await, 0);
}

#[tokio::test(start_paused = true)]
async fn refuses_recipients_while_most_storage_relays_are_overloaded() {
    for (slow_count, expects_refusals) in [(1, false), (usize::MAX, true)] {
        let (mut network, mut disks) = (TestNetwork::start().await, Vec::new());
        let (directory, epoch) = (Arc::clone(&network.target.directory), network.target.epoch);
        let storage_relays = directory.directory().relays.iter().filter(|relay| relay.class.phase == epoch.phase());
        for relay in storage_relays.take(slow_count) {
            let disk = Arc::new(MemoryDisk::default());
            network.restart_relay(relay, |inputs| inputs.disk = disk.clone()).await;
            disks.push((relay, disk));
        }
        for (relay, disk) in &disks {
            disk.set_sync_latency(Duration::from_secs(60));
            let mailbox = std::iter::repeat_with(|| network.target.create_mailbox())
                .find(|mailbox| directory.get_placement(epoch, mailbox.group).preference_list.contains(&relay.index));
            let put = Request::Put(Box::new(network.target.seal_envelope(&mailbox.unwrap()).fragments.remove(0)));
            let mut circuit = network.target.open_circuit(Direction::Send, relay).await;
            circuit.send_request(&put).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
            disk.set_sync_latency(Duration::ZERO);
        }
        let guard = network.target.get_forwarders(Direction::Receive)[0];
        let mut links = [connect_relay(&network.target.network, guard).await];
        for _ in 0..200 {
            tokio::time::sleep(Duration::from_millis(200)).await;
            assert_eq!(count_refused_cells(&mut links, guard).await, 0);
        }
        let refusal_count = count_refused_connections(&network, Direction::Receive).await;
        assert_eq!(refusal_count > 0, expects_refusals, "slow_count={}", disks.len());
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert_eq!(count_refused_connections(&network, Direction::Receive).await, 0);
    }
}

#[tokio::test]
#[should_panic(expected = "one token has paid for two envelopes")]
async fn refuses_a_token_that_was_spent_at_another_relay() {
    let network = TestNetwork::start().await;
    let (target, first) = (&network.target, network.target.create_mailbox());
    let mut mailboxes = std::iter::repeat_with(|| target.create_mailbox());
    let second = mailboxes.find(|other| other.storage.index != first.storage.index).unwrap();
    let (token, mut responses) = (target.signer.mint_token(&mut rand::rng()), Vec::new());
    for mailbox in [first, second] {
        let fragment = target.seal_with_token(&mailbox, &token).fragments.remove(0);
        responses.push(target.open_circuit(Direction::Send, &mailbox.storage).await.put_fragment(&fragment).await);
    }
    assert_eq!(responses[0], Ok(gullwing_protocol::request::Response::Saved));
    assert_ne!(responses[1], responses[0], "one token has paid for two envelopes");
}
