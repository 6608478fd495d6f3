//! The durable facts that make a fetch answer final.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Epoch;

use super::losses::LossTimes;

/// Each jump of the clock past the retention period adds a range. The least recently extended one is dropped.
const MAX_CLOSED_RANGE_COUNT: usize = 64;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Metadata {
    /// Orders the versions in the metadata slots.
    pub sequence_number: u64,
    /// Inclusive ranges of the epochs that accept no more puts. A single high-water mark would let a clock that
    /// was once set years ahead close every epoch until then.
    pub closed_ranges: Vec<(Epoch, Epoch)>,
    /// Absent for a store that may replace a lost one, until `losses` has the time of that. Up to release 0.4.0 it was
    /// then the first epoch that opened afterwards.
    pub first_intact_epoch: Option<Epoch>,
    /// The slot's padding gives this and the later fields their defaults in the records of earlier releases.
    pub version: u32,
    pub losses: LossTimes,
    /// The first of the slots whose read errors are reported as losses.
    pub unreadable_slots: Vec<u32>,
}

impl Metadata {
    pub(crate) fn is_closed(&self, epoch: Epoch) -> bool {
        self.closed_ranges.iter().any(|&(first, last)| (first..=last).contains(&epoch))
    }

    pub(crate) fn close_epochs(&mut self, mut first: Epoch, mut last: Epoch) {
        self.closed_ranges.retain(|&(other_first, other_last)| {
            let is_disjoint = other_last + 1 < first || last + 1 < other_first;
            if !is_disjoint {
                (first, last) = (first.min(other_first), last.max(other_last));
            }
            is_disjoint
        });
        if self.closed_ranges.len() >= MAX_CLOSED_RANGE_COUNT {
            self.closed_ranges.remove(0);
        }
        self.closed_ranges.push((first, last));
    }
}
