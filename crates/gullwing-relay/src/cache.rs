//! A map that is bounded in size and in the idle time of its entries.

use std::hash::{Hash, RandomState};
use std::time::Duration;

use hashlink::LinkedHashMap;
use hashlink::linked_hash_map::RawEntryMut;
use tokio::time::Instant;

/// A use moves an entry to the end of the eviction order only after this fraction of the capacity or of the idle timeout
/// has passed, because the move visits three other entries.
const REFRESH_DIVISOR: u32 = 16;

struct Entry<V> {
    value: V,
    refreshed_at: Instant,
    /// The cache's `refresh_count` at that time.
    refresh_index: usize,
}

/// Evicts about the least recently used entry at its capacity, and any entry that was unused for about `idle_timeout`.
/// Both can be early by one part in [`REFRESH_DIVISOR`].
pub(crate) struct ExpiringCache<K, V> {
    /// Peers choose the keys, so the hasher is the keyed SipHash.
    entries: LinkedHashMap<K, Entry<V>, RandomState>,
    capacity: usize,
    idle_timeout: Duration,
    /// The wrapping number of insertions and moves.
    refresh_count: usize,
    /// The time of the last [`Self::remove_expired`], which spares each access a clock read.
    now: Instant,
}

impl<K: Hash + Eq, V> ExpiringCache<K, V> {
    pub(crate) fn new(capacity: usize, idle_timeout: Duration) -> Self {
        Self { entries: LinkedHashMap::default(), capacity, idle_timeout, refresh_count: 0, now: Instant::now() }
    }

    pub(crate) fn insert(&mut self, key: K, value: V) {
        self.refresh_count = self.refresh_count.wrapping_add(1);
        self.entries.insert(key, Entry { value, refreshed_at: self.now, refresh_index: self.refresh_count });
        if self.entries.len() > self.capacity {
            self.entries.pop_front();
        }
    }

    /// Returns the value of `key` and restarts its idle timeout.
    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let RawEntryMut::Occupied(mut occupied) = self.entries.raw_entry_mut().from_key(key) else { return None };
        let entry = occupied.get_mut();
        if self.refresh_count.wrapping_sub(entry.refresh_index) > self.capacity / REFRESH_DIVISOR as usize
            || self.now - entry.refreshed_at > self.idle_timeout / REFRESH_DIVISOR
        {
            self.refresh_count = self.refresh_count.wrapping_add(1);
            (entry.refreshed_at, entry.refresh_index) = (self.now, self.refresh_count);
            occupied.to_back();
        }
        Some(&mut occupied.into_mut().value)
    }

    pub(crate) fn remove(&mut self, key: &K) -> Option<V> {
        self.entries.remove(key).map(|entry| entry.value)
    }

    pub(crate) fn remove_expired(&mut self, now: Instant) {
        self.now = now;
        while self.entries.front().is_some_and(|(_, entry)| now - entry.refreshed_at >= self.idle_timeout) {
            self.entries.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_a_used_entry_through_a_flood_of_new_ones() {
        let mut cache = ExpiringCache::new(64, Duration::from_secs(10));
        for key in 0..1000 {
            cache.insert(key, ());
            assert!(key % 3 != 0 || cache.get_mut(&0).is_some(), "key={key}");
        }
        assert_eq!(cache.entries.len(), 64);
    }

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
