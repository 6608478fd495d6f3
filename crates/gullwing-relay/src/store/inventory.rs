//! Ordered sets with additive digests, by which relays compare what they store.

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::PlacementGroup;
use gullwing_protocol::fragment::{Manifest, PublicManifest};
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::TokenId;
use gullwing_protocol::tombstone::TombstoneTarget;
use hashbrown::HashTable;

/// One placement group in one epoch: the unit of anti-entropy.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct GroupId {
    /// The epoch of the group's mailboxes.
    pub epoch: Epoch,
    /// The placement group.
    pub group: PlacementGroup,
}

impl From<&PublicManifest> for GroupId {
    fn from(manifest: &PublicManifest) -> Self {
        Self { epoch: manifest.epoch, group: manifest.group }
    }
}

/// The first 64 bits of a [`TokenId`], in the same order. A sender can make two of its own tokens collide, which
/// only hinders their repair; the store compares at least 128 bits.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct TokenPrefix(pub u64);

impl From<&TokenId> for TokenPrefix {
    fn from(token_id: &TokenId) -> Self {
        Self(u64::from_be_bytes(truncate_hash(token_id.0)))
    }
}

impl From<TombstoneTarget> for TokenPrefix {
    fn from(target: TombstoneTarget) -> Self {
        Self::from(&target.token_prefix().to_lower_bound())
    }
}

impl std::fmt::Debug for TokenPrefix {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("TokenPrefix(<redacted>)")
    }
}

/// The start of an envelope's `private_hash`. It distinguishes the envelopes of a reused token.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct EnvelopeTag(pub(super) [u8; 4]);

impl From<&Manifest> for EnvelopeTag {
    fn from(manifest: &Manifest) -> Self {
        Self(truncate_hash(manifest.public.private_hash))
    }
}

/// The key of an envelope in the store and in repair. The envelopes of a reused token are independent of each other.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct EnvelopeKey {
    /// The token.
    pub prefix: TokenPrefix,
    /// The envelope among those of the token.
    pub tag: EnvelopeTag,
}

impl From<&Manifest> for EnvelopeKey {
    fn from(manifest: &Manifest) -> Self {
        Self { prefix: (&manifest.public.token.compute_id()).into(), tag: manifest.into() }
    }
}

pub(super) fn truncate_hash<const LENGTH: usize>(hash: [u8; 32]) -> [u8; LENGTH] {
    std::array::from_fn(|index| hash[index])
}

/// Brings the buckets of `hashes` into the CPU cache. In a loop this short, the cache misses overlap.
pub(super) fn prefetch_buckets(table: &HashTable<u32>, hashes: impl Iterator<Item = u64>) {
    for hash in hashes {
        std::hint::black_box(table.iter_hash(hash));
    }
}

/// One of the two ordered sets that a relay keeps for a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Inventory {
    /// Fragments, by [`TokenPrefix`]. The weights of the n indexes of an envelope sum to zero, so the digests of
    /// a group's relays sum to zero when each index of each envelope is counted exactly once.
    Fragments,
    /// Verified and corroborated tombstones, by fingerprint. Relays with the same set have the same digest.
    Tombstones,
}

/// The summary of a range of an [`Inventory`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Digest {
    /// The number of elements.
    pub count: u32,
    /// The sum of their weights, modulo 2^64.
    pub sum: u64,
}

/// An inclusive range of 64-bit keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeyRange {
    /// The least key.
    pub first: u64,
    /// The greatest key.
    pub last: u64,
}

impl KeyRange {
    /// Every key.
    pub const ALL: Self = Self { first: 0, last: u64::MAX };
    /// The number of parts that [`Self::split`] returns.
    pub const FAN_OUT: usize = 16;

