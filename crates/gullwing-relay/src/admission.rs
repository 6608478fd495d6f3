//! Admission control: a guard refuses as many connections and sessions as keeps its own queueing delay, and that of the
//! storage relays, near a target.
//!
//! The guard is the cheapest hop at which to refuse, and the only one that can refuse a whole send or poll. A later
//! hop sees one of its requests, and would waste the work on the others. See `docs/overload.md`.

mod storage_monitor;

use std::sync::Arc;
use std::time::Duration;

use gullwing_protocol::directory::{Direction, DirectoryView, RelayEntry, RelayIndex};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::Timestamp;
use gullwing_runtime::median_filter::MedianFilter;
use gullwing_runtime::traffic_budget::{SampleSource, TrafficBudget};
use gullwing_transport::cell::Congestion;
use parking_lot::Mutex;
use rand::RngExt as _;
use rand::rngs::StdRng;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout_at};

use self::storage_monitor::StorageMonitor;
use crate::metrics::Metrics;
use crate::rate_limit::TokenBucket;

/// The queueing delays above which a guard starts to refuse. Senders' guards have the higher one, so polls are
/// refused first.
const RECEIVE_TARGET_DELAY: Duration = Duration::from_millis(45);
const SEND_TARGET_DELAY: Duration = Duration::from_millis(200);
/// The sessions that are admitted at any delay of a CPU or disk, for about 0.2% of a core. A relay with so few is slow
/// for another reason, and refusing them would not shorten its delay.
const MIN_SESSIONS_PER_SECOND: u64 = 5;
const MIN_BURST_SESSION_COUNT: u64 = 10;
/// So few can fill a slow link, so their rate halves with each multiple of this in the network's delay of one hop. A
/// refused poll costs the link more than a served one, so polls yield only to a queue that outlasts a burst of sends.
const RECEIVE_HALVING_DELAY: Duration = Duration::from_millis(300);
const SEND_HALVING_DELAY: Duration = Duration::from_millis(500);
const MAX_HALVING_COUNT: f64 = 7.0;
/// The tokens of a guaranteed session without a network delay.
const SESSION_COST: u64 = 16;
/// Bounds the time in which the probability returns to 1 after an overload.
const MIN_ADMISSION_PROBABILITY: f64 = 0.02;
/// The relative change of the base probability per second, at a delay of zero or of twice the target.
const GAIN_PER_SECOND: f64 = 0.8;
/// The multiple of the target above which the admission probability also falls with the square of the delay.
const PROPORTIONAL_DELAY_RATIO: f64 = 1.5;
/// Longer delays, as a multiple of the target, reduce the base probability no faster.
const MAX_DELAY_RATIO: f64 = 2.0;
/// The queueing delay is the median of this many samples, so that one pause of the process has no lasting effect.
const WINDOW_LENGTH: usize = 3;
/// The late arrivals above which one overdue sample counts as overload. Waiting for the median would admit several
/// seconds of work at the start of a burst.
const MAX_LATE_ARRIVAL_COUNT: usize = 16;
const BUSY_SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// The interval of an idle controller until it has seen [`MIN_EVENTS_PER_IDLE_SAMPLE`] sessions or iterations of the
/// event loop. Its timer would otherwise cause most wake-ups of a lightly loaded relay.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_millis(2500);
const MIN_EVENTS_PER_IDLE_SAMPLE: usize = 32;
/// Shorter delays come from ordinary scheduling, and count as zero.
const MIN_SIGNIFICANT_DELAY: Duration = Duration::from_millis(16);
/// A slow disk needs up to this long for a commit of any size, so only the rest counts as queueing.
const USUAL_COMMIT_DURATION: Duration = Duration::from_millis(200);
/// A request waits once for a commit, and several times for the CPU.
const COMMIT_DELAY_DIVISOR: u32 = 4;
/// For how long after refusing a connection a relay expects to refuse more.
const REFUSAL_MEMORY: Duration = Duration::from_secs(1);

