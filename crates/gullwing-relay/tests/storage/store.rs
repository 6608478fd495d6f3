use std::time::Duration;

use gullwing_protocol::directory::{IssuerEntry, RelayIndex};
use gullwing_protocol::request::Refusal;
use gullwing_protocol::signature::Signature;
use gullwing_protocol::time::Epoch;
use gullwing_protocol::token::TokenId;
use gullwing_protocol::tombstone::{Tombstone, TombstoneTarget};
use gullwing_relay::store::{
    KeyRange, PutOutcome, Replica as _, Store as _, StoreError, TombstoneSource, list_stored_receipts,
    list_stored_tokens,
};
use gullwing_runtime::memory_disk::MemoryDisk;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::fixture::*;

fn get_refusal<T>(result: Result<T, StoreError>) -> Option<Refusal> {
    result.err().map(|error| error.to_refusal())
}

#[tokio::test]
async fn pages_one_mailbox_in_token_order_without_splitting_a_token() {
    let mut envelopes = seal_envelopes(1, 30);
    envelopes.extend(seal_envelopes(2, 5));
    let (_, store) = create_store(&envelopes).await;
    store.put_fragment(&envelopes[7].fragments[3]).unwrap();
    let mut expected: Vec<_> =
        envelopes[..30].iter().map(|envelope| (envelope.id, 0)).chain([(envelopes[7].id, 3)]).collect();
    expected.sort();
    for limit in [1, 2, 7, 31, 32] {
        let (mut start, mut actual) = (Some(TokenId([0; 32])), Vec::new());
        while let Some(token_id) = start {
            let page = store.read_page(EPOCH, &envelopes[0].address, &token_id, limit).unwrap();
            assert!((1..=limit.max(2)).contains(&page.fragments.len()));
            actual.extend(
                page.fragments.iter().map(|fragment| (fragment.manifest.public.token.compute_id(), fragment.index)),
            );
            start = page.next_start;
        }
        assert_eq!(actual, expected, "limit={limit}");
    }
}

#[tokio::test]
async fn commits_puts_deletions_and_receipts_with_one_sync() {
    let envelopes = seal_envelopes(1, 4);
    let (disk, store) = create_store(&envelopes[..2]).await;
    let sync_count = disk.count_syncs();
    envelopes[..2].iter().for_each(|envelope| assert!(envelope.acknowledge_at(&store).unwrap()));
    store.put_fragment(&envelopes[2].fragments[4]).unwrap();
    store.commit().await.unwrap();
    store.commit().await.unwrap();
    assert_eq!(disk.count_syncs(), sync_count + 1);
    assert_eq!(list_stored_tokens(&disk).unwrap(), [(envelopes[2].id, 4)]);
    assert_eq!(list_stored_receipts(&disk).unwrap().len(), 2);
}

#[tokio::test]
async fn erases_deleted_fragments_and_the_address_of_an_emptied_mailbox() {
    let envelopes = seal_envelopes(1, 2);
    let (disk, store) = create_store(&envelopes).await;
    for envelope in &envelopes {
        store.put_fragment(&envelope.fragments[1]).unwrap();
        store.commit().await.unwrap();
        assert!(contains_part_of(&disk, &envelope.address.0));
        assert!(envelope.fragments[..2].iter().all(|fragment| contains_part_of(&disk, &fragment.data)));
        envelope.acknowledge_at(&store).unwrap();
        store.commit().await.unwrap();
        assert!(!envelope.fragments.iter().any(|fragment| contains_part_of(&disk, &fragment.data)));
    }
    assert!(!contains_part_of(&disk, &envelopes[0].address.0));
}

