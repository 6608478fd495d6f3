//! The early poll for a delivered envelope whose tombstone may have reached no relay.
//!
//! Once one holder has the tombstone, anti-entropy erases the other fragments. Until then only the client can.

use std::time::Duration;

use super::acknowledgements::ACKNOWLEDGEMENTS;
use super::deferral::DeferredVisit;
use super::plan::{Purpose, is_relay_active, list_addresses};
use crate::Client;
use crate::store::StoreError;

/// The mean delay after the first failure. It doubles with each further one.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(60);

impl Client {
    /// Returns the mean delay before the next attempt, if k holders of an envelope have not confirmed its deletion.
    /// The addresses of `deferred_visits` are left to those.
    pub(super) fn get_deletion_retry_interval(
        &self,
        deferred_visits: &[DeferredVisit],
    ) -> Result<Option<Duration>, StoreError> {
        let (addresses, directory) = (list_addresses(self, Purpose::Follow)?, self.router().get_directory());
        let mut entries = self.store().read(|transaction| ACKNOWLEDGEMENTS.list_values(transaction))?;
        entries.retain(|entry| {
            is_relay_active(&directory, entry.relay)
                && addresses.contains(&entry.address)
                && deferred_visits.iter().all(|visit| visit.address != entry.address)
        });
        let envelopes = entries.chunk_by(|first, second| first.envelope_id == second.envelope_id);
        let unconfirmed = envelopes.filter(|entries| entries.len() >= self.parameters().coding.required_count.into());
        Ok(unconfirmed.flatten().map(|entry| MIN_RETRY_INTERVAL * entry.retry.get_backoff_factor()).min())
    }
}
