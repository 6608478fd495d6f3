//! The transactions that follow a poll or a round. Each is preceded by a read, so that an idle poll writes nothing.

use std::sync::atomic::Ordering;

use gullwing_delivery::receive::{count_lost_envelopes, take_lost_envelopes};
use gullwing_protocol::time::Timestamp;
use tokio::time::Instant;

use super::poll_report::PollReport;
use crate::api::status::LAST_COMPLETE_POLL;
use crate::messaging::events::append_events;
use crate::messaging::moves::{complete_retirements, has_pending_retirements};
use crate::messaging::reassembly::{has_expired_messages, take_expired_messages};
use crate::messaging::reports::{
    count_due_conclusions, has_automatic_messages, queue_automatic_messages, record_search,
};
use crate::messaging::revocations::apply_new_revocations;
use crate::model::stream::Search;
use crate::store::{StoreError, Transaction};
use crate::{Client, Event, MissingMessage, PollMode};

/// Logs the durable ones of `events`, and returns all, for the caller to emit after the commit.
pub(super) fn log_events(
    client: &Client,
    transaction: &mut dyn Transaction,
    events: Vec<Event>,
) -> Result<Vec<Event>, StoreError> {
    let is_retaining = client.is_retaining_events().load(Ordering::Relaxed);
    append_events(client.router(), transaction, &events, is_retaining).map(|()| events)
}

/// Ends a poll or round that a relay has answered, so that the clock is corrected. It was complete if it has a
/// `start_time`.
pub(super) fn record_answered_poll(client: &Client, start_time: Option<Timestamp>) -> Result<(), StoreError> {
    let router = client.router();
    let has_work = client.store().read(|transaction| {
        Ok::<_, StoreError>(
            has_pending_retirements(transaction)? || has_automatic_messages(router, transaction, start_time)?,
        )
    })?;
    if !has_work {
        return Ok(());
    }
    client.store().write(|transaction| {
        // An announcement can also leave the outbox because the user has removed its contact.
        complete_retirements(router, transaction)?;
        queue_automatic_messages(router, transaction, start_time)
    })
}

/// Draws the conclusions from a complete poll that started at `start_time`, and adds them to `report`.
pub(super) fn record_complete_poll(
    client: &Client,
    mode: PollMode,
    start_time: Instant,
    report: &mut PollReport,
) -> Result<(), StoreError> {
    let (router, now) = (client.router(), client.router().now());
    // Like a pending envelope, one at relays that an overdue directory lacks can still fill a gap.
    let has_pending_envelopes = !report.pending.is_empty() || report.is_directory_overdue;
    let search = Search { start_time: now - start_time.elapsed(), has_pending_envelopes };
    record_answered_poll(client, Some(search.start_time))?;
    if mode == PollMode::Routine && client.store().read(|transaction| count_due_conclusions(router, transaction))? == 0
    {
        return if report.is_directory_overdue { Ok(()) } else { client.record_complete_visit() };
    }
    let events = client.store().write(|transaction| {
        if !report.is_directory_overdue {
            LAST_COMPLETE_POLL.put(transaction, &(), &now)?;
        }
        apply_new_revocations(transaction)?;
        let events = record_search(router, transaction, search)?;
        log_events(client, transaction, events)
    })?;
    for event in &events {
        if let Event::Missing(message) = event {
            report.missing.push(message.clone());
        }
    }
    client.emit_events(events);
    Ok(())
}

/// Reports each envelope and long message that was still pending when it expired. Only a complete poll shows that
/// no later seal of it is waiting.
pub(super) fn report_lost_envelopes(client: &Client) -> Result<Vec<MissingMessage>, StoreError> {
    let oldest_epoch = client.receive_state().get_oldest_certified_epoch();
    let has_reports = client.store().read(|transaction| {
        Ok::<_, StoreError>(count_lost_envelopes(transaction)? > 0 || has_expired_messages(transaction, oldest_epoch)?)
    })?;
    if !has_reports {
        return Ok(Vec::new());
    }
    let messages = client.store().erase(|transaction| {
        let epochs = take_lost_envelopes(transaction)?.into_iter();
        let mut messages: Vec<_> =
            epochs.map(|epoch| MissingMessage { id: None, contact: None, epoch: Some(epoch) }).collect();
        messages.extend(take_expired_messages(transaction, oldest_epoch)?);
        log_events(client, transaction, messages.iter().cloned().map(Event::Missing).collect()).map(|_| messages)
    })?;
    client.emit_events(messages.iter().cloned().map(Event::Missing));
    Ok(messages)
}
