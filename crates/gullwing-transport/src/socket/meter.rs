//! Counts the bytes of a node's sockets as its network link carries them.

use std::any::Any;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt as _, TryStreamExt as _};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::{ByteStream, DatagramChannel, DatagramSocket, IncomingStreams, IsolationKey, Sockets};

const ETHERNET_HEADER_LENGTH: u64 = 14;
const IPV4_HEADER_LENGTH: u64 = 20;
const IPV6_HEADER_LENGTH: u64 = 40;
const UDP_HEADER_LENGTH: u64 = 8;
/// With the timestamp option.
const TCP_HEADER_LENGTH: u64 = 32;
/// The segments in each direction that the kernel's counters lack: a SYN, and what follows the close.
const UNCOUNTED_SEGMENT_COUNT: u64 = 2;
/// The payload that is assumed per segment where the kernel reports no counters.
const ESTIMATED_SEGMENT_LENGTH: usize = 1200;
/// The estimated segments between two reads of the kernel's counters.
const SEGMENTS_PER_SAMPLE: u64 = 64;

/// The bytes that have left and reached a node, with their Ethernet, IP and TCP or UDP headers.
#[derive(Debug, Default)]
pub struct TransferMeter {
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
}

impl TransferMeter {
    /// Adds to the bytes that have left.
    pub fn add_sent_bytes(&self, byte_count: u64) {
        self.sent_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    fn add_received_bytes(&self, byte_count: u64) {
        self.received_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Returns the sent and the received bytes since the last call.
    pub fn take_byte_counts(&self) -> [u64; 2] {
        [&self.sent_bytes, &self.received_bytes].map(|count| count.swap(0, Ordering::Relaxed))
    }
}

fn get_packet_overhead(peer: Option<SocketAddr>) -> u64 {
    let is_ipv4 = peer.is_some_and(|address| address.ip().to_canonical().is_ipv4());
    ETHERNET_HEADER_LENGTH + if is_ipv4 { IPV4_HEADER_LENGTH } else { IPV6_HEADER_LENGTH }
}

fn get_datagram_length(payload_length: usize, peer: Option<SocketAddr>) -> u64 {
    payload_length as u64 + UDP_HEADER_LENGTH + get_packet_overhead(peer)
}

/// Adds the traffic of `sockets` to `meter`.
pub struct MeteredSockets {
    /// The sockets that carry the traffic.
    pub sockets: Arc<dyn Sockets>,
    /// The counts.
    pub meter: Arc<TransferMeter>,
}

impl MeteredSockets {
    fn wrap_connection(&self, result: io::Result<Box<dyn ByteStream>>) -> io::Result<Box<dyn ByteStream>> {
        result
            .map(|stream| MeteredStream::wrap_stream(stream, &self.meter))
            .inspect_err(|_| self.meter.add_sent_bytes(get_packet_overhead(None) + TCP_HEADER_LENGTH))
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods)]
impl Sockets for MeteredSockets {
    async fn resolve_candidates(&self, address: &str) -> io::Result<Vec<String>> {
        self.sockets.resolve_candidates(address).await
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        self.wrap_connection(self.sockets.connect(address).await)
    }

    async fn connect_isolated(&self, address: &str, key: IsolationKey) -> io::Result<Box<dyn ByteStream>> {
        self.wrap_connection(self.sockets.connect_isolated(address, key).await)
    }

    async fn listen(&self, address: &str) -> io::Result<IncomingStreams> {
        let meter = Arc::clone(&self.meter);
        Ok(self.sockets.listen(address).await?.map_ok(move |stream| MeteredStream::wrap_stream(stream, &meter)).boxed())
    }

    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        let socket = self.sockets.bind_datagrams(address).await?;
        Ok(socket.map(|socket| Box::new(MeteredSocket { socket, meter: Arc::clone(&self.meter) }) as _))
    }

    async fn connect_datagrams(&self, address: &str) -> io::Result<Box<dyn DatagramChannel>> {
        let channel = self.sockets.connect_datagrams(address).await?;
        Ok(Box::new(MeteredChannel { channel, peer: address.parse().ok(), meter: Arc::clone(&self.meter) }))
    }
}

struct MeteredSocket {
    socket: Box<dyn DatagramSocket>,
    meter: Arc<TransferMeter>,
}

#[deny(clippy::missing_trait_methods)]
impl DatagramSocket for MeteredSocket {
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<SocketAddr>> {
        self.socket.resolve_address(address)
    }

