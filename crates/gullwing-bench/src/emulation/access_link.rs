//! The link of an endpoint that a `bandwidth` event limits.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const QUEUE_CAPACITY_BYTES: usize = 64_000;

/// One direction of the link, with a drop-tail queue. All of an endpoint's connections share it.
#[derive(Default)]
pub(super) struct AccessLink {
    /// When the last queued packet has been serialized.
    idle_at: Mutex<Option<Instant>>,
}

impl AccessLink {
    /// Returns the time from `sent_at` until a packet of `length` bytes has left, or `None` if the queue is full.
    ///
    /// A retransmission that is drawn in advance takes its capacity now, so that it leaves no idle gap.
    pub(super) fn enqueue_packet(&self, sent_at: Instant, length: usize, kbit_per_s: f64) -> Option<Duration> {
        let to_duration = |length: usize| Duration::from_secs_f64(length as f64 * 8e-3 / kbit_per_s);
        let (mut idle_at, queued_at) = (self.idle_at.lock(), sent_at.min(Instant::now()));
        let departure = idle_at.map_or(queued_at, |idle_at| idle_at.max(queued_at)) + to_duration(length);
        let delay = to_duration(length).max(departure - sent_at);
        (delay <= to_duration(QUEUE_CAPACITY_BYTES)).then(|| {
            *idle_at = Some(departure);
            delay
        })
    }
}
