//! A bounded map of state that anonymous clients create at no cost: channels and leases.
//!
//! A relay only knows the previous hop of such an entry, its *source*. A new entry is *protected* while its source is
//! within its share, and no insertion evicts a protected entry that is still in use. The other entries compete in a
//! small overflow area. So a flood can only displace entries that were created during it, through its own sources.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash, RandomState};
use std::time::Duration;

use gullwing_protocol::directory::RelayIndex;
use hashlink::LinkedHashMap;
use hashlink::linked_hash_map::RawEntryMut;
use tokio::time::Instant;

/// The most protected entries, about 20 MB of channels.
const PROTECTED_CAPACITY: usize = 65_536;
const OVERFLOW_CAPACITY: usize = 16_384;
/// A source is within its share while it has fewer than this many entries per free one. One source thus gets at most
/// two thirds of [`PROTECTED_CAPACITY`], and any number of them leave some for the others.
const SHARE_FACTOR: usize = 2;
/// Longer than the poll interval of a suspended phone.
const IDLE_TIMEOUT: Duration = Duration::from_secs(40 * 60);
/// The idle time after which a protected entry may be replaced. It exceeds the longest lease plus [`REFRESH_INTERVAL`].
const PROTECTION_TIMEOUT: Duration = Duration::from_secs(17 * 60);
/// The least time between two moves of a protected entry to the end of the eviction order, which visit other entries.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);

struct Entry<V> {
    value: V,
    source: RelayIndex,
    refreshed_at: Instant,
}

/// `S` must be a keyed hasher if peers choose the keys.
pub(crate) struct FairCache<K, V, S = RandomState> {
    protected: LinkedHashMap<K, Entry<V>, S>,
    /// Least recently used first.
    overflow: LinkedHashMap<K, Entry<V>, S>,
    protected_counts: HashMap<RelayIndex, usize>,
    /// The time of the last [`Self::remove_expired`], which spares each access a clock read.
    now: Instant,
}

impl<K: Hash + Eq, V, S: BuildHasher + Default> FairCache<K, V, S> {
    pub(crate) fn new() -> Self {
        let (protected, overflow, protected_counts) = Default::default();
        Self { protected, overflow, protected_counts, now: Instant::now() }
    }

    /// Inserts `key`, which must be absent.
    pub(crate) fn insert(&mut self, source: RelayIndex, key: K, value: V) {
        let entry = Entry { value, source, refreshed_at: self.now };
        while !self.is_within_share(source) {
            if !self.evict_protected_entry(PROTECTION_TIMEOUT) {
                self.overflow.insert(key, entry);
                if self.overflow.len() > OVERFLOW_CAPACITY {
                    self.overflow.pop_front();
                }
                return;
            }
        }
        *self.protected_counts.entry(source).or_default() += 1;
        self.protected.insert(key, entry);
    }

    fn is_within_share(&self, source: RelayIndex) -> bool {
        let entry_count = self.protected_counts.get(&source).copied().unwrap_or(0);
        entry_count < SHARE_FACTOR * (PROTECTED_CAPACITY - self.protected.len())
    }

    /// Removes the oldest protected entry if it has been idle for `min_idle_time`, and returns whether it did.
    fn evict_protected_entry(&mut self, min_idle_time: Duration) -> bool {
        let is_idle = self.protected.front().is_some_and(|(_, entry)| self.now - entry.refreshed_at >= min_idle_time);
        if is_idle && let Some((_, entry)) = self.protected.pop_front() {
            self.protected_counts.entry(entry.source).and_modify(|count| *count -= 1);
        }
        is_idle
    }

    pub(crate) fn is_protected(&self, key: &K) -> bool {
        self.protected.contains_key(key)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.protected.iter().chain(&self.overflow).map(|(key, entry)| (key, &entry.value))
    }

    /// Returns the value of `key` and restarts its idle timeout.
    pub(crate) fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        let (mut occupied, refresh_interval) = match self.protected.raw_entry_mut().from_key(key) {
            RawEntryMut::Occupied(occupied) => (occupied, REFRESH_INTERVAL),
            RawEntryMut::Vacant(_) => match self.overflow.raw_entry_mut().from_key(key) {
                RawEntryMut::Occupied(occupied) => (occupied, Duration::ZERO),
                RawEntryMut::Vacant(_) => return None,
            },
        };
        if self.now - occupied.get().refreshed_at >= refresh_interval {
            occupied.get_mut().refreshed_at = self.now;
            occupied.to_back();
        }
        Some(&mut occupied.into_mut().value)
    }

    /// Keeps the entries for which `is_needed` holds, without restarting their idle timeouts. Frees every removed entry, which
    /// the allocator then zeroes.
    pub(crate) fn sweep_entries(&mut self, mut is_needed: impl FnMut(&mut V) -> bool) {
        self.protected.retain(|_, entry| {
            let is_needed = is_needed(&mut entry.value);
            if !is_needed {
                self.protected_counts.entry(entry.source).and_modify(|count| *count -= 1);
            }
            is_needed
        });
        self.overflow.retain(|_, entry| is_needed(&mut entry.value));
        self.protected.shrink_to_fit();
        self.overflow.shrink_to_fit();
    }

    pub(crate) fn remove_expired(&mut self, now: Instant) {
        self.now = now;
        while self.evict_protected_entry(IDLE_TIMEOUT) {}
        while self.overflow.front().is_some_and(|(_, entry)| now - entry.refreshed_at >= IDLE_TIMEOUT) {
            self.overflow.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOD_KEYS: std::ops::Range<u32> = 100..200_000;

    fn flood_cache(cache: &mut FairCache<u32, ()>, source_count: u32) {
        FLOOD_KEYS.for_each(|key| cache.insert(RelayIndex(key % source_count), key, ()));
        assert!(cache.protected.len() <= PROTECTED_CAPACITY && cache.overflow.len() == OVERFLOW_CAPACITY);
    }

    #[test]
    fn a_flood_evicts_no_earlier_entry_and_leaves_a_share_for_another_source() {
        for source_count in [1, 300] {
            let mut cache = FairCache::new();
            cache.insert(RelayIndex(0), 0, ());
            flood_cache(&mut cache, source_count);
            cache.insert(RelayIndex(source_count), 1, ());
            cache.insert(RelayIndex(0), 2, ());
            assert_eq!([0, 1, 2].map(|key| cache.is_protected(&key)), [true, true, false]);
            assert!(cache.get_mut(&2).is_some());
        }
    }

    #[test]
    fn replaces_and_then_removes_idle_entries() {
        let (mut cache, start) = (FairCache::new(), Instant::now());
        flood_cache(&mut cache, 1);
        cache.remove_expired(start + PROTECTION_TIMEOUT);
        assert!(cache.get_mut(&FLOOD_KEYS.start).is_some());
        cache.insert(RelayIndex(0), 0, ());
        cache.remove_expired(start + IDLE_TIMEOUT);
        assert!(cache.protected.keys().eq(&[FLOOD_KEYS.start, 0]) && cache.overflow.is_empty());
    }
}
