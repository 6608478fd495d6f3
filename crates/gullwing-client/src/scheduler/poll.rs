//! The order of one poll's fetches, sends and reports.

use std::time::Duration;

use futures::future::try_join;
use gullwing_delivery::compute_deadline;
use gullwing_delivery::receive::{PollMode, PollOutcome};
use gullwing_protocol::directory::Direction;
use gullwing_protocol::time::Timestamp;
use tokio::sync::SetOnce;
use tokio::time::{Instant, sleep_until, timeout_at};
use tokio_util::sync::CancellationToken;

use super::inbox::ClientInbox;
use super::poll_report::PollReport;
use super::reports::report_lost_envelopes;
use crate::event::Event;
use crate::store::StoreError;
use crate::{Client, ClientError, incoming};

/// The most that slow connections add to the timeout of an explicit poll, as a multiple of that timeout.
const MAX_CONNECTION_ALLOWANCE_FACTOR: u32 = 3;

/// Runs [`Client::poll`].
pub(crate) async fn run_poll(client: &Client, mode: PollMode, timeout: Duration) -> Result<PollReport, ClientError> {
    let (start_time, deadline) = (Instant::now(), compute_deadline(timeout));
    let (reception_end, outbox_decision) = (CancellationToken::new(), SetOnce::new());
    let reception = async {
        let _end_guard = reception_end.drop_guard_ref();
        let mut report = receive_and_measure_connections(client, mode, timeout).await?;
        let mut has_send_guard = false;
        if mode != PollMode::Routine && report.answer_count == 0 && !report.is_complete {
            // If a send guard connects, an outage may have ended, and a notice may be waiting.
            let connection = timeout_at(
                compute_deadline(extend_timeout(client, mode, timeout)),
                Box::pin(client.connect_outbox_guards()),
            );
            has_send_guard = connection.await.unwrap_or(Ok(false))?;
            if has_send_guard {
                let PollReport { delivered, missing, .. } = report;
                report = Box::pin(receive_and_search_gaps(client, mode, extend_timeout(client, mode, timeout))).await?;
                report.delivered.splice(..0, delivered);
                report.missing.splice(..0, missing);
            } else {
                outbox_decision.set(false).ok();
            }
        } else if report.retry_deadline.is_none() {
            outbox_decision.set(true).ok();
        }
        Ok::<_, StoreError>((report, has_send_guard))
    };
    // Each send needs a connection of its own, which can take as long as that of the fetch.
    let get_send_deadline =
        || if mode == PollMode::Routine { deadline } else { compute_deadline(extend_timeout(client, mode, timeout)) };
    let sends = async {
        let should_send = tokio::select! {
            biased;
            &should_send = outbox_decision.wait() => should_send,
            () = sleep_until(deadline), if mode == PollMode::Routine => false,
            () = wait_for_notices(client, &reception_end, mode, timeout) => true,
        };
        if !should_send {
            return Ok(Default::default());
        }
        let held_ids = client.list_held_ids(mode, start_time)?;
        // A hold must also time out if only the send guards work.
        let connect_guards = async {
            let connection = async { timeout_at(deadline, Box::pin(client.connect_outbox_guards())).await };
            Ok(mode == PollMode::Routine && !held_ids.is_empty() && connection.await.unwrap_or(Ok(false))?)
        };
        let ((), has_send_guard) =
            try_join(client.send_released_messages(&held_ids, get_send_deadline()), connect_guards).await?;
        Ok((held_ids, has_send_guard))
    };
    let (reception_result, send_result) = tokio::join!(reception, sends);
    let (mut report, had_send_guard) = reception_result?;
    let log_error = |error: &StoreError| tracing::warn!(%error, "the outbox was not retried");
    let (held_ids, has_send_guard) = send_result.inspect_err(log_error).unwrap_or_default();
    if report.is_complete && report.is_directory_overdue {
        report.is_complete = false;
        report.retry_deadline = (mode != PollMode::Routine).then(|| compute_retry_deadline(client)).transpose()?;
    }
    if report.answer_count > 0 || had_send_guard || has_send_guard || (report.is_complete && !held_ids.is_empty()) {
        client.send_delayed_messages(start_time, &held_ids, get_send_deadline()).await.inspect_err(log_error).ok();
    }
    if let Err(error) = client.log_released_deliveries() {
        tracing::warn!(%error, "a delivery was not added to the event log yet");
    }
    client.refresh_deliveries(&mut report.delivered);
    Ok(report)
}

/// Adds the allowance for slow connections to the `timeout` of an explicit poll.
fn extend_timeout(client: &Client, mode: PollMode, timeout: Duration) -> Duration {
    let factor = if mode == PollMode::Routine { 0 } else { MAX_CONNECTION_ALLOWANCE_FACTOR };
    timeout.saturating_add(client.router().get_connection_allowance().min(timeout.saturating_mul(factor)))
}

