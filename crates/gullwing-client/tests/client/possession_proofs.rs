//! The holders beyond the first k, which only prove that they have their fragments.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::PollMode::{Full, Routine};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom as _, SliceRandom as _};
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{sleep, timeout};

use crate::hedges::save_backlog;
use crate::receive::assert_acknowledged;
use crate::storage::StorageFault;
use crate::user::create_conversation;

#[tokio::test(start_paused = true)]
async fn a_poll_takes_three_fragments_per_envelope_and_pays_five_holders() {
    for count in [1, 2, 8, 9, 200] {
        let (network, alice, bob) = create_conversation();
        save_backlog(&alice, count).await;
        assert_eq!(bob.run_poll(Routine).await.delivered.len(), count);
        assert_acknowledged(&network, count);
        let storage = &network.lock().nodes.storage;
        assert_eq!((storage.served_count, storage.proof_count), (5 * count, 2 * count));
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_proof_earns_its_receipt_without_a_request_that_cover_lacks() {
    for delayed_index in 0..5 {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        network.lock().faults.storage_delays.insert(holders[delayed_index], Duration::from_millis(900));
        bob.run_poll(Routine).await;
        assert_acknowledged(&network, 1);
        assert_eq!(network.lock().nodes.storage.lookup_count, 0, "delayed_index={delayed_index}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_envelope_that_only_the_further_holders_have_is_pending_and_costs_them_no_other_receipt() {
    let (network, alice, bob) = create_conversation();
    let holders = save_backlog(&alice, 2).await;
    let lost_manifest = network.lock().nodes.fragments[&holders[0]][0].manifest.clone();
    for relay in &holders[..3] {
        network.lock().nodes.fragments.get_mut(relay).unwrap().retain(|other| other.manifest != lost_manifest);
    }
    let report = bob.run_poll(Routine).await;
    assert_eq!((report.delivered.len(), report.pending.len()), (1, 1));
    assert_eq!(network.lock().nodes.storage.receipts.len(), 5);
}

#[tokio::test(start_paused = true)]
async fn a_further_holder_whose_put_arrives_just_after_the_chain_gets_its_receipt() {
    for count in [1, 2] {
        let (network, alice, bob) = create_conversation();
        let holder = save_backlog(&alice, count).await[3];
        let late_fragment = Mutex::new(network.lock().nodes.fragments.get_mut(&holder).unwrap().pop());
        let shared_network = network.clone();
        bob.set_event_handler(move |_| {
            shared_network.lock().nodes.fragments.get_mut(&holder).unwrap().extend(late_fragment.lock().take());
        });
        assert_eq!(bob.run_poll(Routine).await.delivered.len(), count);
        assert_acknowledged(&network, count);
        // The first three, both conditional requests, and the repetition of one.
        assert_eq!(network.lock().nodes.storage.fetch_count, 6);
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_without_its_shards_gets_no_receipt_for_them() {
    let (network, alice, bob) = create_conversation();
    let holder = save_backlog(&alice, 60).await[4];
    network.set_storage_fault(&[holder], StorageFault::CorruptsLaterPages);
    assert_eq!(bob.run_poll(Routine).await.delivered.len(), 60);
    let receipts = &network.lock().nodes.storage.receipts;
    // Its first page is intact, and is requested again in the full form.
    assert!(receipts.iter().filter(|(.., relay)| *relay == holder).count() <= 16);
    assert_eq!(receipts.iter().filter(|(.., relay)| *relay != holder).count(), 4 * 60);
}

#[tokio::test(start_paused = true)]
async fn proofs_without_fragments_leave_a_poll_incomplete() {
    let (network, alice, bob) = create_conversation();
    let holders = save_backlog(&alice, 60).await;
    network.set_storage_fault(&holders[2..], StorageFault::ServesOnlyProofs);
    let report = bob.poll(Full, Duration::from_secs(20)).await.unwrap();
    assert!(!report.is_complete && network.lock().nodes.storage.proof_count > 0);
}

/// Each envelope has lost up to two fragments, or two holders lie or go silent during the listing.
#[tokio::test(start_paused = true)]
async fn one_poll_delivers_a_backlog_and_pays_each_honest_holder_despite_any_two_faults() {
    use StorageFault::*;
    for seed in 0..48 {
        let ((network, alice, bob), mut rng) = (create_conversation(), StdRng::seed_from_u64(seed));
        let message_count = rng.random_range(20..120);
        let mut holders = save_backlog(&alice, message_count).await;
        holders.shuffle(&mut rng);
        let (faulty_holders, honest_holders) = holders.split_at(rng.random_range(0..=2));
        let mut silent_relays = Vec::new();
        let expected_receipts: BTreeSet<_> = {
            let nodes = &mut network.lock().nodes;
            for &relay in faulty_holders {
                let faults =
                    [CorruptsLaterPages, ServesOnlyProofs, FalsifiesIndexes, InventsEnvelopes, ReturnsEmptyPages];
                match faults.choose(&mut rng).filter(|_| rng.random_bool(0.7)) {
                    Some(&fault) => _ = nodes.storage.faults.insert(relay, fault),
                    None => silent_relays.push(relay),
                }
            }
            for fragment in nodes.fragments[&holders[0]].clone() {
                let lost_count = if rng.random_bool(0.3) { 2 - faulty_holders.len() } else { 0 };
                for relay in honest_holders.sample(&mut rng, lost_count) {
                    nodes.fragments.get_mut(relay).unwrap().retain(|other| other.manifest != fragment.manifest);
                }
            }
            let fragments = honest_holders
                .iter()
                .flat_map(|&relay| nodes.fragments[&relay].iter().zip([relay].into_iter().cycle()));
            fragments.map(|(fragment, relay)| (fragment.manifest.public.token.compute_id(), relay)).collect()
        };
        let stop_holders = async {
            sleep(Duration::from_millis(rng.random_range(300..1500))).await;
            network.set_silent_relays(&silent_relays);
        };
        let (report, ()) = tokio::join!(bob.run_poll(Routine), stop_holders);
        assert_eq!(report.delivered.len(), message_count, "seed={seed}");
        let receipts = network.lock().nodes.storage.receipts.iter().map(|&(id, _, relay)| (id, relay)).collect();
        assert_eq!(expected_receipts.difference(&receipts).count(), 0, "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restarted_client_signs_the_acknowledgements_that_it_had_stored() {
    let (network, alice, bob) = create_conversation();
    network.set_storage_fault(&save_backlog(&alice, 40).await, StorageFault::DropsAcknowledgements);
    timeout(Duration::from_secs(4), bob.run_poll(Routine)).await.unwrap_err();
    network.set_storage_fault(&[], StorageFault::DropsAcknowledgements);
    // The holders then serve nothing, so only the stored acknowledgements can pay them.
    network.lock().nodes.fragments.clear();
    bob.copy_identity(3).run_poll(Full).await;
    assert_acknowledged(&network, 40);
}
