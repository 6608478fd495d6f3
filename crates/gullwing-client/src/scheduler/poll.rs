//! The order of one poll's fetches, sends and reports.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_delivery::compute_deadline;
use gullwing_delivery::receive::{PollMode, PollOutcome};
use gullwing_protocol::directory::Direction;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Timestamp;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use super::attempt::connect_outbox_guards;
use super::erasure::{erase_by_proven_time, erase_timed_messages};
use super::inbox::ClientInbox;
use super::poll_report::PollReport;
use super::reports::{record_answered_poll, record_complete_poll, record_poll_after_loss, report_lost_envelopes};
use super::retry::{attempt_messages, list_released_records};
use crate::messaging::compose;
use crate::messaging::file_reception::list_pending_files;
use crate::messaging::messages::refresh_deliveries;
use crate::messaging::outbox::{get_oldest_retained_epoch, sample_reaction_delay};
use crate::messaging::reassembly::list_pending_messages;
use crate::messaging::release::list_unadmitted_messages;
use crate::messaging::revocations::submit_revocations;
use crate::model::ids::MailboxId;
use crate::store::StoreError;
use crate::{Client, ClientError, Event};

/// The most that slow connections add to the timeout of an explicit poll, as a multiple of that timeout.
const MAX_CONNECTION_ALLOWANCE_FACTOR: u32 = 3;

/// Which relays and mailboxes a poll asks.
#[derive(Clone, Copy)]
pub(crate) struct PollTarget {
    pub mode: PollMode,
    /// Absent for all mailboxes.
    pub mailbox_id: Option<MailboxId>,
}

impl From<PollMode> for PollTarget {
    fn from(mode: PollMode) -> Self {
        Self { mode, mailbox_id: None }
    }
}

/// Runs [`Client::poll`].
pub(crate) async fn run_poll(
    client: &Client,
    target @ PollTarget { mode, .. }: PollTarget,
    timeout: Duration,
) -> Result<PollReport, ClientError> {
    erase_by_proven_time(client)?;
    if mode != PollMode::Routine {
        client.router().restore_recovery_budget();
    }
    let (started_at, earliest_start_time) = (client.router().read_clocks(), client.router().estimate_earliest_time());
    let (deadline, reception_end, should_send) = (compute_deadline(timeout), CancellationToken::new(), SetOnce::new());
    let reception = async {
        let _end_guard = reception_end.drop_guard_ref();
        let mut report = receive_and_measure_connections(client, target, timeout).await?;
        if mode != PollMode::Routine && report.answer_count == 0 && !report.is_complete {
            // If a send guard connects, an outage may have ended, and an announcement may be waiting.
            let deadline = compute_deadline(extend_timeout(client, mode, timeout));
            if timeout_at(deadline, Box::pin(connect_outbox_guards(client))).await.unwrap_or(Ok(false))? {
                let timeout = extend_timeout(client, mode, timeout);
                report = report.merge_retry(Box::pin(receive_messages(client, target, timeout)).await?);
            } else {
                should_send.set(false).ok();
            }
        } else if report.retry_deadline.is_none() {
            should_send.set(true).ok();
        }
        Ok::<_, StoreError>(report)
    };
    // Each send needs a connection of its own, which can take as long as that of the fetch.
    let get_send_deadline =
        || if mode == PollMode::Routine { deadline } else { compute_deadline(extend_timeout(client, mode, timeout)) };
    let sends = async {
        tokio::select! {
            biased;
            &should_send = should_send.wait() => if !should_send { return Ok(BTreeSet::new()) },
            () = sleep_until(deadline), if mode == PollMode::Routine => return Ok(BTreeSet::new()),
            () = wait_for_fetch(client, &reception_end, mode, timeout) => {}
        }
        send_due_messages(client, get_send_deadline()).await
    };
    let (reception_result, send_result) = tokio::join!(reception, sends);
    let log_error = |error: &StoreError| tracing::warn!(%error, "the outbox was not retried");
    let (mut report, attempted_ids) = (reception_result?, send_result.inspect_err(log_error).unwrap_or_default());
    if report.is_complete && report.is_directory_overdue {
        report.is_complete = false;
        report.retry_deadline = (mode != PollMode::Routine).then(|| compute_retry_deadline(client)).transpose()?;
    }
    if report.answer_count > 0 {
        let deadline = get_send_deadline();
        let revocations = timeout_at(deadline, Box::pin(retry_revocations(client)));
        tokio::join!(send_delayed_messages(client, &attempted_ids, deadline), revocations)
            .0
            .inspect_err(log_error)
            .ok();
    }
    // The caller has not seen the deliveries yet, so beside any, only what had expired at the start is erased.
    let idle_time = client.router().get_checked_time().filter(|_| report.delivered.is_empty());
    let erasure_time = match idle_time.or(client.router().get_checked_time_at(&started_at)) {
        Some(start_time) => Some(start_time.timestamp()),
        None => (report.answer_count == 0 && !client.receive_state().is_following()).then_some(earliest_start_time),
    };
    if let Some(Err(error)) = erasure_time.map(|time| erase_timed_messages(client, time)) {
        tracing::warn!(%error, "the expired messages are not erased yet");
    }
    if let Err(error) = client.log_released_deliveries() {
        tracing::warn!(%error, "a delivery was not added to the event log yet");
    }
    refresh_deliveries(client.store(), &mut report.delivered);
    Ok(report)
}

