//! The in-memory index of the slot file's fragments, at about 40 bytes per fragment.
//!
//! It holds truncated keys, so a lookup returns candidates that the caller compares with the slots' contents.

use std::collections::BTreeMap;
use std::hash::{BuildHasher as _, RandomState};

use gullwing_protocol::mailbox::MailboxAddress;
use hashbrown::HashTable;
use itertools::Itertools as _;
use siphasher::sip::SipHasher13;
use tokio::time::Instant;

use super::InventoryEntry;
use super::fragment_keys::{FragmentKeys, MailboxHasher};
use super::inventory::{
    Digest, Element, EnvelopeKey, EnvelopeTag, GroupId, KeyRange, OrderedSet, TokenPrefix, prefetch_buckets,
};

/// A scan found the fragment to be a duplicate or unrecoverable. It has no weight in its group's digest.
const SPARE: u8 = 1 << 7;
/// The fragment was stored before the store was opened.
const RECOVERED: u8 = 1 << 6;
/// The relay counts for another fragment of the envelope. This one has no weight either.
const SECONDARY: u8 = 1 << 5;
/// The bits of `Entry::flags` that hold the cyclic successor of the fragment's index.
const NEXT_INDEX_MASK: u8 = SECONDARY - 1;
const LOAD_BATCH_LENGTH: usize = 256;

#[derive(Clone, Copy, Default)]
struct Entry {
    prefix: TokenPrefix,
    envelope: EnvelopeTag,
    mailbox_tag: u32,
    /// Seconds from the opening of the store, modulo 2^16. A wrap-around only postpones a repair by one round.
    stored_at_s: u16,
    index: u8,
    flags: u8,
}

impl Entry {
    fn mailbox_key(&self) -> (u32, TokenPrefix) {
        (self.mailbox_tag, self.prefix)
    }

    fn get_envelope_key(&self) -> EnvelopeKey {
        EnvelopeKey { prefix: self.prefix, tag: self.envelope }
    }
}

impl Element for Entry {
    fn key(&self) -> u64 {
        self.prefix.0
    }

    /// The weights of an envelope's n indexes are a telescoping sum.
    fn weight(&self) -> u64 {
        let hash_index = |index: u8| {
            SipHasher13::new_with_keys(self.prefix.0, u32::from_be_bytes(self.envelope.0).into()).hash(&[index])
        };
        if self.flags & (SPARE | SECONDARY) == 0 {
            hash_index(self.index).wrapping_sub(hash_index(self.flags & NEXT_INDEX_MASK))
        } else {
            0
        }
    }
}

#[derive(Default)]
struct GroupIndex {
    /// The committed fragments. Peers must not count one that a crash or a failing disk would lose. The
    /// slots of one envelope are adjacent, and the relay counts for the first.
    by_token: OrderedSet,
    /// Slot numbers, sorted by [`Entry::mailbox_key`].
    by_mailbox: Vec<u32>,
}

impl GroupIndex {
    fn find_mailbox_position(&self, entries: &[Entry], key: (u32, TokenPrefix)) -> usize {
        self.by_mailbox.partition_point(|&slot| entries[slot as usize].mailbox_key() < key)
    }

    /// Returns whether `is_set` is a change of `flag` for `entry`, which is in `by_token`.
    fn set_flag(&mut self, entry: &mut Entry, flag: u8, is_set: bool) -> bool {
        let (old_weight, old_flags) = (entry.weight(), entry.flags);
        entry.flags = if is_set { entry.flags | flag } else { entry.flags & !flag };
        self.by_token.replace_weight(old_weight, entry.weight());
        entry.flags != old_flags
    }

    fn remove(&mut self, entries: &[Entry], slot: u32) -> bool {
        let key = entries[slot as usize].mailbox_key();
        let start = self.find_mailbox_position(entries, key);
        let mut candidates =
            self.by_mailbox[start..].iter().take_while(|&&other| entries[other as usize].mailbox_key() == key);
        let Some(offset) = candidates.position(|&other| other == slot) else { return false };
        self.by_mailbox.remove(start + offset);
        self.by_token.remove(entries, slot);
        true
    }
}

