//! The envelopes of a queued message, and the records of their seal and their save.

use gullwing_protocol::envelope::{SealError, SealInput, has_room_for_route, seal_envelope_for_half};
use gullwing_protocol::fragment::Fragment;
use gullwing_protocol::identity::VouchedStream;
use gullwing_protocol::message::{
    ConversationHeader, FileDescriptor, MessageId, MessageKind, MessagePart, split_message,
};
use gullwing_protocol::placement::compute_placement_group;
use gullwing_protocol::time::{Epoch, Timestamp};
use gullwing_protocol::token::SpendableToken;
use parking_lot::Mutex;

use super::announcements::{compute_route_hash, record_route_save};
use super::consent::{check_message, is_permitted};
use super::content::{self, Content};
use super::file_sending::has_repeatable_descriptor;
use super::outbox::{OutboxRecord, Payload, SealRecord, queue_control, withdraw_message};
use super::removed_conversations;
use super::routes::{Destination, Hold, resolve_route};
use crate::conversations::{ConversationLog, FIRST_RECOVERY_GENERATION, Position, Save, SentMessage};
use crate::routing::Router;
use crate::send::Saved;
use crate::store::{StoreError, Transaction};
use crate::unlisted::UnlistedMessage;
use crate::{ClientError, groups, timers};

/// A queued message with the keys and acknowledgements that its conversation has now.
pub(crate) struct PreparedMessage {
    pub id: MessageId,
    pub record: OutboxRecord,
    pub destination: Destination,
    pub parts: Vec<MessagePart>,
    position: Option<Position>,
    /// `position`, unless the message has been saved there, so that its timestamp is final.
    unsaved_position: Option<Position>,
    /// The timestamp of the last result of [`Self::seal_envelopes`].
    sealed_time: Mutex<Timestamp>,
}

/// The result of [`prepare_message`].
pub(crate) enum Preparation {
    Ready(Box<PreparedMessage>),
    Held(Hold),
    /// It has left the outbox, or is a repeat for a peer that has changed.
    Obsolete,
}

/// A queued message, its state unless it is a control message, and its keys.
type ResolvedMessage = (OutboxRecord, Option<SentMessage>, Destination);