#[tokio::test]
async fn erases_fragments_and_tombstones_at_expiry_and_keeps_receipts_until_removed() {
    let envelopes = seal_envelopes(1, 2);
    let (disk, store) = create_store(&envelopes).await;
    envelopes[0].acknowledge_at(&store).unwrap();
    assert_eq!(store.flush_receipts(&get_issuer_key_id()).await.unwrap(), 1);
    let secrets = [&envelopes[0].tombstone.signature.0[..], &envelopes[1].fragments[0].data, &envelopes[1].address.0];
    let expiry = GENESIS.parameters.calendar.get_expiry(EPOCH);
    for (now, is_retained) in [(expiry - Duration::from_millis(1), true), (expiry, false)] {
        store.run_maintenance(now).await.unwrap();
        assert_eq!(secrets.map(|secret| contains_part_of(&disk, secret)), [is_retained; 3]);
    }
    assert_eq!(store.read_receipts(&get_issuer_key_id(), 0..9).unwrap(), [(0, envelopes[0].build_receipt())]);
    store.remove_receipts(&get_issuer_key_id()).await.unwrap();
    assert_eq!(open_store(&disk).await.get_statistics().used_bytes, 0);
}

#[tokio::test]
async fn accepts_one_manifest_and_one_receipt_per_token_also_after_deletion_and_restart() {
    let envelopes = seal_envelopes(1, 1);
    let reuse = Envelope::seal(2, envelopes[0].token.clone(), &mut StdRng::seed_from_u64(0));
    let (disk, store) = create_store(&envelopes).await;
    assert_eq!(store.put_fragment(&envelopes[0].fragments[0]).unwrap(), PutOutcome::Duplicate);
    assert_eq!(get_refusal(store.put_fragment(&reuse.fragments[1])), Some(Refusal::TokenReused));
    assert_eq!(get_refusal(reuse.acknowledge_at(&store)), Some(Refusal::Unauthorized));
    assert!(envelopes[0].acknowledge_at(&store).unwrap());
    store.commit().await.unwrap();
    let store = open_store(&disk.copy_disk()).await;
    assert_eq!(store.put_fragment(&envelopes[0].fragments[2]).unwrap(), PutOutcome::AlreadyDeleted);
    assert_eq!(get_refusal(store.put_fragment(&reuse.fragments[0])), Some(Refusal::TokenReused));
    assert!(!envelopes[0].acknowledge_at(&store).unwrap());
}

#[tokio::test]
async fn keeps_an_epoch_closed_when_the_clock_steps_back() {
    let envelopes = seal_envelopes(1, 2);
    let (disk, store) = create_store(&envelopes[..1]).await;
    store.initialize_intact_epoch(Epoch(0));
    let cutoff = GENESIS.parameters.calendar.get_put_cutoff(EPOCH);
    store.run_maintenance(cutoff - Duration::from_millis(1)).await.unwrap();
    disk.fail_next_syncs(1);
    assert!(store.run_maintenance(cutoff).await.is_err());
    assert!(!read_mailbox(&store, &envelopes[0].address).is_final);
    store.run_maintenance(cutoff).await.unwrap();

    let store = open_store(&disk.copy_after_power_loss(&mut StdRng::seed_from_u64(0))).await;
    store.run_maintenance(GENESIS.directory.timestamp).await.unwrap();
    assert!(read_mailbox(&store, &envelopes[0].address).is_final);
    assert_eq!(get_refusal(store.put_fragment(&envelopes[1].fragments[0])), Some(Refusal::EpochClosed));
    assert_eq!(store.put_fragment(&envelopes[0].fragments[0]).unwrap(), PutOutcome::Duplicate);
    assert_eq!(store.put_repaired_fragment(&envelopes[1].fragments[0]).unwrap(), PutOutcome::Stored);
    assert_eq!(store.put_repaired_fragment(&envelopes[1].fragments[1]).unwrap(), PutOutcome::Duplicate);
}

#[tokio::test]
async fn accepts_puts_again_after_the_clock_was_a_year_ahead() {
    let (_, store) = create_store(&[]).await;
    store.run_maintenance(GENESIS.parameters.calendar.get_start(EPOCH + 365)).await.unwrap();
    store.run_maintenance(GENESIS.directory.timestamp).await.unwrap();
    assert_eq!(store.put_fragment(&seal_envelopes(1, 1)[0].fragments[0]).unwrap(), PutOutcome::Stored);
}