/// A proportional-integral controller of the admission probability.
struct Controller {
    delays: MedianFilter<WINDOW_LENGTH>,
    /// The integral term, which converges to the share of the arrivals that the relay can serve.
    base_probability: f64,
    target_delay: Duration,
    /// The sessions that have arrived while the next sample was overdue by more than `target_delay`.
    late_arrival_count: usize,
}

impl Controller {
    fn new() -> Self {
        Self {
            delays: MedianFilter::default(),
            base_probability: 1.0,
            late_arrival_count: 0,
            target_delay: RECEIVE_TARGET_DELAY,
        }
    }

    fn get_queueing_delay(&self) -> Duration {
        self.delays.compute_median()
    }

    fn add_sample(&mut self, delay: Duration, target_delay: Duration) {
        let previous_delay = self.get_queueing_delay();
        self.delays.add_sample(discard_insignificant_delay(delay));
        let delay = self.get_queueing_delay();
        let ratio = delay.div_duration_f64(target_delay);
        // Samples become rarer as the delay grows, so each covers more time.
        let elapsed_s = (BUSY_SAMPLE_INTERVAL + delay).as_secs_f64();
        let factor = (GAIN_PER_SECOND * elapsed_s * (1.0 - ratio.min(MAX_DELAY_RATIO))).exp();
        // A queue that is draining needs no further refusals, which would leave the relay idle afterwards.
        if factor > 1.0 || delay >= previous_delay {
            self.base_probability = (self.base_probability * factor).clamp(MIN_ADMISSION_PROBABILITY, 1.0);
        }
        self.target_delay = target_delay;
        self.late_arrival_count = 0;
    }

    /// Records the arrival of a session, and returns the probability of admitting it.
    fn record_arrival(&mut self, overdue_time: Duration) -> f64 {
        self.late_arrival_count += usize::from(overdue_time > self.target_delay);
        self.get_admission_probability(overdue_time)
    }

    /// `overdue_time` is the lateness of the next sample so far. It limits what a burst adds before that sample.
    fn get_admission_probability(&self, overdue_time: Duration) -> f64 {
        let was_late = !self.delays.samples()[0].is_zero() || self.late_arrival_count > MAX_LATE_ARRIVAL_COUNT;
        let delay = self.get_queueing_delay().max(if was_late { overdue_time } else { Duration::ZERO });
        let ratio = delay.div_duration_f64(self.target_delay) / PROPORTIONAL_DELAY_RATIO;
        MIN_ADMISSION_PROBABILITY.max(self.base_probability / ratio.max(1.0).powi(2))
    }

    fn is_idle(&self) -> bool {
        self.base_probability >= 1.0 && self.delays.samples().iter().all(Duration::is_zero)
    }
}

struct AdmissionState {
    controller: Controller,
    storage_monitor: StorageMonitor,
    budget: TrafficBudget,
    /// The network's queueing delay of one hop at the last tick, while the relay is a guard.
    network_delay: Duration,
    /// Has a token while fewer than [`MIN_SESSIONS_PER_SECOND`] are admitted.
    guaranteed_sessions: TokenBucket,
    next_sample_time: Instant,
    last_refusal_time: Option<Instant>,
    /// The direction of the circuits for which the relay is a guard.
    direction: Direction,
    /// The shortest standing delay of each direction's request queue since the last sample.
    request_delays: [Option<Duration>; 2],
    /// The delay of each direction's requests at this relay's CPU or disk.
    own_delays: [MedianFilter<WINDOW_LENGTH>; 2],
    /// The age of the running commit.
    commit_delay: Duration,
    /// The sessions and iterations since the last sample.
    event_count: usize,
    /// Notified when `event_count` reaches [`MIN_EVENTS_PER_IDLE_SAMPLE`].
    activity: Arc<Notify>,
    rng: StdRng,
}

