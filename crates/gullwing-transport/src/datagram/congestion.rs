//! Tells congestion from failure, by the round-trip times of the probes to several peers.
//!
//! A late acknowledgement proves that datagrams arrive. A further probe, handshake or TCP link would then only lengthen
//! the queue that has delayed it.

use std::collections::VecDeque;
use std::time::Duration;

use gullwing_protocol::signature::NodeId;
use tokio::time::Instant;

/// The number of peers whose latest samples form the median. Missing ones count as zero.
const SAMPLED_PEER_COUNT: usize = 7;
/// Probes end with the congestion, so its samples must expire.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(20);
/// A shorter round trip can be due to distance and batching.
const MIN_CONGESTED_ROUND_TRIP_TIME: Duration = Duration::from_millis(600);

/// The peer, arrival and round-trip time of each sample, newest first.
#[derive(Default)]
pub(super) struct CongestionMonitor(VecDeque<(NodeId, Instant, Duration)>);

impl CongestionMonitor {
    pub(super) fn add_sample(&mut self, peer: NodeId, round_trip_time: Duration, now: Instant) {
        self.0.retain(|&(other_peer, ..)| other_peer != peer);
        self.0.truncate(SAMPLED_PEER_COUNT - 1);
        self.0.push_front((peer, now, round_trip_time));
    }

    /// Returns the median round-trip time, if it indicates congestion.
    pub(super) fn get_delay(&self, now: Instant) -> Option<Duration> {
        let mut times: [_; SAMPLED_PEER_COUNT] = std::array::from_fn(|index| match self.0.get(index) {
            Some(&(_, arrival, time)) if now < arrival + SAMPLE_LIFETIME => time,
            _ => Duration::ZERO,
        });
        Some(*times.select_nth_unstable(SAMPLED_PEER_COUNT / 2).1).filter(|&time| time >= MIN_CONGESTED_ROUND_TRIP_TIME)
    }
}
