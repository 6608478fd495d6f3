//! The durable facts that make a fetch answer final.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::time::Epoch;

/// Each jump of the clock past the retention period adds a range. The least recently extended one is dropped.
const MAX_CLOSED_RANGE_COUNT: usize = 64;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Metadata {
    /// Orders the versions in the metadata slots.
    pub sequence_number: u64,
    /// Inclusive ranges of the epochs that accept no more puts. A single high-water mark would let a clock that
    /// was once set years ahead close every epoch until then.
    closed_ranges: Vec<(Epoch, Epoch)>,
    /// The first epoch for which this store has received all of the relay's puts. It is unknown for a new store
    /// until the relay has asked its peers, because the store may replace a lost one.
    pub first_intact_epoch: Option<Epoch>,
}

impl Metadata {
    pub(crate) fn is_closed(&self, epoch: Epoch) -> bool {
        self.closed_ranges.iter().any(|&(first, last)| (first..=last).contains(&epoch))
    }

    pub(crate) fn is_final(&self, epoch: Epoch) -> bool {
        self.is_closed(epoch) && self.is_intact(epoch)
    }

    pub(crate) fn is_intact(&self, epoch: Epoch) -> bool {
        self.first_intact_epoch.is_some_and(|first| first <= epoch)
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
