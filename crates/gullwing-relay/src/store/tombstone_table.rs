//! The tombstones of one epoch: an append-only log, and an index of about 28 bytes per tombstone.
//!
//! A later record supersedes an earlier one with the same fingerprint. Nothing is removed before the epoch
//! expires, so no tombstone can evict another.

use std::collections::BTreeMap;
use std::hash::{BuildHasher as _, RandomState};

use borsh::{BorshDeserialize, BorshSerialize};
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::fragment::PublicManifest;
use gullwing_protocol::hash::compute_hash;
use gullwing_protocol::signature::Signature;
use gullwing_protocol::tombstone::{Tombstone, TombstoneTarget};
use hashbrown::HashTable;

use super::admission::IssuerTag;
use super::format::{decode_record, encode_record};
use super::inventory::{Digest, Element, GroupId, KeyRange, OrderedSet, TokenPrefix, prefetch_buckets, truncate_hash};
use super::record_log::{RecordLog, TOMBSTONE_RECORD_LENGTH};

/// The records that a start reads together, and those whose hash buckets it prefetches together.
const LOAD_BATCH_LENGTH: u64 = 3072;
const PREFETCH_LENGTH: usize = 256;

/// Identifies the manifest that a token paid for, without revealing any of it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct ManifestDigest([u8; 16]);

impl From<&PublicManifest> for ManifestDigest {
    fn from(manifest: &PublicManifest) -> Self {
        Self(truncate_hash(compute_hash("gullwing/v1/stored-manifest", manifest)))
    }
}

/// The reason to believe a tombstone. Each value without a manifest has its own quota.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Evidence {
    /// A client sent it, for a token of which the relay had no fragment.
    Client,
    /// One peer sent it.
    Peer(RelayIndex),
    /// This peer sent it after another one had.
    Corroborated(RelayIndex),
    /// The mailbox of this manifest sent it on an authorized channel. The signature is checked only if the fragment
    /// arrives again, and if it is invalid, the fragment is stored: the other holders would keep theirs.
    Authorized(ManifestDigest),
    /// The relay checked it against this manifest.
    Verified(ManifestDigest),
}

