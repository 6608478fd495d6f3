//! The parts of a long message stay at the relays until the device has all of them.

use std::sync::Arc;
use std::time::Duration;

use gullwing_client::Event;
use gullwing_client::PollMode::{Full, Immediate, Routine};
use gullwing_client::store::SqliteStore;
use gullwing_protocol::message::{MessageKind, MessagePart, MessageSeed, split_message};
use itertools::Itertools as _;
use tokio::time::{sleep, timeout};

use crate::identity::store_part;
use crate::network::{DAY, TestNetwork};
use crate::receive::assert_acknowledged;
use crate::store::{PASSPHRASE, restore_backup};
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts};

#[tokio::test(start_paused = true)]
async fn a_restored_copy_receives_a_message_that_the_lost_device_had_partly_fetched() {
    let (network, directory) = (TestNetwork::new(), tempfile::tempdir().unwrap());
    let (alice, bob) = (User::new(&network, 2), User::create_on_disk(&network, directory.path()));
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    let (restored_bob, _copy) = bob.copy_from_disk(directory.path());
    let text = "x".repeat(50 * network.genesis.parameters.coding.body_capacity());
    alice.save_text("bob", &text).await;
    network.lock().faults.byte_duration = Duration::from_micros(30);
    let report = bob.poll(Routine, Duration::from_secs(4)).await.unwrap();
    assert!(report.delivered.is_empty() && report.pending.iter().any(|pending| pending.id.is_some()), "{report:?}");
    drop(bob);
    assert!(restored_bob.receive_texts(Full).await == [text], "the restored copy did not receive the message");
    assert_acknowledged(&network, 50);
}

#[tokio::test(start_paused = true)]
async fn polls_that_are_shorter_than_a_listing_resume_after_the_withheld_parts() {
    let (network, alice, bob) = create_conversation();
    let texts = ["x", "y"].map(|text| text.repeat(50 * network.genesis.parameters.coding.body_capacity()));
    for text in &texts {
        alice.save_text("bob", text).await;
    }
    network.lock().faults.byte_duration = Duration::from_micros(60);
    for _ in 0..16 {
        bob.poll(Routine, Duration::from_secs(5)).await.unwrap();
        bob.suspend();
        sleep(Duration::from_mins(1)).await;
    }
    assert!(bob.list_received_texts() == texts, "message_count={}", bob.list_received_texts().len());
    assert_eq!(network.lock().nodes.storage.receipts.len() / 300, 1, "each part pays at least k holders");
}

#[tokio::test(start_paused = true)]
async fn acknowledges_the_parts_of_an_abandoned_seal_once_its_epoch_is_closed() {
    let (network, alice, bob) = create_conversation();
    let coding = network.genesis.parameters.coding;
    let body = vec![b'x'; 2 * coding.body_capacity()];
    let parts = split_message(MessageSeed([1; 16]), MessageKind::TEXT, network.get_time(), &body, coding).unwrap();
    store_part(&network, &alice, &bob, "default", &parts[0], 5);
    assert!(bob.run_poll(Full).await.is_complete);
    assert_eq!(network.lock().nodes.count_fragments(), 5);
    sleep(DAY).await;
    network.publish_directory(&[]);
    bob.run_poll(Full).await;
    assert_acknowledged(&network, 1);
}

#[tokio::test(start_paused = true)]
async fn the_poll_that_delivers_a_later_seal_erases_the_parts_of_the_earlier_one() {
    for mode in [Full, Immediate] {
        let (network, alice, bob) = create_conversation();
        let text = "x".repeat(30 * network.genesis.parameters.coding.body_capacity());
        alice.mint_tokens(60);
        network.lock().faults.byte_duration = Duration::from_micros(60);
        timeout(Duration::from_secs(3), alice.send("bob", text.as_bytes(), TIMEOUT)).await.unwrap_err();
        alice.suspend();
        network.lock().faults.byte_duration = Duration::ZERO;
        sleep(TIMEOUT).await;
        assert!(bob.run_poll(mode).await.pending.iter().any(|pending| pending.id.is_some()));
        // The directory is older than the cutoff, so the first epoch stays open.
        sleep(DAY).await;
        alice.retry_outbox(TIMEOUT).await.unwrap();
        let events = bob.record_events();
        assert!(bob.receive_texts(mode).await == [text], "{mode:?}");
        assert!(mode == Full || !events.try_iter().any(|event| matches!(event, Event::Waiting(_))));
        let nodes = &network.lock().nodes;
        let fragment_counts =
            nodes.fragments.values().flatten().counts_by(|fragment| fragment.manifest.public.token.compute_id());
        assert!(fragment_counts.values().all(|&count| count < 3), "{mode:?}: {:?}", fragment_counts.values());
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_saved_after_the_erasure_of_its_first_part_arrives() {
    for removes_contact in [false, true] {
        let (network, alice, bob) = create_conversation();
        bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        let coding = network.genesis.parameters.coding;
        let text = "x".repeat(2 * coding.body_capacity());
        let (seed, time) = (MessageSeed([1; 16]), network.get_time());
        let parts = split_message(seed, MessageKind::TEXT, time, text.as_bytes(), coding).unwrap();
        store_part(&network, &alice, &bob, "default", &parts[0], 5);
        assert_eq!(bob.run_poll(Full).await.pending.len(), 1);
        if removes_contact { bob.remove_contact("alice") } else { bob.delete_conversation("alice").map(drop) }.unwrap();
        store_part(&network, &alice, &bob, "default", &parts[1], 5);
        assert!(bob.receive_texts(Routine).await == [text], "removes_contact={removes_contact}");
        assert_acknowledged(&network, 2);
    }
}

/// Returns Alice, Bob and the second part of a message whose first part Bob has opened.
async fn open_first_part() -> (TestNetwork, User, User, MessagePart) {
    let (network, alice, bob) = create_mutual_contacts();
    let coding = network.genesis.parameters.coding;
    let body = vec![b'x'; 2 * coding.body_capacity()];
    let parts = split_message(MessageSeed([1; 16]), MessageKind::TEXT, network.get_time(), &body, coding).unwrap();
    store_part(&network, &alice, &bob, "default", &parts[0], 5);
    assert_eq!(bob.run_poll(Full).await.pending.len(), 1);
    (network, alice, bob, parts[1].clone())
}

#[tokio::test(start_paused = true)]
async fn a_restored_backup_still_withholds_the_parts_of_an_incomplete_message() {
    let ((network, alice, bob, last_part), directory) = (open_first_part().await, tempfile::tempdir().unwrap());
    drop(restore_backup(directory.path(), &bob.create_backup(PASSPHRASE).await.unwrap()).await.unwrap());
    let restored = User::open(&network, Arc::new(SqliteStore::open(directory.path(), PASSPHRASE).unwrap()), 3);
    restored.run_poll(Full).await;
    assert_eq!(network.lock().nodes.count_fragments(), 5, "the first part was erased");
    restored.delete_conversation("alice").unwrap();
    store_part(&network, &alice, &bob, "default", &last_part, 5);
    assert_eq!(restored.receive_texts(Full).await.len(), 1);
    assert_acknowledged(&network, 2);
}

#[tokio::test(start_paused = true)]
async fn a_message_of_which_a_block_has_discarded_a_part_is_not_pending() {
    let (network, alice, bob, last_part) = open_first_part().await;
    bob.block_contact("alice").unwrap();
    store_part(&network, &alice, &bob, "default", &last_part, 5);
    assert_eq!(bob.run_poll(Full).await.pending, []);
    bob.unblock_contact("alice").unwrap();
    assert_eq!(bob.run_poll(Full).await.pending, []);
}
