//! The received part of a contact's chain of messages, and its gaps.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{AcknowledgedRange, ConversationHeader, MessageId, MessageReference};
use gullwing_protocol::time::Timestamp;

/// The most ranges per conversation, at 76 bytes each. The least recently extended one is then forgotten.
const MAX_RANGE_COUNT: usize = 1024;
/// More ranges fit in no envelope.
const MAX_ACKNOWLEDGED_RANGE_COUNT: usize = 64;
/// The most messages that are reported for one gap, whose length the sender chooses.
const MAX_GAP_LENGTH: u32 = u8::MAX as u32;

/// Messages with consecutive sequence numbers, each of which names the one before as its predecessor.
#[derive(BorshSerialize, BorshDeserialize)]
struct ReceivedRange {
    first_sequence: u32,
    last_message: MessageReference,
    id_checksum: u64,
    /// Present if the predecessor of the first message is not the end of a range.
    gap: Option<Gap>,
    /// Whether the sender has since used its sequence numbers again.
    is_superseded: bool,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Gap {
    last_message: MessageReference,
    /// A complete poll that starts after this time finds every message of the gap that still exists.
    deadline: Timestamp,
    /// When the message after the gap expired, or would have.
    expiry: Timestamp,
    /// Whether such a poll has ended.
    is_searched: bool,
    /// The messages from this sequence number on have been reported to the user.
    reported_from: Option<u32>,
}

/// The newly missing messages of one gap.
pub(crate) struct GapReport {
    /// The id of the gap's last message.
    pub last_id: MessageId,
    /// One entry per message, with its id if known.
    pub missing_ids: Vec<Option<MessageId>>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReceivedLog {
    /// The most recently extended last.
    ranges: Vec<ReceivedRange>,
    /// No message up to this sequence number counts as missing.
    ignored_sequence: u32,
    /// The messages up to this sequence number may have arrived in another conversation, so one is reported only if
    /// its id is known. Acknowledgements do not depend on it, because they must reveal no other conversation.
    untracked_sequence: u32,
    /// How often the sender's numbering has restarted or gone back. Only numbers of one generation are comparable.
    generation: u32,
}

impl ReceivedLog {
    pub(crate) fn generation(&self) -> u32 {
        self.generation
    }

    /// Returns whether a message of the current generation has `sequence`.
    pub(crate) fn contains(&self, sequence: u32) -> bool {
        let mut ranges = self.ranges.iter().filter(|range| !range.is_superseded);
        ranges.any(|range| (range.first_sequence..=range.last_message.sequence).contains(&sequence))
    }

    /// Returns whether a message of any generation had `sequence`, even one that was discarded.
    pub(crate) fn has_ever_contained(&self, sequence: u32) -> bool {
        sequence <= self.ignored_sequence
            || self.ranges.iter().any(|range| (range.first_sequence..=range.last_message.sequence).contains(&sequence))
    }

    pub(super) fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }

    /// Returns the highest sequence number that was received or ignored.
    pub(super) fn get_highest_sequence(&self) -> u32 {
        self.ranges.iter().map(|range| range.last_message.sequence).fold(self.ignored_sequence, u32::max)
    }

    pub(super) fn mark_untracked_messages(&mut self, sequence: u32) {
        self.untracked_sequence = self.untracked_sequence.max(sequence);
    }

    /// Forgets all messages, for a sender with an unrelated numbering.
    pub(super) fn restart(&mut self) {
        *self = Self { generation: self.generation.wrapping_add(1), ..Self::default() };
    }

    /// Excludes the messages up to `sequence` from every gap.
    pub(crate) fn ignore_messages(&mut self, sequence: u32) {
        self.ignored_sequence = self.ignored_sequence.max(sequence);
    }

    /// Adds the message `id`, whose envelopes expire at `expiry`.
    pub(crate) fn insert_message(&mut self, id: MessageId, header: &ConversationHeader, expiry: Timestamp) {
        let sequence = header.sequence;
        let previous = header.previous.filter(|previous| previous.sequence < sequence);
        let has_other_predecessor = previous.is_some_and(|previous| {
            self.contains(previous.sequence) && self.ranges.iter().all(|range| range.last_message != previous)
        });
        if self.contains(sequence) || has_other_predecessor {
            self.ranges.iter_mut().for_each(|range| range.is_superseded = true);
            self.ignored_sequence = self.ignored_sequence.min(sequence.saturating_sub(1));
            self.generation = self.generation.wrapping_add(1);
        }
        // A message that divides a gap leaves its state to the lower part.
        let later_ranges = self.ranges.iter().filter(|range| !range.is_superseded && range.first_sequence > sequence);
        let divided_gap = later_ranges.min_by_key(|range| range.first_sequence).and_then(|range| range.gap);
        let gap = previous.map(|last_message| match divided_gap {
            Some(gap) => Gap { last_message, ..gap },
            None => Gap { last_message, deadline: expiry, expiry, is_searched: false, reported_from: None },
        });
        let (last_message, id_checksum) = (MessageReference { sequence, id }, id.get_checksum_term());
        self.insert_range(ReceivedRange {
            first_sequence: sequence,
            last_message,
            id_checksum,
            gap,
            is_superseded: false,
        });
    }

