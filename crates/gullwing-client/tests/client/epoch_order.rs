//! A lost phone's message that waits together with the earlier notice of its owner's move.

use std::time::Duration;

use gullwing_client::ContactChangeReason::{Conflict, Moved};
use gullwing_client::DeliveryState::{Confirmed, Expired, FormerMailbox};
use gullwing_client::PollMode::{Full, Immediate, Routine};
use gullwing_client::{Event, Retirement};
use itertools::iproduct;
use tokio::time::{sleep, timeout};

use crate::contacts::{list_changes, move_alice};
use crate::conversation_logs::{check_backlog_orders, deliver_backlog};
use crate::delivery::{list_delivery_states, request_confirmation};
use crate::moves::{deliver_envelopes, find_sender, flush_outbox, get_contact, retire_mailbox, take_envelopes};
use crate::network::{DAY, FIRST_EPOCH, HOUR, TestNetwork};
use crate::user::{TIMEOUT, User, create_mutual_contacts};

/// Returns Alice, for whom the notice of Bob's move waits. His lost phone has fetched her message, and replied in the
/// next epoch. The notice needs one more round trip than the reply.
async fn save_notice_and_later_reply() -> (TestNetwork, User) {
    let (network, alice, thief) = create_mutual_contacts();
    let bob = thief.copy_identity(3);
    retire_mailbox(&bob, "default", "new").await;
    let mut notice = take_envelopes(&network).remove(0);
    alice.save_text("bob", "urgent").await;
    thief.run_poll(Full).await;
    sleep(DAY).await;
    network.publish_directory(&[]);
    thief.save_text("alice", "forged").await;
    // A corrupt fragment makes the client fetch the notice again in the full form.
    notice.values_mut().flatten().filter(|fragment| fragment.index == 0).for_each(|fragment| fragment.data[0] ^= 1);
    for (relay, fragments) in notice {
        network.lock().nodes.fragments.entry(relay).or_default().extend(fragments);
    }
    alice.suspend();
    (network, alice)
}

#[tokio::test(start_paused = true)]
async fn a_notice_is_opened_before_the_envelopes_of_later_epochs() {
    for mode in [Some(Routine), Some(Full), Some(Immediate), None] {
        let (_network, alice) = save_notice_and_later_reply().await;
        let events = alice.record_events();
        match mode {
            Some(mode) => drop(alice.run_poll(mode).await),
            None => drop(timeout(TIMEOUT, alice.follow()).await),
        }
        let get_sender =
            |event| if let Event::Delivered(delivery) = event { Some(delivery.message.contact) } else { None };
        let senders = Vec::from_iter(events.try_iter().filter_map(get_sender));
        assert!(matches!(&senders[..], [sender] if sender.starts_with("stranger-")), "{mode:?}: {senders:?}");
        assert_ne!(list_delivery_states(&alice), [Confirmed], "{mode:?}");
    }
}

/// Polls while the relays of [`FIRST_EPOCH`] are silent, and then with all relays.
async fn poll_newer_epoch_first(network: &TestNetwork, user: &User) {
    let relays = network.genesis.directory.relays.iter().filter(|relay| relay.class.phase == FIRST_EPOCH.phase());
    network.set_silent_relays(&Vec::from_iter(relays.map(|relay| relay.index)));
    assert_eq!(user.run_poll(Full).await.delivered.len(), 1);
    network.set_silent_relays(&[]);
    sleep(HOUR / 4).await;
    network.publish_directory(&[]);
    assert!(user.run_poll(Full).await.is_complete);
}

#[tokio::test(start_paused = true)]
async fn a_lost_phone_confirms_nothing_if_a_later_poll_fetches_the_earlier_notice() {
    let (network, alice) = save_notice_and_later_reply().await;
    poll_newer_epoch_first(&network, &alice).await;
    assert!(find_sender(&alice, "forged").unwrap().starts_with("stranger-"));
    assert_ne!(list_delivery_states(&alice), [Confirmed], "the lost phone confirmed a message");
}

