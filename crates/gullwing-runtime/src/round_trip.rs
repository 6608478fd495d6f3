//! Round-trip time estimation.

use std::time::Duration;

/// The estimator of RFC 6298, with a smaller initial deviation: a spurious timeout costs only one more packet.
/// Its timeout exceeds the estimate by at least `MIN_MARGIN_MS`, and is at least `MIN_TIMEOUT_MS`.
#[derive(Debug, Clone, Copy)]
pub struct RoundTripEstimator<const MIN_MARGIN_MS: u64, const MIN_TIMEOUT_MS: u64> {
    smoothed: Duration,
    deviation: Duration,
    has_sample: bool,
}

impl<const MIN_MARGIN_MS: u64, const MIN_TIMEOUT_MS: u64> RoundTripEstimator<MIN_MARGIN_MS, MIN_TIMEOUT_MS> {
    /// Creates an estimator that assumes `initial_estimate` until the first sample.
    pub fn new(initial_estimate: Duration) -> Self {
        Self { smoothed: initial_estimate, deviation: initial_estimate / 8, has_sample: false }
    }

    /// Records one measured round trip.
    pub fn add_sample(&mut self, sample: Duration) {
        if self.has_sample {
            self.deviation = (self.deviation * 3 + self.smoothed.abs_diff(sample)) / 4;
            self.smoothed = (self.smoothed * 7 + sample) / 8;
        } else {
            *self = Self { has_sample: true, ..Self::new(sample) };
        }
    }

    /// Returns the estimate.
    pub fn smoothed(&self) -> Duration {
        self.smoothed
    }

    /// Returns the time after which a response is late.
    pub fn get_timeout(&self) -> Duration {
        let margin = Duration::from_millis(MIN_MARGIN_MS).max(self.deviation * 4);
        (self.smoothed + margin).max(Duration::from_millis(MIN_TIMEOUT_MS))
    }
}
