//! Unauthenticated byte streams and datagrams.

mod channel;
mod nat64;
#[cfg(any(target_os = "linux", target_os = "android"))]
mod options;
mod udp;

use std::io;
use std::net::{Ipv6Addr, SocketAddr};
use std::sync::LazyLock;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, StreamExt as _};
use socket2::{Domain, Socket, Type};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio_socks::tcp::Socks5Stream;

/// Pending connections per listener. A guard's devices all reconnect within a minute of the rollover.
const LISTEN_BACKLOG: i32 = 4096;

/// Whether the process runs under a wrapper such as `proxychains` or `tsocks`, which diverts only TCP.
static HAS_PRELOADED_PROXY: LazyLock<bool> = LazyLock::new(|| {
    let mut preloads = ["LD_PRELOAD", "DYLD_INSERT_LIBRARIES"].into_iter().filter_map(std::env::var_os);
    preloads.any(|libraries| ["proxychains", "socks"].iter().any(|name| libraries.to_string_lossy().contains(name)))
});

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
    /// Sends `datagram`, which is the encryption of `frames`. Only a simulated network reads `frames`.
    fn send_frames_to(&mut self, datagram: &[u8], _frames: &[Bytes], address: SocketAddr) {
        self.send_to(datagram, address);
    }
    /// Sends the datagrams that wait to share a system call. [`Self::poll_receive`] does so too.
    fn flush(&mut self) {}
    /// Returns how many full datagrams can wait to be read before further ones are dropped.
    fn get_receive_capacity(&self) -> usize {
        usize::MAX
    }
    /// Reads one datagram into `buffer`, and returns its source.
    fn poll_receive(&mut self, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<SocketAddr>>;
    /// Permits the socket to deliver *deferrable* datagrams, those whose first byte is odd, only once per `interval`.
    fn set_deferral_interval(&mut self, _interval: Option<Duration>) {}
}

/// A connected datagram socket. It may lose, repeat or reorder datagrams.
pub trait DatagramChannel: Send {
    /// Sends `datagram` without waiting, or drops it. It may still arrive after the channel is dropped.
    fn send(&mut self, datagram: &[u8]) -> io::Result<()>;
    /// Returns the next datagram. `ConnectionRefused` means that the peer's port is closed.
    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>>;
}

/// Connections with different keys must not share a circuit of a proxy such as Tor.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct IsolationKey(pub [u8; 32]);

/// A source of byte streams and datagram sockets. Addresses have the form `host:port`.
///
/// A call for a kind of socket that the source lacks fails at once with [`io::ErrorKind::Unsupported`].
#[async_trait]
pub trait Sockets: Send + Sync + 'static {
    /// Returns the addresses to try in place of `address`, in the system's order of preference.
    async fn resolve_candidates(&self, address: &str) -> io::Result<Vec<String>> {
        Ok(vec![address.to_owned()])
    }
    /// Connects to `address`. The caller applies the timeout.
    async fn connect(&self, _address: &str) -> io::Result<Box<dyn ByteStream>> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Like [`Self::connect`]. A SOCKS5 proxy gets credentials that are derived from `key`.
    async fn connect_isolated(&self, address: &str, _key: IsolationKey) -> io::Result<Box<dyn ByteStream>> {
        self.connect(address).await
    }
    /// Listens on `address`, for a protocol in which the connecting end writes first.
    /// Here and in [`Self::bind_datagrams`], the hosts `0.0.0.0` and `[::]` each mean both address families.
    async fn listen(&self, _address: &str) -> io::Result<IncomingStreams> {
        Err(io::ErrorKind::Unsupported.into())
    }
    /// Binds a datagram socket to `address`, or returns `None` if this source has none.
    async fn bind_datagrams(&self, _address: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        Ok(None)
    }
    /// Opens a channel to `address` from a new port.
    async fn connect_datagrams(&self, _address: &str) -> io::Result<Box<dyn DatagramChannel>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// The operating system's TCP and UDP.
#[derive(Debug, Clone, Default)]
pub struct SystemSockets {
    /// The `host:port` of a SOCKS5 proxy for all outgoing connections. The proxy resolves host names, and a client
    /// sends no datagram.
    pub socks5_proxy: Option<String>,
}

impl SystemSockets {
    /// Returns whether a datagram or a name lookup would bypass a proxy.
    fn has_proxy(&self) -> bool {
        self.socks5_proxy.is_some() || *HAS_PRELOADED_PROXY
    }
}

#[async_trait]
impl Sockets for SystemSockets {
    async fn resolve_candidates(&self, address: &str) -> io::Result<Vec<String>> {
        if self.has_proxy() {
            return Ok(vec![address.to_owned()]);
        }
        let mut candidates: Vec<_> = tokio::net::lookup_host(address).await?.collect();
        if let Ok(literal) = address.parse() {
            candidates.extend(nat64::list_translations(literal).await);
        }
        Ok(candidates.iter().map(SocketAddr::to_string).collect())
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        match &self.socks5_proxy {
            None => configure_stream(TcpStream::connect(address).await?),
            Some(proxy) => unwrap_proxy_stream(proxy, Socks5Stream::connect(proxy.as_str(), address).await),
        }
    }

    async fn connect_isolated(&self, address: &str, key: IsolationKey) -> io::Result<Box<dyn ByteStream>> {
        let Some(proxy) = &self.socks5_proxy else { return self.connect(address).await };
        // The proxy can also select no authentication.
        let password = hex::encode(&key.0[..16]);
        unwrap_proxy_stream(
            proxy,
            Socks5Stream::connect_with_password(proxy.as_str(), address, "client", &password).await,
        )
    }