/// Continues the submissions of an interrupted recovery.
pub(super) async fn retry_revocations(client: &Client) {
    if let Err(error) = submit_revocations(client.router(), client.store(), client.wallet()).await {
        tracing::warn!(%error, "the revocation of the lost device is not certified yet");
    }
}

fn is_held(client: &Client, id: MessageId) -> Result<bool, StoreError> {
    client.store().read(|transaction| Ok(compose::find_hold(transaction, id)?.is_some()))
}

/// Attempts the messages that have no delay. Returns those for which the rest of the poll can change nothing.
async fn send_due_messages(client: &Client, deadline: Instant) -> Result<BTreeSet<MessageId>, StoreError> {
    let (mut records, mut attempted_ids) = (list_released_records(client)?, BTreeSet::new());
    records.retain(|(_, record)| record.due_at.is_none());
    for (id, _) in &records {
        if !is_held(client, *id)? {
            attempted_ids.insert(*id);
        }
    }
    let messages = Vec::from_iter(records.into_iter().map(|(id, _)| (id, Duration::ZERO)));
    attempt_messages(client, messages, deadline).await.map(|_| attempted_ids)
}

/// Ends a poll. Sends the messages other than `attempted_ids` that are due in the first half of the time until
/// `deadline`, such as those whose recipient's new route it has fetched. Each that is due already gets a new random
/// delay, because its put would otherwise coincide with the poll.
async fn send_delayed_messages(
    client: &Client,
    attempted_ids: &BTreeSet<MessageId>,
    deadline: Instant,
) -> Result<(), StoreError> {
    let (max_delay, mut messages) = (deadline.saturating_duration_since(Instant::now()) / 2, Vec::new());
    for (id, record) in list_released_records(client)?.into_iter().filter(|(id, _)| !attempted_ids.contains(id)) {
        let delay = match record.get_delay(client.router()) {
            Duration::ZERO => sample_reaction_delay(client.router(), max_delay),
            delay => delay,
        };
        if delay < max_delay && !is_held(client, id)? {
            messages.push((id, delay));
        }
    }
    attempt_messages(client, messages, deadline).await.map(drop)
}

/// Adds the allowance for slow connections to the `timeout` of an explicit poll.
fn extend_timeout(client: &Client, mode: PollMode, timeout: Duration) -> Duration {
    let factor = if mode == PollMode::Routine { 0 } else { MAX_CONNECTION_ALLOWANCE_FACTOR };
    timeout.saturating_add(client.router().get_connection_allowance().min(timeout.saturating_mul(factor)))
}

/// Like [`receive_messages`]. An explicit poll starts again if its connections prove to be slower
/// than it had allowed.
async fn receive_and_measure_connections(
    client: &Client,
    target @ PollTarget { mode, .. }: PollTarget,
    timeout: Duration,
) -> Result<PollReport, StoreError> {
    let (start_time, first_timeout) = (Instant::now(), extend_timeout(client, mode, timeout));
    let mut report = receive_messages(client, target, first_timeout).await?;
    if mode != PollMode::Routine && report.answer_count == 0 && !report.is_complete {
        let measurement = client.router().wait_for_connection_measurement(start_time);
        timeout_at(compute_deadline(timeout.saturating_mul(MAX_CONNECTION_ALLOWANCE_FACTOR)), measurement).await.ok();
        let timeout = extend_timeout(client, mode, timeout);
        if timeout > first_timeout {
            report = report.merge_retry(Box::pin(receive_messages(client, target, timeout)).await?);
        }
    }
    Ok(report)
}

