//! The numbering of outgoing messages, and the matching of acknowledgements to them.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{AcknowledgedRange, MessageId, MessageReference};

use super::{Conversation, ConversationId};
use crate::store::{StoreError, Table, Transaction};

pub(super) const SENT_MESSAGES: Table<(ConversationId, u32), SentMessage> = Table::new("sent_messages");

/// A contact's acknowledgement advances the numbering at most to here, so it cannot exhaust the sequence numbers.
const MAX_ADOPTED_SEQUENCE: u32 = u32::MAX / 2;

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
    highest_sequence: u32,
    last_message: Option<MessageReference>,
    /// The messages that have never been saved.
    pending_sequences: BTreeSet<u32>,
    /// The messages up to here were written to another mailbox of the contact. A missing one is not sent again
    /// automatically, because whoever took over the contact could then request it.
    key_change_sequence: u32,
    /// The latest confirmation that was queued.
    pub confirmation_id: Option<MessageId>,
}

impl SentLog {
    /// Unless the contact's former mailbox authorized the change, the new one is not told of earlier messages.
    pub(crate) fn record_key_change(&mut self, is_move: bool) {
        self.key_change_sequence = self.highest_sequence;
        self.last_message.take_if(|_| !is_move);
    }

    /// Numbers later messages above those of `other`, which has the same recipient.
    pub(crate) fn skip_sequences(&mut self, other: &Self) {
        self.highest_sequence = self.highest_sequence.max(other.highest_sequence);
    }

    pub(crate) fn precedes_key_change(&self, sequence: u32) -> bool {
        sequence <= self.key_change_sequence
    }

    pub(crate) fn record_save(&mut self, sequence: u32) {
        self.pending_sequences.remove(&sequence);
    }

    /// Returns the sequence number up to which every message is saved.
    pub(crate) fn get_saved_sequence(&self) -> u32 {
        self.pending_sequences.first().map_or(self.highest_sequence, |sequence| sequence - 1)
    }
}

/// The messages that the acknowledgements of one header concern.
#[derive(Default)]
pub(crate) struct AcknowledgedMessages {
    pub newly_confirmed_ids: Vec<MessageId>,
    pub missing_ids: Vec<MessageId>,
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

    /// Takes the unsaved message at `position` out of the chain, so that the contact does not miss it. Returns the
    /// next pending message, whose predecessor the caller must correct.
    pub(crate) fn remove_message(
        &mut self,
        transaction: &mut dyn Transaction,
        position: Position,
    ) -> Result<Option<MessageId>, StoreError> {
        let sent = &mut self.sent;
        sent.pending_sequences.remove(&position.sequence);
        if sent.last_message.is_some_and(|last| last.sequence == position.sequence) {
            sent.last_message = position.previous;
        }
        if sent.highest_sequence == position.sequence && !sent.precedes_key_change(position.sequence) {
            sent.highest_sequence -= 1;
            SENT_MESSAGES.delete(transaction, &(self.id, position.sequence))?;
        }
        let Some(&sequence) = sent.pending_sequences.range(position.sequence..).next() else { return Ok(None) };
        Ok(SENT_MESSAGES.get(transaction, &(self.id, sequence))?.map(|message| message.id))
    }

    /// Records the `ranges` that the contact has received. A range of another branch of the chain confirms nothing.
    pub(crate) fn apply_acknowledgements(
        &mut self,
        transaction: &mut dyn Transaction,
        ranges: &[AcknowledgedRange],
    ) -> Result<AcknowledgedMessages, StoreError> {
        let mut messages = AcknowledgedMessages::default();
        for range in ranges.iter().filter(|range| (1..=range.last_sequence).contains(&range.first_sequence)) {
            // After a rollback of this store, later messages are numbered above those that it has forgotten.
            self.sent.highest_sequence = self.sent.highest_sequence.max(range.last_sequence.min(MAX_ADOPTED_SEQUENCE));
            if self.compute_checksum(transaction, range)? != Some(range.id_checksum) {
                continue;
            }
            self.confirm_range(transaction, range, &mut messages.newly_confirmed_ids)?;
            let missing_sequences =
                range.first_sequence.saturating_sub(range.missing_count.into())..range.first_sequence;
            for sequence in missing_sequences.filter(|&sequence| !self.sent.precedes_key_change(sequence)) {
                messages.missing_ids.extend(SENT_MESSAGES.get(transaction, &(self.id, sequence))?.map(|sent| sent.id));
            }
        }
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
        &self,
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
        Ok(())
    }
}
