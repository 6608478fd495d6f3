use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use gullwing_protocol::directory::{IssuerEntry, IssuerIndex};
use gullwing_protocol::hash::encode_value;
use gullwing_relay::replication::wire::{Header, Message, Request, Response, TermRequest};
use gullwing_runtime::disk::Disk as _;
use gullwing_runtime::memory_disk::MemoryDisk;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::cluster::*;
use crate::fixture::*;

async fn wait_for_catch_up(cluster: &Cluster, rank: usize) -> Duration {
    let start = Instant::now();
    while !cluster.relays[&rank].catch_up.is_caught_up(EPOCH, GROUP.group) {
        assert!(start.elapsed().as_secs() < 120);
        sleep(Duration::from_millis(1)).await;
    }
    start.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_new_network_catches_up_in_one_round_trip_and_then_sends_nothing() {
    let cluster = Cluster::start().await;
    sleep(Duration::from_millis(70)).await;
    assert!(cluster.relays.values().all(|relay| relay.catch_up.is_complete()));
    let packet_count = cluster.read_counter("replication_sent_packets");
    sleep_seconds(600).await;
    assert_eq!(cluster.read_counter("replication_sent_packets"), packet_count);
}

#[tokio::test(start_paused = true)]
async fn the_best_ranked_candidate_repairs_within_two_minutes_until_no_first_holder_is_left() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(300).await;
    for rank in 0..7 {
        cluster.remove_relay(rank).await;
        cluster.assert_holders(&envelopes, &Vec::from_iter(rank + 1..rank + 6));
    }
}

#[tokio::test(start_paused = true)]
async fn keeps_repairing_after_more_departures_than_a_slot_has_grants() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(2).await;
    for rank in 2..42 {
        cluster.remove_relay(rank).await;
    }
    cluster.assert_holders(&envelopes, &[0, 1, 42, 43, 44]);
}

#[tokio::test(start_paused = true)]
async fn repairs_two_simultaneous_losses_without_a_new_directory() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(20).await;
    cluster.stop_relay(0);
    cluster.stop_relay(3);
    sleep_seconds(120).await;
    cluster.assert_holders(&envelopes, &[1, 2, 4, 5, 6]);
}

#[tokio::test(start_paused = true)]
async fn repairs_over_links_that_lose_messages() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(200).await;
    let mut rng = StdRng::seed_from_u64(0);
    cluster.set_filter(move |_, _, _| rng.random_bool(0.95));
    cluster.remove_relay(1).await;
    sleep_seconds(60).await;
    assert!(envelopes.iter().all(|envelope| cluster.count_indexes(envelope, &[]) == 5));
}

#[tokio::test(start_paused = true)]
async fn the_next_candidate_takes_over_from_a_full_one() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(20).await;
    cluster.relays[&5].disk.set_capacity(Some(0));
    cluster.remove_relay(0).await;
    cluster.assert_holders(&envelopes, &[1, 2, 3, 4, 6]);
}

/// Without a new directory, the departures of ranks 1 to 4 need every candidate that did not replace rank 0.
async fn assert_candidates_remain_eligible(mut cluster: Cluster, envelopes: &[Envelope]) {
    for rank in 1..5 {
        sleep_seconds(240).await;
        cluster.stop_relay(rank);
    }
    sleep_seconds(240).await;
    cluster.assert_holders(envelopes, &[5, 6, 7, 8, 9]);
}

#[tokio::test(start_paused = true)]
async fn candidates_that_start_together_and_are_refused_can_take_other_indexes() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    cluster.stop_relay(0);
    let helpers = (1..4).map(|index| (get_ranked_relay(index.into()), index)).collect();
    let request = TermRequest {
        key: envelopes[0].get_key(),
        missing_index: 0,
        helpers,
        nonce: [0; 16],
        overrides_claims: false,
        is_dry_run: false,
    };
    let messages = [Message::Request { id: 0, group: GROUP, request: Request::GetTerm(request) }];
    for candidate in 5..9 {
        for helper in 1..4 {
            cluster.inject_packet(candidate, helper, pack_messages(Header::default(), &messages).remove(0)).await;
        }
        sleep(Duration::from_millis(5)).await;
    }
    assert_candidates_remain_eligible(cluster, &envelopes).await;
}

