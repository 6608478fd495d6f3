//! Sequence numbers: order, confirmations, missing messages and their repetition.

use std::time::Duration;

use gullwing_client::DeliveryState::{self, Confirmed, Expired, Unconfirmed};
use gullwing_client::PollMode::{Full, Routine};
use gullwing_client::{ClientError, ErrorKind, Event, MessageId, SendOptions, SendStatus};
use tokio::time::{Instant, sleep};

use crate::network::{DAY, HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_conversation, create_mutual_contacts};

pub fn list_delivery_states(user: &User) -> Vec<DeliveryState> {
    user.list_history(None).unwrap().into_iter().filter_map(|message| message.delivery).collect()
}

/// Saves `text` for Bob, and destroys all stored fragments.
pub async fn lose_text(network: &TestNetwork, sender: &User, text: &str) -> MessageId {
    sender.save_text("bob", text).await;
    network.lock().nodes.fragments.clear();
    sender.list_history(None).unwrap().pop().unwrap().id
}

pub async fn request_confirmation(sender: &User, contact: &str) {
    sender.mint_tokens(1);
    let options = SendOptions { requests_confirmation: true, ..SendOptions::default() };
    let [report] = sender.send_message(contact, b"alert", &options, TIMEOUT).await.unwrap().try_into().unwrap();
    assert_eq!(report.result.unwrap().status, SendStatus::Saved);
}

