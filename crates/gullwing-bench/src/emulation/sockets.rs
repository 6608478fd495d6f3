//! TCP with the workload's delays and partitions. The dialing side applies them in both directions.

use std::io;
use std::mem::MaybeUninit;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{SinkExt as _, StreamExt as _, stream};
use gullwing_transport::socket::{
    ByteStream, DatagramChannel, DatagramSocket, IncomingStreams, Sockets, SystemSockets, resolve_address,
};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWriteExt as _, ReadBuf};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio::sync::{OnceCell, mpsc};
use tokio::time::Instant;
use tokio_util::io::{CopyToBytes, SinkWriter, StreamReader};
use tokio_util::sync::{CancellationToken, PollSender};

use super::Emulator;
use super::datagrams::EmulatedDatagramSocket;
use super::device_channel::ChannelForwarder;
use crate::plan::UdpAccess;
use crate::timeline::Endpoint;
use crate::workload::EventKind;

/// The writes in flight in one direction. A sender with more is blocked, as by a full TCP window.
const WINDOW_SEGMENT_COUNT: usize = 4096;
const READ_BUFFER_LENGTH: usize = 16 << 10;
/// Linux's initial retransmission timeouts for a SYN and for data. Each loss doubles them.
const SYN_TIMEOUT: Duration = Duration::from_secs(1);
const DATA_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);
/// The loopback address of device 0.
const FIRST_DEVICE_IP: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 0);
const DEVICE_IP_COUNT: u32 = 1 << 22;

/// The time of a write and its bytes. Empty bytes are the end of the stream.
type Segment = (Instant, Bytes);

/// A node that can be dialed.
pub(super) struct Server {
    pub endpoint: Endpoint,
    /// Cached, because a name lookup per connection would dominate the cost of a simulated device.
    socket_address: OnceCell<SocketAddr>,
}

impl Server {
    pub(super) fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, socket_address: OnceCell::new() }
    }

    pub(super) async fn resolve_address(&self, address: &str) -> io::Result<SocketAddr> {
        self.socket_address.get_or_try_init(|| resolve_address(address)).await.copied()
    }
}

/// Gives each device its own source address on loopback. One address has only 28,000 UDP ports, and Linux takes a
/// millisecond to find a TCP port once it has 14,000 connections to the same server.
fn select_source_ip(source: Endpoint, server: SocketAddr) -> Option<IpAddr> {
    let (Endpoint::Device(index), IpAddr::V4(server_ip)) = (source, server.ip()) else { return None };
    server_ip.is_loopback().then(|| Ipv4Addr::from_bits(FIRST_DEVICE_IP.to_bits() + index % DEVICE_IP_COUNT).into())
}

async fn connect_tcp(source: Endpoint, server: SocketAddr) -> io::Result<TcpStream> {
    let socket = if server.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    if let Some(ip) = select_source_ip(source, server) {
        socket.bind((ip, 0).into())?;
    }
    socket.set_nodelay(true)?;
    socket.connect(server).await
}

async fn connect_udp(source: Endpoint, server: SocketAddr) -> io::Result<UdpSocket> {
    let any_ip = if server.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((select_source_ip(source, server).unwrap_or(any_ip), 0)).await?;
    socket.connect(server).await?;
    Ok(socket)
}

/// One direction of a connection.
pub(super) struct Path {
    emulator: Arc<Emulator>,
    source: Endpoint,
    destination: Endpoint,
    /// When the previous segment was last transmitted. Later segments wait for it.
    last_transmission: Instant,
}

impl Path {
    pub(super) fn new(emulator: &Arc<Emulator>, source: Endpoint, destination: Endpoint) -> Self {
        Self { emulator: Arc::clone(emulator), source, destination, last_transmission: Instant::now() }
    }

    fn is_partitioned(&self, instant: Instant) -> bool {
        let mut partitions = self.emulator.timeline.list_partitions(self.source, self.destination);
        self.emulator.clock.get_time(instant).is_some_and(|time| partitions.any(|interval| interval.contains(&time)))
    }

    fn has_device(&self) -> bool {
        [self.source, self.destination].iter().any(|endpoint| matches!(endpoint, Endpoint::Device(_)))
    }

    /// Returns whether a packet that is sent at `instant` is lost.
    fn draw_loss(&self, instant: Instant) -> bool {
        let loss_fraction = if self.has_device() { self.emulator.plan.device_network.loss_fraction } else { 0.0 };
        self.is_partitioned(instant) || rand::random_bool(loss_fraction)
    }

