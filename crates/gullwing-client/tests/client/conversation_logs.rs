//! The order, confirmations and missing reports of a conversation after restores, withdrawals and key changes.

use std::collections::BTreeSet;
use std::time::Duration;

use gullwing_client::DeliveryState::{Confirmed, Missing, Unconfirmed};
use gullwing_client::PollMode::{Full, Immediate, Routine};
use gullwing_client::{
    ClientError, ContactChangeReason, Event, HistoryQuery, MessageId, Retirement, SendOptions, SendStatus,
};
use gullwing_protocol::message::{ConversationHeader, MessageKind, MessageReference, MessageSeed, split_message};
use gullwing_protocol::token_signer::TokenSigner;
use itertools::Itertools as _;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use tokio::time::{Instant, sleep};

use crate::contacts::{list_changes, move_alice};
use crate::delivery::{list_delivery_states, lose_text, request_confirmation};
use crate::identity::{receive_message, store_part};
use crate::moves::{
    Envelope, deliver_envelopes, find_sender, flush_outbox, get_contact, pad_text, retire_mailbox, take_envelopes,
};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::outbox::silence_storage_relays;
use crate::storage::StorageFault;
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts};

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

/// Bob writes, withdraws, moves, and is restored from backups. Copies of Alice fetch the envelopes in random orders.
async fn check_scenario(seed: u64) {
    let mut rng = StdRng::seed_from_u64(seed);
    let (network, alice, mut bob) = create_mutual_contacts();
    let (mut backups, mut texts, has_moves) = (vec![bob.copy_identity(10)], Vec::new(), seed.is_multiple_of(4));
    for index in 0..ACTION_COUNT {
        match rng.random_range(0..6) {
            0 | 1 if has_moves => _ = move_alice(&bob, &index.to_string()).await,
            0 => backups.push(bob.copy_identity(20 + index)),
            1 => bob = backups[rng.random_range(0..backups.len())].copy_identity(40 + index),
            2 => {
                let id = bob.enqueue_message("alice", b"withdrawn").unwrap();
                texts.push(format!("after withdrawal {index}"));
                bob.save_text("alice", texts.last().unwrap()).await;
                bob.delete_message(id).unwrap();
                flush_outbox(&bob).await;
            }
            _ => {}
        }
        if rng.random_ratio(3, 4) {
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
async fn a_restored_sender_is_confirmed_at_once_or_after_its_next_message() {
    for (forgotten_count, expected_state) in
        [(1, Confirmed), (40, Confirmed), (70, Confirmed), (130, Confirmed), (150, Unconfirmed)]
    {
        let (_network, alice, bob) = create_mutual_contacts();
        alice.save_text("bob", "in the backup").await;
        let restored = alice.copy_identity(3);
        for _ in 0..forgotten_count {
            alice.save_text("bob", "forgotten").await;
        }
        bob.run_poll(Full).await;
        exchange_reply(&restored, &bob).await;
        assert_eq!(list_delivery_states(&restored), [expected_state]);
        restored.save_text("bob", "after the restore").await;
        bob.run_poll(Full).await;
        exchange_reply(&restored, &bob).await;
        assert_eq!(list_delivery_states(&restored), [Confirmed; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_sender_repeats_the_gap_below_a_message_that_it_has_forgotten() {
    let (network, alice, bob) = create_mutual_contacts();
    for text in ["1", "2", "3"] {
        lose_text(&network, &alice, text).await;
    }
    let restored = alice.copy_identity(3);
    alice.save_text("bob", "4").await;
    assert_eq!(list_missing_ids(&bob).await.len(), 3);
    exchange_reply(&restored, &bob).await;
    assert_eq!(bob.receive_texts(Full).await, ["1", "2", "3"]);
}

/// The recipient's envelopes are the same for any number of lost messages from 1 to 3, so it can report only one.
#[tokio::test(start_paused = true)]
async fn one_reply_brings_back_all_lost_messages_that_reuse_sequence_numbers() {
    for lost_count in 1..=3 {
        let (network, alice, bob) = create_mutual_contacts();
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
        assert_eq!(restored.count_tokens().unwrap(), 9 - lost_count);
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

    let count_seeds = || alice.store.read(|transaction| transaction.count_records("confirmations")).unwrap();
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
async fn a_message_is_not_missing_while_its_sender_states_that_it_is_pending() {
    for has_lost_message in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        if has_lost_message {
            lose_text(&network, &alice, "lost").await;
        }
        alice.enqueue_message("bob", b"pending").unwrap();
        let mut missing_counts = Vec::new();
        for index in 0..3 {
            if index < 2 {
                alice.save_text("bob", "later").await;
            }
            sleep(5 * DAY).await;
            network.publish_directory(&[]);
            missing_counts.push(list_missing_ids(&bob).await.len());
        }
        // After the last statement has expired, the message may have been saved and have expired too.
        assert_eq!(missing_counts, if has_lost_message { [0, 1, 1] } else { [0, 0, 1] });
    }
}

#[tokio::test(start_paused = true)]
async fn version_1_messages_precede_numbered_ones() {
    let (network, alice, bob) = create_mutual_contacts();
    let (time, coding) = (network.get_time(), network.genesis.parameters.coding);
    alice.save_text("bob", "3").await;
    bob.run_poll(Full).await;
    for index in [2, 1] {
        let (seed, sent_at) = (MessageSeed([index; 16]), time + Duration::from_millis(index.into()));
        let parts = split_message(seed, MessageKind::Content, sent_at, index.to_string().as_bytes(), coding);
        store_part(&network, &alice, &bob, "default", &parts.unwrap()[0], 5);
        bob.run_poll(Full).await;
    }
    assert_eq!(bob.list_received_texts(), ["1", "2", "3"]);
}

#[tokio::test(start_paused = true)]
async fn a_withdrawn_message_is_neither_missing_nor_confirmed() {
    for is_blocked in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        let lost_id = lose_text(&network, &alice, "lost").await;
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
        assert_eq!(list_missing_ids(&bob).await, []);
        flush_outbox(&alice).await;
        assert_eq!(list_missing_ids(&bob).await, [Some(lost_id)]);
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

/// With many mailboxes, a deferred visit often reveals the gap, and its search may need a second delay.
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
        assert!(report.is_complete || is_deferred, "seed={seed}");
        assert_eq!((report.delivered.len(), report.missing.len()), (1, report.is_complete.into()), "seed={seed}");
        assert_eq!(report.retry_deadline.is_none(), report.is_complete, "seed={seed}");
        network.publish_directory(&[]);
        assert_eq!(report.missing.len() + list_missing_ids(&bob).await.len(), 1, "seed={seed}");
        outcomes.insert((is_deferred, report.is_complete));
    }
    assert_eq!(outcomes, [(false, true), (true, false), (true, true)].into(), "the seeds omit an outcome");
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
            let query =
                HistoryQuery { contact: None, before: messages.first().map(|first| first.id), limit: Some(limit) };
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
async fn replies_confirm_both_conversations_after_a_retirement_into_a_known_mailbox() {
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
            for _ in 0..rng.random_range(1..4) {
                let is_tip = if index < 2 { index == 0 } else { rng.random() };
                bob.save_text(if is_tip { "tips" } else { "alice" }, "text").await;
            }
            assert_eq!(list_missing_ids(&alice).await, [], "seed={seed}");
            let has_all_confirmations = |user| list_delivery_states(user).iter().all(|state| *state == Confirmed);
            assert!(index < 3 || has_all_confirmations(&alice), "seed={seed}, index={index}");
            alice.save_text("bob", &if rng.random() { pad_text("reply") } else { "reply".to_owned() }).await;
            assert_eq!(list_missing_ids(&bob).await, [], "seed={seed}");
            assert!(index < 3 || has_all_confirmations(&bob), "seed={seed}, index={index}");
            assert!(alice.list_outbox().unwrap().is_empty() && bob.list_outbox().unwrap().is_empty(), "seed={seed}");
        }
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
async fn a_message_that_was_pending_at_a_move_has_its_senders_name_before_the_notice_arrives() {
    for is_thief in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        let thief = bob.copy_identity(3);
        let author = if is_thief { &thief } else { &bob };
        if is_thief {
            retire_mailbox(&bob, "default", "new").await;
        }
        let mut notices = take_envelopes(&network);
        let id = author.enqueue_message("alice", b"pending").unwrap();
        author.create_mailbox("successor").unwrap();
        author.move_contact("alice", "successor").unwrap();
        author.mint_tokens(1);
        author.transmit_message(id, TIMEOUT).await.unwrap();
        assert_eq!(receive_message(&alice).await.contact, "bob");
        if !is_thief {
            flush_outbox(&bob).await;
            notices = take_envelopes(&network);
        }
        deliver_envelopes(&network, &alice, &notices).await;
        assert_eq!(find_sender(&alice, "pending").unwrap() == "bob", !is_thief);
    }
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
    bob.save_text("alice", "proves only the second move").await;
    restored.run_poll(Full).await;

    restored.save_text("bob", "to the first mailbox").await;
    bob.mint_tokens(2);
    bob.run_poll(Full).await;
    sleep(HOUR).await;
    bob.run_poll(Full).await;
    restored.run_poll(Full).await;
    let [contact] = restored.list_contacts().unwrap().try_into().unwrap();
    assert!(contact.link == link && !contact.has_conflict, "the contact was not moved: {contact:?}");
    restored.save_text("bob", "to the third mailbox").await;
    assert_eq!(receive_message(&bob).await.mailbox, "third");
    assert_eq!((bob.count_tokens().unwrap(), bob.list_outbox().unwrap().len()), (1, 0));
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
async fn a_reply_confirms_a_restored_sender_that_has_forgotten_70_messages() {
    check_first_reply_after_restore(70).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reply did not confirm the message")]
async fn a_reply_confirms_a_restored_sender_that_has_forgotten_150_messages() {
    check_first_reply_after_restore(150).await;
}

async fn check_first_reply_after_restore(forgotten_count: usize) {
    let (_network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "in the backup").await;
    let restored = alice.copy_identity(3);
    for _ in 0..forgotten_count {
        alice.save_text("bob", "forgotten").await;
    }
    bob.run_poll(Full).await;
    exchange_reply(&restored, &bob).await;
    assert_eq!(list_delivery_states(&restored), [Confirmed], "the reply did not confirm the message");
}

#[tokio::test(start_paused = true)]
async fn a_reply_confirms_a_restored_sender_that_has_forgotten_50_messages_above_a_gap() {
    for (gap_count, forgotten_count) in [(1, 50), (1, 62), (10, 53), (20, 43)] {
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
    let restored = alice.copy_identity(3);
    for _ in 0..forgotten_count {
        alice.save_text("bob", "forgotten").await;
    }
    bob.run_poll(Full).await;
    bob.save_text("alice", "reply").await;
    restored.run_poll(Full).await;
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
#[should_panic(expected = "a pending message was reported as missing")]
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
/// messages, so no message that he has shows where the backup ends.
async fn check_fork_below_gap(forgotten_count: usize, lost_count: usize, request_count: usize) {
    let (network, alice, bob) = create_mutual_contacts();
    for _ in 0..2 {
        alice.save_text("bob", "in the backup").await;
    }
    let restored = alice.copy_identity(3);
    for _ in 0..forgotten_count {
        alice.save_text("bob", "forgotten").await;
    }
    bob.run_poll(Full).await;
    for _ in 0..lost_count {
        lose_text(&network, &restored, "lost").await;
    }
    for _ in 0..70 {
        restored.save_text("bob", "after the gap").await;
    }
    bob.run_poll(Full).await;
    bob.save_text("alice", "reply").await;
    restored.run_poll(Full).await;
    for _ in 0..request_count {
        restored.save_text("bob", "request").await;
        bob.save_text("alice", "crosses the request").await;
        restored.run_poll(Full).await;
        bob.run_poll(Full).await;
        bob.save_text("alice", "reply").await;
        restored.run_poll(Full).await;
    }
    let expected_states =
        [vec![Confirmed; 2], vec![Unconfirmed; lost_count], vec![Confirmed; 70 + request_count]].concat();
    assert!(
        list_delivery_states(&restored) == expected_states,
        "the reply left wrong states: forgotten_count={forgotten_count}, lost_count={lost_count}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_reply_confirms_a_backup_whose_successors_are_lost() {
    for (forgotten_count, lost_count) in [(2, 40), (70, 1), (25, 25)] {
        check_fork_below_gap(forgotten_count, lost_count, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_confirms_a_backup_with_40_forgotten_and_40_lost_successors() {
    check_fork_below_gap(40, 40, 0).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reply left wrong states")]
async fn a_reply_confirms_a_backup_with_80_forgotten_and_80_lost_successors() {
    check_fork_below_gap(80, 80, 0).await;
}

#[tokio::test(start_paused = true)]
async fn requested_prefixes_confirm_a_backup_whose_end_no_other_prefix_reaches() {
    for (forgotten_count, lost_count, request_count) in [(80, 80, 1), (200, 200, 5), (1100, 1, 1)] {
        check_fork_below_gap(forgotten_count, lost_count, request_count).await;
    }
}

/// Returns the restored Alice and Bob, who has the sequence numbers 1 and 4 of her first branch and 2 of her second.
async fn create_disjoint_branches() -> (User, User) {
    let (network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "1").await;
    bob.run_poll(Full).await;
    let restored = alice.copy_identity(3);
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
    let (time, coding) = (network.get_time(), network.genesis.parameters.coding);
    let mut part = split_message(MessageSeed([1; 16]), MessageKind::Content, time, b"1", coding).unwrap().remove(0);
    let previous = Some(MessageReference { sequence: 2, id: MessageId([2; 16]) });
    part.header = Some(ConversationHeader { sequence: 3, previous, saved_sequence: 2, ..Default::default() });
    store_part(&network, &alice, &bob, "default", &part, 5);
    sleep(HOUR).await;
    alice.save_text("bob", "2").await;
    assert_eq!(bob.receive_texts(Full).await.len(), 2);
    assert_eq!(bob.list_received_texts(), ["1", "2"], "the history is out of order");
}

/// Alice's clock changes between the writing and the seal of each message, so their timestamps are in random order.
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
        alice.mint_tokens(ids.len());
        for ids in ids.chunks(4) {
            futures::future::join_all(ids.iter().map(|id| alice.transmit_message(*id, TIMEOUT))).await;
        }
        bob.run_poll(Full).await;
        assert!(!bob.list_history(None).unwrap().is_sorted_by_key(|message| message.timestamp), "seed={seed}");
        assert_eq!(bob.list_received_texts(), texts, "seed={seed}");
    }
}

/// Alice is restored from her latest backup, and some of her messages are lost.
#[tokio::test(start_paused = true)]
async fn a_reply_confirms_exactly_the_delivered_messages_after_restores_and_losses() {
    for seed in 0..SCENARIO_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let (network, mut alice, bob) = create_mutual_contacts();
        let mut backup = alice.copy_identity(10);
        for index in 0..24 {
            match rng.random_range(0..8) {
                0 => backup = alice.copy_identity(100 + index),
                1 => alice = backup.copy_identity(200 + index),
                _ => {}
            }
            if rng.random_ratio(1, 3) {
                lose_text(&network, &alice, "lost").await;
            } else {
                alice.save_text("bob", "delivered").await;
                bob.run_poll(Routine).await;
            }
        }
        for _ in 0..64 {
            alice.save_text("bob", "delivered").await;
        }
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
async fn a_recipient_that_takes_a_move_for_a_new_link_or_a_stranger_revokes_no_confirmation() {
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
        // It leaves no room for the proof of the first move.
        alice.save_text("bob", &"x".repeat(1000)).await;
        let name = receive_message(&bob).await.contact;
        assert_eq!(name == "alice", is_replaced);
        assert_eq!(list_missing_ids(&bob).await, []);
        bob.save_text(&name, "reply").await;
        alice.run_poll(Full).await;
        assert_eq!(list_delivery_states(&alice), [Confirmed; 2], "is_replaced={is_replaced}");
    }
}

/// Lets `recipient` open `envelopes` in their order, and then complete its first poll.
pub async fn deliver_backlog(network: &TestNetwork, recipient: &User, envelopes: &[Envelope]) {
    for envelope in envelopes {
        network.lock().nodes.fragments = envelope.clone();
        let holders = envelope.iter().filter(|(_, fragments)| !fragments.is_empty()).map(|(relay, _)| *relay);
        let holders = Vec::from_iter(holders.take(3));
        let relays = network.genesis.directory.relays.iter().map(|relay| relay.index);
        let other_relays = Vec::from_iter(relays.filter(|relay| !holders.contains(relay)));
        network.set_storage_fault(&other_relays, StorageFault::RefusesFetches);
        network.publish_directory(&[]);
        assert!(!recipient.run_poll(Full).await.is_complete);
    }
    network.set_storage_fault(&[], StorageFault::RefusesFetches);
    network.lock().nodes.fragments.clear();
    network.publish_directory(&[]);
    let report = recipient.run_poll(Full).await;
    assert!(report.is_complete, "{report:?}");
}

/// Runs `check` with copies of `recipient` that have opened the stored envelopes in random orders, and in every
/// order if there are at most three.
pub async fn check_backlog_orders(
    network: &TestNetwork,
    recipient: &User,
    check: impl AsyncFn(&User, Vec<ContactChangeReason>, u64),
) {
    let mut envelopes = take_envelopes(network);
    let mut permutations = envelopes.clone().into_iter().permutations(envelopes.len());
    for seed in 0..12 {
        let copy = recipient.copy_identity(100 + seed);
        let events = copy.record_events();
        match permutations.next().filter(|_| envelopes.len() <= 3) {
            Some(permutation) => envelopes = permutation,
            None => envelopes.shuffle(&mut StdRng::seed_from_u64(seed)),
        }
        deliver_backlog(network, &copy, &envelopes).await;
        check(&copy, list_changes(&events), seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_phone_takes_no_sequence_number_of_an_unfetched_message() {
    let (network, alice, bob) = create_mutual_contacts();
    let thief = bob.copy_identity(3);
    for text in ["owner 1", "owner 2", "owner 3"] {
        bob.save_text("alice", text).await;
    }
    retire_mailbox(&bob, "default", "new").await;
    for text in ["thief 1", "thief 2", "thief 3"] {
        thief.save_text("alice", text).await;
    }
    check_backlog_orders(&network, &alice, async |alice, _, seed| {
        for message in alice.list_history(None).unwrap() {
            assert_eq!(message.contact == "bob", message.body.starts_with(b"owner"), "seed={seed}");
        }
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_phone_that_uses_an_unfetched_number_is_announced_as_a_stranger() {
    let (network, alice, bob) = create_mutual_contacts();
    let (thief, events) = (bob.copy_identity(3), alice.record_events());
    for text in ["owner 1", "owner 2"] {
        bob.save_text("alice", text).await;
    }
    let messages = take_envelopes(&network);
    retire_mailbox(&bob, "default", "new").await;
    let notice = take_envelopes(&network);
    thief.save_text("alice", "thief").await;
    deliver_backlog(&network, &alice, &[notice, take_envelopes(&network), messages].concat()).await;
    assert_ne!(find_sender(&alice, "thief").unwrap(), "bob");
    let get_sender = |event| if let Event::Delivered(delivery) = event { Some(delivery.message.contact) } else { None };
    assert_ne!(
        events.try_iter().find_map(get_sender).unwrap(),
        "bob",
        "the lost phone was announced under the contact's name"
    );
}

/// Bob writes `message_count` messages and moves. Alice opens his notice, and then the first message of each device.
async fn check_announced_names(message_count: usize) {
    let (network, alice, bob) = create_mutual_contacts();
    let (thief, mut envelopes) = (bob.copy_identity(3), Vec::new());
    for (sender, text) in [(&thief, "thief"), (&bob, "owner")] {
        sender.save_text("alice", text).await;
        envelopes.extend(take_envelopes(&network));
    }
    for _ in 1..message_count {
        bob.save_text("alice", "unfetched").await;
        take_envelopes(&network);
    }
    retire_mailbox(&bob, "default", "new").await;
    let notice = take_envelopes(&network);
    for envelopes in envelopes.into_iter().permutations(2) {
        let alice = alice.copy_identity(4);
        let events = alice.record_events();
        deliver_backlog(&network, &alice, &[notice.clone(), envelopes].concat()).await;
        let get_message = |event| if let Event::Delivered(delivery) = event { Some(delivery.message) } else { None };
        let messages = events.try_iter().filter_map(get_message).filter(|message| message.contact == "bob");
        assert_eq!(Vec::from_iter(messages.map(|message| message.body)), [b"owner"], "wrong announced name");
    }
}

#[tokio::test(start_paused = true)]
async fn a_notice_decides_the_announced_names_of_a_backlog() {
    for message_count in [1, 3, 4, 250] {
        check_announced_names(message_count).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "wrong announced name")]
async fn a_notice_decides_the_announced_names_of_300_unfetched_messages() {
    check_announced_names(300).await;
}

#[tokio::test(start_paused = true)]
async fn the_earlier_of_two_waiting_moves_in_one_epoch_is_followed() {
    for thief_mailboxes in [&["thief"][..], &["other", "default", "thief"]] {
        let (network, alice, bob) = create_mutual_contacts();
        let thief = bob.copy_identity(3);
        let link = retire_mailbox(&bob, "default", "new").await;
        for mailbox in thief_mailboxes {
            // Only the last notice arrives.
            let owner_fragments = network.lock().nodes.fragments.clone();
            if *mailbox != "default" {
                thief.create_mailbox(mailbox).unwrap();
            }
            thief.move_contact("alice", mailbox).unwrap();
            flush_outbox(&thief).await;
            if *mailbox != "thief" {
                network.lock().nodes.fragments = owner_fragments;
            }
        }
        thief.save_text("alice", "thief").await;
        check_backlog_orders(&network, &alice, async |alice, _, seed| {
            let contact = get_contact(alice, "bob");
            assert!(contact.link == link && contact.has_conflict, "seed={seed}");
            assert_ne!(find_sender(alice, "thief").unwrap(), "bob", "seed={seed}");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_return_and_a_later_move_are_no_conflict() {
    let (network, alice, bob) = create_mutual_contacts();
    move_alice(&bob, "travel").await;
    bob.move_contact("alice", "default").unwrap();
    flush_outbox(&bob).await;
    let link = retire_mailbox(&bob, "default", "new").await;
    check_backlog_orders(&network, &alice, async |alice, changes, seed| {
        assert!(!changes.contains(&ContactChangeReason::Conflict), "seed={seed}");
        assert_eq!(get_contact(alice, "bob").link, link, "seed={seed}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_attributed_after_its_commit_is_confirmed() {
    let (network, alice, bob) = create_mutual_contacts();
    let other = User::new(&network, 3);
    other.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    other.save_text("alice", "from a removed contact").await;
    alice.remove_contact(&receive_message(&alice).await.contact).unwrap();
    request_confirmation(&bob, "alice").await;
    bob.save_text("alice", "second").await;
    retire_mailbox(&bob, "default", "new").await;
    check_backlog_orders(&network, &alice, async |alice, _, seed| {
        assert_eq!(alice.list_outbox().unwrap().len(), 1, "seed={seed}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn the_restore_of_a_sender_reports_no_blocked_message_as_missing() {
    let (_network, alice, bob) = create_mutual_contacts();
    let restored = alice.copy_identity(3);
    alice.save_text("bob", "before").await;
    bob.run_poll(Full).await;
    bob.block_contact("alice").unwrap();
    for _ in 0..3 {
        alice.save_text("bob", "blocked").await;
    }
    bob.run_poll(Full).await;
    bob.unblock_contact("alice").unwrap();
    for sender in [&alice, &restored] {
        sender.save_text("bob", "after").await;
        assert_eq!(list_missing_ids(&bob).await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_restored_contact_follows_the_moves_that_it_has_seen_as_a_strangers() {
    let (network, alice, bob) = create_mutual_contacts();
    let restored = alice.copy_identity(3);
    let link = move_alice(&bob, "second").await;
    move_alice(&bob, "third").await;
    alice.run_poll(Full).await;
    alice.save_text("bob", "acknowledges both moves").await;
    bob.run_poll(Full).await;
    bob.save_text("alice", "from the third mailbox").await;
    restored.run_poll(Full).await;
    bob.move_contact("alice", "second").unwrap();
    flush_outbox(&bob).await;
    restored.run_poll(Full).await;

    restored.save_text("bob", "to the first mailbox").await;
    bob.run_poll(Full).await;
    sleep(HOUR).await;
    bob.mint_tokens(2);
    bob.run_poll(Full).await;
    network.publish_directory(&[]);
    check_backlog_orders(&network, &restored, async |alice, _, seed| {
        let contact = get_contact(alice, "bob");
        assert!(contact.link == link && !contact.has_conflict, "seed={seed}");
    })
    .await;
}

async fn check_overtaken_notice(text: &str) {
    let (network, alice, bob) = create_mutual_contacts();
    move_alice(&bob, "second").await;
    let first_notice = take_envelopes(&network);
    move_alice(&bob, "third").await;
    bob.save_text("alice", text).await;
    let name = receive_message(&alice).await.contact;
    deliver_envelopes(&network, &alice, &first_notice).await;
    assert_eq!(find_sender(&alice, text).unwrap(), "bob");
    assert_eq!(name, "bob", "the message was reported under another name");
}

#[tokio::test(start_paused = true)]
async fn a_message_that_overtakes_the_first_of_two_notices_is_reported_under_its_senders_name() {
    for length in [4, 850, 1500] {
        check_overtaken_notice(&"x".repeat(length)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_envelope_that_overtakes_the_first_of_two_notices_is_reported_under_its_senders_name() {
    check_overtaken_notice(&"x".repeat(1000)).await;
}

/// After the notices of Bob's three moves are lost, he sends a full envelope with `spare_token_count` further tokens.
async fn check_queued_notices(spare_token_count: usize) {
    let (network, alice, bob) = create_mutual_contacts();
    for mailbox in ["second", "third", "fourth"] {
        move_alice(&bob, mailbox).await;
    }
    take_envelopes(&network);
    sleep(DAY).await;
    network.publish_directory(&[]);
    bob.add_contact("carol", &User::new(&network, 3).get_link(None).unwrap()).unwrap();
    while bob.count_tokens().unwrap() > 0 {
        bob.send("carol", b"spends a token", TIMEOUT).await.unwrap();
    }
    bob.mint_tokens(spare_token_count);
    bob.save_text("alice", &"x".repeat(1000)).await;
    assert_eq!(receive_message(&alice).await.contact, "bob", "the message was reported under another name");
}

#[tokio::test(start_paused = true)]
async fn a_full_envelope_is_saved_after_the_queued_notices_of_earlier_moves() {
    check_queued_notices(2).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the message was reported under another name")]
async fn a_full_envelope_without_tokens_for_its_notices_is_reported_under_its_senders_name() {
    check_queued_notices(0).await;
}

#[tokio::test(start_paused = true)]
async fn a_message_proves_all_unacknowledged_moves() {
    for seed in 0..SCENARIO_COUNT {
        let mut rng = StdRng::seed_from_u64(seed);
        let (network, alice, bob) = create_mutual_contacts();
        let mailboxes = ["default", "second", "third", "fourth"];
        mailboxes[1..].iter().for_each(|name| _ = bob.create_mailbox(name).unwrap());
        let (mut index, fetched_count, events) = (0, rng.random_range(0..3), alice.record_events());
        for move_index in 0..5 {
            index = (index + rng.random_range(1..mailboxes.len())) % mailboxes.len();
            bob.move_contact("alice", mailboxes[index]).unwrap();
            flush_outbox(&bob).await;
            if move_index < fetched_count {
                alice.run_poll(Full).await;
            }
        }
        let (mut notices, link) = (take_envelopes(&network), bob.get_link(Some(mailboxes[index])).unwrap());
        notices.shuffle(&mut rng);
        bob.save_text("alice", "text").await;
        assert_eq!(receive_message(&alice).await.contact, "bob", "seed={seed}");
        for notice in notices {
            deliver_envelopes(&network, &alice, &[notice]).await;
            assert_eq!(get_contact(&alice, "bob").link, link, "seed={seed}");
        }
        assert!(!list_changes(&events).contains(&ContactChangeReason::Conflict), "seed={seed}");
        bob.save_text("alice", "repeats the proofs").await;
        assert_eq!(receive_message(&alice).await.contact, "bob", "seed={seed}");
        assert_eq!(list_changes(&events), [], "seed={seed}");
    }
}

/// Lets Bob move through `mailboxes`, and checks every copy of Alice after the backlog of his notices.
async fn check_move_sequence(mailboxes: &[&str]) {
    let (network, alice, bob) = create_mutual_contacts();
    for mailbox in mailboxes {
        bob.get_link(Some(mailbox)).or_else(|_| bob.create_mailbox(mailbox)).unwrap();
        bob.move_contact("alice", mailbox).unwrap();
        flush_outbox(&bob).await;
    }
    let link = bob.get_link(mailboxes.last().copied()).unwrap();
    check_backlog_orders(&network, &alice, async |alice, changes, seed| {
        let is_followed = get_contact(alice, "bob").link == link && !changes.contains(&ContactChangeReason::Conflict);
        assert!(is_followed, "the moves were not followed: mailboxes={mailboxes:?}, seed={seed}, changes={changes:?}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn five_moves_with_returns_are_followed_in_every_order() {
    for mailboxes in std::iter::repeat_n(["b", "c", "d", "e"], 3).multi_cartesian_product() {
        let mailboxes = [&["b", "c"][..], &mailboxes].concat();
        if mailboxes.iter().dedup().count() == mailboxes.len() {
            check_move_sequence(&mailboxes).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn moves_that_return_to_the_first_mailbox_are_followed_in_every_order() {
    for mailboxes in [["b", "c", "default", "d", "e"], ["b", "default", "c", "b", "d"]] {
        check_move_sequence(&mailboxes).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_envelope_after_a_move_queues_a_confirmation_only_for_new_ranges() {
    let (_network, alice, bob) = create_mutual_contacts();
    for expected_count in [0, 1] {
        alice.save_text("bob", "question").await;
        bob.run_poll(Full).await;
        if expected_count == 0 {
            move_alice(&bob, "new").await;
        }
        bob.save_text("alice", &"x".repeat(1024)).await;
        assert_eq!(bob.list_outbox().unwrap().len(), expected_count);
    }
}

/// Moves Alice to `mailbox` of `user`, which is created if necessary.
pub async fn move_to_mailbox(user: &User, mailbox: &str) {
    user.get_link(Some(mailbox)).or_else(|_| user.create_mailbox(mailbox)).unwrap();
    user.move_contact("alice", mailbox).unwrap();
    flush_outbox(user).await;
}

/// Bob's phone moves through `earlier_mailboxes` after his backup. After his move, it writes from each of
/// `thief_mailboxes` and moves back.
async fn check_lost_phone_return(earlier_mailboxes: &[&str], thief_mailboxes: &[&str]) {
    let (network, alice, phone) = create_mutual_contacts();
    let bob = phone.copy_identity(3);
    for mailbox in earlier_mailboxes {
        move_to_mailbox(&phone, mailbox).await;
        alice.run_poll(Full).await;
        alice.save_text("bob", "acknowledges the move").await;
        phone.run_poll(Full).await;
    }
    let link = retire_mailbox(&bob, "default", "new").await;
    for mailbox in thief_mailboxes {
        move_to_mailbox(&phone, mailbox).await;
        phone.save_text("alice", mailbox).await;
    }
    move_to_mailbox(&phone, "default").await;
    check_backlog_orders(&network, &alice, async |alice, _, seed| {
        let contact = get_contact(alice, "bob");
        let has_name = thief_mailboxes.iter().any(|text| find_sender(alice, text).unwrap() == "bob");
        assert_eq!(
            (contact.link == link, contact.has_conflict, has_name),
            (true, true, false),
            "the lost phone was not detected: thief_mailboxes={thief_mailboxes:?}, seed={seed}"
        );
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_phone_that_moves_away_and_back_is_a_conflict() {
    for thief_mailboxes in [&["thief"][..], &["thief", "other"]] {
        check_lost_phone_return(&[], thief_mailboxes).await;
    }
}

#[tokio::test(start_paused = true)]
async fn moves_that_lead_to_an_added_link_are_no_conflict() {
    for (mailboxes, has_texts) in
        [&["b", "c"][..], &["b", "d", "c"], &["b", "c", "d"]].into_iter().cartesian_product([false, true])
    {
        let (network, alice, bob) = create_mutual_contacts();
        for mailbox in mailboxes {
            move_to_mailbox(&bob, mailbox).await;
            if has_texts {
                bob.save_text("alice", mailbox).await;
            }
        }
        alice.add_contact("bob", &bob.get_link(Some("c")).unwrap()).unwrap();
        let link = bob.get_link(mailboxes.last().copied()).unwrap();
        check_backlog_orders(&network, &alice, async |alice, changes, seed| {
            let context = format!("mailboxes={mailboxes:?}, has_texts={has_texts}, seed={seed}");
            assert!(
                !changes.contains(&ContactChangeReason::Conflict),
                "the moves were reported as a conflict: {context}"
            );
            assert_eq!(get_contact(alice, "bob").link, link, "{context}");
            assert!(has_texts || alice.list_contacts().unwrap().len() == 1, "{context}");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn moves_from_a_replaced_link_that_do_not_lead_to_the_added_link_are_a_conflict() {
    for thief_mailboxes in [&["thief"][..], &["thief", "other"], &["thief", "default"]] {
        let (network, alice, bob) = create_mutual_contacts();
        let thief = bob.copy_identity(3);
        move_alice(&bob, "b").await;
        let link = move_alice(&bob, "c").await;
        for mailbox in thief_mailboxes {
            move_to_mailbox(&thief, mailbox).await;
        }
        alice.add_contact("bob", &link).unwrap();
        check_backlog_orders(&network, &alice, async |alice, _, seed| {
            let contact = get_contact(alice, "bob");
            assert!(contact.link == link && contact.has_conflict, "thief_mailboxes={thief_mailboxes:?}, seed={seed}");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_phone_that_returns_with_other_move_counts_is_a_conflict() {
    check_lost_phone_return(&["travel", "default"], &["thief"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_phone_that_moves_to_a_former_mailbox_is_a_conflict() {
    for thief_mailbox in ["thief", "travel"] {
        let (network, alice, phone) = create_mutual_contacts();
        for mailbox in ["travel", "work"] {
            move_to_mailbox(&phone, mailbox).await;
            alice.run_poll(Full).await;
            alice.save_text("bob", "acknowledges the move").await;
            phone.run_poll(Full).await;
        }
        let bob = phone.copy_identity(3);
        let link = retire_mailbox(&bob, "work", "new").await;
        network.publish_directory(&[]);
        assert!(alice.run_poll(Full).await.is_complete);
        move_to_mailbox(&phone, thief_mailbox).await;
        phone.save_text("alice", "thief").await;
        network.publish_directory(&[]);
        assert!(alice.run_poll(Full).await.is_complete);
        let contact = get_contact(&alice, "bob");
        assert_eq!(contact.link, link);
        assert_ne!(find_sender(&alice, "thief").unwrap(), "bob");
        assert!(contact.has_conflict, "no conflict: thief_mailbox={thief_mailbox}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "no conflict")]
async fn an_old_copy_that_moves_to_a_mailbox_which_its_owner_has_since_left_is_a_conflict() {
    let (network, alice, bob) = create_mutual_contacts();
    bob.create_mailbox("work").unwrap();
    let thief = bob.copy_identity(3);
    for (sender, mailbox) in [(&bob, "work"), (&bob, "new"), (&thief, "work")] {
        move_to_mailbox(sender, mailbox).await;
        network.publish_directory(&[]);
        assert!(alice.run_poll(Full).await.is_complete);
    }
    let contact = get_contact(&alice, "bob");
    assert_eq!(contact.link, bob.get_link(Some("new")).unwrap());
    assert!(contact.has_conflict, "no conflict");
}

#[tokio::test(start_paused = true)]
async fn a_return_before_the_move_of_a_restored_backup_is_no_conflict() {
    let (network, alice, bob) = create_mutual_contacts();
    let (restored, mut envelopes) = (bob.copy_identity(3), Vec::new());
    for (user, mailbox) in [(&bob, "travel"), (&bob, "default"), (&restored, "new"), (&restored, "last")] {
        move_to_mailbox(user, mailbox).await;
        user.save_text("alice", mailbox).await;
        envelopes.extend(take_envelopes(&network));
    }
    deliver_backlog(&network, &alice, &envelopes).await;
    // The backup lacks the message from `default`, so its move does not vouch for it.
    let has_name = ["travel", "default", "new", "last"].map(|text| find_sender(&alice, text).unwrap() == "bob");
    assert_eq!(has_name, [true, false, true, true]);
    let contact = get_contact(&alice, "bob");
    assert!(contact.link == restored.get_link(Some("last")).unwrap() && !contact.has_conflict, "{contact:?}");
}
