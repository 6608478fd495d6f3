//! When the messages of the outbox are attempted. Sends, polls and followers share one function.

use std::ops::ControlFlow::{Break, Continue};
use std::time::Duration;

use futures::future::try_join_all;
use gullwing_protocol::message::MessageId;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::attempt::{AttemptOutcome, attempt_message};
use super::file_attempt::attempt_file;
use super::send_markers::maintain_marker;
use crate::message_options::find_options_mismatch;
use crate::messaging::active_sends::ActiveSend;
use crate::messaging::lifecycle::is_unchecked;
use crate::messaging::outbox::OutboxRecord;
use crate::messaging::routes::Hold;
use crate::messaging::sent_messages::read_saved_report;
use crate::routing::{Priority, RoutingError};
use crate::send::{SendError, read_progress};
use crate::store::StoreError;
use crate::tokens::TokenError;
use crate::{Client, ClientError, ErrorKind, SendReport, SendStatus};

/// Which failures end the attempts for a message.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RetryPolicy {
    /// Those that need the user's action.
    Send,
    /// All.
    Poll,
    /// All. Unlike a poll, a follower waits for another call's attempt, and logs each reason only once.
    Follow,
}

/// Returns whether an attempt failed because its message has left the outbox.
pub(super) fn is_withdrawal(error: &ClientError) -> bool {
    matches!(error, ClientError::UnknownMessage(_) | ClientError::BlockedContact(_) | ClientError::EndedMembership(_))
}

/// Returns the messages that a poll or a follower schedules. The delay of one that is unchecked starts at its check.
pub(super) fn list_released_records(client: &Client) -> Result<Vec<(MessageId, OutboxRecord)>, StoreError> {
    client.store().read(|transaction| {
        let mut records = Vec::new();
        for (id, record) in OutboxRecord::list_roots(transaction)? {
            if !is_unchecked(transaction, record.conversation_id)? {
                records.push((id, record));
            }
        }
        Ok(records)
    })
}

/// Makes one attempt for each of `messages`, after its delay, and returns the state of those that are not withdrawn.
pub(crate) async fn attempt_messages(
    client: &Client,
    messages: impl IntoIterator<Item = (MessageId, Duration)>,
    deadline: Instant,
) -> Result<Vec<SendReport>, StoreError> {
    let messages = Vec::from_iter(messages);
    let sends = Vec::from_iter(messages.iter().map(|(id, _)| client.active_sends().join_send(*id)));
    let attempts = messages.into_iter().map(|(id, delay)| async move {
        match run_attempts(client, id, RetryPolicy::Poll, delay, deadline, &Notify::new()).await {
            Err(error) if is_withdrawal(&error) => Ok(None),
            result => result.or_else(|error| build_pending_report(client, id, Some(error.to_string()))).map(Some),
        }
    });
    // The attempt of one message also sends the instruction or announcement that it needs, whose own attempt then yields.
    let reports = try_join_all(attempts).await?.into_iter().zip(sends);
    Ok(reports.filter_map(|(report, send)| send.saved_report.get().cloned().or(report)).collect())
}

/// Attempts the message `id` after `delay`, until it is saved, `policy` ends the attempts or `deadline` passes. For
/// [`RetryPolicy::Send`], each saved envelope of the calls that share `group_progress` restarts the time until `deadline`.
pub(crate) async fn run_attempts(
    client: &Client,
    id: MessageId,
    policy: RetryPolicy,
    delay: Duration,
    deadline: Instant,
    group_progress: &Notify,
) -> Result<SendReport, ClientError> {
    let (send, mut last_error) = (client.active_sends().join_send(id), None);
    let idle_timeout = if policy == RetryPolicy::Send { deadline - Instant::now() } else { Duration::ZERO };
    let attempts = async {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let mut failure_count = 0;
        loop {
            match (run_exclusive_attempt(client, id, &send, policy).await, policy) {
                (Err(ClientError::Send(error)), RetryPolicy::Send) if error.is_retriable() => {
                    last_error = Some(ClientError::from(error).to_string());
                }
                (result, _) => return result.inspect(|_| group_progress.notify_waiters()),
            }
            failure_count += 1;
            client.router().wait_for_retry(Priority::Send, failure_count).await;
        }
    };
    let result = tokio::select! {
        biased;
        report = send.saved_report.wait() => return Ok(report.clone()),
        () = client.get_interruption().cancelled_owned() => None,
        result = attempts => Some(result),
        () = send.wait_for_timeout(deadline, idle_timeout, group_progress) => None,
        never = maintain_marker(client, id), if policy == RetryPolicy::Send => match never {},
    };
    result.unwrap_or_else(|| Ok(build_pending_report(client, id, last_error)?))
}

