//! Moves the cells of a TLS link between two nodes to UDP, under keys exported from the TLS session.
//!
//! The listener sends an empty TLS frame once it can receive datagrams, and the dialer sends the first one.
//! Packet 0 of each direction is a random challenge of the largest length, which the peer echoes over TLS. A
//! direction uses TLS until then, so a link works where UDP is blocked, and a forged source address receives one
//! datagram only. The TLS connection also reports the end of the link. There is no congestion control.

mod cipher;

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use futures::{SinkExt as _, StreamExt as _, TryStreamExt as _, future, sink, stream};
use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use self::cipher::{Flow, FlowId};
use crate::cell::MAX_CELL_LENGTH;
use crate::link::{FrameSink, Link};

/// The ALPN identifier with which both ends agree to use datagrams.
pub(crate) const PROTOCOL_NAME: &[u8] = b"gullwing-datagram-cells/1";
/// The TLS exporter label of a link's secret.
pub(crate) const EXPORTER_LABEL: &[u8] = b"EXPORTER-gullwing/v1/datagram-link";

const MAX_DATAGRAM_LENGTH: usize = 1400;
/// Received datagrams that wait for one link's reader. Further ones are dropped.
const RECEIVE_QUEUE_LENGTH: usize = 1024;
/// The requested kernel buffer, which must hold what arrives while the relay verifies a batch.
const SOCKET_BUFFER_LENGTH: usize = 8 << 20;

/// An authentic datagram's packet number, payload and source.
type Packet = (u32, Bytes, SocketAddr);
type Flows = Mutex<HashMap<FlowId, (Flow, mpsc::Sender<Packet>)>>;

/// The UDP socket that all datagram links of one node share.
pub struct DatagramEndpoint {
    socket: Arc<UdpSocket>,
    incoming_flows: Arc<Flows>,
    _receiver: AbortOnDropHandle<()>,
}

impl DatagramEndpoint {
    /// Binds UDP `address`, which must be the address of the node's TCP listener.
    pub async fn bind(address: &str) -> io::Result<Self> {
        let socket = UdpSocket::bind(address).await;
        let socket =
            socket.map_err(|error| io::Error::new(error.kind(), format!("cannot bind UDP {address}: {error}")))?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_LENGTH)?;
        let (socket, incoming_flows) = (Arc::new(socket), Arc::default());
        let receiver = tokio::spawn(receive_datagrams(Arc::clone(&socket), Arc::clone(&incoming_flows)));
        Ok(Self { socket, incoming_flows, _receiver: AbortOnDropHandle::new(receiver) })
    }

    /// Returns a link that starts on `tls_link` and moves to UDP. Only the dialer has a `peer_address`.
    pub(crate) async fn upgrade_link(
        &self,
        tls_link: Link,
        secret: &[u8; 32],
        peer_address: Option<&str>,
    ) -> io::Result<Link> {
        let dialed_address = match peer_address {
            Some(address) => tokio::net::lookup_host(address).await?.next(),
            None => None,
        };
        let is_dialer = peer_address.is_some();
        let incoming_flow = Flow::derive(secret, !is_dialer);
        let state = Arc::new(LinkState {
            socket: Arc::clone(&self.socket),
            outgoing_flow: Mutex::new(Flow::derive(secret, is_dialer)),
            tls_sink: tls_link.sink.into(),
            challenge: rand::random_iter().take(MAX_CELL_LENGTH).collect(),
            dialed_address,
            challenged_address: OnceLock::new(),
            validated_address: OnceLock::new(),
            registration: (Arc::downgrade(&self.incoming_flows), incoming_flow.id),
        });
        let (sender, mut packets) = mpsc::channel(RECEIVE_QUEUE_LENGTH);
        self.incoming_flows.lock().insert(incoming_flow.id, (incoming_flow, sender));
        if !is_dialer {
            state.send_frame(Bytes::new()).await?;
        }

        let [udp_state, tls_state] = [Arc::clone(&state), Arc::clone(&state)];
        let udp_frames = stream::poll_fn(move |context| packets.poll_recv(context))
            .map(Ok)
            .try_filter_map(move |packet| Arc::clone(&udp_state).handle_packet(packet));
        let tls_frames = tls_link
            .stream
            .try_filter_map(move |frame| Arc::clone(&tls_state).handle_tls_frame(frame))
            .chain(stream::once(future::ready(Err(io::ErrorKind::UnexpectedEof.into()))));
        let sink = sink::unfold(state, |state, frame| async { state.send_frame(frame).await.map(|()| state) });
        Ok(Link { peer: tls_link.peer, sink: Box::pin(sink), stream: stream::select(udp_frames, tls_frames).boxed() })
    }
}

