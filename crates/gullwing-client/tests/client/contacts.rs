//! Replaced links, blocking and names.

use std::sync::mpsc::Receiver;

use gullwing_client::ContactChangeReason::{self, Moved, Replaced};
use gullwing_client::PollMode::Full;
use gullwing_client::{ClientError, ContactLink, Event, HistoryQuery, Retirement};
use tokio::time::sleep;

use crate::identity::receive_message;
use crate::moves::writes_to;
use crate::network::{DAY, TestNetwork};
use crate::user::{TIMEOUT, User, create_mutual_contacts, create_recoverable_contacts};

pub fn list_changes(events: &Receiver<Event>) -> Vec<ContactChangeReason> {
    let get_reason = |event| if let Event::ContactChanged(change) = event { Some(change.reason) } else { None };
    events.try_iter().filter_map(get_reason).collect()
}

/// Tells Alice to write to the new `mailbox` of `user`, and returns its link.
pub async fn move_alice(user: &User, mailbox: &str) -> ContactLink {
    let link = user.create_mailbox(mailbox).unwrap();
    user.move_contact("alice", mailbox).unwrap();
    user.mint_tokens(1);
    user.retry_outbox(TIMEOUT).await.unwrap();
    link
}

#[tokio::test(start_paused = true)]
async fn the_link_of_a_new_identity_overrides_a_thief_and_keeps_the_conversation() {
    let (network, alice, thief) = create_mutual_contacts();
    let (bob, events) = (User::new(&network, 3), alice.record_events());
    thief.save_text("alice", "before").await;
    move_alice(&thief, "thief").await;
    bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    alice.run_poll(Full).await;
    bob.save_text("alice", "during").await;
    alice.run_poll(Full).await;
    assert_ne!(alice.get_safety_number("bob").unwrap(), bob.get_safety_number("alice").unwrap());

    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    thief.save_text("alice", "repeats the thief's route").await;
    bob.save_text("alice", "after").await;
    assert!(alice.run_poll(Full).await.missing.is_empty());
    assert_eq!(list_changes(&events), [Moved, Replaced]);
    let bodies = alice.list_history(Some("bob")).unwrap().into_iter().map(|message| message.body);
    assert_eq!(Vec::from_iter(bodies), ["before", "during", "after"].map(str::as_bytes));
    alice.save_text("bob", "reply").await;
    assert_eq!(bob.receive_texts(Full).await, ["reply"]);
    assert_eq!(alice.get_safety_number("bob").unwrap(), bob.get_safety_number("alice").unwrap());
}

#[tokio::test(start_paused = true)]
async fn attributes_messages_and_moves_that_arrive_in_reverse_order() {
    let (network, alice, bob) = create_mutual_contacts();
    let take_fragments = || std::mem::take(&mut network.lock().nodes.fragments);
    let mut envelopes = Vec::new();
    for mailbox in ["second", "third"] {
        bob.save_text("alice", &format!("before {mailbox}")).await;
        envelopes.push(take_fragments());
        move_alice(&bob, mailbox).await;
        envelopes.push(take_fragments());
    }
    bob.save_text("alice", "last").await;
    envelopes.push(take_fragments());

    let events = alice.record_events();
    for fragments in envelopes.into_iter().rev() {
        network.lock().nodes.fragments = fragments;
        alice.run_poll(Full).await;
    }
    assert_eq!(list_changes(&events), [Moved]);
    assert_eq!(alice.list_contacts().unwrap().len(), 1);
    assert!(writes_to(&alice, "bob", &bob.get_link(Some("third")).unwrap()));
    assert_eq!(alice.list_history(Some("bob")).unwrap().len(), 3);
}

