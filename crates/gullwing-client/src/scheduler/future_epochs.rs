//! Saves under an epoch that has not opened, which no recipient polls.
//!
//! Without validators, relays use their hosts' clocks and clients follow their guards. A wrong clock that most relays
//! share then looks like a long outage, so the puts are sent in both cases. But the message counts as saved only once the
//! [certified time](crate::routing::Router::read_certified_time) shows that its epoch has opened.

use std::time::Duration;

use gullwing_protocol::directory::Direction;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::time::Epoch;

use crate::Client;
use crate::conversations::ConversationLog;
use crate::messaging::outbox::{
    find_uncertified_epoch, get_oldest_retained_epoch, queue_repeat, record_uncertified_save,
};
use crate::routing::CheckedTime;
use crate::send::SendError;
use crate::store::{StoreError, Table, Transaction};

/// The longest time for which an attempt waits for the certified time, which lags by the age of the newest certificate.
const MAX_CERTIFICATION_WAIT: Duration = Duration::from_secs(5);

/// The greatest epoch of a save.
const NEWEST_SAVE_EPOCH: Table<(), Epoch> = Table::local("newest_save_epoch");

/// Fails unless the message `id`, which n relays have under `epoch`, counts as saved. It then records that epoch.
pub(super) async fn verify_save(client: &Client, id: MessageId, epoch: Epoch) -> Result<(), SendError> {
    let result = verify_epoch_opening(client, epoch).await;
    if matches!(result, Err(SendError::UnconfirmedEpoch)) {
        client.store().write(|transaction| record_uncertified_save(transaction, id, epoch))?;
    }
    result
}

/// Fails while the relays have the message `id` under a past epoch that is not about to expire, and the current one is not
/// certified. A new seal would cost a token, and not count as saved either.
pub(super) async fn verify_earlier_save(client: &Client, id: MessageId) -> Result<(), SendError> {
    let current_epoch = client.parameters().calendar.get_epoch(client.router().now());
    let past_epochs = get_oldest_retained_epoch(client.router()) + 1..current_epoch;
    match client.store().read(|transaction| find_uncertified_epoch(transaction, id))? {
        Some(epoch) if past_epochs.contains(&epoch) => verify_epoch_opening(client, current_epoch).await,
        _ => Ok(()),
    }
}

/// Fails unless the certified time shows that `epoch` has opened.
async fn verify_epoch_opening(client: &Client, epoch: Epoch) -> Result<(), SendError> {
    if measure_time_to_opening(client, epoch)? > MAX_CERTIFICATION_WAIT {
        client.router().synchronize_through(Direction::Send).await?;
    }
    match measure_time_to_opening(client, epoch)? {
        Duration::ZERO => {}
        duration if duration <= MAX_CERTIFICATION_WAIT => tokio::time::sleep(duration).await,
        _ => return Err(SendError::UnconfirmedEpoch),
    }
    Ok(())
}

/// Returns by how much the certified time must advance until a save under `epoch` can be reported.
fn measure_time_to_opening(client: &Client, epoch: Epoch) -> Result<Duration, StoreError> {
    let time = client.store().read(|transaction| client.router().read_certified_time(transaction))?;
    Ok(client.parameters().calendar.get_save_opening(epoch).saturating_duration_since(time))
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
    client.router().save_certified_time(transaction)
}

/// Stores the certified time, which a send needs if the validators fail before the next call.
pub(super) fn save_certified_time(client: &Client) -> Result<(), StoreError> {
    match client.store().read(|transaction| client.router().has_unsaved_certified_time(transaction))? {
        true => client.store().write(|transaction| client.router().save_certified_time(transaction)),
        false => Ok(()),
    }
}

/// Queues the messages again whose epoch has still not opened, because the validators shared the relays' wrong clock, or
/// an earlier release saved them by the device's.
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
