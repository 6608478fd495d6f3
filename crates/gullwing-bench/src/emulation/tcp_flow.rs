//! The timing of one direction of a TCP connection, modelled on Linux: slow start, RACK, tail loss probes and backoff.

use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use gullwing_testnet::arrival_queue::ArrivalQueue;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::path::Path;

/// IPv4 and TCP with timestamps.
const HEADER_LENGTH: usize = 52;
const MAX_SEGMENT_LENGTH: usize = 1500 - HEADER_LENGTH;
/// In segments.
const INITIAL_WINDOW: f64 = 10.0;
const MIN_WINDOW: f64 = 2.0;
const WINDOW_REDUCTION_FACTOR: f64 = 0.7;
const SYN_TIMEOUT: Duration = Duration::from_secs(1);
/// What the retransmission timeout adds to the round trip.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(200);
const MAX_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(120);

/// The time of a write and its bytes. Empty bytes are the end of the stream.
pub(super) type Write = (Instant, Bytes);

/// Waits until a SYN or its acknowledgement, sent now, has crossed `path`.
pub(super) async fn transmit_syn(path: &Path) {
    let (_, arrival) = draw_transmission(path, Instant::now(), 0, SYN_TIMEOUT);
    if arrival > Instant::now() {
        tokio::time::sleep_until(arrival).await;
    }
}

/// Returns the send and arrival times of a segment's first transmission that is not lost.
fn draw_transmission(path: &Path, mut sent_at: Instant, length: usize, mut timeout: Duration) -> (Instant, Instant) {
    loop {
        if let Some(arrival) = path.draw_packet_arrival(sent_at, HEADER_LENGTH + length) {
            return (sent_at, arrival);
        }
        sent_at += timeout;
        timeout = (timeout * 2).clamp(TIMEOUT_MARGIN, MAX_RETRANSMISSION_TIMEOUT);
    }
}

/// Yields the bytes of `writes` in order, when they arrive.
pub(super) struct TcpFlow {
    path: Path,
    writes: mpsc::Receiver<Write>,
    /// The part of a write that waits for the window.
    unsent: Option<Write>,
    has_sent_end: bool,
    /// The congestion window in segments.
    window: f64,
    /// Later losses reduce the window again. `None` in slow start.
    recovery_end: Option<Instant>,
    /// No segment is sent earlier.
    next_transmission: Instant,
    in_flight_count: u32,
    acknowledgements: ArrivalQueue<Instant>,
    last_arrival: Instant,
    arrivals: ArrivalQueue<Bytes>,
}

impl TcpFlow {
    pub(super) fn new(path: Path, writes: mpsc::Receiver<Write>) -> Self {
        let now = Instant::now();
        Self {
            path,
            writes,
            unsent: None,
            has_sent_end: false,
            window: INITIAL_WINDOW,
            recovery_end: None,
            next_transmission: now,
            in_flight_count: 0,
            acknowledgements: ArrivalQueue::default(),
            last_arrival: now,
            arrivals: ArrivalQueue::default(),
        }
    }

    /// Refuses further writes. The earlier ones still arrive.
    pub(super) fn close_writes(&mut self) {
        self.writes.close();
    }

    /// Returns the next bytes that have arrived, or `None` once the end of the stream has.
    pub(super) fn poll_arrival(&mut self, context: &mut Context<'_>) -> Poll<Option<Bytes>> {
        while !self.has_sent_end {
            if self.unsent.is_none() {
                let Poll::Ready(write) = self.writes.poll_recv(context) else { break };
                self.unsent = Some(write.unwrap_or_else(|| (Instant::now(), Bytes::new())));
            }
            self.transmit_segments();
            // Acknowledgements are read only while the window is full, which saves a timer for each of the others.
            if self.unsent.is_some() {
                let Poll::Ready(acknowledged_at) = self.acknowledgements.poll_arrival(context) else { break };
                self.handle_acknowledgement(acknowledged_at);
            }
        }
        self.arrivals.poll_arrival(context).map(|bytes| (!bytes.is_empty()).then_some(bytes))
    }

    /// The window grows only if it delayed a segment.
    fn handle_acknowledgement(&mut self, acknowledged_at: Instant) {
        self.in_flight_count -= 1;
        if self.unsent.as_ref().is_some_and(|(written_at, _)| *written_at < acknowledged_at) {
            self.window += if self.recovery_end.is_none() { 1.0 } else { 1.0 / self.window };
            self.next_transmission = self.next_transmission.max(acknowledged_at);
        }
    }

    /// Sends as much of `unsent` as the window permits. Segments that arrive together are yielded together.
    fn transmit_segments(&mut self) {
        let Some((written_at, mut bytes)) = self.unsent.take() else { return };
        if bytes.is_empty() {
            self.has_sent_end = true;
            let arrival = self.transmit_segment(written_at, 0, false);
            self.arrivals.insert_item(arrival, bytes);
            return;
        }
        let mut sent_length = 0;
        while sent_length < bytes.len() && f64::from(self.in_flight_count + 1) <= self.window {
            let (previous_arrival, rest_length) = (self.last_arrival, bytes.len() - sent_length);
            let length = rest_length.min(MAX_SEGMENT_LENGTH);
            if self.transmit_segment(written_at, length, length < rest_length) > previous_arrival && sent_length > 0 {
                self.arrivals.insert_item(previous_arrival, bytes.split_to(std::mem::take(&mut sent_length)));
            }
            sent_length += length;
        }
        if sent_length > 0 {
            self.arrivals.insert_item(self.last_arrival, bytes.split_to(sent_length));
        }
        self.unsent = (!bytes.is_empty()).then_some((written_at, bytes));
    }

    /// Returns the time at which the segment and all before it have arrived.
    fn transmit_segment(&mut self, written_at: Instant, length: usize, has_successor: bool) -> Instant {
        let first_sent_at = self.next_transmission.max(written_at);
        let round_trip = self.path.get_round_trip(first_sent_at);
        // The acknowledgement of a successor reveals a loss. The last segment waits for a timer.
        let timeout = if has_successor { round_trip * 5 / 4 } else { round_trip + round_trip.max(TIMEOUT_MARGIN) };
        let timeout = timeout.max(Duration::from_millis(1));
        let (sent_at, arrival) = draw_transmission(&self.path, first_sent_at, length, timeout);
        self.last_arrival = self.last_arrival.max(arrival);
        let acknowledged_at = self.last_arrival + self.path.get_return_delay(sent_at);
        if sent_at > first_sent_at && self.recovery_end.is_none_or(|end| end <= first_sent_at) {
            self.window = MIN_WINDOW.max(self.window * WINDOW_REDUCTION_FACTOR);
            self.recovery_end = Some(acknowledged_at);
        }
        // During a backoff only the oldest segment is sent.
        if sent_at > first_sent_at + timeout {
            self.next_transmission = sent_at;
        }
        self.in_flight_count += 1;
        self.acknowledgements.insert_item(acknowledged_at, acknowledged_at);
        self.last_arrival
    }
}
