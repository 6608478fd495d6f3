//! A map that is bounded in size and in the idle time of its entries.

use std::hash::{Hash, RandomState};
use std::time::Duration;

use hashlink::LruCache;
use tokio::time::Instant;

/// Evicts the least recently used entry at its capacity, and any entry that was unused for `idle_timeout`.
pub(crate) struct ExpiringCache<K, V> {
    /// Peers choose the keys, so the hasher is the keyed SipHash.
    entries: LruCache<K, (V, Instant), RandomState>,
    idle_timeout: Duration,
    /// The time of the last [`Self::remove_expired`], which spares each access a clock read.
    now: Instant,
}

impl<K: Hash + Eq, V> ExpiringCache<K, V> {
    pub(crate) fn new(capacity: usize, idle_timeout: Duration) -> Self {
        Self { entries: LruCache::with_hasher(capacity, RandomState::new()), idle_timeout, now: Instant::now() }
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        self.entries.insert(key, (value, self.now));
    }

    /// Returns the value of `key` and restarts its idle timeout.
    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let (value, used_at) = self.entries.get_mut(key)?;
        *used_at = self.now;
        Some(value)
    }

    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        self.entries.remove(key).map(|(value, _)| value)
    }

    pub(crate) fn remove_expired(&mut self, now: Instant) {
        self.now = now;
        while self.entries.iter().next().is_some_and(|(_, (_, used_at))| now - *used_at >= self.idle_timeout) {
            self.entries.remove_lru();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_by_capacity_and_by_idle_time() {
        let mut cache = ExpiringCache::new(2, Duration::from_secs(10));
        let start = Instant::now();
        (1..=3).for_each(|key| cache.insert(key, ()));
        assert!(cache.get_mut(&1).is_none());
        cache.remove_expired(start + Duration::from_secs(5));
        assert!(cache.get_mut(&2).is_some());
        cache.remove_expired(start + Duration::from_secs(12));
        assert_eq!([2, 3].map(|key| cache.get_mut(&key).is_some()), [true, false]);
    }
}
