//! The limit on the bytes in flight on one guard link, in both directions together.
//!
//! The estimate lives as long as its link. A guard can therefore not mark a client with a rate that it would recognize
//! later as storage.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use gullwing_transport::cell::MAX_CELL_LENGTH;
use tokio::time::Instant;

use crate::budget::Priority;
use crate::timers::Timers;

/// The puts of four envelopes, and 4 s of a 32 kbit/s link.
const MIN_WINDOW_LENGTH: usize = 16_000;
/// One page of 32 ranges from five holders, and less than a guard queues for one client.
const MAX_WINDOW_LENGTH: usize = 1_800_000;
/// The bytes that an exchange can have in flight although others have filled the window: the puts of one envelope.
const GUARANTEED_LENGTH: usize = 4_400;
/// The cells that the puts of one envelope fill.
const CELLS_PER_ENVELOPE: u32 = 3;
/// The number of window periods after which a lower sample replaces the rate.
const RATE_LIFETIME_PERIOD_COUNT: u32 = 4;

/// Returns the bytes in flight on all links from which an exchange with `priority` waits during congestion.
pub(crate) fn get_congested_length(priority: Priority) -> usize {
    match priority {
        Priority::Send => 3 * GUARANTEED_LENGTH,
        Priority::Foreground => 2 * GUARANTEED_LENGTH,
        Priority::Background => GUARANTEED_LENGTH,
    }
}

/// Returns the queueing delay from which an exchange with `priority` sends nothing during congestion.
pub(crate) fn get_max_queueing_delay(priority: Priority) -> Duration {
    match priority {
        Priority::Send => Duration::from_millis(2000),
        Priority::Foreground => Duration::from_millis(1000),
        Priority::Background => Duration::from_millis(500),
    }
}

/// The sum of the reservations of one link, or of one exchange.
#[derive(Clone, Default)]
pub(crate) struct ReservedLength(Arc<AtomicUsize>);

impl ReservedLength {
    pub fn get(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}

/// One attempt's share of the window: its request, and the response that it is expected to get. Dropping it frees that.
pub(crate) struct Reservation {
    length: usize,
    totals: [ReservedLength; 2],
    sent_at: Instant,
    /// [`Window::delivered_length`] at `sent_at`.
    prior_delivered_length: u64,
}

impl Reservation {
    pub fn release_all(&mut self) {
        self.release_bytes(self.length);
    }

    fn release_bytes(&mut self, length: usize) {
        self.length -= length;
        for total in &self.totals {
            total.0.fetch_sub(length, Ordering::Relaxed);
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.release_all();
    }
}

pub(crate) struct Window {
    reserved_length: ReservedLength,
    delivered_length: u64,
    min_round_trip_time: Duration,
    /// The highest recent delivery rate in bytes per second, and when it was measured.
    rate: Option<(f64, Instant)>,
    /// Whether the puts in flight are answered per envelope instead of per cell.
    pub has_grouped_puts: bool,
}

impl Window {
    pub fn new(round_trip_time: Duration) -> Self {
        Self {
            reserved_length: ReservedLength::default(),
            delivered_length: 0,
            min_round_trip_time: round_trip_time,
            rate: None,
            has_grouped_puts: false,
        }
    }

    /// Returns whether an exchange that has `own_length` bytes in flight may send more. One with few may exceed the
    /// window, so that neither a long message nor a slow holder stalls it.
    pub fn has_capacity(&self, own_length: usize) -> bool {
        self.reserved_length.get() < self.get_length() * if own_length < GUARANTEED_LENGTH { 2 } else { 1 }
    }

    pub fn get_reserved_length(&self) -> usize {
        self.reserved_length.get()
    }

    pub fn has_rate(&self) -> bool {
        self.rate.is_some()
    }

    pub fn is_nearly_empty(&self) -> bool {
        self.reserved_length.get() < 2 * GUARANTEED_LENGTH
    }

