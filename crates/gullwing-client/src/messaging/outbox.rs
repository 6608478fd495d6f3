//! The durable queue of messages that are not saved yet.
//!
//! It has the user's messages, automatic repeats of them, and at most one control message per conversation. Whether
//! one may be sealed is decided only by [`super::compose::prepare_message`].

pub(crate) mod shared_values;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_delivery::receive::get_max_delay;
use gullwing_protocol::message::{MessageId, MessageSeed, StreamId};
use gullwing_protocol::time::{Epoch, Timestamp};
use rand::RngExt as _;

use super::file_sending::delete_renewals;
use crate::conversations::{ConversationLog, SentMessage};
use crate::message_options::{delete_required_options, has_required_options};
use crate::model::ids::ConversationId;
use crate::routing::Router;
use crate::send::delete_progress;
use crate::store::{Index, StoreError, Table, Transaction};
use crate::timers;
use crate::unlisted::{UnlistedMessage, list_child_ids};

pub(crate) const OUTBOX: Table<MessageId, OutboxRecord> = Table::backed_up("outbox_v4");
const IDS_BY_CONVERSATION: Index<ConversationId, MessageId> = Index::backed_up("outbox_by_conversation");
const INSTRUCTION_IDS: Index<ConversationId, MessageId> = Index::backed_up("outbox_instructions");
/// The messages that n relays have, and that stay queued only until the certified time reaches their epoch.
const UNCERTIFIED_EPOCHS: Table<MessageId, Epoch> = Table::local("outbox_uncertified_epochs");

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct OutboxRecord {
    pub seed: MessageSeed,
    pub conversation_id: ConversationId,
    pub payload: Payload,
    /// Present if the client sends it by itself, which it does not before this time.
    pub due_at: Option<Timestamp>,
    /// Present once it has been sealed.
    pub seal: Option<SealRecord>,
    /// Why its last attempt failed, if it cannot be saved without the user's action.
    pub pending_reason: Option<String>,
}

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Payload {
    /// The entry of the history with the same id. `written_at` is present until its timestamp is final.
    Content { written_at: Option<ClockReadings> },
    /// That entry, for a recipient that lacks it.
    Repeat { requests_confirmation: bool },
    /// Only the route and a header, for all the `request_count` requests so far.
    Control { purpose: ControlPurpose, request_count: u32 },
}

/// What a control message does besides acknowledging messages. The default is a confirmation.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ControlPurpose {
    /// It requests the recipient's acknowledgements in return.
    pub is_report: bool,
    pub is_announcement: bool,
}

/// What the stored seal of a message contains. Later attempts of its epoch reuse that seal.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct SealRecord {
    pub payload: Payload,
    /// Absent if the route did not fit.
    pub route_hash: Option<[u8; 16]>,
}

/// The times at which a message was written, which do not depend on the correction of the device's clock.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ClockReadings {
    pub device_time: Timestamp,
    pub certified_time: Timestamp,
}

impl OutboxRecord {
    pub(crate) fn new(seed: MessageSeed, conversation_id: ConversationId, payload: Payload) -> Self {
        Self { seed, conversation_id, payload, due_at: None, seal: None, pending_reason: None }
    }

