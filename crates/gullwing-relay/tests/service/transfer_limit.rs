//! A relay near its `monthly_transfer_limit` that no validator unlists.

use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::directory::{Direction, RelayEntry};
use gullwing_protocol::request::{Refusal, Response};
use gullwing_transport::cell::{Cell, ForwardFailure};
use gullwing_transport::link::{LinkProtocol, Network as _};

use crate::circuit::{connect_relay, receive_cell, wait_until};
use crate::network::TestNetwork;

const LIMIT_BYTES: u64 = 1_000_000_000;

async fn restart_with_traffic(network: &mut TestNetwork, relay: &RelayEntry, added_percent: u64) {
    network
        .restart_relay(relay, |inputs| {
            inputs.config.monthly_transfer_limit = Some(bytesize::ByteSize(LIMIT_BYTES));
            inputs.transfer_meter.add_sent_bytes(LIMIT_BYTES / 100 * added_percent);
        })
        .await;
}

#[tokio::test]
async fn refuses_puts_and_serves_its_fragments_at_a_bounded_rate() {
    let mut network = TestNetwork::start().await;
    let mailbox = network.target.create_mailbox();
    let envelope = network.target.store_envelope(&mailbox).await;
    // The counts of both runs add up.
    restart_with_traffic(&mut network, &mailbox.storage, 50).await;
    restart_with_traffic(&mut network, &mailbox.storage, 50).await;
    let mut owner = network.target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_eq!(owner.fetch_fragments(&mailbox.key).await, envelope.fragments[..1]);
    let mut sender = network.target.open_circuit(Direction::Send, &mailbox.storage).await;
    let fragment = &network.target.seal_envelope(&mailbox).fragments[0];
    assert_eq!(sender.put_fragment(fragment).await, Ok(Response::Refused(Refusal::NotCandidate)));

    let (fetch, mut page_count) = (owner.build_fetch(&mailbox.key, TokenPrefix::MIN, 0), 0);
    while owner.exchange_request(&fetch).await != Ok(Response::Refused(Refusal::Overloaded)) {
        owner.receive_response().await.unwrap();
        page_count += 1;
        assert!(page_count < 10_000, "the pages have no limit");
    }
    assert!(page_count > 4_000, "page_count={page_count}");
    assert_eq!(owner.acknowledge_envelope(&mailbox.key, envelope.target, None).await, Response::Saved);
}

#[tokio::test]
async fn forwards_while_it_is_paused_and_stops_at_half_of_its_reserve() {
    let mut network = TestNetwork::start().await;
    let mailbox = network.target.create_mailbox();
    let [guard, middle] = network.target.get_forwarders(Direction::Receive).map(Clone::clone);
    restart_with_traffic(&mut network, &guard, 91).await;
    restart_with_traffic(&mut network, &middle, 91).await;
    wait_until(async || {
        let link = network.target.network.connect(guard.node.id, &guard.node.address, LinkProtocol::Cells).await;
        let Some(Cell::Status { silent_relays, .. }) = receive_cell(&mut link.ok()?).await else { return None };
        silent_relays.iter().any(|relay| relay == guard.index).then_some(())
    })
    .await;
    let mut circuit = network.target.open_circuit(Direction::Receive, &mailbox.storage).await;
    assert_eq!(circuit.fetch_fragments(&mailbox.key).await, []);

    restart_with_traffic(&mut network, &middle, 5).await;
    let fetch = circuit.build_fetch(&mailbox.key, TokenPrefix::MIN, 0);
    wait_until(async || (circuit.exchange_request(&fetch).await == Err(ForwardFailure::Overloaded)).then_some(()))
        .await;
    restart_with_traffic(&mut network, &guard, 5).await;
    circuit.link = connect_relay(&network.target.network, &guard).await;
    circuit.send_request(&fetch).await;
    assert_eq!(receive_cell(&mut circuit.link).await, None);
}
