//! The draw, compared with the preference lists of the versions that the ledger actually published.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use gullwing_protocol::directory::{DirectoryView, PlacementGroup, RelayIndex};
use gullwing_protocol::time::{Epoch, Timestamp};
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use crate::directory::apply_churn;
use crate::network::{EPOCH, HOUR, MINUTE, Network, ORIGIN, Party, build_plan};

const GROUP_COUNT: u32 = 60;

/// Returns every version of 30 epochs of churn among 300 relays of 100 operators.
fn record_versions() -> Vec<Arc<DirectoryView>> {
    let mut plan = build_plan(300);
    plan.parameters.group_count = GROUP_COUNT;
    (0..).zip(&mut plan.relays).for_each(|(index, relay)| relay.operator = Party::Operator(index / 3).derive_account());
    let (mut network, mut rng) = (Network::new(plan), StdRng::seed_from_u64(4));
    let record_version = |_| {
        apply_churn(&mut network, [0.05, 0.1], 3 * HOUR, &mut rng);
        Arc::clone(network.ledger.directory())
    };
    (0..30 * 8).map(record_version).collect()
}

/// Returns the relays on the list of any version that was current from `start` to `end`.
fn collect_listed_relays(
    versions: &[Arc<DirectoryView>],
    epoch: Epoch,
    group: PlacementGroup,
    start: Timestamp,
    end: Timestamp,
) -> BTreeSet<RelayIndex> {
    let first_position = versions.partition_point(|view| view.timestamp() <= start) - 1;
    let current = versions[first_position..].iter().take_while(|view| view.timestamp() < end);
    current.flat_map(|view| view.get_placement(epoch, group).preference_list.clone()).collect()
}

#[test]
fn derives_candidates_and_members_from_the_history_of_the_list() {
    let (versions, epoch) = (record_versions(), Epoch(20));
    let calendar = versions[0].parameters().calendar;
    let (start, expiry) = (calendar.get_put_opening(epoch) - 4 * MINUTE, calendar.get_expiry(epoch));
    let find_version = |time| versions.iter().rfind(|view| view.timestamp() <= time).unwrap();
    let (first_view, last_view) = (find_version(start), find_version(expiry));
    assert!(last_view.directory().history_start > first_view.directory().history_start);
    for group in (0..GROUP_COUNT).map(PlacementGroup) {
        let placement = last_view.get_placement(epoch, group);
        let listed = placement.preference_list.iter().map(|index| last_view.get_relay(*index).unwrap());
        assert!(listed.clone().all(|relay| relay.is_active() && relay.class.phase == epoch.phase()));
        assert_eq!(listed.map(|relay| relay.operator).collect::<BTreeSet<_>>().len(), 10);

        let candidates: BTreeSet<_> = placement.put_candidates.iter().copied().collect();
        let listed_candidates = collect_listed_relays(&versions, epoch, group, start, calendar.get_put_cutoff(epoch));
        assert!(listed_candidates.is_subset(&candidates));
        assert!(
            candidates.difference(&listed_candidates).all(|index| !first_view.get_relay(*index).unwrap().is_active())
        );
        let expected_members = &collect_listed_relays(&versions, epoch, group, start, expiry) | &candidates;
        assert_eq!(placement.members.iter().copied().collect::<BTreeSet<_>>(), expected_members);
        assert_eq!(
            find_version(calendar.get_put_cutoff(epoch)).get_placement(epoch, group).put_candidates,
            placement.put_candidates
        );
    }
}

#[test]
fn lists_exactly_the_groups_of_which_a_relay_is_a_member() {
    let versions = record_versions();
    for (view, epoch) in [(&versions[0], Epoch(0)), (&versions[100], Epoch(7)), (&versions[239], Epoch(30))] {
        for relay in &view.directory().relays {
            let groups = (0..GROUP_COUNT).map(PlacementGroup);
            let expected: Vec<_> =
                groups.filter(|group| view.get_placement(epoch, *group).members.contains(&relay.index)).collect();
            assert_eq!(*view.get_relay_groups(epoch, relay.index), expected);
        }
    }
}

#[test]
fn keeps_relays_that_were_partitioned_across_a_rollover_as_put_candidates() {
    let (mut network, epoch, group) = (Network::new(build_plan(60)), Epoch(2), PlacementGroup(0));
    let stale_list = network.ledger.directory().get_placement(epoch, group).preference_list.clone();
    let departures: Vec<_> = stale_list[..5].iter().map(|index| (Party::Relay(index.0).derive_id(), false)).collect();
    network.attest_relays(0..3, &departures);
    network.advance_time(EPOCH);
    network.advance_time(3 * EPOCH);
    let placement = network.ledger.directory().get_placement(epoch, group);
    assert_eq!(placement.preference_list[..5], stale_list[5..]);
    assert_eq!(placement.put_candidates[..10], stale_list);
}

#[test]
fn spreads_groups_evenly_and_redraws_each_epoch() {
    let mut plan = build_plan(36);
    (plan.parameters.group_count, plan.timestamp) = (12_000, ORIGIN + HOUR);
    let view = Arc::clone(Network::new(plan).ledger.directory());
    let (mut first_rank_counts, mut repeat_count) = (BTreeMap::<_, u32>::new(), 0);
    for group in (0..12_000).map(PlacementGroup) {
        let placement = view.get_placement(Epoch(0), group);
        assert_eq!(placement.members, placement.preference_list);
        *first_rank_counts.entry(placement.preference_list[0]).or_default() += 1;
        repeat_count +=
            u32::from(view.get_placement(Epoch(3), group).preference_list[0] == placement.preference_list[0]);
    }
    assert_eq!(first_rank_counts.len(), 12);
    assert!(first_rank_counts.values().chain([&repeat_count]).all(|count| (800..1_200).contains(count)));
    assert!(view.get_placement(Epoch(0), PlacementGroup(12_000)).members.is_empty());
}

#[test]
fn keeps_partitioned_relays_as_members_when_others_return_and_outrank_them() {
    let mut plan = build_plan(120);
    plan.parameters.group_count = GROUP_COUNT;
    let mut network = Network::new(plan);
    let epoch = network.genesis.parameters.calendar.get_epoch(network.ledger.timestamp()) + 3;
    let relays = network.genesis.directory.relays.iter().filter(|relay| relay.class.phase == epoch.phase());
    let relays: Vec<_> = relays.map(|relay| (relay.index, relay.node.id)).collect();
    let (holders, stopped_relays) = (&relays[..5], &relays[10..]);
    for (relays, is_reachable) in [(stopped_relays, false), (holders, false), (stopped_relays, true)] {
        network.attest_relays(0..4, &Vec::from_iter(relays.iter().map(|&(_, id)| (id, is_reachable))));
        network.advance_time(MINUTE);
        network.advance_time(HOUR);
    }
    let view = network.ledger.directory();
    for (index, _) in holders {
        assert_eq!(view.get_relay_groups(epoch, *index).len(), GROUP_COUNT as usize);
        let mut placements = (0..GROUP_COUNT).map(|group| view.get_placement(epoch, PlacementGroup(group)));
        assert!(placements.all(|placement| placement.put_candidates.contains(index)));
    }
}
