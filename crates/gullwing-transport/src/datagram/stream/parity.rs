//! The XOR of a few consecutive segments, each preceded by its length. It rebuilds any one of them.

use std::time::Duration;

/// The time between a packet and its parity or copy. Losses come in bursts, which an immediate copy would share.
pub const REDUNDANCY_DELAY: Duration = Duration::from_millis(20);
pub(super) const MAX_GROUP_LENGTH: u8 = u16::BITS as u8;

/// A sender adds every segment and gets the parity. A receiver adds the parity and all segments but one, and gets that.
pub(super) struct ParityGroup {
    pub first_index: u16,
    pub sum: Vec<u8>,
    /// Bit `i` is set if `sum` includes segment `first_index + i`.
    added_mask: u16,
    /// Known once `sum` includes the parity.
    segment_count: Option<u8>,
}

impl ParityGroup {
    pub(super) fn new(first_index: u16) -> Self {
        Self { first_index, sum: Vec::new(), added_mask: 0, segment_count: None }
    }

    pub(super) fn count_added_segments(&self) -> u8 {
        self.added_mask.count_ones() as u8
    }

    fn add_bytes(&mut self, offset: usize, bytes: &[u8]) {
        self.sum.resize(self.sum.len().max(offset + bytes.len()), 0);
        self.sum[offset..].iter_mut().zip(bytes).for_each(|(sum, byte)| *sum ^= byte);
    }

    pub(super) fn add_segment(&mut self, group_offset: u8, segment: &[u8]) {
        self.added_mask |= 1_u16.unbounded_shl(group_offset.into());
        self.add_bytes(0, &(segment.len() as u16).to_le_bytes());
        self.add_bytes(size_of::<u16>(), segment);
    }

    pub(super) fn add_parity(&mut self, segment_count: u8, parity: &[u8]) {
        self.segment_count = Some(segment_count);
        self.add_bytes(0, parity);
    }

    /// Returns the index and the bytes of the only segment that was not added.
    pub(super) fn recover_segment(&self) -> Option<(u16, Vec<u8>)> {
        self.segment_count.filter(|&count| count == self.count_added_segments() + 1)?;
        let (length, bytes) = self.sum.split_first_chunk()?;
        let index = self.first_index.checked_add(self.added_mask.trailing_ones() as u16)?;
        Some((index, bytes.get(..u16::from_le_bytes(*length).into())?.to_vec()))
    }
}
