//! The effects of a received header on the streams of its conversation.

use gullwing_protocol::message::{
    ConversationHeader, MessageKind, MessagePart, MessageReference, StreamAcknowledgement, StreamId,
};
use gullwing_protocol::time::Epoch;
use itertools::Itertools as _;

use super::attribution::is_open_claimant;
use super::confirmations::queue_confirmation;
use super::file_sending::{list_descriptors_of_last_chunks, repeat_erased_chunks};
use super::members::record_rollback;
use super::outbox::{OutboxRecord, Payload, fork_stream};
use super::release::find_withheld_id;
use super::repeats::{compute_repeat_window, queue_repeats};
use super::reports::queue_report;
use super::sent_messages::build_delivery_event;
use super::submission::delete_sent_messages;
use crate::conversations::{
    Confirmation, ConversationLog, ReceivedLog, SentLog, SentMessage, ignore_detached_messages,
};
use crate::history;
use crate::model::attribution::{AttributedEnvelope, Attribution};
use crate::model::event::Event;
use crate::model::group::Rollback;
use crate::model::message::MessageDirection;
use crate::model::order::MAX_CLOCK_ERROR;
use crate::model::stream::{Absence, Conclusions, RepeatWindow, StreamUpdate};
use crate::routing::Router;
use crate::store::{StoreError, Transaction};
use crate::unlisted::{self, BodySource, UnlistedMessage};

/// Applies the header of `received`, and adds the events of sent messages to `events`. Returns whether two copies of
/// one store have used the numbers of its stream, so that they do not order its messages.
pub(crate) fn apply_header(
    router: &Router,
    transaction: &mut dyn Transaction,
    received: &AttributedEnvelope<'_>,
    events: &mut Vec<Event>,
) -> Result<bool, StoreError> {
    let header = &received.envelope.part.header;
    let Some(id) = received.conversation_id else {
        if received.attribution == Attribution::Blocked {
            ignore_detached_messages(
                transaction,
                received.identity_id,
                header.stream_id,
                get_highest_sequence(header),
            )?;
        }
        return Ok(false);
    };
    let mut log = ConversationLog::load(transaction, id)?;
    let is_verified = received.attribution.is_verified();
    if !is_verified && !log.has_room_for_stream(header.stream_id) {
        return Ok(false);
    }
    // A claimant's earlier messages are in the conversation that it claims, so this one would miss them.
    let is_trusted = is_verified && !is_open_claimant(transaction, received)?;
    let is_forked = record_own_stream(router, transaction, &mut log, received, is_trusted)?;
    if is_verified {
        let is_whole = received.is_complete || !received.envelope.part.kind.is_content();
        if header.requests_confirmation && is_whole {
            queue_confirmation(router, transaction, &mut log, header.group_id)?;
        }
        apply_acknowledgements(router, transaction, &mut log, received, events)?;
    }
    log.save(transaction).map(|()| is_forked)
}

/// Returns the absence of a message that was saved before one of `epoch` that arrives now.
pub(crate) fn build_absence(router: &Router, epoch: Epoch) -> Absence {
    let calendar = &router.genesis().parameters.calendar;
    Absence::new(router.now().min(calendar.get_put_cutoff(epoch)), calendar.get_expiry(epoch))
}

/// Records that the chunk of which `received` is a part was refused. The user is told of its file instead.
pub(super) fn record_refused_chunk(
    router: &Router,
    transaction: &mut dyn Transaction,
    received: &AttributedEnvelope<'_>,
) -> Result<(), StoreError> {
    let part = &received.envelope.part;
    let is_numbered = received.attribution.is_verified() && part.header.sequence > 0;
    let Some(id) = received.conversation_id.filter(|_| is_numbered) else { return Ok(()) };
    let mut log = ConversationLog::load(transaction, id)?;
    let stream = log.open_received_log(transaction, Some(received.identity_id), part.header.stream_id, None)?;
    let message = MessageReference { sequence: part.header.sequence, id: part.seed.derive_id() };
    stream.record_incomplete_message(transaction, message, None, build_absence(router, received.epoch))?;
    stream.flush_updates(transaction, id)?;
    log.save(transaction)
}

fn get_highest_sequence(header: &ConversationHeader) -> u32 {
    header.saved_ranges.iter().map(|range| *range.end()).fold(header.sequence, u32::max)
}