    /// Returns the arrival time of a datagram, unless it is lost.
    pub(super) fn draw_arrival(&self, sent_at: Instant) -> Option<Instant> {
        let is_blocked = self.has_device() && self.emulator.plan.device_network.udp == UdpAccess::Blocked;
        (!is_blocked && !self.draw_loss(sent_at)).then(|| sent_at + self.get_delay(sent_at))
    }

    fn get_delay(&self, instant: Instant) -> Duration {
        let Emulator { plan, timeline, clock, .. } = &*self.emulator;
        let round_trip_ms = if self.has_device() { plan.workload.device_rtt_ms } else { plan.workload.relay_rtt_ms };
        let added_ms = clock.get_time(instant).map(|time| timeline.sum_values(self.source, EventKind::Delay, time));
        Duration::from_secs_f64((round_trip_ms / 2.0 + added_ms.unwrap_or_default()) / 1e3)
    }

    async fn wait_for_arrival(&mut self, written_at: Instant, mut retransmission_timeout: Duration) {
        self.last_transmission = self.last_transmission.max(written_at);
        while self.draw_loss(self.last_transmission) {
            self.last_transmission += retransmission_timeout;
            retransmission_timeout = MAX_RETRANSMISSION_TIMEOUT.min(retransmission_timeout * 2);
        }
        let arrival = self.last_transmission + self.get_delay(self.last_transmission);
        if arrival > Instant::now() {
            tokio::time::sleep_until(arrival).await;
        }
    }
}

/// The sockets of one node or device.
pub(crate) struct EmulatedSockets {
    emulator: Arc<Emulator>,
    endpoint: Endpoint,
    byte_count: Arc<AtomicU64>,
    /// Cancelled while the endpoint is disconnected.
    connectivity: Mutex<CancellationToken>,
}

impl EmulatedSockets {
    /// Returns sockets that add the payload bytes of their outgoing connections to `byte_count`.
    pub(crate) fn new(emulator: Arc<Emulator>, endpoint: Endpoint, byte_count: Arc<AtomicU64>) -> Self {
        Self { emulator, endpoint, byte_count, connectivity: Mutex::default() }
    }

    /// Breaks every connection and refuses new ones. Bytes that were already written still arrive.
    pub(crate) fn disconnect(&self) {
        self.connectivity.lock().cancel();
    }

    /// Permits new connections after [`Self::disconnect`].
    pub(crate) fn reconnect(&self) {
        *self.connectivity.lock() = CancellationToken::new();
    }

    async fn open_stream(&self, address: &str, connectivity: CancellationToken) -> io::Result<Box<dyn ByteStream>> {
        let server = self.emulator.servers_by_address.get(address).ok_or(io::ErrorKind::HostUnreachable)?;
        let mut outbound = Path::new(&self.emulator, self.endpoint, server.endpoint);
        let mut inbound = Path::new(&self.emulator, server.endpoint, self.endpoint);
        outbound.wait_for_arrival(Instant::now(), SYN_TIMEOUT).await;
        let mut socket = connect_tcp(self.endpoint, server.resolve_address(address).await?).await?;
        inbound.wait_for_arrival(Instant::now(), SYN_TIMEOUT).await;

        let (outgoing_sender, outgoing) = mpsc::channel(WINDOW_SEGMENT_COUNT);
        let (incoming_sender, incoming) = mpsc::channel(WINDOW_SEGMENT_COUNT);
        let reader = build_reader(incoming, inbound, connectivity.clone(), Arc::clone(&self.byte_count));
        let byte_count = Arc::clone(&self.byte_count);
        tokio::spawn(async move {
            let (read_half, write_half) = socket.split();
            let receive = async {
                receive_segments(read_half, incoming_sender).await;
                std::future::pending::<()>().await;
            };
            tokio::select! {
                _ = transmit_segments(outgoing, outbound, write_half, &connectivity, &byte_count) => {}
                () = receive => {}
            }
        });
        let sink = PollSender::new(outgoing_sender)
            .sink_map_err(|_| io::Error::from(io::ErrorKind::BrokenPipe))
            .with(|bytes| std::future::ready(io::Result::Ok((Instant::now(), bytes))));
        Ok(Box::new(tokio::io::join(reader, SinkWriter::new(CopyToBytes::new(sink)))))
    }
}