#[tokio::test(start_paused = true)]
async fn an_immediate_retirement_waits_for_its_notices_and_tells_no_stranger() {
    let (network, alice, bob) = create_mutual_contacts();
    let stranger = User::new(&network, 3);
    stranger.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    stranger.save_text("bob", "flood").await;
    bob.run_poll(Full).await;
    bob.create_mailbox("new").unwrap();
    bob.retire_mailbox("default", Some("new"), Retirement::Immediate).unwrap();
    let [notice] = bob.list_outbox().unwrap().try_into().unwrap();
    assert_eq!(notice.contact, "alice");

    // Bob has no token for the notice.
    sleep(3 * DAY).await;
    alice.save_text("bob", "to the old mailbox").await;
    assert_eq!(bob.receive_texts(Full).await, ["to the old mailbox"]);
    bob.mint_tokens(1);
    let epoch = bob.retry_outbox(TIMEOUT).await.unwrap()[0].envelopes[0].epoch;
    sleep(DAY).await;
    assert_eq!(bob.list_mailboxes().unwrap()[0].last_epoch, Some(epoch));
}

#[tokio::test(start_paused = true)]
async fn a_block_survives_a_move_and_the_removal_of_the_contact() {
    let (_network, alice, bob) = create_mutual_contacts();
    let events = alice.record_events();
    alice.block_contact("bob").unwrap();
    assert!(matches!(alice.send("bob", b"", TIMEOUT).await, Err(ClientError::BlockedContact(_))));
    move_alice(&bob, "new").await;
    bob.save_text("alice", "blocked").await;
    alice.run_poll(Full).await;
    assert_eq!(events.try_iter().count(), 0);

    alice.unblock_contact("bob").unwrap();
    bob.save_text("alice", "unblocked").await;
    assert!(alice.run_poll(Full).await.missing.is_empty());
    assert_eq!(alice.list_received_texts(), ["unblocked"]);

    alice.block_contact("bob").unwrap();
    alice.remove_contact("bob").unwrap();
    bob.save_text("alice", "removed").await;
    assert!(alice.receive_texts(Full).await.is_empty() && alice.list_contacts().unwrap().is_empty());
}

/// Sends three messages from `sender`, which `alice` polls.
async fn send_three_texts(alice: &User, sender: &User) {
    for text in ["1", "2", "3"] {
        sender.save_text("alice", text).await;
    }
    assert!(alice.run_poll(Full).await.missing.is_empty());
}

/// Runs `scenario` with Alice and Bob after three messages from Bob. The sender that it returns then writes again,
/// once directly and once after a lost message. Asserts that Alice reports exactly the lost message.
async fn assert_exact_missing_reports(scenario: impl AsyncFn(&TestNetwork, &User, User) -> User) {
    for has_loss in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        send_three_texts(&alice, &bob).await;
        let sender = scenario(&network, &alice, bob).await;
        let mut expected_ids = Vec::new();
        if has_loss {
            sender.save_text("alice", "lost").await;
            network.lock().nodes.fragments.clear();
            expected_ids.push(sender.list_history(None).unwrap().pop().map(|message| message.id));
        }
        sender.save_text("alice", "last").await;
        let report = alice.run_poll(Full).await;
        assert_eq!(report.delivered.len(), 1);
        assert_eq!(Vec::from_iter(report.missing.iter().map(|message| message.id)), expected_ids);
    }
}

