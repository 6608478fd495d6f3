//! A lower bound of the true time that depends on no calendar clock of a device or a relay.
//!
//! A certified timestamp has passed when the client sees it. So has that timestamp plus the time that a clock which
//! nobody can set has measured since. The bound therefore advances while the validators are down, until the device reboots.

use std::time::Duration;

use gullwing_protocol::time::Timestamp;
use gullwing_runtime::clock::BootTime;
use gullwing_runtime::store::{StoreError, Table, Transaction};
use tokio::time::Instant;

use crate::router::Router;

/// A value of the bound with its boot time, for the later processes of that boot.
const STORED_BOUND: Table<(), (Timestamp, BootTime)> = Table::local("certified_time");

/// The bound at one instant.
#[derive(Clone, Copy)]
pub(crate) struct CertifiedTime {
    pub timestamp: Timestamp,
    pub instant: Instant,
}

impl CertifiedTime {
    /// Records that `timestamp` has passed at `now`, and returns the bound.
    pub fn record_timestamp(&mut self, timestamp: Timestamp, now: Instant) -> Timestamp {
        let bound = self.timestamp + now.saturating_duration_since(self.instant);
        if timestamp > bound {
            *self = Self { timestamp, instant: now };
        }
        bound.max(timestamp)
    }
}

impl Router {
    /// Returns the latest time that certificates show to have passed.
    pub fn read_certified_time(&self, transaction: &mut dyn Transaction) -> Result<Timestamp, StoreError> {
        let stored_time = self.read_stored_bound(transaction)?.unwrap_or_default();
        Ok(self.shared().update_context(|context| {
            context.certified_time.record_timestamp(context.directory.timestamp(), context.now).max(stored_time)
        }))
    }

    /// Returns whether [`Self::save_certified_time`] would change a record.
    pub fn has_unsaved_certified_time(&self, transaction: &mut dyn Transaction) -> Result<bool, StoreError> {
        Ok(self.find_unsaved_bound(transaction)?.is_some())
    }

    /// Stores [`Self::read_certified_time`] for later processes.
    pub fn save_certified_time(&self, transaction: &mut dyn Transaction) -> Result<(), StoreError> {
        self.find_unsaved_bound(transaction)?.map_or(Ok(()), |bound| STORED_BOUND.put(transaction, &(), &bound))
    }

    fn find_unsaved_bound(
        &self,
        transaction: &mut dyn Transaction,
    ) -> Result<Option<(Timestamp, BootTime)>, StoreError> {
        let Some(now) = self.get_checked_time() else { return Ok(None) };
        // The limit removes the drift of the boot clock, and an error of the validators' clocks.
        let time = self.read_certified_time(transaction)?.min(now.timestamp());
        // Half of the margin with which a save may precede its epoch.
        let max_error = self.genesis().parameters.calendar.get_max_clock_difference() / 4;
        let is_close = |stored: Timestamp| Duration::from_millis(stored.0.abs_diff(time.0)) <= max_error;
        let is_stored = self.read_stored_bound(transaction)?.is_some_and(is_close);
        Ok(self.read_boot_time().filter(|_| !is_stored).map(|boot_time| (time, boot_time)))
    }

    fn read_stored_bound(&self, transaction: &mut dyn Transaction) -> Result<Option<Timestamp>, StoreError> {
        let bound = STORED_BOUND.get(transaction, &())?;
        Ok(bound.and_then(|(time, boot_time)| Some(time + self.read_boot_time()?.checked_duration_since(boot_time)?)))
    }
}
