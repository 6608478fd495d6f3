//! Exponential backoff with jitter.

use std::time::Duration;

use rand::{Rng, RngExt as _};

/// A sequence of retry delays whose upper bound doubles from `min_delay` to `max_delay`.
#[derive(Debug, Clone)]
pub struct Backoff {
    upper_bound: Duration,
    max_delay: Duration,
}

impl Backoff {
    /// Creates a sequence whose first delay is at most `min_delay`.
    pub fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { upper_bound: min_delay.min(max_delay), max_delay }
    }

    /// Returns a delay between half of the current bound and the bound, so that clients that failed together do
    /// not retry together.
    pub fn next_delay(&mut self, rng: &mut impl Rng) -> Duration {
        let delay = rng.random_range(self.upper_bound / 2..=self.upper_bound);
        self.upper_bound = self.upper_bound.saturating_mul(2).min(self.max_delay);
        delay
    }
}
