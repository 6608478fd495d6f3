//! A datagram endpoint on a socket whose packets its caller delivers.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt as _;
use futures::future::{BoxFuture, OptionFuture};
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::signature::SigningKey;
use gullwing_transport::cell::{Cell, MAX_CHUNK_LENGTH};
use gullwing_transport::datagram::{DatagramEndpoint, Delivery, MAX_DATAGRAM_LENGTH};
use gullwing_transport::link::Network as _;
use gullwing_transport::onion::build_descriptor;
use gullwing_transport::socket::{DatagramSocket, Sockets};
use gullwing_transport::tls::TlsNetwork;
use parking_lot::Mutex;
use tokio::io::ReadBuf;
use tokio::time::Instant;

const ADDRESS: &str = "127.0.0.1:1";

#[derive(Clone, Default)]
struct MemorySocket {
    sent: Arc<Mutex<Vec<Vec<u8>>>>,
    lookup_duration: Arc<Mutex<Duration>>,
    received: Arc<Mutex<VecDeque<Vec<u8>>>>,
}

impl DatagramSocket for MemorySocket {
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<SocketAddr>> {
        let (address, duration) = (address.parse().unwrap(), *self.lookup_duration.lock());
        let lookup = OptionFuture::from((!duration.is_zero()).then(|| tokio::time::sleep(duration)));
        Box::pin(lookup.map(move |_| Ok(address)))
    }

    fn send_to(&mut self, datagram: &[u8], _: SocketAddr) {
        assert!(datagram.len() <= MAX_DATAGRAM_LENGTH);
        self.sent.lock().push(datagram.to_vec());
    }

    fn poll_receive(&mut self, _: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        let Some(datagram) = self.received.lock().pop_front() else { return Poll::Pending };
        buffer.put_slice(&datagram);
        Poll::Ready(Ok(ADDRESS.parse().unwrap()))
    }
}

#[async_trait]
impl Sockets for MemorySocket {
    async fn bind_datagrams(&self, _: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        Ok(Some(Box::new(self.clone())))
    }
}

pub struct Node {
    pub endpoint: DatagramEndpoint,
    socket: MemorySocket,
    /// The only relay in this node's directory.
    pub peer: NodeDescriptor,
    pub delivery: Delivery,
}

impl Node {
    pub async fn start(seed: u8, peer_seed: u8) -> Self {
        let [identity, peer_identity] = [seed, peer_seed].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let socket = MemorySocket::default();
        let endpoint = TlsNetwork::for_node(Arc::new(socket.clone()), &identity).bind_datagrams(ADDRESS).await;
        Self {
            endpoint: endpoint.unwrap().unwrap(),
            socket,
            delivery: Delivery::BestEffort,
            peer: build_descriptor(&peer_identity, ADDRESS),
        }
    }

    pub fn set_lookup_duration(&self, duration: Duration) {
        *self.socket.lookup_duration.lock() = duration;
    }

    pub fn try_send(&mut self, frames: &[Bytes]) -> bool {
        self.endpoint.try_send(&self.peer, frames, self.delivery, false, Instant::now())
    }

    /// Handles `datagrams`, and returns their frames.
    pub fn receive_frames(&mut self, datagrams: Vec<Vec<u8>>) -> Vec<Bytes> {
        self.socket.received.lock().extend(datagrams);
        let (mut frames, context) = (Vec::new(), &mut Context::from_waker(Waker::noop()));
        let mut add_frame = |peer, cell: Cell, length| {
            assert_eq!((peer, length), (self.peer.id, cell.encode().len()));
            frames.push(cell.encode());
        };
        let is_relay = |id: &_, key: &_| (id, key) == (&self.peer.id, &self.peer.onion_key);
        while self.endpoint.poll_receive(context, is_relay, &mut add_frame).is_ready() {}
        frames
    }

    pub fn take_datagrams(&mut self) -> Vec<Vec<u8>> {
        self.receive_frames(Vec::new());
        self.endpoint.flush(Instant::now());
        std::mem::take(&mut self.socket.sent.lock())
    }

    pub fn take_returned_frames(&mut self) -> Vec<Bytes> {
        self.endpoint.take_returned_frames().into_iter().flat_map(|(_, frames)| frames).collect()
    }

    /// Delivers the datagrams of two round trips, and returns the frames that `other` receives.
    pub fn deliver_frames(&mut self, other: &mut Self) -> Vec<Bytes> {
        let run_round_trip = |_| {
            let frames = other.receive_frames(self.take_datagrams());
            self.receive_frames(other.take_datagrams());
            frames
        };
        (0..2).flat_map(run_round_trip).collect()
    }

    pub async fn advance_time(&mut self, seconds: u64) {
        tokio::time::advance(Duration::from_secs(seconds)).await;
        self.endpoint.handle_tick(Instant::now());
    }
}

pub fn build_frames(frame_count: usize, length: usize) -> Vec<Bytes> {
    (0..frame_count).map(|index| Cell::Peer(vec![index as u8; length].into()).encode()).collect()
}

pub async fn connect_nodes() -> (Node, Node) {
    let (mut initiator, mut responder) = (Node::start(1, 2).await, Node::start(2, 1).await);
    let frames = build_frames(3, MAX_CHUNK_LENGTH);
    assert!(initiator.try_send(&frames));
    assert_eq!(initiator.deliver_frames(&mut responder), frames);
    assert!(responder.try_send(&frames));
    assert_eq!(responder.deliver_frames(&mut initiator), frames);
    (initiator, responder)
}
