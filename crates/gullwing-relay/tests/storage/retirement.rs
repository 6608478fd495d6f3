//! Hand-overs during outages and disk faults.

use gullwing_protocol::directory::OnionKey;
use gullwing_relay::replication::wire::{Message, Request};
use gullwing_relay::store::{GroupId, list_stored_tokens};
use gullwing_runtime::memory_disk::MemoryDisk;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};

use crate::cluster::*;
use crate::fixture::*;

async fn start_retirement(cluster: &mut Cluster, rank: usize) {
    cluster.relays[&rank].retirement.cancel();
    cluster.toggle_activity(rank).await;
}

/// Runs for `duration_s`, and returns the disks of the relays that have exited meanwhile.
async fn collect_retired_disks(cluster: &mut Cluster, duration_s: u64) -> Vec<MemoryDisk> {
    sleep_seconds(duration_s).await;
    let finished_relays = cluster.relays.iter().filter(|(_, relay)| relay.task.is_finished());
    let ranks: Vec<_> = finished_relays.map(|(&rank, _)| rank).collect();
    ranks.into_iter().map(|rank| cluster.stop_relay(rank)).collect()
}

#[tokio::test(start_paused = true)]
async fn a_retired_relay_has_erased_its_fragments() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(3).await;
    start_retirement(&mut cluster, 0).await;
    let disk = collect_retired_disks(&mut cluster, 120).await.remove(0);
    assert!(!contains_part_of(&disk, &envelopes[0].address.0));
    cluster.assert_holders(&envelopes, &[1, 2, 3, 4, 5]);
}

#[tokio::test(start_paused = true)]
async fn a_fragment_whose_commit_fails_is_not_handed_over() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    cluster.relays[&5].disk.fail_next_syncs(usize::MAX);
    start_retirement(&mut cluster, 0).await;
    assert_eq!(collect_retired_disks(&mut cluster, 120).await.len(), 1);
    let tokens: Vec<_> = (1..10).flat_map(|rank| list_stored_tokens(&cluster.stop_relay(rank)).unwrap()).collect();
    assert!(tokens.contains(&(envelopes[0].id, 0)));
}

