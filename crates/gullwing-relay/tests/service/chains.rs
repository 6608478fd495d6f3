//! What a storage relay accepts from the previous relay of a chain.

use futures::SinkExt as _;
use gullwing_protocol::compact::TokenPrefix;
use gullwing_protocol::directory::{Direction, RelayEntry};
use gullwing_protocol::request::{Response, ServedFragment};
use gullwing_transport::cell::{Cell, Chain, ChainEntry, CircuitTag, ForwardFailure, MAX_CHAIN_LENGTH};
use gullwing_transport::link::{Link, LinkProtocol, Network as _};
use gullwing_transport::tls::TlsNetwork;

use crate::circuit::receive_cell;
use crate::network::{TestNetwork, derive_identity};

const TAG: CircuitTag = CircuitTag(7);

/// Stops `source`, and connects to `destination` under its identity.
async fn connect_as(network: &mut TestNetwork, source: &RelayEntry, destination: &RelayEntry) -> Link {
    network.stop_relay(source).await;
    let dialer = TlsNetwork::for_node(network.sockets.clone(), &derive_identity(source.index.0));
    dialer.connect(destination.node.id, &destination.node.address, LinkProtocol::Cells).await.unwrap()
}

/// Returns the next response to a request with [`TAG`].
async fn receive_response(link: &mut Link) -> Cell {
    loop {
        if let cell @ (Cell::FromDestination { tag: TAG, .. } | Cell::FromChain { tag: TAG, .. }) =
            receive_cell(link).await.unwrap()
        {
            return cell;
        }
    }
}

#[tokio::test]
async fn refuses_a_chain_that_no_honest_relay_sends() {
    let mut network = TestNetwork::start().await;
    let storage = network.target.create_mailbox().storage;
    let [source, middle] = network.target.get_forwarders(Direction::Receive).map(Clone::clone);
    let send_middle = network.target.get_forwarders(Direction::Send)[0].clone();
    let list_entries = |count, length| vec![ChainEntry { relay: storage.index, layer: vec![0; length].into() }; count];
    for (source, middle, requests, responses) in [
        (&source, middle.index, Vec::new(), Vec::new()),
        (&source, storage.index, Vec::new(), Vec::new()),
        (&send_middle, send_middle.index, Vec::new(), Vec::new()),
        (&source, source.index, list_entries(1, 1), Vec::new()),
        (&source, source.index, Vec::new(), list_entries(1, 648)),
        (&source, source.index, list_entries(MAX_CHAIN_LENGTH, 88), Vec::new()),
    ] {
        let mut link = connect_as(&mut network, source, &storage).await;
        let cell = Cell::ToChain {
            tag: TAG,
            layer: Default::default(),
            chain: Box::new(Chain { responses, ..Chain::new(middle, requests) }),
        };
        link.sink.send(cell.encode()).await.unwrap();
        let expected = Cell::FromDestination { tag: TAG, layer: Err(ForwardFailure::Unreachable) };
        assert_eq!(receive_response(&mut link).await, expected);
    }
}

#[tokio::test]
async fn a_fetch_through_another_middle_diverts_no_push() {
    let mut network = TestNetwork::start().await;
    let mailbox = network.target.create_mailbox();
    let mut circuit = network.target.open_circuit(Direction::Receive, &mailbox.storage).await;
    circuit.fetch_page(&mailbox.key, TokenPrefix::MIN, 600).await;
    let directory = network.target.directory.clone();
    let thief = directory.get_relay(directory.get_active_relays(circuit.middle.class)[2]).unwrap();
    let mut link = connect_as(&mut network, thief, &mailbox.storage).await;
    let request = circuit.build_fetch(&mailbox.key, TokenPrefix::MIN, 0);
    let (_, layer) = circuit.storage_channel.seal_request(&request).unwrap();
    let chain = Box::new(Chain::new(thief.index, Vec::new()));
    link.sink.send(Cell::ToChain { tag: TAG, layer, chain }.encode()).await.unwrap();
    assert!(matches!(receive_response(&mut link).await, Cell::FromChain { .. }));
    let (_, layer) = circuit.storage_channel.seal_request(&request).unwrap();
    link.sink.send(Cell::ToDestination { tag: TAG, layer }.encode()).await.unwrap();
    assert!(matches!(receive_response(&mut link).await, Cell::FromDestination { .. }));
    let fragment = network.target.store_envelope(&mailbox).await.fragments.remove(0);
    assert_eq!(circuit.receive_response().await, Ok(Response::Push(ServedFragment::Full(Box::new(fragment)))));
}

#[tokio::test]
async fn an_overloaded_relay_refuses_a_chain_only_to_a_middle_that_has_sent_it() {
    let mut network = TestNetwork::start().await;
    let (mailbox, directory) = (network.target.create_mailbox(), network.target.directory.clone());
    let (storage, middle) = (&mailbox.storage, network.target.get_forwarders(Direction::Receive)[0].clone());
    let liar =
        directory.get_relay(directory.get_placement(network.target.epoch, mailbox.group).preference_list[1]).unwrap();
    network
        .restart_relay(storage, |inputs| inputs.config.bandwidth_limit_per_second = bytesize::ByteSize::kib(8))
        .await;
    let mut middle_link = connect_as(&mut network, &middle, storage).await;
    middle_link.sink.send(Cell::StatusRequest.encode()).await.unwrap();
    receive_cell(&mut middle_link).await.unwrap();
    let mut liar_link = connect_as(&mut network, liar, storage).await;
    // A chain that is passed on returns this entry, which shows that it was not admitted.
    let responses = vec![ChainEntry { relay: liar.index, layer: vec![0; 40].into() }];
    let chain = Box::new(Chain { responses, ..Chain::new(middle.index, Vec::new()) });
    let frame = Cell::ToChain { tag: TAG, layer: vec![0; 1178].into(), chain }.encode();
    let list_frames = || futures::stream::iter(std::iter::repeat_n(frame.clone(), 200).map(Ok));
    liar_link.sink.send_all(&mut list_frames()).await.unwrap();
    assert!(matches!(receive_response(&mut middle_link).await, Cell::FromChain { .. }));
    middle_link.sink.send_all(&mut list_frames()).await.unwrap();
    let refusal = Cell::FromDestination { tag: TAG, layer: Err(ForwardFailure::Overloaded) };
    while receive_response(&mut middle_link).await != refusal {}
}
