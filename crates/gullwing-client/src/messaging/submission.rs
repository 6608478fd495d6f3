//! How the user's messages enter the history and the outbox, and leave them.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Epoch;

use super::drafts::Draft;
use super::file_sending::{delete_renewals, list_unconfirmed_chunks, restart_transfer};
use super::lifecycle::confirm_conversation;
use super::members::has_ended_membership;
use super::outbox::shared_values::reconcile_values;
use super::outbox::{ClockReadings, OutboxRecord, Payload, open_stream, withdraw_message};
use super::recipients::find_recipients;
use super::routes::check_conversation;
use crate::contacts::{self, ContactRecord};
use crate::conversations::{Confirmation, ConversationLog, SentMessage};
use crate::error::ClientError;
use crate::groups;
use crate::limits::MAX_IDEMPOTENCY_KEY_LENGTH;
use crate::model::ids::ConversationId;
use crate::names::normalize_name;
use crate::routing::Router;
use crate::store::{Index, Order, StoreError, Table, Transaction};
use crate::unlisted::{self, UnlistedMessage};

/// The sends that had an idempotency key. Each is kept for the retention period of its last message.
const SUBMISSIONS: Table<String, Submission> = Table::backed_up("idempotency_keys");
const KEYS_BY_ID: Table<MessageId, String> = Table::backed_up("idempotency_keys_by_id");
/// Each key, with an epoch until whose expiry it is kept at least.
const KEYS_BY_EPOCH: Index<(), (Epoch, String)> = Index::backed_up("idempotency_keys_by_epoch");
/// The conversations of the messages with a key that were saved, and have since been deleted or have disappeared.
const ERASED_SAVES: Table<MessageId, ConversationId> = Table::backed_up("idempotency_erased_saves");

/// Replaces the hash of a deleted text, against which a guess could be tested.
const ERASED_REQUEST_HASH: [u8; 32] = [0; 32];

/// The options of [`crate::Client::send_message`].
#[derive(Debug, Clone, Default)]
pub struct SendOptions {
    /// Whether a recipient that has accepted this sender should confirm the delivery even without a reply.
    pub requests_confirmation: bool,
    /// A later send with the same key, name and body continues this one instead of creating new messages.
    pub idempotency_key: Option<String>,
}

/// The messages of one send.
#[derive(BorshSerialize, BorshDeserialize)]
struct Submission {
    epoch: Epoch,
    /// [`ERASED_REQUEST_HASH`] once all the messages are deleted.
    request_hash: [u8; 32],
    /// Empty from then on.
    list: Option<String>,
    ids: Vec<MessageId>,
}

impl Submission {
    fn index_key(&self, transaction: &mut dyn Transaction, key: &String) -> Result<(), StoreError> {
        self.ids.iter().try_for_each(|id| KEYS_BY_ID.put(transaction, id, key))?;
        KEYS_BY_EPOCH.insert(transaction, &(), &(self.epoch, key.clone())).map(drop)
    }
}

/// A recipient's name and message, and whether the message is in the outbox or saved.
pub(crate) type QueuedMessage = (String, MessageId, Result<(), ClientError>);

