//! One link and its send queue. The event loop reads and writes it directly, so a cell crosses no task or channel.

use std::collections::VecDeque;
use std::io;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use futures::{FutureExt as _, SinkExt as _, StreamExt as _};
use gullwing_runtime::traffic_budget::Retry;
use gullwing_transport::link::{Handshake, Link};

use super::{LinkEvent, LinkId};

/// Frames read from one link before the other links have their turn.
const READ_BATCH_LENGTH: usize = 512;
/// Cells that a link can queue whatever the other links hold.
pub(super) const RESERVED_CELL_COUNT: usize = 8;

pub(super) enum ConnectionState {
    /// The link table enforces the timeout by dropping the connection.
    Connecting(Handshake),
    Open(Link),
    /// A client's datagram session, whose queues are in the endpoint.
    Session,
    Failed,
}

pub(super) struct Connection {
    pub(super) state: ConnectionState,
    pub(super) queue: VecDeque<Bytes>,
    /// What its dial was charged to the retry budget, until that is refunded.
    pub(super) charged_retry: Option<Retry>,
    /// Whether that dial succeeded without a queueing delay.
    pub(super) is_timely: bool,
    /// Whether the peer's host has refused the connection.
    pub(super) is_refused: bool,
    /// Whether the sink may hold bytes that are not written.
    needs_flush: bool,
    /// Schedules the next [`Self::poll_events`].
    waker: Waker,
}

impl Connection {
    pub(super) fn new(state: ConnectionState, waker: Waker) -> Self {
        waker.wake_by_ref();
        Self {
            state,
            queue: VecDeque::new(),
            charged_retry: None,
            is_timely: false,
            is_refused: false,
            needs_flush: false,
            waker,
        }
    }

    pub(super) fn has_unsent_cells(&self) -> bool {
        !matches!(self.state, ConnectionState::Failed) && (self.needs_flush || !self.queue.is_empty())
    }

    pub(super) fn is_backlogged(&self) -> bool {
        self.needs_flush || self.queue.len() >= RESERVED_CELL_COUNT
    }

    /// Returns the number of queued cells beyond the link's reserve.
    pub(super) fn count_shared_cells(&self) -> usize {
        self.queue.len().saturating_sub(RESERVED_CELL_COUNT)
    }

    /// Continues the handshake, a blocked write and reading, and reports the results as link `id`.
    pub(super) fn poll_events(&mut self, id: LinkId, events: &mut Vec<LinkEvent>) {
        if let ConnectionState::Connecting(handshake) = &mut self.state {
            match handshake.poll_unpin(&mut Context::from_waker(&self.waker)) {
                Poll::Pending => return,
                Poll::Ready(Ok(link)) => self.state = ConnectionState::Open(link),
                Poll::Ready(Err(error)) => {
                    tracing::debug!(%error, "cannot open a link");
                    self.is_refused = error.kind() == io::ErrorKind::ConnectionRefused;
                    self.state = ConnectionState::Failed;
                    return events.push(LinkEvent::ConnectFailed(id, std::mem::take(&mut self.queue).into()));
                }
            }
            events.push(LinkEvent::Connected(id));
        }
        self.read_frames(id, events);
        self.write_frames();
        if matches!(self.state, ConnectionState::Failed) {
            events.push(LinkEvent::Closed(id));
        }
    }

    fn read_frames(&mut self, id: LinkId, events: &mut Vec<LinkEvent>) {
        let ConnectionState::Open(link) = &mut self.state else { return };
        for _ in 0..READ_BATCH_LENGTH {
            match link.stream.poll_next_unpin(&mut Context::from_waker(&self.waker)) {
                Poll::Ready(Some(Ok(frame))) => events.push(LinkEvent::Received(id, frame)),
                Poll::Ready(_) => return self.state = ConnectionState::Failed,
                Poll::Pending => return,
            }
        }
        self.waker.wake_by_ref();
    }

    /// Writes as much of the queue as the link accepts.
    pub(super) fn write_frames(&mut self) {
        if self.has_unsent_cells() && matches!(self.poll_write(), Poll::Ready(Err(_))) {
            self.state = ConnectionState::Failed;
            self.waker.wake_by_ref();
        }
    }

    fn poll_write(&mut self) -> Poll<io::Result<()>> {
        let ConnectionState::Open(Link { sink, .. }) = &mut self.state else { return Poll::Pending };
        let context = &mut Context::from_waker(&self.waker);
        self.needs_flush = true;
        while !self.queue.is_empty() {
            ready!(sink.poll_ready_unpin(context))?;
            sink.start_send_unpin(self.queue.pop_front().expect("the queue is not empty"))?;
        }
        ready!(sink.poll_flush_unpin(context))?;
        self.needs_flush = false;
        self.queue.shrink_to(4 * RESERVED_CELL_COUNT);
        Poll::Ready(Ok(()))
    }
}
