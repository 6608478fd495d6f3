//! The members' confirmation that a departure was repaired.

use std::time::Duration;

use gullwing_protocol::time::Timestamp;
use gullwing_relay::replication::wire::{Message, Request};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::cluster::*;
use crate::fixture::*;

fn block_repairs(cluster: &Cluster, is_blocked: bool) {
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

fn count_confirmations(cluster: &Cluster, time: Timestamp) -> usize {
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
#[should_panic(expected = "a lost envelope was taken for an abandoned seal")]
async fn confirms_no_departure_after_an_unrepaired_loss_of_a_disk() {
    let (mut cluster, _envelopes) = Cluster::start_with_envelopes(1).await;
    block_repairs(&cluster, true);
    cluster.stop_relay(0);
    cluster.start_relay(0, Default::default()).await;
    unlist_relay(&mut cluster, 1).await;
    let time = unlist_relay(&mut cluster, 2).await;
    assert_eq!(count_confirmations(&cluster, time), 0, "a lost envelope was taken for an abandoned seal");
}
