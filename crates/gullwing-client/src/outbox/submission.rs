//! The calls with which a user's messages enter the outbox.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use gullwing_delivery::compute_deadline;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::message::{MAX_MESSAGE_LENGTH, MessageId, MessageSeed, MessageTooLong};
use gullwing_protocol::time::Epoch;
use rand::RngExt as _;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::retry::RetryPolicy;
use super::{
    OUTBOX, OutboxRecord, Payload, RecipientReport, SendReport, SendStatus, queue_move_notices, read_saved_report,
    withdraw_message,
};
use crate::contacts::{CONTACTS, ContactRecord, find_contact};
use crate::conversation::Conversation;
use crate::delivery_reports::CONFIRMATIONS;
use crate::history::{HISTORY, HistoryRecord, MessageDirection, OUTGOING_STATES, OutgoingState};
use crate::lists::find_recipients;
use crate::mailboxes::{MAILBOXES, MailboxId};
use crate::names::normalize_name;
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, ClientError, ErrorKind};

/// The sends that had an idempotency key. Each is kept for the retention period of its last message.
pub(crate) const IDEMPOTENCY_KEYS: Table<String, Submission> = Table::new("idempotency_keys");

/// The longest idempotency key, in bytes.
pub(crate) const MAX_IDEMPOTENCY_KEY_LENGTH: usize = 256;

/// Replaces the hash of a deleted text, against which a guess could be tested.
const ERASED_REQUEST_HASH: [u8; 32] = [0; 32];

/// The options of [`Client::send_message`].
#[derive(Debug, Clone, Default)]
pub struct SendOptions {
    /// Whether a recipient that has accepted this sender should confirm the delivery even without a reply.
    pub requests_confirmation: bool,
    /// A later send with the same key, name and body continues this one instead of creating new messages.
    pub idempotency_key: Option<String>,
}

/// The messages of one send.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(crate) struct Submission {
    epoch: Epoch,
    /// [`ERASED_REQUEST_HASH`] once all the messages are deleted.
    request_hash: [u8; 32],
    list: Option<String>,
    ids: Vec<MessageId>,
}

/// A recipient's name and message, and whether the message is in the outbox or saved.
type QueuedMessage = (String, MessageId, Result<(), ClientError>);

impl Client {
    /// Sends `body`, of at most 64 KiB, to `contact`. After `timeout` without a newly saved envelope, the message stays
    /// in the outbox and is reported as pending.
    ///
    /// After an error, such as an exhausted voucher, the message is in neither the outbox nor the history.
    /// [`Client::send_message`] keeps it. A message whose store fails after its submission is pending.
    pub async fn send(&self, contact: &str, body: &[u8], timeout: Duration) -> Result<SendReport, ClientError> {
        let id = self.enqueue_message(contact, body)?;
        let result = self.transmit_message(id, timeout).await;
        let Err(error) = result else { return result };
        if error.kind() != ErrorKind::Storage
            && let Err(error) = self.delete_message(id)
        {
            tracing::warn!(%error, "the message that failed was not removed from the outbox");
        }
        self.read_send_result(id, error)
    }

    /// Commits a message to the outbox and the history without using the network. [`Client::transmit_message`] or
    /// the next poll sends it.
    pub fn enqueue_message(&self, contact: &str, body: &[u8]) -> Result<MessageId, ClientError> {
        self.store().write(|transaction| {
            let contact = find_contact(transaction, contact)?;
            let (id, state) = self.insert_message(transaction, &contact, body, OutgoingState::default())?;
            self.queue_message(transaction, contact, id, state).map(|()| id)
        })
    }

