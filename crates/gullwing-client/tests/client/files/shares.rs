//! The share of the store that strangers' files have, and the tokens that a file needs.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use gullwing_client::PollMode::Full;
use gullwing_client::store::{AccessMode, StoreError};
use gullwing_client::{ClientError, ContactLink, Event, Notice, SendOptions, SendStatus};
use gullwing_protocol::message::{CHUNK_LENGTH, MessageKind, MessageSeed, split_message};
use gullwing_protocol::request::Refusal;
use gullwing_protocol::voucher::Voucher;
use rand::SeedableRng as _;
use rand::rngs::StdRng;
use tokio::time::timeout;

use super::transit::fetch_fraction;
use super::{build_file, count_records, save_file};
use crate::identity::store_part;
use crate::indexes::observed_store::ObservedStore;
use crate::network::TestNetwork;
use crate::user::{TIMEOUT, User, create_conversation};

/// The chunks of five files of the greatest length.
const SHARE_CHUNK_COUNT: u32 = 3205;

/// Returns Alice, who is a stranger to Bob and may store `free_count` more chunks, and Bob.
async fn create_stranger(free_count: u32) -> (TestNetwork, User, User) {
    let (network, alice, bob) = create_conversation();
    save_file(&alice, "bob", &build_file(10)).await;
    bob.run_poll(Full).await;
    let result = bob.store.write(|transaction| {
        let (key, _) = transaction.list_records("stranger_chunk_counts", 1)?.remove(0);
        transaction.put_record("stranger_chunk_counts", &key, &(SHARE_CHUNK_COUNT - free_count).to_le_bytes())?;
        Ok::<_, StoreError>(())
    });
    result.map(|()| (network, alice, bob)).unwrap()
}

