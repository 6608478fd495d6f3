//! Sockets that follow the current options of a data directory, whichever process has changed them.
//!
//! Every change replaces `config.toml`. A new connection reads the options, and an open one fails at its first read or
//! write after the file has changed, or within [`CHECK_INTERVAL`] if it is idle. So once a proxy is set, no running client
//! sends a byte around it.

use std::io;
use std::os::unix::fs::MetadataExt as _;
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use gullwing_runtime::files::CONFIG_FILE_NAME;
use gullwing_transport::socket::{ByteStream, DatagramChannel, IsolationKey, Sockets};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use crate::ClientOptions;
use crate::store::{Store, StoreError};

/// How often an idle or connecting socket checks the file.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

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
    /// Returns the options of the next connection.
    pub(crate) fn load_options(&self) -> Result<ClientOptions, StoreError> {
        Ok(self.overrides.clone().merge(ClientOptions::load(&*self.store, &self.data_directory)?))
    }

    /// Returns the sockets for the current options, and the version of the file that is at most as new as those.
    fn select_sockets(&self) -> io::Result<(Arc<dyn Sockets>, ConfigVersion)> {
        let version = ConfigVersion::read(self.data_directory.join(CONFIG_FILE_NAME))?;
        let result = self.load_options();
        if let (false, Err(error)) = (self.has_failed.swap(result.is_err(), Ordering::Relaxed), &result) {
            tracing::warn!("no connection is opened until the connection options can be read: {error}");
        }
        Ok((result.map_err(io::Error::other)?.build_sockets(), version))
    }
}

#[async_trait]
impl Sockets for ConfiguredSockets {
    async fn resolve_candidates(&self, address: &str) -> io::Result<Vec<String>> {
        self.select_sockets()?.0.resolve_candidates(address).await
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        let (sockets, version) = self.select_sockets()?;
        Ok(Box::new(version.open_connection(sockets.connect(address)).await?))
    }

    async fn connect_isolated(&self, address: &str, key: IsolationKey) -> io::Result<Box<dyn ByteStream>> {
        let (sockets, version) = self.select_sockets()?;
        Ok(Box::new(version.open_connection(sockets.connect_isolated(address, key)).await?))
    }

    async fn connect_datagrams(&self, address: &str) -> io::Result<Box<dyn DatagramChannel>> {
        let (sockets, version) = self.select_sockets()?;
        Ok(Box::new(version.open_connection(sockets.connect_datagrams(address)).await?))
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
    check_timer: Interval,
}

impl ConfigVersion {
    fn read(path: PathBuf) -> io::Result<Self> {
        let mut check_timer = interval_at(Instant::now() + CHECK_INTERVAL, CHECK_INTERVAL);
        check_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self { stamp: read_stamp(&path)?, path, check_timer })
    }

    /// Runs `connecting` while this version is current.
    async fn open_connection<T>(
        mut self,
        mut connecting: impl Future<Output = io::Result<T>> + Unpin,
    ) -> io::Result<Connection<T>> {
        let poll_connection = |context: &mut Context<'_>| {
            self.watch_current(context)?;
            Pin::new(&mut connecting).poll(context)
        };
        Ok(Connection { inner: std::future::poll_fn(poll_connection).await?, version: self })
    }

    /// Like [`Self::check_current`], and wakes the task of `context` for the next check.
    fn watch_current(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while self.check_timer.poll_tick(context).is_ready() {}
        self.check_current()
    }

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
        self.version.watch_current(context)?;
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
        self.version.watch_current(context)?;
        self.inner.poll_receive(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt as _;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_change_of_the_file_ends_an_idle_and_a_connecting_socket() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(CONFIG_FILE_NAME);
        let (stream, _peer) = tokio::io::duplex(1);
        let inner: Box<dyn ByteStream> = Box::new(stream);
        let mut connection = Connection { inner, version: ConfigVersion::read(path.clone()).unwrap() };
        let connecting = ConfigVersion::read(path.clone()).unwrap().open_connection::<()>(std::future::pending());
        let tasks = [
            tokio::spawn(async move { connection.read_u8().await.err() }),
            tokio::spawn(async { connecting.await.err() }),
        ];
        sleep(10 * CHECK_INTERVAL).await;
        assert!(tasks.iter().all(|task| !task.is_finished()));
        std::fs::write(&path, "tcp_only = true").unwrap();
        for task in tasks {
            let error = timeout(2 * CHECK_INTERVAL, task).await.unwrap().unwrap().unwrap();
            assert_eq!(error.kind(), io::ErrorKind::ConnectionAborted);
        }
    }
}