fn discard_insignificant_delay(delay: Duration) -> Duration {
    if delay < MIN_SIGNIFICANT_DELAY { Duration::ZERO } else { delay }
}

impl AdmissionState {
    /// Takes a sample whose timer has fired `timer_delay` late.
    fn add_sample(&mut self, timer_delay: Duration) {
        let disk_delay = self.commit_delay.saturating_sub(USUAL_COMMIT_DURATION) / COMMIT_DELAY_DIVISOR;
        let delays = std::mem::take(&mut self.request_delays)
            .map(|delay| discard_insignificant_delay(disk_delay.max(timer_delay + delay.unwrap_or_default())));
        self.own_delays.iter_mut().zip(delays).for_each(|(filter, delay)| filter.add_sample(delay));
        let remote_delay = self.storage_monitor.get_delay(Instant::now()).max(self.network_delay);
        let target_delay = if self.direction == Direction::Send { SEND_TARGET_DELAY } else { RECEIVE_TARGET_DELAY };
        self.controller.add_sample(delays[self.direction as usize].max(remote_delay), target_delay);
    }

    fn record_event(&mut self) {
        self.event_count += 1;
        if self.event_count == MIN_EVENTS_PER_IDLE_SAMPLE {
            self.activity.notify_waiters();
        }
    }
}

/// The relay's admission state, which the listener and the event loop share.
#[derive(Clone)]
pub(crate) struct AdmissionControl {
    state: Arc<Mutex<AdmissionState>>,
    metrics: Arc<Metrics>,
}

impl AdmissionControl {
    pub(crate) fn new(rng: StdRng, budget: TrafficBudget, metrics: Arc<Metrics>) -> Self {
        let state = AdmissionState {
            controller: Controller::new(),
            storage_monitor: StorageMonitor::default(),
            budget,
            network_delay: Duration::ZERO,
            guaranteed_sessions: TokenBucket::new(
                SESSION_COST * MIN_SESSIONS_PER_SECOND,
                SESSION_COST * MIN_BURST_SESSION_COUNT,
            ),
            next_sample_time: Instant::now(),
            last_refusal_time: None,
            direction: Direction::Receive,
            request_delays: [None; 2],
            own_delays: Default::default(),
            commit_delay: Duration::ZERO,
            event_count: 0,
            activity: Arc::default(),
            rng,
        };
        Self { state: Arc::new(Mutex::new(state)), metrics }
    }

    /// Decides whether to serve a new session on a client's open connection. A refusal costs a fifth of a poll, so
    /// the fewer clients are admitted, the fewer are advised to retry.
    pub(crate) fn admit_session(&self) -> Result<(), Congestion> {
        let mut state = self.state.lock();
        state.record_event();
        let halving_delay = if state.direction == Direction::Send { SEND_HALVING_DELAY } else { RECEIVE_HALVING_DELAY };
        let cost =
            SESSION_COST as f64 * MAX_HALVING_COUNT.min(state.network_delay.div_duration_f64(halving_delay)).exp2();
        let (AdmissionState { controller, guaranteed_sessions, next_sample_time, last_refusal_time, rng, .. }, now) =
            (&mut *state, Instant::now());
        let probability = controller.record_arrival(now - *next_sample_time);
        if guaranteed_sessions.try_spend_tokens(cost as usize, now) || rng.random_bool(probability) {
            return Ok(());
        }
        *last_refusal_time = Some(now);
        Err(if rng.random_bool(probability) { Congestion::Mild } else { Congestion::Severe })
    }

    /// Decides whether to serve a client's new connection, and its first session.
    pub(crate) fn admit_connection(&self) -> Result<(), Congestion> {
        let result = self.admit_session();
        if result.is_ok() {
            self.metrics.admitted_connections.inc();
        } else {
            self.metrics.refused_connections.inc();
        }
        result
    }