#[tokio::test]
async fn reserves_part_of_the_capacity_for_other_mailboxes_and_issuers() {
    let store = open_limited_store(&MemoryDisk::default(), 100 * 1344).await.unwrap();
    let count_accepted = |envelopes: &[Envelope]| {
        envelopes.iter().filter(|envelope| store.put_fragment(&envelope.fragments[0]).is_ok()).count()
    };
    let flood = seal_envelopes(0, 100);
    assert_eq!(count_accepted(&flood), 75);
    let others: Vec<_> = (1..40).flat_map(|mailbox_number| seal_envelopes(mailbox_number, 1)).collect();
    let issuer = GENESIS.directory.issuers[0].clone();
    store.set_issuers(&[IssuerEntry { keys: Vec::new(), ..issuer.clone() }, issuer.clone()]);
    assert_eq!(count_accepted(&others), 0);
    store.set_issuers(&[issuer]);
    assert_eq!(count_accepted(&others), 25);
    flood[..10].iter().for_each(|envelope| assert!(envelope.acknowledge_at(&store).unwrap()));
    assert_eq!(count_accepted(&others[25..]), 3);
}

#[tokio::test]
async fn serves_deletes_and_restarts_on_a_full_disk() {
    let envelopes = seal_envelopes(1, 80);
    let (disk, store) = create_store(&envelopes[..1]).await;
    disk.set_capacity(Some(0));
    let stored_count =
        envelopes.iter().take_while(|envelope| store.put_fragment(&envelope.fragments[0]).is_ok()).count();
    assert_eq!(get_refusal(store.put_fragment(&envelopes[79].fragments[0])), Some(Refusal::StorageFull));
    store.commit().await.unwrap();
    assert_eq!(read_mailbox(&store, &envelopes[0].address).fragments.len(), stored_count);
    envelopes[..stored_count].iter().for_each(|envelope| assert!(envelope.acknowledge_at(&store).unwrap()));
    store.commit().await.unwrap();
    assert!(!contains_part_of(&disk, &envelopes[0].address.0));
    assert!(store.flush_receipts(&get_issuer_key_id()).await.is_err());

    let store = open_store(&disk).await;
    disk.set_capacity(None);
    assert_eq!(store.flush_receipts(&get_issuer_key_id()).await.unwrap(), stored_count as u64);
}

#[tokio::test]
async fn forged_tombstones_delete_block_and_evict_nothing() {
    let envelopes = seal_envelopes(1, 3);
    let (_, store) = create_store(&envelopes[..1]).await;
    let add_tombstone = |tombstone: &Tombstone, peer| {
        store.add_tombstone(EPOCH, GROUP.group, tombstone, TombstoneSource::Peer(RelayIndex(peer)))
    };
    assert_eq!(get_refusal(add_tombstone(&envelopes[0].forge_tombstone(1), 9)), Some(Refusal::Unauthorized));
    envelopes[1..]
        .iter()
        .for_each(|envelope| assert_eq!(add_tombstone(&envelope.forge_tombstone(1), 9).unwrap(), None));
    let mut rng = StdRng::seed_from_u64(0);
    let mut forgeries =
        std::iter::repeat_with(|| Tombstone { target: TombstoneTarget(rng.random()), signature: Signature([0; 64]) })
            .take(100_000);
    assert_eq!(forgeries.find_map(|forgery| get_refusal(add_tombstone(&forgery, 9))), Some(Refusal::StorageFull));

    add_tombstone(&envelopes[2].tombstone, 1).unwrap();
    assert_eq!(store.list_tombstones(GROUP, KeyRange::ALL, 9).unwrap(), []);
    add_tombstone(&envelopes[2].tombstone, 2).unwrap();
    assert_eq!(store.list_tombstones(GROUP, KeyRange::ALL, 9).unwrap(), [envelopes[2].tombstone.clone()]);
    let outcomes: Vec<_> =
        envelopes.iter().map(|envelope| store.put_fragment(&envelope.fragments[0]).unwrap()).collect();
    assert_eq!(outcomes, [PutOutcome::Duplicate, PutOutcome::Stored, PutOutcome::AlreadyDeleted]);
}

