//! The sender's end of a stream.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{AcknowledgedRange, MessageId, StreamAcknowledgement, StreamEnd, StreamId};
use gullwing_protocol::time::Epoch;

use super::{MAX_GAP_LENGTH, MAX_LIST_LENGTH, SequenceMap, SequenceSet};

/// Bounds the tokens that a contact can make a sender spend by reporting an unexpired message as missing.
const MAX_REPEAT_COUNT: u8 = 3;
/// The epochs from a message's first save to its final repeat, which is then retained beyond an absence of 30 epochs
/// that has started within the retention of the first. No repeat follows the end of that retention.
pub(crate) const FINAL_REPEAT_AGE: u32 = 31;

/// The message with one sequence number.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct SentEntry {
    pub id: MessageId,
    /// The checksum of this id and those of the consecutive messages before it.
    pub cumulative_checksum: u64,
}

impl SentEntry {
    pub(crate) fn new(id: MessageId, previous: Option<Self>) -> Self {
        let previous_checksum = previous.map_or(0, |previous| previous.cumulative_checksum);
        Self { id, cumulative_checksum: previous_checksum ^ id.get_checksum_term() }
    }

    /// Returns the checksum of the messages from this one to `last`.
    pub(crate) fn compute_checksum(self, last: Self) -> u64 {
        last.cumulative_checksum ^ self.cumulative_checksum ^ self.id.get_checksum_term()
    }
}

/// The saves of a message that has never been confirmed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Saves {
    /// The epoch of the last save that the user requested.
    first_epoch: Epoch,
    /// The epoch of the last save, or of the decision to repeat it.
    last_epoch: Epoch,
    repeat_count: u8,
}

impl Saves {
    fn is_final_repeat_due(&self, window: RepeatWindow) -> bool {
        let due_epoch = self.first_epoch + FINAL_REPEAT_AGE;
        self.first_epoch >= window.oldest_epoch
            && due_epoch <= window.current_epoch
            && self.last_epoch < due_epoch.min(window.retained_epoch)
    }
}

/// The epochs that decide which messages one header causes to be repeated.
#[derive(Clone, Copy)]
pub(crate) struct RepeatWindow {
    pub current_epoch: Epoch,
    /// The earlier epochs had expired when the header was sealed, so its sender can no longer fetch them.
    pub retained_epoch: Epoch,
    /// A message that was first saved in an earlier epoch is not repeated.
    pub oldest_epoch: Epoch,
}

/// The sequence numbers that one acknowledgement concerns, each list in ascending order.
#[derive(Default)]
pub(crate) struct Conclusions {
    /// The highest number that it proves to have arrived.
    pub highest_sequence: u32,
    /// Whether it has a range of messages that this stream lacks, which another copy of the store has sent.
    pub has_foreign_range: bool,
    pub confirmed_sequences: Vec<u32>,
    /// The confirmed messages that it reports as missing.
    pub lost_sequences: Vec<u32>,
    pub repeated_sequences: Vec<u32>,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct SentStream {
    pub id: StreamId,
    pub predecessor: Option<StreamEnd>,
    /// The highest sequence number in use.
    pub length: u32,
    saved: SequenceSet,
    confirmed: SequenceSet,
    /// The messages that may be repeated automatically.
    repeatable: SequenceMap<Saves>,
}

impl SentStream {
    pub(crate) fn new(id: StreamId, predecessor: Option<StreamEnd>) -> Self {
        let (saved, confirmed, repeatable) = Default::default();
        Self { id, predecessor, length: 0, saved, confirmed, repeatable }
    }

    pub(crate) fn is_acknowledged(&self) -> bool {
        !self.confirmed.is_empty()
    }

    /// Returns whether it has messages, continues the stream of another copy of the store, and has no acknowledgement.
    pub(crate) fn is_unanswered_restore(&self) -> bool {
        self.length > 0 && self.predecessor.is_some() && !self.is_acknowledged()
    }

    pub(crate) fn is_saved(&self, sequence: u32) -> bool {
        self.saved.contains_key(&sequence)
    }

    /// Returns the `saved_ranges` of a header.
    pub(crate) fn list_saved_ranges(&self) -> Vec<RangeInclusive<u32>> {
        self.saved.iter().rev().take(MAX_LIST_LENGTH).map(|(range, ())| range.clone()).collect()
    }

    /// Returns the highest confirmed number that no unconfirmed saved message precedes.
    pub(crate) fn get_confirmed_sequence(&self) -> u32 {
        let first_gap = self.saved.iter().find_map(|(range, ())| self.confirmed.gaps(range).next());
        let ends = self.confirmed.iter().map(|(range, ())| *range.end());
        ends.take_while(|end| first_gap.as_ref().is_none_or(|gap| end < gap.start())).last().unwrap_or(0)
    }

    /// Returns the last unconfirmed saved message, with the consecutive saved ones before it.
    pub(crate) fn find_unconfirmed_range(&self) -> Option<RangeInclusive<u32>> {
        let find_range = |range: &RangeInclusive<u32>| Some(*range.start()..=*self.confirmed.gaps(range).last()?.end());
        self.saved.iter().rev().find_map(|(range, ())| find_range(range))
    }

    /// Returns each saved message that has never been confirmed and may be repeated, with the epoch of its last save.
    pub(crate) fn list_repeatable_messages(&self) -> impl Iterator<Item = (u32, Epoch)> {
        self.repeatable.iter().flat_map(|(range, saves)| range.clone().map(|sequence| (sequence, saves.last_epoch)))
    }