#[tokio::test(start_paused = true)]
async fn an_incomplete_seal_does_not_delay_a_retirement_if_the_silent_members_cannot_complete_it() {
    let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
    cluster.put_fragments(&envelopes, 0, 0).await;
    cluster.remove_relay(1).await;
    start_retirement(&mut cluster, 0).await;
    assert_eq!(collect_retired_disks(&mut cluster, 120).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn no_index_is_lost_when_holders_retire_during_an_outage_of_the_others() {
    let envelopes = seal_envelopes(1, 2);
    for seed in 0..24 {
        let (mut cluster, mut rng) = (Cluster::start_with_seed(seed).await, StdRng::seed_from_u64(seed));
        sleep_seconds(1).await;
        cluster.put_envelopes(&envelopes).await;
        sleep_seconds(rng.random_range(0..20)).await;
        let mut ranks = [0, 1, 2, 3, 4];
        ranks.shuffle(&mut rng);
        let (retiring_ranks, stopped_ranks) = ranks.split_at(rng.random_range(1..=3));
        let disks: Vec<_> = stopped_ranks.iter().map(|&rank| (rank, cluster.stop_relay(rank))).collect();
        for &rank in stopped_ranks {
            cluster.toggle_activity(rank).await;
        }
        for &rank in retiring_ranks {
            start_retirement(&mut cluster, rank).await;
            sleep_seconds(rng.random_range(0..30)).await;
        }
        sleep_seconds(rng.random_range(0..600)).await;
        // The first stopped holder never returns.
        for (rank, disk) in disks.into_iter().skip(1) {
            cluster.start_relay(rank, disk).await;
            cluster.toggle_activity(rank).await;
        }
        assert_eq!(collect_retired_disks(&mut cluster, 300).await.len(), retiring_ranks.len(), "seed={seed}");
        assert!(envelopes.iter().all(|envelope| cluster.count_indexes(envelope, &[]) == 5), "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn repairs_when_holders_return_that_the_directory_still_lists_as_inactive() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    // These keep the members' fragment counts from changing by much.
    let other_envelopes = seal_envelopes(2, 10);
    for index in 0..5 {
        cluster.put_fragments(&other_envelopes, index, index + 3).await;
    }
    let disks = [0, 1, 2].map(|rank| (rank, cluster.stop_relay(rank)));
    for rank in 0..3 {
        cluster.toggle_activity(rank).await;
    }
    sleep_seconds(300).await;
    for (rank, disk) in disks {
        cluster.start_relay(rank, disk).await;
    }
    sleep_seconds(90).await;
    assert_eq!(cluster.count_indexes(&envelopes[0], &[0, 1, 2]), 5);
}

#[tokio::test(start_paused = true)]
async fn holders_that_retire_together_hand_over_to_three_spare_relays() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    cluster.truncate_ranking(8).await;
    for rank in 0..5 {
        start_retirement(&mut cluster, rank).await;
    }
    assert_eq!(collect_retired_disks(&mut cluster, 90).await.len(), 3);
    assert_eq!(cluster.count_indexes(&envelopes[0], &[0, 1, 2, 3, 4]), 3);
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5);
}

#[tokio::test(start_paused = true)]
async fn a_periodic_round_does_not_delay_a_finished_hand_over() {
    let envelopes = seal_envelopes(1, 1);
    for seed in 0..40 {
        let mut cluster = Cluster::start_with_seed(seed).await;
        sleep_seconds(1).await;
        cluster.put_envelopes(&envelopes).await;
        sleep_seconds(61).await;
        cluster.truncate_ranking(8).await;
        for rank in 0..5 {
            start_retirement(&mut cluster, rank).await;
        }
        let exit_count = collect_retired_disks(&mut cluster, 90).await.len();
        assert_eq!(cluster.count_indexes(&envelopes[0], &[0, 1, 2, 3, 4]), 3, "seed={seed}");
        assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5, "seed={seed}");
        assert_eq!(exit_count, 3, "a relay that has handed over is still running, seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_has_lost_its_directory_keeps_its_fragments_until_it_has_a_current_one() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    for rank in 5..10 {
        cluster.remove_relay(rank).await;
    }
    cluster.remove_relay(0).await;
    cluster.assert_holders(&envelopes, &[1, 2, 3, 4, 10]);
    // In the genesis directory, rank 10 is no member and the others seem to hold everything.
    for rank in [0, 5, 6, 7, 8, 9] {
        cluster.start_relay(rank, MemoryDisk::default()).await;
    }
    let disk = cluster.stop_relay(10);
    let update_directory = cluster.start_outdated_relay(10, disk).await;
    cluster.relays[&10].retirement.cancel();
    assert_eq!(collect_retired_disks(&mut cluster, 300).await.len(), 0);
    cluster.toggle_activity(10).await;
    update_directory();
    assert_eq!(collect_retired_disks(&mut cluster, 120).await.len(), 1);
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_is_restored_after_its_hand_over_erases_its_fragments() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let backup = cluster.relays[&0].disk.copy_disk();
    start_retirement(&mut cluster, 0).await;
    assert_eq!(collect_retired_disks(&mut cluster, 120).await.len(), 1);
    let position = get_ranked_relay(0).0 as usize;
    cluster.publish_directory(|next| next.relays[position].node.onion_key = OnionKey::WITHDRAWN).await;
    cluster.start_relay(0, backup).await;
    sleep_seconds(120).await;
    assert!(!contains_part_of(&cluster.stop_relay(0), &envelopes[0].address.0));
}

#[tokio::test(start_paused = true)]
async fn a_retirement_waits_for_a_holder_whose_fragment_is_unreadable() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    cluster.relays[&1].disk.set_reads_failing(true);
    assert_eq!(cluster.relays[&1].store.read_fragments(&envelopes[0].id).unwrap(), []);
    for rank in [2, 3] {
        cluster.stop_relay(rank);
        cluster.start_relay(rank, MemoryDisk::default()).await;
    }
    start_retirement(&mut cluster, 0).await;
    assert!(collect_retired_disks(&mut cluster, 120).await.is_empty());
    cluster.relays[&1].disk.set_reads_failing(false);
    assert_eq!(collect_retired_disks(&mut cluster, 600).await.len(), 1);
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5);
}

#[tokio::test(start_paused = true)]
async fn a_retiring_relay_waits_for_its_own_unreadable_fragment() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    cluster.relays[&0].disk.set_reads_failing(true);
    assert_eq!(cluster.relays[&0].store.read_fragments(&envelopes[0].id).unwrap(), []);
    for rank in [2, 3] {
        cluster.stop_relay(rank);
        cluster.start_relay(rank, MemoryDisk::default()).await;
    }
    start_retirement(&mut cluster, 0).await;
    assert!(collect_retired_disks(&mut cluster, 120).await.is_empty());
    cluster.relays[&0].disk.set_reads_failing(false);
    assert_eq!(collect_retired_disks(&mut cluster, 600).await.len(), 1);
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5);
}

#[tokio::test(start_paused = true)]
async fn a_retiring_relay_hands_over_the_second_fragment_of_a_token() {
    let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
    cluster.set_filter(|_, _, message| !matches!(message, Message::Request { request: Request::GetTerm(_), .. }));
    for (index, rank) in [(0, 0), (1, 1), (2, 2), (3, 3), (0, 4), (4, 0)] {
        cluster.put_fragments(&envelopes, index, rank).await;
    }
    start_retirement(&mut cluster, 0).await;
    assert!(collect_retired_disks(&mut cluster, 120).await.is_empty());
    cluster.set_filter(|_, _, _| true);
    assert_eq!(collect_retired_disks(&mut cluster, 300).await.len(), 1);
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5);
}

