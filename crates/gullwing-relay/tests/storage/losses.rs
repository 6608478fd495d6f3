//! New and rolled-back stores, read errors and damaged slots, each of which counts like a departure until it is repaired.

use gullwing_relay::replication::wire::{Header, Message, Response};
use gullwing_relay::store::Store as _;
use gullwing_runtime::disk::Disk as _;
use gullwing_runtime::memory_disk::MemoryDisk;
use itertools::iproduct;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};

use crate::cluster::*;
use crate::fixture::*;
use crate::repair_times::{block_repairs, count_confirmations, unlist_together};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Loss {
    NewStore,
    Rollback,
    ReadError,
    DamageWhileRunning,
    DamageWhileStopped,
}

const LOSSES: [Loss; 5] =
    [Loss::NewStore, Loss::Rollback, Loss::ReadError, Loss::DamageWhileRunning, Loss::DamageWhileStopped];

/// A group with one envelope on the first five ranks, and their backups from before its put.
struct QuietGroup {
    cluster: Cluster,
    envelope: Envelope,
    backups: Vec<MemoryDisk>,
}

impl QuietGroup {
    async fn start(seed: u64) -> Self {
        let (cluster, mut envelopes) = (Cluster::start_with_seed(seed).await, seal_envelopes(1, 1));
        sleep_seconds(5).await;
        let backups = (0..5).map(|rank| cluster.relays[&rank].disk.copy_disk()).collect();
        cluster.put_envelopes(&envelopes).await;
        sleep_seconds(100).await;
        Self { cluster, envelope: envelopes.remove(0), backups }
    }

    /// Makes `rank` lose its fragment, and lets the recipient fetch from it.
    async fn apply_loss(&mut self, rank: usize, loss: Loss) {
        let (cluster, shard) = (&mut self.cluster, &self.envelope.fragments[rank].data);
        let damage_slot = |disk: &MemoryDisk| {
            let offset = disk.read_files()["fragments.slots"].windows(shard.len()).position(|bytes| bytes == shard);
            disk.open_file("fragments.slots").unwrap().write_all_at(&[!shard[0]], offset.unwrap() as u64).unwrap();
        };
        match loss {
            Loss::NewStore => cluster.start_relay(rank, MemoryDisk::default()).await,
            Loss::Rollback => cluster.start_relay(rank, self.backups[rank].copy_disk()).await,
            Loss::ReadError => cluster.relays[&rank].disk.set_reads_failing(true),
            Loss::DamageWhileRunning => damage_slot(&cluster.relays[&rank].disk),
            Loss::DamageWhileStopped => {
                let disk = cluster.stop_relay(rank);
                damage_slot(&disk);
                cluster.start_relay(rank, disk).await;
            }
        }
        self.reports_loss(rank);
    }

    fn reports_loss(&self, rank: usize) -> bool {
        read_mailbox(&*self.cluster.relays[&rank].store, &self.envelope.address).has_unrepaired_loss
    }

    /// Publishes a directory each minute.
    async fn run_minutes(&mut self, minute_count: usize) {
        for _ in 0..minute_count {
            sleep_seconds(60).await;
            self.cluster.publish_directory(|_| {}).await;
        }
    }

