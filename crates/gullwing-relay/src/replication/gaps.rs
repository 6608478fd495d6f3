//! The detection of members that claim an index towards some relays and deny it towards others.
//!
//! An audit cannot expose such a member, because it denies the index to the auditor. So the holders publish in their
//! summaries a sample of the indexes that stay missing, the *gaps*. A member that claims a gap, while several operators
//! keep reporting it, has contradicted itself. The relay that heard the claim stops counting it, and so do all others
//! once a second operator has heard one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::time::Epoch;
use tokio::time::Instant;

use super::group_view::GroupView;
use super::node::Timers;
use super::probe::{Probe, find_corroborated, probe_envelope};
use super::wire::Gap;
use crate::store::{EnvelopeKey, GroupId};

/// The most gaps that a relay reports from its probes, and that it checks from one member's summary.
const MAX_GAP_COUNT: usize = 2;
/// The round intervals for which a contradiction makes a member a suspect. The group's repairs must fit in them.
const SUSPICION_ROUNDS: u32 = 10;

/// Returns for how long a gap is published unless a later round confirms it. A report can outlast an honest repair by
/// this much.
fn get_max_report_age(timers: Timers) -> Duration {
    timers.round_interval + timers.retry_interval
}

#[derive(Default)]
struct GroupGaps {
    /// What this relay publishes, and until when.
    reported: Vec<(Gap, Instant)>,
    /// The gaps that several operators report, each with the time of every member's first claim to it.
    claim_times: BTreeMap<Gap, BTreeMap<RelayIndex, Instant>>,
    /// When the suspicion of each member ends.
    suspicion_ends: BTreeMap<RelayIndex, Instant>,
}

/// The state of the groups that have a gap or a suspect.
#[derive(Default)]
pub(super) struct Gaps(BTreeMap<GroupId, GroupGaps>);

impl Gaps {
    pub(crate) fn list_reported(&self, group: GroupId) -> Vec<Gap> {
        let reported = self.0.get(&group).into_iter().flat_map(|gaps| &gaps.reported);
        reported.filter(|&&(_, end)| Instant::now() < end).map(|&(gap, _)| gap).collect()
    }

    pub(crate) fn list_suspects(&self, group: GroupId) -> impl Iterator<Item = RelayIndex> {
        let suspicion_ends = self.0.get(&group).into_iter().flat_map(|gaps| &gaps.suspicion_ends);
        suspicion_ends.filter(|&(_, &end)| Instant::now() < end).map(|(&relay, _)| relay)
    }

    pub(crate) fn has_corroborated_gap(&self, group: GroupId) -> bool {
        self.0.get(&group).is_some_and(|gaps| !gaps.claim_times.is_empty())
    }

    /// Records that a counted `relay` says, in a listing or a probe, that it has `index` of an envelope. The index of an
    /// uncounted one is rightly a gap.
    pub(crate) fn record_claim(&mut self, group: GroupId, relay: RelayIndex, key: EnvelopeKey, index: u8) {
        if let Some(times) = self.0.get_mut(&group).and_then(|gaps| gaps.claim_times.get_mut(&Gap { key, index })) {
            times.entry(relay).or_insert_with(Instant::now);
        }
    }

    /// Takes the gaps of a round's summaries, and suspects the members that claimed one of them long before.
    pub(crate) fn update_corroborated(&mut self, group_view: &GroupView<'_>) {
        let timers = group_view.node.timers;
        let reports = group_view.members.iter().map(|member| (member.operator, member.summary.gaps.as_slice()));
        let gaps = self.0.entry(group_view.group).or_default();
        gaps.claim_times =
            find_corroborated(reports).map(|gap| (gap, gaps.claim_times.remove(&gap).unwrap_or_default())).collect();
        let max_report_age = get_max_report_age(timers);
        for (&relay, _) in gaps.claim_times.values().flatten().filter(|(_, time)| time.elapsed() > max_report_age) {
            gaps.suspicion_ends.insert(relay, Instant::now() + timers.round_interval * SUSPICION_ROUNDS);
        }
        gaps.suspicion_ends.retain(|_, end| Instant::now() < *end);
        self.remove_if_empty(group_view.group);
    }

    fn set_reported(&mut self, group: GroupId, gaps: impl Iterator<Item = Gap>, end: Instant) {
        self.0.entry(group).or_default().reported = gaps.map(|gap| (gap, end)).collect();
        self.remove_if_empty(group);
    }

    fn remove_if_empty(&mut self, group: GroupId) {
        let gaps = &self.0[&group];
        if gaps.reported.is_empty() && gaps.claim_times.is_empty() && gaps.suspicion_ends.is_empty() {
            self.0.remove(&group);
        }
    }

    pub(crate) fn remove_epochs_before(&mut self, oldest_epoch: Epoch) {
        self.0.retain(|group, _| group.epoch >= oldest_epoch);
    }
}

/// Publishes `overdue_gap`, which this relay's scan found, and the gaps that its own probes find in `incomplete_envelope`
/// and in the envelopes that any member reports. Checking the others' envelopes makes the holders agree on one sample.
pub(super) async fn report_gaps(
    group_view: &GroupView<'_>,
    overdue_gap: Option<Gap>,
    incomplete_envelope: Option<EnvelopeKey>,
) {
    let GroupView { node, group, .. } = *group_view;
    let reported = group_view.members.iter().flat_map(|member| member.summary.gaps.iter().take(MAX_GAP_COUNT));
    let mut keys: BTreeSet<_> = reported.map(|gap| gap.key).chain(incomplete_envelope).collect();
    keys.retain(|&key| node.has_fragment(group, key));
    let probes = join_all(keys.into_iter().map(|key| probe_envelope(node, group, key))).await;
    let gaps = probes
        .iter()
        .filter(|probe| probe.count_indexes() >= node.required_count())
        .flat_map(Probe::list_gaps)
        .filter(|&gap| Some(gap) != overdue_gap);
    let end = Instant::now() + get_max_report_age(node.timers);
    node.gaps.lock().set_reported(group, overdue_gap.into_iter().chain(gaps.take(MAX_GAP_COUNT)), end);
}