    pub(crate) fn load(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Self>, StoreError> {
        OUTBOX.get(transaction, &id)
    }

    /// Like [`Self::list`], without the chunks that the attempts of their file's descriptor send.
    pub(crate) fn list_roots(transaction: &mut dyn Transaction) -> Result<Vec<(MessageId, Self)>, StoreError> {
        let mut records = Vec::new();
        for (id, record) in Self::list(transaction)? {
            let parent_id = UnlistedMessage::load(transaction, id)?.and_then(|message| message.get_parent_id());
            let parent = parent_id.map_or(Ok(None), |id| Self::load(transaction, id))?;
            if !parent.is_some_and(|parent| matches!(parent.payload, Payload::Content { .. })) {
                records.push((id, record));
            }
        }
        Ok(records)
    }

    /// Returns all records, oldest first.
    pub(crate) fn list(transaction: &mut dyn Transaction) -> Result<Vec<(MessageId, Self)>, StoreError> {
        OUTBOX.list(transaction)
    }

    pub(crate) fn save(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let id = self.seed.derive_id();
        IDS_BY_CONVERSATION.insert(transaction, &self.conversation_id, &id)?;
        if UnlistedMessage::load(transaction, id)?.is_some_and(|message| message.get_parent_id().is_none()) {
            INSTRUCTION_IDS.insert(transaction, &self.conversation_id, &id)?;
        }
        OUTBOX.put(transaction, &id, self)
    }

    /// Deletes this record and its stored seal.
    pub(crate) fn delete(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        let id = self.seed.derive_id();
        delete_progress(transaction, id)?;
        delete_renewals(transaction, id)?;
        if matches!(self.payload, Payload::Control { .. }) {
            delete_required_options(transaction, id)?;
        }
        IDS_BY_CONVERSATION.remove(transaction, &self.conversation_id, &id)?;
        INSTRUCTION_IDS.remove(transaction, &self.conversation_id, &id)?;
        UNCERTIFIED_EPOCHS.delete(transaction, &id)?;
        OUTBOX.delete(transaction, &id).map(drop)
    }

    pub(crate) fn is_announcement(&self) -> bool {
        matches!(self.payload, Payload::Control { purpose, .. } if purpose.is_announcement)
    }

    /// Returns the time until it is due. A longer one than can be sampled is from a clock that was ahead.
    pub(crate) fn get_delay(&self, router: &Router) -> Duration {
        let delay = self.due_at.map(|time| time.saturating_duration_since(router.now()));
        delay.filter(|delay| *delay <= get_max_delay(router)).unwrap_or_default()
    }
}

/// Returns the records of the conversation `id`, in no particular order.
pub(crate) fn list_conversation_records(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<Vec<OutboxRecord>, StoreError> {
    let ids = IDS_BY_CONVERSATION.list(transaction, &id)?;
    ids.into_iter().filter_map(|id| OutboxRecord::load(transaction, id).transpose()).collect()
}

/// Returns the queued instructions of the conversation `id`, without reading its other records.
pub(crate) fn list_instruction_ids(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<Vec<MessageId>, StoreError> {
    INSTRUCTION_IDS.list(transaction, &id)
}

/// Adds the message `id` to [`UNCERTIFIED_EPOCHS`], if it is still queued.
pub(crate) fn record_uncertified_save(
    transaction: &mut dyn Transaction,
    id: MessageId,
    epoch: Epoch,
) -> Result<(), StoreError> {
    if OUTBOX.contains(transaction, &id)? { UNCERTIFIED_EPOCHS.put(transaction, &id, &epoch) } else { Ok(()) }
}

pub(crate) fn find_uncertified_epoch(
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Option<Epoch>, StoreError> {
    UNCERTIFIED_EPOCHS.get(transaction, &id)
}

/// Returns the oldest epoch that the relays retain, by the corrected clock.
pub(crate) fn get_oldest_retained_epoch(router: &Router) -> Epoch {
    router.genesis().parameters.calendar.get_oldest_retained_epoch(router.now())
}

/// Returns a random delay, below `limit`, for a reaction to a delivery. Without one their timing would relate the two.
pub(crate) fn sample_reaction_delay(router: &Router, limit: Duration) -> Duration {
    get_max_delay(router).min(limit).mul_f64(router.fork_rng().random_range(0.1..1.0))
}

fn sample_due_time(router: &Router) -> Timestamp {
    router.now() + sample_reaction_delay(router, Duration::MAX)
}

/// Gives each automatic message of the conversation `id` a new random delay, so that it does not coincide with those of
/// another identity.
pub(crate) fn postpone_reactions(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<(), StoreError> {
    let mut records = list_conversation_records(transaction, id)?.into_iter().filter(|record| record.due_at.is_some());
    let due_at = Some(sample_due_time(router));
    records.try_for_each(|record| OutboxRecord { due_at, ..record }.save(transaction))
}

/// Leaves the streams of `log` to another copy of the store, and starts one of its own.
pub(crate) fn fork_stream(
    router: &Router,
    transaction: &mut dyn Transaction,
    log: &mut ConversationLog,
) -> Result<(), StoreError> {
    log.mark_streams_shared(transaction)?;
    log.start_stream(transaction, StreamId(router.fork_rng().random()))
}

/// Gives `log` a current stream. Only migrated messages are numbered in [`StreamId::LEGACY`].
pub(crate) fn open_stream(
    router: &Router,
    transaction: &mut dyn Transaction,
    log: &mut ConversationLog,
) -> Result<(), StoreError> {
    match log.sent.last().is_some_and(|sent| sent.stream.id != StreamId::LEGACY) {
        true => Ok(()),
        false => log.start_stream(transaction, StreamId(router.fork_rng().random())),
    }
}

pub(crate) fn find_control_record(
    transaction: &mut dyn Transaction,
    log: &ConversationLog,
) -> Result<Option<OutboxRecord>, StoreError> {
    log.control_id.map_or(Ok(None), |id| OutboxRecord::load(transaction, id))
}

/// Requests a control message, whose header will be composed after this call. A queued one serves the request too, and
/// is not postponed by it. The caller saves `log`.
pub(crate) fn queue_control(
    router: &Router,
    transaction: &mut dyn Transaction,
    log: &mut ConversationLog,
    mut purpose: ControlPurpose,
    is_delayed: bool,
) -> Result<(), StoreError> {
    open_stream(router, transaction, log)?;
    let mut record = find_control_record(transaction, log)?.unwrap_or_else(|| OutboxRecord {
        due_at: Some(sample_due_time(router)),
        ..OutboxRecord::new(
            MessageSeed(router.fork_rng().random()),
            log.id,
            Payload::Control { purpose, request_count: 0 },
        )
    });
    // A confirmation or a report may use any connection, and has all that an announcement has. So it replaces one that
    // waits for a proxy.
    if is_delayed && !purpose.is_announcement && has_required_options(transaction, record.seed.derive_id())? {
        delete_required_options(transaction, record.seed.derive_id())?;
        record.due_at = Some(sample_due_time(router));
    }
    if let Payload::Control { purpose: queued_purpose, request_count } = record.payload {
        purpose.is_report |= queued_purpose.is_report;
        purpose.is_announcement |= queued_purpose.is_announcement;
        record.payload = Payload::Control { purpose, request_count: request_count.wrapping_add(1) };
    }
    record.due_at.take_if(|_| !is_delayed);
    log.control_id = Some(record.seed.derive_id());
    record.save(transaction)
}

/// Queues the saved `message` again, after a random delay, unless it is queued.
pub(crate) fn queue_repeat(
    router: &Router,
    transaction: &mut dyn Transaction,
    message: &SentMessage,
    requests_confirmation: bool,
) -> Result<(), StoreError> {
    match message.seed {
        Some(seed) if OutboxRecord::load(transaction, seed.derive_id())?.is_none() => {
            let record = OutboxRecord::new(seed, message.conversation_id, Payload::Repeat { requests_confirmation });
            OutboxRecord { due_at: Some(sample_due_time(router)), ..record }.save(transaction)
        }
        _ => Ok(()),
    }
}

/// Stops sending the message `id`, and returns whether it was in the outbox. If it was never saved, it has failed.
pub(crate) fn withdraw_message(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    let Some(record) = OutboxRecord::load(transaction, id)? else { return Ok(false) };
    for chunk_id in list_child_ids(transaction, id)? {
        withdraw_message(transaction, chunk_id)?;
    }
    if let Some(mut message) = SentMessage::load(transaction, id)?
        && let Some(position) = message.position.take_if(|_| message.last_save.is_none())
    {
        message.save(transaction, id)?;
        if record.seal.is_none() && !message.is_confirmed() {
            let mut log = ConversationLog::load(transaction, message.conversation_id)?;
            log.remove_message(transaction, position)?;
            log.save(transaction)?;
        }
    }
    record.delete(transaction)?;
    timers::apply_deferred_expiry(transaction, id).map(|()| true)
}
