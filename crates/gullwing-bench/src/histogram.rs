//! Latency histograms in which an unfinished operation counts as infinite.

use std::time::Duration;

use crate::report::Percentiles;

/// The value that stands for infinity: 12 days in microseconds.
const INFINITE_US: u64 = 1 << 40;
const SIGNIFICANT_DIGIT_COUNT: u8 = 3;

/// A distribution of latencies, accurate to 0.1%.
#[derive(Debug, Clone)]
pub struct Histogram(hdrhistogram::Histogram<u64>);

impl Default for Histogram {
    fn default() -> Self {
        Self(hdrhistogram::Histogram::new(SIGNIFICANT_DIGIT_COUNT).expect("up to five digits are supported"))
    }
}

impl Histogram {
    /// Adds one operation. `None` is a failed or unfinished one.
    pub fn record_latency(&mut self, latency: Option<Duration>) {
        let value_us = latency.and_then(|latency| latency.as_micros().try_into().ok());
        self.add_buckets(&[(value_us.unwrap_or(INFINITE_US), 1)]);
    }

    /// Returns the microseconds and count of each nonempty bucket, and empties the histogram.
    pub fn take_buckets(&mut self) -> Vec<(u64, u64)> {
        let buckets =
            self.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect();
        self.0.reset();
        buckets
    }

    /// Merges the result of [`Self::take_buckets`].
    pub fn add_buckets(&mut self, buckets: &[(u64, u64)]) {
        for &(value_us, count) in buckets {
            self.0.record_n(value_us.min(INFINITE_US), count).expect("the histogram resizes up to INFINITE_US");
        }
    }

    /// Returns the nearest-rank percentiles.
    pub fn compute_percentiles(&self) -> Percentiles {
        let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|quantile| {
            let value_us = self.0.value_at_quantile(quantile);
            (!self.0.is_empty() && value_us < INFINITE_US).then_some(value_us as f64 / 1000.0)
        });
        Percentiles { count: self.0.len(), p50, p99, p999, max }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_unfinished_operations_as_infinite() {
        let mut part = Histogram::default();
        assert_eq!(part.compute_percentiles(), Percentiles::default());
        (1..=1000).for_each(|rank| part.record_latency((rank <= 990).then(|| Duration::from_micros(rank))));
        let mut merged = Histogram::default();
        merged.add_buckets(&part.take_buckets());
        assert_eq!(
            merged.compute_percentiles(),
            Percentiles { count: 1000, p50: Some(0.5), p99: Some(0.99), p999: None, max: None }
        );
    }
}
