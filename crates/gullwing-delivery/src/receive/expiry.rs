//! The erasure of the records of expired addresses.

use gullwing_protocol::time::Epoch;
use gullwing_runtime::store::{StoreError, Table};

use super::receiver::Receiver;
use super::{
    acknowledgement, closure, cover, deferral, envelopes, failures, old_epochs, progress, replacement_holders,
    superseded,
};

/// The epoch before which all receive state and keys have been erased.
const OLDEST_EPOCH: Table<(), Epoch> = Table::local("oldest_epoch");

impl Receiver<'_> {
    /// Erases the keys and records of expired epochs. Erasure is irreversible, so the certified time must agree.
    pub fn erase_expired_state(&self) -> Result<(), StoreError> {
        let oldest_epoch = self.get_oldest_certified_epoch();
        if self.store().read(|transaction| OLDEST_EPOCH.get(transaction, &()))?.unwrap_or_default() < oldest_epoch {
            self.delete_expired_state(oldest_epoch)?;
            // The commit stands in any case, and the next poll purges again.
            if let Err(error) = self.store().try_purge_deleted_records() {
                tracing::warn!(%error, "the expired keys are deleted, but not overwritten yet");
            }
            return Ok(());
        }
        // This covers spent tokens, and an erasure that a crash interrupted.
        match self.store().try_purge_deleted_records() {
            Ok(()) | Err(StoreError::Busy) => Ok(()),
            Err(error) => Err(error),
        }
    }

    fn delete_expired_state(&self, oldest_epoch: Epoch) -> Result<(), StoreError> {
        self.store().write(|transaction| {
            superseded::delete_invented_seals(self, transaction, oldest_epoch)?;
            envelopes::delete_expired_records(transaction, oldest_epoch)?;
            closure::CLOSURES.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
            cover::COVER_PROGRESS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
            deferral::DEFERRALS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
            failures::FAILURES.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
            old_epochs::PAUSE_ENDS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
            progress::PROGRESS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
            acknowledgement::ACKNOWLEDGEMENTS
                .delete_matching(transaction, |_, entry| entry.address.epoch < oldest_epoch)?;
            replacement_holders::REDIRECTIONS.delete_matching(transaction, |_, (epoch, _)| *epoch < oldest_epoch)?;
            OLDEST_EPOCH.put(transaction, &(), &oldest_epoch)?;
            self.inbox.delete_expired_records(transaction, oldest_epoch)
        })
    }
}
