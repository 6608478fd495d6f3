//! Lets input accumulate while a relay is busy, as interrupt moderation does for a network card.
//!
//! Below saturation each packet would otherwise wake the thread with cold caches, and have its own write, signature
//! equation and commit. The whole thread sleeps, because one that waits for its sockets is woken by every packet.
//! `journal/poll-cpu.md` has the gain and the cost in latency.

use std::time::Duration;

use tokio::time::Instant;

/// The time between two paced iterations, and so the most that one hop is delayed, on a relay that carries sends.
const SEND_INTERVAL: Duration = Duration::from_millis(2);
/// The longest interval of a relay that has seen no sender's request for [`SEND_IDLE_TIMEOUT`]. A poll waits up to
/// five times, which together must not exceed the margin of a client's hedge timer.
const MAX_RECEIVE_INTERVAL: Duration = Duration::from_millis(25);
/// Replaces that interval at a relay that only stores, as most do. A poll waits there only once.
const MAX_STORAGE_INTERVAL: Duration = Duration::from_millis(40);
/// The least such interval at [`BUSY_FRAGMENT_RATE`].
const BUSY_RECEIVE_INTERVAL: Duration = Duration::from_millis(12);
/// A shorter interval is not used: on so fast a network, pauses cost more than their batches save.
const MIN_RECEIVE_INTERVAL: Duration = Duration::from_millis(4);
const SEND_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A relay that has forwarded no request for this long only stores.
const FORWARDING_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// The time over which events are counted for the next decision.
const MEASUREMENT_PERIOD: Duration = Duration::from_millis(100);
/// The mean number of events per interval below which a pause saves too little.
const MIN_BATCH_LENGTH: f64 = 2.0;
/// The interval without sends is at most the round-trip time between relays divided by this. On a fast network,
/// pauses would otherwise throttle clients that wait for each response, and with them the batches.
const ROUND_TRIP_DIVISOR: u32 = 2;
/// The received fragments per second from which [`BUSY_RECEIVE_INTERVAL`] applies on any network. Unlike polls, pushes
/// arrive at the same rate however long they wait. See `journal/cost-by-role.md`.
const BUSY_FRAGMENT_RATE: f64 = 1000.0;

/// The share of the socket's receive buffer that the mean input of one interval may fill.
const MAX_BUFFER_SHARE: f64 = 0.5;

/// Blocks the relay's thread for a duration.
pub type ThreadSleep = fn(Duration);

/// What has arrived.
#[derive(Default)]
pub(crate) struct InputCounts {
    pub(crate) event_count: usize,
    /// The events that are cells of a fragment's length.
    pub(crate) fragment_count: usize,
}

pub(crate) struct Pacer {
    pub(crate) sleep_thread: ThreadSleep,
    /// The datagrams that the socket can hold.
    receive_capacity: usize,
    period_start: Instant,
    input: InputCounts,
    /// The events per second of the last period.
    event_rate: f64,
    receive_interval: Duration,
    storage_interval: Duration,
    carries_sends_until: Instant,
    forwards_until: Instant,
}

impl Pacer {
    pub(crate) fn new(sleep_thread: ThreadSleep, receive_capacity: usize) -> Self {
        let now = Instant::now();
        Self {
            sleep_thread,
            receive_capacity,
            period_start: now,
            input: InputCounts::default(),
            event_rate: 0.0,
            receive_interval: Duration::ZERO,
            storage_interval: Duration::ZERO,
            carries_sends_until: now,
            forwards_until: now,
        }
    }

    /// Records the input of the iteration that started at `now`.
    pub(crate) fn record_input(
        &mut self,
        input: InputCounts,
        has_send_request: bool,
        now: Instant,
        get_round_trip_time: impl FnOnce() -> Duration,
    ) {
        self.input.event_count += input.event_count;
        self.input.fragment_count += input.fragment_count;
        if now >= self.period_start + MEASUREMENT_PERIOD {
            let elapsed_time = now - std::mem::replace(&mut self.period_start, now);
            let InputCounts { event_count, fragment_count } = std::mem::take(&mut self.input);
            self.event_rate = event_count as f64 / elapsed_time.as_secs_f64();
            let is_busy = fragment_count as f64 >= BUSY_FRAGMENT_RATE * elapsed_time.as_secs_f64();
            let fill_time_s = MAX_BUFFER_SHARE * self.receive_capacity as f64 / self.event_rate;
            let fill_time = Duration::from_secs_f64(fill_time_s.min(1.0));
            let interval = (get_round_trip_time() / ROUND_TRIP_DIVISOR)
                .clamp(BUSY_RECEIVE_INTERVAL * is_busy.into(), MAX_RECEIVE_INTERVAL)
                .min(fill_time);
            self.receive_interval = if interval < MIN_RECEIVE_INTERVAL { Duration::ZERO } else { interval };
            self.storage_interval = match self.receive_interval {
                MAX_RECEIVE_INTERVAL => MAX_STORAGE_INTERVAL.min(fill_time),
                interval => interval,
            };
        }
        if has_send_request {
            self.carries_sends_until = now + SEND_IDLE_TIMEOUT;
        }
    }

