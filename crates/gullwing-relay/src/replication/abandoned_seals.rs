//! The envelopes whose senders stopped before they had k indexes.
//!
//! While enough members are absent, such a seal looks like a saved envelope that has lost its other holders, and would
//! prevent every confirmation. So its holders remember that they have seen it while fewer were absent. Only they keep
//! scanning the group, and so notice a sender's later attempt.

use std::time::Duration;

use futures::future::join_all;
use gullwing_protocol::directory::RelayIndex;
use itertools::Itertools as _;

use super::group_view::GroupView;
use super::index_scan::IndexScan;
use super::wire::{MAX_LISTED_FRAGMENTS, Request, Response};
use crate::store::{EnvelopeKey, MAX_ABANDONED_COUNT};

/// An envelope that lacks indexes, and cannot be repaired now.
pub(super) struct PartialEnvelope {
    pub key: EnvelopeKey,
    pub index_count: usize,
    pub holders: Vec<RelayIndex>,
    /// Whether this relay holds it, and none of its fragments is new.
    pub is_settled: bool,
}

/// Marks the settled ones of the envelopes of `scan` that have fewer than the `min_index_count` of a saved envelope.
pub(super) fn mark_seals(group_view: &GroupView<'_>, scan: &IndexScan, min_index_count: usize) {
    let GroupView { node, group, .. } = *group_view;
    for key in node.replica().list_abandoned_seals(group).into_iter().filter(|&key| !node.has_fragment(group, key)) {
        node.replica().remove_abandoned_seal(group, key);
    }
    let envelopes = scan.partial_envelopes.iter();
    let seals = envelopes.filter(|envelope| envelope.is_settled && envelope.index_count < min_index_count);
    // A repeated put counts like a new fragment.
    let min_age = Duration::from_secs(node.timers.min_repair_age_s.into());
    if let Some(idle_since) = scan.started_at.and_then(|time| time.checked_sub(min_age)) {
        node.replica().add_abandoned_seals(group, &seals.map(|envelope| envelope.key).collect_vec(), idle_since);
    }
}

/// Returns whether each of `envelopes` is an abandoned seal by the memory of this relay, or of all its holders.
pub(super) async fn are_abandoned(
    group_view: &GroupView<'_>,
    envelopes: impl Iterator<Item = &PartialEnvelope>,
) -> bool {
    let GroupView { node, group, ref members, .. } = *group_view;
    let local_keys = node.replica().list_abandoned_seals(group);
    let envelopes = envelopes.filter(|envelope| !local_keys.contains(&envelope.key));
    let keys =
        envelopes.flat_map(|envelope| envelope.holders.iter().map(|&holder| (holder, envelope.key))).into_group_map();
    let requests = members.iter().flat_map(|member| {
        let chunks = keys.get(&member.index).into_iter().flat_map(|keys| keys.chunks(MAX_LISTED_FRAGMENTS));
        chunks.map(move |keys| group_view.query_member(member, Request::CheckAbandonedSeals(keys.to_vec())))
    });
    let requests: Vec<_> = requests.collect();
    keys.values().all(|keys| keys.len() <= MAX_ABANDONED_COUNT)
        && join_all(requests).await.into_iter().all(|response| response == Some(Response::Accepted))
}
