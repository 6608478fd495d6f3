//! What a relay may send beyond its clients' requests and their responses.
//!
//! **Invariant: delay never increases a relay's traffic.** All links of a relay share its uplink, so they share one
//! estimate of the network's queueing delay and one retry budget.
//!
//! - As the delay grows, traffic yields in a fixed order: copies and scheduled probes, then repair, then polls, and
//!   sends last. The first two follow from this module, and the others from a guard's admission control.
//! - Timeouts grow with the delay, so a late peer causes no retry.
//! - Each repeated probe, repeated hello, fallback dial and request to a silent member is charged to the retry budget.
//!   Only responses that arrive without delay refill it. An empty budget admits one retry of each kind at long intervals.

mod delay_estimator;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::RelayIndex;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

pub use self::delay_estimator::{DelayEstimator, PathBaseline, SAMPLE_LIFETIME};

/// The bytes of retries that can be sent without any response.
const MAX_RETRY_BALANCE: f64 = 16_000.0;
/// The refill for each timely response, and the most per second.
const RESPONSE_CREDIT: f64 = 1_000.0;
const MAX_RETRY_RATE: f64 = 16_000.0;

/// The repair window is the bytes of requests and responses in each period of this duration plus the delay.
const REPAIR_PERIOD: Duration = Duration::from_millis(250);
/// The delay from which the window halves in each period, to within these bounds.
const REPAIR_TARGET_DELAY: Duration = Duration::from_millis(100);
const MIN_REPAIR_WINDOW: f64 = 128.0;
const MAX_CONGESTED_REPAIR_WINDOW: f64 = 4_000.0;
/// From this delay, the smallest window yields too few samples for the estimate. One retransmission takes less.
const MIN_HELD_DELAY: Duration = Duration::from_secs(1);
/// Without a delay it grows by this factor in each period, and from the largest window it is unlimited.
const REPAIR_WINDOW_GROWTH: f64 = 1.15;
const MAX_REPAIR_WINDOW: f64 = 64_000.0;

/// A transmission that only the lack of a response has caused.
#[derive(Debug, Clone, Copy)]
pub enum Retry {
    /// A repeated probe.
    Probe,
    /// A replication request to a peer whose last one timed out.
    Request,
    /// A repeated hello.
    Hello,
    /// A TCP dial for cells that no session carries.
    CellDial,
    /// The first TCP dial to a silent peer. The kernel repeats it several times.
    ProbeDial,
    /// A later one.
    Redial,
}

impl Retry {
    /// Returns the bytes that it is expected to waste.
    fn get_cost(self) -> f64 {
        match self {
            Self::Probe | Self::Request => 250.0,
            Self::CellDial => 1_000.0,
            Self::Hello => 1_500.0,
            Self::ProbeDial | Self::Redial => 4_000.0,
        }
    }

    /// Returns the balance that it must leave. Only a first dial can show that UDP is blocked, so the other retries leave enough
    /// for one.
    fn get_reserve(self) -> f64 {
        match self {
            Self::Probe | Self::Request | Self::Hello | Self::Redial => Self::ProbeDial.get_cost(),
            Self::CellDial | Self::ProbeDial => 0.0,
        }
    }

    /// Returns the index of its timer for an empty budget, and the interval. They bound how late a relay notices the end
    /// of an outage, or that only TCP works.
    fn get_floor(self) -> (usize, Duration) {
        match self {
            Self::Probe | Self::Request => (0, Duration::from_secs(2)),
            Self::Hello => (1, Duration::from_secs(20)),
            Self::CellDial | Self::ProbeDial | Self::Redial => (2, Duration::from_secs(30)),
        }
    }
}

/// The origin of a round-trip time. The relay itself chooses the peers of both, so no client can skew the estimate.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum SampleSource {
    /// A guard's probes of random operators. While they are recent, they alone determine the delay.
    Probe,
    /// Requests to the other members of the relay's groups.
    Replication,
}

struct RepairWindow {
    length: f64,
    /// The bytes that may start. It is negative until the previous request is paid for.
    balance: f64,
    updated_at: Instant,
}

struct BudgetState {
    probes: DelayEstimator<RelayIndex, 5>,
    replication: DelayEstimator<RelayIndex, 15>,
    /// The exchanges of each source take different times.
    baselines: HashMap<(SampleSource, RelayIndex), PathBaseline>,
    retry_balance: f64,
    /// When a retry was last admitted, by the index of [`Retry::get_floor`].
    retry_times: [Instant; 3],
    last_response_time: Instant,
    /// `None` while repair is unlimited.
    repair_window: Option<RepairWindow>,
}

impl BudgetState {
    fn get_queueing_delay(&self, now: Instant) -> Duration {
        self.probes.get_delay(now).or_else(|| self.replication.get_delay(now)).unwrap_or_default()
    }

