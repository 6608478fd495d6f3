//! The numbering of outgoing messages, and the matching of acknowledgements to them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{AcknowledgedPrefix, AcknowledgedRange, IdPrefix, MessageId, MessageReference};
use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;

use super::{Conversation, ConversationId};
use crate::store::{StoreError, Table, Transaction};

pub(super) const SENT_MESSAGES: Table<(ConversationId, u32), SentMessage> = Table::new("sent_messages");

/// A contact's acknowledgement advances the numbering at most to here, so it cannot exhaust the sequence numbers.
const MAX_ADOPTED_SEQUENCE: u32 = u32::MAX / 2;
/// The most unsaved ranges in a header, where each displaces one prefix.
const MAX_UNSAVED_RANGE_COUNT: usize = 32;
const MAX_MONOTONIC_TIME_COUNT: usize = 16;
/// The most sent messages that are read per header to select the next request for prefixes.
const MAX_REQUEST_READ_COUNT: usize = 1024;
/// A request for prefixes is abandoned after this many headers without them. A log of version 2 may lack the ids.
const MAX_UNANSWERED_COUNT: u8 = 32;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SentMessage {
    id: MessageId,
    /// The checksum of this id and those of the consecutive messages before it.
    cumulative_checksum: u64,
    /// If the message is confirmed, the start of a confirmed range that contains it. A repeated range skips there.
    confirmed_from: Option<u32>,
}

/// Where a message is in its sender's chain.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    pub conversation_id: ConversationId,
    /// 0 for a control message, which is not part of the chain.
    pub sequence: u32,
    pub previous: Option<MessageReference>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct SentLog {
    /// At least the sequence number of `last_message`.
    pub highest_sequence: u32,
    pub last_message: Option<MessageReference>,
    /// The messages that have never been saved, and the withdrawn ones whose notice has not been.
    pub pending_sequences: BTreeSet<u32>,
    /// Those of `pending_sequences` that a sealed message which has left the outbox names as its predecessor.
    pub named_sequences: BTreeSet<u32>,
    /// The messages that were confirmed and then reported as missing, or confirmed by a mailbox that the contact had left.
    pub revoked_sequences: BTreeSet<u32>,
    /// The messages up to here were written to another mailbox of the contact. A missing one is not sent again
    /// automatically, because whoever took over the contact could then request it.
    pub key_change_sequence: u32,
    /// The messages up to here were written to a link that the user has replaced.
    pub replacement_sequence: u32,
    /// The latest confirmation that was queued.
    pub confirmation_id: Option<MessageId>,
    /// An earlier confirmation, which was already due when that one was queued.
    pub overdue_confirmation_id: Option<MessageId>,
    /// The hash of the epoch, both mailboxes and the acknowledged ranges of the latest saved control message.
    pub acknowledgement_hash: Option<[u8; 32]>,
    /// The timestamps of the highest sequence numbers that were sealed with `has_monotonic_time`.
    pub monotonic_times: BTreeMap<u32, Timestamp>,
    /// The `requested_sequence` of the next header.
    pub requested_sequence: Option<u32>,
    /// How many received headers have not answered that request.
    pub unanswered_count: u8,
}

impl SentLog {
    /// Returns whether the message with `sequence` and the timestamp `time` may be sealed with `has_monotonic_time`.
    pub(crate) fn is_monotonic_time(&self, sequence: u32, time: Timestamp) -> bool {
        let times = &self.monotonic_times;
        let is_complete = times.len() < MAX_MONOTONIC_TIME_COUNT;
        times.range(..=sequence).next_back().map_or(is_complete, |(_, lower_time)| *lower_time <= time)
            && times.range(sequence..).next().is_none_or(|(_, upper_time)| time <= *upper_time)
    }

    /// Records a seal with `has_monotonic_time`. Returns false if it contradicts an earlier one.
    pub(crate) fn record_monotonic_time(&mut self, sequence: u32, time: Timestamp) -> bool {
        if !self.is_monotonic_time(sequence, time) {
            return false;
        }
        self.monotonic_times.insert(sequence, time);
        if self.monotonic_times.len() > MAX_MONOTONIC_TIME_COUNT {
            self.monotonic_times.pop_first();
        }
        true
    }

