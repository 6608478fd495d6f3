use gullwing_protocol::directory::RelayIndex;
use gullwing_relay::store::{PutOutcome, Store as _, TombstoneSource};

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
    for (&rank, relay) in &cluster.relays {
        assert_eq!(relay.store.get_statistics().receipt_count, if rank < 5 { 4 } else { 0 }, "rank={rank}");
    }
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

#[tokio::test(start_paused = true)]
async fn the_second_envelope_of_a_token_survives_the_first_tombstone_and_is_repaired() {
    let (mut cluster, envelopes) = Cluster::start_with_envelopes(1).await;
    let second = [envelopes[0].reuse_token(1)];
    assert_eq!(second[0].address, envelopes[0].address);
    for index in 0..5 {
        cluster.put_fragments(&second, index, 5 + index).await;
    }
    cluster.acknowledge_envelopes(&envelopes, &[0, 1, 2, 3, 4]).await;
    sleep_seconds(300).await;
    cluster.assert_holders(&second, &[5, 6, 7, 8, 9]);
    cluster.remove_relay(9).await;
    cluster.assert_holders(&second, &[0, 5, 6, 7, 8]);
    cluster.acknowledge_envelopes(&second, &[5]).await;
    sleep_seconds(120).await;
    cluster.assert_holders(&second, &[]);
}

#[tokio::test]
async fn no_tombstone_erases_or_blocks_another_envelope_of_its_token_and_mailbox() {
    let first = seal_envelopes(1, 1).remove(0);
    let second = first.reuse_token(1);
    let tombstones = [first.tombstone.clone(), first.sign_version_1_tombstone(1)];
    let sources = [TombstoneSource::Owner(first.address), TombstoneSource::Peer(RelayIndex(1))];
    for (tombstone, source, is_put_first) in itertools::iproduct!(tombstones, sources, [false, true]) {
        let (disk, store) = create_store(&std::slice::from_ref(&second)[..is_put_first.into()]).await;
        assert_eq!(store.add_tombstone(EPOCH, GROUP.group, &tombstone, source).unwrap(), None);
        if !is_put_first {
            assert_eq!(store.put_fragment(&second.fragments[0]).unwrap(), PutOutcome::Stored);
        }
        store.commit().await.unwrap();
        assert_eq!(open_store(&disk).await.read_fragments(&second.id).unwrap(), second.fragments[..1]);
    }
}

#[tokio::test]
async fn a_restart_keeps_a_repaired_fragment_whose_token_has_an_earlier_deletion() {
    for has_checkpoint in [false, true] {
        let envelopes = seal_envelopes(1, 1);
        let (second, (disk, store)) = (envelopes[0].reuse_token(1), create_store(&envelopes).await);
        envelopes[0].acknowledge_at(&store).unwrap();
        if has_checkpoint {
            store.flush_receipts(&get_issuer_key_id()).await.unwrap();
        }
        store.replica().put_repaired_fragment(&second.fragments[0]).unwrap();
        store.commit().await.unwrap();
        assert_eq!(open_store(&disk).await.read_fragments(&second.id).unwrap(), second.fragments[..1]);
    }
}

#[tokio::test]
async fn only_the_recipient_gets_the_manifest_that_a_peers_tombstone_erased() {
    let envelopes = seal_envelopes(1, 1);
    let (envelope, (_, store)) = (&envelopes[0], create_store(&envelopes).await);
    let add_tombstone = |source| store.add_tombstone(EPOCH, GROUP.group, &envelope.tombstone, source).unwrap();
    add_tombstone(TombstoneSource::Peer(RelayIndex(1)));
    assert_eq!(add_tombstone(TombstoneSource::Owner(seal_envelopes(2, 1)[0].address)), None);
    let receipt = envelope.build_receipt();
    assert_eq!(add_tombstone(TombstoneSource::Owner(envelope.address)).as_ref(), Some(&receipt.manifest));
    assert!(store.add_receipt(&receipt).unwrap());
}

#[tokio::test(start_paused = true)]
async fn a_version_1_tombstone_erases_only_an_unrecoverable_envelope_of_its_mailbox() {
    for (holder_count, signer_number, silent_count, is_erased) in
        [(2, 1, 0, true), (3, 1, 0, false), (2, 2, 0, false), (2, 1, 1, false)]
    {
        let (mut cluster, envelopes) = (Cluster::start().await, seal_envelopes(1, 1));
        for index in 0..holder_count {
            cluster.put_fragments(&envelopes, index, index).await;
        }
        for rank in (9..).take(silent_count) {
            cluster.remove_relay(rank).await;
        }
        let tombstone = envelopes[0].sign_version_1_tombstone(signer_number);
        for (rank, peer) in itertools::iproduct!(3..6, [1, 2]) {
            let source = TombstoneSource::Peer(RelayIndex(peer));
            cluster.relays[&rank].store.add_tombstone(EPOCH, GROUP.group, &tombstone, source).unwrap();
        }
        sleep_seconds(120).await;
        let case = format!("holder_count={holder_count} signer_number={signer_number} silent_count={silent_count}");
        assert_eq!(!contains_part_of(&cluster.relays[&0].disk, &envelopes[0].address.0), is_erased, "{case}");
    }
}
