//! The operating system's UDP.
//!
//! On Linux a second socket on the same port receives the deferrable datagrams. A busy relay reads that one on a
//! timer, so a put wakes it at once and a poll does not.

mod batch;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::FutureExt as _;
use futures::future::BoxFuture;
use quinn_udp::UdpSocketState;
use socket2::{Socket, Type};
use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, ReadBuf};
use tokio::time::{Instant, Sleep};

use self::batch::{ReceiveBatch, SendBatch};
use super::{DatagramSocket, create_dual_stack_socket};

/// The requested kernel buffers of a socket, which must hold what arrives while a relay verifies a batch.
const BUFFER_LENGTH: usize = 4 << 20;
/// What the kernel charges to a buffer for a datagram with one full cell.
const DATAGRAM_MEMORY_LENGTH: usize = 2304;
/// The urgent datagrams in a row after which the deferrable socket is read first.
const MAX_URGENT_RUN_LENGTH: usize = 4;

type SharedSocket = Arc<std::net::UdpSocket>;

/// The event on which a socket is read.
enum ReadTrigger {
    Readiness(AsyncFd<SharedSocket>),
    Timer(Pin<Box<Sleep>>, Duration),
}

impl ReadTrigger {
    /// Registers for reading only, because every sent datagram would otherwise cause a writability event.
    #[expect(deprecated, reason = "sound for an owned socket that is never replaced")]
    fn register_socket(socket: &SharedSocket) -> io::Result<Self> {
        AsyncFd::with_interest(Arc::clone(socket), Interest::READABLE).map(Self::Readiness)
    }
}

struct Receiver {
    socket: SharedSocket,
    trigger: ReadTrigger,
    state: UdpSocketState,
    batch: ReceiveBatch,
}

impl Receiver {
    fn new(socket: Socket) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        // Some systems refuse a size above their limit instead of reducing it. The default size then applies.
        let _ = socket.set_recv_buffer_size(BUFFER_LENGTH);
        let _ = socket.set_send_buffer_size(BUFFER_LENGTH);
        let state = UdpSocketState::new((&socket).into())?;
        #[cfg(target_os = "linux")]
        super::options::disable_packet_metadata(&socket);
        let socket = Arc::new(socket.into());
        Ok(Self { trigger: ReadTrigger::register_socket(&socket)?, socket, state, batch: ReceiveBatch::new() })
    }

    /// Returns the next datagram. When the trigger fires, the socket is read until it is empty.
    fn poll_datagram(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        while self.batch.is_empty() {
            match &mut self.trigger {
                ReadTrigger::Readiness(registration) => {
                    let mut readiness = ready!(registration.poll_read_ready(context))?;
                    if !self.batch.read_datagrams(&self.socket, &self.state)? {
                        readiness.clear_ready();
                    }
                }
                ReadTrigger::Timer(timer, interval) => {
                    ready!(timer.poll_unpin(context));
                    if !self.batch.read_datagrams(&self.socket, &self.state)? {
                        timer.as_mut().reset(Instant::now() + *interval);
                    }
                }
            }
        }
        Poll::Ready(Ok(self.batch.pop_datagram(buffer).expect("the batch is not empty")))
    }
}

pub(super) struct UdpSocket {
    urgent: Receiver,
    deferrable: Option<Receiver>,
    local_address: SocketAddr,
    outgoing: SendBatch,
    receive_capacity: usize,
    urgent_run_length: usize,
}

impl UdpSocket {
    pub(super) fn bind(address: SocketAddr) -> io::Result<Self> {
        let (socket, address) = create_dual_stack_socket(address, Type::DGRAM)?;
        socket.bind(&address.into())?;
        // Without the second socket, the first receives everything.
        #[cfg(target_os = "linux")]
        let deferrable = super::options::bind_odd_socket(&socket).and_then(Receiver::new).ok();
        #[cfg(not(target_os = "linux"))]
        let deferrable = None;
        let urgent = Receiver::new(socket)?;
        let buffer_length = urgent.state.recv_buffer_size((&*urgent.socket).into())?;
        if buffer_length < BUFFER_LENGTH {
            tracing::info!(
                buffer_length,
                "the UDP receive buffer limits batching; net.core.rmem_max={BUFFER_LENGTH} saves CPU under load"
            );
        }
        let receive_capacity = buffer_length / DATAGRAM_MEMORY_LENGTH;
        Ok(Self {
            urgent,
            deferrable,
            local_address: address,
            outgoing: SendBatch::default(),
            receive_capacity,
            urgent_run_length: 0,
        })
    }
}

/// Returns the best of `candidates` for a socket at `local_ip`. A dual-stack socket prefers IPv4, which every relay
/// has.
fn select_peer_address(local_ip: IpAddr, candidates: impl Iterator<Item = SocketAddr>) -> Option<SocketAddr> {
    let prefers_ipv4 = local_ip.is_ipv4() || local_ip.is_unspecified();
    Some(match candidates.min_by_key(|candidate| candidate.is_ipv4() != prefers_ipv4)? {
        SocketAddr::V4(address) if local_ip.is_ipv6() => (address.ip().to_ipv6_mapped(), address.port()).into(),
        address => address,
    })
}

