//! Moves and recoveries that coincide with another mailbox, a stranger, a block or a pending message.

use gullwing_client::ContactChangeReason::Conflict;
use gullwing_client::DeliveryState::Confirmed;
use gullwing_client::PollMode::Full;
use gullwing_client::{Event, RecoveryOptions, Retirement};
use itertools::iproduct;
use tokio::time::{sleep, timeout};

use crate::contacts::{list_changes, move_alice};
use crate::delivery::{list_delivery_states, request_confirmation};
use crate::identity::receive_message;
use crate::lost_devices::REVOCATION_DELAY;
use crate::move_backlogs::{check_backlog_orders, move_to_mailbox};
use crate::moves::{
    create_tip_line, deliver_envelopes, find_sender, flush_outbox, get_contact, retire_mailbox, send_delayed_messages,
    take_envelopes, writes_to,
};
use crate::network::{DAY, HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_mutual_contacts, create_recoverable_contacts};

/// Returns a new device that has restored a backup of `phone`, which had no recovery code, and has recovered.
async fn recover_without_code(phone: &User, seed: u64) -> User {
    let device = phone.restore_identity(seed);
    device.run_recovery(&device.create_recovery_code().unwrap(), &RecoveryOptions::default()).await;
    sleep(REVOCATION_DELAY).await;
    device
}

