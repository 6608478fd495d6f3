//! Sending the user's messages.

use std::time::Duration;

use futures::future::{join, join_all};
use gullwing_delivery::compute_deadline;
use gullwing_protocol::message::MessageId;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use crate::contacts::find_contact;
use crate::messaging::drafts::Draft;
use crate::messaging::file_sending::is_descriptor_sealed;
use crate::messaging::group_changes::list_queued_instructions;
use crate::messaging::lifecycle::{confirm_conversation, is_unchecked};
use crate::messaging::outbox::shared_values::list_queued_values;
use crate::messaging::outbox::{OutboxRecord, withdraw_message};
use crate::messaging::sent_messages::read_saved_report;
use crate::messaging::submission::{QueuedMessage, has_submission, queue_message, requeue_message, submit_message};
use crate::scheduler::{
    RetryPolicy, attempt_messages, build_pending_report, read_clocks, run_attempts, synchronize_groups,
};
use crate::send::SendError;
use crate::store::{StoreError, Transaction};
use crate::{Client, ClientError, ErrorKind, SendOptions, SendReport, SendStatus};

/// The result of a send for one recipient.
#[derive(Debug)]
pub struct RecipientReport {
    /// The recipient's name.
    pub contact: String,
    /// The broadcast list or group that the send addressed.
    pub list: Option<String>,
    /// The id of this recipient's message.
    pub id: MessageId,
    /// After an error the history lists the message as failed, and [`crate::Client::resend_message`] sends it.
    pub result: Result<SendReport, ClientError>,
}