impl DatagramSocket for UdpSocket {
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<SocketAddr>> {
        let (address, local_ip) = (address.to_owned(), self.local_address.ip());
        Box::pin(async move {
            let candidates = tokio::net::lookup_host(address).await?;
            Ok(select_peer_address(local_ip, candidates).ok_or(io::ErrorKind::AddrNotAvailable)?)
        })
    }

    fn send_to(&mut self, datagram: &[u8], address: SocketAddr) {
        self.outgoing.add_datagram(datagram, address, &self.urgent.socket, &self.urgent.state);
    }

    fn flush(&mut self) {
        self.outgoing.send_datagrams(&self.urgent.socket, &self.urgent.state);
    }

    fn get_receive_capacity(&self) -> usize {
        self.receive_capacity
    }

    fn poll_receive(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        self.flush();
        if self.urgent_run_length == MAX_URGENT_RUN_LENGTH {
            self.urgent_run_length = 0;
            if let Some(result @ Poll::Ready(_)) =
                self.deferrable.as_mut().map(|socket| socket.poll_datagram(context, buffer))
            {
                return result;
            }
        }
        let result = self.urgent.poll_datagram(context, buffer);
        self.urgent_run_length += usize::from(result.is_ready());
        let (Poll::Pending, Some(deferrable)) = (&result, &mut self.deferrable) else { return result };
        deferrable.poll_datagram(context, buffer)
    }

    fn set_deferral_interval(&mut self, interval: Option<Duration>) {
        let Some(Receiver { socket, trigger, .. }) = &mut self.deferrable else { return };
        match (&mut *trigger, interval) {
            (ReadTrigger::Readiness(_), None) => {}
            (ReadTrigger::Readiness(_), Some(interval)) => {
                *trigger = ReadTrigger::Timer(Box::pin(tokio::time::sleep(interval)), interval)
            }
            (ReadTrigger::Timer(_, current), Some(interval)) => *current = interval,
            // If the registration fails, the timer continues.
            (ReadTrigger::Timer(..), None) => {
                _ = ReadTrigger::register_socket(socket).map(|readiness| *trigger = readiness)
            }
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    async fn receive_byte(socket: &mut UdpSocket) -> u8 {
        let mut byte = [0];
        let datagram = std::future::poll_fn(|context| socket.poll_receive(context, &mut ReadBuf::new(&mut byte)));
        tokio::time::timeout(Duration::from_secs(60), datagram).await.unwrap().unwrap();
        byte[0]
    }

    #[tokio::test]
    async fn keeps_the_boundaries_and_order_of_batched_datagrams() {
        let mut socket = UdpSocket::bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let address = socket.urgent.socket.local_addr().unwrap();
        let lengths = [vec![1400; 50], vec![700, 700, 0, 900, 900, 20], Vec::from_iter(1..20)].concat();
        let datagrams: Vec<_> = lengths.into_iter().zip(0..).map(|(length, index)| vec![2 * index; length]).collect();
        assert!(datagrams.len() < socket.get_receive_capacity());
        datagrams.iter().for_each(|datagram| socket.send_to(datagram, address));
        for expected in datagrams {
            let mut storage = [0; 1500];
            let mut buffer = ReadBuf::new(&mut storage);
            let reception = std::future::poll_fn(|context| socket.poll_receive(context, &mut buffer));
            tokio::time::timeout(Duration::from_secs(60), reception).await.unwrap().unwrap();
            assert_eq!(buffer.filled(), expected);
        }
    }

    #[tokio::test]
    async fn reads_deferrable_datagrams_while_urgent_ones_keep_arriving() {
        let mut socket = UdpSocket::bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let address = socket.urgent.socket.local_addr().unwrap();
        [2; 32].into_iter().chain([1]).for_each(|byte| socket.send_to(&[byte], address));
        let mut urgent_count = 0;
        while receive_byte(&mut socket).await == 2 {
            urgent_count += 1;
            assert!(urgent_count < 10_000, "the deferrable socket is starved");
            socket.send_to(&[2], address);
            socket.flush();
            tokio::task::yield_now().await;
        }
    }

    #[tokio::test]
    async fn defers_only_datagrams_whose_first_byte_is_odd() {
        let mut socket = UdpSocket::bind(SocketAddr::from(([127, 0, 0, 1], 0))).unwrap();
        let address = socket.urgent.socket.local_addr().unwrap();
        socket.set_deferral_interval(Some(Duration::from_secs(3600)));
        [1, 2].into_iter().for_each(|byte| socket.send_to(&[byte], address));
        assert_eq!(receive_byte(&mut socket).await, 2);
        assert_eq!(receive_byte(&mut socket).now_or_never(), None);
        socket.set_deferral_interval(None);
        assert_eq!(receive_byte(&mut socket).await, 1);
        socket.set_deferral_interval(Some(Duration::from_millis(1)));
        for byte in [3, 5] {
            assert_eq!(receive_byte(&mut socket).now_or_never(), None);
            socket.send_to(&[byte], address);
            assert_eq!(receive_byte(&mut socket).await, byte);
        }
        assert!(UdpSocket::bind(address).is_err());
    }
}
