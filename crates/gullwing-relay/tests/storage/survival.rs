//! The survival of a group's envelopes for 7 days, while each relay leaves for good at a rate of 5% per hour.
//!
//! The envelopes of a group share their holders, so a whole week is one trial. Weeks share nothing.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::cluster::*;
use crate::fixture::*;

const WEEK_S: u64 = 7 * 24 * 3600;
const DEPARTURES_PER_RELAY_S: f64 = 0.05 / 3600.0;
/// The longest that the validators may take to mark a relay inactive.
const DEACTIVATION_DELAY_S: u64 = 90;
/// For how long after a departure every timer runs, even if the repair has ended.
const SETTLING_PERIOD_S: u64 = 240;
/// Only multiples of the round interval are skipped, which preserves the timers' phases.
const ROUND_INTERVAL_S: u64 = 60;
const ENVELOPE_COUNT: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Mode {
    EverySecond,
    /// Skips the rounds between a finished repair and the next departure, in which nothing differs.
    SkipIdleRounds,
    /// Drops every message between relays.
    WithoutRepair,
}

#[derive(Default)]
struct WeekOutcome {
    is_lost: bool,
    departure_count: usize,
    /// From each departure of a holder until every envelope had that index again, or until the run ended.
    repair_times_s: Vec<u64>,
}

struct Week {
    cluster: Cluster,
    envelopes: Vec<Envelope>,
    mode: Mode,
    time_s: u64,
    /// The due time and the rank of each departed relay that the directory lists as active.
    deactivations: VecDeque<(u64, usize)>,
    /// For each departure that is not repaired, its time and the fragments, by envelope and index, that it removed.
    repairs: Vec<(u64, Vec<(usize, u8)>)>,
    outcome: WeekOutcome,
}

impl Week {
    fn stop_relay(&mut self, rank: usize) {
        let find_fragment = |(number, envelope)| Some((number, *self.cluster.find_holders(envelope).get(&rank)?));
        let fragments: Vec<_> = self.envelopes.iter().enumerate().filter_map(find_fragment).collect();
        if !fragments.is_empty() && self.mode != Mode::WithoutRepair {
            self.repairs.push((self.time_s, fragments));
        }
        self.cluster.stop_relay(rank);
        self.deactivations.push_back((self.time_s + DEACTIVATION_DELAY_S, rank));
        self.outcome.departure_count += 1;
    }

    /// Runs from a departure until `end_s`.
    async fn run_until(&mut self, end_s: u64) {
        let settled_at_s = self.time_s + SETTLING_PERIOD_S;
        while self.time_s < end_s && (self.time_s < settled_at_s || !self.repairs.is_empty()) {
            sleep_seconds(1).await;
            self.time_s += 1;
            while let Some((_, rank)) = self.deactivations.pop_front_if(|(due_s, _)| *due_s <= self.time_s) {
                self.cluster.toggle_activity(rank).await;
            }
            self.record_finished_repairs();
        }
        let idle_s = end_s - self.time_s;
        let simulated_s = if self.mode == Mode::EverySecond { idle_s } else { idle_s % ROUND_INTERVAL_S };
        self.cluster.advance_calendar(Duration::from_secs(idle_s - simulated_s));
        sleep_seconds(simulated_s).await;
        self.time_s = end_s;
    }

    fn record_finished_repairs(&mut self) {
        let is_held = |&(number, index): &(usize, u8)| {
            self.cluster.find_holders(&self.envelopes[number]).into_values().any(|other| other == index)
        };
        let finished = self.repairs.extract_if(.., |(_, fragments)| fragments.iter().all(is_held));
        self.outcome.repair_times_s.extend(finished.map(|(start_s, _)| self.time_s - start_s));
    }

    fn is_lost(&self) -> bool {
        self.envelopes.iter().any(|envelope| self.cluster.count_indexes(envelope, &[]) < 3)
    }
}

fn run_week(seed: u64, mode: Mode) -> WeekOutcome {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    runtime.block_on(simulate_departures(seed, mode))
}