    /// Returns whether a connection or session was refused within [`REFUSAL_MEMORY`].
    pub(crate) fn is_refusing_connections(&self, now: Instant) -> bool {
        self.state.lock().last_refusal_time.is_some_and(|time| now < time + REFUSAL_MEMORY)
    }

    /// Returns the delay that an admitted request must expect. While the relay refuses clients, its samples oscillate
    /// around the target, and it admits most when they are lowest.
    pub(crate) fn get_queueing_delay_ms(&self) -> u16 {
        let is_refusing = self.is_refusing_connections(Instant::now());
        let AdmissionState { controller, network_delay, .. } = &*self.state.lock();
        let delay =
            controller.get_queueing_delay().max(controller.target_delay * is_refusing.into()).max(*network_delay);
        delay.as_millis().try_into().unwrap_or(u16::MAX)
    }

    /// Returns the delay that a request of `direction` must expect at this relay's own CPU or disk.
    pub(crate) fn get_own_delay_ms(&self, direction: Direction) -> u16 {
        self.state.lock().own_delays[direction as usize].compute_median().as_millis().try_into().unwrap_or(u16::MAX)
    }

    /// Postpones the next sample until the end of a pause of the event loop, which is no sign of overload.
    pub(crate) fn record_pause(&self, end_time: Instant) {
        let next_sample_time = &mut self.state.lock().next_sample_time;
        *next_sample_time = end_time.max(*next_sample_time);
    }

    /// Records the standing delay of the request queue of `direction`.
    pub(crate) fn record_request_delay(&self, direction: Direction, delay: Duration) {
        let mut state = self.state.lock();
        if direction == state.direction {
            state.record_event();
        }
        let shortest_delay = state.request_delays[direction as usize].get_or_insert(delay);
        *shortest_delay = delay.min(*shortest_delay);
    }

    /// Sets the age of the running commit, which is zero if none runs.
    pub(crate) fn set_commit_delay(&self, delay: Duration) {
        self.state.lock().commit_delay = delay;
    }

