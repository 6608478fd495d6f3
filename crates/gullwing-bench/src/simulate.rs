//! Deterministic simulation of the production clients, relays, issuer and ledger.
//!
//! A [`world::World`] runs them on in-memory disks and the network and clocks of [`gullwing_testnet`]. A seed
//! determines a scenario of messages and faults, and the checker of the load generator judges its history.

mod churn;
pub mod completeness;
pub mod credentials;
pub mod durability;
mod evaluation;
mod execution;
mod fault;
mod holder_losses;
pub mod keys;
mod logging;
mod recorder;
#[cfg(test)]
mod retirement_tests;
mod scenario;
mod scenario_extensions;
pub(crate) mod server;
mod settlement;
mod storage_checks;
pub mod world;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::Serialize;

pub use self::evaluation::{SeedOutcome, Totals, run_seed};

/// A seed that takes this much real time is looping without letting simulated time advance.
const SEED_TIMEOUT: Duration = Duration::from_secs(300);

/// The seeds to run.
#[derive(Debug, Clone, clap::Args)]
pub struct SimulateOptions {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    pub first_seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u64).range(1..))]
    pub seed_count: u64,
    /// Run only this seed.
    #[arg(long, conflicts_with_all = ["first_seed", "seed_count"])]
    pub seed: Option<u64>,
    /// The number of seeds that run at once [default: the number of cores].
    #[arg(long)]
    pub thread_count: Option<NonZeroUsize>,
}

/// The result of `gullwing-bench simulate`.
#[derive(Debug, Clone, Default, Serialize)]
pub struct SimulationReport {
    /// The number of seeds that ran.
    pub seed_count: u64,
    /// The real time that they took.
    pub elapsed_s: f64,
    /// The sums over all seeds.
    pub counts: Totals,
    /// A hash of every packet of every seed. One build always gives the same value for the same seeds.
    pub trace_hash: u64,
    /// The number of violations of each kind.
    pub violations: BTreeMap<String, u64>,
    /// The violations of each seed that has any.
    pub failed_seeds: BTreeMap<u64, Vec<String>>,
}

impl SimulationReport {
    fn add_outcome(&mut self, seed: u64, outcome: SeedOutcome) {
        self.seed_count += 1;
        self.counts += outcome.totals;
        self.trace_hash ^= outcome.trace_hash;
        for kind in outcome.violations.iter().filter_map(|violation| violation.split(':').next()) {
            *self.violations.entry(kind.to_owned()).or_default() += 1;
        }
        if let Some(violation) = outcome.violations.first() {
            eprintln!("failed: gullwing-bench simulate --seed {seed}: {violation}");
            self.failed_seeds.insert(seed, outcome.violations);
        }
    }
}

/// Runs the seeds of `options` in parallel, and prints each failing seed to standard error as it ends.
pub fn run_seeds(options: &SimulateOptions) -> SimulationReport {
    let last_seed = options.first_seed.saturating_add(options.seed_count.saturating_sub(1));
    let seeds = Mutex::new(options.seed.map_or(options.first_seed..=last_seed, |seed| seed..=seed));
    let thread_count =
        options.thread_count.or_else(|| thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let (start, report) = (Instant::now(), Mutex::new(SimulationReport::default()));
    thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                for seed in std::iter::from_fn(|| seeds.lock().next()) {
                    let outcome = supervise_seed(seed);
                    report.lock().add_outcome(seed, outcome);
                }
            });
        }
    });
    SimulationReport { elapsed_s: start.elapsed().as_secs_f64(), ..report.into_inner() }
}

/// Runs `seed` on a thread that is named after it, so that the message of a panic includes the seed.
fn supervise_seed(seed: u64) -> SeedOutcome {
    let (sender, receiver) = mpsc::channel();
    let thread = thread::Builder::new()
        .name(format!("seed {seed}"))
        .spawn(move || drop(sender.send(run_seed(seed, None, |_| {}))));
    let violation = match thread.map(|_| receiver.recv_timeout(SEED_TIMEOUT)) {
        Ok(Ok(Ok(outcome))) => return outcome,
        Ok(Ok(Err(error))) => format!("error: {error:#}"),
        Ok(Err(RecvTimeoutError::Disconnected)) => "panic: see standard error".to_owned(),
        Ok(Err(RecvTimeoutError::Timeout)) => format!("livelock: still running after {SEED_TIMEOUT:?}"),
        Err(error) => format!("error: cannot start a thread: {error}"),
    };
    SeedOutcome { violations: vec![violation], ..SeedOutcome::default() }
}

#[cfg(test)]
mod probe_tests;
#[cfg(test)]
mod tests;
