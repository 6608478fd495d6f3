//! The envelopes whose senders stopped before they had k indexes.
//!
//! While enough members are absent, such a seal looks like a saved envelope that has lost its other holders, and would
//! prevent every confirmation. So its holders remember that they have seen it while fewer were absent. Only they keep
//! scanning the group, and so notice a sender's later attempt.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::Epoch;
use itertools::Itertools as _;
use parking_lot::Mutex;

use super::group_view::GroupView;
use super::wire::{MAX_LISTED_FRAGMENTS, Request, Response};
use crate::store::{EnvelopeKey, GroupId};

/// The most abandoned seals of a group that are remembered, at about 30 bytes each.
const MAX_ABANDONED_COUNT: usize = 256;

/// An envelope that lacks indexes, and cannot be repaired now.
pub(super) struct PartialEnvelope {
    pub key: EnvelopeKey,
    pub index_count: usize,
    pub holders: Vec<RelayIndex>,
    /// Whether this relay holds it, and none of its fragments is new.
    pub is_settled: bool,
}

/// The abandoned seals of which this relay has a fragment.
#[derive(Default)]
pub(super) struct AbandonedSeals(Mutex<BTreeMap<GroupId, BTreeSet<EnvelopeKey>>>);

impl AbandonedSeals {
    /// Records the settled ones of `envelopes` that have fewer than the `min_index_count` of a saved envelope.
    pub(crate) fn record_scan(
        &self,
        group_view: &GroupView<'_>,
        envelopes: &[PartialEnvelope],
        min_index_count: usize,
    ) {
        let (GroupView { node, group, .. }, mut groups) = (group_view, self.0.lock());
        let mut keys = groups.remove(group).unwrap_or_default();
        keys.retain(|&key| node.has_fragment(*group, key));
        let seals = envelopes.iter().filter(|envelope| envelope.is_settled && envelope.index_count < min_index_count);
        keys.extend(seals.map(|envelope| envelope.key).take(MAX_ABANDONED_COUNT - keys.len()));
        groups.extend((!keys.is_empty()).then_some((*group, keys)));
    }

    pub(crate) fn remove_seal(&self, group: GroupId, key: EnvelopeKey) {
        self.0.lock().entry(group).and_modify(|keys| _ = keys.remove(&key));
    }

    pub(crate) fn contains_seal(&self, group: GroupId, key: EnvelopeKey) -> bool {
        self.0.lock().get(&group).is_some_and(|keys| keys.contains(&key))
    }

    pub(crate) fn has_seal(&self, group: GroupId) -> bool {
        self.0.lock().get(&group).is_some_and(|keys| !keys.is_empty())
    }

    pub(crate) fn remove_epochs_before(&self, epoch: Epoch) {
        self.0.lock().retain(|group, _| group.epoch >= epoch);
    }
}

/// Returns whether each of `envelopes` is an abandoned seal by the memory of this relay, or of all its holders.
pub(super) async fn are_abandoned(
    group_view: &GroupView<'_>,
    envelopes: impl Iterator<Item = &PartialEnvelope>,
) -> bool {
    let GroupView { node, group, ref members, .. } = *group_view;
    let envelopes = envelopes.filter(|envelope| !node.abandoned_seals.contains_seal(group, envelope.key));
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