    /// While the window is limited, only responses end a long delay, and not the lack of samples.
    fn get_repair_delay(&self, now: Instant) -> Duration {
        let held_delay = self.probes.get_held_delay(now).max(self.replication.get_held_delay(now));
        self.get_queueing_delay(now)
            .max(held_delay * (self.repair_window.is_some() && held_delay >= MIN_HELD_DELAY).into())
    }

    fn add_retry_credit(&mut self, credit: f64) {
        self.retry_balance = MAX_RETRY_BALANCE.min(self.retry_balance + credit);
    }

    fn record_responses(&mut self, response_count: usize, now: Instant) {
        if response_count > 0 && self.get_queueing_delay(now).is_zero() {
            let elapsed = now - std::mem::replace(&mut self.last_response_time, now);
            self.add_retry_credit(
                (RESPONSE_CREDIT * response_count as f64).min(MAX_RETRY_RATE * elapsed.as_secs_f64()),
            );
        }
    }

    /// Advances the repair window to `now`, and returns it unless repair is unlimited.
    fn update_repair_window(&mut self, now: Instant) -> Option<&mut RepairWindow> {
        let delay = self.get_repair_delay(now);
        if let Some(RepairWindow { length, balance, updated_at }) = &mut self.repair_window {
            let period_count = (now - std::mem::replace(updated_at, now)).div_duration_f64(REPAIR_PERIOD + delay);
            *length = if delay < REPAIR_TARGET_DELAY {
                *length * REPAIR_WINDOW_GROWTH.powf(period_count)
            } else {
                (*length / period_count.exp2()).clamp(MIN_REPAIR_WINDOW, MAX_CONGESTED_REPAIR_WINDOW)
            };
            *balance = length.min(*balance + *length * period_count);
        } else if delay >= REPAIR_TARGET_DELAY {
            self.repair_window =
                Some(RepairWindow { length: MAX_CONGESTED_REPAIR_WINDOW, balance: 0.0, updated_at: now });
        }
        self.repair_window.take_if(|window| window.length >= MAX_REPAIR_WINDOW);
        self.repair_window.as_mut()
    }
}

/// A handle to one relay's delay estimate, retry budget and repair window.
#[derive(Clone)]
pub struct TrafficBudget {
    state: Arc<Mutex<BudgetState>>,
    /// Held by the request that is next in the repair window.
    repair_queue: Arc<tokio::sync::Mutex<()>>,
}

impl Default for TrafficBudget {
    fn default() -> Self {
        let state = BudgetState {
            probes: DelayEstimator::default(),
            replication: DelayEstimator::default(),
            retry_balance: MAX_RETRY_BALANCE,
            baselines: HashMap::new(),
            retry_times: [Instant::now(); 3],
            last_response_time: Instant::now(),
            repair_window: None,
        };
        Self { state: Arc::new(Mutex::new(state)), repair_queue: Arc::default() }
    }
}

