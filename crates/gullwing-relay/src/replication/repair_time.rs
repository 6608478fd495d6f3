//! The evidence that lets a poll be complete without the members that have left.
//!
//! **Invariant.** Every envelope that was saved before a group's *repair time* has been listed with n indexes since
//! then. One of those listings may be false: no scan can tell a holder from a member that only claims to be one.
//!
//! With `a` [absent](UnrepairedPeriod::is_absent) members, a saved envelope still has n - a indexes. So a scan that finds no envelope with n - a to n - 1
//! indexes advances the time, provided that a < n: an envelope without any holder looks like none at all.
//!
//! A scan counts that false listing as one more absent member. Otherwise an envelope that loses one holder after another
//! would pass for an abandoned seal. A coding with n - k < 2 would then stop confirming after two overlapping departures,
//! so it does that only once a repair may have failed.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use futures::future::join_all;
use gullwing_protocol::directory::{DirectoryView, RelayEntry, RelayIndex};
use gullwing_protocol::placement::{Listing, REPAIR_DURATION, UnrepairedPeriod};
use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;
use tokio::time::Instant;

use super::abandoned_seals::{are_abandoned, mark_seals};
use super::group_view::{GroupView, Member};
use super::index_scan::{IndexScan, MAX_DEFECT_COUNT};
use super::node::Node;
use super::probe::CORROBORATION_COUNT;
use super::wire::{Request, Response};
use crate::store::GroupId;

/// The most round intervals between two exhaustive scans that a partial envelope keeps from confirming.
const MAX_RETRY_INTERVAL_COUNT: u32 = 16;

/// What a relay remembers of its attempts to advance one group's repair time.
#[derive(Default)]
pub(super) struct Confirmation {
    /// The consecutive scans that a partial envelope has kept from confirming, and the time of the last.
    failures: Option<(u32, Instant)>,
}

impl Confirmation {
    /// Returns whether an exhaustive scan is due that could advance the repair time.
    pub(crate) fn is_scan_due(&self, group_view: &GroupView<'_>) -> bool {
        let interval = group_view.node.timers.round_interval;
        self.failures.is_none_or(|(count, time)| time.elapsed() >= interval * (count - 1).min(MAX_RETRY_INTERVAL_COUNT))
            && find_confirmable_time(group_view, &BTreeSet::new()).is_some()
    }

    /// Advances the repair time, if `scan` shows that every saved envelope has n indexes. The scan must be exhaustive: a
    /// holder that reaches too few others omits its fragment from its digest.
    pub(crate) async fn confirm_repairs(&mut self, group_view: &GroupView<'_>, scan: &IndexScan) {
        if !scan.defects.is_empty()
            || scan.next_start_key.is_some()
            || find_confirmable_time(group_view, &scan.failed_members).is_none()
        {
            return;
        }
        let failed_members = &scan.failed_members | &list_recent_losses(group_view).await;
        let Some((time, min_index_count)) = find_confirmable_time(group_view, &failed_members) else {
            return;
        };
        let envelopes = scan.partial_envelopes.iter().filter(|envelope| envelope.index_count >= min_index_count);
        if scan.partial_envelopes.len() == MAX_DEFECT_COUNT || !are_abandoned(group_view, envelopes).await {
            self.failures = Some((self.failures.map_or(1, |(count, _)| count.saturating_add(1)), Instant::now()));
            return;
        }
        self.failures = None;
        group_view.node.replica().advance_repair_time(group_view.group, time);
    }
}

/// Remembers the envelopes of `scan` that have too few indexes for a saved one.
pub(super) fn record_abandoned_seals(group_view: &GroupView<'_>, scan: &IndexScan) {
    let min_index_count = compute_min_index_count(group_view, &scan.failed_members);
    mark_seals(group_view, scan, min_index_count);
}

/// Returns the holders that may have lost a fragment between their summary and their listing.
async fn list_recent_losses(group_view: &GroupView<'_>) -> BTreeSet<RelayIndex> {
    let find_loss = async |member: &Member| match group_view.query_member(member, Request::GetSummary).await {
        Some(Response::Summary(summary)) if !summary.has_unrepaired_loss => None,
        _ => Some(member.index),
    };
    let holders = group_view.members.iter().filter(|member| member.summary.fragments.count > 0);
    join_all(holders.map(find_loss)).await.into_iter().flatten().collect()
}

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
    let times = directory.get_departure_times(group.epoch, group.group);
    let first_time = times.get(times.partition_point(|&time| time <= repair_time));
    first_time.map_or(directory.timestamp(), |time| Timestamp(time.0 - 1))
}

