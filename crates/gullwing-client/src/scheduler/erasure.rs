//! When the messages whose time has passed are erased.
//!
//! A checked time decides if there is one. An operation that connects waits for it. Only where no guard can be asked does
//! the device's clock decide, and then only for the messages with a timer. If that clock may have been set forward, a call
//! that asks no guard hides them first.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Timestamp;
use tokio::time::timeout;

use crate::event_log::{self, Entry};
use crate::messaging::deletion::ExpiredMessages;
use crate::messaging::time_corrections::correct_times;
use crate::model::message::MessageDirection;
use crate::routing::{CheckedTime, ClockReading};
use crate::store::{Overlay, StoreError, Table, Transaction};
use crate::{Client, history, provisional_times};

/// For how long a follower asks guards for the time before it erases by the device's clock.
const CLOCK_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// For how long after its expiry a message waits for a running `receive --follow` to print it.
const CONSUMER_GRACE_PERIOD: Duration = Duration::from_secs(15);
/// For how long the calls that ask no guard hide what only the device's clock shows to have expired, before one erases it.
const MAX_HIDING_TIME: Duration = Duration::from_mins(10);

/// The device's time at the first of those calls. Present while they hide a message.
const HIDING_START: Table<(), Timestamp> = Table::local("hiding_start");

/// For how long an erasure waits for other processes before it leaves its purge to the next poll.
#[derive(Clone, Copy)]
enum PurgeWait {
    Long,
    /// For a poll or a send, which has a timeout.
    Short,
}

/// Corrects the provisional times, if the clock is checked.
pub(crate) fn settle_times(client: &Client) -> Result<(), StoreError> {
    let router = client.router();
    let Some(now) = router.get_checked_time() else { return Ok(()) };
    if !client.store().read(|transaction| provisional_times::is_correction_due(router, transaction, now))? {
        return Ok(());
    }
    client.store().write(|transaction| correct_times(router, transaction))
}

/// Erases the expired messages for a call that asks no guard. A running follower asks one instead.
pub(crate) fn erase_expired_messages(client: &Client) -> Result<(), StoreError> {
    erase_without_guard(client).map(drop)
}

/// Like [`erase_expired_messages`]. If any may remain, returns the time of expiry up to which a read must hide them. A full
/// disk or a suspended writer prevents the erasure, and must not prevent the read.
pub(crate) fn erase_before_read(client: &Client) -> Option<Timestamp> {
    erase_without_guard(client).unwrap_or_else(|error| {
        tracing::debug!(%error, "expired messages are only hidden");
        Some(client.router().now())
    })
}

/// Returns the time of expiry up to which messages remain, if any does.
fn erase_without_guard(client: &Client) -> Result<Option<Timestamp>, StoreError> {
    let router = client.router();
    let proven_time = router.get_proven_time().timestamp();
    let time = if client.receive_state().is_following() { proven_time } else { router.estimate_earliest_time() };
    if time > proven_time
        && router.get_checked_time().is_none()
        && !client.store().read(|transaction| provisional_times::has_check_since_boot(router, transaction))?
    {
        erase_until(client, proven_time, PurgeWait::Long)?;
        if let Some(hiding_time) = defer_erasure(client, time)? {
            return Ok(Some(hiding_time));
        }
    }
    Ok(erase_and_end_hiding(client, time, PurgeWait::Long)?.then_some(time))
}

/// Returns the time of expiry up to which messages are hidden, if any expires until `time` and [`MAX_HIDING_TIME`] has
/// not passed.
fn defer_erasure(client: &Client, time: Timestamp) -> Result<Option<Timestamp>, StoreError> {
    let (router, device_time) = (client.router(), client.router().read_clocks().device_time);
    let (hiding_time, start_time) = client.store().read(|transaction| {
        let time = provisional_times::limit_time(router, transaction, time)?;
        let has_messages = !ExpiredMessages::find(transaction, time)?.is_empty();
        Ok::<_, StoreError>((has_messages.then_some(time), HIDING_START.get(transaction, &())?))
    })?;
    if hiding_time.is_some() && start_time.is_none() {
        client.store().write(|transaction| HIDING_START.put(transaction, &(), &device_time))?;
    }
    let is_running = |start_time: Timestamp| (start_time..start_time + MAX_HIDING_TIME).contains(&device_time);
    Ok(hiding_time.filter(|_| start_time.is_none_or(is_running)))
}

