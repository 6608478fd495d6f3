//! Saves under an epoch that has not opened, which no recipient polls.
//!
//! Without validators, relays use their hosts' clocks and clients follow their guards. A wrong clock that most relays
//! share then looks like a slow device clock, so the puts are sent in both cases. But the message counts as saved only
//! once a source other than the relays agrees that its epoch has opened.

use std::time::Duration;

use gullwing_protocol::directory::Direction;
use gullwing_protocol::time::Epoch;

use super::OUTBOX;
use super::automatic::queue_repeat;
use crate::Client;
use crate::history::OUTGOING_STATES;
use crate::send::SendError;
use crate::store::{StoreError, Table, Transaction};

/// By how many milliseconds the device's clock was behind the directory, at the last save with a current one.
const CERTIFIED_CLOCK_LAG: Table<(), u64> = Table::new("certified_clock_lag");
/// The greatest epoch of a save.
const NEWEST_SAVE_EPOCH: Table<(), Epoch> = Table::new("newest_save_epoch");

impl Client {
    /// Fails unless the device's clock or the newest certified directory shows that `epoch` has opened.
    pub(super) async fn verify_epoch_opening(&self, epoch: Epoch) -> Result<(), SendError> {
        if !self.has_epoch_opened(epoch)? {
            self.router().synchronize_through(Direction::Send).await?;
        }
        if self.has_epoch_opened(epoch)? { Ok(()) } else { Err(SendError::UnconfirmedEpoch) }
    }

    fn has_epoch_opened(&self, epoch: Epoch) -> Result<bool, StoreError> {
        let lag_ms = self.store().read(|transaction| CERTIFIED_CLOCK_LAG.get(transaction, &()))?.unwrap_or_default();
        let time = (self.clock().now() + Duration::from_millis(lag_ms)).max(self.router().get_directory().timestamp());
        Ok(epoch <= self.parameters().calendar.get_newest_saveable_epoch(time))
    }

    /// Records a save under `epoch`.
    pub(super) fn record_save_epoch(&self, transaction: &mut dyn Transaction, epoch: Epoch) -> Result<(), StoreError> {
        if NEWEST_SAVE_EPOCH.get(transaction, &())? < Some(epoch) {
            NEWEST_SAVE_EPOCH.put(transaction, &(), &epoch)?;
        }
        let lag_ms = self.router().get_directory().timestamp().0.saturating_sub(self.clock().now().0);
        if !self.router().is_directory_stale()
            && CERTIFIED_CLOCK_LAG.get(transaction, &())?.unwrap_or_default() != lag_ms
        {
            CERTIFIED_CLOCK_LAG.put(transaction, &(), &lag_ms)?;
        }
        Ok(())
    }

    /// Queues the messages again whose epoch has still not opened, because the device shared the relays' wrong clock.
    /// Call it only after a relay has answered, so that the clock is corrected.
    pub(crate) fn repeat_future_saves(&self) -> Result<(), StoreError> {
        let newest_epoch = self.parameters().calendar.get_newest_saveable_epoch(self.router().now());
        if self.store().read(|transaction| NEWEST_SAVE_EPOCH.get(transaction, &()))? <= Some(newest_epoch)
            || self.router().is_correcting_clock()
        {
            return Ok(());
        }
        self.store().write(|transaction| {
            for (id, state) in OUTGOING_STATES.list(transaction)? {
                if let (Some(seed), Some(position), Some((epoch, _))) = (state.seed, state.position, state.last_save)
                    && epoch > newest_epoch
                    && !OUTBOX.contains(transaction, &id)?
                {
                    queue_repeat(self, transaction, seed, position)?;
                }
            }
            NEWEST_SAVE_EPOCH.put(transaction, &(), &newest_epoch)
        })
    }
}
