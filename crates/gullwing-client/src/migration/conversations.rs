//! The conversion of conversation logs, and of the order of received messages, from version 2.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::message::{MessageId, MessageReference, MessageSeed};
use gullwing_protocol::signature::NodeId;
use gullwing_protocol::time::{Calendar, Epoch, Timestamp};

use crate::contacts::ContactId;
use crate::conversation::{
    Conversation, ConversationId, Gap, Position, RECEIVED_MESSAGES, ReceivedLog, ReceivedMessage, ReceivedRange,
    SentLog,
};
use crate::event_log::remove_logged_orders;
use crate::history::{
    HISTORY, HistoryKey, HistoryRecord, MessageDirection, OUTGOING_STATES, OutgoingState, SenderOrder, StreamId,
};
use crate::mailboxes::MAILBOXES;
use crate::outbox::OUTBOX;
use crate::store::{StoreError, Table, Transaction};

pub(super) const CONVERSATIONS_V2: Table<ConversationId, (ConversationId, SentLogV2, ReceivedLogV2)> =
    Table::new("conversations");
pub(super) const OUTGOING_STATES_V2: Table<MessageId, OutgoingStateV2> = Table::new("outgoing_states");
/// Converted in place, which keeps the order of the records.
const HISTORY_V2: Table<HistoryKey, HistoryV2> = Table::new(HISTORY.name());

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SentLogV2 {
    highest_sequence: u32,
    last_message: Option<MessageReference>,
    pending_sequences: BTreeSet<u32>,
    key_change_sequence: u32,
    confirmation_id: Option<MessageId>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ReceivedLogV2 {
    ranges: Vec<RangeV2>,
    ignored_sequence: u32,
    untracked_sequence: u32,
    generation: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct RangeV2 {
    first_sequence: u32,
    last_message: MessageReference,
    id_checksum: u64,
    gap: Option<Gap>,
    is_superseded: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct HistoryV2 {
    contact_id: ContactId,
    mailbox: String,
    timestamp: Timestamp,
    /// The number is a sequence number, or the timestamp of a version 1 message.
    order: Option<(StreamId, u64)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct OutgoingStateV2 {
    seed: Option<MessageSeed>,
    position: Option<Position>,
    list: Option<String>,
    requests_confirmation: bool,
    last_save: Option<(Epoch, Vec<NodeId>)>,
    automatic_resend_count: u8,
    is_confirmed: bool,
}

pub(super) fn migrate_conversation_tables(transaction: &mut dyn Transaction, _: &Calendar) -> Result<(), StoreError> {
    let conversations = CONVERSATIONS_V2.list_values(transaction)?;
    let ids = migrate_history(transaction, conversations.iter().map(|(id, ..)| *id))?;
    let outbox = OUTBOX.list_values(transaction)?;
    for (id, mut sent, received) in conversations {
        // A failed resend did not release its number.
        sent.pending_sequences.retain(|sequence| {
            outbox.iter().any(|record| record.position.conversation_id == id && record.position.sequence == *sequence)
        });
        let stream_id = StreamId::new(id, Some(received.generation));
        for range in &received.ranges {
            let find_message = |sequence| match sequence == range.last_message.sequence {
                true => Some(range.last_message),
                false if range.is_superseded => None,
                false => ids.get(&(stream_id, sequence)).map(|&id| MessageReference { sequence, id }),
            };
            let mut previous = range.gap.map(|gap| gap.last_message);
            for sequence in range.first_sequence..=range.last_message.sequence {
                let mut messages = RECEIVED_MESSAGES.get(transaction, &(id, sequence))?.unwrap_or_default();
                messages.push(ReceivedMessage { id: find_message(sequence).map(|message| message.id), previous });
                RECEIVED_MESSAGES.put(transaction, &(id, sequence), &messages)?;
                previous = find_message(sequence);
            }
        }
        let mut conversation =
            Conversation { id, sent: convert_sent_log(sent), received: convert_received_log(received) };
        conversation.update_ranges(transaction)?;
        conversation.save(transaction)?;
    }
    remove_logged_orders(transaction)?;
    migrate_outgoing_states(transaction)?;
    super::clear_tables(transaction, &[CONVERSATIONS_V2.name(), OUTGOING_STATES_V2.name()])
}

/// Adds each sent message's mailbox, of which version 2 stored only the name.
fn migrate_outgoing_states(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    let mailboxes = MAILBOXES.list_values(transaction)?;
    let find_mailbox_id = |transaction: &mut dyn Transaction, id| {
        let name = HISTORY.get(transaction, &(MessageDirection::Outgoing, id))?.map(|record| record.mailbox);
        Ok::<_, StoreError>(
            mailboxes.iter().find(|mailbox| Some(&mailbox.name) == name.as_ref()).map(|mailbox| mailbox.id),
        )
    };
    for (id, state) in OUTGOING_STATES_V2.list(transaction)? {
        let state = OutgoingState {
            seed: state.seed,
            position: state.position,
            list: state.list,
            requests_confirmation: state.requests_confirmation,
            last_save: state.last_save,
            automatic_resend_count: state.automatic_resend_count,
            is_confirmed: state.is_confirmed,
            mailbox_id: find_mailbox_id(transaction, id)?,
        };
        OUTGOING_STATES.put(transaction, &id, &state)?;
    }
    Ok(())
}

fn convert_sent_log(log: SentLogV2) -> SentLog {
    // Version 2 did not record which pending messages a saved one has named.
    let may_be_named = |sequence: &u32| {
        log.last_message.is_some_and(|last| last.sequence > *sequence)
            && !log.pending_sequences.contains(&(sequence + 1))
    };
    SentLog {
        highest_sequence: log.highest_sequence,
        last_message: log.last_message,
        named_sequences: log.pending_sequences.iter().copied().filter(may_be_named).collect(),
        pending_sequences: log.pending_sequences,
        key_change_sequence: log.key_change_sequence,
        replacement_sequence: log.key_change_sequence,
        confirmation_id: log.confirmation_id,
        ..SentLog::default()
    }
}

fn convert_received_log(log: ReceivedLogV2) -> ReceivedLog {
    let convert_range = |RangeV2 { first_sequence, last_message, id_checksum, gap, .. }| {
        let previous = gap.map(|gap| gap.last_message);
        ReceivedRange {
            first_sequence,
            last_message,
            id_checksum,
            previous,
            gap,
            is_withdrawal: false,
            ignored_sequence: 0,
        }
    };
    let ranges = log.ranges.into_iter().map(convert_range).collect();
    ReceivedLog::from_ranges(ranges, log.ignored_sequence, log.untracked_sequence, log.generation)
}

/// Returns the ids of the numbered messages, by stream and sequence number.
fn migrate_history(
    transaction: &mut dyn Transaction,
    conversation_ids: impl Iterator<Item = ConversationId>,
) -> Result<BTreeMap<(StreamId, u32), MessageId>, StoreError> {
    // Version 1 messages had a stream of their own.
    let first_streams =
        BTreeMap::from_iter(conversation_ids.map(|id| (StreamId::new(id, None), StreamId::new(id, Some(0)))));
    let records = HISTORY_V2.list(transaction)?;
    let mut ids = BTreeMap::new();
    for ((_, id), record) in &records {
        ids.extend(record.order.and_then(|(stream_id, number)| Some(((stream_id, number.try_into().ok()?), *id))));
    }
    for (key @ (_, id), HistoryV2 { contact_id, mailbox, timestamp, order }) in records {
        let convert_order = |(stream_id, number): (StreamId, u64)| {
            let sequence = number.try_into().unwrap_or(0);
            let previous = ids.range((stream_id, 0)..(stream_id, sequence)).next_back();
            SenderOrder {
                stream_id: first_streams.get(&stream_id).copied().unwrap_or(stream_id),
                message: MessageReference { sequence, id },
                previous_id: previous.map(|(_, id)| *id),
                written_at: timestamp,
                follows_fork: false,
                monotonic_time: None,
            }
        };
        HISTORY.put(
            transaction,
            &key,
            &HistoryRecord { contact_id, mailbox, timestamp, order: order.map(convert_order) },
        )?;
    }
    Ok(ids)
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::hash::encode_value;
    use gullwing_protocol::message::ConversationHeader;

    use super::*;
    use crate::history::{DeliveryState, sort_messages};
    use crate::mailboxes::MailboxId;
    use crate::migration::{HISTORY_V1, HistoryV1, RECORD_VERSION, migrate_records};
    use crate::store::{AccessMode, MemoryStore, Store as _};

    const ID: ConversationId = ConversationId { contact_id: ContactId([1; 32]), first_mailbox: MailboxId([2; 32]) };

    fn build_reference(sequence: u8) -> MessageReference {
        MessageReference { sequence: sequence.into(), id: MessageId([1 << sequence; 16]) }
    }

    fn compute_checksum(sequences: impl Iterator<Item = u8>) -> u64 {
        sequences.fold(0, |checksum, sequence| checksum ^ build_reference(sequence).id.get_checksum_term())
    }

    #[test]
    fn a_version_2_log_is_ordered_and_split_like_a_new_one() -> Result<(), StoreError> {
        let store = MemoryStore::default();
        let transaction = &mut *store.begin_transaction(AccessMode::Write)?;
        RECORD_VERSION.put(transaction, &(), &2)?;
        let (last_message, id_checksum) = (build_reference(3), compute_checksum(1..=3));
        let range = RangeV2 { first_sequence: 1, last_message, id_checksum, gap: None, is_superseded: false };
        let received = ReceivedLogV2 { ranges: vec![range], ignored_sequence: 0, untracked_sequence: 0, generation: 0 };
        let sent = SentLogV2 {
            highest_sequence: 2,
            last_message: None,
            pending_sequences: [1].into(),
            key_change_sequence: 0,
            confirmation_id: None,
        };
        CONVERSATIONS_V2.put(transaction, &ID, &(ID, sent, received))?;
        for sequence in [3, 1, 0, 2] {
            let order = match sequence {
                0 => (StreamId::new(ID, None), 1 << 40),
                _ => (StreamId::new(ID, Some(0)), sequence.into()),
            };
            let record = HistoryV2 {
                contact_id: ID.contact_id,
                mailbox: String::new(),
                timestamp: Timestamp(0),
                order: Some(order),
            };
            HISTORY_V2.put(transaction, &(MessageDirection::Incoming, build_reference(sequence).id), &record)?;
        }
        transaction.put_record("event_log", &encode_value(&1u64), &encode_value(&(0u8, last_message.id, [0u8; 16])))?;
        migrate_records(transaction, &Calendar::new(Timestamp(0), 86_400_000))?;

        assert_eq!(*transaction.list_records("event_log", 1)?[0].1, encode_value(&(0u8, last_message.id)));
        let mut records = HISTORY.list(transaction)?;
        sort_messages(&mut records, |(_, record)| record.order);
        assert!(records.iter().map(|((_, id), _)| *id).eq((0..=3).map(|sequence| build_reference(sequence).id)));
        let mut conversation = Conversation::load(transaction, ID)?;
        assert_eq!(conversation.sent.get_saved_sequence(), 2);
        let header = ConversationHeader { sequence: 2, previous: Some(build_reference(1)), ..Default::default() };
        conversation.insert_received_message(
            transaction,
            build_reference(7).id,
            &header,
            Timestamp(0),
            Timestamp(0),
        )?;
        let ranges = conversation.list_acknowledged_ranges(transaction, &[], &[])?.0.into_iter();
        assert_eq!(
            Vec::from_iter(ranges.take(3).map(|range| (range.first_sequence, range.last_sequence, range.id_checksum))),
            [(1, 1, compute_checksum(1..=1)), (2, 2, compute_checksum(7..=7)), (2, 3, compute_checksum(2..=3))]
        );
        Ok(())
    }

    #[test]
    fn a_repeat_supplies_the_id_that_a_version_2_log_lacks() -> Result<(), StoreError> {
        let store = MemoryStore::default();
        let transaction = &mut *store.begin_transaction(AccessMode::Write)?;
        RECEIVED_MESSAGES.put(transaction, &(ID, 1), &vec![ReceivedMessage { id: None, previous: None }])?;
        let mut conversation = Conversation::load(transaction, ID)?;
        assert!(!conversation.has_received_message(transaction, build_reference(1))?);
        let header = ConversationHeader { sequence: 1, ..Default::default() };
        conversation.insert_received_message(
            transaction,
            build_reference(1).id,
            &header,
            Timestamp(0),
            Timestamp(0),
        )?;
        assert_eq!(
            conversation.list_acknowledged_ranges(transaction, &[], &[])?.0[0].id_checksum,
            compute_checksum(1..=1)
        );
        Ok(())
    }

    #[test]
    fn a_message_that_version_1_saved_does_not_expire() -> Result<(), StoreError> {
        let (store, id) = (MemoryStore::default(), build_reference(1).id);
        let transaction = &mut *store.begin_transaction(AccessMode::Write)?;
        let record =
            HistoryV1 { contact_id: ID.contact_id, mailbox: String::new(), timestamp: Timestamp(0), body: Vec::new() };
        HISTORY_V1.put(transaction, &(MessageDirection::Outgoing, id), &record)?;
        migrate_records(transaction, &Calendar::new(Timestamp(0), 86_400_000))?;
        let state = OUTGOING_STATES.get(transaction, &id)?.map(|state| state.get_delivery_state(Epoch(100)));
        assert_eq!(state, Some(DeliveryState::Unconfirmed));
        Ok(())
    }
}