/// Runs `operation` on a snapshot without expired messages, even if they cannot be erased.
pub(crate) fn read_unexpired<T, E: From<StoreError>>(
    client: &Client,
    operation: impl FnOnce(&mut dyn Transaction) -> Result<T, E>,
) -> Result<T, E> {
    let Some(time) = erase_before_read(client) else { return client.store().read(operation) };
    client.store().read(|snapshot| {
        let overlay = &mut Overlay::new(snapshot);
        ExpiredMessages::find(overlay, time)?.delete(client.router(), overlay)?;
        operation(overlay)
    })
}

/// Erases the messages that have expired whatever the device's clock shows.
pub(crate) fn erase_by_proven_time(client: &Client) -> Result<(), StoreError> {
    erase_until(client, client.router().get_proven_time().timestamp(), PurgeWait::Short).map(drop)
}

/// Erases the messages with a timer that expire until `time`, after guards have been asked for it.
pub(super) fn erase_timed_messages(client: &Client, time: Timestamp) -> Result<(), StoreError> {
    erase_and_end_hiding(client, time, PurgeWait::Short).map(drop)
}

/// Like [`erase_until`], for a `time` that leaves no message to hide.
fn erase_and_end_hiding(client: &Client, time: Timestamp, wait: PurgeWait) -> Result<bool, StoreError> {
    let has_spared_message = erase_until(client, time, wait)?;
    if client.store().read(|transaction| HIDING_START.contains(transaction, &()))? {
        client.store().write(|transaction| HIDING_START.delete(transaction, &()))?;
    }
    Ok(has_spared_message)
}

/// Returns whether it has spared a message for a registered consumer.
fn erase_until(client: &Client, time: Timestamp, wait: PurgeWait) -> Result<bool, StoreError> {
    let find_messages = |transaction: &mut dyn Transaction| {
        let mut messages = find_timed_messages(client, transaction, time)?;
        if !messages.keys.is_empty() {
            // A follower has not emitted their events yet.
            let withheld_ids = client.delivery_queue().list_withheld_ids();
            messages.keys.retain(|(_, id)| !withheld_ids.contains(id));
        }
        Ok::<_, StoreError>(messages)
    };
    settle_times(client)?;
    if client.store().read(find_messages)?.is_empty() {
        return Ok(false);
    }
    let mut has_spared_message = false;
    delete_messages(client, wait, |transaction| {
        let mut messages = find_messages(transaction)?;
        if client.has_registered_consumer() {
            let (awaited_ids, key_count) = (list_awaited_ids(transaction, time)?, messages.keys.len());
            messages
                .keys
                .retain(|(direction, id)| *direction == MessageDirection::Outgoing || !awaited_ids.contains(id));
            has_spared_message = messages.keys.len() < key_count;
        }
        Ok(messages)
    })?;
    Ok(has_spared_message)
}

/// Returns the deliveries that no consumer has shown, except those whose grace period has ended at `time`.
fn list_awaited_ids(transaction: &mut dyn Transaction, time: Timestamp) -> Result<BTreeSet<MessageId>, StoreError> {
    let select_id = |(_, entry)| if let Entry::Delivered(id) = entry { Some(id) } else { None };
    let mut ids = BTreeSet::from_iter(event_log::list_retained_entries(transaction)?.into_iter().filter_map(select_id));
    for (_, id) in history::list_expired_keys(transaction, time - CONSUMER_GRACE_PERIOD)? {
        ids.remove(&id);
    }
    Ok(ids)
}

/// Erases the withheld messages that expire until `time`, with or without a timer.
pub(super) fn erase_withheld_messages(client: &Client, time: CheckedTime) -> Result<(), StoreError> {
    erase_messages(client, |transaction| ExpiredMessages::find_withheld(transaction, time))
}

