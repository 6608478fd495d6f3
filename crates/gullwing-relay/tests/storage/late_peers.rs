//! Repair and deletion beside a member whose packets always take long, without loss or congestion.

use std::time::Duration;

use crate::cluster::*;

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
#[should_panic(expected = "the late holder blocks the repair")]
async fn repairs_with_a_holder_that_is_2300_ms_late() {
    assert_eq!(count_unrepaired_envelopes(1500).await, 0);
    assert_eq!(count_unrepaired_envelopes(2300).await, 0, "the late holder blocks the repair");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the distant holder keeps deleted fragments")]
async fn a_holder_with_a_round_trip_of_1900_ms_deletes_within_five_minutes() {
    assert_eq!(count_undeleted_envelopes(500).await, 0);
    assert_eq!(count_undeleted_envelopes(1900).await, 0, "the distant holder keeps deleted fragments");
}
