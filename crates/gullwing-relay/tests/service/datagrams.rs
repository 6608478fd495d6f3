//! The choice between datagram sessions and links.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::SinkExt as _;
use gullwing_protocol::directory::{Direction, RelayEntry, RelayIndex};
use gullwing_protocol::request::{Request, Response};
use gullwing_protocol::signature::NodeId;
use gullwing_relay::RelayInputs;
use gullwing_testnet::network::{DatagramSockets, Machine, Packet, Route, SimulatedNetwork, Transit};
use gullwing_testnet::streams::StreamSockets;
use gullwing_transport::cell::Cell;
use gullwing_transport::socket::{ByteStream, DatagramSocket, IncomingStreams, Sockets};
use gullwing_transport::tls::TlsNetwork;

use crate::circuit::{connect_relay, receive_cell};
use crate::forwarding::retry_until;
use crate::network::TestNetwork;

/// Sockets with which a relay reaches others by datagrams or by streams, but never both.
struct FilteredSockets {
    streams: Arc<StreamSockets>,
    datagrams: DatagramSockets,
    passes_datagrams: Arc<AtomicBool>,
}

#[async_trait]
impl Sockets for FilteredSockets {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        if self.passes_datagrams.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        self.streams.connect(address).await
    }

    async fn listen(&self, address: &str) -> io::Result<IncomingStreams> {
        self.streams.listen(address).await
    }

    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        self.datagrams.bind_datagrams(address).await
    }
}

/// Returns a configuration function that gives a relay of `network` its [`FilteredSockets`].
fn build_socket_filter(network: &TestNetwork, passes_datagrams: Arc<AtomicBool>) -> impl Fn(&mut RelayInputs) + use<> {
    let (datagram_network, passes_in_tap) = (Arc::new(SimulatedNetwork::default()), Arc::clone(&passes_datagrams));
    datagram_network.add_tap(move |_: Route, _: Packet<'_>, transit: &mut Transit| {
        transit.copy_count = passes_in_tap.load(Ordering::Relaxed).into();
    });
    let create_sockets = |relay: &RelayEntry| {
        let machine = Machine::Relay(relay.index.0);
        datagram_network.start_machine(machine, None);
        let sockets = FilteredSockets {
            streams: Arc::clone(&network.sockets),
            datagrams: DatagramSockets::new(&datagram_network, machine),
            passes_datagrams: Arc::clone(&passes_datagrams),
        };
        (relay.node.id, Arc::new(sockets))
    };
    let sockets: HashMap<_, _> = network.target.directory.directory().relays.iter().map(create_sockets).collect();
    move |inputs| {
        let sockets = Arc::clone(&sockets[&NodeId(inputs.identity.public_key())]);
        inputs.network = Arc::new(TlsNetwork::for_node(sockets, &inputs.identity));
    }
}

#[tokio::test]
async fn forwards_without_links_and_falls_back_to_them_when_datagrams_are_blocked() {
    let mut network = TestNetwork::start().await;
    let passes_datagrams = Arc::new(AtomicBool::new(true));
    let configure = &build_socket_filter(&network, Arc::clone(&passes_datagrams));
    let mailbox = network.target.create_mailbox();
    let [guard, middle] = network.target.get_forwarders(Direction::Send).map(Clone::clone);
    for relay in [&guard, &middle, &mailbox.storage] {
        network.restart_relay(relay, configure).await;
    }
    // A repeated response to an earlier stage would go to that stage's circuit.
    let save_fragment = async |network: &TestNetwork| {
        let put = Request::Put(Box::new(network.target.seal_envelope(&mailbox).fragments.remove(0)));
        let mut circuit = network.target.open_circuit(Direction::Send, &mailbox.storage).await;
        retry_until(&mut circuit, &put, Ok(Response::Saved)).await;
    };
    save_fragment(&network).await;
    // The guard's handshake is now lost, and so are the packets of the middle's session.
    passes_datagrams.store(false, Ordering::Relaxed);
    network.restart_relay(&guard, configure).await;
    save_fragment(&network).await;
}

async fn list_silent_relays(network: &TestNetwork, guard: &RelayEntry) -> Vec<RelayIndex> {
    let mut link = connect_relay(&network.target.network, guard).await;
    link.sink.send(Cell::StatusRequest.encode()).await.unwrap();
    let Some(Cell::Status { silent_relays, .. }) = receive_cell(&mut link).await else { panic!("expected a status") };
    silent_relays.iter().collect()
}

#[tokio::test(start_paused = true)]
async fn every_senders_guard_reports_a_failed_storage_relay_within_two_seconds_without_any_request() {
    let mut network = TestNetwork::start().await;
    let configure = &build_socket_filter(&network, Arc::new(AtomicBool::new(true)));
    let relays = network.target.directory.directory().relays.clone();
    for relay in &relays {
        network.restart_relay(relay, configure).await;
    }
    let mut time = network.calendar.get_start(network.target.epoch);
    let mut run_network = async |network: &TestNetwork, duration_s: u32| {
        for _ in 0..duration_s * 20 {
            time = time + Duration::from_millis(50);
            network.set_time(time);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    // Handshakes that failed during the restarts are repeated within this time.
    run_network(&network, 40).await;
    let (storage, class) =
        (network.target.create_mailbox().storage, network.target.get_forwarders(Direction::Send)[0].class);
    network.stop_relay(&storage).await;
    run_network(&network, 2).await;
    // The class has four relays, so one of them is no monitor of `storage` and needs a hint.
    let guards: Vec<_> = relays.iter().filter(|relay| relay.class == class).collect();
    assert_eq!(guards.len(), 4);
    for guard in guards {
        assert_eq!(list_silent_relays(&network, guard).await, [storage.index]);
    }
}
