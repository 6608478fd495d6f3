//! Writes the numberings as the streams [`StreamId::LEGACY`], with the state of each sent message and the outbox.

use gullwing_protocol::message::{MessageId, StreamId};
use gullwing_protocol::time::Timestamp;

use super::contacts::{Target, Targets};
use super::released::{self, Log, LogId, OutgoingState, ReleasedStore};
use crate::conversations::{Confirmation, ConversationLog, Position, Save, SentLog, SentMessage, StreamKey};
use crate::messaging::lifecycle::record_peer_change;
use crate::messaging::outbox::{ClockReadings, ControlPurpose, OutboxRecord, Payload, SealRecord, queue_control};
use crate::messaging::reports::set_unsearched_epoch;
use crate::messaging::submission::index_submissions;
use crate::model::ids::{ConversationId, MailboxId};
use crate::model::message::MessageDirection;
use crate::model::peer_state::PeerVersion;
use crate::model::stream::{Absence, ReceivedRange, ReceivedStream, SentEntry, SentStream, StreamUpdate};
use crate::routing::Router;
use crate::store::{StoreError, Table, Transaction};

const LAST_COMPLETE_POLL: Table<(), Timestamp> = Table::local("last_complete_poll");

/// Earlier releases repeated a message at most this often, and never after its confirmation.
const MAX_AUTOMATIC_RESEND_COUNT: u8 = 3;
/// They reported at most this many messages of one gap.
const MAX_GAP_LENGTH: u32 = 255;

pub(super) fn write_streams(
    router: &Router,
    transaction: &mut dyn Transaction,
    released: &ReleasedStore,
    targets: &Targets<'_>,
) -> Result<(), StoreError> {
    let empty_log = Log::default();
    // The log of new messages is written last, so that the next stream continues it.
    for (endpoint, conversation_id) in targets.values().flat_map(|target| target.endpoints.iter().rev()) {
        let mut conversation = ConversationLog::load(transaction, *conversation_id)?;
        for id in endpoint.merged_log_ids.iter().chain([&endpoint.log_id]) {
            let log = released.logs.get(id).unwrap_or(&empty_log);
            conversation.sent.push(write_sent_stream(transaction, released, *id, log)?);
            write_received_stream(transaction, &mut conversation, log)?;
        }
        conversation.save(transaction)?;
    }
    for ((direction, id), record) in &released.history {
        if *direction == MessageDirection::Outgoing
            && let Some((target, state)) = targets.get(&record.contact_id).zip(released.outgoing_states.get(id))
        {
            let message = build_sent_message(released, target, *id, state);
            message.save(transaction, *id)?;
            if released.unreported_saves.contains(id) {
                record_peer_change(transaction, message.conversation_id)?;
            }
        }
    }
    for record in &released.outbox {
        let log_id = record.position.log_id;
        if let Some(conversation_id) = targets.get(&log_id.contact_id).and_then(|target| target.find_by_log(log_id)) {
            write_outbox_record(router, transaction, released, conversation_id, record)?;
        }
    }
    if let Some(time) = LAST_COMPLETE_POLL.get(transaction, &())? {
        set_unsearched_epoch(transaction, router.genesis().parameters.calendar.get_epoch(time))?;
    }
    index_submissions(transaction)
}

fn get_stream_key(id: LogId) -> StreamKey {
    StreamKey::new(id.into(), StreamId::LEGACY)
}

fn write_sent_stream(
    transaction: &mut dyn Transaction,
    released: &ReleasedStore,
    log_id: LogId,
    log: &Log,
) -> Result<SentLog, StoreError> {
    let mut sent = SentLog { key: get_stream_key(log_id), stream: SentStream::new(StreamId::LEGACY, None) };
    sent.stream.length = log.highest_sequence;
    for (&sequence, &released::SentEntry { id, cumulative_checksum, confirmed_from }) in &log.sent_entries {
        sent.put_entry(transaction, sequence, SentEntry { id, cumulative_checksum })?;
        let has_this_number = |state: &&OutgoingState| {
            state.position.is_some_and(|position| position.log_id == log_id && position.sequence == sequence)
        };
        // The owner of a replaced link must not be told of the messages to its predecessor.
        if let Some(state) = released.outgoing_states.get(&id).filter(has_this_number)
            && let Some((epoch, _)) = state.last_save.as_ref().filter(|_| sequence > log.replacement_sequence)
        {
            sent.stream.record_save(sequence, *epoch, false);
            let has_former_recipient = sequence <= log.key_change_sequence && !released.unreported_saves.contains(&id);
            if has_former_recipient || state.automatic_resend_count >= MAX_AUTOMATIC_RESEND_COUNT {
                sent.stream.forbid_repeat(sequence);
            }
        }
        if confirmed_from.is_some() {
            sent.stream.record_confirmation(sequence..=sequence);
        }
    }
    log.revoked_sequences.iter().for_each(|sequence| sent.stream.revoke_confirmation(*sequence));
    Ok(sent)
}

fn write_received_stream(
    transaction: &mut dyn Transaction,
    conversation: &mut ConversationLog,
    log: &Log,
) -> Result<(), StoreError> {
    if log.received_ranges.is_empty() && log.ignored_sequence == 0 {
        return Ok(());
    }
    let conversation_id = conversation.id;
    let received = conversation.open_received_log(transaction, None, StreamId::LEGACY, Some(0))?;
    for &(message, previous) in &log.received_messages {
        received.put_predecessor(transaction, message, previous)?;
    }
    received.edit_stream(transaction, conversation_id, |_, stream| {
        add_received_ranges(stream, log);
        Ok(())
    })
}