    fn send_to(&mut self, datagram: &[u8], address: SocketAddr) {
        self.meter.add_sent_bytes(get_datagram_length(datagram.len(), Some(address)));
        self.socket.send_to(datagram, address);
    }

    fn send_frames_to(&mut self, datagram: &[u8], frames: &[Bytes], address: SocketAddr) {
        self.meter.add_sent_bytes(get_datagram_length(datagram.len(), Some(address)));
        self.socket.send_frames_to(datagram, frames, address);
    }

    fn flush(&mut self) {
        self.socket.flush();
    }

    fn get_receive_capacity(&self) -> usize {
        self.socket.get_receive_capacity()
    }

    fn poll_receive(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        let previous_length = buffer.filled().len();
        let source = ready!(self.socket.poll_receive(context, buffer))?;
        self.meter.add_received_bytes(get_datagram_length(buffer.filled().len() - previous_length, Some(source)));
        Poll::Ready(Ok(source))
    }

    fn set_deferral_interval(&mut self, interval: Option<Duration>) {
        self.socket.set_deferral_interval(interval);
    }
}

struct MeteredChannel {
    channel: Box<dyn DatagramChannel>,
    peer: Option<SocketAddr>,
    meter: Arc<TransferMeter>,
}

#[deny(clippy::missing_trait_methods)]
impl DatagramChannel for MeteredChannel {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        self.meter.add_sent_bytes(get_datagram_length(datagram.len(), self.peer));
        self.channel.send(datagram)
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>> {
        let datagram = ready!(self.channel.poll_receive(context))?;
        self.meter.add_received_bytes(get_datagram_length(datagram.len(), self.peer));
        Poll::Ready(Ok(datagram))
    }
}

/// The totals of one TCP connection. Each wraps around.
#[derive(Clone, Copy, Default)]
pub(super) struct SegmentCounts {
    pub sent: u32,
    pub received: u32,
    pub retransmitted_bytes: u64,
}

/// Counts each payload at once, and the headers, acknowledgements and retransmissions at intervals.
struct MeteredStream {
    stream: Box<dyn ByteStream>,
    meter: Arc<TransferMeter>,
    header_length: u64,
    sampled_counts: SegmentCounts,
    /// The data segments of both directions since the last sample.
    estimated_segment_count: u64,
}

fn get_tcp_stream(stream: &dyn ByteStream) -> Option<&TcpStream> {
    (stream as &dyn Any).downcast_ref()
}

impl MeteredStream {
    fn wrap_stream(stream: Box<dyn ByteStream>, meter: &Arc<TransferMeter>) -> Box<dyn ByteStream> {
        let peer = get_tcp_stream(&*stream).and_then(|stream| stream.peer_addr().ok());
        Box::new(Self {
            stream,
            meter: Arc::clone(meter),
            header_length: get_packet_overhead(peer) + TCP_HEADER_LENGTH,
            sampled_counts: SegmentCounts::default(),
            estimated_segment_count: 0,
        })
    }

    fn record_write(&mut self, length: usize) -> Poll<io::Result<usize>> {
        self.meter.add_sent_bytes(length as u64);
        self.record_segments(length);
        Poll::Ready(Ok(length))
    }

