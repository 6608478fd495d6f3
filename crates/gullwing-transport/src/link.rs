//! Authenticated, encrypted links that carry frames.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{Sink, StreamExt as _};
use gullwing_ledger::transaction::MAX_TRANSACTION_LENGTH;
use gullwing_protocol::directory::NodeDescriptor;
use gullwing_protocol::signature::NodeId;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::cell::{Congestion, MAX_CELL_LENGTH};
use crate::datagram::{DatagramEndpoint, Ticket, TicketSlot};
use crate::descriptor_budget::DescriptorBudget;
use crate::socket::IsolationKey;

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
            Self::Cells => "gullwing-cells/5",
            Self::Ledger => "gullwing-ledger/5",
        }
    }

    /// Returns the length in bytes above which a frame from the connecting end fails the link.
    pub fn max_request_length(self) -> usize {
        match self {
            Self::Cells => MAX_CELL_LENGTH,
            // The margin covers the request's header.
            Self::Ledger => MAX_TRANSACTION_LENGTH + 64,
        }
    }

    /// Returns the length in bytes above which a frame from the listening end fails the link.
    pub fn max_response_length(self) -> usize {
        match self {
            Self::Cells => MAX_CELL_LENGTH,
            Self::Ledger => 8 << 20,
        }
    }
}

/// The payload of the [`io::Error`] of a handshake whose other end does not support the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("wire protocol version mismatch: the other end does not support {}; upgrade the older of the two", .0.name())]
pub struct VersionMismatch(pub LinkProtocol);

impl From<VersionMismatch> for io::Error {
    fn from(mismatch: VersionMismatch) -> Self {
        Self::new(io::ErrorKind::InvalidData, mismatch)
    }
}