    pub fn is_empty(&self) -> bool {
        self.reserved_length.get() == 0
    }

    pub fn reserve(&self, length: usize, exchange_total: &ReservedLength, now: Instant) -> Reservation {
        let totals = [self.reserved_length.clone(), exchange_total.clone()];
        for total in &totals {
            total.0.fetch_add(length, Ordering::Relaxed);
        }
        Reservation { length, totals, sent_at: now, prior_delivered_length: self.delivered_length }
    }

    /// Records that `length` bytes of the attempt with `reservation` have crossed the link, and frees them.
    pub fn record_delivery(&mut self, reservation: &mut Reservation, length: usize, now: Instant) {
        reservation.release_bytes(length.min(reservation.length));
        self.delivered_length += length as u64;
        let (sample_length, duration) =
            (self.delivered_length - reservation.prior_delivered_length, now - reservation.sent_at);
        self.min_round_trip_time = self.min_round_trip_time.min(duration);
        if sample_length < MAX_CELL_LENGTH as u64 {
            return;
        }
        // The bounds limit the overestimate on a link with jitter or a long round trip.
        let latency = self.min_round_trip_time.min(Timers::LINK_ROUND_TRIP * 2);
        let rate = sample_length as f64 / (duration - latency).max(duration / 3).as_secs_f64();
        let lifetime = self.get_period() * RATE_LIFETIME_PERIOD_COUNT;
        if self.rate.is_none_or(|(previous_rate, time)| rate >= previous_rate || now >= time + lifetime) {
            self.rate = Some((rate, now));
        }
    }

    /// Returns the longest time that the link needs for the cells of one response. The rate excludes the round trip, so
    /// on a full link it is up to three times the true one, and typically less than twice.
    pub fn get_transfer_time(&self) -> Duration {
        let cell_time = self.rate.map_or(0.0, |(rate, _)| MAX_CELL_LENGTH as f64 / rate);
        let cell_count = if self.has_grouped_puts { CELLS_PER_ENVELOPE } else { 1 };
        Duration::from_secs_f64(2.0 * cell_time.min(Timers::MAX_CELL_TRANSFER.as_secs_f64())) * cell_count
    }

    fn get_period(&self) -> Duration {
        self.min_round_trip_time + Timers::WINDOW_DELAY
    }

    fn get_length(&self) -> usize {
        let length = self.rate.map_or(0.0, |(rate, _)| rate * self.get_period().as_secs_f64());
        (length as usize).clamp(MIN_WINDOW_LENGTH, MAX_WINDOW_LENGTH)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn fills_links_of_any_rate_and_bounds_their_queues() {
        for (bytes_per_second, round_trip_ms) in [(4_000, 800), (32_000, 150), (200_000, 700), (3_000_000, 150)] {
            let (round_trip_time, started_at) = (Duration::from_millis(round_trip_ms), Instant::now());
            let (mut window, mut in_flight) = (Window::new(round_trip_time), VecDeque::new());
            let (mut now, mut busy_until) = (started_at, started_at);
            while now < started_at + Duration::from_secs(30) {
                while window.has_capacity(window.reserved_length.get()) {
                    busy_until = busy_until.max(now) + Duration::from_secs(1000) / bytes_per_second;
                    let arrival_time = busy_until + round_trip_time + Duration::from_millis(100);
                    in_flight.push_back((arrival_time, window.reserve(1000, &ReservedLength::default(), now)));
                }
                let max_length = (MIN_WINDOW_LENGTH + 1000).max(2 * bytes_per_second as usize);
                assert!(window.reserved_length.get() <= max_length, "bytes_per_second={bytes_per_second}");
                let (arrival_time, mut reservation) = in_flight.pop_front().unwrap();
                now = arrival_time;
                window.record_delivery(&mut reservation, 1000, now);
            }
            assert!(window.delivered_length > u64::from(bytes_per_second) * 27, "bytes_per_second={bytes_per_second}");
        }
    }
}
