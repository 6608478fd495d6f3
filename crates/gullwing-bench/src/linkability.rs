//! Measures what one operator can link. `docs/threat-model.md` explains the method and has the results.
//!
//! Production clients follow a `population`'s habits in the simulator. The `observer` writes each operator's
//! record, each `attempt` guesses from one record at a time, and a `tally` compares its success with chance.

mod attempt;
mod key_rotation;
mod observer;
mod population;
pub mod shared_guard;
mod tally;

use std::collections::BTreeMap;

use itertools::Itertools as _;
use rayon::iter::{ParallelBridge as _, ParallelIterator as _};
use serde::Serialize;

use self::attempt::{Goal, Method, Tallies, run_attempts};
use self::key_rotation::add_key_dates;
use self::observer::{Record, add_client_identifiers, merge_records};
use self::population::{Population, record_population};
use self::tally::Outcome;
use crate::simulate::world::run_simulation;

/// The number of operators among which [`Rule::OneClassPerOperator`]'s removal divides the relays.
const UNRESTRICTED_OPERATOR_COUNT: usize = 2;

/// The size of the measurement.
#[derive(Debug, Clone, clap::Args, Serialize)]
pub struct LinkabilityOptions {
    /// The first seed.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The number of independent networks per experiment.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=1000))]
    pub seed_count: u64,
    /// The number of relays, each its own operator.
    #[arg(long, default_value_t = 60)]
    pub relay_count: u32,
    /// The number of pairs of clients that converse.
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(2..=100_000))]
    pub pair_count: u32,
    /// The length of each run.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(8..=40))]
    pub epoch_count: u32,
    /// Run only these populations [default: all but `absent-immediate`, which needs a large network].
    #[arg(long = "population")]
    pub populations: Vec<Population>,
    /// Every message requests a confirmation.
    #[arg(long)]
    pub confirm: bool,
    /// Omit the experiments that remove a rule.
    #[arg(long)]
    pub skip_controls: bool,
    /// The clients' longest delay before a deferred relay is asked [default: the product's].
    #[arg(long)]
    pub max_deferral_seconds: Option<u32>,
}

/// A protection that a control experiment removes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// Removed by giving one operator the records of relays in all six classes. The clients also fetch no cover,
    /// which would hide their conversations by itself.
    OneClassPerOperator,
    /// Removed by adding an identifier of the client to each of its requests.
    NothingSharedBetweenCircuits,
    /// Removed by the clients' routing options: a poll then fetches all epochs, each through the guards of its own day.
    AvoidOverlaps,
    /// Removed by adding to each address the time, within 15 s, of its owner's last directory update before it.
    ImmutableOnionKey,
}

impl Rule {
    /// Returns whether the removal of this rule must let `method` reach `goal` against `population`.
    fn prevents(self, population: Population, goal: Goal, method: Method) -> bool {
        match self {
            Self::AvoidOverlaps if population.has_second_mailbox() => {
                matches!(goal, Goal::MailboxToMailbox | Goal::CircuitToCircuit) && method == Method::Coincidence
            }
            Self::OneClassPerOperator => {
                !matches!(goal, Goal::MailboxToMailbox | Goal::CircuitToCircuit)
                    && matches!(method, Method::EqualBytes | Method::Coincidence)
            }
            Self::ImmutableOnionKey => (goal, method) == (Goal::AddressToRecipient, Method::KeyDate),
            Self::NothingSharedBetweenCircuits => (goal, method) == (Goal::AddressToAddress, Method::EqualBytes),
            Self::AvoidOverlaps if !population.has_absence() => {
                goal == Goal::AddressToRecipient && matches!(method, Method::Coincidence | Method::FirstAndLast)
            }
            Self::AvoidOverlaps => {
                matches!(goal, Goal::AddressToAddress | Goal::AddressToRecipient)
                    && !matches!(method, Method::EqualBytes | Method::KeyDate)
            }
        }
    }
}

/// The conditions under which records are made.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Experiment {
    /// The protection that is removed, if this is a control.
    pub removed_rule: Option<Rule>,
    /// The clients' habits.
    pub population: Population,
    /// Whether the operators delay and drop cells, and one tries to rotate its onion key.
    pub is_active: bool,
}

impl Experiment {
    /// Returns the experiment whose simulation gives this one's records.
    fn get_simulation(&self) -> Self {
        let affects_simulation =
            |rule: &Rule| !matches!(rule, Rule::NothingSharedBetweenCircuits | Rule::ImmutableOnionKey);
        Self { removed_rule: self.removed_rule.filter(affects_simulation), ..*self }
    }
}

/// The result of one attempt in one experiment.
#[derive(Debug, Clone, Serialize)]
pub struct Finding {
    #[serde(flatten)]
    experiment: Experiment,
    goal: Goal,
    method: Method,
    #[serde(flatten)]
    outcome: Outcome,
    /// Whether a shared guard has paired correspondents, which is a known leak, within [`MAX_PAIRING_ADVANTAGE`].
    is_expected_failure: bool,
    is_violation: bool,
}

/// The largest advantage over chance that a shared guard has had in the default run. One that exceeds it by more than
/// its margin is a regression.
const MAX_PAIRING_ADVANTAGE: f64 = 0.3;

impl Finding {
    fn new(experiment: Experiment, goal: Goal, method: Method, outcome: Outcome) -> Self {
        let is_violation = match experiment.removed_rule {
            Some(rule) => rule.prevents(experiment.population, goal, method) && !outcome.is_above_chance,
            None if method == Method::EqualBytes => outcome.trial_count > 0,
            None if goal == Goal::SenderToRecipient => {
                outcome.is_above_chance
                    && outcome.success_rate - outcome.chance_rate > MAX_PAIRING_ADVANTAGE + outcome.margin
            }
            None => outcome.is_above_chance,
        };
        let is_expected_failure = experiment.removed_rule.is_none() && outcome.is_above_chance && !is_violation;
        Self { experiment, goal, method, outcome, is_expected_failure, is_violation }
    }
}

