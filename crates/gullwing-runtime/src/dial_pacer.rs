//! Limits the connection attempts of a node to which no peer responds in time.
//!
//! A congested network looks like one whose nodes are down. The kernel repeats each dial several times, and the peer
//! answers every copy, so clients that dialed all their guards after each timeout would keep the network congested.

use std::time::Duration;

use tokio::time::Instant;

/// The attempts that can time out before further ones are paced. A send and a poll can try their whole samples.
const BURST_DIAL_COUNT: u32 = 16;
/// The time between paced attempts. It grows with each, because a constant rate fills a link that is slow enough.
const MIN_DIAL_INTERVAL: Duration = Duration::from_secs(4);
const MAX_DIAL_INTERVAL: Duration = Duration::from_secs(20);
/// A response that takes this long was probably queued.
const LATE_RESPONSE_TIME: Duration = Duration::from_secs(2);

/// A leaky bucket that each attempt is added to, and that any peer's timely response empties.
#[derive(Default)]
pub struct DialPacer {
    /// When the bucket is empty. One attempt leaves it per [`MAX_DIAL_INTERVAL`].
    empty_time: Option<Instant>,
    /// When the next attempt may start, once the bucket has exceeded the burst.
    next_dial_time: Option<Instant>,
    /// Whether an attempt has timed out since the bucket was empty. Until then no attempt waits.
    has_timeout: bool,
}

impl DialPacer {
    /// Returns when the next attempt may start, unless that is now.
    pub fn get_next_dial_time(&self, now: Instant) -> Option<Instant> {
        self.next_dial_time.filter(|&time| self.has_timeout && now < time)
    }

    /// Records the start of an attempt.
    pub fn record_dial(&mut self, now: Instant) {
        let debt = self.empty_time.map_or(Duration::ZERO, |time| time - now);
        self.has_timeout &= !debt.is_zero();
        let burst_debt = MAX_DIAL_INTERVAL * (BURST_DIAL_COUNT - 1);
        let debt = if self.has_timeout { debt } else { debt.min(burst_debt) };
        // Each attempt in the bucket beyond the burst adds a second.
        let get_growth = |excess: Duration| Duration::from_secs_f64(excess.div_duration_f64(MAX_DIAL_INTERVAL));
        self.next_dial_time = debt
            .checked_sub(burst_debt)
            .map(|excess| now + MAX_DIAL_INTERVAL.min(MIN_DIAL_INTERVAL + get_growth(excess)));
        self.empty_time = Some(now + debt + MAX_DIAL_INTERVAL);
    }

    /// Records that a peer has accepted or refused an attempt after `duration`.
    pub fn record_response(&mut self, duration: Duration) {
        if duration < LATE_RESPONSE_TIME {
            *self = Self::default();
        }
    }

    /// Records that an attempt has timed out.
    pub fn record_timeout(&mut self) {
        self.has_timeout = true;
    }

    /// Ends the pacing until the next attempt times out.
    pub fn clear_timeout(&mut self) {
        self.has_timeout = false;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengthens_the_interval_until_a_timely_response() {
        let (mut pacer, start) = (DialPacer::default(), Instant::now());
        let counts = [0, 60, 120, 1200].map(|start_s| {
            let mut try_dial = |time| {
                let is_admitted = pacer.get_next_dial_time(time).is_none();
                if is_admitted {
                    pacer.record_dial(time);
                    pacer.record_timeout();
                    pacer.record_response(LATE_RESPONSE_TIME);
                }
                is_admitted
            };
            (0..600).filter(|step| try_dial(start + Duration::from_millis(1000 * start_s + 100 * step))).count()
        });
        assert!(counts[0] > 16 && counts[1] < 7 && counts[2] <= 5 && counts[3] > 16, "counts={counts:?}");
        pacer.record_response(LATE_RESPONSE_TIME / 2);
        assert_eq!(pacer.get_next_dial_time(start), None);
    }
}
