//! One attempt to save a message of the outbox: its header, its seal and the record of its save.

use std::time::Duration;

use futures::future::join_all;
use gullwing_protocol::envelope::{SealError, SealInput, SenderKey, get_predecessor_capacity, seal_envelope};
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::genesis::Coding;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::key_chain::{AdvertisedKey, KeyChain};
use gullwing_protocol::mailbox::MailboxKeys;
use gullwing_protocol::message::{
    ConversationHeader, MessageId, MessageKind, MessagePart, encode_predecessors, split_message,
};
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::SpendableToken;
use itertools::Itertools as _;
use parking_lot::Mutex;

use super::submission::find_sent_message;
use super::{
    ClockReadings, OUTBOX, OutboxRecord, Payload, SendReport, SendStatus, dequeue_message, queue_confirmation,
    read_saved_report, withdraw_message,
};
use crate::contacts::{CONTACTS, ContactRecord, Endpoint};
use crate::conversation::{Conversation, Position, SentLog};
use crate::delivery_reports::{AWAITED_CONFIRMATIONS, FORMER_MAILBOX_SAVES};
use crate::event_log::append_events;
use crate::history::{BODIES, HISTORY, MessageDirection, OUTGOING_STATES};
use crate::mailboxes::{MAILBOX_SECRETS, MailboxId, complete_retirements};
use crate::send::{OutgoingMessage, Saved, SendError};
use crate::store::{StoreError, Transaction};
use crate::tokens::TokenError;
use crate::{Client, ClientError, Event};

/// A smaller correction of a timestamp is the time between two readings of one clock.
const MIN_TIMESTAMP_CORRECTION: Duration = Duration::from_secs(1);

/// The acknowledged ranges that a notice's list of predecessors does not displace.
const NOTICE_RANGE_COUNT: usize = 30;

/// A message with the keys and acknowledgements that its conversation has now.
struct PreparedMessage {
    id: MessageId,
    parts: Vec<MessagePart>,
    position: Position,
    sent_log: SentLog,
    written_at: Option<ClockReadings>,
    contact: ContactRecord,
    /// The contact's mailbox, or the claimant of a [`Payload::Answer`].
    recipient: MailboxKeys,
    endpoint: Endpoint,
    sender: SenderKey,
    previous_sender: Option<SenderKey>,
    /// The mailboxes before that one whose moves the contact has not acknowledged, the latest first.
    earlier_senders: Vec<SenderKey>,
    /// Absent if the sender is erased, and only proves a move.
    key_chain: Option<KeyChain>,
}

impl PreparedMessage {
    /// Returns whether the proof of a move may have displaced the acknowledgements from every envelope.
    fn may_lack_acknowledgements(&self, coding: Coding) -> bool {
        let has_ranges = |part: &MessagePart| part.header.iter().any(|header| !header.acknowledged_ranges.is_empty());
        self.endpoint.acknowledged_index < self.endpoint.count_moves()
            && self.parts.iter().all(|part| has_ranges(part) && !has_room_for_proof(part, coding))
    }

    /// Covers `epoch`, because a control message of an earlier epoch can expire before this message does.
    fn compute_acknowledgement_hash(&self, epoch: Epoch) -> [u8; 32] {
        let ranges =
            self.parts[0].header.as_ref().map(|header| (&header.acknowledged_ranges, &header.acknowledged_prefixes));
        compute_hash("gullwing/v3/saved-acknowledgements", &(epoch, self.sender.sender, self.recipient, ranges))
    }

    fn is_queued(&self, transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
        let message = find_queued_message(transaction, self.id)?;
        Ok(message.is_some_and(|(record, contact)| {
            contact.link.keys == self.contact.link.keys && record.position.previous == self.position.previous
        }))
    }
}

fn has_room_for_proof(part: &MessagePart, coding: Coding) -> bool {
    part.body.len() + MailboxKeys::LENGTH <= coding.body_capacity()
}

