//! What a recovery, a block or a replaced link leaves unchanged.

use gullwing_client::DeliveryState::Confirmed;
use gullwing_client::PollMode::Full;
use gullwing_client::{Event, RecoveryOptions};

use crate::convergence::used_routes::{exchange_automatic_messages, pass_retirements};
use crate::delivery::list_delivery_states;
use crate::groups::get_code;
use crate::identity::receive_message;
use crate::moves::{deliver_envelopes, retire_mailbox, take_envelopes};
use crate::network::TestNetwork;
use crate::user::{User, create_mutual_contacts, create_recoverable_contacts};

/// Lets the waiting envelopes expire while only `user` polls.
async fn expire_envelopes(network: &TestNetwork, user: &User) {
    take_envelopes(network);
    pass_retirements(network, &[user]).await;
}

#[tokio::test(start_paused = true)]
async fn the_link_of_a_contact_that_has_recovered_without_a_code_keeps_the_identity_of_replies() {
    for is_reversed in [false, true] {
        let (network, alice, phone) = create_mutual_contacts();
        phone.add_contact("source", &alice.create_mailbox("anonymous").unwrap()).unwrap();
        alice.add_contact_to_mailbox("bob", &phone.get_link(None).unwrap(), Some("anonymous")).unwrap();
        alice.save_text("bob", "first tip").await;
        phone.run_poll(Full).await;
        let bob = phone.recover_identity(&get_code(0), 3).await;
        let mut envelopes = take_envelopes(&network);
        envelopes.rotate_left(is_reversed.into());
        deliver_envelopes(&network, &alice, &envelopes).await;
        alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
        alice.save_text("bob", "second tip").await;
        assert_eq!(receive_message(&bob).await.contact, "source");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replaced_link_keeps_the_flags_of_the_former_identity() {
    let (network, alice, phone, code) = create_recoverable_contacts();
    phone.save_text("alice", "in the backup").await;
    let backup = phone.copy_identity(3);
    phone.save_text("alice", "by the thief").await;
    alice.run_poll(Full).await;
    backup.recover_identity(&code, 4).await;
    alice.run_poll(Full).await;
    alice.add_contact("bob", &User::new(&network, 5).get_link(None).unwrap()).unwrap();
    let flags = Vec::from_iter(alice.list_history(Some("bob")).unwrap().iter().map(|message| message.may_be_forged));
    assert_eq!(flags, [false, true]);
}

#[tokio::test(start_paused = true)]
async fn the_recovery_of_another_mailbox_cancels_no_repeat() {
    let (network, alice, bob, code) = create_recoverable_contacts();
    bob.create_mailbox("tips").unwrap();
    bob.save_text("alice", "expires").await;
    bob.run_recovery(&code, &RecoveryOptions { mailbox: Some("tips".into()), ..Default::default() }).await;
    expire_envelopes(&network, &bob).await;
    exchange_automatic_messages(&network, &[&alice, &bob]).await;
    assert_eq!(alice.list_received_texts(), ["expires"]);
}

#[tokio::test(start_paused = true)]
async fn the_report_setting_of_a_mailbox_covers_the_contacts_of_its_predecessor() {
    let network = TestNetwork::new();
    let (alice, bob) = (User::new(&network, 1), User::new(&network, 2));
    alice.add_contact("bob", &bob.create_mailbox("work").unwrap()).unwrap();
    bob.add_contact_to_mailbox("alice", &alice.get_link(None).unwrap(), Some("work")).unwrap();
    retire_mailbox(&bob, "work", "office").await;
    bob.set_automatic_reports("office", true).unwrap();
    alice.run_poll(Full).await;
    alice.save_text("bob", "noted").await;
    bob.run_poll(Full).await;
    alice.save_text("bob", "expires").await;
    expire_envelopes(&network, &alice).await;
    exchange_automatic_messages(&network, &[&bob, &alice]).await;
    assert_eq!(bob.list_received_texts(), ["noted", "expires"]);
}

#[tokio::test(start_paused = true)]
async fn the_messages_that_a_block_has_discarded_are_not_repeated_after_the_contact_is_added_again() {
    for is_removed_first in [false, true] {
        let (network, alice, bob) = create_mutual_contacts();
        bob.block_contact("alice").unwrap();
        for is_removal in [is_removed_first, !is_removed_first] {
            if is_removal {
                bob.remove_contact("alice").unwrap();
            } else {
                alice.save_text("bob", "discarded").await;
                bob.run_poll(Full).await;
            }
        }
        pass_retirements(&network, &[&alice, &bob]).await;
        bob.add_contact("alice", &alice.get_link(None).unwrap()).unwrap();
        bob.save_text("alice", "hello again").await;
        exchange_automatic_messages(&network, &[&alice, &bob]).await;
        assert_eq!(bob.list_received_texts(), [""; 0], "is_removed_first={is_removed_first}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_recovery_without_a_code_causes_no_missing_report_of_a_delivered_message() {
    let (network, alice, phone) = create_mutual_contacts();
    for text in ["first", "second", "third"] {
        phone.save_text("alice", text).await;
    }
    alice.run_poll(Full).await;
    let (bob, events) = (phone.recover_identity(&get_code(0), 3).await, alice.record_events());
    exchange_automatic_messages(&network, &[&alice]).await;
    alice.add_contact("bob", &bob.get_link(None).unwrap()).unwrap();
    alice.save_text("bob", "reply").await;
    exchange_automatic_messages(&network, &[&bob, &alice]).await;
    assert!(events.try_iter().all(|event| !matches!(event, Event::Missing(_))));
    assert_eq!(list_delivery_states(&bob), [Confirmed; 3]);
}
