//! The choice between datagram sessions and links.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use futures::SinkExt as _;
use futures::future::BoxFuture;
use gullwing_protocol::directory::{Direction, RelayEntry, RelayIndex};
use gullwing_protocol::request::{Request, Response};
use gullwing_relay::RelayInputs;
use gullwing_transport::cell::Cell;
use gullwing_transport::socket::{ByteStream, DatagramSocket, IncomingStreams, Sockets};
use gullwing_transport::tls::TlsNetwork;
use parking_lot::Mutex;
use tokio::io::ReadBuf;
use tokio::sync::mpsc;

use crate::circuit::{connect_relay, receive_cell};
use crate::forwarding::retry_until;
use crate::network::{MemorySockets, TestNetwork};

type Datagram = (Vec<u8>, SocketAddr);

/// Sockets with which relays reach each other by datagrams or by streams, but never both.
#[derive(Clone)]
struct FilteredSockets {
    streams: Arc<MemorySockets>,
    receivers: Arc<Mutex<HashMap<SocketAddr, mpsc::UnboundedSender<Datagram>>>>,
    passes_datagrams: Arc<AtomicBool>,
}

/// Maps `nodeN.invalid:1` to port N.
fn parse_address(address: &str) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], address["node".len()..address.find('.').unwrap()].parse().unwrap()))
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
        let ((sender, datagrams), address) = (mpsc::unbounded_channel(), parse_address(address));
        self.receivers.lock().insert(address, sender);
        Ok(Some(Box::new(FilteredSocket { sockets: self.clone(), address, datagrams })))
    }
}

struct FilteredSocket {
    sockets: FilteredSockets,
    address: SocketAddr,
    datagrams: mpsc::UnboundedReceiver<Datagram>,
}

impl DatagramSocket for FilteredSocket {
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<SocketAddr>> {
        Box::pin(std::future::ready(Ok(parse_address(address))))
    }

    fn send_to(&mut self, datagram: &[u8], address: SocketAddr) {
        if self.sockets.passes_datagrams.load(Ordering::Relaxed) {
            self.sockets.receivers.lock().get(&address).map(|queue| queue.send((datagram.to_vec(), self.address)));
        }
    }

    fn poll_receive(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        let (datagram, source) = ready!(self.datagrams.poll_recv(context)).unwrap();
        buffer.put_slice(&datagram);
        Poll::Ready(Ok(source))
    }
}

#[tokio::test]
async fn forwards_without_links_and_falls_back_to_them_when_datagrams_are_blocked() {
    let mut network = TestNetwork::start().await;
    let (streams, passes_datagrams) = (network.sockets.clone(), Arc::new(AtomicBool::new(true)));
    let sockets = Arc::new(FilteredSockets { streams, receivers: Arc::default(), passes_datagrams });
    let configure =
        |inputs: &mut RelayInputs| inputs.network = Arc::new(TlsNetwork::for_node(sockets.clone(), &inputs.identity));
    let mailbox = network.target.create_mailbox();
    let [guard, middle] = network.target.get_forwarders(Direction::Send).map(Clone::clone);
    for relay in [&guard, &middle, &mailbox.storage] {
        network.restart_relay(relay, configure).await;
    }
    // A repeated answer to an earlier stage would go to that stage's circuit.
    let save_fragment = async |network: &TestNetwork| {
        let put = Request::Put(Box::new(network.target.seal_envelope(&mailbox).fragments.remove(0)));
        let mut circuit = network.target.open_circuit(Direction::Send, &mailbox.storage).await;
        retry_until(&mut circuit, &put, Ok(Response::Saved)).await;
    };
    save_fragment(&network).await;
    // The guard's handshake is now lost, and so are the packets of the middle's session.
    sockets.passes_datagrams.store(false, Ordering::Relaxed);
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
    let (streams, passes_datagrams) = (network.sockets.clone(), Arc::new(AtomicBool::new(true)));
    let sockets = Arc::new(FilteredSockets { streams, receivers: Arc::default(), passes_datagrams });
    let relays = network.target.directory.directory().relays.clone();
    for relay in &relays {
        let configure = |inputs: &mut RelayInputs| {
            inputs.network = Arc::new(TlsNetwork::for_node(sockets.clone(), &inputs.identity))
        };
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