/// Erases the incomplete files with a timer that a complete poll from `start_time` shows to be abandoned.
pub(super) fn erase_abandoned_files(client: &Client, start_time: CheckedTime) -> Result<(), StoreError> {
    erase_messages(client, |transaction| ExpiredMessages::find_abandoned(transaction, start_time))
}

/// Erases the user's own expired messages, which must not be sent any more, if the clock is checked.
pub(super) fn erase_outgoing_messages(client: &Client) -> Result<(), StoreError> {
    let Some(now) = client.router().get_checked_time() else { return Ok(()) };
    erase_messages(client, |transaction| find_outgoing_messages(client, transaction, now.timestamp()))
}

/// Returns whether a message must wait for a check of the clock, because it may have expired or tell a provisional time.
pub(super) fn is_clock_check_due(client: &Client) -> Result<bool, StoreError> {
    client.store().read(|transaction| {
        Ok(provisional_times::has_shared_times(transaction)?
            || !find_outgoing_messages(client, transaction, client.router().now())?.is_empty())
    })
}

/// Erases for a follower. If only the device's clock shows an expiry, it first asks guards, unless that has failed at
/// `failed_check` and the clock has not jumped since.
pub(super) async fn erase_after_check(
    client: &Client,
    failed_check: &mut Option<ClockReading>,
) -> Result<(), StoreError> {
    let (router, reading) = (client.router(), client.router().read_clocks());
    let mut time = router.estimate_earliest_time();
    if router.get_checked_time().is_none() && failed_check.is_none_or(|check| router.has_clock_jumped_since(&check)) {
        erase_by_proven_time(client)?;
        if client.store().read(|transaction| find_timed_messages(client, transaction, time))?.is_empty() {
            return Ok(());
        }
        timeout(CLOCK_CHECK_TIMEOUT, Box::pin(router.synchronize_outside_storage(None))).await.ok();
        *failed_check = router.get_checked_time().is_none().then_some(reading);
        time = router.get_checked_time().map_or(time, CheckedTime::timestamp);
    }
    erase_and_end_hiding(client, time, PurgeWait::Long).map(drop)
}

fn find_timed_messages(
    client: &Client,
    transaction: &mut dyn Transaction,
    time: Timestamp,
) -> Result<ExpiredMessages, StoreError> {
    let time = provisional_times::limit_time(client.router(), transaction, time)?;
    ExpiredMessages::find(transaction, time)
}

fn find_outgoing_messages(
    client: &Client,
    transaction: &mut dyn Transaction,
    time: Timestamp,
) -> Result<ExpiredMessages, StoreError> {
    let (mut messages, time) =
        (ExpiredMessages::default(), provisional_times::limit_time(client.router(), transaction, time)?);
    messages.keys = history::list_expired_keys(transaction, time)?;
    messages.keys.retain(|(direction, _)| *direction == MessageDirection::Outgoing);
    Ok(messages)
}

fn erase_messages(
    client: &Client,
    find_messages: impl Fn(&mut dyn Transaction) -> Result<ExpiredMessages, StoreError> + Sync,
) -> Result<(), StoreError> {
    settle_times(client)?;
    if client.store().read(&find_messages)?.is_empty() {
        return Ok(());
    }
    delete_messages(client, PurgeWait::Short, &find_messages)
}

fn delete_messages(
    client: &Client,
    wait: PurgeWait,
    find_messages: impl FnOnce(&mut dyn Transaction) -> Result<ExpiredMessages, StoreError> + Send,
) -> Result<(), StoreError> {
    let operation = |transaction: &mut dyn Transaction| {
        let events = find_messages(transaction)?.delete(client.router(), transaction)?;
        client.log_events(transaction, events)
    };
    client.emit_events(match wait {
        PurgeWait::Long => client.store().erase(operation),
        PurgeWait::Short => client.store().erase_without_waiting(operation),
    }?);
    Ok(())
}
