//! In-memory sockets that delay and count bytes.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt as _;
use futures::channel::mpsc;
use gullwing_transport::socket::{ByteStream, DatagramChannel, DatagramSocket, IncomingStreams, Sockets};
use parking_lot::Mutex;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::io::{AsyncWriteExt as _, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio::time::sleep;
use tokio_util::io::ReaderStream;

use crate::simulate::network::DatagramSockets;

const BUFFER_LENGTH: usize = 1 << 16;
/// The most writes in flight in one direction of a connection.
const MAX_SEGMENT_COUNT: usize = 256;

/// The listening addresses of one network.
pub(crate) type Listeners = Arc<Mutex<BTreeMap<String, mpsc::UnboundedSender<DuplexStream>>>>;

/// One machine's sockets.
pub(crate) struct MemorySockets {
    pub listeners: Listeners,
    /// Each outgoing connection draws its one-way delay from this range.
    pub delays: Range<Duration>,
    /// The bytes of its outgoing connections, in both directions.
    pub byte_count: Arc<AtomicU64>,
    pub rng: Mutex<StdRng>,
    /// Taps of their network delay and count the datagrams.
    pub datagrams: DatagramSockets,
}

async fn forward_bytes(
    reader: ReadHalf<DuplexStream>,
    mut writer: WriteHalf<DuplexStream>,
    delay: Duration,
    byte_count: Arc<AtomicU64>,
) -> io::Result<()> {
    let delay_segment = |segment| async move {
        sleep(delay).await;
        segment
    };
    let mut segments = ReaderStream::new(reader).map(delay_segment).buffered(MAX_SEGMENT_COUNT);
    while let Some(segment) = segments.next().await.transpose()? {
        byte_count.fetch_add(segment.len() as u64, Ordering::Relaxed);
        writer.write_all(&segment).await?;
    }
    writer.shutdown().await
}

#[async_trait]
impl Sockets for MemorySockets {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        let delay = self.rng.lock().random_range(self.delays.clone());
        sleep(2 * delay).await;
        let listener = self.listeners.lock().get(address).cloned().ok_or(io::ErrorKind::ConnectionRefused)?;
        let ((local, local_end), (remote, remote_end)) = (duplex(BUFFER_LENGTH), duplex(BUFFER_LENGTH));
        listener.unbounded_send(remote).map_err(|_| io::ErrorKind::ConnectionRefused)?;
        let ((local_reader, local_writer), (remote_reader, remote_writer)) = (split(local_end), split(remote_end));
        for (reader, writer) in [(local_reader, remote_writer), (remote_reader, local_writer)] {
            tokio::spawn(forward_bytes(reader, writer, delay, Arc::clone(&self.byte_count)));
        }
        Ok(Box::new(local))
    }

    async fn listen(&self, address: &str) -> io::Result<IncomingStreams> {
        let (sender, streams) = mpsc::unbounded();
        self.listeners.lock().insert(address.to_owned(), sender);
        Ok(streams.map(|stream| Ok(Box::new(stream) as Box<dyn ByteStream>)).boxed())
    }

    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        self.datagrams.bind_datagrams(address).await
    }

    async fn connect_datagrams(&self, address: &str) -> io::Result<Box<dyn DatagramChannel>> {
        self.datagrams.connect_datagrams(address).await
    }
}
