//! The timer of each conversation, and when the messages that have one disappear.

use std::time::Duration;

use gullwing_protocol::message::{MessageId, TimerSetting};
use gullwing_protocol::time::Timestamp;

use crate::conversations::SentMessage;
use crate::history;
use crate::messaging::late_copies;
use crate::messaging::outbox::OutboxRecord;
use crate::messaging::outbox::shared_values::{SharedValue, delete_agreements, record_peer_value};
use crate::model::ids::ConversationId;
use crate::model::message::MessageDirection;
use crate::provisional_times::{TimeKind, take_later_time};
use crate::routing::{CheckedTime, Router};
use crate::store::{StoreError, Table, Transaction};
use crate::unlisted::{find_entry_id, list_child_ids};

/// By conversation, because a timer that two identities shared would relate them.
const SETTINGS: Table<ConversationId, TimerSetting> = Table::backed_up("timer_settings");
/// When a group's entry disappears once none of its copies is pending.
const DEFERRED_EXPIRIES: Table<MessageId, Timestamp> = Table::local("deferred_expiries");

/// The least time for which a message is kept while it is not saved, or not complete.
const MIN_TRANSFER_TIME: Duration = Duration::from_hours(24);
/// A setting that is further in the future would outrank the user's later ones.
const MAX_SETTING_LEAD: Duration = Duration::from_mins(10);

pub(crate) fn find_setting(
    transaction: &mut dyn Transaction,
    id: ConversationId,
) -> Result<Option<TimerSetting>, StoreError> {
    Ok(SETTINGS.get(transaction, &id)?.filter(|setting| setting.time > Timestamp(0)))
}

pub(crate) fn get_setting(transaction: &mut dyn Transaction, id: ConversationId) -> Result<TimerSetting, StoreError> {
    Ok(SETTINGS.get(transaction, &id)?.unwrap_or(TimerSetting { time: Timestamp(0), seconds: None }))
}

/// Replaces the setting of the conversation `id`.
pub(crate) fn set_timer(
    router: &Router,
    transaction: &mut dyn Transaction,
    id: ConversationId,
    seconds: Option<u32>,
) -> Result<(), StoreError> {
    let min_time = Timestamp(get_setting(transaction, id)?.time.0.saturating_add(1));
    let time = take_later_time(router, transaction, TimeKind::Choice, min_time)?;
    SETTINGS.put(transaction, &id, &TimerSetting { time, seconds })
}

/// Applies `correct_time` to the time of each setting.
pub(crate) fn correct_settings(
    transaction: &mut dyn Transaction,
    correct_time: &dyn Fn(&mut Timestamp),
) -> Result<(), StoreError> {
    for (id, mut setting) in SETTINGS.list(transaction)? {
        correct_time(&mut setting.time);
        SETTINGS.put(transaction, &id, &setting)?;
    }
    Ok(())
}

/// Keeps the later of the peer's `setting` and that of the conversation `id`. Returns whether its timer has changed.
pub(crate) fn merge_setting(
    transaction: &mut dyn Transaction,
    id: ConversationId,
    setting: TimerSetting,
    now: Option<CheckedTime>,
) -> Result<bool, StoreError> {
    let previous = get_setting(transaction, id)?;
    let max_time = now.map_or(Timestamp(u64::MAX), |now| now.timestamp() + MAX_SETTING_LEAD);
    let setting = TimerSetting { time: setting.time.min(max_time), ..setting };
    // A stored setting beyond that limit is from a fast clock, and has no rank.
    if setting <= previous && previous.time <= max_time {
        return Ok(false);
    }
    SETTINGS.put(transaction, &id, &setting)?;
    record_peer_value(transaction, (id, SharedValue::Timer)).map(|()| setting.seconds != previous.seconds)
}

pub(crate) fn delete_setting(transaction: &mut dyn Transaction, id: ConversationId) -> Result<(), StoreError> {
    delete_agreements(transaction, id)?;
    SETTINGS.delete(transaction, &id).map(drop)
}

/// Returns when a message disappears whose timer starts at `now`.
pub(crate) fn compute_expiry(timer_seconds: Option<u32>, now: Timestamp) -> Option<Timestamp> {
    timer_seconds.map(|seconds| now + Duration::from_secs(seconds.into()))
}

/// Like [`compute_expiry`], for a message that is still on its way.
pub(crate) fn compute_transfer_expiry(timer_seconds: Option<u32>, now: Timestamp) -> Option<Timestamp> {
    compute_expiry(timer_seconds, now).map(|time| time.max(now + MIN_TRANSFER_TIME))
}

/// Restarts the timer of the entry to which the newly saved message `id` belongs. A chunk only postpones its expiry,
/// and so does a copy while another is pending.
pub(crate) fn record_first_save(
    transaction: &mut dyn Transaction,
    id: MessageId,
    is_chunk: bool,
    now: Timestamp,
) -> Result<(), StoreError> {
    let key = (MessageDirection::Outgoing, find_entry_id(transaction, id)?);
    let Some(record) = history::get_record(transaction, key)? else { return Ok(()) };
    let Some(time) = compute_expiry(record.timer_seconds, now) else { return Ok(()) };
    if Some(time) > record.expires_at {
        history::set_expiry(transaction, key, record, time)?;
    }
    if !is_chunk {
        DEFERRED_EXPIRIES.put(transaction, &key.1, &time)?;
        apply_deferred_expiry(transaction, id)?;
    }
    Ok(())
}

/// Starts the timer of the entry to which the message `id` belongs, if a copy is saved and none is pending. Call it when
/// `id` has left the outbox.
pub(crate) fn apply_deferred_expiry(transaction: &mut dyn Transaction, id: MessageId) -> Result<(), StoreError> {
    let key @ (_, entry_id) = (MessageDirection::Outgoing, find_entry_id(transaction, id)?);
    let Some(time) = DEFERRED_EXPIRIES.get(transaction, &entry_id)? else { return Ok(()) };
    if late_copies::find_entry_state(transaction, entry_id)? == Some(true) {
        return Ok(());
    }
    for copy_id in list_child_ids(transaction, entry_id)? {
        if OutboxRecord::load(transaction, copy_id)?.is_some()
            && SentMessage::load(transaction, copy_id)?.is_some_and(|copy| copy.last_save.is_none())
        {
            return Ok(());
        }
    }
    DEFERRED_EXPIRIES.delete(transaction, &entry_id)?;
    history::get_record(transaction, key)?.map_or(Ok(()), |record| history::set_expiry(transaction, key, record, time))
}
