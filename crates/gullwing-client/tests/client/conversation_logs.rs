//! The order, confirmations and missing reports of a conversation after restores, withdrawals and key changes.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::DeliveryState::{Confirmed, Missing, Unconfirmed};
use gullwing_client::PollMode::{Full, Immediate, Routine};
use gullwing_client::{ClientError, Event, HistoryQuery, MessageId, RecoveryCode, Retirement, SendOptions, SendStatus};
use gullwing_protocol::message::{
    ConversationHeader, MessageKind, MessageReference, MessageSeed, StreamId, split_message,
};
use gullwing_protocol::token_signer::TokenSigner;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep};

use crate::contacts::move_alice;
use crate::delivery::{list_delivery_states, lose_text, request_confirmation};
use crate::identity::{receive_message, store_part};
use crate::moves::{
    deliver_envelopes, find_sender, flush_outbox, has_mailbox, pad_text, retire_mailbox, send_delayed_messages,
    take_envelopes,
};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::outbox::silence_storage_relays;
use crate::rollbacks::{create_fork_below_gap, create_random_branches};
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts, create_recoverable_contacts};

const SCENARIO_COUNT: u64 = 16;
const ACTION_COUNT: u64 = 12;
const ORDER_COUNT: u64 = 3;

fn get_last_id(user: &User) -> MessageId {
    user.list_history(None).unwrap().pop().unwrap().id
}

async fn list_missing_ids(user: &User) -> Vec<Option<MessageId>> {
    user.run_poll(Full).await.missing.into_iter().map(|message| message.id).collect()
}

/// Lets Alice receive a reply, and send what it makes her repeat.
async fn exchange_reply(alice: &User, bob: &User) {
    bob.save_text("alice", "reply").await;
    alice.mint_tokens(9);
    alice.run_poll(Full).await;
    sleep(HOUR).await;
    alice.run_poll(Full).await;
}

/// Returns a restored backup of `user`, whose contact list has been checked.
fn restore_and_check(user: &User, seed: u64) -> User {
    let restored = user.restore_identity(seed);
    restored.confirm_contact_list().unwrap();
    restored
}

/// Lets the query of the restored Alice and Bob's answer pass, without a message of either user.
async fn exchange_reports(alice: &User, bob: &User) {
    for user in [alice, bob] {
        user.run_poll(Full).await;
        send_delayed_messages(user).await;
    }
    alice.run_poll(Full).await;
}

/// Bob writes, withdraws, moves, and is restored from backups. Copies of Alice fetch the envelopes in random orders.
async fn check_scenario(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (network, alice, mut bob) = create_mutual_contacts();
    let (mut backups, mut texts, has_moves) = (vec![bob.copy_identity(10)], Vec::new(), seed.is_multiple_of(4));
    for index in 0..ACTION_COUNT {
        match rng.random_range(0..6) {
            0 | 1 if has_moves => _ = move_alice(&bob, &index.to_string()).await,
            0 => backups.push(bob.copy_identity(20 + index)),
            1 => bob = backups[rng.random_range(0..backups.len())].restore_identity(40 + index),
            2 => {
                let id = bob.enqueue_message("alice", b"withdrawn").unwrap();
                texts.push(format!("after withdrawal {index}"));
                bob.save_text("alice", texts.last().unwrap()).await;
                bob.delete_message(id).unwrap();
                flush_outbox(&bob).await;
            }
            _ => {}
        }
        if rng.random_ratio(3, 4) || index + 1 == ACTION_COUNT {
            texts.push(index.to_string());
            bob.save_text("alice", texts.last().unwrap()).await;
        }
        sleep(Duration::from_secs(5)).await;
    }
    let mut envelopes = take_envelopes(&network);
    for order_index in 0..ORDER_COUNT {
        let (recipient, sender) = (alice.copy_identity(100 + order_index), bob.copy_identity(200 + order_index));
        let (events, context) = (recipient.record_events(), format!("seed={seed}, order={order_index}"));
        envelopes.shuffle(&mut rng);
        // An envelope that cannot be rebuilt yet defers every report until the last one has arrived.
        let (last_envelope, other_envelopes) = envelopes.split_last().unwrap();
        let mut partial_envelope = last_envelope.clone();
        partial_envelope.values_mut().filter(|fragments| !fragments.is_empty()).skip(1).for_each(Vec::clear);
        for envelope in other_envelopes {
            let mut fragments = envelope.clone();
            partial_envelope
                .iter()
                .for_each(|(relay, partial)| fragments.entry(*relay).or_default().extend(partial.clone()));
            deliver_envelopes(&network, &recipient, &[fragments]).await;
        }
        deliver_envelopes(&network, &recipient, std::slice::from_ref(last_envelope)).await;
        assert_eq!(recipient.list_received_texts(), texts, "{context}");
        assert!(!events.try_iter().any(|event| matches!(event, Event::Missing(_))), "{context}");
        recipient.save_text("bob", "reply").await;
        sender.run_poll(Full).await;
        let states = list_delivery_states(&sender);
        assert!(states.iter().all(|state| *state == Confirmed), "{context}: {states:?}");
        assert!(sender.list_outbox().unwrap().is_empty(), "{context}");
    }
}