impl TrafficBudget {
    /// Records that `peer` has responded after `round_trip_time`.
    pub fn record_round_trip(&self, source: SampleSource, peer: RelayIndex, round_trip_time: Duration) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        state.update_repair_window(now);
        let delay = state.baselines.entry((source, peer)).or_default().add_sample(round_trip_time, now);
        state.record_responses(delay.is_zero().into(), now);
        match source {
            SampleSource::Probe => state.probes.add_sample(peer, round_trip_time, delay, now),
            SampleSource::Replication => state.replication.add_sample(peer, round_trip_time, delay, now),
        }
    }

    /// Returns by how much queues lengthen the round trip to most peers. It is zero on a network without congestion.
    pub fn get_queueing_delay(&self) -> Duration {
        self.state.lock().get_queueing_delay(Instant::now())
    }

    /// Returns the queueing delay that a repair request must expect.
    pub fn get_repair_delay(&self) -> Duration {
        self.state.lock().get_repair_delay(Instant::now())
    }

    /// Returns the median round-trip time of replication requests, or zero before several peers have responded.
    pub fn get_replication_round_trip_time(&self) -> Duration {
        self.state.lock().replication.get_round_trip_time()
    }

    /// Refills the retry budget for `response_count` timely responses, unless the network has a queueing delay.
    pub fn record_responses(&self, response_count: usize) {
        self.state.lock().record_responses(response_count, Instant::now());
    }

    /// Returns whether `retry` may be sent, and if so charges it.
    pub fn admit_retry(&self, retry: Retry) -> bool {
        let (state, now, (index, interval)) = (&mut *self.state.lock(), Instant::now(), retry.get_floor());
        let available_balance = (state.retry_balance - retry.get_reserve()).max(0.0);
        let is_admitted = available_balance >= retry.get_cost() || now >= state.retry_times[index] + interval;
        if is_admitted {
            state.retry_balance -= retry.get_cost().min(available_balance);
            state.retry_times[index] = now;
        }
        is_admitted
    }

    /// Refunds a `retry` that has ended in time.
    pub fn refund_retry(&self, retry: Retry) {
        self.state.lock().add_retry_credit(retry.get_cost());
    }

    /// Waits until a repair request may start, which has `length` bytes with its response. Callers are served in order.
    pub async fn wait_for_repair_window(&self, length: usize) {
        let _turn = self.repair_queue.lock().await;
        while !self.try_start_repair(length) {
            sleep(REPAIR_PERIOD).await;
        }
    }

    /// Returns whether the repair window limits requests.
    pub fn is_repair_limited(&self) -> bool {
        self.state.lock().update_repair_window(Instant::now()).is_some()
    }

    fn try_start_repair(&self, length: usize) -> bool {
        match self.state.lock().update_repair_window(Instant::now()) {
            Some(window) if window.balance < 0.0 => return false,
            Some(window) => window.balance -= length as f64,
            None => {}
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, timeout};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn record_round_trips(budget: &TrafficBudget, round_trip_ms: u64) {
        for peer in (0..5).map(RelayIndex) {
            budget.record_round_trip(SampleSource::Probe, peer, Duration::from_millis(round_trip_ms));
        }
    }

    /// Returns how many probes and dials are admitted in the next minute.
    async fn count_retries(budget: &TrafficBudget, round_trip_ms: Option<u64>, response_count: usize) -> [usize; 2] {
        let mut counts = [0; 2];
        for _ in 0..60 {
            round_trip_ms.into_iter().for_each(|time_ms| record_round_trips(budget, time_ms));
            advance(SECOND).await;
            budget.record_responses(response_count);
            for (count, retry) in counts.iter_mut().zip([Retry::Probe, Retry::Redial]) {
                *count += (0..1000).filter(|_| budget.admit_retry(retry)).count();
            }
        }
        counts
    }

    #[tokio::test(start_paused = true)]
    async fn only_timely_responses_refill_the_retry_budget_and_no_kind_starves_another() {
        let budget = TrafficBudget::default();
        let cases = [(None, 1000, 2880), (None, 0, 30), (None, 1, 240), (Some(2000), 1000, 30)];
        for (round_trip_ms, response_count, expected_probe_count) in cases {
            assert_eq!(count_retries(&budget, round_trip_ms, response_count).await, [expected_probe_count, 2]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn admits_a_burst_and_then_a_constant_rate_of_each_kind_without_a_response() {
        let cases =
            [(Retry::Request, 48, 30), (Retry::Hello, 8, 3), (Retry::CellDial, 16, 2), (Retry::ProbeDial, 4, 2)];
        for (retry, expected_burst_count, expected_count_per_minute) in cases {
            let (budget, mut counts) = (TrafficBudget::default(), Vec::new());
            for _ in 0..=60 {
                counts.push((0..100).filter(|_| budget.admit_retry(retry)).count());
                advance(SECOND).await;
            }
            assert_eq!(
                (counts[0], counts[1..].iter().sum()),
                (expected_burst_count, expected_count_per_minute),
                "{retry:?}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn other_retries_leave_the_cost_of_one_dial() {
        let budget = TrafficBudget::default();
        for _ in 0..25 {
            advance(SECOND).await;
            for retry in [Retry::Redial, Retry::Hello, Retry::Request, Retry::Probe] {
                while budget.admit_retry(retry) {}
            }
        }
        assert_eq!([(); 2].map(|()| budget.admit_retry(Retry::ProbeDial)), [true, false]);
    }

    #[tokio::test(start_paused = true)]
    async fn repair_does_not_resume_because_its_own_samples_have_become_rare() {
        let (budget, mut request_count) = (TrafficBudget::default(), 0);
        let record_response =
            |index: u32| budget.record_round_trip(SampleSource::Replication, RelayIndex(index % 13), 5 * SECOND);
        (0..5).for_each(record_response);
        let send_requests = async {
            while request_count < 1000 {
                budget.wait_for_repair_window(250).await;
                record_response(request_count);
                request_count += 1;
            }
        };
        timeout(120 * SECOND, send_requests).await.ok();
        assert!(request_count < 40, "request_count={request_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn repair_yields_to_a_queue_without_stopping_and_resumes_after_it() {
        let (budget, mut request_counts) = (TrafficBudget::default(), Vec::new());
        for round_trip_ms in [50, 900, 900, 50, 50, 50] {
            record_round_trips(&budget, round_trip_ms);
            let mut request_count = 0;
            let send_requests = async {
                while request_count < 10_000 {
                    budget.wait_for_repair_window(500).await;
                    request_count += 1;
                }
                std::future::pending::<()>().await;
            };
            timeout(8 * SECOND, send_requests).await.unwrap_err();
            request_counts.push(request_count);
        }
        assert!(matches!(request_counts[..], [10_000, ..20, 1..4, .., 10_000]), "request_counts={request_counts:?}");
    }
}
