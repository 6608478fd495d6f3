//! Datagram sessions between two endpoints, over sockets whose packets the tests deliver.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::signature::SigningKey;
use gullwing_transport::cell::{Cell, MAX_CHUNK_LENGTH};
use gullwing_transport::datagram::{DatagramEndpoint, MAX_DATAGRAM_LENGTH, WINDOW_PACKET_COUNT};
use gullwing_transport::link::Network as _;
use gullwing_transport::onion::build_descriptor;
use gullwing_transport::socket::{ByteStream, DatagramSocket, IncomingStreams, Sockets};
use gullwing_transport::tls::TlsNetwork;
use parking_lot::Mutex;
use tokio::io::ReadBuf;
use tokio::time::Instant;

const ADDRESS: &str = "127.0.0.1:1";

#[derive(Clone, Default)]
struct MemorySocket {
    sent: Arc<Mutex<Vec<Vec<u8>>>>,
    received: Arc<Mutex<VecDeque<Vec<u8>>>>,
}

impl DatagramSocket for MemorySocket {
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<SocketAddr>> {
        Box::pin(std::future::ready(Ok(address.parse().unwrap())))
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
    async fn connect(&self, _: &str) -> io::Result<Box<dyn ByteStream>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn listen(&self, _: &str) -> io::Result<IncomingStreams> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn bind_datagrams(&self, _: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        Ok(Some(Box::new(self.clone())))
    }
}

struct Node {
    endpoint: DatagramEndpoint,
    socket: MemorySocket,
    /// The only relay in this node's directory.
    peer: NodeDescriptor,
}

impl Node {
    async fn start(seed: u8, peer_seed: u8) -> Self {
        let [identity, peer_identity] = [seed, peer_seed].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let socket = MemorySocket::default();
        let endpoint = TlsNetwork::for_node(Arc::new(socket.clone()), &identity).bind_datagrams(ADDRESS).await;
        Self { endpoint: endpoint.unwrap().unwrap(), socket, peer: build_descriptor(&peer_identity, ADDRESS) }
    }

    fn try_send(&mut self, frames: &[Bytes]) -> bool {
        self.endpoint.try_send(&self.peer, frames, false, Instant::now())
    }

    /// Handles `datagrams`, and returns their frames.
    fn receive_frames(&mut self, datagrams: Vec<Vec<u8>>) -> Vec<Bytes> {
        self.socket.received.lock().extend(datagrams);
        let (mut frames, context) = (Vec::new(), &mut Context::from_waker(Waker::noop()));
        let mut add_frame = |peer, cell: Cell, length| {
            assert_eq!((peer, length), (self.peer.id, cell.encode().len()));
            frames.push(cell.encode());
        };
        while self.endpoint.poll_receive(context, |id| *id == self.peer.id, &mut add_frame).is_ready() {}
        frames
    }

    fn take_datagrams(&mut self) -> Vec<Vec<u8>> {
        self.receive_frames(Vec::new());
        std::mem::take(&mut self.socket.sent.lock())
    }

    fn take_returned_frames(&mut self) -> Vec<Bytes> {
        self.endpoint.take_returned_frames().into_iter().flat_map(|(_, frames)| frames).collect()
    }

    /// Delivers the datagrams of two round trips, and returns the frames that `other` receives.
    fn deliver_frames(&mut self, other: &mut Self) -> Vec<Bytes> {
        let run_round_trip = |_| {
            let frames = other.receive_frames(self.take_datagrams());
            self.receive_frames(other.take_datagrams());
            frames
        };
        (0..2).flat_map(run_round_trip).collect()
    }

