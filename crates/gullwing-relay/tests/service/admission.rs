//! Admission control. A clock that advances in long steps makes every timer late, as a shortage of CPU does.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::SinkExt as _;
use gullwing_protocol::directory::{Direction, RelayEntry};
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
