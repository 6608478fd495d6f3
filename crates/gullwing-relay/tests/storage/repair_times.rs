//! The members' confirmation that a departure was repaired.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use gullwing_protocol::time::Timestamp;
use gullwing_relay::replication::wire::{Message, Request, Response};
use gullwing_relay::store::{EnvelopeKey, InventoryEntry};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::cluster::*;
use crate::fixture::*;

pub fn block_repairs(cluster: &Cluster, is_blocked: bool) {
    cluster.set_filter(move |_, _, message| {
        !(is_blocked && matches!(message, Message::Request { request: Request::GetTerm(_), .. }))
    });
}

/// Returns the time of the departure.
async fn unlist_relay(cluster: &mut Cluster, rank: usize) -> Timestamp {
    cluster.remove_relay(rank).await;
    sleep_seconds(120).await;
    cluster.get_directory().timestamp()
}

pub fn count_confirmations(cluster: &Cluster, time: Timestamp) -> usize {
    cluster.relays.values().filter(|relay| relay.store.replica().get_repair_time(GROUP) >= time).count()
}

#[tokio::test(start_paused = true)]
async fn confirms_each_departure_until_every_member_is_replaced() {
    for envelope_count in [0, 1] {
        let (mut cluster, _envelopes) = Cluster::start_with_envelopes(envelope_count).await;
        for rank in 0..12 {
            let time = unlist_relay(&mut cluster, rank).await;
            assert_eq!(count_confirmations(&cluster, time), 10, "envelope_count={envelope_count}, rank={rank}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn confirms_a_departure_only_while_every_index_exists() {
    for seed in 0..12 {
        let (mut cluster, envelopes) = (Cluster::start_with_seed(seed).await, seal_envelopes(1, 1));
        let mut rng = StdRng::seed_from_u64(seed);
        cluster.put_envelopes(&envelopes).await;
        for step in 0..8 {
            block_repairs(&cluster, rng.random_bool(0.6));
            let restarted_rank = *cluster.relays.keys().choose(&mut rng).unwrap();
            let disk = cluster.stop_relay(restarted_rank);
            cluster.start_relay(restarted_rank, disk).await;
            let rank = *cluster.relays.keys().take(6).choose(&mut rng).unwrap();
            let time = unlist_relay(&mut cluster, rank).await;
            let is_repaired = cluster.count_indexes(&envelopes[0], &[]) == 5;
            assert!(is_repaired || count_confirmations(&cluster, time) == 0, "seed={seed}, step={step}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn confirms_departures_once_a_blocked_repair_succeeds() {
    let (mut cluster, _envelopes) = Cluster::start_with_envelopes(1).await;
    block_repairs(&cluster, true);
    let times = [unlist_relay(&mut cluster, 0).await, unlist_relay(&mut cluster, 1).await];
    assert_eq!(count_confirmations(&cluster, times[0]), 0);
    block_repairs(&cluster, false);
    sleep_seconds(240).await;
    assert_eq!(count_confirmations(&cluster, times[1]), 10);
}

#[tokio::test(start_paused = true)]
async fn confirms_no_departure_while_the_holders_cannot_reach_each_other() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    cluster.cut_links(0..5, 0..5);
    let time = unlist_relay(&mut cluster, 0).await;
    for rank in 5..11 {
        let disk = cluster.stop_relay(rank);
        cluster.start_relay(rank, disk).await;
    }
    sleep_seconds(300).await;
    assert_eq!((cluster.count_indexes(&envelopes[0], &[]), count_confirmations(&cluster, time)), (4, 0));
}

/// Returns an empty group from which three members have left, and the time of the last departure.
async fn start_after_churn() -> (Cluster, Timestamp) {
    let mut cluster = Cluster::start().await;
    unlist_relay(&mut cluster, 0).await;
    unlist_relay(&mut cluster, 1).await;
    let time = unlist_relay(&mut cluster, 2).await;
    (cluster, time)
}

#[tokio::test(start_paused = true)]
async fn the_repair_time_survives_a_power_loss_of_every_member() {
    let (mut cluster, time) = start_after_churn().await;
    for (rank, disk) in Vec::from_iter((3..13).map(|rank| (rank, cluster.stop_relay(rank)))) {
        cluster.start_relay(rank, disk).await;
    }
    assert_eq!(count_confirmations(&cluster, time), 10);
}

#[tokio::test(start_paused = true)]
async fn the_repair_time_survives_the_joint_retirement_of_every_member() {
    let (mut cluster, time) = start_after_churn().await;
    cluster.relays.values().for_each(|relay| relay.retirement.cancel());
    sleep_seconds(15).await;
    for rank in 3..13 {
        cluster.toggle_activity(rank).await;
    }
    for rank in 3..13 {
        let relay = cluster.relays.remove(&rank).unwrap();
        tokio::time::timeout(Duration::from_secs(75), relay.task).await.unwrap().unwrap();
    }
    sleep_seconds(61).await;
    assert_eq!(count_confirmations(&cluster, time), 10);
}

#[tokio::test(start_paused = true)]
async fn only_the_first_start_after_an_upgrade_assumes_earlier_repairs() {
    for has_claimed in [false, true] {
        let mut cluster = Cluster::start().await;
        let upgrade_time = cluster.get_directory().timestamp();
        let disk = crate::recovery::load_sample_disk();
        // `relay claim` opens the store without running the replication.
        if has_claimed {
            drop(open_store(&disk).await);
        }
        cluster.start_relay(9, disk).await;
        sleep_seconds(10).await;
        let disk = cluster.stop_relay(9);
        cluster.publish_directory(|_| {}).await;
        cluster.start_relay(9, disk).await;
        sleep_seconds(10).await;
        assert_eq!(cluster.relays[&9].store.replica().get_repair_time(GROUP), upgrade_time);
    }
}

#[tokio::test(start_paused = true)]
async fn confirms_no_departure_after_an_unrepaired_loss_of_a_disk() {
    let (mut cluster, _envelopes) = Cluster::start_with_envelopes(1).await;
    block_repairs(&cluster, true);
    cluster.stop_relay(0);
    cluster.start_relay(0, Default::default()).await;
    unlist_relay(&mut cluster, 1).await;
    let time = unlist_relay(&mut cluster, 2).await;
    assert_eq!(count_confirmations(&cluster, time), 0, "a lost envelope was taken for an abandoned seal");
}

#[tokio::test(start_paused = true)]
async fn a_lost_disk_stops_counting_once_its_fragments_are_repaired() {
    for envelope_count in [0, 1] {
        let (mut cluster, _envelopes) = Cluster::start_with_envelopes(envelope_count).await;
        cluster.put_fragments(&seal_envelopes(2, 1), 0, 9).await;
        for rank in 0..6 {
            cluster.stop_relay(rank);
            cluster.start_relay(rank, Default::default()).await;
            sleep_seconds(10).await;
            cluster.publish_directory(|_| {}).await;
            sleep_seconds(130).await;
        }
        let time = unlist_together(&mut cluster, &[6, 7]).await;
        assert_eq!(count_confirmations(&cluster, time), 10, "envelope_count={envelope_count}");
    }
}

/// Returns the time of the departures.
pub async fn unlist_together(cluster: &mut Cluster, ranks: &[usize]) -> Timestamp {
    ranks.iter().for_each(|&rank| drop(cluster.stop_relay(rank)));
    sleep_seconds(90).await;
    for &rank in ranks {
        cluster.toggle_activity(rank).await;
    }
    sleep_seconds(150).await;
    cluster.get_directory().timestamp()
}

#[tokio::test(start_paused = true)]
async fn confirms_joint_departures_only_if_no_envelope_can_have_been_lost() {
    let cases: [(&[usize], usize, bool); 8] = [
        (&[0, 1, 5], 1, true),
        (&[0, 1, 5, 6], 1, false),
        (&[0, 1, 2], 1, false),
        (&[0, 1, 2, 3], 1, false),
        (&[0, 1, 2, 3, 4], 1, false),
        (&[0, 1, 2], 0, true),
        (&[0, 1, 2, 3], 0, false),
        (&[0, 1, 2, 3, 4], 0, false),
    ];
    for (ranks, envelope_count, is_confirmed) in cases {
        let (mut cluster, _envelopes) = Cluster::start_with_envelopes(envelope_count).await;
        let time = unlist_together(&mut cluster, ranks).await;
        let expected_count = if is_confirmed { 10 } else { 0 };
        assert_eq!(
            count_confirmations(&cluster, time),
            expected_count,
            "ranks={ranks:?}, envelope_count={envelope_count}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_seal_does_not_prevent_a_confirmation_unless_it_was_completed() {
    for is_completed in [false, true] {
        let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
        for index in 0..2 {
            cluster.put_fragments(&envelopes, index, index).await;
        }
        unlist_relay(&mut cluster, 9).await;
        for index in (2..5).filter(|_| is_completed) {
            cluster.put_fragments(&envelopes, index, index).await;
        }
        sleep_seconds(61).await;
        let time = unlist_together(&mut cluster, &[2, 3, 4]).await;
        assert_eq!(
            count_confirmations(&cluster, time),
            if is_completed { 0 } else { 10 },
            "is_completed={is_completed}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn confirms_no_departure_after_any_sequence_of_losses_that_leaves_an_envelope_incomplete() {
    for seed in 0..24 {
        let (mut cluster, envelopes) = (Cluster::start_with_seed(seed).await, seal_envelopes(1, 1));
        let mut rng = StdRng::seed_from_u64(seed);
        cluster.put_envelopes(&envelopes).await;
        sleep_seconds(61).await;
        for step in 0..5 {
            block_repairs(&cluster, rng.random_bool(0.6));
            // A relay cannot notice the loss of the last fragment that any member has.
            let holders = cluster.find_holders(&envelopes[0]);
            if let Some(&rank) = holders.keys().choose(&mut rng).filter(|_| holders.len() > 1 && rng.random_bool(0.5)) {
                cluster.stop_relay(rank);
                cluster.start_relay(rank, Default::default()).await;
                sleep_seconds(rng.random_range(1..90)).await;
            }
            let departure_count = rng.random_range(1..4);
            let ranks = cluster.relays.keys().copied().take(8).sample(&mut rng, departure_count);
            let time = unlist_together(&mut cluster, &ranks).await;
            let is_repaired = cluster.count_indexes(&envelopes[0], &[]) == 5;
            assert!(is_repaired || count_confirmations(&cluster, time) == 0, "seed={seed}, step={step}");
        }
    }
}

/// Blocks all repairs. While the returned flag is set, the member of rank 9 lists index 0 of `key`, which it lacks.
fn install_false_listing(cluster: &Cluster, key: EnvelopeKey) -> Arc<AtomicBool> {
    let is_lying = Arc::new(AtomicBool::new(true));
    let (flag, mut probes) = (Arc::clone(&is_lying), BTreeSet::new());
    cluster.set_filter(move |sender, receiver, message| {
        match message {
            Message::Request { request: Request::GetTerm(_), .. } => return false,
            Message::Request { id, request: Request::ProbeEnvelope(_), .. } if receiver == 9 => {
                probes.insert((sender, *id));
            }
            Message::Response { id, response } if sender == 9 && flag.load(Ordering::Relaxed) => match response {
                _ if probes.contains(&(receiver, *id)) => {
                    let (grants, tentative_grants) = Default::default();
                    *response =
                        Response::Holding { index: 0, index_mask: 1, grants, tentative_grants, reserved_mask: 0 };
                }
                Response::Fragments(entries) => *entries = vec![InventoryEntry { key, index: 0, age_s: 255 }],
                Response::Summary(summary) => summary.fragments.count = 1,
                _ => {}
            },
            _ => {}
        }
        true
    });
    is_lying
}

#[tokio::test(start_paused = true)]
async fn a_false_listing_confirms_no_later_departure_while_repair_is_blocked() {
    // The later holders leave or lose their disks, and the members may lose their memory of earlier scans.
    for (lost_disk_rank, is_restarting) in [(None, false), (None, true), (Some(1), false), (Some(2), true)] {
        let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
        let is_lying = install_false_listing(&cluster, envelopes[0].get_key());
        let first_time = unlist_relay(&mut cluster, 0).await;
        assert_eq!(count_confirmations(&cluster, first_time), 10, "the false listing had no effect");
        is_lying.store(false, Ordering::Relaxed);
        for rank in 1..5 {
            for restarted_rank in Vec::from_iter(cluster.relays.keys().copied().filter(|_| is_restarting)) {
                let disk = cluster.stop_relay(restarted_rank);
                cluster.start_relay(restarted_rank, disk).await;
            }
            if lost_disk_rank == Some(rank) {
                cluster.stop_relay(rank);
                cluster.start_relay(rank, Default::default()).await;
            } else {
                cluster.remove_relay(rank).await;
            }
            sleep_seconds(600).await;
            assert_eq!(
                (cluster.count_indexes(&envelopes[0], &[]), count_confirmations(&cluster, Timestamp(first_time.0 + 1))),
                (4 - rank, 0),
                "rank={rank}, lost_disk_rank={lost_disk_rank:?}, is_restarting={is_restarting}"
            );
        }
    }
}
