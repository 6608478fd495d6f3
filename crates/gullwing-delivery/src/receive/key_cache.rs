//! The keys of the addresses that a client has polled.

use std::sync::Arc;

use gullwing_protocol::mailbox::EpochKey;
use gullwing_protocol::time::Epoch;
use parking_lot::Mutex;

use super::address::AddressId;

/// Keeps each [`EpochKey`] with its authorizations, so that a repeated poll needs no elliptic curve operation.
#[derive(Default)]
pub(crate) struct KeyCache(Mutex<Vec<(AddressId, Arc<EpochKey>)>>);

impl KeyCache {
    /// Returns the key of `address`, and erases the keys of the epochs before `oldest_epoch`.
    pub(crate) fn get_or_derive_key(
        &self,
        address: AddressId,
        oldest_epoch: Epoch,
        derive_key: impl FnOnce() -> EpochKey,
    ) -> Arc<EpochKey> {
        let mut keys = self.0.lock();
        keys.retain(|(other, _)| other.epoch >= oldest_epoch);
        if let Some((_, key)) = keys.iter().find(|(other, _)| *other == address) {
            return Arc::clone(key);
        }
        Arc::clone(&keys.push_mut((address, Arc::new(derive_key()))).1)
    }
}