#[tokio::test(start_paused = true)]
async fn the_files_that_fit_the_share_arrive_in_any_order_and_the_others_leave_nothing() {
    for seed in 0..12 {
        let ((network, alice, bob), rng) = (create_stranger(6).await, &mut StdRng::seed_from_u64(seed));
        let mut files = Vec::new();
        for (chunk_count, difference) in [(7, 0), (3, 0), (3, 1), (3, 2)] {
            let file = build_file(chunk_count * CHUNK_LENGTH - difference);
            files.push((save_file(&alice, "bob", &file).await, file));
        }
        for fraction in [0.2, 0.3, 0.4, 0.5, 1.0] {
            fetch_fraction(&network, &bob, fraction, Some(rng)).await;
        }
        files.retain(|(id, file)| !bob.read_file(*id).is_ok_and(|content| content == file.content));
        let notices = Vec::from_iter(bob.list_history(None).unwrap().into_iter().filter_map(|other| other.notice));
        assert_eq!((files.len(), notices), (2, vec![Notice::FileRefused]), "seed={seed}");
        let counts = ["file_chunks", "withheld_messages", "partial_messages_v4"].map(|name| count_records(&bob, name));
        assert_eq!(counts, [7, 0, 0], "seed={seed}");

        // A deletion makes room for the small one.
        bob.delete_message(bob.list_history(None).unwrap().iter().rfind(|other| other.file.is_some()).unwrap().id)
            .unwrap();
        let (id, file) = &files[1];
        alice.mint_tokens(49);
        alice.resend_message(*id, TIMEOUT).await.unwrap();
        bob.run_poll(Full).await;
        assert!(bob.read_file(*id).unwrap() == file.content, "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_parts_that_precede_their_chunks_first_part_have_a_share_per_stranger_and_in_total() {
    for (is_total, length_mib, is_kept) in
        [(false, 49_u64, true), (false, 50, false), (true, 249, true), (true, 250, false)]
    {
        let (network, alice, bob) = create_stranger(SHARE_CHUNK_COUNT - 1).await;
        let deliver_second_part = async |number| {
            let (seed, coding) = (MessageSeed([number; 16]), network.genesis.parameters.coding);
            let parts = split_message(seed, MessageKind::FILE_CHUNK, network.get_time(), &[0; CHUNK_LENGTH], coding);
            store_part(&network, &alice, &bob, "default", &parts.unwrap()[1], 5);
            bob.run_poll(Full).await;
        };
        deliver_second_part(1).await;
        let result = bob.store.write(|transaction| {
            let records = transaction.list_records("unidentified_part_lengths", 2)?;
            let (key, _) = records.iter().find(|(key, _)| (key.len() == 1) == is_total).unwrap();
            transaction.put_record("unidentified_part_lengths", key, &(length_mib << 20).to_le_bytes())
        });
        result.unwrap();
        deliver_second_part(2).await;
        let record_count = count_records(&bob, "partial_messages_v4");
        assert_eq!(record_count, 1 + usize::from(is_kept), "is_total={is_total} length_mib={length_mib}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_share_counts_a_chunk_from_its_first_part() {
    let (network, alice, bob) = create_stranger(4).await;
    save_file(&alice, "bob", &build_file(24 * CHUNK_LENGTH)).await;
    fetch_fraction(&network, &bob, 0.5, Some(&mut StdRng::seed_from_u64(0))).await;
    let notice = bob.list_history(None).unwrap().pop().unwrap().notice;
    assert_eq!((notice, count_records(&bob, "file_chunks")), (Some(Notice::FileRefused), 1));
    assert!(count_records(&bob, "partial_messages_v4") < 20);
}

#[tokio::test(start_paused = true)]
async fn a_refused_file_is_reported_only_by_its_notice() {
    let (_network, alice, bob) = create_stranger(2).await;
    let events = bob.record_events();
    save_file(&alice, "bob", &build_file(12 * CHUNK_LENGTH)).await;
    for _ in 0..3 {
        bob.run_poll(Full).await;
    }
    assert_eq!(bob.list_history(None).unwrap().pop().unwrap().notice, Some(Notice::FileRefused));
    assert_eq!(events.try_iter().filter(|event| matches!(event, Event::Missing(_))).count(), 0);
}

/// Returns a user whose stored quota is too small for a file of 200 KiB, and its voucher.
async fn create_short_voucher() -> (TestNetwork, User, Voucher) {
    let (network, alice, _) = create_conversation();
    network.lock().nodes.voucher_quota = 100;
    let voucher = Voucher::generate(&network.genesis.directory.issuers[0].node.id, &mut StdRng::seed_from_u64(0));
    alice.redeem_voucher(&voucher).await.unwrap();
    let result = alice.send_file("bob", &build_file(200 << 10), &SendOptions::default(), TIMEOUT).await;
    assert!(matches!(result, Err(ClientError::TooFewTokens { available_count: 100, .. })), "{result:?}");
    (network, alice, voucher)
}

#[tokio::test(start_paused = true)]
async fn the_tokens_of_a_file_on_a_slow_link_are_fetched_as_its_chunks_leave() {
    let (network, alice, _) = create_conversation();
    network.lock().nodes.voucher_quota = 10_000;
    let voucher = Voucher::generate(&network.genesis.directory.issuers[0].node.id, &mut StdRng::seed_from_u64(0));
    alice.redeem_voucher(&voucher).await.unwrap();
    network.lock().faults.byte_duration = Duration::from_micros(30);
    let (file, options) = (build_file(4 << 20), SendOptions::default());
    timeout(Duration::from_secs(30), alice.send_file("bob", &file, &options, TIMEOUT)).await.unwrap_err();
    let saved_length = alice.list_history(None).unwrap()[0].saved_length.unwrap() as usize;
    let redeemed_count = 10_000 - network.lock().nodes.voucher_quota;
    assert!(redeemed_count < 600 && saved_length >= 7 * CHUNK_LENGTH, "{redeemed_count}, {saved_length}");
}

#[tokio::test(start_paused = true)]
async fn a_file_is_not_refused_by_a_quota_that_has_since_been_refilled() {
    let (network, alice, _) = create_short_voucher().await;
    network.lock().nodes.voucher_quota = 1000;
    let reports = alice.send_file("bob", &build_file(200 << 10), &SendOptions::default(), TIMEOUT).await.unwrap();
    assert_eq!(reports[0].result.as_ref().unwrap().status, SendStatus::Saved);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_exceeds_the_rest_of_the_allowance_waits_in_the_outbox() {
    let (network, alice, voucher) = create_short_voucher().await;
    network.lock().nodes.voucher_refusals.push((voucher, Refusal::AllowanceExhausted));
    let reports = alice.send_file("bob", &build_file(200 << 10), &SendOptions::default(), TIMEOUT).await.unwrap();
    assert_eq!(reports[0].result.as_ref().unwrap().status, SendStatus::Pending);
    network.lock().nodes.voucher_refusals.clear();
    network.lock().nodes.voucher_quota = 1000;
    assert_eq!(alice.retry_outbox(TIMEOUT).await.unwrap()[0].status, SendStatus::Saved);
}

#[tokio::test(start_paused = true)]
async fn the_chunks_of_a_file_do_not_each_read_all_tokens_of_a_link() {
    let (network, alice, bob) = create_conversation();
    network.lock().nodes.voucher_quota = 10_000;
    let voucher = Voucher::generate(&network.genesis.directory.issuers[0].node.id, &mut StdRng::seed_from_u64(0));
    alice.add_contact("bob", &ContactLink { voucher: Some(voucher), ..bob.get_link(None).unwrap() }).unwrap();
    let read_count = Arc::new(AtomicUsize::new(0));
    let counter = read_count.clone();
    let store = ObservedStore::new(alice.store.clone(), move |mode, table, record_count| {
        if mode == AccessMode::Read && table == "link_tokens" {
            counter.fetch_add(record_count, Ordering::Relaxed);
        }
        Ok(())
    });
    let (alice, file) = (User::open(&network, Arc::new(store), 9), build_file(64 * CHUNK_LENGTH));
    let reports = alice.send_file("bob", &file, &SendOptions::default(), TIMEOUT).await.unwrap();
    assert_eq!(reports[0].result.as_ref().unwrap().status, SendStatus::Saved);
    let read_count = read_count.load(Ordering::Relaxed);
    assert!(read_count < 20 * 1025, "read_count={read_count}");
}