#[tokio::test(start_paused = true)]
async fn a_later_message_to_another_mailbox_does_not_prevent_a_move() {
    let (network, alice, thief) = create_mutual_contacts();
    let bob = thief.copy_identity(3);
    alice.create_mailbox("second").unwrap();
    alice.move_contact("bob", "second").unwrap();
    alice.mint_tokens(1);
    alice.retry_outbox(TIMEOUT).await.unwrap();
    thief.run_poll(Full).await;
    let link = retire_mailbox(&bob, "default", "new").await;
    sleep(DAY).await;
    network.publish_directory(&[]);
    thief.save_text("alice", "forged").await;
    poll_newer_epoch_first(&network, &alice).await;
    assert!(get_contact(&alice, "bob").link == link, "a later message of the lost phone prevented the move");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the lost phone was announced under the contact's name")]
async fn a_lost_phone_is_announced_as_a_stranger_before_the_notice_is_fetched() {
    let (network, alice) = save_notice_and_later_reply().await;
    let events = alice.record_events();
    poll_newer_epoch_first(&network, &alice).await;
    let is_from_bob = |event| matches!(event, Event::Delivered(delivery) if delivery.message.contact == "bob");
    assert!(!events.try_iter().any(is_from_bob), "the lost phone was announced under the contact's name");
}

#[tokio::test(start_paused = true)]
async fn only_the_owners_confirmations_remain_in_every_order_of_a_backlog() {
    for is_control_message in [false, true] {
        let (network, alice, thief) = create_mutual_contacts();
        alice.save_text("bob", "in the backup").await;
        thief.run_poll(Full).await;
        let bob = thief.copy_identity(3);
        request_confirmation(&alice, "bob").await;
        let id = alice.list_history(None).unwrap()[1].id;
        retire_mailbox(&bob, "default", "new").await;
        thief.run_poll(Full).await;
        if is_control_message {
            sleep(HOUR).await;
            network.publish_directory(&[]);
            thief.mint_tokens(1);
            thief.run_poll(Full).await;
        } else {
            thief.save_text("alice", "forged").await;
        }
        check_backlog_orders(&network, &alice, async |alice, _, seed| {
            assert_eq!(list_delivery_states(alice), [Confirmed, FormerMailbox], "seed={seed}");
            assert!(alice.list_outbox().unwrap().is_empty());
            let bob = bob.copy_identity(200 + seed);
            alice.mint_tokens(1);
            alice.resend_message(id, TIMEOUT).await.unwrap();
            assert_eq!(bob.receive_texts(Full).await, ["alert"]);
            bob.save_text("alice", "reply").await;
            alice.run_poll(Full).await;
            assert_eq!(list_delivery_states(alice), [Confirmed; 2], "seed={seed}");
            network.publish_directory(&[]);
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_notice_reports_only_the_confirmations_that_it_reverts() {
    let (network, alice, phone) = create_mutual_contacts();
    alice.save_text("bob", "in the backup").await;
    let bob = phone.copy_identity(3);
    let first_envelope = take_envelopes(&network);
    deliver_envelopes(&network, &bob, &first_envelope).await;
    take_envelopes(&network);
    alice.save_text("bob", "confirmed before the loss").await;
    phone.run_poll(Full).await;
    phone.save_text("alice", "genuine").await;
    alice.run_poll(Full).await;
    alice.save_text("bob", "urgent").await;
    phone.run_poll(Full).await;
    deliver_envelopes(&network, &phone, &first_envelope).await;
    retire_mailbox(&bob, "default", "new").await;
    let notice = take_envelopes(&network);
    phone.save_text("alice", "forged").await;
    alice.run_poll(Full).await;
    let events = alice.record_events();
    deliver_envelopes(&network, &alice, &notice).await;
    assert_eq!(list_delivery_states(&alice), [Confirmed, Confirmed, FormerMailbox]);
    let get_state = |event| if let Event::DeliveryChanged(message) = event { message.delivery } else { None };
    assert_eq!(Vec::from_iter(events.try_iter().filter_map(get_state)), [FormerMailbox]);
}

#[tokio::test(start_paused = true)]
async fn a_move_is_followed_in_every_order_of_a_backlog_with_two_mailboxes() {
    for (is_tip_line, has_later_move) in iproduct!([false, true], [false, true]) {
        let (network, alice, thief) = create_mutual_contacts();
        let (bob, second_link) = (thief.copy_identity(3), alice.create_mailbox("second").unwrap());
        if is_tip_line {
            thief.add_contact("alice", &second_link).unwrap();
        } else {
            alice.move_contact("bob", "second").unwrap();
            flush_outbox(&alice).await;
            thief.run_poll(Full).await;
        }
        let link = retire_mailbox(&bob, "default", "new").await;
        if has_later_move {
            move_alice(&thief, "stolen").await;
        }
        thief.save_text("alice", "forged").await;
        check_backlog_orders(&network, &alice, async |alice, _, seed| {
            // The deferred visits of all orders take so long that the directory would become stale.
            network.publish_directory(&[]);
            let case = format!("is_tip_line={is_tip_line}, has_later_move={has_later_move}, seed={seed}");
            let contact = get_contact(alice, "bob");
            assert!(contact.link == link && contact.has_conflict == has_later_move, "{case}: {contact:?}");
            assert_eq!(contact.mailbox, if is_tip_line { "default" } else { "second" }, "{case}");
            assert_ne!(find_sender(alice, "forged").unwrap(), "bob", "{case}");
        })
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_timestamp_of_a_notice_reverts_nothing_after_a_complete_poll_or_in_a_retired_mailbox() {
    for is_retired in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        move_alice(&bob.copy_identity(3), "forged").await;
        let notice = take_envelopes(&network);
        if is_retired {
            retire_mailbox(&alice, "default", "second").await;
        } else {
            alice.create_mailbox("second").unwrap();
            alice.move_contact("bob", "second").unwrap();
            flush_outbox(&alice).await;
        }
        bob.run_poll(Full).await;
        bob.save_text("alice", "acknowledges the move").await;
        if !is_retired {
            alice.run_poll(Full).await;
        }
        deliver_backlog(&network, &alice, &[take_envelopes(&network), notice].concat()).await;
        let contact = get_contact(&alice, "bob");
        assert!(contact.link == bob.get_link(None).unwrap() && contact.has_conflict, "is_retired={is_retired}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backdated_notice_does_not_replace_a_move_that_a_follower_has_concluded() {
    let (network, alice, bob) = create_mutual_contacts();
    move_alice(&bob.copy_identity(3), "stolen").await;
    let backdated_notice = take_envelopes(&network).remove(0);
    let (link, events) = (retire_mailbox(&bob, "default", "new").await, alice.record_events());
    timeout(TIMEOUT, alice.follow()).await.unwrap_err();
    network.lock().nodes.fragments = backdated_notice;
    timeout(TIMEOUT, alice.follow()).await.unwrap_err();
    assert_eq!((get_contact(&alice, "bob").link, list_changes(&events)), (link, vec![Moved, Conflict]));
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_gets_no_push_of_the_earlier_move_follows_it() {
    let (_network, alice, bob) = create_mutual_contacts();
    let thief = bob.copy_identity(3);
    alice.create_mailbox("tips").unwrap();
    alice.move_contact("bob", "tips").unwrap();
    flush_outbox(&alice).await;
    thief.run_poll(Full).await;
    // The scripted relays push nothing, so the published mailbox has the next round.
    alice.publish_mailbox("tips", None).unwrap();
    let save_notices = async {
        sleep(Duration::from_secs(22)).await;
        let link = retire_mailbox(&bob, "default", "new").await;
        move_alice(&thief, "stolen").await;
        link
    };
    let (_, link) = tokio::join!(timeout(2 * TIMEOUT, alice.follow()), save_notices);
    let contact = get_contact(&alice, "bob");
    assert!(contact.has_conflict);
    assert!(contact.link == link, "the follower kept the later move");
}

/// A follower reports Bob's move and stops. After `delay`, it fetches a thief's backdated notice without a push. Only
/// the mailbox of Bob's notice has had a round since the move.
async fn check_backdated_notice(delay: Duration, is_backlog: bool, is_in_other_mailbox: bool) {
    let (network, alice, bob) = create_mutual_contacts();
    alice.create_mailbox("private").unwrap();
    // The scripted relays push nothing, so only the published mailbox has a round after the notice.
    alice.publish_mailbox("default", None).unwrap();
    let thief = bob.copy_identity(3);
    if is_in_other_mailbox {
        alice.move_contact("bob", "private").unwrap();
        flush_outbox(&alice).await;
        thief.run_poll(Full).await;
    }
    move_alice(&thief, "stolen").await;
    let backdated_notice = take_envelopes(&network);
    let wait_for_conclusion = async {
        sleep(Duration::from_secs(22)).await;
        let link = retire_mailbox(&bob, "default", "new").await;
        while alice.store.read(|transaction| transaction.count_records("replaceable_moves")).unwrap() == 0 {
            sleep(Duration::from_secs(1)).await;
        }
        link
    };
    let link = tokio::select! {
        result = timeout(TIMEOUT, alice.follow()) => panic!("the move was never replaceable: {result:?}"),
        link = wait_for_conclusion => link,
    };
    sleep(delay).await;
    if is_backlog {
        deliver_backlog(&network, &alice, &backdated_notice).await;
    } else {
        network.lock().nodes.fragments = backdated_notice[0].clone();
        network.publish_directory(&[]);
        assert!(alice.run_poll(Immediate).await.is_complete);
    }
    let contact = get_contact(&alice, "bob");
    assert!(contact.has_conflict);
    assert!(contact.link == link, "a backdated notice replaced the owner's move");
}

#[tokio::test(start_paused = true)]
async fn a_move_becomes_final_although_the_follower_stops_before_its_next_round() {
    for (is_backlog, is_in_other_mailbox) in iproduct!([true, false], [true, false]) {
        check_backdated_notice(2 * TIMEOUT, is_backlog, is_in_other_mailbox).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_backdated_notice_without_a_push_replaces_no_move_before_the_next_round() {
    for is_backlog in [true, false] {
        check_backdated_notice(Duration::from_secs(10), is_backlog, false).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a backdated notice replaced the owner's move")]
async fn a_backdated_notice_replaces_no_move_before_the_next_round_of_its_own_mailbox() {
    check_backdated_notice(Duration::from_secs(10), false, true).await;
}

#[tokio::test(start_paused = true)]
async fn a_notice_whose_three_remaining_holders_are_slow_is_opened_before_a_later_epoch() {
    let (network, alice, thief) = create_mutual_contacts();
    retire_mailbox(&thief.copy_identity(3), "default", "new").await;
    let holders = Vec::from_iter(network.lock().nodes.fragments.keys().copied().take(3));
    network.lock().nodes.fragments.retain(|relay, _| holders.contains(relay));
    sleep(DAY).await;
    network.publish_directory(&[]);
    thief.save_text("alice", "forged").await;
    network.lock().faults.storage_delays = holders.iter().map(|relay| (*relay, Duration::from_millis(3500))).collect();
    let events = alice.record_events();
    alice.run_poll(Full).await;
    let get_sender = |event| if let Event::Delivered(delivery) = event { Some(delivery.message.contact) } else { None };
    assert_ne!(events.try_iter().find_map(get_sender).unwrap(), "bob");
}

#[tokio::test(start_paused = true)]
async fn a_follower_completes_a_retirement() {
    let (_network, alice, bob) = create_mutual_contacts();
    bob.add_contact("tip-line", &alice.create_mailbox("tips").unwrap()).unwrap();
    alice.retire_mailbox("tips", None, Retirement::Immediate).unwrap();
    timeout(TIMEOUT, alice.follow()).await.unwrap_err();
    sleep(2 * DAY).await;
    bob.save_text("tip-line", "too late").await;
    assert_eq!(alice.receive_texts(Full).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_clock_does_not_backdate_a_notice() {
    let (_network, alice, bob) = create_mutual_contacts();
    sleep(2 * HOUR).await;
    let thief = bob.copy_identity(3).restart_with_clock_delay(HOUR);
    let link = retire_mailbox(&bob, "default", "new").await;
    sleep(Duration::from_secs(30)).await;
    move_alice(&thief, "stolen").await;
    alice.run_poll(Full).await;
    assert_eq!(get_contact(&alice, "bob").link, link);
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_outlasts_two_moves_in_every_order_of_a_backlog() {
    let (network, alice, bob) = create_mutual_contacts();
    alice.save_text("bob", "question").await;
    bob.run_poll(Full).await;
    bob.save_text("alice", "reply").await;
    move_alice(&bob, "second").await;
    move_alice(&bob, "third").await;
    check_backlog_orders(&network, &alice, async |alice, _, seed| {
        assert_eq!(list_delivery_states(alice), [Confirmed], "seed={seed}");
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_late_confirmation_erases_the_seed_only_after_its_backlog() {
    for has_notice in [false, true] {
        let (network, alice, phone) = create_mutual_contacts();
        let bob = phone.copy_identity(3);
        alice.save_text("bob", "urgent").await;
        phone.run_poll(Full).await;
        sleep(4 * DAY).await;
        network.publish_directory(&[]);
        if has_notice {
            retire_mailbox(&bob, "default", "new").await;
        }
        let notice = take_envelopes(&network);
        phone.save_text("alice", "reply").await;
        sleep(5 * DAY).await;
        network.publish_directory(&[]);
        deliver_backlog(&network, &alice, &[take_envelopes(&network), notice].concat()).await;
        assert_eq!(alice.store.read(|transaction| transaction.count_records("confirmations")).unwrap(), 0);
        // Only a message that still has its seed is shown as expired.
        assert_eq!(list_delivery_states(&alice), [if has_notice { Expired } else { Confirmed }]);
    }
}