impl Client {
    /// Sends `body`, of at most 64 KiB, to `contact`. After `timeout` without a newly saved envelope, the message stays
    /// in the outbox and is reported as pending. So it is at once, with a reason, if the contact's device is revoked.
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
            let (id, message) = Draft::from_text(body).insert_message(self.router(), transaction, &contact)?;
            message.save(transaction, id)?;
            queue_message(self.router(), transaction, id, read_clocks(self)).map(|()| id)
        })
    }

    /// Sends the enqueued message `id`, with retries, until it is saved or `timeout` has passed without a newly saved
    /// envelope. After an error the message stays in the outbox.
    pub async fn transmit_message(&self, id: MessageId, timeout: Duration) -> Result<SendReport, ClientError> {
        // The user has requested this message, and so has checked its recipient.
        let find_unchecked_id = |transaction: &mut dyn Transaction| match OutboxRecord::load(transaction, id)? {
            Some(OutboxRecord { conversation_id: id, .. }) => Ok(is_unchecked(transaction, id)?.then_some(id)),
            None => Ok::<_, StoreError>(None),
        };
        if let Some(conversation_id) = self.store().read(find_unchecked_id)? {
            self.store().write(|transaction| confirm_conversation(transaction, conversation_id))?;
        }
        self.run_send(id, compute_deadline(timeout), &Notify::new()).await
    }

    /// Sends the message `id`, and then the timer and the voucher with which its recipient answers, if it lacks them.
    async fn run_send(&self, id: MessageId, deadline: Instant, progress: &Notify) -> Result<SendReport, ClientError> {
        let report = run_attempts(self, id, RetryPolicy::Send, Duration::ZERO, deadline, progress).await?;
        if report.status == SendStatus::Saved {
            for id in self.store().read(|transaction| list_queued_values(transaction, id)).unwrap_or_default() {
                let attempts = run_attempts(self, id, RetryPolicy::Send, Duration::ZERO, deadline, progress);
                if let Err(error) = Box::pin(attempts).await {
                    tracing::warn!(%error, "the conversation's timer or new voucher stays in the outbox");
                }
            }
        }
        Ok(report)
    }

    /// Sends `body` to the contact `name`, or to each member of the broadcast list or group `name` that is not blocked, with one
    /// `timeout` as in [`Client::send`].
    pub async fn send_message(
        &self,
        name: &str,
        body: &[u8],
        options: &SendOptions,
        timeout: Duration,
    ) -> Result<Vec<RecipientReport>, ClientError> {
        self.send_draft(name, Draft::from_text(body), options, timeout).await
    }

    pub(super) async fn send_draft(
        &self,
        name: &str,
        draft: Draft<'_>,
        options: &SendOptions,
        timeout: Duration,
    ) -> Result<Vec<RecipientReport>, ClientError> {
        let (deadline, client) = (compute_deadline(timeout), &self.bind_interruption());
        synchronize_groups(self, true)?;
        let (list, messages) = self.store().write(|transaction| {
            submit_message(self.router(), transaction, (name, draft), options, read_clocks(self))
        })?;
        if messages.len() > 1 {
            // One redemption replaces one per member. Each attempt reports its own lack of tokens.
            let envelope_count = draft.body.len().div_ceil(self.parameters().coding.body_capacity()).max(1);
            let redemption = self.wallet().prefetch(messages.len() * envelope_count);
            tokio::select! {
                biased;
                () = client.get_interruption().cancelled_owned() => {}
                _ = timeout_at(compute_deadline(timeout / 2), redemption) => {}
            }
        }
        let progress = Notify::new();
        let transmit_message = async |(contact, id, result): QueuedMessage| {
            let result = match result {
                Ok(()) => client.transmit_or_withdraw(id, deadline, &progress).await,
                Err(error) => Err(error),
            };
            RecipientReport { contact, list: list.clone(), id, result }
        };
        // A user that only writes must not leave the members without a removal.
        let instruction_ids = self.store().read(|transaction| list_queued_instructions(transaction, name))?;
        let instructions = instruction_ids.into_iter().map(|id| (id, Duration::ZERO));
        let (_, mut reports) = join(
            attempt_messages(client, instructions, deadline),
            join_all(messages.into_iter().map(transmit_message)),
        )
        .await;
        let is_blocked = |report: &RecipientReport| matches!(report.result, Err(ClientError::BlockedContact(_)));
        if !reports.iter().all(is_blocked) {
            reports.retain(|report| !is_blocked(report));
        }
        Ok(reports)
    }

    /// Sends the message `id` of the history again, whether it is failed, pending, saved or expired. It keeps its
    /// id, so a recipient that already has it does not get it twice. That of a group goes to each member that has not
    /// confirmed it, and the report is that of a copy which is not saved, if there is one.
    pub async fn resend_message(&self, id: MessageId, timeout: Duration) -> Result<SendReport, ClientError> {
        let deadline = compute_deadline(timeout);
        let ids =
            self.store().write(|transaction| requeue_message(self.router(), transaction, id, read_clocks(self)))?;
        let progress = Notify::new();
        let results = join_all(ids.into_iter().map(|id| self.transmit_or_withdraw(id, deadline, &progress))).await;
        let get_rank =
            |result: &Result<SendReport, _>| result.as_ref().ok().map(|report| report.status == SendStatus::Saved);
        results.into_iter().min_by_key(get_rank).expect("at least one message is queued")
    }

    /// Returns whether a send with `idempotency_key` has committed its message, although it may still be running.
    pub fn has_submission(&self, idempotency_key: &str) -> Result<bool, ClientError> {
        let options = SendOptions { idempotency_key: Some(idempotency_key.to_owned()), ..SendOptions::default() };
        Ok(self.store().read(|transaction| has_submission(transaction, &options))?)
    }

    /// Makes the running sends return as if their timeouts had passed.
    pub fn interrupt_sends(&self) {
        std::mem::take(&mut *self.active_sends().interruption.lock()).cancel();
    }

    async fn transmit_or_withdraw(
        &self,
        id: MessageId,
        deadline: Instant,
        group_progress: &Notify,
    ) -> Result<SendReport, ClientError> {
        let result = self.run_send(id, deadline, group_progress).await;
        let Err(error) = result else { return result };
        // After a failure of the store, the relays may have the message. So they may if only a file's renewal lacks tokens.
        let is_renewal = matches!(error, ClientError::Send(SendError::Token(_)))
            && self.store().read(|transaction| is_descriptor_sealed(transaction, id)).unwrap_or(true);
        if error.kind() != ErrorKind::Storage
            && !is_renewal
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
            let is_queued = OutboxRecord::load(transaction, id)?.is_some();
            Ok::<_, StoreError>(!is_queued && read_saved_report(transaction, id)?.is_none())
        });
        if is_withdrawn.unwrap_or(false) || matches!(error, ClientError::BlockedContact(_)) {
            return Err(error);
        }
        let pending_reason = Some(error.to_string());
        let report = build_pending_report(self, id, pending_reason.clone());
        Ok(report.unwrap_or(SendReport { pending_reason, ..SendReport::new(id, SendStatus::Pending, None) }))
    }
}