fn add_received_ranges(stream: &mut ReceivedStream, log: &Log) {
    let mut ranges = Vec::from_iter(&log.received_ranges);
    ranges.sort_by_key(|range| range.last_message);
    stream.apply_update(&StreamUpdate::Ignored(log.ignored_sequence));
    stream.apply_update(&StreamUpdate::Withdrawn(1..=log.untracked_sequence));
    for &&released::ReceivedRange { first_sequence, last_message, id_checksum, previous, is_withdrawal, .. } in &ranges
    {
        // A restored sender has skipped the numbers between a message and its predecessor.
        let skipped_sequence = previous.map_or(0, |previous| previous.sequence).saturating_add(1);
        stream.apply_update(&StreamUpdate::Withdrawn(skipped_sequence..=first_sequence.saturating_sub(1)));
        match is_withdrawal {
            true => stream.apply_update(&StreamUpdate::Withdrawn(first_sequence..=last_message.sequence)),
            false => stream.insert_range(ReceivedRange { first_sequence, last_message, previous, id_checksum }),
        }
    }
    for range in ranges {
        // A gap counts once its sender has stated that its messages are saved.
        let Some(gap) = range.gap.filter(|gap| gap.deadline < gap.expiry || gap.reported_from.is_some()) else {
            continue;
        };
        let (last_message, is_reported) = (gap.last_message, gap.reported_from.is_some());
        let excluded_sequence = last_message.sequence.saturating_sub(MAX_GAP_LENGTH).max(range.ignored_sequence);
        let has_arrived = log.received_messages.iter().any(|(message, _)| *message == last_message);
        stream.apply_update(&StreamUpdate::Saved {
            ranges: vec![excluded_sequence.saturating_add(1)..=last_message.sequence],
            named_message: Some(last_message)
                .filter(|message| !has_arrived && message.sequence > log.untracked_sequence),
            absence: Absence { deadline: gap.deadline, expiry: gap.expiry, is_searched: gap.is_searched, is_reported },
        });
    }
}

fn build_sent_message(
    released: &ReleasedStore,
    target: &Target<'_>,
    id: MessageId,
    state: &OutgoingState,
) -> SentMessage {
    let conversation_id = state.position.and_then(|position| target.find_by_log(position.log_id));
    let conversation_id = conversation_id.or_else(|| target.find_by_mailbox(state.mailbox_id?));
    let peer_version = match released.former_mailbox_saves.contains(&id) {
        // Only that it differs from the current version matters.
        true => released
            .unreported_saves
            .contains(&id)
            .then_some(PeerVersion { mailbox_id: MailboxId([0; 32]), generation: 1 }),
        false => Some(target.peer_version),
    };
    let confirmation = match (state.is_confirmed, released.confirmations.get(&id).copied()) {
        (true, sequence) => Confirmation::Confirmed {
            acknowledged_sequence: sequence.or(state.position.map(|position| position.sequence)).unwrap_or(0),
        },
        (false, Some(acknowledged_sequence)) => Confirmation::Lost { acknowledged_sequence },
        (false, None) => Confirmation::Unconfirmed,
    };
    SentMessage {
        conversation_id: conversation_id.unwrap_or(target.get_reply_conversation()),
        // From another conversation than its own, a repeat would show that two identities have one owner.
        seed: state.seed.filter(|_| conversation_id.is_some()),
        position: state.position.map(|released::Position { log_id, sequence, previous }| Position {
            stream_key: get_stream_key(log_id),
            stream_id: StreamId::LEGACY,
            sequence,
            previous,
        }),
        list: state.list.clone(),
        requests_confirmation: state.requests_confirmation,
        awaits_confirmation: released.awaited_confirmations.contains(&id),
        last_save: state.last_save.clone().map(|(epoch, relays)| Save { epoch, relays, peer_version }),
        confirmation,
    }
}

/// Notices of moves have become announcements. Those of withdrawals are needless, because no header states a withdrawn
/// message as saved.
fn write_outbox_record(
    router: &Router,
    transaction: &mut dyn Transaction,
    released: &ReleasedStore,
    conversation_id: ConversationId,
    &released::OutboxRecord { seed, position, due_at, payload }: &released::OutboxRecord,
) -> Result<(), StoreError> {
    let id = seed.derive_id();
    let is_confirmation = released.logs.get(&position.log_id).is_some_and(|log| log.confirmation_ids.contains(&id));
    let payload = match payload {
        released::Payload::Content(_) if due_at.is_some() => Payload::Repeat {
            requests_confirmation: released.outgoing_states.get(&id).is_some_and(|state| state.requests_confirmation),
        },
        released::Payload::Content(readings) => Payload::Content {
            written_at: readings.map(|(device_time, certified_time)| ClockReadings { device_time, certified_time }),
        },
        released::Payload::Control { .. } if is_confirmation => {
            let mut log = ConversationLog::load(transaction, conversation_id)?;
            queue_control(router, transaction, &mut log, ControlPurpose::default(), true)?;
            return log.save(transaction);
        }
        _ => return Ok(()),
    };
    let pending_reason = released.pending_reasons.get(&id).cloned();
    // An earlier release may have sealed it, so its number is never used again.
    let seal = Some(SealRecord { payload, route_hash: None });
    OutboxRecord { due_at, pending_reason, seal, ..OutboxRecord::new(seed, conversation_id, payload) }.save(transaction)
}
