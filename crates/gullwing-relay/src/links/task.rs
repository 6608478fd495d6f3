//! The tasks that move frames between the network and the event loop.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt as _;
use futures::stream::{self, BoxStream};
use gullwing_protocol::signature::NodeId;
use gullwing_transport::link::{FrameStream, Link, LinkProtocol, Network};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

use super::LinkId;

/// What a link's task reports to the event loop.
pub(crate) enum LinkEvent {
    /// The handshake of an incoming link has succeeded.
    Accepted(Box<Link>),
    /// The handshake of an outgoing link has succeeded.
    Connected(LinkId),
    /// A frame has arrived.
    Received(LinkId, Bytes),
    /// An outgoing link could not be opened. Contains the frames that were queued for it.
    ConnectFailed(LinkId, Vec<Bytes>),
    /// An established link has ended.
    Closed(LinkId),
}

/// A frame in a link's send queue.
pub(super) struct QueuedFrame {
    pub(super) frame: Bytes,
    /// The frame's share of the budget for all send queues, unless it fits its link's reserve.
    pub(super) _permit: Option<OwnedSemaphorePermit>,
}

/// One link's ends of its two queues.
pub(super) struct LinkTask {
    pub(super) id: LinkId,
    pub(super) queue: mpsc::Receiver<QueuedFrame>,
    pub(super) events: mpsc::Sender<LinkEvent>,
}

impl LinkTask {
    /// Opens a link to `peer` and serves it. The event loop enforces the connect timeout by aborting the task.
    pub(super) async fn connect_link(mut self, network: Arc<dyn Network>, peer: NodeId, address: String) {
        match network.connect(peer, &address, LinkProtocol::Cells).await {
            Ok(link) => {
                self.report_event(LinkEvent::Connected(self.id)).await;
                self.serve_link(link).await;
            }
            Err(error) => {
                tracing::debug!(?peer, %error, "cannot open a link");
                self.queue.close();
                let frames = std::iter::from_fn(|| Some(self.queue.try_recv().ok()?.frame)).collect();
                self.report_event(LinkEvent::ConnectFailed(self.id, frames)).await;
            }
        }
    }

    /// Reads and writes frames until the link fails, or the send queue is closed and flushed.
    pub(super) async fn serve_link(mut self, link: Link) {
        let frames = stream::poll_fn(|context| self.queue.poll_recv(context));
        tokio::select! {
            _ = frames.map(|queued| Ok(queued.frame)).forward(link.sink) => {}
            () = read_frames(self.id, link.stream, &self.events) => {}
        }
        self.report_event(LinkEvent::Closed(self.id)).await;
    }

    async fn report_event(&self, event: LinkEvent) {
        // The queue closes only when the relay stops.
        let _ = self.events.send(event).await;
    }
}

async fn read_frames(id: LinkId, mut stream: FrameStream, events: &mpsc::Sender<LinkEvent>) {
    while let Some(Ok(frame)) = stream.next().await {
        // A stopping relay discards its input, but still flushes its send queues.
        let _ = events.send(LinkEvent::Received(id, frame)).await;
    }
}

/// Reports each link of `incoming`.
pub(super) async fn accept_links(mut incoming: BoxStream<'static, Link>, events: mpsc::Sender<LinkEvent>) {
    while let Some(link) = incoming.next().await
        && events.send(LinkEvent::Accepted(Box::new(link))).await.is_ok()
    {}
}