/// Records what the header says about its sender's streams. If it is not `is_verified`, only its message counts.
fn record_own_stream(
    router: &Router,
    transaction: &mut dyn Transaction,
    log: &mut ConversationLog,
    received: &AttributedEnvelope<'_>,
    is_verified: bool,
) -> Result<bool, StoreError> {
    let (id, part, absence) = (log.id, &received.envelope.part, build_absence(router, received.epoch));
    let &ConversationHeader { stream_id, sequence, previous, .. } = &part.header;
    let (identity_id, generation) = (Some(received.identity_id), received.envelope.certificate.generation());
    if is_verified {
        part.header.predecessor.into_iter().for_each(|end| log.record_stream_end(generation, end));
        for query in part.header.queries.iter().rev() {
            let stream = log.open_received_log(transaction, identity_id, query.stream_id, None)?;
            let ranges = [query.first_sequence..=query.last_message.sequence];
            stream.record_saved_messages(transaction, &ranges, Some(query.last_message), absence)?;
            stream.answer_query(transaction, id, query.last_message)?;
        }
    }
    let generation = (received.attribution != Attribution::Forgeable).then_some(generation);
    let stream = log.open_received_log(transaction, identity_id, stream_id, generation)?;
    let (message, mut is_forked) = (MessageReference { sequence, id: part.seed.derive_id() }, false);
    let previous = previous.filter(|previous| sequence == 0 || previous.sequence < sequence);
    if received.attribution == Attribution::Blocked {
        stream.push_update(StreamUpdate::Ignored(get_highest_sequence(&part.header)));
    } else if sequence > 0 && received.is_complete && part.kind.is_content() {
        let withheld_id = find_withheld_id(transaction, received)?;
        let neighbours = stream.insert_message(transaction, message, previous, withheld_id)?;
        if is_verified && part.kind == MessageKind::FILE && withheld_id.is_some() {
            stream.record_incomplete_message(transaction, message, withheld_id, absence)?;
        }
        if !stream.is_forked() && shows_fork(router, transaction, part, neighbours)? {
            let ids = Vec::from_iter(stream.record_fork(transaction)?.into_iter().map(|message| message.id));
            history::order_by_time(transaction, &ids)?;
        }
        stream.reapply_statement(transaction, id)?;
        is_forked = stream.is_forked();
    }
    if is_verified {
        record_legacy_withdrawals(stream, received, previous);
        stream.record_saved_messages(transaction, &part.header.saved_ranges, previous, absence)?;
    }
    stream.flush_updates(transaction, id).map(|()| is_forked)
}

