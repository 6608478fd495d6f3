//! Sockets that follow the current options of a data directory, whichever process has changed them.
//!
//! Every change replaces `config.toml`. A new connection reads the options, and an open one fails at its first read or
//! write after the file has changed. So once a proxy is set, no running client sends a byte around it.

use std::io;
use std::os::unix::fs::MetadataExt as _;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use async_trait::async_trait;
use gullwing_runtime::files::CONFIG_FILE_NAME;
use gullwing_transport::socket::{ByteStream, DatagramChannel, IsolationKey, Sockets, SystemSockets, TcpOnlySockets};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::ClientOptions;
use crate::store::Store;

/// The outgoing connections of the identity in `data_directory`.
pub(crate) struct ConfiguredSockets {
    pub store: Arc<dyn Store>,
    pub data_directory: PathBuf,
    /// The options that the client was opened with.
    pub overrides: ClientOptions,
    /// Whether the last read of the options failed. Only the first of successive failures is logged.
    pub has_failed: AtomicBool,
}

impl ConfiguredSockets {
    /// Returns the sockets for the current options, and the version of the file that is at most as new as those.
    fn select_sockets(&self) -> io::Result<(Box<dyn Sockets>, ConfigVersion)> {
        let path = self.data_directory.join(CONFIG_FILE_NAME);
        let version = ConfigVersion { stamp: read_stamp(&path)?, path };
        let result = ClientOptions::read(&*self.store, &self.data_directory);
        if let (false, Err(error)) = (self.has_failed.swap(result.is_err(), Ordering::Relaxed), &result) {
            tracing::warn!("no connection is opened until the connection options can be read: {error}");
        }
        let stored_options = result.map_err(io::Error::other)?;
        let ClientOptions { socks5_proxy, is_tcp_only } = self.overrides.clone().merge(stored_options);
        let sockets = SystemSockets { socks5_proxy };
        Ok((if is_tcp_only { Box::new(TcpOnlySockets(sockets)) } else { Box::new(sockets) }, version))
    }
}

#[async_trait]
impl Sockets for ConfiguredSockets {
    async fn resolve_candidates(&self, address: &str) -> io::Result<Vec<String>> {
        self.select_sockets()?.0.resolve_candidates(address).await
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        let (sockets, version) = self.select_sockets()?;
        Ok(Box::new(Connection { inner: sockets.connect(address).await?, version }))
    }

    async fn connect_isolated(&self, address: &str, key: IsolationKey) -> io::Result<Box<dyn ByteStream>> {
        let (sockets, version) = self.select_sockets()?;
        Ok(Box::new(Connection { inner: sockets.connect_isolated(address, key).await?, version }))
    }

    async fn connect_datagrams(&self, address: &str) -> io::Result<Box<dyn DatagramChannel>> {
        let (sockets, version) = self.select_sockets()?;
        Ok(Box::new(Connection { inner: sockets.connect_datagrams(address).await?, version }))
    }
}

/// A file's inode, length and modification time, or `None` if it does not exist.
type FileStamp = Option<(u64, u64, std::time::SystemTime)>;

fn read_stamp(path: &Path) -> io::Result<FileStamp> {
    match path.metadata() {
        Ok(metadata) => Ok(Some((metadata.ino(), metadata.len(), metadata.modified()?))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

struct ConfigVersion {
    path: PathBuf,
    stamp: FileStamp,
}

impl ConfigVersion {
    fn check_current(&self) -> io::Result<()> {
        match read_stamp(&self.path)? == self.stamp {
            true => Ok(()),
            false => Err(io::Error::new(io::ErrorKind::ConnectionAborted, "the connection options have changed")),
        }
    }
}

/// A stream or channel that works only while `version` is current.
struct Connection<T> {
    inner: T,
    version: ConfigVersion,
}

impl AsyncRead for Connection<Box<dyn ByteStream>> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.version.check_current()?;
        Pin::new(&mut self.inner).poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection<Box<dyn ByteStream>> {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.version.check_current()?;
        Pin::new(&mut self.inner).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.version.check_current()?;
        Pin::new(&mut self.inner).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

impl DatagramChannel for Connection<Box<dyn DatagramChannel>> {
    fn send(&mut self, datagram: &[u8]) -> io::Result<()> {
        self.version.check_current()?;
        self.inner.send(datagram)
    }

    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Vec<u8>>> {
        self.version.check_current()?;
        self.inner.poll_receive(context)
    }
}