/// Returns the message `id` and its recipient, if it is still to be sent. An automatic repeat is not, once it is
/// confirmed or its contact has other keys, which may be a thief's.
fn find_queued_message(
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Option<(OutboxRecord, ContactRecord)>, StoreError> {
    let Some(record) = OUTBOX.get(transaction, &id)? else { return Ok(None) };
    if matches!(record.payload, Payload::Content { .. }) && record.due_at.is_some() {
        let conversation = Conversation::load(transaction, record.position.conversation_id)?;
        if conversation.sent.precedes_key_change(record.position.sequence)
            || OUTGOING_STATES.get(transaction, &id)?.is_some_and(|state| state.is_confirmed)
        {
            return Ok(None);
        }
    }
    let Some(contact) = CONTACTS.get(transaction, &record.contact_id())? else { return Ok(None) };
    let (sender, recipient) = match record.payload {
        Payload::Control { sender, .. } => (sender, contact.link.keys),
        Payload::Answer { sender, claimant, .. } => (sender, claimant),
        _ => return Ok(Some((record, contact))),
    };
    // Without its key a notice would stay pending, and prevent the retirement of the mailbox that it leaves.
    let endpoint = contact.get_conversation_endpoint(record.position.conversation_id);
    let has_key = MAILBOX_SECRETS.contains(transaction, &sender)?
        || endpoint.find_sender_key(transaction, sender, &recipient)?.is_some();
    Ok(has_key.then_some((record, contact)))
}

/// Returns the result of the message `id`, which another call has saved or withdrawn, and removes an obsolete repeat.
fn conclude_message(
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Result<SendReport, ClientError>, StoreError> {
    if OUTBOX.contains(transaction, &id)? && find_queued_message(transaction, id)?.is_none() {
        withdraw_message(transaction, id)?;
    }
    Ok(match find_sent_message(transaction, id)? {
        Some((contact, _)) if contact.is_blocked => Err(ClientError::BlockedContact(contact.name)),
        _ => read_saved_report(transaction, id)?.ok_or(ClientError::UnknownMessage(id)),
    })
}

/// Returns the due notices that the recipient of the message `id` may need in order to identify its sender. An envelope
/// always has room for the proof of the latest move, but not for those of earlier ones.
fn list_required_notices(transaction: &mut dyn Transaction, id: MessageId) -> Result<Vec<MessageId>, StoreError> {
    let Some((record, contact)) = find_queued_message(transaction, id)? else { return Ok(Vec::new()) };
    let conversation_id = record.position.conversation_id;
    let endpoint = contact.get_conversation_endpoint(conversation_id);
    let earlier_counts = endpoint.acknowledged_index + 1..endpoint.count_moves();
    if earlier_counts.is_empty() || !matches!(record.payload, Payload::Content { .. }) {
        return Ok(Vec::new());
    }
    let notices = OUTBOX.list(transaction)?.into_iter().filter(|(_, other)| {
        other.due_at.is_none()
            && other.position.conversation_id == endpoint.conversation_id
            && matches!(other.payload, Payload::Control { move_count, .. } if earlier_counts.contains(&move_count.into()))
    });
    Ok(notices.map(|(id, _)| id).collect())
}

impl OutboxRecord {
    /// Returns the sender, the previous sender and the move count of the message's envelopes.
    fn select_senders(&self, endpoint: &Endpoint) -> (MailboxId, Option<MailboxId>, u8) {
        if let Payload::Control { sender, previous_sender, move_count } = self.payload {
            return (sender, previous_sender, move_count);
        }
        if let Payload::Answer { sender, previous_sender, move_count, .. } = self.payload {
            return (sender, Some(previous_sender), move_count);
        }
        // The recipient takes the predecessor of a message with a move count for the last one before that move.
        let (sender, previous_sender, move_count) = endpoint.get_senders(endpoint.count_moves());
        (sender, previous_sender, if self.position.sequence > endpoint.move_sequence { move_count } else { 0 })
    }

    fn get_clock_readings(&self) -> Option<ClockReadings> {
        if let Payload::Content { written_at } = self.payload { written_at } else { None }
    }
}

impl Client {
    /// Returns the notices to save before the message `id`, or none if that could leave it without tokens.
    pub(super) fn list_preceding_notices(&self, id: MessageId) -> Result<Vec<MessageId>, StoreError> {
        let notice_ids = self.store().read(|transaction| list_required_notices(transaction, id))?;
        if notice_ids.is_empty() {
            return Ok(notice_ids);
        }
        let body = self.store().read(|transaction| BODIES.get(transaction, &(MessageDirection::Outgoing, id)))?;
        let envelope_count =
            body.map_or(0, |body| body.len()).div_ceil(self.parameters().coding.body_capacity()).max(1);
        let has_tokens = self.wallet().get_token_count()? >= envelope_count + notice_ids.len();
        Ok(if has_tokens { notice_ids } else { Vec::new() })
    }

    /// Connects to the guards that [`Client::retry_outbox`] would use now. Sends nothing, and returns whether any connected.
    pub(crate) async fn connect_outbox_guards(&self) -> Result<bool, StoreError> {
        let halves = self.store().read(|transaction| {
            let records = OUTBOX.list(transaction)?.into_iter().filter(|(_, record)| record.due_at.is_none());
            // The attempt reports why a message cannot be prepared.
            let messages = records.filter_map(|(id, _)| self.prepare_message(transaction, id).ok()?);
            Ok::<_, StoreError>(Vec::from_iter(
                messages.map(|message| message.sender.guard_half).unique_by(|half| half.0),
            ))
        })?;
        let results = join_all(halves.into_iter().map(|half| self.router().connect_for_send(half, false))).await;
        Ok(results.iter().any(Result::is_ok))
    }

    /// Makes one attempt, and removes the message from the outbox if it is saved.
    pub(super) async fn attempt_message(
        &self,
        id: MessageId,
        record_progress: &(dyn Fn() + Sync),
    ) -> Result<SendReport, ClientError> {
        loop {
            let Some(message) = self.store().read(|transaction| self.prepare_message(transaction, id))? else {
                return self.store().write(|transaction| conclude_message(transaction, id))?;
            };
            let saved = match Box::pin(self.put_message(&message, record_progress)).await {
                Err(SendError::NotQueued) => continue,
                result => result?,
            };
            let epoch = saved.epoch;
            Box::pin(self.verify_epoch_opening(epoch)).await?;
            let report = SendReport::new(id, SendStatus::Saved, Some(saved));
            let events = self.store().write(|transaction| {
                if !message.is_queued(transaction)? {
                    return Ok(None);
                }
                self.record_save(transaction, &report, epoch)?;
                let is_control = message.parts[0].kind == MessageKind::Control;
                if is_control || message.may_lack_acknowledgements(self.parameters().coding) {
                    let mut conversation = Conversation::load(transaction, message.position.conversation_id)?;
                    let hash = Some(message.compute_acknowledgement_hash(epoch));
                    if is_control {
                        conversation.sent.acknowledgement_hash = hash;
                    } else if conversation.sent.acknowledgement_hash != hash {
                        queue_confirmation(self, transaction, &message.contact, &mut conversation)?;
                    }
                    conversation.save(transaction)?;
                }
                append_events(self, transaction, vec![Event::Saved(report.clone())]).map(Some)
            })?;
            if let Some(events) = events {
                // An event handler that suspends the client must end the refill too.
                self.start_token_refill();
                self.emit_events(events);
                return Ok(report);
            }
        }
    }

    /// Returns `None` if the message has left the outbox.
    fn prepare_message(
        &self,
        transaction: &mut dyn Transaction,
        id: MessageId,
    ) -> Result<Option<PreparedMessage>, ClientError> {
        let Some((record, contact)) = find_queued_message(transaction, id)? else { return Ok(None) };
        let endpoint = contact.get_conversation_endpoint(record.position.conversation_id);
        let senders @ (sender, previous_sender, move_count) = record.select_senders(&endpoint);
        let recipient =
            if let Payload::Answer { claimant, .. } = record.payload { claimant } else { contact.link.keys };
        let key_chain = MAILBOX_SECRETS.get(transaction, &sender)?.map(|secrets| secrets.key_chain);
        let Some(sender) = endpoint.find_sender_key(transaction, sender, &recipient)? else {
            return Err(ClientError::ContactWithoutMailbox(contact.name));
        };
        let previous_sender =
            previous_sender.map_or(Ok(None), |id| endpoint.find_sender_key(transaction, id, &recipient))?;
        let mut earlier_senders = Vec::new();
        // The recipient numbers the earlier moves from `move_count`, which saturates.
        let move_index = usize::from(move_count);
        if (2..u8::MAX).contains(&move_count)
            // The user may have selected another mailbox since a notice was queued.
            && move_index <= endpoint.count_moves()
            && endpoint.get_senders(move_index) == senders
        {
            for index in (endpoint.acknowledged_index..move_index - 1).rev() {
                match endpoint.find_sender_key(transaction, endpoint.mailboxes[index], &recipient)? {
                    Some(key) => earlier_senders.push(key),
                    None => break,
                }
            }
        }
        let mut conversation = Conversation::load(transaction, record.position.conversation_id)?;
        if let Payload::Withdrawal { .. } = record.payload {
            // Whoever reads this header has the notice, so its own number does not limit `saved_sequence`.
            conversation.sent.record_save(record.position);
        }
        if matches!(record.payload, Payload::Content { .. })
            && conversation.sent.precedes_key_change(record.position.sequence)
            && !contact.claimant_ids.is_empty()
        {
            return Err(ClientError::ConflictingContact(contact.name));
        }
        let state = OUTGOING_STATES.get(transaction, &id)?.unwrap_or_default();
        let related_ids = contact.list_related_conversations(transaction, conversation.id)?;
        let (acknowledged_ranges, acknowledged_prefixes) =
            conversation.list_acknowledged_ranges(transaction, &endpoint.mailboxes, &related_ids)?;
        let header = ConversationHeader {
            sequence: record.position.sequence,
            previous: record.position.previous,
            saved_sequence: conversation.sent.get_saved_sequence(),
            move_count,
            requests_confirmation: state.requests_confirmation,
            acknowledged_ranges,
            has_monotonic_time: false,
            is_latest_move: move_count > 0 && senders.0 == endpoint.get_mailbox(),
            unsaved_ranges: conversation.list_unsaved_ranges(
                transaction,
                record.position.sequence,
                |transaction, id| Ok(OUTBOX.get(transaction, &id)?.map(|record| record.position)),
            )?,
            requested_sequence: conversation.sent.requested_sequence,
            acknowledged_prefixes,
        };
        let key = (MessageDirection::Outgoing, id);
        let (kind, sent_at, body) = match HISTORY.get(transaction, &key)?.zip(BODIES.get(transaction, &key)?) {
            Some((entry, body)) => (MessageKind::Content, entry.timestamp, body),
            None => match record.payload {
                Payload::Withdrawal { id } => (MessageKind::Control, self.router().now(), id.0.to_vec()),
                Payload::Control { previous_sender: Some(_), .. } if conversation.sent.confirmation_id != Some(id) => {
                    let range_count = header.acknowledged_ranges.len().min(NOTICE_RANGE_COUNT);
                    let max_count =
                        get_predecessor_capacity(self.parameters().coding, earlier_senders.len(), range_count);
                    let last_sequence = header.previous.map_or(0, |previous| previous.sequence);
                    let prefixes = conversation.list_id_prefixes(transaction, id, last_sequence, max_count)?;
                    (MessageKind::Control, self.router().now(), encode_predecessors(&prefixes))
                }
                _ => (MessageKind::Control, self.router().now(), Vec::new()),
            },
        };
        let mut parts = split_message(record.seed, kind, sent_at, &body, self.parameters().coding)?;
        parts.iter_mut().for_each(|part| part.header = Some(header.clone()));
        // The timestamp of a notice orders its move, so it is corrected too.
        let written_at =
            if kind == MessageKind::Control { Some(self.read_clocks()) } else { record.get_clock_readings() };
        Ok(Some(PreparedMessage {
            id,
            parts,
            position: record.position,
            sent_log: conversation.sent,
            written_at,
            contact,
            recipient,
            endpoint,
            sender,
            previous_sender,
            earlier_senders,
            key_chain,
        }))
    }

    /// Pays with the identity's own tokens, or else with exactly as many as needed from the voucher in the link.
    async fn put_message(
        &self,
        message: &PreparedMessage,
        record_progress: &(dyn Fn() + Sync),
    ) -> Result<Saved, SendError> {
        // The timestamp of the latest seal. Absent if the message is sealed without `has_monotonic_time`.
        let monotonic_time = Mutex::new((message.parts[0].kind == MessageKind::Content).then_some(Timestamp(0)));
        let seal = |epoch, tokens: &[SpendableToken]| {
            let sent_at = self.correct_timestamp(message.parts[0].sent_at, message.written_at);
            let mut time = monotonic_time.lock();
            *time = (time.is_some() && message.sent_log.is_monotonic_time(message.position.sequence, sent_at))
                .then_some(sent_at);
            self.seal_envelopes(message, epoch, tokens, sent_at, time.is_some())
        };
        let commit_seal = |transaction: &mut dyn Transaction| {
            let Some(time) = *monotonic_time.lock() else { return Ok(true) };
            let mut conversation = Conversation::load(transaction, message.position.conversation_id)?;
            // A merge of two contacts may have given the conversation another id.
            if Conversation::exists(transaction, conversation.id)?
                && conversation.sent.record_monotonic_time(message.position.sequence, time)
            {
                return conversation.save(transaction).map(|()| true);
            }
            *monotonic_time.lock() = None;
            Ok(false)
        };
        let outgoing = OutgoingMessage {
            id: message.id,
            envelope_count: message.parts.len(),
            recipient: &message.recipient,
            is_queued: &|transaction| message.is_queued(transaction),
            guard_half: message.sender.guard_half,
            seal: &seal,
            commit_seal: &commit_seal,
            record_progress,
        };
        let sender = self.sender().with_link_voucher(message.contact.link.voucher);
        loop {
            let mut error = match sender.send(&outgoing).await {
                Err(SendError::Token(error)) => error,
                result => return result,
            };
            if let Some(voucher) = &message.contact.link.voucher
                && !matches!(&error, TokenError::Routing(error) if error.is_guard_failure())
                && !sender.has_seal(&outgoing)?
            {
                match self.wallet().redeem_link_voucher(voucher, outgoing.envelope_count).await {
                    Ok(()) => continue,
                    Err(link_error) if !error.is_retriable() => error = link_error,
                    Err(_) => {}
                }
            }
            // Another process may have spent the last tokens on this message.
            if !sender.has_seal(&outgoing)? {
                return Err(error.into());
            }
        }
    }

    /// Runs once a guard link is open, when the clock has been corrected.
    fn seal_envelopes(
        &self,
        message: &PreparedMessage,
        epoch: Epoch,
        tokens: &[SpendableToken],
        sent_at: Timestamp,
        has_monotonic_time: bool,
    ) -> Result<Vec<Vec<Fragment>>, SealError> {
        let (network_id, parameters, mut rng) = (&self.network_id(), self.parameters(), self.router().fork_rng());
        let recipient = &message.recipient;
        let group =
            compute_placement_group(epoch, &recipient.derive_address(network_id, epoch), parameters.group_count);
        let advertised_key = message.key_chain.as_ref().and_then(|key_chain| key_chain.advertise_key(epoch));
        let recipient_key = match *recipient == message.contact.link.keys {
            true => message.endpoint.advertised_key,
            false => Some(AdvertisedKey::from_link(&message.contact.link.keys, epoch)),
        };
        let seal_part = |(part, token): (&MessagePart, _)| {
            // An acknowledged proof is repeated, for a contact that restores a backup, where it displaces nothing.
            let has_proof = message.endpoint.acknowledged_index < message.endpoint.count_moves()
                || has_room_for_proof(part, parameters.coding);
            let mut part = MessagePart { sent_at, ..part.clone() };
            part.header.iter_mut().for_each(|header| header.has_monotonic_time = has_monotonic_time);
            let input = SealInput {
                network_id,
                coding: parameters.coding,
                epoch,
                group,
                sender: &message.sender,
                previous_sender: message.previous_sender.as_ref().filter(|_| has_proof).map(|key| key as _),
                earlier_senders: &message.earlier_senders,
                advertised_key,
                recipient,
                recipient_key,
                part: &part,
            };
            seal_envelope(&input, token, &mut rng)
        };
        message.parts.iter().zip(tokens).map(seal_part).collect()
    }

    pub(super) fn read_clocks(&self) -> ClockReadings {
        ClockReadings { device_time: self.clock().now(), certified_time: self.router().get_directory().timestamp() }
    }

    /// Returns the time at which a message was written by the corrected clock, which `timestamp` may have lacked.
    fn correct_timestamp(&self, timestamp: Timestamp, written_at: Option<ClockReadings>) -> Timestamp {
        let Some(ClockReadings { device_time, certified_time }) = written_at else { return timestamp };
        let age = self.clock().now().saturating_duration_since(device_time);
        let corrected_time = (self.router().now() - age).max(certified_time);
        let correction = Duration::from_millis(corrected_time.0.abs_diff(timestamp.0));
        if correction < MIN_TIMESTAMP_CORRECTION { timestamp } else { corrected_time }
    }

    fn record_save(
        &self,
        transaction: &mut dyn Transaction,
        &SendReport { id, ref relays, .. }: &SendReport,
        epoch: Epoch,
    ) -> Result<(), StoreError> {
        let Some(record) = OUTBOX.get(transaction, &id)? else { return Ok(()) };
        dequeue_message(transaction, id)?;
        if record.position.sequence > 0 {
            let mut conversation = Conversation::load(transaction, record.position.conversation_id)?;
            conversation.sent.record_save(record.position);
            conversation.save(transaction)?;
        }
        self.record_save_epoch(transaction, epoch)?;
        let Some(mut state) = OUTGOING_STATES.get(transaction, &id)? else {
            return complete_retirements(transaction, &self.parameters().calendar, self.router().now());
        };
        (state.position, state.last_save) = (Some(record.position), Some((epoch, relays.clone())));
        OUTGOING_STATES.put(transaction, &id, &state)?;
        FORMER_MAILBOX_SAVES.delete(transaction, &id)?;
        if state.requests_confirmation && !state.is_confirmed {
            AWAITED_CONFIRMATIONS.put(transaction, &id, &epoch)?;
        }
        let key = (MessageDirection::Outgoing, id);
        if let Some(mut entry) = HISTORY.get(transaction, &key)? {
            let timestamp = self.correct_timestamp(entry.timestamp, record.get_clock_readings());
            if std::mem::replace(&mut entry.timestamp, timestamp) != timestamp {
                HISTORY.put(transaction, &key, &entry)?;
            }
        }
        Ok(())
    }
}