async fn simulate_departures(seed: u64, mode: Mode) -> WeekOutcome {
    let mut rng = StdRng::seed_from_u64(seed);
    let (cluster, envelopes) = (Cluster::start_with_seed(rng.random()).await, seal_envelopes(1, ENVELOPE_COUNT));
    cluster.put_envelopes(&envelopes).await;
    cluster.set_filter(move |_, _, _| mode != Mode::WithoutRepair);
    let (deactivations, repairs, outcome) = Default::default();
    let mut week = Week { cluster, envelopes, mode, time_s: 0, deactivations, repairs, outcome };
    let list_length = week.cluster.relays.len();
    while week.time_s < WEEK_S && !week.is_lost() {
        let gap_s = -(1.0 - rng.random::<f64>()).ln() / (DEPARTURES_PER_RELAY_S * list_length as f64);
        week.run_until(WEEK_S.min(week.time_s + gap_s as u64)).await;
        // A position on the list is vacant from a departure until its deactivation.
        let rank = week.cluster.relays.keys().copied().nth(rng.random_range(0..list_length));
        if let Some(rank) = rank.filter(|_| week.time_s < WEEK_S) {
            week.stop_relay(rank);
        }
    }
    week.run_until(week.time_s + SETTLING_PERIOD_S).await;
    week.outcome.repair_times_s.extend(week.repairs.iter().map(|(start_s, _)| week.time_s - start_s));
    WeekOutcome { is_lost: week.is_lost(), ..week.outcome }
}

/// Returns the Clopper-Pearson upper bound of the loss probability, at a confidence of 95%.
fn compute_loss_bound(loss_count: usize, trial_count: usize) -> f64 {
    let compute_lower_tail = |probability: f64| {
        let first_term = (1.0 - probability).powf(trial_count as f64);
        let ratios = (0..loss_count).map(|count| (trial_count - count) as f64 / (count + 1) as f64);
        first_term * ratios.rfold(1.0, |sum, ratio| 1.0 + sum * ratio * probability / (1.0 - probability))
    };
    let bisect = |(low, high): (f64, f64), _| {
        let middle = low.midpoint(high);
        if compute_lower_tail(middle) > 0.05 { (middle, high) } else { (low, middle) }
    };
    (0..50).fold((loss_count as f64 / trial_count as f64, 1.0), bisect).1
}

fn measure_survival(mode: Mode, week_count: usize) {
    let thread_count = std::thread::available_parallelism().unwrap().get();
    let run_weeks = move |offset| {
        let seeds = (get_test_seed()..).take(week_count).skip(offset).step_by(thread_count);
        std::thread::spawn(move || Vec::from_iter(seeds.map(|seed| (seed, run_week(seed, mode)))))
    };
    let threads = Vec::from_iter((0..thread_count).map(run_weeks));
    let weeks = Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()));
    let lost_seeds = Vec::from_iter(weeks.iter().filter(|(_, week)| week.is_lost).map(|(seed, _)| seed));
    let departure_count: usize = weeks.iter().map(|(_, week)| week.departure_count).sum();
    println!("{mode:?}: week_count={week_count} departure_count={departure_count} loss_count={}", lost_seeds.len());
    if mode == Mode::WithoutRepair {
        return;
    }
    println!("  loss_bound={:.6} lost_seeds={lost_seeds:?}", compute_loss_bound(lost_seeds.len(), week_count));
    let repairs = weeks.iter().flat_map(|(seed, week)| week.repair_times_s.iter().map(move |time_s| (*time_s, seed)));
    let mut repairs = Vec::from_iter(repairs);
    repairs.sort_unstable();
    let [p50, p99, max] = [50, 99, 100].map(|rank| repairs[(repairs.len() * rank).div_ceil(100) - 1].0);
    let late_repairs = &repairs[repairs.partition_point(|(time_s, _)| *time_s <= 120)..];
    println!("  repair_count={} p50_s={p50} p99_s={p99} max_s={max} late_repairs={late_repairs:?}", repairs.len());
}

#[test]
fn messages_survive_seven_days_of_permanent_departures_only_with_repair() {
    let week = run_week(get_test_seed(), Mode::EverySecond);
    assert!(!week.is_lost && week.repair_times_s.len() > 15);
    assert!(week.repair_times_s.iter().all(|&time_s| time_s <= 120), "{:?}", week.repair_times_s);
    assert!(run_week(get_test_seed(), Mode::WithoutRepair).is_lost);
}

#[test]
fn computes_the_tabulated_confidence_bounds() {
    let bounds = [(0, 3000), (1, 10), (2, 100)].map(|(losses, trials)| compute_loss_bound(losses, trials));
    assert_eq!(bounds.map(|bound| (bound * 1e4).round()), [10.0, 3942.0, 616.0]);
}

#[test]
#[ignore = "a measurement: see docs/simulation.md"]
fn measure_survival_of_independent_weeks() {
    let week_count = std::env::var("GULLWING_TEST_WEEKS").map_or(10_000, |count| count.parse().unwrap());
    measure_survival(Mode::SkipIdleRounds, week_count);
    measure_survival(Mode::WithoutRepair, week_count.div_ceil(10));
    measure_survival(Mode::EverySecond, week_count.div_ceil(200));
}