/// Queues `draft` for the contact `name`, or for each member of the list or group `name`. Returns the name of that list
/// or group, and the messages.
pub(crate) fn submit_message(
    router: &Router,
    transaction: &mut dyn Transaction,
    (name, draft): (&str, Draft<'_>),
    &SendOptions { requests_confirmation, ref idempotency_key }: &SendOptions,
    written_at: ClockReadings,
) -> Result<(Option<String>, Vec<QueuedMessage>), ClientError> {
    let request_hash = compute_hash("gullwing/v1/send-request", &(normalize_name(name), draft.body));
    if let Some(key) = idempotency_key {
        if !(1..=MAX_IDEMPOTENCY_KEY_LENGTH).contains(&key.len()) {
            return Err(ClientError::InvalidIdempotencyKey(key.len()));
        }
        if let Some(submission) = SUBMISSIONS.get(transaction, key)? {
            if ![request_hash, ERASED_REQUEST_HASH].contains(&submission.request_hash) {
                return Err(ClientError::IdempotencyKeyConflict(key.clone()));
            }
            let messages = resume_messages(router, transaction, &submission.ids, written_at)?;
            let contact = contacts::find_by_name(transaction, name)?;
            if submission.request_hash == ERASED_REQUEST_HASH
                && contact.map(|contact| contact.name) != submission.list.is_none().then(|| messages[0].0.clone())
            {
                return Err(ClientError::IdempotencyKeyConflict(key.clone()));
            }
            return Ok((
                submission.list.map(|list| if list.is_empty() { normalize_name(name) } else { list }),
                messages,
            ));
        }
    }
    let (list, unqueued_messages) = match groups::find_by_name(transaction, name)? {
        Some(group) => (Some(group.name.clone()), draft.insert_group_message(router, transaction, &group)?),
        None => {
            let (contacts, list) = find_recipients(transaction, name)?;
            let insert_message = |contact: ContactRecord| {
                let (id, message) = draft.insert_message(router, transaction, &contact)?;
                Ok::<_, ClientError>((contact.name, id, SentMessage { list: list.clone(), ..message }))
            };
            (list.clone(), contacts.into_iter().map(insert_message).collect::<Result<_, _>>()?)
        }
    };
    let mut messages = Vec::new();
    for (contact_name, id, message) in unqueued_messages {
        SentMessage { requests_confirmation, ..message }.save(transaction, id)?;
        match queue_message(router, transaction, id, written_at) {
            // One member's state must not stop an alert to the others.
            Err(error) if list.is_none() || matches!(error, ClientError::Store(_)) => return Err(error),
            result => messages.push((contact_name, id, result)),
        }
    }
    if let Some(key) = idempotency_key {
        let (epoch, ids) = (router.get_current_epoch(), messages.iter().map(|(_, id, _)| *id).collect());
        let submission = Submission { epoch, request_hash, list: list.clone(), ids };
        submission.index_key(transaction, key)?;
        SUBMISSIONS.put(transaction, key, &submission)?;
    }
    Ok((list, messages))
}

/// Queues those of the messages `ids` that have failed. It omits those that were deleted unsaved, unless all were.
fn resume_messages(
    router: &Router,
    transaction: &mut dyn Transaction,
    ids: &[MessageId],
    written_at: ClockReadings,
) -> Result<Vec<QueuedMessage>, ClientError> {
    let mut messages = Vec::new();
    for &id in ids {
        let message =
            SentMessage::load(transaction, id)?.map(|other| (other.conversation_id, other.last_save.is_some()));
        let erased_save = ERASED_SAVES.get(transaction, &id)?.map(|conversation_id| (conversation_id, true));
        let Some((conversation_id, is_saved)) = message.or(erased_save) else { continue };
        let Some(contact) = contacts::find_by_conversation(transaction, conversation_id)? else { continue };
        match if is_saved { Ok(()) } else { queue_message(router, transaction, id, written_at) } {
            Err(error @ ClientError::Store(_)) => return Err(error),
            result => messages.push((contact.name, id, result)),
        }
    }
    if messages.is_empty() { Err(ClientError::UnknownMessage(ids[0])) } else { Ok(messages) }
}

pub(super) fn is_erased_save(transaction: &mut dyn Transaction, id: MessageId) -> Result<bool, StoreError> {
    ERASED_SAVES.contains(transaction, &id)
}

pub(crate) fn has_submission(transaction: &mut dyn Transaction, options: &SendOptions) -> Result<bool, StoreError> {
    options.idempotency_key.as_ref().map_or(Ok(false), |key| SUBMISSIONS.contains(transaction, key))
}

/// Puts the message `id` of the history in the outbox, as due now.
pub(crate) fn queue_message(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
    written_at: ClockReadings,
) -> Result<(), ClientError> {
    let mut message = SentMessage::load(transaction, id)?.ok_or(ClientError::UnknownMessage(id))?;
    let record = OutboxRecord::load(transaction, id)?;
    if message.is_confirmed() && record.is_none() && list_unconfirmed_chunks(transaction, id)?.is_empty() {
        return Err(ClientError::ConfirmedMessage(id));
    }
    let seed = message.seed.ok_or(ClientError::MessageWithoutSeed(id))?;
    match UnlistedMessage::load(transaction, id)?.and_then(|message| message.audience) {
        Some(_) if has_ended_membership(transaction, id)? => return Err(ClientError::EndedMembership(id)),
        // The user has accepted the group, and not this member.
        Some(_) => {}
        None => {
            check_conversation(router, transaction, message.conversation_id)?;
            reconcile_values(router, transaction, message.conversation_id)?;
        }
    }
    confirm_conversation(transaction, message.conversation_id)?;
    delete_renewals(transaction, id)?;
    if message.last_save.is_some()
        && !record.as_ref().is_some_and(|other| matches!(other.payload, Payload::Content { .. }))
    {
        restart_transfer(transaction, id)?;
    }
    assign_position(router, transaction, id, &mut message)?;
    if let Confirmation::Lost { .. } = message.confirmation {
        message.confirmation = Confirmation::Unconfirmed;
    }
    message.save(transaction, id)?;
    let payload = Payload::Content { written_at: message.last_save.is_none().then_some(written_at) };
    match record {
        Some(OutboxRecord { payload: Payload::Content { .. }, .. }) => Ok(()),
        _ => Ok(OutboxRecord::new(seed, message.conversation_id, payload).save(transaction)?),
    }
}

/// Applies [`queue_message`] to the message `id`, or to those of its copies that can be sent. Returns at least one id.
pub(crate) fn requeue_message(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
    written_at: ClockReadings,
) -> Result<Vec<MessageId>, ClientError> {
    if SentMessage::load(transaction, id)?.is_some() {
        return queue_message(router, transaction, id, written_at).map(|()| vec![id]);
    }
    let (mut queued_ids, mut last_error) = (Vec::new(), ClientError::UnknownMessage(id));
    for copy_id in unlisted::list_child_ids(transaction, id)? {
        match queue_message(router, transaction, copy_id, written_at) {
            Ok(()) => queued_ids.push(copy_id),
            Err(error @ ClientError::Store(_)) => return Err(error),
            Err(error) => last_error = error,
        }
    }
    if queued_ids.is_empty() { Err(last_error) } else { Ok(queued_ids) }
}

/// Gives `message`, whose id is `id`, the next number of its conversation unless it has one. The caller saves it.
pub(crate) fn assign_position(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: MessageId,
    message: &mut SentMessage,
) -> Result<(), StoreError> {
    let mut log = ConversationLog::load(transaction, message.conversation_id)?;
    // The stream is gone if the contact's link was replaced.
    if message.position.is_none_or(|position| log.find_sent_log(position.stream_key).is_none()) {
        open_stream(router, transaction, &mut log)?;
        message.position = Some(log.append_message(transaction, id)?);
        log.save(transaction)?;
    }
    Ok(())
}

/// Stops sending the messages `ids`, which are in the order of the history, and erases their states. Returns whether
/// one was in the outbox.
pub(crate) fn delete_sent_messages(
    router: &Router,
    transaction: &mut dyn Transaction,
    ids: &[MessageId],
) -> Result<bool, StoreError> {
    let mut was_queued = false;
    for &id in ids.iter().rev() {
        let child_ids = unlisted::list_child_ids(transaction, id)?;
        was_queued |= delete_sent_messages(router, transaction, &child_ids)?;
        was_queued |= withdraw_message(transaction, id)?;
        let key = KEYS_BY_ID.get(transaction, &id)?;
        if key.is_some()
            && let Some(SentMessage { conversation_id, last_save: Some(_), .. }) = SentMessage::load(transaction, id)?
        {
            ERASED_SAVES.put(transaction, &id, &conversation_id)?;
        }
        SentMessage::delete(transaction, id)?;
        crate::event_log::delete_save_events(transaction, id)?;
        UnlistedMessage::delete(transaction, id)?;
        let Some(key) = key else { continue };
        KEYS_BY_ID.delete(transaction, &id)?;
        let Some(mut submission) = SUBMISSIONS.get(transaction, &key)? else { continue };
        // The epochs of its saves are deleted too.
        submission.epoch = submission.epoch.max(router.get_current_epoch());
        let mut is_erased = true;
        for id in &submission.ids {
            is_erased = is_erased && SentMessage::load(transaction, *id)?.is_none();
        }
        if is_erased {
            (submission.request_hash, submission.list) = (ERASED_REQUEST_HASH, submission.list.map(|_| String::new()));
        }
        SUBMISSIONS.put(transaction, &key, &submission)?;
    }
    Ok(was_queued)
}

/// Deletes the idempotency keys whose messages were all submitted and saved before `oldest_epoch`. The epoch of a
/// submission alone may be from a clock that was not corrected yet.
pub(crate) fn delete_expired_submissions(
    transaction: &mut dyn Transaction,
    oldest_epoch: Epoch,
) -> Result<(), StoreError> {
    let range = ..(oldest_epoch, String::new());
    for entry in KEYS_BY_EPOCH.list_range(transaction, &(), range, Order::Ascending, usize::MAX)? {
        KEYS_BY_EPOCH.remove(transaction, &(), &entry)?;
        let Some(Submission { mut epoch, ids, .. }) = SUBMISSIONS.get(transaction, &entry.1)? else { continue };
        for &id in &ids {
            let last_save = SentMessage::load(transaction, id)?.and_then(|message| message.last_save);
            let pending_epoch = OutboxRecord::load(transaction, id)?.map(|_| oldest_epoch);
            epoch = last_save.map(|save| save.epoch).into_iter().chain(pending_epoch).fold(epoch, Epoch::max);
        }
        if epoch >= oldest_epoch {
            KEYS_BY_EPOCH.insert(transaction, &(), &(epoch, entry.1))?;
            continue;
        }
        ids.iter().try_for_each(|id| {
            KEYS_BY_ID.delete(transaction, id).and(ERASED_SAVES.delete(transaction, id)).map(drop)
        })?;
        SUBMISSIONS.delete(transaction, &entry.1)?;
    }
    Ok(())
}

/// Builds the indexes of the idempotency keys of an earlier release.
pub(crate) fn index_submissions(transaction: &mut dyn Transaction) -> Result<(), StoreError> {
    SUBMISSIONS.list(transaction)?.iter().try_for_each(|(key, submission)| submission.index_key(transaction, key))
}