    /// Sends `body` to the contact `name`, or to each unblocked member of the broadcast list `name`, with one `timeout` as in
    /// [`Client::send`].
    pub async fn send_message(
        &self,
        name: &str,
        body: &[u8],
        options: &SendOptions,
        timeout: Duration,
    ) -> Result<Vec<RecipientReport>, ClientError> {
        let (deadline, mut is_interrupted) = (compute_deadline(timeout), false);
        let (list, messages) =
            self.store().write(|transaction| self.submit_message(transaction, name, body, options))?;
        if messages.len() > 1 {
            // One redemption replaces one per member. Each attempt reports its own lack of tokens.
            let envelope_count = body.len().div_ceil(self.parameters().coding.body_capacity()).max(1);
            let redemption = self.wallet().prefetch(messages.len() * envelope_count);
            tokio::select! {
                biased;
                () = self.active_sends().interruption.notified() => is_interrupted = true,
                _ = timeout_at(compute_deadline(timeout / 2), redemption) => {}
            }
        }
        let progress = Notify::new();
        let transmit_message = async |(contact, id, result): QueuedMessage| {
            let result = match result {
                Ok(()) if is_interrupted => self.build_pending_report(id, None).map_err(Into::into),
                Ok(()) => self.transmit_or_withdraw(id, deadline, &progress).await,
                Err(error) => Err(error),
            };
            RecipientReport { contact, list: list.clone(), id, result }
        };
        let mut reports = join_all(messages.into_iter().map(transmit_message)).await;
        reports.retain(|report| list.is_none() || !matches!(report.result, Err(ClientError::BlockedContact(_))));
        Ok(reports)
    }

    /// Sends the message `id` of the history again, whether it is failed, pending, saved or expired. It keeps its
    /// id, so a recipient that already has it does not get it twice.
    pub async fn resend_message(&self, id: MessageId, timeout: Duration) -> Result<SendReport, ClientError> {
        let deadline = compute_deadline(timeout);
        self.store().write(|transaction| {
            let (contact, state) = find_sent_message(transaction, id)?.ok_or(ClientError::UnknownMessage(id))?;
            self.queue_message(transaction, contact, id, state)
        })?;
        self.transmit_or_withdraw(id, deadline, &Notify::new()).await
    }

    async fn transmit_or_withdraw(
        &self,
        id: MessageId,
        deadline: Instant,
        group_progress: &Notify,
    ) -> Result<SendReport, ClientError> {
        let result = self.run_attempts_in_group(id, RetryPolicy::Send, Duration::ZERO, deadline, group_progress).await;
        let Err(error) = result else { return result };
        // After a failure of the store, the relays may have the message. One that waits for the end of a conflict would
        // count as new if it were withdrawn and sent again.
        if error.kind() != ErrorKind::Storage
            && !matches!(error, ClientError::ConflictingContact(_))
            && let Ok(saved_report) = self.store().write(|transaction| match read_saved_report(transaction, id)? {
                None => withdraw_message(transaction, id).map(|_| None),
                report => Ok(report),
            })
        {
            return saved_report.filter(|_| !matches!(error, ClientError::BlockedContact(_))).ok_or(error);
        }
        self.read_send_result(id, error)
    }

    /// Returns `error`, unless the message `id` is saved or may still be in the outbox.
    fn read_send_result(&self, id: MessageId, error: ClientError) -> Result<SendReport, ClientError> {
        let is_withdrawn = self.store().read(|transaction| {
            Ok::<_, StoreError>(!OUTBOX.contains(transaction, &id)? && read_saved_report(transaction, id)?.is_none())
        });
        if is_withdrawn.unwrap_or(false) || matches!(error, ClientError::BlockedContact(_)) {
            return Err(error);
        }
        let fallback =
            SendReport { pending_reason: Some(error.to_string()), ..SendReport::new(id, SendStatus::Pending, None) };
        Ok(self.build_pending_report(id, Some(error)).unwrap_or(fallback))
    }

    /// Returns the list that `name` is, and its members' messages.
    fn submit_message(
        &self,
        transaction: &mut dyn Transaction,
        name: &str,
        body: &[u8],
        &SendOptions { requests_confirmation, ref idempotency_key }: &SendOptions,
    ) -> Result<(Option<String>, Vec<QueuedMessage>), ClientError> {
        let request_hash = compute_hash("gullwing/v1/send-request", &(normalize_name(name), body));
        if let Some(key) = idempotency_key {
            if !(1..=MAX_IDEMPOTENCY_KEY_LENGTH).contains(&key.len()) {
                return Err(ClientError::InvalidIdempotencyKey(key.len()));
            }
            if let Some(submission) = IDEMPOTENCY_KEYS.get(transaction, key)? {
                if ![request_hash, ERASED_REQUEST_HASH].contains(&submission.request_hash) {
                    return Err(ClientError::IdempotencyKeyConflict(key.clone()));
                }
                return Ok((submission.list, self.resume_messages(transaction, submission.ids)?));
            }
        }
        let (contacts, list) = find_recipients(transaction, name)?;
        let mut messages = Vec::new();
        for contact in contacts {
            let state = OutgoingState { list: list.clone(), requests_confirmation, ..OutgoingState::default() };
            let (id, state) = self.insert_message(transaction, &contact, body, state)?;
            match self.check_recipient(transaction, &contact, contact.get_reply_mailbox()) {
                // One member's state must not stop an alert to the others.
                Err(error) if list.is_some() => {
                    OUTGOING_STATES.put(transaction, &id, &state)?;
                    messages.push((contact.name, id, Err(error)));
                }
                _ => {
                    messages.push((contact.name.clone(), id, Ok(self.queue_message(transaction, contact, id, state)?)))
                }
            }
        }
        if let Some(key) = idempotency_key {
            let (epoch, ids) = (self.router().get_current_epoch(), messages.iter().map(|(_, id, _)| *id).collect());
            IDEMPOTENCY_KEYS.put(transaction, key, &Submission { epoch, request_hash, list: list.clone(), ids })?;
        }
        Ok((list, messages))
    }

