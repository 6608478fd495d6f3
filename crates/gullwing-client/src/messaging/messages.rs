//! Messages and deliveries with the names that their contacts have now.

use std::collections::btree_map::{BTreeMap, Entry};

use gullwing_protocol::fragment::EnvelopeId;
use gullwing_protocol::message::{FileDescriptor, MessageId};

use crate::contacts::{self, ContactNames, ContactRecord};
use crate::conversations::is_disowned;
use crate::history::{self, HistoryKey, HistoryRecord, Origin};
use crate::model::attribution::{AttributedEnvelope, Attribution};
use crate::model::event::Delivery;
use crate::model::ids::{ContactId, ConversationId};
use crate::model::message::{Message, MessageDirection};
use crate::model::order::{Position, SenderOrder};
use crate::provisional_times::{TimeKind, record_time};
use crate::routing::Router;
use crate::scheduler::get_last_complete_poll;
use crate::store::{Store, StoreError, Transaction};
use crate::{groups, timers};

/// The names that one transaction has read. Decoding a contact's keys costs as much as loading a message.
pub(crate) type NameCache = BTreeMap<ContactId, Option<ContactNames>>;

/// Returns the message of `record`, without the state of its sending and without the flag that a later stream can set.
pub(crate) fn build_message(
    transaction: &mut dyn Transaction,
    key @ (direction, id): HistoryKey,
    record: &HistoryRecord,
    name_cache: &mut NameCache,
) -> Result<Option<Message>, StoreError> {
    let group = record.group_id.map_or(Ok(None), |id| groups::get_name(transaction, id))?;
    let names = match (name_cache.entry(record.contact_id), &group) {
        (_, Some(name)) if direction == MessageDirection::Outgoing => {
            Some(ContactNames { name: name.clone(), revoked_contact: None, suggested_name: None })
        }
        (Entry::Occupied(entry), _) => entry.get().clone(),
        (Entry::Vacant(entry), _) => entry.insert(contacts::get_names(transaction, record.contact_id)?).clone(),
    };
    let Some(names) = names else { return Ok(None) };
    let body = history::get_body(transaction, key)?.unwrap_or_default();
    let file = record.file_key.and_then(|_| FileDescriptor::decode(&body)).map(|descriptor| (&descriptor).into());
    Ok(Some(Message {
        id,
        direction,
        contact: names.name,
        revoked_contact: names.revoked_contact,
        suggested_name: names.suggested_name,
        may_be_forged: record.origin.is_some_and(|origin| origin.is_forgeable),
        mailbox: record.mailbox.clone(),
        timestamp: record.timestamp,
        content_kind: record.kind.0,
        body: if file.is_some() { Vec::new() } else { body },
        file,
        saved_length: None,
        expires_at: record.expires_at,
        notice: record.notice.clone(),
        is_pending: false,
        is_failed: false,
        delivery: None,
        list: None,
        group,
        copies: Vec::new(),
    }))
}

/// Applies [`build_message`] to the message with `key`, unless it has been deleted.
pub(crate) fn find_message(transaction: &mut dyn Transaction, key: HistoryKey) -> Result<Option<Message>, StoreError> {
    history::get_record(transaction, key)?
        .map_or(Ok(None), |record| build_message(transaction, key, &record, &mut NameCache::new()))
}

/// Returns the received message `id` without its envelopes, unless it has been deleted.
pub(crate) fn find_delivery(transaction: &mut dyn Transaction, id: MessageId) -> Result<Option<Delivery>, StoreError> {
    let key = (MessageDirection::Incoming, id);
    let Some(record) = history::get_record(transaction, key)? else { return Ok(None) };
    let Some(mut message) = build_message(transaction, key, &record, &mut NameCache::new())? else { return Ok(None) };
    // A message that has waited for its group or its chunks can be from a device that is revoked by now.
    message.may_be_forged |=
        (record.group_id.is_some() || record.file_key.is_some()) && is_disowned(transaction, id, &record)?;
    Ok(Some(Delivery { message, envelope_ids: Vec::new(), order: record.position }))
}

/// A message that its last envelope has completed.
pub(crate) struct CompletedMessage<'a> {
    pub id: MessageId,
    /// The stored sender.
    pub contact: &'a ContactRecord,
    pub conversation_id: ConversationId,
    /// The name of the local mailbox.
    pub mailbox: String,
    pub received: AttributedEnvelope<'a>,
    /// The result of applying its header.
    pub is_forked: bool,
    pub envelope_ids: Vec<EnvelopeId>,
    pub body: Vec<u8>,
}

pub(super) fn build_received_record(router: &Router, message: &CompletedMessage<'_>) -> HistoryRecord {
    let (part, header) = (&message.received.envelope.part, &message.received.envelope.part.header);
    let origin = Origin {
        conversation_id: message.conversation_id,
        order: SenderOrder::new(header, part.sent_at.min(router.now()), message.is_forked),
        previous_id: header.previous.map(|previous| previous.id),
        is_forgeable: message.received.attribution == Attribution::Forgeable,
    };
    HistoryRecord {
        kind: part.kind,
        // A revoked device is no member. What it writes is shown like its direct messages.
        group_id: header.group_id.filter(|_| message.received.attribution != Attribution::RevokedDevice),
        timer_seconds: header.timer_seconds,
        origin: Some(origin),
        ..HistoryRecord::new(message.contact.id, message.mailbox.clone(), part.sent_at)
    }
}

/// Adds the received message `id`, whose contact must be stored, to the history, and starts its timer. Returns its delivery without the
/// envelopes.
pub(crate) fn insert_received_message(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
    record: HistoryRecord,
    body: &[u8],
) -> Result<Delivery, StoreError> {
    let expires_at = timers::compute_expiry(record.timer_seconds, router.now());
    expires_at.map(|time| record_time(router, transaction, TimeKind::IncomingExpiry, time)).transpose()?;
    let (written_at, last_poll_time) = (record.timestamp.min(router.now()), get_last_complete_poll(transaction)?);
    let anchor = history::select_backlog_commit(transaction, written_at, router.now(), last_poll_time)?;
    let position = Position { anchor, rank: None };
    history::insert_message(transaction, id, HistoryRecord { expires_at, position, ..record }, &body.to_vec())?;
    find_delivery(transaction, id)?.ok_or_else(|| StoreError::Corrupt("a delivered message has no contact".into()))
}

/// Puts `deliveries` in the order of the history.
pub fn sort_deliveries(deliveries: &mut [Delivery]) {
    deliveries.sort_by_key(|delivery| delivery.order);
}

/// Gives `deliveries` the names and the positions that they have now, and sorts them. Since their commit, a stranger
/// may have been joined with a contact.
pub(crate) fn refresh_deliveries(store: &dyn Store, deliveries: &mut [Delivery]) {
    let refresh_delivery = |transaction: &mut dyn Transaction, Delivery { message, order, .. }: &mut Delivery| {
        if let Some(record) = history::get_record(transaction, (MessageDirection::Incoming, message.id))?
            && let Some(names) = contacts::get_names(transaction, record.contact_id)?
        {
            (message.contact, message.revoked_contact, *order) = (names.name, names.revoked_contact, record.position);
            message.suggested_name = names.suggested_name;
        }
        Ok::<_, StoreError>(())
    };
    if !deliveries.is_empty()
        && let Err(error) = store
            .read(|transaction| deliveries.iter_mut().try_for_each(|delivery| refresh_delivery(transaction, delivery)))
    {
        tracing::warn!(%error, "deliveries keep the sender that they had at their commit");
    }
    sort_deliveries(deliveries);
}