#[tokio::test(start_paused = true)]
async fn a_commit_waits_for_at_most_two_syncs_however_many_callers_are_queued() {
    const SYNC_LATENCY: Duration = Duration::from_secs(1);
    let (envelopes, (disk, store)) = (seal_envelopes(1, 20), create_store(&[]).await);
    disk.set_sync_latency(SYNC_LATENCY);
    let commit_fragment = async |(index, envelope): (u32, &Envelope)| {
        tokio::time::sleep(SYNC_LATENCY * index * 3 / 10).await;
        store.put_fragment(&envelope.fragments[0]).unwrap();
        tokio::time::timeout(SYNC_LATENCY * 21 / 10, store.commit()).await.unwrap().unwrap();
        let recovered_disk = disk.copy_after_power_loss(&mut StdRng::seed_from_u64(index.into()));
        assert_eq!(open_store(&recovered_disk).await.read_fragments(&envelope.id).unwrap(), envelope.fragments[..1]);
    };
    futures::future::join_all((0..).zip(&envelopes).map(commit_fragment)).await;
}

#[tokio::test]
async fn accepts_at_most_two_indexes_of_a_token() {
    let (envelope, (_, store)) = (seal_envelopes(1, 1).remove(0), create_store(&[]).await);
    let refusals = [0, 1, 2, 1].map(|index| get_refusal(store.put_fragment(&envelope.fragments[index])));
    assert_eq!(refusals, [None, None, Some(Refusal::Invalid), None]);
}

#[tokio::test]
async fn accepts_a_receipt_only_for_a_stored_envelope_and_within_the_capacity() {
    let (store, envelopes) =
        (open_limited_store(&MemoryDisk::default(), 1 << 15).await.unwrap(), seal_envelopes(1, 100));
    for envelope in &envelopes {
        assert_eq!(get_refusal(store.add_receipt(&envelope.build_receipt())), Some(Refusal::UnknownManifest));
        store.put_fragment(&envelope.fragments[0]).unwrap();
        store.add_tombstone(EPOCH, GROUP.group, &envelope.tombstone, TombstoneSource::Owner(envelope.address)).unwrap();
    }
    store.commit().await.unwrap();
    let refusal = envelopes.iter().find_map(|envelope| get_refusal(store.add_receipt(&envelope.build_receipt())));
    assert_eq!(refusal, Some(Refusal::StorageFull));
    assert!(store.get_statistics().used_bytes <= 1 << 15);
}

#[tokio::test]
async fn charges_receipts_and_tombstones_to_their_issuer_also_after_a_restart() {
    let (issuer, envelopes) = (&GENESIS.directory.issuers[0], seal_envelopes(1, 200));
    let issuers = [IssuerEntry { keys: Vec::new(), ..issuer.clone() }, issuer.clone()];
    for receipt_count in [1, usize::MAX] {
        let disk = MemoryDisk::default();
        let store = open_limited_store(&disk, 20_000).await.unwrap();
        store.set_issuers(&issuers);
        let stored = envelopes.iter().take_while(|envelope| store.put_fragment(&envelope.fragments[0]).is_ok());
        for (index, envelope) in stored.enumerate() {
            store
                .add_tombstone(EPOCH, GROUP.group, &envelope.tombstone, TombstoneSource::Owner(envelope.address))
                .unwrap();
            if index < receipt_count {
                store.add_receipt(&envelope.build_receipt()).unwrap();
            }
        }
        assert!((15_000..16_000).contains(&store.get_statistics().used_bytes), "receipt_count={receipt_count}");
        store.flush_receipts(&get_issuer_key_id()).await.unwrap();
        let store = open_limited_store(&disk, 20_000).await.unwrap();
        store.set_issuers(&issuers);
        assert_eq!(get_refusal(store.put_fragment(&envelopes[199].fragments[0])), Some(Refusal::StorageFull));
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_put_of_a_committed_fragment_waits_for_no_synchronization() {
    let envelopes = seal_envelopes(1, 1);
    let (disk, store) = create_store(&envelopes).await;
    disk.set_sync_latency(std::time::Duration::from_secs(8));
    let started_at = tokio::time::Instant::now();
    assert_eq!(store.put_fragment(&envelopes[0].fragments[0]).unwrap(), PutOutcome::Duplicate);
    store.commit().await.unwrap();
    assert!(started_at.elapsed().is_zero());
}
