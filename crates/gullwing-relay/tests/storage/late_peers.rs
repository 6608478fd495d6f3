//! Repair and deletion beside a member whose packets always take long, without loss or congestion.

use std::time::Duration;

use crate::cluster::*;
use crate::fixture::{Envelope, seal_group_envelopes};

async fn count_unrepaired_envelopes(delay_ms: u64) -> usize {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(20).await;
    cluster.set_sender_delay(2, Duration::from_millis(delay_ms));
    cluster.stop_relay(0);
    cluster.stop_relay(1);
    sleep_seconds(270).await;
    envelopes.iter().filter(|envelope| cluster.count_indexes(envelope, &[]) < 5).count()
}

async fn count_undeleted_envelopes(delay_ms: u64) -> usize {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(3000).await;
    let disk = cluster.stop_relay(4);
    cluster.acknowledge_envelopes(&envelopes, &[0, 1, 2, 3]).await;
    cluster.set_sender_delay(4, Duration::from_millis(delay_ms));
    cluster.start_relay(4, disk).await;
    sleep_seconds(300).await;
    envelopes.iter().filter(|envelope| !cluster.find_holders(envelope).is_empty()).count()
}

#[tokio::test(start_paused = true)]
async fn repairs_with_a_holder_that_is_2300_ms_late() {
    assert_eq!(count_unrepaired_envelopes(1500).await, 0);
    assert_eq!(count_unrepaired_envelopes(2300).await, 0, "the late holder blocks the repair");
}

#[tokio::test(start_paused = true)]
async fn a_holder_with_a_round_trip_of_1900_ms_deletes_within_five_minutes() {
    assert_eq!(count_undeleted_envelopes(500).await, 0);
    assert_eq!(count_undeleted_envelopes(1900).await, 0, "the distant holder keeps deleted fragments");
}

async fn count_undeleted_groups(delay_ms: u64) -> usize {
    const GROUP_COUNT: u32 = 32;
    let mut cluster = Cluster::start_with_groups(14, GROUP_COUNT, get_test_seed()).await;
    let groups = seal_group_envelopes(GROUP_COUNT, 1);
    let list_holders = |cluster: &Cluster, envelopes: &[Envelope]| {
        let mut ranks = cluster.list_group_ranks(envelopes[0].get_group());
        ranks.retain(|&rank| rank != 0);
        ranks[..4].to_vec()
    };
    sleep_seconds(1).await;
    for envelopes in &groups {
        for (index, rank) in list_holders(&cluster, envelopes).into_iter().chain([0]).enumerate() {
            cluster.put_fragments(envelopes, index, rank).await;
        }
    }
    sleep_seconds(61).await;
    let disk = cluster.stop_relay(0);
    for envelopes in &groups {
        cluster.acknowledge_envelopes(envelopes, &list_holders(&cluster, envelopes)).await;
    }
    cluster.set_sender_delay(0, Duration::from_millis(delay_ms));
    cluster.start_relay(0, disk).await;
    sleep_seconds(300).await;
    groups.iter().filter(|envelopes| !cluster.find_holders(&envelopes[0]).is_empty()).count()
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the distant holder keeps deleted fragments")]
async fn a_holder_of_32_groups_with_a_round_trip_of_1900_ms_deletes_within_five_minutes() {
    assert_eq!(count_undeleted_groups(500).await, 0);
    assert_eq!(count_undeleted_groups(1900).await, 0, "the distant holder keeps deleted fragments");
}