/// Lets each of `users` in turn poll, and send its automatic messages.
async fn exchange_automatic_messages(network: &TestNetwork, users: &[&User]) {
    for user in users {
        network.publish_directory(&[]);
        user.run_poll(Full).await;
        send_delayed_messages(user).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_message_between_three_moves_is_delivered_in_every_order() {
    let ((network, alice, bob), text) = (create_mutual_contacts(), "x".repeat(10_000));
    for mailbox in ["first", "second", "third"] {
        move_to_mailbox(&bob, mailbox).await;
        if mailbox == "second" {
            bob.save_text("alice", &text).await;
        }
    }
    let link = bob.get_link(Some("third")).unwrap();
    check_backlog_orders(&network, &alice, async |alice, changes, seed| {
        assert!(writes_to(alice, "bob", &link) && !changes.contains(&Conflict), "seed={seed}");
        assert_eq!(find_sender(alice, &text).unwrap(), "bob", "seed={seed}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_move_to_a_mailbox_that_was_another_contact_keeps_confirmations_and_blocks() {
    let (_network, alice, bob) = create_mutual_contacts();
    let link = bob.create_mailbox("work").unwrap();
    alice.add_contact("bob-work", &link).unwrap();
    bob.retire_mailbox("default", Some("work"), Retirement::Graceful).unwrap();
    flush_outbox(&bob).await;
    alice.run_poll(Full).await;
    assert!(writes_to(&alice, "bob", &link));
    alice.remove_contact("bob-work").unwrap();
    alice.save_text("bob", "question").await;
    bob.run_poll(Full).await;
    bob.save_text("alice", "answer").await;
    assert_eq!(receive_message(&alice).await.contact, "bob");
    assert_eq!(list_delivery_states(&alice), [Confirmed]);
    alice.add_contact("bob", &link).unwrap();
    alice.block_contact("bob").unwrap();
    bob.save_text("alice", "after the block").await;
    assert_eq!(alice.receive_texts(Full).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_new_contact_after_a_retirement_gets_the_successor_and_no_untrusted_mailbox() {
    let (network, alice, _) = create_mutual_contacts();
    let (carol, untrusted_link) = (User::new(&network, 3), alice.create_mailbox("untrusted").unwrap());
    let link = retire_mailbox(&alice, "default", "new").await;
    alice.add_contact("carol", &carol.get_link(None).unwrap()).unwrap();
    alice.save_text("carol", "hello").await;
    let received_link = get_contact(&carol, &receive_message(&carol).await.contact).link.unwrap();
    assert_eq!(received_link.mailbox(), link.mailbox());
    assert_ne!(received_link.certificate().identity_id(), untrusted_link.certificate().identity_id());
}

#[tokio::test(start_paused = true)]
async fn a_strangers_move_to_a_former_mailbox_takes_over_no_contact_and_hides_no_conflict() {
    let (_network, alice, phone) = create_mutual_contacts();
    let [thief, stranger] = [3, 4].map(|seed| phone.copy_identity(seed));
    let link = retire_mailbox(&thief, "default", "new").await;
    alice.run_poll(Full).await;
    stranger.remove_contact("alice").unwrap();
    stranger.create_mailbox("first").unwrap();
    stranger.add_contact_to_mailbox("alice", &alice.get_link(None).unwrap(), Some("first")).unwrap();
    for mailbox in ["first", "second", "default"] {
        move_to_mailbox(&stranger, mailbox).await;
        stranger.save_text("alice", mailbox).await;
        assert_ne!(receive_message(&alice).await.contact, "bob", "mailbox={mailbox}");
        assert!(writes_to(&alice, "bob", &link), "mailbox={mailbox}");
    }
    let events = alice.record_events();
    recover_without_code(&phone, 5).await;
    alice.run_poll(Full).await;
    assert!(list_changes(&events).contains(&Conflict) && get_contact(&alice, "bob").has_conflict);
}

#[tokio::test(start_paused = true)]
async fn a_message_that_waits_for_three_epochs_reaches_only_the_device_that_recovered_without_a_code() {
    let (network, alice, lost_phone) = create_mutual_contacts();
    alice.mint_tokens(2);
    let id = alice.enqueue_message("bob", b"secret").unwrap();
    let bob = recover_without_code(&lost_phone, 3).await;
    sleep(3 * DAY).await;
    exchange_automatic_messages(&network, &[&alice, &bob, &alice]).await;
    for _ in 0..2 {
        alice.resend_message(id, TIMEOUT).await.ok();
    }
    assert!(get_contact(&alice, "bob").has_conflict);
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    flush_outbox(&alice).await;
    assert_eq!(lost_phone.receive_texts(Full).await, [""; 0]);
    assert_eq!(bob.receive_texts(Full).await, ["secret"]);
}

#[tokio::test(start_paused = true)]
async fn a_recovery_reaches_both_names_of_a_contact_that_last_wrote_to_the_tip_line() {
    for has_code in [true, false] {
        let (alice, lost_phone, code) = if has_code {
            let (_, alice, bob, code) = create_recoverable_contacts();
            (alice, bob, Some(code))
        } else {
            let (_, alice, bob) = create_mutual_contacts();
            (alice, bob, None)
        };
        create_tip_line(&lost_phone, &alice);
        alice.save_text("tip-line", "tip").await;
        lost_phone.run_poll(Full).await;
        let bob = match code {
            Some(code) => lost_phone.recover_identity(&code, 3).await,
            None => recover_without_code(&lost_phone, 3).await,
        };
        alice.run_poll(Full).await;
        for (name, mailbox) in [("bob", "default"), ("tip-line", "tips")] {
            assert_eq!(get_contact(&alice, name).has_conflict, !has_code, "name={name}");
            alice.mint_tokens(2);
            alice.send(name, b"secret", TIMEOUT).await.unwrap();
            if !has_code {
                alice.add_contact(name, &bob.get_link(Some(mailbox)).unwrap()).unwrap();
                flush_outbox(&alice).await;
            }
            assert_eq!(lost_phone.receive_texts(Full).await, [""; 0], "has_code={has_code}, name={name}");
            assert_eq!(receive_message(&bob).await.mailbox, mailbox, "has_code={has_code}");
        }
    }
}

/// Only the thief knows the second mailbox, so the announcement and the thief's envelopes arrive in different ones.
#[tokio::test(start_paused = true)]
async fn a_recovery_is_followed_in_every_order_of_a_backlog_with_two_mailboxes() {
    for (is_tip_line, has_later_move) in iproduct!([false, true], [false, true]) {
        let (network, alice, thief, code) = create_recoverable_contacts();
        let (backup, second_link) = (thief.copy_identity(3), alice.create_mailbox("second").unwrap());
        if is_tip_line {
            thief.add_contact("alice", &second_link).unwrap();
        } else {
            alice.move_contact("bob", "second").unwrap();
            flush_outbox(&alice).await;
            thief.run_poll(Full).await;
        }
        let link = backup.recover_identity(&code, 4).await.get_link(None).unwrap();
        if has_later_move {
            move_alice(&thief, "stolen").await;
        }
        thief.save_text("alice", "forged").await;
        check_backlog_orders(&network, &alice, async |alice, changes, seed| {
            // The deferred fetches of all orders take so long that the directory would become stale.
            network.publish_directory(&[]);
            let case = format!("is_tip_line={is_tip_line}, has_later_move={has_later_move}, seed={seed}");
            assert!(writes_to(alice, "bob", &link) && !changes.contains(&Conflict), "{case}");
            assert_eq!(get_contact(alice, "bob").mailbox, if is_tip_line { "default" } else { "second" }, "{case}");
            assert_ne!(find_sender(alice, "forged").unwrap(), "bob", "{case}");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovered_device_learns_the_moves_of_both_identities_of_a_contact() {
    for is_acknowledged in [true, false] {
        let (network, alice, phone, code) = create_recoverable_contacts();
        create_tip_line(&alice, &phone);
        let moves = [("alice", "default", "second"), ("tip-line", "tips", "third")];
        for (name, ..) in moves {
            phone.save_text(name, "before the backup").await;
        }
        alice.run_poll(Full).await;
        let backup = phone.copy_identity(3);
        for (name, mailbox, successor) in moves {
            retire_mailbox(&alice, mailbox, successor).await;
            phone.run_poll(Full).await;
            if is_acknowledged {
                phone.save_text(name, "acknowledges the move").await;
                alice.run_poll(Full).await;
            }
        }
        sleep(HOUR).await;
        network.publish_directory(&[]);
        let bob = backup.recover_identity(&code, 4).await;
        exchange_automatic_messages(&network, &[&phone, &alice, &phone, &bob, &alice]).await;
        for (name, _, successor) in moves {
            let link = alice.get_link(Some(successor)).unwrap();
            assert!(writes_to(&bob, name, &link), "is_acknowledged={is_acknowledged}, name={name}");
        }
        assert!(writes_to(&alice, "bob", &bob.get_link(None).unwrap()), "is_acknowledged={is_acknowledged}");
    }
}

/// Each contact gets the other's announcement only at a mailbox that it has left.
#[tokio::test(start_paused = true)]
async fn announcements_to_two_former_mailboxes_do_not_answer_each_other_forever() {
    let (network, alice_phone, bob_phone) = create_mutual_contacts();
    let (alice, bob) = (alice_phone.copy_identity(3), bob_phone.copy_identity(4));
    let mut announcement = Vec::new();
    for (user, phone, name) in [(&alice, &bob_phone, "alice"), (&bob, &alice_phone, "bob")] {
        retire_mailbox(user, "default", "new").await;
        announcement = take_envelopes(&network);
        deliver_envelopes(&network, phone, &announcement).await;
        phone.save_text(name, "acknowledges the move").await;
        user.run_poll(Full).await;
    }
    let events = [alice.record_events(), bob.record_events()];
    deliver_envelopes(&network, &alice, &announcement).await;
    exchange_automatic_messages(&network, &[&alice, &bob].repeat(4)).await;
    let save_counts = events.map(|events| events.try_iter().filter(|event| matches!(event, Event::Saved(_))).count());
    assert!(save_counts.iter().all(|&count| count <= 1), "save_counts={save_counts:?}");
    assert!(writes_to(&alice, "bob", &bob.get_link(None).unwrap()));
    assert!(writes_to(&bob, "alice", &alice.get_link(None).unwrap()));
}

#[tokio::test(start_paused = true)]
async fn a_blocked_contact_gets_no_new_link_by_requesting_a_confirmation_or_by_moving() {
    let (network, abuser, phone, code) = create_recoverable_contacts();
    let (bob, old_link) = (phone.restore_identity(3), phone.get_link(None).unwrap());
    bob.block_contact("alice").unwrap();
    request_confirmation(&abuser, "bob").await;
    retire_mailbox(&abuser, "default", "other").await;
    let envelopes = take_envelopes(&network);
    bob.run_recovery(&code, &RecoveryOptions::default()).await;
    deliver_envelopes(&network, &bob, &envelopes).await;
    exchange_automatic_messages(&network, &[&bob, &abuser, &bob, &abuser]).await;
    assert!(writes_to(&abuser, "bob", &old_link));
}

/// No revocation protects this message, as during an outage of the validators.
#[tokio::test(start_paused = true)]
async fn a_followers_outbox_waits_for_an_announcement_after_a_brief_outage_and_in_a_later_mailbox() {
    for (has_outage, seed) in iproduct!([false, true], 10..14) {
        let network = TestNetwork::new();
        let (alice, bob) = (User::new(&network, seed), User::new(&network, 2));
        let mailbox = if has_outage { "default" } else { alice.create_mailbox("work").map(|_| "work").unwrap() };
        alice.add_contact_to_mailbox("bob", &bob.get_link(None).unwrap(), Some(mailbox)).unwrap();
        bob.add_contact("alice", &alice.get_link(Some(mailbox)).unwrap()).unwrap();
        alice.mint_tokens(2);
        move_alice(&bob, "new").await;
        let announcement = take_envelopes(&network).remove(0);
        let queue_message = async {
            if has_outage {
                sleep(TIMEOUT / 12).await;
                network.lock().faults.is_device_offline = true;
            }
            alice.enqueue_message("bob", b"secret").unwrap();
            network.lock().nodes.fragments = announcement;
            sleep(TIMEOUT / 12).await;
            network.lock().faults.is_device_offline = false;
        };
        tokio::join!(biased; queue_message, timeout(2 * TIMEOUT, alice.follow())).1.unwrap_err();
        assert_eq!(receive_message(&bob).await.mailbox, "new", "has_outage={has_outage}, seed={seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_held_message_causes_one_poll_of_a_follower() {
    let mut fetch_counts = Vec::new();
    for has_message in [false, true] {
        let (network, alice, lost_phone, code) = create_recoverable_contacts();
        lost_phone.recover_identity(&code, 3).await;
        take_envelopes(&network);
        sleep(REVOCATION_DELAY).await;
        if has_message {
            alice.mint_tokens(1);
            alice.enqueue_message("bob", b"secret").unwrap();
        }
        network.lock().nodes.storage.fetch_count = 0;
        timeout(HOUR / 6, alice.follow()).await.unwrap_err();
        assert_eq!(alice.list_outbox().unwrap().len(), usize::from(has_message));
        fetch_counts.push(network.lock().nodes.storage.fetch_count);
    }
    assert!(fetch_counts[1] < 2 * fetch_counts[0], "fetch_counts={fetch_counts:?}");
}