pub(super) struct FragmentIndex {
    /// Indexed by slot number. The entries of slots without a fragment are unreferenced.
    entries: Vec<Entry>,
    slots_by_token: HashTable<u32>,
    groups: BTreeMap<GroupId, GroupIndex>,
    /// The slots of the fragments that await their first commit, oldest first.
    uncommitted_slots: Vec<(u32, GroupId)>,
    /// The fragments that were committed since the last [`Self::take_committed_keys`]. Absent before its first call.
    committed_keys: Option<Vec<(GroupId, EnvelopeKey)>>,
    /// Keyed, because senders choose the hashed values.
    hasher: RandomState,
    pub mailbox_hasher: MailboxHasher,
    fragment_count: u8,
    opened_at: Instant,
}

impl FragmentIndex {
    /// Returns an index for envelopes of `fragment_count` fragments, with memory reserved for `slot_count` slots.
    pub(crate) fn new(fragment_count: u8, slot_count: u32, mailbox_hasher: MailboxHasher) -> Self {
        Self {
            entries: Vec::with_capacity(slot_count as usize),
            slots_by_token: HashTable::with_capacity(slot_count as usize),
            groups: BTreeMap::new(),
            uncommitted_slots: Vec::new(),
            committed_keys: None,
            hasher: RandomState::new(),
            mailbox_hasher,
            fragment_count,
            opened_at: Instant::now(),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.slots_by_token.len()
    }

    fn get_uptime_s(&self) -> u16 {
        self.opened_at.elapsed().as_secs() as u16
    }

    fn write_entry(&mut self, slot: u32, keys: &FragmentKeys, flags: u8, stored_at_s: u16) {
        let FragmentKeys { prefix, envelope, mailbox_tag, index, .. } = *keys;
        let flags = flags | (index.wrapping_add(1) % self.fragment_count);
        self.entries.resize(self.entries.len().max(slot as usize + 1), Entry::default());
        self.entries[slot as usize] = Entry { prefix, envelope, mailbox_tag, stored_at_s, index, flags };
    }

    /// Makes `slot` findable by its token's prefix, which has `hash`.
    fn insert_token_entry(&mut self, slot: u32, hash: u64) {
        self.slots_by_token.insert_unique(hash, slot, |&slot| self.hasher.hash_one(self.entries[slot as usize].prefix));
    }

    pub(crate) fn insert(&mut self, slot: u32, keys: &FragmentKeys) {
        let prefix = keys.prefix;
        self.write_entry(slot, keys, 0, self.get_uptime_s());
        self.insert_token_entry(slot, self.hasher.hash_one(prefix));
        let group = self.groups.entry(keys.group).or_default();
        let position = group.find_mailbox_position(&self.entries, self.entries[slot as usize].mailbox_key());
        group.by_mailbox.insert(position, slot);
        self.uncommitted_slots.push((slot, keys.group));
    }

    /// Adds to their groups' inventories the new fragments whose slot `is_durable`. Returns those of their tokens that
    /// have several fragments, for [`Self::sort_token_slots`].
    pub(crate) fn mark_committed(&mut self, is_durable: impl Fn(u32) -> bool) -> Vec<(GroupId, TokenPrefix)> {
        let mut tokens = Vec::new();
        for (slot, id) in self.uncommitted_slots.extract_if(.., |(slot, _)| is_durable(*slot)) {
            self.groups.entry(id).or_default().by_token.insert(&self.entries, slot);
            let key = self.entries[slot as usize].get_envelope_key();
            self.committed_keys.iter_mut().for_each(|keys| keys.push((id, key)));
            tokens.push((id, key.prefix));
        }
        tokens.retain(|&(_, prefix)| self.list_token_slots(prefix).nth(1).is_some());
        tokens
    }

    pub(crate) fn take_committed_keys(&mut self) -> Vec<(GroupId, EnvelopeKey)> {
        self.committed_keys.replace(Vec::new()).unwrap_or_default()
    }

    /// Sorts the committed slots of a token by envelope and `get_key`. The relay counts for the first of each envelope.
    pub(crate) fn sort_token_slots<K: Ord>(&mut self, id: GroupId, prefix: TokenPrefix, get_key: impl Fn(u32) -> K) {
        let Some(group) = self.groups.get_mut(&id) else { return };
        let slots = group.by_token.get_equal_range_mut(&self.entries, prefix.0);
        slots.sort_by_cached_key(|&slot| (self.entries[slot as usize].envelope, get_key(slot)));
        let mut previous_tag = None;
        for slot in Vec::from(slots) {
            let entry = &mut self.entries[slot as usize];
            let is_secondary = previous_tag.replace(entry.envelope) == Some(entry.envelope);
            group.set_flag(entry, SECONDARY, is_secondary);
        }
    }

    /// Adds a fragment during recovery, which ends with [`Self::finish_loading`].
    pub(crate) fn load_fragment(&mut self, slot: u32, keys: &FragmentKeys) {
        self.write_entry(slot, keys, RECOVERED, 0);
        self.groups.entry(keys.group).or_default().by_token.push_unsorted(&self.entries, slot);
    }

    /// Returns whether recovery has found a fragment in `slot`.
    pub(crate) fn is_loaded(&self, slot: u32) -> bool {
        self.entries.get(slot as usize).is_some_and(|entry| entry.flags & RECOVERED != 0)
    }

    /// Returns the tokens that have several fragments, for [`Self::sort_token_slots`].
    pub(crate) fn finish_loading(&mut self) -> Vec<(GroupId, TokenPrefix)> {
        let mut tokens = Vec::new();
        for (&id, group) in &mut self.groups {
            group.by_token.sort(&self.entries);
            group.by_mailbox = group.by_token.ids().to_vec();
            let prefixes = group.by_mailbox.iter().map(|&slot| self.entries[slot as usize].prefix);
            tokens.extend(prefixes.dedup_with_count().filter(|&(count, _)| count > 1).map(|(_, prefix)| (id, prefix)));
            // The sort is stable, so each mailbox stays in token order.
            group.by_mailbox.sort_by_cached_key(|&slot| self.entries[slot as usize].mailbox_tag);
        }
        // With the hashes computed first, the cache misses of the insertions overlap.
        let slot_count = self.entries.len() as u32;
        for start in (0..slot_count).step_by(LOAD_BATCH_LENGTH) {
            let slots = (start..slot_count).take(LOAD_BATCH_LENGTH);
            let slots = slots.filter(|&slot| self.is_loaded(slot));
            let batch: Vec<_> = slots.map(|slot| (slot, self.hasher.hash_one(self.get_prefix(slot)))).collect();
            prefetch_buckets(&self.slots_by_token, batch.iter().map(|&(_, hash)| hash));
            batch.into_iter().for_each(|(slot, hash)| self.insert_token_entry(slot, hash));
        }
        tokens
    }

    /// Removes the fragment in `slot`, and returns its group. `group` is unknown for a damaged slot, in which case
    /// every group is searched.
    pub(crate) fn remove(&mut self, slot: u32, group: Option<GroupId>) -> Option<GroupId> {
        let mut groups = match group {
            Some(id) => self.groups.range_mut(id..=id),
            None => self.groups.range_mut(..),
        };
        let removal = groups
            .find_map(|(id, group)| group.remove(&self.entries, slot).then_some((*id, group.by_mailbox.is_empty())));
        if let Some((id, true)) = removal {
            self.groups.remove(&id);
        }
        self.remove_token_entry(slot);
        self.uncommitted_slots.retain(|&(other, _)| other != slot);
        removal.map(|(id, _)| id)
    }

    fn remove_token_entry(&mut self, slot: u32) {
        let hash = self.hasher.hash_one(self.entries[slot as usize].prefix);
        if let Ok(entry) = self.slots_by_token.find_entry(hash, |&other| other == slot) {
            entry.remove();
        }
    }

    /// Removes all fragments of a group, and returns their slots.
    pub(crate) fn remove_group(&mut self, id: GroupId) -> Vec<u32> {
        let slots = self.groups.remove(&id).unwrap_or_default().by_mailbox;
        slots.iter().for_each(|&slot| self.remove_token_entry(slot));
        self.uncommitted_slots.retain(|&(_, other)| other != id);
        slots
    }

    /// Returns the groups that have fragments, oldest epoch first.
    pub(crate) fn list_groups(&self) -> impl Iterator<Item = GroupId> {
        self.groups.keys().copied()
    }

    fn list_token_slots(&self, prefix: TokenPrefix) -> impl Iterator<Item = u32> {
        let candidates = self.slots_by_token.iter_hash(self.hasher.hash_one(prefix)).copied();
        candidates.filter(move |&slot| self.entries[slot as usize].prefix == prefix)
    }

    /// Returns whether any fragment has a token with `prefix`.
    pub(crate) fn has_token(&self, prefix: TokenPrefix) -> bool {
        self.list_token_slots(prefix).next().is_some()
    }

    /// Returns a mask of the stored indexes of the envelope `key`.
    pub(crate) fn get_index_mask(&self, key: EnvelopeKey) -> u16 {
        let get_bit = |slot: u32| 1_u16.unbounded_shl(self.entries[slot as usize].index.into());
        let slots = self.list_token_slots(key.prefix).filter(|&slot| self.get_envelope_key(slot) == key);
        slots.fold(0, |mask, slot| mask | get_bit(slot))
    }

    /// Returns the slots of the tokens with `prefix`, in ascending order.
    pub(crate) fn find_token_slots(&self, prefix: TokenPrefix) -> Vec<u32> {
        let mut slots: Vec<_> = self.list_token_slots(prefix).collect();
        slots.sort_unstable();
        slots.dedup();
        slots
    }

    /// Returns, in token order, the slots from `start` on that may belong to the mailbox `address`.
    pub(crate) fn find_mailbox_slots(&self, id: GroupId, address: &MailboxAddress, start: TokenPrefix) -> &[u32] {
        let Some(group) = self.groups.get(&id) else { return &[] };
        let tag = self.mailbox_hasher.compute_tag(address);
        let slots = &group.by_mailbox[group.find_mailbox_position(&self.entries, (tag, start))..];
        let has_tag = |slot: &u32| self.entries[*slot as usize].mailbox_tag == tag;
        // Most polls find nothing, and need no second search.
        if slots.first().is_some_and(has_tag) { &slots[..slots.partition_point(has_tag)] } else { &[] }
    }

    pub(crate) fn get_prefix(&self, slot: u32) -> TokenPrefix {
        self.entries[slot as usize].prefix
    }

    pub(crate) fn get_envelope_key(&self, slot: u32) -> EnvelopeKey {
        self.entries[slot as usize].get_envelope_key()
    }

    pub(crate) fn get_mailbox_tag(&self, slot: u32) -> u32 {
        self.entries[slot as usize].mailbox_tag
    }

    /// Returns the oldest slot of an envelope of the group `id` that awaits its first commit.
    pub(crate) fn find_uncommitted_slot(&self, id: GroupId, key: EnvelopeKey) -> Option<u32> {
        let mut slots = self.uncommitted_slots.iter();
        slots.find(|&&(slot, other)| other == id && self.get_envelope_key(slot) == key).map(|&(slot, _)| slot)
    }

    /// Returns the committed slot of an envelope of the group `id` for which the relay counts.
    pub(crate) fn find_counted_slot(&self, id: GroupId, key: EnvelopeKey) -> Option<u32> {
        let slots = self.groups.get(&id)?.by_token.get_range(&self.entries, key.prefix.into());
        slots.iter().copied().find(|&slot| self.get_envelope_key(slot) == key)
    }

    /// Describes, for each envelope of the tokens in `range`, the fragment for which the relay counts.
    pub(crate) fn list_range(&self, id: GroupId, range: KeyRange) -> impl Iterator<Item = InventoryEntry> {
        let slots = self.groups.get(&id).map_or(&[][..], |group| group.by_token.get_range(&self.entries, range));
        let uptime_s = self.get_uptime_s();
        slots.chunk_by(|&left, &right| self.get_envelope_key(left) == self.get_envelope_key(right)).map(move |slots| {
            let entry @ Entry { index, flags, stored_at_s, .. } = self.entries[slots[0] as usize];
            let age_s = u8::try_from(uptime_s.wrapping_sub(stored_at_s)).ok().filter(|_| flags & RECOVERED == 0);
            InventoryEntry { key: entry.get_envelope_key(), index, age_s: age_s.unwrap_or(u8::MAX) }
        })
    }

    pub(crate) fn compute_digest(&self, id: GroupId, range: KeyRange) -> Digest {
        self.groups.get(&id).map(|group| group.by_token.compute_digest(&self.entries, range)).unwrap_or_default()
    }

    pub(crate) fn set_spare(&mut self, id: GroupId, key: EnvelopeKey, is_spare: bool) -> bool {
        let Some((slot, group)) = self.find_counted_slot(id, key).zip(self.groups.get_mut(&id)) else { return false };
        // The envelope's first slot may have been damaged since the slots were sorted.
        group.set_flag(&mut self.entries[slot as usize], SECONDARY, false);
        group.set_flag(&mut self.entries[slot as usize], SPARE, is_spare)
    }
}