impl Evidence {
    /// Returns the manifest for which the token has paid, if the relay has seen one.
    pub(crate) fn get_manifest_digest(self) -> Option<ManifestDigest> {
        match self {
            Self::Authorized(digest) | Self::Verified(digest) => Some(digest),
            Self::Client | Self::Peer(_) | Self::Corroborated(_) => None,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct TombstoneRecord {
    pub group: GroupId,
    pub target: TombstoneTarget,
    /// `None` in the record of a receipt whose token has no verified tombstone.
    pub signature: Option<Signature>,
    pub evidence: Evidence,
    pub has_receipt: bool,
}

impl TombstoneRecord {
    pub(crate) fn to_tombstone(&self) -> Option<Tombstone> {
        Some(Tombstone { target: self.target, signature: self.signature? })
    }

    /// Returns whether the relay has verified that the recipient ordered the deletion, by its channel or its signature.
    pub(crate) fn is_verified_deletion(&self) -> bool {
        self.signature.is_some() && self.evidence.get_manifest_digest().is_some()
    }

    /// Returns whether this is a verified deletion of the envelope with `digest`. Unlike `target`, the evidence
    /// identifies the envelope in a record of version 1 too.
    pub(crate) fn is_deletion_of(&self, digest: ManifestDigest) -> bool {
        self.signature.is_some() && self.evidence.get_manifest_digest() == Some(digest)
    }

    /// Returns whether anti-entropy passes the tombstone on. If one peer's word were enough, its forgeries would
    /// fill the quotas of the honest relays that forward them.
    fn is_replicated(&self) -> bool {
        self.is_verified_deletion() || matches!(self.evidence, Evidence::Corroborated(_))
    }

    fn compute_fingerprint(&self) -> u64 {
        let hash = compute_hash("gullwing/v1/tombstone-fingerprint", &(self.group, self.target, self.signature));
        u64::from_be_bytes(truncate_hash(hash))
    }
}

/// A record of the log.
#[derive(BorshSerialize, BorshDeserialize)]
struct LogRecord {
    /// Stored, because computing three million of them delays a start by almost a second.
    fingerprint: u64,
    tombstone: TombstoneRecord,
    issuer: IssuerTag,
}

struct Entry {
    fingerprint: u64,
    /// A keyed hash of the token's prefix.
    token_tag: u32,
    /// The position of the newest record, in the log followed by the tail.
    position: u32,
}

impl Element for Entry {
    fn key(&self) -> u64 {
        self.fingerprint
    }

    fn weight(&self) -> u64 {
        self.fingerprint
    }
}

/// Returns the hash table's hash of a token tag. The table uses both the lowest and the highest bits.
fn widen_tag(token_tag: u32) -> u64 {
    u64::from(token_tag) << 32 | u64::from(token_tag)
}

pub(super) struct TombstoneTable {
    log: RecordLog,
    /// The encoded records that follow those of `log`.
    tail: Vec<u8>,
    /// The first position that no checkpoint has copied, from which a record can be updated without appending.
    first_mutable_position: u64,
    entries: Vec<Entry>,
    ids_by_token: HashTable<u32>,
    replicated_sets: BTreeMap<GroupId, OrderedSet>,
    unverified_counts: BTreeMap<Evidence, u32>,
    issuer_record_counts: BTreeMap<IssuerTag, u64>,
    hasher: RandomState,
}

impl TombstoneTable {
    /// Indexes `log`, adding the number of its damaged records to `damaged_record_count`.
    pub(crate) fn load(log: RecordLog, damaged_record_count: &mut u64) -> Self {
        let mut table = Self {
            log: log.clone(),
            tail: Vec::new(),
            first_mutable_position: log.record_count(),
            entries: Vec::with_capacity(log.record_count() as usize),
            ids_by_token: HashTable::with_capacity(log.record_count() as usize),
            replicated_sets: BTreeMap::new(),
            unverified_counts: BTreeMap::new(),
            issuer_record_counts: BTreeMap::new(),
            hasher: RandomState::new(),
        };
        for start in (0..log.record_count()).step_by(LOAD_BATCH_LENGTH as usize) {
            let end = log.record_count().min(start + LOAD_BATCH_LENGTH);
            let records = log.read_records::<LogRecord>(start..end);
            *damaged_record_count += end - start - records.len() as u64;
            for records in records.chunks(PREFETCH_LENGTH) {
                let tags = table.prefetch_tokens(records.iter().map(|(_, record)| record.tombstone.target.into()));
                for ((position, record), token_tag) in records.iter().zip(tags) {
                    table.load_record(*position, record, token_tag);
                }
            }
        }
        table.replicated_sets.values_mut().for_each(|set| set.sort(&table.entries));
        table
    }

    fn compute_token_tag(&self, prefix: TokenPrefix) -> u32 {
        self.hasher.hash_one(prefix) as u32
    }

    /// Returns the tags of `prefixes`.
    fn prefetch_tokens(&self, prefixes: impl Iterator<Item = TokenPrefix>) -> Vec<u32> {
        let tags: Vec<_> = prefixes.map(|prefix| self.compute_token_tag(prefix)).collect();
        prefetch_buckets(&self.ids_by_token, tags.iter().copied().map(widen_tag));
        tags
    }

    fn load_record(&mut self, position: u64, record: &LogRecord, token_tag: u32) {
        let (id, is_newly_replicated) = self.index_record(record, token_tag, position);
        self.entries[id as usize].position = position as u32;
        *self.issuer_record_counts.entry(record.issuer).or_default() += 1;
        if is_newly_replicated {
            self.replicated_sets.entry(record.tombstone.group).or_default().push_unsorted(&self.entries, id);
        }
    }

    pub(crate) fn count_logged_records(&self) -> u64 {
        self.log.record_count()
    }

    /// Calls `visit_record` for each undamaged record of the log, from the position `start` on.
    pub(crate) fn scan_log(&self, start: u64, mut visit_record: impl FnMut(TombstoneRecord)) {
        self.log.scan_records(start..u64::MAX, |_, record: Option<LogRecord>| {
            record.into_iter().for_each(|record| visit_record(record.tombstone));
        })
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn count_tail_records(&self) -> usize {
        self.tail.len() / TOMBSTONE_RECORD_LENGTH
    }

    pub(crate) fn count_records(&self) -> u64 {
        self.log.record_count() + self.count_tail_records() as u64
    }

    pub(crate) fn count_issuer_records(&self, issuer: IssuerTag) -> u64 {
        self.issuer_record_counts.get(&issuer).copied().unwrap_or(0)
    }

    pub(crate) fn count_unverified(&self, evidence: Evidence) -> u32 {
        self.unverified_counts.get(&evidence).copied().unwrap_or(0)
    }

    fn find_ids(&self, token_tag: u32) -> impl Iterator<Item = u32> {
        let candidates = self.ids_by_token.iter_hash(widen_tag(token_tag)).copied();
        candidates.filter(move |&id| self.entries[id as usize].token_tag == token_tag)
    }

    fn get_tail_range(&self, position: u64) -> Option<std::ops::Range<usize>> {
        let start = position.checked_sub(self.log.record_count())? as usize * TOMBSTONE_RECORD_LENGTH;
        Some(start..start + TOMBSTONE_RECORD_LENGTH)
    }

    fn read_record(&self, id: u32) -> Option<TombstoneRecord> {
        let position = u64::from(self.entries[id as usize].position);
        let record: Option<LogRecord> = match self.get_tail_range(position) {
            Some(range) => decode_record(&self.tail[range]),
            None => self.log.read_records(position..position + 1).pop().map(|(_, record)| record),
        };
        record.map(|record| record.tombstone)
    }

    fn read_records(&self, ids: &[u32]) -> Vec<TombstoneRecord> {
        ids.iter().filter_map(|&id| self.read_record(id)).collect()
    }

    /// Returns one value for each of `prefixes`, which is `false` only if no such token has a record. It does not read
    /// the log.
    pub(crate) fn may_contain(&self, prefixes: impl Iterator<Item = TokenPrefix>) -> impl Iterator<Item = bool> {
        self.prefetch_tokens(prefixes).into_iter().map(|token_tag| self.find_ids(token_tag).next().is_some())
    }

    /// Returns the records of the tokens with `prefix`, oldest first.
    pub(crate) fn find_records(&self, prefix: TokenPrefix) -> Vec<TombstoneRecord> {
        let mut ids: Vec<_> = self.find_ids(self.compute_token_tag(prefix)).collect();
        ids.sort_unstable();
        ids.dedup();
        let mut records = self.read_records(&ids);
        records.retain(|record| TokenPrefix::from(record.target) == prefix);
        records
    }

    /// Finds the entry of `record`, or adds one at `position`, and updates the quota counts. Returns the entry's id,
    /// and whether it must join its group's replicated set.
    fn index_record(&mut self, record: &LogRecord, token_tag: u32, position: u64) -> (u32, bool) {
        let LogRecord { fingerprint, tombstone: ref record, .. } = *record;
        let existing_id = self.find_ids(token_tag).find(|&id| self.entries[id as usize].fingerprint == fingerprint);
        let previous = existing_id.and_then(|id| self.read_record(id));
        let id = existing_id.unwrap_or_else(|| {
            let id = self.entries.len() as u32;
            self.entries.push(Entry { fingerprint, token_tag, position: position as u32 });
            self.ids_by_token
                .insert_unique(widen_tag(token_tag), id, |&id| widen_tag(self.entries[id as usize].token_tag));
            id
        });
        if let Some(count) = previous.as_ref().and_then(|previous| self.unverified_counts.get_mut(&previous.evidence)) {
            *count = count.saturating_sub(1);
        }
        if record.evidence.get_manifest_digest().is_none() {
            *self.unverified_counts.entry(record.evidence).or_default() += 1;
        }
        (id, record.is_replicated() && !previous.is_some_and(|previous| previous.is_replicated()))
    }

    /// Adds `record`, replacing the one with the same group, target and signature.
    pub(crate) fn write_record(&mut self, record: &TombstoneRecord, issuer: IssuerTag) {
        let (end_position, entry_count) = (self.count_records(), self.entries.len());
        let log_record = LogRecord { fingerprint: record.compute_fingerprint(), tombstone: record.clone(), issuer };
        let (id, is_newly_replicated) =
            self.index_record(&log_record, self.compute_token_tag(record.target.into()), end_position);
        let entry = &mut self.entries[id as usize];
        if u64::from(entry.position) < self.first_mutable_position {
            entry.position = end_position as u32;
        }
        let position = entry.position.into();
        let range = self.get_tail_range(position).expect("mutable positions are in the tail");
        *self.issuer_record_counts.entry(issuer).or_default() += u64::from(position == end_position);
        self.tail.resize(self.tail.len().max(range.end), 0);
        self.tail[range.clone()].fill(0);
        encode_record(&log_record, &mut self.tail[range]).expect("every tombstone record fits TOMBSTONE_RECORD_LENGTH");
        if is_newly_replicated {
            let set = self.replicated_sets.entry(record.group).or_default();
            // The set already has the entry if its previous record was damaged while the store was open.
            if (id as usize) < entry_count {
                set.remove(&self.entries, id);
            }
            set.insert(&self.entries, id);
        }
    }

    /// Returns the log and the records to append to it, if there are any.
    pub(crate) fn start_checkpoint(&mut self) -> Option<(RecordLog, Vec<u8>)> {
        self.first_mutable_position = self.count_records();
        (!self.tail.is_empty()).then(|| (self.log.clone(), self.tail.clone()))
    }

    /// Adopts the log to which the records of [`Self::start_checkpoint`] were appended.
    pub(crate) fn finish_checkpoint(&mut self, log: RecordLog) {
        self.tail =
            self.tail.split_off((log.record_count() - self.log.record_count()) as usize * TOMBSTONE_RECORD_LENGTH);
        self.log = log;
    }

    pub(crate) fn list_groups(&self) -> impl Iterator<Item = GroupId> {
        self.replicated_sets.keys().copied()
    }

    pub(crate) fn compute_digest(&self, group: GroupId, range: KeyRange) -> Digest {
        self.replicated_sets.get(&group).map(|set| set.compute_digest(&self.entries, range)).unwrap_or_default()
    }

    /// Returns the first `limit` replicated records of `group` with a fingerprint in `range`.
    pub(crate) fn list_range(&self, group: GroupId, range: KeyRange, limit: usize) -> Vec<TombstoneRecord> {
        let ids = self.replicated_sets.get(&group).map_or(&[][..], |set| set.get_range(&self.entries, range));
        self.read_records(&ids[..ids.len().min(limit)])
    }
}