    /// Splits [`Self::ALL`], or a part of it, into equal parts. Returns `None` for a single key.
    pub fn split(self) -> Option<[Self; Self::FAN_OUT]> {
        let span = self.last.checked_sub(self.first)?.checked_sub(Self::FAN_OUT as u64 - 1)? / Self::FAN_OUT as u64;
        Some(std::array::from_fn(|index| {
            let first = self.first + index as u64 * (span + 1);
            Self { first, last: first + span }
        }))
    }
}

impl From<TokenPrefix> for KeyRange {
    fn from(prefix: TokenPrefix) -> Self {
        Self { first: prefix.0, last: prefix.0 }
    }
}

/// An element of an [`OrderedSet`].
pub(super) trait Element {
    fn key(&self) -> u64;
    fn weight(&self) -> u64;
}

/// Positions in an array of elements, sorted by the elements' keys. At 4 bytes per element it is a quarter of the
/// size of a B-tree, and groups are small enough that an insertion's copy takes under a microsecond.
#[derive(Default)]
pub(super) struct OrderedSet {
    ids: Vec<u32>,
    sum: u64,
}

impl OrderedSet {
    pub(crate) fn ids(&self) -> &[u32] {
        &self.ids
    }

    fn find_bounds(&self, elements: &[impl Element], range: KeyRange) -> std::ops::Range<usize> {
        let start = self.ids.partition_point(|&id| elements[id as usize].key() < range.first);
        let is_in_range = |id: &u32| elements[*id as usize].key() <= range.last;
        let following_ids = &self.ids[start..];
        let length = if range.first == range.last {
            following_ids.iter().copied().take_while(is_in_range).count()
        } else {
            following_ids.partition_point(is_in_range)
        };
        start..start + length
    }

    pub(crate) fn get_range(&self, elements: &[impl Element], range: KeyRange) -> &[u32] {
        &self.ids[self.find_bounds(elements, range)]
    }

    /// Returns the ids of the elements with `key`, which the caller may reorder.
    pub(crate) fn get_equal_range_mut(&mut self, elements: &[impl Element], key: u64) -> &mut [u32] {
        let bounds = self.find_bounds(elements, KeyRange { first: key, last: key });
        &mut self.ids[bounds]
    }

    /// Inserts `id` after the elements with the same key.
    pub(crate) fn insert(&mut self, elements: &[impl Element], id: u32) {
        let element = &elements[id as usize];
        self.ids.insert(self.ids.partition_point(|&other| elements[other as usize].key() <= element.key()), id);
        self.sum = self.sum.wrapping_add(element.weight());
    }

    /// Adds `id` out of order. [`Self::sort`] must precede any other call.
    pub(crate) fn push_unsorted(&mut self, elements: &[impl Element], id: u32) {
        self.ids.push(id);
        self.sum = self.sum.wrapping_add(elements[id as usize].weight());
    }

    pub(crate) fn sort(&mut self, elements: &[impl Element]) {
        self.ids.sort_by_cached_key(|&id| elements[id as usize].key());
        self.ids.shrink_to_fit();
    }

    /// Removes `id`, and returns whether it was present.
    pub(crate) fn remove(&mut self, elements: &[impl Element], id: u32) -> bool {
        let element = &elements[id as usize];
        let mut bounds = self.find_bounds(elements, KeyRange { first: element.key(), last: element.key() });
        let Some(position) = bounds.find(|&position| self.ids[position] == id) else { return false };
        self.ids.remove(position);
        self.sum = self.sum.wrapping_sub(element.weight());
        true
    }

    pub(crate) fn replace_weight(&mut self, old_weight: u64, new_weight: u64) {
        self.sum = self.sum.wrapping_sub(old_weight).wrapping_add(new_weight);
    }

    pub(crate) fn compute_digest(&self, elements: &[impl Element], range: KeyRange) -> Digest {
        if range == KeyRange::ALL {
            return Digest { count: self.ids.len() as u32, sum: self.sum };
        }
        let ids = self.get_range(elements, range);
        let sum = ids.iter().map(|&id| elements[id as usize].weight()).fold(0, u64::wrapping_add);
        Digest { count: ids.len() as u32, sum }
    }
}