    /// Returns the storage relay whose status `relay` must request at this tick, if it is a guard at `time`. A
    /// `link_delay` makes the probes more frequent.
    pub(crate) fn start_storage_probe<'a>(
        &self,
        relay: &RelayEntry,
        directory: &'a DirectoryView,
        time: Timestamp,
        link_delay: Duration,
    ) -> Option<&'a RelayEntry> {
        let AdmissionState { storage_monitor, budget, network_delay, rng, .. } = &mut *self.state.lock();
        let calendar = &directory.parameters().calendar;
        if relay.class.phase != calendar.get_forwarding_phase(time) {
            // A storage relay reports only its own delay, so that no report returns to its source.
            (*storage_monitor, *network_delay) = (StorageMonitor::default(), Duration::ZERO);
            return None;
        }
        // Clients can steer `link_delay`, and unanswered probes can mean failures. Only a queue causes both.
        let growing_delay = link_delay.min(storage_monitor.get_waiting_time(Instant::now()));
        *network_delay = budget.get_queueing_delay().max(growing_delay) / 2;
        directory.get_relay(storage_monitor.start_probe(
            directory,
            calendar.get_epoch(time).phase(),
            link_delay,
            rng,
            Instant::now(),
        )?)
    }

    /// Returns whether [`Self::start_storage_probe`] must be called at every tick, also without input.
    pub(crate) fn needs_ticks(&self) -> bool {
        self.state.lock().storage_monitor.has_delay()
    }

    /// Records the queueing delay in a status from `relay`.
    pub(crate) fn record_peer_delay(&self, relay: RelayIndex, queueing_delay_ms: u16, now: Instant) {
        let AdmissionState { storage_monitor, budget, .. } = &mut *self.state.lock();
        if let Some(time) = storage_monitor.record_status(relay, Duration::from_millis(queueing_delay_ms.into()), now) {
            budget.record_round_trip(SampleSource::Probe, relay, time);
        }
    }

    /// Waits until the next sample is due, and returns that time.
    async fn wait_for_sample(&self) -> Instant {
        let (is_idle, activity) = {
            let mut state = self.state.lock();
            state.event_count = 0;
            state.next_sample_time = Instant::now() + MAX_SAMPLE_INTERVAL;
            let has_delay = state.own_delays.iter().flat_map(MedianFilter::samples).any(|delay| !delay.is_zero());
            (state.controller.is_idle() && !has_delay, Arc::clone(&state.activity).notified_owned())
        };
        let start = Instant::now();
        let mut sample_time = start + if is_idle { IDLE_SAMPLE_INTERVAL } else { BUSY_SAMPLE_INTERVAL };
        if is_idle {
            if timeout_at(start + MAX_SAMPLE_INTERVAL, activity).await.is_err() {
                return self.state.lock().next_sample_time;
            }
            sample_time = sample_time.max(Instant::now() + BUSY_SAMPLE_INTERVAL);
        }
        self.state.lock().next_sample_time = sample_time;
        sleep_until(sample_time).await;
        self.state.lock().next_sample_time
    }

    /// Samples the queueing delay of the relay `id` until the future is dropped. The lateness of this task's timer
    /// covers what no queue shows: the wait for the operating system's scheduler and for the relay's other tasks.
    pub(crate) async fn run_controller(self, id: NodeId, directory: watch::Receiver<Arc<DirectoryView>>) {
        loop {
            let sample_time = self.wait_for_sample().await;
            let listed_direction = directory.borrow().find_relay(&id).map(|entry| entry.class.direction);
            let state = &mut *self.state.lock();
            state.direction = listed_direction.unwrap_or(state.direction);
            state.add_sample(sample_time.elapsed());
            let controller = &state.controller;
            self.metrics.queueing_delay_ms.set(controller.get_queueing_delay().as_millis() as i64);
            let probability = controller.get_admission_probability(Duration::ZERO);
            self.metrics.refused_client_percent.set((100.0 * (1.0 - probability)) as i64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs `sample_count` samples of a queue whose arrivals are `load` times its capacity. Returns the mean
    /// utilization and the longest delay.
    fn simulate_queue(
        controller: &mut Controller,
        backlog: &mut Duration,
        load: f64,
        sample_count: u32,
    ) -> (f64, Duration) {
        let (mut busy_time, mut max_delay) = (Duration::ZERO, Duration::ZERO);
        for _ in 0..sample_count {
            *backlog += BUSY_SAMPLE_INTERVAL.mul_f64(load * controller.get_admission_probability(Duration::ZERO));
            busy_time += BUSY_SAMPLE_INTERVAL.min(*backlog);
            *backlog = backlog.saturating_sub(BUSY_SAMPLE_INTERVAL);
            max_delay = max_delay.max(*backlog);
            controller.add_sample(*backlog, RECEIVE_TARGET_DELAY);
        }
        (busy_time.div_duration_f64(BUSY_SAMPLE_INTERVAL * sample_count), max_delay)
    }

    #[tokio::test(start_paused = true)]
    async fn remembers_a_refused_connection_briefly() {
        let metrics = Arc::new(Metrics::register(&mut Default::default()));
        let (admission, now) =
            (AdmissionControl::new(rand::make_rng(), TrafficBudget::default(), metrics), Instant::now());
        assert!(admission.admit_connection().is_ok() && !admission.is_refusing_connections(now));
        admission.state.lock().controller.base_probability = MIN_ADMISSION_PROBABILITY;
        while admission.admit_connection().is_ok() {}
        assert!(admission.is_refusing_connections(now) && !admission.is_refusing_connections(now + REFUSAL_MEMORY));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_guard_with_few_clients_refuses_none() {
        let admission = AdmissionControl::new(
            rand::make_rng(),
            TrafficBudget::default(),
            Arc::new(Metrics::register(&mut Default::default())),
        );
        admission.state.lock().controller.base_probability = MIN_ADMISSION_PROBABILITY;
        for _ in 0..20 {
            tokio::time::advance(Duration::from_secs(1)).await;
            assert!((0..MIN_SESSIONS_PER_SECOND).all(|_| admission.admit_connection().is_ok()));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn reports_waiting_polls_only_to_recipients_guards_whatever_its_own_direction() {
        for own_direction in [Direction::Send, Direction::Receive] {
            let metrics = Arc::new(Metrics::register(&mut Default::default()));
            let admission = AdmissionControl::new(rand::make_rng(), TrafficBudget::default(), metrics);
            admission.state.lock().direction = own_direction;
            for _ in 0..WINDOW_LENGTH {
                admission.record_request_delay(Direction::Receive, Duration::from_millis(500));
                admission.state.lock().add_sample(Duration::from_millis(20));
            }
            let delays_ms =
                [Direction::Send, Direction::Receive].map(|direction| admission.get_own_delay_ms(direction));
            assert_eq!(delays_ms, [20, 520]);
        }
    }

    #[test]
    fn keeps_an_overloaded_queue_short_and_busy_and_recovers() {
        for load in [1.2, 3.0, 10.0] {
            let (mut controller, mut backlog) = (Controller::new(), Duration::ZERO);
            simulate_queue(&mut controller, &mut backlog, load, 600);
            let (utilization, max_delay) = simulate_queue(&mut controller, &mut backlog, load, 600);
            assert!(
                utilization > 0.8 && max_delay < Duration::from_millis(300),
                "{load}: {utilization}, {max_delay:?}"
            );
            simulate_queue(&mut controller, &mut backlog, 0.5, 100);
            assert!(controller.is_idle());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn samples_rarely_without_input_or_delay() {
        let metrics = Arc::new(Metrics::register(&mut Default::default()));
        let admission = AdmissionControl::new(rand::make_rng(), TrafficBudget::default(), metrics);
        let measure_interval = async |session_count| {
            let admit_sessions = async { (0..session_count).for_each(|_| admission.admit_session().unwrap()) };
            let start = Instant::now();
            futures::join!(admission.wait_for_sample(), admit_sessions).0 - start
        };
        assert_eq!(measure_interval(MIN_EVENTS_PER_IDLE_SAMPLE).await, IDLE_SAMPLE_INTERVAL);
        assert_eq!(measure_interval(MIN_EVENTS_PER_IDLE_SAMPLE - 1).await, MAX_SAMPLE_INTERVAL);
        admission.state.lock().controller.add_sample(SEND_TARGET_DELAY, RECEIVE_TARGET_DELAY);
        assert_eq!(measure_interval(0).await, BUSY_SAMPLE_INTERVAL);
    }

    #[test]
    fn limits_a_burst_before_its_first_sample() {
        let (mut controller, overdue_time) = (Controller::new(), RECEIVE_TARGET_DELAY * 5);
        assert!((0..1000).all(|_| controller.record_arrival(RECEIVE_TARGET_DELAY) >= 1.0));
        assert!((0..MAX_LATE_ARRIVAL_COUNT).all(|_| controller.record_arrival(overdue_time) >= 1.0));
        assert!(controller.record_arrival(overdue_time) < 0.1);
        controller.add_sample(overdue_time, RECEIVE_TARGET_DELAY);
        assert!(controller.record_arrival(Duration::ZERO) >= 1.0);
    }

    #[test]
    fn one_pause_has_no_effect_after_its_sample() {
        let (mut controller, pause) = (Controller::new(), Duration::from_secs(30));
        (0..100).for_each(|_| _ = controller.record_arrival(pause));
        for delay in [pause, Duration::ZERO, Duration::ZERO, Duration::ZERO] {
            controller.add_sample(delay, RECEIVE_TARGET_DELAY);
            assert!(controller.record_arrival(Duration::ZERO) >= 1.0);
        }
    }
}
