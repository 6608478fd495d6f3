//! Authenticated, encrypted links that carry frames.

use std::io;
use std::pin::Pin;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Sink, StreamExt as _};
use gullwing_protocol::signature::NodeId;
use tokio::sync::mpsc;

use crate::cell::MAX_CELL_LENGTH;

/// What the frames of a link contain. Both ends must name the same protocol and version.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkProtocol {
    /// Each frame is a [`crate::cell::Cell`]. Frames may be lost, repeated or reordered.
    Cells,
    /// The validators' request and response API. Frames arrive in order, or the link fails.
    Ledger,
}

impl LinkProtocol {
    /// Returns the ALPN identifier, which carries the wire format version.
    pub fn name(self) -> &'static str {
        match self {
            Self::Cells => "gullwing-cells/1",
            Self::Ledger => "gullwing-ledger/1",
        }
    }

    /// Returns the length in bytes above which a frame fails the link.
    pub fn max_frame_length(self) -> usize {
        match self {
            Self::Cells => MAX_CELL_LENGTH,
            Self::Ledger => 8 << 20,
        }
    }
}

/// The sending half of a link. Frames fed before one flush share a write.
pub type FrameSink = Pin<Box<dyn Sink<Bytes, Error = io::Error> + Send>>;

/// The receiving half of a link.
pub type FrameStream = BoxStream<'static, io::Result<Bytes>>;

/// An established link. It closes when both halves are dropped.
pub struct Link {
    /// The authenticated identity of the other end, or `None` for a client.
    pub peer: Option<NodeId>,
    /// Outgoing frames.
    pub sink: FrameSink,
    /// Incoming frames.
    pub stream: FrameStream,
}

/// One node's or client's access to the others.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Opens a link to the node at `address`, which must prove the identity `peer`. The caller applies the
    /// timeout.
    async fn connect(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Link>;
    /// Listens on `address`, and yields each link whose handshake succeeds.
    async fn listen(&self, address: &str, protocol: LinkProtocol) -> io::Result<BoxStream<'static, Link>>;
}

/// Writes the frames of `queue` to `sink`, flushing whenever the queue is empty, until either is closed.
pub async fn write_frames(mut queue: mpsc::Receiver<Bytes>, sink: FrameSink) -> io::Result<()> {
    stream::poll_fn(|context| queue.poll_recv(context)).map(Ok).forward(sink).await
}