    async fn advance_time(&mut self, seconds: u64) {
        tokio::time::advance(Duration::from_secs(seconds)).await;
        self.endpoint.handle_tick(Instant::now());
    }
}

fn build_frames(frame_count: usize, length: usize) -> Vec<Bytes> {
    (0..frame_count).map(|index| Cell::Peer(vec![index as u8; length].into()).encode()).collect()
}

async fn connect_nodes() -> (Node, Node) {
    let (mut initiator, mut responder) = (Node::start(1, 2).await, Node::start(2, 1).await);
    let frames = build_frames(3, MAX_CHUNK_LENGTH);
    assert!(initiator.try_send(&frames));
    assert_eq!(initiator.deliver_frames(&mut responder), frames);
    assert!(responder.try_send(&frames));
    assert_eq!(responder.deliver_frames(&mut initiator), frames);
    (initiator, responder)
}

#[tokio::test(start_paused = true)]
async fn delivers_the_first_short_cells_in_the_third_datagram() {
    let (mut initiator, mut responder) = (Node::start(1, 2).await, Node::start(2, 1).await);
    assert!(initiator.try_send(&build_frames(4, 200)));
    let [hello] = initiator.take_datagrams().try_into().unwrap();
    responder.receive_frames(vec![hello[..MAX_DATAGRAM_LENGTH - 1].to_vec()]);
    assert!(responder.take_datagrams().is_empty(), "an answer to a short hello would amplify");
    responder.receive_frames(vec![hello; 2]);
    let [accept] = responder.take_datagrams().try_into().unwrap();
    initiator.receive_frames(vec![accept; 2]);
    let [finish] = initiator.take_datagrams().try_into().unwrap();
    assert_eq!(responder.receive_frames(vec![finish; 2]), build_frames(4, 200));
}

#[tokio::test(start_paused = true)]
async fn returns_the_frames_if_either_identity_is_unexpected() {
    for (seed, peer_seed) in [(3, 1), (2, 3)] {
        let (mut initiator, mut responder) = (Node::start(1, 2).await, Node::start(seed, peer_seed).await);
        assert!(initiator.try_send(&build_frames(1, 9)));
        assert!(initiator.deliver_frames(&mut responder).is_empty());
        assert_eq!(initiator.take_returned_frames(), build_frames(1, 9));
        assert!(!initiator.try_send(&build_frames(1, 9)));
        assert_eq!(responder.endpoint.count_peers(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn starts_no_session_from_a_truncated_or_changed_last_flight() {
    const FLIGHT_OFFSET: usize = 13;
    for is_truncated in [false, true] {
        let (mut initiator, mut responder) = (Node::start(1, 2).await, Node::start(2, 1).await);
        initiator.try_send(&[]);
        responder.receive_frames(initiator.take_datagrams());
        initiator.receive_frames(responder.take_datagrams());
        let mut finish = initiator.take_datagrams().remove(0);
        let byte_index = if is_truncated { FLIGHT_OFFSET - size_of::<u32>() } else { finish.len() - 1 };
        finish[byte_index] = finish[byte_index].wrapping_sub(1);
        responder.receive_frames(vec![finish]);
        assert_eq!(responder.endpoint.count_peers(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn waits_only_once_for_a_peer_whose_datagrams_are_blocked() {
    let (mut initiator, frames) = (Node::start(1, 2).await, build_frames(1, 9));
    assert!(initiator.try_send(&frames));
    initiator.take_datagrams();
    initiator.advance_time(1).await;
    assert_eq!(initiator.take_returned_frames(), frames);
    assert!(!initiator.try_send(&frames) && initiator.take_datagrams().is_empty());
    initiator.advance_time(60).await;
    assert!(!initiator.try_send(&frames));
    assert!(initiator.deliver_frames(&mut Node::start(2, 1).await).is_empty());
    assert!(initiator.try_send(&frames));
}

#[tokio::test(start_paused = true)]
async fn loses_nothing_to_a_restart_of_the_peer() {
    let ((mut initiator, _), frames) = (connect_nodes().await, build_frames(2, 9));
    let mut responder = Node::start(2, 1).await;
    initiator.advance_time(10).await;
    assert!(initiator.try_send(&frames));
    assert!(initiator.deliver_frames(&mut responder).is_empty());
    assert_eq!(initiator.take_returned_frames(), frames);
    assert!(initiator.try_send(&frames));
    assert_eq!(initiator.deliver_frames(&mut responder), frames);
}

#[tokio::test(start_paused = true)]
async fn reopens_the_window_for_received_packets_only() {
    let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, 9));
    for expected_count in (1..=WINDOW_PACKET_COUNT).rev() {
        while initiator.try_send(&frames) {}
        let mut datagrams = initiator.take_datagrams();
        assert_eq!(datagrams.len(), expected_count);
        responder.receive_frames(datagrams.split_off(1));
        assert!(responder.try_send(&frames));
        responder.deliver_frames(&mut initiator);
    }
    assert!(!initiator.try_send(&frames));
    initiator.advance_time(10).await;
    assert!(initiator.try_send(&frames));
    assert_eq!(initiator.deliver_frames(&mut responder), frames);
}

#[tokio::test(start_paused = true)]
async fn sends_nothing_in_a_suspended_session_until_the_peer_does() {
    let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, 9));
    initiator.endpoint.suspend_sessions(&initiator.peer.id);
    assert!(!initiator.try_send(&frames));
    responder.try_send(&frames);
    responder.deliver_frames(&mut initiator);
    assert!(initiator.try_send(&frames));
}

#[tokio::test(start_paused = true)]
async fn erases_the_keys_of_an_expired_session() {
    let ((mut initiator, mut responder), frames) = (connect_nodes().await, build_frames(1, 9));
    initiator.try_send(&frames);
    let recorded_datagrams = initiator.take_datagrams();
    for seconds in [3600, 60] {
        responder.advance_time(seconds).await;
    }
    assert!(responder.receive_frames(recorded_datagrams).is_empty());
    responder.take_datagrams();
    assert!(initiator.try_send(&frames));
    assert_eq!(initiator.deliver_frames(&mut responder), frames);
}
