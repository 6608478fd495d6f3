//! Saves under an epoch that has not opened, which no recipient polls.
//!
//! Without validators, relays use their hosts' clocks and clients follow their guards. A wrong clock that most relays
//! share then looks like a slow device clock, so the puts are sent in both cases. But the message counts as saved only
//! once a source other than the relays agrees that its epoch has opened.

use std::time::Duration;

use gullwing_protocol::directory::Direction;
use gullwing_protocol::time::{Epoch, Timestamp};

use crate::Client;
use crate::conversations::ConversationLog;
use crate::messaging::outbox::queue_repeat;
use crate::routing::CheckedTime;
use crate::send::SendError;
use crate::store::{StoreError, Table, Transaction};

/// By how many milliseconds the device's clock is behind, as far as a directory has shown at a save.
const CERTIFIED_CLOCK_LAG: Table<(), u64> = Table::local("certified_clock_lag");
/// The greatest epoch of a save.
const NEWEST_SAVE_EPOCH: Table<(), Epoch> = Table::local("newest_save_epoch");

/// Fails unless the device's clock or the newest certified directory shows that `epoch` has opened.
pub(super) async fn verify_epoch_opening(client: &Client, epoch: Epoch) -> Result<(), SendError> {
    if !has_epoch_opened(client, epoch)? {
        client.router().synchronize_through(Direction::Send).await?;
    }
    if has_epoch_opened(client, epoch)? { Ok(()) } else { Err(SendError::UnconfirmedEpoch) }
}

fn has_epoch_opened(client: &Client, epoch: Epoch) -> Result<bool, StoreError> {
    let lag_ms = client.store().read(|transaction| CERTIFIED_CLOCK_LAG.get(transaction, &()))?.unwrap_or_default();
    let time = (client.clock().now() + Duration::from_millis(lag_ms)).max(client.router().get_directory().timestamp());
    Ok(epoch <= client.parameters().calendar.get_newest_saveable_epoch(time))
}

/// Records a save under `epoch`.
pub(super) fn record_save_epoch(
    client: &Client,
    transaction: &mut dyn Transaction,
    epoch: Epoch,
) -> Result<(), StoreError> {
    if NEWEST_SAVE_EPOCH.get(transaction, &())? < Some(epoch) {
        NEWEST_SAVE_EPOCH.put(transaction, &(), &epoch)?;
    }
    let Some(now) = client.router().get_checked_time() else { return Ok(()) };
    let compute_lag_ms = |time: Timestamp| time.0.saturating_sub(client.clock().now().0);
    // The directory's age makes its lag too small, so a greater one stays while the guards bear it out.
    let stored_lag_ms = CERTIFIED_CLOCK_LAG.get(transaction, &())?.unwrap_or_default();
    let lag_ms = stored_lag_ms
        .min(compute_lag_ms(now.timestamp()))
        .max(compute_lag_ms(client.router().get_directory().timestamp()));
    if lag_ms != stored_lag_ms {
        CERTIFIED_CLOCK_LAG.put(transaction, &(), &lag_ms)?;
    }
    Ok(())
}

/// Queues the messages again whose epoch has still not opened, because the device shared the relays' wrong clock.
pub(super) fn repeat_future_saves(client: &Client, now: CheckedTime) -> Result<(), StoreError> {
    let router = client.router();
    let newest_epoch = client.parameters().calendar.get_newest_saveable_epoch(now.timestamp());
    if client.store().read(|transaction| NEWEST_SAVE_EPOCH.get(transaction, &()))? <= Some(newest_epoch) {
        return Ok(());
    }
    client.store().write(|transaction| {
        for sent in ConversationLog::list(transaction)?.iter().flat_map(|log| &log.sent) {
            for (sequence, _) in sent.stream.list_repeatable_messages().filter(|(_, epoch)| *epoch > newest_epoch) {
                if let Some((_, message)) = sent.load_message(transaction, sequence)? {
                    queue_repeat(router, transaction, &message, false)?;
                }
            }
        }
        NEWEST_SAVE_EPOCH.put(transaction, &(), &newest_epoch)
    })
}
