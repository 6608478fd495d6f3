//! The search for the envelopes of a group that lack an index.
//!
//! The members' fragment digests of a range sum to zero if each envelope in it has each index exactly once. So only
//! ranges with a nonzero sum are split and listed. A duplicate or unrecoverable fragment would keep its range nonzero,
//! so its holder marks it as spare, which removes it from the digest.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use gullwing_protocol::directory::RelayIndex;
use itertools::Itertools as _;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::abandoned_seals::PartialEnvelope;
use super::group_view::{GroupView, Member};
use super::wire::{MAX_LISTED_FRAGMENTS, Request, Response};
use crate::store::{Digest, EnvelopeKey, Inventory, InventoryEntry, KeyRange};

const CONCURRENT_RANGE_COUNT: usize = 16;
/// The most ranges that one round visits.
const MAX_RANGE_COUNT: usize = 8192;
/// The number of defects, of 32 bytes each, at which a scan stops. The next one starts with the remaining ranges.
pub(super) const MAX_DEFECT_COUNT: usize = 16_384;
/// A range is not split for a minority's large counts once the majority has at most this many envelopes in it.
const MIN_SPLIT_COUNT: u32 = 4;

/// An envelope that lacks an index and can be repaired.
pub(super) struct Defect {
    pub key: EnvelopeKey,
    /// The number of indexes that no counted member has.
    pub missing_count: usize,
    /// The first of them.
    pub first_missing_index: Option<u8>,
    /// The number of better-ranked candidates without a fragment, if this relay is a candidate without one.
    pub candidate_position: Option<u8>,
}

#[derive(Default)]
pub(super) struct IndexScan {
    pub started_at: Option<Instant>,
    /// Fewest survivors first.
    pub defects: Vec<Defect>,
    /// The first [`MAX_DEFECT_COUNT`] of the other envelopes that lack an index.
    pub partial_envelopes: Vec<PartialEnvelope>,
    /// This relay's envelopes that lack an index, perhaps because they were deleted elsewhere.
    pub incomplete_keys: Vec<EnvelopeKey>,
    /// Those of them that would lack k indexes even if each member that gave no listing had one.
    pub unrecoverable_keys: Vec<EnvelopeKey>,
    /// The member indexes of the candidates that could repair a defect, each with whether it is among the
    /// [needed](GroupView::count_needed_candidates) ones of any.
    pub candidate_positions: BTreeMap<usize, bool>,
    /// Whether an envelope that may be recoverable would lose an index with this relay, or the scan could not tell.
    pub has_sole_copy: bool,
    /// The members that gave a summary, and then failed a request.
    pub failed_members: BTreeSet<RelayIndex>,
    /// The key at which the next scan must start, if this one stopped at a limit.
    pub next_start_key: Option<u64>,
}

/// A range with each member's digest of it, by member index.
type RangeDigests = (KeyRange, Vec<Digest>);

/// A member index, and that member's entry.
type Holder = (usize, InventoryEntry);

/// The holders of each envelope, in rank order.
type Holders = BTreeMap<EnvelopeKey, Vec<Holder>>;

struct Search<'a> {
    group_view: &'a GroupView<'a>,
    is_exhaustive: bool,
    /// The positions of the members that failed a request. They count as holding nothing, so that they cannot stall
    /// the scan; the probe before each repair corrects that for an honest one.
    failed_positions: Mutex<BTreeSet<usize>>,
    scan: Mutex<IndexScan>,
}

/// Visits the ranges in descending order from `start_key`, and wraps around. So defects that cannot be repaired do not
/// keep every scan from reaching the others.
pub(super) async fn scan_indexes(group_view: &GroupView<'_>, is_exhaustive: bool, start_key: u64) -> IndexScan {
    let scan = Mutex::new(IndexScan { started_at: Some(Instant::now()), ..IndexScan::default() });
    let search = Search { group_view, is_exhaustive, failed_positions: Mutex::default(), scan };
    // Tombstones may have erased local fragments since the group view's summaries.
    let local_digest = group_view.node.replica().compute_digest(group_view.group, Inventory::Fragments, KeyRange::ALL);
    let digests =
        group_view.members.iter().map(|member| if member.is_local { local_digest } else { member.summary.fragments });
    let mut ranges = vec![(KeyRange::ALL, digests.collect::<Vec<_>>())];
    ranges.retain(|(_, digests)| search.needs_visit(digests));
    let mut range_count = 0;
    while !ranges.is_empty() && range_count < MAX_RANGE_COUNT && !search.is_full() {
        let batch = ranges.split_off(ranges.len().saturating_sub(CONCURRENT_RANGE_COUNT));
        range_count += batch.len();
        ranges.extend(
            join_all(batch.iter().map(|(range, digests)| search.visit_range(*range, digests)))
                .await
                .into_iter()
                .flatten(),
        );
        let get_distance = |range: &KeyRange| match (range.first..=range.last).contains(&start_key) {
            true => 0,
            false => start_key.wrapping_sub(range.last),
        };
        ranges.sort_by_key(|(range, _)| std::cmp::Reverse(get_distance(range)));
    }
    let mut scan = search.scan.into_inner();
    scan.next_start_key = ranges.last().map(|(range, _)| range.last);
    let failed_positions = search.failed_positions.into_inner().into_iter();
    scan.failed_members = failed_positions.map(|position| group_view.members[position].index).collect();
    scan.has_sole_copy |= !ranges.is_empty() || !scan.failed_members.is_empty();
    scan.defects.sort_by_key(|defect| std::cmp::Reverse(defect.missing_count));
    scan
}