/// Like [`receive_and_search_gaps`]. An explicit poll starts again if its connections prove to be slower
/// than it had allowed.
async fn receive_and_measure_connections(
    client: &Client,
    mode: PollMode,
    timeout: Duration,
) -> Result<PollReport, StoreError> {
    let (start_time, first_timeout) = (Instant::now(), extend_timeout(client, mode, timeout));
    let mut report = receive_and_search_gaps(client, mode, first_timeout).await?;
    if mode != PollMode::Routine && report.answer_count == 0 && !report.is_complete {
        let measurement = client.router().wait_for_connection_measurement(start_time);
        timeout_at(compute_deadline(timeout.saturating_mul(MAX_CONNECTION_ALLOWANCE_FACTOR)), measurement).await.ok();
        let timeout = extend_timeout(client, mode, timeout);
        if timeout > first_timeout {
            let PollReport { delivered, missing, .. } = report;
            report = Box::pin(receive_and_search_gaps(client, mode, timeout)).await?;
            report.delivered.splice(..0, delivered);
            report.missing.splice(..0, missing);
        }
    }
    Ok(report)
}

/// Waits for `reception_end`, because a waiting notice of a move must redirect the pending messages before they go to
/// the former mailbox. The fetch gets at least half of `timeout` beyond the duration of a connection.
async fn wait_for_notices(client: &Client, reception_end: &CancellationToken, mode: PollMode, timeout: Duration) {
    if mode != PollMode::Routine {
        let wait_for_fetch = async {
            client.router().wait_for_open_link(&[Direction::Receive]).await;
            sleep_until(compute_deadline(extend_timeout(client, mode, timeout) / 2)).await;
        };
        reception_end.run_until_cancelled(wait_for_fetch).await;
        return;
    }
    let wait_for_fetch = async {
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
        if let Err(error) = Box::pin(client.connect_outbox_guards()).await {
            tracing::debug!(%error, "no send guard was dialed in advance");
        }
        started_at.elapsed()
    };
    let (send_time, connection_duration) = tokio::join!(wait_for_fetch, connect_guards);
    // Only a successful fetch lets a put leave earlier than it would without those connections.
    if !connection_duration.is_zero() {
        sleep_until(send_time + connection_duration).await;
    }
}

/// Polls without sending the outbox.
pub(crate) async fn receive_messages(
    client: &Client,
    mode: PollMode,
    timeout: Duration,
) -> Result<PollReport, StoreError> {
    let inbox = ClientInbox::for_poll(client);
    let outcome = inbox.create_receiver().poll(mode, timeout).await?;
    build_report(client, &inbox, mode, &outcome)
}

/// Like [`receive_messages`]. An explicit poll is complete only if it has searched the gaps that it found.
async fn receive_and_search_gaps(client: &Client, mode: PollMode, timeout: Duration) -> Result<PollReport, StoreError> {
    let inbox = ClientInbox::for_poll(client);
    let receiver = inbox.create_receiver();
    let outcome = receiver.poll(mode, timeout).await?;
    let report = build_report(client, &inbox, mode, &outcome)?;
    if mode != PollMode::Routine
        && report.is_complete
        && let Some(outcome) = receiver.run_new_searches(mode, timeout, &outcome).await?
    {
        return Ok(report.append(build_report(client, &inbox, mode, &outcome)?));
    }
    Ok(report)
}

/// Draws the conclusions from `outcome`, and returns them with the messages that `inbox` has collected.
fn build_report(
    client: &Client,
    inbox: &ClientInbox<'_>,
    mode: PollMode,
    outcome: &PollOutcome,
) -> Result<PollReport, StoreError> {
    let &PollOutcome { start_time, is_complete, is_narrow, is_directory_overdue, answer_count } = outcome;
    let (receiver, oldest_epoch) = (inbox.create_receiver(), client.get_oldest_retained_epoch());
    let pending = client.store().read(|transaction| {
        let mut pending = receiver.list_pending_envelopes(transaction)?;
        pending.extend(incoming::list_pending_messages(transaction)?);
        pending.retain(|message| message.epoch >= oldest_epoch);
        Ok::<_, StoreError>(pending)
    })?;
    let mut report = PollReport { pending, is_complete, is_directory_overdue, answer_count, ..inbox.take_report() };
    if is_complete {
        // No backlog is left, even if a follower's visit still waits for a relay.
        let mut deliveries = client.delivery_queue().take_deliveries();
        client.refresh_deliveries(&mut deliveries);
        client.emit_events(deliveries.into_iter().map(Event::Delivered));
        client.record_complete_poll(mode, start_time, &mut report)?;
    } else {
        report.retry_deadline = Some(receiver.compute_retry_deadline()?);
        if answer_count > 0 {
            client.complete_pending_retirements()?;
        }
    }
    receiver.erase_expired_state()?;
    if is_complete {
        report.missing.extend(report_lost_envelopes(client)?);
    }
    report.is_complete &= !is_narrow;
    Ok(report)
}

fn compute_retry_deadline(client: &Client) -> Result<Timestamp, StoreError> {
    ClientInbox::new(client).create_receiver().compute_retry_deadline()
}
