//! Shows the taps the frames of a client's datagram session.

use std::io;
use std::sync::Arc;
use std::task::Poll;

use futures::{SinkExt as _, StreamExt as _, stream};
use gullwing_transport::link::{FrameStream, Link};
use tokio::time::Instant;

use super::{Packet, Route, SimulatedNetwork};
use crate::arrival_queue::ArrivalQueue;

/// Returns the client's `link`, with each frame reported as a [`Packet::SessionFrame`].
pub(super) fn tap_link(network: &Arc<SimulatedNetwork>, route: Route, link: Link) -> Link {
    let (stream, network) = (tap_stream(Arc::clone(network), route.reverse(), link.stream), Arc::clone(network));
    let sink = link.sink.with(move |frame| {
        network.plan_transit(route, Packet::SessionFrame(&frame));
        std::future::ready(io::Result::Ok(frame))
    });
    Link { peer: link.peer, sink: Box::pin(sink), stream }
}

fn tap_stream(network: Arc<SimulatedNetwork>, route: Route, mut frames: FrameStream) -> FrameStream {
    let mut arrivals = ArrivalQueue::default();
    Box::pin(stream::poll_fn(move |context| {
        loop {
            if let Poll::Ready(frame) = arrivals.poll_arrival(context) {
                return Poll::Ready(Some(Ok(frame)));
            }
            let frame = match frames.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(frame))) => frame,
                other => return other,
            };
            let transit = network.plan_transit(route, Packet::SessionFrame(&frame));
            if transit.copy_count > 0 {
                arrivals.insert_item(Instant::now() + transit.delay, frame);
            }
        }
    }))
}
