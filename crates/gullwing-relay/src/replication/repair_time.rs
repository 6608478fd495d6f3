//! The evidence that lets a poll be complete without the members that have left.
//!
//! **Invariant.** Every envelope that was saved before a group's *repair time* has been listed with n indexes since
//! then. One of those listings may be false: no scan can tell a holder from a member that only claims to be one.
//!
//! A member is *absent* from a scan if it gave no listing, or has lost its store, unless the repair time covers that.
//! With `a` absent members, a saved envelope still has n - a indexes. So a scan that finds no envelope with n - a to n - 1
//! indexes advances the time, provided that a < n: an envelope without any holder looks like none at all.
//!
//! Once a repair may have failed, a scan counts that false listing as one more absent member. Otherwise an envelope that
//! loses one holder after another would pass for an abandoned seal. Doing so always would let real abandoned seals stop
//! the confirmations of a group whenever two departures overlap.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use gullwing_protocol::directory::{DirectoryView, RelayIndex};
use gullwing_protocol::placement::REPAIR_DURATION;
use gullwing_protocol::time::Timestamp;
use itertools::Itertools as _;
use tokio::time::Instant;

use super::group_view::{GroupView, Member};
use super::index_scan::IndexScan;
use super::node::Node;
use super::probe::CORROBORATION_COUNT;
use crate::store::{EnvelopeKey, GroupId};

/// The most abandoned seals of a group that are remembered, at about 30 bytes each.
const MAX_ABANDONED_COUNT: usize = 256;
/// The most round intervals between two exhaustive scans that a partial envelope keeps from confirming.
const MAX_RETRY_INTERVAL_COUNT: u32 = 16;

/// The envelopes with fewer than k indexes. Each is an abandoned seal, or a saved envelope whose other holders are absent.
#[derive(Default)]
pub(super) struct PartialEnvelopes {
    /// Those of the last confirming scan, which therefore were not saved, unless a later scan saw k indexes.
    abandoned_keys: BTreeSet<EnvelopeKey>,
    /// Those of the current scan that this relay holds, and whose puts have ended. Only a holder keeps scanning the group,
    /// and so notices a sender's later attempt.
    current_keys: BTreeSet<EnvelopeKey>,
    /// The most indexes of one in the current scan that is not among `abandoned_keys`.
    max_index_count: usize,
}

impl PartialEnvelopes {
    pub(crate) fn start_scan(&mut self) {
        (self.current_keys, self.max_index_count) = Default::default();
    }

    /// Records an envelope with fewer than k indexes. It `is_settled` if this relay has one, and no fragment is new.
    pub(crate) fn record_partial_envelope(&mut self, key: EnvelopeKey, index_count: usize, is_settled: bool) {
        if !self.abandoned_keys.contains(&key) {
            self.max_index_count = self.max_index_count.max(index_count);
        }
        if is_settled && self.current_keys.len() < MAX_ABANDONED_COUNT {
            self.current_keys.insert(key);
        }
    }

    pub(crate) fn has_abandoned_seal(&self) -> bool {
        !self.abandoned_keys.is_empty()
    }

    pub(crate) fn record_recoverable_envelope(&mut self, key: EnvelopeKey) {
        self.abandoned_keys.remove(&key);
    }
}

/// What a relay remembers of its attempts to advance one group's repair time.
#[derive(Default)]
pub(super) struct Confirmation {
    pub partial_envelopes: PartialEnvelopes,
    /// The consecutive scans that a partial envelope has kept from confirming, and the time of the last.
    failures: Option<(u32, Instant)>,
}

impl Confirmation {
    /// Returns whether an exhaustive scan is due that could advance the repair time.
    pub(crate) fn is_scan_due(&self, group_view: &GroupView<'_>) -> bool {
        let interval = group_view.node.timers.round_interval;
        self.failures.is_none_or(|(count, time)| time.elapsed() >= interval * (count - 1).min(MAX_RETRY_INTERVAL_COUNT))
            && find_confirmable_time(group_view, 0).is_some()
    }