#[tokio::test(start_paused = true)]
async fn reports_no_false_gap_after_a_removal() {
    for is_added_again in [false, true] {
        assert_exact_missing_reports(async |_, alice, bob| {
            alice.remove_contact("bob").unwrap();
            if is_added_again {
                alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
            }
            bob
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn reports_no_false_gap_for_a_lost_device() {
    for has_move in [false, true] {
        let (network, alice, lost_device, code) = create_recoverable_contacts();
        send_three_texts(&alice, &lost_device).await;
        let backup = lost_device.copy_identity(3);
        // These are fetched only after the revocation.
        for text in ["4", "5"] {
            lost_device.save_text("alice", text).await;
        }
        let bob = backup.recover_identity(&code, 4).await;
        if has_move {
            move_alice(&lost_device, "thief").await;
        }
        send_three_texts(&alice, &lost_device).await;
        send_three_texts(&alice, &bob).await;
        assert_eq!(alice.list_received_texts().len(), 11);
        // A revoked device cannot cause a report.
        for (sender, is_reported) in [(&lost_device, false), (&bob, true)] {
            sender.save_text("alice", "lost").await;
            network.lock().nodes.fragments.clear();
            let id = sender.list_history(None).unwrap().pop().map(|message| message.id);
            sender.save_text("alice", "last").await;
            let missing_ids = Vec::from_iter(alice.run_poll(Full).await.missing.iter().map(|message| message.id));
            assert_eq!(missing_ids, Vec::from_iter(is_reported.then_some(id)), "has_move={has_move}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reports_no_false_gap_after_a_block() {
    for is_removed in [false, true] {
        assert_exact_missing_reports(async |_, alice, bob| {
            alice.block_contact("bob").unwrap();
            if is_removed {
                alice.remove_contact("bob").unwrap();
            }
            send_three_texts(alice, &bob).await;
            alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
            alice.unblock_contact("bob").unwrap();
            bob
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn reports_no_false_gap_after_a_replaced_link() {
    for is_reverted in [false, true] {
        assert_exact_missing_reports(async |network, alice, bob| {
            alice.add_contact("bob", &User::new(network, 3).get_link(None).unwrap()).unwrap();
            if is_reverted {
                alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
            }
            bob
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn reports_no_false_gap_after_merging_a_stranger_that_was_blocked() {
    assert_exact_missing_reports(async |network, alice, _| {
        let stranger = User::new(network, 3);
        stranger.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        stranger.save_text("alice", "first").await;
        let name = receive_message(alice).await.contact;
        alice.block_contact(&name).unwrap();
        send_three_texts(alice, &stranger).await;
        alice.unblock_contact(&name).unwrap();
        alice.add_contact("bob", &stranger.get_link(None).unwrap()).unwrap();
        stranger
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn reports_every_message_of_a_later_gap_after_another_contact_was_removed() {
    let (network, alice, bob) = create_mutual_contacts();
    send_three_texts(&alice, &bob).await;
    alice.remove_contact("bob").unwrap();
    let stranger = User::new(&network, 3);
    stranger.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
    stranger.save_text("alice", "first").await;
    alice.run_poll(Full).await;
    stranger.save_text("alice", "lost").await;
    stranger.save_text("alice", "also lost").await;
    network.lock().nodes.fragments.clear();
    stranger.save_text("alice", "last").await;
    assert_eq!(alice.run_poll(Full).await.missing.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn names_match_in_either_normalization_form() {
    let (_network, alice, bob) = create_mutual_contacts();
    for [stored, typed] in [["Jose\u{301}", "Jos\u{e9}"], ["Ren\u{e9}", "Rene\u{301}"]] {
        alice.add_contact(stored, &bob.create_mailbox(stored).unwrap()).unwrap();
        assert_eq!(alice.list_recipients(typed).unwrap()[0].link, bob.get_link(Some(typed)).ok());
        assert!(matches!(alice.rename_contact("bob", typed), Err(ClientError::DuplicateContact(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn pages_through_the_history_from_the_newest_message() {
    let (_network, alice, _) = create_mutual_contacts();
    let ids = [0, 1, 2, 3, 4].map(|byte| alice.enqueue_message("bob", &[byte]).unwrap());
    for (before, expected_ids) in [(None, &ids[3..]), (Some(ids[3]), &ids[1..3]), (Some(ids[1]), &ids[..1])] {
        let page = alice.query_history(&HistoryQuery { before, limit: Some(2), ..Default::default() }).unwrap();
        assert_eq!(Vec::from_iter(page.iter().map(|message| message.id)), expected_ids);
    }
}

/// Bob keeps the identity that Alice first knew, although she has added the link of the mailbox to which he moved her.
#[tokio::test(start_paused = true)]
async fn a_block_covers_the_identity_of_a_replaced_link() {
    for is_blocked_first in [false, true] {
        let (_network, alice, bob) = create_mutual_contacts();
        let link = move_alice(&bob, "work").await;
        alice.run_poll(Full).await;
        if is_blocked_first {
            alice.block_contact("bob").unwrap();
        }
        alice.add_contact("bob", &link).unwrap();
        if !is_blocked_first {
            alice.block_contact("bob").unwrap();
        }
        bob.save_text("alice", "blocked").await;
        assert_eq!(alice.receive_texts(Full).await, [""; 0]);
        alice.unblock_contact("bob").unwrap();
        bob.save_text("alice", "unblocked").await;
        assert!(receive_message(&alice).await.contact.starts_with("stranger-"));
    }
}