#[tokio::test(start_paused = true)]
async fn orders_messages_by_sequence_number_and_dates_them_by_the_corrected_clock() {
    let (network, alice, bob) = create_conversation();
    alice.mint_tokens(1);
    let first_id = alice.enqueue_message("bob", b"1").unwrap();
    for (clock_advance, text) in [(365 * DAY, "2"), (Duration::ZERO, "3"), (HOUR, "4")] {
        alice.restart_with_clock_advance(clock_advance).save_text("bob", text).await;
    }
    assert_eq!(bob.receive_texts(Full).await, ["2", "3", "4"]);
    alice.transmit_message(first_id, TIMEOUT).await.unwrap();
    assert!(bob.run_poll(Full).await.missing.is_empty());
    assert_eq!(bob.list_received_texts(), ["1", "2", "3", "4"]);
    for message in [alice, bob].iter().flat_map(|user| user.list_history(None).unwrap()) {
        assert!((network.genesis.directory.timestamp..=network.get_time()).contains(&message.timestamp));
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_confirms_what_arrived_and_makes_the_sender_repeat_the_rest() {
    let (network, alice, bob) = create_mutual_contacts();
    lose_text(&network, &alice, "1").await;
    let lost_id = lose_text(&network, &alice, "2").await;
    alice.save_text("bob", "3").await;
    let missing = bob.run_poll(Full).await.missing;
    assert_eq!(Vec::from_iter(missing.iter().map(|message| message.id)), [None, Some(lost_id)]);
    assert!(missing.iter().all(|message| message.contact.as_deref() == Some("alice")));
    assert!(bob.run_poll(Full).await.missing.is_empty());

    bob.save_text("alice", "reply").await;
    bob.save_text("alice", "second reply").await;
    alice.mint_tokens(9);
    alice.run_poll(Full).await;
    assert_eq!(list_delivery_states(&alice), [Unconfirmed, Unconfirmed, Confirmed]);
    sleep(HOUR).await;
    alice.run_poll(Full).await;
    assert_eq!(alice.count_tokens().unwrap(), 7);
    assert_eq!(bob.receive_texts(Full).await, ["1", "2"]);

    alice.resend_message(lost_id, TIMEOUT).await.unwrap();
    assert!(bob.receive_texts(Full).await.is_empty());
    bob.save_text("alice", "thanks").await;
    alice.run_poll(Full).await;
    assert_eq!(list_delivery_states(&alice), [Confirmed; 3]);
    assert!(matches!(alice.resend_message(lost_id, TIMEOUT).await, Err(ClientError::ConfirmedMessage(_))));
}

#[tokio::test(start_paused = true)]
async fn tells_both_ends_of_a_message_that_expired_unread() {
    let (network, alice, bob) = create_mutual_contacts();
    let events = alice.record_events();
    request_confirmation(&alice, "bob").await;
    network.lock().nodes.fragments.clear();
    sleep(5 * DAY).await;
    alice.save_text("bob", "later").await;
    sleep(4 * DAY).await;
    network.publish_directory(&[]);
    assert_eq!(list_delivery_states(&alice), [Expired, Unconfirmed]);
    alice.run_poll(Full).await;
    alice.run_poll(Full).await;
    let is_expiry =
        |event: &Event| matches!(event, Event::DeliveryChanged(message) if message.delivery == Some(Expired));
    assert_eq!(events.try_iter().filter(is_expiry).count(), 1);
    network.publish_directory(&[]);
    assert_eq!(bob.run_poll(Full).await.missing.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn only_the_output_markers_of_retained_events_are_kept() {
    let ((_network, alice, bob), directory) = (create_mutual_contacts(), tempfile::tempdir().unwrap());
    std::fs::write(directory.path().join("output-1"), "not a marker").unwrap();
    bob.enable_event_retention();
    for text in ["deleted", "retained"] {
        alice.save_text("bob", text).await;
    }
    let id = bob.run_poll(Full).await.delivered[0].message.id;
    for event in bob.list_retained_events(directory.path()).unwrap() {
        bob.consume_event(&event, directory.path(), |_| Err(ClientError::UnknownMessage(id))).unwrap_err();
    }
    bob.delete_message(id).unwrap();
    assert_eq!(bob.list_retained_events(directory.path()).unwrap().len(), 1);
    assert_eq!(directory.path().read_dir().unwrap().count(), 2);
}

#[tokio::test(start_paused = true)]
async fn the_status_records_no_complete_poll_while_the_directory_is_overdue() {
    let (network, _alice, bob) = create_conversation();
    sleep(Duration::from_mins(3)).await;
    assert!(bob.run_poll(Full).await.is_directory_overdue);
    bob.run_poll(Routine).await;
    tokio::time::timeout(TIMEOUT, bob.follow()).await.unwrap_err();
    assert_eq!(bob.get_status().unwrap().last_complete_poll, None);
    network.publish_directory(&[]);
    assert!(bob.run_poll(Full).await.is_complete && bob.get_status().unwrap().last_complete_poll.is_some());
}

#[tokio::test(start_paused = true)]
async fn the_status_of_a_follower_stays_current_on_a_working_network() {
    let (network, _alice, bob) = create_conversation();
    let check_status = async {
        for index in 0..240 {
            sleep(Duration::from_secs(30)).await;
            network.publish_directory(&[]);
            let age =
                network.get_time().saturating_duration_since(bob.get_status().unwrap().last_complete_poll.unwrap());
            assert!(age < Duration::from_mins(10), "index={index}, age={age:?}");
        }
    };
    tokio::select! {
        result = bob.follow() => panic!("the follower ended: {result:?}"),
        () = check_status => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_following_client_reports_a_gap() {
    let (network, alice, bob) = create_mutual_contacts();
    lose_text(&network, &alice, "lost").await;
    alice.save_text("bob", "next").await;
    let events = bob.record_events();
    tokio::time::timeout(TIMEOUT, bob.follow()).await.unwrap_err();
    assert_eq!(events.try_iter().filter(|event| matches!(event, Event::Missing(_))).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_rolled_back_sender_gets_no_false_confirmation() {
    let (network, directory) = (TestNetwork::new(), tempfile::tempdir().unwrap());
    let (alice, bob) = (User::create_on_disk(&network, directory.path()), User::new(&network, 2));
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    alice.save_text("bob", "1").await;
    let (restored, _copy) = alice.copy_from_disk(directory.path());
    alice.save_text("bob", "2").await;
    bob.run_poll(Full).await;

    lose_text(&network, &restored, "other 2").await;
    bob.save_text("alice", "I have 1 and 2").await;
    restored.save_text("bob", "3").await;
    assert_eq!(bob.run_poll(Full).await.missing.len(), 1);
    bob.save_text("alice", "I have 1, 2 and 3").await;
    restored.mint_tokens(3);
    restored.run_poll(Full).await;
    assert_eq!(list_delivery_states(&restored)[1..], [Unconfirmed, Confirmed]);
    sleep(HOUR).await;
    restored.run_poll(Full).await;
    bob.run_poll(Full).await;
    assert_eq!(bob.list_received_texts(), ["1", "2", "other 2", "3"]);
}

#[tokio::test(start_paused = true)]
async fn confirms_after_a_delay_and_only_for_an_accepted_contact() {
    let (network, alice, bob) = create_conversation();
    bob.mint_tokens(9);
    let exchange_confirmations = async || {
        bob.run_poll(Full).await;
        assert_eq!(network.lock().nodes.count_fragments(), 0, "a confirmation must not follow its message at once");
        sleep(HOUR).await;
        bob.run_poll(Full).await;
        assert!(alice.receive_texts(Full).await.is_empty());
    };
    request_confirmation(&alice, "bob").await;
    exchange_confirmations().await;
    assert_eq!(list_delivery_states(&alice), [Unconfirmed]);

    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    request_confirmation(&alice, "bob").await;
    request_confirmation(&alice, "bob").await;
    exchange_confirmations().await;
    assert_eq!((list_delivery_states(&alice), bob.count_tokens().unwrap()), (vec![Confirmed; 3], 8));

    alice.add_contact("pseudonym", &bob.create_mailbox("pseudonym").unwrap()).unwrap();
    request_confirmation(&alice, "pseudonym").await;
    exchange_confirmations().await;
    assert_eq!(bob.count_tokens().unwrap(), 8, "a confirmation would show that the pseudonym knows Alice");
}

#[tokio::test(start_paused = true)]
async fn a_failed_or_deleted_message_leaves_no_gap_and_a_failed_one_can_be_sent_later() {
    let (_network, alice, bob) = create_mutual_contacts();
    let reports = alice.send_message("bob", b"unpaid", &SendOptions::default(), TIMEOUT).await.unwrap();
    assert_eq!(reports[0].result.as_ref().unwrap_err().kind(), ErrorKind::VoucherRequired);
    assert!(alice.list_history(None).unwrap()[0].is_failed && alice.list_outbox().unwrap().is_empty());
    let ids = ["1", "deleted", "2"].map(|text| alice.enqueue_message("bob", text.as_bytes()).unwrap());
    alice.delete_message(ids[1]).unwrap();
    alice.mint_tokens(3);
    alice.retry_outbox(TIMEOUT).await.unwrap();
    alice.resend_message(reports[0].id, TIMEOUT).await.unwrap();
    assert!(bob.run_poll(Full).await.missing.is_empty());
    assert_eq!(bob.list_received_texts(), ["1", "2", "unpaid"]);
    bob.save_text("alice", "reply").await;
    alice.run_poll(Full).await;
    assert_eq!(list_delivery_states(&alice), [Confirmed; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_send_to_a_list_of_50_takes_one_timeout_and_tracks_each_member() {
    let network = TestNetwork::new();
    let (sender, members) = (User::new(&network, 0), Vec::from_iter((1..=50).map(|seed| User::new(&network, seed))));
    let names = Vec::from_iter((0..50).map(|index| format!("member-{index}")));
    for (name, member) in names.iter().zip(&members) {
        sender.add_contact(name, &member.get_link(None).unwrap()).unwrap();
    }
    sender.create_broadcast_list("staff", &names).unwrap();
    assert!(matches!(sender.rename_contact(&names[0], "staff"), Err(ClientError::DuplicateList(_))));
    sender.block_contact(&names[49]).unwrap();
    sender.mint_tokens(50);

    network.lock().faults.is_device_offline = true;
    let (start_time, options) =
        (Instant::now(), SendOptions { idempotency_key: Some("alert".into()), ..SendOptions::default() });
    let send_alert = async || {
        let reports = sender.send_message("staff", b"evacuate", &options, TIMEOUT).await.unwrap();
        Vec::from_iter(reports.into_iter().map(|report| report.result.ok().map(|report| report.status)))
    };
    assert_eq!(send_alert().await, [Some(SendStatus::Pending); 49]);
    assert!(start_time.elapsed() <= TIMEOUT + Duration::from_millis(1));
    network.lock().faults.is_device_offline = false;
    for _ in 0..2 {
        assert_eq!(send_alert().await, [Some(SendStatus::Saved); 49]);
    }
    let conflict = sender.send_message("staff", b"other text", &options, TIMEOUT).await;
    assert!(matches!(conflict, Err(ClientError::IdempotencyKeyConflict(_))));
    assert_eq!(sender.count_tokens().unwrap(), 1);

    let [delivery] = members[0].run_poll(Full).await.delivered.try_into().unwrap();
    members[0].save_text(&delivery.message.contact, "leaving").await;
    sender.run_poll(Full).await;
    assert_eq!(list_delivery_states(&sender), [vec![Confirmed], vec![Unconfirmed; 48]].concat());
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_fills_its_envelope_beside_the_proof_of_a_move_is_followed_by_a_confirmation() {
    let (network, alice, bob) = create_mutual_contacts();
    crate::contacts::move_alice(&bob, "new").await;
    alice.save_text("bob", "question").await;
    bob.run_poll(Full).await;
    bob.mint_tokens(1);
    bob.save_text("alice", &"x".repeat(network.genesis.parameters.coding.body_capacity())).await;
    sleep(HOUR).await;
    bob.run_poll(Full).await;
    alice.run_poll(Full).await;
    assert_eq!(list_delivery_states(&alice), [Confirmed]);
}