/// Dates the store's losses by the directory, which has just arrived.
pub(super) fn date_losses(node: &Node) {
    let time = node.get_directory().timestamp();
    node.replica().date_losses(time, node.clock.now().saturating_duration_since(time));
}

/// Returns the last departure from `group`, or loss in this relay's store, that its repair time does not cover.
fn find_unconfirmed_time(node: &Node, directory: &DirectoryView, group: GroupId) -> Option<Timestamp> {
    let departure_times = list_departures(directory, group).into_iter().map(|(_, time)| time);
    let last_time = departure_times.max().filter(|&time| time > node.replica().get_repair_time(group));
    // A later time would cover departures that `directory` lacks.
    last_time.max(node.replica().find_unrepaired_loss(group).filter(|&time| time <= directory.timestamp()))
}

/// Returns whether `group` needs rounds even if it is empty.
pub(super) fn needs_confirmation(node: &Node, directory: &DirectoryView, group: GroupId) -> bool {
    find_unconfirmed_time(node, directory, group).is_some()
}

/// Returns whether this relay's repair time of `group` covers a member that is still absent.
pub(super) fn has_confirmed_departure(node: &Node, directory: &DirectoryView, group: GroupId) -> bool {
    list_departures(directory, group).iter().any(|&(_, time)| time <= node.replica().get_repair_time(group))
}

/// Returns whether the end of this relay's membership would conceal a loss in `group`, because the others have confirmed
/// neither that nor its departure.
pub(super) fn would_conceal_loss(node: &Node, directory: &DirectoryView, group: GroupId) -> bool {
    let is_absent = |entry| get_unrepaired_period(node, group).is_absent(entry, Listing::Missing);
    node.replica().find_unrepaired_loss(group).is_some() && directory.find_relay(&node.id).is_some_and(is_absent)
}

fn get_unrepaired_period(node: &Node, group: GroupId) -> UnrepairedPeriod {
    let put_opening = node.parameters.calendar.get_put_opening(group.epoch);
    UnrepairedPeriod { put_opening, repair_time: node.replica().get_repair_time(group) }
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

/// Returns the time to confirm, and the fewest indexes that a saved envelope can have, unless that is zero.
/// `failed_members` gave a summary, but no complete listing.
fn find_confirmable_time(
    group_view: &GroupView<'_>,
    failed_members: &BTreeSet<RelayIndex>,
) -> Option<(Timestamp, usize)> {
    let time = find_unconfirmed_time(group_view.node, &group_view.directory, group_view.group)?;
    Some((time, compute_min_index_count(group_view, failed_members))).filter(|&(_, count)| count > 0)
}

fn compute_min_index_count(group_view: &GroupView<'_>, failed_members: &BTreeSet<RelayIndex>) -> usize {
    let GroupView { node, group, ref directory, ref placement, ref members, .. } = *group_view;
    let period = get_unrepaired_period(node, group);
    let get_listing = |entry: &RelayEntry| match members.iter().find(|member| member.index == entry.index) {
        Some(member) if member.summary.has_unrepaired_loss => Listing::AfterLoss,
        Some(member) if !failed_members.contains(&member.index) => Listing::Complete,
        _ => Listing::Missing,
    };
    let entries = placement.members.iter().filter_map(|&member| directory.get_relay(member));
    let absent_members = entries.filter(|entry| period.is_absent(entry, get_listing(entry)));
    // A summary does not tell the time of a loss.
    let is_overdue = absent_members.clone().any(|entry| {
        get_listing(entry) == Listing::AfterLoss
            || entry
                .get_departure_time()
                .is_some_and(|time| time + REPAIR_DURATION <= node.estimate_current_time(directory))
    });
    // More lying operators could report any repair time themselves.
    let fragment_count = usize::from(node.fragment_count());
    let allows_false_listing = is_overdue || fragment_count >= node.required_count() + 2;
    let false_listing_count = if allows_false_listing { CORROBORATION_COUNT - 1 } else { 0 };
    fragment_count.saturating_sub(absent_members.count() + false_listing_count)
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
