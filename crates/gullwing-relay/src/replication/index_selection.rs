//! Which of an envelope's missing indexes a candidate rebuilds.
//!
//! A relay can only ever have one index of an envelope, and a silent holder may return with its own. So the choice must
//! leave, as far as it can be known, an eligible candidate for each index that is really lost.

use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;

use super::group_view::{GroupView, Member};
use super::probe::Probe;
use crate::store::Grant;

/// Returns the index for this relay, given the envelope's known `grants`. Candidates with equal probes choose different
/// indexes, as long as there are enough.
pub(super) fn select_index(group_view: &GroupView<'_>, probe: &Probe, grants: &[Grant]) -> Option<u8> {
    let mut indexes: Vec<_> =
        (0..group_view.node.fragment_count()).filter(|&index| !probe.is_index_held(index, None)).collect();
    let mut claimed_indexes = Vec::new();
    let mut free_candidates = Vec::new();
    for member in list_candidates(group_view, probe) {
        let mut allowed = indexes.iter().copied().filter(|&index| probe.is_allowed(grants, &member.operator, index));
        match allowed.clone().find(|&index| is_own_index(group_view, probe, grants, member, index)) {
            Some(index) if member.is_local => return Some(index),
            Some(index) => claimed_indexes.push(index),
            None => free_candidates.extend(allowed.next().map(|_| member)),
        }
    }
    let position = free_candidates.iter().position(|member| member.is_local)?;
    indexes.retain(|&index| probe.is_allowed(grants, &free_candidates[position].operator, index));
    // The indexes that another relay can restore go last: a candidate, an uncounted holder, or an absent grantee.
    // Of two absent grantees, the one that left later is more likely to return.
    indexes.sort_by_key(|&index| {
        (
            claimed_indexes.contains(&index),
            probe.is_index_served(index),
            find_last_grantee_activity(group_view, probe, grants, index),
        )
    });
    Some(indexes[position.checked_rem(indexes.len())?])
}

/// Returns until when the directory listed a grantee of `index` as active, or `None` if the index has no grant.
fn find_last_grantee_activity(
    group_view: &GroupView<'_>,
    probe: &Probe,
    grants: &[Grant],
    index: u8,
) -> Option<Timestamp> {
    grants.iter().find(|grant| grant.index == index)?;
    let directory = group_view.node.get_directory();
    let members = group_view.placement.members.iter().filter_map(|&member| directory.get_relay(member));
    let grantees = members.filter(|relay| grants.contains(&Grant::new(probe.key.prefix, &relay.operator, index)));
    let times = grantees.filter_map(|relay| match relay.is_active() {
        true => Some(Timestamp(u64::MAX)),
        false => relay.activity_changes.last().copied(),
    });
    Some(times.max().unwrap_or(Timestamp(0)))
}

/// Returns whether another candidate has a grant of `index`, for which a helper still reserves it. Asking the other
/// helpers would then bind two candidates to one index.
pub(super) fn is_repair_in_progress(group_view: &GroupView<'_>, probe: &Probe, grants: &[Grant], index: u8) -> bool {
    probe.is_index_reserved(index) && is_takeover(group_view, probe, grants, index)
}

/// Returns whether another candidate has a grant of `index` but no fragment, and this relay has no such grant.
pub(super) fn is_takeover(group_view: &GroupView<'_>, probe: &Probe, grants: &[Grant], index: u8) -> bool {
    let has_grant = |member: &&Member| grants.contains(&Grant::new(probe.key.prefix, &member.operator, index));
    let grantees: Vec<_> = list_candidates(group_view, probe).filter(has_grant).collect();
    !grantees.is_empty() && grantees.iter().all(|member| !member.is_local)
}

fn list_candidates<'a>(group_view: &'a GroupView<'_>, probe: &'a Probe) -> impl Iterator<Item = &'a Member> {
    group_view.members.iter().filter(|member| member.may_repair() && probe.get_index(member.index).is_none())
}

/// Returns whether `member` has probably had `index` before, and lost it with its disk.
///
/// No grant records a put. But senders assign the indexes in rank order, so the adjacent members' indexes imply it. At a
/// member without a loss they would only imply the index of a neighbour whose response is missing.
fn is_own_index(group_view: &GroupView<'_>, probe: &Probe, grants: &[Grant], member: &Member, index: u8) -> bool {
    if grants.iter().any(|grant| grant.index == index) {
        return grants.contains(&Grant::new(probe.key.prefix, &member.operator, index));
    }
    member.summary.has_unrepaired_loss
        && !probe.is_index_served(index)
        && group_view.placement.members.iter().tuple_windows().any(|(&previous, &next)| {
            (next == member.index && probe.get_index(previous).is_some_and(|other| other + 1 == index))
                || (previous == member.index && probe.get_index(next) == Some(index + 1))
        })
}
