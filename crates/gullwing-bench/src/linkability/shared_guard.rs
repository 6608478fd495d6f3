//! Measures how often a guard pairs two correspondents, with and without the defences against it.
//!
//! The guard cuts each client's `traffic` into bursts. Its `attacker` is trained on other networks with the same
//! defences, where it is told which bursts were messages and who conversed, so it adapts to whatever they leave.

mod attacker;
mod traffic;

use std::collections::BTreeSet;

use gullwing_protocol::directory::Direction;
use rayon::iter::{IntoParallelIterator as _, ParallelIterator as _};
use serde::Serialize;

use self::attacker::Attacker;
use self::traffic::{GuardRecord, record_guards};
use super::population::{Population, get_conversation_index};
use super::tally::{Outcome, Tally};
use crate::simulate::world::run_simulation;

/// The size of the measurement.
#[derive(Debug, Clone, clap::Args, Serialize)]
pub struct SharedGuardOptions {
    /// The number of independent networks. The attacker of each half of them is trained on the other half.
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u64).range(2..=1000))]
    pub seed_count: u64,
    /// The number of relays, each its own operator.
    #[arg(long, default_value_t = 60)]
    pub relay_count: u32,
    /// The number of pairs of clients that converse.
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(2..=100_000))]
    pub pair_count: u32,
    /// The length of each run.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..=40))]
    pub epoch_count: u32,
    /// The clients' habits.
    #[arg(long, default_value = "polling")]
    pub population: Population,
    /// Every message requests a confirmation.
    #[arg(long)]
    pub confirm: bool,
}

/// The success of the guards of one direction.
#[derive(Debug, Clone, Serialize)]
struct Finding {
    has_defences: bool,
    direction: Direction,
    /// The fraction of conversations of which some guard saw both clients.
    shared_fraction: f64,
    /// The fraction of conversations that some guard paired.
    paired_fraction: f64,
    /// The guesses about a client whose partner uses the same guard.
    #[serde(flatten)]
    outcome: Outcome,
    /// The probability that a real burst of one envelope is rated above a cover burst. At 0.5 they look alike.
    cover_detection_rate: Option<f64>,
}

/// The result of `gullwing-bench shared-guard`.
#[derive(Debug, Clone, Serialize)]
pub struct SharedGuardReport {
    options: SharedGuardOptions,
    findings: Vec<Finding>,
}

/// Runs the networks in parallel. The control has neither guard halves nor cover.
pub fn measure_shared_guards(options: SharedGuardOptions) -> anyhow::Result<SharedGuardReport> {
    let (undefended, defended) = rayon::join(|| run_experiment(&options, false), || run_experiment(&options, true));
    Ok(SharedGuardReport { options, findings: [undefended?, defended?].concat() })
}

fn run_experiment(options: &SharedGuardOptions, has_defences: bool) -> anyhow::Result<[Finding; 2]> {
    let networks: Vec<_> = (0..options.seed_count)
        .into_par_iter()
        .map(|seed| run_simulation(seed, record_guards(options, has_defences, seed)))
        .collect::<anyhow::Result<_>>()?;
    Ok([Direction::Send, Direction::Receive]
        .map(|direction| evaluate_guards(options, has_defences, direction, &networks)))
}

fn evaluate_guards(
    options: &SharedGuardOptions,
    has_defences: bool,
    direction: Direction,
    networks: &[Vec<GuardRecord>],
) -> Finding {
    let has_direction = |record: &&GuardRecord| record.direction == direction;
    let (first_half, second_half) = networks.split_at(networks.len() / 2);
    let (mut total, mut shared_count, mut paired_count, mut detection_rates) = (Tally::default(), 0, 0, Vec::new());
    for (training_networks, test_networks) in [(first_half, second_half), (second_half, first_half)] {
        let attacker = Attacker::train(&training_networks.iter().flatten().filter(has_direction).collect::<Vec<_>>());
        detection_rates.push(attacker.measure_cover_detection(test_networks.iter().flatten().filter(has_direction)));
        for network in test_networks {
            let (mut tally, mut shared, mut paired) = (Tally::default(), BTreeSet::new(), BTreeSet::new());
            for guess in network.iter().filter(has_direction).flat_map(|record| attacker.guess_partners(record)) {
                let conversation_index = get_conversation_index(guess.client);
                tally.add_guess(conversation_index, guess.is_correct, guess.chance);
                shared.insert(conversation_index);
                paired.extend(guess.is_correct.then_some(conversation_index));
            }
            total.append(tally);
            shared_count += shared.len();
            paired_count += paired.len();
        }
    }
    let conversation_count = f64::from(options.pair_count) * networks.len() as f64;
    Finding {
        has_defences,
        direction,
        shared_fraction: shared_count as f64 / conversation_count,
        paired_fraction: paired_count as f64 / conversation_count,
        outcome: total.summarize(),
        cover_detection_rate: detection_rates
            .into_iter()
            .sum::<Option<f64>>()
            .filter(|_| has_defences)
            .map(|sum| sum / 2.0),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shared_receive_guard_pairs_correspondents_no_better_than_chance() {
        let options = SharedGuardOptions {
            seed_count: 2,
            relay_count: 24,
            pair_count: 24,
            epoch_count: 3,
            population: Population::Following,
            confirm: false,
        };
        let [_, Finding { outcome, .. }] = run_experiment(&options, true).unwrap();
        assert!(outcome.trial_count >= 20 && outcome.success_rate < outcome.chance_rate + 0.1, "{outcome:?}");
    }

    #[test]
    fn a_guard_cannot_tell_cover_from_real_deliveries() {
        for population in [Population::Polling, Population::Following, Population::Connected] {
            let options = SharedGuardOptions {
                seed_count: 2,
                relay_count: 24,
                pair_count: 20,
                epoch_count: 1,
                population,
                confirm: false,
            };
            let [_, finding] = run_experiment(&options, true).unwrap();
            assert!(finding.cover_detection_rate.unwrap() < 0.6, "{population:?}: {finding:?}");
        }
    }
}