    /// Advances the repair time, if `scan` shows that every saved envelope has n indexes. The scan must be exhaustive: a
    /// holder that reaches too few others omits its fragment from its digest.
    pub(crate) fn confirm_repairs(&mut self, group_view: &GroupView<'_>, scan: &IndexScan) {
        if !scan.defects.is_empty() || scan.next_start_key.is_some() {
            return;
        }
        let Some((time, min_index_count)) = find_confirmable_time(group_view, scan.failed_members.len()) else {
            return;
        };
        let partial_envelopes = &mut self.partial_envelopes;
        if partial_envelopes.max_index_count >= min_index_count {
            self.failures = Some((self.failures.map_or(1, |(count, _)| count.saturating_add(1)), Instant::now()));
            return;
        }
        (partial_envelopes.abandoned_keys, self.failures) = (std::mem::take(&mut partial_envelopes.current_keys), None);
        group_view.node.replica().advance_repair_time(group_view.group, time);
    }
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
    let put_opening = directory.parameters().calendar.get_put_opening(group.epoch);
    let placement = directory.get_placement(group.epoch, group.group);
    let entries = placement.members.iter().filter_map(|&member| directory.get_relay(member));
    let times = entries.flat_map(|entry| entry.activity_changes.iter().skip(1).step_by(2));
    let first_time = times.filter(|&&time| time >= put_opening && time > repair_time).min();
    first_time.map_or(directory.timestamp(), |time| Timestamp(time.0 - 1))
}

/// Returns a time at which this relay had lost a store of `group`, if it has, and the repair time precedes that. The store
/// does not record the time of its creation, so it is the start of this process.
pub(super) fn find_unconfirmed_loss(node: &Node, directory: &DirectoryView, group: GroupId) -> Option<Timestamp> {
    if node.replica().is_epoch_intact(group.epoch) {
        return None;
    }
    let first_active_at = *directory.find_relay(&node.id)?.activity_changes.first()?;
    Some(node.estimate_start_time(directory))
        .filter(|&time| time > first_active_at.max(node.replica().get_repair_time(group)))
}

/// Returns the last departure from `group`, or loss of this relay's store, that its repair time does not cover.
fn find_unconfirmed_time(node: &Node, directory: &DirectoryView, group: GroupId) -> Option<Timestamp> {
    let departure_times = list_departures(directory, group).into_iter().map(|(_, time)| time);
    let last_time = departure_times.max().filter(|&time| time > node.replica().get_repair_time(group));
    // A later time would cover departures that `directory` lacks.
    last_time.max(find_unconfirmed_loss(node, directory, group).filter(|&time| time <= directory.timestamp()))
}

/// Returns whether `group` needs rounds even if it is empty.
pub(super) fn needs_confirmation(node: &Node, directory: &DirectoryView, group: GroupId) -> bool {
    find_unconfirmed_time(node, directory, group).is_some()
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

/// Returns the time to confirm, and the fewest indexes that a saved envelope can have, unless that is zero. Of the absent
/// members, `failed_count` gave a summary.
fn find_confirmable_time(group_view: &GroupView<'_>, failed_count: usize) -> Option<(Timestamp, usize)> {
    let GroupView { node, group, ref directory, ref members, .. } = *group_view;
    let time = find_unconfirmed_time(node, directory, group)?;
    let mut departures = list_departures(directory, group);
    departures.retain(|&(relay, time)| {
        time > node.replica().get_repair_time(group) && members.iter().all(|member| member.index != relay)
    });
    let lost_count = members.iter().filter(|member| member.summary.has_lost_store).count();
    // A summary does not tell when a store was lost.
    let current_time = node.estimate_current_time(directory);
    let is_overdue = lost_count > 0 || departures.iter().any(|&(_, time)| time + REPAIR_DURATION <= current_time);
    // More lying operators could report any repair time themselves.
    let false_listing_count = if is_overdue { CORROBORATION_COUNT - 1 } else { 0 };
    let absent_count = departures.len() + group_view.absent_count + failed_count + lost_count + false_listing_count;
    Some((time, usize::from(node.fragment_count()).checked_sub(absent_count).filter(|&count| count > 0)?))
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
