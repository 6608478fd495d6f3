//! Polls whose acknowledgements get no response, or are left to the next poll.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::PollMode::{Full, Immediate, Routine};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep, timeout};

use crate::hedges::save_backlog;
use crate::network::{DAY, HOUR};
use crate::possible_holders::{get_placement, move_fragments};
use crate::receive::assert_acknowledged;
use crate::storage::StorageFault;
use crate::user::create_conversation;

#[tokio::test(start_paused = true)]
async fn a_poll_is_incomplete_while_the_holders_can_rebuild_a_delivered_message() {
    for mode in [Full, Immediate] {
        let (network, alice, bob) = create_conversation();
        network.set_storage_fault(&alice.save_text("bob", "hello").await, StorageFault::DropsAcknowledgements);
        let report = bob.run_poll(mode).await;
        assert_eq!((report.delivered.len(), report.is_complete), (1, false), "{mode:?}");
        network.lock().nodes.storage.faults.clear();
        network.publish_directory(&[]);
        assert!(bob.run_poll(mode).await.is_complete);
        assert_acknowledged(&network, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn polls_that_only_repeat_acknowledgements_do_not_block_the_next_poll() {
    let (network, alice, bob) = create_conversation();
    let holders = alice.save_text("bob", "first").await;
    network.set_storage_fault(&holders[..3], StorageFault::DropsAcknowledgements);
    let poll_after = async |delay_s| {
        sleep(Duration::from_secs(delay_s)).await;
        bob.run_poll(Routine).await
    };
    let receive_second_text = async {
        sleep(Duration::from_secs(8)).await;
        alice.save_text("bob", "second").await;
        timeout(Duration::from_secs(5), bob.run_poll(Full)).await.ok();
        assert_eq!(bob.list_received_texts(), ["first", "second"]);
    };
    tokio::join!(poll_after(0), poll_after(4), receive_second_text);
}

#[tokio::test(start_paused = true)]
async fn erases_the_repaired_fragments_of_holders_that_left_before_their_acknowledgements() {
    for mode in [Routine, Full] {
        let (network, alice, bob) = create_conversation();
        let holders = alice.save_text("bob", "hello").await;
        sleep(DAY).await;
        network.publish_directory(&[]);
        network.set_storage_fault(&holders, StorageFault::DropsAcknowledgements);
        assert_eq!(bob.receive_texts(Full).await, ["hello"]);
        sleep(HOUR).await;
        network.set_silent_relays(&holders);
        let directory = network.publish_directory(&holders);
        move_fragments(&network, &holders, &get_placement(&network, &bob).preference_list);
        bob.import_directory(&directory.encode_file()).unwrap();
        bob.run_poll(mode).await;
        assert_eq!(network.lock().nodes.count_fragments(), 0, "{mode:?}");
        sleep(HOUR).await;
        network.lock().nodes.storage.acknowledgement_count = 0;
        bob.run_poll(mode).await;
        assert_eq!(network.lock().nodes.storage.acknowledgement_count, 0, "{mode:?}");
    }
}

/// After each poll, anti-entropy erases every envelope of which some relay has the tombstone.
#[tokio::test(start_paused = true)]
async fn interrupted_polls_pay_every_holder() {
    for seed in 0..32 {
        let ((network, alice, bob), mut rng) = (create_conversation(), StdRng::seed_from_u64(seed));
        let (mode, message_count) = ([Routine, Full][seed as usize % 2], [1, 40][seed as usize / 2 % 2]);
        let holders = save_backlog(&alice, message_count).await;
        // No holder is late.
        let delays = holders.iter().map(|&relay| (relay, Duration::from_millis(rng.random_range(0..100))));
        network.lock().faults.storage_delays = delays.collect();
        for duration_ms in (0..40).map(|_| rng.random_range(400..1200)).chain([60_000]) {
            timeout(Duration::from_millis(duration_ms), bob.run_poll(mode)).await.ok();
            bob.suspend();
            sleep(Duration::from_secs(2)).await;
            let nodes = &mut network.lock().nodes;
            let erased_ids: BTreeSet<_> = nodes.storage.receipts.iter().map(|&(id, ..)| id).collect();
            for fragments in nodes.fragments.values_mut() {
                fragments.retain(|fragment| !erased_ids.contains(&fragment.manifest.public.token.compute_id()));
            }
        }
        let nodes = &network.lock().nodes;
        assert_eq!((nodes.count_fragments(), nodes.storage.receipts.len()), (0, 5 * message_count), "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_poll_ends_one_timeout_after_its_holders_have_failed_during_a_backlog() {
    let ((network, alice, bob), poll_timeout) = (create_conversation(), Duration::from_secs(20));
    let holders = save_backlog(&alice, 200).await;
    let stop_holders = async {
        while network.lock().nodes.storage.served_count < 200 {
            sleep(Duration::from_millis(10)).await;
        }
        network.set_silent_relays(&holders[..3]);
        // A newer directory makes the poll start a second round.
        network.publish_directory(&[]);
        Instant::now()
    };
    let (report, failure_time) = tokio::join!(bob.poll(Full, poll_timeout), stop_holders);
    assert!(!report.unwrap().is_complete);
    // The other holders respond for some seconds.
    assert!(failure_time.elapsed() < poll_timeout * 3 / 2, "duration={:?}", failure_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn holders_that_answer_no_acknowledgement_delay_no_later_message() {
    for mode in [Full, Routine] {
        let ((network, alice, bob), poll_timeout) = (create_conversation(), Duration::from_secs(10));
        let holders = save_backlog(&alice, 600).await;
        network.set_storage_fault(&holders[..2], StorageFault::DropsAcknowledgements);
        bob.run_poll(mode).await;
        assert_eq!(bob.list_received_texts().len(), 600, "{mode:?}");
        // Anti-entropy has erased their fragments.
        network.lock().nodes.fragments.clear();
        for index in 1..=3 {
            bob.suspend();
            network.publish_directory(&[]);
            alice.save_text("bob", "later").await;
            let count_texts = async {
                sleep(Duration::from_secs(3)).await;
                bob.list_received_texts().len()
            };
            let (report, text_count) = tokio::join!(bob.poll(mode, poll_timeout), count_texts);
            assert_eq!((text_count, report.unwrap().retry_deadline), (600 + index, None), "{mode:?}");
        }
        network.lock().nodes.storage.faults.clear();
        bob.run_poll(Full).await;
        assert_acknowledged(&network, 603);
    }
}