#[tokio::test(start_paused = true)]
async fn candidates_remain_eligible_after_a_stalled_commit_of_the_helpers() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    cluster.stop_relay(0);
    (1..5).for_each(|rank| cluster.relays[&rank].disk.set_sync_latency(Duration::from_secs(50)));
    sleep_seconds(100).await;
    (1..5).for_each(|rank| cluster.relays[&rank].disk.set_sync_latency(Duration::ZERO));
    assert_candidates_remain_eligible(cluster, &envelopes).await;
}

/// Emulates a network without candidates beyond `last_rank`.
fn drop_term_requests_above_rank(cluster: &Cluster, last_rank: usize) {
    cluster.set_filter(move |sender, _, message| {
        sender <= last_rank || !matches!(message, Message::Request { request: Request::GetTerm(_), .. })
    });
}

#[tokio::test(start_paused = true)]
async fn the_only_candidate_rebuilds_a_lost_index_and_not_that_of_an_inactive_holder() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    drop_term_requests_above_rank(&cluster, 5);
    cluster.stop_relay(4);
    cluster.toggle_activity(4).await;
    cluster.toggle_activity(0).await;
    sleep_seconds(50).await;
    cluster.toggle_activity(0).await;
    sleep_seconds(120).await;
    cluster.assert_holders(&envelopes, &[0, 1, 2, 3, 5]);
}

#[tokio::test(start_paused = true)]
async fn the_only_candidate_rebuilds_a_lost_index_and_not_the_second_fragment_of_a_holder() {
    let (cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
    drop_term_requests_above_rank(&cluster, 4);
    for (index, rank) in [(0, 0), (0, 1), (3, 1), (1, 2), (2, 3)] {
        cluster.put_fragments(&envelopes, index, rank).await;
    }
    sleep_seconds(120).await;
    assert_eq!(cluster.relays[&4].store.read_fragments(&envelopes[0].id).unwrap(), envelopes[0].fragments[4..]);
}

#[tokio::test(start_paused = true)]
async fn the_only_candidate_rebuilds_the_index_of_the_holder_that_left_first() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    // The audits record each holder's index.
    sleep_seconds(3600).await;
    drop_term_requests_above_rank(&cluster, 4);
    cluster.remove_relay(4).await;
    let disk = cluster.remove_relay(0).await;
    drop_term_requests_above_rank(&cluster, 5);
    sleep_seconds(120).await;
    cluster.start_relay(0, disk).await;
    cluster.assert_holders(&envelopes, &[0, 1, 2, 3, 5]);
}

