//! In-memory sockets that delay and count bytes.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt as _;
use gullwing_testnet::network::{DatagramSockets, Machine};
use gullwing_testnet::streams::{STREAM_BUFFER_LENGTH, StreamSockets};
use gullwing_transport::socket::{ByteStream, DatagramChannel, DatagramSocket, IncomingStreams, Sockets};
use parking_lot::Mutex;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt as _, duplex, split};
use tokio::time::sleep;
use tokio_util::io::ReaderStream;

/// The most writes in flight in one direction of a connection.
const MAX_SEGMENT_COUNT: usize = 256;

/// One machine's sockets.
pub(crate) struct MeteredSockets {
    pub streams: Arc<StreamSockets>,
    pub is_device: bool,
    /// Each outgoing connection draws its one-way delay from this range.
    pub delays: Range<Duration>,
    /// The bytes of its outgoing connections, in both directions.
    pub byte_count: Arc<AtomicU64>,
    pub rng: Mutex<StdRng>,
    /// Taps of their network delay and count the datagrams.
    pub datagrams: DatagramSockets,
}

async fn forward_bytes(
    reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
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
impl Sockets for MeteredSockets {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn ByteStream>> {
        // A middle starts when a client names it, and must have its directory before that cell arrives.
        if address == Machine::Validator.get_address() && !self.is_device {
            return self.streams.connect(address).await;
        }
        let delay = self.rng.lock().random_range(self.delays.clone());
        sleep(2 * delay).await;
        let (remote_reader, remote_writer) = split(self.streams.connect(address).await?);
        let (local, local_end) = duplex(STREAM_BUFFER_LENGTH);
        let (local_reader, local_writer) = split(local_end);
        tokio::spawn(forward_bytes(local_reader, remote_writer, delay, Arc::clone(&self.byte_count)));
        tokio::spawn(forward_bytes(remote_reader, local_writer, delay, Arc::clone(&self.byte_count)));
        Ok(Box::new(local))
    }

    async fn listen(&self, address: &str) -> io::Result<IncomingStreams> {
        self.streams.listen(address).await
    }

    async fn bind_datagrams(&self, address: &str) -> io::Result<Option<Box<dyn DatagramSocket>>> {
        self.datagrams.bind_datagrams(address).await
    }

    async fn connect_datagrams(&self, address: &str) -> io::Result<Box<dyn DatagramChannel>> {
        self.datagrams.connect_datagrams(address).await
    }
}