    async fn listen(&self, address: &str) -> io::Result<IncomingStreams> {
        let listener = bind_tcp(address, create_dual_stack_socket).await?;
        // The option is only an optimization.
        #[cfg(target_os = "linux")]
        let _ = options::defer_accept(&listener);
        Ok(stream::poll_fn(move |context| listener.poll_accept(context).map(Some))
            .map(|accepted| configure_stream(accepted?.0))
            .boxed())
    }

    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        let socket = udp::UdpSocket::bind(resolve_address(address).await?)
            .map_err(|error| io::Error::new(error.kind(), format!("cannot bind UDP {address}: {error}")))?;
        Ok(Some(Box::new(socket)))
    }

    async fn connect_datagrams(&self, address: &str) -> io::Result<Box<dyn DatagramChannel>> {
        if self.has_proxy() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        Ok(Box::new(channel::UdpChannel::connect(resolve_address(address).await?)?))
    }
}

/// The outgoing TCP connections of [`SystemSockets`], without the name lookup that finds a NAT64 prefix.
pub struct TcpOnlySockets(pub SystemSockets);

#[async_trait]
impl Sockets for TcpOnlySockets {
    async fn resolve_candidates(&self, address: &str) -> io::Result<Vec<String>> {
        let Some(literal) = address.parse().ok().filter(|_| !self.0.has_proxy()) else {
            return self.0.resolve_candidates(address).await;
        };
        let translation = nat64::guess_translation(literal).map(|candidate| candidate.to_string());
        Ok([address.to_owned()].into_iter().chain(translation).collect())
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        self.0.connect(address).await
    }

    async fn connect_isolated(&self, address: &str, key: IsolationKey) -> io::Result<Box<dyn ByteStream>> {
        self.0.connect_isolated(address, key).await
    }
}

/// Returns the first socket address of `address`, which has the form `host:port`.
pub async fn resolve_address(address: &str) -> io::Result<SocketAddr> {
    Ok(tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?)
}

/// Binds a TCP listener to one address family. An error names `address`.
pub async fn bind_listener(address: &str) -> io::Result<TcpListener> {
    bind_tcp(address, create_socket).await
}

/// An unbound socket, and the address to bind it to.
type UnboundSocket = (Socket, SocketAddr);

fn create_socket(address: SocketAddr, kind: Type) -> io::Result<UnboundSocket> {
    Ok((Socket::new(Domain::for_address(address), kind, None)?, address))
}

/// Extends an unspecified `address` to both families, unless the system has no IPv6.
fn create_dual_stack_socket(address: SocketAddr, kind: Type) -> io::Result<UnboundSocket> {
    if address.ip().is_unspecified()
        && let Ok((socket, address)) = create_socket((Ipv6Addr::UNSPECIFIED, address.port()).into(), kind)
    {
        socket.set_only_v6(false)?;
        return Ok((socket, address));
    }
    create_socket(address, kind)
}

async fn bind_tcp(address: &str, create: fn(SocketAddr, Type) -> io::Result<UnboundSocket>) -> io::Result<TcpListener> {
    let bind = async {
        let (socket, resolved) = create(resolve_address(address).await?, Type::STREAM)?;
        socket.set_nonblocking(true)?;
        socket.set_reuse_address(true)?;
        socket.bind(&resolved.into())?;
        socket.listen(LISTEN_BACKLOG)?;
        TcpListener::from_std(socket.into())
    };
    bind.await.map_err(|error: io::Error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
}

fn unwrap_proxy_stream(
    proxy: &str,
    result: tokio_socks::Result<Socks5Stream<TcpStream>>,
) -> io::Result<Box<dyn ByteStream>> {
    configure_stream(result.map_err(|error| io::Error::other(format!("SOCKS5 proxy {proxy}: {error}")))?.into_inner())
}

fn configure_stream(stream: TcpStream) -> io::Result<Box<dyn ByteStream>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}

#[cfg(test)]
mod proxy_tests {
    use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};

    use super::*;

    /// Linux has no route to the broadcast address for a socket without `SO_BROADCAST`. Nothing is sent.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_tcp_only_client_assumes_the_well_known_nat64_prefix() {
        let candidates = TcpOnlySockets(SystemSockets::default()).resolve_candidates("127.255.255.255:1").await;
        assert_eq!(candidates.unwrap(), ["127.255.255.255:1", "[64:ff9b::7fff:ffff]:1"]);
    }

    #[tokio::test]
    async fn sends_the_isolation_key_as_the_socks5_password() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let sockets = SystemSockets { socks5_proxy: Some(listener.local_addr().unwrap().to_string()) };
        let read_credentials = async {
            let (mut stream, mut credentials) = (listener.accept().await.unwrap().0, [0; 41]);
            assert_eq!(stream.read_u32().await.unwrap().to_be_bytes(), [5, 2, 0, 2]);
            stream.write_all(&[5, 2]).await.unwrap();
            stream.read_exact(&mut credentials).await.unwrap();
            credentials
        };
        let (_, credentials) =
            tokio::join!(sockets.connect_isolated("relay.test:1", IsolationKey([0xab; 32])), read_credentials);
        assert!(credentials.ends_with("ab".repeat(16).as_bytes()));
    }
}
