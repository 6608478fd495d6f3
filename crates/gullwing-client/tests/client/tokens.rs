//! Voucher redemption.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use gullwing_client::send::{OutgoingMessage, SendError, Sender};
use gullwing_client::store::{AccessMode, MemoryStore, Store, StoreError, Transaction};
use gullwing_client::tokens::TokenError;
use gullwing_client::{Client, ContactLink, SendOptions, SendStatus};
use gullwing_protocol::directory::GuardHalf;
use gullwing_protocol::message::MessageId;
use gullwing_protocol::request::Refusal;
use gullwing_protocol::token_signer::TokenSigner;
use gullwing_protocol::voucher::Voucher;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::device::Device;
use crate::network::{FIRST_EPOCH, TOKEN_SIGNER, TestNetwork};
use crate::user::{TIMEOUT, User, create_conversation};

fn create_device_with_voucher(quota: u64) -> (TestNetwork, Device) {
    let network = TestNetwork::new();
    network.lock().nodes.voucher_quota = quota;
    let device = Device::new(&network, 0);
    let voucher = Voucher::generate(&network.genesis.directory.issuers[0].node.id, &mut device.router.fork_rng());
    device.wallet.add_voucher(voucher).unwrap();
    (network, device)
}

fn get_counts(network: &TestNetwork, device: &Device) -> (usize, u64) {
    (device.wallet.get_token_count().unwrap(), network.lock().nodes.voucher_quota)
}

