//! The bytes of a worker's devices, in total and by device range.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::records::Records;

/// Devices that no range boundary separates share a counter.
pub(super) struct ByteCounters {
    ranges: Vec<Range<u32>>,
    counters_by_first_device: BTreeMap<u32, Arc<AtomicU64>>,
}

impl ByteCounters {
    /// `ranges` may overlap.
    pub(super) fn new(ranges: Vec<Range<u32>>) -> Self {
        let boundaries = ranges.iter().flat_map(|range| [range.start, range.end]).chain([0]);
        Self { counters_by_first_device: boundaries.map(|device| (device, Arc::default())).collect(), ranges }
    }

    pub(super) fn get_counter(&self, device: u32) -> Arc<AtomicU64> {
        Arc::clone(self.counters_by_first_device.range(..=device).next_back().expect("device 0 has a counter").1)
    }

    /// Adds the counters to `records`, and resets them.
    pub(super) fn move_counts(&self, records: &mut Records) {
        for (device, counter) in &self.counters_by_first_device {
            let byte_count = counter.swap(0, Ordering::Relaxed);
            records.byte_count += byte_count;
            for (range_index, _) in self.ranges.iter().enumerate().filter(|(_, range)| range.contains(device)) {
                *records.range_byte_counts.entry(range_index).or_default() += byte_count;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_a_device_once_in_the_total_and_in_each_of_its_ranges() {
        let (counters, mut records) = (ByteCounters::new(vec![2..6, 4..8]), Records::default());
        for (device, byte_count) in [(1, 1), (2, 10), (5, 100), (6, 1000), (8, 10_000)] {
            counters.get_counter(device).fetch_add(byte_count, Ordering::Relaxed);
            counters.move_counts(&mut records);
        }
        assert_eq!((records.byte_count, records.range_byte_counts), (11_111, [(0, 110), (1, 1100)].into()));
    }
}
