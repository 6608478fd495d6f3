//! The transactions that follow a poll or a round. Each is preceded by a read, so that an idle poll writes nothing.

use std::time::Duration;

use gullwing_delivery::receive::{PollOutcome, count_lost_envelopes, take_lost_envelopes};
use gullwing_protocol::time::Timestamp;
use gullwing_routing::CheckedTime;
use gullwing_routing::revocations::has_new_revocations;

use super::erasure::{erase_abandoned_files, erase_withheld_messages};
use super::maintenance::{erase_removed_conversations, settle_groups, synchronize_groups};
use super::poll_report::PollReport;
use crate::conversations::list_due_searches;
use crate::messaging::moves::{complete_retirements, has_pending_retirements};
use crate::messaging::reassembly::{has_expired_messages, take_expired_messages};
use crate::messaging::reports::{
    count_due_conclusions, has_automatic_messages, queue_automatic_messages, record_gaps, record_search,
};
use crate::messaging::revocations::apply_new_revocations;
use crate::model::stream::Search;
use crate::store::{StoreError, Table, Transaction};
use crate::{Client, Event, MissingMessage, PollMode};

const LAST_COMPLETE_POLL: Table<(), Timestamp> = Table::local("last_complete_poll");

/// A following client and routine polls store the time of a complete fetch at most this often, to save commits.
const FETCH_RECORD_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) fn get_last_complete_poll(transaction: &mut dyn Transaction) -> Result<Option<Timestamp>, StoreError> {
    LAST_COMPLETE_POLL.get(transaction, &())
}

/// Records that [`Client::follow`] or a routine poll has fetched every waiting message at `time`.
pub(super) fn record_complete_fetch(client: &Client, time: CheckedTime) -> Result<(), StoreError> {
    let (now, last_time) = (time.timestamp(), client.store().read(get_last_complete_poll)?);
    if last_time.is_some_and(|time| (time..time + FETCH_RECORD_INTERVAL).contains(&now)) {
        return Ok(());
    }
    client.store().write(|transaction| LAST_COMPLETE_POLL.put(transaction, &(), &now))
}

/// Records whether relays answer [`Client::follow`], and emits an event if that has changed.
pub(super) fn record_connection_state(client: &Client, is_connected: bool) {
    *client.connection_state().lock() = Some(is_connected);
    let previous_state = client.reported_connection_state().lock().replace(is_connected);
    if previous_state.unwrap_or(true) != is_connected {
        client.emit_events([Event::ConnectionChanged { is_connected }]);
    }
}

/// Ends a reported outage, which the follower's own round may notice only after its backoff.
pub(super) fn record_relay_answer(client: &Client) {
    let mut state = client.reported_connection_state().lock();
    if *state == Some(false) {
        *state = Some(true);
        drop(state);
        client.emit_events([Event::ConnectionChanged { is_connected: true }]);
    }
}

/// Ends a poll or round that a relay has answered, if the clock is checked. It was complete if it has a `start_time`.
pub(super) fn record_answered_poll(client: &Client, start_time: Option<CheckedTime>) -> Result<(), StoreError> {
    record_relay_answer(client);
    let Some(now) = client.router().get_checked_time() else { return Ok(()) };
    synchronize_groups(client, true)?;
    erase_withheld_messages(client, now)?;
    erase_removed_conversations(client)?;
    if let Some(time) = start_time {
        erase_abandoned_files(client, time)?;
        settle_groups(client, time)?;
    }
    let (router, start_time) = (client.router(), start_time.map(CheckedTime::timestamp));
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

/// Draws the conclusions from the complete poll with `outcome`, and adds them to `report`.
pub(super) fn record_complete_poll(
    client: &Client,
    mode: PollMode,
    outcome: &PollOutcome,
    report: &mut PollReport,
) -> Result<(), StoreError> {
    let router = client.router();
    let search = build_search(outcome, report);
    record_answered_poll(client, Some(outcome.start_time))?;
    let has_conclusions = |transaction: &mut dyn Transaction| {
        Ok::<_, StoreError>(has_new_revocations(transaction)? || count_due_conclusions(router, transaction)? > 0)
    };
    if mode == PollMode::Routine && !client.store().read(has_conclusions)? {
        return if report.is_directory_overdue { Ok(()) } else { record_complete_fetch(client, outcome.end_time) };
    }
    let events = client.store().write(|transaction| {
        if !report.is_directory_overdue {
            LAST_COMPLETE_POLL.put(transaction, &(), &outcome.end_time.timestamp())?;
        }
        apply_new_revocations(transaction)?;
        // The clock may have been set since the listings, and the expiry of a sent message is final.
        if router.get_checked_time().is_none() {
            return Ok(Vec::new());
        }
        let events = record_search(router, transaction, search)?;
        client.log_events(transaction, events)
    })?;
    publish_conclusions(client, events, report);
    Ok(())
}

/// Adds to `report` what is missing after a poll that only the relays' reported losses leave incomplete. Such a loss can
/// last until the epoch expires, and only the sender can repair it. Final conclusions wait for a complete poll.
pub(super) fn record_poll_after_loss(
    client: &Client,
    outcome: &PollOutcome,
    report: &mut PollReport,
) -> Result<(), StoreError> {
    let search = build_search(outcome, report);
    if client.store().read(|transaction| list_due_searches(transaction, search.start_time))?.is_empty() {
        return Ok(());
    }
    let events = client.store().write(|transaction| {
        let events = record_gaps(transaction, search)?;
        client.log_events(transaction, events)
    })?;
    publish_conclusions(client, events, report);
    Ok(())
}

fn build_search(outcome: &PollOutcome, report: &PollReport) -> Search {
    // Like a pending envelope, one at relays that an overdue directory lacks can still fill a gap.
    let has_pending_envelopes = !report.pending.is_empty() || report.is_directory_overdue;
    Search { start_time: outcome.search_time.timestamp(), has_pending_envelopes }
}

fn publish_conclusions(client: &Client, events: Vec<Event>, report: &mut PollReport) {
    for event in &events {
        if let Event::Missing(message) = event {
            report.missing.push(message.clone());
        }
    }
    client.emit_events(events);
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
    let messages = client.store().erase_without_waiting(|transaction| {
        let epochs = take_lost_envelopes(transaction)?.into_iter();
        let mut messages: Vec<_> =
            epochs.map(|epoch| MissingMessage { id: None, contact: None, epoch: Some(epoch) }).collect();
        messages.extend(take_expired_messages(transaction, oldest_epoch)?);
        client.log_events(transaction, messages.iter().cloned().map(Event::Missing).collect()).map(|_| messages)
    })?;
    client.emit_events(messages.iter().cloned().map(Event::Missing));
    Ok(messages)
}
