//! A token bucket on monotonic time.

use tokio::time::Instant;

/// A budget that may be overdrawn, because the cost of a request is known only once it has been served.
#[derive(Debug)]
pub(crate) struct TokenBucket {
    rate_per_second: f64,
    capacity: f64,
    balance: f64,
    refilled_at: Instant,
}

impl TokenBucket {
    /// Returns a full bucket.
    pub(crate) fn new(rate_per_second: u64, capacity: u64) -> Self {
        let capacity = capacity as f64;
        Self { rate_per_second: rate_per_second as f64, capacity, balance: capacity, refilled_at: Instant::now() }
    }

    /// Spends `token_count` tokens if the balance at `now` is positive, and returns whether it was.
    pub(crate) fn try_spend_tokens(&mut self, token_count: usize, now: Instant) -> bool {
        let elapsed = now.saturating_duration_since(self.refilled_at);
        self.refilled_at += elapsed;
        self.balance = self.capacity.min(self.balance + elapsed.as_secs_f64() * self.rate_per_second);
        let is_admitted = self.balance > 0.0;
        if is_admitted {
            self.spend_tokens(token_count);
        }
        is_admitted
    }

    pub(crate) fn spend_tokens(&mut self, token_count: usize) {
        self.balance -= token_count as f64;
    }

    /// Forgives any overdraft beyond the capacity.
    pub(crate) fn limit_overdraft(&mut self) {
        self.balance = self.balance.max(-self.capacity);
    }

    /// Returns whether at least half of the capacity was left after the last refill and spending.
    pub(crate) fn is_half_full(&self) -> bool {
        self.balance >= self.capacity / 2.0
    }

    /// Returns the tokens that were left after the last refill and spending.
    pub(crate) fn count_tokens(&self) -> usize {
        self.balance as usize
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn repays_an_overdraft_at_its_rate_and_saves_at_most_its_capacity() {
        let mut bucket = TokenBucket::new(10, 20);
        let start = Instant::now() + Duration::from_secs(1000);
        assert!(bucket.try_spend_tokens(45, start));
        assert!(!bucket.try_spend_tokens(1, start + Duration::from_secs(2)));
        assert!(bucket.try_spend_tokens(1, start + Duration::from_secs(3)));
    }
}
