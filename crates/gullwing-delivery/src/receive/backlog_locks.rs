//! The exclusion of concurrent fetches from one backlog, which would each download it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use super::address::AddressId;

/// Held by the fetch that is paging an address.
pub(super) type BacklogLock = Arc<tokio::sync::Mutex<()>>;

#[derive(Default)]
pub(super) struct BacklogLocks(Mutex<BTreeMap<AddressId, BacklogLock>>);

impl BacklogLocks {
    pub(super) fn get_lock(&self, address: AddressId) -> BacklogLock {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| Arc::strong_count(lock) > 1);
        Arc::clone(locks.entry(address).or_default())
    }
}