    /// Unless the contact's former mailbox authorized the change, the new one is told only of pending messages.
    pub(crate) fn record_key_change(&mut self, is_move: bool) {
        self.key_change_sequence = self.highest_sequence;
        if !is_move {
            self.replacement_sequence = self.highest_sequence;
            self.last_message.take_if(|last| !self.pending_sequences.contains(&last.sequence));
            self.named_sequences.clear();
        }
    }

    /// Numbers later messages above those of `other`, which has the same recipient.
    pub(crate) fn skip_sequences(&mut self, other: &Self) {
        self.highest_sequence = self.highest_sequence.max(other.highest_sequence);
    }

    pub(crate) fn precedes_key_change(&self, sequence: u32) -> bool {
        sequence <= self.key_change_sequence
    }

    pub(crate) fn precedes_replacement(&self, sequence: u32) -> bool {
        sequence <= self.replacement_sequence
    }

    /// Records that the message or the notice of a withdrawal at `position` is saved.
    pub(crate) fn record_save(&mut self, position: Position) {
        self.pending_sequences.remove(&position.sequence);
        self.named_sequences.remove(&position.sequence);
        self.record_seal(position);
    }

    /// Records that the contact may learn of the predecessor of `position`.
    fn record_seal(&mut self, position: Position) {
        let sequence = position.previous.map(|previous| previous.sequence);
        self.named_sequences.extend(sequence.filter(|sequence| self.pending_sequences.contains(sequence)));
    }

    /// Returns the sequence number up to which every message is saved.
    pub(crate) fn get_saved_sequence(&self) -> u32 {
        self.pending_sequences.first().map_or(self.highest_sequence, |sequence| sequence - 1)
    }
}

/// A confirmed message in a gap.
pub(crate) struct LostMessage {
    pub message: MessageReference,
    /// The highest sequence number of the range above the gap.
    pub acknowledged_sequence: u32,
    /// The gap's last message, if it is among the `missing_ids` and the contact acknowledges nothing below the gap.
    /// Until it has that message, the contact cannot tell whether a removed conversation had the earlier ones.
    pub initial_gap_end: Option<MessageId>,
}

/// The messages that the acknowledgements of one header concern.
#[derive(Default)]
pub(crate) struct AcknowledgedMessages {
    pub newly_confirmed_ids: Vec<MessageId>,
    /// The unconfirmed messages to send again.
    pub missing_ids: Vec<MessageId>,
    pub lost_messages: Vec<LostMessage>,
    /// The highest sequence number that the header proves to have arrived.
    pub highest_sequence: u32,
}

/// Lets the next range that contains one of the confirmed messages `ids` confirm it again.
pub(crate) fn record_revocations(
    transaction: &mut dyn Transaction,
    ids: &BTreeSet<MessageId>,
) -> Result<(), StoreError> {
    for ((conversation_id, sequence), message) in SENT_MESSAGES.list(transaction)? {
        if message.confirmed_from.is_some() && ids.contains(&message.id) {
            let mut conversation = Conversation::load(transaction, conversation_id)?;
            conversation.sent.revoked_sequences.insert(sequence);
            conversation.save(transaction)?;
        }
    }
    Ok(())
}

impl Conversation {
    pub(crate) fn get_control_position(&self) -> Position {
        Position { conversation_id: self.id, sequence: 0, previous: self.sent.last_message }
    }