/// The result of `gullwing-bench linkability`.
#[derive(Debug, Clone, Serialize)]
pub struct LinkabilityReport {
    options: LinkabilityOptions,
    findings: Vec<Finding>,
    /// The number of attempts in which a shared guard paired correspondents no better than it is known to.
    pub expected_failure_count: u64,
    /// The number of other attempts that succeeded under the default rules, or failed in their control.
    pub violation_count: u64,
}

/// Runs every experiment, in parallel.
pub fn measure_linkability(options: LinkabilityOptions) -> anyhow::Result<LinkabilityReport> {
    let findings = run_experiments(&options, &list_experiments(&options))?;
    let violation_count = findings.iter().filter(|finding| finding.is_violation).count() as u64;
    let expected_failure_count = findings.iter().filter(|finding| finding.is_expected_failure).count() as u64;
    Ok(LinkabilityReport { options, findings, expected_failure_count, violation_count })
}

fn list_experiments(options: &LinkabilityOptions) -> Vec<Experiment> {
    let experiments = [
        (None, Population::Polling, false),
        (None, Population::Polling, true),
        (None, Population::Following, false),
        (None, Population::Following, true),
        (None, Population::Connected, false),
        (None, Population::Connected, true),
        (None, Population::Intermittent, false),
        (None, Population::Explicit, false),
        (None, Population::Absent, false),
        (None, Population::Absent, true),
        (None, Population::AbsentExplicit, false),
        (None, Population::AbsentImmediate, false),
        (None, Population::AbsentFollowing, false),
        (None, Population::Mailboxes, false),
        (None, Population::MailboxesFollowing, false),
        (None, Population::Rollover, false),
        (None, Population::Rollover, true),
        (Some(Rule::AvoidOverlaps), Population::Mailboxes, false),
        (Some(Rule::OneClassPerOperator), Population::Polling, false),
        (Some(Rule::OneClassPerOperator), Population::Polling, true),
        (Some(Rule::NothingSharedBetweenCircuits), Population::Polling, false),
        (Some(Rule::ImmutableOnionKey), Population::Polling, false),
        (Some(Rule::AvoidOverlaps), Population::Polling, false),
        (Some(Rule::AvoidOverlaps), Population::Polling, true),
        (Some(Rule::AvoidOverlaps), Population::Absent, false),
        (Some(Rule::AvoidOverlaps), Population::Absent, true),
    ];
    experiments
        .map(|(removed_rule, population, is_active)| Experiment { removed_rule, population, is_active })
        .into_iter()
        .filter(|experiment| !options.skip_controls || experiment.removed_rule.is_none())
        .filter(|experiment| match options.populations.is_empty() {
            true => experiment.population != Population::AbsentImmediate,
            false => options.populations.contains(&experiment.population),
        })
        .collect()
}

fn run_experiments(options: &LinkabilityOptions, experiments: &[Experiment]) -> anyhow::Result<Vec<Finding>> {
    let seeds = (0..options.seed_count).map(|offset| options.seed.wrapping_add(offset));
    let simulations = experiments.iter().map(Experiment::get_simulation).sorted().dedup();
    // The longest runs start first, so that none of them is left for the end.
    let simulations =
        simulations.sorted_by_key(|experiment| (!experiment.population.has_second_mailbox(), !experiment.is_active));
    let runs = simulations.cartesian_product(seeds).par_bridge();
    let results: BTreeMap<_, _> = runs
        .map(|(simulation, seed)| Ok(((seed, simulation), analyze_simulation(options, experiments, simulation, seed)?)))
        .collect::<anyhow::Result<_>>()?;
    let mut totals = BTreeMap::<_, tally::Tally>::new();
    for (experiment, tallies) in results.into_values().flatten() {
        tallies.into_iter().for_each(|(attempt, tally)| totals.entry((experiment, attempt)).or_default().append(tally));
    }
    let findings = totals.into_iter();
    Ok(findings
        .map(|((experiment, (goal, method)), tally)| Finding::new(experiment, goal, method, tally.summarize()))
        .collect())
}

/// Runs `simulation` once, and returns the tallies of those `experiments` that use its records.
fn analyze_simulation(
    options: &LinkabilityOptions,
    experiments: &[Experiment],
    simulation: Experiment,
    seed: u64,
) -> anyhow::Result<Vec<(Experiment, Tallies)>> {
    let records: Vec<Record> = run_simulation(seed, record_population(options, simulation, seed))?;
    tracing::debug!(?simulation, seed, "recorded");
    let analyze_records = |experiment: Experiment| {
        let modified_records: Vec<_> = match experiment.removed_rule {
            Some(Rule::OneClassPerOperator) => {
                records.chunks(records.len().div_ceil(UNRESTRICTED_OPERATOR_COUNT)).map(merge_records).collect()
            }
            Some(Rule::NothingSharedBetweenCircuits) => records.iter().cloned().map(add_client_identifiers).collect(),
            Some(Rule::ImmutableOnionKey) => records.iter().cloned().map(add_key_dates).collect(),
            Some(Rule::AvoidOverlaps) | None => return run_attempts(&records, seed),
        };
        run_attempts(&modified_records, seed)
    };
    let experiments = experiments.iter().filter(|experiment| experiment.get_simulation() == simulation);
    Ok(experiments.map(|&experiment| (experiment, analyze_records(experiment))).collect())
}

#[cfg(test)]
mod tests;