async fn receive_datagrams(socket: Arc<UdpSocket>, flows: Arc<Flows>) {
    let mut buffer = [0; MAX_DATAGRAM_LENGTH];
    loop {
        if let Ok((length, source)) = socket.recv_from(&mut buffer).await
            && let Some((flow_id, body)) = buffer[..length].split_first_chunk_mut()
            && let Some((flow, packets)) = flows.lock().get_mut::<FlowId>(flow_id)
            && let Some((number, payload)) = flow.open_datagram(body)
        {
            // A link may drop cells.
            let _ = packets.try_send((number, Bytes::copy_from_slice(payload), source));
        }
    }
}

/// What the two halves of a link share.
struct LinkState {
    socket: Arc<UdpSocket>,
    outgoing_flow: Mutex<Flow>,
    tls_sink: tokio::sync::Mutex<FrameSink>,
    challenge: Bytes,
    dialed_address: Option<SocketAddr>,
    challenged_address: OnceLock<SocketAddr>,
    validated_address: OnceLock<SocketAddr>,
    registration: (Weak<Flows>, FlowId),
}

impl LinkState {
    async fn send_datagram(&self, payload: &[u8], address: SocketAddr) -> io::Result<()> {
        let datagram = self.outgoing_flow.lock().seal_datagram(payload);
        let datagram = datagram.ok_or_else(|| io::Error::other("the link's packet numbers are exhausted"))?;
        self.socket.send_to(&datagram, address).await.map(drop)
    }

    /// Sends packet 0, unless it was sent. If it fails, the link stays on TLS.
    async fn send_challenge(&self, address: SocketAddr) {
        if self.challenged_address.set(address).is_ok() {
            let _ = self.send_datagram(&self.challenge, address).await;
        }
    }

    /// Returns `frame`, unless it is the listener's empty frame or the echo of the challenge.
    async fn handle_tls_frame(self: Arc<Self>, frame: Bytes) -> io::Result<Option<Bytes>> {
        match (self.dialed_address, self.challenged_address.get()) {
            (Some(address), _) if frame.is_empty() => self.send_challenge(address).await,
            (_, Some(&address)) if frame == self.challenge => _ = self.validated_address.set(address),
            _ => return Ok(Some(frame)),
        }
        Ok(None)
    }

    async fn send_frame(&self, frame: Bytes) -> io::Result<()> {
        match self.validated_address.get() {
            Some(&address) => self.send_datagram(&frame, address).await,
            None => self.tls_sink.lock().await.send(frame).await,
        }
    }

    /// Returns the frame in `packet`, or answers it if it is the peer's challenge.
    async fn handle_packet(self: Arc<Self>, (number, payload, source): Packet) -> io::Result<Option<Bytes>> {
        if number > 0 {
            return Ok(Some(payload));
        }
        self.send_challenge(source).await;
        self.tls_sink.lock().await.send(payload).await?;
        Ok(None)
    }
}

impl Drop for LinkState {
    fn drop(&mut self) {
        let (flows, flow_id) = &self.registration;
        flows.upgrade().map(|flows| flows.lock().remove(flow_id));
    }
}
