//! The statuses that a guard sends without a probe.

use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt as _, StreamExt as _};
use gullwing_protocol::directory::{Direction, RelayEntry, RelayIndex};
use gullwing_transport::cell::{Cell, CircuitTag, STATUS_LIFETIME};
use gullwing_transport::link::Link;
use gullwing_transport::socket::Sockets as _;
use tokio::time::{sleep, timeout};

use crate::circuit::connect_relay;
use crate::network::TestNetwork;

/// Sends a request for `middle`, and returns the silent relays of the status update that it causes.
async fn request_update(link: &mut Link, middle: &RelayEntry) -> Option<Vec<RelayIndex>> {
    let request = Cell::ToGuard { tag: CircuitTag(1), middle: middle.index, layer: Bytes::new() };
    link.sink.send(request.encode()).await.unwrap();
    let mut update = None;
    while let Ok(frame) = timeout(Duration::from_millis(100), link.stream.next()).await {
        if let Cell::StatusUpdate { silent_relays, .. } = Cell::decode(&frame.unwrap().unwrap()).unwrap() {
            update = Some(silent_relays.iter().collect());
        }
    }
    update
}

#[tokio::test(start_paused = true)]
async fn a_request_gets_a_status_only_if_the_last_one_is_old_or_lacks_a_silent_relay() {
    let mut network = TestNetwork::start().await;
    let [guard, middle] = network.target.get_forwarders(Direction::Receive).map(Clone::clone);
    let mut link = connect_relay(&network.target.network, &guard).await;
    for (idle_time, expected) in [(Duration::ZERO, None), (STATUS_LIFETIME / 2, None), (STATUS_LIFETIME, Some(vec![]))]
    {
        sleep(idle_time).await;
        assert_eq!(request_update(&mut link, &guard).await, expected);
    }
    network.stop_relay(&middle).await;
    let _unread_streams = network.sockets.listen(&middle.node.address).await.unwrap();
    assert_eq!(request_update(&mut link, &middle).await, None);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(request_update(&mut link, &guard).await, Some(vec![middle.index]));
}
