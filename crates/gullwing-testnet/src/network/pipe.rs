//! The frames in flight on a simulated link.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use bytes::Bytes;
use futures::{Sink, Stream};
use gullwing_transport::link::{Link, LinkProtocol};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{Packet, Route, SimulatedNetwork};
use crate::arrival_queue::ArrivalQueue;

/// An [`ArrivalQueue`] that wakes its reader after an insertion.
pub(super) struct ReceiveQueue<T> {
    items: ArrivalQueue<T>,
    reader: Option<Waker>,
}

impl<T> Default for ReceiveQueue<T> {
    fn default() -> Self {
        Self { items: ArrivalQueue::default(), reader: None }
    }
}

impl<T> ReceiveQueue<T> {
    pub(super) fn insert_item(&mut self, arrival: Instant, item: T) {
        let is_next = self.items.insert_item(arrival, item);
        if let Some(reader) = self.reader.take_if(|_| is_next) {
            reader.wake();
        }
    }

    pub(super) fn poll_arrival(&mut self, context: &mut Context<'_>) -> Poll<T> {
        self.reader = Some(context.waker().clone());
        self.items.poll_arrival(context)
    }
}

/// One direction of a link.
#[derive(Default)]
struct Pipe {
    /// `None` ends the stream.
    arrivals: ReceiveQueue<Option<Bytes>>,
    last_ordered_arrival: Option<Instant>,
    /// Set when a ledger frame is lost, after which no frame may arrive.
    is_broken: bool,
    /// Set when the reader has seen the end of the stream.
    is_finished: bool,
}

impl Pipe {
    fn push_frame(&mut self, mut arrival: Instant, frame: Option<Bytes>, is_ordered: bool) {
        if is_ordered {
            arrival = arrival.max(self.last_ordered_arrival.unwrap_or(arrival));
            self.last_ordered_arrival = Some(arrival);
        }
        self.arrivals.insert_item(arrival, frame);
    }
}

/// One end of a link, shared by its sink and its stream.
struct LinkEnd {
    network: Arc<SimulatedNetwork>,
    route: Route,
    boot_count: u32,
    peer_boot_count: u32,
    outgoing: Arc<Mutex<Pipe>>,
    incoming: Arc<Mutex<Pipe>>,
}

impl LinkEnd {
    fn is_running(&self) -> bool {
        self.network.get_boot_count(self.route.source) == Some(self.boot_count)
    }

    fn send_frame(&self, frame: &Bytes) -> io::Result<()> {
        if frame.len() > self.route.protocol.max_response_length() {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        if !self.is_running() || self.incoming.lock().is_finished {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        let transit = self.network.plan_transit(self.route, Packet::Frame(frame));
        let (arrival, is_ledger) = (Instant::now() + transit.delay, self.route.protocol == LinkProtocol::Ledger);
        let mut pipe = self.outgoing.lock();
        match self.network.get_boot_count(self.route.destination).filter(|_| transit.copy_count > 0) {
            None => pipe.is_broken |= is_ledger,
            Some(boot_count) if boot_count != self.peer_boot_count || pipe.is_broken => {
                self.send_close(self.route.reverse(), &self.incoming, arrival);
            }
            Some(_) if is_ledger => pipe.push_frame(arrival, Some(frame.clone()), true),
            Some(_) => {
                (0..transit.copy_count).for_each(|_| pipe.push_frame(arrival, Some(frame.clone()), transit.is_ordered))
            }
        }
        Ok(())
    }

    fn send_close(&self, route: Route, pipe: &Mutex<Pipe>, departure: Instant) {
        let transit = self.network.plan_transit(route, Packet::Close);
        if transit.copy_count > 0 {
            pipe.lock().push_frame(departure + transit.delay, None, true);
        }
    }
}

impl Drop for LinkEnd {
    fn drop(&mut self) {
        if self.is_running() {
            self.send_close(self.route, &self.outgoing, Instant::now());
        }
    }
}

/// Never exerts backpressure: links have unlimited bandwidth.
struct PipeSink(Arc<LinkEnd>);

impl Sink<Bytes> for PipeSink {
    type Error = io::Error;

    fn poll_ready(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn start_send(self: Pin<&mut Self>, frame: Bytes) -> io::Result<()> {
        self.0.send_frame(&frame)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

struct PipeStream(Arc<LinkEnd>);

impl Stream for PipeStream {
    type Item = io::Result<Bytes>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let mut pipe = self.0.incoming.lock();
        if pipe.is_finished {
            return Poll::Ready(None);
        }
        let frame = ready!(pipe.arrivals.poll_arrival(context));
        pipe.is_finished = frame.is_none();
        Poll::Ready(frame.map(Ok))
    }
}

/// Returns the ends of a new link at the source and at the destination of `route`, without peer identities.
pub(super) fn create_links(network: &Arc<SimulatedNetwork>, route: Route, boot_counts: [u32; 2]) -> [Link; 2] {
    let pipes: [Arc<Mutex<Pipe>>; 2] = Default::default();
    [(route, 0, 1), (route.reverse(), 1, 0)].map(|(route, local, remote)| {
        let end = Arc::new(LinkEnd {
            network: Arc::clone(network),
            route,
            boot_count: boot_counts[local],
            peer_boot_count: boot_counts[remote],
            outgoing: Arc::clone(&pipes[local]),
            incoming: Arc::clone(&pipes[remote]),
        });
        let stream = PipeStream(Arc::clone(&end));
        Link { peer: None, sink: Box::pin(PipeSink(end)), stream: Box::pin(stream) }
    })
}