    /// Queues those of the messages `ids` that have failed. It omits deleted ones, unless all are.
    fn resume_messages(
        &self,
        transaction: &mut dyn Transaction,
        ids: Vec<MessageId>,
    ) -> Result<Vec<QueuedMessage>, ClientError> {
        let mut messages = Vec::new();
        for &id in &ids {
            let Some((contact, state)) = find_sent_message(transaction, id)? else { continue };
            let (name, is_saved) = (contact.name.clone(), state.last_save.is_some());
            match if is_saved { Ok(()) } else { self.queue_message(transaction, contact, id, state) } {
                Err(error @ ClientError::Store(_)) => return Err(error),
                result => messages.push((name, id, result)),
            }
        }
        if messages.is_empty() { Err(ClientError::UnknownMessage(ids[0])) } else { Ok(messages) }
    }

    /// Adds a message to the history. Returns its id, and `state` with its seed.
    fn insert_message(
        &self,
        transaction: &mut dyn Transaction,
        contact: &ContactRecord,
        body: &[u8],
        state: OutgoingState,
    ) -> Result<(MessageId, OutgoingState), ClientError> {
        if body.len() > MAX_MESSAGE_LENGTH {
            return Err(MessageTooLong { length: body.len() }.into());
        }
        let seed = MessageSeed(self.router().fork_rng().random());
        let mailbox = MAILBOXES.get(transaction, &contact.get_reply_mailbox())?.map(|mailbox| mailbox.name);
        let (mailbox, timestamp) = (mailbox.unwrap_or_default(), self.router().now());
        let record = HistoryRecord { contact_id: contact.id, mailbox, timestamp, order: None };
        record.insert(transaction, (MessageDirection::Outgoing, seed.derive_id()), &body.to_vec())?;
        Ok((
            seed.derive_id(),
            OutgoingState { seed: Some(seed), mailbox_id: Some(contact.get_reply_mailbox()), ..state },
        ))
    }

    fn check_recipient(
        &self,
        transaction: &mut dyn Transaction,
        contact: &ContactRecord,
        mailbox_id: MailboxId,
    ) -> Result<(), ClientError> {
        if contact.is_blocked {
            return Err(ClientError::BlockedContact(contact.name.clone()));
        }
        let epoch = self.router().get_current_epoch();
        match MAILBOXES.get(transaction, &mailbox_id)? {
            Some(mailbox) if mailbox.last_epoch.is_none_or(|last_epoch| epoch <= last_epoch) => Ok(()),
            _ => Err(ClientError::ContactWithoutMailbox(contact.name.clone())),
        }
    }

