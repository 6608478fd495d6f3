//! The fetching of tombstones from peers, by range reconciliation or by token.

use std::collections::BTreeMap;

use futures::future::join_all;
use gullwing_protocol::directory::RelayIndex;

use super::group_view::{GroupView, Member};
use super::node::Node;
use super::wire::{MAX_LISTED_TOMBSTONES, Request, Response};
use crate::store::{Digest, EnvelopeKey, GroupId, Inventory, KeyRange, StoreError, TombstoneSource};

/// A relay with at most this many fragments of a group asks for their tombstones by token, unless it is one of the
/// group's tombstone replicas.
const MAX_LOOKUP_COUNT: usize = 64;
const CONCURRENT_REQUEST_COUNT: usize = 32;
/// The most ranges that one peer is asked about in a round, which bounds the cost of invented digests.
const MAX_RANGE_COUNT: usize = 8192;

/// For each peer, its tombstone digest when everything that it had was last fetched.
pub(super) type FetchedDigests = BTreeMap<RelayIndex, Digest>;

/// Stores the tombstones in a `response` from `peer`. Returns `false` if it is no such response, or one was not stored.
pub(super) fn apply_tombstones(node: &Node, group: GroupId, peer: RelayIndex, response: Option<&Response>) -> bool {
    let Some(Response::Tombstones(tombstones)) = response else { return false };
    if tombstones.is_empty() {
        return true;
    }
    let source = TombstoneSource::Peer(find_operator_representative(node, group, peer));
    let mut is_complete = true;
    for tombstone in tombstones {
        match node.store.add_tombstone(group.epoch, group.group, tombstone, source) {
            Ok(Some(_)) => {
                node.metrics.erased_stale_fragments.inc();
                node.rpc.add_erasure_credit();
            }
            Ok(None) | Err(StoreError::ForeignTombstone) => {}
            Err(_) => is_complete = false,
        }
    }
    is_complete
}

/// Returns the same member for all relays of one operator, so that they cannot corroborate each other.
fn find_operator_representative(node: &Node, group: GroupId, peer: RelayIndex) -> RelayIndex {
    let directory = node.get_directory();
    let get_operator = |index| directory.get_operator(index);
    let placement = directory.get_placement(group.epoch, group.group);
    placement.members.iter().copied().filter(|&member| get_operator(member) == get_operator(peer)).min().unwrap_or(peer)
}

/// Asks `peer` for the tombstones of those of `keys` that this relay still stores.
async fn fetch_peer_tombstones(group_view: &GroupView<'_>, peer: &Member, keys: &[EnvelopeKey]) {
    let GroupView { node, group, .. } = *group_view;
    for batch in keys.chunks(MAX_LISTED_TOMBSTONES * CONCURRENT_REQUEST_COUNT) {
        let batch: Vec<_> = batch.iter().filter(|&&key| node.has_fragment(group, key)).map(|key| key.prefix).collect();
        let requests = batch
            .chunks(MAX_LISTED_TOMBSTONES)
            .map(|chunk| group_view.query_member(peer, Request::FindTombstones(chunk.to_vec())));
        for response in join_all(requests).await {
            if !apply_tombstones(node, group, peer.index, response.as_ref()) {
                return;
            }
        }
    }
}

/// Erases those of the stored envelopes `keys` for which any peer has a valid tombstone.
pub(super) async fn look_up_tombstones(group_view: &GroupView<'_>, keys: &[EnvelopeKey]) {
    join_all(group_view.list_peers().map(|peer| fetch_peer_tombstones(group_view, peer, keys))).await;
}

/// Fetches what `peer` has in `range`, or narrows it down. Returns the parts that remain, or `None` on a failure.
async fn reconcile_range(
    group_view: &GroupView<'_>,
    peer: &Member,
    range: KeyRange,
    digest: Digest,
) -> Option<Vec<(KeyRange, Digest)>> {
    let GroupView { node, group, .. } = *group_view;
    if digest.count == 0 || digest == node.replica().compute_digest(group, Inventory::Tombstones, range) {
        return Some(Vec::new());
    }
    if digest.count as usize <= MAX_LISTED_TOMBSTONES {
        let response = group_view.query_member(peer, Request::ListTombstones(range)).await;
        return apply_tombstones(node, group, peer.index, response.as_ref()).then(Vec::new);
    }
    let parts = range.split()?;
    match group_view.query_member(peer, Request::SplitRange(Inventory::Tombstones, range)).await? {
        Response::Digests(digests) => {
            let is_different = |&(part, digest): &(KeyRange, Digest)| {
                digest.count > 0 && digest != node.replica().compute_digest(group, Inventory::Tombstones, part)
            };
            Some(parts.into_iter().zip(*digests).filter(is_different).collect())
        }
        _ => None,
    }
}

/// Fetches the replicated tombstones of `peer` that this relay lacks. Returns whether it got all of them.
async fn reconcile_with_peer(group_view: &GroupView<'_>, peer: &Member) -> bool {
    let deadline = tokio::time::Instant::now() + group_view.node.timers.departure_timeout;
    let mut ranges = vec![(KeyRange::ALL, peer.summary.tombstones)];
    let (mut range_count, mut is_complete) = (0, true);
    while !ranges.is_empty() && range_count < MAX_RANGE_COUNT && tokio::time::Instant::now() < deadline {
        // Paced queries descend depth-first, to reach an erasure before `deadline`. Two peers share the credit.
        let batch_length =
            (group_view.node.rpc.count_unpaced_tombstone_queries() / 2).clamp(1, CONCURRENT_REQUEST_COUNT);
        let batch = ranges.split_off(ranges.len().saturating_sub(batch_length));
        range_count += batch.len();
        for parts in
            join_all(batch.into_iter().map(|(range, digest)| reconcile_range(group_view, peer, range, digest))).await
        {
            is_complete &= parts.is_some();
            ranges.extend(parts.into_iter().flatten());
        }
    }
    is_complete && ranges.is_empty()
}

/// Erases the fragments that were deleted at other relays, and copies the tombstones that this relay must keep.
pub(super) async fn fetch_tombstones(group_view: &GroupView<'_>, fetched_digests: &mut FetchedDigests) {
    if !group_view.list_tombstone_replicas().any(|member| member.is_local) {
        let entries = group_view.node.replica().list_fragments(group_view.group, KeyRange::ALL, MAX_LOOKUP_COUNT + 1);
        if entries.len() <= MAX_LOOKUP_COUNT {
            let keys: Vec<_> = entries.iter().map(|entry| entry.key).collect();
            let peers = group_view.list_peers().filter(|peer| peer.summary.tombstones.count > 0);
            join_all(peers.map(|peer| fetch_peer_tombstones(group_view, peer, &keys))).await;
            return;
        }
    }
    let peers: Vec<_> = group_view
        .list_peers()
        .filter(|peer| fetched_digests.get(&peer.index) != Some(&peer.summary.tombstones))
        .collect();
    // The first two peers corroborate each other, after which the others' digests normally match.
    let (first_peers, other_peers) = peers.split_at(peers.len().min(2));
    for peers in [first_peers, other_peers] {
        let results = join_all(peers.iter().map(|peer| reconcile_with_peer(group_view, peer))).await;
        let completed_peers = peers.iter().zip(results).filter(|(_, is_complete)| *is_complete);
        fetched_digests.extend(completed_peers.map(|(peer, _)| (peer.index, peer.summary.tombstones)));
    }
}