    /// Records that the relay is the guard or middle of a request at `now`.
    pub(crate) fn record_forwarding(&mut self, now: Instant) {
        self.forwards_until = now + FORWARDING_IDLE_TIMEOUT;
    }

    /// Returns the time for which the iteration after the one at `started_at` waits, if it does. The interval starts
    /// at `ended_at`, unless that would take more than a quarter of it from a busy relay.
    pub(crate) fn get_next_iteration_time(&self, started_at: Instant, ended_at: Instant) -> Option<Instant> {
        let interval = if started_at < self.carries_sends_until {
            SEND_INTERVAL
        } else if started_at < self.forwards_until {
            self.receive_interval
        } else {
            self.storage_interval
        };
        self.is_batch_expected(interval).then(|| ended_at.min(started_at + interval / 4) + interval)
    }

    /// Returns the interval at which a relay that cannot pause for that long reads polls, if it defers them.
    pub(crate) fn get_deferral_interval(&self, now: Instant) -> Option<Duration> {
        Some(self.storage_interval)
            .filter(|&interval| now < self.carries_sends_until && self.is_batch_expected(interval))
    }

    fn is_batch_expected(&self, interval: Duration) -> bool {
        self.event_rate * interval.as_secs_f64() >= MIN_BATCH_LENGTH
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the interval in milliseconds after one period at `event_rate`.
    fn get_interval_ms(event_rate: usize, has_send_request: bool, round_trip_ms: u64) -> Option<u128> {
        let mut pacer = Pacer::new(drop, usize::MAX);
        let now = pacer.period_start + MEASUREMENT_PERIOD;
        pacer.record_input(
            InputCounts { event_count: event_rate / 10, fragment_count: 0 },
            has_send_request,
            now,
            || Duration::from_millis(round_trip_ms),
        );
        pacer.record_forwarding(now);
        pacer.get_next_iteration_time(now, now).map(|time| (time - now).as_millis())
    }

    #[test]
    fn pauses_only_if_a_batch_forms_and_briefly_for_sends() {
        assert_eq!(get_interval_ms(50, false, 50), None);
        assert_eq!(get_interval_ms(600, false, 50), Some(25));
        assert_eq!(get_interval_ms(600, true, 50), None);
        assert_eq!(get_interval_ms(5000, true, 50), Some(2));
    }

    #[test]
    fn pauses_for_less_than_it_takes_to_fill_a_small_receive_buffer() {
        let mut pacer = Pacer::new(drop, 100);
        let now = pacer.period_start + MEASUREMENT_PERIOD;
        pacer.record_input(InputCounts { event_count: 500, fragment_count: 0 }, false, now, || {
            Duration::from_millis(50)
        });
        assert_eq!(pacer.get_next_iteration_time(now, now), Some(now + Duration::from_millis(10)));
    }

    #[test]
    fn pauses_for_longer_while_it_forwards_nothing() {
        let mut pacer = Pacer::new(drop, usize::MAX);
        let now = pacer.period_start + MEASUREMENT_PERIOD;
        pacer
            .record_input(InputCounts { event_count: 60, fragment_count: 0 }, false, now, || Duration::from_millis(50));
        pacer.record_forwarding(now);
        assert_eq!(
            [now, now + FORWARDING_IDLE_TIMEOUT].map(|time| pacer.get_next_iteration_time(time, time).unwrap() - time),
            [MAX_RECEIVE_INTERVAL, MAX_STORAGE_INTERVAL]
        );
    }

    #[test]
    fn defers_polls_while_it_carries_sends() {
        let mut pacer = Pacer::new(drop, usize::MAX);
        let now = pacer.period_start + MEASUREMENT_PERIOD;
        pacer.record_input(InputCounts { event_count: 60, fragment_count: 0 }, true, now, || Duration::from_millis(50));
        assert_eq!(
            [now, now + SEND_IDLE_TIMEOUT].map(|time| pacer.get_deferral_interval(time)),
            [Some(MAX_STORAGE_INTERVAL), None]
        );
    }

    #[test]
    fn pauses_on_a_fast_network_only_while_many_fragments_arrive() {
        for (has_send_request, expected_ms) in [(false, [Some(12), None]), (true, [Some(2); 2])] {
            let mut pacer = Pacer::new(drop, usize::MAX);
            let intervals_ms = [200, 50].map(|fragment_count| {
                let (now, input) =
                    (pacer.period_start + MEASUREMENT_PERIOD, InputCounts { event_count: 500, fragment_count });
                pacer.record_input(input, has_send_request, now, || Duration::ZERO);
                pacer.get_next_iteration_time(now, now).map(|time| (time - now).as_millis())
            });
            assert_eq!(intervals_ms, expected_ms);
        }
    }

    #[test]
    fn pauses_for_a_fraction_of_the_round_trip_time() {
        assert_eq!(
            [6, 20, 5000].map(|round_trip_ms| get_interval_ms(5000, false, round_trip_ms)),
            [None, Some(10), Some(25)]
        );
    }
}
