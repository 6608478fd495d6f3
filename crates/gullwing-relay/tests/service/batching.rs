//! The pauses in which a busy relay lets its input accumulate.

use std::cell::RefCell;
use std::time::Duration;

use futures::SinkExt as _;
use gullwing_protocol::directory::Direction;
use gullwing_transport::cell::{Cell, CircuitTag};
use gullwing_transport::link::LinkProtocol;

use crate::circuit::connect_relay;
use crate::network::TestNetwork;

thread_local! {
    static PAUSES: RefCell<Vec<Duration>> = RefCell::default();
}

#[tokio::test(start_paused = true)]
async fn a_stray_send_shortens_the_pauses_of_a_storage_relay_but_not_of_a_poll_forwarder() {
    for is_forwarder in [true, false] {
        let mut network = TestNetwork::start().await;
        let [guard, middle] =
            [Direction::Receive, Direction::Send].map(|direction| network.target.get_forwarders(direction)[0].clone());
        let relay = if is_forwarder { guard } else { network.target.create_mailbox().storage };
        network.restart_relay(&relay, |inputs| inputs.sleep_thread = Some(record_pause)).await;
        let mut middle_network = None;
        network.restart_relay(&middle, |inputs| middle_network = Some(inputs.network.clone())).await;
        let mut middle_link =
            middle_network.unwrap().connect(relay.node.id, &relay.node.address, LinkProtocol::Cells).await.unwrap();
        let request = Cell::ToDestination { tag: CircuitTag(1), layer: vec![0; 100].into() };
        middle_link.sink.send(request.encode()).await.unwrap();
        let mut link = connect_relay(&network.target.network, &relay).await;
        for _ in 0..500 {
            link.sink.feed(Cell::Padding(vec![0; 700].into()).encode()).await.unwrap();
            link.sink.send(Cell::Padding(vec![0; 700].into()).encode()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(PAUSES.take().last(), Some(&Duration::from_millis(if is_forwarder { 12 } else { 2 })));
    }
}

fn record_pause(duration: Duration) {
    PAUSES.with_borrow_mut(|pauses| pauses.push(duration));
}