fn count_indexes<'a>(holders: impl Iterator<Item = &'a Holder>) -> usize {
    holders.fold(0_u64, |mask, (_, entry)| mask | 1 << entry.index).count_ones() as usize
}

impl Search<'_> {
    /// A retiring relay repairs nothing, and must see every envelope before it can leave.
    fn is_full(&self) -> bool {
        let mut scan = self.scan.lock();
        if self.group_view.node.retirement.is_cancelled() && !scan.has_sole_copy {
            scan.defects.truncate(MAX_DEFECT_COUNT);
            return false;
        }
        scan.defects.len() >= MAX_DEFECT_COUNT
    }

    /// Returns an envelope count that fewer than k lying members cannot inflate: this relay's, or the k-th largest.
    fn estimate_envelope_count(&self, digests: &[Digest]) -> u32 {
        let local_count = self
            .group_view
            .members
            .iter()
            .zip(digests)
            .find(|(member, _)| member.is_local)
            .map(|(_, digest)| digest.count);
        let mut counts: Vec<_> = digests.iter().map(|digest| digest.count).collect();
        counts.sort_unstable();
        local_count.max(counts.into_iter().nth_back(self.group_view.node.required_count() - 1)).unwrap_or(0)
    }

    fn needs_visit(&self, digests: &[Digest]) -> bool {
        let counted_digests = self.group_view.members.iter().zip(digests).filter(|(member, _)| member.is_counted);
        let sum = counted_digests.map(|(_, digest)| digest.sum).fold(0, u64::wrapping_add);
        match self.is_exhaustive {
            // Fewer than k members may be all that is left of an envelope's holders.
            true => digests.iter().any(|digest| digest.count > 0),
            false => sum != 0 && self.estimate_envelope_count(digests) > 0,
        }
    }

    /// Sends `request` to the members that have anything in its range, and returns the results by member index.
    async fn query_members<T>(
        &self,
        digests: &[Digest],
        request: Request,
        parse_response: fn(Response) -> Option<T>,
    ) -> Vec<Option<T>> {
        let request = &request;
        join_all(self.group_view.members.iter().enumerate().map(|(position, member)| async move {
            if digests[position].count == 0 || self.failed_positions.lock().contains(&position) {
                return None;
            }
            let result = self.group_view.query_member(member, request.clone()).await.and_then(parse_response);
            if result.is_none() {
                self.failed_positions.lock().insert(position);
            }
            result
        }))
        .await
    }

    /// Lists `range`, or returns those of its parts that need a visit.
    async fn visit_range(&self, range: KeyRange, digests: &[Digest]) -> Vec<RangeDigests> {
        let is_large = digests.iter().any(|digest| digest.count as usize > MAX_LISTED_FRAGMENTS);
        let Some(parts) = range.split().filter(|_| is_large && self.estimate_envelope_count(digests) > MIN_SPLIT_COUNT)
        else {
            for (key, holders) in self.list_holders(range, digests).await {
                self.classify_envelope(key, &holders);
            }
            return Vec::new();
        };
        let parse_response = |response| if let Response::Digests(digests) = response { Some(digests) } else { None };
        let results =
            self.query_members(digests, Request::SplitRange(Inventory::Fragments, range), parse_response).await;
        let get_digests = |index: usize| {
            results
                .iter()
                .map(|result| result.as_ref().map_or_else(Digest::default, |digests| digests[index]))
                .collect::<Vec<_>>()
        };
        let parts = parts.into_iter().enumerate().map(|(index, part)| (part, get_digests(index)));
        parts.filter(|(_, digests)| self.needs_visit(digests)).collect()
    }

    async fn list_holders(&self, range: KeyRange, digests: &[Digest]) -> Holders {
        let parse_response = |response| if let Response::Fragments(entries) = response { Some(entries) } else { None };
        let results = self.query_members(digests, Request::ListFragments(range), parse_response).await;
        let is_valid = |entry: &InventoryEntry| {
            entry.index < self.group_view.node.fragment_count()
                && (range.first..=range.last).contains(&entry.key.prefix.0)
        };
        let mut envelopes = Holders::new();
        for (position, entries) in results.into_iter().enumerate() {
            for entry in entries.into_iter().flatten().filter(is_valid) {
                let holders = envelopes.entry(entry.key).or_default();
                // A relay counts for one index of an envelope, however many it lists.
                if holders.last().is_none_or(|&(last_position, _)| last_position != position) {
                    holders.push((position, entry));
                }
            }
        }
        envelopes
    }

    fn classify_envelope(&self, key: EnvelopeKey, holders: &[Holder]) {
        let GroupView { node, group, ref members, .. } = *self.group_view;
        // An operator counts for one index of an envelope, however many of its relays are members.
        let counted_holders: Vec<_> = holders
            .iter()
            .filter(|(position, _)| members[*position].is_counted)
            .unique_by(|(position, _)| members[*position].operator)
            .copied()
            .collect();
        for (position, entry) in counted_holders.iter().filter(|(position, _)| !members[*position].is_local) {
            node.gaps.lock().record_claim(group, members[*position].index, key, entry.index);
        }
        let missing_count = self.examine_indexes(key, holders, &counted_holders);
        if missing_count > 0 {
            let is_missing = |index: &u8| counted_holders.iter().all(|(_, entry)| entry.index != *index);
            let first_missing_index = (0..node.fragment_count()).find(is_missing);
            let is_free = |position: &usize| {
                let member = &members[*position];
                // A relay may succeed its operator's uncounted relay, at the same index.
                member.may_repair()
                    && holders.iter().all(|(holder, _)| holder != position)
                    && counted_holders.iter().all(|(holder, _)| members[*holder].operator != member.operator)
            };
            let candidates = (0..members.len()).filter(is_free);
            let candidate_position =
                candidates.clone().position(|position| members[position].is_local).map(|position| position as u8);
            let mut scan = self.scan.lock();
            for (rank, position) in candidates.enumerate() {
                *scan.candidate_positions.entry(position).or_default() |=
                    rank < self.group_view.count_needed_candidates(missing_count);
            }
            scan.defects.push(Defect { key, missing_count, first_missing_index, candidate_position });
        }
    }

    /// Records the state of this relay's fragment of one envelope, and returns the number of indexes to repair.
    fn examine_indexes(&self, key: EnvelopeKey, holders: &[Holder], counted_holders: &[Holder]) -> usize {
        let GroupView { node, group, ref members, .. } = *self.group_view;
        let has_repair_age = |entry: &InventoryEntry| entry.age_s >= node.timers.min_repair_age_s;
        let missing_count = usize::from(node.fragment_count()) - count_indexes(counted_holders.iter());
        let is_recoverable_with = |added_count| count_indexes(holders.iter()) + added_count >= node.required_count();
        if let Some((local_position, local_entry)) = holders.iter().find(|(position, _)| members[*position].is_local) {
            let primary = counted_holders.iter().find(|(_, entry)| entry.index == local_entry.index);
            let is_duplicate = primary.is_some_and(|(position, _)| position < local_position);
            node.replica().set_spare(
                group,
                key,
                is_duplicate || (!is_recoverable_with(0) && has_repair_age(local_entry)),
            );
            let mut scan = self.scan.lock();
            // Each member that gave no summary may return with an index, even if the directory has unlisted it.
            // So may one that cannot read its disk.
            let count_absent_members = |is_absent: fn(&Member) -> bool| {
                let is_holder = |position| holders.iter().any(|&(holder, _)| holder == position);
                let others = members.iter().enumerate().filter(|&(position, _)| !is_holder(position));
                self.group_view.count_missing_members() + others.filter(|(_, member)| is_absent(member)).count()
            };
            let absent_count = count_absent_members(|member| member.summary.has_unreadable_fragments);
            // Until a loss is confirmed, the remaining fragments are the only evidence of the envelopes that it took.
            let max_lost_count = count_absent_members(|member| {
                member.summary.has_unreadable_fragments || member.summary.has_unrepaired_loss
            });
            // The inventory omits an envelope's second fragment, which may be the one that its sender has counted.
            let local_mask = node.replica().get_index_mask(key) | 1 << local_entry.index;
            let count_sole_indexes = |holders: &[Holder]| {
                holders.iter().fold(local_mask, |mask, (_, entry)| mask & !(1 << entry.index)).count_ones() as usize
            };
            // The other puts of a new fragment's envelope may be on their way.
            scan.has_sole_copy |= count_sole_indexes(counted_holders) > 0
                && (!has_repair_age(local_entry) || is_recoverable_with(max_lost_count + count_sole_indexes(holders)));
            if missing_count > 0 && has_repair_age(local_entry) && scan.incomplete_keys.len() < MAX_DEFECT_COUNT {
                scan.incomplete_keys.push(key);
                if !is_recoverable_with(absent_count + self.failed_positions.lock().len()) {
                    scan.unrecoverable_keys.push(key);
                }
            }
        }
        if is_recoverable_with(0) {
            node.replica().remove_abandoned_seal(group, key);
        }
        let is_repairable =
            count_indexes(holders.iter().filter(|(_, entry)| has_repair_age(entry))) >= node.required_count();
        let partial_envelopes = &mut self.scan.lock().partial_envelopes;
        if !is_repairable && missing_count > 0 && partial_envelopes.len() < MAX_DEFECT_COUNT {
            partial_envelopes.push(PartialEnvelope {
                key,
                index_count: count_indexes(holders.iter()),
                holders: holders.iter().map(|(position, _)| members[*position].index).collect(),
                is_settled: holders.iter().any(|(position, _)| members[*position].is_local)
                    && holders.iter().all(|(_, entry)| has_repair_age(entry)),
            });
        }
        if is_repairable { missing_count } else { 0 }
    }
}