    /// Gives the message `id` the next sequence number.
    pub(crate) fn append_message(
        &mut self,
        transaction: &mut dyn Transaction,
        id: MessageId,
    ) -> Result<Position, StoreError> {
        self.sent.highest_sequence += 1;
        let sequence = self.sent.highest_sequence;
        let previous = self.sent.last_message.replace(MessageReference { sequence, id });
        self.sent.pending_sequences.insert(sequence);
        let lower_message = SENT_MESSAGES.get(transaction, &(self.id, sequence - 1))?;
        let cumulative_checksum = lower_message.map_or(0, |lower| lower.cumulative_checksum) ^ id.get_checksum_term();
        SENT_MESSAGES.put(
            transaction,
            &(self.id, sequence),
            &SentMessage { id, cumulative_checksum, confirmed_from: None },
        )?;
        Ok(Position { conversation_id: self.id, sequence, previous })
    }

    /// Returns the ids from `last_sequence` down to the earliest unconfirmed one among `max_count` consecutive numbers.
    pub(crate) fn list_id_prefixes(
        &self,
        transaction: &mut dyn Transaction,
        notice_id: MessageId,
        last_sequence: u32,
        max_count: usize,
    ) -> Result<Vec<IdPrefix>, StoreError> {
        let mut messages = Vec::new();
        for sequence in (1..=last_sequence).rev().take(max_count) {
            let Some(message) = SENT_MESSAGES.get(transaction, &(self.id, sequence))? else { break };
            messages.push(message);
        }
        while messages.pop_if(|message| message.confirmed_from.is_some()).is_some() {}
        Ok(messages.iter().map(|message| message.id.compute_prefix(notice_id)).collect())
    }

    /// Returns the `unsaved_ranges` of the header with `header_sequence`. `find_position` returns that of a pending message.
    pub(crate) fn list_unsaved_ranges(
        &self,
        transaction: &mut dyn Transaction,
        header_sequence: u32,
        find_position: impl Fn(&mut dyn Transaction, MessageId) -> Result<Option<Position>, StoreError>,
    ) -> Result<Vec<RangeInclusive<u32>>, StoreError> {
        let bounds = (self.sent.pending_sequences.iter().map(|sequence| (*sequence, *sequence)))
            .coalesce(|lower, upper| if lower.1 + 1 == upper.0 { Ok((lower.0, upper.1)) } else { Err((lower, upper)) });
        let mut ranges = Vec::new();
        for (mut first_sequence, mut last_sequence) in bounds.take(MAX_UNSAVED_RANGE_COUNT) {
            // The last messages of the chain are in no gap, and the contact is not told that they exist.
            if self.sent.last_message.is_none_or(|last| last.sequence <= last_sequence) {
                if header_sequence <= first_sequence {
                    break;
                }
                last_sequence = last_sequence.min(header_sequence - 1);
            }
            // The numbers that a pending message skips are in its gap until it arrives.
            if let Some(message) = SENT_MESSAGES.get(transaction, &(self.id, first_sequence))?
                && let Some(position) = find_position(transaction, message.id)?
                && position.sequence == first_sequence
            {
                first_sequence = position.previous.map_or(0, |previous| previous.sequence) + 1;
            }
            ranges.push(first_sequence..=last_sequence);
        }
        Ok(ranges)
    }

    /// Selects the next unconfirmed message that one of `ranges` may contain, and that `prefixes` do not decide. The
    /// requests descend from header to header, and then start again at the highest such message.
    pub(crate) fn update_prefix_request(
        &mut self,
        transaction: &mut dyn Transaction,
        ranges: &[AcknowledgedRange],
        prefixes: &[AcknowledgedPrefix],
    ) -> Result<(), StoreError> {
        let interiors = ranges.iter().map(|range| range.first_sequence..range.last_sequence);
        let find_candidate = |end_sequence: u32| {
            let ends = interiors.clone().filter_map(|range| (range.start..range.end.min(end_sequence)).next_back());
            ends.max().filter(|sequence| !self.sent.precedes_replacement(*sequence))
        };
        let previous_request =
            self.sent.requested_sequence.filter(|_| self.sent.unanswered_count < MAX_UNANSWERED_COUNT);
        let start_sequence = previous_request.or(self.sent.last_message.map(|last| last.sequence));
        let mut request = start_sequence.and_then(|sequence| find_candidate(sequence + 1));
        for _ in 0..MAX_REQUEST_READ_COUNT {
            let Some(sequence) = request else { break };
            let message = SENT_MESSAGES.get(transaction, &(self.id, sequence))?;
            if message.as_ref().is_some_and(|message| message.confirmed_from.is_none())
                && interiors.clone().filter(|range| range.contains(&sequence)).count()
                    > prefixes.iter().filter(|prefix| prefix.last_sequence == sequence).count()
            {
                break;
            }
            request = find_candidate(message.and_then(|message| message.confirmed_from).unwrap_or(sequence));
        }
        let is_unanswered = request.is_some() && request == previous_request;
        self.sent.unanswered_count = if is_unanswered { self.sent.unanswered_count + 1 } else { 0 };
        self.sent.requested_sequence = request;
        Ok(())
    }

