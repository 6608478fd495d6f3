//! Streams: the numberings of a sender's messages, and what each end concludes from the other's headers.
//!
//! Three invariants hold for any loss, duplication, truncation and order of headers:
//!
//! 1. A message is confirmed only by a range whose checksum covers its id.
//! 2. A message is missing only if a header stated that it was saved, and a later complete poll did not find it.
//! 3. A message is repeated only if it was never confirmed, and a header shows that the recipient lacks it, or once
//!    after [`FINAL_REPEAT_AGE`].

mod received;
mod sent;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::{Deref, DerefMut, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeInclusiveMap;

pub(crate) use self::received::{Absence, GapReport, ReceivedRange, ReceivedStream, Search, StreamUpdate};
pub(crate) use self::sent::{Conclusions, FINAL_REPEAT_AGE, RepeatWindow, SentEntry, SentStream};

/// More entries of one list fit in no envelope.
const MAX_LIST_LENGTH: usize = 64;
/// The most messages of one gap, whose length the peer chooses, that are reported individually.
const MAX_GAP_LENGTH: usize = 255;

/// A value per sequence number, stored as ranges of equal values.
#[derive(Debug, Clone, PartialEq)]
pub(crate) struct SequenceMap<V: Eq + Clone>(RangeInclusiveMap<u32, V>);

pub(crate) type SequenceSet = SequenceMap<()>;

impl<V: Eq + Clone> Default for SequenceMap<V> {
    fn default() -> Self {
        Self(RangeInclusiveMap::new())
    }
}

impl<V: Eq + Clone> Deref for SequenceMap<V> {
    type Target = RangeInclusiveMap<u32, V>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<V: Eq + Clone> DerefMut for SequenceMap<V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}

/// Omits empty ranges, which a peer can send.
impl<V: Eq + Clone> FromIterator<(RangeInclusive<u32>, V)> for SequenceMap<V> {
    fn from_iter<I: IntoIterator<Item = (RangeInclusive<u32>, V)>>(entries: I) -> Self {
        Self(entries.into_iter().filter(|(range, _)| !range.is_empty()).collect())
    }
}

impl FromIterator<RangeInclusive<u32>> for SequenceSet {
    fn from_iter<I: IntoIterator<Item = RangeInclusive<u32>>>(ranges: I) -> Self {
        ranges.into_iter().map(|range| (range, ())).collect()
    }
}

impl<V: Eq + Clone + BorshSerialize> BorshSerialize for SequenceMap<V> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.iter()).serialize(writer)
    }
}

impl<V: Eq + Clone + BorshDeserialize> BorshDeserialize for SequenceMap<V> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Vec::<(RangeInclusive<u32>, V)>::deserialize_reader(reader)?.into_iter().collect())
    }
}
