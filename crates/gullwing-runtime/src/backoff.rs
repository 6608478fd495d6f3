//! Exponential backoff with jitter.

use std::time::Duration;

use rand::{Rng, RngExt as _};

/// A sequence of retry delays whose upper bound doubles from `min_delay` to `max_delay`.
#[derive(Debug, Clone, Copy)]
pub struct Backoff {
    min_delay: Duration,
    max_delay: Duration,
    retry_count: u32,
}

impl Backoff {
    /// Creates a sequence whose first delay is at most `min_delay`.
    pub const fn new(min_delay: Duration, max_delay: Duration) -> Self {
        Self { min_delay, max_delay, retry_count: 0 }
    }

    /// Returns this sequence after `retry_count` delays, for a caller that keeps the count itself.
    pub const fn with_retry_count(self, retry_count: u32) -> Self {
        Self { retry_count, ..self }
    }

    /// Returns the number of delays since the last [`Self::reset`].
    pub fn retry_count(&self) -> u32 {
        self.retry_count
    }

    /// Returns the upper bound of the next delay.
    pub fn get_upper_bound(&self) -> Duration {
        self.min_delay.saturating_mul(2u32.saturating_pow(self.retry_count)).min(self.max_delay)
    }

    /// Returns a delay between half of the upper bound and the bound, so that callers that failed together do not
    /// retry together.
    pub fn next_delay(&mut self, rng: &mut impl Rng) -> Duration {
        let upper_bound = self.next_upper_bound();
        rng.random_range(upper_bound / 2..=upper_bound)
    }

    /// Like [`Self::next_delay`] without jitter, for a caller that is alone or adds its own.
    pub fn next_upper_bound(&mut self) -> Duration {
        let upper_bound = self.get_upper_bound();
        self.retry_count = self.retry_count.saturating_add(1);
        upper_bound
    }

    /// Restarts the sequence after a success.
    pub fn reset(&mut self) {
        self.retry_count = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn doubles_up_to_the_maximum_and_restarts_after_a_reset() {
        let mut backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(10));
        for upper_bound in [2, 4, 8, 10, 10].map(Duration::from_secs) {
            assert!((upper_bound / 2..=upper_bound).contains(&backoff.next_delay(&mut rand::rng())));
        }
        assert_eq!(backoff.with_retry_count(u32::MAX).get_upper_bound(), Duration::from_secs(10));
        backoff.reset();
        assert_eq!(backoff.get_upper_bound(), Duration::from_secs(2));
    }
}