    /// Puts the message `id` of the history in the outbox, as due now.
    fn queue_message(
        &self,
        transaction: &mut dyn Transaction,
        mut contact: ContactRecord,
        id: MessageId,
        mut state: OutgoingState,
    ) -> Result<(), ClientError> {
        if let Some(record) = OUTBOX.get(transaction, &id)? {
            return Ok(OutboxRecord { due_at: None, ..record }.save(transaction)?);
        }
        if state.is_confirmed {
            return Err(ClientError::ConfirmedMessage(id));
        }
        let seed = state.seed.ok_or(ClientError::MessageWithoutSeed(id))?;
        let index = find_sender_index(&contact, &state)
            .ok_or_else(|| ClientError::ContactWithoutMailbox(contact.name.clone()))?;
        self.check_recipient(transaction, &contact, contact.endpoints[index].get_mailbox())?;
        let mut conversation = Conversation::load(transaction, contact.endpoints[index].conversation_id)?;
        let position = match state.position.filter(|position| position.conversation_id == conversation.id) {
            Some(position) if !conversation.sent.precedes_replacement(position.sequence) => position,
            _ => conversation.append_message(transaction, id)?,
        };
        conversation.save(transaction)?;
        let endpoint = &mut contact.endpoints[index];
        let was_accepted = std::mem::replace(&mut endpoint.is_accepted, true);
        if endpoint.acknowledged_index < endpoint.count_moves() {
            // A message from before the move does not prove it.
            let includes_latest = position.sequence <= endpoint.move_sequence
                && endpoint.notice_epoch != self.router().get_current_epoch();
            queue_move_notices(self, transaction, endpoint, includes_latest)?;
            contact.save(transaction)?;
        } else if !was_accepted {
            contact.save(transaction)?;
        }
        state.position = Some(position);
        CONFIRMATIONS.delete(transaction, &id)?;
        OUTGOING_STATES.put(transaction, &id, &state)?;
        let payload = Payload::Content { written_at: state.last_save.is_none().then(|| self.read_clocks()) };
        Ok(OutboxRecord { seed, position, due_at: None, payload }.save(transaction)?)
    }
}

/// Returns the index of the endpoint of `contact` in which the message with `state` was written. From any other, its
/// text or its id would show that two mailboxes have one owner.
fn find_sender_index(contact: &ContactRecord, state: &OutgoingState) -> Option<usize> {
    let conversation_id = state.position.map(|position| position.conversation_id);
    contact
        .find_endpoint_index(|endpoint| endpoint.list_conversation_ids().any(|id| Some(id) == conversation_id))
        .or_else(|| {
            contact.find_endpoint_index(|endpoint| state.mailbox_id.is_some_and(|id| endpoint.mailboxes.contains(&id)))
        })
        .or((contact.endpoints.len() == 1).then_some(0))
}

/// Deletes the idempotency keys whose messages were all submitted and saved before `oldest_epoch`. The epoch of a
/// submission alone may be from a clock that was not corrected yet.
pub(crate) fn delete_expired_submissions(
    transaction: &mut dyn Transaction,
    oldest_epoch: Epoch,
) -> Result<(), StoreError> {
    for (key, submission) in IDEMPOTENCY_KEYS.list(transaction)? {
        let mut epoch = submission.epoch;
        for id in submission.ids.iter().filter(|_| submission.epoch < oldest_epoch) {
            let last_save = OUTGOING_STATES.get(transaction, id)?.and_then(|state| state.last_save);
            let pending_epoch = OUTBOX.contains(transaction, id)?.then_some(oldest_epoch);
            epoch = last_save.map(|(epoch, _)| epoch).into_iter().chain(pending_epoch).fold(epoch, Epoch::max);
        }
        if epoch < oldest_epoch {
            IDEMPOTENCY_KEYS.delete(transaction, &key)?;
        }
    }
    Ok(())
}

/// Erases the hash of each submission whose last message is in `deleted_ids`. Its key lasts as if it were from `epoch`,
/// because the epochs of its saves are deleted too.
pub(crate) fn erase_request_hashes(
    transaction: &mut dyn Transaction,
    deleted_ids: &BTreeSet<MessageId>,
    epoch: Epoch,
) -> Result<(), StoreError> {
    for (key, submission) in IDEMPOTENCY_KEYS.list(transaction)? {
        let mut needs_erasure = submission.ids.iter().any(|id| deleted_ids.contains(id));
        for id in &submission.ids {
            needs_erasure = needs_erasure && !OUTGOING_STATES.contains(transaction, id)?;
        }
        if needs_erasure {
            let (epoch, request_hash) = (epoch.max(submission.epoch), ERASED_REQUEST_HASH);
            IDEMPOTENCY_KEYS.put(transaction, &key, &Submission { epoch, request_hash, list: None, ..submission })?;
        }
    }
    Ok(())
}

pub(super) fn find_sent_message(
    transaction: &mut dyn Transaction,
    id: MessageId,
) -> Result<Option<(ContactRecord, OutgoingState)>, StoreError> {
    let Some(record) = HISTORY.get(transaction, &(MessageDirection::Outgoing, id))? else { return Ok(None) };
    Ok(CONTACTS.get(transaction, &record.contact_id)?.zip(OUTGOING_STATES.get(transaction, &id)?))
}
