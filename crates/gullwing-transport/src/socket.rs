//! Unauthenticated byte streams.

use std::io;

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt as _};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_socks::tcp::Socks5Stream;

/// Pending connections per listener. A guard's devices all reconnect within a minute of the rollover.
const LISTEN_BACKLOG: u32 = 4096;

/// A reliable, ordered, bidirectional byte stream.
pub trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> ByteStream for T {}

/// Accepted connections. Peer addresses are discarded here, so no later code can record a client's.
pub type IncomingStreams = BoxStream<'static, io::Result<Box<dyn ByteStream>>>;

/// A source of byte streams. Addresses have the form `host:port`.
#[async_trait]
pub trait Sockets: Send + Sync + 'static {
    /// Connects to `address`. The caller applies the timeout.
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>>;
    /// Listens on `address`.
    async fn listen(&self, address: &str) -> io::Result<IncomingStreams>;
}

/// The operating system's TCP.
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
        Ok(stream::poll_fn(move |context| listener.poll_accept(context).map(Some))
            .map(|accepted| configure_stream(accepted?.0))
            .boxed())
    }
}

/// Binds a TCP listener. An error names `address`.
pub async fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let bind = async {
        let resolved = tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if resolved.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        socket.set_reuseaddr(true)?;
        socket.bind(resolved)?;
        socket.listen(LISTEN_BACKLOG)
    };
    bind.await.map_err(|error: io::Error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}")))
}

fn configure_stream(stream: TcpStream) -> io::Result<Box<dyn ByteStream>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}
