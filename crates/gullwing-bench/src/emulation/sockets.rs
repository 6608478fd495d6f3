//! TCP with the workload's network events. The dialing side applies them in both directions.

use std::io;
use std::mem::MaybeUninit;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt as _, SinkExt as _, StreamExt as _, stream};
use gullwing_transport::socket::{
    ByteStream, DatagramChannel, DatagramSocket, IncomingStreams, Sockets, SystemSockets, resolve_address,
};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt as _, ReadBuf};
use tokio::net::{TcpSocket, TcpStream, UdpSocket};
use tokio::sync::{OnceCell, mpsc};
use tokio::time::Instant;
use tokio_util::io::{CopyToBytes, SinkWriter, StreamReader};
use tokio_util::sync::{CancellationToken, PollSender};

use super::Emulator;
use super::datagrams::EmulatedDatagramSocket;
use super::device_channel::{DeviceChannel, OutboundQueue, spawn_outbound_queue};
use super::device_counters::DeviceCounters;
use super::path::{LocalEndpoint, Path};
use super::tcp_flow::{TcpFlow, Write, transmit_syn};
use crate::plan::UdpAccess;
use crate::timeline::Endpoint;
use crate::workload::EventKind;

/// The unsent writes in one direction. A sender with more is blocked, as by a full socket buffer.
const BUFFERED_WRITE_COUNT: usize = 4096;
const READ_BUFFER_LENGTH: usize = 16 << 10;
/// What most kernels grant of the buffer that a client requests.
const DEVICE_RECEIVE_BUFFER_LENGTH: usize = 208 << 10;
/// The loopback address of device 0.
const FIRST_DEVICE_IP: Ipv4Addr = Ipv4Addr::new(127, 128, 0, 0);
const DEVICE_IP_COUNT: u32 = 1 << 22;

/// A node that can be dialed.
pub(super) struct Server {
    pub endpoint: Endpoint,
    pub device_counters: Arc<DeviceCounters>,
    /// Cached, because a name lookup per connection would dominate the cost of a simulated device.
    socket_address: OnceCell<SocketAddr>,
}

impl Server {
    pub(super) fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, device_counters: Arc::default(), socket_address: OnceCell::new() }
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
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, DEVICE_RECEIVE_BUFFER_LENGTH)?;
    socket.connect(server).await?;
    Ok(socket)
}

/// The sockets of one node or device.
pub(crate) struct EmulatedSockets {
    local: Arc<LocalEndpoint>,
    byte_count: Arc<AtomicU64>,
    /// Cancelled while the endpoint is disconnected.
    connectivity: Mutex<CancellationToken>,
}

impl EmulatedSockets {
    /// Returns sockets that add the payload bytes of their outgoing connections to `byte_count`.
    pub(crate) fn new(emulator: Arc<Emulator>, endpoint: Endpoint, byte_count: Arc<AtomicU64>) -> Self {
        Self { local: LocalEndpoint::new(emulator, endpoint), byte_count, connectivity: Mutex::default() }
    }

    /// Breaks every connection and refuses new ones. Bytes that were already written still arrive.
    pub(crate) fn disconnect(&self) {
        self.connectivity.lock().cancel();
    }

    /// Permits new connections after [`Self::disconnect`].
    pub(crate) fn reconnect(&self) {
        *self.connectivity.lock() = CancellationToken::new();
    }

    fn get_outbound_queue(&self) -> OutboundQueue {
        let mut queues = self.local.emulator.outbound_queues.lock();
        queues.entry(tokio::runtime::Handle::current().id()).or_insert_with(spawn_outbound_queue).clone()
    }