    /// Returns the first pending message after `sequence`.
    pub(crate) fn find_next_pending_message(
        &self,
        transaction: &mut dyn Transaction,
        sequence: u32,
    ) -> Result<Option<MessageId>, StoreError> {
        let Some(&sequence) = self.sent.pending_sequences.range(sequence + 1..).next() else { return Ok(None) };
        Ok(SENT_MESSAGES.get(transaction, &(self.id, sequence))?.map(|message| message.id))
    }

    /// Takes the pending message at `position` out of the chain. Returns whether the contact needs a notice of that,
    /// because a sealed message names it. The number of a message that `is_sealed` is not used again: it may arrive.
    pub(crate) fn remove_message(
        &mut self,
        transaction: &mut dyn Transaction,
        position: Position,
        is_sealed: bool,
    ) -> Result<bool, StoreError> {
        let sent = &mut self.sent;
        let needs_notice = sent.named_sequences.remove(&position.sequence);
        if sent.last_message.is_some_and(|last| last.sequence == position.sequence) {
            sent.last_message = position.previous;
        }
        if is_sealed || needs_notice {
            sent.record_seal(position);
        } else if sent.highest_sequence == position.sequence && !sent.precedes_key_change(position.sequence) {
            sent.highest_sequence -= 1;
            SENT_MESSAGES.delete(transaction, &(self.id, position.sequence))?;
        }
        if !needs_notice {
            sent.pending_sequences.remove(&position.sequence);
        }
        Ok(needs_notice)
    }