    /// Records a save of the message `sequence` under `epoch`. Only one that the user requested starts a new window.
    pub(crate) fn record_save(&mut self, sequence: u32, epoch: Epoch, is_repeat: bool) {
        self.saved.insert(sequence..=sequence, ());
        let saves = match is_repeat {
            true => self.repeatable.get(&sequence).map(|saves| Saves { last_epoch: epoch, ..*saves }),
            false => Some(Saves { first_epoch: epoch, last_epoch: epoch, repeat_count: 0 }),
        };
        if let Some(saves) = saves.filter(|_| !self.confirmed.contains_key(&sequence)) {
            self.repeatable.insert(sequence..=sequence, saves);
        }
    }

    pub(crate) fn record_confirmation(&mut self, sequences: RangeInclusive<u32>) {
        self.repeatable.remove(sequences.clone());
        self.confirmed.insert(sequences, ());
    }

    /// Lets a later acknowledgement confirm the message `sequence` again. It does not become repeatable.
    pub(crate) fn revoke_confirmation(&mut self, sequence: u32) {
        self.confirmed.remove(sequence..=sequence);
    }

    pub(crate) fn forbid_repeat(&mut self, sequence: u32) {
        self.repeatable.remove(sequence..=sequence);
    }

    /// Applies `acknowledgement`. `get_entry` returns the message with a sequence number.
    pub(crate) fn apply_acknowledgement<E>(
        &mut self,
        acknowledgement: &StreamAcknowledgement,
        window: RepeatWindow,
        mut get_entry: impl FnMut(u32) -> Result<Option<SentEntry>, E>,
    ) -> Result<Conclusions, E> {
        let (mut own, mut foreign) = (SequenceSet::default(), SequenceSet::default());
        for &AcknowledgedRange { first_sequence, last_sequence, id_checksum } in &acknowledgement.ranges {
            if (1..=last_sequence).contains(&first_sequence) {
                let ends = get_entry(first_sequence)?.zip(get_entry(last_sequence)?);
                let is_own = ends.is_some_and(|(first, last)| first.compute_checksum(last) == id_checksum);
                if is_own { &mut own } else { &mut foreign }.insert(first_sequence..=last_sequence, ());
            }
        }
        let mut conclusions = Conclusions { has_foreign_range: !foreign.is_empty(), ..Conclusions::default() };
        for (range, ()) in own.iter() {
            conclusions.confirmed_sequences.extend(self.confirmed.gaps(range).flatten());
            conclusions.highest_sequence = *range.end();
            self.record_confirmation(range.clone());
        }
        let mut missing = SequenceSet::from_iter(acknowledgement.missing_ranges.iter().cloned());
        for (range, ()) in missing.iter() {
            let sequences = (*range.start()..=self.length.min(*range.end())).rev().take(MAX_GAP_LENGTH);
            let is_lost = |sequence: &u32| self.confirmed.contains_key(sequence) && !own.contains_key(sequence);
            conclusions.lost_sequences.extend(sequences.filter(is_lost));
        }
        conclusions.lost_sequences.sort_unstable();
        // The recipient cannot tell how many of the messages that it has below a missing one are another copy's.
        for (range, ()) in missing.clone().iter() {
            if let Some((foreign_range, ())) = foreign.get_key_value(range.start()) {
                missing.insert(*foreign_range.start()..=*range.start(), ());
            }
        }
        conclusions.repeated_sequences = self.take_repeats(window, &missing, |sequence| {
            sequence > acknowledgement.omitted_sequence && !foreign.contains_key(&sequence)
        });
        Ok(conclusions)
    }

    /// Returns the epoch of the oldest first save among the messages whose final repeat is due.
    pub(crate) fn find_final_repeat_epoch(&self, window: RepeatWindow) -> Option<Epoch> {
        let saves = self.repeatable.iter().map(|(_, saves)| saves);
        saves.filter(|saves| saves.is_final_repeat_due(window)).map(|saves| saves.first_epoch).min()
    }

    pub(crate) fn take_final_repeats(&mut self, window: RepeatWindow) -> Vec<u32> {
        let due_ranges = self.repeatable.iter().filter(|(_, saves)| saves.is_final_repeat_due(window));
        let due_sequences = SequenceSet::from_iter(due_ranges.map(|(range, _)| range.clone()));
        self.take_repeats(window, &due_sequences, |_| false)
    }

    /// Returns all the messages that may be repeated.
    pub(crate) fn take_all_repeats(&mut self, window: RepeatWindow) -> Vec<u32> {
        self.take_repeats(window, &self.saved.clone(), |_| false)
    }

    /// Returns the messages that are `missing`, or that expired and for which `is_unreceived` holds. The recipient
    /// keeps reporting a message until it arrives, so a further repeat waits for the next epoch.
    fn take_repeats(
        &mut self,
        window: RepeatWindow,
        missing: &SequenceSet,
        is_unreceived: impl Fn(u32) -> bool,
    ) -> Vec<u32> {
        let mut sequences = Vec::new();
        for (range, saves) in self.repeatable.clone().0 {
            if saves.first_epoch < window.oldest_epoch {
                self.repeatable.remove(range);
                continue;
            }
            let is_expired = saves.last_epoch < window.retained_epoch;
            let allows_repeat = is_expired
                || saves.repeat_count == 0
                || (saves.repeat_count < MAX_REPEAT_COUNT && saves.last_epoch < window.current_epoch);
            if !allows_repeat || !(is_expired || missing.overlaps(&range)) {
                continue;
            }
            let saves =
                Saves { last_epoch: window.current_epoch, repeat_count: saves.repeat_count.saturating_add(1), ..saves };
            for sequence in
                range.filter(|sequence| missing.contains_key(sequence) || is_expired && is_unreceived(*sequence))
            {
                self.repeatable.insert(sequence..=sequence, saves);
                sequences.push(sequence);
            }
        }
        sequences
    }
}
