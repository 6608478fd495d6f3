//! The hash chain of the log, and runs of consecutive entries.

use borsh::{BorshDeserialize, BorshSerialize};

use super::LogError;
use crate::hash::compute_hash;
use crate::identity::RevocationId;

/// The most entries in the response to one [`SegmentQuery`]: 64 KiB.
pub const MAX_SEGMENT_LENGTH: u32 = 4096;

/// The hash of a prefix of the log. That of the empty log is zero.
pub type ChainHash = [u8; 32];

/// Identifies a prefix of the log. The default is the empty one.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogPosition {
    /// The number of entries.
    pub length: u32,
    /// Their hash.
    pub hash: ChainHash,
}

impl LogPosition {
    /// Returns the position after one more entry.
    pub fn advance(self, id: &RevocationId) -> Self {
        Self { length: self.length.wrapping_add(1), hash: compute_hash("gullwing/v4/revocation-chain", &(self, id)) }
    }
}

/// Selects the last `entry_count` of the first `end_length` entries, or all of them if there are fewer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentQuery {
    /// The length of the log after the last selected entry.
    pub end_length: u32,
    /// Limited to [`MAX_SEGMENT_LENGTH`].
    pub entry_count: u32,
}

/// Consecutive entries. If their end is certified, then so are `start` and `entries`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogSegment {
    /// The position before the first entry.
    pub start: LogPosition,
    /// Oldest first.
    pub entries: Vec<RevocationId>,
}

impl LogSegment {
    /// Returns the position after the last entry.
    pub fn compute_end(&self) -> LogPosition {
        self.entries.iter().fold(self.start, LogPosition::advance)
    }

    /// Checks that this is the whole response to a query for `entry_count` entries before the certified `end`.
    pub fn verify(&self, end: LogPosition, entry_count: u32) -> Result<(), LogError> {
        let expected_count = entry_count.min(MAX_SEGMENT_LENGTH).min(end.length);
        let is_valid = self.entries.len() == expected_count as usize && self.compute_end() == end;
        is_valid.then_some(()).ok_or(LogError::WrongEntries)
    }

    /// Returns the entries that follow `position`, or `None` if the segment does not pass through it.
    pub fn get_entries_after(&self, position: LogPosition) -> Option<&[RevocationId]> {
        let (earlier, later) =
            self.entries.split_at_checked(position.length.checked_sub(self.start.length)? as usize)?;
        (earlier.iter().fold(self.start, LogPosition::advance) == position).then_some(later)
    }
}