#[async_trait]
impl Sockets for EmulatedSockets {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        let connectivity = self.connectivity.lock().clone();
        let result = connectivity.run_until_cancelled(self.open_stream(address, connectivity.clone())).await;
        result.ok_or(io::ErrorKind::NetworkUnreachable)?
    }

    async fn listen(&self, address: &str) -> io::Result<IncomingStreams> {
        SystemSockets::default().listen(address).await
    }

    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        let Endpoint::Relay(index) = self.endpoint else { return Ok(None) };
        let socket = SystemSockets::default().bind_datagrams(address).await?;
        Ok(socket.map(|socket| Box::new(EmulatedDatagramSocket::new(socket, Arc::clone(&self.emulator), index)) as _))
    }

    async fn connect_datagrams(&self, address: &str) -> io::Result<Box<dyn DatagramChannel>> {
        let (Endpoint::Device(_), UdpAccess::On | UdpAccess::Blocked) =
            (self.endpoint, self.emulator.plan.device_network.udp)
        else {
            return Err(io::ErrorKind::Unsupported.into());
        };
        let connectivity = self.connectivity.lock().clone();
        if connectivity.is_cancelled() {
            return Err(io::ErrorKind::NetworkUnreachable.into());
        }
        let server = self.emulator.servers_by_address.get(address).ok_or(io::ErrorKind::HostUnreachable)?;
        let forwarder = ChannelForwarder {
            socket: connect_udp(self.endpoint, server.resolve_address(address).await?).await?,
            outbound: Path::new(&self.emulator, self.endpoint, server.endpoint),
            inbound: Path::new(&self.emulator, server.endpoint, self.endpoint),
            has_trailer: self.emulator.has_emulated_servers(),
            connectivity,
            byte_count: Arc::clone(&self.byte_count),
        };
        Ok(forwarder.open_channel())
    }
}

/// Writes each segment to `socket` at its arrival time, until the stream is dropped or disconnected.
async fn transmit_segments(
    mut segments: mpsc::Receiver<Segment>,
    mut path: Path,
    mut socket: WriteHalf<'_>,
    connectivity: &CancellationToken,
    byte_count: &AtomicU64,
) -> io::Result<()> {
    loop {
        let segment = connectivity.run_until_cancelled(segments.recv()).await.unwrap_or_else(|| {
            segments.close();
            segments.try_recv().ok()
        });
        let Some((written_at, bytes)) = segment else { break };
        byte_count.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        path.wait_for_arrival(written_at, DATA_TIMEOUT).await;
        socket.write_all(&bytes).await?;
    }
    path.wait_for_arrival(Instant::now(), DATA_TIMEOUT).await;
    Ok(())
}

/// Timestamps what the server writes, up to and including the end of the stream.
async fn receive_segments(mut socket: ReadHalf<'_>, segments: mpsc::Sender<Segment>) {
    loop {
        // The buffer is on the stack and not in the future, because most connections are idle.
        let read = std::future::poll_fn(|context| {
            let mut storage = [MaybeUninit::uninit(); READ_BUFFER_LENGTH];
            let mut buffer = ReadBuf::uninit(&mut storage);
            Pin::new(&mut socket).poll_read(context, &mut buffer).map_ok(|()| Bytes::copy_from_slice(buffer.filled()))
        });
        let bytes = read.await.unwrap_or_default();
        let is_end = bytes.is_empty();
        if segments.send((Instant::now(), bytes)).await.is_err() || is_end {
            return;
        }
    }
}

/// Returns a reader that yields each of `segments` at its arrival time.
fn build_reader(
    segments: mpsc::Receiver<Segment>,
    path: Path,
    connectivity: CancellationToken,
    byte_count: Arc<AtomicU64>,
) -> impl AsyncRead + Send + Unpin {
    let arrivals = stream::unfold((segments, path), |(mut segments, mut path)| async move {
        let (written_at, bytes) = segments.recv().await?;
        path.wait_for_arrival(written_at, DATA_TIMEOUT).await;
        (!bytes.is_empty()).then_some((bytes, (segments, path)))
    });
    let counted_arrivals = arrivals.take_until(connectivity.cancelled_owned()).map(move |bytes| {
        byte_count.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        io::Result::Ok(bytes)
    });
    StreamReader::new(counted_arrivals.boxed())
}
