//! Unauthenticated byte streams and datagrams.

use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll, ready};

use async_trait::async_trait;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, StreamExt as _};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_socks::tcp::Socks5Stream;

/// Pending connections per listener. A guard's devices all reconnect within a minute of the rollover.
const LISTEN_BACKLOG: u32 = 4096;
/// The requested kernel buffers of a UDP socket, which must hold what arrives while a relay verifies a batch.
const DATAGRAM_BUFFER_LENGTH: usize = 4 << 20;

/// A reliable, ordered, bidirectional byte stream.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> ByteStream for T {}

/// Accepted connections. Peer addresses are discarded here, so no later code can record a client's.
pub type IncomingStreams = BoxStream<'static, io::Result<Box<dyn ByteStream>>>;

/// A socket that may lose, repeat or reorder datagrams.
pub trait DatagramSocket: Send {
    /// Resolves `address`, which has the form `host:port`.
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<SocketAddr>>;
    /// Sends `datagram` without waiting, or drops it. `address` is a resolved one, or the source of a datagram.
    fn send_to(&mut self, datagram: &[u8], address: SocketAddr);
    /// Reads one datagram into `buffer`, and returns its source.
    fn poll_receive(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>>;
}

/// A source of byte streams. Addresses have the form `host:port`.
#[async_trait]
pub trait Sockets: Send + Sync + 'static {
    /// Connects to `address`. The caller applies the timeout.
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>>;
    /// Listens on `address`, for a protocol in which the connecting end writes first.
    async fn listen(&self, address: &str) -> io::Result<IncomingStreams>;
    /// Binds a datagram socket to `address`, or returns `None` if this source has none.
    async fn bind_datagrams(&self, _address: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        Ok(None)
    }
}

/// The operating system's TCP and UDP.
#[derive(Debug, Clone, Default)]
pub struct TcpSockets {
    /// The `host:port` of a SOCKS5 proxy for all outgoing connections. The proxy resolves host names.
    pub socks5_proxy: Option<String>,
}

#[async_trait]
impl Sockets for TcpSockets {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        configure_stream(match &self.socks5_proxy {
            None => TcpStream::connect(address).await?,
            Some(proxy) => Socks5Stream::connect(proxy.as_str(), address)
                .await
                .map_err(|error| io::Error::other(format!("SOCKS5 proxy {proxy}: {error}")))?
                .into_inner(),
        })
    }

    async fn listen(&self, address: &str) -> io::Result<IncomingStreams> {
        let listener = bind_listener(address).await?;
        #[cfg(target_os = "linux")]
        defer_accept(&listener);
        Ok(stream::poll_fn(move |context| listener.poll_accept(context).map(Some))
            .map(|accepted| configure_stream(accepted?.0))
            .boxed())
    }

    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        let local_address = resolve_address(address).await?;
        let socket = std::net::UdpSocket::bind(local_address)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot bind UDP {address}: {error}")))?;
        socket.set_nonblocking(true)?;
        // Some systems refuse a size above their limit instead of reducing it. The default size then applies.
        let _ = socket2::SockRef::from(&socket).set_recv_buffer_size(DATAGRAM_BUFFER_LENGTH);
        let _ = socket2::SockRef::from(&socket).set_send_buffer_size(DATAGRAM_BUFFER_LENGTH);
        #[expect(deprecated, reason = "sound for an owned socket that is never replaced")]
        let socket = AsyncFd::with_interest(socket, Interest::READABLE)?;
        Ok(Some(Box::new(UdpSocket { socket, local_address })))
    }
}

/// Registered for reading only, because every sent datagram would otherwise cause a writability event.
struct UdpSocket {
    socket: AsyncFd<std::net::UdpSocket>,
    local_address: SocketAddr,
}

impl DatagramSocket for UdpSocket {
    fn resolve_address(&self, address: &str) -> BoxFuture<'static, io::Result<SocketAddr>> {
        let (address, is_ipv4) = (address.to_owned(), self.local_address.is_ipv4());
        Box::pin(async move {
            let candidates = tokio::net::lookup_host(address).await?;
            Ok(candidates
                .min_by_key(|candidate| candidate.is_ipv4() != is_ipv4)
                .ok_or(io::ErrorKind::AddrNotAvailable)?)
        })
    }

    fn send_to(&mut self, datagram: &[u8], address: SocketAddr) {
        let _ = self.socket.get_ref().send_to(datagram, address);
    }

    fn poll_receive(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>> {
        loop {
            let mut readiness = ready!(self.socket.poll_read_ready(context))?;
            if let Ok(result) = readiness.try_io(|socket| socket.get_ref().recv_from(buffer.initialize_unfilled())) {
                let (length, source) = result?;
                buffer.advance(length);
                return Poll::Ready(Ok(source));
            }
        }
    }
}

/// Returns the first socket address of `address`, which has the form `host:port`.
pub async fn resolve_address(address: &str) -> io::Result<SocketAddr> {
    Ok(tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?)
}

/// Binds a TCP listener. An error names `address`.
pub async fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let bind = async {
        let resolved = resolve_address(address).await?;
        let socket = if resolved.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(resolved)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind.await.map_err(|error: io::Error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
}

/// Has the kernel report a connection together with its first bytes, which saves the listener a wake-up. The option
/// is only an optimization, so a failure is ignored.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "TCP_DEFER_ACCEPT has no safe binding")]
fn defer_accept(listener: &TcpListener) {
    let (descriptor, timeout_s) = (std::os::fd::AsRawFd::as_raw_fd(listener), libc::c_int::from(10_u8));
    let length = size_of_val(&timeout_s) as libc::socklen_t;
    // SAFETY: `listener` keeps the descriptor open, and the pointer is valid for `length` bytes.
    unsafe {
        libc::setsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, (&raw const timeout_s).cast(), length)
    };
}

fn configure_stream(stream: TcpStream) -> io::Result<Box<dyn ByteStream>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}
