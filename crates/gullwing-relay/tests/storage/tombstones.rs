use gullwing_relay::store::TombstoneSource;

use crate::cluster::*;
use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn erases_stale_and_hedged_copies_within_two_minutes_of_a_partition_healing() {
    let (cluster, envelopes) = Cluster::start_with_envelopes(200).await;
    cluster.put_fragments(&envelopes[..10], 1, 7).await;
    cluster.set_filter(|sender, receiver, _| [3, 4, 7].contains(&sender) == [3, 4, 7].contains(&receiver));
    sleep_seconds(300).await;
    cluster.acknowledge_envelopes(&envelopes[..150], &[0, 1, 2]).await;
    sleep_seconds(300).await;
    cluster.assert_holders(&envelopes[..10], &[3, 4, 7]);
    cluster.set_filter(|_, _, _| true);
    sleep_seconds(120).await;
    cluster.assert_holders(&envelopes[..150], &[]);
    cluster.assert_holders(&envelopes[150..], &[0, 1, 2, 3, 4, 5, 6]);
    assert!(!contains_part_of(&cluster.relays[&7].disk, &envelopes[0].address.0));
}

#[tokio::test(start_paused = true)]
async fn a_tombstone_at_one_holder_erases_every_copy() {
    let (cluster, envelopes) = Cluster::start_with_envelopes(5).await;
    cluster.acknowledge_envelopes(&envelopes, &[3]).await;
    sleep_seconds(120).await;
    cluster.assert_holders(&envelopes, &[]);
    assert_eq!(cluster.read_counter("repaired_fragments"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_sender_tombstone_at_other_members_erases_no_copy() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    // The sender spends the same token on its own mailbox, and deletes that envelope.
    let own_envelope = Envelope::seal(2, envelopes[0].token.clone(), &mut rand::make_rng());
    for rank in 5..10 {
        let source = TombstoneSource::Owner(own_envelope.address);
        cluster.relays[&rank].store.add_tombstone(EPOCH, GROUP.group, &own_envelope.tombstone, source).unwrap();
    }
    sleep_seconds(300).await;
    cluster.remove_relay(0).await;
    cluster.assert_holders(&envelopes, &[1, 2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn invalid_tombstones_of_a_recipient_cause_one_repair_per_holder() {
    let (cluster, envelopes) = Cluster::start_with_envelopes(4).await;
    for rank in (0..10).rev() {
        assert_eq!(cluster.send_invalid_tombstones(&envelopes, rank, 1).await, if rank < 5 { 4 } else { 0 });
        sleep_seconds(180).await;
        cluster.assert_holders(&envelopes, &[0, 1, 2, 3, 4]);
    }
    for (rank, signature_byte) in itertools::iproduct!(0..5, [1, 2]) {
        assert_eq!(cluster.send_invalid_tombstones(&envelopes, rank, signature_byte).await, 0);
    }
    cluster.acknowledge_envelopes(&envelopes, &[2]).await;
    sleep_seconds(120).await;
    cluster.assert_holders(&envelopes, &[]);
    assert_eq!(cluster.read_counter("repaired_fragments"), 20);
    assert!(cluster.relays.values().all(|relay| relay.store.get_statistics().receipt_count == 4));
}

#[tokio::test(start_paused = true)]
async fn invalid_tombstones_of_a_recipient_block_no_retirement() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(4).await;
    // The first two envelopes keep k fragments, and the others fewer.
    for rank in 3..10 {
        cluster.send_invalid_tombstones(&envelopes, rank, 1).await;
    }
    cluster.send_invalid_tombstones(&envelopes[2..], 2, 1).await;
    cluster.relays[&0].retirement.cancel();
    cluster.toggle_activity(0).await;
    sleep_seconds(300).await;
    assert!(cluster.relays.remove(&0).unwrap().task.is_finished());
    assert!(envelopes[..2].iter().all(|envelope| cluster.count_indexes(envelope, &[]) == 5));
}

#[tokio::test(start_paused = true)]
async fn tombstones_outlive_three_generations_of_relays() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(100).await;
    let disk = cluster.remove_relay(0).await;
    cluster.acknowledge_envelopes(&envelopes, &[1, 2, 3, 4]).await;
    for rank in 1..16 {
        cluster.remove_relay(rank).await;
    }
    sleep_seconds(2 * 86_400).await;
    assert!(contains_part_of(&disk, &envelopes[0].address.0));
    cluster.start_relay(0, disk.clone()).await;
    sleep_seconds(5).await;
    cluster.assert_holders(&envelopes, &[]);
    assert!(!contains_part_of(&disk, &envelopes[0].address.0));
}