#[tokio::test(start_paused = true)]
async fn an_envelope_that_cannot_be_repaired_does_not_block_another_of_its_token() {
    for blocked_position in [0, 1] {
        let (cluster, mut envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
        envelopes.push(envelopes[0].reuse_token(1));
        for rank in 0..6 {
            cluster.put_fragments(&envelopes[rank % 2..][..1], rank / 2, rank).await;
        }
        cluster.set_filter(move |_, receiver, message| {
            if let Message::Request { request: Request::GetTerm(term), .. } = message
                && receiver == blocked_position
            {
                term.helpers.clear();
            }
            true
        });
        sleep_seconds(300).await;
        let envelope = &envelopes[1 - blocked_position];
        let stored = cluster.relays.values().flat_map(|relay| relay.store.read_fragments(&envelope.id).unwrap());
        let stored = Vec::from_iter(stored);
        assert!(envelope.fragments.iter().all(|fragment| stored.contains(fragment)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_wiped_holder_rebuilds_its_own_index_and_not_that_of_a_silent_holder() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    drop_term_requests_above_rank(&cluster, 4);
    let disk = cluster.stop_relay(1);
    cluster.start_relay(3, MemoryDisk::default()).await;
    sleep_seconds(120).await;
    cluster.start_relay(1, disk).await;
    cluster.assert_holders(&envelopes, &[0, 1, 2, 3, 4]);
}

#[tokio::test(start_paused = true)]
async fn a_free_candidate_leaves_a_wiped_holder_the_index_to_which_it_is_bound() {
    let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
    drop_term_requests_above_rank(&cluster, 5);
    for index in 0..5 {
        cluster.put_fragments(&envelopes, index, index + 1).await;
    }
    // The audits record each holder's index.
    sleep_seconds(3600).await;
    cluster.stop_relay(4);
    cluster.toggle_activity(4).await;
    cluster.start_relay(1, MemoryDisk::default()).await;
    cluster.start_relay(0, MemoryDisk::default()).await;
    cluster.relays[&1].disk.set_capacity(Some(0));
    sleep_seconds(30).await;
    cluster.relays[&1].disk.set_capacity(None);
    sleep_seconds(90).await;
    cluster.assert_holders(&envelopes, &[0, 1, 2, 3, 5]);
}

#[tokio::test(start_paused = true)]
async fn repairs_within_two_minutes_after_half_of_the_members_leave_together() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(20).await;
    let ranks = [0, 3, 7, 8, 9];
    ranks.into_iter().for_each(|rank| drop(cluster.stop_relay(rank)));
    sleep_seconds(90).await;
    for rank in ranks {
        cluster.toggle_activity(rank).await;
    }
    sleep_seconds(30).await;
    assert!(envelopes.iter().all(|envelope| cluster.count_indexes(envelope, &[]) == 5));
}

#[tokio::test(start_paused = true)]
async fn keeps_unrecoverable_fragments_and_repairs_when_a_holder_returns() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(20).await;
    cluster.set_filter(|sender, receiver, _| sender != 0 && receiver != 0);
    cluster.stop_relay(1);
    cluster.stop_relay(2);
    sleep_seconds(600).await;
    cluster.assert_holders(&envelopes, &[0, 3, 4]);
    cluster.set_filter(|_, _, _| true);
    sleep_seconds(120).await;
    assert!(envelopes.iter().all(|envelope| cluster.count_indexes(envelope, &[]) == 5));
}

#[tokio::test(start_paused = true)]
async fn a_quick_restart_causes_no_repair() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(20).await;
    for rank in 0..10 {
        let disk = cluster.stop_relay(rank);
        sleep_seconds(20).await;
        cluster.start_relay(rank, disk).await;
        assert!(wait_for_catch_up(&cluster, rank).await < Duration::from_secs(1));
    }
    sleep_seconds(120).await;
    cluster.assert_holders(&envelopes, &[0, 1, 2, 3, 4]);
}

#[tokio::test(start_paused = true)]
async fn a_restart_during_a_scan_causes_no_repair() {
    let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 20));
    for index in 0..5 {
        cluster.put_fragments(&envelopes, index, index + 1).await;
    }
    sleep_seconds(61).await;
    // An incomplete envelope makes the digests differ, so the first candidate lists the fragments at its start.
    cluster.put_fragments(&seal_envelopes(2, 1), 1, 1).await;
    let mut stopped_at = None;
    cluster.set_filter(move |sender, receiver, message| {
        if sender == 0 && matches!(message, Message::Request { request: Request::ListFragments(_), .. }) {
            stopped_at.get_or_insert_with(Instant::now);
        }
        (sender != 5 && receiver != 5) || stopped_at.is_none_or(|time| time.elapsed().as_secs() >= 20)
    });
    let disk = cluster.stop_relay(0);
    cluster.start_relay(0, disk).await;
    sleep_seconds(120).await;
    cluster.assert_holders(&envelopes, &[1, 2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn repairs_within_two_minutes_after_the_latest_detection_and_a_takeover() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(20).await;
    cluster.relays[&5].disk.set_capacity(Some(0));
    cluster.stop_relay(0);
    let detection = CancellationToken::new();
    let first_request = detection.clone();
    cluster.set_filter(move |_, receiver, _| {
        if receiver == 0 {
            first_request.cancel();
        }
        true
    });
    // At worst, the holders' rounds coincide and the first one starts 60 s after the departure.
    detection.cancelled().await;
    sleep_seconds(60).await;
    cluster.assert_holders(&envelopes, &[1, 2, 3, 4, 6]);
}

#[tokio::test(start_paused = true)]
async fn a_relay_with_an_old_empty_or_damaged_disk_is_current_before_it_responds() {
    let (mut cluster, old_envelopes) = Cluster::start_with_envelopes(20).await;
    let old_disk = cluster.relays[&2].disk.copy_disk();
    let new_envelopes = seal_envelopes(2, 20);
    for rank in 0..5 {
        cluster.put_fragments(&new_envelopes, 4 - rank, rank).await;
    }
    cluster.acknowledge_envelopes(&old_envelopes, &[0, 1, 2, 3, 4]).await;
    let damaged_disk = cluster.relays[&2].disk.copy_disk();
    damaged_disk.open_file("fragments.slots").unwrap().write_all_at(&[7; 20_000], 20_000).unwrap();
    sleep_seconds(11).await;
    for disk in [old_disk, damaged_disk, MemoryDisk::default()] {
        cluster.start_relay(2, disk).await;
        assert!(!wait_for_catch_up(&cluster, 2).await.is_zero());
        cluster.assert_holders(&old_envelopes, &[]);
        cluster.assert_holders(&new_envelopes, &[0, 1, 2, 3, 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn catch_up_is_bounded_when_peers_are_unreachable() {
    let (mut cluster, _) = Cluster::start_with_envelopes(1).await;
    cluster.set_filter(|_, _, _| false);
    let disk = cluster.stop_relay(0);
    cluster.start_relay(0, disk).await;
    assert_eq!(wait_for_catch_up(&cluster, 0).await.as_secs(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_wiped_relay_gives_no_final_response_before_its_loss_is_repaired() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    crate::repair_times::block_repairs(&cluster, true);
    cluster.start_relay(0, MemoryDisk::default()).await;
    sleep_seconds(5).await;
    // A store is dated by the first certified directory.
    cluster.toggle_activity(9).await;
    sleep_seconds(5).await;
    for rank in [0, 1] {
        let store = open_store(&cluster.stop_relay(rank)).await;
        let replica = gullwing_relay::store::Store::replica(&store);
        replica.initialize_intact_epoch(EPOCH);
        replica.run_maintenance(GENESIS.parameters.calendar.get_put_cutoff(EPOCH)).await.unwrap();
        assert_eq!(read_mailbox(&store, &envelopes[0].address).is_final, rank == 1);
    }
}

#[tokio::test(start_paused = true)]
async fn all_holders_can_retire_at_once_but_not_while_cut_off() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(40).await;
    cluster.acknowledge_envelopes(&envelopes[30..], &[0, 1, 2, 3, 4]).await;
    cluster.set_filter(|_, _, _| false);
    (0..5).for_each(|rank| cluster.relays[&rank].retirement.cancel());
    sleep_seconds(120).await;
    cluster.assert_holders(&envelopes[..30], &[0, 1, 2, 3, 4]);
    cluster.set_filter(|_, _, _| true);
    for rank in 0..5 {
        cluster.toggle_activity(rank).await;
    }
    for _ in 0..120 {
        sleep_seconds(1).await;
        cluster.relays.retain(|_, relay| !relay.task.is_finished());
    }
    assert_eq!(cluster.relays.keys().next(), Some(&5));
    assert!(envelopes[..30].iter().all(|envelope| cluster.count_indexes(envelope, &[]) == 5));
    assert!(cluster.relays.values().take(5).all(|relay| relay.store.get_statistics().tombstone_count == 10));
}

#[tokio::test(start_paused = true)]
async fn anti_entropy_traffic_follows_the_difference_and_not_the_store() {
    let (cluster, envelopes) = Cluster::start_with_envelopes(3000).await;
    cluster.put_fragments(&envelopes[..300], 2, 5).await;
    cluster.acknowledge_envelopes(&envelopes[2500..], &[0, 1, 2, 3, 4]).await;
    sleep_seconds(180).await;
    let measure_interval = async || {
        let byte_count = cluster.read_counter("anti_entropy_sent_bytes");
        sleep_seconds(60).await;
        cluster.read_counter("anti_entropy_sent_bytes") - byte_count
    };
    // One relay's inventory alone would take 25,000 bytes, and its tombstones 48,000.
    // The minimum skips a random exhaustive round.
    let converged_bytes = measure_interval().await.min(measure_interval().await);
    assert!(converged_bytes < 3000, "converged_bytes={converged_bytes}");
    // The listed range has a random number of other tombstones, whose bytes do not count.
    let neighbor_bytes = Arc::new(AtomicU64::new(0));
    let (recorded_bytes, new_tombstone) = (Arc::clone(&neighbor_bytes), envelopes[0].tombstone.clone());
    cluster.set_filter(move |_, _, message| {
        if let Message::Response { response: Response::Tombstones(tombstones), .. } = message
            && tombstones.contains(&new_tombstone)
        {
            let byte_count = (tombstones.len() - 1) * encode_value(&new_tombstone).len();
            recorded_bytes.fetch_add(byte_count as u64, Ordering::Relaxed);
        }
        true
    });
    cluster.acknowledge_envelopes(&envelopes[..1], &[0, 1, 2, 3, 5]).await;
    let total_bytes = measure_interval().await;
    // The exchange has 19,296 bytes without neighbors, and each has 192.
    assert!(total_bytes <= 19_296 + 12 * 192, "total_bytes={total_bytes}");
    let one_difference_bytes = total_bytes - neighbor_bytes.load(Ordering::Relaxed);
    assert!(one_difference_bytes < 20_000, "one_difference_bytes={one_difference_bytes}");
    cluster.assert_holders(&envelopes[..1], &[]);
}

#[tokio::test(start_paused = true)]
#[ignore = "a measurement: see docs/replication.md"]
async fn measure_repair_of_a_fleet_sized_group() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(12_000).await;
    let names = ["repair_sent_bytes", "anti_entropy_sent_bytes", "replication_sent_packets", "repaired_fragments"];
    for rank in 0..5 {
        sleep_seconds(127).await;
        let (start, initial_values) = (Instant::now(), names.map(|name| cluster.read_counter(name)));
        cluster.stop_relay(rank);
        for second in 1.. {
            sleep_seconds(1).await;
            if second == 90 {
                cluster.toggle_activity(rank).await;
            }
            if envelopes.iter().all(|envelope| cluster.count_indexes(envelope, &[]) == 5) {
                break;
            }
        }
        print!("repair_time={:?}", start.elapsed());
        if start.elapsed().as_secs() < 90 {
            tokio::time::sleep_until(start + Duration::from_secs(90)).await;
            cluster.toggle_activity(rank).await;
        }
        sleep_seconds(60).await;
        names
            .iter()
            .zip(initial_values)
            .for_each(|(name, initial)| print!(" {name}={}", cluster.read_counter(name) - initial));
        println!();
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_does_not_repeat_its_rounds_while_it_waits_for_a_silent_holder() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(2).await;
    sleep_seconds(120).await;
    let initial_count = cluster.read_counter("replication_rounds");
    cluster.stop_relay(0);
    let start = Instant::now();
    while cluster.count_indexes(&envelopes[0], &[]) < 5 {
        assert!(start.elapsed().as_secs() < 120);
        sleep_seconds(1).await;
    }
    let round_count = cluster.read_counter("replication_rounds") - initial_count;
    assert!(round_count <= 3 * cluster.relays.len() as u64, "round_count={round_count}");
}

#[tokio::test(start_paused = true)]
async fn slow_relays_send_no_more_packets_than_fast_ones() {
    let mut packet_counts = Vec::new();
    for queueing_delay_ms in [0, 800] {
        let (cluster, _envelopes) = Cluster::start_with_envelopes(2).await;
        cluster.set_queueing_delay(Duration::from_millis(queueing_delay_ms));
        sleep_seconds(300).await;
        let initial_count = cluster.read_counter("replication_sent_packets");
        sleep_seconds(600).await;
        packet_counts.push(cluster.read_counter("replication_sent_packets") - initial_count);
    }
    assert!(packet_counts[1] < packet_counts[0] * 5 / 4, "packet_counts={packet_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_mailbox_over_its_share_does_not_stop_the_repair_of_another() {
    let (mut cluster, large_mailbox) = Cluster::start_with_envelopes(1500).await;
    let envelopes = seal_envelopes(2, 12);
    cluster.put_envelopes(&envelopes).await;
    drop_term_requests_above_rank(&cluster, 5);
    cluster.start_limited_relay(5, MemoryDisk::default(), 1000 * 1344).await;
    cluster.put_fragments(&large_mailbox[..750], 0, 5).await;
    cluster.remove_relay(0).await;
    cluster.assert_holders(&envelopes, &[1, 2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn an_issuer_over_its_share_does_not_stop_the_repair_of_another() {
    let (mut cluster, large_mailbox) = Cluster::start_with_envelopes(1500).await;
    let (signer, mut rng) = (load_signer(EPOCH - 1), StdRng::seed_from_u64(0));
    cluster
        .publish_directory(|next| {
            let keys = vec![signer.public_key().clone()];
            next.issuers.push(IssuerEntry { index: IssuerIndex(1), keys, ..next.issuers[0].clone() })
        })
        .await;
    let envelopes = Vec::from_iter((2..14).map(|number| Envelope::seal(number, signer.mint_token(&mut rng), &mut rng)));
    cluster.put_envelopes(&envelopes).await;
    drop_term_requests_above_rank(&cluster, 5);
    cluster.start_limited_relay(5, MemoryDisk::default(), 1000 * 1344).await;
    cluster.put_fragments(&large_mailbox[..750], 0, 5).await;
    cluster.remove_relay(0).await;
    let other_mailbox_put = cluster.relays[&5].store.put_fragment(&seal_envelopes(14, 1)[0].fragments[0]);
    assert!(matches!(other_mailbox_put, Err(gullwing_relay::store::StoreError::ShareUsed)));
    cluster.assert_holders(&envelopes, &[1, 2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn more_irreparable_tokens_than_a_scan_holds_do_not_stop_the_repair_of_others() {
    let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 40));
    cluster.truncate_ranking(4).await;
    // Every member has an index of these tokens, so none can rebuild the fifth.
    for (rank, mut fragment) in seal_envelopes(2, 1).remove(0).fragments.into_iter().take(4).enumerate() {
        let store = &cluster.relays[&rank].store;
        for number in 0..22_000_u32 {
            fragment.manifest.public.token.one_time_key[..4].copy_from_slice(&number.to_le_bytes());
            store.put_fragment(&fragment).unwrap();
        }
        store.commit().await.unwrap();
    }
    for rank in 0..3 {
        cluster.put_fragments(&envelopes, rank, rank).await;
    }
    sleep_seconds(120).await;
    cluster.assert_holders(&envelopes, &[0, 1, 2, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_barred_holder_does_not_stop_a_repair_by_the_others() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let (key, operator) = (envelopes[0].get_key(), GENESIS.directory.relays[get_ranked_relay(0).0 as usize].operator);
    for relay in (1..5).map(|rank| &cluster.relays[&rank]) {
        let grant = gullwing_relay::store::Grant::new(key.prefix, &operator, 1);
        relay.store.replica().set_grants(GROUP, key, &[grant]).unwrap();
    }
    cluster.remove_relay(4).await;
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5);
}

#[tokio::test(start_paused = true)]
async fn a_complete_envelope_does_not_hide_the_missing_indexes_of_another_of_its_token() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let second = [envelopes[0].reuse_token(1)];
    for index in 0..5 {
        cluster.put_fragments(&second, index, 5 + index).await;
    }
    sleep_seconds(120).await;
    for rank in [5, 6] {
        cluster.stop_relay(rank);
        cluster.toggle_activity(rank).await;
    }
    sleep_seconds(90).await;
    let stored = cluster.relays.values().flat_map(|relay| relay.store.read_fragments(&second[0].id).unwrap());
    let stored = Vec::from_iter(stored);
    assert!(envelopes[0].fragments.iter().chain(&second[0].fragments).all(|fragment| stored.contains(fragment)));
}

#[tokio::test(start_paused = true)]
async fn a_late_put_during_a_repair_does_not_bar_the_new_holder_from_helping() {
    let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
    for index in 0..3 {
        cluster.put_fragments(&envelopes, index, index).await;
    }
    let (store, fragments) = (cluster.relays[&3].store.clone(), envelopes[0].fragments.clone());
    let mut is_put_pending = true;
    cluster.set_filter(move |sender, _, message| {
        if let Message::Request { request: Request::GetTerm(term), .. } = message
            && sender == 3
            && std::mem::take(&mut is_put_pending)
        {
            store.put_fragment(&fragments[if term.missing_index == 3 { 4 } else { 3 }]).ok();
        }
        true
    });
    sleep_seconds(300).await;
    for rank in cluster.find_holders(&envelopes[0]).into_keys().filter(|rank| ![0, 1, 3].contains(rank)) {
        cluster.stop_relay(rank);
        cluster.toggle_activity(rank).await;
    }
    sleep_seconds(90).await;
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_restarts_during_a_repair_refuses_a_late_put_of_another_index() {
    let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
    for index in 0..3 {
        cluster.put_fragments(&envelopes, index, index).await;
    }
    let (sender, mut requested_indexes) = tokio::sync::mpsc::unbounded_channel();
    cluster.set_filter(move |rank, _, message| {
        if let (3, Message::Request { request: Request::GetTerm(term), .. }) = (rank, message) {
            sender.send(usize::from(term.missing_index)).ok();
        }
        true
    });
    let index = requested_indexes.recv().await.unwrap();
    let disk = cluster.stop_relay(3);
    cluster.start_relay(3, disk).await;
    let (relay, other_index) = (&cluster.relays[&3], if index == 3 { 4 } else { 3 });
    assert!(relay.store.put_fragment(&envelopes[0].fragments[other_index]).is_err());
    relay.store.put_fragment(&envelopes[0].fragments[index]).unwrap();

    relay.store.replica().run_maintenance(GENESIS.parameters.calendar.get_put_cutoff(EPOCH)).await.unwrap();
    assert!(!relay.disk.list_files().unwrap().iter().any(|name| name.starts_with("reservations")));
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "no repair without validators")]
async fn repairs_without_validators_after_half_of_the_members_leave_together() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    [0, 3, 7, 8, 9].into_iter().for_each(|rank| drop(cluster.stop_relay(rank)));
    sleep_seconds(600).await;
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5, "no repair without validators");
}

#[tokio::test(start_paused = true)]
async fn repairs_after_the_terms_of_an_earlier_repair_were_lost_for_minutes() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    cluster.set_filter(|_, _, message| !matches!(message, Message::Response { response: Response::Term(_), .. }));
    cluster.stop_relay(0);
    sleep_seconds(600).await;
    cluster.set_filter(|_, _, _| true);
    cluster.stop_relay(1);
    sleep_seconds(300).await;
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5, "failed repairs have bound every candidate to one index");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "outages have bound every candidate to one index")]
async fn repairs_after_five_successive_holders_of_one_index_have_returned() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let mut disks = Vec::new();
    for rank in [0, 5, 6, 7, 8] {
        disks.push((rank, cluster.stop_relay(rank)));
        sleep_seconds(300).await;
        assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5, "rank={rank}");
    }
    for (rank, disk) in disks {
        cluster.start_relay(rank, disk).await;
    }
    cluster.stop_relay(1);
    sleep_seconds(300).await;
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5, "outages have bound every candidate to one index");
}

#[tokio::test(start_paused = true)]
async fn a_member_beyond_the_list_repairs_after_five_successive_holders_have_been_listed_again() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let mut disks = Vec::new();
    for rank in [0, 5, 6, 7, 8] {
        disks.push((rank, cluster.remove_relay(rank).await));
    }
    for (rank, disk) in disks {
        cluster.start_relay(rank, disk).await;
        cluster.toggle_activity(rank).await;
    }
    sleep_seconds(120).await;
    cluster.stop_relay(1);
    sleep_seconds(120).await;
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5);
}

#[tokio::test(start_paused = true)]
async fn a_retiring_relay_whose_clock_jumps_past_the_expiry_keeps_its_fragments() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    cluster.set_filter(|_, _, _| false);
    cluster.relays[&0].retirement.cancel();
    cluster.toggle_activity(0).await;
    sleep_seconds(30).await;
    cluster.advance_calendar(GENESIS.parameters.calendar.epoch_duration() * 9);
    sleep_seconds(600).await;
    cluster.assert_holders(&envelopes, &[0, 1, 2, 3, 4]);
}
