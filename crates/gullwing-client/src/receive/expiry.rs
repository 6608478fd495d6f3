//! The end of an address: the report of what was lost with it, and the erasure of its records.

use gullwing_protocol::time::Epoch;

use super::{acknowledgement, cover, deferral, inbox, progress, redirection, superseded};
use crate::event::{Event, MissingMessage};
use crate::event_log::append_events;
use crate::mailboxes::erase_expired_keys;
use crate::store::{StoreError, Table};
use crate::{Client, incoming};

/// The epoch before which all receive state and keys have been erased.
const OLDEST_EPOCH: Table<(), Epoch> = Table::new("oldest_epoch");

impl Client {
    /// Reports each envelope and long message that was still pending when it expired. Only a complete poll shows that
    /// no later seal of it is waiting.
    pub(super) fn report_lost_envelopes(&self) -> Result<Vec<MissingMessage>, StoreError> {
        let oldest_epoch = self.get_oldest_certified_epoch();
        let has_reports = self.store().read(|transaction| {
            let messages = incoming::PARTIAL_MESSAGES.list_values(transaction)?;
            let seal_count = superseded::EXPIRED_SEALS.count(transaction)?;
            Ok::<_, StoreError>(seal_count > 0 || messages.iter().any(|message| message.newest_epoch < oldest_epoch))
        })?;
        if !has_reports {
            return Ok(Vec::new());
        }
        let messages = self.store().erase(|transaction| {
            let mut messages = superseded::take_lost_envelopes(transaction)?;
            messages.extend(incoming::take_expired_messages(transaction, oldest_epoch)?);
            append_events(self, transaction, messages.iter().cloned().map(Event::Missing).collect()).map(|_| messages)
        })?;
        messages.iter().for_each(|message| self.emit_event(|| Event::Missing(message.clone())));
        Ok(messages)
    }

    /// Returns the oldest epoch that is retained by the clock or by the certified time.
    fn get_oldest_certified_epoch(&self) -> Epoch {
        let time = self.router().now().min(self.router().get_directory().timestamp());
        self.parameters().calendar.get_oldest_retained_epoch(time)
    }

    /// Erases the keys and records of expired epochs. Erasure is irreversible, so the certified time must agree.
    pub(super) fn erase_expired_state(&self) -> Result<(), StoreError> {
        let oldest_epoch = self.get_oldest_certified_epoch();
        if self.store().read(|transaction| OLDEST_EPOCH.get(transaction, &()))?.unwrap_or_default() >= oldest_epoch {
            // This covers spent tokens, and an erasure that a crash interrupted.
            return match self.store().purge_deleted_records() {
                Ok(()) | Err(StoreError::Busy) => Ok(()),
                Err(error) => Err(error),
            };
        }
        self.store().erase(|transaction| {
            erase_expired_keys(transaction, oldest_epoch)?;
            inbox::delete_expired_records(transaction, oldest_epoch)?;
            cover::COVER_PROGRESS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
            deferral::DEFERRALS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
            progress::PROGRESS.delete_matching(transaction, |address, _| address.epoch < oldest_epoch)?;
            acknowledgement::ACKNOWLEDGEMENTS
                .delete_matching(transaction, |_, entry| entry.address.epoch < oldest_epoch)?;
            redirection::REDIRECTIONS.delete_matching(transaction, |_, (epoch, _)| *epoch < oldest_epoch)?;
            OLDEST_EPOCH.put(transaction, &(), &oldest_epoch)?;
            incoming::delete_expired_records(self, transaction, oldest_epoch)
        })
    }
}