#[tokio::test(start_paused = true)]
async fn a_crash_at_any_time_or_a_lost_response_costs_no_quota() {
    for crash_time_ms in (400..1300).step_by(100) {
        let (network, device) = create_device_with_voucher(12);
        network.lock().faults.loss_probability = 0.2;
        let _ = timeout(Duration::from_millis(crash_time_ms), device.wallet.prefetch(10)).await;
        let device = device.restart();
        device.wallet.prefetch(10).await.unwrap();
        assert_eq!(get_counts(&network, &device), (10, 2), "crash_time_ms={crash_time_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn resumes_an_interrupted_redemption_as_fast_as_it_starts_one() {
    let (_network, device) = create_device_with_voucher(1000);
    let start_time = Instant::now();
    device.wallet.prefetch(512).await.unwrap();
    let uninterrupted_duration = start_time.elapsed();

    let (network, device) = create_device_with_voucher(1000);
    let list_batches = || device.store.read(|transaction| transaction.list_records("token_batches", usize::MAX));
    let wait_for_batches = async {
        while list_batches().unwrap().len() < 128 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        _ = device.wallet.prefetch(512) => panic!("fewer than 128 batches were open at once"),
        () = wait_for_batches => {}
    }
    let device = device.restart();
    let start_time = Instant::now();
    device.wallet.prefetch(512).await.unwrap();
    let duration = start_time.elapsed();
    assert!(duration < 2 * uninterrupted_duration, "duration={duration:?}, uninterrupted={uninterrupted_duration:?}");
    assert_eq!(get_counts(&network, &device), (512, 488));
}

#[tokio::test(start_paused = true)]
async fn a_refill_takes_a_small_share_of_the_quota_and_then_sends_nothing() {
    for (quota, expected_count) in [(3, 0), (40, 5), (1000, 32)] {
        let (network, device) = create_device_with_voucher(quota);
        device.wallet.refill().await.unwrap();
        assert_eq!(get_counts(&network, &device), (expected_count, quota - expected_count as u64));
        network.lock().nodes.observations.clear();
        device.wallet.refill().await.unwrap();
        assert!(network.lock().nodes.observations.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_message_that_exceeds_the_quota_spends_nothing() {
    let (network, device) = create_device_with_voucher(3);
    let error = device.send_bytes(0, 10_000).await.unwrap_err();
    assert!(matches!(error, SendError::Token(TokenError::VoucherExhausted { remaining_count: 3, .. })), "{error}");
    assert!(!error.is_retriable());
    assert_eq!(get_counts(&network, &device), (0, 3));

    tokio::join!(device.save_message(1), device.save_message(2), device.save_message(3));
    assert_eq!(get_counts(&network, &device), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn refills_grow_only_while_they_follow_each_other_closely() {
    let (_network, device) = create_device_with_voucher(100_000);
    for (pause_s, expected_count) in [(0, 32), (0, 64), (0, 128), (2, 32)] {
        tokio::time::sleep(Duration::from_secs(pause_s)).await;
        device.wallet.refill().await.unwrap();
        let tokens = device.store.read(|transaction| transaction.list_records("tokens", usize::MAX)).unwrap();
        assert_eq!(tokens.len(), expected_count);
        for (key, _) in tokens {
            device.store.write(|transaction| transaction.delete_record("tokens", &key)).unwrap();
        }
    }
}

pub fn generate_voucher(network: &TestNetwork) -> Voucher {
    Voucher::generate(&network.genesis.directory.issuers[0].node.id, &mut rand::rng())
}

fn count_stored_tokens(user: &User) -> usize {
    let count_records = |table| user.store.read(|transaction| transaction.count_records(table)).unwrap();
    count_records("tokens") + count_records("link_tokens")
}

async fn assert_saved(sender: &User, contact: &str) {
    let report = sender.send(contact, b"text", TIMEOUT).await.unwrap();
    assert_eq!(report.status, SendStatus::Saved, "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn a_voucher_counts_only_while_its_issuer_honours_it() {
    let (network, alice, _bob) = create_conversation();
    let voucher = generate_voucher(&network);
    alice.redeem_voucher(&voucher).await.unwrap();
    network.lock().nodes.voucher_refusals.push((voucher, Refusal::UnknownVoucher));
    alice.prefetch_tokens(40).await.unwrap_err();
    assert_eq!(alice.get_status().unwrap().count_available_tokens(), 32);
    network.lock().nodes.voucher_refusals.clear();
    alice.prefetch_tokens(40).await.unwrap();
    assert_eq!(alice.get_status().unwrap().count_available_tokens(), 1000);
}

#[tokio::test(start_paused = true)]
async fn the_voucher_of_a_link_pays_while_the_own_issuer_refuses() {
    let (network, alice, _bob) = create_conversation();
    let (own_voucher, link) = (generate_voucher(&network), User::new(&network, 3).get_link(None).unwrap());
    alice.add_voucher(&own_voucher).unwrap();
    network.lock().nodes.voucher_refusals.push((own_voucher, Refusal::IssuerSuspended));
    alice.add_contact("tips", &ContactLink { voucher: Some(generate_voucher(&network)), ..link }).unwrap();
    assert_saved(&alice, "tips").await;
    assert_eq!(network.lock().nodes.voucher_quota, 999);
}

#[tokio::test(start_paused = true)]
async fn the_voucher_of_a_link_pays_for_no_concurrent_message_to_another_contact() {
    for delay_ms in (0..1500).step_by(50) {
        let (network, alice, bob) = create_conversation();
        let (tips, refused_voucher) = (User::new(&network, 3), generate_voucher(&network));
        network.lock().nodes.voucher_refusals.push((refused_voucher, Refusal::UnknownVoucher));
        for (name, user, voucher) in [("tips", &tips, generate_voucher(&network)), ("bob", &bob, refused_voucher)] {
            alice.add_contact(name, &ContactLink { voucher: Some(voucher), ..user.get_link(None).unwrap() }).unwrap();
        }
        let send_later = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            alice.send("bob", b"unpaid", TIMEOUT).await
        };
        let (unpaid_result, result) = tokio::join!(send_later, alice.send("tips", b"tip", TIMEOUT));
        assert!(unpaid_result.is_err(), "delay_ms={delay_ms}");
        assert_eq!((result.unwrap().status, network.lock().nodes.voucher_quota), (SendStatus::Saved, 999));
    }
}

#[tokio::test(start_paused = true)]
async fn the_voucher_of_a_link_pays_for_no_message_of_another_process() {
    let (network, alice, _bob) = create_conversation();
    let link = User::new(&network, 3).get_link(None).unwrap();
    alice.add_contact("tips", &ContactLink { voucher: Some(generate_voucher(&network)), ..link }).unwrap();
    network.lock().faults.byte_duration = Duration::from_secs(8) / 32_000;
    let (other_process, body) = (User::open(&network, alice.store.clone(), 4), vec![0; 60_000]);
    let wait_for_first_batch = async {
        while count_stored_tokens(&other_process) == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        biased;
        result = alice.send("tips", &body, TIMEOUT) => panic!("the send ended before its first batch was seen: {result:?}"),
        () = wait_for_first_batch => {}
    }
    assert!(
        other_process.send("bob", b"unpaid", TIMEOUT).await.is_err(),
        "the link's voucher paid for another message"
    );
    let (copy, token_count) = (alice.copy_identity(5), count_stored_tokens(&alice));
    copy.remove_contact("bob").unwrap();
    assert_eq!(count_stored_tokens(&copy), token_count);
    copy.remove_contact("tips").unwrap();
    assert_eq!(count_stored_tokens(&copy), 0, "a token identifies the removed contact");

    other_process.retry_outbox(TIMEOUT).await.unwrap();
    assert!(alice.list_outbox().unwrap().is_empty());
    assert_eq!((network.lock().nodes.voucher_quota, count_stored_tokens(&alice)), (1000 - 59, 0));
}

#[tokio::test(start_paused = true)]
async fn a_stalled_redemption_of_a_link_voucher_delays_no_other_redemption() {
    let (network, alice, _bob) = create_conversation();
    let stalled_voucher = generate_voucher(&network);
    network.lock().nodes.voucher_refusals.push((stalled_voucher, Refusal::Overloaded));
    for (name, seed, voucher) in [("stalled", 3, stalled_voucher), ("tips", 4, generate_voucher(&network))] {
        let link = User::new(&network, seed).get_link(None).unwrap();
        alice.add_contact(name, &ContactLink { voucher: Some(voucher), ..link }).unwrap();
    }
    let send_later = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        for name in ["tips", "bob"] {
            assert_eq!(alice.send(name, b"paid", Duration::from_secs(5)).await.unwrap().status, SendStatus::Saved);
            alice.add_voucher(&generate_voucher(&network)).unwrap();
        }
    };
    let (result, ()) = tokio::join!(alice.send("stalled", b"text", TIMEOUT / 4), send_later);
    result.unwrap();
}

#[tokio::test(start_paused = true)]
async fn concurrent_messages_take_exactly_their_tokens_from_one_link_voucher() {
    for delay_ms in (0..600).step_by(50) {
        let (network, alice, _bob) = create_conversation();
        let link = User::new(&network, 3).get_link(None).unwrap();
        alice.add_contact("tips", &ContactLink { voucher: Some(generate_voucher(&network)), ..link }).unwrap();
        alice.mint_tokens(1);
        let send_message = async |envelope_count: usize| {
            tokio::time::sleep(Duration::from_millis(delay_ms * (4 - envelope_count as u64))).await;
            let report = alice.send("tips", &vec![0; 1000 * envelope_count], TIMEOUT).await.unwrap();
            assert_eq!(report.status, SendStatus::Saved);
        };
        futures::future::join_all((1..=4).map(send_message)).await;
        assert_eq!((network.lock().nodes.voucher_quota, count_stored_tokens(&alice)), (991, 0), "delay_ms={delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_redemption_of_a_link_voucher_delays_no_message_that_has_tokens() {
    let (network, alice, _bob) = create_conversation();
    let link = User::new(&network, 3).get_link(None).unwrap();
    alice.add_contact("tips", &ContactLink { voucher: Some(generate_voucher(&network)), ..link }).unwrap();
    alice.mint_tokens(1);
    network.lock().nodes.issuer_overload_end = network.get_time() + TIMEOUT;
    let send_later = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        alice.send("bob", b"paid", Duration::from_secs(5)).await
    };
    let (_, result) = tokio::join!(alice.send("tips", &[0; 3000], TIMEOUT / 4), send_later);
    assert_eq!(result.unwrap().status, SendStatus::Saved);
}

#[tokio::test(start_paused = true)]
async fn a_message_is_sealed_again_after_the_suspension_of_its_issuer() {
    let (network, alice, _bob) = create_conversation();
    alice.save_text("bob", "first").await;
    alice.mint_tokens(1);
    let other_signer = TokenSigner::generate(FIRST_EPOCH);
    alice.import_tokens(vec![other_signer.mint_token(&mut rand::rng())]).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    network.publish_version(|directory| {
        directory.settings.suspended_issuers.insert(directory.issuers[0].index);
        directory.settings.updated_at = directory.timestamp;
    });
    assert_saved(&alice, "bob").await;
}

#[tokio::test(start_paused = true)]
async fn a_restored_sender_replaces_its_whole_stock_of_spent_tokens() {
    let (network, alice, _bob) = create_conversation();
    let tokens = Vec::from_iter((0..50).map(|_| TOKEN_SIGNER.mint_token(&mut rand::rng())));
    alice.import_tokens(tokens.clone()).unwrap();
    for _ in &tokens {
        assert_saved(&alice, "bob").await;
    }
    alice.import_tokens(tokens.clone()).unwrap();
    alice.add_voucher(&generate_voucher(&network)).unwrap();
    network.lock().nodes.fragments.clear();
    assert_saved(&alice, "bob").await;
    let nodes = &network.lock().nodes;
    for fragment in nodes.fragments.values().flatten() {
        let id = fragment.manifest.public.token.compute_id();
        assert!(tokens.iter().all(|token| token.token().compute_id() != id), "a token paid for two envelopes");
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_sends_share_their_redemptions() {
    let (network, alice, _bob) = create_conversation();
    alice.add_voucher(&generate_voucher(&network)).unwrap();
    let sends = futures::future::join_all((0..100).map(|_| assert_saved(&alice, "bob")));
    timeout(Duration::from_secs(15), sends).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_thousand_waiting_sends_check_the_outbox_200_times_a_second_and_all_notice_their_withdrawal() {
    let (network, device) = create_device_with_voucher(1000);
    network.lock().nodes.issuer_overload_end = network.get_time() + Duration::from_secs(3600);
    let (check_count, withdrawal_time) = (AtomicUsize::new(0), Instant::now() + Duration::from_secs(20));
    let message = OutgoingMessage {
        id: MessageId([0; 16]),
        envelope_count: 1,
        recipient: device.recipient.keys(),
        is_queued: &|_| {
            check_count.fetch_add(1, Ordering::Relaxed);
            Ok(Instant::now() < withdrawal_time)
        },
        guard_half: GuardHalf(false),
        seal: &|_, _| panic!("the issuer has signed no token"),
        commit_seal: &|_| Ok(true),
        record_progress: &|| {},
    };
    let sender = Sender::new(device.router.clone(), device.wallet.clone(), device.store.clone());
    let sends = (0..1000).map(|_| async { sender.with_link_voucher(None).send(&message).await });
    let results = timeout(Duration::from_secs(27), futures::future::join_all(sends)).await.unwrap();
    assert!(results.iter().all(|result| matches!(result, Err(SendError::NotQueued))));
    // Each attempt also has a first and a last check.
    assert!(check_count.into_inner() <= 20 * 200 + 2 * 1000);
}

#[tokio::test(start_paused = true)]
async fn a_send_to_a_list_that_is_interrupted_during_its_redemption_opens_no_connection() {
    let (network, alice, _bob) = create_conversation();
    alice.add_voucher(&generate_voucher(&network)).unwrap();
    alice.add_contact("carol", &User::new(&network, 3).get_link(None).unwrap()).unwrap();
    alice.create_broadcast_list("staff", &["bob".to_owned(), "carol".to_owned()]).unwrap();
    let suspend = async {
        tokio::time::sleep(Duration::from_millis(400)).await;
        alice.interrupt_sends();
        alice.suspend();
    };
    let options = SendOptions::default();
    tokio::join!(alice.send_message("staff", b"text", &options, TIMEOUT), suspend).0.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(network.lock().open_link_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_redemption_waits_up_to_a_minute_for_an_overloaded_issuer() {
    for (overload_s, expected) in [(30, true), (3600, false)] {
        let (network, device) = create_device_with_voucher(1000);
        let voucher = Voucher::generate(&network.genesis.directory.issuers[0].node.id, &mut device.router.fork_rng());
        let start_overload =
            || network.lock().nodes.issuer_overload_end = network.get_time() + Duration::from_secs(overload_s);
        start_overload();
        assert_eq!(User::new(&network, 1).redeem_voucher(&voucher).await.is_ok(), expected);
        start_overload();
        assert_eq!(device.wallet.prefetch(10).await.is_ok(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn forty_redemptions_share_one_wait_for_an_overloaded_issuer() {
    let (network, device) = create_device_with_voucher(1000);
    network.lock().nodes.issuer_overload_end = network.get_time() + Duration::from_secs(86_400);
    let redemptions = futures::future::join_all((0..40).map(|_| device.wallet.prefetch(1)));
    let results = tokio::time::timeout(Duration::from_secs(120), redemptions).await.expect("they wait in turn");
    assert!(results.iter().all(|result| result.as_ref().is_err_and(|error| error.is_retriable())));
    network.lock().nodes.issuer_overload_end = network.get_time();
    device.wallet.prefetch(1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_new_voucher_pays_while_redemptions_wait_for_an_overloaded_one() {
    for (delay_s, retry_delay_ms) in [(1, 1), (20, 10), (59, 100), (70, 1000)] {
        let network = TestNetwork::new();
        let (alice, vouchers) = (User::new(&network, 1), [generate_voucher(&network), generate_voucher(&network)]);
        alice.add_voucher(&vouchers[0]).unwrap();
        network.lock().nodes.voucher_refusals.push((vouchers[0], Refusal::Overloaded));
        let retry_prefetch = async |_| {
            while alice.prefetch_tokens(1).await.is_err() {
                tokio::time::sleep(Duration::from_millis(retry_delay_ms)).await;
            }
        };
        let add_voucher = async {
            tokio::time::sleep(Duration::from_secs(delay_s)).await;
            timeout(Duration::from_secs(90), alice.redeem_voucher(&vouchers[1])).await
        };
        let (_, result) = tokio::join!(futures::future::join_all((0..40).map(retry_prefetch)), add_voucher);
        assert!(matches!(result, Ok(Ok(()))), "delay_s={delay_s}: {result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_second_voucher_pays_while_the_first_issuer_lacks_its_key() {
    let (network, alice, _bob) = create_conversation();
    let vouchers = [generate_voucher(&network), generate_voucher(&network)];
    vouchers.iter().for_each(|voucher| alice.add_voucher(voucher).unwrap());
    network.lock().nodes.voucher_refusals.push((vouchers[0], Refusal::UnknownIssuerKey));
    assert_saved(&alice, "bob").await;
}

/// Suspends a client during one of its writes, as another thread can.
#[derive(Default)]
struct SuspendingStore {
    store: MemoryStore,
    /// The client, and the number of writes that precede its suspension.
    trigger: Mutex<Option<(Client, usize)>>,
}

impl Store for SuspendingStore {
    fn begin_transaction(&self, mode: AccessMode) -> Result<Box<dyn Transaction + '_>, StoreError> {
        let trigger = self.trigger.lock().take_if(|_| matches!(mode, AccessMode::Write));
        match trigger {
            Some((client, 0)) => client.suspend(),
            Some((client, write_count)) => *self.trigger.lock() = Some((client, write_count - 1)),
            None => {}
        }
        self.store.begin_transaction(mode)
    }
}

#[tokio::test(start_paused = true)]
async fn a_refill_that_is_running_during_a_suspension_opens_no_connection() {
    for write_count in 0.. {
        let ((network, _, bob), store) = (create_conversation(), Arc::<SuspendingStore>::default());
        let alice = User::open(&network, store.clone(), 1);
        alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        alice.add_voucher(&generate_voucher(&network)).unwrap();
        alice.save_text("bob", "text").await;
        *store.trigger.lock() = Some((Client::clone(&alice), write_count));
        tokio::time::sleep(Duration::from_secs(5)).await;
        if store.trigger.lock().take().is_some() {
            return assert!(write_count > 1, "no refill has run");
        }
        assert_eq!(network.lock().open_link_count, 0, "write_count={write_count}");
        alice.refill_tokens().await.unwrap();
        assert_eq!(alice.get_status().unwrap().token_count, 32, "write_count={write_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_source_keeps_the_replaced_voucher_of_a_link_after_an_absence_and_after_adding_the_link_again() {
    let network = TestNetwork::new();
    let (owner, source) = (User::new(&network, 1), User::new(&network, 2));
    let vouchers = [(); 3].map(|()| Some(generate_voucher(&network)));
    let link = owner.check_and_publish_mailbox("default", vouchers[0]).await.unwrap();
    source.add_contact("desk", &link).unwrap();
    assert_saved(&source, "desk").await;
    let name = crate::identity::receive_message(&owner).await.contact;
    owner.check_and_publish_mailbox("default", vouchers[1]).await.unwrap();
    for day_count in [0, 10] {
        crate::absences::skip_days(&network, day_count).await;
        owner.run_poll(gullwing_client::PollMode::Full).await;
        crate::absences::refill_tokens(&network, &owner, 2);
        assert_saved(&owner, &name).await;
    }
    source.run_poll(gullwing_client::PollMode::Full).await;
    let get_voucher = || crate::moves::get_contact(&source, "desk").link.unwrap().voucher;
    assert!(get_voucher() == vouchers[1]);
    for (added_index, expected_index) in [(0, 1), (2, 2)] {
        source.add_contact("desk", &ContactLink { voucher: vouchers[added_index], ..link }).unwrap();
        assert!(get_voucher() == vouchers[expected_index], "added_index={added_index}");
    }
}
