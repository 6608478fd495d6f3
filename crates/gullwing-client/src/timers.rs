//! The timer of each conversation, and when the messages that have one disappear.

use std::time::Duration;

use gullwing_protocol::message::{MessageId, TimerSetting};
use gullwing_protocol::time::Timestamp;

use crate::history;
use crate::model::ids::ConversationId;
use crate::model::message::MessageDirection;
use crate::store::{StoreError, Table, Transaction};
use crate::unlisted::find_entry_id;

/// By conversation, because a timer that two identities shared would relate them.
const SETTINGS: Table<ConversationId, TimerSetting> = Table::backed_up("timer_settings");

/// The least time for which a message is kept while it is not saved, or not complete.
const MIN_TRANSFER_TIME: Duration = Duration::from_hours(24);
/// A setting that is further in the future would outrank the user's later ones.
const MAX_SETTING_LEAD: Duration = Duration::from_mins(10);

pub(crate) fn get_setting(transaction: &mut dyn Transaction, id: ConversationId) -> Result<TimerSetting, StoreError> {
    Ok(SETTINGS.get(transaction, &id)?.unwrap_or(TimerSetting { time: Timestamp(0), seconds: None }))
}

/// Replaces the setting of the conversation `id`, and returns the new one.
pub(crate) fn set_timer(
    transaction: &mut dyn Transaction,
    id: ConversationId,
    seconds: Option<u32>,
    now: Timestamp,
) -> Result<TimerSetting, StoreError> {
    let setting = TimerSetting { time: now.max(Timestamp(get_setting(transaction, id)?.time.0 + 1)), seconds };
    SETTINGS.put(transaction, &id, &setting).map(|()| setting)
}

/// Keeps the later of `setting` and that of the conversation `id`. Returns whether its timer has changed.
pub(crate) fn merge_setting(
    transaction: &mut dyn Transaction,
    id: ConversationId,
    setting: TimerSetting,
    now: Timestamp,
) -> Result<bool, StoreError> {
    let previous = get_setting(transaction, id)?;
    let setting = previous.max(TimerSetting { time: setting.time.min(now + MAX_SETTING_LEAD), ..setting });
    SETTINGS.put(transaction, &id, &setting).map(|()| setting.seconds != previous.seconds)
}

pub(crate) fn delete_setting(transaction: &mut dyn Transaction, id: ConversationId) -> Result<(), StoreError> {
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

/// Restarts the timer of the entry to which the newly saved message `id` belongs. A chunk only postpones its expiry.
pub(crate) fn record_first_save(
    transaction: &mut dyn Transaction,
    id: MessageId,
    is_chunk: bool,
    now: Timestamp,
) -> Result<(), StoreError> {
    let key = (MessageDirection::Outgoing, find_entry_id(transaction, id)?);
    let Some(record) = history::get_record(transaction, key)? else { return Ok(()) };
    match compute_expiry(record.timer_seconds, now).filter(|time| !is_chunk || Some(*time) > record.expires_at) {
        Some(time) => history::set_expiry(transaction, key, record, time),
        None => Ok(()),
    }
}
