//! The members of a group that take part in one round.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::join_all;
use gullwing_protocol::directory::{DirectoryView, RelayEntry, RelayIndex};
use gullwing_protocol::placement::Placement;
use gullwing_protocol::signature::AccountId;

use super::node::Node;
use super::server::answer_query;
use super::wire::{Request, Response, Summary};
use crate::store::GroupId;

/// This relay, or a peer that answered at the start of the round.
pub(super) struct Member {
    pub index: RelayIndex,
    pub operator: AccountId,
    pub is_local: bool,
    /// See [`Node::is_counted`].
    pub is_counted: bool,
    /// Whether it is counted and on the preference list, and so may take a repair.
    pub is_candidate: bool,
    /// Whether it is counted, has left the list, and is the best-ranked such member of an unlisted operator. It takes a repair after
    /// the candidates.
    pub is_fallback: bool,
    pub summary: Summary,
}

impl Member {
    pub(crate) fn may_repair(&self) -> bool {
        self.is_candidate || self.is_fallback
    }
}

pub(super) struct GroupView<'a> {
    pub node: &'a Node,
    pub group: GroupId,
    pub placement: Arc<Placement>,
    /// The version from which `placement` is.
    pub directory: Arc<DirectoryView>,
    /// In rank order.
    pub members: Vec<Member>,
    /// The number of active members that gave no summary.
    pub absent_count: usize,
    /// Those of them that have been silent for less than the departure timeout, and may only be restarting.
    pub undecided_members: Vec<RelayIndex>,
    /// Whether an active member refused, as it does until its directory lists this relay as a member.
    pub has_refusal: bool,
    /// Whether a member has stopped counting in this round, because it failed audits.
    pub has_new_exclusion: bool,
}

impl<'a> GroupView<'a> {
    /// Asks each member of `group` for its summary, and tells it whether this relay `has_turn`.
    pub(crate) async fn collect(node: &'a Node, group: GroupId, has_turn: bool) -> Self {
        let request = if has_turn { Request::StartTurn } else { Request::GetSummary };
        let directory = node.get_directory();
        let relays = node.list_members(&directory, group);
        let is_local = |relay: &RelayEntry| relay.node.id == node.id;
        let responses = join_all(
            relays.iter().map(|relay| query_relay(node, group, relay.index, is_local(relay), request.clone())),
        )
        .await;
        let mut group_view = Self {
            node,
            group,
            placement: directory.get_placement(group.epoch, group.group),
            directory: Arc::clone(&directory),
            members: Vec::new(),
            absent_count: 0,
            undecided_members: Vec::new(),
            has_refusal: false,
            has_new_exclusion: false,
        };
        let mut summaries = Vec::new();
        for (relay, response) in relays.into_iter().zip(responses) {
            if let Some(Response::Summary(summary)) = response {
                summaries.push((relay, summary));
            } else if relay.is_active() {
                group_view.absent_count += 1;
                group_view.has_refusal |= response.is_some();
                if response.is_none() && !has_departed(node, relay.index) {
                    group_view.undecided_members.push(relay.index);
                }
            }
        }
        let reports = summaries.iter().map(|(relay, summary)| (relay.operator, summary.suspects.as_slice()));
        group_view.has_new_exclusion = node.suspicions.lock().update_exclusions(
            group,
            reports,
            usize::from(node.fragment_count()) - node.required_count(),
        );
        let listed_relays = group_view.placement.preference_list.iter().filter_map(|&index| directory.get_relay(index));
        let mut repairing_operators: BTreeSet<_> = listed_relays.map(|relay| relay.operator).collect();
        for (relay, summary) in summaries {
            let is_counted = node.is_counted(group, relay);
            let is_candidate = is_counted && group_view.placement.preference_list.contains(&relay.index);
            let is_fallback = is_counted && repairing_operators.insert(relay.operator);
            group_view.members.push(Member {
                index: relay.index,
                operator: relay.operator,
                is_local: is_local(relay),
                is_counted,
                is_candidate,
                is_fallback,
                summary,
            });
        }
        node.gaps.lock().update_corroborated(&group_view);
        group_view
    }

    pub(crate) fn list_peers(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| !member.is_local)
    }

    /// Returns the members that keep every tombstone of the group: the n best-ranked candidates. Without churn they
    /// are the relays to which recipients send tombstones anyway.
    pub(crate) fn list_tombstone_replicas(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| member.is_candidate).take(self.node.fragment_count().into())
    }

    /// Returns the number of members, active or not, that gave no summary.
    pub(crate) fn count_missing_members(&self) -> usize {
        self.placement.members.iter().filter(|&&index| self.members.iter().all(|member| member.index != index)).count()
    }

    /// Returns whether fewer than k members have more than twice this relay's fragments.
    pub(crate) fn is_main_holder(&self) -> bool {
        let local_count = self.node.build_summary(self.group).fragments.count;
        let larger_peers = self.list_peers().filter(|peer| peer.summary.fragments.count / 2 > local_count);
        larger_peers.count() < self.node.required_count()
    }

    /// Returns whether the digests of the members that have answered claim every index of their envelopes. They may be
    /// forged.
    pub(crate) fn has_balanced_digests(&self) -> bool {
        let counted_members = self.members.iter().filter(|member| member.is_counted);
        counted_members.map(|member| member.summary.fragments.sum).fold(0, u64::wrapping_add) == 0
    }

    /// Returns how many candidates include `missing_count` working ones, if n - k fail or lie.
    pub(crate) fn count_needed_candidates(&self, missing_count: usize) -> usize {
        missing_count + usize::from(self.node.fragment_count()) - self.node.required_count()
    }

    pub(crate) fn has_majority(&self) -> bool {
        self.members.len() > self.absent_count
    }

    pub(crate) async fn query_member(&self, member: &Member, request: Request) -> Option<Response> {
        query_relay(self.node, self.group, member.index, member.is_local, request).await
    }
}

/// Returns whether requests to `relay` have timed out for the whole departure timeout.
pub(super) fn has_departed(node: &Node, relay: RelayIndex) -> bool {
    node.rpc.get_peer_status(relay).get_silence_duration() >= Some(node.timers.departure_timeout)
}

async fn query_relay(
    node: &Node,
    group: GroupId,
    index: RelayIndex,
    is_local: bool,
    request: Request,
) -> Option<Response> {
    if is_local { answer_query(node, group, &request).ok() } else { node.rpc.call_peer(index, group, request).await }
}