/// Returns whether one store cannot have sent both `part` and the messages that are nearest to it in its stream.
fn shows_fork(
    router: &Router,
    transaction: &mut dyn Transaction,
    MessagePart { header, sent_at, .. }: &MessagePart,
    [lower, upper]: [Option<MessageReference>; 2],
) -> Result<bool, StoreError> {
    for other in lower.into_iter().chain(upper) {
        let contradicts_previous =
            |previous: MessageReference| previous.sequence == other.sequence && previous != other;
        if other.sequence == header.sequence || header.previous.is_some_and(contradicts_previous) {
            return Ok(true);
        }
        // The formats 1 to 3 did not keep their timestamps in order.
        if header.stream_id != StreamId::LEGACY
            && header.previous != Some(other)
            && let Some(record) = history::get_record(transaction, (MessageDirection::Incoming, other.id))?
            && let Some(origin) = record.origin
        {
            let (lower_time, arrival_time, upper_time) = match other.sequence < header.sequence {
                true => (record.timestamp, origin.order.written_at, *sent_at),
                false => (*sent_at, router.now(), record.timestamp),
            };
            if upper_time < lower_time && lower_time <= arrival_time + MAX_CLOCK_ERROR {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// The formats 2 and 3 stated unused numbers as saved, and excluded them by a notice or by skipping them.
fn record_legacy_withdrawals(
    stream: &mut ReceivedLog,
    received: &AttributedEnvelope<'_>,
    previous: Option<MessageReference>,
) {
    let (header, is_content) = (&received.envelope.part.header, received.envelope.part.kind.is_content());
    if header.stream_id == StreamId::LEGACY && header.sequence > 0 {
        let sequences = previous.map_or(0, |previous| previous.sequence) + 1..=header.sequence - u32::from(is_content);
        if !sequences.is_empty() {
            stream.push_update(StreamUpdate::Withdrawn(sequences));
        }
    }
}

/// Confirms and repeats the sent messages that the header concerns.
fn apply_acknowledgements(
    router: &Router,
    transaction: &mut dyn Transaction,
    log: &mut ConversationLog,
    received: &AttributedEnvelope<'_>,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let (part, calendar) = (&received.envelope.part, &router.genesis().parameters.calendar);
    let sealed_after = part.sent_at.min(router.now()).max(calendar.get_put_opening(received.epoch));
    let (stream_count, mut is_copy) = (log.sent.len(), false);
    for (index, sent) in log.sent.iter_mut().enumerate() {
        let (stream_id, key, is_current) = (sent.stream.id, sent.key, index + 1 == stream_count);
        let omitted_sequence = if part.header.has_all_streams { 0 } else { u32::MAX };
        let default = StreamAcknowledgement { stream_id, omitted_sequence, ranges: vec![], missing_ranges: vec![] };
        let acknowledgement =
            part.header.acknowledgements.iter().find(|other| other.stream_id == stream_id).unwrap_or(&default);
        let retained_epoch = calendar.get_oldest_retained_epoch(sealed_after);
        let window = RepeatWindow { retained_epoch, ..compute_repeat_window(router, transaction, sent)? };
        let get_entry = |sequence| SentLog::get_entry(key, transaction, sequence);
        let mut conclusions = sent.stream.apply_acknowledgement(acknowledgement, window, get_entry)?;
        let is_missing = |sequence: &u32| acknowledgement.missing_ranges.iter().any(|range| range.contains(sequence));
        if !acknowledgement.missing_ranges.is_empty() {
            // The descriptor's repeat of this epoch may have preceded the last chunk, and so has shown no erasure.
            let sequences = list_descriptors_of_last_chunks(transaction, sent, &conclusions.confirmed_sequences)?;
            conclusions.repeated_sequences.extend(sequences.into_iter().filter(is_missing));
        }
        is_copy |= is_current && conclusions.has_foreign_range;
        record_confirmations(router, transaction, sent, &conclusions, events)?;
        // An instruction is deleted at its confirmation, so a peer that has lost one needs the state instead.
        let mut deleted_sequences = Vec::new();
        for &sequence in &conclusions.lost_sequences {
            deleted_sequences.extend(sent.load_message(transaction, sequence)?.is_none().then_some(sequence));
        }
        if !deleted_sequences.is_empty() && record_rollback(router, transaction, log.id, Rollback::Peer)? {
            deleted_sequences.into_iter().for_each(|sequence| sent.stream.revoke_confirmation(sequence));
        }
        // The confirmation of a repeat lists the ranges that this header has omitted.
        let requests_confirmation = acknowledgement.omitted_sequence > 0;
        queue_repeats(router, transaction, (log.id, sent), &conclusions.repeated_sequences, requests_confirmation)?;
        for sequence in conclusions.repeated_sequences {
            if is_missing(&sequence)
                && let Some((id, _)) = sent.load_message(transaction, sequence)?
            {
                repeat_erased_chunks(router, transaction, id)?;
            }
        }
    }
    if is_copy {
        fork_stream(router, transaction, log)?;
        record_rollback(router, transaction, log.id, Rollback::Local)?;
        if !log.list_queries(transaction)?.is_empty() {
            queue_report(router, transaction, log, true)?;
        }
    }
    Ok(())
}

fn record_confirmations(
    router: &Router,
    transaction: &mut dyn Transaction,
    sent: &mut SentLog,
    conclusions: &Conclusions,
    events: &mut Vec<Event>,
) -> Result<(), StoreError> {
    let (acknowledged_sequence, mut entry_ids) = (conclusions.highest_sequence, Vec::new());
    for &sequence in &conclusions.confirmed_sequences {
        let Some((id, message)) = sent.load_message(transaction, sequence)? else { continue };
        match message.confirmation {
            Confirmation::Confirmed { .. } => continue,
            Confirmation::Lost { acknowledged_sequence: later } if acknowledged_sequence < later => {
                sent.stream.revoke_confirmation(sequence);
                continue;
            }
            _ => {}
        }
        let confirmation = Confirmation::Confirmed { acknowledged_sequence };
        SentMessage { confirmation, awaits_confirmation: false, ..message }.save(transaction, id)?;
        if let Some(record @ OutboxRecord { payload: Payload::Repeat { .. }, .. }) =
            OutboxRecord::load(transaction, id)?
        {
            record.delete(transaction)?;
        }
        match UnlistedMessage::load(transaction, id)? {
            // A running attempt still needs a message that is in the outbox.
            Some(UnlistedMessage { source: BodySource::Instruction(_), .. })
                if OutboxRecord::load(transaction, id)?.is_none() =>
            {
                delete_sent_messages(router, transaction, &[id])?;
            }
            _ => entry_ids.push(unlisted::find_entry_id(transaction, id)?),
        }
    }
    for &sequence in &conclusions.lost_sequences {
        if let Some((id, message)) = sent.load_message(transaction, sequence)?
            && let Confirmation::Confirmed { acknowledged_sequence: earlier } = message.confirmation
            && earlier < acknowledged_sequence
            && message.seed.is_some()
            && message.position.is_some_and(|position| (position.stream_key, position.sequence) == (sent.key, sequence))
        {
            sent.stream.revoke_confirmation(sequence);
            SentMessage { confirmation: Confirmation::Lost { acknowledged_sequence }, ..message }
                .save(transaction, id)?;
            entry_ids.push(unlisted::find_entry_id(transaction, id)?);
        }
    }
    for id in entry_ids.into_iter().unique() {
        events.extend(build_delivery_event(router, transaction, id)?);
    }
    Ok(())
}