/// Returns `length`, or the error with which a link fails if that exceeds `max_length`.
pub(crate) fn check_frame_length(length: usize, max_length: usize) -> io::Result<usize> {
    if length > max_length {
        let message = format!("frame length {length} exceeds the maximum {max_length}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(length)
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

/// How a client opens a datagram session.
#[derive(Debug, Clone, Copy)]
pub struct SessionOptions {
    /// The time after which an unanswered hello is repeated.
    pub hello_timeout: Duration,
    /// Whether the hello, short flights and short responses are protected against one loss, at the cost of more bytes.
    pub is_redundant: bool,
}

/// A client's link in a datagram session. It makes progress only while its stream is polled.
pub struct DatagramLink {
    /// The link, whose first frame is the guard's [`Greeting`].
    pub link: Link,
    /// The round-trip time of the handshake, without retransmissions, or of the ticket's session.
    pub round_trip_time: Duration,
    /// The link's packet loss.
    pub loss: LossMonitor,
    /// Whether a ticket replaced the handshake, so that the guard has not answered yet. If it does not have the
    /// ticket, the link fails with [`io::ErrorKind::ConnectionReset`].
    pub is_resumed: bool,
    /// The ticket for the next session with the guard.
    pub next_ticket: TicketSlot,
}

/// What a link knows about its packet loss.
#[derive(Default)]
pub struct LossStatus {
    /// When a segment was last retransmitted, or a lost one last arrived.
    pub last_loss_time: Option<Instant>,
    /// When the acknowledgement of the oldest segment in flight is late, or a missing segment is.
    pub overdue_time: Option<Instant>,
}

/// Tells a delay on a link from one behind it.
#[derive(Clone, Default)]
pub struct LossMonitor(Arc<Mutex<MonitorState>>);

#[derive(Default)]
struct MonitorState {
    status: LossStatus,
    response_wait: Option<Duration>,
    timeout_allowance: Duration,
}

impl LossMonitor {
    /// Called by the link when its status changes.
    pub fn set_status(&self, status: LossStatus) {
        self.0.lock().status = status;
    }

    /// Limits for how long the guard keeps the acknowledgement of the next frames for their responses. If they are lost,
    /// [`Self::has_loss_since`] shows that a round trip and `wait` after their transmission.
    pub fn limit_response_wait(&self, wait: Duration) {
        let limit = &mut self.0.lock().response_wait;
        *limit = Some(limit.map_or(wait, |limit| limit.min(wait)));
    }

    pub(crate) fn take_response_wait(&self) -> Option<Duration> {
        self.0.lock().response_wait.take()
    }

    /// Extends the retransmission timeouts of the next frames by `allowance`, for the queues that the caller expects.
    pub fn set_timeout_allowance(&self, allowance: Duration) {
        self.0.lock().timeout_allowance = allowance;
    }

    pub(crate) fn get_timeout_allowance(&self) -> Duration {
        self.0.lock().timeout_allowance
    }

    /// Returns when the link last repaired a loss, unless it lacks an acknowledgement that is due by `now`.
    pub fn get_repair_time(&self, now: Instant) -> Option<Instant> {
        let status = &self.0.lock().status;
        status.last_loss_time.filter(|_| status.overdue_time.is_none_or(|overdue_time| now < overdue_time))
    }

    /// Returns whether the link has repaired a loss since `time`, or lacks an acknowledgement that is due by `now`.
    pub fn has_loss_since(&self, time: Instant, now: Instant) -> bool {
        let status = &self.0.lock().status;
        status.last_loss_time > Some(time) || status.overdue_time.is_some_and(|overdue_time| overdue_time <= now)
    }
}

/// The handshake of a connection whose address has answered. Nothing is sent before it is polled.
pub type Handshake = BoxFuture<'static, io::Result<Link>>;

/// Builds the first frame of a link from a client. The frame is never lost, and arrives with the handshake.
/// An `Err` refuses the client before any cryptography, and becomes the payload of its handshake's [`io::Error`].
pub type Greeting = Arc<dyn Fn() -> Result<Bytes, Congestion> + Send + Sync>;

/// One node's or client's access to the others.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Returns how many sockets the node may have open.
    fn get_descriptor_budget(&self) -> DescriptorBudget {
        DescriptorBudget::new(None)
    }

    /// Resolves `address` for the dials of the next seconds, so that the caller's timeouts need not include the lookup.
    async fn prefetch_address(&self, _address: &str) -> io::Result<()> {
        Ok(())
    }

    /// Waits for `address` to answer, and returns the handshake in which the node must prove the identity `peer`.
    /// Dialing costs no cryptography and no payload bytes, so a caller can dial several nodes and keep one.
    async fn dial(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Handshake>;

    /// Like [`Self::dial`]. A proxy keeps the connection apart from those with another `key`.
    async fn dial_isolated(
        &self,
        peer: NodeId,
        address: &str,
        protocol: LinkProtocol,
        _key: IsolationKey,
    ) -> io::Result<Handshake> {
        self.dial(peer, address, protocol).await
    }

    /// Dials `address` and completes the handshake. The caller applies the timeout.
    async fn connect(&self, peer: NodeId, address: &str, protocol: LinkProtocol) -> io::Result<Link> {
        self.dial(peer, address, protocol).await?.await
    }

    /// Opens a client's link to the guard `peer` over UDP, in one round trip, or at once with a `ticket`.
    /// Fails at once with [`io::ErrorKind::Unsupported`] if the network has no datagrams.
    async fn connect_datagrams(
        &self,
        _peer: &NodeDescriptor,
        _options: SessionOptions,
        _ticket: Option<Ticket>,
    ) -> io::Result<DatagramLink> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Returns a network on which this node appears as a client, if there is one.
    fn without_identity(&self) -> Option<Arc<dyn Network>> {
        None
    }

    /// Listens on `address`, and yields each link whose handshake succeeds.
    async fn listen(
        &self,
        address: &str,
        protocol: LinkProtocol,
        greeting: Option<Greeting>,
    ) -> io::Result<BoxStream<'static, Link>>;

    /// Binds the endpoint of a relay's datagram sessions to `address`, or returns `None` if there are only links.
    async fn bind_datagrams(&self, _address: &str) -> io::Result<Option<DatagramEndpoint>> {
        Ok(None)
    }
}

/// Writes the frames of `queue` to `sink`, flushing whenever the queue is empty, until either is closed.
pub async fn write_frames(mut queue: mpsc::Receiver<Bytes>, sink: FrameSink) -> io::Result<()> {
    stream::poll_fn(|context| queue.poll_recv(context)).map(Ok).forward(sink).await
}
