//! The evidence that lets a poll be complete without the members that have left.
//!
//! A group's *repair time* is the last departure after which a scan found no envelope that lacked an index. That scan
//! proves something only if at most n-k members were absent whose fragments the previous repair time does not cover:
//! every saved envelope then still had k indexes, and so was a defect until it had n.

use std::cmp::Reverse;

use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;

use super::group_view::{GroupView, Member};
use super::index_scan::IndexScan;
use super::node::Node;
use super::probe::CORROBORATION_COUNT;
use crate::store::GroupId;

/// Returns the inactive members of `group` that have left since its epoch opened, each with the time.
fn list_departures(directory: &DirectoryView, group: GroupId) -> Vec<(RelayIndex, Timestamp)> {
    let put_opening = directory.parameters().calendar.get_put_opening(group.epoch);
    let find_departure = |&member: &RelayIndex| Some((member, directory.get_relay(member)?.get_departure_time()?));
    let placement = directory.get_placement(group.epoch, group.group);
    placement.members.iter().filter_map(find_departure).filter(|&(_, time)| time >= put_opening).collect()
}

/// Returns the latest time up to which `directory` shows no departure from `group` after `repair_time`. That includes
/// the departures of members that have returned, since a client's directory may precede the return.
pub(crate) fn extend_repair_time(directory: &DirectoryView, group: GroupId, repair_time: Timestamp) -> Timestamp {
    let put_opening = directory.parameters().calendar.get_put_opening(group.epoch);
    let placement = directory.get_placement(group.epoch, group.group);
    let entries = placement.members.iter().filter_map(|&member| directory.get_relay(member));
    let times = entries.flat_map(|entry| entry.activity_changes.iter().skip(1).step_by(2));
    let first_time = times.filter(|&&time| time >= put_opening && time > repair_time).min();
    first_time.map_or(directory.timestamp(), |time| Timestamp(time.0 - 1))
}

/// Returns whether `group` needs rounds even if it is empty.
pub(super) fn has_unconfirmed_departure(node: &Node, directory: &DirectoryView, group: GroupId) -> bool {
    list_departures(directory, group).iter().any(|&(_, time)| time > node.replica().get_repair_time(group))
}

/// Returns whether this relay's repair time of `group` covers a member that is still absent.
pub(super) fn has_confirmed_departure(node: &Node, directory: &DirectoryView, group: GroupId) -> bool {
    list_departures(directory, group).iter().any(|&(_, time)| time <= node.replica().get_repair_time(group))
}

/// Returns the greatest repair time that enough operators among `members` report.
fn find_corroborated_time<'a>(members: impl Iterator<Item = &'a Member>) -> Timestamp {
    let members = members.sorted_by_key(|member| Reverse(member.summary.repair_time));
    let member = members.unique_by(|member| member.operator).nth(CORROBORATION_COUNT - 1);
    member.and_then(|member| member.summary.repair_time).unwrap_or_default()
}

/// Adopts the peers' repair time, so that it outlives the members that established it.
pub(super) fn inherit_repair_time(group_view: &GroupView<'_>) {
    let time = find_corroborated_time(group_view.list_peers()).min(group_view.directory.timestamp());
    group_view.node.replica().advance_repair_time(group_view.group, time);
}

/// Returns the last unconfirmed departure, unless too many members are absent, of which `failed_count` gave a summary.
pub(super) fn find_confirmable_time(group_view: &GroupView<'_>, failed_count: usize) -> Option<Timestamp> {
    let GroupView { node, group, ref directory, .. } = *group_view;
    let mut departures = list_departures(directory, group);
    departures.retain(|&(_, time)| time > node.replica().get_repair_time(group));
    let last_time = departures.iter().map(|&(_, time)| time).max()?;
    departures.retain(|&(relay, _)| group_view.members.iter().all(|member| member.index != relay));
    let absent_count = departures.len() + group_view.absent_count + failed_count;
    (absent_count + node.required_count() <= node.fragment_count().into()).then_some(last_time)
}

/// Advances the repair time to the last departure, if `scan` shows that every saved envelope has n indexes. The scan must
/// be exhaustive: a holder that reaches too few others omits its fragment from its digest.
pub(super) fn confirm_repairs(group_view: &GroupView<'_>, scan: &IndexScan) {
    if scan.defects.is_empty()
        && scan.next_start_key.is_none()
        && let Some(time) = find_confirmable_time(group_view, scan.failed_members.len())
    {
        group_view.node.replica().advance_repair_time(group_view.group, time);
    }
}

/// Returns the candidates that must inherit the repair time of a retiring relay, or `None` if enough members have it.
pub(super) fn list_lagging_successors<'a>(group_view: &'a GroupView<'_>) -> Option<Vec<&'a Member>> {
    let GroupView { node, group, ref directory, .. } = *group_view;
    let times = list_departures(directory, group).into_iter().map(|(_, time)| time);
    let time = times.filter(|&time| time <= node.replica().get_repair_time(group)).max()?;
    let is_lagging = |member: &&Member| member.is_candidate && member.summary.repair_time < Some(time);
    (find_corroborated_time(group_view.list_peers().filter(|member| member.is_counted)) < time)
        .then(|| group_view.list_peers().filter(is_lagging).collect())
}

#[cfg(test)]
mod tests {
    use gullwing_protocol::directory::PlacementGroup;

    use super::*;
    use crate::test_fixture::build_test_genesis;

    #[test]
    fn a_return_does_not_extend_the_repair_time_past_an_unconfirmed_departure() {
        let base = DirectoryView::from_genesis(&build_test_genesis());
        let [departure_time, return_time] = [10, 20].map(|offset_ms| Timestamp(base.timestamp().0 + offset_ms));
        let mut content = base.directory().clone();
        content.timestamp = return_time;
        content.relays.iter_mut().for_each(|relay| relay.activity_changes.extend([departure_time, return_time]));
        let directory = base.trust_successor(content, None);
        let group = GroupId { epoch: base.parameters().calendar.get_epoch(departure_time), group: PlacementGroup(0) };
        assert!(extend_repair_time(&directory, group, Timestamp(0)) < departure_time);
        assert_eq!(extend_repair_time(&directory, group, departure_time), return_time);
    }
}