/// Waits for `reception_end`, so that a waiting announcement redirects the pending messages even while the validators
/// are down. The fetch gets at least half of `timeout` beyond the duration of a connection.
async fn wait_for_fetch(client: &Client, reception_end: &CancellationToken, mode: PollMode, timeout: Duration) {
    if mode != PollMode::Routine {
        let fetch = async {
            client.router().wait_for_open_link(&[Direction::Receive]).await;
            sleep_until(compute_deadline(extend_timeout(client, mode, timeout) / 2)).await;
        };
        reception_end.run_until_cancelled(fetch).await;
        return;
    }
    let fetch = async {
        timeout_at(compute_deadline(timeout / 2), reception_end.cancelled()).await.ok();
        Instant::now()
    };
    // `timeout` may not cover two connections in sequence, so those of the sends are opened during the fetch.
    let connect_guards = async {
        let link = client.router().wait_for_open_link(&[Direction::Receive, Direction::Send]);
        if timeout_at(compute_deadline(timeout / 16), reception_end.run_until_cancelled(link)).await.is_ok() {
            return Duration::ZERO;
        }
        let started_at = Instant::now();
        if let Err(error) = Box::pin(connect_outbox_guards(client)).await {
            tracing::debug!(%error, "no send guard was dialed in advance");
        }
        started_at.elapsed()
    };
    let (send_time, connection_duration) = tokio::join!(fetch, connect_guards);
    // Only a successful fetch lets a put leave earlier than it would without those connections.
    if !connection_duration.is_zero() {
        sleep_until(send_time + connection_duration).await;
    }
}

/// Polls without sending the outbox.
pub(super) async fn receive_messages(
    client: &Client,
    PollTarget { mode, mailbox_id }: PollTarget,
    timeout: Duration,
) -> Result<PollReport, StoreError> {
    let inbox = ClientInbox::for_poll(client, mailbox_id);
    let outcome = inbox.create_receiver().poll(mode, timeout).await?;
    build_report(client, &inbox, mode, &outcome)
}

/// Draws the conclusions from `outcome`, and returns them with the messages that `inbox` has collected.
fn build_report(
    client: &Client,
    inbox: &ClientInbox<'_>,
    mode: PollMode,
    outcome: &PollOutcome,
) -> Result<PollReport, StoreError> {
    let &PollOutcome { is_complete, incomplete_cause, is_narrow, is_directory_overdue, answer_count, .. } = outcome;
    let (receiver, oldest_epoch) = (inbox.create_receiver(), get_oldest_retained_epoch(client.router()));
    let pending = client.store().read(|transaction| {
        let mut pending = receiver.list_pending_envelopes(transaction)?;
        pending.extend(list_pending_messages(transaction)?);
        pending.retain(|message| message.epoch >= oldest_epoch);
        Ok::<_, StoreError>(pending)
    })?;
    let mut report = PollReport {
        pending,
        is_complete,
        incomplete_cause,
        is_directory_overdue,
        answer_count,
        ..inbox.take_report()
    };
    // A message that one mailbox lacks may be waiting in another.
    let is_conclusive = is_complete && inbox.mailbox_id.is_none();
    if is_conclusive {
        // No backlog is left, even if a follower's fetch still waits for a relay.
        let mut deliveries = client.delivery_queue().take_deliveries();
        refresh_deliveries(client.store(), &mut deliveries);
        client.emit_events(deliveries.into_iter().map(Event::Delivered));
        record_complete_poll(client, mode, outcome, &mut report)?;
    } else {
        report.retry_deadline = (!is_complete).then(|| receiver.compute_retry_deadline()).transpose()?;
        if answer_count > 0 {
            record_answered_poll(client, None)?;
        }
        if outcome.is_searched && inbox.mailbox_id.is_none() {
            record_poll_after_loss(client, outcome, &mut report)?;
        }
    }
    receiver.erase_expired_state()?;
    if is_conclusive {
        report.missing.extend(report_lost_envelopes(client)?);
    }
    // These must not delay the conclusion that a chunk is missing, which gets it repeated.
    let pending_files = client.store().read(list_pending_files)?;
    report.pending.extend(pending_files.into_iter().filter(|file| file.epoch >= oldest_epoch));
    report.pending.extend(client.store().read(|transaction| list_unadmitted_messages(client.router(), transaction))?);
    report.is_complete &= !is_narrow;
    Ok(report)
}

fn compute_retry_deadline(client: &Client) -> Result<Timestamp, StoreError> {
    ClientInbox::new(client).create_receiver().compute_retry_deadline()
}