#[tokio::test(start_paused = true)]
async fn every_arrival_order_gives_the_same_history_reports_and_confirmations() {
    for seed in 0..SCENARIO_COUNT {
        check_scenario(seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_confirms_a_backlog_that_had_more_than_1024_gaps() {
    const MESSAGE_COUNT: usize = 2200;
    let (network, alice, bob) = create_mutual_contacts();
    let ids = Vec::from_iter((0..MESSAGE_COUNT).map(|_| alice.enqueue_message("bob", b"text").unwrap()));
    alice.mint_tokens(MESSAGE_COUNT);
    for first_index in [1, 0] {
        for id in ids[first_index..].iter().step_by(2) {
            assert_eq!(alice.transmit_message(*id, TIMEOUT).await.unwrap().status, SendStatus::Saved);
        }
        let report = bob.run_poll(Full).await;
        assert_eq!((report.delivered.len(), report.missing.len()), (MESSAGE_COUNT / 2, 0));
        network.lock().nodes.fragments.clear();
    }
    exchange_reply(&alice, &bob).await;
    assert_eq!(list_delivery_states(&alice).iter().filter(|state| **state == Confirmed).count(), MESSAGE_COUNT);
}

#[tokio::test(start_paused = true)]
async fn a_restored_sender_is_confirmed_by_itself_however_many_messages_it_has_forgotten() {
    for forgotten_count in [1, 70, 150, 1100] {
        let (_network, alice, bob) = create_mutual_contacts();
        alice.save_text("bob", "in the backup").await;
        let restored = restore_and_check(&alice, 3);
        for _ in 0..forgotten_count {
            alice.save_text("bob", "forgotten").await;
        }
        exchange_reports(&restored, &bob).await;
        assert_eq!(list_delivery_states(&restored), [Confirmed], "forgotten_count={forgotten_count}");
        restored.save_text("bob", "after the restore").await;
        assert_eq!(list_missing_ids(&bob).await, []);
        exchange_reply(&restored, &bob).await;
        assert_eq!(list_delivery_states(&restored), [Confirmed; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copied_data_directory_detects_that_it_is_one_and_is_confirmed_by_itself() {
    for forgotten_count in [1, 150] {
        let (_network, alice, bob) = create_mutual_contacts();
        alice.save_text("bob", "in the copy").await;
        let copy = alice.copy_identity(3);
        for _ in 0..forgotten_count {
            alice.save_text("bob", "forgotten").await;
        }
        bob.run_poll(Full).await;
        bob.save_text("alice", "reply").await;
        exchange_reports(&copy, &bob).await;
        assert_eq!(list_delivery_states(&copy), [Confirmed], "forgotten_count={forgotten_count}");
        copy.save_text("bob", "last").await;
        assert_eq!(list_missing_ids(&bob).await, []);
        assert_eq!(bob.list_received_texts().last().unwrap(), "last");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_client_sends_nothing_until_its_contact_list_is_checked() {
    for is_following in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        let carol = User::new(&network, 3);
        alice.add_contact("carol", &carol.get_link(None).unwrap()).unwrap();
        alice.save_text("bob", "unconfirmed").await;
        bob.run_poll(Full).await;
        for name in ["bob", "carol"] {
            alice.enqueue_message(name, b"pending").unwrap();
        }
        request_confirmation(&bob, "alice").await;
        let restored = alice.restore_identity(4);
        restored.mint_tokens(9);
        let run_client = async || {
            for _ in 0..2 {
                network.publish_directory(&[]);
                match is_following {
                    true => drop(tokio::time::timeout(HOUR / 4, restored.follow()).await.unwrap_err()),
                    false => drop(tokio::join!(restored.run_poll(Full), sleep(HOUR / 4))),
                }
            }
        };
        run_client().await;
        assert_eq!((restored.count_tokens().unwrap(), restored.has_unchecked_contacts().unwrap()), (9, true));
        let entries = restored.list_outbox().unwrap();
        assert!(entries.len() == 3 && entries.iter().all(|entry| entry.pending_reason.is_some()), "{entries:?}");

        restored.save_text("carol", "explicit").await;
        run_client().await;
        assert_eq!(carol.receive_texts(Full).await, ["pending", "explicit"]);
        assert_eq!(bob.receive_texts(Full).await, [""; 0]);
        restored.confirm_contact_list().unwrap();
        run_client().await;
        assert_eq!(bob.receive_texts(Full).await, ["pending"]);
        assert_eq!(list_delivery_states(&bob), [Confirmed]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_sender_repeats_the_gap_below_a_message_that_it_has_forgotten() {
    let (network, alice, bob) = create_mutual_contacts();
    for text in ["1", "2", "3"] {
        lose_text(&network, &alice, text).await;
    }
    let restored = restore_and_check(&alice, 3);
    alice.save_text("bob", "4").await;
    assert_eq!(list_missing_ids(&bob).await.len(), 3);
    exchange_reply(&restored, &bob).await;
    assert_eq!(bob.receive_texts(Full).await, ["1", "2", "3"]);
}

/// The sender is a copied data directory. The recipient's envelopes are the same for any number of lost messages from 1 to 3, so it can report only one.
#[tokio::test(start_paused = true)]
async fn one_reply_brings_back_all_lost_messages_that_reuse_sequence_numbers() {
    for lost_count in 1..=3 {
        let (network, alice, bob) = create_mutual_contacts();
        alice.save_text("bob", "starts the stream").await;
        bob.run_poll(Full).await;
        bob.save_text("alice", "confirms it").await;
        alice.run_poll(Full).await;
        let mut backups = Vec::new();
        for index in 0..3 {
            backups.push(alice.copy_identity(3 + index));
            alice.save_text("bob", "earlier").await;
        }
        bob.run_poll(Full).await;
        let restored = &backups[3 - lost_count];
        for _ in 0..lost_count {
            lose_text(&network, restored, "lost").await;
        }
        let last_id = get_last_id(restored);
        restored.save_text("bob", "next").await;
        assert_eq!(list_missing_ids(&bob).await, [Some(last_id)]);
        exchange_reply(restored, &bob).await;
        // The copy cannot tell which of its three unconfirmed messages Bob has. It also sends a query.
        assert_eq!(restored.count_tokens().unwrap(), 9 - 4);
        let report = bob.run_poll(Full).await;
        assert_eq!((report.delivered.len(), report.missing.len()), (lost_count, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_confirmed_message_that_is_reported_missing_is_repeated_only_on_request() {
    let (network, alice, bob) = create_mutual_contacts();
    let restored = bob.copy_identity(3);
    alice.save_text("bob", "first").await;
    let id = get_last_id(&alice);
    bob.run_poll(Full).await;
    exchange_reply(&alice, &bob).await;
    alice.save_text("bob", "second").await;
    network.publish_directory(&[]);
    assert_eq!(list_missing_ids(&restored).await, [Some(id)]);

    let events = alice.record_events();
    for _ in 0..2 {
        exchange_reply(&alice, &restored).await;
        assert!(restored.receive_texts(Full).await.is_empty());
    }
    assert_eq!(list_delivery_states(&alice), [Missing, Confirmed]);
    let is_report = |event: &Event| matches!(event, Event::DeliveryChanged(message) if message.id == id);
    assert_eq!(events.try_iter().filter(is_report).count(), 1);
    alice.resend_message(id, TIMEOUT).await.unwrap();
    assert_eq!(restored.receive_texts(Full).await, ["first"]);
    exchange_reply(&alice, &restored).await;
    assert_eq!(list_delivery_states(&alice), [Confirmed; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_outlasts_an_older_report_and_is_final_after_the_retention() {
    let (network, alice, bob) = create_mutual_contacts();
    let id = lose_text(&network, &alice, "first").await;
    alice.save_text("bob", "second").await;
    assert_eq!(list_missing_ids(&bob).await, [Some(id)]);
    bob.save_text("alice", "delayed report").await;
    let delayed_report = take_envelopes(&network);
    alice.mint_tokens(1);
    alice.resend_message(id, TIMEOUT).await.unwrap();
    bob.run_poll(Full).await;
    exchange_reply(&alice, &bob).await;
    deliver_envelopes(&network, &alice, &delayed_report).await;
    assert_eq!(list_delivery_states(&alice), [Confirmed; 2]);

    // The seed is the optional field after the conversation's id.
    let list_records =
        || alice.store.read(|transaction| transaction.list_records("sent_messages_v4", usize::MAX)).unwrap();
    let count_seeds = || list_records().iter().filter(|(_, value)| value[16] == 1).count();
    assert_eq!(count_seeds(), 2);
    sleep(9 * DAY).await;
    network.publish_directory(&[]);
    alice.run_poll(Full).await;
    assert_eq!(count_seeds(), 0);
    assert_eq!(list_delivery_states(&alice), [Confirmed; 2]);
    assert!(matches!(alice.resend_message(id, TIMEOUT).await, Err(ClientError::ConfirmedMessage(_))));
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_saved_during_a_poll_is_not_missing() {
    let (network, alice, bob) = create_mutual_contacts();
    let ids = ["1", "2"].map(|text| alice.enqueue_message("bob", text.as_bytes()).unwrap());
    sleep(HOUR).await;
    alice.mint_tokens(2);
    alice.transmit_message(ids[0], TIMEOUT).await.unwrap();
    let first_envelope = take_envelopes(&network);
    alice.transmit_message(ids[1], TIMEOUT).await.unwrap();
    // One poll gets only the second message, as when both are saved after the holders of the first have answered.
    let events = bob.record_events();
    assert_eq!(bob.receive_texts(Routine).await, ["2"]);
    deliver_envelopes(&network, &bob, &first_envelope).await;
    assert_eq!(bob.list_received_texts(), ["1", "2"]);
    assert!(!events.try_iter().any(|event| matches!(event, Event::Missing(_))));
}

#[tokio::test(start_paused = true)]
async fn a_message_is_missing_only_after_its_sender_has_stated_that_it_is_saved() {
    for has_lost_message in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        if has_lost_message {
            lose_text(&network, &alice, "lost").await;
        }
        let id = alice.enqueue_message("bob", b"pending").unwrap();
        let mut missing_counts = Vec::new();
        for _ in 0..2 {
            alice.save_text("bob", "later").await;
            sleep(2 * DAY).await;
            network.publish_directory(&[]);
            missing_counts.push(list_missing_ids(&bob).await.len());
        }
        assert_eq!(missing_counts, [usize::from(has_lost_message), 0]);
        alice.mint_tokens(1);
        assert_eq!(alice.transmit_message(id, TIMEOUT).await.unwrap().status, SendStatus::Saved);
        network.lock().nodes.fragments.clear();
        alice.save_text("bob", "states the save").await;
        network.publish_directory(&[]);
        assert_eq!(list_missing_ids(&bob).await, [Some(id)]);
    }
}

#[tokio::test(start_paused = true)]
async fn version_1_messages_precede_numbered_ones() {
    let (network, alice, bob) = create_mutual_contacts();
    let (time, coding) = (network.get_time(), network.genesis.parameters.coding);
    sleep(HOUR).await;
    alice.save_text("bob", "3").await;
    bob.run_poll(Full).await;
    for index in [2, 1] {
        let (seed, sent_at) = (MessageSeed([index; 16]), time + Duration::from_millis(index.into()));
        let parts = split_message(seed, MessageKind::TEXT, sent_at, index.to_string().as_bytes(), coding);
        store_part(&network, &alice, &bob, "default", &parts.unwrap()[0], 5);
        bob.run_poll(Full).await;
    }
    assert_eq!(bob.list_received_texts(), ["1", "2", "3"]);
}

#[tokio::test(start_paused = true)]
async fn a_withdrawn_message_is_neither_missing_nor_confirmed() {
    for is_blocked in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        lose_text(&network, &alice, "lost").await;
        let id = alice.enqueue_message("bob", b"withdrawn").unwrap();
        let restored = alice.copy_identity(3);
        alice.save_text("bob", "second").await;
        if is_blocked {
            alice.block_contact("bob").unwrap();
            assert!(alice.list_outbox().unwrap().is_empty());
            alice.unblock_contact("bob").unwrap();
        } else {
            alice.delete_message(id).unwrap();
        }
        alice.save_text("bob", "third").await;
        assert!(alice.list_outbox().unwrap().is_empty());
        assert_eq!(list_missing_ids(&bob).await, [None], "no message that has arrived names the lost one");
        exchange_reply(&alice, &bob).await;
        assert_eq!(bob.receive_texts(Full).await, ["lost"]);

        bob.save_text("alice", "reply").await;
        restored.run_poll(Full).await;
        assert_eq!(list_delivery_states(&restored), [Confirmed, Unconfirmed]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_withdrawal_from_an_unknown_sender_hides_no_missing_message() {
    let (network, alice, bob) = create_conversation();
    for _ in 0..2 {
        lose_text(&network, &alice, "lost").await;
    }
    let id = alice.enqueue_message("bob", b"withdrawn").unwrap();
    alice.save_text("bob", "last").await;
    let envelopes = take_envelopes(&network);
    alice.delete_message(id).unwrap();
    flush_outbox(&alice).await;
    bob.run_poll(Full).await;
    network.lock().nodes.fragments = envelopes[0].clone();
    alice.save_text("bob", "states that the gap is saved").await;
    assert_eq!(list_missing_ids(&bob).await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_withdrawal_that_overtakes_a_move_leaves_no_message_with_a_stranger() {
    check_scenario(16).await;
}

#[tokio::test(start_paused = true)]
async fn a_deleted_pending_message_that_arrives_blocks_no_confirmation() {
    let (network, alice, bob) = create_mutual_contacts();
    silence_storage_relays(&network, &alice, &bob, 4).await;
    alice.mint_tokens(1);
    let report = alice.send("bob", b"deleted", TIMEOUT).await.unwrap();
    assert_eq!((report.status, report.relays.len()), (SendStatus::Pending, 4));
    alice.delete_message(report.id).unwrap();
    network.set_silent_relays(&[]);
    alice.save_text("bob", "last").await;
    assert_eq!(bob.receive_texts(Full).await, ["deleted", "last"]);
    exchange_reply(&alice, &bob).await;
    assert_eq!(list_delivery_states(&alice), [Confirmed; 2]);
}

/// Returns Alice and Bob, after Bob has moved Alice to another mailbox and lost her three messages.
async fn lose_texts_before_move() -> (TestNetwork, User, User, MessageId) {
    let (network, alice, bob) = create_mutual_contacts();
    for text in ["1", "2", "3"] {
        lose_text(&network, &alice, text).await;
    }
    let id = get_last_id(&alice);
    move_alice(&bob, "new").await;
    alice.run_poll(Full).await;
    (network, alice, bob, id)
}

#[tokio::test(start_paused = true)]
async fn a_resend_after_a_move_hides_no_missing_message() {
    let (_network, alice, bob, id) = lose_texts_before_move().await;
    alice.mint_tokens(1);
    alice.resend_message(id, TIMEOUT).await.unwrap();
    assert_eq!(list_missing_ids(&bob).await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_failed_resend_after_a_key_change_delays_no_missing_report() {
    for is_replaced in [false, true] {
        let (network, alice, mut bob, id) = lose_texts_before_move().await;
        if is_replaced {
            bob = User::new(&network, 3);
            alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        }
        alice.resend_message(id, TIMEOUT).await.unwrap_err();
        let lost_id = lose_text(&network, &alice, "lost").await;
        alice.save_text("bob", "last").await;
        assert!(list_missing_ids(&bob).await.contains(&Some(lost_id)));
    }
}

#[tokio::test(start_paused = true)]
async fn the_poll_that_reveals_a_gap_reports_it_with_two_mailboxes() {
    let (_network, alice, bob, id) = lose_texts_before_move().await;
    alice.mint_tokens(1);
    alice.resend_message(id, TIMEOUT).await.unwrap();
    assert_eq!(list_missing_ids(&bob).await.len(), 2, "the gap was left to the next poll");
}

/// With many mailboxes, a deferred fetch often reveals the gap.
#[tokio::test(start_paused = true)]
async fn a_poll_is_complete_only_with_the_report_of_its_gap_and_waits_at_most_10_minutes() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..48 {
        let network = TestNetwork::new();
        let (alice, bob) = (User::new(&network, 1), User::new(&network, 2 + seed));
        let links = Vec::from_iter((0..=seed % 16).map(|index| bob.create_mailbox(&index.to_string()).unwrap()));
        alice.add_contact("bob", links.last().unwrap()).unwrap();
        lose_text(&network, &alice, "lost").await;
        alice.save_text("bob", "next").await;

        let (events, start_time) = (bob.record_events(), Instant::now());
        let report = bob.run_poll(Full).await;
        assert!(start_time.elapsed() < Duration::from_secs(605), "seed={seed}");
        let is_deferred = !(events.try_iter().take_while(|event| !matches!(event, Event::Waiting(_))))
            .any(|event| matches!(event, Event::Delivered(_)));
        assert!(report.is_complete && report.retry_deadline.is_none(), "seed={seed}");
        assert_eq!((report.delivered.len(), report.missing.len()), (1, 1), "seed={seed}");
        network.publish_directory(&[]);
        assert_eq!(report.missing.len() + list_missing_ids(&bob).await.len(), 1, "seed={seed}");
        outcomes.insert(is_deferred);
    }
    assert_eq!(outcomes, [false, true].into(), "the seeds omit an outcome");
}

#[tokio::test(start_paused = true)]
async fn an_immediate_poll_reports_a_gap_without_waiting() {
    let (_network, alice, bob, _) = lose_texts_before_move().await;
    alice.save_text("bob", "4").await;
    let events = bob.record_events();
    assert_eq!(bob.run_poll(Immediate).await.missing.len(), 3);
    assert!(!events.try_iter().any(|event| matches!(event, Event::Waiting(_))));
}

#[tokio::test(start_paused = true)]
async fn the_owner_of_a_new_link_misses_no_message_to_the_replaced_one() {
    let (network, alice, _) = create_mutual_contacts();
    lose_text(&network, &alice, "to the replaced link").await;
    alice.enqueue_message("bob", b"1").unwrap();
    lose_text(&network, &alice, "also to the replaced link").await;
    alice.enqueue_message("bob", b"2").unwrap();
    let bob = User::new(&network, 3);
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    flush_outbox(&alice).await;
    alice.save_text("bob", "3").await;
    assert_eq!(list_missing_ids(&bob).await, []);
    assert_eq!(bob.list_received_texts(), ["1", "2", "3"]);
}

#[tokio::test(start_paused = true)]
async fn a_new_request_does_not_postpone_an_overdue_confirmation() {
    let (_network, alice, bob) = create_mutual_contacts();
    bob.mint_tokens(9);
    for _ in 0..2 {
        request_confirmation(&alice, "bob").await;
        bob.poll(Full, Duration::from_secs(30)).await.unwrap();
        sleep(HOUR).await;
    }
    alice.run_poll(Full).await;
    assert_eq!(list_delivery_states(&alice), [Confirmed; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_poll_reports_a_backlog_across_two_moves_under_its_senders_name() {
    for _ in 0..8 {
        let (_network, alice, bob) = create_mutual_contacts();
        bob.save_text("alice", "0").await;
        move_alice(&bob, "second").await;
        move_alice(&bob, "third").await;
        for text in ["1", "2", "3", "4"] {
            bob.save_text("alice", text).await;
        }
        let messages = alice.run_poll(Full).await.delivered.into_iter().map(|delivery| delivery.message);
        let (names, bodies): (Vec<_>, Vec<_>) = messages.map(|message| (message.contact, message.body)).unzip();
        assert_eq!((names, bodies.concat()), (vec!["bob".to_owned(); 5], b"01234".to_vec()));
    }
}

#[tokio::test(start_paused = true)]
async fn the_pages_of_a_history_with_a_message_to_oneself_have_every_entry() {
    let (_network, alice, _) = create_mutual_contacts();
    alice.add_contact("self", &alice.get_link(None).unwrap()).unwrap();
    for contact in ["bob", "self", "bob", "bob"] {
        alice.save_text(contact, "text").await;
    }
    alice.run_poll(Full).await;
    let history = alice.list_history(None).unwrap();
    assert_eq!(history.len(), 5);
    for limit in 1..=4 {
        let mut messages: Vec<gullwing_client::Message> = Vec::new();
        for _ in 0..history.len() {
            let query = HistoryQuery {
                before: messages.first().map(|first| first.id),
                limit: Some(limit),
                ..Default::default()
            };
            messages.splice(..0, alice.query_history(&query).unwrap());
        }
        assert_eq!(messages, history, "limit={limit}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_recipient_that_has_deleted_its_log_revokes_no_confirmation() {
    for is_removed in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        for text in ["1", "2"] {
            alice.save_text("bob", text).await;
        }
        bob.run_poll(Full).await;
        exchange_reply(&alice, &bob).await;
        match is_removed {
            true => bob.remove_contact("alice").unwrap(),
            false => bob.add_contact("alice", &User::new(&network, 3).get_link(None).unwrap()).unwrap(),
        }
        bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        alice.save_text("bob", "3").await;
        assert_eq!(list_missing_ids(&bob).await, []);
        exchange_reply(&alice, &bob).await;
        assert_eq!(list_delivery_states(&alice), [Confirmed; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn each_reply_confirms_its_conversation_after_a_retirement_into_a_known_mailbox() {
    for seed in 0..8 {
        let mut rng = StdRng::seed_from_u64(seed);
        let (_network, alice, bob) = create_mutual_contacts();
        bob.add_contact("tips", &alice.create_mailbox("tips").unwrap()).unwrap();
        let events = [alice.record_events(), bob.record_events()];
        for index in 0..8 {
            if index == 3 {
                alice.retire_mailbox("tips", Some("default"), Retirement::Graceful).unwrap();
                flush_outbox(&alice).await;
                bob.run_poll(Full).await;
            }
            let mut name = "";
            for _ in 0..rng.random_range(1..4) {
                let is_tip = if index < 2 { index == 0 } else { rng.random() };
                name = if is_tip { "tips" } else { "alice" };
                bob.save_text(name, "text").await;
            }
            assert_eq!(list_missing_ids(&alice).await, [], "seed={seed}");
            alice.save_text("bob", &if rng.random() { pad_text("reply") } else { "reply".to_owned() }).await;
            assert_eq!(list_missing_ids(&bob).await, [], "seed={seed}");
            let mut states = bob.list_history(Some(name)).unwrap().into_iter().filter_map(|message| message.delivery);
            assert!(states.all(|state| state == Confirmed), "seed={seed}, index={index}");
            assert!(alice.list_outbox().unwrap().is_empty() && bob.list_outbox().unwrap().is_empty(), "seed={seed}");
        }
        for name in ["tips", "alice"] {
            bob.save_text(name, "last").await;
        }
        alice.run_poll(Full).await;
        assert_eq!(list_delivery_states(&alice), [Confirmed; 8], "seed={seed}");
        let is_revocation =
            |event| matches!(event, Event::DeliveryChanged(message) if message.delivery == Some(Missing));
        assert!(!events.iter().flat_map(|events| events.try_iter()).any(is_revocation), "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_resend_comes_from_the_mailbox_in_which_its_message_was_written() {
    let (network, alice, bob) = create_mutual_contacts();
    bob.add_contact("tip-line", &alice.create_mailbox("tips").unwrap()).unwrap();
    let saved_id = lose_text(&network, &alice, "saved").await;
    let failed_id = alice.send_message("bob", b"failed", &SendOptions::default(), TIMEOUT).await.unwrap()[0].id;
    bob.save_text("tip-line", "who runs this?").await;
    alice.run_poll(Full).await;
    alice.mint_tokens(2);
    for id in [saved_id, failed_id] {
        alice.resend_message(id, TIMEOUT).await.unwrap();
    }
    bob.run_poll(Full).await;
    assert_eq!(["saved", "failed"].map(|text| find_sender(&bob, text).unwrap()), ["alice"; 2]);
}

#[tokio::test(start_paused = true)]
async fn messages_that_were_pending_at_a_move_keep_their_order() {
    let (network, alice, bob) = create_mutual_contacts();
    bob.save_text("alice", "1").await;
    for text in [b"2", b"3"] {
        bob.enqueue_message("alice", text).unwrap();
    }
    retire_mailbox(&bob, "default", "new").await;
    bob.save_text("alice", "4").await;
    let mut envelopes = take_envelopes(&network);
    for seed in 0..12 {
        let recipient = alice.copy_identity(10 + seed);
        envelopes.shuffle(&mut StdRng::seed_from_u64(seed));
        deliver_envelopes(&network, &recipient, &envelopes).await;
        assert_eq!(recipient.list_received_texts(), ["1", "2", "3", "4"], "seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delivery_to_another_mailbox_does_not_release_a_backlog_to_the_event_log() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.add_contact("second", &bob.create_mailbox("second").unwrap()).unwrap();
    bob.run_poll(Full).await;
    for index in 0..100u8 {
        alice.save_text("bob", &index.to_string()).await;
    }
    let cursor = bob.open_event_log().unwrap();
    network.lock().faults.byte_duration = Duration::from_micros(50);
    let send_during_backlog = async {
        while bob.list_received_texts().len() < 8 {
            sleep(Duration::from_millis(100)).await;
        }
        alice.save_text("second", "text").await;
    };
    tokio::join!(tokio::time::timeout(TIMEOUT, bob.follow()), send_during_backlog).0.unwrap_err();
    let get_text = |(_, event)| match event {
        Event::Delivered(delivery) => String::from_utf8(delivery.message.body).ok(),
        _ => None,
    };
    let texts = Vec::from_iter(bob.read_event_log(Some(cursor), 200).unwrap().events.into_iter().filter_map(get_text));
    let backlog = (0..100).map(|index: u8| index.to_string());
    assert_eq!(texts, Vec::from_iter(std::iter::once("text".to_owned()).chain(backlog)));
}

#[tokio::test(start_paused = true)]
async fn a_message_that_was_pending_at_a_move_has_its_senders_name_unless_the_device_is_revoked() {
    for is_thief in [false, true] {
        let (network, alice, phone, code) = create_recoverable_contacts();
        if is_thief {
            phone.recover_identity(&code, 3).await;
        }
        let mut announcements = take_envelopes(&network);
        let id = phone.enqueue_message("alice", b"pending").unwrap();
        phone.create_mailbox("successor").unwrap();
        phone.move_contact("alice", "successor").unwrap();
        phone.mint_tokens(1);
        phone.transmit_message(id, TIMEOUT).await.unwrap();
        assert_eq!(receive_message(&alice).await.contact == "bob", !is_thief);
        flush_outbox(&phone).await;
        announcements.extend(take_envelopes(&network));
        deliver_envelopes(&network, &alice, &announcements).await;
        assert_eq!(find_sender(&alice, "pending").unwrap() == "bob", !is_thief);
    }
}

#[tokio::test(start_paused = true)]
async fn messages_that_are_fetched_after_their_senders_revocation_are_not_missing() {
    let (network, alice, phone, code) = create_recoverable_contacts();
    for text in ["1", "2", "3"] {
        phone.save_text("alice", text).await;
    }
    let (events, bob) = (alice.record_events(), phone.recover_identity(&code, 3).await);
    for _ in 0..2 {
        network.publish_directory(&[]);
        alice.run_poll(Full).await;
    }
    assert_eq!(alice.list_received_texts().len(), 3);
    assert!(!events.try_iter().any(|event| matches!(event, Event::Missing(_))));
    alice.save_text("bob", "reply").await;
    bob.run_poll(Full).await;
    assert_eq!(list_delivery_states(&bob), [Confirmed; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_contact_that_is_restored_to_before_two_moves_gets_another_notice() {
    let (_network, alice, bob) = create_mutual_contacts();
    let restored = alice.copy_identity(3);
    move_alice(&bob, "second").await;
    let link = move_alice(&bob, "third").await;
    alice.run_poll(Full).await;
    alice.save_text("bob", "acknowledges both moves").await;
    bob.run_poll(Full).await;

    restored.save_text("bob", "to the first mailbox").await;
    bob.mint_tokens(2);
    let token_count = bob.count_tokens().unwrap();
    bob.run_poll(Full).await;
    sleep(HOUR).await;
    bob.run_poll(Full).await;
    restored.run_poll(Full).await;
    let [contact] = restored.list_contacts().unwrap().try_into().unwrap();
    assert!(has_mailbox(&contact, &link) && !contact.has_conflict, "the contact was not moved: {contact:?}");
    restored.save_text("bob", "to the third mailbox").await;
    assert_eq!(receive_message(&bob).await.mailbox, "third");
    assert_eq!((bob.count_tokens().unwrap(), bob.list_outbox().unwrap().len()), (token_count - 1, 0));
}

#[tokio::test(start_paused = true)]
async fn the_event_log_keeps_the_missing_messages_of_a_merged_stranger() {
    let (network, _, bob) = create_mutual_contacts();
    let alice = User::new(&network, 3);
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    bob.open_event_log().unwrap();
    lose_text(&network, &alice, "lost").await;
    alice.save_text("bob", "last").await;
    assert_eq!(list_missing_ids(&bob).await.len(), 1);
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    let get_name = |(_, event)| if let Event::Missing(message) = event { message.contact } else { None };
    let events = bob.read_event_log(Some(0), 100).unwrap().events;
    assert_eq!(Vec::from_iter(events.into_iter().filter_map(get_name)), ["alice"]);
}

#[tokio::test(start_paused = true)]
async fn a_gap_below_two_branches_is_reported_once() {
    let (network, alice, bob) = create_mutual_contacts();
    for text in ["1", "2", "3"] {
        lose_text(&network, &alice, text).await;
    }
    let senders = [3, 4, 5].map(|seed| alice.copy_identity(seed));
    for sender in &senders[..2] {
        sender.save_text("bob", "4").await;
    }
    assert_eq!(list_missing_ids(&bob).await.len(), 3);
    senders[2].save_text("bob", "4").await;
    assert_eq!(list_missing_ids(&bob).await, []);
}

#[tokio::test(start_paused = true)]
async fn a_restored_sender_that_has_forgotten_messages_above_gaps_is_confirmed() {
    for (gap_count, forgotten_count) in [(1, 50), (1, 62), (10, 53), (20, 43), (20, 150)] {
        check_restore_above_gaps(gap_count, forgotten_count).await;
    }
}

async fn check_restore_above_gaps(gap_count: usize, forgotten_count: usize) {
    let (network, alice, bob) = create_mutual_contacts();
    for _ in 0..gap_count {
        for _ in 0..80 / gap_count {
            alice.save_text("bob", "below the gap").await;
        }
        bob.run_poll(Full).await;
        lose_text(&network, &alice, "lost").await;
    }
    alice.save_text("bob", "in the backup").await;
    let restored = restore_and_check(&alice, 3);
    for _ in 0..forgotten_count {
        alice.save_text("bob", "forgotten").await;
    }
    exchange_reports(&restored, &bob).await;
    assert_eq!(list_delivery_states(&restored).last(), Some(&Confirmed), "the reply did not confirm the message");
}

#[tokio::test(start_paused = true)]
async fn two_messages_that_stay_pending_beyond_the_retention_are_not_missing() {
    let (network, alice, bob) = create_mutual_contacts();
    for _ in 0..2 {
        alice.enqueue_message("bob", b"pending").unwrap();
    }
    for _ in 0..2 {
        alice.save_text("bob", "later").await;
        sleep(5 * DAY).await;
        network.publish_directory(&[]);
        assert_eq!(list_missing_ids(&bob).await, [], "a pending message was reported as missing");
    }
}

#[tokio::test(start_paused = true)]
async fn a_pending_message_of_a_silent_sender_is_not_missing() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.enqueue_message("bob", b"pending").unwrap();
    alice.save_text("bob", "later").await;
    bob.run_poll(Full).await;
    sleep(10 * DAY).await;
    network.publish_directory(&[]);
    assert_eq!(list_missing_ids(&bob).await, [], "a pending message was reported as missing");
}

#[tokio::test(start_paused = true)]
async fn the_number_that_a_pending_message_skips_is_not_missing() {
    let (network, alice, bob) = create_mutual_contacts();
    let ids = ["deleted", "pending"].map(|text| alice.enqueue_message("bob", text.as_bytes()).unwrap());
    alice.delete_message(ids[0]).unwrap();
    for _ in 0..2 {
        alice.save_text("bob", &pad_text("later")).await;
        sleep(5 * DAY).await;
        network.publish_directory(&[]);
        let report = bob.run_poll(Immediate).await;
        assert!(report.is_complete && report.missing.is_empty(), "{report:?}");
    }
}

/// Alice keeps writing for longer than the retention. Her pending messages are then saved, and arrive or are lost.
#[tokio::test(start_paused = true)]
async fn exactly_the_lost_messages_among_pending_ones_are_missing() {
    let signers = Vec::from_iter((1..=6).map(|index| TokenSigner::generate(FIRST_EPOCH + 5 * index)));
    for seed in 0..SCENARIO_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let (network, alice, bob) = create_mutual_contacts();
        let (mut pending_ids, mut lost_count, mut envelopes) = (Vec::new(), 0, Vec::new());
        for _ in 0..ACTION_COUNT {
            if rng.random() {
                pending_ids.push(alice.enqueue_message("bob", b"pending").unwrap());
            } else if rng.random() {
                lose_text(&network, &alice, "lost").await;
                lost_count += 1;
            } else {
                alice.save_text("bob", "delivered").await;
                envelopes.extend(take_envelopes(&network));
            }
        }
        let events = bob.record_events();
        let count_reports = || events.try_iter().filter(|event| matches!(event, Event::Missing(_))).count();
        let write_for_15_days = async |signers: &[TokenSigner]| {
            for signer in signers {
                alice.save_text("bob", "later").await;
                sleep(5 * DAY).await;
                network.publish_version(|directory| {
                    directory.issuers[0].keys.push(signer.public_key().clone());
                    directory.issuers[0].updated_at = directory.timestamp;
                });
                alice.import_tokens((0..=ACTION_COUNT).map(|_| signer.mint_token(&mut rand::rng())).collect()).unwrap();
                assert!(bob.run_poll(Immediate).await.is_complete);
            }
        };
        deliver_envelopes(&network, &bob, &envelopes).await;
        write_for_15_days(&signers[..3]).await;
        assert_eq!(count_reports(), std::mem::take(&mut lost_count), "seed={seed}");
        pending_ids.shuffle(&mut rng);
        for id in pending_ids {
            assert_eq!(alice.transmit_message(id, TIMEOUT).await.unwrap().status, SendStatus::Saved);
            if rng.random() {
                network.lock().nodes.fragments.clear();
                lost_count += 1;
            }
            bob.run_poll(Full).await;
        }
        write_for_15_days(&signers[3..]).await;
        assert_eq!(count_reports(), lost_count, "seed={seed}");
    }
}

/// Bob has two messages of Alice's backup and `forgotten_count` later ones. After her restore he lacks `lost_count`
/// messages.
async fn check_fork_below_gap(forgotten_count: usize, lost_count: usize) {
    let (network, restored, bob) = create_fork_below_gap(User::restore_identity, forgotten_count, lost_count).await;
    network.publish_directory(&[]);
    assert_eq!(list_missing_ids(&bob).await.len(), lost_count);
    bob.save_text("alice", "reply").await;
    restored.run_poll(Full).await;
    let expected_states = [vec![Confirmed; 2], vec![Unconfirmed; lost_count], vec![Confirmed; 70]].concat();
    assert!(
        list_delivery_states(&restored) == expected_states,
        "the reply left wrong states: forgotten_count={forgotten_count}, lost_count={lost_count}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_reply_confirms_a_backup_whose_successors_are_lost() {
    for (forgotten_count, lost_count) in [(2, 40), (70, 1), (25, 25), (40, 40), (80, 80), (200, 200), (1100, 1)] {
        check_fork_below_gap(forgotten_count, lost_count).await;
    }
}

/// Returns the restored Alice and Bob, who has the sequence numbers 1 and 4 of her first stream and 1 of her second.
async fn create_disjoint_branches() -> (User, User) {
    let (network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "1").await;
    bob.run_poll(Full).await;
    let restored = alice.restore_identity(3);
    for _ in 0..2 {
        lose_text(&network, &alice, "lost").await;
    }
    alice.save_text("bob", "2").await;
    restored.save_text("bob", "3").await;
    bob.run_poll(Full).await;
    (restored, bob)
}

#[tokio::test(start_paused = true)]
async fn branches_without_a_common_sequence_number_are_ordered_by_time() {
    let (alice, bob) = create_disjoint_branches().await;
    exchange_reply(&alice, &bob).await;
    alice.save_text("bob", "4").await;
    bob.run_poll(Full).await;
    assert_eq!(bob.list_received_texts(), ["1", "2", "3", "4"]);
}

#[tokio::test(start_paused = true)]
async fn branches_are_ordered_by_time_before_a_message_reveals_the_fork() {
    let (_, bob) = create_disjoint_branches().await;
    assert_eq!(bob.list_received_texts(), ["1", "2", "3"], "the history is out of order");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the history is out of order")]
async fn a_version_2_branch_is_ordered_by_time_before_a_message_reveals_the_fork() {
    let (network, alice, bob) = create_mutual_contacts();
    for (sequence, text) in [(3, b"1"), (1, b"2")] {
        let (seed, time, coding) = (MessageSeed([text[0]; 16]), network.get_time(), network.genesis.parameters.coding);
        let mut part = split_message(seed, MessageKind::TEXT, time, text, coding).unwrap().remove(0);
        let previous = (sequence > 1).then_some(MessageReference { sequence: sequence - 1, id: MessageId([2; 16]) });
        part.header = ConversationHeader { sequence, previous, ..Default::default() };
        store_part(&network, &alice, &bob, "default", &part, 5);
        sleep(HOUR).await;
    }
    assert_eq!(bob.receive_texts(Full).await.len(), 2);
    assert_eq!(bob.list_received_texts(), ["1", "2"], "the history is out of order");
}

/// Earlier releases did not keep their timestamps in order. Every third message is lost.
#[tokio::test(start_paused = true)]
async fn the_timestamps_of_a_version_2_branch_never_reorder_it() {
    for seed in 0..SCENARIO_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let (network, alice, bob) = create_mutual_contacts();
        let sequences = Vec::from_iter((1..=20_u8).filter(|sequence| sequence % 3 != 0));
        for &sequence in &sequences {
            let (time, text) = (network.get_time() - HOUR.mul_f64(rng.random()), sequence.to_string());
            let (seed, coding) = (MessageSeed([sequence; 16]), network.genesis.parameters.coding);
            let mut part = split_message(seed, MessageKind::TEXT, time, text.as_bytes(), coding).unwrap().remove(0);
            let id = MessageSeed([sequence - 1; 16]).derive_id();
            let previous = (sequence > 1).then_some(MessageReference { sequence: u32::from(sequence) - 1, id });
            part.header = ConversationHeader { sequence: sequence.into(), previous, ..Default::default() };
            store_part(&network, &alice, &bob, "default", &part, 5);
        }
        let mut envelopes = take_envelopes(&network);
        envelopes.shuffle(&mut rng);
        deliver_envelopes(&network, &bob, &envelopes).await;
        assert_eq!(bob.list_received_texts(), Vec::from_iter(sequences.iter().map(u8::to_string)), "seed={seed}");
    }
}

/// Alice's clock changes between the writing and the seal of each message, so their corrected times are in random order.
#[tokio::test(start_paused = true)]
async fn the_timestamps_of_one_branch_never_reorder_it() {
    for seed in 0..SCENARIO_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let (_network, alice, bob) = create_mutual_contacts();
        sleep(2 * HOUR).await;
        let mut delays = Vec::from_iter((1..=60).map(|minutes| Duration::from_secs(60 * minutes)));
        delays.reverse();
        delays.chunks_mut(rng.random_range(3..20)).for_each(|delays| delays.shuffle(&mut rng));
        let mut messages = Vec::from_iter(delays.into_iter().enumerate().map(|(index, delay)| {
            let text = index.to_string();
            (alice.restart_with_clock_delay(delay).enqueue_message("bob", text.as_bytes()).unwrap(), text)
        }));
        messages.retain(|_| rng.random_ratio(2, 3));
        let (mut ids, texts): (Vec<_>, Vec<_>) = messages.into_iter().unzip();
        ids.chunks_mut(rng.random_range(1..40)).for_each(|ids| ids.shuffle(&mut rng));
        assert!(!alice.list_history(None).unwrap().is_sorted_by_key(|message| message.timestamp), "seed={seed}");
        alice.mint_tokens(ids.len());
        for ids in ids.chunks(4) {
            futures::future::join_all(ids.iter().map(|id| alice.transmit_message(*id, TIMEOUT))).await;
        }
        bob.run_poll(Full).await;
        assert!(bob.list_history(None).unwrap().is_sorted_by_key(|message| message.timestamp), "seed={seed}");
        assert_eq!(bob.list_received_texts(), texts, "seed={seed}");
    }
}

/// Alice is restored from her latest backup, and some of her messages are lost.
#[tokio::test(start_paused = true)]
async fn a_reply_confirms_exactly_the_delivered_messages_after_restores_and_losses() {
    for seed in 0..SCENARIO_COUNT {
        let (_network, alice, bob) = create_random_branches(User::restore_identity, seed).await;
        bob.run_poll(Full).await;
        bob.save_text("alice", "reply").await;
        alice.run_poll(Full).await;
        for message in alice.list_history(None).unwrap() {
            assert_eq!(message.delivery == Some(Confirmed), message.body == b"delivered", "seed={seed}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_sender_is_told_of_a_missing_confirmed_message_from_before_its_own_move() {
    let (network, alice, bob) = create_mutual_contacts();
    let restored = bob.copy_identity(3);
    alice.save_text("bob", "first").await;
    bob.run_poll(Full).await;
    exchange_reply(&alice, &bob).await;
    retire_mailbox(&alice, "default", "new").await;
    alice.save_text("bob", "second").await;
    network.publish_directory(&[]);
    assert_eq!(list_missing_ids(&restored).await.len(), 1);
    exchange_reply(&alice, &restored).await;
    assert_eq!(list_delivery_states(&alice), [Missing, Confirmed], "the sender was not told");
}

#[tokio::test(start_paused = true)]
async fn a_loss_after_the_removal_of_a_conversation_revokes_no_earlier_confirmation() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "first").await;
    bob.run_poll(Full).await;
    exchange_reply(&alice, &bob).await;
    bob.remove_contact("alice").unwrap();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    lose_text(&network, &alice, "lost").await;
    alice.save_text("bob", "last").await;
    network.publish_directory(&[]);
    assert_eq!(list_missing_ids(&bob).await.len(), 1);
    exchange_reply(&alice, &bob).await;
    assert_eq!(list_delivery_states(&alice)[0], Confirmed, "the confirmation was revoked");
    assert_eq!(bob.receive_texts(Full).await, ["lost"]);
    exchange_reply(&alice, &bob).await;
    assert_eq!(list_delivery_states(&alice), [Confirmed; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_restored_recipient_revokes_a_confirmation_below_a_lost_message() {
    for (has_earlier_message, is_deleted) in [(false, false), (false, true), (true, false)] {
        let (network, alice, bob) = create_mutual_contacts();
        if has_earlier_message {
            alice.save_text("bob", "in the backup").await;
            bob.run_poll(Full).await;
        }
        let restored = bob.copy_identity(3);
        alice.save_text("bob", "confirmed").await;
        bob.run_poll(Full).await;
        exchange_reply(&alice, &bob).await;
        let id = lose_text(&network, &alice, "lost").await;
        alice.save_text("bob", "last").await;
        if is_deleted {
            alice.delete_message(id).unwrap();
        }
        for _ in 0..if has_earlier_message || is_deleted { 1 } else { 2 } {
            restored.run_poll(Full).await;
            exchange_reply(&alice, &restored).await;
        }
        assert_eq!(list_delivery_states(&alice)[usize::from(has_earlier_message)], Missing);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recipient_that_has_missed_two_moves_revokes_no_confirmation() {
    for is_replaced in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        alice.save_text("bob", "first").await;
        bob.run_poll(Full).await;
        exchange_reply(&alice, &bob).await;
        retire_mailbox(&alice, "default", "second").await;
        let link = retire_mailbox(&alice, "second", "third").await;
        take_envelopes(&network);
        if is_replaced {
            bob.add_contact("alice", &link).unwrap();
        }
        alice.save_text("bob", &"x".repeat(1000)).await;
        let name = receive_message(&bob).await.contact;
        assert_eq!(name, "alice", "is_replaced={is_replaced}");
        assert_eq!(list_missing_ids(&bob).await, []);
        bob.save_text(&name, "reply").await;
        alice.run_poll(Full).await;
        assert_eq!(list_delivery_states(&alice), [Confirmed; 2], "is_replaced={is_replaced}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_content_kind_is_delivered_with_its_kind_and_fills_its_number() {
    let (network, alice, bob) = create_mutual_contacts();
    let (time, coding, stream_id) = (network.get_time(), network.genesis.parameters.coding, StreamId([1; 8]));
    let mut previous = None;
    for (sequence, kind) in [(1, MessageKind(7)), (2, MessageKind::TEXT)] {
        let seed = MessageSeed([sequence as u8; 16]);
        let mut part = split_message(seed, kind, time, b"body", coding).unwrap().remove(0);
        let saved_ranges = vec![1..=sequence - 1];
        part.header = ConversationHeader { stream_id, sequence, previous, saved_ranges, ..Default::default() };
        store_part(&network, &alice, &bob, "default", &part, 5);
        previous = Some(MessageReference { sequence, id: seed.derive_id() });
    }
    assert_eq!(list_missing_ids(&bob).await, []);
    assert_eq!(Vec::from_iter(bob.list_history(None).unwrap().iter().map(|message| message.content_kind)), [7, 0]);
}

#[tokio::test(start_paused = true)]
async fn the_send_of_a_first_message_that_leaves_no_room_for_the_route_also_saves_the_route() {
    let network = TestNetwork::new();
    let (alice, bob) = (User::new(&network, 1), User::new(&network, 2));
    alice.set_first_recovery_code(&RecoveryCode::generate(&mut StdRng::seed_from_u64(1))).unwrap();
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    alice.mint_tokens(1);
    for _ in 0..2 {
        alice.save_text("bob", &"x".repeat(network.genesis.parameters.coding.body_capacity())).await;
        assert_eq!((alice.count_tokens().unwrap(), alice.list_outbox().unwrap().len()), (0, 0));
    }
    let name = bob.run_poll(Full).await.delivered.remove(0).message.contact;
    bob.save_text(&name, "reply").await;
    assert_eq!(alice.receive_texts(Full).await, ["reply"]);
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_fills_its_envelope_confirms() {
    let (network, alice, bob, _code) = create_recoverable_contacts();
    bob.save_text("alice", "first").await;
    alice.save_text("bob", "question").await;
    bob.run_poll(Full).await;
    bob.save_text("alice", &"x".repeat(network.genesis.parameters.coding.body_capacity())).await;
    alice.run_poll(Full).await;
    assert_eq!((list_delivery_states(&alice), bob.list_outbox().unwrap()), (vec![Confirmed], vec![]));
}

#[tokio::test(start_paused = true)]
async fn a_removed_contact_that_writes_again_has_only_its_lost_messages_reported() {
    let (network, alice, bob) = create_mutual_contacts();
    for text in ["1", "2", "3"] {
        alice.save_text("bob", text).await;
    }
    bob.run_poll(Full).await;
    bob.remove_contact("alice").unwrap();
    lose_text(&network, &alice, "4").await;
    let id = lose_text(&network, &alice, "5").await;
    alice.save_text("bob", "6").await;
    assert_eq!(list_missing_ids(&bob).await, [None, Some(id)]);
}