    async fn restart_relays(&mut self) {
        let ranks = Vec::from_iter(self.cluster.relays.keys().copied());
        for (rank, disk) in Vec::from_iter(ranks.into_iter().map(|rank| (rank, self.cluster.stop_relay(rank)))) {
            self.cluster.start_relay(rank, disk).await;
        }
        sleep_seconds(5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_loss_is_reported_until_it_is_repaired_however_often_the_relays_restart() {
    for loss in LOSSES {
        let mut group = QuietGroup::start(0).await;
        block_repairs(&group.cluster, true);
        group.apply_loss(0, loss).await;
        for is_repaired in [false, true] {
            block_repairs(&group.cluster, !is_repaired);
            group.run_minutes(5).await;
            assert_eq!(group.reports_loss(0), !is_repaired, "loss={loss:?}");
            if loss != Loss::ReadError {
                group.restart_relays().await;
                assert_eq!(group.reports_loss(0), !is_repaired, "loss={loss:?}, after a restart");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn restarts_and_read_errors_that_have_ended_are_no_loss() {
    let mut group = QuietGroup::start(0).await;
    for rank in 0..5 {
        let disk = group.cluster.stop_relay(rank);
        group.cluster.start_relay(rank, disk).await;
        sleep_seconds(7).await;
        assert!(!group.reports_loss(rank), "rank={rank}");
    }
    group.restart_relays().await;
    for rank in 0..5 {
        assert!(!group.reports_loss(rank), "rank={rank}");
        group.apply_loss(rank, Loss::ReadError).await;
    }
    group.run_minutes(2).await;
    group.cluster.relays.values().for_each(|relay| relay.disk.set_reads_failing(false));
    group.run_minutes(1).await;
    assert!((0..5).all(|rank| !group.reports_loss(rank)));
}

#[tokio::test(start_paused = true)]
async fn no_mixture_of_losses_and_departures_of_all_holders_is_confirmed() {
    let uniform_cases = iproduct!(LOSSES, 1..=5).map(|(loss, loss_count)| vec![loss; loss_count]);
    let mut rng = StdRng::seed_from_u64(0);
    let mixed_cases =
        (0..20).map(|_| (0..rng.random_range(2..=5)).map(|_| *LOSSES.choose(&mut rng).unwrap()).collect());
    for (seed, losses) in (0..).zip(Vec::from_iter(uniform_cases.chain(mixed_cases))) {
        let (mut group, mut ranks) = (QuietGroup::start(seed).await, [0, 1, 2, 3, 4]);
        ranks.shuffle(&mut rng);
        let (lost_ranks, departed_ranks) = ranks.split_at(losses.len());
        for (&rank, &loss) in lost_ranks.iter().zip(&losses) {
            group.apply_loss(rank, loss).await;
        }
        let time = unlist_together(&mut group.cluster, departed_ranks).await;
        group.run_minutes(8).await;
        let case = format!("seed={seed}, losses={losses:?}");
        assert_eq!(count_confirmations(&group.cluster, time), 0, "{case}");
        assert!(lost_ranks.iter().all(|&rank| group.reports_loss(rank)), "{case}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_seal_does_not_prevent_the_confirmation_of_two_lost_disks() {
    let mut group = QuietGroup::start(0).await;
    let seals = seal_envelopes(2, 1);
    for rank in [2, 3] {
        group.cluster.put_fragments(&seals, rank, rank).await;
    }
    group.run_minutes(2).await;
    for rank in [0, 1] {
        group.apply_loss(rank, Loss::NewStore).await;
    }
    group.run_minutes(4).await;
    assert!(!group.reports_loss(0) && !group.reports_loss(1));
}

#[tokio::test(start_paused = true)]
async fn confirms_no_departure_beside_a_new_envelope_that_lacks_its_index() {
    let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
    sleep_seconds(5).await;
    block_repairs(&cluster, true);
    cluster.put_envelopes(&envelopes).await;
    cluster.stop_relay(0);
    cluster.toggle_activity(0).await;
    sleep_seconds(120).await;
    assert_eq!(count_confirmations(&cluster, cluster.get_directory().timestamp()), 0);
}

#[tokio::test(start_paused = true)]
async fn one_operator_cannot_make_a_relay_report_a_rollback() {
    let group = QuietGroup::start(0).await;
    let header = Header { receiver_store_version: u32::MAX, ..Header::default() };
    let packet = pack_messages(header, &[Message::Response { id: 0, response: Response::Refused }]).remove(0);
    for (sender, expected_loss) in [(8, false), (8, false), (9, true)] {
        group.cluster.inject_packet(sender, 0, packet.clone()).await;
        sleep_seconds(1).await;
        assert_eq!(group.reports_loss(0), expected_loss, "sender={sender}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_with_a_new_store_finishes_its_retirement_only_after_the_repair() {
    let mut group = QuietGroup::start(0).await;
    block_repairs(&group.cluster, true);
    group.apply_loss(0, Loss::NewStore).await;
    group.cluster.relays[&0].retirement.cancel();
    group.cluster.toggle_activity(0).await;
    for is_blocked in [true, false] {
        block_repairs(&group.cluster, is_blocked);
        group.run_minutes(5).await;
        assert_eq!(group.cluster.relays[&0].task.is_finished(), !is_blocked);
    }
}

#[tokio::test]
async fn a_store_of_an_earlier_release_without_metadata_has_no_loss() {
    for (is_earlier_release, has_failed_start) in [(false, false), (false, true), (true, false)] {
        let disk = MemoryDisk::default();
        disk.fail_next_syncs(has_failed_start.into());
        assert_eq!(open_limited_store(&disk, 1 << 30).await.is_err(), has_failed_start);
        if is_earlier_release {
            disk.open_file("fragments.slots").unwrap().write_all_at(&[0; 2 * 1344], 64).unwrap();
        }
        let page = read_mailbox(&open_store(&disk).await, &seal_envelopes(1, 1)[0].address);
        assert_eq!(page.has_unrepaired_loss, !is_earlier_release, "has_failed_start={has_failed_start}");
    }
}

#[tokio::test(start_paused = true)]
async fn detects_a_rollback_after_a_start_without_peers() {
    for isolation_s in [20, 200, 900] {
        let mut group = QuietGroup::start(0).await;
        block_repairs(&group.cluster, true);
        group.cluster.cut_links(0..2, 2..group.cluster.relays.len());
        for rank in [0, 1] {
            group.apply_loss(rank, Loss::Rollback).await;
        }
        sleep_seconds(isolation_s).await;
        group.cluster.cut_links(0..0, 0..0);
        group.run_minutes(3).await;
        assert!(group.reports_loss(0) && group.reports_loss(1), "isolation_s={isolation_s}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_last_holders_do_not_retire_beside_unconfirmed_losses() {
    let mut group = QuietGroup::start(0).await;
    for rank in 0..3 {
        group.apply_loss(rank, Loss::NewStore).await;
    }
    group.run_minutes(1).await;
    for rank in [3, 4] {
        group.cluster.relays[&rank].retirement.cancel();
        group.cluster.toggle_activity(rank).await;
    }
    group.run_minutes(10).await;
    assert_eq!(group.cluster.count_indexes(&group.envelope, &[]), 2);
    assert!((0..3).all(|rank| group.reports_loss(rank)));
}

#[tokio::test(start_paused = true)]
async fn confirms_a_loss_that_an_earlier_release_has_dated_by_the_next_epoch() {
    let mut group = QuietGroup::start(0).await;
    let disk = MemoryDisk::default();
    let store = open_store(&disk).await;
    let replica = gullwing_relay::store::Store::replica(&store);
    replica.initialize_intact_epoch(EPOCH + 1);
    replica.run_maintenance(group.cluster.get_directory().timestamp()).await.unwrap();
    drop(store);
    group.cluster.start_relay(0, disk).await;
    assert!(group.reports_loss(0));
    group.run_minutes(5).await;
    assert!(!group.reports_loss(0));
}

#[tokio::test(start_paused = true)]
async fn a_reported_read_error_outlasts_a_copy_of_the_disk_without_that_slot() {
    let mut group = QuietGroup::start(0).await;
    block_repairs(&group.cluster, true);
    let disk = group.cluster.relays[&0].disk.clone();
    let shard = &group.envelope.fragments[0].data;
    let offset = disk.read_files()["fragments.slots"].windows(shard.len()).position(|bytes| bytes == shard).unwrap();
    group.apply_loss(0, Loss::ReadError).await;
    group.run_minutes(1).await;
    assert!(group.reports_loss(0));
    disk.set_reads_failing(false);
    let disk = group.cluster.stop_relay(0);
    let slot_offset = 64 + (offset - 64) / 1344 * 1344;
    disk.open_file("fragments.slots").unwrap().write_all_at(&[0; 1344], slot_offset as u64).unwrap();
    group.cluster.start_relay(0, disk).await;
    assert!(group.reports_loss(0), "the loss has ended");
}

#[tokio::test(start_paused = true)]
async fn a_restart_of_its_holders_does_not_make_an_abandoned_seal_prevent_confirmations() {
    for is_restarted in [false, true] {
        let (mut cluster, seals) = (Cluster::start().await, seal_envelopes(2, 1));
        sleep_seconds(5).await;
        for rank in [2, 3] {
            cluster.put_fragments(&seals, rank, rank).await;
        }
        sleep_seconds(200).await;
        let disks = [2, 3].map(|rank| is_restarted.then(|| (rank, cluster.stop_relay(rank))));
        let time = unlist_together(&mut cluster, &[0, 1]).await;
        for (rank, disk) in disks.into_iter().flatten() {
            cluster.start_relay(rank, disk).await;
        }
        sleep_seconds(300).await;
        assert!(count_confirmations(&cluster, time) > 0 || is_restarted);
        let time = unlist_together(&mut cluster, &[4]).await;
        sleep_seconds(300).await;
        assert!(count_confirmations(&cluster, time) > 0, "is_restarted={is_restarted}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_seal_is_not_abandoned_after_its_sender_has_repeated_the_puts() {
    for is_restarted in [false, true] {
        let (mut cluster, seals) = (Cluster::start().await, seal_envelopes(2, 1));
        sleep_seconds(5).await;
        for rank in [3, 4] {
            cluster.put_fragments(&seals, rank, rank).await;
        }
        sleep_seconds(200).await;
        for rank in 0..5 {
            cluster.put_fragments(&seals, rank, rank).await;
        }
        let time = unlist_together(&mut cluster, &[0, 1, 2]).await;
        sleep_seconds(3).await;
        for rank in [3, 4].into_iter().filter(|_| is_restarted) {
            let disk = cluster.stop_relay(rank);
            cluster.start_relay(rank, disk).await;
        }
        sleep_seconds(300).await;
        assert_eq!(count_confirmations(&cluster, time), 0, "is_restarted={is_restarted}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "four losses of an earlier release are never confirmed")]
async fn confirms_four_losses_that_an_earlier_release_has_repaired_one_at_a_time() {
    let mut group = QuietGroup::start(0).await;
    for rank in 0..4 {
        let disk = MemoryDisk::default();
        let store = open_store(&disk).await;
        store.put_fragment(&group.envelope.fragments[rank]).unwrap();
        let replica = store.replica();
        replica.initialize_intact_epoch(EPOCH + 1);
        replica.advance_repair_time(GROUP, group.cluster.get_directory().timestamp());
        replica.run_maintenance(group.cluster.get_directory().timestamp()).await.unwrap();
        drop(store);
        group.cluster.start_relay(rank, disk).await;
    }
    group.run_minutes(10).await;
    assert!(!group.reports_loss(0), "four losses of an earlier release are never confirmed");
}
