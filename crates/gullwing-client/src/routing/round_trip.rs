//! Round-trip time estimation for hedge timers.

use std::time::Duration;

/// The least time by which a hedge timeout exceeds the smoothed round-trip time.
pub(super) const MIN_MARGIN: Duration = Duration::from_millis(60);

/// The least hedge timeout. Below it, scheduling and fsync delays would cause most hedges.
const MIN_TIMEOUT: Duration = Duration::from_millis(180);

/// The estimator of RFC 6298, with a smaller initial deviation: a spurious hedge costs only one more cell.
#[derive(Debug, Clone, Copy)]
pub(super) struct RoundTripEstimator {
    smoothed: Duration,
    deviation: Duration,
    has_sample: bool,
}

impl RoundTripEstimator {
    /// Creates an estimator that assumes `initial_estimate` until the first sample.
    pub(crate) fn new(initial_estimate: Duration) -> Self {
        Self { smoothed: initial_estimate, deviation: initial_estimate / 8, has_sample: false }
    }

    pub(crate) fn add_sample(&mut self, sample: Duration) {
        if self.has_sample {
            self.deviation = (self.deviation * 3 + self.smoothed.abs_diff(sample)) / 4;
            self.smoothed = (self.smoothed * 7 + sample) / 8;
        } else {
            *self = Self { has_sample: true, ..Self::new(sample) };
        }
    }

    pub(crate) fn smoothed(&self) -> Duration {
        self.smoothed
    }

    /// Returns the time after which a response is late.
    pub(crate) fn get_timeout(&self) -> Duration {
        (self.smoothed + MIN_MARGIN.max(self.deviation * 4)).max(MIN_TIMEOUT)
    }
}