/// Returns the queued message `id`, if it may be sealed now. Every seal, every put of a stored seal
/// and every record of a save passes this check.
fn resolve_message(
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Result<ResolvedMessage, Preparation>, StoreError> {
    let Some(record) = OutboxRecord::load(transaction, id)? else { return Ok(Err(Preparation::Obsolete)) };
    let (message, is_repeat) = (SentMessage::load(transaction, id)?, matches!(record.payload, Payload::Repeat { .. }));
    let unlisted = UnlistedMessage::load(transaction, id)?;
    if let Some((unlisted, membership)) = unlisted.as_ref().and_then(|other| Some((other, other.get_membership()?))) {
        match groups::find_recipient(transaction, membership)? {
            None => return Ok(Err(Preparation::Obsolete)),
            Some(recipient) if recipient.is_held && unlisted.get_parent_id().is_some() => {
                return Ok(Err(Preparation::Held(Hold::RestoredGroup)));
            }
            Some(_) => {}
        }
    }
    if !is_permitted(transaction, &record, unlisted.as_ref())? {
        return Ok(Err(Preparation::Obsolete));
    }
    let ends_membership = unlisted.as_ref().is_some_and(UnlistedMessage::ends_membership);
    let mut result = resolve_route(transaction, record.conversation_id, ends_membership && !is_repeat)?;
    if let Ok(destination) = &result {
        if is_repeat
            && !message.iter().any(|message| message.is_repeatable(Some(destination.version)))
            && !has_repeatable_descriptor(transaction, id, destination.version)?
        {
            return Ok(Err(Preparation::Obsolete));
        }
        result = check_message(transaction, &record, unlisted.as_ref(), destination)?.map_or(result, Err);
    }
    Ok(match result {
        Ok(destination) => Ok((record, message, destination)),
        Err(Hold::Removed | Hold::Blocked) => Err(Preparation::Obsolete),
        Err(Hold::Revoked) if is_repeat => Err(Preparation::Obsolete),
        // A removed contact gets no other route.
        Err(Hold::Revoked | Hold::Conflict | Hold::NoRoute)
            if removed_conversations::get_record(transaction, record.conversation_id)?.is_some() =>
        {
            Err(Preparation::Obsolete)
        }
        // Only the user's own messages wait for another mailbox.
        Err(Hold::NoLocalMailbox) if ends_membership || !matches!(record.payload, Payload::Content { .. }) => {
            Err(Preparation::Obsolete)
        }
        Err(hold) => Err(Preparation::Held(hold)),
    })
}

/// Returns why the queued message `id` waits for its recipient or the user, if it does.
pub(crate) fn find_hold(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Hold>, StoreError> {
    let Err(Preparation::Held(hold)) = resolve_message(transaction, id)? else { return Ok(None) };
    Ok((!matches!(hold, Hold::UnknownRevocation(..) | Hold::QueuedInstruction(_))).then_some(hold))
}

/// Deletes the queued message `id` if it will never be sent.
pub(crate) fn delete_obsolete_message(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    match resolve_message(transaction, id)? {
        Err(Preparation::Obsolete) => withdraw_message(transaction, id).map(drop),
        _ => Ok(()),
    }
}

pub(crate) fn prepare_message(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Preparation, ClientError> {
    let (record, message, destination) = match resolve_message(transaction, id)? {
        Ok(resolved) => resolved,
        Err(preparation) => return Ok(preparation),
    };
    let position = message.as_ref().and_then(|message| message.position);
    let requests_confirmation = match record.payload {
        Payload::Control { purpose, .. } => purpose.is_report,
        Payload::Repeat { requests_confirmation: true } => true,
        _ => message.is_some_and(|message| message.requests_confirmation),
    };
    let mut log = ConversationLog::load(transaction, record.conversation_id)?;
    let Content { kind, timestamp: sent_at, group_id, timer_seconds, body, .. } =
        match content::load_content(transaction, id)? {
            Some(content) => content,
            None => Content::new(
                MessageKind::CONTROL,
                router.now(),
                build_control_body(router, transaction, &log, &destination)?,
            ),
        };
    let header = ConversationHeader {
        requests_confirmation,
        group_id,
        timer_seconds,
        ..build_header(transaction, &log, position)?
    };
    let mut parts = split_message(record.seed, kind, sent_at, &body, router.genesis().parameters.coding)?;
    parts.iter_mut().for_each(|part| part.header = header.clone());
    let unsaved_position = position.filter(|position| {
        log.find_sent_log(position.stream_key).is_some_and(|sent| !sent.stream.is_saved(position.sequence))
    });
    let sealed_time = Mutex::new(sent_at);
    Ok(Preparation::Ready(Box::new(PreparedMessage {
        id,
        record,
        destination,
        parts,
        position,
        unsaved_position,
        sealed_time,
    })))
}

/// Returns the body of a control message, in which a recovered identity vouches for its earlier messages.
fn build_control_body(
    router: &Router,
    transaction: &mut dyn Transaction,
    log: &ConversationLog,
    destination: &Destination,
) -> Result<Vec<u8>, StoreError> {
    let is_recovered = destination.credentials.certificate().generation() >= FIRST_RECOVERY_GENERATION;
    let streams = if is_recovered { log.list_closed_streams(transaction)? } else { Vec::new() };
    Ok(VouchedStream::encode_list(&streams, router.genesis().parameters.coding))
}

/// Returns the header of the message at `position`, or of a control message.
fn build_header(
    transaction: &mut dyn Transaction,
    log: &ConversationLog,
    position: Option<Position>,
) -> Result<ConversationHeader, StoreError> {
    let (acknowledgements, has_all_streams) = log.list_acknowledgements(transaction)?;
    let queries = log.list_queries(transaction)?;
    let mut header = ConversationHeader { queries, acknowledgements, has_all_streams, ..ConversationHeader::default() };
    if let Some(sent) = log.sent.iter().rfind(|sent| position.is_none_or(|position| position.stream_key == sent.key)) {
        (header.stream_id, header.saved_ranges) = (sent.stream.id, sent.stream.list_saved_ranges());
        header.predecessor = sent.stream.predecessor.filter(|_| position.is_none() || !sent.stream.is_acknowledged());
        if let Some(range) = header.saved_ranges.first().filter(|_| position.is_none()) {
            header.previous = sent.find_message(transaction, *range.end())?;
        }
    }
    if let Some(Position { stream_id, sequence, previous, .. }) = position {
        (header.stream_id, header.sequence, header.previous) = (stream_id, sequence, previous);
    }
    Ok(header)
}

impl PreparedMessage {
    /// Returns the record, if the message is still queued at the same position and may be sealed with the same keys.
    pub(crate) fn find_record(&self, transaction: &mut dyn Transaction) -> Result<Option<OutboxRecord>, StoreError> {
        let Ok((record, message, destination)) = resolve_message(transaction, self.id)? else { return Ok(None) };
        let is_unchanged = message.and_then(|message| message.position) == self.position
            && destination.version == self.destination.version
            && destination.is_route_withheld == self.destination.is_route_withheld
            && destination.credentials.certificate() == self.destination.credentials.certificate();
        Ok(is_unchanged.then_some(record))
    }

    pub(crate) fn is_chunk(&self) -> bool {
        self.parts[0].kind == MessageKind::FILE_CHUNK
    }

    /// Returns the number of chunks that must be saved before this message. A repeat needs none.
    pub(crate) fn count_chunks(&self) -> u32 {
        if self.parts[0].kind != MessageKind::FILE || !matches!(self.record.payload, Payload::Content { .. }) {
            return 0;
        }
        let body = Vec::from_iter(self.parts.iter().flat_map(|part| part.body.iter().copied()));
        FileDescriptor::decode(&body).map_or(0, |descriptor| descriptor.count_chunks())
    }

    fn includes_route(&self, router: &Router, part: &MessagePart) -> bool {
        !self.destination.is_route_withheld
            && has_room_for_route(self.destination.get_sender_route(), part, router.genesis().parameters.coding)
    }

    /// Returns the time nearest to `timestamp` with which the message may be sealed.
    pub(crate) fn order_timestamp(
        &self,
        router: &Router,
        transaction: &mut dyn Transaction,
        timestamp: Timestamp,
    ) -> Result<Timestamp, StoreError> {
        self.unsaved_position
            .map_or(Ok(timestamp), |position| position.order_timestamp(transaction, timestamp, router.now()))
    }

    /// Returns the fragments of each envelope, with the timestamp `sent_at`.
    pub(crate) fn seal_envelopes(
        &self,
        router: &Router,
        epoch: Epoch,
        tokens: &[SpendableToken],
        sent_at: Timestamp,
    ) -> Result<Vec<Vec<Fragment>>, SealError> {
        let (network_id, parameters, mut rng) = (&router.network_id(), &router.genesis().parameters, router.fork_rng());
        *self.sealed_time.lock() = sent_at;
        let destination @ Destination { recipient, .. } = &self.destination;
        let group =
            compute_placement_group(epoch, &recipient.derive_address(network_id, epoch), parameters.group_count);
        let advertised_key = destination.key_chain.advertise_key(epoch).filter(|_| !destination.is_route_withheld);
        let (recipient_id, route_proof) = destination.compute_recipient_fields();
        let receive_half = destination.derive_receive_half(epoch);
        let seal_part = |(part, token): (&MessagePart, _)| {
            let input = SealInput {
                network_id,
                coding: parameters.coding,
                epoch,
                group,
                sender: &destination.credentials,
                sender_route: destination.get_sender_route(),
                is_route_included: self.includes_route(router, part),
                advertised_key,
                recipient_id,
                route_proof: Some(route_proof),
                recipient,
                recipient_key: destination.recipient_key,
                part: &MessagePart { sent_at, ..part.clone() },
            };
            seal_envelope_for_half(&input, Some(receive_half), token, &mut rng)
        };
        self.parts.iter().zip(tokens).map(seal_part).collect()
    }

    /// Records what the result of [`Self::seal_envelopes`] contains, in the transaction that stores it.
    /// Returns false, and changes nothing, if a concurrent seal has made its timestamp invalid.
    pub(crate) fn record_seal(&self, router: &Router, transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
        let Some(record) = OutboxRecord::load(transaction, self.id)? else { return Ok(true) };
        let time = *self.sealed_time.lock();
        if self.order_timestamp(router, transaction, time)? != time {
            return Ok(false);
        }
        self.unsaved_position.map(|position| position.record_seal_time(transaction, time)).transpose()?;
        let has_route = self.parts.iter().any(|part| self.includes_route(router, part));
        let route_hash = has_route.then(|| compute_route_hash(&self.destination));
        OutboxRecord { seal: Some(SealRecord { payload: self.record.payload, route_hash }), ..record }
            .save(transaction)?;
        Ok(true)
    }

    /// Removes the saved message, whose current record is `record`, from the outbox. Returns the id of an announcement
    /// that must follow it.
    pub(crate) fn record_save(
        &self,
        router: &Router,
        transaction: &mut dyn Transaction,
        record: &OutboxRecord,
        &Saved { epoch, ref relays, .. }: &Saved,
    ) -> Result<Option<MessageId>, StoreError> {
        record.delete(transaction)?;
        let mut log = ConversationLog::load(transaction, record.conversation_id)?;
        if let Some(message) = SentMessage::load(transaction, self.id)? {
            if message.last_save.is_none() && self.parts[0].header.timer_seconds.is_some() {
                timers::record_first_save(transaction, self.id, self.is_chunk(), router.now())?;
            }
            let last_save = Some(Save { epoch, relays: relays.clone(), peer_version: Some(self.destination.version) });
            let awaits_confirmation = message.requests_confirmation && !message.is_confirmed();
            SentMessage { last_save, awaits_confirmation, ..message }.save(transaction, self.id)?;
        }
        if let Some(position) = self.position
            && let Some(sent) = log.find_sent_log(position.stream_key)
        {
            sent.stream.record_save(position.sequence, epoch, matches!(record.payload, Payload::Repeat { .. }));
            let time =
                position.take_seal_time(transaction, &sent.stream)?.filter(|time| *time != self.parts[0].sent_at);
            time.map(|time| content::set_timestamp(transaction, self.id, time)).transpose()?;
        }
        let mut announcement_id = None;
        // The header of a control message may have been composed before its last request.
        if let Payload::Control { purpose, .. } = record.payload
            && record.seal.is_none_or(|seal| seal.payload != record.payload)
        {
            queue_control(router, transaction, &mut log, purpose, record.due_at.is_some())?;
            announcement_id = log.control_id.filter(|_| record.due_at.is_none());
        }
        let route = (&self.destination, record.seal.and_then(|seal| seal.route_hash));
        let announcement_id = record_route_save(router, transaction, &mut log, route, epoch)?.or(announcement_id);
        log.save(transaction).map(|()| announcement_id)
    }
}