    /// Records the `ranges` that the contact has received, and removes those of this conversation. A range of another
    /// branch confirms nothing. Its gap counts only if this `is_arrival_conversation`, to which all remaining ranges belong.
    pub(crate) fn apply_acknowledgements(
        &mut self,
        transaction: &mut dyn Transaction,
        ranges: &mut Vec<AcknowledgedRange>,
        is_arrival_conversation: bool,
    ) -> Result<AcknowledgedMessages, StoreError> {
        let mut messages = AcknowledgedMessages::default();
        let (mut verified_ranges, mut other_ranges) = (Vec::<AcknowledgedRange>::new(), Vec::new());
        let mut remaining_ranges = Vec::new();
        for range in ranges.drain(..).filter(|range| (1..=range.last_sequence).contains(&range.first_sequence)) {
            // A prefix adds nothing to a verified range.
            if range.missing_count == 0
                && verified_ranges.iter().any(|longer| {
                    longer.first_sequence == range.first_sequence && longer.last_sequence >= range.last_sequence
                })
            {
                continue;
            }
            if self.compute_checksum(transaction, &range)? == Some(range.id_checksum) {
                self.confirm_range(transaction, &range, &mut messages.newly_confirmed_ids)?;
                messages.highest_sequence = messages.highest_sequence.max(range.last_sequence);
                verified_ranges.push(range);
            } else if is_arrival_conversation {
                // After a rollback of this store, later messages are numbered above those that it has forgotten.
                self.sent.highest_sequence =
                    self.sent.highest_sequence.max(range.last_sequence.min(MAX_ADOPTED_SEQUENCE));
                other_ranges.push(range);
            } else {
                remaining_ranges.push(range);
            }
        }
        *ranges = remaining_ranges;
        let contains_sequence = |ranges: &[AcknowledgedRange], sequence| {
            ranges.iter().any(|range| (range.first_sequence..=range.last_sequence).contains(&sequence))
        };
        for (index, range) in
            verified_ranges.iter().chain(&other_ranges).enumerate().filter(|(_, range)| range.missing_count > 0)
        {
            let first_missing = range.first_sequence.saturating_sub(range.missing_count.into());
            let mut reports_loss = index < verified_ranges.len();
            let is_initial_gap =
                verified_ranges.iter().chain(&other_ranges).all(|other| other.first_sequence >= range.first_sequence);
            let mut initial_gap_end = None;
            // The contact cannot tell how far below its gap the messages that it has are of another branch.
            for sequence in (range.first_sequence.saturating_sub(u8::MAX.into())..range.first_sequence).rev() {
                let message = SENT_MESSAGES.get(transaction, &(self.id, sequence))?;
                let is_confirmed = message.as_ref().is_some_and(|message| message.confirmed_from.is_some());
                if sequence < first_missing && (is_confirmed || !contains_sequence(&other_ranges, sequence)) {
                    break;
                }
                // A contact that has a message of the gap has received the earlier ones in another log too.
                reports_loss &= !contains_sequence(&verified_ranges, sequence);
                let Some(SentMessage { id, .. }) = message else { continue };
                if !is_confirmed && !self.sent.precedes_key_change(sequence) {
                    messages.missing_ids.push(id);
                    if is_initial_gap && sequence + 1 == range.first_sequence {
                        initial_gap_end = Some(id);
                    }
                } else if is_confirmed && reports_loss && !self.sent.precedes_replacement(sequence) {
                    let (message, acknowledged_sequence) = (MessageReference { sequence, id }, range.last_sequence);
                    messages.lost_messages.push(LostMessage { message, acknowledged_sequence, initial_gap_end });
                }
            }
        }
        messages.missing_ids.reverse();
        Ok(messages)
    }

    fn compute_checksum(
        &self,
        transaction: &mut dyn Transaction,
        range: &AcknowledgedRange,
    ) -> Result<Option<u64>, StoreError> {
        let first_message = SENT_MESSAGES.get(transaction, &(self.id, range.first_sequence))?;
        let last_message = SENT_MESSAGES.get(transaction, &(self.id, range.last_sequence))?;
        let ends = first_message.zip(last_message);
        Ok(ends
            .map(|(first, last)| last.cumulative_checksum ^ first.cumulative_checksum ^ first.id.get_checksum_term()))
    }

    fn confirm_range(
        &mut self,
        transaction: &mut dyn Transaction,
        range: &AcknowledgedRange,
        newly_confirmed_ids: &mut Vec<MessageId>,
    ) -> Result<(), StoreError> {
        let (start_index, mut sequence) = (newly_confirmed_ids.len(), range.last_sequence);
        while sequence >= range.first_sequence
            && let Some(message) = SENT_MESSAGES.get(transaction, &(self.id, sequence))?
            && message.confirmed_from.is_none_or(|first_sequence| first_sequence > range.first_sequence)
        {
            let confirmed_message = SentMessage { confirmed_from: Some(range.first_sequence), ..message };
            SENT_MESSAGES.put(transaction, &(self.id, sequence), &confirmed_message)?;
            newly_confirmed_ids.extend(message.confirmed_from.is_none().then_some(message.id));
            sequence = message.confirmed_from.unwrap_or(sequence) - 1;
        }
        newly_confirmed_ids[start_index..].reverse();
        let revoked_sequences = self.sent.revoked_sequences.range(range.first_sequence..=range.last_sequence);
        for sequence in Vec::from_iter(revoked_sequences.copied()) {
            self.sent.revoked_sequences.remove(&sequence);
            newly_confirmed_ids.extend(SENT_MESSAGES.get(transaction, &(self.id, sequence))?.map(|message| message.id));
        }
        Ok(())
    }
}