    fn record_segments(&mut self, payload_length: usize) {
        self.estimated_segment_count += payload_length.div_ceil(ESTIMATED_SEGMENT_LENGTH) as u64;
        if self.estimated_segment_count >= SEGMENTS_PER_SAMPLE {
            self.count_overhead(0);
        }
    }

    fn read_segment_counts(&self) -> Option<SegmentCounts> {
        #[cfg(target_os = "linux")]
        return super::options::read_segment_counts(get_tcp_stream(&*self.stream)?).ok();
        #[cfg(not(target_os = "linux"))]
        None
    }

    /// Without the kernel's counters, each data segment is assumed to have an acknowledgement of its own.
    fn count_overhead(&mut self, extra_segment_count: u64) {
        let (previous, estimate) = (self.sampled_counts, std::mem::take(&mut self.estimated_segment_count) as u32);
        let current = self.read_segment_counts().unwrap_or(SegmentCounts {
            sent: previous.sent.wrapping_add(estimate),
            received: previous.received.wrapping_add(estimate),
            ..previous
        });
        let count_header_bytes = |count: u32| (u64::from(count) + extra_segment_count) * self.header_length;
        let retransmitted_bytes = current.retransmitted_bytes.saturating_sub(previous.retransmitted_bytes);
        self.meter.add_sent_bytes(count_header_bytes(current.sent.wrapping_sub(previous.sent)) + retransmitted_bytes);
        self.meter.add_received_bytes(count_header_bytes(current.received.wrapping_sub(previous.received)));
        self.sampled_counts = current;
    }
}

impl Drop for MeteredStream {
    fn drop(&mut self) {
        self.count_overhead(UNCOUNTED_SEGMENT_COUNT);
    }
}

impl AsyncRead for MeteredStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let previous_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let length = buffer.filled().len() - previous_length;
        self.meter.add_received_bytes(length as u64);
        self.record_segments(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let length = ready!(Pin::new(&mut self.stream).poll_write(context, bytes))?;
        self.record_write(length)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let length = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.record_write(length)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};

    use super::*;
    use crate::socket::SystemSockets;

    fn create_sockets() -> MeteredSockets {
        MeteredSockets { sockets: Arc::new(SystemSockets::default()), meter: Arc::default() }
    }

    #[tokio::test]
    async fn counts_each_datagram_with_its_headers() {
        let (sockets, peer) = (create_sockets(), tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap());
        let mut socket = sockets.bind_datagrams("127.0.0.1:0").await.unwrap().unwrap();
        socket.send_to(&[0; 100], peer.local_addr().unwrap());
        socket.flush();
        peer.send_to(&[0; 7], peer.recv_from(&mut [0; 100]).await.unwrap().1).await.unwrap();
        std::future::poll_fn(|context| socket.poll_receive(context, &mut ReadBuf::new(&mut [0; 100]))).await.unwrap();
        assert_eq!(sockets.meter.take_byte_counts(), [142, 49]);
        assert_eq!(sockets.meter.take_byte_counts(), [0, 0]);
    }

    /// The estimate would count twice as many segments.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn counts_the_segments_that_the_kernel_reports() {
        const EXCHANGE_COUNT: u64 = 200;
        let (sockets, listener) = (create_sockets(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
        let mut stream = sockets.connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let mut peer = listener.accept().await.unwrap().0;
        for _ in 0..EXCHANGE_COUNT {
            stream.write_u64(0).await.unwrap();
            peer.read_u64().await.unwrap();
            peer.write_u8(0).await.unwrap();
            stream.read_u8().await.unwrap();
        }
        drop(stream);
        for (byte_count, payload_length) in sockets.meter.take_byte_counts().into_iter().zip([8, 1]) {
            let header_count = (byte_count - EXCHANGE_COUNT * payload_length) / 66;
            assert!((EXCHANGE_COUNT..EXCHANGE_COUNT * 3 / 2).contains(&header_count), "header_count={header_count}");
        }
    }
}
