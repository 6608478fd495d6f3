//! Compares guesses with chance.

use serde::Serialize;

/// The normal quantile of a two-sided 99.99% interval. A report has about a hundred findings.
const CONFIDENCE_QUANTILE: f64 = 3.89;
/// With fewer guesses the normal approximation says nothing.
const MIN_TRIAL_COUNT: u64 = 20;

#[derive(Debug, Clone, Copy, Default)]
struct Cluster {
    trial_count: u64,
    success_count: f64,
    chance_count: f64,
}

/// Guesses, grouped by the conversation that they are about. Those about one conversation are correlated, so
/// the variance is estimated between conversations.
#[derive(Debug, Default)]
pub(super) struct Tally(Vec<Cluster>);

/// The success of one attempt.
#[derive(Debug, Clone, Copy, Serialize)]
pub(super) struct Outcome {
    /// The number of guesses.
    pub trial_count: u64,
    /// The fraction that was right.
    pub success_rate: f64,
    /// The fraction that uniform guesses among the same candidates get right.
    pub chance_rate: f64,
    /// The half-width of the confidence interval of `success_rate - chance_rate`.
    pub margin: f64,
    /// Whether that interval lies above zero.
    pub is_above_chance: bool,
}

impl Tally {
    pub(super) fn add_guess(&mut self, conversation_index: usize, is_correct: bool, chance: f64) {
        self.0.resize(self.0.len().max(conversation_index + 1), Cluster::default());
        let cluster = &mut self.0[conversation_index];
        cluster.trial_count += 1;
        cluster.success_count += f64::from(is_correct);
        cluster.chance_count += chance;
    }

    /// Adds the guesses of an independent run.
    pub(super) fn append(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    pub(super) fn summarize(&self) -> Outcome {
        let trial_count = self.0.iter().map(|cluster| cluster.trial_count).sum::<u64>();
        let total = trial_count.max(1) as f64;
        let success_rate = self.0.iter().map(|cluster| cluster.success_count).sum::<f64>() / total;
        let chance_rate = self.0.iter().map(|cluster| cluster.chance_count).sum::<f64>() / total;
        let advantage = success_rate - chance_rate;
        let compute_residual =
            |cluster: &Cluster| cluster.success_count - cluster.chance_count - advantage * cluster.trial_count as f64;
        let cluster_variance: f64 = self.0.iter().map(|cluster| compute_residual(cluster).powi(2)).sum();
        // With few successes the estimate is too low, so the variance of independent guesses is its floor.
        let variance = cluster_variance.max(total * chance_rate * (1.0 - chance_rate));
        let margin = CONFIDENCE_QUANTILE * variance.sqrt() / total;
        Outcome {
            trial_count,
            success_rate,
            chance_rate,
            margin,
            is_above_chance: trial_count >= MIN_TRIAL_COUNT && advantage > margin,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt as _, SeedableRng as _};

    use super::*;

    fn summarize_guesses(compute_probability: impl Fn(usize) -> f64) -> Outcome {
        let (mut tally, mut rng) = (Tally::default(), StdRng::seed_from_u64(1));
        for index in (0..100).cycle().take(10_000) {
            tally.add_guess(index, rng.random_bool(compute_probability(index)), 0.1);
        }
        tally.summarize()
    }

    #[test]
    fn distinguishes_a_small_advantage_from_chance() {
        assert!(!summarize_guesses(|_| 0.1).is_above_chance);
        assert!(summarize_guesses(|_| 0.13).is_above_chance);
    }

    #[test]
    fn widens_the_interval_for_correlated_guesses() {
        let correlated = summarize_guesses(|index| f64::from(index < 13));
        assert!(!correlated.is_above_chance, "{correlated:?}");
    }
}