/// Gives rank 0 a fragment of an older epoch, whose hand-over waits until the returned group expires.
async fn block_hand_over(cluster: &Cluster) -> GroupId {
    let mut fragment = seal_envelopes(2, 1).remove(0).fragments.remove(0);
    fragment.manifest.public.epoch = EPOCH - 3;
    cluster.relays[&0].store.replica().put_repaired_fragment(&fragment).unwrap();
    cluster.relays[&0].store.commit().await.unwrap();
    (&fragment.manifest.public).into()
}

#[tokio::test(start_paused = true)]
async fn a_retiring_relay_keeps_a_fragment_that_becomes_readable_after_the_round_of_its_group() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let other_group = block_hand_over(&cluster).await;
    cluster.relays[&0].disk.set_reads_failing(true);
    assert_eq!(cluster.relays[&0].store.read_fragments(&envelopes[0].id).unwrap(), []);
    // The group stays in the hand-over through an envelope that needs no read.
    let other_envelopes = seal_envelopes(3, 1);
    for (index, rank) in [(0, 0), (0, 5), (1, 6), (2, 7), (3, 8), (4, 9)] {
        cluster.put_fragments(&other_envelopes, index, rank).await;
    }
    cluster.set_filter(|_, _, message| !matches!(message, Message::Request { request: Request::GetTerm(_), .. }));
    start_retirement(&mut cluster, 0).await;
    assert!(collect_retired_disks(&mut cluster, 100).await.is_empty());
    cluster.set_filter(|_, _, _| false);
    cluster.relays[&0].disk.set_reads_failing(false);
    sleep_seconds(60).await;
    expire_group(&mut cluster, other_group).await;
    assert_eq!(cluster.relays[&0].store.read_fragments(&envelopes[0].id).unwrap(), envelopes[0].fragments[..1]);
}

async fn expire_group(cluster: &mut Cluster, group: GroupId) {
    let expiry = GENESIS.parameters.calendar.get_expiry(group.epoch);
    cluster.advance_calendar(expiry.saturating_duration_since(GENESIS.directory.timestamp));
    cluster.publish_directory(|_| {}).await;
    sleep_seconds(120).await;
}

#[tokio::test(start_paused = true)]
async fn a_retiring_relay_keeps_a_fragment_whose_new_holder_left_while_another_group_waited() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let other_group = block_hand_over(&cluster).await;
    start_retirement(&mut cluster, 0).await;
    assert!(collect_retired_disks(&mut cluster, 120).await.is_empty());
    cluster.set_filter(|_, _, message| !matches!(message, Message::Request { request: Request::GetTerm(_), .. }));
    cluster.remove_relay(5).await;
    expire_group(&mut cluster, other_group).await;
    assert_eq!(cluster.relays[&0].store.read_fragments(&envelopes[0].id).unwrap(), envelopes[0].fragments[..1]);
}

#[tokio::test(start_paused = true)]
async fn a_restart_does_not_renew_the_wait_for_unreadable_slots_indefinitely() {
    let (mut cluster, _envelopes) = Cluster::start_with_envelopes(1).await;
    let (disk, parameters) = (cluster.remove_relay(0).await, &GENESIS.parameters);
    let epoch_count = parameters.token_lifetime_epochs + parameters.calendar.retention_epochs + 3;
    cluster.advance_calendar(parameters.calendar.epoch_duration() * epoch_count);
    cluster.publish_directory(|_| {}).await;
    disk.set_reads_failing(true);
    cluster.start_relay(0, disk).await;
    cluster.relays[&0].retirement.cancel();
    assert_eq!(collect_retired_disks(&mut cluster, 180).await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn hands_over_although_two_other_holders_withhold_their_terms() {
    use gullwing_relay::replication::wire::{Message, Response};

    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    cluster.set_filter(|sender, _, message| {
        if let (3 | 4, Message::Response { response: response @ Response::Term(_), .. }) = (sender, message) {
            *response = Response::Refused;
        }
        true
    });
    let relay = cluster.relays.remove(&0).unwrap();
    relay.retirement.cancel();
    cluster.toggle_activity(0).await;
    sleep_seconds(90).await;
    assert!(relay.task.is_finished());
    assert_eq!(cluster.count_indexes(&envelopes[0], &[]), 5);
}

#[tokio::test(start_paused = true)]
async fn hands_over_a_new_fragment_whose_other_puts_are_still_on_their_way() {
    for delay_s in [1, 4, 8] {
        let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
        sleep_seconds(5).await;
        cluster.put_fragments(&envelopes, 0, 0).await;
        start_retirement(&mut cluster, 0).await;
        sleep_seconds(delay_s).await;
        for rank in 1..5 {
            cluster.put_fragments(&envelopes, rank, rank).await;
        }
        assert_eq!(cluster.relays[&0].store.get_statistics().fragment_count, 1, "delay_s={delay_s}");
        assert_eq!(collect_retired_disks(&mut cluster, 120).await.len(), 1, "delay_s={delay_s}");
        cluster.assert_holders(&envelopes, &[1, 2, 3, 4, 5]);
    }
}
