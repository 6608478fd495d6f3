//! A delay estimate that ignores isolated outliers.

use std::time::Duration;

/// The latest `LENGTH` samples, newest first. All are zero initially.
#[derive(Debug)]
pub struct MedianFilter<const LENGTH: usize>([Duration; LENGTH]);

impl<const LENGTH: usize> Default for MedianFilter<LENGTH> {
    fn default() -> Self {
        Self([Duration::ZERO; LENGTH])
    }
}

impl<const LENGTH: usize> MedianFilter<LENGTH> {
    /// Replaces the oldest sample by `sample`.
    pub fn add_sample(&mut self, sample: Duration) {
        self.0.rotate_right(1);
        self.0[0] = sample;
    }

    /// Returns the samples, newest first.
    pub fn samples(&self) -> &[Duration; LENGTH] {
        &self.0
    }

    /// Returns the median of the samples.
    pub fn compute_median(&self) -> Duration {
        let mut samples = self.0;
        *samples.select_nth_unstable(LENGTH / 2).1
    }
}
