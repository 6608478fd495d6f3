//! Random operations, failed syncs and power losses, checked against what was acknowledged.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use gullwing_relay::store::{Replica as _, SlotStore, Store as _, StoreError, list_stored_receipts};
use gullwing_runtime::memory_disk::MemoryDisk;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::fixture::*;

/// Positions in the list of envelopes.
#[derive(Clone, Default)]
struct History {
    stored: BTreeSet<usize>,
    deleted: BTreeSet<usize>,
    paid: BTreeSet<usize>,
}

#[derive(Default)]
struct Model {
    acknowledged: History,
    attempted_deletions: BTreeSet<usize>,
}

async fn run_client(store: &SlotStore, disk: &MemoryDisk, envelopes: &[Envelope], model: &mut Model, rng: &mut StdRng) {
    let mut requested = model.acknowledged.clone();
    loop {
        let position = rng.random_range(0..envelopes.len());
        match rng.random_range(0..20) {
            0..10 => {
                store.put_fragment(&envelopes[position].fragments[0]).unwrap();
                store.put_fragment(&envelopes[position].fragments[position % 2]).unwrap();
                requested.stored.insert(position);
            }
            10..14 => {
                model.attempted_deletions.insert(position);
                let is_stored = !store.read_fragments(&envelopes[position].id).unwrap().is_empty();
                match envelopes[position].acknowledge_at(store) {
                    Err(StoreError::UnknownManifest) if !is_stored && !requested.paid.contains(&position) => {}
                    result => _ = requested.paid.insert(result.map(|_| position).unwrap()),
                }
                requested.deleted.insert(position);
            }
            14 => disk.fail_next_syncs(1),
            15..17 => tokio::task::yield_now().await,
            _ => {
                if store.commit().await.is_ok() {
                    model.acknowledged = requested.clone();
                }
            }
        }
    }
}

async fn run_checkpoints(store: &SlotStore) {
    loop {
        tokio::time::advance(Duration::from_secs(20)).await;
        store.run_maintenance(GENESIS.directory.timestamp).await.ok();
    }
}

fn check_store(store: &SlotStore, disk: &MemoryDisk, envelopes: &[Envelope], model: &Model, seed: u64) {
    let receipts = list_stored_receipts(disk).unwrap();
    let mut deleted_bytes = Vec::new();
    for (position, envelope) in envelopes.iter().enumerate() {
        let fragments = store.read_fragments(&envelope.id).unwrap();
        assert_eq!(store.has_receipt(&envelope.id), receipts.contains(&envelope.build_receipt()), "seed={seed}");
        if model.acknowledged.deleted.contains(&position) {
            assert!(fragments.is_empty(), "seed={seed}");
            assert!(store.has_receipt(&envelope.id) || !model.acknowledged.paid.contains(&position), "seed={seed}");
            assert!(
                store.find_tombstones(GROUP, (&envelope.id).into()).unwrap().contains(&envelope.tombstone),
                "seed={seed}"
            );
            deleted_bytes.extend(envelope.fragments[..2].iter().flat_map(|fragment| &fragment.data));
        } else if model.acknowledged.stored.contains(&position) && !model.attempted_deletions.contains(&position) {
            assert!(fragments.contains(&envelope.fragments[0]), "seed={seed}");
        }
    }
    assert!(!contains_part_of(disk, &deleted_bytes), "seed={seed}");
}

#[tokio::test(start_paused = true)]
async fn keeps_every_acknowledged_change_through_power_losses_and_failed_syncs() {
    let envelopes = seal_envelopes(1, 60);
    for seed in 0..100 {
        let (mut rng, mut model, mut disk) = (StdRng::seed_from_u64(seed), Model::default(), MemoryDisk::default());
        for _ in 0..6 {
            let store = open_store(&disk).await;
            check_store(&store, &disk, &envelopes, &model, seed);
            let poll_count = rng.random_range(1..25);
            {
                let mut tasks = pin!(futures::future::join(
                    run_client(&store, &disk, &envelopes, &mut model, &mut rng),
                    run_checkpoints(&store)
                ));
                for _ in 0..poll_count {
                    assert!(futures::poll!(&mut tasks).is_pending());
                    tokio::task::yield_now().await;
                }
            }
            disk = disk.copy_after_power_loss(&mut rng);
            disk.fail_next_syncs(0);
        }
    }
}