    /// Adds the messages of `other`, which has the same sender.
    pub(crate) fn merge(&mut self, other: Self) {
        self.ignore_messages(other.ignored_sequence);
        if self.is_empty() {
            self.mark_untracked_messages(other.untracked_sequence);
        }
        other.ranges.into_iter().for_each(|range| self.insert_range(range));
    }

    fn insert_range(&mut self, mut range: ReceivedRange) {
        if let Some(index) = self.ranges.iter().position(|lower| range.follows(lower)) {
            range.gap = None;
            if self.ranges[index].last_message.sequence + 1 == range.first_sequence {
                let ReceivedRange { first_sequence, id_checksum, gap, .. } = self.ranges.remove(index);
                range = ReceivedRange { first_sequence, id_checksum: id_checksum ^ range.id_checksum, gap, ..range };
            }
        }
        if let Some(index) = self.ranges.iter().position(|upper| upper.follows(&range)) {
            self.ranges[index].gap = None;
            if range.last_message.sequence + 1 == self.ranges[index].first_sequence {
                let ReceivedRange { last_message, id_checksum, .. } = self.ranges.remove(index);
                range = ReceivedRange { last_message, id_checksum: id_checksum ^ range.id_checksum, ..range };
            }
        }
        self.ranges.push(range);
        if self.ranges.len() > MAX_RANGE_COUNT {
            let forgotten_range = self.ranges.remove(0);
            self.ignore_messages(forgotten_range.last_message.sequence);
        }
    }

    /// Records that the sender's messages up to `saved_sequence` were saved by `time`.
    pub(crate) fn record_saved_messages(&mut self, saved_sequence: u32, time: Timestamp) {
        let gaps = self.ranges.iter_mut().filter_map(|range| range.gap.as_mut());
        for gap in gaps.filter(|gap| gap.last_message.sequence <= saved_sequence) {
            gap.deadline = gap.deadline.min(time);
        }
    }

    /// Returns the sequence numbers of `gap`. The last one counts even if a message of another branch has it.
    fn get_sequences(&self, gap: &Gap) -> RangeInclusive<u32> {
        let last_sequence = gap.last_message.sequence;
        let lower_ranges = self.ranges.iter().filter(|range| range.first_sequence <= last_sequence);
        let received_sequence = lower_ranges.map(|range| range.last_message.sequence).max().unwrap_or(0);
        let lower_bound = received_sequence.min(last_sequence.saturating_sub(1)).max(self.ignored_sequence);
        lower_bound.max(last_sequence.saturating_sub(MAX_GAP_LENGTH)).saturating_add(1)..=last_sequence
    }

    fn list_unreported_sequences(&self, gap: Gap) -> impl Iterator<Item = u32> + use<> {
        self.get_sequences(&gap).filter(move |&sequence| gap.reported_from.is_none_or(|first| sequence < first))
    }

    /// Returns the earliest deadline of a gap with unreported messages.
    pub(crate) fn get_gap_deadline(&self) -> Option<Timestamp> {
        let is_unreported =
            |gap: &Gap| gap.reported_from.is_none() || self.list_unreported_sequences(*gap).next().is_some();
        self.ranges.iter().filter_map(|range| range.gap).filter(is_unreported).map(|gap| gap.deadline).min()
    }

    /// Records a complete poll from `start_time`. Returns the newly missing messages of each gap.
    ///
    /// While `has_pending_envelopes`, a message of a gap may still be rebuilt, so it is reported only after its expiry.
    pub(crate) fn record_complete_poll(
        &mut self,
        start_time: Timestamp,
        has_pending_envelopes: bool,
    ) -> Vec<GapReport> {
        let mut reports = Vec::new();
        for index in 0..self.ranges.len() {
            let Some(mut gap) = self.ranges[index].gap.filter(|gap| gap.deadline <= start_time) else { continue };
            gap.is_searched = true;
            if !has_pending_envelopes || gap.expiry <= start_time {
                let get_id = |sequence| (sequence == gap.last_message.sequence).then_some(gap.last_message.id);
                let is_reportable = |&sequence: &u32| sequence > self.untracked_sequence || get_id(sequence).is_some();
                let missing_ids = self.list_unreported_sequences(gap).filter(is_reportable).map(get_id).collect();
                reports.push(GapReport { last_id: gap.last_message.id, missing_ids });
                let first_sequence = *self.get_sequences(&gap).start();
                gap.reported_from = Some(gap.reported_from.map_or(first_sequence, |first| first.min(first_sequence)));
            }
            self.ranges[index].gap = Some(gap);
        }
        reports
    }

    /// Returns the acknowledgements for the header of the next message to the sender.
    pub(crate) fn list_acknowledged_ranges(&self) -> Vec<AcknowledgedRange> {
        let build_range = |range: &ReceivedRange| {
            let first_missing = range.gap.filter(|gap| gap.is_searched).and_then(|gap| self.get_sequences(&gap).next());
            let missing_count = first_missing.map_or(0, |sequence| range.first_sequence - sequence);
            AcknowledgedRange {
                first_sequence: range.first_sequence,
                last_sequence: range.last_message.sequence,
                id_checksum: range.id_checksum,
                missing_count: missing_count.try_into().unwrap_or(u8::MAX),
            }
        };
        self.ranges.iter().rev().take(MAX_ACKNOWLEDGED_RANGE_COUNT).map(build_range).collect()
    }
}

impl ReceivedRange {
    fn follows(&self, other: &Self) -> bool {
        self.gap.is_some_and(|gap| gap.last_message == other.last_message)
    }
}
