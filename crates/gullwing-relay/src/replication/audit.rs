//! The detection of members that claim fragments which they cannot produce.
//!
//! A holder asks k others to repair its own index, and compares the result with its fragment. That reveals nothing
//! new to it, and succeeds only if all k have their fragments. A member that is the only difference between a
//! failed and a successful set has failed the audit.

use std::collections::{BTreeMap, BTreeSet};

use gullwing_protocol::directory::RelayIndex;
use gullwing_protocol::signature::AccountId;
use gullwing_protocol::time::Epoch;
use rand::seq::SliceRandom as _;

use super::group_view::GroupView;
use super::probe::{Holder, Probe, find_corroborated};
use super::repair::{list_helper_sets, request_shard};
use crate::store::{GroupId, HeldFragment};

/// The consecutive failed audits after which a relay reports a member as a suspect.
const SUSPECT_FAILURE_COUNT: u8 = 2;
const MAX_REPORTED_SUSPECTS: usize = 16;
/// The most sets that are tried to find the member that spoiled the first one.
const MAX_COMPARISON_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct Suspicions {
    failure_counts: BTreeMap<(GroupId, RelayIndex), u8>,
    /// The members that several operators suspect. Their fragments do not count, and so are rebuilt elsewhere.
    exclusions: BTreeMap<GroupId, Vec<RelayIndex>>,
}

impl Suspicions {
    fn list_failures(&self, group: GroupId) -> impl Iterator<Item = (RelayIndex, u8)> {
        self.failure_counts
            .range((group, RelayIndex(0))..=(group, RelayIndex(u32::MAX)))
            .map(|(&(_, relay), &count)| (relay, count))
    }

    pub(crate) fn list_suspects(&self, group: GroupId) -> Vec<RelayIndex> {
        let suspects = self.list_failures(group).filter(|&(_, count)| count >= SUSPECT_FAILURE_COUNT);
        suspects.map(|(relay, _)| relay).take(MAX_REPORTED_SUSPECTS).collect()
    }

    pub(crate) fn is_excluded(&self, group: GroupId, relay: RelayIndex) -> bool {
        self.exclusions.get(&group).is_some_and(|relays| relays.contains(&relay))
    }

    /// Excludes up to `max_count` corroborated suspects. The bound limits what framing honest members can achieve.
    /// Returns whether one of them is new.
    pub(crate) fn update_exclusions<'a>(
        &mut self,
        group: GroupId,
        reports: impl Iterator<Item = (AccountId, &'a [RelayIndex])>,
        max_count: usize,
    ) -> bool {
        let relays: Vec<_> = find_corroborated(reports).take(max_count).collect();
        let has_new_exclusion = relays.iter().any(|&relay| !self.is_excluded(group, relay));
        if relays.is_empty() {
            self.exclusions.remove(&group);
        } else {
            self.exclusions.insert(group, relays);
        }
        has_new_exclusion
    }

    pub(crate) fn remove_epochs_before(&mut self, oldest_epoch: Epoch) {
        self.failure_counts.retain(|(group, _), _| group.epoch >= oldest_epoch);
        self.exclusions.retain(|group, _| group.epoch >= oldest_epoch);
    }
}

/// Returns the counted peers that have failed this relay's last audit of them, or that another member suspects.
pub(super) fn list_suspected_peers(group_view: &GroupView<'_>) -> BTreeSet<RelayIndex> {
    let mut relays: BTreeSet<_> =
        group_view.node.suspicions.lock().list_failures(group_view.group).map(|(relay, _)| relay).collect();
    relays.extend(group_view.list_peers().flat_map(|peer| &peer.summary.suspects));
    relays.retain(|&relay| group_view.list_peers().any(|peer| peer.index == relay && peer.is_counted));
    relays
}

/// Audits the other holders of an envelope that this relay stores, `suspected_peers` first, until a set of them fails.
pub(super) async fn audit_envelope(
    group_view: &GroupView<'_>,
    mut probe: Probe,
    suspected_peers: &BTreeSet<RelayIndex>,
) {
    let GroupView { node, group, .. } = *group_view;
    let key = probe.key;
    let Ok(Some(HeldFragment { fragment, .. })) = node.replica().read_held_fragment(group, key) else { return };
    // The helpers would refuse, since the envelope is complete without this relay.
    if (0..node.fragment_count()).all(|index| probe.is_index_held(index, None)) {
        return;
    }
    probe.holders.retain(|holder| holder.index != fragment.index);
    probe.holders.shuffle(&mut *node.rng.lock());
    probe.holders.sort_by_key(|holder| !suspected_peers.contains(&holder.relay));
    let test_helpers = async |helpers: &[&Holder]| {
        let result = request_shard(node, group, key, fragment.index, helpers, true, false).await;
        let is_correct = result.is_ok_and(|shard| shard == fragment.data);
        for holder in helpers.iter().filter(|_| is_correct) {
            node.suspicions.lock().failure_counts.remove(&(group, holder.relay));
        }
        is_correct
    };
    let helper_sets = list_helper_sets(&probe.holders, node.required_count());
    let mut passed_relays = BTreeSet::new();
    let failed_set = loop {
        let has_unaudited_holder =
            |set: &&Vec<&Holder>| set.iter().any(|holder| !passed_relays.contains(&holder.relay));
        let Some(helpers) = helper_sets.iter().find(has_unaudited_holder) else { return };
        if !test_helpers(helpers).await {
            break helpers;
        }
        passed_relays.extend(helpers.iter().map(|holder| holder.relay));
    };
    let comparisons: Vec<_> = helper_sets
        .iter()
        .filter_map(|set| Some((set, find_replaced_helper(failed_set, set)?)))
        .take(MAX_COMPARISON_COUNT)
        .collect();
    for (helpers, replaced_helper) in comparisons {
        if test_helpers(helpers).await {
            let mut suspicions = node.suspicions.lock();
            let failure_count = suspicions.failure_counts.entry((group, replaced_helper)).or_default();
            *failure_count = failure_count.saturating_add(1);
            node.metrics.failed_possession_audits.inc();
            return;
        }
    }
}

/// Returns the member of `failed_set` that `other_set` lacks, if there is exactly one.
fn find_replaced_helper(failed_set: &[&Holder], other_set: &[&Holder]) -> Option<RelayIndex> {
    let replaced = failed_set
        .iter()
        .map(|holder| holder.relay)
        .filter(|&relay| other_set.iter().all(|other| other.relay != relay));
    itertools::Itertools::exactly_one(replaced).ok()
}
