//! Limits the TCP links that a relay opens in place of datagram sessions.
//!
//! A peer that lacks CPU time looks like one whose datagrams are blocked. If every relay then opened a link to every
//! slow peer, the handshakes would keep the network overloaded.

use std::time::Duration;

use tokio::time::Instant;

use crate::rate_limit::TokenBucket;

/// The links that can be opened at once while datagrams work. After that it is one per second.
const BURST_LINK_COUNT: usize = 48;
/// The rate of a relay whose own datagrams are blocked, which needs a link to each peer.
const BLOCKED_LINKS_PER_SECOND: usize = 64;
/// The time without a datagram from any relay after which they count as blocked.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(10);
/// The dials in a row that are abandoned without a response, after which the network may be congested.
const MAX_ABANDONED_DIAL_COUNT: usize = 8;
/// The multiple of a dial's cost during congestion, which grows with the abandoned dials. The kernel repeats each dial,
/// and the peer answers every copy.
const MIN_CONGESTION_COST_FACTOR: usize = 8;
const MAX_CONGESTION_COST_FACTOR: usize = BURST_LINK_COUNT / 2;

/// Why a link is needed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DialReason {
    Cells,
    /// Most silent peers are down, so their probes leave half of the burst to cells.
    Probe,
}

pub(super) struct DialBudget {
    bucket: TokenBucket,
    last_datagram_time: Instant,
    /// The dials that were abandoned since the last successful one.
    pub(super) abandoned_dial_count: usize,
    /// Whether the probes indicated congestion at the last tick.
    pub(super) is_congested: bool,
}

impl DialBudget {
    pub(super) fn new() -> Self {
        let rate = BLOCKED_LINKS_PER_SECOND as u64;
        Self {
            bucket: TokenBucket::new(rate, rate * BURST_LINK_COUNT as u64),
            last_datagram_time: Instant::now(),
            abandoned_dial_count: 0,
            is_congested: false,
        }
    }

    pub(super) fn record_datagram(&mut self, now: Instant) {
        self.last_datagram_time = now;
    }

    /// Returns the tokens that the dial has cost, or `None` if it is not admitted.
    pub(super) fn admit_dial(&mut self, reason: DialReason, now: Instant) -> Option<usize> {
        let cost = if self.is_congested || self.abandoned_dial_count >= MAX_ABANDONED_DIAL_COUNT {
            BLOCKED_LINKS_PER_SECOND
                * self.abandoned_dial_count.clamp(MIN_CONGESTION_COST_FACTOR, MAX_CONGESTION_COST_FACTOR)
        } else if now < self.last_datagram_time + BLOCKED_TIMEOUT {
            BLOCKED_LINKS_PER_SECOND
        } else {
            1
        };
        let reserve = if reason == DialReason::Probe { BLOCKED_LINKS_PER_SECOND * BURST_LINK_COUNT / 2 } else { 0 };
        let is_admitted = self.bucket.try_spend_tokens(0, now)
            && self.bucket.count_tokens() >= reserve + cost
            && self.bucket.try_spend_tokens(cost, now);
        is_admitted.then_some(cost)
    }

    /// Refunds the `cost` of a refused connection, which had no handshake. The redials of one stopped relay would
    /// otherwise use the whole budget.
    pub(super) fn refund_dial(&mut self, cost: usize) {
        self.bucket.refund_tokens(cost);
    }
}

#[cfg(test)]
mod tests {
    use super::DialReason::{Cells, Probe};
    use super::*;

    #[test]
    fn admits_one_link_in_eight_seconds_while_neither_datagrams_nor_dials_are_answered() {
        let (mut budget, start) = (DialBudget::new(), Instant::now());
        budget.abandoned_dial_count = MAX_ABANDONED_DIAL_COUNT;
        let counts = [10, 17, 18].map(|time_s| {
            (0..1000).filter(|_| budget.admit_dial(Cells, start + Duration::from_secs(time_s)).is_some()).count()
        });
        assert_eq!(counts, [6, 0, 1]);
    }

    #[test]
    fn admits_few_links_unless_no_datagram_arrives() {
        let (mut budget, start) = (DialBudget::new(), Instant::now());
        let counts = [(Probe, 0), (Cells, 0), (Probe, 3), (Cells, 3), (Cells, 10)].map(|(reason, time_s)| {
            (0..1000).filter(|_| budget.admit_dial(reason, start + Duration::from_secs(time_s)).is_some()).count()
        });
        assert_eq!(counts, [24, 24, 0, 3, 7 * BLOCKED_LINKS_PER_SECOND]);
    }
}