    async fn open_stream(&self, address: &str, connectivity: CancellationToken) -> io::Result<Box<dyn ByteStream>> {
        let server = self.local.emulator.servers_by_address.get(address).ok_or(io::ErrorKind::HostUnreachable)?;
        let paths = self.local.build_paths(Some(server.endpoint));
        transmit_syn(&paths[0]).await;
        let socket = connect_tcp(self.local.endpoint, server.resolve_address(address).await?).await?;
        transmit_syn(&paths[1]).await;
        Ok(emulate_stream(socket, paths, connectivity, Arc::clone(&self.byte_count)))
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
        let (streams, local) = (SystemSockets::default().listen(address).await?, Arc::clone(&self.local));
        if !local.emulator.timeline.list_events(local.endpoint).any(|event| event.kind == EventKind::Bandwidth) {
            return Ok(streams);
        }
        let limit_stream = move |stream: io::Result<_>| {
            Ok(emulate_stream(stream?, local.build_paths(None), CancellationToken::new(), Arc::default()))
        };
        Ok(streams.map(limit_stream).boxed())
    }

    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        let Endpoint::Relay(index) = self.local.endpoint else { return Ok(None) };
        let socket = SystemSockets::default().bind_datagrams(address).await?;
        let port = resolve_address(address).await?.port();
        Ok(socket
            .map(|socket| Box::new(EmulatedDatagramSocket::new(socket, Arc::clone(&self.local), index, port)) as _))
    }

    async fn connect_datagrams(&self, address: &str) -> io::Result<Box<dyn DatagramChannel>> {
        let (Endpoint::Device(_), UdpAccess::On | UdpAccess::Blocked) =
            (self.local.endpoint, self.local.emulator.plan.device_network.udp)
        else {
            return Err(io::ErrorKind::Unsupported.into());
        };
        let connectivity = self.connectivity.lock().clone();
        if connectivity.is_cancelled() {
            return Err(io::ErrorKind::NetworkUnreachable.into());
        }
        let server = self.local.emulator.servers_by_address.get(address).ok_or(io::ErrorKind::HostUnreachable)?;
        let [outbound, inbound] = self.local.build_paths(Some(server.endpoint));
        Ok(Box::new(DeviceChannel {
            socket: connect_udp(self.local.endpoint, server.resolve_address(address).await?).await?.into(),
            outbound,
            outbound_queue: self.get_outbound_queue(),
            inbound,
            inbound_queue: Default::default(),
            disconnection: Box::pin(connectivity.clone().cancelled_owned()),
            has_trailer: self.local.emulator.has_emulated_servers(),
            connectivity,
            byte_count: Arc::clone(&self.byte_count),
            counters: Arc::clone(&server.device_counters),
            has_sent: false,
        }))
    }
}

/// Returns a stream whose bytes cross `outbound` on their way to `socket`, and `inbound` on their way from it.
fn emulate_stream(
    socket: impl ByteStream,
    [outbound, inbound]: [Path; 2],
    connectivity: CancellationToken,
    byte_count: Arc<AtomicU64>,
) -> Box<dyn ByteStream> {
    let (outgoing_sender, outgoing) = mpsc::channel(BUFFERED_WRITE_COUNT);
    let (incoming_sender, incoming) = mpsc::channel(BUFFERED_WRITE_COUNT);
    let reader = build_reader(TcpFlow::new(inbound, incoming), connectivity.clone(), Arc::clone(&byte_count));
    let outbound = TcpFlow::new(outbound, outgoing);
    tokio::spawn(async move {
        let (read_half, write_half) = tokio::io::split(socket);
        let receive = async {
            receive_writes(read_half, incoming_sender).await;
            std::future::pending::<()>().await;
        };
        tokio::select! {
            _ = transmit_writes(outbound, write_half, &connectivity, &byte_count) => {}
            () = receive => {}
        }
    });
    let sink = PollSender::new(outgoing_sender)
        .sink_map_err(|_| io::Error::from(io::ErrorKind::BrokenPipe))
        .with(|bytes| std::future::ready(io::Result::Ok((Instant::now(), bytes))));
    Box::new(tokio::io::join(reader, SinkWriter::new(CopyToBytes::new(sink))))
}

/// Writes what arrives on `flow` to `socket`, until the stream is dropped or disconnected.
async fn transmit_writes(
    mut flow: TcpFlow,
    mut socket: impl AsyncWrite + Unpin,
    connectivity: &CancellationToken,
    byte_count: &AtomicU64,
) -> io::Result<()> {
    let mut disconnection = pin!(connectivity.cancelled().fuse());
    loop {
        let arrival = std::future::poll_fn(|context| {
            if disconnection.as_mut().poll(context).is_ready() {
                flow.close_writes();
            }
            flow.poll_arrival(context)
        });
        let Some(bytes) = arrival.await else { return Ok(()) };
        byte_count.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        socket.write_all(&bytes).await?;
    }
}

/// Timestamps what the peer writes, up to and including the end of the stream.
async fn receive_writes(mut socket: impl AsyncRead + Unpin, writes: mpsc::Sender<Write>) {
    loop {
        // The buffer is on the stack and not in the future, because most connections are idle.
        let read = std::future::poll_fn(|context| {
            let mut storage = [MaybeUninit::uninit(); READ_BUFFER_LENGTH];
            let mut buffer = ReadBuf::uninit(&mut storage);
            Pin::new(&mut socket).poll_read(context, &mut buffer).map_ok(|()| Bytes::copy_from_slice(buffer.filled()))
        });
        let bytes = read.await.unwrap_or_default();
        let is_end = bytes.is_empty();
        if writes.send((Instant::now(), bytes)).await.is_err() || is_end {
            return;
        }
    }
}

/// Returns a reader of what arrives on `flow`.
fn build_reader(
    mut flow: TcpFlow,
    connectivity: CancellationToken,
    byte_count: Arc<AtomicU64>,
) -> impl AsyncRead + Send + Unpin {
    let arrivals = stream::poll_fn(move |context| flow.poll_arrival(context)).fuse();
    let counted_arrivals = arrivals.take_until(connectivity.cancelled_owned()).map(move |bytes| {
        byte_count.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        io::Result::Ok(bytes)
    });
    StreamReader::new(counted_arrivals.boxed())
}