async fn run_exclusive_attempt(
    client: &Client,
    id: MessageId,
    send: &ActiveSend,
    policy: RetryPolicy,
) -> Result<SendReport, ClientError> {
    if let Some(reason) = find_options_mismatch(client, id)? {
        return Ok(build_pending_report(client, id, Some(reason))?);
    }
    let (router, permits) = (client.router(), &client.active_sends().background_permits);
    let is_queued = permits.available_permits() == 0;
    let mut permit = if policy == RetryPolicy::Send { None } else { permits.acquire().await.ok() };
    match policy {
        RetryPolicy::Follow => router.wait_for_retry(Priority::Send, 0).await,
        // The attempts that preceded this one have spent the retry budget.
        RetryPolicy::Poll if is_queued && !router.draw_retry_delay(Priority::Send, 0).is_zero() => {
            return Ok(build_pending_report(client, id, Some(RoutingError::NoGuard.to_string()))?);
        }
        _ => {}
    }
    let record_progress = || send.progress.notify_waiters();
    let (result, _attempt_guard) = loop {
        let attempt_guard = match send.attempt_lock.try_lock() {
            Ok(guard) => guard,
            Err(_) if policy == RetryPolicy::Poll => return Ok(build_pending_report(client, id, None)?),
            Err(_) => send.attempt_lock.lock().await,
        };
        let result = match Box::pin(attempt_message(client, id, &record_progress)).await {
            Ok(Continue(chunks)) => {
                // Chunks have a limit of their own, so no short message waits for a file.
                drop(permit.take());
                Box::pin(attempt_file(client, id, chunks, &record_progress)).await
            }
            Ok(Break(outcome)) => Ok(outcome),
            Err(error) => Err(error),
        };
        let Ok(AttemptOutcome::Held(Hold::QueuedInstruction(instruction_id))) = result else {
            break (result, Some(attempt_guard));
        };
        // The attempt of the instruction may need this message as its announcement.
        drop(attempt_guard);
        let instruction = client.active_sends().join_send(instruction_id);
        match Box::pin(run_exclusive_attempt(client, instruction_id, &instruction, RetryPolicy::Send)).await {
            Ok(report) if report.status == SendStatus::Pending => break (result, None),
            // The relays have the instruction, so it holds this message no longer.
            Err(ClientError::Send(SendError::UnconfirmedEpoch)) => record_progress(),
            Err(error) if !is_withdrawal(&error) => break (Err(error), None),
            _ => record_progress(),
        }
    };
    if let Err(error) = &result
        && policy != RetryPolicy::Send
    {
        record_failure(client, id, error, policy)?;
    }
    match result? {
        AttemptOutcome::Held(hold) => Ok(build_pending_report(client, id, Some(hold.to_string()))?),
        AttemptOutcome::Saved { report, announcement_id } => {
            // Without the route the recipient cannot reply. A failed announcement stays in the outbox.
            if let Some(id) = announcement_id {
                let announcement = client.active_sends().join_send(id);
                Box::pin(run_exclusive_attempt(client, id, &announcement, RetryPolicy::Send)).await.ok();
            }
            send.saved_report.set(report.clone()).ok();
            Ok(report)
        }
    }
}

/// Returns whether `error` is that of an issuer, which no check of the user's own connection explains.
fn is_issuer_failure(error: &ClientError) -> bool {
    match error {
        ClientError::Send(SendError::Token(TokenError::Routing(error))) => !error.is_guard_failure(),
        ClientError::Send(SendError::Token(error)) => error.is_retriable(),
        _ => false,
    }
}

/// Tells the user of an `error` that no retry ends, or that is an issuer's, because no send is waiting to return it.
fn record_failure(client: &Client, id: MessageId, error: &ClientError, policy: RetryPolicy) -> Result<(), StoreError> {
    let needs_user = !is_withdrawal(error) && !matches!(error.kind(), ErrorKind::Network | ErrorKind::Storage);
    let pending_reason = match needs_user {
        true => Some(error.to_string()),
        false => is_issuer_failure(error).then(|| "the voucher's issuer provides no tokens at the moment".to_owned()),
    };
    let record = client.store().read(|transaction| OutboxRecord::load(transaction, id))?;
    let is_new = record.is_some_and(|record| record.pending_reason != pending_reason);
    if needs_user && (is_new || policy == RetryPolicy::Poll) {
        tracing::warn!("message {id} stays pending: {error}");
    }
    if !is_new {
        return Ok(());
    }
    client.store().write(|transaction| match OutboxRecord::load(transaction, id)? {
        Some(record) => OutboxRecord { pending_reason, ..record }.save(transaction),
        None => Ok(()),
    })
}

/// Returns the report of a message that this call has not saved. Another process may have.
pub(crate) fn build_pending_report(
    client: &Client,
    id: MessageId,
    pending_reason: Option<String>,
) -> Result<SendReport, StoreError> {
    client.store().read(|transaction| match read_saved_report(transaction, id)? {
        Some(report) => Ok(report),
        None => Ok(SendReport {
            pending_reason,
            ..SendReport::new(id, SendStatus::Pending, read_progress(transaction, id)?)
        }),
    })
}
